//! Blocks that a run asked for, and that a refresh gave older functions while that run did not stand.

use itertools::Itertools;
use rebundle_model::{BundleSet, RunSeq};

use super::{Cause, Leftover};
use crate::Result;
use crate::lineage::likeness::Likeness;
use crate::lineage::recipes::{self, Recipes, is_alike};
use crate::lineage::rows::Rows;
use crate::lineage::sets::united;
use crate::state::load;

pub(super) fn leftovers(
    &Rows { records, ref history, ref bases, .. }: &Rows,
) -> Result<Vec<Leftover>> {
    let remade = bases.lowest_makers().filter(|it| history.find(it.1).is_none()).collect_vec();
    if remade.is_empty() {
        return Ok(Vec::new());
    }
    let (mut found, likeness) = (Vec::new(), Likeness::load(records, history, None)?);
    for (writer, recipe) in history.standing() {
        let Some(asked) = &recipe.asked else { continue };
        let origin = history.first_origin(writer.seq);
        let since = BundleSet::covering(remade.iter().filter(|it| it.1 > origin).map(|it| it.0));
        let lacks_it = |basis: &[RunSeq]| {
            let rivals = if recipe.is_update { basis } else { &basis[basis.len() - 1..] };
            rivals.iter().all(|it| {
                history.age(*it) < origin && !is_alike(&likeness, history.recipe(*it), recipe)
            })
        };
        let mut bundles =
            bases.bundles(&since.intersection(&asked.blocks).difference(&writer.bundles), lacks_it);
        // It takes those only at its end. To ask how far it has got would never end while it commits.
        if let Some(beside) = bases.made_beside().get(&writer.seq)
            && let (run, progress) = load::run_and_progress(records, &writer.run)?
            && !progress.closed
            && progress.settled < run.bundles.len()
        {
            bundles = bundles.difference(beside);
        }
        if !bundles.is_empty() {
            found.push(Leftover { bundles, run: writer.seq, cause: Cause::NotRefreshed });
        }
    }
    if !found.is_empty() {
        let recipes = recipes::of(records, history)?;
        for it in &mut found {
            it.bundles = it.bundles.intersection(&meant_for(&recipes, it.run));
        }
    }
    Ok(found)
}

/// A stopped run takes no other's blocks.
fn meant_for(recipes: &Recipes, run: RunSeq) -> BundleSet {
    let claimed = recipes.bundles.iter().filter(|it| it.0.contains(&run)).map(|it| it.1);
    let doubted =
        recipes.unknown.iter().filter(|it| it.rival == run && !recipes.unfinished.contains(&run));
    united(claimed.chain(doubted.map(|it| &it.bundles)))
}
