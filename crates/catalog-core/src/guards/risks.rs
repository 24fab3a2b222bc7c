//! Where a run could erase its target's rows, because its sources may lack their blocks.
//!
//! A table loses nothing to the doubts that it has itself. So an update is not held to those of its
//! own rows, nor a rerun to those about lost files that its target was made from too.

use std::ops::Range;

use itertools::Itertools;
use rebundle_model::{BlockSet, BundleId, Coverage, JobId, RunId, TableId, list_ranges};

use crate::lineage::coverage::{self, Holes};
use crate::lineage::doubts::Version;
use crate::lineage::inputs;
use crate::lineage::origins::Origins;
use crate::lineage::tracing_back::Tracer;
use crate::state::keys;
use crate::state::records::{Content, Held, Run, Table};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::views::read;
use crate::{Records, Result};

/// For the check at a submit.
pub fn of_sources(records: &dyn Records, sources: &[Version], target: &Table) -> Result<BlockSet> {
    let (now, _, [any, all]) = of_table(records, sources, target, &BlockSet::default())?;
    Ok(now.doubted(&any, &all))
}

/// Where a table that is to be published may lack rows that the `old` one has from a sure import.
pub(crate) fn of_publishing(records: &dyn Records, new: &Table, old: &Table) -> Result<BlockSet> {
    let rows = read::partitions(records, new, new.version, read::EVERY_BUNDLE)?;
    let backed = with_a_sure_source(records, &rows)?;
    let (now, partly, [_, all]) = of_table(records, &[(new.id, new.version)], old, &backed)?;
    Ok(now.doubted(&BlockSet::default(), &all.intersection(&partly)))
}

