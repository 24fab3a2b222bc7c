//! Where a run only copied its source, by the digests of both.

use std::collections::BTreeMap;

use rebundle_model::digest::RowDigest;
use rebundle_model::job::Outcome;
use rebundle_model::{BundleId, BundleSet, RunId, RunSeq};

use crate::lineage::applied;
use crate::state::long_reads::long_read;
use crate::state::records::Jobs;
use crate::state::store::Typed;
use crate::state::writers::Writer;
use crate::state::{keys, load, marks};
use crate::{Records, Result};

/// Those of `bundles` in which a function run is known to have made just the rows of its only source.
pub fn copied(records: &dyn Records, writer: &Writer, bundles: &BundleSet) -> Result<BundleSet> {
    let (subject, owned) = (("copied", &writer.run, bundles), (writer.clone(), bundles.clone()));
    long_read(records, 2 * bundles.len(), subject, move |it| compare(it, &owned.0, &owned.1))
}

fn compare(records: &dyn Records, writer: &Writer, bundles: &BundleSet) -> Result<BundleSet> {
    let run = load::run(records, &writer.run)?;
    let whole = writer.recipe().map_or(&[][..], |it| &it.whole);
    let input = match (writer.inputs(), whole, &run.sources[..]) {
        ([input], _, [_]) => input,
        ([], [input], [_]) if marks::bundles_of(&input.marks.map()) == writer.bundles => input,
        _ => return Ok(BundleSet::default()),
    };
    let mut read = BTreeMap::new();
    for (mark, its) in marks::by_mark(&marks::within(&input.marks.map(), bundles)) {
        if let Some(maker) = applied::marker(records, input.id, RunSeq(mark))? {
            read.extend(digests(records, &maker, &its)?);
        }
    }
    let made = digests(records, &writer.run, &read.keys().copied().collect())?;
    let is_same = |(bundle, its): &(_, Vec<RowDigest>)| {
        itertools::iproduct!(its, &read[bundle]).any(|(made, read)| made.has_same_rows(*read))
    };
    Ok(made.into_iter().filter(is_same).map(|it| it.0).collect())
}

/// Each that is known of what a run has committed in `bundles`.
pub(super) fn digests(
    records: &dyn Records,
    run: &RunId,
    bundles: &BundleSet,
) -> Result<Vec<(BundleId, Vec<RowDigest>)>> {
    let digests = |jobs: Jobs| {
        let is_empty =
            jobs.generations.iter().any(|it| it.outcome == Outcome::Committed { rows: 0 });
        (jobs.bundle, jobs.digests().chain(is_empty.then_some(RowDigest::EMPTY)).collect())
    };
    let jobs = records.find_many(bundles.iter().map(|it| keys::jobs(run, it)))?;
    Ok(jobs.into_iter().flatten().map(digests).collect())
}
