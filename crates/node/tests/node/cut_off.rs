//! A store that half keeps the writes that are cut off, as a distributed MinIO does, loses nothing
//! that was acknowledged. Time is simulated.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rebundle_model::FORMAT_VERSION;
use rebundle_model::state::Change;
use rebundle_node::checks::Bucket;
use rebundle_node::register::Register;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use crate::checks::in_memory;
use crate::faulty::{Fault, Faulty};
use crate::state::{LONG, World, anchor, put};

#[tokio::test(start_paused = true)]
async fn every_acknowledged_write_outlasts_the_objects_that_were_half_kept() {
    for part in ["/wal/", "/compacted/", "/manifest/", "/db/", ""] {
        for writes in [1, 2, 3, 600] {
            let world = World::new().await;
            let (store, standby) = world.standby("a", Fault::HalfKeeps(part, 2));
            let state = timeout(LONG, standby).await.unwrap().unwrap().unwrap();
            for n in 0..writes {
                let commit = state.commit(vec![put(&format!("{n:03}"), n)]);
                timeout(LONG, commit).await.expect(part).unwrap();
            }
            store.set(Fault::HANG);
            assert!(store.lose_what_was_half_kept().await > 0, "{part}");
            let (_, successor) = world.active("b").await;
            assert_eq!(successor.scan("").await.unwrap().len(), writes as usize, "{part}");
            sleep(LONG).await;
            successor.confirm().await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_reported_or_read_while_the_store_acknowledges_nothing() {
    let world = World::new().await;
    let (store, state) = world.active("a").await;
    store.set(Fault::HalfKeeps("/db/", 1));
    let mut commit = Box::pin(state.commit(vec![put("k", 1)]));
    assert!(timeout(Duration::from_mins(1), &mut commit).await.is_err());
    let read = timeout(Duration::from_mins(1), state.get("k")).await;
    assert!(!matches!(read, Ok(Ok(Some(_)))));
    store.set(Fault::None);
    commit.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_successor_does_not_depend_on_the_log_that_it_inherits() {
    let world = World::new().await;
    let (store, state) = world.active("a").await;
    state.commit(vec![put("k", 1)]).await.unwrap();
    store.set(Fault::HANG);
    let inherited = world.paths("/wal/").await;
    let (store, _state) = world.active("b").await;
    store.set(Fault::HANG);
    for path in inherited {
        world.0.delete(&path).await.unwrap();
    }
    assert_eq!(world.active("c").await.1.get("k").await.unwrap().unwrap(), b"1");
}

#[tokio::test(start_paused = true)]
async fn a_passing_404_does_not_cut_the_log_short() {
    let world = World::new().await;
    let (_, state) = world.active("a").await;
    state.commit(vec![put("k", 1)]).await.unwrap();
    drop(state);
    let (store, standby) = world.standby("a", Fault::Denies("/wal/"));
    sleep(Duration::from_secs(25)).await;
    store.set(Fault::None);
    assert_eq!(standby.await.unwrap().unwrap().get("k").await.unwrap().unwrap(), b"1");
}

#[tokio::test(start_paused = true)]
async fn the_state_overwrites_nothing_and_sends_no_parts() {
    let world = World::new().await;
    let (store, state) = world.active("a").await;
    for round in 0..6 {
        let noise = || (0..1 << 20).map(|_| rand::random()).collect();
        let large = |n| Change { key: format!("{round}/{n}"), value: Some(noise()) };
        state.commit((0..2).map(large).collect()).await.unwrap();
        for _ in 0..256 {
            state.confirm().await.unwrap();
        }
    }
    sleep(LONG).await;
    assert_eq!(state.scan("").await.unwrap().len(), 12);
    let mut replacing = store.replacing_writes();
    replacing.retain(|path| path.as_ref().contains("/db/"));
    assert_eq!(replacing, []);
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_is_destroyed_or_denied_is_only_silence() {
    let world = World::new().await;
    let destroy = async || {
        for path in world.paths("lease").await {
            world.0.delete(&path).await.unwrap();
        }
    };
    let (store, state) = world.active("a").await;
    let (standby_store, standby) = world.standby("b", Fault::None);
    standby_store.set(Fault::Denies("lease"));
    sleep(Duration::from_secs(15)).await;
    standby_store.set(Fault::None);
    destroy().await;
    sleep(LONG).await;
    state.commit(vec![put("k", 1)]).await.unwrap();
    assert!(!standby.is_finished());

    store.set(Fault::HANG);
    destroy().await;
    let successor = timeout(LONG, standby).await.unwrap().unwrap().unwrap();
    assert_eq!(successor.get("k").await.unwrap().unwrap(), b"1");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_stopped_excluding_is_refused_before_the_takeover_writes() {
    let world = World::new().await;
    let before = world.paths("/db/").await;
    let halt = world.standby("a", Fault::IgnoreIfAbsent).1.await.unwrap().err().unwrap();
    assert!(halt.to_string().ends_with("let several writers create one object"), "{halt}");
    assert_eq!(world.paths("/db/").await, before);
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_may_be_cut_off_at_any_write() {
    for (format, puts) in [1, 2].into_iter().flat_map(|it| (0..3).map(move |puts| (it, puts))) {
        let ((store, access), cluster) = (in_memory(Fault::None), Uuid::new_v4());
        let (bucket, path) = (Bucket::new(&*store, &access), "identity.json".into());
        let old = serde_json::json!({ "format": format, "cluster": cluster }).to_string();
        store.put(&path, old.into()).await.unwrap();
        store.set(Fault::KillsAt(store.puts() + puts));
        assert!(timeout(LONG, bucket.raise_format(cluster)).await.is_err());
        store.set(Fault::None);
        store.lose_what_was_half_kept().await;

        bucket.belongs_to(cluster).await.unwrap();
        bucket.raise_format(cluster).await.unwrap();
        let raised = store.get(&path).await.unwrap().bytes().await.unwrap();
        let raised: serde_json::Value = serde_json::from_slice(&raised).unwrap();
        assert_eq!(raised["format"], FORMAT_VERSION);
    }
}

#[tokio::test(start_paused = true)]
async fn a_register_keeps_each_acknowledged_change_of_racing_writers() {
    let inner = Arc::new(InMemory::new());
    let store = Faulty::over(&inner, Fault::HalfKeeps("", 3));
    let register = Register::new(&*store, "register".into());
    let add = |byte: u8| {
        register.update(move |old| {
            let old = old.cloned().unwrap_or_default();
            (!old.contains(&byte)).then(|| Bytes::from([&old[..], &[byte]].concat()))
        })
    };
    for round in 0..20 {
        for outcome in timeout(LONG, join_all((0..4).map(|n| add(4 * round + n)))).await.unwrap() {
            outcome.unwrap();
        }
        store.lose_what_was_half_kept().await;
        assert_eq!(register.read().await.unwrap().value.unwrap().len(), 4 * (round as usize + 1));
    }
    assert_eq!(store.replacing_writes(), []);
}

#[tokio::test(start_paused = true)]
async fn a_register_refuses_a_writer_whose_number_has_been_pruned() {
    let store = InMemory::new();
    let register = Register::new(&store, "register".into());
    let stale = register.read().await.unwrap();
    for _ in 0..100 {
        register.update(|_| Some("new".into())).await.unwrap();
    }
    assert!(register.write(&stale, "stale".into()).await.unwrap().is_none());
    assert_eq!(register.read().await.unwrap().value.unwrap(), "new");
}

#[tokio::test(start_paused = true)]
async fn a_deposed_writer_acknowledges_nothing_even_if_the_store_lets_it_past_the_fence() {
    let world = World::new().await;
    let (store, old) = world.active("a").await;
    old.confirm().await.unwrap();
    store.set(Fault::HANG);
    let (before, commit) = (world.paths("/wal/").await, old.commit(vec![put("k", 1)]));
    let (_, _new) = world.active("b").await;
    for fence in world.paths("/wal/").await.iter().filter(|path| !before.contains(path)) {
        world.0.delete(fence).await.unwrap();
    }
    store.set(Fault::HangExcept("/wal/"));
    let mut commit = Box::pin(commit);
    assert!(timeout(Duration::from_secs(5), &mut commit).await.is_err());
    store.set(Fault::None);
    assert!(commit.await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_write_that_the_store_lets_past_the_fence_leaves_no_mark_to_halt_the_successor() {
    let (world, data) = (World::new().await, Arc::new(InMemory::new()));
    let (store, mut old) = world.active("a").await;
    anchor(&mut old, data.clone()).await.unwrap();
    store.set(Fault::HANG);
    let (before, commit) = (world.paths("/wal/").await, old.commit(vec![put("k", 1)]));
    let (_, mut new) = world.active("b").await;
    for fence in world.paths("/wal/").await.iter().filter(|path| !before.contains(path)) {
        world.0.delete(fence).await.unwrap();
    }
    store.set(Fault::HangExcept("/wal/"));
    assert!(timeout(Duration::from_secs(5), commit).await.is_err());
    anchor(&mut new, data).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_half_kept_fence_that_is_lost_behind_the_next_one_halts_nobody() {
    let world = World::new().await;
    let (store, state) = world.active("a").await;
    state.commit(vec![put("k", 1)]).await.unwrap();
    store.set(Fault::HANG);
    let last = world.paths("/wal/").await.pop().unwrap();
    let number: u64 = last.filename().unwrap().strip_suffix(".sst").unwrap().parse().unwrap();
    let beyond_a_hole = last.parent().unwrap().join(format!("{:020}.sst", number + 2));
    world.0.put(&beyond_a_hole, "".into()).await.unwrap();

    let (_, successor) = world.active("b").await;
    assert_eq!(successor.get("k").await.unwrap().unwrap(), b"1");
    successor.commit(vec![put("k", 2)]).await.unwrap();
    drop(successor);
    assert_eq!(world.active("b").await.1.get("k").await.unwrap().unwrap(), b"2");
}

/// As a versioned MinIO does for a while after one of its machines has restarted.
#[tokio::test(start_paused = true)]
async fn an_old_version_of_the_lease_halts_no_standby_while_the_state_is_whole() {
    for has_a_holder in [false, true] {
        let world = World::new().await;
        let lease = &world.paths("lease").await[0];
        let read = async || world.0.get(lease).await.unwrap().bytes().await.unwrap();
        let vacant = read().await;
        let (store, state) = world.active("a").await;
        let old = if has_a_holder { read().await } else { vacant };
        let (_, standby) = world.standby("b", Fault::None);
        state.commit(vec![put("k", 1)]).await.unwrap();
        sleep(Duration::from_secs(30)).await;

        store.set(Fault::HANG);
        world.0.put(lease, old.into()).await.unwrap();
        let successor = timeout(LONG, standby).await.unwrap().unwrap().unwrap();
        assert_eq!(successor.get("k").await.unwrap().unwrap(), b"1");
    }
}

#[tokio::test(start_paused = true)]
async fn a_register_that_has_lost_its_value_gives_no_older_one() {
    let world = World(Arc::default());
    let register = Register::new(&*world.0, "register".into());
    for value in ["old", "new"] {
        register.update(|_| Some(value.into())).await.unwrap();
    }
    let newest_value = world.paths("register").await.into_iter().nth_back(1).unwrap();
    world.0.delete(&newest_value).await.unwrap();
    assert_eq!(register.read().await.unwrap().value.unwrap(), "");
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_of_a_register_outlasts_the_pruning_of_what_it_listed() {
    let store = Arc::new(InMemory::new());
    let register = Register::new(&*store, "register".into());
    register.update(|_| Some("old".into())).await.unwrap();
    let delays = ThrottleConfig { wait_get_per_call: LONG, ..ThrottleConfig::default() };
    let slow = ThrottledStore::new(store.clone(), delays);
    let slow = Register::new(&slow, "register".into());
    let mut reading = Box::pin(slow.read());
    assert!(timeout(LONG / 2, &mut reading).await.is_err());
    for _ in 0..100 {
        register.update(|_| Some("new".into())).await.unwrap();
    }
    assert_eq!(reading.await.unwrap().value.unwrap(), "new");
}

#[tokio::test(start_paused = true)]
async fn a_writer_and_then_its_successor_may_each_be_killed_in_any_write() {
    for fatal in 0.. {
        let world = World::new().await;
        let (store, state) = world.active("a").await;
        state.commit(vec![put("k", 1)]).await.unwrap();
        store.set(Fault::KillsIn("/wal/", 0));
        assert!(timeout(Duration::from_secs(1), state.commit(vec![put("cut", 1)])).await.is_err());
        let (second, successor) = world.standby("b", Fault::KillsIn("/db/", fatal));
        let has_survived = timeout(Duration::from_mins(1), successor).await.is_ok();
        second.set(Fault::HANG);
        assert_eq!(store.lose_what_was_half_kept().await, 1);

        let (_, third) = world.active("c").await;
        assert_eq!(third.get("k").await.unwrap().unwrap(), b"1", "{fatal}");
        if has_survived {
            assert!(fatal > 3);
            break;
        }
    }
}
