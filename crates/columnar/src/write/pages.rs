//! The finished pages of a flat column chunk. They are version 1 pages, which every reader knows.

use arrow::array::NullBufferBuilder;
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, ColumnChunkMetaDataBuilder};
use parquet::schema::types::ColumnDescPtr;

use super::compress::{self, Frame};
use super::dictionary::Dictionary;
use super::direct::Direct;
use super::ledger::Ledger;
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
    pub direct: Size,
    pub rows: usize,
    dictionary_bytes: Option<usize>,
    uncompressed_bytes: usize,
    encodings: Vec<Encoding>,
}

impl Pages {
    pub fn add_direct(
        &mut self,
        direct: &mut Direct,
        valid: &mut NullBufferBuilder,
        ledger: &mut Ledger,
    ) -> Result<()> {
        let (encoding, rows, mut head) = (direct.encoding(), valid.len(), levels(valid));
        let values = direct.close(&mut head);
        let frame = compress::page(&head, values, ledger)?;
        let bytes = head.len() + values.len();
        self.direct.uncompressed += bytes;
        self.direct.compressed += self.add(DATA, encoding, rows, bytes, frame);
        values.clear();
        Ok(())
    }

    pub fn add_indices(
        &mut self,
        dictionary: &mut Dictionary,
        valid: &mut NullBufferBuilder,
        ledger: &mut Ledger,
    ) -> Result<()> {
        let (rows, head, packed) = (valid.len(), levels(valid), pack_indices(dictionary.indices()));
        dictionary.clear_indices();
        let (bytes, frame) = (head.len() + packed.len(), compress::page(&head, &packed, ledger)?);
        self.add(DATA, Encoding::RLE_DICTIONARY, rows, bytes, frame);
        Ok(())
    }

    /// A dictionary is complete after its pages, and goes before them.
    pub fn add_dictionary(
        &mut self,
        entries: &Values,
        physical: Physical,
        ledger: &mut Ledger,
    ) -> Result<()> {
        let (lengths, frame) = match physical {
            Physical::Bytes => (4 * entries.len(), compress::with_lengths(entries, ledger)?),
            _ => (0, compress::page(&[], entries.bytes(), ledger)?),
        };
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
        frame: Frame,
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
        self.rows += if kind == PageKind::Dictionary { 0 } else { count };
        self.bytes += bytes;
        self.uncompressed_bytes += header.len() + uncompressed_bytes;
        self.encodings.push(encoding);
        self.pieces.push(header.into());
        self.pieces.extend(frame);
        bytes
    }

    pub fn metadata(&self, column: ColumnDescPtr) -> ColumnChunkMetaDataBuilder {
        ColumnChunkMetaData::builder(column)
            .set_encodings([&self.encodings[..], &[Encoding::RLE]].concat())
            .set_dictionary_page_offset(self.dictionary_bytes.map(|_| 0))
            .set_data_page_offset(self.dictionary_bytes.unwrap_or(0) as i64)
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_num_values(self.rows as i64)
            .set_total_compressed_size(self.bytes as i64)
            .set_total_uncompressed_size(self.uncompressed_bytes as i64)
    }
}
