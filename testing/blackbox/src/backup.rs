//! Backs the state up and restores it, as the manual says to.

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, Result};
use rebundle_model::api::nodes::Role;
use rebundle_node::Settings;
use rebundle_testkit::Deployment;

/// The bytes of each object of the state, without its user metadata.
pub struct Backup(Vec<(Path, Bytes)>);

impl Backup {
    pub fn take(cluster: &Deployment) -> Self {
        while_stopped(cluster, async |store, keys| {
            let mut objects = Vec::new();
            for key in keys {
                let bytes = store.get(&key).await?.bytes().await?;
                objects.push((key, bytes));
            }
            Ok(Self(objects))
        })
    }

    pub fn restore(self, cluster: &Deployment) {
        while_stopped(cluster, async |store, keys| {
            cluster.accept_older_state();
            for key in keys {
                store.delete(&key).await?;
            }
            for (key, bytes) in self.0 {
                store.put(&key, bytes.into()).await?;
            }
            Ok(())
        });
    }
}

/// `work` gets the state's bucket and keys.
fn while_stopped<T>(
    cluster: &Deployment,
    work: impl AsyncFnOnce(&dyn ObjectStore, Vec<Path>) -> Result<T>,
) -> T {
    let settings = Settings::read(&cluster.node("catalog-1").config).unwrap();
    let store = rebundle_s3::connect(settings.state_access()).unwrap();
    let nodes = || cluster.nodes.iter().filter(|node| node.role != Role::Store);
    nodes().for_each(|node| node.kill());
    let outcome = cluster.block_on(async {
        let keys = store.list(Some(&"state".into())).map_ok(|object| object.location);
        work(&store, keys.try_collect().await?).await
    });
    nodes().for_each(|node| node.start());
    cluster.until_whole();
    outcome.expect("the store is up")
}
