//! Records the indexes of hash columns, and what they show. All of it goes when its table is purged.

use rebundle_model::hash_keys::{HashColumn, HashFact, IndexPart, Makers};
use rebundle_model::{BundleSet, TableId};

use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HashRecord {
    AddPart(HashColumn, IndexPart),
    RemovePart(HashColumn, IndexPart),
    /// Replaces the parts by one that has all their files.
    Merge(HashColumn, Vec<IndexPart>, IndexPart),
    /// Replaces what was known of these columns, which are sorted.
    Fact(Vec<HashColumn>, HashFact),
}

pub fn fact(records: &dyn Records, columns: &[HashColumn]) -> Result<Option<HashFact>> {
    records.find(&keys::hash_fact(columns))
}

pub fn index(records: &dyn Records, column: &HashColumn) -> Result<Vec<IndexPart>> {
    records.all(keys::hash_index(column))
}

/// Of all its columns.
pub fn indexes(records: &dyn Records, table: TableId) -> Result<Vec<IndexPart>> {
    records.all(keys::hash_indexes(table))
}

pub fn makers(records: &dyn Records, target: TableId) -> Result<Makers> {
    let mut held = summaries::held(records, target, &summaries::every_bundle())?;
    let uses = records.all(keys::uses(target))?;
    let runs = load::runs(records, uses.iter().map(|it| &it.run))?.into_iter();
    let past = runs.filter(|(_, (run, _))| run.opened.table == target).map(|(id, (run, _))| {
        let taken = held.iter().filter(|it| it.by.seq >= run.opened.seq);
        (id, BundleSet::covering(taken.map(|it| it.blocks)))
    });
    let past = past.collect();
    held.retain(|it| it.rows > 0);
    let made = summaries::by_maker(&held).into_iter().map(|(run, its)| (run.clone(), its));
    Ok(Makers { made: made.collect(), past })
}

pub(crate) fn record(txn: &mut Txn, record: &HashRecord) -> Result<()> {
    let table = match record {
        HashRecord::AddPart(column, _)
        | HashRecord::RemovePart(column, _)
        | HashRecord::Merge(column, ..) => column.table,
        HashRecord::Fact(columns, _) => columns[0].table,
    };
    // A purge does not look again at the keys that it has passed.
    if txn.find(&keys::purged(table))?.is_some() {
        return Ok(());
    }
    match record {
        HashRecord::AddPart(column, part) => txn.put(keys::index_part(column, part), part),
        HashRecord::RemovePart(column, part) => txn.delete(keys::index_part(column, part)),
        HashRecord::Merge(column, parts, merged) => {
            parts.iter().for_each(|part| txn.delete(keys::index_part(column, part)));
            txn.put(keys::index_part(column, merged), merged);
        }
        HashRecord::Fact(columns, fact) => txn.put(keys::hash_fact(columns), fact),
    }
    Ok(())
}
