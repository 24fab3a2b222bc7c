//! Finds the hashes that are in several places, among more than memory holds.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::thread;

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use itertools::{Either, Itertools};
use parking_lot::Mutex;
use rebundle_columnar::{ScratchFile, to_text};
use rebundle_model::BundleId;
use rebundle_model::hash_keys::{BUCKETS, Repeat, Repeats};
use rebundle_model::layout::Digest;
use xxhash_rust::xxh3::xxh3_128;

/// A bit for each side of a join. A group's rows are on both, since each meets the others.
pub const BOTH_SIDES: u8 = 0b11;
/// The hash is also in another block of the same bundle.
const SPREAD: u8 = 0b100;
const SORTING_THREADS: usize = 4;

/// Equal for every spelling of one hash.
pub fn fingerprints(hashes: &dyn Array) -> Result<Vec<Option<u128>>, ArrowError> {
    let bytes = match hashes.data_type() {
        ty if ty.is_binary() || ty.is_string() => cast(hashes, &DataType::BinaryView)?,
        _ => cast(&to_text(hashes)?, &DataType::BinaryView)?,
    };
    let of_bytes =
        |bytes: &[u8]| xxh3_128(&bytes[bytes.iter().take_while(|it| **it == 0).count()..]);
    let fingerprint = |hash: &[u8]| {
        let digits = hash.strip_prefix(b"0x").or(hash.strip_prefix(b"0X")).unwrap_or(hash);
        // For the usual width. Testing its digits one by one took two fifths of an index's time.
        let mut word = [0; 32];
        if digits.len() == 2 * word.len() && const_hex::decode_to_slice(digits, &mut word).is_ok() {
            return of_bytes(&word);
        }
        if digits.iter().all(u8::is_ascii_hexdigit) {
            let whole = [&b"0"[..digits.len() % 2], digits].concat();
            return of_bytes(&const_hex::decode(whole).expect("pairs of hex digits"));
        }
        match hash.is_ascii() {
            true => of_bytes(&hash.to_ascii_lowercase()),
            false => of_bytes(hash),
        }
    };
    // A transaction's logs or traces lie together.
    let mut found = Vec::with_capacity(bytes.len());
    for (rows, hash) in bytes.as_binary_view().iter().dedup_with_count() {
        found.extend(std::iter::repeat_n(hash.map(fingerprint), rows));
    }
    Ok(found)
}

/// A hash in a block. It keeps 96 bits of the fingerprint: with 64, a chain of five billion
/// transactions would more likely than not seem to repeat one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sighting {
    high: u64,
    low: u32,
    block: u64,
    flags: u8,
}

impl Sighting {
    pub const BYTES: usize = 21;

    pub fn new(fingerprint: u128, block: u64, sides: u8) -> Self {
        Self { high: (fingerprint >> 64) as u64, low: fingerprint as u32, block, flags: sides }
    }

    pub fn fingerprint(self) -> Digest {
        Digest(u128::from(self.high) << 64 | u128::from(self.low))
    }

    /// It rises with the order.
    pub fn bucket(self) -> u64 {
        self.high >> (u64::BITS - BUCKETS.ilog2())
    }

    pub fn encode(self) -> [u8; Self::BYTES] {
        let mut bytes = [self.flags; Self::BYTES];
        bytes[..8].copy_from_slice(&self.high.to_le_bytes());
        bytes[8..12].copy_from_slice(&self.low.to_le_bytes());
        bytes[12..20].copy_from_slice(&self.block.to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let long = |at: usize| u64::from_le_bytes(std::array::from_fn(|n| bytes[at + n]));
        Self { high: long(0), low: long(8) as u32, block: long(12), flags: bytes[20] }
    }

    /// Takes in `other` if that is the same hash in the same bundle.
    pub fn absorb(&mut self, other: Self) -> bool {
        let is_alike = (self.high, self.low) == (other.high, other.low)
            && BundleId::of_block(self.block) == BundleId::of_block(other.block);
        if is_alike {
            self.flags |= other.flags | if self.block == other.block { 0 } else { SPREAD };
        }
        is_alike
    }
}

/// Sightings in memory. Each bucket is sorted apart, so that it mostly fits a core's cache.
pub struct Buckets {
    each: Vec<Vec<Sighting>>,
    pub entries: usize,
}

impl Default for Buckets {
    fn default() -> Self {
        Self { each: vec![Vec::new(); BUCKETS as usize], entries: 0 }
    }
}

impl Buckets {
    pub fn add(&mut self, sighting: Sighting) {
        self.each[sighting.bucket() as usize].push(sighting);
        self.entries += 1;
    }

    /// Each bucket's, sorted, with one for each hash and bundle.
    pub fn take(&mut self) -> Vec<Vec<Sighting>> {
        let mut each = std::mem::take(self).each;
        let unsorted = Mutex::new(each.iter_mut());
        let condense = || {
            for bucket in std::iter::from_fn(|| unsorted.lock().next()) {
                // One integer is compared without a branch.
                bucket.sort_unstable_by_key(|it| it.high);
                bucket.chunk_by_mut(|a, b| a.high == b.high).for_each(<[_]>::sort_unstable);
                bucket.dedup_by(|later, kept| kept.absorb(*later));
            }
        };
        thread::scope(|scope| (0..SORTING_THREADS).for_each(|_| _ = scope.spawn(condense)));
        each
    }
}

/// Whether these, which are all that one hash has, may show it in several blocks.
fn may_repeat(sightings: &&[Sighting]) -> bool {
    !matches!(sightings, [only] if only.flags & SPREAD == 0)
}

pub struct Sightings {
    scratch: PathBuf,
    room: usize,
    held: Buckets,
    sorted_runs: Vec<ScratchFile>,
}

impl Sightings {
    pub fn new(scratch: &Path, memory: usize) -> Self {
        let room = (memory / size_of::<Sighting>()).max(1);
        let held = Buckets::default();
        Self { scratch: scratch.to_owned(), room, held, sorted_runs: Vec::new() }
    }

