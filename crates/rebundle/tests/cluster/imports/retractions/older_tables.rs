//! A table that was made before a retraction does not put its rows back, though no block has a hash.

use rebundle_testkit::Cluster;

use super::{DAILY, rows, two_levels, write};

fn make(cluster: &Cluster, tables: &[&str], sql: &str) {
    cluster.write("f.sql", sql);
    for table in tables {
        cluster.ok(&format!("run f.sql --into {table}"));
    }
}

fn is_not_put_back(function: &str, from: i64, end: i64) {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", false);
    make(&cluster, &["t", "old", "twin", "spare"], function);
    make(&cluster, &["below"], "select * from old");
    std::fs::create_dir(cluster.path("fork")).unwrap();
    if from < end {
        let file = format!("fork/logs__{from}_to_{}.parquet", end - 1);
        write(&cluster, &file, &rows(from..end, 1, 1), false);
    }
    cluster.ok(&format!("import logs fork --from-block {from}"));
    cluster.ok("refresh t");
    cluster.write("old.sql", "select * from old");
    cluster.write("below.sql", "select * from below");
    for command in ["publish old --as t", "run old.sql --into t", "run below.sql --into t"] {
        cluster.run(command).exits(2).says(&format!("blocks {from}:3200 were retracted"));
    }
    // It has those rows already.
    cluster.ok("run old.sql --into twin");
    cluster.ok("refresh old");
    cluster.ok("publish old --as t");
    cluster.ok("publish spare --as t --allow-other-chain");
}

const COPY: &str = "select block_number, n from logs";

#[test]
fn replaced_blocks_are_not_put_back() {
    is_not_put_back(COPY, 2900, 3200);
}

#[test]
fn a_bundle_that_was_retracted_whole_is_not_put_back() {
    is_not_put_back(COPY, 3000, 3000);
}

#[test]
fn a_total_of_retracted_blocks_is_not_put_back() {
    is_not_put_back("select n % 7 as k, count(*) as n from logs group by 1", 3000, 3000);
}

#[test]
fn the_blocks_before_a_retraction_may_still_be_copied() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", false);
    make(&cluster, &["t"], COPY);
    write(&cluster, "fork/logs__2900_to_3199.parquet", &rows(2900..3200, 1, 1), false);
    cluster.ok("import logs fork --from-block 2900");
    cluster.ok("refresh t");
    cluster.ok("run b.sql --into t --blocks 0:2000");
    assert_eq!(cluster.numbers("t"), cluster.numbers("logs"));
}

#[test]
fn a_table_that_reorgs_leave_unchanged_is_on_the_present_fork() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", true);
    make(&cluster, &["pools"], "select block_number, n from logs where block_number = 0");
    make(&cluster, &["named"], "select * from pools");
    make(
        &cluster,
        &["t"],
        "select l.block_number, l.n + p.n as n from logs l join named p on p.n = least(l.n, 0)",
    );
    for fork in 1..=3 {
        write(&cluster, "fork/x.parquet", &rows(3190 + fork..3200, 1, fork), true);
        cluster.ok(&format!("import logs fork --from-block {}", 3190 + fork));
        cluster.ok(DAILY);
    }
    assert_eq!(cluster.numbers("t"), cluster.numbers("logs"));
}

#[test]
fn tables_below_a_move_to_an_equal_export_follow_its_reorg() {
    for end in [2900, 3300] {
        let cluster = two_levels("logs/logs__0_to_3199.parquet", true);
        make(&cluster, &["total"], "select count(*) as n from a");
        cluster.ok("import other logs");
        make(&cluster, &["a"], "select block_number, n from other");
        cluster.ok("refresh other --downstream");
        write(
            &cluster,
            &format!("fork/logs__2890_to_{}.parquet", end - 1),
            &rows(2890..end, 2, 1),
            true,
        );
        cluster.ok("import other fork --from-block 2890");
        cluster.ok("refresh other --downstream");
        let chain = cluster.numbers("other");
        assert_eq!(
            cluster.ok("query --csv 'select n from total'").stdout,
            format!("n\n{}\n", chain.len())
        );
        assert_eq!(cluster.numbers("b"), chain);
    }
}

#[test]
fn tables_far_below_a_move_follow_a_reorg_that_shortens_them() {
    for (from, end) in [(2890, 2900), (3000, 3000), (3100, 3150)] {
        let cluster = two_levels("logs/logs__0_to_3199.parquet", true);
        make(&cluster, &["third"], "select * from b");
        make(&cluster, &["fourth"], "select * from third");
        make(&cluster, &["total"], "select count(*) as n from third");
        cluster.ok("import other logs");
        make(&cluster, &["a"], "select block_number, n from other");
        cluster.ok("refresh other --downstream");
        std::fs::create_dir(cluster.path("fork")).unwrap();
        if from < end {
            let file = format!("fork/logs__{from}_to_{}.parquet", end - 1);
            write(&cluster, &file, &rows(from..end, 2, 1), true);
        }
        cluster.ok(&format!("import other fork --from-block {from}"));
        cluster.ok("refresh other --downstream");
        let chain = cluster.numbers("other");
        assert_eq!(cluster.numbers("fourth"), chain);
        let total = cluster.ok("query --csv 'select n from total'").stdout;
        assert_eq!(total, format!("n\n{}\n", chain.len()));
    }
}

#[test]
fn the_reorg_of_an_equal_import_excuses_no_short_export_of_a_tables_own() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", true);
    write(&cluster, "short/logs__0_to_2999.parquet", &rows(0..3000, 1, 0), true);
    std::fs::create_dir(cluster.path("fork")).unwrap();
    for import in ["other logs", "other fork --from-block 3000", "logs short --replace"] {
        cluster.ok(&format!("import {import}"));
    }
    cluster.run("refresh b").exits(1);
    cluster.ok("drop logs");
    cluster.ok("import logs short");
    cluster.run("refresh b").exits(1);
    assert_eq!(cluster.numbers("a").len(), 3200);
}

