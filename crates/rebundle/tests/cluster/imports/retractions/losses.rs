//! A reorg takes no sound rows along.

use rebundle_testkit::Cluster;

use super::{DAILY, blocks, fork, rows, two_levels, with_a_fix, write};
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
    cluster.ok("import spam spam");
    cluster.ok("run t.sql --into t");
    cluster.ok("import spam fork --from-block 3195");
    for (name, chain) in [("logs", 1), ("spam", 10)] {
        cluster.ok(&format!("declare {name} --chain {chain}"));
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
fn known_issue_the_refresh_stays_blocked_after_a_run_that_skips_a_gap_in_a_held_bundle() {
    let cluster = with_a_missed_hour();
    cluster.ok("run a.sql --into a --skip-gaps");
    cluster.run(DAILY).exits(1).says("has a gap");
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

/// Writes a row for every tenth of these blocks, under a name that gives none.
fn day(cluster: &Cluster, file: &str, blocks: std::ops::Range<i64>, fork: i64) {
    write(cluster, &format!("{file}.parquet"), &rows(blocks, 10, fork), true);
}

/// `logs` has taken `fork`, whose file begins at block 1,000, from block 1,100 up to 1,200.
fn with_a_cut_fork() -> Cluster {
    let cluster = Cluster::start("");
    std::fs::create_dir(cluster.path("none")).unwrap();
    day(&cluster, "logs/monday", 0..1000, 0);
    day(&cluster, "logs/tuesday", 1000..1200, 0);
    let chain = [rows(1000..1100, 10, 0), rows(1100..1200, 10, 1)].concat();
    write(&cluster, "fork/tuesday.parquet", &chain, true);
    cluster.ok("import logs logs");
    cluster.ok("import logs fork --from-block 1100");
    cluster
}

#[test]
fn a_repeated_reorg_is_recognised_though_its_files_are_no_longer_listed() {
    for since in ["import logs third --from-block 1180", "import logs logs"] {
        let cluster = with_a_cut_fork();
        day(&cluster, "third/third", 1180..1900, 2);
        day(&cluster, "logs/wednesday", 1200..1900, 1);
        std::fs::copy(cluster.path("fork/tuesday.parquet"), cluster.path("logs/tuesday.parquet"))
            .unwrap();
        cluster.ok(since);
        cluster.run("import logs fork --from-block 1100").exits(2).says("has had this reorg");
        assert_eq!(cluster.numbers("logs").len(), 190);
        day(&cluster, "fourth/fourth", 1100..1150, 3);
        cluster.ok("import logs fourth --from-block 1100");
    }
}

#[test]
fn later_files_of_a_reorg_do_not_show_an_earlier_one_to_be_an_orphan() {
    let cluster = Cluster::start("");
    day(&cluster, "logs/monday", 0..1000, 0);
    day(&cluster, "logs/tuesday", 1000..1030, 0);
    day(&cluster, "logs/wednesday", 1030..2000, 0);
    cluster.ok("import logs logs");
    cluster.run("import logs logs/wednesday.parquet --from-block 1000").exits(2).says("no reorg");
    cluster.ok("import logs logs/wednesday.parquet --from-block 1000 --replace");
    cluster.run("import logs logs --append").exits(2).says("--from-block 1000");
    cluster.ok("import logs logs --from-block 1000");
    cluster.ok("import logs logs --append");
    assert_eq!(cluster.numbers("logs"), rows(0..2000, 10, 0));
}

#[test]
fn a_name_shows_that_a_sparse_fork_has_taken_an_orphans_place() {
    let cluster = Cluster::start("");
    day(&cluster, "logs/0_to_999", 0..1000, 0);
    day(&cluster, "logs/1000_to_1099", 1005..1006, 0);
    cluster.ok("import logs logs");
    day(&cluster, "logs/1000_to_1199", 1150..1151, 1);
    cluster.ok("import logs logs/1000_to_1199.parquet --from-block 1000");
    cluster.run("import logs logs --append").exits(0).says("Left out logs/1000_to_1099");
}

#[test]
fn an_append_does_not_pass_over_a_cut_file_whose_later_rows_were_retracted() {
    let cluster = with_a_cut_fork();
    cluster.ok("import logs fork --append");
    cluster.ok("import logs none --from-block 1160");
    day(&cluster, "fork/wednesday", 1200..2000, 1);
    cluster.run("import logs fork --append").exits(2).says("--from-block 1160");
    cluster.ok("import logs fork --from-block 1160");
    cluster.ok("import logs fork --append");
    assert_eq!(cluster.numbers("logs"), [rows(0..1100, 10, 0), rows(1100..2000, 10, 1)].concat());
}

#[test]
fn a_small_total_may_lose_its_orphans_to_a_fork_that_has_rows() {
    let cluster = with_a_fix();
    let total = "select n as k, count(*) as n from a where n > 31500 and n % 10 = 0 group by 1";
    cluster.write("t.sql", total);
    cluster.ok("run t.sql --into t");
    fork(&cluster, 3150);
    cluster.ok(DAILY);
    assert!(cluster.rows("t", &["k"]).is_empty());
}

#[test]
fn a_redo_leaves_out_the_bundles_that_a_reorg_has_taken() {
    let cluster = with_a_fix();
    for command in
        ["run a.sql --into a --id r", "import logs none --from-block 2900", DAILY, "redo r"]
    {
        cluster.ok(command);
    }
    write(&cluster, "later/logs__2900_to_4099.parquet", &rows(2900..4100, 1, 1), true);
    cluster.ok("import logs later --append");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("a"), [rows(0..2900, 1, 0), rows(2900..4100, 1, 1)].concat());
}

#[test]
fn a_redo_leaves_no_old_rows_beyond_its_sources() {
    let cluster = with_a_fix();
    write(&cluster, "short/logs__0_to_2999.parquet", &rows(0..3000, 1, 0), true);
    cluster.ok("run a.sql --into a --id r");
    cluster.ok("import logs short --replace");
    cluster.run("redo r").exits(2).says("3000:3200");
    for command in ["restore logs", "import logs none --from-block 2900", "redo r"] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("a").len(), 2900);
}

