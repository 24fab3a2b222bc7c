//! The files of a source's versions, as trees of immutable pages that the versions share.
//!
//! A page is named by the hash of its content, and ends where the hash of a file's key says so. So
//! files that are added anywhere change only their own pages and those above. A page counts the
//! versions and pages that refer to it, and goes with the last of them.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::layout::Digest;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BlockRange, BundleSet, Problem, TableId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::state::keys;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::{Records, Result};

const MEAN_ENTRIES: u64 = 32;
const MAX_ENTRIES: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Page {
    Files(Vec<SourceFile>),
    Pages(Vec<PageRef>),
}

/// A page, and what the files beneath it come to.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct PageRef {
    /// Zero for a page of files.
    height: u8,
    id: Digest,
    blocks: BlockRange,
    pub files: u64,
    pub rows: u64,
    pub bytes: u64,
}

/// What keeps a page, and what it keeps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PageUse {
    page: Digest,
    references: u64,
    /// The source's own uploads among its files.
    uploads: Vec<Digest>,
}

/// One listing. Making it takes time for each file, and storing it only for those of new pages.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Tree {
    pub root: PageRef,
    /// Any others are stored.
    pages: BTreeMap<Digest, Page>,
}

impl Page {
    fn files(&self) -> &[SourceFile] {
        if let Self::Files(files) = self { files } else { &[] }
    }

    fn children(&self) -> &[PageRef] {
        if let Self::Pages(children) = self { children } else { &[] }
    }

    fn add_to(self, pages: &mut BTreeMap<Digest, Self>) -> PageRef {
        let of_files = self.files().iter().map(|it| (it.blocks, [1, it.rows, it.bytes]));
        let of_pages = self.children().iter().map(|it| (it.blocks, [it.files, it.rows, it.bytes]));
        let sum = of_files.chain(of_pages).reduce(|(a, counts), (b, more)| {
            let blocks = BlockRange { start: a.start.min(b.start), end: a.end.max(b.end) };
            (blocks, std::array::from_fn(|it| counts[it].saturating_add(more[it])))
        });
        let (blocks, [files, rows, bytes]) =
            sum.unwrap_or((BlockRange { start: 0, end: 0 }, [0; 3]));
        let height = self.children().first().map_or(0, |child| child.height + 1);
        let id = Digest(xxh3_128(&serde_json::to_vec(&self).expect("a page is JSON")));
        pages.insert(id, self);
        PageRef { height, id, blocks, files, rows, bytes }
    }
}

impl Tree {
    /// The tree of the files beneath the stored pages `before`, as [`split`] gave them, and then of these.
    pub fn after(mut before: &[PageRef], files: Vec<SourceFile>) -> Self {
        let mut pages = BTreeMap::new();
        let files = files.into_iter().map(|file| (xxh3_64(file.key.as_bytes()), file));
        let mut level = paged(files.collect(), |it| Page::Files(it).add_to(&mut pages));
        while level.len() > 1 || !before.is_empty() {
            let siblings;
            (before, siblings) =
                before.split_at(before.partition_point(|it| it.height > level[0].1.height));
            // None of them ended its parent, and none will.
            level.splice(..0, siblings.iter().map(|it| (1, *it)));
            level = paged(level, |it| Page::Pages(it).add_to(&mut pages));
        }
        Self { root: level[0].1, pages }
    }

    pub fn of_version(
        records: &dyn Records,
        table: TableId,
        version: TableVersion,
    ) -> Result<Self> {
        Ok(Self { root: records.require(&keys::listing(table, version))?, pages: BTreeMap::new() })
    }

    /// With `change` made to each file in the pages that reach into `bundles`. It must keep the key.
    pub fn amended(
        mut self,
        records: &dyn Records,
        table: TableId,
        bundles: &BundleSet,
        change: &dyn Fn(&mut SourceFile),
    ) -> Result<Self> {
        if bundles.overlaps(self.root.blocks) {
            let mut page = records.require(&keys::page(table, self.root.id))?;
            match &mut page {
                Page::Files(files) => files.iter_mut().for_each(change),
                Page::Pages(children) => {
                    for child in children {
                        self = Self { root: *child, ..self }
                            .amended(records, table, bundles, change)?;
                        *child = self.root;
                    }
                }
            }
            self.root = page.add_to(&mut self.pages);
        }
        Ok(self)
    }

