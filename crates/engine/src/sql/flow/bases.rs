//! Reads from a plan which sources' rows its own are, as against those that only give it columns or
//! decide which rows stay.

use std::collections::BTreeSet;

use datafusion::common::JoinType::*;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use rebundle_sql::any_node;

use crate::sql::table::SourceTable;
use crate::sql::whole::WholeTable;

type Arms = BTreeSet<BTreeSet<usize>>;

/// [`Flow::bases`](rebundle_model::flow::Flow::bases). It follows no subquery of an expression.
pub fn of(plan: &LogicalPlan) -> Arms {
    let inputs = || plan.inputs().into_iter().map(of);
    match plan {
        LogicalPlan::TableScan(scan) => {
            SourceTable::of(scan).map(|it| [it.index].into()).into_iter().collect()
        }
        LogicalPlan::Join(join) => match join.join_type {
            Left | LeftSemi | LeftAnti | LeftMark => of(&join.left),
            Right | RightSemi | RightAnti | RightMark => of(&join.right),
            Full => inputs().flatten().collect(),
            Inner => paired(of(&join.left), of(&join.right)),
        },
        LogicalPlan::Union(_) => inputs().flatten().collect(),
        _ => inputs().reduce(paired).unwrap_or_default(),
    }
}

/// [`Flow::meetings`](rebundle_model::flow::Flow::meetings).
pub fn meetings(plan: &LogicalPlan) -> Box<[(usize, usize)]> {
    let mut all = rebundle_sql::meetings(plan, |scan| SourceTable::of(scan).map(|it| it.index));
    let whole = WholeTable::all_in(plan).into_iter().map(|it| it.version.pin.name.to_string());
    let whole = whole.collect_vec();
    any_node(plan, |node| {
        // The side that reads it whole is no source, and may be joined to any.
        if matches!(node, LogicalPlan::TableScan(it) if whole.contains(&it.table_name.to_string()))
        {
            let [own, any] =
                [node, plan].map(|it| BTreeSet::from_iter(of(it).into_iter().flatten()));
            all.extend(own.iter().cartesian_product(&any).map(|(a, b)| (*a.min(b), *a.max(b))));
        }
        false
    });
    all.into_iter().collect()
}

/// Each arm with all the other side's sources, since to pair each with each would grow too fast.
fn paired(left: Arms, right: Arms) -> Arms {
    let beside = |own: &Arms, other: &Arms| {
        let other = other.iter().flatten().copied().collect();
        own.iter().map(|arm| arm | &other).collect::<Arms>()
    };
    &beside(&left, &right) | &beside(&right, &left)
}
