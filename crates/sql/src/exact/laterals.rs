//! Hides from DataFusion the parts of a `LATERAL` subquery that it would mistake as it makes a join.
//!
//! It takes a column of `ON` for the subquery's if a table inside has the same name. And it takes any
//! total for a tied one, which has a row where nothing matches, and so makes a left join.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Projection, Subquery, SubqueryAlias};
use datafusion::optimizer::decorrelate_lateral_join::DecorrelateLateralJoin;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::correlated::is_tied;
use super::rule::Rule;
use super::ties::name_ties;

/// Stands in for DataFusion's rule of the same name.
pub const JOIN_LATERALS: Rule =
    Rule { name: "decorrelate_lateral_join", order: ApplyOrder::TopDown, rewrite: join };

fn join(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let prepared = prepare(plan, config)?;
    let joined = DecorrelateLateralJoin::new().rewrite(prepared.data, config)?;
    if !prepared.transformed {
        return Ok(joined);
    }
    let show = |node| match node {
        LogicalPlan::Subquery(it) if is_untied_total(&it.subquery) => {
            Ok(Transformed::yes(Arc::unwrap_or_clone(it.subquery)))
        }
        _ => Ok(Transformed::no(node)),
    };
    joined.map_data(|it| Ok(it.transform_down(show)?.data))
}

fn prepare(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &plan else { return Ok(Transformed::no(plan)) };
    let (lateral, alias) = match &*join.right {
        LogicalPlan::SubqueryAlias(it) => (&*it.input, Some(&it.alias)),
        other => (other, None),
    };
    let lateral = match lateral {
        LogicalPlan::Subquery(it) if is_tied(&it.subquery) => it,
        _ => return Ok(Transformed::no(plan)),
    };
    let mut rows = LogicalPlan::clone(&lateral.subquery).transform_down(hide_untied_total)?.data;
    let on = join.filter.iter().flat_map(Expr::column_refs);
    let outer: Vec<_> = on.filter(|it| join.left.schema().has_column(it)).collect();
    // A tied column becomes an output too.
    rows = name_ties(rows, false, &outer.iter().map(|it| it.name.clone()).collect(), config)?.data;
    if alias.is_some() && outer.iter().any(|it| rows.schema().has_column(it)) {
        let names = rows.schema().iter().zip(join.right.schema().iter());
        let named = names.map(|(it, (table, field))| {
            Expr::from(it).alias_qualified(table.cloned(), field.name())
        });
        rows = LogicalPlan::Projection(Projection::try_new(named.collect(), Arc::new(rows))?);
    }
    let mut right = LogicalPlan::Subquery(lateral.with_plan(Arc::new(rows)));
    if let Some(alias) = alias {
        right = LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(Arc::new(right), alias.clone())?);
    }
    Ok(Transformed::yes(LogicalPlan::Join(Join { right: Arc::new(right), ..join.clone() })))
}

/// DataFusion looks into no further subquery.
fn hide_untied_total(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    Ok(match &node {
        LogicalPlan::Subquery(_) => Transformed::new(node, false, TreeNodeRecursion::Jump),
        _ if is_untied_total(&node) => {
            let (outer_ref_columns, spans) = Default::default();
            let hidden = Subquery { subquery: Arc::new(node), outer_ref_columns, spans };
            Transformed::new(LogicalPlan::Subquery(hidden), true, TreeNodeRecursion::Jump)
        }
        _ => Transformed::no(node),
    })
}

fn is_untied_total(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Aggregate(it) if it.group_expr.is_empty()) && !is_tied(node)
}
