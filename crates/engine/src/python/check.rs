//! The check of a Python function at submit: its imports, signature and output, and that a
//! `transform` gives the same rows wherever its input is cut.
//!
//! A sample that is slow, empty or fails refuses a run only if nothing else tells the output's
//! columns. The fault may lie in one bundle, and then only that bundle should fail.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use futures::TryStreamExt;
use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_model::Problem;
use rebundle_model::plan::Splitting;
use rebundle_model::slot_link::{Check, Checked, SAMPLE_TIME};
use rebundle_python::{Entry, Host};
use tokio::time::{Instant, timeout, timeout_at};

use super::cuts::{Aspect, Digest, pieces};
use super::{Argument, Lock, Program, PythonFunction, sources};
use crate::check::{Row, cells, columns, read_share, sample};
use crate::task::Stores;
use crate::{Fault, Function, Input, Printer};

const IMPORT_TIME: Duration = Duration::from_secs(120);
/// No trial starts after [`SAMPLE_TIME`], and one that is under way gets this long in all.
const TRIAL_TIME: Duration = Duration::from_secs(10);
/// The time for either, while the output's columns are unknown or a difference is being confirmed.
const PATIENCE: Duration = Duration::from_secs(60);
/// The rows and pieces of each trial. The first is small, so that a slow function finishes one.
const TRIALS: [(usize, usize); 3] = [(8, 3), (256, 9), (8192, 17)];
/// After this much output, no further bundle is sampled.
const ENOUGH_ROWS: usize = 2000;
/// A trial that gives more is left.
const MAX_TRIAL_ROWS: u64 = 200_000;
/// Chance alone repeats a difference this often in fewer than one check in a thousand.
const CONFIRMATIONS: usize = 5;

pub async fn check(host: &Host, check: &Check, stores: &Stores) -> Result<Checked, Problem> {
    let packages = host.resolve(&check.function.text).await?;
    let program = Program {
        // Its hold is never taken, so a sample that hoards memory is evicted, and the check goes on.
        starter: host.starter(packages.as_ref()).await?,
        text: check.function.text.clone(),
        keywords: sources::keywords(&check.sources)?,
    };
    let print: Printer = Arc::new(drop);
    let (session, description) = timeout(IMPORT_TIME, program.start(&print))
        .await
        .map_err(|_| {
            Problem::invalid(format!("the function did not load in {IMPORT_TIME:?}"))
                .hint("look for slow work, or a loop that never ends, outside `transform`")
        })?
        .map_err(|failure| failure.problem("cannot load the function"))?;
    let (splitting, form) = match description.entry {
        Entry::Transform if check.sources.len() > 1 => {
            let keywords = program.keywords.join(", ");
            return Err(Problem::invalid("`transform` takes the rows of one source only")
                .hint(format!("write `def transform_bundle({keywords})`")));
        }
        Entry::Transform => (Splitting::Rows, "transform, called for each batch"),
        Entry::TransformBundle => (Splitting::Never, "transform_bundle, called for each bundle"),
    };
    let declared = description.schema.map(|schema| columns(&schema, check)).transpose()?;
    let reads = sources::reads(&check.sources, description.columns.as_ref())?;

    let mut explain = vec![form.to_owned(), program.starter.describe()];
    explain.extend(packages.iter().map(|all| format!("Packages: {}", all.pins().join(", "))));
    let read = program.keywords.iter().zip(&reads);
    explain.extend(read.map(|(source, names)| format!("Reads {source}: {}", names.join(", "))));

    let schemas = sources::schemas(&check.sources, &reads)?;
    let function = PythonFunction { program, splitting, reads: schemas, idle: Mutex::default() };
    function.give_back(session);
    let function = Arc::new(function);
    let mut trials = Trials {
        function: Arc::clone(&function),
        check,
        print,
        started: Instant::now(),
        declared: declared.is_some(),
        seen: None,
        rows_seen: 0,
        preview: Vec::new(),
        trouble: None,
    };
    let share = timeout(SAMPLE_TIME, read_share(check, function.reads(), stores));
    let (share, verdict) = tokio::join!(share, trials.run(stores));
    verdict?;
    explain.extend(trials.trouble.iter().map(|trouble| format!("On the sample: {trouble}")));

    let columns = match (declared, &trials.seen, &check.target) {
        (Some(declared), _, _) => fitting(declared, &trials)?,
        (None, Some(seen), _) if trials.rows_seen > 0 => typed(seen, check)?,
        (None, _, Some(target)) => target.clone(),
        (None, Some(seen), None) => typed(seen, check)?,
        (None, None, None) => return Err(unknown_columns(trials.trouble)),
    };
    let in_order = |row: &NamedRow| {
        let cell = |name: &String| row.iter().find(|(its, _)| its == name)?.1.clone();
        columns.iter().map(|column| cell(&column.name)).collect::<Row>()
    };
    Ok(Checked {
        preview: trials.preview.iter().map(in_order).collect(),
        columns,
        splitting,
        lock: Some(toml::to_string(&Lock { reads, packages }).expect("a lock is only text")),
        explain: explain.join("\n"),
        read_share: share.ok().and_then(Result::ok).unwrap_or(1.0),
    })
}

