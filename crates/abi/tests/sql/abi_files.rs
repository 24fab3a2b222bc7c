//! ABI files, as compilers, explorers and libraries save them.

use std::collections::BTreeMap;

use datafusion::prelude::SessionContext;
use serde_json::{Value, json};

use crate::support::*;

fn event(last: &str, indexed: bool) -> Value {
    let address = |name| json!({"name": name, "type": "address", "indexed": true});
    let last = json!({"name": last, "type": "uint256", "indexed": indexed});
    json!({"type": "event", "name": "Transfer", "inputs": [address("from"), address("to"), last]})
}

/// An ERC-20 transfer of 3, and an ERC-721 transfer of token 4.
fn with_file(text: &str) -> SessionContext {
    let session = session_with_abis(&BTreeMap::from([("token".into(), text.into())]));
    let (topics, _) = transfer(1, 2, vec![]);
    let logs = [transfer(1, 2, word(3)), ([topics, vec![word(4)]].concat(), vec![])];
    session.register_batch("logs", batch(&logs)).unwrap();
    session
}

fn select(item: &str, field: &str) -> String {
    format!("SELECT decode_event('token.{item}', {LOG})['{field}']::INT FROM logs")
}

#[tokio::test]
async fn every_saved_form_decodes_alike() {
    let abi = json!([
        {"type": "constructor", "name": null, "inputs": null},
        {"name": "untyped", "inputs": [], "outputs": []},
        {"type": "function", "name": "f", "inputs": [{"name": "s", "type": "Set.Data storage"}]},
        event("value", false),
        event("value", false),
    ]);
    let signature = format!("event {}", TRANSFER.trim_matches('\''));
    let files = [
        abi.clone(),
        json!(abi.to_string()),
        event("value", false),
        json!({"status": "1", "message": "OK", "result": abi.to_string()}),
        json!({"status": "1", "result": [{"SourceCode": "", "ABI": abi.to_string()}]}),
        json!({"compiler": {"version": "0.8.20"}, "output": {"abi": abi, "devdoc": {}}}),
        json!({"contracts": {"Token.sol": {"Token": {"abi": abi}, "IToken": {"abi": abi}}}}),
        json!({"contracts": {"Token.sol:Token": {"abi": abi.to_string()}}}),
        json!([
            "constructor(uint a)",
            "error Bad(uint)",
            "function f() view returns (uint)",
            signature
        ]),
    ];
    let lines = format!(
        "// Events\r\n{};\r\n\r\nfunction f() external;\r\n",
        signature.replace(", ", ",\r\n  ")
    );
    for file in
        files.iter().map(|file| format!("{file:#}")).chain([lines, TRANSFER.replace('\'', "")])
    {
        assert_eq!(
            rows(&with_file(&file), &select("Transfer", "value")).await,
            ["3", "null"],
            "{file}"
        );
    }
}

#[tokio::test]
async fn events_of_one_name_are_told_apart_by_what_is_indexed() {
    let events = [event("value", false), event("tokenId", true), event("wad", false)];
    let session = with_file(&json!(events).to_string());
    let erc20 = "Transfer(address indexed,address indexed,uint256)";
    let erc721 = "Transfer(address indexed,address indexed,uint256 indexed)";
    let named = "Transfer(address indexed from, address indexed to, uint wad)";
    assert_eq!(rows(&session, &select(erc20, "value")).await, ["3", "null"]);
    assert_eq!(rows(&session, &select(erc721, "token_id")).await, ["null", "4"]);
    assert_eq!(rows(&session, &select(named, "wad")).await, ["3", "null"]);
    for item in ["Transfer", "Transfer(address,address,uint256)", "Transfer(address)"] {
        let refusal = refusal(&session, &select(item, "value")).await;
        assert!(
            refusal.ends_with(&format!("choose 'token.{erc721}' or 'token.{erc20}'")),
            "{refusal}"
        );
    }
}

#[test]
fn an_explorers_complaint_is_passed_on() {
    let reply =
        json!({"status": "0", "message": "NOTOK", "result": "Contract source code not verified"});
    let abis = BTreeMap::from([("token".into(), reply.to_string())]);
    let problem = rebundle_abi::register(&session(), &abis).unwrap_err();
    assert!(problem.message.contains("not verified"), "{problem}");
}
