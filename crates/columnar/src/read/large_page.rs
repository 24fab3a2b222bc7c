//! Cuts a large page of plain values into small ones as it is decompressed.
//!
//! DuckDB writes each column of a row group as one page, of up to 100 MB. A few of those, whole, would
//! fill a slot.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, Type};
use parquet::schema::types::ColumnDescriptor;

use super::lz77::SnappyReader;
use super::runs::Runs;
use crate::page_header::{PageHeader, PageKind};
use crate::scratch::{ScratchFile, ScratchReader};

/// A smaller page is opened whole.
pub(super) const LARGE_PAGE_BYTES: usize = 8 << 20;
const SMALL_PAGE_BYTES: usize = 1 << 20;
const SMALL_PAGE_ROWS: usize = 1 << 17;
/// For a bit a row, and the length of their run.
const LEVEL_BYTES: usize = SMALL_PAGE_ROWS / 8 + 4;
const LENGTH_BYTES: usize = 4;

pub(super) type Stream = Box<dyn BufRead + Send + Sync>;

/// A page as it is stored.
#[derive(Clone)]
pub(super) enum Body {
    Held(Bytes),
    Spilled(ScratchFile),
}

impl Body {
    pub fn open(&self) -> io::Result<Stream> {
        Ok(match self {
            Self::Held(bytes) => Box::new(Cursor::new(bytes.clone())),
            Self::Spilled(file) => {
                Box::new(BufReader::new(FromScratch(file.reader().map_err(ScratchFailed::wrap)?)))
            }
        })
    }
}

/// Tells this machine's faults from the file's, through any decompressor.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) struct ScratchFailed(io::Error);

impl ScratchFailed {
    pub fn wrap(error: io::Error) -> io::Error {
        io::Error::other(Self(error))
    }
}

struct FromScratch(ScratchReader);

impl Read for FromScratch {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.0.read(out).map_err(ScratchFailed::wrap)
    }
}

pub(super) struct LargePage {
    /// Its decompressed bytes, and at most one more than its header says.
    bytes: io::Take<Box<dyn Read + Send + Sync>>,
    /// Of each value, unless each begins with its length.
    width: Option<usize>,
    /// Which rows have a value, if the column may have nulls.
    valid: Option<BooleanBuffer>,
    rows: usize,
    given: usize,
    /// What has been decompressed of later rows.
    rest: Vec<u8>,
}

impl LargePage {
    pub fn suits(header: &PageHeader, codec: Compression, column: &ColumnDescriptor) -> bool {
        use Compression::{BROTLI, GZIP, SNAPPY, UNCOMPRESSED, ZSTD};
        let has_plain_levels = |levels| column.max_def_level() == 0 || levels == Encoding::RLE;
        header.uncompressed_bytes as usize > LARGE_PAGE_BYTES
            && matches!(header.kind, PageKind::Data { definition, .. } if has_plain_levels(definition))
            && header.encoding == Encoding::PLAIN
            && matches!(codec, UNCOMPRESSED | SNAPPY | ZSTD(_) | GZIP(_) | BROTLI(_))
            && (column.max_rep_level() == 0 && column.max_def_level() <= 1)
            && column.physical_type() != Type::BOOLEAN
    }

    pub fn open(
        header: &PageHeader,
        body: Body,
        codec: Compression,
        column: &ColumnDescriptor,
    ) -> io::Result<Self> {
        let (size, rows) = (header.uncompressed_bytes as usize, header.values as usize);
        let bytes: Box<dyn Read + Send + Sync> = match codec {
            Compression::SNAPPY => Box::new(SnappyReader::new(move || body.open(), size)?),
            Compression::ZSTD(_) => {
                let mut zstd = zstd::Decoder::with_buffer(body.open()?)?;
                // As when a page is decompressed whole.
                zstd.window_log_max(30)?;
                Box::new(zstd)
            }
            Compression::GZIP(_) => Box::new(flate2::bufread::MultiGzDecoder::new(body.open()?)),
            Compression::BROTLI(_) => Box::new(brotli::Decompressor::new(body.open()?, 4096)),
            _ => body.open()?,
        };
        let mut bytes = bytes.take(size as u64 + 1);
        let valid =
            (column.max_def_level() > 0).then(|| valid_rows(&mut bytes, rows)).transpose()?;
        let width = match column.physical_type() {
            Type::INT32 | Type::FLOAT => Some(4),
            Type::INT64 | Type::DOUBLE => Some(8),
            Type::INT96 => Some(12),
            Type::FIXED_LEN_BYTE_ARRAY => Some(column.type_length().max(0) as usize),
            Type::BYTE_ARRAY | Type::BOOLEAN => None,
        };
        Ok(Self { bytes, width, valid, rows, given: 0, rest: Vec::new() })
    }

