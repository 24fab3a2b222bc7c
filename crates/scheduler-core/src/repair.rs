//! Joins the catalog's plan of a [replay](rebundle_model::replay) with the functions of its runs.

use itertools::Itertools;
use rebundle_model::api::repair::Repair;
use rebundle_model::api::runs::RunStatus;
use rebundle_model::plan::Splitting;
use rebundle_model::replay::{PlannedStep, ReplayPlan, ReplayStep, StepSource};
use rebundle_model::schema::Columns;
use rebundle_model::slot_link::FootprintQuestion;
use rebundle_model::stages::Stage;
use rebundle_model::state::Record;
use rebundle_model::table::TablePin;
use rebundle_model::{BundleSet, Problem, RunId, TableId, UnixMillis, list_ranges};

use crate::stored::{self, FunctionSpec, Purpose, Staging, Stamped};

/// A repair that can be recorded. It is not tried on a sample, since each of its functions has been.
#[derive(Clone, Debug)]
pub struct CheckedRepair {
    /// As the client sent it.
    pub(crate) request: Repair,
    pub(crate) digest: String,
    pub(crate) bundles: BundleSet,
    pub(crate) function: FunctionSpec,
}

impl CheckedRepair {
    /// `runs` has each step's status, and the record at its [`stored::spec_key`].
    pub fn new(
        request: Repair,
        ReplayPlan { table, bundles, steps, mended }: ReplayPlan,
        runs: &[(RunStatus, Vec<Record>)],
    ) -> Result<Self, Problem> {
        // One function may come once for each run that staged some of the bundles.
        let is_alone = runs.iter().map(|it| &it.0.digest).all_equal()
            && steps.iter().map(|it| &it.whole).all_equal()
            && steps.iter().map(|it| it.bundles.len()).sum::<u64>() <= bundles.len();
        let stamped = steps.iter().zip_eq(runs).skip(1);
        let stamped = Vec::from_iter(stamped.map(|(step, (status, _))| Stamped {
            bundles: step.bundles.clone(),
            now: status.submitted_at,
        }));
        let (mut replay, mut last) = (Vec::new(), None);
        for (mut planned, (status, records)) in steps.into_iter().zip_eq(runs) {
            let spec = spec(&planned.run, records)?;
            if let Some(replayed) = spec.replay.get(planned.step) {
                planned.columns.clone_from(&replayed.columns);
            }
            let spec = spec.of_step(planned.step);
            if spec.staging.is_some() {
                let spec = staged(&planned, spec, stamped, is_alone)?;
                let function = FunctionSpec { now: Some(status.submitted_at), mended, ..spec };
                return Ok(Self { request, digest: status.digest.clone(), bundles, function });
            }
            replay.push(step(planned, table, &spec, status.submitted_at)?);
            last = Some((spec, status.digest.clone()));
        }
        let (last, digest) = last.expect("a replay has a step");
        let replay = feasible(replay)?;
        let versions =
            replay.iter().flat_map(|it| &it.sources).flat_map(|it| &it.readable.versions);
        let sources = versions.map(|it| &it.pin).unique_by(|it| (it.id, it.version));
        let function = FunctionSpec {
            meaning: last.function.dialect.meaning(),
            splitting: Splitting::Never,
            sources: sources.cloned().collect(),
            whole: replay
                .iter()
                .flat_map(|it| &it.whole)
                .unique_by(|it| (it.id, it.version))
                .cloned()
                .collect(),
            rewrite: true,
            redo: None,
            replay,
            mended,
            mandate: None,
            checks: Default::default(),
            // Each step ends its own input. Another version of a source, which may be shorter, has no say in that.
            ends: Default::default(),
            ..last
        };
        Ok(Self { request, digest, bundles, function })
    }

    /// Every version that it may read.
    pub fn sources(&self) -> &[TablePin] {
        &self.function.sources
    }

    pub fn bundles(&self) -> &BundleSet {
        &self.bundles
    }

    /// How this release cuts a function with stages, which another may have cut otherwise. It lacks its `rows`.
    pub fn question_of_stages(&self) -> Option<FootprintQuestion> {
        let FunctionSpec { function, sources, whole, block_column, staging, now, .. } =
            &self.function;
        staging.as_ref()?;
        Some(FootprintQuestion {
            function: function.clone(),
            tables: sources.iter().chain(whole).unique_by(|it| &it.name).cloned().collect(),
            rows: Vec::new(),
            may_stage: true,
            per_bundle: false,
            block_column: block_column.clone(),
            submitted_at: (*now)?,
        })
    }

    /// The digests still show whether the rows are the same.
    pub fn cut_anew(&mut self, stages: Vec<Stage>) {
        if let Some(staging) = self.function.staging.as_mut().filter(|_| !stages.is_empty()) {
            staging.stages = stages;
        }
    }
}

/// A function with stages is no step of a bundle's replay. All its stages are run again.
fn staged(
    step: &PlannedStep,
    spec: FunctionSpec,
    stamped: Vec<Stamped>,
    is_alone: bool,
) -> Result<FunctionSpec, Problem> {
    let PlannedStep { run, whole, .. } = step;
    if !is_alone {
        return Err(Problem::conflict(format!(
            "run `{run}` groups or orders rows across bundles, and cannot be replayed with other runs"
        ))
        .hint(format!("`rebundle redo {run}`, and then each update that followed it")));
    }
    Ok(FunctionSpec {
        meaning: spec.function.dialect.meaning(),
        sources: readable(&spec.sources, whole, run)?,
        whole: readable(&spec.whole, whole, run)?,
        staging: spec.staging.map(|it| Staging { stamped, ..Staging::new(it.stages, it.read) }),
        rewrite: true,
        redo: None,
        mandate: None,
        checks: Default::default(),
        ..spec
    })
}

