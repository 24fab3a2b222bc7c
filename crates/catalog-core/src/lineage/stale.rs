//! Blocks whose inputs have changed since they were made.
//!
//! A bundle's inputs are those of every run in its basis. A table that was made from the one that
//! it was then published over also inherits that one's, whose own records will be purged.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use itertools::iproduct;
use rebundle_model::api::undo::Stale;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, RunSeq, TableId, TableName};

use crate::lineage::applied::Applied;
use crate::lineage::cache::Cache;
use crate::lineage::ends::pruned;
use crate::lineage::history::History;
use crate::lineage::rows::Rows;
use crate::lineage::same_rows::Digests;
use crate::lineage::sets::{blocks_before, united};
use crate::lineage::{half_rewritten, inputs};
use crate::state::ancestry::{Ancestry, unite};
use crate::state::marks::{self, Input, MarkMap, Marks};
use crate::state::records::{Dependence, Inherited, Table};
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::txn::Txn;
use crate::state::writers::{Recipe, Writer};
use crate::state::{keys, load};
use crate::{Records, Result};

/// From each reason to the bundles that it makes stale.
pub(crate) type Causes = BTreeMap<String, BundleSet>;

/// Other tables only: an update's own is followed through the basis.
pub(crate) fn direct(table: TableId, applied: &[Applied]) -> Vec<Dependence> {
    let mut all = Vec::new();
    for Applied { recipe, bundles, .. } in applied {
        for (it, is_whole) in recipe.reads().filter(|it| it.0.id != table) {
            let (name, marks, ancestry) = (it.name.clone(), it.marks.clone(), Ancestry::default());
            let input = Input { name, marks, ancestry, ..*it };
            all.push(Dependence { bundles: bundles.clone(), input, is_whole });
        }
    }
    all
}

pub(crate) fn direct_of(records: &dyn Records, table: &Table) -> Result<Vec<Dependence>> {
    Ok(direct(table.id, &Rows::present(records, table)?.applied()?))
}

/// What `dependence` comes to, once the table that it names has given way to its heir.
fn through(dependence: &Dependence, inherited: &Inherited) -> impl Iterator<Item = Dependence> {
    let clipped = inherited.inputs.iter().map(|it| match dependence.is_whole {
        true => Dependence { input: it.input.clone(), ..dependence.clone() },
        false => Dependence { bundles: it.bundles.intersection(&dependence.bundles), ..it.clone() },
    });
    clipped.filter(|it| !it.bundles.is_empty())
}

pub(crate) fn bequest(records: &dyn Records, table: &Table) -> Result<Inherited> {
    let (earlier, mut inputs) = (records.all(keys::all_inherited(table.id))?, Vec::new());
    for dependence in direct_of(records, table)? {
        let inherited = earlier.iter().find(|it| it.table == dependence.input.id);
        inputs.extend(inherited.into_iter().flat_map(|it| through(&dependence, it)));
        inputs.extend(inherited.is_none_or(|it| it.is_between).then_some(dependence));
    }
    // A source that has been made again from this very table has no change that this one lacks.
    let (mut sources, made_from_it) = (Sources::new(records), Cache::default());
    for dependence in &mut inputs {
        let now = sources.table(&dependence.input)?.filter(|it| it.id == dependence.input.id);
        let Some(now) = now else { continue };
        let remade = made_from_it
            .get(&now.id, || Ok(Rows::present(records, &now)?.ancestry()?.made_from(table.id)))?;
        if !remade.is_empty() {
            let remade = remade.intersection(&sources.changed(dependence, &now)?);
            dependence.bundles = dependence.bundles.difference(&remade);
        }
    }
    inputs.retain(|it| !it.bundles.is_empty());
    let marks = Marks::of(&inputs::marks(records, table)?);
    Ok(Inherited { table: table.id, marks, inputs, is_between: false })
}

/// For a table that has just been published, whether its name's last bearer was replaced, dropped or
/// moved aside.
pub(crate) fn inherit(txn: &mut Txn, heir: &Table) -> Result<()> {
    // An undo may bring back the rows of any run.
    let writers = txn.all(keys::writers_after(heir.id, RunSeq(0)))?;
    let mut seen = BTreeMap::from([(heir.id, None)]);
    let remakes = txn.all(keys::remakes(heir.id))?;
    let replayed = remakes.iter().flat_map(|it| &it.steps).map(|(_, recipe)| recipe);
    for input in writers.iter().filter_map(Writer::recipe).chain(replayed).flat_map(Recipe::tables)
    {
        if let Some(inherited) = legacy(txn, heir, input, &mut seen)? {
            txn.put(keys::inherited(heir.id, input.id), &inherited);
        }
    }
    Ok(())
}

