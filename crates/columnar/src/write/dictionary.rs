//! A column chunk's distinct values, and the indices of its open page.
//!
//! The hash table is rarely in the cache, and nothing can predict whether a value is new. So values
//! are looked up a vector at a time, in passes that take no branch on what they find, and each pass
//! starts to fetch what the next will read. Only those that were not found take the plain way.

use std::iter::zip;

use multiversion::multiversion;
use prefetch_index::prefetch_index;

use super::hash::ValueHasher;
use super::packing::{changes, pack_indices};
use super::values::{VECTOR_LEN, ValueBuffer, Values, growth, reserve, specialised};

/// A slot has an entry's index in its low bits, and a tag from its hash in the others.
const INDEX_BITS: u32 = 20;
const INDEX_MASK: u32 = (1 << INDEX_BITS) - 1;
/// No entry has this index.
const EMPTY: u32 = u32::MAX;
pub(super) const MAX_ENTRIES: usize = INDEX_MASK as usize;
/// At the least. A value whose slot is taken goes to the next.
const SLOTS_PER_ENTRY: usize = 2;
const MIN_SLOTS: usize = 1024;

/// The index in a slot that has this hash's tag. Otherwise [`INDEX_MASK`] or more.
#[inline(always)]
fn index_in(slot: u32, hash: u64) -> u32 {
    slot ^ tag(hash)
}

#[inline(always)]
fn tag(hash: u64) -> u32 {
    hash as u32 & !INDEX_MASK
}

/// The slot that a hash tries after so many others.
#[inline(always)]
fn place(hash: u64, tried: usize, slots: &[u32]) -> usize {
    ((hash >> 32) as usize + tried) & (slots.len() - 1)
}

#[derive(Default)]
pub(super) struct Dictionary {
    hasher: ValueHasher,
    slots: Vec<u32>,
    entries: ValueBuffer,
    indices: Vec<u32>,
    /// The indices that differ from the one before. The first counts.
    changes: usize,
    /// The entries to make room for when it is next given values.
    foreseen: usize,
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

    /// Ends the open page.
    pub fn pack_indices(&mut self) -> Vec<u8> {
        let changes = std::mem::take(&mut self.changes);
        let packed = pack_indices(&self.indices, changes);
        self.indices.clear();
        packed
    }

    pub fn memory(&self) -> usize {
        self.entries.memory() + 4 * (self.slots.len() + self.indices.capacity())
    }

    /// What its buffers may grow by, beyond the values themselves, if it is given so many more.
    pub fn growth(&self, values: usize) -> usize {
        let (room, known) = (self.slots.len() / SLOTS_PER_ENTRY, self.entries());
        let slots = if known.len() + values > room { slots_for(room + 1) } else { 0 };
        let slots = slots.max(least_slots(self.foreseen)).saturating_sub(self.slots.len());
        let foreseen = self.foreseen.saturating_sub(known.len()) * self.entry_bytes();
        let entries = self.entries.growth(values).max(foreseen);
        entries + 4 * (slots + growth(&self.indices, values))
    }

    fn entry_bytes(&self) -> usize {
        let known = self.entries();
        known.width().unwrap_or_else(|| 4 + known.bytes().len() / known.len().max(1))
    }

    /// Plans for about so many entries, as far as `memory` goes. That spares hashing and copying
    /// them again. The memory is taken only after [`Self::growth`] has had the chance to tell of it.
    pub fn foresee(&mut self, entries: usize, memory: usize) {
        let most = memory / (self.entry_bytes() + 8 * SLOTS_PER_ENTRY);
        self.foreseen = (entries + entries / 8).min(most);
    }

    fn grow_table(&mut self, slots: usize) {
        if slots > self.slots.len() {
            self.slots = Vec::new();
            self.slots = vec![EMPTY; slots];
            specialised!(self.entries().width(), WIDTH => rehash::<WIDTH>(self));
        }
    }

    /// Takes up to [`VECTOR_LEN`] values. Returns how many differ from the one before.
    pub fn extend(&mut self, values: Values) -> usize {
        let start = self.indices.len();
        let (width, count) = (self.entries().width(), self.entries().len());
        assert!(count + values.len() <= MAX_ENTRIES, "the row group should have been closed");
        if let Some(more @ 1..) = std::mem::take(&mut self.foreseen).checked_sub(count) {
            self.entries.reserve_exact(more);
            self.grow_table(least_slots(count + more));
        }
        if SLOTS_PER_ENTRY * (count + values.len()) >= self.slots.len() {
            self.grow_table(slots_for(count + values.len() + 1));
        }
        reserve(&mut self.indices, values.len());
        let distinct = if values.is_constant() { values.slice(0..1) } else { values };
        let alike = count == 0 || width == values.width();
        specialised!(values.width().filter(|_| alike), WIDTH => look_up::<WIDTH>(self, distinct));
        if let Some(last) = self.indices.last().copied() {
            self.indices.extend(std::iter::repeat_n(last, values.len() - distinct.len()));
        }
        let is_first = start == 0 && values.len() > 0;
        let changes = changes(&self.indices[start.saturating_sub(1)..]) + usize::from(is_first);
        self.changes += changes;
        changes
    }
}

