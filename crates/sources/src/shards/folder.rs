//! What lies beside a source's files, on this machine or in the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::Problem;
use rebundle_s3::ErrorKind;

use crate::stores::store_problem;

pub struct Folder {
    /// As the user knows it: empty, or with a slash at its end.
    pub path: String,
    /// Their sizes by name, hidden ones too.
    pub files: BTreeMap<String, u64>,
    pub folders: Vec<String>,
    store: Arc<dyn ObjectStore>,
}

/// A file's folder and its own name.
pub fn split(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |slash| slash + 1))
}

pub fn parent(folder: &str) -> &str {
    split(folder.trim_end_matches('/')).0
}

pub fn name(folder: &str) -> &str {
    split(folder.trim_end_matches('/')).1
}

/// As `date=2024-01-15/`.
pub fn is_partition(folder: &str) -> bool {
    name(folder).contains('=')
}

/// None for a local path. The catalog names every file by its address, so it never has one.
fn key(path: &str) -> anyhow::Result<Option<Path>> {
    let Some(address) = path.strip_prefix("s3://") else { return Ok(None) };
    let key = Path::parse(address.split_once('/').unwrap_or_default().1);
    Ok(Some(key.map_err(|error| Problem::invalid(error.to_string()))?))
}

fn unreadable(path: &str, error: &std::io::Error) -> Problem {
    Problem::invalid(format!("cannot read {path}: {error}"))
}

impl Folder {
    /// One that the caller may read files of, but not list, shows nothing.
    pub async fn list(path: String, store: Arc<dyn ObjectStore>) -> anyhow::Result<Self> {
        let (mut files, mut folders) = (BTreeMap::new(), Vec::new());
        if let Some(key) = key(&path)? {
            match store.list_with_delimiter(Some(&key)).await {
                Ok(listed) => {
                    let objects = listed.objects.iter();
                    files.extend(
                        objects.flat_map(|it| Some((it.location.filename()?.into(), it.size))),
                    );
                    folders.extend(
                        listed.common_prefixes.iter().flat_map(Path::filename).map(String::from),
                    );
                }
                Err(error) if matches!(ErrorKind::of(&error), ErrorKind::Refused(_)) => {}
                Err(error) => return Err(store_problem(error).into()),
            }
        } else {
            for entry in std::fs::read_dir(format!("{path}.")).into_iter().flatten().flatten() {
                match (entry.file_name().into_string(), std::fs::metadata(entry.path())) {
                    (Ok(name), Ok(meta)) if meta.is_dir() => folders.push(name),
                    (Ok(name), Ok(meta)) => drop(files.insert(name, meta.len())),
                    _ => {}
                }
            }
        }
        Ok(Self { path, files, folders, store })
    }

    /// None if it has more bytes than `limit`.
    pub async fn read(&self, name: &str, limit: u64) -> anyhow::Result<Option<Bytes>> {
        let path = format!("{}{name}", self.path);
        if let Some(key) = key(&path)? {
            let found = self.store.get(&key).await.map_err(store_problem)?;
            if found.meta.size > limit {
                return Ok(None);
            }
            return Ok(Some(found.bytes().await.map_err(store_problem)?));
        }
        let is_small = std::fs::metadata(&path).is_ok_and(|meta| meta.len() <= limit);
        let bytes = is_small.then(|| std::fs::read(&path)).transpose();
        Ok(bytes.map_err(|error| unreadable(&path, &error))?.map(Bytes::from))
    }

    /// Whether there is a file at this path below it. `listed` is in order of path.
    pub async fn has(&self, relative: &str, listed: &[Self]) -> anyhow::Result<bool> {
        let path = format!("{}{relative}", self.path);
        let (folder, name) = split(&path);
        if let Ok(place) = listed.binary_search_by_key(&folder, |it| &it.path) {
            return Ok(listed[place].files.contains_key(name));
        }
        let Some(key) = key(&path)? else { return Ok(std::path::Path::new(&path).is_file()) };
        match self.store.head(&key).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(store_problem(error).into()),
        }
    }
}
