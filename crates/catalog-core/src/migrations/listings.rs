//! Before format 6, each version of a source had a whole listing of its own, and held its uploads itself.

use rebundle_model::layout::Digest;
use rebundle_model::table::{SourceFile, TableVersion};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{Next, Visit};
use crate::commands::uploads;
use crate::state::keys;
use crate::state::listings::Tree;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

#[derive(Deserialize)]
struct HeldUploads {
    digests: Vec<Digest>,
}

/// One version at a time. The old holds go last, when pages hold all that is still needed.
pub(super) fn share_pages(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let (id, version) = (table.id, TableVersion(table.oldest.0 + visit.part));
    let TableKind::Imported(columns) = &table.kind else { return Ok(Next::Record) };
    let has_bytes = columns.iter().any(|it| it.ty.contains("Binary") && !it.raw_bytes);
    if table.retains(version) {
        let folder = format!("in/{id}/files/{:020}", version.0);
        let mut files = take_first::<Vec<SourceFile>>(txn, &folder, usize::MAX)?.concat();
        let is_of_format_1 = txn.find(&keys::imported_holes(id, version))?.is_none();
        for file in &mut files {
            // Format 2 recorded no checksums, and not which of its files it had asked about.
            file.origin.is_unchecked |=
                is_of_format_1 || has_bytes && file.origin.chunk_crcs.is_empty();
            // Release 0.3.0 gave an upload that it found damaged a checksum that no copy of it has.
            if file.is_unchecked_upload() {
                file.footer_crc = None;
            }
        }
        let files = Tree::new(files);
        // So that the store is asked about its pages together.
        files.new_files(txn, id)?;
        uploads::list(txn, &table, version, &files)?;
    } else {
        let held = take_first(txn, &format!("in/{id}/uploads"), 1)?.pop();
        let Some(HeldUploads { digests }) = held else { return Ok(Next::Record) };
        uploads::release_all(txn, &table.name, digests)?;
    }
    Ok(Next::Part(visit.part + 1))
}

fn take_first<T: DeserializeOwned>(txn: &mut Txn, folder: &str, limit: usize) -> Result<Vec<T>> {
    let records = txn.scan(format!("{folder}/")..format!("{folder}0"), limit)?;
    records.into_iter().filter_map(|(key, _)| txn.take(key).transpose()).collect()
}
