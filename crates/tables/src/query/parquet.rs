//! A query's answer as one Parquet file: all of it, or nothing.

use std::fs::Permissions;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use datafusion::parquet::arrow::ArrowWriter;
use datafusion::parquet::basic::{Compression, ZstdLevel};
use datafusion::parquet::file::metadata::ParquetMetaData;
use datafusion::parquet::file::properties::WriterProperties;
use rebundle_model::Problem;

use super::Answer;
use super::render::unique_names;

const ROW_GROUP_BYTES: usize = 32 << 20;

/// For a file that a command writes on the user's machine.
pub fn parquet_properties() -> WriterProperties {
    WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_bytes(Some(ROW_GROUP_BYTES))
        .build()
}

/// They name the writer of the `original`, since what its bytes mean depends on who wrote them.
pub fn properties_of_copy(original: &ParquetMetaData) -> WriterProperties {
    let writer = original.file_metadata().created_by().unwrap_or_default();
    parquet_properties().into_builder().set_created_by(writer.into()).build()
}

/// Writes rows with types that other programs read.
pub struct PortableWriter<W: Write> {
    writer: ArrowWriter<W>,
    schema: SchemaRef,
}

impl<W: Write + Send> PortableWriter<W> {
    pub fn new(out: W, schema: &Schema, properties: WriterProperties) -> anyhow::Result<Self> {
        // Without their tables' field IDs, which two joined tables would repeat.
        let fields = (unique_names(schema.fields()).into_iter().zip(schema.fields()))
            .map(|(name, field)| Field::new(name, portable(field.data_type()), true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let writer = ArrowWriter::try_new(out, schema.clone(), Some(properties))?;
        Ok(Self { writer, schema })
    }

    pub fn write(&mut self, columns: &[ArrayRef]) -> anyhow::Result<()> {
        let exactly = CastOptions { safe: false, ..CastOptions::default() };
        let columns = (columns.iter().zip(self.schema.fields()))
            .map(|(column, field)| cast_with_options(column, field.data_type(), &exactly));
        let batch = RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_, _>>()?)?;
        Ok(self.writer.write(&batch)?)
    }

    pub fn close(self) -> anyhow::Result<()> {
        Ok(self.writer.close().map(drop)?)
    }
}

impl Answer {
    /// Returns the number of rows. A column with the name of an earlier one gets a number after it.
    pub async fn write_parquet(mut self, path: &Path) -> anyhow::Result<u64> {
        let shown = path.display();
        let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref());
        let mut file = tempfile::Builder::new()
            .prefix(".rebundle-")
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(folder)
            .map_err(|error| {
                Problem::invalid(format!("cannot write {shown}: {}", error.kind()))
                    .hint("name a file in a local folder that you can write")
            })?;
        let failed = || format!("cannot write {shown}");
        let writer = PortableWriter::new(&mut file, &self.rows.schema(), parquet_properties());
        let mut writer = writer.with_context(failed)?;
        let mut rows = 0;
        while let Some(batch) = self.next().await? {
            rows += batch.num_rows() as u64;
            writer.write(batch.columns()).with_context(failed)?;
        }
        writer.close().with_context(failed)?;
        file.as_file().sync_all().with_context(failed)?;
        file.persist(path).with_context(failed)?;
        Ok(rows)
    }
}

/// A type for the same values that Parquet can name, and that all of pyarrow's kernels take.
fn portable(ty: &DataType) -> DataType {
    use DataType::*;
    let inner = |it: &FieldRef| Arc::new(Field::clone(it).with_data_type(portable(it.data_type())));
    match ty {
        Utf8View | Interval(_) => Utf8,
        BinaryView => Binary,
        Timestamp(TimeUnit::Second, zone) => Timestamp(TimeUnit::Millisecond, zone.clone()),
        Time32(_) => Time32(TimeUnit::Millisecond),
        Date64 => Date32,
        Dictionary(_, values) => portable(values),
        List(item) | ListView(item) => List(inner(item)),
        LargeList(item) | LargeListView(item) => LargeList(inner(item)),
        FixedSizeList(item, length) => FixedSizeList(inner(item), *length),
        Struct(fields) => Struct(fields.iter().map(inner).collect()),
        Map(entries, is_sorted) => Map(inner(entries), *is_sorted),
        _ => ty.clone(),
    }
}
