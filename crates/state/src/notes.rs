//! What a catalog or scheduler remembers on its own disk, in case both buckets forget it.
//!
//! A note can only halt a node, or end a token or a session. So one that is lost, old or never
//! written takes nothing away from what the buckets show, and a disk that fails stops nothing.
//! They hold at any address: a move, a restore and a trial of a backup all look the same.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStore;
use rebundle_model::api::nodes::Role;
use rebundle_settings::Settings;
use rebundle_settings::host::write_private;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::checks::json;

const PATIENCE: Duration = Duration::from_secs(5);

/// The default keeps none. Folders are held open, since they may be moved while the node runs.
#[derive(Clone, Default)]
pub struct Notes {
    own: Option<Arc<File>>,
    /// It is only read.
    format_3: Option<Arc<File>>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Stored<T> {
    List(Vec<T>),
    /// As format 3 kept its term.
    One(T),
}

impl Notes {
    pub fn open(settings: &Settings, role: Role) -> Self {
        let Some(root) = &settings.notes_dir else { return Self::default() };
        let name = format!("{role}_{}", settings.cluster);
        let path = root.join(&name);
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        let own = made.and_then(|()| File::open(&path)).inspect_err(|error| {
            tracing::warn!(%error, "cannot keep notes in {}; set `notes_dir`", root.display());
        });
        // Format 3 had a folder for each pair of buckets' names.
        let (data, state) = (&settings.store.bucket, &settings.state_access().bucket);
        let namesake = File::open(root.join(format!("{name}_{data}_{state}"))).ok();
        let format_3 = namesake.or_else(|| File::open(last_used(root, &format!("{name}_"))?).ok());
        Self { own: own.ok().map(Arc::new), format_3: format_3.map(Arc::new) }
    }

    pub async fn get<T: DeserializeOwned + Send + 'static>(&self, name: &str) -> Vec<T> {
        let read = |path: &Path| Ok(serde_json::from_slice(&fs::read(path)?)?);
        let mut notes = Vec::new();
        for folder in [&self.own, &self.format_3] {
            match with_file(folder.clone(), name, read).await {
                Some(Stored::List(list)) => notes.extend(list),
                Some(Stored::One(note)) => notes.push(note),
                None => {}
            }
        }
        notes
    }

    pub async fn put(&self, name: &str, notes: impl IntoIterator<Item: Serialize>) {
        let notes = json(&Vec::from_iter(notes));
        with_file(self.own.clone(), name, move |path| write_private(path, &notes)).await;
    }
}

async fn with_file<T: Send + 'static>(
    folder: Option<Arc<File>>,
    name: &str,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Option<T> {
    let (folder, name) = (folder?, name.to_owned());
    let work = tokio::task::spawn_blocking(move || {
        let path = PathBuf::from(format!("/proc/self/fd/{}/{name}", folder.as_raw_fd()));
        work(&path).inspect_err(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot use the note `{name}` in `notes_dir`");
            }
        })
    });
    timeout(PATIENCE, work).await.ok()?.ok()?.ok()
}

/// Of the folders in `parent` whose names have the `prefix`.
fn last_used(parent: &Path, prefix: &str) -> Option<PathBuf> {
    let entries = fs::read_dir(parent).ok()?.flatten();
    let named = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
    let dated = named.filter_map(|it| Some((it.metadata().ok()?.modified().ok()?, it.path())));
    dated.max().map(|(_, path)| path)
}

/// The names of a folder's objects.
pub async fn names_in(
    store: &dyn ObjectStore,
    folder: &object_store::path::Path,
) -> object_store::Result<BTreeSet<String>> {
    let objects = store.list(Some(folder));
    objects
        .try_filter_map(async |it| Ok(it.location.filename().map(str::to_owned)))
        .try_collect()
        .await
}
