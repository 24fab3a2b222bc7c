//! Derives from a condition what holds in every row that passes it: which decodings match, and which
//! tests of single columns are true.
//!
//! A condition needs a match if it folds to false or null once that decoding's fields are null. So
//! `e.from = x`, `NOT e.approved` and `e IS NOT NULL` all say which event they want.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use itertools::Itertools;
use rebundle_abi::dense::{self, Part};

use super::fallible::never_fails;
use super::pipeline::{by_position, columns_used};

/// Each costs one folding of the whole condition.
const MAX_TRIED_MATCHES: usize = 16;

/// Takes expressions that name a scan's columns by position.
pub struct Implied(DFSchemaRef);

impl Implied {
    pub fn new(scan: &Schema) -> Result<Self> {
        Ok(Self(Arc::new(by_position(scan.fields())?)))
    }

    /// Whether a scan can apply `condition` itself.
    pub fn is_test(&self, condition: &Expr) -> bool {
        let is_flat = |at: usize| !self.0.field(at).data_type().is_nested();
        matches!(columns_used([condition])[..], [at] if is_flat(at))
            && never_fails(condition, &self.0)
    }

    pub fn matches(&self, condition: &Expr) -> Vec<Expr> {
        match operands(condition) {
            Some((Operator::And, all)) => all.iter().flat_map(|it| self.matches(it)).collect(),
            Some((_, any)) => {
                let common = |mut a: Vec<Expr>, b: Vec<Expr>| {
                    a.retain(|it| b.contains(it));
                    a
                };
                any.iter().map(|it| self.matches(it)).reduce(common).unwrap_or_default()
            }
            None => {
                let tried = self.matches_inside(condition).into_iter().take(MAX_TRIED_MATCHES);
                tried.filter(|it| self.needs_one(condition, std::slice::from_ref(it))).collect()
            }
        }
    }

    pub fn tests(&self, condition: &Expr) -> Result<Vec<Expr>> {
        let tests_of = |matches: &Expr| self.parts(matches).into_iter().map(|part| part.test);
        let inside = self.matches_inside(condition);
        let needed = self.matches(condition);
        let mut tests = needed.iter().flat_map(tests_of).collect_vec();
        let rest = assuming(condition.clone(), &needed, true)?;
        if self.is_test(&rest) {
            tests.push(rest);
        } else if let Some((op, parts)) = operands(&rest) {
            let each: Vec<_> = parts.into_iter().map(|it| self.tests(it)).try_collect()?;
            tests.extend(if op == Operator::And { each.concat() } else { either(&each) });
        } else if needed.is_empty() && inside.len() > 1 && self.needs_one(condition, &inside) {
            tests.extend(either(&inside.iter().map(|it| tests_of(it).collect()).collect_vec()));
        }
        Ok(tests)
    }

    /// Those that a scan can test.
    pub fn parts(&self, matches: &Expr) -> Vec<Part> {
        let mut parts = dense::parts(matches, |it| it.get_type(&self.0).ok());
        parts.retain(|part| self.is_test(&part.test));
        parts
    }

    fn matches_inside(&self, condition: &Expr) -> Vec<Expr> {
        let mut found = find(std::slice::from_ref(condition), dense::is_match);
        found.retain(|it| never_fails(it, &self.0));
        found.into_iter().unique().collect()
    }

    /// Whether `condition` cannot be true in a row that fails all of `matches`.
    fn needs_one(&self, condition: &Expr, matches: &[Expr]) -> bool {
        let context = SimplifyContext::builder().with_schema(Arc::clone(&self.0)).build();
        let folded = assuming(condition.clone(), matches, false)
            .and_then(|it| ExprSimplifier::new(context).simplify(it));
        folded.is_ok_and(|it| is_never_true(&it))
    }
}

/// DataFusion leaves a `CASE` as it is when a `WHEN` has become null.
fn is_never_true(folded: &Expr) -> bool {
    match folded {
        Expr::Literal(value, _) => value.is_null() || *value == ScalarValue::Boolean(Some(false)),
        Expr::Case(case) if case.expr.is_none() => {
            case.when_then_expr
                .iter()
                .all(|(when, then)| is_never_true(when) || is_never_true(then))
                && case.else_expr.as_deref().is_none_or(is_never_true)
        }
        _ => false,
    }
}

/// What `expr` is in rows where each of `matches` has this answer.
pub fn assuming(expr: Expr, matches: &[Expr], answer: bool) -> Result<Expr> {
    expr.transform_up(|expr| {
        Ok(match dense::is_match(&expr) && matches.contains(&expr) {
            true => Transformed::yes(lit(answer)),
            false => dense::decided(&expr).map_or(Transformed::no(expr), Transformed::yes),
        })
    })
    .data()
}

/// Each outermost occurrence of what is `wanted`.
pub fn find(exprs: &[Expr], wanted: impl Fn(&Expr) -> bool) -> Vec<Expr> {
    let mut found = Vec::new();
    for expr in exprs {
        let visit = expr.apply(|it| {
            if !wanted(it) {
                return Ok(TreeNodeRecursion::Continue);
            }
            found.push(it.clone());
            Ok(TreeNodeRecursion::Jump)
        });
        visit.expect("the search cannot fail");
    }
    found
}

fn operands(condition: &Expr) -> Option<(Operator, Vec<&Expr>)> {
    let Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. }) = condition
    else {
        return None;
    };
    Some((*op, split_binary(condition, *op)))
}

/// What follows if all tests of any one list hold: a test for each column that every list tests.
fn either(lists: &[Vec<Expr>]) -> Vec<Expr> {
    let of_column = |at: usize| {
        let all = |tests: &Vec<Expr>| {
            let own = tests.iter().filter(|it| columns_used([*it]) == [at]);
            own.cloned().tree_reduce(Expr::and)
        };
        lists.iter().map(all).collect::<Option<Vec<_>>>()?.into_iter().tree_reduce(Expr::or)
    };
    columns_used(&lists[0]).into_iter().filter_map(of_column).collect()
}
