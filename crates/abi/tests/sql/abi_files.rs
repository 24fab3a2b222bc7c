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
    let tron = abi.to_string().replace(r#":"event""#, r#":"Event""#).replace(":\"con", ":\"Con");
    let tron = json!({"entrys": serde_json::from_str::<Value>(&tron).unwrap()});
    let syntax_tree = (0..200).fold(json!(1.5), |inner, _| json!({"left": inner}));
    let files = [
        tron.clone(),
        tron["entrys"].clone(),
        json!({"runtimecode": "60", "smart_contract": {"name": "Token", "abi": tron}}),
        json!({"success": true, "data": [{"type": "Contract", "abi": tron.to_string()}]}),
        json!({"token.vy": {"abi": abi, "interface": "# Events"}, "version": "0.4.0"}),
        json!({"manifest": "ethpm/3", "contractTypes": {"Token": {"abi": abi}}}),
        json!({"contracts": {":Token": {"interface": abi.to_string()}}}),
        json!({"code": "0x60", "info": {"abiDefinition": abi}}),
        json!({"ast": syntax_tree, "abi": abi}),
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
    let solc = format!(
        "\n=== A.sol:A ===\nContract JSON ABI\n[]\n\n=== A.sol:B ===\nContract JSON ABI \n{abi}\n"
    );
    let texts = [lines, TRANSFER.replace('\'', ""), solc, format!("[]\n{abi}\n")];
    for file in files.iter().map(|file| format!("{file:#}")).chain(texts) {
        assert_eq!(
            rows(&with_file(&file), &select("Transfer", "value")).await,
            ["3", "null"],
            "{file}"
        );
    }
}

#[tokio::test]
async fn events_of_one_name_are_told_apart_by_what_is_indexed() {
    let events = [event("value", false), event("tokenId", true)];
    let session = with_file(&json!(events).to_string());
    let erc20 = "Transfer(address indexed,address indexed,uint256)";
    let erc721 = "Transfer(address indexed,address indexed,uint256 indexed)";
    assert_eq!(rows(&session, &select(erc20, "value")).await, ["3", "null"]);
    assert_eq!(rows(&session, &select(erc721, "token_id")).await, ["null", "4"]);
    for item in ["Transfer", "Transfer(address,address,uint256)", "Transfer(address)"] {
        let refusal = refusal(&session, &select(item, "value")).await;
        assert!(
            refusal.ends_with(&format!("choose 'token.{erc721}' or 'token.{erc20}'")),
            "{refusal}"
        );
    }
}

#[tokio::test]
async fn events_that_differ_only_in_their_names_are_told_apart_by_those() {
    let contract = |name| json!({"abi": [event(name, false)]});
    let file = json!({"contracts": {"A.sol:A": contract("value"), "B.sol:B": contract("wad")}});
    let session = with_file(&file.to_string());
    let named =
        |last| format!("Transfer(address indexed _from, address indexed _to, uint256 _{last})");
    for item in ["Transfer", "Transfer(address indexed,address indexed,uint256)"] {
        let refusal = refusal(&session, &select(item, "value")).await;
        let choices = format!("choose 'token.{}' or 'token.{}'", named("value"), named("wad"));
        assert!(refusal.ends_with(&choices), "{refusal}");
    }
    for name in ["value", "wad"] {
        assert_eq!(rows(&session, &select(&named(name), name)).await, ["3", "null"]);
    }
    let typed = "Transfer(address indexed from, address indexed to, uint wad)";
    assert_eq!(rows(&session, &select(typed, "wad")).await, ["3", "null"]);
}

#[tokio::test]
async fn signatures_are_read_as_solidity_writes_them() {
    let event = format!("event {}", TRANSFER.trim_matches('\''));
    for file in [
        json!(["struct Order { address maker; uint256 amount; }", event]).to_string(),
        format!("function pay(address payable[] to)\n  external\n  returns (bool);\n{event}"),
        format!(
            "function pay(uint id)\n  returns (bool)\nenum Side {{ Buy, Sell }}\n{event}\nf(uint a)"
        ),
        format!(
            "pragma solidity ^0.8.0;\nimport {{A}} from \"a.sol\";\n/** Pays; (once */\n\
             interface IToken is A {{\n  {event}; // ;\n  function f() public {{ g(); }}\n}}\n"
        ),
    ] {
        let found = rows(&with_file(&file), &select("Transfer", "value")).await;
        assert_eq!(found, ["3", "null"], "{file}");
    }
    let session =
        with_file("function pay(address payable[] to)\n external onlyOwner returns (bool);");
    let same = "SELECT call_selector('token.pay') = call_selector('pay(address[])')";
    assert_eq!(rows(&session, same).await, ["true"]);
}

#[tokio::test]
async fn types_that_a_file_declares_are_written_out() {
    let session = with_file(
        r#"uint256 constant WAD = 1e18;
        type Id is bytes32;
        interface IERC20 {}
        library L {
            enum Key { A }
            function url(Key k) public pure returns (string memory) { return "https://a\"}"; }
        }
        abstract contract Pool is Base {
            uint256 public total;
            enum Side { Buy, Sell }
            struct Key {
                IERC20[] tokens; // both
                Side side;
            }
            struct Tree { Tree[] left; Tree[] right; }
            event Swap(Id indexed id, Key[2] keys, L.Key other);
            function swap(Key calldata key, Side Side) external;
            event Plant(Tree tree);
            event Other(Imported value);
        }"#,
    );
    let same = "SELECT call_selector('token.swap') = call_selector('swap((address[],uint8),uint8)') \
        AND event_topic('token.Swap') = event_topic('Swap(bytes32,(address[],uint8)[2],uint8)')";
    assert_eq!(rows(&session, same).await, ["true"]);
    for call in
        ["event_topic('token.Plant')", "event_topic('token.Other')", "call_selector('token.url')"]
    {
        let refusal = refusal(&session, &format!("SELECT {call}")).await;
        assert!(refusal.contains("write a struct as the tuple"), "{refusal}");
    }
}

#[tokio::test]
async fn a_size_with_a_leading_zero_gives_no_selector() {
    for types in ["uint08", "bytes04", "(bool, int016)"] {
        let refusal = refusal(&session(), &format!("SELECT call_selector('f0({types})')")).await;
        assert!(refusal.contains("not a valid signature"), "{refusal}");
    }
}

#[tokio::test]
async fn trons_token_type_is_a_number_that_keeps_its_name_in_the_hash() {
    let hash = const_hex::encode(&topic("pay(trcToken)")[..4]);
    let file =
        json!({"type": "Function", "name": "pay", "inputs": [{"name": "id", "type": "trcToken"}]});
    let sql = format!("SELECT decode_call('token.pay', 0x{hash}{:064x})['id']::INT", 7);
    assert_eq!(rows(&with_file(&file.to_string()), &sql).await, ["7"]);
}

#[tokio::test]
async fn an_item_that_cannot_be_decoded_says_why() {
    let file = json!([
        {"type": "Event", "name": "Cut", "inputs": [{"name": "order", "type": "tuple[]"}]},
        {"type": "l1_handler", "name": "Other", "inputs": []},
    ]);
    for (item, cause) in [("Cut", "leaves out a tuple's"), ("Other", "its type is `l1_handler`")] {
        let refusal = refusal(&with_file(&file.to_string()), &select(item, "x")).await;
        assert!(refusal.contains(cause), "{refusal}");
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

#[tokio::test]
async fn an_inherited_type_shadows_one_that_is_outside_any_contract() {
    let session = with_file(
        "contract Pool {}
        interface Other { enum Pool { A } }
        interface IBase { struct Pool { uint32 id; uint32 fee; } }
        abstract contract Base is IBase {}
        contract Factory is Owned(1, Other(0)), Base { event Made(Pool a, Base.Pool b); }
        contract Circle is Circle { event Seen(Pool a); }",
    );
    let same = "SELECT event_topic('token.Made') = event_topic('Made((uint32,uint32),(uint32,uint32))') \
        AND event_topic('token.Seen') = event_topic('Seen(address)')";
    assert_eq!(rows(&session, same).await, ["true"]);
}

#[tokio::test]
async fn a_type_that_an_unseen_base_could_shadow_is_refused_until_the_file_has_that_base() {
    let file = |pool: &str, rest: &str| {
        format!(
            "import {{IBase}} from 'base.sol';
            {pool}
            contract Other {{ event Seen(Pool a); }}
            abstract contract Between is IBase {{ struct Held {{ Pool pool; }} struct Own {{ bool a; }} }}
            contract Factory is Between {{
                event Made(Pool a); event Kept(Held a); event Plain(Own a, address b); {rest}
            }}"
        )
    };
    let is = |name: &str, types: &str| {
        format!("SELECT event_topic('token.{name}') = event_topic('{name}({types})')")
    };
    for (pool, ty) in [
        ("contract Pool {}", "address"),
        ("struct Pool { uint32 id; }", "(uint32)"),
        ("enum Pool { A }", "uint8"),
        ("type Pool is uint64;", "uint64"),
    ] {
        let rest = "function f() { renew Pool(1); new Pool[](1); /* new Pool() */ Pool(a); }";
        let session = with_file(&file(pool, rest));
        assert_eq!(rows(&session, &is("Seen", ty)).await, ["true"]);
        assert_eq!(rows(&session, &is("Plain", "(bool),address")).await, ["true"]);
        for sql in [is("Made", ty), is("Kept", &format!("({ty})"))] {
            let refusal = refusal(&session, &sql).await;
            assert!(refusal.contains("inherits `IBase`, which is not in the file"), "{refusal}");
            let added = refusal.split('`').find(|it| it.starts_with("interface")).unwrap();
            assert_eq!(rows(&with_file(&(file(pool, rest) + added)), &sql).await, ["true"]);
        }
        let shadowed = file(pool, "") + "interface IBase { struct Pool { bytes4 id; } }";
        assert_eq!(rows(&with_file(&shadowed), &is("Made", "(bytes4)")).await, ["true"]);
    }
    for call in ["new Pool(1)", "new  Pool{salt: s}()"] {
        let text = file("contract Pool {}", &format!("function make() {{ emit Made({call}); }}"));
        assert_eq!(rows(&with_file(&text), &is("Made", "address")).await, ["true"], "{call}");
    }
}

#[tokio::test]
async fn an_error_is_decoded_as_a_call_is() {
    let json =
        json!([{"type": "error", "name": "TooFew", "inputs": [{"name": "n", "type": "uint8"}]}]);
    let solidity = "type Kind is uint8; using {same as ==} for Kind global;
                    library Errors { error TooFew(Kind n); }";
    for (file, item) in [
        (&*json.to_string(), "token.TooFew"),
        (solidity, "token.TooFew"),
        (solidity, "error TooFew(uint8 n)"),
    ] {
        let data = "unhex(hex(call_selector('TooFew(uint8)')) || lpad('9', 64, '0'))";
        let sql = format!("SELECT decode_call('{item}', {data})['n']");
        assert_eq!(outcome(&with_file(file), &sql).await, "9", "{file}");
    }
}
