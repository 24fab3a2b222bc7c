//! Lookups and `--whole`: tables that every bundle sees all of.

use std::sync::Arc;

use alloy_primitives::keccak256;
use arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch, StringArray};
use rebundle_client::http_client;
use rebundle_model::api::runs::DryRun;
use rebundle_model::api::tables::{TableDetail, TableSummary};
use rebundle_model::plan::Splitting;
use rebundle_testkit::{Cluster, Shell, numbers, write_parquet};

use crate::with_numbers;

pub const USDC: &str = "0xA0b86991c6218b36c1d19D4a2e9Eb0cE3606eB48";
/// Key 2 is there twice, key 3 has no value, and one row has no key.
const NAMES: &str = "k,name,v\n1,one,10\n2,two,20\n2,deux,21\n3,three,\n,none,0\n15,fifteen,150\n";
const SCALED: &str = "select a.block_number, n * factor as n from numbers a, factors";

pub fn import(cluster: &Cluster, name: &str, csv: &str) {
    cluster.write(&format!("{name}.csv"), csv);
    cluster.ok(&format!("import {name} {name}.csv --lookup"));
}

fn query(cluster: &Cluster, sql: &str) -> Vec<String> {
    let output = cluster.ok(&format!("query {} --csv", shlex::try_quote(sql).unwrap()));
    let mut rows: Vec<_> = output.stdout.lines().skip(1).map(str::to_owned).collect();
    rows.sort();
    rows
}

#[test]
fn every_kind_of_join_to_a_lookup_gives_the_rows_of_one_query_and_may_be_cut_anywhere() {
    let cluster = with_numbers("", 3);
    import(&cluster, "names", NAMES);
    let (named, plain) =
        ("select block_number, n, name from", "select block_number, n from numbers");
    let cases = [
        (format!("{named} numbers join names on k = n"), 5),
        (format!("{named} names join numbers on k = n"), 5),
        (format!("{named} numbers left join names on k = n"), 31),
        (format!("{named} names right join numbers on k = n and v > n + 18"), 30),
        (format!("{named} numbers left join (select * from names where k <> 2) on k = n"), 30),
        (format!("{named} numbers join names on k is not distinct from nullif(n, 0)"), 6),
        (format!("{named} numbers join names on k = n and v = n * 10"), 3),
        (format!("{named} numbers join names on k::double = n / 2.0"), 4),
        (format!("{named} numbers join names on n between k and v"), 64),
        (format!("{named} numbers cross join names"), 180),
        (format!("{named} numbers asof join names match_condition (n >= v)"), 30),
        (format!("{named} numbers asof join names match_condition (n > v) on k = n % 3"), 30),
        (format!("{named} numbers asof join names match_condition (n <= v)"), 30),
        (format!("{named} numbers asof join names match_condition (n < v)"), 30),
        (format!("{named} numbers join (select k, min(name) as name from names group by k) on k = n"), 4),
        ("select block_number, b.name from numbers join names a on a.k = n join names b on b.v = a.k * 10".into(), 4),
        (format!("{plain} where n in (select k from names)"), 4),
        (format!("{plain} where n not in (select k from names)"), 0),
        (format!("{plain} where nullif(n, 7) not in (select k from names where k > 0)"), 25),
        (format!("{plain} where nullif(n, 7) not in (select k from names where k > 99)"), 30),
        (format!("{plain} where not exists (select 1 from names where k = n and v > 20)"), 28),
        (format!("{plain} where n = 0 or exists (select 1 from names where k = n)"), 5),
        (format!("{plain} where n > (select max(k) from names)"), 14),
        ("select block_number, (select sum(v) from names where k = n) as v from numbers".into(), 30),
    ];
    for (at, (sql, rows)) in cases.iter().enumerate() {
        cluster.write("f.sql", sql);
        let dry: DryRun = cluster.json(&format!("run f.sql --into t{at} --dry-run"));
        assert_eq!((dry.splitting, dry.sample.is_empty()), (Splitting::Rows, *rows == 0), "{sql}");
        cluster.ok(&format!("run f.sql --into t{at}"));
        let found = query(&cluster, &format!("select * from t{at}"));
        assert_eq!((found.len(), &found), (*rows, &query(&cluster, sql)), "{sql}");
    }
}

