//! Checks a query's names and types by Trino's rules, and writes it in the default dialect.
//!
//! Every table gets an alias of its own, and every column is written with it. So no rule of the default
//! dialect about names has anything to decide.

mod aggregates;
mod calls;
mod expressions;
mod from;
mod literals;
mod query;
mod scope;
mod select;
mod windows;

use std::collections::HashSet;

use datafusion::sql::sqlparser::ast;
use rebundle_abi::Words;

pub use self::calls::has_function;
use self::scope::{Output, Scope};
use crate::emit::{Emitter, quoted};
use crate::types::Type;
use crate::{Lowered, Result, Table, marks, unsupported};

/// Gives the table that these parts of a name mean.
pub type Tables<'a> = &'a dyn Fn(&[String]) -> Result<Table<'a>>;

pub fn lower<'a>(query: &ast::Query, tables: Tables<'a>) -> Result<Lowered> {
    let (emit, aliases, named) = Default::default();
    let mut analyzer = Analyzer { tables, emit, aliases, named };
    let rows = analyzer.query(query, &Scope::default(), true)?;
    let is_interval = |it: &&Output| it.ty.has(|it| matches!(it, Type::Millis | Type::Months));
    if let Some(output) = rows.outputs.iter().find(is_interval) {
        return unsupported(format!("an interval as the output `{}`", output.label))
            .map_err(|it| it.hint("write `date_diff('second', a, b)`"));
    }
    let types = rows.outputs.iter().map(|it| (it.label.clone(), marks::of_type(&it.ty)));
    let types = Words::Fields(types.collect());
    Ok(Lowered { sql: rows.sql, functions: analyzer.emit.functions(), types })
}

struct Analyzer<'a> {
    tables: Tables<'a>,
    emit: Emitter,
    aliases: HashSet<String>,
    /// The `WITH` queries that may be read here, the nearest last. Their SQL is their name.
    named: Vec<(String, Rows)>,
}

/// A lowered query.
#[derive(Clone)]
struct Rows {
    sql: String,
    outputs: Vec<Output>,
}

impl Analyzer<'_> {
    /// A quoted name like `wanted` that nothing else has.
    fn alias(&mut self, wanted: &str) -> String {
        let numbered = (self.aliases.len()..).map(|number| format!("{wanted}_{number}"));
        let mut names = [wanted.to_owned()].into_iter().chain(numbered);
        quoted(&names.find(|it| self.aliases.insert(it.clone())).expect("numbers do not end"))
    }
}

fn names(name: &ast::ObjectName) -> Vec<String> {
    name.0
        .iter()
        .map(|it| it.as_ident().map_or_else(|| it.to_string(), |it| it.value.clone()))
        .collect()
}
