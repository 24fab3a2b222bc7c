//! Calls a Python function on samples of its input, in a bounded time, and learns its output.
//!
//! Trials share a process, since each new one takes a moment. One that is shown, or that fails in a
//! used process, gets a new one.

use std::collections::VecDeque;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, FieldRef, Schema, SchemaRef};
use arrow::error::ArrowError;
use futures::TryStreamExt;
use itertools::Itertools;
use rebundle_columnar::{conform, target_schema};
use rebundle_model::schema::Column;
use rebundle_model::slot_link::Check;
use rebundle_model::{Problem, ProblemKind};
use rebundle_python::Entry;
use tokio::time::{Instant, timeout_at};

use super::costs::Costs;
use super::digest::Digest;
use super::{Argument, PythonFunction, is_pulse};
use crate::batches::visible_bytes;
use crate::check::cells;
use crate::sample::{Coverage, Held, Sample};
use crate::task::by_block::{block_numbers, cut};
use crate::task::{OUTPUT_BYTES, Spool, Stores, for_bundle};
use crate::{Fault, Function, Printer};

/// No trial starts after [`Check::sample_time`], and one that is under way gets this much longer.
const OVERTIME: Duration = Duration::from_secs(7);
/// The time for either, while the output's columns are unknown or a difference is being confirmed.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// The share of a sample's time for reading on, when the first rows of its bundles gave too little.
const SEARCH_SHARE: f64 = 1.0 / 6.0;
/// The rows of each trial. The first is small, so that a slow function finishes one.
const TRIAL_ROWS: [usize; 3] = [8, 256, usize::MAX];
/// More bundles are sampled only to find some output.
const USUAL_BUNDLES: usize = 3;
/// After this much output, no further bundle is sampled.
const ENOUGH_ROWS: usize = 2000;
/// With less, the search goes on: so few rows may well be all in different groups.
pub const ENOUGH_TO_COMPARE: u64 = 256;
/// A trial that gives more is left.
const MAX_TRIAL_ROWS: u64 = 200_000;

pub type NamedRow = Vec<(String, Option<String>)>;

#[derive(Default)]
pub struct Findings {
    /// The output's schema, from its first rows or else from an empty batch.
    pub seen: Option<SchemaRef>,
    pub rows_seen: usize,
    /// Some of those rows could not be stored in the columns that were known beforehand.
    pub has_misfit: bool,
    pub preview: Vec<NamedRow>,
    pub coverage: Coverage,
    pub costs: Costs,
    /// There were calls, and each ended in an exception.
    pub only_raised: bool,
    /// The first thing that went wrong.
    pub trouble: Option<String>,
    /// The rows of the input that was shown, and the bytes of output that they gave.
    rows_given: usize,
    bytes_made: usize,
}

/// Why a trial ended early.
pub enum Stop {
    Refused(Problem),
    Failed(Fault),
    Slow,
    Large,
}

impl Stop {
    fn is_exception(&self) -> bool {
        let Self::Failed(Fault::Failed(failure)) = self else { return false };
        failure.detail.as_ref().is_some_and(|detail| detail.starts_with("Traceback"))
    }
}

impl<T: Into<Fault>> From<T> for Stop {
    fn from(fault: T) -> Self {
        Self::Failed(fault.into())
    }
}

pub struct Trials<'a> {
    pub(super) function: Arc<PythonFunction>,
    /// Rows of output.
    pub(super) rows_compared: u64,
    /// Otherwise blocks share a batch, even for a `transform` that a run would call for each. That
    /// is quicker, and shows whether its author expects to see across blocks.
    pub(super) by_block: bool,
    /// The function's process has had a call.
    is_used: bool,
    /// Some call ended in another way than by an exception.
    has_not_raised: bool,
    pub(super) check: &'a Check,
    stores: &'a Stores,
    spool: Spool,
    print: Printer,
    started: Instant,
    /// The columns of `SCHEMA`, or else the target's.
    known: Option<SchemaRef>,
    found: Findings,
    /// A `transform` has had some, which it is not accepted without.
    has_input: bool,
}

