//! Makes the bare name of a key of `USING` or `NATURAL` mean the left side's, where both are kept.
//!
//! DataFusion finds two inputs then. So it refuses the name, or after the SELECT list takes an output
//! of that name, which may be the right side's key.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, JoinConstraint, JoinOperator, OrderBy, OrderByKind, Select, SelectItem, TableFactor,
    TableWithJoins,
};

use super::inputs::Marker;
use super::qualifiers::{add_name, normal};
use super::sort_inputs::{hiding, name_tables, spelling};
use super::sort_names::column_name;
use super::using::{Mentions, merging};
use crate::visit::change;

/// The keys of one join that the query names both bare and on its right side.
pub struct Keys {
    names: BTreeSet<String>,
    /// Those of both sides, from left to right.
    tables: Vec<String>,
    /// Then an output of the right side's key has the same value, and may be the only one grouped.
    is_inner: bool,
}

impl Keys {
    /// If there are any, each subquery gets a name, by which its key is found.
    pub fn of(select: &mut Select, mentions: &Mentions) -> Vec<Self> {
        let find = |select: &Select| -> Vec<_> {
            let joins = select.from.iter().flat_map(|from| kept_twice(from, mentions).0);
            joins.filter(|it| !it.names.is_empty()).collect()
        };
        if !find(select).is_empty() {
            name_tables(select);
        }
        find(select)
    }

    /// Gives whether a name might have been taken for an output.
    pub fn mark(&self, select: &mut Select) -> ControlFlow<Infallible, bool> {
        let marker = &mut self.marker();
        if !self.is_inner {
            change(&mut select.group_by, marker)?;
            change(&mut select.having, marker)?;
            change(&mut select.qualify, marker)?;
            change(&mut select.named_window, marker)?;
        }
        let was_unclear = marker.marked > 0 && self.is_an_output(select);
        change(&mut select.from, marker)?;
        change(&mut select.selection, marker)?;
        change(&mut select.projection, marker)?;
        Continue(was_unclear)
    }

    /// The same for the expressions among its sort keys. A bare one does mean an output.
    pub fn mark_sort(&self, select: &Select, order: &mut OrderBy) -> ControlFlow<Infallible, bool> {
        let marker = &mut self.marker();
        for (name, _) in hiding(select) {
            marker.names.remove(&name);
        }
        if !self.is_inner
            && let OrderByKind::Expressions(keys) = &mut order.kind
        {
            let mut keys =
                keys.iter_mut().filter(|it| !matches!(spelling(&it.expr), Expr::Identifier(_)));
            keys.try_for_each(|key| change(key, marker))?;
        }
        Continue(marker.marked > 0 && self.is_an_output(select))
    }

    fn marker(&self) -> Marker {
        let names = self.names.iter().map(|name| (name.to_lowercase(), true));
        Marker::new(names.collect(), Some(&self.tables))
    }

    /// Whether an output that is not the bare key may have the name of one.
    fn is_an_output(&self, select: &Select) -> bool {
        let is_key = |name: String| self.names.iter().any(|it| it.to_lowercase() == name);
        select.projection.iter().any(|item| match item {
            SelectItem::UnnamedExpr(expr) => {
                matches!(spelling(expr), Expr::CompoundIdentifier(_))
                    && column_name(expr).is_some_and(is_key)
            }
            SelectItem::ExprWithAlias { alias, .. } => is_key(alias.value.to_lowercase()),
            _ => true,
        })
    }
}

/// Also gives the tables, from left to right.
fn kept_twice(from: &TableWithJoins, mentions: &Mentions) -> (Vec<Keys>, Vec<String>) {
    let (mut found, mut tables) = (Vec::new(), Vec::new());
    let joined = from.joins.iter().map(|join| (&join.relation, Some(join)));
    for (relation, join) in [(&from.relation, None)].into_iter().chain(joined) {
        let (mut nested, mut right) = match relation {
            TableFactor::NestedJoin { table_with_joins, .. } => {
                kept_twice(table_with_joins, mentions)
            }
            _ => Default::default(),
        };
        if !matches!(relation, TableFactor::NestedJoin { alias: None, .. }) {
            let mut own = BTreeSet::new();
            add_name(relation, &mut own);
            right = own.into_iter().map(|(_, table)| table).collect();
        }
        tables.extend(right.iter().cloned());
        if let Some((join, on)) = join.zip(join.and_then(merging)) {
            let is_kept = |name: &&String| {
                may_be_key(on, name) && right.iter().any(|table| mentions.has(table, name))
            };
            let names = mentions.bare.iter().filter(is_kept).cloned().collect();
            let is_inner = nested.iter().all(|it| it.is_inner)
                && matches!(join.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_));
            // This join merges the right side's own merged keys again.
            nested.iter_mut().for_each(|it| it.names = &it.names - &names);
            found.push(Keys { names, tables: tables.clone(), is_inner });
        }
        found.extend(nested);
    }
    (found, tables)
}

/// For `NATURAL`, it is one if both sides have it.
pub fn may_be_key(on: &JoinConstraint, column: &str) -> bool {
    let JoinConstraint::Using(names) = on else { return true };
    names.iter().filter_map(|it| it.0[0].as_ident()).any(|it| normal(it) == column)
}
