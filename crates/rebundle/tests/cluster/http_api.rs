//! The scheduler's HTTP API, as a program other than the command line uses it.

use futures::{StreamExt, stream};
use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::{
    MAX_FUNCTION_BYTES, MAX_LISTED_RUNS, RunState, RunStatus, StatusQuery,
};
use rebundle_testkit::{Cluster, Signal, eventually};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

/// The status and the body of one request.
pub fn send(
    cluster: &Cluster,
    method: Method,
    url: &str,
    token: &str,
    body: &str,
) -> (StatusCode, String) {
    cluster.block_on(request(method, url, token, body))
}

pub async fn request(method: Method, url: &str, token: &str, body: &str) -> (StatusCode, String) {
    let mut request = rebundle_client::http_client(url, None).unwrap().request(method.clone(), url);
    if matches!(method, Method::PUT | Method::POST) {
        request = request.header("content-type", "application/json").body(body.to_owned());
    }
    let request = request.header("idempotency-key", rebundle_testkit::new_key());
    let answer = request.bearer_auth(token).send().await.unwrap();
    (answer.status(), answer.text().await.unwrap())
}

/// As the operator, to the first scheduler.
pub fn ask(cluster: &Cluster, method: Method, path: &str, body: &Value) -> (StatusCode, String) {
    let connection = cluster.connection();
    let url = format!("{}{path}", connection.schedulers[0]);
    send(cluster, method, &url, connection.token.expose(), &body.to_string())
}

fn get(cluster: &Cluster, path: &str) -> String {
    let (status, body) = ask(cluster, Method::GET, path, &Value::Null);
    assert_eq!(status, StatusCode::OK, "{path}: {body}");
    body
}

#[test]
fn an_order_without_a_revision_is_refused_and_told_where_to_find_it() {
    let cluster = Cluster::start("--workers 0");
    cluster.import_numbers("numbers", 0..1);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("run f.sql --into t --id r --detach");
    let order = |path| ask(&cluster, Method::POST, &format!("/api/v1/runs/r/{path}"), &Value::Null);
    for path in ["cancel", "resume", "close", "cancel?revision=", "cancel?revision=last"] {
        let (status, body) = order(path);
        assert_eq!(status, StatusCode::BAD_REQUEST);
        assert!(body.contains("the `revision` that `GET /api/v1/runs/r` shows"), "{body}");
    }
    assert_eq!(cluster.status("r").revision, 0);
    assert_eq!(order("cancel?revision=0").0, StatusCode::OK);
    assert_eq!(cluster.status("r").state, RunState::Cancelled);
}

#[test]
fn a_change_without_a_revision_is_refused_and_told_where_to_find_it() {
    let cluster = Cluster::start("--workers 1");
    cluster.import_numbers("numbers", 0..1);
    let files: Value =
        serde_json::from_str(&get(&cluster, "/api/v1/tables/numbers/files")).unwrap();
    let import = json!({
        "columns": files["pin"]["columns"]["imported"],
        "block_column": "block_number",
        "listing": files["content"]["imported"],
    });
    for (method, path, body, collection, then) in [
        (Method::PUT, "tables/copy/import", import, "tables", 200),
        (Method::POST, "tables/absent/publish", json!({"as": "t"}), "tables", 404),
        (Method::DELETE, "tables/numbers", Value::Null, "tables", 200),
        (Method::POST, "users", json!({"name": "ada", "writable": []}), "users", 200),
        (Method::DELETE, "users/ada", Value::Null, "users", 200),
        (Method::PUT, "faults", json!({"seed": 1}), "faults", 200),
    ] {
        let source = format!("/api/v1/revisions/{collection}");
        let with =
            |query: &str| ask(&cluster, method.clone(), &format!("/api/v1/{path}{query}"), &body);
        for (query, code) in [("", 400), ("?revision=last", 400), ("?revision=999", 409)] {
            let (status, answer) = with(query);
            assert_eq!(status, code, "{path}{query}: {answer}");
            assert!(answer.contains(&format!("`GET {source}` shows")), "{answer}");
        }
        assert_eq!(with(&format!("?revision={}", get(&cluster, &source))).0, then, "{path}");
    }
}

#[test]
fn a_listing_can_stop_at_the_newest_runs_but_keeps_every_unfinished_one() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..1);
    cluster.write("f.sql", "select block_number, n from numbers");
    ["b", "c", "a"].iter().for_each(|id| _ = cluster.ok(&format!("run f.sql --into t --id {id}")));
    let listed = |query: &str| -> String {
        let runs: Vec<RunStatus> = serde_json::from_str(&get(&cluster, query)).unwrap();
        runs.iter().map(|status| status.run.as_str()).collect()
    };
    assert_eq!(listed("/api/v1/runs?newest=2"), "ac");
    cluster.with_workers_paused(|| {
        cluster.ok("run f.sql --into u --id u --detach");
        cluster.ok("run f.sql --into v --id v --detach");
        cluster.ok("cancel v");
        assert_eq!(listed("/api/v1/runs?newest=0"), "u");
        assert_eq!(listed("/api/v1/runs?newest=1"), "vu");
        assert_eq!(listed("/api/v1/runs"), "vuacb");
        assert_eq!(listed("/api/v1/runs?newest=1&before=5"), "u");
        assert_eq!(listed("/api/v1/runs?newest=2&before=4"), "ac");
        assert_eq!(listed("/api/v1/runs?before=0"), "");
    });
}

