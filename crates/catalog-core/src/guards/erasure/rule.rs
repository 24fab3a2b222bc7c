//! The rule for one bundle.
//!
//! The imports *behind* rows are those that they were made from, through any tables. A bundle's *old imports*
//! are those behind its sources [now](crate::lineage::making::Made::answering_sources). New rows replace the old
//! freely in three cases:
//!
//! 1. The function is unchanged, and exactly the old imports are behind the new rows.
//! 2. There is one old import, and it alone is behind them.
//! 3. Every import behind them is [complete](super::complete), no known chain comes or goes, and none is a
//!    second export of one that goes.
//!
//! Otherwise only the output can tell, so the bundle must keep every old row. `--allow-other-chain` leaves the
//! imports of the chains that come or go out of all this, and no others.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::{Itertools, iproduct};
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockSet, BundleId, BundleSet, RunId, RunSeq, TableId, TableName};

use super::complete::Censuses;
use super::fewer::Fewer;
use super::import::{Import, KnownImports, short_exports};
use super::reasons::Reasons;
use crate::lineage::making::{self, Made, Making, Source};
use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::lineage::{retracted, survey};
use crate::state::provenance::{Holes, Provenance};
use crate::{Records, Result};

/// The rows that a run would write, or that a publish would bring.
pub struct NewRows {
    pub target: TableId,
    pub making: Making,
    pub behind: Rc<Provenance>,
    pub holes: Holes,
    pub bundles: BundleSet,
    /// The place of their run, once that is committing.
    pub seq: Option<RunSeq>,
}

/// New rows in the place of those that were made in one way.
pub struct Replacement {
    pub new: Rc<NewRows>,
    /// Behind the old rows when they were made.
    pub recorded: Rc<Provenance>,
    /// Those of the old rows, unless they cannot answer for their imports.
    pub sources: Option<BTreeSet<Source>>,
    /// The versions of them that the old rows were made from.
    pub read_before: BTreeMap<Source, TableVersion>,
    /// What is behind those now. None if they are the new rows' sources too.
    now: Option<Provenance>,
    pub is_unchanged: bool,
    /// The old imports of which fewer bundles are read whole, and not by a reorg.
    cut: BTreeSet<TableId>,
    /// All that are behind either.
    pub imports: BTreeMap<TableId, Rc<Import>>,
    /// It is the same for every bundle.
    pub fewer_of_whole: Option<Fewer>,
    /// Each import that was declared after the open, with the bundles of the run that have read other files of it.
    outgrown: Vec<(TableName, BundleSet)>,
}

pub enum Verdict {
    Free,
    /// A derived source lacks rows that the bundle had.
    Fewer(Fewer),
    /// The bundle must keep every row, for these reasons.
    Unproven {
        reasons: Reasons,
        /// Only the function has changed, so its rows are meant to.
        is_edit: bool,
    },
}

impl NewRows {
    /// Of these `functions` on that `input`, for a `target`.
    pub fn of(
        target: &Pinned,
        input: &RunInput,
        functions: Vec<String>,
        behind: Provenance,
    ) -> Result<Self> {
        let (target, bundles) = (target.id(), input.bundles.clone());
        let (making, behind) = (Making::planned(functions, input, target), behind.into());
        Ok(Self { target, making, behind, holes: input.holes()?, bundles, seq: None })
    }

    /// With their survey. That may read a census of each bundle, and so is spared where no rows of the `target` could
    /// need it. The sources of a refresh do not lag.
    pub fn surveyed(mut self, target: &Pinned, is_refresh: bool) -> Result<Rc<Self>> {
        let (records, imports) = (target.records, self.behind.read.ids());
        let short = short_exports(target, &self.behind)?;
        Rc::make_mut(&mut self.behind).survey.short_exports = short;
        if self.making.sources.keys().all(|it| imports.contains(&it.id))
            && self.behind.spanned.is_empty()
        {
            return Ok(self.into());
        }
        let (makers, mut is_repeat) = (making::makers(target, &self.bundles)?, true);
        for (run, own) in &makers {
            let sides = [&Provenance::of_run(records, run)?, &*self.behind];
            for old in Made::by(records, run)?.iter().filter(|it| it.bundles.intersects(own)) {
                is_repeat = is_repeat
                    && self.repeat(old, &old.answering_sources(records, target.id(), sides)?);
            }
        }
        let behind = Rc::make_mut(&mut self.behind);
        if !(makers.is_empty() || is_repeat && is_refresh) {
            let (bundles, missing) = (&self.bundles, &self.holes.missing);
            survey::of_sources(records, &self.making, bundles, missing, &mut behind.survey)?;
        }
        if !is_repeat {
            behind.survey.vouched = survey::vouched(records, &behind.spanned)?;
        }
        Ok(self.into())
    }

