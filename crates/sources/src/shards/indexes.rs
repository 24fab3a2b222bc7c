//! What the holes in each block's indexes of logs tell of the logs that are missing.

use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use itertools::Itertools;
use rebundle_model::BlockRange;

use crate::columns::{LOG_INDEX, first_of};
use crate::steps::scanning;
use crate::{File, Version, blocks};

/// A missing shard takes logs from all over, so a stretch of blocks shows it.
const PROBED_BLOCKS: u64 = 10_000;

/// Of one block's indexes.
#[derive(Clone, Copy, Default)]
struct Count {
    rows: u64,
    highest: u64,
    has_zero: bool,
}

/// The share of logs that the source lacks, in a stretch of `files`, by the holes in its indexes.
///
/// None if the rows cannot tell: they have no index, or so many blocks have none of them that
/// the `holes`, as a share of the parts, may have held those.
pub async fn lacked_share(
    version: &Version<'_>,
    files: &[&File],
    holes: f64,
) -> anyhow::Result<Option<f64>> {
    let Some(index) = first_of(version.columns, &LOG_INDEX) else {
        return Ok(None);
    };
    let starts = files.iter().map(|file| file.input.file.blocks.start).sorted().collect_vec();
    let start = starts[starts.len() / 2];
    let end = files.iter().map(|file| file.input.file.blocks.end).fold(start, u64::max);
    let probed = BlockRange { start, end: end.min(start + PROBED_BLOCKS) };
    let columns = [blocks::column(version.columns, version.block_column), vec![index]].concat();
    let inputs = version.files.iter().map(|file| file.input.clone());
    let inputs = inputs.filter(|input| input.file.blocks.overlaps(probed)).collect();

    let counts = vec![Count::default(); (probed.end - start) as usize];
    let counts = Arc::new(Mutex::new(counts));
    let count = |input| {
        let (columns, counts) = (columns.clone(), counts.clone());
        let (block_column, index) = (version.block_column.to_owned(), columns[1].name.clone());
        let add = move |batch: &RecordBatch, blocks: &[i64]| {
            let Some(indexes) = numbers(&batch[&index]) else { return Ok(()) };
            let mut counts = counts.lock().expect("no holder panics");
            for (block, index) in blocks.iter().zip(&indexes) {
                let place = (*block as u64).wrapping_sub(start) as usize;
                if let (Some(count), Some(index)) = (counts.get_mut(place), index) {
                    count.rows += 1;
                    count.highest = count.highest.max(index);
                    count.has_zero |= index == 0;
                }
            }
            Ok(())
        };
        async move { Ok(blocks::scan(input, columns, &block_column, Some(probed), add).await?) }
    };
    scanning(inputs, || (), count).await?;

    let counts = counts.lock().expect("no holder panics");
    let first = u64::from(!counts.iter().any(|count| count.has_zero));
    // Logs that are lost from the end of a block leave no hole, so only those before its last count.
    let before_last = |count: &Count| (count.highest - first, count.rows - 1);
    let busy = counts.iter().filter(|count| count.rows > 0).map(before_last).collect_vec();
    let lacked: f64 = busy.iter().map(|(implied, rows)| implied.saturating_sub(*rows) as f64).sum();
    let implied: f64 = busy.iter().map(|(implied, _)| *implied as f64).sum();
    let quiet = 1.0 - busy.len() as f64 / counts.len() as f64;
    let is_whole = quiet < holes / 2.0 && busy.iter().all(|(implied, rows)| rows == implied);
    Ok((lacked > 0.0 || is_whole).then(|| lacked / implied.max(1.0)))
}

/// Also those that are text, as `0x1f` in a node's own answers.
fn numbers(column: &ArrayRef) -> Option<UInt64Array> {
    if !column.data_type().is_string() {
        return Some(cast(column, &DataType::UInt64).ok()?.as_primitive().clone());
    }
    let number = |text: &str| match text.strip_prefix("0x") {
        Some(digits) => u64::from_str_radix(digits, 16).ok(),
        None => text.parse().ok(),
    };
    let texts = cast(column, &DataType::Utf8View).ok()?;
    Some(texts.as_string_view().iter().map(|text| text.and_then(number)).collect())
}
