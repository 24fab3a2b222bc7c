//! The README's known issues. Each test asserts the right outcome, and is expected to fail on that
//! assertion. So it fails the suite once its bug is fixed, or if it breaks in another way.

mod damage;
mod requests;

use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::path::Path;
use rebundle_testkit::Cluster;

fn stored(cluster: &Cluster, folder: &str) -> Vec<Path> {
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster
        .block_on(store.list(Some(&folder.into())).map_ok(|it| it.location).try_collect())
        .unwrap()
}
