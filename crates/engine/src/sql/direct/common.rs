//! Common subexpression elimination within one step.

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use crate::sql::pipeline::column;

/// Returns what `exprs` compute more than once, and `exprs` in terms of that. The first is column
/// `first`, and each may use those before it.
pub fn eliminate(exprs: &[Expr], first: usize) -> Result<(Vec<Expr>, Vec<Expr>)> {
    let mut common = Common { uses: HashMap::new(), first, definitions: Vec::new() };
    exprs.iter().try_for_each(|expr| common.count(expr, true))?;
    let exprs = exprs.iter().map(|expr| common.replace(expr.clone())).try_collect()?;
    Ok((common.definitions, exprs))
}

struct Common<'a> {
    uses: HashMap<&'a Expr, Uses>,
    first: usize,
    definitions: Vec<Expr>,
}

#[derive(Default)]
struct Uses {
    count: usize,
    /// What only a branch computes might fail on the other rows.
    is_for_every_row: bool,
    column: Option<usize>,
}

impl<'a> Common<'a> {
    fn count(&mut self, expr: &'a Expr, is_for_every_row: bool) -> Result<()> {
        if is_opaque(expr) {
            return Ok(());
        }
        let uses = self.uses.entry(expr).or_default();
        uses.count += usize::from(!expr.is_volatile());
        if uses.count > 1 && (uses.is_for_every_row || !is_for_every_row) {
            return Ok(());
        }
        uses.is_for_every_row |= is_for_every_row;
        let is_for_every_row = is_for_every_row && !expr.short_circuits();
        let count =
            |child| self.count(child, is_for_every_row).map(|()| TreeNodeRecursion::Continue);
        stacker::maybe_grow(64 << 10, 1 << 20, || expr.apply_children(count)).map(drop)
    }

    fn replace(&mut self, expr: Expr) -> Result<Expr> {
        let Some((&written, uses)) = self.uses.get_key_value(&expr) else { return Ok(expr) };
        if let Some(at) = uses.column {
            return Ok(column(at));
        }
        let is_common = uses.count > 1 && uses.is_for_every_row;
        let replace = |child| self.replace(child).map(Transformed::yes);
        let expr = stacker::maybe_grow(64 << 10, 1 << 20, || expr.map_children(replace)).data()?;
        if !is_common {
            return Ok(expr);
        }
        let at = self.first + self.definitions.len();
        self.definitions.push(expr);
        self.uses.entry(written).or_default().column = Some(at);
        Ok(column(at))
    }
}

/// A lambda's body has variables of its own.
fn is_opaque(expr: &Expr) -> bool {
    matches!(expr, Expr::Column(_) | Expr::Literal(..) | Expr::Lambda(_))
}
