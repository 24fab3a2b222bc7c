//! Makes a name inside an expression of `ORDER BY` mean the input, if there is one of that name.
//!
//! Only a bare name means an output first. DataFusion prefers the output at any depth, so
//! `SELECT amount / scale AS amount ... ORDER BY abs(amount)` would sort by the quotient. It cannot
//! keep both under one name, so unless the key is itself an output, it now asks for another name.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::common::DFSchema;
use datafusion::error::Result;
use datafusion::logical_expr::Expr as Planned;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByKind, Query, Select,
    SelectItem, SetExpr, Statement, TableAlias, TableFactor, Value, VisitMut, VisitorMut,
    visit_expressions, visit_expressions_mut,
};

use super::sort_names::{column_name, has_cast};

/// An operator that no SQL text can spell. It shows its right operand to [`SortInputs`].
const INPUT: &str = "input";

pub fn mark_inputs(query: &mut Statement) {
    let ControlFlow::Continue(()) = query.visit(&mut SortInputs);
}

#[derive(Debug)]
pub struct SortInputs;

impl VisitorMut for SortInputs {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let (SetExpr::Select(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
            (&mut *query.body, &mut query.order_by)
        else {
            return ControlFlow::Continue(());
        };
        let (shadowing, mut is_marked) = (shadowing(select), false);
        for key in keys.iter_mut().filter(|key| is_computed(&key.expr)) {
            visit_expressions_mut(&mut key.expr, |expr| {
                if matches!(expr, Expr::Identifier(name) if shadowing.contains(&name.value.to_lowercase()))
                {
                    let (left, op) =
                        (Expr::value(Value::Null), BinaryOperator::Custom(INPUT.into()));
                    *expr =
                        Expr::BinaryOp { left: Box::new(left), op, right: Box::new(expr.clone()) };
                    is_marked = true;
                }
                ControlFlow::<Infallible>::Continue(())
            })?;
        }
        // An input is told from an output by its table's name.
        let tables = select.from.iter_mut().filter(|_| is_marked).flat_map(|from| {
            from.joins.iter_mut().map(|join| &mut join.relation).chain([&mut from.relation])
        });
        for (at, table) in tables.enumerate() {
            if let TableFactor::Derived { alias: alias @ None, .. } = table {
                let name = Ident::new(format!("__sorted_{at}"));
                *alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
            }
        }
        ControlFlow::Continue(())
    }
}

/// The names of outputs that may hide an input which the sort could use.
fn shadowing(select: &Select) -> BTreeSet<String> {
    let is_usable = |name: &String| match &select.group_by {
        _ if select.distinct == Some(Distinct::Distinct) => false,
        GroupByExpr::Expressions(keys, _) => {
            keys.is_empty() || keys.iter().any(|key| column_name(key).as_ref() == Some(name))
        }
        GroupByExpr::All(_) => false,
    };
    let alias = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some(alias.value.to_lowercase())
            .filter(|it| has_cast(expr) || column_name(expr).as_ref() != Some(it)),
        _ => None,
    };
    select.projection.iter().filter_map(alias).filter(is_usable).collect()
}

/// A subquery has names of its own.
fn is_computed(key: &Expr) -> bool {
    let has_subquery = |expr: &Expr| match expr {
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    match key {
        Expr::Nested(inner) => is_computed(inner),
        Expr::Identifier(_) => false,
        _ => visit_expressions(key, has_subquery).is_continue(),
    }
}

impl ExprPlanner for SortInputs {
    /// `schema` has the outputs, and then the inputs.
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        if !matches!(&raw.op, BinaryOperator::Custom(name) if name == INPUT) {
            return Ok(PlannerResult::Original(raw));
        }
        let name = raw.right.try_as_col().map(|column| &column.name);
        let input =
            schema.iter().find(|(table, field)| table.is_some() && Some(field.name()) == name);
        Ok(PlannerResult::Planned(input.map_or(raw.right, Planned::from)))
    }
}
