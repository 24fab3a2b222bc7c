//! The lists of an export's files that its writer leaves beside them.

use itertools::Itertools;
use parquet::file::metadata::ParquetMetaDataReader;
use serde::Deserialize;

use super::folder::{self, Folder};

/// A larger one is not read.
const MAX_BYTES: u64 = 64 << 20;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Json {
    /// Redshift's `manifest`.
    entries: Vec<Entry>,
    /// `_SUCCESS`, as Hadoop's S3 committers write it.
    filenames: Vec<String>,
    /// Databricks's `_committed_ID`.
    added: Vec<String>,
    removed: Vec<String>,
}

#[derive(Deserialize)]
struct Entry {
    url: String,
}

fn is_manifest(name: &str) -> bool {
    ["_metadata", "_SUCCESS"].contains(&name)
        || name.starts_with("_committed_")
        || ["manifest", "manifest.json", "manifest.csv"].iter().any(|end| name.ends_with(end))
}

/// Each manifest in `folder`, and the files that it lists, by their paths from there.
pub async fn read(folder: &Folder) -> anyhow::Result<Vec<(&String, Vec<String>)>> {
    let (mut manifests, mut removed) = (Vec::new(), std::collections::HashSet::new());
    for name in folder.files.keys().filter(|name| is_manifest(name)).collect_vec() {
        let Some(bytes) = folder.read(name, MAX_BYTES).await? else { continue };
        let paths = if name == "_metadata" {
            let footer = ParquetMetaDataReader::new().parse_and_finish(&bytes);
            let groups = footer.iter().flat_map(|footer| footer.row_groups());
            let groups = groups.filter(|group| group.num_rows() > 0);
            groups.filter_map(|it| it.columns().first()?.file_path()).map_into().collect_vec()
        } else if let Ok(json) = serde_json::from_slice::<Json>(&bytes) {
            removed.extend(json.removed);
            let urls = json.entries.into_iter().map(|entry| entry.url);
            urls.chain(json.filenames).chain(json.added).collect()
        } else {
            // Athena's has an address on each line.
            let text = String::from_utf8_lossy(&bytes);
            text.lines().filter(|line| line.starts_with("s3://")).map_into().collect()
        };
        manifests.push((name, paths));
    }
    for (_, paths) in &mut manifests {
        let live = paths.iter().filter(|path| !removed.contains(*path)).dedup();
        *paths = live.map(|path| relative(path).to_owned()).collect();
    }
    Ok(manifests)
}

/// A manifest in `folder`, and a file that it lists and that is not there.
pub async fn find_missing(
    folder: &Folder,
    listed: &[Folder],
) -> anyhow::Result<Option<(String, String)>> {
    for (manifest, paths) in read(folder).await? {
        let (mut has_any, mut missing) = (false, None);
        for path in &paths {
            if folder.has(path, listed).await? {
                has_any = true;
            } else {
                missing.get_or_insert(path);
            }
            // One that lists none of these files is another export's, or they were all rewritten.
            if let Some(missing) = missing.filter(|_| has_any) {
                return Ok(Some((manifest.clone(), missing.into())));
            }
        }
    }
    Ok(None)
}

/// A file's partitions and name, which stay as they are when an export is copied elsewhere.
fn relative(path: &str) -> &str {
    let mut root = folder::split(path).0;
    while folder::is_partition(root) {
        root = folder::parent(root);
    }
    &path[root.len()..]
}
