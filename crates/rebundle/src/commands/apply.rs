//! `apply`, and how an apply is shown. It is followed and cancelled as a refresh is.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use itertools::Itertools;
use rebundle_client::Client;
use rebundle_model::api::apply::{
    ApplyRequest, ApplyStatus, DryApply, DryModel, Fault, ModelState, ModelStatus,
};
use rebundle_model::api::runs::RunState;
use rebundle_model::api::tables::Import;
use rebundle_model::api::undo::MAX_FATES;
use rebundle_model::plan::Dialect;
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, RunId, StageName, TableName};
use rebundle_tables::Seed;
use tokio::signal::unix::{SignalKind, signal};

use super::files::Bar;
use super::follow::FollowArgs;
use super::submit::{distinct_params, new_id, parse_param};
use super::{refresh, stages, waiting};
use crate::exit::{Code, Exit};
use crate::global::Global;
use crate::output::{self, counted, note, number};
use crate::project::{self, Project, origin};
use crate::text_file::dialect;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle apply models --dry-run
  rebundle apply models --select dex.trades
  rebundle apply models --stage pr_12 --diff
  rebundle apply models --namespace base --param factory=0x33128a8f")]
pub struct ApplyArgs {
    /// A folder in which `dex/trades.sql` or `dex/trades.py` makes `dex.trades`, or the `manifest.json`
    /// of `dbt compile --full-refresh`
    path: PathBuf,
    /// Only this model, all below it, and the inputs of all those; repeat for several
    #[arg(long, value_name = "TABLE")]
    select: Vec<String>,
    /// Build what would change as tables of this namespace, and leave production as it is
    #[arg(long, value_name = "NAME")]
    stage: Option<StageName>,
    /// Count the rows that each staged table adds to production's and removes
    #[arg(long, requires = "stage", conflicts_with = "dry_run")]
    diff: bool,
    /// The value of `$NAME` in every model that uses it; repeat for several
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_param)]
    param: Vec<(String, String)>,
    /// The namespace of the files at the top, and of every table that is named without one
    #[arg(long, value_name = "NAMESPACE", value_parser = TableName::checked_namespace)]
    namespace: Option<Arc<str>>,
    /// Whose rules the SQL follows, in the files that name no dialect: default or trino
    #[arg(long, value_name = "NAME", value_parser = dialect)]
    dialect: Option<Dialect>,
    /// Let a table lose nine tenths of its rows, rows while a source lags, or blocks of a total
    #[arg(long)]
    allow_shrink: bool,
    /// Check the project, and show what has changed and what might be computed. Nothing is written
    #[arg(long, conflicts_with_all = ["id", "detach"])]
    dry_run: bool,
    /// The apply's ID. With the same files and arguments, a known ID attaches to that apply
    #[arg(long)]
    id: Option<RunId>,
    /// Print the ID once the apply is accepted, and don't wait for its end
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    follow: FollowArgs,
}

pub async fn apply(global: &Global, args: ApplyArgs) -> anyhow::Result<()> {
    let mut changed_seeds = Vec::new();
    match apply_with_seeds(global, args, &mut changed_seeds).await {
        Err(error) if !changed_seeds.is_empty() => {
            let names = changed_seeds.iter().map(|it| format!("`{it}`")).join(", ");
            let change = format!("the seeds {names} were imported, and no model was run");
            Err(Exit::from(&error).after(&change).into())
        }
        outcome => outcome,
    }
}

