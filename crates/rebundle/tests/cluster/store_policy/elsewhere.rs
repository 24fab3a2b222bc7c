//! Buckets that demand more than keys. A loopback mock enforces each demand, in front of MinIO.

use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode};
use rebundle_model::connection::{Addressing, Connection, KeyPair, SourceBucket, StoreAccess};
use rebundle_testkit::{Deployment, Layout, Minio, Shell, eventually, numbers};
use tokio::runtime::Runtime;

use super::aws_roles::{serve, shell_with_instance_role, sts_answer};

type Answer = (StatusCode, HeaderMap, Bytes);

fn denied() -> Answer {
    (StatusCode::FORBIDDEN, HeaderMap::new(), "<Error><Code>AccessDenied</Code></Error>".into())
}

async fn pass_on(method: Method, url: &str, headers: HeaderMap, body: Bytes) -> Answer {
    let request = rebundle_client::http_client(url, None).unwrap().request(method, url);
    let answer = request.headers(headers).body(body).send().await.unwrap();
    let (status, mut headers) = (answer.status(), answer.headers().clone());
    headers.remove("transfer-encoding");
    (status, headers, answer.bytes().await.unwrap())
}

fn header<'a>(head: &'a Parts, name: &str) -> &'a str {
    head.headers.get(name).map_or("", |value| value.to_str().unwrap())
}

fn small(store: StoreAccess) -> Layout {
    Layout { schedulers: 1, catalogs: 1, workers: 1, store: Some(store), ..Layout::default() }
}

#[test]
fn a_bucket_on_minio_may_demand_encryption_headers_and_its_name_in_the_host() {
    let (minio, runtime) = (Minio::start_encrypting(), Runtime::new().unwrap());
    let behind = minio.access(0).endpoint;
    let policy = async move |head: Parts, body: Bytes| {
        let query = head.uri.query().unwrap_or_default();
        let creates = head.method == Method::PUT && !query.contains("uploadId")
            || head.method == Method::POST && query.starts_with("uploads");
        let is_encrypted = header(&head, "x-amz-server-side-encryption") == "aws:kms"
            && header(&head, "x-amz-server-side-encryption-aws-kms-key-id") == "test";
        if header(&head, "host") != "rebundle.s3.test" || creates && !is_encrypted {
            return denied();
        }
        let url = format!("{behind}{}", head.uri.path_and_query().unwrap());
        pass_on(head.method, &url, head.headers, body).await
    };
    // As a proxy, the mock gets requests for that name, and nothing has to look it up.
    let proxy = serve(&runtime, Router::new().fallback(policy));
    let shell = [("HTTP_PROXY", &*proxy), ("NO_PROXY", "127.0.0.1"), ("ALL_PROXY", &*proxy)]
        .into_iter()
        .fold(Shell::default(), |it, (name, value)| {
            it.env(name, value).env(&name.to_lowercase(), value)
        });
    let store = StoreAccess {
        endpoint: "http://s3.test".into(),
        addressing: Addressing::Host,
        kms_key: Some("test".into()),
        ..minio.access(0)
    };
    let for_readers = KeyPair::from(minio.temporary_access(0));
    let cluster = Deployment::start(shell, small(minio.access(0)), |settings| {
        (settings.store, settings.tls.allow_plaintext) = (store.clone(), true);
        settings.read_only_store = Some(for_readers.clone());
    });
    let connect_to = |store| {
        let connection = Connection { store, ..cluster.client().connection().clone() };
        cluster.write("users.json", serde_json::to_vec(&connection).unwrap());
    };
    connect_to(store.clone());
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select block_number, n * 2 as n from numbers");
    cluster.ok("run f.sql --into t");
    cluster.ok("gc");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    cluster.ok("user add bob");
    cluster.ok("export t out --cluster bob.json");

    let unencrypted = StoreAccess { kms_key: None, ..store };
    cluster.write("plain.toml", format!("[store]\n{}", toml::to_string(&unencrypted).unwrap()));
    let init =
        cluster.run("init --config plain.toml --dir x --allow-shared-state --allow-plaintext");
    init.exits(2).says("set `encryption`");
}

