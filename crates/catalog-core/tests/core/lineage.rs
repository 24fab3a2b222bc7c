use std::ops::Range;

use rebundle_catalog_core::{Edit, Result, read};
use rebundle_model::catalog_link::{JobAnswer, Open, Opened};

use crate::harness::{Harness, RETENTION, columns, committed, id, superseded};
use crate::rollback::assert_conflict;

impl Harness {
    pub fn open_over(
        &mut self,
        run: &str,
        from: &str,
        into: &str,
        bundles: Range<u64>,
    ) -> Result<Opened> {
        let open = self.submit(run, into, bundles, columns(), &[from]);
        self.try_open(&open)
    }

    pub fn land(&mut self, run: &str, bundle: u64) -> JobAnswer {
        let commit = self.stage(&format!("{run}.{}.0", bundle * 1000), 7);
        self.commit(&commit)
    }

    pub fn derive(&mut self, run: &str, from: &str, into: &str, bundles: Range<u64>) {
        self.open_over(run, from, into, bundles.clone()).unwrap();
        bundles.for_each(|bundle| assert_eq!(self.land(run, bundle), committed(7)));
        self.close(run);
    }

    pub fn stale(&self, table: &str) -> Vec<String> {
        let stale = read::detail(&self.state, &id(table)).unwrap().stale;
        stale.iter().map(|it| format!("{} {}", it.blocks, it.reason)).collect()
    }
}

pub const NONE: [&str; 0] = [];

#[test]
fn only_bundles_whose_input_was_rewritten_are_stale_also_after_its_version_has_expired() {
    let mut catalog = Harness::new();
    catalog.write("first", "swaps", 0..4, 1);
    catalog.derive("sum", "swaps", "volume", 0..4);
    catalog.write("more", "swaps", 4..5, 1);
    assert_eq!(catalog.stale("volume"), NONE);
    catalog.write("bad", "swaps", 0..1, 2);
    assert_eq!(catalog.stale("volume"), ["0:1000 the source `swaps` has changed"]);
    catalog.roll_back("bad");
    catalog.write("fix", "swaps", 1..3, 2);
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!(catalog.stale("volume"), ["1000:3000 the source `swaps` has changed"]);
    catalog.derive("again", "swaps", "volume", 1..2);
    assert_eq!(catalog.stale("volume"), ["2000:3000 the source `swaps` has changed"]);
}

#[test]
fn an_import_makes_stale_only_the_bundles_whose_files_it_changed() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1, 2]).unwrap();
    catalog.derive("decode", "logs", "swaps", 0..3);
    catalog.import("logs", &[0, 1, 2, 3]).unwrap();
    assert_eq!(catalog.stale("swaps"), NONE);

    let logs = catalog.table("logs");
    let mut files = read::listing(&catalog.state, logs.id, logs.version, "data").unwrap().files;
    files[1].etag = "extracted again".into();
    catalog.import_files("logs", files).unwrap();
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!(catalog.stale("swaps"), ["1000:2000 the source `logs` has changed"]);

    // A rollback brings the older rows back with what they were made from.
    catalog.derive("mend", "logs", "swaps", 1..2);
    assert_eq!(catalog.stale("swaps"), NONE);
    catalog.roll_back("mend");
    assert_eq!(catalog.stale("swaps"), ["1000:2000 the source `logs` has changed"]);
}

#[test]
fn a_source_is_followed_by_its_name_or_else_to_its_new_one() {
    let publish =
        |table, name| Edit::Publish { table: id(table), name: id(name), allow_shrink: false };
    let mut catalog = Harness::new();
    catalog.write("first", "draft", 0..1, 1);
    catalog.derive("early", "draft", "volume", 0..1);
    catalog.edit(publish("draft", "swaps")).unwrap();
    assert_eq!(catalog.stale("volume"), NONE);

    catalog.derive("sum", "swaps", "volume", 0..1);
    catalog.derive("retype", "swaps", "next", 0..1);
    catalog.edit(publish("next", "swaps")).unwrap();
    assert_eq!(catalog.stale("swaps"), NONE);
    assert_eq!(catalog.stale("volume"), ["0:1000 the source `swaps` has been replaced"]);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    assert_eq!(catalog.stale("volume"), ["0:1000 the source `swaps` has been dropped"]);
}