    /// Those of the pages that `table` does not have yet.
    pub fn new_files(&self, txn: &mut Txn, table: TableId) -> Result<Vec<&SourceFile>> {
        let (mut level, mut files) = (vec![self.root], Vec::new());
        while !level.is_empty() {
            txn.preload(level.iter().map(|it| keys::page_use(table, it.id)))?;
            for PageRef { id, .. } in std::mem::take(&mut level) {
                if txn.find(&keys::page_use(table, id))?.is_none() {
                    let amended = || {
                        Problem::unavailable("the source's files were given checksums meanwhile")
                    };
                    let page = self.pages.get(&id).ok_or_else(amended)?;
                    level.extend(page.children());
                    files.extend(page.files());
                }
            }
        }
        Ok(files)
    }

    /// `hold` is given each new page's files, and returns the uploads to let go of with that page.
    pub fn store(
        &self,
        txn: &mut Txn,
        table: TableId,
        version: TableVersion,
        hold: impl Fn(&mut Txn, &[SourceFile]) -> Result<Vec<Digest>>,
    ) -> Result<()> {
        txn.put(keys::listing(table, version), &self.root);
        let mut referred = vec![self.root];
        while let Some(PageRef { id, .. }) = referred.pop() {
            let key = keys::page_use(table, id);
            let used = if let Some(used) = txn.find(&key)? {
                PageUse { references: used.references + 1, ..used }
            } else {
                let page = &self.pages[&id];
                txn.put(keys::page(table, id), page);
                referred.extend(page.children());
                PageUse { page: id, references: 1, uploads: hold(txn, page.files())? }
            };
            txn.put(key, &used);
        }
        Ok(())
    }
}

/// Cuts entries into pages by their hashes, and gives each page what is left of its last one's.
///
/// There is one page at least. All but the last have two entries or more, so each level is shorter.
fn paged<T>(entries: Vec<(u64, T)>, mut add: impl FnMut(Vec<T>) -> PageRef) -> Vec<(u64, PageRef)> {
    let (mut pages, mut page) = (Vec::new(), Vec::new());
    for (hash, entry) in entries {
        page.push(entry);
        if page.len() == MAX_ENTRIES || (page.len() > 1 && hash.is_multiple_of(MEAN_ENTRIES)) {
            pages.push((hash / MEAN_ENTRIES, add(std::mem::take(&mut page))));
        }
    }
    if pages.is_empty() || !page.is_empty() {
        pages.push((0, add(page)));
    }
    pages
}

/// Drops one reference to a listing. Returns the uploads of the pages that went with it.
pub(crate) fn release(txn: &mut Txn, table: TableId, root: PageRef) -> Result<Vec<Digest>> {
    let (mut level, mut uploads) = (vec![root], Vec::new());
    while !level.is_empty() {
        txn.preload(level.iter().map(|it| keys::page_use(table, it.id)))?;
        for PageRef { id, height, .. } in std::mem::take(&mut level) {
            let key = keys::page_use(table, id);
            let used = txn.require(&key)?;
            if used.references > 1 {
                txn.put(key, &PageUse { references: used.references - 1, ..used });
                continue;
            }
            if height > 0 {
                level.extend(txn.require(&keys::page(table, id))?.children());
            }
            uploads.extend(used.delete(txn, table));
        }
    }
    Ok(uploads)
}

impl PageUse {
    /// Deletes the page too, and returns its uploads.
    pub(crate) fn delete(self, txn: &mut Txn, table: TableId) -> Vec<Digest> {
        txn.delete(keys::page(table, self.page));
        txn.delete(keys::page_use(table, self.page));
        self.uploads
    }
}

/// Those of a retained version, in its order.
pub(crate) fn files(
    records: &dyn Records,
    table: TableId,
    version: TableVersion,
) -> Result<Vec<SourceFile>> {
    files_beneath(records, table, records.require(&keys::listing(table, version))?)
}

pub fn files_beneath(
    records: &dyn Records,
    table: TableId,
    page: PageRef,
) -> Result<Vec<SourceFile>> {
    let (mut level, mut files) = (vec![page], Vec::new());
    while !level.is_empty() {
        (level, files) = open(records, table, level.iter())?;
    }
    Ok(files)
}

