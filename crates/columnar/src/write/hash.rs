//! Hashes values, with no call or branch for those of a known width or a short one.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::{FixedState, RandomState};

use super::values::{ANY, Values, WORD};

/// Longer values go to `foldhash`, whose step this takes for all parts of a value side by side.
const PAIRS: usize = 5;

#[derive(Clone, Copy)]
pub(super) struct ValueHasher([[u64; 2]; PAIRS]);

/// Anyone can put values on a chain, so the keys are random.
impl Default for ValueHasher {
    fn default() -> Self {
        Self::new(&RandomState::default())
    }
}

impl ValueHasher {
    pub fn new(state: &impl BuildHasher) -> Self {
        Self(std::array::from_fn(|at| {
            [0, 1].map(|half| state.hash_one(state.hash_one((at, half))))
        }))
    }

    /// The same whether or not the value's width is known when compiling.
    #[inline(always)]
    pub fn hash<const WIDTH: usize>(&self, values: Values, index: usize) -> u64 {
        let value = values.get::<WIDTH>(index);
        let length = (value.len() as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        if value.len() <= WORD {
            let [a, b, c, d] = padded::<WIDTH>(values, index);
            return self.fold(0, [a, b]).wrapping_add(self.fold(1, [c, d])) ^ length;
        }
        if value.len() > 16 * PAIRS {
            let mut hasher = FixedState::with_seed(self.0[0][0]).build_hasher();
            hasher.write(value);
            return hasher.finish();
        }
        let mut hash = length;
        for pair in 0..value.len().div_ceil(16) {
            let bytes = &value[(16 * pair).min(value.len() - 16)..];
            hash = hash.wrapping_add(self.fold(pair, [word(bytes, 0), word(bytes, 1)]));
        }
        hash
    }

    #[inline(always)]
    fn fold(&self, pair: usize, [a, b]: [u64; 2]) -> u64 {
        let product = u128::from(a ^ self.0[pair][0]) * u128::from(b.wrapping_add(self.0[pair][1]));
        product as u64 ^ (product >> 64) as u64
    }
}

#[inline(always)]
fn word(bytes: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[index])
}

/// A value of up to a [`WORD`], and then zeros. If its length varies, it is read on and masked.
#[inline(always)]
fn padded<const WIDTH: usize>(values: Values, index: usize) -> [u64; 4] {
    const MASKS: [[u8; WORD]; 2] = [[u8::MAX; WORD], [0; WORD]];
    let (value, mut words) = (values.get::<WIDTH>(index), [0; 4]);
    if WIDTH == ANY
        && let Some(ahead) = values.bytes()[values.start::<ANY>(index)..].first_chunk::<WORD>()
    {
        let mask = &MASKS.as_flattened()[WORD - value.len()..];
        for (at, masked) in words.iter_mut().enumerate() {
            *masked = word(ahead, at) & word(mask, at);
        }
        return words;
    }
    let mut bytes = [0; WORD];
    bytes[..value.len()].copy_from_slice(value);
    [word(&bytes, 0), word(&bytes, 1), word(&bytes, 2), word(&bytes, 3)]
}
