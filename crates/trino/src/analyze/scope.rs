//! What the names in an expression may mean.

use datafusion::sql::sqlparser::ast::NamedWindowDefinition;
use itertools::Itertools;
use rebundle_model::Problem;

use crate::emit::quoted;
use crate::expr::{Expr, Layout};
use crate::types::Type;
use crate::{Result, invalid};

/// A column of a lowered query.
#[derive(Clone)]
pub struct Output {
    /// What Trino knows it by.
    pub name: Option<String>,
    /// What the default dialect does. No other column of the query has it.
    pub label: String,
    pub ty: Type,
    pub layout: Layout,
}

impl Output {
    /// As a query around it reads it, from the table with this `alias`.
    pub fn read(&self, alias: &str) -> Expr {
        Expr::sql(format!("{alias}.{}", quoted(&self.label)), self.ty.clone(), self.layout.clone())
    }
}

#[derive(Clone)]
pub struct Column {
    /// The parts of its table's name, whose end may stand before its own.
    pub table: Vec<String>,
    pub name: Option<String>,
    pub value: Expr,
}

#[derive(Clone, Copy, Default)]
pub struct Scope<'a> {
    pub columns: &'a [Column],
    pub outer: Option<&'a Scope<'a>>,
    /// Its columns are those that `ORDER BY` sees first, and that no aggregate sees.
    pub are_outputs: bool,
    /// Those of `GROUP BY`.
    pub keys: &'a [Expr],
    pub windows: &'a [NamedWindowDefinition],
    /// How many variables the lambdas around it have.
    pub variables: usize,
}

impl<'a> Scope<'a> {
    /// That of a query inside it.
    pub fn around(&'a self, columns: &'a [Column]) -> Self {
        Self { columns, outer: Some(self), ..Self::default() }
    }

    /// The same, with these columns before its own.
    pub fn with(&'a self, columns: &'a [Column]) -> Self {
        Self { columns, outer: Some(self), are_outputs: false, ..*self }
    }

    /// That of an aggregate's arguments.
    pub fn of_rows(&self) -> Self {
        let inputs = self.outer.filter(|_| self.are_outputs).unwrap_or(self);
        Self { keys: &[], ..*inputs }
    }

    /// The column that `path` starts with, and how many of its parts name it.
    pub fn find(&self, path: &[&str]) -> Result<(Expr, usize)> {
        let scopes = || std::iter::successors(Some(self), |it| it.outer);
        for (table, name) in (0..path.len()).rev().map(|at| (&path[..at], path[at])) {
            for scope in scopes() {
                let found = scope
                    .columns
                    .iter()
                    .filter(|it| it.name.as_deref() == Some(name) && it.is_of(table));
                let found = found.map(|it| &it.value).collect_vec();
                match found[..] {
                    [] => {}
                    [first, ..]
                        if found.len() == 1 || scope.are_outputs && found.iter().all_equal() =>
                    {
                        return Ok((first.clone(), table.len() + 1));
                    }
                    _ => return invalid(format!("the column `{}` is ambiguous", path.join("."))),
                }
            }
        }
        let known = scopes().flat_map(|it| it.columns).filter_map(|it| it.name.as_ref());
        let problem = Problem::invalid(format!("there is no column `{:.80}`", path.join(".")));
        Err(problem.suggest(path[path.len() - 1], known))
    }
}

impl Column {
    pub fn is_of(&self, table: &[&str]) -> bool {
        let start = self.table.len().checked_sub(table.len());
        start.is_some_and(|start| self.table[start..] == *table)
    }
}
