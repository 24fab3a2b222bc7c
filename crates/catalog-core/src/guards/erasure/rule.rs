//! The rule for one bundle, from the censuses of what it was made from and of what replaces that.
//!
//! It looks only at blocks whose old input had rows, and only at the present imports that do not
//! vouch for them.
//!
//! 1. **Input.** Such an import may have no fewer rows than it had, and may not be both new and
//!    unsure. One that is no longer read counts as zero, unless another has just its counts.
//! 2. **Output.** Where it is new or unsure, or another has gone, the target may not get fewer rows.
//!    Beside a new import, that holds in blocks without old input too.
//!
//! An update is not expected to read what its table was made from, nor a later run what the update
//! read. Such an import is *set aside*, and counts only against one that [may stand for
//! it](Input::may_stand_for).

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::census::{Census, Shortfall, Sign};
use rebundle_model::chains::BundleChains;
use rebundle_model::{BlockSet, BundleId};

use super::input::{BLOCKS, Block, Input, states, succession};
use crate::state::censuses::Trust;
use crate::state::provenance::Reading;

/// New rows for a bundle that has some.
pub struct Replacement {
    pub bundle: BundleId,
    pub before: Vec<Reading>,
    /// What `before` was recorded to lack.
    pub missing: BlockSet,
    /// For an update, only what it reads beside its target.
    pub now: Vec<Reading>,
    /// What has become of those of `now` that come through an older table.
    pub latest: Vec<Reading>,
    pub is_update: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    Safe,
    Short(Shortfall),
    /// Each holds for those of its blocks in which the target would get fewer rows.
    DependsOnOutput(Vec<Shortfall>),
}

impl Replacement {
    /// The readings whose censuses [`Self::judge`] needs. Most bundles need none.
    pub fn needs(&self) -> Vec<&Reading> {
        let Self { before, now, latest, .. } = self;
        let stays = |it: &Reading| it.is_among(now) || self.is_update && !it.is_patch;
        let is_as_before = now.iter().all(|it| it.is_among(before)) && before.iter().all(stays);
        let trust = now.iter().map(|it| it.stamp.trust).min().unwrap_or(Trust::Vouched);
        // Where a sole import is unsure, the old input had no rows.
        let is_safe = trust == Trust::Vouched && latest.is_empty()
            || before.is_empty()
            || is_as_before && (trust >= Trust::Sure || before.len() == 1);
        if is_safe { Vec::new() } else { before.iter().chain(now).chain(latest).collect() }
    }

    /// With what was found for each of [`Self::needs`]. Their `hashes` can only excuse, and may be left
    /// out.
    pub fn judge(&self, censuses: &[Option<Census>], hashes: &[Option<BundleChains>]) -> Finding {
        if censuses.is_empty() {
            return Finding::Safe;
        }
        let readings = self.needs().into_iter().zip_eq(censuses);
        let mut inputs = readings.map(|(it, census)| self.input(it, census.as_ref())).collect_vec();
        zip(&mut inputs, hashes).for_each(|(it, chains)| it.chains = chains.as_ref());
        let (before, rest) = inputs.split_at_mut(self.before.len());
        let (now, latest) = rest.split_at_mut(self.now.len());
        for input in now.iter_mut() {
            // Nothing tells which state of a purged import was the later one.
            let since = if input.reading.is_among(&self.latest) { &*before } else { &*latest };
            let import = input.reading.import;
            since.iter().filter(|it| it.reading.import == import).for_each(|it| input.outdate(it));
        }
        before.iter_mut().for_each(|it| it.orphan(now));
        self.compare(before, now)
    }

