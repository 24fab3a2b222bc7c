//! Finds the output columns that only stamp rows with the time of the submit.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Distinct, Expr, JoinType, LogicalPlan};

use crate::select::CLOCKS;
use crate::subquery;

/// What decides a column's values. A later one outweighs an earlier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Constant,
    Clock,
    Rows,
}

/// The places of the columns that depend on `now()` and on no row. The `plan` must not be optimised yet,
/// since that makes the time a constant.
pub fn stamps(plan: &LogicalPlan) -> Vec<usize> {
    let origins = origins(plan).into_iter().enumerate();
    origins.filter_map(|(place, it)| (it == Origin::Clock).then_some(place)).collect()
}

fn origins(plan: &LogicalPlan) -> Vec<Origin> {
    let computed = |exprs: &[Expr], input: &LogicalPlan| {
        let below = origins(input);
        exprs.iter().map(|it| origin(it, input.schema(), &below)).collect()
    };
    // Those of its first columns.
    let mut known: Vec<Origin> = match plan {
        LogicalPlan::Projection(it) => computed(&it.expr, &it.input),
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            computed(&it.group_expr, &it.input)
        }
        LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Distinct(Distinct::All(_)) => origins(plan.inputs()[0]),
        LogicalPlan::Join(it) => match it.join_type {
            JoinType::Inner => [origins(&it.left), origins(&it.right)].concat(),
            JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti => origins(&it.left),
            _ => Vec::new(),
        },
        LogicalPlan::Union(it) => {
            let arms: Vec<_> = it.inputs.iter().map(|it| origins(it)).collect();
            let in_all = |place: usize| match arms.iter().all(|it| it[place] == Origin::Clock) {
                true => Origin::Clock,
                false => Origin::Rows,
            };
            (0..plan.schema().fields().len()).map(in_all).collect()
        }
        _ => Vec::new(),
    };
    known.resize(plan.schema().fields().len(), Origin::Rows);
    known
}

fn origin(expr: &Expr, input: &DFSchema, below: &[Origin]) -> Origin {
    let mut found = Origin::Constant;
    let walk = expr.apply(|it| {
        found = found.max(match it {
            Expr::Column(it) => {
                input.maybe_index_of_column(it).map_or(Origin::Rows, |at| below[at])
            }
            Expr::ScalarFunction(it) if CLOCKS.contains(&it.name()) => Origin::Clock,
            Expr::OuterReferenceColumn(..) => Origin::Rows,
            _ if it.is_volatile_node() || subquery(it).is_some() => Origin::Rows,
            _ => Origin::Constant,
        });
        Ok(TreeNodeRecursion::Continue)
    });
    walk.map_or(Origin::Rows, |_| found)
}
