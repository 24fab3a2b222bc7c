//! Tells successive loads of several chains from the shards of an unsorted export.
//!
//! Both span each other's blocks. But each chain goes on in one load where it stopped in another, and
//! then a number that they skip stands for no rows.

use std::collections::{HashMap, HashSet};

use arrow::array::RecordBatch;
use itertools::{Itertools, izip};
use rebundle_model::{BlockRange, Problem};
use xxhash_rust::xxh3::xxh3_64;

use super::{Shard, parts};
use crate::columns::{CHAIN, first_of};
use crate::copies::hashes;
use crate::steps::scanning;
use crate::{File, Version, blocks};

/// A chain may be quiet for this many times the usual space between its rows.
const QUIET: u64 = 16;

/// What one file has of one chain.
struct Span {
    number: u64,
    blocks: BlockRange,
    rows: u64,
}

impl Span {
    /// The places of those that go on where it stops. They are in order of their first blocks.
    fn followers(&self, all: &[Self]) -> Vec<usize> {
        let BlockRange { start, end } = self.blocks;
        let quiet = QUIET.saturating_mul((end - start).div_ceil(self.rows));
        let place = |block: u64| all.partition_point(|it| it.blocks.start < block);
        let near = place((end - 1).max(start + 1))..place(end.saturating_add(quiet));
        near.filter(|place| end < all[*place].blocks.end).collect()
    }
}

/// Whether no chain breaks off or sets in at the `skipped` numbers. `shards` have their numbers.
pub async fn follow_on(
    version: &Version<'_>,
    shards: &[(u64, Shard<'_>)],
    skipped: &[u64],
) -> anyhow::Result<bool> {
    let files = shards.iter().flat_map(|(number, files)| files.iter().map(|it| (*number, *it)));
    let files = files.filter(|(_, file)| file.input.file.rows > 0);
    let read = |(number, file)| spans(version, number, file);
    let chains = scanning(files.collect(), || (), read).await?;
    let chains = chains.into_iter().flatten().into_group_map();

    // The numbers of the shards in which some chain has its last rows, and its first.
    let (mut last, mut first) = (Vec::new(), Vec::new());
    for mut spans in chains.into_values() {
        spans.sort_by_key(|span| span.blocks);
        let mut following = HashSet::new();
        for (place, span) in spans.iter().enumerate() {
            let followers = span.followers(&spans);
            last.extend(followers.is_empty().then_some(span.number));
            first.extend((!following.contains(&place)).then_some(span.number));
            following.extend(followers);
        }
    }
    let lie_between = |low: &[u64], high: &[u64]| {
        let ends = low.iter().max().zip(high.iter().min());
        ends.is_some_and(|(low, high)| low < high && skipped.iter().all(|it| low < it && it < high))
    };
    Ok(lie_between(&first, &last) || lie_between(&last, &first))
}

/// Without a column for the chain, the form of the file's path stands for it.
fn spans(
    version: &Version<'_>,
    number: u64,
    file: &File,
) -> impl Future<Output = anyhow::Result<HashMap<u64, Span>>> + use<> {
    let (chain, block_column) =
        (first_of(version.columns, &CHAIN), version.block_column.to_owned());
    let mut columns = blocks::column(version.columns, &block_column);
    let (input, form) = (file.input.clone(), parts::form(&file.name));
    async move {
        let Some(chain) = chain else {
            let span = Span { number, blocks: input.file.blocks, rows: input.file.rows };
            return Ok([(xxh3_64(form.as_bytes()), span)].into());
        };
        let (names, mut spans) = ([chain.name.clone()], HashMap::new());
        columns.push(chain);
        let add = |batch: &RecordBatch, blocks: &[i64]| {
            let chains = hashes(batch, &names).map_err(|it| Problem::invalid(it.to_string()))?;
            for (&block, chain) in izip!(blocks, chains) {
                let blocks = BlockRange { start: block as u64, end: block as u64 + 1 };
                let span = spans.entry(chain).or_insert(Span { number, blocks, rows: 0 });
                span.blocks.start = span.blocks.start.min(blocks.start);
                span.blocks.end = span.blocks.end.max(blocks.end);
                span.rows += 1;
            }
            Ok(())
        };
        blocks::scan(input, columns, &block_column, None, add).await?;
        Ok(spans)
    }
}
