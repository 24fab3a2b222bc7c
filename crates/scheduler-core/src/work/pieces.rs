//! Cuts a hot bundle into pieces before it is leased.
//!
//! A split must wait for a task's progress and for an idle slot, and a slow store allows none. A bundle's
//! bytes are known from the start. Its pieces are leased one after another, each to all runs that need it.

use itertools::Itertools;
use rebundle_model::{BundleId, Span};

use super::arrivals::HOT_FACTOR;
use super::crews::inputs;
use super::sources::weight_in;
use crate::Scheduler;
use crate::run::Run;

/// Each piece reads its first and last row groups whole, so a smaller one would mostly read its neighbours' rows.
const LEAST_PIECE_WEIGHT: f64 = 256e6;
/// A piece need be no smaller than this part of the work that is left for each slot.
const PART_OF_REST: f64 = 1.0 / 16.0;
/// Each piece may have to read all of a file that is not known to be unsorted.
const MOST_PIECES: u64 = 16;

impl Run {
    /// Whether it loses nothing if its bundle is leased in pieces.
    fn takes_pieces(&self, bundle: BundleId, is_shared: bool) -> bool {
        // Only a task of the whole bundle can tell from its memos that the rows are as they were.
        let may_have_memos = self.function().is_some_and(|it| !it.whole.is_empty())
            && self.may_spare(&self.job_id(bundle));
        self.may_be_split(is_shared)
            && self.staging().is_none()
            && !self.needs_whole_bundles()
            && !may_have_memos
            // Each piece would read all of them for its own blocks.
            && (self.is_row_wise() || !inputs(self).has_scattered_blocks(bundle))
    }

    /// The few bundles of a small run may all be hot.
    fn usual_weight(&self) -> f64 {
        let ordinary = self.record.ordinary_weight;
        if self.is_small() { ordinary.min(inputs(self).mean_weight() as f64) } else { ordinary }
    }
}

impl Scheduler {
    /// Whether a hot bundle is next, and should wait for more runs. Each that joined would have all of its
    /// pieces cut, and read what they had done again.
    pub(super) fn puts_off_pieces(&self, lead: &Run) -> bool {
        let seat = lead.seat.filter(|_| self.is_gathering(lead));
        let next = seat.and_then(|seat| self.scans.next_for(seat, false));
        next.is_some_and(|(bundle, readers)| {
            let runs = readers.map(|id| &self.runs[id]);
            let cut = runs.filter(|run| run.takes_pieces(bundle, true)).collect_vec();
            self.pieces_for(&cut, bundle) > 1
        })
    }

    /// Keeps the runs that need a hot bundle whole apart from those that would have it in pieces.
    pub(super) fn part_on_hot_bundle(&self, lead: &Run, riders: &mut Vec<&Run>, bundle: BundleId) {
        let is_cut = |run: &Run| run.takes_pieces(bundle, true);
        let cut = riders.iter().copied().filter(|run| is_cut(run)).collect_vec();
        if cut.len() < riders.len() && self.pieces_for(&cut, bundle) > 1 {
            riders.retain(|run| is_cut(run) == is_cut(lead));
        }
    }

    /// In how many pieces these runs would do all of the bundle together.
    pub(super) fn pieces_for(&self, crew: &[&Run], bundle: BundleId) -> u64 {
        if !crew.iter().all(|run| run.takes_pieces(bundle, crew.len() > 1)) {
            return 1;
        }
        let tables = crew.iter().flat_map(|run| inputs(run).by_table(bundle));
        let files = tables.unique_by(|(table, _)| *table).flat_map(|(_, files)| files);
        let by_weight = weight_in(bundle, files) as f64 / LEAST_PIECE_WEIGHT;
        if by_weight < 2.0 {
            return 1;
        }
        let slots = self.fleet.slots;
        let wanted_by = |run: &&Run| {
            let weight = inputs(run).weight(bundle) as f64;
            let (heat, rest) = (weight / run.usual_weight(), run.record.weight_left as f64);
            (heat > HOT_FACTOR).then(|| heat.min(weight * slots as f64 / (rest * PART_OF_REST)))
        };
        let wanted = crew.iter().filter_map(wanted_by).fold(1.0, f64::max);
        (wanted.min(by_weight) as u64).min(slots.clamp(1, MOST_PIECES))
    }
}

/// The first of the even pieces of a `free` span, in a bundle whose `extent` makes so many `pieces`.
/// A piece that is tried again stays one.
pub(super) fn first_piece(free: Span, extent: u64, pieces: u64) -> Span {
    let left = (free.len() as f64 / extent as f64 * pieces as f64).round().max(1.0);
    Span { end: free.start + free.len().div_ceil(left as u64), ..free }
}
