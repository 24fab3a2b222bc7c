//! Subqueries are tied to the columns that they name. The expected rows are DuckDB's.

use crate::harness::{answer, expect};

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
            "100 200",
        ),
        ("SELECT gas FROM blocks b WHERE EXISTS (SELECT 1 FROM events JOIN calls USING (tx) WHERE block_number = b.block_number)", ambiguous),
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

#[tokio::test]
async fn a_lookup_gives_its_one_row_or_null() {
    let select = |rest: &str| format!("SELECT gas, (SELECT {rest}) FROM blocks b");
    let tied = "FROM events e WHERE e.block_number = b.block_number";
    let cases = [
        (select(&format!("pool {tied} AND address = 1")), "100|10 200|10 300|null"),
        (select(&format!("coalesce(pool, 0) + 1 {tied} AND tx = 1")), "100|11 200|null 300|null"),
        (select(&format!("block_number {tied} AND address = 3")), "100|null 200|8 300|null"),
        (select(&format!("DISTINCT block_number {tied}")), "100|7 200|8 300|null"),
        (select(&format!("sum(pool) {tied} GROUP BY block_number")), "100|31 200|22 300|null"),
        (select(&format!("count(*) {tied} GROUP BY block_number")), "100|3 200|2 300|null"),
        (select(&format!("pool {tied} ORDER BY pool DESC LIMIT 1")), "100|11 200|12 300|null"),
        (
            select(&format!("pool + 1 {tied} ORDER BY address DESC, tx LIMIT 1")),
            "100|12 200|13 300|null",
        ),
        (
            select(&format!("nullif(pool, 12) {tied} ORDER BY pool DESC LIMIT 1")),
            "100|11 200|null 300|null",
        ),
        (
            select(&format!("pool {tied} GROUP BY pool ORDER BY count(*) DESC, pool DESC LIMIT 1")),
            "100|10 200|12 300|null",
        ),
        (select(&format!("1 {tied} LIMIT 1")), "100|1 200|1 300|null"),
        (
            select(&format!("pool {tied}")),
            "error: a subquery that stands for one value gave more than one row",
        ),
        // Only the rows that are looked up need be single.
        (format!("{} WHERE gas = 300", select(&format!("pool {tied}"))), "300|null"),
        (
            format!("SELECT gas FROM blocks b WHERE (SELECT pool {tied} AND address = 3) = 12"),
            "200",
        ),
    ];
    expect(&cases.each_ref().map(|(sql, rows)| (sql.as_str(), *rows))).await;
}

#[tokio::test]
async fn a_subquery_may_stand_in_an_aggregate_or_in_a_joins_condition() {
    let tied = |to: &str| format!("FROM events e WHERE e.block_number = {to}.block_number");
    let (of_b, of_t) = (tied("b"), tied("t"));
    let on = "txs t ON t.block_number = b.block_number AND";
    let cases = [
        (format!("SELECT sum((SELECT count(*) {of_t})) FROM txs t"), "8"),
        (format!("SELECT tx, count(*) FILTER (WHERE EXISTS (SELECT 1 {of_t})) FROM txs t GROUP BY tx"), "0|2 1|1"),
        ("SELECT sum(CASE WHEN block_number IN (SELECT block_number FROM events) THEN gas END) FROM blocks".into(), "300"),
        (format!("SELECT EXISTS (SELECT 1 {of_t}) AS has, count(*) FROM txs t GROUP BY 1"), "false|1 true|3"),
        (format!("SELECT gas, tx FROM blocks b JOIN {on} EXISTS (SELECT 1 {of_b})"), "100|0 100|1 200|0"),
        (format!("SELECT gas, tx FROM blocks b JOIN {on} tx + 2 = (SELECT count(*) {of_b})"), "100|1 200|0"),
        (format!("SELECT gas, tx FROM blocks b LEFT JOIN {on} EXISTS (SELECT 1 {of_t})"), "100|0 100|1 200|0 300|null"),
        (format!("SELECT gas, tx FROM blocks b LEFT JOIN {on} EXISTS (SELECT 1 {of_b})"), "error: not supported: a subquery in an outer join's ON"),
    ];
    expect(&cases.each_ref().map(|(sql, rows)| (sql.as_str(), *rows))).await;
}

