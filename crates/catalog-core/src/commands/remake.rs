//! The rules of [remakes](crate::state::remakes), which keep them out of the order of runs.
//!
//! A remake's commit lands only on what its plan saw. Its rows then count as those of the recipe's
//! runs: they fence older runs as those would, and go when one of those is undone.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::{Itertools, iproduct};
use rebundle_model::catalog_link::Open;
use rebundle_model::job::Outcome;
use rebundle_model::refresh::{Remaking, RemakingStep};
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{
    BlockRange, BundleId, BundleSet, JobId, Problem, RunId, RunSeq, TableId, UnixMillis,
};

use crate::lineage::history::History;
use crate::lineage::lag::Lag;
use crate::lineage::stale::Sources;
use crate::lineage::{applied, inputs, retracted};
use crate::state::marks::Input;
use crate::state::provenance::Provenance;
use crate::state::records::{Dependence, Held, Run, Table, TableKind};
use crate::state::remakes::{LastRemakes, Remade, Remake, Terms};
use crate::state::store::Typed;
use crate::state::summaries::Extent;
use crate::state::txn::Txn;
use crate::state::writers::{Act, Recipe};
use crate::state::{keys, load, marks, summaries};
use crate::{Records, Result};

impl Terms {
    pub(crate) fn of(remaking: &Remaking, by: RunSeq) -> Self {
        let recipe = remaking.steps.iter().rev().map(|it| it.run).collect_vec();
        let beside = remaking.beside.iter().copied().filter(|it| *it > recipe[0]).collect();
        Self { remade: Remade { by, recipe, beside }, premise: remaking.premise }
    }

    /// What a job comes to if its bundle's rows or recipe may no longer be as planned.
    pub(crate) fn breach(&self, table: &Table, held: Option<&Held>) -> Option<Outcome> {
        let TableKind::Target(target) = &table.kind else { panic!("a run wrote to a source") };
        let swapper = held.filter(|it| it.version > self.premise.version).map(|it| &it.job.run);
        let by = swapper.or((target.turn != self.premise.turn).then_some(&target.newest_run))?;
        Some(Outcome::Superseded { by: by.clone() })
    }
}

/// Whether a refresh has made these rows beside a `run`, from later input than that has. The run cedes their
/// bundle, and still claims it, so the next refresh gives it the run's function.
pub(crate) fn is_ceded(run: &Run, held: &Held) -> bool {
    let remade = held.content.as_ref().and_then(|it| it.remade.as_ref());
    remade.is_some_and(|it| it.is_beside(run))
}

/// Its commits would not land.
pub(crate) fn refuse_if_outdated(
    remaking: &Remaking,
    request: &Open,
    target: Option<&Table>,
) -> Result<()> {
    match target.filter(|it| it.id == remaking.table).map(|it| &it.kind) {
        Some(TableKind::Target(it)) if it.turn == remaking.premise.turn => Ok(()),
        _ => Err(Problem::outdated(&request.target)),
    }
}

/// A later refresh may have found the table fresh without the rows that this one would bring.
pub(crate) fn refuse_if_input_is_gone(
    records: &dyn Records,
    remaking: &Remaking,
    recipe: &Recipe,
) -> Result<()> {
    let present = records.find_many(recipe.tables().map(|it| keys::table(it.id)))?;
    let both = recipe.tables().zip(present.iter().flatten());
    for (read, now) in both.filter(|(read, now)| read.version < now.version) {
        let is_gone = match now.kind {
            TableKind::Imported(_) => inputs::is_withdrawn(records, read.id, read.version)?,
            TableKind::Target(_) if remaking.may_trail => false,
            TableKind::Target(_) => {
                let had = read.marks.map();
                let each = had.iter().map(|(it, _)| BlockRange { start: it.start, end: it.end });
                marks::within(&inputs::marks(records, now)?, &BundleSet::covering(each)) != had
            }
        };
        if is_gone {
            return Err(Problem::outdated(&read.name));
        }
    }
    Ok(())
}

