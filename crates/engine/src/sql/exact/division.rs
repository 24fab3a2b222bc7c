//! Makes `/` on integers cut toward zero, whatever their types, or refuses it.
//!
//! No integer type holds both a `UInt64` and a signed number, so DataFusion works on the two as
//! decimals. `row_number() / 10` would have a fraction, and `block_number / 10 * 10` round nothing.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::error::{DataFusionError, Result};
use datafusion::functions::math::trunc;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, Operator, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use rebundle_model::Problem;

/// The functions of any kind that give an integer when they are given integers.
const KEEP_WHOLE: [&str; 15] = [
    "abs",
    "any_value",
    "coalesce",
    "first_value",
    "greatest",
    "lag",
    "last_value",
    "lead",
    "least",
    "max",
    "min",
    "nth_value",
    "nullif",
    "nvl",
    "sum",
];

#[derive(Debug)]
pub struct WholeQuotients;

impl ExprPlanner for WholeQuotients {
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let scope = Scope { schema, widened: Vec::new() };
        if raw.op == BinaryOperator::Divide
            && let quotient = raw.left.clone() / raw.right.clone()
            && scope.is_widened(&quotient)
            && let Ok(dividend) = raw.left.get_type(schema)
        {
            // A quotient is no longer than its dividend, and an integer has at most 20 digits.
            let ty = if dividend.is_decimal() { dividend } else { DataType::Decimal128(20, 0) };
            return Ok(PlannerResult::Planned(cast(trunc().call(vec![quotient]), ty)));
        }
        Ok(PlannerResult::Original(raw))
    }
}

/// [`WholeQuotients`] sees only a column's type. So this refuses to divide one that became a
/// decimal unasked, and gives the places of such columns in `plan`, which is not analysed yet.
pub fn widened_columns(plan: &LogicalPlan) -> Result<Vec<usize>> {
    let inputs = plan.inputs();
    let below = inputs.iter().map(|it| widened_columns(it)).collect::<Result<Vec<_>>>()?;
    let columns = inputs.iter().zip(&below).flat_map(|(input, places)| {
        places.iter().map(|at| Column::from(input.schema().qualified_field(*at)))
    });
    let scope = Scope { schema: &merge_schema(&inputs), widened: columns.collect() };
    plan.apply_expressions(|expr| expr.apply(|expr| scope.check(expr)))?;

    let made = match plan {
        LogicalPlan::Projection(projection) => projection.expr.iter().collect(),
        LogicalPlan::Distinct(Distinct::On(on)) => on.select_expr.iter().collect(),
        _ => Vec::new(),
    };
    let computed = plan.columnized_output_exprs()?;
    let is_widened = |at: usize, column: Column| match plan {
        LogicalPlan::Union(_) => inputs.iter().zip(&below).all(|(input, places)| {
            places.contains(&at) || input.schema().field(at).data_type().is_integer()
        }),
        LogicalPlan::SubqueryAlias(_) => below[0].contains(&at),
        _ if let Some(expr) = made.get(at) => scope.is_widened(expr),
        _ => {
            scope.widened.contains(&column)
                || computed.iter().any(|(expr, name)| *name == column && scope.is_widened(expr))
        }
    };
    let decimals = plan.schema().iter().enumerate().filter(|(_, it)| it.1.data_type().is_decimal());
    Ok(decimals.filter(|(at, it)| is_widened(*at, (*it).into())).map(|(at, _)| at).collect())
}

/// The columns that an expression may name.
struct Scope<'a> {
    schema: &'a DFSchema,
    widened: Vec<Column>,
}

impl Scope<'_> {
    fn check(&self, expr: &Expr) -> Result<TreeNodeRecursion> {
        match expr {
            // These say what is to become of a fraction.
            Expr::ScalarFunction(call)
                if matches!(call.name(), "trunc" | "floor" | "ceil")
                    && matches!(&call.args[..], [Expr::BinaryExpr(it)] if it.op == Operator::Divide) =>
            {
                return Ok(TreeNodeRecursion::Jump);
            }
            Expr::BinaryExpr(it) if it.op == Operator::Divide && self.is_widened(expr) => {
                let quotient = expr.human_display().to_string();
                let cause = format!(
                    "not supported: `{quotient:.80}`, since a subquery has made a decimal of an integer"
                );
                let hint = "write `x::BIGINT / y` to cut toward zero, or `x::DECIMAL(38, 0) / y`";
                return Err(DataFusionError::External(Box::new(
                    Problem::invalid(cause).hint(hint),
                )));
            }
            Expr::ScalarSubquery(inner) => _ = widened_columns(&inner.subquery)?,
            Expr::Exists(test) => _ = widened_columns(&test.subquery.subquery)?,
            Expr::InSubquery(test) => _ = widened_columns(&test.subquery.subquery)?,
            Expr::SetComparison(test) => _ = widened_columns(&test.subquery.subquery)?,
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    }

    /// Whether it is a decimal that comes of integers alone.
    fn is_widened(&self, expr: &Expr) -> bool {
        self.is_whole(expr) && expr.get_type(self.schema).is_ok_and(|ty| ty.is_decimal())
    }

    fn is_whole(&self, expr: &Expr) -> bool {
        let all = |exprs: &[Expr]| exprs.iter().all(|it| self.is_whole(it));
        match expr {
            Expr::Column(column) if self.widened.contains(column) => true,
            Expr::Alias(alias) => self.is_whole(&alias.expr),
            Expr::BinaryExpr(binary) if binary.op.is_numerical_operators() => {
                self.is_whole(&binary.left) && self.is_whole(&binary.right)
            }
            Expr::Negative(operand) => self.is_whole(operand),
            Expr::Case(case) => {
                let values = case.when_then_expr.iter().map(|(_, value)| value);
                values.chain(&case.else_expr).all(|value| self.is_whole(value))
            }
            Expr::ScalarFunction(call) if KEEP_WHOLE.contains(&call.name()) => all(&call.args),
            Expr::AggregateFunction(call) if KEEP_WHOLE.contains(&call.func.name()) => {
                all(&call.params.args)
            }
            Expr::WindowFunction(call) if KEEP_WHOLE.contains(&call.fun.name()) => {
                all(&call.params.args)
            }
            Expr::Cast(cast)
                if let Expr::ScalarFunction(call) = &*cast.expr
                    && call.name() == "trunc"
                    && matches!(cast.field.data_type(), DataType::Decimal128(_, 0)) =>
            {
                all(&call.args)
            }
            Expr::ScalarSubquery(inner)
                if widened_columns(&inner.subquery).is_ok_and(|it| it == [0]) =>
            {
                true
            }
            _ => expr.get_type(self.schema).is_ok_and(|ty| ty.is_integer() || ty.is_null()),
        }
    }
}
