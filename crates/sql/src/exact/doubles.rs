//! Fails a function that takes integers and computes in doubles, where it might round.
//!
//! The result stays a double, since another type would change stored columns and `floor(x) / 2`.
//! `power` may round, but `power(10, n)` is the double that `1en` is, which comparisons take for 10^n.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, make_array};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Float64Type};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, exec_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::functions::math::floor;
use datafusion::functions_nested::array_add::array_add_udf;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, cast,
};
use itertools::izip;

use super::refuse;
use super::wrapped::Around;

const ON_LISTS: [&str; 6] =
    ["array_add", "array_product", "array_scale", "array_subtract", "array_sum", "inner_product"];
const ON_NUMBERS: [&str; 4] = ["ceil", "floor", "nanvl", "trunc"];
/// A double holds every integer below it.
const LIMIT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Runs before type coercion, so that a cast to `DOUBLE` is one that was asked for.
#[derive(Debug)]
pub struct ExactDoubles;

impl FunctionRewrite for ExactDoubles {
    fn name(&self) -> &str {
        "exact_doubles"
    }

    fn rewrite(
        &self,
        expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let Expr::ScalarFunction(call) = &expr else { return Ok(Transformed::no(expr)) };
        let (name, on_lists) = (call.name(), ON_LISTS.contains(&call.name()));
        if name == "power" {
            return Ok(Transformed::yes(PowersOfTen.wrap(&call.func).call(call.args.clone())));
        }
        if !on_lists && !ON_NUMBERS.contains(&name) {
            return Ok(Transformed::no(expr));
        }
        let types = call.args.iter().map(|it| it.get_type(schema).map(item));
        let types = types.collect::<Result<Vec<_>>>()?;
        // Rounding a decimal gives a decimal.
        let is_exact =
            |ty: &DataType| ty.is_integer() || ty.is_decimal() && (on_lists || name == "nanvl");
        if !types.iter().all(is_exact) {
            return Ok(Transformed::no(expr));
        }
        let has_fraction = |ty: &DataType| {
            matches!(ty, DataType::Decimal128(_, 1..) | DataType::Decimal256(_, 1..))
        };
        let bounded = |function, arguments| Bounded.wrap(&function).call(arguments);
        Ok(Transformed::yes(match (name, &call.args[..]) {
            ("nanvl", _) => {
                return refuse("`nanvl` of numbers that are never NaN", "write `coalesce`");
            }
            _ if types.iter().any(has_fraction) => {
                let hint = "`unnest` the list to be exact, or cast it to `DOUBLE[]`";
                return refuse(format!("`{name}` of decimals"), hint);
            }
            // On a double it would multiply by a power of ten, and divide again.
            ("trunc", [value, places]) => {
                let value = cast(value.clone(), DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0));
                let cut = call.func.call(vec![value, places.clone()]);
                bounded(floor(), vec![cast(cut, DataType::Float64)])
            }
            _ => bounded(Arc::clone(&call.func), call.args.clone()),
        }))
    }
}

fn item(ty: DataType) -> DataType {
    match ty {
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            item.data_type().clone()
        }
        ty => ty,
    }
}

/// 10^23 lies halfway between two doubles. The C library gives one, and `1e23` is the other.
#[derive(Debug, PartialEq, Eq, Hash)]
struct PowersOfTen;

/// Enough for any token's decimals.
static TENS: LazyLock<Vec<f64>> =
    LazyLock::new(|| (0..100).map_while(|it| parsed_ten(it.into())).collect());

fn parsed_ten(exponent: f64) -> Option<f64> {
    format!("1e{exponent}").parse().ok()
}

/// None unless every power is among the [`TENS`], or null.
fn listed_tens(bases: &ArrayRef, exponents: &ArrayRef) -> Option<Float64Array> {
    let [bases, exponents] = [bases, exponents].map(|it| it.as_primitive::<Float64Type>());
    let tens = &TENS[..];
    let ten =
        |it: f64| tens.get(it as usize).filter(|_| f64::from(it as u8) == it).copied().ok_or(());
    let are_tens = bases.null_count() == 0 && bases.values().iter().all(|it| *it == 10.0);
    are_tens.then(|| exponents.try_unary(ten).ok())?
}

impl Around for PowersOfTen {
    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = call.number_rows;
        let [bases, exponents] = [0, 1].map(|at| call.args[at].to_array(rows));
        let (bases, exponents) = (bases?, exponents?);
        if let Some(tens) = listed_tens(&bases, &exponents) {
            return Ok(ColumnarValue::Array(Arc::new(tens)));
        }
        let columns = [bases, exponents, function.invoke_with_args(call)?.into_array(rows)?];
        let [bases, exponents, powers] =
            columns.each_ref().map(|it| it.as_primitive::<Float64Type>());
        let powers = izip!(bases, exponents, powers).map(|(base, exponent, power)| {
            let ten = exponent.filter(|it| base == Some(10.0) && it.fract() == 0.0);
            let listed = ten.filter(|it| *it >= 0.0).and_then(|it| TENS.get(it as usize).copied());
            listed.or_else(|| parsed_ten(ten?)).or(power)
        });
        Ok(ColumnarValue::Array(Arc::new(powers.collect::<Float64Array>())))
    }
}

/// No step of the function on integers is larger than its result on their magnitudes.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Bounded;

impl Around for Bounded {
    fn invoke(&self, function: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (name, rows) = (function.name(), call.number_rows);
        let args =
            call.args.iter().map(|it| magnitudes(&it.to_array(rows)?).map(ColumnarValue::Array));
        let unsigned = ScalarFunctionArgs { args: args.collect::<Result<_>>()?, ..call.clone() };
        let bound = if name == "array_subtract" { &array_add_udf() } else { function };
        if !is_below_limit(&bound.invoke_with_args(unsigned)?.into_array(rows)?) {
            return exec_err!(
                "`{name}` of integers reaches 2^53, where its double would lose digits\n\
                 hint: use operators and `sum`, which are exact, or cast to DOUBLE first"
            );
        }
        function.invoke_with_args(call)
    }
}

/// Takes doubles, or lists of them.
fn magnitudes(values: &ArrayRef) -> Result<ArrayRef> {
    if let Some(doubles) = values.as_primitive_opt::<Float64Type>() {
        return Ok(Arc::new(doubles.unary::<_, Float64Type>(f64::abs)));
    }
    let data = values.to_data();
    let items =
        data.child_data().iter().map(|it| Ok(magnitudes(&make_array(it.clone()))?.to_data()));
    let items = items.collect::<Result<_>>()?;
    Ok(make_array(data.into_builder().child_data(items).build()?))
}

fn is_below_limit(values: &ArrayRef) -> bool {
    match values.as_primitive_opt::<Float64Type>() {
        Some(doubles) => doubles.iter().flatten().all(|it| it < LIMIT),
        None => {
            values.to_data().child_data().iter().all(|it| is_below_limit(&make_array(it.clone())))
        }
    }
}
