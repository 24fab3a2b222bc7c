//! Hands out one source's rows by block, in rising order, whatever order its files are in.
//!
//! A first pass over the block column counts each block's rows. Sorted input is then read once and
//! cut by those counts. Unsorted input is read once too, and dealt onto shelves on scratch disk,
//! each for a range of blocks. Rows of one block always keep their order.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use futures::{StreamExt, stream};
use rebundle_columnar::Scan;
use rebundle_model::{BlockRange, Span};

use super::LeasedTask;
use super::by_block::{Histogram, block_numbers, inconsistent, only};
use super::source::{Reader, Source};
use super::spool::Spool;
use crate::{Fault, Input};

/// Up to this many bytes of files, a second read would cost more than keeping everything.
const SMALL_BYTES: u64 = 2 << 20;
/// Each is an open file.
const MAX_SHELVES: u64 = 128;
const MIN_SHELF_ROWS: u64 = 16_384;

pub struct Shelves {
    histogram: Histogram,
    column: String,
    scratch: PathBuf,
    memory: usize,
    rows: Rows,
}

enum Rows {
    Sorted {
        reader: Box<Reader>,
        /// Rows that the reader has given beyond those handed out.
        ahead: Option<RecordBatch>,
        /// Few rows of other blocks lie between the wanted ones.
        dense: bool,
    },
    Dealt(Vec<Shelf>),
}

struct Shelf {
    blocks: BlockRange,
    input: Input,
    bytes: usize,
}

fn is_small(source: &Source) -> bool {
    source.files().map(|file| file.bytes).sum::<u64>() <= SMALL_BYTES
}

/// What [`Shelves::open`] begins with.
pub struct Scans {
    first: Scan,
    /// Of every column, if it need not wait for the first to say which rows are wanted.
    second: Option<Scan>,
}

impl Scans {
    pub fn start(source: &Source, blocks: BlockRange) -> Self {
        if is_small(source) {
            return Self { first: source.scan(blocks, |_| {}), second: None };
        }
        let first = source.scan_blocks(blocks);
        let is_wanted = |of: BlockRange| blocks.start <= of.start && of.end <= blocks.end;
        let all_wanted = source.files().all(|file| is_wanted(file.blocks));
        Self { first, second: all_wanted.then(|| source.scan(blocks, |_| {})) }
    }
}

impl Shelves {
    /// Both scans cover at least `blocks`.
    pub async fn open(
        source: &Source,
        Scans { first, second }: Scans,
        blocks: BlockRange,
        lease: &Arc<LeasedTask>,
        scratch: &Path,
        memory: usize,
    ) -> Result<Self, Fault> {
        let column = source.block_column.clone();
        let mut histogram = Histogram::new(lease.task.bundle.blocks());
        let mut everything = is_small(source).then(|| Spool::new(scratch, memory));
        let mut positions: Option<Span> = None;
        let (mut reader, mut before) = (Reader::new(first, lease), 0);
        while let Some(read) = reader.next().await? {
            if read.batch.num_rows() > 0 {
                histogram.add(&block_numbers(&read.batch, &column)?)?;
                positions.get_or_insert(Span { start: before, end: 0 }).end = read.position;
            }
            before = read.position;
            if let Some(spool) = &mut everything {
                spool.push(read.batch)?;
            }
        }
        drop(reader);

        let narrowed = || source.scan(blocks, |options| options.span = positions);
        let again = || Reader::new(second.unwrap_or_else(narrowed), lease);
        let rows = match everything {
            Some(spool) => Rows::Dealt(vec![Shelf::new(histogram.blocks, spool)?]),
            None if positions.is_none() => Rows::Dealt(Vec::new()),
            None if histogram.sorted => {
                let between = positions.map_or(0, Span::len);
                let dense = between <= 2 * histogram.rows(histogram.blocks);
                Rows::Sorted { reader: Box::new(again()), ahead: None, dense }
            }
            None => Rows::Dealt(deal(again(), &histogram, &column, scratch, memory).await?),
        };
        Ok(Self { histogram, column, scratch: scratch.to_owned(), memory, rows })
    }

    pub fn histogram(&self) -> &Histogram {
        &self.histogram
    }

