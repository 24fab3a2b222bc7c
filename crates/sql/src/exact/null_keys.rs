//! Keeps `=` out of the keys of a join on `IS NOT DISTINCT FROM`.
//!
//! One setting says whether nulls match, for all of a join's keys. DataFusion would add an `=` that
//! has come down from a `WHERE` to them, and nulls would then be equal there too.

use datafusion::common::NullEquality;
use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::LogicalPlan;

use super::rule::Stock;

pub fn extract_safe_keys(plan: LogicalPlan, extract: Stock) -> Result<Transformed<LogicalPlan>> {
    match &plan {
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
            Ok(Transformed::no(plan))
        }
        _ => extract(plan),
    }
}
