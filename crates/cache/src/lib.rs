//! A worker's disk cache of source bytes. Its slots read and fill it, and the worker evicts.
//!
//! Nothing rests on the disk. Each block has a checksum that names its object, ETag and place, so a
//! block that is old, torn or damaged is a miss. Each scan still asks the store for that ETag, so a
//! source that has changed or gone fails as it would without the cache. A disk that is full, slow or
//! broken is passed over.

mod blocks;
mod disk;
mod keeper;
mod room;

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use rebundle_model::table::SourceFile;
use tokio::sync::OnceCell;

use self::blocks::{Found, Layout};
use self::disk::Disk;
pub use self::keeper::Keeper;

/// A smaller file costs mostly its request, which the cache would not save.
const LEAST_FILE_BYTES: u64 = 512 << 10;

/// A slot's way to its worker's cache.
#[derive(Clone)]
pub struct Cache {
    folder: Arc<Path>,
    disk: Arc<Disk>,
}

impl Cache {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder: folder.into(), disk: Arc::default() }
    }

    /// For one scan of a file. None if that is not worth keeping, or has no checksums that would show
    /// bytes which the store gave wrongly once.
    pub fn entry(&self, file: &SourceFile) -> Option<Entry> {
        let is_checked =
            file.footer_crc.is_some() && !file.is_unchecked_upload() && !file.origin.is_unverified;
        (is_checked && file.bytes >= LEAST_FILE_BYTES).then(|| Entry {
            cache: self.clone(),
            layout: Layout::of(file),
            file: Arc::default(),
            is_current: OnceCell::new(),
        })
    }
}

/// Drops what is kept of these files. A task has failed on them, perhaps for bytes that the store gave wrongly.
pub fn forget<'a>(folder: &Path, files: impl IntoIterator<Item = &'a SourceFile>) {
    for file in files.into_iter().filter(|file| file.bytes >= LEAST_FILE_BYTES) {
        let _is_gone_either_way = std::fs::remove_file(Layout::of(file).path(folder));
    }
}

pub struct Entry {
    cache: Cache,
    layout: Layout,
    /// Opened before anything is fetched, so that no write that is under way can undo [`forget`].
    file: Arc<Mutex<Opened>>,
    /// The store has given this scan some of that version.
    is_current: OnceCell<()>,
}

#[derive(Default)]
enum Opened {
    #[default]
    NotYet,
    Open(File),
    Gone,
}

impl Opened {
    /// An evicted file is closed, since it would otherwise keep its room, and grow where no bound sees it.
    fn if_kept(&mut self) -> Option<&File> {
        if matches!(self, Self::Open(file) if !file.metadata().is_ok_and(|it| it.nlink() > 0)) {
            *self = Self::Gone;
        }
        if let Self::Open(file) = self { Some(file) } else { None }
    }
}

impl Entry {
    /// `fetch` gives exactly those bytes of the file's version from the store, or fails.
    pub async fn read<E, F: Future<Output = Result<Bytes, E>>>(
        &self,
        range: Range<u64>,
        fetch: impl Fn(Range<u64>) -> F,
    ) -> Result<Bytes, E> {
        let Some(blocks) = self.layout.around(&range) else { return fetch(range).await };
        let bytes = match self.look_up(blocks.clone()).await {
            None => return fetch(range).await,
            Some(Found::Nothing) => self.fetch_and_keep(blocks.clone(), fetch).await?,
            Some(Found::All(bytes)) => {
                // A store reads a whole stripe for one byte, and the last is the shortest.
                let last = self.layout.last_byte();
                self.is_current.get_or_try_init(async || fetch(last).await.map(drop)).await?;
                bytes.into()
            }
            Some(Found::AllBut(mut bytes, missing)) => {
                let at = (missing.start - blocks.start) as usize;
                let fetched = self.fetch_and_keep(missing, fetch).await?;
                bytes[at..at + fetched.len()].copy_from_slice(&fetched);
                bytes.into()
            }
        };
        Ok(bytes.slice((range.start - blocks.start) as usize..(range.end - blocks.start) as usize))
    }

    /// None if the cache neither has those blocks nor would keep them.
    async fn look_up(&self, blocks: Range<u64>) -> Option<Found> {
        let (folder, layout, file) = (self.cache.folder.clone(), self.layout, self.file.clone());
        let bytes = blocks.end - blocks.start;
        let look = move || {
            let mut file = file.lock().expect("no holder panics");
            if matches!(*file, Opened::NotYet) {
                *file =
                    layout.open(&folder, room::is_left(&folder)).map_or(Opened::Gone, Opened::Open);
            }
            Some(layout.read(file.if_kept()?, blocks).unwrap_or(Found::Nothing))
        };
        self.cache.disk.read(bytes, look).await?
    }

    async fn fetch_and_keep<E, F: Future<Output = Result<Bytes, E>>>(
        &self,
        blocks: Range<u64>,
        fetch: impl Fn(Range<u64>) -> F,
    ) -> Result<Bytes, E> {
        let fetched = fetch(blocks.clone()).await?;
        assert_eq!(fetched.len() as u64, blocks.end - blocks.start, "a fetch is exact");
        let _was_known = self.is_current.set(());
        let (folder, layout, file) = (self.cache.folder.clone(), self.layout, self.file.clone());
        Ok(self.cache.disk.write(fetched, move |bytes| {
            if let Some(file) = file.lock().expect("no holder panics").if_kept()
                && room::take(&folder, Layout::room_for(bytes.len()))
            {
                let _is_a_miss_at_worst = layout.write(file, blocks.start, bytes);
            }
        }))
    }
}

#[cfg(test)]
mod tests;
