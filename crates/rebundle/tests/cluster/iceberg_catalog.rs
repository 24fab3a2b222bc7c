//! The REST catalog's answers, and the life of a table's metadata files.

mod external;
mod restores;

use rebundle_model::api::nodes::Role;
use rebundle_model::api::tables::TableDetail;
use rebundle_model::connection::{Connection, StoreAccess};
use rebundle_testkit::{Cluster, eventually, numbers};
use reqwest::Method;
use serde_json::{Value, json};

use crate::iceberg_readers::{Readers, load, request, rest};
use crate::with_numbers;

const TABLE: &str = "namespaces/default/tables/t";

fn metadata_files(cluster: &Cluster) -> Vec<String> {
    let name = |key: &String| Some(key.split_once("/metadata/")?.1.to_owned());
    cluster.objects("tables").iter().filter_map(name).collect()
}

fn runs_in(metadata: &Value) -> Vec<&str> {
    let snapshots = metadata["snapshots"].as_array().unwrap().iter();
    snapshots.filter_map(|snapshot| snapshot["summary"]["rebundle.run"].as_str()).collect()
}

#[test]
fn failures_have_icebergs_shape_and_every_write_is_refused() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t");
    let fails = |method: Method, path: &str, code: u16, exception: &str, words: &str| {
        let (status, body) = rest(&cluster, method, path);
        let error = &body["error"];
        assert_eq!(
            (status, &error["code"], &error["type"]),
            (code, &json!(code), &json!(exception))
        );
        assert!(error["message"].as_str().unwrap().contains(words), "{path}: {body}");
    };
    for (path, exception, words) in [
        ("namespaces/none", "NoSuchNamespaceException", "`none`"),
        ("namespaces/none/tables", "NoSuchNamespaceException", "`none`"),
        ("namespaces?parent=none", "NoSuchNamespaceException", "`none`"),
        ("namespaces/default/tables/none", "NoSuchTableException", "`none`"),
        ("namespaces/default/tables/t$files", "NoSuchTableException", "not a valid table name"),
        ("namespaces/default%1Ft/tables/files", "NoSuchTableException", "not a valid namespace"),
        ("namespaces/default/tables/numbers", "NoSuchTableException", "an imported source"),
        ("namespaces/default/views", "NotFoundException", "does not serve"),
    ] {
        fails(Method::GET, path, 404, exception, words);
    }
    fails(Method::GET, "namespaces/%ff", 400, "BadRequestException", "UTF-8");
    for (method, path) in [
        (Method::POST, "namespaces"),
        (Method::DELETE, "namespaces/default"),
        (Method::POST, "namespaces/default/properties"),
        (Method::POST, "namespaces/default/tables"),
        (Method::POST, "namespaces/default/register"),
        (Method::POST, TABLE),
        (Method::DELETE, TABLE),
        (Method::POST, "tables/rename"),
        (Method::POST, "transactions/commit"),
    ] {
        fails(method, path, 403, "ForbiddenException", "read-only");
    }

    for (path, status) in [(TABLE, 204), ("namespaces/default", 204), ("namespaces/none", 404)] {
        assert_eq!(rest(&cluster, Method::HEAD, path), (status, Value::Null));
    }
    let children = rest(&cluster, Method::GET, "namespaces?parent=default");
    assert_eq!(children, (200, json!({ "namespaces": [] })));
    cluster.ok("drop t");
    assert_eq!(rest(&cluster, Method::HEAD, TABLE).0, 404);
}

