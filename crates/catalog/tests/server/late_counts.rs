//! A hole inside a file that an earlier release imported is found before the source is used.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use object_store::ObjectStoreExt;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::layout::UploadKey;
use rebundle_model::schema::SourceColumn;
use rebundle_model::state::Change;
use rebundle_model::table::SourceFile;
use rebundle_model::{BundleId, Problem, list_ranges};
use rebundle_node::Node;
use rebundle_sources::{blocks, checksums, stores};
use rebundle_testkit::write_parquet;

use crate::cluster::{Cluster, id};

/// One file with a row in each of three bundles' blocks, but for a `hole`. All are vouched for.
async fn import(cluster: &Cluster, key: &str, hole: std::ops::Range<u32>) -> Import {
    import_columns(cluster, key, hole, &["block_number"]).await
}

/// Each of these columns holds the block's number.
async fn import_columns(
    cluster: &Cluster,
    key: &str,
    hole: std::ops::Range<u32>,
    columns: &[&str],
) -> Import {
    let blocks = UInt32Array::from_iter_values((0..3000).filter(|block| !hole.contains(block)));
    let end = u64::from(blocks.value(blocks.len() - 1)) + 1;
    let batch = RecordBatch::try_from_iter(
        columns.iter().map(|it| (it, Arc::new(blocks.clone()) as ArrayRef)),
    );
    let (batch, local) = (batch.unwrap(), tempfile::NamedTempFile::new().unwrap());
    write_parquet(local.path(), &batch);
    let bytes = std::fs::read(local.path()).unwrap();
    let mut import = crate::import_of(&cluster.identity.store.bucket, [key.to_owned()]);
    import.columns = columns.iter().map(|name| SourceColumn::new(*name, "UInt32")).collect();
    import.listing.covered = (0..3).map(BundleId).collect();
    let file = &mut import.listing.files[0];
    (file.bytes, file.rows, file.blocks.end) = (bytes.len() as u64, batch.num_rows() as u64, end);
    file.etag = cluster.bucket.put(&key.into(), bytes.into()).await.unwrap().e_tag.unwrap();
    let flags = ImportFlags { vouch: true, replace: true, ..ImportFlags::default() };
    let revision = cluster.client.revision(Collection::Tables).await.unwrap();
    cluster.client.import(&id("logs"), &import, flags, revision).await.unwrap();
    import
}

async fn unsure(cluster: &mut Cluster) -> String {
    list_ranges(cluster.listing("logs").await.unsure.ranges())
}

