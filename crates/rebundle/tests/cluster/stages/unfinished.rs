//! No row is lost in a bundle that a table lacks.

use super::*;

const COUNT: &str = "select count(*) as n from t";

#[test]
fn a_table_is_half_rewritten_while_it_lacks_the_bundle_that_its_rows_moved_to() {
    let cluster = with_numbers("", 3);
    for table in ["rerun", "refreshed"] {
        run(&cluster, LATEST, &format!("--into {table} --check 'n < 30'")).exits(0);
    }
    cluster.import_numbers("numbers", 0..4);
    run(&cluster, LATEST, "--into rerun --id again").exits(1);
    cluster.run("refresh refreshed").exits(1);
    for (table, hint) in [("rerun", "rollback again"), ("refreshed", "refresh refreshed")] {
        run(&cluster, &format!("select * from {table}"), "--into copy --blocks :1k")
            .exits(2)
            .says("may have moved to blocks 3000:4000")
            .says(hint);
    }
    cluster.run("publish refreshed --as final").exits(2).says("half rewritten");
    cluster.ok("rollback again");
    run(&cluster, "select * from rerun", "--into copy").exits(0);
    assert_eq!(cluster.numbers("copy"), numbers(0..3, |n| n)[5..]);
}

#[test]
fn an_edited_function_cannot_double_the_rows_that_have_moved_either() {
    let cluster = with_numbers("", 3);
    run(&cluster, LATEST, "--into t").exits(0);
    cluster.import_numbers("numbers", 0..4);
    let edited = LATEST.replace("group by", "where n >= 0 group by");
    run(&cluster, &edited, "--into t --blocks 3k:").exits(2).says("`rebundle refresh t`");
    cluster.ok("refresh t");
    run(&cluster, &edited, "--into t --blocks 3k:").exits(0);
    run(&cluster, "select * from t", "--into copy").exits(0);
    assert_eq!(cluster.numbers("copy"), numbers(0..4, |n| n)[15..]);
}

#[test]
fn a_refresh_moves_no_rows_beyond_its_tables_end() {
    let cluster = with_numbers("", 3);
    cluster.import_numbers("late", 0..3);
    let both = "(select * from numbers union all select * from late)";
    let running = "select block_number, sum(n) over (order by block_number) as n from numbers";
    run(&cluster, &LATEST.replace("numbers", both), "--into lagging").exits(0);
    run(&cluster, LATEST, "--into ended --blocks :3k").exits(0);
    run(&cluster, LATEST, "--into begun --blocks 1k:").exits(0);
    run(&cluster, &running.replace("numbers", both), "--into running").exits(0);
    cluster.import_numbers("numbers", 0..4);
    for table in ["lagging", "ended"] {
        cluster.run(&format!("refresh {table}")).exits(1).says("moved to blocks 3000:4000");
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n)[5..]);
    }
    cluster.ok("refresh begun running");

    cluster.import_numbers("late", 0..4);
    cluster.ok("refresh lagging");
    run(&cluster, LATEST, "--into ended").exits(0);
    for table in ["lagging", "ended", "begun"] {
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n)[15..]);
    }
}

#[test]
fn a_table_that_was_never_written_is_not_read_as_empty() {
    let cluster = with_numbers("", 3);
    cluster.with_workers_paused(|| {
        run(&cluster, TOTALS, "--into t --id first --detach").exits(0);
        cluster.ok("cancel first");
        cluster.run("wait first").exits(1);
    });
    let joined = "select block_number, total as n from numbers left join t on k = n % 3";
    run(&cluster, joined, "--into joined").exits(2).says("no run that stands has written");
    cluster.ok("resume first");
    cluster.ok("wait first");
    run(&cluster, joined, "--into joined").exits(0);
    assert_eq!(cluster.numbers("joined"), numbers(0..3, |n| 135 + n % 3 * 10));
}

#[test]
fn a_table_whose_run_failed_at_either_end_is_not_read_whole() {
    for (check, blocks, rest) in [("n <> 9", "0:1000", "1k:"), ("n <> 29", "2000:3000", ":2k")] {
        let cluster = with_numbers("", 3);
        let sql = "select max(block_number) as block_number, n from numbers group by n";
        run(&cluster, sql, &format!("--into t --id first --check '{check}'")).exits(1);
        run(&cluster, COUNT, "--into total")
            .exits(2)
            .says(&format!("run `first` has not written blocks {blocks}"));
        run(&cluster, sql, &format!("--into t --blocks {rest}")).exits(0);
        run(&cluster, COUNT, "--into total").exits(0);
        assert_eq!(sorted(&cluster, "select * from total"), ["20"]);
    }
}
