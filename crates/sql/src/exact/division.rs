//! Makes `/` on integers cut toward zero, whatever their types, or refuses it.
//!
//! No integer type holds both a `UInt64` and a signed number, so DataFusion works on the two as
//! decimals. `row_number() / 10` would have a fraction, and `block_number / 10 * 10` round nothing.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::functions::math::trunc;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, Operator, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::refuse;

/// How the names end of the functions that are asked for a decimal, or make no integer of one.
const NOT_WHOLE: [&str; 6] = ["_cast", "_to_decimal", "_to_type", "ceil", "floor", "trunc"];

#[derive(Debug)]
pub struct WholeQuotients;

impl ExprPlanner for WholeQuotients {
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let scope = Scope { schema, widened: Vec::new(), outer: &[] };
        if raw.op == BinaryOperator::Divide
            && scope.is_whole_quotient(&raw.left, &raw.right)
            && let Ok(dividend) = raw.left.get_type(schema)
        {
            // A quotient is no longer than its dividend, and an integer has at most 20 digits.
            let ty = if dividend.is_decimal() { dividend } else { DataType::Decimal128(20, 0) };
            let quotient = raw.left / raw.right;
            return Ok(PlannerResult::Planned(cast(trunc().call(vec![quotient]), ty)));
        }
        Ok(PlannerResult::Original(raw))
    }
}

/// [`WholeQuotients`] sees only a column's type. So this refuses to divide one that became a
/// decimal unasked, and gives the places of such columns in `plan`, which is not analysed yet.
/// `outer` has those of the queries around it.
pub fn widened_columns(plan: &LogicalPlan, outer: &[Column]) -> Result<Vec<usize>> {
    let inputs = plan.inputs();
    let mut scope = Scope { schema: &merge_schema(&inputs), widened: Vec::new(), outer };
    let mut below = Vec::new();
    for input in &inputs {
        // The right side of a lateral join sees the left.
        let places = scope.inside(input)?;
        scope.widened.extend(places.iter().map(|at| input.schema().qualified_field(*at).into()));
        below.push(places);
    }
    plan.apply_expressions(|expr| expr.apply(|expr| scope.check(expr)))?;

    let made = match plan {
        LogicalPlan::Projection(projection) => projection.expr.iter().collect(),
        LogicalPlan::Distinct(Distinct::On(on)) => on.select_expr.iter().collect(),
        _ => Vec::new(),
    };
    let computed = plan.columnized_output_exprs()?;
    let is_widened = |at: usize, column: Column| match plan {
        LogicalPlan::Union(_) => inputs.iter().zip(&below).all(|(input, places)| {
            places.contains(&at) || scale(input.schema().field(at).data_type()).is_none()
        }),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::RecursiveQuery(_) => below[0].contains(&at),
        LogicalPlan::Unnest(unnest) => below[0].contains(&unnest.dependency_indices[at]),
        _ if let Some(expr) = made.get(at) => scope.is_widened(expr),
        _ => {
            scope.widened.contains(&column)
                || computed.iter().any(|(expr, name)| *name == column && scope.is_widened(expr))
        }
    };
    let decimals =
        plan.schema().iter().enumerate().filter(|(_, it)| scale(it.1.data_type()) == Some(0));
    Ok(decimals.filter(|(at, it)| is_widened(*at, (*it).into())).map(|(at, _)| at).collect())
}

/// The columns that an expression may name.
struct Scope<'a> {
    schema: &'a DFSchema,
    widened: Vec<Column>,
    outer: &'a [Column],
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
            Expr::BinaryExpr(it)
                if it.op == Operator::Divide && self.is_whole_quotient(&it.left, &it.right) =>
            {
                let quotient = expr.human_display().to_string();
                let what =
                    format!("`{quotient:.80}`, since a subquery has made a decimal of an integer");
                let hint = "write `x::BIGINT / y` to cut toward zero, or `x::DECIMAL(38, 0) / y`";
                return refuse(what, hint);
            }
            Expr::ScalarSubquery(inner) => _ = self.inside(&inner.subquery)?,
            Expr::Exists(test) => _ = self.inside(&test.subquery.subquery)?,
            Expr::InSubquery(test) => _ = self.inside(&test.subquery.subquery)?,
            Expr::SetComparison(test) => _ = self.inside(&test.subquery.subquery)?,
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    }

    fn is_whole_quotient(&self, left: &Expr, right: &Expr) -> bool {
        (left.clone() / right.clone()).get_type(self.schema).is_ok_and(|ty| ty.is_decimal())
            && !self.is_meant(left)
            && !self.is_meant(right)
    }

    /// Whether it holds a decimal that comes of integers alone.
    fn is_widened(&self, expr: &Expr) -> bool {
        expr.get_type(self.schema).is_ok_and(|ty| scale(&ty).is_some()) && !self.is_meant(expr)
    }

    /// Whether it holds a decimal that a table, a cast or a fraction has brought in.
    fn is_meant(&self, expr: &Expr) -> bool {
        match expr.get_type(self.schema).ok().and_then(|ty| scale(&ty)) {
            None => return false,
            Some(0) => {}
            Some(_) => return true,
        }
        let any = |exprs: &[Expr]| exprs.iter().any(|it| self.is_meant(it));
        match expr {
            Expr::Column(column) => !self.widened.contains(column),
            Expr::OuterReferenceColumn(_, column) => !self.outer.contains(column),
            Expr::Alias(alias) => self.is_meant(&alias.expr),
            Expr::BinaryExpr(it) => self.is_meant(&it.left) || self.is_meant(&it.right),
            Expr::Negative(operand) => self.is_meant(operand),
            Expr::Case(case) => {
                let values = case.when_then_expr.iter().map(|(_, value)| value);
                values.chain(&case.else_expr).any(|value| self.is_meant(value))
            }
            Expr::ScalarFunction(call) => {
                NOT_WHOLE.iter().any(|end| call.name().ends_with(end)) || any(&call.args)
            }
            Expr::AggregateFunction(call) => any(&call.params.args),
            Expr::WindowFunction(call) => any(&call.params.args),
            // As `WholeQuotients` writes one.
            Expr::Cast(cast)
                if let Expr::ScalarFunction(call) = &*cast.expr
                    && let ("trunc", [Expr::BinaryExpr(it)]) = (call.name(), &call.args[..]) =>
            {
                !self.is_whole_quotient(&it.left, &it.right)
            }
            Expr::ScalarSubquery(inner) => !self.inside(&inner.subquery).is_ok_and(|it| it == [0]),
            _ => true,
        }
    }

    fn inside(&self, subquery: &LogicalPlan) -> Result<Vec<usize>> {
        widened_columns(subquery, &[self.outer, &self.widened].concat())
    }
}

/// The least scale of the decimals in `ty`, if it has any.
fn scale(ty: &DataType) -> Option<i8> {
    match ty {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => Some(*scale),
        DataType::List(item) | DataType::Map(item, _) => scale(item.data_type()),
        DataType::Struct(fields) => fields.iter().filter_map(|it| scale(it.data_type())).min(),
        _ => None,
    }
}