#[test]
fn a_repeated_reorg_is_recognised_in_other_bytes() {
    let cluster = with_a_cut_fork();
    day(&cluster, "later/wednesday", 1200..1900, 1);
    cluster.ok("import logs later --append");
    let mut again = rows(1100..1200, 10, 1);
    again.reverse();
    write(&cluster, "again/tuesday.parquet", &again, true);
    let code = cluster.run("import logs again --from-block 1100").code;
    assert_eq!((code, cluster.numbers("logs").len()), (2, 190));
    day(&cluster, "whole/week", 1100..2000, 1);
    cluster.ok("import logs whole --from-block 1100");
}

#[test]
fn a_repeated_reorg_is_recognised_by_its_rows_whatever_their_stamps() {
    let cluster = Cluster::start("");
    let import = |folder: &str, blocks: &str, fork: u8, options: &str| {
        let columns =
            format!("b as block_number, {fork} as n, '{folder}' as extracted_at, now() as seen");
        write_query(
            &cluster,
            &format!("{folder}/x"),
            &format!("select {columns} from range({blocks}) r(b)"),
        );
        cluster.run(&format!("import logs {folder} {options}"))
    };
    import("old", "0, 1200", 0, "").exits(0);
    import("fork", "1100, 1200", 1, "--from-block 1100").exits(0);
    import("later", "1200, 1900", 1, "--append").exits(0);
    import("again", "1100, 1250", 1, "--from-block 1100").exits(2).says("1250:1900");
    import("third", "1100, 1250", 2, "--from-block 1100").exits(0);
}

/// The exit code of a refresh after a reorg has replaced 50 rows.
fn refresh_after_a_fork(function: &str) -> i32 {
    let cluster = with_a_fix();
    cluster.write("t.sql", function);
    cluster.ok("run t.sql --into t");
    fork(&cluster, 3150);
    cluster.run("refresh t").code
}

#[test]
fn a_total_may_lose_many_rows_for_each_orphan() {
    let total = "select n, i, count(*) as c from logs, range(9) r(i) where n > 31500 and n % 10 = 0 group by all";
    assert_eq!(refresh_after_a_fork(total), 0);
}

#[test]
fn a_reorg_does_not_excuse_what_its_source_subtracts_from_a_small_table() {
    let few = "select block_number, n from logs where n < 400 and n not in (select nullif(n % 10, 1) - 5 from logs)";
    assert_eq!(refresh_after_a_fork(few), 1);
    let unmatched = "select l.block_number, l.n from logs l left join (select distinct n % 10 - 1 as k from logs) r \
        on l.n % 10 = r.k where l.n < 400 and r.k is null";
    assert_eq!(refresh_after_a_fork(unmatched), 1);
}

#[test]
fn blocks_that_keep_their_hashes_keep_their_rows_and_columns() {
    let cluster = Cluster::start("");
    let import = |folder: &str, blocks: &str, (logs, more): (u8, &str), options: &str| {
        let columns = format!("b as block_number, log_index, sha256(b::text) as block_hash{more}");
        let query =
            format!("select {columns} from range({blocks}) r(b), range({logs}) l(log_index)");
        write_query(&cluster, &format!("{folder}/x"), &query);
        cluster.run(&format!("import logs {folder} {options}"))
    };
    import("old", "0, 300", (2, ", 5 as n"), "").exits(0);
    for (shape, what) in
        [((1, ", 5 as n"), "lacks 64 of the rows"), ((2, ""), "other values of `n`")]
    {
        import("day", "236, 400", shape, "--from-block 236").exits(2).says(what).says("236:300");
    }
    import("day", "250, 400", (2, ", 5 as n"), "--from-block 236").exits(2).says("236:250");
    import("day", "299, 400", (2, ", 5 as n"), "--append").exits(0);
    assert_eq!(cluster.numbers("logs").len(), 800);
    import("thinned", "390, 400", (1, ", 5 as n"), "--from-block 390 --replace").exits(0);
    assert_eq!(cluster.numbers("logs").len(), 790);
}