    pub fn rows_in(&self, block: u64) -> u64 {
        self.histogram.rows_in(block)
    }

    /// The rows of `blocks`, which follow those last taken, and about their size in bytes.
    pub async fn take(&mut self, blocks: BlockRange) -> Result<(Input, usize), Fault> {
        match &mut self.rows {
            Rows::Sorted { reader, ahead, dense } => {
                let mut spool = Spool::new(&self.scratch, self.memory);
                let mut wanted = self.histogram.rows(blocks) as usize;
                while wanted > 0 {
                    let batch = match ahead.take() {
                        Some(batch) => batch,
                        None => reader.next().await?.ok_or_else(inconsistent)?.batch,
                    };
                    let rows = batch.num_rows().min(wanted);
                    *ahead = Some(batch.slice(rows, batch.num_rows() - rows))
                        .filter(|rest| rest.num_rows() > 0);
                    let push = if *dense { Spool::push_adjacent } else { Spool::push };
                    push(&mut spool, batch.slice(0, rows))?;
                    wanted -= rows;
                }
                let bytes = spool.bytes();
                Ok((spool.finish()?, bytes))
            }
            Rows::Dealt(shelves) => {
                shelves.retain(|shelf| shelf.blocks.end > blocks.start);
                let touched = || shelves.iter().filter(|shelf| shelf.blocks.overlaps(blocks));
                let all_rows: u64 = touched().map(|shelf| self.histogram.rows(shelf.blocks)).sum();
                let all_bytes: usize = touched().map(|shelf| shelf.bytes).sum();
                let bytes = all_bytes as u64 * self.histogram.rows(blocks) / all_rows.max(1);
                let inputs: Vec<Input> = touched().map(|shelf| shelf.input.clone()).collect();
                let all = Input::new(move || {
                    stream::iter(inputs.clone()).flat_map(|input| input.open()).boxed()
                });
                let column = self.column.clone();
                Ok((all.map(move |batch| only(&batch, &column, blocks)), bytes as usize))
            }
        }
    }
}

impl Shelf {
    fn new(blocks: BlockRange, spool: Spool) -> Result<Self, Fault> {
        Ok(Self { blocks, bytes: spool.bytes(), input: spool.finish()? })
    }
}

/// Ranges of blocks with about equal rows, and for each block the range that it is in.
fn divide(histogram: &Histogram) -> (Vec<BlockRange>, Vec<usize>) {
    let share = histogram.rows(histogram.blocks).div_ceil(MAX_SHELVES).max(MIN_SHELF_ROWS);
    let (mut ranges, mut range_of, mut rows) = (Vec::<BlockRange>::new(), Vec::new(), 0);
    for block in histogram.blocks.start..histogram.blocks.end {
        match ranges.last_mut().filter(|_| rows < share) {
            Some(open) => open.end = block + 1,
            None => {
                ranges.push(BlockRange { start: block, end: block + 1 });
                rows = 0;
            }
        }
        rows += histogram.rows_in(block);
        range_of.push(ranges.len() - 1);
    }
    (ranges, range_of)
}

async fn deal(
    mut reader: Reader,
    histogram: &Histogram,
    column: &str,
    scratch: &Path,
    memory: usize,
) -> Result<Vec<Shelf>, Fault> {
    let (ranges, range_of) = divide(histogram);
    // Half, since many small batches take more than their bytes.
    let spool = |_| Spool::new(scratch, memory / ranges.len() / 2);
    let mut spools: Vec<Spool> = ranges.iter().map(spool).collect();
    while let Some(read) = reader.next().await? {
        let mut hands = vec![Vec::new(); ranges.len()];
        for (row, block) in (0..).zip(block_numbers(&read.batch, column)?.values()) {
            hands[range_of[(block - histogram.blocks.start) as usize]].push(row);
        }
        for (spool, rows) in spools.iter_mut().zip(hands).filter(|(_, rows)| !rows.is_empty()) {
            spool.push(take_record_batch(&read.batch, &UInt32Array::from(rows))?)?;
        }
    }
    ranges.into_iter().zip(spools).map(|(blocks, spool)| Shelf::new(blocks, spool)).collect()
}
