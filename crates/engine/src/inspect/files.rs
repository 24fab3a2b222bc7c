//! Compares files of a target with what their jobs recorded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use object_store::ObjectStore;
use rebundle_columnar::Footer;
use rebundle_model::inspection::{CheckFiles, Condition, Subject};
use rebundle_model::job::DataFile;
use rebundle_model::{Problem, ProblemKind};
use rebundle_s3::WITNESS;
use rebundle_sources::steps::FILES_AT_ONCE;
use rebundle_sources::stores::{Content, read_problem};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::task::Stores;

pub async fn check(
    stores: &Stores,
    CheckFiles { files, counts_rows, patience }: CheckFiles,
) -> anyhow::Result<BTreeMap<String, Condition>> {
    let store = stores.data()?;
    by_key(files, patience, |file| condition(store.clone(), file, counts_rows)).await
}

/// Stops once nothing has been finished for `patience`.
pub async fn by_key<
    S: Subject,
    T: Send + 'static,
    F: Future<Output = anyhow::Result<T>> + Send + 'static,
>(
    subjects: Vec<S>,
    patience: Option<Duration>,
    read: impl Fn(S) -> F,
) -> anyhow::Result<BTreeMap<String, T>> {
    let begin = |subject: S| {
        let (key, read) = (subject.key().to_owned(), read(subject));
        AbortOnDropHandle::new(tokio::spawn(async { read.await.map(|fact| (key, fact)) }))
    };
    let mut reads = stream::iter(subjects).map(begin).buffer_unordered(FILES_AT_ONCE);
    let mut facts = BTreeMap::new();
    while let Ok(Some(read)) = timeout(patience.unwrap_or(Duration::MAX), reads.next()).await {
        facts.extend([read??]);
    }
    Ok(facts)
}

async fn condition(
    store: Arc<dyn ObjectStore>,
    file: DataFile,
    counts_rows: bool,
) -> anyhow::Result<Condition> {
    let problem: Problem = match difference(&store, &file, counts_rows).await {
        Ok(difference) => return Ok(difference.map_or(Condition::Sound, Condition::Damaged)),
        Err(error) => error.downcast()?,
    };
    match problem.kind {
        ProblemKind::Conflict => Ok(Condition::Damaged(problem.message)),
        ProblemKind::Invalid => Ok(Condition::Refused(problem)),
        _ => Err(problem.into()),
    }
}

async fn difference(
    store: &Arc<dyn ObjectStore>,
    file: &DataFile,
    counts_rows: bool,
) -> anyhow::Result<Option<String>> {
    let content = Content::read_beside(store, &file.key, None, WITNESS).await?;
    let difference =
        content.difference(file).map(|it| format!("{it}, so it has changed since it was uploaded"));
    if difference.is_some() || !counts_rows {
        return Ok(difference);
    }
    let etag = content.etag.as_ref().unwrap_or(&file.etag);
    let rows = Footer::read(store, &file.key, file.bytes, etag).await.map_err(read_problem)?.rows();
    Ok((rows != file.rows).then(|| format!("{} has {rows} rows, not {}", file.key, file.rows)))
}
