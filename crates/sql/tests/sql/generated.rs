//! What the generator of queries has found, each as a small query.

use crate::harness::expect;

#[tokio::test]
async fn calls_may_differ_only_in_a_cast() {
    expect(&[
        ("SELECT sum(gas) AS a, sum(gas::DOUBLE) AS b FROM blocks", "600|600.0"),
        ("SELECT max(b.gas) AS a, count(gas) AS b, count(TRY_CAST(b.gas AS TINYINT)) AS c FROM blocks b", "300|3|1"),
        ("SELECT min(gas::INT) AS a FROM blocks HAVING min(gas::TEXT) = '100'", "100"),
        ("SELECT sum(gas) OVER () AS a, sum(gas::DOUBLE) OVER () AS b FROM blocks LIMIT 1", "600|600.0"),
    ])
    .await;
}

#[tokio::test]
async fn bitwise_aggregates_take_a_moving_frame() {
    let moving =
        |call| format!("SELECT gas, {call}(gas) OVER (ORDER BY gas ROWS 1 PRECEDING) FROM blocks");
    expect(&[
        (&moving("bit_or"), "100|100 200|236 300|492"),
        (&moving("bit_and"), "100|100 200|64 300|8"),
        (&moving("bit_xor"), "100|100 200|172 300|484"),
    ])
    .await;
}

#[tokio::test]
async fn a_sort_key_is_the_output_of_its_name() {
    const PAIRS: &str = "(SELECT gas + 1 AS a, -gas AS b FROM blocks)";
    expect(&[
        ("SELECT -max(gas) AS gas, gas::DOUBLE FROM blocks GROUP BY 2 ORDER BY 1 LIMIT 1", "-300|300.0"),
        ("SELECT -max(gas) AS gas, (b.gas::INT) AS i FROM blocks b GROUP BY b.gas::INT ORDER BY gas LIMIT 1", "-300|300"),
        ("(SELECT -max(gas) AS gas, gas::INT AS i FROM blocks GROUP BY i) ORDER BY gas LIMIT 1", "-300|300"),
        (&format!("SELECT a AS b, b AS a FROM {PAIRS} ORDER BY a LIMIT 1"), "301|-300"),
        (&format!("SELECT a AS b, b AS a FROM {PAIRS} ORDER BY 1 LIMIT 1"), "101|-100"),
        (&format!("SELECT DISTINCT a AS c, -a AS a FROM {PAIRS} ORDER BY a LIMIT 1"), "301|-301"),
        (&format!("SELECT a AS c, min(b) AS a FROM {PAIRS} GROUP BY a ORDER BY a LIMIT 1"), "301|-300"),
        ("SELECT gas AS c, -gas AS gas FROM blocks b ORDER BY b.gas LIMIT 1", "100|-100"),
    ])
    .await;
}

#[tokio::test]
async fn a_unique_key_leaves_subtotals_alone() {
    let by = |list, keys| {
        format!(
            "SELECT {list} FROM (SELECT tx AS k, count(*) AS n FROM txs GROUP BY tx) t GROUP BY {keys}"
        )
    };
    expect(&[
        (&by("k, n", "1, ROLLUP (2)"), "0|3 0|null 1|1 1|null"),
        (&by("k AS j, grouping(n)", "CUBE (n), j"), "0|0 0|1 1|0 1|1"),
        (&by("k, n", "t.k, GROUPING SETS ((n), ())"), "0|3 0|null 1|1 1|null"),
        (&by("k + 1, n", "k + 1, ROLLUP (n)"), "1|3 1|null 2|1 2|null"),
    ])
    .await;
}

#[tokio::test]
async fn nulls_stay_unequal_above_a_join_in_which_they_match() {
    let joined = |kind| {
        format!(
            "WITH v AS (SELECT nullif(tx, 0) AS x, nullif(sender, 1) AS y FROM txs) \
             SELECT a.x, a.y FROM v a {kind} JOIN v b ON a.x IS NOT DISTINCT FROM b.x WHERE a.y = b.y"
        )
    };
    for kind in ["INNER", "LEFT", "RIGHT", "FULL"] {
        expect(&[(&joined(kind), "1|2 null|3")]).await;
    }
}

