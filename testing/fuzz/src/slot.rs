//! A slot on a thread, driven as a scheduler and a worker drive one.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Lines, PipeReader, PipeWriter, Write, pipe};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rebundle_engine::CHECKPOINT_INTERVAL;
use rebundle_model::api::tables::TableFiles;
use rebundle_model::connection::StoreAccess;
use rebundle_model::hash_keys::HashQuestion;
use rebundle_model::inspection_link::Encoded;
use rebundle_model::plan::{Function, RunPlan, Splitting};
use rebundle_model::slot_link::{
    Check, Checked, FootprintQuestion, Footprints, FromSlot, PythonSetup, SlotSetup, ToSlot,
};
use rebundle_model::stages::{StageTask, make_whole_table};
use rebundle_model::table::{SourceFile, WholeInput};
use rebundle_model::worker_link::{Ending, Report, SpanResult, Task};
use rebundle_model::{
    BlockRange, BundleId, Epoch, JobId, Problem, Span, TableId, TableName, TaskId, UnixMillis,
};
use uuid::Uuid;

use crate::STACK_BYTES;

pub const NOW: UnixMillis = UnixMillis(1_700_000_000_000);
const MEMORY_BYTES: u64 = 512 << 20;
const BLOCK_COLUMN: &str = "block_number";

pub struct Slot {
    input: PipeWriter,
    output: Lines<BufReader<PipeReader>>,
    bucket: String,
    serial: u64,
}

/// A query that passed the check.
pub struct Run {
    pub plan: Arc<RunPlan>,
    /// Whether a submit needs `--per-bundle`.
    pub per_bundle: bool,
    /// All files of each source.
    pub files: Vec<Vec<SourceFile>>,
}

impl Run {
    pub fn inputs(&self, blocks: BlockRange) -> Vec<Vec<SourceFile>> {
        let inside = |file: &&SourceFile| file.blocks.overlaps(blocks);
        self.files.iter().map(|files| files.iter().filter(inside).cloned().collect()).collect()
    }

    pub fn whole(&self, bundle: BundleId) -> Span {
        Span { start: 0, end: self.plan.splitting.extent(&self.inputs(bundle.blocks())[0]) }
    }
}

#[derive(Clone, Default)]
pub struct Attempt {
    pub results: Vec<SpanResult>,
    pub ending: Option<Ending>,
}

