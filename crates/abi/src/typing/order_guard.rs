//! Fails an order by bytes that may not be the order of the numbers that they hold.
//!
//! The two agree among values of one width, of which none is negative. No column's name is trusted
//! to say so.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, make_array};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::exec_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use super::operand::Operand;
use super::scope::constant_bytes;
use crate::bytes::{self, is_bytes};
use crate::decode::any_arguments;
use crate::types::{ADDRESS, WORD};

/// The name of the function, which gives its argument.
pub const ORDER_GUARD: &str = "clear_order";
const ADVICE: &str = "order by `to_int256(x)` or `to_uint256(x)`, or by `hex(x)` for bytes";

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct OrderGuard {
    /// All that is ordered together, so that the optimiser merges only the guards of one order.
    shown: String,
    widths: Widths,
    signature: Signature,
}

/// The first width that was met in each binary field. It lasts as long as the plan, since any two
/// batches may meet in one order.
#[derive(Debug)]
struct Widths(Vec<OnceLock<usize>>);

/// What a guard has met is no part of the plan.
impl PartialEq for Widths {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Widths {}

impl Hash for Widths {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// Takes operands that are about to be ordered among each other by their bytes.
pub fn guard(operands: &mut [Operand]) {
    let is_unclear = |it: &Operand| {
        it.kind.may_hide_sign() && binary_fields(&it.ty) > 0 && constant_bytes(it.expr).is_none()
    };
    let unclear = || operands.iter().filter(|it| is_unclear(it));
    let Some(fields) = unclear().map(|it| binary_fields(&it.ty)).max() else { return };
    let shown = unclear().map(Operand::shown).collect::<Vec<_>>().join("` and `");
    let width = |it: &Operand| constant_bytes(it.expr).map(<[u8]>::len).or(it.kind.width());
    let known = operands.iter().filter(|it| !is_unclear(it)).filter_map(width);
    let first = known.filter(|it| [ADDRESS, WORD].contains(it)).max();
    let first = first.map_or_else(OnceLock::new, OnceLock::from);
    let widths = Widths(vec![first; fields]);
    let guard = ScalarUDF::from(OrderGuard { shown, widths, signature: any_arguments() });
    for operand in operands.iter_mut().filter(|it| is_unclear(it)) {
        operand.wrap(|value| guard.call(vec![value]));
    }
}

fn binary_fields(ty: &DataType) -> usize {
    match ty {
        DataType::Struct(fields) => fields.iter().map(|it| binary_fields(it.data_type())).sum(),
        DataType::Map(entries, _) => binary_fields(entries.data_type()),
        _ => bytes::list_item(ty).map_or(is_bytes(ty).into(), binary_fields),
    }
}

/// Half of all hashes have the top bit, and one in 2^48 passes this. So does every word from
/// -2^208 to -1, and every round one below, such as the least. Nobody keeps a number in 20 bytes,
/// and an address may be all `ff`.
fn looks_negative(value: &[u8]) -> bool {
    let is_filler = |byte: &&u8| matches!(byte, 0 | 0xff);
    value.len() != ADDRESS
        && value[0] >= 0x80
        && (value.starts_with(&[0xff; 6]) || value.iter().filter(is_filler).count() >= WORD / 2)
}

impl OrderGuard {
    fn check(
        &self,
        values: &dyn Array,
        widths: &mut std::slice::Iter<OnceLock<usize>>,
    ) -> Result<()> {
        if !is_bytes(values.data_type()) {
            let data = values.to_data();
            let mut children = data.child_data().iter();
            return children.try_for_each(|it| self.check(&make_array(it.clone()), widths));
        }
        let (shown, width) = (&self.shown, widths.next().expect("each field has one"));
        let values = bytes::convert(values, None)?;
        // Other lengths are no numbers, and so have only the order of their bytes.
        for value in values.iter().flatten().filter(|it| (1..=WORD).contains(&it.len())) {
            let (len, first) = (value.len(), *width.get_or_init(|| value.len()));
            if looks_negative(value) {
                let value = const_hex::encode_prefixed(value);
                return exec_err!(
                    "the order of `{shown}` is unclear: its table does not say whether {value} is \
                     negative; {ADVICE}"
                );
            }
            if len != first {
                return exec_err!(
                    "the order of `{shown}` is unclear: values of {first} and of {len} bytes sort \
                     one way as bytes and another as numbers; {ADVICE}"
                );
            }
        }
        Ok(())
    }
}

impl ScalarUDFImpl for OrderGuard {
    fn name(&self) -> &str {
        ORDER_GUARD
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::clone(&arguments.arg_fields[0]))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (values, widths) = (call.args.remove(0), &mut self.widths.0.iter());
        match &values {
            ColumnarValue::Array(values) => self.check(values, widths)?,
            ColumnarValue::Scalar(value) => self.check(&value.to_array()?, widths)?,
        }
        Ok(values)
    }
}
