//! Cuts one column chunk into pages, as they are stored. A page costs nothing until it is opened.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::column::page::Page;
use parquet::errors::Result as ParquetResult;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::schema::types::ColumnDescPtr;

use super::chunk::ChunkBytes;
use super::large_page::{Body, LARGE_PAGE_BYTES, LargePage, ScratchFailed};
use super::object::Counts;
use super::page;
use crate::Error;
use crate::io::HasRoom;
use crate::page_header::{PageHeader, PageKind, Unreadable};
use crate::scratch::{ScratchFile, ScratchWriter};

/// Some pages can only be decompressed whole. DuckDB's reach 100 MB.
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
    has_room: HasRoom,
    /// The page that is being taken in.
    arriving: Option<Arriving>,
    /// The one that is being given in small ones.
    large: Option<Box<LargePage>>,
}

/// A page whose header has been read.
struct Arriving {
    header: PageHeader,
    /// The bytes of its body that are still to come.
    left: usize,
    destination: Destination,
}

enum Destination {
    /// Where it has been fetched to.
    Memory,
    Scratch {
        file: ScratchFile,
        writer: ScratchWriter,
        crc: crc32fast::Hasher,
    },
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
    pub fn new(mut bytes: ChunkBytes, chunk: &ColumnChunkMetaData, has_room: HasRoom) -> Self {
        let (column, codec) = (chunk.column_descr_ptr(), chunk.compression());
        let (mut after_dictionary, mut skip, mut values_left) =
            (None, 0, chunk.num_values() as u64);
        if let Some(cut) = bytes.cut.take() {
            (skip, values_left) = (cut.skip, values_left - cut.first_row as u64);
            after_dictionary = cut.dictionary.map(|it| std::mem::replace(&mut bytes, it));
        }
        Self {
            bytes,
            after_dictionary,
            skip,
            column,
            codec,
            values_left,
            has_room,
            arriving: None,
            large: None,
        }
    }

    pub fn bytes_left(&self) -> u64 {
        self.bytes.remaining()
    }

    pub fn key(&self) -> &str {
        self.bytes.key()
    }

