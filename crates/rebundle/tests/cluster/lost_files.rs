//! Commands that would make use of a file which the store has lost or changed.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::api::tables::TableDetail;
use rebundle_model::layout;
use rebundle_node::Settings;
use rebundle_testkit::{Cluster, Deployment, Layout, Shell, numbers, write_parquet};
use reqwest::Method;

use crate::reading::file_of;
use crate::unchanged::{rot, rot_at};

const NODES: [&str; 3] = ["catalog-1", "scheduler-1", "worker-1"];

fn with_functions(shell: &Shell) {
    shell.import_numbers("numbers", 0..3);
    shell.write("first.sql", "select block_number, n from numbers");
    shell.write("second.sql", "select block_number, n * 2 as n from numbers");
}

/// Nothing is retained, but only `gc` collects.
pub fn forgetful() -> Deployment {
    retaining(Duration::ZERO)
}

fn retaining(retention: Duration) -> Deployment {
    let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |settings| {
        settings.catalog.retention = retention;
        settings.catalog.gc_interval = Duration::from_hours(24);
    });
    with_functions(&cluster);
    cluster
}

/// Backs the state up, and restores it after `meanwhile`. Only then does the worker start again.
fn forget(cluster: &Deployment, meanwhile: impl FnOnce()) {
    go_back(cluster, "", meanwhile);
    cluster.node("worker-1").start();
    cluster.until_whole();
}

/// The state's objects that have `part` in their keys forget `meanwhile`. The worker is left dead.
pub fn go_back(cluster: &Deployment, part: &str, meanwhile: impl FnOnce()) {
    go_back_stopping(&NODES[..2], cluster, part, meanwhile);
}

/// Of the catalog and the scheduler, only `nodes` are restarted.
pub fn go_back_stopping(
    nodes: &[&str],
    cluster: &Deployment,
    part: &str,
    meanwhile: impl FnOnce(),
) {
    let settings = Settings::read(&cluster.node("catalog-1").config).unwrap();
    let store = rebundle_s3::connect(settings.state_access()).unwrap();
    let stop_and_list = || {
        nodes.iter().chain(&NODES[2..]).for_each(|name| cluster.node(name).kill());
        let objects: Vec<_> = cluster.block_on(store.list(None).try_collect()).unwrap();
        let keys = objects.into_iter().map(|object| object.location);
        keys.filter(|key| key.as_ref().contains(part)).filter(|key| {
            !["tables/", "uploads/", "anchor/"].iter().any(|it| key.as_ref().starts_with(it))
        })
    };
    let read = |key| {
        cluster.block_on(async { (store.get(&key).await?.bytes().await).map(|it| (key, it)) })
    };
    let backup: Vec<_> = stop_and_list().map(|key| read(key).unwrap()).collect();
    nodes.iter().for_each(|name| cluster.node(name).start());
    meanwhile();

    stop_and_list().for_each(|key| cluster.block_on(store.delete(&key)).unwrap());
    for (key, bytes) in backup {
        cluster.block_on(store.put(&key, bytes.into())).unwrap();
    }
    cluster.accept_older_state();
    nodes.iter().for_each(|name| cluster.node(name).start());
}

