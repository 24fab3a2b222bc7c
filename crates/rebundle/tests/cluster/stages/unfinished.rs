//! No row is lost in a bundle that a table lacks.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rebundle_testkit::{eventually, write_parquet};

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

#[test]
fn a_closed_run_is_not_offered_for_a_resume_to_fill_its_gap() {
    let cluster = with_numbers("", 3);
    run(&cluster, "select * from numbers", "--into t --id first --check 'n <> 29'").exits(1);
    let read = || run(&cluster, COUNT, "--into total");
    read().exits(2).says("`rebundle resume first`");
    cluster.ok("close first");
    eventually("the catalog has closed it", || {
        let refusal = read();
        let said = &refusal.exits(2).says("a new run of `t`").stderr;
        (!said.contains("resume")).then_some(()).ok_or(said.clone())
    });
    run(&cluster, "select * from numbers", "--into t --drop-checks").exits(0);
    read().exits(0);
    assert_eq!(sorted(&cluster, "select * from total"), ["30"]);
}

#[test]
fn a_rerun_moves_no_rows_beyond_its_tables_end() {
    let cluster = with_numbers("", 3);
    run(&cluster, LATEST, "--into t --id first").exits(0);
    cluster.import_numbers("numbers", 0..4);
    cluster.run("redo first").exits(1).says("moved to blocks 3000:4000");
    run(&cluster, LATEST, "--into t --blocks :3k").exits(1).says("with a `WHERE`");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n)[5..]);
    let bounded = LATEST.replace("group by", "where block_number < 3000 group by");
    run(&cluster, &bounded, "--into t --blocks :3k").exits(0);
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n)[5..]);
    run(&cluster, LATEST, "--into t").exits(0);
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n)[15..]);
}

#[test]
fn rows_may_move_to_a_bundle_that_another_pass_of_the_refresh_writes() {
    let cluster = with_numbers("", 3);
    let tables = ["a", "b", "c", "d", "e", "f"];
    for (table, blocks) in tables.iter().cartesian_product([":2k", "2k:"]) {
        run(&cluster, LATEST, &format!("--into {table} --blocks {blocks}")).exits(0);
    }
    cluster.import_numbers("numbers", 0..4);
    for table in tables {
        cluster.ok(&format!("refresh {table}"));
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n)[15..]);
    }
}

#[test]
fn a_fix_that_drops_rows_reaches_a_running_sum_of_some_blocks() {
    let cluster = with_numbers("", 3);
    run(&cluster, "select * from numbers", "--into m").exits(0);
    let running = "select block_number, max(n) over (order by n) as n from m";
    run(&cluster, running, "--into begun --blocks 1k:").exits(0);
    run(&cluster, running, "--into ended --blocks :3k").exits(0);
    run(&cluster, running, "--into redone --id first").exits(0);
    cluster.import_numbers("numbers", 0..4);
    run(&cluster, "select * from numbers where n <> 10", "--into m").exits(0);
    cluster.ok("refresh begun ended");
    cluster.ok("redo first");
    assert_eq!(cluster.numbers("begun"), numbers(1..4, |n| n)[1..]);
    for table in ["ended", "redone"] {
        assert_eq!(cluster.numbers(table), cluster.numbers("m")[..29]);
    }
}

#[test]
fn an_edited_function_cannot_double_rows_after_a_publish_over_its_source() {
    let cluster = with_numbers("", 3);
    let latest = LATEST.replace("numbers", "m");
    run(&cluster, "select * from numbers", "--into m").exits(0);
    run(&cluster, &latest, "--into t").exits(0);
    cluster.import_numbers("numbers", 0..4);
    run(&cluster, "select * from numbers", "--into next").exits(0);
    cluster.ok("publish next --as m");
    let edited = latest.replace("group by", "where n >= 0 group by");
    run(&cluster, &edited, "--into t --blocks 3k:").exits(2).says("`rebundle refresh t`");
    cluster.ok("refresh t");
    run(&cluster, &edited, "--into t --blocks 3k:").exits(0);
    assert_eq!(cluster.numbers("t"), numbers(0..4, |n| n)[15..]);
}

