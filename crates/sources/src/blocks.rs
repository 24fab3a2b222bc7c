//! Reads a file's rows with their block numbers.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Int64Array, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options, min};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use rebundle_columnar::{Input, Keep, Scan, ScanOptions};
use rebundle_model::schema::{Columns, SourceColumn};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_model::{BlockRange, Problem};

use crate::columns::plain;
use crate::stores::read_problem;

/// What extractors call the block column, as [`plain`] names, with the surest first.
const NAMES: [&str; 10] = [
    "blocknumber",
    "blocknum",
    "evtblocknumber",
    "callblocknumber",
    "blockslot",
    "slot",
    "blockheight",
    "block",
    "number",
    "height",
];

/// The columns as they are read. Warehouses write integers as decimals, so a block column that is
/// one reads as an integer, and fails on a fraction.
pub fn check_column(schema: &SchemaRef, column: &str) -> Result<SchemaRef, Problem> {
    if column == NO_BLOCK_COLUMN {
        return Ok(schema.clone());
    }
    let Some((place, field)) = schema.column_with_name(column) else {
        return Err(Problem::invalid(format!("there is no column `{column}`")).hint(hint(schema)));
    };
    match values(field) {
        ty if ty.is_integer() => Ok(schema.clone()),
        ty if ty.is_decimal() => {
            let mut fields = schema.fields().to_vec();
            fields[place] = Arc::new(field.clone().with_data_type(DataType::Int64));
            Ok(Arc::new(Schema::new(fields)))
        }
        ty => Err(Problem::invalid(format!("the block column `{column}` is {ty}, not an integer"))
            .hint(hint(schema))),
    }
}

fn values(field: &Field) -> &DataType {
    match field.data_type() {
        DataType::Dictionary(_, values) => values,
        ty => ty,
    }
}

/// Offers only a known name. Others, such as `l1_block_number`, may count another chain's blocks.
fn hint(schema: &Schema) -> String {
    let fits = |field: &Field| values(field).is_integer() || values(field).is_decimal();
    let named = |name| schema.fields().iter().find(|it| plain(it.name()) == name && fits(it));
    match NAMES.into_iter().find_map(named) {
        Some(it) => format!("name the block column, such as `--block-column {}`", it.name()),
        None => {
            "name the block column with `--block-column`, or choose files with `--only`; if the \
                 table has no blocks, pass `--lookup`"
                .into()
        }
    }
}

/// Shows `visit` each batch of `columns`, among which is the block column, and its rows' blocks.
/// A lookup has none.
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
        match block_column {
            NO_BLOCK_COLUMN => visit(&read.batch, &[])?,
            name => visit(&read.batch, numbers(&read.batch[name])?.values())?,
        }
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
