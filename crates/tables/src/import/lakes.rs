//! Refuses the bare files of a Delta, Hudi or Iceberg table, whose folder also holds rows that were
//! replaced or deleted. The table's folder may lie below the location, or above it.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use itertools::{Itertools, iproduct};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rebundle_model::Problem;
use rebundle_sources::draft::Found;
use regex::bytes::Regex;

use super::listing::list;
use crate::steps::concurrently;
use crate::stores::store_problem;

/// The `--only` by which a user says that a table was only ever appended to.
const EVERY_FILE: &str = "*.parquet";

const MAX_FOLDERS_ASKED: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Format {
    Delta,
    Hudi,
    Iceberg,
}

impl Format {
    const ALL: [Self; 3] = [Self::Delta, Self::Hudi, Self::Iceberg];

    /// The folder, in a table's own, that lists its current files.
    fn log(self) -> &'static str {
        match self {
            Self::Delta => "_delta_log",
            Self::Hudi => ".hoodie",
            Self::Iceberg => "metadata",
        }
    }

    fn way_in(self) -> &'static str {
        match self {
            Self::Delta => "import the table's own folder, without `--only`",
            Self::Hudi => "export the table as plain Parquet",
            Self::Iceberg => "import the `metadata.json` that the table's catalog names",
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Delta => "a Delta",
            Self::Hudi => "a Hudi",
            Self::Iceberg => "an Iceberg",
        }
    }
}

/// All `files` are in one store.
pub async fn refuse(files: &[Found], only: Option<&str>) -> anyhow::Result<()> {
    let Some(Found { store, bucket, .. }) = files.first() else { return Ok(()) };
    let own = BTreeSet::from_iter(files.iter().filter_map(|it| it.meta.location.parent()));
    let holds_all = |root: &Path| own.iter().all(|it| it.prefix_matches(root));
    let shared = own.first().and_then(|it| upwards(it).find(holds_all));
    let is_partition =
        |it: &Path| it.filename().is_some_and(|it| it.contains('=')) && Some(it) != shared.as_ref();
    let folders = BTreeSet::from_iter(own.iter().flat_map(upwards));
    let by_root =
        folders.into_iter().into_group_map_by(|it| upwards(it).find(|it| !is_partition(it)));
    let mut suspects = BTreeSet::new();
    for (root, folders) in by_root {
        let root = root.unwrap_or_default();
        suspects.extend(may_have_a_log(&**store, bucket.as_deref(), &root, folders).await);
    }
    let is_appended_to = only == Some(EVERY_FILE);
    let judge = |(folder, format): (String, Format)| {
        let store = store.clone();
        async move { Ok(judge(&*store, &folder, format, is_appended_to).await?) }
    };
    concurrently(suspects.into_iter().collect(), || (), judge).await.map(drop)
}

/// The folder, and each above it.
fn upwards(folder: &Path) -> impl Iterator<Item = Path> + use<> {
    successors(Some(folder.clone()), Path::parent)
}

/// The `folders` are `root` and its partitions. There may be one for each bundle, and then one listing tells.
async fn may_have_a_log(
    store: &dyn ObjectStore,
    bucket: Option<&str>,
    root: &Path,
    folders: Vec<Path>,
) -> BTreeSet<(String, Format)> {
    let all = BTreeSet::from_iter(iproduct!(folders.iter().map(Path::to_string), Format::ALL));
    if folders.len() <= MAX_FOLDERS_ASKED {
        return all;
    }
    let (mut found, mut entries) = (BTreeSet::new(), list(store, bucket, root));
    while let Some(entry) = entries.next().await {
        // A hidden link may lead round in a circle, or a folder be unreadable. An outage shows again.
        let Ok(ObjectMeta { location: path, .. }) = entry else { return all };
        for (log, format) in iproduct!(upwards(&path), Format::ALL) {
            let table = log.parent().filter(|_| log.filename() == Some(format.log()));
            found.extend(table.map(|it| (it.to_string(), format)).filter(|it| all.contains(it)));
        }
    }
    found
}

async fn judge(
    store: &dyn ObjectStore,
    folder: &str,
    format: Format,
    is_appended_to: bool,
) -> Result<(), Problem> {
    let Ok(log) = Path::parse(format!("{folder}/{}", format.log())) else { return Ok(()) };
    let (mut entries, mut lineage) = (store.list(Some(&log)).boxed(), Lineage::default());
    loop {
        let entry = match entries.try_next().await.map_err(store_problem) {
            Ok(Some(entry)) if format != Format::Iceberg || is_icebergs(store, &entry).await? => {
                entry
            }
            Ok(Some(_)) => continue,
            // Keys that may read a prefix need not be able to list what lies above it.
            Err(problem) if problem.kind != rebundle_model::ProblemKind::Invalid => {
                return Err(problem);
            }
            Ok(None) | Err(_) => break,
        };
        let table =
            format!("these files belong to {} table, as {} shows", format.name(), entry.location);
        if !is_appended_to {
            let message =
                format!("{table}, whose folder also holds rows that were replaced or deleted");
            return Err(Problem::invalid(message).hint(format!(
                "{}; if it was only ever appended to, `--only '{EVERY_FILE}'` takes these files",
                format.way_in()
            )));
        }
        if has_removed(store, &entry, format, &mut lineage).await.map_err(store_problem)? {
            return Err(Problem::invalid(format!("{table}, and it has replaced or deleted rows"))
                .hint(format.way_in()));
        }
    }
    lineage.with_another_branch().map_or(Ok(()), |metadata| {
        Err(Problem::invalid(format!(
            "these files belong to an Iceberg table that may have replaced or deleted rows: nothing shows that the \
             current snapshot of {metadata} descends from all the others"
        ))
        .hint(format.way_in()))
    })
}

