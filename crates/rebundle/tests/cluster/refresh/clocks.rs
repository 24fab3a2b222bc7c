//! `now()` is an input like any table.

use rebundle_testkit::{Cluster, GATE, Gate, numbers};

use super::DAILY;
use crate::with_numbers;

const TIMED: &str = "select block_number, cast(now() as bigint) - n as n from numbers";

#[test]
fn a_resumed_run_does_not_take_refreshed_rows_back_to_its_own_time() {
    let cluster = with_numbers("", 1);
    cluster.write("f.sql", TIMED);
    for (table, first) in [("t", "f.sql"), ("untimed", "double.sql")] {
        cluster.ok(&format!("run {first} --into {table}"));
    }
    cluster.import_numbers("numbers", [1]);
    cluster.with_workers_paused(|| {
        for table in ["t", "untimed"] {
            cluster.ok(&format!("run f.sql --into {table} --id {table} --detach"));
            cluster.ok(&format!("cancel {table}"));
            cluster.run(&format!("wait {table}")).exits(1);
        }
    });
    cluster.ok(DAILY);
    let refreshed = cluster.numbers("t");
    cluster.ok("resume t");
    cluster.run("wait t").exits(1).says("from later input");
    assert_eq!(cluster.numbers("t"), refreshed);
    for command in ["run f.sql --into t", "resume untimed", "wait untimed"] {
        cluster.ok(command);
    }
    assert!(cluster.numbers("t") > refreshed);
}

#[test]
fn a_run_gets_a_later_time_if_a_refresh_has_overtaken_its_check() {
    let cluster = with_numbers(&format!("--workers 1 --python {}", rebundle_testkit::python()), 1);
    cluster.write("f.sql", TIMED);
    cluster.ok("run f.sql --into t");
    let function = "def transform(batch): return batch";
    cluster.write("fix.py", format!("{GATE}gate()\nSOURCE = '{TIMED}'\n{function}"));
    let fix = cluster.spawn("run fix.py --into t");
    let gate = Gate::under(&cluster.path("cluster/scratch"));
    gate.until_one_waits();
    cluster.ok(DAILY);
    let refreshed = cluster.numbers("t");
    let _open = gate.open();
    fix.finish().exits(0);
    assert!(cluster.numbers("t") > refreshed);
}

#[test]
fn a_stopped_refresh_leaves_rows_that_move_with_the_clock_half_rewritten() {
    let cluster = with_numbers("", 3);
    let latest = "select max(block_number) as block_number, max(cast(now() as bigint) - n) as n \
                  from numbers group by n % 25";
    cluster.write("f.sql", latest);
    cluster.write("copy.sql", "select * from t");
    cluster.ok("run f.sql --into t");
    cluster.ok(DAILY);
    cluster.ok("run copy.sql --into copy");

    stop_a_refresh(&cluster);
    cluster.run("run copy.sql --into copy").exits(2).says("as `now()` changes");
    cluster.run("publish t --as final").exits(2).says("half rewritten");
    cluster.ok("run f.sql --into t --drop-checks");
    cluster.ok(DAILY);
    let blocks = |rows: &[(i64, i64)]| Vec::from_iter(rows.iter().map(|it| it.0));
    assert_eq!(blocks(&cluster.numbers("copy")), blocks(&numbers(0..3, |n| n)[5..]));
}

#[test]
fn a_stopped_refresh_of_a_join_to_timed_picks_is_not_published() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into doubled");
    let picks =
        "select max(block_number) from doubled where n < cast(now() as bigint) group by n % 25";
    cluster.write("f.sql", format!("{TIMED} where block_number in ({picks})"));
    cluster.ok("run f.sql --into t");
    stop_a_refresh(&cluster);
    cluster.run("publish t --as final").exits(2).says("has not written blocks");

    // A finished refresh mixes nothing, though it has left every row as it was.
    cluster.write(
        "f.sql",
        format!("select block_number, n from numbers where block_number in ({picks})"),
    );
    for command in ["run f.sql --into t --drop-checks", "refresh t", "publish t --as final"] {
        cluster.ok(command);
    }
    assert_eq!(cluster.numbers("final"), numbers(0..3, |n| n)[5..]);
}

#[test]
fn a_stopped_refresh_of_the_periods_that_hold_now_is_not_published() {
    for until in [
        "lead(n) over (partition by n % 25 order by block_number)",
        "case when n < 5 then n + 25 end",
    ] {
        let cluster = with_numbers("", 3);
        cluster.write("periods.sql", format!("select *, {until} as until from numbers"));
        let now = "cast(now() as bigint)";
        let holds = format!("n <= {now} and (until is null or until > {now})");
        cluster.write(
            "f.sql",
            format!("select block_number, {now} - n as n from periods where {holds}"),
        );
        cluster.ok("run periods.sql --into periods");
        cluster.ok("run f.sql --into t");
        stop_a_refresh(&cluster);
        cluster.run("publish t --as final").exits(2).says("has not written blocks");
        cluster.ok("run f.sql --into t --drop-checks");
        cluster.ok("publish t --as final");
    }
}

#[test]
fn a_stopped_refresh_of_rows_that_are_unbeaten_so_far_is_not_published() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into doubled");
    let later =
        "select 1 from doubled d where d.n = numbers.n + 50 and d.n < cast(now() as bigint)";
    cluster.write("f.sql", format!("{TIMED} where not exists ({later})"));
    cluster.ok("run f.sql --into t");
    stop_a_refresh(&cluster);
    cluster.run("publish t --as final").exits(2).says("has not written blocks");
}

/// Only the last bundle of `t` fails its check, and only once some time has passed.
fn stop_a_refresh(cluster: &Cluster) {
    let mut wait = 1_000_000_000;
    loop {
        let until = cluster.numbers("t")[0].1 + wait;
        let check = format!("--drop-checks --check 'block_number < 2000 or n < {until}'");
        if cluster.run(&format!("run f.sql --into t {check}")).code == 0 {
            break;
        }
        wait = wait.checked_mul(2).unwrap();
    }
    rebundle_testkit::eventually("a refresh fails", || {
        let code = cluster.run("refresh t").code;
        (code == 1).then_some(()).ok_or(code)
    });
}
