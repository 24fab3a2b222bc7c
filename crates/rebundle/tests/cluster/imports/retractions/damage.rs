//! An import takes no rows of a file that is damaged, or has changed since it was read.

use object_store::ObjectStoreExt;
use rebundle_model::Problem;
use rebundle_model::api::tables::Import;
use rebundle_model::connection::StoreAccess;
use rebundle_model::row_sums::{FindRows, Missing, Recorded, SumRows, Summed};
use rebundle_sources::kept_rows::{self, Readers};
use rebundle_testkit::Cluster;

use super::{rows, write};
use crate::imports::upload_folder;
use crate::unchanged::rot_at;

#[test]
fn a_damaged_file_is_not_copied_whatever_the_options() {
    let cluster = Cluster::start("");
    write(&cluster, "raw/logs.parquet", &[(0, 0x0102_0304_0506), (1, 1), (2, 2)], false);
    upload_folder(&cluster, "raw");
    cluster.ok("import logs s3://rebundle/raw");
    rot_at(&cluster, &"raw/logs.parquet".into(), |bytes| {
        bytes.windows(6).position(|it| it == [6, 5, 4, 3, 2, 1]).unwrap() + 3
    });
    write(&cluster, "fork/logs.parquet", &rows(2..4, 1, 1), false);
    for option in ["", "--replace"] {
        let refused = cluster.run(&format!("import logs fork --from-block 2 {option}"));
        refused.exits(2).says("raw/logs.parquet has rows from before the reorg, but is damaged");
    }
    let chain = [vec![(0, 0x0102_0304_0506), (1, 1)], rows(2..4, 1, 1)].concat();
    write(&cluster, "fork/logs.parquet", &chain, false);
    cluster.ok("import logs fork --from-block 0");
    assert_eq!(cluster.numbers("logs"), chain);
}

#[test]
fn an_upload_that_was_restored_under_another_etag_is_copied() {
    let cluster = Cluster::start("");
    write(&cluster, "logs/logs.parquet", &rows(0..10, 1, 0), true);
    cluster.ok("import logs logs");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let file = cluster.objects("uploads/default/logs").remove(0).into();
    cluster.block_on(async {
        let bytes = store.get(&file).await.unwrap().bytes().await.unwrap();
        let mut upload = store.put_multipart(&file).await.unwrap();
        upload.put_part(bytes.into()).await.unwrap();
        upload.complete().await.unwrap();
    });
    write(&cluster, "fork/logs.parquet", &rows(8..12, 1, 1), true);
    cluster.ok("import logs fork --from-block 8");
    assert_eq!(cluster.numbers("logs"), [rows(0..8, 1, 0), rows(8..12, 1, 1)].concat());
}

struct Store(StoreAccess);

impl Readers for Store {
    async fn sum(&self, question: SumRows) -> Result<Summed, Problem> {
        Ok(kept_rows::sum(&self.0, question).await.unwrap())
    }

    async fn find_rows(&self, question: FindRows) -> Result<Missing, Problem> {
        Ok(kept_rows::find_rows(&self.0, question).await.unwrap())
    }
}

#[test]
fn a_new_file_that_has_changed_before_its_sums_is_refused() {
    let cluster = Cluster::start("");
    let export = |fork| {
        write(&cluster, "raw/logs.parquet", &rows(0..10, 1, fork), true);
        upload_folder(&cluster, "raw");
    };
    export(0);
    cluster.ok("import logs s3://rebundle/raw");
    let files = cluster.block_on(cluster.client().table_files(&"logs".parse().unwrap()));
    let (import, store): (Import, _) =
        (files.unwrap().try_into().unwrap(), Store(cluster.connection().store));
    let (recorded, due) = (Recorded::default(), import.listing.covered.clone());
    let sums =
        |old| cluster.block_on(kept_rows::next_sums(&store, (old, &import), &recorded, &due));
    assert_eq!(sums(None).unwrap().0.len(), 1);
    export(1);
    assert!(sums(None).unwrap_err().message.contains("has changed while it was being imported"));
    // One that the source had already is no reason to refuse the others.
    assert!(sums(Some(&import)).unwrap().0.is_empty());
}