#[test]
fn a_load_needs_a_token_and_gives_out_only_keys_that_cannot_write() {
    let cluster = with_numbers("--catalogs 2", 1);
    cluster.ok("run double.sql --into t");
    let ada = json!({ "name": "ada", "writable": [] });
    let operator = cluster.connection();
    let active = cluster.node(Role::Catalog, |node| node.active).url.unwrap();
    let http = rebundle_client::http_client(&active, None).unwrap();
    let add =
        http.post(format!("{active}/api/v1/users?revision=0")).bearer_auth(operator.token.expose());
    let ada: Connection =
        cluster.block_on(async { add.json(&ada).send().await?.json().await }).unwrap();

    cluster.ok("user add spark --direct");
    let spark = std::fs::read(cluster.path("spark.json")).unwrap();
    let spark: Connection = serde_json::from_slice(&spark).unwrap();
    let store = std::fs::read_to_string(cluster.path("cluster/nodes/store.toml")).unwrap();
    let shared = toml::from_str::<rebundle_store::Config>(&store).unwrap().read_only_access();
    let own = StoreAccess { endpoint: active, ..ada.store };

    for catalog in &operator.catalogs {
        let url = format!("{catalog}/iceberg/v1/{TABLE}");
        let (status, body) = request(&cluster, Method::GET, &url, "not-a-token");
        assert_eq!((status, &body["error"]["type"]), (401, &json!("NotAuthorizedException")));
        assert_eq!(request(&cluster, Method::DELETE, &url, operator.token.expose()).0, 403);

        for (token, keys) in [
            (&operator.iceberg_token, &shared),
            (&ada.iceberg_token, &own),
            (&spark.iceberg_token, &spark.store),
        ] {
            let (_, loaded) = request(&cluster, Method::GET, &url, token.expose());
            let setting = |name: &str| loaded["config"][name].as_str().unwrap().to_owned();
            let given = StoreAccess {
                endpoint: setting("s3.endpoint"),
                access_key: setting("s3.access-key-id"),
                secret_key: setting("s3.secret-access-key").into(),
                region: setting("client.region"),
                bucket: operator.store.bucket.clone(),
                ..StoreAccess::default()
            };
            assert_eq!(given, *keys);
            assert!(!loaded.to_string().contains(operator.store.secret_key.expose()));
        }
    }
}

#[test]
fn each_finished_run_has_a_snapshot_and_unchanged_manifests_are_reused() {
    let cluster = with_numbers("", 1);
    cluster.import_numbers("numbers", [499, 500, 1700]);
    cluster.ok("run double.sql --into t --id first --skip-gaps");
    cluster.ok("run triple.sql --into t --id main --blocks 500k:501k");
    cluster.ok("run triple.sql --into t --id third --blocks 499k:500k");
    let metadata = load(&cluster, "t");
    assert_eq!(load(&cluster, "t"), metadata);
    assert_eq!(runs_in(&metadata), ["first", "main", "third"]);
    assert_eq!(metadata["partition-specs"][0]["fields"][0]["transform"], "truncate[1000]");
    assert_eq!(metadata["properties"]["read.parquet.vectorization.enabled"], "false");

    let last = &metadata["snapshots"][2];
    let digest = &cluster.json::<TableDetail>("table t").written[1].digest;
    assert_eq!(last["summary"]["rebundle.digest"], json!(digest));
    assert_eq!(last["summary"]["rebundle.user"], "operator");
    assert_eq!(last["summary"]["total-records"], "40");
    assert_eq!(last["sequence-number"], 6);
    assert_eq!(metadata["refs"]["main"]["snapshot-id"], last["snapshot-id"]);
    assert_eq!(metadata["current-snapshot-id"], last["snapshot-id"]);
    let files = metadata_files(&cluster);
    assert_eq!(files.iter().filter(|name| name.contains("-m3-")).count(), 1, "{files:?}");
}

