//! A table's life: growing a column, feeding another run, being published, dropped and collected.

use rebundle_model::api::runs::{RunState, RunStatus};
use rebundle_model::api::tables::{Collected, JobState, JobStatus, TableDetail};
use rebundle_testkit::{Cluster, eventually, numbers};
use serde_json::json;

use crate::iceberg_readers::{Readers, located};
use crate::with_numbers;

/// The staged files of one run's jobs.
fn files_of(cluster: &Cluster, run: &str) -> usize {
    cluster.objects("tables").iter().filter(|key| key.contains(&format!("/data/{run}."))).count()
}

#[test]
fn a_table_shows_its_gaps_and_who_wrote_each_range() {
    let cluster = with_numbers("", 5);
    cluster.ok("run double.sql --into t --id first --blocks :3k");
    cluster.ok("run triple.sql --into t --id second --blocks 2k:3k --blocks 4k:");
    let table: TableDetail = cluster.json("table t");
    let written: Vec<_> = table.written.iter().map(|w| format!("{} {}", w.blocks, w.run)).collect();
    assert_eq!(written, ["0:2000 first", "2000:3000 second", "4000:5000 second"]);
    assert!(cluster.ok("table t").stdout.contains("gaps          3000:4000\n"));
    cluster.run("table numbrs").exits(2).says("hint: did you mean `numbers`?");
}

#[test]
fn evolve_schema_adds_a_column_that_is_null_in_older_bundles() {
    let cluster = with_numbers("", 2);
    cluster.ok("run double.sql --into t");
    cluster.write("wider.sql", "select 'new' as tag, block_number, n * 2 as n from numbers");
    cluster.ok("run wider.sql --into t --blocks 1k: --evolve-schema");
    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));

    cluster.write("tags.sql", "select block_number, n, coalesce(tag, 'old') as tag from t");
    cluster.ok("run tags.sql --into tags");
    let tag =
        |(block, _)| vec![format!("{block}"), (if block < 1000 { "old" } else { "new" }).into()];
    let mut expected: Vec<_> = numbers(0..2, |n| n).into_iter().map(tag).collect();
    expected.sort_unstable();
    assert_eq!(cluster.rows("tags", &["block_number", "tag"]), expected);
}

#[test]
fn a_run_reads_an_earlier_runs_target_but_not_while_it_is_rewritten() {
    let cluster = with_numbers("", 4);
    cluster.ok("run double.sql --into doubled");
    cluster.write("next.sql", "select block_number, n + 1 as n from doubled");
    cluster.ok("faults --drop-request 1");
    cluster.ok("run triple.sql --into doubled --blocks 3k: --id rewrite --detach");
    cluster.run("run next.sql --into t").exits(2).says("rewrite");
    cluster.ok("run next.sql --into t --blocks :3k --id next --detach");

    cluster.ok("faults --clear");
    cluster.ok("wait next");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2 + 1));
}

#[test]
fn publish_swaps_a_whole_table_in_even_with_other_columns() {
    let cluster = with_numbers("", 3);
    cluster.write("text.sql", "select block_number, cast(n as varchar) as n from numbers");
    cluster.ok("run text.sql --into live");
    cluster.ok("run triple.sql --into next --blocks 1k:");
    cluster
        .run("publish next --as live")
        .exits(2)
        .says("lacks blocks 0:1000")
        .says("--allow-shrink");
    cluster.ok("publish next --as live --allow-shrink");
    assert_eq!(cluster.numbers("live"), numbers(1..3, |n| n * 3));
    cluster.run("table next").exits(2);
}

#[test]
fn publish_and_drop_say_what_went_and_where_it_can_still_be_read() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into live");
    cluster.ok("run triple.sql --into next --blocks 2k:");
    let [old, new] = ["live", "next"].map(|table| located(&cluster, table).location);
    cluster.ok("publish next --as live --allow-shrink").says("30 rows in 3 bundles").says(&old);
    cluster.ok("drop live").says(&new);
    let mut readers = Readers::start(&cluster);
    assert_eq!(readers.numbers(json!({ "table": old })), numbers(0..3, |n| n * 2));
    assert_eq!(readers.numbers(json!({ "table": new })), numbers(2..3, |n| n * 3));
}

