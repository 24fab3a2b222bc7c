//! A column chunk's distinct values, and the indices of its open page.
//!
//! The table is rarely in the cache, and nothing can predict whether a value is new. So values are
//! looked up many at a time, in short passes that take no branch on what they find, and each pass
//! starts to fetch what a later one will read. A plain loop would wait for each line in turn.

use std::hint::select_unpredictable;
use std::iter::zip;
use std::ops::Range;

use foldhash::fast::RandomState;
use prefetch_index::prefetch_index;

use super::values::{ANY, RUN_VALUES, Values, growth, hash, reserve, specialised};

/// A slot is zero, or has an entry's index in its low bits and a tag from its hash in the others.
const INDEX_BITS: u32 = 20;
const INDEX_MASK: u32 = (1 << INDEX_BITS) - 1;
/// In place of an index, in a slot that is claimed for a new value.
const CLAIMED: u32 = INDEX_MASK;
pub(super) const MAX_ENTRIES: usize = CLAIMED as usize;
const MIN_SLOTS: usize = 2048;

#[derive(Default)]
pub(super) struct Dictionary {
    hasher: RandomState,
    /// Open addressing, at most half full.
    slots: Vec<u32>,
    entries: Values,
    indices: Vec<u32>,
}

/// Where the search for a value has got to.
#[derive(Clone, Copy)]
struct Probe {
    at: u32,
    tag: u32,
}

impl Dictionary {
    pub fn entries(&self) -> &Values {
        &self.entries
    }

    pub fn into_entries(self) -> Values {
        self.entries
    }

    pub fn indices(&self) -> &[u32] {
        &self.indices
    }

    pub fn clear_indices(&mut self) {
        self.indices.clear();
    }

    pub fn memory(&self) -> usize {
        self.entries.memory() + 4 * (self.slots.capacity() + self.indices.capacity())
    }

    /// What its buffers may grow by, beyond the values themselves, if it is given so many more.
    pub fn growth(&self, values: usize) -> usize {
        let most = self.entries.len() + values;
        let slots = match 2 * most > self.slots.len() {
            true => slots_for(self.slots.len() / 2 + 1) - self.slots.len(),
            false => 0,
        };
        self.entries.growth(values) + 4 * (slots + growth(&self.indices, values))
    }

    pub fn extend(&mut self, values: &Values) {
        let most = self.entries.len() + values.len();
        assert!(most <= MAX_ENTRIES, "the row group should have been closed");
        if 2 * most > self.slots.len() || self.slots.is_empty() {
            specialised!(self.entries.width(), WIDTH => self.grow::<WIDTH>(most));
        }
        let alike = self.entries.len() == 0 || self.entries.width() == values.width();
        specialised!(values.width().filter(|_| alike), WIDTH => self.look_up::<WIDTH>(values));
    }

    fn look_up<const WIDTH: usize>(&mut self, values: &Values) {
        let mut probes = self.probes::<WIDTH>(values, 0..values.len());
        find_slots(&mut self.slots, &mut probes);

        let start = self.indices.len();
        reserve(&mut self.indices, values.len());
        self.indices.resize(start + values.len(), 0);
        let indices = &mut self.indices[start..];
        let new = number::<WIDTH>(&mut self.slots, &probes, &self.entries, indices);
        self.entries.take::<WIDTH>(values, &new);

        // So far only tags have been compared. About one value in 10,000 has met another's.
        let pairs = values.iter::<WIDTH>().zip(&*indices).enumerate();
        let mistaken = pairs
            .filter(|(_, (value, index))| self.entries.get::<WIDTH>(**index as usize) != *value);
        for row in mistaken.map(|(row, _)| row).collect::<Vec<_>>() {
            self.indices[start + row] = self.look_further(values.get::<WIDTH>(row), probes[row]);
        }
    }

