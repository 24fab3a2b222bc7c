//! An address or a number is found however it is spelt, under any name and at any depth.

mod addresses;
mod bases;
mod quantities;

use datafusion::prelude::SessionContext;

use crate::support::*;

const CHECKSUMMED: &str = "0xC02aaA39b223FE8D0A0e5C4F27eAD9083C756Cc2";
const LOWER: &str = "0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2";
const PADDED: &str = "0x000000000000000000000000c02aaa39b223fe8d0a0e5c4f27ead9083c756cc2";

/// One row, with one address in each spelling. No column's name says what it holds, but `topics`.
async fn table() -> SessionContext {
    let session = session();
    let sql = format!(
        "SELECT '{LOWER}' AS low, '{CHECKSUMMED}' AS mixed, '{PADDED}' AS long, '{}' AS bare,
         {LOWER} AS short, {PADDED} AS word, [{PADDED}] AS topics, ['x', '{LOWER}'] AS path,
         map {{'{LOWER}': 5}} AS balances, 'Swap' AS label, '0x3e8' AS amount, 1000 AS n,
         0x{} AS ones",
        &LOWER[2..].to_uppercase(),
        "ff".repeat(32),
    );
    session.register_batch("t", query(&session, &sql).await).unwrap();
    session
}

async fn answer(session: &SessionContext, sql: &str) -> String {
    let sql = sql.replace("$low", LOWER).replace("$mixed", CHECKSUMMED).replace("$long", PADDED);
    let sql = sql.replace("$digits", &CHECKSUMMED[2..]);
    outcome(session, &sql).await
}

/// Takes expressions over the table, and a part of each one's value or error.
async fn expect(cases: &[(&str, &str)]) {
    let (session, mut wrong) = (table().await, Vec::new());
    for (expr, expected) in cases {
        let from = "(SELECT *, decode_abi('int256 less', ones) AS s, \
                    decode_abi('uint256 most', ones) AS u FROM t) t";
        let got = answer(&session, &format!("SELECT {expr} FROM {from}")).await;
        if got != *expected
            && !(got.contains("rror") && got.contains(expected) && expected.contains(' '))
        {
            wrong.push(format!("{expr}: {got}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

async fn expect_true(conditions: &[&str]) {
    expect(&conditions.iter().map(|it| (*it, "true")).collect::<Vec<_>>()).await;
}
