//! Mends single functions that are wrong for some values of their arguments.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::common::utils::list_ndims;
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions_nested::expr_fn::{array_compact, array_remove};
use datafusion::functions_nested::range::gen_series_udf;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Expr, ExprSchemable};

/// Runs after type coercion.
#[derive(Debug)]
pub struct EdgeCases;

impl FunctionRewrite for EdgeCases {
    fn name(&self) -> &str {
        "edge_cases"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let mended = match &expr {
            Expr::ScalarFunction(call) => scalar(call, schema)?,
            _ => None,
        };
        Ok(mended.map_or(Transformed::no(expr), Transformed::yes))
    }
}

fn scalar(call: &ScalarFunction, schema: &DFSchema) -> Result<Option<Expr>> {
    Ok(Some(match (call.name(), &call.args[..]) {
        // It would take the items that lie beneath a null list.
        ("flatten", [lists]) if list_ndims(&lists.get_type(schema)?) > 1 => {
            call.func.call(vec![array_compact(lists.clone())])
        }
        // It would end a whole step before `stop`.
        ("range", [_, stop, _]) if stop.get_type(schema)? == DataType::Date32 => {
            array_remove(gen_series_udf().call(call.args.clone()), stop.clone())
        }
        _ => return Ok(None),
    }))
}
