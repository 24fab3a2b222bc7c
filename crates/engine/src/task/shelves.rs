//! Hands out the rows of one source's routes by block, in rising order, whatever order its files
//! are in.
//!
//! A first scan, of the block column alone, counts each block's rows. Sorted input is then read once
//! and cut where that scan saw the blocks end. Unsorted input is read once too, and dealt onto
//! shelves on scratch disk, each for a range of blocks. Rows of one block always keep their order.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, StructArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::take_record_batch;
use arrow::datatypes::Field;
use futures::TryStreamExt;
use rebundle_columnar::Scan;
use rebundle_model::{BlockRange, Span};

use super::LeasedTask;
use super::by_block::{Histogram, block_numbers, divide, inconsistent, only};
use super::gather::{Gather, Step};
use super::source::{Reader, Source};
use super::spool::Spool;
use crate::{Fault, Input};

/// Each is an open file.
const MAX_SHELVES: u64 = 128;
const MIN_SHELF_ROWS: u64 = 16_384;

pub struct Shelves {
    source: Source,
    histogram: Histogram,
    rows: Rows,
}

enum Rows {
    Sorted {
        reader: Box<Reader>,
        /// Each block that has rows, with a position between its rows and the next one's.
        ends: Vec<(u64, u64)>,
    },
    /// A shelf's batches are [`pack`]ed.
    Dealt(Vec<(BlockRange, Input)>),
}

/// What [`Shelves::open`] begins with.
pub struct Scans {
    blocks: Scan,
    /// Unless it must wait for the other to say which rows are wanted.
    routes: Option<Scan>,
}

impl Scans {
    pub fn start(source: &Source, blocks: BlockRange) -> Self {
        if !source.lies_in(blocks) {
            return Self { blocks: source.scan_blocks(blocks), routes: None };
        }
        let (routes, blocks) = source.scan_in_steps_and_blocks(blocks);
        Self { blocks, routes: Some(routes) }
    }
}

impl Shelves {
    /// Both scans begin with `blocks`, and cover at least those. Shelves get the memory of `spool`.
    pub async fn open(
        source: &Source,
        scans: Scans,
        blocks: BlockRange,
        lease: &Arc<LeasedTask>,
        spool: &Spool,
    ) -> Result<Self, Fault> {
        let mut histogram = Histogram::new(lease.bundle_at(blocks.start).blocks());
        let (mut positions, mut ends) = (None::<Span>, Vec::new());
        let mut counter = Reader::new(scans.blocks, lease);
        while let Some(read) = counter.next().await? {
            let (numbers, mut rows) = (block_numbers(&read.batch, &source.block_column)?, 0);
            histogram.add(&numbers)?;
            if !numbers.is_empty() {
                let first = || Span { start: read.position_after(0), end: 0 };
                positions.get_or_insert_with(first).end =
                    read.position_after(numbers.len() - 1) + 1;
            }
            if histogram.sorted {
                for alike in numbers.values().chunk_by(|a, b| a == b) {
                    rows += alike.len();
                    ends.pop_if(|(block, _)| *block == alike[0]);
                    ends.push((alike[0], read.position_after(rows)));
                }
            }
        }
        drop(counter);

        let narrowed = || source.scan_in_steps(blocks, positions);
        let reader = || Reader::new(scans.routes.unwrap_or_else(narrowed), lease);
        let rows = match positions {
            None => Rows::Dealt(Vec::new()),
            Some(_) if histogram.sorted => Rows::Sorted { reader: Box::new(reader()), ends },
            Some(_) => Rows::Dealt(deal(reader(), &histogram, &source.block_column, spool).await?),
        };
        Ok(Self { source: source.clone(), histogram, rows })
    }

    pub fn histogram(&self) -> &Histogram {
        &self.histogram
    }

    /// The rows of `blocks`, which follow those last taken. They draw on the memory of `spool`.
    pub async fn take(&mut self, blocks: BlockRange, spool: &Spool) -> Result<Step, Fault> {
        let mut gather = Gather::new(&self.source, spool);
        match &mut self.rows {
            Rows::Sorted { reader, ends } => {
                let before = ends.partition_point(|(block, _)| *block < blocks.end);
                if let Some((_, end)) = ends[..before].last() {
                    gather.read(reader, *end).await?;
                }
            }
            Rows::Dealt(shelves) => {
                shelves.retain(|(range, _)| range.end > blocks.start);
                for (_, shelf) in shelves.iter().filter(|(range, _)| range.overlaps(blocks)) {
                    let mut packs = shelf.open();
                    while let Some(pack) = packs.try_next().await? {
                        for (route, batch) in unpack(&pack).enumerate() {
                            gather.push(route, only(&batch, &self.source.block_column, blocks)?)?;
                        }
                    }
                }
                gather.join_small_batches()?;
            }
        }
        gather.finish()
    }
}

async fn deal(
    mut reader: Reader,
    histogram: &Histogram,
    column: &str,
    spool: &Spool,
) -> Result<Vec<(BlockRange, Input)>, Fault> {
    // Two ranges in a row always have more than this.
    let share = (2 * histogram.rows(histogram.blocks)).div_ceil(MAX_SHELVES).max(MIN_SHELF_ROWS);
    let ranges = divide(histogram.blocks, share, |block| histogram.rows_in(block));
    let places = ranges.iter().enumerate();
    let range_of: Vec<_> =
        places.flat_map(|(at, it)| (it.start..it.end).map(move |_| at)).collect();
    // Half, since many small batches take more than their bytes.
    let mut spools: Vec<_> = ranges.iter().map(|_| spool.part(2 * ranges.len())).collect();
    while let Some(routes) = reader.next_until(u64::MAX).await? {
        let mut hands = vec![vec![Vec::new(); routes.len()]; ranges.len()];
        for (route, read) in routes.iter().enumerate() {
            for (row, block) in (0..).zip(block_numbers(&read.batch, column)?.values()) {
                let at = range_of.get(block.wrapping_sub(histogram.blocks.start) as usize);
                hands[*at.ok_or_else(inconsistent)?][route].push(row);
            }
        }
        for (spool, hand) in spools.iter_mut().zip(hands) {
            if hand.iter().any(|rows| !rows.is_empty()) {
                let rows = routes.iter().zip(hand.into_iter().map(UInt32Array::from));
                let batches = rows.map(|(read, rows)| take_record_batch(&read.batch, &rows));
                spool.push(pack(batches.collect::<Result<_, _>>()?)?)?;
            }
        }
    }
    ranges.into_iter().zip(spools).map(|(blocks, spool)| Ok((blocks, spool.finish()?))).collect()
}

/// One row, with a list for each route's batch. So a shelf is one file, however many routes it has.
fn pack(routes: Vec<RecordBatch>) -> Result<RecordBatch, Fault> {
    let list = |(route, batch): (usize, RecordBatch)| {
        let rows = Arc::new(StructArray::from(batch));
        let item = Arc::new(Field::new_list_field(rows.data_type().clone(), false));
        let list = ListArray::new(item, OffsetBuffer::from_lengths([rows.len()]), rows, None);
        (route.to_string(), Arc::new(list) as ArrayRef)
    };
    Ok(RecordBatch::try_from_iter(routes.into_iter().enumerate().map(list))?)
}

fn unpack(pack: &RecordBatch) -> impl Iterator<Item = RecordBatch> {
    pack.columns().iter().map(|list| list.as_list::<i32>().value(0).as_struct().into())
}
