//! A process that was paused, and wakes after others have moved on, changes and tells nothing.

use std::io::{Read, Write};
use std::net::TcpStream;

use futures::TryStreamExt;
use object_store::ObjectStore;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::api::tables::{JobState, JobStatus};
use rebundle_model::layout;
use rebundle_testkit::{Condition, DEADLINE, Deployment, Layout, Node, Shell, eventually, numbers};
use serde_json::json;

fn start(layout: Layout) -> Deployment {
    let layout = Layout { private_state: true, ..layout };
    let cluster = Deployment::start(Shell::default(), layout, |settings| {
        settings.scheduler.lease = std::time::Duration::from_secs(2);
    });
    cluster.import_numbers("numbers", 0..2);
    cluster.write("old.sql", "select block_number, n from numbers");
    cluster.write("new.sql", "select block_number, n * 2 as n from numbers");
    cluster
}

/// The attempts that have a file of this job in the store.
fn attempts_with_files(cluster: &Deployment, job: &str) -> usize {
    let store = rebundle_s3::connect(&cluster.client().connection().store).unwrap();
    let listing = store.list(Some(&layout::TABLES.into())).map_ok(|it| it.location.to_string());
    let keys: Vec<String> = cluster.block_on(listing.try_collect()).unwrap();
    let attempts =
        keys.iter().filter_map(|key| key.split_once(&format!("/{job}/"))?.1.split('/').next());
    attempts.collect::<std::collections::BTreeSet<_>>().len()
}

#[test]
fn a_paused_worker_that_finishes_last_does_not_overwrite_a_newer_run() {
    let cluster = start(Layout { schedulers: 1, catalogs: 1, slots: 1, ..Layout::default() });
    let (first, second) = (cluster.node("worker-1"), cluster.node("worker-2"));
    let workers = || cluster.block_on(cluster.client().workers()).unwrap();
    let first_is_on =
        || workers().into_iter().find(|it| Some(it.pid) == first.pid()).map(|it| it.jobs.len());
    cluster
        .write("hot.sql", "select block_number, n from numbers, generate_series(1, 40) limit 400");

    // The first worker takes the hot bundle, and cannot finish it before it is paused.
    second.kill();
    cluster.spoil(Condition::Cut, |link| link.from == first.name && link.to == "store");
    cluster.ok("run hot.sql --into t --blocks 0:1000 --id old --detach --per-bundle");
    eventually("the first worker has the bundle", || {
        (first_is_on() == Some(1)).then_some(()).ok_or_else(workers)
    });
    cluster.spoil(Condition::Cut, |link| link.from == first.name);
    first.pause();
    eventually("its lease has run out", || {
        (first_is_on() != Some(1)).then_some(()).ok_or_else(workers)
    });

    second.start();
    cluster.ok("wait old");
    assert_eq!(cluster.numbers("t").len(), 400);
    cluster.ok("run new.sql --into t --blocks 0:1000 --id new --allow-shrink");
    let newer: JobStatus = cluster.json("job new.0.0");

    // It hears nothing from the scheduler until it has uploaded its result.
    let files_are_from = |attempts| {
        eventually("the store has these attempts' files", || {
            Some(attempts_with_files(&cluster, "old.0.0"))
                .filter(|it| *it != attempts)
                .map_or(Ok(()), Err)
        });
    };
    files_are_from(1);
    cluster.spoil(Condition::Healthy, |link| link.to == "store");
    first.wake();
    files_are_from(2);
    cluster.spoil(Condition::Healthy, |_| true);
    eventually("it is back, and idle", || {
        (first_is_on() == Some(0)).then_some(()).ok_or_else(workers)
    });

    cluster.ok("gc");
    files_are_from(1);
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 2));
    assert_eq!(cluster.json::<JobStatus>("job new.0.0"), newer);
    assert_eq!(cluster.json::<JobStatus>("job old.0.0").state, JobState::Committed);
    let old: RunStatus = cluster.json("status old --bundles");
    assert_eq!(old.bundles.unwrap()[0].replaced_by, Some("new".parse().unwrap()));
    assert_eq!(first.exits(), [0; 0]);
}

