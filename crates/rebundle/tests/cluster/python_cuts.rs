//! The check of a `transform` whose first rows of input do not show whether it minds its cuts.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rebundle_testkit::{Cluster, Output, Shell, python, write_parquet};

/// Blocks of 100 logs, in transactions of 4. Address 777 has a log in a thousand, and -1 has
/// only one, which lies beyond a bundle's first rows.
fn with_logs() -> Cluster {
    let shell = Shell::default().env("REBUNDLE_SCHEDULER__SAMPLE_TIME", "2m");
    let cluster = Cluster::start_in(shell, &format!("--python {} --workers 1 --slots 1", python()));
    let column = |value: fn(i64) -> i64| {
        Arc::new(Int64Array::from_iter_values((0..12_000).map(value))) as ArrayRef
    };
    let logs = RecordBatch::try_from_iter([
        ("block_number", column(|row| row / 100)),
        ("log_index", column(|row| row % 100)),
        ("tx", column(|row| row / 4)),
        ("address", column(|row| if row == 11_111 { -1 } else { (row % 1000).max(500) })),
        ("hash", column(|row| row * 7919 % 12_007)),
    ]);
    write_parquet(&cluster.path("logs/0_to_999.parquet"), &logs.unwrap());
    cluster.ok("import logs logs");
    cluster
}

/// `result` is made of `logs`, a Polars frame of the rows that pass `filter`.
fn check(cluster: &Cluster, top: &str, filter: &str, result: &str) -> Output {
    let code = format!(
        "import numpy as np, polars as pl, pyarrow as pa, time
from decimal import Decimal
from polars import col
{top}
def transform(batch):
    logs = pl.from_arrow(batch).filter({filter})
    return {result}
"
    );
    println!("{code}");
    cluster.write("f.py", code);
    cluster.run("run f.py --from logs --into t --dry-run")
}

const ALL: &str = "True";
const RARE: &str = "address=777";
const ONE: &str = "address=-1";

#[test]
fn work_across_blocks_is_refused_even_if_few_sampled_rows_show_it() {
    let cluster = with_logs();
    for (filter, result) in [
        (RARE, "logs.unique('address')"),
        (RARE, "logs.with_columns(x=col('log_index').shift())"),
        (ALL, "logs.sort('hash').head(1000)"),
        (RARE, "logs.with_columns(x=col('hash').rank().cast(pl.Float32))"),
    ] {
        check(&cluster, "", filter, result).exits(2).says("where its batches are cut");
    }
}

#[test]
fn work_across_blocks_that_the_sample_cannot_show_gets_one_block_a_call() {
    let cluster = with_logs();
    for (filter, result) in [
        (RARE, "logs.sort('hash').head(1000)"),
        (ONE, "logs.with_columns(x=col('log_index').cum_sum())"),
        (ONE, "logs.with_row_index()"),
        (ONE, "logs.with_columns(x=col('hash').rank().cast(pl.Float32))"),
    ] {
        let plan = check(&cluster, "", filter, result).exits(0).stdout;
        assert!(plan.contains("called for each block"), "{plan}");
    }
}

#[test]
fn a_window_within_a_block_is_accepted_however_its_library_breaks_ties() {
    let window = "lag(tx) OVER (PARTITION BY block_number ORDER BY log_index)";
    let result = format!("link.sql('SELECT block_number, log_index, {window} AS x FROM batch')");
    let top = "import duckdb; link = duckdb.connect(config={'threads': 1})";
    check(&with_logs(), top, ALL, &result).exits(0);
}

#[test]
fn work_within_a_block_or_a_transaction_is_accepted() {
    let cluster = with_logs();
    for (filter, result) in [
        (RARE, "logs.group_by('block_number').len()"),
        (RARE, "logs.unique('tx', keep='first')"),
        (RARE, "logs.with_columns(x=col('log_index').shift().over('tx'))"),
        ("col('address').is_in([777, 778])", "logs.filter(pl.len().over('tx') > 1)"),
    ] {
        let plan = check(&cluster, "STATEFUL = False", filter, result).exits(0).stdout;
        assert!(plan.contains("between blocks"), "{plan}");
    }
}

#[test]
fn remembering_the_first_of_each_key_is_never_split() {
    let cluster = with_logs();
    let first = "[first.setdefault(*pair) for pair in logs['address', 'log_index'].rows()]";
    let result = format!("logs.with_columns(x=pl.Series({first}, dtype=pl.Int64))");
    for filter in [ALL, ONE] {
        let plan = check(&cluster, "first = {}", filter, &result).exits(0).stdout;
        assert!(plan.contains("in one pass") && plan.contains("never"), "{plan}");
    }
}

#[test]
fn joining_rows_back_by_their_own_key_is_not_refused() {
    let cluster = with_logs();
    for key in ["['block_number', 'log_index']", "['tx', 'log_index']", "['hash']"] {
        let result = format!("logs.join(logs.select({key}, x=col('tx') * 2), on={key})");
        check(&cluster, "", RARE, &result).exits(0);
    }
}

#[test]
fn inferred_types_rounding_and_the_time_of_loading_are_no_difference() {
    let cluster = with_logs();
    let declared = |ty| format!("SCHEMA = pa.schema({{'block_number': pa.int64(), 'x': {ty}}})");
    // As vectorised arithmetic does, it rounds the last rows of a batch differently.
    let noisy = |ty| {
        let tail = "np.arange(len(logs)) >= len(logs) // 8 * 8";
        let x = format!("(logs['hash'].to_numpy().astype('{ty}') + 1)");
        format!("{x} + np.spacing({x}) * ({tail})")
    };
    for (top, values) in [
        (declared("pa.decimal128(38, 9)"), "[Decimal(n) / 100 for n in logs['tx']]".to_owned()),
        (declared("pa.int64()"), "[n + (1e8 if n == 500 else 10**8) for n in logs['tx']]".into()),
        (declared("pa.float64()"), "[n + 0.5 if n == 500 else n for n in logs['tx']]".into()),
        (String::new(), noisy("f4")),
        (String::new(), format!("[[x] for x in {}]", noisy("f8"))),
        ("loaded = time.time_ns()".into(), "[loaded] * len(logs)".into()),
    ] {
        let result = format!("pa.table({{'block_number': logs['block_number'], 'x': {values}}})");
        check(&cluster, &top, ALL, &result).exits(0);
    }
}

#[test]
fn a_dry_run_says_when_there_was_nothing_to_compare() {
    let output = check(&with_logs(), "BATCH_ROWS = 1000", "address=-2", "logs.unique('tx')");
    assert!(output.exits(0).stdout.contains("no rows to show that it treats each block alone"));
}

#[test]
fn a_function_that_fills_a_third_of_its_slot_can_be_loaded_again() {
    let output = check(
        &with_logs(),
        "table, seen = b'x' * (160 << 20), []",
        RARE,
        "seen.append(1) or logs.unique('address')",
    );
    output.exits(2).says("where its batches are cut");
}

#[test]
fn batch_rows_is_assumed_to_be_true_outside_the_sample() {
    let cluster = crate::with_numbers(&format!("--python {}", python()), 9);
    let code = "BATCH_ROWS = 16384
def transform(batch):
    return batch.slice(0, 1) if batch['block_number'][0].as_py() // 1000 == 1 else batch";
    cluster.write("f.py", code);
    cluster.ok("run f.py --from numbers --into t");
    let mut kept = rebundle_testkit::numbers(0..9, |n| n);
    kept.drain(11..20);
    assert_eq!(cluster.numbers("t"), kept);
}
