//! The files that are in the folder, each read once, and which of them the source has.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::SystemTime;

use itertools::Itertools;
use rebundle_model::api::tables::Import;
use rebundle_model::layout::UploadKey;
use rebundle_model::schema::SourceColumn;
use rebundle_model::table::{FileMark, SourceFile, TableVersion};
use rebundle_sources::draft::Found;
use rebundle_sources::file_hashes::{self, FileHashes};
use rebundle_sources::names;

use super::LONGEST_REORG;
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
    /// The latest time of a file, at the last look.
    newest: Option<SystemTime>,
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

#[derive(PartialEq)]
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
                if !history.has(&found, &block_column).await {
                    let input = (&*found.name, found.input());
                    let read = file_hashes::read(input, &block_column, &columns).await?;
                    state = read.map_or(State::HalfWritten, |it| State::Read(it.into()));
                }
                let seen = Seen { found, state, mark: None, is_tried: false, is_futile_at: None };
                Ok((seen.found.name.clone(), seen))
            }
        };
        // Where times are whole seconds, a local file can change unseen in the second of the last look.
        let last = std::mem::replace(
            &mut self.newest,
            found.iter().map(|it| it.meta.last_modified.into()).max(),
        );
        let may_have_changed = |Found { bucket, meta, .. }: &Found| {
            let time = meta.last_modified;
            bucket.is_none() && time.timestamp_subsec_nanos() == 0 && Some(time.into()) == last
        };
        let new =
            found.iter().filter(|it| !self.files.contains_key(&it.name) || may_have_changed(it));
        for (name, seen) in concurrently(new.cloned().collect(), || (), read).await? {
            if self
                .files
                .get(&name)
                .is_none_or(|it| it.state != seen.state && it.state != State::Settled)
            {
                self.files.insert(name, seen);
            }
        }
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
            // One in the store that has been written again or moved must be imported again, even with the same rows.
            let is_its_own = |it: &&SourceFile| {
                it.key != found.meta.location.as_ref()
                    && (UploadKey::parse(&it.key).is_some()
                        || self.files.contains_key(&names::shown(it)))
            };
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

/// Tells the files whose hashes need not be read, or a follower would start by holding those of all history.
#[derive(Default)]
struct History {
    keep_from: u64,
    /// The ETags of old files in the store, by their names.
    in_place: HashMap<String, String>,
    /// The marks of all old files, by their sizes.
    marks: HashMap<u64, Vec<FileMark>>,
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
            marks: old.flat_map(SourceFile::marks).into_group_map_by(|it| it.bytes),
        }
    }

    /// A local file may have been corrected to the same size, so only its checksums tell.
    async fn has(&self, found: &Found, block_column: &str) -> bool {
        let Found { name, bucket, meta, .. } = found;
        if names::parse(name).is_some_and(|it| it.blocks.end < self.keep_from) {
            return true;
        } else if bucket.is_some() {
            return self.in_place.get(name).is_some_and(|it| Some(it) == meta.e_tag.as_ref());
        }
        let Some(marks) = self.marks.get(&meta.size) else { return false };
        // One that cannot be read may be half written.
        let file = examine(found.clone(), block_column.into()).await.ok();
        file.and_then(|it| it.input.file.mark()).is_some_and(|it| marks.contains(&it))
    }
}

/// A file's name and folder, which is what the source records of an upload.
pub fn ending(path: &str) -> String {
    path.rsplit('/').take(2).join("/")
}
