//! pyiceberg and Polars get exactly the committed rows.

use rebundle_model::api::nodes::Role;
use rebundle_model::api::runs::BundleState;
use rebundle_testkit::{Cluster, ROWS_PER_BUNDLE, STANDARD_FAULTS, Signal, eventually, numbers};
use serde_json::{Value, json};

use crate::iceberg_readers::{Readers, load, located};
use crate::with_numbers;

fn table(name: &str) -> Value {
    json!({ "table": format!("default.{name}") })
}

#[test]
fn readers_follow_rewrites_rollbacks_and_publishes_and_travel_in_time() {
    let cluster = with_numbers("", 4);
    let mut readers = Readers::start(&cluster);
    cluster.ok("run double.sql --into t --id first");
    assert_eq!(readers.numbers(table("t")), numbers(0..4, |n| n * 2));

    cluster.ok("run triple.sql --into t --id second --blocks 2k:");
    let mixed = [numbers(0..2, |n| n * 2), numbers(2..4, |n| n * 3)].concat();
    assert_eq!(readers.numbers(table("t")), mixed);
    cluster.ok("rollback second");
    assert_eq!(readers.numbers(table("t")), numbers(0..4, |n| n * 2));
    assert_eq!(readers.numbers(json!({ "table": "default.t", "run": "second" })), mixed);

    cluster.write("text.sql", "select block_number, 'n' || n as n from numbers where n = 10");
    cluster.ok("run text.sql --into next");
    cluster.ok("publish next --as t --allow-shrink");
    assert_eq!(readers.rows(table("t")), [json!({ "block_number": 1000, "n": "n10" })]);
    cluster.ok("run double.sql --into dex.swaps");
    let browsed = readers.ask(&json!({ "do": "browse" }));
    assert_eq!(browsed, json!({ "default": ["t"], "dex": ["swaps"] }));
}

#[test]
fn a_filter_on_a_time_or_a_date_plans_only_the_files_that_can_pass() {
    let cluster = with_numbers("", 24);
    // Blocks are 12 s apart, and each hundredth has a row. Before 1970, bounds are negative.
    let time = "to_timestamp_seconds(block_number * 12 - 86400)";
    let day = format!("case when n <> 75 then cast({time} as date) end");
    cluster.write("f.sql", format!("select block_number, {time} as at, {day} as day from numbers"));
    cluster.ok("run f.sql --into t");
    let mut readers = Readers::start(&cluster);
    for (filter, files_and_rows) in [
        ("at >= '1970-01-02T05:00:00+00:00' and at < '1970-01-02T06:00:00+00:00'", [2, 3]),
        ("at <= '1969-12-31T00:00:00+00:00'", [1, 1]),
        ("day = '1970-01-01'", [8, 71]),
        ("day is null", [1, 1]),
    ] {
        let planned = readers.ask(&json!({ "do": "plan", "table": "default.t", "where": filter }));
        assert_eq!(planned, json!(files_and_rows), "{filter}");
    }
    assert_eq!(readers.rows(table("t")).len(), 240);
}

#[test]
fn in_the_middle_of_a_rewrite_each_bundle_is_all_old_or_all_new() {
    const BUNDLES: u64 = 30;
    let cluster = with_numbers("", BUNDLES);
    let mut readers = Readers::start(&cluster);
    cluster.ok("run double.sql --into t");
    assert_eq!(readers.numbers(table("t")), numbers(0..BUNDLES, |n| n * 2));

    // Two swaps a second keep the rewrite going until a read has caught it halfway.
    cluster.ok(&format!("{STANDARD_FAULTS} --jobs-per-minute 120"));
    cluster.ok("run triple.sql --into t --id rewrite --detach");
    let mut mixed_reads = 0;
    loop {
        let before = cluster.status("rewrite");
        let rows = readers.numbers(table("t"));
        assert_eq!(rows.len() as u64, BUNDLES * ROWS_PER_BUNDLE);
        let mut new = 0;
        let bundles = before.bundles.as_ref().unwrap();
        for ((bundle, rows), status) in
            (0..).zip(rows.chunks(ROWS_PER_BUNDLE as usize)).zip(bundles)
        {
            if rows == numbers([bundle], |n| n * 3) {
                new += 1;
            } else {
                assert_eq!(rows, numbers([bundle], |n| n * 2));
                assert_ne!(status.state, BundleState::Committed, "a load missed bundle {bundle}");
            }
        }
        mixed_reads += usize::from(0 < new && new < BUNDLES);
        if mixed_reads == 5 {
            cluster.ok(STANDARD_FAULTS);
        }
        if before.state.has_ended() {
            assert_eq!(new, BUNDLES);
            break;
        }
    }
    assert!(mixed_reads > 0, "no read fell inside the rewrite");
}

