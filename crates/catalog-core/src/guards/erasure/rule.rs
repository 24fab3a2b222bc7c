//! The rule for one bundle, from the censuses of what it was made from and of what replaces that.
//!
//! It looks only at blocks whose old input had rows, and only at the present imports that do not
//! vouch for them.
//!
//! 1. **Input.** Such an import may have no fewer rows than it had, and may not be both new and
//!    unsure. A new one with an old one's counts [stands for it](super::succession).
//! 2. **Output.** Where it is unsure, the target may not get fewer rows. Where it
//!    [may take another's place](super::rivals), the target may lose neither rows nor values. Nor may
//!    it lose values where one begins to choose rows. One that stands for another must give the same
//!    values, unless it [has that one's](super::moves) and something else has changed.

use std::collections::BTreeSet;
use std::iter::zip;

use itertools::Itertools;
use rebundle_model::census::{Census, Shortfall};
use rebundle_model::chains::BundleChains;
use rebundle_model::likeness::Likeness;
use rebundle_model::{BlockSet, BundleId, TableId};

use super::input::{BLOCKS, Block, Input};
use super::moves::Moves;
use super::output::{Ground, Watch};
use super::rivals::{Casts, Rivalry, Scrutiny, Stake};
use super::signs::Case;
use super::succession::stand_ins;
use crate::state::censuses::Trust;
use crate::state::provenance::{Provenance, Reading, Voids};
use crate::state::roles::{Cast, Role};

/// New rows for a bundle that has some.
pub struct Replacement<'a> {
    pub bundle: BundleId,
    pub before: Vec<Reading>,
    /// Whose rows the held ones are, in each arm of a union.
    pub arms: Vec<&'a BTreeSet<TableId>>,
    /// What `before` was recorded to lack.
    pub missing: BlockSet,
    /// Where the held rows were made without an import that had been retracted, and so owe it nothing.
    pub voids: &'a Voids,
    /// For an update, only what it reads beside its target, or moves into another's column.
    pub now: Vec<Reading>,
    /// What has become of those of `now` that come through an older table.
    pub latest: Vec<Reading>,
    pub is_update: bool,
    /// The new rows follow from the very rows that the held ones do, and from no others.
    pub has_same_root: bool,
    /// The same functions make both, and read as much whole.
    pub is_same_work: bool,
    /// The old one, and the new one.
    pub casts: [&'a Cast; 2],
    /// As if no import stood for another.
    pub rivalries: Vec<Rivalry>,
    /// Of the held rows, and of the new ones.
    pub behind: [&'a Provenance; 2],
}

#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    Safe,
    Short(Shortfall),
    DependsOnOutput(Vec<Watch>),
}

