//! Keeps the plan from counting on an order that a join or a group does not give.
//!
//! DataFusion takes a join's rows to be in the order of one side and then of the other. That is
//! false once the first side has a tie, so a sort is left out that a window or a group needs.
//!
//! It notes by position that a group's keys are unique, and keeps those positions when columns move.
//! Rows in the order of a count then pass for being in the order of any further key. And it takes rows
//! in the order of all keys to be in an aggregate's order, also in a grouping set that lacks a key.

use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateOutputMode,
};
use datafusion::physical_plan::joins::{HashJoinExec, SortMergeJoinExec};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};

/// Must run after the sides of joins are chosen, and before sorts are put in place.
#[derive(Debug)]
pub struct UnorderedJoins;

impl PhysicalOptimizerRule for UnorderedJoins {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            if node.is::<SortMergeJoinExec>() {
                return Ok(Transformed::yes(Unordered::over(node)));
            }
            if let Some(groups) = node.downcast_ref::<AggregateExec>() {
                let is_last = groups.mode().output_mode() == AggregateOutputMode::Final;
                let reads_rows = groups.mode().input_mode() == AggregateInputMode::Raw;
                let node = match reads_rows && groups.group_expr().has_grouping_set() {
                    true => node.map_children(|it| Ok(Transformed::yes(Unordered::over(it))))?.data,
                    false => node,
                };
                return Ok(Transformed::yes(if is_last { Unordered::over(node) } else { node }));
            }
            // The order of the side that streams does hold.
            let Some(hash) = node.downcast_ref::<HashJoinExec>() else {
                return Ok(Transformed::no(node));
            };
            let sides = vec![Unordered::over(Arc::clone(hash.left())), Arc::clone(hash.right())];
            hash.builder().with_new_children(sides)?.build_exec().map(Transformed::yes)
        })
        .data()
    }

    fn name(&self) -> &str {
        "unordered_joins"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Its input, with nothing said of its order.
#[derive(Debug)]
pub struct Unordered {
    input: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
}

impl Unordered {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        let properties = PlanProperties::clone(input.properties());
        let properties = properties.with_eq_properties(EquivalenceProperties::new(input.schema()));
        Arc::new(Self { input, properties: Arc::new(properties) })
    }
}

impl ExecutionPlan for Unordered {
    fn name(&self) -> &str {
        "Unordered"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn apply_expressions(
        &self,
        _visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.remove(0)))
    }

    fn execute(&self, part: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.input.execute(part, context)
    }
}

impl DisplayAs for Unordered {
    fn fmt_as(&self, _format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
