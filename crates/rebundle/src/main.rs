//! The `rebundle` binary: the users' commands, a local cluster, and each kind of node.

mod blocks;
mod commands;
mod demo;
mod exit;
mod first_process;
mod global;
mod output;
mod project;
mod runtime;
mod text_file;
mod up;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use rebundle_model::{JobId, RunId, TableName};

use commands::{
    apply, cluster, declare, decode, files, query, refresh, runs, setup, stages, submit, tables,
    tokens, users,
};
use global::Global;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Rerun a function over a chain's history, and overwrite a table bundle by bundle, exactly once.
#[derive(Parser)]
#[command(
    version,
    max_term_width = 100,
    after_help = "\
Examples:
  rebundle demo
  rebundle up --dir cluster &
  export REBUNDLE_CLUSTER=cluster/cluster.json
  rebundle import logs ./logs
  rebundle run swaps.sql --into swaps --blocks 18M:18.1M

Exit codes:
  0  done, or a query answered
  1  the run ended with failed bundles, or was cancelled
  2  invalid, or an unknown name
  3  refused for load
  4  the cluster is unreachable, or the outcome is unknown"
)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    global: Global,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster, run a buggy decoder and then its fix with faults on, and check every row
    #[command(after_help = "Example:\n  rebundle demo")]
    Demo,
    /// Run a whole cluster on this machine, until Ctrl-C
    Up(up::Args),

    /// Apply a function to a range of bundles, and overwrite them in a table
    Run(submit::RunArgs),
    /// Run the new and changed models of a project's folder, and refresh the others
    Apply(apply::ApplyArgs),
    /// Write a project's models for the events and functions of an ABI
    Decode(decode::DecodeArgs),
    /// Show a run's state, counts and errors
    Status(runs::StatusArgs),
    /// Follow a run to its end, and exit as `run` would
    Wait(runs::WaitArgs),
    /// Stop a run's new work. What it has committed stays
    #[command(after_help = "Example:\n  rebundle cancel fix-swaps")]
    Cancel {
        /// The IDs of runs or refreshes, which are cancelled in this order
        #[arg(required = true, value_name = "RUN")]
        runs: Vec<RunId>,
    },
    /// Go on with a failed or cancelled run, redoing only what it did not commit
    #[command(after_help = "Example:\n  rebundle resume fix-swaps && rebundle wait fix-swaps")]
    Resume {
        /// The run's ID
        run: RunId,
    },
    /// Give up resuming a failed or cancelled run, so that it holds no table. Its commits stay
    #[command(after_help = "Example:\n  rebundle close try-swaps && rebundle drop scratch")]
    Close {
        /// The run's ID
        run: RunId,
    },
    /// Start a new run with an earlier run's function
    Redo(submit::RedoArgs),
    /// Make the stale and missing bundles of tables, each with the function that it has
    Refresh(refresh::RefreshArgs),
    /// List the blocks of a table that a refresh may have to make, and why
    #[command(after_help = "Example:\n  rebundle stale volume --json | jq length")]
    Stale {
        /// [NAMESPACE.]NAME
        table: TableName,
    },
    /// Undo a run, copying no data
    Rollback(submit::RollbackArgs),
    /// Undo a table's last drop, publish, import or declaration, or put it back as a run left it
    Restore(submit::RestoreArgs),
    /// List runs, newest first
    #[command(after_help = "Example:\n  rebundle runs --json | jq -r '.[].run'")]
    Runs {
        /// List every run, not only the newest 1,000 and those that have not ended
        #[arg(long)]
        all: bool,
    },
    /// Show what a run's function printed
    #[command(after_help = "Example:\n  rebundle logs fix-swaps")]
    Logs {
        /// The run's ID
        run: RunId,
    },
    /// Ask the catalog about one write job
    #[command(after_help = "Example:\n  rebundle job fix-swaps.17000.0")]
    Job {
        /// <run>.<first block>.<generation>, as `status --bundles` lists it
        id: JobId,
    },

    /// Write a seeded synthetic chain, in cryo's layout
    Generate(setup::GenerateArgs),
    /// Register Parquet files as a source
    Import(files::ImportArgs),
    /// Say of an import what its files cannot show, such as that they are complete
    Declare(declare::Args),
    /// Copy one consistent version of a table's Parquet files
    Export(files::ExportArgs),
    /// Check every file of a table against the job that wrote it
    #[command(after_help = "Example:\n  rebundle verify swaps")]
    Verify {
        /// [NAMESPACE.]NAME
        table: TableName,
    },
    /// Run one SELECT over whole tables, and print its rows
    Query(query::QueryArgs),
    /// List tables
    #[command(after_help = "Example:\n  rebundle tables --json | jq -r '.[].name'")]
    Tables,
    /// Show a table's columns, size and gaps, and which run wrote each range
    #[command(after_help = "Example:\n  rebundle table swaps")]
    Table {
        /// [NAMESPACE.]NAME
        name: TableName,
    },
    /// Swap a whole table in under another name, or all tables of a stage, atomically
    Publish(tables::PublishArgs),
    /// Drop a table, unless an unclosed run needs it
    Drop(tables::DropArgs),
    /// List the stages that `apply --stage` has built
    #[command(after_help = "Example:\n  rebundle stages --json | jq -r '.[].stage'")]
    Stages,

    /// Print a link that opens the web page, signed in as you
    #[command(after_help = "Example:\n  xdg-open \"$(rebundle web)\"")]
    Web,
    /// List the cluster's processes
    #[command(after_help = "Example:\n  rebundle nodes | grep standby")]
    Nodes,
    /// Add, list and revoke analysts
    #[command(subcommand)]
    User(users::Command),
    /// Replace the operator's, the schedulers' or the workers' token
    #[command(subcommand)]
    Token(tokens::Command),
    /// Collect now the files that nothing refers to
    #[command(after_help = "Example:\n  rebundle gc --json | jq .bytes")]
    Gc,
    /// Make a test cluster's catalog lose, delay, repeat or refuse messages
    Faults(cluster::FaultsArgs),

    /// Set up a new cluster in an empty bucket
    #[command(after_help = "Example:\n  rebundle init --config stores.toml --dir cluster")]
    Init(rebundle_node::init::Args),
    /// Run the stand-in for S3
    #[command(after_help = "Example:\n  rebundle store --config cluster/nodes/store.toml")]
    Store(rebundle_store::Args),
    /// Run a catalog, which stands by while another is active
    #[command(after_help = "Example:\n  rebundle catalog --config cluster/catalog.toml")]
    Catalog(rebundle_catalog::Args),
    /// Run functions for a worker or a scheduler, which starts it
    #[command(hide = true)]
    Slot,
    /// Run a scheduler: the active one, or a standby
    #[command(after_help = "Example:\n  rebundle scheduler --config cluster/scheduler.toml")]
    Scheduler(rebundle_scheduler::Args),
    /// Run a worker. SIGTERM drains it
    #[command(after_help = "Example:\n  rebundle worker --config cluster/worker.toml --slots 8")]
    Worker(rebundle_worker::Args),

    /// Print a completion script for a shell
    #[command(after_help = "\
