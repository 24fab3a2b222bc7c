//! Which [`Census`] each bundle of an import has.
//!
//! A census never changes, and outlasts its files and its import. A version only names its censuses,
//! by ranges, so an append stores those of the bundles that it touches.

use std::collections::BTreeSet;
use std::ops::Range;

use derive_more::{From, Into};
use rangemap::RangeMap;
use rebundle_model::census::Census;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, TableId, UnixMillis};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::keys;
use crate::state::txn::Txn;
use crate::state::versioned::{self, Versioned};
use crate::{Records, Result};

/// Drawn for each import, so that its censuses can be stored before it is known to succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct CensusId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stamp {
    pub census: CensusId,
    pub trust: Trust,
}

/// That of a bundle's weakest block. It spares most checks the census itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Trust {
    /// There was no census when this was recorded. There may never be one.
    Uncounted,
    Unsure,
    /// Only its census can tell. Earlier formats took a count of files for a proof, and no file's name.
    #[serde(alias = "vouched")]
    Sure,
    /// It is [complete](Census::is_complete).
    #[serde(rename = "complete")]
    Vouched,
}

impl Trust {
    pub fn of(bundle: BundleId, census: &Census) -> Self {
        if !census.unsure.is_empty() {
            Self::Unsure
        } else if census.is_complete(bundle, &BlockSet::default()) {
            Self::Vouched
        } else {
            Self::Sure
        }
    }
}

/// In block order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stamps(Vec<(BlockRange, Stamp)>);

/// Those of one version of an import.
#[derive(Serialize, Deserialize, ToSchema, From, Into)]
pub struct StampsRecord(Versioned<Stamped>);

#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema, From, Into)]
pub struct Stamped(BlockRange, Stamp);

impl versioned::Record for StampsRecord {
    type Entry = Stamped;
}

impl Stamps {
    pub fn load(records: &dyn Records, import: TableId, version: TableVersion) -> Result<Self> {
        let stamps = versioned::load(records, |it| keys::stamps(import, it), version)?;
        Ok(Self(stamps.into_iter().flatten().map(Into::into).collect()))
    }

    pub(crate) fn store(
        &self,
        txn: &mut Txn,
        import: TableId,
        version: TableVersion,
    ) -> Result<()> {
        let stamps = Vec::from_iter(self.iter().map(Stamped::from));
        versioned::store(txn, |it| keys::stamps(import, it), version, &stamps)
    }

    pub fn iter(&self) -> impl Iterator<Item = (BlockRange, Stamp)> {
        self.0.iter().copied()
    }

    pub fn at(&self, bundle: BundleId) -> Option<Stamp> {
        self.overlapping(bundle.blocks()).next().map(|(_, stamp)| stamp)
    }

    /// Cut to these blocks.
    pub fn overlapping(&self, blocks: BlockRange) -> impl Iterator<Item = (BlockRange, Stamp)> {
        let rest = &self.0[self.0.partition_point(|(it, _)| it.end <= blocks.start)..];
        rest.iter().take_while(move |(it, _)| it.start < blocks.end).map(move |&(it, stamp)| {
            (BlockRange { start: it.start.max(blocks.start), end: it.end.min(blocks.end) }, stamp)
        })
    }

    #[must_use]
    pub fn within(&self, bundles: &BundleSet) -> Self {
        Self(bundles.ranges().iter().flat_map(|it| self.overlapping(*it)).collect())
    }

    /// Takes the `other`'s stamps where it has none. It rebuilds only the stretch that those lie in.
    pub fn fill_from(&mut self, other: &Self) {
        let Some(((first, _), (last, _))) = other.0.first().zip(other.0.last()) else { return };
        let start = self.0.partition_point(|(it, _)| it.end < first.start);
        let end = self.0.partition_point(|(it, _)| it.start <= last.end);
        let near: Self = other.iter().chain(self.0[start..end].iter().copied()).collect();
        self.0.splice(start..end, near.0);
    }

    pub fn bundles(&self) -> BundleSet {
        BundleSet::covering(self.iter().map(|(blocks, _)| blocks))
    }

    pub fn with_trust(&self, trust: Trust) -> BundleSet {
        BundleSet::covering(self.iter().filter(|(_, it)| it.trust == trust).map(|it| it.0))
    }

    /// The bundles that have the same census in both.
    pub fn shared_with(&self, other: &Self) -> BundleSet {
        BundleSet::covering(self.iter().flat_map(|(blocks, own)| {
            other.overlapping(blocks).filter(move |(_, it)| it.census == own.census).map(|it| it.0)
        }))
    }
}

/// Where two overlap, the later one holds.
impl FromIterator<(BlockRange, Stamp)> for Stamps {
    fn from_iter<I: IntoIterator<Item = (BlockRange, Stamp)>>(stamps: I) -> Self {
        let joined: RangeMap<_, _> =
            stamps.into_iter().map(|(it, stamp)| (it.start..it.end, stamp)).collect();
        let range = |(Range { start, end }, stamp)| (BlockRange { start, end }, stamp);
        Self(joined.into_iter().map(range).collect())
    }
}

/// The censuses and hashes of one [`CensusId`], while no version names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingCensus {
    pub import: TableId,
    pub id: CensusId,
    pub at: UnixMillis,
    /// Some may be deleted already.
    pub is_abandoned: bool,
}

/// An import that has retained bundles without a census.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Uncounted {
    pub import: TableId,
    /// Until then, commits wait for the censuses that they need. Afterwards, those that are still
    /// lacking are of files that could not be read.
    pub was_tried: bool,
    /// The versions that took their files to have no holes. Counting finds what they are unsure of.
    pub unjudged: BTreeSet<TableVersion>,
}
