//! `run --unique`, `--check` and `--drop-checks`.

use rebundle_model::api::nodes::Role;
use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::{Cluster, Signal, numbers};

use crate::with_numbers;

fn kept(cluster: &Cluster, table: &str) -> Vec<String> {
    let checks = cluster.json::<TableDetail>(&format!("table {table}")).checks;
    checks.unique.iter().map(|key| key.join(",")).chain(checks.check).collect()
}

fn import(cluster: &Cluster, table: &str, rows: &str, options: &str) {
    cluster.ok(&format!("query \"{rows}\" --out {table}.parquet"));
    cluster.ok(&format!("import {table} {table}.parquet {options}"));
}

/// Doubles each number, and gives the row of 15 twice.
const REPEATS: &str = "select block_number, n * 2 as n from numbers \
    union all select block_number, n * 2 from numbers where n = 15";

#[test]
fn a_bundle_that_fails_a_check_keeps_its_old_rows() {
    let cluster = with_numbers("", 3);
    cluster.write("repeats.sql", REPEATS);
    cluster.write("null.sql", "select block_number, nullif(n, 15) * 2 as n from numbers");
    for (run, cause) in [
        ("repeats.sql --unique 'block_number, n'", "the same unique key `block_number,n`"),
        ("double.sql --check 'n >= 0' --check 'n <> 30 -- why'", "n = 30"),
        ("null.sql --check '-n <= 0'", "a row fails the check `-n <= 0`"),
    ] {
        cluster.ok("run triple.sql --into t");
        cluster.run(&format!("run {run} --into t")).exits(1).says(cause).says("blocks 1000:2000");
        assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * if n / 10 == 1 { 3 } else { 2 }));
        assert_eq!(kept(&cluster, "t"), [""; 0]);
    }
}

#[test]
fn nulls_are_equal_in_a_key_as_both_zeros_are() {
    let cluster = with_numbers("", 1);
    for (a, b, code) in [("null", "null", 1), ("0", "'-0.0'", 1), ("null", "0", 0)] {
        let arm = |it| format!("select block_number, cast({it} as double) as x from numbers");
        cluster.write("f.sql", format!("{} union all {}", arm(a), arm(b)));
        cluster.run("run f.sql --into t --unique block_number,x").exits(code);
    }
}

#[test]
fn a_check_that_cannot_be_tried_is_refused_at_submit() {
    let cluster = with_numbers("", 1);
    for (options, cause) in [
        ("--unique n", "--unique block_number,n"),
        ("--unique block_number,m", "no column `m`"),
        ("--unique ''", "no column ``"),
        ("--check 'm > 0'", "`m > 0` cannot be used"),
        ("--check 'n > m'", "line 1, column 5"),
        ("--check 'n<0) or (true'", "line 1, column 4"),
        ("--check 'n > $least'", "--param least=VALUE"),
        ("--check n", "not true or false"),
        ("--check ''", "cannot be used"),
        ("--check 'sum(n) > 0'", "single row"),
        ("--check 'n > lag(n) over (order by n)'", "single row"),
        ("--check 'n in (select n from numbers)'", "single row"),
        (&(0..65).map(|it| format!("--check n>{it} ")).collect::<String>(), "limits are 64"),
    ] {
        cluster.run(&format!("run double.sql --into t {options}")).exits(2).says(cause);
    }
    cluster.run("table t").exits(2);
}

#[test]
fn a_table_keeps_a_check_with_the_values_of_its_parameters() {
    let cluster = with_numbers("", 1);
    cluster.write("f.sql", "select block_number, n + $nudge as n, $tag as tag from numbers");
    let check = r#"--check "tag || 'é$n' = $tag || 'é$n' and n > 0-$n""#;
    let run = r#"run f.sql --into t --param "tag=a'' or '\b""#;
    cluster.ok(&format!("{run} {check} --param n=-1 --param nudge=2"));
    assert_eq!(kept(&cluster, "t"), [r"tag || 'é$n' = 'a'''' or ''\b' || 'é$n' and n > 0-(-1)"]);
    cluster.run(&format!("{run} --param nudge=0")).exits(1).says("fails the check");
}

