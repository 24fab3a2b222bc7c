//! What has become of a run's work, and what is left of it to do.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use itertools::Itertools;
use rebundle_model::api::runs::BlockBounds;
use rebundle_model::api::undo::{Fate, Remains, Undoing, Undone};
use rebundle_model::project::{LeftTable, Outcome};
use rebundle_model::{BlockRange, BundleSet, RunId, RunSeq};

use crate::guards::columns;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::reach;
use crate::lineage::recipes::onwards;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::writers::Act;
use crate::state::{keys, load, stages};
use crate::{Records, Result};

/// Leaves out the runs that were never opened.
pub fn fates(records: &dyn Records, ids: &[RunId]) -> Result<BTreeMap<RunId, Fate>> {
    let (mut tables, mut fates) = (BTreeMap::new(), BTreeMap::new());
    for (id, (run, progress)) in load::runs(records, ids.iter())? {
        let known = match tables.entry(run.opened.table) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let table = load::table_with_id(records, run.opened.table)?;
                let history = table.as_ref().map(|it| History::load(records, it.id)).transpose()?;
                place.insert(table.zip(history))
            }
        };
        let undoing =
            run.rolls_back.zip(known.as_ref()).map(|((of, _), (_, history))| {
                match history.find(run.opened.seq).map(|it| &it.act) {
                    Some(Act::Restore(_)) => Undoing::RestoresTo(of),
                    _ => Undoing::RollsBack(of),
                }
            });
        let fate = fate(records, known.as_ref(), run.opened.seq, progress.settled)?;
        fates.insert(id, Fate { undoing, ..fate });
    }
    Ok(fates)
}

fn fate(
    records: &dyn Records,
    table: Option<&(Table, History)>,
    run: RunSeq,
    settled: u64,
) -> Result<Fate> {
    let undone = |reason| Undone { reason, lost: false, unfinished_undo: None };
    let gone = |reason| Fate { table: None, undone: Some(undone(reason)), settled, undoing: None };
    Ok(match table {
        None => gone("its table has been dropped or replaced".to_owned()),
        Some((Table { name, retired: Some(retired), .. }, _)) => gone(match retired.successor {
            Some(_) => format!("another table has been published as `{name}`"),
            None => format!("`{name}` has been dropped"),
        }),
        Some((table, history)) => Fate {
            table: Some(table.name.clone()),
            settled,
            undoing: None,
            undone: history.undoer(run).map(|by| undone_by(records, &by.run)).transpose()?,
        },
    })
}

/// Says which part of it no longer stands. A later run or apply only takes its turn, and undoes nothing.
pub fn of_apply(
    records: &dyn Records,
    Outcome { seq, stage, tables }: &Outcome,
) -> Result<Option<String>> {
    if let Some(stage) = stage
        && records.find(&keys::name_seq(&stage.any_table()))? >= Some(*seq)
    {
        return Ok(Some(format!("the stage `{stage}` has been dropped")));
    }
    for LeftTable { name, published_name, matched } in tables {
        let names = [name].into_iter().chain(published_name);
        let found: Vec<_> =
            names.map(|it| load::find_table(records, it)).flatten_ok().try_collect()?;
        if !found.iter().any(|it| matched.is_none_or(|id| id == it.id)) {
            return Ok(Some(format!("`{name}` has been dropped or replaced")));
        }
        let Some(table) = *matched else { continue };
        if records.all(keys::writers_after(table, *seq))?.iter().all(|it| it.recipe().is_some()) {
            continue;
        }
        let history = History::load(records, table)?;
        let earlier = history.places().into_iter().filter(|(_, place)| place < seq);
        let mut undoers = earlier.filter_map(|(run, place)| Some((run, history.undoer(place)?)));
        if let Some((run, by)) = undoers.find(|(_, by)| by.seq > *seq) {
            let reason = undone_by(records, &by.run)?.reason;
            return Ok(Some(format!("the run `{run}` that made `{name}` was undone: {reason}")));
        }
    }
    Ok(None)
}

