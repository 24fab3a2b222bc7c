//! Binds expressions, with [quicker casts](rebundle_kernels::quick_cast) in the place of DataFusion's.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{ColumnarValue, Expr};
use datafusion::physical_expr::expressions::CastExpr;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use rebundle_abi::dense::cast_value;

type Physical = Arc<dyn PhysicalExpr>;

pub fn bind(expr: &Expr, input: &DFSchema, session: &SessionState) -> Result<Physical> {
    quicken(create_physical_expr(expr, input, session.execution_props(), &Default::default())?)
}

pub fn quicken(expr: Physical) -> Result<Physical> {
    expr.transform_up(|it| {
        Ok(match it.downcast_ref::<CastExpr>().filter(|it| !it.cast_type().is_nested()) {
            Some(cast) => Transformed::yes(Arc::new(QuickCast(cast.clone())) as _),
            None => Transformed::no(it),
        })
    })
    .data()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct QuickCast(CastExpr);

impl fmt::Display for QuickCast {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl PhysicalExpr for QuickCast {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let value = self.0.expr().evaluate(batch)?;
        // The stock cast words the error.
        cast_value(&value, self.0.cast_type()).or_else(|_| self.0.evaluate(batch))
    }

    fn return_field(&self, input: &Schema) -> Result<FieldRef> {
        self.0.return_field(input)
    }

    fn children(&self) -> Vec<&Physical> {
        self.0.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Physical>) -> Result<Physical> {
        quicken(Arc::new(self.0.clone()).with_new_children(children)?)
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt_sql(f)
    }
}
