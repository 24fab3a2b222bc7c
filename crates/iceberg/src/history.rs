//! Decides which snapshots a table's metadata lists, and writes those that are new.
//!
//! A snapshot is one table version: one for each finished run that the catalog keeps, the current one, and
//! the last few others, as loads see in the middle of a run. None outlives its version's retention.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::ManifestFile;
use itertools::Itertools;
use rebundle_catalog_core::records::{FinishedRun, Held, Table, TableKind};
use rebundle_catalog_core::{Records, Result, backup_eras, read};
use rebundle_model::UnixMillis;
use rebundle_model::table::TableVersion;
use tokio::sync::Semaphore;

use crate::document::{Document, RUN, Snapshot, SnapshotIds};
use crate::folder::{Folder, Generation};
use crate::manifests::{Encoder, Group};
use crate::schema::Shape;
use crate::{Moment, failed};

/// Snapshots from the middle of a run that stay listed, for a reader who noted one's ID.
const INTERIM_SNAPSHOTS: usize = 16;
const BYTES_PER_SNAPSHOT: u64 = 8 << 10;
const MANIFESTS_AT_ONCE: usize = 32;
/// Of those. Each takes one of the threads that commits need too.
const ENCODED_AT_ONCE: usize = 4;
/// The summary's key for the runs whose functions made the rows that its run put there.
const MADE_BY: &str = "rebundle.made-by";

/// A table as the catalog's state has it.
pub struct History {
    pub table: Table,
    ids: SnapshotIds,
    /// Oldest first.
    finished: Vec<FinishedRun>,
}

/// How new the metadata must be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    EveryCommit,
    /// Commits of unfinished runs may be missing.
    Due,
}

impl History {
    pub fn read(records: &dyn Records, table: Table) -> Result<Self> {
        let finished = read::finished_runs(records, &table)?;
        let ids = SnapshotIds { table: table.id, eras: backup_eras::of_table(records, table.id)? };
        Ok(Self { table, ids, finished })
    }

    /// The name of the stage that published it, and its version then, while that is retained.
    fn stage_tag(&self) -> Option<(&str, TableVersion)> {
        let TableKind::Target(target) = &self.table.kind else { return None };
        let (stage, version) = target.published_as.as_ref()?;
        (version.0 > 0 && self.table.retains(*version)).then_some((stage.as_str(), *version))
    }

    /// About the memory that a load takes: the document as text, parsed, and in the answer.
    pub fn cost_of_load(&self) -> u64 {
        (self.finished.len() + INTERIM_SNAPSHOTS) as u64 * BYTES_PER_SNAPSHOT
    }

    pub fn version_for(&self, need: Need) -> TableVersion {
        match &self.table.kind {
            TableKind::Target(target) if need == Need::Due => target.due,
            TableKind::Target(_) | TableKind::Imported(_) => self.table.version,
        }
    }

    /// Of all that [`Self::is_told_by`] goes by.
    pub fn digest(&self) -> u128 {
        let runs = Vec::from_iter(self.finished.iter().map(|it| (it.run.as_str(), it.version)));
        let facts = (self.table.version, self.table.oldest, runs, self.stage_tag());
        xxhash_rust::xxh3::xxh3_128(format!("{facts:?}").as_bytes())
    }

    /// Whether `document` is new enough, and lists no snapshot whose files may be gone.
    pub fn is_told_by(&self, document: Option<&Document>, need: Need) -> bool {
        let due = self.version_for(need);
        let Some(Document { last_sequence_number, snapshots, refs, .. }) = document else {
            return need == Need::Due && due == TableVersion::default();
        };
        let is_listed = |run: &FinishedRun| {
            let place = snapshots.binary_search_by_key(&run.version, |it| it.sequence_number);
            place.is_ok_and(|place| snapshots[place].summary.contains_key(MADE_BY))
                && refs.contains_key(run.run.as_str())
        };
        *last_sequence_number >= due
            && snapshots.iter().all(|snapshot| snapshot.sequence_number >= self.table.oldest)
            && self.finished.iter().all(is_listed)
            && self.stage_tag().filter(|it| it.0 != "main").is_none_or(|(name, version)| {
                refs.get(name).is_some_and(|it| it.snapshot_id == self.ids.of(version))
            })
    }