impl Slot {
    pub fn start(store: StoreAccess, scratch: PathBuf) -> Result<Self> {
        let ((slot_input, mut input), (output, slot_output)) = (pipe()?, pipe()?);
        thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
            rebundle_engine::serve(BufReader::new(slot_input), slot_output, CHECKPOINT_INTERVAL)
        })?;
        let bucket = store.bucket.clone();
        let setup = SlotSetup {
            store,
            authority: None,
            cache: None,
            memory: MEMORY_BYTES,
            scratch,
            python: PythonSetup::default(),
        };
        writeln!(input, "{}", serde_json::to_string(&setup)?)?;
        Ok(Self { input, output: BufReader::new(output).lines(), bucket, serial: 0 })
    }

    fn check(
        &mut self,
        check: &Check,
        files: impl Iterator<Item = Vec<SourceFile>>,
    ) -> Result<Result<Checked, Problem>> {
        self.send(&ToSlot::Check(Box::new(check.clone())))?;
        let FromSlot::Checked(checked) = self.next()? else { bail!("the slot gave no check") };
        let Some(function) = checked.as_ref().ok().and_then(|it| check.hashes(it)) else {
            return Ok(checked);
        };
        self.send(&ToSlot::Hashes(Box::new(function.clone())))?;
        let FromSlot::Hashes(uses) = self.next()? else { bail!("the slot named no hashes") };
        let question =
            HashQuestion { user: "fuzz".parse()?, function: function.into(), uses: uses? };
        let inspect =
            |it| self.inspect(it).unwrap_or_else(|it| Err(Problem::unavailable(it.to_string())));
        Ok(rebundle_hashes::check_alone(&question, files.collect(), inspect).and_then(|is_local| {
            let checked = checked?;
            let splitting = if is_local { question.uses.splitting } else { checked.splitting };
            Ok(Checked { splitting, ..checked })
        }))
    }

    fn inspect(&mut self, question: Encoded) -> Result<Result<Encoded, Problem>> {
        self.send(&ToSlot::Inspect(question))?;
        loop {
            if let FromSlot::Inspected(facts) = self.next()? {
                return Ok(facts);
            }
        }
    }

    /// A function that cannot be planned reads nothing whole, and its check says why.
    fn footprints(
        &mut self,
        function: &Function,
        used: &[&TableFiles],
        may_stage: bool,
    ) -> Result<Footprints> {
        self.send(&ToSlot::Footprints(Box::new(FootprintQuestion {
            per_bundle: false,
            // Queries are cut as they would be for large tables.
            rows: vec![1 << 40; used.len()],
            may_stage,
            function: function.clone(),
            tables: used.iter().map(|it| it.pin.clone()).collect(),
            block_column: BLOCK_COLUMN.into(),
            submitted_at: NOW,
        })))?;
        let FromSlot::Footprints(mut read) = self.next()? else {
            bail!("the slot gave no footprints")
        };
        if let Ok(read) = &mut read {
            // As on a cluster, a lookup is bound even if the plan does not need it.
            let lookups = used.iter().filter(|it| it.pin.is_lookup());
            read.whole.extend(lookups.map(|it| it.pin.name.clone()));
        }
        let own = used.iter().map(|it| it.pin.name.clone()).collect();
        Ok(read.unwrap_or(Footprints {
            own,
            whole: Vec::new(),
            stages: Vec::new(),
            arms: Vec::new(),
        }))
    }

    /// Checks `text` over those of `tables` that it names, and tells the slot of the run.
    pub fn submit(
        &mut self,
        function: Function,
        tables: &[TableFiles],
        in_stages: bool,
    ) -> Result<Result<Run, Problem>> {
        self.send(&ToSlot::Sources(function.clone()))?;
        let names = match self.next()? {
            FromSlot::Sources(Ok(names)) => names,
            FromSlot::Sources(Err(problem)) => return Ok(Err(problem)),
            other => bail!("the slot said {other:?}"),
        };
        let table = |name: &TableName| tables.iter().find(|table| table.pin.name == *name);
        let Some(used) = names.iter().map(table).collect::<Option<Vec<_>>>() else {
            return Ok(Err(Problem::not_found("there is no such table")));
        };
        let mut read = self.footprints(&function, &used, in_stages)?;
        if in_stages && read.stages.is_empty() {
            return Ok(Err(Problem::not_found("it has no stages")));
        }
        let mut check = Check {
            stages: Vec::new(),
            sample_time: rebundle_model::slot_link::SAMPLE_TIME,
            function: function.clone(),
            sources: Vec::new(),
            whole: Vec::new(),
            target: None,
            block_column: BLOCK_COLUMN.into(),
            submitted_at: NOW,
            samples: Vec::new(),
            earlier_lock: None,
            preview_rows: 0,
            per_bundle: false,
            checks: Default::default(),
        };
        let (mut checked, files) = loop {
            let among = |names: &[TableName]| -> Vec<_> {
                let input = |it: &&TableFiles| WholeInput {
                    pin: it.pin.clone(),
                    files: it.content.source_files(&self.bucket),
                };
                used.iter().filter(|it| names.contains(&it.pin.name)).map(input).collect()
            };
            let files: Vec<_>;
            (check.sources, files) =
                among(&read.own).into_iter().map(|it| (it.pin, it.files)).unzip();
            (check.whole, check.stages) = (among(&read.whole), read.stages.clone());
            check.block_column =
                if make_whole_table(&read.stages) { "" } else { BLOCK_COLUMN }.into();
            match self.check(&check, files.iter().cloned())? {
                Ok(checked) => break (checked, files),
                Err(Problem { hint: Some(hint), .. })
                    if !check.per_bundle && hint.contains("--per-bundle") =>
                {
                    check.per_bundle = true;
                    read = Footprints {
                        own: names.clone(),
                        whole: Vec::new(),
                        stages: Vec::new(),
                        arms: Vec::new(),
                    };
                }
                Err(problem) => return Ok(Err(problem)),
            }
        };
        (1..).zip(&mut checked.columns).for_each(|(id, column)| column.id = id);
        let plan = Arc::new(RunPlan {
            run: Uuid::new_v4().to_string().parse()?,
            function,
            lock: checked.lock,
            splitting: checked.splitting,
            sources: check.sources,
            whole: check.whole,
            target: TableId(Uuid::nil()),
            columns: checked.columns,
            block_column: check.block_column,
            submitted_at: NOW,
            task_timeout: Duration::from_secs(600),
            replay: Vec::new(),
            checks: None,
            is_diff: false,
            stages: check.stages,
        });
        self.send(&ToSlot::Plan(Arc::clone(&plan)))?;
        Ok(Ok(Run { plan, per_bundle: check.per_bundle, files }))
    }

    /// One task, in which these runs share a scan. Gives each one's attempt.
    pub fn run(&mut self, runs: &[&Run], bundle: BundleId, span: Span) -> Result<Vec<Attempt>> {
        self.task(runs, bundle, span, None)
    }

    pub fn run_stage(&mut self, run: &Run, task: StageTask) -> Result<Attempt> {
        let (bundle, span) = (BundleId::of_block(task.places.start), Span { start: 0, end: 1 });
        Ok(self.task(&[run], bundle, span, Some(task))?.remove(0))
    }

    fn task(
        &mut self,
        runs: &[&Run],
        bundle: BundleId,
        span: Span,
        staged: Option<StageTask>,
    ) -> Result<Vec<Attempt>> {
        let blocks = match &staged {
            Some(StageTask { wanted: Some(_), .. }) => BlockRange { start: 0, end: u64::MAX },
            Some(task) => task.places,
            None => bundle.blocks(),
        };
        self.serial += 1;
        let job = |run: &&Run| JobId { run: run.plan.run.clone(), bundle, generation: 0 };
        let jobs: Vec<_> = runs.iter().map(job).collect();
        let id = TaskId { epoch: Epoch(1), serial: self.serial };
        let by_blocks = runs.iter().any(|run| run.plan.splitting == Splitting::Blocks);
        let sources = runs.iter().flat_map(|run| run.plan.sources.iter().zip(run.inputs(blocks)));
        let sources: BTreeMap<_, _> = sources.map(|(pin, files)| (pin.id, files)).collect();
        let (tables, inputs) = sources.into_iter().unzip();
        self.send(&ToSlot::Run(Task {
            id,
            bundle,
            span,
            jobs: jobs.clone(),
            inputs,
            by_blocks,
            tables,
            digests: None,
            staged,
        }))?;

        let mut attempts = vec![Attempt::default(); jobs.len()];
        let place = |job: &JobId| jobs.iter().position(|it| it == job).context("an unknown job");
        while attempts.iter().any(|attempt| attempt.ending.is_none()) {
            match self.next()? {
                FromSlot::Report(Report::Result(result)) => {
                    attempts[place(&result.attempt.job)?].results.push(result);
                }
                FromSlot::Report(Report::Ended { attempt, ending }) => {
                    attempts[place(&attempt.job)?].ending = Some(ending);
                }
                FromSlot::Report(Report::Uploading { .. } | Report::Transferred { .. }) => {}
                other => bail!("the slot said {other:?}"),
            }
        }
        Ok(attempts)
    }

    pub fn forget(&mut self, run: &Run) -> Result<()> {
        self.send(&ToSlot::Forget(run.plan.run.clone()))
    }

    fn send(&mut self, message: &ToSlot) -> Result<()> {
        Ok(self.input.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
    }

    fn next(&mut self) -> Result<FromSlot> {
        loop {
            match serde_json::from_str(&self.output.next().context("the slot has ended")??)? {
                FromSlot::Progress { .. } | FromSlot::InAbandonedCall => {}
                message => return Ok(message),
            }
        }
    }
}
