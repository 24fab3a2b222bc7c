//! Gives each free slot to the user who holds the fewest, and to that user's most urgent run.
//!
//! Slots held, and not tasks started, are what is evened out, so long tasks buy no larger share.
//! The runs in a shared task each hold a part of its slot. Among one user's runs of equal priority a
//! small one goes first: the others end no later for it, since its work is done either way.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::{UserName, WorkerId};

use super::sharing::Piece;
use crate::Scheduler;
use crate::run::Run;

/// So that a run's first moments on a large cluster keep no other event waiting.
const MAX_LEASES_PER_STEP: usize = 256;
/// Nearer the end, a queued task could be what another worker's idle slot needs.
const PLENTY_PER_SLOT: u64 = 2;
/// Fetching ahead saves a longer task nothing worth tying it to one worker for.
const LONGEST_PREFETCHED_MS: f64 = 10_000.0;
/// Otherwise every heartbeat of a full cluster would pay for the same decision.
const RECONSIDER_PREFETCH: Duration = Duration::from_millis(20);
/// A Python run keeps a slot until it is this far ahead in recent slot time. A slot has memory for
/// few interpreters, so runs that took turns by the bundle would start one for each.
const TURN_MS: i64 = 5000;

impl Scheduler {
    pub(crate) fn dispatch(&mut self) {
        // Until they are back, what looks free may be in their hands.
        if !self.fleet.expected.is_empty() {
            return;
        }
        for _ in 0..MAX_LEASES_PER_STEP {
            let Some((worker, would_wait)) = self.fleet.least_loaded() else { return };
            let piece = if would_wait {
                self.piece_to_prefetch(worker)
            } else {
                self.neediest_piece(worker)
            };
            let Some(piece) = piece else {
                if self.fleet.has_slots_to_lend() {
                    self.lend_slots();
                }
                return;
            };
            self.lease(worker, piece);
        }
        self.wake_at(self.now.tick);
    }

    fn neediest_piece(&self, worker: WorkerId) -> Option<Piece> {
        let run = self.wanting_runs().next().and_then(|_| self.neediest_run(worker))?;
        Some(self.next_piece(run).expect("a run that needs a lease has a free span"))
    }

    fn piece_to_prefetch(&mut self, worker: WorkerId) -> Option<Piece> {
        if self.now.tick < self.fleet.no_prefetch_until {
            return None;
        }
        let piece = self.may_prefetch().then(|| self.neediest_piece(worker)).flatten();
        let piece = piece.filter(|piece| self.is_short(piece));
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
        })
    }

    fn neediest_run(&self, worker: WorkerId) -> Option<&Run> {
        // Ties are all there is when users outnumber slots. They go to a user who is waiting for a
        // small run, and then by recent slot time.
        let vacated_by = self.fleet.workers[&worker].vacated_by.as_ref();
        let warm = vacated_by.and_then(|id| self.runs.get(id)).filter(|run| run.is_python());
        let usage = |run: &Run| {
            let turn = if warm.is_some_and(|warm| std::ptr::eq(warm, run)) { TURN_MS } else { 0 };
            (run.held, run.record.slot_time.recent(self.now.tick) as i64 - turn)
        };
        let mut users = BTreeMap::<&UserName, (u64, i64)>::new();
        for run in self.active.iter().map(|id| &self.runs[id]) {
            let ((held, time), user) = (usage(run), users.entry(&run.header.user).or_default());
            *user = (user.0 + held, user.1 + time);
        }
        let small = self.wanting_runs().filter(|run| run.is_small());
        let waited_for = small.map(|run| &run.header.user).collect_vec();
        self.wanting_runs().min_by_key(|run| {
            let (header, (held, time)) = (&run.header, users[&run.header.user]);
            let user = (held, !waited_for.contains(&&header.user), time, &header.user);
            (user, Reverse(header.priority), !run.is_small(), usage(run), header.submit)
        })
    }

    /// A queued task is a slot promised in advance, which is fair only among runs that would have
    /// shared it anyway.
    fn may_prefetch(&self) -> bool {
        let wanting = self.wanting_runs();
        // A small run keeps its few tasks free for the next run to share, and from behind long ones.
        let any_small = wanting.clone().any(Run::is_small);
        // A lone worker moves tasks between its slots by itself.
        let is_alone = self.fleet.workers.len() == 1 && !any_small;
        let plenty = if is_alone { 0 } else { self.fleet.slots * PLENTY_PER_SLOT };
        let one_user = wanting.clone().map(|run| &run.header.user).all_equal();
        let one_scan = wanting.clone().map(|run| run.seat.map(|seat| seat.group)).all_equal();
        // A queued task may go to any slot, and so away from its run's interpreter.
        let any_python = wanting.clone().any(Run::is_python);
        let mut wanting = wanting;
        !wanting.clone().any(|run| self.expects_company(run))
            && (one_user && !any_python && !any_small || one_scan)
            && wanting.clone().any(|run| self.scans.needed_by(run) > plenty)
            && wanting.all(|run| one_scan || self.scans.needed_by(run) > plenty)
    }

    fn is_short(&self, piece: &Piece) -> bool {
        let runs = piece.jobs.iter().map(|job| &self.runs[&job.run]);
        self.predict(runs, piece.bundle, piece.span)
            .is_some_and(|predicted| predicted.with_heat <= LONGEST_PREFETCHED_MS)
    }
}
