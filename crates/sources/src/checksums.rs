//! What an import records of a file's bytes, so that readers notice later damage.

use std::collections::HashMap;

use rebundle_columnar::{Footer, Input, chunk_crcs, matches_etag};
use rebundle_model::api::tables::Import;
use rebundle_model::connection::StoreAccess;
use rebundle_model::layout::UploadKey;
use rebundle_model::table::SourceFile;
use rebundle_model::{Problem, ProblemKind};

use crate::identity::have_same_checksums;
use crate::stores::{Content, as_problem, footer, read_problem, unless_unreadable};

/// The files of the previous version that have checksums, or are unverified.
pub struct Recorded<'a>(HashMap<(&'a str, &'a str, &'a str), &'a SourceFile>);

impl<'a> Recorded<'a> {
    pub fn of(previous: Option<&'a Import>) -> Self {
        let files = previous.iter().flat_map(|previous| &previous.listing.files);
        let files = files.filter(|it| !it.origin.chunk_crcs.is_empty() || it.origin.is_unverified);
        Self(files.map(|file| ((&*file.bucket, &*file.key, &*file.etag), file)).collect())
    }

    /// That of a file which nobody has written since. Reading it again would record its damage.
    pub fn find(&self, bucket: &'a str, key: &'a str, etag: &'a str) -> Option<&'a SourceFile> {
        self.0.get(&(bucket, key, etag)).copied()
    }
}

/// Gives a file the checksums that it was `recorded` with, if it has none, or the same and more.
/// It is then known for the file that it is, whichever release imports it again.
pub fn inherit(file: &mut SourceFile, recorded: Option<&SourceFile>) {
    let agrees =
        |it: &&SourceFile| file.origin.chunk_crcs.is_empty() || have_same_checksums(it, file);
    if let Some(recorded) = recorded.filter(agrees) {
        file.origin.is_unverified |=
            recorded.origin.is_unverified && file.origin.chunk_crcs.is_empty();
        file.footer_crc = recorded.footer_crc.or(file.footer_crc);
        file.origin.chunk_crcs.clone_from(&recorded.origin.chunk_crcs);
    }
}

/// Reads a file whole, unless it has its checksums. Refuses an upload that is not what its key says.
pub async fn record(input: &mut Input, footer: &Footer) -> Result<(), Problem> {
    input.file.footer_crc.get_or_insert(footer.crc());
    if input.file.origin.chunk_crcs.is_empty() {
        if is_spoilt_upload(input).await? {
            let message = format!("{} does not have the digest in its key", input.file.key);
            return Err(Problem::invalid(message).hint(
                "it was damaged on its way, or that is not its XXH3-128. `rebundle import` uploads \
                 it under another key; nothing was imported",
            ));
        }
        input.file.origin.chunk_crcs = chunk_crcs(input, footer).await.map_err(read_problem)?;
    }
    Ok(())
}

async fn is_spoilt_upload(Input { store, file }: &Input) -> Result<bool, Problem> {
    let Some(key) = UploadKey::parse(&file.key) else { return Ok(false) };
    let content = Content::read(&**store, &file.key, Some(&file.etag), |_| Ok(())).await;
    match content.map_err(as_problem) {
        Ok(content) => Ok(!key.is_for(content.hash.digest128())),
        // Every reader compares an upload that has another ETag with its digest.
        Err(Problem { kind: ProblemKind::Conflict, .. }) => Ok(false),
        Err(problem) => Err(problem),
    }
}

/// Whether [`make_up`] may find out more of a file.
pub fn is_due(file: &SourceFile) -> bool {
    let may_be_verified =
        file.origin.is_unverified && rebundle_s3::hash_in_etag(&file.etag).is_some();
    file.rows > 0 && (file.origin.chunk_crcs.is_empty() || may_be_verified)
}

/// A file of an earlier release, with the checksums that it lacked, or those of bytes that its ETag shows to be
/// sound. None if it cannot be read, or is damaged already. Readers go on comparing that with its digest or its ETag.
pub async fn make_up(access: &StoreAccess, input: Input) -> Result<Option<SourceFile>, Problem> {
    let read = || async {
        let (mut file, footer) = (input.file.clone(), footer(&input).await?);
        let matches = matches_etag(&input).await.map_err(read_problem)?;
        let has_its_own = !file.origin.chunk_crcs.is_empty();
        if is_spoilt_upload(&input).await?
            || matches == Some(false)
            || matches.is_none() && has_its_own
        {
            return Ok(None);
        }
        file.origin.is_unverified &= matches.is_none();
        let found = chunk_crcs(&input, &footer).await.map_err(read_problem)?;
        // Those that hold stay as they are, since they are what the file is known by.
        if !has_its_own || !found.starts_with(&file.origin.chunk_crcs) {
            file.origin.chunk_crcs = found;
        }
        Ok(Some(SourceFile { footer_crc: Some(footer.crc()), ..file }))
    };
    Ok(unless_unreadable(access, &input, read).await?.flatten())
}

/// Whether the file has the checksums that were recorded, or else the digest in its key, if any.
pub async fn hold(input: &Input) -> Result<bool, Problem> {
    let (footer, SourceFile { footer_crc, origin, .. }) = (footer(input).await?, &input.file);
    let has_its_chunks = match origin.chunk_crcs.is_empty() {
        true => {
            !is_spoilt_upload(input).await?
                && matches_etag(input).await.map_err(read_problem)? != Some(false)
        }
        // Releases before 0.6.0 recorded none for windows, which come last.
        false => {
            chunk_crcs(input, &footer).await.map_err(read_problem)?.starts_with(&origin.chunk_crcs)
        }
    };
    Ok(has_its_chunks && footer_crc.is_none_or(|crc| crc == footer.crc()))
}

#[cfg(test)]
mod tests {
    use rebundle_model::BlockRange;
    use rebundle_model::table::Origin;

    use super::*;

    #[test]
    fn a_file_keeps_the_checksums_of_an_earlier_release_unless_they_differ() {
        let file = |crcs: &[u32]| SourceFile {
            bucket: "data".into(),
            key: "logs".into(),
            bytes: 1,
            rows: 1,
            etag: "etag".into(),
            footer_crc: Some(9),
            blocks: BlockRange { start: 0, end: 1 },
            origin: Origin { chunk_crcs: crcs.into(), ..Origin::default() },
        };
        for (given, kept) in
            [(&[][..], &[1, 2][..]), (&[1, 2, 3], &[1, 2]), (&[1, 5, 3], &[1, 5, 3])]
        {
            let mut given = file(given);
            inherit(&mut given, Some(&file(&[1, 2])));
            assert_eq!(given, file(kept));
        }
    }
}
