//! The data bucket refuses a state that is older than one it has been used with, or a second copy.

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::StoreAccess;
use rebundle_model::state::Change;
use rebundle_node::{Halt, Node, Settings, State};
use rebundle_testkit::{Condition, Proxy};

use crate::cluster::{Fixture, empty_store, soon};

pub type Backup = Vec<(Path, Bytes)>;

pub async fn back_up(access: &StoreAccess) -> Backup {
    let store = rebundle_s3::connect(access).unwrap();
    let mut backup = Vec::new();
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        // The lease's older objects go while a node runs.
        if let Ok(found) = store.get(&object.location).await {
            backup.push((object.location, found.bytes().await.unwrap()));
        }
    }
    backup
}

/// Starts a node whose state is a copy of `backup`, and whose data bucket is the cluster's.
async fn on_copy(
    fixture: &Fixture,
    role: Role,
    backup: &Backup,
    accept_older_state: u16,
) -> anyhow::Result<(State, impl Sized + use<>)> {
    let (server, dir) = empty_store().await;
    let store = rebundle_s3::connect(&server.access()).unwrap();
    for (key, bytes) in backup {
        store.put(key, bytes.clone().into()).await.unwrap();
    }
    let state_store = Some(server.access());
    let settings = Settings { state_store, accept_older_state, ..fixture.settings(role) };
    let node = Node::start(role, settings).await?;
    Ok((soon(node.take_over()).await?, (node, server, dir)))
}

pub fn refusal<T>(outcome: anyhow::Result<T>) -> String {
    let Halt(problem) = outcome.err().expect("it took over").downcast().unwrap();
    assert!(problem.message.starts_with("the store has gone back in time"), "{problem}");
    problem.hint.unwrap()
}

pub fn change(key: &str) -> Vec<Change> {
    vec![Change::put(key.into(), &1)]
}

#[tokio::test]
async fn a_state_that_lacks_one_change_halts_until_it_is_accepted_and_that_works_once() {
    let trial = async |role| {
        let fixture = Fixture::new().await;
        let (_node, real) = fixture.active(role).await;
        // Enough that the first marks have been deleted.
        for _ in 0..210 {
            real.commit(change("kept")).await.unwrap();
        }
        let backup = back_up(&fixture.store.access()).await;
        real.commit(change("lost")).await.unwrap();
        let on_copy = |accepted| on_copy(&fixture, role, &backup, accepted);

        assert!(refusal(on_copy(0).await).contains("`accept_older_state = 1`"));
        real.commit(change("unharmed")).await.unwrap();

        let (restored, _running) = on_copy(1).await.unwrap();
        assert!(restored.epoch().0 > real.epoch().0 + 1000 && restored.restores() == 1);
        assert!(real.commit(change("late")).await.is_err());
        assert!(refusal(on_copy(1).await).contains("`accept_older_state = 2`"));
    };
    tokio::join!(trial(Role::Catalog), trial(Role::Scheduler));
}

#[tokio::test]
async fn a_copy_that_lacks_nothing_leaves_a_running_original_alone() {
    let fixture = Fixture::new().await;
    let (_node, real) = fixture.active(Role::Catalog).await;
    real.commit(change("shared")).await.unwrap();
    let backup = back_up(&fixture.store.access()).await;
    refusal(on_copy(&fixture, Role::Catalog, &backup, 0).await);
    real.commit(change("unharmed")).await.unwrap();
}

/// A catalog with one change, whose data bucket has since become full.
struct Full {
    fixture: Fixture,
    settings: Settings,
    to_data: Proxy,
    original: (Node, State),
}

impl Full {
    async fn new() -> Self {
        let fixture = Fixture::new().await;
        let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
        let original = start(settings.clone()).await.unwrap();
        original.1.commit(change("shared")).await.unwrap();
        to_data.set(Condition::Full);
        Self { fixture, settings, to_data, original }
    }

    /// For a copy of the state as it is now, with notes of its own.
    async fn copy(&self) -> (Settings, impl Sized + use<>) {
        let backup = back_up(&self.fixture.store.access()).await;
        let (copy, store) = crate::notes::restored(&self.fixture, &backup).await;
        let state_store = Some(copy.store);
        (Settings { state_store, notes_dir: None, ..self.settings.clone() }, store)
    }

    async fn reserve(&self) -> Vec<Path> {
        let store = rebundle_s3::connect(&self.fixture.store.access()).unwrap();
        let all = store.list(Some(&"anchor/catalog/reserve".into()));
        all.map_ok(|it| it.location).try_collect().await.unwrap()
    }
}

