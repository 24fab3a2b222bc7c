//! Lets the keys of a `ROLLUP`, `CUBE` or `GROUPING SETS` be rewritten.
//!
//! DataFusion keeps a rewritten expression's name by giving it an alias. On a whole set of keys that
//! makes them one column, so each key is given its own beforehand.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::AnalyzerRule;

#[derive(Debug)]
pub struct NamedGroupingKeys;

impl AnalyzerRule for NamedGroupingKeys {
    fn name(&self) -> &str {
        "named_grouping_keys"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let named = |key: Expr| match key {
            Expr::Column(_) | Expr::Alias(_) => Ok(Transformed::no(key)),
            _ => {
                let (table, name) = key.qualified_name();
                Ok(Transformed::yes(key.alias_qualified(table, name)))
            }
        };
        plan.transform_up_with_subqueries(|node| {
            node.map_expressions(|expr| match expr {
                Expr::GroupingSet(_) => expr.map_children(named),
                _ => Ok(Transformed::no(expr)),
            })
        })
        .data()
    }
}
