//! Casts a computed double to a decimal by its digits.
//!
//! Arrow multiplies it by a power of ten in doubles, which makes 99999.999999999991611392 of 100000.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Float32Type, Float64Type};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{
    Cast, ColumnarValue, Expr, ExprSchemable, TryCast, Volatility, create_udf,
};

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
            && let by_way_of = with_digits(&from, field.data_type())
            && by_way_of != from
        {
            let ty = by_way_of.clone();
            let convert = Arc::new(move |arguments: &[ColumnarValue]| {
                let values = ColumnarValue::values_to_arrays(arguments)?;
                Ok(ColumnarValue::Array(written_out(&values[0], &ty)?))
            });
            let name = format!("digits_for_{by_way_of}");
            let digits = create_udf(&name, vec![from], by_way_of, Volatility::Immutable, convert);
            **value = digits.call(vec![std::mem::take(value)]);
            return Ok(Transformed::yes(expr));
        }
        Ok(Transformed::no(expr))
    }
}

/// `from`, with text for each float that is a decimal in `to`.
fn with_digits(from: &DataType, to: &DataType) -> DataType {
    use DataType::{FixedSizeList, LargeList, List, Struct};
    let field = |from: &FieldRef, to: &FieldRef| {
        Arc::new(
            from.as_ref().clone().with_data_type(with_digits(from.data_type(), to.data_type())),
        )
    };
    match (from, to) {
        _ if from.is_floating() && to.is_decimal() => DataType::Utf8,
        (List(item), List(to) | FixedSizeList(to, _)) => List(field(item, to)),
        (LargeList(item), List(to) | FixedSizeList(to, _)) => LargeList(field(item, to)),
        (FixedSizeList(item, len), List(to) | FixedSizeList(to, _)) => {
            FixedSizeList(field(item, to), *len)
        }
        (Struct(fields), Struct(to)) => {
            let matched = |it: &FieldRef| field(it, to.find(it.name()).map_or(it, |found| found.1));
            Struct(fields.iter().map(matched).collect())
        }
        _ => from.clone(),
    }
}

fn written_out(values: &ArrayRef, ty: &DataType) -> Result<ArrayRef> {
    let children: Vec<_> = match (values.data_type(), ty) {
        (from, _) if from == ty => return Ok(Arc::clone(values)),
        (DataType::Float64, _) => {
            let doubles = values.as_primitive::<Float64Type>().iter();
            return Ok(Arc::new(doubles.map(|it| it.map(digits)).collect::<StringArray>()));
        }
        (_, DataType::Utf8) => {
            let floats = cast(values, &DataType::Float32)?;
            let floats = floats.as_primitive::<Float32Type>().iter();
            return Ok(Arc::new(floats.map(|it| Some(it?.to_string())).collect::<StringArray>()));
        }
        (_, DataType::Struct(fields)) => fields.iter().collect(),
        (
            _,
            DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _),
        ) => {
            vec![item]
        }
        _ => Vec::new(),
    };
    let data = values.to_data();
    let parts = data.child_data().iter().zip(children).map(|(part, field)| {
        Ok(written_out(&make_array(part.clone()), field.data_type())?.to_data())
    });
    let parts = parts.collect::<Result<_>>()?;
    Ok(make_array(data.into_builder().data_type(ty.clone()).child_data(parts).build()?))
}

/// The fewest that give this double. A whole number that is not round, such as 2^64, keeps them all.
fn digits(double: f64) -> String {
    let fewest = double.to_string();
    let is_round = fewest.trim_matches(['-', '0']).len() <= f64::DIGITS as usize;
    if is_round || double.fract() != 0.0 { fewest } else { format!("{double:.0}") }
}
