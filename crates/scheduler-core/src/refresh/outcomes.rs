//! When each table was last left fresh, and last found blocked, so that its metrics and its state outlast a takeover.

use rebundle_model::api::refresh::TableState;
use rebundle_model::state::{Change, Record};
use rebundle_model::{Problem, TableName, UnixMillis};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Begun, PassEnd, Refresh};
use crate::stored::{self, Corrupt};

pub const ALL: &str = "table-refreshed/";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = TableOutcome)]
pub struct Outcome {
    pub table: TableName,
    pub is_blocked: bool,
    pub at: UnixMillis,
    /// If runs were tried, and no plan shows what stopped them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<Failure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = TableFailure)]
pub struct Failure {
    pub cause: Problem,
    /// Those of the runs.
    pub subjects: Vec<String>,
}

impl Outcome {
    pub fn decode((key, value): &Record) -> Result<Self, Corrupt> {
        stored::decode(key, value)
    }
}

/// For a refresh that has ended.
pub(super) fn save(Refresh { status, runs, .. }: &Refresh) -> impl Iterator<Item = Change> {
    let ended = status
        .progress
        .tables
        .iter()
        .filter(|it| matches!(it.state, TableState::Fresh | TableState::Blocked));
    ended.map(|it| {
        let (table, is_blocked) = (it.table.clone(), it.state == TableState::Blocked);
        let is_cause = |run: &&Begun| match &run.end {
            Some(PassEnd::Pass(cause) | PassEnd::Subject(cause)) => {
                run.table == table && !run.is_model && it.blocked_by.as_ref() == Some(cause)
            }
            _ => false,
        };
        let subjects = Vec::from_iter(runs.iter().filter(is_cause).map(|it| it.subject.clone()));
        let failure = it.blocked_by.clone().filter(|_| !subjects.is_empty());
        let failure = failure.map(|cause| Failure { cause, subjects });
        let outcome =
            Outcome { table, is_blocked, at: status.ended_at.unwrap_or_default(), failure };
        stored::put(format!("{ALL}{}/{}", it.table, it.state), &outcome)
    })
}
