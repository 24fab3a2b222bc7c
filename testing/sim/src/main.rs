//! Runs the simulator over a range of seeds, or shows all that happens under one.

use std::io::{self, Write};
use std::process::ExitCode;

use clap::Parser;
use rebundle_sim::{Failure, Path, Scenario, Survey, replay, survey};

/// Simulates a cluster under faults, and checks every promise.
#[derive(Parser)]
enum Command {
    /// Simulate a range of seeds. Exits with 1 if any breaks a promise
    Run {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// [default: one for each core]
        #[arg(long)]
        threads: Option<usize>,
        #[command(flatten)]
        kind: Kind,
    },
    /// Print one seed's scenario, and every event in it
    Replay {
        seed: u64,
        #[command(flatten)]
        kind: Kind,
    },
}

#[derive(clap::Args)]
struct Kind {
    /// Give most functions stages
    #[arg(long)]
    stages: bool,
    /// Import the sources anew, and refresh beside the runs
    #[arg(long, conflicts_with = "stages")]
    refreshes: bool,
    /// Append to the sources, and refresh beside the runs
    #[arg(long, conflicts_with_all = ["stages", "refreshes"])]
    appends: bool,
    /// Make the scheduler panic too, and not only the catalog
    #[arg(long)]
    panics: bool,
    /// Have the catalog ask workers for inspections
    #[arg(long)]
    inspections: bool,
}

impl Kind {
    fn scenario(&self, seed: u64) -> Scenario {
        let mut scenario = match self {
            Self { stages: true, .. } => Scenario::with_stages(seed),
            Self { refreshes: true, .. } => Scenario::with_refreshes(seed),
            Self { appends: true, .. } => Scenario::with_appends(seed),
            _ => Scenario::new(seed),
        };
        scenario.has_inspections |= self.inspections;
        if self.panics { scenario.and_panics() } else { scenario }
    }
}

fn main() -> Result<ExitCode, Box<dyn std::error::Error>> {
    let mut out = io::stdout().lock();
    let failures = match Command::parse() {
        Command::Run { first, seeds, threads, kind } => {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0)).build()?;
            let Survey { failures, coverage } =
                pool.install(|| survey(first..first.saturating_add(seeds), |it| kind.scenario(it)));
            for path in Path::all() {
                writeln!(out, "{:>12}  {path}", coverage.count(path))?;
            }
            if let Some(first) = failures.first() {
                writeln!(out, "\n{}\n", first.with_trace(&kind.scenario(first.seed)))?;
            }
            writeln!(out, "{seeds} seeds, {} violations", failures.len())?;
            failures
        }
        Command::Replay { seed, kind } => {
            let scenario = kind.scenario(seed);
            let outcome = replay(&scenario);
            writeln!(out, "{scenario:#?}\n{}", outcome.trace.join("\n"))?;
            Vec::from_iter(outcome.violation.map(|violation| Failure { seed, violation }))
        }
    };
    for failure in &failures {
        writeln!(out, "{failure}")?;
    }
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
