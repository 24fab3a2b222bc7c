//! Which events, contracts and selectors each row group of an imported file may hold.
//!
//! A filter has 32 bits for each distinct value, so that even a long list of contracts seldom matches by
//! chance. It is a cache, sealed with all that tells its file from others. One that is missing, damaged or
//! of another file says that anything may be there. So does one that lacks a tag, which is why a new tag needs
//! no filter to be built again.
//!
//! It is stored as words of 32 bits: the count of row groups, a [`Directory`] entry for each, a seal, and
//! then a sealed section for each row group. A section has a tag, a count and sorted keys for each column.
//! That of a large row group also has its [page starts](page_starts), under tags of their own.

mod builder;
mod keys;

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rebundle_model::layout::Digest;
use rebundle_model::table::{SourceFile, TablePin};
use rebundle_model::{BlockRange, TableId, layout};
use xxhash_rust::xxh3::xxh3_128;

pub use self::builder::{FilterBuilder, PageStarts};
use self::keys::Kind;
pub use self::keys::{OneOf, Part};
use crate::read::page_starts;
use crate::{ColumnPredicate, little_endian_columns};

/// Part of every name. Raise it with any change to the layout, or to what a tag means.
const VERSION: u32 = 1;
/// A smaller file costs about as much as the request for its filter.
const MIN_FILE_BYTES: u64 = 1 << 20;
/// The first request has all of an ordinary bundle's filter.
const FIRST_BYTES: u64 = 256 << 10;
/// Of what one task reads of one filter.
const MAX_BYTES: u64 = 16 << 20;
/// Plus its place, the tag of a leaf's page starts.
const PAGE_STARTS: u32 = 1 << 31;
const WORD: usize = size_of::<u32>();
/// In the place of a row group, in the seal of the directory.
const DIRECTORY: usize = usize::MAX;

/// A row group's first block and its end, in two words each, and the words of its section.
type Directory = [u32; 5];

/// What a filter says of some blocks.
pub struct FileFilter {
    name: u128,
    /// The keys of each tag, for the row groups that may have those blocks.
    groups: BTreeMap<usize, HashMap<u32, Vec<u32>>>,
    /// No other row group has any.
    is_complete: bool,
    bytes: u64,
}

/// Those that a task has found of one table's files, all for its own blocks.
#[derive(Clone, Default)]
pub struct Filters(Arc<HashMap<u128, FileFilter>>);

impl FileFilter {
    /// A file that may be damaged is left to the scan, which proves it sound or refuses it.
    pub fn suits(file: &SourceFile) -> bool {
        file.bytes >= MIN_FILE_BYTES && !file.origin.is_unverified
    }

    /// Whether a part of its rows may be fetched for less, with its filter.
    pub fn helps_to_split(file: &SourceFile) -> bool {
        Self::suits(file) && file.bytes >= page_starts::MIN_GROUP_BYTES
    }

    pub(crate) fn page_starts(&self, group: usize, leaf: usize) -> &[u32] {
        let words = self.groups.get(&group).and_then(|it| it.get(&(PAGE_STARTS + leaf as u32)));
        words.map_or(&[], Vec::as_slice)
    }

    /// Where it lies in the data bucket.
    pub fn key(table: TableId, file: &SourceFile) -> String {
        layout::filter(table, name(file))
    }

    /// Where it waits in that `folder` for the file's import. The checksums are of the bytes that it was made of, so
    /// one of other bytes than the import records is never found.
    pub fn staged_key(folder: &str, file: &SourceFile, block_column: &str) -> String {
        let crcs = Vec::from_iter(file.footer_crc.iter().chain(&file.origin.chunk_crcs).copied());
        format!("{folder}{}", Digest(cut_by(name(file), block_column) ^ xxh3_128(&to_bytes(&crcs))))
    }

