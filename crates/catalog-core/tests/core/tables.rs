use std::time::Duration;

use rebundle_catalog_core::{Answer, Edit, Result, read};
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BundleId, ProblemKind};

use crate::harness::{Harness, RETENTION, columns, committed, id, superseded};

impl Harness {
    pub fn publish(&mut self, table: &str, name: &str) -> Result<Answer> {
        self.edit(Edit::Publish { table: id(table), name: id(name), allow_shrink: false })
    }
}

#[test]
fn importing_again_makes_a_version_only_if_something_changed() {
    let mut catalog = Harness::new();
    let many: Vec<u64> = (0..1200).collect();
    catalog.import("logs", &many).unwrap();
    catalog.import("logs", &many.iter().rev().copied().collect::<Vec<_>>()).unwrap();
    assert_eq!(catalog.table("logs").version.0, 1);

    catalog.import("logs", &[0, 2]).unwrap();
    let table = catalog.table("logs");
    assert_eq!((table.version.0, table.totals.rows), (2, 20));
    let first = read::listing(&catalog.state, table.id, TableVersion(1), "data").unwrap();
    assert!(first.files.iter().map(|file| file.blocks.start / 1000).eq(many));
    let gaps = read::detail(&catalog.state, &id("logs")).unwrap().gaps;
    assert_eq!(gaps, [BlockRange { start: 1000, end: 2000 }]);
}

#[test]
fn an_import_neither_doubles_a_file_nor_takes_over_a_target() {
    let mut catalog = Harness::new();
    assert!(catalog.import("logs", &[0, 0]).unwrap_err().message.contains("twice"));
    assert_eq!(read::tables(&catalog.state).unwrap(), []);
    catalog.write("fix", "swaps", 0..1, 5);
    assert!(catalog.import("swaps", &[0]).unwrap_err().message.contains("is a target"));
    assert_eq!(catalog.rows("swaps"), [(0, 5)]);
}

#[test]
fn a_table_says_who_wrote_each_range_and_a_run_who_replaced_it() {
    let mut catalog = Harness::new();
    catalog.write("old", "swaps", 0..4, 1);
    catalog.write("new", "swaps", 1..3, 2);
    catalog.write("apart", "swaps", 5..6, 3);
    let ranges = |written: Vec<rebundle_model::api::tables::Written>| -> Vec<String> {
        written.iter().map(|it| format!("{} {}", it.blocks, it.digest)).collect()
    };
    assert_eq!(
        ranges(read::detail(&catalog.state, &id("swaps")).unwrap().written),
        [
            "0:1000 digest of old",
            "1000:3000 digest of new",
            "3000:4000 digest of old",
            "5000:6000 digest of apart"
        ]
    );
    let replaced = read::replaced(&catalog.state, &id("old")).unwrap();
    assert_eq!(ranges(replaced), ["1000:3000 digest of new"]);
}

#[test]
fn each_finished_run_can_be_read_as_it_left_the_table_until_that_expires() {
    let mut catalog = Harness::new();
    catalog.write("one", "swaps", 0..2, 1);
    catalog.wait(Duration::from_secs(1));
    catalog.write("two", "swaps", 1..3, 2);
    catalog.wait(Duration::from_secs(1));
    catalog.write("three", "swaps", 1..2, 3);

    let table = catalog.table("swaps");
    let finished = read::finished_runs(&catalog.state, &table).unwrap();
    let seen: Vec<_> = finished.iter().map(|it| (it.run.as_str(), it.version.0, it.at.0)).collect();
    assert_eq!(seen, [("one", 2, 0), ("two", 4, 1000), ("three", 5, 2000)]);
    let rows_at = |version| -> Vec<u64> {
        let listing = read::listing(&catalog.state, table.id, TableVersion(version), "data");
        listing.unwrap().files.iter().map(|file| file.rows).collect()
    };
    assert_eq!([rows_at(2), rows_at(4), rows_at(5)], [vec![1, 1], vec![1, 2, 2], vec![1, 3, 2]]);
    let changed = read::changed_since(&catalog.state, &table, TableVersion(2)).unwrap();
    assert!(changed.into_iter().eq([BundleId(1), BundleId(2)]));

    catalog.wait(RETENTION - Duration::from_secs(1));
    catalog.expire();
    let table = catalog.table("swaps");
    assert_eq!(read::finished_runs(&catalog.state, &table).unwrap(), finished[1..]);
    assert!(read::listing(&catalog.state, table.id, TableVersion(2), "data").is_err());
}

