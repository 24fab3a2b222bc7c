//! Measures durable writes, idle traffic, takeover and links, against the S3 stand-in.
//!
//! `cargo run --release -p rebundle-node --example measure_node`. The store's files go in `TMPDIR`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::routing::get;
use futures::future::try_join_all;
use rebundle_model::api::nodes::Role;
use rebundle_model::state::Change;
use rebundle_node::init::{self, Cluster, NewCluster};
use rebundle_node::link::{Dialer, Upgrade, WORKER_PATH};
use rebundle_node::{Link, Node, State};
use rebundle_store::{Config, Server};

/// Both ends are in this process, so it needs twice as many open files.
const LINKS: usize = 9_000;

#[tokio::main]
async fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let store = Server::start(Config::generate(dir.path())).await?;
    let new = NewCluster { store: store.access(), state_store: None, read_only_store: None };
    let cluster = init::create(new).await?;
    let mut settings = cluster.settings(Role::Scheduler, &[], &[]);
    settings.allow_shared_state = true;
    let start = || Node::start(Role::Scheduler, settings.clone());
    let (first, second) = (start().await?, start().await?);
    let state = first.take_over().await?;
    let standby = tokio::spawn({
        let second = second.clone();
        async move { second.take_over().await }
    });

    let before = store_requests(&store).await?;
    tokio::time::sleep(Duration::from_secs(10)).await;
    let idle = (store_requests(&store).await? - before) / 10.0;
    println!("idle, with one standby: {idle:.1} store requests/s");

    writes(&state, "b", 64, 500, 1).await?;
    writes(&state, "c", 4, 500, 500).await?;
    // Last, because many small writes leave a successor the longest log to replay.
    writes(&state, "a", 1, 3500, 1).await?;

    first.stop();
    let stopped = Instant::now();
    let state = standby.await??;
    state.confirm().await?;
    println!("takeover from a closed port to the first durable write: {:.2?}", stopped.elapsed());
    let scanning = Instant::now();
    println!("scan: {} records in {:.2?}", state.scan("").await?.len(), scanning.elapsed());

    links(&cluster, &second).await
}

async fn store_requests(store: &Server) -> Result<f64> {
    let client = reqwest::Client::builder().no_proxy().build()?;
    let text = client.get(store.access().endpoint + "/_/metrics").send().await?.text().await?;
    let line = text.lines().find_map(|line| line.strip_prefix("rebundle_store_requests_total "));
    Ok(line.context("the store counts no requests")?.parse()?)
}

/// Each writer waits for one batch of 200-byte records before it sends the next.
async fn writes(state: &State, tag: &str, writers: u32, batches: u32, records: u32) -> Result<()> {
    let writer = async |writer: u32| {
        let mut latencies = Vec::new();
        for batch in 0..batches {
            let record = |n| Change {
                key: format!("{tag}/{writer}/{batch:04}/{n:03}"),
                value: Some(vec![b'x'; 200]),
            };
            let sent = Instant::now();
            state.commit((0..records).map(record).collect()).await?;
            latencies.push(sent.elapsed());
        }
        anyhow::Ok(latencies)
    };
    let started = Instant::now();
    let mut latencies = try_join_all((0..writers).map(writer)).await?.concat();
    let rate = f64::from(writers * batches * records) / started.elapsed().as_secs_f64();
    latencies.sort();
    let percentile = |p: usize| latencies[latencies.len() * p / 100];
    println!(
        "{writers} writers, {records} records a batch: {rate:.0} records/s, p50 {:.1?}, p99 {:.1?}",
        percentile(50),
        percentile(99)
    );
    Ok(())
}

async fn links(cluster: &Cluster, node: &Node) -> Result<()> {
    let echo = async |Link { tx, mut rx }: Link<u64, u64>| {
        while let Some(number) = rx.recv().await {
            tx.send(number);
        }
    };
    let accept = async move |upgrade: Upgrade| upgrade.accept(echo);
    node.activate(Router::new().route(WORKER_PATH, get(accept)));

    let settings = cluster.settings(Role::Worker, &[node.url().into()], &[]);
    let (memory, started) = (resident_kib()?, Instant::now());
    let dial = async |_| Dialer::new(&settings, Role::Scheduler)?.connect::<u64, u64>().await;
    let mut links = try_join_all((0..LINKS).map(dial)).await?;
    println!(
        "{LINKS} links: open in {:.2?}, {} KiB each for both ends",
        started.elapsed(),
        resident_kib()?.saturating_sub(memory) / LINKS
    );

    let started = Instant::now();
    for _ in 0..10 {
        links.iter().for_each(|link| assert!(link.tx.send(1)));
        for link in &mut links {
            link.rx.recv().await.context("a link closed")?;
        }
    }
    println!("{:.0} round trips/s", 10.0 * LINKS as f64 / started.elapsed().as_secs_f64());
    Ok(())
}

fn resident_kib() -> Result<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).context("no VmRSS")?;
    Ok(line.trim().trim_end_matches(" kB").parse()?)
}
