//! Which functions each bundle of a table is to have, whether it has been made or not.
//!
//! That follows from users' commands alone: which runs stand, what they asked for, how far they got, and
//! what `--using` chose. So it cannot matter when a refresh ran, unless an older run came only after one.
//!
//! A function reaches only blocks that its run asked for, or that its sources did not have yet. A stopped
//! run takes no other's blocks unless it wrote them, and an older run that comes late takes none that have its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use rangemap::RangeMap;
use rebundle_model::refresh::Choice;
use rebundle_model::{BUNDLE_BLOCKS, BlockRange, BundleSet, RunSeq};

use crate::lineage::ends::pruned::functions::Spared;
use crate::lineage::history::History;
use crate::lineage::likeness::Likeness;
use crate::lineage::reach;
pub(crate) use crate::lineage::sets::onwards;
use crate::lineage::sets::{covered, grouped, spans};
use crate::state::marks::{marked, overlap};
use crate::state::store::Typed;
use crate::state::summaries::Extent;
use crate::state::writers::{Recipe, Writer, hashes, is_one_build, is_one_function};
use crate::state::{keys, load, summaries};
use crate::{Records, Result};

#[derive(Default)]
pub(crate) struct Recipes {
    /// Each is a basis: updates, newest first, and then the run that they build on.
    pub bundles: BTreeMap<Vec<RunSeq>, BundleSet>,
    pub unknown: Vec<Unknown>,
    /// Each choice of `--using`, with the bundles whose recipe it decides.
    pub chosen: Vec<(Choice, BundleSet)>,
    /// The runs with bundles that neither they nor later ones have written.
    pub unfinished: BTreeSet<RunSeq>,
}

impl Recipes {
    /// That of the last bundles which have this run's function.
    pub fn last_with(&self, run: RunSeq) -> Option<&Vec<RunSeq>> {
        let known = self.bundles.iter().filter(|(recipe, _)| recipe.contains(&run));
        let doubted = || self.unknown.iter().map(|it| &it.claimed).find(|it| it.contains(&run));
        known.max_by_key(|(_, its)| its.ranges().last()).map(|it| it.0).or_else(doubted)
    }
}

/// Blocks that users' commands leave in doubt. They have no recipe.
pub(crate) struct Unknown {
    pub bundles: BundleSet,
    /// The recipe that they would have but for the doubt.
    pub claimed: Vec<RunSeq>,
    /// The run that may or may not be meant for them. It is among `claimed` if no other asked for them.
    pub rival: RunSeq,
}

/// A standing run that has committed.
struct Standing<'a> {
    writer: &'a Writer,
    recipe: &'a Recipe,
    wrote: BundleSet,
    /// With the bundles that later runs wrote whole.
    replaced: BundleSet,
    /// Those that a refresh gave its function before an older run stood. That run cannot write them.
    filled: BundleSet,
    /// As in [`Spared`].
    thawed: BundleSet,
}

pub(crate) fn of(records: &dyn Records, history: &History) -> Result<Recipes> {
    without(records, history, &BTreeSet::new())
}

/// As if the `ignored` runs had committed nothing.
pub(crate) fn without(
    records: &dyn Records,
    history: &History,
    ignored: &BTreeSet<RunSeq>,
) -> Result<Recipes> {
    let runs = standing(records, history, ignored)?;
    let choices = records.all(keys::choices(history.table))?;
    let mut choices = choices.iter().sorted_by_key(|it| it.place()).peekable();
    let unrecorded = runs.iter().filter(|it| it.recipe.asked.is_none()).map(|it| it.span().end);
    let (recipes, doubts, chosen, updates, wrote, patched, end, reached) = Default::default();
    let unrecorded_end = unrecorded.max().unwrap_or(0);
    let likeness = Likeness::load(records, history, None)?;
    let mut claims = Claims {
        history,
        likeness,
        recipes,
        doubts,
        chosen,
        updates,
        wrote,
        patched,
        end,
        reached,
        unrecorded_end,
    };
    for run in &runs {
        choices.peeking_take_while(|it| it.after < run.writer.seq).for_each(|it| claims.choose(it));
        claims.take(run);
        claims.build_on_what_was_read(run, &runs);
    }
    choices.for_each(|it| claims.choose(it));
    let unfinished = runs.iter().filter(|it| !it.is_finished()).map(|it| it.writer.seq);
    Ok(claims.into_recipes(unfinished.collect()))
}

