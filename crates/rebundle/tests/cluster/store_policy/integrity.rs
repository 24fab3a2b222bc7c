//! Bytes that are damaged on their way to the store, or arrive late, spoil nothing.

use object_store::ObjectStoreExt;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, UploadRequest};
use rebundle_testkit::{
    Cluster, Condition, Deployment, Layout, Minio, Proxy, Shell, eventually, numbers,
};

fn start(minio: Option<&Minio>) -> Deployment {
    let store = minio.map(|minio| minio.access(0));
    let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, store, ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |_| {});
    cluster.import_numbers("numbers", 0..3);
    cluster.write("double.sql", "select block_number, n * 2 as n from numbers");
    cluster.write("copy.sql", "select block_number, n from t");
    cluster
}

fn to_store<'a>(cluster: &'a Deployment, from: &str) -> &'a Proxy {
    &cluster.links.iter().find(|link| link.from == from && link.to == "store").unwrap().proxy
}

fn flipped_bits_spoil_nothing(minio: Option<&Minio>) {
    let cluster = start(minio);
    let senders = ["worker-1", "catalog-1", "scheduler-1"].map(|name| to_store(&cluster, name));
    senders.iter().for_each(|link| link.set(Condition::FlipsUploads("", 3)));
    cluster.ok("run double.sql --into t --id r");
    senders.iter().for_each(|link| link.set(Condition::Healthy));
    assert!(senders.iter().all(|link| link.spoiled() > 0));

    // Successors read back all that their predecessors wrote.
    for name in ["catalog-1", "scheduler-1"] {
        cluster.node(name).kill();
        cluster.node(name).start();
    }
    cluster.ok("wait r");
    cluster.ok("verify t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn flipped_bits_in_data_state_and_metadata_spoil_nothing_on_the_stand_in() {
    flipped_bits_spoil_nothing(None);
}

#[test]
fn flipped_bits_in_data_state_and_metadata_spoil_nothing_on_minio() {
    flipped_bits_spoil_nothing(Some(&Minio::start(1)));
}

#[test]
fn a_flipped_bit_in_an_imports_upload_is_not_registered() {
    let minio = Minio::start(1);
    for cluster in [start(None), start(Some(&minio))] {
        // The catalog signs addresses for its own way to the store.
        let link = to_store(&cluster, "catalog-1");
        link.set(Condition::FlipsUploads("/uploads/", 2));
        cluster.import_numbers("more", 0..3);
        assert!(link.spoiled() >= 2);
        cluster.write("more.sql", "select block_number, n from more");
        cluster.ok("run more.sql --into t");
        assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
    }
}

#[test]
fn late_copies_of_uploads_spoil_no_file_under_kms() {
    let minio = Minio::start_encrypting();
    let cluster = start(Some(&minio));
    let store = rebundle_s3::connect(&minio.access(0)).unwrap();
    let etag = || cluster.block_on(store.put(&"same".into(), "bytes".into())).unwrap().e_tag;
    assert_ne!(etag(), etag(), "the store must give the same bytes another ETag");

    let strand = |from: &str, condition, table: &str, write: &dyn Fn(i64)| {
        let (link, table) = (to_store(&cluster, from), table.parse().unwrap());
        // An upload that a race has moved to its next key leaves its late copy nothing to spoil.
        let struck = (0..10).find_map(|attempt| {
            link.strike_next(condition);
            write(attempt);
            let listed = cluster.block_on(cluster.client().table_files(&table)).unwrap();
            let mut files = listed.content.source_files(&minio.access(0).bucket);
            files.retain(|it| link.stranded().contains(&it.key));
            (!files.is_empty()).then_some(files)
        });
        let struck = struck.expect("no late copy is for a file that the table has");
        let etag = |key: &str| cluster.block_on(store.head(&key.into())).unwrap().e_tag;
        let etags = || Vec::from_iter(struck.iter().map(|it| (&it.key, etag(&it.key))));
        let before = etags();
        link.set(Condition::Healthy);
        let delivered = || link.answered_too_late() == link.spoiled();
        eventually("the late copies are answered", || delivered().then_some(()).ok_or("not yet"));
        assert_eq!(etags(), before, "a file was written again");
    };
    let first_upload = Condition::Strands("PUT /rebundle/uploads/", u64::MAX);
    strand("catalog-1", first_upload, "more", &|attempt| {
        assert_eq!(attempt, 0, "an import's uploads do not race");
        cluster.import_numbers("more", 0..3);
    });
    strand("worker-1", Condition::Strands("PUT ", 2), "t", &|attempt| {
        // Each try has other rows, or it would keep the files of the last.
        cluster.write("more.sql", format!("select block_number, n + {attempt} as n from more"));
        cluster.ok("run more.sql --into t");
    });
    let rows = cluster.numbers("t");
    assert!((0..10).any(|attempt| rows == numbers(0..3, |n| n + attempt)));

    cluster.ok("verify t");
    cluster.ok("run copy.sql --into copy");
    cluster.ok("run more.sql --into again");
    cluster.ok("declare numbers --replaces more");
    cluster.ok("run double.sql --into t --id doubled");
    cluster.ok("rollback doubled");
    assert_eq!(cluster.numbers("t"), rows);
}

#[test]
fn a_signed_address_takes_only_its_own_content_and_only_once() {
    let minio = Minio::start(1);
    for cluster in [start(None), start(Some(&minio))] {
        let mut crc = rebundle_s3::Checksummer::default();
        crc.update(b"mine");
        let offer = |checksums| {
            let (table, digests) = ("logs".parse().unwrap(), vec!["ab".repeat(16)]);
            let request = UploadRequest { table, digests, checksums, revision: None };
            cluster.block_on(cluster.client().uploads(&request)).map(|mut all| all.remove(0))
        };
        let put = |url: &str, headers: &[(&String, &String)], body: &'static str| {
            let request = rebundle_client::http_client(url, None).unwrap().put(url).body(body);
            let request = headers.iter().fold(request, |it, &(name, value)| it.header(name, value));
            cluster.block_on(async { request.send().await }).unwrap().status().as_u16()
        };
        let mut other = rebundle_s3::Checksummer::default();
        other.update(b"other");
        let [bound, rival] = [crc.finish(), other.finish()].map(|it| offer(vec![it]).unwrap());
        let headers: Vec<_> = bound.headers.iter().collect();
        assert_eq!(put(&bound.url, &headers, "mind"), 400);
        assert_eq!(put(&bound.url, &headers, "mine"), 200);
        assert_eq!(put(&bound.url, &headers, "mine"), 412);
        assert_eq!(put(&rival.url, &Vec::from_iter(&rival.headers), "other"), 412);
        for kept in [&headers[..1], &headers[1..], &[]] {
            assert!(matches!(put(&bound.url, kept, "mine"), 400 | 403), "with only {kept:?}");
        }
        assert!(matches!(put(&rival.url, &[], "other"), 400 | 403));

        let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
        let stored = cluster.block_on(async { store.get(&bound.key.into()).await?.bytes().await });
        assert_eq!(stored.unwrap(), "mine");
        assert!(offer(vec!["not a checksum".into()]).is_err());
        assert!(offer(vec![crc.finish(); 2]).is_err());
    }
}

