//! Refuses the bare files of a Delta, Hudi or Iceberg table, whose folder also holds rows that were
//! replaced or deleted. The table's folder may lie below the location, or above it.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use rebundle_model::Problem;
use rebundle_sources::draft::Found;

use crate::steps::concurrently;
use crate::stores::store_problem;

/// The `--only` by which a user says that a table was only ever appended to.
const EVERY_FILE: &str = "*.parquet";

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
    let Some(Found { store, .. }) = files.first() else { return Ok(()) };
    let mut suspects = BTreeSet::new();
    for file in files {
        let mut parts: Vec<_> = file.meta.location.as_ref().split('/').collect();
        // A partition is no table's own folder.
        parts.pop();
        while let Some(last) = parts.last().copied() {
            if !last.contains('=') {
                suspects.extend(Format::ALL.map(|it| (parts.join("/"), it)));
            }
            parts.pop();
        }
        suspects.extend(Format::ALL.map(|it| (String::new(), it)));
    }
    let is_appended_to = only == Some(EVERY_FILE);
    let judge = |(folder, format): (String, Format)| {
        let store = store.clone();
        async move { Ok(judge(&*store, &folder, format, is_appended_to).await?) }
    };
    concurrently(suspects.into_iter().collect(), || (), judge).await.map(drop)
}

async fn judge(
    store: &dyn ObjectStore,
    folder: &str,
    format: Format,
    is_appended_to: bool,
) -> Result<(), Problem> {
    let Ok(log) = Path::parse(format!("{folder}/{}", format.log())) else { return Ok(()) };
    let mut entries = store.list(Some(&log)).boxed();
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
            Ok(None) | Err(_) => return Ok(()),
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
        if has_removed(store, &entry, format).await.map_err(store_problem)? {
            return Err(Problem::invalid(format!("{table}, and it has replaced or deleted rows"))
                .hint(format.way_in()));
        }
    }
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

/// Whether this entry of a table's log shows that it was not only appended to.
async fn has_removed(
    store: &dyn ObjectStore,
    entry: &ObjectMeta,
    format: Format,
) -> object_store::Result<bool> {
    let name = entry.location.as_ref();
    let sign = match format {
        Format::Hudi => return Ok(name.contains(".replacecommit") || name.contains(".compaction")),
        _ if !name.ends_with(".json") => return Ok(false),
        Format::Delta => r#""remove"\s*:\s*\{"#,
        Format::Iceberg => r#""(deleted-data-files|total-delete-files)"\s*:\s*"[1-9]"#,
    };
    let sign = regex::bytes::Regex::new(sign).expect("it is valid");
    Ok(sign.is_match(&store.get(&entry.location).await?.bytes().await?))
}
