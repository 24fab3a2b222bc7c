//! The commands that look at a run or steer it.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rebundle_client::{Client, Patience};
use rebundle_model::api::runs::{
    BundleStatus, Cancelled, Counts, ListQuery, RunState, RunStatus, StatusQuery,
};
use rebundle_model::api::undo::{MAX_FATES, Undone};
use rebundle_model::{JobId, RunId};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use super::follow::{self, FollowArgs, describe_counts, describe_errors, describe_progress};
use super::{advice, refresh};
use crate::commands::shared_work;
use crate::exit::Exit;
use crate::global::Global;
use crate::output::{self, note, number, or_dash, print, print_json, printable};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle status fix-swaps
  rebundle status fix-swaps --bundles | grep unresolved
  rebundle status fix-swaps --json | jq .counts")]
pub struct StatusArgs {
    /// The run's ID
    run: RunId,
    /// List every bundle, with its job and the newer run that has replaced it, if any
    #[arg(long)]
    bundles: bool,
}

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  rebundle wait fix-swaps && rebundle publish swaps_v2 --as swaps"
)]
pub struct WaitArgs {
    /// The run's ID
    run: RunId,
    #[command(flatten)]
    follow: FollowArgs,
}

/// A run, with what only the catalog knows of it.
#[derive(Serialize)]
struct Shown {
    #[serde(flatten)]
    status: RunStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    undone: Option<Undone>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    undone_unknown: bool,
}

/// Runs can still be looked at while the catalog is down.
async fn with_fates(client: Client, runs: Vec<RunStatus>) -> Vec<Shown> {
    let client = client.with_patience(Patience { down: Duration::ZERO, takeover: Duration::ZERO });
    let ended = runs.iter().filter(|it| it.state.has_ended()).map(|it| it.run.clone());
    let (ended, mut fates) = (ended.collect::<Vec<_>>(), BTreeMap::new());
    for runs in ended.chunks(MAX_FATES) {
        let Ok(Ok(more)) = timeout(UNDONE_PATIENCE, client.fates(runs)).await else {
            note("warning: the catalog does not answer, so it is not known what was rolled back");
            break;
        };
        fates.extend(more);
    }
    let show = |status: RunStatus| {
        let fate = fates.remove(&status.run);
        let undone_unknown = fate.is_none() && status.state.has_ended();
        let undone = fate.and_then(|fate| fate.undone);
        Shown { status, undone, undone_unknown }
    };
    runs.into_iter().map(show).collect()
}

pub async fn status(global: &Global, args: StatusArgs) -> anyhow::Result<()> {
    let query = StatusQuery { bundles: args.bundles, wait_ms: 0 };
    let client = global.client()?;
    let failed = |error| Exit::asking(error, &format!("rebundle status {}", args.run));
    let status = client.status(&args.run, query).await;
    if let Some(it) = refresh::instead(&client, &args.run, &status).await.map_err(failed)? {
        return refresh::show(global, &client, &it).await;
    }
    let status = status.map_err(failed)?;
    let has_stopped = matches!(status.state, RunState::Failed | RunState::Cancelled);
    let mut steps = Vec::new();
    if has_stopped && !global.json {
        steps = advice::ask(&client, async |it| it.advice(&args.run).await)
            .await
            .unwrap_or_default()
            .steps;
    }
    let shown = with_fates(client, vec![status]).await;
    global.show(&shown[0], |it| describe(it) + &advice::describe("What to do", &steps))
}

const UNDONE_PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);

pub async fn wait(global: &Global, args: WaitArgs) -> anyhow::Result<()> {
    let client = global.client()?;
    let failed = |error| Exit::asking(error, &format!("rebundle wait {}", args.run));
    let status = client.status(&args.run, StatusQuery::default()).await;
    if let Some(it) = refresh::instead(&client, &args.run, &status).await.map_err(failed)? {
        let ctrl_c = signal(SignalKind::interrupt())?;
        return refresh::to_the_end(global, client, it, &args.follow, ctrl_c).await;
    }
    let status = status.map_err(failed)?;
    // A run that somebody has undone still exits as it ended.
    if status.state.has_ended()
        && let Ok(Ok(Some(undone))) = timeout(UNDONE_PATIENCE, client.undone(&args.run)).await
        && !undone.lost
    {
        note(format_args!("Since run {} ended, {}", args.run, undone.reason));
    }
    follow::to_the_end(global, client, status, &args.follow, signal(SignalKind::interrupt())?).await
}

