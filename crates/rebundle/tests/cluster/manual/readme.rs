//! The README's example, on the local store and on another.

use object_store::ObjectStoreExt;
use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::connection::UploadChecksum;
use rebundle_testkit::{Deployment, Layout, Seaweed, Shell, Signal, copy_folder};

use super::{carry_out, page, shell_for};

#[test]
fn the_walk_through_works_as_printed() {
    let (shell, mut up) = (shell_for(&page("README.md")), None);
    walk_through(&shell, |words| up.insert(shell.spawn(words)).until_it_says("Ready in"));
    up.expect("the README starts a cluster").stop(Signal::TERM).exits(0);
}

#[test]
fn the_walk_through_works_on_seaweedfs() {
    let seaweed = Seaweed::start();
    let store = Some(seaweed.access());
    let layout = Layout { schedulers: 1, catalogs: 1, store, ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |settings| {
        settings.read_only_store = Some(seaweed.read_only_keys());
    });
    let store = &cluster.client().connection().store;
    assert_eq!(store.upload_checksum, UploadChecksum::Md5);
    walk_through(&cluster, |_| copy_folder(&cluster.path("init"), &cluster.path("cluster")));
    cluster.ok("gc");
    cluster.ok("user add ada");
    cluster.ok("verify transfers");
    cluster.ok("export transfers out --cluster ada.json");

    // No file above is large enough to go in parts.
    let (store, path) = (rebundle_s3::connect(store).unwrap(), "in-parts".into());
    let read = cluster.block_on(async {
        let mut upload = store.put_multipart(&path).await?;
        for byte in [1, 2] {
            upload.put_part(vec![byte; 5 << 20].into()).await?;
        }
        upload.complete().await?;
        store.get_range(&path, (5 << 20) - 1..(5 << 20) + 1).await
    });
    assert_eq!(*read.unwrap(), [1, 2]);
}

fn walk_through(shell: &Shell, up: impl FnMut(&str)) {
    let readme = page("README.md");
    let engines = page("docs/guides/other-engines.md");
    let (polars, _) = engines.split_once("## Trino").unwrap();
    let read = carry_out(shell, &format!("{readme}{polars}"), up);
    assert!(read.contains("shape: (5, 6)") && read.contains("recipient"), "{read}");
    let runs: Vec<RunStatus> = shell.json("runs");
    let ends: Vec<_> =
        runs.iter().rev().map(|run| (run.state, run.counts.committed, run.rows)).collect();
    // The bug, its fix and the rollback, with the rows that the README gives.
    assert_eq!(ends, [82_862, 76_065, 82_862].map(|rows| (RunState::Done, 20, rows)));
    assert!(readme.contains("82,862 rows before, 76,065 rows after"));
}
