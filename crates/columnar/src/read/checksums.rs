//! Checksums of column chunks, for imported files. Few writers give their pages any.
//!
//! An import records one for each chunk, and after those one for each window of the chunks that have
//! several. A row group that is too large to hold can then be checked as it streams by.

use std::iter::zip;
use std::ops::Range;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::footer::{Footer, chunk_range};
use super::object::Object;
use super::page_starts::Cut;
use crate::{Error, Input};

/// Part of the stored format. A smaller one would lengthen every listing, and a larger one would
/// take more memory for each open column.
pub(super) const WINDOW_BYTES: u64 = 512 << 10;
/// Of one request, where nothing else limits it.
const PIECE_BYTES: u64 = 8 * WINDOW_BYTES;
/// Small files are read many at a time, and a large one alone, so it gets their requests.
const BYTES_PER_REQUEST: u64 = 32 << 20;
const MAX_REQUESTS: u64 = 8;

/// For [`rebundle_model::table::Origin::chunk_crcs`]. It reads the whole file.
pub async fn chunk_crcs(Input { store, file }: &Input, footer: &Footer) -> Result<Vec<u32>, Error> {
    let object = Object::of(store, file);
    let ranges = Vec::from_iter(chunk_ranges(footer));
    let each = ranges.iter().enumerate();
    let each =
        each.flat_map(|(at, range)| pieces(range.clone(), PIECE_BYTES).map(move |it| (at, it)));
    let read = |(at, piece): (usize, _)| object.read(piece).map_ok(move |bytes| (at, bytes));
    let at_once = (file.bytes / BYTES_PER_REQUEST).clamp(1, MAX_REQUESTS) as usize;
    let mut reads = stream::iter(Vec::from_iter(each)).map(read).buffered(at_once);
    let (mut chunks, mut windows) = (vec![crc32fast::Hasher::new(); ranges.len()], Vec::new());
    while let Some((at, piece)) = reads.try_next().await? {
        for bytes in piece.chunks(WINDOW_BYTES as usize) {
            let mut window = crc32fast::Hasher::new();
            window.update(bytes);
            chunks[at].combine(&window);
            windows.extend((windows_of(&ranges[at]) > 0).then(|| window.finalize()));
        }
    }
    Ok(chunks.into_iter().map(crc32fast::Hasher::finalize).chain(windows).collect())
}

fn chunk_ranges(footer: &Footer) -> impl Iterator<Item = Range<u64>> {
    footer.metadata().row_groups().iter().flat_map(|group| {
        let range = |chunk| if group.num_rows() == 0 { 0..0 } else { chunk_range(chunk) };
        group.columns().iter().map(range)
    })
}

/// How many checksums a chunk has beside its own.
fn windows_of(chunk: &Range<u64>) -> usize {
    match (chunk.end - chunk.start).div_ceil(WINDOW_BYTES) {
        1 => 0,
        count => count as usize,
    }
}

fn pieces(range: Range<u64>, bytes: u64) -> impl Iterator<Item = Range<u64>> {
    range.clone().step_by(bytes as usize).map(move |start| start..range.end.min(start + bytes))
}

/// What an import recorded of one file.
pub(super) struct Checksums {
    crcs: Vec<u32>,
    /// Where each chunk's windows begin among those, and then where the last one's end.
    window_starts: Vec<usize>,
}

/// Where a column chunk lies, and what its bytes must be.
pub(super) struct Chunk {
    pub range: Range<u64>,
    pub crc: Option<u32>,
    /// Releases before 0.6.0 recorded none for a chunk of several windows.
    pub window_crcs: Vec<u32>,
    pub cut: Option<Box<Cut<Chunk>>>,
}

impl Checksums {
    pub fn new(crcs: Vec<u32>, footer: &Footer) -> Self {
        let mut window_starts = vec![chunk_ranges(footer).count()];
        for (at, range) in chunk_ranges(footer).enumerate() {
            window_starts.push(window_starts[at] + windows_of(&range));
        }
        Self { crcs, window_starts }
    }

    pub fn chunk(&self, footer: &Footer, group: usize, leaf: usize) -> Chunk {
        let metadata = footer.metadata().row_group(group);
        let at = group * metadata.num_columns() + leaf;
        let windows = self.window_starts[at]..self.window_starts[at + 1];
        let windows = self.crcs.get(if windows.is_empty() { at..at + 1 } else { windows });
        let (range, crc) = (chunk_range(metadata.column(leaf)), self.crcs.get(at).copied());
        Chunk { range, crc, window_crcs: windows.unwrap_or_default().to_vec(), cut: None }
    }
}

impl Chunk {
    /// Whether no part of it can be checked until all has been read.
    pub fn is_checked_only_whole(&self) -> bool {
        self.crc.is_some() && self.window_crcs.is_empty()
    }

    /// Reads it just for its checksum, so many bytes at a time.
    pub async fn check(&self, object: &Object, piece_bytes: u64) -> Result<(), Error> {
        let mut crc = crc32fast::Hasher::new();
        for piece in pieces(self.range.clone(), piece_bytes) {
            crc.update(&object.read(piece).await?);
        }
        check(&object.key, self.crc, || crc.finalize())
    }
}

pub(super) fn check_windows(key: &str, bytes: &[u8], crcs: &[u32]) -> Result<(), Error> {
    zip(bytes.chunks(WINDOW_BYTES as usize), crcs)
        .try_for_each(|(window, crc)| check(key, Some(*crc), || crc32fast::hash(window)))
}

pub(super) fn check(key: &str, crc: Option<u32>, found: impl FnOnce() -> u32) -> Result<(), Error> {
    let reason = "a column fails the checksum that its import recorded; import a sound copy";
    if crc.is_none_or(|crc| crc == found()) { Ok(()) } else { Err(Error::corrupt(key, reason)) }
}
