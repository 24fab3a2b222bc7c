//! No guess about which blocks files stand for replaces a target's rows.

use std::fs;

use object_store::ObjectStoreExt;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::tables::{Import, ImportFlags};
use rebundle_model::table::Listing;
use rebundle_model::{BundleId, list_ranges};
use rebundle_testkit::Cluster;

use super::coverage::{rows, write};
use super::incomplete::{changes_nothing, follow};
use super::source_versions::{INDEX, N, both_ways, logs, shard, write_logs};
use super::upload_folder;

/// Its table `t` has a row in each of the blocks 0:6000.
fn cluster() -> Cluster {
    let cluster = Cluster::start("--workers 1");
    write(&cluster, "whole/0_to_5999", 0..6000);
    cluster.ok("import whole whole");
    cluster.write("whole.sql", "select * from whole");
    cluster.write("f.sql", "select * from logs");
    cluster.ok("run whole.sql --into t");
    cluster
}

#[track_caller]
fn spares_the_target(cluster: &Cluster) {
    changes_nothing(cluster, "run f.sql --into t", "t");
    cluster.run("run f.sql --into t --skip-gaps");
    assert!(cluster.numbers("t") == rows(0..6000, 1), "rows were erased");
    cluster.ok("drop logs");
}

#[test]
fn patches_holes_and_dates_erase_nothing() {
    let cluster = cluster();
    let write = |file, blocks: &[(i64, i64)]| {
        write(&cluster, file, blocks.iter().flat_map(|it| it.0..it.1))
    };
    write("patches/first", &[(1100, 1200)]);
    write("patches/second", &[(1700, 1800)]);
    write("long/part", &[(0, 2000), (4000, 6000)]);
    write("short/part", &[(0, 2200), (2300, 6000)]);
    write("seam/a", &[(0, 2200)]);
    write("seam/b", &[(2203, 6000)]);
    write("months/logs_2024-01-01_to_2024-01-31", &[(0, 1000)]);
    write("months/logs_2024-03-01_to_2024-03-31", &[(2000, 6000)]);
    write("day/logs_1_20240131", &[(0, 1000)]);
    write("cryo/logs__0_to_999", &[(0, 1000)]);
    write("cryo/logs__2000_to_5999", &[(2000, 6000)]);
    write("cryo/contracts__1000_to_1999", &[]);
    for folder in ["patches", "long", "short", "seam", "months", "day", "cryo"] {
        for location in both_ways(&cluster, folder) {
            cluster.ok(&format!("import logs {location}"));
            spares_the_target(&cluster);
        }
    }
}

#[test]
fn a_short_tip_erases_nothing_nor_does_a_table_made_from_a_patch() {
    let cluster = cluster();
    write(&cluster, "old/part", 0..5000);
    write(&cluster, "new/part", 5000..5020);
    cluster.ok("import logs old");
    cluster.ok("import logs new --append").says("only blocks 5000:5020");
    spares_the_target(&cluster);

    write(&cluster, "patch/part", (0..2200).chain(2300..6000));
    cluster.ok("import patch patch");
    cluster.write("patch.sql", "select * from patch");
    cluster.ok("run patch.sql --into logs");
    cluster.run("publish logs --as t").exits(2).says("block 22");
    spares_the_target(&cluster);
}

#[test]
fn a_sparse_source_in_a_join_leaves_the_other_ones_rows_protected() {
    let cluster = cluster();
    write(&cluster, "rare/part", [5, 5995]);
    cluster.ok("import rare rare");
    cluster.ok("import logs whole");
    cluster.write(
        "f.sql",
        "select block_number, logs.n from logs left join rare using (block_number)",
    );
    for _ in 0..2 {
        cluster.ok("run f.sql --into joined");
    }
    write(&cluster, "hole/part", (0..2200).chain(2300..6000));
    write(&cluster, "start/2000_to_2499", 2000..2500);
    for folder in ["hole", "start"] {
        cluster.ok("drop logs");
        cluster.ok(&format!("import logs {folder}"));
        changes_nothing(&cluster, "run f.sql --into joined --blocks 2000:3000", "joined");
    }
}