/// Solidity's compiler, among others, also names its files so.
async fn is_icebergs(store: &dyn ObjectStore, entry: &ObjectMeta) -> Result<bool, Problem> {
    if !entry.location.as_ref().contains(".metadata.json") {
        return Ok(false);
    }
    let usual = regex::Regex::new(r"/metadata/(v\d+\.|\d{5,}-)[^/]*$").expect("it is valid");
    if usual.is_match(entry.location.as_ref()) {
        return Ok(true);
    }
    let bytes = async { store.get(&entry.location).await?.bytes().await };
    match bytes.await.map_err(store_problem) {
        // One that is no JSON may be compressed.
        Ok(bytes) => Ok(serde_json::from_slice::<serde_json::Value>(&bytes)
            .ok()
            .is_none_or(|it| it.get("format-version").is_some())),
        Err(problem) if problem.kind == rebundle_model::ProblemKind::Unavailable => Err(problem),
        Err(_) => Ok(true),
    }
}

/// Whether this entry of a table's log shows that it was not only appended to. Adds Iceberg's to the `lineage`.
async fn has_removed(
    store: &dyn ObjectStore,
    entry: &ObjectMeta,
    format: Format,
    lineage: &mut Lineage,
) -> object_store::Result<bool> {
    let name = entry.location.as_ref();
    let content = async || store.get(&entry.location).await?.bytes().await;
    let says = |sign: &str, text: &[u8]| Regex::new(sign).expect("it is valid").is_match(text);
    // What cannot be read may say so.
    Ok(match format {
        Format::Hudi => name.contains(".replacecommit") || name.contains(".compaction"),
        Format::Delta if name.ends_with(".parquet") => {
            has_tombstones(content().await?).unwrap_or(true)
        }
        _ if !name.ends_with(".json") => false,
        Format::Delta => says(r#""remove"\s*:\s*\{"#, &content().await?),
        Format::Iceberg => {
            let text = content().await?;
            says(r#""(deleted-data-files|total-delete-files)"\s*:\s*"[1-9]"#, &text)
                || lineage.add(&entry.location, &text).is_err()
        }
    })
}

/// A Delta checkpoint keeps them after the commits that removed the files have been cleaned up.
fn has_tombstones(checkpoint: Bytes) -> anyhow::Result<bool> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(checkpoint)?;
    let paths = ProjectionMask::columns(reader.parquet_schema(), ["remove.path"]);
    for batch in reader.with_projection(paths).build()? {
        if batch?.columns().iter().any(|it| it.null_count() < it.len()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What an Iceberg table's snapshots descend from. Only an earlier metadata file knows that of one that has expired.
#[derive(Default)]
struct Lineage {
    parents: BTreeMap<i64, i64>,
    unexplained: Vec<Unexplained>,
}

/// A metadata file with snapshots that it does not itself show its current one to descend from.
struct Unexplained {
    metadata: Path,
    current: Option<i64>,
    others: BTreeSet<i64>,
}

impl Lineage {
    fn add(&mut self, location: &Path, metadata: &[u8]) -> anyhow::Result<()> {
        let metadata: serde_json::Value = serde_json::from_slice(metadata)?;
        let mut others = BTreeSet::new();
        for snapshot in metadata["snapshots"].as_array().into_iter().flatten() {
            let id = snapshot["snapshot-id"].as_i64().context("a snapshot has no ID")?;
            self.parents.extend(snapshot["parent-snapshot-id"].as_i64().map(|it| (id, it)));
            others.insert(id);
        }
        let current = metadata["current-snapshot-id"].as_i64();
        let others = &others - &self.ancestors(current);
        if !others.is_empty() {
            self.unexplained.push(Unexplained { metadata: location.clone(), current, others });
        }
        Ok(())
    }

    /// With the `snapshot` itself.
    fn ancestors(&self, snapshot: Option<i64>) -> BTreeSet<i64> {
        let all = successors(snapshot, |it| self.parents.get(it).copied());
        all.take(self.parents.len() + 1).collect()
    }

    /// A metadata file with a snapshot that its current one may not descend from, as after a rollback.
    fn with_another_branch(&self) -> Option<&Path> {
        let is_open = |it: &&Unexplained| !it.others.is_subset(&self.ancestors(it.current));
        self.unexplained.iter().find(is_open).map(|it| &it.metadata)
    }
}