fn undone_by(records: &dyn Records, undo: &RunId) -> Result<Undone> {
    let (run, progress) = load::run_and_progress(records, undo)?;
    let is_unfinished = progress.settled < run.bundles.len();
    let deed = if is_unfinished { "has begun to roll" } else { "has rolled" };
    let reason = format!("run `{undo}` {deed} it back");
    Ok(Undone { reason, lost: false, unfinished_undo: is_unfinished.then(|| undo.clone()) })
}

/// None if its table has been dropped or replaced, or if it is for the next refresh to finish.
pub fn remains(records: &dyn Records, id: &RunId) -> Result<Option<Remains>> {
    let (run, progress) = load::run_and_progress(records, id)?;
    let table = load::table_with_id(records, run.opened.table)?;
    let Some(table) = table.filter(|it| it.retired.is_none()) else { return Ok(None) };
    let TableKind::Target(target) = &table.kind else { panic!("a run wrote to a source") };
    let stage = stages::of_namespace(records, &table.name)?;
    let stage = stage.filter(|it| it.owns(&table.name)).map(|it| it.name);
    if run.remakes.is_some() {
        return Ok(None);
    } else if run.repairs.is_some() {
        return Ok(Some(Remains {
            is_undone: false,
            is_update: false,
            is_repair: true,
            adds_columns: false,
            has_its_sources: true,
            awaited: Vec::new(),
            drops_checks: false,
            moves_rows: false,
            left: run.bundles.difference(&reach::of(records, id, &run, &progress)?),
            own: run.bundles,
            table: table.name,
            stage,
        }));
    }
    let (history, seq) = (History::load(records, table.id)?, run.opened.seq);

    let newer = history.standing().take_while(|(it, _)| history.age(it.seq) > history.age(seq));
    // A repair goes beneath the updates that came before it.
    let newer = newer.filter(|(it, _)| it.seq > seq && it.bundles.intersects(&run.bundles));
    let newer = load::runs(records, newer.map(|(it, _)| &it.run))?;
    // One that has stopped part way has its own remains, which say how to finish it.
    let takers = newer.values().filter(|(_, its)| !its.closed || its.first_swap.is_some());
    let taken = BundleSet::covering(takers.flat_map(|(it, _)| it.bundles.ranges()).copied());
    let own = run.bundles.difference(&taken);

    let recipe = history.get(seq).recipe();
    let mut has_its_sources = true;
    for input in recipe.iter().flat_map(|it| it.tables()) {
        let named = load::find_table(records, &input.name)?;
        has_its_sources &= named.is_some_and(|it| it.id == input.id);
    }
    let mut left = own.difference(&reach::of(records, id, &run, &progress)?);
    if recipe.is_some_and(|it| it.is_update) {
        let bases = history.bases_at(records, &table, table.version, &left)?;
        left = left.difference(&history.twinned(seq, &bases, &left));
    }
    let asked = recipe.and_then(|it| it.asked.as_ref());
    let awaited = asked.map(|it| it.blocks.difference(&taken).difference(&run.bundles));
    let bounds = |it: &BlockRange| BlockBounds {
        start: (it.start > 0).then_some(it.start),
        end: Some(it.end).filter(|end| onwards(0).ranges()[0].end != *end),
    };
    let awaited = awaited.unwrap_or_default().ranges().iter().map(bounds).collect();
    let lacks = |name| columns::named(target.columns(), name).is_none();
    Ok(Some(Remains {
        is_undone: history.undoer(seq).is_some(),
        is_update: recipe.is_some_and(|it| it.is_update),
        is_repair: recipe.is_some_and(|it| it.is_repair),
        adds_columns: run.opened.columns.iter().any(|it| lacks(&it.name)),
        has_its_sources,
        awaited,
        drops_checks: asked.is_some_and(|it| it.drops_checks),
        moves_rows: recipe.is_some_and(can_move_rows),
        left,
        own,
        table: table.name,
        stage,
    }))
}
