//! The rule for one bundle, from the censuses of what it was made from and of what replaces that.
//!
//! It looks only at blocks whose old input had rows, and only at the present imports that do not
//! vouch for them.
//!
//! 1. **Input.** Such an import may have no fewer rows than it had, and may not be both new and
//!    unsure. An import that had rows may go if another has just its counts. Otherwise none that is
//!    new may take its place, and no other export of its rows may have fewer.
//! 2. **Output.** Where it is new or unsure, or another has gone, the target may not get fewer rows.

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::census::{Census, Shortfall, Sign};
use rebundle_model::{BUNDLE_BLOCKS, BlockSet, BundleId};

use crate::state::censuses::Trust;
use crate::state::provenance::{Holes, Reading};

const BLOCKS: usize = BUNDLE_BLOCKS as usize;

/// New rows for a bundle that has some.
pub struct Replacement {
    pub bundle: BundleId,
    pub before: Vec<Reading>,
    /// What `before` was recorded to lack.
    pub holes: Holes,
    /// For an update, only what it reads beside its target.
    pub now: Vec<Reading>,
    pub is_update: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    Safe,
    Short(Shortfall),
    /// Each holds for those of its blocks in which the target would get fewer rows.
    DependsOnOutput(Vec<Shortfall>),
}

/// A reading, block by block.
struct Input<'a> {
    reading: &'a Reading,
    blocks: Vec<Block>,
}

impl Input<'_> {
    /// Whether their columns differ, and in how many blocks their counts do.
    fn distance(&self, other: &Input) -> (bool, usize) {
        let unequal = zip(&self.blocks, &other.blocks).filter(|(own, its)| own.rows != its.rows);
        (self.reading.dataset != other.reading.dataset, unequal.count())
    }

    fn is_counted(&self) -> bool {
        self.blocks.iter().all(|it| it.rows.is_some())
    }

    /// Whether both may be exports of the same rows: it has the `other`'s columns, or in none of that
    /// one's blocks more rows.
    fn is_comparable(&self, other: &Self) -> bool {
        let datasets = self.reading.dataset.zip(other.reading.dataset);
        let mut counts =
            zip(&self.blocks, &other.blocks).filter_map(|(own, its)| own.rows.zip(its.rows));
        datasets.is_none_or(|(own, its)| own == its)
            || counts.all(|(own, its)| its == 0 || own <= its)
    }
}

#[derive(Clone, Copy)]
struct Block {
    /// None if it was never counted, and may have had some.
    rows: Option<u64>,
    is_vouched: bool,
    is_unsure: bool,
}

impl Block {
    fn may_have_rows(self) -> bool {
        self.rows != Some(0)
    }

    fn has_fewer_than(self, was: Self) -> bool {
        let counts = self.rows.zip(was.rows);
        was.may_have_rows() && counts.map_or(self.is_unsure, |(now, was)| now < was)
    }
}

impl Replacement {
    /// The readings whose censuses [`Self::judge`] needs. Most bundles need none.
    pub fn needs(&self) -> Vec<&Reading> {
        let Self { before, now, .. } = self;
        let are_among =
            |these: &[Reading], those: &[Reading]| these.iter().all(|it| it.is_among(those));
        let is_as_before = are_among(now, before) && (self.is_update || are_among(before, now));
        let trust = now.iter().map(|it| it.stamp.trust).min().unwrap_or(Trust::Vouched);
        // Where a sole import is unsure, the old input had no rows.
        let is_safe = trust == Trust::Vouched
            || before.is_empty()
            || is_as_before && (trust == Trust::Sure || before.len() == 1);
        if is_safe { Vec::new() } else { before.iter().chain(now).collect() }
    }

