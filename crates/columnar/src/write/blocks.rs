//! zstd's blocks for bytes that are not worth searching, written by hand (RFC 8878) at the cost of
//! a copy.

use std::ops::RangeInclusive;

use bytes::Bytes;
use parquet::util::bit_util::BitWriter;

/// The format's limit on what a block yields.
pub(super) const MAX_BLOCK_BYTES: usize = 128 << 10;
const RAW: u32 = 0;
const COMPRESSED: u32 = 2;

/// The magic number, then: a size of four bytes follows, and the window is 128 KiB.
const FRAME_START: [u8; 6] = [0x28, 0xB5, 0x2F, 0xFD, 0x80, 0x38];
/// The least count of literals for each code from 16 on. Lower codes are their own count.
const LITERAL_BASES: [usize; 11] = [16, 18, 20, 22, 24, 28, 32, 40, 48, 64, 128];
/// Where an offset goes, this means the last one again, and any other is written plus three.
const SAME_OFFSET: usize = 1;
const LENGTH_BYTES: usize = 4;
/// The widths that [`with_lengths`] takes.
pub(super) const WIDTHS: RangeInclusive<usize> = 16..=127;

/// The header of a frame that yields so many bytes.
pub(super) fn start(bytes: usize) -> Bytes {
    [&FRAME_START[..], &(bytes as u32).to_le_bytes()].concat().into()
}

/// These bytes as they are. If they end the frame there must be some.
pub(super) fn raw(bytes: &[u8], ends_frame: bool) -> impl Iterator<Item = Bytes> {
    let last = bytes.len().div_ceil(MAX_BLOCK_BYTES);
    let blocks = bytes.chunks(MAX_BLOCK_BYTES).zip(1..);
    blocks.map(move |(bytes, number)| block(RAW, ends_frame && number == last, &[bytes]))
}

/// A whole frame that yields each value after its length, as a dictionary page has them. Only the
/// first length is stored. The others are matches that are all alike, which takes almost no bits.
pub(super) fn with_lengths(values: &[u8], width: usize) -> Vec<Bytes> {
    let stride = width + LENGTH_BYTES;
    let mut frame = vec![
        start(values.len() / width * stride),
        block(RAW, false, &[&(width as u32).to_le_bytes()]),
    ];
    let (followed, last) = values.split_at(values.len() - width);
    if let Some((first, others)) = followed.split_at_checked(width) {
        frame.push(sequences(first, width, stride + 3));
        let blocks = others.chunks(MAX_BLOCK_BYTES / stride * width);
        frame.extend(blocks.map(|values| sequences(values, width, SAME_OFFSET)));
    }
    frame.extend(raw(last, true));
    frame
}

/// A block that yields each value, and after it the length that came before it.
fn sequences(values: &[u8], width: usize, offset: usize) -> Bytes {
    let count = values.len() / width;
    let literals_header = (values.len() as u32) << 4 | 0b1100;
    let base = LITERAL_BASES.partition_point(|base| *base <= width) - 1;
    let literal_bits = (LITERAL_BASES[base + 1] - LITERAL_BASES[base]).ilog2() as usize;
    let offset_bits = offset.ilog2() as usize;

    let mut tail = match count {
        ..128 => vec![count as u8],
        _ => (count as u16 | 0x8000).to_be_bytes().to_vec(),
    };
    // Each of the three tables has one code: for the literals, the offset and the match.
    tail.extend([0b0101_0100, 16 + base as u8, offset_bits as u8, LENGTH_BYTES as u8 - 3]);
    let extra = (width - LITERAL_BASES[base]) | (offset - (1 << offset_bits)) << literal_bits;
    let mut tail = BitWriter::new_from_buf(tail);
    tail.put_batch(&vec![extra as u16; count], literal_bits + offset_bits);
    tail.put_value(1, 1);
    block(COMPRESSED, false, &[&literals_header.to_le_bytes()[..3], values, &tail.consume()])
}

fn block(kind: u32, is_last: bool, parts: &[&[u8]]) -> Bytes {
    let size: usize = parts.iter().map(|part| part.len()).sum();
    let header = (size as u32) << 3 | kind << 1 | u32::from(is_last);
    [&[&header.to_le_bytes()[..3]], parts].concat().concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zstd_gives_back_each_value_after_its_length() {
        for width in WIDTHS {
            let full = MAX_BLOCK_BYTES / (width + LENGTH_BYTES);
            for count in [1, 2, 3, 129, 130, 131, full + 2, full + 3, 2 * full + 9] {
                let values: Vec<_> = (0..count * width).map(|at| (at % 251) as u8).collect();
                let length = (width as u32).to_le_bytes();
                let page: Vec<_> =
                    values.chunks(width).flat_map(|value| [&length, value]).collect();
                let (page, frame) = (page.concat(), with_lengths(&values, width).concat());
                assert!(zstd::decode_all(&frame[..]).unwrap() == page, "{count} of {width}");
                assert!(zstd::bulk::decompress(&frame, page.len()).unwrap() == page);
                assert!(frame.len() < values.len() + count + 64);
            }
        }
    }
}
