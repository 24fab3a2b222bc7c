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
