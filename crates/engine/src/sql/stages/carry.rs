//! Windows by carried-in state, so that no task needs all rows of one key.
//!
//! The first key of the order cuts each partition into *stretches*: bundles, or some hours. Functions are
//! computed within each. Only the rows at a stretch's *edges* then meet by their keys, to learn their
//! neighbours and what earlier stretches add up to. They bring that back to the rows inside.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{JoinConstraint, JoinType, NullEquality, ScalarValue};
use datafusion::error::Result;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::functions_window::lead_lag::lag_udwf;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, LogicalPlan, SortExpr, Union, WindowFrame, WindowFrameBound,
    WindowFrameUnits, WindowFunctionDefinition, cast, col, lit, when,
};
use itertools::Itertools;

use super::cutter::{Cutter, Fragment, Spread};
use super::guards::has_guard;
use super::windows::{filter, with_windows};
use super::{column, columns, named_as, project};

/// About two bundles of Ethereum.
const STRETCH_SECONDS: i64 = 6 * 3600;
/// With a longer reach, most rows would be at an edge.
const MAX_REACH: u64 = 10_000;

/// How a function's value follows from those within stretches.
#[derive(Clone, Copy)]
enum Rule {
    /// It reads at most so many rows before and after its own.
    Near(u64, u64),
    /// Its frame is all earlier rows, or with `true` all rows.
    Total(Fold, bool),
}

#[derive(Clone, Copy, PartialEq)]
enum Fold {
    Sum,
    /// Adds the count of earlier rows.
    Rank,
    Mean,
    Least,
    Greatest,
    First,
    Last,
}

impl Rule {
    fn of(call: &WindowFunction, ty: &DataType) -> Option<Self> {
        let (name, params) = (call.fun.name(), &call.params);
        let skips_nulls = params.null_treatment == Some(NullTreatment::IgnoreNulls);
        let WindowFrame { units, start_bound: start, end_bound: end, .. } = &params.window_frame;
        let number = |it: &ScalarValue| i64::try_from(it.cast_to(&DataType::Int64).ok()?).ok();
        let near = |first: i64, last: i64| {
            let (before, after) = (first.min(0).unsigned_abs(), last.max(0).unsigned_abs());
            (before.max(after) <= MAX_REACH).then_some(Self::Near(before, after))
        };
        let offset = |bound: &WindowFrameBound| match bound {
            WindowFrameBound::Preceding(rows) => number(rows)?.checked_neg(),
            WindowFrameBound::CurrentRow => Some(0),
            WindowFrameBound::Following(rows) => number(rows),
        };
        let fold = match name {
            "cume_dist" | "ntile" | "percent_rank" => return None,
            // All rows are peers, which no stretches may part.
            "rank" | "dense_rank" if params.order_by.is_empty() => return None,
            "rank" | "row_number" => return Some(Self::Total(Fold::Rank, false)),
            "dense_rank" => return Some(Self::Total(Fold::Sum, false)),
            "lag" | "lead" => {
                let rows = params.args.get(1).map_or(Some(1), |it| number(it.as_literal()?))?;
                let rows = if name == "lag" { rows.checked_neg()? } else { rows };
                return near(rows, rows).filter(|_| !skips_nulls);
            }
            _ if !start.is_unbounded() => {
                return near(offset(start)?, offset(end)?)
                    .filter(|_| *units == WindowFrameUnits::Rows);
            }
            _ if params.distinct || params.args.iter().any(has_guard) => return None,
            "count" | "sum" => Fold::Sum,
            "avg" if *ty == DataType::Float64 => Fold::Mean,
            "min" | "bool_and" if !ty.is_nested() => Fold::Least,
            "max" | "bool_or" if !ty.is_nested() => Fold::Greatest,
            "first_value" if skips_nulls => Fold::First,
            "last_value" if skips_nulls => Fold::Last,
            _ => return None,
        };
        let is_whole = end.is_unbounded();
        (is_whole || *end == WindowFrameBound::CurrentRow).then_some(Self::Total(fold, is_whole))
    }
}

/// The calls of one window node.
struct Calls {
    keys: Vec<Expr>,
    order: Vec<SortExpr>,
    named: Vec<Expr>,
}

impl Calls {
    /// Gives the call's column.
    fn add(&mut self, mut call: WindowFunction, cutter: &mut Cutter) -> Expr {
        (call.params.partition_by, call.params.order_by) = (self.keys.clone(), self.order.clone());
        let named = cutter.named(call.into());
        let added = col(format!("\"{}\"", named.schema_name()));
        self.named.push(named);
        added
    }
}

