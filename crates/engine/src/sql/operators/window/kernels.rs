//! The common window functions, over many partitions in one call.
//!
//! Each gives what DataFusion gives for the partitions one by one. Any function, frame or type
//! that is not named here is left to DataFusion.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, AsArray, BooleanArray, Int64Array, PrimitiveArray,
    RecordBatch, UInt32Array, UInt64Array,
};
use arrow::compute::{interleave, take};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Decimal256Type, Float64Type};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{EmitTo, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
    StandardWindowFunctionExpr,
};
use datafusion::physical_plan::windows::{WindowExpr, WindowUDFExpr};
use rebundle_columnar::{Scale, weight};

use super::frames::Framed;
use super::{LONG_BYTES, runs};

/// A moving frame costs a pass for each of its rows, so wide ones are left to DataFusion.
const NEAR_ROWS: u64 = 10;

pub struct Partitions<'a> {
    pub rows: &'a RecordBatch,
    /// They tile `rows`, and none is empty.
    pub ranges: Vec<Range<usize>>,
}

/// The call, unless `function` is an aggregate.
pub fn standard(function: &dyn WindowExpr) -> Option<&WindowUDFExpr> {
    let standard = function.as_any().downcast_ref::<StandardWindowExpr>()?;
    standard.get_standard_func_expr().as_any().downcast_ref()
}

/// Whether it is `first_value`, `last_value` or `nth_value`.
pub fn picks_in_frames(function: &dyn WindowExpr) -> bool {
    standard(function).is_some_and(|it| it.fun().name().ends_with("_value"))
}

/// An aggregate's `FILTER`.
pub fn condition(function: &dyn WindowExpr) -> Option<&Arc<dyn PhysicalExpr>> {
    Framed::of(function)?.window.filter_expr()
}

