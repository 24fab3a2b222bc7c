//! Files without a key share a block only if they are one export.

use rebundle_testkit::Cluster;
use serde_json::json;

use super::doubles::{TRANSACTION, refused};
use super::mixed_folders::imported;
use super::source_versions::{Column, INDEX, N, both_ways, logs, shard, write_logs};

const CAUSE: &str = "not parts of one export";
const PRICES: [Column; 2] = [("price", |_, _| 1), ("price", |_, _| 2)];

#[test]
fn a_few_doubled_rows_inside_unrelated_files_are_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let all = logs(0..1000, 4);
    write_logs(&cluster, "in/a", &shard(&all, 0, 2), &[N]);
    let doubled = shard(&logs(500..502, 4), 0, 2);
    let mut rows = [shard(&all, 1, 2), doubled].concat();
    rows.sort_unstable();
    write_logs(&cluster, "in/b", &rows, &[N]);
    refused(&cluster, "in", CAUSE);
}

#[test]
fn doubled_rows_that_differ_in_a_column_are_refused() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    for (place, names) in [
        ["a", "b"],
        ["mon/data_0", "tue/data_0"],
        ["2024-01-01", "2024-01-02"],
        ["date=2024-01-01/data_0", "date=2024-01-02/data_0"],
        ["version=1/p", "version=2/p"],
        ["load=mon/p", "load=tue/p"],
    ]
    .into_iter()
    .enumerate()
    {
        for start in [900, 999, 1000] {
            let folder = format!("in{place}_{start}");
            let [a, b] = names.map(|name| format!("{folder}/{name}"));
            write_logs(&cluster, &a, &logs(0..1000, 2), &[N, PRICES[0]]);
            write_logs(&cluster, &b, &logs(start..2000, 2), &[N, PRICES[1]]);
            match start {
                1000 => imported(&cluster, &folder, ""),
                _ => refused(&cluster, &folder, CAUSE),
            }
        }
    }
}

#[test]
fn a_key_that_rows_share_or_lack_hides_no_second_export() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let calls: Column = (TRANSACTION.0, |_, index| index / 3);
    let (first, second): (Vec<_>, Vec<_>) = logs(0..1000, 6).into_iter().partition(|it| it.1 < 3);
    for (file, rows, columns) in [
        ("shared/a", &first, &[calls, N, PRICES[0]][..]),
        ("shared/b", &first, &[calls, N, PRICES[1]]),
        ("lacked/a", &first, &[INDEX, N, PRICES[0]]),
        ("lacked/b", &first, &[N, PRICES[1]]),
        ("apart/a", &first, &[calls, N]),
        ("apart/b", &second, &[calls, N]),
        ("chains/a", &first, &[("chain_id", PRICES[0].1), N]),
        ("chains/b", &first, &[("chain_id", PRICES[1].1), N]),
    ] {
        write_logs(&cluster, file, rows, columns);
    }
    refused(&cluster, "shared", CAUSE);
    refused(&cluster, "lacked", CAUSE);
    imported(&cluster, "apart", "");
    imported(&cluster, "chains", "");
}

#[test]
fn a_manifest_or_partitions_make_files_of_any_names_one_export() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let write = |file, part| write_logs(&cluster, file, &shard(&logs(0..1000, 6), part, 3), &[N]);
    write("listed/a", 0);
    write("listed/b", 1);
    cluster
        .write("listed/_SUCCESS", json!({ "filenames": ["a.parquet", "b.parquet"] }).to_string());
    write("parted/token=dai/side=buy/a", 0);
    write("parted/token=uni/side=buy/b", 1);
    for (folder, stranger) in [("listed", "listed/c"), ("parted", "parted/token=uni/side=buy/c")] {
        imported(&cluster, folder, "");
        write(stranger, 2);
        refused(&cluster, folder, "c.parquet");
    }
}

#[test]
fn an_append_is_another_export_and_what_was_accepted_stays_so() {
    let cluster = Cluster::start("--workers 1 --slots 1");
    let write = |file, part| write_logs(&cluster, file, &shard(&logs(0..1000, 6), part, 3), &[N]);
    let import = |options: &str, code| {
        for (way, location) in both_ways(&cluster, "in").iter().enumerate() {
            cluster.run(&format!("import s{way} {location} {options}")).exits(code);
        }
    };
    write("in/data_0", 0);
    import("", 0);
    write("in/data_1", 1);
    import("--append", 2);
    import("", 0);
    write("in/other", 2);
    import("", 2);
    import("--allow-duplicates", 0);
    write_logs(&cluster, "in/later", &logs(1000..2000, 6), &[N]);
    import("", 0);
}
