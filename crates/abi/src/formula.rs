//! Computes without rounding what SQL writes in doubles, such as `power(2, n) - 1`.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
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
    /// It passes over those of `all` that have no value, unless it has none as a `double` either.
    Extreme {
        is_least: bool,
        double: Box<Self>,
        all: Vec<Self>,
    },
}

/// An error is an infinity, or NaN where there is no number.
type Value = Result<Ratio, f64>;

fn apply_to_doubles(operator: Operator, a: f64, b: f64) -> f64 {
    match operator {
        Operator::Plus => a + b,
        Operator::Minus => a - b,
        Operator::Multiply => a * b,
        Operator::Divide => a / b,
        _ => a % b,
    }
}

fn parse(digits: &str) -> Value {
    let infinity = || digits.parse().ok().filter(|it: &f64| it.is_infinite());
    Ratio::parse(digits).ok_or_else(|| infinity().unwrap_or(f64::NAN))
}

/// A `step` that only doubles can take, as `1 / infinity`. The steps after it are exact again.
fn at_a_limit(a: Value, b: Value, step: impl Fn(f64, f64) -> f64) -> Value {
    let double = |value: Value| match value {
        Ok(exact) => exact.to_string().parse().map_err(|_| f64::NAN),
        Err(double) if double.is_nan() => Err(double),
        Err(infinity) => Ok(infinity),
    };
    match step(double(a)?, double(b)?) {
        limit @ (-1.0 | 0.0 | 1.0) => parse(&limit.to_string()),
        rounded if rounded.is_finite() => Err(f64::NAN),
        other => Err(other),
    }
}

impl Formula {
    fn value(&self, input: &dyn Fn(usize) -> Value) -> Value {
        match self {
            Self::Constant(value) => Ok(value.clone()),
            Self::Input { at, .. } => input(*at),
            Self::Negate(it) => it.value(input).map(Ratio::negated).map_err(|it| -it),
            Self::Abs(it) => it.value(input).map(Ratio::abs).map_err(f64::abs),
            Self::Round(how, it) => Ok(it.value(input)?.rounded(*how)),
            Self::Binary(operator, it) => match (it[0].value(input), it[1].value(input)) {
                (Ok(a), Ok(b)) if let Some(exact) = a.apply(*operator, &b) => Ok(exact),
                (Ok(a), Err(b)) if *operator == Operator::Modulo && b.is_infinite() => Ok(a),
                (a, b) => at_a_limit(a, b, |a, b| apply_to_doubles(*operator, a, b)),
            },
            Self::Power(it) => match (it[0].value(input), it[1].value(input)) {
                (Ok(a), Ok(b)) if let Some(exact) = a.power(&b) => Ok(exact),
                (a, b) => at_a_limit(a, b, f64::powf),
            },
            Self::Extreme { is_least, double, all } => {
                double.value(input)?;
                let values = all.iter().filter_map(|it| it.value(input).ok());
                let chosen = match is_least {
                    true => values.min_by(Ratio::compare),
                    false => values.max_by(Ratio::compare),
                };
                chosen.ok_or(f64::NAN)
            }
        }
    }

    /// For each row, its value if that and every step to it is a whole number of 128 bits.
    fn small_values(&self, inputs: &[Vec<Option<i128>>]) -> Option<Vec<Option<i128>>> {
        let each = |it: &Self, step: fn(i128) -> Option<i128>| {
            Some(it.small_values(inputs)?.into_iter().map(|it| step(it?)).collect())
        };
        match self {
            Self::Constant(value) => {
                let value = value.is_whole().then(|| value.to_string().parse().ok())??;
                Some(vec![Some(value); inputs.first()?.len()])
            }
            Self::Input { at, .. } => Some(inputs[*at].clone()),
            Self::Negate(it) => each(it, i128::checked_neg),
            Self::Abs(it) => each(it, i128::checked_abs),
            Self::Round(_, it) => it.small_values(inputs),
            Self::Binary(operator, it) => {
                let step = match operator {
                    Operator::Plus => i128::checked_add,
                    Operator::Minus => i128::checked_sub,
                    Operator::Multiply => i128::checked_mul,
                    _ => return None,
                };
                let pairs = zip(it[0].small_values(inputs)?, it[1].small_values(inputs)?);
                Some(pairs.map(|(a, b)| step(a?, b?)).collect())
            }
            Self::Power(_) | Self::Extreme { .. } => None,
        }
    }

    pub fn constant(&self) -> Option<Ratio> {
        self.value(&|_| Err(f64::NAN)).ok()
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
                return Some(apply_to_doubles(*operator, a, b));
            }
            Self::Constant(_) | Self::Input { .. } | Self::Extreme { .. } => self.clone(),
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
            Self::Binary(Operator::Divide, _) | Self::Extreme { .. } => false,
            Self::Binary(_, both) | Self::Power(both) => both.iter().all(Self::is_whole),
        }
    }

    /// Whether it drops a fraction anywhere.
    pub fn cuts(&self) -> bool {
        match self {
            Self::Constant(_) | Self::Input { .. } | Self::Extreme { .. } => false,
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
        let Some(small) = self.small_values(&columns)? else {
            return Ok(self.by_distinct(&columns)?.into());
        };
        let is_left =
            |row: &u32| small[*row as usize].is_none() && columns[0].is_valid(*row as usize);
        let left = Vec::from_iter((0..small.len() as u32).filter(is_left));
        let mut doubles = Vec::from_iter(small.iter().map(|it| it.unwrap_or(0) as f64));
        let others = self.by_distinct(&take(&columns, &left)?)?;
        zip(left, others.as_primitive::<Float64Type>().values())
            .for_each(|(row, it)| doubles[row as usize] = *it);
        Ok(ColumnarValue::Array(Arc::new(Float64Array::new(
            doubles.into(),
            columns[0].logical_nulls(),
        ))))
    }
}

impl Exact {
    /// Most amounts are that small, as in `amount_in - amount_out`.
    fn small_values(&self, columns: &[ArrayRef]) -> Result<Option<Vec<Option<i128>>>> {
        if self.gives != DataType::Float64 {
            return Ok(None);
        }
        let whole = |column: &ArrayRef| -> Result<Vec<_>> {
            Ok(texts(column)?.iter().map(|it| it?.parse().ok()).collect())
        };
        Ok(self.formula.small_values(&columns[1..].iter().map(whole).collect::<Result<Vec<_>>>()?))
    }

    /// A row takes microseconds, and an input may be only a token's decimals.
    fn by_distinct(&self, columns: &[ArrayRef]) -> Result<ArrayRef> {
        let Ok(distinct) = KeyTable::new(columns) else { return self.evaluate(columns) };
        let results = self.evaluate(&take(columns, &distinct.firsts)?)?;
        Ok(take(&[results], &distinct.numbers)?.remove(0))
    }

    fn evaluate(&self, columns: &[ArrayRef]) -> Result<ArrayRef> {
        let columns = columns.iter().map(|it| texts(it)).collect::<Result<Vec<_>>>()?;
        let digits = columns[0].iter().enumerate().map(|(row, rounded)| {
            let input = |at: usize| match &columns[1 + at] {
                column if column.is_valid(row) => parse(column.value(row)),
                _ => Err(f64::NAN),
            };
            let rounded = rounded?;
            Some(
                self.formula.value(&input).map_or_else(|_| rounded.to_owned(), |it| it.to_string()),
            )
        });
        let digits = Arc::new(digits.collect::<StringViewArray>());
        Ok(cast(&*digits, &self.gives)?)
    }
}