#[test]
fn what_would_repeat_a_lookups_rows_in_each_bundle_is_refused() {
    let cluster = with_numbers("", 2);
    import(&cluster, "names", NAMES);
    for sql in [
        "select coalesce(block_number, 0) as block_number, k from names left join numbers on k = n",
        "select coalesce(block_number, 0) as block_number, k from numbers full join names on k = n",
        "select k as block_number from names where k in (select n from numbers)",
        "select k as block_number from names where not exists (select 1 from numbers where k = n)",
        "select block_number from numbers union all select k from names",
    ] {
        cluster.write("f.sql", sql);
        cluster.run("run f.sql --into t").exits(2).says("each bundle would give them again");
    }
    cluster.write("f.sql", "select k as block_number from names");
    cluster.run("run f.sql --into t").exits(2).says("it has no bundles");
    cluster.run("run double.sql --into t --whole names").exits(2).says("`--whole` names `names`");
    cluster.run("run double.sql --into names").exits(2).says("no run can overwrite");
}

#[test]
fn a_run_keeps_the_lookup_that_it_pinned_through_an_import_and_a_collection() {
    let cluster = with_numbers("--retention 0s", 3);
    import(&cluster, "factors", "factor\n2\n");
    cluster.write("f.sql", SCALED);
    cluster.with_workers_paused(|| {
        cluster.ok("run f.sql --into t --id old --detach");
        import(&cluster, "factors", "factor\n5\n");
        cluster.ok("gc");
        cluster.run("drop factors").exits(2).says("still needs");
    });
    cluster.ok("wait old");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
    let inputs = cluster.json::<TableDetail>("table t").written.remove(0).inputs;
    let inputs: Vec<_> =
        inputs.iter().map(|it| (it.table.name(), it.version.0, it.whole)).collect();
    assert_eq!(inputs, [("numbers", 1, false), ("factors", 1, true)]);

    cluster.ok("redo old");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 5));
}

#[test]
fn a_whole_table_has_no_part_in_ranges_and_is_not_read_while_it_is_rewritten() {
    let cluster = with_numbers("", 3);
    cluster.import_numbers("sparse", [1, 7]);
    cluster.write("factors.sql", "select block_number, n / 10 as factor from sparse where n = 70");
    cluster.ok("run factors.sql --into factors --skip-gaps");
    cluster.write("f.sql", SCALED);
    cluster.ok("run f.sql --into t --whole factors --id first");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 7));
    cluster.ok("redo first --into again");
    assert_eq!(cluster.numbers("again"), cluster.numbers("t"));

    cluster.run("run f.sql --into factors --whole factors").exits(2).says("cannot both");
    cluster.with_workers_paused(|| {
        cluster.ok("run factors.sql --into factors --blocks 7000:8000 --id busy --detach");
        cluster
            .run("run f.sql --into t --whole factors")
            .exits(2)
            .says("`busy` is still rewriting");
    });
}

#[test]
fn a_lookup_grows_by_appending_and_neither_doubles_nor_loses_rows_unasked() {
    let cluster = with_numbers("", 1);
    let rows = |line: &str| {
        let table: TableSummary = cluster.json(&format!("import names {line} --lookup"));
        (table.rows, table.pin.version.0)
    };
    cluster.write("a.csv", "k,name\n1,one\n2,two\n");
    cluster.write("a for windows.csv", "\u{feff}Names;\r\nK;Name\r\n1;one\r\n2;two\r\n");
    cluster.write("b.csv", "k,name\n3,three\n");
    cluster.write("bc.csv", "k,name\n3,three\n4,four\n");
    assert_eq!([rows("a.csv"), rows("'a for windows.csv'")], [(2, 1); 2]);
    assert_eq!([rows("b.csv --append"), rows("b.csv --append")], [(3, 2); 2]);
    cluster.run("import names bc.csv --lookup --append").exits(2).says("in the lookup twice");
    cluster.run("import names bc.csv --lookup").exits(2).says("2 rows, where the lookup has 3");
    assert_eq!(rows("bc.csv --replace"), (2, 3));
    cluster.ok("restore names");
    assert_eq!(query(&cluster, "select k from names"), ["1", "2", "3"]);

    cluster.run("import names numbers").exits(2).says("the table is a lookup");
    cluster.run("import numbers a.csv --lookup").exits(2).says("a source with blocks");
    cluster.run("import other a.csv").exits(2).says("`--lookup`");
    cluster.ok("export names exported");
    cluster.ok("import copy exported --lookup");
    assert_eq!(query(&cluster, "select * from copy"), query(&cluster, "select * from names"));
}

/// A source `logs` with one row, whose `address` is [`USDC`]'s, and the same as text in `hex_logs`.
pub fn import_usdc_logs(cluster: &Cluster) {
    let bytes = alloy_primitives::hex::decode(USDC).unwrap();
    let binary = Arc::new(BinaryArray::from_iter_values([bytes])) as ArrayRef;
    let text = Arc::new(StringArray::from_iter_values([USDC.to_lowercase()]));
    for (name, address) in [("logs", binary), ("hex_logs", text)] {
        let block = Arc::new(Int64Array::from(vec![0])) as ArrayRef;
        let logs = RecordBatch::try_from_iter([("block_number", block), ("address", address)]);
        write_parquet(&cluster.path(format!("{name}/0_to_999.parquet")), &logs.unwrap());
        cluster.ok(&format!("import {name} {name}"));
    }
}

