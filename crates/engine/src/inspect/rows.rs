//! Tries checks on the rows in a target's files, and counts what two sets of files differ in.
//!
//! Where the rows' hashes would not fit in memory, they are compared one [share](super::shares) at a time.

use std::collections::{BTreeSet, HashMap};
use std::iter::zip;
use std::ops::ControlFlow::{Break, Continue};
use std::path::Path;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::{DataType, Schema, SchemaRef, UInt64Type};
use itertools::Itertools;
use rebundle_columnar::{Input, Scan, ScanOptions, scan_schema};
use rebundle_digest::RowHasher;
use rebundle_model::checks::CheckRows;
use rebundle_model::diff::{Diff, DiffRows, SampleRows, changes_of_sign};
use rebundle_model::schema::{Column, Columns};
use rebundle_model::table::SourceFile;
use rebundle_model::worker_link::Failure;
use rebundle_model::{BlockSet, Problem};

use super::shares::{Row, Shares};
use crate::Fault;
use crate::check::cells;
use crate::row_checks::{Fingerprints, Key, RowChecks};
use crate::task::Stores;

/// What a hash can take in a set that is growing. With a count beside it, twice that.
const BYTES_PER_HASH: u64 = 56;

pub const HELD: i64 = -1;
pub const NEW: i64 = 1;

/// How much more often the new rows have each hash than the held ones.
pub type Surplus = HashMap<u128, i64, foldhash::fast::RandomState>;

/// What comparing takes for each row of either side.
pub fn bytes_per_row(floats: usize) -> u64 {
    2 * BYTES_PER_HASH + (Shares::row_bytes(floats) + floats * size_of::<f64>()) as u64
}

/// Of one share of the held rows, and the same share of the new ones.
pub fn surplus([held, new]: &[Shares; 2], share: usize) -> Result<Surplus, Fault> {
    let mut surplus = Surplus::default();
    for (rows, side) in [(held, HELD), (new, NEW)] {
        rows.for_each(share, |row| *surplus.entry(row.hash).or_default() += side)?;
    }
    Ok(surplus)
}

pub struct Reader<'a> {
    pub stores: &'a Stores,
    pub memory: usize,
    pub scratch: &'a Path,
}

