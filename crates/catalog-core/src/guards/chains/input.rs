//! The chains behind a table.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::chains::{BlockHashes, ChainName, InputName};
use rebundle_model::table::TableVersion;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, BundleSet, TableId, TableName};

use crate::lineage::chains::{self, Chain};
use crate::state::censuses::{CensusId, Stamp, Stamps};
use crate::state::chains::ChainIndex;
use crate::state::keys;
use crate::state::provenance::Imports;
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::{Records, Result};

/// The rows that one import has of one chain, as some table read them.
#[derive(Clone)]
pub struct Input {
    pub name: InputName,
    pub import: TableId,
    pub chain: ChainName,
    /// As in a [`Chain`].
    pub label: ChainName,
    /// The import names no other.
    pub is_only_chain: bool,
    /// Of all the import's bundles that the table read.
    pub stamps: Stamps,
    /// Those in which this chain may have rows.
    pub with_rows: BundleSet,
    /// Those in which it may have hashes.
    pub with_hashes: BundleSet,
    /// The [`ChainIndex::order`](crate::state::chains::ChainIndex::order) of each of its censuses.
    orders: Arc<BTreeMap<CensusId, u64>>,
    /// Otherwise its hashes are still being read, as after an upgrade.
    pub is_counted: bool,
}

impl Input {
    /// It leaves out the `imports` that show no chain.
    pub fn all(records: &dyn Records, table: &TableName, imports: &Imports) -> Result<Vec<Self>> {
        let each = imports.iter().map(|(import, name, _, stamps)| {
            let name = InputName { import: name.clone(), table: table.clone() };
            Self::of_import(records, &name, import, stamps)
        });
        each.flatten_ok().collect()
    }

    fn of_import(
        records: &dyn Records,
        name: &InputName,
        import: TableId,
        stamps: &Stamps,
    ) -> Result<Vec<Self>> {
        let censuses = stamps.iter().map(|it| it.1.census).unique_by(|it| it.0).collect_vec();
        let indexes =
            records.find_many(censuses.iter().map(|it| keys::chain_index(import, *it)))?;
        let orders = censuses.iter().zip(&indexes);
        let orders = orders.filter_map(|(census, index)| Some((*census, index.as_ref()?.order)));
        let orders = Arc::new(BTreeMap::from_iter(orders));
        let chains = chains::of(records, import, stamps)?;
        let is_counted = records.find(&keys::uncounted(import))?.is_none();
        let is_only_chain = chains.len() == 1;
        let inputs = chains.into_iter().map(|it| {
            let Chain { name: chain, label, with_rows, with_hashes, .. } = it;
            let (name, stamps) = (name.clone(), stamps.clone());
            Self {
                name,
                import,
                chain,
                label,
                is_only_chain,
                stamps,
                with_rows,
                with_hashes: with_hashes.bundles(),
                orders: orders.clone(),
                is_counted,
            }
        });
        Ok(inputs.collect())
    }

    pub fn within(&self, bundles: &BundleSet) -> Self {
        Self {
            stamps: self.stamps.within(bundles),
            with_rows: self.with_rows.intersection(bundles),
            with_hashes: self.with_hashes.intersection(bundles),
            ..self.clone()
        }
    }

    /// As its import is now. None if that is gone, or no longer has this chain.
    pub fn present(&self, records: &dyn Records) -> Result<Option<Self>> {
        let table = records.find(&keys::table(self.import))?;
        let Some(table) = table.filter(|it| it.retains(it.version)) else { return Ok(None) };
        self.with_stamps(records, &Stamps::load(records, self.import, table.version)?)
    }

    /// As its import had these `bundles` before each retraction that reached them.
    pub fn before_reorgs(&self, records: &dyn Records, bundles: &BundleSet) -> Result<Vec<Self>> {
        let retractions = Retractions::load(records, self.import)?;
        let each = retractions.standing().map(|it| it.former.within(bundles));
        each.map(|it| self.with_stamps(records, &it)).flatten_ok().collect()
    }

