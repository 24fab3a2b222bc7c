//! Decompresses a page to exactly the size that its header says.

use std::cell::RefCell;
use std::io::{self, Read};

use bytes::Bytes;
use parquet::basic::Compression;
use parquet::compression::{CodecOptions, create_codec};
use parquet::errors::Result;
use zstd::zstd_safe::{DCtx, get_error_name};

use super::page::invalid;
use super::snappy;

thread_local! {
    static ZSTD: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// The first `plain` bytes of `body` are not compressed. The result has exactly `size` bytes.
pub(super) fn decompress(
    codec: Compression,
    body: Bytes,
    plain: usize,
    size: usize,
) -> Result<Bytes> {
    if codec == Compression::UNCOMPRESSED {
        return Ok(body);
    }
    let (Some((levels, packed)), Some(expected)) =
        (body.split_at_checked(plain), size.checked_sub(plain))
    else {
        return Err(invalid("a page's levels are longer than the page"));
    };
    let damaged = || invalid("a page cannot be decompressed");
    let mut out = Vec::with_capacity(size);
    out.extend_from_slice(levels);
    // The `parquet` crate would let these two streams grow without limit.
    let mut bounded =
        |stream: &mut dyn Read| stream.take(expected as u64 + 1).read_to_end(&mut out);
    let written = match codec {
        _ if expected == 0 => 0,
        Compression::GZIP(_) => bounded(&mut flate2::bufread::MultiGzDecoder::new(packed))?,
        Compression::BROTLI(_) => bounded(&mut brotli::Decompressor::new(packed, 4096))?,
        Compression::ZSTD(_) => {
            let mut end = io::Cursor::new(&mut out);
            end.set_position(plain as u64);
            ZSTD.with_borrow_mut(|zstd| zstd.decompress(&mut end, packed))
                .map_err(|code| invalid(get_error_name(code)))?
        }
        Compression::SNAPPY => snappy::append(packed, expected, &mut out).ok_or_else(damaged)?,
        Compression::LZ4_RAW => append_lz4(packed, &mut out).ok_or_else(damaged)?,
        _ => create_codec(codec, &CodecOptions::default())?
            .ok_or_else(|| invalid("its codec is unknown"))?
            .decompress(packed, &mut out, Some(expected))?,
    };
    if written != expected || out.len() != size {
        return Err(invalid("a page is not the size that its header says"));
    }
    Ok(out.into())
}

/// Fills at most the spare capacity of `out`, and says how much.
#[expect(unsafe_code, reason = "the safe bindings want their output zeroed first")]
fn append_lz4(packed: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    let spare = out.spare_capacity_mut();
    let (length, room) = (packed.len().try_into().ok()?, spare.len().try_into().ok()?);
    let (from, to) = (packed.as_ptr().cast(), spare.as_mut_ptr().cast());
    // SAFETY: whatever the input, it stays within these two lengths.
    let written = unsafe { lz4_sys::LZ4_decompress_safe(from, to, length, room) };
    let written = usize::try_from(written).ok()?;
    // SAFETY: it has written that many bytes. A match at offset zero gives zeros.
    unsafe { out.set_len(out.len() + written) };
    Some(written)
}
