//! Forks that the files' times alone would get wrong, and those that no row shows.

use std::ops::Range;

use rebundle_model::api::tables::TableSummary;
use rebundle_testkit::{Cluster, Running, eventually};

use super::exporter::{Folder, logs, named, rows};
use super::folders::{export_dense, follow, until_it_has};

const JOIN: &str = "select block_number, b.n from blocks b join swaps using (block_number)";

fn type_hint(cluster: &Cluster, follower: &Running) {
    cluster.ok(follower.stderr().split('`').find_map(|it| it.strip_prefix("rebundle ")).unwrap());
}

/// In a folder of its own, so that it overwrites nothing.
fn load(folder: &mut Folder, blocks: Range<i64>, fork: i64) {
    let name = format!("run-{}/{}", folder.second, named(blocks.clone()));
    folder.export(&name, &logs(blocks, fork, 0));
}

/// The source has had blocks 100:110 on fork 0, and now has 100:120 on fork 1.
fn after_a_reorg<'a>(cluster: &'a Cluster, table: &str) -> (Folder<'a>, Running) {
    let mut folder = Folder::new(cluster, table, false);
    export_dense(&mut folder, [0]);
    let mut follower = follow(cluster, &folder);
    for (end, fork) in [(110, 0), (120, 1)] {
        load(&mut folder, 100..end, fork);
        until_it_has(cluster, &mut follower, table, &[logs(0..100, 0, 0), logs(100..end, fork, 0)]);
    }
    (folder, follower)
}

#[test]
fn a_fork_that_comes_back_under_new_names_is_no_late_copy() {
    let cluster = Cluster::start("");
    let (mut folder, mut follower) = after_a_reorg(&cluster, "logs");
    load(&mut folder, 100..110, 0);
    follower.until_it_says("which has a retracted hash");
    load(&mut folder, 110..130, 0);
    follower.until_it_says("If the chain has gone back");
    type_hint(&cluster, &follower);
    until_it_has(&cluster, &mut follower, "logs", &[logs(0..130, 0, 0)]);
}

#[test]
fn an_overlap_overturns_what_times_have_decided() {
    let cluster = Cluster::start("");
    // Fork 1 was a late orphan, and the exporter goes on with fork 0.
    let (mut folder, mut follower) = after_a_reorg(&cluster, "a");
    load(&mut folder, 109..130, 0);
    follower.until_it_says("Waiting at");
    assert_eq!(cluster.numbers("a"), rows(&[logs(0..100, 0, 0), logs(100..120, 1, 0)].concat()));
    type_hint(&cluster, &follower);
    until_it_has(&cluster, &mut follower, "a", &[logs(0..130, 0, 0)]);

    // A copy of the old fork's last blocks is shown to be late.
    let (mut folder, mut follower) = after_a_reorg(&cluster, "b");
    load(&mut folder, 100..120, 2);
    until_it_has(&cluster, &mut follower, "b", &[logs(0..100, 0, 0), logs(100..120, 2, 0)]);
    load(&mut folder, 100..120, 1);
    follower.until_it_says("If the chain has gone back");
    load(&mut folder, 119..130, 2);
    until_it_has(&cluster, &mut follower, "b", &[logs(0..100, 0, 0), logs(100..130, 2, 0)]);
}

#[test]
fn sparse_shards_and_partitions_hide_no_orphan_before_the_first_block_that_differs() {
    let cluster = Cluster::start("");
    for (table, form) in [
        ("ranged", "run-L/logs__0_to_99_partS.parquet"),
        ("plain", "run-L/part-S.parquet"),
        ("keyed", "contract=S/run-L/logs.parquet"),
    ] {
        let mut folder = Folder::new(&cluster, table, false);
        let old = [logs([10, 80, 90], 0, 0), logs([10, 20, 95], 0, 1)];
        let new = [
            [logs([10], 0, 0), logs([90], 1, 0)].concat(),
            [logs([10, 20], 0, 1), logs([95], 1, 1)].concat(),
        ];
        for (load, shards) in [("1", old), ("2", new)] {
            for (shard, logs) in ["0", "1"].iter().zip(&shards) {
                folder.export(&form.replace('L', load).replace('S', shard), logs);
            }
            until_it_has(&cluster, &mut follow(&cluster, &folder), table, &shards);
        }
    }
}

