//! A value keeps its meaning where it meets another type, or the query is refused.

use crate::harness::expect;

const REFUSED: &str = "error: not supported";
const ROW: &str = "(SELECT 21000001::BIGINT UNSIGNED AS gas, 7 AS n, 1.5e-18::DOUBLE * value AS price, \
    0::DECIMAL(10, 2) AS zero, 1.5::DECIMAL(10, 1) AS fee, 16777216::FLOAT AS single, 16777217 AS odd, \
    DATE '2024-01-01' AS day, TIMESTAMP '2024-01-01 20:00:00' AS at, 'a9:7' AS text, 0xa9 AS bytes \
    FROM range(1, 2)) t";

async fn on_row(cases: &[(&str, &str)]) {
    let sql: Vec<_> = cases.iter().map(|it| format!("SELECT {} FROM {ROW}", it.0)).collect();
    expect(&sql.iter().zip(cases).map(|(sql, case)| (&**sql, case.1)).collect::<Vec<_>>()).await;
}

#[tokio::test]
async fn a_common_type_holds_every_operand() {
    on_row(&[
        ("ifnull(gas, 0)", "21000001"),
        ("ifnull(gas, '') || '!'", "21000001!"),
        ("nvl(gas, n)", "21000001"),
        ("nvl2(n, gas, n)", "21000001"),
        ("greatest(zero, price)", "1.5e-18"),
        ("coalesce(nullif(zero, 0), price)", "1.5e-18"),
        ("CASE WHEN n = 0 THEN zero ELSE price END", "1.5e-18"),
        ("coalesce(odd, single)", "16777217.0"),
        ("single = odd", "false"),
        ("day + 1, day - n", "2024-01-02|2023-12-25"),
        ("CASE WHEN n > 0 THEN n ELSE 'none' END", "7"),
        ("single * n > 0", "true"),
        ("coalesce(fee, 0.25) = 1.5", "true"),
        ("n::DECIMAL(38, 18) < 1000000000000000000000000", "true"),
        ("day < '2024-01-02' AND fee = '1.50' AND at > '2024-01-01' AND at > day", "true"),
        ("length(md5(text)) + length(encode(text, 'hex'))", "40"),
    ])
    .await;
}

#[tokio::test]
async fn an_implied_cast_that_would_change_a_value_is_refused() {
    let refused = [
        "[zero, price]",
        "CASE WHEN n > 0 THEN n ELSE '0' END",
        "CASE WHEN n > 0 THEN n ELSE text END",
        "coalesce(zero, 1e-18)",
        "zero IN (SELECT value * 1.5e-18 FROM range(1, 2))",
        "lag(n, 1, 0.5) OVER ()",
        "lead(fee, 1, 0.25) OVER ()",
        "lag(day, 1, TIMESTAMP '2020-01-01 12:00:00') OVER ()",
        "lag(at, 1, 1720000000) OVER ()",
        "lag(bytes, 1, '0xa9') OVER ()",
        "map {1: 'low'}[fee]",
        "map([day], ['first'])[at]",
        "day < '2024-01-01 12:00:00'",
        "[bytes] = [text]",
        "named_struct('a', bytes) = named_struct('a', '0xa9')",
        "cast_to_type(n, at)",
        "n AT TIME ZONE 'UTC'",
        "timezone('Asia/Tokyo', n)",
    ];
    on_row(&refused.map(|expr| (expr, REFUSED))).await;
    for clock in ["now()", "current_timestamp + INTERVAL '1' DAY", "date_trunc('day', now())"] {
        let next = |unit| format!("lead(to_timestamp_{unit}(5), 1, {clock}) OVER () IS NULL");
        on_row(&[(&next("micros"), "false"), (&next("seconds"), REFUSED)]).await;
    }
    on_row(&[("lag(n, 1, 2.0) OVER ()", "2"), ("lag(fee, 1, 0.5) OVER ()", "0.5")]).await;
    expect(&[
        ("SELECT gas FROM blocks UNION ALL SELECT '0'", REFUSED),
        (&format!("SELECT zero FROM {ROW} UNION ALL SELECT price FROM {ROW}"), REFUSED),
        (
            &format!("SELECT fee FROM {ROW} UNION ALL SELECT 0.5"),
            "0.500000000000000 1.500000000000000",
        ),
    ])
    .await;
}

