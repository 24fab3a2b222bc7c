//! Feeds a Python `transform` batches of whole blocks, in order. Every attempt makes the same calls.
//!
//! The rows of each block decide how a bundle falls into sections. A section belongs to the span
//! that has its first block, and is cut into calls by nothing but its own input and output.
//!
//! A task starts with the function as it was loaded. So a result may end inside the bundle only
//! if the function's author has said that it keeps no state.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use futures::TryStreamExt;
use rebundle_columnar::Scan;
use rebundle_model::BlockRange;
use rebundle_model::plan::Splitting;

use super::by_block::{Histogram, block_numbers, cut, divide, leading, only, sorted};
use super::gather::Step;
use super::shared_scan::{Load, OUTPUT_BYTES, SharedScan};
use super::shelves::{Scans, Shelves};
use super::source::{Reader, Source};
use super::{Halt, LeasedTask};
use crate::function::Batching;
use crate::{Fault, Input};

/// So that a bundle which is costly, but not large, can still be shared among slots.
const MIN_SECTIONS: u64 = 8;
/// With fewer, a small bundle would pay for many calls.
const MIN_SECTION_ROWS: u64 = 128;
/// For a batch of several blocks. It fits the memory that is shared with the function.
const INPUT_BYTES: u64 = 12 << 20;

pub struct Start {
    first: First,
    batching: Batching,
}

enum First {
    Bundle(Scans),
    /// A part of the bundle does not know its blocks until all have been counted.
    Count(Scan),
}

impl Start {
    pub fn new(
        source: &Source,
        lease: &LeasedTask,
        splitting: Splitting,
        batching: Batching,
    ) -> Self {
        if !batching.is_stateless {
            lease.keep_whole();
        }
        let blocks = lease.task.bundle.blocks();
        let first = match lease.unclaimed().len() == splitting.extent([]) {
            true => First::Bundle(Scans::start(source, blocks)),
            false => First::Count(source.scan_blocks(blocks)),
        };
        Self { first, batching }
    }
}

pub async fn feed(
    shared_scan: &mut SharedScan<'_>,
    source: &Source,
    start: Start,
) -> Result<(), Halt> {
    let (lease, batching) = (shared_scan.lease, start.batching);
    let opened = lease.stop.run_until_cancelled(open(shared_scan, source, start)).await;
    let Some((shelves, sections)) = opened.transpose()? else { return Ok(()) };
    let mut feeder = Feeder { shared_scan, source, shelves, by_block: batching.by_block };
    let outcome = match batching.is_stateless {
        true => feeder.section_by_section(sections.into_iter()).await,
        false => feeder.in_one_pass(sections.into_iter()).await,
    };
    if outcome.is_err() {
        // The open file may have rows from past the last position that was reached.
        shared_scan.discard();
    }
    outcome
}

/// The rows of the task's sections, and those sections.
async fn open(
    shared_scan: &SharedScan<'_>,
    source: &Source,
    Start { first, batching }: Start,
) -> Result<(Shelves, Vec<BlockRange>), Fault> {
    let (lease, runner) = (shared_scan.lease, shared_scan.runner);
    let bundle = lease.task.bundle.blocks();
    let sections = |histogram: &Histogram| {
        let rows = histogram.rows(bundle).div_ceil(MIN_SECTIONS).max(MIN_SECTION_ROWS);
        divide(bundle, rows.min(batching.rows), |block| histogram.rows_in(block))
    };
    let spool = runner.spool();
    let shelve = |scans, blocks| Shelves::open(source, scans, blocks, lease, &spool);
    match first {
        First::Bundle(scans) => {
            let shelves = shelve(scans, bundle).await?;
            let sections = sections(shelves.histogram());
            Ok((shelves, sections))
        }
        First::Count(scan) => {
            let (mut histogram, mut reader) = (Histogram::new(bundle), Reader::new(scan, lease));
            while let Some(read) = reader.next().await? {
                histogram.add(&block_numbers(&read.batch, &source.block_column)?)?;
            }
            let (mut own, span) = (sections(&histogram), lease.unclaimed());
            own.retain(|it| (span.start..span.end).contains(&(it.start - bundle.start)));
            let start = own.first().map_or(bundle.start, |first| first.start);
            let blocks = BlockRange { start, end: own.last().map_or(start, |last| last.end) };
            Ok((shelve(Scans::start(source, blocks), blocks).await?, own))
        }
    }
}

struct Feeder<'a, 'b> {
    shared_scan: &'a mut SharedScan<'b>,
    source: &'a Source,
    shelves: Shelves,
    by_block: bool,
}

impl Feeder<'_, '_> {
    async fn section_by_section(
        &mut self,
        sections: impl Iterator<Item = BlockRange>,
    ) -> Result<(), Halt> {
        let (lease, bundle) = (self.shared_scan.lease, self.shared_scan.lease.task.bundle.blocks());
        for section in sections.map(Some).chain([None]) {
            let end = section.unwrap_or(bundle).end;
            let Some(claimed) = lease.claim(end - bundle.start) else { break };
            // A split may have left the section's first block to another task.
            if let Some(section) = section.filter(|it| it.start - bundle.start < claimed.end)
                && !self.section(section).await?
            {
                self.shared_scan.discard();
                break;
            }
            self.shared_scan.reach(claimed.end);
        }
        Ok(())
    }

