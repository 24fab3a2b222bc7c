//! What a job costs the catalog's loop, with its state in memory.
//!
//! `cargo bench -p rebundle-catalog-core -- [TABLES [BUNDLES [FILES [JOBS [SCATTER [SOURCES]]]]]]`. Each table is
//! written, rewritten, and made again unchanged. Then that is rolled back, and all expires. `FILES` in
//! a hundred bundles have one. A request has `JOBS` of each of its runs, in block order unless `SCATTER`
//! is 1.

#![expect(clippy::disallowed_types, reason = "it times the core from outside")]

#[path = "../tests/core/harness.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod harness;

use std::time::{Duration, Instant};

use itertools::Itertools;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rebundle_catalog_core::{Config, read, read_ahead};
use rebundle_model::catalog_link::{Commit, JobAnswer, MAX_CALLS_PER_REQUEST, Open, OpenKind};
use rebundle_model::digest::RowDigest;
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::layout::Digest;
use rebundle_model::schema::ColumnType;
use rebundle_model::{BundleId, JobId};

use harness::{Harness, RETENTION, column, columns, id};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SOURCES: [&str; 2] = ["logs", "txs"];

struct Load {
    tables: u64,
    bundles: u64,
    files: u64,
    jobs: usize,
    is_scattered: bool,
    sources: usize,
}

fn main() {
    let mut numbers = std::env::args().filter_map(|arg| arg.parse::<u64>().ok());
    let [tables, bundles, files, jobs, scatter, sources] =
        [20, 14_000, 2, 100, 0, 1].map(|usual| numbers.next().unwrap_or(usual));
    let load = Load {
        tables,
        bundles,
        files,
        jobs: jobs as usize,
        is_scattered: scatter == 1,
        sources: sources as usize,
    };
    let config = Config { retention: RETENTION, catches_panics: true, ..Config::default() };
    let mut catalog = Harness::with(config);
    for source in SOURCES {
        catalog.import(source, &Vec::from_iter(0..bundles)).expect("it is sound");
    }
    println!("each job    us  us ahead  records read  bytes written  bytes kept");
    for (pass, rows) in [("first", 1), ("rerun", 2), ("same", 2), ("undo", 0)] {
        let requests = load.requests(&mut catalog, pass, rows);
        load.measure(&mut catalog, pass, |catalog| commit(catalog, &requests));
        (0..tables).for_each(|table| catalog.close(&format!("{pass}-{table}")));
    }
    load.measure(&mut catalog, "list", |catalog| {
        for table in (0..tables).map(|it| catalog.table(&format!("t{it}"))) {
            let held = read::partitions(&catalog.state, &table, table.version, read::EVERY_BUNDLE);
            assert_eq!(held.expect("it is retained").len() as u64, bundles);
        }
        Duration::ZERO
    });
    catalog.wait(RETENTION);
    load.measure(&mut catalog, "expire", |catalog| {
        catalog.expire();
        Duration::ZERO
    });
}

impl Load {
    /// Opens a run on each table, and stages its files.
    fn requests(&self, catalog: &mut Harness, pass: &str, rows: u64) -> Vec<Vec<Commit>> {
        let mut output = columns();
        output.extend((0..6).map(|it| column(&format!("column_{it}"), ColumnType::String)));
        let mut order = Vec::from_iter(0..self.bundles);
        if self.is_scattered {
            order.shuffle(&mut ChaCha8Rng::seed_from_u64(rows));
        }
        for table in 0..self.tables {
            let (run, name) = (format!("{pass}-{table}"), format!("t{table}"));
            let sources = &SOURCES[..self.sources];
            let open = catalog.submit(&run, &name, 0..self.bundles, output.clone(), sources);
            let open = match pass {
                "undo" => Open { kind: OpenKind::Rollback(id(&format!("same-{table}"))), ..open },
                _ => Open { digest: name, ..open },
            };
            catalog.try_open(&open).expect("nothing is in its way");
        }
        let turns = order.chunks(self.jobs).cartesian_product(0..self.tables);
        let jobs = turns.flat_map(|(bundles, table)| bundles.iter().map(move |it| (table, *it)));
        let commits = jobs.map(|(table, bundle)| {
            let run = id(&format!("{pass}-{table}"));
            let job = JobId { run, bundle: BundleId(bundle), generation: 0 };
            let hash = xxhash_rust::xxh3::xxh3_128(format!("{table} {bundle}").as_bytes());
            let has_file = hash % 100 < self.files.into();
            let digest = match has_file {
                true => RowDigest::of_unordered(rows, Digest(hash)),
                false => RowDigest::EMPTY,
            };
            let manifest = match pass {
                "undo" => Manifest::Restore,
                "same" => Manifest::Unchanged(digest),
                "rerun" if !has_file => Manifest::Unchanged(digest),
                _ => {
                    let file = has_file.then(|| catalog.upload(&job.to_string(), 1, rows));
                    Manifest::Digested { files: Vec::from_iter(file), digest }
                }
            };
            Commit { job, manifest }
        });
        commits.chunks(MAX_CALLS_PER_REQUEST).into_iter().map(Vec::from_iter).collect()
    }

    /// `work` returns how long it has spent beside the loop.
    fn measure(&self, catalog: &mut Harness, name: &str, work: impl Fn(&mut Harness) -> Duration) {
        let counters = |it: &Harness| {
            let kept = it.state.records.iter().map(|(key, value)| key.len() + value.len()).sum();
            [it.state.records_read.get(), it.state.bytes_written, kept].map(|it| it as f64)
        };
        let (jobs, before) = ((self.tables * self.bundles) as f64, counters(catalog));
        let started = Instant::now();
        let ahead = work(catalog);
        let [busy, ahead] = [started.elapsed() - ahead, ahead].map(|it| it.as_secs_f64() * 1e6);
        let after = counters(catalog);
        let [read, written, kept] = [0, 1, 2].map(|it| (after[it] - before[it]) / jobs);
        let (busy, ahead) = (busy / jobs, ahead / jobs);
        println!("{name:8}{busy:6.1}{ahead:10.1}{read:14.2}{written:15.0}{kept:12.1}");
    }
}

fn commit(catalog: &mut Harness, requests: &[Vec<Commit>]) -> Duration {
    let mut ahead = Duration::ZERO;
    for commits in requests {
        let started = Instant::now();
        read_ahead(&catalog.state.records, commits, &[]).expect("they are in memory");
        ahead += started.elapsed();
        catalog.send_jobs(commits, &[]);
        let answers = catalog.job_answers();
        let is_committed = |it| matches!(it, &JobAnswer::Recorded(Outcome::Committed { .. }));
        assert_eq!(answers.iter().filter(|it| is_committed(it)).count(), commits.len());
    }
    ahead
}