/// Small tables grow faster, since each time all entries are hashed again.
fn slots_for(entries: usize) -> usize {
    let factor = if entries < 1 << 15 { 2 } else { 1 };
    least_slots(factor * entries)
}

fn least_slots(entries: usize) -> usize {
    (SLOTS_PER_ENTRY * entries).next_power_of_two().max(MIN_SLOTS)
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn look_up<const WIDTH: usize>(dictionary: &mut Dictionary, values: Values<'_>) {
    let Dictionary { hasher, slots, entries, indices, .. } = dictionary;
    let (slots, known) = (&mut slots[..], entries.values());
    assert!(!slots.is_empty());
    let mut hashes = [0; VECTOR_LEN];
    hash_all::<WIDTH>(hasher, slots, values, &mut hashes);

    // Common values came first, so they are in the first slot that they try. A value whose tag is
    // not there is compared with the last entry, which is as good as any.
    let (mut found, last) = ([0; VECTOR_LEN], known.len().saturating_sub(1) as u32);
    let found = &mut found[..values.iter::<WIDTH>().len()];
    for (index, hash) in zip(&mut *found, &hashes) {
        *index = index_in(slots[place(*hash, 0, slots)], *hash).min(last);
        known.prefetch::<WIDTH>(*index as usize);
    }

    let (mut rows, mut count) = ([0_u16; VECTOR_LEN], 0);
    for (row, index) in found.iter().enumerate() {
        rows[count % VECTOR_LEN] = row as u16;
        let is_found = known.len() > 0
            && is_equal::<WIDTH>(known.get::<WIDTH>(*index as usize), values.get::<WIDTH>(row));
        count += usize::from(!is_found);
    }

    // Entries are in the order in which values came, which compresses best. The rows of the new
    // ones replace those that were missed, and are copied afterwards.
    let mut added = 0;
    for at in 0..count {
        let row = usize::from(rows[at % VECTOR_LEN]);
        let (hash, mut tried) = (hashes[row % VECTOR_LEN], 0);
        found[row] = loop {
            let slot = &mut slots[place(hash, tried, slots)];
            if *slot == EMPTY {
                let index = (known.len() + added) as u32;
                (*slot, rows[added % VECTOR_LEN]) = (tag(hash) | index, row as u16);
                added += 1;
                break index;
            }
            if let index @ ..INDEX_MASK = index_in(*slot, hash) {
                let entry = match (index as usize).checked_sub(known.len()) {
                    Some(new) => values.get::<WIDTH>(rows[new].into()),
                    None => known.get::<WIDTH>(index as usize),
                };
                if is_equal::<WIDTH>(entry, values.get::<WIDTH>(row)) {
                    break index;
                }
            }
            tried += 1;
        };
    }
    entries.extend::<WIDTH>(values, &rows[..added]);
    indices.extend_from_slice(found);
}

/// At a known width it takes no call and no branch, which `==` does beyond 32 bytes.
#[inline(always)]
fn is_equal<const WIDTH: usize>(a: &[u8], b: &[u8]) -> bool {
    if WIDTH <= 32 {
        return a == b;
    }
    let same = |at: usize| a[at..].first_chunk::<32>() == b[at..].first_chunk();
    (0..WIDTH).step_by(32).fold(true, |all, at| all & same(at.min(WIDTH - 32)))
}

/// Also starts to fetch their slots.
#[inline(always)]
fn hash_all<const WIDTH: usize>(
    hasher: &ValueHasher,
    slots: &[u32],
    values: Values,
    hashes: &mut [u64; VECTOR_LEN],
) {
    let hasher = *hasher;
    for (row, hash) in hashes[..values.iter::<WIDTH>().len()].iter_mut().enumerate() {
        *hash = hasher.hash::<WIDTH>(values, row);
        prefetch_index(slots, place(*hash, 0, slots));
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn rehash<const WIDTH: usize>(dictionary: &mut Dictionary) {
    let Dictionary { hasher, slots, entries, .. } = dictionary;
    let (slots, mut hashes, mut index) = (&mut slots[..], [0; VECTOR_LEN], 0);
    for values in entries.values().vectors() {
        hash_all::<WIDTH>(hasher, slots, values, &mut hashes);
        for hash in &hashes[..values.len()] {
            let mut tried = 0;
            while slots[place(*hash, tried, slots)] != EMPTY {
                tried += 1;
            }
            slots[place(*hash, tried, slots)] = tag(*hash) | index;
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
