//! Groups the runs that can read their source together, and keeps each group's [`Scan`] in step
//! with its runs' jobs.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::runs::BundleState;
use rebundle_model::table::TablePin;
use rebundle_model::{BundleId, BundleSet, JobId, RunId, Tick};

use super::heat::Heat;
use super::outlook::Blame;
use super::scan::{MAX_SEATS, Need, Scan, rounded};
use crate::job::Job;
use crate::run::Run;
use crate::runs::Review;
use crate::{Rare, Scheduler};

/// A shared task is slower than a lone one, which a run with far fewer bundles would pay for
/// without saving the others anything.
const MAX_SIZE_RATIO: u64 = 8;
/// Likewise for one whose sources are far lighter than the others'.
const MAX_WEIGHT_RATIO: u64 = 16;
/// A run with at most this many bundles is over too soon to care.
const LEAST_SIZE: u64 = 4;
/// The bundles that one run files in its scan in one step.
const FILED_AT_ONCE: usize = 4096;
/// Likewise for all runs together, which takes about 40 ms.
const FILED_BY_ALL: usize = 12 * FILED_AT_ONCE;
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
    /// Of each of its runs. There are none if no other run may join.
    terms: BTreeMap<RunId, Terms>,
    /// By their seats.
    runs: Vec<Option<RunId>>,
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
    bundles: u64,
    /// Of a bundle.
    weight: u64,
    is_transform: bool,
}

impl Terms {
    fn common<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (&'a TablePin, &'a TablePin)> {
        self.sources.iter().cartesian_product(&other.sources).filter(|(a, b)| a.id == b.id)
    }

    /// Whether both can be in one task, which reads each table in one way.
    fn allow(&self, other: &Self) -> bool {
        let (fewer, more) = (self.bundles.min(other.bundles), self.bundles.max(other.bundles));
        self.common(other).all(|(a, b)| a.columns == b.columns && a.block_column == b.block_column)
            && more <= fewer.max(LEAST_SIZE) * MAX_SIZE_RATIO
    }

    /// Whether both would gain by it.
    fn suit(&self, other: &Self) -> bool {
        let (lighter, heavier) = (self.weight.min(other.weight), self.weight.max(other.weight));
        self.common(other).next().is_some() && heavier / MAX_WEIGHT_RATIO <= lighter
    }
}

impl Group {
    fn members(&self) -> impl Iterator<Item = &RunId> {
        self.runs.iter().flatten()
    }

    fn has_room(&self) -> bool {
        self.runs.len() < MAX_SEATS || self.runs.contains(&None)
    }

    fn takes(&self, terms: &Terms) -> bool {
        self.has_room()
            && self.terms.values().any(|its| its.suit(terms))
            && self.terms.values().all(|its| its.allow(terms))
    }

    /// Whether only their sources have kept them apart.
    fn could_absorb(&self, other: &Self) -> bool {
        let mut pairs = self.terms.values().cartesian_product(other.terms.values());
        self.members().chain(other.members()).count() < MAX_SEATS
            && pairs.all(|(ours, theirs)| ours.allow(theirs) && !ours.suit(theirs))
    }
}

impl Scans {
    /// How many bundles the run needs a lease on.
    pub fn needed_by(&self, run: &Run) -> u64 {
        run.seat.map_or(0, |seat| self.0[&seat.group].scan.needed_by(seat.index))
    }

    /// None unless another run could join it.
    pub(super) fn joins(&self, run: &Run) -> Option<Joins> {
        let group = &self.0[&run.seat?.group];
        (!group.terms.is_empty() && group.has_room()).then_some(group.joins)
    }

    pub(super) fn raise_cost(&mut self, seat: Seat, bundle: BundleId, cost: u64) {
        self.group(seat).scan.raise_cost(bundle, cost);
    }

    fn group(&mut self, seat: Seat) -> &mut Group {
        self.0.get_mut(&seat.group).expect("a group stays while a run sits in it")
    }

    /// The run's next bundle, and the runs that need it, itself included.
    pub(super) fn next_for(
        &self,
        seat: Seat,
        cheapest: bool,
    ) -> Option<(BundleId, impl Iterator<Item = &RunId>)> {
        let group = &self.0[&seat.group];
        // A task may not take all transforms, and the others must not leave a hot bundle until last.
        let by_cost = !cheapest && group.terms.values().any(|it| it.is_transform);
        let (bundle, readers) = group.scan.next_for(seat.index, cheapest, by_cost)?;
        Some((bundle, readers.filter_map(|index| group.runs[index].as_ref())))
    }

    pub(super) fn large_from(
        &self,
        seat: Seat,
        first: BundleId,
        cheapest: bool,
    ) -> impl Iterator<Item = BundleId> {
        self.0[&seat.group].scan.large_from(seat.index, first, cheapest)
    }

