//! Finds the hashes that are in several bundles, among more than memory holds.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use itertools::{Either, Itertools};
use rebundle_columnar::{ScratchFile, to_text};
use rebundle_model::BundleId;
use xxhash_rust::xxh3::xxh3_64;

/// A bit for each side of a join. A group's rows are on both, since each meets the others.
pub const BOTH_SIDES: u8 = 0b11;
const ENTRY_BYTES: usize = size_of::<u128>();

/// Equal for every spelling of one hash, and seldom for two hashes.
pub fn fingerprints(hashes: &dyn Array) -> Result<Vec<Option<u64>>, ArrowError> {
    let bytes = match hashes.data_type() {
        ty if ty.is_binary() || ty.is_string() => cast(hashes, &DataType::BinaryView)?,
        _ => cast(&to_text(hashes)?, &DataType::BinaryView)?,
    };
    let of_bytes =
        |bytes: &[u8]| xxh3_64(&bytes[bytes.iter().take_while(|it| **it == 0).count()..]);
    let fingerprint = |hash: &[u8]| {
        let digits = hash.strip_prefix(b"0x").or(hash.strip_prefix(b"0X")).unwrap_or(hash);
        if digits.iter().all(u8::is_ascii_hexdigit) {
            let whole = [&b"0"[..digits.len() % 2], digits].concat();
            return of_bytes(&const_hex::decode(whole).expect("pairs of hex digits"));
        }
        match hash.is_ascii() {
            true => of_bytes(&hash.to_ascii_lowercase()),
            false => of_bytes(hash),
        }
    };
    Ok(bytes.as_binary_view().iter().map(|hash| hash.map(fingerprint)).collect())
}

/// Each entry is a fingerprint, a bundle and its sides, from the highest bits down.
pub struct Sightings {
    scratch: PathBuf,
    room: usize,
    held: Vec<u128>,
    sorted_runs: Vec<ScratchFile>,
}

impl Sightings {
    pub fn new(scratch: &Path, memory: usize) -> Self {
        let room = (memory / ENTRY_BYTES).max(1);
        let held = Vec::with_capacity(room);
        Self { scratch: scratch.to_owned(), room, held, sorted_runs: Vec::new() }
    }

    pub fn add(&mut self, fingerprint: u64, bundle: BundleId, sides: u8) -> io::Result<()> {
        let entry = u128::from(fingerprint) << 64 | u128::from(bundle.0) << 2 | u128::from(sides);
        if self.held.last() == Some(&entry) {
            return Ok(());
        }
        if self.held.len() == self.room {
            let run = ScratchFile::new_in(&self.scratch)?;
            let mut writer = run.writer()?;
            self.held.sort_unstable();
            self.held.drain(..).dedup().try_for_each(|it| writer.write_all(&it.to_le_bytes()))?;
            writer.flush()?;
            self.sorted_runs.push(run);
        }
        self.held.push(entry);
        Ok(())
    }

    /// Shows `visit` each fingerprint that is on both sides and in several bundles, with those.
    pub fn repeats(mut self, mut visit: impl FnMut(u64, &[BundleId])) -> io::Result<()> {
        self.held.sort_unstable();
        let mut runs = vec![Either::Left(self.held.into_iter().map(Ok))];
        for run in &self.sorted_runs {
            let (mut reader, mut entry) = (run.reader()?, [0; ENTRY_BYTES]);
            let read = move |_| reader.read_exact(&mut entry).map(|()| u128::from_le_bytes(entry));
            runs.push(Either::Right((0..run.bytes() / ENTRY_BYTES as u64).map(read)));
        }
        let merged = runs.into_iter().kmerge_by(|a, b| a.as_ref().ok() < b.as_ref().ok());
        merged.process_results(|entries| {
            let mut bundles = Vec::new();
            for (fingerprint, entries) in &entries.chunk_by(|entry| (entry >> 64) as u64) {
                let mut sides = 0;
                bundles.clear();
                let entries = entries.inspect(|entry| sides |= *entry as u8 & BOTH_SIDES);
                bundles.extend(entries.map(|entry| BundleId(entry as u64 >> 2)).dedup());
                if sides == BOTH_SIDES && bundles.len() > 1 {
                    visit(fingerprint, &bundles);
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_are_found_across_scratch_files() {
        let folder = tempfile::tempdir().unwrap();
        let mut seen = Sightings::new(folder.path(), 100 * ENTRY_BYTES);
        for n in (0..1000).chain(0..1000) {
            seen.add(n * 7 % 1000, BundleId(n / 10), 1).unwrap();
        }
        // Only the first is on the other side and in another bundle.
        for (fingerprint, bundle, sides) in [(7, u64::MAX / 1000, 2), (14, 0, 2), (21, 50, 1)] {
            seen.add(fingerprint, BundleId(bundle), sides).unwrap();
        }
        assert_eq!(folder.path().read_dir().unwrap().count(), 20);
        let mut found = Vec::new();
        seen.repeats(|fingerprint, bundles| found.push((fingerprint, bundles.to_vec()))).unwrap();
        assert_eq!(found, [(7, vec![BundleId(0), BundleId(u64::MAX / 1000)])]);
    }
}