/// What a whole table has, where it is unsure only in part, and its [`threats`].
fn of_table(
    records: &dyn Records,
    sources: &[Version],
    table: &Table,
    backed: &BlockSet,
) -> Result<(Coverage, BlockSet, [BlockSet; 2])> {
    let held = read::partitions(records, table, table.version, read::EVERY_BUNDLE)?;
    let tracer = &mut Tracer::new(records);
    let (now, Holes { unseen, partly, .. }) = coverage::traced(records, &held, tracer)?;
    let backed = with_a_sure_source(records, &held)?.difference(backed);
    let target =
        Target { id: table.id, held: &held, unseen: unseen.unwrap_or_default(), partly, backed };
    let threats = threats(records, sources, &target, read::EVERY_BUNDLE, tracer)?;
    Ok((now, target.partly, threats))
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
        let partly = own.partly.intersection(&unsure).intersection(&now.spanned);
        let [any, all] = if run.builds_on_target() || has_unseen || !partly.is_empty() {
            let uses =
                txn.find_many(run.sources.iter().map(|it| keys::table_use(*it, &job.run)))?;
            let pins = run.sources.iter().zip(uses).filter_map(|(id, it)| Some((*id, it?.pins?)));
            let held = held.map_or(&[][..], std::slice::from_ref);
            let backed = with_a_sure_source(txn, held)?;
            let target = &Target { id: run.opened.table, held, unseen, partly, backed };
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
    /// As in [`Holes`], like the next.
    unseen: BlockSet,
    partly: BlockSet,
    /// Blocks that lose their sure source if no source is sure of them now.
    backed: BlockSet,
}

/// The rows that a run would read of another table.
struct Source {
    version: Version,
    unsure: BlockSet,
    /// None for an import.
    rows: Option<Vec<Held>>,
}

impl Source {
    fn origins(&self, records: &dyn Records, tracer: &mut Tracer) -> Result<Origins> {
        let (id, version) = self.version;
        let Some(rows) = &self.rows else {
            let marks = inputs::import_marks(records, id, version)?;
            return Ok(Origins::of_import(
                id,
                &marks,
                &BlockSet::from(&inputs::bundles_of(&marks)),
            ));
        };
        Origins::of(records, rows, &[Content::changed_by], tracer)
    }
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
    let mut others = Vec::new();
    for &(id, version) in sources.iter().filter(|(id, _)| *id != target.id) {
        tracer.note((id, version), false)?;
        let (holes, rows) = coverage::of_source(records, (id, version), span.clone(), tracer)?;
        let unseen = holes.unseen.filter(|_| rows.is_some()).unwrap_or_default();
        // Where some import was sure, the target may have rows that these doubts have no part in.
        let own = if is_update { &holes.unsure } else { &unseen }.difference(&target.partly);
        let lacking = holes.unsure.difference(&holes.partly);
        // Nothing shows which source the target has its rows from there, so one hole is enough.
        let over_unseen = lacking.intersection(&target.unseen);
        let mut shared = own.union(&over_unseen);
        let source = Source { version: (id, version), unsure: holes.unsure, rows };
        if !shared.is_empty() {
            let its = source.origins(records, tracer)?;
            let runs: [fn(&Content) -> &RunId; 2] = [Content::changed_by, |it| &it.made_by().run];
            let theirs = Origins::of(records, target.held, &runs, tracer)?;
            shared = shared.difference(&its.beyond(&theirs));
        }
        let own = own.intersection(&shared);
        any = any.union(&source.unsure.difference(&own));
        new = new.union(&over_unseen.difference(&shared));
        of_each.push(lacking.union(&own));
        others.push(source);
    }
    let all = of_each.iter().fold(any.clone(), |all, blocks| all.intersection(blocks));
    let of_every = others.iter().map(|it| it.unsure.clone()).reduce(|a, b| a.intersection(&b));
    let of_every = of_every.unwrap_or_default();
    // Even the same imports may be combined in another way than the target's rows were.
    new = new.union(&of_every.intersection(&target.backed));
    let cases = [(&any, &target.partly), (&of_every, &target.unseen)];
    let cases = cases.map(|(unsure, blocks)| unsure.intersection(blocks).difference(&all));
    if cases.iter().any(|it| !it.is_empty()) {
        let Changes { doubts, origins } = changes(records, &others, target, tracer)?;
        for (blocks, changed) in cases.iter().zip([doubts, origins]) {
            new = new.union(&blocks.intersection(&changed));
        }
    }
    Ok([any, all.union(&new)])
}

/// The blocks of `held` whose run had both a source that was sure of them and one that was not.
fn with_a_sure_source(records: &dyn Records, held: &[Held]) -> Result<BlockSet> {
    let jobs = held.iter().filter_map(|it| Some(it.content.as_ref()?.made_by()));
    let mut found = BlockSet::default();
    for (run, blocks) in jobs.map(|it| (&it.run, it.bundle.blocks())).into_group_map() {
        let holes = records.find(&keys::run_holes(run))?.unwrap_or_default();
        found = found.union(&holes.with_a_sure_source().intersection(&blocks.into()));
    }
    Ok(found)
}

/// Where the sources differ from what the target was made from.
struct Changes {
    /// An import is unsure, has other files than before, and cannot have been unsure then. So a sparse
    /// source may grow, or be exported anew.
    doubts: BlockSet,
    /// Some source was not made from just the same files as the target.
    origins: BlockSet,
}

fn changes(
    records: &dyn Records,
    sources: &[Source],
    target: &Target,
    tracer: &mut Tracer,
) -> Result<Changes> {
    let theirs = Origins::of(records, target.held, &[|it| &it.made_by().run], tracer)?;
    let excused = theirs.read().without(&theirs.sure(records)?);
    let (mut doubts, mut origins) = (BlockSet::default(), BlockSet::default());
    for source in sources {
        let its = source.origins(records, tracer)?;
        let new = its.new_files(&theirs).without(&its.sure(records)?).without(&excused);
        doubts = doubts.union(&new.all().union(&its.untraced()).intersection(&source.unsure));
        origins = origins.union(&its.beyond(&theirs)).union(&theirs.beyond(&its));
    }
    Ok(Changes { doubts: doubts.difference(&theirs.untraced()), origins })
}
