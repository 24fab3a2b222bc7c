//! Signatures and ABI files, as people really write them, and what is said when they are wrong.

use std::collections::BTreeMap;

use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn signatures_pasted_from_solidity_work() {
    let session = with_logs(&[transfer(1, 2, word(3))]);
    for signature in [
        "event Transfer(address indexed from, address indexed to, uint256 value);",
        "  Transfer(\r\n\taddress indexed _from,\r\n\taddress indexed _to,\r\n\tuint _value\r\n) ;",
        "Transfer (address indexed,address indexed,uint256 Value)",
        "Transfer(address payable indexed from, address indexed to, uint256 value)",
    ] {
        let sql = format!(
            "SELECT uint256_to_text(decode_event('{signature}', {LOG})['value']) FROM logs"
        );
        assert_eq!(rows(&session, &sql).await, ["3"], "{signature}");
    }
}

#[tokio::test]
async fn fields_have_distinct_snake_case_names() {
    let session = with_data(&[[1, 2, 3, 4].map(word).concat()]);
    for (types, expected) in [
        (
            "uint8 sqrtPriceX96, uint8, uint8 _id, uint8 ID",
            "{sqrt_price_x96: 1, arg1: 2, id: 3, id_3: 4}",
        ),
        ("(uint8 a, (uint8 b, uint8) c) d, uint8 e", "{d: {a: 1, c: {b: 2, arg1: 3}}, e: 4}"),
        ("tuple(uint8 a, uint8 b)[2] pairs", "{pairs: [{a: 1, b: 2}, {a: 3, b: 4}]}"),
    ] {
        assert_eq!(
            rows(&session, &format!("SELECT decode_abi('{types}', data) FROM t")).await,
            [expected]
        );
    }
}

#[tokio::test]
async fn an_event_without_arguments_can_be_matched() {
    let session = with_logs(&[transfer(1, 2, word(3)), (vec![topic("Paused()")], vec![])]);
    let sql =
        format!("SELECT log_index FROM logs WHERE decode_event('Paused()', {LOG}) IS NOT NULL");
    assert_eq!(rows(&session, &sql).await, ["1"]);
}

fn exchange_abi() -> serde_json::Value {
    let order = json!({"name": "order", "type": "tuple", "internalType": "struct Book.Order", "indexed": false,
        "components": [{"name": "makerFee", "type": "uint8"}, {"name": "open", "type": "bool"}]});
    json!([
        {"type": "constructor", "inputs": []},
        {"type": "event", "name": "Filled", "anonymous": false, "inputs": [order]},
        {"type": "function", "name": "pay", "inputs": [], "outputs": [], "constant": false},
        {"type": "function", "name": "pay", "inputs": [{"name": "n", "type": "uint8"}], "outputs": []},
    ])
}

#[tokio::test]
async fn abi_files_may_be_lists_or_artifacts_with_a_bom() {
    let artifact = json!({"abi": exchange_abi(), "bytecode": "0x60__$unlinked$__"});
    for file in [exchange_abi().to_string(), format!("\u{feff}{artifact:#}\r\n")] {
        let session = session_with_abis(&BTreeMap::from([("Book.v2".into(), file)]));
        let filled = (vec![topic("Filled((uint8,bool))")], [word(4), word(1)].concat());
        let call = (vec![], [&topic("pay(uint8)")[..4], &word(5)].concat());
        session.register_batch("logs", batch(&[filled, call])).unwrap();
        let sql = format!(
            "SELECT e.order.maker_fee, decode_call('Book.v2.pay(uint8)', data)
             FROM (SELECT data, decode_event('Book.v2.Filled', {LOG}) AS e FROM logs)"
        );
        assert_eq!(rows(&session, &sql).await, ["4,null", "null,{n: 5}"]);
    }
}

