//! Tokens, and what each kind may do.

use std::time::Duration;

use futures::future::join_all;
use object_store::ObjectStoreExt;
use rebundle_client::Client;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::users::{NewUser, NewUserFlags, User};
use rebundle_model::connection::{Connection, Secret};
use rebundle_node::link::Dialer;
use rebundle_node::users::rotation::{self, Holder};
use rebundle_node::{Caller, Link, Node, Settings};
use rebundle_testkit::Condition;
use reqwest::{Method, Response};
use serde_json::json;

use crate::cluster::{Fixture, http, soon};

pub async fn call(node: &Node, token: &Secret, method: Method, path: &str) -> Response {
    let request = http().request(method, format!("{}{path}", node.url()));
    request.bearer_auth(token.expose()).send().await.unwrap()
}

pub async fn add(node: &Node, token: &Secret, name: &str) -> Response {
    let request =
        http().post(format!("{}/api/v1/users?revision=0", node.url())).bearer_auth(token.expose());
    request.json(&json!({"name": name, "writable": ["team.*"]})).send().await.unwrap()
}

#[tokio::test]
async fn a_token_works_everywhere_at_once_until_it_is_revoked() {
    let fixture = Fixture::new().await;
    let operator = &fixture.cluster.operator_token;
    let ((catalog, _), (scheduler, _)) =
        tokio::join!(fixture.active(Role::Catalog), fixture.active(Role::Scheduler));
    // The scheduler now has a fresh copy of the tokens, without the next one.
    assert_eq!(call(&scheduler, operator, Method::GET, "/whoami").await.status(), 200);
    let ada: Connection = add(&catalog, operator, "ada").await.json().await.unwrap();
    let whoami = || call(&scheduler, &ada.token, Method::GET, "/whoami");
    assert_eq!(whoami().await.text().await.unwrap(), "ada");

    assert_eq!(ada.store.endpoint, catalog.url());
    let store = rebundle_s3::connect(&ada.store).unwrap();
    let tokens = format!("state/{}/tokens", fixture.cluster.id).into();
    let tokens = rebundle_node::register::Register::new(&store, tokens).read().await.unwrap();
    let stored = String::from_utf8(tokens.value.unwrap().into()).unwrap();
    assert!(stored.contains("ada") && !stored.contains("rb_"), "only hashes are stored");

    assert_eq!(
        call(&catalog, operator, Method::DELETE, "/api/v1/users/ada?revision=1").await.status(),
        200
    );
    assert_eq!(call(&catalog, &ada.token, Method::GET, "/whoami").await.status(), 401);
    soon(async {
        while whoami().await.status() != 401 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn revoking_a_nodes_old_token_closes_its_links_and_no_others() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Scheduler).await;
    let keys = fixture.settings(Role::Catalog);
    let old = fixture.cluster.settings(Role::Worker, &[node.url().into()], &[]);
    let token = rotation::issue(&keys, Holder::Worker).await.unwrap();
    let new = Settings { token: Some(token), ..old.clone() };
    let dial = async |settings| Dialer::new(settings, Role::Scheduler).unwrap().connect().await;
    let mut old_link: Link<String, String> = dial(&old).await.unwrap();
    let mut new_link = dial(&new).await.unwrap();

    assert_eq!(rotation::revoke_old(&keys, Holder::Worker).await.unwrap(), 1);
    assert_eq!(soon(old_link.rx.recv()).await, None);
    assert!(dial(&old).await.is_err());
    new_link.tx.send("still here".into());
    assert_eq!(soon(new_link.rx.recv()).await.unwrap(), "still here");
    rotation::revoke_old(&keys, Holder::Worker).await.unwrap_err();
}

#[tokio::test]
async fn only_the_operator_manages_users() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Catalog).await;
    let cluster = &fixture.cluster;
    let operator = &cluster.operator_token;
    let ada: Connection = add(&node, operator, "ada").await.json().await.unwrap();
    let unknown = Secret::from("rb_unknown".to_owned());
    for (token, status) in [
        (&ada.token, 403),
        (&cluster.worker_token, 403),
        (&cluster.scheduler_token, 403),
        (&unknown, 401),
    ] {
        assert_eq!(add(&node, token, "eve").await.status(), status);
        assert_eq!(call(&node, token, Method::GET, "/api/v1/users").await.status(), status);
        assert_eq!(call(&node, token, Method::DELETE, "/api/v1/users/ada").await.status(), status);
    }
    for path in ["/api/v1/users", "/api/v1/node", "/metrics"] {
        assert_eq!(http().get(format!("{}{path}", node.url())).send().await.unwrap().status(), 401);
    }
    for taken in ["ada", "operator", "worker", "scheduler"] {
        assert_eq!(add(&node, operator, taken).await.status(), 409);
    }
    assert_eq!(
        call(&node, operator, Method::DELETE, "/api/v1/users/operator?revision=1").await.status(),
        404
    );
}

#[tokio::test]
async fn users_added_at_once_are_all_kept() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Catalog).await;
    let operator = &fixture.cluster.operator_token;
    let names: Vec<_> = (0..10).map(|n| format!("user-{n}")).collect();
    join_all(names.iter().map(|name| add(&node, operator, name))).await;
    let listed: Vec<User> =
        call(&node, operator, Method::GET, "/api/v1/users").await.json().await.unwrap();
    assert_eq!(listed.iter().map(|user| user.name.to_string()).collect::<Vec<_>>(), names);
}

