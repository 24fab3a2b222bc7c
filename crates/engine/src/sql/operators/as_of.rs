//! An as-of join for a second try, which streams both of its sorted inputs.
//!
//! DataFusion's holds all of its right side. Here it is run for each batch of the left, on only those
//! rows of the right that lie just before a row of that batch.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{SortOptions, concat_batches, take_record_batch};
use arrow::row::{self, RowConverter, SortField};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::joins::AsOfJoinExec;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::bounded::{Operator, Rows, with_inputs};
use crate::batches::unpin;

#[derive(Debug)]
pub struct StreamingAsOf {
    join: Arc<dyn ExecutionPlan>,
    /// What each side is sorted by.
    keys: [Vec<Arc<dyn PhysicalExpr>>; 2],
    encoding: RowConverter,
}

/// What is left of the right side.
struct Right {
    unread: Rows,
    /// Rows that have been read, and may still be the nearest to a row of the left.
    held: RecordBatch,
}

impl StreamingAsOf {
    /// `None` for another node, and for a join whose direction cannot be told.
    pub fn new(join: &Arc<dyn ExecutionPlan>) -> Result<Option<Self>> {
        if !join.is::<AsOfJoinExec>() {
            return Ok(None);
        }
        let mut pairs = Vec::new();
        join.apply_expressions(&mut |key| {
            pairs.push(Arc::clone(key));
            Ok(TreeNodeRecursion::Continue)
        })?;
        let (left, right): (Vec<_>, Vec<_>) = pairs.into_iter().tuples::<(_, _)>().unzip();
        let order = join.required_input_ordering().pop().flatten();
        let order = order.as_ref().map(|it| it.first().iter()).into_iter().flatten();
        let descending = order.filter_map(|it| it.options).any(|it| it.descending);
        // A side is sorted by a repeated key only once, and then as its equality needs.
        if [&left, &right].iter().any(|it| it[..it.len() - 1].contains(&it[it.len() - 1])) {
            return Ok(None);
        }
        let schema = join.children()[1].schema();
        let fields = right.iter().enumerate().map(|(at, key)| -> Result<_> {
            let options = SortOptions::new(descending && at + 1 == right.len(), true);
            Ok(SortField::new_with_options(key.data_type(&schema)?, options))
        });
        let encoding = RowConverter::new(fields.try_collect()?).ok();
        Ok(encoding.map(|encoding| Self { join: Arc::clone(join), keys: [left, right], encoding }))
    }

    fn keys(&self, side: usize, batch: &RecordBatch) -> Result<row::Rows> {
        let columns =
            self.keys[side].iter().map(|it| it.evaluate(batch)?.into_array(batch.num_rows()));
        Ok(self.encoding.convert_columns(&columns.collect::<Result<Vec<_>>>()?)?)
    }

    /// For each row of `left`, the last of the right before its key, and the last up to that key.
    async fn nearest(&self, left: &RecordBatch, right: &mut Right) -> Result<Vec<RecordBatch>> {
        let (wanted, mut settled, mut found) = (self.keys(0, left)?, 0, Vec::new());
        let mut has_ended = false;
        loop {
            let keys = self.keys(1, &right.held)?;
            let keys = keys.iter().collect_vec();
            let before = |key| {
                let ends =
                    [keys.partition_point(|it| *it < key), keys.partition_point(|it| *it <= key)];
                ends.into_iter().filter_map(|end| (end as u32).checked_sub(1))
            };
            let pick = |places: Vec<u32>| -> Result<_> {
                let places = UInt32Array::from_iter_values(places.into_iter().sorted().dedup());
                Ok(unpin(take_record_batch(&right.held, &places)?)?)
            };
            let is_passed = |key: &row::Row| has_ended || keys.last().is_some_and(|it| it > key);
            let passed = (settled..left.num_rows()).map(|at| wanted.row(at));
            let passed = passed.take_while(is_passed).collect_vec();
            settled += passed.len();
            if !passed.is_empty() {
                found.push(pick(passed.into_iter().flat_map(before).collect())?);
            }
            if settled == left.num_rows() {
                return Ok(found);
            }
            let last = pick(keys.last().copied().into_iter().flat_map(before).collect())?;
            let next = right.unread.try_next().await?;
            has_ended = next.is_none();
            right.held = concat_batches(&last.schema(), [&last].into_iter().chain(&next))?;
        }
    }
}

/// Its input is the left side. Each arm of a union there reads the right side anew.
impl Operator for StreamingAsOf {
    fn run(self: Arc<Self>, left: SendableRecordBatchStream, context: Arc<TaskContext>) -> Rows {
        let right = reset_plan_states(Arc::clone(self.join.children()[1]));
        let right = match right.and_then(|it| it.execute(0, Arc::clone(&context))) {
            Ok(right) => right,
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        let right =
            Right { held: RecordBatch::new_empty(right.schema()), unread: right.fuse().boxed() };
        let joined = stream::try_unfold((left, right), move |(mut left, mut right)| {
            let (this, context) = (Arc::clone(&self), Arc::clone(&context));
            async move {
                let Some(batch) = left.try_next().await? else { return Result::<_>::Ok(None) };
                let nearest = this.nearest(&batch, &mut right).await?;
                let sides = [vec![batch], nearest].map(|it| stream::iter(it).map(Ok).boxed());
                let rows = with_inputs(&this.join, sides.into())?.execute(0, context)?;
                Ok(Some((rows, (left, right))))
            }
        });
        joined.try_flatten().boxed()
    }
}