/// Over all earlier rows, or all rows.
fn over(
    function: impl Into<WindowFunctionDefinition>,
    args: Vec<Expr>,
    all: bool,
) -> WindowFunction {
    let mut call = WindowFunction::new(function, args);
    call.params.window_frame = WindowFrame::new((!all).then_some(true));
    call
}

struct Carry<'a, 'b> {
    cutter: &'a mut Cutter<'b>,
    within: Calls,
    /// Two nodes over the edges, the second reading the first.
    across: [Calls; 2],
    /// A row's number in its stretch, from 1, and that stretch's count of rows.
    number: Expr,
    count: Expr,
    /// How many of a stretch's first and last rows are its edges.
    edges: (u64, u64),
    /// The columns of `across` that the rows inside a stretch need.
    carried: Vec<Expr>,
}

impl Carry<'_, '_> {
    fn is_edge(&self, (first, last): (u64, u64)) -> Expr {
        let number = || self.number.clone();
        number().lt_eq(lit(first)).or((number() + lit(last)).gt(self.count.clone()))
    }

    /// The value of `call` in a row at an edge, and in a row inside.
    fn value(&mut self, call: &WindowFunction, rule: Rule, ty: &DataType) -> Result<(Expr, Expr)> {
        match rule {
            Rule::Total(fold, is_whole) => {
                self.total(call, fold, is_whole, ty).map(|it| (it.clone(), it))
            }
            Rule::Near(before, after) => {
                let reach = before + after;
                self.edges = (self.edges.0.max(reach), self.edges.1.max(reach));
                let own = self.within.add(call.clone(), self.cutter);
                let across = self.across[0].add(call.clone(), self.cutter);
                Ok((when(self.is_edge((before, after)), across).otherwise(own.clone())?, own))
            }
        }
    }

    fn total(
        &mut self,
        call: &WindowFunction,
        fold: Fold,
        is_whole: bool,
        ty: &DataType,
    ) -> Result<Expr> {
        if fold == Fold::Mean {
            let mut part = |fun: WindowFunctionDefinition, ty| {
                self.total(&WindowFunction { fun, ..call.clone() }, Fold::Sum, is_whole, ty)
            };
            let sum = part(sum_udaf().into(), ty)?;
            return Ok(sum / cast(part(count_udaf().into(), &DataType::Int64)?, ty.clone()));
        }
        self.edges.1 = self.edges.1.max(1);
        let own = self.within.add(call.clone(), self.cutter);
        let of_stretch = if fold == Fold::Rank { self.count.clone() } else { own.clone() };
        let null = lit(ScalarValue::try_from(ty)?);
        let mut term = when(self.is_edge((0, 1)), of_stretch).otherwise(null)?;
        if !is_whole {
            // A frame that ends before its own row has no kernel.
            term = self.across[0].add(over(lag_udwf(), vec![term], false), self.cutter);
        }
        let mut folding = match fold {
            Fold::Sum | Fold::Rank if ty.is_integer() => {
                over(sum_udaf(), vec![cast(term, DataType::Decimal128(20, 0))], is_whole)
            }
            _ => over(call.fun.clone(), vec![term], is_whole),
        };
        folding.params.null_treatment = call.params.null_treatment;
        let carried = self.across[1].add(folding, self.cutter);
        self.carried.push(carried.clone());
        let carried = cast(carried, ty.clone());
        let (a, b) = (carried.clone(), own.clone());
        let both = match fold {
            _ if is_whole => return Ok(carried),
            Fold::Sum | Fold::Rank | Fold::Mean => cast(a + b, ty.clone()),
            Fold::Least => when(a.clone().lt(b.clone()), a).otherwise(b)?,
            Fold::Greatest => when(a.clone().gt(b.clone()), a).otherwise(b)?,
            Fold::First => a,
            Fold::Last => b,
        };
        when(carried.clone().is_null(), own.clone()).when(own.is_null(), carried).otherwise(both)
    }

    /// Gives each row `inside` a stretch what was carried to that stretch's last row.
    fn bring_in(&mut self, inside: LogicalPlan, edges: LogicalPlan) -> Result<LogicalPlan> {
        if self.carried.is_empty() {
            return Ok(inside);
        }
        let keys = self.within.keys.iter().map(|it| self.cutter.named(it.clone()));
        let wanted = keys.chain(self.carried.clone()).collect();
        let lasts = project(filter(edges, self.is_edge((0, 1)).and(self.has_inside()))?, wanted)?;
        let on = columns(&lasts).into_iter().zip(self.within.keys.clone()).collect();
        let (kind, nulls) = (JoinType::Inner, NullEquality::NullEqualsNull);
        let (lasts, inside) = (Arc::new(lasts), Arc::new(inside));
        Join::try_new(lasts, inside, on, None, kind, JoinConstraint::On, nulls, false)
            .map(LogicalPlan::Join)
    }

