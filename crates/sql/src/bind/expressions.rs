//! Binds the names and the subqueries in an expression.

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::error::{DataFusionError, Result};
use datafusion::sql::sqlparser::ast::{
    AccessExpr, Expr, Ident, Query, Value, VisitMut, VisitorMut,
};
use itertools::Itertools;
use rebundle_model::TableName;

use super::scope::{Relation, Scope, owner, owners, qualifier};
use super::{Binder, Dotted};
use crate::syntax::{normal, path, quoted};
use crate::visit::change;

impl Binder<'_> {
    pub(super) fn bind(&mut self, node: &mut impl VisitMut) -> Result<()> {
        self.bind_to_inputs(node, &[])
    }

    /// Each of the `shadowed` names gets its table, so that no output is taken for it.
    pub(super) fn bind_to_inputs(
        &mut self,
        node: &mut impl VisitMut,
        shadowed: &[String],
    ) -> Result<()> {
        top_down(node, &mut |part| match part {
            Part::Query(query) => self.query(query, None).map(|_| Next::Skip),
            Part::Expr(expr) if path(expr).is_empty() => Ok(Next::Enter),
            Part::Expr(name) => self.name(name, shadowed).map(|()| Next::Skip),
        })
    }

    /// One that means nothing is left for DataFusion to refuse, or to find among the outputs.
    fn name(&mut self, expr: &mut Expr, shadowed: &[String]) -> Result<()> {
        let written = path(expr).to_vec();
        let names = written.iter().map(normal).collect_vec();
        for (depth, scope) in self.scopes.iter().rev().enumerate() {
            // DataFusion reads a field of an outer row only from a column in brackets.
            let is_outer = depth > 0;
            if let Some((_, at)) = qualifier(scope, &names) {
                // DataFusion would read the field `l.tx.value` from a table called `tx`.
                if at == 2 && self.is_no_namespace(&names) {
                    *expr =
                        with_fields(Expr::CompoundIdentifier(written[..2].to_vec()), &written[2..]);
                } else if is_outer {
                    let (column, fields) = written.split_at(at + 1);
                    *expr = with_fields(Expr::CompoundIdentifier(column.to_vec()), fields);
                }
                self.aliased.extend(unnamed(scope, &names[at..=at]));
                return Ok(());
            }
            let column = &names[0];
            let is_table = |it: &Scope| qualifier(it, &names).is_some_and(|(_, at)| at == 1);
            if scope.iter().any(|it| it.has(column)) && self.scopes.iter().any(is_table) {
                let Dotted::Field(has_clash) = self.dotted else {
                    // DataFusion lets a table without a namespace match any.
                    let path = [&[quoted("__outer")], &written[..2]].concat();
                    *expr = with_fields(Expr::CompoundIdentifier(path), &written[2..]);
                    return Ok(());
                };
                has_clash.set(true);
            }
            let namesakes = self.scopes.iter().flatten().filter(|it| it.has(column)).count();
            let own = scope.iter().filter(|it| it.has(column)).count();
            // For a lateral `unnest`, DataFusion puts the tables of all outer queries in one list.
            let is_mixed_up = |table: &Relation| {
                depth == 1 && self.nearest().is_empty() && !table.name.is_empty()
            };
            match owners(scope, column)[..] {
                [] => {}
                [table] if own > 1 || shadowed.contains(column) || is_mixed_up(table) => {
                    *expr = with_fields(
                        self.qualified(&table.clone(), written[0].clone()),
                        &written[1..],
                    );
                    return Ok(());
                }
                [_, _, ..] if namesakes > own => return owner(scope, column).map(drop),
                [_] if is_outer => {
                    *expr = with_fields(Expr::Identifier(written[0].clone()), &written[1..]);
                    return Ok(());
                }
                _ => return Ok(()),
            }
            // The tables inside a subquery without an alias would show through it.
            if self.scopes.iter().any(|it| qualifier(it, &names).is_some()) {
                self.aliased.extend(unnamed(scope, &names[1..]));
            }
        }
        Ok(())
    }

    fn is_no_namespace(&self, names: &[String]) -> bool {
        let tables = || self.scopes.iter().flatten().map(|it| &it.name);
        tables().any(|it| *it == names[1..2])
            && (names[0] != TableName::DEFAULT_NAMESPACE
                || tables().any(|it| it.last() == names.first()))
    }

    /// The table and the column of the nearest `FROM` that `expr` is.
    pub(super) fn input(&self, expr: &Expr) -> Option<(&Relation, String)> {
        let (scope, mut names) = (self.nearest(), path(expr).iter().map(normal).collect_vec());
        let table = match qualifier(scope, &names) {
            Some((table, at)) if at + 1 == names.len() => table,
            _ => owner(scope, names.iter().exactly_one().ok()?).ok()?,
        };
        Some((table, names.pop()?))
    }
}

