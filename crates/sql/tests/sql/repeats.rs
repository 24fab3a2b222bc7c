//! A `WITH` that is read twice has rows that do not depend on the order of its input.

use itertools::Itertools;
use rebundle_sql::Select;

use crate::harness::{answer, expect, rows_of};

fn twice(select: &str) -> String {
    format!("WITH w AS ({select}) SELECT * FROM w UNION SELECT * FROM w")
}

/// The answers that `select` gives over all orders of the rows of `t`.
async fn answers(select: &str) -> Vec<String> {
    let mut all = Vec::new();
    for rows in ["(1, 0.1)", "(1, 1e17)", "(2, NULL)", "(1, -1e17)"].iter().permutations(4) {
        let table = format!("(VALUES {}) t(k, x)", rows.iter().join(", "));
        all.push(answer(&twice(&select.replace("TABLE", &table))).await);
    }
    assert!(!all[0].starts_with("error"), "{select}: {}", all[0]);
    all.into_iter().unique().collect()
}

#[tokio::test]
async fn totals_and_picks_among_peers_are_the_same_in_any_order() {
    for call in [
        "sum(DISTINCT x), avg(DISTINCT x), count(*)",
        "covar_pop(x, x / 3 + 1), regr_intercept(x + 1, x), regr_avgx(k, x)",
        "k, x, last_value(x) IGNORE NULLS OVER (ORDER BY k)",
        "k, x, first_value(x) OVER (ORDER BY k GROUPS 1 PRECEDING), rank() OVER (ORDER BY k)",
        "k, x, nth_value(x, 2) OVER (ORDER BY k), array_agg(x) OVER (ORDER BY k)",
    ] {
        let all = answers(&format!("SELECT {call} FROM TABLE")).await;
        assert_eq!(all.len(), 1, "{call}: {all:?}");
    }
    let lists =
        "SELECT k, array_agg(k) OVER (ORDER BY k), last_value(k) OVER (ORDER BY k DESC) FROM TABLE";
    assert_eq!(answers(lists).await, ["1|[1, 1, 1]|1 2|[1, 1, 1, 2]|2"]);
}

#[tokio::test]
async fn statistics_are_those_of_a_single_read() {
    let of_two = "corr covar_pop covar_samp regr_avgx regr_avgy regr_intercept regr_r2 regr_slope \
        regr_sxx regr_sxy regr_syy";
    let calls = of_two.split(' ').map(|it| format!("{it}(y, x)"));
    let of_one =
        ["avg(y)", "stddev(y)", "stddev_pop(y)", "var(y)", "var_pop(y)", "avg(DISTINCT y)"];
    for call in calls.chain(of_one.map(String::from)) {
        let select = format!(
            "SELECT k, round({call}, 9) + 0 FROM (VALUES (1, 1, 7.5), (1, 2, 3), (1, 5, 3), (1, NULL, 1), \
             (2, 1, 1), (3, 1, NULL), (4, 1, 2), (4, 1, 3), (5, 1, 2), (5, 3, 2)) t(k, x, y) GROUP BY k"
        );
        assert_eq!(
            answer(&twice(&select)).await,
            crate::harness::rows(&select).await.unwrap(),
            "{call}"
        );
    }
}

#[tokio::test]
async fn a_spread_does_not_overflow_where_its_squares_would() {
    let of = |call, values| twice(&format!("SELECT {call} FROM (VALUES {values}) t(x)"));
    expect(&[
        (&of("var_pop(x)", "(1e160), (1e160)"), "0.0"),
        (&of("round(stddev_pop(x) / 1e160, 9)", "(1e160), (3e160)"), "1.0"),
        (&of("round(stddev_pop(x) / 1e-170, 9)", "(1e-170), (3e-170)"), "1.0"),
        (&of("sum(x), var_pop(x)", "('inf'::DOUBLE), (1)"), "inf|NaN"),
    ])
    .await;
}