/// `read` has the inputs of all its steps.
pub(crate) fn record(
    txn: &mut Txn,
    (run, seq): (&RunId, RunSeq),
    remaking: &Remaking,
    read: &Recipe,
) -> Result<()> {
    let mut steps = Vec::new();
    for RemakingStep { run, tables, meaning, reads_clock } in &remaking.steps {
        let Act::Function(origin) = txn.require(&keys::writer(remaking.table, *run))?.act else {
            panic!("the undo {run} is in a recipe")
        };
        let own = |all: &[Input]| {
            let named = iproduct!(all, tables).filter(|(input, (_, id))| input.id == **id);
            named.map(|(it, (name, _))| Input { name: name.clone(), ..it.clone() }).collect()
        };
        let (inputs, whole) = (own(&read.inputs), own(&read.whole));
        // Its origin may be of a release that did not record these.
        let planned = if remaking.steps.len() == 1 { read } else { &origin };
        let (drift, filters, meaning) = (planned.drift, planned.filters.clone(), *meaning);
        let may_read_clock = reads_clock.filter(|_| origin.asked.is_none());
        let (left_behind, unwritten_input) =
            (read.left_behind.clone(), read.unwritten_input.clone());
        steps.push((
            *run,
            Recipe {
                inputs,
                whole,
                drift,
                filters,
                meaning,
                may_read_clock,
                left_behind,
                unwritten_input,
                ..origin
            },
        ));
    }
    let remake = Remake { run: run.clone(), at: remaking.at, steps };
    txn.put(keys::remake(remaking.table, seq), &remake);
    Ok(())
}

/// So that an undo finds the rows that this job has just swapped in.
pub(crate) fn note_swap(txn: &mut Txn, table: TableId, job: &JobId, remade: &Remade) -> Result<()> {
    note(txn, (table, job.bundle), Some(&job.run), remade)
}

/// So that no undo takes these rows, which a refresh is removing, for what their recipe last gave.
pub(crate) fn note_removal(txn: &mut Txn, history: &History, held: &Held) -> Result<()> {
    let (bases, bundle) = (history.bases(&[Extent::of(held)]), held.job.bundle);
    let recipe = bases.of(bundle).iter().map(|it| history.age(*it)).collect_vec();
    if recipe.is_empty() {
        return Ok(());
    }
    note(txn, (history.table, bundle), None, &Remade { by: held.seq, recipe, beside: Vec::new() })
}

pub(super) fn note(
    txn: &mut Txn,
    (table, bundle): (TableId, BundleId),
    run: Option<&RunId>,
    remade: &Remade,
) -> Result<()> {
    let key = keys::last_remakes(table, bundle);
    let LastRemakes(mut all) = txn.find(&key)?.unwrap_or_default();
    all.retain(|(_, it)| it.recipe != remade.recipe);
    all.push((run.cloned(), remade.clone()));
    txn.set(key, LastRemakes(all))
}

/// The remakes whose rows a bundle may be given back, each with the newest run of its recipe. The one
/// to prefer is the last.
pub(crate) fn standing(
    records: &dyn Records,
    history: &History,
    bundle: BundleId,
) -> Result<Vec<(RunSeq, Option<RunId>)>> {
    let LastRemakes(all) =
        records.find(&keys::last_remakes(history.table, bundle))?.unwrap_or_default();
    let mut found = Vec::new();
    for (run, Remade { recipe, .. }) in all {
        if stands(records, history, &recipe, recipe[0], bundle)? {
            found.push((recipe[0], run));
        }
    }
    found.sort_by_key(|it| it.0);
    Ok(found)
}

/// Whether all runs of a recipe stand, and it lacks none `before` that one which has written the bundle.
pub(crate) fn stands(
    records: &dyn Records,
    history: &History,
    recipe: &[RunSeq],
    before: RunSeq,
    bundle: BundleId,
) -> Result<bool> {
    let between = recipe[recipe.len() - 1]..before;
    for (writer, _) in history.standing_in(bundle) {
        let age = history.age(writer.seq);
        if between.contains(&age)
            && !recipe.contains(&age)
            && records.find(&keys::jobs(&writer.run, bundle))?.is_some_and(|it| it.is_settled())
        {
            return Ok(false);
        }
    }
    Ok(recipe.iter().all(|it| history.undoer(*it).is_none()))
}

/// Where a remake has applied the function of a run that does not stand in this `history`.
pub(crate) fn undone(records: &dyn Records, table: &Table, history: &History) -> Result<BundleSet> {
    let bases = history.bases(&summaries::current(records, table)?);
    let remade = bases.lowest_makers().filter(|(_, run)| history.find(*run).is_none());
    let remade = BundleSet::covering(remade.map(|(blocks, _)| blocks));
    Ok(bases.bundles(&remade, |basis| basis.iter().any(|it| history.undoer(*it).is_some())))
}

