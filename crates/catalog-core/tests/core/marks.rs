//! Marks of stale and half-rewritten blocks follow all the runs behind a bundle's rows.

use std::ops::Range;

use rebundle_catalog_core::{Edit, PagedImport, read};
use rebundle_model::api::tables::Import;
use rebundle_model::catalog_link::Open;

use crate::harness::{DATA_BUCKET, Harness, RETENTION, columns, committed, id};
use crate::lineage::NONE;
use crate::rollback::assert_conflict;

const LEFT_BY_FIX: [&str; 1] = ["2000:3000 run `fix` has not replaced the older rows there"];

impl Harness {
    /// Opens a run into `swaps` whose function is that of the run `like`.
    pub fn open_like(&mut self, run: &str, like: &str, from: &str, bundles: Range<u64>) -> bool {
        let open = self.submit(run, "swaps", bundles, columns(), &[from]);
        self.try_open(&Open { digest: format!("digest of {like}"), ..open }).is_ok()
    }

    /// A run over three bundles of `swaps` that is closed after two.
    pub fn stop(&mut self, run: &str, from: &str) {
        self.open_over(run, from, "swaps", 0..3).unwrap();
        assert_eq!([0, 1].map(|it| self.land(run, it)), [committed(7), committed(7)]);
        self.close(run);
    }

    pub fn import_again(&mut self, change: impl FnOnce(&mut Import)) {
        let mut import: Import = read::files(&self.state, &id("logs")).unwrap().try_into().unwrap();
        change(&mut import);
        let (new_table, data_bucket) = (self.table("logs").id, DATA_BUCKET.into());
        self.edit(Edit::Import {
            name: id("logs"),
            import: PagedImport::new(import).unwrap().into(),
            stamps: Default::default(),
            new_table,
            data_bucket,
        })
        .unwrap();
    }
}

/// `bug` has made three bundles of `swaps` from `logs`.
pub fn decoded() -> Harness {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1, 2]).unwrap();
    catalog.derive("bug", "logs", "swaps", 0..3);
    catalog
}

#[test]
fn what_a_fix_has_left_stays_marked_whatever_becomes_of_the_rest() {
    for from in ["logs", "swaps"] {
        let mut catalog = decoded();
        catalog.stop("fix", "logs");
        catalog.derive("later", from, "swaps", 0..2);
        assert_eq!(catalog.stale("swaps"), LEFT_BY_FIX);
        assert!(catalog.open_over("reader", "swaps", "volume", 0..3).is_err());
        catalog.derive("rest", "logs", "swaps", 2..3);
        assert_eq!(catalog.stale("swaps"), NONE);
    }
}

#[test]
fn no_update_reads_what_a_fix_has_left() {
    let mut catalog = decoded();
    catalog.stop("fix", "logs");
    let problem = catalog.open_over("update", "swaps", "swaps", 2..3).unwrap_err();
    assert!(problem.message.contains("half rewritten"), "{problem}");
}

#[test]
fn a_stopped_rerun_mixes_rows_if_it_reads_another_source() {
    for (from, stale) in [("logs", &NONE[..]), ("vendor", &LEFT_BY_FIX)] {
        let mut catalog = decoded();
        catalog.import("vendor", &[0, 1, 2]).unwrap();
        assert!(catalog.open_like("fix", "bug", from, 0..3));
        assert_eq!([0, 1].map(|it| catalog.land("fix", it)), [committed(7), committed(7)]);
        assert_eq!(catalog.stale("swaps"), stale);
    }
}

#[test]
fn undone_rows_are_marked_beneath_an_update() {
    let mut catalog = decoded();
    catalog.write("bad", "swaps", 0..2, 2);
    catalog.open_over("update", "swaps", "swaps", 0..1).unwrap();
    catalog.open_rollback("undo", "bad").unwrap();
    assert_eq!(catalog.land("update", 0), committed(7));
    assert_eq!(catalog.restore("undo.1000.0"), committed(7));
    assert_eq!(
        catalog.stale("swaps"),
        ["0:1000 run `undo` has not undone the rows of `bad` there"]
    );
}