#[test]
fn expiry_in_whole_batches_leaves_a_record_of_the_last_run_only() {
    let mut catalog = Harness::new();
    catalog.write("one", "swaps", 0..500, 1);
    catalog.write("two", "swaps", 0..1500, 2);
    catalog.wait(RETENTION);
    catalog.expire();
    let keys = catalog.state.records.keys();
    let left: Vec<_> =
        keys.filter(|it| it.contains("/finished/") || it.contains("/step/")).collect();
    assert!(matches!(left[..], [only] if only.ends_with("/two")), "{left:?}");
}

#[test]
fn a_table_cannot_be_dropped_while_a_run_may_still_read_or_write_it() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    let open = catalog.submit("fix", "swaps", 0..1, columns(), &["logs"]);
    catalog.try_open(&open).unwrap();
    for name in ["logs", "swaps"] {
        let problem = catalog.edit(Edit::Drop(id(name))).unwrap_err();
        assert_eq!(problem.message, format!("run `fix` still needs `{name}`"));
    }
    let commit = catalog.stage("fix.0.0", 5);
    assert_eq!(catalog.commit(&commit), committed(5));
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();

    // The name is free at once, and the new table has nothing of the old.
    catalog.write("again", "swaps", 1..2, 6);
    assert_eq!(catalog.rows("swaps"), [(1, 6)]);
}

#[test]
fn a_stopped_run_lets_its_tables_be_dropped_once_the_rest_is_redone() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    let open = catalog.submit("stopped", "swaps", 0..2, columns(), &["logs"]);
    catalog.try_open(&open).unwrap();
    let source = catalog.table("logs");
    catalog.write("first", "swaps", 0..1, 1);
    assert!(catalog.edit(Edit::Drop(id("logs"))).is_err());
    catalog.write("second", "swaps", 1..2, 2);
    for name in ["logs", "swaps"] {
        catalog.edit(Edit::Drop(id(name))).unwrap();
    }

    // It can still be resumed, and changes nothing.
    catalog.wait(RETENTION);
    catalog.collect();
    read::listing(&catalog.state, source.id, source.version, "data").unwrap();
    let late = catalog.stage("stopped.0.0", 9);
    assert_eq!(catalog.commit(&late), superseded("first"));
}

#[test]
fn a_drop_reads_each_target_once_however_many_runs_have_stopped_in_it() {
    let mut catalog = Harness::new();
    (0..20).for_each(|run| _ = catalog.open(&format!("stopped-{run}"), "swaps", 0..200));
    catalog.write("redo", "swaps", 0..200, 1);
    catalog.state.records_read.set(0);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    let read = catalog.state.records_read.get();
    assert!(read < 2 * 200, "{read} records were read");
}

#[test]
fn a_refusal_names_the_first_ten_runs_in_the_way_and_how_to_close_each() {
    let mut catalog = Harness::new();
    for run in 'a'..='k' {
        catalog.open(&run.to_string(), "swaps", 0..1);
    }
    let problem = catalog.edit(Edit::Drop(id("swaps"))).unwrap_err();
    assert!(problem.message.ends_with("`i`, `j` and others still need `swaps`"), "{problem}");
    assert!(problem.hint.unwrap().ends_with("`rebundle close j` (owner `ada`)"));

    ('a'..='i').for_each(|run| catalog.close(&run.to_string()));
    let problem = catalog.publish("swaps", "live").unwrap_err();
    assert_eq!(problem.message, "runs `j`, `k` have not finished writing `swaps`");
    let closes = ": `rebundle close j` (owner `ada`), `rebundle close k` (owner `ada`)";
    assert!(problem.hint.unwrap().ends_with(closes));
}

#[test]
fn a_dropped_table_goes_after_the_retention_time_but_its_outcomes_stay() {
    let mut catalog = Harness::new();
    catalog.write("fix", "swaps", 0..1500, 5);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 1500);
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 0);
    let mut keys = catalog.state.records.keys();
    assert!(!keys.any(|key| key.starts_with("in/") || key.starts_with("table/")));
    assert_eq!(catalog.ask("fix.0.0"), committed(5));
    catalog.close("fix");
}

#[test]
fn no_table_is_published_over_while_a_run_or_a_rollback_could_still_write_it() {
    for is_rollback in [false, true] {
        let mut catalog = Harness::new();
        catalog.write("old", "swaps", 0..2, 1);
        catalog.write("new", "swaps_v2", 0..2, 2);
        if is_rollback {
            catalog.open_rollback("slow", "old").unwrap();
        } else {
            catalog.open("slow", "swaps", 0..1);
        }
        let forced = Edit::Publish { table: id("swaps_v2"), name: id("swaps"), allow_shrink: true };
        let problem = catalog.edit(forced).unwrap_err();
        assert_eq!(problem.message, "run `slow` has not finished writing `swaps`");
        catalog.close("slow");
        catalog.publish("swaps_v2", "swaps").unwrap();
    }
}

