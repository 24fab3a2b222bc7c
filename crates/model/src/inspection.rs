//! Questions about files, which the catalog asks and workers answer. They change no table, so any
//! of them can be asked again.
//!
//! Each kind is a [`Question`], a variant of [`Inspection`], and an arm in the engine's `inspect`.

mod abridged;
mod comparison;
mod precheck;

use std::collections::BTreeMap;
use std::time::Duration;

use derive_more::From;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::abridged::Abridged;
pub use self::comparison::{KeptRows, Unproven};
pub use self::precheck::{Precheck, PrecheckFiles};
use crate::api::drafts::{Draft, DraftRequest};
use crate::api::tables::{Import, ImportFlags};
use crate::census::{LateCount, Recount};
use crate::chains::ChainsByBundle;
use crate::checks::CheckRows;
use crate::diff::DiffRows;
use crate::digest::{DigestKey, RowDigest};
use crate::hash_keys::HashInspection;
use crate::job::DataFile;
use crate::likeness::{CompareExports, MatchValues};
use crate::row_sums::{FindRows, SumRows};
use crate::schema::{Column, ColumnType, SourceColumn};
use crate::table::SourceFile;
use crate::{BlockSet, BundleSet, Problem};

pub trait Question: Into<Inspection> + Send + 'static {
    type Facts: Serialize + DeserializeOwned + Send + 'static;
}

#[derive(Clone, Debug, From, Serialize, Deserialize)]
pub enum Inspection {
    #[from(DraftImport)]
    DraftImport(Box<DraftImport>),
    #[from(CheckImport)]
    CheckImport(Box<CheckImport>),
    #[from]
    CheckFiles(CheckFiles),
    #[from]
    CheckFooters(CheckFooters),
    #[from]
    CheckRows(CheckRows),
    #[from]
    DiffRows(DiffRows),
    #[from]
    DigestRows(DigestRows),
    #[from]
    CompareRows(CompareRows),
    #[from(CompareCopies)]
    CompareCopies(Box<CompareCopies>),
    #[from(SumRows)]
    SumRows(Box<SumRows>),
    #[from(FindRows)]
    FindRows(Box<FindRows>),
    #[from(CompareExports)]
    CompareExports(Box<CompareExports>),
    #[from(MatchValues)]
    MatchValues(Box<MatchValues>),
    #[from(CountImport)]
    CountImport(Box<CountImport>),
    #[from]
    FindChecksums(FindChecksums),
    #[from]
    PrecheckFiles(PrecheckFiles),
    #[from]
    ReadChains(ReadChains),
    #[from]
    CheckDecimals(CheckDecimals),
    Hashes(Box<HashInspection>),
}

/// Learns the columns, rows and blocks of files that are to be imported in place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DraftImport {
    pub request: DraftRequest,
    pub previous: Option<Import>,
}

impl Question for DraftImport {
    type Facts = Draft;
}

/// Makes every check of a source's next version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckImport {
    pub import: Abridged,
    pub previous: Option<Import>,
    pub flags: ImportFlags,
    pub found: Option<Precheck>,
}

impl Question for CheckImport {
    /// The version as it is to be recorded, and what its censuses need.
    type Facts = (Abridged, Recount);
}

/// Counts the rows in each block of files that were imported without a census.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountImport {
    pub import: Import,
}

impl Question for CountImport {
    type Facts = LateCount;
}

/// Compares the rows that a source's files have in some `blocks` with those of their copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareCopies {
    pub originals: Vec<SourceFile>,
    pub copies: Vec<SourceFile>,
    pub columns: Vec<SourceColumn>,
    pub block_column: String,
    pub blocks: BlockSet,
}

impl Question for CompareCopies {
    type Facts = crate::chains::Divergence;
}

/// Reads imported files that have no checksums.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindChecksums {
    pub files: Vec<SourceFile>,
}

impl Question for FindChecksums {
    /// Those that could be read, with their checksums.
    type Facts = Vec<SourceFile>;
}

/// Finds what the new rows of some bundles lack of their held ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareRows {
    pub bundles: Vec<Sides>,
    /// As in [`CheckFiles`].
    pub patience: Option<Duration>,
}

impl Question for CompareRows {
    /// By [`Sides::key`].
    type Facts = BTreeMap<String, Difference>;
}

/// A bundle's held rows, and those that would replace them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sides {
    /// Stands for all the rest.
    pub key: String,
    pub held: Side,
    pub new: Side,
    /// A held row without a null in any of them must keep its values together, too.
    pub columns: Vec<Survival>,
    /// Without it, the rows are only counted.
    pub kept: Option<KeptRows>,
}

impl Sides {
    pub fn files(&self) -> impl Iterator<Item = &DataFile> {
        self.held.files.iter().chain(&self.new.files)
    }

