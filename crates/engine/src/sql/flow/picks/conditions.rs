//! What a condition asks of the rows that it keeps.

use std::collections::BTreeSet;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Operator::{self, *};
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, SortExpr};
use itertools::{Itertools, chain};
use rebundle_model::flow::picks::{Lead, Match, Pick, Way};

use super::sums::Sum;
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

/// What another value follows, if it has to match this one.
fn followed(value: &Value, by: Match) -> Vec<(Trace, Match)> {
    let of_its_row = value.chosen_by.iter().filter(|_| by == Match::Equal);
    let own = value.traces.iter().map(|it| (it.clone(), by));
    let all = own.chain(of_its_row.map(|it| (it.clone(), Match::Unknown)));
    all.filter(|(it, by)| by.may_follow(&it.lead.way)).collect()
}

fn equal(a: &Value, b: &Value) -> Vec<(Trace, Match)> {
    match (&a.traces | &b.traces).len() {
        0 | 1 if b.traces.is_empty() => followed(a, Match::Constant),
        0 | 1 => Vec::new(),
        _ => [a, b].map(|it| followed(it, Match::Equal)).concat(),
    }
}

/// For `high + offset >= low`.
fn ordered(high: &Value, offset: i64, low: &Value) -> Vec<(Trace, Match)> {
    if (&high.traces | &low.traces).len() < 2 {
        return Vec::new();
    }
    let each = [(high, offset, Match::AtMost), (low, offset.saturating_neg(), Match::AtLeast)];
    each.map(|(side, offset, by)| followed(&side.clone().plus(offset), by)).concat()
}

fn are_of_one_row(end: &BTreeSet<Trace>, other: &BTreeSet<Trace>) -> bool {
    !other.is_empty()
        && end.union(other).map(|it| &it.lead.table).all_equal()
        && end.union(other).all(|it| it.is_bundled && !matches!(it.lead.way, Way::Picked(_)))
}

/// What an expression rounds to a period, and which.
fn rounded(expr: &Expr) -> Option<(&Expr, &Expr)> {
    match expr {
        Expr::Alias(it) => rounded(&it.expr),
        Expr::Cast(it) => rounded(&it.expr),
        Expr::BinaryExpr(BinaryExpr { left, op: Divide, right }) => Some((left, right)),
        Expr::ScalarFunction(it) if matches!(it.name(), "date_trunc" | "date_bin") => {
            Some((it.args.get(1)?, &it.args[0]))
        }
        _ => None,
    }
}

impl Scope<'_> {
    /// For the rows where that `condition` `holds`, or where it does not.
    pub fn matched(&self, condition: &Expr, holds: bool) -> Vec<(Trace, Match)> {
        if let Some((a, op, b)) = comparison(condition) {
            return match op.negate().filter(|_| !holds).unwrap_or(op) {
                Eq => equal(&self.value(a), &self.value(b)),
                op @ (Gt | GtEq) => self.above(a, b, op == Gt),
                op @ (Lt | LtEq) => self.above(b, a, op == Lt),
                _ => Vec::new(),
            };
        }
        match condition {
            Expr::BinaryExpr(BinaryExpr { op: op @ (And | Or), .. }) => {
                let parts = split_binary(condition, *op);
                let ends = parts.iter().filter(|_| *op == Or).flat_map(|it| self.as_of(it));
                let ends = BTreeSet::from_iter(ends);
                let found = parts.iter().flat_map(|it| self.matched(it, holds));
                found.filter(|(it, by)| !by.is_by_a_constant() || !ends.contains(it)).collect()
            }
            Expr::Alias(it) => self.matched(&it.expr, holds),
            Expr::Not(it) => self.matched(it, !holds),
            Expr::IsNull(it) if holds => followed(&self.value(it), Match::Constant),
            Expr::IsNull(_) | Expr::IsNotNull(_) => Vec::new(),
            // It only thins a join's input, for a condition that comes again above.
            Expr::ScalarFunction(it) if it.name() == "may_hold" => Vec::new(),
            _ => equal(&self.value(condition), &Value::default()),
        }
    }

    fn above(&self, high: &Expr, low: &Expr, is_strict: bool) -> Vec<(Trace, Match)> {
        let (step, [over, under]) = (-i64::from(is_strict), [high, low].map(|it| self.value(it)));
        let mut found = ordered(&over, step, &under);
        let Sum { added, subtracted, constant } = Sum::difference(high, low);
        let offset = constant.saturating_add(step);
        if let ([high], [low]) = (&added[..], &subtracted[..]) {
            let [end, start] = [high, low].map(|it| self.value(it));
            found.extend(ordered(&end, offset, &start));
            // A long period may be the last one, if its null has been filled in.
            if end.traces.len() > 1 && are_of_one_row(&end.traces, &start.traces) {
                found.extend(followed(&end, Match::AboveConstant));
            }
        }
        // The rows of the latest period.
        if let Some((low, period)) = rounded(low)
            && rounded(high).map_or(under.is_place, |it| it.1 == period)
        {
            found.extend(ordered(&over, step, &self.value(low)));
        }
        if self.is_constant(low) {
            found.extend(followed(&over, Match::AboveConstant));
        }
        if over.traces.is_empty() {
            found.extend(followed(&under, Match::BelowConstant));
            // No distance is below 0, and a null may have been filled with a low value.
            let fills_nulls = low.exists(|it| Ok(matches!(it, Expr::Case(_)))).unwrap_or(true);
            if added.is_empty() && offset == 0 || fills_nulls {
                found.extend(followed(&under, Match::Constant));
            }
        }
        found
    }

    /// Whether it is of no row. So is a total, such as the last block.
    fn is_constant(&self, expr: &Expr) -> bool {
        let ways = self.value(expr).traces.into_iter().map(|it| it.lead.way);
        !expr.any_column_refs() || ways.dedup().eq([Way::Picked(Pick::Greatest)])
    }

    /// The end of a period, if a `condition` compares another row's time with it. So `until IS NULL OR
    /// time < until` keeps any period, and not just the last.
    fn as_of(&self, condition: &Expr) -> BTreeSet<Trace> {
        let each = split_conjunction(condition).into_iter().filter_map(|it| {
            let (end, time) = match comparison(it)? {
                (end, Gt | GtEq, time) | (time, Lt | LtEq, end) => (self.value(end).traces, time),
                _ => return None,
            };
            let is_of_one_row = are_of_one_row(&end, &self.value(time).traces);
            (!is_of_one_row && !self.is_constant(time)).then_some(end)
        });
        each.flatten().collect()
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
        (self.value(a).origins() == self.value(b).origins() && Sum::difference(a, b).constant == 0)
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
                    Way::Computed(_) | Way::Tested(..) | Way::Filtered(..) | Way::Distance(_) => {
                        false
                    }
                };
                (tells_its_block && lead.offset == 0).then(|| lead.clone())
            });
            let Lead { table, within, .. } = other?;
            Some((own?.table, chain!(within, [table]).collect()))
        };
        let of_a = bound(a, b).filter(|_| matches!(op, Eq | Lt | LtEq));
        chain!(of_a, bound(b, a).filter(|_| matches!(op, Eq | Gt | GtEq))).collect()
    }
}