#[test]
fn a_table_cannot_be_dropped_or_published_while_a_run_needs_it() {
    let cluster = with_numbers("", 2);
    cluster.ok("faults --drop-request 1");
    cluster.ok("run double.sql --into t --id r --detach");
    for line in ["drop t", "drop numbers", "publish t --as live"] {
        cluster.run(line).exits(2).says("run `r`");
    }
    cluster.run("close r").exits(2).says("has not ended").says("`rebundle cancel r`");

    cluster.ok("faults --clear");
    cluster.ok("wait r");
    cluster.ok("drop t");
    cluster.run("table t").exits(2);
    cluster.ok("run triple.sql --into t --blocks :1k");
    assert_eq!(cluster.numbers("t"), numbers(0..1, |n| n * 3));
}

#[test]
fn a_stopped_run_holds_its_tables_until_it_is_closed() {
    let cluster = with_numbers("", 3);
    cluster.write("f.sql", "select block_number, n * 2 + 0 * (1 / (n - 25)) as n from numbers");
    cluster.run("run f.sql --into t --id a").exits(1);
    cluster.run("run f.sql --into scratch --id b").exits(1);
    for line in ["drop t", "publish t --as live"] {
        cluster.run(line).exits(2).says("run `a`").says("`rebundle close a`");
    }
    cluster.run("drop numbers").exits(2).says("`rebundle close a`").says("`rebundle close b`");
    cluster.write("next.sql", "select block_number, n + 1 as n from t");
    cluster.ok("run next.sql --into next");

    cluster.ok("close b");
    cluster.ok("drop scratch");
    cluster.run("drop numbers").exits(2).says("run `a` still needs `numbers`");
    let closed: RunStatus = cluster.json("close a");
    assert_eq!((closed.state, closed.resumable), (RunState::Failed, false));
    cluster.ok("drop numbers");
    assert_eq!(cluster.json::<RunStatus>("close a"), closed);
    cluster.run("resume a").exits(2).says("closed");
    assert_eq!(cluster.json::<JobStatus>("job a.2000.0").state, JobState::Abandoned);

    assert_eq!(cluster.numbers("t"), numbers(0..2, |n| n * 2));
    cluster.ok("rollback a");
    assert_eq!(cluster.numbers("t"), []);
    cluster.ok("publish t --as live");
}

#[test]
fn gc_keeps_replaced_files_while_they_are_retained() {
    let cluster = with_numbers("", 3);
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("run triple.sql --into t --id second");
    cluster.json::<Collected>("gc");
    cluster.ok("rollback second");
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 2));
}

#[test]
fn gc_collects_what_was_replaced_but_not_what_is_unresolved() {
    let cluster = with_numbers("--retention 1s", 3);
    cluster.ok("run double.sql --into t --id first");
    cluster.ok("run triple.sql --into t --id second");
    cluster.ok("faults --drop-request 1");
    cluster.ok("run double.sql --into other --id held --detach");
    cluster.until("held", "all are unresolved", |status| status.counts.unresolved == 3);
    eventually("the replaced files are gone", || {
        cluster.ok("gc");
        Some(files_of(&cluster, "first")).filter(|left| *left > 0).map_or(Ok(()), Err)
    });
    assert_eq!(cluster.numbers("t"), numbers(0..3, |n| n * 3));

    cluster.ok("faults --clear");
    cluster.ok("wait held");
    assert_eq!(cluster.status("held").bundles.unwrap()[0].job.generation, 0);
    assert_eq!(cluster.numbers("other"), numbers(0..3, |n| n * 2));
}

/// A second question could be answered from a later version, whose new blocks would pass for empty ones.
#[test]
fn an_export_names_its_files_by_the_blocks_that_came_with_them() {
    let cluster = Cluster::start("");
    crate::refresh::append(&cluster, "numbers", 0, 1500);
    cluster.write("f.sql", "select * from numbers");
    cluster.ok("run f.sql --into t");
    let gateway = crate::gateway(&cluster, rebundle_model::api::nodes::Role::Catalog);
    gateway.set(rebundle_testkit::Condition::Refuses(("GET ", "/coverage"), ("403 No", "No")));
    cluster.ok("export t out --cluster far.json");
    assert!(cluster.path("out/0000001000_to_0000001499_part000001.parquet").exists());
}
