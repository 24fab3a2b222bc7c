//! The tables that a name can mean.

use std::collections::BTreeMap;

use datafusion::common::{Column, SchemaError, schema_err};
use datafusion::error::Result;
use datafusion::sql::sqlparser::ast::{Expr, Ident, TableAlias};
use itertools::Itertools;

use super::Binder;
use crate::syntax::{normal, quoted};

/// None for a column that is called by its expression's text.
pub type Names = Vec<Option<String>>;

/// The tables of one `FROM`, from left to right.
pub type Scope = Vec<Relation>;

#[derive(Clone)]
pub struct Relation {
    pub id: usize,
    /// With its namespace, if that is written. Empty for a subquery without an alias.
    pub name: Vec<String>,
    pub columns: Names,
    /// Its keys of `USING`, which neither `*` nor a bare name finds. After an inner join, each has
    /// the ID of the table whose key it equals.
    pub merged: BTreeMap<String, Option<usize>>,
}

impl Relation {
    pub fn new(id: usize, name: Vec<String>, columns: Names) -> Self {
        Self { id, name, columns, merged: BTreeMap::new() }
    }

    pub fn has(&self, column: &str) -> bool {
        self.columns.iter().flatten().any(|it| it == column)
    }

    /// Those that a bare name finds.
    pub fn shown(&self) -> impl Iterator<Item = &String> {
        self.columns.iter().flatten().filter(|it| !self.merged.contains_key(*it))
    }

    pub fn is_called(&self, path: &[String]) -> bool {
        if self.name.is_empty() {
            return path == [made_up_name(self.id).value];
        }
        self.name.iter().rev().zip(path.iter().rev()).all(|(a, b)| a == b)
    }
}

/// One for each column that the bare name finds.
pub fn owners<'a>(scope: &'a [Relation], column: &str) -> Vec<&'a Relation> {
    scope
        .iter()
        .flat_map(|table| table.shown().filter(|it| *it == column).map(move |_| table))
        .collect()
}

pub fn owner<'a>(scope: &'a [Relation], column: &str) -> Result<&'a Relation> {
    let field = Box::new(Column::from_name(column));
    match owners(scope, column)[..] {
        [table] => Ok(table),
        [] => {
            let valid_fields =
                scope.iter().flat_map(Relation::shown).map(Column::from_name).collect();
            schema_err!(SchemaError::FieldNotFound { field, valid_fields })
        }
        _ => schema_err!(SchemaError::AmbiguousReference { field }),
    }
}

/// The table that `path` starts with, and the place of its column. Fields may follow that.
pub fn qualifier<'a>(scope: &'a [Relation], path: &[String]) -> Option<(&'a Relation, usize)> {
    (1..path.len()).rev().find_map(|at| {
        Some((scope.iter().find(|it| it.is_called(&path[..at]) && it.has(&path[at]))?, at))
    })
}

/// Under an alias, only the first of two namesakes keeps its name.
pub fn renamed(columns: Names, alias: &TableAlias) -> Names {
    if !alias.columns.is_empty() {
        return alias.columns.iter().map(|it| Some(normal(&it.name))).collect();
    }
    let width = columns.len();
    columns.into_iter().flatten().unique().map(Some).pad_using(width, |_| None).collect()
}

pub fn made_up_name(id: usize) -> Ident {
    quoted(format!("__unnamed_{id}"))
}

impl Binder<'_> {
    pub(super) fn nearest(&self) -> &Scope {
        self.scopes.last().expect("a SELECT is being bound")
    }

    pub(super) fn name_of(&mut self, table: &Relation) -> Vec<Ident> {
        if table.name.is_empty() {
            self.aliased.insert(table.id);
            return vec![made_up_name(table.id)];
        }
        table.name.iter().map(quoted).collect()
    }

    pub(super) fn qualified(&mut self, table: &Relation, column: Ident) -> Expr {
        Expr::CompoundIdentifier(self.name_of(table).into_iter().chain([column]).collect())
    }
}
