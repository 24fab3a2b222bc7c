//! How soon after an append many large tables are fresh, while reruns of others fill the cluster.

use rebundle_model::BundleId;

use super::large_table::{seconds, write, write_rows};
use crate::report::{at_most, figure, heading, number, percentile};
use crate::rig::{Rig, shell};

const LEVELS: usize = 3;
const BUNDLES_PER_FILE: u64 = 100;
/// Those of a minute.
const BLOCKS_PER_APPEND: u64 = 5;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 100)]
    tables: usize,
    /// Of each table. One in a hundred has rows
    #[arg(long, default_value_t = 42_000)]
    bundles: u64,
    /// Each is followed by a refresh. A day has 1440
    #[arg(long, default_value_t = 40)]
    appends: u64,
    #[arg(long, default_value_t = 12)]
    reruns: usize,
    #[arg(long, default_value_t = 4)]
    workers: u32,
    /// Of each worker
    #[arg(long, default_value_t = 4)]
    slots: u32,
}

pub fn run(&Args { tables, bundles, appends, reruns, workers, slots }: &Args) {
    let rig = Rig::empty(shell(), &format!("--workers {workers} --slots {slots}"));
    for first in (0..bundles).step_by(BUNDLES_PER_FILE as usize) {
        write(&rig, "numbers", first..bundles.min(first + BUNDLES_PER_FILE));
    }
    rig.ok("import numbers numbers");
    let (end, slots) = (BundleId(bundles).first_block(), workers * slots);
    heading(format_args!(
        "{tables} tables of {bundles} bundles, beside {reruns} reruns, on {slots} slots"
    ));
    figure("making them, s", number(seconds(|| make_tables(&rig, tables, end))));

    let analyst = rig.add_analyst("other");
    let mut load = vec![None::<String>; reruns];
    let (mut lags, mut answers) = (Vec::new(), Vec::new());
    for turn in 0..appends {
        for (table, run) in load.iter_mut().enumerate() {
            if run.as_ref().is_none_or(|it| rig.look(it, Default::default()).state.has_ended()) {
                let id = run.insert(format!("load{table}_{turn}"));
                rig.write("load.sql", format!("SELECT block_number, n + {turn} AS n FROM numbers"));
                rig.ok(&format!("run load.sql --into load{table} --id {id} --detach {analyst}"));
            }
        }
        let (start, folder) = (end + turn * BLOCKS_PER_APPEND, format!("more{turn}"));
        write_rows(&rig, &folder, start..start + BLOCKS_PER_APPEND, vec![(start as i64, 0)]);
        let import = seconds(|| rig.ok(&format!("import numbers {folder} --append")));
        answers.push(seconds(|| rig.ok(&format!("stale t{}", tables.min(LEVELS) - 1))));
        lags.push(import + seconds(|| rig.ok(&format!("refresh {}", names(tables)))));
    }
    let quarter = lags.len().div_ceil(4);
    let median = |some: &[f64]| number(percentile(&mut some.to_vec(), 0.5));
    figure("median of the first quarter, s", median(&lags[..quarter]));
    figure("median of the last quarter, s", median(&lags[lags.len() - quarter..]));
    at_most("fresh after an append, 95th percentile, s", percentile(&mut lags, 0.95), 60.0);
    at_most("`stale`, slowest, s", percentile(&mut answers, 1.0), 2.0);

    for table in 0..tables {
        let query =
            format!("query --csv 'SELECT sum(n) AS n FROM t{table} WHERE block_number >= {end}'");
        let sum = appends * (table % LEVELS + 1) as u64;
        assert_eq!(rig.ok(&query).stdout, format!("n\n{sum}\n"), "t{table} has other rows");
    }
}

/// Each adds one to the numbers of the level above it.
fn make_tables(rig: &Rig, tables: usize, end: u64) {
    for level in 0..LEVELS {
        let all = Vec::from_iter((level..tables).step_by(LEVELS));
        for some in all.chunks(12) {
            for table in some {
                let source = if level == 0 { "numbers".into() } else { format!("t{}", table - 1) };
                let kept = format!("block_number % 100000 < 1000 OR block_number >= {end}");
                let sql = format!("SELECT block_number, n + 1 AS n FROM {source} WHERE {kept}");
                rig.submit(&format!("t{table}"), &sql, "");
            }
            some.iter().for_each(|table| drop(rig.wait(&format!("t{table}"))));
        }
    }
}

fn names(tables: usize) -> String {
    Vec::from_iter((0..tables).map(|it| format!("t{it}"))).join(" ")
}
