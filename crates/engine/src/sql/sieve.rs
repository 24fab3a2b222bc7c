//! Finds the tests that a scan can make for a filter, before it decodes a row's other columns.
//!
//! They are what the filter implies about one column of bytes or text: that it equals a constant,
//! or is an event's `topic0`. Few rows pass those, none can fail, and null passes none. The filter
//! itself still runs.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, Operator};
use rebundle_columnar::{Sieve, is_true};

pub fn sieves(filter: &Filter, session: &SessionState) -> Vec<Sieve> {
    let schema = filter.input.schema();
    let sieve = |(column, field): (Column, &FieldRef)| {
        let is_bytes = matches!(field.data_type(), DataType::BinaryView | DataType::Utf8View);
        let test =
            implied(&filter.predicate, &Expr::Column(column.clone())).filter(|_| is_bytes)?;
        let fields = vec![(column.relation, Arc::clone(field))];
        let alone = DFSchema::new_with_metadata(fields, schema.metadata().clone()).ok()?;
        let test = session.create_physical_expr(test, &alone).ok()?;
        let passing = move |values: ArrayRef| -> Result<_> {
            let values = RecordBatch::try_new(Arc::clone(alone.inner()), vec![values])?;
            Ok(is_true(test.evaluate(&values)?.into_array(values.num_rows())?.as_boolean()))
        };
        Some(Sieve::new(Arc::clone(field), move |values| {
            passing(values).map_err(|e| e.to_string())
        }))
    };
    schema.columns().into_iter().zip(schema.fields()).filter_map(sieve).collect()
}

/// A condition on `column` alone that holds wherever `condition` does.
fn implied(condition: &Expr, column: &Expr) -> Option<Expr> {
    let is_constant = |expr: &Expr| matches!(expr, Expr::Literal(..));
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            implied(left, column).or_else(|| implied(right, column))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            Some(implied(left, column)?.or(implied(right, column)?))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            let compares = |a: &Expr, b| a == column && is_constant(b);
            (compares(left, right) || compares(right, left)).then(|| condition.clone())
        }
        Expr::InList(list) if !list.negated && *list.expr == *column => {
            list.list.iter().all(is_constant).then(|| condition.clone())
        }
        _ => rebundle_abi::topic0_test(condition).filter(
            |test| matches!(test, Expr::ScalarFunction(call) if call.args == [column.clone()]),
        ),
    }
}
