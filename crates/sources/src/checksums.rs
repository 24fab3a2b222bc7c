//! What an import records of a file's bytes, so that readers notice later damage.

use std::collections::HashMap;

use rebundle_columnar::{Footer, Input, chunk_crcs};
use rebundle_model::Problem;
use rebundle_model::api::tables::Import;
use rebundle_model::table::SourceFile;

use crate::stores::{footer, read_problem};

/// The files of the previous version that have checksums.
pub struct Recorded<'a>(HashMap<(&'a str, &'a str, &'a str), &'a SourceFile>);

impl<'a> Recorded<'a> {
    pub fn of(previous: Option<&'a Import>) -> Self {
        let files = previous.iter().flat_map(|previous| &previous.listing.files);
        let files = files.filter(|file| !file.origin.chunk_crcs.is_empty());
        Self(files.map(|file| ((&*file.bucket, &*file.key, &*file.etag), file)).collect())
    }

    /// That of a file which nobody has written since. Reading it again would record its damage.
    pub fn find(&self, bucket: &'a str, key: &'a str, etag: &'a str) -> Option<&'a SourceFile> {
        self.0.get(&(bucket, key, etag)).copied()
    }
}

/// Gives a file the checksums that it was `recorded` with, if it has none.
pub fn inherit(file: &mut SourceFile, recorded: Option<&SourceFile>) {
    if let Some(recorded) = recorded.filter(|_| file.origin.chunk_crcs.is_empty()) {
        file.footer_crc = recorded.footer_crc;
        file.origin.chunk_crcs.clone_from(&recorded.origin.chunk_crcs);
    }
}

/// Reads a file whole, unless it has its checksums.
pub async fn record(input: &mut Input, footer: &Footer) -> Result<(), Problem> {
    input.file.footer_crc.get_or_insert(footer.crc());
    if input.file.origin.chunk_crcs.is_empty() {
        input.file.origin.chunk_crcs = chunk_crcs(input, footer).await.map_err(read_problem)?;
    }
    Ok(())
}

/// Whether the file has the checksums that were recorded, if any were.
pub async fn hold(input: &Input) -> Result<bool, Problem> {
    let (footer, SourceFile { footer_crc, origin, .. }) = (footer(input).await?, &input.file);
    Ok(footer_crc.is_none_or(|crc| crc == footer.crc())
        && (origin.chunk_crcs.is_empty()
            || origin.chunk_crcs == chunk_crcs(input, &footer).await.map_err(read_problem)?))
}
