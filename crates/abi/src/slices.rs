//! `substr`, `reverse`, `starts_with` and `ends_with` on binary, and the address in a word.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BinaryViewArray, BooleanArray, Int64Array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::common::exec_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::bytes::{self, ByteColumn, cast_layout, holds_bytes, in_layout, is_text};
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
        Slicer { slice: self, is_dense: false, signature: any_arguments() }.into()
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Slicer {
    pub slice: Slice,
    is_dense: bool,
    signature: Signature,
}

impl Slicer {
    /// If it gives a part of each value, the same without views.
    pub fn dense(&self) -> Option<ScalarUDF> {
        let dense =
            || Self { slice: self.slice, is_dense: true, signature: any_arguments() }.into();
        matches!(self.slice, Slice::Substring | Slice::Address).then(dense)
    }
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
            _ if self.is_dense => DataType::Binary,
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
        let (rows, ty) = (args.number_rows, args.return_type());
        let values = ByteColumn::of(&args.args[0].to_array(rows)?, None)?;
        let test = |test: fn(&[u8], &[u8]) -> bool| -> Result<ArrayRef> {
            let (values, parts) =
                (values.views(), bytes::convert(&args.args[1].to_array(rows)?, None)?);
            let found = values.iter().zip(&parts).map(|(value, part)| Some(test(value?, part?)));
            Ok(Arc::new(found.collect::<BooleanArray>()))
        };
        Ok(ColumnarValue::Array(match self.slice {
            Slice::StartsWith => test(<[u8]>::starts_with)?,
            Slice::EndsWith => test(<[u8]>::ends_with)?,
            Slice::Substring => cast_layout(&substrings(&values, &args.args[1..])?, ty)?,
            Slice::Reverse => {
                let reversed = |it: &[u8]| Vec::from_iter(it.iter().rev().copied());
                Arc::new(
                    values.views().iter().map(|it| it.map(reversed)).collect::<BinaryViewArray>(),
                )
            }
            Slice::Address => {
                let address =
                    |_, size| matches!(size, ADDRESS | WORD).then(|| size - ADDRESS..size);
                cast_layout(&parts(&values, address)?, ty)?
            }
        }))
    }
}

/// Takes a start, and perhaps a length. Places count from 1, or from the end if they are negative.
fn substrings(values: &ByteColumn, arguments: &[ColumnarValue]) -> Result<BinaryArray> {
    let numbers = |it: &ColumnarValue| -> Result<Int64Array> {
        Ok(cast(&it.to_array(1)?, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
    };
    let starts = numbers(&arguments[0])?;
    let lengths = arguments.get(1).map_or(Ok(Int64Array::from_value(i64::MAX, 1)), numbers)?;
    if lengths.iter().flatten().any(i64::is_negative) && !values.array().is_empty() {
        return exec_err!("the length of a `substr` is negative");
    }
    // A constant has one row.
    let of = |all: &Int64Array, row: usize| {
        Some(row.min(all.len() - 1)).filter(|it| all.is_valid(*it)).map(|it| all.values()[it])
    };
    parts(values, |row, size| {
        let (start, size) = (of(&starts, row)?, size as i64);
        let from = if start < 0 { (size + start).max(0) } else { start - 1 };
        let within = |place: i64| place.clamp(0, size) as usize;
        Some(within(from)..within(from.saturating_add(of(&lengths, row)?)))
    })
}

/// `place` takes a row and the size of its value.
fn parts(
    values: &ByteColumn,
    place: impl Fn(usize, usize) -> Option<Range<usize>>,
) -> Result<BinaryArray> {
    let rows = values.array().len();
    let (mut bytes, mut ends) = (Vec::with_capacity(WORD * rows), vec![0; rows + 1]);
    let valid = in_layout!(values, array => BooleanBuffer::collect_bool(rows, |row| {
        let value = array.is_valid(row).then(|| array.value(row));
        let part = value.and_then(|it| Some(&it[place(row, it.len())?]));
        // At a known length, a copy takes no call.
        match part.unwrap_or_default() {
            part if part.len() == ADDRESS => bytes.extend_from_slice(&part[..ADDRESS]),
            part if part.len() == WORD => bytes.extend_from_slice(&part[..WORD]),
            part => bytes.extend_from_slice(part),
        }
        ends[row + 1] = bytes.len() as i32;
        part.is_some()
    }));
    bytes::fits_offsets(bytes.len())?;
    let nulls = Some(NullBuffer::new(valid)).filter(|it| it.null_count() > 0);
    Ok(BinaryArray::try_new(OffsetBuffer::new(ends.into()), bytes.into(), nulls)?)
}
