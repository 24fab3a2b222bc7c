//! A `metadata.json`, in version 2 of the table specification.
//!
//! The `iceberg` crate's builder is made for commits: it stamps its own time and can only add the
//! next snapshot. This document is derived whole instead.

use std::collections::{BTreeMap, BTreeSet};

use iceberg::spec::{PartitionSpec, Schema, SnapshotReference, SnapshotRetention, SortOrder};
use itertools::Itertools;
use rebundle_catalog_core::records::{Table, TableEras};
use rebundle_model::TableId;
use rebundle_model::table::TableVersion;
use rebundle_node::{Ended, State};
use serde::{Deserialize, Serialize};

use crate::schema::Shape;

/// The summary's key for the run that finished at a snapshot.
pub const RUN: &str = "rebundle.run";
/// The property that says how far the catalog's state had come when the document was written.
const STATE: &str = "rebundle.state";
/// The property that holds the checksum of the document's text, taken while it held [`BLANK`].
const CHECKSUM: &str = "rebundle.checksum";
const BLANK: &str = "0000000000000000";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Document {
    format_version: u8,
    table_uuid: TableId,
    pub location: String,
    /// The table's version.
    pub last_sequence_number: TableVersion,
    last_updated_ms: u64,
    last_column_id: i32,
    schemas: Vec<Schema>,
    current_schema_id: i32,
    partition_specs: Vec<PartitionSpec>,
    default_spec_id: i32,
    last_partition_id: i32,
    sort_orders: Vec<SortOrder>,
    default_sort_order_id: i64,
    properties: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    current_snapshot_id: Option<i64>,
    /// Oldest first.
    pub snapshots: Vec<Snapshot>,
    snapshot_log: Vec<LogEntry>,
    /// The branch `main`, and a tag for each finished run.
    pub refs: BTreeMap<String, SnapshotReference>,
}

/// It names no parent. Its manifests say what the table holds and not what changed, and with a
/// parent an incremental read would silently find no changes.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Snapshot {
    pub snapshot_id: i64,
    /// The table version that it shows.
    pub sequence_number: TableVersion,
    pub timestamp_ms: u64,
    pub manifest_list: String,
    pub schema_id: i32,
    pub summary: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct LogEntry {
    snapshot_id: i64,
    timestamp_ms: u64,
}

impl Snapshot {
    pub fn log_entry(&self) -> LogEntry {
        LogEntry { snapshot_id: self.snapshot_id, timestamp_ms: self.timestamp_ms }
    }
}

/// Names a table's snapshots.
#[derive(Clone)]
pub struct SnapshotIds {
    pub table: TableId,
    pub eras: TableEras,
}

impl SnapshotIds {
    /// The same in every process, unlike any other table's or any that a restore of the state has
    /// forgotten, and exact in a JSON reader's doubles.
    pub fn of(&self, version: TableVersion) -> i64 {
        let ((_, random), era) = (self.table.0.as_u64_pair(), u64::from(self.eras.of(version)));
        (random % (1 << 52) + (era << 36) + version.0).cast_signed()
    }
}

pub fn checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(bytes))
}

