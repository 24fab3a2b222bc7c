//! What the runs of earlier releases would have recorded of their inputs' holes.
//!
//! A run rests on the files that it read, whatever has been imported since. Their
//! [`Survey`](crate::doubts::Survey) is found by their marks. Where there is none and those files
//! have expired, the run's rows vouch for nothing, and nothing shows that they may be replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, RunId, RunSeq, TableId};

use crate::coverage::{self, whole_import};
use crate::doubts::{self, Need, Version};
use crate::lineage::{self, Input, MarkMap};
use crate::records::{Run, Table, TableKind};
use crate::store::Typed;
use crate::writers::{Recipe, Writer};
use crate::{Records, Result, keys, read};

#[derive(Clone, Debug, Default)]
pub(crate) struct Doubts {
    pub unsure: BlockSet,
    /// Blocks in which the input may have had rows, though it was unsure of them.
    pub unseen: BlockSet,
}

impl Doubts {
    fn add(&mut self, unsure: &BlockSet, unseen: &BlockSet, within: &BlockSet) {
        self.unsure = self.unsure.union(&unsure.intersection(within));
        self.unseen = self.unseen.union(&unseen.intersection(within));
    }
}

pub(crate) struct Tracer<'a> {
    records: &'a dyn Records,
    doubts: BTreeMap<RunId, Doubts>,
    writers: BTreeMap<TableId, Rc<[Writer]>>,
    has_unchecked_origins: BTreeMap<TableId, bool>,
    /// The answers so far are provisional until these are surveyed.
    pub awaited: BTreeSet<Version>,
    /// They would be better if these versions' files could all be read.
    pub unread: BTreeSet<Version>,
}

impl<'a> Tracer<'a> {
    pub fn new(records: &'a dyn Records) -> Self {
        let (doubts, writers, has_unchecked_origins, awaited, unread) = Default::default();
        Self { records, doubts, writers, has_unchecked_origins, awaited, unread }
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

    /// Whether a release before 0.3.0 wrote this table, or one that it was made from.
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

    fn writers(&mut self, id: TableId) -> Result<Rc<[Writer]>> {
        if !self.writers.contains_key(&id) {
            self.writers.insert(id, self.records.all(keys::writers_after(id, RunSeq(0)))?.into());
        }
        Ok(self.writers[&id].clone())
    }

    /// None until the runs that this adds to `pending` have been traced.
    fn of_run(&mut self, id: &RunId, pending: &mut Vec<RunId>) -> Result<Option<Doubts>> {
        let holes = self.records.find(&keys::run_holes(id))?.unwrap_or_default();
        let (mut doubts, before) = (Doubts::default(), pending.len());
        if let Some(unseen) = holes.unseen {
            return Ok(Some(Doubts { unseen, ..doubts }));
        }
        let run = read::run(self.records, id)?;
        let writer = self.records.find(&keys::writer(run.opened.table, run.opened.seq))?;
        let Some(recipe) = writer.as_ref().and_then(Writer::recipe) else {
            return Ok(Some(doubts));
        };
        for &source in &run.sources {
            let input = recipe.inputs.iter().find(|input| input.id == source);
            let kind = read::table_with_id(self.records, source)?.map(|it| it.kind);
            if matches!(kind, Some(TableKind::Target(_))) {
                for (maker, blocks) in self.makers(source, input, run.opened.seq, recipe)? {
                    match self.doubts.get(&maker) {
                        Some(theirs) => doubts.add(&theirs.unsure, &theirs.unseen, &blocks),
                        None => pending.push(maker),
                    }
                }
            } else if let Some(input) = input.filter(|_| holes.is_of_every_bundle) {
                self.note((source, input.version), false)?;
                if !holes.unsure.is_empty() {
                    let unseen = unseen(self.records, source, &input.marks.map())?;
                    doubts.add(&BlockSet::default(), &unseen, &holes.unsure);
                }
            } else if let Some(input) = input {
                self.of_import(input, &mut doubts)?;
            } else {
                self.of_unknown_version(source, id, &run, &mut doubts)?;
            }
        }
        Ok((pending.len() == before).then_some(doubts))
    }

    /// The runs whose rows a `reader` found in a target, and where. Under format 1, which recorded no
    /// `input`, each is taken to have replaced those before it.
    fn makers(
        &mut self,
        target: TableId,
        input: Option<&Input>,
        reader: RunSeq,
        recipe: &Recipe,
    ) -> Result<Vec<(RunId, BlockSet)>> {
        if recipe.tells_origin && !self.has_unchecked_origins(target)? {
            return Ok(Vec::new());
        }
        let writers = self.writers(target)?;
        let earlier = &writers[..writers.partition_point(|it| it.seq < reader)];
        let functions = earlier.iter().filter(|it| it.recipe().is_some());
        let marks_of = |writer: &Writer| {
            writer.bundles.ranges().iter().map(|it| (it.start..it.end, writer.seq.0)).collect_vec()
        };
        let mut marks: MarkMap = match input {
            Some(input) => input.marks.map(),
            None => functions.clone().flat_map(marks_of).collect(),
        };
        // A later run that made the same rows left their marks alone, and yet vouches for them.
        let newest = marks.iter().map(|(_, mark)| *mark).max().unwrap_or(u64::MAX);
        let since =
            earlier.iter().rev().take_while(|it| it.seq.0 > newest && it.recipe().is_some());
        for writer in since.collect_vec().into_iter().rev() {
            if self.records.require(&keys::progress(&writer.run))?.settled == writer.bundles.len() {
                marks.extend(marks_of(writer));
            }
        }
        let blocks =
            marks.iter().map(|(it, seq)| (*seq, BlockRange { start: it.start, end: it.end }));
        let mut blocks = blocks.into_group_map();
        let found = |it: &Writer| Some((it.run.clone(), blocks.remove(&it.seq.0)?.into()));
        Ok(functions.filter_map(found).collect())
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
                let marks = lineage::import_marks(self.records, id, oldest)?;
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
        let as_at_first = blocks.ranges().iter().map(|it| (it.start..it.end, 1)).collect();
        let (unchanged, unsure_now) = self.present(source.as_ref(), &as_at_first)?;
        doubts.add(&unsure_now, &BlockSet::default(), &unchanged);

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

    /// Where a source still has the files that were `read`, and what it is now unsure of. Importing
    /// those files again may have vouched for more.
    fn present(&mut self, source: Option<&Table>, read: &MarkMap) -> Result<(BlockSet, BlockSet)> {
        let Some(&Table { id, version, .. }) = source else { return Ok(Default::default()) };
        let unchanged = alike(read, &lineage::import_marks(self.records, id, version)?);
        if !unchanged.is_empty() {
            self.note((id, version), false)?;
        }
        Ok((unchanged, coverage::of_import(self.records, id, version)?.1.unsure))
    }

    fn note(&mut self, version: Version, needs_record: bool) -> Result<()> {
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
fn alike(a: &MarkMap, b: &MarkMap) -> BlockSet {
    let same = a.iter().flat_map(|(blocks, mark)| {
        b.overlapping(blocks).filter(move |(_, other)| *other == mark).map(|(it, _)| BlockRange {
            start: it.start.max(blocks.start),
            end: it.end.min(blocks.end),
        })
    });
    same.collect()
}
