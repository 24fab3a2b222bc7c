//! Which window functions can be computed stretch by stretch, and how.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{Expr, WindowFrame, WindowFrameBound, WindowFrameUnits, cast, when};

use crate::sql::stages::guards::has_guard;

/// With a longer reach, most rows would be at an edge.
const MAX_REACH: u64 = 10_000;

/// How a function's value follows from those within stretches.
#[derive(Clone, Copy)]
pub enum Rule {
    /// It reads at most so many rows before and after its own.
    Near(u64, u64),
    /// Its frame is all earlier rows, or with `true` all rows.
    Total(Fold, bool),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fold {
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
    pub fn of(call: &WindowFunction, ty: &DataType) -> Option<Self> {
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

    /// Whether no later row has a say in the value.
    pub fn looks_back(self) -> bool {
        matches!(self, Self::Near(_, 0) | Self::Total(_, false))
    }

    /// Whether it matters which of the rows that tie is at a stretch's edge.
    pub fn minds_ties(self) -> bool {
        matches!(self, Self::Near(..) | Self::Total(Fold::First | Fold::Last, _))
    }
}

impl Fold {
    /// A row's value, from what was `carried` into its stretch and its `own` value there.
    pub fn join(self, carried: Expr, own: Expr, ty: &DataType) -> Result<Expr> {
        let (a, b) = (carried.clone(), own.clone());
        let both = match self {
            Self::Sum | Self::Rank | Self::Mean => cast(a + b, ty.clone()),
            Self::Least => when(a.clone().lt(b.clone()), a).otherwise(b)?,
            Self::Greatest => when(a.clone().gt(b.clone()), a).otherwise(b)?,
            Self::First => a,
            Self::Last => b,
        };
        when(carried.clone().is_null(), own.clone()).when(own.is_null(), carried).otherwise(both)
    }
}
