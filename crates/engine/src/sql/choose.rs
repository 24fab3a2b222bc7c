//! A short `CASE` that cannot fail, computed for all rows at once.
//!
//! DataFusion copies the rows that are left after each `WHEN`, so that no branch sees another's.

use std::iter::zip;

use arrow::array::{ArrayRef, AsArray, UInt8Array};
use arrow::compute::{concat, interleave, take};
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use itertools::Itertools;
use rebundle_abi::dense::{self, Decoded};
use rebundle_columnar::is_true;

use super::fallible::never_fails;

/// With more, it pays that later conditions see fewer rows.
const MAX_BRANCHES: usize = 8;

/// The same as `expr`, if that is such a `CASE` and its results are at hand.
pub fn choice(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::Case(case) = expr else { return None };
    let ty = expr.get_type(schema).ok()?;
    // A view repeats a long constant without copying it.
    let is_flat = ty.is_primitive() || matches!(ty, DataType::BinaryView | DataType::Utf8View);
    if case.expr.is_some() || case.when_then_expr.len() > MAX_BRANCHES || !is_flat {
        return None;
    }
    let otherwise = case.else_expr.as_deref().cloned();
    let otherwise = otherwise.or_else(|| ScalarValue::try_from(&ty).ok().map(lit))?;
    let (conditions, mut results): (Vec<_>, Vec<_>) =
        case.when_then_expr.iter().map(|(when, then)| (*when.clone(), *then.clone())).unzip();
    results.push(otherwise);
    let has_type = |it: &Expr, ty: &DataType| it.get_type(schema).is_ok_and(|it| it == *ty);
    let is_at_hand = |it: &Expr| {
        matches!(it, Expr::Column(_) | Expr::Literal(..))
            || dense::decoded(it) == Some(Decoded::Word)
    };
    let suits = results.iter().all(|it| is_at_hand(it) && has_type(it, &ty))
        && conditions.iter().all(|it| has_type(it, &DataType::Boolean))
        && never_fails(expr, schema);
    let choose = ScalarUDF::from(Choose(Signature::variadic_any(Volatility::Immutable)));
    suits.then(|| choose.call([conditions, results].concat()))
}

/// Takes the conditions, a result for each, and one for the other rows.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Choose(Signature);

impl ScalarUDFImpl for Choose {
    fn name(&self) -> &str {
        "choose"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[arguments.len() - 1].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (conditions, results) = call.args.split_at(call.args.len() / 2);
        let mut picks = vec![conditions.len() as u8; call.number_rows];
        for (at, condition) in conditions.iter().enumerate().rev() {
            let holds = is_true(condition.to_array(call.number_rows)?.as_boolean());
            holds.set_indices().for_each(|row| picks[row] = at as u8);
        }
        let varies = results.iter().map(|it| matches!(it, ColumnarValue::Array(_))).collect_vec();
        let results: Vec<ArrayRef> = results.iter().map(|it| it.to_array(1)).try_collect()?;
        let results = results.iter().map(AsRef::as_ref).collect_vec();
        if !varies.contains(&true) {
            return Ok(take(&concat(&results)?, &UInt8Array::from(picks), None)?.into());
        }
        let place =
            |(row, pick): (usize, u8)| (pick.into(), row * usize::from(varies[pick as usize]));
        Ok(interleave(&results, &zip(0.., picks).map(place).collect_vec())?.into())
    }
}
