//! Partitions by a joined key's one spelling, where a condition chooses rows by the window's output.
//! That condition may stand before the join, in it, or after it.

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan};
use rebundle_abi::canonical_hex;

use super::{Merged, bare, compared_by, has_spellings, passed, with_names};

/// The columns of a node that conditions test, and those that joins compare.
#[derive(Clone)]
pub struct Uses {
    pub tested: Vec<Column>,
    pub compared: Vec<Column>,
}

impl Uses {
    fn below(self, node: &LogicalPlan, origin: impl Fn(usize) -> Option<Column>) -> Self {
        let origins = |all: Vec<Column>| {
            all.iter().filter_map(|it| origin(node.schema().maybe_index_of_column(it)?)).collect()
        };
        Self { tested: origins(self.tested), compared: origins(self.compared) }
    }
}

/// For the windows that `node` tests, and the joins from there down.
pub fn merge_tested(node: LogicalPlan, merged: &mut Merged) -> Result<Transformed<LogicalPlan>> {
    let condition = match &node {
        LogicalPlan::Filter(it) => Some(&it.predicate),
        LogicalPlan::Join(it) => it.filter.as_ref(),
        _ => None,
    };
    let tested = condition.into_iter().flat_map(Expr::column_refs).cloned().collect();
    merge(node, Uses { tested, compared: Vec::new() }, merged)
}

pub fn merge(
    node: LogicalPlan,
    mut uses: Uses,
    merged: &mut Merged,
) -> Result<Transformed<LogicalPlan>> {
    use LogicalPlan as Plan;
    match &node {
        _ if uses.tested.is_empty() => return Ok(Transformed::no(node)),
        Plan::Window(_) => {
            let node = merge_partitions(node, &uses.tested, &uses.compared)?;
            return node.transform_data(|it| it.map_children(|it| merge(it, uses.clone(), merged)));
        }
        Plan::Projection(it) => uses = uses.below(&node, |at| passed(&it.expr[at])),
        Plan::SubqueryAlias(it) => {
            let below =
                uses.clone().below(&node, |at| Some(it.input.schema().qualified_field(at).into()));
            let name = it.alias.clone();
            let node = node.map_children(|input| merge(input, below.clone(), merged))?;
            if node.transformed && with_names::as_written(&name).is_some() {
                merged.entry(name).or_default().of_windows.push(uses);
            }
            return Ok(node);
        }
        Plan::AsOfJoin(_) | Plan::Join(_) => uses.compared.extend(compared_by(&node)?),
        Plan::Filter(_) | Plan::Limit(_) | Plan::Sort(_) | Plan::Unnest(_) => {}
        _ => return Ok(Transformed::no(node)),
    }
    node.map_children(|input| merge(input, uses.clone(), merged))
}

/// For the windows by whose outputs a filter chooses some rows of each key.
fn merge_partitions(
    mut node: LogicalPlan,
    tested: &[Column],
    compared: &[Column],
) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Window(window) = &mut node else { return Ok(Transformed::no(node)) };
    let (schema, mut changed) = (window.input.schema(), false);
    let mut outputs = window.schema.columns().into_iter().rev().take(window.window_expr.len());
    // The calls of one node must have the same keys.
    let is_tested = outputs.any(|it| tested.contains(&it));
    for named in window.window_expr.iter_mut().filter(|_| is_tested) {
        let Expr::WindowFunction(mut call) = bare(named).clone() else { continue };
        for key in &mut call.params.partition_by {
            if passed(key).is_some_and(|it| compared.contains(&it)) && has_spellings(key, schema) {
                *key = canonical_hex(std::mem::take(key));
            }
        }
        let call = Expr::WindowFunction(call);
        if call != *bare(named) {
            (*named, changed) =
                (NamePreserver::new_for_projection().save(named).restore(call), true);
        }
    }
    Ok(Transformed::new_transformed(node, changed))
}
