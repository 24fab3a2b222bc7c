//! The targets that some rows were made from, through any number of other tables.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeMap;
use rebundle_model::{BlockRange, BundleSet, TableId, TableName};
use serde::{Deserialize, Serialize};

use super::keys;
use super::marks::{Input, overlap};
use super::tables::Table;
use crate::Result;
use crate::txn::Txn;

/// The mark of a bundle that the table lacked.
const ABSENT: u64 = 0;

/// In the order of the tables' IDs.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry(Vec<Ancestor>);

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Ancestor {
    id: TableId,
    /// Those under which it was read.
    names: BTreeSet<TableName>,
    readings: Vec<(BlockRange, Reading)>,
    /// For other tables of the ancestry, where some path to this one does not lead through them. Under
    /// its own ID, where paths to others led past it while it had no name, and were forgotten.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    beside: Beside,
}

type Beside = BTreeMap<TableId, BundleSet>;

/// The marks of the rows that were read. Two paths may have found a bundle in two states.
type Reading = BTreeSet<u64>;
type Readings = RangeMap<u64, Reading>;

/// An ancestry that is being put together.
#[derive(Default)]
struct Draft(BTreeMap<TableId, (BTreeSet<TableName>, Readings, Beside)>);

impl Draft {
    fn add(&mut self, ancestry: &Ancestry, bundles: &BundleSet) {
        for ancestor in &ancestry.0 {
            let (names, known, beside) = self.0.entry(ancestor.id).or_default();
            names.extend(ancestor.names.iter().cloned());
            for (blocks, new) in ancestor.within(bundles) {
                let both =
                    |(part, old): (&Range<u64>, &Reading)| (overlap(part, &blocks), old | new);
                let both: Vec<_> = known.overlapping(&blocks).map(both).collect();
                known.insert(blocks, new.clone());
                known.extend(both);
            }
            for (&other, its) in &ancestor.beside {
                unite(beside, other, &its.intersection(bundles));
            }
        }
    }

    /// The rows that were read take the place of any earlier ones of that table behind them. Every
    /// path leads through them.
    fn add_itself(&mut self, input: &Input, bundles: &BundleSet) {
        self.0.values_mut().for_each(|(.., beside)| _ = beside.remove(&input.id));
        let others = self.0.keys().filter(|it| **it != input.id);
        let others = others.map(|&other| (other, bundles.clone())).collect();
        let (names, known, beside) = self.0.entry(input.id).or_default();
        *beside = others;
        names.insert(input.name.clone());
        let marks = &input.marks.0;
        for blocks in bundles.ranges().iter().map(|it| it.start..it.end) {
            known.insert(blocks.clone(), [ABSENT].into());
            for (part, &mark) in marks.overlapping(&blocks) {
                known.insert(overlap(part, &blocks), [mark].into());
            }
        }
    }

    fn finish(self) -> Ancestry {
        let ancestors = self.0.into_iter().map(|(id, (names, readings, beside))| {
            let range = |(Range { start, end }, it)| (BlockRange { start, end }, it);
            Ancestor { id, names, readings: readings.into_iter().map(range).collect(), beside }
        });
        Ancestry(ancestors.filter(|it| !it.readings.is_empty()).collect())
    }
}

pub fn unite<K: Ord>(sets: &mut BTreeMap<K, BundleSet>, key: K, bundles: &BundleSet) {
    if !bundles.is_empty() {
        let known = sets.entry(key).or_default();
        *known = known.union(bundles);
    }
}

impl Ancestor {
    fn bundles(&self) -> BundleSet {
        BundleSet::covering(self.readings.iter().map(|it| it.0))
    }

    fn within(&self, bundles: &BundleSet) -> impl Iterator<Item = (Range<u64>, &Reading)> {
        bundles.ranges().iter().flat_map(|it| {
            let first = self.readings.partition_point(|(blocks, _)| blocks.end <= it.start);
            let parts = self.readings[first..].iter().take_while(|(part, _)| part.start < it.end);
            parts.map(|(part, its)| (part.start.max(it.start)..part.end.min(it.end), its))
        })
    }
}

