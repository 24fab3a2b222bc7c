//! One doubled log is found, wherever it is and however many others there are.

use rebundle_model::api::tables::TableSummary;
use rebundle_testkit::Cluster;

use super::source_versions::{Column, INDEX, N, both_ways, logs, shard, write_logs};

const HALVED: Column = ("log_index", |_, index| index / 2);

#[test]
fn one_doubled_log_among_millions_is_refused() {
    let cluster = Cluster::start("--workers 0");
    let all = logs(0..20_000, 200);
    for part in 0..4 {
        write_logs(&cluster, &format!("sound/{part}"), &shard(&all, part, 4), &[INDEX]);
    }
    assert_eq!(cluster.json::<TableSummary>("import logs sound").rows, 4_000_000);

    // Its first and last logs are new, so that only the one between them gives it away.
    let late = [(3, 200), (12_346, 77), (19_998, 200)];
    write_logs(&cluster, "late/a", &late, &[INDEX]);
    write_logs(&cluster, "sound/late", &late, &[INDEX]);
    for location in both_ways(&cluster, "late") {
        cluster.run(&format!("import logs {location} --append")).exits(2).says("block 12346");
    }
    for location in both_ways(&cluster, "sound") {
        cluster.run(&format!("import new {location}")).exits(2).says("block 12346");
    }
}

#[test]
fn a_copy_is_found_in_a_later_pass() {
    let cluster = Cluster::start("--workers 0");
    // Two rows for each log, so that whole rows are compared, and more than one pass holds.
    let (all, ledger) = (logs(0..18_000, 200), [HALVED, N]);
    write_logs(&cluster, "ledger/a", &all[..3_000_000], &ledger);
    write_logs(&cluster, "ledger/b", &[&all[3_000_000..], &[(17_990, 5)]].concat(), &ledger);
    cluster.run("import logs ledger").exits(2).says("b.parquet holds a log of block 17990 twice");
}

#[test]
fn a_log_twice_in_one_file_is_refused_and_several_rows_for_a_log_are_not() {
    let cluster = Cluster::start("--workers 0");
    let all = logs(0..1000, 4);
    write_logs(&cluster, "twice/0_to_999", &[&all[..], &[(617, 2)]].concat(), &[INDEX, N]);
    // Raw logs have one row each, so a second differs only because it was extracted again.
    let halved: Column = ("log_index", |block, index| if block == 617 { index / 2 } else { index });
    write_logs(&cluster, "raw/0_to_999", &all, &[halved, ("topic0", N.1), ("data", N.1)]);
    for folder in ["twice", "raw"] {
        for location in both_ways(&cluster, folder) {
            let refused = cluster.run(&format!("import logs {location}")).exits(2);
            refused.says("a log of block 617 twice").says("--allow-duplicates");
        }
    }
    write_logs(&cluster, "ledger/0_to_999", &all, &[halved, N]);
    cluster.ok("import ledger ledger");

    cluster.ok("import logs twice --allow-duplicates");
    write_logs(&cluster, "more/a", &[(600, 9), (700, 9)], &[INDEX, N]);
    assert_eq!(cluster.json::<TableSummary>("import logs more --append").rows, 4003);
}