#[test]
fn a_stopped_update_is_applied_to_no_block_twice() {
    let mut catalog = decoded();
    catalog.stop("add", "swaps");
    for (like, bundles) in [("add", 0..2), ("mended", 0..1), ("mended", 1..3)] {
        assert!(!catalog.open_like("twice", like, "swaps", bundles), "{like}");
    }
    catalog.derive("mend", "logs", "swaps", 2..3);
    assert!(!catalog.open_like("twice", "add", "swaps", 0..3));
    assert!(catalog.open_like("rest", "add", "swaps", 2..3));
    assert!(catalog.open_like("next", "another", "swaps", 0..2));
}

#[test]
fn a_source_is_followed_through_updates_and_published_copies() {
    let mut catalog = decoded();
    catalog.derive("update", "swaps", "swaps", 0..3);
    catalog.import_again(|it| it.listing.files[0].etag = "new".into());
    assert_eq!(catalog.stale("swaps"), ["0:1000 the source `logs` has changed"]);
    for copy in ["copy", "copy-of-copy"] {
        catalog.derive(copy, "swaps", "next", 0..3);
        catalog.publish("next", "swaps").unwrap();
        catalog.wait(RETENTION);
        catalog.collect();
    }
    catalog.import_again(|it| it.listing.files[1].etag = "new".into());
    assert_eq!(catalog.stale("swaps"), ["0:2000 the source `logs` has changed"]);
}

#[test]
fn the_same_files_under_other_types_are_other_rows() {
    let mut catalog = decoded();
    catalog.import_again(|it| {
        let mut new = it.columns[0].clone();
        (new.name, new.ty) = ("value".into(), "Binary".into());
        it.columns[0].ty = "Int64".into();
        it.columns.push(new);
    });
    assert_eq!(catalog.stale("swaps"), NONE);
    catalog.import_again(|it| it.columns[1].ty = "LittleEndian".into());
    assert_eq!(catalog.stale("swaps"), ["0:3000 the source `logs` has changed"]);
}

#[test]
fn a_copy_is_not_published_over_a_fix_that_it_lacks() {
    for tables in [&["swaps", "next"][..], &["swaps", "between", "next"]] {
        let mut catalog = decoded();
        for pair in tables.windows(2) {
            catalog.derive(pair[1], pair[0], pair[1], 0..3);
        }
        catalog.derive("fix", "logs", "swaps", 1..2);
        for pair in tables.windows(2) {
            let problem = catalog.publish("next", "swaps").unwrap_err();
            assert!(problem.message.starts_with("`swaps` has changed in blocks 1000:2000"));
            catalog.derive(&format!("{}-again", pair[1]), pair[0], pair[1], 1..2);
        }
        catalog.publish("next", "swaps").unwrap();
    }
}

#[test]
fn a_half_rewritten_table_takes_no_free_name_either() {
    let mut catalog = decoded();
    catalog.stop("fix", "logs");
    let problem = catalog.publish("swaps", "live").unwrap_err();
    assert!(problem.message.contains("half rewritten"), "{problem}");
}

#[test]
fn a_function_that_has_finished_a_stopped_update_is_applied_to_none_of_its_blocks_again() {
    let mut catalog = decoded();
    catalog.stop("add", "swaps");
    catalog.derive("mended", "swaps", "swaps", 2..3);
    for (like, bundles) in [("mended", 0..3), ("mended", 0..2), ("mended", 2..3)] {
        assert!(!catalog.open_like("twice", like, "swaps", bundles), "{like}");
    }
    catalog.derive("next", "swaps", "swaps", 0..3);
    assert!(catalog.open_like("meant", "next", "swaps", 0..3));
}

/// Two copies of `swaps` have been published over it in turn, and the tables before them are purged.
fn stale_after_copies(copied: impl Fn(&mut Harness), purged: impl Fn(&mut Harness)) -> Vec<String> {
    let mut catalog = decoded();
    for copy in ["copy", "copy-of-copy"] {
        catalog.derive(copy, "swaps", "next", 0..3);
        catalog.publish("next", "swaps").unwrap();
    }
    copied(&mut catalog);
    catalog.wait(RETENTION);
    catalog.collect();
    purged(&mut catalog);
    catalog.import_again(|it| it.listing.files[1].etag = "new".into());
    catalog.stale("swaps")
}

#[test]
fn a_copy_that_format_2_published_keeps_its_sources_when_its_original_is_purged() {
    let stale = stale_after_copies(|it| it.as_in_format(2), |_| ());
    assert_eq!(stale, ["1000:2000 the source `logs` has changed"]);
}

