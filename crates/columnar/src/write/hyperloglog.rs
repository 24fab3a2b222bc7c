//! Counts distinct values roughly, in two kilobytes, to tell what a dictionary of them would take.

use std::iter::zip;

use foldhash::fast::FixedState;
use multiversion::multiversion;
use prefetch_index::prefetch_index;

use super::packing::index_bytes;
use super::pages::Size;
use super::values::{VECTOR_LEN, Values, hash, specialised};

/// The count is then out by about 3%.
const REGISTERS: usize = 1024;
const NARROW_BYTES: usize = 128;
const SAMPLING_BITS: u32 = 3;
/// Writing a chunk again is slow, so the count, and a size that rests on a guess, are taken high.
const COUNT_MARGIN: f64 = 1.05;
const GUESS_MARGIN: f64 = 1.15;
/// Stands for the headers of pages, and keeps a trifle from being worth it.
const MARGIN_BYTES: usize = 1024;

pub(super) struct HyperLogLog {
    /// The least of the hashes that fall to each.
    registers: Box<[u16; REGISTERS]>,
    /// Only hashes that end in so many zero bits are counted.
    sampling_bits: u32,
    values: usize,
    bytes: usize,
    /// The values that differ from the one before.
    changes: usize,
    last_hash: u32,
}

impl HyperLogLog {
    /// Sampling makes small counts rough, which matters only if values are wide.
    pub fn new(longest_value: usize) -> Self {
        Self {
            sampling_bits: if longest_value <= NARROW_BYTES { SAMPLING_BITS } else { 0 },
            registers: Box::new([u16::MAX; REGISTERS]),
            values: 0,
            bytes: 0,
            changes: 0,
            last_hash: 0,
        }
    }

    /// Takes up to [`VECTOR_LEN`] values.
    pub fn extend(&mut self, values: Values) {
        self.values += values.len();
        self.bytes += values.bytes().len();
        specialised!(values.width(), WIDTH => add::<WIDTH>(self, values));
    }

    fn distinct(&self) -> f64 {
        let registers = REGISTERS as f64;
        let power =
            |least: &u16| if *least == u16::MAX { 1 << 16 } else { 1 << (*least | 1).ilog2() };
        let sum: u32 = self.registers.iter().map(power).sum();
        let estimate = 0.72 * registers * registers * f64::from(1 << 16) / f64::from(sum);
        let sampled = match self.registers.iter().filter(|least| **least == u16::MAX).count() {
            // That overshoots for few values, where the unused registers tell more.
            unused @ 1.. if estimate < 2.5 * registers => {
                registers * (registers / unused as f64).ln()
            }
            _ => estimate,
        };
        sampled * f64::from(1 << self.sampling_bits)
    }

    /// The share that a dictionary would save, given the size of the values' pages without one.
    pub fn saving(&self, pages: Size) -> f64 {
        let distinct = self.distinct();
        let indices = index_bytes(self.values, self.changes, distinct as usize);
        let (entries, indices) = (COUNT_MARGIN * distinct, (indices + MARGIN_BYTES) as f64);
        let share = |entry_bytes: f64, of: usize| (entries * entry_bytes + indices) / of as f64;
        // At worst, zstd gains nothing on the dictionary.
        let sure = share(self.bytes as f64 / self.values.max(1) as f64, pages.compressed);
        // More likely it gains as much as on the pages, where a run costs about what one value does.
        let run_bytes = pages.uncompressed as f64 / self.changes.max(1) as f64;
        let likely = share(run_bytes, pages.uncompressed);
        1.0 - f64::min(sure, GUESS_MARGIN * likely)
    }

