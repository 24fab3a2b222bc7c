//! Gives imported files the checksums that they were recorded without.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BundleSet, TableId};

use crate::commands::uploads;
use crate::state::keys;
use crate::state::listings::Tree;
use crate::state::records::TableKind;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

/// Each source as it is, and as it was in the versions that unclosed runs read.
pub fn versions_in_use(records: &dyn Records) -> Result<BTreeSet<(TableId, TableVersion)>> {
    let mut found = BTreeSet::new();
    for table in records.all(keys::tables())? {
        if matches!(table.kind, TableKind::Imported(_)) && table.retains(table.version) {
            let pins = records.all(keys::uses(table.id))?.into_iter().filter_map(|it| it.pins);
            found.extend(pins.chain([table.version]).map(|version| (table.id, version)));
        }
    }
    Ok(found)
}

/// Gives a version's files the checksums of these, which have the same keys.
pub(crate) fn add(
    txn: &mut Txn,
    id: TableId,
    version: TableVersion,
    files: &[SourceFile],
) -> Result<()> {
    let Some(table) = txn.find(&keys::table(id))?.filter(|it| it.retains(version)) else {
        return Ok(());
    };
    let read: BTreeMap<_, _> =
        files.iter().map(|it| ((it.bucket.clone(), it.key.clone()), it)).collect();
    let add = |file: &mut SourceFile| {
        let read = read.get(&(file.bucket.clone(), file.key.clone()));
        if let Some(read) = read.filter(|_| file.origin.chunk_crcs.is_empty()) {
            (file.footer_crc, file.origin.chunk_crcs) =
                (read.footer_crc, read.origin.chunk_crcs.clone());
        }
    };
    let bundles = BundleSet::covering(files.iter().map(|it| it.blocks));
    let files = Tree::of_version(txn, id, version)?.amended(txn, id, &bundles, &add)?;
    uploads::list(txn, &table, version, &files)
}
