//! Computes without rounding what SQL writes in doubles, such as `power(2, n) - 1`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use rebundle_kernels::keys::KeyTable;
use rebundle_kernels::take;

use crate::decode::any_arguments;
use crate::ratio::{Ratio, Rounding};
use crate::reading::texts;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Formula {
    Constant(Ratio),
    /// By its place among the inputs.
    Input {
        at: usize,
        is_whole: bool,
    },
    Negate(Box<Self>),
    Abs(Box<Self>),
    Round(Rounding, Box<Self>),
    /// `+`, `-`, `*`, `/` or `%`.
    Binary(Operator, Box<[Self; 2]>),
    Power(Box<[Self; 2]>),
}

impl Formula {
    /// `None` where only a double has an answer, which is then infinite, zero or NaN.
    pub fn value(&self, input: &dyn Fn(usize) -> Option<Ratio>) -> Option<Ratio> {
        match self {
            Self::Constant(value) => Some(value.clone()),
            Self::Input { at, .. } => input(*at),
            Self::Negate(it) => it.value(input).map(Ratio::negated),
            Self::Abs(it) => it.value(input).map(Ratio::abs),
            Self::Round(how, it) => Some(it.value(input)?.rounded(*how)),
            Self::Binary(operator, it) => {
                it[0].value(input)?.apply(*operator, &it[1].value(input)?)
            }
            Self::Power(it) => it[0].value(input)?.power(&it[1].value(input)?),
        }
    }

    pub fn constant(&self) -> Option<Ratio> {
        self.value(&|_| None)
    }

    /// What SQL gives for a constant one, by rounding each step.
    pub fn in_doubles(&self) -> Option<f64> {
        let step = |it: &Self| Ratio::parse(&crate::reading::double_text(it.in_doubles()?));
        let both =
            |it: &[Self; 2]| Some(Box::new([step(&it[0])?, step(&it[1])?].map(Self::Constant)));
        let one = |it: &Self| step(it).map(Self::Constant).map(Box::new);
        let last = match self {
            Self::Binary(operator, it) => {
                let (a, b) = (it[0].in_doubles()?, it[1].in_doubles()?);
                return Some(match operator {
                    Operator::Plus => a + b,
                    Operator::Minus => a - b,
                    Operator::Multiply => a * b,
                    Operator::Divide => a / b,
                    _ => a % b,
                });
            }
            Self::Constant(_) | Self::Input { .. } => self.clone(),
            Self::Negate(it) => Self::Negate(one(it)?),
            Self::Abs(it) => Self::Abs(one(it)?),
            Self::Round(how, it) => Self::Round(*how, one(it)?),
            Self::Power(it) => Self::Power(both(it)?),
        };
        last.constant()?.to_string().parse().ok()
    }

    /// Whether only a negative exponent can give it a fraction.
    pub fn is_whole(&self) -> bool {
        match self {
            Self::Constant(value) => value.is_whole(),
            Self::Input { is_whole, .. } => *is_whole,
            Self::Negate(it) | Self::Abs(it) => it.is_whole(),
            Self::Round(..) => true,
            Self::Binary(Operator::Divide, _) => false,
            Self::Binary(_, both) | Self::Power(both) => both.iter().all(Self::is_whole),
        }
    }

    /// Whether it drops a fraction anywhere.
    pub fn cuts(&self) -> bool {
        match self {
            Self::Constant(_) | Self::Input { .. } => false,
            Self::Negate(it) | Self::Abs(it) => it.cuts(),
            Self::Round(..) | Self::Binary(Operator::Modulo, _) => true,
            Self::Binary(_, both) | Self::Power(both) => both.iter().any(Self::cuts),
        }
    }

    /// A call that gives its decimal digits, or the double nearest to it. It stands for `double`.
    pub fn call(self, gives: DataType, double: Expr, inputs: Vec<Expr>) -> Expr {
        let name = format!("exact_{}", if gives.is_floating() { "double" } else { "digits" });
        let function = Exact { formula: self, gives, name, signature: any_arguments() };
        ScalarUDF::from(function).call([vec![double], inputs].concat())
    }
}

/// Its arguments are the same value as SQL rounds it, and then the formula's inputs.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Exact {
    formula: Formula,
    gives: DataType,
    name: String,
    signature: Signature,
}

impl ScalarUDFImpl for Exact {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.gives.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = call.args.iter().map(|it| it.to_array(call.number_rows));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        // A row takes microseconds, and most inputs are a token's decimals.
        let Ok(distinct) = KeyTable::new(&columns) else {
            return Ok(self.evaluate(&columns)?.into());
        };
        let results = self.evaluate(&take(&columns, &distinct.firsts)?)?;
        Ok(take(&[results], &distinct.numbers)?.remove(0).into())
    }
}

impl Exact {
    fn evaluate(&self, columns: &[ArrayRef]) -> Result<ArrayRef> {
        let columns = columns.iter().map(|it| texts(it)).collect::<Result<Vec<_>>>()?;
        let digits = columns[0].iter().enumerate().map(|(row, rounded)| {
            let input = |at: usize| {
                let column = Some(&columns[1 + at]).filter(|it| it.is_valid(row))?;
                Ratio::parse(column.value(row))
            };
            let rounded = rounded?;
            Some(self.formula.value(&input).map_or_else(|| rounded.to_owned(), |it| it.to_string()))
        });
        let digits = Arc::new(digits.collect::<StringViewArray>());
        Ok(cast(&*digits, &self.gives)?)
    }
}
