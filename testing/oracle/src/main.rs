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
    /// Play in this process too, and require the same outcomes
    #[arg(long, global = true, requires = "binary")]
    compare: bool,
    /// Treat every table as a large one
    #[arg(long, global = true, conflicts_with = "binary")]
    low_thresholds: bool,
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
        /// A number, or the name of a history in `script/named.rs`
        #[arg(value_name = "SEED", value_parser = script)]
        script: Script,
        /// Leave out no command
        #[arg(long)]
        whole: bool,
    },
}

fn script(text: &str) -> Result<Script, &'static str> {
    let named = Script::named().into_iter().find(|(name, _)| *name == text).map(|it| it.1);
    named
        .or(text.parse().ok().map(Script::new))
        .ok_or("it is neither a number nor a history's name")
}

fn main() -> Result<ExitCode, Box<dyn std::error::Error>> {
    let (Args { binary, compare, low_thresholds, command }, mut out) =
        (Args::parse(), io::stdout());
    let product = match binary.map(std::fs::canonicalize).transpose()? {
        Some(binary) if compare => Product::Compared(binary),
        Some(binary) => Product::Binary(binary),
        None => Product::InProcess(Default::default()),
    };
    let prepare_thread = move |_| {
        if low_thresholds {
            rebundle_catalog_core::thresholds::lower();
        }
    };
    prepare_thread(0);
    let has_held = match command {
        Command::Run { first, seeds, threads } => {
            let pool = rayon::ThreadPoolBuilder::new()
                .num_threads(threads.unwrap_or(0))
                .start_handler(prepare_thread)
                .build()?;
            let tell = |seed, it: &_| drop(writeln!(io::stdout(), "seed {seed}: {it}"));
            let Survey { violations, scenes } =
                pool.install(|| survey(&product, first..first.saturating_add(seeds), tell));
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
        Command::Replay { script, whole } => {
            let history = play(&product, script);
            let history = if whole { history } else { history.shrunk(&product) };
            write!(out, "{history}")?;
            history.violation.is_none()
        }
    };
    Ok(if has_held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
