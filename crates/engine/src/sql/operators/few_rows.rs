//! Cuts batches short before an operator that computes large values from them.

use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryStreamExt, stream};

use super::bounded::{Operator, Rows, in_small_batches};
use crate::sql::growth::Growth;

#[derive(Clone, Debug)]
pub struct FewRows(Option<Growth>);

impl FewRows {
    /// `None` if `node` builds nothing. Any function may copy what its input only has views of.
    pub fn before(node: &Arc<dyn ExecutionPlan>) -> Result<Option<Self>> {
        let reads_rows = |it: &AggregateExec| {
            matches!(it.mode(), AggregateMode::Single | AggregateMode::Partial)
        };
        let computes = node.is::<ProjectionExec>()
            || node.is::<FilterExec>()
            || node.downcast_ref().is_some_and(reads_rows);
        if !computes {
            return Ok(None);
        }
        let (mut exprs, mut calls) = (Vec::new(), false);
        let is_call = |it: &Arc<dyn PhysicalExpr>| Ok(it.is::<ScalarFunctionExpr>());
        node.apply_expressions(&mut |expr| {
            exprs.push(Arc::clone(expr));
            calls |= expr.exists(is_call)?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        let growth = Growth::of(&exprs)?;
        Ok((calls || growth.is_some()).then_some(Self(growth)))
    }
}

impl Operator for FewRows {
    fn run(self: Arc<Self>, input: SendableRecordBatchStream, context: Arc<TaskContext>) -> Rows {
        let input = in_small_batches(input, context.session_config().batch_size());
        let Some(growth) = self.0.clone() else { return input };
        input.map_ok(move |batch| stream::iter(growth.pieces(&batch)).map(Ok)).try_flatten().boxed()
    }
}
