//! Calls a Python function on samples of its input, in a bounded time, and learns its output.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rebundle_columnar::{conform, target_schema};
use rebundle_model::plan::Splitting;
use rebundle_model::schema::Column;
use rebundle_model::slot_link::{Check, SAMPLE_TIME};
use rebundle_model::{Problem, ProblemKind};
use tokio::time::{Instant, timeout_at};

use super::cuts::Evidence;
use super::digest::Digest;
use super::{Argument, PythonFunction};
use crate::check::cells;
use crate::task::Stores;
use crate::{Fault, Function, Input, Printer, sample};

/// No trial starts after [`SAMPLE_TIME`], and one that is under way gets this long in all.
const TRIAL_TIME: Duration = Duration::from_secs(10);
/// The time for either, while the output's columns are unknown or a difference is being confirmed.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// For reading on, when the first rows of the sampled bundles gave too little.
const SEARCH_TIME: Duration = Duration::from_millis(500);
/// The rows of each trial. The first is small, so that a slow function finishes one.
const TRIAL_ROWS: [usize; 3] = [8, 256, sample::SAMPLE_ROWS];
/// After this much output, no further bundle is sampled.
const ENOUGH_ROWS: usize = 2000;
/// With less, the search goes on: so few rows may well be all in different groups.
const ENOUGH_TO_COMPARE: u64 = 256;
/// A trial that gives more is left.
pub const MAX_TRIAL_ROWS: u64 = 200_000;

pub type NamedRow = Vec<(String, Option<String>)>;

#[derive(Default)]
pub struct Findings {
    /// The output's schema, from its first rows or else from an empty batch.
    pub seen: Option<SchemaRef>,
    pub rows_seen: usize,
    /// Some of those rows could not be stored in the columns that were known beforehand.
    pub has_misfit: bool,
    pub preview: Vec<NamedRow>,
    /// The first thing that went wrong.
    pub trouble: Option<String>,
}

/// Why a trial ended early.
pub enum Stop {
    Refused(Problem),
    Failed(Fault),
    Slow,
    Large,
}

impl<T: Into<Fault>> From<T> for Stop {
    fn from(fault: T) -> Self {
        Self::Failed(fault.into())
    }
}

pub struct Trials<'a> {
    pub(super) function: Arc<PythonFunction>,
    pub(super) evidence: Evidence,
    check: &'a Check,
    stores: &'a Stores,
    print: Printer,
    started: Instant,
    /// The columns of `SCHEMA`, or else the target's.
    known: Option<SchemaRef>,
    found: Findings,
}

impl<'a> Trials<'a> {
    pub fn new(
        function: Arc<PythonFunction>,
        check: &'a Check,
        stores: &'a Stores,
        known: Option<&[Column]>,
    ) -> Self {
        Self {
            function,
            evidence: Evidence::default(),
            check,
            stores,
            print: Arc::new(drop),
            started: Instant::now(),
            known: known.map(target_schema),
            found: Findings::default(),
        }
    }

