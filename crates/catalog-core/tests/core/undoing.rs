//! Which undos count, who may ask for them, and what their refusals say.

use rebundle_catalog_core::{Answer, Command, Edit, restore};
use rebundle_model::UserName;
use rebundle_model::catalog_link::{Commit, Open, OpenKind};
use rebundle_model::job::Manifest;

use crate::harness::{DATA_BUCKET, Harness, columns, committed, id, superseded};
use crate::lineage::NONE;
use crate::marks::decoded;
use crate::redo::old_repair;
use crate::rollback::assert_conflict;

/// Each run's rows are its place in `runs`, from 1.
fn written_by(runs: &[&str]) -> Harness {
    let mut catalog = Harness::new();
    (1..).zip(runs).for_each(|(rows, run)| catalog.write(run, "swaps", 0..1, rows));
    catalog
}

#[test]
fn an_undo_that_has_settled_nothing_counts_for_nothing_closed_or_not() {
    for kind in [OpenKind::Rollback(id("kept")), OpenKind::Restore(id("first"))] {
        for is_closed in [true, false] {
            let mut catalog = written_by(&["first", "kept"]);
            let open = catalog.submit("mistake", "swaps", 0..0, vec![], &[]);
            catalog.try_open(&Open { kind: kind.clone(), ..open }).unwrap();
            if is_closed {
                catalog.close("mistake");
            }
            assert_eq!(catalog.stale("swaps"), NONE);
            catalog.write("trial", "swaps", 0..1, 9);
            assert_eq!(catalog.roll_back("trial"), [committed(2)]);
            if !is_closed {
                assert_conflict(&catalog.restore("mistake.0.0"), "got there first");
            }
        }
    }
}

#[test]
fn a_rollback_that_an_update_is_in_the_way_of_does_not_lie_in_wait() {
    let mut catalog = written_by(&["bug", "fix"]);
    catalog.derive("update", "swaps", "swaps", 0..1);
    let _refused = catalog.undo("undo", OpenKind::Rollback(id("fix")));
    assert_eq!(catalog.roll_back("update"), [committed(2)]);
}

#[test]
fn a_run_stays_undone_while_any_undo_of_it_stands() {
    let (rollback, restore) = (|run| OpenKind::Rollback(id(run)), OpenKind::Restore(id("good")));
    for (first, second, rows) in [
        (restore.clone(), rollback("bad"), 2),
        (rollback("bad"), restore, 1),
        (rollback("bad"), rollback("bad"), 2),
    ] {
        let mut catalog = written_by(&["good", "better", "bad"]);
        catalog.undo("first", first).unwrap();
        catalog.undo("second", second).unwrap();
        catalog.roll_back("first");
        assert_eq!(catalog.rows("swaps"), [(0, rows)]);
        catalog.roll_back("second");
        assert_eq!(catalog.rows("swaps"), [(0, 3)]);
    }
}

#[test]
fn a_late_rollback_is_not_done_where_its_runs_rows_stay() {
    let mut catalog = written_by(&["good", "a", "b", "c"]);
    let reserve =
        Command::Reserve { run: id("late"), user: id("ada"), on_arrival: false, key: None };
    let Ok(Answer::Reserved(seq)) = catalog.command(reserve) else { panic!() };
    let open = catalog.submit("late", "swaps", 0..0, vec![], &[]);
    catalog.try_open(&Open { kind: OpenKind::Rollback(id("b")), seq: Some(seq), ..open }).unwrap();
    catalog.roll_back("c");
    catalog.roll_back("a");
    assert_conflict(&catalog.restore("late.0.0"), "repeat the command");
    assert_eq!(catalog.roll_back("b"), [committed(1)]);
}

#[test]
fn an_undo_that_a_later_restore_has_overtaken_is_refused() {
    let mut catalog = written_by(&["first"]);
    catalog.write("kept", "swaps", 1..2, 2);
    catalog.write("bad", "swaps", 1..2, 3);
    let reserve =
        Command::Reserve { run: id("late"), user: id("ada"), on_arrival: false, key: None };
    let Ok(Answer::Reserved(seq)) = catalog.command(reserve) else { panic!() };
    catalog.undo("back", OpenKind::Restore(id("kept"))).unwrap();
    for kind in [OpenKind::Rollback(id("first")), OpenKind::Restore(id("first"))] {
        let open = catalog.submit("late", "swaps", 0..0, vec![], &[]);
        let problem = catalog.try_open(&Open { kind, seq: Some(seq), ..open }).unwrap_err();
        assert!(problem.message.contains("`back` has restored `swaps` since"), "{problem}");
    }
    assert_eq!(catalog.roll_back("first"), [committed(0)]);
}

#[test]
fn a_refused_rollback_names_only_a_restore_that_brings_its_table_back() {
    let mut catalog = written_by(&["abandoned"]);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.publish("swaps", "live").unwrap();
    let hint = |catalog: &mut Harness, run| catalog.open_rollback("undo", run).unwrap_err().hint;
    assert!(hint(&mut catalog, "bad").unwrap().starts_with("`rebundle restore live`"));
    assert!(hint(&mut catalog, "abandoned").unwrap().starts_with("`rebundle restore swaps`"));
    catalog.write("other", "swaps", 0..1, 3);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    assert!(!hint(&mut catalog, "abandoned").unwrap().contains("restore"));
}

