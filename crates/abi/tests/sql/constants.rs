//! A constant matches what its writer meant, or is refused. Bytes can be sliced.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use datafusion::prelude::SessionContext;

use crate::support::*;

/// With its checksum.
const WETH: &str = "0xC02aaA39b223FE8D0A0e5C4F27eAD9083C756Cc2";

/// One transfer from address 0 to address 2, and `texts`, whose `address` is [`WETH`] in both cases.
fn tables() -> SessionContext {
    let session = with_logs(&[transfer(0, 2, word(3))]);
    let text = |values: [&str; 2]| Arc::new(StringViewArray::from_iter_values(values)) as ArrayRef;
    let columns = [
        ("address", text([WETH, &WETH.to_lowercase()])),
        ("amount", text(["9", "30000000000000000000"])),
        ("gas", text(["0x5208", "12"])),
    ];
    session.register_batch("texts", RecordBatch::try_from_iter(columns).unwrap()).unwrap();
    session
}

fn on_logs(expr: &str) -> String {
    format!(
        "SELECT {expr} FROM (SELECT *, decode_event({TRANSFER}, {LOG}) AS e,
         [topic0, topic1, topic2] AS topics FROM logs)"
    )
}

#[tokio::test]
async fn bytes_match_in_either_width() {
    let (address, topic) = (format!("0x{:040x}", 2), format!("0x{:064x}", 2));
    for condition in [
        format!("e.to = {topic}"),
        format!("e.to IN ({topic}, NULL)"),
        format!("topic2 = {address}"),
        format!("{address} = topics[3]"),
        format!("topic1 <> {address} AND NOT topic2 <> {address}"),
        format!("topic2 IN ({address}, 0x{:064x})", 9),
        format!("CASE topic2 WHEN {address} THEN true END"),
        format!("topic2 = unhex('{address}')"),
        format!("{topic} = ANY(topics)"),
        format!("array_has([topic1, topic2], {address})"),
        format!("address = 0x{}{}", "00".repeat(12), "22".repeat(20)),
        "data = 0x03 AND data <> 0x00 AND data IN (0x0003, 0x09)".into(),
        "array_has([0xaa, NULL::BYTEA, sha256(data), decode('bb', 'hex'), data], 0xbb)".into(),
        "e.from = 0x0 AND e.from = 0x00 AND topic2 = 0x2".into(),
        "to_address(topic2) = e.to AND to_address(hex(topic2)) = e.to".into(),
        "to_address(topic3) IS NULL AND to_address(substr(data, 2)) IS NULL".into(),
        "substr(topic2, 13, 20) = e.to AND substr(topic2, -20) = e.to".into(),
        "substring(topic0 FROM 2 FOR 2) = 0xf252 AND substr(topic0, 0, 2) <> substr(topic0, 1, 2)"
            .into(),
        "octet_length(substr(data, 40)) = 0 AND substr(data, -99) = data".into(),
        "starts_with(topic0, 0xddf252ad) AND ends_with(data, 0x03) AND NOT starts_with(data, 0x03)"
            .into(),
    ] {
        assert_eq!(rows(&tables(), &on_logs(&condition)).await, ["true"], "{condition}");
    }
}

#[tokio::test]
async fn hex_text_matches_in_either_case() {
    let (lower, upper) = (WETH.to_lowercase(), WETH.to_uppercase());
    for from in [
        format!("texts WHERE address = '{WETH}'"),
        format!("texts WHERE '{lower}' = address"),
        format!("texts WHERE address IN ('{upper}', 'none')"),
        format!("texts WHERE NOT address <> '{WETH}'"),
        format!("texts WHERE hex(unhex(address)) = '{WETH}'"),
        format!("texts WHERE CASE address WHEN '{WETH}' THEN true END"),
        format!("texts JOIN (VALUES ('{WETH}'), ('0x00')) t(token) ON address = token"),
        format!("texts JOIN (VALUES ('{WETH}')) t(address) USING (address)"),
        format!("texts WHERE address IN (SELECT '{lower}' UNION ALL SELECT '0x00')"),
        "texts WHERE address LIKE '0xC02aaA%' AND starts_with(address, '0xC02aaA')".into(),
    ] {
        assert_eq!(rows(&tables(), &format!("SELECT count(*) FROM {from}")).await, ["2"], "{from}");
    }
}

