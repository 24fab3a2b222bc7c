//! Gives each free slot to the user who holds the fewest for their weight, and to that user's most urgent run.
//!
//! Slots held, and not tasks started, are what is evened out, so long tasks buy no larger share.
//! A task that is queued on a worker gets the slot that it would have got once it fell free.
//! The runs in a shared task each hold a part of its slot. Among one user's runs of equal priority a
//! small one goes first: the others end no later for it, since its work is done either way.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::{JobId, UserName, WorkerId};

use super::crews::Assignment;
use crate::Scheduler;
use crate::job::WHOLE_SLOT;
use crate::run::Run;

/// So that a run's first moments on a large cluster keep no other event waiting.
const MAX_LEASES_PER_STEP: usize = 256;
/// Nearer the end, a queued task could be what another worker's idle slot needs.
const PLENTY_PER_SLOT: u64 = 2;
/// Fetching ahead saves a longer task nothing worth tying it to one worker for.
const LONGEST_PREFETCHED_MS: f64 = 10_000.0;
/// A worker moves a queued task to whichever slot frees first. One this many times as long as
/// another scan's tasks would take that scan's slots.
const LONGEST_PREFETCHED_FACTOR: f64 = 3.0;
/// Otherwise every heartbeat of a full cluster would pay for the same decision.
const RECONSIDER_PREFETCH: Duration = Duration::from_millis(20);

impl Scheduler {
    pub(crate) fn dispatch(&mut self) {
        for _ in 0..MAX_LEASES_PER_STEP {
            if self.fleet.by_load().next().is_none() {
                return;
            }
            let Some((worker, piece)) = self.next_lease() else {
                if self.fleet.expected.is_empty() && self.fleet.has_slots_to_lend() {
                    self.lend_slots();
                }
                return self.wake_for_waiting_scans();
            };
            self.lease(worker, piece);
        }
        self.wake_at(self.now.tick);
    }

    fn next_lease(&mut self) -> Option<(WorkerId, Assignment)> {
        // Otherwise what the least loaded worker is not given, no other would be.
        let is_choosy = self.wanting_runs().any(|run| run.record.fitness.is_choosy(self.now.tick));
        let idle = self.fleet.idle_workers().take(if is_choosy { usize::MAX } else { 1 });
        let found = { idle }.find_map(|worker| Some((worker, self.neediest_piece(worker, &[])?)));
        if let Some((worker, piece)) = found {
            return Some((self.nearest(worker, &piece), piece));
        }
        let (worker, _) = self.fleet.by_load().next().filter(|(_, would_wait)| *would_wait)?;
        Some((worker, self.piece_to_prefetch(worker)?))
    }

    /// `leaving` are the jobs that have the slot for now.
    fn neediest_piece(&self, worker: WorkerId, leaving: &[JobId]) -> Option<Assignment> {
        let run = self.wanting_runs().next().and_then(|_| self.neediest_run(worker, leaving))?;
        Some(
            self.next_piece_on(run, Some(worker))
                .expect("a run that needs a lease has a free span"),
        )
    }

    fn piece_to_prefetch(&mut self, worker: WorkerId) -> Option<Assignment> {
        if self.now.tick < self.fleet.no_prefetch_until {
            return None;
        }
        let piece = self.may_prefetch().then(|| {
            let mut slots = self.fleet.unfollowed(worker).unique_by(|(_, task)| task.first_run());
            slots.find_map(|(_, task)| {
                self.neediest_piece(worker, &task.jobs).filter(|piece| self.is_short(piece))
            })
        });
        let piece = piece.flatten();
        if piece.is_none() {
            self.fleet.no_prefetch_until = self.now.tick + RECONSIDER_PREFETCH;
        }
        piece
    }

    /// The runs that would take a slot now.
    pub(super) fn wanting_runs(&self) -> impl Iterator<Item = &Run> + Clone {
        let lends = self.fleet.has_slots_to_lend()
            && self.placed_runs().all(|run| self.scans.needed_by(run) == 0);
        let runs = self.active.iter().map(|id| &self.runs[id]);
        runs.filter(move |run| {
            (lends || !run.borrows_slots)
                && self.scans.needed_by(run) > 0
                && self.backlog_has_room(run)
                && self.store_has_room(run)
                && self.knows_all_leases(run)
        })
    }

    /// Until an earlier scheduler's workers are back, what looks free of its runs may be in their hands.
    pub(crate) fn knows_all_leases(&self, run: &Run) -> bool {
        self.fleet.expected.is_empty() || run.header.submit.epoch == self.epoch
    }

    fn neediest_run(&self, worker: WorkerId, leaving: &[JobId]) -> Option<&Run> {
        // Ties are all there is when users outnumber slots. They go to a user who is waiting for a
        // small run, and then by recent slot time.
        let usage = |run: &Run| {
            let leaves = leaving.iter().any(|job| job.run == *run.id());
            let freed = if leaves { WHOLE_SLOT / leaving.len() as u64 } else { 0 };
            let held = self.fleet.held_by(run).saturating_sub(freed);
            (held, run.record.slot_time.recent(self.now.tick) as i64)
        };
        let mut users = BTreeMap::<&UserName, (u64, i64)>::new();
        for run in self.active.iter().map(|id| &self.runs[id]) {
            let ((held, time), user) = (usage(run), users.entry(&run.header.user).or_default());
            *user = (user.0 + held, user.1 + time);
        }
        let small = self.wanting_runs().filter(|run| run.is_small());
        let waited_for = small.map(|run| &run.header.user).collect_vec();
        let ready = self.wanting_runs().filter(|run| !self.waits_for_burst(run));
        ready.filter(|run| self.suits(worker, run)).min_by_key(|run| {
            let (header, (held, time)) = (&run.header, users[&run.header.user]);
            let weight = self.config.weight_of(&header.user);
            let (held, time) = (held / u64::from(weight), time / i64::from(weight));
            let user = (held, !waited_for.contains(&&header.user), time, &header.user);
            (user, Reverse(header.priority), !run.is_small(), usage(run), header.submit)
        })
    }

    fn may_prefetch(&self) -> bool {
        let mut wanting = self.wanting_runs();
        // A small run keeps its few tasks free for the next run to share, and from behind long ones.
        let any_small = wanting.clone().any(Run::is_small);
        // A lone worker moves tasks between its slots by itself.
        let is_alone = self.fleet.workers.len() == 1 && !any_small;
        let plenty = if is_alone { 0 } else { self.fleet.slots * PLENTY_PER_SLOT };
        let one_scan = || wanting.clone().map(|run| run.seat.map(|seat| seat.group)).all_equal();
        (!any_small || one_scan())
            && !wanting.clone().any(|run| self.expects_company(run))
            && wanting.any(|run| self.scans.needed_by(run) > plenty)
    }

    fn is_short(&self, piece: &Assignment) -> bool {
        let runs = piece.jobs.iter().map(|job| &self.runs[&job.run]);
        let Some(predicted) = self.predict(runs, piece.part) else { return false };
        let mut scans = BTreeMap::<_, f64>::new();
        for run in self.wanting_runs() {
            if let Some((seat, ms)) = run.seat.zip(run.record.ordinary_ms()) {
                *scans.entry(seat.group).or_default() += ms;
            }
        }
        predicted.with_heat <= LONGEST_PREFETCHED_MS
            && scans.values().all(|ms| predicted.ordinary <= ms * LONGEST_PREFETCHED_FACTOR)
    }
}