#[test]
fn a_done_runs_checks_bind_until_its_rollback_or_a_drop() {
    let cluster = with_numbers("", 3);
    cluster.write("repeats.sql", REPEATS);
    cluster.ok("run double.sql --into t --unique block_number,n --id keyed");
    cluster.ok("run double.sql --into t --check 'n % 2 = 0' --unique n,block_number --id even");
    assert_eq!(kept(&cluster, "t"), ["block_number,n", "n % 2 = 0"]);
    assert!(cluster.ok("table t").stdout.contains("n % 2 = 0"));
    cluster.run("run triple.sql --into t").exits(1).says("n % 2 = 0");
    cluster.run("run triple.sql --into t --drop-checks --check false").exits(1);
    assert_eq!(kept(&cluster, "t").len(), 2);

    cluster.ok("run triple.sql --into t --drop-checks --check 'n % 3 = 0' --id dropped");
    assert_eq!(kept(&cluster, "t"), ["n % 3 = 0"]);
    cluster.ok("rollback dropped");
    assert_eq!(kept(&cluster, "t"), ["block_number,n", "n % 2 = 0"]);
    cluster.ok("rollback even");
    cluster.ok("run triple.sql --into t");
    cluster.run("run repeats.sql --into t").exits(1).says("same unique key");
}

#[test]
fn a_refresh_is_held_to_the_checks_after_its_last_update() {
    let cluster = with_numbers("", 1);
    cluster.write("odd.sql", "select block_number, n + 1 as n from t");
    cluster.write("same.sql", "select * from t");
    cluster.ok("run double.sql --into t --check 'n < 50' --unique block_number");
    cluster.ok("run odd.sql --into t --check 'n % 2 = 1'");
    cluster.import_numbers("numbers", 0..3);
    cluster.run("refresh t").exits(1).says("n < 50");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2 + 1));
    cluster.ok("run same.sql --into t --drop-checks");
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2 + 1));
}

#[test]
fn a_published_table_must_pass_the_names_checks_and_then_keeps_them() {
    let cluster = with_numbers("", 3);
    cluster.write("repeats.sql", REPEATS);
    cluster.write("renamed.sql", "select block_number, n as m from numbers");
    cluster.ok("run double.sql --into t --unique block_number --check 'n % 2 = 0'");
    for (it, cause) in
        [("triple", "n % 2 = 0"), ("repeats", "same unique key"), ("renamed", "cannot be used")]
    {
        cluster.ok(&format!("run {it}.sql --into {it}"));
        cluster.run(&format!("publish {it} --as t --allow-shrink")).exits(2).says(cause);
    }
    cluster.ok("run double.sql --into next --drop-checks --check 'n >= 0'");
    cluster.ok("publish next --as t");
    assert_eq!(kept(&cluster, "t"), ["block_number", "n % 2 = 0", "n >= 0"]);
    cluster.ok("restore t");
    assert_eq!(kept(&cluster, "t"), ["block_number", "n % 2 = 0"]);
    assert_eq!(kept(&cluster, "next"), ["n >= 0"]);
    cluster.ok("publish next --as t");
    cluster.run("run triple.sql --into t").exits(1);
    cluster.ok("run triple.sql --into t --drop-checks");
    assert_eq!(kept(&cluster, "t"), [""; 0]);
}

