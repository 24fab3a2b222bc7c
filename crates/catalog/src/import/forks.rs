//! Whether a source's next version is on another fork: by its block hashes, or else by its rows.

mod quiet;
mod shared_columns;

use std::slice::from_ref;

use rebundle_catalog_core::censuses::{NewCensus, Stamps};
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{
    Doubts, Records, Renewal, Result, Retraction, block_hashes, chains, read,
};
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::chains::Divergence;
use rebundle_model::inspection::CompareCopies;
use rebundle_model::inspection_link::Asker;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_model::{BlockRange, BlockSet};
use rebundle_node::Caller;
use rebundle_sources::columns::{find, merge};

use crate::{Shared, stored};

/// One worker reads their rows. Earlier ones count as unread.
const MAX_BLOCKS_READ: u64 = 10_000;

/// A source's present version, and the next, whose hashes have been recorded under these `stamps`.
pub struct Versions<'a> {
    pub table: &'a Table,
    pub old: &'a Import,
    pub new: &'a Import,
    pub stamps: &'a Stamps,
    pub flags: ImportFlags,
}

impl Versions<'_> {
    /// What the next version says of forks, if its `--blocks` are those `named`. Unless it declares a `retraction`,
    /// its hashes may show one, which the `changed` censuses then count.
    pub async fn renewal(
        &self,
        shared: &Shared,
        caller: &Caller,
        (retraction, named): (&mut Option<Retraction>, BlockSet),
        mut changed: Vec<NewCensus>,
    ) -> Result<(Renewal, Vec<NewCensus>)> {
        let (table, is_declared) = (self.table.clone(), retraction.is_some());
        if !is_declared {
            let (table, covered) = (table.clone(), self.new.listing.coverage().blocks);
            let find = move |it: &dyn Records| {
                Ok((block_hashes::find_reorg(it, &table, (&covered, &mut changed))?, changed))
            };
            (*retraction, changed) = stored::read(&shared.state, find).await?;
        }
        let known = self.old.listing.coverage().known;
        let followed_until =
            if self.flags.followed { known.end().max(self.start_of_last_file()) } else { 0 };
        let own = Renewal { shown: self.shown(), followed_until, ..Renewal::default() };
        let Some(retraction) = retraction else {
            let mut renewal = Renewal { blocks: named, ..own };
            self.find_rivals(shared, caller, &mut renewal).await?;
            return Ok((renewal, changed));
        };
        let (from, id, stamps) = (retraction.blocks.start, table.id, self.stamps.clone());
        let find = move |it: &dyn Records| {
            let neighbours = chains::neighbours(it, (&table, &stamps), from, false)?;
            let others = Vec::from_iter(neighbours.iter().map(|it| it.0.id));
            let leaders = Doubts::leaders(it, (id, from), &others)?;
            Ok((neighbours, leaders, read::declarations(it, id)?.stamps))
        };
        let (neighbours, leaders, declared) = stored::read(&shared.state, find).await?;
        let is_stamp = |it: &SourceColumn| declared.contains(&it.name);
        let (mut renewed, mut is_reorg) = (retraction.taken(), true);
        let mut fork = Some(from);
        if is_declared {
            renewed = BlockRange { start: from, end: u64::MAX }.into();
            let found =
                self.compare(shared, caller, &renewed.intersection(&known), is_stamp).await?;
            retraction.same_until = found.same_until(&renewed, &known);
            fork = found.first_change;
            // An import that ended before the reorg has nothing to compare.
            is_reorg =
                found.first_change.is_some() || !found.unread.is_empty() || known.end() <= from;
        }
        let quiet = self.quiet_imports(shared, fork).await?;
        let behind = quiet.iter().filter_map(|it| Some((it.import, it.unseen.hull()?.start)));
        let mut renewal = Renewal {
            blocks: renewed.union(&named),
            from: Some(from),
            until: known.end().max(self.new.listing.coverage().known.end()),
            is_reorg,
            leaders,
            behind: behind.collect(),
            quiet,
            ..own
        };
        for (table, mut other) in neighbours {
            if from < other.end && renewal.leaders.iter().any(|it| it.import == table.id) {
                let blocks = BlockRange { start: from, end: other.end };
                other.is_disputed = self.is_disputed(shared, caller, &table, blocks).await?;
            }
            renewal.neighbours.push(other);
        }
        Ok((renewal, changed))
    }

    /// Rows are compared without their stamps.
    pub async fn compare(
        &self,
        shared: &Shared,
        caller: &Caller,
        blocks: &BlockSet,
        is_stamp: impl Fn(&SourceColumn) -> bool,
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
        is_stamp: impl Fn(&SourceColumn) -> bool,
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
