//! Gives SlateDB's manifests the checksum that its tables and logs have, and they lack.
//!
//! With one byte changed in a manifest, SlateDB may panic, wait for ever, or go on with a wrong
//! state. The checksum follows the manifest's own bytes. There it survives any copy of the bucket,
//! as user metadata would not, and SlateDB's own tools can still read the manifest.

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, PutPayload, Result};
use sha2::{Digest, Sha256};
use slatedb_common::retry::NonRetryable;

const CHECKSUM_BYTES: usize = 32;

#[derive(Debug, thiserror::Error)]
#[error("{0} fails its checksum")]
pub(crate) struct Corrupt(Path);

impl Corrupt {
    /// SlateDB passes it on as if the store were unavailable.
    pub fn behind(error: &slatedb::Error) -> Option<&Self> {
        NonRetryable::find(error)?.0.downcast_ref()
    }
}

pub(crate) fn is_manifest(path: &Path) -> bool {
    matches!(path.extension(), Some("manifest" | "compactions"))
}

fn checksum(content: &[Bytes]) -> Bytes {
    content.iter().fold(Sha256::new(), Digest::chain_update).finalize().to_vec().into()
}

pub(crate) fn append(content: PutPayload) -> PutPayload {
    let checksum = checksum(content.as_ref());
    content.into_iter().chain([checksum]).collect()
}

pub(crate) fn strip(path: &Path, mut content: Bytes) -> Result<Bytes> {
    let size = content.len().saturating_sub(CHECKSUM_BYTES);
    if content.split_off(size) != checksum(std::slice::from_ref(&content)) {
        // SlateDB would retry any other error without end.
        let source = Box::new(NonRetryable(Box::new(Corrupt(path.clone()))));
        return Err(Error::Generic { store: "state", source });
    }
    Ok(content)
}
