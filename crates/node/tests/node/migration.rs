//! A migration rewrites each record once, wherever it is cut short.

use futures::poll;
use rebundle_model::format::Migration;
use rebundle_model::state::Change;

use crate::state::{World, put};

const RECORDS: u32 = 5000;

/// A second pass over a record would show.
const INCREMENT: Migration = Migration {
    name: "increment",
    prefix: "n/",
    rewrite: |(key, value)| {
        let n: u32 = serde_json::from_slice(value).map_err(|error| error.to_string())?;
        Ok(vec![put(key, n + 1)])
    },
};

#[tokio::test(start_paused = true)]
async fn a_migration_that_is_killed_after_any_batch_rewrites_each_record_once() {
    let world = World::new().await;
    let (_, state) = world.active("a").await;
    let old = (0..RECORDS).map(|n| put(&format!("n/{n:04}"), n));
    state.commit(old.chain([put("m", 0), put("n0", 0)]).collect()).await.unwrap();
    drop(state);

    let mut terms = 0;
    'terms: loop {
        terms += 1;
        let (_, state) = world.active("a").await;
        let before = state.version();
        let mut migration = std::pin::pin!(state.migrate(&[INCREMENT]));
        while state.version() == before {
            if poll!(&mut migration).is_ready() {
                break 'terms;
            }
            tokio::task::yield_now().await;
        }
    }
    assert!(terms > 3, "it was cut short only {terms} times");

    let (_, state) = world.active("a").await;
    state.migrate(&[INCREMENT]).await.unwrap();
    let values = state.scan("n/").await.unwrap().into_iter().map(|(_, value)| value);
    assert!(values.eq((1..=RECORDS).map(|n| n.to_string().into_bytes())));
    for neighbour in ["m", "n0"] {
        assert_eq!(state.get(neighbour).await.unwrap().unwrap(), b"0");
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_a_migration_cannot_read_halts_it_and_changes_nothing() {
    let world = World::new().await;
    let (_, state) = world.active("a").await;
    state.commit(vec![put("n/1", 1), Change::put("n/2".into(), &"two")]).await.unwrap();
    let halt = state.migrate(&[INCREMENT]).await.unwrap_err().to_string();
    assert!(halt.contains("`n/2`"), "{halt}");
    let (_, state) = world.active("a").await;
    assert_eq!(state.get("n/1").await.unwrap().unwrap(), b"1");
}
