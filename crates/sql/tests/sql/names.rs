//! A name means what it means in PostgreSQL, and no part of the text is passed over.

use crate::harness::{answer, expect};

const AMBIGUOUS: &str = "error: more than one column is named `gas`";
const REFUSED: &str = "error: not supported";

#[tokio::test]
async fn a_table_is_not_taken_for_its_namesake() {
    expect(&[
        ("SELECT staging.blocks.gas FROM blocks JOIN staging.blocks USING (block_number)", REFUSED),
        (
            "SELECT gas FROM staging.blocks WHERE EXISTS \
             (SELECT 1 FROM blocks WHERE blocks.gas = staging.blocks.gas)",
            REFUSED,
        ),
        ("SELECT s.gas FROM blocks JOIN staging.blocks s USING (block_number)", "1"),
        ("WITH blocks AS (SELECT * FROM staging.blocks) SELECT gas FROM blocks", "1"),
        ("SELECT blocks.gas FROM (SELECT * FROM staging.blocks) blocks", "1"),
        (
            "SELECT gas FROM staging.blocks UNION SELECT default.blocks.gas FROM blocks",
            "1 100 200 300",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_field_is_not_taken_for_a_tables_column() {
    let from = "(VALUES (1), (2)) v(n), LATERAL (SELECT 7 AS value, [7] AS list) tx";
    let logs = "(SELECT {value: 100, list: [100]} AS tx) l";
    expect(&[
        (&format!("SELECT DISTINCT l.tx.value, l.tx.list[1], tx.value FROM {logs}, {from}"), "100|100|7"),
        ("WITH e AS (SELECT 1 AS value, {value: 100} AS e) SELECT e.e.value FROM e", "100"),
        ("WITH e AS (SELECT gas, {gas: -gas} AS e FROM blocks) SELECT gas AS g FROM e ORDER BY e.e.gas LIMIT 1", "300"),
        ("SELECT nonsense.blocks.gas FROM blocks", "error: there is no column"),
    ])
    .await;
}

#[tokio::test]
async fn only_a_bare_sort_key_prefers_an_output() {
    expect(&[
        ("SELECT -gas AS gas FROM blocks ORDER BY gas + 0 LIMIT 1", AMBIGUOUS),
        (
            "SELECT -block_number AS gas FROM (SELECT * FROM blocks) ORDER BY gas + 0 LIMIT 1",
            AMBIGUOUS,
        ),
        ("SELECT -gas AS gas FROM blocks GROUP BY gas ORDER BY gas + 0 LIMIT 1", AMBIGUOUS),
        (
            "SELECT e.gas AS gas FROM (SELECT gas, {gas: -gas} AS e FROM blocks) ORDER BY -gas",
            AMBIGUOUS,
        ),
        (
            "SELECT e.gas AS gas FROM (SELECT {gas: gas} AS e FROM blocks) ORDER BY -gas LIMIT 1",
            "300",
        ),
        ("SELECT -gas AS gas FROM blocks ORDER BY -gas LIMIT 1", "-300"),
        ("SELECT -gas AS gas FROM blocks b ORDER BY b.gas + 0 LIMIT 1", "-100"),
        ("SELECT b.gas AS gas FROM blocks b ORDER BY -gas LIMIT 1", "300"),
        ("SELECT -gas AS gas FROM blocks ORDER BY (gas) LIMIT 1", "-300"),
        ("SELECT -gas AS other FROM blocks ORDER BY other + 0 LIMIT 1", "-300"),
        (
            "SELECT -sum(gas) AS gas FROM blocks GROUP BY block_number ORDER BY gas + 0 LIMIT 1",
            "-300",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_sort_key_that_repeats_an_output_is_applied_once() {
    for select in [
        "SELECT DISTINCT -gas AS gas FROM blocks",
        "SELECT DISTINCT (-GAS) AS gas FROM (SELECT * FROM blocks)",
        "SELECT -gas AS gas FROM blocks GROUP BY ALL",
        "SELECT -gas AS gas FROM blocks GROUP BY 1",
        "SELECT -gas AS gas FROM blocks GROUP BY -gas",
        "SELECT -b.gas AS gas FROM blocks b GROUP BY 1",
        "SELECT -gas AS gas FROM blocks GROUP BY ROLLUP (gas)",
        "SELECT -gas AS gas FROM blocks GROUP BY GROUPING SETS ((gas), ())",
        "SELECT * REPLACE (-gas AS gas) FROM (SELECT gas FROM blocks)",
        "(SELECT -gas AS gas FROM blocks)",
        "SELECT -gas AS gas FROM blocks GROUP BY gas, -gas",
    ] {
        let sorted = |key| format!("{select} ORDER BY {key} LIMIT 1");
        expect(&[(&sorted("-gas"), "-300"), (&sorted("gas"), "-300")]).await;
        for key in ["gas + 0", "gas + (SELECT 0)", "-(-gas)"] {
            let got = answer(&sorted(key)).await;
            assert!(got == "-100" || got.starts_with("error: "), "{}: {got}", sorted(key));
        }
    }
}

#[tokio::test]
async fn a_sort_key_after_a_union_or_brackets_is_not_applied_twice() {
    let negated = "SELECT -gas AS gas FROM blocks";
    for (body, key, first) in [
        (format!("{negated} UNION ALL SELECT 0"), "-gas", "-300"),
        (format!("{negated} UNION ALL SELECT 0"), "gas + 0", "-300"),
        (format!("{negated} UNION ALL SELECT 0"), "gas * -1", "0"),
        ("SELECT 0 AS gas UNION SELECT -gas FROM blocks".into(), "-gas", REFUSED),
        (format!("({negated} LIMIT 3)"), "-gas", "-300"),
        (format!("({negated} LIMIT 3)"), "gas DESC", "-100"),
        (format!("({negated} LIMIT 3)"), "gas + 0", REFUSED),
        (format!("(WITH a AS (SELECT 1) {negated})"), "gas + 0", AMBIGUOUS),
        (format!("SELECT * FROM ({negated} LIMIT 3)"), "-gas", "-100"),
        ("(SELECT gas FROM blocks LIMIT 3)".into(), "-gas", "300"),
    ] {
        expect(&[(&format!("{body} ORDER BY {key} LIMIT 1"), first)]).await;
    }
}

#[tokio::test]
async fn a_sort_key_means_the_output_once_the_input_is_aggregated() {
    expect(&[
        ("SELECT tx, sum(sender) AS sender FROM txs GROUP BY ALL ORDER BY -sender LIMIT 1", "0|5"),
        ("SELECT sum(sender) AS sender FROM txs GROUP BY tx ORDER BY -sum(sender) LIMIT 1", "5"),
        ("SELECT DISTINCT gas / 100 AS n FROM blocks ORDER BY -n LIMIT 1", "3"),
    ])
    .await;
}

#[tokio::test]
async fn no_part_of_the_text_is_passed_over() {
    expect(&[
        ("SELECT gas FROM blocks -- the first\rWHERE gas = 100", "100"),
        ("SELECT gas ISNULL FROM blocks", REFUSED),
        ("SELECT lag(gas, NULL) OVER () FROM blocks", REFUSED),
    ])
    .await;
}

#[tokio::test]
async fn calls_that_differ_only_in_a_cast_or_in_brackets_are_two() {
    let of =
        |calls| format!("SELECT {calls} FROM (SELECT [1500] AS l, [2.5] AS p, 1 AS a, 3 AS b)");
    expect(&[
        (&of("unnest(l) AS x, unnest(l::DOUBLE[]) / 1000 AS y"), "1500|1.5"),
        (&of("unnest(p::BIGINT[]) AS x, unnest(p) AS y"), "2|2.5"),
        (&of("unnest([(a + b) * 2]) AS x, unnest([a + b * 2]) AS y"), "8|7"),
        (&of("unnest(unnest([p]::BIGINT[][])) AS x, unnest(unnest([p])) AS y"), "2|2.5"),
        (&of("unnest([(SELECT max(tx) FROM txs WHERE sender = 1)]) AS x, unnest([(SELECT max(tx) FROM txs)]) AS y"), "0|1"),
        (&of("unnest([a]) AS x, unnest(make_array(a::DOUBLE)) / 2 AS y"), "1|0.5"),
        (&of("sum((a + b) * 2) AS x, sum(a + b * 2) AS y"), "8|7"),
        (&of("sum(a - (b - 1)) OVER () AS x, sum(a - b - 1) OVER () AS y"), "-1|-3"),
    ])
    .await;
}

#[tokio::test]
async fn a_sort_key_is_not_taken_for_an_output_that_differs_in_a_cast_or_in_brackets() {
    let from = "FROM (VALUES (9, 50), (100, 0), (25, 30)) t(n, m)";
    let first = |select, rest| format!("SELECT {select} {from} {rest} LIMIT 1");
    expect(&[
        (&first("sum(n)::TEXT", "GROUP BY m ORDER BY sum(n) DESC"), "100"),
        (&first("(max(t.n))::TEXT", "GROUP BY m ORDER BY -max(n)"), "100"),
        (
            &first("(sum(n) OVER (PARTITION BY m))::TEXT", "ORDER BY sum(n) OVER (PARTITION BY m)"),
            "9",
        ),
        (&first("n::TEXT AS label", "GROUP BY label, n ORDER BY n DESC"), "100"),
        (&first("n::TEXT AS label", "GROUP BY n::TEXT, n ORDER BY n::DOUBLE DESC"), "100"),
        (&first("(n + m) * 2 AS x", "GROUP BY 1, n, m ORDER BY n + m * 2 DESC"), "118"),
        (&first("n::TEXT AS x", "GROUP BY 1 ORDER BY CAST(n AS VARCHAR) DESC"), "9"),
        (&first("n::TEXT AS x", "GROUP BY ROLLUP (n::TEXT, n) ORDER BY n DESC NULLS LAST"), "100"),
        (
            &first(
                "t.n::TEXT AS x, u.n",
                ", (SELECT 1 AS n) u GROUP BY x, t.n, u.n ORDER BY t.n DESC",
            ),
            "100|1",
        ),
        (&first("t.n", ", (SELECT 1 AS n) u GROUP BY t.n, u.n ORDER BY u.n, t.n DESC"), "100"),
        (&first("n::TEXT AS n", "GROUP BY 1 ORDER BY n DESC"), "9"),
        (&first("DISTINCT sum(n)::TEXT", "GROUP BY m ORDER BY sum(t.n)::TEXT DESC"), "9"),
        (&first("n::TEXT AS x", "GROUP BY x HAVING n::TEXT <> '' ORDER BY max(n) DESC"), "100"),
    ])
    .await;
}

#[tokio::test]
async fn a_sort_key_may_spell_an_outputs_type_in_another_way() {
    expect(&[
        ("SELECT DISTINCT sum(gas)::INT FROM blocks ORDER BY sum(gas)::INTEGER", "600"),
        ("SELECT DISTINCT sum(gas::INT), sum(gas) AS s FROM blocks ORDER BY -sum(gas::INTEGER)", "600|600"),
        ("SELECT -gas::INT AS gas FROM blocks UNION ALL SELECT 0 ORDER BY -CAST(gas AS INTEGER) LIMIT 1", "-300"),
        ("SELECT DISTINCT sum(gas)::INT FROM blocks ORDER BY sum(gas)::TEXT", "error: after SELECT DISTINCT"),
    ])
    .await;
}

#[tokio::test]
async fn a_sort_key_changes_neither_the_groups_nor_the_outputs() {
    expect(&[
        ("SELECT tx, count(*) FROM txs GROUP BY ALL ORDER BY sender", "error: "),
        ("SELECT tx AS t, count(*) FROM txs GROUP BY ALL ORDER BY -tx LIMIT 1", "1|1"),
        ("SELECT DISTINCT tx FROM txs ORDER BY sender", "error: after SELECT DISTINCT"),
        ("SELECT tx FROM txs ORDER BY sender, 2", REFUSED),
        ("SELECT DISTINCT tx, unnest([1, 2]) AS n FROM txs ORDER BY -tx - n LIMIT 1", "1|2"),
        ("SELECT -gas AS g FROM blocks ORDER BY g + block_number LIMIT 1", "-300"),
        ("SELECT 0 UNION ALL (SELECT gas FROM blocks ORDER BY -block_number LIMIT 1)", "0 300"),
        ("SELECT gas FROM blocks ORDER BY -block_number LIMIT 2 |> WHERE gas < 300", "200"),
    ])
    .await;
}

#[tokio::test]
async fn a_name_means_the_same_whether_or_not_its_subquery_has_an_alias() {
    for alias in ["", "s"] {
        let from = format!("FROM (SELECT gas + 0 AS gas FROM blocks) {alias}");
        let inner = format!("SELECT count(*) FROM (SELECT gas FROM blocks) {alias}");
        expect(&[
            (&format!("SELECT -gas AS gas {from} GROUP BY gas HAVING gas > 200"), "-300"),
            (&format!("SELECT -gas AS gas {from} GROUP BY 1 HAVING -gas < -200"), "-300"),
            (&format!("SELECT sum(gas) AS gas {from} HAVING sum(gas) > 0"), "600"),
            (&format!("SELECT -gas AS gas {from} QUALIFY rank() OVER (ORDER BY gas) = 1"), "-100"),
            (
                "SELECT DISTINCT ON (g % 200) gas + 1 AS g FROM blocks ORDER BY g % 200, -g",
                "201 301",
            ),
            (&format!("SELECT DISTINCT ON (1) gas AS g, 0 AS gas {from}"), "100|0 200|0 300|0"),
            (&format!("SELECT ({inner} WHERE gas = blocks.gas) FROM blocks"), "1 1 1"),
        ])
        .await;
    }
}

#[tokio::test]
async fn having_means_the_output_where_groups_have_merged_the_input() {
    let totals = "SELECT sum(-gas) AS gas FROM blocks GROUP BY block_number";
    expect(&[
        (&format!("{totals} HAVING gas < -200"), "-300"),
        (&format!("{totals} HAVING (gas) < -100 AND sum(gas) < 300"), "-200"),
        (&format!("{totals} HAVING blocks.gas < 0"), "error: Column in HAVING"),
        (&format!("{totals}, gas HAVING gas > 200"), "-300"),
        ("SELECT sum(gas) - 200 AS gas FROM blocks HAVING gas * 2 = 800", "400"),
        (
            "SELECT gas - 200 AS gas FROM blocks GROUP BY 1 HAVING gas > 0",
            "error: Column in HAVING",
        ),
        (
            "SELECT gas::INT - 200 AS gas FROM blocks GROUP BY 1 HAVING CAST(gas AS INT) - 200 > 0",
            "100",
        ),
        ("SELECT gas AS g, sum(-gas) AS gas FROM blocks GROUP BY 1 HAVING gas > 200", "300|-300"),
        ("SELECT sum(gas) AS gas FROM blocks HAVING gas > 500", "600"),
    ])
    .await;
}

#[tokio::test]
async fn a_name_that_two_inner_tables_have_is_not_an_outer_tables() {
    let sql =
        "SELECT gas FROM blocks WHERE EXISTS (SELECT 1 FROM events, calls WHERE block_number = 7)";
    expect(&[(sql, "error: more than one column")]).await;
}

#[tokio::test]
async fn a_distinct_sort_key_is_not_taken_for_the_output_of_its_name() {
    let first = |select, key| format!("SELECT DISTINCT {select} ORDER BY {key} LIMIT 1");
    expect(&[
        (&first("block_number AS gas FROM blocks", "-gas"), AMBIGUOUS),
        (&first("block_number AS gas FROM (SELECT * FROM blocks)", "gas + 0"), AMBIGUOUS),
        (&first("-sum(gas) OVER (PARTITION BY gas) AS gas FROM blocks", "-gas"), AMBIGUOUS),
        (&first("block_number AS gas FROM blocks", "gas DESC"), "9"),
        (&first("-block_number AS gas, gas AS g FROM blocks", "-gas"), "-9|300"),
        (&first("sum(gas) AS gas FROM blocks", "-gas"), "600"),
        (&first("-sum(gas) AS gas FROM blocks GROUP BY block_number", "-gas"), "-100"),
    ])
    .await;
}

#[tokio::test]
async fn a_tables_name_is_not_taken_for_the_output_of_that_name() {
    const UNCLEAR: &str = "error: not supported: `t` here, which may mean that table's whole row";
    let of = |rest| format!("SELECT tx AS t FROM txs t {rest}");
    expect(&[
        (&of("QUALIFY count(*) OVER (PARTITION BY t) = 1"), UNCLEAR),
        (&of("QUALIFY rank() OVER (ORDER BY (t)) = 1"), UNCLEAR),
        (&of("QUALIFY count(DISTINCT t) OVER () = 2"), UNCLEAR),
        (&of("WINDOW w AS (PARTITION BY t) QUALIFY count(*) OVER w = 1"), UNCLEAR),
        (&of("GROUP BY 1 HAVING count(DISTINCT t) = 1"), UNCLEAR),
        (&of("ORDER BY t::TEXT"), UNCLEAR),
        (
            "WITH t AS (FROM txs) SELECT tx AS t FROM t QUALIFY rank() OVER (ORDER BY t) = 1",
            UNCLEAR,
        ),
        (&of("QUALIFY count(*) OVER (PARTITION BY t.tx) = 1"), "1"),
        (&of("QUALIFY count(*) OVER (PARTITION BY t + 0) = 1"), "1"),
        (&of("GROUP BY t HAVING t = 1"), "1"),
        (&of("ORDER BY t DESC LIMIT 1"), "1"),
        (&of("ORDER BY -t LIMIT 1"), "1"),
        ("SELECT rank() OVER (ORDER BY tx) AS t FROM txs t QUALIFY t = 4", "4"),
        ("SELECT tx FROM txs tx QUALIFY count(*) OVER (PARTITION BY tx) = 1", "1"),
    ])
    .await;
}

#[tokio::test]
async fn an_outer_table_may_have_the_name_of_an_inner_column_without_such_a_field() {
    let with = |s| {
        format!(
            "SELECT gas, (SELECT max(tx) FROM (SELECT *, {s} AS s FROM txs) t WHERE t.block_number = s.block_number) \
             FROM blocks s WHERE EXISTS \
             (SELECT 1 FROM (SELECT *, {s} AS s FROM events) e WHERE e.block_number = s.block_number)"
        )
    };
    expect(&[
        (&with("'signature'"), "100|1 200|0"),
        (&with("named_struct('other', 8)"), "100|1 200|0"),
        (&with("named_struct('block_number', 8)"), "100|0 200|0 300|0"),
    ])
    .await;
}
