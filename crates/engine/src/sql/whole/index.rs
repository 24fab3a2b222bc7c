//! Keys and values in the order of their keys, in a file on the slot's scratch disk.
//!
//! Only the first key of each page stays in memory, so five million tokens take a few megabytes.

use std::io;
use std::iter::from_fn;
use std::ops::Range;
use std::path::Path;

use rebundle_columnar::{Frame, OpenScratch, ScratchFile};

/// A search reads one page. Halving it would double the memory for first keys.
const PAGE_BYTES: usize = 4 << 10;
/// What an entry costs beside its bytes, once it has been decoded and paired with a row.
pub const ENTRY_BYTES: usize = 32;

pub struct Index {
    file: OpenScratch,
    pages: Vec<Page>,
    /// No two entries have one key.
    pub is_unique: bool,
    /// The weight of the entries of the key that has most.
    pub heaviest: usize,
    pub file_bytes: u64,
    pub memory: usize,
}

struct Page {
    first_key: Box<[u8]>,
    frame: Frame,
    /// Of its entries and all before them.
    weight_so_far: usize,
}

/// Takes entries in the order of their keys.
pub struct Writer {
    pub index: Index,
    page: Vec<u8>,
    last_key: Option<Vec<u8>>,
    weight_of_last_key: usize,
    /// Keep only the first entry of each key.
    is_distinct: bool,
}

impl Writer {
    pub fn new(scratch: &Path, is_distinct: bool) -> io::Result<Self> {
        let (file, pages) = (ScratchFile::new_in(scratch)?.open()?, Vec::new());
        let index = Index { file, pages, is_unique: true, heaviest: 0, file_bytes: 0, memory: 0 };
        Ok(Self { index, page: Vec::new(), last_key: None, weight_of_last_key: 0, is_distinct })
    }

    pub fn add(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        assert!(self.last_key.as_deref() <= Some(key), "an index is written in order");
        if self.last_key.as_deref() != Some(key) {
            key.clone_into(self.last_key.get_or_insert_default());
            self.weight_of_last_key = 0;
        } else if self.is_distinct {
            return Ok(());
        } else {
            self.index.is_unique = false;
        }
        self.weight_of_last_key += value.len() + ENTRY_BYTES;
        self.index.heaviest = self.index.heaviest.max(self.weight_of_last_key);
        for part in [key, value] {
            self.page.extend(u32::try_from(part.len()).map_err(io::Error::other)?.to_le_bytes());
            self.page.extend(part);
        }
        if self.page.len() >= PAGE_BYTES { self.end_page() } else { Ok(()) }
    }

    pub fn finish(mut self) -> io::Result<Index> {
        self.end_page()?;
        self.index.pages.shrink_to_fit();
        Ok(self.index)
    }

    fn end_page(&mut self) -> io::Result<()> {
        let Some((key, _)) = entries(&self.page).next() else { return Ok(()) };
        let index = &mut self.index;
        let own: usize = entries(&self.page).map(|(_, value)| value.len() + ENTRY_BYTES).sum();
        let weight_so_far = own + index.weight_before(index.pages.len());
        let frame = index.file.append(&self.page)?;
        index.pages.push(Page { first_key: key.into(), frame, weight_so_far });
        index.file_bytes += self.page.len() as u64;
        index.memory += size_of::<Page>() + size_of::<Frame>() + key.len();
        self.page.clear();
        Ok(())
    }
}

fn entries(mut page: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut part = move || {
        let (length, rest) = page.split_first_chunk()?;
        let (part, rest) = rest.split_at(u32::from_le_bytes(*length) as usize);
        page = rest;
        Some(part)
    };
    from_fn(move || Some((part()?, part()?)))
}

/// Where each entry begins, and its key.
fn starts(page: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    entries(page).scan(0, |next, (key, value)| {
        let end = *next + size_of::<[u32; 2]>() + key.len() + value.len();
        Some((std::mem::replace(next, end), key))
    })
}

impl Index {
    pub fn cursor(&self) -> Cursor<'_> {
        Cursor { index: self, page: None }
    }

    /// At least the weight of the entries with this key. It reads nothing.
    pub fn weight_of(&self, key: &[u8]) -> usize {
        let pages = self.pages_with(key);
        self.heaviest.min(self.weight_before(pages.end) - self.weight_before(pages.start))
    }

    fn weight_before(&self, page: usize) -> usize {
        self.pages[..page].last().map_or(0, |it| it.weight_so_far)
    }

    fn pages_before(&self, key: &[u8], or_at: bool) -> usize {
        self.pages.partition_point(|it| is_before(&it.first_key, key, or_at))
    }

    fn pages_with(&self, key: &[u8]) -> Range<usize> {
        let end = self.pages_before(key, true);
        let first = if self.is_unique { end } else { self.pages_before(key, false) };
        first.saturating_sub(1)..end
    }
}

