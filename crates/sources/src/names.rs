//! The blocks that a file's name says it stands for.
//!
//! A range read wrongly would turn a gap into an empty bundle, so only extractors' known forms
//! count, and dates and shard numbers never do.

use std::sync::LazyLock;

use rebundle_model::layout::UploadKey;
use rebundle_model::table::SourceFile;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange};
use regex::Regex;

use crate::shards::exports::is_a_share;

/// Two numbers that are further apart are no range of blocks, but timestamps or a mistake.
pub const MAX_BLOCKS: u64 = 100_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Named<'a> {
    pub blocks: BlockRange,
    /// Its last number is a multiple of 1,000, and was taken as exclusive. It is inclusive after all if the next
    /// name begins one block later.
    pub has_round_end: bool,
    /// It names a part or a partition too, so other files may hold rows of the same blocks.
    pub is_part: bool,
    /// That number, if it is as bare as in `_2`. Copies are named so too, but none is `_0`.
    pub bare_number: Option<u64>,
    /// What the name says the rows are, such as `ethereum__logs__`.
    pub dataset: &'a str,
    /// What follows the range.
    pub rest: &'a str,
}

impl Named<'_> {
    /// A name beside its own `path` for a file that has only its rows of these blocks.
    pub fn within(&self, blocks: BlockRange, path: &str) -> String {
        let (start, end) = (self.blocks.start.max(blocks.start), self.blocks.end.min(blocks.end));
        let last = if self.has_round_end && end == self.blocks.end { end } else { end - 1 };
        let (folder, range) =
            (path.rsplit_once('/').map_or(".", |it| it.0), format!("{start}_to_{last}"));
        match split_at_to(path).is_some() {
            true => format!("{folder}/{}{range}{}", self.dataset, self.rest),
            false if self.rest.is_empty() => format!("{folder}/{range}.parquet"),
            false => format!("{folder}/{range}{}", self.rest),
        }
    }
}

/// Whether a listed file has rows from that block on, or its name says that it may.
pub fn reaches(file: &SourceFile, block: u64) -> bool {
    span(file).end > block
}

/// As much as is recorded.
pub(crate) fn path(file: &SourceFile) -> &str {
    file.origin.name.as_ref().unwrap_or(&file.key)
}

/// As the user knows it.
pub fn shown(file: &SourceFile) -> String {
    let local = file.origin.name.clone().filter(|_| UploadKey::parse(&file.key).is_some());
    local.unwrap_or_else(|| format!("s3://{}/{}", file.bucket, file.key))
}

/// The blocks of a listed file's rows and of its name.
pub fn span(file: &SourceFile) -> BlockRange {
    let named = parse(path(file)).map(|it| it.blocks).filter(|it| it.overlaps(file.blocks));
    let BlockRange { start, end } = named.unwrap_or(file.blocks);
    BlockRange { start: start.min(file.blocks.start), end: end.max(file.blocks.end) }
}

/// Those that are no shard or partition. Neighbours may be cut inside a block.
pub fn alone<'a>(
    files: impl Iterator<Item = &'a SourceFile>,
) -> impl Iterator<Item = &'a SourceFile> {
    let inner = |it: BlockRange| BlockRange { end: (it.start + 2).max(it.end) - 1, ..it };
    let mut files = Vec::from_iter(files.map(|it| (inner(span(it)), it)));
    files.sort_by_key(|it| it.0);
    let (mut overlaps, mut reach) = (Vec::new(), 0);
    for (blocks, _) in &files {
        overlaps.push(BlockRange { end: blocks.end.min(reach), ..*blocks });
        reach = reach.max(blocks.end);
    }
    let shared = rebundle_model::BlockSet::from(overlaps);
    files.retain(|(blocks, file)| !shared.overlaps(*blocks) && !is_a_share(path(file)));
    files.into_iter().map(|it| it.1)
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("the pattern is valid")
}

