//! Where a run's inputs lack a change that a remake has read, through any tables on either side.
//!
//! The present records show what is stale behind those inputs. Marks then lead to the runs that made
//! those rows and the remake's, whatever has become of their tables since.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, iproduct};
use rebundle_model::{BundleSet, RunSeq, TableId, UnixMillis};

use crate::lineage::applied::{self, Applied};
use crate::lineage::inputs;
use crate::lineage::rows::Rows;
use crate::lineage::stale::{self, Sources};
use crate::state::keys;
use crate::state::marks::{self, Input};
use crate::state::records::{Dependence, Table};
use crate::state::remakes::Remake;
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::state::writers::Recipe;
use crate::{Records, Result};

type Read = Vec<(Input, Scope)>;

/// What is stale behind the inputs of one run.
pub(crate) struct Lag {
    bundles: BundleSet,
    /// The rows that have changed, and all that they were made from.
    outdated: Read,
    /// All that are behind the inputs now.
    tables: BTreeSet<TableId>,
    /// The bundles that a refresh would add to the inputs that it reads whole.
    lacking: BundleSet,
    /// The earliest `now()` that has a say in its rows.
    clock: Option<UnixMillis>,
}

impl Lag {
    /// Of a run with this `recipe`, over these `bundles` of its `target`.
    pub fn of(
        records: &dyn Records,
        target: TableId,
        recipe: &Recipe,
        bundles: &BundleSet,
    ) -> Result<Self> {
        let (mut walk, mut lacking) = (Walk::new(), BundleSet::default());
        for (input, scope) in Scope::by_bundle(bundles).inputs(recipe) {
            let Some(table) = input.table_now(records)?.filter(|it| it.id != target) else {
                continue;
            };
            if scope.whole_for.is_some() {
                let due = once_fresh(records, &table, &mut BTreeMap::new())?;
                lacking = lacking.union(&due.difference(&input.bundles()));
            }
            walk.add(table.id, scope);
        }
        let (mut sources, mut changed) = (Sources::new(records), Vec::new());
        let (mut tables, mut clock) = (BTreeSet::new(), applied::clock(recipe, None));
        while let Some((id, scope)) = walk.pop() {
            tables.insert(id);
            let applied = Rows::present(records, &records.require(&keys::table(id))?)?.applied()?;
            let used = applied.iter().filter(|it| it.bundles.intersects(&scope.part));
            clock = used.filter_map(Applied::clock).chain(clock).min();
            for read in stale::direct(id, &applied) {
                let read = Dependence { bundles: read.bundles.intersection(&scope.part), ..read };
                if read.bundles.is_empty() {
                    continue;
                }
                let mut stale = sources.changed_since(&read)?;
                match sources.table(&read.input)? {
                    Some(now) => walk.add(now.id, scope.through(&read.bundles, read.is_whole)),
                    // Only its marks can still show what it lacked.
                    None => stale.clone_from(&read.bundles),
                }
                if !stale.is_empty() {
                    changed.push((read.input, scope.through(&stale, read.is_whole)));
                }
            }
        }
        let (outdated, _) = with_origins(records, changed)?;
        Ok(Self { bundles: bundles.clone(), outdated, tables, lacking, clock })
    }

    /// The bundles in which the run would take a `remake`'s rows back to earlier input.
    pub fn behind(&self, records: &dyn Records, remake: &Remake) -> Result<BundleSet> {
        let (mut found, scope) = (BundleSet::default(), Scope::by_bundle(&self.bundles));
        if self.outdated.is_empty() && self.lacking.is_empty() && self.clock.is_none() {
            return Ok(found);
        }
        let read = remake.steps.iter().flat_map(|it| scope.inputs(&it.1)).collect();
        let (later, clock) = with_origins(records, read)?;
        let clock = clock.max(applied::clock_of(remake));
        if self.clock.zip(clock).is_some_and(|(own, its)| own < its) {
            return Ok(self.bundles.clone());
        }
        for (input, scope) in later.iter().filter(|it| self.tables.contains(&it.0.id)) {
            let added = input.bundles().intersection(&scope.part).intersection(&self.lacking);
            found = found.union(scope.reach(&added));
        }
        let ids = BTreeSet::from_iter(self.outdated.iter().map(|it| it.0.id));
        for ((own, old), (its, new)) in iproduct!(&self.outdated, &later) {
            if own.id == its.id && own.version < its.version
                || own.name == its.name && !ids.contains(&its.id)
            {
                let part = old.part.intersection(&new.part);
                let either = own.bundles().union(&its.bundles()).intersection(&part);
                let changed = either.difference(&own.shared_with(its, &either));
                found = found.union(&old.reach(&changed).intersection(new.reach(&changed)));
            }
        }
        Ok(found)
    }
}

