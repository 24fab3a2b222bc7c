//! Refuses a bare name of both a table and an output, where it could mean either.
//!
//! In DuckDB and PostgreSQL a table's name is its whole row, and comes before an output. DataFusion
//! knows no such value, so `PARTITION BY t` would quietly make other partitions.

use datafusion::error::Result;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, OrderByExpr, Select, VisitMut,
};

use super::Binder;
use super::expressions::{Next, Part, top_down};
use super::select::{Output, called, is_aggregate};
use crate::errors::refuse;
use crate::syntax::{normal, path, unbracketed};

impl Binder<'_> {
    pub(super) fn check_row_names(
        &self,
        select: &mut Select,
        sort: &mut [OrderByExpr],
        outputs: &[Output],
    ) -> Result<()> {
        self.check_clause(&mut select.qualify, outputs)?;
        self.check_clause(&mut select.named_window, outputs)?;
        // Outside its aggregates, `HAVING` means the output in DuckDB too.
        top_down(&mut select.having, &mut |part| match part {
            Part::Expr(call) if is_aggregate(call) => {
                self.check_clause(call, outputs).map(|()| Next::Skip)
            }
            Part::Expr(_) => Ok(Next::Enter),
            Part::Query(_) => Ok(Next::Skip),
        })?;
        let on = match &mut select.distinct {
            Some(Distinct::On(keys)) => &mut keys[..],
            _ => &mut [],
        };
        // So does a key that is just a name.
        (sort.iter_mut().map(|key| &mut key.expr).chain(on))
            .filter(|key| !is_name(key))
            .try_for_each(|key| self.check_clause(key, outputs))
    }

    fn check_clause(&self, clause: &mut impl VisitMut, outputs: &[Output]) -> Result<()> {
        top_down(clause, &mut |part| {
            let Part::Expr(expr) = part else { return Ok(Next::Skip) };
            // A row is no operand of arithmetic, nor of a comparison with a plain value.
            let operands = match expr {
                Expr::UnaryOp { expr, .. } => vec![&mut **expr],
                Expr::BinaryOp { left, op, right } if *op != BinaryOperator::StringConcat => {
                    vec![&mut **left, &mut **right]
                }
                Expr::Between { expr, low, high, .. } => vec![&mut **expr, &mut **low, &mut **high],
                Expr::InList { expr, list, .. } => list.iter_mut().chain([&mut **expr]).collect(),
                Expr::Identifier(name) => return self.check_name(&normal(name), outputs),
                _ => return Ok(Next::Enter),
            };
            let mut others = operands.into_iter().filter(|it| !is_name(it));
            others.try_for_each(|it| self.check_clause(it, outputs)).map(|()| Next::Skip)
        })
    }

    fn check_name(&self, name: &str, outputs: &[Output]) -> Result<Next> {
        let tables = self.nearest();
        if called(outputs, name).is_some()
            && tables.iter().any(|it| it.name.last().is_some_and(|it| it == name))
            && !tables.iter().any(|it| it.has(name))
        {
            return refuse(
                format!("`{name}` here, which may mean that table's whole row or that output"),
                "give the table or the output another alias",
            );
        }
        Ok(Next::Skip)
    }
}

fn is_name(expr: &Expr) -> bool {
    !path(unbracketed(expr)).is_empty()
}
