//! A retraction lifts every guard, so the import sees to it that blocks without a reorg keep their values.
//!
//! Those are the blocks that keep their hashes, and all before the first that changes in any other way.
//! The latter takes a column that tells blocks apart, or any fork would look like that.

use itertools::Itertools;
use rebundle_catalog_core::Result;
use rebundle_catalog_core::block_hashes::Overlap;
use rebundle_model::inspection::{FindLostValues, LostValues};
use rebundle_model::inspection_link::Asker;
use rebundle_model::{BlockRange, BlockSet, Problem};
use rebundle_node::Caller;
use rebundle_sources::columns::{find, is_surely_stamp};

use super::forks::Versions;
use crate::Shared;

/// Blocks times columns. One worker holds 96 bytes for each.
const CELLS_PER_QUESTION: usize = 200_000;

pub async fn refuse(
    shared: &Shared,
    caller: &Caller,
    versions @ Versions { table, old, new, .. }: &Versions<'_>,
    Overlap { blocks, confirmed, first_recount }: Overlap,
) -> Result<()> {
    let mut columns = new.columns.clone();
    columns.retain(|it| {
        it.name == new.block_column
            || find(&old.columns, &it.name).is_some() && !is_surely_stamp(it)
    });
    let each = blocks.ranges().iter().flat_map(|it| it.start..it.end);
    let ask =
        |page| FindLostValues(versions.comparison(BlockSet::of_blocks(page), columns.clone()));
    let questions = each
        .chunks(CELLS_PER_QUESTION.div_ceil(columns.len()))
        .into_iter()
        .map(|it| ask(it.collect_vec()))
        .collect();
    let keys = super::keys_of(caller, shared.node.settings())?;
    let found = shared.inspector.ask_all(keys, Asker::User(caller.name()), questions).await?;
    let end = found
        .iter()
        .filter_map(|it| it.first_other_change)
        .chain(first_recount)
        .min()
        .unwrap_or(u64::MAX);
    let is_shown = found.iter().any(|it| it.varies && it.column != new.block_column);
    let end = if is_shown { end } else { 0 };
    let unforked = confirmed.union(&BlockRange { start: 0, end }.into());
    let (mut lost, mut names) = (BlockSet::default(), Vec::new());
    for LostValues { column, blocks, .. } in found {
        let blocks = blocks.intersection(&unforked);
        names.extend((!blocks.is_empty()).then(|| format!("`{column}`")));
        lost = lost.union(&blocks);
    }
    let Some(blocks) = lost.hull() else { return Ok(()) };
    Err(Problem::conflict(format!(
        "the files have fewer values of {} in blocks {blocks} than `{}`, though those show no reorg",
        names.iter().unique().join(", "),
        table.name
    ))
    .hint("extract those blocks again, or pass `--replace` too if that is meant"))
}
