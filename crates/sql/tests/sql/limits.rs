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
