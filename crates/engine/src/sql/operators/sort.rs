//! Sorts eight bytes of key at a time. Input that does not fit is spilled in runs and merged. Ties keep their
//! order either way.
//!
//! DataFusion sorts each batch by comparing column after column, and then merges the batches.
//! Here nearly every comparison is of two integers, and rows that are in order cost one pass.
//! Its sort also needs more memory in order to spill, so it can fail just when memory is short.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::{DataType, Field, Schema, SchemaBuilder, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::streaming_merge::{SortedSpillFile, StreamingMergeBuilder};
use datafusion::physical_plan::{ExecutionPlan, SpillManager};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use super::bounded::{Operator, in_small_batches, scratch};
use crate::batches::{BATCH_BYTES, small_slices, unpin, visible_bytes};

/// A run is held up to this size even if memory is refused, since each one is an open file.
const MIN_RUN_BYTES: usize = 1 << 20;
/// Far from the end of an entry's 32 bits.
const MAX_RUN_ROWS: usize = 1 << 30;
/// A merge holds a few batches of each run, so the more there are, the more runs it takes at once.
const BATCHES_IN_RUN: usize = 64;
const RUN_NUMBER: &str = "\0run";

/// Eight bytes of a row's key, and the row's place in the input.
type Entry = (u64, u32);

#[derive(Debug)]
pub struct Sort {
    order: LexOrdering,
    encoding: RowConverter,
}

impl Sort {
    /// `None` for a sort with a limit, which keeps only that many rows, or with keys of rare types.
    pub fn new(sort: &SortExec) -> Option<Self> {
        let schema = sort.schema();
        let fields = sort.expr().iter().map(|key| {
            Some(SortField::new_with_options(key.expr.data_type(&schema).ok()?, key.options))
        });
        let encoding = RowConverter::new(fields.collect::<Option<_>>()?).ok()?;
        sort.fetch().is_none().then(|| Self { order: sort.expr().clone(), encoding })
    }

    async fn sort(
        self: Arc<Self>,
        input: SendableRecordBatchStream,
        memory: MemoryReservation,
        context: Arc<TaskContext>,
    ) -> Result<BoxStream<'static, Result<RecordBatch>>> {
        let (schema, most) = (input.schema(), context.session_config().batch_size());
        let scratch = scratch(&context, with_run_number(&schema));
        let (mut run, mut files, mut sizes) = (self.empty_run(), Vec::new(), Vec::new());
        let mut input = in_small_batches(input, most);
        while let Some(batch) = input.try_next().await? {
            self.add(&mut run, unpin(batch)?)?;
            let fits = run.keys.num_rows() < MAX_RUN_ROWS && memory.try_resize(run.needs()).is_ok();
            if !fits && run.bytes >= MIN_RUN_BYTES {
                let full = std::mem::replace(&mut run, self.empty_run());
                files.push(full.spill(files.len(), &schema, &scratch, most, &mut sizes)?);
                memory.free();
            }
        }
        drop(input);
        if files.is_empty() {
            let kept = run.counter.memory_usage() + run.keys.num_rows() * size_of::<u32>();
            let batches = run.sorted(&schema, most, BATCH_BYTES)?;
            memory.resize(kept.min(memory.size()));
            let counted = batches.inspect(move |_| _ = &memory);
            return Ok(stream::iter(counted).boxed());
        }
        if run.keys.num_rows() > 0 {
            files.push(run.spill(files.len(), &schema, &scratch, most, &mut sizes)?);
        }
        memory.free();
        let (own, mut order) = (Vec::from_iter(0..schema.fields().len()), self.order.clone());
        order.push(PhysicalSortExpr::new_default(Arc::new(Column::new(RUN_NUMBER, own.len()))));
        let merged = StreamingMergeBuilder::new()
            .with_schema(Arc::clone(scratch.schema()))
            .with_sorted_spill_files(files)
            .with_spill_manager(scratch)
            .with_expressions(&order)
            .with_metrics(BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0))
            .with_batch_size(merged_rows(sizes).min(most))
            .with_reservation(memory)
            .build()?;
        Ok(merged.map(move |batch| Ok(unpin(batch?.project(&own)?)?)).boxed())
    }

    fn empty_run(&self) -> Run {
        let (keys, counter) = (self.encoding.empty_rows(0, 0), RecordBatchMemoryCounter::new());
        Run { batches: Vec::new(), keys, counter, bytes: 0 }
    }

    fn add(&self, run: &mut Run, batch: RecordBatch) -> Result<()> {
        let columns = self.order.iter().map(|key| key.evaluate_to_sort_column(&batch));
        let columns = columns.map(|column| Ok(column?.values)).collect::<Result<Vec<_>>>()?;
        self.encoding.append(&mut run.keys, &columns)?;
        run.counter.count_batch(&batch);
        run.bytes += visible_bytes(&batch);
        run.batches.push(batch);
        Ok(())
    }
}

/// A merge takes ties from its runs in any order, so a spilled row has its run's number as a last key.
fn with_run_number(schema: &Schema) -> SchemaRef {
    let mut spilled = SchemaBuilder::from(schema);
    spilled.push(Field::new(RUN_NUMBER, DataType::UInt32, false));
    Arc::new(spilled.finish())
}

