//! Follows a run to its end, across takeovers and restarts of the whole cluster.

use std::fmt::Write;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rebundle_client::{Client, Error, Patience};
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::BundleState::{Committed, Failed, Superseded};
use rebundle_model::api::runs::{
    BundleState, Counts, RunState, RunStatus, StageProgress, StatusQuery, WaitingFor,
};
use rebundle_model::api::undo::Undone;
use rebundle_model::job::{APPLIED_BY_A_TWIN, OF_AN_EARLIER_RELEASE};
use rebundle_model::{BundleSet, ProblemKind, list_ranges};
use tokio::signal::unix::Signal;

use crate::exit::{Code, Exit};
use crate::global::Global;
use crate::output::{self, counted, note, number, print_json};

const BAR_REFRESH_MS: u64 = 200;
/// Where stderr is a log, progress is a line this often.
const LINE_REFRESH_MS: u64 = 10_000;
/// Short, so that the bar says what is wrong and the connection file is read again. The loop goes on.
pub const PATIENCE: Patience =
    Patience { down: Duration::from_secs(1), takeover: Duration::from_secs(3) };
pub const RECONNECT_PAUSE: Duration = Duration::from_millis(200);
/// The most causes of failure that are printed. `status --json` has them all.
const CAUSES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct FollowArgs {
    /// Stop following, with exit code 4, once the cluster has not answered for this long
    #[arg(long, value_name = "TIME", default_value = "15m", value_parser = humantime::parse_duration)]
    pub give_up_after: Duration,
}

/// Reports the run's end. Anything but `done` is an error.
pub async fn to_the_end(
    global: &Global,
    client: Client,
    status: RunStatus,
    args: &FollowArgs,
    mut ctrl_c: Signal,
) -> anyhow::Result<()> {
    let run = status.run.clone();
    let (status, Fate { undone, was_overtaken }) = tokio::select! {
        status = follow(global, client.clone(), status, args) => {
            // The run was accepted, so no refusal means that nothing has changed.
            status.map_err(|error| match error {
                Error::Refused(problem) => {
                    let message = format!("cannot follow run {run}, which goes on: {}", problem.message);
                    Exit::new(Code::Unknown, message, format!("`rebundle wait {run}` follows it again"))
                }
                error => Exit::asking(error, &format!("rebundle wait {run}")),
            })?
        }
        _ = ctrl_c.recv() => {
            let hint = format!("`rebundle wait {run}` follows it, and `rebundle cancel {run}` stops it");
            return Err(Exit::new(Code::Interrupted, format!("Detached. Run {run} goes on."), hint).into());
        }
    };
    if global.json {
        print_json(&status)?;
    } else if let (Some(diff), RunState::Done) = (&status.diff, status.state) {
        output::print(super::diff::describe(&status, diff))?;
    }
    if let Some(Undone { reason, lost: true, .. }) = undone {
        let message = format!("run {run} is not done: {reason}");
        return Err(Exit::new(Code::Failed, message, "submit it again under another `--id`").into());
    }
    if was_overtaken {
        tokio::select! {
            outcome = super::refresh::catch_up(global, client, &status, args) => outcome?,
            _ = ctrl_c.recv() => {
                let hint = format!("`rebundle wait {run}` follows that again");
                return Err(Exit::new(Code::Interrupted, "Detached.", hint).into());
            }
        }
    }
    Ok(conclude(&status)?)
}

/// What has become of a run that is done.
#[derive(Default)]
pub(super) struct Fate {
    undone: Option<Undone>,
    /// Refreshes have made bundles beside it that lack its function.
    was_overtaken: bool,
}

