//! Makes the bare name of a key of `USING` or `NATURAL` mean the left side's, where both are kept.
//!
//! DataFusion finds two inputs then. So it refuses the name, or after the SELECT list takes an output
//! of that name, which may be the right side's key.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Continue};

use datafusion::sql::sqlparser::ast::{
    Expr, JoinConstraint, JoinOperator, Select, TableFactor, TableWithJoins, VisitMut,
    visit_expressions,
};

use super::inputs::Marker;
use super::qualifiers::{add_name, normal};
use super::using::{Mentions, merging};

/// The keys of one join that the query also names on its right side.
struct Keys {
    names: BTreeSet<String>,
    /// Those of both sides.
    tables: Vec<String>,
    is_inner: bool,
}

/// Gives how many of the names might have been taken for an output.
pub fn mark(select: &mut Select, mentions: &Mentions) -> ControlFlow<Infallible, usize> {
    let mut bare = BTreeSet::new();
    visit_expressions(&*select, |expr| {
        if let Expr::Identifier(name) = expr {
            bare.insert(normal(name));
        }
        Continue(())
    })?;
    let mut marked = 0;
    let joins: Vec<_> = select.from.iter().flat_map(|it| kept_twice(it, &bare, mentions)).collect();
    for Keys { names, tables, is_inner } in joins {
        let names = names.iter().map(|name| (name.to_lowercase(), true)).collect();
        let marker = &mut Marker::new(names, Some(&tables));
        // After an inner join the output has the same value, and may be the only key that is grouped.
        if !is_inner {
            select.group_by.visit(marker)?;
            select.having.visit(marker)?;
            select.qualify.visit(marker)?;
            select.named_window.visit(marker)?;
            marked += marker.marked;
        }
        select.from.visit(marker)?;
        select.selection.visit(marker)?;
        select.projection.visit(marker)?;
    }
    Continue(marked)
}

fn kept_twice(from: &TableWithJoins, bare: &BTreeSet<String>, mentions: &Mentions) -> Vec<Keys> {
    let (mut found, mut tables) = (Vec::new(), Vec::new());
    let joined = from.joins.iter().map(|join| (&join.relation, Some(join)));
    for (relation, join) in [(&from.relation, None)].into_iter().chain(joined) {
        if let TableFactor::NestedJoin { table_with_joins, .. } = relation {
            found.extend(kept_twice(table_with_joins, bare, mentions));
        }
        let mut right = BTreeSet::new();
        add_name(relation, &mut right);
        tables.extend(right.iter().map(|(_, table)| table.clone()));
        let Some((join, on)) = join.zip(join.and_then(merging)) else { continue };
        let is_kept = |name: &&String| {
            may_be_key(on, name) && right.iter().any(|(_, table)| mentions.has(table, name))
        };
        found.push(Keys {
            names: bare.iter().filter(is_kept).cloned().collect(),
            tables: tables.clone(),
            is_inner: matches!(join.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_)),
        });
    }
    found
}

/// For `NATURAL`, it is one if both sides have it.
pub fn may_be_key(on: &JoinConstraint, column: &str) -> bool {
    let JoinConstraint::Using(names) = on else { return true };
    names.iter().filter_map(|it| it.0[0].as_ident()).any(|it| normal(it) == column)
}
