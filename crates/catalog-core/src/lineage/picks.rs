//! Follows the values that a function's rows have to match, through any number of tables, to the blocks
//! that a total may have [picked](rebundle_model::flow::picks) them from.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::{Itertools, chain, iproduct};
use rebundle_model::flow::Drift;
use rebundle_model::flow::picks::{Lead, Match, Pick, Picks, Way};
use rebundle_model::table::TableVersion;
use rebundle_model::{TableId, TableName};

use crate::lineage::applied;
use crate::lineage::half_rewritten::moved::can_move_rows;
use crate::lineage::history::History;
use crate::lineage::{coverage, stale};
use crate::state::marks::Input;
use crate::state::records::{Dependence, Table, TableKind};
use crate::state::summaries;
use crate::state::writers::Recipe;
use crate::{Records, Result};

/// A table as a function has read it.
#[derive(Clone)]
pub(crate) struct Read {
    pub name: TableName,
    pub table: Table,
    pub version: TableVersion,
}

/// The blocks of a table. They are ordered by their ends.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span {
    pub end: u64,
    pub start: u64,
    pub table: TableName,
}

/// The blocks to which rows may have moved.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Reach {
    pub later: Option<Span>,
    /// As `later`, though the records do not show that the rows follow.
    pub perhaps: Option<Span>,
    /// For rows that only earlier blocks can take.
    pub earlier: Option<Span>,
}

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
    pub fn span(
        &self,
        records: &dyn Records,
        seen: &mut BTreeSet<TableId>,
    ) -> Result<Option<Span>> {
        let Self { table, version, .. } = self;
        if !table.pin().is_lookup() {
            let blocks = coverage::at(records, table, *version, &summaries::every_bundle())?.blocks;
            return Ok(blocks.hull().map(|it| Span {
                end: it.end,
                start: it.start,
                table: table.name.clone(),
            }));
        }
        let inputs = stale::direct_of(records, table)?.into_iter();
        let inputs = Vec::from_iter(inputs.map(|Dependence { input, .. }| input));
        let mut end = None;
        for source in Self::all(records, &inputs)? {
            if seen.insert(source.table.id) {
                end = end.max(source.span(records, seen)?);
            }
        }
        Ok(end)
    }
}

/// What a run records of its plan's `picks`. Few bundled sources have any to hand on.
pub(crate) fn to_record(
    records: &dyn Records,
    picks: &Picks,
    [inputs, whole]: [&[Input]; 2],
) -> Result<Box<Picks>> {
    let mut picking = BTreeSet::new();
    for Read { name, table, .. } in Read::all(records, inputs)? {
        let mut search = Search::new(records);
        search.column(&table, None, (Match::Equal, 0))?;
        if search.reach != Reach::default() {
            picking.insert(name.to_string());
        }
    }
    let is_whole = |name: &str| whole.iter().any(|it| it.name.to_string() == name);
    let is_handed_on = |name: &str, lead: &Lead| match &lead.way {
        Way::Picked(Pick::Summary) => false,
        Way::Copied(own) if own == name && lead.offset == 0 => false,
        _ => picking.contains(&lead.table),
    };
    Ok(picks.only(is_whole, |name, it| is_whole(&it.table) || is_handed_on(name, it)).into())
}

/// The inputs whose changes can move a function's rows between bundles, with whether each is read whole.
pub(crate) fn movers<'a>(
    records: &dyn Records,
    recipe: &'a Recipe,
) -> Result<Vec<(&'a Input, bool)>> {
    let mut found = Vec::new();
    let Some(picks) = recipe.picks.as_deref().filter(|it| !it.matched.is_empty()) else {
        return Ok(found);
    };
    let (sources, whole) =
        (Read::all(records, &recipe.inputs)?, Read::all(records, &recipe.whole)?);
    for (at, input) in recipe.tables().enumerate() {
        let mut search = Search::new(records);
        search.function(Some(picks), [&sources, &whole], &|it| it.name == input.name)?;
        found.extend(search.reach.later.map(|_| (input, at >= recipe.inputs.len())));
    }
    Ok(found)
}

/// Whether a function keeps the rows whose period holds some constant, which may be `now()`.
pub(crate) fn filters_periods(recipe: &Recipe) -> bool {
    let bounded = |by| {
        let matched = recipe.picks.iter().flat_map(|it| &it.matched);
        matched
            .filter(move |it| it.by == by && matches!(it.lead.way, Way::Copied(_)))
            .map(|it| &it.lead)
    };
    iproduct!(bounded(Match::BelowConstant), bounded(Match::AboveConstant))
        .any(|(start, end)| start.table == end.table && start.way != end.way)
}

/// Whether a table's rows can move to later blocks, by one of its functions or one behind it.
pub(crate) fn has_moving_rows(records: &dyn Records, table: &Table) -> Result<bool> {
    let mut search = Search::new(records);
    search.source(table)?;
    Ok(search.reach.later.is_some())
}

