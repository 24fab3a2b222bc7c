//! The bundles that a group of runs still needs, ordered so that one read serves the most runs.
//!
//! Bundles are filed under the set of runs that need them, costliest first. There are about as
//! many such sets as runs, so finding the best bundle costs the same however many bundles there
//! are. A late run needs every bundle, and so first shares those that the others have left, and
//! then wraps round with the other late runs. A run that shares with nobody is a group of one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use itertools::Either;
use rebundle_model::BundleId;

/// One bit for each seat in the group.
type Seats = u128;
pub(super) const MAX_SEATS: usize = Seats::BITS as usize;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    Nothing,
    Shared,
    Alone,
}

#[derive(Clone, Copy)]
struct Needs {
    cost: u64,
    shared: Seats,
    alone: Seats,
}

impl Needs {
    /// The sets of runs that would read the bundle together.
    fn readers(self) -> impl Iterator<Item = Seats> {
        let singles = seats_in(self.alone).map(|seat| 1 << seat);
        singles.chain((self.shared != 0).then_some(self.shared))
    }

    fn includes(self, seat: usize) -> bool {
        (self.shared | self.alone) & (1 << seat) != 0
    }
}

/// Only bundles that cost less than this come fast enough to load the catalog.
pub(super) const LIGHT: u64 = 1 << 20;

/// A bundle that costs this many times the one that most runs need goes before it, however few would read it.
/// Otherwise it would be the tail of their runs.
const HOT: u64 = 8;

/// With this many bundles, a scan ends on its lightest whatever the order of the others.
pub(super) const MANY_BUNDLES: u64 = 8192;

/// Bundles of like cost go in block order, so that the commits of one request share both roles' pages.
/// In a scan of `bundles` that are many, all within a power of two are alike.
pub(super) fn rounded(cost: u64, bundles: u64) -> u64 {
    let kept_bits = match bundles {
        MANY_BUNDLES.. => 0,
        _ if cost < LIGHT => 3,
        _ => return cost,
    };
    let dropped = cost.checked_ilog2().unwrap_or(0).saturating_sub(kept_bits);
    cost >> dropped << dropped
}

fn seats_in(seats: Seats) -> impl Iterator<Item = usize> {
    let rests = successors(Some(seats), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|rest| *rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

#[derive(Default)]
pub(super) struct Scan {
    bundles: BTreeMap<BundleId, Needs>,
    by_readers: BTreeMap<Seats, BTreeSet<(Reverse<u64>, BundleId)>>,
    /// For each seat that has been taken.
    needed: Vec<u64>,
}

impl Scan {
    pub fn set(&mut self, seat: usize, bundle: BundleId, need: Need, cost: impl FnOnce() -> u64) {
        let before = self.bundles.get(&bundle).copied();
        if before.is_none() && need == Need::Nothing {
            return;
        }
        let before = before.unwrap_or_else(|| Needs { cost: cost(), shared: 0, alone: 0 });
        let with = |seats: Seats, on: bool| seats & !(1 << seat) | Seats::from(on) << seat;
        let after = Needs {
            shared: with(before.shared, need == Need::Shared),
            alone: with(before.alone, need == Need::Alone),
            ..before
        };
        self.needed.resize(self.needed.len().max(seat + 1), 0);
        self.needed[seat] += u64::from(after.includes(seat));
        self.needed[seat] -= u64::from(before.includes(seat));
        self.refile(bundle, before, after);
    }

    pub fn raise_cost(&mut self, bundle: BundleId, cost: u64) {
        let cost = rounded(cost, 0);
        if let Some(before) = self.bundles.get(&bundle).copied().filter(|needs| needs.cost < cost) {
            self.refile(bundle, before, Needs { cost, ..before });
        }
    }

    fn refile(&mut self, bundle: BundleId, before: Needs, after: Needs) {
        for readers in before.readers() {
            let queue = self.by_readers.get_mut(&readers).expect("a needed bundle is filed");
            queue.remove(&(Reverse(before.cost), bundle));
            if queue.is_empty() {
                self.by_readers.remove(&readers);
            }
        }
        for readers in after.readers() {
            self.by_readers.entry(readers).or_default().insert((Reverse(after.cost), bundle));
        }
        if after.shared | after.alone == 0 {
            self.bundles.remove(&bundle);
        } else {
            self.bundles.insert(bundle, after);
        }
    }

    pub fn vacate(&mut self, seat: usize) {
        let queues = self.by_readers.iter().filter(|(readers, _)| *readers >> seat & 1 == 1);
        let needed: Vec<_> = queues.flat_map(|(_, queue)| queue).map(|(_, id)| *id).collect();
        for bundle in needed {
            self.set(seat, bundle, Need::Nothing, || 0);
        }
    }

    /// How many bundles this seat needs a lease on.
    pub fn needed_by(&self, seat: usize) -> u64 {
        self.needed.get(seat).copied().unwrap_or(0)
    }

    /// `first` and those after it that the same seats would read, while they are not light and cost
    /// at least a quarter as much. If the `cheapest` go first, while they cost at most twice as much.
    pub fn large_from(
        &self,
        seat: usize,
        first: BundleId,
        cheapest: bool,
    ) -> impl Iterator<Item = BundleId> {
        self.bundles.get(&first).into_iter().flat_map(move |needs| {
            let readers = needs.readers().find(|readers| readers >> seat & 1 == 1);
            let place = (Reverse(needs.cost), first);
            let queue = readers.map(|it| &self.by_readers[&it]).map(|queue| match cheapest {
                true => Either::Left(queue.range(..=place).rev()),
                false => Either::Right(queue.range(place..)),
            });
            let costs = (needs.cost / 4).max(LIGHT)..=needs.cost.saturating_mul(2);
            queue.into_iter().flatten().take_while(move |it| costs.contains(&it.0.0)).map(|it| it.1)
        })
    }

    /// This seat's next bundle, and the seats that would read it, this one included. Those with the
    /// most readers come first, unless it goes `by_cost`.
    pub fn next_for(
        &self,
        seat: usize,
        cheapest: bool,
        by_cost: bool,
    ) -> Option<(BundleId, impl Iterator<Item = usize> + use<>)> {
        let own = self.by_readers.iter().filter(|(readers, _)| *readers >> seat & 1 == 1);
        let heads = own.filter_map(|(readers, queue)| {
            Some((*readers, *if cheapest { queue.last() } else { queue.first() }?))
        });
        let widest =
            heads.clone().min_by_key(|(readers, head)| (Reverse(readers.count_ones()), *head))?;
        let (_, (Reverse(usual), _)) = widest;
        let factor = if by_cost { 1 } else { HOT };
        let hot = heads.filter(|(_, (cost, _))| !cheapest && cost.0 / factor > usual);
        let (readers, (_, bundle)) = hot.min_by_key(|(_, head)| *head).unwrap_or(widest);
        Some((bundle, seats_in(readers)))
    }
}
