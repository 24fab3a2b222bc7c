//! What the scheduler asks the catalog and its slots about an [apply](crate::api::apply).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::stages::{StageState, StageSummary, SwitchRequest};
use crate::checks::Checks;
use crate::plan::Function;
use crate::table::{TablePin, TableVersion};
use crate::{BundleSet, RunId, RunSeq, StageName, TableId, TableName, UnixMillis, UserName};

/// A table as users' commands have left it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub pin: TablePin,
    pub rows: u64,
    pub bytes: u64,
    /// Those that it has.
    pub bundles: BundleSet,
    /// The block after its last.
    pub end: u64,
    /// None for an import.
    pub making: Option<Making>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Making {
    pub turn: Turn,
    /// Those whose functions its bundles are to have. None if the recipe of some is unknown, has updates,
    /// may yet change, or reads another table than its function names.
    pub runs: Option<Vec<RunId>>,
    /// One for each recipe.
    pub claims: Vec<Claim>,
    /// The tables that its recipes read.
    pub inputs: Vec<TableName>,
    /// The imports whose pruned blocks it has rows from, each with the block before which it is pruned.
    pub pruned: Vec<(TableName, u64)>,
    pub checks: Checks,
}

impl Making {
    /// The bundles that have a recipe.
    pub fn claimed(&self) -> BundleSet {
        BundleSet::covering(self.claims.iter().flat_map(|it| it.bundles.ranges()).copied())
    }
}

/// The bundles that are to have one recipe, future ones too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// The newest of its runs.
    pub run: RunSeq,
    pub bundles: BundleSet,
}

/// It changes with whatever a user does to the table of one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Turn {
    pub table: TableId,
    pub count: u64,
}

/// The numbers that an apply has reserved: its own, and after that one for each model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places {
    pub apply: RunId,
    pub user: UserName,
    pub seq: RunSeq,
    pub models: u64,
}

/// Keeps all that was sent before an apply off its tables. The answer has those whose turn is no longer this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placing {
    pub seq: RunSeq,
    pub tables: Vec<(TableName, Option<Turn>)>,
    /// For tables that differ from their files in nothing else, at once or after their runs.
    pub orders: Vec<ColumnOrder>,
}

/// Gives a table's columns the order of its model's file, unless a later command has decided on the table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnOrder {
    pub table: TableName,
    /// That of the model's run, or of the apply if it needs none.
    pub seq: RunSeq,
    pub columns: Vec<String>,
}

/// Gives a model's run the number that its apply has reserved for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    pub run: RunId,
    pub user: UserName,
    pub seq: RunSeq,
    pub table: TableName,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The last command on its table that was sent after the apply, if there is any.
    pub later: Option<Later>,
    pub has_table: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Later {
    /// It has the say in its own bundles only.
    Run,
    /// An apply, undo, publish or drop, which has decided what all of the table is to be.
    Decision,
}

/// Does what an apply has left still stand? The answer says what does not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub seq: RunSeq,
    pub stage: Option<StageName>,
    pub tables: Vec<LeftTable>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeftTable {
    pub name: TableName,
    /// The one that its stage's publish gives it.
    pub published_name: Option<TableName>,
    /// None if the apply has a run for it.
    pub matched: Option<TableId>,
}

/// A stage, as the catalog keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stage {
    pub name: StageName,
    /// These four are of its last apply, as in [`Places`].
    pub user: UserName,
    pub apply: RunId,
    pub seq: RunSeq,
    pub models: u64,
    /// The `--namespace` of that apply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<String>,
    /// Its [origin](crate::api::apply::ApplyRequest::origin), if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<String>,
    /// All models of that apply's project. Empty if they are not known.
    #[serde(default)]
    pub project: Vec<TableName>,
    /// The place of its last publish or restore since then.
    pub switched: Option<RunSeq>,
    /// While it is published, the end of the retention of the tables that it has replaced.
    pub published_until: Option<UnixMillis>,
    /// Inputs first.
    pub tables: Vec<StagedTable>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StagedTable {
    /// Its name in production.
    pub table: TableName,
    /// Of the table that had that name at the stage's last apply or switch.
    pub production: Option<Turn>,
}

impl Stage {
    pub fn state(&self) -> StageState {
        self.published_until.map_or(StageState::Staged, |_| StageState::Published)
    }

    pub fn is_kept(&self, now: UnixMillis) -> bool {
        self.published_until.is_none_or(|end| now < end)
    }

    pub fn last_command(&self) -> RunSeq {
        self.switched.unwrap_or(self.seq)
    }

    /// In the order of its tables.
    pub fn staged_names(&self) -> impl Iterator<Item = TableName> {
        self.tables.iter().map(|it| self.name.table(&it.table).expect("its apply has checked it"))
    }

    /// Whether that is one of its staged names. Its namespace may hold other tables too.
    pub fn owns(&self, name: &TableName) -> bool {
        self.name.holds(name) && self.staged_names().any(|it| it == *name)
    }

    /// None unless it has a table for this one of production.
    pub fn staged_as(&self, table: &TableName) -> Option<TableName> {
        self.tables.iter().find(|it| it.table == *table).and_then(|_| self.name.table(table).ok())
    }

    pub fn summary(&self) -> StageSummary {
        let tables = self.tables.iter().map(|it| it.table.clone()).collect();
        StageSummary {
            stage: self.name.clone(),
            state: self.state(),
            user: self.user.clone(),
            tables,
        }
    }
}

/// As a [`Placing`], for an apply to a stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagePlacing {
    pub stage: Stage,
    /// Its tables that match their files.
    pub kept: Vec<(TableName, Turn)>,
    /// As in [`Scope`].
    pub unselected: Vec<TableName>,
}

impl StagePlacing {
    pub fn admission(&self) -> Admission {
        let Stage { name, namespace, origin, project, tables, .. } = &self.stage;
        Admission {
            stage: name.clone(),
            tables: tables.iter().map(|it| it.table.clone()).collect(),
            scope: Scope {
                namespace: namespace.clone(),
                origin: origin.clone(),
                project: project.clone(),
                unselected: self.unselected.clone(),
            },
        }
    }
}

/// May a stage take an apply that leaves it these tables?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admission {
    pub stage: StageName,
    /// By their names in production.
    pub tables: Vec<TableName>,
    pub scope: Scope,
}

/// Which tables an apply to a stage speaks for. Any of them that it does not stage leaves the stage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Scope {
    /// Its `--namespace`.
    pub namespace: Option<String>,
    /// As in [`Stage`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<String>,
    /// All models of its project.
    #[serde(default)]
    pub project: Vec<TableName>,
    /// Those that its `--select` leaves out.
    pub unselected: Vec<TableName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Switch {
    pub request: SwitchRequest,
    pub user: UserName,
    /// Its place in the order.
    pub seq: RunSeq,
    /// The stage's last, when it was accepted.
    pub apply: RunId,
}

/// What the scheduler sends the catalog, once a stage has caught up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwitchAttempt {
    pub switch: Switch,
    /// Those of production's tables that the stage has caught up with.
    pub versions: Versions,
    pub attempt: u64,
    /// As in [`PlanQuestion`](crate::refresh::PlanQuestion).
    pub user_since: Option<crate::UnixMillis>,
}

pub type Versions = BTreeMap<TableId, TableVersion>;

/// What does this SQL read and use? It may have parameters that it does not use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutlineQuestion {
    pub function: Function,
    /// Texts to compare it with.
    pub earlier: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    pub tables: Vec<TableName>,
    pub params: BTreeSet<String>,
    /// The earlier texts differ from it at most in comments and layout.
    pub is_as_before: bool,
}