#[test]
fn a_listing_stops_at_1000_runs_unless_all_are_asked_for() {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..1);
    let function = json!({ "language": "sql", "text": "select block_number, n from numbers" });
    let (client, total) = (&cluster.client(), MAX_LISTED_RUNS as u64 + 2);
    let finish = |run| {
        let body =
            json!({ "function": { "function": function, "into": format!("t{}", run % 16) } });
        async move {
            let id = format!("r{run}").parse().unwrap();
            client.submit(&id, &serde_json::from_value(body).unwrap()).await.unwrap();
            let patiently = StatusQuery { bundles: false, wait_ms: 1000 };
            while !client.status(&id, patiently).await.unwrap().state.has_ended() {}
        }
    };
    cluster.block_on(stream::iter(0..total).for_each_concurrent(64, finish));

    let listed = |command| cluster.json::<Vec<RunStatus>>(command).into_iter().map(|it| it.seq.0);
    assert!(listed("runs").eq((3..=total).rev()));
    assert!(listed("runs --all").eq((1..=total).rev()));
    cluster.run("runs").exits(0).says("`rebundle runs --all` lists them too");
    let (status, body) = ask(&cluster, Method::GET, "/api/v1/runs?newest=1001", &Value::Null);
    assert_eq!(status, StatusCode::BAD_REQUEST);
    assert!(body.contains("the limit is 1000"), "{body}");
}

#[test]
fn requests_past_a_limit_are_refused_with_the_limit() {
    let cluster = Cluster::start("--workers 1");
    cluster.import_numbers("numbers", 0..1);
    let select = "select block_number, n from numbers";
    let padded = format!("{select}{}", " ".repeat(MAX_FUNCTION_BYTES));
    for (text, end, limit) in [(&padded[..], 1000, "4 MiB"), (select, 1_000_001_000_u64, "1000000")]
    {
        let function = json!({ "language": "sql", "text": text });
        let run =
            json!({ "function": function, "into": "t", "blocks": [{ "start": 0, "end": end }] });
        let (status, body) =
            ask(&cluster, Method::PUT, "/api/v1/runs/r", &json!({ "function": run }));
        assert_eq!(status, StatusCode::BAD_REQUEST);
        assert!(body.contains(&format!("the limit is {limit}")), "{body}");
    }
    assert_eq!(get(&cluster, "/api/v1/runs"), "[]");
}

#[test]
fn a_dry_run_refuses_the_columns_that_the_run_would() {
    let cluster = Cluster::start("--workers 1");
    cluster.import_numbers("numbers", 0..1);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.write("wider.sql", "select block_number, n, n as m from numbers");
    cluster.ok("run f.sql --into t");
    cluster.run("run wider.sql --into t --dry-run").exits(2).says("--evolve-schema");
    cluster.ok("run wider.sql --into t --dry-run --evolve-schema");
}

#[test]
fn one_address_serves_runs_tables_jobs_and_their_description() {
    let cluster = Cluster::start("--workers 1 --catalogs 2");
    cluster.import_numbers("numbers", 0..2);
    cluster.write("f.sql", "select block_number, n from numbers");
    cluster.ok("run f.sql --into t --id old");
    cluster.ok("run f.sql --into t --id new --blocks 1000:");
    let json = |path: &str| serde_json::from_str::<Value>(&get(&cluster, path)).unwrap();

    assert_eq!(json("/api/v1/tables/t")["rows"], 20);
    assert_eq!(json("/api/v1/jobs/old.0.0")["state"], "committed");
    assert_eq!(json("/api/v1/runs/old/bundles/1000")["replaced_by"], "new");
    let bundles = &json("/api/v1/runs/old?bundles=true")["bundles"];
    assert_eq!(
        (&bundles[0]["replaced_by"], &bundles[1]["replaced_by"]),
        (&Value::Null, &json!("new"))
    );
    let paths = &json("/api/v1/openapi.json")["paths"];
    assert!(paths["/api/v1/runs/{run}"]["put"].is_object());
    assert!(paths["/api/v1/tables/{table}"]["get"].is_object());
}

#[test]
fn metrics_count_unresolved_bundles_and_their_age() {
    let cluster = Cluster::start("--workers 1");
    cluster.import_numbers("numbers", 0..3);
    cluster.write("f.sql", "select block_number, n from numbers");
    let until = |unresolved: f64| {
        eventually("the metrics show it", || {
            let text = get(&cluster, "/metrics");
            let value =
                |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
            let aged = value("rebundle_oldest_unresolved_seconds ") > Some(0.0);
            let right = value("rebundle_unresolved_bundles ") == Some(unresolved);
            if right && aged == (unresolved > 0.0) { Ok(()) } else { Err(text) }
        });
    };
    cluster.ok("faults --drop-reply 1");
    cluster.ok("run f.sql --into t --id r --detach");
    until(3.0);
    cluster.ok("faults --clear");
    until(0.0);
}

