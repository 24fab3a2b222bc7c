//! Whether a source's next version is on another fork: by its block hashes, or else by its rows.

use std::collections::BTreeMap;
use std::slice::from_ref;

use rebundle_catalog_core::censuses::Stamps;
use rebundle_catalog_core::chains::Witnesses;
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{Result, chains};
use rebundle_model::api::tables::Import;
use rebundle_model::chains::Divergence;
use rebundle_model::inspection::CompareCopies;
use rebundle_model::inspection_link::Asker;
use rebundle_model::likeness::{Excerpt, MatchValues};
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet, TableId};
use rebundle_node::Caller;
use rebundle_sources::columns::{find, is_surely_stamp, merge};

use crate::{Shared, stored};

/// One worker reads their rows. Earlier ones count as unread.
const MAX_BLOCKS_READ: u64 = 10_000;
/// Of two sources, on either side of a fork.
const BLOCKS_MATCHED: u64 = 500;

/// A source's present version, and the next, whose hashes have been recorded under these `stamps`.
pub struct Versions<'a> {
    pub table: &'a Table,
    pub old: &'a Import,
    pub new: &'a Import,
    pub stamps: &'a Stamps,
}

impl Versions<'_> {
    /// The imports that a reorg of the blocks which come `again` would concern, and what those show.
    pub async fn hear(
        &self,
        shared: &Shared,
        caller: &Caller,
        again: &BlockSet,
        is_retraction: bool,
    ) -> Result<(Witnesses, Divergence)> {
        let Some(BlockRange { start, .. }) = again.hull() else { return Ok(Default::default()) };
        let (table, blocks) =
            (self.table.clone(), again.intersection(&self.old.listing.coverage().known));
        let witnesses =
            stored::read(&shared.state, move |it| Witnesses::find(it, &table, start)).await?;
        if witnesses.is_empty() && !is_retraction {
            return Ok(Default::default());
        }
        Ok((witnesses, self.compare(shared, caller, &blocks, is_surely_stamp).await?))
    }

    /// For each of the `witnesses` whose reorg the blocks that come `again` would follow, the first in which their
    /// shared columns show another fork.
    pub async fn mismatches(
        &self,
        shared: &Shared,
        caller: &Caller,
        witnesses: &Witnesses,
        again: &BlockSet,
    ) -> Result<BTreeMap<TableId, u64>> {
        let (id, witnesses, mut found) = (self.table.id, witnesses.clone(), BTreeMap::new());
        for (table, doubted) in
            stored::read(&shared.state, move |it| witnesses.ahead_of(it, id)).await?
        {
            let Some(doubted) = doubted.hull().filter(|it| again.contains(it.start)) else {
                continue;
            };
            let current = super::current(shared, &table.name).await?;
            let Some((_, other)) = current.filter(|it| it.0.id == table.id) else { continue };
            let (keys, question) = (
                super::keys_of(caller, shared.node.settings())?,
                matching([self.new, &other], doubted),
            );
            let first =
                shared.inspector.ask_with(keys, Asker::User(caller.name()), question).await?;
            found.extend(first.map(|it| (table.id, it)));
        }
        Ok(found)
    }

    /// Where their rows part, if a reorg can have reached the blocks that come `again`, and no hashes would show it.
    pub async fn compare_ends(
        &self,
        shared: &Shared,
        caller: &Caller,
        again: &BlockSet,
    ) -> Result<Option<Divergence>> {
        let known = self.old.listing.coverage().known;
        let (blocks, last) = (again.intersection(&known), chains::unsettled(&known));
        if !blocks.overlaps(last)
            || self.table.pin().is_lookup()
            || self.compare_hashes(shared, &blocks.intersection(&last.into())).await?.is_some()
        {
            return Ok(None);
        }
        self.compare_rows(shared, caller, &blocks, is_surely_stamp).await.map(Some)
    }

    /// Rows are compared without their stamps.
    pub async fn compare(
        &self,
        shared: &Shared,
        caller: &Caller,
        blocks: &BlockSet,
        is_stamp: fn(&SourceColumn) -> bool,
    ) -> Result<Divergence> {
        match self.compare_hashes(shared, blocks).await? {
            Some(found) => Ok(found),
            None => self.compare_rows(shared, caller, blocks, is_stamp).await,
        }
    }

    pub fn comparison(&self, blocks: BlockSet, columns: Vec<SourceColumn>) -> CompareCopies {
        let [originals, copies] = self.old.unshared(Some(self.new)).map(|files| {
            let has_rows = |it: &&SourceFile| it.rows > 0 && blocks.overlaps(it.blocks);
            files.iter().filter(has_rows).cloned().collect()
        });
        let block_column = self.old.block_column.clone();
        CompareCopies { originals, copies, columns, block_column, blocks }
    }

    async fn compare_hashes(
        &self,
        shared: &Shared,
        blocks: &BlockSet,
    ) -> Result<Option<Divergence>> {
        let (table, stamps, blocks) = (self.table.clone(), self.stamps.clone(), blocks.clone());
        stored::read(&shared.state, move |it| chains::divergence(it, (&table, &stamps), &blocks))
            .await
    }

    async fn compare_rows(
        &self,
        shared: &Shared,
        caller: &Caller,
        all: &BlockSet,
        is_stamp: fn(&SourceColumn) -> bool,
    ) -> Result<Divergence> {
        let Self { old, new, .. } = self;
        let last = BlockRange { start: all.end().saturating_sub(MAX_BLOCKS_READ), end: u64::MAX };
        let blocks = all.intersection(&last.into());
        let block_column = old.block_column.clone();
        // The old files can be read with a type that has only been widened.
        let merged = new.columns.iter().filter_map(|it| {
            merge(from_ref(find(&old.columns, &it.name)?), from_ref(it)).ok()?.pop()
        });
        let merged = Vec::from_iter(merged);
        let columns = new.columns.iter().filter(|it| merged.contains(it));
        let columns =
            Vec::from_iter(columns.filter(|it| it.name == block_column || !is_stamp(it)).cloned());
        if blocks.is_empty() || columns.iter().all(|it| it.name != block_column) {
            return Ok(Divergence { unread: all.clone(), ..Divergence::default() });
        }
        let earlier = all.difference(&blocks);
        let question = self.comparison(blocks, columns);
        let keys = super::keys_of(caller, shared.node.settings())?;
        let found = shared.inspector.ask_with(keys, Asker::User(caller.name()), question).await?;
        Ok(Divergence { unread: found.unread.union(&earlier), ..found })
    }
}

fn matching(both: [&Import; 2], BlockRange { start: from, end }: BlockRange) -> MatchValues {
    let blocks = BlockRange {
        start: from.saturating_sub(BLOCKS_MATCHED),
        end: end.min(from + BLOCKS_MATCHED),
    };
    let is_shared = |own: &&SourceColumn| {
        !is_surely_stamp(own)
            && both
                .iter()
                .all(|it| it.block_column != own.name && find(&it.columns, &own.name).is_some())
    };
    let names = Vec::from_iter(both[0].columns.iter().filter(is_shared).map(|it| &it.name));
    let has_rows = |it: &&SourceFile| it.rows > 0 && blocks.overlaps(it.blocks);
    let sides = both.map(|Import { columns, block_column, listing }| {
        let read = names.iter().copied().chain([block_column]);
        Excerpt {
            files: listing.files.iter().filter(has_rows).cloned().collect(),
            columns: read.filter_map(|it| find(columns, it)).cloned().collect(),
            block_column: block_column.clone(),
            blocks: blocks.into(),
        }
    });
    MatchValues { sides, from }
}
