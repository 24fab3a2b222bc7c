//! What an import had in the blocks that have been pruned from it.

use rebundle_model::{BlockSet, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys;
use crate::state::marks::Marks;
use crate::state::store::Typed;
use crate::{Records, Result};

/// Each pruning adds to it. A restore leaves it as it is, so it counts only before the import's `keep_from`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pruned {
    pub(crate) blocks: BlockSet,
    /// A table has the import's last rows of a bundle if it has read this mark.
    pub(crate) marks: Marks,
    /// Before this one, format 8 has pruned. It has no `blocks` there, and only the `marks` that were still retained.
    #[serde(default)]
    pub(crate) recorded_from: u64,
}

impl Pruned {
    pub(crate) fn load(records: &dyn Records, import: TableId) -> Result<Self> {
        let (blocks, marks) = Default::default();
        let unrecorded = Self { blocks, marks, recorded_from: u64::MAX };
        Ok(records.find(&keys::pruned(import))?.unwrap_or(unrecorded))
    }
}
