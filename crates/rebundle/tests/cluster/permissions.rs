//! Who may do what at the scheduler.

use object_store::ObjectStoreExt;
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::RunState;
use rebundle_model::connection::Connection;
use rebundle_node::link::{CATALOG_PATH, WORKER_PATH};
use rebundle_testkit::{Cluster, Signal, eventually, numbers};
use reqwest::{Method, StatusCode};

use crate::http_api::send;

/// Ann and Bob may both write `shared`, and only Ann `anns`.
fn cluster_with_analysts() -> Cluster {
    let cluster = Cluster::start("--workers 1");
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("user add ann --write shared --write anns");
    cluster.ok("user add bob --write shared");
    cluster
}

fn token_of(cluster: &Cluster, analyst: &str) -> String {
    let file = std::fs::read(cluster.path(format!("{analyst}.json"))).unwrap();
    serde_json::from_slice::<Connection>(&file).unwrap().token.expose().to_owned()
}

fn node_token(cluster: &Cluster, node: &str) -> String {
    let settings =
        rebundle_node::Settings::read(&cluster.path(format!("cluster/nodes/{node}.toml")));
    settings.unwrap().token.unwrap().expose().to_owned()
}

#[test]
fn an_analyst_writes_only_their_own_tables_and_reads_every_run() {
    let cluster = cluster_with_analysts();
    cluster.run("run f.sql --into anns --id b --cluster bob.json").exits(2).says("anns");
    cluster.run("run f.sql --into anns --dry-run --cluster bob.json").exits(2).says("anns");
    cluster.run("status b").exits(2);
    cluster.run("table anns").exits(2);

    cluster.ok("run f.sql --into anns --id a --cluster ann.json");
    assert_eq!(cluster.status("a").user.as_str(), "ann");
    cluster.ok("status a --bundles --cluster bob.json");
}

#[test]
fn an_analysts_store_keys_read_tables_but_not_the_state_or_tokens() {
    let cluster = cluster_with_analysts();
    let file = std::fs::read(cluster.path("ann.json")).unwrap();
    let anns = serde_json::from_slice::<Connection>(&file).unwrap().store;
    let settings = rebundle_node::Settings::read(&cluster.path("cluster/nodes/catalog-1.toml"));
    let settings = settings.unwrap();
    let tokens = format!("state/{}/tokens/{:020}", settings.cluster, 1);
    let state = settings.state_store.as_ref().unwrap();
    let get = |keys, bucket: &str, key: &str| {
        let store = rebundle_s3::connect_bucket(keys, bucket).unwrap();
        cluster.block_on(store.get(&key.into())).map(drop)
    };
    get(state, &state.bucket, &tokens).unwrap();
    get(&anns, &anns.bucket, &cluster.objects("uploads")[0]).unwrap();
    let refusal = get(&anns, &state.bucket, &tokens).unwrap_err();
    assert!(matches!(refusal, object_store::Error::PermissionDenied { .. }), "{refusal}");
}

#[test]
fn only_its_owner_or_the_operator_cancels_or_resumes_a_run() {
    let cluster = cluster_with_analysts();
    let bob_may_not = |line: &str| {
        cluster.run(&format!("{line} --cluster bob.json")).exits(2).says("belongs to `ann`");
    };
    cluster.ok("run f.sql --into shared --id first --cluster bob.json");
    cluster.write("double.sql", "select block_number, n * 2 as n from numbers");

    // With no slot at work, the run cannot end by itself.
    let worker = cluster.active(Role::Worker);
    cluster.signal(worker, Signal::STOP);
    cluster.ok("run double.sql --into shared --id r --detach --cluster ann.json");
    for allowed in ["--cluster ann.json", ""] {
        bob_may_not("cancel r");
        assert_eq!(cluster.status("r").state, RunState::Running);
        cluster.ok(&format!("cancel r {allowed}"));
        cluster.run("wait r").exits(1);
        bob_may_not("resume r");
        assert_eq!(cluster.status("r").state, RunState::Cancelled);
        cluster.ok(&format!("resume r {allowed}"));
    }
    cluster.signal(worker, Signal::CONT);
    cluster.ok("wait r");
    assert_eq!(cluster.numbers("shared"), numbers(0..2, |n| n * 2));
}

#[test]
fn whoever_may_write_a_table_may_undo_runs_in_it_and_nobody_else() {
    let cluster = cluster_with_analysts();
    cluster.write("double.sql", "select block_number, n * 2 as n from numbers");
    for (table, code, factor) in [("shared", 0, 1), ("anns", 2, 2)] {
        cluster.ok(&format!("run f.sql --into {table} --id {table} --cluster ann.json"));
        let undos = [format!("rollback {table}0"), format!("restore {table} --to {table}")];
        for (at, undo) in undos.iter().enumerate() {
            cluster
                .ok(&format!("run double.sql --into {table} --id {table}{at} --cluster ann.json"));
            cluster.run(&format!("{undo} --cluster bob.json")).exits(code);
            assert_eq!(cluster.numbers(table), numbers(0..2, |n| n * factor));
        }
    }
}

#[test]
fn only_its_owner_or_the_operator_closes_a_run() {
    let cluster = cluster_with_analysts();
    let worker = cluster.active(Role::Worker);
    cluster.signal(worker, Signal::STOP);
    for (run, allowed) in [("first", "--cluster ann.json"), ("second", "")] {
        cluster.ok(&format!("run f.sql --into shared --id {run} --detach --cluster ann.json"));
        cluster.ok(&format!("cancel {run}"));
        cluster.run("drop shared --cluster bob.json").exits(2).says("`ann`");
        cluster.run(&format!("close {run} --cluster bob.json")).exits(2).says("belongs to `ann`");
        assert!(cluster.status(run).resumable);
        cluster.ok(&format!("close {run} {allowed}"));
        cluster.ok("drop shared --cluster bob.json");
    }
    cluster.signal(worker, Signal::CONT);
}

