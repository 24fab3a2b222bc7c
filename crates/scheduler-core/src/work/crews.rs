//! Chooses the jobs that do a span of a bundle together.
//!
//! A task's positions count the same for all of its jobs. A row-wise job, or a `transform` that is never
//! split, can count blocks too, but keeps to one way for as long as it has a result or a lease.

use std::cmp::Reverse;

use itertools::Itertools;
use rebundle_model::plan::Splitting;
use rebundle_model::{BundleId, JobId, Span, WorkerId};

use super::pieces::first_piece;
use super::sources::{Inputs, Part};
use crate::Scheduler;
use crate::job::Job;
use crate::run::Run;

/// A part of a bundle, and the jobs that all need it.
pub(super) struct Assignment {
    pub part: Part,
    pub jobs: Vec<JobId>,
    /// It was taken from the light end of its scan's order.
    pub is_light: bool,
}

impl Run {
    pub(super) fn is_row_wise(&self) -> bool {
        self.function().is_some_and(|function| function.splitting == Splitting::Rows)
    }

    /// Whether a task that is cut by blocks changes what its positions count.
    pub(super) fn has_two_units(&self) -> bool {
        self.is_row_wise()
            || self
                .function()
                .is_some_and(|it| it.is_transform() && it.splitting == Splitting::Never)
    }

    /// In a task of its own, or in one that `is_shared`.
    pub(super) fn may_be_split(&self, is_shared: bool) -> bool {
        self.inputs.as_ref().is_some_and(|inputs| inputs.splitting != Splitting::Never)
            && !(is_shared && self.is_transform())
    }

    pub(super) fn needs_whole_bundles(&self) -> bool {
        self.function().is_some_and(|function| function.has_query)
    }

    /// Whether nothing that its job has so far keeps it from a task that is cut in this way.
    pub(super) fn may_count(&self, bundle: BundleId, by_blocks: bool) -> bool {
        let job = self.jobs.get(&bundle).and_then(Job::working);
        !self.has_two_units() || job.is_none_or(|job| job.is_blank() || job.by_blocks == by_blocks)
    }
}

impl Scheduler {
    /// The best span to lease for this run, with every other run that needs the same span.
    pub(super) fn next_piece(&self, lead: &Run) -> Option<Assignment> {
        self.next_piece_on(lead, None)
    }

    /// Likewise, but of a bundle that is at home on that worker, if one is about as good.
    pub(super) fn next_piece_on(&self, lead: &Run, worker: Option<WorkerId>) -> Option<Assignment> {
        let cheapest = self.expects_company(lead)
            || self.wants_light_bundle(lead)
            || self.puts_off_pieces(lead);
        let (bundle, readers) = self.scans.next_for(lead.seat?, cheapest)?;
        let bundle =
            worker.and_then(|it| self.bundle_at_home(lead, bundle, it, cheapest)).unwrap_or(bundle);
        let riders = readers.map(|id| &self.runs[id]).filter(|run| self.may_ride_along(run));
        let mut riders = self.fit_transforms(lead, riders.collect(), bundle);
        self.part_on_hot_bundle(lead, &mut riders, bundle);
        let (mut runs, by_blocks) = crew(lead, &riders, bundle);
        // Less urgent runs ride along only while they are too few to double the task's time.
        let is_urgent = |run: &&Run| run.header.priority >= lead.header.priority;
        if 2 * runs.iter().copied().filter(is_urgent).count() < runs.len() {
            runs.retain(is_urgent);
        }
        let most = |run: &&Run| run.jobs.get(&bundle)?.working()?.most_sharers;
        if let Some(mut places) = runs.iter().filter_map(most).min() {
            runs.retain(|run| run.seat == lead.seat || (places > 1).then(|| places -= 1).is_some());
        }
        let extent = inputs(lead).extent(bundle, by_blocks);
        let free = |run: &Run| match run.jobs.get(&bundle).and_then(Job::working) {
            Some(job) => job.free(extent),
            None => vec![Span { start: 0, end: extent }],
        };
        let is_all_free = |run: &&Run| free(run) == [Span { start: 0, end: extent }];
        let shares_only_whole = |run: &Run| run.needs_whole_bundles() || run.is_transform();
        if shares_only_whole(lead) {
            runs.retain(|run| run.seat == lead.seat || is_all_free(run));
        } else if !runs.iter().all(is_all_free) {
            runs.retain(|run| !shares_only_whole(run));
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
        let end = edges.chain(lead.task_ends(bundle)).filter(|edge| *edge > start).min()?;
        let jobs = wanting(start).map(|(run, _)| run.job_id(bundle)).collect();
        let pieces = self.pieces_for(&wanting(start).map(|(run, _)| *run).collect_vec(), bundle);
        let span = first_piece(Span { start, end }, extent, pieces);
        Some(Assignment { part: Part { bundle, span, by_blocks }, jobs, is_light: cheapest })
    }
}

pub(super) fn inputs(run: &Run) -> &Inputs {
    run.inputs.as_ref().expect("a run with a seat has its inputs")
}

/// The riders that can be in one task with `lead`, and whether that is cut by blocks. It is only if
/// one of them needs that, since rows can be cut anywhere and need no counting.
fn crew<'a>(lead: &'a Run, riders: &[&'a Run], bundle: BundleId) -> (Vec<&'a Run>, bool) {
    let needs_blocks = |run: &Run| {
        inputs(run).splitting == Splitting::Blocks
            || run.is_transform() && riders.len() > 1
            || !run.may_count(bundle, false)
    };
    if lead.may_count(bundle, true) {
        let crew = linked(lead, riders, bundle, |run| run.may_count(bundle, true));
        if crew.iter().copied().any(needs_blocks) {
            return (crew, true);
        }
    }
    (linked(lead, riders, bundle, |run| !needs_blocks(run)), false)
}

/// The riders that share a table with `lead` or with each other, and agree on its files.
fn linked<'a>(
    lead: &'a Run,
    riders: &[&'a Run],
    bundle: BundleId,
    may_join: impl Fn(&Run) -> bool,
) -> Vec<&'a Run> {
    let mut rest = riders.iter().copied().filter(|run| may_join(run)).collect_vec();
    // A run that brings no new table agrees with whoever agrees with the earlier ones.
    let (mut crew, mut bringers) = (vec![lead], vec![inputs(lead)]);
    while let Some(at) =
        rest.iter().position(|run| bringers.iter().any(|it| it.overlaps(inputs(run))))
    {
        let run = rest.remove(at);
        if bringers.iter().all(|it| it.agree_on(inputs(run), bundle)) {
            let is_known = |table| bringers.iter().any(|it| it.reads(table));
            let brings_one = inputs(run).by_table(bundle).any(|(table, _)| !is_known(table));
            bringers.extend(brings_one.then(|| inputs(run)));
            crew.push(run);
        }
    }
    riders.iter().copied().filter(|run| crew.iter().any(|it| it.seat == run.seat)).collect()
}
