//! Rows that another table moves may go to blocks that one of a function's sources lacks.

use rebundle_model::census::ForecastQuestion;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BlockSet, BundleSet, TableId, TableName};

use super::{Functions, Overhang, is_edit, may_shrink};
use crate::lineage::coverage;
use crate::lineage::picks::{Reach, Read, Search, Span};
use crate::state::marks::Input;
use crate::state::provenance::Provenance;
use crate::state::records::Run;
use crate::state::summaries::every_bundle;
use crate::state::writers::Recipe;
use crate::{Records, Result};

/// For a `run` that replaces rows with the `held` provenance.
pub(super) fn of_run(
    records: &dyn Records,
    run: &Run,
    [old, new]: Functions,
    held: &Provenance,
) -> Result<Option<Overhang>> {
    let Some(first) = new.first().filter(|it| !it.is_update) else { return Ok(None) };
    let pin = |it: &Input| (it.id, it.version);
    let read = Vec::from_iter(old.iter().flat_map(Recipe::tables).map(pin));
    let is_edit = is_edit(run, old, first);
    // An edit that brings in such a table is meant to choose other rows.
    let has_changed = |it: &Read| {
        !read.contains(&(it.table.id, it.version))
            && (!is_edit || read.iter().any(|own| own.0 == it.table.id))
    };
    let (mut search, mut sources) = (Search::new(records), Vec::new());
    for recipe in new {
        let load = |all: &[Input]| pinned(records, all.iter().map(|it| (Some(&it.name), pin(it))));
        let (own, whole) = (load(&recipe.inputs)?, load(&recipe.whole)?);
        search.function(recipe.picks.as_deref(), [&own, &whole], &has_changed)?;
        sources.extend(own);
    }
    let totalled =
        held.spanned.iter().fold(BundleSet::default(), |all, it| all.union(&it.3.bundles()));
    let [sure, perhaps] = outside(records, search, &sources, &has_changed, &(&totalled).into())?;
    // In doubt, only rows that go though their own input stays are blamed on a total.
    let perhaps = perhaps.into_iter().filter(|_| !is_edit);
    let perhaps = perhaps
        .map(|it| Overhang { excused: (&with_other_input(&run.bundles, [old, new])).into(), ..it });
    // A table was never meant to have rows outside its `--blocks`.
    let is_due = |found: &Overhang| {
        let mut asks = old.first().into_iter().chain([first]).map(|it| it.asked.as_ref());
        asks.any(|it| it.is_none_or(|it| it.blocks.intersects(&found.blocks.bundles())))
    };
    match sure.into_iter().chain(perhaps).find(is_due) {
        Some(_) if is_edit && may_shrink(records, run)? => Ok(None),
        found => Ok(found),
    }
}

/// For a run that is being submitted.
pub(super) fn is_possible(
    records: &dyn Records,
    ForecastQuestion { reads, whole, flow, .. }: &ForecastQuestion,
) -> Result<bool> {
    let sources = pinned(records, reads.sources.iter().map(|it| (None, *it)))?;
    let whole = pinned(records, whole.iter().map(|it| (Some(&it.name), (it.id, it.version))))?;
    let mut search = Search::new(records);
    search.function(flow.picks.as_deref(), [&sources, &whole], &|_| true)?;
    let found = outside(records, search, &sources, &|_| true, &BlockSet::default())?;
    Ok(found.iter().any(|it| !it.is_empty()))
}

/// The blocks that rows can reach and that one of the `sources` lacks, and those for which that is in doubt.
/// Before the sources' end, blocks that were `totalled` for the held rows can take no more of them.
fn outside(
    records: &dyn Records,
    mut search: Search,
    sources: &[Read],
    has_changed: &dyn Fn(&Read) -> bool,
    totalled: &BlockSet,
) -> Result<[Vec<Overhang>; 2]> {
    let mut all = Vec::new();
    for it in sources.iter().filter(|it| !it.table.pin().is_lookup()) {
        all.push((it, coverage::at(records, &it.table, it.version, &every_bundle())?.blocks));
    }
    let common =
        all.iter().map(|it| it.1.clone()).reduce(|a, b| a.intersection(&b)).unwrap_or_default();
    let Some(shared) = common.hull() else { return Ok(Default::default()) };
    for (source, _) in all.iter().filter(|it| it.1 != common && has_changed(it.0)) {
        search.source(&source.table)?;
    }
    let safe = common.union(&totalled.intersection(&BlockRange { start: 0, ..shared }.into()));
    let lacking = |Span { start, end, table: source }| {
        let blocks = BlockSet::from(BlockRange { start, end: end.max(start) }).difference(&safe);
        (!blocks.is_empty()).then(|| Overhang { source, blocks, excused: BlockSet::default() })
    };
    let Reach { later, perhaps, earlier } = search.reach;
    let [later, perhaps] = [later, perhaps].map(|it| lacking(Span { start: shared.start, ..it? }));
    let earlier = earlier.and_then(|it| lacking(Span { end: shared.end, ..it }));
    Ok([later.into_iter().chain(earlier).collect(), Vec::from_iter(perhaps)])
}

/// Those of `bundles` in which a bundled source is known to have changed.
fn with_other_input(bundles: &BundleSet, [old, new]: Functions) -> BundleSet {
    let same = new.iter().flat_map(|it| &it.inputs).fold(bundles.clone(), |same, now| {
        let then = old.iter().flat_map(|it| &it.inputs).find(|it| it.id == now.id);
        then.map(|it| it.shared_with(now, &same)).unwrap_or(same)
    });
    bundles.difference(&same)
}

/// One without a name was read under its own.
fn pinned<'a>(
    records: &dyn Records,
    all: impl Iterator<Item = (Option<&'a TableName>, (TableId, TableVersion))>,
) -> Result<Vec<Read>> {
    let each = all.map(|(name, (id, version))| {
        let table = coverage::retained(records, id, version)?;
        Ok(Read { name: name.unwrap_or(&table.name).clone(), table, version })
    });
    each.collect()
}
