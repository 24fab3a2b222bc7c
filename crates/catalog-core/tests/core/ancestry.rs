//! What rows were made from is known, whatever has become of the tables between.

use rebundle_catalog_core::{Edit, read};
use rebundle_model::catalog_link::{Call, CallAnswer, Open, OpenKind};
use rebundle_model::schema::{ColumnType, Columns};

use crate::harness::{Harness, RETENTION, column, columns, committed, id};
use crate::lineage::NONE;
use crate::marks::decoded;
use crate::redo::{of, repair};

impl Harness {
    fn purge(&mut self) {
        self.wait(RETENTION);
        self.collect();
    }

    /// A run over three bundles, with the function of the run `like`.
    fn join(&mut self, [run, like]: [&str; 2], from: &[&str], into: &str) {
        let open = self.submit(run, into, 0..3, columns(), from);
        self.try_open(&Open { digest: format!("digest of {like}"), ..open }).unwrap();
        (0..3).for_each(|bundle| assert_eq!(self.land(run, bundle), committed(7)));
        self.close(run);
    }

    #[track_caller]
    fn refuses_to_publish(&mut self, copy: &str, cause: &str) {
        let problem = self.publish(copy, "swaps").unwrap_err();
        assert!(problem.message.contains(cause), "{problem}");
    }

    #[track_caller]
    fn refuses_to_redo(&mut self, run: &str, tables: [&str; 2]) {
        let problem = self.open_redo("no", of(run), tables, 0..3).unwrap_err();
        assert!(problem.message.contains("twice"), "{problem}");
    }

    fn read_by(&self, run: &str) -> String {
        self.read_for("swaps", run)
    }

    /// The ID and version of the only table that a run into `target` reads.
    fn read_for(&self, target: &str, run: &str) -> String {
        let written = read::detail(&self.state, &id(target)).unwrap().written;
        let written = written.iter().find(|it| it.run == id(run)).unwrap();
        let source = read::run(&self.state, &id(run)).unwrap().sources[0];
        format!("{source} {}", written.inputs[0].version.0)
    }
}

/// `next` is a copy of `swaps`, by way of `stage`.
fn staged() -> Harness {
    let mut catalog = decoded();
    catalog.derive("change", "swaps", "stage", 0..3);
    catalog.derive("copy", "stage", "next", 0..3);
    catalog
}

/// Publishes a table that was made anew over `swaps`.
fn publish_a_fix(catalog: &mut Harness) {
    catalog.derive("fix", "logs", "fixed", 0..3);
    catalog.publish("fixed", "swaps").unwrap();
}

#[test]
fn a_copy_lacks_a_fix_whatever_became_of_the_table_between() {
    let fates: [fn(&mut Harness); 2] = [
        |it| it.derive("other", "logs", "stage", 0..3),
        |it| {
            it.derive("other", "logs", "spare", 0..3);
            it.publish("spare", "stage").unwrap();
            it.purge();
        },
    ];
    for (fate, is_fixed) in fates.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut catalog = staged();
        fate(&mut catalog);
        if is_fixed {
            catalog.derive("fix", "logs", "swaps", 1..2);
            catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
        } else {
            catalog.publish("next", "swaps").unwrap();
        }
    }
}

#[test]
fn a_copy_of_an_earlier_table_is_known_under_any_name_and_in_any_bundle() {
    let mut catalog = decoded();
    catalog.derive("second", "logs", "v2", 0..3);
    catalog.derive("third", "v2", "next", 0..3);
    catalog.publish("v2", "swaps").unwrap();
    publish_a_fix(&mut catalog);
    catalog.purge();
    catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 0:3000");
    catalog.derive("top-up", "swaps", "next", 2..3);
    catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 0:2000");
    catalog.derive("rest", "swaps", "next", 0..2);
    catalog.publish("next", "swaps").unwrap();
}

#[test]
fn a_publish_that_was_taken_back_has_settled_nothing() {
    let mut catalog = staged();
    catalog.publish("next", "swaps").unwrap();
    catalog.restore_name("swaps").unwrap();
    publish_a_fix(&mut catalog);
    catalog.refuses_to_publish("next", "an earlier `swaps`");
}

