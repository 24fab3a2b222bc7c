//! Commands that would make use of a file which the store has lost or changed.

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::api::tables::TableDetail;
use rebundle_model::layout;
use rebundle_node::Settings;
use rebundle_testkit::{Cluster, Deployment, Layout, Shell, numbers};
use reqwest::Method;

use crate::reading::file_of;

const NODES: [&str; 3] = ["catalog-1", "scheduler-1", "worker-1"];

fn with_functions(shell: &Shell) {
    shell.import_numbers("numbers", 0..3);
    shell.write("first.sql", "select block_number, n from numbers");
    shell.write("second.sql", "select block_number, n * 2 as n from numbers");
}

/// Nothing is retained, but only `gc` collects.
fn forgetful() -> Deployment {
    let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |settings| {
        settings.catalog.retention = std::time::Duration::ZERO;
        settings.catalog.gc_interval = std::time::Duration::from_hours(24);
    });
    with_functions(&cluster);
    cluster
}

/// Backs the state up, and restores it after `meanwhile`. Only then does the worker start again.
fn forget(cluster: &Deployment, meanwhile: impl FnOnce()) {
    let settings = Settings::read(&cluster.node("catalog-1").config).unwrap();
    let store = rebundle_s3::connect(settings.state_access()).unwrap();
    let stop_and_list = || {
        NODES.iter().for_each(|name| cluster.node(name).kill());
        let objects: Vec<_> = cluster.block_on(store.list(None).try_collect()).unwrap();
        let keys = objects.into_iter().map(|object| object.location);
        keys.filter(|key| {
            !["tables/", "uploads/", "anchor/"].iter().any(|it| key.as_ref().starts_with(it))
        })
    };
    let read = |key| {
        cluster.block_on(async { (store.get(&key).await?.bytes().await).map(|it| (key, it)) })
    };
    let backup: Vec<_> = stop_and_list().map(|key| read(key).unwrap()).collect();
    NODES[..2].iter().for_each(|name| cluster.node(name).start());
    meanwhile();

    stop_and_list().for_each(|key| cluster.block_on(store.delete(&key)).unwrap());
    for (key, bytes) in backup {
        cluster.block_on(store.put(&key, bytes.into())).unwrap();
    }
    cluster.accept_older_state();
    NODES.iter().for_each(|name| cluster.node(name).start());
    cluster.until_whole();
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
        let request = request.bearer_auth(cluster.client().connection().token.expose());
        cluster.block_on(async {
            let answer = request.send().await.unwrap();
            (answer.status().as_u16(), answer.text().await.unwrap())
        })
    };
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
    for (kind, is_lost) in [("-m0-", true), ("-m0-", false), ("-list-", true)] {
        cluster.ok("table t");
        for key in cluster.objects("tables").into_iter().filter(|key| key.contains(kind)) {
            match is_lost {
                true => cluster.block_on(store.delete(&key.into())).unwrap(),
                false => drop(cluster.block_on(store.put(&key.into(), "other".into())).unwrap()),
            }
        }
        assert_eq!([mends(), mends()], [true, false], "{kind}");
    }
}
