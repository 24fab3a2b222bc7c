//! Values as people read them. Bytes are `0x` and hex digits at any depth, as SQL takes them.

use std::fmt::Write;

use arrow::array::{Array, StringArray};
use arrow::datatypes::Field;
use arrow::error::ArrowError;
use arrow::util::display::{
    ArrayFormatter, ArrayFormatterFactory, DisplayIndex, FormatOptions, FormatResult,
};

/// Each value as text. A null stays null, and a value that has no text is an error.
pub fn to_text(column: &dyn Array) -> Result<StringArray, ArrowError> {
    let options = FormatOptions::new()
        .with_null("null")
        .with_display_error(false)
        .with_formatter_factory(Some(&HexBytes));
    let formatter = match HexBytes.create_array_formatter(column, &options, None)? {
        Some(formatter) => formatter,
        None => ArrayFormatter::try_new(column, &options)?,
    };
    let nulls = column.logical_nulls();
    let cell = |row| {
        let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        is_valid.then(|| formatter.value(row).try_to_string()).transpose()
    };
    (0..column.len()).map(cell).collect()
}

#[derive(Debug)]
struct HexBytes;

impl ArrayFormatterFactory for HexBytes {
    fn create_array_formatter<'a>(
        &self,
        array: &'a dyn Array,
        options: &FormatOptions<'a>,
        _: Option<&'a Field>,
    ) -> Result<Option<ArrayFormatter<'a>>, ArrowError> {
        if !array.data_type().is_binary() {
            return Ok(None);
        }
        let prefixed = Prefixed { array, digits: ArrayFormatter::try_new(array, options)? };
        Ok(Some(ArrayFormatter::new(Box::new(prefixed), options.safe())))
    }
}

struct Prefixed<'a> {
    array: &'a dyn Array,
    digits: ArrayFormatter<'a>,
}

impl DisplayIndex for Prefixed<'_> {
    fn write(&self, row: usize, out: &mut dyn Write) -> FormatResult {
        let prefix = if self.array.is_valid(row) { "0x" } else { "" };
        Ok(write!(out, "{prefix}{}", self.digits.value(row))?)
    }
}
