//! A run mixes no two forks of a chain, and one chain's rows do not replace another's.
//!
//! Two inputs are of one chain if they give any block the same hash. They are of two if they share
//! blocks and agree on none, or if their chain IDs differ. Otherwise nothing is known.
//!
//! A submit and a publish compare hashes from a snapshot, beside the catalog's loop. An open only sees
//! to it that its target has gained no input since.

mod changes;
mod compare;
mod continuity;
mod doubts;
mod input;
mod joins;
mod mixed;
mod occupants;
mod orphans;
mod retracted;
mod seams;

use std::collections::BTreeSet;
use std::iter::zip;

use itertools::{Itertools, chain};
use rebundle_model::census::Reads;
use rebundle_model::chains::{ChainChanges, ChainCheck, ChainQuestion, Clearance, Evidence, Fork};
use rebundle_model::{BlockSet, BundleSet, Problem, TableName, list_ranges};

pub use self::compare::Memo;
pub(crate) use self::compare::Tally;
pub use self::continuity::refuse_broken_links;
pub use self::doubts::{divergence, neighbours};
use self::input::Input;
pub(crate) use self::occupants::refuse_if_outdated;
pub(crate) use self::retracted::Orphans;
pub use self::seams::refuse_to_follow_orphans;
use crate::lineage::bases;
use crate::lineage::pinned::Pinned;
use crate::state::provenance::{Imports, Provenance};
use crate::state::records::Table;
use crate::state::summaries::every_bundle;
use crate::{Records, Result, lineage};

/// Hashes that differ over this many blocks are no reorg, unless others agree.
const LONGEST_REORG: u64 = 1000;

/// What two inputs are known to be of.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kinship {
    OneChain,
    /// These differ.
    TwoChains(&'static str),
    Unknown,
}

/// A table that is read, and what is behind it.
struct Source<'a> {
    table: Pinned<'a>,
    is_whole: bool,
    inputs: Vec<Input>,
    /// Behind the tables that were read whole to make it.
    whole: Vec<Input>,
    /// Those again, also in the blocks that it does not have.
    spanned: Vec<Input>,
}

impl<'a> Source<'a> {
    fn of(table: Pinned<'a>, is_whole: bool) -> Result<Self> {
        let Provenance { kept, whole, spanned, .. } = table.provenance(&every_bundle())?;
        let [inputs, whole, spanned] =
            [kept, whole, spanned].map(|it| Input::all(table.records, &table.name, &it));
        Ok(Self { table, is_whole, inputs: inputs?, whole: whole?, spanned: spanned? })
    }

    fn all_inputs(&self) -> Vec<Input> {
        [&self.inputs[..], &self.whole].concat()
    }

    /// Those that it gives each bundle of its reader, and those that each rests on in all blocks.
    fn gives(&self) -> [Vec<Input>; 2] {
        match self.is_whole {
            true => [Vec::new(), [&self.inputs[..], &self.spanned].concat()],
            false => [self.inputs.clone(), self.spanned.clone()],
        }
    }
}

/// One check, against one snapshot.
pub struct Check<'a> {
    records: &'a dyn Records,
    memo: &'a Memo,
    /// A target's other bundles have the rows of the present fork, whichever they were made from.
    pub stale: fn(&dyn Records, &TableName) -> Result<BundleSet>,
}

impl<'a> Check<'a> {
    pub fn new(records: &'a dyn Records, memo: &'a Memo) -> Self {
        Self { records, memo, stale: |_, _| Ok(every_bundle()) }
    }

