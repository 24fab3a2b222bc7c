//! Loads tables, runs and settings as they are stored.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::api::nodes::Faults;
use rebundle_model::declarations::Declarations;
use rebundle_model::{Problem, RunId, TableId, TableName};

use crate::state::keys;
use crate::state::records::{Progress, Run, Table};
use crate::state::store::Typed;
use crate::{Records, Result};

/// What a [`crate::Command::Edit`] that is decided on now should name.
pub fn revision(records: &dyn Records) -> Result<u64> {
    Ok(records.find(&keys::last_revision())?.unwrap_or_default())
}

/// The tables that have a name, in its order.
pub fn tables(records: &dyn Records) -> Result<Vec<Table>> {
    let mut tables = every_table(records)?;
    tables.retain(|table| table.retired.is_none());
    tables.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(tables)
}

/// With those that were dropped or replaced, and are still retained.
pub fn every_table(records: &dyn Records) -> Result<Vec<Table>> {
    records.all(keys::tables())
}

pub fn table_with_id(records: &dyn Records, id: TableId) -> Result<Option<Table>> {
    records.find(&keys::table(id))
}

/// None once its purge has begun.
pub(crate) fn whole_table(records: &dyn Records, id: TableId) -> Result<Option<Table>> {
    Ok(table_with_id(records, id)?.filter(|it| it.retains(it.version)))
}

pub fn find_table(records: &dyn Records, name: &TableName) -> Result<Option<Table>> {
    records.find(&keys::name(name))?.map(|id| records.require(&keys::table(id))).transpose()
}

pub fn table(records: &dyn Records, name: &TableName) -> Result<Table> {
    if let Some(table) = find_table(records, name)? {
        return Ok(table);
    }
    let known = tables(records)?.into_iter().map(|table| table.name.to_string());
    Err(Problem::not_found(format!("there is no table `{name}`"))
        .hint("`rebundle tables` lists them, `import` adds a source, and `restore` undoes a drop")
        .suggest(&name.to_string(), known))
}

/// Also of an import that is gone.
pub fn declarations(records: &dyn Records, import: TableId) -> Result<Declarations> {
    Ok(records.find(&keys::declarations(import))?.unwrap_or_default())
}

pub fn run(records: &dyn Records, id: &RunId) -> Result<Run> {
    Ok(run_and_progress(records, id)?.0)
}

pub fn faults(records: &dyn Records) -> Result<Faults> {
    Ok(records.find(&keys::faults())?.map(|stored| stored.0).unwrap_or_default())
}

/// Leaves out the runs that were never opened.
pub fn runs<'r>(
    records: &dyn Records,
    ids: impl Iterator<Item = &'r RunId>,
) -> Result<BTreeMap<RunId, (Run, Progress)>> {
    let ids: BTreeSet<&RunId> = ids.collect();
    let runs = records.find_many(ids.iter().map(|id| keys::run(id)))?;
    let progress = records.find_many(ids.iter().map(|id| keys::progress(id)))?;
    let loaded = itertools::izip!(ids, runs, progress);
    Ok(loaded.filter_map(|(id, run, progress)| Some((id.clone(), (run?, progress?)))).collect())
}

pub fn run_and_progress(records: &dyn Records, id: &RunId) -> Result<(Run, Progress)> {
    runs(records, [id].into_iter())?.remove(id).ok_or_else(|| Problem::unknown_run(id))
}

/// Whether the table was dropped or replaced, and its retention time is over.
pub fn is_purged(records: &dyn Records, table: TableId) -> Result<bool> {
    Ok(records.find(&keys::purged(table))?.is_some())
}
