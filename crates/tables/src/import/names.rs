//! The blocks that a file's name says it stands for.
//!
//! A range read wrongly would turn a gap into an empty bundle, so only extractors' known forms
//! count, and dates and shard numbers never do.

use std::sync::LazyLock;

use rebundle_model::{BUNDLE_BLOCKS, BlockRange};
use regex::Regex;

/// Two numbers that are further apart are no range of blocks, but timestamps or a mistake.
pub const MAX_BLOCKS: u64 = 100_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Named {
    pub blocks: BlockRange,
    /// Nothing follows the range, such as a part number: the file claims all rows of those blocks.
    pub sole: bool,
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("the pattern is valid")
}

/// cryo: `ethereum__logs__17000000_to_17000999.parquet`.
static TO: LazyLock<Regex> = LazyLock::new(|| pattern(r"([0-9]+)_to_([0-9]+)([^/.]*)[^/]*$"));
/// Substreams: `0010000000-0010010000.parquet`, also after a word: `logs_1000_1999.parquet`.
static PAIR: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?:^|/)([A-Za-z][A-Za-z_-]*[_-])?([0-9]+)[_-]([0-9]+)\.[^/]*$"));
/// SQD: `0017881390-0017882786-32ee9457/logs.parquet`.
static FOLDER: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?:^|/)([0-9]{10})-([0-9]{10})(?:-[0-9a-f]+)?/[^/]*$"));
/// Xatu: `1000/50000.parquet`, the blocks in each file and then the first one. A folder with a
/// larger number is named for a block or a time.
static SIZED: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?:^|/)(1000|10000)/(0|[1-9][0-9]*)\.[^/]*$"));
/// `20240131`, which could as well be a block of Ethereum's.
static DATE: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^20[0-9]{2}(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])$"));

pub fn parse(path: &str) -> Option<Named> {
    if let Some((_, [first, last, suffix])) = TO.captures(path).map(|found| found.extract()) {
        return Some(Named { blocks: between(first, last)?, sole: suffix.is_empty() });
    }
    let blocks = if let Some(found) = FOLDER.captures(path) {
        between(&found[1], &found[2])?
    } else if let Some(found) = PAIR.captures(path) {
        let word = found.get(1).map_or("", |word| word.as_str());
        let is_shard = ["part", "shard", "chunk"].iter().any(|shard| word.contains(shard));
        between(&found[2], &found[3]).filter(|_| !is_shard && found[3].len() >= 3)?
    } else {
        let (_, [size, start]) = SIZED.captures(path)?.extract();
        let (size, start): (u64, u64) = (size.parse().ok()?, start.parse().ok()?);
        start.is_multiple_of(size).then_some(BlockRange { start, end: start.checked_add(size)? })?
    };
    Some(Named { blocks, sole: true })
}

fn between(first: &str, last: &str) -> Option<BlockRange> {
    if DATE.is_match(first) && DATE.is_match(last) {
        return None;
    }
    let (start, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
    let exclusive = last.is_multiple_of(BUNDLE_BLOCKS) && last > start;
    let end = if exclusive { last } else { last.checked_add(1)? };
    (start < end && end - start <= MAX_BLOCKS).then_some(BlockRange { start, end })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extractors_names_give_their_blocks() {
        for (path, start, end, sole) in [
            ("a/ethereum__logs__17000000_to_17000999.parquet", 17_000_000, 17_001_000, true),
            ("logs__00001000_to_00002000.snappy.parquet", 1000, 2000, true),
            ("0000001000_to_0000001999_part000003.parquet", 1000, 2000, false),
            ("swaps/0010000000-0010010000.parquet", 10_000_000, 10_010_000, true),
            ("logs_0_999.parquet", 0, 1000, true),
            ("0017881390/0017881390-0017882786-32ee9457/logs.parquet", 17881390, 17882787, true),
            ("canonical_execution_logs/1000/50000.parquet", 50_000, 51_000, true),
        ] {
            assert_eq!(parse(path), Some(Named { blocks: BlockRange { start, end }, sole }));
        }
    }

    #[test]
    fn dates_and_shard_numbers_give_none() {
        for path in [
            "date=2024-01-15/part-00000-12345678-1234-4abc-c000.snappy.parquet",
            "part-00001-00128.parquet",
            "2024-01-15.parquet",
            "logs_01-15.parquet",
            "2024/000000000000.parquet",
            "logs/9f2c/015000000-3fa9.parquet",
            "data_0.parquet",
            "logs_20240101_to_20240131.parquet",
            "20231201-20240101.parquet",
            "1700000000000/0.parquet",
            "18000000/0.parquet",
            "0_to_99999999999999999999999.parquet",
        ] {
            assert_eq!(parse(path), None, "{path}");
        }
    }
}
