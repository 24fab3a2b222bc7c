//! Keeps each `LIMIT` where the query has it.
//!
//! To spare a sort, DataFusion tries an ordered merge further down, and gives that merge the sort's
//! limit, whatever window, filter or join lies between. If the sort is needed after all, it takes the
//! order from every merge below, even from one that chooses the rows of a subquery's `LIMIT`.
//! And a sort that it moves into the arms of a union may come out in a form that fits no merge.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::enforce_distribution::{
    ensure_distribution_with_stats, replace_interleave_with_union,
};
use datafusion::physical_optimizer::enforce_sorting::sort_pushdown::{
    assign_initial_requirements, pushdown_sorts,
};
use datafusion::physical_optimizer::enforce_sorting::{ensure_sorting, parallelize_sorts};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::statistics::StatisticsContext;
use datafusion::physical_plan::tree_node::PlanContext;
use datafusion::physical_plan::union::UnionExec;

use super::unordered::Unordered;

/// DataFusion's `EnsureRequirements`, without its step `replace_with_order_preserving_variants`,
/// and without the step for endless inputs. Nor does it reorder the keys of groups to suit a join, since
/// that step puts them back by name, and takes `b.sender` for `a.sender`.
#[derive(Debug)]
pub struct EnsureWithoutMerges;

impl PhysicalOptimizerRule for EnsureWithoutMerges {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let statistics = StatisticsContext::new();
        let distribute = |node| ensure_distribution_with_stats(node, config, &statistics);
        let mut plan = plan.transform_down(replace_interleave_with_union).data()?;
        let hide_order = |node: Arc<dyn ExecutionPlan>| match node.is::<UnionExec>() {
            true => Ok(Transformed::yes(Unordered::over(node))),
            false => Ok(Transformed::no(node)),
        };
        plan = plan.transform_up(hide_order).data()?;
        plan = PlanContext::new_default(plan).transform_up(distribute)?.data.plan;
        plan = PlanContext::new_default(plan).transform_up(ensure_sorting)?.data.plan;
        if config.optimizer.repartition_sorts {
            plan = PlanContext::new_default(plan).transform_up(parallelize_sorts)?.data.plan;
        }
        let mut sorts = PlanContext::new_default(plan);
        assign_initial_requirements(&mut sorts);
        Ok(pushdown_sorts(sorts)?.plan)
    }

    fn name(&self) -> &str {
        "EnsureRequirements"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