/// All that these rows were made from, through any tables, each with the bundles of it that were read.
pub(crate) fn origins(records: &dyn Records, rows: &[Applied]) -> Result<Vec<(Input, BundleSet)>> {
    let read = rows.iter().flat_map(|it| Scope::by_bundle(&it.bundles).inputs(&it.recipe));
    let (all, _) = with_origins(records, read.collect())?;
    let own = |(input, scope): (Input, Scope)| {
        let bundles = input.bundles().intersection(&scope.part);
        (input, bundles)
    };
    Ok(all.into_iter().map(own).collect())
}

/// Adds all that the rows which were `read` had been made from, and finds the latest `now()` behind them.
fn with_origins(records: &dyn Records, mut read: Read) -> Result<(Read, Option<UnixMillis>)> {
    let (mut walk, mut followed, mut clock) = (Walk::new(), 0, None);
    loop {
        for (input, scope) in &read[followed..] {
            for (mark, its) in marks::by_mark(&marks::within(&input.marks.map(), &scope.part)) {
                walk.add((RunSeq(mark), input.id), scope.through(&its, false));
            }
        }
        followed = read.len();
        let Some(((mark, table), scope)) = walk.pop() else { return Ok((read, clock)) };
        for step in applied::by(records, table, mark)? {
            clock = clock.max(step.clock());
            read.extend(scope.inputs(&step.recipe));
        }
    }
}

/// The bundles that a table has, and those that its runs asked for and its sources can give.
fn once_fresh(
    records: &dyn Records,
    table: &Table,
    known: &mut BTreeMap<TableId, BundleSet>,
) -> Result<BundleSet> {
    if let Some(found) = known.get(&table.id) {
        return Ok(found.clone());
    }
    let mut all = marks::bundles_of(&inputs::marks(records, table)?);
    known.insert(table.id, all.clone());
    let applied = Rows::present(records, table)?.applied()?;
    let recipes = applied.iter().unique_by(|it| it.run).map(|it| &it.recipe);
    for recipe in recipes.filter(|it| !it.is_update && !it.inputs.is_empty()) {
        let mut due = recipe.asked.as_ref().map_or_else(every_bundle, |it| it.blocks.clone());
        for input in &recipe.inputs {
            let given = input.table_now(records)?.map(|it| once_fresh(records, &it, known));
            due = due.intersection(&given.transpose()?.unwrap_or_default());
        }
        all = all.union(&due);
    }
    known.insert(table.id, all.clone());
    Ok(all)
}

/// The bundles of some table that went into those of a run.
#[derive(Clone, Default, PartialEq)]
struct Scope {
    part: BundleSet,
    /// If a table on the way was read whole, the run's bundles that each of them went into.
    whole_for: Option<BundleSet>,
}

impl Scope {
    fn by_bundle(bundles: &BundleSet) -> Self {
        Self { part: bundles.clone(), whole_for: None }
    }

    /// That of an input of these `bundles`.
    fn through(&self, bundles: &BundleSet, is_whole: bool) -> Self {
        match is_whole {
            true => Self { part: every_bundle(), whole_for: Some(self.reach(bundles).clone()) },
            false => Self { part: bundles.clone(), whole_for: self.whole_for.clone() },
        }
    }

    fn inputs(&self, recipe: &Recipe) -> Read {
        recipe
            .reads()
            .map(|(it, is_whole)| (it.clone(), self.through(&self.part, is_whole)))
            .collect()
    }

    /// The run's bundles that these went into.
    fn reach<'a>(&'a self, bundles: &'a BundleSet) -> &'a BundleSet {
        self.whole_for.as_ref().filter(|_| !bundles.is_empty()).unwrap_or(bundles)
    }
}

/// Visits the highest key first, and one again only if its scope has grown. So it ends in any cycle.
struct Walk<K> {
    scopes: BTreeMap<(K, bool), Scope>,
    due: BTreeSet<(K, bool)>,
}

impl<K: Copy + Ord> Walk<K> {
    fn new() -> Self {
        Self { scopes: BTreeMap::new(), due: BTreeSet::new() }
    }

    fn add(&mut self, key: K, Scope { part, whole_for }: Scope) {
        let key = (key, whole_for.is_some());
        let known = self.scopes.entry(key).or_default();
        let whole_for = whole_for.map(|it| it.union(known.reach(&known.part)));
        let both = Scope { part: known.part.union(&part), whole_for };
        if both != *known {
            *known = both;
            self.due.insert(key);
        }
    }

    fn pop(&mut self) -> Option<(K, Scope)> {
        self.due.pop_last().map(|key| (key.0, self.scopes[&key].clone()))
    }
}
