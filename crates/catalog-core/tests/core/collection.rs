use std::time::Duration;

use rebundle_catalog_core::{Answer, Command, Config, Edit, Sabotaged, Sighting, collect, read};
use rebundle_model::catalog_link::{Commit, JobAnswer};
use rebundle_model::job::{DataFile, Manifest};
use rebundle_model::layout;
use rebundle_model::table::TableVersion;

use crate::harness::{Harness, RETENTION, columns, committed, id};

fn without_grace() -> Harness {
    Harness::with(Config::default())
}

#[test]
fn without_grace_open_jobs_and_other_runs_keep_their_files() {
    let mut catalog = without_grace();
    catalog.open("fix", "swaps", 0..2);
    catalog.open("fix-2", "swaps", 0..1);
    let (done, unresolved) = (catalog.stage("fix.0.0", 1), catalog.stage("fix.1000.0", 2));
    let other = catalog.stage("fix-2.0.0", 3);
    let loser = catalog.upload("fix.0.0", 2, 1);
    assert_eq!(catalog.commit(&done), committed(1));
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 3);
    assert!(!catalog.bucket.contains_key(&loser.key));
    assert_eq!(catalog.commit(&unresolved), committed(2));
    assert_eq!(catalog.commit(&other), committed(3));
}

#[test]
fn keys_spread_over_sixteen_prefixes_and_those_of_format_1_are_committed_and_collected() {
    let mut catalog = without_grace();
    catalog.write("wide", "swaps", 0..16, 1);
    let location = layout::table(catalog.table("swaps").id);
    let shard = location.len()..location.len() + 3;
    let mut shards: Vec<_> = catalog.bucket.keys().map(|key| &key[shard.clone()]).collect();
    shards.dedup();
    assert_eq!((shards.len(), shards[0], shards[15]), (16, "/0/", "/f/"));

    catalog.open("old", "swaps", 0..1);
    let mut unshard = |attempt| {
        let file = catalog.upload("old.0.0", attempt, 1);
        let key = format!("{location}/{}", &file.key[shard.end..]);
        let found = catalog.bucket.remove(&file.key).unwrap();
        catalog.bucket.insert(key.clone(), found);
        DataFile { key, ..file }
    };
    let (winner, loser) = (unshard(1), unshard(2));
    let commit = Commit { job: id("old.0.0"), manifest: Manifest::Files(vec![winner.clone()]) };
    assert_eq!(catalog.commit(&commit), committed(1));
    catalog.close("old");
    catalog.collect();
    assert!(catalog.bucket.contains_key(&winner.key) && !catalog.bucket.contains_key(&loser.key));
    catalog.write("new", "swaps", 0..1, 2);
    catalog.collect();
    assert!(!catalog.bucket.contains_key(&winner.key) && catalog.bucket.len() == 16);
}

#[test]
fn an_outcome_that_is_not_durable_condemns_nothing() {
    let mut catalog = without_grace();
    catalog.open("fix", "swaps", 0..1);
    let (lost, second) = (catalog.stage("fix.0.0", 1), catalog.upload("fix.0.0", 2, 1));
    catalog.hold_writes = true;
    catalog.send_jobs(&[lost], &[]);
    let verdicts = collect::garbage(&catalog.state, Sabotaged::default(), &[&second.key]);
    assert_eq!(verdicts, Ok(vec![false]));
}

#[test]
fn files_of_failed_superseded_and_abandoned_jobs_go() {
    let mut catalog = Harness::new();
    catalog.open("old", "swaps", 0..3);
    let wrong = DataFile { bytes: 1, ..catalog.upload("old.0.0", 1, 1) };
    let failing = Commit { job: id("old.0.0"), manifest: Manifest::Files(vec![wrong]) };
    let (successor, superseded) = (catalog.stage("old.0.1", 1), catalog.stage("old.1000.0", 1));
    catalog.upload("old.2000.0", 1, 1);
    catalog.write("new", "swaps", 1..2, 2);
    catalog.send_jobs(&[failing, superseded], &[]);
    catalog.send_jobs(&[successor], &[]);
    assert!(catalog.job_answers().iter().all(|it| matches!(it, JobAnswer::Recorded(_))));
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 3, "the open job keeps its file");
    catalog.close("old");
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 2);
    assert_eq!(catalog.rows("swaps"), [(0, 1), (1, 2)]);
}