#[test]
fn a_join_with_a_sparse_source_is_updated_and_copied_and_its_rows_stay_protected() {
    let cluster = cluster();
    write(&cluster, "rare/part", [5, 5995]);
    write(&cluster, "hole/part", (0..2200).chain(2300..6000));
    cluster.ok("import rare rare");
    cluster.ok("import logs hole");
    let join = "select block_number, whole.n from whole left join rare using (block_number)";
    cluster.write("join.sql", join);
    cluster.write("joined.sql", "select * from joined");
    cluster.ok("run join.sql --into joined");
    follow(&cluster, &changes_nothing(&cluster, "run joined.sql --into joined", "joined"));
    for table in ["joined", "copy", "copy"] {
        cluster.ok(&format!("run joined.sql --into {table}"));
    }
    for table in ["joined", "copy"] {
        cluster.run(&format!("run f.sql --into {table}")).exits(1).says("block 22");
        assert!(cluster.numbers(table) == rows(0..6000, 1), "rows were erased");
    }
}

#[test]
fn a_join_follows_its_sparse_source_and_keeps_its_rows_when_the_doubt_moves_to_the_other() {
    let cluster = cluster();
    write(&cluster, "rare/part", [5, 5995]);
    write(&cluster, "more/part", [5, 2900, 5995]);
    write(&cluster, "hole/part", (0..2200).chain(2300..6000));
    let join = "select block_number, whole.n from whole left join rare using (block_number)";
    cluster.write("join.sql", join);
    for files in ["rare", "more"] {
        cluster.ok(&format!("import rare {files} --replace"));
        cluster.ok("run join.sql --into joined");
    }
    cluster.ok("import rare more --replace --blocks 0:6000");
    cluster.run("import whole hole").exits(2).says("--replace");
    cluster.ok("drop whole");
    cluster.ok("import whole hole");
    cluster.run("run join.sql --into joined").exits(1).says("block 22");
    assert!(cluster.numbers("joined") == rows(0..6000, 1), "rows were erased");
}

#[test]
fn a_run_that_was_checked_before_the_target_had_rows_does_not_erase_them() {
    let cluster = cluster();
    write(&cluster, "logs/part", (0..2200).chain(2300..6000));
    cluster.ok("import logs logs");
    cluster.with_workers_paused(|| {
        for run in ["whole", "f"] {
            cluster.ok(&format!("run {run}.sql --into u --id {run} --detach"));
            cluster.ok(&format!("cancel {run}"));
            cluster.run(&format!("wait {run}")).exits(1);
        }
    });
    cluster.ok("resume whole");
    cluster.ok("wait whole");
    cluster.ok("resume f");
    cluster.run("wait f").exits(1).says("block 22");
    assert!(cluster.numbers("u") == rows(0..6000, 1), "rows were erased");
}

#[test]
fn blocks_that_are_named_replace_every_guess() {
    let cluster = cluster();
    write(&cluster, "logs/part", (0..2000).chain(3000..6000).step_by(500));
    cluster.run("import logs logs --blocks 0:2000").exits(2).says("beyond `--blocks`");
    cluster.ok("import logs logs --blocks 0:2000 --blocks 3000:6000").says("2000:3000");
    cluster.run("run f.sql --into u").exits(2).says("2000:3000");
}

#[test]
fn an_export_names_no_blocks_that_its_table_may_lack() {
    let cluster = cluster();
    write(&cluster, "stray/part", [5].into_iter().chain(3000..6000));
    write(&cluster, "hole/part", (0..2200).chain(2300..6000));
    for table in ["stray", "hole"] {
        cluster.ok(&format!("import {table} {table}"));
        cluster.ok(&format!("export {table} {table}-copy"));
        cluster.ok(&format!("import logs {table}-copy"));
        spares_the_target(&cluster);
    }
}

#[test]
fn an_export_keeps_bundles_that_have_no_rows() {
    let cluster = cluster();
    cluster.write("rare.sql", "select * from whole where n in (1005, 3005)");
    cluster.ok("run rare.sql --into rare");
    cluster.ok("export rare copy");
    cluster.ok("import copy copy");
    let detail: rebundle_model::api::tables::TableDetail = cluster.json("table copy");
    assert_eq!(list_ranges(detail.covered.ranges()), "0:6000");
    // A part's name vouches only for its rows, since another part may be missing.
    assert_eq!(list_ranges(detail.blocks.ranges()), "0:3006");
    assert_eq!(list_ranges(detail.unsure.ranges()), "0:1005, 1006:3005, 3006:6000");
    assert_eq!(list_ranges(detail.blocks.union(&detail.unsure).ranges()), "0:6000");
    cluster.write("all.sql", "select * from copy");
    cluster.ok("run all.sql --into fresh --blocks 0:6000");
    assert_eq!(cluster.numbers("fresh"), cluster.numbers("rare"));
}

