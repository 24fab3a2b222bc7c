//! While a source lags, no block loses rows unless the plans prove that later blocks remove none.

mod chains;
mod fixes;
mod latest;
mod ranks;
mod unhindered;

use super::*;

const BOTH: &str = "a x join late on x.block_number = late.block_number";
const SUMMARY: &str =
    "select k, max(block_number) as last, min(block_number) as first, max(n) as serial,
    arg_max(hash, block_number) as last_hash, arg_min(hash, block_number) as first_hash,
    max(block_number / 2) as period, count(*) as size, avg(n) as mean from a group by k";
const NEWEST: &str =
    "select * from a qualify row_number() over (partition by k order by block_number desc) = 1";
const RANKED: &str =
    "select *, row_number() over (partition by k order by block_number desc) as place,
    lead(block_number) over (partition by k order by block_number) as until,
    n = max(n) over (partition by k) as is_last from a";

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

fn with_python_of(join: &str) -> Cluster {
    let cluster = with_totals(&format!("--python {}", rebundle_testkit::python()), &[]);
    let source = format!("select block_number, n from {join}");
    cluster.write("f.py", format!("SOURCE = '{source}'\ndef transform(batch):\n    return batch"));
    cluster.ok("run f.py --into t");
    cluster
}

/// Each of these `tables` refuses a refresh, and stays as it is.
fn keep_their_rows(cluster: &Cluster, tables: &[impl AsRef<str>], beyond: &str) {
    for table in tables.iter().map(AsRef::as_ref) {
        let before = cluster.numbers(table);
        cluster.run(&format!("refresh {table}")).exits(1).says(&format!("to blocks {beyond}"));
        assert_eq!(cluster.numbers(table), before, "{table}");
    }
}
