//! Shows a file of an Iceberg or Delta snapshot with its table's columns.
//!
//! The footer itself is renamed, so that nothing which reads statistics can go by an old name.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray, UInt32Array};
use arrow::compute::{CastOptions, cast_with_options, take};
use arrow::datatypes::{Field, FieldRef, Fields, Schema, SchemaRef};
use arrow::error::ArrowError;
use parquet::errors::Result;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, RowGroupMetaData,
};
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor, Type, TypePtr};
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::table::{Constant, Projection};

use crate::{Footer, target_schema};

/// Starts the name of a column that the table has dropped. Its chunks keep their places, by which
/// their checksums are found.
const DROPPED: char = '\0';

/// Each has one row.
pub(super) type Constants = Vec<(String, ArrayRef)>;

impl Footer {
    /// From a batch that a stock reader gave for [`Self::metadata`], to one of [`Self::schema`].
    pub fn complete(&self, batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
        let column = |field: &FieldRef| match self.constant(field.name()) {
            Some(value) => repeat(value, batch.num_rows()),
            None => batch[field.name().as_str()].clone(),
        };
        RecordBatch::try_new(
            self.schema().clone(),
            self.schema().fields().iter().map(column).collect(),
        )
    }
}

pub(super) fn repeat(value: &ArrayRef, rows: usize) -> ArrayRef {
    take(value, &UInt32Array::from_value(0, rows), None)
        .expect("a constant is short, and has a row")
}

pub(super) fn constants(projection: &Projection) -> Result<Constants, ArrowError> {
    /// A whole batch of them must fit an array with 32-bit offsets.
    const MAX_BYTES: usize = 1024;
    let parse = |Constant { name, ty, value }: &Constant| {
        use ColumnType::{Binary, Fixed, List, Map, Struct};
        let refusal = |why| ArrowError::ParseError(format!("the partition value `{name}` {why}"));
        if matches!(ty, Binary | Fixed(_) | List(_) | Map { .. } | Struct(_)) {
            return Err(refusal(format!("is {ty}, which is not supported")));
        } else if value.as_ref().is_some_and(|it| it.len() > MAX_BYTES) {
            return Err(refusal(format!("has over {MAX_BYTES} bytes")));
        }
        let schema = target_schema(&[Column::new(name, ty.clone())]);
        let (text, ty) = (StringArray::from(vec![value.as_deref()]), schema.field(0).data_type());
        let exactly = CastOptions { safe: false, ..CastOptions::default() };
        Ok((name.clone(), cast_with_options(&text, ty, &exactly)?))
    };
    projection.constants.iter().map(parse).collect()
}

pub(super) fn visible(stored: &Schema, constants: &Constants) -> SchemaRef {
    let added = constants.iter().map(|(name, it)| Field::new(name, it.data_type().clone(), true));
    let kept = stored.fields().iter().filter(|it| !it.name().starts_with(DROPPED)).cloned();
    Arc::new(Schema::new(kept.chain(added.map(Arc::new)).collect::<Fields>()))
}

fn name_in(projection: &Projection, stored: &str) -> String {
    match projection.names.get(stored) {
        None => stored.to_owned(),
        Some(Some(name)) => name.clone(),
        Some(None) => format!("{DROPPED}{stored}"),
    }
}

pub(super) fn rename(old: &ParquetMetaData, projection: &Projection) -> Result<ParquetMetaData> {
    let (file, root) = (old.file_metadata(), old.file_metadata().schema());
    let fields = root
        .get_fields()
        .iter()
        .map(|it| with_name(it, &name_in(projection, it.name()), projection));
    let root = Type::group_type_builder(root.name()).with_fields(fields.collect::<Result<_>>()?);
    let layout = Arc::new(SchemaDescriptor::new(Arc::new(root.build()?)));
    let group = |old: &RowGroupMetaData| {
        let chunks = old.columns().iter().zip(layout.columns()).map(with_column);
        RowGroupMetaData::builder(layout.clone())
            .set_num_rows(old.num_rows())
            .set_total_byte_size(old.total_byte_size())
            .set_column_metadata(chunks.collect::<Result<_>>()?)
            .build()
    };
    let groups = old.row_groups().iter().map(group).collect::<Result<_>>()?;
    let (writer, orders) = (file.created_by().map(Into::into), file.column_orders().cloned());
    let file = FileMetaData::new(file.version(), file.num_rows(), writer, None, layout, orders);
    Ok(ParquetMetaData::new(file, groups))
}

fn with_name(old: &Type, name: &str, projection: &Projection) -> Result<TypePtr> {
    let inner = |field: &TypePtr| {
        let id = Some(field.get_basic_info()).filter(|it| it.has_id()).map(|it| it.id());
        let name = id.and_then(|id| projection.nested.get(&id.to_string()));
        with_name(field, name.map_or(field.name(), String::as_str), projection)
    };
    let info = old.get_basic_info();
    let (converted, logical) = (info.converted_type(), info.logical_type_ref().cloned());
    let renamed = match old {
        Type::PrimitiveType { physical_type, type_length, scale, precision, .. } => {
            Type::primitive_type_builder(name, *physical_type)
                .with_repetition(info.repetition())
                .with_converted_type(converted)
                .with_logical_type(logical)
                .with_length(*type_length)
                .with_precision(*precision)
                .with_scale(*scale)
                .build()
        }
        Type::GroupType { fields, .. } => Type::group_type_builder(name)
            .with_repetition(info.repetition())
            .with_converted_type(converted)
            .with_logical_type(logical)
            .with_fields(fields.iter().map(inner).collect::<Result<_>>()?)
            .build(),
    };
    renamed.map(Arc::new)
}

/// Keeps all that a scan uses.
fn with_column(
    (old, column): (&ColumnChunkMetaData, &ColumnDescPtr),
) -> Result<ColumnChunkMetaData> {
    let chunk = ColumnChunkMetaData::builder(column.clone())
        .set_encodings_mask(*old.encodings_mask())
        .set_compression(old.compression())
        .set_num_values(old.num_values())
        .set_total_compressed_size(old.compressed_size())
        .set_total_uncompressed_size(old.uncompressed_size())
        .set_unencoded_byte_array_data_bytes(old.unencoded_byte_array_data_bytes())
        .set_data_page_offset(old.data_page_offset())
        .set_dictionary_page_offset(old.dictionary_page_offset());
    old.statistics().into_iter().fold(chunk, |chunk, it| chunk.set_statistics(it.clone())).build()
}
