//! A join's sides meet by the hash of its keys, or else every task gets all of one side.

use datafusion::common::JoinType::*;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;

use super::cutter::{Cutter, Fragment, Spread, is_within_bundles};
use super::position;
use crate::sql::whole::with_inputs;

/// A side that is sure to have no more rows is not worth moving the other for.
const FEW_ROWS: usize = 100_000;

impl Cutter<'_> {
    pub fn join(&mut self, node: &LogicalPlan) -> Result<Fragment> {
        let (kind, on) = match node {
            // In `NOT IN`, one null anywhere changes every row's answer.
            LogicalPlan::Join(it) => (it.join_type, if it.null_aware { &[] } else { &it.on[..] }),
            LogicalPlan::AsOfJoin(it) => (Left, &it.on[..]),
            _ => unreachable!("it is a join"),
        };
        // A side may be in every task if no row of it is output without one of the other.
        let may_repeat = [
            matches!(kind, Inner | Right | RightSemi | RightAnti | RightMark),
            matches!(kind, Inner | Left | LeftSemi | LeftAnti | LeftMark),
        ];
        let repeatable = || [1, 0].into_iter().filter(|at| may_repeat[*at]);
        let inputs = node.inputs();
        let mut sides = [self.cut(inputs[0])?, self.cut(inputs[1])?];
        let joined = |sides: &[Fragment; 2]| {
            with_inputs(node.clone(), sides.iter().map(|it| it.plan.clone()).collect())
        };
        let both = |spreads: &[Spread]| sides.iter().all(|it| spreads.contains(&it.spread));
        let has_met = both(&[Spread::Single, Spread::Everywhere])
            || repeatable().any(|at| sides[at].spread == Spread::Everywhere)
            || both(&[Spread::Bundles]) && is_within_bundles(&joined(&sides)?);
        if !has_met {
            let hashes_alike = |pair: &[Expr; 2]| {
                let ty = |at: usize| pair[at].get_type(inputs[at].schema()).ok();
                !pair.iter().any(Expr::is_volatile) && ty(0) == ty(1)
            };
            let pairs = on.iter().cloned().map(Into::into).filter(hashes_alike).collect_vec();
            let is_small = |at: &usize| inputs[*at].max_rows().is_some_and(|it| it <= FEW_ROWS);
            let likely_smaller = repeatable().min_by_key(|at| sides[*at].spread == Spread::Bundles);
            match repeatable().find(is_small).or(likely_smaller.filter(|_| pairs.is_empty())) {
                Some(at) => sides[at] = self.broadcast(sides[at].clone())?,
                None => sides = self.meet(sides, &pairs)?,
            }
        }
        // The side that every row of the output has a row of, if there is one.
        let kept = usize::from(match sides.each_ref().map(|it| it.spread == Spread::Everywhere) {
            [false, false] => !may_repeat[1],
            [is_left_everywhere, _] => is_left_everywhere,
        });
        let has_left = matches!(kind, Inner | Right);
        let start = if kept == 1 && has_left { inputs[0].schema().fields().len() } else { 0 };
        let spread = sides[kept].spread.clone().moved(|at| (kind != Full).then_some(start + at));
        Ok(Fragment::new(joined(&sides)?, spread))
    }

    /// A side that is spread by some of its keys stays, and the other follows it.
    fn meet(&mut self, sides: [Fragment; 2], pairs: &[[Expr; 2]]) -> Result<[Fragment; 2]> {
        let spread_by = [0, 1].map(|side| -> Option<Vec<&[Expr; 2]>> {
            let Fragment { plan, spread: Spread::Keys(keys), .. } = &sides[side] else {
                return None;
            };
            let pair = |at: &usize| pairs.iter().find(|it| position(plan, &it[side]) == Some(*at));
            keys.iter().map(pair).collect()
        });
        let chosen = spread_by.iter().flatten().next().cloned();
        let chosen = chosen.unwrap_or_else(|| pairs.iter().collect());
        let mut follow = |side: usize, rows| match spread_by[side].as_ref() == Some(&chosen) {
            true => Ok(rows),
            false => self.by_hash(rows, &chosen.iter().map(|it| it[side].clone()).collect_vec()),
        };
        let [left, right] = sides;
        Ok([follow(0, left)?, follow(1, right)?])
    }
}
