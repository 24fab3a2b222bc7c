//! Blocks whose inputs have changed since they were made.
//!
//! A bundle's inputs are those of every run in its basis. A table that was made from the one that
//! it was then published over also inherits that one's, whose own records will be purged.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use rebundle_model::api::undo::Stale;
use rebundle_model::{BlockRange, BundleId, BundleSet, Problem, TableId, TableName, list_ranges};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::history::{Bases, History};
use crate::lineage::{self, Input, MarkMap, Marks};
use crate::records::{Table, TableKind};
use crate::store::Typed;
use crate::txn::Txn;
use crate::{Records, Result, keys, mixtures, read};

/// Some bundles, and one of the tables that they were made from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Dependence {
    bundles: BundleSet,
    input: Input,
}

/// What a published table keeps of one that it was made from, and whose name it took.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Inherited {
    table: TableId,
    /// As they were in the end.
    marks: Marks,
    inputs: Vec<Dependence>,
}

impl Dependence {
    /// Those of its bundles whose input no longer has the marks that were read.
    fn changed(&self, now: &MarkMap) -> BundleSet {
        let differs =
            |it: &BundleId| now.get(&it.first_block()).copied() != self.input.mark_of(*it);
        self.bundles.iter().filter(differs).collect()
    }
}

/// Other tables only: an update's own is followed through the basis.
fn direct(history: &History, bases: &Bases) -> Vec<Dependence> {
    let mut all = Vec::new();
    for (run, bundles) in bases.by_run() {
        let others = history.recipe(run).inputs.iter().filter(|it| it.id != history.table);
        all.extend(others.map(|it| Dependence { bundles: bundles.clone(), input: it.clone() }));
    }
    all
}

fn direct_of(records: &dyn Records, table: &Table) -> Result<Vec<Dependence>> {
    let history = History::load(records, table.id)?;
    let held = read::partitions(records, table, table.version, read::EVERY_BUNDLE)?;
    Ok(direct(&history, &history.bases(&held)))
}

/// What `dependence` comes to, once the table that it names has given way to its heir.
fn through(dependence: &Dependence, inherited: &Inherited) -> impl Iterator<Item = Dependence> {
    let clipped = inherited.inputs.iter().map(|Dependence { bundles, input }| Dependence {
        bundles: bundles.intersection(&dependence.bundles),
        input: input.clone(),
    });
    clipped.filter(|it| !it.bundles.is_empty())
}

fn bequest(records: &dyn Records, table: &Table) -> Result<Inherited> {
    let (earlier, mut inputs) = (records.all(keys::all_inherited(table.id))?, Vec::new());
    if matches!(table.kind, TableKind::Target(_)) {
        for dependence in direct_of(records, table)? {
            match earlier.iter().find(|it| it.table == dependence.input.id) {
                Some(inherited) => inputs.extend(through(&dependence, inherited)),
                None => inputs.push(dependence),
            }
        }
    }
    Ok(Inherited { table: table.id, marks: Marks::of(&lineage::marks(records, table)?), inputs })
}

/// The table that `input` read, if it has lost its name and is still whole.
fn retired(records: &dyn Records, input: &Input) -> Result<Option<Table>> {
    let table = read::table_with_id(records, input.id)?;
    Ok(table.filter(|it| it.retired.is_some() && it.retains(it.version)))
}

/// For a table that has just been published, whether its name's last bearer was replaced or dropped.
pub(crate) fn inherit(txn: &mut Txn, heir: &Table) -> Result<()> {
    let direct = direct_of(txn, heir)?;
    let inputs: BTreeMap<_, _> = direct.iter().map(|it| (it.input.id, &it.input)).collect();
    for input in inputs.values() {
        if let Some(old) = retired(txn, input)?.filter(|old| old.name == heir.name) {
            let inherited = bequest(txn, &old)?;
            txn.put(keys::inherited(heir.id, old.id), &inherited);
        }
    }
    Ok(())
}

/// For a table that is about to be purged. Format 2 kept nothing of it at a publish.
pub(crate) fn bequeath(txn: &mut Txn, old: &Table) -> Result<()> {
    let heir = match old.retired.as_ref().and_then(|it| it.successor.as_ref()) {
        Some(run) => read::table_with_id(txn, read::run(txn, run)?.opened.table)?,
        None => read::find_table(txn, &old.name)?,
    };
    let is_whole = |it: &Table| matches!(it.kind, TableKind::Target(_)) && it.retains(it.version);
    if let Some(heir) = heir.filter(is_whole)
        && txn.find(&keys::inherited(heir.id, old.id))?.is_none()
        && direct_of(txn, &heir)?.iter().any(|it| it.input.id == old.id)
    {
        let inherited = bequest(txn, old)?;
        txn.put(keys::inherited(heir.id, old.id), &inherited);
    }
    Ok(())
}

