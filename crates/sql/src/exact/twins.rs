//! Keeps scans of different rows from comparing equal.
//!
//! DataFusion computes equal subqueries once, and compares two scans by name, not by what they read.
//! All calls of one table function have the same name.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Ident, SelectItem, Statement, TableAlias, TableFactor, VisitorMut,
};

use crate::syntax::select_from;
use crate::visit::change;

/// Makes `range(3) t` into `(SELECT * FROM range(3) AS "range(3)") t`.
pub fn name_series(query: &mut Statement) {
    let _ = change(query, &mut Series);
}

struct Series;

impl VisitorMut for Series {
    type Break = ();

    fn post_visit_table_factor(&mut self, call: &mut TableFactor) -> ControlFlow<()> {
        let Some(written) = alias_of(call).map(Option::take) else {
            return ControlFlow::Continue(());
        };
        let name = Ident::with_quote('"', call.to_string());
        *alias_of(call).expect("it is a call") =
            Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
        if written.is_some() {
            let subquery =
                select_from(vec![SelectItem::Wildcard(Default::default())], call.clone());
            *call = TableFactor::Derived { lateral: false, subquery, alias: written, sample: None };
        }
        ControlFlow::Continue(())
    }
}

/// `None` unless it calls a table function.
fn alias_of(factor: &mut TableFactor) -> Option<&mut Option<TableAlias>> {
    match factor {
        TableFactor::Table { args: Some(_), alias, .. } | TableFactor::Function { alias, .. } => {
            Some(alias)
        }
        _ => None,
    }
}