/// cryo: `ethereum__logs__17000000_to_17000999.parquet`. Gives the range's numbers, and what is
/// on either side. Every import parses all of a source's names, and a pattern's groups are slow.
fn split_at_to(path: &str) -> Option<[&str; 4]> {
    let name = path.rsplit('/').next()?;
    let (is_digit, is_word) =
        (|it: char| it.is_ascii_digit(), |it: char| it.is_ascii_alphanumeric());
    let ranges = name.match_indices("_to_").filter_map(|(at, to)| {
        let (before, after) = (&name[..at], &name[at + to.len()..]);
        let (dataset, rest) =
            (before.trim_end_matches(is_digit), after.trim_start_matches(is_digit));
        let (first, last) = (&before[dataset.len()..], &after[..after.len() - rest.len()]);
        let is_apart = !dataset.ends_with(is_word) && !rest.starts_with(is_word);
        (is_apart && !first.is_empty() && !last.is_empty()).then_some([dataset, first, last, rest])
    });
    // Of several, the one that begins the name counts, or else the last.
    ranges.max_by_key(|[dataset, ..]| dataset.is_empty())
}

/// Substreams: `0010000000-0010010000.parquet`.
static PAIR: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?:^|/)(0[0-9]{9})-(0[0-9]{9})(|[^/[:alnum:]][^/]*)$"));
/// SQD: `0017881390-0017882786-32ee9457/logs.parquet`, with the last block and a piece of its hash,
/// which need not be hex.
static FOLDER: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?:^|/)(0[0-9]{9})-(0[0-9]{9})(|-[[:alnum:]]+)/([^/]*)$"));
/// Xatu: `1000/50000.parquet`, the blocks in each file and then the first one. A folder with a
/// larger number is named for a block or a time.
static SIZED: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?:^|/)(1000|10000)/(0|[1-9][0-9]*)\.[^/]*$"));
/// `20240131`, which could as well be a block of Ethereum's.
static DATE: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^20[0-9]{2}(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])$"));

/// What follows a range in a shard's name. `_v2` and ` (1)` are how copies are named.
static PART: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?i)^[-_.]+((part|shard|chunk|batch)[-_.]?[0-9]+|0[0-9]{2,}|[0-9]+[-_]of[-_][0-9]+)([-_.]|$)",
    )
});
/// The first and last address or topic of one of cryo's partitions.
pub(crate) static PARTITION: LazyLock<Regex> =
    LazyLock::new(|| pattern("__0x[[:xdigit:]]+_to_0x[[:xdigit:]]+"));
static BARE_PART: LazyLock<Regex> = LazyLock::new(|| pattern(r"^[-_.]+[0-9]{1,3}(?:\.|$)"));
/// The end of a number and a separator, as before the day in `2024-01-31`.
static AFTER_NUMBER: LazyLock<Regex> = LazyLock::new(|| pattern(r"(^|[^[:alnum:]])[0-9]+[-_.:]$"));
static BEFORE_NUMBER: LazyLock<Regex> = LazyLock::new(|| pattern(r"^[-_.:][0-9]"));

pub fn parse(path: &str) -> Option<Named<'_>> {
    let ((blocks, has_round_end), dataset, rest) =
        if let Some([dataset, first, last, rest]) = split_at_to(path) {
            // As in `2024-01-01_to_2024-01-31` and `2024-01-01_to_31`.
            if AFTER_NUMBER.is_match(dataset) && (BEFORE_NUMBER.is_match(rest) || last.len() <= 2) {
                return None;
            }
            (between(first, last)?, dataset, rest)
        } else if let Some(found) = FOLDER.captures(path) {
            let (_, [first, last, hash, dataset]) = found.extract();
            let (blocks, is_round) = between(first, last)?;
            let end = if hash.is_empty() { blocks.end } else { last.parse::<u64>().ok()? + 1 };
            ((BlockRange { end, ..blocks }, is_round && hash.is_empty()), dataset, "")
        } else if let Some(found) = PAIR.captures(path) {
            let (_, [first, last, rest]) = found.extract();
            (between(first, last)?, "", rest)
        } else {
            let (_, [size, start]) = SIZED.captures(path)?.extract();
            let (size, start): (u64, u64) = (size.parse().ok()?, start.parse().ok()?);
            let blocks = BlockRange { start, end: start.checked_add(size)? };
            (start.is_multiple_of(size).then_some((blocks, false))?, "", "")
        };
    let is_marked = PART.is_match(rest);
    let bare_number = BARE_PART.find(rest).filter(|_| !is_marked);
    let bare_number =
        bare_number.and_then(|it| it.as_str().trim_matches(['-', '_', '.']).parse().ok());
    let is_partition = [dataset, rest].iter().any(|it| PARTITION.is_match(it));
    let is_part = is_marked || is_partition || bare_number.is_some();
    Some(Named { blocks, has_round_end, is_part, bare_number, dataset, rest })
}

