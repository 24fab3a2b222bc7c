//! `stale` and `refresh`, and what `status`, `wait` and `cancel` do with a refresh's ID.

use std::time::{Duration, Instant};

use rebundle_client::{Client, Error};
use rebundle_model::api::refresh::{
    RefreshRequest, RefreshStatus, Refreshed, StaleRange, TableRefresh, TableState, WaitQuery,
};
use rebundle_model::api::runs::{ListQuery, RunState, RunStatus};
use rebundle_model::{ProblemKind, RunId, TableName, list_ranges};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::timeout;

use super::apply;
use super::follow::{FollowArgs, PATIENCE, Progress, RECONNECT_PAUSE};
use super::submit::new_id;
use crate::exit::{Code, Exit};
use crate::global::Global;
use crate::output::{self, counted, note, number};

/// Between the tries of a run's own refresh, while that is refused for load.
const CATCH_UP_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle import logs ./today --append && rebundle refresh logs --downstream
  rebundle refresh volume --dry-run
  rebundle refresh swaps --using fix-swaps")]
pub struct RefreshArgs {
    /// The tables to bring up to date. Those that they are made from are covered too
    #[arg(required = true, value_name = "TABLE")]
    tables: Vec<TableName>,
    /// Also cover the tables that are made from these, and that you may write
    #[arg(long)]
    downstream: bool,
    /// Where a table's function for new blocks is unknown, run this run's there, and keep to it
    #[arg(long, value_name = "RUN")]
    using: Option<RunId>,
    /// Let a table lose nine tenths of its rows, rows while a source lags, or blocks of a total
    #[arg(long)]
    allow_shrink: bool,
    /// Show how many bundles of each table might be computed. Nothing is written
    #[arg(long, conflicts_with_all = ["id", "detach"])]
    dry_run: bool,
    /// The refresh's ID. With the same arguments, a known ID attaches to that refresh
    #[arg(long)]
    id: Option<RunId>,
    /// Print the ID once the refresh is accepted, and don't wait for its end
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    follow: FollowArgs,
}

pub async fn stale(global: &Global, table: &TableName) -> anyhow::Result<()> {
    let client = global.client()?;
    // Without the scheduler, unfinished runs count as stopped.
    let hasty = client.clone().with_patience(PATIENCE);
    let runs = timeout(PATIENCE.takeover, hasty.page_of_runs(ListQuery::default())).await;
    let at_work = runs.into_iter().flatten().flatten().filter(|it| !it.state.has_ended());
    let ranges = client.stale(table, &Vec::from_iter(at_work.map(|it| it.run))).await?;
    if ranges.is_empty() && !global.json {
        note(format_args!("Nothing in {table} is stale"));
        return Ok(());
    }
    let row =
        |StaleRange { start, end, cause }: &StaleRange| [format!("{start}:{end}"), cause.clone()];
    global.show(&ranges, |ranges| output::table(["BLOCKS", "CAUSE"], ranges.iter().map(row)))
}

pub async fn refresh(global: &Global, args: RefreshArgs) -> anyhow::Result<()> {
    let RefreshArgs { tables, downstream, using, allow_shrink, .. } = args;
    let id = args.id.unwrap_or_else(|| new_id(&format!("refresh-{}", tables[0].name())));
    let request = RefreshRequest { tables, downstream, using, allow_shrink, catch_up: false };
    let client = global.client()?;
    if args.dry_run {
        let found = client.dry_refresh(&request).await?;
        global.show(&found, describe)?;
        return Ok(blocked("the refresh would fail", &found).map_or(Ok(()), Err)?);
    }
    let mut ctrl_c = signal(SignalKind::interrupt())?;
    let ask = format!("rebundle cancel {id}");
    let status = tokio::select! {
        status = client.refresh(&id, &request) => status.map_err(|it| Exit::asking(it, &ask))?,
        _ = ctrl_c.recv() => {
            let message = format!("Interrupted. Refresh {id} may or may not have been accepted.");
            return Err(Exit::new(Code::Interrupted, message, format!("`{ask}` withdraws or stops it")).into());
        }
    };
    note(format_args!("Refresh {id}"));
    if status.state.has_ended() {
        note("It has ended already, and is not run again. For a new one, leave out `--id`");
    }
    if args.detach {
        return global.show(&status, |_| id.to_string());
    }
    report(global, client, status, (&args.follow, true), ctrl_c).await
}