#[test]
fn a_copy_does_not_hide_what_a_run_has_left_unwritten() {
    let cluster = with_numbers("", 3);
    run(&cluster, "select * from numbers", "--into m --id first --check 'n <> 9'").exits(1);
    run(&cluster, "select * from m", "--into t").exits(0);
    run(&cluster, COUNT, "--into total").exits(2).says("has not written blocks 0:1000 of `m`");
    run(&cluster, "select * from m", "--into chosen --blocks 1k:").exits(0);
    run(&cluster, "select count(*) as n from chosen", "--into part").exits(0);

    run(&cluster, "select * from numbers", "--into m").exits(0);
    cluster.ok("refresh t");
    run(&cluster, COUNT, "--into total").exits(0);
    assert_eq!(sorted(&cluster, "select * from total"), ["30"]);
}

#[test]
fn a_reorg_moves_no_rows_beyond_a_lagging_source() {
    let cluster = with_numbers("", 3);
    cluster.import_numbers("late", 0..3);
    let both = "(select * from numbers union all select * from late)";
    run(&cluster, &LATEST.replace("numbers", both), "--into t").exits(0);
    let row = [("block_number", 3005), ("n", 54)];
    let row = row.map(|(name, it)| (name, Arc::new(Int64Array::from(vec![it])) as ArrayRef));
    write_parquet(
        &cluster.path("fork/2990_to_3009.parquet"),
        &RecordBatch::try_from_iter(row).unwrap(),
    );
    cluster.ok("import numbers fork --from-block 2990");
    cluster.run("refresh t").exits(1).says("different forks");
    cluster.ok("import late late --blocks 0:3000");
    cluster.run("refresh t").exits(1).says("moved to blocks 3000:4000");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n)[5..]);

    for name in ["late", "numbers"] {
        cluster.ok(&format!("import {name} fork --from-block 2990"));
    }
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t"), [&numbers(0..3, |n| n)[5..29], &[(3005, 54)]].concat());
}

#[test]
fn rows_that_a_subquerys_total_chooses_can_move_too() {
    let cluster = with_numbers("", 3);
    cluster.import_numbers("late", 0..3);
    let from = "select x.* from numbers x join late on x.block_number = late.block_number";
    let last = "select max(block_number) as last from numbers y";
    let forms = [
        ("a", format!("where x.block_number in ({last} group by n % 25)")),
        ("b", format!("where x.block_number = ({last})")),
        ("c", format!("join ({last} group by n % 25) m on x.block_number = m.last")),
    ];
    for (table, form) in &forms {
        run(&cluster, &format!("{from} {form}"), &format!("--into {table}")).exits(0);
    }
    cluster.import_numbers("numbers", 0..4);
    for (table, _) in forms {
        let before = cluster.numbers(table);
        cluster.run(&format!("refresh {table}")).exits(1).says("moved to blocks 3000:4000");
        assert_eq!(cluster.numbers(table), before);
    }
    cluster.import_numbers("late", 0..4);
    cluster.ok("refresh a b c");
    for (table, first) in [("a", 15), ("b", 39), ("c", 15)] {
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n)[first..]);
    }
}

#[test]
fn rows_that_a_window_chooses_can_move_too() {
    let cluster = with_numbers("", 3);
    let latest =
        "select * from numbers qualify row_number() over (partition by n % 25 order by n desc) = 1";
    run(&cluster, latest, "--into t --blocks :3k").exits(0);
    cluster.import_numbers("numbers", 0..4);
    cluster.run("refresh t").exits(1).says("moved to blocks 3000:4000");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n)[5..]);
}

