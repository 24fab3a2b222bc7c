//! Writes the [filters](FileFilter) of imported files.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use rebundle_columnar::{Error, FileFilter, FilterBuilder, Input, little_endian_columns};
use rebundle_model::inspection::WriteFilters;
use rebundle_model::table::SourceFile;
use tokio_util::task::AbortOnDropHandle;

use crate::task::Stores;

/// Each has a scan's memory, and runs go on beside them.
const FILES_AT_ONCE: usize = 2;

pub async fn write(
    stores: &Stores,
    WriteFilters { table, files }: WriteFilters,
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
