//! The current snapshot of one Iceberg `metadata.json`.

use std::collections::HashMap;

use anyhow::Context;
use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, UInt64Type};
use bytes::Bytes;
use iceberg::io::FileIO;
use iceberg::spec::{
    DataContentType, DataFileFormat, Literal, Manifest, ManifestEntry, ManifestFile, ManifestList,
    ManifestMetadata, MappedField, NameMapping, NestedFieldRef, PrimitiveType, Schema,
    TableMetadata, Transform, Type,
};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rebundle_model::Problem;
use rebundle_model::schema::{Column, ColumnType};
use rebundle_model::table::Constant;
use roaring::RoaringTreemap;
use serde_json::Value;

use super::columns::{Fill, TableColumn};
use super::objects::{Object, Stores};
use super::{LiveFile, Snapshot, check_count, unreadable, unsupported};
use crate::steps::concurrently;

pub fn is_metadata(location: &str) -> bool {
    location.trim_end_matches(".gz").ends_with("metadata.json")
}

/// A live entry of a manifest.
struct Entry {
    address: String,
    has_deletes: bool,
    bytes: u64,
    sequence: i64,
    fills: Vec<Fill>,
}

pub async fn read(stores: &mut Stores<'_>, document: &Object) -> anyhow::Result<Snapshot> {
    let metadata = parse_metadata(document.parse(Ok).await?).await;
    let metadata = metadata.map_err(|error| unreadable(document, error))?;
    let (schema, mut names) = (metadata.current_schema(), HashMap::new());
    if let Some(text) = metadata.properties().get("schema.name-mapping.default") {
        let mapping: NameMapping =
            serde_json::from_str(text).map_err(|it| unreadable(document, it))?;
        mapping.fields().iter().for_each(|it| add_names(it, &mut names));
    }
    let mut nested = schema
        .field_id_to_fields()
        .values()
        .filter(|it| schema.as_struct().field_by_id(it.id).is_none());
    if let Some(field) = nested.find(|it| it.initial_default.is_some()) {
        return Err(unsupported(format!("a default for the nested field `{}`", field.name)).into());
    }
    let columns = schema.as_struct().fields().iter().map(|it| column(it, &names)).collect();
    let uuid = Some(metadata.uuid().to_string());
    let typed = schema.as_struct().fields().iter().map(typed).collect();
    let Some(snapshot) = metadata.current_snapshot() else {
        return Ok(Snapshot { uuid, schema: typed, columns, files: Vec::new() });
    };
    if snapshot.encryption_key_id().is_some() {
        return Err(unsupported("encryption").into());
    }

    let parse =
        |bytes: Bytes| Ok(ManifestList::parse_with_version(&bytes, metadata.format_version())?);
    let list = stores.named(document, snapshot.manifest_list())?.parse(parse).await?;
    let located = |it: ManifestFile| Ok((stores.named(document, &it.manifest_path)?, it));
    let manifests =
        list.consume_entries().into_iter().map(located).collect::<Result<_, Problem>>()?;
    let live_entries = |(object, listed): (Object, ManifestFile)| {
        let schema = schema.clone();
        async move {
            let manifest = object.parse(|bytes| Ok(Manifest::parse_avro(&bytes)?)).await?;
            let live = manifest.entries().iter().filter(|it| it.is_alive());
            let entries = live.map(|it| entry(it, &listed, manifest.metadata(), &schema));
            Ok(entries.collect::<Result<Vec<_>, _>>()?)
        }
    };
    let (mut data, mut deletes) = (HashMap::new(), Vec::new());
    for entry in concurrently(manifests, || (), live_entries).await?.into_iter().flatten() {
        let Entry { address, has_deletes, bytes, sequence, fills } = entry;
        let object = stores.named(document, &address)?;
        if has_deletes {
            deletes.push((object, sequence));
            continue;
        }
        let file = LiveFile { object, bytes, fills, deleted: RoaringTreemap::new() };
        if data.insert(file.object.to_string(), (file, sequence)).is_some() {
            return Err(unreadable(document, format!("its snapshot lists {address} twice")).into());
        }
        check_count(data.len())?;
    }

    let read = |(object, sequence): (Object, i64)| async move {
        Ok((object.parse(positions).await?, sequence))
    };
    for (by_file, deleted_at) in concurrently(deletes, || (), read).await? {
        for (address, rows) in by_file {
            // Deletes outlive a file that has been compacted away.
            let file = data.get_mut(&stores.named(document, &address)?.to_string());
            if let Some((file, _)) = file.filter(|(_, added_at)| *added_at <= deleted_at) {
                file.deleted |= rows;
            }
        }
    }
    Ok(Snapshot {
        uuid,
        schema: typed,
        columns,
        files: data.into_values().map(|(file, _)| file).collect(),
    })
}

