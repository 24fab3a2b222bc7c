//! A hash index in a file, from a key to its rows in the order in which they were written.
//!
//! | Part | Holds |
//! |---|---|
//! | Header | The most rows that one key has |
//! | Slots, a power of two, at most two thirds full | Half of a key's hash, and its first row. Zero is empty |
//! | Ends, only if a key has several rows | For each slot, where its rows end among the members |
//! | Members, likewise | The rows of each slot's key, end to end |
//!
//! Every number takes four bytes.

use std::fs::File;
use std::io::{self, Read};
use std::iter::zip;
use std::path::Path;

use arrow::array::{Array, BinaryArray};
use arrow::buffer::Buffer;
use memmap2::MmapMut;
use xxhash_rust::xxh3::xxh3_64;

use super::rows::{number, place};

/// Keeps the slots aligned, so that none lies in two cache lines.
const HEADER_WORDS: usize = 2;

#[derive(Debug)]
pub struct Index {
    file: Buffer,
    keys: Vec<BinaryArray>,
    slots: usize,
}

/// The slots, and the keys that their rows have.
#[derive(Clone, Copy)]
struct Table<'a> {
    slots: &'a [[u32; 2]],
    keys: &'a [BinaryArray],
}

impl<'a> Table<'a> {
    fn home(self, hash: u64) -> usize {
        hash as usize & (self.slots.len() - 1)
    }

    #[inline(always)]
    fn key(self, row: u32) -> &'a [u8] {
        let (batch, at) = place(row);
        self.keys[batch].value(at)
    }

    /// The slot that holds `key`, or the empty one that would.
    fn find(self, key: &[u8], hash: u64) -> Result<usize, usize> {
        self.search(hash, |row| same(self.key(row), key))
    }

    /// The first slot with this hash whose row `is_wanted`, or the empty one that ends the search.
    #[inline(always)]
    fn search(self, hash: u64, is_wanted: impl Fn(u32) -> bool) -> Result<usize, usize> {
        let mut slot = self.home(hash);
        loop {
            match self.slots[slot] {
                [0, _] => return Err(slot),
                [its_tag, row] if its_tag == tag(hash) && is_wanted(row) => return Ok(slot),
                _ => slot = (slot + 1) & (self.slots.len() - 1),
            }
        }
    }
}

/// At a width that the compiler knows, hashing an address takes no branch.
#[inline(always)]
fn hash(key: &[u8]) -> u64 {
    match key.as_array::<20>() {
        Some(address) => xxh3_64(address),
        None => xxh3_64(key),
    }
}

fn tag(hash: u64) -> u32 {
    (hash >> 32) as u32 | 1
}

/// At a width that the compiler knows, comparing two addresses is no call and no branch.
#[inline(always)]
fn same(a: &[u8], b: &[u8]) -> bool {
    match (a.as_array::<20>(), b.as_array::<20>()) {
        (Some(a), Some(b)) => zip(a, b).fold(0, |any, (a, b)| any | (a ^ b)) == 0,
        _ => a == b,
    }
}

fn count(keys: &[BinaryArray]) -> usize {
    keys.iter().map(|keys| keys.len() - keys.null_count()).sum()
}

fn slot_count(keys: &[BinaryArray]) -> usize {
    (count(keys) * 3 / 2 + 1).next_power_of_two()
}

fn numbered(keys: &[BinaryArray]) -> impl Iterator<Item = (u32, &[u8])> {
    keys.iter().enumerate().flat_map(|(batch, keys)| {
        keys.iter().enumerate().filter_map(move |(at, key)| Some((number(batch, at), key?)))
    })
}

/// Adds zeros to the file, and maps all of it. They are written, since a full disk would otherwise
/// show as a signal.
#[allow(unsafe_code)]
fn grow(mut file: &File, words: usize) -> io::Result<MmapMut> {
    io::copy(&mut io::repeat(0).take(4 * words as u64), &mut file)?;
    // SAFETY: the file's entry is locked for this slot alone, and its last mapping is gone.
    unsafe { MmapMut::map_mut(file) }
}

impl Index {
    pub fn least_bytes(keys: &[BinaryArray]) -> u64 {
        8 * slot_count(keys) as u64
    }

    pub fn write(path: &Path, keys: &[BinaryArray]) -> io::Result<()> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        let size = slot_count(keys);
        let mut map = grow(&file, HEADER_WORDS + 2 * size)?;
        let (header, slots) =
            bytemuck::cast_slice_mut::<_, u32>(&mut map).split_at_mut(HEADER_WORDS);
        let (slots, mut distinct) = (slots.as_chunks_mut().0, 0);
        for (row, key) in numbered(keys) {
            let hash = hash(key);
            if let Err(empty) = (Table { slots, keys }).find(key, hash) {
                slots[empty] = [tag(hash), row];
                distinct += 1;
            }
        }
        header[0] = distinct.min(1) as u32;
        if distinct == count(keys) {
            return Ok(());
        }

