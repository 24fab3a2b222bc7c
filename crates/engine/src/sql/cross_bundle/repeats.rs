//! Checks against whole tables what the proof takes from a column's name: that a hash brings
//! together only rows of one bundle.
//!
//! The first pass reads just the hashes, and usually finds none in two bundles. Where it does, a
//! filter may yet leave those rows out. So the second computes the keys that really reach each join,
//! group and window, in just those bundles. The first knows only bytes and hex, so a key that is
//! written in another way is computed in all.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Fields, Schema, SchemaRef, UInt64Type};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use futures::TryStreamExt;
use rebundle_model::plan::Splitting;
use rebundle_model::slot_link::Hashes;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{BlockRange, BundleId, BundleSet, Problem};
use rebundle_sql::any_node;

use super::keys::Kind;
use super::null_hashes::NeedsHash;
use super::sightings::{BOTH_SIDES, Sightings, fingerprints};
use super::walk::{Step, Walk, block_first};
use super::words::{null_in_list, repeated, unchecked_keys, unchecked_list};
use crate::check::cells;
use crate::sample::Sample;
use crate::sql::operators::Operators;
use crate::task::Stores;
use crate::{Call, Fault};

pub struct Repeats<'a> {
    pub question: &'a Hashes,
    /// What the function reads of each source.
    pub reads: &'a [SchemaRef],
    pub session: &'a SessionState,
    pub stores: &'a Stores,
    pub scratch: &'a Path,
    pub memory: usize,
}

/// Why the keys of a bundle are not known.
enum Unknown {
    /// The store or the disk failed, or a file is damaged.
    Unread(Problem),
    /// Says what in the function is the cause.
    Function(String),
}

impl Repeats<'_> {
    pub async fn refuse(&self, needs: &[NeedsHash]) -> Result<(), Problem> {
        for need in needs.iter().filter(|need| need.list_may_have_null) {
            match self.list_has_null(need).await {
                Ok(false) => {}
                Ok(true) => return Err(null_in_list()),
                Err(Unknown::Function(cause)) => return Err(unchecked_list(&cause)),
                Err(Unknown::Unread(problem)) => return Err(problem),
            }
        }
        let (suspects, example) = match needs.iter().all(|need| need.is_respelt) {
            true => Default::default(),
            false => self.in_sources().await?,
        };
        for need in needs.iter().filter(|need| need.is_respelt || example.is_some()) {
            let (bundles, example) = match need.is_respelt {
                true => (self.bundles().iter().collect(), None),
                false => (suspects.clone(), example),
            };
            match self.in_keys(need, &bundles).await {
                Ok(None) => {}
                Ok(Some(refusal)) => return Err(refusal),
                Err(Unknown::Function(cause)) => return Err(unchecked_keys(example, &cause)),
                Err(Unknown::Unread(problem)) => return Err(problem),
            }
        }
        Ok(())
    }

    /// Those that may have rows.
    fn bundles(&self) -> BundleSet {
        let files = self.question.files.iter().flatten().filter(|file| file.rows > 0);
        BundleSet::covering(files.map(|file| file.blocks))
    }

    fn walk(&self) -> Walk<'_> {
        Walk::new(self.question, self.reads, self.stores)
    }

    /// The bundles that share a hash with another, and two that do so with each other.
    async fn in_sources(&self) -> Result<(BTreeSet<BundleId>, Option<[BundleId; 2]>), Problem> {
        let Hashes { sources, files, .. } = self.question;
        let mut seen = Sightings::new(self.scratch, self.memory);
        for ((pin, read), files) in sources.iter().zip(self.reads).zip(files) {
            let (Some(blocks), Some(read)) = (hull(files), block_and_hashes(pin, read)?) else {
                continue;
            };
            let all = (BundleId::of_block(blocks.start), vec![files.clone()]);
            let table = Sample::new(std::slice::from_ref(pin), &[read], &all, self.stores)?;
            let mut batches = table.inputs(blocks)[0].open();
            let unread = |fault: Fault| table.unread().unwrap_or_else(|| invalid(fault));
            while let Some(batch) = batches.try_next().await.map_err(unread)? {
                let blocks = cast(batch.column(0), &DataType::UInt64).map_err(invalid)?;
                for hashes in &batch.columns()[1..] {
                    let hashes = fingerprints(hashes).map_err(invalid)?;
                    for (hash, block) in hashes.iter().zip(blocks.as_primitive::<UInt64Type>()) {
                        let Some((hash, block)) = hash.zip(block) else { continue };
                        seen.add(hash, BundleId::of_block(block), BOTH_SIDES).map_err(disk)?;
                    }
                }
            }
        }
        let (mut suspects, mut example) = (BTreeSet::new(), None);
        let note = |_, bundles: &[BundleId]| {
            example.get_or_insert([bundles[0], bundles[1]]);
            suspects.extend(bundles);
        };
        seen.repeats(note).map_err(disk)?;
        Ok((suspects, example))
    }

    /// The refusal, if `need`'s node would bring together rows of two of these bundles.
    async fn in_keys(
        &self,
        need: &NeedsHash,
        bundles: &BTreeSet<BundleId>,
    ) -> Result<Option<Problem>, Unknown> {
        if bundles.len() < 2 {
            return Ok(None);
        }
        let mut seen = Sightings::new(self.scratch, self.memory / 2);
        let mut walk = self.walk();
        let mut inputs = Vec::new();
        for input in 0..need.hashes.len() {
            let keys = self.keys(need, input).await?;
            let sides = if need.hashes.len() == 1 { BOTH_SIDES } else { 1 << input };
            for &bundle in bundles {
                let add = |batch: &RecordBatch| {
                    let mut keys = of_rows(batch, need.nulls_count)?.into_iter().flatten();
                    keys.try_for_each(|key| seen.add(key, bundle, sides)).map_err(Fault::scratch)
                };
                scan(&mut walk, &keys, bundle, add).await?;
            }
            inputs.push(keys);
        }
        let mut first = None;
        let note =
            |key, bundles: &[BundleId]| _ = first.get_or_insert((key, [bundles[0], bundles[1]]));
        seen.repeats(note).map_err(|error| Unknown::Unread(disk(error)))?;
        let Some((key, bundles)) = first else { return Ok(None) };

        let mut shown = None;
        for keys in &inputs {
            let find = |batch: &RecordBatch| {
                if let Some(row) = of_rows(batch, true)?.iter().position(|it| *it == Some(key)) {
                    shown = cells(batch, row)?.into_iter().flatten().next();
                }
                Ok(())
            };
            scan(&mut walk, keys, bundles[0], find).await?;
        }
        Ok(Some(repeated(shown, bundles)))
    }

    async fn list_has_null(&self, need: &NeedsHash) -> Result<bool, Unknown> {
        let list = self.keys(need, 1).await?;
        let (mut walk, mut has_null) = (self.walk(), false);
        for bundle in self.bundles().iter() {
            let look = |batch: &RecordBatch| {
                has_null |= batch.columns().iter().any(|it| it.logical_null_count() > 0);
                Ok(())
            };
            scan(&mut walk, &list, bundle, look).await?;
            if has_null {
                break;
            }
        }
        Ok(has_null)
    }

    /// Computes the hashes that reach `need`'s node from one input.
    async fn keys(&self, need: &NeedsHash, input: usize) -> Result<Operators, Unknown> {
        let rows = need.node.inputs()[input];
        // The run would draw other rows, and a recursion's are known only inside it.
        let varies = |node: &LogicalPlan| node.expressions().iter().any(Expr::is_volatile);
        if need.is_in_recursion {
            return Err(Unknown::Function("they are inside a recursion".into()));
        }
        if any_node(rows, varies) {
            return Err(Unknown::Function("they depend on `random()` or the like".into()));
        }
        let named = need.hashes[input].iter().zip(1..);
        let named = named.map(|(hash, at)| hash.clone().alias(format!("key {at}")));
        let plan = LogicalPlanBuilder::from(rows.clone()).project(named).and_then(|it| it.build());
        let keys = async { Operators::compile(plan?, self.session, Splitting::Never).await };
        keys.await.map_err(|error| Unknown::Function(format!("they cannot be planned: {error}")))
    }
}

