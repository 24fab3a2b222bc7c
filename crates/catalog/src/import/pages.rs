//! Keeps the pages of an import until it names them.
//!
//! They are objects in the data bucket, named by their content. So they outlast a takeover, and one
//! that is sent twice or late changes nothing.

use std::time::Duration;

use axum::extract::State;
use futures::{TryStreamExt, future};
use object_store::path::Path as Key;
use object_store::{Error, GetOptions, ObjectMeta, ObjectStoreExt};
use rebundle_catalog_core::Result;
use rebundle_model::api::import_pages::{MAX_PAGE_BYTES, MAX_PAGES, PagesQuery, check_count};
use rebundle_model::layout::Digest;
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, ProblemKind, TableName, UnixMillis, UserName};
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_128;

use crate::Shared;
use crate::bucket::{Bucket, failed};

pub(super) const FOLDER: &str = "import-pages/";
/// Longer than the check of an import, which a takeover begins again.
const LIFE: Duration = Duration::from_hours(48);
const PAGES_PER_USER: usize = 20 * MAX_PAGES;
/// A page's files, and the question to a worker that has them.
const MEMORY_PER_PAGE: u64 = 3 * MAX_PAGE_BYTES as u64;

/// Send some of an import's files ahead of it, in a body of at most 16 MiB
///
/// The answer is the page's name. Nothing changes until an import names it.
#[utoipa::path(post, path = "/api/v1/tables/{table}/import-pages", request_body = [SourceFile],
    params(("table" = String, Path)),
    responses((status = OK, body = Digest), (status = "default", body = Problem)))]
pub async fn add_page(
    State(shared): State<Shared>,
    caller: Caller,
    Path(table): Path<TableName>,
    Json(files): Json<Vec<SourceFile>>,
) -> ApiResult<Digest> {
    caller.require_write(&table)?;
    let (user, bucket) = (caller.name(), &shared.bucket);
    let page = block_in_place(|| serde_json::to_vec(&files)).expect("they were JSON");
    let name = Digest(xxh3_128(&page));
    let unused: Vec<_> = bucket.list(format!("{FOLDER}{user}/")).try_collect().await?;
    if unused.len() >= PAGES_PER_USER {
        let message = format!("`{user}` has sent {PAGES_PER_USER} pages that no import has taken");
        let problem = Problem::new(ProblemKind::Overloaded, message);
        return Err(problem.hint("each is deleted after two days").into());
    }
    bucket.store.put(&key(&user, &table, name), page.into()).await.map_err(failed)?;
    Ok(Json(name))
}

fn key(user: &UserName, table: &TableName, page: Digest) -> Key {
    format!("{FOLDER}{user}/{table}/{page}").into()
}

/// Those that one import names.
pub struct Pages(Vec<(Digest, Key)>);

impl Pages {
    pub fn new(user: &UserName, table: &TableName, query: &PagesQuery) -> Result<Self> {
        let names = query.pages.split_terminator(',').map(str::parse);
        let names: Vec<Digest> = names.collect::<Result<_>>()?;
        check_count(names.len())?;
        Ok(Self(names.into_iter().map(|name| (name, key(user, table, name))).collect()))
    }

    pub fn memory(&self) -> u64 {
        self.0.len() as u64 * MEMORY_PER_PAGE
    }

    pub async fn files(&self, bucket: &Bucket) -> Result<Vec<SourceFile>> {
        let mut files = Vec::new();
        for (name, key) in &self.0 {
            let lacking = || {
                Problem::not_found(format!("the page {name} is unknown, lost or used up"))
                    .hint("send the pages again")
            };
            let page = match rebundle_s3::get(&bucket.store, key, GetOptions::new()).await {
                Err(Error::NotFound { .. }) => return Err(lacking()),
                found => found.map_err(failed)?.bytes().await.map_err(failed)?,
            };
            let page = Some(page).filter(|it| xxh3_128(it) == name.0).ok_or_else(lacking)?;
            let its = block_in_place(|| serde_json::from_slice::<Vec<_>>(&page));
            files.append(&mut its.map_err(|_| lacking())?);
        }
        Ok(files)
    }

    pub async fn delete(self, bucket: &Bucket) {
        let _expire_instead = bucket.delete(self.0.into_iter().map(|it| it.1).collect()).await;
    }
}

pub async fn expire(bucket: &Bucket, now: UnixMillis) -> Result<()> {
    let has_expired = |it: &ObjectMeta| {
        let sent = UnixMillis(it.last_modified.timestamp_millis().unsigned_abs());
        let is_page = it.location.filename().is_some_and(|name| name.parse::<Digest>().is_ok());
        future::ready(is_page && sent + LIFE < now)
    };
    let expired = bucket.list(FOLDER.into()).try_filter(has_expired).map_ok(|it| it.location);
    bucket.delete(expired.try_collect().await?).await
}
