//! Windows across bundles. If their functions allow it, rows stay where they are and state is
//! [carried](super::carry) in. Otherwise each partition's rows meet by the hash of its keys.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Operator, Window, lit};
use itertools::Itertools;

use super::cutter::{Cutter, Fragment};
use super::{column, columns, named_as, position, project};
use crate::sql::whole::with_inputs;

/// A row's value of these only falls as other rows are left out.
const RANKING: [&str; 3] = ["dense_rank", "rank", "row_number"];

/// A filter keeps only the rows in which this column is at most so much.
#[derive(Clone, Copy)]
pub struct Ranks {
    column: usize,
    most: u64,
}

impl Ranks {
    /// What holds of the input of a row-wise `node`, given what holds `above` it.
    pub fn beneath(node: &LogicalPlan, above: Option<Self>) -> Option<Self> {
        match node {
            LogicalPlan::SubqueryAlias(_) => above,
            LogicalPlan::Projection(it) => {
                Some(Self { column: position(&it.input, &it.expr[above?.column])?, ..above? })
            }
            LogicalPlan::Filter(it) => {
                split_conjunction(&it.predicate).iter().find_map(|it| Self::of(node, it)).or(above)
            }
            _ => None,
        }
    }

    fn of(node: &LogicalPlan, condition: &Expr) -> Option<Self> {
        let Expr::BinaryExpr(test) = condition else { return None };
        let bound = test.right.as_literal().filter(|it| it.data_type() == DataType::UInt64)?;
        let (column, most) = (position(node, &test.left)?, u64::try_from(bound.clone()).ok()?);
        matches!(test.op, Operator::Eq | Operator::Lt | Operator::LtEq)
            .then_some(Self { column, most })
    }
}

impl Cutter<'_> {
    pub fn window(
        &mut self,
        window: &Window,
        mut rows: Fragment,
        ranks: Option<Ranks>,
    ) -> Result<Fragment> {
        let call = |expr: &Expr| match expr.clone().unalias_nested().data {
            Expr::WindowFunction(it) => Ok(*it),
            other => internal_err!("{other} is no window function"),
        };
        let calls: Vec<_> = window.window_expr.iter().map(call).try_collect()?;
        let alike = |a: &WindowFunction, b: &WindowFunction| {
            a.params.partition_by == b.params.partition_by && a.params.order_by == b.params.order_by
        };
        let only_ranks =
            |it: &WindowFunction| RANKING.contains(&it.fun.name()) && alike(it, &calls[0]);
        let ranks = ranks.filter(|it| it.column >= window.input.schema().fields().len());
        let ranks = ranks.filter(|_| calls.iter().all(only_ranks));
        for calls in calls.chunk_by(alike) {
            rows = self.over_partitions(calls, rows, ranks)?;
        }
        rows.then(|it| named_as(it.clone(), columns(&it), &window.schema))
    }

    /// Adds a column for each of `calls`, which have the same keys and order.
    fn over_partitions(
        &mut self,
        calls: &[WindowFunction],
        mut rows: Fragment,
        ranks: Option<Ranks>,
    ) -> Result<Fragment> {
        let keys = &calls[0].params.partition_by;
        let named = calls.iter().map(|it| self.named(it.clone().into())).collect();
        let node = with_windows(rows.plan.clone(), named)?;
        if rows.serves(&node, keys)? {
            return rows.under(&node);
        }
        if let Some(Ranks { column: at, most }) = ranks.filter(|_| !is_drawn(&node)) {
            // A row that is not among the first of its piece is not among the first of all.
            let (own, is_first) = (columns(&rows.plan), column(&node, at).lt_eq(lit(most)));
            let firsts = |rows: Fragment| {
                (rows.piecewise(|it| with_inputs(node.clone(), vec![it]))?)
                    .piecewise(|it| filter(it, is_first.clone()))?
                    .piecewise(|it| project(it, own.clone()))
            };
            let block = calls[0].params.order_by.first().filter(|it| {
                let is_column = position(&rows.plan, &it.expr).is_some();
                self.has_blocks && it.asc && is_column && rows.is_in_bundle_of(&it.expr)
            });
            let before = self.stages.len();
            rows = self.by_hash(firsts(rows)?, keys)?;
            let Some(block) = block else { return rows.under(&node) };
            // First sightings go back to their own bundles at once, so each bundle's firsts summarise it.
            if let Some(stage) = self.sender_of(&rows).filter(|it| *it == before) {
                let (merge, _) = self.with_columns(firsts(rows.clone())?, keys)?;
                self.summaries.insert(stage, Some(merge.plan));
            }
            rows = self.by_bundle(
                rows.under(&node)?.then(|it| filter(it, is_first.clone()))?,
                &block.expr,
            )?;
            self.looking_back += self.stages.len() - before;
            return Ok(rows);
        } else if let Some(carried) = self.carry(calls, &rows)? {
            return Ok(carried);
        }
        self.by_hash(rows, keys)?.under(&node)
    }
}

pub fn is_drawn(node: &LogicalPlan) -> bool {
    node.expressions().iter().any(Expr::is_volatile)
}

pub fn with_windows(plan: LogicalPlan, calls: Vec<Expr>) -> Result<LogicalPlan> {
    if calls.is_empty() {
        return Ok(plan);
    }
    Window::try_new(calls, Arc::new(plan)).map(LogicalPlan::Window)
}

pub fn filter(plan: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
    Filter::try_new(condition, Arc::new(plan)).map(LogicalPlan::Filter)
}