#[tokio::test]
async fn an_as_of_join_picks_one_of_its_ties_in_each_use() {
    for on in ["", "ON n = k"] {
        let select = format!(
            "SELECT x FROM (VALUES (1)) l(n) ASOF JOIN TABLE MATCH_CONDITION (n >= k) {on}"
        );
        assert_eq!(answers(&select).await, ["-1e17"]);
    }
}

#[tokio::test]
async fn a_limit_over_a_lateral_join_keeps_the_same_rows_in_each_use() {
    let select = "SELECT x FROM TABLE CROSS JOIN LATERAL (SELECT max(tx) FROM txs WHERE sender = k) s LIMIT 1";
    assert_eq!(answers(select).await, ["-1e17"]);
}

#[tokio::test]
async fn approximate_percentiles_are_the_same_in_any_order() {
    for (call, near) in [
        ("approx_median(x)", 50_000.0),
        ("approx_median(x) OVER ()", 50_000.0),
        ("approx_percentile_cont(x, 0.25 + 0.25) OVER (ORDER BY x < 0)", 50_000.0),
        ("approx_percentile_cont_with_weight(x, x / 7.0, 0.25)", 50_000.0),
        ("approx_percentile_cont(x::FLOAT, 0.9, 200)", 90_000.0),
        ("approx_percentile_cont(0.9) WITHIN GROUP (ORDER BY x::DECIMAL(9, 2) DESC)", 10_000.0),
    ] {
        let (mut all, groups) =
            (Vec::new(), if call.contains("OVER") { "" } else { "GROUP BY x < 0" });
        for (stride, partitions) in [(1, 1), (7919, 1), (31, 4)] {
            let sql = twice(&format!(
                "SELECT {call} FROM (SELECT value * {stride} % 100003 AS x FROM range(100003)) {groups}"
            ));
            all.push(rows_of(Select::parse(&sql).unwrap(), partitions).await.unwrap());
        }
        assert!(all.iter().all_equal(), "{call}: {all:?}");
        assert!((all[0].parse::<f64>().unwrap() - near).abs() < 300.0, "{call}: {all:?}");
    }
    expect(&[(
        &twice("SELECT approx_percentile_cont(gas, 0.5) FROM blocks WHERE gas < 0"),
        "null",
    )])
    .await;
}

#[tokio::test]
async fn a_moving_frame_lists_its_peers_in_one_order() {
    for call in [
        "array_agg(x) OVER (ORDER BY k RANGE 1 PRECEDING)",
        "array_agg(x) FILTER (WHERE x < 1) OVER (ORDER BY k GROUPS 1 PRECEDING)",
        "array_agg(DISTINCT x) OVER ()",
        "array_agg(DISTINCT x) OVER (ORDER BY k)",
        "nth_value(x, 2) OVER (ORDER BY k RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        "string_agg(x::TEXT, ',') OVER (ORDER BY k RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)",
    ] {
        let all = answers(&format!("SELECT {call} FROM TABLE")).await;
        assert_eq!(all.len(), 1, "{call}: {all:?}");
    }
}

#[tokio::test]
async fn frames_and_estimates_without_ties_are_those_of_a_single_read() {
    let moving = [
        "array_agg(x)",
        "array_agg(x) IGNORE NULLS",
        "array_agg([x]) FILTER (WHERE k > 1)",
        "nth_value(x, 2)",
        "nth_value(x::TEXT, -1)",
        "nth_value(x, 2) IGNORE NULLS",
    ];
    let frames = ["RANGE 2 PRECEDING", "GROUPS BETWEEN 1 FOLLOWING AND 3 FOLLOWING"];
    let moving = moving.iter().cartesian_product(frames);
    let moving = moving.map(|(call, frame)| format!("k, {call} OVER (ORDER BY k DESC {frame})"));
    let estimates = [
        "k, approx_median(x) OVER (ORDER BY k)",
        "approx_percentile_cont(x, k * 0 + 0.5)",
        "approx_percentile_cont_with_weight(x, k, 0.3)",
        "approx_percentile_cont_with_weight(k, 0.3, 50) WITHIN GROUP (ORDER BY x DESC)",
    ];
    for calls in moving.chain(estimates.map(String::from)) {
        let select = format!(
            "SELECT {calls} FROM (VALUES (1, 7), (2, NULL), (3, 5), (4, 9), (8, 1)) t(k, x)"
        );
        let once = crate::harness::rows(&select).await.unwrap();
        assert_eq!(answer(&twice(&select)).await, once, "{calls}");
    }
}