impl Ancestry {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Of rows that were made from each of `parts`, in its bundles.
    pub fn joined(txn: &Txn, parts: &[(Self, BundleSet)]) -> Result<Self> {
        let mut draft = Draft::default();
        parts.iter().for_each(|(part, bundles)| draft.add(part, bundles));
        let mut all = draft.finish();
        // No table is published over one that has lost its name, so paths past those are forgotten.
        // Each publish leaves one, and a record of every pair would soon outgrow all else.
        let kept = txn.find_many::<Table>(all.0.iter().map(|it| keys::table(it.id)))?;
        let kept = kept.iter().flatten().filter(|it| it.retired.is_none());
        let kept: Beside = kept.map(|it| (it.id, all.made_from(it.id))).collect();
        // A restore can give the name back, so where there were any is not forgotten.
        let mut passed = Beside::new();
        for (part, bundles) in parts {
            let read =
                BundleSet::covering(part.0.iter().flat_map(|it| &it.readings).map(|it| it.0));
            let read = read.intersection(bundles);
            for other in all.0.iter().filter(|it| !kept.contains_key(&it.id)) {
                let without = read.difference(&part.made_from(other.id));
                unite(&mut passed, other.id, &without.intersection(&other.bundles()));
            }
            for (&other, its) in &kept {
                let without = its.intersection(bundles).difference(&part.made_from(other));
                for ancestor in all.0.iter_mut().filter(|_| !without.is_empty()) {
                    let past = part.made_from(ancestor.id).intersection(&without);
                    unite(&mut ancestor.beside, other, &past);
                }
            }
        }
        for ancestor in &mut all.0 {
            let forgotten = ancestor.beside.extract_if(.., |other, _| !kept.contains_key(other));
            forgotten.for_each(|(other, its)| unite(&mut passed, other, &its));
        }
        all.0.iter_mut().for_each(|it| it.beside.extend(passed.remove_entry(&it.id)));
        Ok(all)
    }

    /// With the table itself whose rows, as `input` read them, have this ancestry.
    pub fn and(&self, input: &Input, bundles: &BundleSet) -> Self {
        let mut draft = Draft::default();
        draft.add(self, bundles);
        draft.add_itself(input, bundles);
        draft.finish()
    }

    /// With the tables and paths that only `traced` has.
    pub fn amended(&self, traced: Self, bundles: &BundleSet) -> Self {
        let mut draft = Draft::default();
        draft.add(self, bundles);
        for ancestor in traced.0 {
            let (.., beside) = draft.0.entry(ancestor.id).or_default();
            ancestor.beside.iter().for_each(|(&other, its)| unite(beside, other, its));
            let lacking = bundles.difference(&self.made_from(ancestor.id));
            draft.add(&Self(vec![ancestor]), &lacking);
        }
        draft.finish()
    }

    /// Those that `traced` has past a `table`. Returns whether any was new.
    pub fn add_paths_past(&mut self, table: TableId, traced: &Self) -> bool {
        let before = self.clone();
        for ancestor in &mut self.0 {
            if let Some(its) = traced.find(ancestor.id).and_then(|it| it.beside.get(&table)) {
                unite(&mut ancestor.beside, table, its);
            }
        }
        *self != before
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.iter().map(|it| it.id)
    }

    pub fn made_from(&self, table: TableId) -> BundleSet {
        BundleSet::covering(self.readings(table).map(|(blocks, _)| *blocks))
    }

    fn readings(&self, table: TableId) -> impl Iterator<Item = &(BlockRange, Reading)> {
        self.find(table).into_iter().flat_map(|it| &it.readings)
    }

    fn find(&self, table: TableId) -> Option<&Ancestor> {
        self.0.binary_search_by_key(&table, |it| it.id).ok().map(|place| &self.0[place])
    }
}
