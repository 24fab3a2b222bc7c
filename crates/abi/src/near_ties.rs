//! Fails where a double may have lost the very digits that decide an answer.

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::exec_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::decode::any_arguments;
use crate::reading::{Form, Reader};

/// A double holds every integer below it.
const LIMIT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
/// How much of its value thousands of steps can have cost a double.
const SLACK: f64 = 1e-12;

/// `double`, unless it is large and lies close to a number that has one of these sort `keys`. Without
/// any keys, every large one fails.
pub fn unless_close(double: Expr, keys: Vec<Expr>) -> Expr {
    ScalarUDF::from(UnlessClose(any_arguments())).call([vec![double], keys].concat())
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct UnlessClose(Signature);

impl ScalarUDFImpl for UnlessClose {
    fn name(&self) -> &str {
        "unless_close"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = call.args.iter().map(|it| it.to_array(call.number_rows));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let (given, keys) = (cast(&columns[0], &DataType::Float64)?, &columns[1..]);
        let doubles = given.as_primitive::<Float64Type>();
        let bound = |side: f64| {
            let bounds = doubles.unary::<_, Float64Type>(|it| it + side * SLACK * it.abs());
            Reader { signed: true, form: &Form::Decimal }.sort_keys(&bounds)
        };
        let bounds = if keys.is_empty() { None } else { Some([bound(-1.0)?, bound(1.0)?]) };
        let is_close = |row: usize| {
            let Some(bounds) = &bounds else { return true };
            let [low, high] = bounds.each_ref().map(|it| it.as_binary_view().value(row));
            let mut keys = keys.iter().filter(|it| it.is_valid(row));
            keys.any(|it| (low..=high).contains(&it.as_binary_view().value(row)))
        };
        let is_large = |it: &f64| it.is_finite() && it.abs() >= LIMIT;
        let mut rows = doubles.iter().enumerate();
        match rows.find_map(|(row, it)| it.filter(is_large).filter(|_| is_close(row))) {
            None => Ok(ColumnarValue::Array(given)),
            Some(double) => exec_err!(
                "the double {double:e} may have been rounded, and its last digits decide the answer\n\
                 hint: put it in `to_uint256(...)` where it is computed, as in \
                 `to_uint256(power(2, 128) - 1)`; to accept the rounding, compare with `amount::DOUBLE`, \
                 or make a word of its digits with `to_uint256(x::TEXT)`"
            ),
        }
    }
}