/// Shows progress until the run has ended, and if it is done, until its table's location has its rows.
pub(super) async fn follow(
    global: &Global,
    mut client: Client,
    mut status: RunStatus,
    args: &FollowArgs,
) -> Result<(RunStatus, Fate), Error> {
    let mut progress = Progress::new(status.counts.total);
    let query = StatusQuery { bundles: false, wait_ms: progress.refresh_ms() };
    let mut silent_since = None;
    loop {
        let (asked, hasty) = (Instant::now(), client.clone().with_patience(PATIENCE));
        let left = args.give_up_after.saturating_sub(asked - silent_since.unwrap_or(asked));
        let limit =
            left.max(PATIENCE.takeover).saturating_add(Duration::from_millis(query.wait_ms));
        let latest = match status.state {
            RunState::Queued | RunState::Running => {
                within(limit, Role::Scheduler, hasty.status(&status.run, query)).await
            }
            RunState::Done => {
                match within(limit, Role::Catalog, once_readable(&hasty, &status)).await {
                    Ok(fate) => return Ok((status, fate)),
                    Err(Error::Refused(busy)) if busy.kind == ProblemKind::Overloaded => {
                        tokio::time::sleep(RECONNECT_PAUSE).await;
                        continue;
                    }
                    // Its owner has been revoked since, for instance. A gateway's refusal says nothing.
                    Err(Error::Refused(it)) if it.kind != ProblemKind::Invalid => {
                        return Ok((status, Fate::default()));
                    }
                    Err(error) => Err(error),
                }
            }
            RunState::Failed | RunState::Cancelled => return Ok((status, Fate::default())),
        };
        match latest {
            Ok(latest) => {
                (status, silent_since) = (latest, None);
                if !status.state.has_ended() {
                    progress.show(settled(&status.counts), describe_progress(&status));
                }
            }
            Err(error) => {
                let since = *silent_since.get_or_insert(asked);
                if let Some(error) = ride_out(global, &mut client, error, since, args)? {
                    progress.show(settled(&status.counts), format!("still trying; {error}"));
                    tokio::time::sleep(RECONNECT_PAUSE).await;
                }
            }
        }
    }
}

/// For a failed request. It gives what to say while waiting, or nothing if the next try is due at once.
pub fn ride_out(
    global: &Global,
    client: &mut Client,
    error: Error,
    silent_since: Instant,
    args: &FollowArgs,
) -> Result<Option<Error>, Error> {
    match global.connection() {
        // A local cluster that comes back may have had to take other ports.
        Ok(moved) if moved != *client.connection() => {
            *client = Client::new(moved)?;
            Ok(None)
        }
        _ if matches!(error, Error::Refused(_)) || silent_since.elapsed() >= args.give_up_after => {
            Err(error)
        }
        _ => Ok(Some(error)),
    }
}

/// The catalog describes a table once it has written its Iceberg metadata.
async fn once_readable(client: &Client, done: &RunStatus) -> Result<Fate, Error> {
    let (table, undone) = tokio::join!(client.table(&done.table), client.undone(&done.run));
    let was_overtaken = match table {
        Err(Error::Refused(gone)) if gone.kind == ProblemKind::NotFound => false,
        table => table?.made_beside.contains(&done.run),
    };
    Ok(Fate { undone: undone?, was_overtaken })
}

/// A frozen node takes a request, and never answers it.
async fn within<T>(
    limit: Duration,
    role: Role,
    read: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let silent = |_| Err(Error::Unreachable { role, cause: "it does not answer".into() });
    tokio::time::timeout(limit, read).await.unwrap_or_else(silent)
}

/// A bar on a terminal, and otherwise a line whenever there is news.
pub struct Progress {
    bar: ProgressBar,
    total: u64,
    last_line: String,
}

impl Progress {
    pub fn new(total: u64) -> Self {
        let style =
            ProgressStyle::with_template("{bar:16.green/dim} {human_pos}/{human_len} {wide_msg}")
                .expect("the template is valid")
                .progress_chars("━╸─");
        let bar = ProgressBar::new(total).with_style(style).with_finish(ProgressFinish::AndClear);
        Self { bar, total, last_line: String::new() }
    }

    pub fn set_total(&mut self, total: u64) {
        self.total = total;
        self.bar.set_length(total);
    }

    pub fn refresh_ms(&self) -> u64 {
        if self.bar.is_hidden() { LINE_REFRESH_MS } else { BAR_REFRESH_MS }
    }

    pub fn show(&mut self, settled: u64, message: String) {
        if self.bar.is_hidden() {
            let line = format!("{}/{} {message}", number(settled), number(self.total));
            if line != self.last_line {
                note(&line);
                self.last_line = line;
            }
        } else {
            self.bar.set_position(settled);
            self.bar.set_message(message);
        }
    }
}

fn settled(counts: &Counts) -> u64 {
    counts.committed + counts.superseded + counts.failed
}

