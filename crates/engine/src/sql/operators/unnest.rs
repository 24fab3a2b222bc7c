//! Cuts a row with very long lists into several with short ones, just before they are unnested.
//!
//! DataFusion builds all of one row's output at once, each other column repeated millions of times.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::unnest::UnnestExec;
use futures::{StreamExt, TryStreamExt, stream};

use super::bounded::{Operator, Rows};

#[derive(Clone, Debug)]
pub struct ShortLists {
    /// The lists that are unnested side by side. All are cut at the same places.
    columns: Vec<usize>,
}

impl ShortLists {
    /// `None` unless `unnest` opens plain lists by one level.
    pub fn before(unnest: &UnnestExec) -> Option<Self> {
        let (schema, lists) = (unnest.input().schema(), unnest.list_column_indices());
        let columns: Vec<usize> = lists.iter().map(|list| list.index_in_input_schema).collect();
        let plain = |at: &usize| matches!(schema.field(*at).data_type(), DataType::List(_));
        (lists.iter().all(|list| list.depth == 1) && columns.iter().all(plain))
            .then_some(Self { columns })
    }

    fn longest(&self, batch: &RecordBatch, row: usize) -> usize {
        let lists = self.columns.iter().map(|at| batch.column(*at).as_list::<i32>());
        let lengths = lists.filter(|list| list.is_valid(row)).map(|list| list.value_length(row));
        lengths.max().unwrap_or(0) as usize
    }

    /// One row, with only up to `most` items from `start` on in each list.
    fn piece(&self, row: &RecordBatch, start: usize, most: usize) -> Result<RecordBatch> {
        let mut columns = row.columns().to_vec();
        for at in &self.columns {
            let list = row.column(*at).as_list::<i32>();
            let items = list.value(0);
            let start = start.min(items.len());
            let items = items.slice(start, most.min(items.len() - start));
            let (field, _, _, nulls) = list.clone().into_parts();
            let offsets = OffsetBuffer::from_lengths([items.len()]);
            columns[*at] = Arc::new(ListArray::try_new(field, offsets, items, nulls)?) as ArrayRef;
        }
        Ok(RecordBatch::try_new(row.schema(), columns)?)
    }

    /// A row's pieces are made only as they are asked for, since it may have millions.
    fn cut(self: Arc<Self>, batch: &RecordBatch, most: usize) -> Rows {
        let (mut parts, mut short_from) = (Vec::new(), 0);
        let short = |rows: Range<usize>| {
            stream::iter((!rows.is_empty()).then(|| Ok(batch.slice(rows.start, rows.len()))))
                .boxed()
        };
        for row in 0..batch.num_rows() {
            let longest = self.longest(batch, row);
            if longest > most {
                let (lists, long) = (Arc::clone(&self), batch.slice(row, 1));
                let pieces = (0..longest).step_by(most).map(move |at| lists.piece(&long, at, most));
                parts.extend([short(short_from..row), stream::iter(pieces).boxed()]);
                short_from = row + 1;
            }
        }
        parts.push(short(short_from..batch.num_rows()));
        stream::iter(parts).flatten().boxed()
    }
}

impl Operator for ShortLists {
    fn run(self: Arc<Self>, input: SendableRecordBatchStream, context: Arc<TaskContext>) -> Rows {
        let most = context.session_config().batch_size();
        input.map_ok(move |batch| Arc::clone(&self).cut(&batch, most)).try_flatten().boxed()
    }
}
