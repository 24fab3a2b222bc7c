use std::cell::RefCell;
use std::rc::Rc;

use rebundle_model::ProblemKind;
use rebundle_model::api::runs::{RunState, Submit};
use rebundle_model::catalog_link::{Call, RequestBody};
use rebundle_model::schema::ColumnType;
use rebundle_scheduler_core::{Command, Config, Rare, stored};

use crate::harness::{Ask, World, id};

fn world() -> World {
    World::new(Config::default(), 2, 2, vec![10_000; 40])
}

#[test]
fn one_bundle_needs_no_timer_between_submit_and_done() {
    let mut world = world();
    let start = world.now;
    world.submit(Ask::new("one").only(0..1));
    world.finish("one");
    let (computing, writes_and_hops) = (100, 125);
    assert!(world.now - start <= computing + writes_and_hops, "{} ms", world.now - start);
    assert_eq!(world.status("one").rows, 10_000);
}

#[test]
fn the_same_submit_attaches_while_opening_while_running_and_after_the_close() {
    let mut world = world();
    let submit = world.prepare(&Ask::new("fix"));
    let other = world.prepare(&Ask::new("fix").only(0..3));
    let calls = [&submit, &submit, &other].map(|command| world.call(command.clone()));
    let [first, second, third] = calls.map(|call| world.status_answer(call));
    let seq = first.unwrap().seq;
    assert_eq!(second.unwrap().seq, seq);
    assert_eq!(third.unwrap_err().kind, ProblemKind::Conflict);
    assert_eq!(world.command(submit.clone()).unwrap().state, RunState::Running);

    world.finish("fix");
    world.until(|world| world.scheduler.runs(world.clock()).is_empty());
    world.take_over(0);
    let leases = world.leases.len();
    let again = world.command(submit).unwrap();
    assert_eq!((again.seq, again.state), (seq, RunState::Done));
    assert_eq!(world.command(other).unwrap_err().kind, ProblemKind::Conflict);
    world.pass(1000);
    assert_eq!(world.leases.len(), leases);
}

#[test]
fn attaching_to_a_free_id_finds_nothing() {
    let attach = Command::Attach { run: id("new"), submit: Submit::Rollback(id("old")) };
    assert_eq!(world().command(attach).unwrap_err().kind, ProblemKind::NotFound);
}

#[test]
fn a_run_that_the_catalog_refuses_is_never_seen_and_leaves_its_id_free() {
    let mut world = world();
    world.submit(Ask::new("first").table("swaps"));
    let misfit = Ask { column: ColumnType::Double, ..Ask::new("second").table("swaps") };
    let submit = world.prepare(&misfit);
    let call = world.call(submit);
    world.until(|world| {
        assert!(world.find("second").is_none());
        world.is_answered(call)
    });
    assert_eq!(world.status_answer(call).unwrap_err().kind, ProblemKind::Invalid);
    assert!(!world.store.keys().any(|key| key.contains("second")));
    world.submit(Ask::new("second").table("swaps"));
    world.finish("second");
}

#[test]
fn opens_on_one_table_keep_their_recorded_order_across_a_takeover() {
    let mut world = world();
    let submits = ["z-buggy", "a-fixed"].map(|run| world.prepare(&Ask::new(run).table("swaps")));
    let opens = Rc::new(RefCell::new(Vec::new()));
    let seen = Rc::clone(&opens);
    world.lose_request = Box::new(move |request| {
        if let RequestBody::Control(calls) = &request.body {
            let opens = calls.iter().filter_map(|call| match call {
                Call::Open(open) => Some(open.run.to_string()),
                Call::Describe { .. }
                | Call::Try(_)
                | Call::Release { .. }
                | Call::Digests { .. }
                | Call::Committed { .. }
                | Call::TakeMeaning { .. }
                | Call::Close(_)
                | Call::CloseOthers { .. } => None,
            });
            seen.borrow_mut().extend(opens);
        }
        true
    });
    submits.into_iter().for_each(|submit| _ = world.call(submit));
    world.pass(6000);
    world.take_over(0);
    world.pass(6000);
    assert!(opens.borrow().len() >= 4 && opens.borrow().iter().all(|run| run == "z-buggy"));

    world.lose_request = Box::new(|_| false);
    world.until(|world| world.find("a-fixed").is_some());
    world.finish("a-fixed");
    world.finish("z-buggy");
    assert_eq!(world.holders("swaps"), vec!["a-fixed"; 40]);
}

