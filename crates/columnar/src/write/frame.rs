//! One zstd frame (RFC 8878), put together from blocks that are raw, Huffman-coded or libzstd's.

use std::cell::RefCell;
use std::io;
use std::iter::zip;
use std::ops::RangeInclusive;

use bytes::Bytes;
use parquet::util::bit_util::BitWriter;
use zstd::stream::raw::{CParameter, Encoder, InBuffer, Operation, OutBuffer};
use zstd::zstd_safe::compress_bound;

use super::huffman;
use super::values::{ANY, HEX_MARK, specialised};

const LEVEL: i32 = 1;
const WINDOW_LOG: u8 = 19;
/// The format's limit on what a block yields.
pub(super) const MAX_BLOCK_BYTES: usize = 128 << 10;
const RAW: u32 = 0;
const COMPRESSED: u32 = 2;

/// The magic number, that a size of four bytes follows, and the window.
const FRAME_START: [u8; 6] = [0x28, 0xB5, 0x2F, 0xFD, 0x80, (WINDOW_LOG - 10) << 3];
/// The least count of literals for each code from 16 on. Lower codes are their own count.
const LITERAL_BASES: [usize; 11] = [16, 18, 20, 22, 24, 28, 32, 40, 48, 64, 128];
/// Where an offset goes, this means the last one again, and any other is written plus three.
const SAME_OFFSET: usize = 1;
const LENGTH_BYTES: usize = 4;
/// The widths that [`Frame::push_with_lengths`] takes.
pub(super) const WIDTHS: RangeInclusive<usize> = 16..=127;

/// From the fastest to the smallest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Codec {
    Raw,
    /// Four bits for each digit. What is not hex after all gets [`Self::Huffman`].
    Hex,
    Huffman,
    Zstd,
}

pub(super) struct Frame {
    zstd: Encoder<'static>,
    /// What the frame yields.
    bytes: usize,
    has_zstd: bool,
    pieces: Vec<Bytes>,
    /// What is not yet in `pieces`.
    output: Vec<u8>,
}

/// The pieces of a frame that yields so many `bytes`, which `fill` must push.
pub(super) fn build(
    bytes: usize,
    fill: impl FnOnce(&mut Frame) -> io::Result<()>,
) -> io::Result<Vec<Bytes>> {
    thread_local! {
        /// One for all the writers of a thread, so that its buffers stay in the cache.
        static FRAME: RefCell<Option<Frame>> = const { RefCell::new(None) };
    }
    let mut frame = match FRAME.take() {
        Some(frame) => Frame { bytes, has_zstd: false, ..frame },
        None => {
            let mut zstd = Encoder::new(LEVEL)?;
            zstd.set_parameter(CParameter::WindowLog(WINDOW_LOG.into()))?;
            let output = Vec::with_capacity(3 * MAX_BLOCK_BYTES);
            Frame { zstd, bytes, has_zstd: false, pieces: Vec::new(), output }
        }
    };
    frame.output.extend(FRAME_START.into_iter().chain((bytes as u32).to_le_bytes()));
    fill(&mut frame)?;
    frame.output.extend(block_header(RAW, 0, true));
    frame.end_piece();
    let pieces = std::mem::take(&mut frame.pieces);
    FRAME.set(Some(frame));
    Ok(pieces)
}

impl Frame {
    /// libzstd's matches count back over what it was given, so its parts must be adjacent.
    pub fn push(&mut self, bytes: &[u8], codec: Codec) -> io::Result<()> {
        for block in bytes.chunks(MAX_BLOCK_BYTES) {
            match codec {
                Codec::Zstd => self.zstd_block(block)?,
                // A block of literals alone ends with a count of no sequences.
                Codec::Hex | Codec::Huffman if self.compressed_block(block, codec, &[0]) => {}
                Codec::Hex | Codec::Huffman | Codec::Raw => {
                    self.output.extend(block_header(RAW, block.len(), false));
                    self.output.extend_from_slice(block);
                }
            }
            self.end_full_piece();
        }
        Ok(())
    }

    /// Adds raw blocks without a copy.
    pub fn push_owned(&mut self, mut bytes: Bytes) {
        while !bytes.is_empty() {
            let block = bytes.split_to(bytes.len().min(MAX_BLOCK_BYTES));
            self.output.extend(block_header(RAW, block.len(), false));
            self.end_piece();
            self.pieces.push(block);
        }
    }

