//! Groups the runs that can read their source together, and keeps each group's [`Scan`] in step
//! with its runs' jobs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::runs::BundleState;
use rebundle_model::plan::{Language, Splitting};
use rebundle_model::table::TablePin;
use rebundle_model::{BundleId, BundleSet, JobId, RunId, Span, Tick};

use super::heat::Heat;
use super::outlook::Blame;
use super::scan::{MAX_SEATS, Need, Scan};
use super::sources::Inputs;
use crate::job::Job;
use crate::run::Run;
use crate::{Rare, Scheduler};

/// A shared task is slower than a lone one, which a run with far fewer bundles would pay for
/// without saving the others anything.
const MAX_SIZE_RATIO: u64 = 8;
/// A run with at most this many bundles is over too soon to care.
const LEAST_SIZE: u64 = 4;
/// The bundles that one run files in its scan in one step.
const FILED_AT_ONCE: usize = 4096;
const REGROUP_WITHIN: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Seat {
    pub(super) group: u64,
    index: usize,
}

#[derive(Default)]
pub(crate) struct Scans(BTreeMap<u64, Group>);

#[derive(Default)]
struct Group {
    /// None if no other run may join.
    terms: Option<Terms>,
    runs: [Option<RunId>; MAX_SEATS],
    scan: Scan,
    joins: Joins,
    filings: BTreeMap<RunId, Filing>,
}

/// How far a run that has just taken its seat is with telling the scan what it needs.
struct Filing {
    rest: BundleSet,
    /// Of the bundles so far.
    weights: Vec<u64>,
}

/// When a group's first run took its seat, and when another last did.
#[derive(Clone, Copy, Default)]
pub(super) struct Joins {
    pub first: Tick,
    pub latest: Option<Tick>,
}

struct Terms {
    /// Their versions may differ, since runs share only the bundles whose files are the same.
    sources: Vec<TablePin>,
    splitting: Splitting,
    bundles: u64,
}

impl Terms {
    fn suit(&self, other: &Self) -> bool {
        let (fewer, more) = (self.bundles.min(other.bundles), self.bundles.max(other.bundles));
        let alike = |(a, b): (&TablePin, &TablePin)| {
            a.id == b.id && a.columns == b.columns && a.block_column == b.block_column
        };
        self.sources.len() == other.sources.len()
            && self.sources.iter().zip(&other.sources).all(alike)
            && self.splitting == other.splitting
            && more <= fewer.max(LEAST_SIZE) * MAX_SIZE_RATIO
    }
}

/// A span of a bundle, and the jobs that all need it.
pub(super) struct Assignment {
    pub bundle: BundleId,
    pub span: Span,
    pub jobs: Vec<JobId>,
}

impl Scans {
    /// How many bundles the run needs a lease on.
    pub fn needed_by(&self, run: &Run) -> u64 {
        run.seat.map_or(0, |seat| self.0[&seat.group].scan.needed_by(seat.index))
    }

    /// None unless another run could join it.
    pub(super) fn joins(&self, run: &Run) -> Option<Joins> {
        let group = &self.0[&run.seat?.group];
        (group.terms.is_some() && group.runs.contains(&None)).then_some(group.joins)
    }

    pub(super) fn raise_cost(&mut self, seat: Seat, bundle: BundleId, cost: u64) {
        self.group(seat).scan.raise_cost(bundle, cost);
    }

    fn group(&mut self, seat: Seat) -> &mut Group {
        self.0.get_mut(&seat.group).expect("a group stays while a run sits in it")
    }

    /// In the newest group that suits it and has such company.
    fn seat(
        &mut self,
        run: &RunId,
        terms: Option<Terms>,
        is_company: impl Fn(&RunId) -> bool,
        new_group: u64,
        now: Tick,
    ) -> Seat {
        let takes_it = |group: &Group| {
            group.terms.as_ref().zip(terms.as_ref()).is_some_and(|(its, ours)| its.suit(ours))
                && group.runs.contains(&None)
                && group.runs.iter().flatten().any(&is_company)
        };
        let id = self.0.iter().rfind(|(_, group)| takes_it(group)).map_or(new_group, |(id, _)| *id);
        let joins = Joins { first: now, latest: None };
        let group = self.0.entry(id).and_modify(|group| group.joins.latest = Some(now));
        let group = group.or_insert_with(|| Group { terms, joins, ..Group::default() });
        let index = group.runs.iter().position(Option::is_none).expect("it has a free seat");
        group.runs[index] = Some(run.clone());
        Seat { group: id, index }
    }

