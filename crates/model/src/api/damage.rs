//! Telling the catalog of files that could not be read: `POST /api/v1/recheck`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{TableName, layout};

/// The catalog reads these files whole. The answer lists those that have rotted: their bytes have
/// changed under the same size and ETag.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Recheck {
    /// Keys in the data bucket. Those that no job committed are ignored.
    pub files: Vec<String>,
    /// Also reads this table's files that are known to have rotted, in case they were put back.
    pub table: Option<TableName>,
}

impl Recheck {
    pub const MAX_FILES: usize = 1000;

    /// The data files that an error names, whichever library has wrapped it.
    pub fn of_files_in(error: &str) -> Option<Self> {
        let words = error.split(|it: char| !it.is_ascii_alphanumeric() && !"/.-_".contains(it));
        let keys = words.filter_map(|word| word.find(layout::TABLES).map(|at| &word[at..]));
        let keys = keys.filter(|key| layout::job_of(key).is_some()).take(Self::MAX_FILES);
        let files: Vec<_> = keys.map(str::to_owned).collect();
        (!files.is_empty()).then_some(Self { files, table: None })
    }
}