/// What `heir` keeps of an input that is an earlier bearer of its name, or was made from one.
fn legacy(
    records: &dyn Records,
    heir: &Table,
    input: &Input,
    seen: &mut BTreeMap<TableId, Option<Inherited>>,
) -> Result<Option<Inherited>> {
    if let Some(known) = seen.get(&input.id) {
        return Ok(known.clone());
    }
    seen.insert(input.id, None);
    let Some(table) = load::whole_table(records, input.id)? else { return Ok(None) };
    let mut found = None;
    if input.name == heir.name || table.name == heir.name {
        let successor = successor(records, &table)?.filter(|_| table.name == heir.name);
        let kept = found.insert(bequest(records, &table)?);
        // Whatever became of that other table, this one lacks it.
        if successor.is_some_and(|it| it != heir.id) {
            kept.marks = Marks::default();
        }
    } else {
        for dependence in direct_of(records, &table)? {
            if let Some(older) = legacy(records, heir, &dependence.input, seen)? {
                if found.is_none() {
                    let (marks, inputs) = (Marks::of(&inputs::marks(records, &table)?), Vec::new());
                    found = Some(Inherited { table: table.id, marks, inputs, is_between: true });
                }
                let kept = found.as_mut().expect("it was just made");
                kept.inputs.extend(through(&dependence, &older));
                kept.inputs.extend((!older.is_between).then_some(dependence));
            }
        }
    }
    seen.insert(input.id, found.clone());
    Ok(found)
}

/// The table that was published over this one.
pub(crate) fn successor(records: &dyn Records, table: &Table) -> Result<Option<TableId>> {
    let run = table.retired.as_ref().and_then(|it| it.successor.as_ref());
    run.map(|run| Ok(load::run(records, run)?.opened.table)).transpose()
}

/// The bundles of a target that are half rewritten, or whose inputs have changed. `rows` are all that it has.
pub(crate) fn stale(rows @ Rows { table, history, .. }: &Rows) -> Result<Vec<Stale>> {
    let mut causes = outdated(&mut Sources::new(rows.records), table, history, &rows.applied()?)?;
    for leftover in half_rewritten::leftovers(rows)? {
        for (_, its) in causes.iter_mut().filter(|(cause, _)| cause.ends_with(OTHER_MEANING)) {
            *its = its.difference(&leftover.bundles);
        }
        unite(&mut causes, leftover.reason(history), &leftover.bundles);
    }
    Ok(listed(&causes))
}

const OTHER_MEANING: &str = "the same function may give other rows in this one";

/// The bundles that have no other cause than [`other_meanings`].
pub(crate) fn only_for_meaning(causes: &Causes) -> BundleSet {
    let of = |meaning| {
        united(causes.iter().filter(|it| it.0.ends_with(OTHER_MEANING) == meaning).map(|it| it.1))
    };
    of(true).difference(&of(false))
}

/// The bundles that will keep an older meaning of their function, once the `due` runs' have been replayed.
pub(crate) fn other_meanings(history: &History, applied: &[Applied], due: &[RunSeq]) -> Causes {
    let cause = |run| {
        format!("an earlier release accepted run `{}`, and {OTHER_MEANING}", history.get(run).run)
    };
    let older = half_rewritten::older_meanings(history, applied, due);
    older.into_iter().map(|(run, bundles)| (cause(run), bundles)).collect()
}

