//! One wording for conditions that pass the same rows, so that equal tests are seen to be equal.
//!
//! Only whether a condition is true is kept: null may become false.

use std::collections::HashSet;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::{split_binary_owned, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};
use itertools::Itertools;

/// Conditions that all hold exactly where all of these do.
pub fn conjuncts(conditions: impl IntoIterator<Item = Expr>) -> Vec<Expr> {
    let parts = conditions.into_iter().flat_map(split_conjunction_owned).map(normal);
    merged(parts.flat_map(split_conjunction_owned), Operator::And)
}

fn normal(condition: Expr) -> Expr {
    stacker::maybe_grow(64 << 10, 1 << 20, || match condition {
        Expr::IsTrue(inner) => normal(*inner),
        Expr::IsFalse(inner) => !*inner,
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => {
            conjuncts([condition]).into_iter().tree_reduce(Expr::and).expect("it had parts")
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) => {
            let parts = split_binary_owned(condition, Operator::Or).into_iter().map(normal);
            merged(parts, Operator::Or).into_iter().tree_reduce(Expr::or).expect("it had parts")
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if let Some(op) = op.swap()
                && left.as_literal().is_some() =>
        {
            let swapped = Expr::BinaryExpr(BinaryExpr { left: right, op, right: left });
            Set::of(&swapped).map_or(swapped, Set::into_expr)
        }
        other => Set::of(&other).map_or(other, Set::into_expr),
    })
}

/// Sorted, and with one list for each thing that is compared with constants.
fn merged(parts: impl Iterator<Item = Expr>, op: Operator) -> Vec<Expr> {
    let (mut sets, mut others) = (Vec::<Set>::new(), Vec::new());
    // Sets that the operator intersects come first, so that the others can be taken from them.
    let is_united = |it: &Expr| Set::of(it).is_some_and(|set| set.is_united_by(op));
    for part in parts.sorted_by_cached_key(is_united) {
        match Set::of(&part) {
            Some(set) if sets.iter_mut().any(|it| it.absorbs(&set, op)) => {}
            Some(set) => sets.push(set),
            None => others.push(part),
        }
    }
    let is_implied = |it: &Expr| matches!(it, Expr::IsNotNull(of) if op == Operator::And && sets.iter().any(|set| set.of == **of));
    others.retain(|it| !is_implied(it));
    let all = others.into_iter().chain(sets.into_iter().map(Set::into_expr));
    all.unique().sorted_by_cached_key(Expr::to_string).collect()
}

/// `IN` or `NOT IN` constants, of which there is at least one and none is null.
struct Set {
    of: Expr,
    values: Vec<ScalarValue>,
    negated: bool,
}

impl Set {
    fn of(condition: &Expr) -> Option<Self> {
        let (of, values, negated) = match condition {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::Eq | Operator::NotEq),
                right,
            }) => {
                let (of, value) =
                    if left.as_literal().is_some() { (right, left) } else { (left, right) };
                (of, std::slice::from_ref(&**value), *op == Operator::NotEq)
            }
            Expr::InList(list) => (&list.expr, &list.list[..], list.negated),
            _ => return None,
        };
        let is_plain = |it: &&ScalarValue| {
            !(it.is_null() || it.data_type().is_floating() || it.data_type().is_nested())
        };
        let values = values.iter().map(|it| it.as_literal().filter(is_plain).cloned());
        let values = values.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())?;
        Some(Self { of: Expr::clone(of), values, negated })
    }

    /// Becomes `self op other`, if that is a set.
    fn absorbs(&mut self, other: &Self, op: Operator) -> bool {
        if self.of != other.of || self.values[0].data_type() != other.values[0].data_type() {
            return false;
        }
        if self.is_united_by(op) {
            self.values.extend(other.values.iter().cloned());
            return true;
        }
        let theirs: HashSet<_> = other.values.iter().collect();
        let stays = |it: &ScalarValue| theirs.contains(it) != other.is_united_by(op);
        let has_any = self.values.iter().any(stays);
        self.values.retain(|it| !has_any || stays(it));
        has_any
    }

    fn is_united_by(&self, op: Operator) -> bool {
        self.negated == (op == Operator::And)
    }

    fn into_expr(mut self) -> Expr {
        self.values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
        match (self.values.into_iter().dedup().map(lit).exactly_one(), self.negated) {
            (Ok(value), false) => self.of.eq(value),
            (Ok(value), true) => self.of.not_eq(value),
            (Err(values), negated) => self.of.in_list(values.collect(), negated),
        }
    }
}