/// The rate, the estimate, and whatever is in the way.
pub fn describe_progress(status: &RunStatus) -> String {
    let Counts { unresolved, failed, .. } = status.counts;
    let left = status.seconds_left.and_then(|left| Duration::try_from_secs_f64(left).ok());
    let waiting = status.waiting_for.map(|waiting| match waiting {
        WaitingFor::Admission => "waiting for its turn",
        WaitingFor::Slots => "waiting for free slots",
        WaitingFor::Catalog => "waiting for the catalog",
        WaitingFor::Store => "waiting for the store",
        WaitingFor::FitWorker => "waiting for a worker that can run it; its logs say why",
        WaitingFor::Worker => "waiting for a worker to check the files: none is connected",
        WaitingFor::StoreThrottling => "waiting for the store, which is throttling requests",
    });
    let parts = [
        status.stopping.then(|| "stopping".to_owned()),
        status.stage.map(|StageProgress { number, stages, tasks, done }| {
            format!("stage {number} of {stages}: {done} of {} done", counted(tasks as u64, "task"))
        }),
        status.bundles_per_second.map(|rate| format!("{rate:.1} bundles/s")),
        left.map(|left| format!("{} left", output::duration(left))),
        waiting.map(str::to_owned),
        (status.held_back > 0).then(|| {
            format!("{} held back until it is known to keep the old rows", number(status.held_back))
        }),
        (unresolved > 0).then(|| format!("{} unresolved", number(unresolved))),
        (failed > 0).then(|| format!("{} failed", number(failed))),
        status.queue_position.map(|position| format!("number {position} in the queue")),
    ];
    let parts: Vec<_> = parts.into_iter().flatten().collect();
    if parts.is_empty() { status.state.to_string() } else { parts.join(", ") }
}

/// The counts that are not zero: "40 committed, 2 failed".
/// A diff commits nothing.
pub fn name_of(run: &RunStatus, state: BundleState) -> String {
    if state == Committed && run.diff.is_some() { "compared".into() } else { state.to_string() }
}

pub fn describe_counts(status: &RunStatus) -> String {
    let mut present = status.counts.by_state().to_vec();
    present.retain(|(_, count)| *count > 0);
    // Outcomes come first.
    present.sort_by_key(|(state, _)| !matches!(state, Committed | Superseded | Failed));
    let name = |state| match state {
        Superseded => "superseded by a newer run".to_owned(),
        state => name_of(status, state),
    };
    let parts =
        present.into_iter().map(|(state, count)| format!("{} {}", number(count), name(state)));
    parts.collect::<Vec<_>>().join(", ")
}

/// Each cause of failure once, with its blocks. Empty, or starts with a line break.
pub fn describe_errors(status: &RunStatus) -> String {
    let mut text = String::new();
    for group in status.errors.iter().take(CAUSES_SHOWN) {
        let (count, blocks) = (group.bundles.len(), list_ranges(group.bundles.ranges()));
        let _ = write!(
            text,
            "\n  {} (blocks {blocks}): {}",
            counted(count, "bundle"),
            group.failure.cause
        );
        let detail = group.failure.detail.iter().flat_map(|detail| detail.lines());
        for line in detail.skip_while(|line| *line == group.failure.cause) {
            let _ = write!(text, "\n    {line}");
        }
    }
    if status.errors.len() > CAUSES_SHOWN {
        let more = counted((status.errors.len() - CAUSES_SHOWN) as u64, "other cause");
        let _ = write!(text, "\n  and {more}, which `rebundle status {} --json` lists", status.run);
    }
    text
}

/// "1,200 rows before, 1,180 rows after".
fn describe_rows(status: &RunStatus) -> String {
    let rows = counted(status.rows, "row");
    let Some(before) = status.rows_before.map(|rows| counted(rows, "row")) else { return rows };
    let is_whole = status.counts.committed == status.counts.total;
    let rows = format!("{before} before, {rows} {}", if is_whole { "after" } else { "committed" });
    match status.unchanged {
        0 => rows,
        unchanged => format!("{rows}, {} unchanged", counted(unchanged, "bundle")),
    }
}

