//! Compresses each part of a page only as far as that pays.
//!
//! Hashes and addresses are random, and zstd takes longer to find that out than everything else
//! takes to encode them. So what it would save is estimated from samples, and the part is left as
//! it is, or only Huffman-coded, if that loses little.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use parquet::basic::Encoding;

use super::budget::EncodingBudget;
use super::frame::{self, Codec, MAX_BLOCK_BYTES};
use super::history::Memo;
use super::huffman;
use super::values::{ANY, HEX_MARK, Values};

const SAMPLES: usize = 4;
const SAMPLE_BYTES: usize = 512;
const GLANCE_BYTES: usize = 128;
/// No block that zstd makes of fewer bytes is much smaller.
const FEW_BYTES: usize = 64;
/// Raw values of this size are copied once, not through the frame's buffer.
const OWN_PIECE_BYTES: usize = 16 << 10;
/// The shortest match that zstd's first level looks for, and about what it takes to store one.
const MIN_MATCH: usize = 6;
const MATCH_BITS: f64 = 18.0;
/// Bytes that Huffman coding leaves this much of are not searched for short matches.
const RANDOM: f64 = 0.98;
/// What Huffman coding leaves of random hex digits, with or without marks.
const HEX_RATIOS: Range<f64> = 0.49..0.53;
/// Suffixes and their lengths already take more than padded words do under zstd, as other writers
/// store them. So the bytes lost on them count for more.
const SUFFIX_WEIGHT: f64 = 1.5;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Lengths,
    Suffixes,
    Other,
}

/// The last estimate for each part of a column's pages.
#[derive(Clone, Copy, Default)]
pub(super) struct Estimates {
    levels: Memo<Estimate>,
    lengths: Memo<Estimate>,
    values: Memo<Estimate>,
    indices: Memo<Estimate>,
    entries: Memo<Estimate>,
}

#[derive(Clone, Copy)]
struct Estimate {
    ratios: Ratios,
    /// The size and the [`evenness`] of what it is for.
    bytes: usize,
    evenness: f32,
}

/// The last estimate if it is still trusted and these bytes look the same at a glance, or a new one.
fn ratios(bytes: &[u8], last: &mut Memo<Estimate>) -> Ratios {
    let evenness = evenness(bytes);
    let applies =
        |last: &Estimate| bytes.len() <= 4 * last.bytes && (evenness - last.evenness).abs() < 0.25;
    if let Some(last) = last.recall(applies) {
        return last.ratios;
    }
    let ratios = Ratios::estimate(bytes);
    let is_alike = |last: &Estimate| (ratios.zstd / last.ratios.zstd - 1.0).abs() < 0.1;
    last.record(Estimate { ratios, bytes: bytes.len(), evenness }, is_alike);
    ratios
}

/// The collision entropy of a small sample: eight bits if bytes are random, and none if all equal.
fn evenness(bytes: &[u8]) -> f32 {
    let (mut counts, mut taken) = ([0_u16; 256], 0);
    for part in bytes.chunks_exact(bytes.len() / SAMPLES) {
        let sample = &part[part.len().saturating_sub(GLANCE_BYTES)..];
        sample.iter().for_each(|byte| counts[usize::from(*byte)] += 1);
        taken += sample.len() as u32;
    }
    let squares: u32 = counts.iter().map(|count| u32::from(*count).pow(2)).sum();
    ((taken * (taken - 1)) as f32 / (squares - taken).max(1) as f32).log2()
}

