//! The collection of local files that `import` uploaded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rebundle_catalog_core::collect::{self, OFFER_LIFE};
use rebundle_catalog_core::records::Table;
use rebundle_catalog_core::{Answer, Command, Config, Edit, Records, Sabotaged, Sighting, read};
use rebundle_model::layout::Digest;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BundleId, ProblemKind};

use crate::harness::{DATA_BUCKET, Harness, RETENTION, columns, id};

/// The first half of an import. Each number stands for the content of one file.
pub fn upload(catalog: &mut Harness, table: &str, contents: &[u64]) -> Vec<SourceFile> {
    let digests = contents.iter().map(|content| Digest((*content).into())).collect();
    let Ok(Answer::Uploads(places)) =
        catalog.command(Command::OfferUploads(id(table), digests, None))
    else {
        panic!("no places were offered")
    };
    let put = |(place, content): (_, &u64)| {
        let (key, etag) = (ToString::to_string(place), "etag".to_owned());
        catalog.bucket.insert(key.clone(), Sighting::Found { bytes: 1, etag: etag.clone() });
        let blocks = BundleId(*content).blocks();
        SourceFile {
            bucket: DATA_BUCKET.into(),
            key,
            bytes: 1,
            rows: 1,
            footer_crc: None,
            origin: Default::default(),
            etag,
            blocks,
        }
    };
    places.iter().zip(contents).map(put).collect()
}

fn import(catalog: &mut Harness, table: &str, contents: &[u64]) -> Vec<SourceFile> {
    let files = upload(catalog, table, contents);
    catalog.import_files(table, files.clone()).unwrap();
    files
}

fn kept_after(catalog: &mut Harness, wait: Duration, files: &[SourceFile]) -> Vec<bool> {
    catalog.wait(wait);
    catalog.collect();
    files.iter().map(|file| catalog.bucket.contains_key(&file.key)).collect()
}

fn is_garbage(records: &dyn Records, key: &str) -> bool {
    collect::garbage(records, Sabotaged::default(), &[key]).unwrap()[0]
}

#[test]
fn a_replaced_upload_stays_for_the_retention_time_and_for_runs_that_read_it() {
    let mut catalog = Harness::new();
    let first = import(&mut catalog, "logs", &[0, 1]);
    let second = import(&mut catalog, "logs", &[1, 2]);
    assert_eq!(first[1], second[0], "an unchanged file keeps its place");
    let open = catalog.submit("fix", "swaps", 1..2, columns(), &["logs"]);
    catalog.try_open(&open).unwrap();
    import(&mut catalog, "logs", &[1]);

    assert_eq!(kept_after(&mut catalog, RETENTION / 2, &first), [true, true]);
    assert_eq!(kept_after(&mut catalog, RETENTION / 2, &first), [false, true]);
    assert_eq!(kept_after(&mut catalog, 2 * OFFER_LIFE, &second), [true, true]);
    catalog.close("fix");
    assert_eq!(kept_after(&mut catalog, Duration::ZERO, &second), [true, false]);
}

#[test]
fn a_dropped_source_loses_the_uploads_that_its_successor_does_not_list() {
    let mut catalog = Harness::new();
    let files = import(&mut catalog, "logs", &[0, 1]);
    assert_eq!(import(&mut catalog, "logs", &[0, 1]), files);
    catalog.edit(Edit::Drop(id("logs"))).unwrap();
    import(&mut catalog, "logs", &[1]);
    assert_eq!(kept_after(&mut catalog, RETENTION, &files), [false, true]);
}

#[test]
fn an_import_in_progress_keeps_its_files_with_no_retention_and_across_a_restart() {
    let mut catalog = Harness::with(Config::default());
    import(&mut catalog, "logs", &[0]);
    let files = upload(&mut catalog, "logs", &[0, 1]);
    catalog.edit(Edit::Drop(id("logs"))).unwrap();
    catalog.restart();
    assert_eq!(kept_after(&mut catalog, OFFER_LIFE / 2, &files), [true, true]);
    catalog.import_files("logs", files).unwrap();
}