/// The library inflates a compressed document only when it reads one itself.
async fn parse_metadata(bytes: Bytes) -> iceberg::Result<TableMetadata> {
    let memory = FileIO::new_with_memory();
    memory.new_output("metadata")?.write(bytes).await?;
    TableMetadata::read_from(&memory, "metadata").await
}

fn add_names(field: &MappedField, names: &mut HashMap<i32, Vec<String>>) {
    names.extend(field.field_id().map(|id| (id, field.names().to_vec())));
    field.fields().iter().for_each(|it| add_names(it, names));
}

fn column(field: &NestedFieldRef, names: &HashMap<i32, Vec<String>>) -> TableColumn {
    let within = |field| column(field, names).fields;
    let fields = match &*field.field_type {
        Type::Struct(it) => it.fields().iter().map(|it| column(it, names)).collect(),
        Type::List(it) => within(&it.element_field),
        Type::Map(it) => [&it.key_field, &it.value_field].into_iter().flat_map(within).collect(),
        _ => Vec::new(),
    };
    let stored_as = names.get(&field.id).cloned().unwrap_or_default();
    TableColumn { name: field.name.clone(), id: Some(field.id), stored_as, fields }
}

fn typed(field: &NestedFieldRef) -> Column {
    Column::new(&field.name, column_type(&field.field_type))
}

fn column_type(ty: &Type) -> ColumnType {
    use PrimitiveType as P;
    let inner = |field| Box::new(typed(field));
    match ty {
        Type::Struct(it) => ColumnType::Struct(it.fields().iter().map(typed).collect()),
        Type::List(it) => ColumnType::List(inner(&it.element_field)),
        Type::Map(it) => {
            ColumnType::Map { key: inner(&it.key_field), value: inner(&it.value_field) }
        }
        Type::Primitive(P::Boolean) => ColumnType::Boolean,
        Type::Primitive(P::Int) => ColumnType::Int,
        Type::Primitive(P::Long) => ColumnType::Long,
        Type::Primitive(P::Float) => ColumnType::Float,
        Type::Primitive(P::Double) => ColumnType::Double,
        Type::Primitive(P::Decimal { precision, scale }) => {
            ColumnType::Decimal { precision: *precision as u8, scale: *scale as u8 }
        }
        Type::Primitive(P::Date) => ColumnType::Date,
        Type::Primitive(P::Time) => ColumnType::Time,
        // A file's finer unit is kept.
        Type::Primitive(P::Timestamp | P::TimestampNs) => ColumnType::Timestamp,
        Type::Primitive(P::Timestamptz | P::TimestamptzNs) => ColumnType::Timestamptz,
        Type::Primitive(P::String) => ColumnType::String,
        _ => ColumnType::Binary,
    }
}