/// For an undo that is about to be resumed. Until it has settled a job, refreshes go on without it.
pub(crate) fn refuse_if_outgrown(records: &dyn Records, id: &RunId, undo: &Run) -> Result<()> {
    let Some(table) = load::whole_table(records, undo.opened.table)? else { return Ok(()) };
    let history = History::load(records, table.id)?;
    let due = undone(records, &table, &history.seen_by(undo.opened.seq))?;
    if due.difference(&undone(records, &table, &history)?).difference(&undo.bundles).is_empty() {
        return Ok(());
    }
    Err(Problem::conflict(format!(
        "since `{id}` was accepted, a refresh has made more of the rows that it is to undo"
    ))
    .hint(format!("`rebundle close {id}`, and submit it again under a new ID")))
}

/// The remakes whose rows a run reads of its own `target`.
pub(crate) fn read_by(
    records: &dyn Records,
    sources: &[TablePin],
    target: Option<&Table>,
    bundles: &BundleSet,
) -> Result<Vec<Remade>> {
    let Some((pin, table)) = iproduct!(sources, target).find(|(pin, it)| pin.id == it.id) else {
        return Ok(Vec::new());
    };
    let read = summaries::at(records, table, pin.version, bundles)?;
    Ok(read.iter().filter_map(|it| it.remade()).unique_by(|it| it.by).cloned().collect())
}

/// For a user's run that is about to open. A refresh has got ahead of its check, which saw the table in
/// the version `checked_in`.
pub(crate) fn refuse_if_overtaken(
    records: &dyn Records,
    (table, checked_in): (&Table, Option<TableVersion>),
    (seq, recipe): (RunSeq, &Recipe),
    bundles: &BundleSet,
) -> Result<()> {
    // Only a version that is no longer the present one can be earlier than a remake's.
    let present = records.find_many(recipe.tables().map(|it| keys::table(it.id)))?;
    let moved = recipe.tables().zip(present.iter().flatten());
    let source = moved.into_iter().find(|(read, now)| read.version < now.version);
    if source.is_none() && applied::clock(recipe, None).is_none() {
        return Ok(());
    }
    // It may have read any change of the sources, and have made bundles that the run would have taken.
    if let Some(((read, _), seen)) = source.zip(checked_in.filter(|it| *it < table.version)) {
        let claimed = recipe.asked.iter().fold(bundles.clone(), |all, it| all.union(&it.blocks));
        let held = summaries::held(records, table.id, &claimed)?;
        if held.iter().any(|it| it.version > seen && it.remade().is_some()) {
            return Err(Problem::outdated(&read.name));
        }
    }
    let own = recipe.inputs.iter().find(|it| it.id == table.id);
    for extent in summaries::held(records, table.id, bundles)? {
        let Some(remade) = extent.remade() else { continue };
        let remake = records.require(&keys::remake(table.id, remade.by))?;
        if own.is_some_and(|it| it.version < extent.version)
            || !behind(recipe, &remake, &BundleSet::covering([extent.blocks])).is_empty()
            || remade.by > seq && has_earlier_clock(recipe, &remake)
        {
            return Err(Problem::outdated(source.map_or(&table.name, |it| &it.0.name)));
        }
    }
    Ok(())
}

/// Those of `bundles` in which a run would read earlier rows of some table than a remake did.
fn behind(recipe: &Recipe, remake: &Remake, bundles: &BundleSet) -> BundleSet {
    let mut found = BundleSet::default();
    for (_, later) in &remake.steps {
        for (own, its) in iproduct!(recipe.tables(), later.tables()) {
            if own.id != its.id || own.version >= its.version {
                continue;
            } else if !(recipe.whole.contains(own) && later.whole.contains(its)) {
                found = found.union(&bundles.difference(&own.shared_with(its, bundles)));
            } else if own.marks != its.marks {
                return bundles.clone();
            }
        }
    }
    found
}

/// Whether the rows of both depend on `now()`, and the run's is the earlier.
fn has_earlier_clock(recipe: &Recipe, remake: &Remake) -> bool {
    let later = applied::clock_of(remake);
    // A run that did not record its time is of a release without refreshes.
    let unrecorded = (recipe.may_read_clock == Some(true)).then(UnixMillis::default);
    applied::clock(recipe, None).or(unrecorded).zip(later).is_some_and(|(own, later)| own < later)
}

/// A run, a remake, and where the run is [`outdated`] by it.
type Pair = (Recipe, Remake, BundleSet);

