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
    let number = "to_uint256('1' || repeat('0', value))";
    expect(&[
        (&format!("SELECT count(*) FROM range(63) WHERE {number} = power(10, value)"), "63"),
        (
            "SELECT pow(10, 23) = 1e23, power(10, -1), power(10, NULL), power(4, 0.5)",
            "true|0.1|null|2.0",
        ),
    ])
    .await;
}