    /// Those that it has in these `bundles`.
    pub fn hashes(
        &self,
        records: &dyn Records,
        bundles: &BundleSet,
    ) -> Result<BTreeMap<BundleId, BlockHashes>> {
        let stamped =
            bundles.iter().filter_map(|it| Some((it, self.stamps.at(it)?.census))).collect_vec();
        let found = records
            .find_many(stamped.iter().map(|it| keys::block_hashes(self.import, it.1, it.0)))?;
        let each = stamped.iter().zip(found);
        Ok(each.filter_map(|(it, found)| Some((it.0, found?.0.remove(&self.label)?))).collect())
    }

    fn with_stamps(&self, records: &dyn Records, stamps: &Stamps) -> Result<Option<Self>> {
        let chains = Self::of_import(records, &self.name, self.import, stamps)?;
        Ok(chains.into_iter().find(|it| it.chain == self.chain))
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
        (self.import, &self.chain) == (other.import, &other.chain)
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
        let table = records.find(&keys::table(self.import))?;
        let (mut left, mut found) = (self.with_hashes.clone(), Vec::new());
        for version in table.iter().flat_map(|it| it.oldest.0..=it.version.0).rev() {
            if left.is_empty() {
                break;
            }
            let whole = Stamps::load(records, self.import, TableVersion(version))?;
            let own = whole.shared_with(&self.stamps).intersection(&left);
            let Some(last) = own.ranges().last() else { continue };
            let before = BlockRange { start: 0, end: last.end - BUNDLE_BLOCKS };
            let stamps = whole.overlapping(before).filter(|it| it.0.start < it.0.end).collect();
            let chains = Self::of_import(records, &self.name, self.import, &stamps)?;
            found.extend(chains.into_iter().find(|it| it.chain == self.chain));
            left = left.difference(&own);
        }
        found.extend(self.expired_ancestors(records, &left)?);
        Ok(found)
    }

    /// Hashes outlast their versions. The first of a stretch of these `bundles` follows the last that had been
    /// recorded of the bundle before it. That matters only where the table has read later ones there.
    fn expired_ancestors(
        &self,
        records: &dyn Records,
        bundles: &BundleSet,
    ) -> Result<Option<Self>> {
        let firsts = self.stamps.within(bundles);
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
            let spans = |it: &ChainIndex| {
                it.chains
                    .get(&self.label)
                    .is_some_and(|it| BundleSet::covering([it.blocks]).contains(before))
            };
            let earlier = indexes.iter().filter(|it| it.1.order <= order && spans(&it.1));
            let last = earlier.max_by_key(|it| it.1.order);
            // One more reaches below any reorg, and shows that they are of one chain.
            let blocks = BlockRange {
                start: before.first_block().saturating_sub(BUNDLE_BLOCKS),
                ..before.blocks()
            };
            stamps.extend(last.map(|it| (blocks, Stamp { census: it.0, ..stamp })));
        }
        self.with_stamps(records, &stamps.into_iter().collect())
    }

    /// With the other bundles of the import's version that `these` were read from, if it is retained.
    /// A table may have no more of a chain than its forked end.
    pub fn widened(&self, records: &dyn Records, these: &BundleSet) -> Result<Self> {
        let table = records.find(&keys::table(self.import))?;
        for version in table.iter().flat_map(|it| it.oldest.0..=it.version.0).rev() {
            let whole = Stamps::load(records, self.import, TableVersion(version))?;
            if whole.shared_with(&self.stamps).intersects(these) {
                let stamps = whole.iter().chain(self.stamps.iter()).collect();
                let chains = Self::of_import(records, &self.name, self.import, &stamps)?;
                return Ok(chains
                    .into_iter()
                    .find(|it| it.chain == self.chain)
                    .expect("it only grew"));
            }
        }
        Ok(self.clone())
    }
}
