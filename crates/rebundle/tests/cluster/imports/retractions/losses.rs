//! A reorg takes no sound rows along.

use rebundle_testkit::Cluster;

use super::{DAILY, blocks, fork, rows, with_a_fix, write};
use crate::imports::{upload_folder, write_query};

#[test]
fn a_reorg_that_is_repeated_in_place_keeps_later_blocks() {
    let cluster = with_a_fix();
    write(&cluster, "fork/fork.parquet", &rows(3100..3200, 1, 1), true);
    write(&cluster, "later/later.parquet", &rows(3200..3300, 1, 1), true);
    upload_folder(&cluster, "fork");
    let reorg = "import logs s3://rebundle/fork --from-block 3100";
    let first = cluster.ok(reorg);
    cluster.ok("import logs later --append");
    cluster.run(reorg).exits(2).says("--from-block 3200");
    assert_eq!(blocks(&cluster, "logs"), "0:3300");
    first.says("Retracted 100 rows of blocks 3100:3200");
}

#[test]
fn one_restore_undoes_a_reorg_that_was_sent_twice() {
    let cluster = with_a_fix();
    fork(&cluster, 3100);
    fork(&cluster, 3100);
    cluster.ok("restore logs");
    assert_eq!(cluster.numbers("logs"), rows(0..3200, 1, 0));
}

#[test]
fn a_reorg_does_not_excuse_what_an_appended_null_takes() {
    let cluster = with_a_fix();
    let spam = |file: &str, blocks: &str, n: &str| {
        let query = format!("select b as block_number, {n}::bigint as n from range({blocks}) r(b)");
        write_query(&cluster, file, &query);
    };
    spam("spam/0_to_3199", "0, 3200", "5");
    spam("fork/3195_to_3209", "3195, 3210", "null");
    cluster.write("t.sql", "select block_number, n from logs where n not in (select n from spam)");
    for command in ["import spam spam", "run t.sql --into t", "import spam fork --from-block 3195"]
    {
        cluster.ok(command);
    }
    cluster.run("refresh t").exits(1).says("--allow-shrink");
    assert_eq!(cluster.numbers("t").len(), 3200);
}

#[test]
fn a_reorg_does_not_excuse_what_a_restore_takes() {
    let cluster = with_a_fix();
    write(&cluster, "right/logs__0_to_3199.parquet", &rows(0..3200, 1, 5), false);
    cluster
        .write("t.sql", "select n % 700 as k, count(*) as n from logs where n % 10 = 5 group by 1");
    cluster.ok("import logs right --replace");
    for command in ["run t.sql --into t", "restore logs", "import logs none --from-block 3190"] {
        cluster.ok(command);
    }
    cluster.run("refresh t").exits(1).says("--allow-shrink");
}

#[test]
fn an_append_passes_over_a_partitions_file_only_if_hashes_show_it_to_be_an_orphan() {
    for has_hashes in [false, true] {
        let cluster = Cluster::start("");
        let extract = |folder: &str, contract: u8, fork: u8| {
            let hash = format!(", sha256((b * 10 + {fork})::text) as block_hash");
            let query = format!(
                "select b as block_number, {contract} as log_index, {fork} as n{} from range(100) r(b)",
                if has_hashes { &hash } else { "" }
            );
            write_query(&cluster, &format!("{folder}/contract={contract}/0_to_99"), &query);
        };
        extract("logs", 0, 0);
        extract("logs", 1, 0);
        cluster.ok("import logs logs");
        extract("logs", 0, 1);
        cluster.ok("import logs logs/contract=0 --from-block 0");
        let append = cluster.run("import logs logs --append");
        if has_hashes {
            append.exits(0).says("Left out logs/contract=1/0_to_99.parquet");
        } else {
            append.exits(2).says("--from-block 0");
            cluster.ok("import logs logs --from-block 0");
            cluster.ok("import logs logs --append");
        }
        assert_eq!(cluster.numbers("logs").len(), if has_hashes { 100 } else { 200 });
    }
}

fn with_a_missed_hour() -> Cluster {
    let cluster = with_a_fix();
    write(&cluster, "later/logs__3500_to_3599.parquet", &rows(3500..3600, 1, 0), true);
    cluster.ok("import logs later --append");
    cluster
}

#[test]
fn a_retraction_is_advised_only_from_the_sources_end() {
    let said = with_a_missed_hour().run(DAILY).exits(1).says("3200:3500").stderr;
    assert!(!said.contains("--from-block"), "{said}");
}

#[test]
#[should_panic(expected = "has a gap")]
fn known_issue_a_run_that_skips_a_gap_in_a_held_bundle_unblocks_the_refresh() {
    let cluster = with_a_missed_hour();
    cluster.ok("run a.sql --into a --skip-gaps");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("b"), rows(0..3200, 1, 0));
}

#[test]
fn a_total_does_not_walk_up_to_a_retracted_stray_block() {
    let cluster = with_a_fix();
    write(&cluster, "stray/stray.parquet", &[(1_700_000_000_000, 0)], true);
    cluster.write(
        "t.sql",
        "select max(block_number) as block_number, count(*) as n from a group by n < 0",
    );
    for command in ["import logs stray --append", "import logs none --from-block 3200"] {
        cluster.ok(command);
    }
    cluster.ok("run t.sql --into t");
    assert_eq!(cluster.numbers("t"), [(3199, 3200)]);
}
