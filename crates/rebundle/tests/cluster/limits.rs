//! One user's large or many requests neither stall the others nor pass a limit without its name.

use std::io::Write;
use std::net::TcpStream;

use futures::future::join_all;
use rebundle_model::api::runs::MAX_FUNCTION_BYTES;
use rebundle_testkit::{Cluster, eventually, numbers};
use reqwest::{Method, StatusCode};

use crate::http_api::send;
use crate::with_numbers;

#[test]
fn one_users_endless_checks_leave_a_place_for_the_next_user() {
    endless_checks_leave_a_place(["ann", "ann"]);
}

#[test]
fn two_users_endless_checks_leave_a_place_for_the_next_user() {
    endless_checks_leave_a_place(["ann", "bob"]);
}

fn endless_checks_leave_a_place(users: [&str; 2]) {
    let cluster = with_numbers("", 1);
    cluster.ok("user add ann --write a");
    cluster.ok("user add bob --write a");
    cluster.write("endless.py", "import time\ntime.sleep(3600)\n");
    cluster.write("same.py", "def transform(batch):\n    return batch\n");
    let endless = "run endless.py --from numbers --into a --dry-run --cluster";
    let spawn = |user| cluster.spawn(&format!("{endless} {user}.json"));
    let mut theirs: Vec<_> = users.repeat(4).into_iter().map(spawn).collect();
    eventually("all of them are in", || {
        let count = cluster.log("scheduler-1").matches("trying a function").count();
        if count == theirs.len() { Ok(()) } else { Err(count) }
    });
    cluster.ok("run same.py --from numbers --into t");
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n));
    assert!(!theirs.iter_mut().any(|check| check.has_ended()));
}

#[test]
fn a_body_that_is_too_large_is_told_its_own_limit() {
    let cluster = Cluster::start("");
    let connection = cluster.connection();
    for (method, path, limit) in [
        (Method::PUT, "runs/r", 16),
        (Method::POST, "dry-run", 16),
        (Method::PUT, "tables/t/import?revision=0", 128),
        (Method::POST, "uploads", 4),
    ] {
        let url = format!("{}/api/v1/{path}", connection.schedulers[0]);
        let body = " ".repeat((limit + 3) << 20);
        let (status, answer) = send(&cluster, method, &url, connection.token.expose(), &body);
        assert_eq!(status, StatusCode::PAYLOAD_TOO_LARGE, "{path}: {answer}");
        assert!(answer.contains(&format!("up to {limit} MiB")), "{path}: {answer}");
    }
}

#[test]
fn bodies_that_never_arrive_hold_up_no_other_users() {
    let cluster = with_numbers("", 1);
    cluster.ok("user add ann --write a");
    let connection = cluster.connection();
    let stall = |key| {
        let address = connection.schedulers[0].trim_start_matches("http://");
        let mut socket = TcpStream::connect(address).unwrap();
        let head = format!(
            "PUT /api/v1/runs/r HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {}\r\n\
             idempotency-key: {key}\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n",
            connection.token.expose(),
            16 << 20
        );
        socket.write_all((head + &" ".repeat(70_000)).as_bytes()).unwrap();
        socket
    };
    let stalled = (0..100_u32).map(stall).collect::<Vec<_>>();
    cluster.write("long.sql", format!("select * from numbers --{}", "x".repeat(1 << 20)));
    cluster.ok("run long.sql --into a --cluster ann.json");
    cluster.ok("run double.sql --into t");
    drop(stalled);
    cluster.ok("run long.sql --into t");
}

#[test]
fn a_users_unfinished_functions_are_bounded_in_bytes() {
    let cluster = with_numbers("", 1);
    cluster.ok("user add ann --write a");
    cluster.write("long.sql", format!("from numbers --{}", "x".repeat(MAX_FUNCTION_BYTES - 15)));
    cluster.with_workers_paused(|| {
        for _ in 0..32 {
            cluster.ok("run long.sql --into t --detach");
        }
        cluster.run("run long.sql --into t --detach").exits(3).says("128 MiB of functions");
        cluster.ok("run long.sql --into a --detach --cluster ann.json");
    });
}

#[test]
fn readers_who_share_an_answer_each_get_the_version_that_they_asked_for() {
    let cluster = with_numbers("", 300);
    let table = "t".parse().unwrap();
    for function in ["double.sql", "triple.sql"] {
        cluster.ok(&format!("run {function} --into t"));
        let version = crate::swaps(&cluster, "t");
        let reads = join_all((0..50).map(|_| cluster.client().table_files(&table)));
        for files in cluster.block_on(reads) {
            assert_eq!(files.unwrap().pin.version.0, version);
        }
    }
    assert_eq!(cluster.numbers("t"), numbers(0..300, |n| n * 3));
}

#[test]
fn query_and_the_check_answer_deep_sql_or_name_the_limit() {
    let cluster = with_numbers("", 1);
    let sum =
        |terms| format!("select block_number, {} as n from numbers", vec!["n"; terms].join("+"));
    cluster.write("deep.sql", sum(50_000));
    cluster.run("run deep.sql --into t").exits(2).says("256 operators deep");
    cluster.run(&format!("query '{}'", sum(50_000))).exits(2).says("256 operators deep");

    let step =
        |n| format!(", a{} as (select * from a{n} where n >= -{n} limit {})", n + 1, 900 - n);
    let steps = (0..600).map(step).collect::<String>();
    let count = format!(
        "query 'with a0 as (from numbers){steps} select count(*) > 0 as x from a600' --csv"
    );
    assert_eq!(cluster.ok(&count).stdout, "x\ntrue\n");
}

#[test]
fn an_import_of_more_bundles_than_a_run_may_have_is_refused() {
    let cluster = with_numbers("", 2);
    for blocks in ["0:1000001000", "0:999999999999"] {
        let import = cluster.run(&format!("import wide numbers --blocks {blocks}"));
        import.exits(2).says("the limit is 1000000");
    }
    cluster.ok("import wide numbers --blocks 0:2000");
    assert_eq!(cluster.numbers("wide"), numbers(0..2, |n| n));
}

#[test]
fn a_function_reads_more_than_32_tables_and_is_refused_past_500_before_any_is_looked_up() {
    let cluster = Cluster::start("");
    let union = |count| Vec::from_iter((0..count).map(|it| format!("select * from t{it}")));
    (0..40).for_each(|it| cluster.import_numbers(&format!("t{it}"), 0..1));
    cluster.write("u.sql", union(40).join(" union all "));
    cluster.ok("run u.sql --into u");
    assert_eq!(cluster.numbers("u").len(), 40 * cluster.numbers("t0").len());
    cluster.write("u.sql", union(500).join(" union all "));
    let refused = cluster.run("run u.sql --into u").exits(2);
    assert!(!refused.stderr.contains("limit"), "{}", refused.stderr);
    cluster.write("u.sql", union(501).join(" union all "));
    cluster.run("run u.sql --into u").exits(2).says("reads 501 tables, and the limit is 500");
}
