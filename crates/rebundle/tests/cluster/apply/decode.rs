//! `decode` writes models that give each log and call that decodes, once.

use rebundle_testkit::Cluster;
use serde_json::{Value, json};

use crate::imports::write_query;

const FACTORY: &str =
    r#"["event PairCreated(address indexed token0, address pair)", "event Paused()"]"#;
const PAIR: &str = r#"[
  "event Sync(uint112 reserve0, address contractAddress)",
  "event Transfer(address indexed from, uint256 value)",
  "event Transfer(address indexed from, uint256 indexed id)",
  {"type": "function", "name": "swap", "inputs": [{"name": "amountIn", "type": "uint32"}],
   "outputs": [{"name": "", "type": "uint32"}, {"name": "ok", "type": "bool"}]},
  "function swap(uint32 amountIn, bool exact)"
]"#;

/// From SQL that gives bytes to SQL that gives a column of the export.
type Spelling = fn(String) -> String;

fn address(last: u8) -> String {
    format!("0x{last:040x}")
}

/// The factory 0x…f makes the pair 0x…1 twice, in the last bundle. The pairs 0x…1 to 0x…3 sync and swap in the first.
fn import_chain(cluster: &Cluster, namespace: &str, spelt: Spelling) {
    let (bytes, word) =
        (|hex: &str| spelt(format!("unhex('{hex}')")), |it: u8| format!("{it:064x}"));
    let place = |block: u64, index: u8| {
        format!(
            "{block} as block_number, {index} as transaction_index, {} as transaction_hash",
            bytes(&word(index))
        )
    };
    let log = |block, index: u8, from, signature: &str, topic1: Option<u8>, data: String| {
        let null = || spelt("null::bytea".into());
        format!(
            "select {}, {index} as log_index, {} as address, {} as topic0, {} as topic1, {null} as topic2, {null} as topic3, {} as data",
            place(block, index),
            bytes(&address(from)),
            spelt(format!("event_topic('{signature}')")),
            topic1.map_or_else(null, |it| bytes(&word(it))),
            bytes(&format!("0x{data}")),
            null = null(),
        )
    };
    let mut logs = Vec::from_iter(
        (1..=3).map(|it| log(5, it, it, "Sync(uint112,address)", None, word(it) + &word(9))),
    );
    logs.push(log(5, 4, 1, "Sync(uint112,address)", None, word(1)));
    logs.extend(
        [1, 2].map(|it| log(1500, it, 15, "PairCreated(address,address)", Some(7), word(1))),
    );
    logs.push(log(1500, 3, 15, "Paused()", None, String::new()));
    let call = |index: u8, error: &str| {
        format!(
            "select {}, '0' as trace_address, {} as action_to, {} as action_input, {} as result_output, {error} as error",
            place(5, index),
            bytes(&address(1)),
            spelt(format!("unhex(hex(call_selector('swap(uint32)')) || '{}')", word(index))),
            bytes(&(word(40) + &word(1))),
        )
    };
    let transactions = format!(
        "select {}, {} as from_address, {} as to_address",
        place(5, 1),
        bytes(&address(8)),
        bytes(&address(1))
    );
    for (table, sql) in [
        ("logs", logs.join(" union all ")),
        ("traces", [call(1, "null::text"), call(2, "'Reverted'")].join(" union all ")),
        ("transactions", transactions),
        ("blocks", "select b as block_number, b * 12 as timestamp from range(0, 2000) r(b)".into()),
    ] {
        write_query(cluster, &format!("{namespace}/{table}/x__0_to_1999"), &sql);
        cluster.ok(&format!("import {namespace}.{table} {namespace}/{table}"));
    }
}

