//! The finished pages of a flat column chunk. They are version 1 pages, which every reader knows.

use arrow::array::NullBufferBuilder;
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, PageType, ZstdLevel};
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, ColumnChunkMetaDataBuilder, PageEncodingStats};
use parquet::schema::types::ColumnDescPtr;

use super::budget::EncodingBudget;
use super::compress::{self, Estimates};
use super::dictionary::Dictionary;
use super::fallback::Fallback;
use super::packing::{levels, pack_indices};
use super::values::{Physical, Values};
use crate::page_header::{PageHeader, PageKind};

const DATA: PageKind = PageKind::Data { definition: Encoding::RLE, repetition: Encoding::RLE };

#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub compressed: usize,
    pub uncompressed: usize,
}

#[derive(Default)]
pub(super) struct Pages {
    /// The pages and their headers, in order.
    pub pieces: Vec<Bytes>,
    pub bytes: usize,
    /// That of the pages that have no indices.
    pub fallback: Size,
    pub rows: usize,
    dictionary_bytes: Option<usize>,
    uncompressed_bytes: usize,
    /// With these, Iceberg's readers skip a row group whose dictionary lacks the value they want.
    encodings: Vec<PageEncodingStats>,
    estimates: Estimates,
}

impl Pages {
    pub fn add_fallback(
        &mut self,
        page: &mut Fallback,
        valid: &mut NullBufferBuilder,
        budget: &mut EncodingBudget,
    ) -> Result<()> {
        let (encoding, mut head) = (page.encoding(), Vec::new());
        let values = page.close(&mut head);
        let size = self.add_data(encoding, valid, &head, values, budget)?;
        self.fallback.uncompressed += size.uncompressed;
        self.fallback.compressed += size.compressed;
        Ok(())
    }

    pub fn add_indices(
        &mut self,
        dictionary: &mut Dictionary,
        valid: &mut NullBufferBuilder,
        budget: &mut EncodingBudget,
    ) -> Result<()> {
        let mut packed = pack_indices(dictionary.indices());
        dictionary.clear_indices();
        self.add_data(Encoding::RLE_DICTIONARY, valid, &[], &mut packed, budget).map(drop)
    }

    /// Empties `valid` and `values`.
    pub fn add_data(
        &mut self,
        encoding: Encoding,
        valid: &mut NullBufferBuilder,
        head: &[u8],
        values: &mut Vec<u8>,
        budget: &mut EncodingBudget,
    ) -> Result<Size> {
        let (rows, levels) = (valid.len(), levels(valid));
        let uncompressed = levels.len() + head.len() + values.len();
        let frame = compress::page(&levels, head, values, &mut self.estimates, budget)?;
        self.rows += rows;
        Ok(Size { compressed: self.add(DATA, encoding, rows, uncompressed, frame), uncompressed })
    }

    /// A dictionary is complete after its pages, and goes before them.
    pub fn add_dictionary(
        &mut self,
        entries: Values,
        physical: Physical,
        budget: &mut EncodingBudget,
    ) -> Result<()> {
        let lengths = if physical == Physical::Bytes { 4 * entries.len() } else { 0 };
        self.estimates = Estimates::default();
        let frame = compress::dictionary(entries, lengths > 0, budget)?;
        let (bytes, others) = (lengths + entries.bytes().len(), self.pieces.len());
        self.dictionary_bytes =
            Some(self.add(PageKind::Dictionary, Encoding::PLAIN, entries.len(), bytes, frame));
        self.pieces.rotate_left(others);
        Ok(())
    }

    /// Returns the page's size in the file.
    fn add(
        &mut self,
        kind: PageKind,
        encoding: Encoding,
        count: usize,
        uncompressed_bytes: usize,
        frame: Vec<Bytes>,
    ) -> usize {
        let (compressed_bytes, mut header) = (frame.iter().map(Bytes::len).sum::<usize>(), vec![]);
        let mut crc = crc32fast::Hasher::new();
        frame.iter().for_each(|piece| crc.update(piece));
        PageHeader {
            kind,
            encoding,
            values: count as u32,
            compressed_bytes: compressed_bytes as u32,
            uncompressed_bytes: uncompressed_bytes as u32,
            crc: Some(crc.finalize()),
        }
        .write(&mut header);
        let bytes = header.len() + compressed_bytes;
        self.bytes += bytes;
        self.uncompressed_bytes += header.len() + uncompressed_bytes;
        let page_type = if kind == DATA { PageType::DATA_PAGE } else { PageType::DICTIONARY_PAGE };
        let is_like = |pages: &&mut PageEncodingStats| {
            (pages.page_type, pages.encoding) == (page_type, encoding)
        };
        match self.encodings.iter_mut().find(is_like) {
            Some(pages) => pages.count += 1,
            None => self.encodings.push(PageEncodingStats { page_type, encoding, count: 1 }),
        }
        self.pieces.push(header.into());
        self.pieces.extend(frame);
        bytes
    }

    pub fn metadata(&self, column: ColumnDescPtr) -> ColumnChunkMetaDataBuilder {
        let encodings = self.encodings.iter().map(|pages| pages.encoding);
        ColumnChunkMetaData::builder(column)
            .set_encodings(encodings.chain([Encoding::RLE]).collect())
            .set_page_encoding_stats(self.encodings.clone())
            .set_dictionary_page_offset(self.dictionary_bytes.map(|_| 0))
            .set_data_page_offset(self.dictionary_bytes.unwrap_or(0) as i64)
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_num_values(self.rows as i64)
            .set_total_compressed_size(self.bytes as i64)
            .set_total_uncompressed_size(self.uncompressed_bytes as i64)
    }
}
