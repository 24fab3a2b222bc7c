//! Windows by carried-in state, so that no task needs all rows of one key.
//!
//! The first key of the order cuts each partition into *stretches*: bundles, or some hours. A first pass
//! makes a [`summary`] of each: its totals, and the rows at its *edges*. Only those meet by their keys, to
//! learn their neighbours and what earlier stretches add up to. A second pass reads the rows again,
//! computes the functions [`within`] each stretch, and joins those answers.

mod rules;
mod summary;
mod within;

use std::iter::zip;
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{JoinConstraint, JoinType, NullEquality};
use datafusion::error::Result;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, SortExpr, cast, lit, when};
use itertools::Itertools;
use rebundle_sql::any_node;

use self::rules::{Fold, Rule};
use self::summary::{Answers, Summary};
use self::within::Within;
use super::cutter::{Cutter, Fragment, Spread};
use super::windows::{filter, is_drawn};
use super::{columns, project};
use crate::sql::operators::minds_order;
use crate::sql::whole::reads_a_bundle;

/// About two bundles of Ethereum.
const STRETCH_SECONDS: i64 = 6 * 3600;

/// Calls with the same keys and order.
struct Carry {
    keys: Vec<Expr>,
    order: Vec<SortExpr>,
    /// Of the order, or any block if there is none.
    first: SortExpr,
    by_bundle: bool,
    /// Of a stretch, in the units of `first`.
    length: i64,
    parts: Vec<Part>,
    /// For each call, whether it is a mean. That has two parts: a sum and a count.
    means: Vec<bool>,
}

struct Part {
    call: WindowFunction,
    rule: Rule,
    ty: DataType,
}

impl Cutter<'_> {
    /// Adds a column for each of `calls`, which have the same keys and order. None if state cannot be
    /// carried for them.
    pub fn carry(&mut self, calls: &[WindowFunction], rows: &Fragment) -> Result<Option<Fragment>> {
        let Some(carry) = Carry::of(calls, rows)? else { return Ok(None) };
        let (before, mut rows) = (self.stages.len(), rows.clone());
        let has_input = |plan: &&LogicalPlan| {
            let calls = calls.iter().map(|it| Expr::from(it.clone())).collect_vec();
            let mut read = calls.iter().chain([&carry.first.expr]).flat_map(Expr::column_refs);
            read.all(|it| plan.schema().has_column(it))
        };
        let beneath = rows.beneath.as_deref().filter(has_input).filter(|_| !carry.minds_ties());
        let mut summed = Fragment::new(beneath.unwrap_or(&rows.plan).clone(), rows.spread.clone());
        if !carry.by_bundle || !carry.can_read_twice(&summed.plan) {
            rows = carry.send_home(rows, &carry.keys, &carry.first.expr, self)?;
            summed = rows.clone();
        }
        let beneath = Some(Arc::new(summed.plan.clone()));

        let (summary, edges) = Summary::of(&carry, summed, self)?;
        let edges = self.by_hash(edges, &summary.keys)?;
        if let Some(stage) = self.sender_of(&edges).filter(|_| carry.by_bundle) {
            let merge = summary.merged(edges.plan.clone(), self)?;
            self.summaries.insert(stage, merge);
        }
        let (answers, sent) = summary.answer(edges, self)?;
        let sent = carry.send_home(sent, &answers.keys, &answers.leading, self)?;
        if carry.by_bundle && carry.first.asc && carry.parts.iter().all(|it| it.rule.looks_back()) {
            self.looking_back += self.stages.len() - before;
        }
        Ok(Some(Fragment { beneath, ..carry.values(rows, &answers, &sent.plan, self)? }))
    }
}

impl Carry {
    fn of(calls: &[WindowFunction], rows: &Fragment) -> Result<Option<Self>> {
        let (params, schema) = (&calls[0].params, rows.plan.schema());
        let (mut parts, mut means) = (Vec::new(), Vec::new());
        for call in calls.iter().cloned() {
            let whole = Expr::from(call.clone());
            let ty = whole.get_type(schema)?;
            let Some(rule) = Rule::of(&call, &ty).filter(|_| !whole.is_volatile()) else {
                return Ok(None);
            };
            means.push(matches!(rule, Rule::Total(Fold::Mean, _)));
            match rule {
                Rule::Total(Fold::Mean, is_whole) => {
                    let both = [(sum_udaf(), ty), (count_udaf(), DataType::Int64)];
                    parts.extend(both.map(|(fun, ty)| Part {
                        call: WindowFunction { fun: fun.into(), ..call.clone() },
                        rule: Rule::Total(Fold::Sum, is_whole),
                        ty,
                    }));
                }
                _ => parts.push(Part { call, rule, ty }),
            }
        }
        // Without an order, any will do.
        let any_block = || {
            let block = columns(&rows.plan).into_iter().find(|it| rows.is_in_bundle_of(it))?;
            Some(block.sort(true, false))
        };
        let Some(first) = params.order_by.first().cloned().or_else(any_block) else {
            return Ok(None);
        };
        let by_bundle = rows.is_in_bundle_of(&first.expr);
        let length = match first.expr.get_type(schema)? {
            _ if by_bundle => rebundle_model::BUNDLE_BLOCKS.cast_signed(),
            // Rows that have been grouped are seldom worth two more exchanges.
            DataType::Timestamp(unit, _) if rows.spread == Spread::Bundles => {
                STRETCH_SECONDS * per_second(unit)
            }
            _ => return Ok(None),
        };
        // A summary's rows must be in the order of this key.
        let order = [first.clone()].into_iter().chain(params.order_by.iter().skip(1).cloned());
        let (keys, order) = (params.partition_by.clone(), order.collect());
        Ok(Some(Self { keys, order, first, by_bundle, length, parts, means }))
    }

