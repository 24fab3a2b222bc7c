//! Files that ClickHouse wrote read right, or are refused.

use rebundle_testkit::{Cluster, python, python_script};
use serde_json::{Value, json};

fn with_files() -> Cluster {
    let cluster = Cluster::start(&format!("--python {} --workers 1", python()));
    let mut write = python_script(include_str!("clickhouse.py"));
    write.current_dir(cluster.path(""));
    assert!(write.status().unwrap().success());
    cluster
}

/// The values of `x`, on which `run` and `query` must agree.
#[track_caller]
fn values(cluster: &Cluster, x: &str, from: &str) -> Value {
    let select = format!("SELECT block_number, {x} AS x FROM {from}");
    cluster.write("f.sql", &select);
    cluster.ok("run f.sql --into t");
    let query = |select: &str| {
        let line = format!("{select} ORDER BY block_number");
        let output = cluster.command("query --json").arg(line).output().unwrap();
        let rows: Vec<Value> = serde_json::from_slice(&output.stdout).expect(select);
        rows.iter().map(|row| row["x"].clone()).collect::<Value>()
    };
    let stored = query("SELECT * FROM t");
    assert_eq!(stored, query(&select), "{select}");
    cluster.ok("drop t");
    stored
}

#[test]
fn hex_text_in_binary_columns_is_text() {
    let cluster = with_files();
    cluster.ok("import logs text");
    let (a, b) = (format!("0x{}", "ab".repeat(32)), format!("0x{}", "01".repeat(32)));
    assert_eq!(values(&cluster, "hash", "logs"), json!([a, b, "", null, null]));
    assert_eq!(
        values(&cluster, "input", &format!("logs WHERE hash = '{b}'")),
        json!(["0xdeadbeef"])
    );
    assert_eq!(
        values(&cluster, "topics[2]", "logs WHERE bare LIKE 'AB%'"),
        json!([b, null, null, null])
    );
    let bytes = format!("0x{}", "ab".repeat(20));
    assert_eq!(
        values(&cluster, "address", &format!("logs WHERE address = {bytes}")),
        json!([bytes])
    );

    cluster.ok("import logs later --append");
    assert_eq!(values(&cluster, "hash", "logs"), json!([a, b, "", null, null, null]));

    cluster.ok("import old old");
    assert_eq!(
        values(&cluster, "input", &format!("old WHERE hash = '{a}'")),
        json!(["0x30783132", "0xff00"])
    );
    cluster.ok("import raw text --raw-bytes input");
    assert_eq!(values(&cluster, "input", "raw WHERE block_number = 1"), json!(["0x3078"]));
}

#[test]
fn wide_integers_are_named_at_import_and_then_read_as_the_chains_own() {
    let cluster = with_files();
    let refused = |options: &str| cluster.run(&format!("import txs {options}")).exits(2);
    refused("numbers").says("`value`, `change`, `gas`, `hash`").says("--little-endian");
    refused("numbers --little-endian value,change,gas").says("whether `hash` holds");
    refused("numbers --little-endian valeu").says("did you mean `value`");
    refused("numbers --little-endian value --raw-bytes value").says("both");
    refused("nested").says("`values`");
    refused("nested --little-endian values").says("toString");
    cluster.run("table txs").exits(2);

    cluster.ok("import txs numbers --little-endian value,change,gas --raw-bytes hash");
    let largest = "115792089237316195423570985008687907853269984665640564039457584007913129639934";
    let wanted = json!(["1500000000000000000", "256", null, largest]);
    assert_eq!(values(&cluster, "uint256_to_text(value)", "txs"), wanted);
    assert_eq!(values(&cluster, "int256_to_text(change)", "txs"), json!(["-5", "5", "0", null]));
    // Neither a row group's bounds nor a sieve may see the stored bytes.
    let filter = format!("txs WHERE value = 0x{:064x}", 256);
    assert_eq!(values(&cluster, "gas", &filter), json!([format!("0x{:032x}", 256)]));
    let hash: String = (0..32).map(|byte| format!("{byte:02x}")).collect();
    assert_eq!(values(&cluster, "hash", &filter), json!([format!("0x{hash}")]));

    let code = "def transform(batch):
    rows = batch.select(['block_number'])
    return rows.append_column('n', [int.from_bytes(it, 'big') for it in batch['gas'].to_pylist()])";
    cluster.write("f.py", code);
    assert!(cluster.ok("run f.py --from txs --into p --dry-run").stdout.contains("256"));
    cluster.ok("run f.py --from txs --into p");
    assert_eq!(cluster.numbers("p"), [(1, 7), (2, 256), (3, 0), (4, 1)]);
}
