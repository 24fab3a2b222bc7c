//! Tells each scan what the joins and filters above it demand of its rows.
//!
//! DataFusion moves a condition down only if it may run there. But a join on `e.to`, or a sum that
//! could overflow, still says which event is wanted. What such a demand implies cannot fail, so it
//! becomes a filter on the scan, and the demand itself stays where it is.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, NullEquality};
use datafusion::error::Result;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan};
use itertools::Itertools;

use super::implied::Implied;
use super::pipeline::{Pipeline, column, columns_used, inlined, is_small, positional, substitute};
use super::table::SourceTable;

/// A row of a node makes no difference to the plan's output unless this is true of it.
#[derive(Clone)]
struct Demand {
    /// Names the node's columns by position.
    condition: Expr,
    /// It only says that a value is not null. Few rows fail that, unless the value is decoded.
    is_weak: bool,
}

/// Takes an optimised plan, and gives the same rows and columns.
pub fn tell_scans(plan: LogicalPlan) -> Result<LogicalPlan> {
    tell(plan, Vec::new())
}

fn tell(node: LogicalPlan, demands: Vec<Demand>) -> Result<LogicalPlan> {
    if let LogicalPlan::TableScan(scan) = &node
        && SourceTable::of(scan).is_some()
    {
        return filtered(node, &demands);
    }
    // A leaf sees its own conditions.
    if demands.is_empty() && Pipeline::is_all_of(&node) {
        return Ok(node);
    }
    let mut each = of_inputs(&node, demands)?.into_iter();
    let visit = |input| tell(input, each.next().unwrap_or_default()).map(Transformed::yes);
    stacker::maybe_grow(64 << 10, 1 << 20, || node.map_children(visit)).data()
}

fn filtered(scan: LogicalPlan, demands: &[Demand]) -> Result<LogicalPlan> {
    let (implied, mut all) = (Implied::new(scan.schema().inner())?, Vec::new());
    for Demand { condition, is_weak } in demands {
        all.extend(implied.matches(condition));
        if !is_weak {
            all.extend(implied.tests(condition)?);
        }
    }
    let Some(all) = all.into_iter().unique().tree_reduce(Expr::and) else { return Ok(scan) };
    let named = substitute(all, |at| scan.schema().qualified_field(at).into())?;
    Filter::try_new(named, Arc::new(scan)).map(LogicalPlan::Filter)
}

/// What `node` demands of each input, given what is demanded of itself.
fn of_inputs(node: &LogicalPlan, mut demands: Vec<Demand>) -> Result<Vec<Vec<Demand>>> {
    Ok(match node {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => vec![demands; node.inputs().len()],
        LogicalPlan::Filter(filter) => {
            let own =
                split_conjunction(&filter.predicate).into_iter().filter(|it| !it.is_volatile());
            demands.extend(positional(own, node.schema())?.into_iter().flat_map(Demand::all_of));
            vec![demands]
        }
        LogicalPlan::Projection(projection) => {
            let values = positional(&projection.expr, projection.input.schema())?;
            let is_usable = |at: usize| is_small(&values[at]) && !values[at].is_volatile();
            demands.retain(|it| columns_used([&it.condition]).into_iter().all(is_usable));
            for demand in &mut demands {
                demand.condition = inlined(&demand.condition, |at| values[at].clone())?;
            }
            demands.retain(|it| is_small(&it.condition));
            vec![demands]
        }
        LogicalPlan::Join(join) => of_sides(join, &demands)?,
        _ => Vec::new(),
    })
}

fn of_sides(join: &Join, demands: &[Demand]) -> Result<Vec<Vec<Demand>>> {
    use JoinType::*;
    let kind = join.join_type;
    let widths = [&join.left, &join.right].map(|side| side.schema().fields().len());
    // Where a side's columns start in the output, if every output row has a row of it.
    let starts = [
        matches!(kind, Inner | Left | LeftSemi | LeftAnti).then_some(0),
        match kind {
            Inner | Right => Some(widths[0]),
            _ => matches!(kind, RightSemi | RightAnti).then_some(0),
        },
    ];
    let must_match = [
        matches!(kind, Inner | Right | LeftSemi | RightSemi | RightAnti),
        matches!(kind, Inner | Left | LeftSemi | RightSemi | LeftAnti),
    ];
    // The sides of a semi-join may have names in common.
    let own = of_pairs(join).unwrap_or_default();
    let within = |demands: &[Demand], start: usize, width: usize| -> Result<Vec<Demand>> {
        let is_inside = |it: &&Demand| {
            columns_used([&it.condition]).iter().all(|at| (start..start + width).contains(at))
        };
        let shifted = |it: &Demand| {
            let condition = substitute(it.condition.clone(), |at| column(at - start))?;
            Ok(Demand { condition, ..*it })
        };
        demands.iter().filter(is_inside).map(shifted).collect()
    };
    let of_side = |side: usize| {
        let above = starts[side].map(|start| within(demands, start, widths[side])).transpose()?;
        let own = must_match[side].then(|| within(&own, side * widths[0], widths[side]));
        Ok(above.into_iter().chain(own.transpose()?).concat())
    };
    (0..2).map(of_side).collect()
}

/// What a pair of rows needs in order to match, over the columns of both sides.
fn of_pairs(join: &Join) -> Result<Vec<Demand>> {
    let both = join.left.schema().join(join.right.schema())?;
    let keys = join.on.iter().flat_map(|(left, right)| [left, right]);
    let keys = keys.filter(|_| join.null_equality == NullEquality::NullEqualsNothing);
    let keys = positional(keys, &both)?.into_iter().map(Demand::present);
    let others = positional(join.filter.iter().flat_map(split_conjunction), &both)?;
    let all = keys.chain(others.into_iter().flat_map(Demand::all_of));
    Ok(all.filter(|it| !join.null_aware && !it.condition.is_volatile()).collect())
}

impl Demand {
    fn present(value: Expr) -> Self {
        Self { condition: value.is_not_null(), is_weak: true }
    }

    /// The operands of a comparison may be of two sides of a join, and each must have a value.
    fn all_of(condition: Expr) -> Vec<Self> {
        let operands = match &condition {
            Expr::BinaryExpr(it) if it.op.returns_null_on_null() => vec![&it.left, &it.right],
            _ => Vec::new(),
        };
        let operands = operands.into_iter().filter(|it| it.any_column_refs());
        let mut all = operands.map(|it| Self::present(Expr::clone(it))).collect_vec();
        all.push(Self { condition, is_weak: false });
        all
    }
}
