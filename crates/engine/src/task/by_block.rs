//! Counts, picks and orders rows by their block.

use arrow::array::{AsArray, BooleanArray, RecordBatch, UInt64Array};
use arrow::compute::{cast, filter_record_batch, take_record_batch};
use arrow::datatypes::{DataType, UInt64Type};
use rebundle_model::BlockRange;

use crate::Fault;

/// How many rows each of some consecutive blocks has.
pub struct Histogram {
    pub blocks: BlockRange,
    /// The rows came in the order of their blocks.
    pub sorted: bool,
    counts: Vec<u64>,
    last: u64,
}

impl Histogram {
    pub fn new(blocks: BlockRange) -> Self {
        let counts = vec![0; (blocks.end - blocks.start) as usize];
        Self { blocks, counts, sorted: true, last: 0 }
    }

    pub fn add(&mut self, numbers: &UInt64Array) -> Result<(), Fault> {
        for alike in numbers.values().chunk_by(|a, b| a == b) {
            let (block, rows) = (alike[0], alike.len() as u64);
            let offset = block.wrapping_sub(self.blocks.start) as usize;
            *self.counts.get_mut(offset).ok_or_else(inconsistent)? += rows;
            self.sorted &= block >= self.last;
            self.last = block;
        }
        Ok(())
    }

    pub fn rows(&self, blocks: BlockRange) -> u64 {
        let offset = |block: u64| (block - self.blocks.start) as usize;
        self.counts[offset(blocks.start)..offset(blocks.end)].iter().sum()
    }

    pub fn rows_in(&self, block: u64) -> u64 {
        self.counts[(block - self.blocks.start) as usize]
    }
}

/// The first of `blocks` that weigh at most `most` together, but always one that weighs something.
pub fn leading(blocks: BlockRange, most: u64, weight: impl Fn(u64) -> u64) -> BlockRange {
    let (mut total, mut end) = (0, blocks.start);
    while end < blocks.end && (total == 0 || total + weight(end) <= most.max(total)) {
        total += weight(end);
        end += 1;
    }
    BlockRange { end, ..blocks }
}

/// Cuts `blocks` into such ranges.
pub fn divide(mut blocks: BlockRange, most: u64, weight: impl Fn(u64) -> u64) -> Vec<BlockRange> {
    let mut ranges = Vec::new();
    while blocks.start < blocks.end {
        let range = leading(blocks, most, &weight);
        blocks.start = range.end;
        ranges.push(range);
    }
    ranges
}

/// Consecutive batches of at most `most` rows, or of one block. `batch` is in order.
pub fn cut(batch: &RecordBatch, column: &str, most: usize) -> Result<Vec<RecordBatch>, Fault> {
    let (mut cut, mut start, mut rows) = (Vec::new(), 0, 0);
    for block in block_numbers(batch, column)?.values().chunk_by(|a, b| a == b) {
        if rows > 0 && rows + block.len() > most {
            cut.push(batch.slice(start, rows));
            (start, rows) = (start + rows, 0);
        }
        rows += block.len();
    }
    cut.extend((rows > 0).then(|| batch.slice(start, rows)));
    Ok(cut)
}

pub fn only(batch: &RecordBatch, column: &str, blocks: BlockRange) -> Result<RecordBatch, Fault> {
    let numbers = block_numbers(batch, column)?;
    let inside = BooleanArray::from_unary(&numbers, |n| (blocks.start..blocks.end).contains(&n));
    Ok(filter_record_batch(batch, &inside)?)
}

/// In the order of the blocks. Rows of one block keep theirs.
pub fn sorted(batch: RecordBatch, column: &str) -> Result<RecordBatch, Fault> {
    let numbers = block_numbers(&batch, column)?;
    if numbers.values().is_sorted() {
        return Ok(batch);
    }
    let mut rows: Vec<u64> = (0..numbers.len() as u64).collect();
    rows.sort_by_key(|row| numbers.value(*row as usize));
    Ok(take_record_batch(&batch, &UInt64Array::from(rows))?)
}

pub fn block_numbers(batch: &RecordBatch, column: &str) -> Result<UInt64Array, Fault> {
    let numbers = cast(batch.column(batch.schema_ref().index_of(column)?), &DataType::UInt64)?;
    if numbers.null_count() > 0 {
        return Err(inconsistent());
    }
    Ok(numbers.as_primitive::<UInt64Type>().clone())
}

pub fn inconsistent() -> Fault {
    Fault::failed("a source file holds other blocks than its import recorded")
}