    /// Whether they only repeat, with the same `sources`, how the `old` ones were made.
    fn repeat(&self, old: &Made, sources: &Option<BTreeSet<Source>>) -> bool {
        self.making.has_functions_of(&old.making)
            && sources.as_ref().is_some_and(|it| self.making.has_sources(it))
    }

    /// Whether one import is `behind` them and behind the `recorded` rows, and no table between lags.
    pub fn have_sole_import(behind: &Provenance, recorded: &Provenance) -> bool {
        let mut imports = behind.all_imports().chain(recorded.all_imports()).map(|it| it.0);
        let has_both = [behind, recorded].iter().all(|it| it.all_imports().next().is_some());
        has_both && behind.survey.lags.is_empty() && imports.all_equal()
    }
}

impl Replacement {
    /// For each way in which a `maker`'s bundles were made, unless those are free whatever their imports hold.
    pub fn all(
        (records, known): (&dyn Records, &KnownImports),
        new: &Rc<NewRows>,
        (maker, recorded): (&RunId, &Rc<Provenance>),
    ) -> Result<Vec<(BundleSet, Rc<Self>)>> {
        let mut found = Vec::new();
        if NewRows::have_sole_import(&new.behind, recorded) {
            return Ok(found);
        }
        for old in Made::by(records, maker)? {
            let sources = old.answering_sources(records, new.target, [recorded, &new.behind])?;
            if new.repeat(&old, &sources) && new.behind.survey.lags.is_empty() {
                continue;
            }
            let now = match &sources {
                Some(it) if new.making.has_sources(it) => None,
                Some(it) => Some(making::behind(records, it, &new.making, &new.bundles)?),
                None => Some(Provenance::clone(recorded)),
            };
            let (all, mut imports) =
                ([&*new.behind, &**recorded].into_iter().chain(&now), BTreeMap::new());
            for (id, name, dataset, _) in all.flat_map(Provenance::all_imports) {
                imports.insert(id, known.get(records, id, name, dataset.is_some())?);
            }
            for id in new.behind.survey.replacers.values() {
                imports.extend(known.living(records, *id)?.map(|it| (*id, it)));
            }
            let mut it = Self {
                is_unchanged: new.making.has_functions_of(&old.making),
                cut: cut(records, [now.as_ref().unwrap_or(&new.behind), &new.behind])?,
                new: new.clone(),
                recorded: recorded.clone(),
                read_before: old.making.sources,
                sources,
                now,
                imports,
                fewer_of_whole: None,
                outgrown: Vec::new(),
            };
            it.outgrown = it.outgrown(records)?;
            it.fewer_of_whole = it.fewer_of_whole(records)?;
            found.push((old.bundles, it.into()));
        }
        Ok(found)
    }

    /// It needs the `censuses` that [`Self::needs`] names.
    pub fn judge(
        &self,
        records: &dyn Records,
        bundle: BundleId,
        censuses: &Censuses,
    ) -> Result<Verdict> {
        if let Some(fewer) = self.fewer(records, bundle)? {
            return Ok(Verdict::Fewer(fewer));
        }
        if let Some((import, _)) = self.outgrown.iter().find(|it| it.1.contains(bundle)) {
            return Ok(Verdict::Unproven { reasons: Reasons::outgrown(import), is_edit: false });
        }
        let (mut sides, chains) = (self.sides(bundle), &self.new.behind.chains);
        if self.is_free_on_old_imports(&sides) {
            return Ok(Verdict::Free);
        }
        for imports in [&mut sides.new, &mut sides.recorded, &mut sides.now] {
            imports.retain(|it| !chains.concern(*it, bundle));
        }
        let (Sides { new, recorded, now }, changes_chains) =
            (&sides, chains.bundles.contains(bundle));
        let is_on_old_imports = new == now || new == recorded;
        let is_free = self.is_free_on_old_imports(&sides) || changes_chains && recorded.is_empty();
        let mut reasons =
            if is_free { Reasons::default() } else { self.reasons(&sides, bundle, censuses) };
        // Rows that have come since the submit may be of any chain.
        let is_unseen = |it: &TableId| !new.contains(it) && !chains.compared.contains(it);
        reasons.changes_chains = !chains.is_allowed
            && (changes_chains || !is_on_old_imports && recorded.iter().any(is_unseen));
        let is_edit = is_on_old_imports && !reasons.changes_chains;
        Ok(if reasons.is_empty() { Verdict::Free } else { Verdict::Unproven { reasons, is_edit } })
    }