/// Gives the function of a run that is `done` to the bundles that refreshes have made beside it.
pub async fn catch_up(
    global: &Global,
    mut client: Client,
    done: &RunStatus,
    args: &FollowArgs,
) -> Result<(), Exit> {
    let RunStatus { run, table, .. } = done;
    note("Giving its function to the blocks that have come since its submit");
    let (tables, id) = (vec![table.clone()], new_id(&format!("refresh-{}", table.name())));
    // The run has been judged on nearly the same rows.
    let request =
        RefreshRequest { tables, allow_shrink: true, catch_up: true, ..Default::default() };
    let ask = format!("rebundle wait {run}");
    let lacking = |cause: String| {
        let message = format!(
            "run {run} is done, but the newest blocks of `{table}` lack its function: {cause}"
        );
        Exit::new(Code::Failed, message, format!("mend that, and `rebundle refresh {table}`"))
    };
    let began = Instant::now();
    let status = loop {
        match client.refresh(&id, &request).await {
            Err(Error::Refused(busy))
                if Exit::from(&busy).code == Code::Overloaded
                    && began.elapsed() < args.give_up_after =>
            {
                tokio::time::sleep(CATCH_UP_PAUSE).await;
            }
            Err(Error::Refused(problem)) => return Err(lacking(problem.message)),
            status => break status.map_err(|it| Exit::asking(it, &ask))?,
        }
    };
    let status = follow(global, &mut client, status, (args, false)).await;
    let status = status.map_err(|it| Exit::after_acceptance(it, run, &ask))?;
    let mut causes = status.progress.tables.iter().filter_map(|it| it.blocked_by.as_ref());
    // Anybody may wait for a run, and the refresh that made those bundles sees to them too.
    let is_a_watcher = causes.any(|it| it.kind == ProblemKind::Forbidden);
    conclusion(&status).filter(|_| !is_a_watcher).map_or(Ok(()), |it| Err(lacking(it.message)))
}

/// The refresh with this ID, if the `answer` about it was that no run has it.
pub async fn instead<T>(
    client: &Client,
    id: &RunId,
    answer: &Result<T, Error>,
) -> Result<Option<RefreshStatus>, Error> {
    let is_unknown =
        |it: &Error| matches!(it, Error::Refused(it) if it.kind == ProblemKind::NotFound);
    // A refused submit has left a reservation, whose withdrawal meets the refresh.
    let is_taken = matches!(answer, Err(Error::Refused(it)) if it.kind == ProblemKind::Conflict);
    if !is_taken && !answer.as_ref().is_err_and(is_unknown) {
        return Ok(None);
    }
    match client.refresh_status(id, 0).await {
        Err(error) if is_unknown(&error) => Ok(None),
        status => status.map(Some),
    }
}

pub async fn show(global: &Global, client: &Client, status: &RefreshStatus) -> anyhow::Result<()> {
    if status.is_apply {
        return apply::show(global, &client.apply_status(&status.run, 0).await?);
    }
    global.show(status, |status| {
        let facts = [
            ("refresh", status.run.to_string()),
            ("state", status.state.to_string()),
            ("user", status.user.to_string()),
            ("submitted", output::local_time(status.submitted_at)),
        ];
        let failure = conclusion(status).filter(|_| status.state == RunState::Failed);
        let failure = failure.map(|it| output::printable(&it.message));
        let sections = [output::fields(facts), describe(&status.progress)];
        Vec::from_iter(sections.into_iter().chain(failure)).join("\n\n")
    })
}

