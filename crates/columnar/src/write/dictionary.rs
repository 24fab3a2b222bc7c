//! A column chunk's distinct values, and the indices of its open page.
//!
//! The hash table is rarely in the cache, and nothing can predict whether a value is new. So values
//! are looked up a vector at a time, in passes that take no branch on what they find, and each pass
//! starts to fetch what the next will read. Only those that were not found take the plain way.

use std::iter::zip;

use foldhash::fast::RandomState;
use multiversion::multiversion;
use prefetch_index::prefetch_index;
use rebundle_kernels::{runs, same};

use super::packing::changes;
use super::values::{ANY, VECTOR_LEN, ValueBuffer, Values, growth, hash, reserve, specialised};

/// A slot is zero, or has an entry's index in its low bits and a tag from its hash in the others.
const INDEX_BITS: u32 = 20;
const INDEX_MASK: u32 = (1 << INDEX_BITS) - 1;
pub(super) const MAX_ENTRIES: usize = INDEX_MASK as usize;
const SLOTS: usize = 8;
/// Entries for each bucket. With this many, one bucket in fifty overflows into the next.
const MAX_LOAD: usize = 4;
const MIN_BUCKETS: usize = 128;
/// If the last so many values came in runs of this mean length, the next are taken to.
const RECENT: usize = 128;
const MIN_RUN: usize = 2;

/// Its slots are compared all at once. The newest is first.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bucket([u32; SLOTS]);

impl Bucket {
    /// The index in a slot that has this tag. If none has, a number above [`INDEX_MASK`].
    #[inline(always)]
    fn find(&self, tag: u32) -> u32 {
        self.0.iter().fold(u32::MAX, |least, slot| least.min(slot ^ tag))
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.0[SLOTS - 1] != 0
    }

    #[inline(always)]
    fn push(&mut self, slot: u32) {
        self.0 = std::array::from_fn(|at| if at == 0 { slot } else { self.0[at - 1] });
    }
}

#[inline(always)]
fn tag(hash: u64) -> u32 {
    hash as u32 & !INDEX_MASK | 1 << 31
}

#[inline(always)]
fn home(hash: u64, buckets: &[Bucket]) -> usize {
    (hash >> 32) as usize & (buckets.len() - 1)
}

#[derive(Default)]
pub(super) struct Dictionary {
    hasher: RandomState,
    buckets: Vec<Bucket>,
    entries: ValueBuffer,
    indices: Vec<u32>,
}

impl Dictionary {
    pub fn entries(&self) -> Values<'_> {
        self.entries.values()
    }

    pub fn into_entries(self) -> ValueBuffer {
        self.entries
    }

    pub fn indices(&self) -> &[u32] {
        &self.indices
    }

    pub fn clear_indices(&mut self) {
        self.indices.clear();
    }

    pub fn memory(&self) -> usize {
        self.entries.memory() + size_of_val(&self.buckets[..]) + 4 * self.indices.capacity()
    }

    /// What its buffers may grow by, beyond the values themselves, if it is given so many more.
    pub fn growth(&self, values: usize) -> usize {
        let room = MAX_LOAD * self.buckets.len();
        let buckets = match self.entries().len() + values > room {
            true => buckets_for(room + 1) - self.buckets.len(),
            false => 0,
        };
        self.entries.growth(values)
            + size_of::<Bucket>() * buckets
            + 4 * growth(&self.indices, values)
    }

    /// Takes up to [`VECTOR_LEN`] values.
    pub fn extend(&mut self, values: Values) {
        let (width, count) = (self.entries().width(), self.entries().len());
        assert!(count + values.len() <= MAX_ENTRIES, "the row group should have been closed");
        if count + values.len() >= MAX_LOAD * self.buckets.len() {
            self.buckets = Vec::new();
            self.buckets = vec![Bucket::default(); buckets_for(count + values.len() + 1)];
            specialised!(width, WIDTH => rehash::<WIDTH>(self));
        }
        let alike = count == 0 || width == values.width();
        let recent = &self.indices[self.indices.len().saturating_sub(RECENT)..];
        let has_runs = MIN_RUN * changes(recent) <= recent.len();
        specialised!(values.width().filter(|_| alike), WIDTH => match WIDTH != ANY && has_runs {
            true => look_up_runs::<WIDTH>(self, values),
            false => look_up::<WIDTH>(self, values),
        });
    }
}

