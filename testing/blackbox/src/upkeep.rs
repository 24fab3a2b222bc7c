//! A small pipeline that one client keeps current: its steps as commands, and its rows as Rust.
//!
//! Each pipeline has a namespace. [`TRADES`] and the lookup [`RATES`] are imported, [`PRICED`] is
//! made from both, and [`SUMS`] from that.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use rebundle_model::api::runs::RunStatus;
use rebundle_model::{BUNDLE_BLOCKS, RunId, TableName};
use rebundle_testkit::{Shell, write_parquet};
use serde::{Deserialize, Serialize};

use crate::source::{Row, Source, file_name};

/// How the namespaces begin.
pub const NAMESPACE: &str = "upkeep";
pub const TRADES: &str = "trades";
pub const RATES: &str = "rates";
pub const PRICED: &str = "priced";
pub const SUMS: &str = "sums";
/// A trade's key in [`RATES`] is its `n` modulo this.
pub const KEYS: i64 = 32;
pub const TRADES_SOURCE: Source = Source { bundles: 14 };
/// How a submit that finds the queue full is refused.
pub const FULL_QUEUE: &str = "the cluster is full";

const PYTHON: &str = include_str!("upkeep.py");

pub type Rates = BTreeMap<i64, i64>;
/// The rows of each bundle.
pub type Table = BTreeMap<u64, Vec<Row>>;

/// One bundle's file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// Added to each `n`.
    pub shift: i64,
    /// In a column that no function reads.
    pub note: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Formula {
    /// Row-wise: each trade that has a rate, times that and a factor.
    Priced(i64),
    /// Block-local: the sum of each block of [`PRICED`].
    Sums,
    /// Row-wise: each trade plus a total over all of [`SUMS`], which it sees whole.
    Marked,
    /// Block-local: the sum of each block's trades times their rates.
    Turnover,
    /// The same in Python, which is right only if each call gets one whole block.
    PythonTurnover,
}

#[derive(Clone, Debug, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum Step {
    ImportTrades { files: BTreeMap<u64, File>, appends: bool },
    ImportRates { rates: Rates, appends: bool },
    Start { run: RunId, formula: Formula, into: String, bundles: Option<Range<u64>> },
    Finish(RunId),
    Stale(String),
    Refresh { lookups: bool },
    DiffRun(RunId),
    DiffTables { old: String, new: String },
    Read(String),
    Discard(String),
}

/// What `refresh` printed of one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refreshed {
    pub table: TableName,
    pub run: Option<RunStatus>,
    pub error: Option<String>,
}

pub fn is_kept_up(table: &TableName) -> bool {
    table.to_string().starts_with(NAMESPACE)
}

impl File {
    pub fn rows(self, bundle: u64) -> Vec<Row> {
        TRADES_SOURCE.rows(bundle).into_iter().map(|(block, n)| (block, n + self.shift)).collect()
    }

    /// No two pipelines have the same file, so they never share a task.
    fn write(self, pipeline: &str, bundle: u64, folder: &Path) {
        let (blocks, n): (Vec<_>, Vec<_>) = self.rows(bundle).into_iter().unzip();
        let notes = StringArray::from(vec![format!("{pipeline} {}", self.note); n.len()]);
        let numbers = |values| Arc::new(Int64Array::from(values)) as ArrayRef;
        let columns =
            [("block_number", numbers(blocks)), ("n", numbers(n)), ("note", Arc::new(notes))];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        write_parquet(&folder.join(file_name(bundle..bundle + 1)), &batch);
    }
}

impl Formula {
    /// `input` is a bundle of [`PRICED`] for [`Self::Sums`], and else of [`TRADES`].
    pub fn apply(self, input: &[Row], rates: &Rates, sums: &Table) -> Vec<Row> {
        let times = |factor: i64| {
            let price =
                move |&(block, n): &Row| Some((block, n * rates.get(&(n % KEYS))? * factor));
            input.iter().filter_map(price)
        };
        match self {
            Self::Priced(factor) => times(factor).collect(),
            Self::Sums => sum_by_key(input.iter().copied()).into_iter().collect(),
            Self::Turnover | Self::PythonTurnover => sum_by_key(times(1)).into_iter().collect(),
            Self::Marked => {
                let totals = sum_by_key(sums.values().flatten().map(|(b, n)| (b % 7, n % 1000)));
                let mark = |&(block, n): &Row| Some((block, n + totals.get(&(n % 7))?));
                input.iter().filter_map(mark).collect()
            }
        }
    }

