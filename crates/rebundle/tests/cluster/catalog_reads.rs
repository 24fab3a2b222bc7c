//! An analyst reads files through a catalog, and any catalog will do.

use rebundle_model::api::nodes::Role;
use rebundle_model::connection::{Connection, StoreAccess};
use rebundle_testkit::{Condition, Proxy};
use serde_json::json;

use crate::revocation::{read_json, with_analysts};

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
