//! The expressions that a node asks its input to compute. All name their columns by position.

use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;

use crate::sql::pipeline::column;

#[derive(Default)]
pub struct Wanted(pub Vec<Expr>);

impl Wanted {
    pub fn place(&mut self, expr: Expr) -> usize {
        self.0.iter().position(|it| *it == expr).unwrap_or_else(|| {
            self.0.push(expr);
            self.0.len() - 1
        })
    }

    /// Asks for the largest parts of `exprs` that `suit`, and gives what is left to compute from them.
    pub fn take(&mut self, exprs: &[Expr], suit: impl Fn(&Expr) -> bool) -> Result<Vec<Expr>> {
        split(exprs, |part| suit(part).then(|| column(self.place(part.clone()))))
    }
}

/// Replaces the largest parts of `exprs` that read a column, and that `take` gives something for.
///
/// A branch of `CASE` or the like may be meant for only some rows, so it gives up nothing but fields.
pub fn split(exprs: &[Expr], mut take: impl FnMut(&Expr) -> Option<Expr>) -> Result<Vec<Expr>> {
    type Take<'a> = dyn FnMut(&Expr) -> Option<Expr> + 'a;
    fn visit(expr: Expr, is_guarded: bool, take: &mut Take) -> Result<Expr> {
        if (!is_guarded || is_field(&expr))
            && expr.any_column_refs()
            && let Some(taken) = take(&expr)
        {
            return Ok(taken);
        }
        let is_guarded = is_guarded || expr.short_circuits();
        let operand = |operand| visit(operand, is_guarded, take).map(Transformed::yes);
        stacker::maybe_grow(64 << 10, 1 << 20, || expr.map_children(operand)).data()
    }
    exprs.iter().map(|expr| visit(expr.clone(), false, &mut take)).collect()
}

/// Whether it is a column or a field of one. That cannot fail, and is null where the column is.
pub fn is_field(expr: &Expr) -> bool {
    match expr {
        Expr::Column(_) => true,
        Expr::ScalarFunction(call) if call.name() == "get_field" => {
            is_field(&call.args[0]) && call.args[1..].iter().all(|it| it.as_literal().is_some())
        }
        _ => false,
    }
}

/// Names each field by its position. An outer join can make any of them null.
pub fn numbered<'a>(fields: impl IntoIterator<Item = &'a FieldRef>) -> SchemaRef {
    let named = |(at, it): (usize, &FieldRef)| {
        Field::clone(it).with_name(at.to_string()).with_nullable(true)
    };
    Arc::new(Schema::new(fields.into_iter().enumerate().map(named).collect_vec()))
}

/// The types that SQL gives `exprs`, over the columns of `plan`.
pub fn planned_types(plan: &LogicalPlan, exprs: &[Expr]) -> Result<SchemaRef> {
    let input = DFSchema::try_from(numbered(plan.schema().fields()))?;
    let fields: Vec<_> = exprs.iter().map(|it| it.to_field(&input).map(|it| it.1)).try_collect()?;
    Ok(numbered(&fields))
}