    fn update(&mut self, run: &Run, bundle: BundleId, heat: &Heat) {
        let (Some(seat), Some(inputs)) = (run.seat, &run.inputs) else { return };
        let need = match run.jobs.get(&bundle).map(Job::working) {
            _ if !run.wants(bundle) => Need::Nothing,
            None => Need::Shared,
            Some(Some(job))
                if !job.regrouping
                    && !job.recording
                    && !job.free(inputs.extent(bundle)).is_empty() =>
            {
                if job.alone {
                    Need::Alone
                } else {
                    Need::Shared
                }
            }
            Some(_) => Need::Nothing,
        };
        let cost =
            || inputs.weight(bundle).saturating_mul(heat.factor(inputs.main_table(), bundle));
        self.group(seat).scan.set(seat.index, bundle, need, cost);
    }
}

impl Scheduler {
    pub(crate) fn join_scan(&mut self, id: &RunId) {
        let new_group = self.next_serial();
        let run = &self.runs[id];
        let may_join = run.is_working() && run.seat.is_none() && self.active.contains(id);
        let Some(inputs) = run.inputs.clone().filter(|_| may_join) else { return };
        let function =
            run.function().filter(|_| self.config.share_scans && can_share(run, &inputs));
        let terms = function.map(|function| Terms {
            sources: function.sources.clone(),
            splitting: inputs.splitting,
            bundles: run.counts.total,
        });
        // The runs that are ending still have their seats, and would leave too few for the next.
        let is_company = |other: &RunId| !run.borrows_slots || self.runs[other].borrows_slots;
        let seat = self.scans.seat(id, terms, is_company, new_group, self.now.tick);
        let run = self.runs.get_mut(id).expect("it was just there");
        run.seat = Some(seat);

        run.record.start(self.now.tick);
        let filing = Filing { rest: run.spec.bundles.clone(), weights: Vec::new() };
        self.file(id, filing);
        if self.scans.0[&seat.group].runs.iter().flatten().count() > 1 {
            self.cut_for_late_run(id);
        }
    }

    /// A large run files its bundles over many steps, so that no other user waits for all of them.
    pub(crate) fn file_more(&mut self) {
        let filings = self.scans.0.values_mut().flat_map(|it| std::mem::take(&mut it.filings));
        for (id, filing) in filings.collect_vec() {
            self.file(&id, filing);
        }
    }

    fn file(&mut self, id: &RunId, mut filing: Filing) {
        let run = self.runs.get_mut(id).expect("a run leaves its scan before it ends");
        let (seat, inputs) = run.seat.zip(run.inputs.clone()).expect("it has joined a scan");
        let is_first = filing.weights.is_empty();
        for bundle in filing.rest.take_first(FILED_AT_ONCE).iter() {
            if run.has_work_in(bundle) {
                self.scans.update(run, bundle, &self.heat);
                let weight = inputs.weight(bundle);
                run.record.weight_left = run.record.weight_left.saturating_add(weight);
                filing.weights.push(weight);
            }
        }
        if is_first || filing.rest.is_empty() {
            run.record.learn_ordinary_weight(&mut filing.weights);
        }
        if filing.rest.is_empty() {
            self.put_sample_first(id);
        } else {
            self.scans.group(seat).filings.insert(id.clone(), filing);
            self.wake_at(self.now.tick + Duration::from_millis(1));
        }
    }

    pub(crate) fn leave_scan(&mut self, id: &RunId) {
        let Some(seat) = self.runs.get_mut(id).and_then(|run| run.seat.take()) else { return };
        let group = self.scans.group(seat);
        group.filings.remove(id);
        group.runs[seat.index] = None;
        if group.runs.iter().all(Option::is_none) {
            self.scans.0.remove(&seat.group);
        } else {
            group.scan.vacate(seat.index);
        }
    }

    /// For when the run's terms, or the bundles that it wants, have changed.
    pub(crate) fn change_scan(&mut self, id: &RunId) {
        self.leave_scan(id);
        self.join_scan(id);
    }

