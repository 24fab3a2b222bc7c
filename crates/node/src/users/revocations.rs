//! Every token that was ever revoked, as an empty object in the data bucket.
//!
//! A backup of the state does not hold these, so restoring one revives no token. They can only take
//! rights away, which is why they may lie where workers can write.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, Result};

const FOLDER: &str = "revoked";

pub(super) struct Revocations(pub Arc<dyn ObjectStore>);

impl Revocations {
    pub async fn add(&self, token_id: &str) -> Result<()> {
        self.0.put(&Path::from_iter([FOLDER, token_id]), "".into()).await.map(drop)
    }

    pub async fn token_ids(&self) -> Result<BTreeSet<String>> {
        let objects = self.0.list(Some(&FOLDER.into()));
        objects.map_ok(|it| it.location.filename().unwrap_or_default().into()).try_collect().await
    }
}
