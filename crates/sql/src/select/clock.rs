//! Whether a query's rows go stale with time.

use std::ops::ControlFlow::Continue;

use datafusion::functions_aggregate::all_default_aggregate_functions;
use datafusion::sql::sqlparser::ast::{
    Expr, Query, SelectItem, SetExpr, SetOperator, SetQuantifier, Statement, Visit,
};

use super::Select;
use crate::visit::visit_expressions;

pub const CLOCKS: [&str; 5] = ["now", "today", "current_date", "current_time", "current_timestamp"];

impl Select {
    /// Whether it does more with `now()` and the like than stamp its output.
    pub fn reads_clock(&self) -> bool {
        let Statement::Query(query) = &self.query else { unreachable!("only queries are parsed") };
        count(&self.query, is_clock) > self.stamps_of(query)
    }

    /// Whether it calls them at all. That decides for a query whose output is another function's input.
    pub fn calls_clock(&self) -> bool {
        count(&self.query, is_clock) > 0
    }

    fn stamps_of(&self, query: &Query) -> usize {
        let is_limited = query.limit_clause.is_some() || query.fetch.is_some();
        // One arm's stamp may be sorted among the times of another.
        let may_choose_rows = is_limited && !matches!(*query.body, SetExpr::Select(_));
        if may_choose_rows && query.order_by.is_some() { 0 } else { self.stamps(&query.body) }
    }

    /// The calls in outputs that depend on no row, and that nothing refers to.
    fn stamps(&self, body: &SetExpr) -> usize {
        let in_item = |item: &SelectItem| match item {
            SelectItem::ExprWithAlias { expr, alias } => {
                let names_it = |it: &Expr| matches!(it, Expr::Identifier(it) if it.value.eq_ignore_ascii_case(&alias.value));
                let is_stamp = count(expr, reads_rows) + count(&self.query, names_it) == 0;
                if is_stamp { count(expr, is_clock) } else { 0 }
            }
            SelectItem::UnnamedExpr(expr) => is_clock(expr).into(),
            _ => 0,
        };
        match body {
            SetExpr::Select(select) => select.projection.iter().map(in_item).sum(),
            SetExpr::Query(query) => self.stamps_of(query),
            SetExpr::SetOperation {
                op: SetOperator::Union,
                set_quantifier: SetQuantifier::All,
                left,
                right,
            } => self.stamps(left) + self.stamps(right),
            _ => 0,
        }
    }
}

fn count(node: &impl Visit, test: impl Fn(&Expr) -> bool) -> usize {
    let mut count = 0;
    let _ = visit_expressions::<()>(node, |it| {
        count += usize::from(test(it));
        Continue(())
    });
    count
}

fn is_clock(expr: &Expr) -> bool {
    let Expr::Function(call) = expr else { return false };
    let name = call.name.0.last().and_then(|it| it.as_ident());
    name.is_some_and(|name| CLOCKS.iter().any(|it| name.value.eq_ignore_ascii_case(it)))
}

fn reads_rows(expr: &Expr) -> bool {
    use Expr::*;
    match expr {
        Function(call) => {
            let name = call.name.0.last().and_then(|it| it.as_ident());
            let name = name.map(|it| it.value.to_ascii_lowercase()).unwrap_or_default();
            let mut aggregates = all_default_aggregate_functions().into_iter();
            call.over.is_some()
                || name == "unnest"
                || aggregates.any(|it| it.name() == name || it.aliases().contains(&name))
        }
        Identifier(_) | CompoundIdentifier(_) | Subquery(_) | Exists { .. } | InSubquery { .. } => {
            true
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_is_an_input_unless_it_only_stamps_the_output() {
        for (reads_it, sql) in [
            (false, "select now, 'now()' from t"),
            (false, "select *, date_trunc('day', NOW()) as made from t"),
            (false, "select a, now() as made from t union all select a, now() from u"),
            (true, "select * from t where at > now() - interval '7 days'"),
            (true, "select current_date - day as age from t"),
            (true, "select now() as n from t where at > n"),
            (true, "with c as (select current_timestamp as n) select * from t join c on at < n"),
            (true, "select a, unnest(generate_series(0, to_unixtime(now()))) as tick from t"),
            (true, "select a, COUNT(*) / to_unixtime(now()) as rate from t group by a"),
            (true, "select row_number() over () < to_unixtime(now()) as is_due from t"),
            (true, "select day from t except select today()"),
            (true, "select a, due from t union all select a, now() from u order by 2 limit 9"),
        ] {
            assert_eq!(Select::parse(sql).unwrap().reads_clock(), reads_it, "{sql}");
        }
    }
}
