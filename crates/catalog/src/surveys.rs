//! Surveys the sources that earlier releases imported, as [`doubts`] says, and gives their files
//! checksums.

use std::sync::Arc;
use std::time::Duration;

use moka::future::Cache;
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Command, Records, Result, doubts, read};
use rebundle_model::api::tables::Import;
use rebundle_model::layout::UploadKey;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{Problem, TableId, TableName};
use rebundle_sources::steps::concurrently;
use rebundle_sources::{checksums, stores};
use tokio::time::timeout;

use crate::{Shared, stored};

/// Lets those who wait for one version share its survey.
pub type Surveys = Cache<(TableId, TableVersion), ()>;

/// A catalog that is restarted reads at most this many again.
const FILES_PER_CHANGE: usize = 1000;
const RETRY_PAUSE: Duration = Duration::from_secs(30);

/// So that the first run after an upgrade seldom has to wait, and the jobs of older runs can commit.
pub async fn of_every_source(shared: Shared) {
    loop {
        let sources =
            stored::read(&shared.state, doubts::versions_in_use).await.unwrap_or_default();
        let mut failures = Vec::new();
        for source in &sources {
            failures.extend(wait_for_version(&shared, source.id, source.version).await.err());
        }
        // Nothing shows earlier damage to the files that are left, so no run waits for them.
        for Table { id, version, .. } in sources {
            let listing = stored::read(&shared.state, move |it| read::listing(it, id, version, ""));
            let files = listing.await.unwrap_or_default().files;
            failures.extend(add_checksums(&shared, id, version, files).await.err());
        }
        let Some(problem) = failures.first() else { return };
        tracing::warn!(%problem, "cannot survey the sources of an earlier release yet");
        if timeout(RETRY_PAUSE, shared.state.ended()).await.is_ok() {
            return;
        }
    }
}

async fn add_checksums(
    shared: &Shared,
    id: TableId,
    version: TableVersion,
    mut files: Vec<SourceFile>,
) -> Result<()> {
    files.retain(|file| file.rows > 0 && file.origin.chunk_crcs.is_empty());
    let access = &shared.node.settings().store;
    for files in files.chunks(FILES_PER_CHANGE) {
        let read = |input| {
            let access = access.clone();
            async move { Ok(checksums::make_up(&access, input).await?) }
        };
        let read = concurrently(stores::inputs(access, files.to_vec())?, || (), read).await;
        let read = read.map_err(|error| Problem::unavailable(format!("{error:#}")))?;
        let read: Vec<_> = read.into_iter().flatten().collect();
        if !read.is_empty() {
            shared.inbox.command(Command::AddChecksums(id, version, read)).await?;
        }
    }
    Ok(())
}

/// For a table that a run is about to read.
pub async fn wait_for_those_behind(shared: &Shared, name: &TableName) -> Result<()> {
    let name = name.clone();
    let behind = stored::read(&shared.state, move |records| {
        let table = read::find_table(records, &name)?;
        table.map_or(Ok(Vec::new()), |table| doubts::behind(records, table.id))
    });
    for source in behind.await? {
        wait_for_version(shared, source.id, source.version).await?;
    }
    Ok(())
}

pub async fn wait_for_version(shared: &Shared, id: TableId, version: TableVersion) -> Result<()> {
    let as_it_was = move |table| Table { version, ..table };
    wait(shared, move |records| Ok(read::table_with_id(records, id)?.map(as_it_was))).await
}

pub async fn wait_for_name(shared: &Shared, name: &TableName) -> Result<()> {
    let name = name.clone();
    wait(shared, move |records| read::find_table(records, &name)).await
}

/// Returns once the table that `find` gives, if any, needs no survey.
async fn wait(
    shared: &Shared,
    find: impl FnOnce(&dyn Records) -> Result<Option<Table>> + Send + 'static,
) -> Result<()> {
    let unsurveyed = stored::read(&shared.state, move |records| match find(records)? {
        Some(table) if doubts::are_unknown(records, &table)? => Ok(Some(table)),
        Some(_) | None => Ok(None),
    });
    let Some(table) = unsurveyed.await? else { return Ok(()) };
    let shared = shared.clone();
    // It goes on if the request gives up.
    let shared_survey = tokio::spawn(async move {
        let key = (table.id, table.version);
        let outcome = shared.surveys.try_get_with(key, survey(&shared, table)).await;
        shared.surveys.invalidate(&key).await;
        outcome.map_err(Arc::unwrap_or_clone)
    });
    shared_survey.await.map_err(|error| Problem::unavailable(error.to_string()))?
}

async fn survey(shared: &Shared, table: Table) -> Result<()> {
    let Table { id, version, name, block_column, kind, .. } = table;
    let TableKind::Imported(columns) = kind else { return Ok(()) };
    let listing = stored::read(&shared.state, move |it| read::listing(it, id, version, ""));
    let import = Import { columns, block_column, listing: listing.await? };
    let found = rebundle_sources::doubts(&shared.node.settings().store, &import).await;
    let found = found.map_err(|error| {
        Problem::unavailable(format!("cannot look for holes in the files of `{name}`: {error:#}"))
    })?;
    // No run may read these first, since their keys can show damage that has happened already.
    let mut uploads = import.listing.files;
    uploads.retain(|file| UploadKey::parse(&file.key).is_some());
    add_checksums(shared, id, version, uploads).await?;
    shared.inbox.command(Command::Doubt(id, version, found)).await.map(drop)
}