    fn minds_ties(&self) -> bool {
        self.parts.iter().any(|it| it.rule.minds_ties())
    }

    /// Whether it is sure to give the same rows again, and in the same order if that counts.
    fn can_read_twice(&self, plan: &LogicalPlan) -> bool {
        use LogicalPlan::{Filter, Projection, SubqueryAlias, TableScan, Unnest};
        !any_node(plan, |node| match node {
            _ if is_drawn(node) => true,
            TableScan(_) | Projection(_) | Filter(_) | SubqueryAlias(_) | Unnest(_) => false,
            _ => reads_a_bundle(node) && (self.minds_ties() || minds_order(node)),
        })
    }

    /// The most rows before and after its own that any call reads. None if all are totals.
    fn reach(&self) -> Option<(u64, u64)> {
        let each = self.parts.iter().filter_map(|it| match it.rule {
            Rule::Near(before, after) => Some((before, after)),
            Rule::Total(..) => None,
        });
        each.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)))
    }

    /// How many of a stretch's first and last rows are its edges.
    fn edges(&self) -> (u64, u64) {
        self.reach().map(|it| (it.0 + it.1).max(1)).map_or((0, 1), |it| (it, it))
    }

    fn of_stretch(&self, keys: &[Expr], leading: &Expr) -> Vec<Expr> {
        let stretch = cast(leading.clone(), DataType::Int64) / lit(self.length);
        keys.iter().cloned().chain([stretch]).collect()
    }

    /// To the tasks of their stretches.
    fn send_home(
        &self,
        rows: Fragment,
        keys: &[Expr],
        leading: &Expr,
        cutter: &mut Cutter,
    ) -> Result<Fragment> {
        match self.by_bundle {
            true => cutter.by_bundle(rows, leading),
            false => cutter.by_hash(rows, &self.of_stretch(keys, leading)),
        }
    }

    /// The second pass. The `answers` are columns of `sent`.
    fn values(
        &self,
        rows: Fragment,
        answers: &Answers,
        sent: &LogicalPlan,
        cutter: &mut Cutter,
    ) -> Result<Fragment> {
        let (mut outputs, mut within) = (columns(&rows.plan), Within::new(self, rows, cutter)?);
        let place = answers.number.as_ref().map(|_| within.place(cutter));
        // What is joined to whole stretches, and to single rows.
        let (mut joined, mut values) = ([Vec::new(), Vec::new()], Vec::new());
        for (Part { call, rule, ty }, answer) in zip(&self.parts, &answers.values) {
            let is_near = matches!(rule, Rule::Near(..));
            let answer = cutter.add(&mut joined[usize::from(is_near)], answer.clone());
            values.push(match *rule {
                Rule::Total(_, true) => answer,
                Rule::Total(fold, false) => fold.join(answer, within.add(call, cutter), ty)?,
                Rule::Near(before, after) => {
                    let place = place.as_ref().expect("its answers are numbered");
                    when(place.is_edge((before, after)), answer)
                        .otherwise(within.add(call, cutter))?
                }
            });
        }
        let theirs = self.of_stretch(&answers.keys, &answers.leading);
        let by_stretch = zip(self.of_stretch(&within.keys, &within.leading), theirs).collect_vec();
        let Fragment { mut plan, spread, .. } = within.finish()?;
        let [totals, near] = joined;
        if !totals.is_empty() {
            let is_first = answers.number.clone().map(|it| it.eq(lit(1_u64)));
            let firsts = is_first.into_iter().try_fold(sent.clone(), filter)?;
            plan = join(plan, (firsts, totals), by_stretch.clone(), cutter)?;
        }
        if let Some(numbers) = place.map(|it| it.number).zip(answers.number.clone()) {
            let by_row = by_stretch.into_iter().chain([numbers]).collect();
            plan = join(plan, (sent.clone(), near), by_row, cutter)?;
        }
        let mut values = values.into_iter();
        for is_mean in &self.means {
            let mut next = || values.next().expect("each part has one");
            let value = if *is_mean { next() / cast(next(), DataType::Float64) } else { next() };
            outputs.push(cutter.named(value));
        }
        Fragment::new(plan, spread).then(|it| project(it, outputs))
    }
}

/// Gives `rows` some columns of the one of the `others` that is theirs, if any is.
fn join(
    rows: LogicalPlan,
    (others, mut wanted): (LogicalPlan, Vec<Expr>),
    on: Vec<(Expr, Expr)>,
    cutter: &mut Cutter,
) -> Result<LogicalPlan> {
    let on = on.into_iter().map(|(own, its)| (own, cutter.add(&mut wanted, its))).collect();
    let (rows, others) = (Arc::new(rows), Arc::new(project(others, wanted)?));
    let (kind, nulls) = (JoinType::Left, NullEquality::NullEqualsNull);
    Join::try_new(rows, others, on, None, kind, JoinConstraint::On, nulls, false)
        .map(LogicalPlan::Join)
}

fn per_second(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    }
}
