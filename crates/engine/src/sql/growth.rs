//! Foresees the size of values that are far larger than what they are made from, such as `range(n)`.
//!
//! An expression is computed for a whole batch at once, and nothing counts what it builds. DataFusion
//! also copies a constant once for each row, so the list in `unnest(range(100000))` would take 6.5 GB.

use std::slice::from_ref;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, IntervalMonthDayNanoType, IntervalUnit, TimeUnit};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::{ColumnarValue, Expr};
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use itertools::Itertools;
use rebundle_abi::ORDER_GUARD;
use rebundle_columnar::{Scale, weight};

use super::whole::MATCHES;
use crate::batches::BATCH_BYTES;

/// A whole batch of these is small.
const HARMLESS_BYTES: f64 = 512.0;
/// For a row whose size cannot be told.
const UNKNOWN_BYTES: f64 = (BATCH_BYTES / 64) as f64;
const DAY_NANOSECONDS: f64 = 86_400e9;

type Physical = Arc<dyn PhysicalExpr>;

#[derive(Clone, Debug)]
pub struct Growth(Vec<Value>);

/// With the arguments that its size follows from.
#[derive(Clone, Debug)]
enum Value {
    Constant {
        bytes: f64,
    },
    /// Its end; or its start, its end and perhaps a step.
    Series(Vec<Physical>),
    Repeated {
        item: Physical,
        count: Physical,
    },
    Padded {
        item_bytes: f64,
        count: Physical,
    },
}

/// Whether `expr` calls a function that a [`Growth`] may watch.
pub fn may_grow(expr: &Expr) -> Result<bool> {
    const GROWING: [&str; 7] =
        ["array_repeat", "array_resize", "generate_series", "lpad", "range", "repeat", "rpad"];
    expr.exists(|it| Ok(matches!(it, Expr::ScalarFunction(call) if GROWING.contains(&call.name()))))
}

