//! An analyst reads files from the store by a catalog's leave, and any catalog will do.

use std::process::Command;

use rebundle_model::api::nodes::Role;
use rebundle_model::connection::{Connection, StoreAccess};
use rebundle_testkit::{Condition, Proxy, numbers, python};
use serde_json::json;

use crate::revocation::{read, read_json, with_analysts};

#[test]
fn an_analysts_commands_and_iceberg_readers_take_no_byte_from_a_catalog() {
    const READERS: &str = "
import json
import polars as pl
from pyiceberg.catalog.rest import RestCatalog
ann = json.load(open('ann.json'))
table = RestCatalog('it', uri=ann['iceberg_uri'], token=ann['iceberg_token']).load_table('default.t')
print(sum(table.scan().to_arrow()['n'].to_pylist()))
print(pl.scan_iceberg(table, storage_options=table.config).collect()['n'].sum())";
    let cluster = with_analysts("");
    let relayed = || cluster.metric(Role::Catalog, "rebundle_catalog_relayed_bytes_total");
    let sum: i64 = numbers(0..2, |n| n).iter().map(|it| it.1).sum();
    for (table, sum) in [("numbers", sum), ("t", 2 * sum)] {
        let query = format!("query --csv 'select sum(n) as n from {table}' --cluster ann.json");
        assert_eq!(cluster.ok(&query).stdout, format!("n\n{sum}\n"));
        cluster.ok(&format!("export {table} copy_of_{table} --cluster ann.json"));
    }
    let mut readers = Command::new(python());
    readers.args(["-c", READERS]).current_dir(cluster.path(""));
    let output = readers.env("AWS_EC2_METADATA_DISABLED", "true").output().unwrap();
    assert_eq!(output.stdout, format!("{0}\n{0}\n", 2 * sum).as_bytes(), "{output:?}");
    assert_eq!(relayed(), 0.0);

    let by_a_plain_client = read(&cluster, &read_json(&cluster, "ann.json").store).unwrap();
    assert!(relayed() >= by_a_plain_client as f64);
}

/// The active catalog lists the files, and then fails each read as one that died, froze or is
/// stopping would.
#[test]
fn an_analysts_read_goes_on_at_the_next_catalog() {
    let cluster = with_analysts("--catalogs 2");
    let ann = read_json(&cluster, "ann.json");
    let active_url = || cluster.node(Role::Catalog, |node| node.active).url.unwrap();
    let active = active_url();
    let link = cluster.block_on(Proxy::start(active["http://".len()..].parse().unwrap()));
    let route = |url: &String| if *url == active { link.url() } else { url.clone() };
    let catalogs = ann.catalogs.iter().map(route).collect();
    let reads = &*format!("GET /{}/", ann.store.bucket).leak();
    let store = StoreAccess { endpoint: link.url(), ..ann.store.clone() };
    cluster.write("ann.json", json!(Connection { catalogs, store, ..ann }).to_string());

    let query = "query --csv 'select sum(n) from t'";
    let sum = cluster.ok(query).stdout;
    for (turn, condition) in [
        Condition::Strands(reads, 1),
        Condition::Stalls(reads, 1),
        Condition::Refuses((reads, ""), ("503 Service Unavailable", "ServiceUnavailable")),
    ]
    .into_iter()
    .enumerate()
    {
        let spoiled = link.spoiled();
        link.set(condition);
        let [query, export, verify] = [query, &format!("export t out{turn}"), "verify t"]
            .map(|command| cluster.spawn(&format!("{command} --cluster ann.json")));
        assert_eq!(query.finish().exits(0).stdout, sum);
        export.finish().exits(0);
        verify.finish().exits(0);
        // The proxy does not count refusals, and a command begins at whichever catalog is active.
        assert!(
            link.spoiled() > spoiled
                || matches!(condition, Condition::Refuses(..))
                || active_url() != active
        );
    }
}