Examples:
  source <(rebundle completions bash)
  rebundle completions fish > ~/.config/fish/completions/rebundle.fish")]
    Completions { shell: clap_complete::Shell },
}

async fn dispatch(command: Command, global: &Global) -> anyhow::Result<()> {
    match command {
        Command::Demo => demo::run(global).await,
        Command::Up(args) => up::run(global, args).await,

        Command::Run(args) => submit::run(global, args).await,
        Command::Apply(args) => apply::apply(global, args).await,
        Command::Decode(args) => decode::decode(global, args).await,
        Command::Status(args) => runs::status(global, args).await,
        Command::Wait(args) => runs::wait(global, args).await,
        Command::Cancel { runs } => runs::cancel(global, &runs).await,
        Command::Resume { run } => runs::resume(global, &run).await,
        Command::Close { run } => runs::close(global, &run).await,
        Command::Redo(args) => submit::redo(global, args).await,
        Command::Refresh(args) => refresh::refresh(global, args).await,
        Command::Stale { table } => refresh::stale(global, &table).await,
        Command::Rollback(args) => submit::rollback(global, args).await,
        Command::Restore(args) => submit::restore(global, args).await,
        Command::Runs { all } => runs::list(global, all).await,
        Command::Logs { run } => runs::logs(global, &run).await,
        Command::Job { id } => runs::job(global, &id).await,

        Command::Generate(args) => setup::generate(global, args).await,
        Command::Import(args) => files::import(global, args).await,
        Command::Declare(args) => declare::run(global, args).await,
        Command::Export(args) => files::export(global, args).await,
        Command::Verify { table } => files::verify(global, &table).await,
        Command::Query(args) => query::query(global, args).await,
        Command::Tables => tables::list(global).await,
        Command::Table { name } => tables::show(global, &name).await,
        Command::Publish(args) => tables::publish(global, args).await,
        Command::Drop(args) => tables::drop(global, args).await,
        Command::Stages => stages::list(global).await,

        Command::Web => cluster::web(global).await,
        Command::Nodes => cluster::nodes(global).await,
        Command::User(command) => users::run(global, command).await,
        Command::Token(command) => {
            tokens::run(global, command).await.map_err(exit::without_halting)
        }
        Command::Gc => cluster::gc(global).await,
        Command::Faults(args) => cluster::faults(global, args).await,

        Command::Init(args) => setup::init(global, args).await.map_err(exit::without_halting),
        Command::Store(args) => {
            rebundle_node::logs::init(&Default::default());
            rebundle_store::run(args, rebundle_node::users::AnalystKeys::of_cluster).await
        }
        Command::Catalog(args) => rebundle_catalog::run(args).await,
        Command::Slot => unreachable!("a slot has a runtime of its own"),
        Command::Scheduler(args) => {
            let catalog_api = rebundle_catalog::description();
            rebundle_scheduler::run(args, rebundle_engine::bind_checks, catalog_api).await
        }
        Command::Worker(args) => rebundle_worker::run(args).await,

        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "rebundle", &mut script);
            output::print(String::from_utf8(script)?)
        }
    }
}