#[test]
fn many_refreshes_leave_few_snapshots_and_a_users_run_keeps_its_tag_and_its_undo() {
    let cluster = with_numbers("", 1);
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("run triple.sql --into t --id fix");
    for bundle in 1..40 {
        cluster.import_numbers("numbers", [bundle]);
        cluster.ok("refresh t");
    }
    let metadata = load(&cluster, "t");
    let (runs, tags) = (runs_in(&metadata), metadata["refs"].as_object().unwrap());
    // An hour may have ended meanwhile.
    assert!(tags.len() <= 3 + 16 + 1 && runs.len() <= 2 + 16 + 16 + 1, "{runs:?} {tags:?}");
    assert_eq!(runs[..2], ["first", "fix"]);
    let snapshots = metadata["snapshots"].as_array().unwrap();
    let is_listed =
        |tag: &Value| snapshots.iter().any(|it| it["snapshot-id"] == tag["snapshot-id"]);
    assert!(tags.contains_key("first") && tags.values().all(is_listed));
    let table = json!({ "table": metadata["location"] });
    assert_eq!(Readers::start(&cluster).numbers(table), numbers(0..40, |n| n * 3));

    cluster.ok("rollback fix");
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..40, |n| n * 2));
}

#[test]
fn travel_to_the_time_of_an_unlisted_refresh_finds_no_other_snapshot() {
    let cluster = with_numbers("", 1);
    let log = |metadata: &Value| metadata["snapshot-log"].as_array().unwrap().clone();
    cluster.ok("run double.sql --into t");
    let mut past = log(&load(&cluster, "t"));
    for bundle in 1..40 {
        cluster.import_numbers("numbers", [bundle]);
        cluster.ok("refresh t");
        past.extend(log(&load(&cluster, "t")).pop());
    }
    let metadata = load(&cluster, "t");
    let (log, snapshots) = (log(&metadata), metadata["snapshots"].as_array().unwrap());
    let snapshot = |of: &Value| snapshots.iter().find(|it| it["snapshot-id"] == of["snapshot-id"]);
    for then in &past {
        let is_due = |it: &&Value| it["timestamp-ms"].as_u64() <= then["timestamp-ms"].as_u64();
        assert_eq!(log.iter().rfind(is_due).and_then(snapshot), snapshot(then));
    }
    // An hour may have ended meanwhile.
    assert!(snapshots.len() < past.len() && log.len() <= snapshots.len() + 2, "{log:?}");
    let table = json!({ "table": metadata["location"] });
    assert_eq!(Readers::start(&cluster).numbers(table), numbers(0..40, |n| n * 2));
}

#[test]
fn expired_snapshots_are_unlisted_and_their_metadata_is_deleted() {
    let cluster = with_numbers("--retention 1s", 2);
    cluster.import_numbers("numbers", [500]);
    cluster.ok("run double.sql --into t --id first --skip-gaps");
    let location = load(&cluster, "t")["location"].clone();
    cluster.ok("run triple.sql --into t --id second --blocks :2k");
    eventually("only one snapshot's files are left", || {
        cluster.ok("gc");
        // The hint, the metadata, a list and two manifests.
        Some(metadata_files(&cluster)).filter(|files| files.len() != 5).map_or(Ok(()), Err)
    });
    let expected = [numbers(0..2, |n| n * 3), numbers([500], |n| n * 2)].concat();
    assert_eq!(Readers::start(&cluster).numbers(json!({ "table": location })), expected);
    let metadata = load(&cluster, "t");
    assert_eq!(runs_in(&metadata), ["second"]);
    assert_eq!(metadata["refs"]["first"], Value::Null);

    cluster.ok("drop t");
    eventually("the metadata has gone with its table", || {
        cluster.ok("gc");
        Some(metadata_files(&cluster)).filter(|files| !files.is_empty()).map_or(Ok(()), Err)
    });
}

#[test]
fn gc_spares_the_metadata_of_a_recent_load() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    let (_, loaded) = rest(&cluster, Method::GET, TABLE);
    cluster.ok("run triple.sql --into t");
    cluster.ok("gc");
    let earlier = json!({ "table": loaded["metadata-location"] });
    assert_eq!(Readers::start(&cluster).numbers(earlier), numbers(0..2, |n| n * 2));
}
