//! A run, from its open or refusal to its finish.

use rebundle_model::catalog_link::{Opened, RequestId, RowCount};
use rebundle_model::table::TableVersion;
use rebundle_model::{
    BundleSet, JobId, Problem, ProblemKind, RunId, RunSeq, TableId, UnixMillis, UserName,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::records::{Jobs, Standing};
use crate::state::remakes::Terms;

/// An opened run. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Run {
    pub submit: RequestId,
    pub opened: Opened,
    pub user: UserName,
    pub digest: String,
    pub bundles: BundleSet,
    pub sources: Vec<TableId>,
    /// The run that a rollback undoes, or that a restore goes back to.
    pub rolls_back: Option<(RunId, RunSeq)>,
    /// Its user has passed `--allow-shrink`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_shrink: bool,
    /// The columns that it fills from `now()` alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stamps: Vec<String>,
    /// The run whose files a repair replaces. A repair is in no table's history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repairs: Option<RunId>,
    /// For a remake, which is in no table's history either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remakes: Option<Terms>,
    /// For a diff, whose own table never exists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub diff: Option<Diffing>,
    /// The version of its table whose forks were judged at its submit. None if it may replace any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cleared_in: Option<TableVersion>,
    /// The last place that had been given out at its open, if later than its own. No remake up to there has
    /// read later input than it has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened_after: Option<RunSeq>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Diffing {
    /// None if the table that it would have written did not exist.
    pub compared: Option<(TableId, TableVersion)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// Bundles that are committed or superseded.
    pub settled: u64,
    /// The table version that the run's first swap made, or in which it first ceded a bundle.
    pub first_swap: Option<TableVersion>,
    pub closed: bool,
    /// None for a run that may shrink its table. One that format 2 opened gets it at its release.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guard: Option<Guard>,
    /// For a repair that is in its table's history, the version in which its bundles were as it expected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repairs: Option<TableVersion>,
}

/// What a run without `allow_shrink` is held to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Guard {
    /// The rows that it had made at its release, in bundles that no newer run held.
    pub promised: u64,
    /// What its swaps have replaced and put in.
    pub swapped: RowCount,
    /// The rows to replace that its release did not count.
    #[serde(default)]
    pub retracted: u64,
    /// The last version of its table whose rows were counted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counted: Option<TableVersion>,
}

/// The answer to the placing or the switch of a stage.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Decision {
    pub moved: Vec<rebundle_model::TableName>,
    pub refusal: Option<Refusal>,
}

/// Why a run was not opened.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Refusal {
    kind: ProblemKind,
    message: String,
    hint: Option<String>,
}

impl From<Problem> for Refusal {
    fn from(Problem { kind, message, hint }: Problem) -> Self {
        Self { kind, message, hint }
    }
}

impl From<Refusal> for Problem {
    fn from(Refusal { kind, message, hint }: Refusal) -> Self {
        Self { kind, message, hint }
    }
}

/// Says that an unclosed run writes or reads a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Use {
    pub run: RunId,
    /// This version, and so every later one, must not expire.
    pub pins: Option<TableVersion>,
}

/// The table as it stood when a run that changed it settled its last bundle, or was closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinishedRun {
    pub run: RunId,
    pub version: TableVersion,
    pub at: UnixMillis,
}

impl Run {
    /// Whether it is an update, a rollback or a restore. Any other run replaces rows whole.
    pub(crate) fn builds_on_target(&self) -> bool {
        self.repairs.is_none() && self.sources.contains(&self.opened.table)
    }

    /// A user's run that replaces its bundles' rows without reading them.
    pub(crate) fn is_rerun(&self) -> bool {
        let has_other_purpose =
            self.repairs.is_some() || self.remakes.is_some() || self.diff.is_some();
        !has_other_purpose && self.rolls_back.is_none() && !self.builds_on_target()
    }

    pub(crate) fn standing<'a>(
        &self,
        progress: &Progress,
        jobs: Option<&'a Jobs>,
        job: &JobId,
    ) -> Standing<'a> {
        if !self.bundles.contains(job.bundle) {
            let blocks = job.bundle.blocks();
            return Standing::Unknown(format!("run `{}` leaves out blocks {blocks}", job.run));
        }
        let recorded = jobs.map_or(&[][..], |jobs| &jobs.generations);
        if let Some(recorded) = recorded.get(usize::from(job.generation)) {
            return Standing::Recorded(recorded);
        }
        // A successor that could start before its predecessor has failed could race it.
        let is_next = usize::from(job.generation) == recorded.len()
            && recorded.last().is_none_or(|last| last.outcome.allows_successor());
        if !is_next {
            Standing::Unknown(format!("the generation before job {job} has not failed"))
        } else if job.generation >= rebundle_model::job::MAX_GENERATIONS {
            Standing::Unknown(format!("job {job} is past the last generation"))
        } else if progress.closed {
            Standing::Abandoned
        } else {
            Standing::Open
        }
    }
}
