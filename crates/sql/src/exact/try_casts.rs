//! Keeps the nulls of a `TRY_CAST`.
//!
//! DataFusion drops a cast to a decimal or a timestamp that is compared with a constant, even if
//! some values do not fit it.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions::core::expr_fn::greatest;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;

/// Runs after type coercion.
#[derive(Debug)]
pub struct KeepTryCasts;

impl FunctionRewrite for KeepTryCasts {
    fn name(&self) -> &str {
        "keep_try_casts"
    }

    fn rewrite(&self, expr: Expr, _: &DFSchema, _: &ConfigOptions) -> Result<Transformed<Expr>> {
        let is_dropped = |to: &DataType| to.is_decimal() || matches!(to, DataType::Timestamp(..));
        Ok(match &expr {
            // The greatest of one value is that value, and no rule looks inside it.
            Expr::TryCast(cast) if is_dropped(cast.field.data_type()) => {
                Transformed::yes(greatest(vec![expr]))
            }
            _ => Transformed::no(expr),
        })
    }
}
