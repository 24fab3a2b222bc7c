//! Counts the rows in each block of imported files, and reads them for their checksums.

use rebundle_model::census::LateCount;
use rebundle_model::connection::StoreAccess;
use rebundle_model::inspection::{CountImport, FindChecksums};
use rebundle_model::table::SourceFile;
use rebundle_sources::steps::concurrently;
use rebundle_sources::stores::inputs;
use rebundle_sources::{checksums, counting};

pub async fn import(store: &StoreAccess, question: CountImport) -> anyhow::Result<LateCount> {
    counting::late(store, &question.import).await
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
