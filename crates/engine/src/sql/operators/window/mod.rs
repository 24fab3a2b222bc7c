//! Window functions, computed a batch of whole partitions at a time. The input is sorted by them.
//!
//! DataFusion has two operators. One keeps all of its input, uncounted. The other streams, but
//! spends microseconds on each partition, and most partitions on a chain have a few rows.

mod kernels;
mod totals;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{concat, concat_batches};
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

use self::kernels::Partitions;
use super::bounded::{Operator, hand_over};
use crate::batches::{slices, unpin_column, visible_bytes};

/// A partition with more rows or bytes is streamed, if its functions allow that.
const LONG_ROWS: usize = 1 << 17;
const LONG_BYTES: usize = 16 << 20;
/// The kernels take some tens of bytes for each row, which nothing counts.
const MAX_KERNEL_ROWS: usize = 2 * LONG_ROWS;

#[derive(Debug)]
pub struct Windows {
    keys: Vec<PhysicalSortExpr>,
    functions: Vec<Arc<dyn WindowExpr>>,
    output: SchemaRef,
    /// DataFusion's streaming operator, which takes over at the first long partition.
    streaming: Option<Arc<dyn ExecutionPlan>>,
}

impl Windows {
    /// For functions that need a whole partition. Unless they are all totals, it must fit.
    pub fn whole(window: &WindowAggExec) -> Result<Self> {
        Ok(Self {
            keys: window.partition_by_sort_keys()?,
            functions: window.window_expr().to_vec(),
            output: window.schema(),
            streaming: None,
        })
    }

    /// `None` unless the input is sorted by partition.
    pub fn streaming(window: &BoundedWindowAggExec) -> Result<Option<Self>> {
        if window.input_order_mode != InputOrderMode::Sorted {
            return Ok(None);
        }
        Ok(Some(Self {
            keys: window.partition_by_sort_keys()?,
            functions: window.window_expr().to_vec(),
            output: window.schema(),
            streaming: Some(Arc::new(window.clone())),
        }))
    }

    /// `batches` hold whole partitions, and at least one row.
    fn compute(&self, batches: Vec<RecordBatch>) -> Result<RecordBatch> {
        let rows = concat_batches(batches[0].schema_ref(), &batches)?;
        drop(batches);
        let partitions = Partitions { ranges: runs(&rows, &self.keys)?, rows: &rows };
        let mut columns = rows.columns().to_vec();
        for function in &self.functions {
            let at_once = match rows.num_rows() {
                ..=MAX_KERNEL_ROWS => partitions.evaluate(function.as_ref())?,
                _ => None,
            };
            columns.push(at_once.map_or_else(|| one_by_one(&partitions, function.as_ref()), Ok)?);
        }
        Ok(RecordBatch::try_new(Arc::clone(&self.output), columns)?)
    }
}

/// The runs of rows that are equal in `keys`.
fn runs(rows: &RecordBatch, keys: &[PhysicalSortExpr]) -> Result<Vec<Range<usize>>> {
    let keys = keys.iter().map(|key| key.evaluate_to_sort_column(rows));
    evaluate_partition_ranges(rows.num_rows(), &keys.collect::<Result<Vec<_>>>()?)
}

fn one_by_one(partitions: &Partitions, function: &dyn WindowExpr) -> Result<ArrayRef> {
    // Even one value of text or bytes comes in a buffer of kilobytes.
    let evaluate = |at: &Range<usize>| {
        Ok(unpin_column(&function.evaluate(&partitions.rows.slice(at.start, at.len()))?))
    };
    let values = partitions.ranges.iter().map(evaluate).collect::<Result<Vec<_>>>()?;
    Ok(concat(&values.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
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
            input,
            unread: VecDeque::new(),
            open: Vec::new(),
            memory,
            context,
        };
        let next = |pass: Option<Pass>| async {
            match pass {
                Some(pass) => pass.next().await.map(Some),
                None => Ok(None),
            }
        };
        let output = stream::try_unfold(Some(pass), next).try_flatten();
        output.map_ok(move |batch| stream::iter(slices(batch, most)).map(Ok)).try_flatten().boxed()
    }
}

struct Pass {
    windows: Arc<Windows>,
    input: SendableRecordBatchStream,
    /// Batches that were put back, to be read before the rest of `input`.
    unread: VecDeque<RecordBatch>,
    /// Rows whose last partition may go on.
    open: Vec<RecordBatch>,
    memory: MemoryReservation,
    context: Arc<TaskContext>,
}

impl Pass {
    /// The output for some whole partitions, and what is left to do.
    async fn next(mut self) -> Result<(BoxStream<'static, Result<RecordBatch>>, Option<Self>)> {
        while let Some(batch) = self.read().await? {
            if batch.num_rows() == 0 {
                continue;
            }
            // Twice, since computing copies the rows.
            let granted = self.memory.try_grow(2 * visible_bytes(&batch));
            if let Some(streaming) = &self.windows.streaming
                && (granted.is_err() || self.is_long())
            {
                self.open.push(batch);
                return Ok((hand_over(streaming, self.open, self.input, self.context)?, None));
            }
            let windows = Arc::clone(&self.windows);
            if granted.is_err()
                && !self.open.is_empty()
                && let Some(totals) = windows.totals()
            {
                self.open.push(batch);
                return self.spill_partition(&totals).await;
            }
            // One batch is in memory already, and may be all that a partition needs.
            if !self.open.is_empty() {
                granted?;
            }
            let last = runs(&batch, &self.windows.keys)?.pop().unwrap_or_default();
            if last.start == 0 {
                self.open.push(batch);
                continue;
            }
            self.open.push(batch.slice(0, last.start));
            let rest = batch.slice(last.start, last.len());
            self.memory.resize(2 * visible_bytes(&rest));
            let done = self.windows.compute(std::mem::replace(&mut self.open, vec![rest]));
            return Ok((stream::iter([done]).boxed(), Some(self)));
        }
        drop(self.input);
        let done = (!self.open.is_empty()).then(|| self.windows.compute(self.open));
        Ok((stream::iter(done).boxed(), None))
    }

    async fn read(&mut self) -> Result<Option<RecordBatch>> {
        match self.unread.pop_front() {
            Some(batch) => Ok(Some(batch)),
            None => self.input.try_next().await,
        }
    }

    fn is_long(&self) -> bool {
        let rows: usize = self.open.iter().map(RecordBatch::num_rows).sum();
        rows > LONG_ROWS || self.memory.size() > 2 * LONG_BYTES
    }
}
