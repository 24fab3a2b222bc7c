//! Fails a function that is given a value beyond its reach, where it would give null or an infinity.

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, exec_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF};

use super::wrapped::Around;

/// Each gives an ordinary value for any ordinary arguments that it can take.
const WATCHED: [&str; 2] = ["date_part", "round"];

/// Runs after type coercion.
#[derive(Debug)]
pub struct WatchLimits;

impl FunctionRewrite for WatchLimits {
    fn name(&self) -> &str {
        "watch_limits"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        _: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        match &mut expr {
            Expr::ScalarFunction(call) if WATCHED.contains(&call.name()) => {
                call.func = Watched.wrap(&call.func);
                Ok(Transformed::yes(expr))
            }
            _ => Ok(Transformed::no(expr)),
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Watched;

impl Around for Watched {
    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (mut arguments, rows) = (call.args.clone(), call.number_rows);
        let result = function.invoke_with_args(call)?;
        let mut lost = odd_rows(&result, rows)?;
        while !lost.is_empty() {
            let Some(argument) = arguments.pop() else {
                return exec_err!("a value is too large for `{}`", function.name());
            };
            let odd = odd_rows(&argument, rows)?;
            lost.retain(|row| odd.binary_search(row).is_err());
        }
        Ok(result)
    }
}

/// Those that are null, infinite or NaN, in order.
fn odd_rows(values: &ColumnarValue, rows: usize) -> Result<Vec<usize>> {
    let values = values.to_array(rows)?;
    let is_floating = values.data_type().is_floating();
    let doubles = is_floating.then(|| cast(&values, &DataType::Float64)).transpose()?;
    let doubles = doubles.as_ref().map(|it| it.as_primitive::<Float64Type>());
    let nulls = values.logical_nulls();
    let is_odd = |&row: &usize| {
        nulls.as_ref().is_some_and(|it| it.is_null(row))
            || doubles.is_some_and(|it| !it.value(row).is_finite())
    };
    Ok((0..values.len()).filter(is_odd).collect())
}
