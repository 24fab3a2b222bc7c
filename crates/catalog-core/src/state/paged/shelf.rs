//! The pages that one transaction has open. Each is decoded once, and encoded once if it has changed.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::ops::Range;

use itertools::{Itertools, chain};
use rebundle_model::state::Change;
use rebundle_model::{JobId, Problem};

use super::page::{Entry, Page};
use super::{Cells, PageId, Paged, Slot, Slots, own_key, page_key};
use crate::state::records::{Held, Jobs, Step};
use crate::state::remakes::LastRemakes;
use crate::state::store::Typed;
use crate::state::thresholds::page_size;
use crate::{Records, Result};

/// A scan waits for the store, so this many records of a range are looked up instead.
pub(super) const MOST_LOOKED_UP: usize = 8;

#[derive(Default)]
pub struct OpenPages {
    pub(super) jobs: Shelf<Jobs>,
    pub(super) partitions: Shelf<Held>,
    pub(super) steps: Shelf<Step>,
    pub(super) remakes: Shelf<LastRemakes>,
}

impl OpenPages {
    pub fn have_changed(&self) -> bool {
        let Self { jobs, partitions, steps, remakes } = self;
        jobs.has_changed()
            || partitions.has_changed()
            || steps.has_changed()
            || remakes.has_changed()
    }

    pub fn into_changes(self) -> impl Iterator<Item = Change> {
        let Self { jobs, partitions, steps, remakes } = self;
        chain!(
            jobs.into_changes(),
            partitions.into_changes(),
            steps.into_changes(),
            remakes.into_changes()
        )
    }
}

pub struct Shelf<T: Paged>(RefCell<BTreeMap<PageId<T>, Open<T>>>);

pub struct Found<T> {
    pub record: T,
    /// It lacks its [lender's](super::loans) files.
    pub is_bare: bool,
}

impl<T: Paged> Found<T> {
    fn whole(record: T) -> Self {
        Self { record, is_bare: false }
    }

    pub fn lender(&self) -> Option<&JobId> {
        self.record.lender().filter(|_| self.is_bare)
    }
}

struct Open<T> {
    page: Page<T>,
    /// Those of its own records that have been read or written, by place.
    own: BTreeMap<u64, T>,
    has_changed: bool,
}

impl<T: Paged> Default for Shelf<T> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

pub(super) fn pages_of<T: Paged>(slots: &[Slot<T>]) -> BTreeSet<PageId<T>> {
    slots.iter().map(Slot::page).dedup().collect()
}

impl<T: Paged> Shelf<T> {
    /// Reads all that these need, in two round trips at most.
    pub(super) fn open<R: Records + ?Sized>(&self, records: &R, slots: &[Slot<T>]) -> Result<()> {
        self.open_pages(records, pages_of(slots))?;
        let mut pages = self.0.borrow_mut();
        let is_unread = |slot: &&Slot<T>| {
            let Open { page, own, .. } = &pages[&slot.page()];
            page.is_own(slot.place) && !own.contains_key(&slot.place)
        };
        let unread = slots.iter().filter(is_unread).collect_vec();
        if unread.is_empty() {
            return Ok(());
        }
        let keys = unread.iter().map(ToString::to_string).collect_vec();
        for ((slot, key), value) in zip(zip(unread, &keys), records.get_many(&keys)?) {
            let record = records.decode(key, &value.ok_or_else(|| lacking(key))?)?;
            pages.get_mut(&slot.page()).expect("it is open").own.insert(slot.place, record);
        }
        Ok(())
    }

    fn open_pages<R: Records + ?Sized>(
        &self,
        records: &R,
        wanted: impl IntoIterator<Item = PageId<T>>,
    ) -> Result<()> {
        let mut pages = self.0.borrow_mut();
        let unread = wanted.into_iter().filter(|it| !pages.contains_key(it)).collect_vec();
        if unread.is_empty() {
            return Ok(());
        }
        let keys = unread.iter().map(|(owner, number)| page_key::<T>(owner, *number)).collect_vec();
        for ((id, key), value) in zip(zip(unread, &keys), records.get_many(&keys)?) {
            let page = value.map(|it| records.decode(key, &it)).transpose()?.unwrap_or_default();
            pages.insert(id, Open { page, own: BTreeMap::new(), has_changed: false });
        }
        Ok(())
    }

    /// None if that would take a read.
    pub(super) fn known(&self, slot: &Slot<T>) -> Option<Option<Found<T>>> {
        let pages = self.0.borrow();
        let Open { page, own, .. } = pages.get(&slot.page())?;
        match page.get(slot.place) {
            Entry::Absent => Some(None),
            Entry::Own => Some(Some(Found::whole(own.get(&slot.place)?.clone()))),
            Entry::Light(found) => Some(Some(found)),
        }
    }

    pub(super) fn get<R: Records + ?Sized>(
        &self,
        records: &R,
        slot: &Slot<T>,
    ) -> Result<Option<Found<T>>> {
        if let Some(found) = self.known(slot) {
            return Ok(found);
        }
        self.open(records, std::slice::from_ref(slot))?;
        Ok(self.known(slot).expect("it has been read"))
    }

    /// Of an open one, if it is bare.
    pub(super) fn lender(&self, slot: &Slot<T>) -> Option<JobId> {
        let is_bare = self.0.borrow()[&slot.page()].page.is_bare(slot.place);
        is_bare.then(|| self.known(slot)??.lender().cloned())?
    }

