//! Casts a computed double to a decimal by its digits.
//!
//! Arrow multiplies it by a power of ten in doubles, which makes 99999.999999999991611392 of 100000.

use std::fmt::Display;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast};
use rebundle_abi::Leaves;

/// Runs after type coercion.
#[derive(Debug)]
pub struct FloatDigits;

impl FunctionRewrite for FloatDigits {
    fn name(&self) -> &str {
        "float_digits"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        if let Expr::Cast(Cast { expr: value, field })
        | Expr::TryCast(TryCast { expr: value, field }) = &mut expr
            && let Ok(from) = value.get_type(schema)
        {
            let applies = |from: &DataType, to: &DataType| from.is_floating() && to.is_decimal();
            let digits = Leaves { name: "float_digits", applies, convert: written_out };
            let is_changed = digits.before_cast(value, &from, field.data_type())?;
            return Ok(Transformed::new_transformed(expr, is_changed));
        }
        Ok(Transformed::no(expr))
    }
}

fn written_out(values: &ArrayRef) -> Result<ArrayRef> {
    let texts: StringArray = match values.as_primitive_opt::<Float64Type>() {
        Some(doubles) => doubles.iter().map(|it| Some(digits(it?, f64::DIGITS))).collect(),
        None => {
            let floats = cast(values, &DataType::Float32)?;
            floats
                .as_primitive::<Float32Type>()
                .iter()
                .map(|it| Some(digits(it?, f32::DIGITS)))
                .collect()
        }
    };
    Ok(Arc::new(texts))
}

/// The fewest that give this float. A whole number that is not round, such as 2^64, keeps them all.
fn digits(float: impl Display + Into<f64>, precision: u32) -> String {
    let (fewest, double) = (float.to_string(), float.into());
    let is_round = fewest.trim_matches(['-', '0']).len() <= precision as usize;
    if is_round || double.fract() != 0.0 { fewest } else { format!("{double:.0}") }
}