#[test]
fn a_publish_whose_table_has_moved_on_hides_no_earlier_drop() {
    let mut catalog = written_by(&["precious"]);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.write("trial", "draft", 0..1, 2);
    catalog.publish("draft", "swaps").unwrap();
    catalog.publish("swaps", "aside").unwrap();
    let other = restore::other_name(&catalog.state, &id("swaps")).unwrap();
    catalog
        .edit(Edit::Restore { name: id("swaps"), other, data_bucket: DATA_BUCKET.into() })
        .unwrap();
    assert_eq!([catalog.rows("swaps"), catalog.rows("aside")], [[(0, 1)], [(0, 2)]]);
}

#[test]
fn a_submit_with_no_number_does_not_make_a_dropped_table_again() {
    let mut catalog = written_by(&["first"]);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    for (on_arrival, is_accepted) in [(true, false), (false, true)] {
        let reserve = Command::Reserve { run: id("late"), user: id("ada"), on_arrival, key: None };
        let Ok(Answer::Reserved(seq)) = catalog.command(reserve) else { panic!() };
        let open = catalog.submit("late", "swaps", 0..1, columns(), &[]);
        assert_eq!(catalog.try_open(&Open { seq: Some(seq), ..open }).is_ok(), is_accepted);
    }
}

#[test]
fn an_update_of_format_1_rests_on_the_run_that_had_got_there() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..2, 1);
    catalog.write("bad", "swaps", 0..1, 2);
    catalog.derive("update", "swaps", "swaps", 0..2);
    catalog.as_in_format(1);
    for (run, blocks) in [("bad", "blocks 0:1000:"), ("good", "blocks 1000:2000:")] {
        let problem = catalog.open_rollback("undo", run).unwrap_err();
        assert!(problem.message.contains(blocks), "{problem}");
    }
    assert_eq!(catalog.roll_back("update"), [committed(2), committed(1)]);
}

#[test]
fn a_rollback_that_only_yields_to_a_newer_run_still_counts() {
    let mut catalog = written_by(&["bad"]);
    let open = catalog.submit("undo", "swaps", 0..0, vec![], &[]);
    catalog.try_open(&Open { kind: OpenKind::Rollback(id("bad")), ..open }).unwrap();
    catalog.write("newer", "swaps", 0..1, 2);
    let answer = catalog.commit(&Commit { job: id("undo.0.0"), manifest: Manifest::Yield });
    assert_eq!(answer, superseded("newer"));
    catalog.close("undo");
    assert_eq!(catalog.roll_back("newer"), [committed(0)]);
}

#[test]
fn a_bundle_that_was_left_half_repaired_is_undone_only_once_it_has_its_updates() {
    let mut catalog = decoded();
    for update in ["first", "second", "third"] {
        catalog.derive(update, "swaps", "swaps", 0..3);
    }
    catalog.redo("mend", old_repair("bug"), "logs", 1..2).unwrap();
    let mut tries = 0;
    for next in ["first", "second"] {
        let mut hint = |kind| {
            tries += 1;
            catalog.undo(&format!("no-{tries}"), kind).unwrap_err().hint.unwrap()
        };
        for run in ["first", "second"] {
            assert!(hint(OpenKind::Rollback(id(run))).contains("undo that run too"));
        }
        for kind in [OpenKind::Rollback(id("third")), OpenKind::Restore(id("second"))] {
            let hint = hint(kind);
            assert!(hint.contains(&format!("`rebundle redo {next} --blocks 1000:2000`")), "{hint}");
        }
        let hint = catalog.open_over("other", "swaps", "swaps", 0..3).unwrap_err().hint.unwrap();
        assert!(hint.contains(&format!("`rebundle redo {next} --blocks 1000:2000`")), "{hint}");
        catalog.redo(&format!("mend-{next}"), old_repair(next), "swaps", 1..2).unwrap();
    }
    for run in ["third", "second", "first"] {
        catalog.roll_back(run);
        assert_eq!(catalog.stale("swaps"), NONE);
    }
}

#[test]
fn a_restore_undoes_the_runs_and_repairs_of_any_user() {
    for owner in ["ada", "bob"] {
        let mut catalog = decoded();
        let bad = catalog.submit("bad", "swaps", 0..1, columns(), &["logs"]);
        catalog.try_open(&Open { user: id(owner), ..bad }).unwrap();
        assert_eq!(catalog.land("bad", 0), committed(7));
        catalog.close("bad");
        let mend = catalog.submit_redo("mend", crate::redo::of("bad"), ["logs", "swaps"], 0..1);
        catalog.try_open(&Open { user: id(UserName::OPERATOR), ..mend.unwrap() }).unwrap();
        catalog.store_as_repair("mend");
        assert_eq!(catalog.land("mend", 0), committed(7));
        catalog.close("mend");
        assert_eq!(catalog.undo("back", OpenKind::Restore(id("bug"))).unwrap(), [committed(7)]);
    }
}
