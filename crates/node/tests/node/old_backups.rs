//! Revocations hold when this release opens an earlier one's backup.

use rebundle_model::api::nodes::Role;
use rebundle_model::connection::Connection;
use rebundle_node::{Node, Settings};
use reqwest::Method;
use serde_json::{Value, json};

use crate::anchors::{Backup, back_up};
use crate::cluster::{Fixture, activate, soon};
use crate::notes::{REVOKE, active, add_ada, is_register, restored};
use crate::users::{add, call};

/// The `objects`, with the `tokens` of another backup where format 2 kept them.
fn in_format_2(fixture: &Fixture, mut objects: Backup, tokens: &Backup) -> Backup {
    let (_, tokens) = tokens.iter().rfind(|it| is_register(it) && !it.1.is_empty()).unwrap();
    objects.retain(|it| !is_register(it));
    objects.push((format!("state/{}/tokens.json", fixture.cluster.id).into(), tokens.clone()));
    objects
}

fn at_serial(mut in_format_2: Backup, serial: u64) -> Backup {
    let (_, bytes) = in_format_2.last_mut().unwrap();
    let mut tokens: Value = serde_json::from_slice(bytes).unwrap();
    tokens["serial"] = serial.into();
    *bytes = tokens.to_string().into();
    in_format_2
}

#[tokio::test]
async fn no_scheduler_or_standby_hides_the_tokens_that_an_older_catalog_goes_on_changing() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Catalog).await;
    let ada = add_ada(&fixture, &node).await;
    let before = back_up(&fixture.store.access()).await;
    let revoke = call(&node, &fixture.cluster.operator_token, Method::DELETE, REVOKE);
    assert_eq!(soon(revoke).await.status(), 200);
    node.stop();

    // As after going back to format 2, with a revocation from the first upgrade in the data bucket.
    let objects = in_format_2(&fixture, back_up(&fixture.store.access()).await, &before);
    let (settings, _store) = restored(&fixture, &objects).await;
    let settings = Settings { accept_older_state: 1, ..settings };

    let scheduler = Node::start(Role::Scheduler, settings.clone()).await.unwrap();
    let _state = soon(scheduler.take_over()).await.unwrap();
    let catalog = Node::start(Role::Catalog, settings.clone()).await.unwrap();
    for node in [&scheduler, &catalog] {
        assert_eq!(call(node, &ada.token, Method::GET, "/metrics").await.status(), 401);
    }
    assert!(!back_up(&settings.store).await.iter().any(is_register));

    let _state = activate(&catalog).await;
    assert!(back_up(&settings.store).await.iter().any(is_register));
    assert_eq!(call(&catalog, &ada.token, Method::GET, "/whoami").await.status(), 401);
}

#[tokio::test]
async fn an_earlier_backup_of_format_2_loses_the_tokens_that_were_gone_by_the_upgrade() {
    let fixture = Fixture::new().await;
    let (operator, empty) =
        (&fixture.cluster.operator_token, back_up(&fixture.store.access()).await);
    let (node, _state) = fixture.active(Role::Catalog).await;
    let with_serial =
        |tokens, serial| at_serial(in_format_2(&fixture, empty.clone(), tokens), serial);
    let ada = add_ada(&fixture, &node).await;
    let (upgraded, _store) = restored(&fixture, &with_serial(&empty, 9)).await;
    active(upgraded.clone()).await.0.stop();
    // As if the older release had added him to that backup, after going back to it.
    let bob: Connection = add(&node, operator, "bob").await.json().await.unwrap();

    let earlier = back_up(&fixture.store.access()).await;
    let (earlier, _store) = restored(&fixture, &with_serial(&earlier, 2)).await;
    let settings = Settings { state_store: Some(earlier.store), accept_older_state: 1, ..upgraded };
    let (node, _state) = active(settings).await;
    for (token, status) in [(&ada.token, 401), (&bob.token, 200), (operator, 200)] {
        assert_eq!(call(&node, token, Method::GET, "/whoami").await.status(), status);
    }
}

/// A new cluster's backup, and one with an analyst.
async fn before_and_after_ada() -> (Fixture, Connection, Backup, Backup) {
    let fixture = Fixture::new().await;
    let before = back_up(&fixture.store.access()).await;
    let (node, _state) = fixture.active(Role::Catalog).await;
    let ada = add_ada(&fixture, &node).await;
    node.stop();
    let after = back_up(&fixture.store.access()).await;
    (fixture, ada, before, after)
}

#[tokio::test]
async fn what_format_2_revoked_before_any_upgrade_stays_revoked_whatever_the_serials() {
    let trial = async |states: &[(bool, u64)]| {
        let (fixture, ada, empty, with_ada) = before_and_after_ada().await;
        let (data, _store) = restored(&fixture, &empty).await;
        for (accept_older_state, (has_ada, serial)) in (0..).zip(states) {
            let tokens = if *has_ada { &with_ada } else { &empty };
            let state = at_serial(in_format_2(&fixture, empty.clone(), tokens), *serial);
            let (state, _store) = restored(&fixture, &state).await;
            let state_store = Some(state.store);
            let (node, _state) =
                active(Settings { state_store, accept_older_state, ..data.clone() }).await;
            let was_gone = states[..=accept_older_state.into()].iter().any(|it| !it.0);
            let status = call(&node, &ada.token, Method::GET, "/whoami").await.status();
            assert_eq!(status, if was_gone { 401 } else { 200 }, "{states:?}");
            let operator = call(&node, &fixture.cluster.operator_token, Method::GET, "/whoami");
            assert_eq!(operator.await.status(), 200);
            node.stop();
        }
    };
    tokio::join!(
        trial(&[(true, 3), (false, 3), (true, 1)]),
        trial(&[(true, 3), (false, 3), (true, 3)]),
        trial(&[(false, 2), (true, 5)]),
    );
}

#[tokio::test]
async fn an_analyst_outlasts_the_upgrade_of_a_backup_from_before_she_was_added() {
    let (fixture, ada, empty, with_ada) = before_and_after_ada().await;
    let (older, _store) = restored(&fixture, &in_format_2(&fixture, empty.clone(), &empty)).await;
    active(older.clone()).await.0.stop();
    let (newer, _store) = restored(&fixture, &in_format_2(&fixture, empty, &with_ada)).await;
    let settings = Settings { state_store: Some(newer.store), accept_older_state: 1, ..older };
    let (node, _state) = active(settings).await;
    assert_eq!(call(&node, &ada.token, Method::GET, "/whoami").await.status(), 200);
}

#[tokio::test]
async fn a_register_that_was_begun_before_the_upgrade_hides_no_change_by_format_2() {
    let (fixture, ada, empty, with_ada) = before_and_after_ada().await;
    for (begun, since, status) in [(&with_ada, &empty, 401), (&empty, &with_ada, 200)] {
        // As `up` of 0.4.0 left a backup on which it halted, and on which 0.2.0 then went on.
        let mut objects = in_format_2(&fixture, empty.clone(), since);
        objects.retain(|(key, _)| !key.as_ref().starts_with("identity"));
        let identity = json!({"format": 2, "cluster": fixture.cluster.id});
        objects.push(("identity.json".into(), identity.to_string().into()));
        objects.extend(begun.iter().filter(|it| is_register(it)).cloned());
        let (settings, _store) = restored(&fixture, &objects).await;
        let (node, _state) = active(settings).await;
        for (token, status) in [(&ada.token, status), (&fixture.cluster.operator_token, 200)] {
            assert_eq!(call(&node, token, Method::GET, "/whoami").await.status(), status);
        }
    }
}
