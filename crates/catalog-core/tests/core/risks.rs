//! Which doubts count against a run, and which are only its target's own.

use rebundle_catalog_core::{Edit, risks};
use rebundle_model::api::tables::Import;
use rebundle_model::catalog_link::{Commit, JobAnswer};
use rebundle_model::digest::RowDigest;
use rebundle_model::job::Manifest;
use rebundle_model::layout::Digest;
use rebundle_model::{BlockRange, BlockSet, list_ranges};

use crate::doubts::{HOLE, SECOND_FILE, may_lack, staged};
use crate::harness::{DATA_BUCKET, Harness, columns, committed, id};

const SPARSE: BlockRange = BlockRange { start: 1100, end: 1900 };

impl Harness {
    /// Two bundles, with no rows in the `unsure` blocks.
    fn import_unsure(&mut self, name: &str, unsure: BlockRange) {
        self.import(name, &[0, 1]).unwrap();
        let files = rebundle_catalog_core::read::files(&self.state, &id(name)).unwrap();
        let mut import: Import = files.try_into().unwrap();
        import.listing.unsure = unsure.into();
        import.listing.files[1].etag += &unsure.to_string();
        let (new_table, data_bucket) = (self.table(name).id, DATA_BUCKET.into());
        self.edit(Edit::Import { name: id(name), import, new_table, data_bucket }).unwrap();
    }

    fn open_join(&mut self, run: &str, sources: &[&str], into: &str) {
        let open = self.submit(run, into, 0..2, columns(), sources);
        self.try_open(&open).unwrap();
    }

    /// What becomes of the second bundle.
    fn attempt(&mut self, run: &str, sources: &[&str], into: &str) -> JobAnswer {
        self.open_join(run, sources, into);
        assert_eq!(self.land(run, 0), committed(7));
        let answer = self.land(run, 1);
        self.close(run);
        answer
    }

    /// What a submit is told.
    fn risks(&self, sources: &[&str], into: &str) -> String {
        let sources: Vec<_> =
            sources.iter().map(|it| self.table(it)).map(|it| (it.id, it.version)).collect();
        list_ranges(risks::of_sources(&self.state, &sources, &self.table(into)).unwrap().ranges())
    }

    /// Both the submit and the commit are stopped by these `blocks`. The table stays as it is.
    #[track_caller]
    fn stops_at(&mut self, run: &str, sources: &[&str], into: &str, blocks: &str) {
        assert_eq!(self.risks(sources, into), blocks, "{run}");
        self.open_join(run, sources, into);
        assert_eq!(self.land(run, 1), may_lack(blocks), "{run}");
        self.close(run);
    }

    /// Rows with one `sum` are the same.
    fn land_rows(&mut self, run: &str, bundle: u64, sum: u128) {
        let job = format!("{run}.{}.0", bundle * 1000);
        let (files, digest) =
            (vec![self.upload(&job, 1, 7)], RowDigest::of_unordered(7, Digest(sum)));
        let commit = Commit { job: id(&job), manifest: Manifest::Digested { files, digest } };
        assert_eq!(self.commit(&commit), committed(7));
    }

    /// `staging` from `logs`.
    fn decode(&mut self, run: &str, bundles: u64) {
        self.open_over(run, "logs", "staging", 0..bundles).unwrap();
        (0..bundles).for_each(|bundle| self.land_rows(run, bundle, 0));
        self.close(run);
    }
}

/// `copy` was made from `staging` and its hole, while the run that mends that was stopped.
fn copied_in_a_pause() -> Harness {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.write("sound", "other", 0..2, 1);
    catalog.decode("first", 2);
    let holey = catalog.logs();
    catalog.mend_logs();
    catalog.open_over("mend", "logs", "staging", 0..2).unwrap();
    catalog.derive("copy", "staging", "copy", 0..2);
    catalog.land_rows("mend", 0, 0);
    catalog.land_rows("mend", 1, 1);
    catalog.close("mend");
    catalog.upgrade();
    catalog.survey_behind("staging", Some(holey));
    catalog
}

