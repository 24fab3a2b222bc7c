//! Tables as runs see them: a pinned version, and the files in it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::tables::Import;
use crate::census::Vouching;
use crate::layout::UploadKey;
use crate::schema::{ColumnType, Columns};
use crate::{BUNDLE_BLOCKS, BlockRange, BlockSet, BundleSet, Coverage, TableId, TableName};

/// The block column of a lookup. That covers no bundle, and each of its files stands for blocks `0:0`.
pub const NO_BLOCK_COLUMN: &str = "";

/// Counts a table's changes: one for each swap, import, or undo that takes columns back.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct TableVersion(pub u64);

/// One immutable version of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TablePin {
    pub name: TableName,
    pub id: TableId,
    pub version: TableVersion,
    pub columns: Columns,
    /// Empty for a lookup.
    pub block_column: String,
}

impl TablePin {
    pub fn is_lookup(&self) -> bool {
        self.block_column == NO_BLOCK_COLUMN
    }
}

impl Import {
    /// The present version of a source, unless no blocks could be retracted from it.
    pub fn to_retract<'a>(
        version: Option<&'a mut Self>,
        name: &TableName,
    ) -> Result<&'a mut Self, crate::Problem> {
        version.filter(|it| !it.is_lookup()).ok_or_else(|| {
            crate::Problem::invalid(format!("there is no source `{name}` with blocks to retract"))
                .hint("leave out `--from-block`")
        })
    }

    pub fn is_lookup(&self) -> bool {
        self.block_column == NO_BLOCK_COLUMN
    }
}

/// A table that every job of a run reads whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeInput {
    pub pin: TablePin,
    pub files: Vec<SourceFile>,
}

/// A Parquet file that a function may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SourceFile {
    /// A bucket of the cluster's data store.
    pub bucket: String,
    pub key: String,
    pub bytes: u64,
    pub rows: u64,
    /// Sent as `If-Match` with every read, so that a file changed after import fails loudly.
    /// For a target's file, its checksum follows.
    pub etag: String,
    /// CRC-32 of the footer, which readers check. Releases before 0.3.0 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub footer_crc: Option<u32>,
    /// The blocks that the file stands for. Every row is inside.
    pub blocks: BlockRange,
    #[serde(default, skip_serializing_if = "Origin::is_unknown")]
    pub origin: Origin,
}

/// Tells a file from others, wherever it is and whatever it is called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FileMark {
    pub bytes: u64,
    pub footer_crc: u32,
    /// Of its [`Origin::chunk_crcs`].
    pub chunks: u64,
}

impl SourceFile {
    /// None until it has its checksums.
    pub fn mark(&self) -> Option<FileMark> {
        if self.rows > 0 && self.origin.chunk_crcs.is_empty() {
            return None;
        }
        let mix = |all: u64, it: &u32| all.wrapping_mul(0x100_0000_01b3) ^ u64::from(*it);
        let chunks = self.origin.chunk_crcs.iter().fold(0, mix);
        Some(FileMark { bytes: self.bytes, footer_crc: self.footer_crc?, chunks })
    }

    /// Those of the files that an import should take for this one.
    pub fn marks(&self) -> impl Iterator<Item = FileMark> + use<> {
        self.mark().into_iter().chain(self.origin.cut_from.as_deref().copied())
    }

    /// Differs whenever the same key may give other rows.
    pub fn version(&self) -> Cow<'_, str> {
        match self.origin.projection.as_deref().filter(|it| !it.is_empty()) {
            Some(it) => serde_json::json!([self.etag, it]).to_string().into(),
            None => Cow::from(&self.etag),
        }
    }

    /// As a task is to read it that ends at that block.
    pub fn until(&self, end: u64) -> Option<Self> {
        let mut file = (self.blocks.start < end).then(|| self.clone())?;
        file.origin.read_until = (self.blocks.end > end).then_some(end);
        Some(file)
    }

    /// Whether only the digest in its key can show that it is damaged.
    pub fn is_unchecked_upload(&self) -> bool {
        self.rows > 0 && self.origin.chunk_crcs.is_empty() && UploadKey::parse(&self.key).is_some()
    }
}

