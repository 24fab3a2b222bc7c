//! Opens a file for a scan: reads its footer, and checks that it is what was imported.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use parking_lot::Mutex;
use rebundle_model::BlockRange;
use rebundle_model::job::split_version;
use rebundle_model::table::SourceFile;
use rebundle_s3::ErrorKind;
use tokio::sync::OnceCell;

use super::checksums::Checksums;
use super::footer::Footer;
use super::object::{BY_DIGEST, Counts, Object};
use super::{Input, ScanOptions};
use crate::io::Use;
use crate::{Content, Error};

/// Of the ends of files that one [`Footers`] keeps. Each scan reads any others itself.
const MAX_KEPT_BYTES: u64 = 4 << 20;

/// Scans that share this fetch the end of each file once.
#[derive(Clone, Default)]
pub struct Footers(Arc<Mutex<Kept>>);

#[derive(Default)]
struct Kept {
    /// By bucket, key and ETag.
    files: HashMap<[String; 3], Arc<OnceCell<(Footer, Bytes)>>>,
    bytes: u64,
}

impl Footers {
    /// Keeps nothing.
    pub(super) fn none() -> Self {
        Self(Arc::new(Mutex::new(Kept { files: HashMap::new(), bytes: MAX_KEPT_BYTES })))
    }

    fn place(&self, file: &SourceFile, tail_bytes: u64) -> Arc<OnceCell<(Footer, Bytes)>> {
        let (mut kept, name) =
            (self.0.lock(), [&file.bucket, &file.key, &file.etag].map(Clone::clone));
        if !kept.files.contains_key(&name) {
            if kept.bytes + tail_bytes > MAX_KEPT_BYTES {
                return Arc::default();
            }
            kept.bytes += tail_bytes;
        }
        kept.files.entry(name).or_default().clone()
    }
}

/// A file whose footer has been read.
pub(super) struct OpenFile {
    pub object: Arc<Object>,
    pub footer: Footer,
    pub blocks: BlockRange,
    /// The position of its first row.
    pub first_row: u64,
    pub tail: Bytes,
    pub checksums: Checksums,
}

/// Whether a file that was imported in place before checksums were recorded has the hash in its ETag.
/// None for any other, or if that is no hash.
pub async fn matches_etag(Input { store, file }: &Input) -> Result<Option<bool>, Error> {
    let is_recorded = file.footer_crc.is_some() || !file.origin.chunk_crcs.is_empty();
    if !file.origin.is_unverified && (is_recorded || file.is_unchecked_upload()) {
        return Ok(None);
    }
    let path = Path::parse(&file.key).map_err(|error| Error::corrupt(&file.key, error))?;
    rebundle_s3::matches_etag(&**store, &path, &file.etag).await.or_else(
        |error| match ErrorKind::of(&error) {
            ErrorKind::Changed | ErrorKind::Missing(_) if file.origin.needs_proof.is_some() => {
                Err(Error::Changed {
                    key: file.key.clone(),
                    reason: "it differs or is gone".into(),
                })
            }
            // The read that follows says so.
            ErrorKind::Changed | ErrorKind::Missing(_) => Ok(None),
            _ => Err(Error::store(&file.key, error)),
        },
    )
}

/// Refuses a file that its ETag shows to be damaged, or that needs a proof and has none.
pub async fn prove(input: &Input) -> Result<(), Error> {
    let SourceFile { key, etag, origin, .. } = &input.file;
    let can_show_damage = matches!(rebundle_s3::hash_in_etag(etag), Some((_, None)));
    if !can_show_damage && origin.needs_proof.is_none() {
        return Ok(());
    }
    match (matches_etag(input).await?, &origin.needs_proof) {
        (Some(true), _) | (None, None) => Ok(()),
        (Some(false), _) => Err(Error::corrupt(
            key,
            "its bytes are not those that its ETag is a hash of; write it anew, and import it again",
        )),
        (None, Some(import)) => {
            Err(Error::Unverified { key: key.clone(), import: (**import).clone() })
        }
    }
}

impl OpenFile {
    pub async fn open(
        input: Input,
        first_row: u64,
        tail_bytes: u64,
        options: &ScanOptions,
        counts: Arc<Counts>,
    ) -> Result<Self, Error> {
        prove(&input).await?;
        let Input { store, file } = input;
        let place = options.footers.place(&file, tail_bytes);
        let entry = options.io.cache.as_ref().and_then(|cache| cache.entry(&file));
        let etag = match split_version(&file.etag) {
            // Only the checksum of the whole file covers this footer.
            (etag, Some(_)) if file.footer_crc.is_none() => file.etag.replacen(etag, BY_DIGEST, 1),
            _ if file.is_unchecked_upload() => BY_DIGEST.into(),
            _ => file.etag,
        };
        let SourceFile { key, bytes, rows, footer_crc, blocks, origin, .. } = file;
        let object = Arc::new(Object {
            store,
            key,
            bytes,
            etag,
            counts,
            scanned: Some((options.io.clone(), entry)),
        });
        let fetch = || {
            options.io.timed(Use::Input, tail_bytes as usize, Footer::fetch(&object, tail_bytes))
        };
        let (footer, tail) = place.get_or_try_init(fetch).await?.clone();
        let tested = options.routes.iter().flat_map(|route| &route.predicates);
        let read = options.schema.fields().iter().map(|field| field.name());
        let mut columns = read.chain(tested.map(|predicate| &predicate.column));
        let is_damaged = match footer_crc {
            Some(crc) => crc != footer.crc(),
            None => {
                let length = Footer::length(&object.key, &tail, bytes)? as usize;
                columns.clone().any(|name| footer.misspells(name, &tail[tail.len() - length..]))
            }
        };
        if is_damaged {
            return Err(Error::corrupt(&object.key, "its footer is damaged"));
        }
        if footer.rows() != rows {
            let reason = format!("it has {} rows, not {rows}", footer.rows());
            return Err(Error::Changed { key: object.key.clone(), reason });
        }
        let footer = footer.project(&object.key, origin.projection.as_deref())?;
        let is_undecided = |name: &&String| {
            (origin.is_unchecked || options.undecided.contains(name))
                && footer.content(name).0 == Content::Ambiguous
                && !options.little_endian.contains(name)
        };
        if let Some(name) = columns.find(is_undecided) {
            let reason = format!(
                "ClickHouse wrote it, and its import did not ask whether `{name}` holds backward \
                 integers. Import it again, with `--little-endian` or `--raw-bytes`"
            );
            return Err(Error::corrupt(&object.key, reason));
        }
        let checksums = Checksums::new(origin.chunk_crcs, &footer);
        Ok(Self { object, footer, blocks, first_row, tail, checksums })
    }
}