/// The bundles in which the `applied` functions might now give other rows.
pub(crate) fn outdated(
    sources: &mut Sources,
    table: &Table,
    history: &History,
    applied: &[Applied],
) -> Result<Causes> {
    let (records, mut causes) = (sources.records, other_meanings(history, applied, &[]));
    let mut note = |reason, bundles: &BundleSet| unite(&mut causes, reason, bundles);
    let inherited = records.all(keys::all_inherited(table.id))?;
    let mut pending = direct(history.table, applied);
    let mut own = pending.len();
    while let Some(dependence) = pending.pop() {
        let Dependence { bundles, input, .. } = &dependence;
        let reason = |change| format!("the source `{}` {change}", input.name);
        let now = sources.shared_table(input)?;
        // What was inherited has been followed to its end already.
        if pending.len() < own {
            own = pending.len();
            let old = inherited.iter().find(|it| it.table == input.id);
            if old.is_none() && now.as_ref().is_some_and(|it| it.id == table.id) {
                note(reason("was an earlier table, whose own sources are unknown"), bundles);
            }
            if let Some(old) = old {
                // Bundles that were made from other rows of that table owe nothing to these.
                let changed = dependence.changed(&old.marks.map());
                let same =
                    Dependence { bundles: bundles.difference(&changed), ..dependence.clone() };
                pending.extend(through(&same, old));
                if !old.is_between {
                    let alive =
                        load::whole_table(records, input.id)?.filter(|it| it.retired.is_none());
                    let changed =
                        alive.map_or(Ok(changed), |it| sources.changed(&dependence, &it))?;
                    note(reason("has changed"), &changed);
                    continue;
                }
            }
        }
        let (change, now) = match now {
            Some(it) if it.id == table.id => (
                "has changed",
                load::whole_table(records, input.id)?.filter(|it| it.id != table.id).map(Rc::new),
            ),
            Some(it) => {
                (if it.id == input.id { "has changed" } else { "has been replaced" }, Some(it))
            }
            None => {
                note(reason("has been dropped"), bundles);
                continue;
            }
        };
        if let Some(now) = now {
            note(reason(change), &sources.changed(&dependence, &now)?);
        }
    }
    // A remake read what stood for its run's source then. A restore can put another in that place.
    for Applied { run, recipe, bundles, .. } in applied.iter().filter(|it| it.remake.is_some()) {
        for (read, named) in iproduct!(recipe.tables(), history.recipe(*run).tables()) {
            if read.name == named.name
                && read.id != named.id
                && let Some(due) = sources.table(named)?.filter(|it| it.id != table.id)
                && sources.table(read)?.is_some_and(|it| it.id != due.id)
            {
                let (input, is_whole) = (read.clone(), recipe.whole.contains(read));
                let dependence = Dependence { bundles: bundles.clone(), input, is_whole };
                let reason = format!("the source `{}` has been replaced", read.name);
                note(reason, &sources.changed(&dependence, &due)?);
            }
        }
    }
    // Or the table could stay half rewritten after every refresh.
    for leftover in half_rewritten::moved::to_remake(records, applied)? {
        let left = causes.values().fold(leftover.bundles.clone(), |left, it| left.difference(it));
        unite(&mut causes, leftover.reason(history), &left);
    }
    excuse(&mut causes, &pruned::made_from(sources, applied)?);
    Ok(causes)
}

pub(crate) fn excuse(causes: &mut Causes, bundles: &BundleSet) {
    causes.retain(|_, its| {
        *its = its.difference(bundles);
        !its.is_empty()
    });
}

/// The bundles of a table that are [`outdated`], or were made from any that are.
pub(crate) fn through_any(records: &dyn Records, table: &Table) -> Result<BundleSet> {
    outdated_through(&mut Sources::new(records), table, &mut BTreeMap::new())
}

fn outdated_through(
    sources: &mut Sources,
    table: &Table,
    known: &mut BTreeMap<TableId, BundleSet>,
) -> Result<BundleSet> {
    if let Some(found) = known.get(&table.id) {
        return Ok(found.clone());
    }
    // Nothing in a cycle counts as fresh.
    known.insert(table.id, summaries::every_bundle());
    let rows = Rows::present(sources.records, table)?;
    let applied = rows.applied()?;
    let mut found = united(outdated(sources, table, &rows.history, &applied)?.values());
    for Dependence { bundles, input, is_whole } in direct(table.id, &applied) {
        if let Some(source) =
            sources.table(&input)?.filter(|it| it.id != table.id && !it.is_import())
        {
            let its = outdated_through(sources, &source, known)?;
            let its = if is_whole && !its.is_empty() { every_bundle() } else { its };
            found = found.union(&bundles.intersection(&its));
        }
    }
    known.insert(table.id, found.clone());
    Ok(found)
}

/// Whether a table with other rows has taken the place of one that was read whole for these `bundles`.
pub(crate) fn is_replaced(
    records: &dyn Records,
    input: &Input,
    bundles: &BundleSet,
) -> Result<bool> {
    let Some(now) = input.table_now(records)?.filter(|it| it.id != input.id) else {
        return Ok(false);
    };
    let dependence = Dependence { bundles: bundles.clone(), input: input.clone(), is_whole: true };
    Ok(!Sources::new(records).changed(&dependence, &now)?.is_empty())
}

/// In block order.
pub(crate) fn listed(causes: &Causes) -> Vec<Stale> {
    let mut stale = Vec::new();
    for (reason, bundles) in causes {
        let entry = |&blocks| Stale { blocks, reason: reason.clone() };
        stale.extend(bundles.ranges().iter().map(entry));
    }
    stale.sort_by_key(|it| it.blocks);
    stale
}

