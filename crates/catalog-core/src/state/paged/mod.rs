//! The records that there is one of for each bundle or version: jobs, partitions, undo steps and
//! lists of remakes.
//!
//! Most name no file [of their own](loans), and differ from their neighbours only in a few numbers. A [page](page) holds those in
//! a few bits each. Any other has a record of its own, and its page says so. So a large record is never
//! rewritten for a neighbour's sake, and one that is absent costs no read.
//!
//! Rules see whole records, one at a time, and cannot tell which way one is stored.

mod kinds;
mod loans;
mod page;
mod shelf;

use std::fmt;
use std::ops::Range;

use rebundle_model::JobId;
use rebundle_model::state::Change;

use self::loans::Loan;
use self::page::Numbers;
pub use self::page::PageCells;
pub use self::shelf::OpenPages;
use self::shelf::Shelf;
use crate::state::records::Stored;
use crate::state::store::{Address, Addresses};
use crate::state::thresholds::{lowered, page_size};
use crate::{Records, Result};

/// A scan passes about this many records in the time that it takes to look one up.
pub const SCANNED_PER_LOOKUP: u64 = 8;

const RECORDS_AT_ONCE: usize = 16_384;

pub trait Paged: Stored + Clone + PartialEq {
    type Owner: Clone + Ord;

    /// That of the records that no page holds.
    fn own_folder(owner: &Self::Owner) -> String;

    /// It sorts before the other, so that a purge leaves no page that names a deleted record.
    fn page_folder(owner: &Self::Owner) -> String;

    fn shelf(pages: &OpenPages) -> &Shelf<Self>;

    /// All but its place that sets it apart from its like. None if it is to have a record of its own.
    fn numbers(&self) -> Option<Numbers>;

    /// Makes it the record of that place, with those numbers.
    fn relocate(&mut self, place: u64, numbers: Numbers);

    /// The earlier job whose files it may name.
    fn lender(&self) -> Option<&JobId> {
        None
    }

    /// Makes it name these, if it has a lender.
    fn fill(&mut self, _: Loan) {}
}

/// Which records a scan is to make.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cells {
    All,
    /// It may pass over those that name no file, which costs next to nothing.
    WithFiles,
}

/// Where one record is.
#[derive(Clone)]
pub struct Slot<T: Paged> {
    pub(super) owner: T::Owner,
    pub(super) place: u64,
}

pub struct Slots<T: Paged> {
    pub(super) owner: T::Owner,
    pub(super) places: Range<u64>,
}

/// A page's owner and number.
type PageId<T> = (<T as Paged>::Owner, u64);

fn own_key<T: Paged>(owner: &T::Owner, place: u64) -> String {
    format!("{}/{place:020}", T::own_folder(owner))
}

fn page_key<T: Paged>(owner: &T::Owner, number: u64) -> String {
    format!("{}/{number:020}", T::page_folder(owner))
}

impl<T: Paged> Slot<T> {
    fn page(&self) -> PageId<T> {
        (self.owner.clone(), self.place / page_size())
    }
}

impl<T: Paged> fmt::Display for Slot<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&own_key::<T>(&self.owner, self.place))
    }
}

/// The keys of the pages that these are in.
pub fn pages_of<T: Paged>(slots: &[Slot<T>]) -> impl Iterator<Item = String> {
    shelf::pages_of(slots).into_iter().map(|(owner, number)| page_key::<T>(&owner, number))
}

impl OpenPages {
    /// Reads all that these need, in a few round trips.
    pub fn open<T: Paged, R: Records + ?Sized>(
        &self,
        records: &R,
        slots: &[Slot<T>],
    ) -> Result<()> {
        let shelf = T::shelf(self);
        shelf.open(records, slots)?;
        let lenders = slots.iter().filter_map(|it| Some(loans::slot(&shelf.lender(it)?)));
        self.jobs.open(records, &Vec::from_iter(lenders))
    }

    fn get<T: Paged, R: Records + ?Sized>(&self, records: &R, slot: &Slot<T>) -> Result<Option<T>> {
        T::shelf(self).get(records, slot)?.map(|it| loans::whole(self, records, it)).transpose()
    }

    /// Returns the change to its own record, if it has or had one.
    pub fn set<T: Paged>(
        &self,
        records: &dyn Records,
        slot: &Slot<T>,
        record: Option<T>,
    ) -> Result<Option<Change>> {
        let with_files = record.as_ref().filter(|it| it.numbers().is_none());
        let bare = with_files.and_then(|it| loans::bare(self, it));
        T::shelf(self).set(records, slot, record, bare)
    }
}

fn with_pages<R: Records + ?Sized, A>(records: &R, work: impl FnOnce(&OpenPages) -> A) -> A {
    match records.open_pages() {
        Some(pages) => work(pages),
        None => work(&OpenPages::default()),
    }
}

impl<T: Paged> Address for Slot<T> {
    type Record = T;

    fn read<R: Records + ?Sized>(records: &R, slots: &[Self]) -> Result<Vec<Option<T>>> {
        with_pages(records, |pages| {
            pages.open(records, slots)?;
            slots.iter().map(|slot| pages.get(records, slot)).collect()
        })
    }

    fn read_one<R: Records + ?Sized>(&self, records: &R) -> Result<Option<T>> {
        with_pages(records, |pages| pages.get(records, self))
    }
}

impl<T: Paged> Slots<T> {
    /// Leaves the rest. It takes `limit`, but no more than `own_limit` of those that take a read each.
    pub fn take_first<R: Records + ?Sized>(
        &mut self,
        records: &R,
        limit: usize,
        own_limit: usize,
    ) -> Result<Vec<T>> {
        self.take_first_of(Cells::All, records, (limit, own_limit))
    }

    fn take_first_of<R: Records + ?Sized>(
        &mut self,
        cells: Cells,
        records: &R,
        limits: (usize, usize),
    ) -> Result<Vec<T>> {
        with_pages(records, |pages| {
            let found = T::shelf(pages).scan(records, self, cells, limits)?;
            loans::all_whole(pages, records, found)
        })
    }

    /// In order, with only a few in memory at once.
    pub fn for_each(self, records: &dyn Records, visit: impl FnMut(T)) -> Result<()> {
        self.for_each_of(Cells::All, records, visit)
    }

    pub fn for_each_of(
        mut self,
        cells: Cells,
        records: &dyn Records,
        mut visit: impl FnMut(T),
    ) -> Result<()> {
        let at_once = lowered(RECORDS_AT_ONCE);
        loop {
            let batch = self.take_first_of(cells, records, (at_once, at_once))?;
            let is_last = batch.len() < at_once;
            batch.into_iter().for_each(&mut visit);
            if is_last {
                return Ok(());
            }
        }
    }
}

impl<T: Paged> Addresses for Slots<T> {
    type Record = T;

    fn read<R: Records + ?Sized>(mut self, records: &R, limit: usize) -> Result<Vec<T>> {
        self.take_first(records, limit, limit)
    }
}
