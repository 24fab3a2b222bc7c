//! Gives values one order: zero equals minus zero, NaN is above every number, and intervals go by
//! their length.
//!
//! DataFusion mostly orders doubles by their bits. `0.0 / 0.0` has its sign bit set on x86, so it
//! would be below every number, and a window would give `-0.0` a partition of its own. It orders
//! intervals field by field, so 1,000 hours would be less than a day. So whatever is compared is
//! made canonical first. Values that are only passed on keep their bits.

use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, AsArray, make_array};
use arrow::datatypes::{
    DataType, FieldRef, Float32Type, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
    IntervalUnit,
};
use arrow::error::ArrowError;
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use async_trait::async_trait;
use datafusion::catalog::Session;
use datafusion::common::float_semantics::has_float_leaf;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::execution::context::QueryPlanner;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Case, ColumnarValue, Distinct, Expr, ExprSchemable, LogicalPlan, Operator,
    ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, SortExpr, Volatility,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const DAYS_IN_MONTH: i128 = 30;

/// The functions, scalar or aggregate, that compare their arguments.
const COMPARING: [&str; 25] = [
    "array_distinct",
    "array_except",
    "array_has",
    "array_has_all",
    "array_has_any",
    "array_intersect",
    "array_max",
    "array_min",
    "array_position",
    "array_positions",
    "array_remove",
    "array_remove_all",
    "array_remove_n",
    "array_replace",
    "array_replace_all",
    "array_replace_n",
    "array_sort",
    "array_union",
    "greatest",
    "least",
    "max",
    "median",
    "min",
    "nullif",
    "percentile_cont",
];

/// Its two rules run after type coercion, and its planner after the optimiser.
#[derive(Debug)]
pub struct OneOrder;

impl FunctionRewrite for OneOrder {
    fn name(&self) -> &str {
        "compared_values"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        // Only an equality of plain columns can tie a subquery to its outer row.
        if matches!(&expr, Expr::BinaryExpr(it) if it.op == Operator::Eq) && expr.contains_outer() {
            return Ok(Transformed::no(expr));
        }
        // A difference of timestamps becomes an interval of nanoseconds alone.
        let is_difference = matches!(&expr, Expr::Cast(cast)
            if matches!(cast.expr.get_type(schema), Ok(DataType::Duration(_))));
        let operands = if is_difference { vec![&mut expr] } else { compared(&mut expr) };
        let changed = make_canonical(operands, schema);
        Ok(Transformed::new_transformed(expr, changed))
    }
}

impl AnalyzerRule for OneOrder {
    fn name(&self) -> &str {
        "sorted_values"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|mut node| {
            let changed = match &mut node {
                LogicalPlan::Sort(sort) => {
                    make_canonical(keys(&mut sort.expr), sort.input.schema())
                }
                LogicalPlan::Distinct(Distinct::On(on)) => {
                    let order = keys(on.sort_expr.as_deref_mut().unwrap_or_default());
                    make_canonical(order.chain(&mut on.on_expr), on.input.schema())
                }
                _ => false,
            };
            Ok(Transformed::new_transformed(node, changed))
        })
        .data()
    }
}

/// Only now have `DISTINCT`, set operations and subqueries become groups and joins.
#[async_trait]
impl QueryPlanner for OneOrder {
    async fn create_physical_plan(
        &self,
        plan: &LogicalPlan,
        session: &dyn Session,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let plan = plan.clone().transform_up_with_subqueries(canonical_keys).data()?;
        DefaultPhysicalPlanner::default().create_physical_plan(&plan, session).await
    }
}

/// Physical planning does this to each node. So must whatever puts another in a join's place.
pub fn canonical_keys(mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match &mut node {
        LogicalPlan::Aggregate(aggregate) => {
            let schema = aggregate.input.schema();
            let named = |key: Expr| {
                // A key is also output, and a month added to a date is not 30 days.
                if !may_be_odd(&key, schema) || key.get_type(schema)? == INTERVAL {
                    return Ok(Transformed::no(key));
                }
                let ((table, name), mut key) = (key.qualified_name(), key.unalias());
                make_canonical([&mut key], schema);
                Ok(Transformed::yes(key.alias_qualified(table, name)))
            };
            for key in &mut aggregate.group_expr {
                *key = match std::mem::take(key) {
                    sets @ Expr::GroupingSet(_) => sets.map_children(named).data()?,
                    key => named(key).data()?,
                };
            }
        }
        LogicalPlan::Join(join) => {
            let schema = merge_schema(&[&join.left, &join.right]);
            for (left, right) in &mut join.on {
                make_canonical([left], join.left.schema());
                make_canonical([right], join.right.schema());
            }
            let condition = |mut expr: Expr| {
                let changed = make_canonical(compared(&mut expr), &schema);
                Ok(Transformed::new_transformed(expr, changed))
            };
            join.filter =
                join.filter.take().map(|it| it.transform_up(condition).data()).transpose()?;
        }
        LogicalPlan::AsOfJoin(join) => {
            let matched = (&mut join.match_condition.left, &mut join.match_condition.right);
            for (left, right) in join.on.iter_mut().map(|(a, b)| (a, b)).chain([matched]) {
                make_canonical([left], join.left.schema());
                make_canonical([right], join.right.schema());
            }
        }
        _ => return Ok(Transformed::no(node)),
    }
    Ok(Transformed::yes(node))
}

