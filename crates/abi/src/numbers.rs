//! From 32-byte big-endian words to text, decimals and doubles.
//!
//! Text and decimals are exact, and doubles are correctly rounded. Anything that is not a word,
//! or does not fit the result, gives null.

use std::hint::select_unpredictable;
use std::sync::Arc;

use alloy_primitives::{I256, U256};
use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, Decimal128Array, Float64Array, StringViewArray,
};
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Int32Type};
use datafusion::common::{ScalarValue, internal_err};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use rebundle_model::Problem;

use crate::decode::any_arguments;
use crate::fit::{Word, halves};
use crate::integer::{Integer, is_whole};
use crate::rows::Rows;
use crate::types::WORD;
use crate::{bytes, refuse};

/// The digits after the point where a column gives the scale, unless the call names them.
pub const DEFAULT_DIGITS: i64 = 18;

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    let targets = [Target::Text, Target::Decimal, Target::Double];
    targets.into_iter().flat_map(|target| [false, true].map(|signed| conversion(signed, target)))
}

pub fn conversion(signed: bool, target: Target) -> ScalarUDF {
    let name = match (signed, target) {
        (false, Target::Text) => "uint256_to_text",
        (true, Target::Text) => "int256_to_text",
        (false, Target::Decimal) => "uint256_to_decimal",
        (true, Target::Decimal) => "int256_to_decimal",
        (false, Target::Double) => "uint256_to_double",
        (true, Target::Double) => "int256_to_double",
    };
    Convert { name, signed, target, signature: any_arguments() }.into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Target {
    Text,
    Decimal,
    Double,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Convert {
    name: &'static str,
    pub signed: bool,
    pub target: Target,
    signature: Signature,
}

impl Convert {
    fn result_type(&self, args: &ReturnFieldArgs) -> Result<DataType, Problem> {
        let name = self.name;
        let ty = args.arg_fields[0].data_type();
        if !bytes::holds_bytes(ty) {
            let ty = bytes::describe(ty);
            return Err(Problem::invalid(format!("`{name}` takes a 32-byte word, not {ty}"))
                .hint("integers of up to 63 bits are decoded as numbers already; use CAST"));
        }
        match (self.target, &args.scalar_arguments[1..]) {
            (Target::Text, []) => Ok(DataType::Utf8View),
            (Target::Double, []) => Ok(DataType::Float64),
            (Target::Decimal, []) => Ok(DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0)),
            (Target::Decimal, [Some(ScalarValue::Int64(Some(scale @ 0..=38)))]) => {
                Ok(DataType::Decimal128(DECIMAL128_MAX_PRECISION, *scale as i8))
            }
            (Target::Decimal, [_, Some(ScalarValue::Int64(Some(digits @ 0..=38)))])
                if is_whole(args.arg_fields[1].data_type()) =>
            {
                Ok(DataType::Decimal128(DECIMAL128_MAX_PRECISION, *digits as i8))
            }
            (Target::Decimal, _) => {
                Err(Problem::invalid(format!("the scale of `{name}` must be an integer, 0 to 38"))
                    .hint(format!("for a token with 18 decimals, write `{name}(amount, 18)`")))
            }
            (Target::Text | Target::Double, _) => {
                Err(Problem::invalid(format!("`{name}` takes one argument"))
                    .hint("to apply a token's decimals, use `uint256_to_decimal(amount, 18)`"))
            }
        }
    }

    fn convert(&self, array: &BinaryViewArray, ty: &DataType) -> ArrayRef {
        let word = |row| <&Word>::try_from(bytes::value(array, row)).ok();
        let words = (0..array.len()).map(word);
        match self.target {
            Target::Text => {
                let text = words.map(|word| word.map(|word| to_text(word, self.signed)));
                Arc::new(text.collect::<StringViewArray>())
            }
            Target::Decimal => {
                let units = words.map(|word| to_decimal(word?, self.signed));
                Arc::new(units.collect::<Decimal128Array>().with_data_type(ty.clone()))
            }
            Target::Double => {
                let rows = Rows::all(array.len()).with_len(array, |len| len == WORD);
                let values =
                    rows.map(|row| Some(to_double(array.value(row).first_chunk()?, self.signed)));
                Arc::new(Float64Array::new(values.into(), rows.nulls()))
            }
        }
    }
}

impl ScalarUDFImpl for Convert {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of {} depends on its scale", self.name)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(Field::new(self.name, self.result_type(&args).map_err(refuse)?, true)))
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let words = bytes::views(&args.args[0].to_array(args.number_rows)?, None)?;
        let (ty @ DataType::Decimal128(_, digits), [_, scales, _]) =
            (args.return_type(), &args.args[..])
        else {
            return Ok(ColumnarValue::Array(self.convert(&words, args.return_type())));
        };
        let scales = cast(&scales.to_array(args.number_rows)?, &DataType::Int32)?;
        let rescaled = |(word, scale): (Option<&[u8]>, Option<i32>)| {
            let shift = i32::from(*digits) - scale.filter(|scale| *scale >= 0)?;
            rescale(Integer::from_word(word?.try_into().ok()?, self.signed), shift)
        };
        let units = words.iter().zip(scales.as_primitive::<Int32Type>()).map(rescaled);
        let units = units.collect::<Decimal128Array>().with_data_type(ty.clone());
        Ok(ColumnarValue::Array(Arc::new(units)))
    }
}