impl<'a> Reader<'a> {
    /// For so many `rows`, of work that would take these `bytes` all at once.
    pub fn shares(&self, bytes: u64, rows: u64, floats: usize) -> Shares<'a> {
        let count = (bytes as usize).div_ceil(self.memory).max(1);
        Shares::new(count, rows, floats, self.scratch)
    }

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

        let bytes =
            rows(files) * (BYTES_PER_HASH + (checks.keys.len() * Shares::row_bytes(0)) as u64);
        let mut hashes =
            checks.keys.iter().map(|_| self.shares(bytes, rows(files), 0)).collect_vec();
        let (mut scan, mut first) = (self.scan(files, &schema)?, 0);
        while let Some(read) = scan.next().await? {
            let batch = within(read.batch, repeats_in.as_ref())?;
            if let Some(failure) = checks.test(&batch).await? {
                return Ok(Some(failure));
            }
            for (key, shares) in zip(&checks.keys, &mut hashes) {
                add_numbered(shares, key.hashes(&batch)?, first)?;
            }
            first += batch.num_rows() as u64;
        }
        for (key, shares) in zip(&checks.keys, &hashes) {
            let Some(mut row) = first_repeat(shares)? else { continue };
            let mut scan = self.scan(files, &schema)?;
            loop {
                let read = scan.next().await?.expect("the files had that row");
                let batch = within(read.batch, repeats_in.as_ref())?;
                match row.checked_sub(batch.num_rows() as u64) {
                    Some(later) => row = later,
                    None => return key.repeated(&batch, row as usize).map(Some),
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
        let bytes = (rows(held) + rows(new)) * bytes_per_row(0);
        let sides =
            [self.deal(held, &all, HELD, bytes).await?, self.deal(new, &all, NEW, bytes).await?];
        let (mut removed, mut added) = (Unmatched::default(), Unmatched::default());
        for share in 0..sides[0].count() {
            let mut surplus = surplus(&sides, share)?;
            removed.add(&sides[0], share, &mut surplus, HELD)?;
            added.add(&sides[1], share, &mut surplus, NEW)?;
        }
        (diff.removed, diff.added) = (removed.count, added.count);
        if *samples_removed {
            diff.samples.removed = self.sample(held, &all.schema, removed.first).await?;
        }
        if *samples_added {
            diff.samples.added = self.sample(new, &all.schema, added.first).await?;
        }
        Ok(())
    }

    async fn deal(
        &self,
        files: &[SourceFile],
        all: &Compared,
        side: i64,
        bytes: u64,
    ) -> Result<Shares<'a>, Fault> {
        let mut shares = self.shares(bytes, rows(files), 0);
        let (mut scan, mut first) = (self.scan(files, &all.schema)?, 0);
        while let Some(read) = scan.next().await? {
            add_numbered(&mut shares, all.hashes(&read.batch, side), first)?;
            first += read.batch.num_rows() as u64;
        }
        Ok(shares)
    }

    /// The rows with these `numbers`, or as many as a sample takes.
    async fn sample(
        &self,
        files: &[SourceFile],
        schema: &SchemaRef,
        numbers: BTreeSet<u64>,
    ) -> Result<SampleRows, Fault> {
        let mut sample = SampleRows::default();
        let Some(&last) = numbers.last() else { return Ok(sample) };
        let (mut scan, mut first) = (self.scan(files, schema)?, 0);
        while first <= last
            && let Some(read) = scan.next().await?
        {
            let end = first + read.batch.num_rows() as u64;
            for number in numbers.range(first..end) {
                let names = schema.fields().iter().map(|it| it.name().clone());
                sample.0.push(names.zip(cells(&read.batch, (number - first) as usize)?).collect());
                if sample.is_full() {
                    return Ok(sample);
                }
            }
            first = end;
        }
        Ok(sample)
    }

    pub fn scan(&self, files: &[SourceFile], schema: &SchemaRef) -> Result<Scan, Problem> {
        let store = self.stores.data()?;
        let input = |file: &SourceFile| Input { store: Arc::clone(&store), file: file.clone() };
        Ok(Scan::start(files.iter().map(input).collect(), ScanOptions::new(Arc::clone(schema))))
    }
}

fn add_numbered(shares: &mut Shares, hashes: Vec<u128>, first: u64) -> Result<(), Fault> {
    zip(hashes, first..).try_for_each(|(hash, place)| shares.add(Row { hash, place, floats: &[] }))
}

/// The number of the first row that has the hash of an earlier one.
fn first_repeat(shares: &Shares) -> Result<Option<u64>, Fault> {
    let mut seen = Fingerprints::default();
    let firsts = (0..shares.count()).map(|share| {
        seen.clear();
        shares.search(
            share,
            |row| if seen.insert(row.hash) { Continue(()) } else { Break(row.place) },
        )
    });
    firsts.process_results(|it| it.flatten().min())
}

/// The rows of one side that the other lacks.
#[derive(Default)]
struct Unmatched {
    count: u64,
    /// The numbers of as many as a sample has.
    first: BTreeSet<u64>,
}

impl Unmatched {
    /// Takes those of one share, and uses up their surplus.
    fn add(
        &mut self,
        rows: &Shares,
        share: usize,
        surplus: &mut Surplus,
        side: i64,
    ) -> Result<(), Fault> {
        let count: u64 = surplus.values().map(|it| (it * side).max(0).unsigned_abs()).sum();
        self.count += count;
        let mut wanted = count.min(SampleRows::MOST_ROWS as u64);
        rows.search(share, |row| {
            if wanted == 0 {
                return Break(());
            }
            if let Some(left) = surplus.get_mut(&row.hash).filter(|it| **it * side > 0) {
                (*left, wanted) = (*left - side, wanted - 1);
                self.first.insert(row.place);
            }
            Continue(())
        })?;
        self.first = self.first.iter().copied().take(SampleRows::MOST_ROWS).collect();
        Ok(())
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
            *hash ^= u128::from(side == HELD && self.signs.iter().any(differs));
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