    /// The name and text of its file, and the arguments that it needs.
    fn file(self, pipeline: &str) -> (&'static str, String, String) {
        let [trades, rates, priced, sums] =
            [TRADES, RATES, PRICED, SUMS].map(|name| format!("{pipeline}.{name}"));
        // Slow enough that faults meet it at work, and that a hot bundle is split.
        let slowly = "md5(repeat(cast(t.n AS varchar), 600)) <> 'never'";
        let rated = format!("{trades} t JOIN {rates} r ON t.n % {KEYS} = r.k WHERE {slowly}");
        let sql = |text| ("function.sql", text, String::new());
        match self {
            Self::Priced(factor) => {
                sql(format!("SELECT t.block_number, t.n * r.rate * {factor} AS n FROM {rated}"))
            }
            Self::Sums => sql(format!("SELECT block_number, sum(n) AS n FROM {priced} GROUP BY 1")),
            Self::Turnover => sql(format!(
                "SELECT t.block_number, sum(t.n * r.rate) AS n FROM {rated} GROUP BY 1"
            )),
            Self::Marked => {
                let text = format!(
                    "SELECT t.block_number, t.n + s.total AS n FROM {trades} t JOIN \
                     (SELECT block_number % 7 AS k, sum(n % 1000) AS total FROM {sums} GROUP BY 1) s \
                     ON t.n % 7 = s.k WHERE {slowly}"
                );
                ("function.sql", text, format!("--whole {sums}"))
            }
            Self::PythonTurnover => {
                ("function.py", PYTHON.into(), format!("--from {trades} --from {rates}"))
            }
        }
    }
}

fn sum_by_key(pairs: impl Iterator<Item = (i64, i64)>) -> BTreeMap<i64, i64> {
    let mut sums = BTreeMap::new();
    pairs.for_each(|(key, n)| *sums.entry(key).or_default() += n);
    sums
}

impl Step {
    /// The command may use `folder`, which does not exist yet.
    pub fn command_line(&self, shell: &Shell, pipeline: &str, folder: &str) -> String {
        let write = |name: &str, text: String| {
            fs::create_dir(shell.path(folder)).unwrap();
            shell.write(&format!("{folder}/{name}"), text);
            format!("{folder}/{name}")
        };
        let flag = |is_set: &bool, flag| if *is_set { flag } else { "" };
        match self {
            Self::ImportTrades { files, appends } => {
                files.iter().for_each(|(at, file)| file.write(pipeline, *at, &shell.path(folder)));
                format!("import {pipeline}.{TRADES} {folder} {}", flag(appends, "--append"))
            }
            Self::ImportRates { rates, appends } => {
                let lines: Vec<_> =
                    rates.iter().map(|(key, rate)| format!("{key},{rate}")).collect();
                let file = write("rates.csv", format!("k,rate\n{}\n", lines.join("\n")));
                format!("import {pipeline}.{RATES} {file} --lookup {}", flag(appends, "--append"))
            }
            Self::Start { run, formula, into, bundles } => {
                let (name, text, mut arguments) = formula.file(pipeline);
                if let Some(Range { start, end }) = bundles {
                    arguments +=
                        &format!(" --blocks {}:{}", start * BUNDLE_BLOCKS, end * BUNDLE_BLOCKS);
                }
                let file = write(name, text);
                format!("run {file} --into {pipeline}.{into} {arguments} --id {run} --detach")
            }
            Self::Finish(run) => format!("wait {run}"),
            Self::Stale(table) => format!("stale {pipeline}.{table}"),
            Self::Refresh { lookups } => {
                format!("refresh {pipeline}.{TRADES} --downstream {}", flag(lookups, "--lookups"))
            }
            Self::DiffRun(run) => format!("diff {run}"),
            Self::DiffTables { old, new } => format!("diff {pipeline}.{old} {pipeline}.{new}"),
            Self::Read(table) => format!("export {pipeline}.{table} {folder}"),
            Self::Discard(table) => format!("drop {pipeline}.{table}"),
        }
    }
}