#[test]
fn a_hash_serves_for_the_block_only_while_it_lies_in_one_bundle() {
    let cluster = Cluster::start("");
    let logs = |tx: &str| {
        format!(
            "select value as block_number, sha256(({tx})::text) as tx_hash, 0 as i from range(2000)"
        )
    };
    import(&cluster, "logs", &logs("value"), "--blocks 0:2000");
    import(&cluster, "near", &logs("value - value % 2"), "--blocks 0:2000");
    import(&cluster, "far", &logs("value % 1999"), "--blocks 0:2000");
    import(&cluster, "nulls", &logs("nullif(value % 1000, 7) * 0 + value"), "--blocks 0:2000");
    let run = |sql: &str, into: &str| {
        cluster.write("f.sql", sql);
        cluster.run(&format!("run f.sql --into {into}"))
    };
    let copy = |from: &str| format!("select block_number, tx_hash as tx, i from {from}");
    run(&copy("logs"), "t --unique i,tx --check 'tx <> 0x00'").exits(0);
    assert_eq!(kept(&cluster, "t")[0], "tx,i");
    let join = "select a.block_number, tx_hash from logs a join logs b using (tx_hash)";
    run(join, "joined --unique tx_hash").exits(0);
    run(&copy("near"), "a --unique tx,i").exits(1).says("same unique key");
    run(&copy("nulls"), "b --unique tx,i").exits(1).says("`tx` is null");
    run(&copy("far"), "c --unique tx,i").exits(2).says("0:1000 and in 1000:2000");
    let made_up = "select block_number, sha256(i::text) as tx_hash from logs";
    run(made_up, "c --unique tx_hash").exits(2).says("cannot be checked");

    run(&copy("far"), "c").exits(0);
    cluster.run("publish c --as t --allow-shrink").exits(2).says("same unique key");
    run("select block_number, tx_hash as tx, block_number as i from far", "c").exits(0);
    cluster.ok("publish c --as t --allow-shrink");
}

#[test]
fn totals_and_tables_without_blocks_are_checked() {
    let cluster = with_numbers("", 3);
    cluster.write("whole.sql", "select n, n % 29 as m, count(*) as c from numbers group by n");
    cluster.ok("run whole.sql --into w --unique n --check 'c = 1'");
    cluster.run("run whole.sql --into w --unique m").exits(1).says("m = 0");
    cluster.run("run whole.sql --into w --check 'n < 29'").exits(1).says("n = 29");
    cluster.write(
        "sums.sql",
        "select block_number, sum(n) over (order by block_number) as n from numbers",
    );
    cluster.ok("run sums.sql --into s --unique block_number --check 'n <= 435'");
    cluster.run("run sums.sql --into s --check 'n < 435'").exits(1).says("blocks 2000:3000");
}

/// Each half of the bundle is unique by itself. The function is slow, so that it is split.
#[test]
fn a_key_is_compared_across_the_pieces_of_a_split_bundle() {
    let cluster = Cluster::start("--workers 1 --slots 4");
    let rows = "select value as block_number, value as n from range(1000)";
    import(&cluster, "source", rows, "--blocks 0:1000");
    let function = |modulus: u32| {
        format!(
            "import time, pyarrow as pa\nSTATEFUL = False\ndef transform(batch):\n    \
             time.sleep(len(batch) * 0.006)\n    n = [it % {modulus} for it in batch['n'].to_pylist()]\n    \
             return pa.record_batch({{'block_number': [0] * len(n), 'n': n}})\n"
        )
    };
    cluster.write("good.py", function(1000));
    cluster.write("bad.py", function(999));
    cluster.ok("run good.py --from source --into t --unique block_number,n --check 'n >= 0'");
    assert!(cluster.json::<TableDetail>("table t").summary.files > 1);
    cluster.run("run bad.py --from source --into t").exits(1).says("n = 0");
    assert_eq!(cluster.numbers("t"), Vec::from_iter((0..1000).map(|n| (0, n))));
}