#[tokio::test]
async fn two_series_are_never_taken_for_one() {
    let sum = |from: &str| format!("(SELECT sum(value) FROM {from})");
    let (three, five) = (sum("range(3) r"), sum("range(5) r"));
    let cases = [
        (format!("SELECT {three} AS a, {five} AS b, {three} AS c"), "3|10|3"),
        (format!("SELECT sum({three} + 0) AS a, sum({five} + 0) AS b FROM blocks"), "9|30"),
        (
            "SELECT r.n, s.value FROM range(2) r(n), LATERAL generate_series(5, 5) s".into(),
            "0|5 1|5",
        ),
    ];
    expect(&cases.each_ref().map(|(sql, rows)| (sql.as_str(), *rows))).await;
}

#[tokio::test]
async fn a_lateral_group_is_not_repeated_for_each_value_that_ties_it() {
    let groups = |tie: &str| {
        format!(
            "SELECT gas, address FROM blocks b, LATERAL (SELECT address FROM events e WHERE {tie} GROUP BY address) x"
        )
    };
    let refused = "error: not supported: GROUP BY in a LATERAL";
    expect(&[
        (&groups("e.block_number = b.block_number + 1"), "100|1 100|3"),
        (&groups("e.block_number < b.block_number"), refused),
        (&groups("e.pool / 2 = b.block_number - 2"), refused),
    ])
    .await;
}

#[tokio::test]
async fn a_lateral_subquery_takes_no_type_from_a_namesake_further_out() {
    let sql = |alias: &str| {
        format!(
            "SELECT count(*) FROM blocks {alias} JOIN (SELECT z FROM \
             (SELECT block_number::INT AS block_number FROM txs) l CROSS JOIN LATERAL \
             (SELECT gas AS z FROM blocks c WHERE c.block_number / 2 = l.block_number / 2) g) a \
             ON z = gas"
        )
    };
    expect(&[
        (&sql("b"), "6"),
        (&sql("l"), "error: not supported: `l.block_number` under LATERAL"),
    ])
    .await;
}

#[tokio::test]
async fn a_condition_that_can_overflow_sees_only_the_rows_that_a_join_keeps() {
    let (over, kept) =
        ("to_uint256(pool) - to_uint256(11) > 0", "(SELECT pool + 1 AS p FROM calls)");
    let join = format!("SELECT DISTINCT pool FROM events JOIN {kept} k ON p = pool WHERE {over}");
    let semi = format!("SELECT pool FROM events WHERE pool IN {kept} AND {over}");
    expect(&[(&join, "12"), (&semi, "12")]).await;
}

#[tokio::test]
async fn an_exists_in_a_joins_condition_may_need_none_of_its_columns() {
    let pairs = |rows| {
        format!(
            "SELECT count(*) FROM blocks a JOIN blocks b ON a.gas > 200 OR NOT EXISTS (SELECT * FROM {rows})"
        )
    };
    expect(&[
        (&pairs("txs RIGHT JOIN events ON sender > 5"), "3"),
        (&pairs("txs JOIN events ON sender > 5"), "9"),
    ])
    .await;
}

#[tokio::test]
async fn a_condition_that_can_fail_is_not_tried_on_rows_that_a_join_leaves_out() {
    let rows = "WITH g(k, n, v) AS (VALUES (0, 0, 'x'), (1, 1, '101'), (2, 2, 'x'), (3, 0, 'x'))";
    for query in [
        "SELECT x.k FROM (SELECT * FROM g WHERE n <> 0) x JOIN g y ON x.k = y.k AND x.n = y.n WHERE 10 / x.n > 6",
        "SELECT k FROM (SELECT k, v::INT AS q FROM g WHERE k IN (SELECT k FROM g WHERE n = 1)) WHERE q > 100",
        "SELECT k FROM g JOIN (SELECT 1 AS k) s USING (k) WHERE (k * 100)::TINYINT > 6",
        "SELECT k FROM g JOIN (SELECT 1 AS k) s USING (k) WHERE k * 9000000000000000000 > 6",
        "SELECT a.k FROM g a JOIN g b USING (k) JOIN (SELECT 1 AS k) s USING (k) WHERE a.v::INT > 6",
        "SELECT a.k FROM g a JOIN g b ON a.v::INT = b.k + 100 WHERE a.n * 2 = 2",
    ] {
        assert_eq!(answer(&format!("{rows} {query}")).await, "1", "{query}");
    }
    let kept = format!("{rows} SELECT k FROM g JOIN (SELECT 3 AS k) s USING (k) WHERE 10 / n > 6");
    assert!(answer(&kept).await.contains("by zero"));
}