pub fn compared(expr: &mut Expr) -> Vec<&mut Expr> {
    use Operator::*;
    match expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) => vec![left, right],
        Expr::Between(test) => vec![&mut test.expr, &mut test.low, &mut test.high],
        Expr::InList(test) => test.list.iter_mut().chain([&mut *test.expr]).collect(),
        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => {
            when_then_expr.iter_mut().map(|(when, _)| &mut **when).chain([&mut **value]).collect()
        }
        Expr::ScalarFunction(call) if COMPARING.contains(&call.name()) => {
            call.args.iter_mut().collect()
        }
        Expr::AggregateFunction(call) => {
            let compares = call.params.distinct || COMPARING.contains(&call.func.name());
            let arguments = call.params.args.iter_mut().filter(|_| compares);
            arguments.chain(keys(&mut call.params.order_by)).collect()
        }
        Expr::WindowFunction(call) => {
            let compares = call.params.distinct || COMPARING.contains(&call.fun.name());
            let arguments = call.params.args.iter_mut().filter(|_| compares);
            let order = keys(&mut call.params.order_by);
            arguments.chain(&mut call.params.partition_by).chain(order).collect()
        }
        _ => Vec::new(),
    }
}

fn keys(order: &mut [SortExpr]) -> impl Iterator<Item = &mut Expr> {
    order.iter_mut().map(|key| &mut key.expr)
}

/// Whether any of `exprs` needed it.
fn make_canonical<'a>(exprs: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> bool {
    let mut changed = false;
    for expr in exprs.into_iter().filter(|expr| may_be_odd(expr, schema)) {
        let canonical = ScalarUDF::from(Canonical(Signature::any(1, Volatility::Immutable)));
        *expr = canonical.call(vec![std::mem::take(expr)]);
        changed = true;
    }
    changed
}

fn may_be_odd(expr: &Expr, schema: &DFSchema) -> bool {
    let is_exact = |ty: DataType| ty.is_integer() || ty.is_decimal();
    match expr {
        Expr::Literal(ScalarValue::Float64(number), _) => {
            number.is_some_and(|x| x.to_bits() != (x + 0.0).to_bits() || x.is_nan())
        }
        Expr::Cast(cast) if cast.expr.get_type(schema).is_ok_and(is_exact) => false,
        Expr::ScalarFunction(call) if call.func.inner().is::<Canonical>() => false,
        _ => expr.get_type(schema).is_ok_and(|ty| ty == INTERVAL || has_float_leaf(&ty)),
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Canonical(Signature);

impl ScalarUDFImpl for Canonical {
    fn name(&self) -> &str {
        "canonical"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, operands: &[DataType]) -> Result<DataType> {
        Ok(operands[0].clone())
    }

    /// A group's key must be as nullable as the plan says.
    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::clone(&call.arg_fields[0]))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(canonical(call.args[0].to_array(call.number_rows)?)?.into())
    }
}

/// Gives equal values the same bits. The optimiser also passes nulls that have no type.
pub fn canonical(values: ArrayRef) -> Result<ArrayRef> {
    // Adding zero turns minus zero into zero.
    Ok(match values.data_type() {
        DataType::Float32 => Arc::new(
            (values.as_primitive::<Float32Type>())
                .unary::<_, Float32Type>(|x| if x.is_nan() { f32::NAN } else { x + 0.0 }),
        ),
        DataType::Float64 => Arc::new(
            (values.as_primitive::<Float64Type>())
                .unary::<_, Float64Type>(|x| if x.is_nan() { f64::NAN } else { x + 0.0 }),
        ),
        &INTERVAL => Arc::new(
            (values.as_primitive::<IntervalMonthDayNanoType>())
                .try_unary::<_, IntervalMonthDayNanoType, _>(days_and_rest)?,
        ),
        ty if has_float_leaf(ty) => {
            let data = values.to_data();
            let part = |part: &ArrayData| Ok(canonical(make_array(part.clone()))?.to_data());
            let parts = data.child_data().iter().map(part).collect::<Result<_>>()?;
            make_array(data.into_builder().child_data(parts).build()?)
        }
        _ => values,
    })
}

/// Whole days, and less than a day of the same sign.
fn days_and_rest(span: IntervalMonthDayNano) -> Result<IntervalMonthDayNano, ArrowError> {
    let day = i128::from(NANOSECONDS_IN_DAY);
    let days = i128::from(span.months) * DAYS_IN_MONTH + i128::from(span.days);
    let nanos = days * day + i128::from(span.nanoseconds);
    let days = i32::try_from(nanos / day)
        .map_err(|_| ArrowError::ComputeError("an interval is too long to compare".into()))?;
    Ok(IntervalMonthDayNano::new(0, days, (nanos % day) as i64))
}
