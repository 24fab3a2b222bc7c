//! Checksums of column chunks, for imported files. Few writers give their pages any.

use std::ops::Range;
use std::sync::Arc;

use super::footer::{Footer, chunk_range};
use super::object::Object;
use crate::{Error, Input};

/// Of one request, where nothing else limits it.
const PIECE_BYTES: u64 = 4 << 20;

/// For [`rebundle_model::table::Origin::chunk_crcs`]. It reads the whole file.
pub async fn chunk_crcs(Input { store, file }: &Input, footer: &Footer) -> Result<Vec<u32>, Error> {
    let (store, key, etag) = (store.clone(), file.key.clone(), file.etag.clone());
    let object = Object { store, key, bytes: file.bytes, etag, fetched: Arc::default() };
    let mut crcs = Vec::new();
    for group in footer.metadata().row_groups() {
        for chunk in group.columns() {
            let range = if group.num_rows() == 0 { 0..0 } else { chunk_range(chunk) };
            crcs.push(crc_of(&object, range, PIECE_BYTES).await?);
        }
    }
    Ok(crcs)
}

pub(super) async fn crc_of(object: &Object, range: Range<u64>, piece: u64) -> Result<u32, Error> {
    let mut crc = crc32fast::Hasher::new();
    for start in range.clone().step_by(piece as usize) {
        crc.update(&object.read(start..range.end.min(start + piece)).await?);
    }
    Ok(crc.finalize())
}

pub(super) fn damaged(key: &str) -> Error {
    Error::corrupt(key, "a column fails the checksum that its import recorded; import a sound copy")
}
