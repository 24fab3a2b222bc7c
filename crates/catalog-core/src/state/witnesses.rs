//! The reorgs that other imports of an import's chain have taken, where hashes cannot show its own fork.

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

/// Of the reorgs that left none of a witness's rows in doubt. Older ones are forgotten.
const MAX_HARMLESS_REORGS: usize = 64;

/// Another import of the chain on which one has renewed blocks. See [`WitnessedReorg`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witness {
    pub import: TableId,
    pub blocks: BlockSet,
    pub signs: BlockSet,
    pub overlapped: BlockSet,
    /// Its own version that has had those blocks from the same round of extractions.
    pub cleared: Option<(TableVersion, BlockSet)>,
    /// Its values show that it has these from another fork, whichever reorgs it has taken.
    pub disputed: BlockSet,
}

/// What one version of an import says of its chain's forks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Testimony {
    /// The blocks in which it may have changed its fork.
    pub forked: BlockSet,
    pub witnesses: Vec<Witness>,
    /// The blocks that it has from a new extraction, or names in `--blocks`.
    pub renewed: BlockSet,
    /// Where its blocks end.
    pub end: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Witnessed(pub Vec<WitnessedReorg>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WitnessedReorg {
    /// The import that took it, and the version in which it did.
    pub taken_by: (TableId, TableVersion),
    /// That version's [`Testimony::renewed`].
    pub renewed: BlockSet,
    /// And its [`Testimony::end`].
    #[serde(default)]
    pub end: u64,
    /// If the witness changes its fork in any of these, it only follows.
    pub signs: BlockSet,
    /// Those in which the witness's rows were in doubt.
    pub blocks: BlockSet,
    /// If that version changed no rows, the witness's blocks that it renewed. It may be on a new fork all the same.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub overlapped: BlockSet,
    /// The witness's own versions that have renewed any of those.
    pub cleared: Vec<(TableVersion, BlockSet)>,
}

impl WitnessedReorg {
    /// Those of `blocks` that the witness has not renewed since.
    pub fn uncleared(&self, blocks: &BlockSet) -> BlockSet {
        self.cleared.iter().fold(blocks.clone(), |left, it| left.difference(&it.1))
    }
}

impl Witnessed {
    pub fn load(records: &dyn Records, import: TableId) -> Result<Self> {
        Ok(records.find(&keys::witnessed(import))?.unwrap_or_default())
    }

    /// For an import that has been given the files of that version again.
    pub(crate) fn undo_after(txn: &mut Txn, import: TableId, version: TableVersion) -> Result<()> {
        let tables = txn.all(keys::tables())?;
        for Table { id, .. } in tables.iter().filter(|it| matches!(it.kind, TableKind::Imported(_)))
        {
            Self::edit(txn, *id, |all| {
                for it in all {
                    if *id == import {
                        it.cleared.retain(|it| it.0 <= version);
                    } else if it.taken_by.0 == import && it.taken_by.1 > version {
                        (it.signs, it.overlapped) = Default::default();
                    }
                }
            })?;
        }
        Ok(())
    }

    fn edit(
        txn: &mut Txn,
        import: TableId,
        edit: impl FnOnce(&mut Vec<WitnessedReorg>),
    ) -> Result<()> {
        let old = Self::load(txn, import)?;
        let mut new = old.clone();
        edit(&mut new.0);
        if new != old {
            txn.put(keys::witnessed(import), &new);
        }
        Ok(())
    }
}

impl Testimony {
    /// Clears the `import` of the blocks that it has renewed.
    pub(crate) fn clear(&self, txn: &mut Txn, import: &Table) -> Result<()> {
        Witnessed::edit(txn, import.id, |all| {
            for it in all {
                let blocks = it
                    .uncleared(&it.blocks.union(&it.signs).union(&it.overlapped))
                    .intersection(&self.renewed);
                if !blocks.is_empty() {
                    it.cleared.push((import.version, blocks));
                }
            }
        })
    }

    pub(crate) fn has_dispute(&self) -> bool {
        self.witnesses.iter().any(|it| !it.disputed.is_empty())
    }

    /// For a new version of the `import`.
    pub(crate) fn record(&self, txn: &mut Txn, import: &Table) -> Result<()> {
        let Witnessed(mut followed) = Witnessed::load(txn, import.id)?;
        followed.retain(|it| !it.uncleared(&it.signs).intersection(&self.forked).is_empty());
        self.clear(txn, import)?;
        for Witness { import: id, blocks, signs, overlapped, cleared, disputed } in &self.witnesses
        {
            let mut reorg = WitnessedReorg {
                taken_by: (import.id, import.version),
                renewed: self.renewed.clone(),
                end: self.end,
                signs: signs.clone(),
                blocks: blocks.clone(),
                overlapped: overlapped.clone(),
                cleared: Vec::from_iter(cleared.clone()),
            };
            for it in followed.iter().filter(|it| it.taken_by.0 == *id) {
                if it.blocks.is_empty() && !it.signs.difference(&self.renewed).is_empty() {
                    // It had no need to follow that reorg, and begins later. So it may be the next one.
                    reorg.blocks = reorg.blocks.difference(&it.renewed);
                } else {
                    reorg.cleared.push((it.taken_by.1, it.renewed.clone()));
                }
            }
            (reorg.blocks, reorg.signs) =
                (reorg.blocks.union(disputed), reorg.signs.union(disputed));
            reorg.cleared.iter_mut().for_each(|it| it.1 = it.1.difference(disputed));
            Witnessed::edit(txn, *id, |all| {
                all.push(reorg);
                let mut harmless = all.iter().positions(|it| it.blocks.is_empty());
                if let Some(oldest) = harmless.nth_back(MAX_HARMLESS_REORGS) {
                    all.remove(oldest);
                }
            })?;
        }
        Ok(())
    }
}
