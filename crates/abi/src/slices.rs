//! `substr`, `reverse`, `starts_with` and `ends_with` on binary, and the address in a word.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, BooleanArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::common::exec_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::bytes::{self, holds_bytes, is_text};
use crate::decode::any_arguments;
use crate::integer::is_whole;
use crate::mixed::HEX_HINT;
use crate::refusal;
use crate::types::{ADDRESS, WORD};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Slice {
    Substring,
    Reverse,
    StartsWith,
    EndsWith,
    Address,
}

impl Slice {
    pub fn function(self) -> ScalarUDF {
        Slicer { slice: self, signature: any_arguments() }.into()
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Slicer {
    pub slice: Slice,
    signature: Signature,
}

impl ScalarUDFImpl for Slicer {
    fn name(&self) -> &str {
        match self.slice {
            Slice::Substring => "substr_bytes",
            Slice::Reverse => "reverse_bytes",
            Slice::StartsWith => "starts_with_bytes",
            Slice::EndsWith => "ends_with_bytes",
            Slice::Address => "to_address",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.slice {
            Slice::Substring | Slice::Reverse | Slice::Address => DataType::BinaryView,
            Slice::StartsWith | Slice::EndsWith => DataType::Boolean,
        })
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let types: Vec<_> = args.arg_fields.iter().map(|field| field.data_type()).collect();
        let binary = |ty: &&DataType| holds_bytes(ty) && !is_text(ty);
        match (self.slice, &types[..]) {
            (Slice::Address | Slice::Reverse, [ty]) if holds_bytes(ty) => {}
            (Slice::Address, _) => {
                let cause = "`to_address` takes one argument, of binary or hex text";
                return refusal(cause, "write `to_address(topic1)`");
            }
            (Slice::Substring, [_, places @ ..])
                if matches!(places.len(), 1 | 2)
                    && places.iter().all(|ty| is_whole(ty) || ty.is_null()) => {}
            (Slice::Substring, _) => {
                let cause = "the start and the length of `substr` are integers";
                return refusal(cause, "write `substr(data, 13, 20)`");
            }
            (_, both @ [_, _]) if both.iter().all(binary) => {}
            _ => {
                let name = self.name().trim_end_matches("_bytes");
                let cause =
                    format!("`{name}` takes two arguments, and one is binary, so both must be");
                return refusal(cause, HEX_HINT);
            }
        }
        Ok(Arc::new(Field::new(self.name(), self.return_type(&[])?, true)))
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = args.args.into_iter().map(|column| column.into_array(args.number_rows));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let values = bytes::convert(&columns[0], None)?;
        let test = |test: fn(&[u8], &[u8]) -> bool| -> Result<ArrayRef> {
            let parts = bytes::convert(&columns[1], None)?;
            let found = values.iter().zip(&parts).map(|(value, part)| Some(test(value?, part?)));
            Ok(Arc::new(found.collect::<BooleanArray>()))
        };
        Ok(ColumnarValue::Array(match self.slice {
            Slice::StartsWith => test(<[u8]>::starts_with)?,
            Slice::EndsWith => test(<[u8]>::ends_with)?,
            Slice::Substring => Arc::new(substrings(&values, &columns[1], columns.get(2))?),
            Slice::Reverse => {
                let reversed = |it: &[u8]| Vec::from_iter(it.iter().rev().copied());
                Arc::new(values.iter().map(|it| it.map(reversed)).collect::<BinaryViewArray>())
            }
            Slice::Address => {
                let whole = |value: &&[u8]| matches!(value.len(), ADDRESS | WORD);
                let addresses =
                    values.iter().map(|value| value.filter(whole)?.last_chunk::<ADDRESS>());
                Arc::new(addresses.collect::<BinaryViewArray>())
            }
        }))
    }
}

/// Places count from 1, or from the end if they are negative.
fn substrings(
    values: &BinaryViewArray,
    starts: &ArrayRef,
    lengths: Option<&ArrayRef>,
) -> Result<BinaryViewArray> {
    let places = |column: &ArrayRef| -> Result<Int64Array> {
        Ok(cast(column, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
    };
    let starts = places(starts)?;
    let lengths = lengths.map_or(Ok(Int64Array::from_value(i64::MAX, starts.len())), places)?;
    if lengths.iter().flatten().any(i64::is_negative) {
        return exec_err!("the length of a `substr` is negative");
    }
    let parts = values.iter().zip(starts.iter().zip(&lengths)).map(|(value, (start, length))| {
        let (value, start, size) = (value?, start?, value?.len() as i64);
        let from = if start < 0 { (size + start).max(0) } else { start - 1 };
        let within = |place: i64| place.clamp(0, size) as usize;
        Some(&value[within(from)..within(from.saturating_add(length?))])
    });
    Ok(parts.collect())
}
