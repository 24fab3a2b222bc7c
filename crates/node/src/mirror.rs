//! A set of names from a role's state, kept where a restore of that state does not reach: as empty
//! objects in the data bucket, and in the node's notes. Workers can write there, so a name must give
//! no rights.

use std::collections::BTreeSet;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use rebundle_state::notes::names_in;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::checks::Bucket;
use crate::{Halt, Node};

const PATIENCE: Duration = Duration::from_secs(5);

pub struct Mirror {
    node: Node,
    folder: Path,
    note: &'static str,
    /// The names that the data bucket has.
    stored: Mutex<BTreeSet<String>>,
}

impl Mirror {
    pub fn of_sign_outs(node: &Node) -> Self {
        let (folder, note) = ("anchor/signed-out".into(), "signed-out.json");
        Self { node: node.clone(), folder, note, stored: Mutex::default() }
    }

    /// Shows the active node what only this one's notes may have. A knock must follow.
    pub(crate) async fn share_notes(&self) -> Result<(), Halt> {
        for name in self.node.notes().get::<String>(self.note).await {
            self.bucket().patiently(|| self.create(&name)).await?;
        }
        Ok(())
    }

    /// The names that either place has.
    pub async fn read(&self) -> Result<BTreeSet<String>, Halt> {
        let mut all = self.bucket().patiently(|| names_in(self.node.store(), &self.folder)).await?;
        self.stored.lock().await.clone_from(&all);
        all.extend(self.node.notes().get(self.note).await);
        Ok(all)
    }

    /// Makes both places have just the `names`. What the data bucket does not take now is left to
    /// the next call.
    pub async fn keep(&self, names: impl FnOnce() -> BTreeSet<String>) {
        let mut stored = self.stored.lock().await;
        let names = names();
        self.node.notes().put(self.note, &names).await;
        let store = async {
            for new in &names - &*stored {
                self.create(&new).await?;
                stored.insert(new);
            }
            for old in &*stored - &names {
                self.node.store().delete(&self.path(&old)).await?;
                stored.remove(&old);
            }
            object_store::Result::Ok(())
        };
        if !matches!(timeout(PATIENCE, store).await, Ok(object_store::Result::<()>::Ok(()))) {
            tracing::warn!("`{}/` in the data bucket is not up to date yet", self.folder);
        }
    }

    async fn create(&self, name: &str) -> object_store::Result<()> {
        rebundle_s3::create(self.node.store(), &self.path(name), "".into()).await.map(drop)
    }

    fn path(&self, name: &str) -> Path {
        self.folder.clone().join(name)
    }

    fn bucket(&self) -> Bucket<'_> {
        Bucket::new(self.node.store(), &self.node.settings().store)
    }
}
