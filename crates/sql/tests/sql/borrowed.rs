//! What is taken from DuckDB and Trino. The answers are DuckDB's, or Trino's for several lists.

use crate::harness::{answer, expect};

const REFUSED: &str = "error: not supported";
const LISTS: &str = "WITH t AS (SELECT * FROM (VALUES (1, [10, 20], ['a']), (2, [], ['b', NULL]), \
    (3, NULL, NULL), (4, [NULL, 10], [])) v(k, l, m))";
const ITEMS: &str = "1|10 1|20 4|10 4|null";

async fn expect_with(start: &str, cases: &[(&str, &str)]) {
    let whole: Vec<_> =
        cases.iter().map(|(rest, rows)| (format!("{start} {rest}"), *rows)).collect();
    expect(&whole.iter().map(|(sql, rows)| (sql.as_str(), *rows)).collect::<Vec<_>>()).await;
}

#[tokio::test]
async fn every_spelling_of_unnest_in_from_gives_a_row_for_each_item() {
    let structs = "(SELECT k, {l: l, deep: {l: [l]}} AS e FROM t) s";
    for from in [
        "t CROSS JOIN UNNEST(t.l) AS u(x)",
        "t, unnest(l) u(x)",
        "t, unnest(l) x",
        "t JOIN unnest(l) u(x) ON true",
        "t CROSS JOIN LATERAL unnest(l) u(x)",
        "t, LATERAL (SELECT unnest(l) AS x)",
        "t, LATERAL (SELECT unnest(l)) u(x)",
        "(SELECT k, l FROM t), unnest(l) u(x)",
        "t, unnest(ARRAY[l]) w(y), unnest(y) u(x)",
        &format!("{structs}, unnest(e.l) u(x)"),
        &format!("{structs}, unnest(s.e.deep.l[1]) u(x)"),
    ] {
        expect_with(LISTS, &[(&format!("SELECT k, x FROM {from}"), ITEMS)]).await;
    }
}

#[tokio::test]
async fn lists_are_unnested_side_by_side_and_numbered() {
    let both = "unnest(l, m) WITH ORDINALITY u(x, y, n)";
    expect_with(LISTS, &[
        (&format!("SELECT k, n, x, y FROM t, {both}"), "1|1|10|a 1|2|20|null 2|1|null|b 2|2|null|null 4|1|null|null 4|2|10|null"),
        ("SELECT k, u.ordinality, u.unnest FROM t, unnest(l) WITH ORDINALITY u", "1|1|10 1|2|20 4|1|null 4|2|10"),
        ("SELECT a, b FROM t, unnest(l) WITH ORDINALITY u(x, a), unnest(l) WITH ORDINALITY w(y, b) WHERE k = 1", "1|1 1|2 2|1 2|2"),
        ("SELECT k, u.l FROM t, unnest(l) u(l)", ITEMS),
        ("SELECT s.* FROM t, unnest([{a: k}, {a: -k}]) u(s) WHERE k = 2", "-2 2"),
        ("SELECT n FROM t, unnest([random(), k]) WITH ORDINALITY u(x, n)", REFUSED),
        ("SELECT a FROM t, unnest([{a: k, b: 1}]) u(a, b)", "error: not supported: more names"),
    ])
    .await;
}

#[tokio::test]
async fn a_left_join_to_unnest_keeps_rows_that_have_no_items() {
    expect_with(
        LISTS,
        &[
            (
                "SELECT k, x, n FROM t LEFT JOIN unnest(l) WITH ORDINALITY u(x, n) ON true",
                "1|10|1 1|20|2 2|null|null 3|null|null 4|10|2 4|null|1",
            ),
            ("SELECT k FROM t LEFT JOIN unnest(l) u(x) ON true WHERE x IS NULL", "2 3 4"),
            ("SELECT k FROM t LEFT JOIN unnest(l) u(x) ON x > 10", REFUSED),
            (
                "SELECT x FROM t LEFT JOIN LATERAL (SELECT coalesce(unnest(l), 0) AS x) u ON true",
                REFUSED,
            ),
            (
                "SELECT x FROM t LEFT JOIN LATERAL (SELECT 1 AS one, unnest(l) AS x) u ON true",
                REFUSED,
            ),
        ],
    )
    .await;
}