/// A match, and the constant that has been added to the value on its way there.
type Test = (Match, i64);

pub(crate) struct Search<'a> {
    records: &'a dyn Records,
    columns: BTreeSet<(TableId, Option<String>, Test, bool)>,
    tables: BTreeSet<TableId>,
    functions: BTreeMap<TableId, Rc<[Function]>>,
    is_in_doubt: bool,
    pub reach: Reach,
}

/// One of those behind a target's present rows.
struct Function {
    recipe: Recipe,
    sources: Vec<Read>,
    whole: Vec<Read>,
}

impl<'a> Search<'a> {
    pub fn new(records: &'a dyn Records) -> Self {
        let (columns, tables, functions, reach) = Default::default();
        Self { records, columns, tables, functions, is_in_doubt: false, reach }
    }

    /// Adds where the rows of a function may have gone, for what has happened to the tables that `count`.
    pub fn function(
        &mut self,
        picks: Option<&Picks>,
        [sources, whole]: [&[Read]; 2],
        counts: &dyn Fn(&Read) -> bool,
    ) -> Result<()> {
        let all = [whole, sources].concat();
        for read in all.iter().filter(|it| counts(it)) {
            let matched = picks.iter().flat_map(|it| &it.matched);
            for it in matched.filter(|it| it.lead.table == read.name.to_string()) {
                self.doubting(it.by == Match::Unknown, |own| own.lead(&it.lead, (it.by, 0), &all))?;
            }
        }
        for read in whole.iter().filter(|it| picks.is_none_or(|it| it.is_partial) && counts(it)) {
            self.in_doubt(&read.table, None, (Match::Unknown, 0))?;
        }
        Ok(())
    }

    /// Adds where the rows of a bundled source may have gone.
    pub fn source(&mut self, table: &Table) -> Result<()> {
        if !self.tables.insert(table.id) {
            return Ok(());
        }
        self.column(table, Some(&table.block_column), (Match::Equal, 0))?;
        for Function { recipe, sources, whole } in &*self.functions(table)? {
            self.function(recipe.picks.as_deref(), [sources, whole], &|_| true)?;
            for source in sources {
                match recipe.drift {
                    _ if !can_move_rows(recipe) => {}
                    Drift::Moves => self.picked(Pick::Other, source, &[])?,
                    Drift::Falls => self.picked(Pick::Earliest, source, &[])?,
                    Drift::Fixed | Drift::Unknown => {}
                }
                self.source(&source.table)?;
            }
        }
        Ok(())
    }

    fn lead(&mut self, lead: &Lead, (by, offset): Test, tables: &[Read]) -> Result<()> {
        let named = |name: &String| tables.iter().find(|it| it.name.to_string() == *name);
        let read = named(&lead.table).filter(|_| by.may_follow(&lead.way));
        let Some(read @ Read { table, .. }) = read else { return Ok(()) };
        let offset = offset.saturating_add(lead.offset);
        match &lead.way {
            Way::Copied(it) | Way::Computed(it) => self.column(table, Some(it), (by, offset)),
            Way::Tested(it, by) => self.column(table, Some(it), (*by, lead.offset)),
            Way::Distance(it) => self.column(table, Some(it), (Match::AtLeast, 0)),
            // It may be a key of the rank that chose its row.
            Way::Filtered(it, by) => self.in_doubt(table, Some(it), (*by, lead.offset)),
            Way::Picked(pick) if by.is_exact(offset) => {
                self.picked(*pick, read, &Vec::from_iter(lead.within.iter().filter_map(named)))
            }
            Way::Picked(_) => Ok(()),
        }
    }

    fn picked(&mut self, pick: Pick, from: &Read, within: &[&Read]) -> Result<()> {
        let mut span = from.span(self.records, &mut BTreeSet::new())?;
        let Reach { later, perhaps, earlier } = &mut self.reach;
        if pick == Pick::Earliest {
            *earlier = earlier.take().into_iter().chain(span).min_by_key(|it| it.start);
            return Ok(());
        }
        for other in within {
            if let bound @ Some(_) = other.span(self.records, &mut BTreeSet::new())? {
                span = span.min(bound);
            }
        }
        // The least of a value that rises, as a serial number does, stays where it is.
        let known = if self.is_in_doubt || pick == Pick::Least { perhaps } else { later };
        *known = known.take().max(span);
        Ok(())
    }

    fn in_doubt(&mut self, table: &Table, name: Option<&String>, test: Test) -> Result<()> {
        self.doubting(true, |own| own.column(table, name, test))
    }

    fn doubting(
        &mut self,
        doubts: bool,
        search: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let was_in_doubt = self.is_in_doubt;
        self.is_in_doubt |= doubts;
        search(self)?;
        self.is_in_doubt = was_in_doubt;
        Ok(())
    }

