//! Which files a diff has to read. A bundle whose digests or files are equal needs none.

use std::collections::BTreeMap;

use rebundle_model::api::diff::Compare;
use rebundle_model::comparison::{DiffPlan, Sides};
use rebundle_model::digest::RowDigest;
use rebundle_model::table::{SourceFile, TableVersion};
use rebundle_model::{BundleId, Problem, RunId};

use crate::records::{Content, Held, StepKind, Table, TableKind};
use crate::store::Typed;
use crate::{Records, Result, keys, read, runs};

/// For an imported table. A file counts once for each bundle that it has blocks of.
const MAX_READS: u64 = 1_000_000;

/// One side of one bundle.
struct Rows {
    files: Vec<SourceFile>,
    digest: Option<RowDigest>,
}

type Bundles = BTreeMap<BundleId, Rows>;

/// The tables on the old side and on the new one.
pub fn tables(records: &dyn Records, compare: &Compare) -> Result<[Table; 2]> {
    match compare {
        Compare::Tables { old, new } => {
            Ok([read::table(records, old)?, read::table(records, new)?])
        }
        Compare::Run(run) => {
            let table = read::table_with_id(records, read::run(records, run)?.opened.table)?;
            let table = table.filter(|it| it.retains(it.version)).ok_or_else(|| expired(run))?;
            Ok([table.clone(), table])
        }
    }
}

pub fn plan(records: &dyn Records, compare: &Compare, data_bucket: &str) -> Result<DiffPlan> {
    let [old, new] = tables(records, compare)?;
    let [mut before, mut after] = match compare {
        Compare::Run(run) => of_run(records, run, &new, data_bucket)?,
        Compare::Tables { .. } => {
            [of_table(records, &old, data_bucket)?, of_table(records, &new, data_bucket)?]
        }
    };
    let mut plan = DiffPlan { tables: [old.pin(), new.pin()], skipped: 0, bundles: Vec::new() };
    let all: Vec<_> = itertools::merge(before.keys(), after.keys()).copied().collect();
    for bundle in itertools::Itertools::dedup(all.into_iter()) {
        let [old, new] = [&mut before, &mut after]
            .map(|side| side.remove(&bundle).unwrap_or_else(|| rows(None, data_bucket)));
        if old.files == new.files || (old.digest.is_some() && old.digest == new.digest) {
            plan.skipped += 1;
        } else {
            plan.bundles.push(Sides { bundle, files: [old.files, new.files] });
        }
    }
    Ok(plan)
}

fn rows(content: Option<&Content>, data_bucket: &str) -> Rows {
    let files = content.iter().flat_map(|it| &it.files).map(|file| file.as_source(data_bucket));
    Rows { files: files.collect(), digest: content.and_then(Content::digest) }
}

fn of_table(records: &dyn Records, table: &Table, data_bucket: &str) -> Result<Bundles> {
    let name = &table.name;
    if matches!(table.kind, TableKind::Target(_)) {
        let held = read::partitions(records, table, table.version, read::EVERY_BUNDLE)?;
        let side = |held: &Held| (held.job.bundle, rows(held.content.as_ref(), data_bucket));
        return Ok(held.iter().map(side).collect());
    } else if table.pin().is_lookup() {
        return Err(Problem::invalid(format!(
            "`{name}` is a lookup, which has no bundles to compare"
        ))
        .hint("compare lookups with `rebundle query` and `EXCEPT`"));
    }
    let (mut bundles, mut reads) = (Bundles::new(), 0);
    for file in read::imported(records, table.id, table.version)?.files {
        for bundle in file.blocks.bundles() {
            reads += 1;
            if reads > MAX_READS {
                let message = format!("a diff of `{name}` would open files over {MAX_READS} times");
                return Err(Problem::invalid(message).hint(
                    "`rebundle run` the blocks that you want into a table, and compare that",
                ));
            }
            bundles
                .entry(bundle)
                .or_insert_with(|| rows(None, data_bucket))
                .files
                .push(file.clone());
        }
    }
    Ok(bundles)
}

/// Each of a run's swaps has a step that says what it replaced. What it put there is in the bundle
/// still, or in the step of the next swap.
fn of_run(
    records: &dyn Records,
    run: &RunId,
    table: &Table,
    data_bucket: &str,
) -> Result<[Bundles; 2]> {
    let Some(first) = runs::load(records, run)?.1.first_swap else { return Ok(Default::default()) };
    let start = TableVersion(first.0 - 1);
    if !table.retains(start) {
        return Err(expired(run));
    }
    let mut replaced = BTreeMap::new();
    for step in records.all(keys::steps_after(table.id, start))? {
        if let StepKind::Swap { replaced: Some(held), .. } = step.kind {
            replaced.insert(step.version, held);
        }
    }
    let current = records.all(keys::partitions(table.id, read::EVERY_BUNDLE))?;
    let (mut before, mut after) = (Bundles::new(), Bundles::new());
    for own in replaced.values().chain(&current).filter(|held| held.job.run == *run) {
        let old = replaced.get(&own.version).and_then(|held| held.content.as_ref());
        before.insert(own.job.bundle, rows(old, data_bucket));
        after.insert(own.job.bundle, rows(own.content.as_ref(), data_bucket));
    }
    Ok([before, after])
}

fn expired(run: &RunId) -> Problem {
    Problem::conflict(format!("the rows that run `{run}` replaced have expired"))
        .hint("they were kept for `catalog.retention`")
}
