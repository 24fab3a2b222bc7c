//! Reads a chunk's pages back with the `parquet` crate, so that it can be encoded another way.

use std::sync::Arc;

use arrow::buffer::NullBuffer;
use bytes::Bytes;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{AsBytes, DataType};
use parquet::errors::Result;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;

use super::pages::Pages;
use super::values::ValueBuffer;

pub(super) struct ReadBack(ColumnReader);

impl ReadBack {
    pub fn new(column: &ColumnDescPtr, pages: Pages) -> Result<Self> {
        let metadata = pages.metadata(column.clone()).build()?;
        let chunk = Arc::new(Bytes::from(pages.pieces.concat()));
        let pages = SerializedPageReader::new(chunk, &metadata, pages.rows, None)?;
        Ok(Self(get_column_reader(column.clone(), Box::new(pages))))
    }

    /// Which of the next `rows` have a value, and those values. `None` at the end.
    pub fn next(&mut self, rows: usize) -> Result<Option<(NullBuffer, ValueBuffer)>> {
        match &mut self.0 {
            ColumnReader::Int32ColumnReader(reader) => read(reader, rows),
            ColumnReader::Int64ColumnReader(reader) => read(reader, rows),
            ColumnReader::FloatColumnReader(reader) => read(reader, rows),
            ColumnReader::DoubleColumnReader(reader) => read(reader, rows),
            ColumnReader::ByteArrayColumnReader(reader) => read(reader, rows),
            ColumnReader::FixedLenByteArrayColumnReader(reader) => read(reader, rows),
            ColumnReader::BoolColumnReader(_) | ColumnReader::Int96ColumnReader(_) => {
                unreachable!("the stock writer has these types")
            }
        }
    }
}

fn read<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    rows: usize,
) -> Result<Option<(NullBuffer, ValueBuffer)>> {
    let (mut levels, mut values) = (Vec::new(), Vec::new());
    let (rows, ..) = reader.read_records(rows, Some(&mut levels), None, &mut values)?;
    let valid = levels.iter().map(|level| *level > 0).collect();
    Ok((rows > 0).then(|| (valid, values.iter().map(AsBytes::as_bytes).collect())))
}