#[test]
fn a_mend_that_was_resumed_does_not_vouch_for_an_earlier_copy() {
    let mut catalog = copied_in_a_pause();
    assert_eq!(catalog.doubts("staging"), ["none"; 2]);
    assert_eq!(catalog.attempt("erases", &["copy"], "other"), may_lack("1200:1400"));
    catalog.derive("again", "staging", "copy", 0..2);
    assert_eq!(catalog.attempt("then", &["copy"], "other"), committed(7));
}

#[test]
fn what_0_4_0_took_for_sure_is_traced_again() {
    let mut catalog = copied_in_a_pause();
    catalog.derive("misled", "copy", "second", 0..2);
    catalog.open_join("misled-too", &["copy"], "other");
    for run in ["misled", "misled-too"] {
        let holes = br#"{"missing":[],"unsure":[],"is_of_every_bundle":true,"unseen":[]}"#;
        catalog.state.records.insert(format!("holes/{run}"), holes.into());
    }
    catalog.restart();
    assert_eq!(catalog.land("misled-too", 1), may_lack("1200:1400"));
    assert_eq!(catalog.doubts("second"), ["1200:1400"; 2]);
}

#[test]
fn a_rerun_that_changed_nothing_vouches_for_a_copy_also_where_it_added_bundles() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.decode("first", 2);
    catalog.import("logs", &[0, 1, 2]).unwrap();
    catalog.mend_logs();
    catalog.decode("again", 3);
    catalog.derive("copy", "staging", "copy", 0..3);
    catalog.outlast_retention();
    catalog.upgrade();
    catalog.survey_behind("copy", None);
    assert_eq!(catalog.doubts("copy"), ["none"; 2]);
}

#[test]
fn a_mend_of_0_1_0_that_was_stopped_vouches_for_no_copy() {
    let (mut catalog, holey) = staged();
    catalog.import("whole", &[0, 1]).unwrap();
    catalog.open_over("mend", "whole", "staging", 0..2).unwrap();
    catalog.close("mend");
    catalog.derive("copy", "staging", "copy", 0..2);
    catalog.state.records.retain(|key, _| !key.contains("holes/"));
    catalog.upgrade();
    catalog.as_in_format_1();
    catalog.survey_behind("staging", Some(holey));
    assert_eq!(catalog.doubts("copy"), ["1200:1400"; 2]);
}

#[test]
fn a_hole_is_traced_through_a_table_that_has_been_purged() {
    for is_of_format_1 in [false, true] {
        let (mut catalog, holey) = staged();
        catalog.derive("copy", "staging", "copy", 0..2);
        catalog.edit(Edit::Drop(id("staging"))).unwrap();
        catalog.outlast_retention();
        catalog.upgrade();
        if is_of_format_1 {
            catalog.state.records.retain(|key, _| !key.contains("holes/"));
            catalog.as_in_format_1();
        }
        catalog.survey_behind("copy", Some(holey));
        assert_eq!(catalog.doubts("copy"), ["1200:1400"; 2]);
        assert_eq!(catalog.attempt("erases", &["copy"], "other"), may_lack("1200:1400"));
        assert_eq!(catalog.attempt("again", &["logs"], "copy"), committed(7));
    }
}

/// `joined` has the rows of `logs` where `rare` has none, and `copy` was made from it.
fn joined() -> Harness {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.import_unsure("rare", SPARSE);
    assert_eq!(catalog.attempt("join", &["logs", "rare"], "joined"), committed(7));
    catalog.derive("copy", "joined", "copy", 0..2);
    catalog
}

#[test]
fn a_join_with_a_sparse_source_and_its_copies_keep_their_rows_whichever_release_made_them() {
    for format in 2..=5 {
        let mut catalog = joined_in_format(format);
        for table in ["joined", "copy"] {
            assert_eq!(catalog.doubts(table), ["1100:1900", "none"], "{table} in format {format}");
        }
        assert_eq!(catalog.attempt("recopy", &["joined"], "copy"), committed(7));
        assert_eq!(catalog.attempt("rejoin", &["logs", "rare"], "joined"), committed(7));
        catalog.import_unsure("logs", HOLE);
        for table in ["joined", "copy"] {
            let answer = catalog.attempt(&format!("erases-{table}"), &["logs", "rare"], table);
            assert_eq!(answer, may_lack("1200:1400"));
        }
    }
}

