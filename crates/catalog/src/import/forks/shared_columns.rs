//! Where block hashes cannot compare two imports, a column that both have may show two forks.

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Doubts, Neighbour, Records, Renewal, Result, chains, read};
use rebundle_model::BlockRange;
use rebundle_model::inspection::{Excerpt, MatchValues};
use rebundle_model::inspection_link::Asker;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_node::Caller;
use rebundle_sources::columns::find;

use super::Versions;
use crate::{Shared, stored};

/// In these before a reorg, two sources show which of their columns agree.
const BLOCKS_BEFORE: u64 = 500;
/// Those columns are compared in these, which allow for an import that begins well before the fork.
const BLOCKS_AFTER: u64 = 2000;
/// Without a reorg, in these before the end of the shorter, where its export may have had an orphaned tip.
const BLOCKS_AT_THE_TIP: u64 = 500;
const COMPARED_AT_ONCE: usize = 8;

/// Only such columns are read at each append.
fn is_a_hash(column: &SourceColumn) -> bool {
    column.name.to_lowercase().ends_with("hash")
}

impl Versions<'_> {
    /// Whether a column that it shares with an `other` import shows two forks in these `blocks`.
    pub(super) async fn is_disputed(
        &self,
        shared: &Shared,
        caller: &Caller,
        other: &Table,
        BlockRange { start, end }: BlockRange,
    ) -> Result<bool> {
        let blocks = BlockRange { start, end: end.min(start + BLOCKS_AFTER) };
        Ok(self.first_mismatch(shared, caller, (other, blocks), false).await?.is_some())
    }

    /// For a version without a reorg. Gives its `renewal` the imports that its new blocks show to be on another fork.
    pub(super) async fn find_rivals(
        &self,
        shared: &Shared,
        caller: &Caller,
        renewal: &mut Renewal,
    ) -> Result<()> {
        let [had, end] = [self.old, self.new].map(|it| it.listing.coverage().known.end());
        if end <= had || !self.new.columns.iter().any(is_a_hash) {
            return Ok(());
        }
        let (table, stamps) = (self.table.clone(), self.stamps.clone());
        let find = move |it: &dyn Records| {
            let doubts = |of, by| {
                let all = Doubts::load(it, of)?;
                Result::Ok(all.iter().any(|it| it.taken_by.0 == by && !it.open().is_empty()))
            };
            let mut found = Vec::new();
            for (other, neighbour) in chains::neighbours(it, (&table, &stamps), had, false)? {
                if !doubts(table.id, other.id)? && !doubts(other.id, table.id)? {
                    found.push((other, neighbour));
                }
            }
            Ok(found)
        };
        let compare = |(table, other): (Table, Neighbour)| async move {
            let end = end.min(other.end);
            let blocks = BlockRange { start: had.max(end.saturating_sub(BLOCKS_AT_THE_TIP)), end };
            let found = self.first_mismatch(shared, caller, (&table, blocks), true).await?;
            Result::Ok(found.map(|from| (Neighbour { is_disputed: true, ..other }, from)))
        };
        let mut others = stored::read(&shared.state, find).await?;
        let behind = others.iter().map(|it| &it.1).filter(|it| it.end < end);
        renewal.behind = behind.map(|it| (it.import, it.end.max(had))).collect();
        others.retain(|it| had < it.1.end);
        let each = stream::iter(others).map(compare);
        let found: Vec<_> = each.buffered(COMPARED_AT_ONCE).try_collect().await?;
        renewal.rivals = found.into_iter().flatten().collect();
        Ok(())
    }

    /// Among these `blocks`. None too if they share no column.
    async fn first_mismatch(
        &self,
        shared: &Shared,
        caller: &Caller,
        (other, BlockRange { start: from, end }): (&Table, BlockRange),
        is_unprompted: bool,
    ) -> Result<Option<u64>> {
        let (own, blocks) =
            (self.new, BlockRange { start: from.saturating_sub(BLOCKS_BEFORE), end });
        let TableKind::Imported(columns) = &other.kind else { return Ok(None) };
        let is_shared = |it: &&SourceColumn| {
            ![&own.block_column, &other.block_column].contains(&&it.name)
                && find(columns, &it.name).is_some()
                && (!is_unprompted || is_a_hash(it))
        };
        let names = Vec::from_iter(own.columns.iter().filter(is_shared).map(|it| &it.name));
        if names.is_empty() {
            return Ok(None);
        }
        let version = (other.id, other.version);
        let files = shared.read(move |it| read::files_in(it, version, blocks, "")).await?;
        let excerpt = |files: &[SourceFile], columns: &[SourceColumn], block_column: &String| {
            let read = names.iter().copied().chain([block_column]);
            let has_rows = |it: &&SourceFile| it.rows > 0 && blocks.overlaps(it.blocks);
            Excerpt {
                files: files.iter().filter(has_rows).cloned().collect(),
                columns: read.filter_map(|it| find(columns, it)).cloned().collect(),
                block_column: block_column.clone(),
                blocks: blocks.into(),
            }
        };
        let sides = [
            excerpt(&own.listing.files, &own.columns, &own.block_column),
            excerpt(&files, columns, &other.block_column),
        ];
        let keys = super::super::keys_of(caller, shared.node.settings())?;
        let question = MatchValues { sides, from, is_unprompted };
        shared.inspector.ask_with(keys, Asker::User(caller.name()), question).await
    }
}
