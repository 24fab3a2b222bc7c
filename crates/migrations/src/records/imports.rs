//! What one version of an import covers, and how its bundles are marked and stamped.

use std::collections::BTreeSet;

use rangemap::RangeMap;
use rebundle_model::table::TableVersion;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BlockSet, BundleId, BundleSet, TableId};
use serde::{Deserialize, Serialize};

use super::marks::{self, MarkMap, Marks};
use super::{keys, versioned};
use crate::Result;
use crate::txn::Txn;

/// What the bundles of an import, or of a run, lack.
#[derive(Default, Serialize, Deserialize)]
pub struct Holes {
    pub missing: BlockSet,
    /// Covered, but an import has no rows there, and nothing shows that there are none.
    pub unsure: BlockSet,
}

/// An import that has retained bundles without a census.
#[derive(Serialize, Deserialize)]
pub struct Uncounted {
    pub import: TableId,
    pub was_tried: bool,
    /// The versions that took their files to have no holes.
    pub unjudged: BTreeSet<TableVersion>,
}

pub fn bundles(txn: &Txn, import: TableId, version: TableVersion) -> Result<BundleSet> {
    txn.require(&format!("in/{import}/covered/{:020}", version.0))
}

/// As recorded.
pub struct Coverage {
    /// The import is known to lack every other block.
    pub blocks: BlockSet,
    /// Those that it is not unsure of.
    pub known: BlockSet,
}

pub fn coverage(txn: &Txn, import: TableId, version: TableVersion) -> Result<Coverage> {
    let Holes { missing, unsure } = txn.require(&keys::imported_holes(import, version))?;
    let blocks = BlockSet::from(&bundles(txn, import, version)?).difference(&missing);
    Ok(Coverage { known: blocks.difference(&unsure), blocks })
}

/// A version with no record of its marks, such as the first, marks all its bundles itself.
/// A lookup has none, so the first bundle stands for all of its rows.
pub fn marks(txn: &Txn, import: TableId, version: TableVersion) -> Result<MarkMap> {
    if let Some(marks) = versioned::load(txn, &format!("in/{import}/marks"), version)? {
        return Ok(Marks::from(marks).0);
    }
    let covered = bundles(txn, import, version)?;
    if covered.is_empty() {
        return Ok([(0..BUNDLE_BLOCKS, version.0)].into());
    }
    Ok(marks::marked(&covered, version.0))
}

/// Names the census of a bundle.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub census: u64,
    trust: Trust,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Trust {
    Uncounted,
    Unsure,
    Sure,
    Vouched,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(BlockRange, Stamp)>", into = "Vec<(BlockRange, Stamp)>")]
pub struct Stamps(pub RangeMap<u64, Stamp>);

impl From<Vec<(BlockRange, Stamp)>> for Stamps {
    fn from(all: Vec<(BlockRange, Stamp)>) -> Self {
        Self(all.into_iter().map(|(blocks, it)| (marks::range(blocks), it)).collect())
    }
}

impl From<Stamps> for Vec<(BlockRange, Stamp)> {
    fn from(Stamps(all): Stamps) -> Self {
        all.iter().map(|(range, it)| (marks::blocks(range), *it)).collect()
    }
}

impl Stamps {
    /// A bundle's census is named for its mark, which is all that runs recorded of it.
    pub fn of_marks(marks: &MarkMap) -> Self {
        let stamp = |census| Stamp { census, trust: Trust::Uncounted };
        Self(marks.iter().map(|(blocks, &mark)| (blocks.clone(), stamp(mark))).collect())
    }

    pub fn load(txn: &Txn, import: TableId, version: TableVersion) -> Result<Self> {
        let all = versioned::load(txn, &format!("in/{import}/stamps"), version)?;
        Ok(all.unwrap_or_default().into())
    }

    pub fn store(self, txn: &mut Txn, import: TableId, version: TableVersion) -> Result<()> {
        versioned::store::<(_, _)>(txn, &format!("in/{import}/stamps"), version, self.into())
    }

    pub fn census(&self, bundle: BundleId) -> Option<u64> {
        self.0.get(&bundle.first_block()).map(|it| it.census)
    }

    pub fn within(&self, bundles: &BundleSet) -> Self {
        Self(marks::within(&self.0, bundles))
    }

    pub fn bundles(&self) -> BundleSet {
        marks::bundles_of(&self.0)
    }

    pub fn uncounted(&self) -> BundleSet {
        let uncounted = self.0.iter().filter(|it| it.1.trust == Trust::Uncounted);
        BundleSet::covering(uncounted.map(|it| marks::blocks(it.0)))
    }

    /// The bundles that have the same census in both.
    pub fn shared_with(&self, other: &Self) -> BundleSet {
        BundleSet::covering(self.0.iter().flat_map(|(range, own)| {
            let same = other.0.overlapping(range).filter(|it| it.1.census == own.census);
            same.map(|it| marks::blocks(&marks::overlap(it.0, range)))
        }))
    }
}
