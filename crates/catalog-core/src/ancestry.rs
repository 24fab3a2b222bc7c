//! The targets that some rows were made from, through any number of other tables.
//!
//! A run records the ancestry of the rows that it reads, at its open. So it holds whatever becomes of
//! the tables between: they may be written again, rolled back, renamed or purged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeMap;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BundleSet, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::history::{Bases, History, overlap};
use crate::lineage::{self, Input, MarkMap};
use crate::records::{Table, TableKind};
use crate::{Records, Result, read};

/// The mark of a bundle that the table lacked.
const ABSENT: u64 = 0;
/// The mark of a bundle that was read in two states. One of them is not its present one.
const MIXED: u64 = u64::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ancestry(Vec<Ancestor>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
struct Ancestor {
    id: TableId,
    /// Those under which it was read.
    names: BTreeSet<TableName>,
    readings: Vec<(BlockRange, Reading)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
struct Reading {
    /// The newest that was read.
    version: TableVersion,
    mark: u64,
}

type Readings = RangeMap<u64, Reading>;

/// An ancestry that is being put together.
#[derive(Default)]
struct Draft(BTreeMap<TableId, (BTreeSet<TableName>, Readings)>);

impl Draft {
    fn add(&mut self, ancestry: &Ancestry, bundles: &BundleSet) {
        for ancestor in &ancestry.0 {
            let (names, known) = self.0.entry(ancestor.id).or_default();
            names.extend(ancestor.names.iter().cloned());
            for (blocks, new) in ancestor.within(bundles) {
                let both = |(part, old): (&Range<u64>, &Reading)| {
                    let mark = if old.mark == new.mark { new.mark } else { MIXED };
                    (
                        overlap(part, &blocks),
                        Reading { version: old.version.max(new.version), mark },
                    )
                };
                let both: Vec<_> = known.overlapping(&blocks).map(both).collect();
                known.insert(blocks, new);
                known.extend(both);
            }
        }
    }

    /// The rows that were read take the place of any earlier ones of that table behind them.
    fn add_itself(&mut self, input: &Input, bundles: &BundleSet) {
        let (names, known) = self.0.entry(input.id).or_default();
        names.insert(input.name.clone());
        let (marks, version) = (input.marks.map(), input.version);
        for blocks in bundles.ranges().iter().map(|it| it.start..it.end) {
            known.insert(blocks.clone(), Reading { version, mark: ABSENT });
            for (part, &mark) in marks.overlapping(&blocks) {
                known.insert(overlap(part, &blocks), Reading { version, mark });
            }
        }
    }

    fn finish(self) -> Ancestry {
        let ancestors = self.0.into_iter().map(|(id, (names, readings))| {
            let range = |(Range { start, end }, it)| (BlockRange { start, end }, it);
            Ancestor { id, names, readings: readings.into_iter().map(range).collect() }
        });
        Ancestry(ancestors.filter(|it| !it.readings.is_empty()).collect())
    }
}

impl Ancestor {
    fn within(&self, bundles: &BundleSet) -> impl Iterator<Item = (Range<u64>, Reading)> {
        bundles.ranges().iter().flat_map(|it| {
            let first = self.readings.partition_point(|(blocks, _)| blocks.end <= it.start);
            let parts = self.readings[first..].iter().take_while(|(part, _)| part.start < it.end);
            parts.map(|(part, its)| (part.start.max(it.start)..part.end.min(it.end), *its))
        })
    }
}

impl Ancestry {
    /// Of a table's present rows.
    pub(crate) fn of(records: &dyn Records, table: &Table) -> Result<Self> {
        Walk::new(records).table(table)
    }

    /// Of the rows with these `bases`.
    pub(crate) fn behind(records: &dyn Records, history: &History, bases: &Bases) -> Result<Self> {
        Walk::new(records).bases(history, bases)
    }

    /// With the table itself whose rows, as `input` read them, have this ancestry.
    pub(crate) fn and(&self, input: &Input, bundles: &BundleSet) -> Self {
        let mut draft = Draft::default();
        draft.add(self, bundles);
        draft.add_itself(input, bundles);
        draft.finish()
    }

    /// The bundles that were made from a table at `since` or later.
    pub(crate) fn made_from(&self, table: TableId, since: TableVersion) -> BundleSet {
        let readings = self.readings(table).filter(|(_, it)| it.version >= since);
        BundleSet::covering(readings.map(|(blocks, _)| *blocks))
    }

    /// The bundles that were made from any table that `counts`, given its names.
    pub(crate) fn made_from_any(
        &self,
        counts: impl Fn(TableId, &BTreeSet<TableName>) -> bool,
    ) -> BundleSet {
        let ancestors = self.0.iter().filter(|it| counts(it.id, &it.names));
        BundleSet::covering(ancestors.flat_map(|it| &it.readings).map(|(blocks, _)| *blocks))
    }

    /// The bundles that were made from other rows of a table than those which it has `now`.
    pub(crate) fn changed(&self, table: TableId, now: &MarkMap) -> BundleSet {
        let mut changed = Vec::new();
        for (blocks, reading) in self.readings(table) {
            let blocks = blocks.start..blocks.end;
            let present = now.overlapping(&blocks).map(|(part, it)| (overlap(part, &blocks), *it));
            let parts = present.chain(now.gaps(&blocks).map(|part| (part, ABSENT)));
            let parts = parts.filter(|(_, mark)| *mark != reading.mark);
            changed.extend(parts.map(|(Range { start, end }, _)| BlockRange { start, end }));
        }
        BundleSet::covering(changed)
    }

    fn readings(&self, table: TableId) -> impl Iterator<Item = &(BlockRange, Reading)> {
        self.0.iter().filter(move |it| it.id == table).flat_map(|it| &it.readings)
    }
}

/// Formats 1 and 2 recorded no ancestry. For their runs, that of their sources' present rows has to do.
struct Walk<'a> {
    records: &'a dyn Records,
    seen: BTreeMap<TableId, Ancestry>,
}

impl<'a> Walk<'a> {
    fn new(records: &'a dyn Records) -> Self {
        Self { records, seen: BTreeMap::new() }
    }

    fn table(&mut self, table: &Table) -> Result<Ancestry> {
        if let Some(known) = self.seen.get(&table.id) {
            return Ok(known.clone());
        } else if matches!(table.kind, TableKind::Imported(_)) || !table.retains(table.version) {
            return Ok(Ancestry::default());
        }
        let history = History::load(self.records, table.id)?;
        let held = read::partitions(self.records, table, table.version, read::EVERY_BUNDLE)?;
        let found = self.bases(&history, &history.bases(&held))?;
        self.seen.insert(table.id, found.clone());
        Ok(found)
    }

    fn bases(&mut self, history: &History, bases: &Bases) -> Result<Ancestry> {
        self.seen.entry(history.table).or_default();
        let mut draft = Draft::default();
        for (run, bundles) in bases.by_run() {
            let inputs = lineage::inputs(self.records, history.get(run))?;
            // An update's own table is followed through the basis.
            for input in inputs.iter().filter(|it| it.id != history.table) {
                match &input.ancestry {
                    Some(recorded) => draft.add(recorded, &bundles),
                    None => draft.add(&self.presume(input, &bundles)?, &bundles),
                }
            }
        }
        Ok(draft.finish())
    }

    fn presume(&mut self, input: &Input, bundles: &BundleSet) -> Result<Ancestry> {
        Ok(match read::table_with_id(self.records, input.id)? {
            Some(Table { kind: TableKind::Imported(_), .. }) => Ancestry::default(),
            Some(table) => self.table(&table)?.and(input, bundles),
            None => Ancestry::default().and(input, bundles),
        })
    }
}