    pub fn submit(&self, question: &ChainQuestion, target: Option<&Table>) -> Result<ChainCheck> {
        let ChainQuestion { reads: Reads { sources, bundles }, whole, apart, flow, .. } = question;
        let (is_allowed, mut clearance) = (question.allow_other_chain, Clearance::default());
        clearance.changes.is_allowed = is_allowed;
        let [sources, whole] =
            [Pinned::all(self.records, sources)?, Pinned::all(self.records, whole)?];
        let tables = chain(
            sources.into_iter().map(|it| (it, false)),
            whole.into_iter().map(|it| (it, true)),
        )
        .collect_vec();
        if target.is_none() && tables.len() < 2 && tables.iter().all(|it| it.0.table.is_import()) {
            return Ok(ChainCheck { clearance, ..ChainCheck::default() });
        }
        let read: Vec<_> = tables.into_iter().map(|it| Source::of(it.0, it.1)).try_collect()?;
        read.iter().filter(|it| it.is_whole).try_for_each(|it| self.refuse_mixed_forks(it))?;
        self.refuse_forks_beside_whole(&read, is_allowed)?;
        let mut forks = self.forks(read.iter().filter(|it| !it.is_whole), bundles, is_allowed)?;
        let of_joins =
            if is_allowed { Vec::new() } else { self.forks_of_joins(question, &read, target)? };
        let mut needs_plan = !of_joins.is_empty();
        forks.extend(of_joins.into_iter().filter(|_| apart.is_some()));
        if let Some(target) = &target.map(|it| Pinned::now(self.records, it)) {
            let hint = "write each chain `--into` a table of its own, or pass `--allow-other-chain` if \
                        those rows are meant to be replaced";
            needs_plan |= !is_allowed && self.has_two_chains(&read)?;
            let arms = flow.iter().flat_map(|it| it.bases.iter().chain(&it.query_bases).flatten());
            let givers = bases::givers(arms.map(|at| &read[*at].table), bundles)?;
            let scope = (target, &target.scope(bundles));
            clearance.changes = self.changes(scope, (&read, &givers), (is_allowed, hint))?;
            if !is_allowed {
                let gaps =
                    BundleSet::covering(forks.iter().flat_map(|it| it.blocks.ranges()).copied());
                let written = bundles.difference(&gaps);
                clearance.censuses =
                    self.refuse_earlier_forks(target, &read, [bundles, &written])?.into();
                clearance.target = Some(target.pin());
                for it in &read {
                    self.refuse_retracted(
                        target,
                        it,
                        if it.is_whole { bundles } else { &written },
                        false,
                    )?;
                }
            }
        }
        Ok(ChainCheck { forks, clearance, needs_plan })
    }

    /// Any bundle may need any row of a table that is read whole, so a fork in any block is a refusal, and no gap.
    fn refuse_forks_beside_whole(&self, read: &[Source], is_allowed: bool) -> Result<()> {
        for (at, one) in read.iter().enumerate().filter(|it| it.1.is_whole) {
            // A table that is read in both ways has no quarrel with itself.
            for other in read[..at].iter().filter(|it| it.table.id() != one.table.id()) {
                if let Some(fork) = self.forks([one, other], &every_bundle(), is_allowed)?.first() {
                    let ([own, its], blocks) = (&fork.inputs, list_ranges(fork.blocks.ranges()));
                    return Err(Problem::invalid(format!(
                        "the function reads {own} whole, and that and {its} are on different \
                         forks, as their block hashes differ in blocks {blocks}"
                    ))
                    .hint(fork.way_on()));
                }
            }
        }
        Ok(())
    }