#[test]
fn a_factory_and_its_children_are_decoded_from_bytes_and_from_hex_text() {
    let cluster = Cluster::start("");
    cluster.write("Factory.json", FACTORY);
    cluster.write("pair.json", PAIR);
    cluster.write("proxy.json", r#"["event Sync(uint112 other, address names)"]"#);
    cluster.ok(&format!("decode Factory.json --out p --address {}", address(15)));
    let pairs = format!(
        "decode pair.json proxy.json --out p --address {} --children-of factory_evt_paircreated.pair --traces traces \
         --transactions transactions --blocks blocks",
        address(2)
    );
    let written: Value = cluster.json(&pairs);
    let names = written["written"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
    let shapes = Vec::from_iter(
        names.map(|it| (it.split('_').take(3).collect::<Vec<_>>().join("_"), it.len())),
    );
    let expected = [
        ("p/pair_evt_sync.sql", 19),
        ("p/pair_evt_transfer", 41),
        ("p/pair_evt_transfer", 41),
        ("p/pair_call_swap", 29),
        ("p/pair_call_swap", 29),
    ];
    assert_eq!(shapes, expected.map(|it| (it.0.to_owned(), it.1)));

    let swap =
        written["written"][3].as_str().unwrap().trim_start_matches("p/").trim_end_matches(".sql");
    let spellings: [(&str, Spelling); 2] =
        [("bytes", |it| it), ("text", |it| format!("hex({it})"))];
    for (namespace, spelt) in spellings {
        import_chain(&cluster, namespace, spelt);
        cluster.ok(&format!("apply p --namespace {namespace} --dialect trino"));
        let rows =
            |sql: &str| cluster.json::<Value>(&format!("query '{}'", sql.replace("{}", namespace)));
        let sync = |pair: u8, sender: Value, recipient: Value| {
            json!({
                "contract_address": address(pair), "evt_tx_hash": format!("0x{pair:064x}"), "evt_index": pair,
                "evt_block_number": 5, "evt_tx_from": sender, "evt_tx_to": recipient,
                "reserve0": format!("0x{pair:064x}"), "contract_address_1": address(9), "time": 60,
            })
        };
        assert_eq!(
            rows(
                "select * exclude (evt_block_time), to_unixtime(evt_block_time) as time from {}.pair_evt_sync order by evt_index"
            ),
            json!([
                sync(1, address(8).into(), address(1).into()),
                sync(2, Value::Null, Value::Null)
            ]),
        );
        assert_eq!(rows("select evt_index from {}.factory_evt_paused"), json!([{"evt_index": 3}]));
        assert_eq!(
            rows(&format!(
                "select call_success, amount_in, output_0, output_ok from {{}}.{swap} order by 2"
            )),
            json!([
                {"call_success": true, "amount_in": 1, "output_0": 40, "output_ok": true},
                {"call_success": false, "amount_in": 2, "output_0": null, "output_ok": null},
            ])
        );
    }

    let edited =
        std::fs::read_to_string(cluster.path("p/pair_evt_sync.sql")).unwrap() + "  AND false\n";
    cluster.write("p/pair_evt_sync.sql", &edited);
    let again = cluster
        .ok(&format!("{pairs} --address {} --json", address(3)))
        .says("Kept p/pair_evt_sync.sql");
    assert_eq!(again.json::<Value>()["written"].as_array().unwrap().len(), 4);
    assert_eq!(std::fs::read_to_string(cluster.path("p/pair_evt_sync.sql")).unwrap(), edited);
}

fn import(cluster: &Cluster, table: &str, columns: &str, rows: &[String]) {
    let sql =
        format!("select 5 as block_number, * from (values ({})) t({columns})", rows.join("), ("));
    write_query(cluster, &format!("{table}/x__0_to_999"), &sql);
    cluster.ok(&format!("import {table} {table}"));
}

fn word(number: u8) -> String {
    format!("unhex('{number:064x}')")
}

#[test]
fn a_log_gets_the_transaction_with_its_hash_whatever_their_indexes() {
    let cluster = Cluster::start("");
    let log = |it| format!("0, {it}, {}, '{}', event_topic('Paused()')", word(it), address(1));
    let columns = "transaction_index, log_index, transaction_hash, address, topic0, topic1, topic2, topic3, data";
    import(&cluster, "logs", columns, &[1, 2].map(|it| log(it) + &", null::bytea".repeat(4)));
    let sent = |it| format!("0, hex({}), '{}', '{}'", word(it), address(it), address(1));
    let columns = "transaction_index, transaction_hash, from_address, to_address";
    import(&cluster, "transactions", columns, &[1, 2].map(sent));
    cluster.write("c.json", r#"["event Paused()"]"#);
    cluster.ok("decode c.json --out p --transactions transactions");
    cluster.ok("apply p");
    assert_eq!(
        cluster.json::<Value>(
            "query 'select evt_index as i, evt_tx_from as s from c_evt_paused order by 1'"
        ),
        json!([{"i": 1, "s": address(1)}, {"i": 2, "s": address(2)}])
    );
}

#[test]
fn transactions_may_call_their_hash_just_that() {
    let cluster = Cluster::start("");
    cluster.write("c.json", r#"["event Paused()"]"#);
    let log = format!("0, {}, '{}', event_topic('Paused()')", word(1), address(1));
    let log = [log + &", null::bytea".repeat(4)];
    let sent = [format!("{}, '{}', '{}'", word(1), address(7), address(1))];
    // The first is found in the only namespace that has such a table.
    for namespace in ["base", "default"] {
        let columns = "log_index, transaction_hash, address, topic0, topic1, topic2, topic3, data";
        import(&cluster, &format!("{namespace}.logs"), columns, &log);
        import(&cluster, &format!("{namespace}.txs"), "hash, from_address, to_address", &sent);
        cluster.ok("decode c.json --out p --transactions txs");
        cluster.ok(&format!("apply p --namespace {namespace}"));
        let senders = format!("query 'select evt_tx_from as s from {namespace}.c_evt_paused'");
        assert_eq!(cluster.json::<Value>(&senders), json!([{"s": address(7)}]));
    }
}

#[test]
fn a_call_that_a_callers_revert_undoes_is_no_success_and_a_solidity_function_has_its_outputs() {
    let cluster = Cluster::start("");
    let source =
        "interface C { enum Mode { A, B } function pay(uint8 n) external returns (Mode mode); }";
    cluster.write("c.sol", source);
    // Each call's transaction and address, and whether it failed itself.
    let calls: [(u8, &[u8], bool); 8] = [
        (1, &[], false),
        (1, &[1], true),
        (1, &[1, 0], true),
        (1, &[1, 0, 2], false),
        (1, &[10], false),
        (2, &[], true),
        (2, &[10], false),
        (3, &[1, 0], false),
    ];
    type Spelling = fn(&[u8]) -> String;
    let joined: Spelling = |it| format!("'{}'", itertools::join(it, "_"));
    let spellings: [(&str, Spelling, [&str; 2]); 4] = [
        ("cryo", joined, ["null::text", "'Reverted'"]),
        ("lists", |it| format!("{it:?}::bigint[]"), ["null::text", "'Reverted'"]),
        ("without_nulls", joined, ["''", "'Reverted'"]),
        ("unlabelled", joined, ["''::bytea", "'Reverted'::bytea"]),
    ];
    for (traces, spelt, errors) in spellings {
        let rows =
            Vec::from_iter(calls.iter().enumerate().map(|(n, (hash, place, has_failed))| {
                let input = format!("unhex(hex(call_selector('pay(uint8)')) || '{n:064x}')");
                let error = errors[usize::from(*has_failed)];
                format!(
                    "{}, {}, '{}', {input}, {}, {error}",
                    word(*hash),
                    spelt(place),
                    address(1),
                    word(1)
                )
            }));
        let columns =
            "transaction_hash, trace_address, action_to, action_input, result_output, error";
        import(&cluster, traces, columns, &rows);
        cluster.ok(&format!("decode c.sol --out {traces}_models/{traces} --traces {traces}"));
        cluster.ok(&format!("apply {traces}_models"));
        let all =
            format!("select n, call_success, output_mode from {traces}.c_call_pay order by 1");
        assert_eq!(
            cluster
                .ok(&format!("query --csv '{all}'"))
                .stdout
                .lines()
                .skip(1)
                .collect::<Vec<_>>()
                .join(" "),
            "0,true,1 1,false, 2,false, 3,false,1 4,true,1 5,false, 6,false,1 7,true,1"
        );
    }
}

#[test]
fn what_a_later_abi_means_otherwise_is_named_as_left_out() {
    let shell = rebundle_testkit::Shell::default();
    let left_out = |later: &str| {
        let first =
            r#"["event Paid(address payer, address payee)", "function f() returns (uint8 a)"]"#;
        shell.write("first.json", first);
        shell.write("later.json", format!("[{later:?}]"));
        let decoded: Value = shell.json("decode first.json later.json --out p --traces traces");
        (decoded["written"].as_array().unwrap().len(), decoded["left_out"].to_string())
    };
    assert_eq!(left_out("event Paid(address from, address to)"), (2, "[]".into()));
    assert_eq!(left_out("function f()"), (2, "[]".into()));
    for (later, models, said) in [
        ("event Paid(address payee, address payer)", 2, "in another order"),
        ("function f() returns (bool a)", 2, "what it returns"),
        ("function g() returns (Unknown)", 3, "what it returns"),
    ] {
        let (written, left_out) = left_out(later);
        assert!(written == models && left_out.contains(said), "{later}: {written}, {left_out}");
    }
}

#[test]
fn a_blocks_time_is_read_in_any_spelling() {
    let cluster = Cluster::start("");
    let log = format!("0, {}, '{}', event_topic('Paused()')", word(1), address(1));
    let columns = "log_index, transaction_hash, address, topic0, topic1, topic2, topic3, data";
    import(&cluster, "logs", columns, &[log + &", null::bytea".repeat(4)]);
    cluster.write("c.json", r#"["event Paused()"]"#);
    let times = [
        "60",
        "'0x3c'",
        "'0x000000000000003C'",
        "unhex('3c')",
        "unhex(lpad('3c', 64, '0'))",
        "'1970-01-01T00:01:00Z'",
        "timestamp '1970-01-01 00:01:00'",
    ];
    for (at, time) in times.into_iter().enumerate() {
        import(&cluster, &format!("blocks_{at}"), "timestamp", &[time.into()]);
        cluster.ok(&format!("decode c.json --out p/n{at} --blocks blocks_{at}"));
    }
    cluster.ok("apply p");
    for (at, time) in times.into_iter().enumerate() {
        let read = format!("select to_unixtime(evt_block_time) as t from n{at}.c_evt_paused");
        assert_eq!(cluster.ok(&format!("query --csv '{read}'")).stdout, "t\n60\n", "{time}");
    }
}
