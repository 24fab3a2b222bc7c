//! Steps around the calls that [`EdgeCases`](super::edges::EdgeCases) cannot write in other words.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array, new_null_array};
use arrow::compute::{cast, is_null, nullif};
use arrow::datatypes::{DataType, Float64Type, Int64Type, TimeUnit};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::{ScalarValue, exec_err};
use datafusion::error::Result;
use datafusion::functions::datetime::to_timestamp_nanos;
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
    /// `array_length` would panic below an empty list.
    Dimension,
    /// `map` would give one row's values to another's keys, if it has more of the one.
    Pairs,
    /// `to_timestamp_seconds` and its like would round a time before 1970 up.
    Floor,
    /// `array_has_any` would be false for a null list beside a constant that is empty.
    NullLists,
    /// Only hides the function's own simplifier.
    Unsimplified,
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
            Self::Unsimplified => return function.invoke_with_args(call),
            Self::NullLists => {
                let lists = call.args.clone();
                let mut found = function.invoke_with_args(call)?.into_array(rows)?;
                for list in lists {
                    found = match list {
                        ColumnarValue::Array(lists) => nullif(&found, &is_null(&lists)?)?,
                        ColumnarValue::Scalar(list) if list.is_null() => new_null_array(&ty, rows),
                        ColumnarValue::Scalar(_) => found,
                    };
                }
                found
            }
            Self::Dimension => {
                let lists = call.args[0].to_array(rows)?;
                let dimensions = integers(&call.args[1])?;
                let lengths =
                    dimensions.iter().enumerate().map(|(row, it)| length(&lists, row, it?));
                Arc::new(lengths.collect::<Int64Array>())
            }
            Self::Pairs => {
                let (keys, values) = (call.args[0].to_array(rows)?, call.args[1].to_array(rows)?);
                let mut lengths =
                    (0..rows).filter_map(|at| length(&keys, at, 1).zip(length(&values, at, 1)));
                if let Some((keys, values)) = lengths.find(|(keys, values)| keys != values) {
                    return exec_err!("`map` is given lists of {keys} keys and {values} values");
                }
                return function.invoke_with_args(call);
            }
            Self::Floor => {
                let DataType::Timestamp(_, zone) = &ty else {
                    return function.invoke_with_args(call);
                };
                let nanos = DataType::Timestamp(TimeUnit::Nanosecond, zone.clone());
                let cut = function.invoke_with_args(call.clone())?;
                let units = integers(&cut)?;
                if units.iter().flatten().all(|it| it > 0) {
                    return Ok(cut);
                }
                // It fails only for a time before 1678, which has no count of nanoseconds.
                let Ok(exact) = to_timestamp_nanos(&call.config_options).invoke_with_args(call)
                else {
                    return Ok(cut);
                };
                let exact = integers(&exact)?;
                let cut = integers(&column(&cut, nanos)?.into())?;
                let floors = izip!(&units, &cut, &exact)
                    .map(|(units, cut, exact)| Some(units? - i64::from(cut > exact)));
                Arc::new(floors.collect::<Int64Array>())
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

/// Of the list in a `row`, or in a later dimension that of its first item.
fn length(lists: &ArrayRef, row: usize, dimension: i64) -> Option<i64> {
    let items = match lists.data_type() {
        _ if dimension < 1 || row >= lists.len() || lists.is_null(row) => return None,
        DataType::List(_) => lists.as_list::<i32>().value(row),
        DataType::LargeList(_) => lists.as_list::<i64>().value(row),
        DataType::FixedSizeList(..) => lists.as_fixed_size_list().value(row),
        _ => return None,
    };
    if dimension == 1 { Some(items.len() as i64) } else { length(&items, 0, dimension - 1) }
}

/// A place before the first part is as empty as one after the last.
fn from_start(text: &str, mark: &str, place: i64) -> i64 {
    if place >= 0 || mark.is_empty() {
        return place;
    }
    let beyond = text.split(mark).count() as i64 + 1;
    if beyond + place > 0 { beyond + place } else { beyond }
}
