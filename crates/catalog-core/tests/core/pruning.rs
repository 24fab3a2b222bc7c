//! A pruning beside other work.

use std::time::Duration;

use rebundle_catalog_core::{Edit, Result, plan_declaration, refresh};
use rebundle_model::declarations::Declare;
use rebundle_model::table::SourceFile;
use rebundle_model::{BundleId, UnixMillis};

use crate::harness::{Harness, columns, committed, id};

fn plan(catalog: &Harness) -> Result<Edit> {
    plan_from(catalog, 1000)
}

fn plan_from(catalog: &Harness, block: u64) -> Result<Edit> {
    let request = Declare { keep_from: Some(block), ..Declare::default() };
    plan_declaration(&catalog.state, id("logs"), request)
}

#[test]
fn a_pruning_waits_for_an_undo_even_if_that_opens_after_its_plan() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    for run in ["first", "fix"] {
        let open = catalog.submit(run, "swaps", 0..2, columns(), &["logs"]);
        catalog.try_open(&open).unwrap();
        for block in [0, 1000] {
            let commit = catalog.stage(&format!("{run}.{block}.0"), 10);
            assert_eq!(catalog.commit(&commit), committed(10));
        }
        catalog.close(run);
    }
    let planned = plan(&catalog).unwrap();
    catalog.open_rollback("undo", "fix").unwrap();
    for refusal in [plan(&catalog).unwrap_err(), catalog.edit(planned).unwrap_err()] {
        assert_eq!(refusal.message, "run `undo` has not finished undoing rows of `swaps`");
    }
    for job in ["undo.0.0", "undo.1000.0"] {
        assert_eq!(catalog.restore(job), committed(10));
    }
    catalog.edit(plan(&catalog).unwrap()).unwrap();
    assert_eq!(catalog.table("logs").totals.files, 1);
}

#[test]
fn a_table_that_ends_before_a_pruning_without_a_record_is_due_there() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1, 2, 3]).unwrap();
    let open = catalog.submit("first", "swaps", 0..1, columns(), &["logs"]);
    catalog.try_open(&open).unwrap();
    let commit = catalog.stage("first.0.0", 10);
    assert_eq!(catalog.commit(&commit), committed(10));
    catalog.close("first");
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.edit(plan_from(&catalog, 2000).unwrap()).unwrap();
    // As format 8 left it.
    let record = format!("in/{}/pruned", catalog.table("logs").id);
    catalog.state.records.remove(&record).unwrap();
    catalog.restart();
    catalog.edit(plan_from(&catalog, 3000).unwrap()).unwrap();
    let (name, data_bucket) = (id("swaps"), String::new());
    catalog.edit(Edit::Restore { name, other: None, data_bucket }).unwrap();
    let stale = refresh::stale(&catalog.state, &id("swaps"), UnixMillis::default()).unwrap();
    assert_eq!((stale[0].start, stale[0].end), (1000, 3000));
    assert_eq!(stale[0].cause, "it is due, but the source `logs` has been pruned");
}

/// Format 8 has given these bundles of `logs` other files while `swaps` was dropped, and then pruned two in turn.
/// Gives the blocks that block `swaps` after an upgrade.
fn blocked_after_an_upgrade(replaced: &[u64], has_expired: bool) -> Vec<(u64, u64)> {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1, 2]).unwrap();
    let open = catalog.submit("first", "swaps", 0..3, columns(), &["logs"]);
    catalog.try_open(&open).unwrap();
    for bundle in 0..3 {
        let commit = catalog.stage(&format!("first.{}.0", bundle * 1000), 10);
        assert_eq!(catalog.commit(&commit), committed(10));
    }
    catalog.close("first");
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    let file = |bundle| SourceFile {
        bucket: "chain".into(),
        key: format!("logs/{bundle}.parquet"),
        bytes: 100,
        rows: 10,
        footer_crc: None,
        origin: Default::default(),
        etag: if replaced.contains(&bundle) { "other" } else { "etag" }.into(),
        blocks: BundleId(bundle).blocks(),
    };
    catalog.import_files("logs", (0..3).map(file).collect()).unwrap();
    for block in [1000, 2000] {
        catalog.edit(plan_from(&catalog, block).unwrap()).unwrap();
    }
    let (name, data_bucket) = (id("swaps"), String::new());
    catalog.edit(Edit::Restore { name, other: None, data_bucket }).unwrap();
    if has_expired {
        catalog.wait(Duration::from_secs(30 * 24 * 3600));
        catalog.expire();
    }
    let record = format!("in/{}/pruned", catalog.table("logs").id);
    catalog.state.records.remove(&record).unwrap();
    catalog.migrate("pruned-marks");
    let stale = refresh::stale(&catalog.state, &id("swaps"), UnixMillis::default()).unwrap();
    let blocked = stale.iter().filter(|it| it.cause.ends_with("has been pruned"));
    blocked.map(|it| (it.start, it.end)).collect()
}

#[test]
fn an_upgrade_finds_earlier_rows_in_just_the_pruned_bundles_that_were_replaced() {
    assert_eq!(blocked_after_an_upgrade(&[0, 1, 2], false), [(0, 2000)]);
    assert_eq!(blocked_after_an_upgrade(&[0], false), [(0, 1000)]);
    assert_eq!(blocked_after_an_upgrade(&[1], false), [(1000, 2000)]);
    assert_eq!(blocked_after_an_upgrade(&[2], false), []);
}

#[test]
fn known_issue_an_upgrade_misses_earlier_rows_in_bundles_whose_pruning_has_expired() {
    assert_eq!(blocked_after_an_upgrade(&[0, 1, 2], true), []);
}
