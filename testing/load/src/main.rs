//! Benchmarks of scheduling and of the control plane. `bench/load` builds and runs them.
//!
//! Each starts a cluster of real processes in the temporary folder, and prints its figures beside
//! their targets. A missed target is only reported. A wrong answer stops the benchmark.

mod real;
mod report;
mod rig;
mod simulated;
mod takeover;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmarks of scheduling and of the control plane, on real processes
#[derive(Parser)]
#[command(name = "bench/load")]
struct Args {
    /// Of the chain and the faults [default: a new one]
    #[arg(long, global = true)]
    seed: Option<u64>,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Subcommand)]
enum Benchmark {
    /// One run in which 1% of the bundles cost 40 times the mean
    Hot(real::hot::Args),
    /// One large bundle on an idle cluster
    LoneBundle(real::lone_bundle::Args),
    /// The work redone when a worker dies nine tenths of the way through a long bundle
    LostWorker,
    /// Twelve runs of small bundles under the standard faults
    Dozen(real::dozen::Args),
    /// Twelve reruns over tables that exist, through a distant store, beside another user
    Reruns(real::reruns::Args),
    /// Small requests, a rerun's first commit and takeovers, on a table of 420,000 bundles
    LargeTable(real::large_table::Args),
    /// Appends and refreshes of 100 tables, three levels deep, beside a dozen reruns
    Fresh(real::fresh::Args),
    /// Six runs through a catalog that limits swaps
    SwapLimit(real::swap_limit::Args),
    /// Another user's 20 bundles, while a dozen runs fill the cluster
    SmallRun(real::small_run::Args),
    /// 20 bundles from the user whose dozen fills the cluster
    OwnSmallRun(real::own_small_run::Args),
    /// Rate, latency, memory and takeovers with many simulated workers
    Fleet(simulated::fleet::Args),
    /// A hundred runs of 144,000 bundles while replies are lost, with simulated workers
    BusyDay(simulated::busy_day::Args),
    /// Memory and takeover time as finished runs pile up, with simulated workers
    History(simulated::history::Args),
    #[command(hide = true)]
    Workers(simulated::workers::Args),
}

fn main() {
    let Args { seed, benchmark } = Args::parse();
    let seed = seed.unwrap_or_else(|| rand::random_range(0..1_000_000));
    match benchmark {
        Benchmark::Hot(args) => real::hot::run(&args, seed),
        Benchmark::LoneBundle(args) => real::lone_bundle::run(&args, seed),
        Benchmark::LostWorker => real::lost_worker::run(seed),
        Benchmark::Dozen(args) => real::dozen::run(&args, seed),
        Benchmark::Reruns(args) => real::reruns::run(&args, seed),
        Benchmark::LargeTable(args) => real::large_table::run(&args),
        Benchmark::Fresh(args) => real::fresh::run(&args),
        Benchmark::SwapLimit(args) => real::swap_limit::run(&args, seed),
        Benchmark::SmallRun(args) => real::small_run::run(&args, seed),
        Benchmark::OwnSmallRun(args) => real::own_small_run::run(&args, seed),
        Benchmark::Fleet(args) => simulated::fleet::run(&args, seed),
        Benchmark::BusyDay(args) => simulated::busy_day::run(&args, seed),
        Benchmark::History(args) => simulated::history::run(&args, seed),
        Benchmark::Workers(args) => simulated::workers::run(&args),
    }
}