/// Oldest first.
fn standing<'a>(
    records: &dyn Records,
    history: &'a History,
    ignored: &BTreeSet<RunSeq>,
) -> Result<Vec<Standing<'a>>> {
    let loaded = load::runs(records, history.standing().map(|(it, _)| &it.run))?;
    let (mut runs, mut overwritten) = (Vec::new(), BundleSet::default());
    for (writer, recipe) in history.standing().filter(|(_, it)| !it.is_repair) {
        let (run, progress) = &loaded[&writer.run];
        if progress.first_swap.is_some() && !ignored.contains(&writer.seq) {
            let wrote = reach::of(records, &writer.run, run, progress)?;
            let replaced = wrote.union(&overwritten);
            if !recipe.is_update {
                overwritten.clone_from(&replaced);
            }
            let (filled, thawed) = (BundleSet::default(), Spared::by(records, recipe)?.thawed);
            runs.push(Standing { writer, recipe, wrote, replaced, filled, thawed });
        }
    }
    runs.reverse();
    let mut latest = None;
    for run in &mut runs {
        let first_swap = loaded[&run.writer.run].1.first_swap;
        if first_swap < latest && !run.is_finished() && !run.recipe.is_update {
            let held = summaries::held(records, history.table, &summaries::every_bundle())?;
            let is_its = |it: &&Extent| it.remade().is_some_and(|it| it.recipe == [run.writer.seq]);
            run.filled = BundleSet::covering(held.iter().filter(is_its).map(|it| it.blocks));
        }
        latest = latest.max(first_swap);
    }
    Ok(runs)
}

impl Standing<'_> {
    fn span(&self) -> Range<u64> {
        let ranges = self.writer.bundles.ranges();
        ranges[0].start..ranges[ranges.len() - 1].end
    }

    fn is_finished(&self) -> bool {
        self.writer.bundles.difference(&self.replaced).is_empty()
    }
}

/// What a table's commands have come to so far, oldest first.
struct Claims<'a> {
    history: &'a History,
    likeness: Likeness,
    /// Of the blocks in doubt too.
    recipes: RangeMap<u64, Vec<RunSeq>>,
    /// Each with its rival.
    doubts: RangeMap<u64, RunSeq>,
    chosen: RangeMap<u64, &'a Choice>,
    /// Each with the bundles that it has written or claimed, whatever is chosen beneath it.
    updates: Vec<(RunSeq, BundleSet)>,
    wrote: BundleSet,
    /// What the patches beyond [`Self::reached`] asked for.
    patched: BundleSet,
    /// Where the runs have left the table's end. A refresh may have carried it as far as the sources go.
    end: u64,
    /// Likewise, but without the patches amid blocks that only a refresh can have made.
    reached: u64,
    /// That of the runs whose `--blocks` were not recorded.
    unrecorded_end: u64,
}

