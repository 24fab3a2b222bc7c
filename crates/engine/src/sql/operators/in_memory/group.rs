//! `GROUP BY` for one step: rows are numbered by their keys, and each aggregate takes one pass.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{EmitTo, Expr};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::{AggregateFunctionExpr, LoweredAggregateBuilder};
use itertools::Itertools;
use rebundle_columnar::is_true;
use rebundle_kernels::NULL;
use rebundle_kernels::keys::{KeyTable, is_key};

use super::held::Held;
use super::{Node, Step, encode_order};
use crate::batches::assemble;

pub struct Group {
    /// Its first `keys` columns are the keys.
    pub input: Node,
    pub keys: usize,
    pub aggregates: Vec<Aggregate>,
}

pub struct Aggregate {
    /// Without its `DISTINCT`.
    function: Arc<AggregateFunctionExpr>,
    filter: Option<Arc<dyn PhysicalExpr>>,
    is_distinct: bool,
}

impl Aggregate {
    /// `None` if DataFusion would need an object for each group, or its own order.
    pub fn new(mut call: Expr, input: &SchemaRef, session: &SessionState) -> Result<Option<Self>> {
        let Expr::AggregateFunction(inner) = &mut call else { return Ok(None) };
        let is_distinct = std::mem::take(&mut inner.params.distinct);
        let (logical, planning) = (DFSchema::try_from(Arc::clone(input))?, Default::default());
        let props = session.execution_props();
        let lowered =
            LoweredAggregateBuilder::new(&call, &logical, input, props, &planning).build()?;
        let it = Self { function: lowered.aggregate, filter: lowered.filter, is_distinct };
        let arguments = it.function.expressions();
        let has_keys = arguments.iter().all(|it| it.data_type(input).is_ok_and(|it| is_key(&it)));
        let is_served = match it.function.order_bys() {
            [] => it.function.groups_accumulator_supported() && (has_keys || !is_distinct),
            _ => ["first_value", "last_value"].contains(&it.function.fun().name()) && !is_distinct,
        };
        Ok(is_served.then_some(it))
    }

    pub fn field(&self) -> FieldRef {
        self.function.field()
    }

    fn evaluate(&self, rows: &RecordBatch, groups: &Groups, step: &Step) -> Result<ArrayRef> {
        let evaluate = |it: &Arc<dyn PhysicalExpr>| it.evaluate(rows)?.into_array(rows.num_rows());
        let arguments: Vec<_> = self.function.expressions().iter().map(evaluate).try_collect()?;
        let filter = self.filter.as_ref().map(evaluate).transpose()?;
        let mut counted = filter.map(|it| is_true(it.as_boolean()));
        if !self.function.order_bys().is_empty() {
            return self.ends(rows, &arguments[0], counted, groups, step);
        }
        if self.is_distinct {
            counted = Some(firsts(groups.table, &arguments, counted, step)?);
        }
        let counted = counted.map(|it| BooleanArray::new(it, None));
        let mut totals = self.function.create_groups_accumulator()?;
        totals.update_batch(&arguments, &groups.numbers, counted.as_ref(), groups.len())?;
        totals.evaluate(EmitTo::All)
    }

    /// The first or last of each group's `values`, in the function's order.
    fn ends(
        &self,
        rows: &RecordBatch,
        values: &ArrayRef,
        counted: Option<BooleanBuffer>,
        groups: &Groups,
        step: &Step,
    ) -> Result<ArrayRef> {
        let mut counted = counted.unwrap_or_else(|| BooleanBuffer::new_set(rows.num_rows()));
        if let Some(nulls) = values.logical_nulls().filter(|_| self.function.ignore_nulls()) {
            counted &= nulls.inner();
        }
        let order = encode_order(self.function.order_bys(), rows)?;
        let wants_last = self.function.fun().name() == "last_value";
        let mut ends = vec![NULL; groups.len()];
        for row in counted.set_indices() {
            let end = &mut ends[groups.numbers[row]];
            if *end == NULL || (order.row(row) < order.row(*end as usize)) != wants_last {
                *end = row as u32;
            }
        }
        let schema =
            Arc::new(Schema::new([self.field().as_ref().clone().with_nullable(true)].to_vec()));
        let values = assemble(&schema, vec![Arc::clone(values)], values.len())?;
        Ok(Arc::clone(Held::gather(&values, &ends, &step.memory)?.column(0)))
    }
}

/// Of the `counted` rows, the first with each of a group's distinct `arguments`.
fn firsts(
    groups: &KeyTable,
    arguments: &[ArrayRef],
    counted: Option<BooleanBuffer>,
    step: &Step,
) -> Result<BooleanBuffer> {
    let is_counted = |row: usize| counted.as_ref().is_none_or(|it| it.value(row));
    let numbers =
        zip(&groups.numbers, 0..).map(|(it, row)| if is_counted(row) { *it } else { NULL });
    let numbers: ArrayRef = Arc::new(UInt32Array::from_iter_values(numbers));
    let distinct = step.number(&[&[numbers], arguments].concat())?;
    let (firsts, numbers) = (&distinct.keys.firsts, &distinct.keys.numbers);
    let is_first = |row: usize| is_counted(row) && firsts[numbers[row] as usize] as usize == row;
    Ok(BooleanBuffer::collect_bool(numbers.len(), is_first))
}

struct Groups<'a> {
    table: &'a KeyTable,
    /// The table's, as DataFusion wants them.
    numbers: Vec<usize>,
}

impl Groups<'_> {
    fn len(&self) -> usize {
        self.table.firsts.len()
    }
}

impl Group {
    pub async fn run(&self, schema: &SchemaRef, step: &Step) -> Result<Held> {
        let rows = self.input.run(step).await?;
        if rows.num_rows() == 0 {
            return Held::new(RecordBatch::new_empty(Arc::clone(schema)), &step.memory);
        }
        let keys = rows.project(&(0..self.keys).collect_vec())?;
        let table = step.number(keys.columns())?;
        let numbers = table.keys.numbers.iter().map(|it| *it as usize).collect();
        let groups = Groups { table: &table.keys, numbers };
        let Held { batch: keys, memory } = Held::gather(&keys, &table.keys.firsts, &step.memory)?;
        let mut columns = keys.columns().to_vec();
        for aggregate in &self.aggregates {
            let column = aggregate.evaluate(&rows, &groups, step)?;
            memory.try_grow(column.to_data().get_slice_memory_size()?)?;
            columns.push(column);
        }
        Ok(Held { batch: assemble(schema, columns, groups.len())?, memory })
    }
}
