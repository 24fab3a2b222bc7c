//! Window functions, computed a batch of whole partitions at a time. The input is sorted by them.
//!
//! DataFusion has two operators. One keeps all of its input, uncounted. The other streams, but
//! spends microseconds on each partition, and most partitions on a chain have a few rows. It also
//! never lets go of the bytes behind a view.

mod frames;
mod kernels;
mod lead;
mod long;
mod totals;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::common::utils::evaluate_partition_ranges;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowExpr};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use rebundle_columnar::{Scale, unpinned, weight};

use self::frames::{Framed, Frames, Given};
use self::kernels::Partitions;
use self::long::Long;
use super::WideRows;
use super::bounded::{Operator, Rows, in_small_batches};
use super::unspilled::fit;
use crate::batches::{BATCH_BYTES, small_slices, unpin, visible_bytes};

/// A partition with more rows or bytes is streamed, if its functions allow that.
const LONG_ROWS: usize = 1 << 17;
const LONG_BYTES: usize = 16 << 20;
/// The kernels take some tens of bytes for each row, which nothing counts.
const MAX_KERNEL_ROWS: usize = 2 * LONG_ROWS;
/// What `first_value` and its like take for each row: its frame, and the place of its value.
const PICKED_ROW_BYTES: usize = 32;

#[derive(Debug)]
pub struct Windows {
    pub keys: Vec<PhysicalSortExpr>,
    pub functions: Vec<Arc<dyn WindowExpr>>,
    pub output: SchemaRef,
}

impl Windows {
    /// `None` unless `node` is a window, whose input is sorted by partition.
    pub fn new(node: &Arc<dyn ExecutionPlan>) -> Result<Option<Self>> {
        let (keys, functions) = if let Some(window) = node.downcast_ref::<WindowAggExec>() {
            (window.partition_by_sort_keys()?, window.window_expr())
        } else if let Some(window) = node.downcast_ref::<BoundedWindowAggExec>()
            && window.input_order_mode == InputOrderMode::Sorted
        {
            (window.partition_by_sort_keys()?, window.window_expr())
        } else {
            return Ok(None);
        };
        Ok(Some(Self { keys, functions: functions.to_vec(), output: node.schema() }))
    }

    /// `batches` hold whole partitions, and at least one row.
    pub fn compute(
        &self,
        batches: Vec<RecordBatch>,
        memory: Option<&MemoryReservation>,
    ) -> Result<RecordBatch> {
        let memory = memory.map(MemoryReservation::new_empty);
        let rows = concat_batches(batches[0].schema_ref(), &batches)?;
        drop(batches);
        let partitions = Partitions { ranges: runs(&rows, &self.keys)?, rows: &rows };
        let mut columns = rows.columns().to_vec();
        for function in &self.functions {
            let at_once = match rows.num_rows() {
                ..=MAX_KERNEL_ROWS => partitions.evaluate(function.as_ref())?,
                _ => None,
            };
            columns.push(
                at_once.map_or_else(
                    || one_by_one(&partitions, function.as_ref(), memory.as_ref()),
                    Ok,
                )?,
            );
        }
        Ok(RecordBatch::try_new(Arc::clone(&self.output), columns)?)
    }
}

/// The runs of rows that are equal in `keys`.
fn runs(rows: &RecordBatch, keys: &[PhysicalSortExpr]) -> Result<Vec<Range<usize>>> {
    let keys = keys.iter().map(|key| key.evaluate_to_sort_column(rows));
    evaluate_partition_ranges(rows.num_rows(), &keys.collect::<Result<Vec<_>>>()?)
}

/// How many of the first `rows` are equal in `keys` to the one row `before` them.
fn run_on(before: &RecordBatch, rows: &RecordBatch, keys: &[PhysicalSortExpr]) -> Result<usize> {
    Ok(runs(&concat_batches(rows.schema_ref(), [before, rows])?, keys)?[0].end - 1)
}

/// Each row may get a value as large as its partition. All partitions' values but the largest are
/// charged, so that they fail only where shorter batches would help.
fn one_by_one(
    partitions: &Partitions,
    function: &dyn WindowExpr,
    memory: Option<&MemoryReservation>,
) -> Result<ArrayRef> {
    let (mut largest, mut given) = (0, Given::default());
    for at in &partitions.ranges {
        // Even one value of text or bytes comes in a buffer of kilobytes.
        let values = unpinned(&of_partition(function, &partitions.rows.slice(at.start, at.len()))?);
        let bytes = weight(std::slice::from_ref(&values), 0..values.len(), Scale::Memory);
        let bytes = bytes.min(values.get_buffer_memory_size());
        // A builder leaves spare room, and joining them makes a copy.
        memory.map(|it| it.try_grow(3 * bytes.min(largest))).transpose()?;
        largest = largest.max(bytes);
        given.push(values)?;
    }
    given.joined()
}

