//! Cuts SQL that groups or orders rows across bundles into [stages](rebundle_model::stages).
//!
//! The [`cutter`] walks a plan from its leaves, and knows how each node's rows are spread over tasks.
//! Where a node needs rows together that are apart, an [`exchange`] ends a stage below it. [`groups`],
//! [`windows`] and [`joins`] choose what to send. Each stage is then an ordinary plan, whose scans read
//! a source or an earlier stage.

mod blocks;
mod carry;
mod choice;
mod cutter;
mod exchange;
mod function;
mod groups;
mod guards;
mod joins;
mod phase;
mod placing;
mod wanted;
mod windows;

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use rebundle_model::Problem;
use rebundle_model::table::TablePin;
use rebundle_sql::{any_node, problem};

pub use self::choice::footprints;
use self::cutter::{Cutter, is_within_bundles};
use self::exchange::StagePlan;
pub use self::function::{StageFunction, Staged};
use super::whole::reads_a_bundle;

/// Takes an optimised plan. There are no stages unless it groups, orders or limits rows across bundles,
/// or its target, its totals or all of its tables have no block column. With them come their [merges](Cutter::merges).
pub fn cut(
    plan: &LogicalPlan,
    sources: &[TablePin],
    block_column: &str,
    session: &SessionState,
) -> Result<(Vec<StagePlan>, BTreeMap<usize, LogicalPlan>), Problem> {
    let recurs = |it: &LogicalPlan| matches!(it, LogicalPlan::RecursiveQuery(_));
    if any_node(plan, |it| recurs(it) && !is_within_bundles(it)) {
        return Err(Problem::invalid("a recursion cannot be computed across bundles").hint(
            "keep the block column in it, and join on that too; or pass `--per-bundle` if each \
             bundle by itself is meant",
        ));
    }
    let mut cutter = Cutter::new(sources, session);
    let block = plan.schema().fields().iter().position(|it| it.name() == block_column);
    cutter.finish(plan, block).map_err(problem)?;
    let totals = any_node(plan, |it| matches!(it, LogicalPlan::Aggregate(_)) && reads_a_bundle(it));
    let has_no_blocks =
        block_column.is_empty() || (totals || sources.is_empty()) && block.is_none();
    if !cutter.regroups && !has_no_blocks {
        return Ok(Default::default());
    }
    if block.is_some_and(|at| !blocks::of_sources(plan)[at]) {
        return Err(Problem::invalid(format!(
            "the function works across bundles, and its `{block_column}` is not the block of one of \
             the rows that it reads, so a row could belong to no bundle"
        ))
        .hint(
            "output a block column unchanged, or its `min` or `max`; or give the column another name, \
             for a table without blocks; or pass `--per-bundle` if each bundle by itself is meant",
        ));
    }
    cutter.note_uses(any_node(plan, windows::is_drawn));
    Ok((cutter.stages, cutter.merges))
}

fn column(plan: &LogicalPlan, at: usize) -> Expr {
    plan.schema().qualified_field(at).into()
}

fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().iter().map(Expr::from).collect()
}

/// The place of `expr` among the columns of `plan`, if it is one.
fn position(plan: &LogicalPlan, expr: &Expr) -> Option<usize> {
    plan.schema().maybe_index_of_column(expr.clone().unalias_nested().data.try_as_col()?)
}

fn project(plan: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(exprs, Arc::new(plan)).map(LogicalPlan::Projection)
}

/// Gives `exprs` the names that the nodes above know them by.
fn named_as(plan: LogicalPlan, exprs: Vec<Expr>, names: &DFSchema) -> Result<LogicalPlan> {
    let named = exprs.into_iter().zip(names.iter());
    let named = named.map(|(it, (table, field))| it.alias_qualified(table.cloned(), field.name()));
    project(plan, named.collect())
}
