//! Links: delivery, finding the active node, silence, and noticing a store that has gone back.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_node::link::Dialer;
use rebundle_node::{Halt, Link, Node};
use rebundle_testkit::{Condition, Proxy};
use tokio::net::TcpListener;

use crate::cluster::{Fixture, activate, http, soon};

async fn connect(dialer: &mut Dialer) -> Link<String, String> {
    soon(dialer.connect()).await.unwrap()
}

async fn round_trip(link: &mut Link<String, String>) {
    assert!(link.tx.send("ping".into()));
    assert_eq!(soon(link.rx.recv()).await.unwrap(), "ping");
}

#[tokio::test]
async fn messages_of_any_allowed_size_arrive_in_order() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Scheduler).await;
    let Link { tx, mut rx } = connect(&mut fixture.worker_dialer(&[node.url()])).await;
    let message = |n: usize| n.to_string().repeat(if n % 1000 == 999 { 1 << 20 } else { 1 });
    assert!((0..5000).all(|n| tx.send(message(n))));
    for n in 0..5000 {
        assert!(soon(rx.recv()).await.unwrap() == message(n), "message {n}");
    }
}

#[tokio::test]
async fn a_burst_of_large_messages_waits_its_turn() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Scheduler).await;
    let Link { tx, mut rx } = connect(&mut fixture.worker_dialer(&[node.url()])).await;
    let sizes = [65 << 20, 40 << 20, 40 << 20, 1];
    assert!(sizes.iter().all(|size| tx.send("x".repeat(*size))));
    for size in sizes {
        assert_eq!(rx.recv().await.unwrap().len(), size);
    }
}

#[tokio::test]
async fn the_dialer_follows_a_takeover_past_a_paused_node() {
    let fixture = Fixture::new().await;
    // Like a paused process, this accepts connections and never answers.
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let paused_url = format!("http://{}", paused.local_addr().unwrap());
    let standby = fixture.standby(Role::Scheduler).await;
    let (first, first_state) = fixture.active(Role::Scheduler).await;
    let mut dialer = fixture.worker_dialer(&[&paused_url, standby.url(), first.url()]);
    let mut link = connect(&mut dialer).await;
    first_state.confirm().await.unwrap();
    round_trip(&mut link).await;

    first.stop();
    assert_eq!(soon(link.rx.recv()).await, None);
    assert!(!link.tx.send("late".into()));
    let (state, mut link) = tokio::join!(activate(&standby), connect(&mut dialer));
    round_trip(&mut link).await;
    state.confirm().await.unwrap();
}

#[tokio::test]
async fn a_link_cut_in_either_direction_closes_and_an_idle_one_does_not() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Scheduler).await;
    let mut idle = connect(&mut fixture.worker_dialer(&[node.url()])).await;
    let cut_one_way = async |cut| {
        let proxy = Proxy::start(node.url().trim_start_matches("http://").parse().unwrap()).await;
        let mut link = connect(&mut fixture.worker_dialer(&[&proxy.url()])).await;
        round_trip(&mut link).await;
        proxy.set(cut);
        assert_eq!(soon(link.rx.recv()).await, None);
    };
    tokio::join!(cut_one_way(Condition::RequestsCut), cut_one_way(Condition::RepliesCut));
    tokio::time::sleep(Duration::from_secs(1)).await;
    round_trip(&mut idle).await;
}

#[tokio::test]
async fn a_users_token_opens_no_link() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Scheduler).await;
    let standby = fixture.standby(Role::Scheduler).await;
    let urls = [standby.url().into(), node.url().into()];
    for token in [fixture.cluster.operator_token.clone(), "rb_unknown".to_owned().into()] {
        let mut settings = fixture.cluster.settings(Role::Worker, &urls, &[]);
        settings.token = Some(token);
        let mut dialer = Dialer::new(&settings, Role::Scheduler).unwrap();
        let halt = soon(dialer.connect::<(), ()>()).await.err().unwrap();
        assert!(halt.to_string().ends_with("refused this node's token"), "{halt}");
    }
}

/// Writes catalog state that a worker then hears of through the scheduler, and loses it.
#[tokio::test]
async fn a_worker_remembers_enough_to_halt_a_catalog_whose_store_went_back() {
    let fixture = Fixture::new().await;
    let store = rebundle_s3::connect(&fixture.store.access()).unwrap();
    let logs = async || -> Vec<_> {
        let folder = format!("state/{}/catalog/db/wal", fixture.cluster.id).into();
        store.list(Some(&folder)).map_ok(|it| it.location).try_collect().await.unwrap()
    };
    let standby_pair = async || {
        let catalog = fixture.standby(Role::Catalog).await;
        let settings = fixture.cluster.settings(Role::Scheduler, &[], &[catalog.url().into()]);
        let settings = rebundle_node::Settings { allow_shared_state: true, ..settings };
        (catalog, Node::start(Role::Scheduler, settings).await.unwrap())
    };
    let ((catalog, scheduler), (next_catalog, next_scheduler)) =
        tokio::join!(standby_pair(), standby_pair());
    let (state, _) = tokio::join!(activate(&catalog), activate(&scheduler));
    let mut to_catalog = connect(&mut scheduler.dialer(Role::Catalog).unwrap()).await;
    let mut worker = fixture.worker_dialer(&[scheduler.url(), next_scheduler.url()]);
    let mut to_scheduler = connect(&mut worker).await;

    let backup = logs().await;
    for _ in 0..5 {
        state.confirm().await.unwrap();
    }
    round_trip(&mut to_catalog).await;
    round_trip(&mut to_scheduler).await;
    catalog.stop();
    scheduler.stop();
    for log in logs().await.iter().filter(|log| !backup.contains(log)) {
        store.delete(log).await.unwrap();
    }

    let (state, _) = tokio::join!(activate(&next_catalog), activate(&next_scheduler));
    // New writes pass the lost ones before anyone connects.
    for _ in 0..10 {
        state.confirm().await.unwrap();
    }
    let _to_scheduler = connect(&mut worker).await;
    let mut dialer = next_scheduler.dialer(Role::Catalog).unwrap();
    let halt = tokio::select! {
        _ = dialer.connect::<(), ()>() => panic!("the catalog accepted a link"),
        error = soon(state.ended()) => error.downcast::<Halt>().unwrap(),
    };
    assert_eq!(
        halt.to_string(),
        "the store has gone back in time: another node saw the catalog's state at version 7, but \
         the store held version 2"
    );
}

#[tokio::test]
async fn a_deposed_node_that_hears_of_its_successor_raises_no_alarm() {
    let fixture = Fixture::new().await;
    let (old, old_state) = fixture.active(Role::Scheduler).await;
    // A successor opens the state. The lease is untouched, so the old node has no idea.
    let store = std::sync::Arc::new(rebundle_s3::connect(&fixture.store.access()).unwrap());
    let path = format!("state/{}/scheduler/db", fixture.cluster.id);
    let _successor = slatedb::Db::open(path, store).await.unwrap();

    let seen = serde_json::json!({"scheduler": {"version": 7, "term": uuid::Uuid::nil()}});
    let response = http()
        .get(format!("{}{}", old.url(), rebundle_node::link::WORKER_PATH))
        .bearer_auth(fixture.cluster.worker_token.expose())
        .header("rebundle-seen", seen.to_string())
        .header("rebundle-release", rebundle_model::release::RELEASE)
        .header("connection", "upgrade")
        .header("upgrade", "websocket")
        .header("sec-websocket-version", "13")
        .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
    assert_eq!(response.send().await.unwrap().status(), 503);
    assert!(!soon(old_state.ended()).await.is::<Halt>());
}
