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
mod orphans;
mod retracted;
mod spanned;
mod whole;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::census::Reads;
use rebundle_model::chains::{ChainChanges, ChainCheck, ChainQuestion, Clearance, Evidence, Fork};
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, BundleSet, Problem, TableId, TableName};

pub use self::compare::Memo;
pub(crate) use self::compare::Tally;
pub use self::continuity::refuse_broken_links;
pub use self::doubts::{divergence, neighbours};
use self::input::Input;
pub(crate) use self::retracted::Orphans;
use self::retracted::Way;
use self::whole::{Whole, at_risk};
use crate::lineage::making::makers;
use crate::lineage::{self, coverage, provenance};
use crate::state::keys;
use crate::state::provenance::{Imports, Provenance};
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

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
struct Source {
    table: Table,
    version: TableVersion,
    inputs: Vec<Input>,
    /// Behind the tables that were read whole to make it.
    whole: Vec<Input>,
    /// Those again, also in the blocks that it does not have.
    spanned: Vec<Input>,
}

fn inputs_of<'a>(sources: impl IntoIterator<Item = &'a Source>) -> Vec<Input> {
    sources.into_iter().flat_map(|it| it.inputs.clone()).collect()
}

/// One check, against one snapshot.
pub struct Check<'a> {
    records: &'a dyn Records,
    memo: &'a Memo,
    /// A target's other bundles have the rows of the present fork, whichever they were made from.
    pub stale: fn(&dyn Records, &TableName) -> Result<BundleSet>,
    /// The tables that it has read, each with that version.
    read: BTreeMap<TableName, (Table, TableVersion)>,
}

impl<'a> Check<'a> {
    pub fn new(records: &'a dyn Records, memo: &'a Memo) -> Self {
        Self { records, memo, stale: |_, _| Ok(every_bundle()), read: BTreeMap::new() }
    }

    pub fn submit(
        &mut self,
        question: &ChainQuestion,
        target: Option<&Table>,
    ) -> Result<ChainCheck> {
        let ChainQuestion {
            reads: Reads { sources, bundles },
            whole,
            allow_other_chain,
            apart,
            ..
        } = question;
        whole.iter().try_for_each(|it| self.refuse_mixed_forks(*it))?;
        let mut clearance = Clearance::default();
        clearance.changes.is_allowed = *allow_other_chain;
        if sources.len() + whole.len() < 2 && target.is_none() && self.are_imports(question)? {
            return Ok(ChainCheck { clearance, ..ChainCheck::default() });
        }
        let sources: Vec<_> = sources.iter().map(|it| self.source(*it)).try_collect()?;
        let whole = self.read_whole(question, &sources)?;
        let mut forks = self.forks(&sources, bundles)?;
        forks.retain(|it| !(it.is_presumed() && *allow_other_chain));
        let guarded = target.filter(|_| !allow_other_chain);
        let of_joins = self.forks_of_joins(question, guarded)?;
        let may_join_forks = !of_joins.is_empty();
        forks.extend(of_joins.into_iter().filter(|_| apart.is_some()));
        if let Some(target) = target {
            let hint = "write each chain `--into` a table of its own, or pass `--allow-other-chain` if \
                        those rows are meant to be replaced";
            let (old, new) =
                ((target, &at_risk(target, bundles)), (&sources[..], &whole.spanned[..]));
            clearance.changes = self.changes(old, new, (*allow_other_chain, hint))?;
        }
        if let Some(target) = guarded {
            let gaps = BundleSet::covering(forks.iter().flat_map(|it| it.blocks.ranges()).copied());
            let written = bundles.difference(&gaps);
            let own = self.refuse_earlier_forks(target, &sources, [bundles, &written])?;
            let of_whole = self.refuse_earlier_whole_forks(target, (&sources, &whole), &written)?;
            clearance.censuses = own.into_iter().chain(of_whole).sorted().dedup().collect();
            clearance.target = Some((target.id, target.version));
            for source in &sources {
                self.refuse_retracted(target, (source, Way::ByBundle), &written)?;
            }
            for pin in &question.whole {
                let source = self.source(*pin)?;
                self.refuse_retracted(target, (&source, Way::Whole), bundles)?;
            }
        }
        Ok(ChainCheck { forks, clearance, may_join_forks })
    }

    fn are_imports(&self, question: &ChainQuestion) -> Result<bool> {
        let read = question.reads.sources.iter().chain(&question.whole);
        let tables = read.map(|it| coverage::retained(self.records, it.0, it.1));
        tables.process_results(|mut all| all.all(|it| matches!(it.kind, TableKind::Imported(_))))
    }

