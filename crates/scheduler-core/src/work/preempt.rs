//! Frees slots for runs that hold less than their share, when long tasks would keep them waiting.
//!
//! Shares are reckoned for each scan, since its next task will serve all of its runs. A long task may keep
//! that one from coming, so the runs that none of a scan's long tasks serve have a share of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use rebundle_model::{RunId, TaskId};

use super::fleet::Task;
use crate::job::WHOLE_SLOT;
use crate::run::Run;
use crate::{Rare, Scheduler};

/// Slots that free themselves this soon are waited for.
const SOON_MS: f64 = 400.0;
/// The same on a slow store, where a cut's second piece fetches its row party again. One task is
/// still cut for a run that has no slot.
const SOON_ON_A_SLOW_STORE_MS: f64 = 10_000.0;
const TAKE_BACK_AFTER: Duration = Duration::from_millis(700);
/// Until the next round at least, which would only take it back again.
pub(super) const NO_PREFETCH_FOR: Duration = Duration::from_millis(250);
/// Work that cannot be split is thrown away only for a run that has been short of slots this long.
const REVOKE_AFTER: Duration = Duration::from_secs(1);
/// An attempt at a job that has had more is left alone, so that the job is sure to finish. Of those that are
/// stuck, only each party's oldest is.
const MAX_REVOCABLE_ATTEMPTS: u32 = 2;
/// Older work is thrown away only for a run that has no slot at all.
const YOUNG_MS: f64 = 30_000.0;
/// The rank of the evictions that are tried last.
const LOSES_WORK: u8 = 2;

/// A task is long once it has run for this time, and stuck once it has stood still for it.
const LONG: Duration = Duration::from_secs(5);

/// The runs that have one share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Party {
    scan: u64,
    is_in_long_tasks: bool,
}

/// The runs that a long task serves.
struct InLongTasks(BTreeSet<RunId>);

impl InLongTasks {
    fn party_of(&self, run: &Run) -> Option<Party> {
        Some(Party { scan: run.seat?.group, is_in_long_tasks: self.0.contains(run.id()) })
    }
}

/// In slots.
#[derive(Clone, Copy, Default)]
struct Share {
    held: f64,
    due: f64,
    /// What a small run may take besides, from its user's long runs, where that loses no work.
    ahead: f64,
}

impl Share {
    fn shortfall(self) -> f64 {
        (self.due + self.ahead - self.held + 0.01).floor().max(0.0)
    }

    /// The part of the shortfall that is worth throwing work away for.
    fn dire_shortfall(self) -> f64 {
        Self { ahead: 0.0, ..self }.shortfall()
    }
}

enum Eviction {
    Revoke,
    Cut { left_ms: f64 },
}

