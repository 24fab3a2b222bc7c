//! What a repair would replay, and which rows still lack the digest that it would need.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::api::repair::Repair;
use rebundle_model::digest::RowDigest;
use rebundle_model::replay::{Mend, Mended, PlannedStep, ReplayPlan, exact_bundles};
use rebundle_model::schema::Column;
use rebundle_model::table::{SourceFile, TablePin, TableVersion};
use rebundle_model::{BundleId, BundleSet, JobId, Problem, RunId, RunSeq, TableId, list_ranges};

use super::read;
use crate::commands::repair;
use crate::commands::repair::{NO_DIGEST, Rows};
use crate::lineage::history::History;
use crate::lineage::replay;
use crate::state::marks::MarkMap;
use crate::state::records::{Content, Run, TableKind};
use crate::state::store::Typed;
use crate::state::writers::Recipe;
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
                let (steps, bundles) = (with_stamps(records, (id, &run), steps)?, bundles.clone());
                let mended = mended(records, &steps)?;
                return Ok(ReplayPlan { table: table.id, bundles, steps, mended });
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

/// A bundle that a refresh has spared has the `now()` of the run that staged its files. So that run's function, which
/// is the same, is applied to the refresh's input.
fn with_stamps(
    records: &dyn Records,
    (id, run): (&RunId, &Run),
    mut steps: Vec<PlannedStep>,
) -> Result<Vec<PlannedStep>> {
    let remake = records.find(&keys::remake(run.opened.table, run.opened.seq))?;
    let may_spare =
        |it: &Recipe| !it.whole.is_empty() && it.asked.iter().all(|it| it.clock.is_none());
    let may_spare =
        remake.is_some_and(|it| matches!(&it.steps[..], [(_, only)] if may_spare(only)));
    let Some(at) = steps.iter().position(|it| it.run == *id).filter(|_| may_spare) else {
        return Ok(steps);
    };
    let jobs = records.find_many(steps[at].bundles.iter().map(|it| keys::jobs(id, it)))?;
    let kept = jobs.into_iter().filter_map(|it| it?.generations.pop()?.kept_from);
    for (stager, bundles) in
        BTreeMap::from_iter(kept.map(|it| (it.run, it.bundle)).into_group_map())
    {
        let its = load::run(records, &stager)?;
        if its.digest == run.digest
            && steps[at].sources.iter().all(|it| its.sources.contains(&it.0))
        {
            let bundles = BundleSet::from_iter(bundles);
            steps[at].bundles = steps[at].bundles.difference(&bundles);
            steps.push(PlannedStep { run: stager, bundles, ..steps[at].clone() });
        }
    }
    steps.retain(|it| !it.bundles.is_empty());
    Ok(steps)
}

/// For the versions that these `steps` read whole.
fn mended(records: &dyn Records, steps: &[PlannedStep]) -> Result<Mended> {
    let mut all = Mended::new();
    for (id, version) in read_whole(steps) {
        let table = records.require(&keys::table(id))?;
        if table.version == version {
            continue;
        }
        let listed = read::listing(records, id, version, "")?;
        if matches!(table.kind, TableKind::Imported(_)) {
            let now = read::listing(records, id, table.version, "")?.files;
            let now = BTreeMap::from_iter(now.into_iter().filter_map(|it| Some((it.mark()?, it))));
            for file in listed.files {
                let copy = file.mark().and_then(|it| now.get(&it)).filter(|it| **it != file);
                if let Some(SourceFile { bucket, key, etag, .. }) = copy.cloned() {
                    all.insert(file.key, Mend::SentAgain { bucket, key, etag });
                }
            }
            continue;
        }
        let repaired = replay::repaired_since(records, &table, version, &listed.covered)?;
        let mut repaired =
            repaired.into_iter().into_group_map_by(|it| BundleId::of_block(it.blocks.start));
        for file in listed.files {
            let new = repaired.get_mut(&BundleId::of_block(file.blocks.start));
            all.extend(new.map(|it| (file.key, Mend::Repaired(std::mem::take(it)))));
        }
    }
    Ok(all)
}

/// An earlier version of an import, which a replay reads whole.
pub struct EarlierImport {
    pub version: TableVersion,
    /// Those of its files that the present version has no copy of.
    pub own_files: Vec<SourceFile>,
    pub present: TablePin,
}

pub fn earlier_imports(records: &dyn Records, plan: &ReplayPlan) -> Result<Vec<EarlierImport>> {
    let mut all = Vec::new();
    for (id, version) in read_whole(&plan.steps) {
        let table = records.require(&keys::table(id))?;
        if table.version != version && matches!(table.kind, TableKind::Imported(_)) {
            let now = read::listing(records, id, table.version, "")?.files;
            let now = BTreeSet::from_iter(now.iter().map(|it| (&it.key, &it.etag)));
            let mut own_files = read::listing(records, id, version, "")?.files;
            own_files.retain(|it| {
                !now.contains(&(&it.key, &it.etag)) && !plan.mended.contains_key(&it.key)
            });
            all.push(EarlierImport { version, own_files, present: table.pin() });
        }
    }
    Ok(all)
}

fn read_whole(steps: &[PlannedStep]) -> impl Iterator<Item = (TableId, TableVersion)> {
    steps.iter().flat_map(|it| &it.whole).map(|it| (it.id, it.version)).unique()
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
