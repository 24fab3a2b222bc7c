//! What appends, each followed by a run, leave in the state.

use std::collections::BTreeMap;

use rebundle_catalog_core::censuses::{CensusId, Stamp, Stamps, Trust};
use rebundle_catalog_core::{Edit, PagedImport};
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{Listing, SourceFile, TableVersion};
use rebundle_model::{BundleId, BundleSet};

use crate::harness::{DATA_BUCKET, Harness, RETENTION, columns, id};
use crate::uploads::upload;

/// Each bundle has a census of its own.
fn stamps(files: &[SourceFile]) -> Stamps {
    let stamp =
        |it: &SourceFile| Stamp { census: CensusId(it.blocks.start), trust: Trust::Vouched };
    files.iter().map(|it| (it.blocks, stamp(it))).collect()
}

fn import(catalog: &mut Harness, files: &[SourceFile]) {
    let covered = BundleSet::covering(files.iter().map(|it| it.blocks));
    let import = PagedImport::new(Import {
        columns: vec![SourceColumn::new("block_number", "UInt32")],
        block_column: "block_number".into(),
        listing: Listing::whole(covered, files.to_vec()),
    });
    let (import, stamps, new_table) = (import.unwrap().into(), stamps(files), catalog.fresh().1);
    let (name, data_bucket) = (id("logs"), DATA_BUCKET.into());
    catalog.edit(Edit::Import { name, import, stamps, new_table, data_bucket }).unwrap();
}

#[test]
fn a_late_append_and_its_run_store_no_more_than_early_ones() {
    const ROUNDS: u64 = 50;
    let (mut catalog, mut files) = (Harness::new(), Vec::new());
    // Pages grow with the logarithm of a listing, and `listings.rs` bounds them.
    let bytes = |catalog: &Harness| -> u64 {
        let records = catalog.state.records.iter().filter(|(key, _)| !key.contains("/page"));
        records.map(|(key, value)| (key.len() + value.len()) as u64).sum()
    };
    let for_each_round = [2, 3, 4, 5].map(|part| {
        let before = bytes(&catalog);
        for bundle in part * ROUNDS..(part + 1) * ROUNDS {
            files.extend(upload(&mut catalog, "logs", &[bundle]));
            import(&mut catalog, &files);
            let run = format!("run-{bundle}");
            let open = catalog.submit(&run, "swaps", bundle..bundle + 1, columns(), &["logs"]);
            catalog.try_open(&open).unwrap();
            catalog.commit_each(&run, &[bundle], Some(5));
            catalog.close(&run);
        }
        (bytes(&catalog) - before) / ROUNDS
    });
    assert!(for_each_round[3] < for_each_round[0] * 11 / 10, "{for_each_round:?}");
    catalog.wait(RETENTION);
    catalog.collect();
    let lasting = bytes(&catalog) / (4 * ROUNDS);
    println!("{for_each_round:?} bytes for each round, of which {lasting} last");
    assert!(lasting < 4 << 10);
}

#[test]
fn each_retained_version_keeps_its_stamps_wherever_later_ones_differ() {
    let (mut catalog, mut expected) = (Harness::new(), BTreeMap::new());
    let mut files = upload(&mut catalog, "logs", &[3, 5, 7]);
    for bundle in [9, 0, 4, 5, 0, 9, 8] {
        match files.iter().position(|it| it.blocks == BundleId(bundle).blocks()) {
            Some(place) => drop(files.remove(place)),
            None => files.extend(upload(&mut catalog, "logs", &[bundle])),
        }
        import(&mut catalog, &files);
        catalog.wait(RETENTION / 4);
        catalog.expire();
        let table = catalog.table("logs");
        expected.insert(table.version.0, stamps(&files));
        for (version, its) in expected.range(table.oldest.0..) {
            assert_eq!(
                Stamps::load(&catalog.state, table.id, TableVersion(*version)).unwrap(),
                *its
            );
        }
    }
}
