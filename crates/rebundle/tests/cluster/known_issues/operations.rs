use std::fs;

use rebundle_testkit::{Cluster, Signal, copy_folder};

use crate::revocation::{is_refused, read, read_json, with_analysts};
use crate::with_numbers;

#[test]
#[should_panic(expected = "known issue")]
fn both_buckets_and_every_nodes_notes_going_back_together_is_noticed() {
    let mut cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t");
    cluster.kill();
    let (folder, backup) = (cluster.path("cluster"), cluster.path("backup"));
    copy_folder(&folder, &backup);
    cluster.up("");
    cluster.ok("run triple.sql --into t");
    let confirmed = cluster.numbers("t");
    cluster.kill();
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(&backup, &folder).unwrap();
    cluster.up("");
    assert_eq!(cluster.numbers("t"), confirmed, "known issue: the older rows are served");
}

#[test]
#[should_panic(expected = "known issue")]
fn revoking_a_direct_analyst_ends_her_reads() {
    let cluster = with_analysts("");
    cluster.ok("user add spark --direct");
    let keys = read_json(&cluster, "spark.json").store;
    cluster.ok("user revoke spark");
    assert!(is_refused(read(&cluster, &keys)), "known issue: the shared key still reads");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_copy_whose_original_has_been_moved_gets_ports_of_its_own() {
    let mut cluster = Cluster::start("--workers 0");
    cluster.kill();
    copy_folder(&cluster.path("cluster"), &cluster.path("copy"));
    fs::rename(cluster.path("cluster"), cluster.path("moved")).unwrap();
    let copy = cluster.spawn("up --dir copy");
    copy.until_it_says("Ready in");
    let said = copy.stop(Signal::TERM).stderr;
    assert!(said.contains("ports of its own"), "known issue: it asks for the original's");
}