#[test]
fn a_redo_does_not_read_the_change_that_an_earlier_run_made_of_the_same_rows() {
    let mut catalog = staged();
    catalog.derive("again", "swaps", "stage", 0..3);
    let original = catalog.table("swaps").id;
    catalog.publish("next", "swaps").unwrap();
    catalog.refuses_to_redo("again", ["swaps", "stage"]);
    catalog.open_redo("mend", repair("again", "again"), ["swaps", "stage"], 0..1).unwrap();
    assert_eq!(read::run(&catalog.state, &id("mend")).unwrap().sources, [original]);
}

#[test]
fn a_redo_does_not_read_its_change_after_the_tables_between_are_purged() {
    let mut catalog = staged();
    catalog.publish("next", "swaps").unwrap();
    catalog.derive("later", "swaps", "next", 0..3);
    catalog.publish("next", "swaps").unwrap();
    catalog.purge();
    catalog.refuses_to_redo("change", ["swaps", "stage"]);
}

#[test]
fn an_update_is_not_redone_on_its_rows_that_were_copied_out_and_back() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.derive("out", "swaps", "checked", 0..3);
    catalog.derive("back", "checked", "swaps", 0..3);
    catalog.refuses_to_redo("add", ["swaps", "swaps"]);
}

#[test]
fn a_repair_reads_a_table_as_its_run_did_if_that_has_its_change_now() {
    let mut catalog = decoded();
    for day in ["monday", "tuesday"] {
        catalog.derive(&format!("{day}-out"), "swaps", "stage", 0..3);
        catalog.derive(day, "stage", "swaps", 0..3);
    }
    catalog.redo("mend", repair("tuesday", "tuesday"), "stage", 0..1).unwrap();
    catalog.derive("wednesday-out", "swaps", "stage", 0..3);
    catalog.redo("mend-more", repair("tuesday", "tuesday"), "stage", 1..2).unwrap();
    assert_eq!(catalog.read_by("mend-more"), catalog.read_by("tuesday"));
}

#[test]
fn a_copy_that_was_moved_aside_is_still_repaired_from_its_original() {
    let mut catalog = decoded();
    let original = catalog.table("swaps").id;
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.publish("next", "swaps").unwrap();
    catalog.publish("swaps", "old").unwrap();
    catalog.derive("unrelated", "logs", "swaps", 0..3);
    catalog.open_redo("mend", repair("copy", "copy"), ["swaps", "old"], 0..1).unwrap();
    assert_eq!(read::run(&catalog.state, &id("mend")).unwrap().sources, [original]);
}

#[test]
fn what_runs_of_format_1_read_is_presumed_from_their_order() {
    let mut catalog = staged();
    let original = catalog.table("swaps").id;
    catalog.publish("next", "swaps").unwrap();
    catalog.as_in_format_1();
    catalog.refuses_to_redo("change", ["swaps", "stage"]);
    catalog.open_redo("mend", repair("change", "change"), ["swaps", "stage"], 0..1).unwrap();
    assert_eq!(read::run(&catalog.state, &id("mend")).unwrap().sources, [original]);

    let mut catalog = staged();
    catalog.as_in_format_1();
    catalog.derive("fix", "logs", "swaps", 1..2);
    catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
}

#[test]
fn a_table_that_has_had_the_name_is_no_excuse_for_a_later_copy_in_it() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1, 2]).unwrap();
    catalog.derive("first", "logs", "draft", 0..3);
    catalog.publish("draft", "swaps").unwrap();
    catalog.publish("swaps", "spare").unwrap();
    catalog.derive("bug", "logs", "swaps", 0..3);
    catalog.derive("copy", "swaps", "spare", 0..3);
    publish_a_fix(&mut catalog);
    catalog.refuses_to_publish("spare", "an earlier `swaps`");
}

#[test]
fn an_earlier_table_is_known_once_it_is_moved_aside_and_beside_the_present_one() {
    let mut catalog = decoded();
    catalog.publish("swaps", "old").unwrap();
    catalog.derive("fix", "logs", "swaps", 0..3);
    for (run, from) in [("copy", &["old"][..]), ("join", &["old", "swaps"])] {
        catalog.join([run, run], from, "next");
        catalog.refuses_to_publish("next", "an earlier `swaps`");
    }
}

