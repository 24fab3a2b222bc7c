//! What the stand-in promises beyond the contract.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::signer::Signer;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use rebundle_store::{Config, Server};
use reqwest::Method;

async fn start(dir: &tempfile::TempDir) -> (Server, object_store::aws::AmazonS3) {
    let server = Server::start(Config::generate(dir.path())).await.unwrap();
    let store = rebundle_s3::connect(&server.access()).unwrap();
    (server, store)
}

#[tokio::test]
async fn a_restart_keeps_the_last_version_and_the_deletions() {
    let dir = tempfile::tempdir().unwrap();
    let (kept, gone) = (Path::from("kept"), Path::from("gone"));
    let (server, store) = start(&dir).await;
    for (path, text) in [(&kept, "old"), (&gone, "x"), (&kept, "new")] {
        store.put(path, text.into()).await.unwrap();
    }
    store.delete(&gone).await.unwrap();
    let before: Vec<_> = store.list(None).try_collect().await.unwrap();
    drop(server);

    let (_server, store) = start(&dir).await;
    assert_eq!(store.list(None).try_collect::<Vec<_>>().await.unwrap(), before);
    assert_eq!(before.len(), 1);
    assert_eq!(store.get(&kept).await.unwrap().bytes().await.unwrap(), "new");
}

#[tokio::test]
async fn the_tail_of_an_empty_object_is_empty() {
    let dir = tempfile::tempdir().unwrap();
    let (_server, store) = start(&dir).await;
    let path = Path::from("empty.parquet");
    store.put(&path, "".into()).await.unwrap();
    let url = store.signed_url(Method::GET, &path, Duration::from_mins(10)).await.unwrap();
    let tail = reqwest::Client::new().get(url).header("range", "bytes=-8").send().await.unwrap();
    assert_eq!((tail.status().as_u16(), tail.content_length()), (200, Some(0)));
}

#[tokio::test]
async fn two_stores_cannot_share_a_folder() {
    let dir = tempfile::tempdir().unwrap();
    let _first = start(&dir).await;
    let second = Server::start(Config::generate(dir.path())).await;
    assert!(format!("{:#}", second.err().unwrap()).contains("another store is using it"));
}

#[tokio::test]
async fn the_read_only_key_cannot_write_and_no_key_cannot_read() {
    let dir = tempfile::tempdir().unwrap();
    let (server, store) = start(&dir).await;
    let path = Path::from("table");
    store.put(&path, "rows".into()).await.unwrap();

    let access = server.read_only_access();
    let reader = rebundle_s3::connect(&access).unwrap();
    assert!(matches!(reader.put(&path, "".into()).await, Err(Error::PermissionDenied { .. })));
    assert!(reader.delete(&path).await.is_err());
    assert_eq!(reader.get(&path).await.unwrap().bytes().await.unwrap(), "rows");
    let unsigned = reqwest::get(format!("{}/{}/table", access.endpoint, access.bucket)).await;
    assert_eq!(unsigned.unwrap().status(), 403);
}

#[tokio::test]
async fn completing_an_upload_again_gives_the_same_answer() {
    let dir = tempfile::tempdir().unwrap();
    let (_server, store) = start(&dir).await;
    let path = Path::from("parts");
    let id = store.create_multipart(&path).await.unwrap();
    let parts = vec![store.put_part(&path, &id, 0, "only".into()).await.unwrap()];
    let first = store.complete_multipart(&path, &id, parts.clone()).await.unwrap();
    assert_eq!(store.complete_multipart(&path, &id, parts).await.unwrap().e_tag, first.e_tag);
}

#[test]
fn the_private_bucket_is_served_while_all_other_requests_wait() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (dir, of_server, of_client) = (tempfile::tempdir().unwrap(), runtime(), runtime());
    let server = of_server.block_on(Server::start(Config::generate(dir.path()))).unwrap();
    let state = rebundle_s3::connect(&server.private_access().unwrap()).unwrap();
    let write = |key: &'static str| {
        let put = async {
            let path = Path::from(key);
            tokio::time::timeout(Duration::from_mins(1), state.put(&path, key.into())).await
        };
        of_client.block_on(put).expect("the store does not answer").unwrap();
    };
    let (connected, is_connected) = tokio::sync::oneshot::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(|| of_server.block_on(is_connected));
        write("first");
        drop(connected);
    });
    // Nothing drives the server's own runtime now.
    write("second");
}