async fn apply_with_seeds(
    global: &Global,
    args: ApplyArgs,
    changed_seeds: &mut Vec<TableName>,
) -> anyhow::Result<()> {
    let namespace = args.namespace.as_deref();
    let table =
        |name: &String| TableName::within(namespace.unwrap_or(TableName::DEFAULT_NAMESPACE), name);
    let Project { request, seeds } = project::read(&args.path, namespace, args.dialect)?;
    let request = ApplyRequest {
        origin: args.stage.as_ref().map(|_| request.origin.unwrap_or_else(|| origin(&args.path))),
        select: args.select.iter().map(table).collect::<Result<_, _>>()?,
        namespace: namespace.map(Into::into),
        params: distinct_params(args.param)?,
        allow_shrink: args.allow_shrink,
        stage: args.stage,
        diff: args.diff,
        ..request
    };
    let located = |error| with_paths(error, &args.path, &request);
    let client = global.client()?;
    if args.dry_run || request.stage.is_some() {
        seeds
            .iter()
            .for_each(|it| note(format_args!("The seed {} is read as production has it", it.0)));
    } else if !request.faults.iter().any(|it| is_sure_to_refuse(it, &request.select)) {
        import_seeds(&client, seeds, changed_seeds).await?;
    }
    if args.dry_run {
        let found =
            waiting::on_submit(&client, client.dry_apply(&request)).await.map_err(located)?;
        return global.show(&found, describe_dry_run);
    }
    let id = args.id.unwrap_or_else(|| new_id("apply"));
    let mut ctrl_c = signal(SignalKind::interrupt())?;
    let settle = format!(
        "repeat this command with `--id {id}` to go on, or stop it with `rebundle cancel {id}`"
    );
    let failed = |error| match error {
        rebundle_client::Error::Unknown { .. } => {
            Exit::new(Code::Unknown, error.to_string(), &settle)
        }
        _ => Exit::asking(error, &format!("rebundle status {id}")),
    };
    let status = tokio::select! {
        status = waiting::on_submit(&client, client.apply(&id, &request)) => status.map_err(located).map_err(failed)?,
        _ = ctrl_c.recv() => {
            let message = format!("Interrupted. Apply {id} may or may not have been accepted.");
            return Err(Exit::new(Code::Interrupted, message, &settle).into());
        }
    };
    note(format_args!("Apply {id}: {}", counted(status.tables.len() as u64, "model")));
    let failed = |error| Exit::after_acceptance(error, &id, &format!("rebundle wait {id}"));
    if status.state == RunState::Done
        && let Some(undone) = first_undone(&client, &status).await.map_err(failed)?
    {
        let message = format!("apply {id} has ended already, and since then {undone}");
        let hint = "an ID is never run again; choose another `--id`, or leave it out";
        return Err(Exit::new(Code::Failed, message, hint).into());
    }
    if args.detach {
        return global.show(&status, |_| id.to_string());
    }
    let status = client.refresh_status(&id, 0).await.map_err(failed)?;
    refresh::to_the_end(global, client, status, &args.follow, ctrl_c).await
}

/// The cluster knows a model's file only within its `folder`, but a command that a refusal offers must work anywhere.
fn with_paths(
    mut error: rebundle_client::Error,
    folder: &Path,
    request: &ApplyRequest,
) -> rebundle_client::Error {
    let command = |file: &str| format!("`rebundle run {file} --into ");
    if let rebundle_client::Error::Refused(Problem { message, .. }) = &mut error
        && folder.is_dir()
        && let Ok(folder) = std::path::absolute(folder)
    {
        for model in &request.models {
            if let Ok(path) = shlex::try_quote(&folder.join(&model.file).to_string_lossy()) {
                *message = message.replace(&command(&model.file), &command(&path));
            }
        }
    }
    error
}

/// Says how one of its runs was undone, or else what has become of the rest of its work.
async fn first_undone(
    client: &Client,
    status: &ApplyStatus,
) -> rebundle_client::Result<Option<String>> {
    let runs = Vec::from_iter(status.tables.iter().flat_map(|it| it.runs.clone()));
    for runs in runs.chunks(MAX_FATES) {
        for (run, fate) in client.fates(runs).await? {
            if let Some(undone) = fate.undone {
                return Ok(Some(format!("its run `{run}` was undone: {}", undone.reason)));
            }
        }
    }
    Ok(status.undone.clone())
}

/// A fault outside the selection refuses nothing, and only the cluster knows all that is in it.
fn is_sure_to_refuse(fault: &Fault, select: &[TableName]) -> bool {
    select.is_empty() || fault.table.as_ref().is_some_and(|it| select.contains(it))
}

/// They come first, since the models are checked against their columns. An unchanged one puts no table behind.
async fn import_seeds(
    client: &Client,
    seeds: Vec<(TableName, Seed)>,
    changed: &mut Vec<TableName>,
) -> anyhow::Result<()> {
    for (table, seed) in seeds {
        let (client, bar) = (client.clone().with_live_store().await?, Bar::new());
        let contents = async || {
            let Import { columns, listing, .. } =
                client.table_files(&table).await.ok()?.try_into().ok()?;
            Some((columns, Vec::from_iter(listing.files.iter().map(SourceFile::id))))
        };
        let before = contents().await;
        let import = waiting::on_workers(
            &client,
            rebundle_tables::import(&client, &table, &seed.options, &bar),
        );
        import.await.with_context(|| format!("cannot import the seed `{table}`"))?;
        if before.is_none() || before != contents().await {
            changed.push(table);
        }
    }
    Ok(())
}