/// A copy that is older than a change to its original would take that change away.
pub(crate) fn refuse_to_publish(records: &dyn Records, new: &Table, old: &Table) -> Result<()> {
    let mut sources = Sources::new(records);
    let behind = sources.behind(new, old.id, &mut BTreeMap::new())?.unwrap_or_default();
    if behind.is_empty() {
        return Ok(());
    }
    let (new, old, blocks) = (&new.name, &old.name, list_ranges(behind.ranges()));
    Err(Problem::conflict(format!(
        "`{old}` has changed in blocks {blocks} since `{new}` was made from it, and would lose that"
    ))
    .hint(format!(
        "redo those `--blocks` of `{new}`, and first of any table between the two. If the change \
         is meant to go, drop `{old}` and publish again"
    )))
}

/// The bundles of a target that are half rewritten, or whose inputs have changed. `bases` are of
/// all that it has.
pub(crate) fn stale(
    records: &dyn Records,
    table: &Table,
    history: &History,
    bases: &Bases,
) -> Result<Vec<Stale>> {
    let mut by_reason = BTreeMap::<String, Vec<BlockRange>>::new();
    let mut note = |reason, bundles: &BundleSet| {
        by_reason.entry(reason).or_default().extend(bundles.ranges());
    };
    for leftover in mixtures::leftovers(records, history, bases, table.version)? {
        note(leftover.reason(history), &leftover.bundles);
    }
    let mut inherited = records.all(keys::all_inherited(table.id))?;
    let (mut sources, mut pending) = (Sources::new(records), direct(history, bases));
    let mut own = pending.len();
    while let Some(dependence) = pending.pop() {
        let Dependence { bundles, input } = &dependence;
        let reason = |change| format!("the source `{}` {change}", input.name);
        let now = sources.table(input)?;
        // What was inherited has been followed to its end already.
        if pending.len() < own {
            own = pending.len();
            let is_known = inherited.iter().any(|it| it.table == input.id);
            // Format 2 kept nothing at a publish, and `bequeath` waits for the purge.
            if !is_known && now.as_ref().is_some_and(|it| it.id == table.id) {
                let old = retired(records, input)?;
                inherited.extend(old.map(|old| bequest(records, &old)).transpose()?);
            }
            let is_back = now.as_ref().is_some_and(|it| it.id == input.id);
            if let Some(old) = inherited.iter().find(|it| it.table == input.id && !is_back) {
                note(reason("has changed"), &dependence.changed(&old.marks.map()));
                pending.extend(through(&dependence, old));
                continue;
            }
        }
        match now {
            None => note(reason("has been dropped"), bundles),
            Some(now) if now.id == table.id => {}
            Some(now) if now.id != input.id => note(reason("has been replaced"), bundles),
            Some(now) => note(reason("has changed"), &sources.changed(&dependence, &now)?),
        }
    }
    let mut stale = Vec::new();
    for (reason, ranges) in by_reason {
        let entry = |&blocks| Stale { blocks, reason: reason.clone() };
        stale.extend(BundleSet::covering(ranges).ranges().iter().map(entry));
    }
    stale.sort_by_key(|it| it.blocks);
    Ok(stale)
}

/// Sources as they are now, each read once.
struct Sources<'a> {
    records: &'a dyn Records,
    tables: BTreeMap<(TableName, TableId), Option<Table>>,
    marks: BTreeMap<TableId, MarkMap>,
}

impl<'a> Sources<'a> {
    fn new(records: &'a dyn Records) -> Self {
        Self { records, tables: BTreeMap::new(), marks: BTreeMap::new() }
    }

    fn table(&mut self, input: &Input) -> Result<Option<Table>> {
        Ok(match self.tables.entry((input.name.clone(), input.id)) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(place) => place.insert(input.table_now(self.records)?).clone(),
        })
    }

    /// `now` is the table that `dependence` read.
    fn changed(&mut self, dependence: &Dependence, now: &Table) -> Result<BundleSet> {
        if now.version == dependence.input.version {
            return Ok(BundleSet::default());
        }
        Ok(dependence.changed(match self.marks.entry(now.id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(lineage::marks(self.records, now)?),
        }))
    }

    /// The bundles of `table` that lack a change to `original`, through whatever tables they were
    /// made from it. None if none was made from it.
    fn behind(
        &mut self,
        table: &Table,
        original: TableId,
        seen: &mut BTreeMap<TableId, Option<BundleSet>>,
    ) -> Result<Option<BundleSet>> {
        if table.id == original {
            return Ok(Some(BundleSet::default()));
        } else if matches!(table.kind, TableKind::Imported(_)) {
            return Ok(None);
        } else if let Some(known) = seen.get(&table.id) {
            return Ok(known.clone());
        }
        seen.insert(table.id, None);
        let mut behind = None::<Vec<BlockRange>>;
        for dependence in direct_of(self.records, table)? {
            let source = read::table_with_id(self.records, dependence.input.id)?;
            if let Some(source) = source.filter(|it| it.retains(it.version))
                && let Some(theirs) = self.behind(&source, original, seen)?
            {
                let behind = behind.get_or_insert_default();
                behind.extend(theirs.intersection(&dependence.bundles).ranges());
                behind.extend(self.changed(&dependence, &source)?.ranges());
            }
        }
        let behind = behind.map(BundleSet::covering);
        seen.insert(table.id, behind.clone());
        Ok(behind)
    }
}
