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

use std::collections::BTreeMap;
use std::rc::Rc;

use itertools::Itertools;
use rebundle_model::catalog_link::Open;
use rebundle_model::census::{ForecastQuestion, Functions, Reads};
use rebundle_model::chains::ChainChanges;
use rebundle_model::inspection::Unproven;
use rebundle_model::{BundleId, BundleSet, TableId};

use self::complete::Censuses;
use self::import::KnownImports;
pub use self::output::Comparison;
use self::reasons::Reasons;
use self::rule::{NewRows, Replacement, Verdict};
pub(crate) use self::swaps::{Objection, Swaps};
use crate::lineage::making::{self, Made, Making, Source};
use crate::lineage::survey::{self, BUNDLES_PER_READ};
use crate::lineage::{coverage, provenance, whole};
use crate::state::provenance::{Holes, Provenance};
use crate::state::records::{Content, Table};
use crate::state::store::Typed;
use crate::state::thresholds::lowered;
use crate::state::writers::Recipe;
use crate::state::{keys, load, summaries};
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
    let ForecastQuestion {
        reads: Reads { sources, bundles }, whole, ends, functions, chains, ..
    } = question;
    let whole = whole.iter().map(|it| (it.id, it.version)).collect_vec();
    let mut behind = provenance::of_run(records, sources, target.id, bundles)?;
    whole::add_spanned(records, whole.iter().copied(), &mut behind)?;
    behind.chains = chains.clone();
    let read = [(sources, false), (&whole, true)].into_iter().flat_map(|(all, is_whole)| {
        all.iter().map(move |&(id, version)| (Source { id, is_whole }, version))
    });
    let making = Making {
        functions: match functions {
            Functions::Own(digest) => vec![digest.clone()],
            Functions::Replayed(runs) => {
                runs.iter().map(|it| load::run(records, it).map(|it| it.digest)).try_collect()?
            }
        },
        sources: read.filter(|it| it.0.id != target.id).collect(),
        is_update: sources.iter().any(|it| it.0 == target.id),
    };
    let holes = coverage::of_run(records, sources, bundles, ends)?;
    let is_refresh = matches!(functions, Functions::Replayed(_));
    take_survey(records, (target, bundles), (&making, &holes, is_refresh), &mut behind)?;
    let new = Rc::new(NewRows { making, behind: behind.into(), holes, bundles: bundles.clone() });
    let (mut found, mut watched) = (Findings::default(), Vec::new());
    let (mut edits, mut others) = (Reasons::default(), Reasons::default());
    examine(records, target, &new, |it| {
        if it.is_edit { &mut edits } else { &mut others }.absorb(it.reasons);
        watched.push(it.held.made_by().bundle);
        Ok(())
    })?;
    if !edits.is_empty() {
        return Err(edits.edit_refusal(&target.name));
    }
    found.unproven = (!others.is_empty()).then(|| others.unproven());
    found.watched = watched.into_iter().sorted().collect();
    if !sources.is_empty() {
        let moving = overhang::watched(records, question, target)?;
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
    let (pin, extents) = ((new.id, new.version), summaries::current(records, new)?);
    let (mut found, mut unproven, mut reasons) =
        (Findings::default(), Vec::new(), Reasons::default());
    for (maker, own) in summaries::by_maker(&extents) {
        for made in Made::by(records, maker)? {
            let bundles = made.bundles.intersection(&own);
            let mut behind = provenance::of_run(records, &[pin], old.id, &bundles)?;
            behind.chains = chains.clone();
            lookups::refuse_smaller_namesakes(records, (old, &bundles), &behind)?;
            let source = Source { id: new.id, is_whole: false };
            let making = Making { sources: [(source, new.version)].into(), ..made.making };
            let holes = Holes::of_run(records, maker)?;
            take_survey(records, (old, &bundles), (&making, &holes, false), &mut behind)?;
            let rows = Rc::new(NewRows { making, behind: behind.into(), holes, bundles });
            examine(records, old, &rows, |it| {
                reasons.absorb(it.reasons);
                reasons.note_reorg(records, old, it.recorded, it.held.made_by().bundle)?;
                unproven.push(it.held);
                Ok(())
            })?;
        }
    }
    let why = reasons.unproven();
    for some in unproven.chunks(lowered(BUNDLES_PER_READ)) {
        let made = contents(records, new.id, some.iter().map(|it| it.made_by().bundle))?;
        for held in some {
            let rows = (&made[&held.made_by().bundle], output::columns_of(new), &*new.block_column);
            let keep = Some(why.clone());
            found.comparisons.extend(Comparison::new(records, old, held, rows, keep, None)?);
        }
    }
    Ok(found)
}

