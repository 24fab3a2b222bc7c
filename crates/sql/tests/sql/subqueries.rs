//! Subqueries are tied to the columns that they name. The expected rows are DuckDB's.

use crate::harness::expect;

const PAIRS: &str = "events e JOIN calls c ON e.pool = c.pool";

#[tokio::test]
async fn a_tie_holds_where_two_columns_have_one_name() {
    let both = "e.block_number = b.block_number AND c.block_number = b.block_number";
    let second = "c.block_number = b.block_number";
    let cases = [
        (format!("SELECT (SELECT count(*) FROM {PAIRS} WHERE {both}) FROM blocks b"), "0 0 3"),
        (format!("SELECT gas, (SELECT count(*) FROM {PAIRS} WHERE {second}) FROM blocks b"), "100|4 200|1 300|4"),
        (format!("SELECT gas FROM blocks b WHERE EXISTS (SELECT * FROM {PAIRS} WHERE {second})"), "100 200 300"),
        (format!("SELECT gas FROM blocks b WHERE NOT EXISTS (SELECT * FROM {PAIRS} WHERE {second})"), ""),
        (format!("SELECT gas, EXISTS (SELECT e.* FROM {PAIRS} WHERE {second}) FROM blocks b"), "100|true 200|true 300|true"),
        (format!("SELECT gas FROM blocks b WHERE 8 IN (SELECT e.block_number FROM {PAIRS} WHERE {second})"), "100 300"),
        (format!("SELECT gas FROM blocks b WHERE 8 > ALL (SELECT e.block_number FROM {PAIRS} WHERE {second})"), "200"),
        (
            format!("SELECT gas, x.* FROM blocks b, LATERAL (SELECT e.block_number FROM {PAIRS} WHERE {second} AND c.pool > 10) x"),
            "100|7 200|7 300|8",
        ),
        (format!("SELECT gas, n FROM blocks b, LATERAL (SELECT count(*) AS n FROM {PAIRS} WHERE {both}) x"), "100|3 200|0 300|0"),
        (
            format!("SELECT gas FROM blocks b WHERE EXISTS (SELECT 1 FROM (SELECT e.block_number FROM {PAIRS} WHERE {second}) x WHERE x.block_number = 8)"),
            "100 300",
        ),
        (
            format!("SELECT gas FROM blocks b WHERE EXISTS (SELECT 1 FROM txs t WHERE t.block_number = b.block_number AND EXISTS (SELECT * FROM {PAIRS} WHERE c.block_number = t.block_number))"),
            "100 200 300",
        ),
        (
            "SELECT gas, (SELECT max(pool) AS block_number FROM calls c WHERE c.block_number = b.block_number) FROM blocks b".into(),
            "100|11 200|11 300|12",
        ),
        (
            "SELECT gas FROM blocks b WHERE EXISTS (SELECT pool AS block_number FROM events e WHERE e.block_number = b.block_number)".into(),
            "100 200",
        ),
        (
            "SELECT gas, (SELECT count(*) FROM events e JOIN (SELECT * FROM calls WHERE block_number = b.block_number) c ON e.pool = c.pool) FROM blocks b".into(),
            "100|4 200|1 300|4",
        ),
    ];
    expect(&cases.each_ref().map(|(sql, rows)| (sql.as_str(), *rows))).await;
}

#[tokio::test]
async fn a_name_that_fits_two_inner_tables_is_not_taken_for_the_outer_rows() {
    let ambiguous = "error: more than one column is named `block_number`";
    expect(&[
        (
            "SELECT gas FROM blocks b WHERE EXISTS (SELECT 1 FROM events JOIN calls USING (block_number) WHERE block_number = b.block_number)",
            ambiguous,
        ),
        ("SELECT (SELECT count(*) FROM events, calls WHERE block_number = 7) FROM blocks", ambiguous),
    ])
    .await;
}

#[tokio::test]
async fn an_outer_column_out_of_reach_is_refused_for_what_it_is() {
    expect(&[
        (
            "SELECT tx FROM txs t WHERE EXISTS (SELECT 1 FROM events e WHERE EXISTS (SELECT 1 FROM calls c WHERE c.address = t.target AND c.pool = e.pool))",
            "error: not supported: a subquery's use of `t.target`",
        ),
        (
            "SELECT (SELECT max(pool) + b.gas FROM events) FROM blocks b",
            "error: not supported: a subquery that uses its outer row in this way",
        ),
    ])
    .await;
}
