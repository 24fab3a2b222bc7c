//! Rows are never replaced by rows that were made from less input, unless that input is vouched for.
//!
//! [`rule`] says what that means for one bundle. A submit and a publish ask for many bundles at once,
//! from a snapshot beside the catalog's loop. Each swap asks again, since the bundle may have changed.

mod between;
mod input;
mod lookups;
mod moves;
mod names;
mod output;
mod overhang;
mod rivals;
mod rule;
mod signs;
mod succession;
mod swaps;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use itertools::{Itertools, iproduct};
use rebundle_model::catalog_link::Open;
use rebundle_model::census::{Census, Reads, Shortfall, ShortfallQuestion};
use rebundle_model::{BlockSet, BundleId, BundleSet, Problem, RunId, TableId, TableName};

use self::moves::Moves;
pub use self::output::Comparison;
use self::rivals::Stake;
use self::rule::{Finding, Replacement};
pub(crate) use self::swaps::{Objection, Swaps};
use crate::lineage::moves::Move;
use crate::lineage::whole::add_spanned;
use crate::lineage::{provenance, retracted};
use crate::state::censuses::Trust;
use crate::state::keys::{self, Key};
use crate::state::provenance::{Holes, Provenance, Reading};
use crate::state::records::{Content, Table};
use crate::state::retractions::Retractions;
use crate::state::roles::{self, Cast};
use crate::state::store::Typed;
use crate::state::summaries;
use crate::state::thresholds::lowered;
use crate::{Records, Result};

/// Their censuses are in memory together.
const BUNDLES_PER_READ: usize = 500;

/// What the rule finds in the bundles of a table that have rows.
#[derive(Debug, Default)]
pub struct Findings {
    /// One for each import and sign.
    pub shortfalls: Vec<Shortfall>,
    /// Only a publish knows its output beforehand.
    pub comparisons: Vec<Comparison>,
    /// The bundles for which a run will need one.
    pub watched: BundleSet,
    /// As in a [`Forecast`](rebundle_model::census::Forecast).
    pub rows_move: bool,
    pub unproven: Option<rebundle_model::inspection::Unproven>,
    /// The imports that lack a census which it asked for.
    pub uncounted: BTreeSet<TableId>,
    /// Until workers have [compared](crate::likeness) their exports, those count as differing.
    pub moves: BTreeSet<Move>,
}

/// For a run into `target`.
pub fn of_submit(
    records: &dyn Records,
    question: &ShortfallQuestion,
    target: &Table,
) -> Result<Findings> {
    let ShortfallQuestion { reads: Reads { sources, bundles }, whole, flow, columns_read } =
        question;
    let mut new = provenance::of_run(records, sources, target.id, bundles)?;
    add_spanned(records, whole, &mut new)?;
    new.add_own_columns(
        sources.iter().map(|it| it.0).chain(whole.iter().map(|it| it.id)),
        columns_read,
    );
    // A table without blocks has one commit, which needs no forecast.
    if sources.is_empty() {
        new.roles = crate::lineage::whole::roles(records, whole, flow, bundles)?;
        let mut found = Findings::default();
        for maker in summaries::by_maker(&summaries::current(records, target)?).into_keys() {
            let old = Provenance::of_run(records, maker)?;
            found.moves.extend(Moves::of_whole(records, [&old, &new])?.unsettled);
        }
        return Ok(found);
    }
    new.roles = provenance::roles(records, sources, flow, &target.block_column, bundles)?;
    let is_update = sources.iter().any(|(id, _)| *id == target.id);
    let mut found = examine(records, (target, bundles), &new, is_update, None)?;
    let moving = overhang::watched(records, question, target)?;
    (found.watched, found.rows_move) = (found.watched.union(&moving), !moving.is_empty());
    Ok(found)
}

/// For a table that would take the place of the `old` one.
pub fn of_publish(
    records: &dyn Records,
    new: &Table,
    old: &Table,
    allow_other_chain: bool,
) -> Result<Findings> {
    let all = summaries::every_bundle();
    let mut behind = provenance::of_run(records, &[(new.id, new.version)], old.id, &all)?;
    behind.roles = provenance::roles_in(records, new, new.version, &all)?;
    if allow_other_chain {
        behind.roles = behind.roles.signed(None);
    }
    behind.allows_other_chain = allow_other_chain;
    let made = BundleSet::covering(summaries::current(records, new)?.iter().map(|it| it.blocks));
    let mut found = examine(records, (old, &made), &behind, false, Some(new))?;
    found.shortfalls.extend(of_whole_tables(records, old, &all, &behind, false)?);
    Ok(found)
}

