//! Cuts batches short before a projection that gives every row a large constant.
//!
//! DataFusion copies a constant once for each row, so the list in `unnest(range(100000))` would
//! take 6.5 GB for one batch.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::bounded::Operator;
use crate::batches::slices;

/// For all the copies in one batch.
const COPIED_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub struct FewRows(usize);

impl FewRows {
    /// `None` if a whole batch's copies are small.
    pub fn before(projection: &ProjectionExec, batch_rows: usize) -> Option<Self> {
        let constants = projection.expr().iter().filter_map(|e| e.expr.downcast_ref::<Literal>());
        let bytes: usize = constants.map(|constant| constant.value().size()).sum();
        let rows = COPIED_BYTES.checked_div(bytes)?.max(1);
        (rows < batch_rows).then_some(Self(rows))
    }
}

impl Operator for FewRows {
    fn run(
        self: Arc<Self>,
        input: SendableRecordBatchStream,
        _context: Arc<TaskContext>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        input.map_ok(move |batch| stream::iter(slices(batch, self.0)).map(Ok)).try_flatten().boxed()
    }
}