fn is_before(key: &[u8], other: &[u8], or_at: bool) -> bool {
    if or_at { key <= other } else { key < other }
}

/// Keeps the page that it read last, so searches are cheapest in the order of their keys.
pub struct Cursor<'a> {
    index: &'a Index,
    page: Option<OpenPage>,
}

struct OpenPage {
    number: usize,
    entries: Vec<u8>,
    starts: Vec<usize>,
}

impl OpenPage {
    fn count_before(&self, key: &[u8], or_at: bool) -> usize {
        let entry = |start: &usize| entries(&self.entries[*start..]).next();
        self.starts.partition_point(|it| entry(it).is_some_and(|it| is_before(it.0, key, or_at)))
    }

    fn after(&self, count: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        entries(self.starts.get(count).map_or(&[][..], |start| &self.entries[*start..]))
    }
}

impl Cursor<'_> {
    /// Shows `visit` the value of each entry with this key.
    pub fn equal(&mut self, key: &[u8], mut visit: impl FnMut(&[u8])) -> io::Result<()> {
        self.between(key, key, |_, value| visit(value))
    }

    /// The last entry before this key, or at it.
    pub fn before(&mut self, key: &[u8], or_at: bool) -> io::Result<Option<(&[u8], &[u8])>> {
        let page = self.around(key).or_else(|| self.index.pages_before(key, or_at).checked_sub(1));
        let Some(page) = page else {
            return Ok(None);
        };
        let page = self.read(page)?;
        Ok(page.after(page.count_before(key, or_at) - 1).next())
    }

    /// Shows `visit` the entries with these keys, and all between them.
    pub fn between(
        &mut self,
        first: &[u8],
        last: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> io::Result<()> {
        let start = self.around(first).unwrap_or_else(|| self.index.pages_with(first).start);
        let later = self.index.pages[start..].iter().take_while(|it| *it.first_key <= *last);
        for page in start..start + later.count() {
            let page = self.read(page)?;
            let from = page.after(page.count_before(first, false));
            from.take_while(|(key, _)| *key <= last).for_each(|(key, value)| visit(key, value));
        }
        Ok(())
    }

    /// The open page, if `key` is between its first key and the next page's.
    fn around(&self, key: &[u8]) -> Option<usize> {
        let number = self.page.as_ref()?.number;
        let [own, next] = self.index.pages[number..].first_chunk()?;
        (*own.first_key < *key && *key < *next.first_key).then_some(number)
    }

    fn read(&mut self, number: usize) -> io::Result<&OpenPage> {
        let page = match self.page.take().filter(|it| it.number == number) {
            Some(page) => page,
            None => {
                let entries = self.index.file.read(self.index.pages[number].frame)?;
                let starts = starts(&entries).map(|it| it.0).collect();
                OpenPage { number, entries, starts }
            }
        };
        Ok(self.page.insert(page))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_agree_with_a_list_across_pages() {
        let scratch = tempfile::tempdir().unwrap();
        let copies = |key: u16| if key == 40 { 2000 } else { u32::from(key % 3) };
        let all: Vec<_> = (2..3000_u16)
            .flat_map(|key| (0..copies(key)).map(move |it| (key.to_be_bytes(), it.to_be_bytes())))
            .collect();
        let mut writer = Writer::new(scratch.path(), false).unwrap();
        all.iter().for_each(|(key, value)| writer.add(key, value).unwrap());
        let index = writer.finish().unwrap();
        assert!(!index.is_unique && index.pages.len() > 10);

        let mut cursor = index.cursor();
        for key in (0..3002_u16).map(u16::to_be_bytes) {
            let mut found = Vec::new();
            cursor.equal(&key, |value| found.push(value.to_vec())).unwrap();
            let upto = |or_at| all.partition_point(|it| is_before(&it.0, &key, or_at));
            let wanted = all[upto(false)..upto(true)].iter().map(|it| it.1.to_vec());
            assert_eq!(found, wanted.collect::<Vec<_>>());
            assert!(index.weight_of(&key) >= found.len() * (4 + ENTRY_BYTES));
            for or_at in [false, true] {
                let wanted = all[..upto(or_at)].last().map(|it| (&it.0[..], &it.1[..]));
                assert_eq!(cursor.before(&key, or_at).unwrap(), wanted);
            }
        }
    }
}