#[test]
fn addresses_as_text_match_those_as_bytes_or_the_join_is_refused() {
    let cluster = Cluster::start("");
    import_usdc_logs(&cluster);
    import(&cluster, "tokens", &format!("address\n{USDC}\n"));
    cluster.ok("import text_tokens tokens.csv --lookup --text address");
    for (at, (tables, on, matches)) in [
        ("logs l join tokens t", "on l.address = t.address", true),
        ("logs l join tokens t", "using (address)", true),
        ("logs l join tokens t", "on l.address = unhex(t.address)", true),
        ("logs l join tokens t", "on hex(l.address) = t.address", false),
        ("logs l join text_tokens t", "on l.address = t.address", false),
        ("logs l join text_tokens t", "using (address)", false),
        ("logs l join text_tokens t", "on l.address = unhex(t.address)", true),
        ("logs l join text_tokens t", "on hex(l.address) = t.address", true),
        ("logs l", "where hex(address) in (select address from text_tokens)", true),
        ("logs l", "where address in (select address from text_tokens)", false),
        ("hex_logs l join tokens t", "on l.address = t.address", false),
        ("hex_logs l join tokens t", "on unhex(l.address) = t.address", true),
        ("hex_logs l join tokens t", "on l.address = hex(t.address)", true),
    ]
    .into_iter()
    .enumerate()
    {
        let sql = format!("select block_number from {tables} {on}");
        cluster.write("f.sql", &sql);
        let run = cluster.run(&format!("run f.sql --into t{at}"));
        if matches {
            run.exits(0);
            assert_eq!(query(&cluster, &format!("select * from t{at}")), ["0"], "{sql}");
            assert_eq!(query(&cluster, &sql), ["0"], "{sql}");
        } else {
            run.exits(2).says("is binary, but is compared with the text").says("unhex");
        }
    }
}

#[test]
fn a_text_key_with_a_checksum_is_refused_until_it_is_lowered_and_stays_as_it_is_in_output() {
    let cluster = Cluster::start("");
    import_usdc_logs(&cluster);
    for (name, address) in [("tokens", USDC), ("lowered", &USDC.to_lowercase())] {
        cluster.write("t.csv", format!("address,symbol\n{address},USDC\n"));
        cluster.ok(&format!("import {name} t.csv --lookup --text address"));
    }
    let advice = "lower(l.address) = lower(t.address)";
    for from in [
        "hex_logs l join tokens t on l.address = t.address",
        "hex_logs l left join tokens t using (address)",
        "hex_logs l join tokens t on l.address = t.address and block_number = length(symbol) - 4",
        "(select block_number, hex(address) as address from logs) l join tokens using (address)",
        "hex_logs l where l.address in (select t.address from tokens t)",
        "hex_logs l where l.address not in (select t.address from tokens t)",
    ] {
        cluster.write("f.sql", format!("select block_number from {from}"));
        cluster.run("run f.sql --into t").exits(2).says(USDC).says(advice);
    }
    let joined = |tables: &str, on: &str| {
        cluster.write("f.sql", format!("select block_number, t.address from {tables} on {on}"));
    };
    joined("hex_logs l join tokens t", advice);
    cluster.ok("run f.sql --into checksummed");
    assert_eq!(query(&cluster, "select address from checksummed"), [USDC]);

    // Here the capitals are the source's.
    joined("checksummed l join lowered t", "l.address = t.address");
    cluster.run("run f.sql --into t").exits(1).says(advice);
    joined("checksummed l join lowered t", advice);
    cluster.ok("run f.sql --into u");
    assert_eq!(query(&cluster, "select address from u"), [USDC.to_lowercase()]);

    cluster
        .write("f.sql", "select l.block_number from hex_logs l join checksummed using (address)");
    cluster.run("run f.sql --into v --whole checksummed").exits(2).says(advice);
}