#[test]
fn publishing_swaps_the_whole_table_and_keeps_the_replaced_one_for_its_readers() {
    let mut catalog = Harness::new();
    catalog.write("old", "swaps", 0..2, 1);
    catalog.write("new", "swaps_v2", 1..3, 2);
    let problem = catalog.publish("swaps_v2", "swaps").unwrap_err();
    assert_eq!(problem.message, "`swaps_v2` lacks blocks 0:1000, which `swaps` has");
    catalog
        .edit(Edit::Publish { table: id("swaps_v2"), name: id("swaps"), allow_shrink: true })
        .unwrap();
    assert_eq!(catalog.rows("swaps"), [(1, 2), (2, 2)]);
    assert_eq!(read::tables(&catalog.state).unwrap().len(), 1);

    catalog.collect();
    assert_eq!(catalog.bucket.len(), 4, "readers of the replaced table may still be at work");
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 2);
    assert_eq!(catalog.rows("swaps"), [(1, 2), (2, 2)]);
}

#[test]
fn a_half_written_table_cannot_be_published_until_the_rest_is_redone() {
    let mut catalog = Harness::new();
    catalog.open("stopped", "swaps_v2", 0..2);
    let commit = catalog.stage("stopped.0.0", 1);
    assert_eq!(catalog.commit(&commit), committed(1));
    assert_eq!(catalog.publish("swaps_v2", "swaps").unwrap_err().kind, ProblemKind::Conflict);
    catalog.write("rest", "swaps_v2", 1..2, 2);
    catalog.publish("swaps_v2", "swaps").unwrap();
    assert_eq!(catalog.rows("swaps"), [(0, 1), (1, 2)]);
}

#[test]
fn publishing_never_involves_a_source_or_the_table_itself() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    catalog.write("fix", "swaps", 0..1, 5);
    for (table, name) in [("logs", "swaps"), ("swaps", "logs"), ("swaps", "swaps")] {
        assert_eq!(catalog.publish(table, name).unwrap_err().kind, ProblemKind::Invalid);
    }
    assert_eq!(catalog.rows("swaps"), [(0, 5)]);
}

#[test]
fn tables_dropped_before_their_run_is_closed_keep_all_that_its_scheduler_may_ask_for() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0]).unwrap();
    let open = catalog.submit("fix", "swaps", 0..1, columns(), &["logs"]);
    let opened = catalog.try_open(&open).unwrap();
    let source = read::table(&catalog.state, &id("logs")).unwrap();
    let commit = catalog.stage("fix.0.0", 5);
    assert_eq!(catalog.commit(&commit), committed(5));
    for name in ["logs", "swaps"] {
        catalog.edit(Edit::Drop(id(name))).unwrap();
    }
    catalog.write("again", "swaps", 0..1, 6);
    catalog.wait(RETENTION);
    catalog.collect();
    catalog.restart();

    // A scheduler that heard none of the answers says everything again.
    assert_eq!(catalog.try_open(&open).unwrap(), opened);
    read::listing(&catalog.state, source.id, source.version, "data").unwrap();
    assert_eq!((catalog.ask("fix.0.0"), catalog.commit(&commit)), (committed(5), committed(5)));
    assert_eq!((catalog.rows("swaps"), catalog.bucket.len()), (vec![(0, 6)], 2));

    catalog.close("fix");
    catalog.collect();
    assert_eq!((catalog.rows("swaps"), catalog.bucket.len()), (vec![(0, 6)], 1));
    assert_eq!(catalog.commit(&commit), committed(5));
}

#[test]
fn a_table_with_every_bundle_but_a_tenth_of_the_rows_is_not_published_unasked() {
    let mut catalog = Harness::new();
    catalog.write("old", "swaps", 0..2, 100);
    catalog.write("typo", "swaps_v2", 0..2, 10);
    let problem = catalog.publish("swaps_v2", "swaps").unwrap_err();
    assert_eq!(problem.message, "`swaps_v2` has 20 rows, where `swaps` has 200");
    catalog.write("more", "swaps_v2", 1..2, 11);
    catalog.publish("swaps_v2", "swaps").unwrap();
}
