//! What a condition asks of the rows that it keeps.

use std::collections::BTreeSet;

use datafusion::common::DFSchema;
use datafusion::logical_expr::Operator::{self, *};
use datafusion::logical_expr::{BinaryExpr, Expr, SortExpr};
use itertools::{Itertools, chain};
use rebundle_model::flow::picks::{Lead, Match, Pick, Way};

use super::values::{Scope, Trace, Value};

pub fn comparison(expr: &Expr) -> Option<(&Expr, Operator, &Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr else { return None };
    let op = match op {
        IsNotDistinctFrom => Eq,
        IsDistinctFrom => NotEq,
        Eq | NotEq | Lt | LtEq | Gt | GtEq => *op,
        _ => return None,
    };
    Some((left, op, right))
}

pub fn compared(a: &Value, op: Operator, b: &Value) -> Vec<(Trace, Match)> {
    let (of_a, of_b) = match op {
        Eq | Lt | LtEq if b.traces.is_empty() && a.traces.len() < 2 => return by_a_constant(a),
        _ if (&a.traces | &b.traces).len() < 2 => return Vec::new(),
        Lt | LtEq if b.traces.is_empty() => return by_a_constant(a),
        Eq => (Match::Equal, Match::Equal),
        GtEq => (Match::AtMost, Match::AtLeast),
        LtEq => (Match::AtLeast, Match::AtMost),
        _ => return Vec::new(),
    };
    let may_follow = |(it, by): &(Trace, Match)| match it.lead.way {
        Way::Copied(_) => true,
        Way::Computed(_) | Way::Tested(_) | Way::Filtered(_) => by.follows(Pick::Other),
        Way::Picked(pick) => by.follows(pick),
    };
    let each = [(a, of_a), (b, of_b)].into_iter();
    let each = each.flat_map(|(side, by)| {
        let of_its_row = side.chosen_by.iter().filter(move |_| by == Match::Equal);
        let own = side.traces.iter().map(move |it| (it.clone(), by));
        own.chain(of_its_row.map(|it| (it.clone(), Match::Unknown)))
    });
    each.filter(may_follow).collect()
}

fn by_a_constant(value: &Value) -> Vec<(Trace, Match)> {
    let may_mark = |it: &&Trace| !matches!(it.lead.way, Way::Picked(pick) if pick != Pick::Mark);
    value.traces.iter().filter(may_mark).map(|it| (it.clone(), Match::Constant)).collect()
}

impl Scope<'_> {
    /// For the rows where that `condition` `holds`, or where it does not.
    pub fn matched(&self, condition: &Expr, holds: bool) -> Vec<(Trace, Match)> {
        if let Some((a, op, b)) = comparison(condition) {
            let op = op.negate().filter(|_| !holds).unwrap_or(op);
            return compared(&self.value(a), op, &self.value(b));
        }
        match condition {
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (And | Or), right }) => {
                let mut found = [left, right].map(|it| self.matched(it, holds)).concat();
                // As in `until IS NULL OR time < until`, which keeps rows of any period.
                found.retain(|it| *op == And || it.1 != Match::Constant);
                found
            }
            Expr::Alias(it) => self.matched(&it.expr, holds),
            Expr::Not(it) => self.matched(it, !holds),
            Expr::IsNull(it) if holds => by_a_constant(&self.value(it)),
            Expr::IsNull(_) | Expr::IsNotNull(_) => Vec::new(),
            _ => compared(&self.value(condition), Eq, &Value::default()),
        }
    }

    /// The two sides of an equality.
    pub fn equated(&self, condition: &Expr) -> Vec<Value> {
        let sides = comparison(condition).filter(|it| it.1 == Eq);
        sides.into_iter().flat_map(|(a, _, b)| [self.value(a), self.value(b)]).collect()
    }

    /// The order whose first rows a `kept` side is left with, if none may meet such a `condition` with
    /// another row of its table.
    pub fn unbeaten(&self, condition: &Expr, kept: &DFSchema) -> Option<SortExpr> {
        let (a, op, b) = comparison(condition).filter(|it| matches!(it.1, Lt | Gt))?;
        let is_kept = a.column_refs().iter().all(|it| kept.has_column(it));
        let key = if is_kept { a } else { b };
        (self.value(a).origins() == self.value(b).origins())
            .then(|| key.clone().sort(is_kept == (op == Gt), false))
    }

    /// Each table of which a `condition` keeps no rows beyond the end of some others, with those.
    pub fn bounds(&self, condition: &Expr) -> Vec<(String, BTreeSet<String>)> {
        let Some((a, op, b)) = comparison(condition) else { return Vec::new() };
        let (a, b) = (&self.value(a), &self.value(b));
        let bound = |own: &Value, other: &Value| {
            let [own, other] = [own, other].map(|value| {
                let Trace { lead, is_bundled } = value.traces.iter().exactly_one().ok()?;
                let tells_its_block = match &lead.way {
                    Way::Copied(name) => {
                        value.is_place || op == Eq && *is_bundled && name.ends_with("hash")
                    }
                    Way::Picked(pick) => value.is_place && *pick == Pick::Greatest,
                    Way::Computed(_) | Way::Tested(_) | Way::Filtered(_) => false,
                };
                tells_its_block.then(|| lead.clone())
            });
            let Lead { table, within, .. } = other?;
            Some((own?.table, chain!(within, [table]).collect()))
        };
        let of_a = bound(a, b).filter(|_| matches!(op, Eq | Lt | LtEq));
        chain!(of_a, bound(b, a).filter(|_| matches!(op, Eq | Gt | GtEq))).collect()
    }
}
