//! A Bloom filter of a side's keys. A chain has no end of unlisted tokens, and without this each
//! would cost a page of the index.

use xxhash_rust::xxh3::xxh3_64;

/// About one miss in a hundred then passes.
const BITS_PER_KEY: u64 = 12;
/// Enough for five million keys.
const MAX_WORDS: u64 = 1 << 20;
const WORD_BYTES: usize = size_of::<u64>();

/// All bits of a key are in one word, so a test touches one cache line.
pub struct Bloom {
    /// Their number is a power of two.
    words: Vec<u64>,
    keys: u64,
}

fn words_for(keys: u64) -> usize {
    (keys.saturating_mul(BITS_PER_KEY) / 64).min(MAX_WORDS).next_power_of_two() as usize
}

impl Bloom {
    pub fn bytes_for(likely_keys: u64, room: usize) -> usize {
        (words_for(likely_keys) * WORD_BYTES).min(1 << room.max(WORD_BYTES).ilog2())
    }

    /// Takes what [`Self::bytes_for`] gave.
    pub fn new(bytes: usize) -> Self {
        Self { words: vec![0; bytes / WORD_BYTES], keys: 0 }
    }

    pub fn add(&mut self, key: &[u8]) {
        let (word, bits) = self.place(key);
        self.keys += u64::from(self.words[word] & bits != bits);
        self.words[word] |= bits;
    }

    /// Folds it in half for as long as it has room to spare.
    pub fn shrink(&mut self) {
        while self.words.len() > words_for(self.keys) {
            let upper = self.words.split_off(self.words.len() / 2);
            self.words.iter_mut().zip(upper).for_each(|(word, other)| *word |= other);
        }
        self.words.shrink_to_fit();
    }

    pub fn may_have(&self, key: &[u8]) -> bool {
        let (word, bits) = self.place(key);
        self.words[word] & bits == bits
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }

    fn place(&self, key: &[u8]) -> (usize, u64) {
        let hash = xxh3_64(key);
        let bits = [58, 52, 46, 40].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        (hash as usize & (self.words.len() - 1), bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folded_filter_has_every_key_and_few_others() {
        let mut bloom = Bloom::new(Bloom::bytes_for(u64::MAX, usize::MAX));
        (0..10_000_u32).for_each(|key| bloom.add(&key.to_be_bytes()));
        bloom.shrink();
        let passing = |keys: std::ops::Range<u32>| {
            keys.filter(|it| bloom.may_have(&it.to_be_bytes())).count()
        };
        assert_eq!((passing(0..10_000), bloom.bytes()), (10_000, 16 << 10));
        assert!(passing(10_000..20_000) < 200);
    }
}