    /// Counts one sign that the run is bad company, and sends it off alone if there are many.
    pub(super) fn strike(&mut self, id: &RunId, blame: Blame) {
        if self.runs.get_mut(id).is_some_and(|run| run.record.strike(blame)) {
            self.out.count(Rare::RunUnshared);
            self.change_scan(id);
        }
    }

    /// A shared task's attempts report one by one. Were each span leased the moment that it fell
    /// free, each would be read alone.
    pub(super) fn wait_for_sharers(&mut self, id: &JobId) {
        if let Some(job) = self.runs.get_mut(&id.run).and_then(|run| run.needs(id)) {
            job.regrouping = true;
            self.fleet.regrouping.push_back((self.now.tick + REGROUP_WITHIN, id.clone()));
            self.refresh(&id.run, id.bundle);
        }
    }

    pub(crate) fn regroup(&mut self) {
        let Some(&(due, _)) = self.fleet.regrouping.front() else { return };
        if due > self.now.tick {
            return self.wake_at(due);
        }
        // All at once, since the last sharer's moment began later than the first one's.
        for (_, id) in std::mem::take(&mut self.fleet.regrouping) {
            let job = self.runs.get_mut(&id.run).and_then(|run| run.jobs.get_mut(&id.bundle));
            if let Some(job) = job.and_then(Job::working_mut) {
                job.regrouping = false;
                self.refresh(&id.run, id.bundle);
            }
        }
    }

    /// Must follow every change to a job's leases, results or stage.
    pub(crate) fn refresh(&mut self, id: &RunId, bundle: BundleId) {
        let run = self.runs.get_mut(id).expect("only an unfinished run's jobs change");
        if let Some(job) = run.job_mut(bundle).working().filter(|it| it.settled_as.is_none()) {
            let idle = job.leases.is_empty();
            run.show(bundle, if idle { BundleState::Pending } else { BundleState::Running });
        }
        self.scans.update(run, bundle, &self.heat);
    }

    /// The best span to lease for this run, with every other run that needs the same span.
    pub(super) fn next_piece(&self, lead: &Run) -> Option<Assignment> {
        let seat = lead.seat?;
        let group = &self.scans.0[&seat.group];
        let (bundle, readers) = group.scan.next_for(seat.index, self.expects_company(lead))?;
        let inputs = lead.inputs.as_ref()?;
        let extent = inputs.extent(bundle);
        let free = |run: &Run| match run.jobs.get(&bundle).and_then(Job::working) {
            Some(job) => job.free(extent),
            None => vec![Span { start: 0, end: extent }],
        };
        let runs = readers.filter_map(|index| group.runs[index].as_ref()).map(|id| &self.runs[id]);
        let reads_the_same =
            |run: &Run| run.inputs.as_ref().is_some_and(|its| its.agree_on(inputs, bundle));
        let mut runs =
            runs.filter(|run| self.may_ride_along(run) && reads_the_same(run)).collect_vec();
        // Less urgent runs ride along only while they are too few to double the task's time.
        let is_urgent = |run: &&Run| run.header.priority >= lead.header.priority;
        if 2 * runs.iter().copied().filter(is_urgent).count() < runs.len() {
            runs.retain(is_urgent);
        }
        let runs = runs.into_iter();
        let wants = runs.flat_map(|run| free(run).into_iter().map(move |span| (run, span)));
        let wants = wants.collect_vec();

        let wanting = |position| {
            wants.iter().filter(move |(_, span)| span.start <= position && position < span.end)
        };
        let starts = wants.iter().map(|(_, span)| span.start).dedup();
        let start = starts
            .filter(|start| wanting(*start).any(|(run, _)| run.seat == lead.seat))
            .min_by_key(|start| (Reverse(wanting(*start).count()), *start))?;
        // It ends wherever the set of runs that need it changes.
        let edges = wants.iter().flat_map(|(_, span)| [span.start, span.end]);
        let end = edges.filter(|edge| *edge > start).min()?;
        let jobs = wanting(start).map(|(run, _)| run.job_id(bundle)).collect();
        Some(Assignment { bundle, span: Span { start, end }, jobs })
    }
}

/// A function that sees a bundle whole, or a Python one, may need all of a slot's memory.
fn can_share(run: &Run, inputs: &Inputs) -> bool {
    inputs.splitting != Splitting::Never
        && run.function().is_some_and(|spec| spec.function.language == Language::Sql)
        && !run.record.alone
        && run.record.probes.is_none()
}
