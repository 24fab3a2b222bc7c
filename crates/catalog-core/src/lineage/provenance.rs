//! Puts together the [`Provenance`] of rows that are about to be read.

use itertools::Itertools;
use rebundle_model::flow::Flow;
use rebundle_model::table::TableVersion;
use rebundle_model::{BundleSet, TableId};

use crate::lineage::coverage::{self, retained};
use crate::lineage::recipes::onwards;
use crate::state::censuses::Stamps;
use crate::state::provenance::{Dataset, Provenance};
use crate::state::records::{Table, TableKind};
use crate::state::roles::{Read, Roles};
use crate::state::store::Typed;
use crate::state::{keys, summaries};
use crate::{Records, Result};

/// Of a run over these `bundles` of its `sources`. It reads one record for each run that made them.
/// It leaves out the [`roles`].
pub fn of_run(
    records: &dyn Records,
    sources: &[(TableId, TableVersion)],
    target: TableId,
    bundles: &BundleSet,
) -> Result<Provenance> {
    let mut all = Provenance::default();
    for &(id, version) in sources {
        let source = retained(records, id, version)?;
        let imports = if id == target { &mut all.kept } else { &mut all.read };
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
            if id == target { &mut all.kept } else { &mut all.read }.inherit(&behind, &its);
            all.whole.extend(&behind.whole, if has_blocks { &its } else { bundles });
            all.spanned.extend(&behind.spanned, &summaries::every_bundle());
            all.inherit_uses(&behind);
            all.sizes.extend(behind.sizes.clone());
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