pub async fn cancel(global: &Global, client: &Client, id: &RunId) -> anyhow::Result<()> {
    let status = (client.cancel_refresh(id).await)
        .map_err(|error| Exit::asking(error, &format!("rebundle cancel {id}")))?;
    let [subject, _] = nouns(&status);
    let text = match status.state.has_ended() {
        true => format!("{subject} {id} is {}", status.state),
        false => {
            format!("{subject} {id} starts no more work, and ends once its commits are settled")
        }
    };
    let failed = |error| Exit::after_acceptance(error, id, &format!("rebundle status {id}"));
    match status.is_apply {
        true => global.show(&client.apply_status(id, 0).await.map_err(failed)?, |_| text),
        false => global.show(&status, |_| text),
    }
}

/// At the start of a sentence, and within one.
fn nouns(status: &RefreshStatus) -> [&'static str; 2] {
    if status.is_apply { ["Apply", "apply"] } else { ["Refresh", "refresh"] }
}

/// Reports the refresh's end. Anything but `done` is an error.
pub async fn to_the_end(
    global: &Global,
    client: Client,
    status: RefreshStatus,
    args: &FollowArgs,
    ctrl_c: Signal,
) -> anyhow::Result<()> {
    report(global, client, status, (args, false), ctrl_c).await
}

/// Likewise, or how far it has got once it [is extended](RefreshStatus::is_extended), if that is enough.
async fn report(
    global: &Global,
    mut client: Client,
    status: RefreshStatus,
    args: (&FollowArgs, bool),
    mut ctrl_c: Signal,
) -> anyhow::Result<()> {
    let (id, [subject, noun]) = (status.run.clone(), nouns(&status));
    let hint = format!("`rebundle wait {id}` follows it, and `rebundle cancel {id}` stops it");
    let status = tokio::select! {
        status = follow(global, &mut client, status, args) => status.map_err(|error| {
            Exit::new(Code::Unknown, format!("cannot follow {noun} {id}, which goes on: {error}"), hint)
        })?,
        _ = ctrl_c.recv() => {
            let message = format!("Detached. {subject} {id} goes on.");
            return Err(Exit::new(Code::Interrupted, message, hint).into());
        }
    };
    if status.is_apply {
        let failed = |error| Exit::after_acceptance(error, &id, &format!("rebundle wait {id}"));
        return apply::report(global, &client.apply_status(&id, 0).await.map_err(failed)?);
    }
    global.show(&status, |status| describe(&status.progress))?;
    if let Some(failure) = conclusion(&status) {
        return Err(failure.into());
    }
    let bundles = counted(status.progress.tables.iter().map(|it| it.bundles).sum(), "bundle");
    let Some(took) = status.ended_at.map(|it| it - status.submitted_at) else {
        note(format_args!(
            "The new blocks are in: {bundles} computed. The refresh does the rest once those runs have ended, \
             and `rebundle wait {id}` follows it"
        ));
        return Ok(());
    };
    note(format_args!("Done in {}: {bundles} computed", output::duration(took)));
    Ok(())
}

