//! Surveys the sources that earlier releases imported, as [`doubts`] says, and gives their files
//! checksums.

use std::sync::Arc;
use std::time::Duration;

use moka::future::Cache;
use rebundle_catalog_core::doubts::{self, Findings, Need, Version};
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Command, Records, Result, read};
use rebundle_model::api::tables::Import;
use rebundle_model::table::{Listing, SourceFile};
use rebundle_model::{Problem, TableId, TableName};
use rebundle_sources::steps::concurrently;
use rebundle_sources::{checksums, stores};
use tokio::time::timeout;

use crate::{Shared, stored};

/// Lets those who wait for one version share its survey.
pub type Surveys = Cache<Version, ()>;

/// A catalog that is restarted reads at most this many again.
const FILES_PER_CHANGE: usize = 1000;
/// It doubles, since a file may be lost for good. Each use of its source tries it too.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(10), Duration::from_mins(10));
/// How long a request waits to learn whether a file is back. Without it, that file's blocks are unsure.
const RETRY_PATIENCE: Duration = Duration::from_secs(3);

/// So that the first run after an upgrade seldom has to wait, and the jobs of older runs can commit.
pub async fn of_every_source(shared: Shared) {
    let (mut pause, longest) = RETRY_PAUSES;
    while let Err(problem) = go_through_all(&shared).await {
        tracing::warn!(%problem, "cannot survey all the files of an earlier release yet");
        if timeout(pause, shared.state.ended()).await.is_ok() {
            return;
        }
        pause = longest.min(pause * 2);
    }
}

/// Succeeds once nothing is left to do.
async fn go_through_all(shared: &Shared) -> Result<()> {
    let in_use = stored::read(&shared.state, doubts::versions_in_use).await?;
    let every_table_behind = |records: &dyn Records| {
        doubts::behind(records, read::every_table(records)?.iter().map(|table| table.id))
    };
    let mut outcome = Ok(());
    for &version in &in_use {
        if need(shared, version).await? != Need::Record {
            outcome = outcome.and(share(shared, version).await);
        }
    }
    for &version in stored::read(&shared.state, every_table_behind).await?.iter() {
        outcome = outcome.and(share(shared, version).await);
    }
    // Nothing shows earlier damage to the files that are left, so no run waits for them.
    for &version in &in_use {
        outcome = outcome.and(add_checksums(shared, version, |_| true).await);
    }
    let mut left = stored::read(&shared.state, every_table_behind).await?.len();
    for version in in_use {
        left += usize::from(matches!(need(shared, version).await?, Need::Retry(_)));
    }
    outcome?;
    match left {
        0 => Ok(()),
        _ => Err(Problem::unavailable("some files are missing or damaged")),
    }
}

async fn add_checksums(
    shared: &Shared,
    (id, version): Version,
    is_wanted: fn(&SourceFile) -> bool,
) -> Result<()> {
    let Some(Import { listing: Listing { mut files, .. }, .. }) =
        import(shared, (id, version)).await?
    else {
        return Ok(());
    };
    files.retain(|file| file.rows > 0 && file.origin.chunk_crcs.is_empty() && is_wanted(file));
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

/// For a table that a run or a `publish` is about to read or write.
pub async fn wait_for_those_behind(shared: &Shared, table: TableId) -> Result<()> {
    let behind = stored::read(&shared.state, move |records| doubts::behind(records, [table]));
    let waits = behind.await?.into_iter().map(|version| async move {
        match need(shared, version).await? {
            Need::Record => share(shared, version).await,
            Need::Nothing | Need::Pass | Need::Retry(_) => wait_for_version(shared, version).await,
        }
    });
    futures::future::try_join_all(waits).await.map(drop)
}

/// Gives the table that had this name.
pub async fn wait_for_name(shared: &Shared, name: &TableName) -> Result<Option<TableId>> {
    let name = name.clone();
    let found = stored::read(&shared.state, move |records| read::find_table(records, &name));
    let Some(table) = found.await? else { return Ok(None) };
    wait_for_version(shared, (table.id, table.version)).await?;
    Ok(Some(table.id))
}

pub async fn wait_for_version(shared: &Shared, version: Version) -> Result<()> {
    match need(shared, version).await? {
        Need::Nothing | Need::Record => Ok(()),
        Need::Pass => share(shared, version).await,
        Need::Retry(_) => {
            _ = timeout(RETRY_PATIENCE, share(shared, version)).await;
            Ok(())
        }
    }
}

async fn need(shared: &Shared, version: Version) -> Result<Need> {
    stored::read(&shared.state, move |records| doubts::need(records, version)).await
}

/// The survey goes on if the request gives up.
async fn share(shared: &Shared, version: Version) -> Result<()> {
    let shared = shared.clone();
    let shared_survey = tokio::spawn(async move {
        let outcome = shared.surveys.try_get_with(version, survey(&shared, version)).await;
        shared.surveys.invalidate(&version).await;
        outcome.map_err(Arc::unwrap_or_clone)
    });
    shared_survey.await.map_err(|error| Problem::unavailable(error.to_string()))?
}

async fn survey(shared: &Shared, version: Version) -> Result<()> {
    let found = match need(shared, version).await? {
        Need::Nothing => return Ok(()),
        Need::Record => Findings::default(),
        Need::Retry(unread)
            if pass(shared, version, Some(&unread)).await?.unread.len() == unread.len() =>
        {
            return Ok(());
        }
        Need::Pass | Need::Retry(_) => {
            // Or else each of a run's slots would read them whole, to compare them with their digests.
            if stored::read(&shared.state, doubts::versions_in_use).await?.contains(&version) {
                add_checksums(shared, version, SourceFile::is_unchecked_upload).await?;
            }
            pass(shared, version, None).await?
        }
    };
    shared.inbox.command(Command::Doubt(version, found)).await.map(drop)
}

/// Goes through all of a version's files, or `only` those in these places.
async fn pass(shared: &Shared, version: Version, only: Option<&[usize]>) -> Result<Findings> {
    let Some(mut import) = import(shared, version).await? else { return Ok(Findings::default()) };
    if let Some(places) = only {
        import.listing.files = places.iter().map(|it| import.listing.files[*it].clone()).collect();
    }
    let found = rebundle_sources::doubts(&shared.node.settings().store, &import).await;
    let (doubts, unread) = found.map_err(|error| {
        Problem::unavailable(format!("cannot look for holes in an older source's files: {error:#}"))
    })?;
    Ok(Findings { doubts, unread })
}

/// None once it has expired.
async fn import(shared: &Shared, (id, version): Version) -> Result<Option<Import>> {
    let find = move |records: &dyn Records| {
        let table = read::table_with_id(records, id)?.filter(|table| table.retains(version));
        let Some(Table { kind: TableKind::Imported(columns), block_column, .. }) = table else {
            return Ok(None);
        };
        Ok(Some(Import {
            columns,
            block_column,
            listing: read::listing(records, id, version, "")?,
        }))
    };
    stored::read(&shared.state, find).await
}