#[test]
fn rows_may_move_to_another_shard_when_their_blocks_are_extracted_again() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    let name = |load: u8, shard: u8| format!("run-{load}/logs__0_to_99_part{shard}.parquet");
    folder.export(&name(1, 0), &logs([10, 80, 90], 0, 0));
    folder.export(&name(1, 1), &logs([20], 0, 0));
    let mut follower = follow(&cluster, &folder);
    until_it_has(&cluster, &mut follower, "logs", &[logs([10, 20, 80, 90], 0, 0)]);
    folder.export(&name(2, 0), &[logs([10], 0, 0), logs([90], 1, 0)].concat());
    eventually("it has taken the reorg", || {
        cluster.numbers("logs").contains(&(90, 10)).then_some(()).ok_or_else(|| follower.stderr())
    });
    folder.export(&name(2, 1), &logs([20, 80], 0, 0));
    until_it_has(&cluster, &mut follower, "logs", &[logs([10, 20, 80], 0, 0), logs([90], 1, 0)]);
}

#[test]
fn a_quiet_source_ends_its_doubt_once_its_blocks_are_written_again() {
    let cluster = Cluster::start("");
    let [mut blocks, mut swaps] = ["blocks", "swaps"].map(|it| Folder::new(&cluster, it, false));
    export_dense(&mut blocks, [0, 100]);
    swaps.export(&named(0..100), &logs([10], 0, 0));
    swaps.export(&named(100..200), &[]);
    let mut followers = [&blocks, &swaps].map(|it| follow(&cluster, it));
    until_it_has(&cluster, &mut followers[0], "blocks", &[logs(0..200, 0, 0)]);
    until_it_has(&cluster, &mut followers[1], "swaps", &[logs([10], 0, 0)]);
    cluster.write(
        "t.sql",
        "select block_number, b.n from blocks b left join swaps using (block_number)",
    );
    cluster.ok("run t.sql --into t");
    let mut chain = logs(0..200, 0, 0);
    for (start, by_hand) in [(100, false), (200, true)] {
        chain.truncate(start as usize + 90);
        chain.extend(logs(start + 90..start + 100, start / 100, 0));
        blocks.export(&named(start..start + 100), &chain[start as usize..]);
        followers[1].until_it_says(&format!("wait for blocks {}:{}", start + 90, start + 100));
        cluster.run("refresh t").exits(1).says("different forks");
        if by_hand {
            let said = followers[1].stderr();
            cluster.ok(said.rsplit('`').find_map(|it| it.strip_prefix("rebundle ")).unwrap());
        } else {
            swaps.export(&named(start..start + 100), &[]);
        }
        eventually("the doubt has ended", || {
            (cluster.run("refresh t").code == 0).then_some(()).ok_or_else(|| followers[1].stderr())
        });
        assert_eq!(cluster.numbers("t"), rows(&chain));

        let next = start + 100..start + 200;
        chain.extend(logs(next.clone(), 9, 0));
        blocks.export(&named(next.clone()), &chain[next.start as usize..]);
        swaps.export(&named(next.clone()), &[]);
        eventually("both have the next blocks", || {
            cluster.run("refresh t");
            (cluster.numbers("t").len() == chain.len()).then_some(()).ok_or(())
        });
    }
}

#[test]
fn files_in_the_store_are_checked_for_copies_in_a_reorg_too() {
    let cluster = Cluster::start("");
    let [mut old, mut new] = ["old", "new"].map(|it| Folder::new(&cluster, it, true));
    export_dense(&mut old, [0, 100]);
    cluster.ok(&format!("import logs {}", old.location()));
    new.export("a.parquet", &logs(100..160, 1, 0));
    new.export("b.parquet", &logs(150..200, 1, 0));
    let import = format!("import logs {} --from-block 100", new.location());
    cluster.run(&import).exits(2).says("two copies");
    assert_eq!(cluster.numbers("logs"), rows(&logs(0..200, 0, 0)));
}