fn unnamed(scope: &[Relation], columns: &[String]) -> impl Iterator<Item = usize> {
    let tables = scope
        .iter()
        .filter(|table| table.name.is_empty() && columns.iter().any(|it| table.has(it)));
    tables.map(|it| it.id)
}

pub fn with_fields(column: Expr, fields: &[Ident]) -> Expr {
    let dot = |field| AccessExpr::Dot(Expr::value(Value::SingleQuotedString(normal(field))));
    if fields.is_empty() {
        return column;
    }
    let root = Box::new(Expr::Nested(Box::new(column)));
    Expr::CompoundFieldAccess { root, access_chain: fields.iter().map(dot).collect() }
}

pub enum Part<'a> {
    Expr(&'a mut Expr),
    Query(&'a mut Query),
}

pub enum Next {
    Enter,
    Skip,
}

type Show<'a> = dyn FnMut(Part) -> Result<Next> + 'a;

/// Shows each part before its own parts. Of `t.x[i].f`, those are `t.x` and `i`.
pub fn top_down(node: &mut impl VisitMut, show: &mut Show) -> Result<()> {
    change(node, &mut TopDown { show, skipped: 0 }).break_value().map_or(Ok(()), Err)
}

/// Whether some part, outside every subquery and all that is `closed`, passes `test`.
pub fn has_part(
    node: &(impl VisitMut + Clone),
    closed: fn(&Expr) -> bool,
    test: impl Fn(&Expr) -> bool,
) -> bool {
    let mut found = false;
    let walk = top_down(&mut node.clone(), &mut |part| match part {
        Part::Expr(expr) if !found && !closed(expr) => {
            found = test(expr);
            Ok(Next::Enter)
        }
        _ => Ok(Next::Skip),
    });
    walk.is_ok() && found
}

struct TopDown<'a, 'b> {
    show: &'a mut Show<'b>,
    /// How deep the walk is inside a part that is skipped.
    skipped: usize,
}

impl TopDown<'_, '_> {
    fn enter(&mut self, part: Part) -> ControlFlow<DataFusionError> {
        match if self.skipped > 0 { Ok(Next::Skip) } else { self.next(part) } {
            Ok(Next::Enter) => {}
            Ok(Next::Skip) => self.skipped += 1,
            Err(error) => return Break(error),
        }
        Continue(())
    }

    fn leave(&mut self) -> ControlFlow<DataFusionError> {
        self.skipped = self.skipped.saturating_sub(1);
        Continue(())
    }

    fn next(&mut self, part: Part) -> Result<Next> {
        let Part::Expr(expr) = part else { return (self.show)(part) };
        let next = (self.show)(Part::Expr(expr))?;
        let (Next::Enter, Expr::CompoundFieldAccess { root, access_chain }) = (&next, expr) else {
            return Ok(next);
        };
        let dots = access_chain.iter().map_while(|access| match access {
            AccessExpr::Dot(Expr::Identifier(name)) if !path(root).is_empty() => Some(name.clone()),
            _ => None,
        });
        let dots = dots.collect_vec();
        let written = match dots[..] {
            [] => (**root).clone(),
            _ => Expr::CompoundIdentifier([path(root), &dots].concat()),
        };
        let mut bound = written.clone();
        top_down(&mut bound, self.show)?;
        if bound != written {
            **root = if path(&written).is_empty() { bound } else { Expr::Nested(Box::new(bound)) };
            access_chain.drain(..dots.len());
        }
        for access in access_chain {
            if let AccessExpr::Subscript(index) = access {
                top_down(index, self.show)?;
            }
        }
        Ok(Next::Skip)
    }
}

impl VisitorMut for TopDown<'_, '_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<DataFusionError> {
        self.enter(Part::Query(query))
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<DataFusionError> {
        self.leave()
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<DataFusionError> {
        self.enter(Part::Expr(expr))
    }

    fn post_visit_expr(&mut self, _: &mut Expr) -> ControlFlow<DataFusionError> {
        self.leave()
    }
}
