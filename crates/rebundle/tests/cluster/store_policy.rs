//! A store that refuses for good fails bundles with its cause, and one that stalls costs seconds.

mod aws_roles;
mod cache;
mod cut_off;
mod elsewhere;
mod integrity;
mod lookups;

use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{Condition, Deployment, Layout, Shell, numbers};

fn start() -> Deployment {
    let layout = Layout { schedulers: 1, catalogs: 1, workers: 1, ..Layout::default() };
    let cluster = Deployment::start(Shell::default(), layout, |_| {});
    cluster.import_numbers("numbers", 0..3);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster
}

#[test]
fn a_permanent_refusal_fails_its_bundles_with_the_cause_and_the_run_can_be_resumed() {
    let cluster = start();
    let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
    let folder = "uploads/default/numbers".into();
    let files = object_store::ObjectStore::list_with_delimiter(&store, Some(&folder));
    let archived = cluster.block_on(files).unwrap().objects[0].location.to_string().leak();
    for (run, request, answer, failed, hint) in [
        ("cold", ("GET", &*archived), ("403 Forbidden", "InvalidObjectState"), 1, "restore"),
        ("denied", ("PUT", ".1000.0/"), ("403 Forbidden", "AccessDenied"), 1, "KMS"),
        ("expired", ("GET", ""), ("400 Bad Request", "ExpiredToken"), 3, "expiry"),
    ] {
        let from_worker =
            |link: &rebundle_testkit::Link| link.from == "worker-1" && link.to == "store";
        cluster.spoil(Condition::Refuses(request, answer), from_worker);
        let ended = cluster.run(&format!("run f.sql --into {run} --id {run}"));
        ended.exits(1).says(answer.1).says(hint);
        let status: RunStatus = cluster.json(&format!("status {run}"));
        assert_eq!((status.counts.failed, status.counts.committed), (failed, 3 - failed));

        cluster.spoil(Condition::Healthy, from_worker);
        cluster.ok(&format!("resume {run}"));
        cluster.ok(&format!("wait {run}"));
        assert_eq!(cluster.numbers(run), numbers(0..3, |n| n));
    }
}

#[test]
fn an_import_asks_for_new_addresses_when_its_own_expire() {
    let cluster = start();
    let expired =
        Condition::RefusesOnce(("PUT", "X-Amz-Date"), ("400 Bad Request", "ExpiredToken"));
    let link = cluster.links.iter().find(|it| it.from == "catalog-1" && it.to == "store").unwrap();
    link.proxy.strike_next(expired);
    cluster.import_numbers("more", 0..3);
    assert_eq!(link.proxy.spoiled(), 1);
    assert_eq!(cluster.numbers("more"), numbers(0..3, |n| n));
}

#[test]
fn gc_names_a_right_that_it_lacks() {
    let cluster = start();
    let refusal = Condition::Refuses(("GET", "uploads="), ("403 Forbidden", "AccessDenied"));
    cluster.spoil(refusal, |link| link.to == "store");
    cluster.run("gc").exits(2).says("multipart uploads: 403 AccessDenied");
}

#[test]
fn a_stalled_read_upload_or_write_of_the_state_does_not_wait_for_the_timeout() {
    let cluster = start();
    let cluster_id =
        rebundle_node::Settings::read(&cluster.node("catalog-1").config).unwrap().cluster;
    let log = |role| &*format!("PUT /rebundle/state/{cluster_id}/{role}/db/wal/").leak();
    for (node, request) in [
        ("worker-1", "GET "),
        ("worker-1", "PUT "),
        ("catalog-1", "HEAD "),
        ("catalog-1", log("catalog")),
        ("scheduler-1", log("scheduler")),
    ] {
        let link = cluster.links.iter().find(|it| it.from == node && it.to == "store").unwrap();
        let (before, hedges) = (link.proxy.spoiled(), link.proxy.hedges());
        link.proxy.strike_next(Condition::Stalls(request, u64::MAX));
        cluster.ok("run f.sql --into t");
        assert_eq!(link.proxy.spoiled(), before + 1, "{request}");
        assert!(link.proxy.hedges() > hedges, "{request} was not hedged");
    }
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n));
    assert!(cluster.nodes.iter().all(|node| node.exits().is_empty()));
}

#[test]
fn status_says_when_the_store_is_throttling_and_when_it_is_slow() {
    let cluster = start();
    let from_worker = |link: &rebundle_testkit::Link| link.from == "worker-1" && link.to == "store";
    for (run, condition, words) in [
        ("a", Condition::Refuses(("PUT", ""), ("503 Slow Down", "SlowDown")), "is throttling"),
        ("b", Condition::RepliesCut, "waiting for the store"),
    ] {
        cluster.spoil(condition, from_worker);
        cluster.ok(&format!("run f.sql --into {run} --id {run} --detach"));
        rebundle_testkit::eventually(words, || {
            let said = cluster.run(&format!("status {run}")).stdout;
            if said.contains(words) { Ok(()) } else { Err(said) }
        });
        cluster.spoil(Condition::Healthy, from_worker);
        cluster.ok(&format!("wait {run}"));
        assert_eq!(cluster.numbers(run), numbers(0..3, |n| n));
    }
}
