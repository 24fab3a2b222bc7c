//! A join's keys as one string of bytes for each row, equal just when the keys are.

use std::borrow::Cow;
use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use rebundle_model::Problem;

use crate::Fault;

#[derive(Debug)]
pub struct Keys {
    types: Vec<DataType>,
    nulls_match: bool,
    capitals: Capitals,
}

/// What becomes of an address or a hash as text with capitals, which would miss its lower case.
#[derive(Clone, Copy, Debug)]
pub enum Capitals {
    /// For SQL, whose `=` must mean the same with and without an index.
    Refused,
    Ignored,
}

impl Keys {
    /// None for types in which equal values can have other bytes, as 0.0 and -0.0 have.
    pub fn new(types: Vec<DataType>, nulls_match: bool, capitals: Capitals) -> Option<Arc<Self>> {
        let is_exact = |ty: &DataType| {
            is_bytes(ty)
                || ty.is_integer()
                || ty.is_decimal()
                || ty.is_temporal() && !matches!(ty, DataType::Interval(_))
                || *ty == DataType::Boolean
        };
        types.iter().all(is_exact).then(|| Arc::new(Self { types, nulls_match, capitals }))
    }

    pub fn len(&self) -> usize {
        self.types.len()
    }

    /// Takes bytes and text in any layout. A row that can match nothing is null. One key sorts as
    /// its bytes do.
    pub fn encode(&self, columns: &[ArrayRef], rows: usize) -> Result<BinaryArray, Fault> {
        let columns = zip(columns, &self.types).map(|(column, ty)| match ty.is_string() {
            true => self.without_capitals(column),
            false => Ok(Arc::clone(column)),
        });
        Ok(self.concatenate(&columns.collect::<Result<Vec<_>, _>>()?, rows)?)
    }

    fn without_capitals(&self, column: &ArrayRef) -> Result<ArrayRef, Fault> {
        let column = cast(column, &DataType::Utf8)?;
        let texts = column.as_string::<i32>();
        match (texts.iter().flatten().find(|text| is_hex_with_capitals(text)), self.capitals) {
            (None, _) => Ok(column),
            (Some(text), Capitals::Refused) => {
                let cause = format!(
                    "a join to a lookup has the text '{text}' as a key, whose capitals would miss \
                     the same hex in lower case"
                );
                let hint = "compare both sides in lower case, as in \
                            `ON lower(l.address) = lower(t.address)`";
                Err(Problem::invalid(cause).hint(hint).into())
            }
            (Some(_), Capitals::Ignored) => {
                let lower = texts.iter().map(|text| match text {
                    Some(text) if is_hex_with_capitals(text) => Some(text.to_lowercase().into()),
                    other => other.map(Cow::Borrowed),
                });
                Ok(Arc::new(lower.collect::<StringArray>()))
            }
        }
    }

    fn concatenate(&self, columns: &[ArrayRef], rows: usize) -> Result<BinaryArray, ArrowError> {
        match columns {
            [] => return BinaryArray::try_new(OffsetBuffer::new_zeroed(rows), [].into(), None),
            [bytes] if is_bytes(&self.types[0]) && !self.nulls_match => {
                return Ok(cast(bytes, &DataType::Binary)?.as_binary().clone());
            }
            _ => {}
        }
        let planned = zip(columns, &self.types).map(|(column, ty)| cast(column, ty));
        let planned = planned.collect::<Result<Vec<_>, _>>()?;
        let converter =
            RowConverter::new(self.types.iter().cloned().map(SortField::new).collect())?;
        let (offsets, values, _) =
            converter.convert_columns(&planned)?.try_into_binary()?.into_parts();
        let nulls = NullBuffer::union_many(planned.iter().map(|column| column.nulls()));
        BinaryArray::try_new(offsets, values, nulls.filter(|_| !self.nulls_match))
    }
}

fn is_hex_with_capitals(text: &str) -> bool {
    text.strip_prefix("0x").is_some_and(|digits| {
        matches!(digits.len(), 40 | 64)
            && digits.bytes().any(|byte| byte.is_ascii_uppercase())
            && digits.bytes().all(|byte| byte.is_ascii_hexdigit())
    })
}

fn is_bytes(ty: &DataType) -> bool {
    ty.is_string() || ty.is_binary()
}
