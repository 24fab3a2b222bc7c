//! Puts together the [`Provenance`] of rows that are about to be read.

pub(crate) mod followed;

use itertools::Itertools;
use rebundle_model::flow::Flow;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, TableId};
use xxhash_rust::xxh3::xxh3_128;

use crate::lineage::coverage::{self, retained};
use crate::lineage::recipes::onwards;
use crate::lineage::stale;
use crate::state::censuses::Stamps;
use crate::state::long_reads::long_read;
use crate::state::provenance::{Dataset, Imports, Provenance};
use crate::state::records::{Table, TableKind};
use crate::state::roles::{Read, Roles};
use crate::state::store::Typed;
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

/// Of a run over these `bundles` of its `sources`. It reads one record for each run that made them.
/// It leaves out the [`roles`].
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
            all.joined_between.insert(id, false);
            continue;
        }
        // A table without blocks has one bundle, which is made from all.
        let has_blocks = !source.pin().is_lookup();
        let own = if has_blocks { bundles } else { &summaries::every_bundle() };
        let held = summaries::at(records, &source, version, own)?;
        let changers = held.iter().into_group_map_by(|it| it.maker());
        for (maker, its) in summaries::by_maker(&held) {
            let behind = Provenance::of_run(records, maker)?;
            imports.inherit(&behind, &its);
            all.whole.extend(&behind.whole, if has_blocks { &its } else { bundles });
            all.spanned.extend(&behind.spanned, &summaries::every_bundle());
            all.inherit_uses(&behind);
            all.sizes.extend(behind.sizes.clone());
            all.unread.extend(&behind.unread.within(&(&its).into()));
            all.voids.extend(&behind.voids.within(&(&its).into()));
            all.whole_blends.extend(behind.whole_blends.iter().cloned());
            // A table that the run reads itself comes with its own rows.
            let unread =
                behind.supplanted.iter().filter(|it| sources.iter().all(|(id, _)| id != *it));
            all.supplanted.extend(unread);
            if sources.len() == 1 {
                let each = changers[maker].iter().map(|it| (it.changed_by(), it.blocks));
                for (run, blocks) in each.into_group_map() {
                    all.follow(run, &behind, &BundleSet::covering(blocks));
                }
            }
        }
    }
    for (_, own) in by_source.extract_if(.., |it| it.0.0 == target) {
        all.kept.extend(&own, &summaries::every_bundle());
    }
    all.read = reconciled(records, &by_source)?;
    for (id, name, dataset, read) in all.read.iter() {
        let load = |id| records.find(&keys::table(id));
        let (own, mut heir) = (load(id)?, None);
        if own.as_ref().is_none_or(|it| it.retired.is_some()) {
            all.latest.add(id, name, dataset, read.clone());
            heir = records.find(&keys::name(name))?.map(load).transpose()?.flatten();
        }
        for import in own.iter().chain(&heir).filter(|it| it.retains(it.version)) {
            let present = Stamps::load(records, import.id, import.version)?;
            let newer = present.within(&read.bundles().difference(&read.shared_with(&present)));
            all.latest.add(import.id, name, Dataset::of(import), newer);
        }
    }
    Ok(all)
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
                let subject = ("fresh", pin, xxh3_128(format!("{present:?} {same:?}").as_bytes()));
                same = long_read(records, same.len(), subject, move |it| fresh(it, pin, &same))?;
            }
            found.add(id, name, dataset, stamps.within(&stamps.bundles().difference(&same)));
        }
    }
    Ok(found)
}

/// Those of `bundles` in which a target has the rows that the present states of its imports would give it.
fn fresh(
    records: &dyn Records,
    pin: (TableId, TableVersion),
    bundles: &BundleSet,
) -> Result<BundleSet> {
    let found = stale::fresh(records, pin, bundles)?;
    if found.is_empty() {
        return Ok(found);
    }
    Ok(found.difference(&followed::parted(records, &retained(records, pin.0, pin.1)?)?))
}

/// Of a run with this `flow`, over these `bundles` of its `sources`.
pub fn roles(
    records: &dyn Records,
    sources: &[(TableId, TableVersion)],
    flow: &Flow,
    block_column: &str,
    bundles: &BundleSet,
) -> Result<Roles> {
    let read = sources.iter().map(|&(id, version)| {
        let source = retained(records, id, version)?;
        Ok(match source.kind {
            TableKind::Imported(_) => Read::Import(id),
            TableKind::Target(_) => {
                Read::Target(roles_of_source(records, &source, version, bundles)?)
            }
        })
    });
    Ok(Roles::of(flow, block_column, &read.collect::<Result<Vec<_>>>()?, bundles))
}

/// An [arm](super::arms) that has been shortened is still read beyond its end, so it keeps its last roles.
fn roles_of_source(
    records: &dyn Records,
    source: &Table,
    version: TableVersion,
    bundles: &BundleSet,
) -> Result<Roles> {
    let mut all = roles_in(records, source, version, bundles)?;
    if bundles.iter().next_back().is_some_and(|it| all.at(it).is_none()) {
        let has = coverage::at(records, source, version, &summaries::every_bundle())?.blocks;
        if let Some(last) = has.bundles().iter().next_back()
            && let Some(cast) =
                roles_in(records, source, version, &BundleSet::from_iter([last]))?.at(last)
        {
            all.add(bundles.intersection(&onwards(last.blocks().end)), cast);
        }
    }
    Ok(all)
}

/// As these `bundles` of a target have them.
pub fn roles_in(
    records: &dyn Records,
    table: &Table,
    version: TableVersion,
    bundles: &BundleSet,
) -> Result<Roles> {
    let mut all = Roles::default();
    for (maker, its) in summaries::by_maker(&summaries::at(records, table, version, bundles)?) {
        all.inherit(&Provenance::of_run(records, maker)?.roles, &its);
    }
    Ok(all)
}