/// A slot of this size holds the hashes of under a million rows.
#[test]
fn a_key_is_checked_in_more_rows_than_memory_holds() {
    let cluster = Cluster::start("--workers 1 --slots 1 --slot-memory 256MiB");
    import(
        &cluster,
        "source",
        "select 0 as block_number, value as n from range(1000001)",
        "--blocks 0:1000",
    );
    for (modulus, code) in [(1_000_000, 1), (1_000_001, 0)] {
        cluster.write("f.sql", format!("select block_number, n % {modulus} as n from source"));
        let ended = cluster.run("run f.sql --into t --unique block_number,n").exits(code);
        assert_eq!(ended.stderr.contains("block_number = 0, n = 0"), code == 1);
    }
}

#[test]
fn a_takeover_lets_no_repeated_key_through() {
    let cluster = with_numbers("--schedulers 2", 200);
    cluster
        .write("f.sql", "select * from numbers union all select * from numbers where n % 20 = 0");
    cluster.ok("run f.sql --into t --unique block_number --id r --detach");
    cluster.until("r", "a bundle has failed", |status| status.counts.failed > 0);
    cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    cluster.run("wait r").exits(1);
    assert_eq!(cluster.numbers("t"), numbers((1..200).step_by(2), |n| n));
}

#[test]
fn a_unique_hash_is_compared_with_the_bundles_that_a_run_leaves() {
    let cluster = Cluster::start("");
    for (name, tx) in [("a", "value"), ("b", "1999 - value"), ("c", "value + 5000")] {
        let sql = format!(
            "select value as block_number, sha256(({tx})::text) as tx_hash from range(2000)"
        );
        import(&cluster, name, &sql, "--blocks 0:2000");
        cluster.write(&format!("{name}.sql"), format!("select * from {name}"));
    }
    cluster.ok("run a.sql --into t --unique tx_hash --blocks 0:1000");
    cluster.run("run b.sql --into t --blocks 1000:2000").exits(2).says("--blocks 0:1000");
    cluster.ok("run c.sql --into t --blocks 1000:2000");
    let everywhere = "run b.sql --into t --blocks 1000:2000 --blocks 0:1000";
    cluster.run(everywhere).exits(1).says("--replaces");
    ["a", "c"].iter().for_each(|it| _ = cluster.ok(&format!("declare b --replaces {it}")));
    cluster.ok(everywhere);
    assert_eq!(
        cluster.ok("query --csv 'select count(distinct tx_hash) n from t'").stdout,
        "n\n2000\n"
    );
}

#[test]
fn a_unique_hash_may_move_out_of_a_bundle_that_the_run_removes() {
    let cluster = Cluster::start("");
    let rows = |tx: &str, range: &str| {
        format!("select value as block_number, sha256(({tx})::text) as tx_hash from range({range})")
    };
    import(&cluster, "a", &rows("value", "2002"), "--blocks 0:2002");
    cluster.write("a.sql", "select * from a");
    cluster.ok("run a.sql --into t --unique tx_hash");
    cluster.ok(&format!("query '{}' --out new.parquet", rows("value + 2", "1998, 2000")));
    cluster.ok("import a new.parquet --append --from-block 1998");
    cluster.run("run a.sql --into t --blocks 0:2000").exits(2).says("in another bundle");
    cluster.ok("run a.sql --into t");
    let counts = cluster.ok("query --csv 'select count(*) n, count(distinct tx_hash) d from t'");
    assert_eq!(counts.stdout, "n,d\n2000,2000\n");
}

fn with_hashes(imports: &[(&str, &str, u64)]) -> Cluster {
    let cluster = Cluster::start("");
    imports.iter().for_each(|it| import_hashes(&cluster, *it, ""));
    cluster
}

fn import_hashes(cluster: &Cluster, (name, tx, end): (&str, &str, u64), options: &str) {
    let sql =
        format!("select value as block_number, sha256(({tx})::text) as tx_hash from range({end})");
    import(cluster, name, &sql, &format!("--blocks 0:{end} {options}"));
    cluster.write(&format!("{name}.sql"), format!("select * from {name}"));
}

