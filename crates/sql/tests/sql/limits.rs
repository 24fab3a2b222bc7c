//! A `LIMIT` takes no row from anything that is computed before it.

use crate::harness::expect;

#[tokio::test]
async fn a_window_sees_the_groups_that_a_limit_drops() {
    expect(&[
        (
            "SELECT max(gas), count(*) OVER () FROM blocks GROUP BY block_number \
             ORDER BY 1 DESC NULLS LAST LIMIT 1",
            "300|3",
        ),
        ("SELECT gas, sum(gas) OVER () FROM (SELECT DISTINCT gas FROM blocks) ORDER BY gas LIMIT 1", "100|600"),
        ("SELECT gas, rank() OVER (ORDER BY gas DESC) FROM blocks GROUP BY gas ORDER BY gas LIMIT 1", "100|3"),
    ])
    .await;
}

#[tokio::test]
async fn a_limit_goes_by_the_output_and_not_by_the_key_of_its_name() {
    for groups in [
        "blocks GROUP BY gas",
        "(SELECT DISTINCT gas FROM blocks)",
        "(SELECT gas FROM blocks UNION SELECT gas FROM blocks)",
    ] {
        expect(&[(&format!("SELECT gas % 150 AS gas FROM {groups} ORDER BY gas LIMIT 1"), "0")])
            .await;
    }
}

#[tokio::test]
async fn a_select_list_meets_no_row_that_a_condition_drops() {
    expect(&[
        ("SELECT tx, (sender + target) / tx AS rate FROM txs WHERE tx <> 0", "1|3"),
        (
            "SELECT sum(tx) AS n, (sum(sender) + sum(target)) / sum(tx) AS mean FROM txs \
             GROUP BY block_number HAVING sum(tx) > 0",
            "1|6",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_count_before_its_key_is_not_taken_for_unique() {
    let counts = "SELECT count(*) AS n, pool FROM calls GROUP BY pool ORDER BY n DESC LIMIT 9";
    for (direction, first) in [("ASC", "2|10"), ("DESC", "2|11")] {
        let sql = format!("SELECT * FROM ({counts}) ORDER BY n DESC, pool {direction} LIMIT 1");
        let ranked = format!(
            "SELECT n, pool FROM (SELECT count(*) AS n, pool, rank() OVER (ORDER BY count(*) DESC) AS r \
             FROM calls GROUP BY pool) WHERE r < 9 ORDER BY n DESC, pool {direction} LIMIT 1"
        );
        expect(&[(&sql, first), (&ranked, first)]).await;
    }
}

#[tokio::test]
async fn a_subtotal_keeps_its_aggregates_order_over_rows_sorted_by_the_keys() {
    let window = "row_number() OVER (ORDER BY tx, block_number)";
    let rows = format!("(SELECT *, {window} AS n FROM calls) WHERE n < 9 GROUP BY ROLLUP (tx)");
    let second = "nth_value(block_number, 2 ORDER BY block_number)";
    expect(&[
        (&format!("SELECT tx, {second} FROM {rows}"), "0|8 1|null null|7"),
        (
            &format!("SELECT array_agg(block_number ORDER BY block_number) FROM {rows}"),
            "[7, 7, 8, 9, 9] [7, 8, 9, 9] [7]",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_union_whose_arms_select_a_column_twice_can_be_sorted() {
    let arm = |first| format!("SELECT {first} AS k, gas AS x, gas AS y FROM blocks");
    let sql =
        format!("SELECT * FROM ({} UNION ALL {}) ORDER BY y, x, k", arm("300 - gas"), arm("gas"));
    expect(&[
        (&sql, "0|300|300 100|100|100 100|200|200 200|100|100 200|200|200 300|300|300"),
        (&format!("{sql} LIMIT 1"), "100|100|100"),
    ])
    .await;
}
