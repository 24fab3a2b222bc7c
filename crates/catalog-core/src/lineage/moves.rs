//! Finds a table that has moved to another import after an edit, its own or one above it. A change of a lookup
//! that it has taken is an edit too.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::{RunSeq, TableId};

use crate::state::marks::Input;
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::writers::{Recipe, is_one_function};
use crate::state::{keys, load, succession};
use crate::{Records, Result};

/// What is true of a table, or of any that it has read.
#[derive(Clone, Copy, Default)]
struct Trail {
    is_edited: bool,
    has_comer: bool,
    has_moved_after_an_edit: bool,
}

/// Whether one of the `comers` has come behind these `sources` of a `reader` in that way, `since` a run.
pub fn follow_an_edit(
    records: &dyn Records,
    (reader, since): (TableId, RunSeq),
    sources: impl Iterator<Item = TableId>,
    comers: &BTreeSet<TableId>,
) -> Result<bool> {
    let comer = Trail { has_comer: true, ..Trail::default() };
    let mut known = BTreeMap::from_iter(comers.iter().map(|it| (*it, comer)));
    known.insert(reader, Trail::default());
    let trails =
        sources.filter(|_| !comers.is_empty()).map(|it| trail(records, it, since, &mut known));
    trails.process_results(|mut all| all.any(|it| it.has_moved_after_an_edit))
}

fn trail(
    records: &dyn Records,
    table: TableId,
    since: RunSeq,
    known: &mut BTreeMap<TableId, Trail>,
) -> Result<Trail> {
    if let Some(known) = known.get(&table) {
        return Ok(*known);
    }
    let (mut writers, line) = (Vec::new(), succession::line(records, table)?);
    for &table in &line {
        // Updates and publishes lead back to it.
        known.entry(table).or_default();
        writers.extend(records.all(keys::writers_after(table, RunSeq(0)))?);
    }
    let was_refreshed = |after: RunSeq, before| {
        let each = line
            .iter()
            .map(|it| records.first(keys::remakes_between(*it, after.max(since), before), 1));
        each.process_results(|mut all| all.any(|it| !it.is_empty()))
    };
    let (mut own, mut last) = (Trail::default(), None);
    for (seq, recipe) in writers.iter().filter_map(|it| Some((it.seq, it.recipe()?))) {
        if recipe.is_repair {
            continue;
        }
        let (before, mut was_edited) =
            (last.replace((seq, recipe)).filter(|_| seq > since), own.is_edited);
        if let Some((earlier, before)) = before {
            let is_other = |it: &Input| {
                recipe.whole.iter().all(|own| (own.id, own.version) != (it.id, it.version))
            };
            let has_other_lookup = has_lookup(records, before, |it, _| is_other(it))?;
            was_edited |= has_other_lookup && was_refreshed(earlier, seq)?;
            own.is_edited |= has_other_lookup || !is_one_function(&before.digest, &recipe.digest);
        }
        for input in recipe.tables() {
            let its = trail(records, input.id, since, known)?;
            let is_new = before.is_some_and(|it| it.1.tables().all(|it| it.id != input.id));
            own.has_moved_after_an_edit |=
                its.has_moved_after_an_edit || was_edited && is_new && its.has_comer;
            own.is_edited |= its.is_edited;
            own.has_comer |= its.has_comer;
        }
    }
    if let Some((seq, recipe)) = last {
        own.is_edited |= has_lookup(records, recipe, |it, now| {
            now.retired.is_some() || now.version != it.version
        })? && was_refreshed(seq, RunSeq(u64::MAX))?;
    }
    known.insert(table, own);
    Ok(own)
}

/// Whether a `recipe` read an imported lookup that `has_changed`. A table that is gone may have been one.
fn has_lookup(
    records: &dyn Records,
    recipe: &Recipe,
    has_changed: impl Fn(&Input, &Table) -> bool,
) -> Result<bool> {
    let each = recipe.whole.iter().map(|input| {
        let now = load::table_with_id(records, input.id)?;
        Ok(now.is_none_or(|it| it.is_import() && it.is_lookup() && has_changed(input, &it)))
    });
    each.process_results(|mut all| all.any(|it| it))
}