#[test]
fn a_bundle_whose_old_file_is_lost_is_not_rolled_back_until_the_file_is_back() {
    let cluster = Cluster::start("");
    with_functions(&cluster);
    cluster.ok("run first.sql --into t --id first");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let lost = file_of(&cluster, "first.1000.0");
    let bytes = cluster.block_on(async { store.get(&lost).await?.bytes().await }).unwrap();
    cluster.block_on(store.delete(&lost)).unwrap();
    cluster.ok("run second.sql --into t --id second");

    let failed = cluster.run("rollback second --id undo").exits(1).says("2 committed, 1 failed");
    failed
        .says("(blocks 1000:2000): the files to put back are")
        .says(&format!("{lost} is missing"));
    cluster.ok("verify t");
    let kept = [numbers([0], |n| n), numbers([1], |n| n * 2), numbers([2], |n| n)].concat();
    assert_eq!(cluster.numbers("t"), kept);

    cluster.block_on(store.put(&lost, bytes.into())).unwrap();
    cluster.ok("resume undo");
    cluster.ok("wait undo");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn the_rollback_of_a_failed_rollback_calls_no_bundle_superseded() {
    let cluster = Cluster::start("");
    with_functions(&cluster);
    cluster.ok("run first.sql --into t --id first");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.delete(&file_of(&cluster, "first.1000.0"))).unwrap();
    cluster.ok("run second.sql --into t --id second");
    cluster.run("rollback second --id undo").exits(1);

    cluster.ok("rollback undo --id again").says("3 committed");
    cluster.ok("gc");
    cluster.ok("verify t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn after_a_restore_a_rollback_to_collected_files_fails_and_changes_nothing() {
    let cluster = forgetful();
    cluster.ok("run first.sql --into t");
    cluster.ok("run second.sql --into t --id second");
    forget(&cluster, || drop(cluster.ok("gc")));

    cluster.run("rollback second").exits(1).says("3 failed");
    cluster.ok("verify t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn after_a_restore_a_run_gets_its_own_listing_again() {
    let cluster = forgetful();
    cluster.node("worker-1").kill();
    cluster.ok("run first.sql --into t --id r --detach");
    forget(&cluster, || {
        cluster.ok("cancel r");
        cluster.run("wait r").exits(1);
        cluster.ok("close r");
        cluster.node("worker-1").start();
        cluster.import_numbers("numbers", 3..4);
        cluster.ok("gc");
    });

    cluster.ok("wait r");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
}

#[test]
fn a_run_needs_nothing_of_the_data_bucket_but_its_sources_files() {
    let cluster = forgetful();
    cluster.ok("run first.sql --into t");
    cluster.node("worker-1").kill();
    cluster.ok("run second.sql --into t --id r --detach");
    let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
    let source = cluster.json::<TableDetail>("table numbers").summary.pin;
    let beside = layout::table(source.id).into();
    let beside: Vec<_> = cluster.block_on(store.list(Some(&beside)).try_collect()).unwrap();
    assert_eq!(beside, [], "these could be lost or damaged");

    // What an older release stored there has since lost the files, and then its end.
    let listing = layout::listing(source.id, source.version).into();
    for (damaged, run) in [(r#"{"covered":[],"files":[]}"#, "wait r"), ("{", "redo r")] {
        cluster.block_on(store.put(&listing, damaged.into())).unwrap();
        NODES.iter().for_each(|name| cluster.node(name).kill());
        NODES.iter().for_each(|name| cluster.node(name).start());
        cluster.until_whole();
        cluster.ok(run);
        assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
    }
}

#[test]
fn after_a_restore_a_late_drop_is_refused_and_forgotten_files_are_collected() {
    let cluster = forgetful();
    cluster.ok("run first.sql --into t");
    let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
    let data_files = || {
        let objects: Vec<_> = cluster.block_on(store.list(None).try_collect()).unwrap();
        let keys = objects.into_iter().map(|object| object.location);
        keys.filter(|key| key.extension() == Some("parquet")).collect::<Vec<_>>()
    };
    let call = |method: Method, path: &str| {
        let url = format!("{}/api/v1/{path}", cluster.active(Role::Catalog).url());
        let request = rebundle_client::http_client(&url, None).unwrap().request(method, url);
        let request = request.header("idempotency-key", rebundle_testkit::new_key());
        let request = request.bearer_auth(cluster.client().connection().token.expose());
        cluster.block_on(async {
            let answer = request.send().await.unwrap();
            (answer.status().as_u16(), answer.text().await.unwrap())
        })
    };
    // A bundle may have had a second attempt.
    cluster.ok("gc");
    let needed = data_files();
    let late_drop = format!("tables/t?revision={}", call(Method::GET, "revisions/tables").1);
    forget(&cluster, || {
        cluster.node("worker-1").start();
        cluster.ok("run second.sql --into t");
        cluster.import_numbers("later", 5..6);
        cluster.ok("run second.sql --into other");
    });

    assert_eq!(call(Method::DELETE, &late_drop).0, 409);
    cluster.ok("gc");
    assert_eq!(data_files(), needed);
    cluster.ok("verify t");
    cluster.ok("drop t");
}

#[test]
fn after_a_restore_no_revision_of_a_run_or_of_the_users_is_given_out_again() {
    let cluster = forgetful();
    cluster.node("worker-1").pause();
    cluster.ok("run first.sql --into t --id kept --detach");
    cluster.ok("cancel kept");
    let revisions = || {
        let of_run = |run| cluster.json::<RunStatus>(&format!("status {run}")).revision;
        let of_users = cluster.block_on(cluster.client().revision(Collection::Users)).unwrap();
        [of_run("kept"), of_run("again"), of_users]
    };
    let mut forgotten = [0; 3];
    forget(&cluster, || {
        cluster.ok("run first.sql --into u --id again --detach");
        cluster.ok("resume kept");
        forgotten = revisions();
    });
    cluster.ok("run second.sql --into u --id again");
    let now = revisions();
    assert!(now.iter().zip(forgotten).all(|(now, old)| *now > old), "{now:?} after {forgotten:?}");
    cluster.ok("resume kept");
}

#[test]
fn a_table_that_has_lost_a_file_is_not_published_over_a_sound_one() {
    let cluster = Cluster::start("");
    with_functions(&cluster);
    cluster.ok("run first.sql --into live");
    cluster.ok("run second.sql --into next --id second");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let file = file_of(&cluster, "second.1000.0");

    cluster.block_on(store.put(&file, "other".into())).unwrap();
    cluster.run("publish next --as live").exits(2).says("has changed");
    cluster.block_on(store.delete(&file)).unwrap();
    cluster.run("publish next --as live").exits(2).says("is missing").says("rebundle verify next");
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n));

    cluster.ok("redo second --blocks 1000:2000");
    cluster.ok("publish next --as live");
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n * 2));
}

