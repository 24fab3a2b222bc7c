//! Pages change what the records cost, and never what they say.

use std::ops::Range;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_catalog_core::{read, read_ahead, thresholds};
use rebundle_model::catalog_link::{Commit, JobAnswer};
use rebundle_model::digest::RowDigest;
use rebundle_model::job::Manifest;
use rebundle_model::layout::Digest;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, JobId};

use crate::harness::{Harness, RETENTION, committed, id};

const BUNDLES: u64 = 24;

impl Harness {
    fn commit_all(&mut self, commits: &[Commit]) -> Vec<JobAnswer> {
        commits.chunks(500).for_each(|it| self.send_jobs(it, &[]));
        self.job_answers()
    }

    /// A commit of this many rows. Equal counts are equal rows.
    fn with_rows(&mut self, job: JobId, rows: u64) -> Commit {
        let files = Vec::from_iter((rows > 0).then(|| self.upload(&job.to_string(), 1, rows)));
        Commit { job, manifest: Manifest::Digested { files, digest: digest(rows) } }
    }

    /// One bundle in a hundred has rows.
    fn write_sparsely(&mut self, run: &str, bundles: Range<u64>) {
        self.open(run, "swaps", bundles.clone());
        let commits = bundles.map(|it| self.with_rows(job(run, it), u64::from(it % 100 == 7)));
        let commits = Vec::from_iter(commits);
        self.commit_all(&commits);
        self.close(run);
    }

    /// All that users can ask of the table and these runs, and the files that are kept.
    fn everything(&self, runs: &[String]) -> String {
        let (state, table) = (&self.state, self.table("swaps"));
        let versions = (table.oldest.0..=table.version.0).rev().step_by(7).map(TableVersion);
        let held = versions.map(|it| read::partitions(state, &table, it, read::EVERY_BUNDLE));
        let jobs = runs.iter().map(|it| read::jobs(state, &id(it), read::EVERY_BUNDLE));
        let (held, jobs) = (Vec::from_iter(held), Vec::from_iter(jobs));
        format!("{table:?}\n{held:?}\n{jobs:?}\n{:?}", self.bucket.keys())
    }
}

fn digest(rows: u64) -> RowDigest {
    RowDigest::of_unordered(rows, Digest(rows.into()))
}

fn job(run: &str, bundle: u64) -> JobId {
    JobId { run: id(run), bundle: BundleId(bundle), generation: 0 }
}

/// What is seen after each step of random runs, rollbacks and collections, and of an upgrade.
fn history(seed: u64, page: u64, upgrades_at: Option<usize>) -> Vec<String> {
    thresholds::set_page_size(page);
    let (mut catalog, mut dice) = (Harness::new(), ChaCha8Rng::seed_from_u64(seed));
    let (mut runs, mut seen) = (Vec::<String>::new(), Vec::new());
    for step in 0..10 {
        let (run, first) = (format!("run-{step}"), dice.random_range(0..BUNDLES / 2));
        let mut bundles = Vec::from_iter(first..first + dice.random_range(1..=BUNDLES / 2));
        let undone = runs.last().filter(|_| dice.random_bool(0.3));
        let is_undo = undone.is_some_and(|it| catalog.open_rollback(&run, it).is_ok());
        if !is_undo {
            catalog.open(&run, "swaps", first..first + bundles.len() as u64);
        }
        bundles.shuffle(&mut dice);
        for (at, bundles) in bundles.chunks(dice.random_range(1..9)).enumerate() {
            let commits = Vec::from_iter(bundles.iter().map(|&bundle| {
                let (job, rows) = (job(&run, bundle), u64::from(bundle % 3 == 0));
                match dice.random_range(0..8) {
                    _ if is_undo => Commit { job, manifest: Manifest::Restore },
                    0..3 => Commit { job, manifest: Manifest::Unchanged(digest(rows)) },
                    3 => catalog.with_rows(job, 1 - rows),
                    _ => catalog.with_rows(job, rows),
                }
            }));
            let answers = catalog.commit_all(&commits);
            if (upgrades_at, at) == (Some(step), 0) {
                catalog.as_without_pages(|_| ());
            }
            assert_eq!(catalog.commit_all(&commits), answers, "a copy is answered alike");
            seen.push(format!("{answers:?}"));
        }
        catalog.close(&run);
        runs.push(run);
        catalog.wait(RETENTION / 3);
        catalog.collect();
        catalog.rows("swaps");
        seen.push(catalog.everything(&runs));
    }
    seen
}

#[test]
fn a_history_is_the_same_whatever_the_size_of_its_pages_and_whenever_it_got_them() {
    for seed in 0..25 {
        let usual = thresholds::USUAL_PAGE_SIZE;
        // With pages of one, each record has its own key.
        let expected = history(seed, 1, None);
        for (page, upgrade) in [(2, None), (5, None), (usual, None), (usual, Some(seed % 10))] {
            let seen = history(seed, page, upgrade.map(|it| it as usize));
            assert!(seen == expected, "seed {seed} with pages of {page}, upgraded at {upgrade:?}");
        }
    }
}