#[test]
fn a_copy_of_an_earlier_table_is_known_beside_a_fix_that_was_made_from_it() {
    let joins: [fn(&mut Harness); 4] = [
        |it| it.join(["join", "join"], &["stage", "swaps"], "next"),
        |it| it.join(["update", "update"], &["next", "swaps"], "next"),
        |it| {
            it.join(["join", "join"], &["swaps", "stage"], "joined");
            it.derive("onward", "joined", "next", 0..3);
            it.edit(Edit::Drop(id("joined"))).unwrap();
            it.purge();
        },
        |it| {
            it.join(["join", "join"], &["stage", "swaps"], "next");
            it.as_in_format_3();
        },
    ];
    for join in joins {
        let mut catalog = staged();
        catalog.derive("fix", "swaps", "fixed", 0..3);
        catalog.publish("fixed", "swaps").unwrap();
        join(&mut catalog);
        catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 0:3000");
        catalog.derive("part", "swaps", "stage", 0..1);
        catalog.join(["again", "join"], &["stage", "swaps"], "next");
        catalog.refuses_to_publish("next", "an earlier `swaps` in blocks 1000:3000");
        catalog.derive("rest", "swaps", "stage", 1..3);
        catalog.join(["anew", "join"], &["stage", "swaps"], "next");
        catalog.publish("next", "swaps").unwrap();
    }
}

#[test]
fn a_table_that_was_made_by_a_join_is_copied_and_replaced_like_any_other() {
    let mut catalog = decoded();
    catalog.derive("quote", "logs", "prices", 0..3);
    for day in ["monday", "tuesday", "wednesday"] {
        catalog.derive(&format!("{day}-out"), "swaps", "stage", 0..3);
        catalog.join([day, "join"], &["stage", "swaps", "prices"], "draft");
        catalog.join([&format!("{day}-copy"), "copy"], &["draft", "prices"], "next");
        catalog.publish("draft", "swaps").unwrap();
        catalog.publish("next", "swaps").unwrap();
    }
}

#[test]
fn a_redo_may_read_rows_that_came_from_its_table_without_its_change() {
    let mut catalog = decoded();
    catalog.derive("out", "swaps", "stage", 0..3);
    catalog.derive("back", "stage", "swaps", 0..3);
    catalog.roll_back("back");
    catalog.derive("out-again", "swaps", "stage", 0..3);
    catalog.redo("again", of("back"), "stage", 0..3).unwrap();
}

#[test]
fn a_rerun_has_the_change_of_its_function_whatever_it_read() {
    let mut catalog = staged();
    catalog.derive("relabel", "logs", "swaps", 0..3);
    catalog.join(["again", "change"], &["swaps"], "stage");
    catalog.derive("back", "next", "swaps", 0..3);
    catalog.refuses_to_redo("again", ["swaps", "stage"]);
}

#[test]
fn a_repair_reads_the_repaired_rows_of_an_original() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.redo("mend-old", repair("bug", "bug"), "logs", 0..1).unwrap();
    catalog.publish("swaps", "old").unwrap();
    catalog.publish("next", "swaps").unwrap();
    catalog.redo("mend", repair("copy", "copy"), "swaps", 0..1).unwrap();
    let old = catalog.table("old");
    assert_eq!(catalog.read_by("mend"), format!("{} {}", old.id, old.version.0));
}

#[test]
fn a_repair_reads_rows_that_were_undone_after_its_run_had_read_them() {
    let mut catalog = decoded();
    catalog.derive("base", "logs", "prices", 0..3);
    catalog.derive("out", "prices", "swaps", 0..3);
    catalog.derive("back", "swaps", "prices", 0..3);
    catalog.roll_back("out");
    catalog.derive("out-again", "prices", "swaps", 0..3);
    catalog.open_redo("mend", repair("back", "back"), ["swaps", "prices"], 0..1).unwrap();
}

#[test]
fn an_earlier_table_is_known_however_often_it_was_moved() {
    let mut catalog = decoded();
    for [from, to] in [["swaps", "old"], ["old", "older"]] {
        catalog.publish(from, to).unwrap();
    }
    catalog.derive("fix", "logs", "swaps", 0..3);
    catalog.derive("copy", "older", "next", 0..3);
    catalog.refuses_to_publish("next", "an earlier `swaps`");
}

#[test]
fn a_copy_of_the_present_table_lacks_only_what_that_has_gained() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.publish("next", "swaps").unwrap();
    catalog.derive("later", "swaps", "next", 0..3);
    catalog.derive("rebuild", "logs", "swaps", 0..3);
    catalog.refuses_to_publish("next", "`swaps` has changed");
}

#[test]
fn a_repair_does_not_bring_back_a_change_that_was_dropped() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.derive("unwanted", "logs", "swaps", 0..3);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.publish("next", "swaps").unwrap();
    catalog.redo("mend", repair("copy", "copy"), "swaps", 0..1).unwrap();
    assert_eq!(catalog.read_by("mend"), catalog.read_by("copy"));
}