    pub fn bytes(&self) -> u64 {
        self.files().map(|it| it.bytes).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    pub files: Vec<DataFile>,
    /// Without one, all rows count as block 0's.
    pub block_column: Option<Column>,
}

impl Side {
    pub fn has(&self, key: &str) -> bool {
        self.files.iter().any(|it| it.key == key)
    }
}

/// It holds if one of the new columns `heirs` has each value of the `held` one, in the same block and at
/// least as often. A null is no value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survival {
    pub held: Column,
    pub heirs: Vec<Column>,
    /// It must have no others.
    pub is_exact: bool,
    pub leeway: Leeway,
    /// It is compared only if there are held rows in these blocks.
    pub if_rows_in: Option<BlockSet>,
}

/// When other values will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leeway {
    None,
    /// Each block has just as many of them, and as many nulls.
    AsMany,
    /// No block has both fewer of them and more nulls.
    AnyButNulls,
    /// Floats may be rounded otherwise, as their sums depend on the order of their rows. Other types have none.
    Rounding,
    /// That, and whatever else the order decides: which row of a block has a value, and the order within a
    /// list or a text. A time may be the run's own, so only its nulls count.
    Order,
    /// The column may be gone. An heir that has only some of its values, and nulls for the rest, shows that it
    /// was renamed.
    Dropped,
}

impl Survival {
    pub fn minds_only_nulls(&self) -> bool {
        let is_time = matches!(self.held.ty, ColumnType::Timestamp | ColumnType::Timestamptz);
        self.leeway == Leeway::AnyButNulls || self.leeway == Leeway::Order && is_time
    }

    /// By how much of their size its floats may differ.
    pub fn rounding(&self) -> Option<f64> {
        let error = match self.held.ty {
            ColumnType::Float => 1e-4,
            ColumnType::Double => 1e-6,
            _ => return None,
        };
        matches!(self.leeway, Leeway::Rounding | Leeway::Order).then_some(error)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Difference {
    Found {
        fewer_rows: BlockSet,
        /// The block of a row that had to be [kept](Sides::kept), and is not.
        lost: Option<u64>,
        /// The first of [`Sides::columns`] that does not hold.
        column: Option<usize>,
    },
    /// The file with this key is lost or damaged.
    Unreadable(String),
}

/// One of several things that a question asks about, whose fact comes under its key.
pub trait Subject: Clone + Send + 'static {
    fn key(&self) -> &str;
}

impl Subject for DataFile {
    fn key(&self) -> &str {
        &self.key
    }
}

impl Subject for Sides {
    fn key(&self) -> &str {
        &self.key
    }
}

/// Reads files of a target whole, and compares each with what its job recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckFiles {
    pub files: Vec<DataFile>,
    /// Also compare the rows that each footer counts, which takes one more request.
    pub counts_rows: bool,
    /// Stop, and say nothing of the other files, once none has been finished for this long.
    pub patience: Option<Duration>,
}

impl Question for CheckFiles {
    /// By key.
    type Facts = BTreeMap<String, Condition>;
}

/// Reads the footers of a source's files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckFooters {
    pub files: Vec<SourceFile>,
}

impl Question for CheckFooters {
    /// One for each file that is no longer as it was imported, with its key in the message.
    type Facts = Vec<Problem>;
}

/// A store that does not answer says nothing of a file, and fails the whole inspection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Sound,
    /// Missing, lost or changed, with a cause that names it.
    Damaged(String),
    /// The store will not give it, as when it is in cold storage.
    Refused(Problem),
}

/// Digests the rows in files of a target, whatever their order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DigestRows {
    pub key: DigestKey,
    /// Those of the run that wrote them.
    pub columns: Vec<Column>,
    pub bundles: Vec<Vec<DataFile>>,
}

impl Question for DigestRows {
    /// One for each bundle, in order. None if one of its files cannot be read.
    type Facts = Vec<Option<RowDigest>>;
}

/// Reads the chains and block hashes that an import's files have in these bundles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadChains {
    pub files: Vec<SourceFile>,
    pub columns: Vec<SourceColumn>,
    pub block_column: String,
    pub bundles: BundleSet,
    /// Gives each block the hash that the next one names as its parent, in place of its own.
    pub as_parents: bool,
    /// Without a column of hashes, each block that has rows gets the fingerprint 1.
    pub marks_rows: bool,
    /// It fails if it cannot read a file of these blocks. Any other that is lost shows nothing.
    pub required: crate::BlockSet,
}

impl Question for ReadChains {
    type Facts = ChainsByBundle;
}

/// Reads text columns that are declared decimal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckDecimals {
    pub files: Vec<SourceFile>,
    pub columns: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NotDecimal {
    pub column: String,
    /// Its start, if it is long.
    pub value: String,
}

impl Question for CheckDecimals {
    /// Some value that is no decimal number, if there is any.
    type Facts = Vec<NotDecimal>;
}