    pub fn add(&mut self, sighting: Sighting) -> io::Result<()> {
        if self.held.entries == self.room {
            let run = ScratchFile::new_in(&self.scratch)?;
            let mut writer = run.writer()?;
            self.held.take().iter().flatten().try_for_each(|it| writer.write_all(&it.encode()))?;
            writer.flush()?;
            self.sorted_runs.push(run);
        }
        self.held.add(sighting);
        Ok(())
    }

    /// Only a hash that is on both sides counts.
    pub fn repeats(mut self) -> io::Result<Repeats> {
        let held = self.held.take();
        let hashes = held.iter().flat_map(|it| it.chunk_by(|a, b| a.high == b.high));
        let telling = hashes.filter(|it| !self.sorted_runs.is_empty() || may_repeat(it));
        let mut runs = vec![Either::Left(telling.flatten().copied().map(Ok))];
        for run in &self.sorted_runs {
            let (mut reader, mut entry) = (run.reader()?, [0; Sighting::BYTES]);
            let read = move |_| reader.read_exact(&mut entry).map(|()| Sighting::decode(&entry));
            runs.push(Either::Right((0..run.bytes() / Sighting::BYTES as u64).map(read)));
        }
        let merged = runs.into_iter().kmerge_by(|a, b| a.as_ref().ok() < b.as_ref().ok());
        merged.process_results(|sightings| {
            let (mut repeats, mut bundles) = (Repeats::default(), BTreeSet::new());
            let mut blocks = Vec::new();
            for (fingerprint, sightings) in &sightings.chunk_by(|it| it.fingerprint()) {
                let mut flags = 0;
                blocks.clear();
                blocks.extend(sightings.inspect(|it| flags |= it.flags).map(|it| it.block).dedup());
                if flags & BOTH_SIDES != BOTH_SIDES {
                    continue;
                }
                repeats.is_any_in_two_blocks |= blocks.len() > 1 || flags & SPREAD != 0;
                let its_bundles = || blocks.iter().copied().map(BundleId::of_block).dedup();
                if let Some(two) = its_bundles().next_array() {
                    repeats.example.get_or_insert(Repeat { fingerprint, bundles: two });
                    bundles.extend(its_bundles());
                }
            }
            Repeats { bundles: bundles.into_iter().collect(), ..repeats }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn repeats(others: &[(u128, u64, u8)]) -> Repeats {
        let folder = tempfile::tempdir().unwrap();
        let mut seen = Sightings::new(folder.path(), 100 * size_of::<Sighting>());
        for n in (0..1000).chain(0..1000) {
            seen.add(Sighting::new((n * 7 % 1000).into(), n / 10 * 1000, 1)).unwrap();
        }
        for &(fingerprint, block, sides) in others {
            seen.add(Sighting::new(fingerprint, block, sides)).unwrap();
        }
        assert_eq!(folder.path().read_dir().unwrap().count(), 20);
        seen.repeats().unwrap()
    }

    #[test]
    fn a_hash_has_one_fingerprint_in_any_width_and_spelling() {
        let bytes = [&[0][..], &[0xab; 31]].concat();
        let (full, short) = (const_hex::encode(&bytes), const_hex::encode(&bytes[1..]));
        let texts =
            [format!("0x{full}"), full.to_uppercase(), format!("0x0{short}"), short.clone()];
        let others = [format!("0x0x{short}"), format!("0g{short}")];
        let all = texts.iter().chain(&others).map(String::as_bytes).chain([&bytes[..]]);
        let found = fingerprints(&arrow::array::BinaryArray::from_iter_values(all)).unwrap();
        let is_it = found.iter().map(|it| *it == Some(xxh3_128(&bytes[1..]))).collect_vec();
        assert_eq!(is_it, [true, true, true, true, false, false, true]);
    }

    #[test]
    fn repeats_are_found_across_scratch_files() {
        // Only the first is on the other side and in another bundle.
        let found = repeats(&[(7, u64::MAX / 2, 2), (14, 0, 2), (21, 50_000, 1)]);
        let bundles = [BundleId(0), BundleId::of_block(u64::MAX / 2)];
        assert_eq!(found.example, Some(Repeat { fingerprint: Digest(7), bundles }));
        assert_eq!(found.bundles, bundles.into_iter().collect());
    }

    #[test]
    fn a_hash_in_two_blocks_of_one_bundle_is_told_apart() {
        assert_eq!(repeats(&[(14, 0, 2), (21, 50_000, 1)]), Repeats::default());
        let spread = Repeats { is_any_in_two_blocks: true, ..Repeats::default() };
        assert_eq!(repeats(&[(14, 1, 2)]), spread);
        assert_eq!(repeats(&[(5000, 1, 1), (5000, 2, 2)]), spread);
    }
}
