//! Keeps what a stage makes of fixed ranges of its sources' bundles, so that a refresh reads only those that
//! have changed.
//!
//! The ranges form a tree. A leaf's rows are computed, and a longer range's are its parts' rows, with the states
//! of equal groups merged. Only rows that are far fewer than their input are kept.
//!
//! A window's summaries are kept however many they are, since a refresh sends on only the few that it needs. The
//! bundles that it wants need their own, so those are always computed, and only kept for later.
//!
//! They are [memos](super::memo): each is sealed with its recipe and its files, so one that is outdated, damaged
//! or lost is only made again. A task gives the same partial, whichever it finds.

use std::collections::VecDeque;
use std::iter::successors;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use futures::future::LocalBoxFuture;
use futures::{FutureExt, Stream, StreamExt, stream};
use itertools::Itertools;
use object_store::ObjectStore;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, layout};
use tokio::task::JoinHandle;

use super::stage::{LoadedStage, Pass};
use super::stage_inputs::StageInputs;
use crate::Fault;
use crate::batches::visible_bytes;
use crate::sealed::Sealed;
use crate::sql::fingerprint;

/// A refresh reads so many old rows again at most, unless one bundle or file has more.
const LEAF_ROWS: u64 = 1 << 19;
/// Likewise for summaries, which may be as many as the rows, and must be held.
const SUMMARISED_ROWS: u64 = 1 << 17;
/// Fewer are computed sooner than fetched.
const LEAST_ROWS: u64 = 1 << 14;
/// Above the leaves, every range that is kept is 2 to this power times as long as its parts.
const LEVEL_BITS: u32 = 3;
const REQUESTS_AT_ONCE: usize = 4;

type Rows = Vec<RecordBatch>;

/// For one try at a task.
pub struct Ranges<'a> {
    inputs: &'a StageInputs<'a>,
    store: Arc<dyn ObjectStore>,
    /// Stands for all that a range's rows rest on, but its own files.
    recipe: u128,
    puts: VecDeque<JoinHandle<()>>,
    /// It is among wanted bundles, whose summaries are sent as they are computed.
    only_keeps: bool,
}

impl<'a> Ranges<'a> {
    /// None if nothing of this task could be kept.
    pub fn of(inputs: &'a StageInputs<'a>, store: Arc<dyn ObjectStore>) -> Option<Self> {
        let (LoadedStage { run, function, .. }, places) = (inputs.stage, inputs.task.places);
        if !function.may_be_kept || run.plan.is_diff {
            return None;
        }
        let whole = run.plan.whole.iter().map(|it| &it.files).collect_vec();
        let recipe = fingerprint(&(run.recipe, inputs.task.stage, whole, function.timed_plan));
        let ranges = Self { inputs, store, recipe, puts: VecDeque::new(), only_keeps: false };
        // A long file is read for each range that it reaches.
        let (once, apart) =
            (ranges.rows(places), tiles(places).map(|it| ranges.rows(it)).sum::<u64>());
        (once >= LEAST_ROWS && apart <= 3 * once).then_some(ranges)
    }

    pub async fn feed(mut self, pass: &mut Pass<'_>) -> Result<(), Fault> {
        let lease = self.inputs.lease;
        for (places, is_wanted) in self.inputs.parts() {
            self.only_keeps = is_wanted && self.inputs.summarises();
            let mut found = self.fetch(tiles(places).flat_map(|it| self.kept_in(it)).collect());
            while let Some((range, kept)) = lease.with_store(found.next()).await {
                let rows = self.rows_of(range, kept, pass).await?;
                self.send(rows, pass).await?;
            }
        }
        for put in self.puts {
            _ = lease.with_store(put).await;
        }
        Ok(())
    }

    async fn send(&self, rows: Option<Rows>, pass: &mut Pass<'_>) -> Result<(), Fault> {
        pass.send(rows.filter(|_| !self.only_keeps)).await
    }

    /// In the files that reach it.
    fn rows(&self, range: BlockRange) -> u64 {
        self.inputs.rows(range).iter().sum()
    }

    fn is_leaf(&self, range: BlockRange) -> bool {
        let rows = self.rows(range);
        bundles(range) == 1
            || rows <= if self.inputs.summarises() { SUMMARISED_ROWS } else { LEAF_ROWS }
            || 2 * halves(range).map(|it| self.rows(it)).iter().sum::<u64>() > 3 * rows
    }

    /// The longest ranges within this one that may be kept.
    fn kept_in(&self, range: BlockRange) -> Vec<BlockRange> {
        if bundles(range).ilog2().is_multiple_of(LEVEL_BITS) || self.is_leaf(range) {
            return vec![range];
        }
        halves(range).map(|it| self.kept_in(it)).concat()
    }

    fn sealed(&self, range: BlockRange) -> Sealed {
        let (plan, stage) = (&self.inputs.stage.run.plan, self.inputs.task.stage as u64);
        let number = stage << 8 | u64::from(bundles(range).ilog2());
        let path = layout::memo(plan.target, BundleId::of_block(range.start), number);
        let files = self.inputs.files(range);
        let sources = self.inputs.lease.task.inputs_of(plan).into_iter().map(|at| &files[at]);
        Sealed::new(&self.store, path, &(self.recipe, range, sources.collect_vec()))
    }