/// Sources as they are now, each read once.
pub(crate) struct Sources<'a> {
    records: &'a dyn Records,
    /// Imports to take at these versions instead.
    pinned: BTreeMap<TableId, TableVersion>,
    digests: Arc<Mutex<Digests>>,
    tables: Cache<(TableName, TableId), Option<Rc<Table>>>,
    marks: Cache<TableId, MarkMap>,
    kept_from: Cache<TableId, u64>,
}

impl<'a> Sources<'a> {
    pub fn new(records: &'a dyn Records) -> Self {
        Self::at(records, BTreeMap::new())
    }

    pub fn at(records: &'a dyn Records, pinned: BTreeMap<TableId, TableVersion>) -> Self {
        let (digests, tables, marks, kept_from) = Default::default();
        Self { records, pinned, digests, tables, marks, kept_from }
    }

    /// For one of several that read at once.
    pub fn sharing(self, digests: &Arc<Mutex<Digests>>) -> Self {
        Self { digests: Arc::clone(digests), ..self }
    }

    pub fn table(&self, input: &Input) -> Result<Option<Table>> {
        Ok(self.shared_table(input)?.map(Rc::unwrap_or_clone))
    }

    /// Likewise, without a copy.
    pub fn shared_table(&self, input: &Input) -> Result<Option<Rc<Table>>> {
        let pinned =
            |it: Table| Table { version: *self.pinned.get(&it.id).unwrap_or(&it.version), ..it };
        let load = || Ok(input.table_now(self.records)?.map(pinned).map(Rc::new));
        Ok(Rc::unwrap_or_clone(self.tables.get(&(input.name.clone(), input.id), load)?))
    }

    /// The bundles that have been pruned from the table that would now be read.
    pub fn pruned(&self, input: &Input) -> Result<BundleSet> {
        let Some(id) = self.shared_table(input)?.filter(|it| it.is_import()).map(|it| it.id) else {
            return Ok(BundleSet::default());
        };
        Ok(blocks_before(*self.kept_from.get(&id, || pruned::kept_from(self.records, id))?)
            .bundles())
    }

    /// A table that is gone, with nothing in its place, has not changed.
    pub fn changed_since(&mut self, dependence: &Dependence) -> Result<BundleSet> {
        let now = self.table(&dependence.input)?;
        let changed = now.map_or(Ok(BundleSet::default()), |it| self.changed(dependence, &it))?;
        Ok(changed.difference(&self.pruned(&dependence.input)?))
    }

    /// Where the first bundle begins that differs from what was read whole. A lookup is one bundle.
    pub fn first_change(&mut self, input: &Input) -> Result<u64> {
        let Some(now) = self.table(input)?.filter(|it| it.id == input.id) else { return Ok(0) };
        let [then, has] =
            [&input.marks.map(), &inputs::marks(self.records, &now)?].map(marks::bundles_of);
        let (bundles, input) = (then.union(&has), input.clone());
        let changed = self.changed(&Dependence { bundles, input, is_whole: false }, &now)?;
        let first = changed.ranges().first().map(|it| it.start);
        Ok(first.map_or(u64::MAX, |it| if now.pin().is_lookup() { 0 } else { it }))
    }

    /// `now` is the table that `dependence` read, or has taken its place.
    fn changed(&mut self, dependence: &Dependence, now: &Table) -> Result<BundleSet> {
        let Dependence { bundles, input, is_whole } = dependence;
        if (now.id, now.version) == (input.id, input.version) {
            return Ok(BundleSet::default());
        }
        // SQL sees the order of columns through `*`. The digests below know only that in which runs wrote them.
        let orders = [input.reordered_in, now.reordered_in(now.version)];
        if orders != [None, None] && (now.id != input.id || orders[0] != orders[1]) {
            return Ok(bundles.clone());
        }
        let present = &*self.marks.get(&now.id, || inputs::marks(self.records, now))?;
        let suspect =
            if now.id == input.id { dependence.changed(present) } else { bundles.clone() };
        if suspect.is_empty() || now.is_import() {
            return Ok(suspect);
        }
        let then = &input.marks.map();
        let both = [(input.id, then), (now.id, present)];
        let mut digests = self.digests.lock().expect("no other reader has panicked");
        if !is_whole {
            return Ok(suspect.difference(&digests.same(self.records, both, &suspect)?));
        }
        let read = marks::bundles_of(then);
        let is_same = read == marks::bundles_of(present)
            && read == digests.same(self.records, both, &read)?;
        Ok(if is_same { BundleSet::default() } else { suspect })
    }
}
