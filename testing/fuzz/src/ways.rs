//! The ways in which one query is answered: by `query`, and by `run` alone, split, shared or in stages.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use object_store::ObjectStoreExt;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rebundle_client::Client;
use rebundle_columnar::{FileFilter, to_text};
use rebundle_model::api::tables::TableFiles;
use rebundle_model::connection::Connection;
use rebundle_model::job::DataFile;
use rebundle_model::plan::{Dialect, Function, Language, Splitting};
use rebundle_model::stages::{BUCKETS, Cut, Stage, StageTask, Wanted};
use rebundle_model::worker_link::Ending;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleId, Problem, ProblemKind, Span};
use serde::Serialize;
use tokio::runtime::Runtime;
use xxhash_rust::xxh3::xxh3_64;

use crate::STACK_BYTES;
use crate::memory_store::{self, Objects};
use crate::slot::{Attempt, NOW, Run, Slot};

/// The bundle that is also run in pieces and in a shared scan. Most generated rows are in it.
const BUSY: BundleId = BundleId(1);
/// Its rows are in its first few blocks and its last.
const BUSY_BLOCKS: u64 = 6;

/// A scan with more runs has its writers share their memory.
const WIDE_SCAN: usize = 20;

/// Rows as text, or the cause of a failure.
type Answer = Result<Vec<Vec<Option<String>>>, String>;

#[derive(Default, Serialize)]
pub struct Outcome {
    /// Why a run is refused at submit, even with `--per-bundle`.
    refused: Option<Problem>,
    /// Whether it needs that flag where it may have no stages.
    per_bundle: bool,
    /// Those that a run covers.
    bundles: Vec<BundleId>,
    answers: BTreeMap<&'static str, Answer>,
    /// The paths for large data that it took.
    in_play: BTreeSet<&'static str>,
}

pub struct Driver {
    client: Client,
    tables: Vec<TableFiles>,
    objects: Objects,
    slot: Slot,
    runtime: Runtime,
    dialect: Dialect,
}

