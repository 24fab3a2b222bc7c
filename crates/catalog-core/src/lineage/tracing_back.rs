//! What the runs of earlier releases would have recorded of their inputs' holes.
//!
//! A run rests on the files that it read, whatever has been imported since. Their
//! [`Survey`](crate::lineage::doubts::Survey) is found by their marks. Where there is none and those files
//! have expired, the run's rows vouch for nothing, and nothing shows that they may be replaced.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, BundleId, RunId, RunSeq, TableId};

use crate::lineage::coverage::{self, whole_import};
use crate::lineage::doubts::{self, Need, Version};
use crate::lineage::history::{History, overlap};
use crate::lineage::inputs::{self, Input, MarkMap};
use crate::lineage::presuming;
use crate::lineage::writers::Writer;
use crate::state::keys;
use crate::state::records::{Run, Table, TableKind};
use crate::state::store::Typed;
use crate::views::read;
use crate::{Records, Result};

#[derive(Clone, Debug, Default)]
pub(crate) struct Doubts {
    pub unsure: BlockSet,
    /// Blocks in which the input may have had rows, though it was unsure of them.
    pub unseen: BlockSet,
    /// As in [`coverage::Holes`], and with those that the run has rightly recorded.
    pub partly: BlockSet,
}

impl Doubts {
    fn add(&mut self, unsure: &BlockSet, unseen: &BlockSet, within: &BlockSet) {
        self.unsure = self.unsure.union(&unsure.intersection(within));
        self.unseen = self.unseen.union(&unseen.intersection(within));
    }

    fn sets(&self) -> [&BlockSet; 3] {
        [&self.unsure, &self.unseen, &self.partly]
    }

    /// Takes those of `other` in these blocks.
    fn replace(&mut self, other: &Self, blocks: &BlockSet) {
        let own = [&mut self.unsure, &mut self.unseen, &mut self.partly];
        for (own, its) in own.into_iter().zip(other.sets()) {
            *own = own.difference(blocks).union(&its.intersection(blocks));
        }
    }

    fn differences(&self, other: &Self) -> BlockSet {
        let pairs = self.sets().into_iter().zip(other.sets());
        let each = pairs.map(|(own, its)| own.union(its).difference(&own.intersection(its)));
        each.fold(BlockSet::default(), |all, blocks| all.union(&blocks))
    }
}

pub(crate) struct Tracer<'a> {
    records: &'a dyn Records,
    /// The answers hold only for these blocks.
    scope: Range<u64>,
    doubts: BTreeMap<RunId, Doubts>,
    writers: BTreeMap<TableId, Rc<[Writer]>>,
    histories: BTreeMap<TableId, History>,
    has_unchecked_origins: BTreeMap<TableId, bool>,
    /// The answers so far are provisional until these are surveyed.
    pub awaited: BTreeSet<Version>,
    /// They would be better if these versions' files could all be read.
    pub unread: BTreeSet<Version>,
}

impl<'a> Tracer<'a> {
    pub fn new(records: &'a dyn Records) -> Self {
        let (doubts, writers, has_unchecked_origins, awaited, unread) = Default::default();
        let (scope, histories) = (0..u64::MAX, BTreeMap::new());
        Self { records, scope, doubts, writers, histories, has_unchecked_origins, awaited, unread }
    }

    pub fn of_bundle(records: &'a dyn Records, bundle: BundleId) -> Self {
        let BlockRange { start, end } = bundle.blocks();
        Self { scope: start..end, ..Self::new(records) }
    }

    /// Beyond what the run has recorded. A chain of updates is too long for recursion.
    pub fn doubts(&mut self, id: &RunId) -> Result<Doubts> {
        let mut pending = vec![id.clone()];
        while let Some(next) = pending.last().cloned() {
            if self.doubts.contains_key(&next) {
                pending.pop();
            } else if let Some(doubts) = self.of_run(&next, &mut pending)? {
                self.doubts.insert(next, doubts);
            }
        }
        Ok(self.doubts[id].clone())
    }

    /// Whether a release before 0.3.0 may have written this table, or one that it was made from.
    pub fn has_unchecked_origins(&mut self, target: TableId) -> Result<bool> {
        if let Some(&answer) = self.has_unchecked_origins.get(&target) {
            return Ok(answer);
        }
        let (mut pending, mut seen, mut answer) = (vec![target], BTreeSet::from([target]), false);
        while let Some(id) = pending.pop().filter(|_| !answer) {
            for recipe in self.writers(id)?.iter().filter_map(Writer::recipe) {
                answer |= !recipe.tells_origin;
                pending.extend(recipe.inputs.iter().map(|it| it.id).filter(|it| seen.insert(*it)));
            }
        }
        self.has_unchecked_origins.insert(target, answer);
        Ok(answer)
    }