    /// Also starts to fetch their slots.
    fn probes<const WIDTH: usize>(&self, values: &Values, rows: Range<usize>) -> Vec<Probe> {
        let (hasher, slots) = (self.hasher.clone(), &self.slots[..]);
        let probe = move |row| {
            let hash = hash(&hasher, values.get::<WIDTH>(row));
            let at = (hash >> 32) as u32 & (slots.len() as u32 - 1);
            prefetch_index(slots, at as usize);
            Probe { at, tag: (hash as u32 & !INDEX_MASK).max(1 << INDEX_BITS) }
        };
        rows.map(probe).collect()
    }

    #[cold]
    fn look_further(&mut self, value: &[u8], Probe { at, tag }: Probe) -> u32 {
        let mut at = at as usize;
        loop {
            at = (at + 1) & (self.slots.len() - 1);
            if self.slots[at] == 0 {
                self.slots[at] = tag | self.entries.len() as u32;
                self.entries.push(value);
            }
            let index = self.slots[at] & INDEX_MASK;
            if self.entries.get::<ANY>(index as usize) == value {
                return index;
            }
        }
    }

    fn grow<const WIDTH: usize>(&mut self, entries: usize) {
        let size = slots_for(entries);
        self.slots = Vec::new();
        self.slots = vec![0; size];
        for start in (0..self.entries.len()).step_by(RUN_VALUES) {
            let rows = start..self.entries.len().min(start + RUN_VALUES);
            for (Probe { at, tag }, index) in
                zip(self.probes::<WIDTH>(&self.entries, rows), start..)
            {
                let mut at = at as usize;
                while self.slots[at] != 0 {
                    at = (at + 1) & (size - 1);
                }
                self.slots[at] = tag | index as u32;
            }
        }
    }
}

/// Small tables grow faster, since each time all entries are hashed again.
fn slots_for(entries: usize) -> usize {
    let factor = if entries < 1 << 15 { 4 } else { 2 };
    (factor * entries).next_power_of_two().max(MIN_SLOTS)
}

/// Moves each probe on to the first slot that has its tag or is empty, and claims the empty ones.
fn find_slots(slots: &mut [u32], probes: &mut [Probe]) {
    let mask = slots.len() as u32 - 1;
    let mut searching: Vec<_> = (0..probes.len() as u32).collect();
    while !searching.is_empty() {
        let mut left = 0;
        for next in 0..searching.len() {
            let row = searching[next];
            let Probe { at, tag } = &mut probes[row as usize];
            let slot = &mut slots[*at as usize];
            *slot = select_unpredictable(*slot == 0, *tag | CLAIMED, *slot);
            let is_taken = *slot & !INDEX_MASK != *tag;
            *at = (*at + u32::from(is_taken)) & mask;
            searching[left] = row;
            left += usize::from(is_taken);
        }
        searching.truncate(left);
    }
}

/// Gives the claimed slots the next indices, reads every row's index, and starts to fetch its entry.
/// Returns the rows that bring a new one.
fn number<const WIDTH: usize>(
    slots: &mut [u32],
    probes: &[Probe],
    entries: &Values,
    indices: &mut [u32],
) -> Vec<u32> {
    let (mut new, mut count) = (vec![0; probes.len()], 0);
    for ((Probe { at, tag }, index), row) in probes.iter().zip(indices).zip(0..) {
        let slot = &mut slots[*at as usize];
        let is_new = *slot & INDEX_MASK == CLAIMED;
        *index = select_unpredictable(is_new, (entries.len() + count) as u32, *slot & INDEX_MASK);
        *slot = tag | *index;
        entries.prefetch::<WIDTH>(*index as usize);
        new[count] = row;
        count += usize::from(is_new);
    }
    new.truncate(count);
    new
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
        for run in numbers.chunks(RUN_VALUES) {
            let bytes = run.iter().flat_map(|number| number.to_le_bytes()).collect();
            dictionary.extend(&Values::of_width(8, bytes));
        }
        assert_eq!(dictionary.entries().len() as u64, DISTINCT);
        for (number, index) in zip(numbers, dictionary.indices()) {
            assert_eq!(dictionary.entries().get::<8>(*index as usize), number.to_le_bytes());
        }
    }
}
