//! Plays a range of seeds, or shows the commands of one.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use itertools::Itertools;
use rebundle_oracle::{Product, Scene, Script, Survey, play, survey};
use strum::IntoEnumIterator;

/// Plays histories of imports, runs and undos, and judges every row. Exits with 1 at a violation.
#[derive(Parser)]
struct Args {
    /// Play on clusters of this `rebundle` [default: on the state machines, in this process]
    #[arg(long, global = true)]
    binary: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Play a range of seeds, and count scenes and violations
    Run {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// [default: one for each core]
        #[arg(long)]
        threads: Option<usize>,
    },
    /// Print one seed's commands: if it breaks a promise, only those that it takes
    Replay {
        seed: u64,
        /// Leave out no command
        #[arg(long)]
        whole: bool,
    },
}

fn main() -> Result<ExitCode, Box<dyn std::error::Error>> {
    let (Args { binary, command }, mut out) = (Args::parse(), io::stdout().lock());
    let product = binary
        .map(std::fs::canonicalize)
        .transpose()?
        .map_or(Product::InProcess(Default::default()), Product::Binary);
    let has_held = match command {
        Command::Run { first, seeds, threads } => {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0)).build()?;
            let Survey { violations, scenes } =
                pool.install(|| survey(&product, first..first.saturating_add(seeds)));
            for (seed, violation) in &violations {
                writeln!(out, "seed {seed}: {violation}")?;
            }
            for scene in Scene::iter() {
                writeln!(out, "{:>10}  {scene}", scenes.of(scene))?;
            }
            writeln!(out, "{seeds} seeds, {} violations", violations.len())?;
            for (count, broken) in
                violations.iter().map(|it| it.1.broken).sorted().dedup_with_count()
            {
                writeln!(out, "{count:>10}  {broken}")?;
            }
            violations.is_empty()
        }
        Command::Replay { seed, whole } => {
            let history = play(&product, Script::new(seed));
            let history = if whole { history } else { history.shrunk(&product) };
            write!(out, "{history}")?;
            history.violation.is_none()
        }
    };
    Ok(if has_held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
