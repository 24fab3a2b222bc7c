//! What state a table or a stopped run is in, and the commands that help. The web page and the
//! command line both show these as the scheduler gives them.
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /api/v1/freshness` | a list of [`Freshness`], sources first. Imports have none |
//! | `GET /api/v1/freshness/{table}` | its [`Freshness`], or null for an import |
//! | `GET /api/v1/runs/{run}/advice` | [`RunAdvice`] |

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::ToSchema;

use crate::{BundleSet, RunId, TableName};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Advice {
    pub text: String,
    /// For a shell. `FILE` stands for a fixed function.
    pub command: Option<String>,
}

impl Advice {
    pub fn new(text: impl Into<String>) -> Self {
        Self { text: text.into(), command: None }
    }

    pub fn to_run(text: impl Into<String>, command: String) -> Self {
        Self { text: text.into(), command: Some(command) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunAdvice {
    /// Empty unless it has failed or was cancelled.
    pub steps: Vec<Advice>,
    /// Newer runs have taken over all that it left, so a resume would do nothing.
    pub is_mended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Freshness {
    pub table: TableName,
    /// The other tables that a refresh would read for it, by the names that they have now.
    pub sources: Vec<TableName>,
    pub state: Condition,
    /// The bundles that a refresh may have to make.
    pub stale: u64,
    pub half_rewritten: Vec<HalfRewritten>,
    /// The unfinished refresh or apply that covers it, unless it is fresh.
    pub refresh: Option<RunId>,
    /// For the caller, who may lack the right to write it or its sources.
    pub steps: Vec<Advice>,
}

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "lowercase")]
pub enum Condition {
    Fresh,
    Stale,
    /// A run is writing it.
    Running,
    #[strum(to_string = "half rewritten")]
    HalfRewritten,
    /// A refresh would not get through it, or the last one has not, on the input that it still has.
    Blocked,
}

/// Bundles that a run or an undo set out to replace, and has not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HalfRewritten {
    /// The one whose rows should be there or, if it is undone, should not.
    pub run: RunId,
    pub bundles: BundleSet,
}
