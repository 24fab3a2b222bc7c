//! Fits steps to dense columns: bytes and text laid end to end, or at one width.
//!
//! Decoding functions read those as they are, and give them to each other and to the writer. Any
//! other expression stays DataFusion's, and gets the views that it was planned for.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use itertools::Itertools;
use rebundle_abi::{CANONICAL_HEX, dense};

use super::choose::{choice, is_choice, short_and_dense};
use super::direct::Direct;
use super::pipeline::{Step, by_position, position};
use crate::batches::assemble;

/// Runs `steps` on an input that has the `actual` types in place of the ones they were planned for.
pub fn lower(steps: Vec<Step>, actual: &SchemaRef, session: &SessionState) -> Result<Direct> {
    let mut direct = Direct::default();
    for step in steps {
        let planned = by_position(step.input.fields())?;
        let actual = Arc::clone(direct.output().unwrap_or(actual));
        let mut step = step.rewrite(|expr| lower_expr(expr, true, &planned, &actual))?;
        for output in &mut step.outputs {
            *output = short_and_dense(output).unwrap_or_else(|| std::mem::take(output));
        }
        direct.push(&step, &actual, session)?;
    }
    Ok(direct)
}

/// The way back. Views point into the dense columns, and copy nothing.
pub fn as_planned(batch: &RecordBatch, planned: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(planned.fields());
    let columns = columns.map(|(column, field)| dense::cast_layout(column, field.data_type()));
    Ok(assemble(planned, columns.try_collect()?, batch.num_rows())?)
}

/// With `may_be_dense`, whatever reads the expression takes bytes and text in any layout.
pub fn lower_expr(
    expr: Expr,
    may_be_dense: bool,
    planned: &DFSchema,
    actual: &Schema,
) -> Result<Expr> {
    if let Expr::Column(column) = &expr {
        let at = position(column);
        return Ok(match (planned.field(at).data_type(), actual.field(at).data_type()) {
            (planned, actual) if may_be_dense || planned == actual => expr,
            (DataType::BinaryView, DataType::FixedSizeBinary(_)) => dense::views(expr),
            (planned, _) => cast(expr, planned.clone()),
        });
    }
    let is_dense_bytes = |operand: &Expr| match operand {
        Expr::Column(column) => {
            let ty = actual.field(position(column)).data_type();
            matches!(ty, DataType::Binary | DataType::FixedSizeBinary(_))
        }
        other => {
            let is_binary = || other.get_type(planned).is_ok_and(|it| it.is_binary());
            dense::fixed_width(other).is_some()
                || dense::without_views(other).is_some() && is_binary()
        }
    };
    let expr = dense::equality(&expr, is_dense_bytes)
        .or_else(|| choice(&expr, may_be_dense, planned))
        .unwrap_or(expr);
    let takes_dense = match &expr {
        Expr::IsNull(_) | Expr::IsNotNull(_) => true,
        // It gives the layout that it is given, and no fixed width has room for both spellings.
        Expr::ScalarFunction(call) if call.name() == CANONICAL_HEX => {
            let ty = call.args[0].try_as_col().map(|it| actual.field(position(it)).data_type());
            may_be_dense && matches!(ty, Some(DataType::Binary | DataType::Utf8))
        }
        _ => dense::takes_dense(&expr) || is_choice(&expr),
    };
    let operand = |operand| lower_expr(operand, takes_dense, planned, actual).map(Transformed::yes);
    let expr = stacker::maybe_grow(64 << 10, 1 << 20, || expr.map_children(operand))?.data;
    Ok(match dense::fixed_width(&expr) {
        Some(fixed) if may_be_dense => fixed,
        Some(fixed) => dense::views(fixed),
        None => dense::without_views(&expr).filter(|_| may_be_dense).unwrap_or(expr),
    })
}
