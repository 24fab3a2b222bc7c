//! Tries checks on the rows in a target's files, and counts what two sets of files differ in.
//!
//! Where the rows' hashes would not fit in memory, the files are read once for each share of them.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Schema, SchemaRef, UInt64Type};
use foldhash::quality::FixedState;
use itertools::Itertools;
use rebundle_columnar::{Input, Scan, ScanOptions, scan_schema};
use rebundle_digest::RowHasher;
use rebundle_model::checks::CheckRows;
use rebundle_model::diff::{Diff, DiffRows, SampleRows, changes_of_sign};
use rebundle_model::schema::{Column, Columns};
use rebundle_model::table::SourceFile;
use rebundle_model::worker_link::Failure;
use rebundle_model::{BlockSet, Problem};

use crate::Fault;
use crate::check::cells;
use crate::row_checks::{Fingerprints, Key, RowChecks};
use crate::task::Stores;

/// What a hash can take in a set that is growing. With a count beside it, twice that.
pub const BYTES_PER_HASH: u64 = 56;

/// How much more often the new rows have each hash than the held ones.
pub type Surplus = HashMap<u128, i64, foldhash::fast::RandomState>;

#[derive(Clone, Copy)]
pub struct Share {
    number: u64,
    of: u64,
}

impl Share {
    pub fn all(bytes: u64, memory: usize) -> impl Iterator<Item = Self> {
        let of = bytes.div_ceil(memory as u64).max(1);
        (0..of).map(move |number| Self { number, of })
    }

    pub fn has(self, hash: u128) -> bool {
        self.of == 1 || FixedState::default().hash_one(hash) % self.of == self.number
    }
}

pub struct Reader<'a> {
    pub stores: &'a Stores,
    pub memory: usize,
}

impl Reader<'_> {
    pub async fn check(&self, question: CheckRows) -> anyhow::Result<Vec<Failure>> {
        let checks = RowChecks::new(&question.checks)?;
        for files in &question.groups {
            if let Some(it) = self.check_group(&question, &checks, files).await.map_err(problem)? {
                return Ok(vec![it]);
            }
        }
        Ok(Vec::new())
    }

    async fn check_group(
        &self,
        CheckRows { checks: table, repeats_in, .. }: &CheckRows,
        checks: &RowChecks,
        files: &[SourceFile],
    ) -> Result<Option<Failure>, Fault> {
        let all = scan_schema(&Columns::Target(table.columns.clone()))?;
        let blocks = all.fields().find(&table.block_column).map(|(_, field)| field);
        let keys = checks.keys.iter().flat_map(|key| key.schema.fields());
        // A scan needs some column, even for a constant condition.
        let mut read = blocks.into_iter().chain(keys).chain(checks.tested()).collect_vec();
        read.extend(all.fields().first().filter(|_| read.is_empty()));
        let schema = Arc::new(Schema::new(
            read.into_iter().unique_by(|it| it.name()).cloned().collect_vec(),
        ));

        let bytes = rows(files) * checks.keys.len() as u64 * BYTES_PER_HASH;
        for share in Share::all(bytes, self.memory) {
            let mut seen = vec![Fingerprints::default(); checks.keys.len()];
            let mut scan = self.scan(files, &schema)?;
            while let Some(read) = scan.next().await? {
                let batch = within(read.batch, repeats_in.as_ref())?;
                if share.number == 0
                    && let Some(failure) = checks.test(&batch).await?
                {
                    return Ok(Some(failure));
                }
                for (key, seen) in checks.keys.iter().zip(&mut seen) {
                    let is_repeat = |hash| share.has(hash) && !seen.insert(hash);
                    if let Some(row) = key.hashes(&batch)?.into_iter().position(is_repeat) {
                        return key.repeated(&batch, row).map(Some);
                    }
                }
            }
        }
        Ok(None)
    }

    pub async fn diff(&self, question: DiffRows) -> anyhow::Result<Diff> {
        let mut diff = Diff::default();
        let mut columns = question.checks.columns.clone();
        // Rows of nothing but stamps can only be told apart by those.
        if columns.len() > question.stamps.len() {
            columns.retain(|it| !question.stamps.contains(&it.name));
        }
        let signs = changes_of_sign(&question.held_columns, &columns);
        if question.held != question.new || !signs.is_empty() {
            self.compare(&question, (columns, signs), &mut diff).await.map_err(problem)?;
        }
        diff.bundles_changed = u64::from(diff.added + diff.removed > 0);
        let DiffRows { checks, new, .. } = question;
        if !checks.checks.is_empty() {
            let question = CheckRows { checks, groups: vec![new], repeats_in: None };
            diff.failed_check = self.check(question).await?.pop();
            diff.bundles_failing_checks = u64::from(diff.failed_check.is_some());
        }
        Ok(diff)
    }

    async fn compare(
        &self,
        question: &DiffRows,
        (columns, signs): (Vec<Column>, Vec<Vec<usize>>),
        diff: &mut Diff,
    ) -> Result<(), Fault> {
        let DiffRows { held, new, samples_added, samples_removed, .. } = question;
        let Key { hasher, schema } = Key::of(columns)?;
        let all = Compared { hasher, schema, signs };
        for share in Share::all((rows(held) + rows(new)) * 2 * BYTES_PER_HASH, self.memory) {
            let mut surplus = Surplus::default();
            for (files, sign) in [(held, -1), (new, 1)] {
                let mut scan = self.scan(files, &all.schema)?;
                while let Some(read) = scan.next().await? {
                    let hashes = all.hashes(&read.batch, sign).into_iter();
                    for hash in hashes.filter(|it| share.has(*it)) {
                        *surplus.entry(hash).or_default() += sign;
                    }
                }
            }
            for (files, sign, count, sample, is_wanted) in [
                (held, -1, &mut diff.removed, &mut diff.samples.removed, samples_removed),
                (new, 1, &mut diff.added, &mut diff.samples.added, samples_added),
            ] {
                let more: i64 = surplus.values().map(|it| (it * sign).max(0)).sum();
                *count += more.unsigned_abs();
                if more > 0 && *is_wanted {
                    self.sample(files, &all, (&mut surplus, sign), sample).await?;
                }
            }
        }
        Ok(())
    }

    /// Takes rows whose surplus has this sign, and uses that up.
    async fn sample(
        &self,
        files: &[SourceFile],
        all: &Compared,
        (surplus, sign): (&mut Surplus, i64),
        sample: &mut SampleRows,
    ) -> Result<(), Fault> {
        let mut scan = self.scan(files, &all.schema)?;
        while let Some(read) = scan.next().await? {
            for (row, hash) in all.hashes(&read.batch, sign).iter().enumerate() {
                let Some(left) = surplus.get_mut(hash).filter(|it| **it * sign > 0) else {
                    continue;
                };
                if sample.is_full() {
                    return Ok(());
                }
                *left -= sign;
                let names = all.schema.fields().iter().map(|it| it.name().clone());
                sample.0.push(names.zip(cells(&read.batch, row)?).collect());
            }
        }
        Ok(())
    }

    pub fn scan(&self, files: &[SourceFile], schema: &SchemaRef) -> Result<Scan, Problem> {
        let store = self.stores.data()?;
        let input = |file: &SourceFile| Input { store: Arc::clone(&store), file: file.clone() };
        Ok(Scan::start(files.iter().map(input).collect(), ScanOptions::new(Arc::clone(schema))))
    }
}

