//! What the scheduler asks the catalog and its slots about an [apply](crate::api::apply).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::checks::Checks;
use crate::plan::Function;
use crate::table::TablePin;
use crate::{BundleSet, RunId, RunSeq, TableId, TableName, UserName};

/// A table as users' commands have left it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub pin: TablePin,
    pub rows: u64,
    pub bytes: u64,
    /// Those that it has.
    pub bundles: BundleSet,
    /// None for an import.
    pub making: Option<Making>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Making {
    pub turn: Turn,
    /// Those whose functions its bundles are to have. None if the recipe of some is unknown, has updates,
    /// may yet change, or reads another table than its function names.
    pub runs: Option<Vec<RunId>>,
    /// The bundles that have a recipe, future ones too.
    pub claimed: BundleSet,
    /// The tables that its recipes read.
    pub inputs: Vec<TableName>,
    pub checks: Checks,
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
