//! Trino's SQL, with Dune's additions. Every construct has Trino's meaning, or is refused.
//!
//! A query's names and types are checked by Trino's rules, and it is then written anew in the default
//! dialect, with nothing left implicit. An operation that means the same in both is written as itself,
//! so routes, filters and shared scans apply. Any other becomes a [`Program`].
//!
//! Whatever is not listed here is refused. What is listed has Trino's recorded answers in `tests`.

mod analyze;
mod columns;
mod emit;
mod expr;
mod functions;
mod marks;
mod parse;
mod program;
mod shortcuts;
mod types;
mod value;

use std::fmt::Display;

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::ScalarUDF;
use rebundle_abi::Words;
use rebundle_model::schema::Columns;
use rebundle_model::{Problem, TableName};

pub use crate::analyze::{has_function, lower};
pub use crate::parse::{Trino, prepare};
pub use crate::program::{Program, words_of};

type Result<T, E = Problem> = std::result::Result<T, E>;

/// A table that the query names.
pub struct Table<'a> {
    pub name: TableName,
    pub schema: SchemaRef,
    pub columns: &'a Columns,
}

/// The same query in the default dialect, for a planner that compares text and bytes exactly.
pub struct Lowered {
    pub sql: String,
    /// Those that only this query has.
    pub functions: Vec<ScalarUDF>,
    /// Of its output, with a field for each column.
    pub types: Words,
}

fn unsupported<T>(what: impl Display) -> Result<T> {
    let message = format!("not supported in the Trino dialect: {:.160}", what.to_string());
    Err(Problem::invalid(message).hint("docs/reference/trino.md lists what it has"))
}

fn invalid<T>(message: impl Into<String>) -> Result<T> {
    Err(Problem::invalid(message))
}

/// Runs a step of a recursion over a query.
fn deeper<T>(step: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(256 << 10, 2 << 20, step)
}
