//! `run`, `redo`, `rollback` and `restore`: the commands that start a run.
//!
//! The run's ID exists before anything is sent, so every way out can name it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rebundle_model::api::repair::Repair;
use rebundle_model::api::runs::{BlockBounds, DryRun, FunctionRun, Redo, Submit};
use rebundle_model::api::stages::{StageState, SwitchRequest};
use rebundle_model::inspection::Unproven;
use rebundle_model::plan::{Dialect, Function, Splitting};
use rebundle_model::{Problem, RunId, StageName, TableName, list_ranges};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::follow::{self, FollowArgs};
use crate::blocks::parse_bounds;
use crate::exit::{Code, Exit};
use crate::global::Global;
use crate::output::{self, counted, note};
use crate::text_file::{dialect, read_function};

/// The most characters of one value in a sample: a hash in hex.
const SAMPLE_WIDTH: usize = 66;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle run swaps.sql --into swaps --dry-run
  rebundle run swaps.sql --into swaps --diff
  rebundle run swaps.sql --into swaps --unique block_number,log_index --check 'amount > 0'
  rebundle run swaps.sql --into swaps --blocks 18M:18.1M
  rebundle run pools.sql --into pools --namespace base --param factory=0x33128a8f
  rebundle run traces.py --from traces --into calls --id fix-calls --detach")]
pub struct RunArgs {
    /// A `.sql` or `.py` function
    file: PathBuf,
    /// The table whose bundles are overwritten. It is created if need be
    #[arg(long, value_name = "TABLE")]
    into: String,
    /// The namespace of every table that is named without one: in the SQL, `--into` and `--from`
    #[arg(long, value_name = "NAMESPACE", value_parser = TableName::checked_namespace)]
    namespace: Option<Arc<str>>,
    #[command(flatten)]
    table: TableOptions,
    /// Use the ABI files that this run had, but for those that `--abi` gives anew
    #[arg(long, value_name = "RUN")]
    abis_of: Option<RunId>,
    /// Let the run lose nine tenths of the rows in its blocks, rows while a source lags, or blocks of a total
    #[arg(long)]
    allow_shrink: bool,
    /// Let the run replace rows that were made from another chain
    #[arg(long)]
    allow_other_chain: bool,
    /// Write new files even for bundles whose rows are unchanged
    #[arg(long)]
    rewrite: bool,
    /// Add the function's new columns to the table
    #[arg(long)]
    evolve_schema: bool,
    /// The order among your own runs: higher goes first
    #[arg(long, value_name = "N", default_value_t = 0, allow_negative_numbers = true)]
    priority: i8,
    /// End the `--unique` and `--check` of earlier runs, which the table otherwise keeps
    #[arg(long)]
    drop_checks: bool,
    /// Count the rows that the run would add and remove, and show some. The table stays as it is
    #[arg(long, conflicts_with_all = ["dry_run", "rewrite"])]
    diff: bool,
    /// Check the run, and show its plan and a sample of its output. Nothing is written
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    start: StartArgs,
}

// Those of a run that its table keeps. A model has them in its file.
#[derive(clap::Args)]
pub struct TableOptions {
    /// A source table; repeat for several. SQL names its own
    #[arg(long, value_name = "NAME")]
    from: Vec<String>,
    /// The value of `$NAME` in SQL: a plain number, 0x hex, or else text; repeat for several
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_param)]
    param: Vec<(String, String)>,
    /// Blocks from A up to but not including B; repeat for several [default: all of the source]
    #[arg(long, value_name = "A:B", value_parser = parse_bounds)]
    blocks: Vec<BlockBounds>,
    /// Leave out bundles that a source has no file for, and keep their old rows
    #[arg(long)]
    skip_gaps: bool,
    /// Accept SQL that joins, groups or limits across blocks, and apply it to each bundle by itself
    #[arg(long)]
    per_bundle: bool,
    /// An ABI JSON file, which SQL refers to by its name without the extension; repeat for several
    #[arg(long, value_name = "FILE")]
    pub abi: Vec<PathBuf>,
    /// Whose rules the SQL follows: default, or trino with Dune's additions
    #[arg(long, value_name = "NAME", value_parser = dialect)]
    pub dialect: Option<Dialect>,
    /// The output's block column [default: the table's, or block_number]
    #[arg(long, value_name = "COLUMN")]
    block_column: Option<String>,
    /// How long the function may go without taking input or giving output, such as 10m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    task_timeout: Option<Duration>,
    /// Fail a bundle in which two rows agree in these columns, such as a,b; repeat for several keys
    #[arg(long, value_name = "COLUMNS")]
    unique: Vec<String>,
    /// Fail a bundle with a row for which this SQL is false or null; repeat for several
    #[arg(long, value_name = "CONDITION", allow_hyphen_values = true)]
    check: Vec<String>,
}

