//! `percentile_cont`.

use crate::harness::expect;

#[tokio::test]
async fn a_percentile_keeps_every_digit_of_its_weight() {
    let of = |values, call| format!("SELECT {call} FROM (VALUES {values}) v(x)");
    let (small, wei) = ("(3), (NULL), (1), (2)", "(0), (3000000000000000000)");
    expect(&[
        (&of(small, "percentile_cont(0.95) WITHIN GROUP (ORDER BY x)"), "2.9"),
        (&of(small, "percentile_cont(0.05) WITHIN GROUP (ORDER BY x DESC)"), "2.9"),
        (&of(small, "quantile_cont(x, 0), quantile_cont(x, 1)"), "1.0|3.0"),
        (&of(small, "quantile_cont(x::DECIMAL(38, 18), 0.95)"), "2.900000000000000000"),
        (&of(small, "quantile_cont(x, 0.95) FILTER (WHERE x > 3)"), "null"),
        (&of(small, "quantile_cont(DISTINCT x / 2, 0.5)"), "0.5"),
        (&of(small, "quantile_cont(x, 0.5) OVER (ORDER BY x)"), "1.0 1.5 2.0 2.0"),
        (&of(small, "quantile_cont(x, 0.5) OVER (ORDER BY x ROWS 1 PRECEDING)"), "1.0 1.5 2.5 3.0"),
        (&of(wei, "quantile_cont(x::DECIMAL(38, 0), 0.1234567)"), "370370100000000000"),
        ("SELECT tx, quantile_cont(target, 0.3) FROM txs GROUP BY tx", "0|2.6 1|1.0"),
        (&of(small, "quantile_cont(x, 1.5)"), "error: "),
    ])
    .await;
}

#[tokio::test]
async fn a_decimal_between_two_is_cut_toward_zero() {
    for (values, middle) in
        [("(-1), (-2)", "-1"), ("(1), (2)", "1"), ("(-1), (0)", "0"), ("(-1), (-3)", "-2")]
    {
        let rows = format!("(SELECT x::DECIMAL(38, 0) AS x FROM (VALUES {values}, (NULL)) v(x))");
        for call in
            ["quantile_cont(x, 0.5)", "median(x)", "median(DISTINCT x)", "median(x) OVER ()"]
        {
            expect(&[(&format!("SELECT {call} FROM {rows} LIMIT 1"), middle)]).await;
        }
    }
}
