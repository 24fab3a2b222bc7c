//! Where a run could erase its target's rows, because its sources may lack their blocks.
//!
//! A table loses nothing to the doubts that it has itself. So an update is not held to those of its
//! own rows, nor a rerun to those about lost files that its target was made from too.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rebundle_model::{BlockRange, BlockSet, BundleId, JobId, RunId, RunSeq, TableId, list_ranges};

use crate::coverage::{self, Holes};
use crate::doubts::Version;
use crate::lineage::{self, MarkMap};
use crate::records::{Content, Held, Run, Table};
use crate::store::Typed;
use crate::tracing_back::Tracer;
use crate::txn::Txn;
use crate::{Records, Result, keys, read};

/// For the check at a submit.
pub fn of_sources(records: &dyn Records, sources: &[Version], target: &Table) -> Result<BlockSet> {
    let held = read::partitions(records, target, target.version, read::EVERY_BUNDLE)?;
    let tracer = &mut Tracer::new(records);
    let (now, own) = coverage::traced(records, &held, tracer)?;
    let target = Target { id: target.id, held: &held, unseen: own.unseen.unwrap_or_default() };
    let [any, all] = threats(records, sources, &target, read::EVERY_BUNDLE, tracer)?;
    Ok(now.doubted(&any, &all))
}

/// Why a job may not replace what is held.
pub(crate) enum Shortfall {
    /// That was made from blocks which its input lacks, or may have rows in blocks which its input is
    /// unsure of.
    Lost(String),
    /// Nothing can be told until the files behind one or the other have been surveyed.
    Unsurveyed,
}

/// The check at submit cannot see a bundle that an earlier run has yet to commit.
pub(crate) fn shortfall(
    txn: &Txn,
    run: &Run,
    job: &JobId,
    held: Option<&Held>,
) -> Result<Option<Shortfall>> {
    let has_rows =
        held.and_then(|held| held.content.as_ref()).is_some_and(|it| !it.files.is_empty());
    if !has_rows && (held.is_none() || !coverage::ends(&run.bundles).contains(job.bundle)) {
        return Ok(None);
    }
    let Holes { missing, unsure, .. } = txn.find(&keys::run_holes(&job.run))?.unwrap_or_default();
    let (tracer, blocks) = (&mut Tracer::of_bundle(txn, job.bundle), job.bundle.blocks());
    let doubts = tracer.doubts(&job.run)?;
    let unsure = unsure.union(&doubts.unsure);
    let mut lost = Vec::new();
    if missing.overlaps(blocks) || unsure.overlaps(blocks) {
        let (now, own) = coverage::traced(txn, held, tracer)?;
        let unseen = own.unseen.unwrap_or_default();
        let has_unseen = doubts.unseen.union(&unseen).overlaps(blocks);
        let [any, all] = if run.builds_on_target() || has_unseen {
            let uses =
                txn.find_many(run.sources.iter().map(|it| keys::table_use(*it, &job.run)))?;
            let pins = run.sources.iter().zip(uses).filter_map(|(id, it)| Some((*id, it?.pins?)));
            let held = held.map_or(&[][..], std::slice::from_ref);
            let target = &Target { id: run.opened.table, held, unseen };
            let span = job.bundle..BundleId(job.bundle.0 + 1);
            threats(txn, &pins.collect_vec(), target, span, tracer)?
                .map(|it| it.intersection(&unsure))
        } else {
            [unsure.clone(), unsure.difference(&doubts.partly)]
        };
        lost.push(("lacks", now.held().intersection(&missing)));
        lost.push(("may lack", now.doubted(&any, &all)));
    }
    if !tracer.awaited.is_empty() {
        return Ok(Some(Shortfall::Unsurveyed));
    }
    Ok(lost.into_iter().find(|(_, lost)| !lost.is_empty()).map(|(lacks, lost)| {
        let lost = list_ranges(lost.ranges());
        Shortfall::Lost(format!("the input {lacks} blocks {lost}, which the table has"))
    }))
}