    /// Against the third case, but for chains.
    fn reasons(&self, sides: &Sides, bundle: BundleId, censuses: &Censuses) -> Reasons {
        let (Sides { new, recorded, now }, mut reasons) = (sides, self.flaws(bundle, censuses));
        let second_exports = |old: &BTreeSet<TableId>| {
            let pairs = iproduct!(new.difference(old), self.goers(old, new));
            pairs
                .filter(|(a, b)| self.imports[a].is_second_export_of(&self.imports[b]))
                .map(|it| (*it.0, it.1))
                .collect_vec()
        };
        // An update keeps the recorded imports behind its rows, whatever its table's sources have moved to.
        let may_stay = second_exports(recorded).is_empty();
        for (comer, goer) in
            second_exports(now).iter().filter(|it| !(may_stay && recorded.contains(&it.0)))
        {
            let mut short = self.new.behind.survey.short_exports.iter();
            let short = short.find(|it| (it.import, it.of) == (*comer, *goer)).map(|it| it.blocks);
            reasons.add_second_export(&self.imports[comer], &self.imports[goer], short);
        }
        reasons
    }

    /// By the first two cases, which ask of no import whether it is complete.
    pub fn is_free_on_old_imports(&self, Sides { new, recorded, now }: &Sides) -> bool {
        (new == now || new == recorded)
            && (self.is_unchanged && self.cut.is_empty() || new.len() == 1)
    }

    pub fn sides(&self, bundle: BundleId) -> Sides {
        // A source that is out of date has not taken the replacement, whose values may be other ones.
        let lags = &self.new.behind.survey.lags;
        let is_outdated =
            |id| lags.iter().any(|it| it.import == id && it.outdated.contains(bundle));
        let each = self.new.behind.imports_at(bundle);
        let new = BTreeSet::from_iter(
            each.map(|it| if is_outdated(it) { it } else { self.stand_in(it) }),
        );
        // One that is declared to replace an old import is that import. The way back is a move like any other.
        let as_new = |old: TableId| {
            let replacer = new.iter().find(|it| self.imports[*it].replaces.contains(&old));
            replacer.filter(|_| !new.contains(&old)).copied().unwrap_or(old)
        };
        let recorded = BTreeSet::from_iter(self.recorded.imports_at(bundle).map(as_new));
        let mut now = match &self.now {
            Some(it) => it.imports_at(bundle).map(as_new).collect(),
            None => new.clone(),
        };
        // Some of its sources, or all, may no longer reach this bundle.
        let behind = self.now.iter().flat_map(Provenance::all_imports).map(|it| it.0);
        let sources = self.sources.iter().flatten().map(|it| it.id).filter(|_| self.now.is_some());
        now.extend(behind.chain(sources).map(as_new).filter(|it| recorded.contains(it)));
        if now.is_empty() {
            now.clone_from(&recorded);
        }
        Sides { new, recorded, now }
    }

    /// The old imports that are not behind the new rows, or of which fewer bundles are read whole.
    fn goers(&self, old: &BTreeSet<TableId>, new: &BTreeSet<TableId>) -> Vec<TableId> {
        old.iter().copied().filter(|it| !new.contains(it) || self.cut.contains(it)).collect()
    }

    /// An import behind a derived source counts as the one that is declared to replace it.
    pub fn stand_in(&self, import: TableId) -> TableId {
        let replacer = self.new.behind.survey.replacers.get(&import).copied();
        let stands =
            |it: &TableId| self.imports.get(it).is_some_and(|it| it.replaces.contains(&import));
        let is_source = self.new.making.sources.keys().any(|it| it.id == import);
        replacer.filter(|it| !is_source && stands(it)).unwrap_or(import)
    }
}

fn cut(records: &dyn Records, sides: [&Provenance; 2]) -> Result<BTreeSet<TableId>> {
    let ([was, is], mut found) = (sides.map(|it| &it.spanned), BTreeSet::new());
    for import in is.ids() {
        let unread = was.bundles_of(import).difference(&is.bundles_of(import));
        let retracted = retracted::since(records, was.states_of(import), &unread)?;
        found
            .extend((!BlockSet::from(&unread).difference(&retracted).is_empty()).then_some(import));
    }
    Ok(found)
}

/// The imports behind one bundle.
pub struct Sides {
    new: BTreeSet<TableId>,
    recorded: BTreeSet<TableId>,
    now: BTreeSet<TableId>,
}