    /// The page gets its `bare` form, if it has one. Returns any change to a record of its own.
    pub(super) fn set(
        &self,
        records: &dyn Records,
        slot: &Slot<T>,
        record: Option<T>,
        bare: Option<T>,
    ) -> Result<Option<Change>> {
        let id = slot.page();
        self.open_pages(records, [id.clone()])?;
        let mut pages = self.0.borrow_mut();
        let Open { page, own, has_changed } = pages.get_mut(&id).expect("it is open");
        let was_own = page.is_own(slot.place);
        page.clear(slot.place);
        let is_own = |it: &T| !page.set(slot.place, bare.as_ref().unwrap_or(it), bare.is_some());
        let Some(record) = record.filter(is_own) else {
            *has_changed = true;
            own.remove(&slot.place);
            return Ok(was_own.then(|| Change::delete(slot.to_string())));
        };
        *has_changed |= !was_own;
        let change = Change::put(slot.to_string(), &record);
        own.insert(slot.place, record);
        Ok(Some(change))
    }

    /// As [`Slots::take_first`]. It opens few pages, so that memory does not grow with the range.
    pub(super) fn scan<R: Records + ?Sized>(
        &self,
        records: &R,
        Slots { owner, places }: &mut Slots<T>,
        cells: Cells,
        (limit, own_limit): (usize, usize),
    ) -> Result<Vec<Found<T>>> {
        let (size, mut found, mut own) = (page_size(), Vec::new(), Vec::new());
        let mut left = places.start / size..places.end.div_ceil(size);
        let mut reads = 0;
        'pages: while !left.is_empty() && found.len() < limit && reads < own_limit {
            let count = ((limit - found.len()) / size as usize).saturating_add(2);
            for (number, page) in self.next_pages(records, owner, &mut left, count)? {
                for place in places.start.max(number * size)..places.end.min((number + 1) * size) {
                    if found.len() == limit || reads == own_limit {
                        break 'pages;
                    }
                    places.start = place + 1;
                    if page.is_own(place) || page.is_bare(place) {
                        reads += 1;
                    } else if cells == Cells::WithFiles {
                        continue;
                    }
                    match page.get(place) {
                        Entry::Absent => {}
                        Entry::Light(record) => found.push(Some(record)),
                        Entry::Own => {
                            own.push(place);
                            found.push(None);
                        }
                    }
                }
            }
        }
        let mut own = own_records(records, owner, &own)?.into_iter().map(Found::whole);
        Ok(found.into_iter().map(|it| it.or_else(|| own.next()).expect("each was read")).collect())
    }

    /// About `count` of the pages that are `left`, which it takes from those.
    fn next_pages<R: Records + ?Sized>(
        &self,
        records: &R,
        owner: &T::Owner,
        left: &mut Range<u64>,
        count: usize,
    ) -> Result<BTreeMap<u64, Page<T>>> {
        let (mut taken, mut pages) = (left.clone(), BTreeMap::new());
        if taken.end - taken.start <= MOST_LOOKED_UP as u64 {
            self.open_pages(records, taken.clone().map(|it| (owner.clone(), it)))?;
        } else {
            let [start, end] = [taken.start, taken.end].map(|it| page_key::<T>(owner, it));
            for (key, value) in records.scan(start..end, count)? {
                let number = key.rsplit('/').next().and_then(|it| it.parse().ok());
                let number = number.ok_or_else(|| records.damaged(format!("{key} is no page")))?;
                pages.insert(number, records.decode(&key, &value)?);
                if pages.len() == count {
                    taken.end = number + 1;
                }
            }
        }
        left.start = taken.end;
        let open = self.0.borrow();
        let open = open.range((owner.clone(), taken.start)..(owner.clone(), taken.end));
        pages.extend(open.map(|((_, number), it)| (*number, it.page.clone())));
        Ok(pages)
    }

    fn has_changed(&self) -> bool {
        self.0.borrow().values().any(|it| it.has_changed)
    }

    fn into_changes(self) -> impl Iterator<Item = Change> {
        let changed = self.0.into_inner().into_iter().filter(|(_, it)| it.has_changed);
        changed.map(|((owner, number), Open { page, .. })| {
            let key = page_key::<T>(&owner, number);
            match page.into_stored() {
                Some(page) => Change::put(key, &page),
                None => Change::delete(key),
            }
        })
    }
}

/// Those of these `places`, which are in order, and have no other between them.
fn own_records<T: Paged, R: Records + ?Sized>(
    records: &R,
    owner: &T::Owner,
    places: &[u64],
) -> Result<Vec<T>> {
    let Some(last) = places.last() else { return Ok(Vec::new()) };
    let keys = places.iter().map(|it| own_key::<T>(owner, *it)).collect_vec();
    let values = if keys.len() <= MOST_LOOKED_UP {
        records.get_many(&keys)?
    } else {
        let range = keys[0].clone()..own_key::<T>(owner, last + 1);
        let mut found = records.scan(range, keys.len())?.into_iter();
        keys.iter().map(|key| found.next().filter(|it| it.0 == *key).map(|it| it.1)).collect()
    };
    let decode = |(key, value): (&String, Option<Vec<u8>>)| {
        records.decode(key, &value.ok_or_else(|| lacking(key))?)
    };
    zip(&keys, values).map(decode).collect()
}

/// It proves no damage, since whoever reads ahead of the loop may see a write land between two reads.
fn lacking(key: &str) -> Problem {
    Problem::unavailable(format!("the catalog's state lacks {key}, which its page names"))
}
