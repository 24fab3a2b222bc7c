//! `query`, `export`, `verify` and `redo`.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use object_store::ObjectStoreExt;
use rebundle_model::api::runs::RunStatus;
use rebundle_testkit::{Cluster, Signal, eventually, numbers, write_parquet};
use serde_json::{Value, json};

use crate::iceberg_readers::Readers;

fn with_table() -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..5);
    cluster.write("f.sql", "select block_number, n * 2 as n from numbers");
    cluster.ok("run f.sql --into t --id first");
    cluster
}

pub fn file_of(cluster: &Cluster, job: &str) -> object_store::path::Path {
    let status: Value = cluster.json(&format!("job {job}"));
    status["files"][0]["key"].as_str().unwrap().into()
}

#[test]
fn a_query_answers_as_a_table_csv_or_json() {
    let cluster = with_table();
    let sql = "select t.n, unhex('00ff') as b, 'a,\\\"b' as s, null as nothing \
               from t join numbers using (block_number) where numbers.n = 10";
    let query = |options| cluster.ok(&format!("query \"{sql}\" {options}"));
    assert_eq!(query("").stdout, "n   b       s     nothing\n20  0x00ff  a,\"b  null\n");
    assert_eq!(query("--csv").stdout, "n,b,s,nothing\n20,0x00ff,\"a,\"\"b\",\n");
    let expected = json!([{ "n": 20, "b": "0x00ff", "s": "a,\"b", "nothing": null }]);
    assert_eq!(query("--json").json::<Value>(), expected);

    let nested = "query \"select {b: [0x00ff, null::bytea], d: 1.5::decimal(9, 2)} as s\"";
    assert_eq!(cluster.ok(nested).stdout, "s\n{b: [0x00ff, null], d: 1.50}\n");
    let expected = json!([{ "s": { "b": ["0x00ff", null], "d": "1.50" } }]);
    assert_eq!(cluster.json::<Value>(nested), expected);

    let beyond_json = "query \"select ['NaN'::double, '-inf'::double, 1e300::double, null] as d, \
                       0.1::real as r, map([0x01], [map([2], [0x03])]) as m\"";
    let expected =
        json!([{ "d": ["NaN", "-inf", 1e300, null], "r": 0.1, "m": { "0x01": { "2": "0x03" } } }]);
    assert_eq!(cluster.json::<Value>(beyond_json), expected);

    assert_eq!(cluster.ok("query 'select n from t where n < 0' --csv").stdout, "n\n");
    assert_eq!(cluster.json::<Value>("query 'select n from t where n < 0'"), json!([]));
    cluster.run("query 'select * from numbrs'").exits(2).says("did you mean `numbers`?");
    cluster.run("query \"copy t to 'out.csv'\"").exits(2);
    assert!(!cluster.path("out.csv").exists());
}

