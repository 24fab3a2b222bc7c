//! What a planner needs to run decodings on dense columns, of rows that a scan has already tested.

mod matching;

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray};
use arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::logical_expr::{ColumnarValue, Expr};
use rebundle_kernels::quick_cast;

pub use self::matching::{
    Decoded, Part, decided, decoded, is_beside, is_match, length_test, never_fails, parts,
};
pub use crate::bytes::cast_layout;
use crate::columns;
use crate::decode::{Bound, Output};
use crate::equality::Equal;
pub use crate::equality::equality;
use crate::helpers::Helper;
pub use crate::helpers::views;
use crate::numbers::Convert;
pub use crate::rewrite::narrow;
use crate::slices::Slicer;
use crate::types::Scalar;

/// The type of the bytes that a decoding reads from hex text.
pub const PARSED_HEX: DataType = DataType::Binary;

/// Gives `expr` the bytes of hex text, if that is all it wants of it and `parsed` has them.
pub fn on_parsed(mut expr: Expr, parsed: impl Fn(&Expr) -> Option<Expr>) -> Expr {
    let Expr::ScalarFunction(call) = &mut expr else { return expr };
    let function = call.func.inner();
    let helper = function.downcast_ref::<Helper>();
    if helper.is_some_and(Helper::is_parse) {
        return parsed(&call.args[0]).unwrap_or(expr);
    }
    if function.is::<Bound>()
        || helper.is_some_and(Helper::is_length)
        || function.downcast_ref().is_some_and(Convert::reads_words)
    {
        for argument in &mut call.args {
            if let Some(bytes) = parsed(argument) {
                *argument = bytes;
            }
        }
    }
    expr
}

/// Whether `expr` is a call that reads bytes and text in any layout.
pub fn takes_dense(expr: &Expr) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let function = call.func.inner();
    function.is::<Bound>()
        || function.is::<Convert>()
        || function.is::<Helper>()
        || function.is::<Equal>()
        || function.is::<Slicer>()
}

/// If `expr` reads an address or a word, the same as a fixed-width array.
pub fn fixed_width(expr: &Expr) -> Option<Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let Bound { decoder, output: Output::Field(index), .. } = call.func.inner().downcast_ref()?
    else {
        return None;
    };
    let is_bytes = decoder.scalar(*index)?.data_type() == DataType::BinaryView;
    is_bytes.then(|| {
        Bound::new(Arc::clone(decoder), Output::FixedWidth(*index)).call(call.args.clone())
    })
}

/// If `expr` makes hex, digits or parts of bytes, the same without views.
pub fn without_views(expr: &Expr) -> Option<Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let function = call.func.inner();
    let dense = (function.downcast_ref().and_then(Helper::dense))
        .or_else(|| function.downcast_ref().and_then(Convert::dense))
        .or_else(|| function.downcast_ref().and_then(Slicer::dense));
    Some(dense?.call(call.args.clone()))
}

/// Reads one scalar field from chosen rows of a dense column, which are known to match.
#[derive(Debug, PartialEq)]
pub struct FieldReader {
    scalar: Scalar,
    at: usize,
}

impl FieldReader {
    /// The reader that does what `expr` does, and the column that it reads.
    pub fn of(expr: &Expr) -> Option<(Self, &Expr)> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let (Bound { decoder, output, .. }, [column]) =
            (call.func.inner().downcast_ref()?, &call.args[..])
        else {
            return None;
        };
        let (Output::Field(index) | Output::FixedWidth(index)) = *output else { return None };
        let scalar = decoder.scalar(index)?;
        let gives_views =
            *output == Output::Field(index) && scalar.data_type() == DataType::BinaryView;
        (!gives_views).then_some((Self { scalar, at: decoder.head(index) }, column))
    }

    pub fn data_type(&self) -> DataType {
        self.scalar.dense_type()
    }

    pub fn read(&self, column: &BinaryArray, rows: &[u32]) -> ArrayRef {
        let (values, offsets) = (column.value_data(), column.value_offsets());
        let value = |row: &u32| {
            &values[offsets[*row as usize] as usize..offsets[*row as usize + 1] as usize]
        };
        columns::dense(self.scalar, rows.iter().map(value), self.at, None)
    }
}

/// As SQL's `CAST`, which fails on a value that does not fit.
pub fn cast_value(value: &ColumnarValue, to: &DataType) -> Result<ColumnarValue> {
    match value {
        ColumnarValue::Array(array) if let Some(cast) = quick_cast(array, to) => Ok(cast.into()),
        _ => value.cast_to(to, None),
    }
}
