//! Aggregates over a whole partition that does not fit in memory, as in `x / sum(x) OVER ()`.
//!
//! The rows go to scratch while they are totalled, and are then read back with the totals.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{concat_batches, filter};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::Accumulator;
use datafusion::physical_expr::window::{AggregateWindowExpr, PlainAggregateWindowExpr};
use datafusion::physical_plan::windows::WindowExpr;
use futures::StreamExt;
use futures::stream::BoxStream;
use itertools::Itertools;
use rebundle_sql::LISTING;

use super::{Pass, Windows, runs};
use crate::sql::operators::bounded::scratch;

impl Windows {
    /// `None` unless every function has one small value for a whole partition.
    pub(super) fn totals(&self) -> Option<Vec<&PlainAggregateWindowExpr>> {
        let totals = self.functions.iter().map(|function| {
            let total = function.as_any().downcast_ref::<PlainAggregateWindowExpr>()?;
            let lists = LISTING.contains(&total.get_aggregate_expr().fun().name());
            (total.is_constant_in_partition() && !lists).then_some(total)
        });
        totals.collect()
    }
}

impl Pass {
    /// The output for the first partition that is open, and what is left to do.
    pub(super) async fn spill_partition(
        mut self,
        totals: &[&PlainAggregateWindowExpr],
    ) -> Result<(BoxStream<'static, Result<RecordBatch>>, Option<Self>)> {
        let unread = std::mem::take(&mut self.unread);
        self.unread = VecDeque::from_iter(self.open.drain(..).chain(unread));
        let first = self.unread[0].slice(0, 1);
        let mut states: Vec<_> =
            totals.iter().map(|total| total.get_accumulator()).try_collect()?;
        let scratch = scratch(&self.context, self.input.schema());
        let mut file = scratch.create_in_progress_file("a window's partition")?;
        let mut goes_on = false;
        while !goes_on && let Some(batch) = self.read().await? {
            let after_first = concat_batches(first.schema_ref(), [&first, &batch])?;
            let rows = runs(&after_first, &self.windows.keys)?[0].end - 1;
            let ours = batch.slice(0, rows);
            file.append_batch(&ours)?;
            for (total, state) in totals.iter().zip(&mut states) {
                add(total, state.as_mut(), &ours)?;
            }
            self.memory.try_resize(states.iter().map(|state| state.size()).sum())?;
            if rows < batch.num_rows() {
                self.unread.push_front(batch.slice(rows, batch.num_rows() - rows));
                goes_on = true;
            }
        }
        let values: Vec<ScalarValue> = states.iter_mut().map(|it| it.evaluate()).try_collect()?;
        self.memory.free();
        let file = file.finish()?.expect("a partition has a row");
        let output = Arc::clone(&self.windows.output);
        let with_totals = move |batch: Result<RecordBatch>| {
            let (_, mut columns, rows) = batch?.into_parts();
            for value in &values {
                columns.push(value.to_array_of_size(rows)?);
            }
            Ok(RecordBatch::try_new(Arc::clone(&output), columns)?)
        };
        let output = scratch.read_spill_as_stream_unbuffered(file, None)?.map(with_totals);
        Ok((output.boxed(), goes_on.then_some(self)))
    }
}

fn add(
    total: &PlainAggregateWindowExpr,
    state: &mut dyn Accumulator,
    rows: &RecordBatch,
) -> Result<()> {
    // Some of DataFusion's functions fail on no rows.
    if rows.num_rows() == 0 {
        return Ok(());
    }
    let Some(condition) = total.filter_expr() else {
        return state.update_batch(&total.evaluate_args(rows)?);
    };
    let passed = condition.evaluate(rows)?.into_array(rows.num_rows())?;
    let kept = |values: &ArrayRef| filter(values, passed.as_boolean());
    let values: Vec<_> = total.evaluate_args(rows)?.iter().map(kept).try_collect()?;
    state.update_batch(&values)
}
