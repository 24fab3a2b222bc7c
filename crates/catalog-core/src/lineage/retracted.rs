//! The blocks of a target that were made from retracted blocks, through any tables. No guard keeps them.

use std::collections::BTreeSet;
use std::iter::zip;

use rebundle_model::census::Census;
use rebundle_model::{BlockRange, BlockSet, BundleId, BundleSet, RunId, TableId};
use xxhash_rust::xxh3::xxh3_128;

use crate::lineage::ingredients;
use crate::lineage::provenance::{self, followed};
use crate::state::censuses::Stamps;
use crate::state::long_reads::long_read;
use crate::state::provenance::{Imports, Provenance, State, Voids};
use crate::state::retractions::{Retraction, Retractions};
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::{keys, load};
use crate::{Records, Result};

/// How many rows of these `bundles` retractions account for, once `run` has `made` others in their place.
pub(crate) fn rows(
    records: &dyn Records,
    (table, bundles): (TableId, &BundleSet),
    (run, made): (&RunId, &[(BundleId, u64)]),
) -> Result<u64> {
    let (held, mut size, mut imports) =
        (summaries::held(records, table, bundles)?, 0, BTreeSet::new());
    for (old, its) in provenance::by_maker(records, &held)? {
        let whole = || old.spanned.states().map(|it| it.1.bundles().len()).sum::<u64>();
        size += behind(records, &old, &its)?.bundles().len()
            + if is_local(records, &old)? { 0 } else { whole() };
        imports.extend(old.all_imports().map(|it| it.0));
    }
    if size == 0 {
        return Ok(0);
    }
    let count = |import| Ok(Retractions::load(records, import)?.count());
    let retractions = imports.into_iter().map(count).sum::<Result<usize>>()?;
    let digest = xxh3_128(format!("{held:?} {made:?}").as_bytes());
    let (subject, bundles, id, made) =
        (("retracted rows", run, digest, retractions), bundles.clone(), run.clone(), made.to_vec());
    long_read(records, size, subject, move |it| count_rows(it, (table, &bundles), (&id, &made)))
}

/// Whether nothing has been retracted from what a run read whole.
fn is_local(records: &dyn Records, run: &Provenance) -> Result<bool> {
    Ok(since(records, run.spanned.states(), &every_bundle())?.is_empty())
}

fn count_rows(
    records: &dyn Records,
    (table, bundles): (TableId, &BundleSet),
    (run, made): (&RunId, &[(BundleId, u64)]),
) -> Result<u64> {
    let held_in = |bundles: &BundleSet| -> Result<u64> {
        Ok(summaries::held(records, table, bundles)?.iter().map(|it| it.rows).sum())
    };
    let lost_in = |bundles: &BundleSet| -> Result<u64> {
        let left = made.iter().filter(|it| bundles.contains(it.0)).map(|it| it.1).sum();
        Ok(held_in(bundles)?.saturating_sub(left))
    };
    let (mut found, new) = (0, Provenance::of_run(records, run)?);
    for (maker, its) in summaries::by_maker(&summaries::held(records, table, bundles)?) {
        let old = Provenance::of_run(records, maker)?;
        let (own, is_local) = (behind(records, &old, &its)?.bundles(), is_local(records, &old)?);
        let reached = if is_local { &own } else { &its };
        if reached.is_empty() {
            continue;
        }
        let same = ingredients::of_run(records, run)?
            .shared_with(&ingredients::of_run(records, maker)?, reached);
        let of_bundle = |bundle| {
            let its = BundleSet::from_iter([bundle]);
            Result::Ok((Input::count(records, old.states(), &its)?, held_in(&its)?))
        };
        if same.is_empty() || new.only_grows || !has_new_rows(records, &old.spanned, &new.spanned)?
        {
            // Where only the chain has changed, whatever is lost went with it.
            found += lost_in(&same)?;
        } else {
            // One new row of what is read whole can take any other, as a null does from `NOT IN`.
            let (mut by_bundle, mut by_whole) = (0, 0);
            for bundle in own.intersection(&same).iter() {
                let (input, rows) = of_bundle(bundle)?;
                by_bundle += input.share_of(rows);
            }
            for import in old.spanned.states().filter(|_| !is_local) {
                let input = Input::count(records, [import], &every_bundle())?;
                by_whole += input.share_of(held_in(&same)?);
            }
            found += lost_in(&same)?.min(by_bundle.max(by_whole));
        }
        for bundle in own.difference(&same).iter().filter(|_| is_local) {
            // No record counts a target's rows by block, so those of another function are known to be
            // retracted only if no input is left, or it made one of each.
            let (input, rows) = of_bundle(bundle)?;
            if input.retracted == input.rows || rows == input.rows {
                found += input.share_of(rows);
            }
        }
    }
    Ok(found)
}

