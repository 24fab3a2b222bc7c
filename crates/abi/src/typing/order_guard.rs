//! Fails an order by bytes that meets what may be a negative number, in a column of no known type.

use std::sync::Arc;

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
use crate::types::WORD;

/// Gives its argument.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct OrderGuard {
    shown: String,
    signature: Signature,
}

/// Takes an operand that is about to be ordered by its bytes.
pub fn guard(operand: &mut Operand) {
    if operand.kind.may_hide_sign()
        && (is_bytes(&operand.ty) || operand.ty.is_nested())
        && constant_bytes(operand.expr).is_none()
    {
        let guard = OrderGuard { shown: operand.shown(), signature: any_arguments() };
        operand.wrap(|value| ScalarUDF::from(guard).call(vec![value]));
    }
}

/// Half of all hashes have the top bit, and one in 2^48 passes this. So does every number from
/// -2^208 to -1, and every round one below, such as the least.
fn looks_negative(word: &[u8]) -> bool {
    let is_filler = |byte: &&u8| matches!(byte, 0 | 0xff);
    word.len() == WORD
        && word[0] >= 0x80
        && (word.starts_with(&[0xff; 6]) || word.iter().filter(is_filler).count() >= WORD / 2)
}

impl OrderGuard {
    fn check(&self, values: &dyn Array) -> Result<()> {
        if !is_bytes(values.data_type()) {
            let data = values.to_data();
            return data.child_data().iter().try_for_each(|it| self.check(&make_array(it.clone())));
        }
        match bytes::convert(values, None)?.iter().flatten().find(|it| looks_negative(it)) {
            Some(word) => exec_err!(
                "the order of `{}` is unclear: its table does not say whether {} is negative; \
                 order by `to_int256(x)` or `to_uint256(x)`, or by `hex(x)` for bytes",
                self.shown,
                const_hex::encode_prefixed(word)
            ),
            None => Ok(()),
        }
    }
}

impl ScalarUDFImpl for OrderGuard {
    fn name(&self) -> &str {
        "not_negative"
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
        let values = call.args.remove(0);
        match &values {
            ColumnarValue::Array(values) => self.check(values)?,
            ColumnarValue::Scalar(value) => self.check(&value.to_array()?)?,
        }
        Ok(values)
    }
}
