//! Steps around the calls that [`EdgeCases`](super::edges::EdgeCases) cannot write in other words.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type, TimeUnit};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF};
use itertools::{Itertools, izip};

use super::wrapped::Around;

/// Longer than any list, and yet an index may be added to it.
const MAX_STRIDE: i64 = 1 << 30;

#[derive(Debug, PartialEq, Eq, Hash)]
pub enum Mend {
    /// `array_slice` would overflow its index.
    Stride,
    /// `split_part` would search from the end, and so cut `:::` elsewhere.
    PartFromEnd,
    /// `trunc` would give no number where its power of ten leaves a double's range.
    Places,
    /// `date_bin` would give a negative time for a bin that begins before midnight.
    Midnight,
    /// `array_sort` would take its order from the first row.
    EachRow,
}

impl Around for Mend {
    fn invoke(&self, function: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (rows, ty) = (call.number_rows, call.return_type().clone());
        let column = |it: &ColumnarValue, ty| -> Result<_> { Ok(cast(&it.to_array(rows)?, &ty)?) };
        let integers = |it: &ColumnarValue| -> Result<Int64Array> {
            Ok(column(it, DataType::Int64)?.as_primitive().clone())
        };
        let values: ArrayRef = match self {
            Self::Stride => {
                let strides: Int64Array =
                    integers(&call.args[3])?.unary(|it| it.clamp(-MAX_STRIDE, MAX_STRIDE));
                call.args[3] = ColumnarValue::Array(Arc::new(strides));
                return function.invoke_with_args(call);
            }
            Self::PartFromEnd => {
                let texts = column(&call.args[0], DataType::Utf8View)?;
                let marks = column(&call.args[1], DataType::Utf8View)?;
                let places = integers(&call.args[2])?;
                let places = izip!(texts.as_string_view(), marks.as_string_view(), &places)
                    .map(|(text, mark, place)| Some(from_start(text?, mark?, place?)));
                call.args[2] = ColumnarValue::Array(Arc::new(places.collect::<Int64Array>()));
                return function.invoke_with_args(call);
            }
            Self::Places => {
                let (given, places) =
                    (column(&call.args[0], DataType::Float64)?, integers(&call.args[1])?);
                let cut = column(&function.invoke_with_args(call)?, DataType::Float64)?;
                let [given, cut] = [&given, &cut].map(|it| it.as_primitive::<Float64Type>());
                let cut = izip!(given, cut, &places).map(|(given, cut, places)| match places? {
                    -400..400 if cut?.is_finite() => cut,
                    ..0 if given?.is_finite() => Some(0.0),
                    _ => given,
                });
                Arc::new(cut.collect::<Float64Array>())
            }
            Self::Midnight => {
                let nanos = DataType::Time64(TimeUnit::Nanosecond);
                let starts = column(&function.invoke_with_args(call)?, nanos.clone())?;
                let starts = integers(&starts.into())?;
                cast(&starts.unary::<_, Int64Type>(|it| it.rem_euclid(NANOSECONDS_IN_DAY)), &nanos)?
            }
            Self::EachRow if rows == 0 => arrow::array::new_empty_array(&ty),
            Self::EachRow => {
                let columns: Vec<_> = call.args.iter().map(|it| it.to_array(rows)).try_collect()?;
                let value = |row| {
                    let args = columns.iter().map(|it| it.slice(row, 1).into()).collect();
                    let call = ScalarFunctionArgs { args, number_rows: 1, ..call.clone() };
                    ScalarValue::try_from_array(&function.invoke_with_args(call)?.to_array(1)?, 0)
                };
                ScalarValue::iter_to_array((0..rows).map(value).collect::<Result<Vec<_>>>()?)?
            }
        };
        Ok(cast(&values, &ty)?.into())
    }
}

/// A place before the first part is as empty as one after the last.
fn from_start(text: &str, mark: &str, place: i64) -> i64 {
    if place >= 0 || mark.is_empty() {
        return place;
    }
    let beyond = text.split(mark).count() as i64 + 1;
    if beyond + place > 0 { beyond + place } else { beyond }
}