    /// What it says of the file as this version of the `table` reads it.
    pub async fn read(
        store: &dyn ObjectStore,
        table: &TablePin,
        file: &SourceFile,
        blocks: BlockRange,
    ) -> Option<Self> {
        let (name, path) = (name(file), Path::from(Self::key(table.id, file)));
        let first = store.get_range(&path, 0..FIRST_BYTES).await.ok()?;
        let mut bytes = first.len() as u64;
        let mut words = async |wanted: Range<usize>| {
            let wanted = wanted.start * WORD..wanted.end * WORD;
            if let Some(here) = first.get(wanted.clone()) {
                return Some(to_words(here));
            }
            bytes += wanted.len() as u64;
            let range = (bytes <= MAX_BYTES).then_some(wanted.start as u64..wanted.end as u64)?;
            let more = store.get_range(&path, range).await.ok()?;
            (more.len() == wanted.len()).then(|| to_words(&more))
        };
        let count = words(0..1).await?[0] as usize;
        let mut end = 2 + count * size_of::<Directory>() / WORD;
        let head = words(0..end).await?;
        let mut places = Vec::new();
        let own = unsealed(&head, cut_by(name, &table.block_column), DIRECTORY);
        // The blocks of one that names no column only choose which sections to fetch.
        let directory = own.or_else(|| unsealed(&head, name, DIRECTORY))?;
        for (group, entry) in directory[1..].as_chunks().0.iter().enumerate() {
            let [a, b, c, d, length]: Directory = *entry;
            let [start, until] = [(a, b), (c, d)].map(|it| u64::from(it.0) << 32 | u64::from(it.1));
            end += length as usize;
            if blocks.overlaps(BlockRange { start, end: until }) {
                places.push((group, end - length as usize..end));
            }
        }
        let (start, end) =
            places.first().zip(places.last()).map_or((0, 0), |(a, b)| (a.1.start, b.1.end));
        let (sections, mut groups) = (words(start..end).await?, BTreeMap::new());
        let reversed = little_endian_columns(&table.columns);
        for (group, place) in places {
            let mut rest =
                unsealed(&sections[place.start - start..place.end - start], name, group)?;
            let mut columns = HashMap::new();
            while let [tag, count, after @ ..] = rest {
                let keys;
                (keys, rest) = after.split_at_checked(*count as usize)?;
                columns.insert(*tag, keys.to_vec());
            }
            // An earlier import may have taken their bytes as they are stored.
            reversed.iter().flat_map(|it| Kind::tags(it)).for_each(|tag| _ = columns.remove(&tag));
            groups.insert(group, columns);
        }
        let is_complete = own.is_some() || groups.len() == count;
        Some(Self { name, groups, is_complete, bytes })
    }

    /// False only if no row of that row group, in its blocks, passes them all.
    pub(crate) fn may_pass_in(&self, group: usize, predicates: &[ColumnPredicate]) -> bool {
        let mut sought = predicates.iter().filter_map(|it| it.one_of.as_deref());
        let may_pass = |columns| sought.all(|it| it.may_be_in(columns));
        self.groups.get(&group).map_or(!self.is_complete, may_pass)
    }
}

impl Filters {
    pub(crate) fn of(&self, file: &SourceFile) -> Option<&FileFilter> {
        (!self.0.is_empty()).then(|| self.0.get(&name(file)))?
    }

    fn complete(&self, file: &SourceFile) -> Option<&FileFilter> {
        self.of(file).filter(|it| it.is_complete)
    }

    /// False only if no row of the file, in their blocks, passes them all.
    pub fn may_pass(&self, file: &SourceFile, predicates: &[ColumnPredicate]) -> bool {
        self.complete(file)
            .is_none_or(|it| it.groups.keys().any(|at| it.may_pass_in(*at, predicates)))
    }

    /// False only if no row of the file, in their blocks, has any of these values.
    pub fn may_hold(&self, file: &SourceFile, values: &OneOf) -> bool {
        self.complete(file)
            .is_none_or(|it| it.groups.values().any(|columns| values.may_be_in(columns)))
    }

    /// That were fetched for them.
    pub fn bytes(&self) -> u64 {
        self.0.values().map(|it| it.bytes).sum()
    }
}

impl From<Vec<FileFilter>> for Filters {
    fn from(all: Vec<FileFilter>) -> Self {
        Self(Arc::new(all.into_iter().map(|it| (it.name, it)).collect()))
    }
}

fn name(file: &SourceFile) -> u128 {
    let SourceFile { bucket, key, bytes, rows, blocks, .. } = file;
    let (version, BlockRange { start, end }) = (file.version(), blocks);
    xxh3_128(
        format!("{VERSION}\0{bucket}\0{key}\0{version}\0{bytes}\0{rows}\0{start}\0{end}")
            .as_bytes(),
    )
}

/// Stands for the `name` in the seal of a directory, whose blocks are those of this column.
fn cut_by(name: u128, block_column: &str) -> u128 {
    name ^ xxh3_128(block_column.as_bytes())
}

fn to_words(bytes: &[u8]) -> Vec<u32> {
    bytes.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it)).collect()
}

fn to_bytes(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|it| it.to_le_bytes()).collect()
}

/// For the section of that row `group`, or the directory, in the filter of that `name`.
fn seal(words: &[u32], name: u128, group: usize) -> u32 {
    let mut crc = crc32fast::Hasher::new();
    crc.update(&name.to_le_bytes());
    crc.update(&(group as u64).to_le_bytes());
    crc.update(&to_bytes(words));
    crc.finalize()
}

fn unsealed(words: &[u32], name: u128, group: usize) -> Option<&[u32]> {
    let (last, rest) = words.split_last()?;
    (*last == seal(rest, name, group)).then_some(rest)
}
