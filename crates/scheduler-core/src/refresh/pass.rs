//! Joins a [`Pass`] with the functions of its runs.
//!
//! Its first step is checked and guarded like any submit, so a recipe without updates runs as it did
//! for its author: split, and sharing scans. Updates follow as a [replay](rebundle_model::replay).

use itertools::Itertools;
use rebundle_model::api::runs::{BlockBounds, FunctionRun, RunStatus};
use rebundle_model::plan::Splitting;
use rebundle_model::refresh::{Mandate, Pass, PassStep};
use rebundle_model::replay::{PlannedStep, Readable, ReadableVersion, ReplayStep};
use rebundle_model::schema::{Column, Columns};
use rebundle_model::state::Record;
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BlockRange, Problem, RunId, TableId, UnixMillis};

use crate::stored::{self, FunctionSpec};
use crate::{Described, repair};

#[derive(Clone, Debug)]
pub struct PreparedPass {
    pass: Pass,
    /// Of its first step.
    pub request: FunctionRun,
    updates: Vec<ReplayStep>,
}

impl PreparedPass {
    /// `runs` has each step's status, and the record at its [`stored::spec_key`].
    pub fn new(
        pass: Pass,
        runs: &[(RunStatus, Vec<Record>)],
        allow_shrink: bool,
        at: UnixMillis,
    ) -> Result<Self, Problem> {
        let specs = runs.iter().map(|(status, records)| repair::spec(&status.run, records));
        let specs: Vec<_> = specs.try_collect()?;
        if let (Some(_), [first, update, ..]) = (&specs[0].staging, &pass.steps[..]) {
            let (first, update) = (&first.run, &update.run);
            return Err(Problem::conflict(format!(
"run `{first}` groups or orders rows across bundles, so the update `{update}` cannot be \
                 replayed with it"
))
.hint("run one function that does the work of both"));
        }
        let updates = pass.steps.iter().zip_eq(&specs).skip(1);
        let updates =
            updates.map(|(planned, spec)| step(&pass, planned, spec, at)).try_collect()?;
        let bounds = |it: &BlockRange| BlockBounds { start: Some(it.start), end: Some(it.end) };
        let request = FunctionRun {
            into: pass.target.name.clone(),
            blocks: pass
                .bundles
                .ranges()
                .iter()
                .filter(|_| !pass.target.is_lookup())
                .map(bounds)
                .collect(),
            skip_gaps: pass.skip_gaps,
            allow_shrink,
            allow_other_chain: false,
            evolve_schema: specs[0].evolve_schema,
            null_if_missing: lacking(&pass.target, &specs[0].columns).map(|it| it.name).collect(),
            unique: pass.checks.unique.clone(),
            check: pass.checks.check.clone(),
            ..stored::function(&runs[0].0, &runs[0].1).ok().flatten().expect("it was just read")
        };
        Ok(Self { pass, request, updates })
    }

    pub fn has_updates(&self) -> bool {
        !self.updates.is_empty()
    }

    /// Each of its runs, with the other tables that it reads. None unless it has updates.
    pub fn replayed(&self) -> Vec<(RunId, Vec<(TableId, TableVersion)>)> {
        let Pass { target, steps, .. } = &self.pass;
        let of = |PassStep { run, tables, .. }: &PassStep| {
            let others = tables.iter().filter(|it| it.id != target.id);
            (run.clone(), others.map(|it| (it.id, it.version)).collect())
        };
        steps.iter().filter(|_| self.has_updates()).map(of).collect()
    }

    /// Puts the planned versions in the place of the present ones.
    pub fn pin(&self, described: &mut Described) -> Result<(), Problem> {
        let Pass { target, steps, .. } = &self.pass;
        if described.target.as_ref().is_none_or(|it| it.id != target.id) {
            return Err(Problem::outdated(&target.name));
        }
        for source in &mut described.sources {
            let (run, name) = (&steps[0].run, &source.name);
            let planned = steps[0].tables.iter().find(|it| it.name == *name).ok_or_else(|| {
                Problem::conflict(format!("it is not known which `{name}` run `{run}` read"))
                    .hint("run its function again")
            })?;
            // The present one may have learned the kinds of its columns.
            if (source.id, source.version) != (planned.id, planned.version) {
                source.clone_from(planned);
            }
        }
        Ok(())
    }

    /// Adds what only the updates read, after what the first step does.
    pub fn add_sources_of_updates(&self, Described { sources, whole, .. }: &mut Described) {
        let add = |all: &mut Vec<TablePin>, pin: &TablePin| {
            all.extend(all.iter().all(|it| it.id != pin.id).then(|| pin.clone()));
        };
        for update in &self.updates {
            let versions = update.sources.iter().flat_map(|it| &it.readable.versions);
            versions.for_each(|it| add(sources, &it.pin));
            update.whole.iter().for_each(|it| add(whole, it));
        }
    }

    /// Makes the run of its checked [`Self::request`] the run of the whole pass.
    pub(crate) fn apply_to(self, spec: &mut FunctionSpec, at: UnixMillis) -> Result<(), Problem> {
        let Self { pass, updates, .. } = self;
        let mut remaking = pass.remaking.clone();
        (spec.redo, spec.other_digests) = Default::default();
        let functions = [&spec.function].into_iter().chain(updates.iter().map(|it| &it.function));
        for (step, function) in remaking.steps.iter_mut().zip_eq(functions) {
            step.meaning = function.language.meaning();
        }
        spec.mandate = Some(Mandate::Refresh(remaking));
        if let Some(last) = updates.last() {
            let first = step(&pass, &pass.steps[0], spec, at)?;
            spec.left_null = lacking(&pass.target, &last.columns).collect();
            spec.columns.clone_from(&last.columns);
            // Each of those columns was added by a run of the recipe.
            (spec.splitting, spec.evolve_schema) = (Splitting::Never, true);
            spec.replay = [first].into_iter().chain(updates).collect();
        }
        Ok(())
    }
}

/// The target's columns that are not among these.
fn lacking(target: &TablePin, made: &[Column]) -> impl Iterator<Item = Column> {
    let Columns::Target(columns) = &target.columns else { panic!("an import has no recipe") };
    columns.iter().filter(|column| made.iter().all(|it| it.name != column.name)).cloned()
}

/// It can read only the planned versions, and of its own table only the output of the step before.
fn step(
    pass: &Pass,
    PassStep { run, tables, columns }: &PassStep,
    spec: &FunctionSpec,
    at: UnixMillis,
) -> Result<ReplayStep, Problem> {
    let planned = |read: &TablePin| tables.iter().find(|it| it.name == read.name);
    let readable = |read: &TablePin| {
        let (pin, bundles) =
            (planned(read).filter(|it| it.id != pass.target.id)?.clone(), pass.bundles.clone());
        let versions = vec![ReadableVersion { pin, bundles: bundles.clone() }];
        Some((read.id, Readable { repaired: Vec::new(), versions, exact: bundles }))
    };
    let mut own = spec.clone();
    own.sources.retain(|it| planned(it).is_some());
    own.whole.retain(|it| planned(it).is_some());
    let planned = PlannedStep {
        run: run.clone(),
        step: 0,
        bundles: pass.bundles.clone(),
        columns: columns.clone(),
        sources: own.sources.iter().filter_map(readable).collect(),
        whole: tables.clone(),
        until: None,
    };
    repair::step(planned, pass.target.id, &own, at)
}
