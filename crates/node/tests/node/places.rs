//! A node's notes follow the buckets to other addresses.

use std::fs;

use object_store::ObjectStoreExt;
use rebundle_model::api::nodes::Role;
use rebundle_model::connection::Connection;
use rebundle_node::{Node, Settings};
use rebundle_store::{Config, Server};
use reqwest::Method;

use crate::anchors::{Backup, back_up, refusal};
use crate::cluster::{Fixture, soon};
use crate::notes::{REVOKE, active, add_ada, filled, restored, take_over, with_notes};
use crate::users::call;

/// A cluster with an analyst, and a backup of it that lacks nothing.
async fn stopped() -> (Fixture, Settings, Connection, Backup) {
    let fixture = Fixture::new().await;
    let settings = with_notes(&fixture, fixture.settings(Role::Catalog));
    let (node, _state) = active(settings.clone()).await;
    let ada = add_ada(&fixture, &node).await;
    node.stop();
    let backup = back_up(&fixture.store.access()).await;
    (fixture, settings, ada, backup)
}

async fn revoke_ada(fixture: &Fixture, settings: &Settings) {
    let (node, _state) = active(settings.clone()).await;
    let revoke = call(&node, &fixture.cluster.operator_token, Method::DELETE, REVOKE);
    assert_eq!(soon(revoke).await.status(), 200);
    node.stop();
}

/// Takes over, and says whether the analyst is served.
async fn serves(ada: &Connection, settings: &Settings, accept_older_state: u16) -> bool {
    let (node, _state) = active(Settings { accept_older_state, ..settings.clone() }).await;
    let status = call(&node, &ada.token, Method::GET, "/whoami").await.status();
    node.stop();
    status == 200
}

async fn halts_and_then_refuses(ada: &Connection, settings: &Settings) {
    let node = Node::start(Role::Catalog, settings.clone()).await.unwrap();
    refusal(soon(node.take_over()).await);
    node.stop();
    assert!(!serves(ada, settings, 1).await);
}

#[tokio::test]
async fn a_backup_that_is_tried_with_its_own_notes_leaves_the_original_alone() {
    let (fixture, original, ada, backup) = stopped().await;
    let (spare, _store) = restored(&fixture, &backup).await;
    let spare = Settings { notes_dir: Some(fixture.dir.path().join("trial")), ..spare };
    revoke_ada(&fixture, &spare).await;
    assert!(serves(&ada, &original, 0).await);
    assert!(!serves(&ada, &spare, 0).await);
}

#[tokio::test]
async fn a_restore_into_a_bucket_with_a_new_name_halts_and_revives_no_token() {
    let (fixture, original, ada, backup) = stopped().await;
    revoke_ada(&fixture, &original).await;
    let config = Config::generate(fixture.dir.path().join("new"));
    let server = Server::start(Config { buckets: vec!["renamed".into()], ..config }).await.unwrap();
    let settings = with_notes(&fixture, filled(&fixture, &server, &backup).await);
    halts_and_then_refuses(&ada, &settings).await;
}

#[tokio::test]
async fn a_restore_to_an_earlier_address_is_held_to_what_happened_at_a_later_one() {
    let (fixture, first, ada, backup) = stopped().await;
    let (second, _store) = restored(&fixture, &backup).await;
    let second = with_notes(&fixture, second);
    assert!(serves(&ada, &second, 0).await);
    let backup = back_up(&second.store).await;
    revoke_ada(&fixture, &second).await;

    // It has all that the first address had.
    let store = rebundle_s3::connect(&first.store).unwrap();
    for (key, bytes) in &backup {
        store.put(key, bytes.clone().into()).await.unwrap();
    }
    for (key, _) in back_up(&first.store).await {
        if !backup.iter().any(|it| it.0 == key) {
            store.delete(&key).await.unwrap();
        }
    }
    halts_and_then_refuses(&ada, &first).await;
}

#[tokio::test]
async fn the_notes_of_format_3_count_under_any_buckets_name() {
    let trial = async |data: &str| {
        let (fixture, original, ada, backup) = stopped().await;
        revoke_ada(&fixture, &original).await;
        let (root, id) = (original.notes_dir.unwrap(), fixture.cluster.id);
        let folder = root.join(format!("catalog_{id}"));
        let old_root = fixture.dir.path().join("old");
        let old = old_root.join(format!("catalog_{id}_{data}_{data}"));
        fs::create_dir_all(&old).unwrap();
        fs::copy(folder.join("tokens.json"), old.join("tokens.json")).unwrap();
        let [term]: [serde_json::Value; 1] =
            serde_json::from_slice(&fs::read(folder.join("term.json")).unwrap()).unwrap();
        fs::write(old.join("term.json"), term.to_string()).unwrap();

        let (settings, _store) = restored(&fixture, &backup).await;
        let settings = Settings { notes_dir: Some(old_root), ..settings };
        let hint = refusal(take_over(&settings, 0).await);
        assert!(hint.starts_with("check `state_store`"), "{hint}");
        assert!(!serves(&ada, &settings, 1).await);
    };
    tokio::join!(trial("rebundle"), trial("former"));
}

#[tokio::test]
async fn a_return_to_the_store_that_a_cluster_has_left_halts_and_revives_no_token() {
    let (fixture, left, ada, backup) = stopped().await;
    let (new, _store) = restored(&fixture, &backup).await;
    revoke_ada(&fixture, &with_notes(&fixture, new)).await;
    halts_and_then_refuses(&ada, &left).await;
}

/// The trial counts as a move, so its revocations are passed on too.
#[tokio::test]
async fn known_issue_a_trial_that_shares_the_notes_and_makes_a_change_halts_the_original() {
    let (fixture, original, ada, backup) = stopped().await;
    let (spare, _store) = restored(&fixture, &backup).await;
    revoke_ada(&fixture, &with_notes(&fixture, spare)).await;
    halts_and_then_refuses(&ada, &original).await;
}
