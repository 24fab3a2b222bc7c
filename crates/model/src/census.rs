//! How many rows an import has in each block, and what shows that those are all.

use std::collections::BTreeMap;
use std::fmt;
use std::iter::{Sum, repeat_n, zip};
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use integer_encoding::{VarIntReader, VarIntWriter};
use itertools::Itertools;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use utoipa::ToSchema;

use crate::chains::ChainChanges;
use crate::ends::Ends;
use crate::flow::Flow;
use crate::inspection::Unproven;
use crate::row_sums::RowSums;
use crate::table::{TablePin, TableVersion};
use crate::{BUNDLE_BLOCKS, BlockSet, BundleId, BundleSet, RunId, TableId};

const BLOCKS: usize = BUNDLE_BLOCKS as usize;

/// The rows in each block of one bundle. Each count is a varint, and a negative one repeats the
/// count before it. So a busy bundle takes about 2 KB, and a sparse or even one a few bytes.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr, ToSchema)]
#[schema(value_type = String)]
pub struct BlockCounts(Box<[u8]>);

impl BlockCounts {
    fn pack(counts: &[u64; BLOCKS]) -> Self {
        let mut bytes = Vec::new();
        for (times, &count) in counts.iter().dedup_with_count() {
            for number in [count as i64, 1 - times as i64].into_iter().take(times) {
                bytes.write_varint(number).expect("a vector takes any bytes");
            }
        }
        Self(bytes.into())
    }

    /// One for each block, in order.
    pub fn unpack(&self) -> Vec<u64> {
        let (mut bytes, mut counts) = (&*self.0, Vec::with_capacity(BLOCKS));
        while let Ok(number) = bytes.read_varint::<i64>() {
            let (size, last) = (number.unsigned_abs(), counts.last().copied().unwrap_or(0));
            let (count, times) = if number < 0 { (last, size as usize) } else { (size, 1) };
            counts.extend(repeat_n(count, times.min(BLOCKS - counts.len())));
        }
        counts.resize(BLOCKS, 0);
        counts
    }
}

impl Default for BlockCounts {
    fn default() -> Self {
        Self::pack(&[0; BLOCKS])
    }
}

impl<'a> Sum<&'a Self> for BlockCounts {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut sums = [0; BLOCKS];
        for part in parts {
            zip(&mut sums, part.unpack()).for_each(|(sum, count)| *sum += count);
        }
        Self::pack(&sums)
    }
}

impl fmt::Display for BlockCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl FromStr for BlockCounts {
    type Err = base64::DecodeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self(BASE64_STANDARD.decode(text)?.into()))
    }
}

/// The counts of each bundle that has rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowCounts(pub BTreeMap<BundleId, BlockCounts>);

impl RowCounts {
    /// From blocks in any order, each with some of its rows.
    pub fn of(rows: impl IntoIterator<Item = (u64, u64)>) -> Self {
        let sorted = rows.into_iter().sorted_unstable().chunk_by(|it| BundleId::of_block(it.0));
        let bundles = sorted.into_iter().map(|(bundle, rows)| {
            let mut counts = [0; BLOCKS];
            rows.for_each(|(block, rows)| counts[(block % BUNDLE_BLOCKS) as usize] += rows);
            (bundle, BlockCounts::pack(&counts))
        });
        Self(bundles.collect())
    }

    /// The blocks in which `other` has more rows.
    pub fn fewer_than(&self, other: &Self) -> BlockSet {
        BlockSet::of_blocks(other.0.iter().flat_map(|(bundle, its)| {
            let own = self.0.get(bundle).cloned().unwrap_or_default().unpack();
            let blocks = zip(bundle.first_block().., zip(own, its.unpack()));
            blocks.filter(|(_, (own, its))| own < its).map(|(block, _)| block)
        }))
    }

    pub fn merge(&mut self, other: Self) {
        for (bundle, more) in other.0 {
            let add = |own: &mut BlockCounts| *own = [&*own, &more].into_iter().sum();
            self.0.entry(bundle).and_modify(add).or_insert(more);
        }
    }
}

/// The blocks of which an import is said to have every row, even where that is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, from = "AnyVouching")]
pub struct Vouching {
    /// By `--blocks`.
    #[serde(skip_serializing_if = "BlockSet::is_empty")]
    pub whole: BlockSet,
    /// Only by files' names, which are the same for one partition of an export.
    #[serde(skip_serializing_if = "BlockSet::is_empty")]
    pub named: BlockSet,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct AnyVouching {
    whole: BlockSet,
    named: BlockSet,
    /// Older censuses have the blocks of files that were counted, which no longer shows anything.
    #[serde(rename = "where_rows")]
    _counted: IgnoredAny,
}

impl From<AnyVouching> for Vouching {
    fn from(AnyVouching { whole, named, .. }: AnyVouching) -> Self {
        Self { whole, named }
    }
}

impl Vouching {
    pub fn blocks(&self) -> BlockSet {
        self.whole.union(&self.named)
    }

    #[must_use]
    pub fn within(&self, blocks: &BlockSet) -> Self {
        Self { whole: blocks.intersection(&self.whole), named: blocks.intersection(&self.named) }
    }

    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        let whole = self.whole.union(&other.whole);
        Self { named: self.named.union(&other.named).difference(&whole), whole }
    }
}

