//! Which runs had made a target's rows when another run was opened, by the order of the runs.

use itertools::Itertools;
use rebundle_model::{BundleId, BundleSet, RunId};

use crate::lineage::history::History;
use crate::lineage::{ancestry, reach};
use crate::state::ancestry::Ancestry;
use crate::state::long_reads::long_read;
use crate::state::marks::{self, Input, MarkMap, Marks, overlap};
use crate::state::records::{Job, Run};
use crate::state::store::Typed;
use crate::state::writers::Writer;
use crate::state::{keys, load};
use crate::{Records, Result};

/// The ancestry that `reader` would have found in other `bundles` of an input.
pub(crate) fn ancestry_elsewhere(
    records: &dyn Records,
    reader: &Run,
    input: &Input,
    bundles: &BundleSet,
) -> Result<Ancestry> {
    let subject = ("ancestry", reader.opened.seq, input.id, bundles);
    let (reader, input, bundles) = (reader.clone(), input.clone(), bundles.clone());
    long_read(records, bundles.len(), subject, move |records| {
        let history = History::load(records, input.id)?;
        let found = Found::by(records, &reader, &history, &bundles, &MarkMap::new())?;
        let input = Input { marks: Marks::of(&found.marks), ..input.clone() };
        ancestry(records, &reader, &history, &input, &bundles)
    })
}

/// The [`Input::ancestry`] that follows from an input's marks. `history` is its table's.
pub(crate) fn ancestry(
    records: &dyn Records,
    reader: &Run,
    history: &History,
    input: &Input,
    bundles: &BundleSet,
) -> Result<Ancestry> {
    let behind = |makers| ancestry::behind(records, history, &history.bases_of(makers));
    if history.is_empty() {
        Ok(Ancestry::default())
    } else if input.id == reader.opened.table {
        behind(input.marks.map())
    } else {
        Ok(behind(of_marks(records, reader, history, &input.marks.map())?)?.and(input, bundles))
    }
}

/// The runs that had last made the rows with these `marks` when `reader` was opened. Another than
/// the one that marks them may have made the same rows anew.
pub(crate) fn of_marks(
    records: &dyn Records,
    reader: &Run,
    history: &History,
    marks: &MarkMap,
) -> Result<MarkMap> {
    let found = Found::by(records, reader, history, &marks::bundles_of(marks), marks)?;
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

/// Marks each of `bundles` with the first of the `standing` runs that has got there.
pub(crate) fn newest<'a>(
    records: &dyn Records,
    standing: impl Iterator<Item = &'a Writer>,
    bundles: &BundleSet,
) -> Result<MarkMap> {
    let (mut marks, mut left) = (MarkMap::new(), bundles.clone());
    for writer in standing {
        if left.intersects(&writer.bundles) {
            let (run, progress) = load::run_and_progress(records, &writer.run)?;
            let its = reach::of(records, &writer.run, &run, &progress)?.intersection(&left);
            marks.extend(marks::marked(&its, writer.seq));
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
        let standing = || history.standing_before(reader.opened.seq);
        let places = history.places();
        let (makers, mut kept) = (newest(records, standing(), bundles)?, Vec::new());
        for writer in standing() {
            let made = marks::with_mark(&makers, writer.seq, &writer.bundles);
            let unknown = made.difference(&marks::with_mark(known, writer.seq, &made));
            let jobs = last_jobs(records, &writer.run, &unknown)?.into_iter();
            let mark = |job: Job| job.same_since_remake.or_else(|| Some(places[&job.same_since?]));
            kept.extend(jobs.filter_map(|(bundle, job)| Some((bundle, mark(job)?.0))));
        }
        let mut marks = makers.clone();
        marks.extend(marks::joined(kept.into_iter().sorted()));
        Ok(Self { makers, marks })
    }
}
