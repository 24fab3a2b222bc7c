//! What a catalog or scheduler remembers on its own disk, in case both buckets forget it.
//!
//! A note can only halt a node, or end a token or a session. So one that is lost, old or never
//! written takes nothing away from what the buckets show, and a disk that fails stops nothing.
//! Each file is a list, and two files of one name can be joined without knowing what they say.

mod places;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStore;
use rebundle_model::api::nodes::Role;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::SetOnce;
use tokio::time::timeout;

use self::places::Places;
use crate::checks::{Bucket, json};
use crate::{Halt, Settings, write_private};

const PATIENCE: Duration = Duration::from_secs(5);

/// The folder is held open, since it may be moved while the node runs.
#[derive(Clone)]
pub(crate) struct Notes(Arc<SetOnce<Option<Arc<File>>>>);

impl Default for Notes {
    /// These keep nothing.
    fn default() -> Self {
        Self(Arc::new(SetOnce::new_with(Some(None))))
    }
}

impl Notes {
    /// Whoever uses these waits for [`Self::open`].
    pub fn unopened() -> Self {
        Self(Arc::default())
    }

    /// Call it once `data` is known to be the cluster's data bucket.
    pub async fn open(
        &self,
        settings: &Settings,
        role: Role,
        data: &dyn ObjectStore,
    ) -> Result<(), Halt> {
        let set = |folder| {
            assert!(self.0.set(folder).is_ok(), "notes are opened once");
            Ok(())
        };
        let Some(root) = &settings.notes_dir else { return set(None) };
        let do_without = |error: io::Error| {
            tracing::warn!(%error, "cannot keep notes in {}; set `notes_dir`", root.display());
            set(None)
        };
        let places = match Places::open(root, settings, role) {
            Ok(places) => places,
            Err(error) => return do_without(error),
        };
        let (bucket, signs) = (Bucket::new(data, &settings.store), places.signs());
        let signed = bucket.patiently(|| names_in(data, &signs)).await?;
        let (place, folder) = match places.enter(&signed) {
            Ok(entered) => entered,
            Err(error) => return do_without(error),
        };
        if !signed.contains(&place) {
            let sign = signs.join(place);
            let _either = bucket.patiently(|| rebundle_s3::create(data, &sign, "".into())).await?;
        }
        set(Some(Arc::new(folder)))
    }

    pub async fn get<T: DeserializeOwned + Send + 'static>(&self, name: &str) -> Vec<T> {
        let read = |path: &Path| Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        self.with_file(name, read).await.unwrap_or_default()
    }

    pub async fn put(&self, name: &str, notes: impl IntoIterator<Item: Serialize>) {
        let notes = json(&Vec::from_iter(notes));
        self.with_file(name, move |path| write_private(path, &notes)).await;
    }

    async fn with_file<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (folder, name) = (self.0.wait().await.clone()?, name.to_owned());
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
}

/// The names of a folder's objects.
pub(crate) async fn names_in(
    store: &dyn ObjectStore,
    folder: &object_store::path::Path,
) -> object_store::Result<BTreeSet<String>> {
    let objects = store.list(Some(folder));
    objects
        .try_filter_map(async |it| Ok(it.location.filename().map(str::to_owned)))
        .try_collect()
        .await
}