    /// About what that dictionary would hold while it was built.
    pub fn memory(&self) -> usize {
        self.distinct() as usize * (2 * self.bytes / self.values.max(1) + 24)
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+avx512dq+bmi2", "x86_64+avx2+bmi2"))]
fn add<const WIDTH: usize>(sketch: &mut HyperLogLog, values: Values<'_>) {
    // The registers have left the cache since the last batch. They return during the hashing.
    let registers = &mut *sketch.registers;
    (0..REGISTERS).step_by(32).for_each(|at| prefetch_index(&registers[..], at));
    let mut hashes = [0; 1 + VECTOR_LEN];
    hashes[0] = sketch.last_hash;
    for (hash, value) in zip(&mut hashes[1..], values.iter::<WIDTH>()) {
        *hash = quick_hash(value);
    }
    sketch.last_hash = hashes[values.len()];
    let (before, hashes) = (&hashes[..values.len()], &hashes[1..=values.len()]);
    let (unsampled, mut changes) = ((1 << sketch.sampling_bits) - 1, 0);
    for (before, hashes) in zip(before.chunks(64), hashes.chunks(64)) {
        let mut wanted = 0;
        for (bit, (before, hash)) in zip(before, hashes).enumerate() {
            changes += u64::from(before != hash);
            wanted |= u64::from((before != hash) & (hash & unsampled == 0)) << bit;
        }
        while wanted != 0 {
            let hash = hashes[wanted.trailing_zeros() as usize];
            let register = &mut registers[(hash >> (u32::BITS - REGISTERS.ilog2())) as usize];
            *register = (*register).min((hash >> 6) as u16);
            wanted &= wanted - 1;
        }
    }
    sketch.changes += changes as usize;
}

/// Good enough to count by, and made of steps that the processor does to eight values at once.
#[inline(always)]
fn quick_hash(value: &[u8]) -> u32 {
    let folded = match (value.len(), value.as_chunks()) {
        (4 | 8 | 16 | 20 | 32, (words, rest)) => {
            let rest = rest.first_chunk().map_or(0, |rest| u32::from_le_bytes(*rest).into());
            words
                .iter()
                .fold(rest, |all: u64, word| all.rotate_left(23) ^ u64::from_le_bytes(*word))
        }
        // Hex text has four bits of a value in each byte, so those would cancel out in a mere fold.
        (42 | 66, _) => value[2..].as_chunks().0.iter().fold(0, |all: u64, word| {
            (all.rotate_left(29) ^ u64::from_le_bytes(*word)).wrapping_mul(0x9E37_79B9_7F4A_7C15)
        }),
        _ => hash(&FixedState::default(), value),
    };
    let stir = |half: u32, by: u32| (half ^ half >> 15).wrapping_mul(by);
    let halves = stir(folded as u32, 0x9E37_79B1) ^ stir((folded >> 32) as u32, 0x85EB_CA77);
    let mixed = stir(halves ^ 0x5BD1_E995, 0xC2B2_AE3D);
    mixed ^ mixed >> 16
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write::values::ValueBuffer;

    #[test]
    fn regular_values_are_counted_to_within_a_tenth() {
        let kinds: [fn(u64) -> Vec<u8>; 9] = [
            |n| format!("0x{n:064x}").into(),
            |n| format!("0x{:020x}{:020x}", n / 300, n % 300).into(),
            |n| (n as u32).to_le_bytes().into(),
            |n| n.to_le_bytes().into(),
            |n| (n << 40).to_le_bytes().into(),
            |n| (n * 1_000_000_000).to_le_bytes().into(),
            |n| (n as f64).to_le_bytes().into(),
            |n| [0, n / 300, 0, n % 300].map(u64::to_be_bytes).concat(),
            |n| n.to_string().into(),
        ];
        for (kind, value) in kinds.iter().enumerate() {
            for distinct in [1, 100, 3000, 20_000, 500_000] {
                let all: Vec<_> = (0..distinct).map(value).collect();
                let twice: ValueBuffer = all.iter().chain(&all).map(Vec::as_slice).collect();
                // Values are sampled only if they are said to be narrow.
                for longest in [usize::MAX, 0].into_iter().take(1 + usize::from(distinct > 3000)) {
                    let mut sketch = HyperLogLog::new(longest);
                    twice.values().vectors().for_each(|values| sketch.extend(values));
                    let ratio = sketch.distinct() / distinct as f64;
                    assert!((0.9..1.1).contains(&ratio), "{ratio} for {distinct} of kind {kind}");
                }
            }
        }
    }
}