#[test]
fn what_a_stopped_run_has_left_is_not_read_even_once_it_is_closed() {
    let mut catalog = Harness::new();
    catalog.write("bug", "swaps", 0..4, 1);
    catalog.open("fix", "swaps", 0..3);
    catalog.derive("before", "swaps", "volume", 0..4);
    assert_eq!(catalog.land("fix", 0), committed(7));
    catalog.close("fix");

    assert_eq!(
        catalog.stale("swaps"),
        ["1000:3000 run `fix` has not replaced the older rows there"]
    );
    for bundles in [0..4, 2..3] {
        let problem = catalog.open_over("down", "swaps", "volume", bundles).unwrap_err();
        assert!(problem.message.starts_with("`swaps` is half rewritten"), "{problem}");
    }
    catalog.derive("fixed", "swaps", "volume", 0..1);
    catalog.derive("outside", "swaps", "volume", 3..4);
    catalog.write("rest", "swaps", 1..3, 2);
    catalog.derive("down", "swaps", "volume", 0..4);
}

#[test]
fn a_stopped_rerun_of_one_function_mixes_nothing_but_a_stopped_rollback_does() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..2, 1);
    let rerun = catalog.submit("rerun", "swaps", 0..2, columns(), &[]);
    catalog.try_open(&Open { digest: "digest of good".into(), ..rerun }).unwrap();
    assert_eq!(catalog.land("rerun", 0), committed(7));
    catalog.derive("down", "swaps", "volume", 0..2);

    catalog.write("bad", "swaps", 0..2, 2);
    catalog.open_rollback("undo", "bad").unwrap();
    assert_eq!(catalog.restore("undo.0.0"), committed(7));
    let problem = catalog.open_over("next", "swaps", "volume", 0..2).unwrap_err();
    assert!(
        problem.message.ends_with("1000:2000: run `undo` has not undone the rows of `bad` there")
    );
}

#[test]
fn a_stopped_update_is_not_repeated_over_what_it_has_done() {
    let mut catalog = Harness::new();
    catalog.write("seed", "swaps", 0..2, 1);
    catalog.open_over("add", "swaps", "swaps", 0..2).unwrap();
    assert_eq!(catalog.land("add", 0), committed(7));
    assert!(catalog.open_over("twice", "swaps", "swaps", 0..2).is_err());
    catalog.derive("rest", "swaps", "swaps", 1..2);
    assert_eq!(catalog.stale("swaps"), NONE);
}

#[test]
fn of_two_changes_that_cross_the_second_is_conflicted_whichever_it_is() {
    let mut catalog = Harness::new();
    catalog.write("seed", "swaps", 0..3, 1);
    catalog.open("fix", "swaps", 0..3);
    catalog.open_over("update", "swaps", "swaps", 0..3).unwrap();

    assert_eq!(catalog.land("fix", 0), committed(7));
    assert_conflict(&catalog.land("update", 0), "`fix` changed these rows after");
    assert_eq!(catalog.land("update", 1), committed(7));
    assert_conflict(&catalog.land("fix", 1), "`update` has updated rows here");

    // Rows that are replaced whole owe nothing to either.
    catalog.write("newest", "swaps", 2..3, 5);
    for run in ["fix", "update"] {
        assert_eq!(catalog.land(run, 2), superseded("newest"));
    }
}

#[test]
fn a_run_is_not_rolled_back_from_under_an_update() {
    let mut catalog = Harness::new();
    catalog.write("good", "swaps", 0..2, 1);
    catalog.write("bad", "swaps", 0..2, 2);
    catalog.derive("update", "swaps", "swaps", 1..2);
    let problem = catalog.open_rollback("undo", "bad").unwrap_err();
    assert!(problem.message.contains("in blocks 1000:2000"), "{problem}");
    assert!(problem.hint.unwrap().ends_with("`rebundle rollback update`"));
    assert_eq!((catalog.rows("swaps"), catalog.stale("swaps")), (vec![(0, 2), (1, 7)], vec![]));
    catalog.roll_back("update");
    catalog.roll_back("bad");
    assert_eq!(catalog.rows("swaps"), [(0, 1), (1, 1)]);
}

#[test]
fn a_half_rewritten_table_replaces_no_other_unless_that_is_meant() {
    let mut catalog = Harness::new();
    catalog.write("old", "live", 0..2, 1);
    catalog.write("bug", "next", 0..2, 1);
    catalog.open("fix", "next", 0..2);
    assert_eq!(catalog.land("fix", 0), committed(7));
    catalog.close("fix");
    let publish = || Edit::Publish { table: id("next"), name: id("live"), allow_shrink: false };
    let problem = catalog.edit(publish()).unwrap_err();
    assert!(
        problem.message.starts_with("`next` is half rewritten in blocks 1000:2000"),
        "{problem}"
    );
    catalog.write("rest", "next", 1..2, 2);
    catalog.edit(publish()).unwrap();
}