/// What an import recorded of a file, beside where it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Origin {
    /// An uploaded file's folder and name, which its key does not show.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The folders above that one which are partitions, or tell it from others of its import.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partitions: Option<String>,
    /// The chain that one of an uploaded file's folders names, as `chain=base/` does.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub chain: Option<String>,
    /// The CRC-32 of each column chunk, row group by row group, which readers check. Those of each
    /// 512 KiB of the chunks that are longer may follow. Releases before 0.6.0 recorded only the
    /// first kind, and those before 0.3.0 none. If an import gives none, a worker reads the file.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub chunk_crcs: Vec<u32>,
    /// A digest of the cells of the CSV that it was made from. Its own bytes depend on the lookup's types.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub csv_digest: Option<Box<str>>,
    /// The file whose later rows it has. An append dropped that one's leading blocks, which the source had.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cut_from: Option<Box<FileMark>>,
    /// A manifest, or a count in its name, showed that all the files of its export were imported.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_counted: bool,
    /// Imported under stored format 1 or 2, so nobody is known to have said what ClickHouse's columns hold.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unchecked: bool,
    /// Imported in place by a release that may have recorded only its ETag, and not shown since to have the
    /// bytes that it had then. Any checksums may be those of damaged ones.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unverified: bool,
    /// It is among [`Listing::unordered_blocks`] by its looks, but its importer listed it in that place.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_in_order: bool,
    /// It is large, and its statistics show that many row groups have rows of the same blocks. To read some
    /// of its blocks is then to read most of it. Releases before 0.9.0 did not look.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_shuffled: bool,
    /// Set for each file of an Iceberg or Delta snapshot, and for no other.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub projection: Option<Box<Projection>>,
    /// Only in a task: the rows from this block on are not to be read.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub read_until: Option<u64>,
    /// Only in a run's input: the name of its import, if it is [unverified](Self::is_unverified) and
    /// nobody has declared that intact. It is then read only if its ETag proves it sound.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub needs_proof: Option<Box<crate::TableName>>,
}

impl Origin {
    fn is_unknown(&self) -> bool {
        *self == Self::default()
    }
}

/// How a file's columns differ from those of its Iceberg or Delta table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Projection {
    /// From a name in the file to another in the table, or to none if the table has dropped it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub names: BTreeMap<String, Option<String>>,
    /// From the ID of a struct's field in the file to another name in the table.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub nested: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub constants: Vec<Constant>,
}

impl Projection {
    pub fn is_empty(&self) -> bool {
        !self.renames() && self.constants.is_empty()
    }

    pub fn renames(&self) -> bool {
        !self.names.is_empty() || !self.nested.is_empty()
    }
}

/// A column that a file lacks, and that has one value in all of its rows, such as its partition's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Constant {
    pub name: String,
    #[serde(rename = "type")]
    pub ty: ColumnType,
    /// As text that casts to the type.
    pub value: Option<String>,
}

/// The content of one table version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// Bundles outside this set are gaps. An emptied bundle of a target is inside, with no file.
    pub covered: BundleSet,
    /// Blocks that those bundles are known to lack.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub missing: BlockSet,
    /// Blocks that may be missing, or may just have no rows.
    #[serde(default, skip_serializing_if = "BlockSet::is_empty")]
    pub unsure: BlockSet,
    /// Only in an import with `vouch`: what it vouches for, if not for all blocks that it is sure of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vouching: Option<Vouching>,
    /// Files that an append leaves out, since `from_block` has retracted rows of theirs or taken only some.
    /// With `from_block`, the new files that had earlier rows, each followed by any copy of its later ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub passed_over: Vec<FileMark>,
    /// Only in a source's present files, and in what a run reads: the block before which it is pruned. An
    /// import passes over the files that end before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep_from: Option<u64>,
    /// Sorted by first block, and otherwise as they were named or written. This order defines
    /// positions in a bundle's input.
    pub files: Vec<SourceFile>,
}

