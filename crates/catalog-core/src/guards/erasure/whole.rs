//! The rule for imports behind a table that is read whole. Each row rests on all of their bundles, so
//! one that is short in any refuses the whole run. One that succeeds none may take nothing from the output.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use itertools::{Itertools, iproduct};
use rebundle_model::census::{Census, Shortfall, Sign};
use rebundle_model::likeness::Likeness;
use rebundle_model::{BlockSet, BundleId, BundleSet, Problem, TableId, TableName, list_ranges};
use xxhash_rust::xxh3::xxh3_128;

use super::BUNDLES_PER_READ;
use super::moves::Moves;
use super::output::{Ground, Watch};
use super::rivals::{Stake, stakes_of_choice, stakes_of_move};
use super::rule::Replacement;
use crate::lineage::retracted;
use crate::state::censuses::{Stamps, Trust};
use crate::state::long_reads::long_read;
use crate::state::provenance::{Dataset, Imports, Provenance};
use crate::state::retractions::Retractions;
use crate::state::store::Typed;
use crate::state::thresholds::lowered;
use crate::state::{keys, summaries};
use crate::{Records, Result};

type Import<'a> = (TableId, &'a TableName, Option<Dataset>, &'a Stamps);

/// For a `replacement`, from what is known of its [`moves`].
pub(super) fn watches(replacement: &Replacement, known: &Moves) -> Vec<Watch> {
    let Replacement { bundle, casts, behind: [old, new], .. } = *replacement;
    let mut all = Vec::from_iter(watch_of_number([old, new], known, bundle));
    let only_moves = replacement.is_same_work && replacement.has_same_input();
    let likeness = |(was, is): &(Import, Import)| known.likeness(was.0, is.0);
    for (was, is) in pairs([old, new], known)
        .into_iter()
        .chain(partial_moves(old, new))
        .filter(|it| !known.vouched.contains(&it.1.0))
    {
        let scrutiny = replacement.scrutiny(likeness(&(was, is)), only_moves);
        let stakes = stakes_of_move(casts, (was.0, was.2 == is.2), scrutiny).into_iter();
        all.extend(
            stakes
                .map(|it| Watch::over(was.1, it, is.1, blocks(old, is.3, bundle)).on(Ground::Move)),
        );
    }
    for (id, name, _, stamps) in
        new.spanned.iter().filter(|it| has(&old.spanned, it.0) && !known.unbroken.contains(&it.0))
    {
        for (former, stake) in stakes_of_choice(casts, id) {
            let unsure = stamps.with_trust(Trust::Unsure);
            let was = old.spanned.iter().find(|it| it.0 == former && !unsure.is_empty());
            all.extend(
                was.map(|was| Watch::over(was.1, stake, name, (&unsure).into()).on(Ground::Choice)),
            );
        }
    }
    all
}

/// Each import that is no longer read, with the likeliest of the new ones. None comes twice.
fn pairs<'a>([old, new]: [&'a Provenance; 2], known: &Moves) -> Vec<(Import<'a>, Import<'a>)> {
    let mut pairs = Vec::<(Import, Import)>::new();
    let each = iproduct!(only_behind(old, new), only_behind(new, old));
    for pair in
        each.sorted_by_key(|(was, is)| (was.2 != is.2, Reverse(known.likeness(was.0, is.0))))
    {
        if pairs.iter().all(|it| it.0.0 != pair.0.0 && it.1.0 != pair.1.0) {
            pairs.push(pair);
        }
    }
    pairs
}

/// Each import that the `old` rows have read whole, with each that may take its place.
pub(super) fn moves<'a>(
    old: &'a Provenance,
    new: &'a Provenance,
) -> impl Iterator<Item = (Import<'a>, Import<'a>)> {
    iproduct!(only_behind(old, new), only_behind(new, old)).chain(partial_moves(old, new))
}

/// Whether both have read as many rows and the same bundles whole, and each import that stays in one state.
pub(super) fn is_as_large(old: &Provenance, new: &Provenance) -> bool {
    let rows = |it: &Provenance| it.sizes.values().map(|it| it.rows).sorted();
    let was_read = |is: Import| {
        old.spanned.iter().any(|was| match has(&old.spanned, is.0) {
            true => (was.0, was.3) == (is.0, is.3),
            false => was.3.bundles() == is.3.bundles(),
        })
    };
    rows(old).eq(rows(new)) && new.spanned.iter().all(was_read)
}