#[test]
fn a_late_reorg_takes_no_rows_of_a_later_file_that_is_written_again_with_fewer() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    export_dense(&mut folder, [0, 100]);
    let later = [logs(200..300, 1, 0), logs([299], 1, 1)].concat();
    folder.export(&named(200..300), &later);
    let mixed = [logs(0..200, 0, 0), later.clone()];
    until_it_has(&cluster, &mut follow(&cluster, &folder), "logs", &mixed);

    let chain = [logs(0..150, 0, 0), logs(150..200, 1, 0), later.clone()];
    folder.export(&named(100..200), &chain.concat()[100..200]);
    folder.export(&named(200..300), &later[..100]);
    let mut follower = follow(&cluster, &folder);
    follower.until_it_says("If a file was cut short");
    assert_eq!(cluster.numbers("logs"), rows(&mixed.concat()));

    folder.export(&named(200..300), &later);
    until_it_has(&cluster, &mut follower, "logs", &chain);
}

#[test]
fn a_late_reorg_takes_no_rows_of_an_overwritten_file_that_no_follower_has_read() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", true);
    let later = [logs(200..300, 1, 0), logs([299], 1, 1)].concat();
    let mixed = [logs([50, 110, 190], 0, 0), later.clone()];
    folder.export(&named(0..200), &mixed[0]);
    folder.export(&named(200..300), &later);
    cluster.ok(&format!("import logs {}", folder.location()));

    let chain = [[logs([50, 110], 0, 0), logs([180], 1, 0)].concat(), later.clone()];
    folder.export(&named(0..200), &chain[0]);
    folder.export(&named(200..300), &later[..100]);
    let mut follower = follow(&cluster, &folder);
    follower.until_it_says("If a file was cut short");
    assert_eq!(cluster.json::<TableSummary>("table logs").pin.version.0, 1);
    folder.export(&named(200..300), &later);
    type_hint(&cluster, &follower);
    until_it_has(&cluster, &mut follower, "logs", &chain);
}

#[test]
fn a_follower_waits_at_a_late_reorg_that_only_takes_rows_and_its_hint_takes_that() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    folder.export(&named(0..200), &logs([50, 190], 0, 0));
    folder.export(&named(200..300), &logs([250], 1, 0));
    cluster.ok("import logs logs");
    folder.export(&named(0..200), &logs([50], 0, 0));
    folder.export(&named(200..300), &logs([250], 1, 0));
    let mut follower = follow(&cluster, &folder);
    follower.until_it_says("later files came first");
    assert_eq!(cluster.numbers("logs").len(), 3);
    type_hint(&cluster, &follower);
    folder.export(&named(300..400), &logs([350], 1, 0));
    until_it_has(&cluster, &mut follower, "logs", &[logs([50], 0, 0), logs([250, 350], 1, 0)]);
}

#[test]
fn a_quiet_file_that_is_written_only_once_stops_its_joins_until_the_next_one() {
    // The last exporter has left the quiet blocks out of its first file.
    for (end, next) in [(100, logs([150], 1, 0)), (100, Vec::new()), (80, Vec::new())] {
        let cluster = Cluster::start("");
        let [mut blocks, mut swaps] =
            ["blocks", "swaps"].map(|it| Folder::new(&cluster, it, false));
        export_dense(&mut blocks, [0]);
        swaps.export(&named(0..end), &logs([10], 0, 0));
        let mut followers = [&blocks, &swaps].map(|it| follow(&cluster, it));
        until_it_has(&cluster, &mut followers[0], "blocks", &[logs(0..100, 0, 0)]);
        until_it_has(&cluster, &mut followers[1], "swaps", &[logs([10], 0, 0)]);
        let chain = [logs(0..90, 0, 0), logs(90..200, 1, 0)];
        blocks.export(&named(0..200), &chain.concat());
        until_it_has(&cluster, &mut followers[0], "blocks", &chain);
        if end < 100 {
            swaps.export(&named(end..100), &[]);
        }
        followers[1].until_it_says("wait for blocks 90:100");
        cluster.write("t.sql", JOIN);
        cluster.run(&format!("query '{JOIN}'")).exits(2).says("different forks");

        swaps.export(&named(100..200), &next);
        eventually("the doubt has ended", || {
            assert!(!followers[1].has_ended(), "{}", followers[1].stderr());
            let run = cluster.run("run t.sql --into t");
            (run.code == 0).then_some(()).ok_or(run.stderr)
        });
        assert_eq!(cluster.numbers("t"), rows(&[logs([10], 0, 0), next].concat()));
    }
}

