//! Gives an exported file the columns that its table has now, in their order.
//!
//! Most readers of a folder take the columns of its first file, and silently drop any others. A load may go by position.

use std::fs::{self, File};
use std::path::Path;

use arrow::array::{RecordBatch, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::SchemaRef;
use datafusion::parquet::arrow::ArrowWriter;
use datafusion::parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use datafusion::parquet::arrow::arrow_writer::ArrowWriterOptions;

use crate::query::parquet_properties;

/// Leaves a file that has them so as it is.
pub fn reshape(path: &Path, schema: &SchemaRef) -> anyhow::Result<()> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?;
    if schema.fields().iter().map(|it| it.name()).eq(reader
        .schema()
        .fields()
        .iter()
        .map(|it| it.name()))
    {
        return Ok(());
    }
    let exact = CastOptions { safe: false, ..CastOptions::default() };
    let reshaped = path.with_extension("reshaped");
    // As in the files that runs write, so that readers give all of them the same types.
    let options = ArrowWriterOptions::new()
        .with_properties(parquet_properties())
        .with_skip_arrow_metadata(true);
    let mut writer =
        ArrowWriter::try_new_with_options(File::create(&reshaped)?, schema.clone(), options)?;
    for batch in reader.build()? {
        let batch = batch?;
        let columns =
            schema.fields().iter().map(|field| match batch.column_by_name(field.name()) {
                Some(column) => cast_with_options(column, field.data_type(), &exact),
                None => Ok(new_null_array(field.data_type(), batch.num_rows())),
            });
        writer.write(&RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)?;
    }
    writer.close()?;
    Ok(fs::rename(reshaped, path)?)
}
