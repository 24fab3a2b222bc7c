//! The rule for imports behind a table that is read whole. Each row rests on all of their bundles, so
//! one that is short in any refuses the whole run. One that succeeds none may take nothing from the output.

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::census::{Census, Shortfall, Sign};
use rebundle_model::{BlockSet, BundleId, BundleSet, TableId};

use super::BUNDLES_PER_READ;
use super::output::Watch;
use super::rivals::Stake;
use crate::state::censuses::{Stamps, Trust};
use crate::state::provenance::{Imports, Provenance};
use crate::state::records::Table;
use crate::state::store::Typed;
use crate::state::{keys, summaries};
use crate::{Records, Result};

/// The first, if rows with this `new` provenance were to replace these `bundles` of the `target`.
pub(crate) fn shortfall(
    records: &dyn Records,
    target: &Table,
    bundles: &BundleSet,
    new: &Provenance,
) -> Result<Option<Shortfall>> {
    if new.spanned.is_empty() {
        return Ok(None);
    }
    let mut held = summaries::at(records, target, target.version, bundles)?;
    // A total may move here from a bundle that the run leaves alone, and would then be there twice.
    if held.iter().all(|it| it.rows == 0) {
        held = summaries::at(records, target, target.version, &summaries::every_bundle())?;
    }
    held.retain(|it| it.rows > 0);
    for maker in summaries::by_maker(&held).into_keys() {
        let old = Provenance::of_run(records, maker)?.spanned;
        if let Some(found) = between(records, &old, &new.spanned)? {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// For a `bundle` with this `old` provenance, if the `new` one reads one more import whole. No role says
/// what that feeds, so all is at stake.
pub(super) fn watches(old: &Provenance, new: &Provenance, bundle: BundleId) -> Vec<Watch> {
    let known = [&old.spanned, &old.read, &old.kept, &new.read];
    let added =
        new.spanned.iter().filter(|it| !known.iter().any(|all| has(all, it.0))).collect_vec();
    let gone = old.spanned.iter().filter(|it| !has(&new.spanned, it.0)).count();
    let doubted = added.iter().find(|it| !is_vouched(it.3)).filter(|_| added.len() > gone);
    let Some(((_, import, ..), (_, former, ..))) = doubted.zip(old.imports().next()) else {
        return Vec::new();
    };
    let roles = old.roles.at(bundle).into_iter().flat_map(|it| it.values());
    let columns = roles.flat_map(|it| it.columns.keys()).unique().map(|column| {
        let stake =
            Stake::Values { column: column.clone(), heirs: vec![column.clone()], is_exact: false };
        (stake, Sign::OtherValues { former: former.clone(), column: column.clone() })
    });
    let watch = |(stake, sign)| Watch {
        stake,
        shortfall: Shortfall { import: (*import).clone(), sign, blocks: bundle.blocks().into() },
    };
    columns.chain([(Stake::Rows, Sign::LessOutput)]).map(watch).collect()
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

fn between(records: &dyn Records, old: &Imports, new: &Imports) -> Result<Option<Shortfall>> {
    for (id, name, _, was) in old.iter() {
        let stays = has(new, id);
        let heirs = new.iter().filter(|it| if stays { it.0 == id } else { !has(old, it.0) });
        let (heirs, mut open) = (heirs.collect_vec(), was.bundles());
        let Some(&(_, first, ..)) = heirs.first() else { continue };
        for (.., is) in &heirs {
            let same = if stays { was.shared_with(is) } else { BundleSet::default() };
            open = open.difference(&same).difference(&is.with_trust(Trust::Vouched));
        }
        // Its present version has lost rows only if its user has said so, as after a reorg.
        let import = records.find(&keys::table(id))?.filter(|it| stays && it.retains(it.version));
        if let Some(import) = import {
            let present = Stamps::load(records, id, import.version)?;
            open = open.intersection(&present.bundles());
            open = heirs.iter().fold(open, |left, it| left.difference(&it.3.shared_with(&present)));
        }
        for bundles in open.iter().collect_vec().chunks(BUNDLES_PER_READ) {
            let now: Vec<_> =
                heirs.iter().map(|it| censuses(records, it.0, it.3, bundles)).try_collect()?;
            for (at, (bundle, had)) in
                zip(bundles, censuses(records, id, was, bundles)?).enumerate()
            {
                if !now.iter().any(|its| covers(*bundle, &its[at], &had)) {
                    let sign = if stays { Sign::Outdated } else { Sign::InPlaceOf(name.clone()) };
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

fn covers(bundle: BundleId, new: &Census, old: &Census) -> bool {
    zip(bundle.first_block().., zip(new.rows.unpack(), old.rows.unpack()))
        .all(|(block, (has, had))| has >= had || new.vouching.covers_without_names(block, has))
}
