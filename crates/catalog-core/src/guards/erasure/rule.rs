//! The rule for one bundle, from the censuses of what it was made from and of what replaces that.
//!
//! It looks only at blocks whose old input had rows, and only at the present imports that do not
//! vouch for them.
//!
//! 1. **Input.** Such an import may have no fewer rows than it had, and may not be both new and
//!    unsure. Nor may it [displace](super::succession) another, unless it has just that one's counts.
//! 2. **Output.** Where one that shapes the rows is new or unsure, or another has gone, the target may
//!    not get fewer rows. Beside a new import, that holds in blocks without old input too.

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::census::{Census, Shortfall};
use rebundle_model::chains::BundleChains;
use rebundle_model::{BlockSet, BundleId};

use super::input::{BLOCKS, Block, Input};
use super::rivals::Changes;
use super::signs::Case;
use super::succession::{Heir, Succession};
use crate::state::censuses::Trust;
use crate::state::provenance::Reading;

/// New rows for a bundle that has some.
pub struct Replacement {
    pub bundle: BundleId,
    pub before: Vec<Reading>,
    /// What `before` was recorded to lack.
    pub missing: BlockSet,
    /// For an update, only what it reads beside its target, or moves into another's column.
    pub now: Vec<Reading>,
    /// What has become of those of `now` that come through an older table.
    pub latest: Vec<Reading>,
    pub is_update: bool,
    pub roles: Changes,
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
        let is_as_before = self.roles.rivalries.is_empty()
            && now.iter().all(|it| it.is_among(before))
            && before.iter().all(stays);
        let trust = now.iter().map(|it| it.stamp.trust).min().unwrap_or(Trust::Vouched);
        // Where a sole import is unsure, the old input had no rows.
        let is_safe = trust == Trust::Vouched && latest.is_empty()
            || before.is_empty()
            || is_as_before && (trust >= Trust::Sure && latest.is_empty() || before.len() == 1);
        if is_safe { Vec::new() } else { before.iter().chain(now).chain(latest).collect() }
    }

    /// Whether it reads just what the old rows were made from.
    pub fn has_same_input(&self) -> bool {
        let Self { before, now, .. } = self;
        now.iter().all(|it| it.is_among(before)) && before.iter().all(|it| it.is_among(now))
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
            // Nothing tells which state of a dropped import, or of its namesakes, was the later one.
            let own = input.reading;
            let is_dropped = own.is_among(&self.latest);
            let earlier = before.iter().filter(|_| is_dropped);
            let since = earlier.chain(&*latest).filter(|it| {
                it.reading.import == own.import || is_dropped && it.reading.name == own.name
            });
            since.for_each(|it| input.outdate(it));
        }
        before.iter_mut().for_each(|it| it.orphan(now));
        self.compare(before, now)
    }

    fn compare(&self, before: &[Input], now: &[Input]) -> Finding {
        let Succession { heirs, given_up } =
            Succession::of(before, now, &self.roles, self.is_update);
        let cases = heirs.into_iter().map(|heir| self.case(heir, before)).collect_vec();
        let short = cases.iter().flat_map(Case::shortfalls).filter(|it| !it.blocks.is_empty());
        // Of two imports with one sign, a new one is the likelier cause.
        let was_read = |it: &Shortfall| self.before.iter().any(|was| was.name == it.import);
        if let Some(shortfall) = short.min_by_key(|it| (it.sign.clone(), was_read(it))) {
            return Finding::Short(shortfall);
        }
        let is_joined =
            |it: &Case| self.roles.are_only_joined.contains(&it.heir.input.reading.import);
        let shaping = cases.iter().filter(|it| !is_joined(it));
        let has_new = shaping.clone().any(|it| it.is_new);
        let watched = shaping.map(|it| it.watched(&given_up, has_new));
        let watched = watched.filter(|it| !it.blocks.is_empty()).collect_vec();
        if watched.is_empty() { Finding::Safe } else { Finding::DependsOnOutput(watched) }
    }

    fn case<'a>(&'a self, mut heir: Heir<'a>, before: &[Input]) -> Case<'a> {
        let (input, is_new) = (heir.input, heir.formers.is_empty());
        // States that are all read again take nothing from each other.
        if input.reading.is_among(&self.before) {
            let is_own = |it: &Input| it.reading.import == input.reading.import;
            heir.formers.retain(|it| !(is_own(it) && it.reading.is_among(&self.now)));
        }
        let had_rows = |at: &usize| before.iter().any(|it| it.blocks[*at].may_have_rows());
        let open = (0..BLOCKS).filter(|at| !input.blocks[*at].is_vouched).filter(had_rows);
        Case { bundle: self.bundle, missing: &self.missing, heir, is_new, open: open.collect() }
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
                has_grown: false,
                is_outdated: false,
            });
            return Input { reading, blocks: blocks.collect(), chains: None };
        };
        let blocks = numbers.zip(census.rows.unpack()).map(|(block, rows)| Block {
            rows: Some(rows),
            is_vouched: census.vouching.covers(block, rows),
            is_unsure: rows == 0 && census.unsure.contains(block),
            has_grown: false,
            is_outdated: false,
        });
        Input { reading, blocks: blocks.collect(), chains: None }
    }
}