    /// Those that are gaps to a union too.
    fn forks<'s>(
        &self,
        sources: impl IntoIterator<Item = &'s Source>,
        bundles: &BundleSet,
    ) -> Result<Vec<Fork>> {
        let all = self.all_forks(sources, bundles)?.into_iter();
        Ok(all.filter(|it| it.evidence != Evidence::FewHashes).collect())
    }

    fn all_forks<'s>(
        &self,
        sources: impl IntoIterator<Item = &'s Source>,
        bundles: &BundleSet,
    ) -> Result<Vec<Fork>> {
        let sources = sources.into_iter().collect_vec();
        let read = sources.iter().map(|it| it.all_inputs()).collect_vec();
        if self.forks_between(&read, bundles)?.is_empty() {
            return Ok(Vec::new());
        }
        let now =
            sources.iter().zip(&read).map(|(it, read)| self.as_now(read, &self.stale_in(it)?));
        self.forks_between(&now.collect::<Result<Vec<_>>>()?, bundles)
    }

    fn forks_between(&self, sources: &[Vec<Input>], bundles: &BundleSet) -> Result<Vec<Fork>> {
        let mut forks = Vec::<Fork>::new();
        for [one, other] in sources.iter().array_combinations() {
            // Where both imports name a chain alike, it is none of their others.
            let named = other.iter().filter(|it| it.chain.is_given());
            let named = BTreeSet::from_iter(named.map(|it| (it.import, &it.chain)));
            for (a, b) in one.iter().cartesian_product(other) {
                if a.chain == b.chain
                    || !b.chain.is_given()
                    || !named.contains(&(b.import, &a.chain))
                {
                    forks.extend(self.fork([a, b], bundles)?);
                }
            }
        }
        Ok(forks)
    }

    /// For a table that would take the place of the `old` one.
    pub fn publish(
        &mut self,
        new: &Table,
        old: &Table,
        allow_other_chain: bool,
    ) -> Result<ChainChanges> {
        let (sources, all) = ([self.source((new.id, new.version))?], &every_bundle());
        let hint = "publish it `--as` another name, or pass `--allow-other-chain` if those rows are \
                    meant to be replaced";
        let changes = self.changes((old, all), (&sources, &[]), (allow_other_chain, hint))?;
        if !allow_other_chain {
            self.refuse_earlier_forks(old, &sources, [all, all])?;
            self.refuse_earlier_whole_forks(old, (&sources, &Whole::default()), all)?;
            self.refuse_retracted(old, (&sources[0], Way::Publish), all)?;
        }
        Ok(changes)
    }

    fn source(&mut self, (id, version): (TableId, TableVersion)) -> Result<Source> {
        let table = coverage::retained(self.records, id, version)?;
        let behind = provenance::of_run(self.records, &[(id, version)], id, &every_bundle())?;
        self.read.insert(table.name.clone(), (table.clone(), version));
        let inputs = self.load(&table.name, &behind.kept)?;
        let whole = self.load(&table.name, &behind.whole)?;
        let spanned = self.load(&table.name, &behind.spanned)?;
        Ok(Source { table, version, inputs, whole, spanned })
    }

    fn load(&self, table: &TableName, imports: &Imports) -> Result<Vec<Input>> {
        Input::all(self.records, table, imports)
    }

    fn fork(&self, pair @ [a, b]: [&Input; 2], bundles: &BundleSet) -> Result<Option<Fork>> {
        if a.chain.has_other_id_than(&b.chain) {
            return Ok(None);
        }
        let apart = bundles.difference(&a.shared_with(b));
        let tally = self.memo.compare(self.records, pair, &apart, |_| false)?;
        let (agree, blocks) = (tally.shows_one_chain(), BlockSet::from(tally.differing));
        if blocks.is_empty() {
            return Ok(None);
        }
        let is_proved = agree || self.kinship(pair, &apart)? == Kinship::OneChain;
        let evidence = match is_proved {
            true => Evidence::Hashes,
            false if pair.iter().all(|it| it.chain.is_given()) => Evidence::Name,
            false => Evidence::FewHashes,
        };
        let fork = Fork { inputs: pair.map(|it| it.name.clone()), blocks, evidence };
        Ok((is_proved || self.look_reorged(pair)?).then_some(fork))
    }

    /// For inputs that agree on no block. Sparse ones may share none from before a reorg.
    fn look_reorged(&self, pair @ [a, b]: [&Input; 2]) -> Result<bool> {
        let is_long = |tally: &Tally| {
            let span = BlockSet::from(tally.differing.clone()).hull();
            span.is_some_and(|it| it.end - it.start >= LONGEST_REORG)
        };
        Ok((a.chain == b.chain || pair.iter().any(|it| !it.chain.is_given()))
            && pair.iter().all(|it| it.is_only_chain)
            && !is_long(&self.memo.compare(self.records, pair, &every_bundle(), is_long)?))
    }

    /// It looks at these `bundles` first, which mostly settle it.
    fn kinship(&self, pair @ [a, b]: [&Input; 2], bundles: &BundleSet) -> Result<Kinship> {
        if a.chain.has_other_id_than(&b.chain) {
            // In a bridge's events, an ID may be that of the chain at the far end.
            let tally =
                self.memo.compare(self.records, pair, bundles, |it| !it.differing.is_empty())?;
            let is_one = tally.shows_one_chain() && tally.differing.is_empty();
            return Ok(if is_one { Kinship::OneChain } else { Kinship::TwoChains("chain IDs") });
        }
        let mut tally = self.memo.compare(self.records, pair, bundles, Tally::shows_one_chain)?;
        if !tally.shows_one_chain() && pair.iter().all(|it| !it.with_hashes.is_empty()) {
            let disputed = BundleSet::covering(tally.differing);
            let these = if disputed.is_empty() { bundles } else { &disputed };
            let pair = [&a.widened(self.records, these)?, &b.widened(self.records, these)?];
            tally =
                self.memo.compare(self.records, pair, &every_bundle(), Tally::shows_one_chain)?;
        }
        let have_one_name = a.chain == b.chain && a.chain.is_given();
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

    /// Of the `bundles` that are asked for, those that would be `written` may not go back to an earlier fork.
    /// Gives the censuses behind the rows that it has judged.
    fn refuse_earlier_forks(
        &mut self,
        target: &Table,
        sources: &[Source],
        [bundles, written]: [&BundleSet; 2],
    ) -> Result<Vec<u64>> {
        let new = &inputs_of(sources);
        if new.is_empty() {
            return Ok(Vec::new());
        }
        let (imports, with_rows) = occupants(self.records, target, &every_bundle())?;
        let old = self.load(&target.name, &imports)?;
        self.refuse_orphans(target, &old, new, &written.intersection(&with_rows))?;
        // Of two states of an import, the open may count only the later.
        let new = if new.len() > 1 { &[][..] } else { new };
        Ok(censuses_at_stake(&old, new, &bundles.intersection(&with_rows)))
    }
}