fn entry(
    entry: &ManifestEntry,
    listed: &ManifestFile,
    manifest: &ManifestMetadata,
    schema: &Schema,
) -> Result<Entry, Problem> {
    let (file, address) = (entry.data_file(), entry.file_path().to_owned());
    let feature = match (file.content_type(), file.file_format()) {
        _ if file.key_metadata().is_some() => Some("encryption".into()),
        (DataContentType::EqualityDeletes, _) => Some("equality deletes".into()),
        (_, DataFileFormat::Puffin) => Some("Iceberg's deletion vectors".into()),
        (_, DataFileFormat::Parquet) => None,
        (_, format) => Some(format!("{format} files")),
    };
    if let Some(feature) = feature {
        return Err(unsupported(format!("{feature} ({address})")));
    }
    let fill = |field: &NestedFieldRef| {
        let mut values = manifest.partition_spec().fields().iter().zip(file.partition().iter());
        let own =
            values.find(|(it, _)| it.source_id == field.id && it.transform == Transform::Identity);
        let column = schema.name_by_field_id(field.id)?.to_owned();
        // A partition's value has the type that its column had then.
        let (typed, value) = match own {
            // Manifests escape such a name, and the library then gives a null for its value.
            Some((partition, None)) if !is_avro_name(&partition.name) => {
                let what = format!(
                    "a value of the partition `{}` that only its metadata has",
                    partition.name
                );
                return Some(Fill { column, constant: Err(unsupported(what)) });
            }
            Some((_, value)) => (manifest.schema().field_by_id(field.id).unwrap_or(field), value),
            None => (field, Some(field.initial_default.as_ref()?)),
        };
        let constant = match schema.as_struct().field_by_id(field.id) {
            Some(_) => constant(&column, &typed.field_type, value),
            None => value.map(|_| None)?,
        };
        let constant = constant.ok_or_else(|| {
            let ty = &field.field_type;
            unsupported(format!("a value of the {ty} `{column}` that only its metadata has"))
        });
        Some(Fill { column, constant })
    };
    let partitions = manifest.partition_spec().fields().iter();
    let nested = partitions.filter(|it| schema.as_struct().field_by_id(it.source_id).is_none());
    let nested = nested.filter_map(|it| schema.field_by_id(it.source_id));
    Ok(Entry {
        address,
        has_deletes: file.content_type() != DataContentType::Data,
        bytes: file.file_size_in_bytes(),
        sequence: entry.sequence_number().unwrap_or(listed.sequence_number),
        fills: schema.as_struct().fields().iter().chain(nested).filter_map(fill).collect(),
    })
}

fn is_avro_name(name: &str) -> bool {
    !name.starts_with(|it: char| it.is_ascii_digit())
        && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_')
}

fn constant(name: &str, of: &Type, value: Option<&Literal>) -> Option<Constant> {
    use PrimitiveType as P;
    let is_read = matches!(
        of.as_primitive_type()?,
        P::Boolean | P::Int | P::Long | P::Date | P::Timestamp | P::Timestamptz | P::String
    );
    let ty = is_read.then(|| column_type(of))?;
    let value = value.map(|it| it.clone().try_into_json(of)).transpose().ok()?;
    let value = value.map(|json| match json {
        Value::String(text) => text,
        other => other.to_string(),
    });
    Some(Constant { name: name.into(), ty, value })
}

/// The rows that a file of position deletes names, by their files' addresses.
fn positions(bytes: Bytes) -> anyhow::Result<Vec<(String, RoaringTreemap)>> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(bytes)?;
    let wanted = ProjectionMask::columns(reader.parquet_schema(), ["file_path", "pos"]);
    let mut by_file = Vec::<(String, RoaringTreemap)>::new();
    for batch in reader.with_projection(wanted).build()? {
        let batch = batch?;
        let column = |name, ty| {
            anyhow::Ok(cast(batch.column_by_name(name).context("it lacks a column")?, &ty)?)
        };
        let (files, rows) =
            (column("file_path", DataType::Utf8)?, column("pos", DataType::UInt64)?);
        for (file, row) in files.as_string::<i32>().iter().zip(rows.as_primitive::<UInt64Type>()) {
            let (file, row) = file.zip(row).context("a delete names no row")?;
            match by_file.last_mut().filter(|(last, _)| last == file) {
                Some((_, rows)) => drop(rows.insert(row)),
                None => by_file.push((file.into(), [row].into())),
            }
        }
    }
    Ok(by_file)
}
