//! A run either leaves a table that Iceberg's readers load, or is refused and leaves none.

use rebundle_testkit::{Cluster, Output};
use serde_json::json;

use crate::iceberg_readers::Readers;
use crate::python::{run, with_python};

/// `columns` is a Python dict, beside the block column.
fn one_row(cluster: &Cluster, table: &str, columns: &str, options: &str) -> Output {
    let code = format!(
        "def nest(n): return {{'a': nest(n - 1)}} if n else 1
def transform_bundle(numbers): return pa.record_batch({{'block_number': [1]}} | {columns})"
    );
    run(cluster, table, &code, options)
}

#[test]
fn columns_that_readers_cannot_load_are_refused() {
    let cluster = with_python("--workers 0", 1);
    let map = "pa.array([[(1, 1)]], pa.map_(pa.int64(), pa.int64()))";
    for (columns, cause) in [
        ("{'g': [{'u': 1}], 'g.u': [2]}", "whose path is"),
        ("{'g': [{'u': 1}], 'G.U': [2]}", "whose path is"),
        ("{'g': [[1]], 'g.element': [2]}", "`g.element`"),
        ("{'g': [{'a': {'b': 1}, 'a.b': 2}]}", "`g.a.b`"),
        (&format!("{{'m': {map}, 'm.key': [1]}}"), "`m.key`"),
        ("{'a': [1], 'A': [2]}", "both `a` and `A`"),
        ("{'s': [{'a': 1, 'A': 2}]}", "both `s.a` and `s.A`"),
        ("{'s': pa.array([{}], pa.struct([]))}", "give it a field"),
        ("{'__filename': [1]}", "pyiceberg cannot read"),
        ("{'s': [{'a\\0b': 1}]}", "zero byte"),
        ("{'d': pa.array([None], pa.decimal128(5, 10))}", "more places than digits"),
        ("{'x': [nest(33)]}", "more than 32 levels"),
    ] {
        one_row(&cluster, "t", columns, "--dry-run").exits(2).says(cause);
        one_row(&cluster, "t", columns, "").exits(2).says(cause);
    }
    cluster.run("table t").exits(2);
}

#[test]
fn odd_names_and_deep_nesting_read_back() {
    let cluster = with_python("--workers 1", 1);
    let names = ["a.b", "a b", "a_x20b", "1a", "日本", "a\"b", "count(*)", "*", "_pos", "element"];
    let columns =
        format!("{{it: [1] for it in {names:?}}} | {{'s': [{{'a.b': 2}}], 'x': [nest(32)]}}");
    one_row(&cluster, "t", &columns, "").exits(0);
    // A column that is added later must not clash with an old one either.
    let clash = format!("{columns} | {{'s.a.b': [1]}}");
    cluster.write(
        "more.py",
        std::fs::read_to_string(cluster.path("t.py")).unwrap().replace(&columns, &clash),
    );
    cluster.run("run more.py --from numbers --into t --evolve-schema").exits(2).says("`s.a.b`");

    let rows = Readers::start(&cluster).rows(json!({ "table": "default.t" }));
    assert!(names.iter().all(|name| rows[0][name] == 1), "{rows:?}");
    assert_eq!(rows[0]["s"], json!({ "a.b": 2 }));
    assert_eq!(rows[0]["x"].pointer(&"/a".repeat(32)), Some(&json!(1)));
}
