//! Sets an admitted run to work, and spares it the bundles that newer runs have taken.

use std::mem;
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::job::Manifest;
use rebundle_model::table::{Listing, TablePin};
use rebundle_model::worker_link::Failure;
use rebundle_model::{BundleId, RunId};

use crate::meter::Meter;
use crate::run::Run;
use crate::stored::Header;
use crate::work::Listed;
use crate::{Rare, Scheduler};

/// Between this many and twice as many of an undo's jobs are sealed, which fills the link.
const RESTORES_AT_ONCE: usize = 4000;

impl Scheduler {
    /// Does nothing until the run is admitted and its sources' listings and digests are here.
    pub(crate) fn start(&mut self, id: &RunId) {
        if !self.panics.is_parked(id) {
            self.for_run(id.clone(), |it| it.start_if_ready(id));
        }
    }

    fn start_if_ready(&mut self, id: &RunId) {
        let Some(run) = self.runs.get(id) else { return };
        if !run.is_working()
            || !self.active.contains(id)
            || run.seat.is_some()
            || run.to_restore.is_some()
            || self.fail_if_it_panics(id)
            || !self.guard_newer_runs(id)
        {
            return;
        }
        // Until it has its inputs, results wait too.
        if !self.fetch_digests(id) {
            return;
        }
        let run = self.runs.get_mut(id).expect("it was just there");
        if let Some(function) = run.function().filter(|_| run.inputs.is_none()) {
            let Some(inputs) = self.sources.inputs((function, &run.spec.bundles), &mut self.out)
            else {
                return;
            };
            run.inputs = Some(inputs);
        }

        run.settling = Meter::new(self.now.tick);

        self.note_rivals(id);
        self.yield_overtaken(id);
        self.recover_reviews(id);
        self.recover_held_back(id);
        let run = self.runs.get_mut(id).expect("sealing ends no run");
        if run.function().is_none() {
            run.to_restore = Some(run.spec.bundles.clone());
            // Resuming a run that was rolled back would leave the table half one, half the other.
            let undone = mem::take(&mut run.header.undoes);
            if !undone.is_empty() {
                self.out.write(run.header.save());
            }
            return undone.iter().for_each(|it| self.begin_closing(it));
        }
        for (worker, result) in mem::take(&mut run.early) {
            self.on_result(worker, result);
        }
        // Those may have been the last that a diff needed.
        if !self.runs[id].is_working() {
            return;
        }
        self.join_scan(id);
        self.begin_recheck(id);
        self.review_stages(id);
    }

    /// An undo's jobs need no worker. They are sealed as the catalog settles them, so that neither
    /// one step nor the backlog, which holds up other runs, grows with the undo.
    pub(crate) fn seal_restores(&mut self) {
        let at_once = self.config.bundles_per_step.unwrap_or(RESTORES_AT_ONCE);
        let has_room = |run: &&mut Run| run.is_working() && run.sealed <= at_once as u64;
        let next_slice = |run: &mut Run| {
            let rest = run.to_restore.as_mut().filter(|rest| !rest.is_empty())?;
            Some((run.header.run.clone(), rest.take_first(at_once)))
        };
        while let Some((id, slice)) = self.runs.values_mut().filter(has_room).find_map(next_slice) {
            for bundle in slice.iter() {
                if self.runs[&id].is_unsealed(bundle) {
                    self.seal(&id, bundle, Manifest::Restore);
                }
            }
        }
    }

    pub(crate) fn on_listing(&mut self, listed: Listed, listing: Option<Arc<Listing>>) {
        let Some(listing) = listing else { return self.on_listing_gone(listed) };
        self.sources.arrived(listed, listing);
        for id in self.active.clone() {
            self.start(&id);
        }
    }

    /// No bundle can be made without it. A resumed run looks for it again.
    fn on_listing_gone(&mut self, listed @ ((table, version), _): Listed) {
        if !self.sources.stop_awaiting(listed) {
            return;
        }
        for id in self.active.clone() {
            let run = &self.runs[&id];
            let waiting = run.function().filter(|_| run.is_working() && run.inputs.is_none());
            let is_it = |pin: &&TablePin| (pin.id, pin.version) == (table, version);
            let Some(pin) = waiting.and_then(|it| it.pins().find(is_it)) else { continue };
            let cause = format!(
                "the catalog has lost the list of the files of `{}` that this run pinned; \
                 submit the function again",
                pin.name
            );
            self.yield_overtaken(&id);
            self.give_up_rest(&id, Failure { cause, detail: None });
            self.end_if_finished(&id);
        }
    }

    /// For a run that starts. It spares each commit of the others a walk over all runs.
    fn note_rivals(&mut self, id: &RunId) {
        let own = self.runs[id].header.clone();
        let has_older_runs = self.runs.values().any(|it| is_older(&it.header, &own));
        for run in self.runs.values_mut() {
            run.has_older_runs |= is_older(&own, &run.header);
        }
        self.runs.get_mut(id).expect("it was just there").has_older_runs = has_older_runs;
    }

    /// Yields the bundles that newer runs are known to have committed in this run's target.
    fn yield_overtaken(&mut self, id: &RunId) {
        let run = &self.runs[id];
        let newer = self.runs.values().filter(|other| is_older(&run.header, &other.header));
        let overtaken = run.header.overtaken.iter().chain(newer.flat_map(Run::committed));
        for bundle in overtaken.collect_vec() {
            self.yield_bundle(id, bundle);
        }
    }

    /// Tells the running older runs that `newer` has committed this bundle.
    pub(crate) fn overtake(&mut self, newer: &RunId, bundle: BundleId) {
        let newer = &self.runs[newer];
        let older = self.runs.values().take_while(|_| newer.has_older_runs);
        let older = older.filter(|it| is_older(&it.header, &newer.header)).map(Run::id);
        for id in older.filter(|id| self.active.contains(*id)).cloned().collect_vec() {
            self.yield_bundle(&id, bundle);
        }
    }

    /// Only the catalog may say `superseded`, so the job is sealed with nothing and sent.
    fn yield_bundle(&mut self, id: &RunId, bundle: BundleId) {
        let run = &self.runs[id];
        if run.is_working() && run.spec.bundles.contains(bundle) && run.is_unsealed(bundle) {
            self.out.count(Rare::Yielded);
            self.seal(id, bundle, Manifest::Yield);
        }
    }
}

/// Whether both write rows to one table, and `run` comes first in the catalog's order.
pub(super) fn is_older(run: &Header, other: &Header) -> bool {
    let both = run.opened.as_ref().zip(other.opened.as_ref());
    [run, other].iter().all(|it| it.is_ordered())
        && both.is_some_and(|(run, other)| run.table == other.table && run.seq < other.seq)
}
