use std::collections::BTreeSet;

use rebundle_catalog_core::Config;
use rebundle_model::BundleId;
use rebundle_model::catalog_link::{Call, CallAnswer, Commit, JobAnswer, Open, RowCount};
use rebundle_model::digest::DigestKey;
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::layout::Digest;

use crate::harness::{Harness, columns, committed, id};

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
    assert_eq!(commit(&mut catalog, "typo.2000.0", 11), committed(11));
    assert_eq!(catalog.rows("t"), [(0, 1), (1, 100), (2, 11)]);
}

#[test]
fn a_swap_that_shrinks_rows_which_came_after_the_release_is_judged_with_the_rest_of_its_run() {
    for (rest, expected) in [(10, [100, 100, 100]), (50, [0, 50, 50])] {
        let mut catalog = Harness::new();
        catalog.open("big", "t", 0..3);
        catalog.open("fix", "t", 0..3);
        let made = [(0, 0), (1, rest), (2, rest)];
        assert_eq!(release(&mut catalog, "fix", &made), (0, 2 * rest));
        for job in ["big.0.0", "big.1000.0", "big.2000.0"] {
            assert_eq!(commit(&mut catalog, job, 100), committed(100));
        }
        for (bundle, rows) in made {
            let _it_shows_in_the_rows =
                commit(&mut catalog, &format!("fix.{}.0", bundle * 1000), rows);
        }
        let rows = |bundle| catalog.rows("t").iter().find(|it| it.0 == bundle).map_or(0, |it| it.1);
        assert_eq!([0, 1, 2].map(rows), expected);
    }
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

#[test]
fn a_spot_check_draws_by_rows_and_holds_only_while_the_table_is_unchanged() {
    let fresh_key = Some(DigestKey(Digest(7)));
    let mut catalog = Harness::with(Config { fresh_key, ..Config::default() });
    catalog.open("old", "t", 0..5000);
    let (heavy, light) = ([70, 4095, 4200], Vec::from_iter((0..70).chain(4000..4095)));
    catalog.commit_each("old", &heavy, Some(1 << 30));
    catalog.commit_each("old", &light, Some(1));
    let open = catalog.submit("fix", "t", 0..5000, columns(), &[]);
    let check = catalog.try_open(&Open { guarded: true, ..open }).unwrap().spot_check.unwrap();
    let drawn = BTreeSet::from_iter(check.draws.iter().map(|(bundle, rows)| (bundle.0, *rows)));
    assert_eq!(drawn, catalog.rows("t").into_iter().filter(|it| heavy.contains(&it.0)).collect());

    catalog.open("even", "u", 0..5000);
    catalog.commit_each("even", &Vec::from_iter(0..2000), Some(100));
    let open = catalog.submit("again", "u", 0..5000, columns(), &[]);
    let check = catalog.try_open(&Open { guarded: true, ..open }).unwrap().spot_check.unwrap();
    let passes = |catalog: &mut Harness, rows| {
        let made = Vec::from_iter(check.draws.iter().map(|(bundle, _)| (bundle.0, rows)));
        let (before, after) = release(catalog, "again", &made);
        !RowCount { before, after }.shrinks()
    };
    assert_eq!([10, 20, 30].map(|rows| passes(&mut catalog, rows)), [false, false, true]);
    catalog.commit_each("even", &[4999], Some(1));
    assert!(!passes(&mut catalog, 100));
}

/// The draws of a rerun of `bundles`, over a table that has only those that were `written`.
fn draws(written: &[u64], bundles: std::ops::Range<u64>) -> BTreeSet<u64> {
    let fresh_key = Some(DigestKey(Digest(7)));
    let mut catalog = Harness::with(Config { fresh_key, ..Config::default() });
    catalog.open("old", "t", 0..5000);
    catalog.commit_each("old", written, Some(100));
    let open = catalog.submit("fix", "t", bundles, columns(), &[]);
    let check = catalog.try_open(&Open { guarded: true, ..open }).unwrap().spot_check.unwrap();
    check.draws.iter().map(|(bundle, _)| bundle.0).collect()
}

#[test]
fn a_spot_check_draws_among_the_scattered_bundles_of_a_stopped_run() {
    let scattered = [1, 3, 5, 7, 9, 11, 4200];
    assert_eq!(draws(&scattered, 0..5000), scattered.into());
}

#[test]
fn a_spot_check_draws_no_bundle_outside_its_run() {
    assert_eq!(draws(&Vec::from_iter(0..64), 60..5000), (60..64).collect());
}

#[test]
fn a_second_release_judges_a_run_whole_with_what_it_has_swapped() {
    let mut catalog = Harness::new();
    catalog.open("resumed", "t", 0..3);
    catalog.open("fix", "t", 0..3);
    assert_eq!(release(&mut catalog, "fix", &[(0, 1)]), (0, 1));
    assert_eq!(commit(&mut catalog, "fix.0.0", 1), committed(1));
    for job in ["resumed.1000.0", "resumed.2000.0"] {
        assert_eq!(commit(&mut catalog, job, 100), committed(100));
    }
    assert_eq!(release(&mut catalog, "fix", &[(1, 1)]), (200, 2));
    assert_eq!(release(&mut catalog, "fix", &[(1, 1), (2, 100)]), (200, 102));
    for (job, rows) in [("fix.1000.0", 1), ("fix.2000.0", 100)] {
        assert_eq!(commit(&mut catalog, job, rows), committed(rows));
    }
}
