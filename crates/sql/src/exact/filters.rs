//! Keeps a condition above the operator that it would change if it were applied first.
//!
//! DataFusion moves down any condition whose columns allow that. Below a total, a false
//! `HAVING (SELECT ...) > 0` would leave a row of nulls, and `HAVING random() < 0.1` would sample
//! rows and not groups. Below a join to trusted tokens, another token's amount could overflow.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use rebundle_abi::can_overflow;

use crate::size;

/// Stands in for DataFusion's rule of the same name.
#[derive(Debug, Default)]
pub struct PushSafeFilters(PushDownFilter);

impl OptimizerRule for PushSafeFilters {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        // DataFusion moves filters that follow one another as one.
        let (mut conditions, mut below) = (Vec::new(), &plan);
        while let LogicalPlan::Filter(filter) = below {
            conditions.splice(..0, split_conjunction(&filter.predicate));
            below = &filter.input;
        }
        if let LogicalPlan::Projection(projection) = below {
            size::check_inlining(&conditions, projection)?;
        }
        let (held, free): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition(|condition| stays_above(condition, below));
        if held.is_empty() {
            return self.0.rewrite(plan, config);
        }
        let mut filters =
            [free, held].into_iter().flat_map(|it| conjunction(it.into_iter().cloned()));
        let filtered = filters.try_fold(below.clone(), |input, condition| {
            Filter::try_new(condition, Arc::new(input)).map(LogicalPlan::Filter)
        });
        filtered.map(Transformed::yes)
    }
}

fn stays_above(condition: &Expr, node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Aggregate(_) => condition.is_volatile() || !condition.any_column_refs(),
        LogicalPlan::Join(join) => {
            let columns = condition.column_refs();
            let is_of = |side: &LogicalPlan| columns.iter().all(|it| side.schema().has_column(it));
            condition.is_volatile()
                || can_overflow(condition) && (is_of(&join.left) || is_of(&join.right))
        }
        LogicalPlan::Unnest(_) => condition.is_volatile(),
        _ => false,
    }
}