    fn fetch(
        &self,
        ranges: Vec<BlockRange>,
    ) -> impl Stream<Item = (BlockRange, Option<Rows>)> + use<> {
        let each = ranges.into_iter().map(|it| {
            (it, (self.rows(it) >= LEAST_ROWS && !self.only_keeps).then(|| self.sealed(it)))
        });
        let (io, lease) = (self.inputs.io(), Arc::clone(self.inputs.lease));
        let get = move |(range, sealed): (BlockRange, Option<Sealed>)| {
            let lease = Arc::clone(&lease);
            io.spawn(async move { sealed?.get().await }).map(move |found| {
                let bytes = found.ok().flatten().inspect(|it| lease.count_read(it.len() as u64));
                (range, bytes.and_then(|it| decode(&it).ok()))
            })
        };
        stream::iter(each.collect_vec()).map(get).buffered(REQUESTS_AT_ONCE)
    }

    /// None if they were too many to hold, and have been sent on.
    fn rows_of<'b>(
        &'b mut self,
        range: BlockRange,
        kept: Option<Rows>,
        pass: &'b mut Pass<'_>,
    ) -> LocalBoxFuture<'b, Result<Option<Rows>, Fault>> {
        let find = async move {
            let rows = match kept {
                Some(rows) => Some(rows),
                None => self.make(range, pass).await?,
            };
            let input = self.rows(range);
            if rows.as_ref().is_some_and(|it| input < LEAST_ROWS || count(it) <= input / 4) {
                return Ok(rows);
            } else if !self.only_keeps && self.is_leaf(range) {
                pass.begin_sifting().await?;
            }
            self.send(rows, pass).await.map(|()| None)
        };
        find.boxed_local()
    }

    /// Likewise. It keeps them if that pays.
    async fn make(
        &mut self,
        range: BlockRange,
        pass: &mut Pass<'_>,
    ) -> Result<Option<Rows>, Fault> {
        let (input, is_leaf) = (self.rows(range), self.is_leaf(range));
        let rows =
            if is_leaf { pass.hold(range).await? } else { self.of_parts(range, pass).await? };
        if is_leaf && self.only_keeps {
            pass.send(rows.clone()).await?;
        }
        let mut rows = match rows {
            Some(rows) if input >= LEAST_ROWS => rows,
            other => return Ok(other),
        };
        if count(&rows) <= input / 2 {
            rows = pass.merged(rows).await?;
        }
        if count(&rows) <= input / 4 || is_leaf && self.inputs.summarises() {
            rows = self.keep(range, &rows).await?;
        }
        Ok(Some(rows))
    }

    async fn of_parts(
        &mut self,
        range: BlockRange,
        pass: &mut Pass<'_>,
    ) -> Result<Option<Rows>, Fault> {
        let mut parts = self.fetch(halves(range).map(|it| self.kept_in(it)).concat());
        let (mut held, most) = (Some(Vec::new()), self.inputs.held_bytes());
        let bytes = |all: &Rows| all.iter().map(visible_bytes).sum::<usize>();
        while let Some((part, kept)) = self.inputs.lease.with_store(parts.next()).await {
            match (held.take(), self.rows_of(part, kept, pass).await?) {
                (Some(earlier), Some(rows)) => {
                    let all = [earlier, rows].concat();
                    if bytes(&all) <= most {
                        held = Some(all);
                        continue;
                    }
                    held = Some(pass.merged(all).await?);
                    self.send(held.take_if(|it| bytes(it) > most / 2), pass).await?;
                }
                (earlier, rows) => {
                    self.send(earlier, pass).await?;
                    self.send(rows, pass).await?;
                }
            }
        }
        Ok(held)
    }

    /// Gives the rows as a later task would find them.
    async fn keep(&mut self, range: BlockRange, rows: &Rows) -> Result<Rows, Fault> {
        let schema = self.inputs.stage.function.sent().expect("a last stage is never kept");
        let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
        rows.iter().try_for_each(|it| writer.write(it))?;
        let bytes = writer.into_inner()?;
        let (rows, sealed) = (decode(&bytes)?, self.sealed(range));
        if self.puts.len() == REQUESTS_AT_ONCE
            && let Some(oldest) = self.puts.pop_front()
        {
            _ = self.inputs.lease.with_store(oldest).await;
        }
        self.puts.push_back(self.inputs.io().spawn(async move { sealed.put(bytes).await }));
        Ok(rows)
    }
}

fn count(rows: &Rows) -> u64 {
    rows.iter().map(|it| it.num_rows() as u64).sum()
}

fn decode(bytes: &[u8]) -> Result<Rows, ArrowError> {
    StreamReader::try_new(bytes, None)?.collect()
}

fn bundles(range: BlockRange) -> u64 {
    (range.end - range.start) / BUNDLE_BLOCKS
}

fn halves(BlockRange { start, end }: BlockRange) -> [BlockRange; 2] {
    let middle = start.midpoint(end);
    [BlockRange { start, end: middle }, BlockRange { start: middle, end }]
}

/// The fewest ranges that make up these whole bundles, if each has a power of two, and begins at a multiple of it.
fn tiles(all: BlockRange) -> impl Iterator<Item = BlockRange> {
    let from = move |start: u64| {
        let fitting = bundles(BlockRange { start, end: all.end }).checked_ilog2()?;
        let bits = fitting.min((start / BUNDLE_BLOCKS).trailing_zeros());
        Some(BlockRange { start, end: start + (BUNDLE_BLOCKS << bits) })
    };
    successors(from(all.start), move |last| from(last.end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiles_are_aligned_and_as_long_as_they_can_be() {
        let lengths = |start, end| tiles(BlockRange { start, end }).map(bundles).collect_vec();
        assert_eq!(lengths(0, 13_000), [8, 4, 1]);
        assert_eq!(lengths(3000, 35_000), [1, 4, 8, 16, 2, 1]);
        assert!(lengths(5000, 5000).is_empty());
    }
}
