//! Durability, fencing and takeover. Time is simulated, so minutes pass at once.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all};
use futures::{FutureExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_model::state::{Change, Ticket};
use rebundle_node::state::{Anchor, Home};
use rebundle_node::{Ended, Halt, Settings, State};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use crate::checks::in_memory;
use crate::faulty::{Fault, Faulty};

pub const LONG: Duration = Duration::from_mins(10);

pub struct World(pub Arc<InMemory>);

impl World {
    pub async fn new() -> Self {
        let store = Arc::new(InMemory::new());
        Home::new(store.clone(), Uuid::nil(), Role::Catalog).create().await.unwrap();
        Self(store)
    }

    /// `name` is no URL, so nobody can tell whether this process is dead or paused.
    pub fn standby(
        &self,
        name: &str,
        fault: Fault,
    ) -> (Arc<Faulty>, JoinHandle<Result<State, Halt>>) {
        let store = Faulty::over(&self.0, fault);
        let (home, name) = (Home::new(store.clone(), Uuid::nil(), Role::Catalog), name.to_owned());
        (store, tokio::spawn(async move { home.take_over(&name).await }))
    }

    pub async fn active(&self, name: &str) -> (Arc<Faulty>, State) {
        let (store, standby) = self.standby(name, Fault::None);
        (store, timeout(LONG, standby).await.unwrap().unwrap().unwrap())
    }

    pub async fn paths(&self, part: &str) -> Vec<Path> {
        let all: Vec<_> = self.0.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
        all.into_iter().filter(|path| path.as_ref().contains(part)).collect()
    }
}

/// Has the state mark its changes in this data bucket.
pub async fn anchor(state: &mut State, store: Arc<dyn ObjectStore>) -> Result<(), Ended> {
    let (notes, settings) =
        (Default::default(), &Settings::new(Uuid::nil(), in_memory(Fault::None).1));
    Anchor { store, notes, settings, role: Role::Catalog }.claim(state).await
}

pub fn put(key: &str, value: u32) -> Change {
    Change::put(key.into(), &value)
}

fn keys(records: Vec<(String, Vec<u8>)>) -> Vec<String> {
    records.into_iter().map(|(key, _)| key).collect()
}

#[tokio::test(start_paused = true)]
async fn batches_apply_in_order_and_outlive_the_process() {
    let world = World::new().await;
    let (_, first) = world.active("a").await;
    first.submit(Ticket(1), vec![put("job/1", 1), put("job/2", 1), put("run/1", 1)]);
    first.submit(Ticket(2), vec![put("job/1", 2), Change::delete("job/2".into()), put("job/3", 1)]);
    first.submit(Ticket(3), Vec::new());
    first.durable().wait_for(|ticket| *ticket == Ticket(3)).await.unwrap();
    let (epoch, version) = (first.epoch(), first.version());
    drop(first);

    let (_, second) = world.active("a").await;
    assert!(second.epoch() > epoch);
    assert_eq!(second.version(), version);
    assert_eq!(second.get("job/1").await.unwrap().unwrap(), b"2");
    assert_eq!(keys(second.scan("").await.unwrap()), ["job/1", "job/3", "run/1"]);
    assert_eq!(keys(second.scan("job/").await.unwrap()), ["job/1", "job/3"]);
    assert_eq!(keys(second.scan_range("job/2".into().."z".into(), 1).await.unwrap()), ["job/3"]);
    assert_eq!(second.scan_range("z".into().."a".into(), 9).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_reported_or_read_before_it_is_durable() {
    let world = World::new().await;
    let (store, state) = world.active("a").await;
    let (before, version) = (state.snapshot().await.unwrap(), state.version());
    store.set(Fault::HangExcept("lease"));
    state.submit(Ticket(1), vec![put("k", 1)]);
    let mut confirmed = state.confirm().boxed();
    assert!(timeout(LONG, &mut confirmed).await.is_err());
    assert_eq!((*state.durable().borrow(), state.version()), (Ticket(0), version));
    assert_eq!(state.get("k").await.unwrap(), None);
    assert_eq!(state.scan("").await.unwrap(), []);
    let during = timeout(LONG, state.snapshot()).await.expect("it waits for no write").unwrap();
    assert_eq!(during.get("k").await.unwrap(), None);

    store.set(Fault::None);
    confirmed.await.unwrap();
    assert_eq!(before.get("k").await.unwrap(), None);
    assert_eq!(during.scan("").await.unwrap(), [], "it has changed between two reads");
    assert_eq!(keys(state.snapshot().await.unwrap().scan("").await.unwrap()), ["k"]);
}

#[tokio::test(start_paused = true)]
async fn concurrent_confirmations_share_a_write() {
    let world = World::new().await;
    let (store, state) = world.active("a").await;
    let before = store.puts();
    assert!(join_all((0..1000).map(|_| state.confirm())).await.iter().all(Result::is_ok));
    assert!((1..=3).contains(&(store.puts() - before)));
}

#[tokio::test(start_paused = true)]
async fn paused_writer_acknowledges_nothing_after_takeover_and_compaction() {
    let world = World::new().await;
    let (old_store, old) = world.active("a").await;
    old.commit(vec![put("k", 1)]).await.unwrap();
    old_store.set(Fault::HANG);
    let paused = Instant::now();
    let (_, new) = world.active("b").await;
    assert!(paused.elapsed() < Duration::from_secs(10));
    for value in 2..2000 {
        new.commit(vec![put("k", value)]).await.unwrap();
    }
    let logs = world.paths("/wal/").await.len();
    sleep(3 * LONG).await;
    assert!(world.paths("/wal/").await.len() < logs / 4, "the log was collected");

    // It wakes knowing nothing: it sees neither the lease nor the manifest, only its log.
    old_store.set(Fault::HangExcept("/wal/"));
    old.submit(Ticket(1), vec![put("stale", 1)]);
    assert!(timeout(LONG, old.confirm()).await.unwrap().is_err());
    assert_eq!(*old.durable().borrow(), Ticket(0));
    assert!(old.get("k").await.is_err());
    assert!(!old.ended().await.is::<Halt>());

    old_store.set(Fault::None);
    sleep(LONG).await;
    new.confirm().await.unwrap();
    drop(new);
    assert_eq!(world.active("b").await.1.scan("").await.unwrap(), [("k".into(), b"1999".into())]);
}

#[tokio::test(start_paused = true)]
async fn lost_put_replies_lose_no_write_and_end_no_term() {
    for fault in [Fault::LoseReplies, Fault::ResendUpdates, Fault::HalfKeeps("", 3)] {
        let world = World::new().await;
        let state = world.standby("a", fault).1.await.unwrap().unwrap();
        let (_, standby) = world.standby("b", fault);
        for n in 0..600 {
            state.commit(vec![put(&format!("{n:03}"), n)]).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        assert!(!standby.is_finished(), "{fault:?}");
        drop(state);
        let successor = timeout(LONG, standby).await.unwrap().unwrap().unwrap();
        assert_eq!(successor.scan("").await.unwrap().len(), 600);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_outage_only_delays() {
    for fault in [Fault::Down, Fault::Full, Fault::HANG] {
        let world = World::new().await;
        let (store, state) = world.active("a").await;
        let (standby_store, standby) = world.standby("b", Fault::None);
        sleep(Duration::from_secs(3)).await;
        store.set(fault);
        standby_store.set(fault);
        let mut commit = state.commit(vec![put("k", 1)]).boxed();
        assert!(timeout(LONG, &mut commit).await.is_err());

        // The standby notices first that the store is back.
        standby_store.set(Fault::None);
        sleep(Duration::from_secs(2)).await;
        store.set(Fault::None);
        commit.await.unwrap();
        sleep(LONG).await;
        state.confirm().await.unwrap();
        assert!(!standby.is_finished(), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn racing_standbys_leave_exactly_one_alive() {
    let world = World::new().await;
    let mut standbys: Vec<_> =
        (0..8).map(|n| world.standby(&format!("node {n}"), Fault::None).1).collect();
    for round in 0..7 {
        let (winner, _, rest) = select_all(standbys).await;
        let winner = winner.unwrap().unwrap();
        sleep(Duration::from_mins(1)).await;
        assert!(!rest.iter().any(JoinHandle::is_finished));
        assert_eq!(winner.scan("").await.unwrap().len(), round);
        winner.commit(vec![put(&round.to_string(), 0)]).await.unwrap();
        standbys = rest;
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_pauses_inside_its_takeover_deposes_nobody_later() {
    let world = World::new().await;
    let (slow_store, slow) = world.standby("slow", Fault::None);
    // It stops dead right after it has claimed the lease.
    slow_store.hang_after_puts(1);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(slow_store.puts(), 1);
    let (_, state) = world.active("b").await;
    slow_store.set(Fault::None);
    sleep(LONG).await;
    state.confirm().await.unwrap();
    assert!(!slow.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_missing_state_is_not_taken_for_a_new_one() {
    for part in ["/db/", "/"] {
        let world = World::new().await;
        for path in world.paths(part).await {
            world.0.delete(&path).await.unwrap();
        }
        let halt = world.standby("a", Fault::None).1.await.unwrap().err().unwrap();
        assert_eq!(halt.to_string(), "the catalog's state is missing from the store");
        assert_eq!(world.paths("/db/").await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_loss_between_two_renewals_halts_the_node_even_if_it_writes_on() {
    for writes_after in [0, 3] {
        let world = World::new().await;
        let (_, state) = world.active("a").await;
        let before = world.paths("/wal/").await;
        state.commit(vec![Change::put("acknowledged".into(), &1)]).await.unwrap();
        for path in world.paths("/wal/").await.iter().filter(|path| !before.contains(path)) {
            world.0.delete(path).await.unwrap();
        }
        for _ in 0..writes_after {
            state.confirm().await.unwrap();
        }
        let halt = timeout(LONG, state.ended()).await.unwrap().downcast::<Halt>().unwrap();
        assert!(halt.to_string().starts_with("the store has gone back in time"), "{halt}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_goes_back_under_running_nodes_halts_them() {
    let world = World::new().await;
    let (_, state) = world.active("a").await;
    let (_, standby) = world.standby("b", Fault::None);
    let backup = world.0.fork();
    let lease = &world.paths("lease").await[0];
    let old = backup.get(lease).await.unwrap().bytes().await.unwrap();
    state.commit(vec![put("k", 1)]).await.unwrap();
    sleep(Duration::from_secs(30)).await;

    // A late copy of a renewal that the store lets pass is not that.
    world.0.put(lease, old.clone().into()).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    state.confirm().await.unwrap();
    assert!(!standby.is_finished());

    world.0.put(lease, old.into()).await.unwrap();
    for path in world.paths("/db/").await {
        if backup.head(&path).await.is_err() {
            world.0.delete(&path).await.unwrap();
        }
    }

    let halt = state.ended().await.downcast::<Halt>().unwrap();
    assert!(halt.to_string().starts_with("the store has gone back in time"), "{halt}");
    assert!(standby.await.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn a_long_run_of_small_writes_does_not_slow_a_takeover_on_a_distant_store() {
    let world = World::new().await;
    let (_, state) = world.active("a").await;
    for value in 0..4000 {
        state.commit(vec![put("k", value)]).await.unwrap();
        sleep(Duration::from_millis(10)).await;
    }
    drop(state);

    let trip = Duration::from_millis(20);
    let delays = ThrottleConfig {
        wait_get_per_call: trip,
        wait_put_per_call: trip,
        wait_list_per_call: trip,
        ..ThrottleConfig::default()
    };
    let distant = Arc::new(ThrottledStore::new(world.0.clone(), delays));
    let started = Instant::now();
    let state = Home::new(distant, Uuid::nil(), Role::Catalog).take_over("a").await.unwrap();
    assert_eq!(state.get("k").await.unwrap().unwrap(), b"3999");
    assert!(started.elapsed() < Duration::from_secs(3), "{:?} simulated", started.elapsed());
}

/// Each process starts its clock at the real time, so simulated time puts the older one ahead.
#[tokio::test(start_paused = true)]
async fn a_standby_whose_clock_is_minutes_behind_writes_at_once() {
    let world = World::new().await;
    for term in 0..3 {
        let (_, state) = world.active("a").await;
        let took_over = Instant::now();
        state.commit(vec![put("term", term)]).await.unwrap();
        assert!(took_over.elapsed() < Duration::from_secs(1));
        // Enough for tables to be flushed and compacted, before and after the clock runs on.
        for _ in 0..2 {
            for write in 0..1500 {
                state.commit(vec![put("job", write)]).await.unwrap();
            }
            sleep(LONG).await;
        }
        state.confirm().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_takes_two_round_trips_and_a_confirmation_one() {
    let (world, trip) = (World::new().await, Duration::from_millis(20));
    let delays = ThrottleConfig {
        wait_get_per_call: trip,
        wait_put_per_call: trip,
        ..ThrottleConfig::default()
    };
    let distant = Arc::new(ThrottledStore::new(world.0.clone(), delays));
    let home = Home::new(distant.clone(), Uuid::nil(), Role::Catalog);
    let mut state = home.take_over("a").await.unwrap();
    anchor(&mut state, distant).await.unwrap();
    for value in 0..50 {
        let began = Instant::now();
        state.commit(vec![put("k", value)]).await.unwrap();
        assert_eq!(began.elapsed(), 2 * trip);
        state.confirm().await.unwrap();
        assert_eq!(began.elapsed(), 3 * trip);
        state.submit(Ticket(value.into()), vec![put("k", value)]);
        tokio::task::yield_now().await;
        state.flushed().await.unwrap();
        assert_eq!((began.elapsed(), *state.durable().borrow()), (5 * trip, Ticket(value.into())));
    }
}
