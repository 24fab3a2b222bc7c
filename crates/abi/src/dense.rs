//! What a planner needs to run decodings on dense columns, of rows that a scan has already tested.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryArray};
use arrow::datatypes::{DataType, Field};
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::{Expr, lit};

pub use crate::bytes::{even_width, with_offsets};
use crate::columns;
use crate::decode::{Bound, Output};
use crate::decoder::Framing;
use crate::equality::Equal;
pub use crate::equality::equality;
use crate::fit::Word;
use crate::helpers::{self, Helper};
use crate::numbers::Convert;
use crate::rewrite::call_of;
pub use crate::strict::required_matches;
use crate::types::Scalar;

/// The type of [`parse_hex`].
pub const PARSED_HEX: DataType = DataType::Binary;

/// If `expr` decodes a named event: its hash, and the argument that must equal it.
fn event(expr: &Expr) -> Option<(Word, &Expr)> {
    let (bound, [topic0, _, _, _, _]) = call_of::<Bound>(expr)? else { return None };
    let Framing::Log { topic0: Some(hash), .. } = bound.decoder.framing else { return None };
    Some((hash, topic0))
}

/// Whether column `topic0` is `hash`.
fn addressed(hash: Word, topic0: &Field) -> Option<Expr> {
    let (hash, column) = (Some(hash.to_vec()), column(topic0));
    match topic0.data_type() {
        DataType::BinaryView => Some(column.eq(lit(ScalarValue::BinaryView(hash)))),
        DataType::Utf8View => Some(parse_hex(column).eq(lit(ScalarValue::Binary(hash)))),
        _ => None,
    }
}

/// If `condition` matches an event whose `topic0` is `field`, a test that every such row passes.
pub fn topic0_test(condition: &Expr, field: &Field) -> Option<Expr> {
    let is_match = call_of::<Bound>(condition)?.0.output == Output::Matches;
    let (hash, topic0) = event(condition)?;
    let is_field = matches!(topic0, Expr::Column(it) if it.name == *field.name());
    addressed(hash, field).filter(|_| is_match && is_field)
}

/// If `condition` matches an event of three or four topics, and the fourth is `field`: a test that
/// every such row passes. It tells ERC-721's events from ERC-20's, which have the same `topic0`.
pub fn topic3_test(condition: &Expr, field: &Field) -> Option<Expr> {
    let (bound, [_, _, _, Expr::Column(topic3), _]) = call_of::<Bound>(condition)? else {
        return None;
    };
    match bound.decoder.framing {
        _ if bound.output != Output::Matches || topic3.name != *field.name() => None,
        Framing::Log { topics: 4, .. } => Some(column(field).is_not_null()),
        Framing::Log { topics: 3, .. } => absent(field),
        _ => None,
    }
}

/// Whether a decoding reads column `topic` as no topic.
fn absent(topic: &Field) -> Option<Expr> {
    let empty = match topic.data_type() {
        DataType::BinaryView => vec![ScalarValue::BinaryView(Some(Vec::new()))],
        DataType::Utf8View => ["", "0x", "0X"].map(ScalarValue::new_utf8view).into(),
        _ => return None,
    };
    let is = |empty| column(topic).eq(lit(empty));
    Some(empty.into_iter().map(is).fold(column(topic).is_null(), Expr::or))
}

fn column(field: &Field) -> Expr {
    Expr::Column(Column::new_unqualified(field.name()))
}

/// The operands of `expr`, if it is an [`equality`].
pub fn compared(expr: &Expr) -> Option<&[Expr]> {
    call_of::<Equal>(expr).map(|(_, operands)| operands)
}

/// If `expr` is a decoding, the same without the columns that `tests` leave nothing to learn from.
pub fn assuming<'a>(mut expr: Expr, tests: &[Expr], field: impl Fn(&Column) -> &'a Field) -> Expr {
    let hash = event(&expr).map(|(hash, _)| hash);
    let [topic0, _, _, topic3, _] = decoded_arguments(&mut expr) else { return expr };
    let is_tested = |topic: &Expr, test: &dyn Fn(&Field) -> Option<Expr>| {
        topic.try_as_col().and_then(|it| test(field(it))).is_some_and(|it| tests.contains(&it))
    };
    if let Some(hash) = hash.filter(|hash| is_tested(topic0, &|it| addressed(*hash, it))) {
        *topic0 = lit(ScalarValue::BinaryView(Some(hash.into())));
    }
    if is_tested(topic3, &absent) {
        *topic3 = lit(ScalarValue::Binary(None));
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
        && matches!(&call.args[..], [_, matches] if known.contains(matches) && !matches.is_volatile())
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

    /// Without `rows`, from all.
    pub fn read(&self, column: &BinaryArray, rows: Option<&[u32]>) -> ArrayRef {
        let (scalar, at) = (self.scalar, self.at);
        let (values, offsets) = (column.value_data(), column.value_offsets());
        let value = |row: usize| &values[offsets[row] as usize..offsets[row + 1] as usize];
        if let Some(rows) = rows {
            return columns::dense(scalar, rows.iter().map(|row| value(*row as usize)), at, None);
        }
        match even_width(column) {
            Some(even) if *even.data_type() == self.data_type() && even.value_length() == 32 => {
                Arc::new(even)
            }
            Some(even) => {
                let values = even.value_data().chunks_exact(even.value_length() as usize);
                columns::dense(scalar, values, at, None)
            }
            None => columns::dense(scalar, (0..column.len()).map(value), at, None),
        }
    }
}
