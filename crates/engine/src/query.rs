//! A Python function's `SOURCE`: the SQL whose rows it gets in the place of a table's.

use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, UInt64Array};
use arrow::compute::{cast, take_record_batch};
use arrow::datatypes::{DataType, Int64Type, SchemaRef};
use arrow::row::{RowConverter, SortField};
use futures::{StreamExt, TryStreamExt, future};
use itertools::Itertools;
use rebundle_model::{BlockRange, Problem};

use crate::batches::assemble;
use crate::sql::{Order, SqlFunction};
use crate::task::by_block::{block_numbers, sorted};
use crate::{Batches, Call, Fault, Function};

#[derive(Clone)]
pub struct Query {
    pub sql: Arc<SqlFunction>,
    /// As Python gets the rows.
    pub schema: SchemaRef,
    pub block_column: String,
}

impl Query {
    pub fn new(sql: SqlFunction, block_column: &str) -> Result<Self, Problem> {
        let blocks = sql.output.column_with_name(block_column);
        if !blocks.is_some_and(|(_, field)| field.data_type().is_integer()) {
            return Err(Problem::invalid(format!("`SOURCE` gives no integer `{block_column}`"))
                .hint("select it too, since the function gets its rows block by block"));
        }
        Ok(Self {
            schema: rebundle_python::plain_schema(&sql.output),
            block_column: block_column.to_owned(),
            sql: Arc::new(sql),
        })
    }

    /// Its output for some of a `bundle`'s input.
    pub fn rows(&self, call: Call, bundle: BlockRange) -> Batches {
        let query = self.clone();
        let output = Arc::clone(&self.sql).call(call);
        output.and_then(move |batch| future::ready(query.conform(&batch, bundle))).boxed()
    }

    fn conform(&self, batch: &RecordBatch, bundle: BlockRange) -> Result<RecordBatch, Fault> {
        let batch = rebundle_python::plain(batch)?;
        let columns = batch.columns().iter().zip(self.schema.fields());
        let columns = columns.map(|(array, field)| cast(array, field.data_type())).try_collect()?;
        let batch = assemble(&self.schema, columns, batch.num_rows())?;
        let blocks = cast(&batch[self.block_column.as_str()], &DataType::Int64)?;
        let is_inside = |block: &i64| (bundle.start..bundle.end).contains(&block.cast_unsigned());
        if blocks.null_count() > 0
            || !blocks.as_primitive::<Int64Type>().values().iter().all(is_inside)
        {
            let name = &self.block_column;
            return Err(Fault::failed(format!(
                "`SOURCE` gave a `{name}` that is null, or outside its bundle"
            )));
        }
        Ok(batch)
    }

    /// Orders all rows of some blocks, so that nothing shows how its input was cut.
    pub fn in_order(&self, batch: RecordBatch) -> Result<RecordBatch, Fault> {
        if self.sql.order != Order::Unknown {
            return sorted(batch, &self.block_column);
        }
        let field = |array: &Arc<dyn Array>| SortField::new(array.data_type().clone());
        let keys = batch.columns().iter().zip(self.schema.fields());
        let keys = keys.filter(|(it, _)| RowConverter::supports_fields(&[field(it)]));
        let keys: Vec<_> =
            keys.map(|(it, named)| self.sql.kinds.sortable(named.name(), it)).try_collect()?;
        let values = RowConverter::new(keys.iter().map(field).collect())?.convert_columns(&keys)?;
        let blocks = block_numbers(&batch, &self.block_column)?;
        let order =
            (0..batch.num_rows()).sorted_by_key(|row| (blocks.value(*row), values.row(*row)));
        Ok(take_record_batch(&batch, &UInt64Array::from_iter_values(order.map(|it| it as u64)))?)
    }
}
