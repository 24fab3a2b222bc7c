//! How far a target shortens with its chain.
//!
//! A block goes once retractions have reached all that gave it rows. In a union, that is every arm.
//! Until then the table keeps the block, and its runs read the shortened sources as empty there.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::{BlockSet, BundleId, BundleSet, TableId};

use crate::lineage::pinned::{Pin, Pinned};
use crate::lineage::sets::{blocks_before, blocks_from, onwards};
use crate::lineage::{coverage, provenance, retracted};
use crate::state::load;
use crate::state::provenance::{Imports, Provenance, State, Voids};
use crate::state::records::Table;
use crate::state::summaries::{self, every_bundle};
use crate::{Records, Result};

/// What retractions do to the blocks that a target has and some source lacks.
#[derive(Default)]
pub(crate) struct Shortening {
    /// Nothing is left of their rows, so no guard keeps them.
    pub gone: BlockSet,
    /// The end of those that another arm keeps, beyond the end of the shortest source.
    pub kept_until: Option<u64>,
    pub voids: Voids,
    /// Some source lacks them, and not because it has retracted them.
    pub unexcused: BlockSet,
}

/// Beyond the end of one of these `sources`.
pub(crate) fn beyond(
    records: &dyn Records,
    table: TableId,
    sources: &[Pinned],
) -> Result<Shortening> {
    let ends: Vec<_> =
        sources.iter().map(|it| Result::Ok((it.pin(), it.blocks()?.end()))).try_collect()?;
    let later = blocks_from(ends.iter().map(|it| it.1).min().unwrap_or(u64::MAX));
    let Some(held) = load::table_with_id(records, table)? else { return Ok(Shortening::default()) };
    let has = coverage::at(records, &held, held.version, &later.bundles())?.blocks;
    among(records, table, &ends, &has.intersection(&later))
}

/// Of these `blocks` of a table. Each of the `sources` comes with its end.
pub(crate) fn among(
    records: &dyn Records,
    table: TableId,
    sources: &[(Pin, u64)],
    blocks: &BlockSet,
) -> Result<Shortening> {
    let (mut read, mut now) = (Vec::new(), Imports::default());
    for &(source, _) in sources.iter().filter(|_| !blocks.is_empty()) {
        let behind = Pinned::load(records, source)?.imports()?;
        read.push(behind.ids());
        now.extend(&behind, &every_bundle());
    }
    let tables = sources.iter().map(|it| it.0.0).collect_vec();
    let (by_import, gone) = trace(records, table, blocks, Some((&now, &tables)))?;
    if by_import.is_empty() {
        return Ok(Shortening::default());
    }
    let (mut voids, mut in_all, mut unexcused) =
        (Voids::default(), blocks.clone(), BlockSet::default());
    // Only a source that has a block can keep another arm's rows there.
    let mut unkept = blocks.clone();
    for (&(_, end), imports) in sources.iter().zip(read) {
        let lacking = blocks.intersection(&blocks_from(end));
        unkept = imports
            .iter()
            .fold(unkept, |left, it| left.intersection(&lacking.union(&by_import.of([it]))));
        let excused = by_import.of(&imports).intersection(&lacking);
        imports.iter().for_each(|it| voids.add(*it, &by_import.of([it]).intersection(&lacking)));
        in_all = in_all.intersection(&excused);
        unexcused = unexcused.union(&lacking.difference(&excused));
    }
    let gone = gone.union(&in_all);
    let limit = gone.union(&unexcused).union(&unkept).hull().map_or(u64::MAX, |it| it.start);
    let kept_until = voids.all().difference(&blocks_from(limit)).hull().map(|it| it.end);
    let voids = voids.within(&blocks_before(kept_until.unwrap_or(0)));
    Ok(Shortening { gone, kept_until, voids, unexcused })
}

/// Those of `blocks` in which all of a table's rows were made from retracted blocks.
pub(crate) fn gone(records: &dyn Records, table: TableId, blocks: &BlockSet) -> Result<BlockSet> {
    Ok(trace(records, table, blocks, None)?.1)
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
pub(super) fn trace(
    records: &dyn Records,
    table: TableId,
    blocks: &BlockSet,
    now: Option<(&Imports, &[TableId])>,
) -> Result<(Voids, BlockSet)> {
    let (mut all, mut gone) = (Voids::default(), Vec::new());
    if blocks.is_empty() {
        return Ok(Default::default());
    }
    for (run, its) in
        provenance::by_maker(records, &summaries::held(records, table, &blocks.bundles())?)?
    {
        let mut voids = Voids::default();
        for state in run.states() {
            voids.add(state.0, &retracted::since(records, [state], &its)?.intersection(blocks));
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
            let read = |import: &TableId| match run.spanned.states_of(*import).next() {
                Some(_) => reached.clone(),
                None => reached.intersection(&run.blocks_of(*import)),
            };
            let had = |arm: &BTreeSet<_>| {
                arm.iter().fold(BlockSet::default(), |all, it| all.union(&read(it)))
            };
            let arms = arms(&run, bundle).into_iter().map(|arm| (arm.clone(), had(&arm)));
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
    let at = |it: &State| it.1.at(bundle).is_some();
    let was = BTreeSet::from_iter(run.states().filter(at).map(|it| it.0));
    let is = BTreeSet::from_iter(now.states().filter(at).map(|it| it.0));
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
