//! Which runs had made a target's rows when another run was opened, by the order of the runs.

use itertools::Itertools;
use rebundle_model::BundleSet;

use crate::lineage::history::History;
use crate::lineage::{ancestry, reach};
use crate::state::ancestry::Ancestry;
use crate::state::long_reads::long_read;
use crate::state::marks::{self, Input, MarkMap, Marks, overlap};
use crate::state::records::{Job, Run};
use crate::state::store::Typed;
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
        if history.is_empty() {
            return Ok(Ancestry::default());
        }
        let [_, marks] = found_by(records, (&reader, &history), &bundles, &MarkMap::new())?;
        let behind = |makers| ancestry::behind(records, &history, &history.bases_of(makers));
        if input.id == reader.opened.table {
            return behind(marks);
        }
        let input = Input { marks: Marks::of(&marks), ..input.clone() };
        Ok(behind(of_marks(records, &reader, &history, &marks)?)?.and(&input, &bundles))
    })
}

/// The runs that had last made the rows with these `marks` when `reader` was opened. Another than
/// the one that marks them may have made the same rows anew.
pub(crate) fn of_marks(
    records: &dyn Records,
    reader: &Run,
    history: &History,
    marks: &MarkMap,
) -> Result<MarkMap> {
    let [made, changed] = found_by(records, (reader, history), &marks::bundles_of(marks), marks)?;
    let mut makers = marks.clone();
    for (blocks, mark) in marks.iter() {
        for (same, _) in changed.overlapping(blocks).filter(|(_, its)| *its == mark) {
            let same = overlap(same, blocks);
            let parts = made.overlapping(&same);
            makers.extend(parts.map(|(part, maker)| (overlap(part, &same), *maker)));
        }
    }
    Ok(makers)
}

/// The runs that had last made the rows of these `bundles` when the reader was opened, and those that had last
/// changed them. No job is looked at where a run is `known` to mark the rows.
fn found_by(
    records: &dyn Records,
    (reader, history): (&Run, &History),
    bundles: &BundleSet,
    known: &MarkMap,
) -> Result<[MarkMap; 2]> {
    let (mut makers, mut kept, mut left) = (MarkMap::new(), Vec::new(), bundles.clone());
    let places = history.places();
    for writer in history.standing_before(reader.opened.seq) {
        if !left.intersects(&writer.bundles) {
            continue;
        }
        let (run, progress) = load::run_and_progress(records, &writer.run)?;
        let made = reach::of(records, &writer.run, &run, &progress)?.intersection(&left);
        let unknown = made.difference(&marks::with_mark(known, writer.seq, &made));
        let jobs = records.find_many(unknown.iter().map(|it| keys::jobs(&writer.run, it)))?;
        let mark = |job: Job| job.same_since_remake.or_else(|| Some(places[&job.same_since?]));
        let each = jobs.into_iter().flatten();
        kept.extend(each.filter_map(|mut it| Some((it.bundle, mark(it.generations.pop()?)?.0))));
        makers.extend(marks::marked(&made, writer.seq));
        left = left.difference(&made);
    }
    let mut marks = makers.clone();
    marks.extend(marks::joined(kept.into_iter().sorted()));
    Ok([makers, marks])
}
