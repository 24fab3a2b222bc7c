use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_catalog_core::read;
use rebundle_catalog_core::summaries::{self, Extent};
use rebundle_model::catalog_link::{Commit, JobAnswer};
use rebundle_model::job::Manifest;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, BundleSet};

use crate::harness::{Harness, id};

impl Harness {
    /// In full requests. With no `rows`, the jobs are an undo's.
    pub fn commit_each(&mut self, run: &str, bundles: &[u64], rows: Option<u64>) {
        for bundles in bundles.chunks(500) {
            let commits = Vec::from_iter(bundles.iter().map(|bundle| {
                let job = format!("{run}.{}.0", bundle * 1000);
                match rows {
                    Some(rows) => self.stage(&job, rows + bundle % 3),
                    None => Commit { job: id(&job), manifest: Manifest::Restore },
                }
            }));
            self.send_jobs(&commits, &[]);
            let answers = self.job_answers();
            let recorded = answers.iter().filter(|it| matches!(it, JobAnswer::Recorded(_)));
            assert_eq!(recorded.count(), commits.len(), "{answers:?}");
        }
    }

    /// What the summaries should say, from each bundle's own record.
    fn extents_by_scan(&self, version: TableVersion, bundles: &BundleSet) -> Vec<Extent> {
        let held = read::partitions(&self.state, &self.table("swaps"), version, read::EVERY_BUNDLE);
        let mut extents = Vec::<Extent>::new();
        for held in held.unwrap().iter().filter(|held| bundles.contains(held.job.bundle)) {
            match (extents.last_mut(), Extent::of(held)) {
                (Some(last), next)
                    if (last.blocks.end, &last.by) == (next.blocks.start, &next.by) =>
                {
                    last.blocks.end = next.blocks.end;
                    last.rows += next.rows;
                    last.version = last.version.max(next.version);
                }
                (_, next) => extents.push(next),
            }
        }
        extents
    }
}

#[test]
fn summaries_agree_with_the_bundles_at_any_version_after_stopped_runs_and_rollbacks() {
    for seed in 0..6 {
        let (mut rng, mut catalog) = (ChaCha8Rng::seed_from_u64(seed), Harness::new());
        // These straddle the end of a node at each level.
        let range = |rng: &mut ChaCha8Rng| {
            let start = rng.random_range(3900..4200);
            start..start + rng.random_range(1..250)
        };
        for number in 1..=10 {
            let (run, bundles) = (format!("run-{number}"), range(&mut rng));
            catalog.open(&run, "swaps", bundles.clone());
            let mut bundles = Vec::from_iter(bundles);
            bundles.shuffle(&mut rng);
            if rng.random_bool(0.3) {
                bundles.truncate(rng.random_range(1..=bundles.len()));
            }
            for part in bundles.chunks(rng.random_range(1..100)) {
                catalog.commit_each(&run, part, Some(number));
            }
            catalog.close(&run);
            if rng.random_bool(0.3) {
                catalog.open_rollback(&format!("undo-{number}"), &run).unwrap();
                catalog.commit_each(&format!("undo-{number}"), &bundles, None);
            }
            let table = catalog.table("swaps");
            let some = range(&mut rng).chain(range(&mut rng).step_by(7)).map(BundleId).collect();
            let earlier = TableVersion(rng.random_range(0..table.version.0));
            for bundles in [some, summaries::every_bundle()] {
                for version in [table.version, earlier] {
                    let found = summaries::at(&catalog.state, &table, version, &bundles).unwrap();
                    assert_eq!(found, catalog.extents_by_scan(version, &bundles), "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn an_upgrade_builds_the_summaries_that_the_swaps_would_have_kept() {
    let mut catalog = Harness::new();
    catalog.import("logs", &[0, 1]).unwrap();
    catalog.write("other", "mints", 70..72, 4);
    let scattered = Vec::from_iter((4000..5200).step_by(7));
    for (run, bundles) in [("whole", &Vec::from_iter(10..5000)), ("stopped", &scattered)] {
        catalog.open(run, "swaps", 0..5200);
        catalog.commit_each(run, bundles, Some(3));
        catalog.close(run);
    }
    catalog.open_rollback("undo", "stopped").unwrap();
    catalog.commit_each("undo", &scattered[100..], None);
    let summaries = |records: &mut BTreeMap<String, _>| {
        Vec::from_iter(records.extract_if(.., |key, _| key.contains("/summary/")))
    };
    let kept = summaries(&mut catalog.state.records);
    assert!(kept.len() > 80);
    catalog.migrate("summaries");
    assert!(summaries(&mut catalog.state.records) == kept);
}
