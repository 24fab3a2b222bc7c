//! Functions that take integers, and compute in doubles.

use crate::harness::{answer, expect};

#[tokio::test]
async fn what_a_double_holds_is_exact() {
    expect(&[
        ("SELECT floor(9007199254740991)::BIGINT, ceil(-3), trunc(7)", "9007199254740991|-3.0|7.0"),
        ("SELECT trunc(9007199254740991, 2)::BIGINT, trunc(-1299, -2)", "9007199254740991|-1200.0"),
        ("SELECT floor(nullif(gas, 200)) / 8 FROM blocks", "12.5 37.5 null"),
        ("SELECT array_sum(array_agg(gas)), list_product([2, -3, NULL]) FROM blocks", "600.0|-6.0"),
        (
            "SELECT array_subtract([1, 2], [3, 1]), inner_product([1, 2], [3, -4])",
            "[-2.0, 1.0]|-5.0",
        ),
        ("SELECT floor(9007199254740993::DOUBLE)::BIGINT", "9007199254740992"),
        ("SELECT array_sum([9007199254740993]::DOUBLE[])::BIGINT", "9007199254740992"),
    ])
    .await;
}

#[tokio::test]
async fn what_a_double_would_round_fails() {
    for call in [
        "floor(x + 2)",
        "ceil(-x - 2)",
        "trunc(x + 2)",
        "trunc(x + 2, 1)",
        "array_sum([x, 2, -x])",
        "list_sum([x::DECIMAL(20, 0), 2])",
        "array_product([x, 3])",
        "array_add([x], [2])",
        "array_subtract([x + 2], [x])",
        "array_scale([x], 3)",
        "inner_product([x, x], [3, -3])",
    ] {
        let got = answer(&format!("SELECT {call} FROM (VALUES (9007199254740991)) v(x)")).await;
        assert!(got.starts_with("error: ") && got.contains("reaches 2^53"), "{call}: {got}");
    }
    for call in ["array_sum([1.5::DECIMAL(20, 1)])", "nanvl(1, 2)"] {
        let got = answer(&format!("SELECT {call}")).await;
        assert!(got.starts_with("error: not supported"), "{call}: {got}");
    }
}

#[tokio::test]
async fn a_power_of_ten_equals_its_256_bit_number() {
    let number = "to_uint256('+1' || repeat('0', value))";
    expect(&[
        (&format!("SELECT count(*) FROM range(63) WHERE {number} = power(10, value)"), "63"),
        (
            "SELECT pow(10, 23) = 1e23, power(10, -1), power(10, NULL), power(4, 0.5)",
            "true|0.1|null|2.0",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_computed_double_becomes_a_decimal_by_its_digits() {
    let of = |value: &str| format!("SELECT {value} FROM (VALUES (1e5)) v(x)");
    expect(&[
        (&of("x::DECIMAL(38, 18)"), "100000.000000000000000000"),
        (&of("(x / 1e6)::FLOAT::DECIMAL(20, 18)"), "0.100000000000000000"),
        (&of("(x / 1e6 * 11)::DECIMAL(20, 18)"), "1.100000000000000000"),
        (&of("(-x / 1.5)::DECIMAL(10, 2)"), "-66666.67"),
        (&of("(x / 1e300)::DECIMAL(10, 2)"), "0.00"),
        (&of("[[x, NULL]]::DECIMAL(38, 18)[][]"), "[[100000.000000000000000000, null]]"),
        (&of("power(2, x - 99936)::DECIMAL(38, 0)"), "18446744073709551616"),
        (&of("power(10, x - 99977)::DECIMAL(38, 0)"), "100000000000000000000000"),
        (&of("TRY_CAST(x / 0 AS DECIMAL(10, 2)), TRY_CAST(x AS DECIMAL(4, 2))"), "null|null"),
        (&of("power(2, x - 99970)::FLOAT::DECIMAL(38, 0)"), "1073741824"),
        (&of("(x / 0)::DECIMAL(10, 2)"), "error: "),
    ])
    .await;
}

#[tokio::test]
async fn a_decimal_is_compared_exactly_with_a_constant_of_any_length() {
    let (nines, over) = ("9".repeat(38), format!("1{}1", "0".repeat(39)));
    let row = format!("('{nines}'::DECIMAL(38, 0), '{over}'::DECIMAL(76, 0), 0::DECIMAL(38, 18))");
    let of = |tests| format!("SELECT {tests} FROM (VALUES {row}) v(a, b, c)");
    expect(&[
        (&of("a < 1e38, a BETWEEN 0.5 AND 1e38, b > 1e40, b NOT IN (1e40)"), "true|true|true|true"),
        (&of("c < 1e50, c < 1e70, c < 1e300, c < 1e-40, b > 0.5"), "true|true|true|true|true"),
    ])
    .await;
}

#[tokio::test]
async fn a_logarithm_of_a_power_of_its_base_is_whole_and_a_wide_float_is_a_double() {
    let of = |value: &str| format!("SELECT {value} FROM (VALUES (1000)) v(x)");
    expect(&[
        (
            &of("log(x), log(10, x), log(10.0, x::DECIMAL(38, 2)), log(2, x / 1000 * 536870912)"),
            "3.0|3.0|3.0|29.0",
        ),
        (&of("arrow_typeof(log(x)) AS a, arrow_typeof(log(x::FLOAT))"), "Float64|Float32"),
        (&of("arrow_typeof(log(2, x::FLOAT))"), "Float64"),
        (&of("(x + 16776217)::FLOAT(53) AS a, (x + 16776217)::FLOAT(24)"), "16777217.0|16777216.0"),
        (
            "SELECT [16777217]::FLOAT(53)[] AS l, FLOAT(53) '16777217' AS t, \
             CAST({'a': 16777217} AS STRUCT<a FLOAT(53)>) AS s",
            "[16777217.0]|16777217.0|{a: 16777217.0}",
        ),
    ])
    .await;
}
