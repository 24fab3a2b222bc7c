//! An as-of join compares and filters as a left join does.

use crate::harness::expect;

/// The `tier` that one row with `x` gets from rows with `y`.
fn tier(x: &str, ys: [&str; 2], condition: &str) -> String {
    let [low, high] = ys;
    format!(
        "SELECT tier FROM (VALUES (9, {x})) t(n, x) \
         ASOF JOIN (VALUES (1, {low}), (2, {high})) k(tier, y) {condition}"
    )
}

const MATCHED: &str = "MATCH_CONDITION (x >= y)";
const KEYED: &str = "MATCH_CONDITION (n >= tier) ON x = y";

#[tokio::test]
async fn doubles_and_intervals_go_by_their_values() {
    let doubles = ["-1::DOUBLE", "0::DOUBLE"];
    let hours = ["INTERVAL '24 hours'", "INTERVAL '110 hours'"];
    expect(&[
        (&tier("-(0::DOUBLE)", doubles, MATCHED), "2"),
        (&tier("-('NaN'::DOUBLE)", doubles, MATCHED), "2"),
        (&tier("INTERVAL '2 days'", hours, MATCHED), "1"),
        (&tier("INTERVAL '1 day'", hours, KEYED), "1"),
    ])
    .await;
}

#[tokio::test]
async fn keys_are_compared_as_by_an_equals_sign() {
    expect(&[
        (&tier(&format!("'{:064x}'", 16), ["10", "16"], KEYED), "2"),
        (&tier("'0x10'", ["10", "16"], KEYED), "2"),
        (&tier("to_uint256(16)", ["to_int256(-1)", "to_int256(16)"], KEYED), "2"),
        (&tier("X'61'", ["'a'", "'0x61'"], KEYED), "error: not supported: taking `k.y`"),
        (&tier("X'61'", ["'a'", "'0x61'"], MATCHED), "error: not supported: taking `k.y`"),
    ])
    .await;
}

#[tokio::test]
async fn a_condition_does_not_fail_on_a_row_without_a_match() {
    let sql = "SELECT n FROM (SELECT * FROM (VALUES (1, 'spam'), (8, '5')) t(n, amount) \
        ASOF JOIN blocks MATCH_CONDITION (n >= block_number) WHERE gas IS NOT NULL) \
        WHERE amount::INT > 1";
    expect(&[(sql, "8")]).await;
}

#[tokio::test]
async fn a_comma_before_it_binds_first() {
    let gas = |from: &str, by: &str| {
        format!(
            "SELECT gas FROM (VALUES (8, [7, 9])) t(n, ids), {from} \
             ASOF JOIN blocks MATCH_CONDITION ({by} >= block_number)"
        )
    };
    expect(&[
        (&gas("unnest(t.ids) u(id)", "t.n"), "200 200"),
        (&gas("unnest(t.ids) u(id)", "u.id"), "100 300"),
        (&gas("(VALUES (1)) u(id)", "t.n + u.id"), "300"),
    ])
    .await;
}