#[tokio::test]
async fn items_can_be_joined_and_looked_up() {
    let groups = "(SELECT tx, array_agg(sender) AS l FROM txs GROUP BY tx) g, unnest(l) u(x)";
    expect_with(LISTS, &[
        ("SELECT k, x FROM t JOIN unnest(l) u(x) ON x = k * 10", "1|10"),
        ("SELECT k FROM t JOIN unnest([k, 2]) u(k) USING (k)", "1 2 2 3 4"),
        ("SELECT k, gas FROM t, unnest(l) u(x) JOIN blocks ON gas = x * 10", "1|100 1|200 4|100"),
        ("SELECT k, gas FROM t, unnest(l) u(x) JOIN blocks ON gas = x * 10 AND t.k = 4", "4|100"),
        ("SELECT k, gas FROM t, unnest(l) u(x) LEFT JOIN blocks ON gas = x * 10 AND k = 4", "1|null 1|null 4|100 4|null"),
        ("SELECT k, gas FROM t, unnest(l) u(x) LEFT JOIN blocks ON gas = x * 20", "1|200 1|null 4|200 4|null"),
        ("SELECT k, gas FROM t, blocks CROSS JOIN unnest(l) u(x) WHERE gas = x * 10", "1|100 1|200 4|100"),
        ("SELECT gas FROM blocks WHERE EXISTS (SELECT 1 FROM t, unnest(l) u(x) WHERE x * 10 = gas)", "100 200"),
        ("SELECT DISTINCT (SELECT sum(x) FROM t, unnest(l) u(x)) FROM blocks", "40"),
        ("SELECT count(*) FROM t o JOIN (SELECT k FROM t, unnest(l) u(x)) USING (k)", "4"),
        ("SELECT k FROM t o WHERE k IN (SELECT x / 10 FROM t, unnest(l) u(x))", "1 2"),
        ("SELECT y FROM t JOIN (SELECT y FROM (SELECT m AS l FROM t) t, unnest(t.l) u(y)) ON k = 1", "a b null"),
        ("SELECT y FROM t JOIN (SELECT y FROM (SELECT m AS l FROM t) t CROSS JOIN unnest(t.l) u(y)) ON k = 1", "error: not supported: `unnest` of `t.l`"),
        (&format!("SELECT DISTINCT tx FROM {groups}"), "0 1"),
        (&format!("SELECT tx, x FROM {groups} ORDER BY tx, x DESC LIMIT 1"), "0|3"),
    ])
    .await;
}

#[tokio::test]
async fn if_and_count_if_take_a_null_condition_as_duckdb_does() {
    expect(&[
        (
            "SELECT if(gas > 100, 'a', 'b'), IF(NULL, 1, 2), if(gas = 100, 0) FROM blocks",
            "a|2|null a|2|null b|2|0",
        ),
        ("SELECT if(gas = 100, NULL, 200 / (gas - 100)) FROM blocks", "1 2 null"),
        ("SELECT count_if(gas > 100), count_if(gas < 0), count_if(NULL) FROM blocks", "2|0|null"),
        ("SELECT count_if(gas > 100) FILTER (WHERE gas < 300) FROM blocks", "1"),
        ("SELECT count_if(gas > 100) FROM blocks WHERE false", "null"),
        ("SELECT count_if(gas > 100) OVER (ORDER BY gas) FROM blocks", "0 1 2"),
        ("SELECT count_if(gas) FROM blocks", "error: Failed to coerce"),
        ("SELECT if(true, 1, 2) OVER ()", REFUSED),
        ("SELECT count_if(DISTINCT true)", REFUSED),
    ])
    .await;
}

#[tokio::test]
async fn max_by_skips_rows_without_a_value_or_a_key() {
    let rows = "WITH t AS (FROM (VALUES (1, NULL, 9), (1, 'a', 2), (1, 'b', NULL), (1, 'c', 1), \
        (1, NULL, 0), (2, 'd', NULL), (3, NULL, 1), (4, 'e', 5), (4, 'e', 5), (4, 'f', -5)) v(g, x, y))";
    let each = "1|a|c 2|null|null 3|null|null 4|e|f";
    expect_with(rows, &[
        ("SELECT g, max_by(x, y), min_by(x, y) FROM t GROUP BY g", each),
        ("SELECT g, arg_min(x, -y), arg_max(x, -y) FROM t GROUP BY ALL", each),
        ("SELECT DISTINCT g, max_by(x, y) OVER (PARTITION BY g), min_by(x, y) OVER (PARTITION BY g) FROM t", each),
        ("SELECT max_by(x, y), min_by(x, y) FROM t", "e|f"),
        ("SELECT max_by(x, y) FROM t WHERE false", "null"),
        ("SELECT max_by(x, y) FILTER (WHERE g = 1 OR g = 2) FROM t", "a"),
        ("SELECT max_by(x, 1) FROM t WHERE g = 2", "d"),
        ("SELECT max_by(x, y) OVER (ORDER BY g) FROM t", REFUSED),
        ("SELECT max_by(x, y, 2) FROM t", REFUSED),
    ])
    .await;
}

#[tokio::test]
async fn max_by_takes_one_of_the_rows_that_tie() {
    let got = answer("SELECT max_by((block_number, target), -sender) FROM txs").await;
    assert!(["{c0: 7, c1: 2}", "{c0: 8, c1: 3}"].contains(&got.as_str()), "{got}");
}

