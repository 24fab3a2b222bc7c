//! The dialect is part of a function.

use rebundle_testkit::Cluster;
use serde_json::json;

#[test]
fn a_run_keeps_its_dialect_and_another_gives_other_rows() {
    let cluster = Cluster::start("");
    let rows = || cluster.ok("query --json 'select * from pairs'").json::<serde_json::Value>();
    cluster.write("tokens.csv", "symbol,price\nONE,8.7\n");
    cluster.ok("import tokens tokens.csv --lookup");
    cluster.write("f.sql", "SELECT CAST(price AS BIGINT) AS price FROM tokens");
    cluster.ok("run f.sql --into pairs");
    assert_eq!(rows(), json!([{"price": 8}]));
    cluster.ok("run f.sql --into pairs --dialect trino");
    assert_eq!(rows(), json!([{"price": 9}]));

    cluster.write("tokens.csv", "symbol,price\nONE,1.5\n");
    cluster.ok("import tokens tokens.csv --replace");
    cluster.ok("refresh pairs");
    assert_eq!(rows(), json!([{"price": 2}]));

    let sql = "'select varbinary_length(0x0102) as n from dune.default.tokens'";
    assert_eq!(
        cluster.ok(&format!("query --json --dialect trino {sql}")).json::<serde_json::Value>(),
        json!([{"n": 2}])
    );
    cluster.run("query 'select to_utf8(symbol) from tokens'").exits(2).says("--dialect trino");
    cluster.run("query --dialect spark 'select 1'").exits(2).says("`default` and `trino`");
}
