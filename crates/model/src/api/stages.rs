//! Stages: what an [apply](super::apply) would change, built beside production and switched in one commit.
//!
//! | Request | Body | Answer |
//! |---|---|---|
//! | `GET /api/v1/stages` | | a list of [`StageSummary`], from the catalog |
//! | `GET /api/v1/stages/{stage}` | | [`StageDetail`], from the catalog |
//! | `DELETE /api/v1/stages/{stage}` | a [revision](super::revisions) | [`StageSummary`], from the catalog |
//! | `PUT /api/v1/switches/{run}` | [`SwitchRequest`], and a [reservation](super::reservations) | as for an apply, which it then counts as |

use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::ToSchema;

use crate::{Problem, RunId, StageName, TableName, UserName};

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum StageState {
    Staged,
    Published,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageSummary {
    pub stage: StageName,
    pub state: StageState,
    /// Of its last apply.
    pub user: UserName,
    /// By their names in production.
    pub tables: Vec<TableName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageDetail {
    #[serde(flatten)]
    pub summary: StageSummary,
    /// Its last.
    pub apply: RunId,
}

/// The same ID with an equal body attaches to the switch. With another body it is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SwitchRequest {
    pub stage: StageName,
    /// `published` for a publish, and `staged` for a restore.
    pub to: StageState,
    /// Lets a publish replace a table by one that lacks its bundles, or nine tenths of its rows.
    #[serde(default)]
    pub allow_shrink: bool,
}

/// A staged table against production's, in the blocks that both have reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Comparison {
    /// A changed row is both removed and added.
    #[schema(required = false)]
    pub added: u64,
    #[schema(required = false)]
    pub removed: u64,
    #[schema(required = false)]
    pub bundles_changed: u64,
    /// These are not compared. One that has another type is in both.
    #[schema(required = false)]
    pub columns_added: Vec<String>,
    #[schema(required = false)]
    pub columns_removed: Vec<String>,
}

impl StageName {
    /// The one whose tables would be in the namespace of this `table`.
    pub fn around(table: &TableName) -> Option<Self> {
        table.namespace().parse().ok()
    }

    /// The name that a table of production has in this stage, such as `pr_1.dex__trades`.
    pub fn table(&self, of: &TableName) -> Result<TableName, Problem> {
        TableName::new(self.as_str(), &of.to_string().replace('.', "__"))
    }

    pub fn holds(&self, table: &TableName) -> bool {
        table.namespace() == self.as_str()
    }

    /// The name under which the catalog orders the commands on all of it.
    pub fn any_table(&self) -> TableName {
        TableName::new(self.as_str(), "_").expect("both are names")
    }
}