/// Adds to what is `behind` a run that is being opened all that its commits will be judged by.
pub(crate) fn open(
    records: &dyn Records,
    target: &Table,
    (request, recipe, holes): (&Open, &Recipe, &Holes),
    behind: &mut Provenance,
) -> Result<()> {
    if request.guarded {
        lookups::refuse_smaller_namesakes(records, (target, &request.bundles), behind)?;
    }
    let mut making =
        Making { is_update: recipe.is_update, ..Making::of_recipes(target.id, [recipe]) };
    if let Some(remaking) = request.remaking() {
        let steps =
            records.find_many(remaking.steps.iter().map(|it| keys::writer(target.id, it.run)))?;
        making.functions =
            steps.iter().flatten().filter_map(|it| Some(it.recipe()?.digest.clone())).collect();
    }
    take_survey(
        records,
        (target, &request.bundles),
        (&making, holes, request.remaking().is_some()),
        behind,
    )
}

/// It may read a census of each bundle, and so is spared where no rows could need it. The sources of a refresh
/// do not lag.
fn take_survey(
    records: &dyn Records,
    (target, bundles): (&Table, &BundleSet),
    (making, holes, is_refresh): (&Making, &Holes, bool),
    behind: &mut Provenance,
) -> Result<()> {
    let is_import = |id| behind.read.iter().any(|it| it.0 == id);
    if making.sources.keys().all(|it| is_import(it.id)) && behind.spanned.is_empty() {
        return Ok(());
    }
    let (makers, mut is_repeat) = (making::makers(records, target, bundles)?, true);
    for (run, own) in &makers {
        for old in Made::by(records, run)?.iter().filter(|it| it.bundles.intersects(own)) {
            let sides = [&Provenance::of_run(records, run)?, &*behind];
            is_repeat = is_repeat
                && NewRows::repeat(
                    making,
                    old,
                    old.answering_sources(records, target.id, sides)?.as_ref(),
                );
        }
    }
    if !(makers.is_empty() || is_repeat && is_refresh) {
        behind.survey = survey::of_sources(records, making, bundles, &holes.missing)?;
    }
    if !is_repeat {
        behind.survey.vouched = survey::vouched(records, &behind.spanned)?;
    }
    Ok(())
}

/// A bundle that must keep the rows which it has `held`.
struct UnprovenBundle<'a> {
    held: Content,
    recorded: &'a Provenance,
    reasons: Reasons,
    is_edit: bool,
}

/// Judges each bundle with rows that the `new` ones would replace.
fn examine(
    records: &dyn Records,
    target: &Table,
    new: &Rc<NewRows>,
    mut take: impl FnMut(UnprovenBundle) -> Result<()>,
) -> Result<()> {
    let mut extents = summaries::at(records, target, target.version, &new.bundles)?;
    extents.retain(|it| it.rows > 0);
    let known = KnownImports::default();
    for (maker, own) in summaries::by_maker(&extents) {
        let recorded = Rc::new(Provenance::of_run(records, maker)?);
        if NewRows::have_sole_import(&new.behind, &recorded) {
            continue;
        }
        for old in Made::by(records, maker)? {
            let Some(rule) = Replacement::of((records, &known), target.id, new, (&old, &recorded))?
            else {
                continue;
            };
            for bundles in old
                .bundles
                .intersection(&own)
                .iter()
                .collect_vec()
                .chunks(lowered(BUNDLES_PER_READ))
            {
                let censuses = Censuses::load(
                    records,
                    bundles.iter().flat_map(|it| rule.needs(*it)).collect(),
                )?;
                let each = bundles
                    .iter()
                    .map(|it| Result::Ok((*it, rule.judge(records, *it, &censuses)?)));
                let verdicts: Vec<_> =
                    each.filter_ok(|it| !matches!(it.1, Verdict::Free)).try_collect()?;
                let mut contents = contents(records, target.id, verdicts.iter().map(|it| it.0))?;
                for (bundle, verdict) in verdicts {
                    match (verdict, contents.remove(&bundle).filter(|it| it.rows() > 0)) {
                        (Verdict::Free, _) | (_, None) => {}
                        (Verdict::Fewer(it), Some(_)) => return Err(it.refusal(&target.name)),
                        (Verdict::Unproven { reasons, is_edit }, Some(held)) => {
                            take(UnprovenBundle { held, recorded: &recorded, reasons, is_edit })?;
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