#[test]
fn a_crash_during_many_submits_leaves_each_run_whole_or_absent() {
    for crash_after in [0, 5, 14, 20, 30, 42, 60] {
        let mut world = world();
        let names: Vec<_> = (0..30).map(|run| format!("r{run}-")).collect();
        let ask =
            |(at, run): (usize, &String)| Ask::new(run).table(&format!("t{}", at % 10)).only(0..2);
        let submits: Vec<_> = names.iter().enumerate().map(|it| world.prepare(&ask(it))).collect();
        for submit in submits {
            world.call(submit);
            world.pass(1);
        }
        world.pass(crash_after);
        world.take_over(100);
        world.pass(30_000);
        for run in &names {
            match world.find(run) {
                Some(status) => assert_eq!(status.state, RunState::Done),
                None => assert!(
                    !world
                        .store
                        .keys()
                        .chain(world.catalog_store.keys())
                        .any(|key| key.contains(run))
                ),
            }
        }
        assert!(world.records(stored::LIVE).iter().all(|(key, _)| !key.contains("run")));
    }
}

#[test]
fn a_source_is_refused_where_and_while_another_run_rewrites_it() {
    let mut world = world();
    world.submit(Ask::new("first").table("swaps"));
    world.finish("first");
    let reader = |run| Ask { from: "swaps".into(), ..Ask::new(run) };
    world.submit(Ask::new("again").table("swaps").only(0..20));
    let pinned_midway = world.prepare(&reader("stale").only(10..30));
    let refusal = world.try_submit(&reader("inside").only(10..30)).unwrap_err();
    assert!(refusal.message.contains("`again` is still rewriting"), "{refusal}");
    world.submit(reader("beside").only(20..40));

    world.finish("again");
    assert_eq!(world.command(pinned_midway).unwrap_err().kind, ProblemKind::Outdated);
    world.submit(reader("in-place").table("swaps"));
    world.finish("in-place");
    assert_eq!(world.count(Rare::RefusedForRewrite), 2);
}

#[test]
fn a_rollback_restores_what_the_run_committed_once_nothing_else_writes_there() {
    let mut world = world();
    world.submit(Ask::new("good").table("swaps"));
    world.finish("good");
    world.submit(Ask::new("bad").table("swaps").only(5..25));
    assert_eq!(world.roll_back("undo", "bad").unwrap_err().kind, ProblemKind::Conflict);
    assert_eq!(world.roll_back("undo", "good").unwrap_err().kind, ProblemKind::Conflict);
    assert_eq!(world.roll_back("undo", "nobody").unwrap_err().kind, ProblemKind::NotFound);
    world.finish("bad");
    world.pass(1000);

    assert_eq!(world.roll_back("undo", "bad").unwrap().counts.total, 20);
    world.finish("undo");
    let files = world.partitions("swaps").into_iter().flat_map(|partition| partition.files);
    assert_eq!(files.filter(|file| file.key.contains("/good.")).count(), 40);
}

#[test]
fn a_cancelled_run_that_was_rolled_back_cannot_be_resumed() {
    let mut world = world();
    world.submit(Ask::new("bad"));
    world.until(|world| world.status("bad").counts.committed > 0);
    world.cancel("bad").unwrap();
    let committed = world.wait("bad").counts.committed;
    assert_eq!(world.roll_back("undo", "bad").unwrap().counts.total, committed);
    world.finish("undo");
    assert_eq!(world.resume("bad").unwrap_err().kind, ProblemKind::Conflict);
}

#[test]
fn a_submit_that_format_1_left_unopened_is_refused_and_so_overtakes_no_later_run() {
    let mut world = world();
    let submit = world.prepare(&Ask::new("old"));
    world.lose_request = Box::new(|_| true);
    world.call(submit);
    world.until(|world| !world.records("live/run/").is_empty());
    let changes = stored::migrations::migrate(&[], &mut world.records(stored::LIVE)).unwrap();
    world.store.extend(changes.into_iter().map(|it| (it.key, it.value.unwrap())));
    world.lose_request = Box::new(|_| false);
    world.take_over(0);
    world.pass(60_000);
    assert!(world.find("old").is_none());
}
