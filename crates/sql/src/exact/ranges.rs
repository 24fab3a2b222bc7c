//! Works out the ends of a frame such as `RANGE 3 PRECEDING` in a type that has room for them.
//!
//! DataFusion takes an end that overflows for the edge of the partition. On an unsigned key, the
//! frame of the values before 0 would then hold rows.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, WindowFrameBound, WindowFrameUnits, cast,
};
use datafusion::optimizer::AnalyzerRule;

const WIDE: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0);

/// Runs after type coercion.
#[derive(Debug)]
pub struct WideRanges;

impl AnalyzerRule for WideRanges {
    fn name(&self) -> &str {
        "wide_ranges"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|node| {
            let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
            let calls = window.window_expr.iter();
            let keys: Vec<_> =
                calls.filter_map(|it| range_key(it, window.input.schema())).collect();
            let names = NamePreserver::new(&node);
            // The functions of one node must share their keys.
            node.map_expressions(|expr| {
                let name = names.save(&expr);
                Ok(expr.transform_up(|it| widen(it, &keys))?.update_data(|it| name.restore(it)))
            })
        })
        .data()
    }
}

/// The integer that its frame adds to or subtracts from.
fn range_key(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::WindowFunction(call) = expr.clone().unalias_nested().data else { return None };
    let (frame, key) = (&call.params.window_frame, &call.params.order_by.first()?.expr);
    let adds = frame.units == WindowFrameUnits::Range && !frame.free_range();
    (adds && key.get_type(schema).ok()?.is_integer()).then(|| key.clone())
}

fn widen(mut expr: Expr, keys: &[Expr]) -> Result<Transformed<Expr>> {
    let Expr::WindowFunction(call) = &mut expr else { return Ok(Transformed::no(expr)) };
    let (order, frame) = (&mut call.params.order_by, &mut call.params.window_frame);
    if frame.units == WindowFrameUnits::Range
        && order.first().is_some_and(|key| keys.contains(&key.expr))
    {
        for bound in [&mut frame.start_bound, &mut frame.end_bound] {
            if let WindowFrameBound::Preceding(by) | WindowFrameBound::Following(by) = bound {
                *by = by.cast_to(&WIDE)?;
            }
        }
    }
    let order = order.iter_mut().map(|key| &mut key.expr);
    for key in order.chain(&mut call.params.partition_by).filter(|key| keys.contains(key)) {
        *key = cast(std::mem::take(key), WIDE);
    }
    Ok(Transformed::new_transformed(expr, !keys.is_empty()))
}
