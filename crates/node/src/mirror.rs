//! A set of names from a role's state, kept where a restore of that state does not reach: as empty
//! objects in the data bucket, and in the node's notes. Workers can write there, so a name must give
//! no rights.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::checks::Bucket;
use crate::notes::{Notes, names_in};
use crate::{Halt, Node};

const PATIENCE: Duration = Duration::from_secs(5);

pub struct Mirror {
    data: Arc<dyn ObjectStore>,
    folder: Path,
    notes: Notes,
    note: String,
    /// The names that the data bucket has.
    stored: Mutex<BTreeSet<String>>,
}

impl Mirror {
    /// Also returns the names that either place has.
    pub async fn load(node: &Node, set: &str) -> Result<(Self, BTreeSet<String>), Halt> {
        let (data, notes) = (Arc::new(node.store().clone()), node.notes().clone());
        let (folder, note) = (format!("anchor/{set}").into(), format!("{set}.json"));
        let bucket = Bucket::new(&*data, &node.settings().store);
        let stored = bucket.patiently(|| names_in(&*data, &folder)).await?;
        let all = stored.iter().cloned().chain(notes.get(&note).await).collect();
        Ok((Self { data, folder, notes, note, stored: stored.into() }, all))
    }

    /// Makes both places have just the `names`. What the data bucket does not take now is left to
    /// the next call.
    pub async fn keep(&self, names: impl FnOnce() -> BTreeSet<String>) {
        let mut stored = self.stored.lock().await;
        let names = names();
        self.notes.put(&self.note, &names).await;
        let path = |name: &str| self.folder.clone().join(name);
        let store = async {
            for new in &names - &*stored {
                let _either = rebundle_s3::create(&*self.data, &path(&new), "".into()).await?;
                stored.insert(new);
            }
            for old in &*stored - &names {
                self.data.delete(&path(&old)).await?;
                stored.remove(&old);
            }
            object_store::Result::Ok(())
        };
        if !matches!(timeout(PATIENCE, store).await, Ok(object_store::Result::<()>::Ok(()))) {
            tracing::warn!("`{}/` in the data bucket is not up to date yet", self.folder);
        }
    }
}
