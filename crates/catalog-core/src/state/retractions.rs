//! The blocks that `import --from-block` has taken from a source.
//!
//! A census counts the retractions that had reached its bundle when it was taken. So whatever was made
//! from it, through any tables, knows which have come since.

use rebundle_model::census::Census;
use rebundle_model::table::{FileMark, TableVersion};
use rebundle_model::{BlockRange, BundleId, BundleSet, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retraction {
    /// Up to the end of the last bundle that the source had. It may be empty.
    pub blocks: BlockRange,
    /// Those that it took rows from, or added only some of.
    pub files: Vec<FileMark>,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retractions(Vec<Made>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = MadeRetraction)]
struct Made {
    retraction: Retraction,
    /// The one that it made, until a restore undoes that.
    version: Option<TableVersion>,
}

impl Retractions {
    pub fn load(records: &dyn Records, import: TableId) -> Result<Self> {
        Ok(records.find(&keys::retractions(import))?.unwrap_or_default())
    }

    pub(crate) fn push(&mut self, retraction: Retraction, version: TableVersion) {
        self.0.push(Made { retraction, version: Some(version) });
    }

    /// For a source that has been given the files of that version again.
    pub(crate) fn undo_after(txn: &mut Txn, import: TableId, version: TableVersion) -> Result<()> {
        if let Some(mut all) = txn.find(&keys::retractions(import))? {
            all.0.iter_mut().for_each(|made| _ = made.version.take_if(|it| *it > version));
            txn.put(keys::retractions(import), &all);
        }
        Ok(())
    }

    fn standing(&self) -> impl Iterator<Item = &Retraction> {
        self.0.iter().filter(|it| it.version.is_some()).map(|it| &it.retraction)
    }

    pub fn files(&self) -> Vec<FileMark> {
        self.standing().flat_map(|it| &it.files).copied().collect()
    }

    pub(crate) fn bundles(&self) -> BundleSet {
        BundleSet::covering(self.standing().map(|it| it.blocks))
    }

    /// The blocks of the one that made this version.
    pub(crate) fn of_version(&self, version: TableVersion) -> Option<BlockRange> {
        self.0.last().filter(|it| it.version == Some(version)).map(|it| it.retraction.blocks)
    }

    fn reaching(&self, bundle: BundleId) -> impl Iterator<Item = &Made> {
        self.0.iter().filter(move |it| BundleSet::covering([it.retraction.blocks]).contains(bundle))
    }

    pub(crate) fn count_in(&self, bundle: BundleId) -> usize {
        self.reaching(bundle).count()
    }

    /// The blocks of a bundle that have been retracted since it had this census.
    pub(crate) fn since(&self, bundle: BundleId, census: Option<&Census>) -> Option<BlockRange> {
        let later = self.reaching(bundle).skip(census.map_or(0, |it| it.retractions));
        let first = later.filter(|it| it.version.is_some()).map(|it| it.retraction.blocks.start);
        Some(BlockRange { start: first.min()?.max(bundle.first_block()), ..bundle.blocks() })
    }
}
