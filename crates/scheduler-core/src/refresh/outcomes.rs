//! When each table was last left fresh, and last found blocked, so that its metrics outlast a takeover.

use rebundle_model::api::refresh::{RefreshStatus, TableState};
use rebundle_model::state::{Change, Record};
use rebundle_model::{TableName, UnixMillis};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::stored::{self, Corrupt};

pub const ALL: &str = "table-refreshed/";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = TableOutcome)]
pub struct Outcome {
    pub table: TableName,
    pub is_blocked: bool,
    pub at: UnixMillis,
}

impl Outcome {
    pub fn decode((key, value): &Record) -> Result<Self, Corrupt> {
        stored::decode(key, value)
    }
}

/// For a refresh that has ended.
pub(super) fn save(status: &RefreshStatus) -> impl Iterator<Item = Change> {
    let ended = status
        .progress
        .tables
        .iter()
        .filter(|it| matches!(it.state, TableState::Fresh | TableState::Blocked));
    ended.map(|it| {
        let (table, is_blocked) = (it.table.clone(), it.state == TableState::Blocked);
        let outcome = Outcome { table, is_blocked, at: status.ended_at.unwrap_or_default() };
        stored::put(format!("{ALL}{}/{}", it.table, it.state), &outcome)
    })
}
