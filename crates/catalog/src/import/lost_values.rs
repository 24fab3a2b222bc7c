//! A retraction lifts every guard, so the import sees to it that blocks without a reorg keep their values.
//!
//! Those are the blocks that keep their hashes, and all before the first that changes in any other way.
//! Where an old file has been overwritten, only its bundle's recorded number of nulls is left to go by.

use std::collections::BTreeMap;

use itertools::Itertools;
use rebundle_catalog_core::Result;
use rebundle_catalog_core::block_hashes::Overlap;
use rebundle_model::inspection::FindLostValues;
use rebundle_model::inspection_link::Asker;
use rebundle_model::likeness::{Excerpt, SumsByBundle, ValueSums};
use rebundle_model::{BlockRange, BlockSet, BundleId, Problem};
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
    Overlap { blocks, confirmed, first_change, as_full, sums }: Overlap,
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
    let reader = (super::keys_of(caller, shared.node.settings())?, Asker::User(caller.name()));
    let found = shared.inspector.ask_all(reader.0.clone(), reader.1.clone(), questions).await?;
    let end = found
        .iter()
        .filter_map(|it| it.first_other_change)
        .chain(first_change)
        .min()
        .unwrap_or(u64::MAX);
    let unforked = confirmed.union(&BlockRange { start: 0, end }.into());
    let unread = BlockSet::from_iter(found.iter().flat_map(|it| it.unread.ranges()).copied());
    let counted = as_full.intersection(&unforked).intersection(&unread.widened());
    let mut by_sums = Vec::new();
    // The nulls of the blocks that stay are among the recorded ones, unless they are of a field that came later.
    for (has_fields, blocks) in [(true, counted.intersection(&blocks)), (false, counted)] {
        let mut columns = columns.clone();
        columns.retain(|it| {
            it.name == new.block_column
                || it.ty.contains("Struct") == has_fields
                    && (!has_fields || old.columns.iter().any(|was| was.reads_like(it)))
        });
        let files = new
            .listing
            .files
            .iter()
            .filter(|it| it.rows > 0 && columns.len() > 1 && blocks.overlaps(it.blocks));
        let (files, block_column) = (files.cloned().collect(), new.block_column.clone());
        let excerpt = Excerpt { files, columns, block_column, blocks };
        let now = crate::likeness::sum(shared, reader.clone(), Some([excerpt]))
            .await?
            .unwrap_or_default();
        by_sums.extend(
            with_more_nulls(&now, &sums)
                .map(|(column, it)| (column, unread.intersection(&it.blocks().into()))),
        );
    }
    let (mut lost, mut names) = (BlockSet::default(), Vec::new());
    for (column, blocks) in found.into_iter().map(|it| (it.column, it.blocks)).chain(by_sums) {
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

/// Each column that `has` more in part of a bundle than it `had` in all of it.
fn with_more_nulls(
    has: &SumsByBundle,
    had: &BTreeMap<BundleId, ValueSums>,
) -> impl Iterator<Item = (String, BundleId)> {
    had.iter().flat_map(|(bundle, had)| {
        let columns = has.of(*bundle).unwrap_or_default().0.into_iter();
        let gaining =
            columns.filter(|(name, has)| had.0.get(name).is_some_and(|it| it.nulls < has.nulls));
        gaining.map(|(name, _)| (name, *bundle))
    })
}
