//! Brings tables' metadata up to date: for a load, after a run, and before files are collected.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use object_store::ObjectStore;
use parking_lot::Mutex;
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Result, read};
use rebundle_model::api::tables::IcebergLocation;
use rebundle_model::{Problem, TableId, layout};
use rebundle_node::Turns;
use rebundle_s3::Racer;
use tokio::sync::{Notify, Semaphore};

use crate::folder::{Folder, Generation, Integrity, Newest, Stored};
use crate::history::{History, Need};
use crate::published::Published;
use crate::{Moment, Source, failed};

const TABLES_AT_ONCE: usize = 32;
/// Writing a table's metadata can hold all its bundles in memory. With no more than this, it never waits for room.
const SMALL_TABLE_BUNDLES: u64 = 2000;
/// The files of all larger tables whose metadata is being written. One table may have more, alone.
const FILES_AT_ONCE: u32 = 500_000;
/// How long a replaced `metadata.json` stays usable, unless its data files go sooner.
const GRACE: Duration = Duration::from_secs(3600);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How long the store has to show that a table's metadata is still there, before memory answers.
const READ_PATIENCE: Duration = Duration::from_secs(2);

/// What a new generation takes from the last.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reuse {
    Manifests,
    Nothing,
}

#[derive(Clone)]
pub struct Warehouse(Arc<Inner>);

struct Inner {
    source: Box<dyn Source>,
    store: Arc<dyn ObjectStore>,
    racer: Arc<Racer>,
    bucket: String,
    grace: Duration,
    /// Each leaves what it has found or made to be published, for those that wait behind it.
    writers: Turns<TableId, Option<Arc<Stored>>>,
    files: Semaphore,
    published: Published,
    /// Tables whose due version may not be in their metadata yet.
    due: Mutex<BTreeSet<TableId>>,
    became_due: Notify,
    changed: Notify,
}

impl Warehouse {
    pub fn new(
        source: impl Source,
        store: Arc<dyn ObjectStore>,
        bucket: &str,
        retention: Duration,
    ) -> Self {
        Self(Arc::new(Inner {
            source: Box::new(source),
            store,
            racer: Arc::default(),
            bucket: bucket.to_owned(),
            grace: retention.min(GRACE),
            writers: Turns::default(),
            files: Semaphore::new(FILES_AT_ONCE as usize),
            published: Published::default(),
            due: Mutex::default(),
            became_due: Notify::new(),
            changed: Notify::new(),
        }))
    }

    /// Has [`Self::follow_runs`] write the table's metadata soon.
    pub fn make_due(&self, table: TableId) {
        self.0.due.lock().insert(table);
        self.0.became_due.notify_one();
        self.changed();
    }

    /// Has the external catalogs brought up to date soon.
    pub fn changed(&self) {
        self.0.changed.notify_one();
    }

    pub(crate) async fn next_change(&self) {
        self.0.changed.notified().await;
    }