    pub async fn run(mut self) -> Result<Findings, Problem> {
        let (mut has_input, mut unread) = (false, None);
        for bundle in &self.check.samples {
            let (sources, reads) = (&self.check.sources, self.function.reads());
            let inputs = sample::first_rows(sources, reads, bundle, self.stores);
            let inputs = timeout_at(self.deadline(TRIAL_TIME), inputs).await;
            let outcome = match inputs.unwrap_or_else(|_| Err(slow_store())) {
                Ok(inputs) => {
                    // A slow store must not use up the function's time.
                    if !std::mem::replace(&mut has_input, true) {
                        self.started = Instant::now();
                    }
                    self.try_out(inputs).await
                }
                Err(problem) => {
                    unread = unread.or(Some(problem.clone()).filter(is_passing));
                    Err(Stop::Failed(Fault::failed(problem.message)))
                }
            };
            let is_large = matches!(outcome, Err(Stop::Large));
            self.note(outcome)?;
            if is_large || self.has_seen_enough() || self.is_late() {
                break;
            }
        }
        if self.function.splitting == Splitting::Rows {
            let searched = self.search().await;
            self.note(searched)?;
            // It feeds the function what a run would not, so only a difference means anything.
            let (source, until) = (&self.check.sources[0], self.deadline(SAMPLE_TIME));
            if let Err(Stop::Refused(problem)) = self.probe(&source.block_column, until).await {
                return Err(problem);
            }
        }
        let is_uncompared = self.function.splitting == Splitting::Rows && !has_input;
        match unread {
            Some(problem) if is_uncompared || !self.knows_columns() => Err(problem),
            _ => Ok(self.found),
        }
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

    fn deadline(&self, usual: Duration) -> Instant {
        self.started + if self.knows_columns() { usual } else { PATIENCE }
    }

    fn is_late(&self) -> bool {
        Instant::now() >= self.deadline(SAMPLE_TIME)
    }

    async fn try_out(&mut self, inputs: Vec<Vec<RecordBatch>>) -> Result<(), Stop> {
        if self.function.splitting != Splitting::Rows {
            let inputs = inputs.into_iter().map(Input::of).collect();
            return self.call(Argument::Bundle(inputs), &mut Digest::default(), None, true).await;
        }
        let all = concat_batches(&self.function.reads[0], &inputs[0])?;
        let earlier_rows = self.found.preview.len();
        for rows in TRIAL_ROWS.map(|rows| rows.min(all.num_rows())).into_iter().dedup() {
            if rows == 0 || self.is_late() {
                break;
            }
            let (batch, mut whole) = (all.slice(0, rows), Digest::default());
            // Each trial's rows begin with the last one's.
            let shown = self.found.preview.split_off(earlier_rows);
            let outcome = self.call(Argument::Batch(batch.clone()), &mut whole, None, true).await;
            if self.found.preview.len() == earlier_rows {
                self.found.preview.extend(shown);
            }
            outcome?;
            self.compare(batch, whole).await?;
        }
        Ok(())
    }

    /// Reads on in the sampled bundles, in turn, for the rows that a selective function wants.
    async fn search(&mut self) -> Result<(), Stop> {
        let until = Instant::now() + SEARCH_TIME;
        let wants_more = |trials: &Self| {
            trials.evidence.rows < ENOUGH_TO_COMPARE && Instant::now() < until && !trials.is_late()
        };
        if !wants_more(self) || self.found.trouble.is_some() {
            return Ok(());
        }
        let (pin, schema) = (&self.check.sources[0], Arc::clone(&self.function.reads[0]));
        let mut inputs = VecDeque::new();
        for (bundle, files) in &self.check.samples {
            let input = sample::all_rows(pin, &schema, *bundle, &files[0], self.stores)?;
            inputs.push_back((input.fuse().boxed(), 0));
        }
        while wants_more(self)
            && let Some((mut input, reads)) = inputs.pop_front()
        {
            let Ok(rows) = timeout_at(until, sample::next_rows(&mut input)).await else { break };
            let batch = concat_batches(&schema, &rows?)?;
            if batch.num_rows() == 0 {
                continue;
            }
            inputs.push_back((input, reads + 1));
            // The first rows have been tried.
            if reads > 0 {
                let mut whole = Digest::default();
                self.call(Argument::Batch(batch.clone()), &mut whole, None, true).await?;
                if whole.rows() > 0 {
                    self.compare(batch, whole).await?;
                }
            }
        }
        Ok(())
    }

    /// The output of one call for each batch.
    pub(super) async fn digest(
        &mut self,
        batches: &[RecordBatch],
        until: Option<Instant>,
    ) -> Result<Digest, Stop> {
        let mut digest = Digest::default();
        for batch in batches {
            self.call(Argument::Batch(batch.clone()), &mut digest, until, false).await?;
        }
        Ok(digest)
    }

    pub(super) async fn reload(&self, until: Option<Instant>) -> Result<(), Stop> {
        let until = until.unwrap_or(self.deadline(TRIAL_TIME));
        Ok(timeout_at(until, self.function.reload(&self.print)).await.map_err(|_| Stop::Slow)??)
    }

    async fn call(
        &mut self,
        argument: Argument,
        digest: &mut Digest,
        until: Option<Instant>,
        shown: bool,
    ) -> Result<(), Stop> {
        let mut output = Arc::clone(&self.function).output(argument, Arc::clone(&self.print));
        loop {
            let next = timeout_at(until.unwrap_or(self.deadline(TRIAL_TIME)), output.try_next());
            let Some(batch) = next.await.map_err(|_| Stop::Slow)?? else { return Ok(()) };
            let seen = self.found.learn(&batch);
            let is_misfit = |known| batch.num_rows() > 0 && conform(&batch, known).is_err();
            self.found.has_misfit |= self.known.as_ref().is_some_and(is_misfit);
            let preview = &mut self.found.preview;
            let wanted = if shown { self.check.preview_rows - preview.len() } else { 0 };
            for row in 0..wanted.min(batch.num_rows()) {
                let names = batch.schema_ref().fields().iter().map(|field| field.name().clone());
                preview.push(names.zip(cells(&batch, row)?).collect());
            }
            if digest.rows() + batch.num_rows() as u64 > MAX_TRIAL_ROWS {
                return Err(Stop::Large);
            }
            digest.add(&batch, self.known.as_ref().unwrap_or(&seen))?;
        }
    }
}

impl Findings {
    /// A column that has held only nulls takes its type from a later batch.
    fn learn(&mut self, batch: &RecordBatch) -> SchemaRef {
        let has_rows = batch.num_rows() > 0;
        let seen = match &self.seen {
            Some(seen) if self.rows_seen > 0 || !has_rows => {
                let better = |field: &FieldRef| match batch.schema_ref().fields().find(field.name())
                {
                    Some((_, other)) if has_rows && is_untyped(field) => Arc::clone(other),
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