/// Small tables grow faster, since each time all entries are hashed again.
fn buckets_for(entries: usize) -> usize {
    let factor = if entries < 1 << 15 { 2 } else { 1 };
    (factor * entries.div_ceil(MAX_LOAD)).next_power_of_two().max(MIN_BUCKETS)
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn look_up<const WIDTH: usize>(dictionary: &mut Dictionary, values: Values<'_>) {
    let Dictionary { hasher, buckets, entries, indices } = dictionary;
    let (buckets, known) = (&mut buckets[..], entries.values());
    let start = indices.len();
    reserve(indices, values.len());
    indices.resize(start + values.len(), 0);
    let indices = &mut indices[start..];
    let mut hashes = [0; VECTOR_LEN];
    hash_all::<WIDTH>(hasher, buckets, values, &mut hashes);

    // A value whose tag is absent is compared with the last entry, which is as good as any.
    let last = known.len().saturating_sub(1) as u32;
    for (index, hash) in zip(&mut *indices, &hashes) {
        *index = buckets[home(*hash, buckets)].find(tag(*hash)).min(last);
        known.prefetch::<WIDTH>(*index as usize);
    }

    let (mut misses, mut count) = ([0; VECTOR_LEN], 0);
    for (row, index) in indices.iter().enumerate() {
        misses[count % VECTOR_LEN] = row as u16;
        let is_found =
            known.len() > 0 && same(known.get::<WIDTH>(*index as usize), values.get::<WIDTH>(row));
        count += usize::from(!is_found);
    }

    entries.reserve(count, count * WIDTH);
    for row in misses[..count].iter().map(|row| usize::from(*row)) {
        indices[row] = insert::<WIDTH>(buckets, entries, values.get::<WIDTH>(row), hashes[row]);
    }
}

/// Looks up only the first value of each run.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn look_up_runs<const WIDTH: usize>(dictionary: &mut Dictionary, values: Values<'_>) {
    let values = values.bytes().as_chunks::<WIDTH>().0;
    let [mut numbers, mut firsts] = [[0; VECTOR_LEN]; 2];
    let count = runs::number(values, &mut numbers, &mut firsts);
    let mut distinct = Vec::with_capacity(count);
    for first in &firsts[..count] {
        distinct.push(values[*first as usize]);
    }
    let start = dictionary.indices.len();
    reserve(&mut dictionary.indices, values.len());
    look_up::<WIDTH>(dictionary, Values::of_width(WIDTH, distinct.as_flattened()));
    let found = &dictionary.indices[start..];
    for number in &mut numbers[..values.len()] {
        *number = found[*number as usize];
    }
    dictionary.indices.truncate(start);
    dictionary.indices.extend_from_slice(&numbers[..values.len()]);
}

/// Also starts to fetch their buckets.
#[inline(always)]
fn hash_all<const WIDTH: usize>(
    hasher: &RandomState,
    buckets: &[Bucket],
    values: Values,
    hashes: &mut [u64],
) {
    let hasher = hasher.clone();
    for (slot, value) in zip(hashes, values.iter::<WIDTH>()) {
        *slot = hash(&hasher, value);
        prefetch_index(buckets, home(*slot, buckets));
    }
}

/// The value's index. It gets an entry unless it has one.
#[inline(always)]
fn insert<const WIDTH: usize>(
    buckets: &mut [Bucket],
    entries: &mut ValueBuffer,
    value: &[u8],
    hash: u64,
) -> u32 {
    let (mut at, known) = (home(hash, buckets), entries.values());
    loop {
        let bucket = &mut buckets[at];
        if bucket.find(tag(hash)) <= INDEX_MASK {
            for index in bucket.0.map(|slot| slot ^ tag(hash)) {
                if index <= INDEX_MASK && same(known.get::<WIDTH>(index as usize), value) {
                    return index;
                }
            }
        }
        if !bucket.is_full() {
            let index = known.len() as u32;
            bucket.push(tag(hash) | index);
            if WIDTH == ANY {
                entries.reserve(1, value.len());
            }
            entries.push::<WIDTH>(value);
            return index;
        }
        at = (at + 1) & (buckets.len() - 1);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn rehash<const WIDTH: usize>(dictionary: &mut Dictionary) {
    let Dictionary { hasher, buckets, entries, .. } = dictionary;
    let (buckets, mut hashes, mut index) = (&mut buckets[..], [0; VECTOR_LEN], 0);
    for values in entries.values().vectors() {
        hash_all::<WIDTH>(hasher, buckets, values, &mut hashes);
        for hash in &hashes[..values.len()] {
            let mut at = home(*hash, buckets);
            while buckets[at].is_full() {
                at = (at + 1) & (buckets.len() - 1);
            }
            buckets[at].push(tag(*hash) | index);
            index += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With this many, some tags are alike.
    #[test]
    fn each_value_has_exactly_one_entry() {
        const DISTINCT: u64 = 200_000;
        let numbers: Vec<_> = (0..3 * DISTINCT).map(|row| row / 2 * 7919 % DISTINCT).collect();
        let mut dictionary = Dictionary::default();
        for run in numbers.chunks(VECTOR_LEN) {
            let bytes: Vec<_> = run.iter().flat_map(|number| number.to_le_bytes()).collect();
            dictionary.extend(Values::of_width(8, &bytes));
        }
        assert_eq!(dictionary.entries().len() as u64, DISTINCT);
        for (number, index) in zip(numbers, dictionary.indices()) {
            assert_eq!(dictionary.entries().get::<8>(*index as usize), number.to_le_bytes());
        }
    }
}
