//! A function of one number, computed once for each run of equal rows.
//!
//! A block's time is in all its rows, and to make a date or a text of it takes far longer than to copy that.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use itertools::Itertools;
use rebundle_kernels::{runs, take};

use crate::batches::assemble;

/// With shorter runs on average, a cheap function would lose.
const MIN_RUN: usize = 8;

#[derive(Debug)]
pub struct ByRuns {
    /// Its place in the input.
    column: usize,
    alone: SchemaRef,
    expr: Arc<dyn PhysicalExpr>,
}

impl ByRuns {
    pub fn new(expr: &Expr, input: &DFSchema, session: &SessionState) -> Result<Option<Self>> {
        let Ok(column) = expr.column_refs().into_iter().exactly_one() else { return Ok(None) };
        let column = input.index_of_column(column)?;
        let is_costly = |it: &Expr| match it {
            Expr::Cast(cast) => Ok(!cast.field.data_type().is_numeric()),
            _ => Ok(matches!(it, Expr::ScalarFunction(_))),
        };
        let is_number = matches!(input.field(column).data_type().primitive_width(), Some(4 | 8));
        if !is_number || expr.is_volatile() || !expr.exists(is_costly)? {
            return Ok(None);
        }
        let alone = DFSchema::try_from(input.as_arrow().project(&[column])?)?;
        let expr =
            create_physical_expr(expr, &alone, session.execution_props(), &Default::default())?;
        let is_flat = !expr.data_type(alone.as_arrow())?.is_nested();
        Ok(is_flat.then(|| Self { column, alone: Arc::clone(alone.inner()), expr }))
    }

    /// None unless the runs are long.
    pub fn evaluate(&self, input: &RecordBatch) -> Result<Option<ArrayRef>> {
        let column = &input.columns()[self.column..=self.column];
        let found = match column[0].data_type().primitive_width() {
            _ if column[0].null_count() > 0 => None,
            Some(4) => long_runs::<4>(&column[0]),
            _ => long_runs::<8>(&column[0]),
        };
        let Some([numbers, firsts]) = found else { return Ok(None) };
        let distinct = assemble(&self.alone, take(column, &firsts)?, firsts.len())?;
        let results = self.expr.evaluate(&distinct)?.into_array(firsts.len())?;
        Ok(take(&[results], &numbers)?.pop())
    }
}

/// Each row's run, and each run's first row.
fn long_runs<const WIDTH: usize>(column: &ArrayRef) -> Option<[Vec<u32>; 2]> {
    let data = column.to_data();
    let values = &data.buffers()[0].as_chunks::<WIDTH>().0[data.offset()..][..data.len()];
    (runs::count(values) * MIN_RUN < values.len()).then(|| {
        let [mut numbers, mut firsts] = [(); 2].map(|()| vec![0; values.len()]);
        let count = runs::number(values, &mut numbers, &mut firsts);
        firsts.truncate(count);
        [numbers, firsts]
    })
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use datafusion::prelude::{SessionContext, cast, col, random};

    use super::*;

    #[test]
    fn long_runs_give_what_each_row_would_and_nothing_else_is_served() {
        let session = SessionContext::new().state();
        let evaluate = |expr: &Expr, times: &ArrayRef| {
            let input = RecordBatch::try_from_iter([
                ("other", times.slice(0, 500)),
                ("time", times.slice(7, 500)),
            ])
            .unwrap();
            let by_runs = ByRuns::new(expr, &input.schema().try_into().unwrap(), &session).unwrap();
            by_runs?.evaluate(&input).unwrap()
        };
        let times = |time: fn(i64) -> Option<i64>| {
            Arc::new(Int64Array::from_iter((0..507).map(time))) as ArrayRef
        };
        let (text, long) = (cast(col("time"), DataType::Utf8), times(|row| Some(row / 30 % 4)));
        let wanted = arrow::compute::cast(&long.slice(7, 500), &DataType::Utf8).unwrap();
        assert_eq!(evaluate(&text, &long), Some(wanted));
        assert_eq!(evaluate(&text, &times(Some)), None);
        assert_eq!(evaluate(&text, &times(|row| (row != 40).then_some(0))), None);
        assert_eq!(evaluate(&(cast(col("time"), DataType::Float64) + random()), &long), None);
    }
}
