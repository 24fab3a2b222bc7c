//! Reads a file's rows with their block numbers.

use arrow::array::{Array, AsArray, Int64Array, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options, min};
use arrow::datatypes::{DataType, Schema};
use rebundle_columnar::{Input, Keep, Scan, ScanOptions};
use rebundle_model::schema::{Columns, SourceColumn};
use rebundle_model::{BlockRange, Problem};

use crate::stores::read_problem;

pub fn check_column(schema: &Schema, column: &str) -> Result<(), Problem> {
    let Ok(field) = schema.field_with_name(column) else {
        let mut names = schema.fields().iter().map(|field| field.name());
        let hint = match names.find(|name| name.to_ascii_lowercase().contains("block")) {
            Some(likely) => format!("name the block column, such as `--block-column {likely}`"),
            None => {
                "name the block column with `--block-column`, or choose files with `--only`".into()
            }
        };
        return Err(Problem::invalid(format!("there is no column `{column}`")).hint(hint));
    };
    let ty = match field.data_type() {
        DataType::Dictionary(_, values) => values,
        ty => ty,
    };
    if ty.is_integer() {
        return Ok(());
    }
    Err(Problem::invalid(format!("the block column `{column}` is {ty}, not an integer"))
        .hint("name another with `--block-column`"))
}

/// Shows `visit` each batch of `columns`, among which is the block column, and its rows' blocks.
pub async fn scan(
    input: Input,
    columns: Vec<SourceColumn>,
    block_column: &str,
    within: Option<BlockRange>,
    mut visit: impl FnMut(&RecordBatch, &[i64]) -> Result<(), Problem>,
) -> Result<(), Problem> {
    let columns = Columns::Imported(columns);
    let schema = rebundle_columnar::scan_schema(&columns)?;
    let little_endian = rebundle_columnar::little_endian_columns(&columns);
    let keep = within.map(|blocks| Keep { column: block_column.into(), blocks });
    let mut scan =
        Scan::start(vec![input], ScanOptions { keep, little_endian, ..ScanOptions::new(schema) });
    while let Some(read) = scan.next().await.map_err(read_problem)? {
        visit(&read.batch, numbers(&read.batch[block_column])?.values())?;
    }
    Ok(())
}

/// Just the block column.
pub fn column(columns: &[SourceColumn], block_column: &str) -> Vec<SourceColumn> {
    columns.iter().filter(|column| column.name == block_column).cloned().collect()
}

/// A block column's values, all of which fit a target's `long`.
fn numbers(column: &dyn Array) -> Result<Int64Array, Problem> {
    let exactly = CastOptions { safe: false, ..Default::default() };
    let blocks = cast_with_options(column, &DataType::Int64, &exactly)
        .map_err(|error| Problem::invalid(format!("a block number is too large: {error}")))?;
    let blocks: &Int64Array = blocks.as_primitive();
    if blocks.null_count() > 0 || min(blocks).is_some_and(i64::is_negative) {
        return Err(Problem::invalid("a row's block number is null or negative"));
    }
    Ok(blocks.clone())
}
