//! A short `CASE` that cannot fail, computed for all rows at once.
//!
//! DataFusion copies the rows that are left after each `WHEN`, so that no branch sees another's.

use arrow::array::{ArrayRef, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};
use itertools::Itertools;
use rebundle_abi::dense::{self, Decoded, cast_layout};
use rebundle_columnar::{dense_type, is_true};
use rebundle_kernels::{set_places, take};

use super::fallible::never_fails;

/// With more, it pays that later conditions see fewer rows.
const MAX_BRANCHES: usize = 8;
/// Of the results, so many may need computing, since that is then done for every row.
const MAX_COMPUTED: usize = 2;
/// A view repeats a longer constant without copying it.
const MAX_COPIED_BYTES: usize = 66;

/// If `expr` is a short constant of text or bytes, the same without a view.
pub fn short_and_dense(expr: &Expr) -> Option<Expr> {
    match expr.as_literal()? {
        ScalarValue::Utf8View(it) if it.as_ref().map_or(0, String::len) <= MAX_COPIED_BYTES => {
            Some(lit(ScalarValue::Utf8(it.clone())))
        }
        ScalarValue::BinaryView(it) if it.as_ref().map_or(0, Vec::len) <= MAX_COPIED_BYTES => {
            Some(lit(ScalarValue::Binary(it.clone())))
        }
        _ => None,
    }
}

pub fn is_choice(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.inner().is::<Choose>())
}

/// The same as `expr`, if that is such a `CASE`. It takes bytes and text in any layout.
pub fn choice(expr: &Expr, may_be_dense: bool, schema: &DFSchema) -> Option<Expr> {
    let Expr::Case(case) = expr else { return None };
    let ty = expr.get_type(schema).ok()?;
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
    let computed = results.iter().filter(|it| !is_at_hand(it)).collect_vec();
    let suits = computed.len() <= MAX_COMPUTED
        && computed.iter().all(|it| !it.is_volatile())
        && results.iter().all(|it| has_type(it, &ty))
        && conditions.iter().all(|it| has_type(it, &DataType::Boolean))
        && never_fails(expr, schema);
    let is_short = |it: &Expr| it.as_literal().is_none() || short_and_dense(it).is_some();
    let gives = if may_be_dense && results.iter().all(is_short) { dense_type(&ty) } else { ty };
    let choose = Choose { gives, signature: Signature::variadic_any(Volatility::Immutable) };
    suits.then(|| ScalarUDF::from(choose).call([conditions, results].concat()))
}

/// Takes the conditions, a result for each, and one for the other rows.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Choose {
    gives: DataType,
    signature: Signature,
}

impl ScalarUDFImpl for Choose {
    fn name(&self) -> &str {
        "choose"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.gives.clone())
    }

    /// Lays the results end to end, with one row for a constant, and takes each row's from there.
    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (conditions, results) = call.args.split_at(call.args.len() / 2);
        let (rows, mut all, mut start) = (call.number_rows, Vec::<ArrayRef>::new(), 0);
        let mut places = vec![0; rows];
        for (at, result) in results.iter().enumerate().rev() {
            let holds = match conditions.get(at) {
                Some(condition) => is_true(condition.to_array(rows)?.as_boolean()),
                None => BooleanBuffer::new_set(rows),
            };
            let step = u32::from(matches!(result, ColumnarValue::Array(_)));
            set_places(&holds)
                .into_iter()
                .for_each(|row| places[row as usize] = start + step * row);
            start += all.push_mut(cast_layout(&result.to_array(1)?, &self.gives)?).len() as u32;
        }
        let all = concat(&all.iter().map(AsRef::as_ref).collect_vec())?;
        Ok(take(&[all], &places)?.remove(0).into())
    }
}
