//! Fails a bundle in which a null hash is all that ties a row to others.
//!
//! The rows without a transaction, such as block rewards, are one group in one query over the whole
//! table. A run would give a group for each bundle.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::DataType;
use datafusion::common::exec_err;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::utils::disjunction;
use datafusion::logical_expr::{ColumnarValue, Expr, Filter, LogicalPlan, Volatility, create_udf};

/// Each row of one input of `node` must have one of `hashes`.
pub struct NeedsHash {
    pub node: LogicalPlan,
    pub input: usize,
    pub hashes: Vec<Expr>,
}

pub fn with_checks(plan: LogicalPlan, needs: &[NeedsHash]) -> Result<LogicalPlan> {
    if needs.is_empty() {
        return Ok(plan);
    }
    // Being volatile keeps it above the filters and joins that drop such rows.
    let types = vec![DataType::Boolean];
    let require = create_udf(
        "require_hash",
        types,
        DataType::Boolean,
        Volatility::Volatile,
        Arc::new(require),
    );
    plan.transform_down(|node| {
        let needs: Vec<_> = needs.iter().filter(|need| need.node == node).collect();
        let mut at = 0..;
        node.map_children(|input| {
            let at = at.next();
            let mut needs = needs.iter().filter(|need| Some(need.input) == at);
            needs.try_fold(Transformed::no(input), |input, need| {
                let known = disjunction(need.hashes.iter().cloned().map(Expr::is_not_null));
                let check = require.call(known.into_iter().collect());
                Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(
                    check,
                    Arc::new(input.data),
                )?)))
            })
        })
    })
    .data()
}

fn require(known: &[ColumnarValue]) -> Result<ColumnarValue> {
    if known[0].to_array(1)?.as_boolean().has_false() {
        return exec_err!(
            "a null hash is all that ties a row to its group, and other bundles may have such rows too\n\
             hint: add the block column to the keys, or leave out the rows whose hash is null; \
             pass `--per-bundle` if one group for each bundle is meant"
        );
    }
    Ok(known[0].clone())
}
