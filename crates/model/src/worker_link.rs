//! The stream between a worker and the scheduler.
//!
//! Messages arrive in order while a connection lasts. On a new one the worker states everything
//! that it holds and repeats every result that was not acknowledged.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::digest::{DigestKey, RowDigest};
use crate::inspection_link::{InspectJob, Inspected};
use crate::job::DataFile;
use crate::plan::RunPlan;
use crate::stages::StageTask;
use crate::table::{SourceFile, TablePin};
use crate::{AttemptId, BundleId, Epoch, JobId, RunId, Span, TableId, TaskId, WorkerId};

/// One span of one bundle, read once for every job in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub id: TaskId,
    pub bundle: BundleId,
    pub span: Span,
    /// Its positions are blocks for all of its jobs. So row-wise ones can share it with block-local ones,
    /// and so can a Python `transform` that is never split, if it has all blocks of the bundle.
    pub by_blocks: bool,
    /// Several only when their positions count the same, and they agree on each table's files.
    pub jobs: Vec<JobId>,
    /// The files that overlap the bundle, for each of `tables`.
    pub inputs: Vec<Vec<SourceFile>>,
    /// The sources of all its jobs. Without any, they are each job's [`RunPlan::sources`], in order.
    pub tables: Vec<TableId>,
    #[serde(default)]
    pub digests: Option<Digests>,
    /// For each task of a run with stages. `inputs` then overlap its places.
    pub staged: Option<StageTask>,
}

impl Task {
    /// For each source of one of its runs, the place of that source's files in `inputs`.
    pub fn inputs_of(&self, plan: &RunPlan) -> Vec<usize> {
        let place = |(at, pin): (usize, &TablePin)| match &self.tables[..] {
            [] => at,
            tables => tables.iter().position(|it| *it == pin.id).expect("a task has each source"),
        };
        plan.sources.iter().enumerate().map(place).collect()
    }

    pub fn only_digests(&self, job: &JobId) -> bool {
        self.digests.as_ref().is_some_and(|digests| digests.only.contains(job))
    }

    pub fn stop_uploading(&mut self, job: &JobId) {
        if !self.only_digests(job) {
            self.digests.iter_mut().for_each(|digests| digests.only.push(job.clone()));
        }
    }
}

/// Has every result of a task carry the digest of its rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests {
    pub key: DigestKey,
    /// The jobs that upload nothing, since their rows are likely to be those of the table.
    pub only: Vec<JobId>,
    /// The jobs that may report the digest which an earlier job had, if their input is no different.
    #[serde(default)]
    pub may_spare: Vec<JobId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToWorker {
    /// The answer to [`ToScheduler::Hello`].
    Welcome {
        epoch: Epoch,
        lease: Duration,
    },
    /// The time between heartbeats while the worker holds a task, until it is told another.
    Pace(Duration),
    /// Comes before the run's first lease on each connection.
    Plan(Arc<RunPlan>),
    Lease(Task),
    /// Hand over about half of the unread input. The answer is [`Report::Shrunk`].
    Split(TaskId),
    /// Stop this attempt. The answer is [`Report::Ended`].
    Revoke(AttemptId),
    /// This attempt need upload no more: it joins [`Digests::only`]. There is no answer.
    OnlyDigest(AttemptId),
    /// The result that starts at this position is durable, or was ignored.
    Ack {
        attempt: AttemptId,
        start: u64,
    },
    /// The run needs no more work: drop its plan and its child processes.
    Forget(RunId),
    /// The answer is [`ToScheduler::Inspected`], unless the connection closes or the worker drains.
    Inspect(TaskId, InspectJob),
    /// There is no answer.
    StopInspecting(TaskId),
    /// Each is answered in some [`ToScheduler::LookedUp`], unless the connection closes.
    LookUp(Vec<Staged>),
}

/// The files of a sealed job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staged {
    pub job: JobId,
    pub files: Vec<DataFile>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToScheduler {
    Hello(Hello),
    Heartbeat(Vec<Progress>),
    Report(Report),
    Inspected(TaskId, Inspected),
    /// It has the memory for so many inspections at once, besides those of runs.
    InspectionRoom(usize),
    /// For each job, whether the store has shown all its files with their sizes and ETags.
    LookedUp(Vec<(JobId, bool)>),
    /// Lease nothing more: this worker is about to stop.
    Draining,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub worker: WorkerId,
    pub host: String,
    pub pid: u32,
    /// Tasks that run at once. A worker queues leases beyond that, in order.
    pub slots: u32,
    pub holding: Vec<Holding>,
    /// Not acknowledged yet, oldest first.
    pub results: Vec<SpanResult>,
}

/// A task that a worker is still on, or has queued.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub task: TaskId,
    /// The attempts that have not ended, each with the span that it has not reported.
    pub jobs: Vec<(JobId, Span)>,
    pub by_blocks: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub task: TaskId,
    /// The first unread position.
    pub position: u64,
    /// Time since the task took a slot, and the part of it spent waiting for the store.
    pub running_ms: u64,
    pub store_wait_ms: u64,
}

/// A slot's reads and uploads since its last report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfers {
    pub sample: Vec<Transfer>,
    /// By all that have ended.
    pub moved_bytes: u64,
}

/// A read or an upload, and how long it has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub bytes: u64,
    pub ms: u64,
    pub has_ended: bool,
}

impl Transfer {
    /// One that is still under way counts once it is this late, since it may go on for long.
    pub const OVERDUE_MS: u64 = 500;
}

/// What a slot says about its task. The worker passes it on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    Result(SpanResult),
    /// The task now stops at `end`. An unchanged end declines the split.
    Shrunk {
        task: TaskId,
        end: u64,
    },
    /// All of the task is computed, so its slot is free. Results and endings follow its uploads.
    Uploading {
        task: TaskId,
    },
    /// The store has just told the task's slot to slow down.
    Throttled {
        task: TaskId,
    },
    /// How the latest transfers of the task's slot have gone.
    Transferred {
        task: TaskId,
        transfers: Transfers,
    },
    /// An attempt's last word. Whatever it did not report is free to lease again.
    Ended {
        attempt: AttemptId,
        ending: Ending,
    },
    /// What a function printed.
    Output {
        job: JobId,
        text: String,
    },
}

/// A span of input, and the finished files that hold exactly its output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanResult {
    pub attempt: AttemptId,
    pub span: Span,
    /// As its task was.
    pub by_blocks: bool,
    pub files: Vec<DataFile>,
    /// Of that output. If it counts rows and there are no files, they were only digested.
    #[serde(default)]
    pub digest: Option<RowDigest>,
    /// Its run has unique keys, and that output is known to repeat none.
    pub keys_differ: bool,
    /// This attempt's share of the slot's time, and of the bytes that it fetched.
    pub cost_ms: u64,
    pub bytes_read: u64,
    /// Its digest is an earlier job's, and nothing was computed.
    #[serde(default)]
    pub is_spared: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// Its results reach the end of the task.
    Finished,
    /// Stopped through no fault of the function: revoked, drained, or the store failed.
    Released,
    /// It slowed or endangered the other runs in its task. Lease it alone.
    Unshared,
    /// Uses up one of the bundle's retries.
    Failed(Failure),
    /// The worker's own fault, as of its interpreter, packages or disk. Uses up no retry.
    Unfit(Failure),
    /// The partial with this key is missing or damaged.
    LostPartial(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// One line that names the cause. Equal across bundles that fail the same way.
    pub cause: String,
    /// A traceback, or the value at fault.
    pub detail: Option<String>,
}
