//! The files of `_delta_log` that make up the newest version: a checkpoint, and each commit since.

use std::collections::BTreeMap;

use arrow::json::LineDelimitedWriter;
use bytes::Bytes;
use futures::TryStreamExt;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rebundle_model::Problem;

use super::{Action, Object, unreadable};
use crate::import::listing::list;
use crate::steps::concurrently;
use crate::stores::store_problem;

/// A checkpoint's removes only record what `VACUUM` may delete.
const CHECKPOINT_COLUMNS: [&str; 7] = [
    "protocol",
    "metaData",
    "sidecar.path",
    "add.path",
    "add.size",
    "add.partitionValues",
    "add.deletionVector",
];

pub struct Log {
    folder: Object,
    commits: BTreeMap<u64, Object>,
    /// By version and number of parts.
    checkpoints: BTreeMap<(u64, usize), Vec<Object>>,
}

impl Log {
    /// None if `root` is no Delta table's folder.
    pub async fn list(root: &Object) -> Result<Option<Self>, Problem> {
        let folder = root.below("_delta_log")?;
        if folder.bucket.is_none() && !std::path::Path::new(&folder.to_string()).is_dir() {
            return Ok(None);
        }
        let listed = list(&*folder.store, folder.bucket.as_deref(), &folder.path);
        let listed = match listed.try_collect::<Vec<_>>().await.map_err(store_problem) {
            Ok(listed) => listed,
            Err(outage) if outage.kind == rebundle_model::ProblemKind::Unavailable => {
                return Err(outage);
            }
            // The search for plain files meets the same refusal, and explains it.
            Err(_) => return Ok(None),
        };
        let (commits, checkpoints) = Default::default();
        let mut log = Self { folder, commits, checkpoints };
        for path in listed.into_iter().map(|it| it.location) {
            let name = &path.as_ref()[log.folder.path.as_ref().len()..].trim_start_matches('/');
            let parts: Vec<_> = name.split('.').collect();
            let Some(version) = parts[0].parse().ok().filter(|_| parts[0].len() == 20) else {
                continue;
            };
            let object = Object { path: path.clone(), ..root.clone() };
            match parts[1..] {
                ["json"] => drop(log.commits.insert(version, object)),
                ["checkpoint", "parquet"] | ["checkpoint", _, "json" | "parquet"] => {
                    drop(log.checkpoints.insert((version, 1), vec![object]))
                }
                ["checkpoint", _, count, "parquet"] if let Ok(count) = count.parse() => {
                    log.checkpoints.entry((version, count)).or_default().push(object);
                }
                _ => {}
            }
        }
        Ok(Some(log).filter(|it| !it.commits.is_empty() || !it.checkpoints.is_empty()))
    }

    /// The actions of each file, oldest first.
    pub(super) async fn replay(mut self) -> anyhow::Result<Vec<Vec<Action>>> {
        let versions = self.commits.keys().chain(self.checkpoints.keys().map(|(it, _)| it));
        let newest = *versions.max().expect("a log has a file");
        // A writer may have died between a checkpoint's parts.
        let whole = self.checkpoints.into_iter().rfind(|((_, count), parts)| parts.len() == *count);
        let (first, parts) = whole
            .map_or((0, Vec::new()), |((version, _), parts)| (version.saturating_add(1), parts));
        let mut actions = concurrently(parts, || (), read).await?;
        let sidecars =
            actions.iter().flatten().filter_map(|it| it.sidecar.as_ref()?.path.rsplit('/').next());
        let sidecars = sidecars.map(|name| self.folder.below(&format!("_sidecars/{name}")));
        let mut files = sidecars.collect::<Result<Vec<_>, _>>()?;
        for version in first..=newest {
            let lacking =
                || unreadable(&self.folder, format!("it lacks the commit of version {version}"));
            files.push(self.commits.remove(&version).ok_or_else(lacking)?);
        }
        actions.extend(concurrently(files, || (), read).await?);
        Ok(actions)
    }
}

async fn read(file: Object) -> anyhow::Result<Vec<Action>> {
    file.parse(if file.path.extension() == Some("json") { commit } else { checkpoint }).await
}

fn commit(bytes: Bytes) -> anyhow::Result<Vec<Action>> {
    Ok(serde_json::Deserializer::from_slice(&bytes).into_iter().collect::<Result<_, _>>()?)
}

/// Its rows have the shape of a commit's lines.
fn checkpoint(bytes: Bytes) -> anyhow::Result<Vec<Action>> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(bytes)?;
    let wanted = ProjectionMask::columns(reader.parquet_schema(), CHECKPOINT_COLUMNS);
    let mut actions = Vec::new();
    for batch in reader.with_projection(wanted).build()? {
        let mut lines = LineDelimitedWriter::new(Vec::new());
        lines.write(&batch?)?;
        actions.extend(commit(lines.into_inner().into())?);
    }
    Ok(actions)
}
