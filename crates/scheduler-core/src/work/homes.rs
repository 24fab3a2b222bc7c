//! Gives a large bundle to the worker whose cache is likeliest to have it: its home, by rendezvous hash.
//!
//! This only chooses among work that is due anyway. A worker with none of its own takes any other, and is
//! that bundle's home from then on, until the scheduler changes.

use std::cell::RefCell;
use std::collections::BTreeMap;

use rebundle_model::worker_link::SpanResult;
use rebundle_model::{BundleId, JobId, TableId, WorkerId};

use super::crews::Assignment;
use super::scan::LIGHT;
use crate::Scheduler;
use crate::run::Run;

/// Bundles fall into this many sets, so that a home is looked up and not searched for.
const SETS: usize = 1 << 14;
/// How far down a scan's queue a worker looks for one of its own.
const LOOKS_PER_WORKER: usize = 32;
const MAX_LOOKS: usize = 4096;
/// So many of a run's last bundles, for each slot, keep their order.
const LAST_PER_SLOT: u64 = 1;
/// In a larger fleet, a worker would seldom find one within those.
const MAX_WORKERS: usize = 1000;
/// Past this, one is forgotten for each that is added.
const MAX_MOVED: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Homes {
    /// Each one's slots.
    workers: BTreeMap<WorkerId, u32>,
    /// The best score of each set, and whose it is, once that has been asked for.
    sets: RefCell<Vec<Option<(f32, WorkerId)>>>,
    /// The bundles of a source that were last read away from the home of their set.
    moved: BTreeMap<(TableId, BundleId), WorkerId>,
}

