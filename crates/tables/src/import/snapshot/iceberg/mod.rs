//! The current snapshot of one Iceberg `metadata.json`.
//!
//! Only what an import uses is parsed. The `iceberg` crate holds all that it reads to the rules for
//! writers, and so refuses tables that other readers take.

mod manifests;
mod metadata;
mod schema;

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Context;
use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, UInt64Type};
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rebundle_model::Problem;
use roaring::RoaringTreemap;

use self::manifests::{Entry, Listed, Manifest};
use self::metadata::Table;
use super::objects::{Object, Stores};
use super::{LiveFile, Snapshot, check_count, unreadable};
use crate::steps::concurrently;

pub fn is_metadata(location: &str) -> bool {
    location.trim_end_matches(".gz").ends_with("metadata.json")
}

pub async fn read(stores: &mut Stores<'_>, document: &Object) -> anyhow::Result<Snapshot> {
    let table = Arc::new(document.parse(Table::parse).await?);
    table.check()?;
    let (schema, columns) = (table.schema.typed()?, table.schema.columns(&table.names));
    let empty = Snapshot { uuid: table.uuid.clone(), schema, columns, files: Vec::new() };
    let Some(snapshot) = &table.snapshot else { return Ok(empty) };

    let list = stores.named(document, &snapshot.manifest_list)?.parse(Listed::parse).await?;
    let located = |it: Listed| Ok((stores.named(document, &it.address)?, it));
    let manifests = list.into_iter().map(located).collect::<Result<_, Problem>>()?;
    let live_entries = |(object, listed): (Object, Listed)| {
        let table = table.clone();
        async move { Ok(object.parse(Manifest::parse).await?.entries(&listed, &table)?) }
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
    Ok(Snapshot { files: data.into_values().map(|(file, _)| file).collect(), ..empty })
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
