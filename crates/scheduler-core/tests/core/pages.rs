//! Light jobs are stored by pages.

use itertools::Itertools;
use rebundle_model::api::nodes::Faults;
use rebundle_model::api::runs::BundleState;
use rebundle_scheduler_core::Config;

use crate::harness::{Ask, World, scenes};

const BUNDLES: u64 = 3000;

fn mostly_empty(config: Config) -> World {
    let mut world = World::new(config, 2, 4, vec![100; BUNDLES as usize]);
    world.functions.gives_rows = Box::new(|job| job.bundle.0 % 50 == 7);
    world.functions.row_digest = Some(1);
    world
}

#[test]
fn an_empty_bundle_takes_a_few_bytes_and_keeps_its_own_status() {
    let mut world = mostly_empty(Config::default());
    for run in ["first", "again"] {
        world.submit(Ask::new(run).table("t"));
        world.finish(run);
        assert_eq!(world.records(&format!("run/{run}/job/")), []);
        let pages = world.records(&format!("run/{run}/page/"));
        let bytes: usize = pages.iter().map(|(key, value)| key.len() + value.len()).sum();
        assert!(bytes < 4 * BUNDLES as usize, "{bytes}");
        for (bundle, status) in (0..).zip(world.bundles(run)) {
            let rows = if bundle % 50 == 7 { 100 } else { 0 };
            assert_eq!((status.state, status.rows), (BundleState::Committed, Some(rows)));
        }
    }
}

#[test]
fn no_takeover_cancel_or_lost_reply_takes_back_or_repeats_what_a_page_holds() {
    let mut world = mostly_empty(Config::default());
    world.set_faults(Faults { drop_reply: 0.2, duplicate_reply: 0.2, seed: 3, ..Faults::NONE });
    world.submit(Ask::new("fix"));
    for step in 1..=8 {
        world.until(|world| world.status("fix").counts.committed >= step * 100);
        let before = world.status("fix").counts.committed;
        if step % 3 == 0 {
            world.cancel("fix").unwrap();
            if world.wait("fix").resumable {
                world.resume("fix").unwrap();
            }
        } else {
            world.take_over(0);
        }
        assert!(world.status("fix").counts.committed >= before);
    }
    world.finish("fix");
    let status = world.status("fix");
    assert_eq!((status.counts.committed, status.rows), (BUNDLES, BUNDLES / 50 * 100));
    assert_eq!(world.records("run/fix/job/"), []);
}

#[test]
fn a_page_is_written_once_for_all_the_steps_during_one_write() {
    let written = |pages_worth_gathering| {
        let config = Config { max_active: 40, pages_worth_gathering, ..Config::default() };
        let mut world = World::new(config, 2, 4, vec![100; 200]);
        world.functions.gives_rows = Box::new(|_| false);
        world.write_ms = 75;
        let runs = Vec::from_iter((0..40).map(|it| format!("run-{it}")));
        let submits = Vec::from_iter(runs.iter().map(|run| world.prepare(&Ask::new(run))));
        submits.into_iter().for_each(|submit| _ = world.call(submit));
        world.pass(1000);
        runs.iter().for_each(|run| _ = world.finish(run));
        world.records_written
    };
    let (gathered, each_step) = (written(None), written(Some(usize::MAX)));
    assert!(gathered * 4 < each_step * 3, "{gathered} and {each_step}");
}

#[test]
fn heavy_bundles_of_a_large_run_go_by_their_cost_and_yet_page_by_page() {
    let rows = scenes::uneven(9000, 20_000, 1);
    let mut world = World::new(Config::default(), 1, 4, rows.clone());
    world.submit(Ask::new("fix"));
    world.until(|world| world.leases.len() >= 3000);
    let order = Vec::from_iter(world.leases.iter().map(|(_, task)| task.bundle.0));
    let turned = order.iter().tuple_windows().filter(|(a, b)| *a / 256 != *b / 256).count();
    assert!(turned < order.len() / 8, "{turned}");
    let lightest = order[100..].iter().map(|it| rows[*it as usize]).min().unwrap();
    let waiting = (0..).zip(&rows).filter(|(it, _)| !order.contains(it));
    assert!(waiting.map(|(_, rows)| *rows).max().unwrap() < 2 * lightest + 256);
}
