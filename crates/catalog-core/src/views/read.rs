//! Answers questions about tables and jobs.
//!
//! Give each function one durable snapshot. An answer for a user also needs the term confirmed
//! first, or a deposed process would answer from the past.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use rangemap::RangeMap;
use rebundle_model::api::tables::{
    JobState, JobStatus, Partition, TableContent, TableDetail, TableFiles, Written,
};
use rebundle_model::job::{Manifest, Outcome};
use rebundle_model::table::{Listing, SourceFile, TableVersion};
use rebundle_model::{BlockRange, BundleId, BundleSet, JobId, Problem, RunId, TableId, TableName};

use crate::commands::checksums;
use crate::guards::checks;
use crate::lineage::history::{Bases, History};
use crate::lineage::rows::Rows;
use crate::lineage::{coverage, stale};
use crate::state::paged::Cells;
use crate::state::records::{
    Content, FinishedRun, Held, Jobs, Run, Standing, Step, StepKind, Table, TableKind,
};
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::summaries::Extent;
use crate::state::versions::expired;
use crate::state::writers::{Recipe, Writer};
use crate::state::{keys, listings, load, summaries};
use crate::{Records, Result};

pub use crate::state::load::{
    declarations, every_table, faults, find_table, is_purged, revision, run, table, table_with_id,
    tables,
};

pub const EVERY_BUNDLE: Range<BundleId> = BundleId(0)..BundleId(u64::MAX);

pub fn detail(records: &dyn Records, name: &TableName) -> Result<TableDetail> {
    let table = table(records, name)?;
    let coverage = coverage::of(records, &table)?;
    let (written, stale, made_beside) = match table.kind {
        TableKind::Imported(_) => Default::default(),
        TableKind::Target(_) => {
            let rows @ Rows { history, bases, held, .. } = &Rows::present(records, &table)?;
            let written = written(records, history, bases, held)?;
            (written, stale::stale(rows)?, super::refresh::made_beside(history, bases))
        }
    };
    let (partial, blocks) = (coverage.partial(), coverage.trimmed());
    let (covered, gaps) = (coverage.blocks.bundles(), blocks.gaps().ranges().to_vec());
    Ok(TableDetail {
        summary: table.summary(),
        covered,
        blocks,
        partial,
        gaps,
        unsure: coverage.unsure(),
        unverified: checksums::unverified(records, &table)?,
        written,
        stale,
        made_beside,
        checks: checks::kept(records, &table)?,
        declared: declarations(records, table.id)?,
        types: Vec::new(),
        iceberg: None,
    })
}

pub fn files(records: &dyn Records, name: &TableName) -> Result<TableFiles> {
    let table = table(records, name)?;
    let content = match table.kind {
        TableKind::Imported(_) => {
            let listing = coverage::import_listing(records, table.id, table.version)?;
            let passed_over = Retractions::load(records, table.id)?.files();
            let keep_from = load::declarations(records, table.id)?.keep_from;
            TableContent::Imported(Listing { passed_over, keep_from, ..listing })
        }
        TableKind::Target(_) => {
            let held = partitions(records, &table, table.version, EVERY_BUNDLE)?.into_iter();
            let partition =
                |held: Held| Some(Partition { job: held.job, files: held.content?.files });
            TableContent::Target(held.filter_map(partition).collect())
        }
    };
    Ok(TableFiles { pin: table.pin(), content })
}

/// A version's files as a run's input. Their order must never change: runs record positions in it.
pub fn listing(
    records: &dyn Records,
    id: TableId,
    version: TableVersion,
    data_bucket: &str,
) -> Result<Listing> {
    let table = coverage::retained(records, id, version)?;
    if matches!(table.kind, TableKind::Imported(_)) {
        return coverage::import_listing(records, id, version);
    }
    let held = partitions_with_files(records, &table, version, EVERY_BUNDLE)?;
    let coverage = coverage::at(records, &table, version, &summaries::every_bundle())?;
    let files = held.into_iter().filter_map(|held| held.content).flat_map(|content| content.files);
    Ok(Listing::new(&coverage, files.map(|file| file.as_source(data_bucket)).collect()))
}

/// Its [`listing`], with only the files that end after that block, and the rows of the whole table. Those are
/// its present ones, unless it lists all files.
pub fn listing_after(
    records: &dyn Records,
    (id, version): (TableId, TableVersion),
    block: u64,
    data_bucket: &str,
) -> Result<(Listing, u64)> {
    if block == 0 {
        let all = listing(records, id, version, data_bucket)?;
        let rows = all.files.iter().map(|it| it.rows).sum();
        return Ok((all, rows));
    }
    let table = coverage::retained(records, id, version)?;
    let coverage = match table.kind {
        TableKind::Imported(_) => coverage::of_import(records, id, version)?,
        TableKind::Target(_) => coverage::at(records, &table, version, &summaries::every_bundle())?,
    };
    let files =
        files_in(records, (id, version), BlockRange { start: block, end: u64::MAX }, data_bucket)?;
    Ok((Listing::new(&coverage, files), table.totals.rows))
}

