//! How long `stale` takes through a real catalog, with its store in the same process.
//!
//! `cargo bench -p rebundle-catalog --bench stale -- [BUNDLES]`. Twelve tables of 42,000 bundles are
//! each made from the one before. The target is 2 s, and it exits 1 if any answer misses that.

#[path = "../tests/server/cluster.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod cluster;

use std::ops::Range;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rebundle_model::catalog_link::{Call, Commit, JobAnswer, MAX_CALLS_PER_REQUEST, RequestBody};

use rebundle_store::{Config, Server};

use cluster::{Cluster, id};

const TABLES: usize = 12;
const TARGET: Duration = Duration::from_secs(2);

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    let bundles = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(42_000);
    let dir = tempfile::tempdir()?;
    let store = Server::start(Config::generate(dir.path())).await?;
    let mut cluster = Cluster::start_with(store.access(), |_| {}).await;
    for table in 0..TABLES {
        write(&mut cluster, "first", table, 0..bundles).await;
    }
    let mut slowest = measure(&cluster, "as the last run ends", 0).await?;

    // Last first, so that each but the first is left with changed bundles and missing ones.
    for table in (0..TABLES).rev() {
        let day = bundles + 8 * (TABLES - 1 - table) as u64;
        write(&mut cluster, "daily", table, bundles..day + 8).await;
    }
    let stale = 2 * (TABLES - 1);
    slowest = slowest.max(measure(&cluster, "after a day's runs", stale).await?);
    cluster = cluster.restart().await;
    slowest = slowest.max(measure(&cluster, "after a takeover", stale).await?);
    anyhow::ensure!(slowest <= TARGET, "the target is {TARGET:?}");
    println!("slowest: {:.3} s", slowest.as_secs_f64());
    Ok(())
}

async fn measure(cluster: &Cluster, when: &str, ranges: usize) -> anyhow::Result<Duration> {
    let started = Instant::now();
    let stale = cluster.client.stale(None).await?;
    let took = started.elapsed();
    anyhow::ensure!(stale.len() == ranges, "expected {ranges} ranges: {stale:#?}");
    println!("{when}: {:.3} s", took.as_secs_f64());
    Ok(took)
}

async fn write(cluster: &mut Cluster, round: &str, table: usize, bundles: Range<u64>) {
    let (run, source) = (format!("{round}-{table}"), table.checked_sub(1));
    let sources = cluster.client.tables().await.unwrap().into_iter().map(|it| it.pin);
    let sources = sources.filter(|pin| source.is_some_and(|it| pin.name == id(&format!("t{it}"))));
    let name = format!("t{table}");
    let table = cluster.open_over(&run, sources.collect(), &name, bundles.clone()).await;
    let jobs: Vec<_> = bundles.map(|bundle| format!("{run}.{}.0", bundle * 1000)).collect();
    for jobs in jobs.chunks(MAX_CALLS_PER_REQUEST) {
        let staged = jobs.iter().map(|job| cluster.stage(table, job, 1));
        let mut commits: Vec<Commit> = stream::iter(staged).buffered(64).collect().await;
        while !commits.is_empty() {
            cluster.send(RequestBody::Jobs { commits: commits.clone(), asks: Vec::new() });
            let mut answers = cluster.job_answers().await.into_iter();
            commits.retain(|_| !matches!(answers.next(), Some(JobAnswer::Recorded(_))));
        }
    }
    cluster.call(Call::Close(id(&run))).await.unwrap();
}
