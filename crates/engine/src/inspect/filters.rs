//! Writes the [filters](FileFilter) of imported files.

use std::sync::Arc;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{GetResult, ObjectStore, ObjectStoreExt};
use rebundle_columnar::{Error, FileFilter, FilterBuilder, Input, little_endian_columns};
use rebundle_model::inspection::WriteFilters;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_sources::steps::concurrently;
use tokio_util::task::AbortOnDropHandle;

use crate::task::Stores;

/// Each has a scan's memory, and runs go on beside them.
const FILES_AT_ONCE: usize = 2;

pub async fn write(stores: &Stores, question: WriteFilters) -> anyhow::Result<Vec<String>> {
    let WriteFilters { table, files, staged_in } = question;
    match staged_in {
        Some(folder) => move_staged(stores.data()?, table, files, &folder).await,
        None => build(stores, table, files).await,
    }
}

async fn move_staged(
    store: Arc<dyn ObjectStore>,
    table: TablePin,
    files: Vec<SourceFile>,
    folder: &str,
) -> anyhow::Result<Vec<String>> {
    let copy = |file: SourceFile| {
        let from = Path::from(FileFilter::staged_key(folder, &file, &table.block_column));
        let (store, to) = (store.clone(), Path::from(FileFilter::key(table.id, &file)));
        async move {
            // Whatever keeps it from being read, the file can still give another.
            let Ok(filter) = store.get(&from).and_then(GetResult::bytes).await else {
                return Ok(Err(file.key));
            };
            store.put(&to, filter.into()).await?;
            Ok(Ok(from))
        }
    };
    let (moved, lacking): (Vec<_>, _) =
        concurrently(files, || (), copy).await?.into_iter().partition_result();
    let _expire_instead = store.delete_stream(stream::iter(moved).map(Ok).boxed()).count().await;
    Ok(lacking)
}

async fn build(
    stores: &Stores,
    table: TablePin,
    files: Vec<SourceFile>,
) -> anyhow::Result<Vec<String>> {
    let table = Arc::new(table);
    let begin = |file: SourceFile| {
        let (table, from, to) = (Arc::clone(&table), stores.bucket(&file.bucket), stores.data());
        let write = async move {
            let (key, path) = (file.key.clone(), FileFilter::key(table.id, &file).into());
            let (input, reversed) =
                (Input { store: from?, file }, little_endian_columns(&table.columns));
            match FilterBuilder::read(input, &table.block_column, &reversed).await {
                Ok(filter) => Ok(to?.put(&path, filter.into()).await.map(|_| None)?),
                Err(error @ Error::Store { .. }) => Err(error.into()),
                Err(_) => anyhow::Ok(Some(key)),
            }
        };
        async { AbortOnDropHandle::new(tokio::spawn(write)).await? }
    };
    let each = stream::iter(files).map(begin).buffer_unordered(FILES_AT_ONCE);
    Ok(each.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}
