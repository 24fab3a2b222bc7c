//! Keeps `=` out of the keys of a join on `IS NOT DISTINCT FROM`.
//!
//! One setting says whether nulls match, for all of a join's keys. DataFusion would add an `=` that
//! has come down from a `WHERE` to them, and nulls would then be equal there too.

use datafusion::common::NullEquality;
use datafusion::common::tree_node::Transformed;
use datafusion::error::Result;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// Stands in for DataFusion's rule of the same name.
#[derive(Debug, Default)]
pub struct ExtractSafeKeys(ExtractEquijoinPredicate);

impl OptimizerRule for ExtractSafeKeys {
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
        match &plan {
            LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
                Ok(Transformed::no(plan))
            }
            _ => self.0.rewrite(plan, config),
        }
    }
}