fn execute(cli: Cli) -> anyhow::Result<()> {
    if matches!(cli.command, Command::Query(_)) {
        return runtime::run_query(async || dispatch(cli.command, &cli.global).await)?;
    }
    let is_control_plane = matches!(cli.command, Command::Catalog(_) | Command::Scheduler(_));
    // A child inherits its parent's refusal of huge pages.
    let moves_data_or_starts_nodes = matches!(
        cli.command,
        Command::Demo
            | Command::Up(_)
            | Command::Store(_)
            | Command::Worker(_)
            | Command::Generate(_)
            | Command::Import(_)
            | Command::Export(_)
    );
    let runtime = if moves_data_or_starts_nodes {
        tokio::runtime::Runtime::new()?
    } else {
        runtime::for_control_plane()?
    };
    let result = runtime.block_on(dispatch(cli.command, &cli.global));
    if is_control_plane {
        // Their own threads use the runtime until the process exits, and would panic if it were shut down.
        std::mem::forget(runtime);
    }
    result
}

fn main() -> ExitCode {
    if std::process::id() == 1 {
        return first_process::run().unwrap_or_else(|error| exit::report(Err(error.into())));
    }
    match Cli::try_parse() {
        Ok(Cli { command: Command::Slot, .. }) => {
            let _tether = rebundle_slot::tether();
            exit::report(rebundle_engine::run())
        }
        Ok(cli) => exit::report(execute(cli)),
        Err(error) => exit::report_usage(&error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_options_clash() {
        Cli::command().debug_assert();
    }

    #[test]
    fn every_command_has_an_example() {
        let mut commands = vec![Cli::command()];
        while let Some(command) = commands.pop() {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(help.contains("Example"), "`{command}` has none");
            commands.extend(command.get_subcommands().filter(|it| !it.is_hide_set()).cloned());
        }
    }
}
