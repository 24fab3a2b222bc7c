//! Where a double meets a 256-bit number, the answer is exact or the query fails.

use crate::harness::{agrees, answer};

/// One row. `most` is 2^128 - 1, `next` is 2^128, and `packed` has 77 above the bits of `most`.
const ROW: &str = "(SELECT n, to_uint256(m) AS most, to_uint256(m) + 1 AS next,
    77 * (to_uint256(m) + 1) + to_uint256(m) AS packed, to_uint256('0x' || repeat('f', n / 2)) AS ones,
    uint256_to_decimal(to_uint256(m) / 4294967296) AS amount, to_uint256(m)::TEXT AS digits, 0.1 AS rate
    FROM (VALUES (128, '340282366920938463463374607431768211455')) v(n, m))";
const ROUNDED: &str = "error: the double";

/// `with` adds columns to the row.
async fn expect(with: &str, cases: &[(&str, &str)]) {
    let mut wrong = Vec::new();
    for (value, expected) in cases {
        let sql = format!("WITH t AS (SELECT *, {with} FROM {ROW}) SELECT {value} FROM t");
        let got = answer(&sql).await;
        if !agrees(&got, expected) {
            wrong.push(format!("{value}\n  got      {got}\n  expected {expected}"));
        }
    }
    assert!(wrong.is_empty(), "{with}: {}", wrong.join("\n"));
}

#[tokio::test]
async fn arithmetic_that_is_written_out_is_compared_exactly() {
    for max in
        ["power(2, 128) - 1", "pow(2.0, n) - 1", "2 * power(2, n - 1) - 1e0", "next * 1.0 - 1"]
    {
        for test in [
            "@ = #",
            "# >= @ AND # <= @",
            "NOT @ < # AND @ < # + 0.5 AND @ > # - 0.5",
            "@ BETWEEN # AND #",
            "@ IN (5, #)",
            "CASE @ WHEN # THEN true ELSE false END",
            "@ IS NOT DISTINCT FROM #",
            "nullif(@, #) IS NULL",
            "# IN (SELECT @ FROM t)",
            "to_uint256(#) = most AND @ = most",
        ] {
            let test = test.replace('#', &format!("({max})"));
            let of = |word| test.replace('@', word);
            expect("1", &[(&of("most"), "true"), (&of("next"), "false")]).await;
        }
        let join = |word| {
            let on = max.replace("next", "b.next").replace(" n", " b.n");
            format!("(SELECT count(*) FROM t a JOIN t b ON a.{word} = {on})")
        };
        let text = format!("digits = {max} AND digits < {max} + 1");
        expect("1", &[(&join("most"), "1"), (&join("next"), "0"), (&text, "true")]).await;
    }
    expect(
        "1",
        &[
            (
                "ones = power(2, 256) - 1, ones < power(2, 256), ones = power(2, 2 * n) - 2",
                "true|true|false",
            ),
            ("to_int256(0) - next = -power(2, n), most > -power(2, 300)", "true|true"),
            ("to_uint256('1000000000000000000000000001') = 1000 * 1e24 + 1", "true"),
            ("to_uint256('300000000000000000000000') = 3 * rate * power(10, n - 104)", "true"),
            (
                "most < 1 / (n - 128.0), most > power(2, -n), most < power(2, 100 * n)",
                "true|true|true",
            ),
            ("most > power(2, nullif(n, 128)) - 1", "null"),
            (
                "amount = power(2, 96) - 1, amount < power(2, 96), amount = power(2, 96)",
                "true|true|false",
            ),
            ("amount = power(2, n - 32) - 1, amount >= power(2, n - 32)", "true|false"),
            (
                "amount IN (power(2, 96), 1e18), amount BETWEEN 1e18 AND power(2, 96) - 2",
                "false|false",
            ),
        ],
    )
    .await;
}