    /// Those that are gaps to a union too. Where another chain `is_allowed`, none is presumed.
    fn forks<'s>(
        &self,
        sources: impl IntoIterator<Item = &'s Source<'s>>,
        bundles: &BundleSet,
        is_allowed: bool,
    ) -> Result<Vec<Fork>> {
        let mut all = self.all_forks(&Vec::from_iter(sources), bundles)?;
        all.retain(|it| it.evidence != Evidence::FewHashes && !(is_allowed && it.is_presumed()));
        Ok(all)
    }

    fn all_forks(&self, sources: &[&Source], bundles: &BundleSet) -> Result<Vec<Fork>> {
        let read = sources.iter().map(|it| it.all_inputs()).collect_vec();
        if self.forks_between(&read, bundles)?.is_empty() {
            return Ok(Vec::new());
        }
        let now = zip(sources, &read).map(|(it, read)| self.as_now(read, &self.stale_in(it)?));
        self.forks_between(&now.collect::<Result<Vec<_>>>()?, bundles)
    }

    fn forks_between(&self, sources: &[Vec<Input>], bundles: &BundleSet) -> Result<Vec<Fork>> {
        let mut forks = Vec::<Fork>::new();
        for [one, other] in sources.iter().array_combinations() {
            // Where both imports name a chain alike, it is none of their others.
            let named = other.iter().filter(|it| it.name.is_given());
            let named = BTreeSet::from_iter(named.map(|it| (it.import, &it.name)));
            for (a, b) in one.iter().cartesian_product(other) {
                if a.name == b.name || !b.name.is_given() || !named.contains(&(b.import, &a.name)) {
                    forks.extend(self.fork([a, b], bundles)?);
                }
            }
        }
        Ok(forks)
    }

    /// For a table that would take the place of the `old` one.
    pub fn publish(&self, new: &Table, old: &Table, is_allowed: bool) -> Result<ChainChanges> {
        let [new, old] = [new, old].map(|it| Pinned::now(self.records, it));
        let (read, all) = ([Source::of(new, false)?], &every_bundle());
        let hint = "publish it `--as` another name, or pass `--allow-other-chain` if those rows are \
                    meant to be replaced";
        let givers = bases::givers([&read[0].table], all)?;
        let changes = self.changes((&old, all), (&read, &givers), (is_allowed, hint))?;
        if !is_allowed {
            self.refuse_earlier_forks(&old, &read, [all, all])?;
            self.refuse_retracted(&old, &read[0], all, true)?;
        }
        Ok(changes)
    }

    fn load(&self, table: &TableName, imports: &Imports) -> Result<Vec<Input>> {
        Input::all(self.records, table, imports)
    }

    fn fork(&self, pair @ [a, b]: [&Input; 2], bundles: &BundleSet) -> Result<Option<Fork>> {
        if a.name.has_other_id_than(&b.name) {
            return Ok(None);
        }
        let apart = bundles.difference(&a.shared_with(b));
        let tally = self.compare(pair, &apart, |_| false)?;
        let (agree, blocks) = (tally.shows_one_chain(), BlockSet::from(tally.differing));
        if blocks.is_empty() {
            return Ok(None);
        }
        let is_proved = agree || self.kinship(pair, &apart)? == Kinship::OneChain;
        let evidence = match is_proved {
            true => Evidence::Hashes,
            false if pair.iter().all(|it| it.name.is_given()) => Evidence::Name,
            false => Evidence::FewHashes,
        };
        let fork = Fork { inputs: pair.map(|it| it.source.clone()), blocks, evidence };
        Ok((is_proved || self.look_reorged(pair)?).then_some(fork))
    }

    /// For inputs that agree on no block. Sparse ones may share none from before a reorg.
    fn look_reorged(&self, pair @ [a, b]: [&Input; 2]) -> Result<bool> {
        let is_long = |tally: &Tally| {
            let span = BlockSet::from(tally.differing.clone()).hull();
            span.is_some_and(|it| it.end - it.start >= LONGEST_REORG)
        };
        Ok((a.name == b.name || pair.iter().any(|it| !it.name.is_given()))
            && pair.iter().all(|it| it.is_only)
            && !is_long(&self.compare(pair, &every_bundle(), is_long)?))
    }

    /// It looks at these `bundles` first, which mostly settle it.
    fn kinship(&self, pair @ [a, b]: [&Input; 2], bundles: &BundleSet) -> Result<Kinship> {
        if a.name.has_other_id_than(&b.name) {
            // In a bridge's events, an ID may be that of the chain at the far end.
            let tally = self.compare(pair, bundles, |it| !it.differing.is_empty())?;
            let is_one = tally.shows_one_chain() && tally.differing.is_empty();
            return Ok(if is_one { Kinship::OneChain } else { Kinship::TwoChains("chain IDs") });
        }
        let mut tally = self.compare(pair, bundles, Tally::shows_one_chain)?;
        if !tally.shows_one_chain() && pair.iter().all(|it| !it.with_hashes.is_empty()) {
            let disputed = BundleSet::covering(tally.differing);
            let these = if disputed.is_empty() { bundles } else { &disputed };
            let pair = [&a.widened(self.records, these)?, &b.widened(self.records, these)?];
            tally = self.compare(pair, &every_bundle(), Tally::shows_one_chain)?;
        }
        let have_one_name = a.name == b.name && a.name.is_given();
        Ok(match tally.differing.is_empty() {
            _ if tally.shows_one_chain() => Kinship::OneChain,
            false if self.are_parted_by_reorgs(pair, &tally)? => Kinship::OneChain,
            false => Kinship::TwoChains("block hashes"),
            true if have_one_name => Kinship::OneChain,
            true => Kinship::Unknown,
        })
    }

    /// Whether they are versions of one import, and differ only where the blocks of one were retracted.
    fn are_parted_by_reorgs(&self, pair @ [a, b]: [&Input; 2], tally: &Tally) -> Result<bool> {
        let mut left = BlockSet::from(tally.differing.clone());
        for it in pair.iter().filter(|_| a.is(b)) {
            left = lineage::retracted::unforked(self.records, (it.import, &it.stamps), &left)?;
        }
        Ok(left.is_empty())
    }
}
