//! What workers find in the one pass over each new file of an import.
//!
//! An examination refuses nothing. A file that it cannot read has no facts, and whichever check then reads
//! that file says what is wrong with it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Question, total};
use crate::api::drafts::DraftOptions;
use crate::api::tables::Import;
use crate::census::RowCounts;
use crate::chains::ChainsByBundle;
use crate::row_sums::BlockSums;
use crate::table::SourceFile;
use crate::{BlockRange, BundleId};

/// One examination takes at most so many files, or so many bytes if it has several. That is a second's work
/// or less, so that even a small import reaches many workers.
pub const EXAMINED_AT_ONCE: (usize, u64) = (128, 128 << 20);
/// Each of many unsorted shards has counts for every bundle, which would take too much room.
const MAX_OVERLAP: usize = 8;

/// A file's bucket, key and [version](SourceFile::version).
pub type FileId = [String; 3];

impl SourceFile {
    pub fn id(&self) -> FileId {
        [self.bucket.clone(), self.key.clone(), self.version().into_owned()]
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExamineFiles {
    /// Their rows and blocks need not be known.
    pub files: Vec<SourceFile>,
    pub block_column: String,
    /// Each file is read with the columns that these two would give an import of it alone. This lists no file.
    pub previous: Option<Import>,
    pub options: DraftOptions,
    /// The columns that are declared to describe the extraction.
    pub stamps: BTreeSet<String>,
    /// The folder of the data bucket in which to stage each file's filter.
    pub filters: Option<String>,
}

impl Question for ExamineFiles {
    type Facts = Vec<(FileFacts, RowFacts)>;

    fn bytes(&self) -> u64 {
        total(self.files.iter().map(|it| it.bytes))
    }
}

/// What a draft and the check of a version need of one file.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FileFacts {
    #[schema(value_type = Vec<String>)]
    pub id: FileId,
    pub bytes: u64,
    pub rows: u64,
    pub footer_crc: u32,
    pub chunk_crcs: Vec<u32>,
    /// It is equal for files with equal columns.
    pub schema: u64,
    /// A code for what each of those holds.
    pub contents: Vec<u8>,
    pub block_column: String,
    /// From its lowest block to its highest, as its statistics have them, and as its rows do.
    pub stated: Option<BlockRange>,
    pub held: Option<BlockRange>,
    /// As in [`Origin`](crate::table::Origin::is_shuffled), whatever its size.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_shuffled: bool,
    /// None for one of many unsorted shards, which then has no facts of its rows either.
    #[schema(value_type = Option<Object>)]
    pub counts: Option<RowCounts>,
    /// The columns in which its statistics show only nulls and empty texts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blank: Vec<String>,
    /// Stands for the columns that it was read with. What follows holds only for those.
    pub read_as: u64,
    /// By itself it holds no row twice, and no two forks of a block.
    pub has_no_copies: bool,
}

/// What only the catalog needs of one file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowFacts {
    /// The chain that its folder names.
    pub folder: Option<String>,
    /// Its blocks' own hashes, and those that they name as their parents'. None if it has no such column, or
    /// gives a block two.
    pub hashes: [Option<ChainsByBundle>; 2],
    /// By bundle, with the columns that were summed apart. None if it cannot be overwritten.
    pub sums: Option<(BTreeSet<String>, BlockSums)>,
}

/// Keeps the counts of many files in proportion to their bundles.
#[derive(Default)]
pub struct CountsKept {
    files: usize,
    entries: usize,
    bundles: BTreeSet<BundleId>,
}

impl CountsKept {
    /// Takes them from a file if there is no more room.
    pub fn admit(&mut self, file: &mut FileFacts) {
        let Some(RowCounts(counts)) = &file.counts else { return };
        self.files += 1;
        self.bundles.extend(counts.keys());
        match self.entries + counts.len() {
            all if all <= MAX_OVERLAP * (self.bundles.len() + self.files) => self.entries = all,
            _ => file.counts = None,
        }
    }
}

/// Cuts a list into runs of at most so many items and bytes, and keeps its order. A larger item is alone.
pub fn batches<T>(
    items: Vec<T>,
    (most, room): (usize, u64),
    bytes: impl Fn(&T) -> u64,
) -> Vec<Vec<T>> {
    let (mut batches, mut filled) = (Vec::<Vec<T>>::new(), 0_u64);
    for item in items {
        filled = filled.saturating_add(bytes(&item));
        match batches.last_mut().filter(|last| last.len() < most && filled <= room) {
            Some(last) => last.push(item),
            None => {
                filled = bytes(&item);
                batches.push(vec![item]);
            }
        }
    }
    batches
}