fn conclude(status: &RunStatus) -> Result<(), Exit> {
    let run = &status.run;
    if status.skipped > 0 {
        let skipped = counted(status.skipped, "bundle");
        note(format_args!("Skipped {skipped} with gaps, where `{}` is as it was", status.table));
    }
    if status.diff.is_some() {
        return super::diff::conclude(status);
    }
    if let Some(orphaned) = status.orphaned.filter(|_| status.state == RunState::Done) {
        let (bundles, rows) = (counted(orphaned.bundles, "bundle"), counted(orphaned.rows, "row"));
        note(format_args!(
            "Removed {bundles} with {rows}, beyond where its sources end since a reorg"
        ));
    }
    if let Some((before, after)) = status.rows_before.zip(status.rows_refused) {
        let message = format!(
            "run {run} failed: it would lose nine tenths of the rows in its blocks, so `{}` is as it was",
            status.table
        );
        let hint = format!(
            "{} before, {} after. Check the function's filters and signatures; if that is meant, \
             `rebundle redo {run} --allow-shrink`",
            counted(before, "row"),
            counted(after, "row")
        );
        return Err(Exit::new(Code::Failed, message, hint));
    }
    let counts = format!("{}, {}", describe_counts(status), describe_rows(status));
    let (ending, otherwise) = match status.state {
        RunState::Done => {
            let took = status.ended_at.unwrap_or(status.submitted_at) - status.submitted_at;
            let is_all_its_own = status.counts.committed == status.counts.total;
            if is_all_its_own && status.rows == 0 && !status.restores {
                note(format_args!("The function made no rows; check its filters and signatures"));
            }
            note(format_args!("Done in {}: {counts}", output::duration(took)));
            return Ok(());
        }
        RunState::Failed => {
            ("failed", "; if they would fail again, start a new run on those `--blocks`")
        }
        RunState::Cancelled => ("was cancelled", ""),
        RunState::Queued | RunState::Running => unreachable!("run {run} has ended"),
    };
    let hint = if status.errors.iter().any(|it| it.failure.cause.starts_with(OF_AN_EARLIER_RELEASE))
    {
        format!(
            "`rebundle redo {run}` gives all of its blocks one meaning; if it has updated its table \
             in place, first `rebundle rollback {run}`"
        )
    } else if status.repairs.is_some() {
        format!(
            "no row has changed, and `rebundle verify {}` says what is still damaged. If what the rows were made from is lost, repair that first, or make new rows with `rebundle run`",
            status.table
        )
    } else if status.resumable {
        format!("`rebundle resume {run}` redoes only the bundles that are not committed{otherwise}")
    } else {
        "it can no longer be resumed; start a new run on the `--blocks` that remain".to_owned()
    };
    let message = format!("run {run} {ending}: {counts}{}", describe_errors(status));
    Err(Exit::new(Code::Failed, message, sparing_twins(status, hint)))
}

/// A new run would change the rows twice where another run of this update has crossed it.
fn sparing_twins(status: &RunStatus, hint: String) -> String {
    let groups = status.errors.iter().filter(|it| it.failure.cause.ends_with(APPLIED_BY_A_TWIN));
    let changed = BundleSet::covering(groups.flat_map(|it| it.bundles.ranges()).copied());
    let Counts { total, committed, superseded, .. } = status.counts;
    if changed.is_empty() {
        hint
    } else if committed + superseded + changed.len() < total {
        format!("{hint}, but for blocks {}, which have its change", list_ranges(changed.ranges()))
    } else {
        "all its blocks have its change, so nothing is left to do".into()
    }
}

#[cfg(test)]
mod tests {
    use rebundle_model::api::runs::Work;
    use serde_json::json;

    use super::*;

    #[test]
    fn a_run_that_an_upgrade_failed_is_to_be_redone_on_all_its_blocks() {
        let failure = json!({ "cause": format!("{OF_AN_EARLIER_RELEASE}, and `log(n)` differs") });
        let status = json!({
            "run": "old", "state": "failed", "user": "ada", "table": "t", "seq": 1, "digest": "",
            "counts": Counts::default(), "work": Work::default(), "rows": 0, "submitted_at": 0,
            "stopping": false, "resumable": true, "revision": 0,
            "errors": [{ "failure": failure, "bundles": BundleSet::default() }],
        });
        let exit = conclude(&serde_json::from_value(status).unwrap()).unwrap_err();
        let said = format!("{exit:?}");
        assert!(said.contains("`rebundle redo old`") && !said.contains("resume"), "{said}");
    }
}
