//! Casts that change no value. Arrow's own round, truncate and give nulls.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Decimal256Array, Int64Array, ListArray, MapArray,
    RecordBatch, StructArray, new_null_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::kernels::cast_utils::parse_decimal;
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{cast, is_null, nullif};
use arrow::datatypes::{
    DataType, Decimal128Type, Decimal256Type, Field, FieldRef, Fields, Float64Type, Int64Type,
    Schema, SchemaRef, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
    TimestampNanosecondType, UInt32Type, UInt64Type,
};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use arrow::util::display::array_value_to_string;
use rebundle_model::Problem;

use super::scan_type;
use super::target::describe;

const MAX_SHOWN_CHARS: usize = 100;

/// Why a column cannot be cast. It reads on from the column's name.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Loss {
    #[error("is {from}, not {to}")]
    Type { from: String, to: String },
    #[error("holds {value}, which {to} cannot store exactly")]
    Value { value: String, to: String, hint: &'static str },
    #[error("has an undeclared field `{0}`")]
    Field(String),
    #[error("holds a map that has the key {0} twice")]
    Key(String),
    #[error("cannot be converted: {0}")]
    Arrow(#[from] ArrowError),
}

/// Casts a batch to a target's schema, matching columns by name.
pub fn conform(batch: &RecordBatch, target: &SchemaRef) -> Result<RecordBatch, Problem> {
    let (fields, wanted) = (batch.schema_ref().fields(), target.fields());
    // Columns mostly come in order, and a search for each would be quadratic in a wide table.
    let position = |among: &Fields, index: usize, name: &str| match among.get(index) {
        Some(field) if field.name() == name => Some(index),
        _ => among.find(name).map(|(index, _)| index),
    };
    for (index, name) in fields.iter().map(|field| field.name()).enumerate() {
        position(wanted, index, name)
            .ok_or_else(|| differs(format!("the output has an undeclared column `{name}`")))?;
    }
    if fields.len() > wanted.len() {
        return Err(differs("the output has two columns of one name".to_owned()));
    }
    let column = |(index, field): (usize, &FieldRef)| {
        let name = field.name();
        let index = position(fields, index, name)
            .ok_or_else(|| differs(format!("the output lacks column `{name}`")))?;
        let column = cast_exact(batch.column(index), field.data_type());
        column.and_then(|column| check_values(&column).map(|()| column)).map_err(|loss| {
            let message = format!("column `{name}` {loss}");
            match loss {
                Loss::Value { hint, .. } => Problem::invalid(message).hint(hint),
                Loss::Key(_) => Problem::invalid(message)
                    .hint("give each key one value, or store a list of structs"),
                Loss::Type { .. } | Loss::Field(_) | Loss::Arrow(_) => differs(message),
            }
        })
    };
    let columns = wanted.iter().enumerate().map(column).collect::<Result<_, _>>()?;
    RecordBatch::try_new(target.clone(), columns).map_err(|error| differs(error.to_string()))
}

/// As [`conform`], but text and binary keep the batch's own layouts, which need no cast.
pub fn conform_keeping_layouts(
    batch: &RecordBatch,
    target: &Schema,
) -> Result<RecordBatch, Problem> {
    use DataType::*;
    let given = batch.schema_ref().fields();
    let fields = target.fields().iter().enumerate().map(|(index, field)| {
        let in_order = given.get(index).filter(|given| given.name() == field.name());
        let given = in_order.or_else(|| Some(given.find(field.name())?.1));
        match (given.map(|given| given.data_type()), field.data_type()) {
            (Some(ty @ (Binary | FixedSizeBinary(1..))), BinaryView)
            | (Some(ty @ Utf8), Utf8View) => Field::new(field.name(), ty.clone(), true).into(),
            _ => field.clone(),
        }
    });
    conform(batch, &Arc::new(Schema::new(fields.collect::<Fields>())))
}

fn differs(what: String) -> Problem {
    Problem::invalid(what).hint("every batch must have exactly the declared columns")
}

pub(crate) fn cast_exact(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, Loss> {
    use DataType::*;
    let from = array.data_type();
    match (from, to) {
        (Null, _) => Ok(new_null_array(to, array.len())),
        (Dictionary(_, values), _) => cast_exact(&cast(array, values)?, to),
        (RunEndEncoded(_, values), _) => cast_exact(&cast(array, values.data_type())?, to),
        (
            LargeList(item) | FixedSizeList(item, _) | ListView(item) | LargeListView(item),
            List(_),
        ) => cast_exact(&cast(array, &List(item.clone()))?, to),
        (List(_), List(item)) => {
            let list = array.as_list::<i32>();
            let (offsets, values) = used_values(list.offsets(), list.values());
            let values = cast_exact(&values, item.data_type())?;
            Ok(Arc::new(ListArray::try_new(item.clone(), offsets, values, list.nulls().cloned())?))
        }
        (Map(..), Map(entries, sorted)) => {
            let (map, Struct(fields)) = (array.as_map(), entries.data_type()) else {
                return Err(mismatch(from, to));
            };
            let (offsets, keys) = used_values(map.offsets(), map.keys());
            let (_, values) = used_values(map.offsets(), map.values());
            let parts = fields.iter().zip([keys, values]);
            let parts = parts.map(|(field, part)| cast_exact(&part, field.data_type()));
            let pairs =
                StructArray::try_new(fields.clone(), parts.collect::<Result<_, _>>()?, None)?;
            let nulls = map.nulls().cloned();
            Ok(Arc::new(MapArray::try_new(entries.clone(), offsets, pairs, nulls, *sorted)?))
        }
        (Struct(_), Struct(fields)) => cast_struct(array.as_struct(), fields),
        // Arrow lets a decimal hold more digits than its type says, and Parquet would cut them.
        (Decimal128(..), Decimal128(precision, _)) if from == to => {
            let decimals = array.as_primitive::<Decimal128Type>();
            let limit = 10_u128.saturating_pow((*precision).into());
            if decimals.values().iter().all(|value| value.unsigned_abs() < limit) {
                return Ok(array.clone());
            }
            no_new_nulls(array, Arc::new(decimals.null_if_overflow_precision(*precision)))
        }
        _ if from == to => Ok(array.clone()),
        // Arrow checks these a value at a time, and every source's positions have such a type.
        (UInt32, Int64) => {
            Ok(Arc::new(array.as_primitive::<UInt32Type>().unary::<_, Int64Type>(i64::from)))
        }
        (UInt64, Int64) if is_below_sign_bit(array.as_primitive::<UInt64Type>().values()) => {
            let values = array.as_primitive::<UInt64Type>().values().inner().clone();
            Ok(Arc::new(Int64Array::new(values.into(), array.nulls().cloned())))
        }
        (UInt64, Decimal128(20.., 0)) => {
            let wide = array.as_primitive::<UInt64Type>().unary::<_, Decimal128Type>(i128::from);
            Ok(Arc::new(wide.with_data_type(to.clone())))
        }
        (Float16 | Float32, Float32 | Float64) => Ok(cast(array, to)?),
        _ if from.is_integer() && (to.is_integer() || matches!(to, Decimal128(..))) => {
            no_new_nulls(array, cast(array, to)?)
        }
        (Float16 | Float32 | Float64, _) if to.is_integer() || matches!(to, Decimal128(..)) => {
            from_floats(array, to)
        }
        _ if from.is_numeric() && to.is_numeric() => cast_exact(&round_trip(array, to)?, to),
        (Timestamp(_, a), Timestamp(_, b)) if a.is_some() == b.is_some() => {
            whole_micros(array, to).map_or_else(|| round_trip(array, to), Ok)
        }
        (Date32 | Date64, Date32 | Date64) | (Time32(_) | Time64(_), Time32(_) | Time64(_)) => {
            round_trip(array, to)
        }
        _ => match (scan_type(from), to) {
            (BinaryView, BinaryView) | (Utf8View, Utf8View) => Ok(cast(array, to)?),
            (BinaryView, FixedSizeBinary(_)) => {
                no_new_nulls(array, cast(&cast(array, &LargeBinary)?, to)?)
            }
            // Tools that infer types from values give a column without values any type at all.
            _ if array.logical_null_count() == array.len() => Ok(new_null_array(to, array.len())),
            _ => Err(mismatch(from, to)),
        },
    }
}

/// By each float's shortest digits. Arrow multiplies in floating point, and makes up others.
fn from_floats(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, Loss> {
    // From there on a float stands for several integers, so digits may have been lost already.
    let limit = 2_f64.powi(match array.data_type() {
        DataType::Float16 => 11,
        DataType::Float32 => 24,
        _ => 53,
    });
    let doubles = cast(array, &DataType::Float64)?;
    let doubles = doubles.as_primitive::<Float64Type>();
    if let Some(row) = doubles.iter().position(|it| it.is_some_and(|it| it.abs() >= limit)) {
        let hint = "a float this large may have lost digits, as in a pandas column of integers \
            with a null: use `to_pandas(types_mapper=pd.ArrowDtype)`";
        return Err(Loss::Value { value: shown(array, row), to: describe(to), hint });
    }
    let DataType::Decimal128(precision, scale) = *to else { return round_trip(array, to) };
    let exact = |double: f64| {
        let digits = double.to_string();
        let places = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        let fits = double.is_finite() && places as i64 <= scale.into();
        fits.then(|| parse_decimal::<Decimal128Type>(&digits, precision, scale).ok())?
    };
    let decimals: Decimal128Array = doubles.iter().map(|double| exact(double?)).collect();
    cast_exact(&no_new_nulls(array, Arc::new(decimals.with_data_type(to.clone())))?, to)
}

/// Refuses what Arrow's arrays can hold and Iceberg's types cannot. `array` has been cast.
fn check_values(array: &ArrayRef) -> Result<(), Loss> {
    match array.data_type() {
        DataType::List(_) => check_values(array.as_list::<i32>().values()),
        DataType::Struct(_) => array.as_struct().columns().iter().try_for_each(check_values),
        DataType::Map(..) => {
            let map = array.as_map();
            let converter = RowConverter::new(vec![SortField::new(map.key_type().clone())])?;
            let keys = converter.convert_columns(std::slice::from_ref(map.keys()))?;
            let mut seen = HashSet::new();
            for row in (0..map.len()).filter(|row| map.is_valid(*row)) {
                seen.clear();
                let mut entries = map.offsets()[row] as usize..map.offsets()[row + 1] as usize;
                if let Some(twice) = entries.find(|entry| !seen.insert(keys.row(*entry))) {
                    return Err(Loss::Key(shown(map.keys(), twice)));
                }
            }
            check_values(map.keys()).and(check_values(map.values()))
        }
        to @ DataType::Time64(TimeUnit::Microsecond) => {
            let mut times = array.as_primitive::<Time64MicrosecondType>().iter().flatten();
            times.find(|time| !(0..MICROSECONDS_IN_DAY).contains(time)).map_or(Ok(()), |time| {
                let value = format!("{time} microseconds since midnight");
                Err(Loss::Value { value, to: describe(to), hint: "a day ends before 24:00" })
            })
        }
        _ => Ok(()),
    }
}

fn is_below_sign_bit(values: &[u64]) -> bool {
    values.iter().fold(0, |all, value| all | value).cast_signed() >= 0
}

/// Matches fields by name. One that is missing is null.
fn cast_struct(array: &StructArray, fields: &Fields) -> Result<ArrayRef, Loss> {
    if let Some(extra) = array.fields().iter().find(|field| fields.find(field.name()).is_none()) {
        return Err(Loss::Field(extra.name().clone()));
    }
    let absent = is_null(array)?;
    let children = fields.iter().map(|field| match array.column_by_name(field.name()) {
        // What lies under a null struct is arbitrary, and must not fail the cast.
        Some(child) if array.null_count() > 0 && child.data_type().is_primitive() => {
            cast_exact(&nullif(child, &absent)?, field.data_type())
        }
        Some(child) => cast_exact(child, field.data_type()),
        None => Ok(new_null_array(field.data_type(), array.len())),
    });
    let children = children.collect::<Result<_, _>>()?;
    Ok(Arc::new(StructArray::try_new(fields.clone(), children, array.nulls().cloned())?))
}

/// The part of its values that a sliced list refers to.
pub(super) fn used_values(
    offsets: &OffsetBuffer<i32>,
    values: &ArrayRef,
) -> (OffsetBuffer<i32>, ArrayRef) {
    let (first, last) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
    (OffsetBuffer::from_lengths(offsets.lengths()), values.slice(first, last - first))
}

/// For casts that give null for what does not fit, and are otherwise exact.
fn no_new_nulls(array: &ArrayRef, cast: ArrayRef) -> Result<ArrayRef, Loss> {
    if cast.null_count() == array.null_count() {
        return Ok(cast);
    }
    let row = (0..array.len()).find(|&row| array.is_valid(row) && cast.is_null(row));
    Err(lost(array, row.unwrap_or(0), cast.data_type()))
}

/// SQL's times are in nanoseconds, and a table's in microseconds. None unless that cast is exact.
fn whole_micros(array: &ArrayRef, to: &DataType) -> Option<ArrayRef> {
    let DataType::Timestamp(TimeUnit::Microsecond, zone) = to else { return None };
    let nanos = array.as_primitive_opt::<TimestampNanosecondType>()?;
    let micros = nanos.unary::<_, TimestampMicrosecondType>(|it| it / 1000);
    let is_exact =
        nanos.values().iter().zip(micros.values()).all(|(nanos, micros)| *nanos == micros * 1000);
    is_exact.then(|| Arc::new(micros.with_timezone_opt(zone.clone())) as _)
}

fn round_trip(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, Loss> {
    // Arrow narrows what lies under a null too, and panics if that does not fit.
    let there = match array.as_primitive_opt::<Decimal256Type>() {
        Some(wide) if wide.null_count() > 0 => {
            cast(&Decimal256Array::from_iter(wide).with_data_type(wide.data_type().clone()), to)?
        }
        _ => cast(array, to)?,
    };
    let changed = distinct(array, &cast(&there, array.data_type())?)?;
    match changed.values().set_indices().next() {
        Some(row) => Err(lost(array, row, to)),
        None => Ok(there),
    }
}

fn mismatch(from: &DataType, to: &DataType) -> Loss {
    Loss::Type { from: describe(from), to: describe(to) }
}

fn shown(array: &ArrayRef, row: usize) -> String {
    // Arrow prints a decimal with too many digits as if it had been cut.
    let widened = match array.data_type() {
        DataType::Decimal128(_, scale) => cast(array, &DataType::Decimal256(76, *scale)).ok(),
        _ => None,
    };
    let value = array_value_to_string(widened.as_ref().unwrap_or(array), row)
        .unwrap_or_else(|_| "a value out of range".to_owned());
    value.chars().take(MAX_SHOWN_CHARS).collect()
}

fn lost(array: &ArrayRef, row: usize, to: &DataType) -> Loss {
    let hint = if to.is_temporal() {
        "Iceberg keeps microseconds and whole dates: round the value, or store it as an integer"
    } else {
        "give the column a wider type, or convert the value in the function"
    };
    Loss::Value { value: shown(array, row), to: describe(to), hint }
}