/// The one bundle of a table without blocks stands for all of them.
fn blocks(old: &Provenance, stamps: &Stamps, bundle: BundleId) -> BlockSet {
    old.imports().next().map_or_else(|| (&stamps.bundles()).into(), |_| bundle.blocks().into())
}

/// If the `new` one reads an import more or fewer whole. No role says what that feeds, so all is at stake.
fn watch_of_number([old, new]: [&Provenance; 2], known: &Moves, bundle: BundleId) -> Option<Watch> {
    let (mut dropped, mut added) = (only_behind(old, new), only_behind(new, old));
    let has_its_values = |(was, is): &(Import, Import)| {
        known.likeness(was.0, is.0)
            >= if was.2 == is.2 { Likeness::WhereRead } else { Likeness::Wholly }
    };
    for (was, is) in
        pairs([old, new], known).into_iter().filter(has_its_values).chain(partial_moves(old, new))
    {
        dropped.retain(|it| it.0 != was.0);
        added.retain(|it| it.0 != is.0);
    }
    let successors = added.iter().filter(|it| !has(&new.read, it.0)).count();
    added.retain(|it| !new.roles.only_adds(it.0));
    let is_join = zip([old, new], [&dropped, &added])
        .all(|(behind, all)| all.iter().all(|it| behind.joined_between.get(&it.0) == Some(&true)));
    let (former, suspects) = if dropped.len() > successors {
        (dropped[0], new.spanned.iter().collect())
    } else if added.len() > dropped.len() {
        (old.imports().chain(old.spanned.iter()).next()?, added)
    } else {
        return None;
    };
    let (_, import, _, stamps) = suspects.into_iter().find(|it| !known.vouched.contains(&it.0))?;
    let stake = Stake::Everything(former.1.clone());
    let ground = if is_join { Ground::Rejoin } else { Ground::Other };
    Some(Watch::over(former.1, stake, import, blocks(old, stamps, bundle)).on(ground))
}

/// Each import with one that [takes over](takes_over) from it, where both are or were read side by side.
fn partial_moves<'a>(old: &'a Provenance, new: &'a Provenance) -> Vec<(Import<'a>, Import<'a>)> {
    let both @ [old, new] = [&old.spanned, &new.spanned];
    let pairs = old.iter().flat_map(|was| new.iter().map(move |is| (was, is)));
    pairs
        .filter(|&(was, is)| (has(new, was.0) || has(old, is.0)) && takes_over(both, was, is))
        .collect()
}

/// What `one` has read whole, and the `other` in no way.
fn only_behind<'a>(one: &'a Provenance, other: &Provenance) -> Vec<Import<'a>> {
    let read = [&other.spanned, &other.read, &other.kept];
    let own = one.spanned.iter().filter(|it| !read.iter().any(|all| has(all, it.0)));
    own.unique_by(|it| it.0).collect()
}

/// The imports that the `new` rows read whole and that are vouched for, unless the `old` ones read the same.
pub(super) fn vouched(
    records: &dyn Records,
    [old, new]: [&Provenance; 2],
) -> Result<BTreeSet<TableId>> {
    let [had, mut all] = [old, new].map(|it| BTreeSet::from_iter(it.spanned.iter().map(|it| it.0)));
    if had == all {
        return Ok(BTreeSet::new());
    }
    for (id, .., stamps) in new.spanned.iter() {
        if !is_vouched(stamps) && !is_short_and_vouched(records, id, stamps)? {
            all.remove(&id);
        }
    }
    Ok(all)
}

/// Of the imports whose part in the `old` rows is not known, those that are unsure only before and after their rows.
pub(super) fn unbroken(
    records: &dyn Records,
    [old, new]: [&Provenance; 2],
) -> Result<BTreeSet<TableId>> {
    let mut all = BTreeSet::new();
    let is_due = |it: &Import| old.roles.may_require(it.0) && !new.roles.may_require(it.0);
    for (id, .., stamps) in new.spanned.iter().filter(is_due) {
        let Some((first, last)) = stamps.bundles().iter().minmax().into_option() else { continue };
        let ends = censuses(records, id, stamps, &[first, last])?;
        let counts =
            zip([first, last], &ends).flat_map(|it| zip(it.0.first_block().., it.1.rows.unpack()));
        let span =
            BlockSet::of_blocks(counts.filter(|it| it.1 > 0).map(|it| it.0).sorted().dedup())
                .hull();
        if stamps.with_trust(Trust::Unsure).iter().all(|it| it == first || it == last)
            && span.is_some_and(|span| ends.iter().all(|it| !it.unsure.overlaps(span)))
        {
            all.insert(id);
        }
    }
    Ok(all)
}

