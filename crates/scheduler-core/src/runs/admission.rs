//! Which runs may work. At most `max_active` do, and `max_riders` that share their scans. The others wait in a queue of bounded length.
//!
//! The queue takes users in turn, and each user's runs by priority and then by age.
//!
//! A run keeps its place until it has settled, which is some time after it has handed out its last
//! task. Slots that would stand idle meanwhile are lent to the head of the queue. Those runs stay
//! queued, and there are never more of them than there are places.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::{Problem, ProblemKind, RunId, UserName};

use crate::run::Run;
use crate::stored::Header;
use crate::{Rare, Scheduler};

/// A run with this many bundles to go hardly notices stepping aside for a small one.
const LONG_RUN_BUNDLES: u64 = 1000;
/// Small runs may take one in this many active places from long runs.
const PLACES_PER_SMALL_RUN: usize = 8;
/// Starting a run files each of its bundles, and every lease waits meanwhile. So runs begin to
/// borrow together only until they have this many, which is also work enough for any cluster.
const BUNDLES_STARTED_AT_ONCE: u64 = 20_000;
/// An unfinished run keeps its function and ABI files in memory. This is for one user's.
const FUNCTION_BYTES_PER_USER: usize = 128 << 20;
/// For everybody's. Past it, only users who have under [`FEW_FUNCTION_BYTES`] get in.
const FUNCTION_BYTES: usize = 256 << 20;
const FEW_FUNCTION_BYTES: usize = 1 << 20;
/// For a resume, whose order follows once the catalog has answered.
const PLACE_KEPT: Duration = Duration::from_mins(1);

impl Scheduler {
    /// Whether there is room for one more run of this user's.
    pub fn admits(&self, user: &UserName) -> Result<(), Problem> {
        let config = &self.config;
        let own = self.runs.values().filter(|run| run.header.user == *user);
        let (own_bytes, own) = (own.clone().map(function_bytes).sum::<usize>(), own.count());
        let kept = self.resuming.keys().filter_map(|id| self.ended.get(id));
        let kept = kept.filter(|header| !header.closing);
        let own = own + kept.clone().filter(|header| header.user == *user).count();
        let all = self.runs.len() + kept.count();
        let reason = if all >= config.max_active.saturating_add(config.max_queued) {
            format!(
                "the cluster is full: it takes {} active and {} queued runs",
                config.max_active, config.max_queued
            )
        } else if own >= config.max_per_user {
            format!("`{user}` has {own} unfinished runs, the most that one user may")
        } else if own_bytes >= FUNCTION_BYTES_PER_USER {
            let limit = FUNCTION_BYTES_PER_USER >> 20;
            format!(
                "`{user}` has {limit} MiB of functions in unfinished runs, the most that one user may"
            )
        } else if own_bytes >= FEW_FUNCTION_BYTES
            && self.runs.values().map(function_bytes).sum::<usize>() >= FUNCTION_BYTES
        {
            format!(
                "the cluster is full: its unfinished runs have {} MiB of functions",
                FUNCTION_BYTES >> 20
            )
        } else {
            return Ok(());
        };
        Err(Problem::new(ProblemKind::Overloaded, reason)
            .hint("nothing was started; submit it again when a run has ended"))
    }

    /// Likewise for a run that has ended.
    pub(super) fn readmits(&self, header: &Header) -> Result<(), Problem> {
        if self.resuming.contains_key(&header.run) { Ok(()) } else { self.admits(&header.user) }
    }

    pub(super) fn keep_place_for(&mut self, id: &RunId) {
        self.resuming.insert(id.clone(), self.awake + PLACE_KEPT);
    }

    pub(crate) fn review_queue(&mut self) {
        while mem::take(&mut self.queue_changed) {
            let (queue, suspects) = self.queue();
            let room = self
                .config
                .max_active
                .saturating_sub(self.placed_runs().filter(|it| !it.rides).count());
            let riders = self.riders(&queue);
            if !riders.is_empty() {
                riders.iter().for_each(|id| self.admit(id, true));
                continue;
            }
            for (place, id) in (1..).zip(queue.iter().skip(room).chain(&suspects)) {
                let run = self.runs.get_mut(id).expect("the queue is made of runs");
                if run.queue_position.replace(place).is_none() {
                    self.out.count(Rare::Queued);
                }
            }
            if room > 0 {
                // Those behind it may then be able to ride.
                let at_once = if self.config.max_riders > 0 { 1 } else { room };
                queue.iter().take(at_once).for_each(|id| self.admit(id, false));
            } else if let Some(small) = queue.iter().find(|id| self.runs[*id].is_small()) {
                self.make_way_for(small);
            }
        }
    }