#[tokio::test]
async fn the_keys_of_using_are_compared_as_by_an_equals_sign() {
    let count = |key| {
        format!("SELECT count(*) FROM {ROW} JOIN (SELECT {key} AS zero FROM {ROW}) u USING (zero)")
    };
    expect(&[(&count("price"), "0"), (&count("price * 0"), "1")]).await;
}

#[tokio::test]
async fn a_time_without_a_zone_is_taken_for_no_local_clock() {
    on_row(&[
        ("at AT TIME ZONE 'Asia/Tokyo'", REFUSED),
        ("day AT TIME ZONE 'Asia/Tokyo'", REFUSED),
        ("at AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo'", "2024-01-02T05:00:00"),
        ("to_timestamp(at::TEXT || ' Asia/Tokyo')", "2024-01-01T11:00:00Z"),
        (
            "date_trunc('day', at::TIMESTAMPTZ AT TIME ZONE 'Asia/Tokyo') AT TIME ZONE 'Asia/Tokyo'",
            "2024-01-02T00:00:00+09:00",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_computed_argument_means_what_a_constant_does() {
    on_row(&[
        ("substr(text, -3), substr(text, -2, 1), substr(text, -9)", "9:7|:|a9:7"),
        ("substr(text, -1 * 3), substr(text, n - 9, 1), substr(text, n - 5)", "9:7|:|9:7"),
        ("regexp_match(text, '(0x)?' || '(\\w+)')", REFUSED),
        ("regexp_match(text, '(0x|)' || '(\\w+)')[2]", "a9"),
        ("to_char(at, 'YYYY' || text)", REFUSED),
    ])
    .await;
    expect(&[("SELECT length(lpad('a', -gas) || rpad('a', -gas, 'x')) FROM blocks", "0 0 0")])
        .await;
}

#[tokio::test]
async fn any_integer_counts_seconds_or_steps() {
    on_row(&[
        ("extract(year FROM from_unixtime(gas))", "1970"),
        ("at + INTERVAL '12 seconds' * n", "2024-01-01T20:01:24"),
        ("day + (gas - 21000000) * INTERVAL '1 month'", "2024-02-01T00:00:00"),
        ("INTERVAL '200 days' * gas", "error: Arithmetic overflow"),
    ])
    .await;
}

#[tokio::test]
async fn an_error_is_never_a_value() {
    on_row(&[
        ("[from_unixtime(n * 1000000000000000)]::TEXT", "error: Cast error"),
        ("[day, NULL]::TEXT", "[2024-01-01, ]"),
    ])
    .await;
}

#[tokio::test]
async fn rows_that_are_computed_from_a_column_without_nulls_can_be_grouped() {
    let from = "FROM (VALUES (1), (2)) v(x)";
    let both = format!("SELECT -x AS y {from} UNION ALL SELECT x * 2 {from}");
    expect(&[
        (&format!("SELECT -x {from} UNION SELECT -1"), "-1 -2"),
        (&format!("SELECT x + 1 {from} UNION SELECT x << 1 {from}"), "2 3 4"),
        (&format!("SELECT (x / 2.0)::DECIMAL(3, 1) {from} UNION SELECT 1::DECIMAL(3, 1)"), "0.5 1.0"),
        (&format!("SELECT sum(y) FROM ({both})"), "3"),
        (&format!("WITH c AS ({both}) SELECT max(y) FROM c UNION SELECT min(y) FROM c"), "-2 4"),
        ("WITH RECURSIVE c AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM c WHERE n < 3) SELECT sum(n) FROM c", "6"),
    ])
    .await;
}
