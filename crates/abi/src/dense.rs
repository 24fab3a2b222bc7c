//! What a planner needs to run decodings on dense columns, of rows that a scan has already tested.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray};
use arrow::datatypes::{DataType, Field};
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::{Expr, lit};

use crate::columns;
use crate::decode::{Bound, Output};
use crate::decoder::Framing;
use crate::equality::Equal;
pub use crate::equality::equality;
use crate::fit::Word;
use crate::helpers::{self, Helper};
use crate::numbers::Convert;
use crate::rewrite::call_of;
use crate::types::Scalar;

/// The type of [`parse_hex`].
pub const PARSED_HEX: DataType = DataType::Binary;

/// If `expr` decodes a named event: its hash, and the argument that must equal it.
fn event(expr: &Expr) -> Option<(Word, &Expr)> {
    let (bound, [topic0, _, _, _, _]) = call_of::<Bound>(expr)? else { return None };
    let Framing::Log { topic0: Some(hash), .. } = bound.decoder.framing else { return None };
    Some((hash, topic0))
}

pub fn topic0_argument(expr: &Expr) -> Option<&Expr> {
    event(expr).map(|(_, topic0)| topic0)
}

/// Whether column `topic0` bears the signature of the event that `expr` decodes.
pub fn addressed(expr: &Expr, topic0: &Field) -> Option<Expr> {
    let (hash, column) =
        (event(expr)?.0.to_vec(), Expr::Column(Column::new_unqualified(topic0.name())));
    match topic0.data_type() {
        DataType::BinaryView => Some(column.eq(lit(ScalarValue::BinaryView(Some(hash))))),
        DataType::Utf8View => Some(parse_hex(column).eq(lit(ScalarValue::Binary(Some(hash))))),
        _ => None,
    }
}

/// If `condition` matches an event whose `topic0` is `field`, a test that every such row passes.
pub fn topic0_test(condition: &Expr, field: &Field) -> Option<Expr> {
    let is_match = call_of::<Bound>(condition)?.0.output == Output::Matches;
    let is_field = matches!(event(condition)?.1, Expr::Column(it) if it.name == *field.name());
    addressed(condition, field).filter(|_| is_match && is_field)
}

/// The same decoding, for rows that are known to be [`addressed`].
pub fn with_own_topic0(mut expr: Expr) -> Expr {
    if let (Some(hash), [topic0, ..]) = (event(&expr).map(|it| it.0), decoded_arguments(&mut expr))
    {
        *topic0 = lit(ScalarValue::BinaryView(Some(hash.into())));
    }
    expr
}

/// None, unless `expr` is a decoding.
pub fn decoded_arguments(expr: &mut Expr) -> &mut [Expr] {
    match expr {
        Expr::ScalarFunction(call) if call.func.inner().is::<Bound>() => &mut call.args,
        _ => &mut [],
    }
}

/// The bytes that a decoding would read from hex text.
pub fn parse_hex(text: Expr) -> Expr {
    helpers::parse_hex().call(vec![text])
}

/// Whether `expr` is a call that reads bytes and text in any layout.
pub fn takes_dense(expr: &Expr) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let function = call.func.inner();
    function.is::<Bound>()
        || function.is::<Convert>()
        || function.is::<Helper>()
        || function.is::<Equal>()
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

/// If `expr` makes hex or digits, the same without views.
pub fn text(expr: &Expr) -> Option<Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let function = call.func.inner();
    let dense = function.downcast_ref().and_then(Helper::dense);
    Some(
        dense.or_else(|| function.downcast_ref().and_then(Convert::dense))?.call(call.args.clone()),
    )
}

/// If `expr` reads a field, the same for rows in which all of `known` are true.
pub fn trusting(mut expr: Expr, known: &[Expr]) -> Expr {
    if let Expr::ScalarFunction(call) = &mut expr
        && let Some(Bound { output: Output::Field(_), .. }) = call.func.inner().downcast_ref()
        && matches!(&call.args[..], [_, matches] if known.contains(matches))
    {
        call.args.pop();
    }
    expr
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
