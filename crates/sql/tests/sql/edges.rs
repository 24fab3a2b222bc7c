//! Functions at the edges of their arguments.

use crate::harness::expect;

#[tokio::test]
async fn flatten_takes_nothing_from_a_null_list() {
    expect(&[
        ("SELECT flatten(array_agg(CASE WHEN gas <> 200 THEN l END)) FROM (SELECT gas, array_agg(gas) AS l FROM blocks GROUP BY 1)", "[100, 300]"),
        ("SELECT flatten([[1, NULL], NULL, []]), flatten([1, NULL]), flatten(NULL::INT[][])", "[1, null]|[1, null]|null"),
    ])
    .await;
}

#[tokio::test]
async fn a_range_has_every_date_before_its_stop() {
    let range = |start: &str, stop: &str, step: &str| {
        format!("SELECT range(DATE '2024-{start}', DATE '2024-{stop}', INTERVAL '{step}')")
    };
    expect(&[
        (&range("01-01", "01-05", "7 days"), "[2024-01-01]"),
        (&range("01-01", "01-15", "7 days"), "[2024-01-01, 2024-01-08]"),
        (&range("01-01", "02-20", "1 month"), "[2024-01-01, 2024-02-01]"),
        (&range("01-10", "01-01", "-7 days"), "[2024-01-10, 2024-01-03]"),
        (&range("01-01", "01-01", "1 day"), "[]"),
        ("SELECT range(DATE '2024-01-01', NULL::DATE, INTERVAL '1 day')", "null"),
    ])
    .await;
}