#[test]
fn an_http_import_is_unsure_of_what_its_files_do_not_vouch_for() {
    let cluster = cluster();
    write(&cluster, "model/0_to_1499", 0..1500);
    write(&cluster, "model/2000_to_5999", 2000..6000);
    upload_folder(&cluster, "model");
    cluster.ok("import model s3://rebundle/model");
    let client = cluster.client();
    let files = cluster.block_on(client.table_files(&"model".parse().unwrap())).unwrap();
    let mut import = Import::try_from(files).unwrap();
    import.listing = Listing::whole((0..6).map(BundleId).collect(), import.listing.files);
    let (logs, flags) = ("logs".parse().unwrap(), ImportFlags::default());
    let revision = cluster.block_on(client.revision(Collection::Tables)).unwrap();
    cluster.block_on(client.import(&logs, &import, flags, revision)).unwrap();
    let coverage = cluster.block_on(client.coverage(&logs)).unwrap();
    assert_eq!(list_ranges(coverage.unsure().ranges()), "1500:2000");
    spares_the_target(&cluster);

    for place in ["", "/listing", "/listing/files/0", "/columns/0"] {
        let mut body = serde_json::to_value(&import).unwrap();
        body.pointer_mut(place).unwrap()["mising"] = serde_json::json!([]);
        assert!(serde_json::from_value::<Import>(body).is_err(), "{place}");
    }
}

#[test]
fn new_rows_make_up_for_no_lost_ones() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    let all = logs(0..2000, 1);
    let more = |step: usize| -> Vec<_> {
        (0..2000)
            .step_by(step)
            .chain([3, 1999])
            .flat_map(|block| [(block, 1), (block, 2)])
            .collect()
    };
    for part in 0..4 {
        write_logs(&cluster, &format!("export/part-{part}"), &shard(&all, part, 4), &[INDEX]);
    }
    let [local, stored] = both_ways(&cluster, "export");
    cluster.ok(&format!("import local {local}"));
    cluster.ok(&format!("import stored {stored}"));
    fs::remove_file(cluster.path("export/part-3.parquet")).unwrap();
    cluster.block_on(store.delete(&"export/part-3.parquet".into())).unwrap();
    write_logs(&cluster, "export/more", &more(4), &[INDEX]);
    upload_folder(&cluster, "export");
    cluster.run(&format!("import local {local}")).exits(2).says("lacks 500 of the rows");
    cluster.run(&format!("import stored {stored}")).exits(2).says("part-3.parquet");

    write_logs(&cluster, "raw/part", &logs(0..3000, 1), &[N]);
    upload_folder(&cluster, "raw");
    cluster.ok("import raw s3://rebundle/raw");
    write_logs(&cluster, "raw/part", &logs(0..1000, 4), &[N]);
    upload_folder(&cluster, "raw");
    cluster.run("import raw s3://rebundle/raw --append").exits(2).says("blocks 1000:3000");
}

#[test]
fn a_day_whose_first_and_last_blocks_have_no_logs_joins_its_blocks() {
    let cluster = Cluster::start("--workers 1");
    write_logs(&cluster, "logs/day", &logs(501..2499, 3), &[INDEX]);
    write(&cluster, "blocks/day", 500..2500);
    cluster.ok("import logs logs");
    cluster.ok("import blocks blocks");
    cluster.write("f.sql", "select block_number, n from logs join blocks using (block_number)");
    cluster.ok("run f.sql --into t");
    assert_eq!(cluster.numbers("t").len(), 1998 * 3);
}

