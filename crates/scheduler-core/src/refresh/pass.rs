//! Joins a [`Pass`] with the functions of its runs.
//!
//! Its first step is checked and guarded like any submit, so a recipe without updates runs as it did
//! for its author: split, and sharing scans. Updates follow as a [replay](rebundle_model::replay).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::runs::{BlockBounds, FunctionRun, RunStatus};
use rebundle_model::checks::Checks;
use rebundle_model::ends::{Arms, Spans};
use rebundle_model::flow::Flow;
use rebundle_model::plan::{Language, Splitting};
use rebundle_model::refresh::{Mandate, Pass, PassStep};
use rebundle_model::replay::{PlannedStep, Readable, ReadableVersion, ReplayStep};
use rebundle_model::schema::{Column, Columns};
use rebundle_model::state::Record;
use rebundle_model::table::TablePin;
use rebundle_model::{BlockRange, BundleSet, Problem, RunId, TableId, UnixMillis};

use crate::stored::{self, FunctionSpec};
use crate::{Described, repair};

#[derive(Clone, Debug)]
pub struct PreparedPass {
    pub(super) pass: Pass,
    /// Of its first step.
    pub request: FunctionRun,
    /// Of each step's own run.
    pub(super) specs: Vec<FunctionSpec>,
    pub(super) updates: Vec<ReplayStep>,
    /// Of each update, if its arms were recorded.
    pub(super) flows: Vec<Option<Flow>>,
    /// For each step that has been checked again, the columns that it now makes.
    pub(super) rebound: BTreeMap<usize, Vec<Column>>,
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
        refuse_stages(&pass, &specs[0])?;
        let updates = pass.steps.iter().zip_eq(&specs).skip(1);
        let updates: Vec<_> =
            updates.map(|(planned, spec)| step(&pass, planned, spec, at)).try_collect()?;
        let bounds = |it: &BlockRange| BlockBounds { start: Some(it.start), end: Some(it.end) };
        // They bind the last step.
        let checks = if pass.steps.len() > 1 { Checks::default() } else { pass.checks.clone() };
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
            unique: checks.unique,
            check: checks.check,
            ..stored::function(&runs[0].0, &runs[0].1).ok().flatten().expect("it was just read")
        };
        let flows = specs[1..].iter().zip_eq(&updates).map(|(spec, update)| {
            let is_known =
                |it: &Flow| !it.bases.is_empty() && spec.sources.len() == update.sources.len();
            spec.flow.clone().filter(is_known)
        });
        let flows = flows.collect();
        Ok(Self { pass, request, specs, updates, flows, rebound: BTreeMap::new() })
    }

    pub fn is_per_bundle(&self, step: usize) -> bool {
        self.specs[step].per_bundle
    }

    /// A step's run, if it [may read the clock](PassStep::may_read_clock).
    pub fn with_doubted_clock(&self, step: usize) -> Option<&RunId> {
        let PassStep { run, may_read_clock, .. } = &self.pass.steps[step];
        may_read_clock.then_some(run)
    }

    pub fn table(&self) -> TableId {
        self.pass.target.id
    }

    /// As in [`Remaking`](rebundle_model::refresh::Remaking::may_trail).
    pub fn let_trail(&mut self) {
        self.pass.remaking.may_trail = true;
    }

    pub fn may_trail(&self) -> bool {
        self.pass.remaking.may_trail
    }

    /// Unless it has stages, it needs no file of its sources that ends by this block.
    pub fn listed_from(&self) -> u64 {
        crate::work::listed_from(&self.pass.bundles)
    }

    /// As in [`Pass::beside`].
    pub fn beside(&self) -> &BTreeSet<RunId> {
        &self.pass.beside
    }

    /// Whether only hashes keep the rows of some update's SQL within their bundles.
    pub fn has_keyed_update(&self) -> bool {
        self.updates.iter().any(|it| it.function.language == Language::Sql && it.lock.is_some())
    }

    pub fn checks(&self) -> &Checks {
        &self.pass.checks
    }

    /// As in [`Pass::others`].
    pub fn others(&self) -> &BundleSet {
        &self.pass.others
    }

    /// The arms of all its steps, and their spans.
    pub fn planned_ends(&self) -> (&Arms, &Spans) {
        (&self.pass.arms, &self.pass.spans)
    }

    pub fn has_updates(&self) -> bool {
        !self.updates.is_empty()
    }

    /// Those whose functions it applies.
    pub fn runs(&self) -> Vec<RunId> {
        self.pass.steps.iter().map(|it| it.run.clone()).collect()
    }

    /// Puts the planned versions in the place of the present ones.
    pub fn pin(&self, described: &mut Described) -> Result<(), Problem> {
        let Pass { target, steps, .. } = &self.pass;
        if described.target.as_ref().is_none_or(|it| it.id != target.id) {
            return Err(Problem::outdated(&target.name));
        }
        // The request has those that bind its step.
        *described.checks = Default::default();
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
        self.refuse_unseen_columns()?;
        let Self { pass, updates, mut rebound, specs, .. } = self;
        // A source may have grown too large to do without.
        refuse_stages(&pass, spec)?;
        if let Some(staging) = &mut spec.staging {
            staging.spare(&pass);
        }
        let mut remaking = pass.remaking.clone();
        (spec.redo, spec.other_digests) = Default::default();
        let functions = [&spec.function].into_iter().chain(updates.iter().map(|it| &it.function));
        for (step, function) in remaking.steps.iter_mut().zip_eq(functions) {
            step.meaning = function.dialect.meaning();
        }
        remaking.steps[0].reads_clock =
            spec.mandate.as_ref().and_then(Mandate::ask).map(|it| it.clock.is_some());
        spec.mandate = Some(Mandate::Refresh(remaking));
        if let Some(last) = updates.last() {
            let mut first = step(&pass, &pass.steps[0], spec, at)?;
            first.columns = rebound.remove(&0).unwrap_or(first.columns);
            spec.checks = pass.checks.clone();
            spec.left_null = lacking(&pass.target, &last.columns).collect();
            spec.columns.clone_from(&last.columns);
            spec.stamps = specs.last().map(|it| it.stamps.clone()).unwrap_or_default();
            // Each of those columns was added by a run of the recipe.
            (spec.splitting, spec.evolve_schema) = (Splitting::Never, true);
            spec.replay = [first].into_iter().chain(updates).collect();
            let timeouts = spec.replay.iter().map(|it| it.task_timeout);
            spec.task_timeout = timeouts.fold(Duration::ZERO, Duration::saturating_add);
        }
        Ok(())
    }
}