/// For one that may have no full bundle, whose stamp would show it.
fn is_short_and_vouched(records: &dyn Records, import: TableId, stamps: &Stamps) -> Result<bool> {
    let bundles = stamps.bundles().iter().take(3).collect_vec();
    if bundles.len() > 2 {
        return Ok(false);
    }
    let all = censuses(records, import, stamps, &bundles)?;
    let blocks = zip(&bundles, &all).flat_map(|(bundle, census)| {
        zip(bundle.first_block().., census.rows.unpack()).map(|(block, rows)| {
            (
                rows,
                census.vouching.covers_without_names(block, rows) && !census.narrow.contains(block),
            )
        })
    });
    let blocks = blocks.collect_vec();
    let stretches = blocks.split(|it| !it.1).filter(|it| !it.is_empty());
    Ok(stretches.count() == 1 && blocks.iter().all(|&(rows, is_vouched)| is_vouched || rows == 0))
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

/// What the makers of a table's bundles have read whole. Those of the same imports are merged, so that
/// each census comes once, however many runs have read it.
#[derive(Debug, Default)]
pub(super) struct Spanned(BTreeMap<BTreeSet<(TableId, bool)>, Imports>);

impl Spanned {
    pub fn add(&mut self, old: &Imports, new: &Imports) {
        let imports = old.iter().map(|it| (it.0, has_other_columns(new, it))).collect();
        self.0.entry(imports).or_default().extend(old, &summaries::every_bundle());
    }

    /// The first that has had more rows than it, or any successor, has among a new `run`'s imports.
    pub fn shortfall(self, records: &dyn Records, run: &Provenance) -> Result<Option<Shortfall>> {
        let (new, mut size, mut retractions) = (&run.spanned, 0, Vec::new());
        for old in self.0.values() {
            for import in old.iter() {
                let (heirs, open) = succession(old, new, import);
                size += open.len() * (heirs.len() as u64 + 1);
                if !open.is_empty() {
                    retractions.push(Retractions::load(records, import.0)?);
                }
            }
        }
        if size == 0 {
            return Ok(None);
        }
        let subject = ("spanned", xxh3_128(format!("{self:?}{new:?}{retractions:?}").as_bytes()));
        let (new, tables) = (new.clone(), run.sizes.keys().copied().collect_vec());
        long_read(records, size, subject, move |records| {
            self.0
                .values()
                .find_map(|old| shortfall(records, old, &new, &tables).transpose())
                .transpose()
        })
    }
}

/// Those of the `new` imports that succeed one of the `old`, and the bundles in which only censuses can clear them.
fn succession<'a>(
    old: &Imports,
    new: &'a Imports,
    import @ (id, .., was): Import,
) -> (Vec<Import<'a>>, BundleSet) {
    let stays = has(new, id);
    let is_heir = |it: &Import| if stays { it.0 == id } else { !has(old, it.0) };
    let others = new.iter().filter(|it| !is_heir(it) && takes_over([old, new], import, *it));
    let heirs = new.iter().filter(is_heir).chain(others).collect_vec();
    let mut open = if heirs.is_empty() { BundleSet::default() } else { was.bundles() };
    for (heir, .., is) in &heirs {
        let same = if *heir == id { was.shared_with(is) } else { BundleSet::default() };
        open = open.difference(&same).difference(&is.with_trust(Trust::Vouched));
    }
    (heirs, open)
}

/// Whether one that `is` read has gained a bundle that another export, which `was`, has lost. A table between
/// moves bundle by bundle, since it is not made again where its input's rows are the same.
fn takes_over([old, new]: [&Imports; 2], was: Import, is: Import) -> bool {
    let without = |bundles: BundleSet, all: &Imports, id| {
        all.iter()
            .filter(|it| it.0 == id)
            .fold(bundles, |left, it| left.difference(&it.3.bundles()))
    };
    was.0 != is.0
        && was.2.is_some()
        && was.2 == is.2
        && without(was.3.bundles(), new, was.0).intersects(&without(is.3.bundles(), old, is.0))
}

