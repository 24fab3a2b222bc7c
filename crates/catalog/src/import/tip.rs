//! Finds the [tip](rebundle_sources::tip) of a large source, so that an append costs what it adds.
//!
//! The pages before the tip never change, so what is needed of each is worked out once and kept in memory.

use std::sync::Arc;

use axum::extract::State;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use moka::future::Cache;
use rebundle_catalog_core::Result;
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::tip::{self, PageRef};
use rebundle_model::api::tables::{Import, Tip};
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, TableId, TableName};
use rebundle_node::http::{Json, Path};
use rebundle_node::{ApiResult, Caller};
use rebundle_sources::names::span;
use rebundle_sources::tip::{MARGIN, witnesses};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::stored::Stored;
use crate::{Shared, upgrade};

const PAGES_AT_ONCE: usize = 8;
const CACHED_BYTES: u64 = 128 << 20;
const BYTES_PER_WITNESS: usize = 512;

/// What an append needs of the files beneath one page.
pub struct Outline {
    /// Those of their places in the store, sorted.
    hashes: Vec<u64>,
    witnesses: Vec<SourceFile>,
}

pub type Outlines = Cache<(TableId, PageRef), Arc<Outline>>;

pub fn outlines() -> Outlines {
    let bytes = |it: &Outline| 8 * it.hashes.len() + BYTES_PER_WITNESS * it.witnesses.len();
    let weigh = move |_: &_, it: &Arc<Outline>| bytes(it).try_into().unwrap_or(u32::MAX);
    Cache::builder().weigher(weigh).max_capacity(CACHED_BYTES).build()
}

fn hash(file: &SourceFile) -> u64 {
    xxh3_64_with_seed(file.key.as_bytes(), xxh3_64(file.bucket.as_bytes()))
}

/// The files before a tip.
pub struct Earlier {
    pub pages: Vec<PageRef>,
    outlines: Vec<Arc<Outline>>,
    /// The tip's listing begins with them.
    pub witnesses: Vec<SourceFile>,
    /// No block of any, nor of its name, is this high.
    pub end: u64,
}

impl Earlier {
    /// The first block at which the tip has all that a new file is checked against.
    pub fn from(&self) -> u64 {
        self.end.saturating_add(MARGIN)
    }

    /// Whether one of these `files` may have the key of one.
    pub fn may_have_any(&self, files: &[SourceFile]) -> bool {
        files
            .iter()
            .map(hash)
            .any(|hash| self.outlines.iter().any(|it| it.hashes.binary_search(&hash).is_ok()))
    }
}

/// None unless that is a large source.
pub async fn of(shared: &Shared, name: &TableName) -> Result<Option<(Table, Import, Earlier)>> {
    upgrade::wait_for_name(shared, name).await?;
    shared.state.confirm().await?;
    let (snapshot, subject) = (shared.state.snapshot().await?, name.clone());
    let found = Stored::At(snapshot.clone()).read(move |it| tip::split(it, &subject)).await?;
    let Some((table, mut import, pages)) = found else { return Ok(None) };
    let outline = |page: PageRef| {
        let (stored, id) = (Stored::At(snapshot.clone()), table.id);
        let read = stored.read(move |records| {
            let files = tip::files_beneath(records, id, page)?;
            let mut hashes = Vec::from_iter(files.iter().map(hash));
            hashes.sort_unstable();
            Ok(Arc::new(Outline { hashes, witnesses: witnesses(files) }))
        });
        shared.outlines.try_get_with((id, page), read).map_err(Arc::unwrap_or_clone)
    };
    let outlines =
        stream::iter(Vec::from_iter(pages.iter().copied().map(outline))).buffered(PAGES_AT_ONCE);
    let outlines: Vec<_> = outlines.try_collect().await?;
    let all = outlines.iter().flat_map(|it| &it.witnesses).cloned().collect();
    let witnesses = tokio::task::block_in_place(|| witnesses(all));
    let end = witnesses.iter().map(|it| span(it).end).max().unwrap_or(0);
    import.listing.files.splice(..0, witnesses.clone());
    Ok(Some((table, import, Earlier { pages, outlines, witnesses, end })))
}

/// List those of a large source's files that an append of later blocks is checked against
///
/// The answer is null if there is no such source, or all its files are needed.
#[utoipa::path(get, path = "/api/v1/tables/{table}/tip", params(("table" = String, Path)),
    responses((status = OK, body = Option<Tip>), (status = "default", body = Problem)))]
pub async fn tip(
    State(shared): State<Shared>,
    caller: Caller,
    Path(name): Path<TableName>,
) -> ApiResult<Option<Tip>> {
    caller.require_user()?;
    let _turn = shared.imports.acquire(&caller.name(), 1).await?;
    Ok(Json(
        of(&shared, &name).await?.map(|(_, import, earlier)| Tip { import, from: earlier.from() }),
    ))
}