pub async fn cancel(global: &Global, runs: &[RunId]) -> anyhow::Result<()> {
    let client = global.client()?;
    for (place, run) in runs.iter().enumerate() {
        let Err(error) = cancel_one(global, &client, run, runs).await else { continue };
        let [earlier, later] = [&runs[..place], &runs[place + 1..]].map(|it| it.iter().join(" "));
        let mut exit = Exit::from(&error);
        if !earlier.is_empty() {
            exit = exit.after(&format!("the cancel went only as far as {earlier}"));
        }
        if !later.is_empty() {
            exit.message += &format!("; `rebundle cancel {later}` stops those after it");
        }
        return Err(exit.into());
    }
    Ok(())
}

async fn cancel_one(
    global: &Global,
    client: &Client,
    run: &RunId,
    all: &[RunId],
) -> anyhow::Result<()> {
    // "No such run" would not tell whether its submit has been withdrawn.
    let failed = |error| Exit::asking(error, &format!("rebundle cancel {run}"));
    let cancelled = client.cancel(run).await;
    if refresh::instead(client, run, &cancelled).await.map_err(failed)?.is_some() {
        refresh::cancel(global, client, run).await?;
        return shared_work::name_those_left(client, run, all).await;
    }
    let cancelled = cancelled.map_err(failed)?;
    global.show(&cancelled, |cancelled| {
        let Cancelled::Run(status) = cancelled else {
            return format!("Run {run} had not been accepted, and its submit is withdrawn");
        };
        if status.state == RunState::Done && status.diff.is_some() {
            format!("Diff {run} is done already, and has changed nothing")
        } else if status.state == RunState::Done {
            format!("Run {run} is done already; `rebundle rollback {run}` undoes it")
        } else if status.state.has_ended() {
            format!("Run {run} is {}: {}", status.state, describe_counts(status))
        } else {
            format!("Run {run} starts no more work, and ends once its commits are settled")
        }
    })
}

pub async fn resume(global: &Global, run: &RunId) -> anyhow::Result<()> {
    let status = (global.client()?.resume(run).await)
        .map_err(|error| Exit::asking(error, &format!("rebundle status {run}")))?;
    global.show(&status, |status| {
        if status.state == RunState::Done {
            format!("Run {run} is done already; `rebundle redo {run}` runs its function again")
        } else {
            format!("Run {run} is resumed; `rebundle wait {run}` follows it")
        }
    })
}

pub async fn close(global: &Global, run: &RunId) -> anyhow::Result<()> {
    // The status does not show whether the catalog has let go, and a second close waits for that.
    let status = (global.client()?.close(run).await)
        .map_err(|error| Exit::asking(error, &format!("rebundle close {run}")))?;
    global.show(&status, |status| {
        format!("Run {run} is closed, and holds no table: {}", describe_counts(status))
    })
}

pub async fn list(global: &Global, all: bool) -> anyhow::Result<()> {
    let row = |Shown { status, undone, .. }: &Shown| {
        let Counts { total, committed, superseded, .. } = status.counts;
        let (table, rows) = match &status.diff {
            Some(diff) => (
                format!("diff of {}", status.table),
                format!("+{} -{}", number(diff.added), number(diff.removed)),
            ),
            None => (status.table.to_string(), number(status.rows)),
        };
        [
            status.run.to_string(),
            undone.as_ref().map_or(status.state.to_string(), |_| "undone".into()),
            table,
            status.user.to_string(),
            format!("{}/{}", number(committed + superseded), number(total)),
            rows,
            output::local_time(status.submitted_at),
        ]
    };
    let heading = ["RUN", "STATE", "TABLE", "USER", "BUNDLES", "ROWS", "SUBMITTED"];
    let (client, first) = (global.client()?, ListQuery::default());
    let runs = if all { client.runs().await? } else { client.page_of_runs(first).await? };
    let has_more = !all && first.next(&runs).is_some();
    let runs = with_fates(client.clone(), runs).await;
    global.show(&runs, |runs| output::table(heading, runs.iter().map(row)))?;
    if !global.json {
        shared_work::name_unfinished(&client).await?;
    }
    if has_more {
        note("Older runs that have ended are left out; `rebundle runs --all` lists them too");
    }
    Ok(())
}