#[test]
fn an_added_column_is_null_in_older_bundles_and_absent_from_older_snapshots() {
    let cluster = with_numbers("", 2);
    let mut readers = Readers::start(&cluster);
    let ends = "from numbers where n % 10 = 0";
    cluster.write("narrow.sql", format!("select block_number, n {ends}"));
    cluster.write("wide.sql", format!("select 'new' as tag, n, block_number {ends}"));
    cluster.write("text.sql", format!("select block_number, 'text' as n, 'new' as tag {ends}"));
    cluster.ok("run narrow.sql --into t --id narrow");
    cluster.ok("run wide.sql --into t --blocks 1k: --evolve-schema");
    cluster.run("run text.sql --into t --evolve-schema").exits(2).says("`n` is string");

    let expected = [
        json!({ "block_number": 0, "n": 0, "tag": null }),
        json!({ "block_number": 1000, "n": 10, "tag": "new" }),
    ];
    assert_eq!(readers.rows(table("t")), expected);
    let narrow = readers.rows(json!({ "table": "default.t", "run": "narrow" }));
    assert_eq!(narrow[1], json!({ "block_number": 1000, "n": 10 }));
}

#[test]
fn a_table_without_rows_keeps_its_columns() {
    let cluster = with_numbers("", 2);
    let mut readers = Readers::start(&cluster);
    cluster.ok("faults --drop-request 1");
    cluster.ok("run double.sql --into t --id first --detach");
    assert_eq!(readers.numbers(table("t")), []);
    assert_eq!(load(&cluster, "t")["snapshots"], json!([]));

    cluster.ok("faults --clear");
    cluster.ok("wait first");
    assert_eq!(readers.numbers(table("t")), numbers(0..2, |n| n * 2));
    cluster.write("none.sql", "select block_number, n from numbers where n < 0");
    cluster.ok("run none.sql --into t --allow-shrink");
    assert_eq!(readers.numbers(table("t")), []);
    assert_eq!(load(&cluster, "t")["schemas"][0]["fields"][1]["name"], "n");
}

#[test]
fn every_column_type_reads_back_exactly() {
    let columns = [
        ("true", json!(true)),
        ("cast(-7 as int)", json!(-7)),
        ("arrow_cast(255, 'UInt8')", json!(255)),
        ("arrow_cast(4294967295, 'UInt32')", json!(u32::MAX)),
        ("arrow_cast('18446744073709551615', 'UInt64')", json!("18446744073709551615")),
        ("cast(1.5 as real)", json!(1.5)),
        ("cast(0.1 as double)", json!(0.1)),
        ("cast('-12.34' as decimal(5, 2))", json!("-12.34")),
        ("cast('1234567890.12' as decimal(18, 2))", json!("1234567890.12")),
        ("cast(repeat('9', 38) as decimal(38, 0))", json!("9".repeat(38))),
        ("date '2024-02-29'", json!("2024-02-29")),
        ("time '23:59:59.000001'", json!("23:59:59.000001")),
        ("timestamp '2024-02-29 01:02:03.000004'", json!("2024-02-29 01:02:03.000004")),
        (
            "arrow_cast('2024-02-29T03:02:03+02:00', 'Timestamp(s, \"+02:00\")')",
            json!("2024-02-29 01:02:03+00:00"),
        ),
        ("'é' || chr(0)", json!("é\0")),
        ("unhex('00ff')", json!("0x00ff")),
        (
            "arrow_cast(arrow_cast(unhex('00ff01'), 'Binary'), 'FixedSizeBinary(3)')",
            json!("0x00ff01"),
        ),
        ("[1, null, 3]", json!([1, null, 3])),
        ("map(['k'], [1])", json!([["k", 1]])),
        (
            "named_struct('a b', 1, 'c', [named_struct('d', 'x')])",
            json!({ "a b": 1, "c": [{ "d": "x" }] }),
        ),
        ("cast(null as varchar)", json!(null)),
    ];
    let cluster = with_numbers("", 1);
    let select: Vec<_> =
        (0..).zip(&columns).map(|(i, (sql, _))| format!("{sql} as c{i}")).collect();
    let select = select.join(",\n");
    cluster.write("f.sql", format!("select block_number, {select} from numbers where n = 0"));
    cluster.ok("run f.sql --into t");
    let rows = Readers::start(&cluster).rows(table("t"));
    assert_eq!(rows.len(), 1);
    for (i, (sql, expected)) in columns.iter().enumerate() {
        assert_eq!(&rows[0][format!("c{i}")], expected, "{sql}");
    }
}

