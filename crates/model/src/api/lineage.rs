//! What each table is made from. The catalog serves it.
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /api/v1/lineage` | a list of [`Lineage`], sources first. Imports have none |

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Problem, TableName};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lineage {
    pub table: TableName,
    /// The other tables that a refresh would read for it, by the names that they have now.
    pub sources: Vec<TableName>,
    /// The bundles that a refresh may have to make.
    pub stale: u64,
    /// The bundles that a run or an undo set out to replace, and has not.
    pub half_rewritten: u64,
    /// Whether the caller may write it, and so refresh it.
    pub is_writable: bool,
    /// Why a refresh could not, as far as the records show.
    pub blocked_by: Option<Problem>,
}