    fn compare(&self, before: &[Input], now: &[Input]) -> Finding {
        let unread = before.iter().unique_by(|it| it.reading.import);
        let unread = unread.filter(|it| states(now, it).is_empty()).map(|it| states(before, it));
        let (aside, dropped): (Vec<_>, Vec<_>) =
            unread.partition(|its| self.is_update || its.iter().all(|it| it.reading.is_patch));
        let (formers, dropped) = succession(before, dropped, now);
        // An import that had those counts all along has taken over nothing.
        let takes_over = |it: &Input, its: &[&Input]| {
            it.is_export_of(its) && !states(before, it).iter().any(|was| was.is_export_of(its))
        };
        let unmatched =
            aside.iter().filter(|its| !now.iter().any(|it| takes_over(it, its))).collect_vec();

        let (mut short, mut watched) = (Vec::new(), Vec::new());
        let (mut doubted, mut has_new) = (Vec::new(), false);
        for (input, mut formers) in now.iter().zip(formers) {
            let own = &input.blocks;
            let had_rows = |at: &usize| before.iter().any(|it| it.blocks[*at].may_have_rows());
            let open = (0..BLOCKS).filter(|at| !own[*at].is_vouched).filter(had_rows).collect_vec();
            let blocks_where = |holds: &dyn Fn(usize) -> bool| {
                self.set(open.iter().copied().filter(|it| holds(*it)))
            };
            let shortfall =
                |sign, blocks| Shortfall { import: input.reading.name.clone(), sign, blocks };
            let is_first_read = states(before, input).is_empty();
            if is_first_read {
                // Any counts would equal those of an import without rows.
                let alike = aside
                    .iter()
                    .filter(|its| its.iter().any(|it| it.has_rows()) == input.has_rows());
                formers.extend(alike.filter(|its| input.is_export_of(its)).flatten());
            }
            let is_new = formers.is_empty();
            let may_replace = |was: &&Input| {
                // An update replaces nothing by reading again what its table was first made from.
                let is_patch = states(before, was).iter().all(|it| it.reading.is_patch);
                is_new && !self.is_update || (is_new || is_patch) && input.may_stand_for(was)
            };
            let others = unmatched.iter().copied().filter(|its| !input.is_export_of(its)).flatten();
            let gone = others.copied().filter(may_replace).chain(dropped.clone()).collect_vec();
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
            let is_outdated = |at: usize| {
                own[at].is_outdated && (falls_below(&formers, at) || falls_below(&gone, at))
            };
            short.push(shortfall(Sign::Outdated, span(blocks_where(&is_outdated))));
            short.push(shortfall(
                Sign::FewerRows,
                span(blocks_where(&|at| falls_below(&formers, at))),
            ));
            for was in &gone {
                let mut blocks = blocks_where(&|at| falls_below(&[was], at));
                if blocks.is_empty() {
                    blocks = blocks_where(&|at| was.blocks[at].may_have_rows());
                }
                short.push(shortfall(Sign::InPlaceOf(was.reading.name.clone()), span(blocks)));
            }
            let has_lost_one = |at: usize| {
                !self.is_update
                    && unmatched.iter().copied().flatten().any(|it| it.blocks[at].may_have_rows())
            };
            // Equal counts under other columns may be chance, and say nothing of other blocks.
            let is_new_in = |at: usize| {
                is_first_read
                    && !formers
                        .iter()
                        .any(|it| input.may_have_columns_of(it) || it.blocks[at].may_have_rows())
            };
            let is_doubted = |at: usize| is_new || own[at].is_unsure;
            let blocks = blocks_where(&|at| is_doubted(at) || is_new_in(at) || has_lost_one(at));
            watched.push(shortfall(Sign::LessOutput, blocks));
            doubted
                .push(self.set((0..BLOCKS).filter(|at| !own[*at].is_vouched && is_doubted(*at))));
            has_new |= is_new;
        }
        // A new join may drop a total that stands under a block in which no input had rows.
        for (watched, doubted) in zip(&mut watched, doubted).filter(|_| has_new) {
            watched.blocks = watched.blocks.union(&doubted);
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
            let was_read = reading.is_among(&self.before);
            let rows = numbers.map(|block| (was_read && self.missing.contains(block)).then_some(0));
            let blocks = rows.map(|rows| Block {
                rows,
                is_vouched: false,
                is_unsure: true,
                is_outdated: false,
            });
            return Input { reading, blocks: blocks.collect(), chains: None };
        };
        let blocks = numbers.zip(census.rows.unpack()).map(|(block, rows)| Block {
            rows: Some(rows),
            is_vouched: census.vouching.covers(block, rows),
            is_unsure: rows == 0 && census.unsure.contains(block),
            is_outdated: false,
        });
        Input { reading, blocks: blocks.collect(), chains: None }
    }
}
