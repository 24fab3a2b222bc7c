//! Which imports some bundles were made from, and where each of those was sure of its blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rebundle_model::{BlockRange, BlockSet, RunId, RunSeq, TableId};

use crate::lineage::coverage;
use crate::lineage::doubts::{self, Need};
use crate::lineage::inputs::{self, Input, MarkMap};
use crate::lineage::tracing_back::{Tracer, alike};
use crate::state::keys;
use crate::state::records::{Content, Held};
use crate::state::store::Typed;
use crate::views::read;
use crate::{Records, Result};

/// Some blocks for each key.
pub(crate) struct BlocksOf<K>(BTreeMap<K, BlockSet>);

impl<K> Default for BlocksOf<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy> BlocksOf<K> {
    fn add(&mut self, key: K, blocks: &BlockSet) {
        self.0.insert(key, self.of(&key).union(blocks));
    }

    fn of(&self, key: &K) -> BlockSet {
        self.0.get(key).cloned().unwrap_or_default()
    }

    pub fn without(&self, other: &Self) -> Self {
        Self(self.0.iter().map(|(key, own)| (*key, own.difference(&other.of(key)))).collect())
    }

    pub fn all(&self) -> BlockSet {
        self.0.values().flat_map(BlockSet::ranges).copied().collect()
    }
}

/// All that some bundles were made from, through any tables between.
#[derive(Default)]
pub(crate) struct Origins {
    /// The rows that have this mark in an import.
    marked: BlocksOf<(TableId, u64)>,
    /// Whatever this run read there, which cannot be traced any further.
    untraced: BlocksOf<(TableId, RunSeq)>,
    /// Each reading of an import.
    readings: Vec<Reading>,
}

struct Reading {
    run: RunId,
    has_other_sources: bool,
    input: Input,
    blocks: BlockSet,
}

impl Origins {
    /// By way of these `runs` of each bundle.
    pub fn of(
        records: &dyn Records,
        held: &[Held],
        runs: &[fn(&Content) -> &RunId],
        tracer: &mut Tracer,
    ) -> Result<Self> {
        let contents = held.iter().filter_map(|it| it.content.as_ref()).cartesian_product(runs);
        let tops = contents.map(|(it, run)| (run(it).clone(), it.staged_by.bundle.blocks()));
        let tops = tops.into_group_map().into_iter().map(|(run, blocks)| (run, blocks.into()));
        let mut pending: Vec<(RunId, BlockSet)> = tops.collect();
        let (mut origins, mut seen) = (Self::default(), BTreeMap::<RunId, BlockSet>::new());
        while let Some((id, blocks)) = pending.pop() {
            let seen = seen.entry(id.clone()).or_default();
            let blocks = blocks.difference(seen);
            if blocks.is_empty() {
                continue;
            }
            *seen = seen.union(&blocks);
            let run = read::run(records, &id)?;
            let writer = tracer.writer(&id, &run)?;
            for &source in &run.sources {
                let mut left = blocks.clone();
                let mut inputs = writer.recipe().into_iter().flat_map(|it| &it.inputs);
                if tracer.is_target(source)? {
                    for (maker, its) in tracer.found(source, &writer)? {
                        pending.push((maker.run, its.intersection(&blocks)));
                        left = left.difference(&its);
                    }
                } else if let Some(input) = inputs.find(|it| it.id == source) {
                    origins.add_marks(source, &input.marks.map(), &blocks);
                    origins.readings.push(Reading {
                        run: id.clone(),
                        has_other_sources: run.sources.len() > 1,
                        input: input.clone(),
                        blocks: blocks.clone(),
                    });
                    continue;
                }
                origins.untraced.add((source, run.opened.seq), &left);
            }
        }
        Ok(origins)
    }

    pub fn of_import(table: TableId, marks: &MarkMap, within: &BlockSet) -> Self {
        let mut origins = Self::default();
        origins.add_marks(table, marks, within);
        origins
    }

    fn add_marks(&mut self, table: TableId, marks: &MarkMap, within: &BlockSet) {
        for (&Range { start, end }, &mark) in marks.iter() {
            let blocks = BlockSet::from(BlockRange { start, end }).intersection(within);
            self.marked.add((table, mark), &blocks);
        }
    }

    /// The blocks that have an origin which they lack in `other`.
    pub fn beyond(&self, other: &Self) -> BlockSet {
        self.new_files(other).all().union(&self.untraced.without(&other.untraced).all())
    }

    /// Where each import has files that it lacks in `other`.
    pub fn new_files(&self, other: &Self) -> BlocksOf<TableId> {
        by_import(&self.marked.without(&other.marked))
    }

    pub fn read(&self) -> BlocksOf<TableId> {
        by_import(&self.marked)
    }

    pub fn untraced(&self) -> BlockSet {
        self.untraced.all()
    }

    /// Where each import is known to have been sure when a run read it.
    pub fn sure(&self, records: &dyn Records) -> Result<BlocksOf<TableId>> {
        let mut sure = BlocksOf::default();
        for reading in &self.readings {
            sure.add(reading.input.id, &reading.sure(records)?.intersection(&reading.blocks));
        }
        Ok(sure)
    }
}

fn by_import(marked: &BlocksOf<(TableId, u64)>) -> BlocksOf<TableId> {
    let mut imports = BlocksOf::default();
    marked.0.iter().for_each(|((import, _), blocks)| imports.add(*import, blocks));
    imports
}

impl Reading {
    fn sure(&self, records: &dyn Records) -> Result<BlockSet> {
        let holes = records.find(&keys::run_holes(&self.run))?.unwrap_or_default();
        if let Some(unsure) = holes.of_each.get(&self.input.id) {
            return Ok(self.blocks.difference(unsure));
        }
        let mut recorded = BlockSet::default();
        if holes.is_of_every_bundle {
            recorded = self.blocks.difference(&holes.unsure);
            if !self.has_other_sources || holes.unsure.is_empty() {
                return Ok(recorded);
            }
        }
        Ok(recorded.union(&self.sure_by_its_files(records)?))
    }

    /// For a run of an earlier release. Any version that has the same files can tell.
    fn sure_by_its_files(&self, records: &dyn Records) -> Result<BlockSet> {
        let Input { id, version, .. } = self.input;
        let surveys = records.all(keys::surveys(id))?.into_iter();
        let mut judged = surveys.map(|it| (it.marks.map(), it.unsure)).collect_vec();
        if let Some(source) = coverage::whole_import(records, id)? {
            let oldest = version.max(source.oldest);
            if doubts::need(records, (id, oldest))? == Need::Record {
                let marks = inputs::import_marks(records, id, oldest)?;
                judged.push((marks, coverage::of_import(records, id, oldest)?.1.unsure));
            }
        }
        let (read, mut same, mut unsure) =
            (self.input.marks.map(), BlockSet::default(), BlockSet::default());
        for (marks, its) in judged {
            let alike = alike(&read, &marks);
            (same, unsure) = (same.union(&alike), unsure.union(&its.intersection(&alike)));
        }
        Ok(same.difference(&unsure))
    }
}
