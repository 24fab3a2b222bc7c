//! Arithmetic and order on 256-bit words, as functions of plain binary. A result is exact, or fails.

use std::sync::Arc;

use alloy_primitives::U256;
use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, Decimal256Array, Int32Array, StringViewArray,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal256Type, Field, FieldRef, Float64Type, i256};
use datafusion::common::{exec_datafusion_err, exec_err};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature,
};

use crate::bytes::{self, after_prefix, holds_bytes, is_bytes, is_hex, is_text};
use crate::decode::any_arguments;
use crate::integer::{Integer, type_name};
use crate::refusal;
use crate::types::WORD;

/// Holds half a word, and leaves `sum` room for any number of rows.
const HALF: DataType = DataType::Decimal256(39, 0);

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    [false, true].into_iter().map(|signed| Arithmetic::read(signed).into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// `to_uint256` and `to_int256`: the same number, as a word of the result's type.
    Read,
    /// `+`, `-`, `*`, `/` or `%`.
    Binary(Operator),
    Negate,
    Abs,
    Sign,
    /// Bytes that sort as the number does, whatever its type: a byte for its sign, then its word.
    SortKey,
    /// A sum is the `Total` of the sums of its terms' halves. So DataFusion's own `sum` does the
    /// grouping, spilling and framing, and no partial sum can overflow.
    HighHalf,
    LowHalf,
    Total,
    /// Hex text as decimal digits, and any other text as it is.
    Digits,
}

impl Operation {
    pub fn data_type(self) -> DataType {
        match self {
            Self::Sign => DataType::Int32,
            Self::HighHalf | Self::LowHalf => HALF,
            Self::Digits => DataType::Utf8View,
            _ => DataType::BinaryView,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "to",
            Self::Binary(Operator::Plus) => "add",
            Self::Binary(Operator::Minus) => "subtract",
            Self::Binary(Operator::Multiply) => "multiply",
            Self::Binary(Operator::Divide) => "divide",
            Self::Binary(_) => "remainder",
            Self::Negate => "negate",
            Self::Abs => "abs",
            Self::Sign => "sign",
            Self::SortKey => "sort_key",
            Self::HighHalf => "high_half",
            Self::LowHalf => "low_half",
            Self::Total => "total",
            Self::Digits => "digits",
        }
    }
}

/// An operation whose types are known. An operand is a word, a number or the text of one.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Arithmetic {
    pub operation: Operation,
    /// Whether each operand is signed, if it is a word.
    operands: [bool; 2],
    /// Whether the result is.
    pub signed: bool,
    name: String,
    signature: Signature,
}

impl Arithmetic {
    pub fn new(operation: Operation, operands: [bool; 2], signed: bool) -> Self {
        let [left, right, result] = [operands[0], operands[1], signed].map(type_name);
        let name = match operation {
            Operation::Read if left == result => format!("to_{result}"),
            Operation::Read => format!("to_{result}[{left}]"),
            Operation::Binary(_) => format!("{}[{left},{right}]", operation.name()),
            _ => format!("{}[{left}]", operation.name()),
        };
        Self { operation, operands, signed, name, signature: any_arguments() }
    }

    pub fn read(signed: bool) -> Self {
        Self::new(Operation::Read, [signed; 2], signed)
    }

    pub fn call(self, arguments: Vec<Expr>) -> Expr {
        ScalarUDF::from(self).call(arguments)
    }

    /// Whether some words make it fail.
    pub fn may_fail(&self) -> bool {
        matches!(self.operation, Operation::Read | Operation::Binary(_) | Operation::Negate)
    }

    fn evaluate(&self, columns: &[ArrayRef]) -> Result<ArrayRef> {
        let operand = |at: usize| integers(&columns[at], self.operands[at]);
        let each = || operand(0).map(Vec::into_iter);
        match self.operation {
            Operation::Read => self.words(each()?, Some, |value| value.to_string()),
            Operation::Negate => {
                self.words(each()?, |it| Some(it.negated()), |it| format!("-({it})"))
            }
            Operation::Abs => self.words(each()?, |it| Some(it.abs()), |it| format!("abs({it})")),
            Operation::Binary(operator) => {
                let calculate = |(a, b): (Integer, Integer)| match operator {
                    Operator::Plus => a.plus(b),
                    Operator::Minus => a.plus(b.negated()),
                    Operator::Multiply => a.times(b),
                    Operator::Divide => a.over(b),
                    _ => a.modulo(b),
                };
                let pairs = each()?.zip(operand(1)?).map(|(a, b)| a.zip(b));
                self.words(pairs, calculate, |(a, b)| format!("{a} {operator} {b}"))
            }
            Operation::Sign => {
                let sign =
                    |it: Integer| if it.is_negative() { -1 } else { i32::from(!it.is_zero()) };
                Ok(Arc::new(each()?.map(|value| value.map(sign)).collect::<Int32Array>()))
            }
            Operation::SortKey => sort_keys(&columns[0], self.operands[0]),
            Operation::HighHalf | Operation::LowHalf => {
                let half = |value: Integer| {
                    let (low, high) = i256::from_be_bytes(value.bits()).to_parts();
                    match self.operation {
                        Operation::LowHalf => i256::from_parts(low, 0),
                        _ => {
                            i256::from_parts(high.cast_unsigned(), -i128::from(value.is_negative()))
                        }
                    }
                };
                let halves = each()?.map(|value| value.map(half)).collect::<Decimal256Array>();
                Ok(Arc::new(halves.with_data_type(HALF)))
            }
            Operation::Total => {
                let [high, low] = [0, 1].map(|at| columns[at].as_primitive::<Decimal256Type>());
                let sums = high.iter().zip(low).map(|(high, low)| high.zip(low));
                self.words(sums, |(high, low)| total(high, low), |_| "a sum".into())
            }
            Operation::Digits => decimal_digits(&columns[0]),
        }
    }

