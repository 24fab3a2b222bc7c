//! Gives imported files the checksums that they were recorded without.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::TableId;
use rebundle_model::table::{SourceFile, TableVersion};

use crate::state::keys;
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
    if !txn.find(&keys::table(id))?.is_some_and(|it| it.retains(version)) {
        return Ok(());
    }
    let read: BTreeMap<_, _> = files.iter().map(|it| ((&it.bucket, &it.key), it)).collect();
    for (number, mut page) in txn.all(keys::imported_pages(id, version))?.into_iter().enumerate() {
        let mut has_changed = false;
        for file in page.iter_mut().filter(|file| file.origin.chunk_crcs.is_empty()) {
            let Some(&read) = read.get(&(&file.bucket, &file.key)) else { continue };
            let (footer_crc, chunk_crcs) = (read.footer_crc, read.origin.chunk_crcs.clone());
            (file.footer_crc, file.origin.chunk_crcs, has_changed) = (footer_crc, chunk_crcs, true);
        }
        if has_changed {
            txn.put(keys::imported_page(id, version, number), &page);
        }
    }
    Ok(())
}
