//! Questions about files, which the catalog asks and workers answer. They change no table, so any
//! of them can be asked again.
//!
//! Each kind is a [`Question`], a variant of [`Inspection`], and an arm in the engine's `inspect`.

mod abridged;
mod comparison;
mod examination;
mod excerpts;

use std::collections::BTreeMap;
use std::time::Duration;

use derive_more::From;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::abridged::Abridged;
pub use self::comparison::{CompareRows, Difference, KeptRows, Side, Sides, Unproven};
pub use self::examination::{
    CountsKept, EXAMINED_AT_ONCE, ExamineFiles, FileFacts, FileId, RowFacts, batches,
};
pub use self::excerpts::{Excerpt, MatchValues};
use crate::api::drafts::{Draft, DraftRequest};
use crate::api::tables::{Import, ImportFlags};
use crate::census::{LateCount, Recount};
use crate::chains::ChainsByBundle;
use crate::checks::CheckRows;
use crate::diff::DiffRows;
use crate::digest::{DigestKey, RowDigest};
use crate::hash_keys::HashInspection;
use crate::job::DataFile;
use crate::row_sums::{FindRows, SumRows};
use crate::schema::{Column, SourceColumn};
use crate::table::SourceFile;
use crate::{BlockSet, BundleSet, Problem};

pub trait Question: Into<Inspection> + Send + 'static {
    type Facts: Serialize + DeserializeOwned + Send + 'static;

    /// See [`Work::bytes`](crate::inspection_link::Work::bytes).
    fn bytes(&self) -> u64 {
        0
    }
}

/// A user may claim any sizes.
fn total(sizes: impl Iterator<Item = u64>) -> u64 {
    sizes.fold(0, u64::saturating_add)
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
    #[from(MatchValues)]
    MatchValues(Box<MatchValues>),
    #[from(CountImport)]
    CountImport(Box<CountImport>),
    #[from]
    FindChecksums(FindChecksums),
    #[from(ExamineFiles)]
    ExamineFiles(Box<ExamineFiles>),
    #[from]
    ReadChains(ReadChains),
    #[from]
    CheckDecimals(CheckDecimals),
    #[from]
    WriteFilters(WriteFilters),
    Hashes(Box<HashInspection>),
}

/// Learns the columns, rows and blocks of files that are to be imported in place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DraftImport {
    pub request: DraftRequest,
    pub previous: Option<Import>,
    pub facts: Vec<FileFacts>,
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
    pub facts: Vec<FileFacts>,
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

    fn bytes(&self) -> u64 {
        total(self.files.iter().map(|it| it.bytes))
    }
}

/// Stores the [filter](crate::layout::filter) of each of these files of an import.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteFilters {
    pub table: crate::table::TablePin,
    pub files: Vec<SourceFile>,
    /// Move those that examinations have left in this folder, and read no file.
    pub staged_in: Option<String>,
}

impl Question for WriteFilters {
    /// The keys of the files that have got none: it was not staged, or they cannot be read.
    type Facts = Vec<String>;

    fn bytes(&self) -> u64 {
        total(self.files.iter().filter(|_| self.staged_in.is_none()).map(|it| it.bytes))
    }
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

    fn bytes(&self) -> u64 {
        total(self.files.iter().map(|it| it.bytes))
    }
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
