//! Tests of one column that rule rows out before their other columns are decoded.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, UInt64Type};
use rebundle_model::BlockRange;

use super::page::invalid;
use crate::types::cast_stored;

type Test = dyn Fn(&ArrayRef) -> Result<BooleanBuffer, String> + Send + Sync;

/// A test that depends on nothing but one value, so a dictionary's entries can stand for the rows.
/// Null fails, whatever the test says, unless [`Self::passing_null`] is used.
#[derive(Clone)]
pub struct ColumnPredicate {
    pub column: String,
    /// Takes values in a file's own type.
    test: Arc<Test>,
    pub(super) passes_null: bool,
}

impl ColumnPredicate {
    /// `test` gets values as a scan delivers `field`.
    pub fn new(
        field: FieldRef,
        test: impl Fn(ArrayRef) -> Result<BooleanBuffer, String> + Send + Sync + 'static,
    ) -> Self {
        let column = field.name().clone();
        let test = move |values: &ArrayRef| {
            test(cast_stored(values, field.data_type()).map_err(|loss| loss.to_string())?)
        };
        Self { column, test: Arc::new(test), passes_null: false }
    }

    /// Lets nulls pass, and so every row of a file that lacks the column.
    pub fn passing_null(self) -> Self {
        Self { passes_null: true, ..self }
    }

    fn evaluate(&self, values: &ArrayRef) -> parquet::errors::Result<BooleanBuffer> {
        let failed = |why| invalid(&format!("column `{}` {why}", self.column));
        let passing = (self.test)(values).map_err(failed)?;
        Ok(match values.logical_nulls() {
            None => passing,
            Some(valid) if self.passes_null => &!valid.inner() | &passing,
            Some(valid) => valid.inner() & &passing,
        })
    }
}

pub(super) fn evaluate_each(
    predicates: &[ColumnPredicate],
    values: &ArrayRef,
) -> parquet::errors::Result<Vec<BooleanBuffer>> {
    predicates.iter().map(|predicate| predicate.evaluate(values)).collect()
}

/// Keeps only the rows whose `column` is in `blocks`.
#[derive(Clone, Debug)]
pub struct Keep {
    pub column: String,
    pub blocks: BlockRange,
}

impl Keep {
    pub(super) fn predicate(&self) -> ColumnPredicate {
        let blocks = self.blocks.start..self.blocks.end;
        let test = move |column: &ArrayRef| {
            // A negative block casts to null, and so is in no range.
            let column = cast(column, &DataType::UInt64).map_err(|error| error.to_string())?;
            let inside = |block| blocks.contains(&block);
            let inside = BooleanArray::from_unary(column.as_primitive::<UInt64Type>(), inside);
            Ok(is_true(&inside))
        };
        ColumnPredicate { column: self.column.clone(), test: Arc::new(test), passes_null: false }
    }
}

/// Null is not true.
pub fn is_true(answers: &BooleanArray) -> BooleanBuffer {
    let values = answers.values();
    answers.nulls().map_or(values.clone(), |valid| valid.inner() & values)
}