#[tokio::test]
async fn an_abi_file_may_spell_types_as_solidity_does_but_not_name_its_own() {
    let item = |kind, name, ty| {
        let inputs = json!([{"name": "n", "type": ty}]);
        json!({"type": kind, "name": name, "inputs": inputs, "outputs": [], "anonymous": false})
    };
    let items = [("event", "Paid", "uint"), ("function", "pay", "int[1]"), ("event", "Odd", "A.B")];
    let file = json!(items.map(|(kind, name, ty)| item(kind, name, ty)));
    let session = session_with_abis(&BTreeMap::from([("book".into(), file.to_string())]));
    let paid = (vec![topic("Paid(uint256)")], word(4).to_vec());
    let call = (vec![], [&topic("pay(int256[1])")[..4], &word(5)].concat());
    session.register_batch("logs", batch(&[paid, call])).unwrap();
    let sql =
        format!("SELECT event_status('book.Paid', {LOG}), call_status('book.pay', data) FROM logs");
    assert_eq!(rows(&session, &sql).await, ["ok,null", "null,ok"]);
    let odd = refusal(&session, &format!("SELECT decode_event('book.Odd', {LOG}) FROM logs")).await;
    assert!(odd.contains("write a struct as the tuple of its members"), "{odd}");
}

#[test]
fn a_mistake_in_an_abi_file_is_named_with_its_line() {
    let items = "[\n{\"type\": \"event\",\n\"name\": null}]";
    for file in [items.to_owned(), format!("{{\"abi\": {items}}}")] {
        let abis = BTreeMap::from([("book".into(), file)]);
        let problem = rebundle_abi::register(&session(), &abis).unwrap_err();
        assert!(problem.message.contains("at line 3"), "{problem}");
    }
}

#[test]
fn a_file_that_is_no_abi_is_named() {
    for file in ["", "[1]", r#"{"name": "x"}"#] {
        let abis = BTreeMap::from([("book".into(), file.into())]);
        let problem = rebundle_abi::register(&session(), &abis).unwrap_err();
        assert!(problem.message.contains("`book`") && problem.hint.is_some(), "{problem}");
    }
}

#[tokio::test]
async fn misuse_is_refused_at_planning_with_a_hint() {
    let session = session_with_abis(&BTreeMap::from([("book".into(), exchange_abi().to_string())]));
    session.register_batch("logs", batch(&[])).unwrap();
    let event = |signature: &str| format!("decode_event('{signature}', {LOG})");
    let calls = [
        event("Transfer"),
        event("Transfer(address from"),
        event("Transfer(adress from)"),
        event("Transfer(uint257 value)"),
        event("Filled(Book.Order order)"),
        event("E(bool indexed a, bool indexed b, bool indexed c, bool indexed d)"),
        event("E(bool[0] a)"),
        event("E(() a)"),
        event("E(bool[4000000000][4000000000][4000000000] a)"),
        event(&format!("E(bool{})", "[]".repeat(40))),
        event(&format!("E({}bool{})", "(".repeat(3000), ")".repeat(3000))),
        event(&"E".repeat(9000)),
        event("boko.Filled"),
        event("erc20.Transfer"),
        event("book.Filed"),
        "decode_call('book.pay', data)".into(),
        "decode_event(hex(data), topic0, topic1, topic2, topic3, data)".into(),
        "decode_event('E()', topic0, topic1, topic2, data)".into(),
        "decode_call('f()', log_index)".into(),
        "uint256_to_double(log_index)".into(),
        "uint256_to_text(data, 18)".into(),
        "uint256_to_decimal(data, 39)".into(),
        "hex(log_index)".into(),
        "event_topic('E(')".into(),
        "address = '0x2222'".into(),
        "address IN (X'11', '2222')".into(),
        "CASE address WHEN '0x22' THEN 1 END".into(),
        "hex(address) <> topic1".into(),
    ];
    let mut refusals = Vec::new();
    for call in calls {
        refusals.push(refusal(&session, &format!("SELECT {call} FROM logs")).await);
    }
    insta::assert_snapshot!(refusals.join("\n"));
}
