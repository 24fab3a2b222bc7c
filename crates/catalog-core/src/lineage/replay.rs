//! Plans a [replay](rebundle_model::replay): which runs lie behind some rows, and what is left of
//! all that they read.

use itertools::Itertools;
use rebundle_model::job::DataFile;
use rebundle_model::replay::{PlannedStep, Readable, ReadableVersion};
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{BUNDLE_BLOCKS, BundleSet, TableId};

use crate::lineage::applied::{self, Applied};
use crate::lineage::history::{Bases, History};
use crate::lineage::sets::united;
use crate::lineage::{inputs, whole};
use crate::state::marks::{Input, Marks};
use crate::state::provenance::Holes;
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::{keys, load, versions};
use crate::{Records, Result};

/// One for each run in `bases`, oldest first.
pub(crate) fn steps(
    records: &dyn Records,
    history: &History,
    bases: &Bases,
) -> Result<Vec<PlannedStep>> {
    let mut steps = Vec::new();
    for Applied { by: run, recipe, bundles, remake, .. } in applied::of(records, history, bases)? {
        let (step, mut sources) = (remake.map_or(0, |it| it.1), Vec::new());
        for then in &recipe.inputs {
            sources.push((then.id, readable(records, history.table, then, &bundles)?));
        }
        let whole = recipe.whole.iter().map(|then| whole::readable(records, then));
        let whole = whole.flatten_ok().try_collect()?;

        let columns = records.require(&keys::run(&run))?.opened.columns;
        let last_hole = Holes::of_run(records, &run)?.missing.ranges().last().copied();
        let until = last_hole.filter(|it| it.end % BUNDLE_BLOCKS == 0).map(|it| it.start);
        steps.push(PlannedStep { run, step, bundles, columns, sources, whole, until });
    }
    Ok(steps)
}

/// For a run into `target`.
fn readable(
    records: &dyn Records,
    target: TableId,
    then: &Input,
    bundles: &BundleSet,
) -> Result<Readable> {
    let (mut repaired, mut versions, mut changed) = (Vec::new(), Vec::new(), bundles.clone());
    if let Some(table) = load::whole_table(records, then.id)? {
        let is_retained = table.retains(then.version);
        // A target's present version has the repaired files. An import's may have other types.
        if table.id != target && (!is_retained || !table.is_import()) {
            let now = Input { marks: Marks::of(&inputs::marks(records, &table)?), ..then.clone() };
            let same = then.shared_with(&now, bundles);
            changed = bundles.difference(&same);
            versions.push(ReadableVersion { pin: table.pin(), bundles: same });
        }
        if is_retained {
            repaired = repaired_since(records, &table, then.version, &changed)?;
            let pin = TablePin { version: then.version, ..table.pin() };
            versions.push(ReadableVersion { pin, bundles: changed.clone() });
        }
    }
    let exact = united(versions.iter().map(|it| &it.bundles));
    // An update's own rows come from the step before, and never from a table that has taken its name.
    if let Some(now) = then.table_now(records)?.filter(|it| ![it.id, then.id].contains(&target))
        && (now.id, now.version) != (then.id, then.version)
    {
        // Lost files may have been imported again. A target's are repaired, and its others have other rows.
        let bundles = match now.kind {
            _ if now.id != then.id => bundles.clone(),
            TableKind::Imported(_) => changed,
            TableKind::Target(_) => bundles.difference(&exact),
        };
        versions.push(ReadableVersion { pin: now.pin(), bundles });
    }
    versions.retain(|it| !it.bundles.is_empty());
    let (from, until) = then.span.map(|it| (it.start, it.end)).unzip();
    Ok(Readable { repaired, versions, exact, from, until })
}

/// The files that have taken the place of those which `bundles` had at `version`.
pub(crate) fn repaired_since(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    bundles: &BundleSet,
) -> Result<Vec<DataFile>> {
    let repaired = records.find(&keys::repaired(table.id))?.unwrap_or_default();
    let wanted = repaired.intersection(bundles);
    let held = records.find_many(wanted.iter().map(|it| keys::partition(table.id, it)))?;
    let (later, mut held): (Vec<_>, _) =
        held.into_iter().flatten().partition(|it| it.version > version);
    let later = later.iter().map(|it| it.version).collect();
    held.extend(versions::rewind(records, table, later, version)?);
    let staged = held.iter().filter_map(|it| Some(&it.content.as_ref()?.staged_by));
    let jobs = records.find_many(staged.map(|job| keys::jobs(&job.run, job.bundle)))?;
    let replacements = jobs.into_iter().filter_map(|jobs| jobs?.replacement);
    let mut files: Vec<_> = replacements.flat_map(|it| it.files).collect();
    files.sort_by_key(|file| file.blocks.start);
    Ok(files)
}
