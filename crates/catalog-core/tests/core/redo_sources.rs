//! What redos and repairs read, and that it never has their change already.

use rebundle_catalog_core::Edit;
use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::{Open, OpenKind};

use crate::ancestry::staged;
use crate::harness::{Harness, columns, committed, id};
use crate::marks::decoded;
use crate::redo::{of, old_repair};

impl Harness {
    #[track_caller]
    pub fn refuses_to_redo(&mut self, run: &str, tables: [&str; 2]) {
        let problem = self.open_redo("no", of(run), tables, 0..3).unwrap_err();
        assert!(problem.message.contains("twice"), "{problem}");
    }
}

#[test]
fn a_redo_does_not_read_the_change_that_an_earlier_run_made_of_the_same_rows() {
    let mut catalog = staged();
    catalog.derive("again", "swaps", "stage", 0..3);
    catalog.publish("next", "swaps").unwrap();
    catalog.refuses_to_redo("again", ["swaps", "stage"]);
    catalog.repair_reads("again", "stage", 0, "bug");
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
    catalog.repair_reads("tuesday", "swaps", 0, "tuesday-out");
    catalog.derive("wednesday-out", "swaps", "stage", 0..3);
    catalog.repair_reads("tuesday", "swaps", 1, "tuesday-out");
}

#[test]
fn a_copy_that_was_moved_aside_is_still_repaired_from_its_original() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.publish("next", "swaps").unwrap();
    catalog.publish("swaps", "old").unwrap();
    catalog.derive("unrelated", "logs", "swaps", 0..3);
    catalog.repair_reads("copy", "old", 0, "bug");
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
    catalog.digest("bug", 1);
    catalog.open_repair("mend", "bug", "swaps");
    assert_eq!(catalog.remake("mend.0.0", 1), committed(7));
    catalog.publish("swaps", "old").unwrap();
    catalog.publish("next", "swaps").unwrap();
    catalog.repair_reads("copy", "swaps", 0, "mend");
}

#[test]
fn a_repair_reads_rows_that_were_undone_after_its_run_had_read_them() {
    let mut catalog = decoded();
    catalog.derive("base", "logs", "prices", 0..3);
    catalog.derive("out", "prices", "swaps", 0..3);
    catalog.derive("back", "swaps", "prices", 0..3);
    catalog.roll_back("out");
    catalog.derive("out-again", "prices", "swaps", 0..3);
    catalog.repair_reads("back", "prices", 0, "out");
}

#[test]
fn a_repair_does_not_bring_back_a_change_that_was_dropped() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.derive("unwanted", "logs", "swaps", 0..3);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.publish("next", "swaps").unwrap();
    catalog.repair_reads("copy", "swaps", 0, "bug");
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
        catalog.repair_reads("change", "stage", 0, "bug");

        catalog.derive("later", "swaps", "next", 0..3);
        catalog.publish("next", "swaps").unwrap();
        catalog.purge();
        catalog.refuses_to_redo("change", ["swaps", "stage"]);
        catalog.as_in_format(3);
        catalog.refuses_to_redo("change", ["swaps", "stage"]);
    }
}

#[test]
fn a_redo_may_read_as_much_of_its_functions_change_as_its_run_did() {
    let mut catalog = decoded();
    catalog.derive("add", "swaps", "swaps", 0..3);
    catalog.redo("first", old_repair("bug"), "logs", 1..2).unwrap();
    catalog.redo("second", old_repair("add"), "swaps", 1..2).unwrap();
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
    catalog.open_redo("mend", old_repair("out"), ["swaps", "stage"], 0..1).unwrap();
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
    catalog.repair_reads("copy", "swaps", 0, "bug");
    catalog.purge();
    assert_eq!(catalog.read_by_repair("copy", "swaps", 1), None);
    catalog.repair_reads("copy", "swaps", 2, "bug");
}

#[test]
fn a_plain_copy_is_redone_after_another_was_published() {
    for (sum, is_plain) in [(1, true), (2, false)] {
        let mut catalog = decoded();
        catalog.make(["decode", "decode"], ["logs", "swaps"], 1);
        catalog.make(["export", "export"], ["swaps", "stage"], sum);
        catalog.make(["copy", "export"], ["swaps", "next"], sum);
        catalog.publish("next", "swaps").unwrap();
        catalog.purge();
        let redo = catalog.open_redo("again", of("export"), ["swaps", "stage"], 0..3);
        assert_eq!(redo.is_ok(), is_plain);
    }
}