impl<'a> Trials<'a> {
    pub fn new(
        function: Arc<PythonFunction>,
        check: &'a Check,
        stores: &'a Stores,
        spool: Spool,
        known: Option<&[Column]>,
        by_block: bool,
    ) -> Self {
        Self {
            has_input: function.entry != Entry::Transform,
            function,
            rows_compared: 0,
            by_block,
            is_used: false,
            has_not_raised: false,
            check,
            stores,
            spool,
            print: Arc::new(drop),
            started: Instant::now(),
            known: known.map(target_schema),
            found: Findings::default(),
        }
    }

    pub async fn run(mut self) -> Result<Findings, Problem> {
        let is_transform = self.function.entry == Entry::Transform;
        let (mut samples, mut unread) = (VecDeque::new(), None);
        for (count, bundle) in self.check.samples.iter().enumerate() {
            let needs_rows = self.check.preview_rows > 0 || self.known.is_none();
            let is_silent = self.found.rows_seen == 0 && self.found.trouble.is_none();
            if count >= USUAL_BUNDLES && !(needs_rows && is_silent) {
                break;
            }
            let (sources, reads) = (&self.check.sources, self.function.source_columns());
            let mut sample = Sample::new(sources, reads, bundle, self.stores)?;
            let outcome = match is_transform {
                true => self.try_batches(&mut sample).await,
                false => self.try_bundle(&sample).await,
            };
            let is_slow_store = matches!(outcome, Err(Stop::Slow)) && !self.has_input;
            let problem = sample.unread().or(is_slow_store.then(slow_store));
            unread = unread.or(problem.filter(is_passing));
            // A bundle that could not be tried may be sound.
            if outcome.as_ref().is_err_and(|stop| !stop.is_exception()) || self.is_late() {
                (self.has_not_raised, self.found.only_raised) = (true, false);
            }
            let is_large = matches!(outcome, Err(Stop::Large));
            self.note(outcome)?;
            samples.push_back(sample);
            if is_large || self.has_seen_enough() || self.is_late() {
                break;
            }
        }
        if is_transform {
            let searched = self.search(samples).await;
            self.note(searched)?;
        }
        match unread {
            Some(problem) if !self.has_input || !self.knows_columns() => Err(problem),
            _ => Ok(self.found),
        }
    }

    pub(super) fn block_column(&self) -> &str {
        let own = self.function.query.as_ref().map(|query| &query.block_column);
        own.unwrap_or(&self.check.sources[0].block_column)
    }

    /// The block column comes last, unless the function reads it.
    pub(super) fn as_read(&self, batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
        batch.project(&(0..self.function.reads[0].fields().len()).collect_vec())
    }

    /// Keeps what went wrong, and gives it back if it refuses the run.
    fn note(&mut self, outcome: Result<(), Stop>) -> Result<(), Problem> {
        let trouble = match outcome {
            Ok(()) | Err(Stop::Large) => return Ok(()),
            Err(Stop::Refused(problem)) => return Err(problem),
            Err(Stop::Slow) => "it was slow, and was cut short".to_owned(),
            Err(Stop::Failed(Fault::Failed(failure))) => {
                let detail = failure.detail.unwrap_or_default();
                let names_cause = detail.starts_with("Traceback")
                    || detail.starts_with(&failure.cause)
                    || Fault::without_values(&detail) == failure.cause;
                let text = format!("{}\n{detail}", failure.cause).trim().to_owned();
                // An import inside `transform` is no less missing in other bundles.
                if failure.cause.starts_with("ModuleNotFoundError") {
                    return Err(Problem::invalid(format!("an import failed\n{detail}")));
                }
                if names_cause { detail } else { text }
            }
            Err(Stop::Failed(fault @ Fault::Node(_))) => {
                return Err(Problem::unavailable(format!("cannot try the function: {fault}")));
            }
            Err(Stop::Failed(fault)) => fault.to_string(),
        };
        self.found.trouble.get_or_insert(trouble);
        Ok(())
    }

