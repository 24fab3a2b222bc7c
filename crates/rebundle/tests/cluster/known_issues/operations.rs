use std::fs;

use rebundle_testkit::{Cluster, Shell, copy_folder};
use reqwest::Method;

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
fn a_restore_revives_no_link_that_was_signed_out() {
    let mut cluster = Cluster::start("");
    let link = cluster.ok("web").stdout;
    let session = format!("Session {}", link.trim().split_once("session=").unwrap().1);
    let ask = |cluster: &Cluster, method, path: &str| {
        let url = format!("{}/api/v1/{path}", cluster.connection().schedulers[0]);
        let request = rebundle_client::http_client(&url, None).unwrap().request(method, &url);
        let request = request.header("authorization", &session);
        cluster.block_on(async { request.send().await }).unwrap().status()
    };
    cluster.kill();
    let (state, backup) = (cluster.path("cluster/store/rebundle-state"), cluster.path("backup"));
    copy_folder(&state, &backup);
    cluster.up("");
    assert_eq!(ask(&cluster, Method::DELETE, "sessions"), 200);
    cluster.kill();
    fs::remove_dir_all(&state).unwrap();
    fs::rename(&backup, &state).unwrap();
    let accepting = Shell::default().env("REBUNDLE_ACCEPT_OLDER_STATE", "1");
    let up = accepting.spawn(&format!("up --dir '{}'", cluster.path("cluster").display()));
    up.until_it_says("Ready in");
    assert_eq!(ask(&cluster, Method::GET, "runs"), 401, "known issue: the link works again");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_connection_file_that_lies_elsewhere_does_not_reach_a_copy_of_the_folder() {
    let mut cluster = with_numbers("", 1);
    cluster.ok("user add ada --out ada.json");
    cluster.kill();
    copy_folder(&cluster.path("cluster"), &cluster.path("copy"));
    let copy = cluster.spawn("up --dir copy");
    copy.until_it_says("Ready in");
    // The copy takes the original's ports if they are still free, which no test can ensure.
    let mut hers = read_json(&cluster, "copy/cluster.json");
    hers.token = read_json(&cluster, "ada.json").token;
    cluster.write("ada.json", serde_json::to_string(&hers).unwrap());
    let code = cluster.run("table numbers --cluster ada.json").code;
    assert_ne!(code, 0, "known issue: the copy takes the original's tokens");
}
