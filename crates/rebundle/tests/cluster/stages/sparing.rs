//! A refresh of a running total computes only the bundles from the first change on.

use rebundle_model::api::refresh::RefreshStatus;

use super::*;

const BALANCES: &str = "select block_number, n, sum(n) over w as total, lag(n) over w as before \
    from numbers window w as (partition by n % 3 order by block_number)";

/// How many bundles of `t` it computes and spares. The table must then have the rows of the query.
#[track_caller]
fn refresh(cluster: &Cluster, sql: &str) -> (u64, u64) {
    let status: RefreshStatus = cluster.json("refresh t");
    assert_eq!(sorted(cluster, "select * from t"), sorted(cluster, sql));
    assert!(stale(cluster, "t").is_empty());
    let table = status.progress.tables.last().unwrap();
    (table.bundles, table.spared)
}

#[test]
fn old_bundles_are_spared_up_to_an_append_a_reorg_or_an_edit() {
    let cluster = with_numbers("", 3);
    run(&cluster, BALANCES, "--into t").exits(0);
    cluster.import_numbers("numbers", 0..5);
    assert_eq!(refresh(&cluster, BALANCES), (2, 3));
    std::fs::create_dir(cluster.path("none")).unwrap();
    cluster.ok("import numbers none --from-block 3500 --replace");
    assert_eq!(refresh(&cluster, BALANCES), (1, 3));

    let of_copy = BALANCES.replace("numbers", "copy");
    cluster.ok("run double.sql --into copy");
    run(&cluster, &of_copy, "--into t").exits(0);
    run(&cluster, "select block_number, n + 1 as n from numbers", "--into copy --blocks 1k:2k")
        .exits(0);
    assert_eq!(refresh(&cluster, &of_copy), (3, 1));
}

#[test]
fn none_is_spared_if_a_later_block_or_a_lookup_has_a_say() {
    let cluster = with_numbers("", 3);
    let ahead = BALANCES.replace("lag", "lead");
    run(&cluster, &ahead, "--into t").exits(0);
    cluster.import_numbers("numbers", 0..4);
    assert_eq!(refresh(&cluster, &ahead), (4, 0));

    let rated = BALANCES
        .replace("sum(n)", "sum(n * rate)")
        .replace("numbers", "numbers join rates on k = n % 2");
    cluster.write("rates.csv", "k,rate\n0,2\n1,3\n");
    cluster.ok("import rates rates.csv --lookup");
    run(&cluster, &rated, "--into t").exits(0);
    cluster.import_numbers("numbers", 0..5);
    assert_eq!(refresh(&cluster, &rated), (1, 4));
    cluster.write("rates.csv", "k,rate\n0,2\n1,4\n");
    cluster.ok("import rates rates.csv --lookup");
    assert_eq!(refresh(&cluster, &rated), (5, 0));
}

#[test]
fn a_bundle_whose_file_is_lost_is_computed_after_all() {
    let cluster = with_numbers("", 3);
    run(&cluster, BALANCES, "--into t --id first").exits(0);
    let store = rebundle_s3::connect(&cluster.connection().store).unwrap();
    cluster.block_on(store.delete(&file_of(&cluster, "first.1000.0"))).unwrap();
    cluster.import_numbers("numbers", 0..4);
    assert_eq!(refresh(&cluster, BALANCES), (2, 2));
    cluster.ok("verify t");
}

#[test]
fn sparing_goes_on_after_a_takeover() {
    let cluster = with_numbers("--schedulers 2", 3);
    run(&cluster, BALANCES, "--into t").exits(0);
    cluster.import_numbers("numbers", 0..4);
    cluster.ok("faults --drop-reply 1");
    cluster.ok("refresh t --id f --detach");
    eventually("a bundle is committed", || (swaps(&cluster, "t") > 3).then_some(()).ok_or(()));
    cluster.signal(cluster.active(Role::Scheduler), Signal::KILL);
    cluster.ok("faults --clear");
    cluster.ok("wait f");
    assert_eq!(refresh(&cluster, BALANCES), (0, 0));
}
