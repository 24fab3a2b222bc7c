//! How far a run reads each of the sources that it reads by the bundle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::table::{Listing, TableVersion};
use crate::{BlockRange, BlockSet, BundleSet, Coverage, TableId, TableName};

/// The sources of each arm of a function's unions. Arms that share one, or are joined, count as one.
/// There are none without a union.
pub type Arms = Vec<BTreeSet<TableId>>;

/// The blocks of each source's arm.
pub type Spans = BTreeMap<TableId, BlockRange>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Ends {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Vec<TableId>>)]
    pub arms: Arms,
    /// Only in a union of different chains. Outside its span a source is not read, and counts as empty.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<TableId, BlockRange>)]
    pub spans: Spans,
    /// Otherwise, the lowest end of the sources, if a rerun stops there.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub until: Option<u64>,
    /// Up to this block the target has rows of a union's other arms, where a retraction has shortened
    /// some sources. Those count as empty there.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kept_until: Option<u64>,
    /// Nothing is written before this block, since a source has been pruned.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pruned_until: Option<u64>,
}

impl Ends {
    /// From the first block of any span to the last.
    pub fn extent(&self) -> Option<BlockRange> {
        self.spans.values().copied().collect::<BlockSet>().hull()
    }

    /// The block from which a source's rows are not read.
    pub fn of(&self, source: TableId) -> Option<u64> {
        self.spans.get(&source).map(|it| it.end).or(self.until)
    }

    /// Leaves in the `listings` of these `sources` what a run without stages reads of them.
    pub fn cut(
        &self,
        sources: impl Iterator<Item = TableId>,
        listings: &mut [Arc<Listing>],
        is_refresh: bool,
    ) {
        Listing::extend_to(listings, self.kept_until);
        if !self.spans.is_empty() {
            for (id, listing) in sources.zip(listings) {
                Listing::end_at(listing, self.of(id));
                Listing::begin_at(listing, self.spans.get(&id).map_or(0, |it| it.start));
            }
        } else if is_refresh || self.until.is_some() {
            Listing::end_together(listings);
        }
    }

    /// The blocks that a source stands for in the run, if it `has` these.
    pub fn coverage(&self, source: TableId, has: &Coverage) -> Coverage {
        let later = self.of(source).map(|start| BlockRange { start, end: u64::MAX });
        let own = BlockSet::from_iter(self.spans.get(&source).copied());
        let empty = Coverage::exactly(BlockSet::from_iter(self.extent()).difference(&own));
        has.extended_to(self.kept_until.unwrap_or(0))
            .without(&BlockSet::from_iter(later))
            .union(&empty)
            .without(&self.pruned())
    }

    pub fn pruned(&self) -> BlockSet {
        self.pruned_until.map(|end| BlockRange { start: 0, end }).into_iter().collect()
    }
}

/// What a submit asks of the catalog before it chooses its bundles.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EndsQuestion {
    pub into: Option<TableName>,
    /// None if the output has no blocks, or the table is new.
    pub target: Option<TableId>,
    pub sources: Vec<(TableId, TableVersion)>,
    /// The tables with blocks that it reads whole. Stages read their sources so.
    pub whole: Vec<(TableId, TableVersion)>,
    pub arms: Arms,
    /// All that its `--blocks` allow.
    pub asked: BundleSet,
    /// For a refresh, those that its plan found.
    pub planned: Option<Spans>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndsAnswer {
    pub ends: Ends,
    /// The blocks that the target has beyond its sources, and only from blocks that were retracted.
    pub retracted: BlockSet,
    /// A table that is read whole, a source, and the block from which that has only other chains' rows.
    pub other_chains: Vec<([TableId; 2], u64)>,
    /// If the arms of a union end apart, and must not: the imports behind them that have no chain ID.
    pub without_chain: Vec<TableName>,
}
