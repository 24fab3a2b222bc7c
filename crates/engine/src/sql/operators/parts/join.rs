//! A hash join whose held side does not fit. Both sides are scattered, and each pair of parts is joined.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::DataType;
use datafusion::common::JoinType;
use datafusion::common::utils::memory::{RecordBatchMemoryCounter, estimate_memory_size};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::HashJoinExec;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::scatter::{Key, Scatter, hashes_as_it_compares};
use crate::sql::operators::bounded::{ManyInputs, Rows, with_inputs};

/// How many times a row may be scattered. No number of times would divide the rows of one key.
const DEEPEST: u32 = 2;

#[derive(Debug)]
pub struct JoinInParts {
    join: Arc<dyn ExecutionPlan>,
    /// Those of the left side and of the right. Any of a join's keys bring its matches together.
    keys: [Vec<Key>; 2],
}

impl JoinInParts {
    pub fn new(node: &Arc<dyn ExecutionPlan>) -> Option<Self> {
        let join = node.downcast_ref::<HashJoinExec>()?;
        // A null in the list of an `IN` bears on every part, unless other keys tie the list to a row.
        let values = if join.null_aware { join.null_aware_value_keys.max(1) } else { 0 };
        let on = join.on().iter().skip(values).filter(|(left, right)| {
            hashes_as_it_compares(left, &join.left().schema())
                && hashes_as_it_compares(right, &join.right().schema())
        });
        let keys: [Vec<_>; 2] = on.cloned().unzip().into();
        let is_plain = !keys[0].is_empty() && join.fetch().is_none();
        is_plain.then(|| Self { join: Arc::clone(node), keys })
    }

    fn join(self: Arc<Self>, sides: [Rows; 2], depth: u32, context: Arc<TaskContext>) -> Rows {
        let start = async move {
            let [left, right] = sides;
            let (left, fits) = read_ahead(left, &context).await?;
            if fits || depth == DEEPEST {
                let join = with_inputs(&self.join, vec![left, right])?;
                let join = if fits { join } else { swapped(join)? };
                return Ok(join.execute(0, context)?.boxed());
            }
            let lefts = self.scatter(0, left, depth, &context).await?;
            let rights = self.scatter(1, right, depth, &context).await?;
            let join = move |pair: (Rows, Rows)| {
                Arc::clone(&self).join(pair.into(), depth + 1, Arc::clone(&context))
            };
            Result::<Rows>::Ok(stream::iter(lefts.into_iter().zip(rights)).flat_map(join).boxed())
        };
        stream::once(start).try_flatten().boxed()
    }

    async fn scatter(
        &self,
        side: usize,
        mut rows: Rows,
        depth: u32,
        context: &TaskContext,
    ) -> Result<Vec<Rows>> {
        let schema = self.join.children()[side].schema();
        let mut scatter = Scatter::new(&self.keys[side], schema, depth, context);
        while let Some(batch) = rows.try_next().await? {
            let hashes = scatter.hashes(&batch)?;
            scatter.add(batch, hashes.into_iter().enumerate())?;
        }
        scatter.finish()
    }
}

impl ManyInputs for JoinInParts {
    fn start(
        self: Arc<Self>,
        inputs: Vec<SendableRecordBatchStream>,
        context: Arc<TaskContext>,
    ) -> Rows {
        let sides = inputs.into_iter().map(StreamExt::boxed).collect_array();
        self.join(sides.expect("a join has two sides"), 0, context)
    }
}

/// The same rows, and whether a hash join could hold them now.
async fn read_ahead(mut rows: Rows, context: &TaskContext) -> Result<(Rows, bool)> {
    let memory = MemoryConsumer::new("a join").register(context.memory_pool());
    let (mut held, mut counter) = (Vec::new(), RecordBatchMemoryCounter::new());
    let (mut count, mut copied) = (0, 0);
    while let Some(batch) = rows.try_next().await? {
        counter.count_batch(&batch);
        (count, copied) = (count + batch.num_rows(), copied + copied_bytes(&batch));
        held.push(Ok(batch));
        let table = estimate_memory_size::<(u32, u64)>(count, count * size_of::<u32>())?;
        if memory.try_resize(counter.memory_usage() + copied + table).is_err() {
            return Ok((stream::iter(held).chain(rows).boxed(), false));
        }
    }
    Ok((stream::iter(held).boxed(), true))
}

/// The join makes one batch of all, which copies everything but the bytes behind views.
fn copied_bytes(batch: &RecordBatch) -> usize {
    let bytes = |array: &ArrayRef| match array.data_type() {
        DataType::BinaryView | DataType::Utf8View => size_of::<u128>() * array.len(),
        _ => array.to_data().get_slice_memory_size().unwrap_or(0),
    };
    batch.columns().iter().map(bytes).sum()
}

/// A part that is still too large is mostly one key, of which the other side may have few rows.
fn swapped(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let join = plan.downcast_ref::<HashJoinExec>().expect("only its inputs have changed");
    match join.join_type() {
        JoinType::LeftMark | JoinType::RightMark => Ok(plan),
        _ if join.null_aware => Ok(plan),
        _ => join.swap_inputs(*join.partition_mode()),
    }
}