    /// With no `name`, any of them.
    fn column(&mut self, table: &Table, name: Option<&String>, test: Test) -> Result<()> {
        let (by, offset) = test;
        // An update that adds to its own column would give other offsets without end.
        if !self.columns.insert((table.id, name.cloned(), (by, offset.signum()), self.is_in_doubt))
        {
            return Ok(());
        }
        for Function { recipe, sources, whole } in &*self.functions(table)? {
            if let Some(picks) = recipe.picks.as_ref().filter(|it| !it.is_partial) {
                let all = [&whole[..], sources].concat();
                let wanted = picks.columns.iter().filter(|it| name.is_none_or(|name| it.0 == name));
                for (name, leads) in wanted {
                    // The other leads of a copy only say how its row was chosen.
                    let is_copy = leads.iter().any(|it| matches!(it.way, Way::Copied(_)));
                    for it in leads {
                        // A total within one bundle moves nothing out of it, and does not name its column.
                        let is_its = |read: &&Read| it.table == read.name.to_string();
                        if matches!(it.way, Way::Picked(_)) && !whole.iter().any(|it| is_its(&it)) {
                            sources
                                .iter()
                                .filter(is_its)
                                .try_for_each(|it| self.untraced(&it.table, Some(name), test))?;
                            continue;
                        }
                        // No plan shows every way in which a total can choose a row.
                        let has_its_block = |read: &&Read| {
                            is_its(read) && it.way == Way::Copied(read.table.block_column.clone())
                        };
                        if let Some(read) = whole
                            .iter()
                            .find(has_its_block)
                            .filter(|_| by == Match::Equal && *name != table.block_column)
                        {
                            self.doubting(true, |own| own.picked(Pick::Other, read, &[]))?;
                        }
                        let doubts = is_copy && matches!(it.way, Way::Computed(_));
                        self.doubting(doubts, |own| own.lead(it, test, &all))?;
                    }
                }
            } else if can_move_rows(recipe) {
                let follows = !by.is_by_a_constant() && by.is_exact(offset);
                for read in whole.iter().filter(|_| follows) {
                    self.picked(Pick::Other, read, &[])?;
                }
            } else {
                for Read { table, .. } in whole {
                    let TableKind::Target(target) = &table.kind else { continue };
                    match name.filter(|name| target.columns().iter().any(|it| it.name == **name)) {
                        Some(name) => self.in_doubt(table, Some(name), test)?,
                        None => self.in_doubt(table, None, (Match::Unknown, 0))?,
                    }
                }
            }
            // SQL of an earlier release has neither picks nor edges. Its next replay records its leads.
            let may_rename = recipe.edges.is_some() || by.is_by_a_constant();
            if recipe.picks.as_ref().map_or(may_rename, |it| it.is_partial) {
                sources.iter().try_for_each(|it| self.untraced(&it.table, name, test))?;
            }
            // No lead is recorded for a value of a bundled source that keeps its name.
            sources.iter().try_for_each(|it| self.column(&it.table, name, test))?;
        }
        Ok(())
    }

    /// A column whose `name` a `source` lacks may have the values of any of its.
    fn untraced(
        &mut self,
        source: &Table,
        name: Option<&String>,
        (by, offset): Test,
    ) -> Result<()> {
        match &source.kind {
            TableKind::Target(it) if it.columns().iter().all(|it| Some(&it.name) != name) => self
                .column(
                    source,
                    None,
                    (if by == Match::Equal { Match::Unknown } else { by }, offset),
                ),
            TableKind::Target(_) | TableKind::Imported(_) => Ok(()),
        }
    }

    /// Each as it was last applied. An update's own run counts too, since no replay records its leads.
    fn functions(&mut self, table: &Table) -> Result<Rc<[Function]>> {
        let records = self.records;
        if let (TableKind::Target(_), Entry::Vacant(place)) =
            (&table.kind, self.functions.entry(table.id))
        {
            let history = History::load(records, table.id)?;
            let all = applied::of(
                records,
                &history,
                &history.bases(&summaries::current(records, table)?),
            )?;
            let recipes = all.into_iter().rev().unique_by(|it| it.run).flat_map(|it| {
                let is_replayed_update = it.remake.is_some() && it.recipe.is_update;
                chain!([it.recipe], is_replayed_update.then(|| history.recipe(it.run).clone()))
            });
            let each = recipes.map(|recipe| {
                let (sources, whole) =
                    (Read::all(records, &recipe.inputs)?, Read::all(records, &recipe.whole)?);
                Ok(Function { recipe, sources, whole })
            });
            place.insert(each.collect::<Result<_>>()?);
        }
        Ok(self.functions.get(&table.id).cloned().unwrap_or_default())
    }
}
