//! The reorgs that other imports of an import's chain have taken, where hashes cannot show its own fork.

use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

/// An import of the chain from which another has blocks retracted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witness {
    pub import: TableId,
    /// Those in which both had rows.
    pub blocks: BlockSet,
}

/// What one import says of its chain's forks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Testimony {
    pub retracted: BlockSet,
    pub witnesses: Vec<Witness>,
    /// The blocks that it replaces, names in `--blocks`, or confirms by their hashes.
    pub renewed: BlockSet,
    /// The blocks in which it is ahead of the next reorg that a witness takes.
    pub current: BlockSet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Witnessed(pub Vec<WitnessedReorg>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WitnessedReorg {
    /// The import that took it, and the version in which it did.
    pub taken_by: (TableId, TableVersion),
    pub retracted: BlockSet,
    /// Those in which both had rows.
    pub blocks: BlockSet,
    /// The witness's own version that has taken it too, or was declared to be on the new fork.
    pub cleared_in: Option<TableVersion>,
}

impl Witnessed {
    pub fn load(records: &dyn Records, import: TableId) -> Result<Self> {
        Ok(records.find(&keys::witnessed(import))?.unwrap_or_default())
    }

    /// For an import that has been given the files of that version again.
    pub(crate) fn undo_after(txn: &mut Txn, import: TableId, version: TableVersion) -> Result<()> {
        if let Some(mut all) = txn.find(&keys::witnessed(import))? {
            all.0.iter_mut().for_each(|it| _ = it.cleared_in.take_if(|it| *it > version));
            txn.put(keys::witnessed(import), &all);
        }
        Ok(())
    }
}

impl Testimony {
    /// Clears the `import` of the reorgs that it has now followed, and gives those.
    pub(crate) fn clear(&self, txn: &mut Txn, import: &Table) -> Result<Vec<WitnessedReorg>> {
        let (mut all, mut followed) = (Witnessed::load(txn, import.id)?, Vec::new());
        for it in all.0.iter_mut().filter(|it| it.cleared_in.is_none()) {
            let pairs = [(&it.retracted, &self.retracted), (&it.blocks, &self.renewed)];
            if pairs.iter().any(|(its, own)| !its.intersection(own).is_empty()) {
                it.cleared_in = Some(import.version);
                followed.push(it.clone());
            }
        }
        let count = all.0.len();
        all.0.retain(|it| {
            !it.blocks.is_empty()
                || it.cleared_in.is_none() && it.retracted.intersection(&self.current).is_empty()
        });
        if !followed.is_empty() || all.0.len() < count {
            txn.put(keys::witnessed(import.id), &all);
        }
        Ok(followed)
    }

    /// For a new version of the `import`.
    pub(crate) fn record(&self, txn: &mut Txn, import: &Table) -> Result<()> {
        let followed = self.clear(txn, import)?;
        for Witness { import: id, blocks } in &self.witnesses {
            let Some(witness) = txn.find(&keys::table(*id))? else { continue };
            let ahead = Vec::from_iter(followed.iter().filter(|it| it.taken_by.0 == *id));
            let mut retracted = self.retracted.clone();
            if blocks.is_empty() {
                // It has only caught up with the witness.
                if ahead.iter().any(|it| !it.blocks.is_empty()) {
                    continue;
                }
                retracted = retracted.union(&self.current);
            }
            let mut all = Witnessed::load(txn, *id)?;
            all.0.push(WitnessedReorg {
                taken_by: (import.id, import.version),
                retracted,
                blocks: blocks.clone(),
                // One without blocks stays open, to show that this import was ahead.
                cleared_in: (!ahead.is_empty() && !blocks.is_empty()).then_some(witness.version),
            });
            txn.put(keys::witnessed(*id), &all);
        }
        Ok(())
    }
}