#[test]
fn a_copy_whose_original_was_purged_under_format_2_is_marked_stale() {
    let stale = stale_after_copies(|_| (), |it| it.as_in_format(2));
    let reason = "the source `swaps` was an earlier table, whose own sources are unknown";
    assert_eq!(stale, [format!("0:3000 {reason}")]);
}

#[test]
fn a_copy_of_an_earlier_table_is_not_published_over_its_successor_unmarked() {
    let mut catalog = decoded();
    for copy in ["alices", "bobs"] {
        catalog.derive(copy, "swaps", copy, 0..3);
    }
    catalog.publish("alices", "swaps").unwrap();
    catalog.derive("fix", "logs", "swaps", 0..1);
    let problem = catalog.publish("bobs", "swaps").unwrap_err();
    assert!(problem.message.contains("made from an earlier `swaps`"), "{problem}");
    catalog.publish("swaps", "aside").unwrap();
    catalog.publish("bobs", "swaps").unwrap();
    assert_eq!(catalog.stale("swaps"), ["0:3000 the source `swaps` has changed"]);
    catalog.publish("aside", "swaps").unwrap();
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_copy_keeps_its_sources_past_an_original_that_was_moved_aside_or_a_table_between() {
    for tables in [&["swaps", "next"][..], &["swaps", "between", "further", "next"]] {
        for is_moved in [true, false] {
            let mut catalog = decoded();
            for pair in tables.windows(2) {
                catalog.derive(pair[1], pair[0], pair[1], 0..3);
            }
            let mut stale = vec!["0:1000 the source `logs` has changed"];
            if is_moved {
                catalog.derive("fix", "logs", "swaps", 2..3);
                catalog.publish("swaps", "backup").unwrap();
                stale.push("2000:3000 the source `swaps` has changed");
            }
            catalog.publish("next", "swaps").unwrap();
            catalog.wait(RETENTION);
            catalog.collect();
            assert_eq!(catalog.stale("swaps"), stale[1..]);
            catalog.import_again(|it| it.listing.files[0].etag = "new".into());
            assert_eq!(catalog.stale("swaps"), stale);
        }
    }
}

#[test]
fn an_update_that_another_has_crossed_leaves_a_mark_until_it_is_run_again() {
    let mut catalog = decoded();
    catalog.open_over("scale", "swaps", "swaps", 0..3).unwrap();
    catalog.derive("label", "swaps", "swaps", 2..3);
    assert_eq!([0, 1].map(|it| catalog.land("scale", it)), [committed(7), committed(7)]);
    assert_conflict(&catalog.land("scale", 2), "lack this run's change");
    assert_eq!(
        catalog.stale("swaps"),
        ["2000:3000 run `scale` has not replaced the older rows there"]
    );
    catalog.derive("rest", "swaps", "swaps", 2..3);
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn a_stopped_rerun_mixes_rows_that_an_earlier_release_made() {
    let mut catalog = decoded();
    catalog.as_in_format(2);
    assert!(catalog.open_like("fix", "bug", "logs", 0..3));
    assert_eq!([0, 1].map(|it| catalog.land("fix", it)), [committed(7), committed(7)]);
    assert_eq!(catalog.stale("swaps"), LEFT_BY_FIX);
}

#[test]
fn a_copy_that_format_2_made_is_not_published_over_a_fix_that_it_lacks() {
    let mut catalog = decoded();
    catalog.derive("change", "swaps", "stage", 0..3);
    catalog.derive("copy", "stage", "next", 0..3);
    catalog.as_in_format(2);
    catalog.derive("fix", "logs", "swaps", 1..2);
    let problem = catalog.publish("next", "swaps").unwrap_err();
    assert!(problem.message.starts_with("`swaps` has changed in blocks 1000:2000"), "{problem}");
}

#[test]
fn rows_that_an_undo_brings_back_after_a_publish_keep_their_sources() {
    let mut catalog = decoded();
    catalog.derive("change", "swaps", "stage", 0..3);
    catalog.derive("copy", "stage", "next", 0..3);
    catalog.derive("bad", "logs", "next", 0..3);
    catalog.publish("next", "swaps").unwrap();
    catalog.roll_back("bad");
    catalog.import_again(|it| it.listing.files[0].etag = "new".into());
    assert_eq!(catalog.stale("swaps"), ["0:1000 the source `logs` has changed"]);
}
