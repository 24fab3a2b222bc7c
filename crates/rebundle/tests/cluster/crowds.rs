//! Many users at once take no more of a node than its lines allow.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use rebundle_model::api::nodes::Role;
use rebundle_testkit::python;
use reqwest::{Method, StatusCode};
use serde_json::Value;

use crate::http_api::request;
use crate::with_numbers;

#[test]
fn open_pages_take_few_of_the_catalogs_threads_and_a_run_goes_on_beside_them() {
    const TABLES: usize = 24;
    let cluster = with_numbers("", 2);
    std::fs::create_dir(cluster.path("project")).unwrap();
    for table in 0..TABLES {
        cluster.write(&format!("project/t{table}.sql"), "select block_number, n from numbers");
    }
    cluster.ok("apply project");
    let (connection, catalog) = (cluster.connection(), cluster.active(Role::Catalog));
    let page = async |path: &str| {
        let url = format!("{}/api/v1/{path}", connection.schedulers[0]);
        let (status, body) = request(Method::GET, &url, connection.token.expose(), "").await;
        assert_eq!(status, StatusCode::OK, "{path}: {body}");
        assert!(serde_json::from_str::<Vec<Value>>(&body).unwrap().len() >= TABLES);
    };
    let is_over = AtomicBool::new(false);
    let count_threads = || {
        let mut most = 0;
        while !is_over.load(Ordering::Relaxed) {
            most = most.max(std::fs::read_dir(format!("/proc/{catalog}/task")).unwrap().count());
        }
        most
    };
    let run = cluster.spawn("run double.sql --into other");
    let most = std::thread::scope(|scope| {
        let most = scope.spawn(count_threads);
        let pages = ["freshness", "lineage", "tables"].repeat(100).into_iter().map(page);
        let opened = scope.spawn(|| cluster.block_on(join_all(pages))).join();
        is_over.store(true, Ordering::Relaxed);
        opened.unwrap();
        most.join().unwrap()
    });
    run.finish().exits(0);
    assert!(most < 200, "{most} threads");
    assert_eq!(cluster.numbers("other"), rebundle_testkit::numbers(0..2, |n| 2 * n));
}

/// It is the whole crowd's test, at a size that shows nothing about rates.
#[test]
fn reruns_a_follower_and_a_publish_stay_right_beside_pages_through_takeovers() {
    let mut crowd = Command::new(python());
    crowd.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/crowd.py"));
    crowd.arg("--binary").arg(std::env::var_os("CARGO_BIN_EXE_rebundle").unwrap());
    crowd
        .args("--users 21 --tables 6 --bundles 600 --slots 2 --kept-rate 0 --limit 200".split(' '));
    assert!(crowd.env("PYTHONDONTWRITEBYTECODE", "1").status().unwrap().success());
}