    /// Writes the metadata of each table that becomes due. Returns only when the term is over.
    pub async fn follow_runs(self) -> Result<()> {
        // The last catalog may have died between a run's last commit and its metadata.
        let targets = targets(&self.moment().await?).await?;
        self.0.due.lock().extend(targets);
        loop {
            let due = std::mem::take(&mut *self.0.due.lock());
            // A write confirms the term itself.
            let moment = self.0.source.own_moment().await?;
            let failures = for_each(due, |table| self.catch_up(&moment, table)).await;
            // A snapshot that is held keeps old records from being compacted away.
            drop(moment);
            for (table, problem) in &failures {
                tracing::warn!(%table, %problem, "the metadata will be tried again");
                self.make_due(*table);
            }
            if !failures.is_empty() {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            self.0.became_due.notified().await;
        }
    }

    /// Returns once every run that has finished can be read without the catalog.
    pub async fn flush(&self) -> Result<()> {
        let moment = &self.moment().await?;
        let mut failures = for_each(targets(moment).await?, |it| self.catch_up(moment, it)).await;
        failures.pop().map_or(Ok(()), |(_, problem)| Err(problem))
    }

    /// Unlists expired snapshots and deletes old metadata, but for what external catalogs have `named`.
    pub(crate) async fn tidy(&self, named: &BTreeMap<TableId, Generation>) -> Result<()> {
        let moment = &self.moment().await?;
        let tidy = |table| async move {
            self.catch_up(moment, table).await?;
            self.folder(table)
                .tidy(rebundle_node::now().wall, self.0.grace, named.get(&table).copied())
                .await
        };
        // One table's trouble must not keep the store from being collected.
        let targets = targets(moment).await?;
        self.0.published.keep_only(&targets);
        for (table, problem) in for_each(targets, tidy).await {
            tracing::warn!(%table, %problem, "cannot tidy the metadata");
        }
        Ok(())
    }

    /// Where a reader finds a target without the catalog, once every commit that this process has
    /// reported is there. The caller has confirmed the term.
    pub async fn locate(&self, table: TableId) -> Result<IcebergLocation> {
        let history = history_of(&self.0.source.own_moment().await?, table).await?;
        let metadata_location = match history {
            Some(history) => self.url_of(history).await?,
            None => None,
        };
        Ok(IcebergLocation { location: self.folder(table).table_location(), metadata_location })
    }

    async fn url_of(&self, history: History) -> Result<Option<String>> {
        let (table, digest) = (history.table.id, history.digest());
        let remembered = async {
            loop {
                tokio::time::sleep(READ_PATIENCE).await;
                if let Some(url) = self.0.published.url_for(table, digest) {
                    return url;
                }
            }
        };
        tokio::select! {
            stored = self.update(history, Need::EveryCommit) => Ok(stored?.map(|it| it.url.clone())),
            url = remembered => Ok(Some(url)),
        }
    }

    /// Reads all of a target's metadata. If some is lost or damaged, writes it anew and says so.
    /// What has no checksum is written anew too.
    pub async fn mend(&self, table: TableId) -> Result<bool> {
        let Some(history) = history_of(&self.moment().await?, table).await? else {
            return Ok(false);
        };
        let (folder, turn) = (self.folder(table), self.0.writers.take(&table).await);
        let Newest { generation, stored, is_published, .. } = folder.newest(None).await?;
        drop(turn);
        let integrity = match stored.filter(|_| is_published) {
            Some(Stored { document, .. }) => folder.integrity(&document).await?,
            None => Integrity::Damaged,
        };
        if integrity == Integrity::Whole {
            return Ok(false);
        }
        // A table has none until its first run finishes, or someone reads it.
        let was_due = generation > Generation::default() || !history.is_told_by(None, Need::Due);
        self.write(history, Need::EveryCommit, Reuse::Nothing).await?;
        self.changed();
        Ok(was_due && integrity == Integrity::Damaged)
    }

    /// Whether our store has the `metadata.json` at `url`, or a later one of its table, or we have purged that
    /// table. A copy of the cluster has the same bucket's name, but not what the original has written since.
    pub(crate) async fn has_written(&self, url: &str) -> Result<bool> {
        let key = url.strip_prefix(&format!("s3://{}/", self.0.bucket));
        let generation = url.rsplit('/').next().and_then(Generation::of_document);
        let Some(((table, _), generation)) = key.and_then(layout::place).zip(generation) else {
            return Ok(false);
        };
        Ok(generation <= self.folder(table).last_generation().await?
            || self.moment().await?.read(move |it| read::is_purged(it, table)).await?)
    }

    pub(crate) async fn moment(&self) -> Result<Moment> {
        self.0.source.moment().await
    }

    /// Metadata that is no older than `history`.
    pub(crate) async fn load(&self, history: History) -> Result<Arc<Stored>> {
        let stored = self.update(history, Need::EveryCommit).await?;
        stored.ok_or_else(|| Problem::not_found("the table has just been dropped"))
    }

    pub(crate) async fn catch_up(
        &self,
        moment: &Moment,
        table: TableId,
    ) -> Result<Option<Arc<Stored>>> {
        match history_of(moment, table).await? {
            Some(history) => self.update(history, Need::Due).await,
            None => Ok(None),
        }
    }

    async fn update(&self, wanted: History, need: Need) -> Result<Option<Arc<Stored>>> {
        if let Some(known) = self.0.published.generation_for(&wanted, need)
            && let Some(published) = self.folder(wanted.table.id).published(known).await
            && self.tells(Some(&published), &wanted, need).await?
        {
            return Ok(Some(Arc::new(published)));
        }
        // A reader who gives up must not throw away the work that the next one needs.
        let this = self.clone();
        tokio::spawn(async move { this.write(wanted, need, Reuse::Manifests).await })
            .await
            .map_err(failed)?
    }

    async fn write(
        &self,
        wanted: History,
        need: Need,
        reuse: Reuse,
    ) -> Result<Option<Arc<Stored>>> {
        let mut last = self.0.writers.take(&wanted.table.id).await;
        // Loads that waited together share one write.
        if let Some(stored) = last.take().filter(|_| reuse == Reuse::Manifests)
            && self.tells(Some(&stored), &wanted, need).await?
        {
            *last = Some(stored);
        } else {
            *last = self.write_in_turn(&wanted, need, reuse).await?.map(Arc::new);
        }
        Ok(last.clone())
    }

    async fn write_in_turn(
        &self,
        wanted: &History,
        need: Need,
        reuse: Reuse,
    ) -> Result<Option<Stored>> {
        let (table, totals) = (wanted.table.id, wanted.table.totals);
        let folder = self.folder(table);
        let is_large = totals.bundles > SMALL_TABLE_BUNDLES;
        let files = totals.files.max(totals.bundles).min(FILES_AT_ONCE.into()) as u32;
        // Only a deposed catalog's last write can come between, so this goes round at most twice.
        for _ in 0..3 {
            let known = self.0.published.generation(table);
            let (newest, early) = tokio::join!(folder.newest(known), self.moment());
            let Newest { generation, stored, is_published, replaces_hint } = newest?;
            let newest = stored.filter(|_| reuse == Reuse::Manifests);
            if is_published
                && reuse == Reuse::Manifests
                && self.tells(newest.as_ref(), wanted, need).await?
            {
                return Ok(newest);
            }
            let _room = if is_large { Some(self.0.files.acquire_many(files).await) } else { None };
            // So that no generation is older than the last, the term is confirmed after that one was written.
            let is_news = generation != known.unwrap_or_default();
            let moment = if is_news { self.moment().await? } else { early? };
            let Some(history) = history_of(&moment, table).await? else { return Ok(None) };
            let is_forgotten = self.is_forgotten(newest.as_ref()).await?;
            let previous = newest.filter(|_| !is_forgotten).map(|it| it.document);
            let document = history.tell(&moment, &folder, generation.next(), previous).await?;
            let document = document.derived_from(self.0.source.state());
            if let Some(stored) = folder.append(generation.next(), document, replaces_hint).await? {
                self.0.published.note(&stored, &history);
                return Ok(Some(stored));
            }
        }
        Err(failed("another process keeps writing it"))
    }

    async fn tells(&self, stored: Option<&Stored>, wanted: &History, need: Need) -> Result<bool> {
        let document = stored.map(|it| &it.document);
        let tells = wanted.is_told_by(document, need) && !self.is_forgotten(stored).await?;
        if let Some(stored) = stored.filter(|_| tells) {
            self.0.published.note(stored, wanted);
        }
        Ok(tells)
    }

    async fn is_forgotten(&self, stored: Option<&Stored>) -> Result<bool> {
        let Some(Stored { document, .. }) = stored else { return Ok(false) };
        // The bucket may have been restored under another name.
        let is_elsewhere = !document.location.starts_with(&format!("s3://{}/", self.0.bucket));
        Ok(is_elsewhere || !document.is_remembered_by(self.0.source.state()).await?)
    }

    fn folder(&self, table: TableId) -> Folder {
        Folder::new(self.0.store.clone(), self.0.racer.clone(), &self.0.bucket, table)
    }
}

/// Returns the tables for which `work` failed.
async fn for_each<T, F: Future<Output = Result<T>>>(
    tables: BTreeSet<TableId>,
    work: impl Fn(TableId) -> F,
) -> Vec<(TableId, Problem)> {
    let failure = |table| work(table).map(move |outcome| outcome.err().map(|it| (table, it)));
    let outcomes = stream::iter(tables).map(failure).buffer_unordered(TABLES_AT_ONCE);
    outcomes.filter_map(std::future::ready).collect().await
}

/// Those that were dropped or replaced too, since their files stay readable for a while.
async fn targets(moment: &Moment) -> Result<BTreeSet<TableId>> {
    let tables = moment.read(read::every_table).await?;
    Ok(tables.iter().filter(|table| has_metadata(table)).map(|table| table.id).collect())
}

/// A table that is being purged retains no version.
pub(crate) fn has_metadata(table: &Table) -> bool {
    matches!(table.kind, TableKind::Target(_)) && table.retains(table.version)
}

async fn history_of(moment: &Moment, table: TableId) -> Result<Option<History>> {
    let history = moment.read(move |records| {
        let table = read::table_with_id(records, table)?.filter(has_metadata);
        table.map(|table| History::read(records, table)).transpose()
    });
    history.await
}
