//! What users of DuckDB and Trino write, and DataFusion lacks. Where those two differ, DuckDB decides.
//!
//! Nearly all of it is written out in terms that DataFusion has, before any other pass. So the
//! patches, the types of words and the analysis of a run need know nothing of it.

mod calls;
mod date_diff;
mod list_joins;
mod lists;

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Statement, TableFactor, Value, VisitorMut};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use rebundle_model::Problem;

pub use self::calls::PICKING_BY;
pub use self::date_diff::date_diff;
pub use self::list_joins::unnest_in_place;
use crate::visit::{change, visit_expressions_mut};

pub fn write_out(query: &mut Statement) -> Result<(), Problem> {
    change(query, &mut Borrowed).break_value().map_or(Ok(()), Err)
}

struct Borrowed;

impl VisitorMut for Borrowed {
    type Break = Problem;

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Problem> {
        lists::write_out(table)?;
        lists::call_for_brackets(table);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Problem> {
        calls::write_out(expr)
    }
}

/// The expression `template`, with the first of `parts` for `$1`, and so on.
pub fn filled(template: &str, parts: &[&Expr]) -> Expr {
    let parser = Parser::new(&GenericDialect).try_with_sql(template);
    let mut whole = parser.and_then(|mut it| it.parse_expr()).expect("it is valid");
    let _ = visit_expressions_mut(&mut whole, |expr| {
        if let Expr::Value(value) = expr
            && let Value::Placeholder(name) = &value.value
        {
            *expr = parts[name[1..].parse::<usize>().expect("it is a number") - 1].clone();
        }
        ControlFlow::<()>::Continue(())
    });
    whole
}