/// Imports `swaps` up to that `end`, and then `blocks` with a reorg of 90:110.
fn lag_behind_a_reorg(cluster: &Cluster, swaps: &mut Folder, end: i64) {
    swaps.export(&named(0..end), &logs([10], 0, 0));
    cluster.ok("import swaps swaps");
    let mut blocks = Folder::new(cluster, "blocks", false);
    blocks.export(&named(0..110), &logs(0..110, 0, 0));
    cluster.ok("import blocks blocks");
    blocks.export(&named(90..300), &logs(90..300, 1, 0));
    cluster.ok(&format!("import blocks blocks/{} --from-block 90", named(90..300)));
    cluster.write("t.sql", JOIN);
}

#[test]
fn a_follower_that_catches_up_in_one_import_does_not_stop_its_joins() {
    let cluster = Cluster::start("");
    let mut swaps = Folder::new(&cluster, "swaps", false);
    lag_behind_a_reorg(&cluster, &mut swaps, 50);
    let chain = [logs([10, 60], 0, 0), logs([250], 1, 0)];
    swaps.export(&named(50..200), &chain[0][1..]);
    swaps.export(&named(200..300), &chain[1]);
    until_it_has(&cluster, &mut follow(&cluster, &swaps), "swaps", &chain);
    cluster.ok("run t.sql --into t");
    assert_eq!(cluster.numbers("t"), rows(&chain.concat()));
}

#[test]
fn a_next_file_that_may_be_older_than_the_reorg_ends_no_doubt() {
    let cluster = Cluster::start("");
    let mut swaps = Folder::new(&cluster, "swaps", false);
    lag_behind_a_reorg(&cluster, &mut swaps, 100);
    swaps.export(&named(100..110), &[]);
    let mut follower = follow(&cluster, &swaps);
    follower.until_it_says("wait for blocks 90:110");
    cluster.run(&format!("query '{JOIN}'")).exits(2).says("different forks");

    let chain = [logs([10], 0, 0), logs([250], 1, 0)];
    swaps.export(&named(110..300), &chain[1]);
    until_it_has(&cluster, &mut follower, "swaps", &chain);
    cluster.ok("run t.sql --into t");
    assert_eq!(cluster.numbers("t"), rows(&chain.concat()));
}

/// Only an overlap or a `parent_hash` could show that the second file does not follow the first.
#[test]
fn known_issue_a_sparse_file_without_a_range_hides_a_reorg() {
    let cluster = Cluster::start("");
    let mut folder = Folder::new(&cluster, "logs", false);
    let (old, new) = (logs([50, 95], 0, 0), logs([97, 150], 1, 0));
    folder.export("a.parquet", &old);
    cluster.ok("import logs logs");
    folder.export("b.parquet", &new);
    until_it_has(&cluster, &mut follow(&cluster, &folder), "logs", &[old, new]);
}

#[test]
fn a_reorgs_shards_and_ranges_are_followed_beside_each_other() {
    let cluster = Cluster::start("");
    let [mut shards, mut seam] = ["shards", "seam"].map(|it| Folder::new(&cluster, it, false));
    let mut followers = [&shards, &seam].map(|it| follow(&cluster, it));
    // Both are of one chain, whose forks begin at blocks 95 and 198.
    let chain = |forks: usize, blocks: Range<i64>, lane| {
        let fork = |block| [95, 198][..forks].iter().filter(|it| **it <= block).count() as i64;
        Vec::from_iter(blocks.flat_map(|block| logs([block], fork(block), lane)))
    };
    for (batch, forks, blocks) in [(1, 0, 0..100), (2, 1, 95..190)] {
        for lane in 0..2 {
            let name = format!("batch-{batch}/part-{lane}.parquet");
            shards.export(&name, &chain(forks, blocks.clone(), lane));
        }
        let all = [0, 1].map(|lane| chain(forks, 0..blocks.end, lane));
        until_it_has(&cluster, &mut followers[0], "shards", &all);
    }
    for (forks, starts, end) in [(1, [0, 100, 200], 300), (2, [200, 100, 300], 400)] {
        for start in starts {
            seam.export(&named(start..start + 100), &chain(forks, start..start + 100, 0));
        }
        until_it_has(&cluster, &mut followers[1], "seam", &[chain(forks, 0..end, 0)]);
    }
    for lane in 0..2 {
        shards.export(&format!("batch-3/part-{lane}.parquet"), &chain(2, 190..300, lane));
    }
    until_it_has(&cluster, &mut followers[0], "shards", &[0, 1].map(|it| chain(2, 0..300, it)));
}
