//! What each bundle of a target was made from.
//!
//! A bundle names the run that made its rows, and the run records its inputs once, at its open. So
//! a commit pays nothing, and a rollback carries the lineage along with the files.
//!
//! An update marks its own target by the runs that made the rows, changed or not, since rollbacks
//! must know which run it rests on.

use std::collections::BTreeSet;

use rebundle_model::catalog_link::Open;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{SourceFile, TablePin, TableVersion};
use rebundle_model::{BUNDLE_BLOCKS, BundleSet, Problem, TableId};

use crate::lineage::half_rewritten::{self, Leftover};
use crate::lineage::history::History;
use crate::lineage::pinned::Pinned;
use crate::lineage::rows::Rows;
use crate::lineage::sets::{onwards, spans};
use crate::lineage::{coverage, ingredients};
use crate::state::ancestry::Ancestry;
use crate::state::marks::{self, Input, MarkMap, Marks};
use crate::state::records::{Table, TableKind};
use crate::state::retractions::{Retraction, Retractions};
use crate::state::store::Typed;
use crate::state::summaries::{self, Extent};
use crate::state::txn::Txn;
use crate::state::{keys, listings, stages};
use crate::{Records, Result};

/// Of a table's current version.
pub(crate) fn marks(records: &dyn Records, table: &Table) -> Result<MarkMap> {
    if table.is_import() {
        return import_marks(records, table.id, table.version);
    }
    let held = summaries::current(records, table)?;
    Ok(History::load(records, table.id)?.marks(&held, Extent::changed_by))
}

/// A version with no record of its marks, such as the first, marks all its bundles itself.
/// A lookup has none, so the first bundle stands for all of its rows.
pub(crate) fn import_marks(
    records: &dyn Records,
    id: TableId,
    version: TableVersion,
) -> Result<MarkMap> {
    if let Some(marks) = Marks::load(records, id, version)? {
        return Ok(marks.map());
    }
    let covered = records.require(&keys::imported_bundles(id, version))?;
    if covered.is_empty() {
        return Ok([(0..BUNDLE_BLOCKS, version.0)].into());
    }
    Ok(covered.ranges().iter().map(|it| (it.start..it.end, version.0)).collect())
}

/// Whether a file gives the same values in both versions of a source. Other files may have brought a
/// new column, a wider integer, or the first values of a column that had no type.
fn reads_alike(old: &Table, new: &Table) -> bool {
    let [before, after] = [old, new].map(imported_columns);
    let is_integer = |it: &SourceColumn| {
        let bits = it.ty.trim_start_matches('U').strip_prefix("Int");
        bits.is_some_and(|bits| bits.parse::<u8>().is_ok())
    };
    let is_kept = |column: &SourceColumn| {
        after.iter().filter(|it| it.name == column.name).any(|it| {
            it.reads_like(column) || column.ty == "Null" || (is_integer(it) && is_integer(column))
        })
    };
    old.block_column == new.block_column && before.iter().all(is_kept)
}

fn imported_columns(table: &Table) -> &[SourceColumn] {
    let TableKind::Imported(columns) = &table.kind else { panic!("a target was imported") };
    columns
}

