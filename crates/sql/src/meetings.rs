//! Which tables' rows come together in a plan. Runs and queries judge forks by this.

use std::collections::BTreeSet;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use itertools::iproduct;

use crate::any_node;

/// The pairs of tables, as `place` numbers them, of which one's rows may have a say in the other's.
/// The lower comes first, and a table may meet itself.
///
/// Only the arms of a `UNION ALL` stay apart, and only until something above it looks at several rows.
pub fn meetings(
    plan: &LogicalPlan,
    place: impl Fn(&TableScan) -> Option<usize>,
) -> BTreeSet<(usize, usize)> {
    let read_by = |plan: &LogicalPlan| {
        let mut all = BTreeSet::new();
        any_node(plan, |node| {
            if let LogicalPlan::TableScan(scan) = node {
                all.extend(place(scan));
            }
            false
        });
        all
    };
    let mut all = BTreeSet::new();
    let mut meet = |left: &LogicalPlan, right: &LogicalPlan| {
        let (left, right) = (read_by(left), read_by(right));
        all.extend(iproduct!(&left, &right).map(|(a, b)| (*a.min(b), *a.max(b))));
    };
    any_node(plan, |node| {
        let inputs = node.inputs();
        let _cannot_fail = node.apply_subqueries(|subquery| {
            meet(node, subquery);
            Ok(TreeNodeRecursion::Continue)
        });
        match (node, &inputs[..]) {
            (LogicalPlan::Union(_), _) => {}
            (_, &[left, right]) => meet(left, right),
            (_, &[input]) if takes_rows_together(node) => meet(input, input),
            _ => {}
        }
        false
    });
    all
}

fn takes_rows_together(node: &LogicalPlan) -> bool {
    use LogicalPlan::{Aggregate, Distinct, Limit, Sort, Window};
    matches!(node, Aggregate(_) | Distinct(_) | Window(_) | Limit(_))
        || matches!(node, Sort(it) if it.fetch.is_some())
}