/// SplitMix64's finaliser.
fn mix(x: u64) -> u64 {
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// A worker has the best score for a share of the sets that follows its slots.
fn score(set: usize, (worker, slots): (&WorkerId, &u32)) -> (f32, WorkerId) {
    let (high, low) = worker.0.as_u64_pair();
    let draw = mix(mix(high ^ mix(low)) ^ set as u64) as f64 / u64::MAX as f64;
    ((f64::from(*slots) / -draw.ln()) as f32, *worker)
}

impl Homes {
    pub fn add(&mut self, worker: WorkerId, slots: u32) {
        if self.workers.insert(worker, slots).is_none() {
            for (set, best) in self.sets.get_mut().iter_mut().enumerate() {
                if let Some(best) = best
                    && let new = score(set, (&worker, &slots))
                    && new.0 > best.0
                {
                    *best = new;
                }
            }
        }
    }

    pub fn remove(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
        self.sets.get_mut().iter_mut().for_each(|best| _ = best.take_if(|it| it.1 == worker));
    }

    fn are_used(&self) -> bool {
        (2..=MAX_WORKERS).contains(&self.workers.len())
    }

    fn of(&self, table: TableId, bundle: BundleId) -> Option<WorkerId> {
        let moved = self.moved.get(&(table, bundle)).filter(|it| self.workers.contains_key(it));
        moved.copied().or_else(|| self.by_hash(bundle))
    }

    fn note_read(&mut self, table: TableId, bundle: BundleId, worker: WorkerId) {
        if self.by_hash(bundle) == Some(worker) {
            self.moved.remove(&(table, bundle));
        } else if self.moved.insert((table, bundle), worker).is_none()
            && self.moved.len() > MAX_MOVED
        {
            self.moved.pop_first();
        }
    }

    fn by_hash(&self, bundle: BundleId) -> Option<WorkerId> {
        let (mut sets, set) = (self.sets.borrow_mut(), bundle.0 as usize % SETS);
        sets.resize(SETS, None);
        if sets[set].is_none() {
            sets[set] =
                self.workers.iter().map(|it| score(set, it)).max_by(|a, b| a.0.total_cmp(&b.0));
        }
        sets[set].map(|(_, worker)| worker)
    }
}

/// Stands for all of a run's sources.
fn first_source(run: &Run, bundle: BundleId) -> Option<TableId> {
    Some(run.inputs.as_ref()?.by_table(bundle).next()?.0)
}

impl Scheduler {
    pub(super) fn note_reader(&mut self, worker: WorkerId, result: &SpanResult) {
        if result.span.start > 0 || result.is_spared || !self.fleet.homes.are_used() {
            return;
        }
        let JobId { run, bundle, .. } = &result.attempt.job;
        let Some(inputs) = self.runs.get(run).and_then(|it| it.inputs.as_ref()) else { return };
        let bytes = inputs.by_table(*bundle).flat_map(|(_, files)| files).map(|it| it.bytes);
        if bytes.sum::<u64>() >= LIGHT
            && let Some(table) = first_source(&self.runs[run], *bundle)
        {
            self.fleet.homes.note_read(table, *bundle, worker);
        }
    }

    /// Among the large bundles that as many runs need as need `next`, the first whose home is `worker`.
    pub(super) fn bundle_at_home(
        &self,
        lead: &Run,
        next: BundleId,
        worker: WorkerId,
        cheapest: bool,
    ) -> Option<BundleId> {
        let (homes, fitness) = (&self.fleet.homes, &lead.record.fitness);
        let is_begun = lead.jobs.get(&next).is_some_and(|job| job.attempts > 0);
        if !homes.are_used() || is_begun || fitness.is_choosy(self.now.tick) {
            return None;
        }
        // The last ones go by cost alone, or a long task would start late and keep slots waiting.
        let slots = homes.workers.values().map(|it| u64::from(*it)).sum::<u64>();
        if self.scans.needed_by(lead) < LAST_PER_SLOT * slots {
            return None;
        }
        let looks = (LOOKS_PER_WORKER * homes.workers.len()).min(MAX_LOOKS);
        let mut behind = self.scans.large_from(lead.seat?, next, cheapest).take(looks).peekable();
        behind.peek()?;
        if self.idle_home(lead, next).is_some() {
            return None;
        }
        let table = first_source(lead, next)?;
        behind.find(|bundle| homes.of(table, *bundle) == Some(worker))
    }

    /// `worker`, unless the piece's home has a free slot too.
    pub(super) fn nearest(&self, worker: WorkerId, piece: &Assignment) -> WorkerId {
        // The pieces of a split go to other machines, in case its own is the cause.
        if piece.part.span.start > 0 {
            return worker;
        }
        let mut runs = piece.jobs.iter().map(|job| &self.runs[&job.run]);
        let Some(first) = runs.clone().next() else { return worker };
        let is_large = self.fleet.homes.are_used()
            && first.seat.is_some_and(|it| {
                self.scans.large_from(it, piece.part.bundle, false).next().is_some()
            });
        let home = is_large.then(|| self.idle_home(first, piece.part.bundle)).flatten();
        home.filter(|home| runs.all(|run| self.suits(*home, run))).unwrap_or(worker)
    }

    fn idle_home(&self, run: &Run, bundle: BundleId) -> Option<WorkerId> {
        let is_idle = |home: &WorkerId| self.fleet.workers[home].is_idle_and_sound();
        self.fleet.homes.of(first_source(run, bundle)?, bundle).filter(is_idle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn homes_follow_slots_and_only_a_newcomers_or_a_leavers_bundles_move() {
        let worker = |it| WorkerId(uuid::Uuid::from_u128(it));
        let all = |homes: &Homes| {
            Vec::from_iter((0..9000).map(|it| homes.by_hash(BundleId(it)).unwrap()))
        };
        let mut homes = Homes::default();
        (0..4).for_each(|it| homes.add(worker(it), 8));
        let before = all(&homes);
        homes.add(worker(4), 16);
        let moved = Vec::from_iter(all(&homes).into_iter().zip(&before).filter(|(a, b)| a != *b));
        assert!((2800..3200).contains(&moved.len()) && moved.iter().all(|it| it.0 == worker(4)));
        homes.remove(worker(4));
        assert_eq!(all(&homes), before);
    }
}
