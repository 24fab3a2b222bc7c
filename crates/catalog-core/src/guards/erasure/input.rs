//! What the censuses of one bundle show of each other.

use std::collections::BTreeSet;
use std::iter::zip;

use rebundle_model::BUNDLE_BLOCKS;
use rebundle_model::chains::BundleChains;

use crate::state::provenance::Reading;

pub const BLOCKS: usize = BUNDLE_BLOCKS as usize;

/// A reading, block by block.
pub struct Input<'a> {
    pub reading: &'a Reading,
    pub blocks: Vec<Block>,
    pub chains: Option<&'a BundleChains>,
}

impl Input<'_> {
    /// Whether their columns differ, and in how many blocks their counts do.
    pub fn distance(&self, other: &Input) -> (bool, usize) {
        let unequal = zip(&self.blocks, &other.blocks).filter(|(own, its)| own.rows != its.rows);
        (self.reading.dataset != other.reading.dataset, unequal.count())
    }

    pub fn is_counted(&self) -> bool {
        self.blocks.iter().all(|it| it.rows.is_some())
    }

    /// The first place of the unsure ones that follow all its rows. [`BLOCKS`] if none is known.
    pub fn end(&self) -> usize {
        let last = self.blocks.iter().rposition(|it| !it.is_unsure);
        last.map_or(BLOCKS, |it| it + 1)
    }

    /// What vouched for a block was wrong if the same import has had more rows in it `since`.
    pub fn outdate(&mut self, since: &Self) {
        for (own, since) in zip(&mut self.blocks, &since.blocks) {
            own.has_grown |= own.rows.zip(since.rows).is_some_and(|(own, since)| own < since);
            own.is_outdated |= own.is_vouched && own.rows < since.rows;
            own.is_vouched &= !own.is_outdated;
        }
    }

    /// Its rows of a block are no measure for a fork that it is not on. A hole in that fork stays one.
    pub fn orphan(&mut self, now: &[Self]) {
        let states = now.iter().filter(|it| it.reading.import == self.reading.import);
        let forked = states.map(|it| {
            let places = self.chains.zip(it.chains).map(|(own, its)| own.orphaned_by(its));
            BTreeSet::from_iter(places.into_iter().flatten().filter(|at| !it.blocks[*at].is_unsure))
        });
        for at in forked.reduce(|a, b| &a & &b).unwrap_or_default() {
            self.blocks[at].rows = Some(0);
        }
    }
}

#[derive(Clone, Copy)]
pub struct Block {
    /// None if it was never counted, and may have had some.
    pub rows: Option<u64>,
    pub is_vouched: bool,
    pub is_unsure: bool,
    /// One of its files lacks a column.
    pub is_narrow: bool,
    /// Its import has gained rows in it since.
    pub has_grown: bool,
    /// And it had been vouched for.
    pub is_outdated: bool,
}

impl Block {
    pub fn may_have_rows(self) -> bool {
        self.rows != Some(0)
    }

    pub fn has_fewer_than(self, was: Self) -> bool {
        let counts = self.rows.zip(was.rows);
        was.may_have_rows() && counts.map_or(self.is_unsure, |(now, was)| now < was)
    }
}

impl Reading {
    /// Whether they are known to have the same column names.
    pub(super) fn is_like(&self, other: &Self) -> bool {
        self.dataset.is_some() && self.dataset == other.dataset
    }
}