#[tokio::test]
async fn a_try_cast_is_null_in_any_comparison() {
    const NARROW: &str = "TRY_CAST(gas - 1 AS DECIMAL(4, 2))";
    const SECONDS: &str = "to_timestamp_seconds((gas - 100) * 1000000000)";
    let kept = |condition: &str| format!("SELECT gas FROM blocks WHERE {condition}");
    expect(&[
        (&kept(&format!("{NARROW} NOT IN (1)")), "100"),
        (&kept(&format!("{NARROW} NOT IN (1, 2, 3, 4, 5)")), "100"),
        (&kept(&format!("{NARROW} IN (99, 199, 3, 4, 5)")), "100"),
        (&kept(&format!("1 < {NARROW}")), "100"),
        (&kept(&format!("{NARROW} BETWEEN 0 AND 1000")), "100"),
        (&kept(&format!("{NARROW}::DECIMAL(20, 4) IS DISTINCT FROM 199")), "100 200 300"),
        (&kept("TRY_CAST(gas::DECIMAL(9, 0) AS DECIMAL(2, 0)) > 1"), ""),
        (&format!("SELECT d FROM (SELECT {NARROW} AS d FROM blocks) WHERE d > 1"), "99.00"),
        (&kept(&format!("TRY_CAST({SECONDS} AS TIMESTAMPTZ) >= TIMESTAMPTZ '1970-01-01'")), "100"),
    ])
    .await;
}

#[tokio::test]
async fn a_lookup_may_cast_the_column_that_ties_it() {
    let lookup = |value, rest| {
        format!(
            "SELECT (SELECT {value} FROM txs t WHERE t.block_number = b.block_number {rest}) FROM blocks b"
        )
    };
    expect(&[
        (&lookup("t.block_number::INT", "AND tx = 0"), "7 8 9"),
        (&lookup("TRY_CAST(block_number AS TINYINT)", "AND tx = 1"), "7 null null"),
        (&lookup("(block_number::TEXT)", "ORDER BY tx LIMIT 1"), "7 8 9"),
    ])
    .await;
}

#[tokio::test]
async fn a_tuple_meets_a_subquery_place_by_place() {
    let among = |tuple| {
        format!(
            "WITH v(b, t) AS (VALUES (0xaa, 'x'), (0xbb, 'y')) \
             SELECT t FROM v WHERE {tuple} IN (SELECT b, t FROM v WHERE t = 'y')"
        )
    };
    expect(&[(&among("(b, t)"), "y"), (&among("(t, t)"), "error: `__listed_1` is binary")]).await;
}

#[tokio::test]
async fn a_decimal_is_no_boolean() {
    let refusal = "error: not supported: a cast of a decimal to a boolean";
    expect(&[("SELECT gas::DECIMAL(9, 0)::BOOLEAN FROM blocks", refusal)]).await;
}

#[tokio::test]
async fn an_output_beside_unnest_may_have_the_name_of_an_input() {
    let list = |items| format!("SELECT {items} FROM blocks b WHERE block_number = 7");
    expect(&[
        (&list("gas::INT AS gas, unnest([1, 2]) AS i"), "100|1 100|2"),
        (
            &list("gas AS block_number, b.block_number AS gas, unnest([1, 2]) + 1 AS i"),
            "100|7|2 100|7|3",
        ),
        (&list("gas + 1 AS gas, unnest(unnest([[1], [2]])) AS i"), "101|1 101|2"),
        (&list("gas + 1 AS gas, unnest([1]) AS i, unnest([3, 4]) AS j"), "101|1|3 101|null|4"),
        (&list("sum(gas) OVER () AS gas, gas AS g, unnest([1, 2]) AS i"), "100|100|1 100|100|2"),
        (&list("max(gas) AS gas, unnest(array_agg(block_number)) AS i"), "100|7"),
        ("SELECT -gas AS gas, unnest([1]) AS i FROM blocks ORDER BY gas LIMIT 1", "-300|1"),
        ("SELECT -x AS x, x AS y, unnest([x]) AS i FROM (SELECT 1 AS x)", "-1|1|1"),
    ])
    .await;
}

#[tokio::test]
async fn a_distinct_running_total_may_go_against_the_order_of_its_input() {
    let sql = "SELECT gas, sum(DISTINCT gas) OVER (ORDER BY block_number DESC) \
               FROM (SELECT * FROM blocks ORDER BY block_number LIMIT 5)";
    expect(&[(sql, "100|600 200|500 300|300")]).await;
}
