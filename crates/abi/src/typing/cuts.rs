//! Remembers where text was cut, so that the cuts whose digits reach a cast can be checked there.

use std::mem::take;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::operand::shown;
use crate::provenance::{twin, unless_hex};
use crate::reading::Form;
use crate::refusal;

/// Calls, each on the text of the next, that may take digits out of text of which nothing is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    pub calls: Expr,
    pub depth: usize,
    /// Other text is put beside it.
    pub is_part: bool,
    /// Of the text that is cut.
    pub form: Form,
}

/// All that a text's digits may have come from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cuts {
    pub known: Vec<Cut>,
    /// Some can no longer be checked, as those that a table stores.
    pub are_lost: bool,
}

impl Cuts {
    pub fn lost() -> Self {
        Self { known: Vec::new(), are_lost: true }
    }

    pub fn and(mut self, other: Self) -> Self {
        for cut in other.known {
            match self.known.iter_mut().find(|it| it.calls == cut.calls) {
                Some(same) => same.is_part |= cut.is_part,
                None => self.known.push(cut),
            }
        }
        self.are_lost |= other.are_lost;
        self
    }

    pub fn into_parts(mut self) -> Self {
        self.known.iter_mut().for_each(|it| it.is_part = true);
        self
    }

    /// Checks those that are made in `value`, and gives the others.
    pub fn check_in(mut self, value: &mut Expr) -> Result<Self> {
        let mut found = Vec::new();
        *value = self.checked(take(value), &mut found)?.data;
        self.known.retain(|it| !found.contains(it));
        Ok(self)
    }

    /// Checks them wherever `plan` makes them.
    pub fn check(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if self.known.is_empty() {
            return Ok(plan);
        }
        let mut found = Vec::new();
        let plan = plan.transform_down_with_subqueries(|node| {
            let names = NamePreserver::new(&node);
            node.map_expressions(|expr| self.checked_by_name(expr, &names, &mut found))
        })?;
        match self.known.iter().find(|it| !found.contains(it)) {
            None => Ok(plan.data),
            Some(cut) => refusal(
                format!("`{}` is cast to a number, but may be a piece of hex", shown(&cut.calls)),
                super::text::BASE_HINT,
            ),
        }
    }

    fn checked_by_name(
        &self,
        expr: Expr,
        names: &NamePreserver,
        found: &mut Vec<Cut>,
    ) -> Result<Transformed<Expr>> {
        if let Expr::GroupingSet(_) = expr {
            return expr.map_children(|key| self.checked_by_name(key, names, found));
        }
        let name = names.save(&expr);
        Ok(self.checked(expr, found)?.update_data(|expr| name.restore(expr)))
    }

    fn checked(&self, expr: Expr, found: &mut Vec<Cut>) -> Result<Transformed<Expr>> {
        let Some(cut) = self.known.iter().find(|it| it.calls == expr) else {
            return expr.map_children(|it| self.checked(it, found));
        };
        found.push(cut.clone());
        let mut of_twin = expr.clone();
        let whole = first_text(&mut of_twin, cut.depth);
        let original = whole.clone();
        *whole = twin(take(whole));
        let piece = expr.map_children(|it| self.checked(it, found))?.data;
        Ok(Transformed::yes(unless_hex(piece, of_twin, original, cut.is_part, cut.form.clone())))
    }
}

fn first_text(calls: &mut Expr, depth: usize) -> &mut Expr {
    (0..depth).fold(calls, |it, _| match it {
        Expr::ScalarFunction(call) => &mut call.args[0],
        _ => unreachable!("a cut has as many calls as its depth"),
    })
}