#[test]
fn an_older_join_of_two_holes_can_be_run_again() {
    let mut catalog = Harness::new();
    catalog.import_unsure("logs", HOLE);
    catalog.import_unsure("rare", SPARSE);
    assert_eq!(catalog.attempt("join", &["logs", "rare"], "joined"), committed(7));
    catalog.upgrade();
    catalog.survey_behind("joined", None);
    assert_eq!(catalog.doubts("joined"), ["1100:1900", "1200:1400"]);
    assert_eq!(catalog.attempt("again", &["logs", "rare"], "joined"), committed(7));
}

#[test]
fn a_join_with_a_sparse_source_can_be_updated_and_stays_protected() {
    let mut catalog = joined();
    assert_eq!(catalog.attempt("alone", &["joined"], "joined"), committed(7));
    // These are the same steps as where `rare` has a hole that `logs` has filled.
    catalog.stops_at("with-its-hole", &["joined", "rare"], "joined", "1100:1900");
    let answer = catalog.attempt("with-its-own", &["joined", "logs", "rare"], "joined");
    assert_eq!(answer, committed(7));
    catalog.import_unsure("holey", HOLE);
    assert_eq!(
        catalog.attempt("with-another", &["joined", "holey"], "joined"),
        may_lack("1200:1400")
    );
    assert_eq!(catalog.attempt("erases", &["holey"], "joined"), may_lack("1200:1400"));
}

/// 0.2.0 made `staging`, then `second` and `third`, from a file that has been deleted since.
fn without_its_file() -> Harness {
    let (mut catalog, read) = staged();
    catalog.derive("second", "staging", "second", 0..2);
    catalog.derive("third", "second", "third", 0..2);
    catalog.open_over("unfinished", "staging", "staging", 0..2).unwrap();
    catalog.upgrade();
    catalog.survey(read, SECOND_FILE, &[1]);
    catalog
}

#[test]
fn a_table_whose_files_are_gone_can_be_updated_and_so_can_those_that_were_made_from_it() {
    let mut catalog = without_its_file();
    assert_eq!([0, 1].map(|it| catalog.land("unfinished", it)), [committed(7), committed(7)]);
    catalog.close("unfinished");
    catalog.import("whole", &[0, 1]).unwrap();
    assert_eq!(catalog.attempt("update", &["staging"], "staging"), committed(7));
    assert_eq!(catalog.attempt("pass-on", &["staging"], "second"), committed(7));
    assert_eq!(catalog.attempt("and-on", &["second", "whole"], "third"), committed(7));
    assert_eq!(catalog.attempt("enrich", &["staging", "whole"], "staging"), committed(7));

    catalog.import_unsure("holey", HOLE);
    for table in ["staging", "second"] {
        assert_eq!(catalog.doubts(table), ["1000:2000", "none"]);
    }
    assert_eq!(catalog.attempt("cuts", &["second", "holey"], "third"), may_lack("1200:1400"));
    assert_eq!(catalog.attempt("cuts-too", &["second", "holey"], "second"), may_lack("1200:1400"));
    assert_eq!(catalog.attempt("erases", &["staging"], "other"), may_lack("1000:2000"));
}

#[test]
fn lost_files_do_not_replace_the_rows_of_other_lost_files() {
    let (mut catalog, _) = staged();
    catalog.derive("second", "staging", "second", 0..2);
    catalog.mend_logs();
    catalog.derive("again", "logs", "staging", 0..2);
    catalog.mend_logs();
    catalog.outlast_retention();
    catalog.upgrade();
    catalog.survey(catalog.logs(), BlockSet::default(), &[]);
    catalog.survey_behind("second", None);
    assert_eq!(catalog.attempt("erases", &["staging"], "second"), may_lack("1000:2000"));
}