/// The rows that were read of some imports.
#[derive(Default)]
struct Input {
    rows: u64,
    retracted: u64,
}

impl Input {
    /// None counts as retracted unless all were counted.
    fn count<'a>(
        records: &dyn Records,
        imports: impl IntoIterator<Item = State<'a>>,
        bundles: &BundleSet,
    ) -> Result<Self> {
        let mut all = Self::default();
        for (import, stamps) in imports {
            let retractions = Retractions::load(records, import)?;
            for bundle in stamps.within(bundles).bundles().iter() {
                let Some(census) = census(records, (import, stamps), bundle)? else {
                    return Ok(Self { rows: u64::MAX, retracted: 0 });
                };
                let rows: u64 = census.rows.unpack().iter().sum();
                all.rows += rows;
                all.retracted += rows - left(&retractions, bundle, census).iter().sum::<u64>();
            }
        }
        Ok(all)
    }

    /// As large a part of these `rows` as was retracted of its own.
    fn share_of(&self, rows: u64) -> u64 {
        let share = (u128::from(rows) * u128::from(self.retracted)).checked_div(self.rows.into());
        share.map_or(rows, |it| it as u64)
    }
}

pub(crate) fn census(
    records: &dyn Records,
    read: State,
    bundle: BundleId,
) -> Result<Option<Census>> {
    read.1.at(bundle).map_or(Ok(None), |it| records.find(&keys::census(read.0, it.census, bundle)))
}

/// The rows of each block that have not been retracted since a `census`.
fn left(retractions: &Retractions, bundle: BundleId, mut census: Census) -> Vec<u64> {
    if let Some(blocks) = retractions.since(bundle, Some(&census)) {
        census.retract(bundle, &blocks);
    }
    census.rows.unpack()
}

/// Whether the `new` imports have more than retractions have left of the `old` ones.
fn has_new_rows(records: &dyn Records, old: &Imports, new: &Imports) -> Result<bool> {
    for now @ (import, its) in new.states() {
        let retractions = Retractions::load(records, import)?;
        for was in old.states_of(import) {
            for bundle in its.bundles().difference(&its.shared_with(was.1)).iter() {
                let Some(now) = census(records, now, bundle)? else { return Ok(true) };
                let was = census(records, was, bundle)?.unwrap_or_default();
                if zip(left(&retractions, bundle, was), now.rows.unpack()).any(|it| it.0 < it.1) {
                    return Ok(true);
                }
            }
        }
    }
    Ok(false)
}

/// In these `bundles` of a run with this provenance.
pub(crate) fn behind(
    records: &dyn Records,
    run: &Provenance,
    bundles: &BundleSet,
) -> Result<BlockSet> {
    since(records, run.states(), bundles)
}

/// In these `bundles` of some imports, since they had those stamps.
pub(crate) fn since<'a>(
    records: &dyn Records,
    imports: impl IntoIterator<Item = State<'a>>,
    bundles: &BundleSet,
) -> Result<BlockSet> {
    let mut found = Vec::new();
    for (import, stamps) in imports.into_iter().filter(|_| !bundles.is_empty()) {
        let retractions = Retractions::load(records, import)?;
        // A retraction reaches as far as any stray block did.
        let reached = stamps.within(&retractions.bundles().intersection(bundles));
        let subject = ("retracted since", import, reached.clone(), retractions.count());
        found.extend(long_read(records, reached.bundles().len(), subject, move |records| {
            let mut found = Vec::new();
            for bundle in reached.bundles().iter() {
                let census = census(records, (import, &reached), bundle)?;
                found.extend(
                    retractions.since(bundle, census.as_ref()).unwrap_or_default().ranges(),
                );
            }
            Ok::<Vec<BlockRange>, _>(found)
        })?);
    }
    Ok(found.into())
}