fn with_checksum(text: &str, old: &str, new: &str) -> String {
    let [old, new] = [old, new].map(|sum| format!(r#""{CHECKSUM}":"{sum}""#));
    text.replacen(&old, &new, 1)
}

impl Document {
    pub fn new<'a>(
        table: &Table,
        shape: &Shape,
        location: String,
        snapshots: Vec<Snapshot>,
        tags: impl Iterator<Item = (&'a str, i64)>,
    ) -> Self {
        let tag = SnapshotRetention::Tag { max_ref_age_ms: None };
        let tags =
            tags.map(|(name, id)| (name.to_owned(), SnapshotReference::new(id, tag.clone())));
        let current = snapshots.last();
        let branch = SnapshotRetention::branch(None, None, None);
        // It comes last, so that it wins over a run named `main`.
        let main =
            current.map(|it| ("main".into(), SnapshotReference::new(it.snapshot_id, branch)));
        Self {
            format_version: 2,
            table_uuid: table.id,
            location,
            last_sequence_number: table.version,
            last_updated_ms: table.changed_at.0.max(current.map_or(0, |it| it.timestamp_ms)),
            last_column_id: shape.last_column_id,
            schemas: shape.schemas().cloned().collect(),
            current_schema_id: shape.schema_at(table.version).schema_id(),
            partition_specs: vec![shape.spec.clone()],
            default_spec_id: shape.spec.spec_id(),
            // Partition fields are numbered from 1000.
            last_partition_id: shape.spec.highest_field_id().unwrap_or(999),
            sort_orders: vec![SortOrder::unsorted_order()],
            default_sort_order_id: SortOrder::unsorted_order().order_id,
            properties: BTreeMap::from([
                // Stops an engine that holds the store's keys from expiring or purging our files.
                ("gc.enabled".into(), "false".into()),
                // Before 2026, Iceberg's vectorized Spark reader failed on our delta encodings.
                ("read.parquet.vectorization.enabled".into(), "false".into()),
            ]),
            current_snapshot_id: current.map(|it| it.snapshot_id),
            snapshot_log: snapshots.iter().map(Snapshot::log_entry).collect(),
            refs: tags.chain(main).collect(),
            snapshots,
        }
    }

    /// The entries of its log whose snapshots are no longer listed.
    pub fn gaps(&self) -> Vec<LogEntry> {
        let listed = BTreeSet::from_iter(self.snapshots.iter().map(|it| it.snapshot_id));
        self.snapshot_log.iter().filter(|it| !listed.contains(&it.snapshot_id)).copied().collect()
    }

    /// Logs the first of each stretch of these `unlisted` snapshots. Travel to their time then finds
    /// none, where it would take the rows from before them.
    pub fn with_gaps(mut self, unlisted: Vec<LogEntry>) -> Self {
        let gaps = unlisted.into_iter().sorted_by_key(|it| it.timestamp_ms).map(|it| (it, true));
        let listed = self.snapshots.iter().map(|it| (it.log_entry(), false));
        self.snapshot_log = (gaps.merge_by(listed, |a, b| a.0.timestamp_ms <= b.0.timestamp_ms))
            .skip_while(|(_, is_gap)| *is_gap)
            .dedup_by(|(_, is_gap), (_, is_next)| *is_gap && *is_next)
            .map(|(entry, _)| entry)
            .collect();
        self
    }

    pub fn schema(&self) -> &Schema {
        &self.schemas[self.current_schema_id as usize]
    }

    pub fn derived_from(mut self, state: &State) -> Self {
        let mark = serde_json::to_string(&state.mark()).expect("a mark has a JSON form");
        self.properties.insert(STATE.into(), mark);
        self
    }

    /// The text to store.
    pub fn seal(&mut self) -> serde_json::Result<String> {
        self.properties.insert(CHECKSUM.into(), BLANK.into());
        let text = serde_json::to_string(self)?;
        let sum = checksum(text.as_bytes());
        self.properties.insert(CHECKSUM.into(), sum.clone());
        Ok(with_checksum(&text, BLANK, &sum))
    }

    /// None if it is damaged. Releases before 0.3.0 gave it no checksum.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?;
        let document: Self = serde_json::from_str(text).ok()?;
        let is_right = |sum: &String| checksum(with_checksum(text, sum, BLANK).as_bytes()) == *sum;
        document.properties.get(CHECKSUM).is_none_or(is_right).then_some(document)
    }

    /// If not, it may show commits that a restore of the state has undone. Their versions are
    /// given out again, so none of its snapshots can be trusted.
    pub async fn is_remembered_by(&self, state: &State) -> Result<bool, Ended> {
        match self.properties.get(STATE).and_then(|mark| serde_json::from_str(mark).ok()) {
            Some(mark) => state.descends_from(mark).await,
            None => Ok(false),
        }
    }
}
