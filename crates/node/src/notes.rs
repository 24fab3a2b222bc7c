//! What a catalog or scheduler remembers on its own disk, in case both buckets forget it.
//!
//! A note can only halt a node or end a token. So one that is lost, old or never written takes
//! nothing away from what the buckets show, and a disk that fails stops nothing.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rebundle_model::api::nodes::Role;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::checks::json;
use crate::{Settings, write_private};

const PATIENCE: Duration = Duration::from_secs(5);

/// The default keeps none. The folder is held open, since it may be moved while the node runs.
#[derive(Clone, Default)]
pub(crate) struct Notes(Option<Arc<File>>);

impl Notes {
    pub fn open(settings: &Settings, role: Role) -> Self {
        let Some(root) = &settings.notes_dir else { return Self::default() };
        // A backup that is tried in other buckets has a history of its own.
        let (data, state) = (&settings.store.bucket, &settings.state_access().bucket);
        let path = root.join(format!("{role}_{}_{data}_{state}", settings.cluster));
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        let folder = made.and_then(|()| File::open(&path)).inspect_err(|error| {
            let path = path.display();
            tracing::warn!(%error, "cannot keep notes in {path}; set `notes_dir`");
        });
        Self(folder.ok().map(Arc::new))
    }

    pub async fn get<T: DeserializeOwned + Send + 'static>(&self, name: &str) -> Option<T> {
        self.with_file(name, |path| Ok(serde_json::from_slice(&std::fs::read(path)?)?)).await
    }

    pub async fn put(&self, name: &str, note: &impl Serialize) {
        let note = json(note);
        self.with_file(name, move |path| write_private(path, &note)).await;
    }

    async fn with_file<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (folder, name) = (self.0.clone()?, name.to_owned());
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