    /// Those of the queue that would add no scan, as far as there is room for them.
    fn riders(&self, queue: &[RunId]) -> Vec<RunId> {
        let riding = self.placed_runs().filter(|it| it.rides).count();
        let room = self.config.max_riders.saturating_sub(riding);
        let can_ride = |id: &&RunId| {
            self.config.share_scans && self.placed_runs().any(|it| it.could_carry(&self.runs[*id]))
        };
        queue.iter().filter(can_ride).take(room).cloned().collect()
    }

    /// The runs that hold one of the `max_active` places, or ride with one that does.
    pub(crate) fn placed_runs(&self) -> impl Iterator<Item = &Run> + Clone {
        self.active.iter().map(|id| &self.runs[id]).filter(|run| !run.borrows_slots)
    }

    /// For when slots are idle. Runs start together, so that they can share their reads.
    pub(crate) fn lend_slots(&mut self) {
        let has_handed_out_all = |id| {
            let run: &Run = &self.runs[id];
            let is_starting = run.is_working() && run.seat.is_none() && run.unsealed() > 0;
            !is_starting && self.scans.needed_by(run) == 0
        };
        if self.runs.len() == self.active.len() || !self.active.iter().all(has_handed_out_all) {
            return;
        }
        let borrowers = self.active.len() - self.placed_runs().count();
        let room = self.config.max_active.saturating_sub(borrowers);
        if room == 0 {
            return;
        }
        // A rollback needs no slot.
        let could_borrow =
            |id: &RunId| !self.active.contains(id) && self.runs[id].function().is_some();
        let mut bundles = 0;
        for id in self.queue().0.into_iter().filter(could_borrow).take(room).collect_vec() {
            if bundles >= BUNDLES_STARTED_AT_ONCE {
                break;
            }
            bundles += self.runs[&id].unsealed();
            self.out.count(Rare::BorrowedIdleSlots);
            self.runs.get_mut(&id).expect("the queue is made of runs").borrows_slots = true;
            self.active.insert(id.clone());
            self.start(&id);
            self.wake_at(self.now.tick);
        }
    }

    /// Those that may have a place, and those that wait for another that is suspected of panics.
    fn queue(&self) -> (Vec<RunId>, Vec<RunId>) {
        let mut suspect = self.active.iter().find(|id| self.panics.is_suspect(id)).cloned();
        let mut turns = BTreeMap::<&UserName, usize>::new();
        let mut take_turn = |user| {
            let turn = turns.entry(user).or_default();
            *turn += 1;
            *turn
        };
        for run in self.placed_runs() {
            take_turn(&run.header.user);
        }
        self.runs
            .values()
            .filter(|run| {
                run.is_working() && (run.borrows_slots || !self.active.contains(run.id()))
            })
            .map(|run| &run.header)
            .sorted_by_key(|run| (!run.started, Reverse(run.priority), run.submit))
            .map(|run| (!run.started, take_turn(&run.user), run.submit, run.run.clone()))
            .sorted()
            .map(|(.., id)| id)
            .partition(|id| {
                !self.panics.is_suspect(id) || suspect.get_or_insert_with(|| id.clone()) == id
            })
    }

    fn admit(&mut self, id: &RunId, rides: bool) {
        let run = self.runs.get_mut(id).expect("the queue is made of runs");
        (run.queue_position, run.borrows_slots, run.rides) = (None, false, rides);
        if !mem::replace(&mut run.header.started, true) {
            self.out.write(run.header.save());
        }
        self.active.insert(id.clone());
        self.queue_changed = true;
        self.start(id);
    }

    /// Swaps a small run with the newest long one, which keeps its leases and waits at the front of
    /// the queue. Neither limit is passed.
    fn make_way_for(&mut self, small: &RunId) {
        let is_long =
            |run: &&Run| run.is_working() && !run.rides && run.counts.pending >= LONG_RUN_BUNDLES;
        let allowed = self.config.max_active / PLACES_PER_SMALL_RUN;
        if self.placed_runs().filter(|run| run.is_small() && !run.rides).count() < allowed
            && let Some(long) =
                self.placed_runs().filter(is_long).max_by_key(|run| run.header.submit)
        {
            let long = long.id().clone();
            self.out.count(Rare::GaveWayToSmallRun);
            self.active.remove(&long);
            self.leave_scan(&long);
            self.admit(small, false);
        }
    }
}

fn function_bytes(run: &Run) -> usize {
    run.function().map_or(0, |spec| {
        spec.replay.iter().map(|it| &it.function).chain([&spec.function]).map(|it| it.bytes()).sum()
    })
}

impl Run {
    /// Whether the other would probably sit in this one's scan. Its listings are not here yet to tell.
    fn could_carry(&self, other: &Self) -> bool {
        let shared_source = |run: &Self| {
            let spec = run.function().filter(|_| run.staging().is_none())?;
            Some(spec.sources.first().filter(|_| spec.can_share())?.id)
        };
        self.is_working()
            && shared_source(self).is_some_and(|it| shared_source(other) == Some(it))
            && self.spec.bundles.intersects(&other.spec.bundles)
    }
}