    /// One result for all that is left, or none.
    async fn in_one_pass(
        &mut self,
        sections: impl Iterator<Item = BlockRange>,
    ) -> Result<(), Halt> {
        let lease = self.shared_scan.lease;
        for section in sections {
            if !self.section(section).await? {
                self.shared_scan.discard();
                return Ok(());
            }
        }
        // Claimed last, so that progress never shows a running pass as complete.
        lease.claim(lease.task.span.end);
        match lease.unclaimed() {
            rest if rest.is_empty() => self.shared_scan.reach(rest.end),
            _ => self.shared_scan.discard(),
        }
        Ok(())
    }

    /// False if the task was stopped first.
    async fn section(&mut self, blocks: BlockRange) -> Result<bool, Halt> {
        let (lease, column) = (self.shared_scan.lease, &self.source.block_column);
        let Some(parts) = lease.stop.run_until_cancelled(self.parts(blocks)).await else {
            return Ok(false);
        };
        // The first call gets one block, since each row may give millions.
        let mut most_rows = 0;
        for (mut rest, input) in parts? {
            let batches: Vec<RecordBatch> = input.open().try_collect().await?;
            let all = concat_batches(&self.source.options.routes[0].schema, &batches);
            drop((batches, input));
            let (all, mut fed) = (sorted(all.map_err(Fault::from)?, column)?, 0);
            while fed < all.num_rows() {
                let histogram = self.shelves.histogram();
                let call = leading(rest, most_rows, |block| histogram.rows_in(block));
                let rows = histogram.rows(call);
                let most = if self.by_block { 1 } else { usize::MAX };
                let input = Input::of(cut(&all.slice(fed, rows as usize), column, most)?);
                self.shared_scan.feed(&Step::of(vec![input]), Load::Fixed).await?;
                if lease.ended(0).is_cancelled() {
                    return Ok(false);
                }
                most_rows =
                    rows * OUTPUT_BYTES as u64 / self.shared_scan.output_bytes.max(1) as u64;
                (rest.start, fed) = (call.end, fed + rows as usize);
            }
        }
        Ok(true)
    }

    /// A section's rows, in parts that fit in memory unless they are one block.
    async fn parts(&mut self, blocks: BlockRange) -> Result<Vec<(BlockRange, Input)>, Fault> {
        let (column, runner) = (&self.source.block_column, self.shared_scan.runner);
        let input = self.shelves.take(blocks, &runner.spool()).await?.inputs.remove(0);
        let (mut held, mut bytes, mut batches) = (Vec::new(), 0, input.open());
        while bytes <= INPUT_BYTES {
            let Some(batch) = batches.try_next().await? else {
                return Ok(vec![(blocks, Input::of(held))]);
            };
            bytes += weigh(&batch, 0..batch.num_rows());
            held.push(batch);
        }
        drop((held, batches));

        let (mut bytes, mut batches) =
            (vec![0; (blocks.end - blocks.start) as usize], input.open());
        while let Some(batch) = batches.try_next().await? {
            let mut row = 0;
            for alike in block_numbers(&batch, column)?.values().chunk_by(|a, b| a == b) {
                bytes[(alike[0] - blocks.start) as usize] += weigh(&batch, row..row + alike.len());
                row += alike.len();
            }
        }
        let parts = divide(blocks, INPUT_BYTES, |block| bytes[(block - blocks.start) as usize]);
        if parts.len() == 1 {
            return Ok(vec![(blocks, input)]);
        }
        let spool = |_| runner.spool().part(parts.len());
        let (mut spools, mut batches) = (parts.iter().map(spool).collect::<Vec<_>>(), input.open());
        while let Some(batch) = batches.try_next().await? {
            for (part, spool) in parts.iter().zip(&mut spools) {
                spool.push(only(&batch, column, *part)?)?;
            }
        }
        parts.into_iter().zip(spools).map(|(part, spool)| Ok((part, spool.finish()?))).collect()
    }
}

/// `batch` in slices that each fit the memory that is shared with a function, or are one row.
pub fn light_slices(batch: RecordBatch) -> Vec<RecordBatch> {
    match batch.num_rows() {
        0 => Vec::new(),
        rows if rows == 1 || weigh(&batch, 0..rows) <= INPUT_BYTES => vec![batch],
        rows => [batch.slice(0, rows / 2), batch.slice(rows / 2, rows - rows / 2)]
            .into_iter()
            .flat_map(light_slices)
            .collect(),
    }
}

/// The bytes of some rows. Unlike the size of their buffers, it depends on nothing but their values.
fn weigh(batch: &RecordBatch, rows: Range<usize>) -> u64 {
    batch.columns().iter().map(|column| weigh_values(column, rows.clone())).sum::<usize>() as u64
}

fn weigh_values(array: &ArrayRef, rows: Range<usize>) -> usize {
    let viewed = |views: &[u128]| {
        let valid = rows.clone().filter(|row| array.nulls().is_none_or(|it| it.is_valid(*row)));
        valid.map(|row| views[row] as u32 as usize).sum::<usize>()
    };
    let within = |offsets: &[i32]| offsets[rows.start] as usize..offsets[rows.end] as usize;
    let inner = match array.data_type() {
        DataType::BinaryView => viewed(array.as_binary_view().views()),
        DataType::Utf8View => viewed(array.as_string_view().views()),
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            weigh_values(list.values(), within(list.offsets()))
        }
        DataType::Map(..) => {
            let (map, entries) = (array.as_map(), within(array.as_map().offsets()));
            weigh_values(map.keys(), entries.clone()) + weigh_values(map.values(), entries)
        }
        DataType::Struct(_) => {
            array.as_struct().columns().iter().map(|it| weigh_values(it, rows.clone())).sum()
        }
        _ => 0,
    };
    inner + rows.len() * array.data_type().primitive_width().unwrap_or(4)
}