/// One bundle of an import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Census {
    pub rows: BlockCounts,
    pub vouching: Vouching,
    /// Blocks that it lacks, or may.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub unsure: BlockSet,
    /// Those of its files that lack one of its columns, unless the user has vouched for them.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub narrow: BlockSet,
    /// How often blocks of its bundle had been retracted.
    #[serde(default)]
    pub retractions: usize,
    /// Only if one of its files could be overwritten. What earlier releases recorded was no proof.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sums: Option<RowSums>,
}

impl Census {
    /// Whether names or `--blocks` vouch for all its blocks with rows, and none lacks a column or is
    /// unsure. The blocks that its reader is `lacking` anyway may lie before or after all that is vouched for.
    pub fn is_complete(&self, bundle: BundleId, lacking: &BlockSet) -> bool {
        let Self { rows, vouching, unsure, narrow, .. } = self;
        let vouched = vouching.blocks();
        let ends_early = || {
            let sure = BlockSet::from(bundle.blocks()).difference(unsure);
            sure.ranges().len() == 1
                && sure.difference(&vouched).is_empty()
                && unsure.difference(lacking).is_empty()
        };
        let mut with_rows =
            zip(bundle.first_block().., rows.unpack()).filter(|it| it.1 > 0).peekable();
        // Shards name their blocks too, and the one that is lost may have had this bundle's only rows.
        let is_vouched = match with_rows.peek() {
            Some(_) => with_rows.all(|it| vouched.contains(it.0)),
            None => vouched.overlaps(bundle.blocks()),
        };
        narrow.is_empty() && (unsure.is_empty() || ends_early()) && is_vouched
    }

    /// The blocks of its `bundle` in which the `other` has more rows.
    pub fn fewer_than(&self, bundle: BundleId, other: &Self) -> BlockSet {
        let counts = zip(bundle.first_block().., zip(self.rows.unpack(), other.rows.unpack()));
        BlockSet::of_blocks(counts.filter(|(_, (own, its))| own < its).map(|it| it.0))
    }

    /// Takes away what it says of these `blocks` of its `bundle`.
    pub fn retract(&mut self, bundle: BundleId, blocks: &BlockSet) {
        let kept = (bundle.first_block()..).zip(self.rows.unpack());
        let kept = kept.filter(|it| it.1 > 0 && !blocks.contains(it.0));
        let rows = RowCounts::of(kept.collect::<Vec<_>>()).0.remove(&bundle).unwrap_or_default();
        self.rows = rows;
        self.vouching = self.vouching.within(&BlockSet::from(bundle.blocks()).difference(blocks));
    }
}

/// What a pass over an import's files adds to the censuses of the version before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recount {
    /// These blocks are taken away first.
    pub retracted: Option<crate::BlockRange>,
    pub rows: RowCounts,
    /// In these bundles, `rows` are all the rows. In others, they are those of the new files.
    pub afresh: BundleSet,
    /// These have other files, and so get a new census whatever their counts.
    pub rehashed: BundleSet,
    pub vouching: Vouching,
    /// The blocks of the new files that lack a column.
    pub narrow: BlockSet,
    /// What vouched for these blocks before no longer does.
    pub withdrawn: BlockSet,
    /// It is meant to lack the rows that it takes away from the version before.
    pub replaces: bool,
}

/// What a pass finds in files that were imported without being counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateCount {
    pub rows: RowCounts,
    pub vouching: Vouching,
    /// The blocks that an import of these files would be sure of.
    pub known: BlockSet,
    /// Those of the files that are lost or damaged.
    pub unread: BundleSet,
}

/// What a submit asks of the catalog, which answers with a [`Forecast`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForecastQuestion {
    pub reads: Reads,
    /// The tables that it would read whole.
    pub whole: Vec<TablePin>,
    pub flow: Flow,
    pub ends: Ends,
    pub functions: Functions,
    pub chains: ChainChanges,
}

/// Those that a run would apply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Functions {
    /// By its digest.
    Own(String),
    /// It is a refresh of these runs' rows.
    Replayed(Vec<RunId>),
}

/// The answer, unless it is a refusal.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Forecast {
    /// The bundles whose rows workers will compare with the new ones.
    pub watched: BundleSet,
    /// Rows may move between the run's bundles, so it would double some if it wrote only a part.
    pub rows_move: bool,
    /// Why some of those must keep every row.
    pub unproven: Option<Unproven>,
}

/// What a run would read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reads {
    pub sources: Vec<(TableId, TableVersion)>,
    pub bundles: BundleSet,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_add_up_and_survive_their_text() {
        let rows = |block: u64| [0, 0, 0, 7, 7, 300, 1 << 40][block as usize % 7];
        let mut counts = RowCounts::of((500..2000).rev().map(|block| (block, rows(block))));
        counts.merge(RowCounts::of([(1999, 2), (1000, 1), (1999, 3)]));
        let stored: BlockCounts = counts.0[&BundleId(1)].to_string().parse().unwrap();
        let mut expected = (1000..2000).map(rows).collect_vec();
        (expected[0], expected[999]) = (rows(1000) + 1, rows(1999) + 5);
        assert_eq!(stored.unpack(), expected);
        assert_eq!(counts.0[&BundleId(0)].unpack()[..500], [0; 500]);
    }

    #[test]
    fn a_bundle_takes_two_bytes_a_block_at_most_and_an_even_one_three_in_all() {
        let bytes = |rows: fn(u64) -> u64| {
            RowCounts::of((0..1000).map(|block| (block, rows(block)))).0[&BundleId(0)].0.len()
        };
        assert_eq!([bytes(|block| 7000 + block), bytes(|_| 1)], [2000, 3]);
    }
}
