//! A model with an enforced contract gets the table that dbt would build.

use itertools::Itertools;
use rebundle_testkit::{Cluster, Output};
use serde_json::json;

const SQL: &str = "select block_number, 'alice' as sender, 'bob' as receiver, 1.256 as fee \
    from \"lake\".\"raw\".\"numbers\" -- The end.";

fn start() -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("raw.numbers", 0..1);
    cluster
}

/// Applies `dex.NAME`. The contract has the block, the receiver, the sender and a fee of that type.
fn apply(cluster: &Cluster, name: &str, adapter: &str, config: &str, fee: &str) -> Output {
    let all =
        [("block_number", "bigint"), ("Receiver", "varchar(9)"), ("sender", "TEXT"), ("fee", fee)];
    apply_sql(cluster, (name, SQL), adapter, config, &all)
}

fn apply_sql(
    cluster: &Cluster,
    (name, sql): (&str, &str),
    adapter: &str,
    config: &str,
    all: &[(&str, &str)],
) -> Output {
    let column =
        |(name, ty): &(&str, &str)| format!("{name:?}: {}", json!({"name": name, "data_type": ty}));
    let (materialized, enforced) = (config.trim_end_matches('?'), !config.ends_with('?'));
    let manifest = json!({
        "metadata": {"adapter_type": adapter},
        "nodes": {"model.shop.m": {
            "resource_type": "model", "original_file_path": "models/m.sql", "database": "lake",
            "schema": "dex", "alias": name, "compiled_code": sql, "columns": "COLUMNS",
            "config": {"materialized": materialized, "contract": {"enforced": enforced}},
        }},
    });
    let columns = format!("{{{}}}", all.iter().map(column).join(", "));
    cluster.write("manifest.json", manifest.to_string().replace("\"COLUMNS\"", &columns));
    cluster.run("apply manifest.json")
}

fn row(cluster: &Cluster, name: &str) -> String {
    let all = format!("query --csv 'select distinct * exclude (block_number) from dex.{name}'");
    cluster.ok(&all).stdout.lines().nth(1).unwrap().into()
}

#[test]
fn a_table_has_its_contracts_order_and_places() {
    let cluster = start();
    let cases = [
        ("duckdb", "table", "double", "bob,alice,1.256"),
        ("duckdb", "incremental", "decimal(10, 2)", "bob,alice,1.26"),
        ("trino", "table", "DECIMAL(10,1)", "bob,alice,1.3"),
        ("snowflake", "table", "number", "bob,alice,1"),
        ("postgres", "table", "numeric", "bob,alice,1.256"),
        ("duckdb", "view", "decimal(10, 2)", "alice,bob,1.256"),
        // It is not enforced.
        ("duckdb", "table?", "bigint", "alice,bob,1.256"),
    ];
    for (at, (adapter, config, fee, expected)) in cases.into_iter().enumerate() {
        let name = format!("m{at}");
        apply(&cluster, &name, adapter, config, fee).exits(0);
        assert_eq!(row(&cluster, &name), expected, "{adapter}, {config}, {fee}");
    }
}

#[test]
fn a_type_that_the_sql_does_not_give_is_refused_by_its_column() {
    let cluster = start();
    for (config, fee) in [
        ("table", "bigint"),
        ("view", "varchar"),
        ("table", "timestamp(3)"),
        ("table", "numeric(78, 2)"),
    ] {
        apply(&cluster, "m", "duckdb", config, fee).exits(2).says("its contract").says("`fee`");
    }
    cluster.run("table dex.m").exits(2);
}

#[test]
fn a_block_column_stays_an_integer_where_the_warehouse_calls_it_a_decimal() {
    let cluster = start();
    let sql = "select block_number, 'a' as t from raw.numbers";
    for (adapter, ty) in
        [("snowflake", "NUMBER"), ("trino", "decimal(38,0)"), ("bigquery", "numeric")]
    {
        let all = [("t", "varchar"), ("BLOCK_NUMBER", ty)];
        apply_sql(&cluster, (adapter, sql), adapter, "table", &all).exits(0);
        assert_eq!(row(&cluster, adapter), "a");
    }
}

#[test]
fn a_column_is_found_however_the_sql_and_the_contract_quote_it() {
    let cluster = start();
    let sql = r#"select block_number, 'txTo' as "txFrom", 'b' as txTo, 'c' as "from", 'd' as "gasUsed" from raw.numbers"#;
    let all = ["gasused", "\"from\"", "\"txTo\"", "txFrom"].map(|it| (it, "varchar"));
    let all = [&all[..], &[("block_number", "bigint")]].concat();
    for adapter in ["duckdb", "trino"] {
        apply_sql(&cluster, (adapter, sql), adapter, "table", &all).exits(0);
        assert_eq!(row(&cluster, adapter), "d,c,b,txTo");
    }
}
