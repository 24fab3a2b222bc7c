//! How soon a standby takes over, by whether the holder answers on its port. The clock is real.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Condition, Proxy};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

use crate::cluster::{Fixture, soon};
use crate::faulty::Fault;
use crate::state::World;

/// A port whose process hangs up on every caller until it is paused.
async fn port() -> (String, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let is_paused = Arc::new(AtomicBool::new(false));
    let paused = is_paused.clone();
    tokio::spawn(async move {
        let mut unanswered = Vec::new();
        while let Ok((socket, _)) = listener.accept().await {
            unanswered.extend(paused.load(Ordering::Relaxed).then_some(socket));
        }
    });
    (url, is_paused)
}

#[tokio::test]
async fn a_paused_holder_is_replaced_in_seconds_but_not_one_whose_renewal_is_only_late() {
    let (world, (url, is_paused)) = (World::new().await, port().await);
    let (store, state) = world.active(&url).await;
    let (_, standby) = world.standby("b", Fault::None);
    sleep(Duration::from_secs(2)).await;

    store.set(Fault::HANG);
    sleep(Duration::from_secs(5)).await;
    store.set(Fault::None);
    state.confirm().await.unwrap();
    sleep(Duration::from_secs(2)).await;

    // Nor one that is only cut off from the standby.
    is_paused.store(true, Ordering::Relaxed);
    sleep(Duration::from_secs(4)).await;
    assert!(!standby.is_finished());

    let paused = Instant::now();
    store.set(Fault::HANG);
    standby.await.unwrap().unwrap();
    // Without the probe it takes 7 s at least.
    assert!(paused.elapsed() < Duration::from_secs(6), "{:?}", paused.elapsed());
}

#[tokio::test]
async fn a_quiet_link_is_left_as_soon_as_another_node_is_active() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Scheduler).await;
    let address = node.url().trim_start_matches("http://").parse().unwrap();
    let (first, second) = (Proxy::start(address).await, Proxy::start(address).await);
    second.set(Condition::Cut);
    let mut dialer = fixture.worker_dialer(&[&first.url(), &second.url()]);
    let mut link = soon(dialer.connect::<String, String>()).await.unwrap();

    let cut = Instant::now();
    first.set(Condition::Cut);
    second.set(Condition::Healthy);
    assert_eq!(soon(link.rx.recv()).await, None);
    // Silence alone closes it after 6 s at least.
    assert!(cut.elapsed() < Duration::from_millis(5500), "{:?}", cut.elapsed());
}
