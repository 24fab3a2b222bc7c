//! Lists a folder, on this machine or in the store.

use futures::stream::BoxStream;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, Result};

/// Only a `bucket` gives its keys in order, so only its listing can go on from the last when it stalls.
pub fn list<'a>(
    store: &'a dyn ObjectStore,
    bucket: Option<&str>,
    folder: &'a Path,
) -> BoxStream<'a, Result<ObjectMeta>> {
    match bucket {
        Some(_) => rebundle_s3::list(store, folder),
        None => store.list(Some(folder)),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{StreamExt, TryStreamExt};
    use itertools::Itertools;
    use object_store::local::LocalFileSystem;

    use super::*;

    #[test]
    fn each_file_on_a_disk_that_stalls_is_listed_once() {
        let (folder, count) = (tempfile::tempdir().unwrap(), 1500);
        for at in 0..count {
            let name = format!("{:04}", at * 7 % count);
            std::fs::write(folder.path().join(name), "x").unwrap();
        }
        let (store, path) = (LocalFileSystem::new(), Path::from_filesystem_path(&folder).unwrap());
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).max_blocking_threads(1);
        let found = runtime.build().unwrap().block_on(async {
            let mut listing = list(&store, None, &path);
            let first = listing.next().await.unwrap().unwrap();
            // This takes the one thread that reads the disk.
            let (wake, stalled) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || stalled.recv());
            let stall = async move {
                for _ in 0..600 {
                    tokio::time::advance(Duration::from_secs(1)).await;
                }
                drop(wake);
            };
            let (rest, ()) = tokio::join!(listing.try_collect::<Vec<_>>(), stall);
            [vec![first], rest.unwrap()].concat()
        });
        assert_eq!(found.len(), count);
        assert!(found.iter().map(|it| &it.location).all_unique());
    }
}