    fn seat(&mut self, run: &RunId, terms: Option<Terms>, id: u64, now: Tick) -> Seat {
        let joins = Joins { first: now, latest: None };
        let group = self.0.entry(id).and_modify(|group| group.joins.latest = Some(now));
        let group = group.or_insert_with(|| Group { joins, ..Group::default() });
        group.terms.extend(terms.map(|terms| (run.clone(), terms)));
        let index = group.runs.iter().position(Option::is_none).unwrap_or(group.runs.len());
        assert!(index < MAX_SEATS, "{run} joins a full group");
        group.runs.resize(group.runs.len().max(index + 1), None);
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
                    && (job.leases.is_empty() || !run.needs_whole_bundles())
                    && !job.free(inputs.extent(bundle, job.by_blocks)).is_empty() =>
            {
                if job.alone || run.is_transform() && !job.is_blank() {
                    Need::Alone
                } else {
                    Need::Shared
                }
            }
            Some(_) => Need::Nothing,
        };
        let cost = || {
            let factor = heat.factor(inputs.main_table(), bundle);
            rounded(inputs.weight(bundle).saturating_mul(factor), run.counts.total)
        };
        self.group(seat).scan.set(seat.index, bundle, need, cost);
    }
}

impl Scheduler {
    /// In the newest group that takes it. If it has sources of two groups, they become one.
    pub(crate) fn join_scan(&mut self, id: &RunId) {
        let new_group = self.next_serial();
        let run = &self.runs[id];
        let may_join = run.is_working() && run.seat.is_none() && self.active.contains(id);
        if !may_join || run.inputs.is_none() {
            return;
        }
        let terms = self.terms(run);
        // The runs that are ending still have their seats, and would leave too few for the next.
        let is_company = |other: &RunId| !run.borrows_slots || self.runs[other].borrows_slots;
        let takes_it = |(_, group): &(_, &Group)| {
            terms.as_ref().is_some_and(|it| group.takes(it)) && group.members().any(is_company)
        };
        let takers = self.scans.0.iter().rev().filter(takes_it).map(|(id, _)| *id).collect_vec();
        let group = takers.first().copied().unwrap_or(new_group);
        for other in takers.iter().skip(1) {
            if self.scans.0[&group].could_absorb(&self.scans.0[other]) {
                for member in self.scans.0[other].members().cloned().collect_vec() {
                    self.leave_scan(&member);
                    self.take_seat(&member, group);
                }
            }
        }
        self.take_seat(id, group);
    }

    fn terms(&self, run: &Run) -> Option<Terms> {
        let (function, inputs) = run.function().zip(run.inputs.as_ref())?;
        (self.config.share_scans && can_share(run)).then(|| Terms {
            sources: function.sources.clone(),
            bundles: run.counts.total,
            weight: inputs.mean_weight(),
            is_transform: function.is_transform(),
        })
    }

    fn take_seat(&mut self, id: &RunId, group: u64) {
        let seat = self.scans.seat(id, self.terms(&self.runs[id]), group, self.now.tick);
        let run = self.runs.get_mut(id).expect("it was just there");
        run.seat = Some(seat);

        run.record.start(self.now.tick);
        let filing = Filing { rest: run.due_jobs(), weights: Vec::new() };
        self.file(id, filing, FILED_AT_ONCE);
        if self.scans.0[&group].members().count() > 1 {
            self.cut_for_late_run(id);
        }
    }

    /// A large run files its bundles over many steps, so that no other user waits for all of them.
    pub(crate) fn file_more(&mut self) {
        let filings = self.scans.0.values_mut().flat_map(|it| std::mem::take(&mut it.filings));
        let filings = filings.collect_vec();
        let share = (FILED_BY_ALL / filings.len().max(1)).clamp(1, FILED_AT_ONCE);
        for (id, filing) in filings {
            self.file(&id, filing, share);
        }
    }

    fn file(&mut self, id: &RunId, mut filing: Filing, most: usize) {
        let run = self.runs.get_mut(id).expect("a run leaves its scan before it ends");
        let (seat, inputs) = run.seat.zip(run.inputs.clone()).expect("it has joined a scan");
        let is_first = filing.weights.is_empty();
        for bundle in filing.rest.take_first(self.config.bundles_per_step.unwrap_or(most)).iter() {
            if run.has_work_in(bundle) {
                self.scans.update(run, bundle, &self.heat);
                let weight = inputs.weight(bundle);
                run.record.weight_left = run.record.weight_left.saturating_add(weight);
                filing.weights.push(weight);
            }
        }
        if filing.rest.is_empty() {
            let drawn = run.spot_check().into_iter().flat_map(|check| &check.draws);
            drawn.for_each(|(bundle, _)| self.scans.raise_cost(seat, *bundle, u64::MAX));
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
        group.terms.remove(id);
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

    /// Whether another run of its scan has only its last tasks left. A shared task's jobs are sealed
    /// one by one, as their uploads end.
    pub(crate) fn sharers_are_ending(&self, run: &Run) -> bool {
        let members = run.seat.into_iter().flat_map(|seat| self.scans.0[&seat.group].members());
        members.filter(|id| *id != run.id()).map(|id| &self.runs[id]).any(|other| {
            self.scans.needed_by(other) == 0
                && (other.unsealed() > 0 || self.catalog.queue.is_recording())
        })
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
        if run.has_work_in(bundle)
            && let Some(job) = run.job_mut(bundle).working().filter(|it| it.settled_as.is_none())
            && bundle.as_partial().is_none()
        {
            let idle = job.leases.is_empty() && !matches!(job.review, Review::Asked(_));
            run.show(bundle, if idle { BundleState::Pending } else { BundleState::Running });
        }
        self.scans.update(run, bundle, &self.heat);
    }
}

fn can_share(run: &Run) -> bool {
    run.function()
        .is_some_and(|it| it.can_share() && it.sources.iter().map(|it| it.id).all_unique())
        && run.staging().is_none()
        && !run.record.alone
        && run.record.probes.is_none()
}
