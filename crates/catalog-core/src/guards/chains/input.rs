//! The chains behind a table.

use itertools::Itertools;
use rebundle_model::chains::InputName;
use rebundle_model::table::TableVersion;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, BundleSet, TableName};

use crate::lineage::chains::{self, Chain};
use crate::state::censuses::{Stamp, Stamps};
use crate::state::chains::ChainIndex;
use crate::state::provenance::{Imports, State};
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::{keys, load};
use crate::{Records, Result};

/// A chain, as some table read it.
#[derive(Clone)]
pub(super) struct Input {
    pub source: InputName,

    pub chain: Chain,
    /// Otherwise its hashes are still being read, as after an upgrade.
    pub is_counted: bool,
}

impl std::ops::Deref for Input {
    type Target = Chain;

    fn deref(&self) -> &Chain {
        &self.chain
    }
}

impl Input {
    /// It leaves out the `imports` that show no chain.
    pub fn all(records: &dyn Records, table: &TableName, imports: &Imports) -> Result<Vec<Self>> {
        let each = imports.iter().map(|(import, name, _, stamps)| {
            let source = InputName { import: name.clone(), table: table.clone() };
            Self::of_import(records, &source, (import, stamps))
        });
        each.flatten_ok().collect()
    }

    pub fn of_import(records: &dyn Records, source: &InputName, read: State) -> Result<Vec<Self>> {
        let is_counted = records.find(&keys::uncounted(read.0))?.is_none();
        let each = chains::of(records, read.0, read.1)?.into_iter();
        Ok(each.map(|chain| Self { source: source.clone(), chain, is_counted }).collect())
    }

    pub fn within(&self, bundles: &BundleSet) -> Self {
        let mut it = self.clone();
        it.chain.stamps = self.stamps.within(bundles);
        it.chain.with_rows = self.with_rows.intersection(bundles);
        it.chain.with_hashes = self.with_hashes.intersection(bundles);
        it
    }

    /// As its import is now. None if that is gone, or no longer has this chain.
    pub fn present(&self, records: &dyn Records) -> Result<Option<Self>> {
        let Some(table) = load::whole_table(records, self.import)? else { return Ok(None) };
        self.with_stamps(records, &Stamps::load(records, self.import, table.version)?)
    }

    /// As its import had these `bundles` before each retraction that reached them.
    pub fn before_reorgs(&self, records: &dyn Records, bundles: &BundleSet) -> Result<Vec<Self>> {
        let retractions = Retractions::load(records, self.import)?;
        let each = retractions.standing().map(|it| it.former.within(bundles));
        each.map(|it| self.with_stamps(records, &it)).flatten_ok().collect()
    }

    pub fn with_stamps(&self, records: &dyn Records, stamps: &Stamps) -> Result<Option<Self>> {
        let chains = Self::of_import(records, &self.source, (self.import, stamps))?;
        Ok(chains.into_iter().find(|it| it.name == self.name))
    }

    /// The stamps of each retained version of its import, newest first.
    fn versions(&self, records: &dyn Records) -> Result<impl Iterator<Item = Result<Stamps>>> {
        let all = load::table_with_id(records, self.import)?.into_iter();
        let all = all.flat_map(|it| it.oldest.0..=it.version.0).rev();
        Ok(all.map(move |it| Stamps::load(records, self.import, TableVersion(it))))
    }

    /// The bundles whose hashes were imported before those of an `other` version of its import.
    pub fn recorded_before(&self, other: &Self) -> BundleSet {
        BundleSet::covering(self.stamps.iter().flat_map(|(blocks, own)| {
            let own = self.orders.get(&own.census);
            let later = other.stamps.overlapping(blocks);
            later.filter(move |(_, its)| own < other.orders.get(&its.census)).map(|it| it.0)
        }))
    }

    /// Whether they are one input, though perhaps of two versions.
    pub fn is(&self, other: &Self) -> bool {
        (self.import, &self.name) == (other.import, &other.name)
    }

    /// The bundles that both have read from the same files.
    pub fn shared_with(&self, other: &Self) -> BundleSet {
        match self.import == other.import {
            true => self.stamps.shared_with(&other.stamps),
            false => BundleSet::default(),
        }
    }

    /// For each version of the import that some of its bundles were read from, the bundles
    /// before the last of those. Their blocks are the ones that it follows.
    pub fn ancestors(&self, records: &dyn Records) -> Result<Vec<Self>> {
        let (mut left, mut found) = (self.with_hashes.clone(), Vec::new());
        let mut versions = self.versions(records)?;
        while !left.is_empty()
            && let Some(whole) = versions.next().transpose()?
        {
            let own = whole.shared_with(&self.stamps).intersection(&left);
            let Some(last) = own.ranges().last() else { continue };
            let before = BlockRange { start: 0, end: last.end - BUNDLE_BLOCKS };
            let stamps = whole.overlapping(before).filter(|it| it.0.start < it.0.end).collect();
            found.extend(self.with_stamps(records, &stamps)?);
            left = left.difference(&own);
        }
        found.extend(self.expired_ancestors(records, &left)?);
        Ok(found)
    }

    /// Hashes outlast their versions. The first of a stretch of `these` bundles follows the last that had been
    /// recorded of the bundle before it. That matters only where the table has read later ones there.
    fn expired_ancestors(&self, records: &dyn Records, these: &BundleSet) -> Result<Option<Self>> {
        let firsts = self.stamps.within(these);
        let firsts = firsts.iter().filter_map(|(blocks, stamp)| {
            let before = BundleId::of_block(blocks.start.checked_sub(1)?);
            let order = self.orders.get(&stamp.census)?;
            (order < self.orders.get(&self.stamps.at(before)?.census)?)
                .then_some((before, stamp, *order))
        });
        let firsts = firsts.collect_vec();
        if firsts.is_empty() {
            return Ok(None);
        }
        let indexes = ChainIndex::all_of(records, self.import)?;
        let mut stamps = Vec::new();
        for (before, stamp, order) in firsts {
            let has_it = |it: &ChainIndex| {
                it.chains.get(&self.label).is_some_and(|it| it.blocks.overlaps(before.blocks()))
            };
            let earlier = indexes.iter().filter(|it| it.1.order <= order && has_it(&it.1));
            let last = earlier.max_by_key(|it| it.1.order);
            // One more reaches below any reorg, and shows that they are of one chain.
            let start = before.first_block().saturating_sub(BUNDLE_BLOCKS);
            let blocks = BlockRange { start, ..before.blocks() };
            stamps.extend(last.map(|it| (blocks, Stamp { census: it.0, ..stamp })));
        }
        self.with_stamps(records, &stamps.into_iter().collect())
    }

    /// With the other bundles of the import's version that `these` were read from, if it is retained.
    /// A table may have no more of a chain than its forked end.
    pub fn widened(&self, records: &dyn Records, these: &BundleSet) -> Result<Self> {
        let is_its_own = |it: &Stamps| it.shared_with(&self.stamps).intersects(these);
        let Some(whole) =
            self.versions(records)?.process_results(|mut all| all.find(is_its_own))?
        else {
            return Ok(self.clone());
        };
        Ok(self
            .with_stamps(records, &whole.iter().chain(self.stamps.iter()).collect())?
            .expect("it only grew"))
    }
}