/// Those of a version's files that overlap `blocks`. It costs no more on a larger table.
pub fn files_in(
    records: &dyn Records,
    (id, version): (TableId, TableVersion),
    blocks: BlockRange,
    data_bucket: &str,
) -> Result<Vec<SourceFile>> {
    let table = coverage::retained(records, id, version)?;
    if matches!(table.kind, TableKind::Imported(_)) {
        return listings::files_in(records, id, version, blocks);
    }
    let bundles = BundleId::of_block(blocks.start)..BundleId(BundleId::of_block(blocks.end).0 + 1);
    let held = partitions_with_files(records, &table, version, bundles)?;
    let files = held.into_iter().filter_map(|held| held.content).flat_map(|content| content.files);
    let inside = files.filter(|file| file.blocks.overlaps(blocks));
    Ok(inside.map(|file| file.as_source(data_bucket)).collect())
}

/// The bundles that a target had at `version`, in block order. Each has content.
///
/// Beside the bundles asked for, this reads the step of each later version.
pub fn partitions(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    bundles: Range<BundleId>,
) -> Result<Vec<Held>> {
    partitions_where(records, table, version, bundles, Cells::All)
}

/// Those of them that have files.
pub fn partitions_with_files(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    bundles: Range<BundleId>,
) -> Result<Vec<Held>> {
    partitions_where(records, table, version, bundles, Cells::WithFiles)
}

fn partitions_where(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    bundles: Range<BundleId>,
    cells: Cells,
) -> Result<Vec<Held>> {
    let is_wanted = |it: &Content| cells == Cells::All || !it.files.is_empty();
    let (mut found, mut swapped) = (Vec::new(), BTreeSet::new());
    let mut take = |held: Option<Held>| {
        found.extend(held.filter(|it| it.content.as_ref().is_some_and(is_wanted)))
    };
    swaps_after(records, table, version, |bundle, replaced| {
        if bundles.contains(&bundle) && swapped.insert(bundle) {
            take(replaced);
        }
    })?;
    keys::partitions(table.id, bundles).for_each_of(cells, records, |held| {
        take(Some(held).filter(|it| !swapped.contains(&it.job.bundle)))
    })?;
    found.sort_by_key(|held| held.job.bundle);
    Ok(found)
}

/// What a target's bundles hold now, also those that a rollback has made absent.
pub fn held(records: &dyn Records, table: TableId, bundles: Range<BundleId>) -> Result<Vec<Held>> {
    records.all(keys::partitions(table, bundles))
}

/// A table's undo log, oldest first.
pub fn steps(records: &dyn Records, table: TableId) -> Result<Vec<Step>> {
    records.all(keys::steps(table, TableVersion(0), TableVersion(u64::MAX - 1)))
}

/// What a run has recorded in these bundles.
pub fn jobs(records: &dyn Records, run: &RunId, bundles: Range<BundleId>) -> Result<Vec<Jobs>> {
    records.all(keys::jobs_in(run, bundles))
}

/// The bundles that were swapped after `version`.
pub fn changed_since(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
) -> Result<BTreeSet<BundleId>> {
    let mut changed = BTreeSet::new();
    swaps_after(records, table, version, |bundle, _| _ = changed.insert(bundle))?;
    Ok(changed)
}

/// Visits each swap's bundle and what it replaced, oldest first.
fn swaps_after(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    mut visit: impl FnMut(BundleId, Option<Held>),
) -> Result<()> {
    if !table.retains(version) {
        return Err(expired(version));
    }
    keys::steps(table.id, version, table.version).for_each(records, |step| match step.kind {
        StepKind::Swap { bundle, replaced } => visit(bundle, replaced),
        StepKind::Repair { files_of, replaced: held @ Some(_) } => visit(files_of.bundle, held),
        StepKind::Repair { .. } | StepKind::Columns | StepKind::Import => {}
    })
}

/// The retained versions at which a run finished, oldest first.
pub fn finished_runs(records: &dyn Records, table: &Table) -> Result<Vec<FinishedRun>> {
    crate::state::finished::of(records, table)
}