/// The last files of a retained version, from the start of a page on: at least so many, and all of so many
/// blocks. Before them come the pages that have the others, in order.
pub(crate) fn split(
    records: &dyn Records,
    table: TableId,
    version: TableVersion,
    (files, blocks): (u64, u64),
) -> Result<(Vec<PageRef>, Vec<SourceFile>)> {
    let root = records.require(&keys::listing(table, version))?;
    let (mut before, mut after) = (Vec::new(), vec![root]);
    while after[0].height > 0 {
        let (mut children, _) = open(records, table, after.drain(..1).as_slice().iter())?;
        let mut left: u64 = children.iter().chain(&after).map(|it| it.files).sum();
        let is_spare = |it: &&PageRef| {
            left -= it.files;
            left >= files && it.blocks.end <= root.blocks.end.saturating_sub(blocks)
        };
        let spare = children[..children.len() - 1].iter().take_while(is_spare).count();
        before.extend(children.drain(..spare));
        after.splice(..0, children);
    }
    let files = after.into_iter().map(|it| files_beneath(records, table, it));
    Ok((before, files.collect::<Result<Vec<_>>>()?.concat()))
}

/// Those of [`files`] that overlap `blocks`, and all of a lookup's, which have none. It opens no other page.
pub(crate) fn files_in(
    records: &dyn Records,
    table: TableId,
    version: TableVersion,
    blocks: BlockRange,
) -> Result<Vec<SourceFile>> {
    let is_wanted = |its: BlockRange| its.overlaps(blocks) || its.start == its.end;
    let (mut level, mut files) =
        (vec![records.require(&keys::listing(table, version))?], Vec::new());
    while !level.is_empty() {
        (level, files) = open(records, table, level.iter().filter(|it| is_wanted(it.blocks)))?;
    }
    files.retain(|file| is_wanted(file.blocks));
    Ok(files)
}

/// For each of two retained versions, its files in the pages that the other lacks.
pub(crate) fn unshared(
    records: &dyn Records,
    table: TableId,
    versions: [TableVersion; 2],
) -> Result<[Vec<SourceFile>; 2]> {
    let [a, b] = versions.map(|version| records.require(&keys::listing(table, version)));
    let (mut sides, mut found) = ([a?, b?].map(|root| BTreeSet::from([root])), [vec![], vec![]]);
    loop {
        sides = [&sides[0] - &sides[1], &sides[1] - &sides[0]];
        let Some(top) = sides.iter().flatten().map(|page| page.height).max() else {
            return Ok(found);
        };
        for (side, found) in sides.iter_mut().zip(&mut found) {
            let (children, files) =
                open(records, table, side.iter().filter(|it| it.height == top))?;
            side.retain(|page| page.height < top);
            side.extend(children);
            found.extend(files);
        }
    }
}

/// The entries of these pages, in order.
fn open<'a>(
    records: &dyn Records,
    table: TableId,
    pages: impl Iterator<Item = &'a PageRef>,
) -> Result<(Vec<PageRef>, Vec<SourceFile>)> {
    let (mut children, mut files) = (Vec::new(), Vec::new());
    for page in records.find_many(pages.map(|page| keys::page(table, page.id)))? {
        match page.ok_or_else(|| records.damaged(format!("a page of {table} is missing")))? {
            Page::Files(its) => files.extend(its),
            Page::Pages(its) => children.extend(its),
        }
    }
    Ok((children, files))
}

#[cfg(test)]
mod tests {
    use rebundle_model::api::drafts::StoredFile;

    use super::*;

    fn file(number: u64) -> SourceFile {
        let stored =
            StoredFile { key: number.to_string(), bytes: 1, etag: "e".into(), projection: None };
        SourceFile {
            blocks: BlockRange { start: number * 100, end: number * 100 + 100 },
            ..stored.unread("b")
        }
    }

    #[test]
    fn a_tree_that_is_made_from_its_tip_is_the_one_that_all_its_files_give() {
        let (table, version) = (TableId(Default::default()), TableVersion(1));
        for count in [1, 40, 300, 1500, 2100, 40_000] {
            let old = Tree::after(&[], (0..count).map(file).collect());
            let pages = old
                .pages
                .iter()
                .map(|(id, it)| (keys::page(table, *id).into(), serde_json::to_vec(it).unwrap()));
            let root =
                (keys::listing(table, version).into(), serde_json::to_vec(&old.root).unwrap());
            let records: BTreeMap<String, Vec<u8>> = pages.chain([root]).collect();
            let (before, tip) = split(&records, table, version, (64, 4000)).unwrap();
            let first = before.iter().map(|it| it.files).sum();
            assert_eq!(tip, Vec::from_iter((first..count).map(file)));
            assert!((count.min(64)..64 + MAX_ENTRIES as u64).contains(&(count - first)));
            for end in [count.saturating_sub(50).max(1), count, count + 1, count + 3000] {
                let new = Tree::after(&before, (first..end).map(file).collect());
                assert_eq!(
                    new.root,
                    Tree::after(&[], (0..end).map(file).collect()).root,
                    "{count} to {end}"
                );
            }
        }
    }
}