#[tokio::test]
async fn nested_keys_of_max_by_count_twice_toward_the_size() {
    let key = (0..20).fold("1".to_owned(), |key, _| format!("max_by(1, {key})"));
    expect(&[(&format!("SELECT {key}"), "error: the SQL has over")]).await;
}

#[tokio::test]
async fn date_diff_counts_boundaries_in_either_direction() {
    let units = "year quarter month week day hour minute second millisecond microsecond DAYS";
    let all: Vec<_> = units.split(' ').map(|unit| format!("date_diff('{unit}', a, b)")).collect();
    let of = |a, b| format!("SELECT {} FROM (SELECT {a} AS a, {b} AS b)", all.join(", "));
    expect(&[
        (&of("DATE '2023-12-31'", "DATE '2024-01-01'"), "1|1|1|0|1|24|1440|86400|86400000|86400000000|1"),
        (&of("TIMESTAMP '2024-03-31 23:59:59.9995'", "TIMESTAMP '2022-04-01 00:00:00.0001'"), "-2|-7|-23|-104|-730|-17543|-1052639|-63158399|-63158399999|-63158399999400|-730"),
        (&of("TIMESTAMP '1969-12-31 23:59:59.9995'", "TIMESTAMP '1970-01-14 00:30:00'"), "1|1|1|2|14|313|18751|1125001|1125000001|1125000000500|14"),
        (&of("TIMESTAMP '2024-01-01 01:00:00'", "DATE '1600-02-29'"), "-424|-1696|-5087|-22114|-154804|-3715297|-222917820|-13375069200|-13375069200000|-13375069200000000|-154804"),
        (&of("TIMESTAMPTZ '2024-01-01 23:00:00+00'", "TIMESTAMPTZ '2024-01-02 10:00:00+09'"), "0|0|0|0|1|2|120|7200|7200000|7200000000|1"),
        ("SELECT datediff('day', '2024-02-28', DATE '2024-03-01')", "2"),
        ("SELECT date_diff('day', NULL, now())", "null"),
        ("SELECT date_diff('day', gas, gas) FROM blocks", REFUSED),
        ("SELECT date_diff('fortnight', now(), now())", REFUSED),
    ])
    .await;
}

#[tokio::test]
async fn the_length_of_binary_is_its_bytes() {
    let sql = "SELECT length(0x00ff10), length(0xc3a9), length('é'), length(NULL::BYTEA)";
    expect(&[(sql, "3|2|1|null")]).await;
}

#[tokio::test]
async fn a_star_after_a_struct_gives_its_fields() {
    let structs =
        r#"WITH s AS (SELECT gas, {a: gas, "Bb": {c: -gas}} AS e FROM blocks WHERE gas < 300)"#;
    expect_with(
        structs,
        &[
            ("SELECT e.* FROM s", "100|{c: -100} 200|{c: -200}"),
            (r#"SELECT gas, s.e."Bb".* FROM s ORDER BY c LIMIT 1"#, "200|-200"),
            (r#"SELECT e.* EXCLUDE ("Bb") FROM s"#, "100 200"),
            (r#"SELECT e.* REPLACE (gas + 1 AS "Bb") FROM s"#, "100|101 200|201"),
            (r#", r AS (SELECT e.* FROM s) SELECT "Bb".* FROM r"#, "-100 -200"),
            (
                "SELECT a FROM (SELECT e.* FROM (FROM s) JOIN (SELECT 100 AS gas) USING (gas))",
                "100",
            ),
            (
                "SELECT a FROM (SELECT e.* FROM blocks b LEFT JOIN s ON s.gas = b.gas * 2)",
                "200 null null",
            ),
            ("SELECT gas FROM (SELECT e.* FROM s e)", "100 200"),
            ("SELECT e.* EXCLUDE (z) FROM s", "error: there is no column `z`"),
            ("SELECT gas.* FROM s", "error: `gas.*` needs a table or a struct"),
        ],
    )
    .await;
}

#[tokio::test]
async fn a_signed_word_stays_a_number() {
    let words = "WITH s AS (SELECT decode_abi('int256 v, int256[1] l', w || w) AS e \
        FROM (SELECT to_int256(gas - 200) AS w FROM blocks)) SELECT min(x)::BIGINT FROM";
    expect_with(
        words,
        &[
            ("s, unnest(e.l) u(x)", "-100"),
            ("s LEFT JOIN unnest(e.l) WITH ORDINALITY u(x) ON true", "-100"),
            ("(SELECT v AS x FROM (SELECT e.* FROM s))", "-100"),
            ("(SELECT min_by(e.v, e.v) AS x FROM s)", "-100"),
            ("(SELECT if(e.v = 0, 7, e.v) AS x FROM s)", "-100"),
        ],
    )
    .await;
}