#[test]
fn a_verified_copy_without_digests_is_redone_after_another_was_published() {
    let mut catalog = decoded();
    catalog.derive("export", "swaps", "stage", 0..3);
    catalog.join(["copy", "export"], &["swaps"], "next");
    ["bug", "export", "copy"].into_iter().for_each(|run| catalog.digest(run, 1));
    catalog.publish("next", "swaps").unwrap();
    let redo = catalog.open_redo("again", of("export"), ["swaps", "stage"], 0..3);
    assert_eq!(redo, Ok(()));
}

#[test]
fn the_second_step_of_one_function_is_redone_after_a_rerun_of_the_first() {
    let mut catalog = decoded();
    catalog.derive("first", "logs", "stage", 0..3);
    catalog.join(["second", "first"], &["stage"], "next");
    catalog.join(["rerun", "first"], &["logs"], "stage");
    let redo = catalog.open_redo("again", of("second"), ["stage", "next"], 0..3);
    assert!(redo.is_ok());
}

#[test]
fn a_rerun_of_one_bundle_is_not_redone_over_its_change_in_others() {
    let mut catalog = decoded();
    catalog.derive("change", "swaps", "stage", 0..3);
    catalog.derive("tidied", "swaps", "stage", 0..1);
    catalog.derive("back", "stage", "swaps", 0..3);
    let redo = catalog.open_redo("again", of("tidied"), ["swaps", "stage"], 1..3);
    assert!(redo.is_err());
}

#[test]
fn a_copy_is_repaired_from_its_repaired_original_though_that_changed_elsewhere() {
    let mut catalog = decoded();
    catalog.derive("copy", "swaps", "next", 0..3);
    catalog.publish("swaps", "old").unwrap();
    catalog.publish("next", "swaps").unwrap();
    catalog.digest("bug", 1);
    catalog.open_repair("first", "bug", "old");
    assert_eq!(
        ["first.1000.0", "first.2000.0"].map(|it| catalog.remake(it, 1)),
        [7, 7].map(committed)
    );
    catalog.derive("unrelated", "logs", "old", 0..2);
    for (bundle, staged_by) in (0..).zip(["bug", "first", "first"]) {
        catalog.repair_reads("copy", "swaps", bundle, staged_by);
    }
}

#[test]
fn the_second_step_of_one_function_is_not_redone_on_its_own_change() {
    let mut catalog = decoded();
    catalog.derive("first", "logs", "stage", 0..3);
    catalog.join(["second", "first"], &["stage"], "next");
    catalog.join(["rerun", "first"], &["logs"], "spare");
    catalog.publish("spare", "stage").unwrap();
    catalog.open_redo("again", of("second"), ["stage", "next"], 0..3).unwrap();
    catalog.join(["update", "first"], &["stage"], "stage");
    catalog.refuses_to_redo("second", ["stage", "next"]);
}

#[test]
fn a_rerun_is_not_redone_over_the_part_of_an_earlier_text_that_was_written_back() {
    for (changed, is_back_first) in [(0..3, true), (1..3, false)] {
        let mut catalog = decoded();
        catalog.derive("change", "swaps", "stage", changed);
        if is_back_first {
            catalog.derive("back", "stage", "swaps", 1..3);
        }
        catalog.derive("tidied", "swaps", "stage", 0..1);
        if !is_back_first {
            catalog.derive("back", "stage", "swaps", 0..3);
        }
        assert!(catalog.open_redo("no", of("tidied"), ["swaps", "stage"], 1..3).is_err());
    }
}

#[test]
fn a_trial_on_new_rows_is_redone_on_those_that_went_through_its_table_before() {
    for changed in [0..3, 0..2] {
        let mut catalog = decoded();
        catalog.derive("change", "swaps", "stage", changed.clone());
        catalog.derive("back", "stage", "swaps", changed);
        catalog.derive("tip", "logs", "swaps", 2..3);
        catalog.derive("trial", "swaps", "stage", 2..3);
        catalog.derive("label", "swaps", "swaps", 0..3);
        catalog.open_redo("whole", of("trial"), ["swaps", "stage"], 0..3).unwrap();
    }
}

#[test]
fn a_redo_does_not_read_a_change_that_a_rollback_brought_back_in_a_purged_table() {
    for is_back in [true, false] {
        let mut catalog = decoded();
        catalog.derive("add", "swaps", "swaps", 0..3);
        catalog.derive("rebuild", "logs", "swaps", 0..3);
        catalog.join(["change", "add"], &["swaps"], "stage");
        if is_back {
            catalog.roll_back("rebuild");
        }
        catalog.derive("copy", "swaps", "next", 0..3);
        catalog.publish("next", "swaps").unwrap();
        catalog.purge();
        let redo = catalog.open_redo("again", of("change"), ["swaps", "stage"], 0..3);
        assert_eq!(redo.is_err(), is_back);
    }
}