    /// A whole dictionary page: each value after its length. Only the first length is stored, and
    /// the first `0x` if all have one. The others are matches that are all alike, which takes
    /// almost no bits and no search.
    pub fn push_with_lengths(
        &mut self,
        values: &[u8],
        width: usize,
        codec: Codec,
    ) -> io::Result<()> {
        let is_marked = codec == Codec::Hex
            && WIDTHS.contains(&(width - HEX_MARK.len()))
            && values.chunks_exact(width).all(|value| value.starts_with(HEX_MARK));
        let mark = if is_marked { HEX_MARK } else { &[] };
        let (stride, own) = (width + LENGTH_BYTES, width - mark.len());
        self.push(&[&(width as u32).to_le_bytes(), mark].concat(), Codec::Raw)?;
        let (followed, last) = values.split_at(values.len() - width);
        if let Some((first, others)) = followed.split_at_checked(width) {
            let sequences = |count, offset| sequences(count, own, stride - own, offset);
            self.compressed_block(&first[mark.len()..], Codec::Raw, &sequences(1, stride + 3));
            let mut unmarked = Vec::new();
            for values in others.chunks(MAX_BLOCK_BYTES / stride * width) {
                let sequences = sequences(values.len() / width, SAME_OFFSET);
                let values = if is_marked { unmark(values, width, &mut unmarked) } else { values };
                if !self.compressed_block(values, codec, &sequences) {
                    self.compressed_block(values, Codec::Raw, &sequences);
                }
                self.end_full_piece();
            }
        }
        self.push(&last[mark.len()..], Codec::Raw)
    }

    /// Adds nothing if Huffman coding gains nothing.
    fn compressed_block(&mut self, literals: &[u8], codec: Codec, sequences: &[u8]) -> bool {
        let (start, output) = (self.output.len(), &mut self.output);
        output.extend([0; 3]);
        if codec == Codec::Raw {
            output.extend(&((literals.len() as u32) << 4 | 0b1100).to_le_bytes()[..3]);
            output.extend_from_slice(literals);
        } else if !(codec == Codec::Hex && huffman::hex::encode(literals, output)
            || huffman::encode(literals, output))
        {
            output.truncate(start);
            return false;
        }
        output.extend_from_slice(sequences);
        let header = block_header(COMPRESSED, output.len() - start - 3, false);
        output[start..][..3].copy_from_slice(&header);
        true
    }

    fn zstd_block(&mut self, block: &[u8]) -> io::Result<()> {
        let (start, is_first) = (self.output.len(), !self.has_zstd);
        if is_first {
            self.has_zstd = true;
            self.zstd.reinit()?;
            // It takes its settings from the size.
            self.zstd.set_pledged_src_size(Some(self.bytes as u64))?;
        }
        self.output.reserve(compress_bound(block.len()) + 64);
        let (mut input, mut output) =
            (InBuffer::around(block), OutBuffer::around_pos(&mut self.output, start));
        while input.pos() < block.len() {
            self.zstd.run(&mut input, &mut output)?;
        }
        assert_eq!(self.zstd.flush(&mut output)?, 0, "there is room for a block");
        if is_first {
            // It began a frame of its own, whose flags tell the size of that header.
            let flags = usize::from(self.output[start + 4]);
            let is_single_segment = flags >> 5 & 1;
            let header = 6 - is_single_segment + [is_single_segment, 2, 4, 8][flags >> 6];
            self.output.drain(start..start + header);
        }
        Ok(())
    }

    fn end_full_piece(&mut self) {
        if self.output.len() >= MAX_BLOCK_BYTES / 2 {
            self.end_piece();
        }
    }

    fn end_piece(&mut self) {
        self.pieces.push(Bytes::copy_from_slice(&self.output));
        self.output.clear();
    }
}

fn block_header(kind: u32, size: usize, is_last: bool) -> [u8; 3] {
    let [header @ .., _] = ((size as u32) << 3 | kind << 1 | u32::from(is_last)).to_le_bytes();
    header
}

fn unmark<'a>(values: &[u8], width: usize, out: &'a mut Vec<u8>) -> &'a [u8] {
    out.resize(values.len() / width * (width - HEX_MARK.len()), 0);
    specialised!(Some(width), WIDTH => {
        let width = if WIDTH == ANY { width } else { WIDTH };
        let pairs = zip(out.chunks_exact_mut(width - HEX_MARK.len()), values.chunks_exact(width));
        pairs.for_each(|(digits, value)| digits.copy_from_slice(&value[HEX_MARK.len()..]));
    }, 42 66);
    out
}

