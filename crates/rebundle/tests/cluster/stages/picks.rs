//! Rows that follow a total's pick wait for a lagging source, and other joins do not.

use super::*;

const BOTH: &str = "a x join late on x.block_number = late.block_number";
const SUMMARY: &str =
    "select k, max(block_number) as last, min(block_number) as first, max(n) as serial,
    arg_max(hash, block_number) as last_hash, arg_min(hash, block_number) as first_hash,
    max(block_number / 2) as period, count(*) as size, avg(n) as mean from a group by k";
const NEWEST: &str =
    "select * from a qualify row_number() over (partition by k order by block_number desc) = 1";

fn decode(cluster: &Cluster, from: &str, into: &str) {
    let sql = format!("select *, n % 25 as k, md5(n::text) as hash from {from}");
    run(cluster, &sql, &format!("--into {into}")).exits(0);
}

/// `a` is made from `numbers`, and `late` from `slow`.
fn with_totals(options: &str, tables: &[(&str, &str)]) -> Cluster {
    let cluster = with_numbers(options, 3);
    cluster.import_numbers("slow", 0..3);
    decode(&cluster, "numbers", "a");
    decode(&cluster, "slow", "late");
    for (table, sql) in [("m", SUMMARY)].iter().chain(tables) {
        run(&cluster, sql, &format!("--into {table}")).exits(0);
    }
    cluster
}

/// Returns the names of their tables.
fn join_each(cluster: &Cluster, joins: &[&str]) -> Vec<String> {
    let each = joins.iter().enumerate().map(|(at, from)| {
        let sql = format!("select x.block_number, x.n from {}", from.replace("BOTH", BOTH));
        run(cluster, &sql, &format!("--into t{at}")).exits(0);
        format!("t{at}")
    });
    each.collect()
}

fn wait_for_the_lag(cluster: &Cluster, tables: &[String]) {
    cluster.import_numbers("numbers", 0..4);
    for table in tables {
        cluster.run(&format!("refresh {table}")).exits(1).says("moved to blocks 3000:4000");
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n)[5..], "{table}");
    }
    cluster.import_numbers("slow", 0..4);
    cluster.ok(&format!("refresh {}", tables.join(" ")));
    for table in tables {
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n)[15..], "{table}");
    }
}

#[test]
fn a_join_by_any_latest_value_waits_for_a_lagging_source() {
    let cluster = with_totals("", &[]);
    let joins = [
        "BOTH join m on x.n = serial",
        "BOTH join m on x.hash = last_hash",
        "BOTH join m on x.k = m.k and x.block_number / 2 = period",
        "late x join m on x.block_number = last",
        "late x left join m on x.k = m.k where x.block_number >= coalesce(last, 0)",
        "late x join m on x.k = m.k where last - x.block_number = 0",
        "late x where not exists (select 1 from m where m.k = x.k and serial > x.n)",
        "late x where n in (select max(n) from a group by k)",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
}

#[test]
fn a_latest_value_is_followed_through_other_tables() {
    let tables = [
        ("renamed", "select upper(last_hash) as wanted from m"),
        ("newest", NEWEST),
        ("hashes", "select distinct hash as wanted from newest"),
        ("found", "select a.* from a join m on a.k = m.k and block_number = last"),
        ("serials", "select distinct n as wanted from found"),
        ("firsts", "select distinct on (k) hash as wanted from \"default\".a order by k, n desc"),
    ];
    let cluster = with_totals("", &tables);
    let joins = [
        "late x join renamed on upper(hash) = wanted",
        "late x join hashes on hash = wanted",
        "late x join serials on n = wanted",
        "late x join firsts on hash = wanted",
        "late x join newest on x.n = newest.n",
    ];
    wait_for_the_lag(&cluster, &join_each(&cluster, &joins));
}

#[test]
fn a_python_function_of_latest_rows_waits_for_a_lagging_source() {
    let cluster = with_totals(&format!("--python {}", rebundle_testkit::python()), &[]);
    let source = "select block_number, n from late join m on n = serial";
    cluster.write("f.py", format!("SOURCE = '{source}'\ndef transform(batch):\n    return batch"));
    cluster.ok("run f.py --into t");
    wait_for_the_lag(&cluster, &["t".into()]);
}

#[test]
fn an_updated_table_of_latest_rows_waits_for_a_lagging_source() {
    let cluster = with_totals("", &[]);
    let tables = join_each(&cluster, &["late x join m on n = serial"]);
    run(&cluster, "select block_number, abs(n) as n from t0", "--into t0").exits(0);
    wait_for_the_lag(&cluster, &tables);
}

#[test]
fn a_fix_reaches_joins_by_keys_and_plain_filters_while_a_source_lags() {
    let tables = [
        ("newest", NEWEST),
        ("found", "select a.* from a join m on a.k = m.k and block_number = last"),
        ("top", "select k from m order by size desc, k limit 25"),
        ("largest", "select k from a group by k order by sum(n) desc limit 25"),
    ];
    let cluster = with_totals("", &tables);
    let joins = [
        "BOTH join m on x.k = m.k",
        "late x join m on x.k = m.k and x.block_number between first and last",
        "late x join m on x.k = m.k and x.n >= mean",
        "late x join m on x.k = m.k and x.block_number >= last - 5000",
        "late x join m on x.k = m.k where size = 1",
        "late x join m on x.hash = first_hash",
        "BOTH join m on x.block_number = first",
        "late x join newest on x.k = newest.k",
        "late x join found on x.k = found.k",
        "late x join top on x.k = top.k",
        "late x where k in (select k from largest)",
    ];
    let tables = join_each(&cluster, &joins);
    let has_ten = |table: &String| cluster.numbers(table).iter().any(|it| it.1 == 10);
    assert!(tables.iter().all(has_ten));
    cluster.import_numbers("numbers", 0..4);
    decode(&cluster, "slow where n <> 10", "late");
    cluster.ok(&format!("refresh {}", tables.join(" ")));
    assert!(!tables.iter().any(has_ten));
}

#[test]
fn a_total_that_ends_with_the_lagging_source_holds_no_join_up() {
    let joined = format!("select x.* from {BOTH}");
    let total = "select max(n) as wanted from joined group by k";
    let cluster = with_totals("", &[("joined", &joined), ("total", total)]);
    let joins = [
        "BOTH join total on x.n = wanted",
        "late x where n in (select max(n) from a
         where block_number <= (select max(block_number) from late) group by k)",
    ];
    let tables = join_each(&cluster, &joins);
    cluster.import_numbers("numbers", 0..5);
    cluster.import_numbers("slow", 0..4);
    for table in &tables {
        cluster.ok(&format!("refresh {table}"));
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n)[15..]);
    }
}