#[test]
fn an_import_passes_over_a_key_that_someone_else_filled_and_then_changes_nothing() {
    let cluster = Cluster::start("");
    cluster.import_numbers("first", 0..1);
    let digest =
        cluster.objects("uploads/default/first")[0].rsplit('/').next().unwrap()[..32].into();
    let request = UploadRequest {
        table: "second".parse().unwrap(),
        digests: vec![digest],
        checksums: vec![rebundle_s3::Checksummer::default().finish()],
        revision: None,
    };
    let offer = cluster.block_on(cluster.client().uploads(&request)).unwrap().remove(0);
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.put(&offer.key.into(), "not parquet".into())).unwrap();

    cluster.ok("import second first");
    assert_eq!(cluster.numbers("second"), numbers(0..1, |n| n));
    cluster.ok("gc");
    let before = cluster.objects("uploads/default/second");
    cluster.ok("import second first");
    assert_eq!(cluster.objects("uploads/default/second"), before);
}

#[test]
fn an_upload_without_a_checksum_is_imported_only_if_it_has_its_digest() {
    let cluster = Cluster::start("");
    cluster.import_numbers("model", 0..1);
    let (client, store) =
        (cluster.client(), rebundle_s3::connect(&cluster.connection().store).unwrap());
    cluster.block_on(async {
        let model =
            Import::try_from(client.table_files(&"model".parse().unwrap()).await.unwrap()).unwrap();
        let key = &model.listing.files[0].key;
        let sound = store.get(&key.as_str().into()).await.unwrap().bytes().await.unwrap();
        for (name, flip) in [("sound", 0), ("damaged", 1)] {
            let (table, digests) =
                (name.parse().unwrap(), vec![key.rsplit('/').next().unwrap()[..32].into()]);
            let request = UploadRequest { table, digests, checksums: Vec::new(), revision: None };
            let offer = client.uploads(&request).await.unwrap().remove(0);
            let mut body = sound.to_vec();
            body[0] ^= flip;
            let put = rebundle_client::http_client(&offer.url, None).unwrap().put(&offer.url);
            let put = offer.headers.iter().fold(put, |it, (name, value)| it.header(name, value));
            let stored = put.body(body).send().await.unwrap();

            let mut import = model.clone();
            let file = &mut import.listing.files[0];
            (file.key, file.etag) = (offer.key, stored.headers()["etag"].to_str().unwrap().into());
            (file.footer_crc, file.origin) = Default::default();
            let revision = client.revision(Collection::Tables).await.unwrap();
            match client.import(&request.table, &import, Default::default(), revision).await {
                Ok(_) => assert_eq!(name, "sound"),
                Err(error) => assert!(flip == 1 && error.to_string().contains("digest"), "{error}"),
            }
        }
    });
}
