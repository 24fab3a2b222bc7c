//! How far a target shortens with its chain.
//!
//! A block goes once retractions have reached all that gave it rows. In a union, that is every arm.
//! Until then the table keeps the block, and its runs read the shortened sources as empty there.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, TableId};

use crate::lineage::recipes::onwards;
use crate::lineage::{coverage, provenance, retracted};
use crate::state::provenance::{Imports, Provenance, Voids};
use crate::state::records::Table;
use crate::state::{load, summaries};
use crate::{Records, Result};

type Source = (TableId, TableVersion);

/// What retractions do to the blocks that a target has and some source lacks.
#[derive(Default)]
pub(crate) struct Shortening {
    /// Nothing is left of their rows, so no guard keeps them.
    pub gone: BlockSet,
    /// The end of those that another arm keeps, beyond the end of the shortest source.
    pub kept_until: Option<u64>,
    pub voids: Voids,
}

/// Beyond the end of one of these `sources`.
pub(crate) fn beyond(
    records: &dyn Records,
    table: TableId,
    sources: &[Source],
) -> Result<Shortening> {
    let mut ends = Vec::new();
    for &(id, version) in sources {
        let source = coverage::retained(records, id, version)?;
        let blocks = coverage::at(records, &source, version, &summaries::every_bundle())?.blocks;
        ends.push(((id, version), blocks.end()));
    }
    let start = ends.iter().map(|it| it.1).min().unwrap_or(u64::MAX);
    let Some(held) = load::table_with_id(records, table)? else {
        return Ok(Shortening::default());
    };
    let later = coverage::at(records, &held, held.version, &from(start).bundles())?.blocks;
    among(records, table, &ends, &later.intersection(&from(start)))
}

/// Of these `blocks` of a table. Each of the `sources` comes with its end.
pub(crate) fn among(
    records: &dyn Records,
    table: TableId,
    sources: &[(Source, u64)],
    blocks: &BlockSet,
) -> Result<Shortening> {
    let (mut read, mut now) = (Vec::new(), Imports::default());
    for &(source, _) in sources.iter().filter(|_| !blocks.is_empty()) {
        let behind = provenance::of_run(records, &[source], table, &summaries::every_bundle())?;
        read.push(behind.imports().map(|it| it.0).unique().collect_vec());
        now.inherit(&behind, &summaries::every_bundle());
    }
    let tables = sources.iter().map(|it| it.0.0).collect_vec();
    let (by_import, gone) = trace(records, table, blocks, Some((&now, &tables)))?;
    if by_import.is_empty() {
        return Ok(Shortening::default());
    }
    let (mut voids, mut in_all, mut unexcused) =
        (Voids::default(), blocks.clone(), BlockSet::default());
    for (&(_, end), imports) in sources.iter().zip(read) {
        let lacking = blocks.intersection(&from(end));
        let mut excused = BlockSet::default();
        for import in imports {
            let its = by_import.of(&[import]).intersection(&lacking);
            excused = excused.union(&its);
            voids.add(import, &its);
        }
        in_all = in_all.intersection(&excused);
        unexcused = unexcused.union(&lacking.difference(&excused));
    }
    let gone = gone.union(&in_all);
    let limit = gone.union(&unexcused).hull().map_or(u64::MAX, |it| it.start);
    let kept_until = voids.all().difference(&from(limit)).hull().map(|it| it.end);
    let voids = voids.within(&BlockRange { start: 0, end: kept_until.unwrap_or(0) }.into());
    Ok(Shortening { gone, kept_until, voids })
}

/// Those of `blocks` in which all of a table's rows were made from retracted blocks.
pub(crate) fn gone(records: &dyn Records, table: TableId, blocks: &BlockSet) -> Result<BlockSet> {
    Ok(trace(records, table, blocks, None)?.1)
}

/// Those of `blocks` that have been retracted from any of the imports that some sources have `now`.
pub(crate) fn retracted(
    records: &dyn Records,
    table: TableId,
    blocks: &BlockSet,
    now: (&Imports, &[TableId]),
) -> Result<BlockSet> {
    let imports = now.0.iter().map(|it| it.0).collect_vec();
    Ok(trace(records, table, blocks, Some(now))?.0.of(&imports))
}

