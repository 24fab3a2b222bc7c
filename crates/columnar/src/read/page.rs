//! One page: checked, decompressed once, and cut into levels and values.

use std::cell::RefCell;
use std::io::{self, Read};

use arrow::datatypes::DataType;
use bytes::Bytes;
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::Page;
use parquet::compression::{CodecOptions, create_codec};
use parquet::data_type::Int32Type;
use parquet::encodings::decoding::{Decoder, DeltaBitPackDecoder};
use parquet::errors::{ParquetError, Result};
use parquet::schema::types::ColumnDescriptor;
use parquet::util::bit_util::num_required_bits;
use zstd::zstd_safe::{DCtx, get_error_name};

use super::lz77::{self, Format, SPARE_BYTES};
use super::plain::Plain;
use super::runs::Runs;
use crate::page_header::{PageHeader, PageKind};

thread_local! {
    static ZSTD: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

pub(super) fn invalid(what: &str) -> ParquetError {
    ParquetError::General(what.to_owned())
}

/// `crc` gives that of the page's stored bytes.
pub(super) fn check(header: &PageHeader, crc: impl FnOnce() -> u32) -> Result<()> {
    match header.crc {
        Some(stated) if stated != crc() => Err(invalid("a page fails its checksum")),
        _ => Ok(()),
    }
}

/// The page that `header` describes. Every count in it that a decoder allocates for is checked.
pub(super) fn decode(
    header: &PageHeader,
    body: Bytes,
    codec: Compression,
    column: &ColumnDescriptor,
) -> Result<Page> {
    check(header, || crc32fast::hash(&body))?;
    let (num_values, encoding, size) = (header.values, header.encoding, header.uncompressed_bytes);
    let has_other_levels = |max: i16, encoding| max > 0 && encoding != Encoding::RLE;
    let page = match header.kind {
        // Readers disagree about the order of these bits, so the nulls could land on other rows.
        PageKind::Data { definition, repetition }
            if has_other_levels(column.max_def_level(), definition)
                || has_other_levels(column.max_rep_level(), repetition) =>
        {
            return Err(invalid("its nulls have the obsolete BIT_PACKED encoding; rewrite it"));
        }
        PageKind::Dictionary | PageKind::Index => {
            let buf = decompress(codec, body, 0, size as usize)?;
            if num_values as usize > buf.len().max(1) {
                return Err(invalid("a dictionary has more entries than bytes"));
            }
            return Ok(Page::DictionaryPage { buf, num_values, encoding, is_sorted: false });
        }
        PageKind::Data { definition, repetition } => Page::DataPage {
            buf: decompress(codec, body, 0, size as usize)?,
            num_values,
            encoding,
            def_level_encoding: definition,
            rep_level_encoding: repetition,
            statistics: None,
        },
        PageKind::DataV2 { nulls, rows, definition_bytes, repetition_bytes, compressed } => {
            let codec = if compressed { codec } else { Compression::UNCOMPRESSED };
            let levels = definition_bytes as usize + repetition_bytes as usize;
            Page::DataPageV2 {
                buf: decompress(codec, body, levels, size as usize)?,
                num_values,
                encoding,
                num_nulls: nulls,
                num_rows: rows,
                def_levels_byte_len: definition_bytes,
                rep_levels_byte_len: repetition_bytes,
                is_compressed: false,
                statistics: None,
            }
        }
    };
    if matches!(column.physical_type(), Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY) {
        check_lengths(encoding, Sections::of(&page, column)?.values, num_values)?;
    }
    Ok(page)
}

/// The most bytes that the page stores once, and may give to any number of values: a dictionary's
/// entry, or a prefix.
pub(super) fn longest_shared(page: &Page, column: &ColumnDescriptor) -> Result<usize> {
    if column.physical_type() != Type::BYTE_ARRAY {
        return Ok(0);
    }
    if page.is_dictionary_page() {
        let count = page.num_values() as usize;
        return Ok(Plain::parse(page.buffer().clone(), count, &DataType::BinaryView)?.longest());
    }
    if page.encoding() != Encoding::DELTA_BYTE_ARRAY {
        return Ok(0);
    }
    let values = Sections::of(page, column)?.values;
    if values.is_empty() {
        return Ok(0);
    }
    let mut decoder = DeltaBitPackDecoder::<Int32Type>::new();
    decoder.set_data(values, 0)?;
    let mut prefixes = vec![0; decoder.values_left()];
    decoder.get(&mut prefixes)?;
    Ok(prefixes.into_iter().fold(0, i32::max) as usize)
}

/// The first `plain` bytes of `body` are not compressed. The result has exactly `size` bytes.
fn decompress(codec: Compression, body: Bytes, plain: usize, size: usize) -> Result<Bytes> {
    if codec == Compression::UNCOMPRESSED {
        return Ok(body);
    }
    let (Some((levels, packed)), Some(expected)) =
        (body.split_at_checked(plain), size.checked_sub(plain))
    else {
        return Err(invalid("a page's levels are longer than the page"));
    };
    let mut out = Vec::with_capacity(size + SPARE_BYTES);
    out.extend_from_slice(levels);
    // The `parquet` crate would let these two streams grow without limit.
    let mut bounded =
        |stream: &mut dyn Read| stream.take(expected as u64 + 1).read_to_end(&mut out);
    let written = match codec {
        _ if expected == 0 => 0,
        Compression::GZIP(_) => bounded(&mut flate2::bufread::MultiGzDecoder::new(packed))?,
        Compression::BROTLI(_) => bounded(&mut brotli::Decompressor::new(packed, 4096))?,
        Compression::LZ4_RAW | Compression::SNAPPY => {
            let format = if codec == Compression::SNAPPY { Format::Snappy } else { Format::Lz4 };
            out.resize(size + SPARE_BYTES, 0);
            lz77::decompress(format, packed, &mut out[plain..])
                .ok_or_else(|| invalid("a page cannot be decompressed"))?;
            out.truncate(size);
            expected
        }
        Compression::LZ4 if is_hadoops(packed, &mut out, size) => expected,
        Compression::ZSTD(_) => {
            let mut end = io::Cursor::new(&mut out);
            end.set_position(plain as u64);
            ZSTD.with_borrow_mut(|zstd| zstd.decompress(&mut end, packed))
                .map_err(|code| invalid(get_error_name(code)))?
        }
        _ => create_codec(codec, &CodecOptions::default())?
            .ok_or_else(|| invalid("its codec is unknown"))?
            .decompress(packed, &mut out, Some(expected))?,
    };
    if written != expected || out.len() != size {
        return Err(invalid("a page is not the size that its header says"));
    }
    Ok(out.into())
}

/// If so, it fills `out` up to `size` bytes. Otherwise that stays as it is.
fn is_hadoops(packed: &[u8], out: &mut Vec<u8>, size: usize) -> bool {
    let plain = out.len();
    out.resize(size + SPARE_BYTES, 0);
    let is_read = lz77::hadoop::decompress(packed, &mut out[plain..]).is_some();
    out.truncate(if is_read { size } else { plain });
    is_read
}

/// The delta encodings of binary values begin with lists of lengths that state their own count.
fn check_lengths(encoding: Encoding, mut values: Bytes, most: u32) -> Result<()> {
    let lists = match encoding {
        _ if values.is_empty() => 0,
        Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
        Encoding::DELTA_BYTE_ARRAY => 2,
        _ => 0,
    };
    for list in 1..=lists {
        let mut lengths = DeltaBitPackDecoder::<Int32Type>::new();
        lengths.set_data(values.clone(), 0)?;
        if lengths.values_left() > most as usize {
            return Err(invalid("a page has more lengths than values"));
        }
        if list < lists {
            lengths.get(&mut vec![0; lengths.values_left()])?;
            values = values.slice(lengths.get_offset()..);
        }
    }
    Ok(())
}

/// An INT96 timestamp is a Julian day and a time. The `parquet` crate makes one count of
/// nanoseconds of them, which wraps around for a date such as 9999-12-31.
pub(super) fn check_int96_nanoseconds(page: &Page, column: &ColumnDescriptor) -> Result<()> {
    const EPOCH_DAY: i128 = 2_440_588;
    const DAY_NANOSECONDS: i128 = 86_400_000_000_000;
    let values = plain_values(page, column)?;
    let fits = |&[time @ .., a, b, c, d]: &[u8; 12]| {
        let days = i128::from(i32::from_le_bytes([a, b, c, d])) - EPOCH_DAY;
        i64::try_from(days * DAY_NANOSECONDS + i128::from(i64::from_le_bytes(time))).is_ok()
    };
    if values.as_chunks().0.iter().all(fits) {
        return Ok(());
    }
    Err(invalid(&format!(
        "column `{}` has an INT96 timestamp outside the years 1677 to 2262; write the file with \
         timestamps in microseconds",
        column.path().string()
    )))
}

/// The `parquet` crate reads an interval's days and milliseconds, and drops its months.
pub(super) fn check_no_months(page: &Page, column: &ColumnDescriptor) -> Result<()> {
    let values = plain_values(page, column)?;
    if values.as_chunks::<12>().0.iter().all(|interval| interval[..4] == [0; 4]) {
        return Ok(());
    }
    Err(invalid(&format!(
        "column `{}` has an interval of months or years; write those as a column of integers",
        column.path().string()
    )))
}

/// Those that the page has end to end. Any that it takes from a dictionary are in that one's page.
fn plain_values(page: &Page, column: &ColumnDescriptor) -> Result<Bytes> {
    Ok(match page {
        Page::DictionaryPage { buf, .. } => buf.clone(),
        _ if page.encoding() == Encoding::PLAIN => Sections::of(page, column)?.values,
        _ => Bytes::new(),
    })
}

/// The parts of a data page.
pub(super) struct Sections {
    pub repetition: Runs,
    pub definition: Runs,
    pub values: Bytes,
}

impl Sections {
    pub fn of(page: &Page, column: &ColumnDescriptor) -> Result<Self> {
        let mut rest = page.buffer().clone();
        let mut levels = |max: i16, stated_bytes: Option<u32>| {
            let (start, length) = match stated_bytes {
                Some(length) => (0, length as usize),
                None if max == 0 => (0, 0),
                None => (4, rest.first_chunk().map_or(0, |it| u32::from_le_bytes(*it)) as usize),
            };
            if start + length > rest.len() {
                return Err(invalid("a page's levels are longer than the page"));
            }
            Runs::new(rest.split_to(start + length).slice(start..), num_required_bits(max as u64))
        };
        let [repetition, definition] = match *page {
            Page::DataPage { .. } => [None, None],
            Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
                [rep_levels_byte_len, def_levels_byte_len].map(Some)
            }
            Page::DictionaryPage { .. } => return Err(invalid("a dictionary is out of place")),
        };
        let repetition = levels(column.max_rep_level(), repetition)?;
        let definition = levels(column.max_def_level(), definition)?;
        Ok(Self { repetition, definition, values: rest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packed(plain: &[u8]) -> Vec<u8> {
        let (codec, mut out) =
            (create_codec(Compression::LZ4_RAW, &CodecOptions::default()), vec![]);
        codec.unwrap().unwrap().compress(plain, &mut out).unwrap();
        out
    }

    fn framed(page: &[u8], block_bytes: usize, chunk_bytes: usize) -> Vec<u8> {
        let (size, mut out) = (|it: &[u8]| (it.len() as u32).to_be_bytes(), Vec::new());
        for block in page.chunks(block_bytes) {
            out.extend(size(block));
            for chunk in block.chunks(chunk_bytes).map(packed) {
                out.extend(size(&chunk).into_iter().chain(chunk));
            }
        }
        out
    }

    #[test]
    fn lz4_is_read_in_any_blocks_and_chunks_and_without_them() {
        let page = Vec::from_iter((0..2000).flat_map(|it| format!("{it:0300x}").into_bytes()));
        let (all, cut) = (page.len(), 256 << 10);
        let forms = [(all, all), (all, cut), (cut, 1000)].map(|(a, b)| framed(&page, a, b));
        for body in forms.into_iter().chain([packed(&page)]).map(Bytes::from) {
            let read = |body, size| decompress(Compression::LZ4, body, 0, size).ok();
            assert!(read(body.clone(), all).is_some_and(|it| it == page));
            assert!(read(body.slice(..body.len() - 1), all).is_none());
            assert!(read(body.clone(), all + 1).is_none() && read(body, all - 1).is_none());
        }
    }
}