    pub fn is_done(&self) -> bool {
        self.given == self.rows
    }

    /// An uncompressed page with the next rows, of which there must be some.
    pub fn next(&mut self) -> io::Result<(PageHeader, Bytes)> {
        let mut page = Vec::with_capacity(LEVEL_BYTES + SMALL_PAGE_BYTES);
        page.resize(LEVEL_BYTES, 0);
        page.append(&mut self.rest);
        self.fill(&mut page, LEVEL_BYTES + SMALL_PAGE_BYTES)?;
        let (most, mut rows, mut end) =
            (SMALL_PAGE_ROWS.min(self.rows - self.given), 0, LEVEL_BYTES);
        while rows < most {
            if self.valid.as_ref().is_none_or(|it| it.value(self.given + rows)) {
                let length = || page[end..].first_chunk().map_or(0, |it| u32::from_le_bytes(*it));
                let next = end + self.width.unwrap_or_else(|| LENGTH_BYTES + length() as usize);
                if next > page.len() && rows > 0 {
                    break;
                }
                if next > page.len() && !self.fill(&mut page, next)? {
                    return Err(io::Error::other("a page ends inside a value"));
                }
                end = next;
            }
            rows += 1;
        }
        self.rest.extend_from_slice(&page[end..]);
        let valid = self.valid.as_ref().map(|it| it.slice(self.given, rows));
        let levels = valid.as_ref().map(bit_packed).unwrap_or_default();
        let start = LEVEL_BYTES - levels.len();
        page[start..LEVEL_BYTES].copy_from_slice(&levels);
        self.given += rows;
        if self.is_done() {
            io::copy(&mut self.bytes, &mut io::sink())?;
            if self.bytes.limit() != 1 {
                return Err(io::Error::other("a page is not the size that its header says"));
            }
        }
        let kind = PageKind::DataV2 {
            nulls: valid.map_or(0, |it| rows - it.count_set_bits()) as u32,
            rows: rows as u32,
            definition_bytes: levels.len() as u32,
            repetition_bytes: 0,
            compressed: false,
        };
        let bytes = (end - start) as u32;
        let header = PageHeader {
            kind,
            encoding: Encoding::PLAIN,
            values: rows as u32,
            compressed_bytes: bytes,
            uncompressed_bytes: bytes,
            crc: None,
        };
        Ok((header, Bytes::from(page).slice(start..end)))
    }

    /// Says whether there were enough bytes to give `page` that `length`.
    fn fill(&mut self, page: &mut Vec<u8>, length: usize) -> io::Result<bool> {
        let wanted = length.saturating_sub(page.len()).min(self.bytes.limit() as usize);
        page.reserve_exact(wanted);
        self.bytes.by_ref().take(wanted as u64).read_to_end(page)?;
        Ok(page.len() >= length)
    }
}

/// Reads the levels with which a page of so many `rows` begins.
fn valid_rows(bytes: &mut impl Read, rows: usize) -> io::Result<BooleanBuffer> {
    let (mut length, mut levels) = ([0; LENGTH_BYTES], Vec::new());
    bytes.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length);
    if bytes.take(length.into()).read_to_end(&mut levels)? < length as usize {
        return Err(io::Error::other("a page's levels are longer than the page"));
    }
    Runs::new(levels.into(), 1).and_then(|it| it.into_bits(rows)).map_err(io::Error::other)
}

/// As one run of levels.
fn bit_packed(valid: &BooleanBuffer) -> Vec<u8> {
    let (groups, mut run) = (valid.len().div_ceil(8), Vec::new());
    let mut header = groups << 1 | 1;
    while header >= 0x80 {
        run.push(header as u8 | 0x80);
        header >>= 7;
    }
    run.push(header as u8);
    run.extend_from_slice(&valid.sliced()[..groups]);
    run
}
