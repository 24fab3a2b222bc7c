//! Tests of one column that rule rows out before their other columns are decoded.

use std::cell::OnceCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, UInt64Type};
use rebundle_model::BlockRange;

use super::hex;
use super::page::invalid;
use crate::OneOf;
use crate::types::cast_stored;

type Verdicts = Result<BooleanBuffer, String>;
type Test = dyn Fn(&Tested) -> Verdicts + Send + Sync;

/// A test that depends on nothing but one value, so a dictionary's entries can stand for the rows.
/// Its clones are equal, and a scan evaluates them once.
#[derive(Clone)]
pub struct ColumnPredicate {
    pub column: String,
    pub(super) passes_null: bool,
    test: Arc<Test>,
    pub(crate) one_of: Option<Arc<OneOf>>,
}

impl PartialEq for ColumnPredicate {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.test, &other.test) && self.passes_null == other.passes_null
    }
}

impl ColumnPredicate {
    /// `test` gets values as a scan delivers `field`. Null fails, whatever it says.
    pub fn new(
        field: FieldRef,
        test: impl Fn(ArrayRef) -> Verdicts + Send + Sync + 'static,
    ) -> Self {
        Self::of(field.name().clone(), move |values| test(values.as_type(field.data_type())?))
    }

    /// `test` gets a column of text as a [`super::Route`] gets it parsed.
    pub fn parsed(
        column: &str,
        test: impl Fn(ArrayRef) -> Verdicts + Send + Sync + 'static,
    ) -> Self {
        Self::of(column.to_owned(), move |values| test(values.parsed()?))
    }

    /// Passes binary of this length, or text that is parsed to that. Null counts as empty.
    pub fn length(field: &FieldRef, length: usize) -> Self {
        let test = move |values: ArrayRef| {
            Ok(match values.as_binary_opt::<i32>() {
                Some(dense) => dense.offsets().lengths().map(|it| it == length).collect(),
                None => {
                    let views = &values.as_binary_view().views()[..];
                    BooleanBuffer::collect_bool(views.len(), |row| {
                        views[row] as u32 as usize == length
                    })
                }
            })
        };
        // So short a text is in its view, and no other needs to be read.
        let spells_nothing = |values: &Tested| {
            let texts = values.as_type(&DataType::Utf8View)?;
            let texts = texts.as_string_view();
            let views = &texts.views()[..];
            Ok(BooleanBuffer::collect_bool(views.len(), |row| {
                views[row] as u32 <= 2 && matches!(texts.value(row), "" | "0x" | "0X")
            }))
        };
        let predicate = match field.data_type().is_string() {
            true if length == 0 => Self::of(field.name().clone(), spells_nothing),
            true => Self::parsed(field.name(), test),
            false => {
                Self::new(field.as_ref().clone().with_data_type(DataType::BinaryView).into(), test)
            }
        };
        Self { passes_null: length == 0, ..predicate }
    }

    /// Null passes too, and so does every row of a file that lacks the column.
    pub fn passing_null(self) -> Self {
        Self { passes_null: true, ..self }
    }

    /// Says that it passes no other values than these.
    pub fn passing_only(self, values: Option<OneOf>) -> Self {
        Self { one_of: values.filter(|_| !self.passes_null).map(Arc::new), ..self }
    }

    /// Whether a file's filter can say anything of it.
    pub fn seeks_values(&self) -> bool {
        self.one_of.is_some()
    }

    fn of(column: String, test: impl Fn(&Tested) -> Verdicts + Send + Sync + 'static) -> Self {
        Self { column, passes_null: false, test: Arc::new(test), one_of: None }
    }

    pub(super) fn evaluate(&self, values: &Tested) -> parquet::errors::Result<BooleanBuffer> {
        let failed = |why| invalid(&format!("column `{}` {why}", self.column));
        let passing = (self.test)(values).map_err(failed)?;
        Ok(match values.stored.logical_nulls() {
            None => passing,
            Some(valid) if self.passes_null => &!valid.inner() | &passing,
            Some(valid) => valid.inner() & &passing,
        })
    }
}

/// Values in a file's own type. They are parsed at most once for all tests.
pub(super) struct Tested {
    stored: ArrayRef,
    parsed: OnceCell<Result<ArrayRef, String>>,
}

impl Tested {
    pub fn new(stored: ArrayRef) -> Self {
        Self { stored, parsed: OnceCell::new() }
    }

    fn as_type(&self, ty: &DataType) -> Result<ArrayRef, String> {
        cast_stored(&self.stored, ty).map_err(|loss| loss.to_string())
    }

    fn parsed(&self) -> Result<ArrayRef, String> {
        let parse = || hex::parse_array(&self.stored).map_err(|error| error.to_string());
        self.parsed.get_or_init(parse).clone()
    }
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
        ColumnPredicate::of(self.column.clone(), move |values| {
            // A negative block casts to null, and so is in no range.
            let column = cast(&values.stored, &DataType::UInt64).map_err(|it| it.to_string())?;
            let inside = |block| blocks.contains(&block);
            Ok(is_true(&BooleanArray::from_unary(column.as_primitive::<UInt64Type>(), inside)))
        })
    }
}

/// Null is not true.
pub fn is_true(answers: &BooleanArray) -> BooleanBuffer {
    let values = answers.values();
    answers.nulls().map_or(values.clone(), |valid| valid.inner() & values)
}