impl<'a> Claims<'a> {
    fn take(&mut self, run: &Standing) {
        let (Standing { recipe, wrote, .. }, last) = (run, run.span().end);
        if recipe.gone.ranges().first().is_some_and(|it| it.start == last && it.end >= self.end) {
            (self.end, self.reached) = (self.end.min(last), self.reached.min(last));
        }
        let asked = match &recipe.asked {
            Some(asked) => asked.blocks.clone(),
            // It is not known whether it named an end, and a table that stops growing would not say so.
            None if last >= self.end => run.writer.bundles.union(&onwards(self.unrecorded_end)),
            None => run.writer.bundles.clone(),
        };
        let left = self
            .wrote
            .difference(&recipe.gone)
            .intersection(&onwards(recipe.pruned_until.unwrap_or(0)));
        let left = left.difference(&asked.intersection(&run.replaced));
        let unasked = self.taken().difference(&asked);
        if recipe.asked.as_ref().is_some_and(|it| it.is_claim) {
            self.give(run, &asked.union(wrote));
        } else if run.is_finished()
            && left.is_empty()
            && (recipe.is_at_tip && !recipe.stops_short || !unasked.intersects(&onwards(last)))
        {
            self.take_whole(run, &asked, &unasked);
        } else {
            self.take_part(run, &asked);
        }
        // An update has built on whatever its bundles had.
        spans(wrote).for_each(|it| self.doubts.remove(it));
        if self.wrote.is_empty() || recipe.asked.is_none() || self.touches_the_end(run) {
            self.join_patches(run, &asked);
            self.reached = self.reached.max(last);
        } else {
            self.patched = self.patched.union(&asked);
        }
        (self.wrote, self.end) = (self.wrote.union(wrote), self.end.max(last));
    }

    /// A fix claims the frozen bundles that it spares, and gets them if their blocks come back. But an `update` of
    /// those was written for the rows that they had, and may be that very fix.
    fn build_on_what_was_read(&mut self, update: &Standing, runs: &[Standing]) {
        let history = self.history;
        for fix in runs.iter().filter(|it| update.recipe.is_update && !it.thawed.is_empty()) {
            let (seq, bundles) = (fix.writer.seq, update.wrote.intersection(&fix.thawed));
            let bases = history.bases_of(marked(&bundles, update.writer.seq));
            for (blocks, basis) in bases.within(0..u64::MAX) {
                let read = basis.iter().map(|it| history.age(*it)).collect_vec();
                if !read.contains(&seq) && read.iter().all(|it| history.undoer(*it).is_none()) {
                    let claimed = self.within(&blocks).filter(|it| it.1.contains(&seq));
                    self.recipes.extend(claimed.map(|it| (it.0, read.clone())).collect_vec());
                }
            }
        }
    }

    /// With the patches that adjoin it, a run may reach the end, as if those had come after it.
    fn join_patches(&mut self, run: &Standing, asked: &BundleSet) {
        let (start, end) = (run.span().end, self.end);
        let between = BundleSet::covering([BlockRange { start, end }]);
        if (self.reached..end).contains(&start)
            && between.difference(asked).difference(&self.patched).is_empty()
            && self.within(&(end..u64::MAX)).any(|(_, it)| !self.has_function(it, run))
            && let Some(last) = self.recipes.get(&(end - 1)).map(|it| it[0])
        {
            self.reached = end;
            self.compare_with_the_end(last, end);
        }
    }

    /// For a run over all of the table. Only older runs have asked for the `unasked` blocks.
    fn take_whole(&mut self, run: &Standing, asked: &BundleSet, unasked: &BundleSet) {
        let Range { start, end } = run.span();
        let earlier = unasked.difference(&onwards(start));
        match run.recipe.edges.map(|it| it.is_at_start) {
            Some(true) => self.give(run, &earlier),
            Some(false) => {}
            None => self.contest(run, &earlier),
        }
        self.give(run, &asked.union(&run.wrote).union(&unasked.intersection(&onwards(end))));
    }

    /// For one over a part of it, or one that has stopped.
    fn take_part(&mut self, run: &Standing, asked: &BundleSet) {
        let (Standing { recipe, wrote, .. }, Range { start, end }) = (run, run.span());
        let beyond = onwards(self.end.max(start));
        // A redo of a run that stands says nothing new about other blocks, unless it goes further.
        let is_its_own = |it: &Vec<RunSeq>| self.history.have_one_origin(it[0], run.writer.seq);
        let is_repeat = recipe.redo_of.is_some_and(|it| self.history.undoer(it).is_none())
            && (end < self.end
                || (end == self.end && self.recipes.get(&(end - 1)).is_some_and(is_its_own)));
        let reaches_the_end = !is_repeat && self.reaches_the_end(run, asked);
        let has_the_end = reaches_the_end && run.is_finished() && end >= self.end;
        if reaches_the_end {
            if has_the_end && !recipe.is_update {
                self.doubts.remove(end..u64::MAX);
            }
            self.contest(run, &beyond.difference(wrote));
        } else if !is_repeat {
            self.contest(run, &beyond.intersection(asked).difference(wrote));
        }
        let first_to_ask = asked.difference(&self.taken());
        let is_sure =
            run.is_finished() || self.recipes.iter().all(|(_, it)| self.has_function(it, run));
        if !is_sure && !recipe.is_update {
            self.doubts.extend(spans(&first_to_ask).map(|it| (it, run.writer.seq)));
        }
        self.give(run, &first_to_ask.union(wrote).union(&run.filled));
        if has_the_end {
            self.compare_with_the_end(run.writer.seq, end);
        }
    }

