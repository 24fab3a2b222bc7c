//! Keeps a sort key from being taken for an output that differs from it in a cast or in brackets.
//!
//! DataFusion knows an aggregate, a window or a group key by its text without those. So
//! `ORDER BY sum(x)` would sort by the output `sum(x)::TEXT`, and `ORDER BY t` by the group key
//! `t::DATE`. Such an output is disguised.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};

use datafusion::sql::sqlparser::ast::{
    CastKind, Expr, GroupByExpr, Ident, OrderBy, OrderByExpr, OrderByKind, Query, Select,
    SelectItem, Statement, Visitor, VisitorMut,
};
use itertools::Itertools;

use super::cast_names::{disguise, drop_qualifiers, outline, spans_rows};
use super::sort_inputs::{is_grouped, outputs, sole_select, spelling};
use super::unnest_names::is_subquery;
use crate::visit::{change, read, visit_expressions, visit_expressions_mut};

/// Gives whether there was one.
pub fn disguise_lookalikes(query: &mut Statement) -> bool {
    let mut sorts = Sorts { disguised: false };
    let Continue(()) = change(query, &mut sorts);
    sorts.disguised
}

struct Sorts {
    disguised: bool,
}

impl VisitorMut for Sorts {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let (Some(select), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
            (sole_select(&mut query.body), &query.order_by)
        else {
            return Continue(());
        };
        let names = outputs(select).into_iter().map(|(name, _)| Expr::Identifier(name.clone()));
        let names: Vec<_> = names.map(|name| spelling(&name)).collect();
        let shared = shared_names(select, keys);
        let form = |expr: &Expr| form(expr, &shared);
        let group_keys = match &select.group_by {
            GroupByExpr::Expressions(keys, _) => keys.iter().flat_map(members).map(form).collect(),
            GroupByExpr::All(_) => Vec::new(),
        };
        let outputs =
            select.projection.iter_mut().filter_map(expression).map(|it| form(it)).collect();
        let mut parts = Parts { outputs, group_keys, outlines: BTreeSet::new() };
        for key in keys.iter().filter(|key| !names.contains(&spelling(&key.expr))) {
            parts.gather(&form(&key.expr));
        }
        let is_grouped = is_grouped(select);
        for item in &mut select.projection {
            let Some(expr) = expression(item) else { continue };
            let find_call = |it: &Expr| if spans_rows(it) { Break(()) } else { Continue(()) };
            if !parts.outlines.contains(&outline(&form(expr), false))
                || !is_grouped && visit_expressions(&*expr, find_call).is_continue()
            {
                continue;
            }
            let text = expr.to_string();
            disguise(expr, "lookalike".into());
            if let SelectItem::UnnamedExpr(expr) = item {
                let alias = Ident::with_quote('"', text);
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
            }
            self.disguised = true;
        }
        Continue(())
    }
}

fn expression(item: &mut SelectItem) -> Option<&mut Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

fn members(key: &Expr) -> Vec<&Expr> {
    match key {
        Expr::GroupingSets(sets) | Expr::Cube(sets) | Expr::Rollup(sets) => {
            sets.iter().flatten().collect()
        }
        _ => vec![key],
    }
}

/// Those that are written with more than one qualifier.
fn shared_names(select: &Select, keys: &Vec<OrderByExpr>) -> BTreeSet<String> {
    let mut paths = BTreeSet::new();
    let mut note = |expr: &Expr| {
        if let Expr::CompoundIdentifier(parts) = expr {
            paths.insert(parts.iter().rev().map(|it| it.value.to_lowercase()).collect_vec());
        }
        Continue::<Infallible>(())
    };
    let Continue(()) = visit_expressions(&select.projection, &mut note);
    let Continue(()) = visit_expressions(keys, &mut note);
    paths.into_iter().map(|mut path| path.swap_remove(0)).duplicates().collect()
}

/// Equal for two spellings of one expression.
fn form(expr: &Expr, shared: &BTreeSet<String>) -> Expr {
    let mut expr = expr.clone();
    let Continue(()) = visit_expressions_mut(&mut expr, |part| {
        match part {
            Expr::Cast { kind: kind @ CastKind::DoubleColon, .. } => *kind = CastKind::Cast,
            // As one name, its qualifier is also part of its outline.
            Expr::CompoundIdentifier(path)
                if path.last().is_some_and(|it| shared.contains(&it.value.to_lowercase())) =>
            {
                *part = Expr::Identifier(Ident::new(path.iter().map(|it| &it.value).join(".")))
            }
            _ => drop_qualifiers(part),
        }
        Continue::<Infallible>(())
    });
    spelling(&expr)
}

/// Gathers the parts of sort keys that DataFusion looks for by their text.
struct Parts {
    outputs: Vec<Expr>,
    group_keys: Vec<Expr>,
    outlines: BTreeSet<String>,
}

impl Parts {
    /// Gives whether it can be computed from the groups. If not, it must be a group key that is
    /// spelt in another way.
    fn gather(&mut self, part: &Expr) -> bool {
        if self.outputs.contains(part) || is_subquery(part) {
            return true;
        }
        let is_computed = self.group_keys.contains(part)
            || spans_rows(part)
            || !matches!(part, Expr::Identifier(_))
                && operands(part).iter().filter(|it| !self.gather(it)).count() == 0;
        if is_computed && !matches!(part, Expr::Cast { .. } | Expr::Value(_)) {
            self.outlines.insert(outline(part, false));
        }
        is_computed
    }
}

/// The expressions right below this one.
fn operands(expr: &Expr) -> Vec<Expr> {
    let mut operands = Operands::default();
    let Continue(()) = read(expr, &mut operands);
    operands.found
}

#[derive(Default)]
struct Operands {
    found: Vec<Expr>,
    depth: usize,
}

impl Visitor for Operands {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
        self.found.extend((self.depth == 1).then(|| expr.clone()));
        self.depth += 1;
        Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Infallible> {
        self.depth -= 1;
        Continue(())
    }
}
