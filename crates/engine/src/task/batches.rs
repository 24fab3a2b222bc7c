//! Feeds a Python `transform` its blocks in order: each as a batch, or several if it asks for that.
//! Every attempt makes the same calls.
//!
//! The rows of each block decide how a bundle falls into sections. A section belongs to the span
//! that has its first block, and is cut into calls by nothing but its own input and output.
//!
//! A task starts with the function as it was loaded. So a result may end inside the bundle only
//! where the function is like that again, and one that keeps state must go on to the bundle's end.

use std::ops::Range;
use std::time::{Duration, Instant};

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use futures::TryStreamExt;
use rebundle_model::BlockRange;
use rebundle_model::plan::Splitting;

use super::census::{block_numbers, cut, divide, leading, only, sorted};
use super::shared_scan::{Load, OUTPUT_BYTES, SharedScan};
use super::shelves::{Counted, Scans, Shelves};
use super::source::Source;
use super::spool::Spool;
use super::{Halt, LeasedTask};
use crate::function::Batching;
use crate::{Fault, Input};

/// So that a bundle which is costly, but not large, can still be shared among slots.
const MIN_SECTIONS: u64 = 8;
/// With fewer, a small bundle would pay for many calls.
const MIN_SECTION_ROWS: u64 = 128;
/// For a batch of several blocks. It fits the memory that is shared with the function.
const INPUT_BYTES: u64 = 12 << 20;
/// Looking for state takes at most one part of the time in this many.
const LOOK_SHARE: u32 = 20;

pub struct Start {
    scans: Scans,
    is_splittable: bool,
    batching: Batching,
}

impl Start {
    pub fn new(
        source: &Source,
        lease: &LeasedTask,
        splitting: Splitting,
        batching: Batching,
    ) -> Self {
        // A part of the bundle does not know its blocks until all have been counted.
        let is_whole = lease.unclaimed().len() == splitting.extent([]);
        let scans = Scans::start(source, lease.task.bundle.blocks(), is_whole);
        Self { scans, is_splittable: splitting == Splitting::Blocks, batching }
    }
}

pub async fn feed(
    shared_scan: &mut SharedScan<'_>,
    source: &Source,
    start: Start,
) -> Result<(), Halt> {
    let (lease, is_splittable) = (shared_scan.lease, start.is_splittable);
    let by_block = start.batching.by_block;
    let opened = lease.stop.run_until_cancelled(open(shared_scan, source, start)).await;
    let Some((shelves, sections)) = opened.transpose()? else { return Ok(()) };
    let mut feeder = Feeder { shared_scan, source, shelves, by_block };
    let mut sections = sections.into_iter();
    let outcome = async {
        if is_splittable && !feeder.while_stateless(&mut sections).await? {
            return Ok(());
        }
        feeder.in_one_pass(sections).await
    };
    let outcome = outcome.await;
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
    Start { scans, batching, is_splittable }: Start,
) -> Result<(Shelves, Vec<BlockRange>), Fault> {
    let (lease, runner) = (shared_scan.lease, shared_scan.runner);
    let bundle = lease.task.bundle.blocks();
    let counted = Counted::new(source, scans, lease, runner.budget.spool()).await?;
    let (census, span) = (&counted.census, lease.unclaimed());
    let rows = census.rows(bundle).div_ceil(MIN_SECTIONS).max(MIN_SECTION_ROWS);
    let mut own = divide(bundle, rows.min(batching.rows), |block| census.rows_in(block));
    if is_splittable {
        own.retain(|it| (span.start..span.end).contains(&(it.start - bundle.start)));
    }
    let start = own.first().map_or(bundle.start, |first| first.start);
    let blocks = BlockRange { start, end: own.last().map_or(start, |last| last.end) };
    Ok((counted.shelve(blocks, None, &runner.scratch).await?, own))
}

struct Feeder<'a, 'b> {
    shared_scan: &'a mut SharedScan<'b>,
    source: &'a Source,
    shelves: Shelves,
    by_block: bool,
}

impl Feeder<'_, '_> {
    /// Whether the function came to keep state. All the rest of the bundle is claimed then.
    async fn while_stateless(
        &mut self,
        sections: &mut impl Iterator<Item = BlockRange>,
    ) -> Result<bool, Halt> {
        let (lease, bundle) = (self.shared_scan.lease, self.shared_scan.lease.task.bundle.blocks());
        let (mut fed, mut next_look) = (lease.unclaimed().start, Instant::now());
        let end = bundle.end - bundle.start;
        loop {
            let section = sections.next();
            let claimed = lease.claim(section.map_or(end, |it| it.end - bundle.start));
            if let Some(claimed) = claimed {
                // A split may have left the section's first block to another task.
                if let Some(section) = section.filter(|it| it.start - bundle.start < claimed.end)
                    && !self.section(section).await?
                {
                    self.shared_scan.discard();
                    return Ok(false);
                }
                fed = claimed.end;
            }
            if fed < end && (claimed.is_none() || Instant::now() >= next_look) {
                let asked = Instant::now();
                if let Some(place) = self.shared_scan.kept().await? {
                    return match lease.claim(end) {
                        Some(rest) if rest.end == end => Ok(true),
                        _ if lease.stop.is_cancelled() => {
                            self.shared_scan.discard();
                            Ok(false)
                        }
                        _ => Err(split_with_state(&place).into()),
                    };
                }
                next_look = asked + asked.elapsed().max(Duration::from_micros(50)) * LOOK_SHARE;
            } else if fed < end {
                continue;
            }
            self.shared_scan.reach(fed);
            if claimed.is_none() || fed == end {
                return Ok(false);
            }
        }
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
        // Nothing is left to claim of a task that could be split, and one position of any other.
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
        // The first batch is one block, since each row may give millions.
        let mut most_rows = 0;
        for (mut rest, input) in parts? {
            let batches: Vec<RecordBatch> = input.open().try_collect().await?;
            let all = concat_batches(&self.source.options.schema, &batches);
            drop((batches, input));
            let (all, mut fed) = (sorted(all.map_err(Fault::from)?, column)?, 0);
            while fed < all.num_rows() {
                let census = self.shelves.census();
                let rows_in = |block| census.rows_in(block);
                let call = if self.by_block { rest } else { leading(rest, most_rows, rows_in) };
                let rows = census.rows(call);
                let batch = all.slice(fed, rows as usize);
                let batches = if self.by_block { cut(&batch, column, 1)? } else { vec![batch] };
                let inputs = [Input::of(batches)];
                self.shared_scan.feed(&inputs, Load::Fixed).await?;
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
        let input = self.shelves.take(blocks).await?.0.remove(0);
        let (column, runner) = (&self.source.block_column, self.shared_scan.runner);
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
        let spool = |_| Spool::new(&runner.scratch, runner.budget.spool() / parts.len());
        let (mut spools, mut batches) = (parts.iter().map(spool).collect::<Vec<_>>(), input.open());
        while let Some(batch) = batches.try_next().await? {
            for (part, spool) in parts.iter().zip(&mut spools) {
                spool.push(only(&batch, column, *part)?)?;
            }
        }
        parts.into_iter().zip(spools).map(|(part, spool)| Ok((part, spool.finish()?))).collect()
    }
}

fn split_with_state(place: &str) -> Fault {
    Fault::with_cause(
        &format!("`transform` keeps state in {place}, and its bundle was split"),
        &format!(
            "`transform` keeps state in {place}, which the check at submit did not see, and the \
             rest of its bundle had been given to another slot\n\
             hint: add `STATEFUL = True` to the file, and each bundle is done in one pass"
        ),
    )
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