/// For the open of a run, if an import behind a table that it reads whole is short.
pub(crate) fn refuse_to_open(
    records: &dyn Records,
    target: &Table,
    Open { bundles, guarded, .. }: &Open,
    behind: &Provenance,
) -> Result<()> {
    let found = of_whole_tables(records, target, bundles, behind, !guarded)?;
    found.map_or(Ok(()), |it| Err(whole::refusal(&it, &target.name, behind)))
}

/// The first, if rows with this `new` provenance were to replace these `bundles` of the `target`.
fn of_whole_tables(
    records: &dyn Records,
    target: &Table,
    bundles: &BundleSet,
    new: &Provenance,
    may_shrink: bool,
) -> Result<Option<Shortfall>> {
    if new.spanned.is_empty() && new.sizes.is_empty() {
        return Ok(None);
    }
    let mut held = summaries::at(records, target, target.version, bundles)?;
    // A total may move here from a bundle that the run leaves alone, and would then be there twice.
    if held.iter().all(|it| it.rows == 0) {
        held = summaries::current(records, target)?;
    }
    held.retain(|it| it.rows > 0);
    let mut spanned = whole::Spanned::default();
    for maker in summaries::by_maker(&held).into_keys() {
        let old = Provenance::of_run(records, maker)?;
        if !may_shrink {
            lookups::refuse_smaller_namesake(&target.name, &old, new)?;
        }
        spanned.add(&old.spanned, &new.spanned);
    }
    spanned.shortfall(records, new)
}

pub fn publish_refusal(new: &TableName, old: &TableName, shortfall: &Shortfall) -> Problem {
    let cause = shortfall.message(old);
    Problem::conflict(format!("`{new}` may lack rows that `{old}` has, since {cause}")).hint(format!(
        "import the missing files, or say with `rebundle import --blocks` that there are none, and \
         make `{new}` again. Or pass `--allow-shrink` if `{old}` is meant to lose those rows"
    ))
}

/// Why a job has left its bundle alone.
pub(crate) fn reason(shortfall: &Shortfall, target: &TableName) -> String {
    format!("{}; {}", shortfall.message(target), Shortfall::WAY_ON)
}

/// The new rows are those of the table `output`, if they exist yet.
fn examine(
    records: &dyn Records,
    (target, bundles): (&Table, &BundleSet),
    new: &Provenance,
    is_update: bool,
    output: Option<&Table>,
) -> Result<Findings> {
    // An update may move one of its table's imports into another's column.
    let has_several = new.kept.iter().nth(1).is_some();
    let kept = new
        .kept
        .iter()
        .filter(|_| has_several)
        .map(|(.., stamps)| stamps.bundles().difference(&stamps.with_trust(Trust::Vouched)));
    let beside_whole = (!new.spanned.is_empty()).then(|| bundles.clone());
    let open = kept.chain(beside_whole).fold(new.unvouched(), |all, it| all.union(&it));
    let mut held = summaries::at(records, target, target.version, &open)?;
    held.retain(|it| it.rows > 0);
    let (mut found, mut short) = (Findings::default(), BTreeMap::<_, Vec<_>>::new());
    let mut unknown = Vec::new();
    let authors = held.iter().map(|it| ((it.maker(), it.changed_by()), it.blocks));
    for ((maker, changed_by), blocks) in BTreeMap::from_iter(authors.into_group_map()) {
        let (maker, bundles) = (Behind::load(records, maker)?, BundleSet::covering(blocks));
        for bundles in &bundles.iter().chunks(lowered(BUNDLES_PER_READ)) {
            let each =
                bundles.map(|it| maker.replaced_by(new, is_update, (it, changed_by))).collect_vec();
            let mut findings = judge(records, &each, &mut found)?;
            findings.retain(|(_, it)| *it != Finding::Safe);
            let bundles = || findings.iter().map(|(bundle, _)| *bundle);
            let old = contents(records, target.id, bundles())?;
            let made =
                output.map(|it| contents(records, it.id, bundles())).transpose()?.zip(output);
            for (bundle, finding) in findings.into_iter().filter(|it| old[&it.0].rows() > 0) {
                match (finding, &made) {
                    (Finding::Short(Shortfall { import, sign, blocks }), _) => {
                        short.entry((sign, import)).or_default().extend(blocks.ranges());
                    }
                    (Finding::DependsOnOutput(_), None) => unknown.push(bundle),
                    (Finding::DependsOnOutput(watches), Some((made, table))) => {
                        let new = (&made[&bundle], output::columns_of(table), &*table.block_column);
                        found.comparisons.extend(Comparison::of(
                            target,
                            &old[&bundle],
                            new,
                            watches,
                            None,
                        ));
                    }
                    (Finding::Safe, _) => {}
                }
            }
        }
    }
    found.watched = unknown.into_iter().collect();
    for ((sign, import), blocks) in short {
        found.shortfalls.push(Shortfall { import, sign, blocks: blocks.into() });
    }
    Ok(found)
}