#[test]
fn a_one_bundle_query_opens_no_other_bundles_files() {
    let cluster = with_numbers("", 3);
    cluster.import_numbers("numbers", [499, 500, 1700]);
    cluster.ok("run double.sql --into t --id r --skip-gaps");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let others = cluster.objects("tables").into_iter();
    for key in others.filter(|key| key.contains("/data/") && !key.contains("/r.499000.")) {
        let key = key.into();
        cluster.block_on(object_store::ObjectStoreExt::delete(&store, &key)).unwrap();
    }
    let request = json!({ "table": "default.t", "blocks": [499_000, 500_000] });
    assert_eq!(Readers::start(&cluster).numbers(request), numbers([499], |n| n * 2));
}

#[test]
fn any_catalog_serves_the_newest_rows_and_the_same_snapshots_after_a_takeover() {
    let cluster = with_numbers("--catalogs 2", 2);
    let mut readers = Readers::start(&cluster);
    let through = |url: &str| json!({ "table": "default.t", "uri": format!("{url}/iceberg") });
    cluster.ok("run double.sql --into t");
    let first = load(&cluster, "t")["snapshots"][0].clone();
    let old = cluster.node(Role::Catalog, |node| node.active);
    let standby = cluster.node(Role::Catalog, |node| !node.active).url.unwrap();
    assert_eq!(readers.numbers(through(&standby)), numbers(0..2, |n| n * 2));

    cluster.signal(old.pid, Signal::STOP);
    // This one arrives while no catalog is active.
    assert_eq!(readers.numbers(through(&standby)), numbers(0..2, |n| n * 2));
    cluster.ok("run triple.sql --into t");

    // The deposed process wakes to a request. It may fail it, but not answer from the past.
    let (old_url, token) = (old.url.unwrap(), cluster.connection().iceberg_token);
    let url = format!("{old_url}/iceberg/v1/namespaces/default/tables/t");
    let http = rebundle_client::http_client(&url, None).unwrap();
    let ask = async || {
        let answer = http.get(&url).bearer_auth(token.expose()).send().await?;
        answer.error_for_status()?.json::<Value>().await
    };
    let wake = async { cluster.signal(old.pid, Signal::CONT) };
    let (woken, ()) = cluster.block_on(async { tokio::join!(ask(), wake) });
    let loaded = woken.unwrap_or_else(|_| eventually("it is back", || cluster.block_on(ask())));
    assert_eq!(loaded["metadata"]["last-sequence-number"], 4);
    assert_eq!(loaded["metadata"]["snapshots"][0], first);

    eventually("its address passes requests on", || cluster.block_on(ask()));
    assert_eq!(readers.numbers(through(&old_url)), numbers(0..2, |n| n * 3));
}

/// Waits for a table's first metadata without asking the catalog, and gives the table's location.
fn wait_for_metadata(cluster: &Cluster) -> String {
    eventually("the metadata is written", || {
        let keys = cluster.objects("tables");
        let table = keys.iter().find_map(|key| key.strip_suffix("/metadata/version-hint.text"));
        table.map(|table| format!("s3://rebundle/{table}")).ok_or(keys.clone())
    })
}

#[test]
fn a_finished_table_is_readable_with_only_the_store_running() {
    let mut cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t");
    let location = wait_for_metadata(&cluster);
    let shown = located(&cluster, "t");
    assert_eq!(shown.location, location);
    let metadata = shown.metadata_location.unwrap();
    assert!(cluster.ok("table t").stdout.contains(&metadata));

    cluster.kill();
    let server = cluster.spawn("store --config cluster/nodes/store.toml");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let list = || cluster.block_on(object_store::ObjectStore::list_with_delimiter(&store, None));
    eventually("the store answers", || list().map_err(|error| (server.stderr(), error)));
    let mut readers = Readers::start(&cluster);
    for place in [location, metadata] {
        assert_eq!(readers.numbers(json!({ "table": place })), numbers(0..3, |n| n * 2));
    }
}

#[test]
fn metadata_that_a_crash_left_unwritten_is_written_without_a_load() {
    let mut cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t");
    wait_for_metadata(&cluster);
    // Leaves the store as a crash just after the last commit would have.
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    for key in cluster.objects("tables").into_iter().filter(|key| key.contains("/metadata/")) {
        let key = key.into();
        cluster.block_on(object_store::ObjectStoreExt::delete(&store, &key)).unwrap();
    }
    cluster.kill();
    cluster.up("");
    let request = json!({ "table": wait_for_metadata(&cluster) });
    assert_eq!(Readers::start(&cluster).numbers(request), numbers(0..3, |n| n * 2));
}