/// Marks the bundles whose rows differ between a source's `old` version and its `new` one.
pub(crate) fn mark_import(txn: &mut Txn, old: &Table, new: &Table) -> Result<()> {
    let covered = txn.require(&keys::imported_bundles(new.id, new.version))?;
    let blocks = |it: &Table| coverage::recorded(txn, it.id, it.version).map(|it| it.blocks);
    if !blocks(old)?.difference(&blocks(new)?).is_empty() {
        txn.put(keys::last_withdrawal(new.id), &new.version.0);
    }
    if covered.is_empty() {
        return Ok(());
    }
    let identify = |files: Vec<SourceFile>| -> BTreeSet<_> {
        files
            .into_iter()
            .map(|file| (file.blocks, file.version().into_owned(), file.bucket, file.key))
            .collect()
    };
    let mut marks: MarkMap = spans(&covered).map(|it| (it, new.version.0)).collect();
    let mut follows_chain = false;
    if reads_alike(old, new) {
        let mut kept = marks::within(&import_marks(txn, old.id, old.version)?, &covered);
        let [before, after] =
            listings::unshared(txn, new.id, [old.version, new.version])?.map(identify);
        let mut changed =
            BundleSet::covering(before.symmetric_difference(&after).map(|file| file.0));
        follows_chain = before.is_subset(&after);
        // Before a retraction, other files have been found to have the same rows.
        if let Some(Retraction { blocks, uncompared, .. }) =
            Retractions::load(txn, new.id)?.of_version(new.version)
        {
            follows_chain = true;
            changed = changed
                .intersection(&onwards(blocks.start).union(uncompared))
                .union(&BundleSet::covering([*blocks]));
        }
        changed.ranges().iter().for_each(|it| kept.remove(it.start..it.end));
        marks.extend(kept);
    }
    if !follows_chain {
        ingredients::note_replacement(txn, new.id, new.version);
    }
    Marks::of(&marks).store(txn, new)
}

/// For a source whose current version has just the files of `earlier`.
pub(crate) fn mark_as(txn: &mut Txn, table: &Table, earlier: TableVersion) -> Result<()> {
    super::doubts::restore(txn, table.id, earlier)?;
    Retractions::undo_after(txn, table, earlier)?;
    txn.put(keys::last_withdrawal(table.id), &table.version.0);
    ingredients::note_restore(txn, table, earlier)?;
    let marks = import_marks(txn, table.id, earlier)?;
    Marks::of(&marks).store(txn, table)
}

/// Whether an import has lost blocks or been restored since this version. Any other change makes its
/// readers stale, so a later refresh makes them again.
pub(crate) fn is_withdrawn(
    records: &dyn Records,
    import: TableId,
    version: TableVersion,
) -> Result<bool> {
    Ok(records.find(&keys::last_withdrawal(import))?.is_some_and(|it| it > version.0))
}

/// What a run reads of a source. Refused where that is half rewritten.
pub(crate) fn input(records: &dyn Records, pin: &TablePin, request: &Open) -> Result<Input> {
    let Open { bundles, target, .. } = request;
    let source = records.require(&keys::table(pin.id))?;
    let is_staged = stages::stands_for(records, &source, &pin.name)?
        && source.name.namespace() == target.namespace();
    let input = |marks: MarkMap, ancestry| Input {
        is_staged,
        reordered_in: source.reordered_in(pin.version),
        name: pin.name.clone(),
        id: pin.id,
        version: pin.version,
        marks: Marks::of(&marks::within(&marks, bundles)),
        ancestry,
        span: None,
    };
    if source.is_import() {
        return Ok(input(import_marks(records, pin.id, pin.version)?, Ancestry::default()));
    }
    let is_update = source.name == *target;
    // Each bundle is marked with the rows that it read, and so is made again once those runs have replaced them.
    let ahead_of = request.remaking().map_or(&[][..], |it| &it.ahead_of);
    // The inner error is the refusal.
    let read = |version| -> Result<Result<_>> {
        let rows = Pinned { version, ..Pinned::now(records, &source) }.rows(bundles)?;
        let is_excused = |it: &Leftover| {
            is_update && it.is_of_an_update(&rows.history) || ahead_of.contains(&it.run)
        };
        let found = half_rewritten::leftovers(&rows)?.into_iter().find(|it| !is_excused(it));
        Ok(found.map(|it| it.refusal(&rows)).transpose()?.map_or(Ok(rows), Err))
    };
    let Ok(rows) = read(pin.version)? else {
        return Err(read(source.version)?.err().unwrap_or(Problem::outdated(&pin.name)));
    };
    let (ancestry, Rows { history, held, .. }) = (rows.ancestry()?, rows);
    if is_update {
        return Ok(input(history.marks(&held, Extent::maker), ancestry));
    }
    let input = input(history.marks(&held, Extent::changed_by), Ancestry::default());
    Ok(Input { ancestry: ancestry.and(&input, bundles), ..input })
}
