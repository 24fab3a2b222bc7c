//! Arithmetic and order on 256-bit words, as functions of plain binary. A result is exact, or fails.

use std::sync::Arc;

use alloy_primitives::U256;
use arrow::array::{ArrayRef, AsArray, BinaryViewArray, Decimal256Array, Int32Array};
use arrow::datatypes::{DataType, Decimal256Type, Field, FieldRef, i256};
use datafusion::common::exec_datafusion_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature,
};

use crate::bytes::holds_bytes;
use crate::decode::any_arguments;
use crate::integer::{Integer, type_name};
use crate::reading::{Form, Reader};
use crate::refusal;

/// Holds half a word, and leaves `sum` room for any number of rows.
const HALF: DataType = DataType::Decimal256(39, 0);

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    [false, true].into_iter().map(|signed| Arithmetic::read(signed).into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// `to_uint256` and `to_int256`: the same number, as a word of the result's type.
    Read,
    /// `+`, `-`, `*`, `/`, `%`, or an operator on bits.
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
            Self::Binary(Operator::BitwiseAnd) => "and",
            Self::Binary(Operator::BitwiseOr) => "or",
            Self::Binary(Operator::BitwiseXor) => "xor",
            Self::Binary(Operator::BitwiseShiftLeft) => "shift_left",
            Self::Binary(Operator::BitwiseShiftRight) => "shift_right",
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
    /// Of an operand that is no 256-bit number yet.
    form: Form,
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
        Self { operation, operands, signed, form: Form::Unknown, name, signature: any_arguments() }
    }

    pub fn with_form(self, form: Form) -> Self {
        Self { form, ..self }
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
        let reader = |at: usize| Reader { signed: self.operands[at], form: &self.form };
        let operand = |at: usize| reader(at).integers(&columns[at]);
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
                    Operator::BitwiseAnd => a.bitwise(b, |a, b| a & b),
                    Operator::BitwiseOr => a.bitwise(b, |a, b| a | b),
                    Operator::BitwiseXor => a.bitwise(b, |a, b| a ^ b),
                    Operator::BitwiseShiftLeft => a.shifted(b, true),
                    Operator::BitwiseShiftRight => a.shifted(b, false),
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
            Operation::SortKey => reader(0).sort_keys(&columns[0]),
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
            Operation::Digits => self.form.decimal_digits(&columns[0]),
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
