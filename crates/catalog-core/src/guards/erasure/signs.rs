//! The rules for one new input of a bundle, each in one function.

use rebundle_model::census::{Shortfall, Sign};
use rebundle_model::flow::Aggregation;
use rebundle_model::{BlockSet, BundleId};

use super::input::{BLOCKS, Block, Input};
use super::moves::Moves;
use super::output::{Ground, Watch};
use super::rivals::{Rivalry, Stake, stakes_of_choice, stakes_of_move};
use super::rule::Replacement;

pub struct Case<'a> {
    pub bundle: BundleId,
    pub input: &'a Input<'a>,
    /// The earlier states of its own import, or of the one that it stands for.
    pub formers: Vec<&'a Input<'a>>,
    /// It has none, and not because they are all read again.
    pub is_new: bool,
    /// Each old input whose place it may take, and where.
    pub rivals: Vec<(&'a Input<'a>, Vec<&'a Rivalry>)>,
    /// The places that it does not vouch for, and in which the old input had rows.
    pub open: Vec<usize>,
    /// After its rows, it is unsure of all places from here on.
    pub end: usize,
}

impl Case<'_> {
    /// What its counts alone show.
    pub fn shortfalls(&self) -> impl Iterator<Item = Shortfall> {
        [self.hole(), self.outdated(), self.fewer_rows()].into_iter().chain(self.displacements())
    }

    /// It may not be unsure of a block if it is new, or if what it replaces had rows there.
    fn hole(&self) -> Shortfall {
        let lacking =
            self.open_where(|at| self.at(at).is_unsure && (self.is_new || self.falls(at)));
        let stretches = self.set((0..BLOCKS).filter(|at| self.at(*at).is_unsure));
        let stretches = stretches.ranges().iter().copied().filter(|it| lacking.overlaps(*it));
        let sign = if self.input.is_counted() { Sign::NoRows } else { Sign::Uncounted };
        self.shortfall(sign, stretches.collect())
    }

    /// It may not have fewer rows through a table that was made before it gained some.
    fn outdated(&self) -> Shortfall {
        let blocks = self.open_where(|at| self.at(at).is_outdated && self.falls(at));
        self.shortfall(Sign::Outdated, span(&blocks))
    }

    /// It may not have fewer rows than it had.
    fn fewer_rows(&self) -> Shortfall {
        let blocks = self.open_where(|at| self.formers.iter().any(|it| self.falls_below(it, at)));
        self.shortfall(Sign::FewerRows, span(&blocks))
    }

    /// Nor may a new one have fewer than one with its columns that it ousts. That is the commonest loss, and
    /// the output would show it only after the work.
    fn displacements(&self) -> impl Iterator<Item = Shortfall> {
        self.ousted().filter(|was| self.is_new && was.reading.is_like(self.input.reading)).map(
            |was| {
                let blocks = self.open_where(|at| self.falls_below(was, at));
                self.shortfall(Sign::InPlaceOf(was.reading.name.clone()), span(&blocks))
            },
        )
    }

    /// For one that shapes the rows. The target may not get fewer where it is unsure or out of date.
    /// If one `is_added`, that goes for a total under a block in which no input had rows too.
    pub fn watch_of_holes(&self, is_added: bool) -> Watch {
        let is_doubted = |at: usize| self.at(at).is_unsure || self.at(at).has_grown;
        let blocks = match is_added {
            true => self.set(self.unvouched().filter(|at| is_doubted(*at))),
            false => self.open_where(is_doubted),
        };
        Watch::new(Stake::Rows, self.shortfall(Sign::LessOutput, blocks))
    }

    /// Where no census says how far its import had reached, only the target can show that it was further.
    pub fn watch_of_end(&self) -> Watch {
        let blocks =
            self.open_where(|at| self.formers.iter().any(|it| self.may_have_reached(it, at)));
        let stake = Stake::Everything(self.input.reading.name.clone());
        Watch::new(stake, self.shortfall(Sign::LessOutput, blocks))
    }

    /// The target may lose nothing in which it may take another's place.
    pub fn watches_of_rivals(&self) -> impl Iterator<Item = Watch> {
        self.rivals.iter().flat_map(move |(was, rivalries)| {
            let mut doubted = self.open_where(|at| self.falls_below(was, at));
            if doubted.is_empty() {
                doubted = self.open_where(|at| was.blocks[at].may_have_rows());
            }
            rivalries.iter().map(move |Rivalry { stake, .. }| {
                let blocks = match stake {
                    Stake::Rows | Stake::Everything(_) => self.set(self.unvouched()),
                    Stake::Values { .. } => span(&doubted),
                };
                Watch::over(&was.reading.name, stake.clone(), &self.input.reading.name, blocks)
            })
        })
    }

    /// For one that stands for another and may take its place, since equal counts do not make it a copy.
    pub fn watches_of_move(
        &self,
        replacement: &Replacement,
        moves: &Moves,
        is_all_that_changed: bool,
    ) -> Vec<Watch> {
        let own = self.input.reading;
        let is_rival =
            |old| replacement.rivalries.iter().any(|it| (it.old, it.new) == (old, own.import));
        let Some(was) = self.formers.iter().map(|it| it.reading).find(|it| is_rival(it.import))
        else {
            return Vec::new();
        };
        let blocks = span(&self.open_where(|at| self.at(at).may_have_rows()));
        let scrutiny =
            replacement.scrutiny(moves.likeness(was.import, own.import), is_all_that_changed);
        let stakes = stakes_of_move(replacement.casts, (was.import, was.is_like(own)), scrutiny);
        let watch =
            |stake| Watch::over(&was.name, stake, &own.name, blocks.clone()).on(Ground::Move);
        stakes.into_iter().map(watch).collect()
    }

    /// For one that is new or unsure, and begins to choose among others' rows. If no record says whether it did so
    /// before, the held rows show that by having none where it is unsure. A total may stand under any block.
    pub fn watches_of_choice(&self, replacement: &Replacement) -> Vec<Watch> {
        let own = self.input.reading;
        let blocks = span(&self.open_where(|at| self.is_new || self.at(at).is_unsure));
        let [before, now] = replacement.casts;
        let is_unknown = before.get(&own.import).is_some_and(|it| it.is_required.is_none());
        let mut shares = now.values().flat_map(|it| it.columns.values());
        let if_rows_in = (is_unknown && shares.all(|it| it.aggregation == Aggregation::None))
            .then(|| self.set(self.unvouched().filter(|at| self.at(*at).is_unsure)));
        let watch = |(old, stake)| {
            let was = replacement.before.iter().find(|it| it.import == old)?;
            let watch = Watch::over(&was.name, stake, &own.name, blocks.clone());
            Some(Watch { if_rows_in: if_rows_in.clone(), ..watch.on(Ground::Choice) })
        };
        let mut all = Vec::from_iter(
            stakes_of_choice(replacement.casts, own.import).into_iter().filter_map(watch),
        );
        // Under `--per-bundle`, a missing row may have matched those of other blocks.
        if if_rows_in.is_some() && !all.is_empty() && !blocks.is_empty() {
            let everywhere = self.shortfall(Sign::LessOutput, self.bundle.blocks().into());
            all.push(Watch::new(Stake::Rows, everywhere).on(Ground::Choice));
        }
        all
    }

    /// Whether it stands for another import, and has just that one's counts.
    pub fn has_anothers_counts(&self) -> bool {
        let is_equal = |was: &&Input| {
            was.reading.import != self.input.reading.import && self.input.distance(was).1 == 0
        };
        !self.formers.is_empty() && self.formers.iter().all(is_equal)
    }

    /// Equal counts say nothing of the values in files that have lost a column.
    pub fn watches_of_columns(&self) -> impl Iterator<Item = Watch> {
        // An import that has gained a column has lost none in its earlier files.
        let own = self.input.reading;
        let may_differ =
            |was: &&Input| was.reading.import != own.import || was.reading.is_like(own);
        self.formers.iter().copied().chain(self.ousted()).filter(may_differ).map(|was| {
            let was_full = |at: usize| was.blocks[at].may_have_rows() && !was.blocks[at].is_narrow;
            let blocks = self.set((0..BLOCKS).filter(|at| self.at(*at).is_narrow && was_full(*at)));
            let stake = Stake::Everything(was.reading.name.clone());
            Watch::new(stake, self.shortfall(Sign::LessOutput, span(&blocks)))
        })
    }

    fn ousted(&self) -> impl Iterator<Item = &Input<'_>> {
        self.rivals.iter().filter(|(_, its)| its.iter().any(|it| it.is_ousted)).map(|it| it.0)
    }

    fn at(&self, at: usize) -> Block {
        self.input.blocks[at]
    }

    fn falls(&self, at: usize) -> bool {
        self.formers.iter().copied().chain(self.ousted()).any(|it| self.falls_below(it, at))
    }

    fn falls_below(&self, other: &Input, at: usize) -> bool {
        self.at(at).has_fewer_than(other.blocks[at]) && !self.may_have_reached(other, at)
    }

    /// Whether that place is beyond its end, and the `other` is an uncounted state of it.
    fn may_have_reached(&self, other: &Input, at: usize) -> bool {
        at >= self.end
            && other.reading.import == self.input.reading.import
            && other.blocks[at].rows.is_none()
    }

    fn unvouched(&self) -> impl Iterator<Item = usize> {
        (0..BLOCKS).filter(|at| !self.at(*at).is_vouched)
    }

    fn open_where(&self, holds: impl Fn(usize) -> bool) -> BlockSet {
        self.set(self.open.iter().copied().filter(|it| holds(*it)))
    }

    fn set(&self, places: impl Iterator<Item = usize>) -> BlockSet {
        BlockSet::of_blocks(places.map(|at| self.bundle.first_block() + at as u64))
    }

    fn shortfall(&self, sign: Sign, blocks: BlockSet) -> Shortfall {
        Shortfall { import: self.input.reading.name.clone(), sign, blocks }
    }
}

/// A lost shard leaves hundreds of single blocks, which would say no more than their span.
fn span(blocks: &BlockSet) -> BlockSet {
    BlockSet::from_iter(blocks.hull())
}
