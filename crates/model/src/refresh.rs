//! What the scheduler and the catalog tell each other about a [refresh](crate::api::refresh).
//!
//! The catalog plans from one snapshot. Each [`Pass`] of the plan becomes a run, whose [`Mandate`]
//! says what the plan rested on.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::refresh::RefreshRequest;
use crate::api::runs::FunctionRun;
use crate::api::users::TablePattern;
use crate::catalog_link::RowCount;
use crate::checks::Checks;
use crate::schema::Column;
use crate::table::{TablePin, TableVersion};
use crate::{
    BlockRange, BlockSet, BundleSet, Problem, RunId, RunSeq, TableId, TableName, UnixMillis,
};

/// On whose word a function runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Mandate {
    User(Ask),
    /// The run has no place in its table's history.
    Refresh(Remaking),
}

impl Mandate {
    pub fn ask(&self) -> Option<&Ask> {
        if let Self::User(ask) = self { Some(ask) } else { None }
    }

    pub fn is_of_a_refresh(&self) -> bool {
        self.ask().is_none_or(|it| it.is_claim)
    }

    pub fn remaking(&self) -> Option<&Remaking> {
        if let Self::Refresh(remaking) = self { Some(remaking) } else { None }
    }
}

/// What a user's run was asked to do, beyond the bundles that it could write at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ask {
    /// A bound that was left out is as wide as can be.
    pub blocks: BundleSet,
    pub skip_gaps: bool,
    /// It claims just these blocks. Such runs stood for `refresh --using` before there was a [`Choice`].
    pub is_claim: bool,
    /// Its `now()`, if that has a say in which rows it makes.
    pub clock: Option<UnixMillis>,
    /// What it adds to those that its table keeps, once it is done.
    #[serde(default, skip_serializing_if = "Checks::is_empty")]
    pub checks: Box<Checks>,
    /// It ends those that were kept before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drops_checks: bool,
}

impl Ask {
    pub fn of(FunctionRun { blocks, skip_gaps, drop_checks, .. }: &FunctionRun) -> Self {
        let all = blocks.is_empty().then_some(BlockRange { start: 0, end: u64::MAX });
        let blocks = BundleSet::covering(blocks.iter().map(|it| it.widest()).chain(all));
        Self { blocks, skip_gaps: *skip_gaps, drops_checks: *drop_checks, ..Self::default() }
    }
}

/// A recipe to replay, and the state of the table in which it was found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Remaking {
    pub table: TableId,
    pub premise: Premise,
    /// What `now()` returns.
    pub at: UnixMillis,
    /// Oldest first.
    pub steps: Vec<RemakingStep>,
    /// No refresh has found its table fresh since its plan. So it may read its planned sources, though
    /// runs have changed them during its check.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_trail: bool,
    /// The reruns that are at work on its table. They leave the bundles that it has made alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub beside: Vec<RunSeq>,
    /// Those and the runs that are at work above it. It may read the bundles that they have yet to replace.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ahead_of: Vec<RunSeq>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Premise {
    pub version: TableVersion,
    /// The table's count of what users' runs have done. Unless that changes, only a swap changes a recipe.
    pub turn: u64,
    /// The table's rows, and those of them in bundles that are not stale.
    pub rows: RowCount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RemakingStep {
    pub run: RunSeq,
    /// What each name in its function stands for, but for its own table's.
    #[schema(value_type = BTreeMap<String, TableId>)]
    pub tables: BTreeMap<TableName, TableId>,
    /// As in [`Dialect::meaning`](crate::plan::Dialect::meaning). Only the scheduler knows it.
    pub meaning: u32,
    /// Whether `now()` has a say in its rows, if its check has told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reads_clock: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlanQuestion {
    pub request: RefreshRequest,
    /// None for the operator.
    #[schema(value_type = Option<Vec<String>>)]
    pub writable: Option<Vec<TablePattern>>,
    /// For an apply or a switch, when its user was added.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user_since: Option<UnixMillis>,
    /// Those of the last plan.
    pub imports: Vec<TablePin>,
    /// When the refresh was accepted.
    pub at: UnixMillis,
    /// The last place in the order of runs that had been given out by then. None for the present one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<RunSeq>,
    /// Until it is accepted, the reservation that it was sent under.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reserved: Option<(RunId, RunSeq)>,
    /// The tables that count as fresh, since it has made them and only later commands can have changed that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub served: Vec<TableId>,
    /// All tables outside this stage count as fresh too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stage: Option<crate::StageName>,
    /// Others' runs that have not ended. Each plan is told anew.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub at_work: BTreeSet<RunId>,
    /// Likewise, the tables of which an earlier refresh is to make all but the new blocks.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub only_new: BTreeSet<TableId>,
}

