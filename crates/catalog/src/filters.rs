//! Has workers give each imported file its [filter](FileFilter), and deletes those of files that have gone.
//!
//! Most have been made when the file was examined, and are only moved into the table's folder.
//!
//! Filters are a cache, so no record names them and no import waits for them. The store says which there
//! are when a catalog starts. So the imports of earlier releases get theirs in the same way.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use rebundle_catalog_core::records::{Table, TableKind};
use rebundle_catalog_core::{Records, Result, coverage, read};
use rebundle_columnar::{FileFilter, FilterBuilder, scan_schema};
use rebundle_model::inspection::WriteFilters;
use rebundle_model::inspection_link::Asker;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BlockRange, TableId, layout};
use tokio::time::{Instant, sleep};

use crate::import::ledger::staged_filters;
use crate::{Shared, stored};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A pass lists all of an import's files. One that is appended to all the time rests so many times as long.
const REST: u32 = 100;
const RETRY_AFTER: Duration = Duration::from_secs(60);
/// So that a user's import never waits long for a worker's place.
const SMALLER_BATCHES: u64 = 8;
const MOVED_AT_ONCE: usize = 64;
/// Whose files are in memory at once.
const BLOCKS_AT_ONCE: u64 = 4_000_000;

#[derive(Default)]
struct Known {
    /// Whose files have all been seen to.
    version: Option<TableVersion>,
    /// The keys of its filters, once they have been listed.
    stored: Option<HashSet<String>>,
    /// Those that a file was too damaged for.
    hopeless: HashSet<String>,
    rests_until: Option<Instant>,
}

pub async fn keep_current(shared: Shared) {
    let mut all = HashMap::<TableId, Known>::new();
    let versions = Family::<[(&str, String); 1], Gauge>::default();
    shared.node.metrics(|registry| {
        let help = "The last version of each import whose filters have all been written";
        registry.register("catalog_filtered_version", help, versions.clone());
    });
    loop {
        sleep(LOOK_EVERY).await;
        let Ok(mut tables) = stored::read(&shared.state, read::tables).await else { continue };
        tables.retain(gains_by_filters);
        all.retain(|id, _| tables.iter().any(|it| it.id == *id));
        for table in &tables {
            let known = all.entry(table.id).or_default();
            if known.version != Some(table.version)
                && known.rests_until.is_none_or(|it| it <= Instant::now())
            {
                let rest = known.pass(&shared, table).await.unwrap_or_else(|problem| {
                    tracing::warn!(table = %table.name, %problem, "filters will be written later");
                    RETRY_AFTER
                });
                known.rests_until = Some(Instant::now() + rest);
            }
        }
        versions.clear();
        for Table { id, name, .. } in tables {
            if let Some(version) = all[&id].version {
                versions.get_or_create(&[("table", name.to_string())]).set(version.0 as i64);
            }
        }
        let files = all.values().filter_map(|it| it.stored.as_ref()).map(HashSet::len);
        shared.metrics.filtered_files.set(files.sum::<usize>() as i64);
    }
}

fn gains_by_filters(table: &Table) -> bool {
    let pin = table.pin();
    matches!(table.kind, TableKind::Imported(_))
        && !pin.is_lookup()
        && scan_schema(&pin.columns)
            .is_ok_and(|it| it.fields().iter().any(|it| FilterBuilder::takes(it)))
}

impl Known {
    /// Says how long to rest.
    async fn pass(&mut self, shared: &Shared, table: &Table) -> Result<Duration> {
        let (id, version) = (table.id, table.version);
        let (mut wanted, mut listing) = (HashSet::new(), Duration::ZERO);
        let mut has_unverified = false;
        let of_table = table.clone();
        let covered = move |it: &dyn Records| coverage::of(it, &of_table);
        let end = stored::read(&shared.state, covered).await?.blocks.end();
        for start in (0..end).step_by(BLOCKS_AT_ONCE.max(end / 1000) as usize) {
            let blocks =
                BlockRange { start, end: start.saturating_add(BLOCKS_AT_ONCE.max(end / 1000)) };
            let (began, bucket) = (Instant::now(), shared.bucket.name.clone());
            let files = move |it: &dyn Records| read::files_in(it, (id, version), blocks, &bucket);
            let mut files = stored::read(&shared.state, files).await?;
            has_unverified |= files.iter().any(|it| it.origin.is_unverified);
            files.retain(|it| FileFilter::suits(it) && wanted.insert(FileFilter::key(id, it)));
            listing += began.elapsed();
            // An unverified file may have a filter of damaged bytes, which must not outlast its mending.
            if !files.is_empty() || has_unverified {
                self.write(shared, table, files).await?;
            }
        }
        if let Some(stored) = &mut self.stored {
            let gone = stored.extract_if(|it| !wanted.contains(it));
            shared.bucket.delete(gone.map(Into::into).collect()).await?;
        }
        self.hopeless.retain(|it| wanted.contains(it));
        if has_unverified {
            // Their proof makes no new version.
            return Ok(RETRY_AFTER.max(listing * REST));
        }
        self.version = Some(version);
        Ok(listing * REST)
    }

    /// Those that are missing.
    async fn write(
        &mut self,
        shared: &Shared,
        table: &Table,
        mut files: Vec<SourceFile>,
    ) -> Result<()> {
        // After a failure, the store says again how far the workers got.
        let mut stored = match self.stored.take() {
            Some(stored) => stored,
            None => {
                let folders = stream::iter(layout::filter_folders(table.id));
                let objects = folders.flat_map_unordered(None, |it| shared.bucket.list(it));
                objects.map_ok(|it| it.location.to_string()).try_collect().await?
            }
        };
        let key = |file: &SourceFile| FileFilter::key(table.id, file);
        files.retain(|it| !stored.contains(&key(it)) && !self.hopeless.contains(&key(it)));
        let of_staged = |files: &[SourceFile]| WriteFilters {
            table: table.pin(),
            files: files.to_vec(),
            staged_in: Some(staged_filters(&table.name)),
        };
        let moves = files.chunks(MOVED_AT_ONCE).map(of_staged).collect();
        let unstaged =
            HashSet::<_>::from_iter(shared.inspector.ask_all(None, Asker::Upkeep, moves).await?);
        let question = |files| WriteFilters { table: table.pin(), files, staged_in: None };
        let ask = shared.inspector.ask_in_batches(
            Asker::Upkeep,
            files.iter().filter(|it| unstaged.contains(&it.key)).cloned().collect(),
            |it| it.bytes.saturating_mul(SMALLER_BATCHES),
            question,
        );
        let unread = HashSet::<_>::from_iter(ask.await?);
        for file in &files {
            if unread.contains(&file.key) { &mut self.hopeless } else { &mut stored }
                .insert(key(file));
        }
        self.stored = Some(stored);
        Ok(())
    }
}