type Columns = Vec<rebundle_model::schema::Column>;
type NamedRow = Vec<(String, Option<String>)>;

const DECLARE: &str =
    "declare the columns, as in `SCHEMA = pa.schema([(\"block_number\", pa.int64()), ...])`";

/// `SCHEMA`, unless the very first rows contradict it.
fn fitting(declared: Columns, trials: &Trials) -> Result<Columns, Problem> {
    if let Some(seen) = trials.seen.as_ref().filter(|_| trials.rows_seen > 0) {
        rebundle_columnar::check_fits(seen, &declared).map_err(|problem| {
            Problem::invalid(problem.message.replacen("the target's", "`SCHEMA`", 1))
                .hint("make them agree; a value is cast only where nothing can be lost")
        })?;
    }
    Ok(declared)
}

fn typed(seen: &SchemaRef, check: &Check) -> Result<Columns, Problem> {
    columns(seen, check).map_err(|problem| match seen.fields().iter().any(is_untyped) {
        true => problem.hint(DECLARE),
        false => problem,
    })
}

fn is_untyped(field: &FieldRef) -> bool {
    Schema::new([Arc::clone(field)])
        .flattened_fields()
        .iter()
        .any(|part| part.data_type() == &DataType::Null)
}

fn unknown_columns(trouble: Option<String>) -> Problem {
    match trouble {
        Some(trouble) => {
            Problem::invalid(format!("on a small sample, the function gave no output:\n{trouble}"))
                .hint(format!("fix that, or if only some bundles are affected, {DECLARE}"))
        }
        None => Problem::invalid("the function gave no output on a sample, so it has no columns")
            .hint(DECLARE),
    }
}

/// Why a trial ended early.
enum Stop {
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

struct Trials<'a> {
    function: Arc<PythonFunction>,
    check: &'a Check,
    print: Printer,
    started: Instant,
    declared: bool,
    /// The output's schema, from its first rows or else from an empty batch.
    seen: Option<SchemaRef>,
    rows_seen: usize,
    preview: Vec<NamedRow>,
    /// The first thing that went wrong.
    trouble: Option<String>,
}