#[tokio::test]
async fn orders_that_agree_still_do_once_their_ties_are_broken() {
    for calls in [
        "(array_agg(x ORDER BY k))[1], (array_agg(x ORDER BY k DESC))[2]",
        "(array_agg(x ORDER BY k))[1], string_agg(x::TEXT, ',' ORDER BY k, x DESC)",
        "string_agg(x::TEXT, ',' ORDER BY k), string_agg(DISTINCT x::TEXT, ','), string_agg(DISTINCT k::TEXT, '')",
        "string_agg(x::TEXT, ','), nth_value(x, 2 ORDER BY k DESC), array_agg(x ORDER BY k)",
    ] {
        for groups in ["", "GROUP BY k > 0"] {
            let all = answers(&format!("SELECT {calls} FROM TABLE {groups}")).await;
            assert_eq!(all.len(), 1, "{calls}: {all:?}");
        }
    }
    let ends = "SELECT (array_agg(gas ORDER BY block_number))[1], (array_agg(gas ORDER BY block_number DESC))[1] FROM blocks";
    expect(&[(&twice(ends), "100|300")]).await;
}

#[tokio::test]
async fn a_list_may_break_the_ties_of_a_range_frame() {
    for frame in ["", "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"] {
        let select = format!(
            "SELECT l, first_value(x) OVER (ORDER BY k {frame}) FROM (SELECT *, [x] AS l FROM TABLE)"
        );
        assert_eq!(answers(&select).await.len(), 1);
    }
}

#[tokio::test]
async fn the_order_of_a_distinct_on_reaches_its_limit_and_the_calls_above_it() {
    let last = "SELECT DISTINCT ON (value / 2) value AS n FROM range(12) ORDER BY value / 2 DESC, value DESC";
    for (sql, rows) in [
        (format!("{last} LIMIT 2"), "11 9"),
        (
            format!(
                "SELECT n, lag(n) OVER (), rank() OVER (), sum(n) OVER (PARTITION BY n % 4 ORDER BY n % 4), lead(n) OVER (PARTITION BY n % 4) FROM ({last} LIMIT 3)"
            ),
            "11|null|1|18|7 7|9|1|18|null 9|11|1|9|null",
        ),
        (
            format!(
                "SELECT string_agg(n::TEXT, '') AS a, string_agg(n::TEXT, '' ORDER BY n % 4, n) AS b FROM ({last})"
            ),
            "1197531|1593711",
        ),
        (
            format!(
                "SELECT array_agg(n), string_agg(n::TEXT, ''), count(*) FROM ({last}) c WHERE n > 1"
            ),
            "[11, 9, 7, 5, 3]|119753|5",
        ),
        (format!("SELECT array_agg(n) FROM ({last}) GROUP BY n % 4"), "[11, 7, 3] [9, 5, 1]"),
        (
            format!("SELECT n, lag(n) OVER (), count(*) OVER () FROM ({last} LIMIT 3)"),
            "11|null|3 7|9|3 9|11|3",
        ),
    ] {
        for sql in [twice(&sql), sql] {
            assert_eq!(rows_of(Select::parse(&sql).unwrap(), 4).await.unwrap(), rows, "{sql}");
        }
    }
}