fn contents(
    records: &dyn Records,
    table: TableId,
    bundles: impl Iterator<Item = BundleId>,
) -> Result<BTreeMap<BundleId, Content>> {
    let held = records.find_many(bundles.map(|it| keys::partition(table, it)))?;
    Ok(held.into_iter().flatten().filter_map(|it| Some((it.job.bundle, it.content?))).collect())
}

/// All are of one run's rows by another's. What the records lack for that is added to `lacks`.
fn judge(
    records: &dyn Records,
    replacements: &[Replacement],
    lacks: &mut Findings,
) -> Result<Vec<(BundleId, Finding)>> {
    let mut censuses = records.find_many(replacements.iter().flat_map(census_keys))?.into_iter();
    let of_whole = replacements.first().map(|it| Moves::of_whole(records, it.behind));
    let mut of_whole = of_whole.transpose()?.unwrap_or_default();
    lacks.moves.append(&mut of_whole.unsettled);
    let each = replacements.iter().map(|replacement| {
        let needs = replacement.needs();
        let mut found = censuses.by_ref().take(needs.len()).collect_vec();
        let moves = Moves::in_bundle(records, replacement, &found)?;
        names::discount(replacement, &mut found);
        let by_arm = leave_out_retracted(records, replacement, &mut found)?;
        let lacking = needs.iter().zip(&found).filter(|(_, census)| census.is_none());
        lacks.uncounted.extend(lacking.map(|(reading, _)| reading.import));
        let rule = |censuses: &[Option<Census>]| -> Result<Finding> {
            let key =
                |it: &&Reading| keys::block_hashes(it.import, it.stamp.census, replacement.bundle);
            Ok(match replacement.judge(censuses, &moves, &[]) {
                Finding::Short(_) => {
                    replacement.judge(censuses, &moves, &records.find_many(needs.iter().map(key))?)
                }
                other => other,
            })
        };
        // The output does not say which arm a row is of, so only their inputs are judged apart.
        let mut finding = match by_arm.as_deref().map(rule).transpose()? {
            Some(short @ Finding::Short(_)) => short,
            _ => rule(&found)?,
        };
        if let Finding::DependsOnOutput(watches) = &mut finding {
            for it in watches.iter_mut().filter(|it| it.stake == Stake::Rows) {
                let emptied = emptied(records, replacement, &found, &it.shortfall.import)?;
                it.shortfall.blocks = it.shortfall.blocks.difference(&emptied);
            }
            watches.retain(|it| !it.shortfall.blocks.is_empty());
            if watches.is_empty() {
                finding = Finding::Safe;
            }
        }
        if finding != Finding::Safe {
            lacks.moves.extend(moves.unsettled);
        }
        match (&mut finding, whole::watches(replacement, &of_whole)) {
            (Finding::DependsOnOutput(watches), whole) => watches.extend(whole),
            (Finding::Safe, whole) if !whole.is_empty() => {
                finding = Finding::DependsOnOutput(whole)
            }
            (Finding::Safe | Finding::Short(_), _) => {}
        }
        Ok((replacement.bundle, finding))
    });
    each.collect()
}