impl Partitions<'_> {
    /// `None` if there is no kernel for it.
    pub fn evaluate(&self, function: &dyn WindowExpr) -> Result<Option<ArrayRef>> {
        let any = function.as_any();
        if let Some(aggregate) = any.downcast_ref::<PlainAggregateWindowExpr>() {
            return self.aggregate(aggregate);
        }
        if let Some(aggregate) = any.downcast_ref::<SlidingAggregateWindowExpr>() {
            return self.moving(aggregate);
        }
        let Some(call) = standard(function).filter(|call| !call.ignore_nulls()) else {
            return Ok(None);
        };
        match call.fun().name() {
            "row_number" => Ok(Some(self.numbers(|partition, row| row - partition.start))),
            "rank" => {
                let peers = self.peers(function)?;
                Ok(Some(self.numbers(|partition, row| peers[row].start - partition.start)))
            }
            "dense_rank" => {
                let (peers, mut rank) = (self.peers(function)?, 0);
                Ok(Some(self.numbers(|partition, row| {
                    let step = usize::from(peers[row].start == row);
                    rank = if row == partition.start { 0 } else { rank + step };
                    rank
                })))
            }
            "lag" | "lead" => offset(call).map(|offset| self.shift(function, offset)).transpose(),
            "first_value" | "last_value" | "nth_value" => {
                let Some(frames) = self.growing_frames(function)? else { return Ok(None) };
                let values = function.evaluate_args(self.rows)?;
                call.create_evaluator()?.evaluate_ranges(&values, &frames).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// A value for each row, from its partition and its place in the batch.
    fn each_row<T>(&self, mut value: impl FnMut(&Range<usize>, usize) -> T) -> Vec<T> {
        let mut values = Vec::with_capacity(self.rows.num_rows());
        for partition in &self.ranges {
            values.extend(partition.clone().map(|row| value(partition, row)));
        }
        values
    }

    /// `place` counts from zero, and SQL from one.
    fn numbers(&self, mut place: impl FnMut(&Range<usize>, usize) -> usize) -> ArrayRef {
        Arc::new(UInt64Array::from(
            self.each_row(|partition, row| place(partition, row) as u64 + 1),
        ))
    }

    /// For each row, the rows of its partition that the function's order cannot tell from it.
    fn peers(&self, function: &dyn WindowExpr) -> Result<Vec<Range<usize>>> {
        let (runs, mut at) = (runs(self.rows, function.order_by())?, 0);
        Ok(self.each_row(|partition, row| {
            at += usize::from(row == runs[at].end);
            runs[at].start.max(partition.start)..runs[at].end.min(partition.end)
        }))
    }

    /// Each row's frame, if all start with their partition and hold their own row.
    fn growing_frames(&self, function: &dyn WindowExpr) -> Result<Option<Vec<Range<usize>>>> {
        let frame = function.get_window_frame();
        Ok(match &frame.end_bound {
            _ if !frame.start_bound.is_unbounded() => None,
            WindowFrameBound::CurrentRow if frame.units == WindowFrameUnits::Rows => {
                Some(self.each_row(|partition, row| partition.start..row + 1))
            }
            WindowFrameBound::CurrentRow => {
                let peers = self.peers(function)?;
                Some(self.each_row(|partition, row| partition.start..peers[row].end))
            }
            end if end.is_unbounded() => Some(self.each_row(|partition, _| partition.clone())),
            _ => None,
        })
    }

    /// The value `offset` rows on, which is not zero, or else the default.
    fn shift(&self, function: &dyn WindowExpr, offset: isize) -> Result<ArrayRef> {
        let values = function.evaluate_args(self.rows)?.swap_remove(0);
        // A row that is alone has no neighbour.
        let default = function.evaluate(&self.rows.slice(0, 1))?;
        let picks = self.each_row(|partition, row| {
            let other = row.checked_add_signed(offset).filter(|other| partition.contains(other));
            other.map_or((1, 0), |other| (0, other))
        });
        Ok(interleave(&[&values, &default], &picks)?)
    }

    /// Over a few rows around each row. Each frame is a group, which gets one row in each pass.
    fn moving(&self, function: &SlidingAggregateWindowExpr) -> Result<Option<ArrayRef>> {
        let (aggregate, frame) = (function.get_aggregate_expr(), function.get_window_frame());
        let (Some(first), Some(last)) = (near(&frame.start_bound), near(&frame.end_bound)) else {
            return Ok(None);
        };
        if frame.units != WindowFrameUnits::Rows
            || !(first..=last).contains(&0)
            || !matches!(aggregate.fun().name(), "count" | "sum" | "avg" | "min" | "max")
            || !aggregate.groups_accumulator_supported()
            || function.filter_expr().is_some()
            || aggregate.is_distinct()
        {
            return Ok(None);
        }
        let values = function.evaluate_args(self.rows)?;
        let mut frames = aggregate.create_groups_accumulator()?;
        for offset in first..=last {
            let owners = self.each_row(|partition, row| {
                row.checked_add_signed(-offset).filter(|owner| partition.contains(owner))
            });
            let is_owned = BooleanArray::from_iter(owners.iter().map(Option::is_some));
            let groups: Vec<usize> = owners.iter().map(|owner| owner.unwrap_or(0)).collect();
            frames.update_batch(&values, &groups, Some(&is_owned), groups.len())?;
        }
        frames.evaluate(EmitTo::All).map(Some)
    }

    fn aggregate(&self, function: &PlainAggregateWindowExpr) -> Result<Option<ArrayRef>> {
        let aggregate = function.get_aggregate_expr();
        if function.filter_expr().is_some() || aggregate.is_distinct() {
            return Ok(None);
        }
        let values = function.evaluate_args(self.rows)?;
        if function.is_constant_in_partition() && aggregate.groups_accumulator_supported() {
            let groups =
                self.ranges.iter().enumerate().flat_map(|(at, rows)| repeat_n(at, rows.len()));
            let groups: Vec<usize> = groups.collect();
            let mut totals = aggregate.create_groups_accumulator()?;
            totals.update_batch(&values, &groups, None, self.ranges.len())?;
            let totals = [totals.evaluate(EmitTo::All)?];
            let copies = self.ranges.iter().enumerate();
            let copies =
                copies.map(|(at, rows)| rows.len() * weight(&totals, at..at + 1, Scale::Memory));
            let ty = totals[0].data_type();
            let is_light =
                ty.is_primitive() || matches!(ty, DataType::Utf8View | DataType::BinaryView);
            // One by one, they are charged.
            if !is_light && copies.sum::<usize>() > LONG_BYTES {
                return Ok(None);
            }
            let groups = UInt32Array::from_iter_values(groups.into_iter().map(|at| at as u32));
            return Ok(Some(take(&totals[0], &groups, None)?));
        }
        let ([values], Some(frames)) = (&values[..], self.growing_frames(function)?) else {
            return Ok(None);
        };
        let field = aggregate.field();
        Ok(match (aggregate.fun().name(), values.data_type()) {
            ("count", _) => {
                let nulls = values.logical_nulls();
                let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
                let counts = running(&frames, 0, |count, row| count + i64::from(is_valid(row)));
                Some(Arc::new(Int64Array::from_iter_values(counts)))
            }
            // Sums of integers have been widened to decimals, in which they cannot overflow.
            ("sum", DataType::Decimal128(..)) => {
                Some(sums::<Decimal128Type>(values, &frames, field.data_type()))
            }
            ("sum", DataType::Decimal256(..)) => {
                Some(sums::<Decimal256Type>(values, &frames, field.data_type()))
            }
            ("sum", DataType::Float64) => {
                Some(sums::<Float64Type>(values, &frames, field.data_type()))
            }
            _ => None,
        })
    }
}

/// How many rows after the current one a frame starts or ends, if that is near it.
fn near(bound: &WindowFrameBound) -> Option<isize> {
    match bound {
        WindowFrameBound::Preceding(ScalarValue::UInt64(Some(rows @ ..=NEAR_ROWS))) => {
            Some(-(*rows as isize))
        }
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Following(ScalarValue::UInt64(Some(rows @ ..=NEAR_ROWS))) => {
            Some(*rows as isize)
        }
        _ => None,
    }
}

/// How many rows on `lag` or `lead` looks, if that is a plain number other than zero.
pub fn offset(call: &WindowUDFExpr) -> Option<isize> {
    let distance = match call.args().get(1) {
        None => 1,
        Some(given) => match given.downcast_ref::<Literal>()?.value() {
            ScalarValue::Int64(Some(distance)) if *distance != 0 => (*distance).try_into().ok()?,
            _ => return None,
        },
    };
    let looks_back = (call.fun().name() == "lag") != call.is_reversed();
    if looks_back { isize::checked_neg(distance) } else { Some(distance) }
}

/// Folds the rows of each frame. A frame extends the one before it, or starts at that one's end.
fn running<T: Copy>(
    frames: &[Range<usize>],
    empty: T,
    add: impl Fn(T, usize) -> T,
) -> impl Iterator<Item = T> {
    let (mut total, mut folded) = (empty, 0);
    frames.iter().map(move |frame| {
        let before = if frame.start == folded { empty } else { total };
        (total, folded) = ((folded..frame.end).fold(before, &add), frame.end);
        total
    })
}

fn sums<T: ArrowPrimitiveType>(
    values: &ArrayRef,
    frames: &[Range<usize>],
    output: &DataType,
) -> ArrayRef {
    let values = values.as_primitive::<T>();
    let sums = running(frames, None, |sum: Option<T::Native>, row| match values.is_valid(row) {
        true => Some(sum.unwrap_or(T::Native::ZERO).add_wrapping(values.value(row))),
        false => sum,
    });
    Arc::new(sums.collect::<PrimitiveArray<T>>().with_data_type(output.clone()))
}
