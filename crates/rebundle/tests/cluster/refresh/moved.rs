//! A table whose source's rows move is neither totalled nor published with bundles of two of its versions.

use rebundle_testkit::{Cluster, numbers};

use crate::with_numbers;

const COPY: &str = "select * from latest";
const JOIN: &str = "select x.* from numbers x join tips on x.block_number = last";
const RANK: &str = "select block_number, n from ranked where place = 1";

/// `t` has the latest rows of 25 keys, and those of its first bundle are about to move.
fn moving(sql: &str, options: &str) -> Cluster {
    let cluster = with_numbers("", 3);
    let keys = "from numbers group by n % 25";
    cluster.write(
        "latest.sql",
        format!("select max(block_number) as block_number, max(n) as n {keys}"),
    );
    cluster.write("tips.sql", format!("select max(block_number) as last {keys}"));
    cluster.write("count.sql", "select count(*) as n from t");
    cluster.write("f.sql", sql);
    cluster.ok("run latest.sql --into latest");
    cluster.ok("run tips.sql --into tips");
    let place = "row_number() over (partition by n % 25 order by block_number desc)";
    cluster.write("ranked.sql", format!("select *, {place} as place from numbers"));
    cluster.ok("run ranked.sql --into ranked");
    cluster.ok(&format!("run f.sql --into t {options}"));
    cluster.import_numbers("numbers", [3]);
    cluster.ok("refresh latest tips ranked");
    cluster
}

fn is_refused_until(cluster: &Cluster, way_on: &str) {
    for command in ["run count.sql --into total", "publish t --as holders"] {
        cluster.run(command).exits(2).says("has not written blocks");
    }
    for command in [way_on, "run count.sql --into total", "publish t --as holders"] {
        cluster.ok(command);
    }
    assert_eq!(cluster.ok("query --csv 'select n from total'").stdout, "n\n25\n");
    assert_eq!(cluster.numbers("holders"), numbers(0..4, |n| n)[15..]);
}

#[test]
fn a_stopped_run_leaves_rows_that_have_moved_on() {
    for sql in [COPY, JOIN] {
        let cluster = moving(sql, "");
        cluster.run("run f.sql --into t --check 'n <> 17' --id again").exits(1);
        cluster.ok("close again");
        is_refused_until(&cluster, "run f.sql --into t --drop-checks");
    }
}

#[test]
fn a_stopped_refresh_lacks_the_rows_that_have_moved() {
    for sql in [COPY, JOIN] {
        let cluster = moving(sql, "--check 'n <> 35'");
        cluster.run("refresh t").exits(1);
        is_refused_until(&cluster, "run f.sql --into t --drop-checks");
    }
}

#[test]
fn a_run_of_only_the_new_blocks_doubles_the_rows_that_have_moved() {
    for sql in [COPY, JOIN, RANK] {
        let cluster = moving(sql, "");
        cluster.ok("run f.sql --into t --blocks 3k:");
        is_refused_until(&cluster, "refresh t");
    }
}

#[test]
fn a_run_of_only_the_new_blocks_mixes_nothing_if_no_row_had_moved() {
    let cluster = with_numbers("", 2);
    let sums =
        "select max(block_number) as block_number, sum(n * $by) as n from numbers group by n / 5";
    cluster.write("sums.sql", sums);
    cluster.write("f.sql", "select * from sums");
    cluster.write("count.sql", "select count(*) as n from t");
    cluster.ok("run sums.sql --into sums --param by=1");
    cluster.ok("run f.sql --into t");
    cluster.import_numbers("numbers", [2]);
    cluster.ok("refresh sums");
    cluster.ok("run f.sql --into t --blocks 2k:");
    cluster.ok("run sums.sql --into sums --param by=2");
    cluster.ok("run count.sql --into total");
    cluster.ok("publish t --as daily");
}

#[test]
fn a_finished_refresh_leaves_no_gap_though_its_table_is_stale_again() {
    for sql in [COPY, JOIN, RANK] {
        let cluster = moving(sql, "");
        cluster.ok("refresh t");
        cluster.import_numbers("numbers", [4]);
        for command in
            ["refresh latest tips ranked", "run count.sql --into total", "publish t --as u"]
        {
            cluster.ok(command);
        }
    }
}

#[test]
fn a_run_of_some_blocks_moves_no_rows_by_a_total_that_only_gives_values() {
    let cluster = moving(JOIN, "");
    cluster.write("size.sql", "select count(*) * $by as size from numbers");
    cluster.write("f.sql", format!("select j.*, size from ({JOIN}) j, size"));
    for (by, blocks) in [(1, ""), (2, "--blocks 3k:")] {
        cluster.ok(&format!("run size.sql --into size --param by={by}"));
        cluster.ok(&format!("run f.sql --into u {blocks}"));
    }
    cluster.ok("publish u --as holders");
}

#[test]
fn a_copy_of_half_written_rows_is_not_published_once_its_source_is_mended() {
    for (check, half) in
        [("", "run f.sql --into t --blocks 3k:"), ("--check 'n <> 35'", "refresh t")]
    {
        let cluster = moving(COPY, check);
        cluster.write("copy.sql", "select * from t");
        cluster.run(half).exits((!check.is_empty()).into());
        cluster.ok("run copy.sql --into copy");
        cluster.ok("run f.sql --into t --drop-checks");
        cluster.run("publish copy --as holders").exits(2).says("`rebundle refresh copy`");
        cluster.ok("refresh copy");
        cluster.ok("publish copy --as holders");
        assert_eq!(cluster.numbers("holders"), numbers(0..4, |n| n)[15..]);
    }
}

#[test]
fn known_issue_a_publish_is_refused_after_a_run_of_only_the_new_closing_rows() {
    let cluster = with_numbers("", 2);
    cluster.write("tips.sql", "select max(block_number) as last from numbers group by n / 5");
    cluster.write("f.sql", JOIN);
    cluster.ok("run tips.sql --into tips");
    cluster.ok("run f.sql --into t");
    cluster.import_numbers("numbers", [2]);
    cluster.ok("refresh tips");
    cluster.ok("run f.sql --into t --blocks 2k:");
    cluster.run("publish t --as closes").exits(2).says("has not written blocks");
    let closes: Vec<_> = numbers(0..3, |n| n).into_iter().filter(|(_, n)| n % 5 == 4).collect();
    assert_eq!(cluster.numbers("t"), closes);
}
