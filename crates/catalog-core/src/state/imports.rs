//! What outlasts an import, so that a later one can be told from it or declared to replace it.

use std::collections::BTreeSet;

use rebundle_model::{RunSeq, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::succession::Successor;
use crate::state::txn::Txn;
use crate::state::{keys, load};
use crate::{Records, Result};

/// Of an import, in lower case.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ColumnNames(pub BTreeSet<String>);

/// The imports that were ever declared to replace one by a user who may write it, oldest first. A restore may have undone that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Replacers(Vec<TableId>);

impl ColumnNames {
    pub fn of(table: &Table) -> Option<Self> {
        let TableKind::Imported(columns) = &table.kind else { return None };
        Some(Self(columns.iter().map(|it| it.name.to_lowercase()).collect()))
    }

    /// For a table that is being purged.
    pub(crate) fn keep(txn: &mut Txn, table: &Table) {
        Self::of(table).iter().for_each(|it| txn.put(keys::column_names(table.id), it));
    }
}

/// Those that have or had this name, also if they have been purged.
pub(crate) fn named(records: &dyn Records, name: &TableName) -> Result<BTreeSet<TableId>> {
    let is_one = |it: &Table| it.name == *name && matches!(it.kind, TableKind::Imported(_));
    let retained = load::every_table(records)?.into_iter().filter(is_one);
    let mut all = BTreeSet::from_iter(retained.map(|it| it.id));
    for (key, value) in records.scan(keys::successors().into(), usize::MAX)? {
        if matches!(records.decode(&key, &value)?, Successor::Name(its, _) if its == *name) {
            let id = keys::purged_table(&key);
            let is_import = records.first(keys::writers_after(id, RunSeq(0)), 1)?.is_empty();
            all.extend(is_import.then_some(id));
        }
    }
    Ok(all)
}

pub(crate) fn note_replacer(txn: &mut Txn, old: TableId, new: TableId) -> Result<()> {
    let Replacers(mut all) = txn.find(&keys::replacers(old))?.unwrap_or_default();
    all.retain(|it| *it != new);
    all.push(new);
    txn.put(keys::replacers(old), &Replacers(all));
    Ok(())
}

/// The import with a name that is declared to replace the `old` one, perhaps by way of others.
pub(crate) fn replacer(records: &dyn Records, old: TableId) -> Result<Option<Table>> {
    let (mut line, mut found) = (vec![old], None);
    loop {
        let (last, mut next) = (line[line.len() - 1], None);
        for id in records.find(&keys::replacers(last))?.unwrap_or_default().0 {
            if !line.contains(&id) && load::declarations(records, id)?.replaces.contains_key(&last)
            {
                next = Some(id);
            }
        }
        let Some(id) = next else { return Ok(found) };
        found = load::table_with_id(records, id)?.filter(|it| it.retired.is_none()).or(found);
        line.push(id);
    }
}

/// Those that the `new` import is declared to replace, and those that they replaced.
pub(crate) fn replaced_by(records: &dyn Records, new: TableId) -> Result<BTreeSet<TableId>> {
    let (mut all, mut pending) = (BTreeSet::new(), vec![new]);
    while let Some(id) = pending.pop() {
        let older = load::declarations(records, id)?.replaces.into_keys();
        pending.extend(older.filter(|it| *it != new && all.insert(*it)));
    }
    Ok(all)
}
