//! `import --follow` keeps a source on the fork of its folder's last file.

mod exporter;
mod folders;
mod forks;
mod histories;

use std::fs::{self, File};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use rebundle_model::api::nodes::Role;
use rebundle_model::api::tables::TableSummary;
use rebundle_testkit::{Cluster, Running, Signal, eventually};

use super::{rows, write};

const FOLLOW: &str = "import logs in --follow --every 50ms --refresh";

/// Gives the folder a file of this fork, as written at that second.
fn arrives(cluster: &Cluster, blocks: Range<i64>, fork: i64, second: u64) {
    write(cluster, "next.parquet", &rows(blocks.clone(), 1, fork), true);
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_700_000_000 + second);
    File::open(cluster.path("next.parquet")).unwrap().set_modified(time).unwrap();
    fs::create_dir_all(cluster.path(format!("in/{second}"))).unwrap();
    let name = format!("in/{second}/logs__{}_to_{}.parquet", blocks.start, blocks.end - 1);
    fs::rename(cluster.path("next.parquet"), cluster.path(name)).unwrap();
}

/// Each part is some blocks and their fork.
#[track_caller]
fn until_it_has(
    cluster: &Cluster,
    followers: &mut [&mut Running],
    table: &str,
    parts: &[(Range<i64>, i64)],
) {
    let expected =
        Vec::from_iter(parts.iter().flat_map(|(blocks, fork)| rows(blocks.clone(), 1, *fork)));
    eventually("the table has the chain", || {
        for follower in followers.iter_mut() {
            assert!(!follower.has_ended(), "{}", follower.stderr());
        }
        let has_it =
            cluster.run(&format!("table {table}")).code == 0 && cluster.numbers(table) == expected;
        has_it.then_some(()).ok_or_else(|| followers[0].stderr())
    });
}

#[test]
fn a_follower_waits_for_gaps_and_whole_files_takes_reorgs_and_restarts_beside_orphans() {
    let cluster = Cluster::start("");
    arrives(&cluster, 0..1500, 0, 1);
    let mut follower = cluster.spawn(FOLLOW);
    until_it_has(&cluster, &mut [&mut follower], "logs", &[(0..1500, 0)]);
    cluster.write("t.sql", "select block_number, n from logs");
    cluster.ok("run t.sql --into t");

    arrives(&cluster, 1600..1700, 0, 3);
    follower.until_it_says("Waiting for blocks 1500:1600");
    cluster.write("in/logs__1500_to_1599.parquet", "PAR1 and no more");
    follower.until_it_says("logs__1500_to_1599.parquet, which is half written");
    fs::remove_file(cluster.path("in/logs__1500_to_1599.parquet")).unwrap();
    arrives(&cluster, 1500..1600, 0, 4);
    until_it_has(&cluster, &mut [&mut follower], "t", &[(0..1700, 0)]);

    // This one is of the old fork, and waits for a gap that only the new one fills.
    arrives(&cluster, 1800..1900, 0, 5);
    follower.until_it_says("Waiting for blocks 1700:1800");
    follower.stop(Signal::KILL);
    arrives(&cluster, 1650..1750, 1, 6);
    arrives(&cluster, 1750..1800, 1, 7);
    let forked = [(0..1650, 0), (1650..1800, 1)];
    let mut follower = cluster.spawn(FOLLOW);
    until_it_has(&cluster, &mut [&mut follower], "t", &forked);
    follower.stop(Signal::KILL);

    // A late copy of the old fork, beside two followers. A deleted file takes no rows.
    arrives(&cluster, 1660..1700, 0, 8);
    fs::remove_dir_all(cluster.path("in/1")).unwrap();
    let version = || cluster.json::<TableSummary>("table logs").pin.version;
    let (before, mut first, mut second) = (version(), cluster.spawn(FOLLOW), cluster.spawn(FOLLOW));
    for follower in [&first, &second] {
        follower.until_it_says("logs__1660_to_1699.parquet, which has a retracted hash");
    }
    assert_eq!(version(), before);
    arrives(&cluster, 1790..2100, 2, 9);
    arrives(&cluster, 2100..2800, 2, 10);
    let last = [(0..1650, 0), (1650..1790, 1), (1790..2800, 2)];
    until_it_has(&cluster, &mut [&mut first, &mut second], "t", &last);

    arrives(&cluster, 1700..2800, 3, 11);
    first.finish().exits(2).says("at block 1700, over 1000 blocks before its end");
    second.finish().exits(2);
}

#[test]
fn a_follower_outlasts_an_outage_and_a_blocked_table_which_the_metrics_show() {
    let mut cluster = Cluster::start("");
    arrives(&cluster, 0..1000, 0, 1);
    cluster.ok("import logs in");
    cluster.write("t.sql", "select block_number, n from logs");
    cluster.ok("run t.sql --into t");
    cluster.ok("run t.sql --into strict --check 'block_number < 1000'");
    arrives(&cluster, 1000..1100, 0, 2);
    let mut follower = cluster.spawn(FOLLOW);
    follower.until_it_says("strict is blocked");
    cluster.kill();
    follower.until_it_says("Trying again");
    arrives(&cluster, 1100..1200, 0, 3);
    cluster.up("");
    until_it_has(&cluster, &mut [&mut follower], "t", &[(0..1200, 0)]);
    let metric = |name: &str, table: &str| {
        cluster.metric(Role::Scheduler, &format!("rebundle_{name}{{table=\"{table}\"}}"))
    };
    eventually("the metrics show it", || {
        let seen = [
            ("logs", "table_last_block"),
            ("t", "table_last_block"),
            ("strict", "table_last_block"),
            ("strict", "table_blocked"),
            ("t", "table_blocked"),
        ];
        let seen = seen.map(|(table, name)| metric(name, table));
        (seen == [1199.0, 1199.0, 999.0, 1.0, 0.0]).then_some(()).ok_or(seen)
    });
    assert!(metric("table_last_refresh_seconds", "t") > 1.7e9);
}

#[test]
fn a_follower_takes_every_part_of_one_range_and_refuses_files_without_hashes() {
    let cluster = Cluster::start("");
    let part = |file: &str, index: u8| {
        let columns = format!("b as block_number, b * 10 + {index} as n, {index} as log_index");
        let sql =
            format!("select {columns}, keccak256(b::text) as block_hash from range(0, 100) r(b)");
        crate::imports::write_query(&cluster, file, &sql);
    };
    part("in/a", 0);
    let mut follower = cluster.spawn(FOLLOW);
    until_it_has(&cluster, &mut [&mut follower], "logs", &[(0..100, 0)]);
    part("in/b", 1);
    eventually("it has both", || {
        (cluster.numbers("logs").len() == 200).then_some(()).ok_or_else(|| follower.stderr())
    });
    write(&cluster, "in/c.parquet", &rows(100..200, 1, 0), false);
    follower.finish().exits(2).says("c.parquet has no block hashes");
}
