//! Reads from a plan which of its bundled sources are in one arm of its unions.

use std::collections::BTreeSet;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use rebundle_model::ends::Arms;
use rebundle_model::table::TablePin;

use crate::sql::table::SourceTable;

pub fn of(plan: &LogicalPlan, sources: &[TablePin]) -> Arms {
    let (mut has_union, mut arms) = (false, Arms::new());
    for places in groups(plan, &mut has_union) {
        let mut arm = BTreeSet::from_iter(places.into_iter().map(|at| sources[at].id));
        let overlapping = arms.extract_if(.., |it| !it.is_disjoint(&arm)).collect_vec();
        arm.extend(overlapping.into_iter().flatten());
        arms.push(arm);
    }
    if has_union { arms } else { Arms::new() }
}

fn groups(plan: &LogicalPlan, has_union: &mut bool) -> Vec<Vec<usize>> {
    if let LogicalPlan::TableScan(scan) = plan {
        return SourceTable::of(scan).map(|it| vec![it.index]).into_iter().collect();
    }
    let mut parts = plan.inputs().into_iter().map(|it| groups(it, has_union)).collect_vec();
    let _cannot_fail = plan.apply_subqueries(|subquery| {
        parts.push(groups(subquery, has_union));
        Ok(TreeNodeRecursion::Continue)
    });
    parts.retain(|it| !it.is_empty());
    if parts.len() > 1 && !matches!(plan, LogicalPlan::Union(_)) {
        return vec![parts.concat().concat()];
    }
    *has_union |= parts.len() > 1;
    parts.concat()
}