/// The old input counts as having had no rows in the blocks that have been retracted since. For a
/// union, it also gives the censuses with the rows of the other arms left in.
fn leave_out_retracted(
    records: &dyn Records,
    it: &Replacement,
    censuses: &mut [Option<Census>],
) -> Result<Option<Vec<Option<Census>>>> {
    if censuses.iter().flatten().all(|it| it.retractions == 0) {
        return Ok(None);
    }
    let mut by_arm = censuses.to_vec();
    let before = &mut censuses[..it.before.len()];
    for (place, reading) in it.before.iter().enumerate() {
        let retractions = Retractions::load(records, reading.import)?;
        let is_in = |all: &[Reading], import| all.iter().any(|it| it.import == import);
        let heirs = it
            .now
            .iter()
            .map(|it| it.import)
            .filter(|heir| !is_in(&it.before, *heir) && !is_in(&it.now, reading.import));
        let blocks = retracted::from_heirs(
            records,
            heirs,
            (reading.import, reading.stamp.census),
            it.bundle,
        )?;
        let blocks =
            blocks.union(&retractions.since(it.bundle, before[place].as_ref()).unwrap_or_default());
        if !blocks.is_empty() {
            let is_apart = |other: &Reading| {
                it.arms
                    .iter()
                    .any(|arm| arm.contains(&other.import) && !arm.contains(&reading.import))
            };
            let own = it.before.iter().zip(&mut by_arm).filter(|it| !is_apart(it.0)).map(|it| it.1);
            for census in before.iter_mut().chain(own).flatten() {
                census.retract(it.bundle, &blocks);
            }
        }
    }
    Ok((it.arms.len() > 1).then_some(by_arm))
}

/// The blocks that have been retracted from an import which is read again, and in which that has no rows now.
/// In a union, that must be the `watched` one.
fn emptied(
    records: &dyn Records,
    it: &Replacement,
    censuses: &[Option<Census>],
    watched: &TableName,
) -> Result<BlockSet> {
    let (before, now) = censuses.split_at(it.before.len());
    let mut found = BlockSet::default();
    for ((was, had), (is, has)) in iproduct!(zip(&it.before, before), zip(&it.now, now)) {
        let Some(has) = has.as_ref().filter(|it| was.import == is.import && it.retractions > 0)
        else {
            continue;
        };
        if is.name != *watched && (it.arms.len() > 1 || !it.voids.is_empty()) {
            continue;
        }
        let since = Retractions::load(records, is.import)?.since(it.bundle, had.as_ref());
        let retracted = since.unwrap_or_default().union(&it.voids.of(&[is.import]));
        let empty = zip(it.bundle.first_block().., has.rows.unpack()).filter(|it| it.1 == 0);
        found = found.union(&retracted.intersection(&BlockSet::of_blocks(empty.map(|it| it.0))));
    }
    Ok(found)
}

fn census_keys(replacement: &Replacement) -> impl Iterator<Item = Key<Census>> {
    let needs = replacement.needs().into_iter();
    needs.map(|it| keys::census(it.import, it.stamp.census, replacement.bundle))
}

/// What one run has recorded of its input.
struct Behind {
    provenance: Provenance,
    holes: Holes,
}

impl Behind {
    fn load(records: &dyn Records, run: &RunId) -> Result<Self> {
        Ok(Self {
            provenance: Provenance::of_run(records, run)?,
            holes: Holes::of_run(records, run)?,
        })
    }

    fn holes_in(&self, bundle: BundleId) -> Holes {
        self.holes.within(&bundle.blocks().into())
    }

    /// The `bundle`'s rows were last `changed_by` that run.
    fn replaced_by<'a>(
        &'a self,
        new: &'a Provenance,
        is_update: bool,
        (bundle, changed_by): (BundleId, &RunId),
    ) -> Replacement<'a> {
        static NOBODY: Cast = Cast::new();
        let old = &self.provenance;
        let casts = [old, new].map(|it| it.roles.at(bundle).unwrap_or(&NOBODY));
        let [was, is] = casts.map(roles::route);
        let mut it = Replacement {
            bundle,
            before: old.at(bundle),
            arms: old.bases.iter().filter(|it| it.1.contains(bundle)).map(|it| &it.0).collect(),
            missing: self.holes_in(bundle).missing,
            voids: &old.voids,
            now: new.read.at(bundle),
            latest: new.latest.at(bundle),
            is_update,
            has_same_root: new.root(bundle) == Some(old.root(bundle).unwrap_or(changed_by)),
            is_same_work: was.is_some() && was == is && whole::is_as_large(old, new),
            casts,
            rivalries: Vec::new(),
            behind: [old, new],
        };
        it.rivalries = it.rivalries_of(it.casts[1]);
        let mut moved = new.kept.at(bundle);
        moved.retain(|kept| {
            it.is_rival(kept.import) && it.now.iter().all(|own| own.import != kept.import)
        });
        it.now.extend(moved);
        it
    }
}