    fn words<T: Copy>(
        &self,
        rows: impl Iterator<Item = Option<T>>,
        calculate: impl Fn(T) -> Option<Integer>,
        show: impl Fn(T) -> String,
    ) -> Result<ArrayRef> {
        let word = |row| {
            let value = calculate(row);
            value.and_then(|value| value.to_word(self.signed)).ok_or_else(|| {
                let advice = match value {
                    Some(value)
                        if value.is_negative()
                            && !self.signed
                            && self.operation != Operation::Read =>
                    {
                        "; `to_int256(x)` gives an operand a sign"
                    }
                    _ => "",
                };
                let (value, ty) = (show(row), type_name(self.signed));
                exec_datafusion_err!("{value} is out of range for {ty}{advice}")
            })
        };
        let words = rows.map(|row| row.map(word).transpose());
        Ok(Arc::new(words.collect::<Result<BinaryViewArray>>()?))
    }
}

/// `high * 2^128 + low`, where `low` is not negative.
fn total(high: i256, low: i256) -> Option<Integer> {
    let (low, carry) = low.to_parts();
    let high = Integer::from_word(&high.checked_add(i256::from_i128(carry))?.to_be_bytes(), true);
    high.times(Integer::new(false, U256::ONE << 128))?.plus(Integer::new(false, U256::from(low)))
}

/// Bytes that are no number, being empty or longer than a word, give null.
fn integers(column: &dyn Array, signed: bool) -> Result<Vec<Option<Integer>>> {
    if is_bytes(column.data_type()) {
        let words = bytes::convert(column, Some(bytes::UNFIT))?;
        return Ok(words.iter().map(|word| Integer::from_bytes(word?, signed)).collect());
    }
    let parse = |text: Option<&str>| {
        let Some(text) = text.filter(|text| !text.is_empty()) else { return Ok(None) };
        let number = match hex_number(text).map(|digits| (digits, const_hex::decode(digits))) {
            // Fewer digits are a quantity, as nodes write it, which has no sign.
            Some((_, Ok(bytes))) if !(1..WORD).contains(&bytes.len()) => {
                return Ok(Integer::from_bytes(&bytes, signed));
            }
            Some((digits, _)) => Integer::parse(&format!("0x{digits}")),
            None => Integer::parse(decimal_number(text, column)?),
        };
        let unread = || exec_datafusion_err!("'{text:.100}' is not a whole number of 256 bits");
        number.ok_or_else(unread).map(Some)
    };
    texts(column)?.iter().map(parse).collect()
}

/// Each text, in decimal if it is a hex number.
pub fn decimal_digits(column: &ArrayRef) -> Result<ArrayRef> {
    let texts = texts(column)?;
    let digits = texts.iter().map(|text| {
        let number = hex_number(text?).and_then(|digits| Integer::parse(&format!("0x{digits}")));
        Some(number.map_or(text?.into(), |it| std::borrow::Cow::from(it.to_string())))
    });
    Ok(Arc::new(digits.collect::<StringViewArray>()))
}

/// Its digits, if `text` is hex: it says so, or is made of words that no decimal number looks like.
fn hex_number(text: &str) -> Option<&str> {
    let text = text.trim();
    let is_bare = !text.is_empty()
        && text.len().is_multiple_of(2 * WORD)
        && (text.starts_with('0') || text.len() > 2 * WORD || text.contains(char::is_alphabetic));
    after_prefix(text).or(is_bare.then_some(text)).filter(|digits| is_hex(digits))
}

