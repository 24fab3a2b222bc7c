//! Fuses a pipeline's steps, so that rows are picked out once and each decoding is matched once.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::utils::split_conjunction_owned;
use itertools::Itertools;
use rebundle_abi::dense;

use super::{Step, is_cheap, position, substitute};

/// Writing out each column's definition can double an expression at every step.
const MAX_NODES: usize = 2048;

pub fn fuse(steps: Vec<Step>) -> Result<Vec<Step>> {
    let mut fused: Vec<Step> = Vec::new();
    for step in steps {
        match fused.last_mut().filter(|below| can_fuse(below, &step)) {
            Some(below) => {
                let inline = |expr| substitute(expr, |at| below.outputs[at].clone());
                let Step { conditions, outputs, .. } = step.rewrite(inline)?;
                below.conditions.extend(conditions.into_iter().flat_map(split_conjunction_owned));
                below.outputs = outputs;
            }
            None => fused.push(step),
        }
    }
    fused.into_iter().map(matching_once).collect()
}

fn can_fuse(below: &Step, above: &Step) -> bool {
    let sizes = below.outputs.iter().map(|expr| nodes(expr, |_| 1)).collect_vec();
    let inlined = above.conditions.iter().chain(&above.outputs).map(|it| nodes(it, |at| sizes[at]));
    !below.outputs.iter().any(Expr::is_volatile) && inlined.sum::<usize>() <= MAX_NODES
}

/// The size of `expr`, given that of each column.
fn nodes(expr: &Expr, column: impl Fn(usize) -> usize) -> usize {
    let mut nodes = 0;
    let count = expr.apply(|expr| {
        nodes += expr.try_as_col().map_or(1, |it| column(position(it)));
        Ok(TreeNodeRecursion::Continue)
    });
    count.map(|_| nodes).expect("counting cannot fail")
}

/// `e.value > 0` needs `e IS NOT NULL`, which the scan can test. And a condition sees only rows that
/// passed those before it, so its fields need not match them again.
fn matching_once(mut step: Step) -> Result<Step> {
    let mut known = Vec::new();
    let trusting = |expr: Expr, known: &[Expr]| {
        expr.transform_up(|expr| Ok(Transformed::yes(dense::trusting(expr, known)))).data()
    };
    step.conditions.sort_by_key(|condition| !is_cheap(condition));
    for written in step.conditions {
        for condition in dense::required_matches(&written).into_iter().chain([written]) {
            if condition.is_volatile() || !known.contains(&condition) {
                known.push(trusting(condition, &known)?);
            }
        }
    }
    let outputs = step.outputs.into_iter().map(|expr| trusting(expr, &known)).try_collect()?;
    Ok(Step { input: step.input, conditions: known, outputs })
}