pub fn show(global: &Global, status: &ApplyStatus) -> anyhow::Result<()> {
    global.show(status, |status| {
        let facts = [
            ("apply", status.run.to_string()),
            ("state", status.state.to_string()),
            ("user", status.user.to_string()),
            ("submitted", output::local_time(status.submitted_at)),
        ];
        let failure = conclusion(status).filter(|_| status.state == RunState::Failed);
        let failure = failure.map(|it| output::printable(&it.message));
        let sections = [output::fields(facts), describe(status)];
        Vec::from_iter(sections.into_iter().chain(failure)).join("\n\n")
    })
}

/// For one that has ended. Anything but `done` is an error.
pub fn report(global: &Global, status: &ApplyStatus) -> anyhow::Result<()> {
    if let Some(switch) = &status.switch {
        return stages::report(global, status, switch);
    }
    global.show(status, describe)?;
    if let Some(failure) = conclusion(status) {
        return Err(failure.into());
    }
    let bundles =
        status.tables.iter().map(|it| it.bundles).chain(status.others.iter().map(|it| it.bundles));
    let took =
        output::duration(status.ended_at.unwrap_or(status.submitted_at) - status.submitted_at);
    note(format_args!("Done in {took}: {} computed", counted(bundles.sum(), "bundle")));
    Ok(())
}

fn describe(ApplyStatus { tables, others, .. }: &ApplyStatus) -> String {
    let heading = [
        "TABLE",
        "CHANGE",
        "STATE",
        "BUNDLES",
        "STAGED AS",
        "ADDED",
        "REMOVED",
        "BUNDLES CHANGED",
        "COLUMNS",
    ];
    let width =
        match tables.iter().map(|it| (it.comparison.is_some(), it.staged_as.is_some())).max() {
            Some((true, _)) => heading.len(),
            Some((_, true)) => 5,
            _ => 4,
        };
    let models = tables.iter().map(
        |ModelStatus { table, change, state, bundles, staged_as, comparison, .. }| {
            let mut row =
                vec![table.to_string(), change.to_string(), state.to_string(), number(*bundles)];
            row.extend(staged_as.as_ref().map(ToString::to_string));
            if let Some(it) = comparison {
                row.extend([it.added, it.removed, it.bundles_changed].map(number));
                let added = it.columns_added.iter().map(|it| format!("+{it}"));
                let columns = Vec::from_iter(
                    it.columns_removed.iter().map(|it| format!("-{it}")).chain(added),
                );
                row.extend((!columns.is_empty()).then(|| columns.join(" ")));
            }
            row.resize(width, "-".into());
            row
        },
    );
    let others = others.iter().map(|it| {
        vec![it.table.to_string(), "no file".into(), it.state.to_string(), number(it.bundles)]
    });
    output::table(&heading[..width], others.chain(models))
}

fn describe_dry_run(DryApply { tables }: &DryApply) -> String {
    let row = |it: &DryModel| {
        [
            it.table.to_string(),
            it.change.to_string(),
            number(it.bundles),
            output::or_dash(it.bytes_to_read.map(output::size)),
            output::or_dash(it.slot_ms.map(|it| output::duration(Duration::from_millis(it)))),
        ]
    };
    output::table(["TABLE", "CHANGE", "BUNDLES", "READS", "SLOT TIME"], tables.iter().map(row))
}

/// None if it is done. Each cause has its own way on, so those are part of the message.
fn conclusion(ApplyStatus { run, state, error, tables, others, .. }: &ApplyStatus) -> Option<Exit> {
    let line = |name: String, cause: &Problem| {
        let way_on = cause.hint.as_ref().map(|it| format!("\n    {it}")).unwrap_or_default();
        format!("\n  {name}: {cause}{way_on}")
    };
    let others =
        others.iter().filter_map(|it| Some(line(it.table.to_string(), it.blocked_by.as_ref()?)));
    let failed = tables.iter().filter(|it| it.state == ModelState::Failed);
    let failed = failed.filter_map(|it| Some(line(it.file.clone(), it.error.as_ref()?)));
    let message = match (state, error) {
        (RunState::Cancelled, _) => format!("apply {run} was cancelled"),
        (RunState::Failed, Some(error)) => format!("apply {run} failed: {error}"),
        (RunState::Failed, None) => {
            format!("apply {run} failed:{}", String::from_iter(others.chain(failed)))
        }
        (RunState::Queued | RunState::Running | RunState::Done, _) => return None,
    };
    Some(Exit::new(
        Code::Failed,
        message,
        "what it committed stays, and applying again does what is left",
    ))
}
