//! Where a hash was seen, and which hashes were seen in several places.

use std::collections::BTreeSet;

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use itertools::Itertools;
use rebundle_columnar::to_text;
use rebundle_model::BundleId;
use rebundle_model::hash_keys::{Repeat, Repeats};
use rebundle_model::layout::Digest;
use xxhash_rust::xxh3::xxh3_128;

/// A bit for each side of a join. A group's rows are on both, since each meets the others.
pub const BOTH_SIDES: u8 = 0b11;
/// The hash is also in another block of the same bundle.
const SPREAD: u8 = 0b100;
const FLAG_BITS: u32 = 3;
/// An [`Entry`] can count so many blocks.
const ENTRY_BLOCKS: u64 = 1 << (u32::BITS - FLAG_BITS);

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
    pub fn new(fingerprint: u128, block: u64, sides: u8) -> Self {
        Self { high: (fingerprint >> 64) as u64, low: fingerprint as u32, block, flags: sides }
    }

    pub fn fingerprint(self) -> Digest {
        Digest(u128::from(self.high) << 64 | u128::from(self.low))
    }

    /// With the block that the entry counts from.
    pub fn entry(self) -> (u64, Entry) {
        let offset = self.block % ENTRY_BLOCKS;
        let rest = u64::from(self.low) << 32 | offset << FLAG_BITS | u64::from(self.flags);
        (self.block - offset, Entry(u128::from(self.high) << 64 | u128::from(rest)))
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

/// A [`Sighting`] as it is stored, with only the low bits of its block.
#[derive(Clone, Copy)]
pub struct Entry(u128);

impl Entry {
    pub const BYTES: usize = size_of::<Self>();

    pub fn prefix(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub fn sighting(self, first_block: u64) -> Sighting {
        let block = first_block + u64::from(self.0 as u32 >> FLAG_BITS);
        let flags = self.0 as u8 & (BOTH_SIDES | SPREAD);
        Sighting { high: self.prefix(), low: (self.0 >> 32) as u32, block, flags }
    }

    /// As [`Sighting::absorb`].
    pub fn absorb(&mut self, other: Self, first_block: u64) -> bool {
        if self.prefix() != other.prefix() {
            return false;
        }
        let mut own = self.sighting(first_block);
        let is_alike = own.absorb(other.sighting(first_block));
        *self = own.entry().1;
        is_alike
    }

    pub fn encode(self) -> [u8; Self::BYTES] {
        self.0.to_le_bytes()
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        Self(u128::from_le_bytes(*bytes))
    }
}

/// Sorts them, and leaves one for each hash and bundle.
pub fn condense(sightings: &mut Vec<Sighting>) {
    // One integer is compared without a branch.
    sightings.sort_unstable_by_key(|it| it.high);
    sightings.chunk_by_mut(|a, b| a.high == b.high).for_each(<[_]>::sort_unstable);
    sightings.dedup_by(|later, kept| kept.absorb(*later));
}

/// Takes [condensed](condense) sightings. Only a hash that is on both sides counts.
pub fn repeats(sightings: &[Sighting]) -> Repeats {
    let (mut repeats, mut bundles) = (Repeats::default(), BTreeSet::new());
    for of_one in sightings.chunk_by(|a, b| a.fingerprint() == b.fingerprint()) {
        let flags = of_one.iter().fold(0, |flags, it| flags | it.flags);
        if flags & BOTH_SIDES != BOTH_SIDES {
            continue;
        }
        repeats.is_any_in_two_blocks |= of_one.len() > 1 || flags & SPREAD != 0;
        if let [first, second, ..] = of_one {
            let bundle = |it: &Sighting| BundleId::of_block(it.block);
            let (fingerprint, two) = (first.fingerprint(), [first, second].map(bundle));
            repeats.example.get_or_insert(Repeat { fingerprint, bundles: two });
            bundles.extend(of_one.iter().map(bundle));
        }
    }
    Repeats { bundles: bundles.into_iter().collect(), ..repeats }
}

#[cfg(test)]
mod tests {
    use super::*;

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
}
