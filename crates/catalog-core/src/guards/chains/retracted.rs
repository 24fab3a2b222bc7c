//! Rows that were made from retracted blocks do not come back to a table that is rid of them.
//!
//! The censuses record each retraction, so this needs no block hashes.

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::{BundleSet, Problem, RunId, list_ranges};

use super::occupants::Occupants;
use super::{Check, Source};
use crate::lineage::cache::Cache;
use crate::lineage::pinned::Pinned;
use crate::lineage::retracted;
use crate::state::provenance::{Imports, Provenance, Voids};
use crate::state::records::{Held, Run};
use crate::state::summaries::every_bundle;
use crate::{Records, Result};

impl Check<'_> {
    /// For a `source` that would go into these `bundles` of the `target`.
    pub(super) fn refuse_retracted(
        &self,
        target: &Pinned,
        source: &Source,
        bundles: &BundleSet,
        is_publish: bool,
    ) -> Result<()> {
        let (records, id, all) = (self.records, source.table.id(), every_bundle());
        let behind = |its: &BundleSet| -> Result<Provenance> {
            let mut found = source.table.provenance(its)?;
            if source.is_whole {
                found.spanned.extend(&std::mem::take(&mut found.kept), &all);
            }
            Ok(found)
        };
        let read_for = |its: &BundleSet| if source.is_whole { all.clone() } else { its.clone() };
        let new = behind(&read_for(bundles))?;
        if id == target.id()
            || orphans(records, &new.kept)?.is_empty() && orphans(records, &new.spanned)?.is_empty()
        {
            return Ok(());
        }
        let (stale, held) = (self.stale_in(source)?, target.provenance(&all)?);
        // A retraction may come while a table catches up with its own source. The next refresh mends both.
        let may_lag = !is_publish
            && (source.table.table.is_import()
                || held.sizes.contains_key(&id)
                || !target.rows(&all)?.ancestry()?.made_from(id).is_empty());
        let occupants = Occupants::of(target, &target.scope(bundles))?;
        let mut pairs = vec![(&held.kept, behind(&stale.intersection(bundles))?.kept)];
        for (old, its) in occupants.spanned() {
            pairs.push((old, behind(&stale.intersection(&read_for(its)))?.spanned));
        }
        for (old, new) in pairs.iter().filter(|_| !stale.is_empty()) {
            if let Some(back) =
                returning(records, &orphans(records, new)?, old, may_lag.then_some(&held.voids))?
            {
                let (source, target) = (&source.table.name, &target.name);
                return Err(Problem::conflict(format!(
                    "`{source}` was made before {back}, and would put an earlier fork's orphaned \
                     rows back into `{target}`"
                ))
                .hint(format!(
                    "first `rebundle refresh {source}`, or pass `--allow-other-chain` if its fork is meant"
                )));
            }
        }
        Ok(())
    }
}

/// Those behind each run of one request's commits: in what it reads by the bundle, and whole.
#[derive(Default)]
pub(crate) struct Orphans(Cache<RunId, [Voids; 2]>);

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
            let it = Provenance::of_run(records, run)?;
            Ok(([it.within(&every_bundle()), it.spanned], it.voids))
        };
        let [by_bundle, whole] = &*self.0.get(id, || {
            let [read, spanned] = behind(id)?.0;
            Ok([orphans(records, &read)?, orphans(records, &spanned)?])
        })?;
        let own = [by_bundle.within(&job.bundle.blocks().into()), whole.clone()];
        if own.iter().all(Voids::is_empty) {
            return Ok(None);
        }
        let (old, voids) = behind(&job.run)?;
        let mut found =
            zip(&own, &old).map(|it| returning(records, it.0, it.1, Some(&voids))).flatten_ok();
        Ok(found.next().transpose()?.map(|back| {
            format!(
                "this run's input was made before {back}, and would put orphaned rows back; close \
                 it, `refresh` its sources, and run the function again"
            )
        }))
    }
}

/// Names the first `orphans` that are not behind the `old` rows too. With those rows' `voids`, only blocks count
/// that they were made from, or from the lack of.
fn returning(
    records: &dyn Records,
    orphans: &Voids,
    old: &Imports,
    voids: Option<&Voids>,
) -> Result<Option<String>> {
    for (import, name, ..) in old.iter() {
        let all = orphans.of(&[import]);
        let mut back =
            all.difference(&retracted::since(records, old.states_of(import), &all.bundles())?);
        if let Some(voids) = voids {
            back = back.intersection(&voids.of([&import]).union(&(&old.bundles_of(import)).into()));
        }
        if !back.is_empty() {
            let blocks = list_ranges(back.ranges());
            return Ok(Some(format!("blocks {blocks} were retracted from `{name}`")));
        }
    }
    Ok(None)
}

/// In each bundle, from the first retracted block to the last in which these `imports` had rows.
pub(super) fn orphans(records: &dyn Records, imports: &Imports) -> Result<Voids> {
    let mut found = Voids::default();
    for read @ (import, stamps) in imports.states() {
        let since = retracted::since(records, [read], &stamps.bundles())?;
        for bundle in since.bundles().iter() {
            let mut blocks = bundle.blocks();
            if let Some(census) = retracted::census(records, read, bundle)? {
                let last = census.rows.unpack().iter().rposition(|rows| *rows > 0);
                blocks.end = blocks.start + last.map_or(0, |it| it as u64 + 1);
            }
            found.add(import, &since.intersection(&blocks.into()));
        }
    }
    Ok(found)
}