impl Trials<'_> {
    async fn run(&mut self, stores: &Stores) -> Result<(), Problem> {
        for bundle in &self.check.samples {
            let (sources, reads) = (&self.check.sources, self.function.reads());
            let inputs = sample(sources, reads, bundle, stores);
            let outcome = match timeout_at(self.deadline(TRIAL_TIME), inputs).await {
                Ok(Ok(inputs)) => self.try_out(inputs).await,
                Ok(Err(fault)) => Err(Stop::Failed(fault)),
                Err(_) => Err(Stop::Slow),
            };
            let trouble = match outcome {
                Ok(()) => None,
                Err(Stop::Refused(problem)) => return Err(problem),
                Err(Stop::Large) => break,
                Err(Stop::Slow) => Some("it was slow, and was cut short".to_owned()),
                Err(Stop::Failed(Fault::Failed(failure))) => {
                    let detail = failure.detail.unwrap_or_default();
                    let names_cause =
                        detail.starts_with("Traceback") || detail.starts_with(&failure.cause);
                    let text = format!("{}\n{detail}", failure.cause).trim().to_owned();
                    // An import inside `transform` is no less missing in other bundles.
                    if failure.cause.starts_with("ModuleNotFoundError") {
                        return Err(Problem::invalid(format!("an import failed\n{detail}")));
                    }
                    Some(if names_cause { detail } else { text })
                }
                Err(Stop::Failed(fault)) => Some(fault.to_string()),
            };
            self.trouble = self.trouble.take().or(trouble);
            if self.has_seen_enough() || Instant::now() >= self.deadline(SAMPLE_TIME) {
                break;
            }
        }
        Ok(())
    }

    fn has_seen_enough(&self) -> bool {
        let typed = self.seen.as_ref().is_some_and(|seen| !seen.fields().iter().any(is_untyped));
        typed && self.rows_seen >= ENOUGH_ROWS && self.preview.len() >= self.check.preview_rows
    }

    fn deadline(&self, usual: Duration) -> Instant {
        let is_known = self.declared || self.rows_seen > 0 || self.check.target.is_some();
        self.started + if is_known { usual } else { PATIENCE }
    }

    async fn try_out(&mut self, inputs: Vec<Vec<RecordBatch>>) -> Result<(), Stop> {
        if self.function.splitting != Splitting::Rows {
            let inputs = inputs.into_iter().map(Input::of).collect();
            return self.call(Argument::Bundle(inputs), &mut Digest::default(), None, true).await;
        }
        let all = concat_batches(&self.function.reads[0], &inputs[0])?;
        let earlier_rows = self.preview.len();
        for (rows, count) in TRIALS {
            if all.num_rows() == 0 || Instant::now() >= self.deadline(SAMPLE_TIME) {
                break;
            }
            let batch = all.slice(0, rows.min(all.num_rows()));
            // Each trial's rows begin with the last one's.
            let shown = self.preview.split_off(earlier_rows);
            let mut whole = Digest::default();
            let outcome = self.call(Argument::Batch(batch.clone()), &mut whole, None, true).await;
            if self.preview.len() == earlier_rows {
                self.preview.extend(shown);
            }
            outcome?;
            let cut = pieces(&batch, count);
            if !whole.differences(&self.digest(&cut, None).await?).is_empty() {
                self.confirm(&batch, &cut).await?;
            }
            if rows >= all.num_rows() {
                break;
            }
        }
        Ok(())
    }

    /// Refuses the function if the difference comes from the cuts, and not from chance or a clock.
    /// Those also make two newly loaded copies of it differ, whereas a running total does not.
    async fn confirm(&mut self, batch: &RecordBatch, cut: &[RecordBatch]) -> Result<(), Stop> {
        let until = Instant::now() + PATIENCE;
        let mut both = async || {
            let reloaded = timeout_at(until, self.function.reload(&self.print)).await;
            reloaded.map_err(|_| Stop::Slow)??;
            // Without a reload between them, so that what one call leaves for the next shows.
            let whole = self.digest(std::slice::from_ref(batch), Some(until)).await?;
            Ok::<_, Stop>((whole, self.digest(cut, Some(until)).await?))
        };
        let (whole, in_pieces) = both().await?;
        let mut differences = whole.differences(&in_pieces);
        for _ in 0..CONFIRMATIONS {
            if differences.is_empty() {
                break;
            }
            let Ok((again, again_in_pieces)) = both().await else { break };
            let unsteady = &whole.differences(&again) | &in_pieces.differences(&again_in_pieces);
            differences = &differences - &unsteady;
            if unsteady.contains(&Aspect::RowCount) {
                differences.clear();
            }
        }
        if differences.is_empty() {
            return Ok(());
        }
        let counts = (whole.rows(), in_pieces.rows());
        Err(Stop::Refused(depends_on_cuts(&differences, counts, &self.function.program.keywords)))
    }

    async fn digest(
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
            self.learn(&batch);
            let wanted = if shown { self.check.preview_rows - self.preview.len() } else { 0 };
            for row in 0..wanted.min(batch.num_rows()) {
                let names = batch.schema_ref().fields().iter().map(|field| field.name().clone());
                self.preview.push(names.zip(cells(&batch, row)?).collect());
            }
            if digest.rows() + batch.num_rows() as u64 > MAX_TRIAL_ROWS {
                return Err(Stop::Large);
            }
            digest.add(&batch)?;
        }
    }

    /// A column that has held only nulls takes its type from a later batch.
    fn learn(&mut self, batch: &RecordBatch) {
        let has_rows = batch.num_rows() > 0;
        self.seen = Some(match &self.seen {
            Some(seen) if self.rows_seen > 0 || !has_rows => {
                let better = |field: &FieldRef| match batch.schema_ref().fields().find(field.name())
                {
                    Some((_, other)) if has_rows && is_untyped(field) => Arc::clone(other),
                    _ => Arc::clone(field),
                };
                Arc::new(Schema::new(seen.fields().iter().map(better).collect_vec()))
            }
            _ => batch.schema(),
        });
        self.rows_seen += batch.num_rows();
    }
}

fn depends_on_cuts(
    differences: &BTreeSet<Aspect>,
    (whole, in_pieces): (u64, u64),
    keywords: &[String],
) -> Problem {
    let how = match differences.first() {
        Some(Aspect::RowCount) => format!("the number of rows went from {whole} to {in_pieces}"),
        Some(Aspect::Column(name)) => format!("the values of `{name}` changed"),
        Some(Aspect::Rows) | None => "its values moved to other rows".to_owned(),
    };
    Problem::invalid(format!(
        "the output of `transform` depends on where its batches are cut: when a sample was given \
         again in pieces, {how}"
    ))
    .hint(format!(
        "`transform` must treat each row alone; to group, number or compare rows, write \
         `def transform_bundle({})`, which reads a whole bundle",
        keywords.join(", ")
    ))
}