#[test]
fn analysts_read_with_a_role_on_minio_and_import_from_public_paid_and_foreign_buckets() {
    const ANALYSTS: &str = "arn:aws:iam::111122223333:role/analysts";
    const LAKE: &str = "arn:aws:iam::444455556666:role/lake";
    let (minio, runtime) = (Minio::start(1), Runtime::new().unwrap());
    let (analysts, lake) = (minio.temporary_access(0), minio.temporary_access(0));
    let (analysts_key, lake_key) = (analysts.access_key.clone(), lake.access_key.clone());
    let brief = minio.temporary_access(0);
    let brief_key = brief.access_key.clone();
    let sts = async move |head: Parts, form: String| {
        assert!(header(&head, "authorization").contains("/us-east-1/sts/"));
        assert_eq!(form.contains("&ExternalId=agreed&"), !form.contains("analysts"));
        let keys = if form.contains("analysts") { &analysts } else { &lake };
        sts_answer("AssumeRole", if form.ends_with("DurationSeconds=900") { &brief } else { keys })
    };
    let sts = serve(&runtime, Router::new().fallback(sts));

    let behind = Arc::new(rebundle_s3::Place::of(&minio.access(0), "rebundle").unwrap());
    let buckets = async move |head: Parts| {
        let path = &head.uri.path_and_query().unwrap().as_str()[1..];
        let (bucket, rest) = path.split_at(path.find(['/', '?']).unwrap());
        let signature = header(&head, "authorization");
        let is_allowed = match bucket {
            "public" => signature.is_empty(),
            "paid" => {
                signature.contains("/us-east-2/s3/")
                    && header(&head, "x-amz-request-payer") == "requester"
            }
            _ => signature.contains(&lake_key),
        };
        if !is_allowed {
            return denied();
        }
        let (url, mut headers) = behind.request(&head.method, rest).await.unwrap();
        headers.extend(head.headers.get("range").map(|it| (axum::http::header::RANGE, it.clone())));
        pass_on(head.method.clone(), url.as_str(), headers, Bytes::new()).await
    };
    let there = SourceBucket {
        endpoint: Some(serve(&runtime, Router::new().fallback(buckets))),
        region: Some("us-east-2".into()),
        ..SourceBucket::default()
    };
    let sources = [
        ("public", SourceBucket { anonymous: true, ..there.clone() }),
        ("paid", SourceBucket { requester_pays: true, ..there.clone() }),
        (
            "foreign",
            SourceBucket {
                role_arn: Some(LAKE.into()),
                external_id: Some("agreed".into()),
                ..there
            },
        ),
    ];
    let source_buckets =
        sources.iter().map(|(name, it)| ((*name).to_owned(), it.clone())).collect();
    let store = StoreAccess { source_buckets, ..minio.access(0) };
    let shell = shell_with_instance_role(&sts);
    let cluster = Deployment::start(shell, small(store), |settings| {
        settings.read_only_store =
            Some(KeyPair { role_arn: Some(ANALYSTS.into()), ..KeyPair::default() });
    });
    cluster.import_numbers("numbers", 0..2);
    cluster.ok("user add bob --write 'bob.*'");
    cluster.run("user add ada --direct").exits(2).says("would expire");

    for (bucket, _) in sources {
        for (table, who) in [(bucket.into(), ""), (format!("bob.{bucket}"), "--cluster bob.json")] {
            let table: String = table;
            cluster.ok(&format!("import {table} s3://{bucket}/uploads/default/numbers/ {who}"));
            cluster.write("f.sql", format!("select block_number, n * 2 as n from {table}"));
            cluster.ok(&format!("run f.sql --into {table}_doubled {who}"));
            assert_eq!(cluster.numbers(&format!("{table}_doubled")), numbers(0..2, |n| n * 2));
        }
        cluster.ok(&format!("export bob.{bucket} {bucket} --cluster bob.json"));
    }

    // The operator's Iceberg readers are handed the role's keys, never the catalog's own.
    let operator = cluster.client().connection();
    let url = format!("{}/v1/namespaces/default/tables/paid_doubled", operator.iceberg_uri);
    let load = rebundle_client::http_client(&url, None).unwrap().get(&url);
    let load = load.bearer_auth(operator.iceberg_token.expose());
    let table: serde_json::Value =
        runtime.block_on(async { load.send().await?.json().await }).unwrap();
    assert_eq!(table["config"]["s3.access-key-id"], analysts_key);

    // An analyst's get its briefest keys if they ask for them, and new ones until he is revoked.
    let bob = std::fs::read(cluster.path("bob.json")).unwrap();
    let bob: Connection = serde_json::from_slice(&bob).unwrap();
    let ask = |url: &str, delegation: &str| -> serde_json::Value {
        let get = rebundle_client::http_client(url, None).unwrap().get(url);
        let get = get.bearer_auth(bob.token.expose());
        let get = get.header("X-Iceberg-Access-Delegation", delegation);
        runtime.block_on(async { get.send().await?.json().await }).unwrap()
    };
    assert_eq!(ask(&url, "remote-signing")["config"]["s3.access-key-id"], bob.store.access_key);
    let config = ask(&url, "remote-signing, vended-credentials")["config"].take();
    assert_eq!(config["s3.access-key-id"], brief_key);
    assert_eq!(config["s3.endpoint"], table["config"]["s3.endpoint"]);
    // A reader resolves it against the catalog that it was given, which may be a balancer.
    let renewal = config["client.refresh-credentials-endpoint"].as_str().unwrap();
    let renew = || ask(&format!("{}/{renewal}", bob.iceberg_uri), "");
    assert_eq!(renew()["storage-credentials"][0]["config"]["s3.access-key-id"], brief_key);
    cluster.ok("user revoke bob");
    eventually("he gets no more", || (renew()["error"]["code"] == 401).then_some(()).ok_or(()));
}