#[test]
fn the_rows_before_a_reorg_keep_their_folders_chain() {
    let cluster = Cluster::start("");
    std::fs::create_dir(cluster.path("none")).unwrap();
    day(&cluster, "logs/chain=eth/raw/0_to_299", 0..300, 0);
    day(&cluster, "logs/chain=base/raw/0_to_299", 0..300, 5);
    day(&cluster, "fork/chain=eth/raw/200_to_299", 200..300, 1);
    cluster.ok("import logs logs");
    cluster.ok("import logs none --from-block 240 --allow-other-chain");
    cluster.run("import logs fork --from-block 200").exits(2).says("chain `base`");
}

#[test]
fn blocks_that_keep_their_hashes_keep_their_values() {
    let cluster = Cluster::start("");
    let import = |(start, end): (u32, u32), fork: u32, nulls: &str, options: &str| {
        let query = format!(
            "select b as block_number, case when not {nulls} then 5 end as n, sha256(x::text) as block_hash \
             from (select b, b * 10 + (b >= {fork})::int as x from range({start}, {end}) r(b))"
        );
        write_query(&cluster, &format!("logs{start}/x"), &query);
        cluster.run(&format!("import logs logs{start} {options}"))
    };
    import((0, 300), 900, "b = 240", "").exits(0);
    for (fork, lost) in [(900, "250:300"), (290, "250:290")] {
        let day = import((236, 400), fork, "(b = 240 or b >= 250)", "--from-block 236");
        day.exits(2).says("other values of `n`").says(lost).says("--replace");
    }
    import((236, 400), 290, "(b = 240 or b between 290 and 299)", "--from-block 236").exits(0);
    import((390, 400), 290, "b = 395", "--from-block 390").exits(2);
    import((390, 400), 290, "b = 395", "--from-block 390 --replace").exits(0);
    assert_eq!(cluster.ok("query --csv 'select count(n) n from logs'").stdout, "n\n388\n");
}

/// The last command may be the first one's job again, which must not take the later blocks.
#[test]
fn known_issue_a_second_reorg_at_one_block_without_files_is_refused_as_a_repeat() {
    let cluster = with_a_fix();
    write(&cluster, "later/logs__3100_to_3299.parquet", &rows(3100..3300, 1, 1), true);
    cluster.ok("import logs none --from-block 3100");
    cluster.ok("import logs later --append");
    cluster.run("import logs none --from-block 3100").exits(2).says("--replace");
    assert_eq!(cluster.numbers("logs"), [rows(0..3100, 1, 0), rows(3100..3300, 1, 1)].concat());
}

/// The later blocks keep their hashes, but an earlier `--from-block` has brought them.
#[test]
fn a_deeper_reorg_that_only_empties_blocks_is_no_repeat() {
    for has_hashes in [false, true] {
        let cluster = two_levels("logs/logs__0_to_3199.parquet", has_hashes);
        let import = |folder: &str, from: i64, rows: &[(i64, i64)]| {
            write(&cluster, &format!("{folder}/logs__{from}_to_3199.parquet"), rows, has_hashes);
            cluster.run(&format!("import logs {folder} --from-block {from}"))
        };
        import("fork", 3100, &rows(3100..3200, 1, 1)).exits(0);
        import("next", 3110, &rows(3110..3200, 1, 2)).exits(0);
        import("deeper", 3100, &rows(3110..3200, 1, 2)).exits(0);
        assert_eq!(cluster.numbers("logs"), [rows(0..3100, 1, 0), rows(3110..3200, 1, 2)].concat());
    }
}

#[test]
fn nulls_count_in_fields_and_elements_of_blocks_that_keep_their_hashes() {
    let cluster = Cluster::start("");
    for (name, column) in
        [("plain", "n"), ("fields", "named_struct('n', n) as s"), ("lists", "[n] as l")]
    {
        let import = |start: u32, n: &str, fork: u8, options: &str| {
            let rows =
                format!("select b, i, {n} as n from range({start}, 300) r(b), range(4) s(i)");
            let hash = format!("sha256((b * 10 + {fork})::text) as block_hash");
            let query = format!(
                "select b as block_number, i, {hash}, {column} from ({rows}) order by 1, 2"
            );
            write_query(&cluster, &format!("{name}{start}/x"), &query);
            cluster.run(&format!("import {name} {name}{start} {options}"))
        };
        import(0, "b + i", 0, "").exits(0);
        let spoilt = "case when i > 0 then b + i end";
        import(290, spoilt, 0, "--from-block 290").exits(2).says("290:300");
        import(290, spoilt, 1, "--from-block 290").exits(0);
    }
}
