//! The folder of a Delta, Hudi or Iceberg table also holds rows that the table no longer has.

use std::fs;

use rebundle_testkit::Cluster;
use serde_json::json;

use super::coverage::write;
use super::source_versions::both_ways;

#[test]
fn no_part_of_a_table_is_imported_unless_it_was_only_appended_to() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (table, part, log, removal) in [
        ("delta", "chain=eth", "_delta_log/0.json", Some(r#"{"remove": {"path": "b"}}"#)),
        ("hudi", "2024/01", ".hoodie/0.commit", None),
        ("iceberg", "data", "metadata/v1.metadata.json", Some(r#"{"deleted-data-files": "1"}"#)),
    ] {
        write(&cluster, &format!("{table}/{part}/a"), 0..1000);
        let log = cluster.path(table).join(log);
        fs::create_dir_all(log.parent().unwrap()).unwrap();
        fs::write(&log, "{}").unwrap();
        for root in both_ways(&cluster, table) {
            for how in [String::new(), format!("/{part}"), format!(" --only '{part}/*'")] {
                cluster.run(&format!("import t {root}{how}")).exits(2).says("replaced or deleted");
            }
            cluster.ok(&format!("import t {root}/{part} --only '*.parquet'"));
        }
        let Some(removal) = removal else { continue };
        fs::write(&log, removal).unwrap();
        for root in both_ways(&cluster, table) {
            cluster
                .run(&format!("import t {root} --only '*.parquet'"))
                .exits(2)
                .says("has replaced");
        }
    }
}

fn write_log(cluster: &Cluster, path: &str, text: &str) {
    fs::create_dir_all(cluster.path(path).parent().unwrap()).unwrap();
    cluster.write(path, text);
}

#[test]
fn a_table_is_found_in_a_folder_that_is_named_as_a_partition() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (lake, tables) in [("few", 2), ("many", 20)] {
        for n in 0..tables {
            write(&cluster, &format!("{lake}/part={n}/kind=a/x"), n * 1000..n * 1000 + 1000);
        }
        cluster.ok(&format!("import {lake} {lake}"));
        write_log(&cluster, &format!("{lake}/part=1/_delta_log/0.json"), "{}");
        for root in both_ways(&cluster, lake) {
            for part in ["", "/part=1/kind=a"] {
                cluster.run(&format!("import t {root}{part}")).exits(2).says("a Delta table");
            }
        }
    }
}

#[test]
fn a_checkpoint_or_a_rollback_shows_that_a_table_was_not_only_appended_to() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let import = |table: &str| cluster.run(&format!("import {table} {table} --only '*.parquet'"));
    for (remove, code) in [("null", 0), ("named_struct('path', 'b')", 2)] {
        write(&cluster, "delta/a", 0..1000);
        let actions = format!(
            "select case when n = 1 then {remove} when n = 2 then named_struct('path', 'c') end as remove from range(2) t(n)"
        );
        super::write_query(&cluster, "delta/_delta_log/3.checkpoint", &actions);
        import("delta").exits(code);
    }
    write(&cluster, "iceberg/data/a", 0..1000);
    for (current, code) in [(8, 0), (7, 2)] {
        let snapshots = r#"[{"snapshot-id": 7}, {"snapshot-id": 8, "parent-snapshot-id": 7}]"#;
        let metadata = format!(r#"{{"current-snapshot-id": {current}, "snapshots": {snapshots}}}"#);
        write_log(&cluster, "iceberg/metadata/v1.metadata.json", &metadata);
        import("iceberg").exits(code);
    }
}

#[test]
fn earlier_metadata_shows_what_an_expired_snapshot_descended_from() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    write(&cluster, "iceberg/data/a", 0..1000);
    let import = || cluster.run("import t iceberg --only '*.parquet'");
    // Each snapshot with its parent. The last is current.
    let write_metadata = |version: u8, all: &[(u8, Option<u8>)]| {
        let snapshots =
            all.iter().map(|(id, parent)| json!({"snapshot-id": id, "parent-snapshot-id": parent}));
        let current = all.last().unwrap().0;
        let metadata =
            json!({"current-snapshot-id": current, "snapshots": Vec::from_iter(snapshots)});
        write_log(
            &cluster,
            &format!("iceberg/metadata/v{version}.metadata.json"),
            &metadata.to_string(),
        );
    };
    // Java keeps an expired parent's ID, and pyiceberg does not.
    for parent in [Some(8), None] {
        write_metadata(10, &[(7, None), (9, parent)]);
        write_metadata(9, &[(7, None), (8, Some(7)), (9, Some(8))]);
        import().exits(0);
        // The table was replaced by 8.
        write_metadata(9, &[(8, None), (9, Some(8))]);
        import().exits(2).says("nothing shows");
    }
}

/// The file `b` was rolled back, its snapshot has expired, and the metadata that showed it is gone.
#[test]
fn known_issue_a_forgotten_rollback_passes_for_appends() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    write(&cluster, "iceberg/data/a", 0..1000);
    write(&cluster, "iceberg/data/b", 1000..2000);
    let only = json!({"snapshot-id": 7, "summary": {"total-data-files": "1"}});
    let metadata = json!({"current-snapshot-id": 7, "snapshots": [only]});
    write_log(&cluster, "iceberg/metadata/v9.metadata.json", &metadata.to_string());
    cluster.ok("import t iceberg --only '*.parquet'");
    assert_eq!(
        cluster.ok("query --csv 'select max(block_number) as n from t'").stdout,
        "n\n1999\n"
    );
}

#[test]
fn a_hidden_folder_that_cannot_be_walked_is_no_outage() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for n in 0..20 {
        write(&cluster, &format!("many/part={n}/x"), n * 1000..n * 1000 + 1000);
    }
    std::os::unix::fs::symlink(".", cluster.path("many/_latest")).unwrap();
    cluster.ok("import many many");
}
