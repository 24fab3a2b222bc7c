//! Follows the values that a function's rows have to match, through any number of tables, to the blocks
//! that a total may have [picked](rebundle_model::flow::picks) them from.

use std::collections::BTreeSet;

use rebundle_model::flow::Drift;
use rebundle_model::flow::picks::{Lead, Match, Pick, Picks, Way};
use rebundle_model::table::TableVersion;
use rebundle_model::{TableId, TableName};

use crate::lineage::applied::{self, Applied};
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::{coverage, stale};
use crate::state::marks::Input;
use crate::state::records::{Dependence, Table, TableKind};
use crate::state::summaries;
use crate::state::writers::Recipe;
use crate::{Records, Result};

/// A table as a function has read it.
pub(crate) struct Read {
    pub name: TableName,
    pub table: Table,
    pub version: TableVersion,
}

/// Where a table's blocks end, and its name.
pub(crate) type End = (u64, TableName);

impl Read {
    /// What stands for each of these now.
    pub fn all(records: &dyn Records, inputs: &[Input]) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for input in inputs {
            all.extend(input.table_now(records)?.map(|table| {
                let is_kept = table.id == input.id && table.retains(input.version);
                let version = if is_kept { input.version } else { table.version };
                Self { name: input.name.clone(), table, version }
            }));
        }
        Ok(all)
    }

    /// Its own or, if it has no blocks, the last of the tables behind it.
    fn end(&self, records: &dyn Records, seen: &mut BTreeSet<TableId>) -> Result<Option<End>> {
        let Self { table, version, .. } = self;
        if !table.pin().is_lookup() {
            let blocks = coverage::at(records, table, *version, &summaries::every_bundle())?.blocks;
            return Ok(Some((blocks.end(), table.name.clone())));
        }
        let inputs = stale::direct_of(records, table)?.into_iter();
        let inputs = Vec::from_iter(inputs.map(|Dependence { input, .. }| input));
        let mut end = None;
        for source in Self::all(records, &inputs)? {
            if seen.insert(source.table.id) {
                end = end.max(source.end(records, seen)?);
            }
        }
        Ok(end)
    }
}

/// The end of the blocks to which the rows of a function may have followed the tables that it reads `whole`.
pub(crate) fn reach(
    records: &dyn Records,
    picks: Option<&Picks>,
    whole: &[Read],
    counts: impl Fn(&Read) -> bool,
) -> Result<Option<End>> {
    let mut search = Search { records, seen: BTreeSet::new(), end: None };
    for read in whole.iter().filter(|it| counts(it)) {
        let Some(picks) = picks else {
            search.column(&read.table, None, Match::Unknown)?;
            continue;
        };
        for it in picks.matched.iter().filter(|it| it.lead.table == read.name.to_string()) {
            search.lead(&it.lead, it.by, whole)?;
        }
    }
    Ok(search.end)
}

/// Whether a function's plan has shown that it moves rows between bundles.
pub(crate) fn moves_rows(records: &dyn Records, recipe: &Recipe) -> Result<bool> {
    let Recipe { whole, drift, picks, .. } = recipe;
    Ok(can_move_rows(recipe) && *drift == Drift::Moves
        || picks.is_some()
            && reach(records, picks.as_deref(), &Read::all(records, whole)?, |_| true)?.is_some())
}

/// Whether one of its functions does, or one behind it.
pub(crate) fn has_moving_rows(
    records: &dyn Records,
    table: &Table,
    seen: &mut BTreeSet<TableId>,
) -> Result<bool> {
    if !matches!(table.kind, TableKind::Target(_)) || !seen.insert(table.id) {
        return Ok(false);
    }
    for Applied { recipe, .. } in functions(records, table)? {
        if moves_rows(records, &recipe)? {
            return Ok(true);
        }
        for source in Read::all(records, &recipe.inputs)? {
            if has_moving_rows(records, &source.table, seen)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The functions behind a target's present rows.
fn functions(records: &dyn Records, table: &Table) -> Result<Vec<Applied>> {
    let history = History::load(records, table.id)?;
    applied::of(records, &history, &history.bases(&summaries::current(records, table)?))
}

struct Search<'a> {
    records: &'a dyn Records,
    seen: BTreeSet<(TableId, Option<String>, Match)>,
    end: Option<End>,
}

impl Search<'_> {
    fn lead(&mut self, lead: &Lead, by: Match, whole: &[Read]) -> Result<()> {
        let named = |name: &String| whole.iter().find(|it| it.name.to_string() == *name);
        let Some(read) = named(&lead.table) else { return Ok(()) };
        match &lead.way {
            Way::Copied(column) => self.column(&read.table, Some(column), by),
            Way::Computed(column) if by.follows(Pick::Other) => {
                self.column(&read.table, Some(column), by)
            }
            Way::Picked(pick) if by.follows(*pick) => {
                self.picked_from(read, lead.within.iter().filter_map(named))
            }
            Way::Computed(_) | Way::Picked(_) => Ok(()),
        }
    }

    fn picked_from<'a>(
        &mut self,
        read: &Read,
        within: impl Iterator<Item = &'a Read>,
    ) -> Result<()> {
        let mut end = read.end(self.records, &mut BTreeSet::new())?;
        for other in within {
            if let bound @ Some(_) = other.end(self.records, &mut BTreeSet::new())? {
                end = end.min(bound);
            }
        }
        self.end = self.end.take().max(end);
        Ok(())
    }

    /// With no `name`, any of them.
    fn column(&mut self, table: &Table, name: Option<&String>, by: Match) -> Result<()> {
        if !matches!(table.kind, TableKind::Target(_))
            || !self.seen.insert((table.id, name.cloned(), by))
        {
            return Ok(());
        }
        let mut runs = BTreeSet::new();
        for Applied { run, recipe, .. } in functions(self.records, table)?.into_iter().rev() {
            if !runs.insert(run) {
                continue;
            }
            let whole = Read::all(self.records, &recipe.whole)?;
            if let Some(picks) = &recipe.picks {
                let wanted = picks.columns.iter().filter(|it| name.is_none_or(|name| it.0 == name));
                wanted.flat_map(|it| it.1).try_for_each(|it| self.lead(it, by, &whole))?;
            } else if can_move_rows(&recipe) {
                whole.iter().try_for_each(|it| self.picked_from(it, [].into_iter()))?;
            } else {
                for Read { table, .. } in &whole {
                    let TableKind::Target(target) = &table.kind else { continue };
                    match name.filter(|name| target.columns().iter().any(|it| it.name == **name)) {
                        Some(name) => self.column(table, Some(name), by)?,
                        None => self.column(table, None, Match::Unknown)?,
                    }
                }
            }
            // Records do not trace the columns of bundled sources, which mostly keep their names.
            for source in Read::all(self.records, &recipe.inputs)? {
                self.column(&source.table, name, by)?;
            }
        }
        Ok(())
    }
}
