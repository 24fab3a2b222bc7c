//! An object of a cache in the store. It is overwritten in place, and counts only with the seal that its
//! reader expects. So whatever goes wrong with it costs only the work of making it again.

use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use serde::Serialize;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_128;

use crate::sql::fingerprint;

/// For the store. A cache is not worth a longer wait.
pub const PATIENCE: Duration = Duration::from_secs(20);

pub struct Sealed {
    store: Arc<dyn ObjectStore>,
    path: Path,
    terms: u128,
}

impl Sealed {
    /// The `terms` are all that its content rests on.
    pub fn new(store: &Arc<dyn ObjectStore>, path: String, terms: &impl Serialize) -> Self {
        let terms = fingerprint(&(env!("CARGO_PKG_VERSION"), terms));
        Self { store: Arc::clone(store), path: path.into(), terms }
    }

    pub async fn get(&self) -> Option<Vec<u8>> {
        let get = async { self.store.get(&self.path).await?.bytes().await };
        let mut content = Vec::from(timeout(PATIENCE, get).await.ok()?.ok()?);
        let seal = content.split_off(content.len().checked_sub(size_of::<u128>())?);
        (seal == self.seal(&content)).then_some(content)
    }

    pub async fn put(&self, mut content: Vec<u8>) {
        content.extend(self.seal(&content));
        _ = timeout(PATIENCE, self.store.put(&self.path, PutPayload::from(content))).await;
    }

    fn seal(&self, content: &[u8]) -> [u8; 16] {
        fingerprint(&(self.terms, xxh3_128(content))).to_le_bytes()
    }
}
