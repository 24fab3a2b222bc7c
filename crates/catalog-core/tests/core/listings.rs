//! A source's versions share the pages of their listings.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_catalog_core::{Command, Edit, read};
use rebundle_model::layout::UploadKey;
use rebundle_model::table::{SourceFile, TableVersion};
use serde_json::json;

use crate::harness::{DATA_BUCKET, Harness, RETENTION, id};
use crate::uploads::upload;

impl Harness {
    /// Of each retained version.
    fn listings(&self, name: &str) -> BTreeMap<u64, Vec<SourceFile>> {
        let table = self.table(name);
        let listing = |it| read::listing(&self.state, table.id, TableVersion(it), DATA_BUCKET);
        (table.oldest.0..=table.version.0).map(|it| (it, listing(it).unwrap().files)).collect()
    }

    /// Stores the only source as formats 1 to 5 did.
    pub fn unshare_listings(&mut self, name: &str) {
        let (table, listings) = (self.table(name).id, self.listings(name));
        let (records, mut holds) = (&mut self.state.records, BTreeMap::new());
        records.retain(|key, _| !key.contains("/page") && !key.contains("/listing/"));
        let mut put = |key, value| records.insert(key, serde_json::to_vec(&value).unwrap());
        for (version, files) in listings {
            for (page, files) in files.chunks(500).enumerate() {
                put(format!("in/{table}/files/{version:020}/{page:010}"), json!(files));
            }
            let places = Vec::from_iter(files.iter().filter_map(|it| UploadKey::parse(&it.key)));
            let digests = Vec::from_iter(places.iter().map(|it| it.digest));
            let held = json!({ "version": version, "digests": digests });
            put(format!("in/{table}/uploads/{version:020}"), held);
            for UploadKey { digest, serial, .. } in places {
                let references = holds.entry(digest).and_modify(|it| *it += 1).or_insert(1);
                let upload = json!({ "serial": serial, "references": references });
                put(format!("upload/{name}/{digest}"), upload);
            }
        }
    }

    fn state_bytes(&self) -> usize {
        self.state.records.values().map(Vec::len).sum()
    }
}

#[test]
fn an_append_its_undo_and_their_expiry_cost_what_they_change() {
    let mut catalog = Harness::new();
    let mut files =
        upload(&mut catalog, "logs", &Vec::from_iter((1..5000).filter(|it| *it != 2500)));
    catalog.import_files("logs", files.clone()).unwrap();
    let whole = catalog.state_bytes();
    let cheaply = |catalog: &mut Harness, action: &dyn Fn(&mut Harness)| {
        let before = catalog.state_bytes();
        let read = catalog.records_read_by(action);
        let stored = catalog.state_bytes().saturating_sub(before);
        println!("{read} records read, and {stored} bytes stored beside {whole}");
        assert!(read < 500 && stored < whole / 25);
    };
    for bundle in [5000, 0, 2500] {
        files.extend(upload(&mut catalog, "logs", &[bundle]));
        cheaply(&mut catalog, &|it| drop(it.import_files("logs", files.clone()).unwrap()));
    }
    cheaply(&mut catalog, &|it| drop(it.edit(restore()).unwrap()));
    catalog.wait(RETENTION);
    cheaply(&mut catalog, &Harness::expire);
    assert_eq!(
        catalog.listings("logs").into_values().map(|it| it.len()).collect::<Vec<_>>(),
        [5000]
    );
}

fn restore() -> Edit {
    Edit::Restore { name: id("logs"), other: None, data_bucket: DATA_BUCKET.into() }
}

#[test]
fn each_version_keeps_its_files_and_just_their_uploads_through_any_edits_and_an_upgrade() {
    for seed in 0..8 {
        let (mut rng, mut catalog) = (ChaCha8Rng::seed_from_u64(seed), Harness::new());
        let (mut bundles, mut expected) = (BTreeSet::from([2000]), BTreeMap::new());
        for round in 0..8 {
            let start = rng.random_range(0..600);
            let changed = start..start + rng.random_range(1..[3, 600][round % 2]);
            bundles = &bundles ^ &changed.collect();
            let mut files = upload(&mut catalog, "logs", &Vec::from_iter(bundles.clone()));
            catalog.import_files("logs", files.clone()).unwrap();
            let table = catalog.table("logs");
            let file = rng.random_range(0..files.len());
            files[file].origin.chunk_crcs = vec![7];
            catalog
                .command(Command::AddChecksums(table.id, table.version, vec![files[file].clone()]))
                .unwrap();
            expected.insert(table.version.0, files);
            if round > 0 && rng.random_bool(0.3) {
                catalog.edit(restore()).unwrap();
                expected.insert(table.version.0 + 1, expected[&(table.version.0 - 1)].clone());
            }
            if round as u64 == seed {
                catalog.unshare_listings("logs");
                catalog.migrate("listings");
            }
            catalog.wait(RETENTION / rng.random_range(1..5));
            catalog.collect();
            expected = expected.split_off(&catalog.table("logs").oldest.0);
            assert!(catalog.listings("logs") == expected, "seed {seed}");
            let listed = BTreeSet::from_iter(expected.values().flatten().map(|it| &it.key));
            assert!(catalog.bucket.keys().eq(listed), "seed {seed}");
        }
        catalog.edit(Edit::Drop(id("logs"))).unwrap();
        catalog.wait(RETENTION);
        catalog.collect();
        let is_left = |key: &&String| key.starts_with("in/") || key.starts_with("upload/");
        assert_eq!((catalog.bucket.len(), catalog.state.records.keys().find(is_left)), (0, None));
    }
}