    /// Only their outlines once the table has been purged, and none for an import.
    fn writers(&mut self, id: TableId) -> Result<Rc<[Writer]>> {
        if !self.writers.contains_key(&id) {
            let keys = match read::whole_table(self.records, id)? {
                Some(_) => keys::writers_after(id, RunSeq(0)),
                None => keys::outlines(id),
            };
            self.writers.insert(id, self.records.all(keys)?.into());
        }
        Ok(self.writers[&id].clone())
    }

    pub fn writer(&self, id: &RunId, run: &Run) -> Result<Writer> {
        let writer = self.records.find(&keys::writer(run.opened.table, run.opened.seq))?;
        Ok(writer.unwrap_or_else(|| Writer::outline(id, run)))
    }

    /// None until the runs that this adds to `pending` have been traced.
    fn of_run(&mut self, id: &RunId, pending: &mut Vec<RunId>) -> Result<Option<Doubts>> {
        let holes = self.records.find(&keys::run_holes(id))?;
        let (is_of_format_1, holes) = (holes.is_none(), holes.unwrap_or_default());
        let (is_surveyed, before) = (holes.unseen.is_some(), pending.len());
        let (unseen, partly) = (holes.unseen.unwrap_or_default(), holes.partly);
        let mut doubts = Doubts { unseen, partly, ..Doubts::default() };
        if holes.is_complete {
            return Ok(Some(doubts));
        }
        let run = read::run(self.records, id)?;
        let writer = &self.writer(id, &run)?;
        let Some(recipe) = writer.recipe() else { return Ok(Some(doubts)) };
        // Before 0.3.0, a record did not tell a hole in one source from a hole in all.
        let mut recorded = BlockSet::default();
        if holes.is_of_every_bundle {
            recorded = holes.unsure.difference(&doubts.partly);
        }
        let mut of_all = BlockSet::from(&run.bundles);
        for &source in &run.sources {
            let input = recipe.inputs.iter().find(|input| input.id == source);
            let mut its = Doubts::default();
            if self.is_target(source)? {
                if !recipe.tells_origin
                    || !recorded.is_empty()
                    || self.has_unchecked_origins(source)?
                {
                    its = self.of_target(source, writer, pending)?;
                }
            } else if is_surveyed {
                // Its record has all that this import's survey found.
            } else if let Some(input) = input.filter(|_| holes.is_of_every_bundle) {
                self.note((source, input.version), false)?;
                if !holes.unsure.is_empty() {
                    let unseen = self::unseen(self.records, source, &input.marks.map())?;
                    its.add(&BlockSet::default(), &unseen, &holes.unsure);
                }
            } else if let Some(input) = input {
                self.of_import(input, &mut its)?;
            } else if is_of_format_1 {
                self.of_unknown_version(source, id, &run, &mut its)?;
            } else if !holes.is_of_every_bundle {
                // Which version it read went with its table.
                self.of_first_files(source, &run, &mut its)?;
            }
            of_all = of_all.intersection(&recorded.union(&its.unsure).difference(&its.partly));
            doubts.add(&its.unsure, &its.unseen, &BlockSet::from(&run.bundles));
        }
        doubts.partly = holes.unsure.union(&doubts.unsure).difference(&of_all);
        Ok((pending.len() == before).then_some(doubts))
    }

    pub fn is_target(&mut self, id: TableId) -> Result<bool> {
        Ok(match read::table_with_id(self.records, id)? {
            Some(table) => matches!(table.kind, TableKind::Target(_)),
            None => !self.writers(id)?.is_empty(),
        })
    }

    /// The earlier runs that mark the rows which a `reader` found in a target, and where.
    pub fn found(&mut self, target: TableId, reader: &Writer) -> Result<Vec<(Writer, BlockSet)>> {
        let mut inputs = reader.recipe().into_iter().flat_map(|it| &it.inputs);
        let marks = match inputs.find(|it| it.id == target) {
            Some(input) => input.marks.map(),
            None => self.presumed(target, reader)?,
        };
        let blocks = marks.overlapping(&self.scope).map(|(blocks, seq)| {
            let Range { start, end } = overlap(blocks, &self.scope);
            (*seq, BlockRange { start, end })
        });
        let mut blocks = blocks.into_group_map();
        let writers = self.writers(target)?;
        let earlier = writers.iter().filter(|it| it.seq < reader.seq);
        let found = |it: &Writer| blocks.remove(&it.seq.0).map(|its| (it.clone(), its.into()));
        Ok(earlier.filter_map(found).collect())
    }

