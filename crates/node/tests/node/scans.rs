//! What a scan costs the store. Time is simulated.

use std::sync::Arc;
use std::time::Duration;

use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rebundle_model::api::nodes::Role;
use rebundle_model::state::Change;
use rebundle_node::State;
use rebundle_node::state::Home;
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::state::World;

const PAGE: usize = 1000;

fn key(place: usize) -> String {
    format!("job/{place:020}")
}

/// Leaves the changes in tables on the store, and none in memory.
async fn flush(state: &State, changes: impl Iterator<Item = Change>) {
    state.commit(changes.collect()).await.unwrap();
    for _ in 0..256 {
        state.confirm().await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
}

/// Random, so that they are as large in the store.
fn records(count: usize, bytes: usize) -> impl Iterator<Item = Change> {
    (0..count).map(move |place| Change { key: key(place), value: Some(noise(bytes)) })
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise
}

#[tokio::test(start_paused = true)]
async fn records_of_one_shape_take_a_fraction_of_their_size_in_the_store() {
    let record = |place| {
        let outcome = serde_json::json!({ "committed": { "rows": rand::random::<u16>() } });
        let job = serde_json::json!({ "manifest": { "files": [] }, "outcome": outcome });
        Change::put(key(place), &serde_json::json!({ "bundle": place, "generations": [job] }))
    };
    let (world, records) = (World::new().await, Vec::from_iter((0..10_000).map(record)));
    let (store, state) = world.active("a").await;
    let bytes: usize = records.iter().flat_map(|it| &it.value).map(Vec::len).sum();
    flush(&state, records.into_iter()).await;
    let before = store.table_bytes_read();
    assert_eq!(state.scan("job/").await.unwrap().len(), 10_000);
    let share = (store.table_bytes_read() - before) as f64 / bytes as f64;
    assert!((0.02..0.25).contains(&share), "{share}");
}

#[tokio::test(start_paused = true)]
async fn paging_through_records_fetches_each_about_once() {
    for (count, bytes) in [(5_000, 200), (40_000, 200), (40_000, 500)] {
        let world = World::new().await;
        let (store, state) = world.active("a").await;
        flush(&state, records(count, bytes)).await;

        let before = store.table_bytes_read();
        for first in (0..count).step_by(PAGE) {
            let page = state.scan_range(key(first)..key(count), PAGE).await.unwrap();
            assert!(page.into_iter().map(|(key, _)| key).eq((first..first + PAGE).map(key)));
        }
        let times = (store.table_bytes_read() - before) as f64 / (count * bytes) as f64;
        assert!((1.0..2.0).contains(&times), "{count} records were fetched {times:.1} times");
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_behind_many_tombstones_or_of_large_records_takes_few_round_trips() {
    for (count, bytes, deleted, limit) in [(200, 200_000, 0, 200), (40_000, 500, 39_999, 1)] {
        let world = World::new().await;
        let wait_get_per_call = Duration::from_millis(25);
        let distant = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
        let store = Arc::new(ThrottledStore::new(world.0.clone(), distant));
        let state = Home::new(store, Uuid::nil(), Role::Catalog).take_over("a").await.unwrap();
        flush(&state, records(count, bytes)).await;
        flush(&state, (0..deleted).map(key).map(Change::delete)).await;

        let started = Instant::now();
        let page = state.scan_range(key(0)..key(count), limit).await.unwrap();
        assert!(page.into_iter().map(|(key, _)| key).eq((deleted..count).map(key)));
        let trips = started.elapsed().div_duration_f64(wait_get_per_call);
        assert!((5.0..80.0).contains(&trips), "{count} records took {trips} round trips");
    }
}
