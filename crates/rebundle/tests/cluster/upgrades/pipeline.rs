//! A daily job goes on after an upgrade, and computes again only what needs it. `formats/make_pipeline.py` made the folders.

use std::ops::Range;

use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::Cluster;
use serde_json::Value;

use super::unpack;

fn left_by(format: u32) -> Cluster {
    Cluster::start_in(unpack(&format!("pipeline-{format}")), "")
}

fn rows(blocks: Range<i64>, n: i64) -> Vec<(i64, i64)> {
    blocks.step_by(10).map(|block| (block, n)).collect()
}

/// How many bundles a refresh of the table computes.
pub(super) fn refresh(cluster: &Cluster, table: &str) -> u64 {
    let bundles = || {
        let runs = cluster.json::<Vec<RunStatus>>("runs").into_iter();
        runs.filter(|it| it.table.to_string() == table).map(|it| it.counts.total).sum::<u64>()
    };
    let before = bundles();
    cluster.ok(&format!("refresh {table}"));
    bundles() - before
}

#[test]
fn the_first_refresh_gives_all_rows_of_format_7_the_present_meaning() {
    let cluster = left_by(7);
    assert_eq!(cluster.numbers("low"), rows(0..3000, 0));
    cluster.ok("import logs files/logs-3 --append");
    assert_eq!(refresh(&cluster, "low"), 4);
    assert_eq!(cluster.numbers("low"), rows(0..4000, 900));
}

#[test]
fn of_format_8_only_trinos_dialect_is_computed_again_and_only_once() {
    let cluster = left_by(8);
    cluster.ok("import logs files/logs-3 --append");
    assert_eq!([refresh(&cluster, "low"), refresh(&cluster, "trino")], [1, 4]);
    assert_eq!(cluster.numbers("low"), rows(0..4000, 900));
    assert_eq!(cluster.numbers("trino"), rows(0..4000, 1));
    cluster.ok("import logs files/logs-3 --from-block 3000");
    assert!(refresh(&cluster, "trino") <= 1);
    assert_eq!(cluster.json::<Value>("table trino")["stale"], Value::Array(vec![]));
}

#[test]
fn an_apply_runs_a_model_whose_meaning_has_changed_though_it_has_no_new_blocks() {
    let cluster = left_by(8);
    std::fs::create_dir(cluster.path("p")).unwrap();
    let change = |model: &str, dialect: &str| {
        std::fs::copy(cluster.path(format!("{model}.sql")), cluster.path(format!("p/{model}.sql")))
            .unwrap();
        let status: Value = cluster.json(&format!("apply p --select {model} --dialect {dialect}"));
        status["tables"][0]["change"].clone()
    };
    assert_eq!(change("low", "default"), "unchanged");
    assert_eq!([change("trino", "trino"), change("trino", "trino")], ["changed", "unchanged"]);
}

#[test]
fn a_total_a_stage_and_a_pruned_import_of_format_8_go_on() {
    let cluster = left_by(8);
    for import in ["logs", "pruned"] {
        cluster.ok(&format!("import {import} files/logs-3 --append"));
    }
    cluster.ok("refresh total kept");
    assert_eq!(cluster.ok("query --csv 'select sum(n) as n from total'").stdout, "n\n400\n");
    assert_eq!(cluster.numbers("kept"), rows(0..4000, 5));
    cluster.ok("publish --stage pr");
    assert_eq!(cluster.numbers("below"), rows(0..4000, 4));
    cluster.ok("restore --stage pr");
    cluster.ok("refresh below");
    assert_eq!(cluster.numbers("below"), rows(0..4000, 3));
}

#[test]
fn no_rollback_takes_the_bundles_that_format_8_froze_and_the_import_is_pruned_further() {
    let cluster = left_by(8);
    cluster.run("rollback kept").exits(2).says("blocks 0:1000 would be lost");
    cluster.write("fix.sql", "select block_number, n * 6 as n from pruned");
    cluster.ok("run fix.sql --into kept --id fix");
    assert_eq!(cluster.numbers("kept"), [rows(0..1000, 5), rows(1000..3000, 6)].concat());
    cluster.ok("declare pruned --keep-from 2000");
    cluster.ok("rollback fix");
    cluster.ok("import pruned files/logs-3 --append");
    cluster.ok("refresh kept");
    assert_eq!(cluster.numbers("kept"), rows(0..4000, 5));
}

fn as_numbers(column: &str) -> String {
    format!(
        "query --csv 'select count(*) as n from logs where to_uint256({column}) > to_uint256(1)'"
    )
}

#[test]
fn a_column_that_format_7_took_for_decimal_is_so_until_it_gets_another_value() {
    let cluster = left_by(7);
    for line in ["declare logs --complete", "restore logs"] {
        cluster.ok(line);
        assert_eq!(cluster.ok(&as_numbers("memo")).stdout, "n\n300\n");
    }
    cluster.ok("import logs files/worded-3 --append");
    assert_eq!(cluster.ok(&as_numbers("fee")).stdout, "n\n400\n");
    let digits = "query 'select to_uint256(memo) from logs where block_number < 3000'";
    cluster.run(digits).exits(2).says("--decimal");
}

#[test]
fn a_column_that_a_user_of_format_8_declared_decimal_stays_declared() {
    let cluster = left_by(8);
    cluster.run("import logs files/worded-3 --append").exits(2).says("is declared decimal");
    assert_eq!(cluster.ok(&as_numbers("memo")).stdout, "n\n300\n");
}

#[test]
fn an_overlap_that_format_7_took_for_a_later_reorg_is_in_doubt_again_unless_its_join_has_followed()
{
    let cluster = left_by(7);
    let joined = |end| Vec::from_iter((0..end).step_by(50).map(|block| (block, 0)));
    cluster.run("refresh pools_joined").exits(1).says("--from-block 1800");
    assert_eq!(cluster.numbers("pools_joined"), joined(1800));
    cluster.ok("import pools files/pools-1800 --from-block 1800");
    cluster.ok("refresh pools_joined");
    assert_eq!(cluster.numbers("pools_joined"), joined(2000));

    for import in ["heads", "pairs"] {
        cluster.ok(&format!("import {import} files/{import}-2000 --append"));
    }
    cluster.ok("refresh pairs_joined");
    assert_eq!(cluster.numbers("pairs_joined"), joined(2100));
}

#[test]
fn an_upsert_keeps_no_value_of_a_reorg_that_format_7_took_for_a_new_extraction() {
    let cluster = left_by(7);
    cluster.write(
        "upsert.sql",
        "select coalesce(s.block_number, u.block_number) as block_number, \
         coalesce(u.updated_at, s.updated_at) as updated_at \
         from stamped s full join upserted u on s.block_number = u.block_number",
    );
    cluster.run("run upsert.sql --into upserted").exits(2).says("refresh");
    cluster.ok("refresh upserted");
    cluster.ok("run upsert.sql --into upserted");
    let late = "select count(*) as n from upserted where to_unixtime(updated_at) > block_number";
    assert_eq!(cluster.ok(&format!("query --csv '{late}'")).stdout, "n\n10\n");
}