#[test]
fn a_run_of_some_blocks_cannot_double_rows_that_move_with_the_clock() {
    let cluster = with_numbers("", 3);
    let timed = LATEST.replace("group by", "where n < to_unixtime(now()) group by");
    run(&cluster, &timed, "--into t").exits(0);
    run(&cluster, &timed, "--into t --blocks 2k:").exits(2).says("as `now()` changes");
    run(&cluster, &timed, "--into t").exits(0);
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n)[5..]);
}

#[test]
fn an_edited_total_moves_no_rows_beyond_its_end() {
    let cluster = with_numbers("", 3);
    run(&cluster, LATEST, "--into t").exits(0);
    run(&cluster, "select * from numbers", "--into copy").exits(0);
    cluster.import_numbers("numbers", 0..4);
    let edited = |condition| LATEST.replace("group by", &format!("where {condition} group by"));
    run(&cluster, &edited("n >= 0"), "--into t --blocks :3k").exits(1).says("`--allow-shrink`");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n)[5..]);

    run(&cluster, &edited("n < 20"), "--into t --blocks :3k --id fix")
        .exits(1)
        .says("`rebundle redo fix --allow-shrink`");
    cluster.ok("redo fix --allow-shrink");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n)[..20]);
    // Those blocks are no longer new, but no less able to draw rows.
    run(&cluster, &edited("n < 15"), "--into t --blocks :3k").exits(1).says("`--allow-shrink`");
    run(&cluster, &edited("n < 15"), "--into t --blocks :3k --allow-shrink").exits(0);
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n)[..15]);
    run(&cluster, LATEST, "--into copy --blocks :3k").exits(1).says("`--allow-shrink`");
    run(&cluster, LATEST, "--into copy --blocks :3k --allow-shrink").exits(0);
}

#[test]
fn rows_that_another_table_moves_wait_for_a_lagging_source() {
    let cluster = with_numbers("", 3);
    cluster.import_numbers("late", 0..3);
    run(&cluster, "select max(block_number) as last from numbers group by n % 25", "--into m")
        .exits(0);
    run(&cluster, LATEST, "--into latest").exits(0);
    run(&cluster, "select * from latest", "--into copy").exits(0);
    run(&cluster, "select max(n) - 25 as least from numbers", "--into bound").exits(0);
    let from = |table| {
        format!("select x.* from {table} x join late on x.block_number = late.block_number")
    };
    run(&cluster, &(from("numbers") + " join m on x.block_number = last"), "--into a").exits(0);
    run(&cluster, &from("latest"), "--into b").exits(0);
    run(&cluster, &from("copy"), "--into c").exits(0);
    run(&cluster, &(from("numbers") + " join bound on x.n > least"), "--into filtered").exits(0);
    run(&cluster, &from("latest"), "--into ended --blocks :2k").exits(0);
    cluster.import_numbers("numbers", 0..4);
    for table in ["a", "b", "c", "filtered"] {
        cluster.run(&format!("refresh {table}")).exits(1).says("moved to blocks 3000:4000");
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n)[5..]);
    }
    cluster.run("refresh ended").exits(1).says("`rebundle refresh ended --allow-shrink`");
    assert_eq!(cluster.numbers("ended"), numbers(0..2, |n| n)[5..]);
    cluster.ok("refresh ended --allow-shrink");
    assert_eq!(cluster.numbers("ended"), numbers(0..2, |n| n)[15..]);
    cluster.import_numbers("late", 0..4);
    cluster.ok("refresh a b c filtered");
    for table in ["a", "b", "c", "filtered"] {
        assert_eq!(cluster.numbers(table), numbers(0..4, |n| n)[15..]);
    }
}