#[test]
fn a_deposed_scheduler_answers_nothing_from_memory() {
    let cluster = Cluster::start("--schedulers 2 --workers 1");
    cluster.import_numbers("numbers", 0..1);
    cluster.write("f.sql", "select block_number, n from numbers");
    let old = cluster.node(Role::Scheduler, |node| node.active);
    cluster.signal(old.pid, Signal::STOP);
    cluster.ok("run f.sql --into t --id r");

    // The question waits in the paused process's socket, so it is the first thing that it reads.
    let url = old.url.unwrap();
    let mut socket = std::net::TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let token = cluster.connection().token;
    let head = format!("host: x\r\nauthorization: Bearer {}\r\nconnection: close", token.expose());
    let request = format!("GET /api/v1/runs HTTP/1.1\r\n{head}\r\n\r\n");
    std::io::Write::write_all(&mut socket, request.as_bytes()).unwrap();
    cluster.signal(old.pid, Signal::CONT);
    // It may also exit before it answers.
    let answer = std::io::read_to_string(socket).unwrap_or_default();
    assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 503"), "{answer}");
}

/// By its types and required fields, at any depth.
fn fits(value: &Value, schema: &Value, api: &Value) -> bool {
    let each = |key: &str| schema[key].as_array().into_iter().flatten();
    let is_a = |name: &Value| match name.as_str().unwrap() {
        "object" => value.is_object(),
        "array" => value.is_array(),
        "string" => value.is_string(),
        "boolean" => value.is_boolean(),
        "null" => value.is_null(),
        _ => value.is_number(),
    };
    let (ty, named) = (&schema["type"], schema["$ref"].as_str());
    let mut fields = value.as_object().into_iter().flatten();
    named.is_none_or(|it| fits(value, api.pointer(&it[1..]).unwrap(), api))
        && (ty.is_null() || ty.is_string() && is_a(ty) || each("type").any(is_a))
        && each("required").all(|it| value.get(it.as_str().unwrap()).is_some())
        && each("allOf").all(|it| fits(value, it, api))
        && (schema["oneOf"].is_null() || each("oneOf").any(|it| fits(value, it, api)))
        && fields.all(|(name, it)| fits(it, &schema["properties"][name], api))
        && value.as_array().into_iter().flatten().all(|it| fits(it, &schema["items"], api))
}

#[test]
fn the_description_defines_every_schema_that_it_refers_to() {
    let json = get(&Cluster::start(""), "/api/v1/openapi.json");
    let api: Value = serde_json::from_str(&json).unwrap();
    let references: Vec<_> = json.split("#/components/schemas/").skip(1).collect();
    assert!(references.len() > 20);
    for reference in references {
        let (name, _) = reference.split_once('"').unwrap();
        assert!(api["components"]["schemas"][name].is_object(), "{name} is not defined");
    }
}

#[test]
fn replies_fit_their_description() {
    let cluster = crate::with_numbers("", 1);
    cluster.ok("run double.sql --into t --id r");
    cluster.ok("run triple.sql --into t --id d --diff");
    let api: Value = serde_json::from_str(&get(&cluster, "/api/v1/openapi.json")).unwrap();
    let mut checked = 0;
    for (path, methods) in api["paths"].as_object().unwrap() {
        let method = if path.ends_with("mend-metadata") { Method::POST } else { Method::GET };
        let content = &methods[method.as_str().to_lowercase()]["responses"]["200"]["content"];
        for run in ["r", "d"] {
            let path = path.replace("{table}", "t").replace("{run}", run).replace("{job}", "r.0.0");
            let (status, body) = ask(&cluster, method.clone(), &path, &Value::Null);
            if let (StatusCode::OK, Ok(reply)) = (status, serde_json::from_str(&body)) {
                let schema = &content["application/json"]["schema"];
                assert!(schema.is_object() && fits(&reply, schema, &api), "{path}: {body}");
                checked += 1;
            }
        }
    }
    assert!(checked > 20, "{checked}");
}

#[test]
fn a_check_takes_the_functions_parameters() {
    let cluster = crate::with_numbers("", 1);
    let text = "select * from numbers where n > $min";
    let function = json!({ "language": "sql", "text": text, "params": { "min": "0" } });
    let run = json!({ "function": { "function": function, "into": "t", "check": ["n > $min"] } });
    let (status, body) = ask(&cluster, Method::PUT, "/api/v1/runs/r", &run);
    assert_eq!(status, StatusCode::OK, "{body}");
    cluster.ok("wait r");
    assert!(cluster.ok("table t").stdout.contains("n > 0"));
}

#[test]
fn a_check_keeps_the_carriage_return_of_a_parameter() {
    let cluster = crate::with_numbers("", 1);
    cluster.write("f.sql", "select block_number, $chain as chain from numbers");
    cluster.ok("run f.sql --into t --param 'chain=base\r' --check 'chain = $chain'");
    assert_eq!(cluster.rows("t", &["chain"])[0], ["base\r"]);
}