#[test]
fn a_mostly_empty_rerun_costs_a_few_records_a_page_and_keeps_each_outcome() {
    let (mut catalog, bundles) = (Harness::new(), 10_000);
    let kept = |it: &Harness| it.state.records.iter().map(|it| it.0.len() + it.1.len()).sum();
    catalog.write_sparsely("first", 0..bundles);
    let before: usize = kept(&catalog);
    let read = catalog.records_read_by(|it| it.write_sparsely("second", 0..bundles));
    let grown = kept(&catalog) - before;
    assert!(read < 2000 && grown < 200_000, "it read {read} records, and kept {grown} bytes");

    catalog.wait(RETENTION);
    let read = catalog.records_read_by(|it| _ = it.collect());
    assert!(read < 2000, "collection read {read} records");
    assert_eq!(catalog.bucket.len(), 100);
    assert!(!catalog.state.records.keys().any(|it| it.contains("step")));
    for (job, rows) in [("first.0.0", 0), ("first.7000.0", 1), ("second.9999000.0", 0)] {
        assert_eq!(catalog.ask(job), committed(rows));
    }
}

#[test]
fn an_unchanged_bundle_keeps_a_few_bytes_and_still_tells_its_files() {
    let (mut catalog, bundles) = (Harness::new(), 0..3000);
    let kept = |it: &Harness| it.state.records.iter().map(|it| it.0.len() + it.1.len()).sum();
    let mut sizes: Vec<usize> = Vec::new();
    for run in ["first", "second", "third"] {
        catalog.open(run, "swaps", bundles.clone());
        let commits = bundles.clone().map(|it| match run {
            "first" => catalog.with_rows(job(run, it), it + 1),
            _ => Commit { job: job(run, it), manifest: Manifest::Unchanged(digest(it + 1)) },
        });
        let commits = Vec::from_iter(commits);
        let answers = catalog.commit_all(&commits);
        assert!(answers.into_iter().eq(bundles.clone().map(|it| committed(it + 1))));
        catalog.close(run);
        sizes.push(kept(&catalog));
    }
    assert!(sizes[2] < sizes[1] + 10 * 3000, "{sizes:?}");

    catalog.write("last", "swaps", 0..10, 1);
    catalog.wait(RETENTION);
    catalog.collect();
    assert_eq!((catalog.rows("swaps").len(), catalog.bucket.len()), (3000, 3000));
    for bundle in [0, 2999] {
        let files = |run| read::job(&catalog.state, &job(run, bundle)).unwrap().files;
        assert_eq!((files("first").len(), files("third")), (1, files("first")));
    }
}

#[test]
fn reading_ahead_takes_no_write_that_lands_meanwhile_for_damage() {
    let mut catalog = Harness::new();
    ["first", "second", "third"].into_iter().for_each(|run| _ = catalog.open(run, "swaps", 0..1));
    let kept = |run| Commit { job: job(run, 0), manifest: Manifest::Unchanged(digest(5)) };
    let commits = [catalog.with_rows(job("first", 0), 5), kept("second")];
    commits.iter().for_each(|it| assert_eq!(catalog.commit(it), committed(5)));
    for late in ["paged-jobs/first/", "jobs/first/"] {
        let mut seen = catalog.state.records.clone();
        seen.retain(|key, _| !key.starts_with(late));
        assert!(read_ahead(&seen, &[kept("third")], &[]).is_err(), "{late}");
    }
}

#[test]
fn a_page_stays_small_when_each_of_its_bundles_has_another_run() {
    let mut catalog = Harness::new();
    (0..200).for_each(|it| catalog.write_sparsely(&format!("day-{it}"), it..it + 1));
    let pages = catalog.state.records.iter().filter(|it| it.0.contains("paged-"));
    assert!(pages.map(|it| it.1.len()).max() < Some(8192));
    assert_eq!(catalog.rows("swaps").len(), 200);
}

#[test]
fn an_upgrade_pages_a_large_table_in_batches() {
    let (mut catalog, runs) = (Harness::new(), ["first".to_owned()]);
    catalog.write_sparsely("first", 100..9000);
    let seen = |it: &Harness| {
        let (state, table) = (&it.state, it.table("swaps"));
        let at = |it| read::partitions(state, &table, TableVersion(it), read::EVERY_BUNDLE);
        (at(8900), at(1), read::jobs(state, &id(&runs[0]), read::EVERY_BUNDLE))
    };
    let before = seen(&catalog);
    catalog.as_without_pages(|it| assert!(it.state.records.len() > 3 * 8900));
    assert!(seen(&catalog) == before);
}