impl Replacement<'_> {
    pub fn rivalries_of(&self, now: &Cast) -> Vec<Rivalry> {
        let reading = |import| self.before.iter().find(|it| it.import == import);
        let are_alike = &|a, b| reading(a).zip(reading(b)).is_some_and(|(a, b)| a.is_like(b));
        let builds_on_held = self.is_update || self.has_same_root;
        Casts { before: self.casts[0], now, builds_on_held, are_alike }.rivalries()
    }

    /// Whether this import may take another's place, and not just because that one is left out.
    pub fn is_rival(&self, import: TableId) -> bool {
        let [had, has] = self.casts.map(|it| it.get(&import).map(|it| it.paths));
        let mut own = self.rivalries.iter().filter(|it| it.new == import);
        own.any(|it| has > had || self.casts[1].contains_key(&it.old))
    }

    /// Whether `it` is about the rows, of which an import that is left out had chosen none.
    pub fn only_drops_repeats(&self, it: &Rivalry) -> bool {
        let [had, has] = self.casts.map(|cast| cast.get(&it.old));
        it.stake == Stake::Rows && has.is_none() && had.is_some_and(|it| !it.shapes_rows())
    }

    /// Whether this new `cast` reads once more an import that shapes its rows.
    fn adds_a_path(&self, cast: &Cast) -> bool {
        let had = |import| self.casts[0].get(import).map_or(0, |it| it.paths);
        cast.iter().any(|(import, role)| role.shapes_rows() && role.paths > had(import))
    }

    /// The readings whose censuses [`Self::judge`] needs. Most bundles need none.
    pub fn needs(&self) -> Vec<&Reading> {
        let Self { before, now, latest, .. } = self;
        let stays =
            |it: &Reading| it.is_among(now) || now.iter().all(|own| own.import != it.import);
        let is_as_before = self.rivalries.is_empty()
            && now.iter().all(|it| it.is_among(before))
            && before.iter().all(stays);
        let trust = now.iter().map(|it| it.stamp.trust).min().unwrap_or(Trust::Vouched);
        // Where a sole import is unsure, the old input had no rows.
        let is_safe = trust == Trust::Vouched && latest.is_empty()
            || before.is_empty()
            || is_as_before
                && (trust >= Trust::Sure && latest.is_empty()
                    || before.len() == 1 && !self.adds_a_path(self.casts[1])
                    || self.has_same_root);
        if is_safe { Vec::new() } else { before.iter().chain(now).chain(latest).collect() }
    }

    /// For a move to an import with this `likeness`, which `is_all_that_changed` or not.
    pub fn scrutiny(&self, likeness: Likeness, is_all_that_changed: bool) -> Scrutiny {
        match likeness {
            Likeness::Differs if !self.behind[1].allows_other_chain => Scrutiny::Values,
            _ if is_all_that_changed => Scrutiny::Corrections,
            _ if self.behind[1].allows_other_chain => Scrutiny::Nulls,
            Likeness::Differs | Likeness::Corrected => Scrutiny::Corrections,
            Likeness::Holed => Scrutiny::Totals,
            Likeness::Vouched | Likeness::WhereRead | Likeness::Wholly => Scrutiny::Nulls,
        }
    }

    /// Whether it reads just what the old rows were made from.
    pub fn has_same_input(&self) -> bool {
        let Self { before, now, .. } = self;
        now.iter().all(|it| it.is_among(before)) && before.iter().all(|it| it.is_among(now))
    }

    /// With what was found for each of [`Self::needs`]. Their `hashes` can only excuse, and may be left
    /// out.
    pub fn judge(
        &self,
        censuses: &[Option<Census>],
        moves: &Moves,
        hashes: &[Option<BundleChains>],
    ) -> Finding {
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
        self.compare(before, now, moves)
    }

    fn compare(&self, before: &[Input], now: &[Input], moves: &Moves) -> Finding {
        let was_missing = |at| self.missing.contains(self.bundle.first_block() + at as u64);
        let stand_ins = stand_ins(before, now, self.casts, moves, was_missing);
        let known_as = |import: TableId| stand_ins.get(&import).copied().unwrap_or(import);
        let mut cast = Cast::new();
        self.casts[1]
            .iter()
            .for_each(|(id, role)| cast.entry(known_as(*id)).or_default().absorb(role));
        let mut rivalries = self.rivalries_of(&cast);
        rivalries.retain(|it| {
            !self.only_drops_repeats(it) || moves.likeness(it.old, it.new) < Likeness::WhereRead
        });
        let cases =
            now.iter().map(|it| self.case(it, known_as(it.reading.import), before, &rivalries));
        let cases = cases.collect_vec();
        let short = cases.iter().flat_map(Case::shortfalls).filter(|it| !it.blocks.is_empty());
        // Of two imports with one sign, a new one is the likelier cause.
        let was_read = |it: &Shortfall| self.before.iter().any(|was| was.name == it.import);
        if let Some(shortfall) = short.min_by_key(|it| (it.sign.clone(), was_read(it))) {
            return Finding::Short(shortfall);
        }
        let shapes_rows =
            |it: &&Case| self.casts[1].get(&it.input.reading.import).is_none_or(Role::shapes_rows);
        // From the same rows only the functions differ, and no hole is the cause if there are fewer.
        let shaping = cases.iter().filter(|it| shapes_rows(it) && !self.has_same_root);
        let is_added = self.adds_a_path(&cast);
        let watches = shaping.clone().map(|it| it.watch_of_holes(is_added));
        let only_rejoins = is_added && self.has_same_input();
        let ground = if only_rejoins { Ground::Rejoin } else { Ground::Other };
        let watches =
            watches.chain(cases.iter().flat_map(Case::watches_of_rivals).map(|it| it.on(ground)));
        let watches = watches.chain(cases.iter().flat_map(Case::watches_of_columns));
        let watches = watches.chain(cases.iter().map(Case::watch_of_end));
        let watches = watches.chain(shaping.flat_map(|it| it.watches_of_choice(self)));
        let only_moves = self.is_same_work
            && cases
                .iter()
                .all(|it| it.input.reading.is_among(&self.before) || it.has_anothers_counts());
        let watches =
            watches.chain(cases.iter().flat_map(|it| it.watches_of_move(self, moves, only_moves)));
        let watches = watches.filter(|it| !it.shortfall.blocks.is_empty());
        let watches = watches.sorted_by_key(|it| was_read(&it.shortfall)).collect_vec();
        if watches.is_empty() { Finding::Safe } else { Finding::DependsOnOutput(watches) }
    }

    /// The old rows know that `input` as this `import`.
    fn case<'a>(
        &self,
        input: &'a Input,
        import: TableId,
        before: &'a [Input],
        rivalries: &'a [Rivalry],
    ) -> Case<'a> {
        let mut formers = before.iter().filter(|it| it.reading.import == import).collect_vec();
        let is_new = formers.is_empty();
        // States that are all read again take nothing from each other.
        if input.reading.is_among(&self.before) {
            formers.retain(|it| !it.reading.is_among(&self.now));
        }
        let rivals = before.iter().map(|was| {
            let pair = (was.reading.import, import);
            (was, rivalries.iter().filter(|it| (it.old, it.new) == pair).collect_vec())
        });
        let rivals = rivals.filter(|(_, its)| !its.is_empty()).collect();
        let had_rows = |at: &usize| before.iter().any(|it| it.blocks[*at].may_have_rows());
        let open = (0..BLOCKS).filter(|at| !input.blocks[*at].is_vouched).filter(had_rows);
        let mut void = self.voids.of(&[import]);
        // That ends with the table, though another arm's input may have gone on.
        if is_new && void.overlaps(self.bundle.blocks()) {
            void = void.union(&self.missing);
        }
        let open = open.filter(|at| !void.contains(self.bundle.first_block() + *at as u64));
        Case {
            bundle: self.bundle,
            input,
            formers,
            is_new,
            rivals,
            open: open.collect(),
            end: input.end(),
        }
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
                is_narrow: false,
                has_grown: false,
                is_outdated: false,
            });
            return Input { reading, blocks: blocks.collect(), chains: None };
        };
        let blocks = numbers.zip(census.rows.unpack()).map(|(block, rows)| Block {
            rows: Some(rows),
            is_vouched: census.vouching.covers(block, rows),
            is_unsure: rows == 0 && census.unsure.contains(block),
            is_narrow: census.narrow.contains(block),
            has_grown: false,
            is_outdated: false,
        });
        Input { reading, blocks: blocks.collect(), chains: None }
    }
}
