//! Optimiser rules that are just functions of one node.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub struct Rule {
    pub name: &'static str,
    pub order: ApplyOrder,
    pub rewrite: fn(LogicalPlan, &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>>,
}

impl OptimizerRule for Rule {
    fn name(&self) -> &str {
        self.name
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(self.order)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        (self.rewrite)(plan, config)
    }
}

/// Applies one of DataFusion's rules.
pub type Stock<'a> = &'a dyn Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>;
pub type Instead = fn(LogicalPlan, Stock) -> Result<Transformed<LogicalPlan>>;

/// Has the name and the place of the `stock` rule, and decides what that is shown.
#[derive(Debug)]
pub struct StandIn {
    pub stock: Arc<dyn OptimizerRule + Send + Sync>,
    pub instead: Instead,
}

impl OptimizerRule for StandIn {
    fn name(&self) -> &str {
        self.stock.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.stock.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        (self.instead)(plan, &|plan| self.stock.rewrite(plan, config))
    }
}