impl Growth {
    /// `None` if no value of these is much larger than its row.
    pub fn of(exprs: &[Physical]) -> Result<Option<Self>> {
        let constants = exprs.iter().filter_map(|expr| expr.downcast_ref::<Literal>());
        let constants = constants.map(|it| Value::Constant { bytes: it.value().size() as f64 });
        let mut values = constants.collect_vec();
        for expr in exprs {
            expr.apply(|expr| {
                values.extend(Value::of(expr));
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        values.retain(|value| !value.is_harmless() && value.can_be_foreseen());
        Ok((!values.is_empty()).then_some(Self(values)))
    }

    /// Cuts `batch` into pieces whose values fit in memory.
    pub fn pieces(&self, batch: &RecordBatch) -> Vec<RecordBatch> {
        let mut bytes = vec![0.0; batch.num_rows()];
        self.add_bytes(batch, &mut bytes);
        cut(batch, &bytes)
    }

    /// Adds to each row's `bytes`. It looks at rows that a condition would spare, so it never fails.
    pub fn add_bytes(&self, batch: &RecordBatch, bytes: &mut [f64]) {
        for value in &self.0 {
            let sizes = value.bytes(batch).unwrap_or_else(|_| vec![UNKNOWN_BYTES]);
            bytes
                .iter_mut()
                .zip(sizes.iter().cycle())
                .for_each(|(all, more)| *all += more.max(0.0));
        }
    }
}

/// Into pieces whose `bytes` fit a batch, or that are one row.
pub fn cut(batch: &RecordBatch, bytes: &[f64]) -> Vec<RecordBatch> {
    let (mut pieces, mut start, mut held) = (Vec::new(), 0, 0.0);
    for (row, bytes) in bytes.iter().enumerate() {
        if row > start && held + bytes > BATCH_BYTES as f64 {
            pieces.push(batch.slice(start, row - start));
            (start, held) = (row, 0.0);
        }
        held += bytes;
    }
    pieces.push(batch.slice(start, bytes.len() - start));
    pieces
}

impl Value {
    fn of(expr: &Physical) -> Option<Self> {
        let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
        let argument = |at: usize| call.args().get(at).cloned();
        Some(match call.name() {
            "range" | "generate_series" => Self::Series(call.args().to_vec()),
            "repeat" | "array_repeat" => Self::Repeated { item: argument(0)?, count: argument(1)? },
            "lpad" | "rpad" => Self::Padded { item_bytes: 1.0, count: argument(1)? },
            "array_resize" => Self::Padded { item_bytes: 16.0, count: argument(1)? },
            MATCHES => Self::Padded { item_bytes: 1.0, count: argument(0)? },
            _ => return None,
        })
    }

    fn is_harmless(&self) -> bool {
        let is_constant = match self {
            Self::Constant { .. } => true,
            Self::Padded { count, .. } => count.is::<Literal>(),
            Self::Series(_) | Self::Repeated { .. } => false,
        };
        let no_rows = || RecordBatch::new_empty(Arc::new(arrow::datatypes::Schema::empty()));
        is_constant && self.bytes(&no_rows()).is_ok_and(|bytes| bytes[0] <= HARMLESS_BYTES)
    }

    /// Not if that would itself build such a value, or show a guard rows that it is spared.
    fn can_be_foreseen(&self) -> bool {
        let is_unsafe = |expr: &Physical| {
            let call = expr.downcast_ref::<ScalarFunctionExpr>();
            Ok(Self::of(expr).is_some_and(|inner| !inner.is_harmless())
                || call.is_some_and(|call| call.name() == ORDER_GUARD))
        };
        let is_safe = |expr: &Physical| expr.exists(is_unsafe).is_ok_and(|found| !found);
        match self {
            Self::Constant { .. } => true,
            Self::Series(bounds) => bounds.iter().all(is_safe),
            Self::Repeated { item, count } => is_safe(item) && is_safe(count),
            Self::Padded { count, .. } => is_safe(count),
        }
    }

    /// For each row, or one for all.
    fn bytes(&self, batch: &RecordBatch) -> Result<Vec<f64>> {
        let column = |expr: &Physical| match expr.evaluate(batch)? {
            ColumnarValue::Array(values) => Ok(values),
            ColumnarValue::Scalar(value) => value.to_array(),
        };
        let number = |expr: &Physical| numbers(&column(expr)?);
        Ok(match self {
            Self::Constant { bytes } => vec![*bytes],
            Self::Padded { item_bytes, count } => {
                combine(&number(count)?, &[*item_bytes], |a, b| a * b)
            }
            Self::Repeated { item, count } => {
                let items = column(item)?;
                let size = |row| weight(from_ref(&items), row..row + 1, Scale::File) as f64;
                combine(&(0..items.len()).map(size).collect_vec(), &number(count)?, |a, b| a * b)
            }
            Self::Series(bounds) => {
                let bounds: Vec<_> = bounds.iter().map(number).try_collect()?;
                let spans = match &bounds[..] {
                    [start, end, ..] => combine(end, start, |a, b| a - b),
                    end => end.concat(),
                };
                let steps = bounds.get(2).map_or(&[1.0][..], |steps| steps);
                combine(&spans, steps, |span, step| size_of::<i64>() as f64 * span / step)
            }
        })
    }
}

/// Each has a value for every row, or one for all.
fn combine(a: &[f64], b: &[f64], join: impl Fn(f64, f64) -> f64) -> Vec<f64> {
    let pairs = a.iter().cycle().zip(b.iter().cycle()).take(a.len().max(b.len()));
    pairs.map(|(a, b)| join(*a, *b)).collect()
}

/// Times count in nanoseconds. A null is not a number, and so adds nothing.
fn numbers(values: &ArrayRef) -> Result<Vec<f64>> {
    let values = match values.data_type() {
        DataType::Interval(_) => {
            let steps = cast(values, &DataType::Interval(IntervalUnit::MonthDayNano))?;
            let steps = steps.as_primitive::<IntervalMonthDayNanoType>().values().iter();
            let days = |months: i32, days: i32| 30.0 * f64::from(months) + f64::from(days);
            let steps =
                steps.map(|it| days(it.months, it.days) * DAY_NANOSECONDS + it.nanoseconds as f64);
            return Ok(steps.collect());
        }
        time if time.is_temporal() => {
            cast(values, &DataType::Timestamp(TimeUnit::Nanosecond, None))?
        }
        _ => Arc::clone(values),
    };
    let values = cast(&values, &DataType::Float64)?;
    Ok(values.as_primitive::<Float64Type>().iter().map(|it| it.unwrap_or(f64::NAN)).collect())
}
