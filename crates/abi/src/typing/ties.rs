//! Keeps a subquery tied to its outer row by a plain column, as DataFusion needs for an aggregate.

use std::ops::RangeFrom;
use std::sync::Arc;

use datafusion::error::Result;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, LogicalPlan, Operator, Projection, ident,
};

use super::operand::WIDENED;
use crate::spelling::CANONICAL_HEX;

/// Where `plan` tests a respelt column against an outer value, computes that below it. Each such
/// column takes one of `numbers` into its name.
pub fn by_columns(plan: LogicalPlan, numbers: &mut RangeFrom<usize>) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(filter) = &plan else { return Ok(plan) };
    if !filter.predicate.contains_outer() {
        return Ok(plan);
    }
    let is_tie = |inner: &Expr, outer: &Expr| {
        matches!(inner, Expr::ScalarFunction(call)
            if (call.name() == CANONICAL_HEX || call.name().starts_with(WIDENED))
                && call.args[0].try_as_col().is_some())
            && outer.contains_outer()
            && !outer.any_column_refs()
    };
    let mut conditions = split_conjunction_owned(filter.predicate.clone());
    let mut added = Vec::new();
    for condition in &mut conditions {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else {
            continue;
        };
        let (inner, outer) = if is_tie(left, right) { (left, right) } else { (right, left) };
        if is_tie(inner, outer) {
            let name = format!("__hex_{}", numbers.next().expect("the range has no end"));
            added.push(std::mem::replace(&mut **inner, ident(&name)).alias(name));
        }
    }
    if added.is_empty() {
        return Ok(plan);
    }
    let columns: Vec<_> = plan.schema().iter().map(Expr::from).collect();
    let below = Projection::try_new([columns.clone(), added].concat(), Arc::clone(&filter.input))?;
    let condition = conjunction(conditions).expect("it has a tie");
    let filter = Filter::try_new(condition, Arc::new(LogicalPlan::Projection(below)))?;
    Projection::try_new(columns, Arc::new(LogicalPlan::Filter(filter))).map(LogicalPlan::Projection)
}
