use rebundle_model::BundleId;
use rebundle_model::catalog_link::{Call, CallAnswer, Commit, JobAnswer, RowCount};
use rebundle_model::job::{Manifest, Outcome};

use crate::harness::{Harness, committed, id};

/// The rows before and after.
fn release(catalog: &mut Harness, run: &str, made: &[(u64, u64)]) -> (u64, u64) {
    let made = made.iter().map(|(bundle, rows)| (BundleId(*bundle), *rows)).collect();
    match catalog.call(Call::Release { run: id(run), made }) {
        Ok(CallAnswer::Counted(RowCount { before, after })) => (before, after),
        other => panic!("{other:?}"),
    }
}

fn commit(catalog: &mut Harness, job: &str, rows: u64) -> JobAnswer {
    let empty = Commit { job: id(job), manifest: Manifest::Files(Vec::new()) };
    let commit = if rows == 0 { empty } else { catalog.stage(job, rows) };
    catalog.commit(&commit)
}

#[test]
fn rows_made_for_a_newer_runs_bundles_do_not_count() {
    let mut catalog = Harness::new();
    catalog.write("old", "t", 0..3, 100);
    catalog.open("typo", "t", 0..3);
    let made = [(0, 8), (1, 8), (2, 8)];
    assert_eq!(release(&mut catalog, "typo", &made), (300, 24));
    catalog.write("newer", "t", 0..2, 100);
    assert_eq!(release(&mut catalog, "typo", &made), (100, 8));
}

#[test]
fn a_released_run_cannot_lose_the_rows_that_an_older_one_commits_later() {
    let mut catalog = Harness::new();
    catalog.open("big", "t", 0..3);
    catalog.open("typo", "t", 0..3);
    assert_eq!(release(&mut catalog, "typo", &[(0, 1)]), (0, 1));
    assert_eq!(commit(&mut catalog, "typo.0.0", 1), committed(1));
    for job in ["big.1000.0", "big.2000.0"] {
        assert_eq!(commit(&mut catalog, job, 100), committed(100));
    }
    catalog.restart();
    let answer = commit(&mut catalog, "typo.1000.0", 1);
    assert!(matches!(answer, JobAnswer::Recorded(Outcome::Conflicted { .. })), "{answer:?}");
    // Enough rows may still take their place.
    assert_eq!(commit(&mut catalog, "typo.2000.0", 10), committed(10));
    assert_eq!(catalog.rows("t"), [(0, 1), (1, 100), (2, 10)]);
}

#[test]
fn a_released_run_may_empty_bundles_before_its_rows_land_whatever_calls_come_late() {
    let mut catalog = Harness::new();
    catalog.write("old", "t", 0..3, 100);
    catalog.open("fix", "t", 0..3);
    assert_eq!(release(&mut catalog, "fix", &[(2, 31)]), (300, 31));
    release(&mut catalog, "fix", &[]);
    assert_eq!(commit(&mut catalog, "fix.0.0", 0), committed(0));
    release(&mut catalog, "fix", &[(2, 1)]);
    assert_eq!(commit(&mut catalog, "fix.1000.0", 0), committed(0));
    assert_eq!(commit(&mut catalog, "fix.2000.0", 31), committed(31));
}

#[test]
fn rows_that_an_update_made_of_changed_ones_do_not_count() {
    let mut catalog = Harness::new();
    catalog.write("old", "t", 0..3, 100);
    catalog.open("other", "t", 0..1);
    catalog.open_over("update", "t", "t", 0..3).unwrap();
    assert_eq!(commit(&mut catalog, "other.0.0", 2), committed(2));
    assert_eq!(release(&mut catalog, "update", &[(0, 100)]), (200, 0));
}