impl PlanQuestion {
    /// Fixes what its first plan found.
    pub fn accept(&mut self, first: RefreshPlan) {
        (self.imports, self.after) = (first.imports, Some(first.after));
        self.reserved = None;
    }

    pub fn may_write(&self, table: &TableName) -> bool {
        self.writable.as_ref().is_none_or(|all| all.iter().any(|it| it.matches(table)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefreshPlan {
    /// The question's, or else the present version of each.
    pub imports: Vec<TablePin>,
    /// Likewise.
    pub after: RunSeq,
    /// Some import has a later version than the one that is read.
    pub is_behind: bool,
    /// Inputs first.
    pub tables: Vec<TablePlan>,
    pub left_out: Vec<TableName>,
    /// Those of the runs at work that the catalog does not know yet.
    pub unopened: BTreeSet<RunId>,
    /// The tables that a publish is about to swap. No run is started in them.
    pub held: BTreeSet<TableName>,
}

impl RefreshPlan {
    /// Those of the tables of these `writers` that must wait for one of them.
    pub fn busy(&self, writers: &BTreeMap<RunId, TableName>) -> BTreeSet<TableName> {
        let beside = BTreeSet::from_iter(self.tables.iter().flat_map(|it| &it.beside));
        writers.iter().filter(|it| !beside.contains(it.0)).map(|it| it.1.clone()).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TablePlan {
    pub id: TableId,
    pub name: TableName,
    /// The targets that it reads. None if it is in a cycle.
    pub inputs: Vec<TableName>,
    /// With all that a stale input might change.
    pub stale: u64,
    /// Those of them that it does not leave until later.
    pub due: u64,
    pub later: BlockSet,
    /// The runs at work on it and above it that it has taken into account.
    pub beside: BTreeSet<RunId>,
    pub deferral: Option<Deferral>,
    /// None while an input is stale. An error blocks the table.
    pub work: Result<Vec<Work>, Problem>,
}

/// A table's plan, with what else its [state](crate::api::advice::Freshness) takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Surveyed {
    pub plan: TablePlan,
    /// With the imports.
    pub sources: Vec<TableName>,
    pub half_rewritten: Vec<crate::api::advice::HalfRewritten>,
}

/// What of a table is left until other runs have ended. Each says which, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deferral {
    AllButNew(String),
    All(String),
}

impl Deferral {
    pub fn cause(&self) -> &str {
        let (Self::AllButNew(cause) | Self::All(cause)) = self;
        cause
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    Pass(Box<Pass>),
    Amendment(Amendment),
}

/// A change to a table that needs no worker, and so no run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amendment {
    Removal(Removal),
    /// With the table's turn, as in a [`Premise`].
    Choice {
        name: TableName,
        table: TableId,
        turn: u64,
        choice: Choice,
    },
    /// A check has found that `now()` only stamps the rows of this run.
    OnlyStamps(RunId),
}

/// What `refresh --using` has decided for blocks whose function was unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Choice {
    /// It comes between this run and the next.
    pub after: RunSeq,
    /// When its refresh was accepted.
    pub at: UnixMillis,
    /// Users' runs, newest first.
    pub recipe: Vec<RunSeq>,
    pub bundles: BundleSet,
    /// Those of them that a run claims, but that had a newer run's rows.
    pub overrules: BundleSet,
}

impl Choice {
    /// Higher is later.
    pub fn place(&self) -> (RunSeq, UnixMillis) {
        (self.after, self.at)
    }
}

/// Bundles that a table is no longer to have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub name: TableName,
    /// That table, and then its sources, as the plan found them.
    pub tables: Vec<(TableId, TableVersion)>,
    /// As in a [`Premise`].
    pub turn: u64,
    pub bundles: BundleSet,
}

/// The stale bundles that have one recipe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub target: TablePin,
    pub bundles: BundleSet,
    pub skip_gaps: bool,
    /// The bundles of its table that have rows of other recipes or of earlier input.
    pub others: BundleSet,
    /// Of all its steps together.
    pub arms: crate::ends::Arms,
    pub spans: crate::ends::Spans,
    /// The table's, and those of its unfinished runs.
    pub checks: Checks,
    /// Oldest first.
    pub steps: Vec<PassStep>,
    pub remaking: Remaking,
    /// As in [`TablePlan::beside`].
    pub beside: BTreeSet<RunId>,
    /// Its bundles before this block have its function's rows, from input that has changed only in later blocks.
    #[serde(default)]
    pub same_until: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassStep {
    pub run: RunId,
    /// Under the names that its function has for them.
    pub tables: Vec<TablePin>,
    /// Those that the run was opened with.
    pub columns: Vec<Column>,
    /// Its rows count as stale until a check shows that `now()` has no say in them.
    pub may_read_clock: bool,
}
