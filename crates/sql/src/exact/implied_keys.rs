//! Keeps the subtotals of `GROUP BY k, ROLLUP (x)`, where a subquery has made `k` unique.
//!
//! DataFusion adds the columns that a plain key determines to the keys, and so to every set. Beside
//! a set, a plain key is therefore written as a set too.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select, Statement, VisitorMut};

use crate::visit::change;

pub fn keys_as_sets(query: &mut Statement) {
    let ControlFlow::Continue(()) = change(query, &mut KeysAsSets);
}

struct KeysAsSets;

impl VisitorMut for KeysAsSets {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        let is_set =
            |key: &Expr| matches!(key, Expr::GroupingSets(_) | Expr::Cube(_) | Expr::Rollup(_));
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by
            && keys.iter().any(is_set)
        {
            for key in keys.iter_mut().filter(|key| !is_set(key)) {
                *key = Expr::GroupingSets(vec![match key.clone() {
                    Expr::Tuple(items) => items,
                    one => vec![one],
                }]);
            }
        }
        ControlFlow::Continue(())
    }
}