/// As many rows as are sorted at once.
struct Run {
    batches: Vec<RecordBatch>,
    keys: Rows,
    /// The buffers that the batches keep alive, and how much of them they show.
    counter: RecordBatchMemoryCounter,
    bytes: usize,
}

impl Run {
    /// The rows count twice, since joining the batches copies them.
    fn needs(&self) -> usize {
        let entries = self.keys.num_rows() * size_of::<Entry>();
        2 * self.counter.memory_usage() + self.keys.size() + entries
    }

    /// In batches of at most so many rows and bytes.
    fn sorted(
        self,
        schema: &SchemaRef,
        most: usize,
        most_bytes: usize,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
        let order = UInt32Array::from(order(&self.keys));
        drop(self.keys);
        let rows = concat_batches(schema, &self.batches)?;
        let batches = (0..order.len()).step_by(most).map(move |at| {
            let picks = order.slice(at, most.min(order.len() - at));
            Ok(small_slices(take_record_batch(&rows, &picks)?, most, most_bytes))
        });
        // Otherwise each batch would be charged for the buffers of all.
        Ok(batches.flatten_ok().map(|batch: Result<_>| Ok(unpin(batch?)?)))
    }

    fn spill(
        self,
        number: usize,
        schema: &SchemaRef,
        scratch: &SpillManager,
        most: usize,
        sizes: &mut Vec<Size>,
    ) -> Result<SortedSpillFile> {
        let most = (self.keys.num_rows() / BATCHES_IN_RUN).clamp(1, most);
        let most_bytes = (2 * self.bytes / BATCHES_IN_RUN).min(BATCH_BYTES);
        let (mut file, mut largest) = (scratch.create_in_progress_file("a sort")?, 0);
        for batch in self.sorted(schema, most, most_bytes)? {
            let (_, mut columns, rows) = batch?.into_parts();
            columns.push(Arc::new(UInt32Array::from_value(number as u32, rows)));
            let batch = RecordBatch::try_new(Arc::clone(scratch.schema()), columns)?;
            sizes.push(Size { rows: batch.num_rows(), bytes: visible_bytes(&batch) });
            largest = file.append_batch(&batch)?.max(largest);
        }
        let file = file.finish()?.expect("a run has a row");
        Ok(SortedSpillFile { file, max_record_batch_memory: largest })
    }
}

/// Of a batch that was spilled.
struct Size {
    rows: usize,
    bytes: usize,
}

/// A merge cuts its output by rows alone, and the widest rows may all sort together. So this is how
/// many of those fit a batch, beside the very widest, which must fit anyway.
fn merged_rows(mut sizes: Vec<Size>) -> usize {
    sizes.sort_by_key(|size| Reverse(size.bytes / size.rows));
    let (mut rows, mut room) = (0, BATCH_BYTES + sizes[0].bytes / sizes[0].rows);
    for size in sizes {
        if size.bytes > room {
            return rows + size.rows * room / size.bytes;
        }
        (rows, room) = (rows + size.rows, room - size.bytes);
    }
    rows
}

impl Operator for Sort {
    fn run(
        self: Arc<Self>,
        input: SendableRecordBatchStream,
        context: Arc<TaskContext>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let consumer = MemoryConsumer::new("a sort").with_can_spill(true);
        let memory = consumer.register(context.memory_pool());
        stream::once(self.sort(input, memory, context)).try_flatten().boxed()
    }
}

/// The places of `keys` in rising order. Equal keys keep theirs.
pub fn order(keys: &Rows) -> Vec<u32> {
    let all = Vec::from_iter(0..keys.num_rows() as u32);
    order_within(keys, &all, std::iter::once(0..all.len()))
}

/// The same for each of some `parts` of these `rows` by itself. In each, the rows rise.
pub fn order_within(
    keys: &Rows,
    rows: &[u32],
    parts: impl Iterator<Item = Range<usize>>,
) -> Vec<u32> {
    let key = |row: u32| keys.row(row as usize).data();
    let mut entries: Vec<Entry> = rows.iter().map(|row| (0, *row)).collect();
    // Runs of entries whose keys agree on so many bytes.
    let (mut parts, mut ties) = (parts.filter(|it| it.len() > 1).map(|it| (it, 0)), Vec::new());
    while let Some((run, agreed)) = ties.pop().or_else(|| parts.next()) {
        let (mut start, tied) = (run.start, &mut entries[run]);
        for (word, row) in tied.iter_mut() {
            *word = first_word(&key(*row)[agreed..]);
        }
        // As one number, they are compared without a branch.
        tied.sort_unstable_by_key(|(word, row)| u128::from(*word) << 32 | u128::from(*row));
        for same in tied.chunk_by(|a, b| a.0 == b.0) {
            // No key is a prefix of another, so these all end in this word, or none does.
            if same.len() > 1 && key(same[0].1).len() > agreed + 8 {
                ties.push((start..start + same.len(), agreed + 8));
            }
            start += same.len();
        }
    }
    entries.iter().map(|(_, row)| *row).collect()
}

/// Padded with zeros.
fn first_word(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(
        bytes
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))),
    )
}
