//! The rule for imports behind a table that is read whole. Each row rests on all of their bundles, so
//! one that is short in any refuses the whole run. One that succeeds none may take nothing from the output.

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::census::{Census, Shortfall, Sign};
use rebundle_model::{BlockSet, BundleId, BundleSet, TableId, TableName};

use super::BUNDLES_PER_READ;
use super::output::Watch;
use super::rivals::Stake;
use crate::state::censuses::{Stamps, Trust};
use crate::state::keys;
use crate::state::provenance::{Dataset, Imports, Provenance};
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::{Records, Result};

type Import<'a> = (TableId, &'a TableName, Option<Dataset>, &'a Stamps);

/// For a `bundle` with this `old` provenance, if the `new` one reads an import more or fewer whole. No role
/// says what that feeds, so all is at stake.
pub(super) fn watch(old: &Provenance, new: &Provenance, bundle: BundleId) -> Option<Watch> {
    let (dropped, mut added) = (only_behind(old, new), only_behind(new, old));
    let successors = added.iter().filter(|it| !has(&new.read, it.0)).count();
    added.retain(|it| !new.roles.only_adds(it.0));
    let (former, suspects) = if dropped.len() > successors {
        (dropped[0], new.spanned.iter().collect())
    } else if added.len() > dropped.len() {
        (old.imports().chain(old.spanned.iter()).next()?, added)
    } else {
        return None;
    };
    let (_, import, _, stamps) = suspects.into_iter().find(|it| !is_vouched(it.3))?;
    // The one bundle of a table without blocks stands for all of them.
    let blocks =
        old.imports().next().map_or((&stamps.bundles()).into(), |_| bundle.blocks().into());
    let shortfall = Shortfall { import: import.clone(), sign: Sign::LessOutput, blocks };
    Some(Watch { stake: Stake::Everything(former.1.clone()), shortfall })
}

/// What `one` has read whole, and the `other` in no way.
fn only_behind<'a>(one: &'a Provenance, other: &Provenance) -> Vec<Import<'a>> {
    let read = [&other.spanned, &other.read, &other.kept];
    let own = one.spanned.iter().filter(|it| !read.iter().any(|all| has(all, it.0)));
    own.unique_by(|it| it.0).collect()
}

/// It may begin and end inside a bundle.
fn is_vouched(stamps: &Stamps) -> bool {
    let vouched = stamps.with_trust(Trust::Vouched);
    !vouched.is_empty()
        && stamps.bundles().difference(&vouched).iter().all(|bundle| {
            let beside = [bundle.0.wrapping_sub(1), bundle.0 + 1];
            bundle.0 == 0 || beside.into_iter().any(|it| stamps.at(BundleId(it)).is_none())
        })
}

/// The first of the `old` imports that has had more rows than it, or any successor, has among the `new` ones.
pub(super) fn shortfall(
    records: &dyn Records,
    old: &Imports,
    new: &Imports,
) -> Result<Option<Shortfall>> {
    for (id, name, dataset, was) in old.iter() {
        let stays = has(new, id);
        let heirs = new.iter().filter(|it| if stays { it.0 == id } else { !has(old, it.0) });
        let (heirs, mut open) = (heirs.collect_vec(), was.bundles());
        let Some(&(_, first, ..)) = heirs.first() else { continue };
        for (.., is) in &heirs {
            let same = if stays { was.shared_with(is) } else { BundleSet::default() };
            open = open.difference(&same).difference(&is.with_trust(Trust::Vouched));
        }
        let retractions = Retractions::load(records, id)?;
        for bundles in open.iter().collect_vec().chunks(BUNDLES_PER_READ) {
            let now: Vec<_> =
                heirs.iter().map(|it| censuses(records, it.0, it.3, bundles)).try_collect()?;
            for (at, (bundle, mut had)) in
                zip(bundles, censuses(records, id, was, bundles)?).enumerate()
            {
                if let Some(blocks) = retractions.since(*bundle, Some(&had)) {
                    had.retract(*bundle, blocks.start);
                }
                let has_grown = stays && heirs.iter().all(|it| it.2 != dataset);
                let is_as_wide = |it: &Census| has_grown || !has_lost_a_column(*bundle, it, &had);
                if !now
                    .iter()
                    .any(|its| covers(*bundle, &its[at], &had, stays) && is_as_wide(&its[at]))
                {
                    let is_by_count = stays && is_as_wide(&now[0][at]);
                    let sign =
                        if is_by_count { Sign::FewerRows } else { Sign::InPlaceOf(name.clone()) };
                    let blocks = BlockSet::from(bundle.blocks());
                    return Ok(Some(Shortfall { import: first.clone(), sign, blocks }));
                }
            }
        }
    }
    Ok(None)
}

/// An empty one for each bundle that has none.
fn censuses(
    records: &dyn Records,
    import: TableId,
    stamps: &Stamps,
    bundles: &[BundleId],
) -> Result<Vec<Census>> {
    let key = |it: &BundleId| Some(keys::census(import, stamps.at(*it)?.census, *it));
    let mut found = records.find_many(bundles.iter().filter_map(key))?.into_iter();
    Ok(bundles
        .iter()
        .map(|it| stamps.at(*it).and_then(|_| found.next()?).unwrap_or_default())
        .collect())
}

fn has(all: &Imports, import: TableId) -> bool {
    all.iter().any(|it| it.0 == import)
}

fn has_lost_a_column(bundle: BundleId, new: &Census, old: &Census) -> bool {
    let narrow = new.narrow.difference(&old.narrow);
    zip(bundle.first_block().., old.rows.unpack())
        .any(|(block, had)| had > 0 && narrow.contains(block))
}

/// Names vouch only for a later version of the same import.
fn covers(bundle: BundleId, new: &Census, old: &Census, is_same: bool) -> bool {
    zip(bundle.first_block().., zip(new.rows.unpack(), old.rows.unpack())).all(
        |(block, (has, had))| {
            has >= had
                || new.vouching.covers_without_names(block, has)
                || is_same && new.vouching.covers(block, has)
        },
    )
}
