//! What rebundle needs from any store. Each check runs against every store that we test on.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode,
    UpdateVersion,
};
use rebundle_model::connection::StoreAccess;
use rebundle_testkit::{Condition, Proxy};

macro_rules! on_every_store {
    ($($check:ident),* $(,)?) => {
        mod stand_in {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
            async fn $check() {
                let dir = tempfile::tempdir().unwrap();
                let config = rebundle_store::Config::generate(dir.path());
                let server = rebundle_store::Server::start(config).await.unwrap();
                super::$check(rebundle_s3::connect(&server.access()).unwrap()).await;
            })*
        }

        mod minio {
            $(#[test]
            fn $check() {
                let minio = rebundle_testkit::Minio::start(1);
                let store = rebundle_s3::connect(&minio.access(0)).unwrap();
                tokio::runtime::Runtime::new().unwrap().block_on(super::$check(store));
            })*
        }
    };
}

on_every_store!(
    racing_creates_have_one_winner,
    an_update_needs_the_current_etag,
    user_metadata_is_kept,
    ranges_give_exactly_their_bytes,
    a_read_with_an_old_etag_fails,
    listings_are_ordered_and_paged,
    a_multipart_upload_appears_whole_or_not_at_all,
    an_object_has_just_the_parts_that_its_completion_names,
    keys_are_text,
    checksums_are_verified,
);

fn pattern(length: usize) -> Bytes {
    (0..length).map(|at| (at % 251) as u8).collect()
}

async fn read(store: &AmazonS3, path: &Path) -> Bytes {
    store.get(path).await.unwrap().bytes().await.unwrap()
}

async fn racing_creates_have_one_winner(store: AmazonS3) {
    for round in 0..20 {
        let path = Path::from(format!("race/{round}"));
        let create = |racer: u8| store.put_opts(&path, vec![racer].into(), PutMode::Create.into());
        let mut winners = Vec::new();
        for (racer, result) in (0..).zip(join_all((0..32).map(create)).await) {
            match result {
                Ok(_) => winners.push(racer),
                Err(error) => assert!(matches!(error, Error::AlreadyExists { .. }), "{error}"),
            }
        }
        assert_eq!(read(&store, &path).await, winners);
    }
}

async fn an_update_needs_the_current_etag(store: AmazonS3) {
    let path = Path::from("counter");
    let first = UpdateVersion::from(store.put(&path, "1".into()).await.unwrap());
    let update = |text: &'static str| {
        store.put_opts(&path, text.into(), PutMode::Update(first.clone()).into())
    };
    update("2").await.unwrap();
    assert!(matches!(update("3").await, Err(Error::Precondition { .. })));
    assert_eq!(read(&store, &path).await, "2");
}

async fn user_metadata_is_kept(store: AmazonS3) {
    let (path, key) = (Path::from("marked"), Attribute::Metadata("putid".into()));
    let attributes = Attributes::from_iter([(key.clone(), "mine")]);
    store.put_opts(&path, "".into(), attributes.into()).await.unwrap();
    for head in [true, false] {
        let found = store.get_opts(&path, GetOptions::new().with_head(head)).await.unwrap();
        assert_eq!(found.attributes.get(&key), Some(&"mine".into()));
    }
}

async fn ranges_give_exactly_their_bytes(store: AmazonS3) {
    let (path, content) = (Path::from("large"), pattern(3_000_000));
    store.put(&path, content.clone().into()).await.unwrap();
    for (asked, given) in [
        (GetRange::Bounded(5..2_500_000), 5..2_500_000),
        (GetRange::Bounded(2_999_990..4_000_000), 2_999_990..3_000_000),
        (GetRange::Offset(1_000_000), 1_000_000..3_000_000),
        (GetRange::Suffix(8), 2_999_992..3_000_000),
    ] {
        let found = store.get_opts(&path, GetOptions::new().with_range(Some(asked))).await.unwrap();
        assert!(found.bytes().await.unwrap() == content.slice(given));
    }
    assert!(store.get_range(&path, 3_000_000..3_000_001).await.is_err());
}

async fn a_read_with_an_old_etag_fails(store: AmazonS3) {
    let path = Path::from("source");
    let pinned = store.put(&path, "imported".into()).await.unwrap().e_tag;
    assert_eq!(store.head(&path).await.unwrap().e_tag, pinned);
    let get = || store.get_opts(&path, GetOptions::new().with_if_match(pinned.clone()));
    get().await.unwrap();
    store.put(&path, "changed!".into()).await.unwrap();
    assert!(matches!(get().await, Err(Error::Precondition { .. })));
    store.delete(&path).await.unwrap();
    assert!(matches!(get().await, Err(Error::NotFound { .. })));
}