/// The columns that a diff compares.
pub struct Compared {
    pub hasher: RowHasher,
    pub schema: SchemaRef,
    /// The words that only one side takes for signed.
    pub signs: Vec<Vec<usize>>,
}

impl Compared {
    /// A row whose bytes are other numbers on the other `side` has another hash there.
    pub fn hashes(&self, batch: &RecordBatch, side: i64) -> Vec<u128> {
        let mut hashes = self.hasher.hash(batch.columns());
        for (row, hash) in hashes.iter_mut().enumerate() {
            let differs = |path: &Vec<usize>| has_top_bit(batch.column(path[0]), &path[1..], row);
            *hash ^= u128::from(side < 0 && self.signs.iter().any(differs));
        }
        hashes
    }
}

fn has_top_bit(array: &dyn Array, path: &[usize], row: usize) -> bool {
    let any = |items: &dyn Array, path| (0..items.len()).any(|at| has_top_bit(items, path, at));
    array.is_valid(row)
        && match (array.data_type(), path) {
            (DataType::BinaryView, []) => array.as_binary_view().value(row).first() >= Some(&0x80),
            (DataType::Struct(_), [place, rest @ ..]) => {
                has_top_bit(array.as_struct().column(*place), rest, row)
            }
            (DataType::List(_), [_, rest @ ..]) => any(&array.as_list::<i32>().value(row), rest),
            (DataType::Map(..), _) => any(&array.as_map().value(row), path),
            _ => false,
        }
}

fn rows(files: &[SourceFile]) -> u64 {
    files.iter().map(|file| file.rows).sum()
}

/// The rows in these `blocks`, which the first column has.
fn within(batch: RecordBatch, blocks: Option<&BlockSet>) -> Result<RecordBatch, Fault> {
    let Some(blocks) = blocks else { return Ok(batch) };
    let own = cast(batch.column(0), &DataType::UInt64)?;
    let own = own.as_primitive::<UInt64Type>();
    let inside = BooleanArray::from_unary(own, |block| blocks.contains(block));
    Ok(filter_record_batch(&batch, &inside)?)
}

pub fn problem(fault: Fault) -> Problem {
    match fault {
        Fault::Store(cause) => Problem::outage(cause),
        Fault::Node(_) | Fault::Slow => Problem::unavailable(fault.to_string()),
        Fault::Memory(_) | Fault::Failed(_) => Problem::conflict(fault.to_string()),
    }
}
