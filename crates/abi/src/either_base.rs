//! Lets digits of an unknown base be compared with constants, where either base gives one answer.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, AsArray, StringViewArray};
use arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::decode::any_arguments;
use crate::reading::{Form, Reader, texts};
use crate::types::WORD;

/// `text`, with a `+` before the digits that lie on one side of each of the sort `keys` in both bases.
pub fn decimal_if_alike(text: Expr, keys: Vec<Expr>) -> Expr {
    ScalarUDF::from(DecimalIfAlike(any_arguments())).call([vec![text], keys].concat())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DecimalIfAlike(Signature);

impl ScalarUDFImpl for DecimalIfAlike {
    fn name(&self) -> &str {
        "decimal_if_alike"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8View)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let texts = texts(&call.args[0].to_array(call.number_rows)?)?;
        let keys = call.args[1..].iter().map(|it| it.to_array(1)).collect::<Result<Vec<_>>>()?;
        let keys = keys.iter().filter_map(|it| it.as_binary_view().iter().next()?);
        let are_digits = |it: &&str| {
            (2..2 * WORD).contains(&it.len()) && it.bytes().all(|it| it.is_ascii_digit())
        };
        let read = |prefix: &str| {
            let numbers =
                texts.iter().map(|it| Some(format!("{prefix}{}", it.filter(are_digits)?)));
            let reader = Reader { signed: false, form: &Form::Decimal };
            reader.sort_keys(&numbers.collect::<StringViewArray>())
        };
        let both = [read("")?, read("0x")?];
        let is_alike = |row| {
            let [decimal, hex] = both.each_ref().map(|it| it.as_binary_view().value(row));
            both[0].is_valid(row) && keys.clone().all(|key| decimal.cmp(key) == hex.cmp(key))
        };
        let marked = texts.iter().enumerate().map(|(row, text)| {
            text.map(|it| if is_alike(row) { format!("+{it}").into() } else { Cow::from(it) })
        });
        Ok(ColumnarValue::Array(Arc::new(marked.collect::<StringViewArray>())))
    }
}