#[test]
fn replaced_files_stay_for_the_retention_time() {
    let mut catalog = Harness::new();
    catalog.write("old", "swaps", 0..2, 1);
    catalog.wait(RETENTION);
    catalog.write("new", "swaps", 0..1, 2);
    catalog.wait(RETENTION - Duration::from_millis(1));
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 3);
    catalog.wait(Duration::from_millis(1));
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 2);
    assert_eq!(catalog.rows("swaps"), [(0, 2), (1, 1)]);
}

#[test]
fn an_unclosed_run_keeps_its_source_files_and_listing_through_rewrites_and_a_publish() {
    let mut catalog = without_grace();
    catalog.write("old", "swaps", 0..1, 1);
    let pin = catalog.table("swaps").pin();
    catalog.bucket.insert(layout::listing(pin.id, pin.version), Sighting::StoreError);
    let open = catalog.submit("reader", "volumes", 0..1, columns(), &["swaps"]);
    catalog.try_open(&open).unwrap();
    catalog.write("new", "swaps", 0..1, 2);
    catalog.write("v2", "swaps_v2", 0..1, 3);
    catalog
        .edit(Edit::Publish { table: id("swaps_v2"), name: id("swaps"), allow_shrink: false })
        .unwrap();
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 4);
    assert_eq!(
        read::listing(&catalog.state, pin.id, pin.version, "data").unwrap().files[0].rows,
        1
    );
    catalog.close("reader");
    catalog.collect();
    assert_eq!(catalog.bucket.len(), 1);
}

#[test]
fn old_listings_go_but_imported_files_and_strangers_never_do() {
    let mut catalog = without_grace();
    catalog.import("logs", &[0]).unwrap();
    catalog.import("logs", &[1]).unwrap();
    catalog.expire();
    let table = catalog.table("logs").id;
    let keys = [
        &layout::listing(table, TableVersion(1)),
        &layout::listing(table, TableVersion(2)),
        &format!("{}/1.metadata.json", layout::metadata(table)),
        &format!("{}/data/opened-since.0.0/1-1/0.parquet", layout::table(table)),
        "tables/ffffffff-ffff-ffff-ffff-ffffffffffff/data/created-since.0.0/1-1/0.parquet",
        "tables/mine/0.parquet",
        "logs/0.parquet",
    ];
    let verdicts = collect::garbage(&catalog.state, Sabotaged::default(), &keys).unwrap();
    assert_eq!(verdicts, [true, false, false, false, false, false, false]);
}

#[test]
fn a_zombies_upload_is_found_days_later_though_history_is_seldom_looked_at() {
    let mut catalog = Harness::new();
    catalog.write("fix", "swaps", 0..1, 1);
    let pass_a_day = |catalog: &mut Harness| -> usize {
        let pass = |_| {
            catalog.wait(Duration::from_secs(300));
            catalog.collect()
        };
        (0..288).map(pass).sum()
    };
    assert_eq!(pass_a_day(&mut catalog), 9, "looks in 288 passes");
    let zombie = catalog.upload("fix.0.0", 2, 1);
    pass_a_day(&mut catalog);
    assert!(!catalog.bucket.contains_key(&zombie.key));
    assert_eq!(catalog.rows("swaps"), [(0, 1)]);

    for _ in 0..70 {
        pass_a_day(&mut catalog);
    }
    assert!(!catalog.state.records.keys().any(|key| key.starts_with("sweep/")));
}

#[test]
fn a_purge_passes_each_deleted_record_once_even_across_restarts() {
    let mut catalog = Harness::new();
    catalog.write("r", "t", 0..10_000, 1);
    let table = catalog.table("t").id;
    catalog.edit(Edit::Drop(id("t"))).unwrap();
    catalog.wait(RETENTION);
    catalog.state.tombstones_passed.set(0);
    while let Ok(Answer::Expired { more: true, .. }) = catalog.command(Command::Expire(table)) {
        catalog.restart();
    }
    let (passed, deleted) = (catalog.state.tombstones_passed.get(), catalog.state.tombstones.len());
    assert!(deleted >= 10_000 && passed <= deleted, "it passed {passed} of {deleted}");
    let left = catalog.state.records.keys().filter(|key| key.contains(&table.to_string()));
    let kept = [format!("writer/{table}/{:020}", 1), format!("successor/{table}")];
    assert!(
        left.clone().all(|key| key.starts_with("purged/")
            || key.starts_with("sweep/")
            || kept.contains(key)),
        "{left:?}"
    );
}