/// The blocks of a bundle that were retracted from the `heir` of an import since it had the rows that were `read`.
/// A table is not made again when its source moves to an equal export, and so still names the old one.
fn from_heir(
    records: &dyn Records,
    heir: TableId,
    read: State,
    bundle: BundleId,
) -> Result<BlockSet> {
    let (retractions, mut found) = (Retractions::load(records, heir)?, BlockSet::default());
    for former in retractions.standing().map(|it| (heir, &it.former)) {
        let [Some(own), Some(its)] = [read, former].map(|it| it.1.at(bundle)) else { continue };
        let both = [(read.0, own.census), (heir, its.census)];
        let censuses = records.find_many(both.map(|it| keys::census(it.0, it.1, bundle)))?;
        let [Some(own), Some(its)] = &censuses[..] else { continue };
        let mut rows = own.rows.unpack();
        rows.truncate(rows.iter().rposition(|it| *it > 0).map_or(rows.len(), |it| it + 1));
        let hashes = records.find_many(both.map(|it| keys::block_hashes(it.0, it.1, bundle)))?;
        let is_same = match &hashes[..] {
            [Some(a), Some(b)] => a.orphaned_by(b).is_empty() && !a.confirmed_by(b).is_empty(),
            // Many datasets have one row in every block.
            _ => rows.iter().any(|it| *it != 1),
        };
        if is_same && its.rows.unpack().starts_with(&rows) {
            found = found.union(&retractions.since(bundle, Some(its)).unwrap_or_default());
        }
    }
    Ok(found)
}

/// [Those](from_heir) in these `bundles` of the `old` imports, under each that is no longer read there `now`, and
/// under its heir. That is one of those `now`, or one that their `sources` follow.
pub(crate) fn behind_heirs(
    records: &dyn Records,
    [old, now]: [&Imports; 2],
    sources: &[TableId],
    bundles: &BundleSet,
) -> Result<Voids> {
    let (mut found, of) = (Voids::default(), Imports::bundles_of);
    let unread = |import| bundles.intersection(&of(old, import)).difference(&of(now, import));
    if old.iter().all(|it| unread(it.0).is_empty()) {
        return Ok(found);
    }
    let mut heirs = followed::by_any(records, sources)?;
    heirs.extend(now.ids());
    let present = |import| match load::whole_table(records, import)? {
        Some(it) => Stamps::load(records, import, it.version).map(|it| it.bundles()),
        None => Ok(summaries::every_bundle()),
    };
    for heir in heirs {
        let retracted = Retractions::load(records, heir)?.bundles().difference(&of(old, heir));
        for read @ (import, _) in old.states() {
            let mut reached = retracted.intersection(&unread(import));
            // A table between names the heir only in the bundles that it has made since, if in any.
            if !reached.is_empty() && (!of(now, import).is_empty() || of(now, heir).is_empty()) {
                let unfollowed = present(heir)?.difference(&of(now, heir));
                reached = reached.intersection(&present(import)?).difference(&unfollowed);
            }
            for bundle in reached.iter() {
                let blocks = from_heir(records, heir, read, bundle)?;
                found.add(import, &blocks);
                found.add(heir, &blocks);
            }
        }
    }
    Ok(found)
}

/// Those of `blocks` that no reorg has taken from an import since it had those stamps, declared or not.
pub(crate) fn unforked(records: &dyn Records, read: State, blocks: &BlockSet) -> Result<BlockSet> {
    without(records, read, blocks, Retraction::taken)
}

/// With those that came again as they were.
pub(crate) fn unchanged(records: &dyn Records, read: State, blocks: &BlockSet) -> Result<BlockSet> {
    without(records, read, blocks, Retraction::changed)
}

/// Those of its blocks that have been [revised](Retraction::revised) since.
pub(crate) fn revised(records: &dyn Records, read: State) -> Result<BlockSet> {
    let all = BlockSet::from(&read.1.bundles());
    Ok(all.difference(&without(records, read, &all, |it| it.revised.clone())?))
}

fn without(
    records: &dyn Records,
    read @ (import, stamps): State,
    blocks: &BlockSet,
    gone: fn(&Retraction) -> BlockSet,
) -> Result<BlockSet> {
    let (retractions, mut left) = (Retractions::load(records, import)?, blocks.clone());
    let reached =
        retractions.bundles().union(&retractions.revised()).intersection(&blocks.bundles());
    for bundle in stamps.within(&reached).bundles().iter() {
        for (_, it) in retractions.unseen(bundle, census(records, read, bundle)?.as_ref()) {
            left = left.difference(&gone(it).intersection(&bundle.blocks().into()));
        }
    }
    Ok(left)
}