/// Shows `visit` each batch of one bundle's keys, some perhaps twice.
async fn scan(
    walk: &mut Walk<'_>,
    keys: &Operators,
    bundle: BundleId,
    mut visit: impl FnMut(&RecordBatch) -> Result<(), Fault>,
) -> Result<(), Unknown> {
    let step = walk.step(bundle).await.map_err(Unknown::Unread)?;
    let Some(Step { inputs, rows, tables }) = step else { return Ok(()) };
    let mut attempt = async |frugal| {
        let call =
            Call { inputs: inputs.clone(), rows: rows.clone(), frugal, print: Arc::new(drop) };
        let mut batches = keys.execute(call).await?;
        while let Some(batch) = batches.try_next().await? {
            visit(&batch)?;
        }
        Ok(())
    };
    let outcome = match attempt(false).await {
        Err(Fault::Memory(_)) => attempt(true).await,
        outcome => outcome,
    };
    outcome.map_err(|fault| match (tables.and_then(|it| it.unread()), &fault) {
        (Some(problem), _) => Unknown::Unread(problem),
        (None, Fault::Node(_)) => Unknown::Unread(disk(fault)),
        (None, _) => Unknown::Function(format!("blocks {} fail: {fault}", bundle.blocks())),
    })
}

/// A fingerprint of each row's keys. None for a row that matches no other.
fn of_rows(keys: &RecordBatch, nulls_count: bool) -> Result<Vec<Option<u64>>, Fault> {
    let mut rows = vec![Some(0_u64); keys.num_rows()];
    for column in keys.columns() {
        for (row, hash) in rows.iter_mut().zip(fingerprints(column)?) {
            let hash = hash.or(nulls_count.then_some(0));
            *row = row.zip(hash).map(|(earlier, hash)| earlier.rotate_left(1) ^ hash);
        }
    }
    Ok(rows)
}

/// The block column, and then the hashes among `read`, if there are any.
fn block_and_hashes(pin: &TablePin, read: &SchemaRef) -> Result<Option<SchemaRef>, Problem> {
    let is_hash = |it: &&FieldRef| Kind::of_hash(&pin.name.to_string(), it.name()).is_some();
    let hashes: Fields = read.fields().iter().filter(is_hash).cloned().collect();
    let all = block_first(pin, &Schema::new(hashes))?;
    Ok((all.fields().len() > 1).then_some(all))
}

fn hull(files: &[SourceFile]) -> Option<BlockRange> {
    files.iter().map(|file| file.blocks).collect::<rebundle_model::BlockSet>().hull()
}

fn invalid(error: impl ToString) -> Problem {
    Problem::invalid(error.to_string())
}

fn disk(error: impl std::fmt::Display) -> Problem {
    Problem::unavailable(format!("the scheduler's scratch disk failed or is full: {error}"))
}