    /// Writes the manifests that `generation` needs beyond `previous`'s, and returns its document.
    pub async fn tell(
        &self,
        moment: &Moment,
        folder: &Folder,
        generation: Generation,
        previous: Option<Document>,
    ) -> Result<Document> {
        let table = &self.table;
        let TableKind::Target(target) = &table.kind else { panic!("only targets have metadata") };
        let shape = Shape::of(table, target).map_err(failed)?;
        let encoder =
            Encoder { ids: self.ids.clone(), shape, bucket_url: folder.bucket_url.clone() };
        let (encoder, encoding) = (Arc::new(encoder), Semaphore::new(ENCODED_AT_ONCE));
        let writer = Writer { table, moment, folder, generation, encoder, encoding };

        let mut gaps = previous.as_ref().map(Document::gaps).unwrap_or_default();
        let mut snapshots: BTreeMap<_, _> = (previous.into_iter().flat_map(|it| it.snapshots))
            .filter(|snapshot| table.retains(snapshot.sequence_number))
            .map(|snapshot| (snapshot.sequence_number, snapshot))
            .collect();
        let finished = self.finished.iter().map(|run| (run.version, run.at, Some(&run.run)));
        // Version 0 is a table that no run has committed to yet.
        let current = (table.version.0 > 0).then_some((table.version, table.changed_at, None));
        // Unless it is one of those, its time is unknown, and becomes that of the snapshot before it.
        let tagged = self.stage_tag().map(|it| (it.1, UnixMillis::default(), None));
        let all = finished.chain(current).chain(tagged).sorted_by_key(|it| it.0);
        for (version, at, run) in all.collect_vec() {
            if !snapshots.contains_key(&version) {
                let base = snapshots.range(..version).next_back().map(|(_, base)| base);
                snapshots.insert(version, writer.snapshot(version, at, base).await?);
            }
            let summary = &mut snapshots.get_mut(&version).expect("it is there by now").summary;
            if let Some(id) = run.filter(|_| !summary.contains_key(MADE_BY)).cloned() {
                summary.insert(RUN.into(), id.to_string());
                let table = table.clone();
                let about = moment.read(move |it| {
                    Ok((read::run(it, &id)?.user, read::makers(it, &table, version, &id)?))
                });
                let (user, makers) = about.await?;
                summary.insert("rebundle.user".into(), user.to_string());
                summary.insert(MADE_BY.into(), makers.keys().join(","));
                let digests = makers.values().map(|run| &run.digest).join(",");
                summary.insert("rebundle.digest".into(), digests);
            }
        }

        let mut interim = 0;
        let (mut listed, unlisted): (Vec<_>, Vec<_>) =
            (snapshots.into_values().rev()).partition(|snapshot| {
                self.finished
                    .binary_search_by_key(&snapshot.sequence_number, |it| it.version)
                    .is_ok()
                    || tagged.is_some_and(|it| it.0 == snapshot.sequence_number)
                    || {
                        interim += 1;
                        interim <= INTERIM_SNAPSHOTS
                    }
            });
        listed.reverse();
        let of_runs = unlisted.iter().filter(|it| it.summary.contains_key(RUN));
        gaps.extend(of_runs.map(Snapshot::log_entry));
        let shape = &writer.encoder.shape;
        let tags =
            self.finished.iter().map(|it| (it.run.as_str(), it.version)).chain(self.stage_tag());
        let tags = tags.map(|(name, version)| (name, self.ids.of(version)));
        Ok(Document::new(table, shape, folder.table_location(), listed, tags).with_gaps(gaps))
    }
}

struct Writer<'a> {
    table: &'a Table,
    moment: &'a Moment,
    folder: &'a Folder,
    generation: Generation,
    encoder: Arc<Encoder>,
    encoding: Semaphore,
}

