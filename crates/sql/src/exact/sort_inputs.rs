//! Makes a name inside an expression of `ORDER BY` mean the input, if there is one of that name.
//!
//! Only a bare name means an output first. DataFusion prefers the output at any depth, so
//! `SELECT amount / scale AS amount ... ORDER BY abs(amount)` would sort by the quotient. It cannot
//! keep both under one name, so unless the key is itself an output, it now asks for another name.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, ObjectNamePart, OrderBy, OrderByKind, Query, Select,
    SelectItem, SetExpr, Statement, TableAlias, TableFactor, Value, Visit, VisitMut, VisitorMut,
};
use itertools::Itertools;

use super::cast_names::{disguise, outline, spans_rows};
use super::inputs::Marker;
use super::shorthands::fold_case;
use super::sort_names::column_name;
use crate::visit::{change, visit_expressions, visit_expressions_mut};

const GO_ON: ControlFlow<Infallible> = ControlFlow::Continue(());

pub fn mark_inputs(query: &mut Statement) {
    let ControlFlow::Continue(()) = change(query, &mut SortInputs);
}

struct SortInputs;

impl VisitorMut for SortInputs {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let (Some(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
            (sole_select(&mut query.body), &mut query.order_by)
        else {
            return GO_ON;
        };
        let (outputs, hiding) = (outputs(select), hiding(select));
        let hidden = hiding.iter().map(|(name, _)| (name.clone(), is_usable(select, name)));
        let mut marker = Marker::new(hidden.collect(), None);
        let over_keys = hiding.iter().filter(|(name, _)| is_grouped(select) && marker.names[name]);
        let over_keys = over_keys.map(|(_, expr)| outline(expr, true)).collect_vec();
        for key in keys.iter_mut().map(|key| &mut key.expr) {
            let (written, marked) = (spelling(key), marker.marked);
            if matches!(written, Expr::Identifier(_)) {
                continue;
            }
            disguise_parts(key, &over_keys);
            change(key, &mut marker)?;
            // DataFusion does not see this for itself after `DISTINCT` or `GROUP BY ALL`.
            if marker.marked > marked
                && let Some((name, _)) = outputs.iter().find(|(_, it)| spelling(it) == written)
            {
                *key = Expr::Identifier((*name).clone());
            }
        }
        if marker.marked > 0 {
            name_tables(select);
            // Outside brackets, DataFusion would not see the inputs.
            *query.body = SetExpr::Select(Box::new(select.clone()));
        }
        GO_ON
    }
}

/// The `SELECT` that a body is, but for brackets.
pub fn sole_select(body: &mut SetExpr) -> Option<&mut Select> {
    match body {
        SetExpr::Select(select) => Some(select),
        SetExpr::Query(inner) => match &mut **inner {
            Query {
                with: None,
                order_by: None,
                limit_clause: None,
                fetch: None,
                body,
                pipe_operators,
                ..
            } if pipe_operators.is_empty() => sole_select(body),
            _ => None,
        },
        _ => None,
    }
}

/// An input is told from an output by its table's name.
pub fn name_tables(select: &mut Select) {
    let (mut pending, mut count) = (select.from.iter_mut().collect_vec(), 0);
    while let Some(from) = pending.pop() {
        for table in
            from.joins.iter_mut().map(|join| &mut join.relation).chain([&mut from.relation])
        {
            match table {
                TableFactor::Derived { alias: alias @ None, .. } => {
                    let name = Ident::new(format!("__unnamed_{count}"));
                    *alias =
                        Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
                    count += 1;
                }
                TableFactor::NestedJoin { table_with_joins, .. } => pending.push(table_with_joins),
                _ => {}
            }
        }
    }
}

/// Those that are given a name.
pub fn outputs(select: &Select) -> Vec<(&Ident, &Expr)> {
    let named = select.projection.iter().flat_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => vec![(alias, expr)],
        SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => {
            let replaced = options.opt_replace.iter().flat_map(|it| &it.items);
            replaced.map(|it| (&it.column_name, &it.expr)).unique_by(|it| &it.0.value).collect()
        }
        _ => Vec::new(),
    });
    named.collect()
}

/// The outputs that are not the input of their name, if there is one.
pub fn hiding(select: &Select) -> Vec<(String, &Expr)> {
    let tables = select
        .from
        .iter()
        .flat_map(|from| from.joins.iter().map(|join| &join.relation).chain([&from.relation]));
    let tables = tables.filter_map(|table| match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. } => Some(&alias.name),
        TableFactor::Table { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    });
    let tables = tables.map(|name| name.value.to_lowercase()).collect_vec();
    let is_input = |name: &String, expr: &Expr| match spelling(expr) {
        Expr::Identifier(column) => column.value.to_lowercase() == *name,
        // Otherwise it is a field.
        Expr::CompoundIdentifier(parts) => matches!(&parts[..], [.., table, column]
            if tables.contains(&table.value.to_lowercase()) && column.value.to_lowercase() == *name),
        _ => false,
    };
    let named = outputs(select).into_iter().map(|(name, expr)| (name.value.to_lowercase(), expr));
    named.filter(|(name, expr)| !is_input(name, expr)).collect()
}

pub fn is_grouped(select: &Select) -> bool {
    !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
}

/// Where rows are merged, an input that is only aggregated is gone, so the output must be meant.
fn is_usable(select: &Select, input: &str) -> bool {
    !is_grouped(select) && select.distinct != Some(Distinct::Distinct)
        || has_outside_calls(&select.projection, input)
        || has_outside_calls(&select.group_by, input)
}

/// In `-x AS x ... GROUP BY 1 ORDER BY -(-x)`, DataFusion would put the output's name for the inner
/// part, and then take the whole for the group key `-x`.
fn disguise_parts(key: &mut Expr, outputs: &[String]) {
    if outputs.is_empty() || outputs.contains(&outline(key, true)) {
        return;
    }
    let _ = visit_expressions_mut(key, |part| {
        if outputs.contains(&outline(part, true)) {
            disguise(part, "sorted".into());
        }
        GO_ON
    });
}

/// Whether `clause` has the column `name` outside every aggregate and window.
pub fn has_outside_calls(clause: &(impl Visit + VisitMut + Clone), name: &str) -> bool {
    let mut clause = clause.clone();
    let _ = visit_expressions_mut(&mut clause, |expr| {
        if spans_rows(expr) {
            *expr = Expr::value(Value::Null);
        }
        GO_ON
    });
    let find = |expr: &Expr| match column_name(expr) {
        Some(found) if found == name => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(&clause, find).is_break()
}

/// The same expression without brackets, and with names in one case.
pub fn spelling(expr: &Expr) -> Expr {
    let mut expr = expr.clone();
    let _ = visit_expressions_mut(&mut expr, |part| {
        match part {
            Expr::Nested(inner) => *part = (**inner).clone(),
            Expr::Identifier(name) => fold_case(name),
            Expr::Function(call) => {
                if let [ObjectNamePart::Identifier(name)] = &mut call.name.0[..] {
                    fold_case(name);
                }
            }
            _ => {}
        }
        GO_ON
    });
    expr
}