impl Scheduler {
    pub(super) fn preempt(&mut self) {
        let long = self.runs_in_long_tasks();
        let mut shares = self.shares(&long);
        let now = self.now.tick;
        let (mut starved_since, mut has_nothing) = (now, false);
        for id in &self.active {
            let run = self.runs.get_mut(id).expect("an active run is unfinished");
            let share = long.party_of(run).map(|party| shares[&party]);
            let share = share.filter(|share| share.dire_shortfall() > 0.0);
            run.record.starved_since = share.map(|_| run.record.starved_since.unwrap_or(now));
            starved_since = starved_since.min(run.record.starved_since.unwrap_or(now));
            has_nothing |= share.is_some_and(|share| share.held == 0.0);
        }
        let mut wanted = shares.values().map(|share| share.shortfall()).sum::<f64>() as usize;
        let mut dire = shares.values().map(|share| share.dire_shortfall()).sum::<f64>() as usize;
        // A lone scan seems short of a slot between a task's last result and its end.
        let has_rival = || {
            shares.len() > 1
                || self.live_tasks().any(|(id, it)| self.parties_of(id, it, &long).next().is_none())
        };
        if wanted == 0 || !has_rival() {
            return;
        }
        let waiting = self.live_tasks().filter(|(_, task)| task.waiting);
        let waiting = waiting.map(|(id, _)| id).collect_vec();
        // Queued tasks even out a passing shortfall by themselves.
        let is_urgent = has_nothing || self.wanting_runs().any(Run::is_small);
        if !waiting.is_empty() && !is_urgent && now - starved_since < TAKE_BACK_AFTER {
            return;
        }
        self.fleet.no_prefetch_until = now + NO_PREFETCH_FOR;
        waiting.into_iter().for_each(|id| self.take_back(id));

        let may_waste = now - starved_since >= REVOKE_AFTER;
        let mut candidates = Vec::new();
        let mut needs_a_first = has_nothing && !self.live_tasks().any(|it| self.is_splitting(it.1));
        let (mut seen, mut may_drop_a_transfer) = (BTreeSet::new(), true);
        for (&id, task) in self.fleet.tasks.iter().filter(|(_, task)| task.is_running()) {
            let party = self.parties_of(id, task, &long).min();
            let is_oldest = seen.insert(party);
            if party.is_some_and(|party| !is_over(shares[&party])) {
                continue;
            }
            let outlook = self.outlook(id, task);
            let ends_soon = outlook.is_known() && outlook.left <= SOON_MS;
            let is_unwanted = self.leased_runs(id, task).next().is_none();
            // Neither a cut nor a forecast frees the slot of one that hangs, or waits out an outage.
            let is_stuck = has_nothing && !is_unwanted && !task.backup && now - task.moved >= LONG;
            if is_stuck && may_waste && (!is_oldest || self.is_revocable(id, task)) {
                if !self.has_a_slow_store(id) || std::mem::take(&mut may_drop_a_transfer) {
                    candidates.push((LOSES_WORK, outlook.elapsed, id, party, Eviction::Revoke));
                }
            } else if is_unwanted || !is_stuck && (self.is_splitting(task) || ends_soon) {
                // The oldest tasks come first, so on a large cluster this is soon reached.
                (wanted, dire) = (wanted - 1, dire.saturating_sub(1));
                if wanted == 0 {
                    return;
                }
                if let Some(share) = party.and_then(|party| shares.get_mut(&party)) {
                    share.held -= 1.0;
                }
            } else if task.backup {
                candidates.push((0, 0.0, id, party, Eviction::Revoke));
            } else if self.is_splittable(id, task) {
                let costs_more =
                    outlook.left < SOON_ON_A_SLOW_STORE_MS && self.has_a_slow_store(id);
                if self.can_split(id, task)
                    && outlook.left > SOON_MS
                    && (!costs_more || std::mem::take(&mut needs_a_first))
                {
                    let cut = Eviction::Cut { left_ms: outlook.left };
                    candidates.push((1, -outlook.left, id, party, cut));
                }
            } else if may_waste
                && (has_nothing || outlook.elapsed < YOUNG_MS)
                && self.is_revocable(id, task)
            {
                candidates.push((LOSES_WORK, outlook.elapsed, id, party, Eviction::Revoke));
            }
        }
        candidates.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        for (rank, _, id, party, eviction) in candidates {
            let share = party.and_then(|party| shares.get_mut(&party));
            let is_needed = if rank == LOSES_WORK { dire > 0 } else { wanted > 0 };
            if !is_needed || share.as_ref().is_some_and(|share| !is_over(**share)) {
                continue;
            }
            share.into_iter().for_each(|share| share.held -= 1.0);
            (wanted, dire) = (wanted - 1, dire.saturating_sub(1));
            self.out.count(Rare::Preempted);
            match eviction {
                Eviction::Revoke => self.revoke_task(id),
                Eviction::Cut { left_ms } => self.cut(id, left_ms),
            }
        }
    }

