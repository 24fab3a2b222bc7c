//! The hashes that files give their blocks.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

/// One for each row, and the same for a hash as bytes or as hex text in any spelling. Nodes give a
/// hash of zeros to rows that are in no block's body, so that is none.
pub(crate) fn fingerprints(hashes: &ArrayRef) -> Result<Vec<Option<u64>>, ArrowError> {
    let is_text = !hashes.data_type().is_binary();
    let hashes = if is_text { &cast(hashes, &DataType::Utf8View)? } else { hashes };
    let hashes = cast(hashes, &DataType::BinaryView)?;
    let fingerprint = |hash: &[u8]| {
        let digits =
            if is_text { hash.to_ascii_lowercase() } else { const_hex::encode(hash).into_bytes() };
        let first = digits.iter().position(|digit| !b"0x\\\0".contains(digit))?;
        Some(xxh3_64(&digits[first..]))
    };
    let runs = hashes.as_binary_view().iter().dedup_with_count();
    Ok(runs.flat_map(|(rows, it)| std::iter::repeat_n(it.and_then(fingerprint), rows)).collect())
}
