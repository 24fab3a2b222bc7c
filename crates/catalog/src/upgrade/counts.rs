//! Has workers count the imports that lack censuses, as [`late_counts`] says, and find the checksums
//! that their files lack.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use moka::future::Cache;
use rebundle_catalog_core::late_counts::{self, Pass, Uncounted};
use rebundle_catalog_core::{Command, Records, Result, checksums, read};
use rebundle_model::inspection::{CountImport, FindChecksums};
use rebundle_model::inspection_link::Asker;
use rebundle_model::table::TableVersion;
use rebundle_model::{Problem, TableId};
use tokio::time::timeout;

use crate::inspector::batches;
use crate::{Shared, chains, stored};

/// Lets those who wait for one import share its round.
pub type Rounds = Cache<TableId, ()>;

const PASSES_AT_ONCE: usize = 16;
/// It doubles, since a file may be lost for good. Each use of its source tries it too.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(10), Duration::from_mins(10));
/// How long a request waits to learn whether a file is back. Without it, its bundles are unknown.
const RETRY_PATIENCE: Duration = Duration::from_secs(3);

/// So that the first run after an upgrade seldom has to wait, and the jobs of older runs can commit.
pub async fn of_every_import(shared: Shared) {
    until_done(&shared, || go_through_all(&shared)).await;
}

async fn until_done<F: Future<Output = Result<()>>>(shared: &Shared, work: impl Fn() -> F) {
    let (mut pause, longest) = RETRY_PAUSES;
    while let Err(problem) = work().await {
        tracing::warn!(%problem, "cannot count all imported files yet");
        if timeout(pause, shared.state.ended()).await.is_ok() {
            return;
        }
        pause = longest.min(pause * 2);
    }
}

/// Succeeds once nothing is left to do.
async fn go_through_all(shared: &Shared) -> Result<()> {
    let mut outcome = Ok(());
    for uncounted in stored::read(&shared.state, late_counts::imports).await? {
        outcome = outcome.and(share_round(shared, uncounted.import).await);
    }
    // Readers compare these files with their ETags meanwhile, so no run waits for them.
    for (id, version) in stored::read(&shared.state, checksums::versions_in_use).await? {
        outcome = outcome.and(add_checksums(shared, id, version).await);
    }
    outcome?;
    match stored::read(&shared.state, late_counts::imports).await?.len() {
        0 => Ok(()),
        _ => Err(Problem::unavailable("some files are missing or damaged")),
    }
}

async fn add_checksums(shared: &Shared, id: TableId, version: TableVersion) -> Result<()> {
    let mut files =
        stored::read(&shared.state, move |it| read::listing(it, id, version, "")).await?.files;
    files.retain(rebundle_sources::checksums::is_due);
    let add = |files| async move {
        let read = shared.inspector.ask(Asker::Upkeep, FindChecksums { files }).await?;
        if !read.is_empty() {
            shared.inbox.command(Command::AddChecksums(id, version, read)).await?;
        }
        Ok(())
    };
    stream::iter(batches(files, |it| it.bytes))
        .map(Ok)
        .try_for_each_concurrent(PASSES_AT_ONCE, add)
        .await
}

pub(super) async fn wait_for(shared: &Shared, uncounted: &Uncounted) -> Result<()> {
    let round = share_round(shared, uncounted.import);
    if !uncounted.was_tried {
        return round.await;
    }
    let _may_be_lost = timeout(RETRY_PATIENCE, round).await;
    Ok(())
}

/// The round goes on if the request gives up.
async fn share_round(shared: &Shared, import: TableId) -> Result<()> {
    let shared = shared.clone();
    let shared_round = tokio::spawn(async move {
        let outcome = shared.late_counts.try_get_with(import, round(&shared, import)).await;
        shared.late_counts.invalidate(&import).await;
        outcome.map_err(Arc::unwrap_or_clone)
    });
    shared_round.await.map_err(|error| Problem::unavailable(error.to_string()))?
}

/// Before the first round ends, so that no reader trusts the checksums of a damaged file.
async fn doubt_old_files(shared: &Shared, import: TableId) -> Result<()> {
    let find = move |records: &dyn Records| {
        let is_first =
            late_counts::imports(records)?.iter().any(|it| it.import == import && !it.was_tried);
        let versions = checksums::versions_in_use(records)?
            .into_iter()
            .filter(|it| is_first && it.0 == import);
        versions.filter_map(|(id, it)| checksums::doubt(records, id, it).transpose()).collect()
    };
    shared.inbox.commands(stored::read(&shared.state, find).await?).await
}

async fn round(shared: &Shared, import: TableId) -> Result<()> {
    doubt_old_files(shared, import).await?;
    for version in stored::read(&shared.state, move |it| late_counts::versions(it, import)).await? {
        let plan = move |records: &dyn Records| late_counts::plan(records, import, version);
        let (taken, passes) = stored::read(&shared.state, plan).await?;
        shared.inbox.commands(taken.into_iter().collect()).await?;
        let count = |pass: Pass| async move {
            let question = CountImport { import: pass.import.clone() };
            let found = shared.inspector.ask(Asker::Upkeep, question).await?;
            chains::record_hashes(
                (shared, &Default::default()),
                (None, Asker::Upkeep),
                import,
                &pass.import,
                &pass.stamps,
                &Default::default(),
            )
            .await?;
            shared.inbox.commands(tokio::task::block_in_place(|| pass.commands(found))).await
        };
        stream::iter(passes).map(Ok).try_for_each_concurrent(PASSES_AT_ONCE, count).await?;
    }
    let is_done = stored::read(&shared.state, move |it| late_counts::is_done(it, import)).await?;
    shared.inbox.command(Command::EndCount { import, is_done }).await.map(drop)
}