    /// Each user is due a part of the slots by their weight, for the runs of their highest priority. Small
    /// runs go first within that part.
    fn shares(&self, in_long_tasks: &InLongTasks) -> BTreeMap<Party, Share> {
        let held = |run: &Run| self.fleet.held_by(run) as f64 / WHOLE_SLOT as f64;
        let mut shares = BTreeMap::<Party, Share>::new();
        let mut users = BTreeMap::<_, Vec<(&Run, Party, f64)>>::new();
        for run in self.active.iter().map(|id| &self.runs[id]) {
            let Some(party) = in_long_tasks.party_of(run) else { continue };
            shares.entry(party).or_default();
            let has_room = self.backlog_has_room(run) && self.store_has_room(run);
            let more = if has_room { self.scans.needed_by(run) } else { 0 };
            let demand = held(run) + more as f64;
            if demand > 0.0 && !run.borrows_slots {
                users.entry(&run.header.user).or_default().push((run, party, demand));
            }
        }
        // Not the sum of the runs' parts, which lacks those of sharers that have left the scan.
        let running = self.fleet.tasks.iter().filter(|(_, task)| task.is_running());
        for party in running.flat_map(|(id, task)| self.parties_of(*id, task, in_long_tasks)) {
            shares.entry(party).or_default().held += 1.0;
        }
        let weights: f64 = users.keys().map(|it| f64::from(self.config.weight_of(it))).sum();
        let mut waited_for = BTreeMap::<Party, f64>::new();
        for (user, runs) in users {
            let each_user =
                self.fleet.slots as f64 * f64::from(self.config.weight_of(user)) / weights;
            let urgent = runs.into_iter().max_set_by_key(|(run, ..)| run.header.priority);
            let each_run = each_user / urgent.len() as f64;
            let (small, long): (Vec<_>, Vec<_>) =
                urgent.into_iter().partition(|it| it.0.is_small());
            let (mut left, each_small) = (each_user, each_user / small.len() as f64);
            for (run, party, demand) in small {
                let (due, first) = (each_run.min(demand), each_small.min(demand));
                left -= first.max(held(run));
                let share = shares.entry(party).or_default();
                (share.due, share.ahead) = (share.due + due, share.ahead + first - due);
                *waited_for.entry(party).or_default() += demand;
            }
            let each_long = left.max(0.0) / long.len() as f64;
            for (_, party, demand) in long {
                shares.entry(party).and_modify(|share| share.due += each_long.min(demand));
            }
        }
        // However many users there are, somebody is waiting for a small run.
        for (party, demand) in waited_for {
            let share = shares.entry(party).or_default();
            let more = (demand.min(1.0) - share.due).max(0.0);
            (share.due, share.ahead) = (share.due + more, (share.ahead - more).max(0.0));
        }
        shares
    }

    fn runs_in_long_tasks(&self) -> InLongTasks {
        let is_long = |task: &Task| task.is_running() && self.now.tick - task.started >= LONG;
        let long = self.fleet.tasks.iter().filter(|(_, task)| is_long(task));
        let runs = long.flat_map(|(id, task)| self.leased_runs(*id, task));
        InLongTasks(runs.map(|run| run.id().clone()).collect())
    }

    /// Those that a task serves, within one scan. None if all its runs have stopped or gone back to the queue.
    fn parties_of(
        &self,
        id: TaskId,
        task: &Task,
        long: &InLongTasks,
    ) -> impl Iterator<Item = Party> + use<> {
        let mut parties = self.leased_runs(id, task).filter_map(|run| long.party_of(run));
        let first = parties.next();
        let is_other =
            |it: &Party| first.is_some_and(|first| it.scan == first.scan && *it != first);
        first.into_iter().chain(parties.find(is_other))
    }

    fn is_revocable(&self, id: TaskId, task: &Task) -> bool {
        let attempts = |run: &Run| run.jobs[&task.bundle].attempts;
        self.leased_runs(id, task).all(|run| attempts(run) <= MAX_REVOCABLE_ATTEMPTS)
    }
}

/// Whether it can give up a slot without then being short of one.
fn is_over(share: Share) -> bool {
    let after = Share { held: share.held - 1.0, ..share };
    share.held >= 0.99 && after.shortfall() == 0.0 && share.held > share.due
}
