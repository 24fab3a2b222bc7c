//! A table has its columns in its file's order, which SQL below it sees through `*`.

use rebundle_model::api::apply::ApplyStatus;
use rebundle_testkit::{Cluster, numbers};

use super::{apply, changes, model};
use crate::imports::write_query;

const N_FIRST: &str = "select block_number, n * 2 as n, n * 7 as fee from numbers";
const FEE_FIRST: &str = "select block_number, n * 7 as fee, n * 2 as n from numbers";
/// Its `n` is the second column of `a`.
const BY_PLACE: &str = "select block_number, n from a as t (block_number, n, other)";

fn with_a(text: &str) -> Cluster {
    let cluster = Cluster::start("");
    cluster.import_numbers("numbers", 0..3);
    model(&cluster, "a.sql", text);
    apply(&cluster, "");
    cluster
}

fn header(cluster: &Cluster, table: &str) -> String {
    let rows = cluster.ok(&format!("query 'select * from {table}' --csv")).stdout;
    rows.lines().next().unwrap().replace(',', " ")
}

#[test]
fn a_union_of_stars_has_a_new_builds_rows_after_a_column_is_added_or_moved() {
    for first in ["select block_number, n * 2 as n from numbers", N_FIRST] {
        let cluster = with_a(first);
        model(&cluster, "copy.sql", "select * from a");
        apply(&cluster, "");
        model(&cluster, "a.sql", FEE_FIRST);
        model(&cluster, "b.sql", FEE_FIRST);
        model(&cluster, "both.sql", "select * from copy union all select * from b");
        apply(&cluster, "");
        assert_eq!(header(&cluster, "both"), "block_number fee n");
        let twice = numbers(0..3, |n| n * 2).into_iter().flat_map(|it| [it, it]);
        assert_eq!(cluster.numbers("both"), Vec::from_iter(twice));
        assert!(changes(&cluster, "").is_empty());
    }
}

#[test]
fn a_table_that_differs_only_in_its_order_needs_no_run_and_its_readers_follow() {
    let cluster = with_a(N_FIRST);
    model(&cluster, "reader.sql", BY_PLACE);
    apply(&cluster, "");
    // A plain run leaves the order alone.
    model(&cluster, "a.sql", FEE_FIRST);
    cluster.ok("run p/a.sql --into a");
    cluster.ok("run p/reader.sql --into by_hand");
    assert_eq!(apply(&cluster, ""), ["a changed done 0", "reader changed done 3"]);
    cluster.ok("refresh by_hand");
    for table in ["reader", "by_hand"] {
        assert_eq!(cluster.numbers(table), numbers(0..3, |n| n * 7), "{table}");
    }
    assert_eq!(cluster.numbers("a"), numbers(0..3, |n| n * 2));
    assert!(apply(&cluster, "").iter().all(|it| it.ends_with("unchanged done 0")));
}

#[test]
fn a_rollback_takes_the_order_back_and_its_own_rollback_brings_it_again() {
    let cluster = with_a(N_FIRST);
    cluster.write("reader.sql", BY_PLACE);
    cluster.ok("run reader.sql --into reader");
    model(&cluster, "a.sql", FEE_FIRST);
    let run = cluster.json::<ApplyStatus>("apply p").tables.remove(0).runs.remove(0);
    let (moved, back) = (("block_number fee n", 7), ("block_number n fee", 2));
    let undos = [format!("rollback {run} --id undo"), "rollback undo".into()];
    for (command, (order, factor)) in [("tables", moved), (&undos[0], back), (&undos[1], moved)] {
        cluster.ok(command);
        cluster.ok("refresh reader");
        assert_eq!(header(&cluster, "a"), order, "{command}");
        assert_eq!(cluster.numbers("reader"), numbers(0..3, |n| n * factor), "{command}");
    }
}

#[test]
fn a_reader_of_a_reordered_table_is_stale_once_equal_rows_in_the_first_order_replace_that() {
    let cluster = with_a(N_FIRST);
    cluster.ok("run p/a.sql --into copy");
    model(&cluster, "a.sql", FEE_FIRST);
    apply(&cluster, "");
    cluster.write("reader.sql", BY_PLACE);
    cluster.ok("run reader.sql --into reader");
    assert_eq!(cluster.numbers("reader"), numbers(0..3, |n| n * 7));
    cluster.ok("publish copy --as a");
    cluster.ok("refresh reader");
    assert_eq!(cluster.numbers("reader"), numbers(0..3, |n| n * 2));
}

#[test]
fn iceberg_readers_get_the_new_order_from_the_old_files() {
    let cluster = with_a(N_FIRST);
    model(&cluster, "a.sql", FEE_FIRST);
    apply(&cluster, "");
    let script = "
import json
from pyiceberg.catalog.rest import RestCatalog
cluster = json.load(open('cluster/cluster.json'))
catalog = RestCatalog('rebundle', uri=cluster['iceberg_uri'], token=cluster['iceberg_token'])
rows = catalog.load_table('default.a').scan().to_arrow()
assert rows.column_names == ['block_number', 'fee', 'n']
assert (max(rows['fee'].to_pylist()), max(rows['n'].to_pylist())) == (29 * 7, 29 * 2)";
    crate::manual::run_python(&cluster, script);
}

/// The names of the columns in each file of an export.
fn exported(cluster: &Cluster, table: &str) -> Vec<String> {
    cluster.ok(&format!("export {table} {table}_out"));
    let batches = rebundle_testkit::read_parquet(&cluster.path(format!("{table}_out")));
    batches
        .iter()
        .map(|it| itertools::join(it.schema().fields().iter().map(|it| it.name()), " "))
        .collect()
}

#[test]
fn every_exported_file_has_the_new_order() {
    let cluster = with_a(N_FIRST);
    model(&cluster, "a.sql", FEE_FIRST);
    apply(&cluster, "");
    assert_eq!(exported(&cluster, "a"), ["block_number fee n"; 3]);
    cluster.ok("import again a_out");
    assert_eq!(cluster.numbers("again"), numbers(0..3, |n| n * 2));
}

#[test]
fn a_sources_export_has_its_order_once_the_files_that_gave_that_are_gone() {
    let cluster = Cluster::start("");
    write_query(&cluster, "first/x__0_to_999", "select 5 as block_number, 1 as n, 2 as fee");
    write_query(&cluster, "later/x__1000_to_1999", "select 1005 as block_number, 2 as fee, 1 as n");
    cluster.ok("import t first");
    cluster.ok("import t later --append");
    cluster.ok("declare t --keep-from 1000");
    assert_eq!(exported(&cluster, "t"), [header(&cluster, "t")]);
}