/// `value * 10^shift`, if that is a whole number of up to 38 digits.
fn rescale(value: Integer, shift: i32) -> Option<i128> {
    let factor = || Integer::power_of_ten(shift.unsigned_abs());
    let value = match shift {
        _ if value.is_zero() => value,
        0.. => value.times(factor()?)?,
        _ if value.modulo(factor()?)?.is_zero() => value.over(factor()?)?,
        _ => return None,
    };
    to_decimal(&value.to_word(true)?, true)
}

fn to_text(word: &Word, signed: bool) -> String {
    let value = U256::from_be_bytes(*word);
    if signed { I256::from_raw(value).to_string() } else { value.to_string() }
}

fn to_decimal(word: &Word, signed: bool) -> Option<i128> {
    let (negative, high, low) = magnitude(word, signed);
    let fits = high == 0 && low < 10_u128.pow(DECIMAL128_MAX_PRECISION.into());
    fits.then(|| if negative { -low.cast_signed() } else { low.cast_signed() })
}

/// The sign, and the halves of the absolute value. Signs are unpredictable, so nothing branches.
#[inline]
fn magnitude(word: &Word, signed: bool) -> (bool, u128, u128) {
    let (high, low) = halves(word);
    let negative = signed & (high >> 127 == 1);
    let flip = u128::from(negative).wrapping_neg();
    let (low, carry) = (low ^ flip).overflowing_add(negative.into());
    (negative, (high ^ flip) + u128::from(carry), low)
}

/// Keeps the leading 63 bits, and folds the rest into the last of them. The processor's one
/// rounding to 53 bits then sees a tie only where the whole number has one.
#[inline]
fn to_double(word: &Word, signed: bool) -> f64 {
    let (negative, high, low) = magnitude(word, signed);
    let is_small = high == 0;
    let (top, bottom) = select_unpredictable(is_small, (low, 0), (high, low));
    let zeros = (top | 1).leading_zeros();
    let (leading, rest) = (top << zeros | bottom >> 1 >> (127 - zeros), bottom << zeros);
    let bits = select_unpredictable(is_small, 128, 256) - zeros;
    let mantissa = (leading >> 65) as i64 | i64::from(leading << 63 | rest != 0);
    let scale = u64::from(negative) << 63 | u64::from(1023 + bits - 63) << 52;
    mantissa as f64 * f64::from_bits(scale)
}
