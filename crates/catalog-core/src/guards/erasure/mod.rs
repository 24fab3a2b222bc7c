//! New rows replace a bundle's old ones only on a proof, or on the user's word.
//!
//! [`rule`] says what that means for one bundle. A submit and a publish ask for many bundles at once,
//! from a snapshot beside the catalog's loop. Each [swap](swaps) asks again, with the present declarations.

mod complete;
mod fewer;
mod import;
mod lookups;
mod output;
mod overhang;
mod reasons;
mod rule;
mod swaps;
mod totals;

use std::collections::BTreeMap;
use std::rc::Rc;

use itertools::Itertools;
use rebundle_model::catalog_link::Open;
use rebundle_model::census::{ForecastQuestion, Functions, Reads};
use rebundle_model::chains::ChainChanges;
use rebundle_model::ends::Ends;
use rebundle_model::inspection::Unproven;
use rebundle_model::{BundleId, BundleSet, Problem, TableId, list_ranges};

use self::complete::Censuses;
use self::import::KnownImports;
pub use self::output::Comparison;
use self::output::Demand;
use self::overhang::Overhang;
use self::reasons::Reasons;
use self::rule::{NewRows, Replacement, Verdict};
pub(crate) use self::swaps::{Objection, Swaps};
use crate::lineage::ends::shorter_arm;
use crate::lineage::making::Made;
use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::lineage::sets::pages;
use crate::lineage::survey::BUNDLES_PER_READ;
use crate::lineage::totalled;
use crate::state::provenance::{Holes, Provenance};
use crate::state::records::{Content, Table};
use crate::state::store::Typed;
use crate::state::summaries::{self, every_bundle};
use crate::state::{keys, load};
use crate::{Records, Result};

/// What the rule finds in the bundles of a table that have rows.
#[derive(Debug, Default)]
pub struct Findings {
    /// Only a publish knows its output beforehand.
    pub comparisons: Vec<Comparison>,
    /// The bundles for which a run will need one.
    pub watched: BundleSet,
    /// These two are as in a [`Forecast`](rebundle_model::census::Forecast).
    pub rows_move: bool,
    pub unproven: Option<Unproven>,
}

/// For a run into `target`.
pub fn of_submit(
    records: &dyn Records,
    question: &ForecastQuestion,
    target: &Table,
) -> Result<Findings> {
    let ForecastQuestion { reads: Reads { sources, bundles }, whole, ends, .. } = question;
    let (target, sources) = (&Pinned::now(records, target), Pinned::all(records, sources)?);
    let input = &RunInput { sources, ..RunInput::of(records, [&[], whole], bundles, ends)? };
    let (functions, is_refresh) = match &question.functions {
        Functions::Own(digest) => (vec![digest.clone()], false),
        Functions::Replayed(runs) => {
            (runs.iter().map(|it| load::run(records, it).map(|it| it.digest)).try_collect()?, true)
        }
    };
    let behind = Provenance { chains: question.chains.clone(), ..input.provenance(target.id())? };
    let new = NewRows::of(target, input, functions, behind)?.surveyed(target, is_refresh)?;
    let (mut found, mut watched) = (Findings::default(), Vec::new());
    let (mut edits, mut others) = (Reasons::default(), Reasons::default());
    examine(target, &new, |it| {
        if it.is_edit { &mut edits } else { &mut others }.absorb(it.reasons);
        watched.push(it.bundle);
        Ok(())
    })?;
    if !edits.is_empty() {
        return Err(edits.edit_refusal(&target.name));
    }
    found.unproven = (!others.is_empty()).then(|| others.unproven());
    found.watched = watched.into_iter().sorted().collect();
    if !input.sources.is_empty() {
        let moving = overhang::watched(target, input, &question.flow, &new)?;
        (found.watched, found.rows_move) = (found.watched.union(&moving), !moving.is_empty());
    }
    Ok(found)
}