    fn has_inside(&self) -> Expr {
        self.count.clone().gt(lit(self.edges.0 + self.edges.1))
    }
}

impl Cutter<'_> {
    /// Adds a column for each of `calls`, which have the same keys and order. None if state cannot be
    /// carried for them.
    pub fn carry(&mut self, calls: &[WindowFunction], rows: &Fragment) -> Result<Option<Fragment>> {
        let (params, own) = (&calls[0].params, columns(&rows.plan));
        let ty = |it: &WindowFunction| Expr::from(it.clone()).get_type(rows.plan.schema());
        let types: Vec<_> = calls.iter().map(ty).try_collect()?;
        let rules: Option<Vec<_>> =
            calls.iter().zip(&types).map(|(it, ty)| Rule::of(it, ty)).collect();
        // Without an order, any will do.
        let any_block =
            || Some(own.iter().find(|it| rows.is_in_bundle_of(it))?.clone().sort(true, false));
        let (Some(rules), Some(first)) =
            (rules, params.order_by.first().cloned().or_else(any_block))
        else {
            return Ok(None);
        };
        let by_bundle = rows.is_in_bundle_of(&first.expr);
        let length = match first.expr.get_type(rows.plan.schema())? {
            _ if by_bundle => rebundle_model::BUNDLE_BLOCKS.cast_signed(),
            // Rows that have been grouped are seldom worth two more exchanges.
            DataType::Timestamp(unit, _) if rows.spread == Spread::Bundles => {
                STRETCH_SECONDS * per_second(unit)
            }
            _ => return Ok(None),
        };

        let computed = params.partition_by.iter().chain([&first.expr]).cloned().collect_vec();
        let (mut rows, places) = self.with_columns(rows.clone(), &computed)?;
        let mut keys = places.into_iter().map(|at| column(&rows.plan, at)).collect_vec();
        let leading = keys.pop().expect("it was added");
        let stretch = cast(leading.clone(), DataType::Int64) / lit(length);
        let of_stretch = keys.iter().chain([&stretch]).cloned().collect_vec();
        let send_home = |cutter: &mut Cutter, rows| match by_bundle {
            true => cutter.by_bundle(rows, &leading),
            false => cutter.by_hash(rows, &of_stretch),
        };
        if !by_bundle {
            rows = send_home(self, rows)?;
        }

        let mut within =
            Calls { keys: of_stretch.clone(), order: params.order_by.clone(), named: Vec::new() };
        let number = within.add(over(row_number_udwf(), Vec::new(), false), self);
        let count =
            cast(within.add(over(count_udaf(), vec![lit(1)], true), self), DataType::UInt64);
        let order = vec![first.with_expr(stretch), number.clone().sort(true, false)];
        let across =
            [(); 2].map(|()| Calls { keys: keys.clone(), order: order.clone(), named: Vec::new() });
        let mut carry = Carry {
            cutter: self,
            within,
            across,
            number,
            count,
            edges: (0, 0),
            carried: Vec::new(),
        };
        let (mut at_edges, mut insides) = (own.clone(), own);
        for (call, rule, ty) in itertools::izip!(calls, rules, &types) {
            let (at_edge, inside) = carry.value(call, rule, ty)?;
            at_edges.push(carry.cutter.named(at_edge));
            insides.push(inside);
        }

        // Kept, since rows that tie might be numbered otherwise if they were computed again.
        let all =
            send_home(carry.cutter, rows.then(|it| with_windows(it, carry.within.named.clone()))?)?;
        let is_edge = carry.is_edge(carry.edges);
        let edges = all.clone().then(|it| filter(it, is_edge.clone()))?;
        let mut edges = carry.cutter.by_hash(edges, &keys)?;
        for calls in &carry.across {
            edges = edges.then(|it| with_windows(it, calls.named.clone()))?;
        }
        let edges = send_home(carry.cutter, edges)?.plan;
        let inside = carry.bring_in(filter(all.plan, !is_edge)?, edges.clone())?;
        let edges = project(edges, at_edges)?;
        let schema = Arc::clone(edges.schema());
        let inputs = vec![Arc::new(named_as(inside, insides, &schema)?), Arc::new(edges)];
        Ok(Some(Fragment::new(LogicalPlan::Union(Union { inputs, schema }), all.spread)))
    }
}

fn per_second(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    }
}