#[test]
fn a_run_that_fails_where_a_hash_was_does_not_double_it() {
    let cluster = with_hashes(&[("a", "value", 2000), ("b", "1999 - value", 2000)]);
    cluster.ok("run a.sql --into t --unique tx_hash");
    cluster.ok("declare b --replaces a");
    cluster.run("run b.sql --into t --check 'block_number <> 1999'").exits(1);
    let counts = cluster.ok("query --csv 'select count(distinct tx_hash) n from t'");
    assert_eq!(counts.stdout, "n\n2000\n");
}

#[test]
fn a_refresh_compares_a_unique_hash_with_the_bundles_of_another_import() {
    let cluster = with_hashes(&[("a", "value + 3000", 1000), ("b", "value", 2000)]);
    cluster.ok("run a.sql --into t --unique tx_hash --blocks :1000");
    cluster.ok("run b.sql --into t --blocks 1000:");
    import_hashes(&cluster, ("b", "value", 3000), "--replace");
    cluster.ok("refresh t");
    import_hashes(&cluster, ("b", "value", 4000), "--replace");
    cluster.run("refresh t").exits(1).says("in another bundle");
}

#[test]
fn a_unique_hash_is_compared_with_what_an_unfinished_run_may_write() {
    let cluster =
        with_hashes(&[("a", "value", 2000), ("b", "1999 - value", 2000), ("c", "value", 2000)]);
    cluster.run("run a.sql --into t --unique tx_hash --blocks :1000 --id first --check 'block_number <> 999'").exits(1);
    let second =
        |name| cluster.run(&format!("run {name}.sql --into t --unique tx_hash --blocks 1000:"));
    second("b").exits(2).says("`rebundle close first`");
    second("c").exits(0);
    cluster.ok("close first");
    second("b").exits(1).says("`rebundle declare b --replaces c`");
    cluster.ok("declare b --replaces c");
    second("b").exits(0);
}

#[test]
fn a_unique_hash_may_be_in_rows_that_the_run_leaves_out() {
    let cluster = with_hashes(&[("a", "value", 1000), ("b", "value - 1", 2000)]);
    cluster.ok("run a.sql --into t --unique tx_hash");
    cluster.write("f.sql", "select * from b where block_number > 1000;");
    cluster.ok("run f.sql --into t --blocks 1000:");
}

#[test]
fn two_bundles_may_share_a_hash_that_is_only_part_of_a_key() {
    let cluster = with_hashes(&[("a", "value", 1000), ("b", "value - 1", 2000)]);
    for (table, [own, other]) in [("t", ["1", "2"]), ("u", ["unhex('ff01')", "unhex('ff02')"])] {
        cluster.write("a.sql", format!("select *, {own} as part from a"));
        cluster.ok(&format!("run a.sql --into {table} --unique tx_hash,part"));
        for (part, code) in [(own, 2), (other, 0)] {
            cluster.write("b.sql", format!("select *, {part} as part from b"));
            cluster.run(&format!("run b.sql --into {table} --blocks 1000:")).exits(code);
        }
    }
}

#[test]
fn two_unfinished_runs_of_one_source_are_compared_across_a_reorg() {
    for (first, second) in [(":1000", "1000:"), ("1000:", ":1000")] {
        let cluster = with_hashes(&[("a", "value", 2000)]);
        let run = |blocks, more| {
            cluster.run(&format!("run a.sql --into t --unique tx_hash --blocks {blocks} {more}"))
        };
        run(first, "--check 'block_number % 1000 <> 999' --id first").exits(1);
        import_hashes(&cluster, ("a", "1999 - value", 2000), "--replace");
        run(second, "").exits(2).says("`rebundle close first`");
        import_hashes(&cluster, ("a", "value + value % 2 * 5000", 2000), "--replace");
        run(second, "").exits(0);
    }
}

/// A reorg of `a` that gives blocks 999 and 1000 these transactions.
fn reorg(cluster: &Cluster, [before, after]: [u32; 2]) {
    let tx = format!("case value when 999 then {before} when 1000 then {after} else value end");
    import_hashes(cluster, ("a", &tx, 2000), "--replace");
}

