//! Refuses a version that lacks blocks or rows of the one before it.
//!
//! Rows are counted in the blocks of each file that went, so new blocks make up for no loss.

use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{BlockRange, BlockSet, Problem, list_ranges};

use crate::steps::scanning;
use crate::{Version, blocks};

const HINT: &str = "add files to the source with `--append`, or pass `--replace` if this version \
                    is meant to have less; nothing was imported";

pub async fn refuse(previous: &Listing, next: &Version<'_>) -> anyhow::Result<()> {
    let (before, after) = (previous.coverage(), &next.coverage.blocks);
    let lost = (before.known.difference(after)).union(&before.blocks.difference(&after.widened()));
    if !lost.is_empty() {
        let lost = list_ranges(lost.ranges());
        let message = format!("this import lacks blocks {lost}, which the source has now");
        return Err(Problem::conflict(message).hint(HINT).into());
    }

    let likeness = |file: &SourceFile| (file.blocks, file.rows);
    let mut gone = previous.files.iter().map(likeness).counts();
    let mut added = Vec::new();
    for file in next.files {
        match gone.get_mut(&likeness(&file.input.file)) {
            Some(left @ 1..) => *left -= 1,
            _ => added.push(file.input.clone()),
        }
    }
    let gone = gone.into_iter().filter(|(_, files)| *files > 0);
    let gone = gone.map(|((blocks, rows), files)| (blocks, rows.saturating_mul(files as u64)));
    let regions = gone.sorted().coalesce(|a, b| match a.0.overlaps(b.0) {
        true => Ok((BlockRange { end: a.0.end.max(b.0.end), ..a.0 }, a.1.saturating_add(b.1))),
        false => Err((a, b)),
    });
    let (regions, mut short): (Vec<BlockRange>, Vec<u64>) = regions.unzip();
    let regions = Arc::new(regions);

    added.retain(|input| {
        let blocks = input.file.blocks;
        let place = regions.partition_point(|region| region.end <= blocks.start);
        let Some(region) = regions.get(place).filter(|it| it.overlaps(blocks)) else {
            return false;
        };
        let is_inside = region.start <= blocks.start && blocks.end <= region.end;
        if is_inside {
            short[place] = short[place].saturating_sub(input.file.rows);
        }
        !is_inside
    });
    let column = blocks::column(next.columns, next.block_column);
    let counted = scanning(
        added,
        || (),
        |input| {
            let (regions, column) = (regions.clone(), column.clone());
            let name = next.block_column.to_owned();
            async move {
                let mut counts = std::collections::HashMap::<usize, u64>::new();
                let count = |_: &_, blocks: &[i64]| {
                    for (rows, block) in blocks.iter().dedup_with_count() {
                        let place = regions.partition_point(|region| region.end <= *block as u64);
                        if regions.get(place).is_some_and(|region| region.start <= *block as u64) {
                            *counts.entry(place).or_default() += rows as u64;
                        }
                    }
                    Ok(())
                };
                blocks::scan(input, column, &name, None, count).await?;
                Ok(counts)
            }
        },
    );
    for (place, rows) in counted.await?.into_iter().flatten() {
        short[place] = short[place].saturating_sub(rows);
    }
    let places = short.iter().positions(|rows| *rows > 0);
    let lost: BlockSet = places.map(|place| regions[place]).collect();
    if lost.is_empty() {
        return Ok(());
    }
    let rows = short.into_iter().fold(0, u64::saturating_add);
    let lost = list_ranges(lost.ranges());
    let message =
        format!("this import lacks {rows} of the rows that the source has in blocks {lost}");
    Err(Problem::conflict(message).hint(HINT).into())
}
