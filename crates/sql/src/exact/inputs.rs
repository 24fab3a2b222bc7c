//! Marks a bare name so that it means the first input of that name, whatever else has the name.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use datafusion::common::{Column, DFSchema};
use datafusion::error::Result;
use datafusion::logical_expr::Expr as Planned;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::{AccessExpr, BinaryOperator, Expr, Query, Value, VisitorMut};

use super::cast_names::spans_rows;

/// An operator that no SQL text can spell. It shows its right operand to [`Inputs`]. Its left one is
/// null, or has the names of the tables to look in, one to a line.
const INPUT: &str = "input";

/// Marks `names`, except in a subquery, which has names of its own.
pub struct Marker {
    /// With whether each is marked outside an aggregate or a window too.
    pub names: BTreeMap<String, bool>,
    pub marked: usize,
    tables: Value,
    queries: usize,
    calls: usize,
}

impl Marker {
    pub fn new(names: BTreeMap<String, bool>, tables: Option<&[String]>) -> Self {
        let tables = tables.map_or(Value::Null, |it| Value::SingleQuotedString(it.join("\n")));
        Self { names, marked: 0, tables, queries: 0, calls: 0 }
    }

    fn unmark(&mut self, expr: &mut Expr) {
        if let Expr::BinaryOp { op, right, .. } = expr
            && is_marker(op)
        {
            *expr = (**right).clone();
            self.marked -= 1;
        }
    }
}

fn is_marker(op: &BinaryOperator) -> bool {
    matches!(op, BinaryOperator::Custom(name) if name == INPUT)
}

impl VisitorMut for Marker {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.queries += 1;
        Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.queries -= 1;
        Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.calls += usize::from(spans_rows(expr));
        Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.calls -= usize::from(spans_rows(expr));
        match expr {
            Expr::Identifier(name)
                if let Some(&is_usable) = self.names.get(&name.value.to_lowercase())
                    && self.queries == 0
                    && (is_usable || self.calls > 0) =>
            {
                let left = Box::new(Expr::value(self.tables.clone()));
                let op = BinaryOperator::Custom(INPUT.into());
                *expr = Expr::BinaryOp { left, op, right: Box::new(expr.clone()) };
                self.marked += 1;
            }
            // No part of `t.x[1]` is a bare name.
            Expr::CompoundFieldAccess { root, access_chain } => {
                if let Some(AccessExpr::Dot(_)) = access_chain.first() {
                    self.unmark(root);
                }
                for access in access_chain {
                    if let AccessExpr::Dot(field) = access {
                        self.unmark(field);
                    }
                }
            }
            _ => {}
        }
        Continue(())
    }
}

#[derive(Debug)]
pub struct Inputs;

impl ExprPlanner for Inputs {
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        if !is_marker(&raw.op) {
            return Ok(PlannerResult::Original(raw));
        }
        let (Planned::Column(named) | Planned::OuterReferenceColumn(_, named)) = &raw.right else {
            return Ok(PlannerResult::Planned(raw.right));
        };
        let tables = raw.left.as_literal().and_then(|it| it.try_as_str()).flatten();
        let place = |column: &Column| {
            // An output that was given a name has no table.
            let table = column.relation.as_ref().filter(|_| column.name == named.name)?.table();
            tables.map_or(Some(0), |it| it.lines().position(|it| it == table))
        };
        let inputs = schema.iter().map(Column::from).filter(|it| place(it).is_some());
        let input = inputs.min_by_key(place);
        Ok(PlannerResult::Planned(input.map_or(raw.right, Planned::Column)))
    }
}
