//! A run mixes no two forks of a chain, and one chain's rows do not replace another's.
//!
//! Two inputs are of one chain if they give any block the same hash. They are of two if they share
//! blocks and agree on none, or if their chain IDs differ. Otherwise nothing is known.
//!
//! A submit and a publish compare hashes from a snapshot, beside the catalog's loop. An open only sees
//! to it that its target has gained no input since.

mod blends;
mod compare;
mod continuity;
mod doubts;
mod input;
mod joins;
mod mixed;
mod orphans;
mod overwrites;
mod retracted;
mod rows;
mod spanned;
mod succession;
mod whole;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::census::Reads;
use rebundle_model::chains::{ChainCheck, ChainQuestion, Clearance, Evidence, Fork};
use rebundle_model::flow::Flow;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, BundleSet, Problem, RunId, TableId, TableName};

pub use self::compare::Memo;
pub(crate) use self::compare::Tally;
pub use self::continuity::refuse_broken_links;
pub use self::doubts::{divergence, neighbours};
use self::input::Input;
use self::overwrites::Update;
pub(crate) use self::retracted::Orphans;
use self::retracted::Way;
use self::whole::Whole;
use crate::lineage::givers::{Givers, Planned};
use crate::lineage::{self, coverage, provenance};
use crate::state::provenance::{Blend, Imports, Provenance};
use crate::state::records::{Table, TableKind};
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::{keys, marks};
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
    whole_blends: BTreeSet<Blend>,
    supplanted: BTreeSet<TableId>,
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
    /// The imports that it has met whose hashes may have yet to be read.
    pub uncounted: BTreeSet<TableId>,
    /// The tables that it has read, each with that version.
    read: BTreeMap<TableName, (Table, TableVersion)>,
}

impl<'a> Check<'a> {
    pub fn new(records: &'a dyn Records, memo: &'a Memo) -> Self {
        Self {
            records,
            memo,
            stale: |_, _| Ok(every_bundle()),
            uncounted: BTreeSet::new(),
            read: BTreeMap::new(),
        }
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
            flow,
            digest,
            extends,
            replayed,
            apart,
        } = question;
        whole.iter().try_for_each(|it| self.refuse_mixed_forks(*it))?;
        let mut clearance = Clearance::default();
        let target = target.filter(|_| !allow_other_chain);
        if sources.len() + whole.len() < 2 && target.is_none() {
            let clearance = (!allow_other_chain).then_some(clearance);
            return Ok(ChainCheck { clearance, ..ChainCheck::default() });
        }
        let pins = sources;
        let sources: Vec<_> = pins.iter().map(|it| self.source(*it)).try_collect()?;
        let whole = self.read_whole(question, &sources)?;
        let spanned =
            sources.iter().flat_map(|it| &it.spanned).chain(&whole.spanned).cloned().collect_vec();
        let mut forks = self.forks(&sources, bundles)?;
        forks.retain(|it| !(it.is_presumed() && *allow_other_chain));
        let of_joins = self.forks_of_joins(question, target)?;
        let may_join_forks = !of_joins.is_empty();
        forks.extend(of_joins.into_iter().filter(|_| apart.is_some()));
        let refusal = |cause| {
            Problem::conflict(cause).hint(
                "write each chain `--into` a table of its own, or pass `--allow-other-chain` if \
                 those rows are meant to be replaced",
            )
        };
        if let Some(target) = target {
            let gaps = BundleSet::covering(forks.iter().flat_map(|it| it.blocks.ranges()).copied());
            let flow = Flow::or_unknown(flow.as_ref(), &[], pins.len());
            let run = Planned {
                sources: pins,
                target,
                flow: &flow,
                digest: digest.as_deref().unwrap_or_default(),
                bundles,
            };
            let new = Givers::of_run(self.records, &run)?;
            clearance = self.replace(target, (&sources, &new), bundles, &gaps)?.map_err(refusal)?;
            self.replace_whole(
                target,
                (&sources, &whole),
                &bundles.difference(&gaps),
                &mut clearance,
            )?
            .map_err(refusal)?;
            for source in &sources {
                self.refuse_retracted(target, (source, Way::ByBundle), &bundles.difference(&gaps))?;
            }
            for pin in &question.whole {
                let source = self.source(*pin)?;
                self.refuse_retracted(target, (&source, Way::Whole), bundles)?;
            }
            if digest.is_some() && pins.iter().all(|it| it.0 != target.id) {
                let same = self.replayed_alike(replayed)?;
                self.refuse_other_blends(target, (&inputs_of(&sources), &new), &same, bundles)?;
                // Otherwise its flow is of its bundled sources.
                let apart =
                    question.apart.as_deref().filter(|_| sources.is_empty()).unwrap_or_default();
                let mut blends = lineage::whole::blends(
                    self.records,
                    question.whole.clone(),
                    apart,
                    run.digest,
                )?;
                blends.extend(sources.iter().flat_map(|it| it.whole_blends.clone()));
                self.refuse_other_whole_blends(target, (&spanned, blends), bundles)?;
            }
        }
        let (mut overwrite, mut supplanted) = (None, Vec::new());
        let is_judged = |(_, it): &(usize, &Source)| {
            matches!(it.table.kind, TableKind::Target(_)) && !extends.contains(&it.table.id)
        };
        for (at, own) in sources.iter().enumerate().filter(is_judged).filter(|_| !allow_other_chain)
        {
            let read = sources.iter().enumerate().filter(|it| it.0 != at).collect();
            let update = Update {
                read,
                whole: &whole.spanned,
                intact: Vec::new(),
                flow: flow.as_ref().map(|it| (it, at)),
            };
            if let Some(cause) = self.update(own, &update, bundles)? {
                supplanted.push(own.table.id);
                if target.is_some_and(|it| it.id == own.table.id) {
                    overwrite = Some(refusal(cause));
                }
            }
        }
        let may_change_sides = target.is_some()
            && (are_of_several_imports(&inputs_of(&sources)) || are_of_several_imports(&spanned));
        clearance.supplanted = supplanted.into();
        clearance.target = target.map(|it| (it.id, it.version));
        let clearance = (!allow_other_chain).then_some(clearance);
        Ok(ChainCheck { forks, clearance, overwrite, may_change_sides, may_join_forks })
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
    pub fn publish(&mut self, new: &Table, old: &Table) -> Result<()> {
        let sources = [self.source((new.id, new.version))?];
        let new = Givers::load(self.records, (new.id, new.version), &every_bundle())?;
        let refusal = |cause| {
            Problem::conflict(cause).hint(
                "publish it `--as` another name, or pass `--allow-other-chain` if those rows are \
                 meant to be replaced",
            )
        };
        self.replace(old, (&sources, &new), &every_bundle(), &BundleSet::default())?
            .map_err(refusal)?;
        self.replace_whole(
            old,
            (&sources, &Whole::default()),
            &every_bundle(),
            &mut Clearance::default(),
        )?
        .map_err(refusal)?;
        self.refuse_retracted(old, (&sources[0], Way::Publish), &every_bundle())?;
        let blends = sources[0].whole_blends.clone();
        self.refuse_other_whole_blends(old, (&sources[0].spanned, blends), &every_bundle())?;
        self.refuse_other_blends(old, (&sources[0].inputs, &new), &[], &every_bundle())
    }

