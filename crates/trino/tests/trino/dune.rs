//! Dune's additions, which Trino cannot judge. The answers follow Dune's documentation.

use itertools::Itertools;
use num_bigint::BigInt;
use serde_json::json;

use crate::harness::{Error, rows};

const MOST: &str = "115792089237316195423570985008687907853269984665640564039457584007913129639935";
const TABLE: &str = "(VALUES (UINT256 '1000', INT256 '-7', 0x0000ff01, 3)) t(u, s, b, n)";

#[tokio::test]
async fn words_and_bytes_follow_dune() {
    let mut wrong = Vec::new();
    for (expr, expected) in [
        ("u + n * u - 1", Some("3999")),
        ("u / 7 + u % 7", Some("148")),
        ("u + s", Some("993")),
        ("s / 2", Some("-3")),
        ("s * (-n) + CAST(-n AS INT256)", Some("18")),
        ("-u", Some("-1000")),
        ("abs(s) + sign(s)", Some("6")),
        ("abs(s) - abs(s * 2)", Some("-7")),
        ("n - u", None),
        ("u + (-1)", None),
        ("u / (n - 3)", None),
        ("UINT256 '#' - u + 1000", Some(MOST)),
        ("UINT256 '#' + u", None),
        ("CAST(UINT256 '#' + 0 * u AS INT256)", None),
        ("u * 100000000000000000000", Some("100000000000000000000000")),
        (
            "typeof(u * 1.5) || typeof(u / 1e3) || typeof(u + s) || typeof(u + n)",
            Some("doubledoubleint256uint256"),
        ),
        ("u / power(10, n)", Some("1.0E0")),
        ("u > n AND s < n AND s < u AND u BETWEEN 999 AND 1e3 AND u IN (1, 1000)", Some("true")),
        ("greatest(s, -9, u) + least(s, 0)", Some("993")),
        ("coalesce(nullif(u, 1000), s)", Some("-7")),
        ("CAST(u AS BIGINT) + CAST(s AS DECIMAL(5, 1))", Some("993.0")),
        ("CAST(u AS TINYINT)", None),
        ("CAST(CAST(u AS VARCHAR) || '0' AS UINT256) + CAST(2.5e0 AS UINT256)", Some("10003")),
        ("coalesce(TRY_CAST(s AS UINT256), TRY_CAST('x' AS UINT256), TRY(n - u), 5)", Some("5")),
        ("varbinary_ltrim(CAST(u AS VARBINARY))", Some("0x03e8")),
        (
            "bitwise_and(u, 255) + bitwise_right_shift(u, n) + bitwise_left_shift(u, 1)",
            Some("2357"),
        ),
        ("format('%,d', u * bit_count(u, 256))", Some("6,000")),
        ("bitwise_right_shift_arithmetic(s, 1)", Some("-4")),
        ("bitwise_not(u - u)", Some(MOST)),
        ("array_sort(ARRAY[u, s, 0])[1] + element_at(ARRAY[s], 1)", Some("-14")),
        ("reduce(ARRAY[u, u], UINT256 '0', (all, it) -> all + it, all -> all)", Some("2000")),
        ("CAST(ROW(u, s) AS ROW(a UINT256, b INT256)).b * 2", Some("-14")),
        ("CAST(json_extract(JSON '[\"#\"]', '$[0]') AS UINT256)", Some(MOST)),
        ("varbinary_to_uint256(b) + bytearray_to_int256(b)", Some("130562")),
        ("varbinary_to_uint256(varbinary_substring(b, 9))", Some("0")),
        ("varbinary_to_uint256(b || CAST(u AS VARBINARY))", None),
        ("varbinary_to_int256(CAST(s AS VARBINARY))", Some("-7")),
        (
            "varbinary_to_integer(varbinary_reverse(b)) + varbinary_to_integer(0xffffffff)",
            Some("33488895"),
        ),
        ("varbinary_to_bigint(varbinary_ltrim(b)) + varbinary_to_decimal(b)", Some("130562")),
        ("varbinary_to_integer(b || 0x00)", None),
        ("bytearray_substring(b, n, 1) || bytearray_substring(b, 4)", Some("0xff01")),
        ("varbinary_concat(varbinary_rtrim(0x0100), b)", Some("0x010000ff01")),
        ("varbinary_replace(b, 0x00, 0xaaaa)", Some("0xaaaaaaaaff01")),
        (
            "varbinary_position(b, 0xff) * 10 + varbinary_position(b, 0x07) + varbinary_length(b)",
            Some("34"),
        ),
        ("varbinary_starts_with(b, 0x0000) AND NOT varbinary_starts_with(b, 0xff)", Some("true")),
        (
            "from_hex('0xFF01') = substr(b, 3) AND b <> 0xff01 AND varbinary_ltrim(0x00) = 0x",
            Some("true"),
        ),
        ("CAST(u AS VARBINARY) = 0x03e8 OR CAST(u AS VARBINARY) > b", Some("false")),
        ("to_base58(b)", Some("11LQY")),
        ("from_base58('11LQY')", Some("0x0000ff01")),
        ("substr(keccak(substr(b, 9)), 1, 4)", Some("0xc5d24601")),
        (
            "CAST(now() AS VARCHAR) || CAST(current_date AS VARCHAR)",
            Some("1970-01-01 00:00:01.500 UTC1970-01-01"),
        ),
    ] {
        let expr = expr.replace('#', MOST);
        // Under `TRY`, no part of it is left to the default dialect.
        for (form, failure) in [(expr.clone(), None), (format!("TRY({expr})"), Some(json!([null])))]
        {
            let got = match rows(&format!("SELECT CAST(({form}) AS VARCHAR) FROM {TABLE}")).await {
                Ok(mut rows) => rows.pop(),
                Err(Error::Failed(_)) => None,
                Err(Error::Refused(problem)) => Some(problem.message.into()),
            };
            if got != expected.map(|it| json!([it])).or(failure) {
                wrong.push(format!("{form}: {got:?}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test]
async fn tried_words_are_those_of_unbounded_arithmetic() {
    let half = BigInt::from(1) << 255_u32;
    for (ty, range) in [("UINT256", BigInt::ZERO..&half * 2), ("INT256", -&half..half.clone())] {
        let mut values = Vec::from([-7, -1, 0, 1, 2, i128::MAX].map(BigInt::from));
        values.extend([range.start.clone(), &range.end - 1, &range.end / 2]);
        values.retain(|it| range.contains(it));
        let table = values.iter().map(|it| format!("{ty} '{it}'")).join(", ");
        let results = ["+", "-", "*", "/", "%"].map(|it| format!("TRY(a {it} b)"));
        let columns = ["a", "b"].into_iter().chain(results.iter().map(String::as_str));
        let columns = columns.map(|it| format!("CAST({it} AS VARCHAR)")).join(", ");
        let sql = format!("SELECT {columns} FROM (VALUES {table}) x(a), (VALUES {table}) y(b)");
        let rows = rows(&sql).await.unwrap();
        assert_eq!(rows.len(), values.len().pow(2));
        for row in rows {
            let [a, b] = [0, 1].map(|at| row[at].as_str().unwrap().parse::<BigInt>().unwrap());
            let (rest, quotient) = (b != BigInt::ZERO).then(|| (&a % &b, &a / &b)).unzip();
            let all = [Some(&a + &b), Some(&a - &b), Some(&a * &b), quotient, rest];
            let all = [Some(a), Some(b)].into_iter().chain(all);
            let all = all.map(|it| it.filter(|it| range.contains(it)).map(|it| it.to_string()));
            assert_eq!(row, json!(all.collect_vec()), "{ty}");
        }
    }
}

#[tokio::test]
async fn tried_bytes_of_each_length_become_words() {
    let table = "(SELECT n, lpad(0x, n, 0xff) AS b FROM UNNEST(ARRAY[0, 1, 32, 33, NULL]) t(n))";
    let sql = |word| format!("SELECT n, CAST({word} AS VARCHAR) FROM {table}");
    let expected = json!([["0", "0"], ["1", "255"], ["32", "-1"], ["33", null], [null, null]]);
    assert_eq!(json!(rows(&sql("TRY(varbinary_to_int256(b))")).await.unwrap()), expected);
    assert!(matches!(rows(&sql("varbinary_to_int256(b)")).await, Err(Error::Failed(_))));
}

#[tokio::test]
async fn words_are_grouped_and_sorted_by_value() {
    let table = "(VALUES (1, INT256 '-2'), (1, 5), (1, NULL), (2, -300), (2, -1)) t(k, s)";
    for (query, expected) in [
        ("SELECT sum(s) AS x FROM # GROUP BY k ORDER BY sum(s)", "-301 3"),
        ("SELECT max(s) AS x FROM # GROUP BY k ORDER BY max(s) DESC", "5 -1"),
        ("SELECT min_by(k, s) AS x FROM #", "2"),
        ("SELECT avg(s) AS x FROM #", "-7.45E1"),
        ("SELECT array_agg(s ORDER BY s)[2] AS x FROM #", "-2"),
        ("SELECT sum(s) OVER (ORDER BY s) AS x FROM # WHERE s < 0 ORDER BY s", "-300 -302 -303"),
        ("SELECT lag(s, 1, 0) OVER (ORDER BY s) AS x FROM # WHERE k = 2 ORDER BY s", "0 -300"),
        ("SELECT sum(i) AS x FROM #, UNNEST(ARRAY[s, 1]) u(i) WHERE i < 2", "-298"),
        (
            "SELECT min(s) AS x FROM (SELECT s FROM # UNION ALL SELECT UINT256 '7' UNION ALL SELECT NULL)",
            "-300",
        ),
        ("SELECT count(*) AS x FROM # JOIN (VALUES UINT256 '5') v(u) ON u = s", "1"),
    ] {
        let query = query.replace('#', table).replacen("SELECT ", "SELECT CAST(", 1);
        let query = query.replacen(" AS x", " AS VARCHAR)", 1);
        let got = rows(&query).await.unwrap_or_else(|error| panic!("{query}: {error:?}"));
        let got: Vec<_> = got.iter().map(|it| it[0].as_str().unwrap()).collect();
        assert_eq!(got.join(" "), expected, "{query}");
    }
}

#[tokio::test]
async fn a_sequence_that_is_no_utf8_is_replaced_once() {
    for bad in ["c080", "eda080", "f888808080", "e282", "f09f98", "80", "ff"] {
        let sql = format!("SELECT from_utf8(b) FROM (VALUES X'61{bad}c3a9{bad}') t(b)");
        assert_eq!(rows(&sql).await.unwrap(), [json!(["a\u{fffd}é\u{fffd}"])], "{bad}");
    }
}
