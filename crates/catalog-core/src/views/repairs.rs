//! What a repair would replay, and which rows still lack the digest that it would need.

use std::collections::BTreeMap;

use rebundle_model::api::repair::Repair;
use rebundle_model::digest::RowDigest;
use rebundle_model::replay::{PlannedStep, ReplayPlan, exact_bundles};
use rebundle_model::schema::Column;
use rebundle_model::{BundleSet, JobId, Problem, RunId, RunSeq, list_ranges};

use crate::commands::repair;
use crate::commands::repair::{NO_DIGEST, Rows};
use crate::lineage::history::History;
use crate::lineage::replay;
use crate::state::marks::MarkMap;
use crate::state::records::Content;
use crate::state::store::Typed;
use crate::state::{keys, load, marks, summaries};
use crate::{Records, Result};

/// Refused if none of its bundles could be repaired.
pub fn plan(records: &dyn Records, request: &Repair) -> Result<ReplayPlan> {
    let Repair { run: id, table: name, blocks } = request;
    let (run, table) = repair::subject(records, id, name)?;
    let bundles = match blocks.is_empty() {
        true => {
            let held = summaries::current(records, &table)?;
            BundleSet::covering(held.iter().filter(|it| it.maker() == id).map(|it| it.blocks))
        }
        false => request.bundles().intersection(&run.bundles),
    };
    let (history, seq) = (History::load(records, table.id)?, run.opened.seq);
    let mut undigested = Vec::new();
    for bundle in bundles.iter() {
        match repair::rows(records, id, bundle)? {
            Rows::Retained(digests, _) if digests.is_empty() => undigested.push(bundle),
            Rows::Retained(..) => {
                let steps = steps(records, &history, (id, seq), &bundles)?;
                return Ok(ReplayPlan { table: table.id, bundles: bundles.clone(), steps });
            }
            Rows::NeverMade | Rows::Expired => {}
        }
    }
    let Some(&first) = undigested.first() else {
        return Err(Problem::conflict(format!(
            "`{name}` has no rows of run `{id}` to repair there"
        ))
        .hint(format!("nothing was started; `rebundle verify {name}` says what to repair")));
    };
    let undigested = BundleSet::from_iter(undigested);
    let blocks = list_ranges(undigested.ranges());
    Err(Problem::conflict(format!("blocks {blocks} of `{name}` cannot be repaired: {NO_DIGEST}"))
        .hint(repair::way_on(records, &history, seq, first, &undigested.as_options())?))
}

/// Where a run has kept another's files, either one's function gave their rows. That one is replayed
/// if only its input is sure to be there.
fn steps(
    records: &dyn Records,
    history: &History,
    (id, run): (&RunId, RunSeq),
    bundles: &BundleSet,
) -> Result<Vec<PlannedStep>> {
    let of = |makers: MarkMap| replay::steps(records, history, &history.bases_of(makers));
    let mut makers = marks::marked(bundles, run);
    let unsure = bundles.difference(&exact_bundles(history.table, &of(makers.clone())?));
    let jobs = records.find_many(unsure.iter().map(|it| keys::jobs(id, it)))?;
    let mut kept =
        Vec::from_iter(jobs.into_iter().filter_map(|it| it?.generations.pop()?.kept_from));
    // A table's history lacks the runs of refreshes, so each run's own record gives its number.
    let stagers = load::runs(records, kept.iter().map(|job| &job.run))?;
    let mark = |job: &JobId| {
        let blocks = job.bundle.blocks();
        (blocks.start..blocks.end, stagers[&job.run].0.opened.seq.0)
    };
    let exact = exact_bundles(history.table, &of(kept.iter().map(mark).collect())?);
    kept.retain(|job| exact.contains(job.bundle));
    makers.extend(kept.iter().map(mark));
    of(makers)
}

/// Those of `contents` that have no digest which ignores order, by the columns of their runs.
pub fn undigested(
    records: &dyn Records,
    mut contents: Vec<Content>,
) -> Result<Vec<(Vec<Column>, Vec<Content>)>> {
    let ignores_order = |digest: RowDigest| digest.unordered.is_some();
    contents.retain(|it| !it.digest().is_some_and(ignores_order));
    let jobs = contents.iter().map(|it| keys::jobs(&it.staged_by.run, it.staged_by.bundle));
    let mut by_maker = BTreeMap::<_, Vec<_>>::new();
    for (jobs, content) in records.find_many(jobs)?.into_iter().zip(contents) {
        if jobs.is_some_and(|it| !it.digests().any(ignores_order)) {
            by_maker.entry(content.made_by().run.clone()).or_default().push(content);
        }
    }
    let with_columns = |(run, its)| Ok((records.require(&keys::run(&run))?.opened.columns, its));
    by_maker.into_iter().map(with_columns).collect()
}