async fn start(settings: Settings) -> anyhow::Result<(Node, State)> {
    let node = Node::start(Role::Catalog, settings).await?;
    let state = soon(node.take_over()).await?;
    Ok((node, state))
}

#[tokio::test]
async fn a_state_that_was_moved_takes_over_a_full_data_bucket_and_the_old_one_halts() {
    let full = Full::new().await;
    full.original.0.stop();
    let (settings, _store) = full.copy().await;
    let (node, moved) = start(settings.clone()).await.unwrap();
    moved.require_right_to_delete().unwrap();
    node.stop();
    for condition in [Condition::Full, Condition::Healthy] {
        full.to_data.set(condition);
        refusal(start(full.settings.clone()).await);
    }
    start(settings).await.unwrap().1.commit(change("unharmed")).await.unwrap();
}

#[tokio::test]
async fn a_copy_does_not_start_beside_its_original_on_a_full_data_bucket() {
    let full = Full::new().await;
    for _ in 0..2 {
        let (settings, _store) = full.copy().await;
        refusal(start(settings).await);
    }
    full.original.1.commit(change("unharmed")).await.unwrap();
    full.original.0.stop();
    start(full.settings.clone()).await.unwrap().1.require_right_to_delete().unwrap();
}

#[tokio::test]
async fn a_backup_from_before_a_restart_on_a_full_data_bucket_halts_though_the_original_is_down() {
    let full = Full::new().await;
    let whole = full.reserve().await;
    full.original.0.stop();
    let (settings, _store) = full.copy().await;
    start(full.settings.clone()).await.unwrap().0.stop();
    refusal(start(settings.clone()).await);

    let (_node, state) = start(full.settings.clone()).await.unwrap();
    assert_eq!(full.reserve().await.len(), whole.len() - 10);
    full.to_data.set(Condition::Healthy);
    soon(async {
        while full.reserve().await != whole {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    })
    .await;
    refusal(start(settings).await);
    state.commit(change("unharmed")).await.unwrap();
}

#[tokio::test]
async fn a_running_catalog_that_missed_a_claim_of_its_full_data_bucket_halts() {
    let full = Full::new().await;
    let (mut settings, _store) = full.copy().await;
    let (other, to_data) = full.fixture.with_a_link_to_data(Role::Catalog).await;
    settings.store = other.store;
    to_data.set(Condition::Full);
    full.to_data.set(Condition::Reset);
    let (_node, moved) = start(settings).await.unwrap();
    full.to_data.set(Condition::Full);
    refusal::<()>(Err(soon(full.original.1.ended()).await));
    moved.require_right_to_delete().unwrap();
}

#[tokio::test]
async fn a_reserve_that_the_store_has_lost_halts_nothing_and_permits_nothing() {
    let full = Full::new().await;
    full.original.0.stop();
    let (store, whole) =
        (rebundle_s3::connect(&full.fixture.store.access()).unwrap(), full.reserve().await);
    for key in &whole {
        store.delete(key).await.unwrap();
    }
    let (node, state) = start(full.settings.clone()).await.unwrap();
    state.require_right_to_delete().unwrap_err();
    node.stop();

    full.to_data.set(Condition::Healthy);
    for lost in [whole.first(), whole.last(), None] {
        start(full.settings.clone()).await.unwrap().0.stop();
        assert_eq!(full.reserve().await, whole);
        if let Some(key) = lost {
            store.delete(key).await.unwrap();
        }
    }
}

#[tokio::test]
async fn one_lost_lot_halts_no_catalog_on_a_full_data_bucket_and_lets_no_copy_start() {
    let full = Full::new().await;
    let store = rebundle_s3::connect(&full.fixture.store.access()).unwrap();
    store.delete(full.reserve().await.last().unwrap()).await.unwrap();
    let (copy, _store) = full.copy().await;
    refusal(start(copy.clone()).await);
    full.original.1.commit(change("unharmed")).await.unwrap();
    full.original.0.stop();
    let (node, state) = start(full.settings.clone()).await.unwrap();
    state.require_right_to_delete().unwrap();
    node.stop();
    refusal(start(copy).await);
}

#[tokio::test]
async fn known_issue_two_lost_lots_halt_a_catalog_on_a_full_data_bucket() {
    let full = Full::new().await;
    full.original.0.stop();
    let store = rebundle_s3::connect(&full.fixture.store.access()).unwrap();
    for lot in full.reserve().await.iter().rev().take(2) {
        store.delete(lot).await.unwrap();
    }
    assert!(refusal(start(full.settings.clone()).await).contains("accept_older_state"));
}

#[tokio::test]
async fn of_two_equal_copies_only_one_goes_on() {
    let fixture = Fixture::new().await;
    let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
    let node = Node::start(Role::Catalog, settings).await.unwrap();
    let first = soon(node.take_over()).await.unwrap();
    first.commit(change("shared")).await.unwrap();
    let backup = back_up(&fixture.store.access()).await;

    to_data.set(Condition::Reset);
    let (second, _running) = on_copy(&fixture, Role::Catalog, &backup, 0).await.unwrap();
    second.commit(change("second")).await.unwrap();
    to_data.set(Condition::Healthy);

    // It notices even though nobody asks it for a change.
    soon(first.ended()).await;
    refusal(soon(fixture.standby(Role::Catalog).await.take_over()).await);
    second.commit(change("unharmed")).await.unwrap();
}

#[tokio::test]
async fn changes_go_on_while_the_data_bucket_is_full_or_down_and_are_marked_later() {
    let trial = async |trouble| {
        let fixture = Fixture::new().await;
        let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
        let node = Node::start(Role::Catalog, settings).await.unwrap();
        let state = soon(node.take_over()).await.unwrap();
        to_data.set(trouble);
        for _ in 0..3 {
            soon(state.commit(change("unmarked"))).await.unwrap();
        }
        to_data.set(Condition::Healthy);
        fixture.until_stored("anchor/catalog/marks", "00000000000000000003").await;
        state.commit(change("marked")).await.unwrap();
    };
    tokio::join!(trial(Condition::Full), trial(Condition::Cut));
}

#[tokio::test]
async fn a_fence_is_found_though_unmarked_changes_have_passed_its_number() {
    let fixture = Fixture::new().await;
    let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
    let node = Node::start(Role::Catalog, settings).await.unwrap();
    let first = soon(node.take_over()).await.unwrap();
    let backup = back_up(&fixture.store.access()).await;
    to_data.set(Condition::Reset);
    for _ in 0..3 {
        soon(first.commit(change("unmarked"))).await.unwrap();
    }
    let _second = on_copy(&fixture, Role::Catalog, &backup, 0).await.unwrap();
    to_data.set(Condition::Healthy);
    soon(first.ended()).await;
}

#[tokio::test]
async fn a_state_that_was_never_upgraded_is_told_that_it_may_have_gone_back_on_purpose() {
    let fixture = Fixture::new().await;
    let backup = back_up(&fixture.store.access()).await;
    let _upgraded = fixture.active(Role::Catalog).await;
    let hint = refusal(on_copy(&fixture, Role::Catalog, &backup, 0).await);
    assert!(hint.contains("went back to it on purpose"), "{hint}");
}

#[tokio::test]
async fn a_state_halts_without_its_tokens_or_if_unasked_it_is_open_to_other_keys() {
    let fixture = Fixture::new().await;
    let halt = async |settings| {
        let error = soon(Node::start(Role::Catalog, settings)).await.err().expect("it started");
        error.downcast::<Halt>().unwrap().to_string()
    };
    let (store, shared) =
        (rebundle_s3::connect(&fixture.store.access()).unwrap(), "can write the cluster's state");
    let unasked = Settings { allow_shared_state: false, ..fixture.settings(Role::Catalog) };
    let state_store = Some(fixture.store.access());
    assert!(halt(Settings { state_store, ..unasked.clone() }).await.contains(shared));

    // As 0.1.0 left a cluster of one bucket.
    let identity = serde_json::json!({"format": 1, "cluster": fixture.cluster.id});
    store.put(&"identity.json".into(), identity.to_string().into()).await.unwrap();
    assert!(halt(unasked.clone()).await.contains(shared));

    // Consent that was once given does not last.
    let identity = serde_json::json!({"format": 3, "cluster": fixture.cluster.id});
    store.put(&"identity.json".into(), identity.to_string().into()).await.unwrap();
    assert!(halt(unasked.clone()).await.contains(shared));

    for (key, _) in back_up(&fixture.store.access()).await {
        if key.as_ref().contains("/tokens/") {
            store.delete(&key).await.unwrap();
        }
    }
    assert!(halt(fixture.settings(Role::Catalog)).await.ends_with("missing from the store"));
}

#[tokio::test]
async fn a_state_that_is_open_to_workers_halts_once_consent_is_withdrawn() {
    let fixture = Fixture::new().await;
    for role in [Role::Catalog, Role::Scheduler] {
        fixture.active(role).await.0.stop();
        let withdrawn = Settings { allow_shared_state: false, ..fixture.settings(role) };
        let error = soon(Node::start(role, withdrawn)).await.err().expect("it started");
        let hint = error.downcast::<Halt>().unwrap().0.hint.unwrap();
        assert!(hint.contains("[state_store]") && hint.contains("allow_shared_state = true"));
        fixture.active(role).await.0.stop();
    }
}
