//! The targets that some rows were made from, through any number of other tables.
//!
//! A run records the ancestry of the rows that it reads, at its open. So it holds whatever becomes of
//! the tables between: they may be written again, rolled back, renamed or purged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeMap;
use rebundle_model::{BlockRange, BundleSet, RunSeq, TableId, TableName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::history::{Bases, History, overlap};
use crate::lineage::{self, Input, MarkMap};
use crate::records::{Table, TableKind};
use crate::store::Typed;
use crate::{Records, Result, keys, read};

/// The mark of a bundle that the table lacked.
const ABSENT: u64 = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ancestry(Vec<Ancestor>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
struct Ancestor {
    id: TableId,
    /// Those under which it was read.
    names: BTreeSet<TableName>,
    #[schema(value_type = Vec<(BlockRange, Vec<u64>)>)]
    readings: Vec<(BlockRange, Reading)>,
}

/// The marks of the rows that were read. Two paths may have found a bundle in two states.
type Reading = BTreeSet<u64>;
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
                let both =
                    |(part, old): (&Range<u64>, &Reading)| (overlap(part, &blocks), old | new);
                let both: Vec<_> = known.overlapping(&blocks).map(both).collect();
                known.insert(blocks, new.clone());
                known.extend(both);
            }
        }
    }

    /// The rows that were read take the place of any earlier ones of that table behind them.
    fn add_itself(&mut self, input: &Input, bundles: &BundleSet) {
        let (names, known) = self.0.entry(input.id).or_default();
        names.insert(input.name.clone());
        let marks = input.marks.map();
        for blocks in bundles.ranges().iter().map(|it| it.start..it.end) {
            known.insert(blocks.clone(), [ABSENT].into());
            for (part, &mark) in marks.overlapping(&blocks) {
                known.insert(overlap(part, &blocks), [mark].into());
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
    fn within(&self, bundles: &BundleSet) -> impl Iterator<Item = (Range<u64>, &Reading)> {
        bundles.ranges().iter().flat_map(|it| {
            let first = self.readings.partition_point(|(blocks, _)| blocks.end <= it.start);
            let parts = self.readings[first..].iter().take_while(|(part, _)| part.start < it.end);
            parts.map(|(part, its)| (part.start.max(it.start)..part.end.min(it.end), its))
        })
    }
}

impl Ancestry {
    /// Of a table's present rows.
    pub(crate) fn of(records: &dyn Records, table: &Table) -> Result<Self> {
        Walk::new(records).table(table)
    }

    /// Of all rows that a target's runs have made.
    pub(crate) fn of_every_run(records: &dyn Records, table: TableId) -> Result<Self> {
        let (mut walk, mut draft) = (Walk::new(records), Draft::default());
        for writer in records.all(keys::writers_after(table, RunSeq(0)))? {
            for input in lineage::inputs(records, &writer)? {
                draft.add(&walk.input(&input, &writer.bundles)?, &writer.bundles);
            }
        }
        Ok(draft.finish())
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

    /// Each table, with the names that it was read under and the bundles that were made from it.
    pub(crate) fn tables(
        &self,
    ) -> impl Iterator<Item = (TableId, &BTreeSet<TableName>, BundleSet)> {
        let bundles = |it: &Ancestor| BundleSet::covering(it.readings.iter().map(|it| it.0));
        self.0.iter().map(move |it| (it.id, &it.names, bundles(it)))
    }

    pub(crate) fn made_from(&self, table: TableId) -> BundleSet {
        BundleSet::covering(self.readings(table).map(|(blocks, _)| *blocks))
    }

    /// The runs of a table whose rows were read, and where.
    fn runs_of(&self, table: TableId, bundles: &BundleSet) -> Vec<(RunSeq, BundleSet)> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for ancestor in self.0.iter().filter(|it| it.id == table) {
            for (Range { start, end }, marks) in ancestor.within(bundles) {
                for &mark in marks.iter().filter(|it| **it != ABSENT) {
                    found.entry(RunSeq(mark)).or_default().push(BlockRange { start, end });
                }
            }
        }
        found.into_iter().map(|(run, ranges)| (run, BundleSet::covering(ranges))).collect()
    }

    /// Every run of `history`'s table that has had a part in these rows, and where.
    pub(crate) fn runs_behind(
        &self,
        records: &dyn Records,
        history: &History,
        bundles: &BundleSet,
    ) -> Result<Runs> {
        runs_behind(records, history, self.runs_of(history.table, bundles))
    }

    /// The bundles that were made from other rows of a table than those which it has `now`.
    pub(crate) fn changed(&self, table: TableId, now: &MarkMap) -> BundleSet {
        let mut changed = Vec::new();
        for (blocks, reading) in self.readings(table) {
            let blocks = blocks.start..blocks.end;
            let present = now.overlapping(&blocks).map(|(part, it)| (overlap(part, &blocks), *it));
            let parts = present.chain(now.gaps(&blocks).map(|part| (part, ABSENT)));
            let parts = parts.filter(|(_, mark)| reading.iter().any(|it| it != mark));
            changed.extend(parts.map(|(Range { start, end }, _)| BlockRange { start, end }));
        }
        BundleSet::covering(changed)
    }

    fn readings(&self, table: TableId) -> impl Iterator<Item = &(BlockRange, Reading)> {
        self.0.iter().filter(move |it| it.id == table).flat_map(|it| &it.readings)
    }
}

/// Runs, each with some bundles.
pub(crate) type Runs = BTreeMap<RunSeq, BundleSet>;

/// These runs of a table, and its others whose rows they read, directly or through other tables.
pub(crate) fn runs_behind(
    records: &dyn Records,
    history: &History,
    mut pending: Vec<(RunSeq, BundleSet)>,
) -> Result<Runs> {
    let (mut found, mut walk) = (Runs::new(), Walk::new(records));
    while let Some((run, bundles)) = pending.pop() {
        let known = found.entry(run).or_default();
        let bundles = bundles.difference(known);
        *known = BundleSet::covering(known.ranges().iter().chain(bundles.ranges()).copied());
        let Some(writer) = history.find(run).filter(|_| !bundles.is_empty()) else { continue };
        pending.extend(history.read_by(run, &bundles));
        for input in lineage::inputs(records, writer)?.iter().filter(|it| it.id != history.table) {
            pending.extend(walk.input(input, &bundles)?.runs_of(history.table, &bundles));
        }
    }
    Ok(found)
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
                draft.add(&self.input(input, &bundles)?, &bundles);
            }
        }
        Ok(draft.finish())
    }

    fn input(&mut self, input: &Input, bundles: &BundleSet) -> Result<Ancestry> {
        if let Some(recorded) = &input.ancestry {
            return Ok(recorded.clone());
        }
        Ok(match read::table_with_id(self.records, input.id)? {
            Some(Table { kind: TableKind::Imported(_), .. }) => Ancestry::default(),
            Some(table) => self.table(&table)?.and(input, bundles),
            None => Ancestry::default().and(input, bundles),
        })
    }
}