#[test]
fn the_repair_of_an_update_does_not_read_what_a_later_run_of_it_has_applied() {
    for functions in [["apply", "apply"], ["apply", "other"]] {
        let mut catalog = patched(functions);
        for run in ["monday", "tuesday"] {
            catalog.repair_reads(run, "swaps", 0, &format!("{run}-patch"));
        }
    }
}

#[test]
fn a_redo_spares_a_rerun_of_its_function_with_other_packages() {
    for (rerun, is_spared) in [("new+f", true), ("old+f", false)] {
        let mut catalog = decoded();
        catalog.join(["first", "old+f"], &["logs"], "swaps");
        catalog.join(["rerun", rerun], &["logs"], "swaps");
        let sparing = Redo { spare_newer: true, ..of("first") };
        assert_eq!(catalog.redo("again", sparing, "logs", 0..3).is_err(), is_spared);
    }
}

/// `swaps` was updated from two versions of `patch`, by functions with these names.
fn patched(functions: [&str; 2]) -> Harness {
    let mut catalog = decoded();
    for (day, function) in ["monday", "tuesday"].into_iter().zip(functions) {
        catalog.derive(&format!("{day}-patch"), "logs", "patch", 0..3);
        catalog.join([day, function], &["swaps", "patch"], "swaps");
    }
    catalog
}

#[test]
fn the_updates_of_a_bundle_that_was_left_half_repaired_are_redone_only_in_their_order() {
    let mut catalog = patched(["apply", "other"]);
    catalog.redo("first", old_repair("bug"), "logs", 1..2).unwrap();
    let mut open_redo = |run, function| {
        let mut again = catalog.submit("again", "swaps", 1..2, columns(), &["swaps", "patch"]);
        let OpenKind::Function { redo, .. } = &mut again.kind else { panic!() };
        *redo = Some(of(run));
        catalog.try_open(&Open { digest: format!("digest of {function}"), ..again })
    };
    let hint = open_redo("tuesday", "other").unwrap_err().hint.unwrap();
    assert!(hint.contains("`rebundle redo monday "), "{hint}");
    open_redo("monday", "apply").unwrap();
}

#[test]
fn a_redo_knows_its_function_by_its_own_digest_and_by_its_origins() {
    for (into, like) in [("stage", "old"), ("stage", "new"), ("swaps", "old"), ("swaps", "new")] {
        let mut catalog = decoded();
        catalog.join(["change", "old"], &["swaps"], into);
        if into == "swaps" {
            catalog.roll_back("change");
        }
        catalog.join(["update", like], &["swaps"], "swaps");
        let redo = catalog.submit_redo("again", of("change"), ["swaps", into], 0..3).unwrap();
        let refusal = catalog.try_open(&Open { digest: "digest of new".into(), ..redo });
        assert!(refusal.is_err_and(|it| it.message.contains("twice")), "{into} {like}");
    }
}

#[test]
fn a_redo_spares_a_run_across_bundles_though_that_has_no_record_of_its_options() {
    for is_fixed in [true, false] {
        let mut catalog = crate::marks::decoded();
        let like_bug = |mut open: Open, is_across: bool| {
            let OpenKind::Function { sources, whole, per_bundle, .. } = &mut open.kind else {
                unreachable!()
            };
            whole.extend(sources.iter().filter(|_| is_across).cloned());
            *per_bundle = !is_across;
            Open { digest: "digest of bug".into(), ..open }
        };
        let newer = catalog.submit("newer", "swaps", 0..3, columns(), &["logs"]);
        let opened = catalog.try_open(&like_bug(newer, is_fixed)).unwrap();
        (0..3).for_each(|it| _ = catalog.land("newer", it));
        catalog.close("newer");
        let key = format!("writer/{}/{:020}", opened.table, opened.seq.0);
        let mut writer: serde_json::Value =
            serde_json::from_slice(&catalog.state.records[&key]).unwrap();
        writer["act"]["function"]["per_bundle"].take();
        catalog.state.records.insert(key, writer.to_string().into());

        let how = Redo { spare_newer: true, ..Redo::of(id("bug")) };
        let redo = catalog.submit_redo("again", how, ["logs", "swaps"], 0..3).unwrap();
        let refusal = catalog.try_open(&like_bug(redo, false)).err();
        assert_eq!(refusal.map(|it| it.message.contains("newer runs")), is_fixed.then_some(true));
    }
}