async fn listings_are_ordered_and_paged(store: AmazonS3) {
    let keys: Vec<_> = (0..1100).map(|n| Path::from(format!("t/{n:04}/file"))).collect();
    let others = ["s", "t-", "t/loose", "tt/file"].map(Path::from);
    let puts = stream::iter(keys.iter().chain(&others)).map(|key| store.put(key, "x".into()));
    puts.buffer_unordered(32).try_collect::<Vec<_>>().await.unwrap();

    let prefix = Path::from("t");
    let after = store.list_with_offset(Some(&prefix), &keys[9]).map_ok(|meta| meta.location);
    assert_eq!(after.try_collect::<Vec<_>>().await.unwrap(), [&keys[10..], &others[2..3]].concat());
    let top = store.list_with_delimiter(Some(&prefix)).await.unwrap();
    assert_eq!((top.common_prefixes.len(), top.objects.len()), (1100, 1));

    let deleted = store.delete_stream(stream::iter(keys).map(Ok).boxed());
    deleted.try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(store.list(None).count().await, others.len());
}

async fn a_multipart_upload_appears_whole_or_not_at_all(store: AmazonS3) {
    let (path, content) = (Path::from("parts"), pattern(6 << 20));
    let dropped = store.create_multipart(&path).await.unwrap();
    store.put_part(&path, &dropped, 0, "never seen".into()).await.unwrap();
    store.abort_multipart(&path, &dropped).await.unwrap();

    let id = store.create_multipart(&path).await.unwrap();
    let last = store.put_part(&path, &id, 1, content.slice(5 << 20..).into()).await.unwrap();
    let first = store.put_part(&path, &id, 0, content.slice(..5 << 20).into()).await.unwrap();
    assert!(matches!(store.head(&path).await, Err(Error::NotFound { .. })));
    let done = store.complete_multipart(&path, &id, vec![first, last]).await.unwrap();
    assert!(read(&store, &path).await == content);
    store.get_opts(&path, GetOptions::new().with_if_match(done.e_tag)).await.unwrap();
}

async fn an_object_has_just_the_parts_that_its_completion_names(store: AmazonS3) {
    let (path, content) = (Path::from("parts"), pattern(6 << 20));
    let (head, tail) = (content.slice(..5 << 20), content.slice(5 << 20..));
    for stray in [0, 1, 2] {
        let id = store.create_multipart(&path).await.unwrap();
        let put = |index, part: Bytes| store.put_part(&path, &id, index, part.into());
        put(stray, vec![7; 5 << 20].into()).await.unwrap();
        let parts = vec![put(0, head.clone()).await.unwrap(), put(1, tail.clone()).await.unwrap()];
        store.complete_multipart(&path, &id, parts).await.unwrap();
        assert!(read(&store, &path).await == content, "after a stray part {stray}");
    }
}

async fn checksums_are_verified(store: AmazonS3) {
    let path = Path::from("damaged");
    assert!(rebundle_s3::verifies_checksums(&store, &path).await.unwrap());
    assert!(matches!(store.head(&path).await, Err(Error::NotFound { .. })));
}

#[test]
fn a_part_that_is_damaged_on_its_way_is_sent_again() {
    let (minio, dir) = (rebundle_testkit::Minio::start(1), tempfile::tempdir().unwrap());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let config = rebundle_store::Config::generate(dir.path());
        let stand_in = rebundle_store::Server::start(config).await.unwrap();
        for access in [stand_in.access(), minio.access(0)] {
            let link = Proxy::start(access.endpoint["http://".len()..].parse().unwrap()).await;
            link.set(Condition::FlipsUploads("partNumber", 2));
            let store = rebundle_s3::connect(&StoreAccess { endpoint: link.url(), ..access });
            let (store, path, content) = (store.unwrap(), Path::from("parts"), pattern(6 << 20));
            let mut upload = store.put_multipart(&path).await.unwrap();
            for part in [content.slice(..5 << 20), content.slice(5 << 20..)] {
                upload.put_part(part.into()).await.unwrap();
            }
            upload.complete().await.unwrap();
            assert_eq!(link.spoiled(), 2);
            assert!(read(&store, &path).await == content);
        }
    });
}

async fn keys_are_text(store: AmazonS3) {
    let keys = ["date=2024-01-01/a b+c.parquet", "é/<&>", "50%/x?y#z"];
    let keys: BTreeSet<_> = keys.iter().map(|key| Path::parse(key).unwrap()).collect();
    for key in &keys {
        store.put(key, key.to_string().into()).await.unwrap();
        assert_eq!(read(&store, key).await, key.to_string());
    }
    let listed = store.list(None).map_ok(|meta| meta.location).try_collect::<BTreeSet<_>>();
    assert_eq!(listed.await.unwrap(), keys);
}
