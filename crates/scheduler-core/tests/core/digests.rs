//! A rerun knows the digests of all its bundles before it seals any.

use rebundle_catalog_core::thresholds;
use rebundle_model::catalog_link::RequestBody;
use rebundle_scheduler_core::Config;

use crate::harness::{Ask, World};

fn world(bundles: usize) -> World {
    let mut world = World::new(Config::default(), 2, 4, vec![10; bundles]);
    world.functions.row_digest = Some(1);
    world
}

#[test]
fn reruns_that_are_opened_together_all_keep_their_files() {
    let mut world = world(3);
    let ask = |round, it| Ask::new(&format!("r{round}_{it}")).table(&format!("t{it}"));
    (0..60).for_each(|it| _ = world.submit(ask(0, it)));
    (0..60).for_each(|it| _ = world.finish(&ask(0, it).run));
    let submits = Vec::from_iter((0..60).map(|it| world.prepare(&ask(1, it))));
    world.reply_ms = 500;
    let calls = Vec::from_iter(submits.into_iter().map(|it| world.call(it)));
    calls.into_iter().for_each(|it| _ = world.status_answer(it).unwrap());
    for it in 0..60 {
        assert_eq!(world.wait(&ask(1, it).run).unchanged, 3, "run {it}");
    }
}

#[test]
fn a_rerun_keeps_the_files_of_every_page_also_through_a_takeover() {
    // Each bundle then has a page of its own.
    thresholds::lower();
    for takes_over in [false, true] {
        let mut world = world(64);
        world.submit(Ask::new("first").table("t"));
        world.finish("first");
        world.reply_ms = 1000;
        world.submit(Ask { allow_shrink: true, ..Ask::new("again").table("t") });
        if takes_over {
            world.until(|it| it.leases.iter().any(|it| it.1.jobs[0].run.as_str() == "again"));
            world.take_over(0);
        }
        let requests = std::rc::Rc::new(std::cell::Cell::new(0));
        let counter = requests.clone();
        world.on_request = Box::new(move |_, request| {
            counter.update(|it| it + u64::from(matches!(request.body, RequestBody::Control(_))));
        });
        assert_eq!(world.wait("again").unchanged, 64);
        assert!(requests.get() < 16, "the pages came one by one, in {} requests", requests.get());
    }
}