    fn has_seen_enough(&self) -> bool {
        let Findings { seen, rows_seen, preview, .. } = &self.found;
        let typed = seen.as_ref().is_some_and(|seen| !seen.fields().iter().any(is_untyped));
        typed && *rows_seen >= ENOUGH_ROWS && preview.len() >= self.check.preview_rows
    }

    fn knows_columns(&self) -> bool {
        self.known.is_some() || self.found.rows_seen > 0
    }

    pub(super) fn deadline(&self, usual: Duration) -> Instant {
        self.started
            + if self.knows_columns() && !self.found.only_raised {
                usual
            } else {
                usual.max(PATIENCE)
            }
    }

    fn is_late(&self) -> bool {
        Instant::now() >= self.deadline(self.check.sample_time)
    }

    async fn try_bundle(&mut self, sample: &Sample) -> Result<(), Stop> {
        let (earlier_rows, mut outcome) = (self.found.preview.len(), Ok(()));
        for blocks in sample.start_and_whole() {
            let is_whole = blocks == sample.bundle;
            // Only a preview needs more than the columns.
            let is_needed = self.check.preview_rows > 0 || !self.knows_columns();
            if is_whole && !is_needed && self.found.rows_seen > 0 {
                break;
            }
            let shown = self.found.preview.split_off(earlier_rows);
            let until = (self.found.rows_seen > 0).then(|| self.deadline(self.check.sample_time));
            let inputs = match &self.function.query {
                Some(query) => {
                    let (rows, spool) = (sample.queried(query, blocks), self.spool.part(1));
                    vec![for_bundle(rows, query, sample.bundle, spool)]
                }
                None => sample.inputs(blocks),
            };
            outcome =
                self.calls(|| vec![Argument::Bundle(inputs.clone())], until, true).await.map(drop);
            if outcome.is_ok() || self.found.preview.len() > earlier_rows {
                self.found.coverage.add(blocks);
                self.found.coverage.is_inexact = !is_whole;
            } else {
                self.found.preview.extend(shown);
            }
            let is_enough = matches!(outcome, Err(Stop::Large)) && self.check.preview_rows == 0;
            if is_enough || self.is_late() || !(is_needed || self.found.only_raised) {
                break;
            }
        }
        outcome
    }

    async fn try_batches(&mut self, sample: &mut Sample) -> Result<(), Stop> {
        let held = timeout_at(
            self.deadline(self.check.sample_time + OVERTIME),
            sample.next_held(self.function.query.as_ref()),
        )
        .await;
        let held = held.map_err(|_| Stop::Slow)??;
        // A slow store must not use up the function's time.
        if !std::mem::replace(&mut self.has_input, true) {
            self.started = Instant::now();
        }
        let Some(held) = held else { return Ok(()) };
        let first = |rows| Ok(cut(&held.rows, self.block_column(), rows)?.swap_remove(0));
        let trials: Vec<RecordBatch> =
            TRIAL_ROWS.into_iter().map(first).try_collect::<_, _, Fault>()?;
        let earlier_rows = self.found.preview.len();
        for batch in trials.into_iter().dedup_by(|a, b| a.num_rows() == b.num_rows()) {
            if self.is_late() {
                break;
            }
            // Each trial's rows begin with the last one's.
            let shown = self.found.preview.split_off(earlier_rows);
            let whole = self.show(&batch, &held).await;
            if self.found.preview.len() == earlier_rows {
                self.found.preview.extend(shown);
            }
            self.compare(batch, whole?).await?;
        }
        Ok(())
    }