/// The values for all `rows` of one partition.
fn of_partition(function: &dyn WindowExpr, rows: &RecordBatch) -> Result<ArrayRef> {
    if let Some(aggregate) = Framed::of(function) {
        return Frames::of_all(aggregate, rows);
    }
    if kernels::picks_in_frames(function) {
        fit("the frames of a window's rows", 0, rows.num_rows() * PICKED_ROW_BYTES)?;
    }
    function.evaluate(rows)
}

impl Operator for Windows {
    fn run(
        self: Arc<Self>,
        input: SendableRecordBatchStream,
        context: Arc<TaskContext>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let most = context.session_config().batch_size();
        let memory = MemoryConsumer::new("a window's partition").register(context.memory_pool());
        let pass = Pass {
            windows: self,
            input: in_small_batches(input, most).fuse().boxed(),
            unread: VecDeque::new(),
            open: Vec::new(),
            long: None,
            memory,
            context,
        };
        let next = |mut pass: Pass| async { Ok(pass.next().await?.map(|rows| (rows, pass))) };
        let cut = move |batch| stream::iter(small_slices(batch, most, BATCH_BYTES)).map(Ok);
        let output: Rows = stream::try_unfold(pass, next).boxed();
        output.map_ok(cut).try_flatten().boxed()
    }
}

struct Pass {
    windows: Arc<Windows>,
    input: Rows,
    /// Batches that were put back, to be read before the rest of `input`.
    unread: VecDeque<RecordBatch>,
    /// Rows of a partition that may go on.
    open: Vec<RecordBatch>,
    /// The partition that is being given out a batch at a time.
    long: Option<Long>,
    memory: MemoryReservation,
    context: Arc<TaskContext>,
}

impl Pass {
    /// The output for some whole partitions, or for some rows of a long one.
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        if let Some(long) = self.long.take()
            && let Some(output) = self.advance(long).await?
        {
            return Ok(Some(output));
        }
        while let Some(batch) = self.read().await? {
            // Twice, since computing copies the rows.
            let granted = self.memory.try_grow(2 * visible_bytes(&batch));
            // One batch is in memory already, and may be all that a partition needs.
            if !self.open.is_empty() && (granted.is_err() || self.should_stream()) {
                let Some(long) = Long::new(&self.windows, self.open[0].slice(0, 1))? else {
                    return Err(granted.expect_err("what streams can be a long partition"));
                };
                self.unread.push_front(batch);
                let long = self.begin(long).await?;
                return self.advance(long).await;
            }
            let last = runs(&batch, &self.windows.keys)?.pop().unwrap_or_default();
            let goes_on = match self.open.first() {
                Some(open) if last.start == 0 => {
                    run_on(&open.slice(0, 1), &batch.slice(0, 1), &self.windows.keys)? > 0
                }
                _ => last.start == 0,
            };
            if goes_on {
                self.open.push(unpin(batch)?);
                continue;
            }
            self.open.push(batch.slice(0, last.start));
            let rest = batch.slice(last.start, last.len());
            self.memory.resize(2 * visible_bytes(&rest));
            return self
                .windows
                .compute(std::mem::replace(&mut self.open, vec![rest]), self.charged())
                .map(Some);
        }
        self.input = stream::empty().boxed();
        let open = std::mem::take(&mut self.open);
        (!open.is_empty()).then(|| self.windows.compute(open, self.charged())).transpose()
    }

    /// None in a frugal try, which has no shorter batches to fall back on.
    fn charged(&self) -> Option<&MemoryReservation> {
        self.context.session_config().get_extension::<WideRows>().map(|_| &self.memory)
    }

    /// No batch is empty.
    async fn read(&mut self) -> Result<Option<RecordBatch>> {
        match self.unread.pop_front() {
            Some(batch) => Ok(Some(batch)),
            None => self.input.try_next().await,
        }
    }

    fn should_stream(&self) -> bool {
        let rows: usize = self.open.iter().map(RecordBatch::num_rows).sum();
        (rows > LONG_ROWS || self.memory.size() > 2 * LONG_BYTES)
            && self.windows.functions.iter().all(|function| function.uses_bounded_memory())
    }
}