#[test]
fn moving_rows_wait_for_a_source_that_lags_within_a_bundle() {
    let cluster = Cluster::start("");
    let append = |name: &str, start: u64, end: u64| {
        let sql =
            format!("select value as block_number, value % 10 as n from range({start}, {end})");
        let file = format!("{name}__{start}_to_{}.parquet", end - 1);
        cluster.ok(&format!("query '{sql}' --out {file}"));
        cluster.ok(&format!("import {name} {file} {}", if start > 0 { "--append" } else { "" }));
    };
    append("a", 0, 1300);
    append("late", 0, 1300);
    let sql = "select a.* from a join late on a.block_number = late.block_number \
               where a.block_number in (select max(block_number) from a group by n)";
    run(&cluster, sql, "--into t").exits(0);
    append("a", 1300, 1305);
    cluster.run("refresh t").exits(1).says("moved to blocks 1300:1305");
    assert_eq!(cluster.numbers("t").len(), 10);
    append("late", 1300, 1305);
    cluster.ok("refresh t");
    append("a", 1305, 1307);
    append("late", 1305, 1310);
    cluster.ok("refresh t");
    assert_eq!(cluster.numbers("t").len(), 10);
}

#[test]
fn a_fix_that_drops_rows_reaches_first_sightings_and_an_outer_joins_running_sum() {
    let cluster = with_numbers("", 3);
    run(&cluster, "select * from numbers", "--into m").exits(0);
    cluster.write("names.csv", "k,name\n1,one\n");
    cluster.ok("import names names.csv --lookup");
    let running =
        "select block_number, max(n) over (order by n, name) as n from m left join names on k = n";
    let first = "select min(block_number) as block_number, n from m group by n";
    run(&cluster, running, "--into running --blocks :2k").exits(0);
    run(&cluster, first, "--into seen --blocks :2k").exits(0);
    run(&cluster, "select * from numbers where n <> 0", "--into m").exits(0);
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("refresh running seen");
    for table in ["running", "seen"] {
        assert_eq!(cluster.numbers(table), numbers(0..2, |n| n)[1..]);
    }
}

#[test]
fn a_half_refreshed_copy_of_a_total_is_not_read_whole() {
    let cluster = with_numbers("", 3);
    let sums = "select max(block_number) as block_number, sum(sum(n)) over () as n from numbers group by n % 25";
    run(&cluster, sums, "--into m").exits(0);
    run(&cluster, "select * from m", "--into t --check 'n < 500 or block_number <> 1999'").exits(0);
    cluster.import_numbers("numbers", 0..4);
    cluster.run("refresh t").exits(1);
    run(&cluster, COUNT, "--into total").exits(2).says("has not written blocks 1000:2000");
    run(&cluster, "select * from t", "--into copy").exits(0);
    run(&cluster, "select count(*) as n from copy", "--into total").exits(2).says("of `t`");

    run(&cluster, "select * from m", "--into t --drop-checks").exits(0);
    run(&cluster, COUNT, "--into total").exits(0);
    assert_eq!(sorted(&cluster, "select * from total"), ["25"]);
}

#[test]
fn a_fix_that_drops_rows_reaches_first_sightings_by_an_order() {
    let cluster = with_numbers("", 3);
    run(&cluster, "select * from numbers", "--into m").exits(0);
    let forms = [
        ("ranked", "select * from m qualify row_number() over (partition by n order by KEY) = 1"),
        ("thinned", "select distinct on (n) * from m order by n, KEY"),
    ];
    let keys = ["block_number", "block_number desc", "block_number % 1000"];
    for ((name, sql), (at, key)) in forms.iter().cartesian_product(keys.iter().enumerate()) {
        run(&cluster, &sql.replace("KEY", key), &format!("--into {name}{at} --blocks :2k"))
            .exits(0);
    }
    run(&cluster, "select * from numbers where n % 10 <> 0", "--into m").exits(0);
    for (name, _) in forms {
        cluster.ok(&format!("refresh {name}0"));
        assert_eq!(cluster.numbers(&format!("{name}0")), cluster.numbers("m")[..18]);
        for at in [1, 2] {
            cluster.run(&format!("refresh {name}{at}")).exits(1).says("may have moved");
        }
    }
}
