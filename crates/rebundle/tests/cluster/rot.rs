//! A file whose bytes have changed under the same ETag is put in no table, once anyone has seen it.

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{Cluster, Signal, eventually, numbers};

use crate::unchanged::Rot;
use crate::with_numbers;

/// The table `t`, whose middle bundle has rotted.
fn with_rot(options: &str) -> (Cluster, Rot) {
    let cluster = with_numbers(options, 3);
    cluster.ok("run double.sql --into t --id first");
    let rot = Rot::of(&cluster, "first.1000.0");
    (cluster, rot)
}

#[track_caller]
fn a_rerun_repairs_it(cluster: &Cluster) {
    assert_eq!(cluster.json::<RunStatus>("run double.sql --into t").unchanged, 2);
    cluster.ok("verify t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn a_plain_rerun_rewrites_what_any_command_could_not_read() {
    for read in ["verify t", "export t out", "query 'select * from t' --csv"] {
        let (cluster, _) = with_rot("");
        cluster.ok("user add reader");
        assert_ne!(cluster.run(&format!("{read} --cluster reader.json")).code, 0, "{read}");
        a_rerun_repairs_it(&cluster);
    }
}

#[test]
fn a_plain_rerun_rewrites_what_a_worker_could_not_read() {
    let (cluster, _) = with_rot("");
    cluster.write("copy.sql", "select block_number, n from t");
    assert_ne!(cluster.run("run copy.sql --into copy --id copy").code, 0);
    eventually("the catalog marks it", || cluster.objects("rotten").pop().ok_or(()));
    a_rerun_repairs_it(&cluster);
}

#[test]
fn the_next_catalog_knows_of_it_until_the_file_is_collected() {
    let (cluster, _) = with_rot("--retention 0s");
    cluster.run("verify t").exits(1);
    cluster.ok("gc");
    cluster.signal(cluster.active(Role::Catalog), Signal::KILL);
    a_rerun_repairs_it(&cluster);
    eventually("the mark goes with the file", || {
        cluster.ok("gc");
        cluster.objects("rotten").pop().map_or(Ok(()), Err)
    });
}

#[test]
fn it_is_neither_published_nor_rolled_back_to_until_it_is_sound_again() {
    let (cluster, rot) = with_rot("");
    cluster.run("verify t").exits(1);
    cluster.ok("run triple.sql --into live");
    cluster.run("publish t --as live").exits(2).says("has changed");
    cluster.ok("run triple.sql --into t --id second");
    cluster.run("rollback second --id undo").exits(1).says("1 failed").says("has changed");
    cluster.ok("verify t");

    rot.flip();
    cluster.ok("verify t");
    cluster.ok("resume undo");
    cluster.ok("wait undo");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn a_report_of_a_sound_or_unknown_file_marks_nothing() {
    let (cluster, rot) = with_rot("");
    let sound = crate::reading::file_of(&cluster, "first.0.0").to_string();
    let unknown = [sound.replace("first", "other"), "identity.json".into(), "../\n".into()];
    let files = [rot.key.clone(), sound].into_iter().chain(unknown).collect();
    let recheck = rebundle_model::api::damage::Recheck { files, table: None };
    assert_eq!(cluster.block_on(cluster.client().recheck(&recheck)).unwrap(), [rot.key]);
    a_rerun_repairs_it(&cluster);
}