#[test]
fn an_interrupted_import_loses_its_files_to_the_next_version_or_to_time() {
    let mut catalog = Harness::new();
    import(&mut catalog, "logs", &[0]);
    let overtaken = upload(&mut catalog, "logs", &[1, 2]);
    let forgotten = upload(&mut catalog, "logs2", &[1]);
    import(&mut catalog, "logs", &[0]);
    assert_eq!(kept_after(&mut catalog, RETENTION, &overtaken), [true, true]);
    import(&mut catalog, "logs", &[2]);
    assert_eq!(kept_after(&mut catalog, RETENTION, &overtaken), [false, true]);
    assert_eq!(kept_after(&mut catalog, RETENTION, &forgotten), [true]);
    assert_eq!(kept_after(&mut catalog, OFFER_LIFE, &forgotten), [false]);
}

#[test]
fn an_import_that_was_given_up_on_is_refused_and_a_late_delete_spares_its_repeat() {
    let mut catalog = Harness::new();
    let slow = upload(&mut catalog, "logs", &[0]);
    catalog.wait(OFFER_LIFE);
    catalog.command(Command::WithdrawOffers(catalog.lapsed_offers())).unwrap();
    let refusal = catalog.import_files("logs", slow.clone()).unwrap_err();
    assert_eq!(refusal.kind, ProblemKind::Conflict);
    assert_eq!(read::tables(&catalog.state).unwrap(), []);

    let paused_collector = catalog.state.records.clone();
    let repeat = import(&mut catalog, "logs", &[0]);
    assert!(is_garbage(&paused_collector, &slow[0].key));
    assert!(!is_garbage(&paused_collector, &repeat[0].key));
    catalog.import_files("logs", slow).unwrap_err();
}

#[test]
fn an_offer_that_is_renewed_as_it_lapses_stands() {
    let mut catalog = Harness::new();
    upload(&mut catalog, "logs", &[0]);
    catalog.wait(OFFER_LIFE);
    let lapsed = catalog.lapsed_offers();
    let files = upload(&mut catalog, "logs", &[0]);
    catalog.command(Command::WithdrawOffers(lapsed)).unwrap();
    catalog.import_files("logs", files).unwrap();
}

#[test]
fn files_imported_in_place_stay_for_good_even_under_uploads() {
    let mut catalog = Harness::new();
    let mut files = import(&mut catalog, "logs", &[0]);
    let like = |key: String| SourceFile { key, ..files[0].clone() };
    let by_hand = [
        like("uploads/default/logs/mine.parquet".into()),
        like(files[0].key.replace(".1.", ".01.")),
    ];
    let elsewhere =
        SourceFile { bucket: "backup".into(), ..like(files[0].key.replace(".1.", ".9.")) };
    catalog.import_files("restored", vec![elsewhere]).unwrap();
    catalog.bucket.extend(by_hand.iter().map(|file| (file.key.clone(), Sighting::NotFound)));
    files.extend(by_hand);
    catalog.import_files("copy", files.clone()).unwrap();
    for table in ["logs", "copy"] {
        catalog.edit(Edit::Drop(id(table))).unwrap();
    }
    assert_eq!(kept_after(&mut catalog, 2 * OFFER_LIFE, &files), [true; 3]);
    assert!(files.iter().all(|file| !is_garbage(&catalog.state, &file.key)));
}

/// The keys that any readable version lists.
fn listed(catalog: &Harness, tables: &[Table]) -> BTreeSet<String> {
    let versions = tables.iter().flat_map(|it| (1..=it.version.0).map(|version| (it.id, version)));
    let listings = versions.filter_map(|(table, version)| {
        read::listing(&catalog.state, table, TableVersion(version), DATA_BUCKET).ok()
    });
    listings.flat_map(|listing| listing.files).map(|file| file.key).collect()
}

