//! A damaged state halts its node, and a passing error does not. Time is simulated.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_node::{Halt, State};
use tokio::time::{sleep, timeout};

use crate::faulty::Fault;
use crate::state::{LONG, World, put};

/// Enough writes for the memtable to be flushed.
async fn fill_a_table(state: &State) {
    for _ in 0..256 {
        state.confirm().await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
}

/// A state with the records `old/N` in a table that a takeover has no need to read.
async fn with_an_old_table() -> (World, Path) {
    let world = World::new().await;
    let (_, state) = world.active("a").await;
    let before = world.paths("/compacted/").await;
    state.commit((0..5000).map(|n| put(&format!("old/{n}"), n)).collect()).await.unwrap();
    fill_a_table(&state).await;
    let table = world.paths("/compacted/").await.into_iter().find(|it| !before.contains(it));
    state.confirm().await.unwrap();
    (world, table.unwrap())
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    Deleted,
    Halved,
    Zeroed,
    OneBit,
}

impl Damage {
    const ALL: [Self; 4] = [Self::Deleted, Self::Halved, Self::Zeroed, Self::OneBit];

    async fn befall(self, world: &World, path: &Path) {
        let mut bytes = world.0.get(path).await.unwrap().bytes().await.unwrap().to_vec();
        match self {
            Self::Deleted => return world.0.delete(path).await.unwrap(),
            Self::Halved => bytes.truncate(bytes.len() / 2),
            Self::Zeroed => bytes.fill(0),
            Self::OneBit => *bytes.iter_mut().take(101).last().unwrap() ^= 1,
        }
        world.0.put(path, bytes.into()).await.unwrap();
    }
}

async fn assert_halts(state: &State, table: &Path) {
    let ended = timeout(LONG, state.ended()).await.expect("the term ends");
    let halt = ended.downcast::<Halt>().unwrap().to_string();
    assert!(halt.starts_with("the catalog's state is damaged"), "{halt}");
    assert!(halt.contains(table.as_ref()), "{halt}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_state_halts_its_standby() {
    for part in ["/manifest/", "/wal/"] {
        let world = World::new().await;
        let (_, state) = world.active("a").await;
        state.commit(vec![put("k", 1)]).await.unwrap();
        drop(state);
        sleep(Duration::from_secs(1)).await;
        for path in world.paths(part).await {
            world.0.put(&path, vec![7; 100].into()).await.unwrap();
        }
        let standby =
            tokio::time::timeout(Duration::from_hours(1), world.standby("b", Fault::None).1);
        let halt = standby.await.expect(part).unwrap().err().unwrap();
        assert!(halt.to_string().starts_with("the catalog's state is damaged"), "{halt}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_is_cut_short_halts_a_standby() {
    for part in ["/manifest/", "/compactions/"] {
        let (world, _) = with_an_old_table().await;
        // The last writer may add a manifest as it closes.
        sleep(LONG).await;
        let newest = world.paths(part).await.into_iter().max().unwrap();
        Damage::Halved.befall(&world, &newest).await;
        let standby = timeout(LONG, world.standby("b", Fault::None).1);
        let halt = standby.await.expect(part).unwrap().err().expect(part);
        assert!(halt.to_string().starts_with("the catalog's state is damaged"), "{halt}");
    }
}

#[tokio::test(start_paused = true)]
async fn any_changed_byte_in_a_manifest_halts_a_standby() {
    for part in ["/manifest/", "/compactions/"] {
        for at in 0.. {
            let world = World::new().await;
            drop(world.active("a").await);
            sleep(LONG).await;
            let newest = world.paths(part).await.into_iter().max().expect(part);
            let stored = world.0.get(&newest).await.unwrap();
            let metadata = stored.attributes.clone();
            let mut bytes = stored.bytes().await.unwrap().to_vec();
            let is_changed = bytes.get_mut(at).map(|byte| *byte ^= 4).is_some();
            world.0.put_opts(&newest, bytes.into(), metadata.into()).await.unwrap();
            let standby = timeout(LONG, world.standby("b", Fault::None).1).await;
            let halt = standby.unwrap_or_else(|_| panic!("byte {at} of {newest} hangs it"));
            let halt = halt.unwrap().err().map(|halt| halt.to_string());
            // Past the last byte the object is stored again as it was, which must do no harm.
            if !is_changed {
                assert!(at > 10 && halt.is_none(), "{newest} of {at} bytes: {halt:?}");
                break;
            }
            let halt = halt.unwrap_or_else(|| panic!("byte {at} of {newest} does not halt it"));
            assert!(halt.starts_with("the catalog's state is damaged"), "{halt}");
        }
    }
}

/// As by a copy to a disk and back, which keeps each object's bytes and nothing else.
async fn restored_from_a_plain_copy(world: &World) -> World {
    let restored = World(Arc::default());
    for path in world.paths("").await {
        let bytes = world.0.get(&path).await.unwrap().bytes().await.unwrap();
        restored.0.put(&path, bytes.into()).await.unwrap();
    }
    restored
}

#[tokio::test(start_paused = true)]
async fn a_copy_without_metadata_opens_and_its_manifests_are_still_checked() {
    let (world, _) = with_an_old_table().await;
    sleep(LONG).await;
    let (_, state) = restored_from_a_plain_copy(&world).await.active("b").await;
    assert_eq!(state.scan("old/").await.unwrap().len(), 5000);
    state.confirm().await.unwrap();

    for part in ["/manifest/", "/compactions/"] {
        for damage in [Damage::Halved, Damage::Zeroed, Damage::OneBit] {
            let restored = restored_from_a_plain_copy(&world).await;
            let newest = restored.paths(part).await.into_iter().max().unwrap();
            damage.befall(&restored, &newest).await;
            let standby = timeout(LONG, restored.standby("b", Fault::None).1);
            let halt = standby.await.expect(part).unwrap().err().expect(part).to_string();
            assert!(halt.ends_with(&format!("{newest} fails its checksum")), "{halt}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damage_that_a_read_meets_after_a_takeover_halts_the_node() {
    for damage in Damage::ALL {
        for by_key in [true, false] {
            let (world, table) = with_an_old_table().await;
            damage.befall(&world, &table).await;
            let (_, state) = world.active("b").await;
            let read = async {
                match by_key {
                    true => state.get("old/0").await.map(drop),
                    false => state.snapshot().await.unwrap().scan("old/").await.map(drop),
                }
            };
            assert!(timeout(LONG, read).await.unwrap().is_err(), "{damage:?}");
            assert_halts(&state, &table).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damage_that_only_compaction_meets_halts_the_node() {
    for damage in Damage::ALL {
        let (world, table) = with_an_old_table().await;
        damage.befall(&world, &table).await;
        let (_, state) = world.active("b").await;
        for _ in 0..4 {
            fill_a_table(&state).await;
        }
        assert_halts(&state, &table).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_warmed_term_reads_recent_records_without_the_store() {
    let (world, _) = with_an_old_table().await;
    let (store, state) = world.active("b").await;
    state.warm().await;
    store.set(Fault::HideTables);
    assert_eq!(timeout(LONG, state.get("old/3000")).await.unwrap().unwrap().unwrap(), b"3000");
}

#[tokio::test(start_paused = true)]
async fn a_passing_error_only_delays_a_read() {
    let seconds = Duration::from_secs(5);
    for (fault, lasts) in
        [(Fault::HideTables, LONG), (Fault::Down, LONG), (Fault::GarbleTables, seconds)]
    {
        let (world, _) = with_an_old_table().await;
        let (store, state) = world.active("b").await;
        // Each spell is too short to be damage, and together they are not.
        for n in [1000, 2000, 3000, 4000] {
            store.set(fault);
            let key = format!("old/{n}");
            let mut read = state.get(&key).boxed();
            assert!(timeout(lasts, &mut read).await.is_err(), "{fault:?}");
            store.set(Fault::None);
            assert_eq!(read.await.unwrap().unwrap(), n.to_string().as_bytes());
        }
        sleep(LONG).await;
        state.confirm().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposed_process_does_not_take_its_successors_tidying_for_damage() {
    let (world, table) = with_an_old_table().await;
    let (old_store, old) = world.active("b").await;
    old_store.set(Fault::HANG);
    let (_, new) = world.active("c").await;
    for _ in 0..4 {
        fill_a_table(&new).await;
    }
    sleep(Duration::from_mins(1)).await;
    world.0.delete(&table).await.unwrap();

    old_store.set(Fault::HangExcept("/compacted"));
    assert!(timeout(LONG, old.get("old/0")).await.is_err());
    old_store.set(Fault::None);
    assert!(!old.ended().await.is::<Halt>());
    assert_eq!(new.scan("old/").await.unwrap().len(), 5000);
}

#[tokio::test(start_paused = true)]
async fn a_log_object_that_is_missing_or_emptied_halts_a_standby_wherever_it_is() {
    for (place, is_emptied) in (0..9).flat_map(|place| [(place, false), (place, true)]) {
        let world = World::new().await;
        let (store, state) = world.active("a").await;
        let before = world.paths("/wal/").await.len();
        for n in 0..10 {
            state.commit(vec![put(&n.to_string(), n)]).await.unwrap();
        }
        store.set(Fault::HANG);
        let victim = world.paths("/wal/").await.remove(before + place);
        match is_emptied {
            true => drop(world.0.put(&victim, "".into()).await.unwrap()),
            false => world.0.delete(&victim).await.unwrap(),
        }
        let log = world.paths("/wal/").await;
        let standby = timeout(LONG, world.standby("b", Fault::None).1).await.unwrap();
        let halt = standby.unwrap().err().expect("it took over").to_string();
        assert!(halt.contains("state is damaged") && halt.contains(victim.as_ref()), "{halt}");
        assert_eq!(world.paths("/wal/").await, log);
    }
}