#[test]
fn a_query_writes_a_whole_parquet_file_or_leaves_the_old_one() {
    let cluster = with_table();
    let read = || {
        let script = "import pyarrow.parquet as pq; t = pq.read_table('o.parquet')\n\
                      print(t.column_names, t.num_rows, t.slice(0, 1).to_pylist())";
        let output = rebundle_testkit::python_script(script).current_dir(cluster.path("")).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    let sql = "select t.n, numbers.n, 0x00ff::bytea as b, 'a' as s, 1.5::decimal(9, 2) as d, null as z \
               from t join numbers using (block_number) where numbers.n = 10";
    let written: Value = cluster.json(&format!("query \"{sql}\" --out o.parquet"));
    assert_eq!(written, json!({ "rows": 1 }));
    let whole = "['n', 'n_1', 'b', 's', 'd', 'z'] 1 [{'n': 20, 'n_1': 10, 'b': b'\\x00\\xff', 's': 'a', \
                 'd': Decimal('1.50'), 'z': None}]\n";
    assert_eq!(read(), whole);

    let files = || std::fs::read_dir(cluster.path("")).unwrap().count();
    let before = files();
    cluster.run("query 'select 1 / (n - 20) from t' --out o.parquet").says("zero");
    cluster.run("query 'select 1' --out o.csv").exits(2).says("--csv");
    cluster
        .run("query 'select 1' --out none/o.parquet")
        .exits(2)
        .says("cannot write none/o.parquet");
    assert_eq!((read(), files()), (whole.into(), before));

    cluster.ok("query 'select n from t where n < 0' --out o.parquet").says("Wrote 0 rows");
    assert_eq!(read(), "['n'] 0 []\n");
}

#[test]
fn an_airflow_run_id_names_its_run_in_commands_and_over_http() {
    const ID: &str = "manual__2027-01-05T09:30:00.25+00:00";
    let cluster = with_table();
    cluster.write("g.sql", "select block_number, n * 3 as n from numbers");
    for _try in 0..2 {
        cluster.ok(&format!("run g.sql --into t --id {ID}"));
    }
    assert_eq!(cluster.json::<Vec<RunStatus>>("runs").len(), 2);
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * 3));
    let connection = cluster.connection();
    let url = format!("{}/api/v1/runs/{ID}", connection.schedulers[0]);
    let get = rebundle_client::http_client(&url, None).unwrap().get(url);
    let get = get.bearer_auth(connection.token.expose());
    let status: RunStatus = cluster.block_on(async { get.send().await?.json().await }).unwrap();
    assert_eq!(status.counts.committed, 5);
    cluster.ok(&format!("rollback {ID}"));
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * 2));
}

#[test]
fn an_answer_keeps_its_values_apart_and_shows_no_error_as_one() {
    let cluster = with_table();
    let alike = "query \"select null::text as a, '' as b, ['x, y'] as c, ['x', 'y'] as d\" --csv";
    let printed = r#","","[""x, y""]","[""x"",""y""]""#;
    assert_eq!(cluster.ok(alike).stdout, format!("a,b,c,d\n{printed}\n"));

    let namesakes = "query 'select t.n, numbers.n, 0 as n_1 \
                     from t join numbers using (block_number) where numbers.n = 10'";
    assert_eq!(cluster.json::<Value>(namesakes), json!([{ "n": 20, "n_2": 10, "n_1": 0 }]));

    for time in ["from_unixtime(1700000000000000)", "[from_unixtime(1700000000000000)]"] {
        for format in ["", "--csv", "--json"] {
            cluster.run(&format!("query 'select {time} as x' {format}")).exits(1);
        }
    }
}

#[test]
fn a_query_reads_each_row_once_when_a_hot_file_is_shared_out() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let mut rows = 0;
    for (block, count) in [(0, 3), (1000, 700_001), (2000, 1), (3000, 50_000)] {
        let blocks: ArrayRef = Arc::new(Int64Array::from_value(block, count as usize));
        let n: ArrayRef = Arc::new(Int64Array::from_iter_values(rows..rows + count));
        let batch = RecordBatch::try_from_iter([("block_number", blocks), ("n", n)]).unwrap();
        write_parquet(&cluster.path(format!("hot/{block}.parquet")), &batch);
        rows += count;
    }
    cluster.ok("import hot hot");
    let counts = |filter: &str| -> Value {
        cluster.json(&format!("query 'select count(*) a, count(distinct n) b from hot {filter}'"))
    };
    for (filter, rows) in
        [("", rows), ("where block_number = 2000", 1), ("where block_number > 5000", 0)]
    {
        assert_eq!(counts(filter), json!([{ "a": rows, "b": rows }]), "{filter}");
    }
}

#[test]
fn bytes_are_not_taken_for_text_in_a_union_or_a_tuple() {
    let cluster = Cluster::start("");
    let query = |sql: &str| cluster.run(&format!("query \"{sql}\" --csv"));
    for (sql, answer) in [
        ("select 0x61 as b union select VALUE", "b\n0x61\n"),
        ("select (b, 1) in ((VALUE, 1)) as found from (select 0x61 as b)", "found\ntrue\n"),
    ] {
        query(&sql.replace("VALUE", "'0x61'")).exits(2).says("is binary, but");
        assert_eq!(query(&sql.replace("VALUE", "0x61")).exits(0).stdout, answer);
    }
}