#[test]
fn a_redo_does_not_read_the_change_that_its_function_made_in_another_table() {
    for into in ["next", "swaps"] {
        let mut catalog = decoded();
        catalog.derive("change", "swaps", "stage", 0..3);
        catalog.join(["elsewhere", "change"], &["swaps"], into);
        if into == "next" {
            catalog.publish("next", "swaps").unwrap();
        }
        catalog.refuses_to_redo("change", ["swaps", "stage"]);
        catalog.open_redo("mend", repair("change", "change"), ["swaps", "stage"], 0..1).unwrap();
        assert_eq!(catalog.land("mend", 0), committed(7));
        assert_eq!(catalog.read_for("stage", "mend"), catalog.read_for("stage", "change"));

        catalog.derive("later", "swaps", "next", 0..3);
        catalog.publish("next", "swaps").unwrap();
        catalog.purge();
        catalog.refuses_to_redo("change", ["swaps", "stage"]);
        catalog.as_in_format_3();
        catalog.refuses_to_redo("change", ["swaps", "stage"]);
    }
}

#[test]
fn a_redo_may_read_as_much_of_its_functions_change_as_its_run_did() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.redo("first", repair("bug", "add"), "logs", 1..2).unwrap();
    catalog.redo("second", repair("add", "bug"), "swaps", 1..2).unwrap();
    catalog.join(["more", "add"], &["swaps"], "stage");
    catalog.derive("rebuild", "logs", "swaps", 0..3);
    catalog.open_redo("less", of("more"), ["swaps", "stage"], 0..3).unwrap();
    catalog.redo("add-again", of("add"), "swaps", 0..3).unwrap();
    catalog.open_redo("as-much", of("more"), ["swaps", "stage"], 0..3).unwrap();
    catalog.join(["add-twice", "add"], &["swaps"], "swaps");
    catalog.refuses_to_redo("more", ["swaps", "stage"]);
}

#[test]
fn a_redo_may_read_rows_of_which_some_were_repaired_before_its_run() {
    let mut catalog = decoded();
    catalog.derive("out", "swaps", "stage", 0..3);
    catalog.open_redo("mend", repair("out", "out"), ["swaps", "stage"], 0..1).unwrap();
    assert_eq!(catalog.land("mend", 0), committed(7));
    catalog.derive("back", "stage", "swaps", 0..3);
    catalog.join(["again", "out"], &["swaps"], "stage");
    catalog.derive("label", "swaps", "swaps", 0..3);
    catalog.open_redo("redone", of("again"), ["swaps", "stage"], 0..3).unwrap();
}

#[test]
fn a_rerun_with_another_text_has_the_change_of_the_run_before_it() {
    let mut catalog = staged();
    catalog.derive("relabel", "logs", "swaps", 0..3);
    catalog.derive("again", "swaps", "stage", 0..3);
    catalog.derive("back", "next", "swaps", 0..3);
    catalog.refuses_to_redo("again", ["swaps", "stage"]);
}

#[test]
fn a_trial_in_a_staging_table_that_was_used_before_is_redone_on_other_blocks() {
    let mut catalog = staged();
    catalog.publish("next", "swaps").unwrap();
    catalog.derive("trial", "swaps", "stage", 0..1);
    catalog.derive("label", "swaps", "swaps", 0..3);
    catalog.open_redo("whole", of("trial"), ["swaps", "stage"], 0..3).unwrap();
}

#[test]
fn a_repair_does_not_read_what_was_written_over_an_original_that_was_moved_aside() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.publish("swaps", "old").unwrap();
    catalog.publish("next", "swaps").unwrap();
    catalog.derive("unrelated", "logs", "old", 0..2);
    catalog.redo("mend", repair("copy", "copy"), "swaps", 0..1).unwrap();
    assert_eq!(catalog.read_by("mend"), catalog.read_by("copy"));
    catalog.purge();
    let problem = catalog.redo("no", repair("copy", "copy"), "swaps", 1..2).unwrap_err();
    assert!(problem.message.contains("has changed in blocks 1000:2000"), "{problem}");
    catalog.redo("untouched", repair("copy", "copy"), "swaps", 2..3).unwrap();
}

