//! How soon a standby takes over, by whether the holder answers on its port.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Condition, Proxy};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::cluster::{Fixture, soon};
use crate::faulty::{Fault, Faulty};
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

/// What a holder writes each second.
const RENEWAL: &str = "lease.json";
/// What a standby writes at each poll, two a second, from the third that shows no renewal.
const SUSPICION: &str = "probe";

fn writes(store: &Faulty, name: &str) -> usize {
    store.replacing_writes().iter().filter(|path| path.filename() == Some(name)).count()
}

async fn until_it_writes(store: &Faulty, more: usize, name: &str) {
    let due = writes(store, name) + more;
    soon(async {
        while writes(store, name) < due {
            sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_paused_holder_is_replaced_in_seconds_but_not_one_whose_renewal_is_only_late() {
    let (world, (url, is_paused)) = (World::new().await, port().await);
    let (store, state) = world.active(&url).await;
    let (standbys_store, standby) = world.standby("b", Fault::None);
    until_it_writes(&store, 2, RENEWAL).await;

    store.set(Fault::HANG);
    until_it_writes(&standbys_store, 9, SUSPICION).await;
    store.set(Fault::None);
    state.confirm().await.unwrap();
    until_it_writes(&store, 2, RENEWAL).await;

    // Nor one that is only cut off from the standby.
    is_paused.store(true, Ordering::Relaxed);
    until_it_writes(&store, 4, RENEWAL).await;
    assert!(!standby.is_finished());

    let before = writes(&standbys_store, SUSPICION);
    store.set(Fault::HANG);
    standby.await.unwrap().unwrap();
    // Silence alone takes 13.
    assert_eq!(writes(&standbys_store, SUSPICION) - before, 2);
}

#[tokio::test]
async fn a_quiet_link_is_left_as_soon_as_another_node_is_active() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let logger = tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).finish();
    let _logging = tracing::subscriber::set_default(logger);
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Scheduler).await;
    let address = node.url().trim_start_matches("http://").parse().unwrap();
    let (first, second) = (Proxy::start(address).await, Proxy::start(address).await);
    second.set(Condition::Cut);
    let mut dialer = fixture.worker_dialer(&[&first.url(), &second.url()]);
    let mut link = soon(dialer.connect::<String, String>()).await.unwrap();

    first.set(Condition::Cut);
    second.set(Condition::Healthy);
    assert_eq!(soon(link.rx.recv()).await, None);
    let log = std::fs::read_to_string(log).unwrap();
    assert!(log.contains("a link closed: another node has taken over"), "{log}");
}
