//! What the state loses shows in the data bucket, or else in a node's own notes.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::Connection;
use rebundle_model::state::WORKERS;
use rebundle_node::users::rotation::{self, Holder};
use rebundle_node::{Halt, Node, Settings, State};
use rebundle_store::Server;
use rebundle_testkit::Condition;
use reqwest::Method;

use crate::anchors::{Backup, back_up, change, refusal};
use crate::cluster::{Fixture, activate, soon};
use crate::users::{add, call};

/// Those in `anchor/` have other names.
const TOKENS_OF_THE_STATE: &str = "/tokens/000";
pub const REVOKE: &str = "/api/v1/users/ada?revision=1";

pub fn with_notes(fixture: &Fixture, settings: Settings) -> Settings {
    Settings { notes_dir: Some(fixture.dir.path().join("notes")), ..settings }
}

/// Settings for a store of its own, which holds `objects`. Nothing of an earlier node can reach it.
pub async fn restored(fixture: &Fixture, objects: &Backup) -> (Settings, impl Sized + use<>) {
    let (server, dir) = crate::cluster::empty_store().await;
    (filled(fixture, &server, objects).await, (server, dir))
}

pub async fn filled(fixture: &Fixture, server: &Server, objects: &Backup) -> Settings {
    let store = rebundle_s3::connect(&server.access()).unwrap();
    for (key, bytes) in objects {
        store.put(key, bytes.clone().into()).await.unwrap();
    }
    let settings = Settings { store: server.access(), ..fixture.settings(Role::Catalog) };
    Settings { read_only_store: None, ..settings }
}

pub async fn take_over(settings: &Settings, accept_older_state: u16) -> anyhow::Result<State> {
    let settings = Settings { accept_older_state, ..settings.clone() };
    soon(Node::start(Role::Catalog, settings).await?.take_over()).await
}

pub async fn active(settings: Settings) -> (Node, State) {
    let node = Node::start(Role::Catalog, settings).await.unwrap();
    let state = activate(&node).await;
    (node, state)
}

pub async fn add_ada(fixture: &Fixture, node: &Node) -> Connection {
    add(node, &fixture.cluster.operator_token, "ada").await.json().await.unwrap()
}

#[tokio::test]
async fn the_loss_of_a_change_that_the_data_bucket_could_not_mark_halts_the_node() {
    let trial = async |trouble| {
        let fixture = Fixture::new().await;
        let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
        let (node, state) = active(with_notes(&fixture, settings)).await;
        let backup = back_up(&fixture.store.access()).await;
        to_data.set(trouble);
        soon(state.commit(change("unmarked"))).await.unwrap();
        node.stop();

        let (settings, _store) = restored(&fixture, &backup).await;
        let settings = with_notes(&fixture, settings);
        assert!(refusal(take_over(&settings, 0).await).contains("`accept_older_state = 1`"));
        take_over(&settings, 1).await.unwrap();
        // That number has been used, though these buckets do not know it.
        let (again, _store) = restored(&fixture, &backup).await;
        let again = take_over(&with_notes(&fixture, again), 1).await;
        assert!(refusal(again).contains("`accept_older_state = 2`"));
    };
    tokio::join!(trial(Condition::Full), trial(Condition::Cut));
}

/// What the notes under `folder` say of the node's term.
fn noted(folder: &std::path::Path) -> Option<Vec<u8>> {
    let mut entries = std::fs::read_dir(folder).ok()?.flatten();
    std::fs::read(folder.join("term.json"))
        .ok()
        .or_else(|| entries.find_map(|it| noted(&it.path())))
}