#[tokio::test]
async fn a_field_is_cut_from_a_word_before_anything_is_rounded() {
    expect(
        "power(2, 128) AS size",
        &[
            ("packed % power(2, 128) = most, packed % power(2, n) = most", "true|true"),
            (
                "packed % size = most, packed % 340282366920938463463374607431768211456 = most",
                "true|true",
            ),
            ("(most % 1e6)::TEXT, (most % power(10, n - 125))::TEXT", "211455|455"),
            ("(power(2, n) % most)::TEXT", "1"),
            ("most % 0.5", "error: `0.5` is a double"),
            ("most % rate", "error: '0.1' is not a whole number"),
            ("most::DOUBLE % 1e6, uint256_to_double(most) % 1e3", "211455.0|455.0"),
            ("amount % 1e6, amount % power(2, n - 120)", "950335.0|255.0"),
            ("floor(packed / power(2, n)), ceil((next + 1) / size)", "77.0|2.0"),
            (
                "(packed / power(2, 128))::BIGINT, floor(ones / 1e40)::DECIMAL(38, 0) % 1000",
                "77|785",
            ),
            ("floor(packed / power(2, 120)) % 256", "255.0"),
            ("to_uint256(floor(ones / power(2, 128))) = most", "true"),
            ("next + 5 - floor((next + 5) / size) * size", "5.0"),
            ("CASE WHEN most >= power(2, 127) THEN most - power(2, 128) ELSE most END", "-1.0"),
            ("(power(2, 96) - 1)::DECIMAL(38, 0) = amount", "true"),
            ("packed / power(2, 128), most / 1e38 > 3.4", "78.0|true"),
        ],
    )
    .await;
}

#[tokio::test]
async fn a_double_that_is_rounded_already_fails_where_that_matters() {
    for rounded in [
        "power(2, 128) - 1",
        "power(2, n) - 1",
        "most::DOUBLE",
        "CASE WHEN n > 0 THEN most ELSE 1e0 END",
        "max(power(2, n) - 1) OVER ()",
        "{'a': [power(2, n) - 1]}['a'][1]",
        "sqrt(power(2, 256))",
    ] {
        expect(
            &format!("{rounded} AS x"),
            &[
                ("most = x", ROUNDED),
                ("most < x", ROUNDED),
                ("x BETWEEN most AND next", ROUNDED),
                ("most IN (SELECT x FROM t)", ROUNDED),
                ("(SELECT count(*) FROM t a JOIN t b ON a.next = b.x)", ROUNDED),
                ("digits >= x", ROUNDED),
                ("amount = x / 4294967296", ROUNDED),
                ("packed % x", ROUNDED),
                ("x % 1e6", ROUNDED),
                ("to_uint256(x)", ROUNDED),
                ("packed > x, most / 2 BETWEEN 0 AND x, amount < x", "true|true|true"),
                ("most::DOUBLE = x, to_uint256(x::TEXT) > 1e38", "true|true"),
            ],
        )
        .await;
    }
    for exact in ["power(2, 128)", "power(2, n)", "4 * power(2, 126)"] {
        expect(&format!("{exact} AS x"), &[("next = x, most < x", "true|true")]).await;
    }
    let ether = "to_uint256('1000000000000000000000')";
    expect("1000 * 1e18 AS x", &[(&format!("{ether} = x AND {ether} >= x"), "true")]).await;
    expect("avg(next) OVER () AS x", &[("next > x", "false")]).await;
}

#[tokio::test]
async fn a_difference_is_exact_in_small_large_and_null_rows_of_one_batch() {
    let sql = "SELECT n, uint256_to_double(to_uint256(a)) - 2 * uint256_to_double(to_uint256(b)) FROM (VALUES
        (1, '200000000000000000001', '100000000000000000000'), (2, NULL, '1'), (3, '4', '2'),
        (4, '680564733841876926926749214863536422915', '340282366920938463463374607431768211456'),
        (5, '170141183460469231731687303715884105727', '85070591730234615865843651857942052866'),
        (6, '7', '9')) v(n, a, b)";
    assert_eq!(answer(sql).await, "1|1.0 2|null 3|0.0 4|3.0 5|-5.0 6|-11.0");
}
