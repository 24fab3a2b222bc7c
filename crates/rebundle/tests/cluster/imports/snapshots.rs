//! An Iceberg or Delta table gives the rows that its own writer reads, or is refused.

use std::fs;

use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, ImportFlags, TableSummary};
use rebundle_testkit::{Cluster, python_script};
use serde_json::Value;

use super::upload_folder;

fn start() -> Cluster {
    Cluster::start("--workers 1 --slots 1")
}

/// Plays a scene of the script, and gives the table's address and rows.
fn write(cluster: &Cluster, scene: &str, root: &str) -> (String, Vec<Value>) {
    let root = if root.contains("://") { root.into() } else { cluster.path(root) };
    let mut script = python_script(include_str!("snapshots.py"));
    let output = script.current_dir(cluster.path("")).arg(scene).arg(root).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Compares `rows` with a query, with runs whose filters statistics could misjudge, and with an export.
#[track_caller]
fn assert_holds(cluster: &Cluster, table: &str, rows: &[Value]) {
    let all = |table: &str| -> Vec<Value> {
        cluster.json(&format!("query 'SELECT * FROM {table} ORDER BY n'"))
    };
    let assert_same = |table: &str, wanted: Vec<&Value>| {
        let found = all(table);
        assert_eq!(found.iter().zip(&wanted).find(|(a, b)| a != *b), None, "in {table}");
        assert_eq!(found.len(), wanted.len(), "in {table}");
    };
    assert!(rows.len() > 1000);
    assert_same(table, rows.iter().collect());
    let run = |condition: &str, passes: fn(&&Value) -> bool| {
        cluster.write("f.sql", format!("SELECT * FROM {table} WHERE {condition}"));
        cluster.ok("run f.sql --into filtered");
        assert_same("filtered", rows.iter().filter(passes).collect());
        cluster.ok("drop filtered");
    };
    run("n < 0 OR n = 8", |row| matches!(row["n"].as_i64(), Some(..0 | 8)));
    run("pool = '0xab'", |row| row["pool"] == "0xab");
    let exported = cluster.export(table);
    cluster.ok(&format!(
        "import exported '{}' --allow-duplicates --allow-missing-shards",
        exported.path().display()
    ));
    assert_same("exported", rows.iter().collect());
    cluster.ok("drop exported");
}

#[test]
fn an_iceberg_table_is_read_in_place_through_deletes_compaction_and_renames() {
    let (cluster, root) = (start(), "s3://rebundle/lake");
    let (location, rows) = write(&cluster, "iceberg", root);
    let first: TableSummary = cluster.json(&format!("import t {location}"));
    assert_eq!(first, cluster.json(&format!("import t {location}")));
    assert_holds(&cluster, "t", &rows);
    cluster.write("copy.sql", "SELECT block_number, n FROM t");
    cluster.ok("run copy.sql --into copy");

    // The same files now have other values under the same names.
    let (location, rows) = write(&cluster, "iceberg_swapped", root);
    cluster.ok(&format!("import t {location}"));
    assert_holds(&cluster, "t", &rows);
    // Its counts are the same, so they do not show that a table from before has its rows.
    cluster.ok("run copy.sql --into later");
    cluster.write("moved.sql", "SELECT * FROM copy");
    cluster.run("run moved.sql --into later").exits(2).says("`rebundle refresh copy`");
    cluster.ok("refresh copy");
    assert_eq!(cluster.numbers("copy")[..2], [(0, -1), (0, 0)]);

    let (location, rows) = write(&cluster, "iceberg_with_a_new_pool", root);
    for flag in ["--append", "--from-block 5", "--only x"] {
        cluster.run(&format!("import t {location} {flag}")).exits(2).says("imported whole");
    }
    cluster.ok(&format!("import t {location}"));
    assert_holds(&cluster, "t", &rows);
    assert_eq!(cluster.objects("uploads/default/t"), [""; 0]);
}

#[test]
fn rows_that_clickhouse_deleted_or_updated_are_left_out() {
    let cluster = start();
    for (table, root) in [("local", "lake"), ("stored", "s3://rebundle/lake")] {
        let (location, rows) = write(&cluster, "clickhouse", root);
        cluster.ok(&format!("import {table} {location}"));
        assert_eq!(rows.len(), 3800);
        assert_holds(&cluster, table, &rows);
    }
    assert_eq!(cluster.objects("uploads/default/stored").len(), 2, "those with deleted rows");
}

#[test]
fn files_without_field_ids_or_partition_columns_get_them_from_icebergs_metadata() {
    let cluster = start();
    write(&cluster, "iceberg_of_added_files", "lake");
    let (location, rows) = write(&cluster, "iceberg_from_hive", "lake");
    cluster.ok(&format!("import t {location}"));
    assert_holds(&cluster, "t", &rows);
    fs::remove_file(cluster.path("lake/plain.parquet")).unwrap();
    cluster.run(&format!("import t {location}")).exits(2).says("plain.parquet is missing");
}

#[test]
fn a_nested_field_is_renamed_and_what_cannot_be_applied_is_refused_by_name() {
    let cluster = start();
    let (location, rows) = write(&cluster, "iceberg_nested", "lake");
    cluster.ok(&format!("import t {location}"));
    assert_holds(&cluster, "t", &rows);
    for (scene, feature) in [
        ("iceberg_nested_and_dropped", "`gas` of `calls`"),
        ("iceberg_equality_deletes", "equality deletes"),
    ] {
        let (location, _) = write(&cluster, scene, "lake");
        cluster.run(&format!("import refused {location}")).exits(2).says(feature);
    }
}

#[test]
fn a_delta_table_is_read_in_place_from_its_checkpoint_with_its_partition_values() {
    let cluster = start();
    let (_, rows) = write(&cluster, "delta", "lake");
    upload_folder(&cluster, "lake");
    cluster.ok("import t s3://rebundle/lake/");
    assert_holds(&cluster, "t", &rows);
    let lookup: TableSummary = cluster.json("import whole lake --lookup");
    assert_eq!(lookup.rows, rows.len() as u64);

    let (_, rows) = write(&cluster, "delta_with_fewer_rows", "lake");
    upload_folder(&cluster, "lake");
    cluster.run("import t s3://rebundle/lake").exits(2).says("lacks 1 of the rows");
    cluster.ok("import t s3://rebundle/lake --replace");
    assert_holds(&cluster, "t", &rows);
    assert_eq!(cluster.objects("uploads/default/t"), [""; 0]);
}

#[test]
fn a_delta_tables_column_mapping_is_applied_and_a_log_that_is_not_understood_is_refused() {
    let cluster = start();
    let (_, rows) = write(&cluster, "delta_renamed", "lake");
    cluster.ok("import t lake");
    assert_holds(&cluster, "t", &rows);
    let stolen = r#"{"add": {"path": "file:///own.parquet", "size": 1}}"#;
    for (version, line, cause) in [
        (2, r#"{"protocol": {"minReaderVersion": 3, "readerFeatures": ["new"]}}"#, "`new`"),
        (2, r#"{"protocol": {"minReaderVersion": 4}}"#, "reader version 4"),
        (2, r#"{"remove": {"pa"#, "02.json: EOF"),
        (2, stolen, "outside the store"),
        (4, "{}", "lacks the commit of version 3"),
    ] {
        cluster.write(&format!("lake/_delta_log/{version:020}.json"), line);
        upload_folder(&cluster, "lake");
        cluster.run("import refused s3://rebundle/lake").exits(2).says(cause);
    }
}

#[test]
fn deltas_other_kinds_of_checkpoint_and_column_mapping_give_the_same_rows() {
    let cluster = start();
    for scene in
        ["delta_checkpoint_in_parts", "delta_checkpoint_with_a_sidecar", "delta_renamed_by_id"]
    {
        let (location, rows) = write(&cluster, scene, scene);
        cluster.ok(&format!("import {scene} {location}"));
        assert_holds(&cluster, scene, &rows);
    }
}

#[test]
fn rows_in_a_deletion_vector_are_left_out() {
    let cluster = start();
    let (_, rows) = write(&cluster, "delta_deletion_vectors", "lake");
    upload_folder(&cluster, "lake");
    cluster.ok("user add ann --write t");
    let first: TableSummary = cluster.json("import t s3://rebundle/lake --cluster ann.json");
    assert_eq!((first.rows, cluster.objects("uploads/default/t").len()), (5994, 2));
    assert_eq!(first, cluster.json("import t s3://rebundle/lake"));
    assert_holds(&cluster, "t", &rows);
}

#[test]
fn a_partitions_value_with_an_escaped_name_is_not_taken_for_null() {
    let cluster = start();
    let (location, _) = write(&cluster, "iceberg_escaped_partition", "lake");
    cluster.ok(&format!("import t {location}"));
    let sql = r#"select "chain-name" c from t order by block_number"#;
    assert_eq!(cluster.ok(&format!("query --csv '{sql}'")).stdout, "c\nbase\nx\n");
}

#[test]
fn a_partitions_value_in_a_struct_is_not_taken_for_null() {
    let cluster = start();
    let (location, _) = write(&cluster, "iceberg_nested_partition", "lake");
    cluster.run(&format!("import t {location}")).exits(2).says("`at.day` that only its metadata");
}

#[test]
fn a_copy_without_deleted_rows_wraps_no_time() {
    let cluster = start();
    let (location, _) = write(&cluster, "delta_with_a_far_time", "lake");
    cluster.run(&format!("import t {location}")).exits(2).says("until");
}

#[test]
fn an_iceberg_folder_is_known_wherever_it_has_its_files() {
    let cluster = start();
    write(&cluster, "iceberg_words", "lake");
    cluster.run("import t lake --raw-bytes wei").exits(2).says("belong to an Iceberg table");
}

#[test]
fn a_renamed_column_stays_little_endian() {
    let cluster = start();
    let (location, _) = write(&cluster, "iceberg_words", "lake");
    cluster.ok(&format!("import t {location} --little-endian wei"));
    cluster.ok(&format!("import t {}", write(&cluster, "iceberg_words_renamed", "lake").0));
    let sql = "select to_uint256(amount) = 5 a from t";
    assert_eq!(cluster.ok(&format!("query --csv '{sql}'")).stdout, "a\ntrue\n");
    cluster.ok(&format!("import t {}", write(&cluster, "iceberg_words_compacted", "lake").0));
    let sql = "select to_uint256(paid) = 5 a from t";
    assert_eq!(cluster.ok(&format!("query --csv '{sql}'")).stdout, "a\ntrue\n");
}

#[test]
fn a_snapshot_has_its_tables_order_and_types_and_not_its_files() {
    let cluster = start();
    let answer = |sql: &str| cluster.ok(&format!("query --csv '{sql}'")).stdout;
    cluster.ok(&format!("import i {}", write(&cluster, "iceberg_promoted", "lake").0));
    assert_eq!(answer("select * from i").lines().next(), Some("n,block_number,fee,later"));
    let wide = "select n + n a, cast(fee.price * fee.price as bigint) b, later + 1 c from i";
    assert_eq!(answer(wide), "a,b,c\n2147483648,281474943156225,\n");

    cluster.ok(&format!("import d {}", write(&cluster, "delta_with_int96", "delta").0));
    assert_eq!(
        answer("select * from d order by n"),
        "block_number,pool,n,at\n0,a,0,2026-01-01T12:00:00Z\n1,b,1,2026-01-01T12:00:00Z\n"
    );
}

#[test]
fn a_contracts_metadata_makes_no_iceberg_table() {
    let cluster = crate::with_numbers("", 1);
    std::fs::create_dir_all(cluster.path("project/metadata")).unwrap();
    cluster.write("project/metadata/Token.metadata.json", r#"{"language": "Solidity"}"#);
    cluster.ok("export numbers project/out");
    cluster.ok("import t project/out");
}

#[test]
fn iceberg_metadata_need_only_be_readable() {
    let cluster = start();
    cluster.ok(&format!("import t {}", write(&cluster, "iceberg_with_odd_metadata", "lake").0));
    assert_eq!(
        cluster.ok("query --csv 'select * from t order by 1'").stdout,
        "block_number,réseau,at,kind,fee\n\
         0,b,1969-12-31T23:59:59.999Z,1,0.5\n\
         1,c,1969-12-31T23:59:59.998Z,1,0.5\n"
    );
}

#[test]
fn a_manifest_need_not_repeat_its_tables_schema() {
    let cluster = start();
    let (location, rows) = write(&cluster, "iceberg_with_bare_manifests", "lake");
    cluster.ok(&format!("import t {location}"));
    assert_holds(&cluster, "t", &rows);
}

#[test]
fn only_a_delta_tables_newest_metadata_needs_a_schema() {
    let cluster = start();
    let (_, rows) = write(&cluster, "delta_of_a_pipeline", "lake");
    cluster.ok("import t lake");
    assert_holds(&cluster, "t", &rows);
    fs::remove_file(cluster.path(format!("lake/_delta_log/{:020}.json", 1))).unwrap();
    cluster.run("import early lake").exits(2).says("no schema");
}

#[test]
fn a_lookup_follows_its_table_to_no_rows_and_back() {
    let cluster = crate::with_numbers("", 1);
    for table in ["iceberg", "delta"] {
        let (full, rows) = write(&cluster, table, table);
        rebundle_testkit::copy_folder(&cluster.path(table), &cluster.path(format!("full_{table}")));
        cluster.ok(&format!("import {table} {full} --lookup"));
        let sql = format!("select * from numbers where n not in (select n from {table})");
        cluster.write("f.sql", sql);
        cluster.ok(&format!("run f.sql --into {table}_allowed"));

        let (empty, _) = write(&cluster, &format!("{table}_emptied"), table);
        cluster.run(&format!("import {table} {empty}")).exits(2).says("`--replace`");
        cluster.run(&format!("import blocks {empty}")).exits(2).says("has no rows");
        cluster.ok(&format!("import {table} {empty} --replace"));
        cluster.ok(&format!("refresh {table}_allowed"));
        assert_eq!(cluster.numbers(&format!("{table}_allowed")), cluster.numbers("numbers"));

        let full = if table == "delta" { "full_delta" } else { &full };
        let again: TableSummary = cluster.json(&format!("import {table} {full}"));
        assert_eq!(again.rows, rows.len() as u64);
    }
}

#[test]
fn renamed_columns_do_not_limit_a_tables_files() {
    let cluster = start();
    write(&cluster, "delta_with_long_names", "lake");
    upload_folder(&cluster, "lake");
    cluster.ok("import t s3://rebundle/lake");
    cluster.write("f.sql", "select block_number, block_number as n from t");
    cluster.ok("run f.sql --into copy");
    assert_eq!(
        cluster.numbers("copy"),
        Vec::from_iter((0..46_000).step_by(100).map(|it| (it, it)))
    );
}

#[test]
fn a_snapshots_files_are_not_appended_over_http() {
    let cluster = start();
    write(&cluster, "delta", "lake");
    upload_folder(&cluster, "lake");
    cluster.ok("import whole s3://rebundle/lake --lookup");
    let files = cluster.block_on(cluster.client().table_files(&"whole".parse().unwrap()));
    let whole = Import::try_from(files.unwrap()).unwrap();
    let put = |file: usize, append: bool| {
        let (client, mut part) = (cluster.client(), whole.clone());
        part.listing.files = vec![whole.listing.files[file].clone()];
        let revision = cluster.block_on(client.revision(Collection::Tables)).unwrap();
        let flags = ImportFlags { append, ..ImportFlags::default() };
        cluster.block_on(client.import(&"t".parse().unwrap(), &part, flags, revision))
    };
    put(0, false).unwrap();
    let refusal = put(1, true).unwrap_err().to_string();
    assert!(refusal.contains("imported whole"), "{refusal}");
}

#[test]
fn a_delta_partitions_time_is_in_the_zone_that_its_file_records() {
    let cluster = start();
    write(&cluster, "delta_with_recorded_zones", "lake");
    upload_folder(&cluster, "lake");
    for (table, location) in [("a", "lake"), ("b", "s3://rebundle/lake")] {
        // The first file records none.
        cluster.ok(&format!("import {table} {location} --partition-zone UTC"));
        let sql = format!("query --csv 'select t.at, count(*) n from {table} t group by 1'");
        assert_eq!(cluster.ok(&sql).stdout, "at,n\n2026-07-01T12:00:00Z,7\n");
    }
}

/// deltalake logs 13:00 UTC with the same text.
#[test]
fn a_delta_partitions_time_of_an_unknown_zone_is_refused_until_that_is_named() {
    let cluster = start();
    write(&cluster, "delta_written_in_paris", "lake");
    cluster.run("import t lake").exits(2).says("`rebundle import t lake --partition-zone UTC`");
    cluster.run("import t lake --partition-zone Paris").exits(2).says("is no time zone");
    cluster.run("table t").exits(2);
    for (table, zone, hour) in [("a", "UTC", 13), ("b", "Europe/Paris", 12), ("c", "-03:00", 16)] {
        cluster.ok(&format!("import {table} lake --partition-zone {zone}"));
        let found = cluster.ok(&format!("query --csv 'select t.at from {table} t'")).stdout;
        assert_eq!(found, format!("at\n2026-01-01T{hour}:00:00Z\n"));
    }
}
