//! Forks that the files' times alone would get wrong, and those that no row shows.

use std::ops::Range;

use rebundle_testkit::{Cluster, Running, eventually};

use super::exporter::{Folder, logs, named, rows};
use super::folders::{export_dense, follow, until_it_has};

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
    eventually("it has judged the files", || {
        let has_imported = cluster.numbers("logs") != rows(&mixed.concat());
        (follower.has_ended() || has_imported).then_some(()).ok_or_else(|| follower.stderr())
    });
    assert_eq!(cluster.numbers("logs"), rows(&mixed.concat()));

    folder.export(&named(200..300), &later);
    until_it_has(&cluster, &mut follow(&cluster, &folder), "logs", &chain);
}

/// The join should go on. But nothing tells this folder from one whose exporter has missed the new fork's rows.
#[test]
fn known_issue_a_quiet_file_that_is_written_only_once_stops_its_joins() {
    let cluster = Cluster::start("");
    let [mut blocks, mut swaps] = ["blocks", "swaps"].map(|it| Folder::new(&cluster, it, false));
    export_dense(&mut blocks, [0]);
    until_it_has(&cluster, &mut follow(&cluster, &blocks), "blocks", &[logs(0..100, 0, 0)]);
    let chain = [logs(0..90, 0, 0), logs(90..100, 1, 0)];
    blocks.export(&named(0..100), &chain.concat());
    swaps.export(&named(0..100), &logs([10], 0, 0));
    let mut follower = follow(&cluster, &swaps);
    until_it_has(&cluster, &mut follower, "swaps", &[logs([10], 0, 0)]);
    until_it_has(&cluster, &mut follow(&cluster, &blocks), "blocks", &chain);
    follower.until_it_says("wait for blocks 90:100");
    cluster
        .write("t.sql", "select block_number, b.n from blocks b join swaps using (block_number)");
    cluster.run("run t.sql --into t").exits(2).says("different forks");
    type_hint(&cluster, &follower);
    cluster.ok("run t.sql --into t");
    assert_eq!(cluster.numbers("t"), rows(&logs([10], 0, 0)));
}
