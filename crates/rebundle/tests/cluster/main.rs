//! Tests on real processes, through the binary, as users meet them.

mod admission;
mod apply;
mod black_box;
mod catalog_reads;
mod chance;
mod changing_sources;
mod checks;
mod clickhouse;
mod commands;
mod commits;
mod comparisons;
mod copies;
mod crowds;
mod declare;
mod dialects;
mod diff;
mod done_runs;
mod dry_runs;
mod durability;
mod exactness;
mod filters;
mod hash_keys;
mod http_api;
mod iceberg_catalog;
mod iceberg_readers;
mod iceberg_rows;
mod imports;
mod inspections;
mod isolation;
mod known_issues;
mod late_requests;
mod limits;
mod lineage;
mod long_values;
mod lost_files;
mod manual;
mod odd_columns;
mod on_minio;
mod oracle;
mod params;
mod per_bundle;
mod permissions;
mod python;
mod python_cuts;
mod python_failures;
mod python_packages;
mod python_sandbox;
mod python_types;
mod reading;
mod real_data;
mod refresh;
mod refusals;
mod repairs;
mod resuming;
mod revocation;
mod revoked_midway;
mod runs;
mod settings;
mod shrinking;
mod sql_memory;
mod stages;
mod stale_nodes;
mod store_faults;
mod store_policy;
mod stored_types;
mod stored_words;
mod strict_requests;
mod submit_order;
mod tables;
mod unchanged;
mod undo;
mod uneven_restores;
mod unrecorded;
mod up;
mod upgrades;
mod web;
mod whole_tables;
mod workers;

use rebundle_model::api::nodes::Role;
use rebundle_model::api::tables::TableDetail;
use rebundle_testkit::{Cluster, Proxy};

/// A cluster with a source `numbers` of this many bundles, and functions that multiply its `n`:
/// `double.sql` and `triple.sql`.
fn with_numbers(options: &str, bundles: u64) -> Cluster {
    add_numbers(Cluster::start(options), bundles)
}

fn add_numbers(cluster: Cluster, bundles: u64) -> Cluster {
    cluster.import_numbers("numbers", 0..bundles);
    cluster.write("double.sql", "select block_number, n * 2 as n from numbers\n");
    cluster.write("triple.sql", "select block_number, n * 3 as n from numbers\n");
    cluster
}

/// In front of the only catalog, or else the only scheduler, for commands with `--cluster far.json`.
fn gateway(cluster: &Cluster, role: Role) -> Proxy {
    let mut far = cluster.connection();
    let url = if role == Role::Catalog { &mut far.catalogs[0] } else { &mut far.schedulers[0] };
    let gateway = cluster.block_on(Proxy::start(url["http://".len()..].parse().unwrap()));
    *url = gateway.url();
    cluster.write("far.json", serde_json::to_vec(&far).unwrap());
    gateway
}

/// How often any bundle of a target has been swapped.
fn swaps(cluster: &Cluster, table: &str) -> u64 {
    cluster.json::<TableDetail>(&format!("table {table}")).summary.pin.version.0
}