/// A lookup `tokens`, and a source `logs` of 20 bundles whose row `n` has token `5 * n`.
pub fn import_tokens(cluster: &Cluster, count: i64) -> TableSummary {
    let addresses = |of: Vec<i64>| {
        let address = |token: i64| keccak256(token.to_le_bytes())[..20].to_vec();
        Arc::new(BinaryArray::from_iter_values(of.into_iter().map(address))) as ArrayRef
    };
    let numbers = |of: Vec<i64>| Arc::new(Int64Array::from(of)) as ArrayRef;
    let symbols = StringArray::from_iter_values((0..count).map(|token| format!("T{token}")));
    let tokens = [
        ("address", addresses((0..count).collect())),
        ("symbol", Arc::new(symbols)),
        ("decimals", numbers((0..count).map(|token| token % 19).collect())),
    ];
    write_parquet(&cluster.path("tokens.parquet"), &RecordBatch::try_from_iter(tokens).unwrap());
    let each = count / 5 / 20;
    for bundle in 0..20 {
        let rows = bundle * each..(bundle + 1) * each;
        let logs = [
            ("block_number", numbers(vec![bundle * 1000; each as usize])),
            ("address", addresses(rows.clone().map(|n| 5 * n).collect())),
            ("n", numbers(rows.collect())),
        ];
        let file = format!("logs/{}_to_{}.parquet", bundle * 1000, bundle * 1000 + 999);
        write_parquet(&cluster.path(file), &RecordBatch::try_from_iter(logs).unwrap());
    }
    cluster.ok("import logs logs");
    cluster.json("import tokens tokens.parquet --lookup")
}

/// How many rows of the table have the symbol and decimals of [`import_tokens`].
pub fn rightly_joined(cluster: &Cluster, table: &str) -> Vec<String> {
    let right = "symbol = 'T' || (5 * n) and decimals = 5 * n % 19";
    query(cluster, &format!("select count(*), count(*) filter (where {right}) from {table}"))
}

const JOIN: &str =
    "select block_number, n, symbol, decimals from logs left join tokens using (address)";

pub fn bytes_sent_by_the_store(cluster: &Cluster) -> u64 {
    let url = format!("{}/_/metrics", cluster.connection().store.endpoint.trim_end_matches('/'));
    let request = http_client(&url, None).unwrap().get(&url);
    let text = cluster.block_on(async { request.send().await?.text().await }).unwrap();
    let count = text.lines().find_map(|it| it.strip_prefix("rebundle_store_sent_bytes_total "));
    count.unwrap().parse().unwrap()
}

#[test]
fn five_million_tokens_are_fetched_once_for_a_workers_small_slots_and_its_later_runs() {
    let cluster = Cluster::start("--workers 1 --slots 3 --slot-memory 256MiB");
    let tokens = import_tokens(&cluster, 5_000_000);
    let logs = cluster.json::<TableSummary>("table logs");
    cluster.write("a.sql", JOIN);
    cluster.write("b.sql", JOIN.replace("left join tokens", "join tokens t"));
    let before = bytes_sent_by_the_store(&cluster);
    cluster.ok("run a.sql --into a");
    cluster.ok("run b.sql --into b");
    let read = bytes_sent_by_the_store(&cluster) - before - 2 * logs.bytes;
    // Once by the scheduler's check, and once by the worker.
    assert_eq!((read as f64 / tokens.bytes as f64).round(), 2.0);
    for table in ["a", "b"] {
        assert_eq!(rightly_joined(&cluster, table), ["1000000,1000000"]);
    }
}

#[test]
fn a_run_whose_lookups_pass_the_limit_is_refused_at_submit() {
    let cluster =
        Cluster::start_in(Shell::default().env("REBUNDLE_WORKER__LOOKUP_MEMORY", "8MiB"), "");
    import_tokens(&cluster, 100_000);
    cluster.write("all.sql", JOIN);
    let refused = cluster.run("run all.sql --into t --id all").exits(2);
    refused.says("`tokens` takes too much memory").says("is 2.0 MiB").says("worker.lookup_memory");
    cluster.run("status all").exits(2);

    cluster.write("some.sql", JOIN.replace("left join", "join") + " where decimals = 0");
    cluster.ok("run some.sql --into t");
    assert_eq!(rightly_joined(&cluster, "t"), ["1053,1053"]);
}

#[test]
fn runs_that_join_to_lookups_share_one_scan() {
    let cluster = Cluster::start("--workers 1 --slots 2");
    import_tokens(&cluster, 1_000_000);
    import(&cluster, "names", NAMES);
    let logs = cluster.json::<TableSummary>("table logs");
    cluster.write("a.sql", "select block_number, address, name from logs left join names on k = n");
    cluster.write("b.sql", "select block_number, address, n from logs");
    let before = cluster.with_workers_paused(|| {
        cluster.ok("run a.sql --into a --id a --detach");
        cluster.ok("run b.sql --into b --id b --detach");
        bytes_sent_by_the_store(&cluster)
    });
    cluster.ok("wait a");
    cluster.ok("wait b");
    let read = bytes_sent_by_the_store(&cluster) - before;
    assert!(read < logs.bytes * 3 / 2, "{read} bytes for a source of {}", logs.bytes);
}
