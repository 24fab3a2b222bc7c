//! A publish beside the refreshes of its tables.

use rebundle_model::api::nodes::Role;
use rebundle_model::api::revisions::Collection;
use rebundle_testkit::{Cluster, eventually, numbers};
use reqwest::{Method, StatusCode};
use serde_json::json;

use super::{DAILY, until_running};
use crate::http_api::ask;
use crate::with_numbers;

/// `live` is twice `numbers`, and `next` three times, by way of another table.
fn with_a_successor() -> Cluster {
    let cluster = with_numbers("", 1);
    cluster.write("next.sql", "select block_number, n from middle");
    cluster.ok("run double.sql --into live");
    cluster.ok("run triple.sql --into middle");
    cluster.ok("run next.sql --into next");
    cluster
}

fn revision(cluster: &Cluster) -> u64 {
    cluster.block_on(cluster.client().revision(Collection::Tables)).unwrap()
}

fn publish(cluster: &Cluster, revision: u64) -> (StatusCode, String) {
    let path = format!("/api/v1/tables/next/publish?revision={revision}");
    ask(cluster, Method::POST, &path, &json!({ "as": "live" }))
}

#[test]
fn a_publish_passes_over_refreshes_but_not_over_a_users_run() {
    let cluster = with_a_successor();
    let refresh = |bundle| {
        cluster.import_numbers("numbers", [bundle]);
        cluster.ok(DAILY);
    };
    let before_the_run = revision(&cluster);
    refresh(1);
    cluster.ok("run double.sql --into live");
    refresh(2);
    let (status, said) = publish(&cluster, before_the_run);
    assert!(status == StatusCode::CONFLICT && said.contains("changed in the meantime"), "{said}");
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n * 2));

    let before_the_refreshes = revision(&cluster);
    refresh(3);
    assert_eq!(publish(&cluster, before_the_refreshes).0, StatusCode::OK);
    assert_eq!(cluster.numbers("live"), numbers(0..4, |n| n * 3));
}

#[test]
fn a_publish_waits_until_a_refresh_has_brought_both_tables_as_far() {
    let cluster = with_a_successor();
    let seen = revision(&cluster);
    cluster.import_numbers("numbers", [1]);
    let (status, said) = std::thread::scope(|scope| {
        let answer = cluster.with_workers_paused(|| {
            cluster.ok(&format!("{DAILY} --id daily --detach"));
            until_running(&cluster, "daily");
            scope.spawn(|| publish(&cluster, seen))
        });
        answer.join().unwrap()
    });
    assert_eq!(status, StatusCode::OK, "{said}");
    assert_eq!(cluster.numbers("live"), numbers(0..2, |n| n * 3));
    cluster.ok("wait daily");
    cluster.import_numbers("numbers", [2]);
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("live"), numbers(0..3, |n| n * 3));
}

#[test]
fn a_publish_checks_the_rows_that_a_refresh_adds_after_its_first_reading() {
    let cluster = with_a_successor();
    cluster.ok("run double.sql --into live --check 'n < 40'");
    let seen = revision(&cluster);
    cluster.import_numbers("numbers", [1]);
    cluster.ok("refresh live");
    let (status, said) = std::thread::scope(|scope| {
        let answer = cluster.with_workers_paused(|| {
            let answer = scope.spawn(|| publish(&cluster, seen));
            let asked = || cluster.metric(Role::Catalog, "rebundle_catalog_inspections");
            eventually("workers are asked to read", || (asked() > 0.0).then_some(()).ok_or(()));
            answer
        });
        cluster.ok("refresh next");
        answer.join().unwrap()
    });
    assert!(status == StatusCode::CONFLICT && said.contains("does not pass the checks"), "{said}");
    assert_eq!(cluster.numbers("live"), numbers(0..2, |n| n * 2));
}
