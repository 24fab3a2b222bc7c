//! Every token that was ever revoked, as an empty object in the data bucket.
//!
//! A backup of the state does not hold these, so restoring one revives no token. They can only take
//! rights away, which is why they may lie where workers can write.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, Result};
use uuid::Uuid;

const FOLDER: &str = "revoked";

pub(super) struct Revocations(pub Arc<dyn ObjectStore>);

impl Revocations {
    pub async fn add(&self, token_id: &str) -> Result<()> {
        let tries = (0..)
            .map(|_: u32| Path::from(format!("{FOLDER}/{token_id}.{}", Uuid::new_v4().simple())));
        rebundle_s3::create_anew(&*self.0, tries, "".into()).await.map(drop)
    }

    pub async fn token_ids(&self) -> Result<BTreeSet<String>> {
        let objects = self.0.list(Some(&FOLDER.into()));
        let id = |name: &str| name.split('.').next().unwrap_or_default().to_owned();
        objects.map_ok(|it| id(it.location.filename().unwrap_or_default())).try_collect().await
    }
}
