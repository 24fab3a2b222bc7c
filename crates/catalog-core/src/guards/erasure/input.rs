//! What the censuses of one bundle show of each other.

use std::collections::BTreeSet;
use std::iter::zip;

use itertools::Itertools;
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
    fn distance(&self, other: &Input) -> (bool, usize) {
        let unequal = zip(&self.blocks, &other.blocks).filter(|(own, its)| own.rows != its.rows);
        (self.reading.dataset != other.reading.dataset, unequal.count())
    }

    pub fn is_counted(&self) -> bool {
        self.blocks.iter().all(|it| it.rows.is_some())
    }

    pub fn has_rows(&self) -> bool {
        self.blocks.iter().any(|it| it.may_have_rows())
    }

    pub fn may_have_columns_of(&self, other: &Self) -> bool {
        self.reading.dataset.zip(other.reading.dataset).is_none_or(|(own, its)| own == its)
    }

    /// Whether it has the columns and counts of one of an import's `states`, and no fewer rows than any.
    pub fn is_export_of(&self, states: &[&Self]) -> bool {
        let mut blocks = states.iter().flat_map(|was| zip(&self.blocks, &was.blocks));
        states
            .iter()
            .any(|was| self.may_have_columns_of(was) && has_counts(&self.blocks, &was.blocks))
            && !blocks.any(|(own, was)| own.has_fewer_than(*was))
    }

    /// Whether it may lack the very rows that `was` had: it has the same columns, or is unsure of every
    /// block in which that had any.
    pub fn may_stand_for(&self, was: &Self) -> bool {
        self.may_have_columns_of(was)
            || zip(&self.blocks, &was.blocks)
                .all(|(own, was)| own.is_unsure || !was.may_have_rows())
    }

    /// What vouched for a block was wrong if the same import has had more rows in it `since`.
    pub fn outdate(&mut self, since: &Self) {
        for (own, since) in zip(&mut self.blocks, &since.blocks) {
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

/// Whether `own` has the same count wherever `was` had rows.
fn has_counts(own: &[Block], was: &[Block]) -> bool {
    zip(own, was)
        .all(|(own, was)| !was.may_have_rows() || own.rows.is_some() && own.rows == was.rows)
}

#[derive(Clone, Copy)]
pub struct Block {
    /// None if it was never counted, and may have had some.
    pub rows: Option<u64>,
    pub is_vouched: bool,
    pub is_unsure: bool,
    /// It was vouched for, and has gained rows since.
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

/// Those among `all` that are of the same import.
pub fn states<'a, 'r>(all: &'a [Input<'r>], of: &Input) -> Vec<&'a Input<'r>> {
    all.iter().filter(|it| it.reading.import == of.reading.import).collect()
}

/// For each of `now`, those of `before` that it succeeds. Then those of the `dropped` imports' states
/// that have no successor.
///
/// An import succeeds itself, and one that is no longer read if it has that one's count wherever that
/// had rows. Its rows of a block count for one such import only, and not for one whose columns only
/// another new import has.
pub fn succession<'a, 'r>(
    before: &'a [Input<'r>],
    dropped: Vec<Vec<&'a Input<'r>>>,
    now: &[Input],
) -> (Vec<Vec<&'a Input<'r>>>, Vec<&'a Input<'r>>) {
    let own = now.iter().map(|it| states(before, it)).collect_vec();
    let has_new = own.iter().any(Vec::is_empty);
    let mut spare = now.iter().map(|it| it.blocks.clone()).collect_vec();
    let (mut formers, mut gone) = (own.clone(), Vec::new());
    for states in dropped {
        let mut pairs = states
            .iter()
            .cartesian_product(0..now.len())
            .sorted_by_cached_key(|(was, heir)| now[*heir].distance(was));
        let found = pairs.find_map(|(was, heir)| {
            let had = (0..BLOCKS).filter(|at| was.blocks[*at].may_have_rows()).collect_vec();
            let has = &spare[heir];
            let has_gained =
                |&at: &usize| own[heir].iter().any(|it| it.blocks[at].rows < has[at].rows);
            let may_succeed = match own[heir].is_empty() {
                // Any counts would equal those of an import without rows.
                true => !had.is_empty() || !now[heir].has_rows(),
                // As when its hole has been mended, and the patch is dropped.
                false => !has_new && had.iter().any(has_gained),
            };
            // A table of blocks has the counts of any export that has one row in some of them.
            let has_its_columns = |it: usize| now[it].reading.dataset == was.reading.dataset;
            let has_rival = !has_its_columns(heir)
                && (0..now.len()).any(|it| own[it].is_empty() && has_its_columns(it));
            (may_succeed && !has_rival && has_counts(has, &was.blocks)).then_some((heir, had))
        });
        match found {
            Some((heir, had)) => {
                // Two paths may have found it in two states.
                for state in
                    now.iter().positions(|it| it.reading.import == now[heir].reading.import)
                {
                    had.iter().for_each(|at| spare[state][*at].rows = None);
                    formers[state].extend(&states);
                }
            }
            None => gone.extend(states),
        }
    }
    (formers, gone)
}
