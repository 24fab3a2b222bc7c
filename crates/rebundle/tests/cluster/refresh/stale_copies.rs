//! A stopped run reads a copy, which a refresh of the run's table does not cover.

use rebundle_testkit::Cluster;

use super::append;

const COPY: &str = "select * from {}";
const TOTAL: &str = "select min(block_number) as block_number, sum(n) as n from {}";
const REPLACE: &str = "import logs other.parquet --replace --blocks 0:2000";
const APPEND: &str = "import logs more.parquet --append --blocks 2000:3000";

/// Each of `a`, `b` and `c` is a copy of the one before, and `a` of `logs`.
fn with_copies() -> Cluster {
    let cluster = Cluster::start("--workers 1");
    append(&cluster, "logs", 0, 2000);
    for (file, blocks) in [("other", "0, 2000"), ("more", "2000, 3000")] {
        let rows = format!("select value as block_number, value + 1 as n from range({blocks})");
        cluster.ok(&format!("query '{rows}' --out {file}.parquet"));
    }
    cluster.write("fix.sql", "select block_number, if(n = 1500, 0, n) as n from logs");
    for (source, table) in [("logs", "a"), ("a", "b"), ("b", "c")] {
        run(&cluster, COPY, source, table);
    }
    cluster
}

fn run(cluster: &Cluster, sql: &str, source: &str, into: &str) {
    cluster.write("f.sql", sql.replace("{}", source));
    cluster.ok(&format!("run f.sql --into {into}"));
}

/// Makes `t` from a `source`, and stops a run that would make it from `c`.
fn stop_a_move(cluster: &Cluster, sql: &str, source: &str) {
    run(cluster, sql, source, "t");
    cluster.with_workers_paused(|| {
        run(cluster, sql, "c", "t --id stopped --detach");
        cluster.ok("cancel stopped");
        cluster.run("wait stopped").exits(1);
    });
}

fn fails_after(sql: &str, changes: &[&str]) {
    let cluster = with_copies();
    stop_a_move(&cluster, sql, "a");
    for command in changes.iter().chain(&["refresh t"]) {
        cluster.ok(command);
    }
    let refreshed = cluster.numbers("t");
    cluster.ok("resume stopped");
    cluster.run("wait stopped").exits(1).says("from later input");
    assert_eq!(cluster.numbers("t"), refreshed);
    cluster.ok("refresh c");
    run(&cluster, sql, "c", "t");
    assert_eq!(cluster.numbers("t"), refreshed);
}

#[test]
fn a_resumed_run_does_not_take_an_append_out_of_a_total() {
    fails_after(TOTAL, &[APPEND]);
    fails_after(TOTAL, &[APPEND, "refresh b"]);
}

#[test]
fn a_resumed_run_does_not_put_replaced_rows_back() {
    fails_after(COPY, &[REPLACE]);
    fails_after(TOTAL, &[REPLACE, "refresh b"]);
}

#[test]
fn nor_does_it_if_a_table_behind_its_copy_is_dropped() {
    let cluster = with_copies();
    stop_a_move(&cluster, COPY, "a");
    [REPLACE, "refresh t", "drop b"].iter().for_each(|it| _ = cluster.ok(it));
    let refreshed = cluster.numbers("t");
    cluster.ok("resume stopped");
    cluster.run("wait stopped").exits(1).says("from later input");
    assert_eq!(cluster.numbers("t"), refreshed);
}

#[test]
fn a_resumed_run_does_not_undo_a_fix_that_its_copy_lacks() {
    fails_after(COPY, &["run fix.sql --into a", "refresh b"]);
    fails_after(COPY, &["run fix.sql --into next", "publish next --as a"]);
    fails_after(TOTAL, &["run fix.sql --into a"]);
}

#[test]
fn a_run_is_resumed_if_its_copy_lacks_nothing_that_the_refresh_read() {
    let cluster = with_copies();
    run(&cluster, COPY, "logs", "side");
    stop_a_move(&cluster, COPY, "side");
    cluster.write("one.sql", "select block_number, 1 as n from logs");
    for command in ["run one.sql --into side", "run fix.sql --into a", "refresh t"] {
        cluster.ok(command);
    }
    for command in [REPLACE, "resume stopped", "wait stopped"] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("t"), cluster.numbers("c"));
}

#[test]
fn a_total_is_resumed_if_its_copy_is_not_meant_to_have_the_new_blocks() {
    let cluster = with_copies();
    cluster.ok("drop c");
    run(&cluster, COPY, "b", "c --blocks 0:2000");
    stop_a_move(&cluster, TOTAL, "a");
    for command in [APPEND, "refresh t", "resume stopped", "wait stopped"] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("t"), [(0, 1999 * 1000)]);
}

#[test]
fn a_resumed_run_does_not_bring_an_earlier_time_by_way_of_its_source() {
    let cluster = with_copies();
    let timed = "select block_number, cast(now() as bigint) - n as n from {}";
    run(&cluster, timed, "logs", "side");
    run(&cluster, timed, "b", "c");
    stop_a_move(&cluster, COPY, "side");
    cluster.ok("refresh t");
    cluster.ok("resume stopped");
    cluster.run("wait stopped").exits(1).says("from later input");
    assert_eq!(cluster.numbers("t"), cluster.numbers("side"));
}

#[test]
fn a_total_gives_up_retracted_rows_though_its_own_source_has_had_an_undo() {
    let cluster = Cluster::start("");
    super::append(&cluster, "numbers", 0, 2100);
    cluster.write("a.sql", "select block_number, n from numbers");
    cluster.ok("run a.sql --into early");
    super::append(&cluster, "numbers", 2100, 3300);
    cluster.ok("run a.sql --into a");
    let total = |source| format!("select n % 1 as kind, count(*) as size from {source} group by 1");
    cluster.write("total.sql", total("a"));
    cluster.ok("run total.sql --into total");

    let fork = "select value as block_number, -value as n from range(2100, 2150)";
    cluster.ok(&format!("query '{fork}' --out fork.parquet"));
    cluster.ok("import numbers fork.parquet --from-block 2100 --blocks 2100:2150 --replace");
    cluster.ok("refresh a");
    // After an undo, it no longer answers for its import.
    cluster.write("b.sql", "select block_number, n + 1 as n from numbers");
    cluster.ok("run b.sql --into a --id slip");
    cluster.ok("rollback slip");
    super::append(&cluster, "numbers", 2150, 3400);

    cluster.write("early.sql", total("early"));
    cluster.run("run early.sql --into total").exits(2).says("has fewer rows of `numbers`");
    cluster.ok("run total.sql --into total");
    assert_eq!(cluster.ok("query --csv 'select size from total'").stdout, "size\n2150\n");
}
