//! From big-endian numbers of up to 32 bytes to text, decimals and doubles.
//!
//! Text and decimals are exact, and doubles are correctly rounded. Anything that is no such number,
//! or does not fit the result, gives null.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Float64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Int32Type};
use datafusion::common::{ScalarValue, internal_err};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use rebundle_model::Problem;

use crate::bytes::ByteColumn;
use crate::decode::any_arguments;
use crate::fit::Word;
use crate::integer::{Integer, is_whole};
use crate::reading::{Form, Reader, may_hold_decimals};
use crate::rows::Rows;
use crate::types::WORD;
use crate::words::{to_decimal, to_doubles, write_text};
use crate::{bytes, refuse};

/// The digits after the point where a column gives the scale, unless the call names them.
pub const DEFAULT_DIGITS: i64 = 18;

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    let targets = [Target::Text, Target::Decimal, Target::Double];
    targets.into_iter().flat_map(|target| [false, true].map(|signed| conversion(signed, target)))
}

/// Of words. Fewer bytes are a word that was cut short, and give null.
pub fn conversion(signed: bool, target: Target) -> ScalarUDF {
    conversion_from(Form::Width(WORD), signed, target)
}

pub fn conversion_from(form: Form, signed: bool, target: Target) -> ScalarUDF {
    let name = match (signed, target) {
        (false, Target::Text) => "uint256_to_text",
        (true, Target::Text) => "int256_to_text",
        (false, Target::Decimal) => "uint256_to_decimal",
        (true, Target::Decimal) => "int256_to_decimal",
        (false, Target::Double) => "uint256_to_double",
        (true, Target::Double) => "int256_to_double",
    };
    Convert { name, signed, target, form, is_dense: false, signature: any_arguments() }.into()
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
    form: Form,
    is_dense: bool,
    signature: Signature,
}

impl Convert {
    /// If it gives text, the same without views.
    pub fn dense(&self) -> Option<ScalarUDF> {
        let dense = || {
            Self { is_dense: true, form: self.form.clone(), signature: any_arguments(), ..*self }
                .into()
        };
        (self.target == Target::Text).then(dense)
    }

    /// The same reading of its argument, for another result.
    pub fn to(&self, target: Target) -> ScalarUDF {
        conversion_from(self.form.clone(), self.signed, target)
    }

    /// Whether it reads text as a decoding does.
    pub fn reads_words(&self) -> bool {
        self.form == Form::Width(WORD)
    }

    /// Whether some bytes make it fail.
    pub fn may_fail(&self) -> bool {
        self.signed && !self.reads_words()
    }

    /// The argument, in which each number has become a word.
    fn words(&self, values: &ArrayRef) -> Result<ByteColumn> {
        let column = ByteColumn::to_decode(values, None)?;
        let short = || Rows::all(values.len()).with_len(&column, |len| (1..WORD).contains(&len));
        // Decimal text can pass for hex of up to 39 bytes.
        let uneven = || Rows::all(values.len()).with_len(&column, |len| !len.is_multiple_of(WORD));
        let is_text = bytes::is_text(values.data_type());
        let others = || if is_text { uneven() } else { short() }.into_mask().count_set_bits();
        if self.reads_words() || others() == 0 && !(is_text && may_hold_decimals(values)?) {
            return Ok(column);
        }
        let numbers = Reader { signed: self.signed, form: &self.form }.quantities(values)?;
        Ok(ByteColumn::Views(numbers.into_iter().map(|it| it.map(Integer::bits)).collect()))
    }

    fn result_type(&self, args: &ReturnFieldArgs) -> Result<DataType, Problem> {
        let name = self.name;
        let ty = args.arg_fields[0].data_type();
        if !bytes::holds_bytes(ty) {
            let ty = bytes::describe(ty);
            return Err(Problem::invalid(format!("`{name}` takes a 32-byte word, not {ty}"))
                .hint("integers of up to 63 bits are decoded as numbers already; use CAST"));
        }
        match (self.target, &args.scalar_arguments[1..]) {
            (Target::Text, []) => Ok(bytes::text_type(self.is_dense)),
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

    fn convert(
        &self,
        words: &[Word],
        nulls: Option<NullBuffer>,
        ty: &DataType,
    ) -> Result<ArrayRef> {
        Ok(match self.target {
            Target::Text => {
                let write = |row: usize, text: &mut _| write_text(&words[row], self.signed, text);
                bytes::cast_layout(
                    &bytes::texts(words.len(), WORD * words.len(), nulls, write)?,
                    ty,
                )?
            }
            Target::Decimal => decimals(words, nulls, ty, |_, word| to_decimal(word, self.signed)),
            Target::Double => {
                Arc::new(Float64Array::new(to_doubles(words, self.signed).into(), nulls))
            }
        })
    }
}

fn decimals(
    words: &[Word],
    nulls: Option<NullBuffer>,
    ty: &DataType,
    convert: impl Fn(usize, &Word) -> Option<i128>,
) -> ArrayRef {
    let mut units = vec![0; words.len()];
    let fitting = BooleanBuffer::collect_bool(words.len(), |row| {
        convert(row, &words[row]).map(|value| units[row] = value).is_some()
    });
    let nulls = NullBuffer::union(nulls.as_ref(), Some(&fitting.into()));
    let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
    Arc::new(Decimal128Array::new(units.into(), nulls).with_data_type(ty.clone()))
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
        let column = self.words(&args.args[0].to_array(args.number_rows)?)?;
        let rows = Rows::all(args.number_rows).with_len(&column, |len| len == WORD);
        let words = column.words(&rows);
        let (ty @ DataType::Decimal128(_, digits), [_, scales, _]) =
            (args.return_type(), &args.args[..])
        else {
            return self
                .convert(&words, rows.nulls(), args.return_type())
                .map(ColumnarValue::Array);
        };
        let scales = cast(&scales.to_array(args.number_rows)?, &DataType::Int32)?;
        let scales = scales.as_primitive::<Int32Type>();
        let rescaled = |row, word: &Word| {
            let scale = Some(scales.value(row)).filter(|scale| scales.is_valid(row) && *scale >= 0);
            rescale(Integer::from_word(word, self.signed), i32::from(*digits) - scale?)
        };
        Ok(ColumnarValue::Array(decimals(&words, rows.nulls(), ty, rescaled)))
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
