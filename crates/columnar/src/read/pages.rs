//! Cuts one column chunk into pages, as they are stored. A page costs nothing until it is opened.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::column::page::Page;
use parquet::errors::Result as ParquetResult;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::schema::types::ColumnDescPtr;

use super::chunk::ChunkBytes;
use super::object::Counts;
use super::page;
use crate::Error;
use crate::page_header::{PageHeader, PageKind, Unreadable};

/// A page is decompressed whole, whatever the budget. DuckDB's reach 100 MB.
pub(super) const MAX_PAGE_BYTES: usize = 256 << 20;
const MAX_PAGE_VALUES: u32 = 64 << 20;
const MAX_HEADER_BYTES: usize = 16 << 20;

pub(super) struct Pages {
    bytes: ChunkBytes,
    /// If `bytes` are only for the dictionary, those of the pages.
    after_dictionary: Option<ChunkBytes>,
    /// Bytes before the first page that is no dictionary.
    skip: usize,
    pub column: ColumnDescPtr,
    codec: Compression,
    /// Values in the pages that are still to come.
    pub values_left: u64,
}

pub(super) struct StoredPage {
    header: PageHeader,
    body: Bytes,
    codec: Compression,
    counts: Arc<Counts>,
}

impl StoredPage {
    pub fn is_dictionary(&self) -> bool {
        self.header.kind == PageKind::Dictionary
    }

    pub fn encoding(&self) -> Encoding {
        self.header.encoding
    }

    /// Nulls included.
    pub fn values(&self) -> usize {
        self.header.values as usize
    }

    /// Only once: it lets go of the stored bytes, which keep all that was fetched with them alive.
    pub fn open(&mut self, column: &ColumnDescPtr) -> ParquetResult<Page> {
        self.counts
            .decompressed
            .fetch_add(self.header.uncompressed_bytes.into(), Ordering::Relaxed);
        page::decode(&self.header, std::mem::take(&mut self.body), self.codec, column)
    }
}

impl Pages {
    pub fn new(mut bytes: ChunkBytes, chunk: &ColumnChunkMetaData) -> Self {
        let (column, codec) = (chunk.column_descr_ptr(), chunk.compression());
        let (mut after_dictionary, mut skip, mut values_left) =
            (None, 0, chunk.num_values() as u64);
        if let Some(cut) = bytes.cut.take() {
            (skip, values_left) = (cut.skip, values_left - cut.first_row as u64);
            after_dictionary = cut.dictionary.map(|it| std::mem::replace(&mut bytes, it));
        }
        Self { bytes, after_dictionary, skip, column, codec, values_left }
    }

    pub fn bytes_left(&self) -> u64 {
        self.bytes.remaining()
    }

    pub fn key(&self) -> &str {
        self.bytes.key()
    }

    /// The next dictionary, or page with values. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<StoredPage, Error> {
        loop {
            if self.skip > 0 && self.after_dictionary.is_none() {
                self.bytes.wait_for(self.skip).await?;
                self.bytes.advance(std::mem::take(&mut self.skip));
            }
            let (header, header_bytes) = self.next_header().await?;
            let page_bytes = header_bytes + header.compressed_bytes as usize;
            self.bytes.wait_for(page_bytes).await?;
            let body = self.bytes.peek(page_bytes).slice(header_bytes..page_bytes);
            self.bytes.advance(page_bytes);
            match header.kind {
                PageKind::Dictionary => {
                    self.after_dictionary.take().into_iter().for_each(|it| self.bytes = it)
                }
                _ if self.after_dictionary.is_some() => {
                    return Err(self.corrupt("has no dictionary"));
                }
                PageKind::Index => continue,
                _ if header.values == 0 => continue,
                _ => self.values_left -= u64::from(header.values),
            }
            let counts = self.bytes.object.counts.clone();
            return Ok(StoredPage { header, body, codec: self.codec, counts });
        }
    }

    /// Leaves the header unread, and also returns its length.
    async fn next_header(&mut self) -> Result<(PageHeader, usize), Error> {
        let most = MAX_HEADER_BYTES.min(self.bytes.remaining() as usize);
        let mut wanted = 1;
        let (header, header_bytes) = loop {
            self.bytes.wait_for(wanted).await?;
            let bytes = self.bytes.peek(wanted);
            match PageHeader::read(&bytes) {
                Ok(found) => break found,
                Err(Unreadable::Short) if bytes.len() < most => {
                    wanted = most.min(2 * bytes.len() + 64)
                }
                Err(_) => return Err(self.corrupt("has a damaged page header")),
            }
        };
        let page_bytes = header_bytes + header.compressed_bytes as usize;
        let is_data = header.kind != PageKind::Dictionary;
        if page_bytes as u64 > self.bytes.remaining() {
            return Err(self.corrupt("ends inside a page"));
        }
        if self.values_left == 0 || is_data && u64::from(header.values) > self.values_left {
            return Err(self.corrupt("does not have the values that the footer says"));
        }
        if page_bytes.max(header.uncompressed_bytes as usize) > MAX_PAGE_BYTES
            || header.values > MAX_PAGE_VALUES
        {
            return Err(self.too_large("a page"));
        }
        Ok((header, header_bytes))
    }

    pub fn corrupt(&self, what: &str) -> Error {
        Error::corrupt(self.key(), format!("column {} {what}", self.column.path()))
    }

    pub fn too_large(&self, what: &str) -> Error {
        let (column, limit) = (self.column.path(), MAX_PAGE_BYTES >> 20);
        let reason =
            format!("{what} of column {column} is over {limit} MiB; rewrite it with smaller pages");
        Error::TooLarge { key: self.key().to_owned(), reason }
    }
}
