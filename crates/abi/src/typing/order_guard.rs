//! Fails an order by bytes that may not be the order of the numbers that they hold.
//!
//! The two agree among values of one width, whose top bits are equal.

use std::hash::{Hash, Hasher};
use std::sync::atomic::{AtomicU8, Ordering};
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
use crate::types::{ADDRESS, SELECTOR, WORD};

/// The name of the function, which gives its argument.
pub const ORDER_GUARD: &str = "clear_order";
const ADVICE: &str = "order by `to_int256(x)` or `to_uint256(x)`, or by `hex(x)` for bytes";

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct OrderGuard {
    /// All that is ordered together, so that the optimiser merges only the guards of one order.
    shown: String,
    /// The width and the top bits of what it is ordered against, and does not watch.
    given: (Option<usize>, u8),
    met: Met,
    signature: Signature,
}

/// For each binary field. It lasts as long as the plan, since any two batches may meet in one order.
#[derive(Debug)]
struct Met(Vec<Field>);

#[derive(Debug)]
struct Field {
    first_width: OnceLock<usize>,
    /// Has [`CLEAR`] and [`SET`] once a value with such a top bit has been met.
    top_bits: AtomicU8,
}

const CLEAR: u8 = 1;
const SET: u8 = 2;

fn top_bit(value: &[u8]) -> u8 {
    value.first().map_or(0, |byte| if *byte < 0x80 { CLEAR } else { SET })
}

/// What a guard has met is no part of the plan.
impl PartialEq for Met {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Met {}

impl Hash for Met {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// Takes operands that are about to be ordered among each other by their bytes.
pub fn guard(operands: &mut [Operand]) {
    let is_unclear = |it: &Operand| {
        !it.is_exact
            && it.kind.may_hide_sign()
            && binary_fields(&it.ty) > 0
            && constant_bytes(it.expr).is_none()
    };
    let unclear = || operands.iter().filter(|it| is_unclear(it));
    let Some(fields) = unclear().map(|it| binary_fields(&it.ty)).max() else { return };
    let shown = unclear().map(Operand::shown).collect::<Vec<_>>().join("` and `");
    let width = |it: &Operand| constant_bytes(it.expr).map(<[u8]>::len).or(it.kind.width());
    let known = operands.iter().filter(|it| !is_unclear(it)).filter_map(width);
    let first = known.filter(|it| [ADDRESS, WORD].contains(it)).max();
    let first = first.map_or_else(OnceLock::new, OnceLock::from);
    // Whatever a typed number is, its place beside a word with the top bit may depend on that sign.
    let given =
        operands.iter().filter(|it| !is_unclear(it)).map(|it| match constant_bytes(it.expr) {
            Some(bytes) => top_bit(bytes),
            _ if it.ty.is_null() => 0,
            _ => CLEAR,
        });
    let given = given.fold(0, |all, bit| all | bit);
    let field = |_| Field { first_width: first.clone(), top_bits: AtomicU8::new(given) };
    let met = Met((0..fields).map(field).collect());
    let given = (first.get().copied(), given);
    let guard = ScalarUDF::from(OrderGuard { shown, given, met, signature: any_arguments() });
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

impl OrderGuard {
    fn check(&self, values: &dyn Array, fields: &mut std::slice::Iter<Field>) -> Result<()> {
        if !is_bytes(values.data_type()) {
            let data = values.to_data();
            let mut children = data.child_data().iter();
            return children.try_for_each(|it| self.check(&make_array(it.clone()), fields));
        }
        let (shown, field) = (&self.shown, fields.next().expect("each field has one"));
        let values = bytes::convert(values, None)?;
        // Other lengths are no numbers, and so have only the order of their bytes.
        for value in values.iter().flatten().filter(|it| (1..=WORD).contains(&it.len())) {
            let (len, first) = (value.len(), *field.first_width.get_or_init(|| value.len()));
            if len != first {
                return exec_err!(
                    "the order of `{shown}` is unclear: values of {first} and of {len} bytes sort \
                     one way as bytes and another as numbers\nhint: {ADVICE}"
                );
            }
            let bit = top_bit(value);
            // Those widths are kept for what is no number.
            if ![SELECTOR, ADDRESS].contains(&len)
                && field.top_bits.fetch_or(bit, Ordering::Relaxed) | bit == CLEAR | SET
            {
                return exec_err!(
                    "the order of `{shown}` is unclear: its table does not say whether values with \
                     the top bit are negative\nhint: {ADVICE}"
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
        let (values, fields) = (call.args.remove(0), &mut self.met.0.iter());
        match &values {
            ColumnarValue::Array(values) => self.check(values, fields)?,
            ColumnarValue::Scalar(value) => self.check(&value.to_array()?, fields)?,
        }
        Ok(values)
    }
}
