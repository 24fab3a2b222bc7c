//! The rule for imports behind a table that is read whole. Each row rests on all of their bundles, so
//! one that is short in any refuses the whole run. One that succeeds none may take nothing from the output.

use std::iter::zip;

use itertools::Itertools;
use rebundle_model::census::{Census, Shortfall, Sign};
use rebundle_model::table::NO_BLOCK_COLUMN;
use rebundle_model::{BlockSet, BundleId, BundleSet, TableId};

use super::BUNDLES_PER_READ;
use super::output::Watch;
use super::rivals::Stake;
use crate::state::censuses::{Stamps, Trust};
use crate::state::provenance::{Imports, Provenance};
use crate::state::records::Table;
use crate::state::retractions::Retractions;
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
        if let Some(found) =
            between(records, &old, &new.spanned, target.block_column != NO_BLOCK_COLUMN)?
        {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// For a `bundle` with this `old` provenance, if the `new` one reads one import more or fewer whole. No role says
/// what that feeds, so all is at stake.
pub(super) fn watches(old: &Provenance, new: &Provenance, bundle: BundleId) -> Vec<Watch> {
    let known = [&old.spanned, &old.read, &old.kept, &new.read];
    let added =
        new.spanned.iter().filter(|it| !known.iter().any(|all| has(all, it.0))).collect_vec();
    let gone = old.spanned.iter().filter(|it| !has(&new.spanned, it.0)).collect_vec();
    let dropped =
        gone.iter().filter(|it| !has(&new.read, it.0) && !has(&new.kept, it.0)).collect_vec();
    let pair = if dropped.len() > added.len() {
        new.spanned.iter().find(|it| !is_vouched(it.3)).zip(Some(*dropped[0]))
    } else {
        // One that stages join may have an old one's counts in this bundle, and be short in another.
        let is_joined = |import| {
            new.roles.at(bundle).and_then(|it| it.get(&import)).is_some_and(|it| it.is_joined)
        };
        let was_read = |import| old.imports().chain(old.spanned.iter()).any(|it| it.0 == import);
        let joined = new
            .spanned
            .iter()
            .filter(|it| has(&new.read, it.0) && is_joined(it.0) && !was_read(it.0));
        let added = added.into_iter().chain(joined).collect_vec();
        let doubted = added.iter().find(|it| !is_vouched(it.3));
        doubted.filter(|_| added.len() > gone.len()).copied().zip(old.imports().next())
    };
    // A table without blocks has no imports but those, and its rows cannot be compared by block.
    let Some(((_, import, ..), (_, former, ..))) = pair.filter(|_| old.imports().next().is_some())
    else {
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

fn between(
    records: &dyn Records,
    old: &Imports,
    new: &Imports,
    has_blocks: bool,
) -> Result<Option<Shortfall>> {
    // Without blocks, no comparison of the output can show that a further import takes nothing away.
    let [added, gone] = [(new, old), (old, new)]
        .map(|(own, other)| own.iter().filter(|it| !has(other, it.0)).collect_vec());
    let doubted =
        added.iter().find(|it| !has_blocks && added.len() > gone.len() && !is_vouched(it.3));
    if let Some((&(_, import, ..), (_, former, _, was))) = doubted.zip(old.iter().next()) {
        let (sign, blocks) = (Sign::InPlaceOf(former.clone()), was.iter().map(|it| it.0).collect());
        return Ok(Some(Shortfall { import: import.clone(), sign, blocks }));
    }
    for (id, name, _, was) in old.iter() {
        let stays = has(new, id);
        let heirs = new.iter().filter(|it| if stays { it.0 == id } else { !has(old, it.0) });
        let (heirs, mut open) = (heirs.collect_vec(), was.bundles());
        let Some(&(_, first, ..)) = heirs.first() else {
            // Without blocks, no comparison of the output can clear a dropped import.
            match new.iter().find(|it| !has_blocks && !is_vouched(it.3)) {
                Some((_, import, ..)) => {
                    let blocks = was.iter().map(|it| it.0).collect();
                    return Ok(Some(Shortfall {
                        import: import.clone(),
                        sign: Sign::InPlaceOf(name.clone()),
                        blocks,
                    }));
                }
                None => continue,
            }
        };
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
                if !now.iter().any(|its| covers(*bundle, &its[at], &had, stays)) {
                    let sign = if stays { Sign::FewerRows } else { Sign::InPlaceOf(name.clone()) };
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
