//! Files whose bytes have changed under the same size and ETag, which no lookup shows.
//!
//! Whoever fails to read a file says so, and the catalog reads it for itself. If it has rotted, an
//! empty object marks it, and no rerun, rollback or publish puts it in a table again.

use std::collections::BTreeSet;

use axum::extract::State;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::RwLock;
use rebundle_catalog_core::{Result, read};
use rebundle_model::api::damage::Recheck;
use rebundle_model::{Problem, ProblemKind, layout};
use rebundle_node::http::Json;
use rebundle_node::{ApiResult, Caller};
use rebundle_sources::stores::Content;
use tokio::sync::OnceCell;

use crate::Shared;
use crate::bucket::{failed, unless_gone};

/// A mark's key is this, and then the file's.
const MARKS: &str = "rotten/";
const FILES_AT_ONCE: usize = 4;

/// The marks, which are listed once in a term.
#[derive(Default)]
pub struct Rotten(OnceCell<RwLock<BTreeSet<String>>>);

impl Rotten {
    pub async fn has(&self, store: &dyn ObjectStore, key: &str) -> Result<bool> {
        Ok(self.keys(store).await?.read().contains(key))
    }

    /// Drops the marks of files that have been collected.
    pub async fn tidy(&self, store: &dyn ObjectStore) -> Result<()> {
        let keys = self.keys(store).await?.read().clone();
        for key in keys {
            match store.head(&Path::from(&*key)).await {
                Err(object_store::Error::NotFound { .. }) => self.set(store, &key, false).await?,
                found => drop(found.map_err(failed)?),
            }
        }
        Ok(())
    }

    async fn set(&self, store: &dyn ObjectStore, key: &str, is_rotten: bool) -> Result<()> {
        let (keys, mark) = (self.keys(store).await?, Path::from(format!("{MARKS}{key}")));
        if is_rotten {
            store.put(&mark, "".into()).await.map_err(failed)?;
            keys.write().insert(key.into());
        } else if keys.read().contains(key) {
            unless_gone(store.delete(&mark).await)?;
            keys.write().remove(key);
        }
        Ok(())
    }

    async fn keys(&self, store: &dyn ObjectStore) -> Result<&RwLock<BTreeSet<String>>> {
        let list = || async {
            let marks = store.list(Some(&MARKS.into()));
            let keys = marks.map_ok(|mark| mark.location.as_ref()[MARKS.len()..].to_owned());
            keys.try_collect().await.map(RwLock::new).map_err(failed)
        };
        self.0.get_or_try_init(list).await
    }
}

/// Have up to 1,000 files read, so that none that has rotted is kept by a run
#[utoipa::path(post, path = "/api/v1/recheck", request_body = Recheck,
    responses((status = OK, body = [String]), (status = "default", body = Problem)))]
pub async fn recheck(
    State(shared): State<Shared>,
    caller: Caller,
    Json(Recheck { files, table }): Json<Recheck>,
) -> ApiResult<Vec<String>> {
    caller.require_scheduler().or_else(|_| caller.require_user())?;
    if files.len() > Recheck::MAX_FILES {
        let message = format!("one request names at most {} files", Recheck::MAX_FILES);
        return Err(Problem::invalid(message).into());
    }
    let _turn = shared.rechecks.acquire(&caller.name(), 1).await?;
    let marked = shared.bucket.rotten.keys(&shared.bucket.store).await?;
    let (mut rotten, mut unread): (BTreeSet<_>, BTreeSet<_>) =
        files.into_iter().partition(|key| marked.read().contains(key));
    if let Some(name) = table {
        let table = shared.read(move |records| read::table(records, &name)).await?;
        let folder = layout::table(table.id);
        rotten.retain(|key| !key.starts_with(&folder));
        unread.extend(marked.read().iter().filter(|key| key.starts_with(&folder)).cloned());
    }
    let mut judged =
        stream::iter(unread).map(|key| judge(&shared, key)).buffer_unordered(FILES_AT_ONCE);
    while let Some(found) = judged.try_next().await? {
        rotten.extend(found);
    }
    // So a successor lists the marks only after these were written.
    shared.state.confirm().await?;
    Ok(Json(rotten.into_iter().collect()))
}

/// Marks the file and returns its key, if it has rotted.
async fn judge(shared: &Shared, key: String) -> Result<Option<String>> {
    let Some(job) = layout::job_of(&key) else { return Ok(None) };
    let recorded = match shared.read(move |records| read::job(records, &job)).await {
        Err(problem) if problem.kind == ProblemKind::NotFound => Vec::new(),
        status => status?.files,
    };
    let Some(file) = recorded.iter().find(|file| file.key == key) else { return Ok(None) };
    let store = &shared.bucket.store;
    let is_rotten = match Content::read(store, &key, Some(&file.etag), |_| Ok(())).await {
        Ok(content) => content.difference(file).is_some(),
        // It is missing or has another ETag, which every lookup shows.
        Err(error) if error.downcast_ref().is_some_and(is_conflict) => false,
        Err(error) => return Err(failed(error)),
    };
    if is_rotten {
        tracing::warn!(key, "a committed file has rotted on the store");
    }
    shared.bucket.rotten.set(store, &key, is_rotten).await?;
    Ok(is_rotten.then_some(key))
}

fn is_conflict(problem: &Problem) -> bool {
    problem.kind == ProblemKind::Conflict
}