#[test]
fn an_analyst_writes_only_matching_tables_and_a_node_none() {
    let ada =
        Caller::Analyst { name: "ada".parse().unwrap(), writable: vec!["team.*".parse().unwrap()] };
    let (ours, theirs) = ("team.swaps".parse().unwrap(), "swaps".parse().unwrap());
    assert!(ada.may_write(&ours) && Caller::Operator.may_write(&theirs));
    assert!(!Caller::Worker.may_write(&ours) && !Caller::Scheduler.may_write(&ours));
    let refusal = ada.require_write(&theirs).unwrap_err();
    assert_eq!(refusal.hint.unwrap(), "you may write `team.*`; the operator can allow more");
}

#[tokio::test]
async fn an_analyst_reads_through_a_catalog_whose_authority_is_private() {
    let fixture = Fixture::new().await;
    let signed = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (certificate, key) = (fixture.dir.path().join("cert"), fixture.dir.path().join("key"));
    std::fs::write(&certificate, signed.cert.pem()).unwrap();
    std::fs::write(&key, signed.signing_key.serialize_pem()).unwrap();
    let mut settings = fixture.settings(Role::Catalog);
    settings.tls.ca_certificate = Some(certificate.clone());
    (settings.tls.certificate, settings.tls.key) = (Some(certificate), Some(key));
    let node = Node::start(Role::Catalog, settings).await.unwrap();
    let _state = crate::cluster::activate(&node).await;

    let urls = [node.url().to_owned()];
    let ca_certificate = Some(signed.cert.pem());
    let operator = Connection { ca_certificate, ..fixture.cluster.connection(&urls, &urls) };
    let ada = NewUser { name: "ada".parse().unwrap(), writable: Vec::new() };
    let ada = Client::new(operator).unwrap().add_user(&ada, NewUserFlags::default()).await.unwrap();
    assert_eq!(ada.store.endpoint, node.url());
    rebundle_s3::trust(&ada.ca_certificate.unwrap()).unwrap();
    rebundle_s3::connect(&ada.store).unwrap().get(&"identity.json".into()).await.unwrap();
}

#[tokio::test]
async fn a_catalog_tells_an_analyst_that_an_object_is_missing_only_if_it_is() {
    let fixture = Fixture::new().await;
    let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
    let node = Node::start(Role::Catalog, settings).await.unwrap();
    let _state = crate::cluster::activate(&node).await;
    let ada = add(&node, &fixture.cluster.operator_token, "ada").await;
    let hers = rebundle_s3::connect(&ada.json::<Connection>().await.unwrap().store).unwrap();
    let path = object_store::path::Path::parse("day=1 (é)/denied.parquet").unwrap();
    rebundle_s3::connect(&fixture.store.access()).unwrap().put(&path, "rows".into()).await.unwrap();

    to_data.set(Condition::Refuses(("GET", "denied.parquet "), ("404 Not Found", "NoSuchKey")));
    let heal = async {
        while to_data.spoiled() == 0 {
            tokio::task::yield_now().await;
        }
        to_data.set(Condition::Healthy);
    };
    let (found, ()) = tokio::join!(hers.get(&path), soon(heal));
    assert_eq!(found.unwrap().bytes().await.unwrap(), "rows");
    let absent = hers.get(&"absent.parquet".into()).await;
    assert!(matches!(absent, Err(object_store::Error::NotFound { .. })));
}

#[tokio::test]
async fn a_direct_analyst_gets_just_the_read_only_keys() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Catalog).await;
    let urls = [node.url().to_owned()];
    let operator = Client::new(fixture.cluster.connection(&urls, &urls)).unwrap();
    let spark = NewUser { name: "spark".parse().unwrap(), writable: Vec::new() };
    let spark = operator.add_user(&spark, NewUserFlags { direct: true }).await.unwrap();
    assert_eq!(spark.store, fixture.store.read_only_access());
}

#[tokio::test]
async fn a_token_is_revoked_while_the_data_bucket_is_full_or_down_and_that_is_recorded_later() {
    let trial = async |trouble| {
        let fixture = Fixture::new().await;
        let operator = &fixture.cluster.operator_token;
        let (settings, to_data) = fixture.with_a_link_to_data(Role::Catalog).await;
        let node = Node::start(Role::Catalog, settings).await.unwrap();
        let _state = crate::cluster::activate(&node).await;
        let ada: Connection = add(&node, operator, "ada").await.json().await.unwrap();

        to_data.set(trouble);
        let revoke = call(&node, operator, Method::DELETE, "/api/v1/users/ada?revision=1");
        assert_eq!(soon(revoke).await.status(), 200);
        assert_eq!(call(&node, &ada.token, Method::GET, "/whoami").await.status(), 401);
        to_data.set(Condition::Healthy);
        fixture.until_stored("revoked", "").await;
    };
    tokio::join!(trial(Condition::Full), trial(Condition::Reset));
}

#[tokio::test]
async fn the_tokens_of_a_cluster_that_is_not_upgraded_yet_are_left_alone() {
    let fixture = Fixture::new().await;
    let identity = json!({"format": 2, "cluster": fixture.cluster.id}).to_string();
    let store = rebundle_s3::connect(&fixture.store.access()).unwrap();
    store.put(&"identity.json".into(), identity.into()).await.unwrap();
    // It is the catalog that changes them.
    let _upgraded = fixture.active(Role::Scheduler).await;
    let refusal = rotation::issue(&fixture.settings(Role::Catalog), Holder::Worker).await;
    assert!(refusal.unwrap_err().to_string().contains("an older release"));

    // Format 3 keeps them as this one does.
    let identity = json!({"format": 3, "cluster": fixture.cluster.id}).to_string();
    store.put(&"identity.json".into(), identity.into()).await.unwrap();
    rotation::issue(&fixture.settings(Role::Catalog), Holder::Worker).await.unwrap();
}
