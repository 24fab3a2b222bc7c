//! Hashes values, whichever type and spelling an export has given them.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Decimal128Type, Decimal256Type, Float64Type, Int64Type, TimeUnit, i256,
};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// None for a null.
pub fn of(values: &ArrayRef) -> Result<Vec<Option<u64>>, ArrowError> {
    let nulls = values.logical_nulls();
    let rows =
        (0..values.len()).map(|at| nulls.as_ref().is_none_or(|it| it.is_valid(at)).then_some(at));
    Ok(match values.data_type() {
        DataType::Decimal256(_, scale) => {
            let hash = |it: i256| {
                it.to_i128().map_or_else(|| xxh3_64(&it.to_be_bytes()), |it| number(it, *scale))
            };
            values.as_primitive::<Decimal256Type>().iter().map(|it| it.map(hash)).collect()
        }
        DataType::Dictionary(_, ty) => of(&cast(values, ty)?)?,
        DataType::UInt64 => decimals(values, 0)?,
        ty if ty.is_integer() => integers(values, 0)?,
        DataType::Decimal32(_, scale)
        | DataType::Decimal64(_, scale)
        | DataType::Decimal128(_, scale) => decimals(values, *scale)?,
        DataType::Timestamp(TimeUnit::Second, _) => integers(values, 0)?,
        DataType::Timestamp(TimeUnit::Millisecond, _) => integers(values, 3)?,
        DataType::Timestamp(TimeUnit::Microsecond, _) => integers(values, 6)?,
        DataType::Timestamp(TimeUnit::Nanosecond, _) => integers(values, 9)?,
        ty if ty.is_floating() => {
            let floats = cast(values, &DataType::Float64)?;
            let floats = floats.as_primitive::<Float64Type>().iter();
            floats.map(|it| it.map(float)).collect()
        }
        ty if ty.is_binary() => {
            let bytes = cast(values, &DataType::BinaryView)?;
            bytes.as_binary_view().iter().map(|it| it.map(xxh3_64)).collect()
        }
        ty if ty.is_string() => {
            let (texts, mut bytes) = (cast(values, &DataType::Utf8View)?, Vec::new());
            texts.as_string_view().iter().map(|it| Some(text(it?, &mut bytes))).collect()
        }
        _ => {
            let options = FormatOptions::new().with_null("\0");
            let printer = ArrayFormatter::try_new(values, &options)?;
            rows.map(|at| Some(xxh3_64(printer.value(at?).to_string().as_bytes()))).collect()
        }
    })
}

pub fn mix(hash: u64, with: u64) -> u64 {
    xxh3_64_with_seed(&hash.to_le_bytes(), with)
}

fn integers(values: &ArrayRef, scale: i8) -> Result<Vec<Option<u64>>, ArrowError> {
    let values = cast(values, &DataType::Int64)?;
    Ok(values
        .as_primitive::<Int64Type>()
        .iter()
        .map(|it| Some(number(it?.into(), scale)))
        .collect())
}

fn decimals(values: &ArrayRef, scale: i8) -> Result<Vec<Option<u64>>, ArrowError> {
    let values = cast(values, &DataType::Decimal128(38, scale))?;
    Ok(values.as_primitive::<Decimal128Type>().iter().map(|it| Some(number(it?, scale))).collect())
}

fn number(mut digits: i128, mut scale: i8) -> u64 {
    while scale > 0 && digits % 10 == 0 {
        (digits, scale) = (digits / 10, scale - 1);
    }
    xxh3_64(&digits.to_le_bytes()).wrapping_add_signed(scale.into())
}

fn float(value: f64) -> u64 {
    xxh3_64(&value.to_le_bytes())
}

/// Decimal digits are their number, and hex is the bytes that it spells.
fn text(text: &str, bytes: &mut Vec<u8>) -> u64 {
    if let Some(digits) = text.parse().ok().filter(|_| text == "0" || !text.starts_with('0')) {
        return number(digits, 0);
    }
    let digits = text.strip_prefix("0x").unwrap_or(text);
    bytes.resize(digits.len() / 2, 0);
    xxh3_64(if const_hex::decode_to_slice(digits, bytes).is_ok() { bytes } else { text.as_bytes() })
}