#[test]
fn importing_again_replaces_an_upload_that_has_other_bytes_of_the_same_length() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..1);
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let upload = cluster.objects("uploads/default/numbers").remove(0).into();
    let read = |key: &object_store::path::Path| {
        cluster.block_on(async { store.get(key).await?.bytes().await }).unwrap()
    };
    let sound = read(&upload);
    let mut damaged = sound.to_vec();
    damaged[40] ^= 1;
    cluster.block_on(store.put(&upload, damaged.into())).unwrap();

    cluster.ok("import numbers numbers");
    let files = cluster.block_on(cluster.client().table_files(&"numbers".parse().unwrap()));
    let registered = files.unwrap().content.source_files("").remove(0).key.into();
    assert!(read(&registered) == sound, "the damaged file was registered");
    assert_eq!(cluster.numbers("numbers"), numbers(0..1, |n| n));
}

#[test]
fn verify_has_lost_or_damaged_iceberg_metadata_written_anew() {
    let cluster = crate::with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let mends = || cluster.json::<serde_json::Value>("verify t")["metadata_mended"] == true;
    let kinds = ["-m0-", "-list-", ".metadata.json", "version-hint", "/metadata/"];
    for (kind, is_lost) in kinds.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        cluster.ok("table t");
        for key in cluster.objects("tables").into_iter().filter(|key| key.contains(kind)) {
            match is_lost {
                true => cluster.block_on(store.delete(&key.into())).unwrap(),
                false => drop(cluster.block_on(store.put(&key.into(), "other".into())).unwrap()),
            }
        }
        assert_eq!([mends(), mends()], [true, false], "{kind}");
    }
    // These still parse.
    for (kind, text) in [("-m0-", &b".parquet"[..]), (".metadata.json", b"block_number")] {
        for key in cluster.objects("tables").into_iter().filter(|key| key.contains(kind)) {
            let key = key.into();
            let bytes = cluster.block_on(async { store.get(&key).await?.bytes().await });
            let mut bytes = bytes.unwrap().to_vec();
            if let Some(at) = bytes.windows(text.len()).rposition(|it| it == text) {
                bytes[at + 1] ^= 1;
                cluster.block_on(store.put(&key, bytes.into())).unwrap();
            }
        }
        assert_eq!([mends(), mends()], [true, false], "{kind}");
    }
}

#[test]
fn a_file_that_was_damaged_on_the_stores_disk_is_neither_put_back_nor_published() {
    let cluster = Cluster::start("");
    with_functions(&cluster);
    cluster.ok("run first.sql --into t --id first");
    rot(&cluster, "first.1000.0");
    cluster.ok("run second.sql --into live");
    cluster.run("publish t --as live").exits(2).says("has changed").says("rebundle verify t");
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n * 2));

    cluster.ok("run second.sql --into t --id second");
    cluster.run("rollback second").exits(1).says("2 committed, 1 failed").says("has changed");
    cluster.ok("verify t");
}

#[test]
fn damage_to_a_file_that_was_imported_in_place_fails_its_bundle_until_it_is_mended() {
    let cluster = Cluster::start("");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let column = |value: i64| Arc::new(Int64Array::from(vec![value, value + 1])) as ArrayRef;
    let rows = [("block_number", column(0)), ("n", column(0x0102_0304_0506))];
    write_parquet(&cluster.path("file"), &RecordBatch::try_from_iter(rows).unwrap());
    let (key, sound) = ("in/0_to_999.parquet".into(), std::fs::read(cluster.path("file")).unwrap());
    cluster.block_on(store.put(&key, sound.clone().into())).unwrap();
    cluster.ok("import numbers s3://rebundle/in/");
    rot_at(&cluster, &key, |bytes| {
        bytes.windows(6).position(|it| it == [6, 5, 4, 3, 2, 1]).unwrap() + 3
    });

    cluster.ok("import numbers s3://rebundle/in/");
    cluster.write("f.sql", "select block_number, n from numbers");
    let ran = cluster.run("run f.sql --into t").says("fails the checksum");
    assert!(!ran.stdout.contains("1 committed"));
    cluster.run("export numbers out").exits(2).says("is damaged");

    cluster.block_on(store.put(&key, sound.into())).unwrap();
    cluster.ok("run f.sql --into t");
    assert_eq!(cluster.numbers("t"), [(0, 0x0102_0304_0506), (1, 0x0102_0304_0507)]);
}

#[test]
fn a_restored_state_keeps_the_files_that_the_newer_one_committed_under_its_own_jobs() {
    let cluster = retaining(Duration::from_hours(24));
    cluster.node("worker-1").kill();
    cluster.ok("run first.sql --into t --id r --detach");
    let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
    let mut committed = Vec::new();
    forget(&cluster, || {
        cluster.node("worker-1").start();
        cluster.ok("wait r");
        let files = cluster.block_on(cluster.client().table_files(&"t".parse().unwrap()));
        committed = files.unwrap().content.source_files("");
    });

    cluster.ok("wait r");
    cluster.ok("gc");
    assert_eq!(committed.len(), 3);
    for file in committed {
        cluster.block_on(store.head(&file.key.into())).unwrap();
    }
}
