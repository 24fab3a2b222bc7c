//! Where the pages of a large column chunk start, so that a part of a hot bundle fetches only its own.
//!
//! Few writers store a page index, so a file's [filter](crate::FileFilter) has these: the row from which no
//! page needs the dictionary, and then an offset in the chunk and a row for each of some pages.

use std::ops::Range;

use parquet::basic::Encoding;
use parquet::file::metadata::ColumnChunkMetaData;

use super::checksums::{Checksums, Chunk, WINDOW_BYTES};
use super::chunk::ChunkBytes;
use super::flat::FlatDecoder;
use super::footer::Footer;
use super::object::Object;
use super::pages::Pages;
use crate::page_header::PageKind;
use crate::types::scan_type;
use crate::{Error, Input, Io};

/// A smaller row group is of an ordinary bundle, which is seldom split.
pub const MIN_GROUP_BYTES: u64 = 32 << 20;
const MEMORY: u64 = 16 << 20;

/// How a chunk begins that has been cut down to some of its pages.
pub(super) struct Cut<T> {
    pub dictionary: Option<T>,
    /// The bytes before its first page, which only complete a checksum's window.
    pub skip: usize,
    pub first_row: usize,
}

/// Those of each leaf of a row group that gains by them.
pub(crate) async fn find(
    Input { store, file }: &Input,
    footer: &Footer,
    group: usize,
) -> Result<Vec<(usize, Vec<u32>)>, Error> {
    let (metadata, mut found) = (footer.metadata().row_group(group), Vec::new());
    let bytes = |it: &ColumnChunkMetaData| it.compressed_size() as u64;
    if metadata.columns().iter().map(bytes).sum::<u64>() < MIN_GROUP_BYTES {
        return Ok(found);
    }
    let object = std::sync::Arc::new(Object::of(store, file));
    let checksums = Checksums::new(file.origin.chunk_crcs.clone(), footer);
    for (leaf, column) in metadata.columns().iter().enumerate() {
        let chunk = checksums.chunk(footer, group, leaf);
        let fits =
            (2 * WINDOW_BYTES..1 << 32).contains(&bytes(column)) && column.num_values() < 1 << 32;
        if !fits || !is_flat(footer, leaf) || chunk.is_checked_only_whole() {
            continue;
        }
        let Chunk { range, window_crcs, .. } = chunk;
        let all =
            ChunkBytes::in_windows(&Io::default(), object.clone(), range, window_crcs, MEMORY);
        let (mut pages, mut words, mut due) = (Pages::new(all, column, |_| true), vec![0], 0);
        while pages.values_left > 0 {
            let row = |pages: &Pages| (column.num_values() as u64 - pages.values_left) as u32;
            let (offset, first_row) = (bytes(column) - pages.bytes_left(), row(&pages));
            let page = pages.pass().await?;
            if page.kind == PageKind::Dictionary {
                continue;
            }
            if matches!(page.encoding, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY) {
                words[0] = row(&pages);
            }
            if offset >= due {
                words.extend([offset as u32, first_row]);
                due = offset + WINDOW_BYTES / 4;
            }
        }
        found.push((leaf, words));
    }
    Ok(found)
}

/// Whether its decoder can begin at any page.
fn is_flat(footer: &Footer, leaf: usize) -> bool {
    let layout = footer.metadata().file_metadata().schema_descr();
    let ty = scan_type(footer.stored.field(layout.get_column_root_idx(leaf)).data_type());
    FlatDecoder::suits(layout.column(leaf).physical_type(), &ty)
}

impl Chunk {
    /// With little more than the pages of these `rows`, given its page `starts`.
    pub fn cut(self, starts: &[u32], rows: Range<u64>) -> Self {
        let Some((coded_until, pages)) = starts.split_first() else { return self };
        let pages = pages.as_chunks::<2>().0;
        let after = pages.partition_point(|[_, row]| u64::from(*row) <= rows.start);
        let Some([start, first_row]) = pages[..after].last().copied() else { return self };
        let end = pages.iter().find(|[_, row]| u64::from(*row) >= rows.end);
        let end = end.map_or(self.range.end - self.range.start, |[offset, _]| u64::from(*offset));
        if self.is_checked_only_whole() {
            return self;
        }
        if first_row == 0 {
            return self.windows(0..end);
        }
        let dictionary = (first_row < *coded_until).then(|| self.windows(0..pages[0][0].into()));
        let (skip, first_row) = ((u64::from(start) % WINDOW_BYTES) as usize, first_row as usize);
        let cut = Some(Box::new(Cut { dictionary, skip, first_row }));
        Self { cut, ..self.windows(start.into()..end) }
    }

    /// The windows that have these of its bytes, as a chunk that can be checked by itself.
    fn windows(&self, bytes: Range<u64>) -> Self {
        let (first, end) = (bytes.start / WINDOW_BYTES, bytes.end.div_ceil(WINDOW_BYTES));
        let at = |window: u64| self.range.end.min(self.range.start + window * WINDOW_BYTES);
        let window_crcs = self.window_crcs.get(first as usize..end as usize).unwrap_or_default();
        let mut all = crc32fast::Hasher::new();
        for (window, crc) in (first..).zip(window_crcs) {
            all.combine(&crc32fast::Hasher::new_with_initial_len(
                *crc,
                at(window + 1) - at(window),
            ));
        }
        let crc = self.crc.map(|_| all.finalize());
        Self { range: at(first)..at(end), crc, window_crcs: window_crcs.to_vec(), cut: None }
    }
}
