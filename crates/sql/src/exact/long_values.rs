//! Foresees the size of a value that is far larger than what it is made from, such as `range(n)`.
//!
//! DataFusion builds it without counting its memory. A constant one is built while planning, and
//! then copied with each copy of the plan.

use std::slice::from_ref;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, IntervalMonthDayNanoType, IntervalUnit, TimeUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue, resources_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryLimit, human_readable_size};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF};
use itertools::Itertools;
use rebundle_columnar::{Scale, weight};

use super::wrapped::Around;

const MAX_FOLDED_BYTES: usize = 16 << 20;
/// However much memory there is.
const MAX_VALUE_BYTES: usize = 1 << 31;
const DAY_NANOSECONDS: f64 = 86_400e9;

/// How the size of a function's value follows from some of its arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Length {
    /// From its end; or its start, its end and perhaps a step.
    Series,
    /// From an item and a count.
    Repeated,
    /// From a text and a count.
    RepeatedText,
    /// From a count.
    Padded { item_bytes: u8 },
}

impl Length {
    pub fn of(function: &str) -> Option<Self> {
        Some(match function {
            "range" | "generate_series" => Self::Series,
            "array_repeat" => Self::Repeated,
            "repeat" => Self::RepeatedText,
            "lpad" | "rpad" => Self::Padded { item_bytes: 1 },
            "array_resize" => Self::Padded { item_bytes: 16 },
            _ => return None,
        })
    }

    /// Those of a call's arguments that it follows from.
    pub fn deciding<T>(self, arguments: &[T]) -> &[T] {
        if let Self::Padded { .. } = self { &arguments[1..2] } else { arguments }
    }

    /// For each row, or one for all.
    pub fn bytes(self, deciding: &[ColumnarValue]) -> Result<Vec<f64>> {
        let column = |it: &ColumnarValue| it.to_array(1);
        let columns: Vec<_> = deciding.iter().map(column).try_collect()?;
        let first = &columns[0];
        let item_bytes = match self {
            Self::Padded { item_bytes } => vec![item_bytes.into()],
            Self::Repeated => {
                let size = |row| weight(from_ref(first), row..row + 1, Scale::File) as f64;
                (0..first.len()).map(size).collect()
            }
            Self::RepeatedText => {
                let texts = cast(first, &DataType::Utf8View)?;
                texts.as_string_view().iter().map(|it| it.map_or(0, str::len) as f64).collect()
            }
            Self::Series => {
                let bounds: Vec<_> = columns.iter().map(numbers).try_collect()?;
                let spans = match &bounds[..] {
                    [start, end, ..] => combine(end, start, |a, b| a - b),
                    end => end.concat(),
                };
                let steps = bounds.get(2).map_or(&[1.0][..], |steps| steps);
                return Ok(combine(&spans, steps, |span, step| {
                    size_of::<i64>() as f64 * span / step
                }));
            }
        };
        Ok(combine(&item_bytes, &numbers(&columns[columns.len() - 1])?, |a, b| a * b))
    }
}

/// Runs after type coercion.
#[derive(Debug)]
pub struct BoundLongValues {
    most_bytes: usize,
}

impl BoundLongValues {
    /// Takes the memory of the operators, which have about a third of a slot's.
    pub fn new(operators: MemoryLimit) -> Self {
        let most_bytes = match operators {
            MemoryLimit::Finite(bytes) => bytes.saturating_mul(2),
            MemoryLimit::Infinite | MemoryLimit::Unknown => usize::MAX,
        };
        Self { most_bytes: most_bytes.clamp(4 * MAX_FOLDED_BYTES, MAX_VALUE_BYTES) }
    }
}

impl FunctionRewrite for BoundLongValues {
    fn name(&self) -> &str {
        "bound_long_values"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        _: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        match &mut expr {
            Expr::ScalarFunction(call) if let Some(length) = Length::of(call.name()) => {
                call.func = Bounded { length, most_bytes: self.most_bytes }.wrap(&call.func);
                Ok(Transformed::yes(expr))
            }
            _ => Ok(Transformed::no(expr)),
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Bounded {
    length: Length,
    most_bytes: usize,
}

impl Bounded {
    /// The function itself says what is wrong with arguments that give no size.
    fn largest(&self, arguments: &[ColumnarValue]) -> usize {
        let sizes = self.length.bytes(self.length.deciding(arguments)).unwrap_or_default();
        sizes.into_iter().filter(|it| it.is_finite()).fold(0.0, f64::max) as usize
    }
}

impl Around for Bounded {
    fn may_fold(&self, constants: &[&ScalarValue]) -> bool {
        let arguments = constants.iter().map(|it| ScalarValue::clone(it).into()).collect_vec();
        self.largest(&arguments) <= MAX_FOLDED_BYTES
    }

    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let bytes = self.largest(&call.args);
        if bytes > self.most_bytes {
            let [bytes, most] = [bytes, self.most_bytes].map(human_readable_size);
            let name = function.name();
            return resources_err!("one value of `{name}` would take {bytes}, and may take {most}");
        }
        function.invoke_with_args(call)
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
