//! Counts distinct values roughly, in two kilobytes, to tell what a dictionary of them would take.

use foldhash::fast::FixedState;
use multiversion::multiversion;
use prefetch_index::prefetch_index;

use super::packing::{changes, index_bytes};
use super::pages::Size;
use super::values::{ANY, VECTOR_LEN, Values, hash, specialised};

/// The count is then out by about 3%.
const REGISTERS: usize = 1024;
/// Writing a chunk again is slow, so the count, and a size that rests on a guess, are taken high.
const COUNT_MARGIN: f64 = 1.05;
const GUESS_MARGIN: f64 = 1.15;
/// Stands for the headers of pages, and keeps a trifle from being worth it.
const MARGIN_BYTES: usize = 1024;

pub(super) struct HyperLogLog {
    /// The least of the hashes that fall to each.
    registers: Box<[u16; REGISTERS]>,
    values: usize,
    bytes: usize,
    /// The values that differ from the one before.
    changes: usize,
    last_hash: u32,
}

impl HyperLogLog {
    pub fn new() -> Self {
        Self {
            registers: Box::new([u16::MAX; REGISTERS]),
            values: 0,
            bytes: 0,
            changes: 0,
            last_hash: 0,
        }
    }

    pub fn extend(&mut self, values: Values) {
        self.values += values.len();
        self.bytes += values.bytes().len();
        // The registers have left the cache since the last batch. They return during the hashing.
        (0..REGISTERS).step_by(32).for_each(|at| prefetch_index(&self.registers[..], at));
        let mut hashes = [self.last_hash; 1 + VECTOR_LEN];
        let mut hashes = &mut hashes[..=values.len()];
        specialised!(values.width(), WIDTH => hash_all::<WIDTH>(values, &mut hashes[1..]));
        let changes = changes(hashes) - 1;
        (self.changes, self.last_hash) = (self.changes + changes, hashes[values.len()]);
        // Each repeat would wait for the one before it to leave its register.
        if 4 * changes < values.len() {
            let (mut kept, mut before) = (1, hashes[0]);
            for row in 1..hashes.len() {
                let hash = hashes[row];
                hashes[kept] = hash;
                (kept, before) = (kept + usize::from(hash != before), hash);
            }
            hashes = &mut hashes[..kept];
        }
        let registers = &mut *self.registers;
        for hash in &hashes[1..] {
            let register = &mut registers[(hash >> (u32::BITS - REGISTERS.ilog2())) as usize];
            *register = (*register).min((hash >> 6) as u16);
        }
    }

    fn distinct(&self) -> f64 {
        let registers = REGISTERS as f64;
        let power =
            |least: &u16| if *least == u16::MAX { 1 << 16 } else { 1 << (*least | 1).ilog2() };
        let sum: u32 = self.registers.iter().map(power).sum();
        let estimate = 0.72 * registers * registers * f64::from(1 << 16) / f64::from(sum);
        match self.registers.iter().filter(|least| **least == u16::MAX).count() {
            // That overshoots for few values, where the unused registers tell more.
            unused @ 1.. if estimate < 2.5 * registers => {
                registers * (registers / unused as f64).ln()
            }
            _ => estimate,
        }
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

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+avx512dq+bmi2", "x86_64+avx2"))]
fn hash_all<const WIDTH: usize>(values: Values<'_>, hashes: &mut [u32]) {
    if WIDTH == ANY {
        for (hash, value) in hashes.iter_mut().zip(values.iter::<ANY>()) {
            *hash = quick_hash(value);
        }
    } else {
        for (hash, value) in hashes.iter_mut().zip(values.bytes().as_chunks::<WIDTH>().0) {
            *hash = quick_hash(value);
        }
    }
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
        _ => hash(&FixedState::default(), value),
    };
    let stir = |half: u32, by: u32| (half ^ half >> 15).wrapping_mul(by);
    let halves = stir(folded as u32, 0x9E37_79B1) ^ stir((folded >> 32) as u32, 0x85EB_CA77);
    stir(halves ^ 0x5BD1_E995, 0xC2B2_AE3D)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write::values::ValueBuffer;

    #[test]
    fn regular_values_are_counted_to_within_a_tenth() {
        let kinds: [fn(u64) -> Vec<u8>; 7] = [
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
                let mut sketch = HyperLogLog::new();
                twice.values().vectors().for_each(|values| sketch.extend(values));
                let ratio = sketch.distinct() / distinct as f64;
                assert!((0.9..1.1).contains(&ratio), "{ratio} for {distinct} of kind {kind}");
            }
        }
    }
}
