//! Writes `unnest(a, b) WITH ORDINALITY AS u(x, y, n)` in `FROM` as a lateral subquery, which
//! [`super::list_joins`] then plans:
//!
//! ```sql
//! LATERAL (SELECT unnest(a) AS x, unnest(b) AS y, unnest(generate_series(1, ...)) AS n) AS u
//! ```

use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{Expr, Ident, SelectItem, SetExpr, TableAlias, TableFactor};
use itertools::Itertools;
use rebundle_model::Problem;

use super::calls::unnamed;
use super::filled;
use crate::errors::refuse_if;
use crate::syntax::{is_subquery, parts, path, plain_query};
use crate::visit::{visit_expressions, visit_expressions_mut};

pub fn write_out(table: &mut TableFactor) -> ControlFlow<Problem> {
    let (lists, is_numbered, alias) = match &*table {
        TableFactor::UNNEST { array_exprs, with_ordinality, alias, with_offset: false, .. }
            // DataFusion plans constants itself, and can open a struct among them.
            if *with_ordinality
                || alias.as_ref().is_some_and(|it| it.columns.is_empty())
                || array_exprs.iter().any(has_name) =>
        {
            (array_exprs.iter().collect_vec(), *with_ordinality, alias)
        }
        TableFactor::Function { name, args, with_ordinality, alias, .. }
            if parts(name) == ["unnest"]
                && let Some(lists) = args.iter().map(unnamed).collect::<Option<Vec<_>>>() =>
        {
            (lists, *with_ordinality, alias)
        }
        _ => return Continue(()),
    };
    refuse_if(lists.is_empty(), "`unnest` of nothing", "give it a list")?;
    let names = names(alias.as_ref(), lists.len(), is_numbered)?;
    let lateral = lists.iter().copied().any(has_name);
    let numbers = if is_numbered { Some(numbers(&lists)?) } else { None };
    let items = lists.into_iter().chain(&numbers).zip(names).map(|(list, alias)| {
        SelectItem::ExprWithAlias { expr: filled("unnest($1)", &[list]), alias }
    });
    let mut subquery = plain_query();
    if let SetExpr::Select(select) = &mut *subquery.body {
        (select.projection, select.from) = (items.collect(), Vec::new());
    }
    let alias = alias.clone().map(|it| TableAlias { columns: Vec::new(), ..it });
    *table = TableFactor::Derived { lateral, subquery, alias, sample: None };
    Continue(())
}

fn names(
    alias: Option<&TableAlias>,
    lists: usize,
    is_numbered: bool,
) -> ControlFlow<Problem, Vec<Ident>> {
    let given = alias.map_or(&[][..], |it| &it.columns);
    let width = lists + usize::from(is_numbered);
    refuse_if(
        given.len() > width,
        "more names after `unnest` than it has lists",
        "a list of structs gives one column, so write `u(x)` and `x.field`; \
         for a map, write `unnest(map_keys(m), map_values(m))`",
    )?;
    refuse_if(
        given.iter().any(|it| it.data_type.is_some()),
        "a type in a list of column names",
        "cast the value instead",
    )?;
    let name = |at: usize| match (given.get(at), alias) {
        (Some(column), _) => column.name.clone(),
        (None, Some(alias)) if width == 1 => alias.name.clone(),
        _ if at == lists => Ident::new("ordinality"),
        _ if at == 0 => Ident::new("unnest"),
        _ => Ident::new(format!("unnest_{at}")),
    };
    Continue((0..width).map(name).collect())
}

/// From 1 to the length of the longest.
fn numbers(lists: &[&Expr]) -> ControlFlow<Problem, Expr> {
    let draws = |it: &Expr| match it {
        Expr::Function(call) => ["rand", "random", "uuid"].contains(&&*parts(&call.name).join(".")),
        _ => false,
    };
    // Each list is computed a second time, for its length.
    refuse_if(
        lists.iter().any(|list| has(list, |it| is_subquery(it) || draws(it))),
        "WITH ORDINALITY of a list with a subquery, `random()` or `uuid()` in it",
        "make the list a column of an inner SELECT, and unnest that column",
    )?;
    let lengths = (1..=lists.len()).map(|at| format!("array_length(${at})")).join(", ");
    Continue(filled(&format!("generate_series(1, CAST(greatest({lengths}) AS BIGINT))"), lists))
}

/// DataFusion plans `[a, b]` as if no query were around it, and so finds neither column.
pub fn call_for_brackets(table: &mut TableFactor) {
    let TableFactor::Derived { lateral: true, subquery, .. } = table else { return };
    if subquery.body.as_select().is_some_and(|it| it.from.is_empty()) {
        let _ = visit_expressions_mut(subquery, |expr| {
            if let Expr::Array(list) = expr
                && list.elem.iter().any(has_name)
            {
                let items = (1..=list.elem.len()).map(|at| format!("${at}")).join(", ");
                *expr = filled(&format!("make_array({items})"), &list.elem.iter().collect_vec());
            }
            ControlFlow::<()>::Continue(())
        });
    }
}

fn has_name(expr: &Expr) -> bool {
    has(expr, |it| !path(it).is_empty())
}

fn has(expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
    visit_expressions(expr, |it| if test(it) { Break(()) } else { Continue(()) }).is_break()
}