    fn source(&mut self, (id, version): (TableId, TableVersion)) -> Result<Source> {
        let table = coverage::retained(self.records, id, version)?;
        let behind = provenance::of_run(self.records, &[(id, version)], id, &every_bundle())?;
        self.read.insert(table.name.clone(), (table.clone(), version));
        let inputs = self.load(&table.name, &behind.kept)?;
        let whole = self.load(&table.name, &behind.whole)?;
        let spanned = self.load(&table.name, &behind.spanned)?;
        let Provenance { whole_blends, supplanted, .. } = behind;
        Ok(Source { table, version, inputs, whole, spanned, whole_blends, supplanted })
    }

    fn load(&mut self, table: &TableName, imports: &Imports) -> Result<Vec<Input>> {
        let uncounted = self.records.find_many(imports.iter().map(|it| keys::uncounted(it.0)))?;
        self.uncounted.extend(uncounted.iter().flatten().map(|it| it.import));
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

    /// The `old` inputs in the bundles that have been retracted whole from an import that is still read. No
    /// other chain has taken their place.
    fn emptied(&self, old: &[Input], new: &[Input]) -> Result<Vec<Input>> {
        let still_read = old.iter().filter(|old| new.iter().any(|it| old.is(it)));
        let each = still_read.map(|old| {
            let retracted = Retractions::load(self.records, old.import)?.bundles();
            let now = new.iter().filter(|it| it.import == old.import);
            Ok(old.within(&now.fold(retracted, |all, it| all.difference(&it.stamps.bundles()))))
        });
        each.filter_ok(|it: &Input| !it.with_rows.is_empty()).collect()
    }

    /// The inner error says which input of the `target` would give way to another chain. The run
    /// will write none of the `gaps`.
    fn replace(
        &mut self,
        target: &Table,
        (sources, givers): (&[Source], &Givers),
        bundles: &BundleSet,
        gaps: &BundleSet,
    ) -> Result<std::result::Result<Clearance, String>> {
        let new = &inputs_of(sources);
        if new.is_empty() {
            return Ok(Ok(Clearance::default()));
        }
        let (imports, with_rows) = occupants(self.records, target, &every_bundle())?;
        let (old, bundles) = (self.load(&target.name, &imports)?, bundles.intersection(&with_rows));
        let emptied = self.emptied(&old, new)?;
        let read = &[&new[..], &emptied].concat();
        let mut cause = match self.displaced(&old, read, &bundles)? {
            None => self.left_out(&old, read, &bundles)?,
            cause => cause,
        };
        // An update that was staged in another table.
        let is_staged = |it: &Source| it.supplanted.contains(&target.id);
        if cause.is_none() && sources.iter().any(is_staged) {
            let intact = inputs_of(sources.iter().filter(|it| !is_staged(it)));
            let own = self.source((target.id, target.version))?;
            let update = Update {
                read: sources.iter().enumerate().collect(),
                whole: &[],
                intact,
                flow: None,
            };
            cause = self.update(&own, &update, &bundles)?;
        }
        if cause.is_none() {
            let left =
                emptied.iter().fold(bundles.clone(), |all, it| all.difference(&it.with_rows));
            cause = self.demoted(target, (new, givers), &left)?;
        }
        if let Some(cause) = cause {
            return Ok(Err(cause));
        }
        self.refuse_orphans(target, &old, new, &bundles.difference(gaps))?;
        // Of two states of an import, the open may count only the later.
        Ok(Ok(clearance(&old, if new.len() > 1 { &[] } else { new }, &bundles)))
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
    match clearance(&inputs(&imports)?, &new, &with_rows)
        .censuses
        .iter()
        .all(|it| cleared.contains(it))
    {
        true => Ok(()),
        false => Err(Problem::outdated(&target.name)),
    }
}

/// With the targets behind them, but for those that the run reads itself and leaves intact.
pub(crate) fn supplanted(cleared: &Clearance, read: &[marks::Input]) -> Vec<TableId> {
    let (changed, intact): (Vec<_>, Vec<_>) =
        read.iter().partition(|it| cleared.supplanted.contains(&it.id));
    let behind = changed.iter().flat_map(|it| it.ancestry.tables()).map(|it| it.0);
    behind.filter(|id| intact.iter().all(|it| it.id != *id)).collect()
}

/// Those of `bundles` in which an `old` input has rows that none of the `new` reads again.
fn at_stake(old: &Input, new: &[Input], bundles: &BundleSet) -> BundleSet {
    let own = bundles.intersection(&old.with_rows);
    new.iter().fold(own, |left, new| left.difference(&old.shared_with(new)))
}

fn are_of_several_imports(inputs: &[Input]) -> bool {
    !inputs.iter().map(|it| it.import).all_equal()
}

fn clearance(old: &[Input], new: &[Input], bundles: &BundleSet) -> Clearance {
    // Among several, one that is read again may still have lost its place.
    let new = if are_of_several_imports(new) { &[] } else { new };
    let stamps = old.iter().map(|it| it.stamps.within(&at_stake(it, new, bundles))).collect_vec();
    let censuses = stamps.iter().flat_map(|it| it.iter()).map(|(_, stamp)| stamp.census.0);
    Clearance { censuses: censuses.sorted().dedup().collect(), ..Clearance::default() }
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

/// The runs that have given a target its rows in these `bundles`, or may yet.
fn makers(
    records: &dyn Records,
    target: &Table,
    bundles: &BundleSet,
) -> Result<Vec<(RunId, BundleSet)>> {
    let mut held = summaries::held(records, target.id, bundles)?;
    let uses = records.all(keys::uses(target.id))?;
    let runs = records.find_many(uses.iter().map(|it| keys::run(&it.run)))?;
    let mut makers = Vec::new();
    for (used, run) in uses.iter().zip(runs) {
        if let Some(run) = run.filter(|it| it.opened.table == target.id) {
            let taken = held.iter().filter(|it| it.by.seq >= run.opened.seq).map(|it| it.blocks);
            let due = run.bundles.intersection(bundles).difference(&BundleSet::covering(taken));
            makers.push((used.run.clone(), due));
        }
    }
    held.retain(|it| it.rows > 0);
    makers.extend(summaries::by_maker(&held).into_iter().map(|(run, its)| (run.clone(), its)));
    Ok(makers)
}