    /// Later blocks are in doubt unless they have the whole recipe that a run has left at the end.
    fn compare_with_the_end(&mut self, seq: RunSeq, end: u64) {
        let Some(last) = self.recipes.get(&(end - 1)).filter(|it| it[0] == seq) else { return };
        let alike = |(a, b): (&RunSeq, &RunSeq)| {
            is_alike(&self.likeness, self.history.recipe(*a), self.history.recipe(*b))
        };
        for (part, claimed) in self.recipes.overlapping(end..u64::MAX) {
            let part = overlap(part, &(end..u64::MAX));
            if claimed.len() == last.len() && claimed.iter().zip(last).all(alike) {
                let own = self.doubts.overlapping(&part).filter(|it| last.contains(it.1));
                for blocks in own.map(|it| overlap(it.0, &part)).collect_vec() {
                    self.doubts.remove(blocks);
                }
            } else {
                self.doubts.insert(part, seq);
            }
        }
    }

    fn touches_the_end(&self, run: &Standing) -> bool {
        run.span().start <= self.reached || run.recipe.is_at_tip || run.recipe.is_at_former_tip
    }

    fn reaches_the_end(&self, run: &Standing, asked: &BundleSet) -> bool {
        let (recipe, end) = (run.recipe, run.span().end);
        let may_be_held_up = || asked.ranges()[0].start == 0 && end + BUNDLE_BLOCKS >= self.end;
        match recipe.edges {
            _ if recipe.asked.is_none() => end >= self.end,
            _ if end >= self.end && self.touches_the_end(run) => true,
            Some(edges) => edges.is_held_up,
            None => may_be_held_up(),
        }
    }

    fn give(&mut self, Standing { writer, recipe, .. }: &Standing, bundles: &BundleSet) {
        if recipe.is_update {
            self.updates.push((writer.seq, bundles.intersection(&self.taken())));
            return self.put_on_top(writer.seq, bundles);
        }
        self.updates.retain_mut(|(_, its)| {
            *its = its.difference(bundles);
            !its.is_empty()
        });
        for blocks in spans(bundles) {
            self.doubts.remove(blocks.clone());
            self.chosen.remove(blocks.clone());
            self.recipes.insert(blocks, vec![writer.seq]);
        }
    }

    fn put_on_top(&mut self, update: RunSeq, bundles: &BundleSet) {
        for blocks in spans(bundles) {
            let on_top = |(part, beneath)| (part, [&[update][..], beneath].concat());
            self.recipes.extend(self.within(&blocks).map(on_top).collect_vec());
        }
    }

    /// Puts in doubt those of `bundles` whose recipe lacks the run's function.
    fn contest(&mut self, run: &Standing, bundles: &BundleSet) {
        for blocks in spans(bundles) {
            let others = self.within(&blocks).filter(|(_, it)| !self.has_function(it, run));
            self.doubts.extend(others.map(|(part, _)| (part, run.writer.seq)).collect_vec());
        }
    }

