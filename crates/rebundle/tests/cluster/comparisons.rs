//! Where nothing proves that a new export is whole, workers check that each bundle keeps every old row.

use itertools::Itertools;
use object_store::ObjectStoreExt;
use rebundle_model::api::nodes::Role;
use rebundle_model::state::Change;
use rebundle_testkit::{Cluster, Output};
use serde_json::Value;

use crate::reading::file_of;
use crate::upgrades::edit_state;

/// Three bundles. Each row is there twice.
const ROWS: &str =
    "select value / 2 * 10 as block_number, value / 2 as n, 1 / (value / 2 + 3.0)::double as x
    from range(600)";

/// Its file's name says nothing of its blocks.
fn import(cluster: &Cluster, name: &str, sql: &str) {
    cluster
        .ok(&format!("query '{}' --out {name}.parquet", sql.replace("ROWS", &format!("({ROWS})"))));
    cluster.ok(&format!("import {name} {name}.parquet"));
}

fn run(cluster: &Cluster, sql: &str, source: &str, options: &str) -> Output {
    cluster.write("f.sql", sql.replace("SOURCE", source));
    cluster.run(&format!("run f.sql {options}"))
}

fn rows(cluster: &Cluster, table: &str) -> Vec<String> {
    let csv = cluster.ok(&format!("query --csv 'select * from {table}'")).stdout;
    csv.lines().skip(1).map(str::to_owned).sorted().collect()
}

fn with_old_export(options: &str) -> Cluster {
    let cluster = Cluster::start(options);
    import(&cluster, "old", "select * from ROWS");
    cluster
}

const COPY: &str = "select * from SOURCE";

#[test]
fn an_export_that_lacks_a_row_or_a_value_changes_nothing_until_it_is_declared() {
    let cluster = with_old_export("");
    let changed = |column, value| {
        format!(
            "select * replace (case when n = 150 then {value} else {column} end as {column}) from ROWS"
        )
    };
    let exports = [
        "select * from ROWS where n <> 150".to_owned(),
        "select * from ROWS where n <> 150 union all select distinct * from ROWS where n = 150"
            .into(),
        changed("n", "999999"),
        changed("n", "null"),
        changed("x", "null"),
        changed("x", "x * 1.000000001"),
        changed("block_number", "1501"),
    ];
    for (at, export) in exports.iter().enumerate() {
        let (new, table) = (format!("new{at}"), format!("t{at}"));
        let (into, way_on) = (format!("--into {table}"), format!("declare {new} --replaces old"));
        // Where a block has fewer rows, the declaration would be false.
        let hint = match at {
            0 | 1 | 6 => "with fewer rows, first in blocks 1500:1501".into(),
            _ => format!("`rebundle {way_on}`"),
        };
        run(&cluster, COPY, "old", &into).exits(0);
        import(&cluster, &new, export);
        let dry = run(&cluster, COPY, &new, &format!("{into} --dry-run")).exits(0).stdout;
        assert!(dry.contains("Every old row must be kept"), "{dry}");
        run(&cluster, COPY, &new, &into)
            .exits(1)
            .says("Every old row must be kept")
            .says("would lose rows or values of block 1500")
            .says(&hint)
            .says("The run has changed nothing");
        run(&cluster, COPY, &new, &format!("--into next{at}")).exits(0);
        cluster
            .run(&format!("publish next{at} --as {table}"))
            .exits(2)
            .says("lacks rows or values of block 1500")
            .says(&hint);
        assert_eq!(rows(&cluster, &table), rows(&cluster, "old"), "{export}");
        cluster.ok(&way_on);
        run(&cluster, COPY, &new, &into).exits(0);
        assert_eq!(rows(&cluster, &table), rows(&cluster, &new), "{export}");
    }
}

#[test]
fn an_export_with_every_row_passes_whatever_its_order_stamps_and_further_rows() {
    let cluster = with_old_export("");
    import(&cluster, "turned", "select * from ROWS order by n desc");
    import(&cluster, "fuller", "select * from ROWS union all select 1505, -1, 0.5::double");
    let total = "select min(block_number) as block_number, sum(x) as x from SOURCE group by n % 7";
    let cases = [
        (COPY, "fuller", COPY),
        ("select *, now() as made from SOURCE", "turned", "select *, now() as made from SOURCE"),
        (COPY, "fuller", "select *, n + 1 as next from SOURCE"),
        (total, "turned", total),
        (
            "select sum(x) as x, count(*) as n from SOURCE",
            "turned",
            "select sum(x) as x, count(*) as n from SOURCE",
        ),
        // As another order of a sum may.
        (COPY, "turned", "select block_number, n, x * (1 + 4e-16::double) as x from SOURCE"),
    ];
    for (at, (before, export, after)) in cases.into_iter().enumerate() {
        for table in [format!("t{at}"), format!("u{at}")] {
            run(&cluster, before, "old", &format!("--into {table}")).exits(0);
        }
        run(&cluster, after, export, &format!("--into t{at} --evolve-schema")).exits(0);
        run(&cluster, after, export, &format!("--into next{at}")).exits(0);
        cluster.ok(&format!("publish next{at} --as u{at}"));
        let count = |table| rows(&cluster, &format!("(select count(*) from {table}{at})"));
        assert_eq!(count("t"), count("u"), "{after}");
    }
    assert_eq!(rows(&cluster, "t0"), rows(&cluster, "fuller"));
}