pub fn job(records: &dyn Records, job: &JobId) -> Result<JobStatus> {
    let (run, progress) = load::run_and_progress(records, &job.run)?;
    let jobs = records.find(&keys::jobs(&job.run, job.bundle))?;
    let status =
        |state| JobStatus { job: job.clone(), state, rows: 0, files: vec![], reason: None };
    let recorded = match run.standing(&progress, jobs.as_ref(), job) {
        Standing::Recorded(recorded) => recorded,
        Standing::Open => return Ok(status(JobState::Open)),
        Standing::Abandoned => return Ok(status(JobState::Abandoned)),
        Standing::Unknown(why) => {
            return Err(Problem::not_found(format!("there is no job {job}: {why}"))
                .hint(format!("`rebundle status {} --bundles` lists its jobs", job.run)));
        }
    };
    Ok(match &recorded.outcome {
        Outcome::Committed { rows } => {
            let files = match &recorded.manifest {
                Manifest::Files(files) | Manifest::Digested { files, .. } => files.clone(),
                Manifest::Unchanged(_) | Manifest::Restore | Manifest::Yield => {
                    recorded.restored.clone()
                }
            };
            JobStatus { rows: *rows, files, ..status(JobState::Committed) }
        }
        Outcome::Superseded { by } => JobStatus {
            reason: Some(format!("superseded by run `{by}`")),
            ..status(JobState::Superseded)
        },
        Outcome::Failed { reason }
        | Outcome::Unverified { reason }
        | Outcome::Conflicted { reason } => {
            JobStatus { reason: Some(reason.clone()), ..status(JobState::Failed) }
        }
        Outcome::Abandoned => status(JobState::Abandoned),
    })
}

/// The newer runs and rollbacks that have taken the rows of `id` out of bundles which it committed.
pub fn replaced(records: &dyn Records, id: &RunId) -> Result<Vec<Written>> {
    let run = run(records, id)?;
    let was_committed = |outcome: &Outcome| matches!(outcome, Outcome::Committed { .. });
    let mut committed = Vec::new();
    keys::jobs_of(id).for_each(records, |Jobs { bundle, generations, .. }| {
        committed.extend(generations.iter().any(|it| was_committed(&it.outcome)).then_some(bundle));
    })?;
    let committed = BundleSet::from_iter(committed);
    let mut held = summaries::held(records, run.opened.table, &committed)?;
    let id = run.repairs.as_ref().unwrap_or(id);
    held.retain(|it| ![&it.by.holder, it.maker()].contains(&id));
    held.retain(|it| it.remade().is_none_or(|it| it.recipe[0] != run.opened.seq));
    // Here it is the swap that counts, and not whose rows it brought.
    held.iter_mut().for_each(|it| it.by.made = None);
    let history = History::load(records, run.opened.table)?;
    written(records, &history, &history.bases(&held), &held)
}

/// Joins neighbours that the same runs made, and one put there.
fn written(
    records: &dyn Records,
    history: &History,
    bases: &Bases,
    held: &[Extent],
) -> Result<Vec<Written>> {
    let replayed = held.iter().filter_map(Extent::remade).map(|it| &history.get(it.recipe[0]).run);
    let runs = load::runs(records, held.iter().map(Extent::maker).chain(replayed))?;
    let mut ranges = RangeMap::new();
    for extent in held {
        let (blocks, runs) =
            (extent.blocks.start..extent.blocks.end, (&extent.by.holder, extent.maker()));
        ranges.insert(blocks.clone(), (runs, &[][..]));
        ranges.extend(bases.within(blocks).map(|(part, basis)| (part, (runs, &basis[1..]))));
    }
    let ranges = ranges.into_iter().map(|(Range { start, end }, ((holder, maker), beneath))| {
        let (seq, mut owner, mut remake) = (runs[maker].0.opened.seq, maker, None);
        if let Some(terms) = &runs[maker].0.remakes {
            owner = &history.get(terms.remade.recipe[0]).run;
            remake = records.require(&keys::remake(history.table, seq))?.steps.pop();
        }
        let run =
            runs.get(owner).map_or_else(|| load::run(records, owner), |it| Ok(it.0.clone()))?;
        let recipe = remake.as_ref().map(|it| &it.1).or(history.find(seq).and_then(Writer::recipe));
        let inputs = recipe.into_iter().flat_map(Recipe::tables).unique_by(|it| it.id);
        Ok(Written {
            blocks: BlockRange { start, end },
            run: owner.clone(),
            refreshed_by: (owner != maker).then(|| maker.clone()),
            user: run.user.clone(),
            digest: run.digest.clone(),
            inputs: inputs.map(|it| it.shown(records)).try_collect()?,
            restored_by: (holder != maker).then(|| holder.clone()),
            beneath: beneath.iter().map(|it| history.get(*it).run.clone()).collect(),
        })
    });
    ranges.collect()
}

/// The runs whose functions made the rows that `id` had put in a table by `version`: itself,
/// unless it is a repair, a rollback or a restore.
pub fn makers(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    id: &RunId,
) -> Result<BTreeMap<RunId, Run>> {
    let own = run(records, id)?;
    if let Some(of) = own.repairs {
        return makers(records, table, version, &of);
    } else if let Some(terms) = own.remakes {
        let of = records.require(&keys::writer(table.id, terms.remade.recipe[0]))?.run;
        return makers(records, table, version, &of);
    } else if own.rolls_back.is_none() {
        return Ok([(id.clone(), own)].into());
    }
    let held = summaries::at(records, table, version, &own.bundles)?;
    let makers = held.iter().filter(|it| it.by.holder == *id).map(Extent::maker);
    Ok(load::runs(records, makers)?.into_iter().map(|(id, (run, _))| (id, run)).collect())
}
