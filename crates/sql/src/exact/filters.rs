//! Keeps a condition above the operator that it would change if it were applied first.
//!
//! DataFusion moves down any condition whose columns allow that. Below a total, a false
//! `HAVING (SELECT ...) > 0` would leave a row of nulls, and `HAVING random() < 0.1` would sample
//! rows and not groups. Below a join to trusted tokens, another token's amount could overflow.

use std::sync::Arc;

use datafusion::common::internal_err;
use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::JoinType::{Full, Inner, Left, Right};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan};
use rebundle_abi::can_overflow;

use super::lenient;
use super::rule::Stock;
use crate::size;

pub fn push_safe_filters(plan: LogicalPlan, push: Stock) -> Result<Transformed<LogicalPlan>> {
    // DataFusion moves filters that follow one another as one.
    let (mut conditions, mut below) = (Vec::new(), &plan);
    while let LogicalPlan::Filter(filter) = below {
        conditions.splice(..0, split_conjunction(&filter.predicate));
        below = &filter.input;
    }
    if let LogicalPlan::Projection(projection) = below {
        size::check_inlining(&conditions, projection)?;
    }
    let (mut held, mut free) = (Vec::new(), Vec::new());
    for condition in conditions.into_iter().cloned() {
        if stays_above(&condition, below) {
            held.push(condition);
        } else if let Some(copy) = stand_in(&condition, below)? {
            free.extend(Some(copy).filter(|it| !lenient::is_in(it, below)));
            held.push(condition);
        } else {
            free.push(condition);
        }
    }
    if held.is_empty() {
        return push_beside_on(plan, push);
    }
    let mut filters = [free, held].into_iter().flat_map(conjunction);
    let filtered = filters.try_fold(below.clone(), |input, condition| {
        Filter::try_new(condition, Arc::new(input)).map(LogicalPlan::Filter)
    });
    filtered.map(Transformed::yes)
}

/// Hides from DataFusion the conditions of a join's own that could fail on a row without a match.
fn push_beside_on(mut plan: LogicalPlan, push: Stock) -> Result<Transformed<LogicalPlan>> {
    let below = below_filters(&plan);
    let LogicalPlan::Join(Join {
        filter: Some(on), join_type: Inner | Left | Right | Full, ..
    }) = below
    else {
        return push(plan);
    };
    let (mut held, mut free) = (Vec::new(), Vec::new());
    for condition in split_conjunction(on).into_iter().cloned() {
        match stand_in(&condition, below)?.filter(|_| would_move(&condition, below)) {
            Some(copy) => {
                free.extend(Some(copy).filter(|it| !lenient::is_in(it, below)));
                held.push(condition);
            }
            None => free.push(condition),
        }
    }
    if held.is_empty() {
        return push(plan);
    }
    *join_condition(&mut plan)? = conjunction(free);
    let mut pushed = push(plan)?;
    let on = join_condition(&mut pushed.data)?;
    *on = conjunction(on.take().into_iter().chain(held));
    Ok(pushed)
}

/// Takes a condition of the `join`'s own.
fn would_move(condition: &Expr, join: &LogicalPlan) -> bool {
    let LogicalPlan::Join(join) = join else { return false };
    let (to_left, to_right) = join.join_type.on_lr_is_preserved();
    let is_left = condition.column_refs().iter().all(|it| join.left.schema().has_column(it));
    if is_left { to_left } else { to_right }
}

fn below_filters(plan: &LogicalPlan) -> &LogicalPlan {
    if let LogicalPlan::Filter(filter) = plan { below_filters(&filter.input) } else { plan }
}

/// That of the join below any filters.
fn join_condition(plan: &mut LogicalPlan) -> Result<&mut Option<Expr>> {
    match plan {
        LogicalPlan::Filter(filter) => join_condition(Arc::make_mut(&mut filter.input)),
        LogicalPlan::Join(join) => Ok(&mut join.filter),
        _ => internal_err!("a join has gone while its conditions were moved"),
    }
}

/// What goes below a join in place of a condition that could fail on a row which the join leaves out.
fn stand_in(condition: &Expr, node: &LogicalPlan) -> Result<Option<Expr>> {
    match node {
        LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_)
            if is_of_one_side(condition, node) && lenient::can_fail(condition, node.schema()) =>
        {
            lenient::copy(condition, node.schema())
        }
        _ => Ok(None),
    }
}

fn is_of_one_side(condition: &Expr, join: &LogicalPlan) -> bool {
    let columns = condition.column_refs();
    join.inputs().iter().any(|side| columns.iter().all(|it| side.schema().has_column(it)))
}

fn stays_above(condition: &Expr, node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Aggregate(_) => condition.is_volatile() || !condition.any_column_refs(),
        LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => {
            condition.is_volatile() || can_overflow(condition) && is_of_one_side(condition, node)
        }
        LogicalPlan::Unnest(_) => condition.is_volatile(),
        _ => false,
    }
}
