//! Rows that were made from retracted blocks do not come back to a table that is rid of them.
//!
//! The censuses record each retraction, so this needs no block hashes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::iter::zip;

use rebundle_model::{BlockSet, BundleSet, Problem, RunId, TableId, list_ranges};

use super::whole::at_risk;
use super::{Check, Source, spanned};
use crate::lineage::{ancestry, provenance, retracted};
use crate::state::keys;
use crate::state::provenance::{Imports, Provenance, Voids};
use crate::state::records::{Held, Run, Table, TableKind};
use crate::state::store::Typed;
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

/// How a source's rows would reach the target.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    ByBundle,
    Whole,
    Publish,
}

impl Check<'_> {
    /// For a `source` that would go into these `bundles` of the `target`.
    pub(super) fn refuse_retracted(
        &self,
        target: &Table,
        (source, way): (&Source, Way),
        bundles: &BundleSet,
    ) -> Result<()> {
        let (records, id, all) = (self.records, source.table.id, every_bundle());
        let behind = |its: &BundleSet| -> Result<Provenance> {
            let mut found = provenance::of_run(records, &[(id, source.version)], id, its)?;
            if way == Way::Whole {
                found.spanned.extend(&std::mem::take(&mut found.kept), &all);
            }
            Ok(found)
        };
        let read_for = |its: &BundleSet| if way == Way::Whole { all.clone() } else { its.clone() };
        let new = behind(&read_for(bundles))?;
        if id == target.id
            || orphans(records, &new.kept)?.is_empty() && orphans(records, &new.spanned)?.is_empty()
        {
            return Ok(());
        }
        let stale = self.stale_in(source)?;
        let held = provenance::of_run(records, &[(target.id, target.version)], target.id, &all)?;
        // A retraction may come while a table catches up with its own source. The next refresh mends both.
        let may_lag = way != Way::Publish
            && (matches!(source.table.kind, TableKind::Imported(_))
                || held.sizes.contains_key(&id)
                || !ancestry::of(records, target)?.made_from(id).is_empty());
        let mut pairs = vec![(held.kept, behind(&stale.intersection(bundles))?.kept)];
        for (old, its) in spanned::read_for(records, target, &at_risk(target, bundles))? {
            pairs.push((old, behind(&stale.intersection(&read_for(&its)))?.spanned));
        }
        for (old, new) in pairs.iter().filter(|_| !stale.is_empty()) {
            let orphans = orphans(records, new)?;
            for (import, name, ..) in old.iter() {
                let mut back = returning(records, &orphans, old, import)?;
                if may_lag {
                    back = back.intersection(&followed(old, &held.voids, import));
                }
                if !back.is_empty() {
                    let (source, target) = (&source.table.name, &target.name);
                    return Err(Problem::conflict(format!(
                        "`{source}` was made before blocks {} were retracted from `{name}`, and \
                         would put an earlier fork's orphaned rows back into `{target}`",
                        list_ranges(back.ranges())
                    ))
                    .hint(format!(
                        "first `rebundle refresh {source}`, or pass `--allow-other-chain` if its \
                         fork is meant"
                    )));
                }
            }
        }
        Ok(())
    }
}

/// Those behind each run of one request's commits: in what it reads by the bundle, and whole.
#[derive(Default)]
pub(crate) struct Orphans(RefCell<BTreeMap<RunId, [Voids; 2]>>);

impl Orphans {
    /// To replacing rows that have followed a retraction, by rows from before it.
    pub fn objection(
        &self,
        records: &dyn Records,
        (id, run): (&RunId, &Run),
        held: Option<&Held>,
    ) -> Result<Option<String>> {
        let unjudged = held.filter(|it| run.cleared_in.is_some_and(|seen| it.version > seen));
        let Some(job) = unjudged.and_then(|it| Some(it.content.as_ref()?.made_by())) else {
            return Ok(None);
        };
        let behind = |run| -> Result<_> {
            let Provenance { mut read, kept, spanned, voids, .. } =
                Provenance::of_run(records, run)?;
            read.extend(&kept, &every_bundle());
            Ok(([read, spanned], voids))
        };
        let mut known = self.0.borrow_mut();
        let [by_bundle, whole] = match known.entry(id.clone()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let [read, spanned] = behind(id)?.0;
                place.insert([orphans(records, &read)?, orphans(records, &spanned)?])
            }
        };
        let own = [by_bundle.within(&job.bundle.blocks().into()), whole.clone()];
        if own.iter().all(Voids::is_empty) {
            return Ok(None);
        }
        let (old, voids) = behind(&job.run)?;
        for (orphans, old) in zip(&own, &old) {
            for (import, name, ..) in old.iter() {
                let back = returning(records, orphans, old, import)?;
                let back = back.intersection(&followed(old, &voids, import));
                if !back.is_empty() {
                    return Ok(Some(format!(
                        "this run's input was made before blocks {} were retracted from `{name}`, \
                         and would put orphaned rows back; close it, `refresh` its sources, and run \
                         the function again",
                        list_ranges(back.ranges())
                    )));
                }
            }
        }
        Ok(None)
    }
}

/// The `orphans` of an import that are not behind the `old` rows too.
fn returning(
    records: &dyn Records,
    orphans: &Voids,
    old: &Imports,
    import: TableId,
) -> Result<BlockSet> {
    let stamps = old.iter().filter(|it| it.0 == import).map(|it| (import, it.3));
    let all = orphans.of(&[import]);
    Ok(all.difference(&retracted::since(records, stamps, &all.bundles())?))
}

/// The blocks of an import that the `old` rows were made from, or from the lack of.
fn followed(old: &Imports, voids: &Voids, import: TableId) -> BlockSet {
    let read = old.iter().filter(|it| it.0 == import).map(|it| BlockSet::from(&it.3.bundles()));
    read.fold(voids.of(&[import]), |all, it| all.union(&it))
}

/// In each bundle, from the first retracted block to the last in which these `imports` had rows.
pub(super) fn orphans(records: &dyn Records, imports: &Imports) -> Result<Voids> {
    let mut found = Voids::default();
    for (import, .., stamps) in imports.iter() {
        let since = retracted::since(records, [(import, stamps)].into_iter(), &stamps.bundles())?;
        for bundle in since.bundles().iter() {
            let stamp = stamps.at(bundle).expect("it was read");
            let census = records.find(&keys::census(import, stamp.census, bundle))?;
            let mut blocks = bundle.blocks();
            if let Some(census) = census {
                let last = census.rows.unpack().iter().rposition(|rows| *rows > 0);
                blocks.end = blocks.start + last.map_or(0, |it| it as u64 + 1);
            }
            found.add(import, &since.intersection(&blocks.into()));
        }
    }
    Ok(found)
}
