//! The functions and sources that made a bundle's rows, and the imports behind those sources now.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, RunId, RunSeq, TableId};

use crate::lineage::applied::{self, Applied};
use crate::lineage::history::History;
use crate::lineage::moves;
use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::state::provenance::Provenance;
use crate::state::records::Run;
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::writers::is_one_function;
use crate::state::{keys, load, marks, succession};
use crate::{Records, Result};

/// A table, and how it is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    pub id: TableId,
    pub is_whole: bool,
}

impl Source {
    /// The last table that was published over it, or else itself.
    pub fn successor(self, records: &dyn Records) -> Result<Self> {
        Ok(Self { id: succession::line(records, self.id)?.pop().unwrap_or(self.id), ..self })
    }
}

/// How some rows were made, or would be.
#[derive(Clone, Debug, Default)]
pub struct Making {
    /// Their digests.
    pub functions: Vec<String>,
    /// Each with the version that was read. An update's own table is not among them.
    pub sources: BTreeMap<Source, TableVersion>,
    pub is_update: bool,
}

/// The bundles of one run that were all made in one way.
pub struct Made {
    pub bundles: BundleSet,
    /// With the runs beneath an update.
    pub making: Making,
    /// The place of the first of those runs.
    since: RunSeq,
}

impl Making {
    /// Of the `run` itself, without the runs beneath an update.
    pub fn of_run(records: &dyn Records, run: &Run) -> Result<Self> {
        let steps = applied::by(records, run.opened.table, run.opened.seq)?;
        Ok(Self { is_update: run.builds_on_target(), ..Self::of_steps(run.opened.table, &steps) })
    }

    /// Of these `functions`, which read that `input` for a `target`.
    pub(crate) fn planned(functions: Vec<String>, input: &RunInput, target: TableId) -> Self {
        let others = input.tables().filter(|it| it.0.id() != target);
        let sources = others.map(|(it, is_whole)| (Source { id: it.id(), is_whole }, it.version));
        let is_update = input.sources.iter().any(|it| it.id() == target);
        Self { functions, sources: sources.collect(), is_update }
    }

    fn of_steps<'a>(table: TableId, steps: impl IntoIterator<Item = &'a Applied>) -> Self {
        let mut all = Self::default();
        for Applied { recipe, .. } in steps {
            all.functions.push(recipe.digest.clone());
            let others = recipe.reads().filter(|it| it.0.id != table);
            all.sources
                .extend(others.map(|(it, is_whole)| (Source { id: it.id, is_whole }, it.version)));
        }
        all
    }

    /// Whether the rows that it makes from the `old` ones, or in their place, have the same functions behind them.
    pub fn has_functions_of(&self, old: &Self) -> bool {
        let are_among = |own: &Self, other: &Self| {
            own.functions.iter().all(|a| other.functions.iter().any(|b| is_one_function(a, b)))
        };
        are_among(self, old) && (self.is_update || are_among(old, self))
    }

    /// Whether they have just these `sources` behind them.
    pub fn has_sources(&self, sources: &BTreeSet<Source>) -> bool {
        self.sources.keys().all(|it| sources.contains(it)) && self.keeps_sources(sources)
    }

    pub fn keeps_sources(&self, sources: &BTreeSet<Source>) -> bool {
        self.is_update || sources.iter().all(|it| self.sources.contains_key(it))
    }
}

impl Made {
    /// All the bundles of a run. An undo makes none.
    pub fn by(records: &dyn Records, run: &RunId) -> Result<Vec<Self>> {
        let run = load::run(records, run)?;
        let (table, seq) = (run.opened.table, run.opened.seq);
        if run.rolls_back.is_some() {
            return Ok(Vec::new());
        } else if !run.builds_on_target() {
            let making = Making::of_run(records, &run)?;
            return Ok(vec![Self { bundles: run.bundles, making, since: seq }]);
        }
        let history = History::load(records, table)?;
        let steps =
            applied::of(records, &history, &history.bases_of(marks::marked(&run.bundles, seq)))?;
        let mut parts = vec![run.bundles];
        for step in &steps {
            let halves =
                |it: &BundleSet| [it.intersection(&step.bundles), it.difference(&step.bundles)];
            parts = parts.iter().flat_map(halves).filter(|it| !it.is_empty()).collect();
        }
        let each = parts.into_iter().map(|bundles| {
            let own = || steps.iter().filter(|it| it.bundles.intersects(&bundles));
            let making = Making::of_steps(table, own());
            Self { making, since: own().map(|it| it.run).fold(seq, Ord::min), bundles }
        });
        Ok(each.collect())
    }

    /// Its sources, or the tables that were published over them. Every change to those has been judged itself,
    /// unless one is gone or has had a run undone since. Then there are none.
    pub fn sources_now(
        &self,
        records: &dyn Records,
        target: TableId,
    ) -> Result<Option<BTreeSet<Source>>> {
        let mut all = BTreeSet::new();
        for source in self.making.sources.keys() {
            let line = succession::line(records, source.id)?;
            let id = line[line.len() - 1];
            if id == target
                || load::table_with_id(records, id)?.is_none_or(|it| it.retired.is_some())
            {
                return Ok(None);
            }
            let later = line.into_iter().map(|it| records.all(keys::writers_after(it, self.since)));
            if later.flatten_ok().process_results(|mut all| all.any(|it| it.recipe().is_none()))? {
                return Ok(None);
            }
            all.insert(Source { id, ..*source });
        }
        // The earliest releases may not have recorded any.
        Ok(Some(all).filter(|it| !it.is_empty()))
    }

    /// Its [sources now](Self::sources_now), if they answer for the imports that are behind the `new` rows and not
    /// the `recorded` ones. A source's move was judged by the rows that it had then, and an earlier edit may have
    /// left it fewer than were read here.
    pub fn answering_sources(
        &self,
        records: &dyn Records,
        target: TableId,
        [recorded, new]: [&Provenance; 2],
    ) -> Result<Option<BTreeSet<Source>>> {
        let [recorded, new] =
            [recorded, new].map(|it| BTreeSet::from_iter(it.all_imports().map(|it| it.0)));
        let (sources, comers) = (self.making.sources.keys().map(|it| it.id), &new - &recorded);
        if moves::follow_an_edit(records, (target, self.since), sources, &comers)? {
            return Ok(None);
        }
        self.sources_now(records, target)
    }
}

/// What these `sources` would give some `bundles`. One that a `reader` reads counts as it is read, so that
/// nothing changes under a run.
pub fn behind(
    records: &dyn Records,
    sources: &BTreeSet<Source>,
    reader: &Making,
    bundles: &BundleSet,
) -> Result<Provenance> {
    let (mut all, every) = (Provenance::default(), every_bundle());
    for &Source { id, is_whole } in sources {
        let source = match reader.sources.iter().find(|it| it.0.id == id) {
            Some((_, version)) => Pinned::load(records, (id, *version))?,
            None => Pinned::now(records, &records.require(&keys::table(id))?),
        };
        let (read, into) =
            if is_whole { (&every, &mut all.spanned) } else { (bundles, &mut all.read) };
        let its = source.provenance(read)?;
        into.extend(&its.kept, read);
        all.spanned.extend(&its.spanned, &every);
    }
    Ok(all)
}

/// The runs that have given a target its rows in these `bundles`, or may yet.
pub(crate) fn makers(target: &Pinned, bundles: &BundleSet) -> Result<Vec<(RunId, BundleSet)>> {
    let (records, target) = (target.records, &target.table);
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
