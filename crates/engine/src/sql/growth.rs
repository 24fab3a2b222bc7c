//! Foresees the size of values that are far larger than what they are made from, such as `range(n)`.
//!
//! An expression is computed for a whole batch at once, and nothing counts what it builds. DataFusion
//! also copies a constant once for each row, so the list in `unnest(range(100000))` would take 6.5 GB.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use itertools::Itertools;
use rebundle_abi::ORDER_GUARD;
use rebundle_sql::Length;

use super::whole::MATCHES;
use crate::batches::BATCH_BYTES;

/// A whole batch of these is small.
const HARMLESS_BYTES: f64 = 512.0;
/// For a row whose size cannot be told.
const UNKNOWN_BYTES: f64 = (BATCH_BYTES / 64) as f64;

type Physical = Arc<dyn PhysicalExpr>;

#[derive(Clone, Debug)]
pub struct Growth(Vec<Value>);

/// With the arguments that its size follows from.
#[derive(Clone, Debug)]
enum Value {
    Constant { bytes: f64 },
    Call(Length, Vec<Physical>),
}

/// Whether `expr` calls a function that a [`Growth`] may watch.
pub fn may_grow(expr: &Expr) -> Result<bool> {
    expr.exists(|it| {
        Ok(matches!(it, Expr::ScalarFunction(call) if Length::of(call.name()).is_some()))
    })
}

impl Growth {
    /// `None` if no value of these is much larger than its row.
    pub fn of(exprs: &[Physical]) -> Result<Option<Self>> {
        let constants = exprs.iter().filter_map(|expr| expr.downcast_ref::<Literal>());
        let constants = constants.map(|it| Value::Constant { bytes: it.value().size() as f64 });
        let mut values = constants.collect_vec();
        for expr in exprs {
            expr.apply(|expr| {
                values.extend(Value::of(expr));
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        values.retain(|value| !value.is_harmless() && value.can_be_foreseen());
        Ok((!values.is_empty()).then_some(Self(values)))
    }

    /// Cuts `batch` into pieces whose values fit in memory.
    pub fn pieces(&self, batch: &RecordBatch) -> Vec<RecordBatch> {
        let mut bytes = vec![0.0; batch.num_rows()];
        self.add_bytes(batch, &mut bytes);
        cut(batch, &bytes)
    }

    /// Adds to each row's `bytes`. It looks at rows that a condition would spare, so it never fails.
    pub fn add_bytes(&self, batch: &RecordBatch, bytes: &mut [f64]) {
        for value in &self.0 {
            let sizes = value.bytes(batch).unwrap_or_else(|_| vec![UNKNOWN_BYTES]);
            bytes
                .iter_mut()
                .zip(sizes.iter().cycle())
                .for_each(|(all, more)| *all += more.max(0.0));
        }
    }
}

/// Into pieces whose `bytes` fit a batch, or that are one row.
pub fn cut(batch: &RecordBatch, bytes: &[f64]) -> Vec<RecordBatch> {
    let (mut pieces, mut start, mut held) = (Vec::new(), 0, 0.0);
    for (row, bytes) in bytes.iter().enumerate() {
        if row > start && held + bytes > BATCH_BYTES as f64 {
            pieces.push(batch.slice(start, row - start));
            (start, held) = (row, 0.0);
        }
        held += bytes;
    }
    pieces.push(batch.slice(start, bytes.len() - start));
    pieces
}

impl Value {
    fn of(expr: &Physical) -> Option<Self> {
        let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
        if call.name() == MATCHES {
            return Some(Self::Call(
                Length::Padded { item_bytes: 1 },
                call.args().get(..1)?.into(),
            ));
        }
        Length::of(call.name())
            .map(|length| Self::Call(length, length.deciding(call.args()).into()))
    }

    fn is_harmless(&self) -> bool {
        let is_constant = match self {
            Self::Constant { .. } => true,
            Self::Call(Length::Padded { .. }, count) => count[0].is::<Literal>(),
            Self::Call(..) => false,
        };
        let no_rows = || RecordBatch::new_empty(Arc::new(arrow::datatypes::Schema::empty()));
        is_constant && self.bytes(&no_rows()).is_ok_and(|bytes| bytes[0] <= HARMLESS_BYTES)
    }

    /// Not if that would itself build such a value, or show a guard rows that it is spared.
    fn can_be_foreseen(&self) -> bool {
        let is_unsafe = |expr: &Physical| {
            let call = expr.downcast_ref::<ScalarFunctionExpr>();
            Ok(Self::of(expr).is_some_and(|inner| !inner.is_harmless())
                || call.is_some_and(|call| call.name() == ORDER_GUARD))
        };
        let is_safe = |expr: &Physical| expr.exists(is_unsafe).is_ok_and(|found| !found);
        match self {
            Self::Constant { .. } => true,
            Self::Call(_, deciding) => deciding.iter().all(is_safe),
        }
    }

    /// For each row, or one for all.
    fn bytes(&self, batch: &RecordBatch) -> Result<Vec<f64>> {
        match self {
            Self::Constant { bytes } => Ok(vec![*bytes]),
            Self::Call(length, deciding) => {
                let deciding: Vec<_> =
                    deciding.iter().map(|it| it.evaluate(batch)).try_collect()?;
                length.bytes(&deciding)
            }
        }
    }
}