impl TableOptions {
    /// `namespace` holds each table that is named without one.
    pub fn into_run(
        self,
        mut function: Function,
        into: TableName,
        namespace: Option<&str>,
    ) -> Result<FunctionRun, Problem> {
        let namespace = namespace.unwrap_or(TableName::DEFAULT_NAMESPACE);
        function.namespace =
            (namespace != TableName::DEFAULT_NAMESPACE).then(|| namespace.to_owned());
        function.dialect = self.dialect.unwrap_or(function.dialect);
        function.params = distinct_params(self.param)?;
        let key = |columns: &String| columns.split(',').map(|it| it.trim().to_owned()).collect();
        Ok(FunctionRun {
            from: self
                .from
                .iter()
                .map(|it| TableName::within(namespace, it))
                .collect::<Result<_, _>>()?,
            blocks: self.blocks,
            skip_gaps: self.skip_gaps,
            per_bundle: self.per_bundle,
            block_column: self.block_column,
            task_timeout: self.task_timeout,
            unique: self.unique.iter().map(key).collect(),
            check: self.check,
            ..FunctionRun::new(function, into)
        })
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  rebundle rollback fix-swaps")]
pub struct RollbackArgs {
    /// The run to undo. Bundles that a newer run has written are spared
    run: RunId,
    #[command(flatten)]
    start: StartArgs,
}

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle restore swaps
  rebundle restore swaps --to fix-swaps
  rebundle restore --stage pr_12")]
#[command(mut_arg("id", |arg| arg.requires("to")), mut_arg("detach", |arg| arg.requires("to")))]
pub struct RestoreArgs {
    /// The table's name. Each restore goes one drop, publish, import or declaration further back
    #[arg(required_unless_present = "stage")]
    name: Option<TableName>,
    /// Put back all the tables that this stage has replaced, in one commit
    #[arg(long, value_name = "NAME", conflicts_with_all = ["name", "to"])]
    stage: Option<StageName>,
    /// Undo every run and rollback after this one instead
    #[arg(long, value_name = "RUN")]
    to: Option<RunId>,
    #[command(flatten)]
    start: StartArgs,
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  rebundle redo fix-swaps --blocks 17000:18000")]
pub struct RedoArgs {
    /// The run whose function is applied again, to the sources as they are now
    run: RunId,
    /// [default: that run's table, under the name that it has now]
    #[arg(long, value_name = "TABLE")]
    into: Option<TableName>,
    /// Blocks from A up to but not including B; repeat for several [default: that run's]
    #[arg(long, value_name = "A:B", value_parser = parse_bounds)]
    blocks: Vec<BlockBounds>,
    /// Leave out bundles that a source has no file for, and keep their old rows
    #[arg(long)]
    skip_gaps: bool,
    /// Let the run lose nine tenths of the rows in its blocks, rows while a source lags, or blocks of a total
    #[arg(long)]
    allow_shrink: bool,
    /// Let the run replace rows that were made from another chain
    #[arg(long)]
    allow_other_chain: bool,
    /// Accept SQL that joins, groups or limits across blocks, and apply it to each bundle by itself
    #[arg(long)]
    per_bundle: bool,
    /// Add the function's new columns to the table
    #[arg(long)]
    evolve_schema: bool,
    /// A column that was added since, and that these blocks lack; repeat for several
    #[arg(long, value_name = "COLUMN", allow_hyphen_values = true)]
    null_if_missing: Vec<String>,
    /// Refuse if a newer run has written any of the blocks, as a redo with no --blocks does
    #[arg(long)]
    spare_newer: bool,
    /// End the checks that the table keeps, and leave out that run's own
    #[arg(long)]
    drop_checks: bool,
    /// Only replace that run's files, with new ones that have the very same rows
    #[arg(long, conflicts_with_all = ["skip_gaps", "allow_shrink", "per_bundle", "evolve_schema", "null_if_missing", "drop_checks"])]
    repair: bool,
    #[command(flatten)]
    start: StartArgs,
}

#[derive(clap::Args)]
struct StartArgs {
    /// The new run's ID. With the same arguments, a known ID attaches to that run
    #[arg(long)]
    id: Option<RunId>,
    /// Print the run's ID once it is accepted, and don't wait for its end
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    follow: FollowArgs,
}

pub fn parse_param(text: &str) -> Result<(String, String), Problem> {
    let (name, value) = text.split_once('=').ok_or_else(|| Problem::invalid("it has no `=`"))?;
    Ok((name.strip_prefix('$').unwrap_or(name).to_owned(), value.to_owned()))
}

pub fn distinct_params(given: Vec<(String, String)>) -> Result<BTreeMap<String, String>, Problem> {
    let mut params = BTreeMap::new();
    for (name, value) in given {
        if params.insert(name.clone(), value).is_some() {
            return Err(Problem::invalid(format!("`--param` gives `{name}` twice")));
        }
    }
    Ok(params)
}

pub async fn run(global: &Global, args: RunArgs) -> anyhow::Result<()> {
    let namespace = args.namespace.as_deref();
    let into = TableName::within(namespace.unwrap_or(TableName::DEFAULT_NAMESPACE), &args.into)?;
    let mut function = read_function(&args.file, &args.table.abi)?;
    if let Some(earlier) = &args.abis_of {
        let mut abis = global.client()?.function(earlier).await?.function.abis;
        abis.append(&mut function.abis);
        function.abis = abis;
    }
    let run = FunctionRun {
        evolve_schema: args.evolve_schema,
        allow_shrink: args.allow_shrink,
        allow_other_chain: args.allow_other_chain,
        rewrite: args.rewrite,
        priority: args.priority,
        drop_checks: args.drop_checks,
        diff: args.diff,
        ..args.table.into_run(function, into, namespace)?
    };
    if args.dry_run {
        let client = global.client()?;
        let dry_run = super::waiting::on_submit(&client, client.dry_run(&run)).await?;
        return global.show(&dry_run, describe_dry_run);
    }
    let id = new_id(&format!("{}{}", if run.diff { "diff-" } else { "" }, run.into.name()));
    start(global, id, Submit::Function(run), args.start).await
}

pub async fn redo(global: &Global, args: RedoArgs) -> anyhow::Result<()> {
    let client = global.client()?;
    let (same_table, same_blocks) = (args.into.is_none(), args.blocks.is_empty());
    let spare_newer = args.spare_newer || same_blocks;
    let into = match args.into {
        Some(table) => table,
        None => client.target(&args.run).await?,
    };
    if args.repair {
        let id = new_id(&format!("repair-{}", into.name()));
        let repair = Repair { run: args.run, table: into, blocks: args.blocks };
        return start(global, id, Submit::Repair(repair), args.start).await;
    }
    let mut earlier = client.function(&args.run).await?;
    if args.drop_checks {
        (earlier.unique, earlier.check) = Default::default();
    }
    let run = FunctionRun {
        into,
        redo: Some(Redo { run: args.run, same_table, spare_newer, same_blocks }),
        blocks: if same_blocks { earlier.blocks } else { args.blocks },
        skip_gaps: args.skip_gaps,
        per_bundle: args.per_bundle || earlier.per_bundle,
        evolve_schema: args.evolve_schema,
        allow_shrink: args.allow_shrink,
        allow_other_chain: args.allow_other_chain,
        // It is how a damaged file is repaired, and the store may not show the damage.
        rewrite: true,
        null_if_missing: args.null_if_missing,
        drop_checks: args.drop_checks,
        ..earlier
    };
    start(global, new_id(run.into.name()), Submit::Function(run), args.start).await
}

pub async fn restore(global: &Global, args: RestoreArgs) -> anyhow::Result<()> {
    let RestoreArgs { name, stage, to, start: how } = args;
    if let Some(stage) = stage {
        let request = SwitchRequest { stage, to: StageState::Staged, allow_shrink: false };
        return super::stages::switch(global, request, &how.follow).await;
    }
    let table = name.expect("it is required without a stage");
    let Some(to) = to else { return super::tables::restore(global, &table).await };
    let id = new_id(&format!("restore-{}", table.name()));
    start(global, id, Submit::Restore { table, to }, how).await
}

pub async fn rollback(global: &Global, args: RollbackArgs) -> anyhow::Result<()> {
    let id = new_id(&format!("undo-{}", args.run));
    start(global, id, Submit::Rollback(args.run), args.start).await
}

async fn start(
    global: &Global,
    default_id: RunId,
    submit: Submit,
    args: StartArgs,
) -> anyhow::Result<()> {
    let id = args.id.unwrap_or(default_id);
    let client = global.client()?;
    let ask = format!("rebundle status {id}");
    // A status of "no such run" settles nothing while the request may still be on its way.
    let settle = format!(
        "repeat this command with `--id {id}` to go on, or withdraw it with `rebundle cancel {id}`. \
         `{ask}` shows it once it is accepted. It cannot overwrite a run that you start now"
    );
    let failed = |error| match error {
        rebundle_client::Error::Unknown { .. } => {
            Exit::new(Code::Unknown, error.to_string(), &settle)
        }
        _ => Exit::asking(error, &ask),
    };
    let mut ctrl_c = signal(SignalKind::interrupt())?;
    let status = tokio::select! {
        status = super::waiting::on_submit(&client, client.submit(&id, &submit)) => status.map_err(failed)?,
        _ = ctrl_c.recv() => {
            let message = format!("Interrupted. Run {id} may or may not have been accepted.");
            return Err(Exit::new(Code::Interrupted, message, &settle).into());
        }
    };
    note(format_args!(
        "Run {id}: {} {} {}",
        counted(status.counts.total, "bundle"),
        if status.diff.is_some() { "to compare with" } else { "into" },
        status.table
    ));
    if let Some(why) = status.unproven.as_deref().filter(|_| !status.state.has_ended()) {
        note(describe_comparison(why));
    }
    status.advice.iter().for_each(note);
    let has_worked = status.state.has_ended() || status.counts.committed > 0;
    let failed = |error| Exit::after_acceptance(error, &id, &ask);
    if has_worked && let Some(undone) = client.undone(&id).await.map_err(failed)? {
        if !status.state.has_ended() && (undone.lost || undone.unfinished_undo.is_some()) {
            let hint = format!("`rebundle cancel {id}`, and submit it again under another `--id`");
            return Err(
                Exit::new(Code::Failed, format!("run {id}: {}", undone.reason), &hint).into()
            );
        }
        // The catalog lets go of a table once it has settled every bundle, which the run has yet to hear.
        if !status.state.has_ended() {
            tokio::select! {
                end = follow::follow(global, client, status, &args.follow) => end.map_err(failed)?,
                _ = ctrl_c.recv() => return Err(Exit::new(Code::Interrupted, "Interrupted.", &ask).into()),
            };
        }
        let message = format!("run {id} has ended already, and since then {}", undone.reason);
        let hint = "an ID is never run again; choose another `--id`, or leave it out";
        return Err(Exit::new(Code::Failed, message, hint).into());
    }
    if status.state.has_ended() {
        note("It has ended already, and is not run again. For a new run, choose another `--id`");
    }
    if args.detach {
        return global.show(&json!({ "run": id }), |_| id.to_string());
    }
    follow::to_the_end(global, client, status, &args.follow, ctrl_c).await
}

/// Such as `swaps-0105-k3f9xq`: what it is for, the day, and enough chance to be unique.
pub fn new_id(subject: &str) -> RunId {
    const UNMISTAKABLE: &[u8] = b"23456789abcdefghjkmnpqrstuvwxyz";
    let chance: String =
        UNMISTAKABLE.sample(&mut rand::rng(), 6).copied().map(char::from).collect();
    // A leading `-` would make the ID an option when typed back.
    let subject = subject.strip_prefix('-').map_or(subject.to_owned(), |rest| format!("_{rest}"));
    let id = format!("{subject:.64}-{}-{chance}", chrono::Local::now().format("%m%d"));
    id.parse().expect("the subject is a checked name")
}

pub fn sample_cell(value: &Option<String>) -> String {
    console::truncate_str(value.as_deref().unwrap_or("null"), SAMPLE_WIDTH, "…").into_owned()
}

fn describe_comparison(Unproven { cause, way_on }: &Unproven) -> String {
    format!("Every old row must be kept, since {cause}. Workers compare them first; {way_on}")
}

fn describe_dry_run(dry: &DryRun) -> String {
    let splitting = match dry.splitting {
        Splitting::Rows => "anywhere",
        Splitting::Blocks => "between blocks",
        Splitting::Never => "never: one slot does a whole bundle",
    };
    let reads = ("reads", format!("about {}", output::size(dry.bytes_to_read)));
    let mut facts = match dry.bundles.len() {
        0 => vec![("writes", "the whole table, which has no block column".to_owned()), reads],
        bundles => vec![
            ("bundles", output::number(bundles)),
            ("blocks", list_ranges(dry.bundles.ranges())),
            reads,
            ("splits", splitting.to_owned()),
        ],
    };
    if !dry.read_whole.is_empty() {
        let names: Vec<_> = dry.read_whole.iter().map(ToString::to_string).collect();
        facts.push(("reads whole", names.join(", ")));
    }
    if !dry.skipped_gaps.is_empty() {
        facts.push(("skips", list_ranges(dry.skipped_gaps.ranges())));
    }
    if let Some(why) = &dry.unproven {
        facts.push(("compares", describe_comparison(why)));
    }
    let columns = dry.columns.iter().map(|column| [column.name.clone(), column.ty.to_string()]);
    let sample = output::table(
        dry.columns.iter().map(|column| &column.name),
        dry.sample.iter().map(|row| row.iter().map(sample_cell)),
    );
    [
        output::fields(facts),
        output::printable(dry.plan.trim_end()),
        output::table(["COLUMN", "TYPE"], columns),
        if dry.sample.is_empty() { "The sample gave no rows.".to_owned() } else { sample },
    ]
    .join("\n\n")
}