#[test]
fn a_table_between_that_is_used_for_the_next_copy_makes_that_no_staler() {
    let mut catalog = decoded();
    for (day, is_staged) in
        [("monday", true), ("tuesday", true), ("friday", false), ("sunday", true)]
    {
        if is_staged {
            catalog.derive(&format!("{day}-out"), "swaps", "stage", 0..3);
        }
        catalog.derive(day, if is_staged { "stage" } else { "swaps" }, "next", 0..3);
        catalog.publish("next", "swaps").unwrap();
        assert_eq!(catalog.stale("swaps"), NONE, "{day}");
    }
    catalog.import_again(|it| it.listing.files[0].etag = "new".into());
    assert_eq!(catalog.stale("swaps"), ["0:1000 the source `logs` has changed"]);
}

const EARLIER_FORMATS: [fn(&mut Harness); 2] = [Harness::as_in_format_1, Harness::as_in_format_2];

#[test]
fn a_copy_of_an_earlier_release_lacks_a_fix_though_the_table_between_is_written_again() {
    for (format, from) in EARLIER_FORMATS.into_iter().flat_map(|it| [(it, "swaps"), (it, "logs")]) {
        let mut catalog = staged();
        format(&mut catalog);
        catalog.derive("fix", "logs", "swaps", 1..2);
        catalog.derive("again", from, "stage", 0..3);
        catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_copy_of_an_earlier_release_lacks_a_fix_though_the_table_between_is_purged() {
    let mut catalog = staged();
    catalog.edit(Edit::Drop(id("stage"))).unwrap();
    catalog.purge();
    catalog.as_in_format_2();
    catalog.derive("fix", "logs", "swaps", 1..2);
    assert!(catalog.publish("next", "swaps").is_err(), "known issue: the trail ends at `stage`");
}

#[test]
fn a_change_that_an_earlier_release_wrote_back_is_known_though_the_table_between_is_reused() {
    for format in EARLIER_FORMATS {
        let mut catalog = staged();
        for day in 0..20 {
            catalog.derive(&format!("back-{day}"), "next", "swaps", 0..3);
            catalog.derive(&format!("out-{day}"), "swaps", "next", 0..3);
        }
        format(&mut catalog);
        catalog.derive("other", "logs", "next", 0..3);
        catalog.refuses_to_redo("change", ["swaps", "stage"]);
    }
}

#[test]
fn a_copy_of_format_1_does_not_bring_back_a_run_that_was_rolled_back_since() {
    let mut catalog = decoded();
    catalog.derive("bad", "logs", "swaps", 1..2);
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.as_in_format_1();
    catalog.roll_back("bad");
    catalog.refuses_to_publish("next", "`swaps` has changed in blocks 1000:2000");
    catalog.roll_back("undo-bad");
    catalog.publish("next", "swaps").unwrap();
}

#[test]
fn the_repair_of_an_update_of_format_1_finds_its_table_renamed_and_without_the_columns_it_added() {
    let mut catalog = Harness::new();
    catalog.write("base", "draft", 0..1, 1);
    let wider = [columns(), vec![column("fee", ColumnType::Int)]].concat();
    let mut open = catalog.submit("add", "draft", 0..1, wider, &["draft"]);
    let OpenKind::Function { evolve_schema, .. } = &mut open.kind else { panic!() };
    *evolve_schema = true;
    catalog.try_open(&open).unwrap();
    assert_eq!(catalog.land("add", 0), committed(7));
    catalog.publish("draft", "swaps").unwrap();
    catalog.as_in_format_1();

    let (sources, redo) = (vec![id("draft")], Some(repair("add", "base")));
    let described = catalog.call(Call::Describe { sources, target: id("swaps"), redo }).unwrap();
    let CallAnswer::Described { sources, .. } = described else { panic!() };
    let Columns::Target(found) = &sources[0].columns else { panic!() };
    assert_eq!((sources[0].id, found.len()), (catalog.table("swaps").id, columns().len()));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_copy_that_format_3_made_of_a_join_of_both_tables_is_known() {
    let mut catalog = staged();
    catalog.derive("fix", "swaps", "fixed", 0..3);
    catalog.publish("fixed", "swaps").unwrap();
    catalog.join(["join", "join"], &["stage", "swaps"], "joined");
    catalog.derive("onward", "joined", "next", 0..3);
    catalog.as_in_format_3();
    assert!(catalog.publish("next", "swaps").is_err(), "known issue: no path was recorded");
}

#[test]
fn the_record_of_a_copy_grows_only_in_step_with_the_tables_behind_it() {
    let mut catalog = decoded();
    let mut largest_after = |cycles: std::ops::Range<u32>| {
        for cycle in cycles {
            catalog.derive(&format!("copy-{cycle}"), "swaps", "next", 0..3);
            catalog.publish("next", "swaps").unwrap();
        }
        catalog.state.records.values().map(|it| it.len()).max().unwrap()
    };
    let (early, late) = (largest_after(0..20), largest_after(20..40));
    assert!(late < early * 5 / 2, "{early} bytes, and then {late}");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_plain_copy_is_redone_after_another_was_published() {
    let mut catalog = decoded();
    catalog.derive("export", "swaps", "stage", 0..3);
    catalog.join(["copy", "export"], &["swaps"], "next");
    catalog.publish("next", "swaps").unwrap();
    let redo = catalog.open_redo("again", of("export"), ["swaps", "stage"], 0..3);
    assert!(redo.is_ok(), "known issue: a copy counts as a change");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_the_second_step_of_one_function_is_redone_after_a_rerun_of_the_first() {
    let mut catalog = decoded();
    catalog.derive("first", "logs", "stage", 0..3);
    catalog.join(["second", "first"], &["stage"], "next");
    catalog.join(["rerun", "first"], &["logs"], "stage");
    let redo = catalog.open_redo("again", of("second"), ["stage", "next"], 0..3);
    assert!(redo.is_ok(), "known issue: the rerun counts as one more change");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_rerun_of_one_bundle_is_not_redone_over_its_change_in_others() {
    let mut catalog = decoded();
    catalog.derive("change", "swaps", "stage", 0..3);
    catalog.derive("tidied", "swaps", "stage", 0..1);
    catalog.derive("back", "stage", "swaps", 0..3);
    let redo = catalog.open_redo("again", of("tidied"), ["swaps", "stage"], 1..3);
    assert!(redo.is_err(), "known issue: the change is made twice");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_copy_is_repaired_from_its_repaired_original_though_that_changed_elsewhere() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.publish("swaps", "old").unwrap();
    catalog.publish("next", "swaps").unwrap();
    catalog.open_redo("first", repair("bug", "bug"), ["logs", "old"], 2..3).unwrap();
    assert_eq!(catalog.land("first", 2), committed(7));
    catalog.derive("unrelated", "logs", "old", 0..1);
    catalog.redo("mend", repair("copy", "copy"), "swaps", 2..3).unwrap();
    assert_ne!(catalog.read_by("mend"), catalog.read_by("copy"), "known issue: the lost file");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_table_that_had_the_name_can_be_the_one_between() {
    let mut catalog = decoded();
    catalog.publish("swaps", "old").unwrap();
    catalog.derive("fix", "logs", "swaps", 0..3);
    catalog.derive("out", "swaps", "old", 0..3);
    catalog.derive("copy", "old", "next", 0..3);
    assert!(catalog.publish("next", "swaps").is_ok(), "known issue: it counts as an earlier one");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_copy_of_format_1_lacks_a_fix_that_was_resumed() {
    let mut catalog = decoded();
    catalog.open_over("fix", "logs", "swaps", 0..3).unwrap();
    catalog.derive("copy", "swaps", "next", 0..3);
    (0..3).for_each(|bundle| assert_eq!(catalog.land("fix", bundle), committed(7)));
    catalog.close("fix");
    catalog.as_in_format_1();
    assert!(catalog.publish("next", "swaps").is_err(), "known issue: the fix counts as read");
}

/// Whether the redo of a run with the `first` digest sees the change of an update with the `second`.
fn is_known_again(first: &str, second: &str) -> bool {
    let mut catalog = decoded();
    for (run, digest, into) in [("change", first, "stage"), ("update", second, "swaps")] {
        let open = catalog.submit(run, into, 0..3, columns(), &["swaps"]);
        catalog.try_open(&Open { digest: digest.into(), ..open }).unwrap();
        (0..3).for_each(|bundle| assert_eq!(catalog.land(run, bundle), committed(7)));
        catalog.close(run);
    }
    catalog.open_redo("again", of("change"), ["swaps", "stage"], 0..3).is_err()
}

#[test]
fn a_function_is_known_by_either_hash_of_its_digest() {
    assert!(is_known_again("a+f", "b+f") && is_known_again("a", "a+f"));
    assert!(!is_known_again("a+f", "b+g"));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_python_run_of_format_3_is_known_again_under_another_lock() {
    assert!(is_known_again("a", "b+f"), "known issue: it has no hash of its function alone");
}