#[test]
fn each_token_opens_only_its_own_doors() {
    let cluster = cluster_with_analysts();
    let Connection { schedulers, catalogs, token: operator, .. } = cluster.connection();
    let (ann, operator) = (token_of(&cluster, "ann"), operator.expose().to_owned());
    let (worker, scheduler) =
        (node_token(&cluster, "worker-1"), node_token(&cluster, "scheduler-1"));
    let status = |method, url: String, token: &str| send(&cluster, method, &url, token, "{}").0;
    let api = |path| format!("{}/api/v1/{path}", schedulers[0]);

    for path in ["runs", "workers", "pressure", "tables", "openapi.json"] {
        assert_eq!(status(Method::GET, api(path), &ann), StatusCode::OK, "{path}");
        assert_eq!(status(Method::GET, api(path), "wrong"), StatusCode::UNAUTHORIZED, "{path}");
        for node in [&worker, &scheduler] {
            assert_eq!(status(Method::GET, api(path), node), StatusCode::FORBIDDEN, "{path}");
        }
    }
    assert_eq!(status(Method::PUT, api("runs/r"), &worker), StatusCode::FORBIDDEN);

    // What is passed on to the catalog carries the caller's rights, not the scheduler's.
    assert_eq!(status(Method::PUT, api("faults?revision=0"), &ann), StatusCode::FORBIDDEN);
    assert_eq!(status(Method::PUT, api("faults?revision=0"), &operator), StatusCode::OK);
    assert_eq!(status(Method::DELETE, api("tables/numbers"), &ann), StatusCode::FORBIDDEN);

    for (link, wrong_node) in [
        (format!("{}{WORKER_PATH}", schedulers[0]), &scheduler),
        (format!("{}{CATALOG_PATH}", catalogs[0]), &worker),
    ] {
        for token in [&ann, &operator, wrong_node] {
            let upgrade = rebundle_client::http_client(&link, None).unwrap().get(&link);
            let upgrade = (upgrade.bearer_auth(token))
                .header("connection", "upgrade")
                .header("upgrade", "websocket")
                .header("sec-websocket-version", "13")
                .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
            let answer = cluster.block_on(async { upgrade.send().await }).unwrap();
            assert_eq!(answer.status(), StatusCode::FORBIDDEN, "{link}");
        }
    }
}

#[test]
fn a_revoked_analyst_is_turned_away() {
    let cluster = cluster_with_analysts();
    cluster.ok("runs --cluster ann.json");
    cluster.ok("user revoke ann");
    eventually("the scheduler refuses her token", || {
        let output = cluster.run("runs --cluster ann.json");
        if output.code == 2 { Ok(()) } else { Err(output) }
    });
    cluster.ok("runs --cluster bob.json");
}

#[test]
fn up_brings_a_cluster_back_after_its_tokens_were_replaced() {
    let mut cluster = Cluster::start("--workers 1");
    let old = cluster.connection().token;
    let keys = "--config cluster/nodes/catalog-1.toml";
    for holder in ["operator", "scheduler", "worker"] {
        cluster.ok(&format!("token new {holder} {keys}"));
    }
    cluster.ok(&format!("token revoke-old operator {keys}"));
    cluster.kill();

    cluster.up("");
    assert_ne!(cluster.connection().token.expose(), old.expose());
    for holder in ["scheduler", "worker"] {
        cluster.ok(&format!("token revoke-old {holder} {keys}"));
    }
    cluster.kill();

    cluster.up("");
    assert_eq!(cluster.nodes(Role::Worker).len(), 1);
}

#[test]
fn a_token_is_replaced_with_the_file_that_init_wrote_for_other_machines() {
    let cluster = Cluster::start("--workers 0");
    let settings = rebundle_node::Settings::read(&cluster.path("cluster/nodes/catalog-1.toml"));
    let mut settings = settings.unwrap();
    settings.listen = "0.0.0.0:7420".parse().unwrap();
    settings.save(&cluster.path("catalog.toml")).unwrap();
    cluster.ok("token new worker --config catalog.toml");
    cluster.run("token new worker --config missing.toml").exits(2).says("missing.toml");
}

#[test]
fn the_operators_token_is_replaced_with_the_state_stores_keys_alone() {
    let cluster = Cluster::start("--workers 1");
    cluster
        .run("token new operator --config cluster/nodes/worker-1.toml")
        .exits(2)
        .says("catalog's");
    let keys = "--config cluster/nodes/catalog-1.toml";
    let token = cluster.json::<serde_json::Value>(&format!("token new operator {keys}"));
    let token = token["token"].as_str().unwrap().to_owned().into();
    let renewed = Connection { token, ..cluster.connection() };
    cluster.write("renewed.json", serde_json::to_string(&renewed).unwrap());
    cluster.ok("user list");

    assert_eq!(
        cluster.ok(&format!("token revoke-old operator {keys}")).stdout,
        "Revoked 1 token
"
    );
    for command in ["user list", "runs"] {
        eventually("the old token is refused", || {
            let answer = cluster.run(command);
            if answer.code == 2 { Ok(()) } else { Err(answer.code) }
        });
        cluster.ok(&format!("{command} --cluster renewed.json"));
    }
}
