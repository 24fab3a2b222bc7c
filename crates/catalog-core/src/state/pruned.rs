//! What an import had in the blocks that have been pruned from it.

use rebundle_model::{BlockSet, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys;
use crate::state::marks::Marks;
use crate::state::store::Typed;
use crate::{Records, Result};

/// Each pruning adds to it. It has nothing of the prunings of format 8, so no table is known to be behind there.
/// A restore leaves it as it is, so it counts only before the import's `keep_from`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pruned {
    pub(crate) blocks: BlockSet,
    /// A table has the import's last rows of a bundle if it has read this mark.
    pub(crate) marks: Marks,
}

impl Pruned {
    pub(crate) fn load(records: &dyn Records, import: TableId) -> Result<Self> {
        Ok(records.find(&keys::pruned(import))?.unwrap_or_default())
    }
}