/// The bundles after these that a target has had, and of which it has no block but retracted ones.
pub(crate) fn gone_after(
    records: &dyn Records,
    table: &Table,
    bundles: &BundleSet,
) -> Result<BundleSet> {
    let later = onwards(bundles.ranges().last().map_or(0, |it| it.end));
    let had =
        BundleSet::covering(summaries::held(records, table.id, &later)?.iter().map(|it| it.blocks));
    if had.is_empty() {
        return Ok(had);
    }
    let has = coverage::of(records, table)?.blocks.intersection(&(&had).into());
    Ok(had.difference(&has.difference(&gone(records, table.id, &has)?).bundles()))
}

/// Where each import behind these `blocks` has been retracted, and where that leaves no arm. It reads
/// a census for each bundle that was ever retracted, so ask about few. The imports that are `now` read may be heirs of its own.
fn trace(
    records: &dyn Records,
    table: TableId,
    blocks: &BlockSet,
    now: Option<(&Imports, &[TableId])>,
) -> Result<(Voids, BlockSet)> {
    let (mut all, mut gone) = (Voids::default(), Vec::new());
    if blocks.is_empty() {
        return Ok(Default::default());
    }
    for (maker, its) in summaries::by_maker(&summaries::held(records, table, &blocks.bundles())?) {
        let run = Provenance::of_run(records, maker)?;
        let mut voids = Voids::default();
        for (import, .., stamps) in run.imports() {
            let since = retracted::since(records, std::iter::once((import, stamps)), &its)?;
            voids.add(import, &since.intersection(blocks));
        }
        if let Some((now, sources)) = now {
            let of_heirs =
                retracted::behind_heirs(records, [&run.within(&its), now], sources, &its)?;
            voids.extend(&of_heirs.within(blocks));
        }
        let since = voids.all();
        voids.extend(&run.voids.within(&blocks.intersection(&(&its).into())));
        for bundle in since.bundles().iter() {
            let reached = since.intersection(&bundle.blocks().into());
            // The arms of other chains may have ended before these blocks.
            let read = |import: &TableId| match run
                .imports()
                .any(|it| it.0 == *import && it.3.at(bundle).is_some())
            {
                true => reached.difference(&run.unread.of([import])),
                false => BlockSet::default(),
            };
            let arms = arms(&run, bundle).into_iter().map(|arm| {
                let mut had = arm.iter().fold(BlockSet::default(), |all, it| all.union(&read(it)));
                if arm.iter().any(|id| run.spanned.iter().any(|it| it.0 == *id)) {
                    had = reached.clone();
                }
                (arm, had)
            });
            let arms = arms.filter(|it| !it.1.is_empty()).collect_vec();
            // One arm goes with any import, also one that it only looks values up in.
            let several = arms.iter().filter(|_| arms.len() > 1);
            let kept = several.map(|(arm, had)| had.difference(&voids.of(arm)));
            gone.extend(kept.fold(reached.clone(), |all, it| all.difference(&it)).ranges());
        }
        all.extend(&voids);
    }
    Ok((all, gone.into()))
}

/// The retracted blocks of a bundle that a `run` had only for the sake of arms which are no longer read `now`.
pub(crate) fn abandoned(run: &Provenance, now: &Imports, bundle: BundleId) -> BlockSet {
    let [was, is] = [run.at(bundle), now.at(bundle)]
        .map(|all| BTreeSet::from_iter(all.iter().map(|it| it.import)));
    if !is.is_subset(&was) || is == was {
        return BlockSet::default();
    }
    let left = arms(run, bundle).into_iter().filter(|arm| !arm.is_disjoint(&is));
    left.fold(run.voids.of(&is), |all, arm| all.intersection(&run.voids.of(&arm)))
}

/// Where a function does not show whose rows it returns, or moves them between bundles, any import may
/// be an arm by itself. So it may where its run recorded no arms.
fn arms(run: &Provenance, bundle: BundleId) -> Vec<BTreeSet<TableId>> {
    let known = run.bases.iter().filter(|it| it.1.contains(bundle)).map(|it| it.0.clone());
    let blends = run.blends.iter().filter(|it| it.1.contains(bundle));
    let blended = blends.flat_map(|it| it.0.sides.iter().flatten().copied());
    let is_unknown =
        |id: &TableId| run.bases.is_empty() || run.spanned.iter().any(|it| it.0 == *id);
    let unknown = run.imports().map(|it| it.0).filter(is_unknown);
    known.chain(blended.chain(unknown).map(|it| [it].into())).unique().collect()
}

fn from(start: u64) -> BlockSet {
    BlockRange { start, end: u64::MAX }.into()
}