    /// The next dictionary, or page with values. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<StoredPage, Error> {
        if self.large.is_none() {
            if self.arriving.is_none() {
                let header = self.begin().await?;
                self.arriving = Some(self.make_room(header)?);
            }
            let (header, body) = self.take_in().await?;
            match body {
                Body::Held(body) if !self.is_cut_up(&header, false) => {
                    self.end(&header);
                    return Ok(self.stored(header, body, self.codec));
                }
                Body::Held(ref bytes) => self.check(&header, || crc32fast::hash(bytes))?,
                Body::Spilled(_) => {}
            }
            let page = LargePage::open(&header, body, self.codec, &self.column);
            self.large = Some(page.map_err(|it| self.unreadable(it))?.into());
        }
        let large = self.large.as_mut().expect("it has been opened");
        let next = large.next();
        let (header, body) = next.map_err(|it| self.unreadable(it))?;
        self.large.take_if(|it| it.is_done());
        self.end(&header);
        Ok(self.stored(header, body, Compression::UNCOMPRESSED))
    }

    /// Passes over the next dictionary, or page with values, as it is stored.
    pub async fn pass(&mut self) -> Result<PageHeader, Error> {
        let header = self.begin().await?;
        let mut left = header.compressed_bytes as usize;
        while left > 0 {
            left -= self.bytes.take(left).await?.len();
        }
        self.end(&header);
        Ok(header)
    }

    /// Moves on to the body of such a page.
    async fn begin(&mut self) -> Result<PageHeader, Error> {
        loop {
            if self.skip > 0 && self.after_dictionary.is_none() {
                self.bytes.wait_for(self.skip).await?;
                self.bytes.advance(std::mem::take(&mut self.skip));
            }
            let (header, header_bytes) = self.next_header().await?;
            let is_dictionary = header.kind == PageKind::Dictionary;
            if !is_dictionary && self.after_dictionary.is_some() {
                return Err(self.corrupt("has no dictionary"));
            }
            if is_dictionary || header.kind != PageKind::Index && header.values > 0 {
                self.bytes.advance(header_bytes);
                return Ok(header);
            }
            let page_bytes = header_bytes + header.compressed_bytes as usize;
            self.bytes.wait_for(page_bytes).await?;
            self.bytes.advance(page_bytes);
        }
    }

    fn end(&mut self, header: &PageHeader) {
        match header.kind {
            PageKind::Dictionary => {
                self.after_dictionary.take().into_iter().for_each(|it| self.bytes = it)
            }
            _ => self.values_left -= u64::from(header.values),
        }
    }

    /// An uncompressed page that is held takes no more memory whole.
    fn is_cut_up(&self, header: &PageHeader, spills: bool) -> bool {
        LargePage::suits(header, self.codec, &self.column)
            && (spills || self.codec != Compression::UNCOMPRESSED)
    }

    fn make_room(&self, header: PageHeader) -> Result<Arriving, Error> {
        let left = header.compressed_bytes as usize;
        let spills = self.bytes.is_in_windows() && left > LARGE_PAGE_BYTES;
        if spills && self.is_cut_up(&header, true) {
            let file = ScratchFile::new_in(&std::env::temp_dir());
            // A command may have no folder for it, and then it has no limit either.
            if let Ok((writer, file)) = file.and_then(|it| Ok((it.writer()?, it))) {
                let destination = Destination::Scratch { file, writer, crc: Default::default() };
                return Ok(Arriving { header, left, destination });
            }
        }
        let is_inflated =
            self.codec != Compression::UNCOMPRESSED && !self.is_cut_up(&header, false);
        let inflated = if is_inflated { header.uncompressed_bytes as usize } else { 0 };
        // Its windows are joined, and then let go of.
        let bytes = if spills { left + left.max(inflated) } else { inflated };
        if bytes > LARGE_PAGE_BYTES && !(self.has_room)(bytes) {
            let (column, size) = (self.column.path(), bytes >> 20);
            let reason = format!("a page of column {column} takes {size} MiB to read");
            return Err(Error::NoRoom { key: self.key().to_owned(), reason });
        }
        Ok(Arriving { header, left, destination: Destination::Memory })
    }

    async fn take_in(&mut self) -> Result<(PageHeader, Body), Error> {
        let Arriving { left, destination, .. } = self.arriving.as_mut().expect("it has begun");
        let mut written = Ok(());
        match destination {
            Destination::Memory => self.bytes.wait_for(*left).await?,
            Destination::Scratch { writer, crc, .. } => {
                while *left > 0 && written.is_ok() {
                    let bytes = self.bytes.take(*left).await?;
                    crc.update(&bytes);
                    (*left, written) = (*left - bytes.len(), writer.write_all(&bytes));
                }
                written = written.and_then(|()| writer.flush());
            }
        }
        written.map_err(|it| self.unreadable(ScratchFailed::wrap(it)))?;
        let Arriving { header, left, destination } = self.arriving.take().expect("it has begun");
        let Destination::Scratch { file, crc, .. } = destination else {
            let body = self.bytes.peek(left).slice(..left);
            self.bytes.advance(left);
            return Ok((header, Body::Held(body)));
        };
        self.check(&header, || crc.finalize())?;
        Ok((header, Body::Spilled(file)))
    }

    fn check(&self, header: &PageHeader, crc: impl FnOnce() -> u32) -> Result<(), Error> {
        page::check(header, crc).map_err(|error| Error::corrupt(self.key(), error))
    }

    fn stored(&self, header: PageHeader, body: Bytes, codec: Compression) -> StoredPage {
        StoredPage { header, body, codec, counts: self.bytes.object.counts.clone() }
    }

    fn unreadable(&self, error: io::Error) -> Error {
        match error.get_ref().is_some_and(|it| it.is::<ScratchFailed>()) {
            true => Error::Scratch { key: self.key().to_owned(), reason: error.to_string() },
            false => Error::corrupt(self.key(), error),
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
