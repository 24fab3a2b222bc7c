//! Takes sums and differences apart, so that `a > b - 1` and `b - a <= 0` read like `a >= b`.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

#[derive(Default)]
pub struct Sum<'a> {
    pub added: Vec<&'a Expr>,
    pub subtracted: Vec<&'a Expr>,
    /// An interval counts in seconds.
    pub constant: i64,
}

impl<'a> Sum<'a> {
    /// None unless it adds or subtracts.
    pub fn of(expr: &'a Expr) -> Option<Self> {
        operands(expr).map(|_| Self::default().with(expr, true))
    }

    pub fn difference(a: &'a Expr, b: &'a Expr) -> Self {
        Self::default().with(a, true).with(b, false)
    }

    fn with(mut self, term: &'a Expr, adds: bool) -> Self {
        if let Some((a, is_plus, b)) = operands(bare(term)) {
            return self.with(a, adds).with(b, adds == is_plus);
        }
        match (constant(bare(term)), adds) {
            (Some(it), true) => self.constant = self.constant.saturating_add(it),
            (Some(it), false) => self.constant = self.constant.saturating_sub(it),
            (None, true) => self.added.push(term),
            (None, false) => self.subtracted.push(term),
        }
        self
    }
}

fn bare(expr: &Expr) -> &Expr {
    match expr {
        Expr::Alias(it) => bare(&it.expr),
        Expr::Cast(it) => bare(&it.expr),
        _ => expr,
    }
}

/// With whether the second is added.
fn operands(expr: &Expr) -> Option<(&Expr, bool, &Expr)> {
    use Operator::{Minus, Plus};
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Plus | Minus), right }) => {
            Some((left, *op == Plus, right))
        }
        Expr::ScalarFunction(it) => match (it.name(), &it.args[..]) {
            (name @ ("add" | "subtract"), [a, b]) => Some((a, name == "add", b)),
            _ => None,
        },
        _ => None,
    }
}

fn constant(expr: &Expr) -> Option<i64> {
    match expr.as_literal()? {
        ScalarValue::IntervalMonthDayNano(Some(it)) => {
            let days = i64::from(it.months) * 30 + i64::from(it.days);
            Some(days * 86_400 + it.nanoseconds / 1_000_000_000)
        }
        ScalarValue::Decimal128(Some(it), _, 0) => (*it).try_into().ok(),
        it if it.data_type().is_integer() => it.to_string().parse().ok(),
        _ => None,
    }
}
