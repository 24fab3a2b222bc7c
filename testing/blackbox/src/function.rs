//! The functions that clients submit, each as text for the cluster and as Rust for the checker.
//!
//! Every output row names the run that made it in `run`, and what that run read in `input`. SQL
//! adds `@` and its `now()` to that, in milliseconds.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rebundle_model::{BUNDLE_BLOCKS, RunId};
use serde::{Deserialize, Serialize};

use crate::source::{GAP, Row, SOURCE, SPARSE, Source};

const PYTHON_ROWS: &str =
    "BATCH_ROWS = 16384\nSTATEFUL = False\ndef transform(batch):\n    return RECIPE.rows(batch)";
const PYTHON_SUM: &str =
    "def transform_bundle(**sources):\n    return RECIPE.sum(*sources.values())";

/// One of each class that the cluster splits differently, in both languages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    SqlRows,
    SqlBlockSums,
    SqlBundleSum,
    PythonRows,
    PythonBundleSum,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Function {
    pub from: String,
    /// The run that wrote all of `from`, unless that is the imported source.
    pub reads_run: Option<RunId>,
    pub into: String,
    /// The name that the target had when it was made, which tells it from others of its name.
    pub table: String,
    pub bundles: Range<u64>,
    pub shape: Shape,
    /// Rows whose `n` is a multiple of this are left out.
    pub modulus: i64,
    pub factor: i64,
    /// Bundles whose number leaves this remainder by 4 come out empty.
    pub empties: Option<u64>,
    /// The bundle that it fails on.
    pub poison: Option<u64>,
    /// Time wasted on each row, so that hot bundles are worth splitting.
    pub weight: usize,
    /// Whether it moves part of each `n` to a column `extra`, which it adds to its table. SQL only.
    pub widens: bool,
    /// Without `--allow-shrink`: the only run whose rows its table holds.
    pub guards: Option<RunId>,
    /// The run whose text it has, and whose ID its rows bear.
    pub repeats: Option<RunId>,
}

impl Function {
    /// A function of the imported source that fails nowhere.
    pub fn random(rng: &mut impl Rng, source: Source, into: &str, python: bool) -> Self {
        use Shape::*;
        let shapes = [SqlRows, SqlRows, SqlRows, SqlBlockSums, SqlBlockSums, SqlBundleSum];
        let shape = match python && rng.random_bool(0.2) {
            true => [PythonRows, PythonRows, PythonBundleSum].choose(rng),
            false => shapes.choose(rng),
        };
        let third = source.bundles / 3;
        Self {
            from: SOURCE.into(),
            reads_run: None,
            into: into.into(),
            table: into.into(),
            bundles: rng.random_range(0..=third)..source.bundles - rng.random_range(0..=third),
            shape: *shape.unwrap(),
            modulus: rng.random_range(2..10),
            factor: rng.random_range(1..1000),
            empties: rng.random_bool(0.3).then(|| rng.random_range(0..4)),
            poison: None,
            weight: *[0, 0, 2, 24].choose(rng).unwrap(),
            widens: false,
            guards: None,
            repeats: None,
        }
    }

    /// The bundles that it writes.
    pub fn covered(&self) -> impl Iterator<Item = u64> {
        self.bundles.clone().filter(|bundle| self.from != SPARSE || !GAP.contains(bundle))
    }

    /// Makes it fail on one of the bundles in which it has rows.
    pub fn poisoned(self, rng: &mut impl Rng, source: Source) -> Self {
        let has_rows = |bundle: &u64| !self.apply(*bundle, source.rows(*bundle)).is_empty();
        let bundles: Vec<u64> = self.covered().filter(has_rows).collect();
        Self { poison: bundles.choose(rng).copied(), ..self }
    }

    pub fn apply(&self, bundle: u64, input: Vec<Row>) -> Vec<Row> {
        let kept = (input.into_iter())
            .filter(|(_, n)| n % self.modulus != 0 && self.empties != Some(bundle % 4))
            .map(|(block, n)| (block, n * self.factor));
        match self.shape {
            Shape::SqlRows | Shape::PythonRows => kept.collect(),
            Shape::SqlBlockSums => {
                let mut sums = BTreeMap::new();
                kept.for_each(|(block, n)| *sums.entry(block).or_default() += n);
                sums.into_iter().collect()
            }
            Shape::SqlBundleSum | Shape::PythonBundleSum => {
                kept.reduce(|a, b| (a.0.min(b.0), a.1 + b.1)).into_iter().collect()
            }
        }
    }

    /// The name and text of its file.
    pub fn file(&self, run: &RunId) -> (String, String) {
        let run = self.repeats.as_ref().unwrap_or(run);
        match self.shape {
            Shape::PythonRows => (format!("{run}.py"), self.python(run, PYTHON_ROWS)),
            Shape::PythonBundleSum => (format!("{run}.py"), self.python(run, PYTHON_SUM)),
            _ => (format!("{run}.sql"), self.sql(run)),
        }
    }

    pub fn arguments(&self) -> String {
        let (start, end) = (self.bundles.start * BUNDLE_BLOCKS, self.bundles.end * BUNDLE_BLOCKS);
        let gaps = if self.from == SPARSE { " --skip-gaps" } else { "" };
        let total = if matches!(self.shape, Shape::SqlBundleSum) { " --per-bundle" } else { "" };
        let schema = if self.widens { " --evolve-schema" } else { "" };
        let shrink = if self.guards.is_none() { " --allow-shrink" } else { "" };
        format!(
            "--from {} --into {} --blocks {start}:{end}{gaps}{schema}{total}{shrink}",
            self.from, self.into
        )
    }

    fn sql(&self, run: &RunId) -> String {
        let Self { from, modulus, factor, .. } = self;
        let waste = |salt| format!(", md5(repeat(cast(n + {salt} AS varchar), 300))");
        let waste = format!("concat(run{})", (0..self.weight).map(waste).collect::<String>());
        let mut filter = format!("n % {modulus} <> 0 AND {waste} <> 'never'");
        if let Some(empties) = self.empties {
            filter += &format!(" AND block_number / 1000 % 4 <> {empties}");
        }
        if let Some(poison) = self.poison {
            filter += &format!(" AND 1 / (block_number / 1000 - {poison}) < 2");
        }
        let sum = format!("sum(n * {factor})");
        let (block, n, input, tail) = match self.shape {
            Shape::SqlBlockSums => ("block_number", sum, "min(run)", "GROUP BY block_number"),
            Shape::SqlBundleSum => ("min(block_number)", sum, "min(run)", "HAVING count(*) > 0"),
            _ => ("block_number", format!("n * {factor}"), "run", ""),
        };
        let now = "round(extract(epoch FROM now()) * 1000)::BIGINT";
        let v = if self.widens { "v - b AS n, b AS extra" } else { "v AS n" };
        format!(
            "SELECT b AS block_number, {v}, '{run}' AS run, i || '@' || {now} AS input FROM (\n\
             SELECT {block} AS b, {n} AS v, {input} AS i FROM {from} WHERE {filter} {tail})"
        )
    }

    fn python(&self, run: &RunId, entry: &str) -> String {
        let Self { modulus, factor, weight, .. } = self;
        let or_none = |bundle: Option<u64>| bundle.map_or(-1, |bundle| bundle as i64);
        let (empties, poison) = (or_none(self.empties), or_none(self.poison));
        format!(
            "{}\nRECIPE = Recipe('{run}', {modulus}, {factor}, {empties}, {poison}, {weight})\n{entry}\n",
            include_str!("function.py")
        )
    }
}
