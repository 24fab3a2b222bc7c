//! Makes the qualifiers of a name count.
//!
//! DataFusion lets a table without a namespace match any namespace. So `staging.prices.v` would be
//! read from a plain `prices`, and the field `l.tx.value` from a table called `tx`.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    AccessExpr, Expr, Ident, Query, Select, SetExpr, Statement, TableFactor, TableWithJoins,
    VisitorMut,
};
use rebundle_model::{Problem, TableName};

use crate::errors::refuse_if;
use crate::visit::change;

pub fn keep_apart(query: &mut Statement) -> Result<(), Problem> {
    change(query, &mut Scopes(Vec::new())).break_value().map_or(Ok(()), Err)
}

/// What a `FROM` calls one of its tables: a namespace, if it writes one, and a name.
type Name = (Option<String>, String);

/// For each `SELECT` around the visit, its tables. `None` hides the one before, from a subquery in
/// its `FROM`.
struct Scopes(Vec<Option<BTreeSet<Name>>>);

impl Scopes {
    fn visible(&self) -> impl Iterator<Item = &Name> {
        let is_shown = |at: &usize| self.0.get(at + 1).is_none_or(Option::is_some);
        (0..self.0.len()).filter(is_shown).flat_map(|at| self.0[at].iter().flatten())
    }

    /// Whether these would be taken for a namespace and a table, though they are none.
    fn is_mistaken(&self, first: &Ident, second: &Ident) -> bool {
        let (first, second) = (normal(first), normal(second));
        self.visible().any(|name| *name == (None, second.clone()))
            && (first != TableName::DEFAULT_NAMESPACE || self.visible().any(|it| it.1 == first))
    }
}

impl VisitorMut for Scopes {
    type Break = Problem;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Problem> {
        let mut names = BTreeSet::new();
        select.from.iter().for_each(|from| add_names(from, &mut names));
        self.0.push(Some(names));
        self.visible().try_for_each(|(namespace, table)| {
            refuse_if(
                namespace.is_some() && self.visible().any(|it| it.0.is_none() && it.1 == *table),
                format!("two tables called `{table}`, of which only one has a namespace"),
                "give each an alias of its own",
            )
        })
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Problem> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    /// Its `ORDER BY` is visited after its `SELECT`, and sees the same tables.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Problem> {
        if let (SetExpr::Select(select), Some(order)) = (&mut *query.body, &mut query.order_by) {
            self.pre_visit_select(select)?;
            change(order, self)?;
            self.0.pop();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Problem> {
        if let TableFactor::Derived { lateral: false, .. } = table {
            self.0.push(None);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Problem> {
        if let TableFactor::Derived { lateral: false, .. } = table {
            self.0.pop();
        }
        ControlFlow::Continue(())
    }

    /// Puts the first two names in brackets, after which the others can only be fields.
    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Problem> {
        let dot = |name: &Ident| AccessExpr::Dot(Expr::Identifier(name.clone()));
        let (first, second, access_chain) = match &*expr {
            Expr::CompoundIdentifier(names) if let [first, second, rest @ ..] = &names[..] => {
                (first, second, rest.iter().map(dot).collect())
            }
            Expr::CompoundFieldAccess { root, access_chain }
                if let Expr::Identifier(first) = &**root
                    && let [AccessExpr::Dot(Expr::Identifier(second)), rest @ ..] =
                        &access_chain[..] =>
            {
                (first, second, rest.to_vec())
            }
            _ => return ControlFlow::Continue(()),
        };
        if matches!(access_chain.first(), Some(AccessExpr::Dot(_)))
            && self.is_mistaken(first, second)
        {
            let column = Expr::CompoundIdentifier(vec![first.clone(), second.clone()]);
            let root = Box::new(Expr::Nested(Box::new(column)));
            *expr = Expr::CompoundFieldAccess { root, access_chain };
        }
        ControlFlow::Continue(())
    }
}

pub fn normal(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}

fn add_names(from: &TableWithJoins, names: &mut BTreeSet<Name>) {
    for table in from.joins.iter().map(|join| &join.relation).chain([&from.relation]) {
        add_name(table, names);
    }
}

pub fn add_name(table: &TableFactor, names: &mut BTreeSet<Name>) {
    match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::Function { alias: Some(alias), .. }
        | TableFactor::UNNEST { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => {
            names.insert((None, normal(&alias.name)));
        }
        TableFactor::Table { name, .. } => {
            let mut parts = name.0.iter().rev().filter_map(|part| part.as_ident()).map(normal);
            names.extend(parts.next().map(|table| (parts.next(), table)));
        }
        TableFactor::NestedJoin { table_with_joins, .. } => add_names(table_with_joins, names),
        _ => {}
    }
}
