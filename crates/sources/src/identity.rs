//! Whether two listed files are one, wherever each is, and whichever release imported it.

use rebundle_model::BlockRange;
use rebundle_model::layout::{UPLOAD_PLACES, UploadKey};
use rebundle_model::table::SourceFile;

/// What copies of one file have in common.
pub fn outline(file: &SourceFile) -> (BlockRange, u64, u64) {
    (file.blocks, file.rows, file.bytes)
}

/// Of two files with one [`outline`]. A local file has no key yet, so this is how it is told to be
/// one of the previous version's.
pub(crate) fn have_same_checksums(a: &SourceFile, b: &SourceFile) -> bool {
    let (ours, theirs) = (&a.origin.chunk_crcs, &b.origin.chunk_crcs);
    a.footer_crc.zip(b.footer_crc).is_none_or(|(a, b)| a == b)
        // Earlier releases recorded fewer, or none.
        && ours.iter().zip(theirs).all(|(ours, theirs)| ours == theirs)
}

/// As far as is recorded.
pub fn is_same_file(a: &SourceFile, b: &SourceFile) -> bool {
    outline(a) == outline(b) && have_same_checksums(a, b)
}

/// Without checksums, that takes one ETag or one digest.
pub(crate) fn is_surely_same_file(a: &SourceFile, b: &SourceFile) -> bool {
    let digests =
        || Some([UploadKey::parse(&a.key)?, UploadKey::parse(&b.key)?].map(|it| it.digest.0));
    is_same_file(a, b)
        && (a.mark().and(b.mark()).is_some()
            || a.etag == b.etag
            || digests().is_some_and(|[a, b]| a.abs_diff(b) < UPLOAD_PLACES))
}
