//! The folder of a Delta, Hudi or Iceberg table also holds rows that the table no longer has.

use std::fs;

use rebundle_testkit::Cluster;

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