/// A page's frame, in pieces. It empties `values`, and may keep their buffer.
pub(super) fn page(
    encoding: Encoding,
    levels: &[u8],
    head: &[u8],
    values: &mut Vec<u8>,
    last: &mut Estimates,
    budget: &mut EncodingBudget,
) -> io::Result<Vec<Bytes>> {
    let part = if head.len() >= FEW_BYTES { Part::Suffixes } else { Part::Other };
    let for_levels = choose(levels, Part::Other, &mut last.levels, budget);
    let like =
        if encoding == Encoding::RLE_DICTIONARY { &mut last.indices } else { &mut last.values };
    let for_values = choose(values, part, like, budget);
    let for_head = match (for_levels, for_values) {
        (Codec::Zstd, Codec::Zstd) => Codec::Zstd,
        _ => choose(head, Part::Lengths, &mut last.lengths, budget),
    };
    frame::build(levels.len() + head.len() + values.len(), |frame| {
        frame.push(levels, for_levels)?;
        frame.push(head, for_head)?;
        let is_full = values.len() >= MAX_BLOCK_BYTES.max(values.capacity() / 8 * 7);
        if for_values == Codec::Raw && is_full {
            frame.push_owned(std::mem::take(values).into_boxed_slice().into());
        } else if for_values == Codec::Raw && values.len() >= OWN_PIECE_BYTES {
            frame.push_owned(Bytes::copy_from_slice(values));
            values.clear();
        }
        // Only the first value of a page has its mark among the suffixes.
        let raw = match for_values {
            Codec::Hex => HEX_MARK.len() + (values.len() - HEX_MARK.len()) % huffman::hex::DIGITS,
            _ => 0,
        };
        frame.push(&values[..raw], Codec::Raw)?;
        frame.push(&values[raw..], for_values)?;
        values.clear();
        Ok(())
    })
}

/// The frame of a dictionary page, which has binary entries each after its length.
pub(super) fn dictionary(
    entries: Values,
    has_lengths: bool,
    last: &mut Estimates,
    budget: &mut EncodingBudget,
) -> io::Result<Vec<Bytes>> {
    let bytes = entries.bytes();
    if !has_lengths {
        return frame::build(bytes.len(), |frame| {
            frame.push(bytes, choose(bytes, Part::Other, &mut last.entries, budget))
        });
    }
    frame::build(bytes.len() + 4 * entries.len(), |frame| {
        if let Some(width) = entries.width().filter(|width| frame::WIDTHS.contains(width))
            && let codec @ (Codec::Raw | Codec::Hex | Codec::Huffman) =
                choose(bytes, Part::Other, &mut last.entries, budget)
        {
            return frame.push_with_lengths(bytes, width, codec);
        }
        let mut plain = Vec::new();
        for value in entries.iter::<ANY>() {
            plain.extend((value.len() as u32).to_le_bytes());
            let (start, rest) = value.split_at(value.len().min(MAX_BLOCK_BYTES));
            plain.extend_from_slice(start);
            if plain.len() >= MAX_BLOCK_BYTES {
                frame.push(&plain, Codec::Zstd)?;
                frame.push(rest, Codec::Zstd)?;
                plain.clear();
            }
        }
        frame.push(&plain, Codec::Zstd)
    })
}

/// The fastest codec whose loss the budget allows.
fn choose(
    bytes: &[u8],
    part: Part,
    last: &mut Memo<Estimate>,
    budget: &mut EncodingBudget,
) -> Codec {
    if bytes.len() < FEW_BYTES {
        return Codec::Raw;
    }
    let Ratios { huffman, mut zstd, commonest } = ratios(bytes, last);
    // Where most bytes are padding, zstd gains by matches that are too short for the estimate.
    if part != Part::Lengths {
        zstd = zstd.min(huffman * (1.5 - commonest));
    }
    let size = bytes.len() as f64 * if part == Part::Suffixes { SUFFIX_WEIGHT } else { 1.0 };
    if budget.allows_loss(size, 1.0 - zstd) {
        Codec::Raw
    } else if huffman < 1.0 && budget.allows_loss(size * huffman, 1.0 - zstd / huffman) {
        if HEX_RATIOS.contains(&huffman) { Codec::Hex } else { Codec::Huffman }
    } else {
        Codec::Zstd
    }
}