    /// For a run of format 1, or of a table that has been purged.
    fn presumed(&mut self, target: TableId, reader: &Writer) -> Result<MarkMap> {
        let scope = BlockRange { start: self.scope.start, end: self.scope.end };
        let bundles = BlockSet::from(&reader.bundles).intersection(&scope.into()).bundles();
        let history = match self.histories.entry(target) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(History::recall(self.records, target)?),
        };
        // One history serves a whole chain of updates.
        if history.find(reader.seq).is_some_and(|it| it.run == reader.run) {
            let read = history.read_by(reader.seq, &bundles);
            return Ok(read.iter().flat_map(|(run, its)| inputs::marked(its, *run)).collect());
        }
        presuming::marks(self.records, &reader.run, history, &bundles)
    }

    /// Of the rows that a `reader` found there. It adds the runs that have yet to be traced to `pending`.
    fn of_target(
        &mut self,
        target: TableId,
        reader: &Writer,
        pending: &mut Vec<RunId>,
    ) -> Result<Doubts> {
        let (writers, mut doubts) = (self.writers(target)?, Doubts::default());
        let mut traced = |run: &RunId, known: &BTreeMap<RunId, Doubts>| {
            let doubts = known.get(run).cloned();
            pending.extend(doubts.is_none().then(|| run.clone()));
            doubts
        };
        for (maker, blocks) in self.found(target, reader)? {
            let its = traced(&maker.run, &self.doubts);
            its.iter().for_each(|its| doubts.replace(its, &blocks));
            // A later run that made the same rows left their mark alone, and yet speaks for them. Only
            // its jobs say where, and that holds whether they came before the reader or after it.
            let since = writers.iter().filter(|it| maker.seq < it.seq && it.seq < reader.seq);
            let since =
                since.filter(|it| it.bundles.ranges().iter().any(|it| blocks.overlaps(*it)));
            for later in since.filter(|it| it.recipe().is_some()) {
                let shared = blocks.intersection(&BlockSet::from(&later.bundles));
                let theirs = traced(&later.run, &self.doubts);
                let Some(theirs) = theirs.filter(|_| its.is_some()) else { continue };
                let unlike = doubts.differences(&theirs).intersection(&shared).bundles();
                let jobs =
                    self.records.find_many(unlike.iter().map(|it| keys::jobs(&later.run, it)))?;
                let same = jobs.into_iter().flatten().filter(|jobs| {
                    jobs.generations.iter().any(|it| it.same_since.as_ref() == Some(&maker.run))
                });
                doubts.replace(&theirs, &same.map(|it| it.bundle.blocks()).collect());
            }
        }
        Ok(doubts)
    }

    /// For a run of format 2.
    fn of_import(&mut self, input: &Input, doubts: &mut Doubts) -> Result<()> {
        let (id, read) = (input.id, input.marks.map());
        let source = whole_import(self.records, id)?;
        let (unchanged, unsure_now) = self.present(source.as_ref(), &read)?;
        doubts.add(&unsure_now, &BlockSet::default(), &unchanged);

        let mut left = alike(&read, &read);
        for survey in self.records.all(keys::surveys(id))?.into_iter().rev() {
            let same = alike(&read, &survey.marks.map()).intersection(&left);
            let changed = same.difference(&unchanged);
            if !changed.is_empty() {
                self.note((id, survey.version), false)?;
            }
            let unsure =
                survey.unsure.intersection(&changed).union(&unsure_now.intersection(&unchanged));
            doubts.add(&unsure, &survey.unseen.intersection(&unsure), &same);
            left = left.difference(&same);
        }
        let mut lost = left.difference(&unchanged);
        // Doubts that no run could ever settle would only make the table useless as a source.
        match source {
            Some(source) => {
                if left != lost {
                    self.note((id, source.version), true)?;
                }
                let oldest = input.version.max(source.oldest);
                let marks = inputs::import_marks(self.records, id, oldest)?;
                if !alike(&read, &marks).intersection(&lost).is_empty() {
                    self.note((id, oldest), true)?;
                }
                let (covered, _) = coverage::of_import(self.records, id, source.version)?;
                lost = lost.intersection(&BlockSet::from(&covered));
            }
            None if !is_imported_anew(self.records, input)? => return Ok(()),
            None => {}
        }
        doubts.add(&lost, &lost, &lost);
        Ok(())
    }

    /// Format 1 did not record which of its versions a run read, once that was closed.
    fn of_unknown_version(
        &mut self,
        id: TableId,
        run_id: &RunId,
        run: &Run,
        doubts: &mut Doubts,
    ) -> Result<()> {
        let (source, blocks) = (whole_import(self.records, id)?, BlockSet::from(&run.bundles));
        let (unchanged, unsure_now) = self.of_first_files(id, run, doubts)?;

        let pinned = self.records.find(&keys::table_use(id, run_id))?.and_then(|it| it.pins);
        for version in source.iter().flat_map(|it| it.oldest.0..=it.version.0).map(TableVersion) {
            if !coverage::is_of_format_1(self.records, id, version)? {
                break;
            }
            self.note((id, version), true)?;
        }
        let (mut any, mut with_rows) = (BlockSet::default(), BlockSet::default());
        for survey in self.records.all(keys::surveys(id))? {
            let marks = survey.marks.map();
            let could_be_read = blocks.difference(&alike(&marks, &marks)).is_empty();
            if pinned.map_or(survey.is_of_format_1 && could_be_read, |it| it == survey.version) {
                any = any.union(&survey.unsure);
                with_rows =
                    with_rows.union(&blocks.difference(&survey.unsure)).union(&survey.unseen);
            }
        }
        let unsure = any.difference(&unchanged).union(&unsure_now.intersection(&any));
        doubts.add(&unsure, &with_rows.intersection(&unsure), &blocks);
        Ok(())
    }

    /// Whichever version a run read had the files that have never changed. Gives as [`Self::present`].
    fn of_first_files(
        &mut self,
        id: TableId,
        run: &Run,
        doubts: &mut Doubts,
    ) -> Result<(BlockSet, BlockSet)> {
        let as_at_first = run.bundles.ranges().iter().map(|it| (it.start..it.end, 1)).collect();
        let source = whole_import(self.records, id)?;
        let (unchanged, unsure_now) = self.present(source.as_ref(), &as_at_first)?;
        doubts.add(&unsure_now, &BlockSet::default(), &unchanged);
        Ok((unchanged, unsure_now))
    }

    /// Where a source still has the files that were `read`, and what it is now unsure of. Importing
    /// those files again may have vouched for more.
    fn present(&mut self, source: Option<&Table>, read: &MarkMap) -> Result<(BlockSet, BlockSet)> {
        let Some(&Table { id, version, .. }) = source else { return Ok(Default::default()) };
        let unchanged = alike(read, &inputs::import_marks(self.records, id, version)?);
        if !unchanged.is_empty() {
            self.note((id, version), false)?;
        }
        Ok((unchanged, coverage::of_import(self.records, id, version)?.1.unsure))
    }

    pub fn note(&mut self, version: Version, needs_record: bool) -> Result<()> {
        match doubts::need(self.records, version)? {
            Need::Record if needs_record => self.awaited.insert(version),
            Need::Pass => self.awaited.insert(version),
            Need::Retry(_) => self.unread.insert(version),
            Need::Nothing | Need::Record => false,
        };
        Ok(())
    }
}

/// Of the files that have these marks. An append keeps a version's doubts without its survey.
pub(crate) fn unseen(records: &dyn Records, source: TableId, marks: &MarkMap) -> Result<BlockSet> {
    let surveys = records.all(keys::surveys(source))?.into_iter();
    let each = surveys.map(|it| it.unseen.intersection(&alike(marks, &it.marks.map())));
    Ok(each.fold(BlockSet::default(), |all, blocks| all.union(&blocks)))
}

fn is_imported_anew(records: &dyn Records, input: &Input) -> Result<bool> {
    let now = read::find_table(records, &input.name)?;
    Ok(now.is_some_and(|it| matches!(it.kind, TableKind::Imported(_))))
}

/// The blocks that have the same mark in both.
pub(crate) fn alike(a: &MarkMap, b: &MarkMap) -> BlockSet {
    let same = a.iter().flat_map(|(blocks, mark)| {
        b.overlapping(blocks).filter(move |(_, other)| *other == mark).map(|(it, _)| BlockRange {
            start: it.start.max(blocks.start),
            end: it.end.min(blocks.end),
        })
    });
    same.collect()
}
