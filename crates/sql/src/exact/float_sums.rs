//! Totals of doubles that are the same in any order of their rows, however those are divided.
//!
//! A sum is kept without rounding, as a few doubles whose digits do not overlap (Shewchuk's
//! expansions). A spread follows from such sums of the values and of their squares.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, Signature, Volatility, cast,
};
use itertools::Itertools;

/// Replaces `function`, if it is a total that is computed in doubles.
pub fn make_exact(function: &mut Arc<AggregateUDF>, arguments: &mut [Expr], input: &DFSchema) {
    if let Ok(total) = function.name().parse::<Total>()
        && let [value] = arguments
        && function
            .call(vec![value.clone()])
            .get_type(input)
            .is_ok_and(|it| it == DataType::Float64)
        && let Ok(from) = value.get_type(input)
        && from.is_numeric()
    {
        if from != DataType::Float64 {
            *value = cast(std::mem::take(value), DataType::Float64);
        }
        let signature = Signature::exact(vec![DataType::Float64], Volatility::Immutable);
        *function = Arc::new(Exactly { name: format!("{total}_exactly"), total, signature }.into());
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
enum Total {
    Avg,
    Stddev,
    StddevPop,
    Sum,
    Var,
    VarPop,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Exactly {
    /// It begins as the original's, by which totals are known. Kernels go by the whole name.
    name: String,
    total: Total,
    signature: Signature,
}

impl AggregateUDFImpl for Exactly {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let parts = DataType::new_list(DataType::Float64, true);
        let field = |power| Field::new(format!("{}[{power}]", call.name), parts.clone(), true);
        Ok((0..POWERS).map(field).map(Arc::new).collect())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Moments { total: self.total, sums: Default::default() }))
    }
}

const POWERS: usize = 3;

#[derive(Debug)]
struct Moments {
    total: Total,
    /// Of ones, of the values, and of their squares if the total needs those.
    sums: [Sum; POWERS],
}

impl Accumulator for Moments {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let [count, sum, squares] = &mut self.sums;
        count.add((columns[0].len() - columns[0].null_count()) as f64);
        for value in columns[0].as_primitive::<Float64Type>().iter().flatten() {
            sum.add(value);
            if !matches!(self.total, Total::Sum | Total::Avg) {
                squares.add_product(value, value);
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for (sum, lists) in self.sums.iter_mut().zip(states) {
            for parts in lists.as_list::<i32>().iter().flatten() {
                parts.as_primitive::<Float64Type>().values().iter().for_each(|it| sum.add(*it));
            }
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let list = |sum: &Sum| {
            let parts = sum.0.iter().copied().map(ScalarValue::from).collect_vec();
            ScalarValue::List(ScalarValue::new_list(&parts, &DataType::Float64, true))
        };
        Ok(self.sums.iter().map(list).collect())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let [count, sum, squares] = &self.sums;
        let count = count.rounded();
        let variance = |freedom: f64| {
            let mut spread = Sum::default();
            squares.0.iter().for_each(|it| spread.add_product(count, *it));
            sum.0.iter().cartesian_product(&sum.0).for_each(|(a, b)| spread.add_product(-a, *b));
            (freedom > 0.0).then(|| spread.rounded().abs() / (count * freedom))
        };
        Ok(ScalarValue::Float64(match self.total {
            _ if count == 0.0 => None,
            Total::Sum => Some(sum.rounded()),
            Total::Avg => Some(sum.rounded() / count),
            Total::Var => variance(count - 1.0),
            Total::VarPop => variance(count),
            Total::Stddev => variance(count - 1.0).map(f64::sqrt),
            Total::StddevPop => variance(count).map(f64::sqrt),
        }))
    }

    fn size(&self) -> usize {
        let parts: usize = self.sums.iter().map(|it| it.0.capacity()).sum();
        size_of_val(self) + parts * size_of::<f64>()
    }
}

/// Its parts rise in magnitude, and none is zero. An infinity or a NaN is the only part.
#[derive(Debug, Default)]
struct Sum(Vec<f64>);

impl Sum {
    fn add(&mut self, mut value: f64) {
        self.0.retain_mut(|part| {
            (value, *part) = two_sum(value, *part);
            *part != 0.0
        });
        if !value.is_finite() {
            self.0.clear();
        }
        if value != 0.0 {
            self.0.push(value);
        }
    }

    fn add_product(&mut self, a: f64, b: f64) {
        let product = a * b;
        self.add(product);
        self.add(a.mul_add(b, -product));
    }

    /// The nearest double, or the even one of two.
    fn rounded(&self) -> f64 {
        let mut parts = self.0.iter().rev();
        let (mut sum, mut error) = (parts.next().copied().unwrap_or(0.0), 0.0);
        while error == 0.0
            && let Some(part) = parts.next()
        {
            (sum, error) = two_sum(sum, *part);
        }
        // What seemed to lie halfway lies beyond that, if the rest leans the same way.
        let beyond = sum + 2.0 * error;
        let leans = parts.next().is_some_and(|it| it.signum() == error.signum());
        if leans && beyond - sum == 2.0 * error { beyond } else { sum }
    }
}

/// The rounded sum, and what rounding has lost.
fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let (large, small) = if a.abs() < b.abs() { (b, a) } else { (a, b) };
    let sum = large + small;
    (sum, small - (sum - large))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_is_the_nearest_double_in_every_order() {
        let half = f64::EPSILON / 2.0;
        for (values, expected) in [
            (vec![1e30, 1.0, -1e30, 0.5, 0.0], 1.5),
            (vec![1.0, half, half * half], 1.0 + f64::EPSILON),
            (vec![1.0, half, -half * half], 1.0),
            (vec![0.1, 0.2, 0.3, 0.4], 1.0),
            (vec![0.1, f64::INFINITY, 1e30], f64::INFINITY),
            (vec![0.1, f64::INFINITY, f64::NEG_INFINITY], f64::NAN),
        ] {
            for order in values.iter().permutations(values.len()) {
                let mut sum = Sum::default();
                order.iter().for_each(|it| sum.add(**it));
                assert_eq!(sum.rounded().to_string(), expected.to_string(), "{order:?}");
            }
        }
    }
}