impl Listing {
    pub fn new(coverage: &Coverage, mut files: Vec<SourceFile>) -> Self {
        files.sort_by_key(|file| file.blocks.start);
        let (missing, unsure) = (coverage.missing(), coverage.unsure());
        Self {
            covered: coverage.blocks.bundles(),
            missing,
            unsure,
            vouching: None,
            passed_over: Vec::new(),
            keep_from: None,
            files,
        }
    }

    /// Those in which uploads without names begin together, and may have been sorted by their digests.
    pub fn unordered_blocks(&self) -> impl Iterator<Item = u64> {
        let is_unknown = |it: &&SourceFile| {
            let Origin { name, is_in_order, .. } = &it.origin;
            it.rows > 0 && name.is_none() && !is_in_order && UploadKey::parse(&it.key).is_some()
        };
        let together = self.files.chunk_by(|a, b| a.blocks.start == b.blocks.start);
        together.filter_map(move |all| Some(all.iter().filter(is_unknown).nth(1)?.blocks.start))
    }

    /// Of bundles that lack no block.
    pub fn whole(covered: BundleSet, files: Vec<SourceFile>) -> Self {
        Self { covered, files, ..Self::default() }
    }

    /// Those that end earlier count as empty up to that `end`.
    pub fn extend_to(all: &mut [Arc<Self>], end: Option<u64>) {
        let Some(end) = end else { return };
        for listing in all.iter_mut().filter(|it| it.coverage().blocks.end() < end) {
            let coverage = listing.coverage().extended_to(end);
            *listing = Arc::new(Self::new(&coverage, listing.files.clone()));
        }
    }

    /// Where the shortest ends inside a bundle, ends the others there too.
    pub fn end_together(all: &mut [Arc<Self>]) {
        let end = all.iter().map(|it| it.coverage().blocks.end()).min();
        let end = end.filter(|it| it % BUNDLE_BLOCKS != 0);
        all.iter_mut().for_each(|it| Self::end_at(it, end));
    }

    /// Leaves the rows from that block on unread.
    pub fn end_at(listing: &mut Arc<Self>, end: Option<u64>) {
        let Some(end) = end.filter(|it| *it < listing.coverage().blocks.end()) else { return };
        let files = listing.files.iter().filter_map(|it| it.until(end)).collect();
        let later = BlockRange { start: end, end: u64::MAX }.into();
        *listing = Arc::new(Self::new(&listing.coverage().without(&later), files));
    }

    /// Leaves the bundles before that block's unread, as for the file that reaches across a pruned import's start.
    pub fn begin_at(listing: &mut Arc<Self>, start: u64) {
        let start = start - start % BUNDLE_BLOCKS;
        if listing.files.first().is_some_and(|it| it.blocks.start < start) {
            Arc::make_mut(listing).keep_from = Some(start);
        }
    }

    /// Ends it at that block. Gives the files that `go`, whose earlier rows the `copies` have.
    pub fn retract(
        &mut self,
        from: u64,
        goes: impl Fn(&SourceFile) -> bool,
        copies: Vec<SourceFile>,
    ) -> Vec<SourceFile> {
        let (Coverage { blocks, known }, earlier) =
            (self.coverage(), BlockRange { start: 0, end: from }.into());
        let (gone, kept): (Vec<_>, _) = self.files.drain(..).partition(goes);
        let coverage = Coverage::new(blocks.intersection(&earlier), known.intersection(&earlier));
        *self = Self { keep_from: self.keep_from, ..Self::new(&coverage, [kept, copies].concat()) };
        gone
    }

    /// Leaves out the files that end before that block. One that reaches it stays whole.
    pub fn prune(&mut self, from: u64) {
        self.files.retain(|it| it.blocks.end > from);
        let coverage = self.coverage().pruned(from, self.files.iter().map(|it| it.blocks));
        (self.missing, self.unsure) = (coverage.missing(), coverage.unsure());
        self.covered = coverage.blocks.bundles();
    }

    pub fn coverage(&self) -> Coverage {
        Coverage::of(&self.covered, &self.missing, &self.unsure)
    }
}