pub async fn logs(global: &Global, run: &RunId) -> anyhow::Result<()> {
    let logs = global.client()?.logs(run).await?;
    if global.json {
        return print_json(&logs);
    }
    for entry in &logs.entries {
        for line in entry.text.lines() {
            print(format_args!("{}  {}", entry.job, printable(line)))?;
        }
    }
    if logs.entries.is_empty() {
        note(format_args!("Run {run} has printed nothing. `rebundle status {run}` shows errors"));
    }
    if logs.dropped_bytes > 0 {
        note(format_args!("{} more was printed, and not kept", output::size(logs.dropped_bytes)));
    }
    Ok(())
}

pub async fn job(global: &Global, job: &JobId) -> anyhow::Result<()> {
    let status = (global.client()?.job(job).await)
        .map_err(|error| Exit::asking(error, &format!("rebundle job {job}")))?;
    global.show(&status, |status| {
        let facts = [
            ("job", status.job.to_string()),
            ("state", status.state.to_string()),
            ("rows", number(status.rows)),
        ];
        let reason = status.reason.clone().map(|reason| ("reason", reason));
        let files = (status.files.iter())
            .map(|file| ("file", format!("{} ({})", file.key, output::size(file.bytes))));
        output::fields(facts.into_iter().chain(reason).chain(files))
    })
}

fn describe(Shown { status, undone, .. }: &Shown) -> String {
    let time = |ms| output::duration(Duration::from_millis(ms));
    let (work, is_diff) = (status.work, status.diff.is_some());
    let mut facts = vec![
        ("run", status.run.to_string()),
        ("state", status.state.to_string()),
        match is_diff {
            true => ("diff of", format!("{}, which it does not change", status.table)),
            false => ("table", status.table.to_string()),
        },
        ("user", status.user.to_string()),
        ("function", status.digest.clone()),
        ("submitted", output::local_time(status.submitted_at)),
        match status.ended_at {
            Some(ended_at) => ("took", output::duration(ended_at - status.submitted_at)),
            None => ("progress", describe_progress(status)),
        },
        ("bundles", format!("{}: {}", number(status.counts.total), describe_counts(status))),
    ];
    if !is_diff {
        facts.push(("rows", number(status.rows)));
        facts.push(("rows before", or_dash(status.rows_before.map(number))));
    }
    facts.extend([
        ("slot time", format!("{}, of which {} redone", time(work.slot_ms), time(work.redone_ms))),
        ("read", output::size(work.bytes_read)),
        ("written", output::size(work.bytes_written)),
    ]);
    if let Some(undone) = undone {
        facts.insert(2, ("undone", undone.reason.clone()));
    }
    if status.unchanged > 0 {
        facts.push(("unchanged", output::counted(status.unchanged, "bundle")));
    }
    if work.ever_unresolved > 0 {
        let bundles = output::counted(work.ever_unresolved, "bundle");
        let longest = time(work.longest_unresolved_ms);
        facts.push(("ever unresolved", format!("{bundles}, for at most {longest}")));
    }
    let mut sections = vec![output::fields(facts)];
    sections.extend(status.diff.as_ref().map(|it| super::diff::describe(status, it)));
    if !status.errors.is_empty() {
        sections.push(format!("Errors:{}", printable(&describe_errors(status))));
    }
    if let Some(bundles) = &status.bundles {
        let heading = ["FIRST BLOCK", "STATE", "JOB", "ATTEMPTS", "ROWS", "REPLACED BY"];
        sections.push(output::table(heading, bundles.iter().map(|it| bundle_row(status, it))));
    }
    sections.join("\n\n")
}

fn bundle_row(run: &RunStatus, bundle: &BundleStatus) -> [String; 6] {
    [
        bundle.first_block.to_string(),
        follow::name_of(run, bundle.state),
        bundle.job.to_string(),
        bundle.attempts.to_string(),
        or_dash(bundle.rows.map(number)),
        if bundle.replaced_by_unknown {
            "(unknown)".into()
        } else {
            or_dash(bundle.replaced_by.as_ref())
        },
    ]
}
