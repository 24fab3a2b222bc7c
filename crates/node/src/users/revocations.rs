//! Every token that was ever revoked, as an empty object in the data bucket.
//!
//! A backup of the state does not hold these, so restoring one revives no token. They can only take
//! rights away, which is why they may lie where workers can write.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, Result};
use tokio::time::timeout;
use uuid::Uuid;

const FOLDER: &str = "revoked";
const PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Revocations(pub Arc<dyn ObjectStore>);

impl Revocations {
    /// Returns those that the store has acknowledged, before it failed or took too long.
    pub async fn add(&self, token_ids: &BTreeSet<String>) -> BTreeSet<String> {
        let mut added = BTreeSet::new();
        for id in token_ids {
            let tries = (0..)
                .map(|_: u32| Path::from(format!("{FOLDER}/{id}.{}", Uuid::new_v4().simple())));
            let add = rebundle_s3::create_anew(&*self.0, tries, "".into());
            if !matches!(timeout(PATIENCE, add).await, Ok(Ok(_))) {
                tracing::warn!(
                    "the data bucket cannot record a revocation yet. Until a node has done so, \
                     restoring the state would undo it"
                );
                break;
            }
            added.insert(id.clone());
        }
        added
    }

    pub async fn token_ids(&self) -> Result<BTreeSet<String>> {
        let objects = self.0.list(Some(&FOLDER.into()));
        let id = |name: &str| name.split('.').next().unwrap_or_default().to_owned();
        objects.map_ok(|it| id(it.location.filename().unwrap_or_default())).try_collect().await
    }
}
