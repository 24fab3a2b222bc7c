//! From 32-byte big-endian words to text, decimals and doubles.
//!
//! Text and decimals are exact, and doubles are correctly rounded. Bytes that are no word, and a
//! number that no decimal holds, fail, or give null in a `try_` form. Empty bytes are no value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Float64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Int32Type};
use datafusion::common::{ScalarValue, exec_err, internal_err};
use datafusion::error::Result;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use rebundle_model::Problem;

use crate::bytes::ByteColumn;
use crate::decode::any_arguments;
use crate::fit::Word;
use crate::integer::{Integer, is_whole};
use crate::rows::Rows;
use crate::types::WORD;
use crate::words::{to_decimal, to_doubles, write_text};
use crate::{bytes, refuse};

/// The digits after the point where a column gives the scale, unless the call names them.
pub const DEFAULT_DIGITS: i64 = 18;

const TARGETS: [Target; 3] = [Target::Text, Target::Decimal, Target::Double];

fn exact_forms() -> impl Iterator<Item = Convert> {
    TARGETS.into_iter().flat_map(|target| [false, true].map(|it| Convert::new(it, target, false)))
}

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    exact_forms().flat_map(|it| [Convert::new(it.signed, it.target, true).into(), it.into()])
}

/// False only if [`restore_null_decimals`] would change nothing in `sql`.
pub fn may_call_exact_decimals(sql: &str) -> bool {
    let sql = sql.to_lowercase();
    exact_forms().any(|it| sql.contains(it.name))
}

/// Makes each conversion its `try_` form, as it was in 0.1.0.
pub fn restore_null_decimals(session: &mut SessionState) {
    for exact in exact_forms() {
        let function = Convert { gives_null: true, ..exact };
        session.register_udf(Arc::new(function.into())).expect("sessions take functions");
    }
}

pub fn conversion(signed: bool, target: Target) -> ScalarUDF {
    Convert::new(signed, target, false).into()
}

/// The text of each word's number.
pub fn digits(column: &ArrayRef, signed: bool) -> Result<ArrayRef> {
    let column = ByteColumn::to_decode(column, None)?;
    let rows = Rows::all(column.array().len()).with_len(&column, |len| len == WORD);
    texts(&column.words(&rows), rows.nulls(), signed)
}

fn texts(words: &[Word], nulls: Option<NullBuffer>, signed: bool) -> Result<ArrayRef> {
    let write = |row: usize, text: &mut _| write_text(&words[row], signed, text);
    Ok(Arc::new(bytes::texts(words.len(), WORD * words.len(), nulls, write)?))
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
    /// In place of failing.
    pub gives_null: bool,
    is_dense: bool,
    signature: Signature,
}

impl Convert {
    pub fn new(signed: bool, target: Target, gives_null: bool) -> Self {
        let name = match (signed, target) {
            (false, Target::Text) => "try_uint256_to_text",
            (true, Target::Text) => "try_int256_to_text",
            (false, Target::Decimal) => "try_uint256_to_decimal",
            (true, Target::Decimal) => "try_int256_to_decimal",
            (false, Target::Double) => "try_uint256_to_double",
            (true, Target::Double) => "try_int256_to_double",
        };
        let name = if gives_null { name } else { name.trim_start_matches("try_") };
        Self { name, signed, target, gives_null, is_dense: false, signature: any_arguments() }
    }

    fn check_words(&self, column: &ByteColumn, words: &Rows) -> Result<()> {
        let (name, all) = (self.name, column.array());
        if self.gives_null || words.nulls().is_none_or(|it| it.null_count() == all.null_count()) {
            return Ok(());
        }
        if (0..all.len()).all(|row| matches!(column.value(row).len(), 0 | WORD)) {
            return Ok(());
        }
        let read = if self.signed { "to_int256" } else { "to_uint256" };
        exec_err!(
            "`{name}` was given a value that is no 32-byte word; `{read}(x)` reads fewer bytes, and \
             `try_{name}` gives null for such a value, which `sum` then leaves out"
        )
    }

    /// If it gives text, the same without views.
    pub fn dense(&self) -> Option<ScalarUDF> {
        let dense = || Self { is_dense: true, signature: any_arguments(), ..*self }.into();
        (self.target == Target::Text).then(dense)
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
            Target::Text => cast(&texts(words, nulls, self.signed)?, ty)?,
            Target::Decimal => {
                self.decimals(words, nulls, ty, |_, word| to_decimal(word, self.signed))?
            }
            Target::Double => {
                Arc::new(Float64Array::new(to_doubles(words, self.signed).into(), nulls))
            }
        })
    }

    fn decimals(
        &self,
        words: &[Word],
        nulls: Option<NullBuffer>,
        ty: &DataType,
        convert: impl Fn(usize, &Word) -> Option<i128>,
    ) -> Result<ArrayRef> {
        let mut units = vec![0; words.len()];
        let fitting = BooleanBuffer::collect_bool(words.len(), |row| {
            convert(row, &words[row]).map(|value| units[row] = value).is_some()
        });
        if !self.gives_null {
            let lost = nulls.as_ref().map_or_else(|| !&fitting, |nulls| nulls.inner() & &!&fitting);
            if let Some(row) = lost.set_indices().next() {
                let (value, name) = (Integer::from_word(&words[row], self.signed), self.name);
                return exec_err!(
                    "`{name}` cannot hold {value} exactly in 38 digits; `try_{name}` gives null for \
                 such a value, which `sum` then leaves out"
                );
            }
        }
        let nulls = NullBuffer::union(nulls.as_ref(), Some(&fitting.into()));
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        Ok(Arc::new(Decimal128Array::new(units.into(), nulls).with_data_type(ty.clone())))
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
        let column = ByteColumn::to_decode(&args.args[0].to_array(args.number_rows)?, None)?;
        let rows = Rows::all(args.number_rows).with_len(&column, |len| len == WORD);
        self.check_words(&column, &rows)?;
        let words = column.words(&rows);
        let (ty @ DataType::Decimal128(_, digits), [_, scales, _]) =
            (args.return_type(), &args.args[..])
        else {
            return self
                .convert(&words, rows.nulls(), args.return_type())
                .map(ColumnarValue::Array);
        };
        let scales = scales.to_array(args.number_rows)?;
        let nulls = NullBuffer::union(rows.nulls().as_ref(), scales.logical_nulls().as_ref());
        let scales = cast(&scales, &DataType::Int32)?;
        let scales = scales.as_primitive::<Int32Type>();
        let rescaled = |row, word: &Word| {
            let scale = Some(scales.value(row)).filter(|scale| scales.is_valid(row) && *scale >= 0);
            rescale(Integer::from_word(word, self.signed), i32::from(*digits) - scale?)
        };
        self.decimals(&words, nulls, ty, rescaled).map(ColumnarValue::Array)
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
