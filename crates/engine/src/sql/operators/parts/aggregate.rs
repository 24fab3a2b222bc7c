//! An aggregate with very many groups. The first groups are computed as their rows come. The rows
//! of later ones are scattered, and each part is aggregated afterwards.

use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::order::GroupClusteringMode;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::SourceRows;
use super::scatter::{Key, PARTS, Scatter, hashes_as_it_compares};
use crate::sql::operators::bounded::{Operator, Rows, with_inputs};

/// Roughly what a group takes, with a hash for its key.
const GROUP_BYTES: usize = 128;
/// With more rows than this in a group, spilling the groups is cheaper than scattering their rows.
const MOST_ROWS_IN_GROUP: usize = 8;
/// They take about a quarter of what a default slot's operators have.
const FIRST_GROUPS: usize = 1 << 18;
/// A group's hash chooses one of these bits. So one later group in 32 is taken for a first one.
const MARKS: usize = 32 * FIRST_GROUPS;

#[derive(Debug)]
pub struct AggregateInParts {
    aggregate: Arc<dyn ExecutionPlan>,
    keys: Vec<Key>,
}

impl AggregateInParts {
    pub fn new(node: &Arc<dyn ExecutionPlan>) -> Option<Self> {
        let aggregate = node.downcast_ref::<AggregateExec>()?;
        let mut keys = aggregate.group_expr().input_exprs();
        keys.retain(|key| hashes_as_it_compares(key, &aggregate.input().schema()));
        let is_plain = *aggregate.mode() == AggregateMode::Single
            && *aggregate.group_clustering_mode() == GroupClusteringMode::None
            && !(keys.is_empty() || aggregate.group_expr().has_grouping_set())
            && aggregate.limit_options().is_none();
        is_plain.then(|| Self { aggregate: Arc::clone(node), keys })
    }

    fn aggregate(
        self: Arc<Self>,
        rows: Rows,
        depth: u32,
        context: Arc<TaskContext>,
    ) -> Result<Rows> {
        let whole =
            |rows| with_inputs(&self.aggregate, vec![rows])?.execute(0, Arc::clone(&context));
        // Watching the groups costs a fifth more, which is wasted if each row could have its own.
        if !may_outgrow(depth, &context) {
            return Ok(whole(rows)?.boxed());
        }
        let schema = self.aggregate.children()[0].schema();
        let gate = Arc::new(Mutex::new(Gate {
            marks: None,
            marked: 0,
            rows: 0,
            memory: MemoryConsumer::new("an aggregate").register(context.memory_pool()),
            later: Scatter::new(&self.keys, schema, depth, &context),
        }));
        let entrance = Arc::clone(&gate);
        let first = whole(rows.map(move |batch| entrance.lock().admit(batch?)).boxed())?;
        let later = async move {
            let parts = gate.lock().finish()?;
            let aggregate =
                move |part| Arc::clone(&self).aggregate(part, depth + 1, Arc::clone(&context));
            Result::<_>::Ok(stream::iter(parts).map(aggregate).try_flatten())
        };
        Ok(first.chain(stream::once(later).try_flatten()).boxed())
    }
}

impl Operator for AggregateInParts {
    fn run(self: Arc<Self>, input: SendableRecordBatchStream, context: Arc<TaskContext>) -> Rows {
        stream::iter([self.aggregate(input.boxed(), 0, context)]).try_flatten().boxed()
    }
}

fn may_outgrow(depth: u32, context: &TaskContext) -> bool {
    let rows = context.session_config().get_extension::<SourceRows>().map_or(0, |rows| rows.0);
    let bytes = rows as usize / PARTS.pow(depth) * GROUP_BYTES;
    matches!(context.memory_pool().memory_limit(), MemoryLimit::Finite(limit) if bytes > limit)
}

/// Passes all of a group's rows or none, since no mark is made once a row has been turned away.
struct Gate {
    /// Made with the first batch, if there is memory. Once it is empty, every row passes.
    marks: Option<BooleanBufferBuilder>,
    marked: usize,
    /// Those that have made marks.
    rows: usize,
    memory: MemoryReservation,
    later: Scatter,
}

impl Gate {
    fn admit(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        let marks = self.marks.get_or_insert_with(|| {
            let count = self.memory.try_grow(MARKS / 8).map_or(0, |()| MARKS);
            let mut marks = BooleanBufferBuilder::new(count);
            marks.append_n(count, false);
            marks
        });
        if marks.is_empty() {
            return Ok(batch);
        }
        let hashes = self.later.hashes(&batch)?;
        // The low bits choose the part.
        let mark = |hash: u64| (hash >> 32) as usize % MARKS;
        if self.marked < FIRST_GROUPS {
            for hash in hashes {
                self.marked += usize::from(!marks.get_bit(mark(hash)));
                marks.set_bit(mark(hash), true);
            }
            self.rows += batch.num_rows();
            if self.rows > MOST_ROWS_IN_GROUP * self.marked {
                *marks = BooleanBufferBuilder::new(0);
                self.memory.free();
            }
            return Ok(batch);
        }
        let passes =
            BooleanBuffer::collect_bool(hashes.len(), |row| marks.get_bit(mark(hashes[row])));
        let turned_away = !&passes;
        let passed = filter_record_batch(&batch, &BooleanArray::new(passes, None))?;
        self.later.add(batch, turned_away.set_indices().map(|row| (row, hashes[row])))?;
        Ok(passed)
    }

    fn finish(&mut self) -> Result<Vec<Rows>> {
        if self.marked < FIRST_GROUPS { Ok(Vec::new()) } else { self.later.finish() }
    }
}