        drop(map);
        let mut map = grow(&file, size + count(keys))?;
        let (header, rest) =
            bytemuck::cast_slice_mut::<_, u32>(&mut map).split_at_mut(HEADER_WORDS);
        let (slots, rest) = rest.split_at_mut(2 * size);
        let (table, (ends, members)) =
            (Table { slots: slots.as_chunks().0, keys }, rest.split_at_mut(size));
        let slot_of = |key| table.find(key, hash(key)).expect("every key has a slot");
        numbered(keys).for_each(|(_, key)| ends[slot_of(key)] += 1);
        header[0] = ends.iter().copied().max().unwrap_or(0);
        // Each end starts at its slot's start, and moves on with every member.
        ends.iter_mut().fold(0, |start, end| start + std::mem::replace(end, start));
        for (row, key) in numbered(keys) {
            let end = &mut ends[slot_of(key)];
            members[*end as usize] = row;
            *end += 1;
        }
        Ok(())
    }

    /// Takes the keys that the file was written for.
    pub fn new(file: Buffer, keys: Vec<BinaryArray>) -> Self {
        Self { slots: slot_count(&keys), file, keys }
    }

    pub fn most_rows_per_key(&self) -> usize {
        self.file.typed_data::<u32>()[0] as usize
    }

    pub fn has_null_key(&self) -> bool {
        self.keys.iter().any(|keys| keys.null_count() > 0)
    }

    /// The rows that have each of these keys.
    pub fn find<'a>(&'a self, keys: &BinaryArray) -> Vec<&'a [u32]> {
        let words = &self.file.typed_data::<u32>()[HEADER_WORDS..];
        let (slots, rest) = words.split_at(2 * self.slots);
        let table = Table { slots: slots.as_chunks().0, keys: &self.keys };
        let (ends, members) = rest.split_at(self.slots.min(rest.len()));
        let rows_of = |slot: usize| match ends.get(slot) {
            None => &table.slots[slot][1..],
            Some(end) => {
                let start = slot.checked_sub(1).map_or(0, |before| ends[before]);
                &members[start as usize..*end as usize]
            }
        };
        // Each pass has one read that may miss the cache, and no branch on it that is hard to
        // predict. So many rows' reads overlap.
        let hashes: Vec<_> = (0..keys.len()).map(|at| hash(keys.value(at))).collect();
        let firsts: Vec<_> = hashes.iter().map(|hash| table.slots[table.home(*hash)]).collect();
        let likely = |(hash, first): (&u64, [u32; 2])| match first[0] == tag(*hash) {
            true => Ok(table.home(*hash)),
            false => table.search(*hash, |_| true),
        };
        let likely: Vec<_> = zip(&hashes, firsts).map(likely).map(Result::ok).collect();
        let key_of = |slot: usize| table.key(table.slots[slot][1]);
        let theirs: Vec<_> = likely.iter().map(|slot| slot.map_or(&[][..], key_of)).collect();
        let equal: Vec<_> = zip(0.., theirs).map(|(at, it)| same(it, keys.value(at))).collect();
        let found = |at: usize| match likely[at].filter(|_| keys.is_valid(at)) {
            Some(_) if !equal[at] => table.find(keys.value(at), hashes[at]).ok(),
            slot => slot,
        };
        (0..keys.len()).map(|at| found(at).map_or(&[][..], rows_of)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn index(batches: &[&[Option<&str>]]) -> Index {
        let keys: Vec<BinaryArray> =
            batches.iter().map(|it| it.iter().copied().collect()).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        Index::write(file.path(), &keys).unwrap();
        Index::new(Buffer::from_slice_ref(std::fs::read(file.path()).unwrap()), keys)
    }

    #[test]
    fn a_key_finds_all_its_rows_in_order_and_null_finds_none() {
        let asked: BinaryArray = [Some("a"), Some(""), None, Some("c")].into_iter().collect();
        let repeated = index(&[&[Some("a"), None, Some("")], &[Some("b"), Some("a")]]);
        assert_eq!(repeated.find(&asked), [&[0, number(1, 1)][..], &[2], &[], &[]]);
        assert_eq!((repeated.most_rows_per_key(), repeated.has_null_key()), (2, true));
        let unique = index(&[&[Some("c"), Some("")]]);
        assert_eq!(unique.find(&asked), [&[][..], &[1], &[], &[0]]);
        assert_eq!((unique.most_rows_per_key(), unique.has_null_key()), (1, false));
        assert!(index(&[]).find(&asked).iter().all(|rows| rows.is_empty()));
    }
}