/// Sends requests to a paused process that has been replaced, wakes it while it can learn nothing
/// from the store or its peers, and then heals its links. None may get an answer but 503.
fn wake_with_requests(cluster: &Deployment, stale: &Node, requests: &[(&str, String)]) {
    let token = cluster.client().connection().token.expose();
    let send = |(request, body): &(&str, String)| {
        let mut socket = TcpStream::connect(&stale.url()["http://".len()..]).unwrap();
        socket.set_read_timeout(Some(DEADLINE)).unwrap();
        let head = format!(
            "{request} HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\
             connection: close\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\
             idempotency-key: {}",
            body.len(),
            rebundle_testkit::new_key()
        );
        write!(socket, "{head}\r\n\r\n{body}").unwrap();
        socket
    };
    let sockets: Vec<_> = requests.iter().map(send).collect();
    stale.wake();
    eventually("it still takes itself for the active one", || {
        cluster.is_active(stale).then_some(()).ok_or(stale.log())
    });
    cluster.spoil(Condition::Healthy, |_| true);

    for (mut socket, (request, _)) in sockets.into_iter().zip(requests) {
        let mut answer = String::new();
        let _closed_or_reset = socket.read_to_string(&mut answer);
        assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 503"), "{request} got {answer}");
    }
    eventually("it has given up its term", || {
        (stale.exits() == [1]).then_some(()).ok_or(stale.log())
    });
}

fn pause_and_cut_off(cluster: &Deployment, role: Role) -> &Node {
    let node = cluster.active(role);
    node.pause();
    cluster.spoil(Condition::Cut, |link| link.from == node.name || link.to == node.name);
    node
}

#[test]
fn a_paused_scheduler_that_wakes_after_a_takeover_acknowledges_nothing() {
    let cluster = start(Layout::default());
    cluster.ok("run old.sql --into other --id done");
    cluster.of(Role::Worker).for_each(|worker| worker.pause());
    cluster.ok("run old.sql --into t --id old --detach");
    let stale = pause_and_cut_off(&cluster, Role::Scheduler);
    cluster.of(Role::Worker).for_each(|worker| worker.wake());
    cluster.ok("wait old");
    cluster.ok("run new.sql --into t --id new");

    let function = json!({"language": "sql", "text": "select block_number, n from numbers"});
    let submit = json!({"function": {"function": function, "into": "t"}}).to_string();
    let requests = [
        ("GET /api/v1/runs", String::new()),
        ("GET /api/v1/runs/old?bundles=true", String::new()),
        ("GET /api/v1/runs/old/bundles/0", String::new()),
        ("GET /api/v1/runs/new", String::new()),
        ("GET /api/v1/runs/done", String::new()),
        ("GET /api/v1/undone/done", String::new()),
        ("POST /api/v1/runs/old/cancel?revision=0", String::new()),
        ("POST /api/v1/runs/old/resume?revision=0", String::new()),
        ("POST /api/v1/runs/new/cancel?revision=0", String::new()),
        ("PUT /api/v1/runs/old", submit.clone()),
        ("PUT /api/v1/runs/late", submit),
    ];
    wake_with_requests(&cluster, stale, &requests);

    cluster.run("status late").exits(2);
    cluster.run("job late.0.0").exits(2);
    cluster.ok("wait old");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
}

#[test]
fn a_paused_catalog_that_wakes_after_a_takeover_serves_no_stale_read() {
    let cluster = start(Layout::default());
    cluster.ok("run old.sql --into t --id old");
    cluster.ok("run old.sql --into other");
    let revision = cluster.block_on(cluster.client().revision(Collection::Tables)).unwrap();
    let stale = pause_and_cut_off(&cluster, Role::Catalog);
    cluster.ok("run new.sql --into t --id new");

    let requests = [
        ("GET /api/v1/tables", String::new()),
        ("GET /api/v1/tables/t", String::new()),
        ("GET /api/v1/tables/t/files", String::new()),
        ("GET /api/v1/jobs/new.0.0", String::new()),
        ("GET /api/v1/replaced/old", String::new()),
        ("GET /iceberg/v1/namespaces/default/tables/t", String::new()),
        ("GET /api/v1/revisions/tables", String::new()),
        ("POST /api/v1/gc", String::new()),
        (
            &format!("POST /api/v1/tables/other/publish?revision={revision}"),
            json!({"as": "t"}).to_string(),
        ),
        (&format!("DELETE /api/v1/tables/t?revision={revision}"), String::new()),
    ];
    wake_with_requests(&cluster, stale, &requests);

    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    assert_eq!(cluster.numbers("other"), numbers(0..2, |n| n));
}