/// The rows that a run would replace.
struct Target<'a> {
    id: TableId,
    held: &'a [Held],
    /// As in [`Holes`].
    unseen: BlockSet,
}

/// The blocks that any source is unsure of, and those that count even where the target is unsure too.
/// Neither has the target's own doubts.
fn threats(
    records: &dyn Records,
    sources: &[Version],
    target: &Target,
    span: Range<BundleId>,
    tracer: &mut Tracer,
) -> Result<[BlockSet; 2]> {
    let is_update = sources.iter().any(|(id, _)| *id == target.id);
    let (mut any, mut new, mut of_each) = (BlockSet::default(), BlockSet::default(), Vec::new());
    for &(id, version) in sources.iter().filter(|(id, _)| *id != target.id) {
        tracer.note((id, version), false)?;
        let (holes, rows) = coverage::of_source(records, (id, version), span.clone(), tracer)?;
        let unseen = holes.unseen.filter(|_| rows.is_some()).unwrap_or_default();
        let own = if is_update { holes.unsure.clone() } else { unseen };
        let lacking = holes.unsure.difference(&holes.partly);
        // Nothing shows which source the target has its rows from there, so one hole is enough.
        let over_unseen = lacking.intersection(&target.unseen);
        let mut shared = own.union(&over_unseen);
        if !shared.is_empty() {
            let mut its = Origins::default();
            match rows {
                Some(rows) => its = Origins::of(records, &rows, &[Content::changed_by], tracer)?,
                None => its.add_marks(id, &lineage::import_marks(records, id, version)?, &shared),
            }
            let runs: [fn(&Content) -> &RunId; 2] = [Content::changed_by, |it| &it.made_by().run];
            let theirs = Origins::of(records, target.held, &runs, tracer)?;
            shared = shared.difference(&its.beyond(&theirs));
        }
        let own = own.intersection(&shared);
        any = any.union(&holes.unsure.difference(&own));
        new = new.union(&over_unseen.difference(&shared));
        of_each.push(lacking.union(&own));
    }
    let all = of_each.iter().fold(any.clone(), |all, blocks| all.intersection(blocks));
    Ok([any, all.union(&new)])
}

/// Rows that cannot be traced any further.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// Those that have this mark in an import.
    Marked(TableId, u64),
    /// Whatever this run read there.
    ReadBy(TableId, RunSeq),
}

/// All that some bundles were made from, through any tables between.
#[derive(Default)]
struct Origins(BTreeMap<Origin, BlockSet>);

impl Origins {
    /// By way of these `runs` of each bundle.
    fn of(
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
            for source in run.sources {
                let mut left = blocks.clone();
                let mut inputs = writer.recipe().into_iter().flat_map(|it| &it.inputs);
                if tracer.is_target(source)? {
                    for (maker, its) in tracer.found(source, &writer)? {
                        pending.push((maker.run, its.intersection(&blocks)));
                        left = left.difference(&its);
                    }
                } else if let Some(input) = inputs.find(|it| it.id == source) {
                    origins.add_marks(source, &input.marks.map(), &blocks);
                    continue;
                }
                origins.add(Origin::ReadBy(source, run.opened.seq), &left);
            }
        }
        Ok(origins)
    }

    fn add(&mut self, origin: Origin, blocks: &BlockSet) {
        let known = self.0.entry(origin).or_default();
        *known = known.union(blocks);
    }

    fn add_marks(&mut self, table: TableId, marks: &MarkMap, within: &BlockSet) {
        for (&Range { start, end }, &mark) in marks.iter() {
            let blocks = BlockSet::from(BlockRange { start, end }).intersection(within);
            self.add(Origin::Marked(table, mark), &blocks);
        }
    }

    /// The blocks that have an origin which they lack in `other`.
    fn beyond(&self, other: &Self) -> BlockSet {
        let each = self.0.iter().map(|(origin, blocks)| match other.0.get(origin) {
            Some(shared) => blocks.difference(shared),
            None => blocks.clone(),
        });
        each.fold(BlockSet::default(), |all, blocks| all.union(&blocks))
    }
}
