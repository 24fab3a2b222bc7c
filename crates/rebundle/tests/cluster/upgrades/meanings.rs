//! No table has the answers of two releases, or lacks the later one's marks. `formats/make_meanings.py` made the folder.

use rebundle_testkit::{Cluster, Output};
use serde_json::Value;

use super::pipeline::refresh;
use super::unpack;

fn upgraded() -> Cluster {
    Cluster::start_in(unpack("meanings-8"), "")
}

fn query(cluster: &Cluster, sql: &str) -> Output {
    cluster.run(&format!("query --csv --dialect trino \"{sql}\""))
}

fn assert_divides_as_integers(cluster: &Cluster, table: &str) {
    let halves =
        query(cluster, &format!("select distinct n, n / 2 as half from {table} order by 1"));
    assert_eq!(halves.exits(0).stdout, "n,half\n1,0\n2,1\n3,1\n");
}

#[test]
fn the_first_refresh_computes_all_bundles_unless_their_rows_are_proven_the_same() {
    let cluster = upgraded();
    cluster.ok("import logs files/2 --append");
    for (table, bundles, values) in [
        ("amounts", 3, "1000000000000000001"),
        ("first_label", 3, "bridged"),
        ("labelled", 1, "bridged\nstablecoin"),
    ] {
        assert_eq!(refresh(&cluster, table), bundles, "{table}");
        let found = query(&cluster, &format!("select distinct x from {table} order by 1"));
        assert_eq!(found.exits(0).stdout, format!("x\n{values}\n"));
    }
}

#[test]
fn digits_that_format_8_padded_are_not_read_as_hex() {
    let cluster = upgraded();
    let is_doubted = |table: &str| {
        let cast = |it| {
            cluster.run(&format!("query --csv \"select max(({it})::bigint) as n from {table}\""))
        };
        cast("x").says("may be a decimal or a hex number");
        assert_eq!(cast("'+' || x").exits(0).stdout, "n\n18\n");
    };
    is_doubted("padded");
    cluster.ok("redo padded");
    cluster.ok("refresh copied");
    is_doubted("copied");
}

#[test]
fn a_trino_refresh_across_the_upgrade_leaves_no_bundle_without_marks() {
    let cluster = upgraded();
    cluster.ok("wait daily");
    cluster.write("first.sql", "select * from unfinished");
    cluster.ok("run first.sql --into reader --dialect trino");
    cluster.ok("import late files/2 --append");
    cluster.ok("refresh late --downstream");
    assert_divides_as_integers(&cluster, "unfinished");
    assert_divides_as_integers(&cluster, "reader");
}

#[test]
fn known_issue_a_new_reader_rounds_divisions_until_its_trino_source_is_computed_again() {
    let cluster = upgraded();
    cluster.write("halves.sql", "select block_number, n, n / 2 as half from ranked");
    cluster.ok("run halves.sql --into halves --dialect trino");
    let halves = query(&cluster, "select distinct n, half from halves order by 1");
    assert_eq!(halves.exits(0).stdout, "n,half\n1,1\n2,1\n3,2\n");
    cluster.ok("apply project");
    cluster.ok("refresh halves");
    let halves = query(&cluster, "select distinct n, half from halves order by 1");
    assert_eq!(halves.exits(0).stdout, "n,half\n1,0\n2,1\n3,1\n");
}

#[test]
fn known_issue_a_rollback_spares_the_rows_that_the_first_apply_has_made_again() {
    let cluster = upgraded();
    let runs = cluster.json::<Vec<Value>>("runs");
    let first = runs.iter().find(|it| it["table"] == "from_zero").unwrap()["run"].as_str().unwrap();
    cluster.ok("apply project");
    cluster.ok(&format!("rollback {first}")).says("2 superseded");
    assert_eq!(query(&cluster, "select count(*) as c from from_zero").exits(0).stdout, "c\n6\n");
}

#[test]
fn frozen_bundles_take_the_marks_that_their_function_now_gives() {
    let cluster = upgraded();
    cluster.ok("import pruned files/2 --append");
    assert_eq!(refresh(&cluster, "frozen"), 2);
    assert_divides_as_integers(&cluster, "frozen");
}

#[test]
fn an_unchanged_trino_project_keeps_its_stored_types() {
    let cluster = upgraded();
    cluster.ok("declare logs --keep-from 1000");
    cluster.ok("import logs files/2 --append");
    cluster.ok("apply project");
    assert_divides_as_integers(&cluster, "as_bigint");
    let sums = "select count(*) as c, sum(n / 2) as n, sum(shares[1]) as s from from_zero";
    assert_eq!(query(&cluster, sums).exits(0).stdout, "c,n,s\n9,3,27.0\n");
    let again: Value = cluster.json("apply project");
    let tables = again["tables"].as_array().unwrap();
    assert!(tables.len() == 3 && tables.iter().all(|it| it["change"] == "unchanged"), "{again}");

    let edited = "-- rebundle: --dialect trino\nselect block_number, cast(n as decimal(30, 0)) as n from ranked";
    cluster.write("project/as_bigint.sql", edited);
    cluster.run("apply project").exits(2).says("long in the table");
}

#[test]
fn a_repair_that_a_new_meaning_defeats_says_so_and_its_hint_mends_the_table() {
    let cluster = upgraded();
    cluster.ok("verify first_label");
    let repair = cluster.run("redo first_label --into first_label --blocks 0:1000 --repair");
    repair.exits(1).says("the earlier release").says("rebundle redo first_label --blocks A:B");
    cluster.ok("redo first_label --blocks 0:1000");
    cluster.ok("refresh first_label");
    let labels = query(&cluster, "select distinct x from first_label");
    assert_eq!(labels.exits(0).stdout, "x\nbridged\n");
}
