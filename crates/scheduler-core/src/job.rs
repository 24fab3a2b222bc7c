//! One bundle of one run: working, then sealed, then settled.
//!
//! Leases are not stored: workers state them again after a takeover.

use itertools::Itertools;
use rebundle_model::api::runs::{BundleDetail, BundleState, BundleStatus};
use rebundle_model::digest::RowDigest;
use rebundle_model::job::{DataFile, Manifest};
use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, JobId, RunId, Span, TaskId, Tick};

use crate::runs::Review;

#[derive(Debug, Default)]
pub(crate) struct Job {
    pub generation: u8,
    pub attempts: u32,
    pub commits_sent: u32,
    pub asks_sent: u32,
    /// In this generation or an earlier one.
    pub was_unresolved: bool,
    pub stage: Stage,
    /// What users see. It follows `stage` once a takeover could no longer take it back.
    pub shown: Option<BundleState>,
    /// It is stored by itself, and not only in its page.
    pub has_record: bool,
}

#[derive(Debug)]
pub(crate) enum Stage {
    Working(Box<Working>),
    Sealed(Box<Sealed>),
    Settled(Verdict),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Working(Box::default())
    }
}

#[derive(Debug, Default)]
pub(crate) struct Working {
    /// In input order. No two overlap.
    pub accepted: Vec<Accepted>,
    /// A partial that could not be read. It stays in the job's record until it has been made again.
    pub lost: Option<Accepted>,
    /// Its run is not cut by blocks, but the positions of its results and leases are blocks.
    pub by_blocks: bool,
    pub failures: u32,
    /// When the latest of them was counted. Not stored.
    pub failed_at: Tick,
    pub last_failure: Option<Failure>,
    /// It may not share a task with other runs.
    pub alone: bool,
    /// It has had to leave a crowded task, and goes into none with more jobs than this. Not stored.
    pub most_sharers: Option<usize>,
    /// It is kept from being leased for a moment, until the jobs that it shared with are free too.
    pub regrouping: bool,
    /// It is a new generation, and is kept from being leased until its record is durable.
    pub recording: bool,
    /// Its rows were digested, and differ from the table's.
    pub must_write: bool,
    /// It is committed, and is only being [computed again](crate::runs::Recheck).
    pub settled_as: Option<Verdict>,
    /// Of the results that it has now.
    pub review: Review,
    pub leases: Vec<Lease>,
}

#[derive(Debug)]
pub(crate) struct Accepted {
    pub task: TaskId,
    pub span: Span,
    pub files: Vec<DataFile>,
    pub digest: Option<RowDigest>,
    pub keys_differ: bool,
}

impl Accepted {
    pub fn rows(&self) -> u64 {
        self.digest.map_or_else(|| self.files.iter().map(|file| file.rows).sum(), |it| it.rows)
    }

