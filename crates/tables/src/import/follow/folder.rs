//! The files that are in the folder, each read once, and which of them the source has.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use rebundle_model::BlockRange;
use rebundle_model::api::tables::Import;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{FileMark, SourceFile, TableVersion};
use rebundle_sources::draft::Found;
use rebundle_sources::file_hashes::{self, FileHashes};
use rebundle_sources::names;

use super::LONGEST_REORG;
use super::extract::rows_of;
use super::source::{Remembered, end_of, identity};
use crate::import::cut::examine;
use crate::steps::concurrently;

/// A file can orphan another that ends up to a reorg's length after it.
pub const FILES_KEPT_FOR: u64 = 2 * LONGEST_REORG;

#[derive(Default)]
pub struct Folder {
    pub files: BTreeMap<String, Seen>,
    /// The source's columns in which their hashes were read.
    read_in: Vec<SourceColumn>,
}

pub struct Seen {
    pub found: Found,
    pub state: State,
    /// Only once the source knows a file of its size.
    mark: Option<FileMark>,
    /// It has been given to an import.
    pub is_tried: bool,
    /// An import of it left the source at this version.
    pub is_futile_at: Option<TableVersion>,
}

pub enum State {
    HalfWritten,
    Read(Arc<FileHashes>),
    /// It is further back than any reorg, and has nothing left to give.
    Settled,
}

/// What the source knows of a file's very bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Unknown,
    /// It has the file, or all that was new in it.
    Imported,
    /// A reorg has taken rows of it, or added only some. An append would leave it out.
    PassedOver,
}

impl Folder {
    /// Forgets the files that have gone or changed, and reads the new ones.
    pub async fn read(
        &mut self,
        found: Vec<Found>,
        source: Option<&Import>,
        block_column: &str,
    ) -> anyhow::Result<()> {
        let read_in = source.map(|it| file_hashes::telling(&it.columns)).unwrap_or_default();
        let is_first_look = self.files.is_empty() || read_in != self.read_in;
        let present = BTreeMap::from_iter(found.iter().map(|it| (&it.name, &it.meta)));
        self.files.retain(|name, it| !is_first_look && present.get(name) == Some(&&it.found.meta));
        self.read_in = read_in;
        let history = Arc::new(History::of(source, is_first_look));
        let read = |found: Found| {
            let (history, block_column, columns) =
                (history.clone(), block_column.to_owned(), self.read_in.clone());
            async move {
                let mut state = State::Settled;
                if !history.has_by_name(&found) {
                    let input = (&*found.name, found.input());
                    state = match file_hashes::read(input, &block_column, &columns).await? {
                        Some(read) if history.has_by_rows(&found, &read) => State::Settled,
                        Some(read) => State::Read(read.into()),
                        None => State::HalfWritten,
                    };
                }
                let seen = Seen { found, state, mark: None, is_tried: false, is_futile_at: None };
                Ok((seen.found.name.clone(), seen))
            }
        };
        let new = found.iter().filter(|it| !self.files.contains_key(&it.name)).cloned().collect();
        let new = concurrently(new, || (), read).await?;
        self.files.extend(new);
        Ok(())
    }

    /// That of each file which was read and which the `source` knows. The hashes of those that it lists are
    /// `remembered`.
    pub async fn standings(
        &mut self,
        source: &Import,
        remembered: &mut Remembered,
    ) -> anyhow::Result<HashMap<String, Standing>> {
        let files = &source.listing.files;
        let in_place = HashMap::<_, _>::from_iter(files.iter().map(|it| (identity(it), it)));
        let in_place = |found: &Found| {
            let listed = in_place.get(&identity(&found.input().file)).copied();
            listed.filter(|it| found.bucket.as_ref() == Some(&it.bucket))
        };
        let listed = BTreeMap::from_iter(files.iter().filter_map(|it| Some((it.mark()?, it))));
        let cut = BTreeSet::from_iter(files.iter().filter_map(|it| it.origin.cut_from.as_deref()));
        let passed_over = BTreeSet::from_iter(&source.listing.passed_over);
        let marks = listed.keys().chain(cut.iter().chain(&passed_over).copied());
        let sizes = HashSet::<_>::from_iter(marks.map(|it| it.bytes));
        let unmarked = self.files.values().filter(|it| {
            matches!(&it.state, State::Read(read) if !read.blocks.is_empty())
                && it.mark.is_none()
                && sizes.contains(&it.found.meta.size)
                && in_place(&it.found).is_none()
        });
        let mark = |found: Found| {
            let block_column = source.block_column.clone();
            async move {
                Ok((found.name.clone(), examine(found, block_column).await?.input.file.mark()))
            }
        };
        let unmarked = unmarked.map(|it| it.found.clone()).collect();
        for (name, mark) in concurrently(unmarked, || (), mark).await? {
            self.files.entry(name).and_modify(|it| it.mark = mark);
        }

        let mut standings = HashMap::new();
        for (name, Seen { found, state, mark, .. }) in &self.files {
            let State::Read(read) = state else { continue };
            // One in the store that has been written again must be imported again, even with the same rows.
            let is_its_own = |it: &&SourceFile| it.key != found.meta.location.as_ref();
            let own =
                in_place(found).or(mark.and_then(|it| listed.get(&it).copied().filter(is_its_own)));
            let standing = match (own, mark) {
                (Some(own), _) => {
                    remembered.insert(identity(own), Some(read.clone()));
                    Standing::Imported
                }
                (None, Some(mark)) if listed.contains_key(mark) => continue,
                (None, Some(mark)) if passed_over.contains(mark) => Standing::PassedOver,
                (None, Some(mark)) if cut.contains(mark) => Standing::Imported,
                (None, _) => continue,
            };
            standings.insert(name.clone(), standing);
        }
        Ok(standings)
    }
}

/// Tells the files that need not be read, or a follower would start by reading the hashes of all history.
#[derive(Default)]
struct History {
    keep_from: u64,
    /// The ETags of old files in the store, by their names.
    in_place: HashMap<String, String>,
    /// The names, sizes and rows' blocks of old uploads.
    uploads: HashMap<(String, u64), BlockRange>,
}

impl History {
    fn of(source: Option<&Import>, is_first_look: bool) -> Self {
        let Some(source) = source else { return Self::default() };
        let (listing, end) = (&source.listing, end_of(source));
        let files = listing.files.iter().filter(|_| is_first_look);
        let old = files.filter(|it| names::span(it).end + FILES_KEPT_FOR < end);
        Self {
            keep_from: listing.keep_from.unwrap_or(0),
            in_place: old.clone().map(|it| (names::shown(it), it.etag.clone())).collect(),
            uploads: old.map(|it| ((ending(&names::shown(it)), it.bytes), it.blocks)).collect(),
        }
    }

    fn has_by_rows(&self, found: &Found, read: &FileHashes) -> bool {
        let upload = self.uploads.get(&(ending(&found.name), found.meta.size));
        found.bucket.is_none() && upload.is_some_and(|it| Some(*it) == rows_of(&read.blocks))
    }

    fn has_by_name(&self, Found { name, bucket, meta, .. }: &Found) -> bool {
        let named = names::parse(name);
        named.is_some_and(|it| it.blocks.end < self.keep_from)
            || match bucket {
                Some(_) => {
                    self.in_place.get(name).is_some_and(|it| Some(it) == meta.e_tag.as_ref())
                }
                None => named.is_some() && self.uploads.contains_key(&(ending(name), meta.size)),
            }
    }
}

/// A file's name and folder, which is what the source records of an upload.
pub fn ending(path: &str) -> String {
    path.rsplit('/').take(2).join("/")
}
