//! What small requests, a rerun's start and takeovers cost on one very large table.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use rebundle_model::BundleId;
use rebundle_model::api::nodes::Role;
use rebundle_testkit::{Shell, numbers, write_parquet};

use crate::report::{at_most, figure, heading, number};
use crate::rig::{Rig, Usage, shell, time};
use crate::takeover::take_over;

const TRIES: u64 = 3;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 420_000)]
    bundles: u64,
    /// In the source
    #[arg(long, default_value_t = 15)]
    bundles_per_file: u64,
    /// Only one bundle in this many keeps its rows in the table, and so has a file
    #[arg(long, default_value_t = 10)]
    rows_in_every: u64,
    #[arg(long, default_value_t = 4)]
    workers: u32,
    /// Of each worker
    #[arg(long, default_value_t = 4)]
    slots: u32,
    /// The `rebundle` to measure [default: the one beside this program]
    #[arg(long, value_parser = |path: &str| std::fs::canonicalize(path))]
    binary: Option<PathBuf>,
}

pub fn run(args: &Args) {
    let &Args { bundles, bundles_per_file, rows_in_every, workers, slots, .. } = args;
    let shell = args.binary.as_ref().map_or_else(shell, Shell::with_binary);
    let up = format!("--workers {workers} --slots {slots} --schedulers 2 --catalogs 2");
    let rig = Rig::empty(shell, &up);
    for first in (0..bundles).step_by(bundles_per_file as usize) {
        write(&rig, "numbers", first..bundles.min(first + bundles_per_file));
    }
    for (run, factor) in [("first", 1), ("again", 2)] {
        let kept = format!("block_number % {} < 1000", BundleId(rows_in_every).first_block());
        let sql = format!("SELECT block_number, n * {factor} AS n FROM numbers WHERE {kept}");
        rig.write(&format!("{run}.sql"), sql);
    }
    let (files, slots) = (bundles.div_ceil(bundles_per_file), workers * slots);
    heading(format_args!("A table of {bundles} bundles, from {files} files, on {slots} slots"));
    figure("import, s", number(time(&rig, "import numbers numbers", None)));
    rig.ok("run first.sql --into t --id first --detach");
    figure("first run, s", number(seconds(|| rig.wait("first"))));

    let slowest = |time: &dyn Fn(u64) -> f64| (0..TRIES).map(time).fold(0.0, f64::max);
    // It would wait for the Iceberg metadata of the run that has just ended.
    figure("`table` just after it, s", number(seconds(|| rig.ok("table t"))));
    at_most("`table`, slowest, s", slowest(&|_| seconds(|| rig.ok("table t"))), 1.0);
    let query = |turn| {
        let bundle = bundles * turn / TRIES / rows_in_every * rows_in_every;
        let blocks = BundleId(bundle).blocks();
        let within = format!("block_number >= {} AND block_number < {}", blocks.start, blocks.end);
        let query = format!("query --csv 'SELECT sum(n) AS n FROM t WHERE {within}'");
        let sum: i64 = numbers([bundle], |n| n).iter().map(|row| row.1).sum();
        seconds(|| assert_eq!(rig.ok(&query).stdout, format!("n\n{sum}\n")))
    };
    at_most("a query of one bundle, slowest, s", slowest(&query), 1.0);
    let append = |turn| {
        write(&rig, &format!("more{turn}"), bundles + turn..bundles + turn + 1);
        seconds(|| rig.ok(&format!("import numbers more{turn} --append")))
    };
    at_most("an append, slowest, s", slowest(&append), 1.0);

    let first_commit = seconds(|| {
        rig.ok("run again.sql --into t --id again --detach");
        while rig.look("again", Duration::from_millis(50)).counts.committed == 0 {}
    });
    at_most("a rerun's first commit, s", first_commit, 5.0);
    for role in [Role::Scheduler, Role::Catalog] {
        let peak = Usage::of(rig.active(role)).peak_resident_mib;
        figure(&format!("{role}'s peak, MiB"), number(peak));
        at_most(&format!("commits resume without that {role}, s"), take_over(&rig, role), 10.0);
    }
    rig.wait("again");
    let expected = numbers((0..bundles + TRIES).step_by(rows_in_every as usize), |n| n * 2);
    assert!(rig.numbers("t") == expected, "the table has other rows");
    figure("rows found right", expected.len());
}

pub fn write(rig: &Rig, folder: &str, bundles: Range<u64>) {
    let [start, end] = [bundles.start, bundles.end].map(|it| BundleId(it).first_block());
    write_rows(rig, folder, start..end, numbers(bundles, |n| n));
}

pub fn write_rows(
    rig: &Rig,
    folder: &str,
    Range { start, end }: Range<u64>,
    rows: Vec<(i64, i64)>,
) {
    let (blocks, n): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
    let column = |values| Arc::new(Int64Array::from(values)) as ArrayRef;
    let rows = RecordBatch::try_from_iter([("block_number", column(blocks)), ("n", column(n))]);
    let path = rig.path(format!("{folder}/{start}_to_{}.parquet", end - 1));
    write_parquet(&path, &rows.expect("the columns are equally long"));
}

pub fn seconds<T>(action: impl FnOnce() -> T) -> f64 {
    let began = Instant::now();
    action();
    began.elapsed().as_secs_f64()
}