/// Writers keep unfinished work, reports and checksums under these names.
pub fn is_hidden(name: &str) -> bool {
    name.starts_with(['.', '_']) && !name.contains('=')
}

/// Also whether the last was taken as exclusive.
fn between(first: &str, last: &str) -> Option<(BlockRange, bool)> {
    if DATE.is_match(last) && (DATE.is_match(first) || first.len() != last.len()) {
        return None;
    }
    let (start, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
    let exclusive = last.is_multiple_of(BUNDLE_BLOCKS) && last > start;
    let end = if exclusive { last } else { last.checked_add(1)? };
    (start < end && end - start <= MAX_BLOCKS).then_some((BlockRange { start, end }, exclusive))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extractors_names_give_their_blocks() {
        for (path, start, end, is_sole) in [
            ("a/ethereum__logs__17000000_to_17000999.parquet", 17_000_000, 17_001_000, true),
            ("logs__00001000_to_00002000.snappy.parquet", 1000, 2000, true),
            ("0000001000_to_0000001999_part000003.parquet", 1000, 2000, false),
            ("swaps/0010000000-0010010000.parquet", 10_000_000, 10_010_000, true),
            ("chain_1_1000_to_1999.parquet", 1000, 2000, true),
            ("logs__0_to_999-00001-of-00004.parquet", 0, 1000, false),
            ("logs__0_to_999_v2.parquet", 0, 1000, true),
            ("logs__0_to_999_2.parquet", 0, 1000, false),
            ("logs__0_to_999_batch2.parquet", 0, 1000, false),
            ("logs__0_to_999_20240131.parquet", 0, 1000, true),
            ("0000000000-0000001000 (1).parquet", 0, 1000, true),
            ("0017881390/0017881390-0017882786-32ee9457/logs.parquet", 17881390, 17882787, true),
            ("0000000000/0000000000-0000002000-32ee9457/logs.parquet", 0, 2001, true),
            ("0240000000/0240000000-0240000649-Gh7Zq/logs.parquet", 240000000, 240000650, true),
            ("logs__0_to_999__0xa0b869_to_0xa0b869.parquet", 0, 1000, false),
            ("logs__0x123456_to_0x123456__0_to_999.parquet", 0, 1000, false),
            ("canonical_execution_logs/1000/50000.parquet", 50_000, 51_000, true),
        ] {
            let Named { blocks, is_part, .. } = parse(path).expect(path);
            assert_eq!((blocks, is_part), (BlockRange { start, end }, !is_sole), "{path}");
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
            "logs_0_999.parquet",
            "logs_20240101_to_20240131.parquet",
            "logs_2024-01-01_to_2024-01-31.parquet",
            "logs_2024_01_01_to_2024_01_31.parquet",
            "2024.01_to_2024.03.parquet",
            "01-01-2024_to_31-01-2025.parquet",
            "logs_2024-01-01_to_31.parquet",
            "logs_20240101T00_to_20240102T00.parquet",
            "logs_1_20240131.parquet",
            "logs_1_202401.parquet",
            "logs_1_to_20240131.parquet",
            "1700000000-1700086400.parquet",
            "20231201-20240101.parquet",
            "1700000000000/0.parquet",
            "18000000/0.parquet",
            "0_to_99999999999999999999999.parquet",
        ] {
            assert_eq!(parse(path), None, "{path}");
        }
    }
}
