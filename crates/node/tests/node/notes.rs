//! What the state loses shows in the data bucket, or else in a node's own notes.

use object_store::ObjectStoreExt;
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::Connection;
use rebundle_node::users::rotation::{self, Holder};
use rebundle_node::{Halt, Node, Settings, State};
use rebundle_store::{Config, Server};
use rebundle_testkit::Condition;
use reqwest::Method;

use crate::anchors::{Backup, back_up, change, refusal};
use crate::cluster::{Fixture, activate, soon};
use crate::users::{add, call};

/// Those in `anchor/` have other names.
const TOKENS_OF_THE_STATE: &str = "/tokens/000";
const REVOKE: &str = "/api/v1/users/ada?revision=1";

fn with_notes(fixture: &Fixture, settings: Settings) -> Settings {
    Settings { notes_dir: Some(fixture.dir.path().join("notes")), ..settings }
}

/// Settings for a store of its own, which holds `objects`. Nothing of an earlier node can reach it.
async fn restored(fixture: &Fixture, objects: &Backup) -> (Settings, impl Sized + use<>) {
    let (server, dir) = crate::cluster::empty_store().await;
    (filled(fixture, &server, objects).await, (server, dir))
}

async fn filled(fixture: &Fixture, server: &Server, objects: &Backup) -> Settings {
    let store = rebundle_s3::connect(&server.access()).unwrap();
    for (key, bytes) in objects {
        store.put(key, bytes.clone().into()).await.unwrap();
    }
    let settings = Settings { store: server.access(), ..fixture.settings(Role::Catalog) };
    Settings { read_only_store: None, ..settings }
}

async fn take_over(settings: &Settings, accept_older_state: u16) -> anyhow::Result<State> {
    let settings = Settings { accept_older_state, ..settings.clone() };
    soon(Node::start(Role::Catalog, settings).await?.take_over()).await
}

async fn active(settings: Settings) -> (Node, State) {
    let node = Node::start(Role::Catalog, settings).await.unwrap();
    let state = activate(&node).await;
    (node, state)
}

async fn add_ada(fixture: &Fixture, node: &Node) -> Connection {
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

#[tokio::test]
async fn the_loss_of_the_newest_tokens_halts_a_node_until_it_is_accepted() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Catalog).await;
    add_ada(&fixture, &node).await;
    let mut objects = back_up(&fixture.store.access()).await;
    node.stop();
    let seal = objects.iter().rposition(|(key, _)| key.as_ref().contains(TOKENS_OF_THE_STATE));
    objects.remove(seal.unwrap());

    let (settings, _store) = restored(&fixture, &objects).await;
    assert!(refusal(take_over(&settings, 0).await).contains("/tokens/`. To accept the loss"));
    take_over(&settings, 1).await.unwrap();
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

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_a_backup_that_is_tried_on_a_spare_store_leaves_the_original_alone() {
    let fixture = Fixture::new().await;
    let original = with_notes(&fixture, fixture.settings(Role::Catalog));
    let (node, _state) = active(original.clone()).await;
    let backup = back_up(&fixture.store.access()).await;
    node.stop();
    let (spare, _store) = restored(&fixture, &backup).await;
    let (trial, _state) = active(with_notes(&fixture, spare)).await;
    trial.stop();

    let halt = take_over(&original, 0).await.err().map(|it| it.downcast::<Halt>().unwrap());
    assert!(halt.is_none(), "known issue: the trial's notes halt the original");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_a_restore_into_a_bucket_with_a_new_name_halts_the_node() {
    let fixture = Fixture::new().await;
    let backup = back_up(&fixture.store.access()).await;
    let (node, state) = active(with_notes(&fixture, fixture.settings(Role::Catalog))).await;
    soon(state.commit(change("lost"))).await.unwrap();
    node.stop();

    let config = Config::generate(fixture.dir.path().join("new"));
    let server = Server::start(Config { buckets: vec!["renamed".into()], ..config }).await.unwrap();
    let settings = with_notes(&fixture, filled(&fixture, &server, &backup).await);
    let outcome = take_over(&settings, 0).await;
    assert!(outcome.is_err(), "known issue: the notes are passed over");
    refusal(outcome);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_a_standby_whose_notes_show_a_loss_halts_at_its_start() {
    let fixture = Fixture::new().await;
    let backup = back_up(&fixture.store.access()).await;
    let (node, _state) = active(with_notes(&fixture, fixture.settings(Role::Catalog))).await;
    node.stop();

    let (settings, _store) = restored(&fixture, &backup).await;
    let _without_notes = active(settings.clone()).await;
    let standby = Node::start(Role::Catalog, with_notes(&fixture, settings)).await;
    assert!(standby.is_err(), "known issue: it stands by");
    refusal(standby);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_a_scheduler_that_accepts_a_state_leaves_an_older_catalogs_tokens_alone() {
    let fixture = Fixture::new().await;
    let identity = serde_json::json!({"format": 2, "cluster": fixture.cluster.id}).to_string();
    let store = rebundle_s3::connect(&fixture.store.access()).unwrap();
    store.put(&"identity.json".into(), identity.into()).await.unwrap();
    let tokens = async || {
        let mut objects = back_up(&fixture.store.access()).await;
        objects.retain(|(key, _)| key.as_ref().contains(TOKENS_OF_THE_STATE));
        objects
    };
    let before = tokens().await;
    let settings = Settings { accept_older_state: 1, ..fixture.settings(Role::Scheduler) };
    let node = Node::start(Role::Scheduler, settings).await.unwrap();
    let _state = soon(node.take_over()).await.unwrap();
    assert!(tokens().await == before, "known issue: it wrote where that catalog does not look");
}