    /// Reads on in the sampled bundles, in turn, for the rows that a selective function wants.
    async fn search(&mut self, mut samples: VecDeque<Sample>) -> Result<(), Stop> {
        let mut until = Instant::now() + self.check.sample_time.mul_f64(SEARCH_SHARE);
        if self.check.preview_rows > 0 && self.found.preview.is_empty() {
            until = until.max(self.deadline(self.check.sample_time));
        }
        while self.rows_compared < ENOUGH_TO_COMPARE
            && self.found.trouble.is_none()
            && Instant::now() < until
            && !self.is_late()
            && let Some(mut sample) = samples.pop_front()
        {
            let Ok(held) = timeout_at(until, sample.next_held(self.function.query.as_ref())).await
            else {
                break;
            };
            let Some(held) = held? else { continue };
            samples.push_back(sample);
            let shown = self.found.preview.len();
            let whole = self.show(&held.rows, &held).await?;
            // What it may keep would have come from the blocks before these.
            let is_stateful = self.function.batching.is_some_and(|it| !it.is_stateless);
            self.found.coverage.is_inexact |= is_stateful && self.found.preview.len() > shown;
            if whole.rows() > 0 {
                self.compare(held.rows, whole).await?;
            }
        }
        Ok(())
    }

    /// The output for the first blocks of `held`, which goes into the preview.
    async fn show(&mut self, batch: &RecordBatch, held: &Held) -> Result<Digest, Stop> {
        let mut blocks = held.blocks;
        if batch.num_rows() < held.rows.num_rows() {
            blocks.end = block_numbers(&held.rows, self.block_column())?.value(batch.num_rows());
        }
        self.found.coverage.add(blocks);
        self.found.coverage.is_inexact |= !held.is_whole;
        let shown = self.found.preview.len();
        let digest = self.pass(from_ref(batch), None, true).await;
        self.found.rows_given += batch.num_rows();
        // It may insist on what a run would give it.
        let is_owed_blocks = self.function.batching.is_some_and(|it| it.by_block) && !self.by_block;
        if is_owed_blocks && matches!(digest, Err(Stop::Failed(_))) {
            self.by_block = true;
            self.found.preview.truncate(shown);
            return self.pass(from_ref(batch), None, true).await;
        }
        digest
    }

    /// The output of a `transform` for one piece after the other.
    pub(super) async fn pass(
        &mut self,
        pieces: &[RecordBatch],
        until: Option<Instant>,
        shown: bool,
    ) -> Result<Digest, Stop> {
        let most = self.function.batching.filter(|_| !self.by_block).map_or(1, |it| it.rows);
        let mut calls: Vec<Vec<RecordBatch>> = Vec::new();
        for piece in pieces {
            let batches = cut(piece, self.block_column(), most as usize)?;
            calls.push(batches.iter().map(|batch| self.as_read(batch)).try_collect()?);
        }
        self.calls(|| calls.iter().cloned().map(Argument::Batches).collect(), until, shown).await
    }

    async fn calls(
        &mut self,
        arguments: impl Fn() -> Vec<Argument>,
        until: Option<Instant>,
        shown: bool,
    ) -> Result<Digest, Stop> {
        let earlier_rows = self.found.preview.len();
        let mut afresh = shown && earlier_rows < self.check.preview_rows;
        loop {
            let has_process = self.function.idle.lock().is_some();
            let is_new = afresh || !self.is_used || !has_process;
            if afresh && self.is_used || !has_process {
                self.function.forget();
            }
            self.is_used = true;
            let (mut digest, mut outcome) = (Digest::default(), Ok(()));
            for argument in arguments() {
                outcome = self.call(argument, &mut digest, until, shown).await;
                if outcome.is_err() {
                    break;
                }
            }
            if is_new || !matches!(outcome, Err(Stop::Failed(_))) {
                self.has_not_raised |= !outcome.as_ref().is_err_and(Stop::is_exception);
                self.found.only_raised = !self.has_not_raised && self.found.rows_seen == 0;
                return outcome.map(|()| digest);
            }
            self.found.preview.truncate(earlier_rows);
            afresh = true;
        }
    }

