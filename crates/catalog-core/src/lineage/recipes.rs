//! Which functions each bundle of a table is to have, whether it has been made or not.
//!
//! That follows from users' runs alone: which of them stand, what they asked for, and how far they got.
//! Nothing here looks at what the table holds, so it cannot matter when a refresh ran.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rangemap::RangeMap;
use rebundle_model::{BlockRange, BundleSet, RunSeq};

use crate::lineage::history::History;
use crate::lineage::reach;
use crate::state::load;
use crate::state::marks::overlap;
use crate::state::writers::{Recipe, Writer, is_one_function};
use crate::{Records, Result};

#[derive(Default)]
pub(crate) struct Recipes {
    /// Each is a basis: updates, newest first, and then the run that they build on.
    pub bundles: BTreeMap<Vec<RunSeq>, BundleSet>,
    pub unknown: Option<Unknown>,
}

/// Blocks beyond a table's end, which two recipes could go on into. They have neither.
pub(crate) struct Unknown {
    pub bundles: BundleSet,
    pub claimed: Vec<RunSeq>,
    /// The later run of another function.
    pub rival: RunSeq,
}

/// A standing run that has committed.
struct Standing<'a> {
    writer: &'a Writer,
    recipe: &'a Recipe,
    wrote: BundleSet,
    claim: Option<BundleSet>,
}

pub(crate) fn onwards(start: u64) -> BundleSet {
    BundleSet::covering([BlockRange { start, end: u64::MAX }])
}

pub(crate) fn of(records: &dyn Records, history: &History) -> Result<Recipes> {
    let mut runs = standing(records, history)?;
    let (at_the_end, end) = at_the_end(&runs);
    let asked = |it: &Standing| match &it.recipe.asked {
        Some(asked) => asked.blocks.clone(),
        // It is not known whether it named an end, and a table that stops growing would not say so.
        None => it.writer.bundles.union(&onwards(end)),
    };
    let asked = runs.iter().fold(BundleSet::default(), |all, it| all.union(&asked(it)));
    stake_claims(&mut runs, &asked);

    let mut all = RangeMap::<u64, Vec<RunSeq>>::new();
    for Standing { writer, recipe, wrote, claim } in &runs {
        for blocks in claim.iter().fold(wrote.clone(), |all, it| all.union(it)).ranges() {
            let blocks = blocks.start..blocks.end;
            if !recipe.is_update {
                all.insert(blocks, vec![writer.seq]);
                continue;
            }
            let on_top = |(part, beneath): (_, &Vec<_>)| {
                (overlap(part, &blocks), [&[writer.seq], &beneath[..]].concat())
            };
            all.extend(all.overlapping(&blocks).map(on_top).collect_vec());
        }
    }

    let unknown = all.get(&end).and_then(|claimed| {
        let is_rival = |Standing { writer, recipe, claim, .. }: &Standing| {
            claim.is_none()
                && writer.seq > claimed[claimed.len() - 1]
                && all.iter().any(|(_, its)| its.contains(&writer.seq))
                && !claimed.iter().any(|it| is_alike(history.recipe(*it), recipe))
        };
        let &(rival, start) = at_the_end.iter().find(|(place, _)| is_rival(&runs[*place]))?;
        let beyond = asked.intersection(&onwards(start));
        let bundles = runs.iter().fold(beyond, |left, it| left.difference(&it.wrote));
        Some(Unknown { bundles, claimed: claimed.clone(), rival: runs[rival].writer.seq })
    });
    for blocks in unknown.iter().flat_map(|it| it.bundles.ranges()) {
        all.remove(blocks.start..blocks.end);
    }
    let ranges = all.into_iter().map(|(Range { start, end }, it)| (it, BlockRange { start, end }));
    let each = ranges.into_group_map().into_iter().map(|(it, its)| (it, BundleSet::covering(its)));
    Ok(Recipes { bundles: each.collect(), unknown })
}

/// Oldest first.
fn standing<'a>(records: &dyn Records, history: &'a History) -> Result<Vec<Standing<'a>>> {
    let loaded = load::runs(records, history.standing().map(|(it, _)| &it.run))?;
    let mut runs = Vec::new();
    for (writer, recipe) in history.standing().filter(|(_, it)| !it.is_repair) {
        let (run, progress) = &loaded[&writer.run];
        if progress.first_swap.is_some() {
            let wrote = reach::of(records, &writer.run, run, progress)?;
            runs.push(Standing { writer, recipe, wrote, claim: None });
        }
    }
    runs.reverse();
    Ok(runs)
}

/// A run that was asked for all that older ones wrote, and left none of their rows, claims all that
/// any was `asked` for.
fn stake_claims(runs: &mut [Standing], asked: &BundleSet) {
    let (mut older, mut so_far) = (Vec::new(), BundleSet::default());
    for run in runs.iter() {
        older.push(so_far.difference(&run.recipe.gone));
        so_far = so_far.union(&run.wrote);
    }
    let mut overwritten = BundleSet::default();
    for (Standing { writer, recipe, wrote, claim }, older) in runs.iter_mut().zip(older).rev() {
        let own = recipe.asked.as_ref().map_or(&writer.bundles, |it| &it.blocks);
        if recipe.asked.as_ref().is_some_and(|it| it.is_claim) {
            *claim = Some(own.clone());
        } else if older.difference(&own.intersection(&wrote.union(&overwritten))).is_empty()
            && !(recipe.is_update && older.is_empty())
        {
            *claim = Some(asked.clone());
        }
        if !recipe.is_update {
            overwritten = overwritten.union(wrote);
        }
    }
}

/// Where users' runs have left the table's end, and the places of those that reach it, each with the
/// block from which it went beyond older ones.
///
/// A refresh may have carried the end as far as the sources go. So a run reaches it there too.
fn at_the_end(runs: &[Standing]) -> (Vec<(usize, u64)>, u64) {
    let (mut reaching, mut end) = (Vec::new(), 0);
    for (place, Standing { writer, recipe, .. }) in runs.iter().enumerate() {
        let ranges = writer.bundles.ranges();
        let (first, last) = (ranges[0].start, ranges[ranges.len() - 1].end);
        if recipe.gone.ranges().first().is_some_and(|it| it.start == last && it.end >= end) {
            end = end.min(last);
        }
        if last >= end && (place == 0 || first <= end || recipe.is_at_tip) {
            reaching.retain(|_| last == end);
            reaching.push((place, first.max(end)));
            end = last;
        }
    }
    (reaching, end)
}

/// A Python function's text does not name its sources.
fn is_alike(a: &Recipe, b: &Recipe) -> bool {
    is_one_function(&a.digest, &b.digest)
        && a.tables().map(|it| &it.name).eq(b.tables().map(|it| &it.name))
}