/// For a table that would take the place of the `old` one, with that change of `chains`.
pub fn of_publish(
    records: &dyn Records,
    new: &Table,
    old: &Table,
    chains: &ChainChanges,
) -> Result<Findings> {
    let ([published, target], ends) =
        ([new, old].map(|it| Pinned::now(records, it)), &Ends::default());
    if let Some((import, blocks)) = shorter_arm(&published, &target)? {
        let (new, old, blocks) = (&new.name, &old.name, list_ranges(blocks.ranges()));
        return Err(Problem::conflict(format!("`{new}` lacks blocks {blocks} of `{import}`, which `{old}` has"))
.hint(format!(
            "import them for every source of that chain and refresh `{new}`, or pass `--allow-shrink` \
             if `{old}` is meant to lose them"
)));
    }
    let extents = published.held(&every_bundle())?;
    let (mut found, mut unproven, mut reasons) =
        (Findings::default(), Vec::new(), Reasons::default());
    for (maker, own) in summaries::by_maker(&extents) {
        for made in Made::by(records, maker)? {
            let bundles = &made.bundles.intersection(&own);
            let (sources, whole) = (vec![published.clone()], Vec::new());
            let input = RunInput { records, sources, whole, bundles, ends };
            let behind = Provenance { chains: chains.clone(), ..input.provenance(old.id)? };
            lookups::refuse_smaller_namesakes(&target, bundles, &behind)?;
            let mut rows = NewRows::of(&target, &input, made.making.functions, behind)?;
            rows.making.is_update = made.making.is_update;
            examine(&target, &rows.surveyed(&target, false)?, |it| {
                reasons.absorb(it.reasons);
                reasons.note_reorg(&target, it.recorded, it.bundle)?;
                unproven.push(it.bundle);
                Ok(())
            })?;
        }
    }
    for (made, _) in published.made(&every_bundle())? {
        totals::refuse_fewer_blocks(&target, &made)?;
    }
    let unproven = BundleSet::from_iter(unproven);
    let lagging = Overhang::of_publish(&published, &target)?.into_iter();
    let lagging = lagging.map(|(its, it)| (its.difference(&unproven), Demand::Overhang(it)));
    for (bundles, demand) in
        lagging.chain([(unproven.clone(), Demand::Unproven(reasons.unproven()))])
    {
        for page in pages(&bundles, BUNDLES_PER_READ) {
            let made = contents(records, new.id, page.iter())?;
            for (bundle, held) in contents(records, old.id, page.iter())? {
                let rows = (&made[&bundle], output::columns_of(new), &*new.block_column);
                found.comparisons.extend(Comparison::new(
                    records,
                    old,
                    &held,
                    rows,
                    demand.clone(),
                )?);
            }
        }
    }
    Ok(found)
}

/// Adds to what is `behind` a run that is being opened all that its commits will be judged by. Gives its holes.
pub(crate) fn open(
    target: &Pinned,
    request: &Open,
    input: &RunInput,
    behind: &mut Provenance,
) -> Result<Holes> {
    if target.is_lookup {
        behind.totalled = totalled::of_run(input)?;
    }
    if request.guarded {
        lookups::refuse_smaller_namesakes(target, input.bundles, behind)?;
        totals::refuse_fewer_blocks(target, behind)?;
    }
    let mut functions = vec![request.digest.clone()];
    if let Some(remaking) = request.remaking() {
        let steps = remaking.steps.iter().map(|it| keys::writer(target.id(), it.run));
        let steps = target.records.find_many(steps)?.into_iter().flatten();
        functions = steps.filter_map(|it| Some(it.recipe()?.digest.clone())).collect();
    }
    let new = NewRows::of(target, input, functions, behind.clone())?;
    let new = new.surveyed(target, request.remaking().is_some())?;
    behind.survey.clone_from(&new.behind.survey);
    Ok(new.holes.clone())
}

/// A bundle that must keep its rows.
struct UnprovenBundle<'a> {
    bundle: BundleId,
    recorded: &'a Provenance,
    reasons: Reasons,
    is_edit: bool,
}

/// Judges each bundle with rows that the `new` ones would replace.
fn examine(
    target @ &Pinned { records, .. }: &Pinned,
    new: &Rc<NewRows>,
    mut take: impl FnMut(UnprovenBundle) -> Result<()>,
) -> Result<()> {
    let (mut extents, known) = (target.held(&new.bundles)?, KnownImports::default());
    extents.retain(|it| it.rows > 0);
    for (maker, own) in summaries::by_maker(&extents) {
        let recorded = &Rc::new(Provenance::of_run(records, maker)?);
        for (its, rule) in Replacement::all((records, &known), new, (maker, recorded))? {
            for page in pages(&its.intersection(&own), BUNDLES_PER_READ) {
                let censuses =
                    Censuses::load(records, page.iter().flat_map(|it| rule.needs(it)).collect())?;
                let each =
                    page.iter().map(|it| Result::Ok((it, rule.judge(records, it, &censuses)?)));
                let verdicts: Vec<_> =
                    each.filter_ok(|it| !matches!(it.1, Verdict::Free)).try_collect()?;
                let mut contents = contents(records, target.id(), verdicts.iter().map(|it| it.0))?;
                for (bundle, verdict) in verdicts {
                    match (verdict, contents.remove(&bundle).filter(|it| it.rows() > 0)) {
                        (Verdict::Free, _) | (_, None) => {}
                        (Verdict::Fewer(it), Some(_)) => return Err(it.refusal(&target.name)),
                        (Verdict::Unproven { reasons, is_edit }, Some(_)) => {
                            take(UnprovenBundle { bundle, recorded, reasons, is_edit })?;
                        }
                    }
                }
            }
        }
    }
    Ok(())
}

fn contents(
    records: &dyn Records,
    table: TableId,
    bundles: impl Iterator<Item = BundleId>,
) -> Result<BTreeMap<BundleId, Content>> {
    let held = records.find_many(bundles.map(|it| keys::partition(table, it)))?;
    Ok(held.into_iter().flatten().filter_map(|it| Some((it.job.bundle, it.content?))).collect())
}