    /// Whether it has rows that were digested, and not uploaded.
    pub fn lacks_files(&self) -> bool {
        self.files.is_empty() && self.rows() > 0
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Lease {
    pub task: TaskId,
    /// What the attempt has yet to report.
    pub span: Span,
    /// This job's part of the slot, out of [`WHOLE_SLOT`].
    pub share: u64,
    /// When the attempt was leased, or last reported.
    pub since: Tick,
}

/// Divisible by every number of jobs that a task can have.
pub(crate) const WHOLE_SLOT: u64 = 720_720;

#[derive(Debug)]
pub(crate) struct Sealed {
    pub manifest: Manifest,
}

#[derive(Debug)]
pub(crate) enum Verdict {
    Committed {
        rows: u64,
        unchanged: bool,
    },
    Superseded,
    /// The function kept failing, or its input could not be listed. The job is still open, so a
    /// resumed run tries it again.
    GaveUp(Box<Failure>),
    /// The files that a rollback would put back were unsound, or the store would not show a job's
    /// files. A resumed run tries again, in the next generation.
    Unswapped(Box<Failure>),
    /// The catalog will take no further generation.
    Refused(Box<Failure>),
}

impl Verdict {
    pub fn state(&self) -> BundleState {
        match self {
            Self::Committed { .. } => BundleState::Committed,
            Self::Superseded => BundleState::Superseded,
            Self::GaveUp(_) | Self::Unswapped(_) | Self::Refused(_) => BundleState::Failed,
        }
    }

    pub fn rows(&self) -> Option<u64> {
        match self {
            Self::Committed { rows, .. } => Some(*rows),
            Self::Superseded | Self::GaveUp(_) | Self::Unswapped(_) | Self::Refused(_) => None,
        }
    }

    pub fn is_unchanged(&self) -> bool {
        matches!(self, Self::Committed { unchanged: true, .. })
    }

    pub fn failure(&self) -> Option<&Failure> {
        match self {
            Self::GaveUp(failure) | Self::Unswapped(failure) | Self::Refused(failure) => {
                Some(failure)
            }
            Self::Committed { .. } | Self::Superseded => None,
        }
    }
}

impl Job {
    pub fn id(&self, run: &RunId, bundle: BundleId) -> JobId {
        JobId { run: run.clone(), bundle, generation: self.generation }
    }

    /// Only for a job that the catalog has recorded as failed.
    pub fn successor(&self, working: Working) -> Self {
        Self {
            generation: self.generation + 1,
            attempts: self.attempts,
            was_unresolved: self.was_unresolved,
            shown: self.shown,
            has_record: self.has_record,
            stage: Stage::Working(Box::new(working)),
            ..Self::default()
        }
    }

    pub fn working(&self) -> Option<&Working> {
        if let Stage::Working(working) = &self.stage { Some(working) } else { None }
    }

    pub fn working_mut(&mut self) -> Option<&mut Working> {
        if let Stage::Working(working) = &mut self.stage { Some(working) } else { None }
    }

    pub fn verdict(&self) -> Option<&Verdict> {
        match &self.stage {
            Stage::Working(working) => working.settled_as.as_ref(),
            Stage::Sealed(_) => None,
            Stage::Settled(verdict) => Some(verdict),
        }
    }

    pub fn is_rechecked(&self) -> bool {
        self.working().is_some_and(|working| working.settled_as.is_some())
    }

    /// The state of a job that was just read from the store, where nothing is leased and a sealed
    /// manifest may or may not have been sent.
    pub fn stored_state(&self) -> BundleState {
        match &self.stage {
            Stage::Working(_) => BundleState::Pending,
            Stage::Sealed(_) => BundleState::Unresolved,
            Stage::Settled(verdict) => verdict.state(),
        }
    }

    /// As users see it.
    pub fn shown_state(&self) -> BundleState {
        self.shown.unwrap_or_else(|| self.stored_state())
    }

    pub fn status(&self, run: &RunId, bundle: BundleId) -> BundleStatus {
        let state = self.shown_state();
        BundleStatus {
            first_block: bundle.first_block(),
            state,
            job: self.id(run, bundle),
            attempts: self.attempts,
            rows: self
                .verdict()
                .and_then(Verdict::rows)
                .filter(|_| state == BundleState::Committed),
            replaced_by: None,
            replaced_by_unknown: false,
        }
    }

    pub fn detail(&self, run: &RunId, bundle: BundleId) -> BundleDetail {
        let error = match &self.stage {
            Stage::Working(working) => working.last_failure.as_ref(),
            Stage::Sealed(_) => None,
            Stage::Settled(verdict) => verdict.failure(),
        };
        BundleDetail {
            status: self.status(run, bundle),
            commits_sent: self.commits_sent,
            asks_sent: self.asks_sent,
            error: error.cloned(),
        }
    }
}

impl Working {
    /// Nothing fixes what its positions count.
    pub fn is_blank(&self) -> bool {
        self.accepted.is_empty() && self.leases.is_empty()
    }

    pub fn has_accepted_any_of(&self, span: Span) -> bool {
        self.accepted.iter().any(|accepted| overlap(accepted.span, span))
    }

    pub fn accept(&mut self, result: Accepted) {
        let place = self.accepted.partition_point(|other| other.span.start < result.span.start);
        self.accepted.insert(place, result);
        self.review = Review::None;
    }

    /// None if any result came without one.
    pub fn digest(&self) -> Option<RowDigest> {
        self.accepted.iter().map(|accepted| accepted.digest).sum()
    }

    pub fn is_tiled(&self, extent: u64) -> bool {
        gaps(self.accepted.iter().map(|accepted| accepted.span), extent).is_empty()
    }

    /// The input that is neither covered nor leased.
    pub fn free(&self, extent: u64) -> Vec<Span> {
        let covered = self.accepted.iter().map(|accepted| accepted.span);
        gaps(covered.chain(self.leases.iter().map(|lease| lease.span)), extent)
    }

    pub fn lease(&self, task: TaskId) -> Option<&Lease> {
        self.leases.iter().find(|lease| lease.task == task)
    }

    pub fn lease_mut(&mut self, task: TaskId) -> Option<&mut Lease> {
        self.leases.iter_mut().find(|lease| lease.task == task)
    }
}

pub(crate) fn overlap(a: Span, b: Span) -> bool {
    a.start.max(b.start) < a.end.min(b.end)
}

fn gaps(taken: impl Iterator<Item = Span>, extent: u64) -> Vec<Span> {
    let mut gaps = Vec::new();
    let mut start = 0;
    for span in taken.sorted_unstable().chain([Span { start: extent, end: extent }]) {
        let gap = Span { start, end: span.start.min(extent) };
        if !gap.is_empty() {
            gaps.push(gap);
        }
        start = start.max(span.end);
    }
    gaps
}
