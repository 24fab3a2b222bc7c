//! Counts, picks and orders rows by their block.

use arrow::array::{AsArray, BooleanArray, RecordBatch, UInt64Array};
use arrow::compute::{cast, filter_record_batch, take_record_batch};
use arrow::datatypes::{DataType, UInt64Type};
use rebundle_columnar::ScanBatch;
use rebundle_model::{BlockRange, Span};

use crate::Fault;

/// How many rows each of a bundle's blocks has, and where.
pub struct Census {
    pub blocks: BlockRange,
    /// The rows came in the order of their blocks.
    pub sorted: bool,
    counts: Vec<u64>,
    /// The position of each block's first row.
    firsts: Vec<u64>,
    last: u64,
    /// No row lies at or after it.
    end: u64,
    extent: u64,
}

impl Census {
    /// The source's files have `extent` positions.
    pub fn new(blocks: BlockRange, extent: u64) -> Self {
        let counts = vec![0; (blocks.end - blocks.start) as usize];
        Self { blocks, firsts: counts.clone(), counts, sorted: true, last: 0, end: 0, extent }
    }

    pub fn add(&mut self, read: &ScanBatch, column: &str) -> Result<(), Fault> {
        let mut row = 0;
        for alike in block_numbers(&read.batch, column)?.values().chunk_by(|a, b| a == b) {
            let offset = alike[0].wrapping_sub(self.blocks.start) as usize;
            let count = self.counts.get_mut(offset).ok_or_else(inconsistent)?;
            self.sorted &= alike[0] >= self.last;
            if *count == 0 && self.sorted {
                self.firsts[offset] = read.position_after(row);
            }
            *count += alike.len() as u64;
            (self.last, self.end, row) = (alike[0], read.position, row + alike.len());
        }
        Ok(())
    }

    /// A position for each block, and then the extent. They depend on nothing but the files, and
    /// stored results count on that.
    ///
    /// In sorted input it is that of the block's first row. Otherwise it is the share of the rows
    /// that earlier blocks have. A block without rows has the next one's.
    pub fn starts(&self) -> Vec<u64> {
        let all = self.rows(self.blocks);
        let (mut starts, mut before) = (vec![self.extent; self.counts.len() + 1], all);
        for (at, count) in self.counts.iter().enumerate().rev() {
            before -= count;
            starts[at] = match count {
                0 => starts[at + 1],
                _ if self.sorted => self.firsts[at],
                _ => (u128::from(before) * u128::from(self.extent) / u128::from(all)) as u64,
            };
        }
        starts
    }

    /// In sorted input, positions that have the rows of `blocks` and of no other of the bundle's.
    pub fn span(&self, blocks: BlockRange) -> Span {
        let first_from = |block: u64| {
            let mut later = (block - self.blocks.start) as usize..self.counts.len();
            later.find(|at| self.counts[*at] > 0).map_or(self.end, |at| self.firsts[at])
        };
        Span { start: first_from(blocks.start), end: first_from(blocks.end) }
    }

    /// Whether few rows of other bundles lie between these.
    pub fn is_dense(&self) -> bool {
        self.span(self.blocks).len() <= 2 * self.rows(self.blocks)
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

fn inconsistent() -> Fault {
    Fault::failed("a source file holds other blocks than its import recorded")
}

/// Consecutive batches of at most `most` rows, or of one block. `batch` is in order.
pub fn cut(batch: &RecordBatch, column: &str, most: usize) -> Result<Vec<RecordBatch>, Fault> {
    let (mut batches, mut start, mut rows) = (Vec::new(), 0, 0);
    for block in block_numbers(batch, column)?.values().chunk_by(|a, b| a == b) {
        if rows > 0 && rows + block.len() > most {
            batches.push(batch.slice(start, rows));
            (start, rows) = (start + rows, 0);
        }
        rows += block.len();
    }
    batches.extend((rows > 0).then(|| batch.slice(start, rows)));
    Ok(batches)
}
