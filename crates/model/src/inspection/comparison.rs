//! The comparison of a bundle's rows with those that would replace them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::BlockSet;
use crate::schema::Column;

/// Why only their output can show that new rows lack none of the old ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unproven {
    /// A clause, such as "nothing says that `logs` is complete".
    pub cause: String,
    /// A clause with the commands that make the comparison needless.
    pub way_on: String,
}

/// Each held row must be among the new ones, at least as often.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptRows {
    /// The columns that are compared, as the held files have them.
    pub held: Vec<Column>,
    /// The same, as the new files have them.
    pub new: Vec<Column>,
    /// The held rows of these blocks may go.
    pub except: BlockSet,
}
