//! Drops most rows that a [summary](super::reach) has no use for, before they reach its aggregate.
//!
//! It holds one time for each key, where the aggregate holds one for each key and period, and so
//! leaves the cache and spills. Rows in any order give the same summary, but only sorted ones thin out.

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt64Array};
use arrow::compute::take_arrays;
use arrow::datatypes::{Int64Type, SchemaRef};
use datafusion::catalog::streaming::StreamingTable;
use datafusion::datasource::provider_as_source;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{EmitTo, LogicalPlan, LogicalPlanBuilder};
use datafusion::physical_plan::aggregates::group_values::GroupValues;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{StreamExt, TryStreamExt, future, stream};

use super::Sides;
use super::cache::numbering;
use crate::batches::{BATCH_BYTES, unpin};

#[derive(Clone)]
pub struct Thinned {
    /// Gives at least one key, and then a time as a whole number, which is never null. It must need no
    /// memory, since it is not tried again frugally.
    pub rows: LogicalPlan,
    pub(super) sides: Sides,
    pub period: i64,
    /// Which of two times in one period must stay.
    pub pick: fn(i64, i64) -> i64,
}

#[derive(Default)]
struct Held {
    keys: Option<Box<dyn GroupValues>>,
    /// By a key's number: a period, and its time so far.
    times: Vec<Option<(i64, i64)>>,
}

impl Thinned {
    pub fn scan(self) -> Result<LogicalPlanBuilder> {
        let table = StreamingTable::try_new(Arc::clone(self.schema()), vec![Arc::new(self)])?;
        LogicalPlanBuilder::scan("thinned", provider_as_source(Arc::new(table)), None)
    }

    /// Gives the time that was held for each key whose period changes.
    fn add(&self, held: &mut Held, batch: &RecordBatch) -> Result<Option<RecordBatch>> {
        let (times, keys) = batch.columns().split_last().expect("it has a time");
        let table = held.keys.take().map_or_else(|| numbering(keys), Ok)?;
        let (mut numbers, mut rows, mut ended) = (Vec::new(), Vec::new(), Vec::new());
        let table = held.keys.insert(table);
        table.intern(keys, &mut numbers)?;
        held.times.resize(table.len(), None);
        let mut numbers = (0_u64..).zip(numbers);
        for alike in times.as_primitive::<Int64Type>().values().chunk_by(|a, b| a == b) {
            let (period, time) = (alike[0].div_euclid(self.period), alike[0]);
            for (row, number) in numbers.by_ref().take(alike.len()) {
                let its = held.times[number].get_or_insert((period, time));
                if its.0 == period {
                    its.1 = (self.pick)(its.1, time);
                } else {
                    rows.push(row);
                    ended.push(std::mem::replace(its, (period, time)).1);
                }
            }
        }
        self.batch(take_arrays(keys, &UInt64Array::from(rows), None)?, ended)
    }

    fn flush(&self, held: &mut Held) -> Result<Option<RecordBatch>> {
        let Held { keys: Some(mut keys), times } = std::mem::take(held) else { return Ok(None) };
        self.batch(keys.emit(EmitTo::All)?, times.into_iter().flatten().map(|it| it.1).collect())
    }

    fn batch(&self, mut columns: Vec<ArrayRef>, times: Vec<i64>) -> Result<Option<RecordBatch>> {
        if times.is_empty() {
            return Ok(None);
        }
        columns.push(Arc::new(Int64Array::from(times)));
        Ok(Some(unpin(RecordBatch::try_new(Arc::clone(self.schema()), columns)?)?))
    }
}

impl PartitionStream for Thinned {
    fn schema(&self) -> &SchemaRef {
        self.rows.schema().inner()
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (Self { rows, sides, .. }, this) = (self.clone(), self.clone());
        let rows = stream::once(async move { sides.run_alone(rows, false).await }).try_flatten();
        let mut held = Held::default();
        let thin = move |batch: Result<Option<RecordBatch>>| -> Result<_> {
            let ended = batch?.map(|it| this.add(&mut held, &it)).transpose()?;
            let is_full = held.keys.as_ref().is_some_and(|it| it.size() > 2 * BATCH_BYTES);
            let rest = if is_full || ended.is_none() { this.flush(&mut held)? } else { None };
            Ok(stream::iter(ended.flatten().into_iter().chain(rest).map(Result::<_>::Ok)))
        };
        let rows = rows.map_ok(Some).err_into().chain(stream::once(future::ok(None)));
        let rows = rows.map(thin).try_flatten();
        Box::pin(RecordBatchStreamAdapter::new(Arc::clone(self.schema()), rows))
    }
}

impl fmt::Debug for Thinned {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("thinned")
    }
}