/// Restarts the catalog without the records that an earlier release did not keep.
async fn upgraded(cluster: Cluster) -> Cluster {
    cluster.node.stop();
    let node = Node::start(Role::Catalog, cluster.node.settings().clone()).await.unwrap();
    let state = node.take_over().await.unwrap();
    let keys = state.scan("").await.unwrap().into_iter().map(|(key, _)| key);
    let unknown_then = keys.filter(|key| {
        ["/stamps", "census/", "chains/", "last-chains", "hashes/"]
            .iter()
            .any(|it| key.contains(it))
    });
    state.commit(unknown_then.map(|key| Change { key, value: None }).collect()).await.unwrap();
    node.stop();
    cluster.restart().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hole_that_an_earlier_release_took_for_covered_is_unsure_also_after_a_restore() {
    let (access, _running) = crate::stand_in().await;
    let mut cluster =
        Cluster::start_with(access, |it| it.catalog.retention = Duration::from_hours(1)).await;
    import(&cluster, "first.parquet", 500..2500).await;
    import(&cluster, "second.parquet", 1200..1400).await;
    assert_eq!(unsure(&mut cluster).await, "none");

    let mut cluster = upgraded(cluster).await;
    assert_eq!(unsure(&mut cluster).await, "1200:1400");
    cluster.client.restore(&id("logs")).await.unwrap();
    assert_eq!(unsure(&mut cluster).await, "500:2500");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_releases_import_gets_the_block_hashes_that_a_new_one_has() {
    let recorded = async |cluster: &Cluster| {
        cluster.node.stop();
        let node = Node::start(Role::Catalog, cluster.node.settings().clone()).await.unwrap();
        let state = node.take_over().await.unwrap();
        let records = [state.scan("chains/").await.unwrap(), state.scan("hashes/").await.unwrap()];
        node.stop();
        Vec::from_iter(records.into_iter().flatten().map(|(_, value)| value))
    };
    let (access, _running) = crate::stand_in().await;
    let cluster = Cluster::start(access).await;
    import_columns(&cluster, "logs.parquet", 0..0, &["block_number", "block_hash"]).await;
    let at_the_import = recorded(&cluster).await;
    assert_eq!(at_the_import.len(), 4);

    let mut cluster = upgraded(cluster).await;
    assert_eq!(unsure(&mut cluster).await, "none");
    assert_eq!(recorded(&cluster).await, at_the_import);
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_that_an_earlier_release_claimed_from_a_name_are_unsure_and_may_be_given_up() {
    let (access, _running) = crate::stand_in().await;
    let cluster = Cluster::start(access).await;
    let mut same = import(&cluster, "logs_1_20240131.parquet", 1000..3000).await;
    let mut cluster = upgraded(cluster).await;
    assert_eq!(unsure(&mut cluster).await, "1000:3000");
    same.listing.covered = (0..1).map(BundleId).collect();
    let revision = cluster.client.revision(Collection::Tables).await.unwrap();
    cluster.client.import(&id("logs"), &same, ImportFlags::default(), revision).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_away_at_the_upgrade_vouches_for_nothing_until_it_is_back() {
    let (access, _running) = crate::stand_in().await;
    let cluster = Cluster::start(access).await;
    import(&cluster, "away.parquet", 1200..1400).await;
    let path = "away.parquet".into();
    let bytes = cluster.bucket.get(&path).await.unwrap().bytes().await.unwrap();
    cluster.bucket.delete(&path).await.unwrap();
    let mut cluster = upgraded(cluster).await;
    assert_eq!(unsure(&mut cluster).await, "0:3000");

    cluster.bucket.put(&path, bytes.into()).await.unwrap();
    // A request waits only so long for another look at that file.
    let deadline = Instant::now() + Duration::from_mins(1);
    while unsure(&mut cluster).await == "0:3000" {
        assert!(Instant::now() < deadline, "the file is not read again");
    }
    assert_eq!(unsure(&mut cluster).await, "1200:1400");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_upload_is_refused_while_it_is_damaged_and_a_sound_copy_is_taken() {
    let (access, _running) = crate::stand_in().await;
    let cluster = Cluster::start(access.clone()).await;
    let Import { columns, mut listing, .. } = import(&cluster, "sound.parquet", 0..0).await;
    let mut file = listing.files.remove(0);
    let sound = cluster.bucket.get(&file.key.as_str().into()).await.unwrap().bytes().await.unwrap();
    let digest = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(&sound)).parse().unwrap();
    file.key = UploadKey { table: "logs".parse().unwrap(), digest, serial: 0 }.to_string();
    let stored = async |bytes: Vec<u8>, mut file: SourceFile| {
        let put = cluster.bucket.put(&file.key.as_str().into(), bytes.into()).await;
        file.etag = put.unwrap().e_tag.unwrap();
        stores::inputs(&access, [file]).unwrap().remove(0)
    };
    let mut damaged = sound.to_vec();
    damaged[100] ^= 1;
    let input = stored(damaged, file.clone()).await;
    let scan = || blocks::scan(input.clone(), columns.clone(), "block_number", None, |_, _| Ok(()));
    // It has no checksums, as after a survey that could not read it.
    assert!(scan().await.is_err() && !checksums::hold(&input).await.unwrap());
    assert_eq!(checksums::make_up(&access, input.clone()).await.unwrap(), None);

    let mended = stored(sound.to_vec(), file).await;
    scan().await.unwrap();
    assert!(checksums::hold(&mended).await.unwrap());
    assert!(!checksums::make_up(&access, mended).await.unwrap().unwrap().is_unchecked_upload());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_failed_in_an_outage_is_repeated_before_the_file_is_blamed() {
    let (access, _running) = crate::stand_in().await;
    let cluster = Cluster::start(access.clone()).await;
    let files = import(&cluster, "sound.parquet", 0..0).await.listing.files;
    let input = stores::inputs(&access, files).unwrap().remove(0);
    for (failures, is_read) in [(1, true), (2, false)] {
        let tries = AtomicU32::new(0);
        let read = || async {
            let is_down = tries.fetch_add(1, Ordering::Relaxed) < failures;
            if is_down { Err(Problem::unavailable("503")) } else { Ok(()) }
        };
        let found = stores::unless_unreadable(&access, &input, read).await.unwrap();
        assert_eq!(found.is_some(), is_read);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_late_count_passes_over_a_file_whose_hashes_it_cannot_read() {
    use rebundle_catalog_core::block_hashes::question;
    use rebundle_sources::chains::read;

    let (access, _running) = crate::stand_in().await;
    let cluster = Cluster::start(access.clone()).await;
    let mut import = import(&cluster, "sound.parquet", 0..0).await;
    import.listing.files[0].key = "absent.parquet".into();
    let all = import.listing.coverage().blocks;
    assert!(read(&access, question(&import, all.bundles(), &all)).await.is_err());
    let late = question(&import, all.bundles(), &Default::default());
    assert!(read(&access, late).await.unwrap().is_empty());
}