async fn follow(
    global: &Global,
    client: &mut Client,
    mut status: RefreshStatus,
    (args, until_extended): (&FollowArgs, bool),
) -> Result<RefreshStatus, Error> {
    let (mut progress, mut heard) = (Progress::new(0), Instant::now());
    let is_enough = |it: &RefreshStatus| it.state.has_ended() || until_extended && it.is_extended();
    while !is_enough(&status) {
        let query = WaitQuery { wait_ms: progress.refresh_ms(), until_extended };
        let hasty = client.clone().with_patience(PATIENCE);
        let trouble = match hasty.refresh_status_once(&status.run, query).await {
            Ok(latest) => {
                (status, heard) = (latest, Instant::now());
                None
            }
            Err(error) => super::follow::ride_out(global, client, error, heard, args)?,
        };
        let tables = &status.progress.tables;
        let running = tables.iter().filter(|it| it.state == TableState::Running);
        let running = running.map(|it| format!("{} ({})", it.table, counted(it.bundles, "bundle")));
        let news = match (&trouble, Vec::from_iter(running)) {
            (Some(error), _) => format!("still trying; {error}"),
            (None, running) if running.is_empty() => {
                let waiting = tables.iter().filter(|it| it.state == TableState::Waiting);
                let mut causes = waiting.filter_map(|it| Some((&it.table, it.waits_for.as_ref()?)));
                let cause = causes.next().map(|(table, why)| format!("tables; {table}: {why}"));
                cause.unwrap_or_else(|| "tables, waiting for other runs".into())
            }
            (None, running) => format!("tables, making {}", running.join(", ")),
        };
        if !is_enough(&status) {
            let settled = [TableState::Fresh, TableState::Extended, TableState::Blocked];
            progress.set_total(tables.len() as u64);
            progress
                .show(tables.iter().filter(|it| settled.contains(&it.state)).count() as u64, news);
        }
        if trouble.is_some() {
            tokio::time::sleep(RECONNECT_PAUSE).await;
        }
    }
    Ok(status)
}

fn describe(Refreshed { tables, left_out }: &Refreshed) -> String {
    let row = |it: &TableRefresh| {
        let later = (!it.later.is_empty()).then(|| list_ranges(it.later.ranges()));
        let (table, state) = (it.table.to_string(), it.state.to_string());
        [
            table,
            state,
            number(it.bundles),
            number(it.unchanged),
            number(it.spared),
            output::or_dash(later),
        ]
    };
    let heading = ["TABLE", "STATE", "BUNDLES", "UNCHANGED", "SPARED", "NOT IN ALL SOURCES YET"];
    let mut text = match tables.is_empty() {
        true => {
            "No table is covered. `--downstream` adds those that are made from a source.".into()
        }
        false => output::table(heading, tables.iter().map(row)),
    };
    let waits =
        tables.iter().filter_map(|it| Some(format!("\n{}: {}", it.table, it.waits_for.as_ref()?)));
    let waits = String::from_iter(waits);
    if !waits.is_empty() {
        text += &format!("\n{waits}");
    }
    if !left_out.is_empty() {
        let names = Vec::from_iter(left_out.iter().map(ToString::to_string)).join(", ");
        text += &format!("\n\nLeft out, since you may not write them: {names}");
    }
    text
}

/// None if it is done.
fn conclusion(RefreshStatus { run, state, error, progress, .. }: &RefreshStatus) -> Option<Exit> {
    let hint = "what it committed stays, and the next refresh finishes its work";
    match (state, error) {
        (RunState::Cancelled, _) => {
            Some(Exit::new(Code::Failed, format!("refresh {run} was cancelled"), hint))
        }
        (_, Some(error)) => {
            Some(Exit::new(Code::Failed, format!("refresh {run} failed: {error}"), hint))
        }
        (_, None) => blocked(&format!("refresh {run} failed"), progress),
    }
}

/// Each cause has its own way on, so those are part of the message.
fn blocked(subject: &str, Refreshed { tables, .. }: &Refreshed) -> Option<Exit> {
    let causes = tables.iter().filter_map(|TableRefresh { table, blocked_by, .. }| {
        let cause = blocked_by.as_ref()?;
        let way_on = cause.hint.as_ref().map(|it| format!("\n    {it}")).unwrap_or_default();
        Some(format!("\n  {table}: {cause}{way_on}"))
    });
    let causes = Vec::from_iter(causes);
    let count = counted(causes.len() as u64, "blocked table");
    let message = format!("{subject}, with {count}:{}", causes.concat());
    let hint = "that stops no other table; mend those, and refresh again";
    (!causes.is_empty()).then(|| Exit::new(Code::Failed, message, hint))
}