impl Driver {
    /// Copies the files of the cluster's tables to memory, and their filters once they have them.
    pub fn start(cluster: &Path, dialect: Dialect) -> Result<Self> {
        let mut connection: Connection =
            serde_json::from_slice(&fs::read(cluster.join("cluster.json"))?)?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_stack_size(STACK_BYTES)
            .enable_all()
            .build()?;
        let (store, objects) = (rebundle_s3::connect(&connection.store)?, Objects::default());
        connection.store.endpoint = memory_store::serve(Arc::clone(&objects))?;
        let slot = Slot::start(connection.store.clone(), cluster.join("fuzz-scratch"))?;
        let client = Client::new(connection)?;
        let mut tables = Vec::new();
        runtime.block_on(async {
            for table in client.tables().await? {
                let table = client.table_files(&table.pin.name).await?;
                for file in table.content.source_files(&client.connection().store.bucket) {
                    let bytes = store.get(&file.key.as_str().into()).await?.bytes().await?;
                    objects.lock().insert(file.key.clone(), bytes);
                    let key = FileFilter::key(table.pin.id, &file);
                    while FileFilter::suits(&file) && !table.pin.is_lookup() {
                        if let Ok(filter) = store.get(&key.as_str().into()).await {
                            let bytes = filter.bytes().await?;
                            objects.lock().insert(key, bytes);
                            break;
                        }
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
                tables.push(table);
            }
            anyhow::Ok(())
        })?;
        Ok(Self { client, tables, objects, slot, runtime, dialect })
    }

    pub fn answer(&mut self, queries: &[String]) -> Result<Vec<Outcome>> {
        let (mut outcomes, mut runs) = (Vec::new(), Vec::new());
        for (at, text) in queries.iter().enumerate() {
            let mut outcome = Outcome::default();
            outcome.answers.insert("query", self.query(text));
            match self.slot.submit(self.function(text), &self.tables, true)? {
                Ok(run) => {
                    outcome.answers.insert("stages", self.in_stages(&run)?);
                    self.slot.forget(&run)?;
                }
                Err(problem) if problem.kind == ProblemKind::NotFound => {}
                Err(problem) => drop(outcome.answers.insert("stages", Err(problem.message))),
            }
            match self.slot.submit(self.function(text), &self.tables, false)? {
                Ok(run) => runs.push((at, self.alone_and_split(&run, &mut outcome)?, run)),
                Err(problem) => outcome.refused = Some(problem),
            }
            outcomes.push(outcome);
        }
        // Row-wise runs share a task by its rows if they have one source, and with any others by
        // its blocks.
        let crew = |belongs: &dyn Fn(&Run) -> bool| -> Vec<_> {
            runs.iter().filter(|(.., run)| belongs(run)).collect()
        };
        let is = |run: &Run, splitting| run.plan.splitting == splitting;
        let mut crews = vec![
            ("shared", crew(&|run| is(run, Splitting::Never))),
            ("mixed", crew(&|run| !is(run, Splitting::Never))),
        ];
        crews[1].1.sort_by_key(|(.., run)| is(run, Splitting::Rows));
        crews.retain(|(_, crew)| crew.first().is_some_and(|(.., run)| !is(run, Splitting::Rows)));
        let mut row_wise = crew(&|run| is(run, Splitting::Rows));
        row_wise.sort_by_key(|(.., run)| run.plan.sources[0].id);
        let alike = row_wise.chunk_by(|a, b| a.2.plan.sources[0].id == b.2.plan.sources[0].id);
        crews.extend(alike.map(|crew| ("shared", crew.to_vec())));
        for (way, crew) in crews.into_iter().filter(|(_, crew)| crew.len() > 1) {
            let members: Vec<_> = crew.iter().map(|(.., run)| run).collect();
            let attempts = self.slot.run(&members, BUSY, members[0].whole(BUSY))?;
            for ((at, alone, _), attempt) in crew.iter().zip(attempts) {
                if attempt.ending != Some(Ending::Unshared) {
                    let shared = with_busy(alone, self.rows(attempt)?);
                    outcomes[*at].answers.insert(way, shared);
                    outcomes[*at].in_play.extend((crew.len() > WIDE_SCAN).then_some("a wide scan"));
                }
            }
        }
        runs.iter().try_for_each(|(.., run)| self.slot.forget(run))?;
        Ok(outcomes)
    }

    fn function(&self, text: &str) -> Function {
        Function { dialect: self.dialect, ..Function::new(Language::Sql, text) }
    }

    fn query(&self, text: &str) -> Answer {
        let answer = async {
            let (function, run) = (self.function(text), rebundle_engine::run_frugally);
            let answer = rebundle_tables::query(&self.client, &function, NOW, false, run).await?;
            anyhow::Ok(answer.preview(usize::MAX - 1).await?.rows)
        };
        let answer = catch_unwind(AssertUnwindSafe(|| self.runtime.block_on(answer)));
        answer.map_err(|_| "it panicked")?.map_err(|error| error.to_string())
    }

    /// Gives each bundle's answer.
    fn alone_and_split(
        &mut self,
        run: &Run,
        outcome: &mut Outcome,
    ) -> Result<BTreeMap<BundleId, Answer>> {
        let files = run.files.iter().flatten();
        let bundles: BTreeSet<_> = files.flat_map(|file| file.blocks.bundles()).collect();
        let mut alone = BTreeMap::new();
        for &bundle in &bundles {
            let reads = memory_store::parquet_reads();
            alone.insert(bundle, self.span(run, bundle, run.whole(bundle))?);
            let has_filters = run.files.iter().flatten().any(FileFilter::suits);
            if has_filters && memory_store::parquet_reads() == reads {
                outcome.in_play.insert("a bundle that filters spared");
            }
        }
        outcome.per_bundle = run.per_bundle;
        outcome.bundles.extend(bundles);
        outcome.answers.insert("alone", concat(alone.values().cloned()));

        let end = run.whole(BUSY).end;
        let last_cut = match run.plan.splitting {
            Splitting::Rows => end - 1,
            Splitting::Blocks => BUSY_BLOCKS,
            Splitting::Never => 0,
        };
        if last_cut > 0 {
            let cut = 1 + xxh3_64(run.plan.function.text.as_bytes()) % last_cut;
            let pieces = [
                self.span(run, BUSY, Span { start: 0, end: cut })?,
                self.span(run, BUSY, Span { start: cut, end })?,
            ];
            outcome.answers.insert("split", with_busy(&alone, concat(pieces)));
        }
        Ok(alone)
    }

    /// Half of the windows that can be are computed a bundle at a time, as by a refresh.
    fn in_stages(&mut self, run: &Run) -> Result<Answer> {
        let choice = xxh3_64(run.plan.function.text.as_bytes());
        if !run.plan.stages.iter().any(|it| it.summarises) || choice.is_multiple_of(2) {
            return self.in_stages_for(run, None);
        }
        let BlockRange { start, end } = BUSY.blocks();
        let each = [(0, start), (start, end), (end, end + BUNDLE_BLOCKS)].map(|(start, end)| {
            let blocks = BlockRange { start, end };
            self.in_stages_for(run, Some(Wanted { blocks, has_files: true }))
        });
        Ok(concat(each.into_iter().collect::<Result<Vec<_>>>()?))
    }

    /// Every stage has several tasks, which are divided at a place that follows from the query.
    fn in_stages_for(&mut self, run: &Run, wanted: Option<Wanted>) -> Result<Answer> {
        let (stages, mut made) = (&run.plan.stages, Vec::<Vec<DataFile>>::new());
        let mut answers = Vec::new();
        for (stage, Stage { cut, inputs, .. }) in stages.iter().enumerate() {
            let choice = xxh3_64(format!("{stage}{}", run.plan.function.text).as_bytes());
            let (is_last, BlockRange { start, end }) = (stage + 1 == stages.len(), BUSY.blocks());
            let bounds = match cut {
                _ if is_last && let Some(it) = wanted => vec![it.blocks.start, it.blocks.end],
                Cut::Keys => vec![0, 1 + choice % (BUCKETS / 2 - 1), BUCKETS / 2, BUCKETS],
                Cut::Blocks if is_last || !choice.is_multiple_of(3) => {
                    vec![0, start, end, end + BUNDLE_BLOCKS]
                }
                Cut::Blocks => vec![0, end, end + BUNDLE_BLOCKS],
            };
            let (partials, mut files) =
                (Vec::from_iter(inputs.iter().map(|at| made[*at].clone())), Vec::new());
            for pair in bounds.windows(2) {
                let (places, partials) =
                    (BlockRange { start: pair[0], end: pair[1] }, partials.clone());
                let attempt = self
                    .slot
                    .run_stage(run, StageTask { stage, places, partials, wanted, now: None })?;
                match is_last || attempt.ending != Some(Ending::Finished) {
                    true => answers.push(self.rows(attempt)?),
                    false => files.extend(attempt.results.into_iter().flat_map(|it| it.files)),
                }
            }
            made.push(files);
        }
        made.iter().flatten().for_each(|it| drop(self.objects.lock().remove(&it.key)));
        Ok(concat(answers))
    }

    fn span(&mut self, run: &Run, bundle: BundleId, span: Span) -> Result<Answer> {
        let attempt = self.slot.run(&[run], bundle, span)?.remove(0);
        self.rows(attempt)
    }

    /// Reads an attempt's files, and deletes them.
    fn rows(&self, attempt: Attempt) -> Result<Answer> {
        let mut rows = Vec::new();
        for file in attempt.results.iter().flat_map(|result| &result.files) {
            let bytes = self.objects.lock().remove(&file.key).context("a file is missing")?;
            for batch in ParquetRecordBatchReaderBuilder::try_new(bytes)?.build()? {
                let batch = batch?;
                let start = rows.len();
                rows.resize(start + batch.num_rows(), Vec::new());
                for column in batch.columns() {
                    for (row, cell) in rows[start..].iter_mut().zip(&to_text(column)?) {
                        row.push(cell.map(Into::into));
                    }
                }
            }
        }
        Ok(match attempt.ending {
            Some(Ending::Finished) => Ok(rows),
            Some(Ending::Failed(failure)) => Err(failure.cause),
            other => Err(format!("it ended as {other:?}")),
        })
    }
}

fn concat(answers: impl IntoIterator<Item = Answer>) -> Answer {
    Ok(answers.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
}

/// The whole table, with another answer for the busy bundle.
fn with_busy(alone: &BTreeMap<BundleId, Answer>, busy: Answer) -> Answer {
    let mut answers = alone.clone();
    answers.insert(BUSY, busy);
    concat(answers.into_values())
}