fn assert_unique(cluster: &Cluster, rows: u32) {
    let counts = cluster.ok("query --csv 'select count(*) n, count(distinct tx_hash) d from t'");
    assert_eq!(counts.stdout, format!("n,d\n{rows},{rows}\n"));
}

#[test]
fn a_refresh_that_fails_where_a_hash_was_does_not_double_it() {
    for (function, options) in [("a", "--skip-gaps"), ("patch", "--blocks 0:1000")] {
        let cluster = with_hashes(&[("a", "value", 2000)]);
        cluster.write("patch.sql", "select * from a where block_number < 5000");
        cluster.ok(r#"run a.sql --into t --unique tx_hash --check "tx_hash <> sha256('7000')""#);
        cluster.ok(&format!("run {function}.sql --into t {options}"));
        reorg(&cluster, [7000, 999]);
        cluster.run("refresh t").exits(1);
        assert_unique(&cluster, 2000);
        reorg(&cluster, [8000, 999]);
        cluster.ok("refresh t");
        assert_unique(&cluster, 2000);
    }
}

fn with_exchanged_hashes() -> Cluster {
    let cluster = with_hashes(&[("a", "value", 2000)]);
    cluster.ok("run a.sql --into t --unique tx_hash");
    cluster.ok("run a.sql --into t --blocks 1000:");
    reorg(&cluster, [1000, 999]);
    cluster
}

#[test]
fn known_issue_the_refresh_fails_if_two_runs_bundles_exchange_hashes() {
    let cluster = with_exchanged_hashes();
    cluster.run("refresh t").exits(1).says("in another bundle");
    assert_unique(&cluster, 2000);
}

#[test]
fn one_run_exchanges_the_hashes_of_two_runs_bundles() {
    let cluster = with_exchanged_hashes();
    cluster.run("refresh t").exits(1).says("one function with `--blocks 0:2000`");
    cluster.ok("run a.sql --into t --blocks 0:2000");
    cluster.ok("refresh t");
    assert_unique(&cluster, 2000);
}

#[test]
fn a_failed_run_is_not_compared_where_a_newer_one_has_written() {
    let cluster = with_hashes(&[("a", "value", 2000), ("b", "1999 - value", 2000)]);
    cluster
        .run("run b.sql --into t --unique tx_hash --blocks :1000 --check 'block_number <> 5'")
        .exits(1);
    cluster.ok("run a.sql --into t --unique tx_hash");
    cluster.ok("run a.sql --into t --blocks 1000:");
    assert_unique(&cluster, 2000);
}

#[test]
fn the_input_of_a_lost_file_shows_which_hashes_it_had() {
    let cluster = with_hashes(&[("a", "value", 2000), ("b", "1999 - value", 2000)]);
    cluster.ok("run a.sql --into t --unique tx_hash");
    (0..2).for_each(|bundle| crate::repairs::lose(&cluster, "t", bundle));
    assert_ne!(cluster.run("run b.sql --into t --blocks 1000:").code, 0);
    for blocks in ["1000:", ":1000"] {
        cluster.ok(&format!("run a.sql --into t --rewrite --blocks {blocks}"));
    }
    assert_unique(&cluster, 2000);
}

#[test]
fn known_issue_a_publish_hands_a_unique_hash_to_python_and_blocks_the_refresh() {
    let cluster = with_hashes(&[("a", "value", 1000)]);
    cluster.ok("run a.sql --into t --unique tx_hash");
    cluster.write("f.py", "def transform(batch):\n    return batch\n");
    cluster.ok("run f.py --from a --into next");
    cluster.ok("publish next --as t");
    import_hashes(&cluster, ("a", "value", 2000), "--replace");
    let refresh = cluster.run("refresh t").exits(1);
    assert_unique(&cluster, 1000);
    refresh.says("the key `tx_hash` cannot be checked across bundles");
}