#[test]
fn a_query_decodes_by_an_abi_file() {
    let cluster = Cluster::start("");
    let paid =
        json!({ "type": "event", "name": "Paid", "inputs": [{ "name": "fee", "type": "int32" }] });
    cluster.write("pool.json", json!([paid]).to_string());
    let decoded =
        "decode_event('pool.Paid', event_topic('Paid(int32)'), null, null, null, to_int256(-7))";
    let query = format!("query \"select e.* from (select {decoded} as e)\" --csv");
    assert_eq!(cluster.run(&format!("{query} --abi pool.json")).exits(0).stdout, "fee\n-7\n");
    cluster.run(&query).exits(2);
}

#[test]
fn a_query_on_blocks_opens_only_their_files() {
    let cluster = with_table();
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.delete(&file_of(&cluster, "first.2000.0"))).unwrap();
    for (filter, rows) in [
        ("block_number < 2000", 20),
        ("block_number between 999 and 1000", 2),
        ("block_number > 2999", 20),
        ("1999 = block_number or block_number >= 4999", 2),
    ] {
        let found: Vec<Value> = cluster.json(&format!("query 'select n from t where {filter}'"));
        assert_eq!(found.len(), rows, "{filter}");
    }
    assert_ne!(cluster.run("query 'select n from t where block_number <= 2000'").code, 0);
}

#[test]
fn verify_names_damaged_bundles_and_its_command_redoes_only_those() {
    let cluster = with_table();
    cluster.ok("verify t");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.delete(&file_of(&cluster, "first.1000.0"))).unwrap();
    cluster.block_on(store.put(&file_of(&cluster, "first.3000.0"), "other".into())).unwrap();

    cluster.run("export t out").exits(2).says("rebundle verify t");
    assert_eq!(std::fs::read_dir(cluster.path("out")).unwrap().count(), 0);
    cluster.run("query 'select sum(n) from t'").exits(2).says("rebundle verify");
    let verified = cluster.run("verify t").exits(1).says("2 damaged bundles");
    let command = verified.stderr.lines().last().unwrap().trim().strip_prefix("rebundle ").unwrap();
    assert_eq!(command, "redo first --into t --blocks 1000:2000 --blocks 3000:4000 --repair");

    assert_eq!(cluster.json::<RunStatus>(command).counts.total, 2);
    cluster.ok("verify t");
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * 2));
}

#[test]
fn files_that_were_restored_under_other_etags_are_sound() {
    let cluster = with_table();
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let uploaded = cluster.objects("uploads/default/numbers").remove(0).into();
    for file in [file_of(&cluster, "first.1000.0"), uploaded] {
        cluster.block_on(async {
            let bytes = store.get(&file).await.unwrap().bytes().await.unwrap();
            let mut upload = store.put_multipart(&file).await.unwrap();
            upload.put_part(bytes.into()).await.unwrap();
            upload.complete().await.unwrap();
        });
    }
    cluster.ok("verify t");
    cluster.ok("query 'select sum(n) from t'");
    assert_eq!(cluster.numbers("numbers"), numbers(0..5, |n| n));
    cluster.write("copy.sql", "select block_number, n from t");
    cluster.ok("run copy.sql --into copy");
    assert_eq!(cluster.numbers("copy"), numbers(0..5, |n| n * 2));
    cluster.ok("run copy.sql --into t --id second --rewrite");
    cluster.ok("rollback second");
    assert_eq!(cluster.numbers("t"), numbers(0..5, |n| n * 2));
}

#[test]
fn keys_that_the_store_refuses_are_named_and_are_no_outage() {
    let cluster = with_table();
    let mut connection = cluster.connection();
    connection.store.secret_key = "expired".to_owned().into();
    cluster.write("old.json", serde_json::to_string(&connection).unwrap());
    for line in ["query 'select sum(n) from t'", "export t out", "import l numbers"] {
        let refusal = cluster.run(&format!("{line} --cluster old.json")).exits(2);
        refusal.says("the store refused the connection file's keys");
    }
    cluster.ok("verify t --cluster old.json");
}