#[tokio::test]
async fn the_loss_of_a_change_together_with_its_mark_halts_the_node() {
    let fixture = Fixture::new().await;
    let settings = with_notes(&fixture, fixture.settings(Role::Catalog));
    let folder = settings.notes_dir.clone().unwrap();
    let (node, state) = active(settings).await;
    let backup = back_up(&fixture.store.access()).await;
    // The first new note may have been begun before the backup.
    for _ in 0..2 {
        let before = noted(&folder);
        soon(state.commit(change("marked"))).await.unwrap();
        soon(async {
            while noted(&folder) == before {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        })
        .await;
    }
    node.stop();

    let (settings, _store) = restored(&fixture, &backup).await;
    assert!(
        refusal(take_over(&with_notes(&fixture, settings), 0).await)
            .contains("`accept_older_state = 1`")
    );
}

#[tokio::test]
async fn a_revocation_outlasts_a_restore_of_both_buckets_even_if_the_data_bucket_never_had_it() {
    let trial = async |trouble| {
        let fixture = Fixture::new().await;
        let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
        let (node, _state) = active(with_notes(&fixture, settings)).await;
        let ada = add_ada(&fixture, &node).await;
        let backup = back_up(&fixture.store.access()).await;
        to_data.set(trouble);
        let revoke = call(&node, &fixture.cluster.operator_token, Method::DELETE, REVOKE);
        assert_eq!(soon(revoke).await.status(), 200);
        node.stop();

        let (settings, _store) = restored(&fixture, &backup).await;
        let settings = Settings { accept_older_state: 1, ..with_notes(&fixture, settings) };
        let (node, _state) = active(settings).await;
        assert_eq!(call(&node, &ada.token, Method::GET, "/whoami").await.status(), 401);
    };
    tokio::join!(trial(Condition::Healthy), trial(Condition::Full));
}

#[tokio::test]
async fn a_revocation_that_the_state_did_not_take_has_no_effect_later() {
    let fixture = Fixture::new().await;
    let (mut settings, to_state) = fixture.with_a_link_to_data(Role::Catalog).await;
    std::mem::swap(&mut settings.store, settings.state_store.as_mut().unwrap());
    let (node, _state) = active(settings).await;
    let ada = add_ada(&fixture, &node).await;
    to_state.set(Condition::Refuses(("PUT", "/tokens/"), ("403 Forbidden", "AccessDenied")));
    let revoke = call(&node, &fixture.cluster.operator_token, Method::DELETE, REVOKE);
    assert_eq!(soon(revoke).await.status(), 503);

    let later = fixture.standby(Role::Catalog).await;
    assert_eq!(call(&later, &ada.token, Method::GET, "/metrics").await.status(), 200);
}

/// Settings for a copy of the store that lacks the last change to the tokens.
async fn without_the_newest_tokens(fixture: &Fixture) -> (Settings, impl Sized + use<>) {
    let (node, _state) = fixture.active(Role::Catalog).await;
    add_ada(fixture, &node).await;
    let mut objects = back_up(&fixture.store.access()).await;
    node.stop();
    objects.remove(objects.iter().rposition(is_register).unwrap());
    restored(fixture, &objects).await
}

#[tokio::test]
async fn the_loss_of_the_newest_tokens_halts_a_node_until_it_is_accepted() {
    let (settings, _store) = without_the_newest_tokens(&Fixture::new().await).await;
    assert!(refusal(take_over(&settings, 0).await).contains("/tokens/`. To accept the loss"));
    take_over(&settings, 1).await.unwrap();
}

#[tokio::test]
async fn a_change_that_takes_the_lost_ones_number_does_not_hide_that_loss() {
    let (settings, _store) = without_the_newest_tokens(&Fixture::new().await).await;
    rotation::issue(&settings, Holder::Worker).await.unwrap();
    assert!(refusal(take_over(&settings, 0).await).contains("/tokens/`. To accept the loss"));
}

#[tokio::test]
async fn a_later_change_does_not_hide_that_loss_from_the_active_node() {
    let fixture = Fixture::new().await;
    let (node, state) = fixture.active(Role::Catalog).await;
    add_ada(&fixture, &node).await;
    let objects = back_up(&fixture.store.access()).await;
    let seal = objects.iter().rfind(|(key, _)| key.as_ref().contains(TOKENS_OF_THE_STATE));
    let store = rebundle_s3::connect(&fixture.store.access()).unwrap();
    store.delete(&seal.unwrap().0).await.unwrap();
    rotation::issue(&fixture.settings(Role::Catalog), Holder::Worker).await.unwrap();
    let halt = soon(state.ended()).await.downcast::<Halt>().unwrap().to_string();
    assert!(halt.ends_with("a change that was made to the tokens"), "{halt}");
}

/// Makes a change. The next term notes that at once, though it makes none itself.
async fn work_with_notes(fixture: &Fixture) {
    let (node, state) = fixture.active(Role::Catalog).await;
    soon(state.commit(change("work"))).await.unwrap();
    node.stop();
    active(with_notes(fixture, fixture.settings(Role::Catalog))).await.0.stop();
}

#[tokio::test]
async fn a_standby_whose_notes_show_a_loss_halts_the_active_node_and_each_successor() {
    let fixture = Fixture::new().await;
    let backup = back_up(&fixture.store.access()).await;
    work_with_notes(&fixture).await;

    let (settings, _store) = restored(&fixture, &backup).await;
    let (without_notes, state) = active(settings.clone()).await;
    let standby = Node::start(Role::Catalog, with_notes(&fixture, settings.clone())).await.unwrap();
    let standing_by = tokio::spawn(async move { standby.take_over().await });
    assert!(refusal::<()>(Err(soon(state.ended()).await)).contains("`accept_older_state = 1`"));
    without_notes.stop();
    refusal(soon(standing_by).await.unwrap());
    refusal(take_over(&settings, 0).await);
    take_over(&settings, 1).await.unwrap();
}

/// A standby takes over older buckets, makes `changes` and is halted. It then starts on the latest.
async fn return_to_the_latest_buckets(changes: &[&str]) -> anyhow::Result<()> {
    let fixture = Fixture::new().await;
    let backup = back_up(&fixture.store.access()).await;
    work_with_notes(&fixture).await;

    let (older, _store) = restored(&fixture, &backup).await;
    let notes_dir = Some(fixture.dir.path().join("standby"));
    let (standby, state) = active(Settings { notes_dir: notes_dir.clone(), ..older.clone() }).await;
    for key in changes {
        soon(state.commit(change(key))).await.unwrap();
    }
    refusal(take_over(&with_notes(&fixture, older), 0).await);
    soon(state.ended()).await;
    standby.stop();

    take_over(&Settings { notes_dir, ..fixture.settings(Role::Catalog) }, 0).await.map(drop)
}

#[tokio::test]
async fn a_change_that_was_acknowledged_on_older_buckets_halts_the_latest_ones() {
    let latest = return_to_the_latest_buckets(&["a commit, which comes over a link"]).await;
    assert!(refusal(latest).starts_with("check `state_store`"));
}

/// They lack only a term in which nothing happened.
#[tokio::test]
async fn an_idle_takeover_of_older_buckets_leaves_the_latest_ones_alone() {
    return_to_the_latest_buckets(&[]).await.unwrap();
}

#[tokio::test]
async fn a_takeover_of_older_buckets_that_is_stopped_leaves_the_latest_ones_alone() {
    let fixture = Fixture::new().await;
    let (older, _store) = restored(&fixture, &back_up(&fixture.store.access()).await).await;
    fixture.active(Role::Catalog).await.0.stop();
    active(with_notes(&fixture, older)).await.0.stop();
    take_over(&with_notes(&fixture, fixture.settings(Role::Catalog)), 0).await.unwrap();
}

#[tokio::test]
async fn a_takeover_that_halts_on_older_tokens_leaves_the_latest_buckets_alone() {
    let fixture = Fixture::new().await;
    let (older, _store) = without_the_newest_tokens(&fixture).await;
    refusal(take_over(&with_notes(&fixture, older), 0).await);
    take_over(&with_notes(&fixture, fixture.settings(Role::Catalog)), 0).await.unwrap();
}

#[tokio::test]
async fn a_trial_that_shares_the_notes_and_changes_nothing_leaves_the_original_alone() {
    let fixture = Fixture::new().await;
    let older = back_up(&fixture.store.access()).await;
    work_with_notes(&fixture).await;
    let (spare, _store) = restored(&fixture, &back_up(&fixture.store.access()).await).await;
    let (node, state) = active(with_notes(&fixture, spare.clone())).await;
    soon(state.commit(change(&format!("{WORKERS}new")))).await.unwrap();
    node.stop();
    active(with_notes(&fixture, spare)).await.0.stop();

    // Its note is as good as the one that it replaced.
    let (older, _store) = restored(&fixture, &older).await;
    refusal(take_over(&with_notes(&fixture, older), 0).await);
    take_over(&with_notes(&fixture, fixture.settings(Role::Catalog)), 0).await.unwrap();
}

#[tokio::test]
async fn a_revocation_that_only_a_standby_remembers_holds_once_it_has_started() {
    let fixture = Fixture::new().await;
    let (node, _state) = active(with_notes(&fixture, fixture.settings(Role::Catalog))).await;
    let ada = add_ada(&fixture, &node).await;
    let backup = back_up(&fixture.store.access()).await;
    let revoke = call(&node, &fixture.cluster.operator_token, Method::DELETE, REVOKE);
    assert_eq!(soon(revoke).await.status(), 200);
    node.stop();

    let (settings, _store) = restored(&fixture, &backup).await;
    let _standby =
        Node::start(Role::Catalog, with_notes(&fixture, settings.clone())).await.unwrap();
    let other = Node::start(Role::Catalog, settings).await.unwrap();
    assert_eq!(call(&other, &ada.token, Method::GET, "/metrics").await.status(), 401);
}

/// `up` asks this, to learn which of its tokens it must replace.
#[tokio::test]
async fn a_token_that_only_the_notes_revoke_is_not_known() {
    let fixture = Fixture::new().await;
    let backup = back_up(&fixture.store.access()).await;
    let settings = with_notes(&fixture, fixture.settings(Role::Catalog));
    rotation::issue(&settings, Holder::Worker).await.unwrap();
    rotation::revoke_old(&settings, Holder::Worker).await.unwrap();
    Node::start(Role::Catalog, settings).await.unwrap().stop();

    let (settings, _store) = restored(&fixture, &backup).await;
    let (settings, token) = (with_notes(&fixture, settings), &fixture.cluster.worker_token);
    let is_known = rotation::is_known(&settings, token).await.unwrap();
    let node = Node::start(Role::Catalog, settings).await.unwrap();
    assert_eq!(call(&node, token, Method::GET, "/metrics").await.status(), 401);
    assert!(!is_known);
}

#[tokio::test]
async fn notes_that_the_state_has_halt_nobody_even_if_the_data_bucket_has_gone_back() {
    let fixture = Fixture::new().await;
    let data = back_up(&fixture.store.access()).await;
    let (node, state) = active(with_notes(&fixture, fixture.settings(Role::Catalog))).await;
    soon(state.commit(change("kept"))).await.unwrap();
    node.stop();

    let (settings, _store) = restored(&fixture, &data).await;
    let store = rebundle_s3::connect(&settings.store).unwrap();
    let settings = Settings { state_store: Some(fixture.store.access()), ..settings };
    let (_node, state) = active(settings.clone()).await;
    let answered = state.version();
    let standby = Node::start(Role::Catalog, with_notes(&fixture, settings)).await.unwrap();
    let _standing_by = tokio::spawn(async move { standby.take_over().await });
    soon(async {
        let shown = "anchor/catalog/notes".into();
        while state.version() == answered || store.list(Some(&shown)).count().await > 0 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    state.commit(change("unharmed")).await.unwrap();
}

pub fn is_register((key, _): &(Path, Bytes)) -> bool {
    key.as_ref().contains(TOKENS_OF_THE_STATE)
}

#[tokio::test]
async fn a_token_is_replaced_while_the_data_bucket_is_full() {
    let fixture = Fixture::new().await;
    let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
    to_data.set(Condition::Full);
    let new = soon(rotation::issue(&settings, Holder::Worker)).await.unwrap();
    assert_eq!(soon(rotation::revoke_old(&settings, Holder::Worker)).await.unwrap(), 1);
    let (node, _state) = fixture.active(Role::Catalog).await;
    for (token, status) in [(&new, 200), (&fixture.cluster.worker_token, 401)] {
        assert_eq!(call(&node, token, Method::GET, "/whoami").await.status(), status);
    }
}
