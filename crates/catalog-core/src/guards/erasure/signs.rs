//! The rules for one new input of a bundle, each in one function.

use rebundle_model::census::{Shortfall, Sign};
use rebundle_model::{BlockSet, BundleId};

use super::input::{BLOCKS, Block, Input};
use super::succession::Heir;

pub struct Case<'a> {
    pub bundle: BundleId,
    /// What the old input was recorded to lack.
    pub missing: &'a BlockSet,
    pub heir: Heir<'a>,
    /// It succeeds no import, not even itself.
    pub is_new: bool,
    /// The places that it does not vouch for, and in which the old input had rows.
    pub open: Vec<usize>,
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
        let sign = if self.heir.input.is_counted() { Sign::NoRows } else { Sign::Uncounted };
        self.shortfall(sign, stretches.collect())
    }

    /// It may not have fewer rows through a table that was made before it gained some.
    fn outdated(&self) -> Shortfall {
        let blocks = self.open_where(|at| self.at(at).is_outdated && self.falls(at));
        self.shortfall(Sign::Outdated, span(&blocks))
    }

    /// It may not have fewer rows than it had, or than an import that it succeeds.
    fn fewer_rows(&self) -> Shortfall {
        let blocks = self.open_where(|at| self.falls_below(&self.heir.formers, at));
        self.shortfall(Sign::FewerRows, span(&blocks))
    }

    /// It may not displace an import that had rows, however many it has itself.
    fn displacements(&self) -> impl Iterator<Item = Shortfall> {
        self.heir.displaced.iter().map(|was| {
            let mut blocks = self.open_where(|at| self.falls_below(&[was], at));
            if blocks.is_empty() {
                blocks = self.open_where(|at| was.blocks[at].may_have_rows());
            }
            self.shortfall(Sign::InPlaceOf(was.reading.name.clone()), span(&blocks))
        })
    }

    /// The target may not get fewer rows where it is new, unsure or out of date, or where an import that
    /// had shaped the rows is `given_up`. `has_new` says whether any input of the bundle is new.
    pub fn watched(&self, given_up: &[&Input], has_new: bool) -> Shortfall {
        let is_doubted = |at: usize| self.is_new || self.at(at).is_unsure || self.at(at).has_grown;
        let may_be_another = self.may_be_another();
        let is_new_in = |at: usize| may_be_another && !self.had_rows(at);
        let has_lost_one = |at: usize| given_up.iter().any(|it| it.blocks[at].may_have_rows());
        let blocks = self.open_where(|at| is_doubted(at) || is_new_in(at) || has_lost_one(at));
        // A new join may drop a total that stands under a block in which no input had rows.
        let quiet = (0..BLOCKS).filter(|at| has_new && !self.at(*at).is_vouched && is_doubted(*at));
        self.shortfall(Sign::LessOutput, blocks.union(&self.set(quiet)))
    }

    /// Its counts may equal its formers' by chance if it has other columns, or rows where they had none.
    fn may_be_another(&self) -> bool {
        let Heir { input, is_first_read, formers, .. } = &self.heir;
        let more = (0..BLOCKS).filter(|at| self.at(*at).may_have_rows() && !self.had_rows(*at));
        *is_first_read
            && !(formers.iter().any(|it| input.may_have_columns_of(it))
                && self.set(more).difference(self.missing).is_empty())
    }

    fn had_rows(&self, at: usize) -> bool {
        self.heir.formers.iter().any(|it| it.blocks[at].may_have_rows())
    }

    fn at(&self, at: usize) -> Block {
        self.heir.input.blocks[at]
    }

    fn falls(&self, at: usize) -> bool {
        self.falls_below(&self.heir.formers, at) || self.falls_below(&self.heir.displaced, at)
    }

    fn falls_below(&self, others: &[&Input], at: usize) -> bool {
        others.iter().any(|it| self.at(at).has_fewer_than(it.blocks[at]))
    }

    fn open_where(&self, holds: impl Fn(usize) -> bool) -> BlockSet {
        self.set(self.open.iter().copied().filter(|it| holds(*it)))
    }

    fn set(&self, places: impl Iterator<Item = usize>) -> BlockSet {
        BlockSet::of_blocks(places.map(|at| self.bundle.first_block() + at as u64))
    }

    fn shortfall(&self, sign: Sign, blocks: BlockSet) -> Shortfall {
        Shortfall { import: self.heir.input.reading.name.clone(), sign, blocks }
    }
}

/// A lost shard leaves hundreds of single blocks, which would say no more than their span.
fn span(blocks: &BlockSet) -> BlockSet {
    BlockSet::from_iter(blocks.hull())
}