#[test]
fn damage_is_repaired_after_a_column_was_added_and_no_value_of_it_is_lost() {
    let cluster = with_table();
    cluster.write("wider.sql", r#"select 'new' as "a tag", block_number, n * 2 as n from numbers"#);
    cluster.ok("run wider.sql --into t --blocks 3k: --evolve-schema --id wider");
    let rows = || cluster.rows("t", &["block_number", "n", "a tag"]);
    let before = rows();
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let damage_and_repair = |job: &str, id: &str| {
        cluster.block_on(store.delete(&file_of(&cluster, job))).unwrap();
        let said = cluster.run("verify t").exits(1).stderr;
        let command = said.rsplit_once("rebundle ").unwrap().1.trim().to_owned();
        cluster.ok(&format!("{command} --id {id}"));
        cluster.ok("verify t");
        assert_eq!(rows(), before);
        command
    };
    assert_eq!(
        damage_and_repair("first.1000.0", "once"),
        "redo first --into t --blocks 1000:2000 --repair"
    );
    damage_and_repair("once.1000.0", "twice");
    assert_eq!(
        damage_and_repair("wider.3000.0", "wide"),
        "redo wider --into t --blocks 3000:4000 --repair"
    );
    let tagged = json!({ "table": "default.t", "blocks": [1000, 2000] });
    assert_eq!(
        Readers::start(&cluster).rows(tagged)[0],
        json!({ "block_number": 1000, "n": 20, "a tag": null })
    );

    for unasked in ["first", "first --blocks 3k:", "first --null-if-missing other"] {
        cluster.run(&format!("redo {unasked}")).exits(2).says("a tag: string (missing");
    }
    cluster.run("redo first --blocks 0: --null-if-missing 'a tag'").exits(2).says("would erase");
    cluster.ok("redo wider --null-if-missing 'a tag'");
    assert_eq!(rows(), before);
}

#[test]
fn an_updated_bundle_is_repaired_from_a_renamed_source_and_the_others_stay() {
    let cluster = with_table();
    cluster.write("copy.sql", "select block_number, n from t");
    cluster.write("add.sql", "select block_number, n + 1 as n from draft");
    cluster.ok("run copy.sql --into draft --id copy");
    cluster.ok("run add.sql --into draft --id add");
    cluster.ok("publish t --as doubled");
    cluster.ok("publish draft --as live");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.delete(&file_of(&cluster, "add.1000.0"))).unwrap();

    let said = cluster.run("verify live").exits(1).stderr;
    let commands: Vec<_> =
        said.lines().filter_map(|it| it.trim().strip_prefix("rebundle ")).collect();
    assert_eq!(commands.len(), 1, "{said}");
    for _ in 0..2 {
        cluster.ok(commands[0]);
    }
    cluster.ok("verify live");
    assert_eq!(cluster.numbers("live"), numbers(0..5, |n| n * 2 + 1));

    assert_eq!(cluster.json::<RunStatus>("redo first").table.name(), "doubled");
}

#[test]
fn an_interrupted_export_leaves_nothing_in_its_folder() {
    let cluster = with_table();
    let entries = || cluster.path("out").read_dir().into_iter().flatten().flatten();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut connection = cluster.connection();
    connection.store.endpoint = format!("http://{}", silent.local_addr().unwrap());
    cluster.write("silent.json", serde_json::to_string(&connection).unwrap());
    let export = cluster.spawn("export t out --cluster silent.json");
    eventually("it has begun each file", || {
        let begun = entries().flat_map(|staging| staging.path().read_dir().unwrap()).count();
        if begun == 5 { Ok(()) } else { Err(begun) }
    });
    export.stop(Signal::INT).exits(130);
    assert_eq!(entries().count(), 0);
}

#[test]
fn an_export_never_mixes_with_older_files() {
    let cluster = with_table();
    cluster.ok("export t out");
    cluster.run("export t out").exits(2).says("not empty");
}