#[test]
fn a_source_may_join_itself_after_a_reorg_that_shortens_it() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", false);
    cluster.ok("import other logs");
    make(&cluster, &["a"], &format!("{COPY} union all select block_number, n from other"));
    cluster.ok("refresh b");
    std::fs::create_dir(cluster.path("fork")).unwrap();
    for source in ["logs", "other"] {
        cluster.ok(&format!("import {source} fork --from-block 3100"));
    }
    let joined = "select block_number, r.n from logs left join logs r using (block_number)";
    make(&cluster, &["a"], joined);
    cluster.ok("refresh b");
    assert_eq!(cluster.numbers("b"), rows(0..3100, 1, 0));
}

#[test]
fn a_total_follows_a_table_that_no_longer_reads_an_import_in_one_bundle() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", false);
    cluster.ok("import other logs");
    make(
        &cluster,
        &["a"],
        "select block_number, logs.n from logs left join other using (block_number)",
    );
    make(&cluster, &["total"], "select count(*) as n from a");
    cluster.write("f.sql", format!("{COPY} where block_number % 2 = 0"));
    cluster.ok("import logs logs --blocks 0:3200");
    cluster.ok("run f.sql --into a --blocks 1k:2k");
    cluster.ok("refresh total");
    assert_eq!(cluster.ok("query --csv 'select n from total'").stdout, "n\n2700\n");
}

#[test]
fn some_blocks_of_a_join_to_their_sources_totals_follow_a_reorg() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", false);
    let totals = "select block_number / 100 as era, sum(n % 97) as n from logs group by 1";
    let sql = format!(
        "select x.block_number, x.n + coalesce(y.n, 0) as n from logs x left join ({totals}) y \
         on y.era = x.block_number / 100 + 3"
    );
    cluster.write("f.sql", sql);
    cluster.ok("run f.sql --into t --blocks 2k:3k");
    write(&cluster, "fork/logs__2900_to_3199.parquet", &rows(2900..3200, 2, 1), false);
    cluster.ok("import logs fork --from-block 2900");
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t").len(), 950);
}

#[test]
fn old_blocks_may_be_made_again_from_a_copy_of_a_running_total() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", false);
    make(
        &cluster,
        &["sums"],
        "select block_number, sum(n) over (order by block_number) as n from logs",
    );
    make(&cluster, &["copied"], "select * from sums");
    write(&cluster, "logs/logs__3200_to_4099.parquet", &rows(3200..4100, 1, 0), false);
    cluster.ok("import logs logs --append");
    cluster.ok("refresh copied");
    make(&cluster, &["t"], "select * from copied");
    cluster.ok("run f.sql --into t --blocks 0:1k");
    assert_eq!(cluster.numbers("t"), cluster.numbers("sums"));
}

#[test]
fn a_table_below_a_move_is_not_on_the_new_fork_of_the_import_that_it_has_left() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", true);
    cluster.ok("import other logs");
    make(&cluster, &["a"], "select block_number, n from other");
    write(&cluster, "fork/logs__3100_to_3199.parquet", &rows(3100..3200, 1, 1), true);
    cluster.ok("import logs fork --from-block 3100");
    cluster.write("f.sql", "select block_number, b.n from logs join b using (block_number)");
    cluster.run("run f.sql --into u").exits(2).says("different forks");
    for command in ["import other fork --from-block 3100", "refresh b", "run f.sql --into u"] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("u"), cluster.numbers("logs"));
}

#[test]
fn known_issue_a_filter_below_a_move_is_blocked_by_a_reorg_of_both_exports() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", true);
    let filter = |from| format!("select block_number, n from {from} where block_number % 100 = 0");
    cluster.ok("import other logs");
    make(&cluster, &["s"], &filter("logs"));
    make(&cluster, &["t"], "select * from s");
    make(&cluster, &["s"], &filter("other"));
    make(
        &cluster,
        &["u"],
        "select block_number, other.n from other left join t using (block_number)",
    );
    write(&cluster, "fork/logs__3190_to_3199.parquet", &rows(3190..3200, 1, 1), true);
    for name in ["logs", "other"] {
        cluster.ok(&format!("import {name} fork --from-block 3190"));
    }
    let refresh = cluster.run("refresh u");
    make(&cluster, &["t"], "select * from s");
    assert_eq!(cluster.run("refresh u").code, 0);
    refresh.exits(1).says("different forks");
}

#[test]
fn the_reorg_of_a_patchs_source_excuses_no_short_table() {
    let cluster = two_levels("logs/logs__0_to_3199.parquet", true);
    write(&cluster, "short/logs__0_to_2999.parquet", &rows(0..3000, 1, 0), true);
    std::fs::create_dir(cluster.path("fork")).unwrap();
    for import in ["other logs", "other fork --from-block 3000", "short short"] {
        cluster.ok(&format!("import {import}"));
    }
    make(&cluster, &["total"], "select count(*) as n from logs");
    make(&cluster, &["t"], "select * from short");
    cluster.write("f.sql", "select * from other");
    cluster.ok("run f.sql --into t --blocks 0:1k");
    cluster.write("f.sql", "select count(*) as n from t");
    cluster.run("run f.sql --into total").exits(1).says("`short` may be a second export of `logs`");
    assert_eq!(cluster.ok("query --csv 'select n from total'").stdout, "n\n3200\n");
}
