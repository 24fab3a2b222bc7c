//! Rows that were made from retracted blocks do not come back to a table that is rid of them.
//!
//! The censuses record each retraction, so this needs no block hashes.

use rebundle_model::{BlockSet, BundleSet, Problem, list_ranges};

use super::whole::at_risk;
use super::{Check, Source, spanned};
use crate::lineage::{ancestry, provenance, retracted};
use crate::state::keys;
use crate::state::provenance::{Imports, Provenance, Voids};
use crate::state::records::{Table, TableKind};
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
                let stamps = || old.iter().filter(|it| it.0 == import).map(|it| (import, it.3));
                let mut back = orphans.of(&[import]);
                back = back.difference(&retracted::since(records, stamps(), &back.bundles())?);
                if may_lag {
                    let read = stamps().map(|it| BlockSet::from(&it.1.bundles()));
                    back =
                        back.intersection(&read.fold(held.voids.of(&[import]), |a, b| a.union(&b)));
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

/// In each bundle, from the first retracted block to the last in which these `imports` had rows.
fn orphans(records: &dyn Records, imports: &Imports) -> Result<Voids> {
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
