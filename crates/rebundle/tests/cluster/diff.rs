//! `diff`.

use rebundle_model::api::diff::Diff;
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Cluster, STANDARD_FAULTS, Signal, eventually, numbers};
use serde_json::Value;

use crate::refresh::write_rows;
use crate::with_numbers;

fn make(cluster: &Cluster, into: &str, sql: &str) {
    cluster.write("f.sql", sql);
    cluster.ok(&format!("run f.sql --into {into}"));
}

fn diff(cluster: &Cluster, what: &str) -> Diff {
    cluster.json(&format!("diff {what}"))
}

/// Bundles changed, rows removed and rows added.
fn counts(diff: &Diff) -> [u64; 3] {
    [diff.bundles_changed, diff.rows_removed, diff.rows_added]
}

#[test]
fn a_run_shows_what_it_changed_even_after_later_runs_and_reads_no_equal_bundle() {
    let cluster = with_numbers("", 4);
    cluster.ok(STANDARD_FAULTS);
    cluster.ok("run double.sql --into t --id first");
    let fix = "select block_number, nullif(n * 2, 24) as n from numbers where n <> 31";
    make(&cluster, "t --id fix", fix);
    let before = diff(&cluster, "fix");
    assert_eq!((counts(&before), before.bundles_skipped), ([2, 2, 1], 2));
    cluster.ok("run triple.sql --into t --id later");
    assert_eq!(diff(&cluster, "fix"), before);
    insta::assert_snapshot!(cluster.ok("diff fix").stdout, @r"
    bundles changed  2 of 4
    blocks           1000:2000, 3000:4000
    rows removed     2
    rows added       1
    columns changed  n

       block_number  n
    -  1222          24
    +  1222          null
    -  3111          62
    ");

    let first = diff(&cluster, "first");
    assert_eq!((counts(&first), first.samples.len()), ([4, 0, 40], 5));
    cluster.ok("rollback later --id undo");
    // The row with 0 is the same in both.
    assert_eq!(counts(&diff(&cluster, "undo")), [4, 39, 38]);
    cluster.run("diff nothing").exits(2).says("no run `nothing`");
    cluster.run("diff t nothing").exits(2).says("no table `nothing`");
}

#[test]
fn repeats_count_and_nulls_are_equal_and_order_is_nothing() {
    let cluster = with_numbers("", 2);
    let rows = "select block_number, nullif(n % 2, 0) as odd, [n % 2, null] as list,
        named_struct('a', nullif(n % 2, 1)) as fields, map(['k'], [n % 2]) as pairs,
        cast('NaN' as double) as nan, case when n % 2 = 0 then '' end as text from numbers";
    make(&cluster, "once", rows);
    make(&cluster, "sorted", &format!("{rows} order by block_number desc"));
    make(
        &cluster,
        "more",
        &format!("{rows} union all {rows} where n < 3 union all {rows} where n = 0"),
    );
    let same = diff(&cluster, "once sorted");
    assert_eq!((counts(&same), same.bundles_skipped), ([0; 3], 0));
    assert_eq!(diff(&cluster, "once once").bundles_skipped, 2);
    let more = diff(&cluster, "once more");
    assert_eq!((counts(&more), more.columns_changed.len()), ([1, 0, 4], 0));
    assert_eq!(counts(&diff(&cluster, "more once")), [1, 4, 0]);

    make(&cluster, "inner_null", &rows.replace("[n % 2, null]", "[null, n % 2]"));
    make(&cluster, "no_text --blocks 1k:", &rows.replace("''", "cast(null as varchar)"));
    assert_eq!(diff(&cluster, "once inner_null").columns_changed, ["list"]);
    let no_text = diff(&cluster, "once no_text");
    assert_eq!((counts(&no_text), no_text.columns_changed), ([2, 15, 5], vec!["text".into()]));
}

#[test]
fn a_column_that_one_side_lacks_is_null_and_another_type_is_compared_as_text() {
    let cluster = with_numbers("", 2);
    make(&cluster, "old", "select block_number, n, nullif(n < 19, true) as gone from numbers");
    let new =
        "select case when n = 3 then 1 end as came, cast(n as int) as n, block_number from numbers";
    make(&cluster, "new", new);
    let both = diff(&cluster, "old new");
    assert_eq!(counts(&both), [2, 2, 2]);
    assert_eq!(both.columns_changed, ["gone", "came"]);
    let schema = [both.columns_added, both.columns_removed, both.columns_retyped];
    assert_eq!(schema, [["came"], ["gone"], ["n"]]);

    let wider = "select block_number, n, nullif(n < 19, true) as gone, nullif(n > 0, true) as came \
                 from numbers";
    make(&cluster, "old --evolve-schema --id wider", wider);
    assert_eq!(counts(&diff(&cluster, "wider")), [1, 1, 1]);

    // Rows that have only gone do not make every column a changed one.
    make(&cluster, "a", "select block_number, n, n as m from numbers");
    make(&cluster, "b", "select block_number, n, n / 2 * 2 as m from numbers where n <> 4");
    assert_eq!(diff(&cluster, "a b").columns_changed, ["m"]);
}

#[test]
fn an_analyst_who_may_write_nothing_compares_a_target_with_imported_files() {
    let cluster = with_numbers("", 3);
    make(&cluster, "t", "select block_number, n from numbers where n <> 15");
    write_rows(&cluster, "all.parquet", numbers(0..3, |n| n).into_iter().rev().collect());
    cluster.ok("import expected all.parquet");
    cluster.ok("user add ann");
    let runs = cluster.json::<Vec<Value>>("runs").len();
    assert_eq!(counts(&diff(&cluster, "expected t --cluster ann.json")), [1, 1, 0]);
    assert_eq!(counts(&diff(&cluster, "expected numbers")), [0; 3]);
    assert_eq!(cluster.json::<Vec<Value>>("runs").len(), runs);
}

#[test]
fn each_bundle_counts_once_though_a_worker_dies_another_freezes_and_the_scheduler_is_replaced() {
    let cluster = with_numbers("--workers 3 --schedulers 2", 40);
    cluster.ok("run double.sql --into old");
    cluster.ok("run triple.sql --into new");
    let expected = diff(&cluster, "old new");
    assert_eq!(counts(&expected), [40, 399, 399]);

    // Frozen, each worker holds a comparison that it has not answered.
    let workers = cluster.nodes(Role::Worker);
    workers.iter().for_each(|worker| cluster.signal(worker.pid, Signal::STOP));
    let running = cluster.spawn("diff old new --json");
    running.until_it_says("0/40");
    cluster.signal(workers[0].pid, Signal::KILL);
    cluster.signal(workers[1].pid, Signal::CONT);
    assert_eq!(running.finish().exits(0).json::<Diff>(), expected);
    cluster.signal(workers[2].pid, Signal::CONT);

    eventually("all are back", || (cluster.nodes(Role::Worker).len() == 3).then_some(()).ok_or(()));
    let running = cluster.with_workers_paused(|| {
        let running = cluster.spawn("diff old new --json");
        running.until_it_says("0/40");
        cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
        running
    });
    assert_eq!(running.finish().exits(0).json::<Diff>(), expected);
}

#[test]
fn ten_million_rows_on_each_side_of_a_bundle_fit_in_a_slot_which_runs_get_their_turns_at() {
    let cluster = with_numbers("--workers 1 --slots 1 --slot-memory 512MiB", 1);
    let many = "select block_number, unnest(range(1000000)) / 2 as n from numbers";
    make(&cluster, "old", many);
    make(
        &cluster,
        "new",
        &format!("select block_number, nullif(n, 7) as n from ({many}) where n <> 9"),
    );
    let running = cluster.spawn("diff old new --json");
    cluster.ok("run double.sql --into t");
    let diff: Diff = running.finish().exits(0).json();
    assert_eq!((counts(&diff), diff.columns_changed), ([1, 40, 20], vec!["n".into()]));
}

#[test]
fn a_file_that_is_gone_or_has_expired_is_an_error_and_no_count() {
    let cluster = with_numbers("--retention 1s", 1);
    cluster.ok("run double.sql --into t");
    cluster.ok("run triple.sql --into t --id fix");
    eventually("the old rows have expired", || {
        cluster.ok("gc");
        let output = cluster.run("diff fix");
        output.stderr.contains("have expired").then(|| output.clone().exits(2)).ok_or(output)
    });
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    for key in cluster.objects("uploads") {
        cluster.block_on(object_store::ObjectStoreExt::delete(&store, &key.into())).unwrap();
    }
    cluster.run("diff numbers t").exits(2).says("cannot compare blocks 0:1000");
}
