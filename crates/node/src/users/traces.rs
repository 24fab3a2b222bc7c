//! What changes to the tokens leave outside the state: empty objects in the data bucket, and their
//! names in each node's notes. Either place fills the other in.
//!
//! A backup of the state does not hold these, so restoring one revives no token, and a loss shows.
//! They give no rights, which is why they may lie where workers can write.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use object_store::path::Path;
use object_store::{ObjectStore, Result};
use rebundle_state::notes::{Notes, names_in};
use tokio::sync::Mutex;
use tokio::time::timeout;
use uuid::Uuid;

/// Has the ID of every token that was ever revoked.
pub(super) const REVOKED: &str = "revoked";
/// Has `<serial>-<hash of the tokens>` for each change.
pub(super) const CHANGES: &str = "anchor/tokens";
/// Has the tokens that formats 1 and 2 handed on.
pub(super) const CENSUS: &str = "anchor/census";
const NOTE: &str = "tokens.json";
pub(super) const PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Traces {
    data: Arc<dyn ObjectStore>,
    notes: Notes,
    /// As `<folder>/<name>`. None until the notes have been read.
    noted: Mutex<Option<BTreeSet<String>>>,
}

pub(super) fn trace(folder: &str, name: &str) -> String {
    format!("{folder}/{name}")
}

impl Traces {
    pub fn new(data: Arc<dyn ObjectStore>, notes: Notes) -> Self {
        Self { data, notes, noted: Mutex::default() }
    }

    /// False if the data bucket failed or took too long. The notes have them all the same.
    pub async fn add(&self, traces: BTreeSet<String>) -> bool {
        self.note(&traces).await;
        for trace in traces {
            let tries =
                (0..).map(|_: u32| Path::from(format!("{trace}.{}", Uuid::new_v4().simple())));
            let add = rebundle_s3::create_anew(&*self.data, tries, "".into());
            if !matches!(timeout(PATIENCE, add).await, Ok(Ok(_))) {
                tracing::warn!("the data bucket cannot record a change to the tokens yet");
                return false;
            }
        }
        true
    }

    /// The names in one folder, from both places.
    pub async fn names(&self, folder: &str) -> Result<BTreeSet<String>> {
        let (all, prefix) = (self.note(&self.stored(folder).await?).await, trace(folder, ""));
        Ok(all.iter().filter_map(|it| it.strip_prefix(&prefix)).map(str::to_owned).collect())
    }

    /// Whether both places now have these, and all that either had.
    pub async fn exchange(&self, traces: BTreeSet<String>) -> bool {
        self.note(&traces).await;
        let folders = try_join_all([REVOKED, CHANGES, CENSUS].map(|folder| self.stored(folder)));
        let Ok(folders) = folders.await else { return false };
        let stored = folders.into_iter().flatten().collect();
        self.add(&self.note(&stored).await - &stored).await
    }

    /// Returns all that are noted.
    async fn note(&self, traces: &BTreeSet<String>) -> BTreeSet<String> {
        let mut noted = self.noted.lock().await;
        if let Some(noted) = noted.as_ref().filter(|noted| noted.is_superset(traces)) {
            return noted.clone();
        }
        // Another node may share the notes.
        let on_disk = BTreeSet::from_iter(self.notes.get::<String>(NOTE).await);
        let all: BTreeSet<_> =
            noted.iter().flatten().chain(&on_disk).chain(traces).cloned().collect();
        if all != on_disk {
            self.notes.put(NOTE, &all).await;
        }
        noted.insert(all).clone()
    }

    async fn stored(&self, folder: &str) -> Result<BTreeSet<String>> {
        let of = |file: &str| trace(folder, file.split('.').next().unwrap_or_default());
        Ok(names_in(&*self.data, &folder.into()).await?.iter().map(|file| of(file)).collect())
    }
}