impl Writer<'_> {
    /// Reuses each manifest of `base` whose bundles are unchanged.
    async fn snapshot(
        &self,
        version: TableVersion,
        at: UnixMillis,
        base: Option<&Snapshot>,
    ) -> Result<Snapshot> {
        // To find what so many steps have changed takes longer than to write everything.
        let is_near = |it: &&Snapshot| version.0 - it.sequence_number.0 < self.table.totals.bundles;
        let updated = match base.filter(is_near) {
            Some(base) => self.update(base, version).await?,
            None => None,
        };
        let mut manifests = match updated {
            Some(manifests) => manifests,
            None => self.manifests(None, version).await?.into_values().flatten().collect(),
        };
        manifests.sort_by_key(Group::of_manifest);

        let files: u32 = manifests.iter().filter_map(|it| it.existing_files_count).sum();
        let rows: u64 = manifests.iter().filter_map(|it| it.existing_rows_count).sum();
        let summary = [
            ("operation", "overwrite".into()),
            ("total-data-files", files.to_string()),
            ("total-records", rows.to_string()),
            ("total-delete-files", "0".into()),
            ("total-position-deletes", "0".into()),
            ("total-equality-deletes", "0".into()),
        ];
        let list = self.encoder.list(version, manifests.into_iter()).await.map_err(failed)?;
        let manifest_list = self.folder.put_avro(self.generation, "list", list).await?;
        Ok(Snapshot {
            snapshot_id: self.encoder.ids.of(version),
            sequence_number: version,
            // Readers refuse a log that goes back in time, and a successor's clock may be behind.
            timestamp_ms: at.0.max(base.map_or(0, |base| base.timestamp_ms + 1)),
            manifest_list,
            schema_id: self.encoder.shape.schema_at(version).schema_id(),
            summary: summary.into_iter().map(|(key, value)| (key.into(), value)).collect(),
        })
    }

    /// The manifests of `version`. None if the list of `base`, which is read meanwhile, is lost.
    async fn update(
        &self,
        base: &Snapshot,
        version: TableVersion,
    ) -> Result<Option<Vec<ManifestFile>>> {
        let changed = self.manifests(Some(base.sequence_number), version);
        let (old, changed) = tokio::try_join!(self.folder.manifests(base), changed)?;
        Ok(old.map(|mut all| {
            all.retain(|it| Group::of_manifest(it).is_some_and(|it| !changed.contains_key(&it)));
            all.extend(changed.into_values().flatten());
            all
        }))
    }

    /// Writes one for each of the [`changed_groups`] that has files.
    async fn manifests(
        &self,
        since: Option<TableVersion>,
        version: TableVersion,
    ) -> Result<BTreeMap<Group, Option<ManifestFile>>> {
        let table = self.table.clone();
        let changed =
            self.moment.read(move |it| changed_groups(it, &table, since, version)).await?;
        let write = |(group, held): (Group, Vec<Held>)| async move {
            match held.is_empty() {
                true => Ok((group, None)),
                false => Ok((group, Some(self.manifest(version, group, held).await?))),
            }
        };
        stream::iter(changed).map(write).buffer_unordered(MANIFESTS_AT_ONCE).try_collect().await
    }

    async fn manifest(
        &self,
        version: TableVersion,
        group: Group,
        held: Vec<Held>,
    ) -> Result<ManifestFile> {
        let encoder = self.encoder.clone();
        let encode = move || futures::executor::block_on(encoder.manifest(version, &held));
        let place = self.encoding.acquire().await;
        let encoded = tokio::task::spawn_blocking(encode).await.map_err(failed)?;
        drop(place);
        let (manifest, bytes) = encoded.map_err(failed)?;
        let what = format!("m{}", group.0);
        let manifest_path = self.folder.put_avro(self.generation, &what, bytes).await?;
        Ok(ManifestFile { manifest_path, ..manifest })
    }
}

/// Each group that may differ from what it was at `since`, with its bundles that have files at
/// `version`. Without `since`, every group that has any.
fn changed_groups(
    records: &dyn Records,
    table: &Table,
    since: Option<TableVersion>,
    version: TableVersion,
) -> Result<BTreeMap<Group, Vec<Held>>> {
    let changed = since.map(|since| read::changed_since(records, table, since)).transpose()?;
    let changed: Option<BTreeSet<_>> = changed.map(|it| it.into_iter().map(Group::of).collect());
    let span = match changed.as_ref().map(|groups| groups.first().zip(groups.last())) {
        Some(Some((first, last))) => first.bundles().start..last.bundles().end,
        Some(None) => return Ok(BTreeMap::new()),
        None => read::EVERY_BUNDLE,
    };
    let held = read::partitions_with_files(records, table, version, span)?;
    let mut groups = held.into_iter().into_group_map_by(|held| Group::of(held.job.bundle));
    Ok(match changed {
        Some(all) => {
            all.into_iter().map(|it| (it, groups.remove(&it).unwrap_or_default())).collect()
        }
        None => groups.into_iter().collect(),
    })
}