#[tokio::test]
async fn numbers_in_text_keep_their_values() {
    for (expr, expected) in [
        ("amount > 1000000000000000000", "false true"),
        ("amount IN (9, 10)", "true false"),
        ("'+' || amount = 30_000_000_000_000_000_000", "false true"),
        ("replace(gas, '12', '+12') BETWEEN 13 AND 21000", "true false"),
        ("try_cast(gas AS BIGINT)", "21000 12"),
        ("gas::DECIMAL(38, 0)", "21000 12"),
        (
            "1_000_000, 1_000.5, 2_0e1, 0.000_1",
            "1000000,1000.5,200.0,0.0001 1000000,1000.5,200.0,0.0001",
        ),
    ] {
        let found = rows(&tables(), &format!("SELECT {expr} FROM texts")).await;
        assert_eq!(found.join(" "), expected, "{expr}");
    }
}

#[tokio::test]
async fn what_could_never_match_is_refused() {
    let digits = |count| format!("0x{}", "c".repeat(count));
    let exprs = [
        (format!("address = {}", digits(39)), "odd number of hex digits"),
        (format!("address = {}", digits(38)), "never equal"),
        (format!("address IN ({}, {})", digits(40), digits(42)), "never equal"),
        (format!("address = 0x{}", "00".repeat(19)), "never equal"),
        (format!("e.to IN (0x{})", "00".repeat(18)), "never equal"),
        (format!("e.to = 0x{}", "0".repeat(37)), "odd number of hex digits"),
        (format!("e.to = {}", digits(64)), "never equal"),
        (format!("topic0 = {}", digits(63)), "odd number of hex digits"),
        (format!("topic1 = {}", digits(39)), "odd number of hex digits"),
        (format!("topic1 = {}", digits(62)), "never equal"),
        (format!("transaction_hash = {}", digits(40)), "never equal"),
        (
            format!("address IN (SELECT * FROM (VALUES ({}), ({})))", digits(40), digits(38)),
            "among addresses",
        ),
        (format!("address IN (SELECT * FROM (VALUES ({})))", digits(39)), "odd number"),
        (format!("hex(address) = '{}'", digits(39)), "39 hex digits, not 40"),
        (format!("hex(address) = '{} '", digits(40)), "a space"),
        (format!("hex(address) = '0x{}'", digits(40)), "`0x` twice"),
        (format!("hex(address) = '{}'", "c".repeat(40)), "starts with `0x`"),
        (format!("address = 0x{}", digits(40)), "runs into"),
        (format!("address = unhex('{} ')", digits(40)), "not hex"),
        (format!("address = unhex('0x{}')", digits(40)), "not hex"),
        (format!("decode_event({TRANSFER}, topic0, topic1, data) IS NULL"), "four topics"),
        (format!("decode_event({TRANSFER}, hex(topic0), data) IS NOT NULL"), "string_to_array"),
        (format!("decode_event({TRANSFER}) IS NOT NULL"), "four topics"),
        (format!("event_status({TRANSFER}, 1, 2, 3, 4, 5) IS NOT NULL"), "not an integer"),
    ];
    let fixed = [
        ("topic0 = 0xddf252ad", "`starts_with` tests a prefix"),
        ("substr(data, 1, 4) = 0xa9059c", "never equal"),
        ("e.to = topic2", "to_address"),
        ("e.to = e.value", "no word"),
        ("uint256_to_text(e.to)", "takes 32 bytes"),
        ("data = 0xa9059cb", "odd number"),
        ("topics[0]", "count from 1"),
        ("'0x' || lower(hex(address))", "0x0x"),
        ("'to 0x' || hex(address) || '.'", "0x0x"),
        ("concat('0x', hex(address))", "0x0x"),
        ("hex(data)::TEXT[]", "string_to_array"),
        ("starts_with(data, '0x00')", "both must be"),
        ("log_index * 10k", "runs into `k`"),
        ("decode_call('f()', data, data) IS NULL", "one column"),
    ];
    for (expr, reason) in exprs.into_iter().chain(fixed.map(|(expr, reason)| (expr.into(), reason)))
    {
        let refusal = refusal(&tables(), &on_logs(&expr)).await;
        assert!(refusal.contains(reason), "{expr}: {refusal}");
    }
}

#[tokio::test]
async fn a_return_value_may_be_padded() {
    let session = with_data(&[[word(7), vec![0; 4064]].concat(), word(7)[1..].to_vec()]);
    assert_eq!(
        rows(&session, "SELECT decode_abi('uint8 n', data) FROM t").await,
        ["{n: 7}", "null"]
    );
}
