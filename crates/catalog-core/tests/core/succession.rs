//! A table's readers follow its successors, however long ago it was purged.

use rebundle_catalog_core::{Edit, refresh};
use rebundle_model::api::lineage::Lineage;

use crate::harness::{Harness, id};
use crate::marks::decoded;

fn lineage(catalog: &Harness, table: &str) -> Lineage {
    let all = refresh::lineage(&catalog.state, Default::default()).unwrap();
    all.into_iter().find(|it| it.table == id(table)).unwrap()
}

/// `volume` has read `v2`, which was published as `swaps`, replaced and purged.
fn with_a_purged_source() -> Harness {
    let mut catalog = decoded();
    catalog.derive("second", "logs", "v2", 0..3);
    catalog.derive("sums", "v2", "volume", 0..3);
    catalog.publish("v2", "swaps").unwrap();
    catalog.derive("third", "logs", "v3", 0..3);
    catalog.publish("v3", "swaps").unwrap();
    catalog.purge();
    catalog
}

#[test]
fn a_reader_follows_a_purged_tables_successor_also_after_an_upgrade() {
    let mut catalog = with_a_purged_source();
    assert_eq!(lineage(&catalog, "volume").sources, [id("swaps")]);
    catalog.make_anew("successors", "successor/");
    assert_eq!(lineage(&catalog, "volume").sources, [id("swaps")]);
}

#[test]
fn a_reader_doubts_a_later_bearer_of_a_dropped_name_also_after_an_upgrade() {
    let mut catalog = decoded();
    catalog.derive("sums", "swaps", "volume", 0..3);
    catalog.edit(Edit::Drop(id("swaps"))).unwrap();
    catalog.derive("second", "logs", "swaps", 0..3);
    catalog.publish("swaps", "trades").unwrap();
    catalog.purge();
    catalog.derive("draft", "logs", "swaps", 0..3);
    let doubts =
        |catalog: &Harness| format!("{:?}", lineage(catalog, "volume")).contains("is `trades` now");
    assert!(doubts(&catalog), "{:?}", lineage(&catalog, "volume"));
    for prefix in ["dropped/", "departure/"] {
        catalog.make_anew("successors", prefix);
        assert!(doubts(&catalog));
    }
}

#[test]
fn known_issue_a_reader_follows_the_successor_of_a_table_that_format_1_purged() {
    let mut catalog = with_a_purged_source();
    catalog.make_anew("edits", "edit/");
    for prefix in ["departure/", "successor/"] {
        catalog.make_anew("successors", prefix);
    }
    assert_eq!(lineage(&catalog, "volume").sources, [], "it should be `swaps`");
}
