//! What a run found in a target, where no record says so.
//!
//! Format 1 recorded no inputs, and a purge takes those of its table's runs. The records of runs and
//! jobs are never deleted, and it follows from them.

use itertools::Itertools;
use rebundle_model::catalog_link::RequestId;
use rebundle_model::job::DataFile;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleId, BundleSet, Epoch, RunId, RunSeq, TableId};

use crate::commands::{runs, undo};
use crate::lineage::history::{History, overlap};
use crate::lineage::inputs::{self, Input, MarkMap, Marks};
use crate::lineage::writers::Writer;
use crate::state::keys;
use crate::state::records::{Job, Run, Table, TableKind};
use crate::state::store::Typed;
use crate::views::read;
use crate::{Records, Result};

/// What `reader` read of a table. None for an import.
pub(crate) fn input(records: &dyn Records, reader: &Writer, id: TableId) -> Result<Option<Input>> {
    let history = History::recall(records, id)?;
    if history.is_empty() {
        return Ok(None);
    }
    let (name, version) = match read::whole_table(records, id)? {
        Some(table) => (table.name.clone(), version_before(records, &table, reader.seq)?),
        // Its name went with it.
        None => (format!("purged_{}", id.0.simple()).parse()?, TableVersion::default()),
    };
    let marks = Marks::of(&marks(records, &reader.run, &history, &reader.bundles)?);
    Ok(Some(Input { name, id, version, marks, ancestry: None }))
}

/// The runs that had last changed `bundles` when `reader` was opened. One `history` serves any
/// number of readers.
pub(crate) fn marks(
    records: &dyn Records,
    reader: &RunId,
    history: &History,
    bundles: &BundleSet,
) -> Result<MarkMap> {
    let reader = read::run(records, reader)?;
    Ok(Found::by(records, &reader, history, bundles, &MarkMap::new())?.marks)
}

/// The runs that had last made the rows with these `marks` when `reader` was opened. Another than
/// the one that marks them may have made the same rows anew.
pub(crate) fn makers(
    records: &dyn Records,
    reader: &RunId,
    history: &History,
    marks: &MarkMap,
) -> Result<MarkMap> {
    let reader = read::run(records, reader)?;
    let found = Found::by(records, &reader, history, &inputs::bundles_of(marks), marks)?;
    let mut makers = marks.clone();
    for (blocks, mark) in marks.iter() {
        for (same, _) in found.marks.overlapping(blocks).filter(|(_, its)| *its == mark) {
            let same = overlap(same, blocks);
            let parts = found.makers.overlapping(&same);
            makers.extend(parts.map(|(part, maker)| (overlap(part, &same), *maker)));
        }
    }
    Ok(makers)
}

/// Marks each of `bundles` with the first of the `standing` runs that has got there. `was_there`
/// narrows down a run's bundles.
pub(crate) fn newest<'a>(
    records: &dyn Records,
    standing: impl Iterator<Item = &'a Writer>,
    bundles: &BundleSet,
    mut was_there: impl FnMut(&Writer, BundleSet) -> Result<BundleSet>,
) -> Result<MarkMap> {
    let (mut marks, mut left) = (MarkMap::new(), bundles.clone());
    for writer in standing {
        if left.intersects(&writer.bundles) {
            let (run, progress) = runs::load(records, &writer.run)?;
            let reached = undo::reach(records, &writer.run, &run, &progress)?;
            let its = was_there(writer, reached.intersection(&left))?;
            marks.extend(inputs::marked(&its, writer.seq));
            left = left.difference(&its);
        }
    }
    Ok(marks)
}

/// The last job of a run in each of `bundles` that has one.
pub(crate) fn last_jobs(
    records: &dyn Records,
    run: &RunId,
    bundles: &BundleSet,
) -> Result<Vec<(BundleId, Job)>> {
    let jobs = records.find_many(bundles.iter().map(|it| keys::jobs(run, it)))?;
    Ok(jobs
        .into_iter()
        .flatten()
        .filter_map(|mut it| Some((it.bundle, it.generations.pop()?)))
        .collect())
}

struct Found {
    /// The runs that had last made the rows.
    makers: MarkMap,
    /// Those that had last changed them.
    marks: MarkMap,
}

impl Found {
    /// No job is looked at where a run is `known` to mark the rows.
    fn by(
        records: &dyn Records,
        reader: &Run,
        history: &History,
        bundles: &BundleSet,
        known: &MarkMap,
    ) -> Result<Self> {
        let (standing, mut kept) = (history.standing_before(reader.opened.seq), Vec::new());
        let makers = newest(records, standing, bundles, |writer, reached| {
            let unknown = reached.difference(&inputs::with_mark(known, writer.seq, &reached));
            let jobs = last_jobs(records, &writer.run, &unknown)?;
            let late = made_after(reader.submit, &jobs);
            let in_time = jobs.into_iter().filter(|(bundle, _)| !late.contains(*bundle));
            kept.extend(in_time.filter_map(|(bundle, job)| Some((bundle, job.same_since?))));
            Ok(reached.difference(&late))
        })?;
        let (mut marks, places) = (makers.clone(), history.places());
        marks.extend(inputs::joined(kept.iter().sorted().map(|(it, run)| (*it, places[run].0))));
        Ok(Self { makers, marks })
    }
}

/// The bundles that a stopped run made only after `submit`, once it was resumed. A scheduler numbers
/// submits and tasks in one series. A job without files shows no task, and may be as late as any.
fn made_after(submit: RequestId, jobs: &[(BundleId, Job)]) -> BundleSet {
    let is_late = |job: &Job| job.manifest.files().iter().any(|it| task_of(it) > Some(submit));
    if !jobs.iter().any(|(_, job)| is_late(job)) {
        return BundleSet::default();
    }
    let late = jobs.iter().filter(|(_, job)| is_late(job) || job.manifest.files().is_empty());
    late.map(|(bundle, _)| *bundle).collect()
}

/// From the folder that [`rebundle_model::layout::attempt`] gave a file.
fn task_of(file: &DataFile) -> Option<RequestId> {
    let (epoch, serial) = file.key.rsplit('/').nth(1)?.split_once('-')?;
    Some(RequestId { epoch: Epoch(epoch.parse().ok()?), serial: serial.parse().ok()? })
}

/// The version of a target as the runs before `reader` had left it.
fn version_before(records: &dyn Records, table: &Table, reader: RunSeq) -> Result<TableVersion> {
    let TableKind::Target(target) = &table.kind else { panic!("a run wrote to a source") };
    let writers = records.all(keys::writers_after(table.id, RunSeq(0)))?;
    let (earlier, later) = writers.split_at(writers.partition_point(|it| it.seq < reader));
    let later = runs::load_many(records, later.iter().map(|it| &it.run))?;
    let swaps = later.values().filter_map(|(_, progress)| progress.first_swap);
    // Format 1 added columns as a run opened, and gave each run all that the table had.
    let last = earlier.last().map(|it| read::run(records, &it.run)).transpose()?;
    let had = last.map_or(0, |it| it.opened.columns.len());
    let wider = target.schemas.iter().skip(1).filter(|it| it.columns.len() > had);
    let changed = swaps.chain(wider.map(|it| it.since)).min();
    Ok(changed.map_or(table.version, |it| TableVersion(it.0 - 1)))
}