/// Fails on what may as well be hex that was cut from a word, such as `00000010`, `12e00005` or `1e05`.
fn decimal_number<'a>(text: &'a str, column: &dyn Array) -> Result<&'a str> {
    let is_cut = (8..2 * WORD).contains(&text.len()) && text.len().is_multiple_of(2);
    let is_odd =
        || text.starts_with('0') || text.contains(['e', 'E']) && text.parse::<f64>().is_ok();
    // Programs that pad an exponent also give it a sign.
    let is_padded =
        || text.split_once(['e', 'E']).is_some_and(|(_, it)| it.len() > 1 && it.starts_with('0'));
    if is_text(column.data_type()) && is_hex(text) && (is_cut || is_padded()) && is_odd() {
        return two_bases(text);
    }
    Ok(text)
}

/// Fails where a word of bare hex stands beside one that would be read as a decimal number. That no
/// decimal number stands there shows nothing, since a batch may be a single row.
fn check_one_base(texts: &StringViewArray) -> Result<()> {
    let is_word = |text: &&str| text.len() == 2 * WORD && is_hex(text);
    let words = || texts.iter().flatten().map(str::trim).filter(is_word);
    match words().find(|it| hex_number(it).is_none()) {
        Some(text) if words().any(|it| hex_number(it).is_some()) => two_bases(text),
        _ => Ok(()),
    }
}

fn two_bases<T>(text: &str) -> Result<T> {
    exec_err!(
        "the text '{text}' may be a decimal or a hex number\n\
         hint: write `'0x' || x` for hex, or `'+' || x` for a decimal number without a sign"
    )
}

/// Numbers as the text of their values.
fn texts(column: &dyn Array) -> Result<StringViewArray> {
    if !column.data_type().is_floating() {
        let texts = cast(column, &DataType::Utf8View)?.as_string_view().clone();
        if is_text(column.data_type()) {
            check_one_base(&texts)?;
        }
        return Ok(texts);
    }
    let doubles = cast(column, &DataType::Float64)?;
    Ok(doubles.as_primitive::<Float64Type>().iter().map(|it| it.map(double_text)).collect())
}

/// A large double counts by its bits, so `power(2, 96)` is exact. No double is 10^30, so one that is
/// a rounder number in decimal than in binary counts by those digits.
fn double_text(value: f64) -> String {
    let shortest = value.to_string();
    let digits = shortest.trim_matches(['-', '0']).len() as u32;
    let bits =
        f64::MANTISSA_DIGITS - value.to_bits().trailing_zeros().min(f64::MANTISSA_DIGITS - 1);
    let is_decimal = digits <= f64::DIGITS && 10_u64.pow(digits) < 1 << bits;
    if value.fract() != 0.0 || is_decimal { shortest } else { format!("{value:.0}") }
}

fn sort_keys(column: &dyn Array, signed: bool) -> Result<ArrayRef> {
    let key = |value: Integer| {
        let mut key = [1 + u8::from(!value.is_negative()); 1 + WORD];
        key[1..].copy_from_slice(&value.bits());
        key
    };
    if is_bytes(column.data_type()) {
        let keys = integers(column, signed)?.into_iter().map(|value| value.map(key));
        return Ok(Arc::new(keys.collect::<BinaryViewArray>()));
    }
    let floor = |text: &str| -> Result<_> {
        Ok(match hex_number(text) {
            Some(digits) => Integer::floor(&format!("0x{digits}")),
            None => Integer::floor(decimal_number(text, column)?),
        })
    };
    let key = |text: &str| match floor(text)? {
        Some((value, fraction)) => Ok([&key(value)[..], &fraction].concat()),
        None => match text.parse::<f64>() {
            Ok(beyond) if beyond < 0.0 => {
                Ok([&[0][..], &(!beyond.to_bits()).to_be_bytes()].concat())
            }
            Ok(beyond) => Ok([&[3][..], &beyond.abs().to_bits().to_be_bytes()].concat()),
            Err(_) => Err(exec_datafusion_err!("the text '{text:.100}' is not a number")),
        },
    };
    let texts = texts(column)?;
    let keys = texts.iter().map(|text| text.map(key).transpose());
    Ok(Arc::new(keys.collect::<Result<BinaryViewArray>>()?))
}

impl ScalarUDFImpl for Arithmetic {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.operation.data_type())
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let readable = |ty: &DataType| holds_bytes(ty) || ty.is_numeric();
        if self.operation == Operation::Read
            && !matches!(args.arg_fields, [field] if readable(field.data_type()))
        {
            let cause = format!("`{}` takes one argument, of binary, text or a number", self.name);
            return refusal(cause, format!("write `{}(amount)`", self.name));
        }
        Ok(Arc::new(Field::new(&self.name, self.operation.data_type(), true)))
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = args.args.into_iter().map(|column| column.into_array(args.number_rows));
        self.evaluate(&columns.collect::<Result<Vec<_>>>()?).map(ColumnarValue::Array)
    }
}