#[test]
fn no_snapshot_ever_condemns_a_file_that_is_listed_later_and_in_the_end_nothing_is_left() {
    for seed in 0..200 {
        let (mut dice, mut catalog) = (ChaCha8Rng::seed_from_u64(seed), Harness::new());
        let (mut under_way, mut snapshots, mut tables) = (Vec::new(), Vec::new(), BTreeMap::new());
        for _ in 0..60 {
            let name = ["logs", "traces"][dice.random_range(0..2)];
            match dice.random_range(0..8) {
                0 | 1 => {
                    let contents: Vec<_> = (0..5).filter(|_| dice.random()).collect();
                    under_way.push((name, upload(&mut catalog, name, &contents)));
                }
                2..=4 if !under_way.is_empty() => {
                    let (name, files) = under_way
                        .iter()
                        .rev()
                        .take(3)
                        .nth(dice.random_range(0..under_way.len().min(3)))
                        .unwrap();
                    if catalog.import_files(name, files.clone()).is_ok() {
                        let table = catalog.table(name);
                        tables.insert(table.id, table);
                    }
                }
                5 => drop(catalog.edit(Edit::Drop(id(name)))),
                6 => catalog.wait([RETENTION, OFFER_LIFE][dice.random_range(0..2)]),
                _ => drop(catalog.collect()),
            }
            snapshots.push(catalog.state.records.clone());
            for key in listed(&catalog, &Vec::from_iter(tables.values().cloned())) {
                assert!(catalog.bucket.contains_key(&key), "seed {seed} lost {key}");
                assert!(!snapshots.iter().any(|it| is_garbage(it, &key)), "seed {seed}: {key}");
            }
        }
        for name in ["logs", "traces"] {
            drop(catalog.edit(Edit::Drop(id(name))));
        }
        catalog.wait(OFFER_LIFE);
        catalog.collect();
        assert_eq!(catalog.bucket, BTreeMap::new(), "seed {seed}");
        let left = catalog.state.records.keys().find(|key| key.starts_with("upload/"));
        assert_eq!(left, None, "seed {seed}");
    }
}

#[test]
fn a_late_request_for_places_holds_no_file_of_a_dropped_source() {
    let mut catalog = Harness::new();
    let seen = Some(read::revision(&catalog.state).unwrap());
    let late = || Command::OfferUploads(id("logs"), vec![Digest(0)], seen);
    let files = import(&mut catalog, "logs", &[0]);
    catalog.command(late()).unwrap();
    catalog.edit(Edit::Drop(id("logs"))).unwrap();
    catalog.command(late()).unwrap();
    assert_eq!(kept_after(&mut catalog, RETENTION, &files), [false]);
}

#[test]
fn what_format_1_imported_is_not_trusted() {
    let mut catalog = Harness::new();
    let mut files = upload(&mut catalog, "logs", &[0, 1]);
    files[0].blocks.end = 250;
    catalog.import_files("logs", files).unwrap();
    catalog.unshare_listings("logs");
    catalog.state.records.retain(|key, _| !key.contains("/holes/"));
    catalog.migrate("listings");
    catalog.migrate("stamps");
    // Even if a count finds no hole inside its files.
    catalog.state.records.retain(|key, _| !key.starts_with("uncounted/"));
    let table = catalog.table("logs");
    let listing = read::listing(&catalog.state, table.id, table.version, DATA_BUCKET).unwrap();
    assert_eq!(rebundle_model::list_ranges(listing.coverage().unsure().ranges()), "250:1000");
    assert!(listing.files.iter().all(|file| file.origin.is_unchecked));
}

#[test]
fn nor_are_its_bytes_in_a_version_that_format_2_appended_to() {
    let mut catalog = Harness::new();
    import(&mut catalog, "logs", &[0, 1]);
    catalog.unshare_listings("logs");
    let mut table = catalog.table("logs");
    let rebundle_catalog_core::records::TableKind::Imported(columns) = &mut table.kind else {
        panic!()
    };
    columns.push(rebundle_model::schema::SourceColumn::new("value", "BinaryView"));
    catalog
        .state
        .records
        .insert(format!("table/{}", table.id), serde_json::to_vec(&table).unwrap());
    catalog.migrate("listings");
    let listing = read::listing(&catalog.state, table.id, table.version, DATA_BUCKET).unwrap();
    assert!(listing.files.iter().all(|file| file.origin.is_unchecked));
}
