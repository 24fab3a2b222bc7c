//! Whether a hash can stand for a block as a key. Only whole tables show it, so workers index their
//! hashes, and the catalog records what the index shows.
//!
//! These inspections alone write to the store. What they write can be computed again, so it may be
//! deleted at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use derive_more::From;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::inspection::{Inspection, Question};
use crate::layout::Digest;
use crate::plan::{Function, Splitting};
use crate::table::{SourceFile, TablePin, TableVersion, WholeInput};
use crate::{BundleId, BundleSet, RunId, TableId, TableName, UnixMillis, UserName};

/// In lower case and without `_`. Others, such as `parent_hash`, may name another bundle's rows.
const HASH_COLUMNS: [&str; 7] = [
    "blockhash",
    "calltxhash",
    "evtblockhash",
    "evttxhash",
    "transactionhash",
    "txhash",
    "txnhash",
];
/// A table whose name holds one of these may call its own just `hash`.
const HASHED_TABLES: [&str; 3] = ["block", "transaction", "tx"];

/// Whether, by its name, the column has the hash of each row's transaction or block.
pub fn is_hash(table: &str, column: &str) -> bool {
    let name = column.to_lowercase().replace('_', "");
    let is_own = name == "hash" && HASHED_TABLES.iter().any(|word| table.contains(word));
    is_own || HASH_COLUMNS.contains(&name.as_str())
}

/// SQL in which only hashes keep the rows of some join, group or window together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyedFunction {
    pub function: Function,
    pub sources: Vec<TablePin>,
    pub whole: Vec<WholeInput>,
    /// The output's.
    pub block_column: String,
    pub submitted_at: UnixMillis,
}

/// What its plan takes from hashes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HashUse {
    /// For each source, the hash columns that it reads.
    pub columns: Vec<Vec<String>>,
    pub ties: Vec<Tie>,
    /// Its class, if no hash of those columns lies in two blocks.
    pub splitting: Splitting,
}

/// One such join, group or window.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tie {
    /// Hashes that differ in their tables may be equal here.
    pub is_respelt: bool,
    pub list_may_have_null: bool,
}

/// What a submit asks the catalog. The answer is a refusal, or whether each hash lies in one block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HashQuestion {
    pub user: UserName,
    pub function: Arc<KeyedFunction>,
    pub uses: HashUse,
}

/// Asks the catalog for the [`Repeats`] of these columns, whatever function reads them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedHashes {
    pub user: UserName,
    pub columns: Vec<(TablePin, String)>,
    /// Of the last column, only the files with blocks of these bundles count. That one may be of another
    /// version of a table before it.
    pub within: Option<BundleSet>,
}

/// Whose rows a target has in its bundles, and whose it will not get.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Makers {
    pub made: BTreeMap<RunId, BundleSet>,
    /// For its unfinished runs, the bundles that they or newer runs hold.
    pub past: BTreeMap<RunId, BundleSet>,
}

/// A check that one of the caller's submits waits for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HashCheck {
    pub tables: Vec<TableName>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HashColumn {
    pub table: TableId,
    pub name: String,
}

/// An object in the data bucket with sorted fingerprints, and the bundles that have each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Segment {
    pub key: String,
    pub etag: String,
    pub entries: u64,
    /// None for one from before format 9, which is made again when it is needed.
    #[serde(default)]
    pub layout: Option<SegmentLayout>,
}

/// Says where in a segment any fingerprint would lie, so that no directory has to be read.
///
/// Fingerprints are sorted, and shared out, by their first 64 bits: their *prefix*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SegmentLayout {
    /// Its entries count their blocks from this one.
    pub first_block: u64,
    /// Of its prefixes.
    pub lowest: u64,
    pub highest: u64,
    /// How many places an entry is, at most, from where even spacing would put it.
    pub drift: u64,
}

/// One column's hashes in some files. It serves every version that has all of those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IndexPart {
    /// A digest of each file's identity. There is at least one, and no other part has it.
    pub files: Vec<u64>,
    pub rows: u64,
    pub segments: Vec<Segment>,
    /// The parts that it was merged from, if it was.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub made_of: Vec<PartId>,
}

/// A digest of a part's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct PartId(pub u64);

/// The hashes that lie in several places.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Repeats {
    pub is_any_in_two_blocks: bool,
    /// Those that share a hash with another.
    pub bundles: BundleSet,
    pub example: Option<Repeat>,
}

impl Repeats {
    pub fn add(&mut self, other: &Self) {
        self.is_any_in_two_blocks |= other.is_any_in_two_blocks;
        self.bundles = self.bundles.union(&other.bundles);
        self.example = self.example.or(other.example);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Repeat {
    pub fingerprint: Digest,
    pub bundles: [BundleId; 2],
}

/// What some columns show when they are taken together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HashFact {
    /// Of each column's table.
    pub versions: Vec<TableVersion>,
    pub repeats: Repeats,
    /// Of each column, the parts that were compared. Empty before format 9.
    #[serde(default)]
    pub parts: Vec<Vec<PartId>>,
}

#[derive(Clone, Debug, From, Serialize, Deserialize)]
pub enum HashInspection {
    IndexColumn(IndexColumn),
    Compare(Compare),
    Merge(Merge),
    IndexKeys(IndexKeys),
    FindNull(FindNull),
    ShowKey(ShowKey),
}

macro_rules! questions {
    ($($question:ty => $facts:ty,)*) => {$(
        impl From<$question> for Inspection {
            fn from(question: $question) -> Self {
                Self::Hashes(Box::new(question.into()))
            }
        }

        impl Question for $question {
            type Facts = $facts;
        }
    )*};
}

questions! {
    IndexColumn => Vec<Segment>,
    Compare => Compared,
    Merge => Option<Vec<Segment>>,
    IndexKeys => Computed<Vec<Segment>>,
    FindNull => Computed<bool>,
    ShowKey => Computed<Option<String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexColumn {
    pub source: TablePin,
    pub column: String,
    pub files: Vec<SourceFile>,
}

/// Finds the repeats of those hashes in `segments` that have these prefixes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compare {
    pub segments: Vec<Segment>,
    /// They are only searched for those hashes.
    pub against: Vec<Segment>,
    pub prefixes: RangeInclusive<u64>,
}

/// Writes the entries with these prefixes again, into segments that do not overlap. The answer is None
/// if one of `segments` is missing or damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Merge {
    pub table: TableId,
    pub segments: Vec<Segment>,
    pub prefixes: RangeInclusive<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Compared {
    pub repeats: Repeats,
    /// The keys of missing or damaged segments. If there are any, `repeats` says nothing.
    pub lost: BTreeSet<String>,
}

/// The keys that really reach one tie in some bundles, after the function's filters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TieKeys {
    pub function: Arc<KeyedFunction>,
    /// A place in [`HashUse::ties`].
    pub tie: usize,
    pub bundles: BundleSet,
    /// For each source, those that overlap the bundles.
    pub files: Vec<Vec<SourceFile>>,
}

/// The error says what in the function keeps its keys from being known.
pub type Computed<T> = Result<T, String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexKeys(pub TieKeys);

/// Whether the list of an `IN` has a null.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindNull(pub TieKeys);

/// The key with this fingerprint, as text.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowKey(pub TieKeys, pub Digest);
