//! Tables, joins and `UNNEST`.

use datafusion::sql::sqlparser::ast::{
    self, JoinConstraint, JoinOperator, TableAlias, TableFactor, TableWithJoins,
};
use itertools::Itertools;
use rebundle_model::schema::Columns;

use super::query::rename;
use super::scope::{Column, Output, Scope};
use super::select::clause;
use super::{Analyzer, Rows, names};
use crate::emit::quoted;
use crate::expr::{Expr, Form, Layout};
use crate::functions::{as_condition, compare, spread, unify};
use crate::types::{BIGINT, Type};
use crate::{Result, Table, invalid, unsupported};

/// Its text, and its columns.
type Relation = (String, Vec<Column>);

impl Analyzer<'_> {
    pub fn from(&mut self, from: &[TableWithJoins], outer: &Scope) -> Result<Relation> {
        let (mut texts, mut columns) = (Vec::new(), Vec::new());
        for tables in from {
            let (text, more) = self.joins(tables, &columns, outer)?;
            texts.push(text);
            columns.extend(more);
        }
        Ok((clause(" FROM ", texts), columns))
    }

    /// `UNNEST` and `LATERAL` also see the columns `before` them.
    fn joins(
        &mut self,
        tables: &TableWithJoins,
        before: &[Column],
        outer: &Scope,
    ) -> Result<Relation> {
        let (mut text, mut columns) = self.table(&tables.relation, before, outer)?;
        for join in &tables.joins {
            use JoinOperator::*;
            let (word, constraint) = match &join.join_operator {
                Join(on) | Inner(on) => ("INNER", on),
                Left(on) | LeftOuter(on) => ("LEFT", on),
                Right(on) | RightOuter(on) => ("RIGHT", on),
                FullOuter(on) => ("FULL", on),
                CrossJoin(on @ JoinConstraint::None) => ("CROSS", on),
                _ => return unsupported(format!("`{join}`")),
            };
            let (table, mut right) =
                self.table(&join.relation, &[before, &columns].concat(), outer)?;
            text += &format!(" {word} JOIN {table}");
            match constraint {
                JoinConstraint::None if word == "CROSS" => columns.extend(right),
                JoinConstraint::On(condition) => {
                    columns.extend(right);
                    text += &format!(" ON {}", self.condition(condition, &outer.around(&columns))?);
                }
                JoinConstraint::Using(keys) => {
                    let keys =
                        keys.iter().map(|it| using(&names(it).join("."), &mut columns, &mut right));
                    let (merged, tests): (Vec<_>, Vec<_>) =
                        keys.process_results(|it| it.unzip())?;
                    let merged = merged.into_iter().map(|(name, [left, right]): (_, [Expr; 2])| {
                        let value = match word {
                            "FULL" => Form::Coalesce.of([left.clone(), right], left.ty),
                            "RIGHT" => right,
                            _ => left,
                        };
                        Column { table: Vec::new(), name: Some(name), value }
                    });
                    columns = merged.chain(columns).chain(right).collect();
                    text += &format!(" ON {}", self.emit.sql(&Form::And.of(tests, Type::Boolean))?);
                }
                _ => return unsupported(format!("`{}`", join.to_string().trim())),
            }
        }
        Ok((text, columns))
    }

    fn table(&mut self, table: &TableFactor, before: &[Column], outer: &Scope) -> Result<Relation> {
        match table {
            TableFactor::Table {
                name,
                alias,
                args: None,
                with_hints,
                version: None,
                with_ordinality: false,
                partitions,
                json_path: None,
                sample: None,
                index_hints,
            } if with_hints.len() + partitions.len() + index_hints.len() == 0 => {
                let path = names(name);
                let rows = match self.named.iter().rfind(|it| path == [it.0.as_str()]) {
                    Some((_, rows)) => rows.clone(),
                    None => stored((self.tables)(&path)?),
                };
                self.aliased(rows, path, alias)
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let scope = outer.around(if *lateral { before } else { &[] });
                let rows = self.query(subquery, &scope, false)?;
                let word = if *lateral { "LATERAL " } else { "" };
                self.aliased(
                    Rows { sql: format!("{word}({})", rows.sql), ..rows },
                    Vec::new(),
                    alias,
                )
            }
            TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_offset_alias: None,
                with_ordinality,
            } => {
                let (rows, labels) =
                    self.unnest(array_exprs, *with_ordinality, &outer.around(before))?;
                let (text, columns) = self.aliased(rows, Vec::new(), alias)?;
                Ok((format!("{text}({labels})"), columns))
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                let (text, columns) = self.joins(table_with_joins, &[], outer)?;
                Ok((format!("({text})"), columns))
            }
            _ => unsupported(format!("`{table}`")),
        }
    }

    fn aliased(
        &mut self,
        rows: Rows,
        path: Vec<String>,
        alias: &Option<TableAlias>,
    ) -> Result<Relation> {
        let table = alias.as_ref().map_or(path, |it| vec![it.name.value.clone()]);
        let own = self.alias(table.last().map_or("rows", String::as_str));
        let column = |it: &Output| Column {
            table: table.clone(),
            name: it.name.clone(),
            value: it.read(&own),
        };
        let mut columns = rows.outputs.iter().map(column).collect_vec();
        if let Some(alias) = alias {
            rename(columns.iter_mut().map(|it| &mut it.name).collect(), alias)?;
        }
        Ok((format!("{} AS {own}", rows.sql), columns))
    }

    /// Also gives the list of its columns' labels.
    fn unnest(
        &mut self,
        lists: &[ast::Expr],
        is_numbered: bool,
        scope: &Scope,
    ) -> Result<(Rows, String)> {
        let (mut texts, mut types) = (Vec::new(), Vec::new());
        for list in lists {
            for (name, items) in spread(self.expr(list, scope)?)? {
                texts.push(self.emit.usual(&items)?);
                types.push((name, items.ty.parts()[0].clone()));
            }
        }
        let types = types.into_iter().chain(is_numbered.then_some((None, BIGINT)));
        let output = |(at, (name, ty))| Output {
            name,
            label: format!("_col{at}"),
            ty,
            layout: Layout::Usual,
        };
        let outputs = types.enumerate().map(output).collect_vec();
        let labels = outputs.iter().map(|it| &it.label).join(", ");
        let numbers = if is_numbered { " WITH ORDINALITY" } else { "" };
        Ok((Rows { sql: format!("UNNEST({}){numbers}", texts.join(", ")), outputs }, labels))
    }
}

