//! Refuses, while planning, the calls that DataFusion rejects only once it has rows.

use std::sync::Arc;

use arrow::array::new_empty_array;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs,
};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, WindowExpr};

use super::refuse;
use crate::allowed::is_in;

/// Each takes only certain constants for some argument.
const TAKE_CONSTANTS: &str = "\
    date_bin date_part date_trunc decode digest encode from_unixtime regexp_like regexp_match
    to_char";
/// Each declares that it takes any types, and does not.
const HIDE_THEIR_TYPES: &str = "\
    to_date to_time to_timestamp to_timestamp_micros to_timestamp_millis to_timestamp_nanos
    to_timestamp_seconds to_unixtime";

/// Takes an optimised plan, whose constants are folded. What fails on no rows fails on any.
pub fn try_calls(plan: &LogicalPlan, session: &SessionState) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                try_call(expr, &schema, session).map(|()| TreeNodeRecursion::Continue)
            })
        })
    })
    .map(drop)
}

fn try_call(expr: &Expr, schema: &DFSchema, session: &SessionState) -> Result<()> {
    let call = match expr {
        Expr::ScalarFunction(call) => call,
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if *op != Operator::Divide
                && op.is_numerical_operators()
                && matches!(left.get_type(schema), Ok(DataType::Interval(_)))
                && right.get_type(schema).is_ok_and(|it| it.is_floating()) =>
        {
            return refuse(
                format!("`{op}` of an interval and a double"),
                "multiply it by an integer",
            );
        }
        _ => return Ok(()),
    };
    let hint = match call.name() {
        name if is_in(TAKE_CONSTANTS, name) => {
            "a unit, format, method or origin is a constant; choose among several with CASE"
        }
        name if is_in(HIDE_THEIR_TYPES, name) => {
            "cast its argument to a number, a time or text; only text takes a format"
        }
        _ => return Ok(()),
    };
    // A call of constants alone has failed to fold, but may stand in a branch that no row takes.
    if !expr.any_column_refs() {
        return Ok(());
    }
    let fields = call.args.iter().chain([expr]).map(|it| Ok(it.to_field(schema)?.1));
    let Ok(mut arg_fields) = fields.collect::<Result<Vec<_>>>() else { return Ok(()) };
    let return_field = arg_fields.pop().expect("it was put last");
    let value = |(argument, field): (&Expr, &FieldRef)| match argument.as_literal() {
        Some(constant) => ColumnarValue::Scalar(constant.clone()),
        None => ColumnarValue::Array(new_empty_array(field.data_type())),
    };
    let args = call.args.iter().zip(&arg_fields).map(value).collect();
    let config_options = Arc::clone(session.config_options());
    let arguments =
        ScalarFunctionArgs { args, arg_fields, number_rows: 0, return_field, config_options };
    call.func.invoke_with_args(arguments).map(drop).or_else(|error| {
        refuse(
            format!("this call of `{}`: {:.200}", call.name(), error.find_root().message()),
            hint,
        )
    })
}

/// Makes each aggregate's accumulator once, which is where its arguments are checked.
#[derive(Debug)]
pub struct TryAccumulators;

impl PhysicalOptimizerRule for TryAccumulators {
    fn name(&self) -> &str {
        "try_accumulators"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.apply(|node| {
            if let Some(node) = node.downcast_ref::<AggregateExec>() {
                node.aggr_expr().iter().try_for_each(|it| it.create_accumulator().map(drop))?;
            } else if let Some(node) = node.downcast_ref::<WindowAggExec>() {
                node.window_expr().iter().try_for_each(try_window)?;
            } else if let Some(node) = node.downcast_ref::<BoundedWindowAggExec>() {
                node.window_expr().iter().try_for_each(try_window)?;
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(plan)
    }
}

fn try_window(window: &Arc<dyn WindowExpr>) -> Result<()> {
    if let Some(window) = window.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
        window.get_aggregate_expr().create_accumulator()?;
    } else if let Some(window) = window.as_any().downcast_ref::<SlidingAggregateWindowExpr>() {
        let aggregate = window.get_aggregate_expr();
        aggregate.create_accumulator()?;
        if aggregate.create_sliding_accumulator().is_err() {
            let what = format!("this `{}` over a moving frame", aggregate.fun().name());
            return refuse(what, "use a frame that starts at UNBOUNDED PRECEDING, or `array_agg`");
        }
    }
    Ok(())
}
