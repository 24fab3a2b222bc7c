//! Counts the rows in each block of some files, and reads imported ones for their checksums.

use std::collections::BTreeMap;

use rebundle_columnar::Input;
use rebundle_model::census::{BlockCounts, LateCount};
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{CountImport, CountRows, FindChecksums};
use rebundle_model::job::DataFile;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::SourceFile;
use rebundle_sources::steps::concurrently;
use rebundle_sources::stores::{Buckets, inputs, unless_unreadable};
use rebundle_sources::{checksums, counting};

use super::files::by_key;

pub async fn import(store: &StoreAccess, question: CountImport) -> anyhow::Result<LateCount> {
    counting::late(store, &question.import).await
}

pub async fn rows(
    store: &StoreAccess,
    question: CountRows,
) -> anyhow::Result<BTreeMap<String, Option<BlockCounts>>> {
    let bucket = store.open(&store.bucket)?;
    let count = |file: DataFile| {
        let input = Input { store: bucket.clone(), file: file.as_source(&store.bucket) };
        let (store, column) = (store.clone(), SourceColumn::new(&question.block_column, "Int64"));
        async move {
            let count = || counting::of_file(input.clone(), column.clone());
            Ok(unless_unreadable(&store, &input, count).await?.map(|it| it.0.values().sum()))
        }
    };
    by_key(question.files, question.patience, count).await
}

pub async fn checksums(
    store: &StoreAccess,
    question: FindChecksums,
) -> anyhow::Result<Vec<SourceFile>> {
    let read = |input| {
        let store = store.clone();
        async move { Ok(checksums::make_up(&store, input).await?) }
    };
    let read = concurrently(inputs(store, question.files)?, || (), read).await?;
    Ok(read.into_iter().flatten().collect())
}