/// Takes a key of `USING` from both sides. Gives their values, and the test that they are equal.
fn using(
    name: &str,
    left: &mut Vec<Column>,
    right: &mut Vec<Column>,
) -> Result<((String, [Expr; 2]), Expr)> {
    let take = |side: &mut Vec<Column>| {
        let places = side.iter().positions(|it| it.name.as_deref() == Some(name));
        match places.exactly_one().ok() {
            Some(at) => Ok(side.remove(at).value),
            None => invalid(format!("each side of `USING` must have one column `{name}`")),
        }
    };
    let (both, _) = unify(vec![take(left)?, take(right)?], &format!("`USING ({name})`"))?;
    let both = [both[0].clone(), both[1].clone()];
    let test = as_condition(compare("=", both[0].clone(), both[1].clone())?);
    Ok(((name.to_owned(), both), test))
}

fn stored(table: Table) -> Rows {
    let outputs = table.schema.fields().iter().map(|field| {
        let (name, stored) = (field.name(), field.data_type());
        let ty = match table.columns {
            Columns::Imported(all) => {
                let kind = all.iter().find(|it| it.name == *name).and_then(|it| it.kind);
                Type::of_column(stored, kind, None)
            }
            Columns::Target(all) => {
                let column = all.iter().find(|it| it.name == *name);
                Type::of_column(stored, column.and_then(|it| it.kind), column)
            }
        };
        let layout =
            if ty.arrow() == *stored { Layout::Usual } else { Layout::Stored(stored.clone()) };
        Output { name: Some(name.to_lowercase()), label: name.clone(), ty, layout }
    });
    let sql = format!("{}.{}", quoted(table.name.namespace()), quoted(table.name.name()));
    Rows { sql, outputs: outputs.collect() }
}
