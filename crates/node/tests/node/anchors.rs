//! The data bucket refuses a state that is older than one it has been used with, or a second copy.

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::StoreAccess;
use rebundle_model::state::Change;
use rebundle_node::{Halt, Node, Settings, State};
use rebundle_testkit::Condition;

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

/// Whether a catalog takes over a full data bucket with a copy of the state that lacks nothing.
async fn takes_over_a_full_bucket(original_runs: bool) -> bool {
    let fixture = Fixture::new().await;
    let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
    let original = Node::start(Role::Catalog, settings.clone()).await.unwrap();
    let state = soon(original.take_over()).await.unwrap();
    state.commit(change("shared")).await.unwrap();
    to_data.set(Condition::Full);
    if !original_runs {
        original.stop();
    }
    let (copy, _store) =
        crate::notes::restored(&fixture, &back_up(&fixture.store.access()).await).await;
    let settings = Settings { state_store: Some(copy.store), ..settings };
    soon(Node::start(Role::Catalog, settings).await.unwrap().take_over()).await.is_ok()
}

#[tokio::test]
async fn a_state_that_was_moved_takes_over_a_full_data_bucket() {
    assert!(takes_over_a_full_bucket(false).await);
}

/// It cannot knock.
#[tokio::test]
async fn known_issue_a_copy_starts_beside_its_original_on_a_full_data_bucket() {
    assert!(takes_over_a_full_bucket(true).await);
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
