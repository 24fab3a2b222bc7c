//! Before format 6, each version of a source had a whole listing of its own, and held its uploads itself.

use rebundle_model::TableName;
use rebundle_model::layout::{self, Digest, UploadKey};
use rebundle_model::table::TableVersion;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Next, Visit};
use crate::Result;
use crate::records::keys;
use crate::records::listings::{self, Page, SourceFile};
use crate::records::tables::Table;
use crate::txn::{Txn, under};

#[derive(Deserialize)]
struct HeldUploads {
    digests: Vec<Digest>,
}

/// What keeps a page, and which of its import's uploads it keeps.
#[derive(Serialize, Deserialize)]
struct PageUse {
    page: Digest,
    references: u64,
    uploads: Vec<Digest>,
}

#[derive(Serialize, Deserialize)]
struct Upload {
    serial: u64,
    references: u64,
}

fn upload_key(table: &TableName, digest: Digest) -> String {
    format!("upload/{table}/{digest}")
}

/// One version at a time. The old holds go last, when pages hold all that is still needed.
pub fn share_pages(txn: &mut Txn, visit: &Visit) -> Result<Next> {
    let table: Table = visit.record(txn)?;
    let (id, version) = (table.id, TableVersion(table.oldest.0 + visit.part));
    let Some(columns) = table.imported_columns() else { return Ok(Next::Record) };
    let has_bytes = columns.iter().any(|it| it.ty.contains("Binary") && !it.raw_bytes);
    if table.retains(version) {
        let folder = under(&format!("in/{id}/files/{:020}", version.0));
        let parts = txn.take_first::<Vec<SourceFile>>(folder, usize::MAX)?;
        let mut files = Vec::from_iter(parts.into_iter().flatten());
        let is_of_format_1 = !txn.has(&keys::imported_holes(id, version))?;
        for file in &mut files {
            let lacks_checksums = file.origin.chunk_crcs.is_empty();
            // Format 2 recorded no checksums, and not which of its files it had asked about.
            file.origin.is_unchecked |= is_of_format_1 || has_bytes && lacks_checksums;
            // Release 0.3.0 gave an upload that it found damaged a checksum that no copy of it has.
            if file.rows > 0 && lacks_checksums && UploadKey::parse(&file.key).is_some() {
                file.footer_crc = None;
            }
        }
        list(txn, &table, version, files)?;
    } else {
        let held = txn.take_first(under(&format!("in/{id}/uploads")), 1)?.pop();
        let Some(HeldUploads { digests }) = held else { return Ok(Next::Record) };
        release(txn, &table.name, &digests)?;
    }
    Ok(Next::Part(visit.part + 1))
}

fn list(txn: &mut Txn, table: &Table, version: TableVersion, files: Vec<SourceFile>) -> Result<()> {
    let (root, pages) = listings::tree(files);
    txn.put(listings::root_key(table.id, version), &root);
    let use_key = |page: Digest| format!("in/{}/page-use/{page}", table.id);
    let mut level = vec![root.id];
    while !level.is_empty() {
        txn.preload(level.iter().copied().map(use_key))?;
        for id in std::mem::take(&mut level) {
            let used = if let Some(used) = txn.find::<PageUse>(&use_key(id))? {
                PageUse { references: used.references + 1, ..used }
            } else {
                let page = &pages[&id];
                txn.put(Page::key(table.id, id), page);
                level.extend(page.children().iter().map(|it| it.id));
                PageUse { page: id, references: 1, uploads: hold(txn, &table.name, page.files())? }
            };
            txn.put(use_key(id), &used);
        }
    }
    Ok(())
}

/// Returns the uploads to let go of with these files' page.
fn hold(txn: &mut Txn, table: &TableName, files: &[SourceFile]) -> Result<Vec<Digest>> {
    let places = Vec::from_iter(files.iter().filter_map(|file| UploadKey::parse(&file.key)));
    txn.preload(places.iter().map(|it| upload_key(&it.table, it.digest)))?;
    let mut own = Vec::new();
    for place in places {
        let key = upload_key(&place.table, place.digest);
        if let Some(upload) = txn.find::<Upload>(&key)?.filter(|it| it.serial == place.serial) {
            txn.put(key, &Upload { references: upload.references + 1, ..upload });
            // Another source's upload is being imported in place, so that hold is never released.
            own.extend((place.table == *table).then_some(place.digest));
        }
    }
    Ok(own)
}

fn release(txn: &mut Txn, table: &TableName, digests: &[Digest]) -> Result<()> {
    txn.preload(digests.iter().map(|it| upload_key(table, *it)))?;
    for key in digests.iter().map(|it| upload_key(table, *it)) {
        let upload: Upload = txn.require(&key)?;
        if upload.references > 1 {
            txn.put(key, &Upload { references: upload.references - 1, ..upload });
        } else {
            txn.delete(key);
            let sweep = json!({ "area": { "uploads": table }, "due": txn.now, "round": 0 });
            txn.put(format!("sweep/{}/", layout::uploads(table)), &sweep);
        }
    }
    Ok(())
}