/// Where an input of a run has changed that a later remake did not read itself. The change may have
/// reached that by way of other tables, or under another name.
fn outdated(
    records: &dyn Records,
    run: &Run,
    recipe: &Recipe,
    remake: &Remake,
) -> Result<BundleSet> {
    let (mut sources, mut found) = (Sources::new(records), BundleSet::default());
    let is_apart = |input: &&Input| {
        let mut read = remake.steps.iter().flat_map(|it| it.1.tables());
        input.id != run.opened.table && read.all(|it| it.id != input.id)
    };
    for (inputs, is_whole) in [(&recipe.inputs, false), (&recipe.whole, true)] {
        for input in inputs.iter().filter(is_apart).cloned() {
            let dependence = Dependence { bundles: run.bundles.clone(), input, is_whole };
            found = found.union(&sources.changed_since(&dependence)?);
        }
    }
    Ok(found)
}

/// Keeps users' runs from taking a refreshed bundle back to earlier input. It compares each pair of a
/// run and a remake once for all the commits of a request.
#[derive(Default)]
pub(crate) struct Setbacks {
    pairs: RefCell<BTreeMap<(RunSeq, RunSeq), Pair>>,
    lags: RefCell<BTreeMap<RunSeq, Lag>>,
    /// Where each run's input has been retracted since it was pinned.
    retracted: RefCell<BTreeMap<RunSeq, BundleSet>>,
}

impl Setbacks {
    /// Where the run's input has changed, or is stale and lacks a change that the remake has read.
    fn outdated(
        &self,
        records: &dyn Records,
        run: &Run,
        recipe: &Recipe,
        remake: &Remake,
    ) -> Result<BundleSet> {
        let mut known = self.lags.borrow_mut();
        let lag = match known.entry(run.opened.seq) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                place.insert(Lag::of(records, run.opened.table, recipe, &run.bundles)?)
            }
        };
        Ok(outdated(records, run, recipe, remake)?.union(&lag.behind(records, remake)?))
    }

    pub fn objection(
        &self,
        records: &dyn Records,
        (id, run): (&RunId, &Run),
        held: Option<&Held>,
    ) -> Result<Option<Outcome>> {
        if let Some(Held { job, content: None, .. }) = held {
            let mut known = self.retracted.borrow_mut();
            if let Entry::Vacant(place) = known.entry(run.opened.seq) {
                place.insert(
                    retracted::behind(records, &Provenance::of_run(records, id)?, &run.bundles)?
                        .bundles(),
                );
            }
            let reason = "the table has given up these blocks, and this run's input of them has been retracted; \
                          close it, and run the function again";
            return Ok(known[&run.opened.seq]
                .contains(job.bundle)
                .then(|| Outcome::Conflicted { reason: reason.into() }));
        }
        let content = held.and_then(|it| it.content.as_ref());
        let Some((content, remade)) = content.and_then(|it| Some((it, it.remade.as_ref()?))) else {
            return Ok(None);
        };
        let (table, seq, job) = (run.opened.table, run.opened.seq, content.made_by());
        let mut known = self.pairs.borrow_mut();
        let (recipe, remake, outdated) = match known.entry((seq, remade.by)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => match records.require(&keys::writer(table, seq))?.act {
                Act::Function(recipe) => {
                    let remake = records.require(&keys::remake(table, remade.by))?;
                    let is_later = remade.by > run.opened_after.unwrap_or(seq);
                    let outdated = is_later.then(|| self.outdated(records, run, &recipe, &remake));
                    place.insert((recipe, remake, outdated.transpose()?.unwrap_or_default()))
                }
                Act::Rollback(_) | Act::Restore(_) => return Ok(None),
            },
        };
        let read_since =
            remake.steps.iter().filter(|_| remade.by > seq).flat_map(|it| it.1.tables());
        let is_replaced = iproduct!(read_since, recipe.tables())
            .any(|(its, own)| its.name == own.name && its.id != own.id);
        let is_earlier = remade.by > seq && has_earlier_clock(recipe, remake);
        if !is_replaced
            && !is_earlier
            && !outdated.contains(job.bundle)
            && behind(recipe, remake, &BundleSet::from_iter([job.bundle])).is_empty()
        {
            return Ok(None);
        }
        let reason = "a refresh has made these rows from later input than this run pinned; \
                      `refresh` any stale source, and run the function again on these `--blocks`";
        Ok(Some(Outcome::Conflicted { reason: reason.into() }))
    }
}