/// For the open of a run with the imports `behind` it. It reads records of runs, and of no bundle.
pub(crate) fn refuse_if_outdated(
    records: &dyn Records,
    cleared: &Clearance,
    target: &Table,
    behind: &Provenance,
    bundles: &BundleSet,
) -> Result<()> {
    let cleared = BTreeSet::from_iter(&cleared.censuses);
    let own = BTreeSet::from_iter(spanned::censuses(&behind.spanned));
    let is_new = |census| !cleared.contains(&census) && !own.contains(&census);
    let made = spanned::read_for(records, target, bundles)?;
    if made.iter().flat_map(|it| spanned::censuses(&it.0)).any(is_new) {
        return Err(Problem::outdated(&target.name));
    }
    let inputs = |imports| Input::all(records, &target.name, imports);
    let mut new = inputs(&behind.read)?;
    if new.is_empty() {
        return Ok(());
    }
    new.extend(inputs(&behind.kept)?);
    let (imports, with_rows) = occupants(records, target, bundles)?;
    match censuses_at_stake(&inputs(&imports)?, &new, &with_rows)
        .iter()
        .all(|it| cleared.contains(it))
    {
        true => Ok(()),
        false => Err(Problem::outdated(&target.name)),
    }
}

/// Those of `bundles` in which an `old` input has rows that none of the `new` reads again.
fn at_stake(old: &Input, new: &[Input], bundles: &BundleSet) -> BundleSet {
    let own = bundles.intersection(&old.with_rows);
    new.iter().fold(own, |left, new| left.difference(&old.shared_with(new)))
}

fn censuses_at_stake(old: &[Input], new: &[Input], bundles: &BundleSet) -> Vec<u64> {
    let stamps = old.iter().map(|it| it.stamps.within(&at_stake(it, new, bundles))).collect_vec();
    stamps.iter().flat_map(|it| it.iter()).map(|(_, stamp)| stamp.census.0).collect()
}

/// The imports behind the rows that a target has in these `bundles`, or that unfinished runs may yet
/// give it, and the bundles that may have such rows.
///
/// Rows stay of their chain whatever an update has joined to them.
fn occupants(
    records: &dyn Records,
    target: &Table,
    bundles: &BundleSet,
) -> Result<(Imports, BundleSet)> {
    let makers = makers(records, target, bundles)?;
    let mut imports = Imports::default();
    let behind = records.find_many(makers.iter().map(|(run, _)| keys::provenance(run)))?;
    for ((_, bundles), behind) in makers.iter().zip(behind) {
        let Provenance { read, kept, .. } = behind.unwrap_or_default();
        imports.extend(if kept.is_empty() { &read } else { &kept }, bundles);
    }
    Ok((imports, BundleSet::covering(makers.iter().flat_map(|it| it.1.ranges()).copied())))
}