#[test]
fn the_survey_that_a_rerun_of_a_table_of_0_3_0_waits_for_is_made() {
    let (mut catalog, read) = staged();
    catalog.upgrade();
    catalog.survey(read, HOLE, &[]);
    catalog.derive("later", "logs", "later", 0..2);
    catalog.import_unsure("logs", HOLE);
    catalog.forget_surveys();
    let records = catalog.state.records.iter_mut();
    for (_, writer) in records.filter(|it| it.0.contains("/writer/")) {
        let mut record: serde_json::Value = serde_json::from_slice(writer).unwrap();
        record["act"]["function"].as_object_mut().unwrap().remove("meanings");
        *writer = serde_json::to_vec(&record).unwrap();
    }
    catalog.restart();
    catalog.survey_behind("later", Some(read));
    assert_eq!(catalog.attempt("again", &["logs"], "later"), committed(7));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_sound_table_whose_files_are_gone_replaces_the_rows_of_any_table() {
    let answer = without_its_file().attempt("fix", &["second"], "other");
    assert_eq!(answer, committed(7), "known issue: nothing shows that it is sound");
}

#[test]
fn a_join_whose_files_are_gone_is_made_again_from_sound_ones_and_not_from_a_hole() {
    let mut catalog = joined();
    catalog.mend_logs();
    catalog.outlast_retention();
    catalog.upgrade();
    catalog.import("whole", &[0, 1]).unwrap();
    catalog.import_unsure("holey", HOLE);
    catalog.survey_behind("copy", None);
    assert_eq!(catalog.attempt("erases", &["holey", "whole"], "joined"), may_lack("1200:1400"));
    assert_eq!(catalog.attempt("again", &["logs", "rare"], "joined"), committed(7));
    assert_eq!(catalog.attempt("stage", &["holey", "whole"], "staging"), committed(7));
    catalog.stops_at("through", &["staging"], "copy", "1200:1400");
    catalog.import_unsure("logs", HOLE);
    assert_eq!(catalog.attempt("restage", &["logs", "rare"], "anew"), committed(7));
    catalog.stops_at("same-imports", &["anew"], "copy", "1100:1900");
}

/// As [`joined`], by the release with this format, and surveyed.
fn joined_in_format(format: u8) -> Harness {
    let mut catalog = joined();
    if format < 5 {
        catalog.forget_in_holes("", &["is_complete", "of_each"]);
        catalog.forget_in_holes("copy", &["partly"]);
    }
    if format < 4 {
        catalog.forget_in_holes("", &["unseen"]);
    }
    if format < 3 {
        catalog.upgrade();
        catalog.forget_in_holes("", &["partly", "is_of_every_bundle"]);
    }
    catalog.survey_behind("copy", None);
    catalog
}

#[test]
fn a_join_keeps_its_rows_where_the_doubt_has_moved_to_its_other_source() {
    for (format, has_expired) in
        [(2, false), (2, true), (3, false), (4, false), (5, false), (5, true)]
    {
        let mut catalog = joined_in_format(format);
        catalog.import("rare", &[0, 1]).unwrap();
        catalog.import_unsure("logs", HOLE);
        catalog.import_unsure("renamed", HOLE);
        if has_expired {
            catalog.outlast_retention();
        }
        catalog.derive("between", "logs", "between", 0..2);
        assert_eq!(catalog.attempt("anew", &["logs", "rare"], "anew"), committed(7));
        let ways = [&["logs", "rare"][..], &["renamed", "rare"], &["between", "rare"], &["anew"]];
        for (sources, table) in ways.into_iter().flat_map(|it| [(it, "joined"), (it, "copy")]) {
            let run = format!("erases-{table}-{format}-from-{}", sources[0]);
            catalog.stops_at(&run, sources, table, "1200:1400");
        }
        catalog.stops_at("update", &["joined", "logs", "rare"], "joined", "1200:1400");
    }
}

#[test]
fn a_join_of_three_keeps_its_rows_where_a_second_source_has_become_unsure() {
    let (mut catalog, sources) = (joined(), ["logs", "rare", "whole"]);
    catalog.import("whole", &[0, 1]).unwrap();
    assert_eq!(catalog.attempt("three", &sources, "joined"), committed(7));
    catalog.import_unsure("logs", HOLE);
    assert_eq!(catalog.attempt("erases", &sources, "joined"), may_lack("1200:1400"));
}

#[test]
fn a_hole_that_came_through_a_join_erases_no_rows_of_a_sparse_join() {
    for (format, has_expired) in (3..=5).flat_map(|it| [(it, false), (it, true)]) {
        let mut catalog = joined_in_format(format);
        catalog.import("whole", &[0, 1]).unwrap();
        catalog.import_unsure("logs", HOLE);
        if has_expired {
            catalog.outlast_retention();
        }
        assert_eq!(catalog.attempt("stage", &["logs", "whole"], "staging"), committed(7));
        assert_eq!(
            catalog.attempt("join-it", &["staging", "rare"], "joined"),
            may_lack("1200:1400")
        );
        assert_eq!(catalog.attempt("copy-it", &["staging"], "joined"), may_lack("1200:1400"));
    }
}

#[test]
fn a_sparse_join_is_replaced_by_the_same_join_and_not_by_a_hole() {
    for format in 2..=5 {
        let mut catalog = joined_in_format(format);
        catalog.import("whole", &[0, 1]).unwrap();
        catalog.import_unsure("holey", HOLE);
        assert_eq!(catalog.attempt("stage", &["holey", "whole"], "staging"), committed(7));
        assert_eq!(catalog.attempt("join-it", &["staging", "rare"], "new"), committed(7));
        for from in ["staging", "new"] {
            let refusal = catalog.publish(from, "joined").unwrap_err();
            assert!(refusal.message.contains("lacks blocks 1200:1400"), "{refusal}");
        }
        catalog.mend_logs();
        catalog.import_unsure("rare", BlockRange { start: 1100, end: 1800 });
        for table in ["anew", "once_more"] {
            assert_eq!(catalog.attempt(&table[..4], &["logs", "rare"], table), committed(7));
            catalog.publish(table, "joined").unwrap();
            catalog.mend_logs();
        }
    }
}

#[test]
fn a_copy_that_is_made_again_does_not_erase_the_rows_that_were_filled_into_its_hole() {
    let mut catalog = Harness::new();
    catalog.import_unsure("logs", HOLE);
    catalog.import("whole", &[0, 1]).unwrap();
    assert_eq!(catalog.attempt("stage", &["logs", "whole"], "staging"), committed(7));
    assert_eq!(catalog.attempt("copy", &["staging"], "t"), committed(7));
    assert_eq!(catalog.attempt("fill", &["t", "whole"], "t"), committed(7));
    catalog.stops_at("again", &["staging"], "t", "1200:1400");
}

#[test]
fn no_run_erases_the_rows_that_an_update_has_patched_into_a_hole() {
    for first in [&["logs"][..], &["logs", "whole"]] {
        let mut catalog = Harness::new();
        catalog.import_unsure("logs", HOLE);
        catalog.import("whole", &[0, 1]).unwrap();
        catalog.import("patch", &[0, 1]).unwrap();
        assert_eq!(catalog.attempt("first", first, "t"), committed(7));
        catalog.derive("before", "t", "before", 0..2);
        assert_eq!(catalog.attempt("fill", &["t", "patch"], "t"), committed(7));
        for (step, sources) in
            [&["t", "logs"][..], &["t", "before"], &["before"]].iter().enumerate()
        {
            catalog.stops_at(&format!("erases-{step}"), sources, "t", "1200:1400");
        }
        assert_eq!(catalog.attempt("alone", &["t"], "t"), committed(7));
        assert_eq!(catalog.attempt("later", &["t", "logs"], "t"), may_lack("1200:1400"));
    }
}

#[test]
fn lost_files_do_not_replace_the_rows_that_a_table_has_from_others_too() {
    for is_patch_lost in [false, true] {
        let (mut catalog, read) = staged();
        catalog.import("patch", &[0, 1]).unwrap();
        catalog.derive("copy", "staging", "patched", 0..2);
        assert_eq!(catalog.attempt("fill", &["patched", "patch"], "patched"), committed(7));
        assert_eq!(catalog.attempt("unite", &["staging", "patch"], "united"), committed(7));
        catalog.upgrade();
        catalog.survey(read, SECOND_FILE, &[1]);
        let patch = (catalog.table("patch").id, catalog.table("patch").version);
        match is_patch_lost {
            true => catalog.survey(patch, SECOND_FILE, &[1]),
            false => catalog.survey(patch, BlockSet::default(), &[]),
        }
        for table in ["patched", "united"] {
            catalog.stops_at(&format!("erases-{table}"), &["staging"], table, "1000:2000");
        }
        if !is_patch_lost {
            assert_eq!(catalog.attempt("again", &["staging", "patch"], "united"), committed(7));
        }
    }
}

#[test]
fn a_join_runs_again_while_its_doubts_stay_with_its_sparse_source() {
    for (format, has_expired) in (2..=5).flat_map(|it| [(it, false), (it, true)]) {
        let mut catalog = joined_in_format(format);
        // Both are exported anew, or appended to within the bundle.
        catalog.mend_logs();
        catalog.import_unsure("rare", BlockRange { start: 1100, end: 1800 });
        if has_expired {
            catalog.outlast_retention();
        }
        catalog.import("logs2", &[0, 1]).unwrap();
        catalog.derive("between", "rare", "between", 0..2);
        let reruns = [
            (&["logs", "rare"][..], "joined"),
            (&["joined"], "copy"),
            (&["logs", "between"], "joined"),
            (&["logs2", "rare"], "joined"),
            (&["joined", "rare", "logs"], "joined"),
        ];
        for (step, (sources, table)) in reruns.into_iter().enumerate() {
            assert_eq!(catalog.risks(sources, table), "none", "{sources:?} in format {format}");
            assert_eq!(catalog.attempt(&format!("again-{step}"), sources, table), committed(7));
        }
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_older_join_keeps_its_rows_from_a_moved_doubt_once_its_imports_have_expired() {
    let mut catalog = joined_in_format(4);
    catalog.import("rare", &[0, 1]).unwrap();
    catalog.import_unsure("logs", HOLE);
    catalog.outlast_retention();
    let answer = catalog.attempt("erases", &["logs", "rare"], "joined");
    assert_eq!(answer, may_lack("1200:1400"), "known issue: nothing says which source was sure");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_another_function_over_the_same_imports_keeps_the_rows_in_their_hole() {
    // Each run has its own function here, so this may be an inner join in the place of an outer one.
    let answer = joined().attempt("inner", &["logs", "rare"], "joined");
    assert_eq!(answer, may_lack("1100:1900"), "known issue: its sources are as before");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_join_that_is_run_again_keeps_the_rows_that_were_patched_into_its_hole() {
    let mut catalog = Harness::new();
    catalog.import_unsure("logs", HOLE);
    catalog.import("whole", &[0, 1]).unwrap();
    catalog.import("patch", &[0, 1]).unwrap();
    assert_eq!(catalog.attempt("first", &["logs", "whole"], "t"), committed(7));
    assert_eq!(catalog.attempt("fill", &["t", "patch"], "t"), committed(7));
    let answer = catalog.attempt("again", &["logs", "whole"], "t");
    assert_eq!(answer, may_lack("1200:1400"), "known issue: a source is sure, as before");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_sparse_join_is_updated_with_its_sparse_source_alone() {
    let answer = joined().attempt("update", &["joined", "rare"], "joined");
    assert_eq!(answer, committed(7), "known issue: it may be a hole that `logs` has filled");
}
