//! What a refresh reads, and which tables it covers, once names have changed hands.

use rebundle_testkit::numbers;

use super::{DAILY, three_levels};
use crate::with_numbers;

#[test]
fn a_draft_under_a_staging_name_that_was_used_before_is_not_read() {
    let cluster = with_numbers("", 2);
    cluster.write("b.sql", "select block_number, n + 1 as n from next");
    cluster.ok("run double.sql --into next");
    cluster.ok("run b.sql --into b");
    cluster.ok("publish next --as a");
    cluster.ok("run triple.sql --into next");
    cluster.ok("publish next --as a");
    cluster.ok(DAILY);
    cluster.ok("run double.sql --into next");
    cluster.run(DAILY).exits(1).says("is `a` now, and another table has its name");
    assert_eq!(cluster.numbers("b"), numbers(0..2, |n| n * 3 + 1));
    cluster.ok("drop next");
    cluster.ok(DAILY);
}

#[test]
fn the_daily_job_reports_a_table_whose_source_is_lost() {
    let cluster = three_levels("", 2);
    cluster.ok("drop a");
    cluster.run(DAILY).exits(1).says("there is no table `a`").says("c: its source `b` is blocked");
    cluster.ok("restore a");
    cluster.ok("publish c --as a");
    cluster.run(DAILY).exits(1).says("would be made from itself, by way of");
    cluster.ok("restore a");
    cluster.ok("publish b --as a");
    cluster.run(DAILY).exits(1).says("since it was published over its own source");
}

#[test]
fn a_publish_that_only_reorders_columns_reaches_a_union() {
    let cluster = with_numbers("", 1);
    cluster.write("wrong.sql", "select block_number, n * 2 as m, n from numbers");
    cluster.write("right.sql", "select block_number, n, n * 2 as m from numbers");
    cluster.write("both.sql", "select * from a where n < 5 union all select * from b where n >= 5");
    cluster.ok("run right.sql --into a");
    cluster.ok("run wrong.sql --into b");
    cluster.ok("run both.sql --into t");
    cluster.ok("run right.sql --into next");
    cluster.ok("publish next --as b");
    cluster.ok(DAILY);
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n));
}

#[test]
fn the_name_under_which_a_replaced_source_was_dropped_is_free_for_any_table() {
    let cluster = three_levels("", 1);
    cluster.ok("run triple.sql --into next");
    for command in ["publish a --as old", "publish next --as a", "drop old"] {
        cluster.ok(command);
    }
    cluster.ok("run double.sql --into old");
    cluster.ok(DAILY);
    cluster.ok("drop a");
    cluster.run(DAILY).exits(1).says("there is no table `a`");
    assert_eq!(cluster.numbers("b"), numbers(0..1, |n| n * 3 + 1));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_publish_hands_on_no_key_that_a_refresh_cannot_check() {
    let cluster = with_numbers("", 1);
    let total = "n % 5 as holder, sum(n) as n from numbers group by n % 5";
    cluster.write("plain.sql", format!("select {total}"));
    cluster.write("dated.sql", format!("select max(block_number) as block_number, {total}"));
    cluster.ok("run plain.sql --into t --unique holder");
    cluster.ok("run dated.sql --into next");
    cluster.run("publish next --as t");
    cluster.import_numbers("numbers", [1]);
    assert_eq!(cluster.run("refresh t").code, 0, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_new_blocks_whose_sample_has_other_types_are_cast_to_the_tables() {
    let cluster = with_numbers(&format!("--python {}", rebundle_testkit::python()), 1);
    let file = "import pyarrow as pa
def transform(batch):
    blocks = batch['block_number'].to_pylist()
    return pa.table({'block_number': blocks, 'x': [0.5 if it < 1000 else 0 for it in blocks]})";
    cluster.write("f.py", file);
    cluster.ok("run f.py --from numbers --into t");
    cluster.import_numbers("numbers", [1]);
    assert_eq!(cluster.run("refresh t").code, 0, "known issue");
}