/// DuckDB answers 300.
#[tokio::test]
async fn known_issue_a_correlated_except_is_refused() {
    let own = |table| format!("SELECT tx FROM {table} t WHERE t.block_number = b.block_number");
    let sql =
        format!("SELECT gas FROM blocks b WHERE EXISTS ({} EXCEPT {})", own("txs"), own("events"));
    assert_eq!(
        answer(&sql).await,
        "error: not supported: `IN (SELECT ...)` or `EXISTS` in this place"
    );
}

#[tokio::test]
async fn the_on_of_a_lateral_join_reads_no_table_inside_it() {
    let joined = |kind: &str, on: &str| {
        format!(
            "SELECT count(*), count(s.address) FROM blocks b JOIN events e USING (block_number) {kind} \
             LATERAL (SELECT e.address FROM events e WHERE e.block_number = b.block_number) s {on}"
        )
    };
    expect(&[
        (&joined("JOIN", "ON e.address < s.address"), "3|3"),
        (&joined("LEFT JOIN", "ON e.address < s.address"), "6|3"),
        (&joined("JOIN", "USING (address)"), "7|7"),
        (
            "SELECT count(*) FROM blocks b CROSS JOIN events e JOIN LATERAL \
             (SELECT 1 AS one FROM events e WHERE e.block_number = b.block_number) s ON e.block_number = 8",
            "10",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_total_that_is_not_tied_keeps_no_unmatched_row() {
    let rows = "SELECT e.pool, z.n FROM (SELECT pool FROM events WHERE block_number = b.block_number) e, \
        (SELECT count(*) AS n FROM txs) z";
    expect(&[
        (&format!("SELECT count(*), sum(n) FROM blocks b, LATERAL ({rows}) s"), "5|20"),
        (
            &format!(
                "SELECT count(*), sum(n) FROM blocks b LEFT JOIN LATERAL ({rows}) s ON pool = 11"
            ),
            "3|4",
        ),
        (&format!("SELECT gas FROM blocks b WHERE EXISTS ({rows})"), "100 200"),
    ])
    .await;
}

#[tokio::test]
async fn any_tie_may_lie_below_a_join() {
    let tied = |tie: &str| {
        format!(
            "WITH b AS (SELECT gas, gas::TEXT AS word FROM blocks) SELECT gas FROM b o WHERE EXISTS \
             (SELECT 1 FROM (SELECT * FROM b WHERE b.{tie} = o.{tie}) x JOIN txs ON tx * 100 = x.gas)"
        )
    };
    expect(&[(&tied("word"), "100"), (&tied("gas"), "100")]).await;
}

#[tokio::test]
async fn groups_by_two_namesakes_may_be_joined_in_either_order() {
    let sql = "SELECT x, y, n FROM (SELECT a.sender AS x, b.sender AS y, count(*) AS n \
        FROM txs a JOIN txs b USING (block_number) GROUP BY a.sender, b.sender) \
        JOIN txs ON y = target AND x = sender";
    let rows = crate::harness::rows_of(rebundle_sql::Select::parse(sql).unwrap(), 4).await;
    assert_eq!(rows.unwrap(), "1|2|1 2|1|1 3|3|1");
}

#[tokio::test]
async fn a_condition_of_on_does_not_fail_on_a_row_without_a_match() {
    for from in ["blocks b LEFT JOIN txs t", "txs t RIGHT JOIN blocks b", "blocks b JOIN txs t"] {
        for rest in ["", "WHERE b.gas > 0", "WHERE coalesce(t.tx, b.gas) >= 0"] {
            let on = |key| {
                format!("SELECT count(t.tx) FROM {from} ON t.tx = {key} AND 10 / t.tx > 1 {rest}")
            };
            expect(&[(&on("b.gas / 100"), "1"), (&on("b.gas / 200"), "error: Divide by zero")])
                .await;
        }
    }
}