#[test]
fn a_range_in_a_name_vouches_for_no_shard_or_partition() {
    let cluster = Cluster::start("--workers 1");
    write_logs(&cluster, "whole/data", &logs(0..2000, 3), &[INDEX, N]);
    cluster.ok("import whole whole");
    cluster.write("f.sql", "select block_number, n from whole");
    cluster.ok("run f.sql --into t");
    cluster.write("f.sql", "select block_number, n from short");
    // The bundles that are left of each part.
    let (lost_part, lost_end, lone) = (&[2, 2][..], &[2, 2, 1][..], &[2][..]);
    let exports = [
        ("shard=#/logs__@", lost_part),
        ("part-#-logs__@", lost_part),
        ("w#_logs__@", lost_part),
        ("logs__@__token#x", lost_part),
        ("contract=#x/logs__@", lost_end),
        ("token#x/logs__@", lost_end),
        ("shard_#/logs__@", lone),
        ("contract=#x/logs__@", lone),
        ("w#_logs__@", lone),
    ];
    for (at, (form, parts)) in exports.into_iter().enumerate() {
        for (part, bundles) in (0..).zip(parts) {
            for start in (0..*bundles).map(|it| it * 1000) {
                let name = form.replace('#', &part.to_string());
                let name = name.replace('@', &format!("{start}_to_{}", start + 999));
                let rows = Vec::from_iter((start..start + 1000).map(|block| (block, part)));
                write_logs(&cluster, &format!("in{at}/{name}"), &rows, &[INDEX, N]);
            }
        }
        for location in both_ways(&cluster, &format!("in{at}")) {
            cluster.ok(&format!("import short {location}"));
            cluster.run("run f.sql --into t").exits(1).says("of `whole`, with fewer rows");
            cluster.ok("drop short");
        }
    }
    assert_eq!(cluster.numbers("t").len(), 6000);
}

#[test]
fn a_second_partition_withdraws_what_the_first_ones_names_vouched_for() {
    let cluster = Cluster::start("--workers 1");
    write_logs(&cluster, "whole/data", &logs(0..2000, 2), &[INDEX, N]);
    cluster.ok("import whole whole");
    cluster.write("f.sql", "select block_number, n from whole");
    cluster.ok("run f.sql --into t");
    cluster.write("f.sql", "select block_number, n from short");
    for (folder, part, start) in [("usdc", 0, 0), ("usdc", 0, 1000), ("dai", 1, 0)] {
        let rows = Vec::from_iter((start..start + 1000).map(|block| (block, part)));
        let file = format!("{folder}/logs__{start}_to_{}", start + 999);
        write_logs(&cluster, &file, &rows, &[INDEX, N]);
    }
    for (first, second) in both_ways(&cluster, "usdc").iter().zip(both_ways(&cluster, "dai")) {
        cluster.ok(&format!("import short {first}"));
        cluster.ok("run f.sql --into own");
        cluster.ok(&format!("import short {second} --append"));
        cluster.run("run f.sql --into t").exits(1).says("of `whole`, with fewer rows");
        cluster.ok("run f.sql --into own");
        assert_eq!(cluster.numbers("own").len(), 3000);
        cluster.ok("drop own");
        cluster.ok("drop short");
    }
    assert_eq!(cluster.numbers("t").len(), 4000);
}

#[test]
fn a_lone_partition_does_not_take_the_place_of_its_export() {
    let cluster = Cluster::start("--workers 1");
    for (part, folder) in (0..).zip(["usdc", "dai"]) {
        for start in [0, 1000] {
            let rows = Vec::from_iter((start..start + 1000).map(|block| (block, part)));
            let file = format!("export/{folder}/logs__{start}_to_{}", start + 999);
            write_logs(&cluster, &file, &rows, &[INDEX, N]);
        }
    }
    cluster.ok("import whole export");
    cluster.write("f.sql", "select block_number, n from whole");
    cluster.ok("run f.sql --into t");
    cluster.write("f.sql", "select block_number, n from short");
    for location in both_ways(&cluster, "export/usdc") {
        cluster.ok(&format!("import short {location}"));
        cluster.run("run f.sql --into t").exits(1).says("of `whole`, with fewer rows");
        cluster.ok("run f.sql --into copy");
        cluster.run("publish copy --as t").exits(2).says("of `whole`, with fewer rows");
        cluster.ok("drop copy");
        cluster.ok("drop short");
    }
    assert_eq!(cluster.numbers("t").len(), 4000);

    cluster.ok("import short export/usdc --blocks 0:2000");
    changes_nothing(&cluster, "run f.sql --into t", "t").says("`publish` it with `--allow-shrink`");
    cluster.ok("run f.sql --into copy");
    cluster.ok("publish copy --as t --allow-shrink");
    assert_eq!(cluster.numbers("t").len(), 2000);
}
