//! What each stretch tells the others, and what they work out for it.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::functions_window::lead_lag::lag_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, LogicalPlan, cast, lit, when};
use itertools::Itertools;

use super::rules::{Fold, Rule};
use super::within::{Calls, Within, over};
use super::{Carry, Part};
use crate::sql::stages::cutter::{Cutter, Fragment};
use crate::sql::stages::guards::has_guard;
use crate::sql::stages::windows::filter;
use crate::sql::stages::{columns, project};

/// The columns of a row for each edge of a stretch.
pub struct Summary<'a> {
    carry: &'a Carry,
    pub keys: Vec<Expr>,
    leading: Expr,
    /// Its number in its stretch, and whether it needs an answer. With totals alone, there is only the last.
    numbered: Option<(Expr, Expr)>,
    /// For each part.
    told: Vec<Told>,
}

enum Told {
    /// The stretch's own, in its last row.
    Total(Expr),
    /// The call, on columns of the summary.
    Near(Box<WindowFunction>),
}

/// The columns of the rows that go back to the stretches.
pub struct Answers {
    pub keys: Vec<Expr>,
    pub leading: Expr,
    /// Of the row that it is for. The first row's has the totals of its stretch.
    pub number: Option<Expr>,
    /// For each part.
    pub values: Vec<Expr>,
}

impl Part {
    fn if_so(&self, condition: Expr, value: Expr) -> Result<Expr> {
        when(condition, value).otherwise(lit(ScalarValue::try_from(&self.ty)?))
    }

    /// Of the totals of stretches.
    fn fold(&self, totals: Expr, is_whole: bool) -> WindowFunction {
        let mut folding = match self.rule {
            Rule::Total(Fold::Sum | Fold::Rank, _) if self.ty.is_integer() => {
                over(sum_udaf(), vec![cast(totals, DataType::Decimal128(20, 0))], is_whole)
            }
            _ => over(self.call.fun.clone(), vec![totals], is_whole),
        };
        folding.params.null_treatment = self.call.params.null_treatment;
        folding
    }
}

impl<'a> Summary<'a> {
    pub fn of(carry: &'a Carry, rows: Fragment, cutter: &mut Cutter) -> Result<(Self, Fragment)> {
        let (mut within, mut sent) = (Within::new(carry, rows, cutter)?, Vec::new());
        let place = within.place(cutter);
        let keys = within.keys.iter().map(|it| cutter.add(&mut sent, it.clone())).collect();
        let leading = cutter.add(&mut sent, within.leading.clone());
        let numbered = carry.reach().map(|(before, after)| {
            let asks = place.is_edge((before.max(1), after));
            (cutter.add(&mut sent, place.number.clone()), cutter.add(&mut sent, asks))
        });
        let mut told = Vec::new();
        for part @ Part { call, rule, ty } in &carry.parts {
            let mut total = match rule {
                Rule::Near(..) => {
                    told.push(Told::Near(Box::new(on_sent(call.clone(), &mut sent, cutter)?)));
                    continue;
                }
                Rule::Total(Fold::Rank, _) => cast(place.count(), ty.clone()),
                Rule::Total(..) => within.add(call, cutter),
            };
            if numbered.is_some() {
                total = part.if_so(place.is_edge((0, 1)), total)?;
            }
            told.push(Told::Total(cutter.add(&mut sent, total)));
        }
        let rows = within.finish()?.then(|it| filter(it, place.is_edge(carry.edges())))?;
        Ok((Self { carry, keys, leading, numbered, told }, rows.then(|it| project(it, sent))?))
    }

    fn across(&self) -> Calls {
        let number = self.numbered.iter().map(|it| it.0.clone().sort(true, false));
        let order = [self.carry.first.with_expr(self.leading.clone())].into_iter().chain(number);
        Calls::new(&self.keys, &order.collect_vec())
    }

    /// Makes one stretch of adjacent ones, which can then only tell others. None if that could round a sum
    /// in another way.
    pub fn merged(&self, rows: LogicalPlan, cutter: &mut Cutter) -> Result<Option<LogicalPlan>> {
        let (mut across, mut outputs) = (self.across(), columns(&rows));
        let place = across.place(cutter);
        for (part, told) in self.carry.parts.iter().zip(&self.told) {
            let Told::Total(total) = told else { continue };
            if part.ty.is_floating() && matches!(part.rule, Rule::Total(Fold::Sum, _)) {
                return Ok(None);
            }
            let all = cast(across.add(part.fold(total.clone(), false), cutter), part.ty.clone());
            let own = outputs.iter_mut().find(|it| *it == total).expect("it was sent");
            *own = cutter.named(part.if_so(place.is_edge((0, 1)), all)?);
        }
        project(filter(across.onto(rows)?, place.is_edge(self.carry.edges()))?, outputs).map(Some)
    }

    /// Takes `rows` that are together by their keys.
    pub fn answer(&self, rows: Fragment, cutter: &mut Cutter) -> Result<(Answers, Fragment)> {
        let ([mut first, mut second], mut sent) = ([(); 2].map(|()| self.across()), Vec::new());
        let keys = self.keys.iter().map(|it| cutter.add(&mut sent, it.clone())).collect();
        let leading = cutter.add(&mut sent, self.leading.clone());
        let number = self.numbered.as_ref().map(|it| cutter.add(&mut sent, it.0.clone()));
        let mut values = Vec::new();
        for (part, told) in self.carry.parts.iter().zip(&self.told) {
            let value = match (told, part.rule) {
                (Told::Near(call), _) => first.add((**call).clone(), cutter),
                (Told::Total(total), Rule::Total(_, true)) => {
                    first.add(part.fold(total.clone(), true), cutter)
                }
                (Told::Total(total), _) => {
                    // A frame that ends before its own row has no kernel.
                    let earlier = first.add(over(lag_udwf(), vec![total.clone()], false), cutter);
                    second.add(part.fold(earlier, false), cutter)
                }
            };
            values.push(cutter.add(&mut sent, cast(value, part.ty.clone())));
        }
        let mut plan = rows.plan;
        if self.numbered.is_none() && self.carry.parts.iter().all(|it| it.rule.looks_back()) {
            // Nothing is carried to a key's first stretch, and most keys of a chain have no other.
            let is_later = first.number(cutter).gt(lit(1_u64));
            plan = filter(first.onto(plan)?, is_later)?;
        } else {
            plan = first.onto(plan)?;
        }
        plan = second.onto(plan)?;
        if let Some((_, asks)) = &self.numbered {
            plan = filter(plan, asks.clone())?;
        }
        let rows = Fragment::new(plan, rows.spread).then(|it| project(it, sent))?;
        Ok((Answers { keys, leading, number, values }, rows))
    }
}

/// Adds what a `call` reads to the `sent` columns. A guard stays where the values are compared.
fn on_sent(
    mut call: WindowFunction,
    sent: &mut Vec<Expr>,
    cutter: &mut Cutter,
) -> Result<WindowFunction> {
    let mut send = |expr: Expr| {
        Ok(match expr.as_literal().is_some() || has_guard(&expr) {
            true => Transformed::no(expr),
            false => Transformed::new(cutter.add(sent, expr), true, TreeNodeRecursion::Jump),
        })
    };
    for expr in call.params.args.iter_mut().chain(call.params.filter.as_deref_mut()) {
        *expr = expr.clone().transform_down(&mut send).data()?;
    }
    Ok(call)
}