    /// With what was found for each of [`Self::needs`].
    pub fn judge(&self, censuses: &[Option<Census>]) -> Finding {
        if censuses.is_empty() {
            return Finding::Safe;
        }
        let readings = self.before.iter().chain(&self.now).zip_eq(censuses);
        let inputs = readings.map(|(it, census)| self.input(it, census.as_ref())).collect_vec();
        let (before, now) = inputs.split_at(self.before.len());
        let (formers, mut gone) = succession(before, now);
        gone.retain(|_| !self.is_update);

        let (mut short, mut watched) = (Vec::new(), Vec::new());
        for (input, mut formers) in now.iter().zip(formers) {
            let own = &input.blocks;
            let had_rows = |at: &usize| before.iter().any(|it| it.blocks[*at].may_have_rows());
            let open = (0..BLOCKS).filter(|at| !own[*at].is_vouched).filter(had_rows).collect_vec();
            let blocks_where = |holds: &dyn Fn(usize) -> bool| {
                self.set(open.iter().copied().filter(|it| holds(*it)))
            };
            let shortfall =
                |sign, blocks| Shortfall { import: input.reading.name.clone(), sign, blocks };
            let is_new = formers.is_empty();
            // States that are all read again take nothing from each other.
            if input.reading.is_among(&self.before) {
                formers.retain(|it| !it.reading.is_among(&self.now));
            }
            let falls_below = |others: &[&Input], at: usize| {
                others.iter().any(|it| own[at].has_fewer_than(it.blocks[at]))
            };

            let lacking = blocks_where(&|at| {
                own[at].is_unsure && (is_new || falls_below(&formers, at) || falls_below(&gone, at))
            });
            let stretches = self.set((0..BLOCKS).filter(|at| own[*at].is_unsure));
            let stretches = stretches.ranges().iter().copied().filter(|it| lacking.overlaps(*it));

            let sign = if input.is_counted() { Sign::NoRows } else { Sign::Uncounted };
            short.push(shortfall(sign, stretches.collect()));
            // A lost shard leaves hundreds of single blocks, which would say no more than their span.
            let span = |blocks: BlockSet| BlockSet::from_iter(blocks.hull());
            short.push(shortfall(
                Sign::FewerRows,
                span(blocks_where(&|at| falls_below(&formers, at))),
            ));
            for was in gone.iter().filter(|was| is_new || input.is_comparable(was)) {
                let mut blocks = blocks_where(&|at| falls_below(&[was], at));
                if blocks.is_empty() && (is_new || !was.is_counted()) {
                    blocks = blocks_where(&|at| was.blocks[at].may_have_rows());
                }
                short.push(shortfall(Sign::InPlaceOf(was.reading.name.clone()), span(blocks)));
            }
            let has_lost_one = |at: usize| gone.iter().any(|it| it.blocks[at].may_have_rows());
            let blocks = blocks_where(&|at| is_new || own[at].is_unsure || has_lost_one(at));
            watched.push(shortfall(Sign::LessOutput, blocks));
        }
        short.retain(|it| !it.blocks.is_empty());
        watched.retain(|it| !it.blocks.is_empty());
        // Of two imports with one sign, a new one is the likelier cause.
        let was_read = |it: &Shortfall| self.before.iter().any(|was| was.name == it.import);
        match short.into_iter().min_by_key(|it| (it.sign.clone(), was_read(it))) {
            Some(shortfall) => Finding::Short(shortfall),
            None if watched.is_empty() => Finding::Safe,
            None => Finding::DependsOnOutput(watched),
        }
    }

    fn set(&self, places: impl Iterator<Item = usize>) -> BlockSet {
        BlockSet::of_blocks(places.map(|at| self.bundle.first_block() + at as u64))
    }

    fn input<'a>(&self, reading: &'a Reading, census: Option<&Census>) -> Input<'a> {
        let numbers = self.bundle.first_block()..self.bundle.blocks().end;
        let Some(census) = census else {
            let Holes { missing, unsure } = &self.holes;
            let was_read = reading.is_among(&self.before);
            let had_none =
                |block| missing.contains(block) || self.before.len() == 1 && unsure.contains(block);
            let rows = numbers.map(|block| (was_read && had_none(block)).then_some(0));
            let blocks = rows.map(|rows| Block { rows, is_vouched: false, is_unsure: true });
            return Input { reading, blocks: blocks.collect() };
        };
        let blocks = numbers.zip(census.rows.unpack()).map(|(block, rows)| Block {
            rows: Some(rows),
            is_vouched: census.vouching.covers(block, rows),
            is_unsure: rows == 0 && census.unsure.contains(block),
        });
        Input { reading, blocks: blocks.collect() }
    }
}

/// For each of `now`, those of `before` that it succeeds. Then those that have no successor.
///
/// An import succeeds itself, and one that is no longer read if it has that one's count wherever that
/// had rows. Its rows of a block count for one such import only, and not for one whose columns only
/// another new import has.
fn succession<'a, 'r>(
    before: &'a [Input<'r>],
    now: &[Input],
) -> (Vec<Vec<&'a Input<'r>>>, Vec<&'a Input<'r>>) {
    let earlier = |it: &Input| {
        before.iter().filter(|was| was.reading.import == it.reading.import).collect_vec()
    };
    let own = now.iter().map(earlier).collect_vec();
    let has_new = own.iter().any(Vec::is_empty);
    let mut spare = now.iter().map(|it| it.blocks.clone()).collect_vec();
    let (mut formers, mut gone) = (own.clone(), Vec::new());
    let is_read = |was: &Input| now.iter().any(|it| it.reading.import == was.reading.import);
    let others = before.iter().filter(|it| !is_read(it)).unique_by(|it| it.reading.import);
    for states in others.map(earlier) {
        let mut pairs = states
            .iter()
            .cartesian_product(0..now.len())
            .sorted_by_cached_key(|(was, heir)| now[*heir].distance(was));
        let found = pairs.find_map(|(was, heir)| {
            let had = (0..BLOCKS).filter(|at| was.blocks[*at].may_have_rows()).collect_vec();
            let has = &spare[heir];
            let is_equal =
                |&at: &usize| has[at].rows.is_some() && has[at].rows == was.blocks[at].rows;
            let has_gained =
                |&at: &usize| own[heir].iter().any(|it| it.blocks[at].rows < has[at].rows);
            let may_succeed = match own[heir].is_empty() {
                // Any counts would equal those of an import without rows.
                true => !had.is_empty() || !now[heir].blocks.iter().any(|it| it.may_have_rows()),
                // As when its hole has been mended, and the patch is dropped.
                false => !has_new && had.iter().any(has_gained),
            };
            // A table of blocks has the counts of any export that has one row in some of them.
            let has_its_columns = |it: usize| now[it].reading.dataset == was.reading.dataset;
            let has_rival = !has_its_columns(heir)
                && (0..now.len()).any(|it| own[it].is_empty() && has_its_columns(it));
            (may_succeed && !has_rival && had.iter().all(is_equal)).then_some((heir, had))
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
