//! Joins and aggregates that outgrow memory are done a part of their keys at a time.
//!
//! DataFusion sorts and merges instead, which takes longer, and its hash join cannot spill at all.

mod aggregate;
mod join;
mod scatter;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

use self::aggregate::AggregateInParts;
use self::join::JoinInParts;
use super::bounded::Node;

/// The rows of a call's largest source, as an extension of the task's configuration.
pub struct SourceRows(pub u64);

/// Must follow the rules that put sorts in place, to see which orders the plan may count on.
/// Must precede those that add other operators of ours, which do not say whether they keep an order.
#[derive(Debug)]
pub struct InParts;

impl PhysicalOptimizerRule for InParts {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            // A `UNION ALL` is several streams, and a join runs once for each.
            let is_one_stream = node.output_partitioning().partition_count() == 1;
            Ok(if is_ordered(&node) || !is_one_stream {
                Transformed::no(node)
            } else if let Some(join) = JoinInParts::new(&node) {
                Transformed::yes(Node::instead_of(&node, join))
            } else if let Some(aggregate) = AggregateInParts::new(&node) {
                Transformed::yes(Node::instead_of(&node, aggregate))
            } else {
                Transformed::no(node)
            })
        })
        .data()
    }

    fn name(&self) -> &str {
        "in_parts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Whether the plan may count on the order of these rows. A node no longer declares an order once
/// its columns have been projected away, so this looks down to where it was made.
fn is_ordered(node: &Arc<dyn ExecutionPlan>) -> bool {
    let mut inputs = node.children().into_iter().zip(node.maintains_input_order());
    node.output_ordering().is_some() || inputs.any(|(input, keeps)| keeps && is_ordered(input))
}
