//! Finds the columns of which an expression has every value, as it is or with something added.

use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};

use super::{Origins, Traced, column};

impl Traced {
    /// Additions count only if it `may_add`. It is computed only where the `condition` holds.
    pub(super) fn kept(
        &self,
        expr: &Expr,
        schema: &DFSchema,
        may_add: bool,
        condition: Option<&Expr>,
    ) -> Origins {
        let kept = |expr: &Expr| self.kept(expr, schema, may_add, condition);
        let is_never_null = |term: &Expr| {
            matches!(term.nullable(schema), Ok(false))
                || matches!(condition, Some(Expr::BinaryExpr(it))
                    if it.op.returns_null_on_null() && *it.left == *term)
        };
        // In `total + (new - total)`, the other term reads the same source.
        let beside = |term: &Expr, other: &Expr| {
            let mut all = if is_never_null(other) { kept(term) } else { Origins::new() };
            for origin in self.read_by(other, schema).flat_map(|it| &it.from) {
                all.retain(|it| it.source != origin.source);
            }
            all
        };
        let sum = |a, b| &beside(a, b) | &beside(b, a);
        match expr {
            Expr::Alias(it) => kept(&it.expr),
            Expr::Cast(it) => kept(&it.expr),
            _ if let Some(at) = column(expr, schema) => self.columns[at].keeps.clone(),
            _ if !may_add => Origins::new(),
            Expr::BinaryExpr(it) if it.op == Operator::Plus => sum(&it.left, &it.right),
            Expr::ScalarFunction(it) => match (it.name().split('[').next(), &it.args[..]) {
                (Some("add"), [a, b]) => sum(a, b),
                (Some("narrow_sum"), [total]) => kept(total),
                _ => Origins::new(),
            },
            Expr::AggregateFunction(it)
                if it.func.name() == "sum" && !it.params.distinct && it.params.filter.is_none() =>
            {
                kept(&it.params.args[0])
            }
            Expr::Case(it) if let Some(otherwise) = &it.else_expr => {
                it.when_then_expr.iter().fold(kept(otherwise), |all, (when, then)| {
                    &all & &self.kept(then, schema, may_add, it.expr.is_none().then_some(when))
                })
            }
            _ => Origins::new(),
        }
    }
}
