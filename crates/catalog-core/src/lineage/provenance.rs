//! Puts together the [`Provenance`] of rows that are about to be read.

pub(crate) mod followed;

use std::fmt::Debug;

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, TableId};
use xxhash_rust::xxh3::xxh3_128;

use crate::lineage::coverage::retained;
use crate::lineage::stale;
use crate::state::censuses::Stamps;
use crate::state::long_reads::long_read;
use crate::state::provenance::{Dataset, Imports, Provenance};
use crate::state::records::TableKind;
use crate::state::{load, summaries};
use crate::{Records, Result};

/// Of a run over these `bundles` of its `sources`. It reads one record for each run that made them.
pub fn of_run(
    records: &dyn Records,
    sources: &[(TableId, TableVersion)],
    target: TableId,
    bundles: &BundleSet,
) -> Result<Provenance> {
    let (mut all, mut by_source) = (Provenance::default(), Vec::new());
    for &(id, version) in sources {
        let source = retained(records, id, version)?;
        let imports = &mut by_source.push_mut(((id, version), Imports::default())).1;
        if matches!(source.kind, TableKind::Imported(_)) {
            imports.add(
                id,
                &source.name,
                Dataset::of(&source),
                Stamps::load(records, id, version)?.within(bundles),
            );
            continue;
        }
        // A table without blocks has one bundle, which is made from all.
        let has_blocks = !source.pin().is_lookup();
        let own = if has_blocks { bundles } else { &summaries::every_bundle() };
        let held = summaries::at(records, &source, version, own)?;
        for (maker, its) in summaries::by_maker(&held) {
            let behind = Provenance::of_run(records, maker)?;
            imports.inherit(&behind, &its);
            all.whole.extend(&behind.whole, if has_blocks { &its } else { bundles });
            all.spanned.extend(&behind.spanned, &summaries::every_bundle());
            all.sizes.extend(behind.sizes.clone());
            all.unread.extend(&behind.unread.within(&(&its).into()));
            all.voids.extend(&behind.voids.within(&(&its).into()));
        }
    }
    for (_, own) in by_source.extract_if(.., |it| it.0.0 == target) {
        all.kept.extend(&own, &summaries::every_bundle());
    }
    all.read = reconciled(records, &by_source)?;
    Ok(all)
}

/// Of these `bundles` of one table, with its imports as the `kept` ones.
pub fn of_table(
    records: &dyn Records,
    pin: (TableId, TableVersion),
    bundles: &BundleSet,
) -> Result<Provenance> {
    of_run(records, &[pin], pin.0, bundles)
}

/// The imports behind all these sources. A bundle is not made again while its input has the same rows, and so names
/// an earlier state than another source may. Unless it is stale, it counts as made from the present one too.
fn reconciled(
    records: &dyn Records,
    sources: &[((TableId, TableVersion), Imports)],
) -> Result<Imports> {
    let (mut all, mut present) = (Imports::default(), Imports::default());
    sources.iter().for_each(|it| all.extend(&it.1, &summaries::every_bundle()));
    for id in all.iter().map(|it| it.0).duplicates() {
        let Some(import) = load::table_with_id(records, id)?.filter(|it| it.retired.is_none())
        else {
            continue;
        };
        let (now, states) =
            (Stamps::load(records, id, import.version)?, || all.iter().filter(|it| it.0 == id));
        let twice =
            states().skip(1).fold(BundleSet::default(), |all, it| all.union(&it.3.bundles()));
        for (_, name, dataset, its) in states() {
            present.add(id, name, dataset, its.within(&its.shared_with(&now).intersection(&twice)));
        }
    }
    if present.is_empty() {
        return Ok(all);
    }
    let mut found = Imports::default();
    for &(pin, ref imports) in sources {
        for (id, name, dataset, stamps) in imports.iter() {
            let now = present.iter().find(|it| it.0 == id).map(|it| it.3.within(&stamps.bundles()));
            let mut same =
                now.map(|it| it.bundles().difference(&it.shared_with(stamps))).unwrap_or_default();
            if !same.is_empty() {
                same = fresh(records, pin, &same, &present)?;
            }
            found.add(id, name, dataset, stamps.within(&stamps.bundles().difference(&same)));
        }
    }
    Ok(found)
}

/// Those of `bundles` in which a target has the rows that the `present` states of its imports would give it.
pub(super) fn fresh(
    records: &dyn Records,
    pin: (TableId, TableVersion),
    bundles: &BundleSet,
    present: impl Debug,
) -> Result<BundleSet> {
    let subject = ("fresh", pin, xxh3_128(format!("{present:?} {bundles:?}").as_bytes()));
    let bundles = bundles.clone();
    long_read(records, bundles.len(), subject, move |records| {
        let found = stale::fresh(records, pin, &bundles)?;
        if found.is_empty() {
            return Ok(found);
        }
        Ok(found.difference(&followed::parted(records, &retained(records, pin.0, pin.1)?)?))
    })
}
