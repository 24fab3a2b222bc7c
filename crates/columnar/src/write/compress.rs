//! Compresses each part of a page only as far as that pays.
//!
//! Hashes and addresses are random, and zstd takes longer to find that out than everything else
//! takes to encode them. So what it would save is estimated from samples, and the part is left as
//! it is, or only Huffman-coded, if that loses little.

use std::io;

use bytes::Bytes;

use super::budget::EncodingBudget;
use super::frame::{self, Codec, MAX_BLOCK_BYTES};
use super::huffman;
use super::values::{ANY, Values};

const SAMPLES: usize = 4;
const SAMPLE_BYTES: usize = 512;
/// No block that zstd makes of fewer bytes is much smaller.
const FEW_BYTES: usize = 64;
/// The shortest match that zstd's first level looks for, and about what it takes to store one.
const MIN_MATCH: usize = 6;
const MATCH_BITS: f64 = 18.0;
/// Bytes that Huffman coding leaves this much of are not searched for short matches.
const RANDOM: f64 = 0.98;
/// Suffixes and their lengths already take more than padded words do under zstd, as other writers
/// store them. So the bytes lost on them count for more.
const SUFFIX_WEIGHT: f64 = 1.5;
/// After two pages whose ratios differ by less than this, so many are not looked at.
const STEADY: f64 = 0.07;
const UNSEEN_PAGES: u8 = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Lengths,
    Suffixes,
    Other,
}

/// What a chunk's latest pages were found to be like. The next are mostly alike, so few are looked at.
#[derive(Default)]
pub(super) struct Estimates {
    head: Latest,
    values: Latest,
}

/// The size of a part, its ratios, and how many more parts of about that size those stand for.
#[derive(Default)]
struct Latest(Option<(usize, Ratios, u8)>);

impl Latest {
    fn ratios(&mut self, bytes: &[u8]) -> Ratios {
        if let Some((size, ratios, left @ 1..)) = &mut self.0
            && bytes.len().abs_diff(*size) <= *size / 8
        {
            *left -= 1;
            return *ratios;
        }
        let ratios = Ratios::estimate(bytes);
        let is_steady = self.0.is_some_and(|(_, last, _)| (last.zstd - ratios.zstd).abs() < STEADY);
        self.0 = Some((bytes.len(), ratios, if is_steady { UNSEEN_PAGES } else { 0 }));
        ratios
    }
}

/// A page's frame, in pieces. It empties `values`, and may keep their buffer.
pub(super) fn page(
    levels: &[u8],
    head: &[u8],
    values: &mut Vec<u8>,
    estimates: &mut Estimates,
    budget: &mut EncodingBudget,
) -> io::Result<Vec<Bytes>> {
    let part = if head.len() >= FEW_BYTES { Part::Suffixes } else { Part::Other };
    let for_levels = choose(levels, Part::Other, budget);
    let for_values = choose_like(&mut estimates.values, values, part, budget);
    let for_head = match (for_levels, for_values) {
        (Codec::Zstd, Codec::Zstd) => Codec::Zstd,
        _ => choose_like(&mut estimates.head, head, Part::Lengths, budget),
    };
    frame::build(levels.len() + head.len() + values.len(), |frame| {
        frame.push(levels, for_levels)?;
        frame.push(head, for_head)?;
        let is_full = values.len() >= MAX_BLOCK_BYTES.max(values.capacity() / 8 * 7);
        if for_values == Codec::Raw && is_full {
            frame.push_owned(std::mem::take(values).into_boxed_slice().into());
        }
        frame.push(values, for_values)?;
        values.clear();
        Ok(())
    })
}

/// The frame of a dictionary page, which has binary entries each after its length.
pub(super) fn dictionary(
    entries: Values,
    has_lengths: bool,
    budget: &mut EncodingBudget,
) -> io::Result<Vec<Bytes>> {
    let bytes = entries.bytes();
    if !has_lengths {
        return frame::build(bytes.len(), |frame| {
            frame.push(bytes, choose(bytes, Part::Other, budget))
        });
    }
    frame::build(bytes.len() + 4 * entries.len(), |frame| {
        if let Some(width) = entries.width().filter(|width| frame::WIDTHS.contains(width))
            && let codec @ (Codec::Raw | Codec::Huffman) = choose(bytes, Part::Other, budget)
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
fn choose(bytes: &[u8], part: Part, budget: &mut EncodingBudget) -> Codec {
    choose_like(&mut Latest::default(), bytes, part, budget)
}

fn choose_like(
    latest: &mut Latest,
    bytes: &[u8],
    part: Part,
    budget: &mut EncodingBudget,
) -> Codec {
    if bytes.len() < FEW_BYTES {
        return Codec::Raw;
    }
    let Ratios { huffman, mut zstd, commonest } = latest.ratios(bytes);
    // Where most bytes are padding, zstd gains by matches that are too short for the estimate.
    if part != Part::Lengths {
        zstd = zstd.min(huffman * (1.5 - commonest));
    }
    let size = bytes.len() as f64 * if part == Part::Suffixes { SUFFIX_WEIGHT } else { 1.0 };
    if budget.allows_loss(size, 1.0 - zstd) {
        Codec::Raw
    } else if huffman < 1.0 && budget.allows_loss(size * huffman, 1.0 - zstd / huffman) {
        Codec::Huffman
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