/// What stands for each table that `run` has `read` whole.
fn readable(
    read: &[TablePin],
    planned: &[TablePin],
    run: &RunId,
) -> Result<Vec<TablePin>, Problem> {
    let each = read.iter().map(|read| {
        let mut pin = planned.iter().find(|it| it.name == read.name).cloned().ok_or_else(|| {
            let name = &read.name;
            Problem::conflict(format!("the `{name}` that run `{run}` read whole is no longer retained"))
                .hint("make that table again and repeat this command, or make new rows with `rebundle run`")
        })?;
        show_as(&mut pin, read);
        Ok(pin)
    });
    each.collect()
}

/// Of a run that has made rows, from the record at its [`stored::spec_key`].
pub(crate) fn spec(run: &RunId, records: &[Record]) -> Result<FunctionSpec, Problem> {
    let spec =
        stored::decode_run(run, records).map_err(|it| Problem::unavailable(it.to_string()))?;
    let Purpose::Function(spec) = spec.0.purpose else {
        panic!("{run} made rows without a function")
    };
    Ok(*spec)
}

impl FunctionSpec {
    /// As if a run that was a replay had been only this step of it.
    fn of_step(mut self, step: usize) -> Self {
        let Some(step) = std::mem::take(&mut self.replay).into_iter().nth(step) else {
            return self;
        };
        let ReplayStep { function, lock, splitting, sources, whole, task_timeout, .. } = step;
        let sources = sources.into_iter().map(|it| it.read()).collect();
        Self { function, lock, splitting, sources, whole, task_timeout, ..self }
    }
}

pub(crate) fn step(
    PlannedStep { run, bundles, mut columns, sources, whole, until, .. }: PlannedStep,
    table: TableId,
    spec: &FunctionSpec,
    submitted_at: UnixMillis,
) -> Result<ReplayStep, Problem> {
    let source = |pin: &TablePin| {
        let planned = sources.iter().find(|(id, _)| *id == pin.id);
        let mut readable = planned.map(|(_, it)| it.clone()).unwrap_or_default();
        readable.versions.iter_mut().for_each(|it| show_as(&mut it.pin, pin));
        StepSource { pin: pin.clone(), is_own: pin.id == table, readable }
    };
    columns.retain(|column| spec.writes(column));
    Ok(ReplayStep {
        whole: readable(&spec.whole, &whole, &run)?,
        run,
        bundles,
        function: spec.function.clone(),
        lock: spec.lock.clone(),
        // That no hash lies in two blocks is known only of the input that the run itself read.
        splitting: match (spec.function.language, &spec.lock) {
            (rebundle_model::plan::Language::Sql, Some(_)) => Splitting::Never,
            _ if spec.has_query => Splitting::Never,
            _ => spec.splitting,
        },
        sources: spec.sources.iter().map(source).collect(),
        columns,
        block_column: spec.block_column.clone(),
        submitted_at,
        task_timeout: spec.task_timeout,
        until,
    })
}

/// A function must find a source under the name that it `read`, and a `*` must stand for the same
/// columns.
fn show_as(pin: &mut TablePin, read: &TablePin) {
    let names: Vec<_> = match &read.columns {
        Columns::Imported(columns) => columns.iter().map(|it| &it.name).collect(),
        Columns::Target(columns) => columns.iter().map(|it| &it.name).collect(),
    };
    pin.name = read.name.clone();
    match &mut pin.columns {
        Columns::Imported(columns) if (pin.id, pin.version) != (read.id, read.version) => {
            columns.retain(|it| names.contains(&&it.name));
        }
        Columns::Target(columns) if pin.id != read.id => {
            columns.retain(|it| names.contains(&&it.name));
        }
        columns => columns.clone_from(&read.columns),
    }
}

/// Leaves out each step whose source is gone, and those before it. Refused if no later one can
/// then begin.
fn feasible(mut steps: Vec<ReplayStep>) -> Result<Vec<ReplayStep>, Problem> {
    let planned = steps.iter().map(|it| (it.run.clone(), it.bundles.clone())).collect_vec();
    let refuse = |stuck: BundleSet, what: &str| {
        if stuck.is_empty() {
            return Ok(());
        }
        let blocks = list_ranges(stuck.ranges());
        let message = format!("blocks {blocks} cannot be repaired: {what} is no longer retained");
        Err(Problem::conflict(message).hint(
            "make that table again and repeat this command, or make new rows with `rebundle run`",
        ))
    };
    let (mut can_begin, mut cut_off) = (BundleSet::default(), BundleSet::default());
    for ReplayStep { run, bundles, sources, .. } in steps.iter_mut().rev() {
        for StepSource { pin, readable, .. } in sources.iter().filter(|it| !it.is_own) {
            let gone = bundles.difference(&readable.bundles());
            let what = format!("the `{}` that run `{run}` read", pin.name);
            refuse(gone.difference(&can_begin), &what)?;
            cut_off = cut_off.union(&gone);
        }
        *bundles = bundles.difference(&cut_off);
        let own = sources.iter().find(|it| it.is_own).map(|it| it.readable.bundles());
        can_begin = can_begin.union(&own.map_or(bundles.clone(), |it| it.intersection(bundles)));
    }
    for (run, bundles) in &planned {
        refuse(bundles.difference(&can_begin), &format!("what run `{run}` updated"))?;
    }
    steps.retain(|step| !step.bundles.is_empty());
    Ok(steps)
}