/// So many times: `width` literals, and then the `matched` bytes that came before them.
fn sequences(count: usize, width: usize, matched: usize, offset: usize) -> Vec<u8> {
    let base = LITERAL_BASES.partition_point(|base| *base <= width) - 1;
    let literal_bits = (LITERAL_BASES[base + 1] - LITERAL_BASES[base]).ilog2() as usize;
    let offset_bits = offset.ilog2() as usize;

    let mut section = match count {
        ..128 => vec![count as u8],
        _ => (count as u16 | 0x8000).to_be_bytes().to_vec(),
    };
    // Each of the three tables has one code: for the literals, the offset and the match.
    section.extend([0b0101_0100, 16 + base as u8, offset_bits as u8, matched as u8 - 3]);
    let extra = (width - LITERAL_BASES[base]) | (offset - (1 << offset_bits)) << literal_bits;
    let mut section = BitWriter::new_from_buf(section);
    section.put_batch(&vec![extra as u16; count], literal_bits + offset_bits);
    section.put_value(1, 1);
    section.consume()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn assert_yields(page: &[u8], fill: impl FnOnce(&mut Frame) -> io::Result<()>) -> usize {
        let frame = build(page.len(), fill).unwrap().concat();
        assert!(zstd::decode_all(&frame[..]).unwrap() == page);
        assert!(zstd::bulk::decompress(&frame, page.len()).unwrap() == page);
        frame.len()
    }

    #[test]
    fn zstd_gives_back_each_value_after_its_length() {
        for (width, codec) in WIDTHS.flat_map(|at| [(at, Codec::Raw), (at, Codec::Huffman)]) {
            let full = MAX_BLOCK_BYTES / (width + LENGTH_BYTES);
            for count in [1, 2, 3, 129, 130, 131, full + 2, full + 3, 2 * full + 9] {
                let values: Vec<_> =
                    (0..count * width).map(|at| (at % (2 * width)) as u8).collect();
                let length = (width as u32).to_le_bytes();
                let page: Vec<_> =
                    values.chunks(width).flat_map(|value| [&length, value]).collect();
                let size = assert_yields(&page.concat(), |frame| {
                    frame.push_with_lengths(&values, width, codec)
                });
                assert!(size < values.len() + count + 64, "{count} of {width}");
            }
        }
    }

    #[test]
    fn zstd_gives_back_hex_text_and_what_nearly_is() {
        for seed in 0..600 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let any = rng.random_range(WIDTHS);
            let width = *[42, 66, 16, 17, 18, any].choose(rng).unwrap();
            let count = *[1, 2, 3, 4, 500, 9001].choose(rng).unwrap();
            let mut values: Vec<_> =
                (0..count * width).map(|_| *b"0123456789abcdef".choose(rng).unwrap()).collect();
            if rng.random() {
                values.chunks_mut(width).for_each(|value| value[..2].copy_from_slice(HEX_MARK));
            }
            if rng.random() {
                *values.choose_mut(rng).unwrap() = *b"/:`gAF\xB0\xE1\0".choose(rng).unwrap();
            }
            assert_yields(&values, |frame| frame.push(&values, Codec::Hex));
            let length = (width as u32).to_le_bytes();
            let page: Vec<_> = values.chunks(width).flat_map(|value| [&length, value]).collect();
            let size = assert_yields(&page.concat(), |frame| {
                frame.push_with_lengths(&values, width, Codec::Hex)
            });
            assert!(size < values.len() * 6 / 10 + count + 400, "seed {seed}");
        }
    }

    /// Of any size, alphabet and skew.
    fn bytes(rng: &mut ChaCha8Rng) -> Vec<u8> {
        let mut alphabet: Vec<u8> =
            (0..=*[1, 2, 127, 128, 129, 255].choose(rng).unwrap()).collect();
        alphabet.shuffle(rng);
        alphabet.truncate(*[1, 2, 3, 17, 100, 256, 256].choose(rng).unwrap());
        let (bits, skew) = (rng.random_range(0..19), rng.random_range(1..40));
        let byte = |rng: &mut ChaCha8Rng| match skew {
            ..30 => rng.random::<f64>().powi(skew / 3 + 1) * alphabet.len() as f64,
            _ => rng.random::<u32>().leading_zeros().into(),
        };
        let count = rng.random_range(0..=1 << bits);
        (0..count).map(|_| alphabet[byte(rng) as usize % alphabet.len()]).collect()
    }

    #[test]
    fn zstd_gives_back_any_parts_under_any_codecs() {
        for seed in 0..1500 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let parts = [(); 3].map(|()| bytes(rng));
            let mut codecs = [(); 3].map(|()| {
                *[Codec::Raw, Codec::Huffman, Codec::Huffman, Codec::Zstd].choose(rng).unwrap()
            });
            if (codecs[0], codecs[2]) == (Codec::Zstd, Codec::Zstd) {
                codecs[1] = Codec::Zstd;
            }
            assert_yields(&parts.concat(), |frame| {
                parts.iter().zip(codecs).try_for_each(|(part, codec)| frame.push(part, codec))
            });
        }
    }

    #[test]
    fn huffman_coding_takes_what_was_estimated() {
        for seed in 0..500 {
            let bytes = bytes(&mut ChaCha8Rng::seed_from_u64(seed));
            let counts = huffman::histogram([&bytes[..]]);
            let size = assert_yields(&bytes, |frame| frame.push(&bytes, Codec::Huffman));
            let estimate = huffman::bits_per_byte(&counts) / 8.0 * bytes.len() as f64;
            let is_one_byte = counts.iter().filter(|count| **count > 0).count() == 1;
            assert!(is_one_byte || (size as f64) < 1.12 * estimate + 400.0, "seed {seed}");
        }
    }
}