#[test]
fn a_published_table_needs_each_old_column_in_a_type_that_holds_its_values() {
    let cluster = with_old_export("");
    import(&cluster, "new", "select * from ROWS");
    run(&cluster, COPY, "old", "--into t").exits(0);
    let cases = [
        ("block_number, n", Some("lacks the column `x`")),
        ("block_number, n, x::float as x", Some("lacks rows or values")),
        ("x, n::int as n, block_number", None),
    ];
    for (at, (columns, refusal)) in cases.into_iter().enumerate() {
        let sql = format!("select {columns} from SOURCE");
        run(&cluster, &sql, "new", &format!("--into next{at}")).exits(0);
        let said = cluster.run(&format!("publish next{at} --as t"));
        match refusal {
            Some(text) => {
                said.exits(2).says(text).says(&format!("next{at} --as t --allow-shrink`"))
            }
            None => said.exits(0),
        };
        assert_eq!(rows(&cluster, "(select block_number, n, x from t)"), rows(&cluster, "old"));
    }
}

#[test]
fn a_bundle_whose_hashes_outgrow_the_slot_is_compared_in_shares() {
    let cluster = Cluster::start("--workers 1 --slots 1 --slot-memory 256MiB");
    let export =
        |n: &str, rows| format!("select value % 1000 as block_number, {n} as n from range({rows})");
    import(&cluster, "old", &export("value", 1_500_000));
    import(&cluster, "spoilt", &export("nullif(value, 700123)", 1_500_001));
    import(&cluster, "fuller", &export("value", 1_500_001));
    run(&cluster, COPY, "old", "--into t").exits(0);
    run(&cluster, COPY, "spoilt", "--into t").exits(1).says("rows or values of block 123");
    run(&cluster, COPY, "fuller", "--into t").exits(0);
    assert_eq!(rows(&cluster, "(select count(n) as n from t)"), ["1500001"]);
}

#[test]
fn a_held_file_that_is_lost_gives_way_to_a_declared_export() {
    let cluster = with_old_export("");
    import(&cluster, "new", "select * from ROWS union all select 1505, -1, 0.5::double");
    run(&cluster, COPY, "old", "--into t --id first").exits(0);
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.delete(&file_of(&cluster, "first.1000.0"))).unwrap();
    run(&cluster, COPY, "new", "--into t")
        .exits(1)
        .says("cannot be read")
        .says("`rebundle verify t`")
        .says("`rebundle declare new --replaces old`");
    cluster.ok("declare new --replaces old");
    run(&cluster, COPY, "new", "--into t").exits(0);
    assert_eq!(rows(&cluster, "t"), rows(&cluster, "new"));
}

#[test]
fn a_half_done_run_of_an_earlier_release_stays_resumable_if_it_would_lose_rows() {
    let cluster = with_old_export("");
    import(&cluster, "new", "select * from ROWS where n < 200 or n = 299");
    run(&cluster, COPY, "old", "--into t").exits(0);
    run(&cluster, COPY, "new", "--into between --id between").exits(0);
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let last = file_of(&cluster, "between.2000.0");
    let bytes = cluster.block_on(async { store.get(&last).await?.bytes().await }).unwrap();
    // The declaration stands for that release's laxer rule.
    cluster.ok("declare new --replaces old");
    cluster.block_on(store.delete(&last)).unwrap();
    run(&cluster, COPY, "between", "--into t --id half").exits(1).says("2 committed");
    cluster.block_on(store.put(&last, bytes.into())).unwrap();
    cluster.ok("restore new");
    edit_state(&cluster, Role::Scheduler, async |state| {
        let key = "live/run/half".to_owned();
        let mut header: Value =
            serde_json::from_slice(&state.get(&key).await.unwrap().unwrap()).unwrap();
        header.as_object_mut().unwrap().remove("has_forecast").unwrap();
        vec![Change::put(key, &header)]
    });

    cluster.ok("resume half");
    let said = cluster.run("wait half").exits(1).says("`rebundle declare new --replaces old`");
    said.says("`rebundle resume half` does that");
    assert_eq!(rows(&cluster, "t"), rows(&cluster, "old"));
    for command in ["declare new --replaces old", "resume half", "wait half"] {
        cluster.ok(command);
    }
    assert_eq!(rows(&cluster, "t"), rows(&cluster, "new"));
}