/// The size of some bytes under each codec, over their own.
#[derive(Clone, Copy)]
pub(super) struct Ratios {
    huffman: f64,
    pub zstd: f64,
    /// The share of them that the commonest byte makes up.
    commonest: f64,
}

impl Ratios {
    pub fn estimate(bytes: &[u8]) -> Self {
        let mut buffer = [0; SAMPLES * SAMPLE_BYTES];
        let (sample, repeated) = if bytes.len() <= buffer.len() {
            (bytes, 0.0)
        } else {
            let parts = bytes.chunks_exact(bytes.len() / SAMPLES);
            for (sample, part) in buffer.chunks_mut(SAMPLE_BYTES).zip(parts) {
                sample.copy_from_slice(&part[(part.len() - SAMPLE_BYTES) / 2..][..SAMPLE_BYTES]);
            }
            (&buffer[..], repeated_share(bytes))
        };
        let mut counts = huffman::histogram([sample]);
        let huffman = (huffman::bits_per_byte(&counts) / 8.0).min(1.0);
        let commonest =
            f64::from(counts.into_iter().fold(0, u32::max)) / sample.len().max(1) as f64;
        let matches = if huffman < RANDOM { remove_matches(sample, &mut counts) } else { 0 };
        if matches == 0 {
            return Self { huffman, zstd: huffman * (1.0 - repeated), commonest };
        }
        let literals = f64::from(counts.iter().sum::<u32>()) * huffman::bits_per_byte(&counts);
        let searched = (literals + MATCH_BITS * matches as f64) / (8 * sample.len()) as f64;
        Self { huffman, zstd: searched.min(huffman) * (1.0 - repeated), commonest }
    }
}

/// Searches as zstd does, and takes what it matches out of `counts`. Returns how many matches.
fn remove_matches(sample: &[u8], counts: &mut huffman::Histogram) -> usize {
    let gram =
        |at: usize| u64::from_le_bytes(sample[at..at + 8].as_chunks().0[0]) << (64 - 8 * MIN_MATCH);
    let (mut seen, mut matches, mut at) = ([0_u16; 2048], 0, 1);
    while at + 8 <= sample.len() {
        let cell = gram(at).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - seen.len().ilog2());
        let earlier = usize::from(std::mem::replace(&mut seen[cell as usize], at as u16));
        if gram(earlier) != gram(at) {
            at += 1;
            continue;
        }
        matches += 1;
        for (byte, _) in sample[at..].iter().zip(&sample[earlier..]).take_while(|(a, b)| a == b) {
            counts[usize::from(*byte)] -= 1;
            at += 1;
        }
    }
    matches
}

/// About the share of `bytes` that repeats a long stretch before it, which no sample could show.
///
/// Every `STRIDE`th place is noted, and at a few spots `STRIDE` places in a row are looked up. If
/// the spot is in a repeat, one of those lines up with a noted place.
fn repeated_share(bytes: &[u8]) -> f64 {
    const STRIDE: usize = 64;
    const SPOTS: usize = 16;
    const STRETCH: usize = 32;
    let mut noted = vec![0_u32; (bytes.len() / STRIDE).next_power_of_two()];
    let shift = u64::BITS - noted.len().ilog2();
    let stretch = |at: usize| bytes[at..].first_chunk::<STRETCH>().expect("spots end early");
    let cell = |at: usize| {
        let word = u64::from_le_bytes(stretch(at).as_chunks().0[0]);
        (word.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> shift) as usize
    };
    let (gap, mut repeats) = ((bytes.len() - STRIDE - STRETCH) / SPOTS / STRIDE * STRIDE, 0);
    for spot in (1..=SPOTS).map(|number| number * gap) {
        (spot - gap..spot).step_by(STRIDE).for_each(|at| noted[cell(at)] = at as u32);
        let is_repeat = |at| stretch(noted[cell(at)] as usize) == stretch(at);
        repeats += usize::from((spot..spot + STRIDE).any(is_repeat));
    }
    repeats as f64 / SPOTS as f64
}