    async fn call(
        &mut self,
        argument: Argument,
        digest: &mut Digest,
        until: Option<Instant>,
        shown: bool,
    ) -> Result<(), Stop> {
        let rows = match &argument {
            Argument::Batches(all) if let [batch] = &all[..] => Some(batch.num_rows()),
            Argument::Batches(_) | Argument::Bundle(_) => None,
        };
        let (began, mut time) = (Instant::now(), None);
        let mut output = Arc::clone(&self.function).output(argument, Arc::clone(&self.print));
        loop {
            let next = timeout_at(
                until.unwrap_or(self.deadline(self.check.sample_time + OVERTIME)),
                output.try_next(),
            );
            let batch = next.await.map_err(|_| Stop::Slow)??;
            // What follows its first output is mostly the check's own work.
            let time = *time.get_or_insert(began.elapsed());
            let Some(batch) = batch else {
                rows.into_iter().for_each(|rows| self.found.costs.add(rows, time));
                return Ok(());
            };
            if is_pulse(&batch) {
                continue;
            }
            self.found.bytes_made += if shown { visible_bytes(&batch) } else { 0 };
            let seen = self.found.learn(&batch, self.known.is_none());
            let is_misfit = |known| batch.num_rows() > 0 && conform(&batch, known).is_err();
            self.found.has_misfit |= self.known.as_ref().is_some_and(is_misfit);
            let preview = &mut self.found.preview;
            let wanted = if shown { self.check.preview_rows - preview.len() } else { 0 };
            for row in 0..wanted.min(batch.num_rows()) {
                let names = batch.schema_ref().fields().iter().map(|field| field.name().clone());
                preview.push(names.zip(cells(&batch, row)?).collect());
            }
            if digest.rows() + batch.num_rows() as u64 > MAX_TRIAL_ROWS {
                self.found.bytes_made = usize::MAX / 2;
                return Err(Stop::Large);
            }
            digest.add(&batch, self.known.as_ref().unwrap_or(&seen))?;
        }
    }
}

impl Findings {
    /// Whether a batch of so many rows would give no more output than a call should.
    pub fn is_light(&self, rows: u64) -> bool {
        self.rows_seen > 0
            && self.trouble.is_none()
            && self.bytes_made <= self.rows_given * (OUTPUT_BYTES / rows as usize)
    }

    /// A column that has held only nulls takes its type from a later batch. If it `may_widen`, so
    /// does a decimal one.
    fn learn(&mut self, batch: &RecordBatch, may_widen: bool) -> SchemaRef {
        let has_rows = batch.num_rows() > 0;
        let seen = match &self.seen {
            Some(seen) if self.rows_seen > 0 || !has_rows => {
                let better = |field: &FieldRef| match batch.schema_ref().fields().find(field.name())
                {
                    Some((_, other)) if has_rows && is_untyped(field) => Arc::clone(other),
                    Some((_, other)) if has_rows && may_widen => widened(field, other.data_type()),
                    _ => Arc::clone(field),
                };
                Arc::new(Schema::new(seen.fields().iter().map(better).collect_vec()))
            }
            _ => batch.schema(),
        };
        self.rows_seen += batch.num_rows();
        Arc::clone(self.seen.insert(seen))
    }
}

/// A decimal whose type changes has just the digits of each batch's values, and others may need more.
fn widened(field: &FieldRef, other: &DataType) -> FieldRef {
    match (field.data_type(), other) {
        (ours @ DataType::Decimal128(_, a), DataType::Decimal128(_, b)) if ours != other => {
            let widest = DataType::Decimal128(DECIMAL128_MAX_PRECISION, *a.max(b));
            Arc::new(field.as_ref().clone().with_data_type(widest))
        }
        _ => Arc::clone(field),
    }
}

pub fn is_untyped(field: &FieldRef) -> bool {
    Schema::new([Arc::clone(field)])
        .flattened_fields()
        .iter()
        .any(|part| part.data_type() == &DataType::Null)
}

/// Whether another check may well be able to read the sample.
fn is_passing(problem: &Problem) -> bool {
    matches!(problem.kind, ProblemKind::Outdated | ProblemKind::Unavailable)
}

fn slow_store() -> Problem {
    Problem::unavailable("the store was too slow to give a sample of the input")
}