    /// A choice settles only what runs leave open, and goes with the run that it names.
    fn choose(&mut self, choice: &'a Choice) {
        let Choice { recipe, bundles, overrules, .. } = choice;
        let stands = |run: &&RunSeq| self.history.undoer(**run).is_none();
        let chosen = recipe.iter().filter(stands).copied().collect_vec();
        if (chosen.first(), chosen.last()) != (recipe.first(), recipe.last()) {
            return;
        }
        let open = keys_of(&self.doubts).union(&keys_of(&self.chosen)).union(overrules);
        let bundles = bundles.difference(&self.taken().difference(&open));
        for blocks in spans(&bundles) {
            self.doubts.remove(blocks.clone());
            self.chosen.insert(blocks.clone(), choice);
            self.recipes.insert(blocks, chosen.clone());
        }
        for (update, its) in self.updates.clone().into_iter().filter(|it| it.0 > chosen[0]) {
            self.put_on_top(update, &its.intersection(&bundles));
        }
    }

    /// Whether a recipe gives the rows that this run would. If that has stopped, its checks may be why.
    fn has_function(&self, recipe: &[RunSeq], run: &Standing) -> bool {
        let has_checks = run.recipe.asked.as_ref().is_some_and(|it| !it.checks.is_empty());
        (run.is_finished() || !has_checks)
            && recipe
                .iter()
                .any(|it| is_alike(&self.likeness, self.history.recipe(*it), run.recipe))
    }

    fn taken(&self) -> BundleSet {
        keys_of(&self.recipes)
    }

    fn within(&self, blocks: &Range<u64>) -> impl Iterator<Item = (Range<u64>, &[RunSeq])> {
        self.recipes.overlapping(blocks.clone()).map(|(part, it)| (overlap(part, blocks), &it[..]))
    }

    fn into_recipes(mut self, unfinished: BTreeSet<RunSeq>) -> Recipes {
        let mut doubted = Vec::new();
        for (blocks, rival) in std::mem::take(&mut self.doubts) {
            doubted.extend(self.within(&blocks).map(|(part, it)| (part, (it.to_vec(), rival))));
            self.recipes.remove(blocks);
        }
        let unknown = |((claimed, rival), bundles)| Unknown { bundles, claimed, rival };
        let unknown = grouped(doubted.into_iter()).into_iter().map(unknown).collect();
        let chosen = self.chosen.into_iter().map(|(span, it)| (it.clone(), covered([span])));
        Recipes {
            bundles: grouped(self.recipes.into_iter()),
            unknown,
            chosen: chosen.collect(),
            unfinished,
        }
    }
}

fn keys_of<T>(map: &RangeMap<u64, T>) -> BundleSet {
    covered(map.iter().map(|it| it.0.clone()))
}

/// A Python function's text does not name its sources.
pub(super) fn is_alike(likeness: &Likeness, a: &Recipe, b: &Recipe) -> bool {
    is_one_program(&a.digest, &b.digest)
        && !likeness.differ(a, b)
        && a.tables().map(|it| &it.name).eq(b.tables().map(|it| &it.name))
}

/// Whether two digests have one function, with the same packages and `SOURCE`. Where one lacks their
/// own, third hash, only one build shows it. Where both do, their release went by the text, and so did
/// the refreshes that it made.
fn is_one_program(digest: &str, other: &str) -> bool {
    match [digest, other].map(|it| Vec::from_iter(hashes(it))).each_ref().map(Vec::as_slice) {
        [[_, _, own, ..], [_, _, its, ..]] => own == its,
        [[_], _] | [_, [_]] | [[_, _], [_, _]] => is_one_function(digest, other),
        _ => is_one_build(digest, other),
    }
}

#[cfg(test)]
mod tests {
    use super::is_one_program;

    #[test]
    fn two_runs_without_a_hash_of_their_packages_are_compared_by_their_text() {
        assert!(is_one_program("narrow+text", "wide+text"));
        assert!(!is_one_program("narrow+text", "wide+edited"));
        assert!(!is_one_program("narrow+text", "wide+text+packages"));
    }

    #[test]
    fn a_run_that_pinned_only_its_listed_packages_is_compared_by_those() {
        assert!(is_one_program("listed+text", "full+text+packages+listed"));
        assert!(!is_one_program("older+text", "full+text+packages+listed"));
        assert!(!is_one_program("older+text+others+listed", "full+text+packages+listed"));
    }
}