/// Whether a table between has ended before this `bundle`, as one of its imports was retracted.
fn went_with_a_retraction(
    records: &dyn Records,
    [old, new]: [&Imports; 2],
    tables: &[TableId],
    bundle: BundleId,
) -> Result<bool> {
    let (imports, its) = (old.iter().map(|it| (it.0, it.3)), BundleSet::from_iter([bundle]));
    Ok(new.iter().all(|it| it.3.at(bundle).is_none())
        && retracted::since(records, imports, &its)?
            .union(&retracted::behind_heirs(records, [old, new], tables, &its)?.all())
            .contains(bundle.first_block()))
}

/// The refusal of a run with this `new` provenance. A table between may be what lacks the rows.
pub(super) fn refusal(found: &Shortfall, target: &TableName, new: &Provenance) -> Problem {
    let tables = new.sizes.values().filter(|it| !it.is_lookup).map(|it| &it.name);
    let is_absent =
        new.spanned.iter().all(|it| !it.3.bundles().intersects(&found.blocks.bundles()));
    let hint = match tables.exactly_one() {
        Ok(between) if *between != found.import && is_absent => format!(
            "`{between}` lacks blocks {}. If the source has them, `rebundle refresh {between}` first, or \
             run its function on them if it was given other `--blocks`. Otherwise, {}",
            list_ranges(found.blocks.ranges()),
            Shortfall::WAY_ON
        ),
        Ok(between) if *between != found.import => format!(
            "it is read through `{between}`. If only that lacks the rows, `rebundle refresh {between}` \
             first. Otherwise, {}",
            Shortfall::WAY_ON
        ),
        Ok(_) | Err(_) => Shortfall::WAY_ON.into(),
    };
    Problem::invalid(found.message(target)).hint(hint)
}

/// Whether it is among the `new` imports, and has other columns there.
fn has_other_columns(new: &Imports, (id, _, dataset, _): Import) -> bool {
    has(new, id) && new.iter().filter(|it| it.0 == id).all(|it| it.2 != dataset)
}

fn shortfall(
    records: &dyn Records,
    old: &Imports,
    new: &Imports,
    tables: &[TableId],
) -> Result<Option<Shortfall>> {
    for import @ (id, name, _, was) in old.iter() {
        let (stays, has_grown) = (has(new, id), has_other_columns(new, import));
        let (heirs, open) = succession(old, new, import);
        let Some(&(_, first, ..)) = heirs.first() else { continue };
        let retractions = Retractions::load(records, id)?;
        let mut reached = BundleSet::default();
        for heir in &heirs {
            reached = reached.union(&Retractions::load(records, heir.0)?.bundles());
        }
        for bundles in open.iter().collect_vec().chunks(lowered(BUNDLES_PER_READ)) {
            let with_rows = zip(bundles, censuses(records, id, was, bundles)?)
                .filter(|(_, had)| had.rows.unpack().iter().any(|rows| *rows > 0));
            let (bundles, olds): (Vec<BundleId>, Vec<_>) = with_rows.unzip();
            let now: Vec<_> =
                heirs.iter().map(|it| censuses(records, it.0, it.3, &bundles)).try_collect()?;
            for (at, (bundle, mut had)) in zip(&bundles, olds).enumerate() {
                if let Some(blocks) = retractions.since(*bundle, Some(&had)) {
                    had.retract(*bundle, &blocks);
                }
                let own = (id, was.at(*bundle).expect("it had rows").census);
                let others =
                    heirs.iter().map(|it| it.0).filter(|it| *it != id && reached.contains(*bundle));
                let gone = retracted::from_heirs(records, others, own, *bundle)?;
                if !gone.is_empty() {
                    had.retract(*bundle, &gone);
                }
                let is_as_wide = |it: &Census| has_grown || !has_lost_a_column(*bundle, it, &had);
                if !zip(&heirs, &now).any(|(heir, its)| {
                    covers(*bundle, &its[at], &had, heir.0 == id) && is_as_wide(&its[at])
                }) && !went_with_a_retraction(records, [old, new], tables, *bundle)?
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
