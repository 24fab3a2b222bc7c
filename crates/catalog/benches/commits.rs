//! Commits a second through a healthy catalog, with its store in the same process.
//!
//! `cargo bench -p rebundle-catalog -- [BUNDLES [ROUNDS [LATENCY]]]`. In each round, twelve runs
//! rewrite twelve tables of `BUNDLES` one-file bundles. After the first round and the last, a new
//! catalog takes over, with cold caches. Each of the catalog's requests to the store is held up for
//! `LATENCY` milliseconds.

#[path = "../tests/server/cluster.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod cluster;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rebundle_model::catalog_link::{
    Call, Commit, JobAnswer, MAX_CALLS_PER_REQUEST, ReplyBody, RequestBody,
};
use rebundle_model::job::Outcome;
use rebundle_store::{Config, Server};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use cluster::{Cluster, id};

const RUNS: u64 = 12;
const REQUESTS_IN_FLIGHT: usize = 8;

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    let mut numbers = std::env::args().filter_map(|arg| arg.parse::<u64>().ok());
    let (bundles, rounds) = (numbers.next().unwrap_or(5000), numbers.next().unwrap_or(3));
    let dir = tempfile::tempdir()?;
    let store = Server::start(Config::generate(dir.path())).await?;
    let mut endpoint = store.access().endpoint;
    if let Some(latency) = numbers.next() {
        endpoint = slowed(&endpoint, Duration::from_millis(latency)).await?;
    }
    let mut cluster = Cluster::start_with(store.access(), |it| it.store.endpoint = endpoint).await;

    for round in 1..=rounds {
        let commits = stage(&mut cluster, round, bundles).await;
        let started = Instant::now();
        let latencies = commit(&mut cluster, &commits).await;
        let rate = commits.len() as f64 / started.elapsed().as_secs_f64();
        let (median, worst) = (latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
        println!("round {round}: {rate:.0} commits/s; requests {median:.0?}, at worst {worst:.0?}");
        for run in 0..RUNS {
            cluster.call(Call::Close(id(&format!("run-{round}-{run}")))).await?;
        }

        if round == 1 || round == rounds {
            let started = Instant::now();
            cluster = cluster.restart().await;
            println!("  takeover: {:.1?}", started.elapsed());
        }
    }
    let started = Instant::now();
    let collected = cluster.client.gc().await?;
    println!("gc: {} files in {:.1?}", collected.files, started.elapsed());
    Ok(())
}

/// The runs' commits, interleaved, and in no block order.
async fn stage(cluster: &mut Cluster, round: u64, bundles: u64) -> Vec<Commit> {
    let mut jobs = Vec::new();
    for run in 0..RUNS {
        let name = format!("run-{round}-{run}");
        let table = cluster.open(&name, &format!("table_{run}"), 0..bundles).await;
        jobs.extend((0..bundles).map(|bundle| (table, format!("{name}.{}.0", bundle * 1000))));
    }
    jobs.sort_by_cached_key(|_| uuid::Uuid::new_v4());
    let uploads = jobs.iter().map(|(table, job)| cluster.stage(*table, job, 1));
    stream::iter(uploads).buffered(64).collect().await
}

/// Returns each request's latency, sorted.
async fn commit(cluster: &mut Cluster, commits: &[Commit]) -> Vec<Duration> {
    let mut requests: VecDeque<_> = commits.chunks(MAX_CALLS_PER_REQUEST).collect();
    let (mut sent, mut latencies) = (BTreeMap::new(), Vec::new());
    while !(requests.is_empty() && sent.is_empty()) {
        while sent.len() < REQUESTS_IN_FLIGHT
            && let Some(commits) = requests.pop_front()
        {
            cluster.send(RequestBody::jobs(commits.to_vec(), Vec::new()));
            sent.insert(&commits[0].job, (commits, Instant::now()));
        }
        let ReplyBody::Jobs(answers) = cluster.reply().await else {
            panic!("a request was refused")
        };
        let (commits, started) = sent.remove(&answers[0].0).expect("a reply has a request");
        latencies.push(started.elapsed());
        if answers.iter().any(|(_, answer)| {
            matches!(answer, JobAnswer::Open | JobAnswer::Deferred | JobAnswer::Doubted)
        }) {
            println!("  a file could not be checked in time; sending its request again");
            requests.push_back(commits);
        } else {
            let committed = JobAnswer::Recorded(Outcome::Committed { rows: 1 });
            assert!(answers.iter().all(|(_, answer)| *answer == committed));
        }
    }
    latencies.sort();
    latencies
}

/// An endpoint that passes each request on to `store` after `latency`.
async fn slowed(store: &str, latency: Duration) -> std::io::Result<String> {
    let store = store.trim_start_matches("http://").to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let endpoint = format!("http://{}", listener.local_addr()?);
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, store.clone(), latency));
        }
    });
    Ok(endpoint)
}

async fn relay(mut client: TcpStream, store: String, latency: Duration) -> std::io::Result<()> {
    let mut server = TcpStream::connect(store).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut request, mut response) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let mut between_requests = true;
    loop {
        tokio::select! {
            read = client.read(&mut request) => {
                let bytes @ 1.. = read? else { return Ok(()) };
                if std::mem::take(&mut between_requests) {
                    tokio::time::sleep(latency).await;
                }
                server.write_all(&request[..bytes]).await?;
            }
            read = server.read(&mut response) => {
                let bytes @ 1.. = read? else { return Ok(()) };
                between_requests = true;
                client.write_all(&response[..bytes]).await?;
            }
        }
    }
}