fn refuse_stages(pass: &Pass, first: &FunctionSpec) -> Result<(), Problem> {
    let (Some(_), [first, update, ..]) = (&first.staging, &pass.steps[..]) else { return Ok(()) };
    let (first, update) = (&first.run, &update.run);
    Err(Problem::conflict(format!(
        "run `{first}` groups or orders rows across bundles, so the update `{update}` cannot be \
         replayed with it"
    ))
    .hint("run one function that does the work of both"))
}

/// The target's columns that are not among these.
fn lacking(target: &TablePin, made: &[Column]) -> impl Iterator<Item = Column> {
    let Columns::Target(columns) = &target.columns else { panic!("an import has no recipe") };
    columns.iter().filter(|column| made.iter().all(|it| it.name != column.name)).cloned()
}

/// It can read only the planned versions, and of its own table only the output of the step before.
fn step(
    pass: &Pass,
    PassStep { run, tables, columns, .. }: &PassStep,
    spec: &FunctionSpec,
    at: UnixMillis,
) -> Result<ReplayStep, Problem> {
    let planned = |read: &TablePin| tables.iter().find(|it| it.name == read.name);
    let readable = |read: &TablePin| {
        let (pin, bundles) =
            (planned(read).filter(|it| it.id != pass.target.id)?.clone(), pass.bundles.clone());
        let versions = vec![ReadableVersion { pin, bundles: bundles.clone() }];
        Some((read.id, Readable { versions, exact: bundles, ..Readable::default() }))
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
