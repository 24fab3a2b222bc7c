//! A bundle is stale unless the records show that it has its recipe's rows, on the pinned imports.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use itertools::Itertools;
use rebundle_model::ends::Ends;
use rebundle_model::refresh::{Deferral, PlanQuestion};
use rebundle_model::{
    BlockRange, BlockSet, BundleId, BundleSet, Coverage, RunSeq, TableId, UnixMillis,
};

use super::Imports;
use super::beside::{self, Company};
use super::graph::{Graph, Node};
use super::stranded::{Stranded, Unwritable};
use crate::lineage::applied::{self, Applied};
use crate::lineage::arms::Shortening;
use crate::lineage::ends::{Source, Target, Union, pruned};
use crate::lineage::recipes::{Unknown, onwards};
use crate::lineage::same_rows::Digests;
use crate::lineage::stale::{Causes, Sources};
use crate::lineage::{arms, coverage, inputs, stale};
use crate::state::ancestry::unite;
use crate::state::retractions::Retractions;
use crate::state::store::at_once;
use crate::state::writers::Recipe;
use crate::{Records, Result};

pub(super) struct Assessor<'a> {
    question: &'a PlanQuestion,
    /// The bundles in which any of the imports has had a retraction.
    retracted: BundleSet,
    pub imports: Imports,
    digests: Arc<Mutex<Digests>>,
    held: BTreeMap<TableId, Vec<Applied>>,
    /// Imports too.
    pub assessed: BTreeMap<TableId, Assessment>,
}

#[derive(Default)]
pub(super) struct Assessment {
    pub causes: Causes,
    pub stale: BundleSet,
    /// Those of them that are not left until later.
    pub due: BundleSet,
    pub company: Company,
    /// Some input has bundles that are due.
    pub has_stale_input: bool,
    /// Those of the stale bundles in which its sources have gained blocks.
    lacking: BundleSet,
    /// Those of the stale bundles that it is no longer to have.
    pub surplus: BundleSet,
    /// Those of them with a gap that no run of their recipe skips.
    pub gaps: BundleSet,
    /// The blocks that it will have once it is fresh.
    blocks: BlockSet,
    /// Those before or beyond them that only some of its inputs have.
    pub later: BlockSet,
    /// The latest `now()` that had a say in its rows.
    pub clock: Option<UnixMillis>,
    /// For each recipe, its arms and their spans.
    pub ends: BTreeMap<Vec<RunSeq>, Ends>,
    /// The bundles that it claims and cannot write, since a source has been pruned.
    pub kept: BundleSet,
    /// The bundles that it lacks rows of, where a source has been pruned.
    unmade: BundleSet,
    pub stranded: Option<Stranded>,
}

impl<'a> Assessor<'a> {
    /// It assesses every table of the `graph`, and those of one level at once.
    pub fn new(records: &dyn Records, graph: &Graph, question: &'a PlanQuestion) -> Result<Self> {
        let held = BTreeMap::from_iter(at_once(records, &graph.nodes, |records, it| {
            Ok((it.table.id, applied::of(records, &it.history, &it.bases)?))
        })?);
        let imports = pin(records, graph, question, held.values().flatten())?;
        let (mut assessed, mut retracted) = (BTreeMap::new(), BundleSet::default());
        for pin in imports.values() {
            retracted = retracted.union(&Retractions::load(records, pin.id)?.bundles());
            let blocks = coverage::recorded(records, pin.id, pin.version)?.blocks;
            assessed.insert(pin.id, Assessment { blocks, ..Assessment::default() });
        }
        let mut all =
            Self { question, retracted, imports, digests: Arc::default(), held, assessed };
        let mut left = &graph.nodes[..];
        while !left.is_empty() {
            let is_ready = |it: &&Node| it.inputs().all(|it| all.assessed.contains_key(&it.id));
            let level;
            (level, left) = left.split_at(left.iter().take_while(is_ready).count().max(1));
            let found =
                at_once(records, level, |records, it| Ok((it.table.id, all.assess(records, it)?)))?;
            all.assessed.extend(found);
        }
        Ok(all)
    }

    /// As the refresh would read them.
    pub fn sources<'b>(&self, records: &'b dyn Records) -> Sources<'b> {
        let pinned = self.imports.values().map(|it| (it.id, it.version)).collect();
        Sources::at(records, pinned).sharing(&self.digests)
    }

    /// Its inputs must have been assessed.
    fn assess(&self, records: &dyn Records, node: &Node) -> Result<Assessment> {
        let mut found = self.find_stale(records, node)?;
        let PlanQuestion { request, only_new, .. } = self.question;
        let above = node.inputs().map(|input| {
            let is_whole = |it: &Recipe| {
                it.whole.iter().filter_map(|it| node.source(it)).any(|it| it.id == input.id)
            };
            (input, &self.assessed[&input.id].company, node.has_recipe(is_whole))
        });
        let only_new = only_new.contains(&node.table.id);
        let new = || self.new_bundles(records, node, &found);
        found.company = Company::of((node, &found), &above.collect_vec(), only_new, new)?;
        found.due = found.stale.difference(&found.company.deferred);
        if request.catch_up {
            found.due = found.due.intersection(&beside::unfixed(node)).difference(&found.surplus);
            found.company.deferral.take_if(|it| matches!(it, Deferral::AllButNew(_)));
        }
        Ok(found)
    }

    /// Those of its stale bundles that are not to wait for a rerun: where the chain has grown or forked, and
    /// where an earlier one has yet to get its way.
    fn new_bundles(
        &self,
        records: &dyn Records,
        node: &Node,
        found: &Assessment,
    ) -> Result<BundleSet> {
        let start = node.bases.within(0..u64::MAX).next().map_or(0, |it| it.0.start);
        let suspect = found.stale.intersection(&self.retracted);
        let new = found.lacking.intersection(&onwards(start)).union(&found.surplus);
        let new = new.union(&beside::reorganised(records, &node.table, &suspect)?);
        Ok(new.union(&beside::unfixed(node)).intersection(&found.stale))
    }

    fn find_stale(&self, records: &dyn Records, node: &Node) -> Result<Assessment> {
        let Node { table, history, bases, recipes, .. } = node;
        let applied = &self.held[&table.id];
        let has = node.has.clone();
        let PlanQuestion { request, served, stage, at, .. } = self.question;
        let is_outside = stage.as_ref().is_some_and(|own| !own.holds(&table.name))
            || request.catch_up && !request.tables.contains(&table.name);
        if served.contains(&table.id) || is_outside {
            return Ok(Assessment { blocks: has, ..Assessment::default() });
        }
        let causes = stale::outdated(&mut self.sources(records), table, history, applied)?;
        let clock = applied.iter().filter_map(Applied::clock).max();
        let mut found = Assessment { causes, blocks: has.clone(), clock, ..Assessment::default() };
        for Applied { run, recipe, bundles, remake, .. } in applied {
            let may_read =
                recipe.may_read_clock.or(history.recipe(*run).may_read_clock) == Some(true);
            let clock =
                recipe.asked.as_ref().map_or(may_read.then(UnixMillis::default), |it| it.clock);
            if clock.is_some_and(|own| remake.as_ref().map_or(own, |it| it.2) < *at) {
                found.note("its rows depend on `now()`", bundles);
            }
        }
        let (mut unclaimed, mut kept) = (has.bundles(), BundleSet::default());
        for (recipe, bundles) in &recipes.bundles {
            unclaimed = unclaimed.difference(bundles);
            let differs =
                |basis: &[RunSeq]| !basis.iter().map(|it| history.age(*it)).eq(recipe.clone());
            let run = &history.get(recipe[0]).run;
            found.note(format!("run `{run}` claims it"), &bases.bundles(bundles, differs));
            let ends =
                self.follow_inputs(records, node, (recipe, bundles), (&has, applied), &mut found)?;
            kept = kept.union(&ends.pruned().bundles().intersection(bundles));
            found.ends.insert(recipe.clone(), ends);
        }
        for Unknown { bundles, claimed, rival } in &recipes.unknown {
            unclaimed = unclaimed.difference(bundles);
            let mut pruned = bundles.clone();
            for recipe in recipes.last_with(*rival).into_iter().chain([claimed]) {
                let ends = self.follow_inputs(
                    records,
                    node,
                    (recipe, bundles),
                    (&has, applied),
                    &mut found,
                )?;
                pruned = pruned.intersection(&ends.pruned().bundles());
            }
            kept = kept.union(&pruned);
            found.note("its function is unknown", &bundles.intersection(&found.blocks.bundles()));
        }
        stale::excuse(&mut found.causes, &kept);
        found.stranded = self.stranded(records, (node, applied), [&kept, &found.unmade])?;
        if let Some(it) = found.stranded.clone() {
            found.note(it.cause(), &it.bundles);
        }
        found.note("no run that stands claims it", &unclaimed);
        found.blocks = found.blocks.difference(&(&unclaimed).into());
        found.surplus = has.bundles().difference(&found.blocks.bundles());
        found.stale =
            BundleSet::covering(found.causes.values().flat_map(BundleSet::ranges).copied());
        let to_make = found.stale.difference(&found.surplus);
        let due = recipes.bundles.iter().filter(|it| it.1.intersects(&to_make)).flat_map(|it| it.0);
        for (cause, bundles) in stale::other_meanings(history, applied, &due.copied().collect_vec())
        {
            let bundles = bundles.difference(&kept);
            found.note(cause, &bundles.difference(&found.stale));
            found.stale = found.stale.union(&bundles);
        }
        Ok(Assessment { kept, ..found })
    }

    /// Notes what the inputs of a recipe will add to a table that `has` these blocks, or may change.
    fn follow_inputs(
        &self,
        records: &dyn Records,
        node: &Node,
        (recipe, bundles): (&[RunSeq], &BundleSet),
        (has, applied): (&BlockSet, &[Applied]),
        found: &mut Assessment,
    ) -> Result<Ends> {
        let (made, mut bundled) = (has.bundles().intersection(bundles), Vec::<Source>::new());
        let mut skipping = Vec::new();
        for step in recipe.iter().map(|it| node.history.recipe(*it)) {
            for (inputs, is_whole) in [(&step.inputs, false), (&step.whole, true)] {
                for source in inputs.iter().filter_map(|it| node.source(it)) {
                    let Assessment { stale, due, blocks, .. } = &self.assessed[&source.id];
                    let version =
                        self.imports.get(&source.id).map_or(source.version, |it| it.version);
                    if !is_whole && bundled.iter().all(|it| it.pin.0 != source.id) {
                        bundled.push(Source::new(records, (source.id, version), blocks)?);
                    }
                    if !is_whole && step.asked.as_ref().is_some_and(|it| it.skip_gaps) {
                        skipping.push(source.id);
                    }
                    if !stale.is_empty() {
                        let reached =
                            if is_whole { made.clone() } else { made.intersection(stale) };
                        found.note(format!("the source `{}` is stale", source.name), &reached);
                        found.has_stale_input |= !due.is_empty();
                    }
                }
            }
        }
        if node.obstacle.is_some() || bundled.is_empty() {
            return Ok(Ends::default());
        }
        let mut ends = Ends { arms: node.arms(records, recipe)?, ..Ends::default() };
        let reach = |ends: &Ends| {
            let each = bundled.iter().map(|it| (it.pin.0, Coverage::exactly(it.blocks.clone())));
            each.map(|(id, has)| ends.coverage(id, &has).blocks).collect_vec()
        };
        let gone = if let Some(union) = Union::of(records, &bundled, &ends.arms)? {
            let mut target = Target::load(records, &node.table, applied)?;
            ends.pruned_until = pruned::start(records, &bundled, Some(Some(&target)))?;
            target.narrow(bundles, &ends.pruned());
            ends.spans = union.spans(Some(&target), &ends.pruned())?;
            union.gone(&target, &ends)?
        } else {
            ends.pruned_until = pruned::start(records, &bundled, None)?;
            let sound = Growth::of(&reach(&ends), &bundles.into()).sound;
            let unfounded =
                has.intersection(&bundles.into()).difference(&sound).difference(&ends.pruned());
            let sources = bundled.iter().map(|it| (it.pin, it.blocks.end())).collect_vec();
            let Shortening { gone, kept_until, .. } =
                arms::among(records, node.table.id, &sources, &unfounded)?;
            ends.kept_until = kept_until;
            gone
        };
        let (blocks, asked_from) =
            (ends.pruned().intersection(&bundles.into()), node.asked_from(recipe));
        let skips_gaps = node.skips_gaps(recipe);
        let unwritable = Unwritable { blocks, asked_from, skips_gaps, sources: &bundled };
        found.unmade = found.unmade.union(&unwritable.unmade(records, node)?);
        let (reach, mut skipped) = (reach(&ends), BlockSet::default());
        let Growth { sound, gaps, mut later } = Growth::of(&reach, &bundles.into());
        for (Source { pin: (id, _), blocks }, own) in bundled.iter().zip(&reach) {
            if skipping.contains(id) {
                let within = if ends.spans.is_empty() { blocks } else { own };
                skipped = skipped.union(&within.gaps());
            }
            let now = BlockRange { start: 0, end: ends.of(*id).unwrap_or(u64::MAX) };
            later = later.union(&blocks.difference(&now.into()).intersection(&bundles.into()));
            // An arm's end moves with its lowest source, though the others stay as they are.
            for Applied { recipe, bundles: its, .. } in applied {
                let same = recipe
                    .inputs
                    .iter()
                    .filter(|it| node.source(it).is_some_and(|it| it.id == *id));
                for then in same.map(|it| it.read().end).filter(|it| *it != now.end) {
                    let between = BlockRange { start: then.min(now.end), end: then.max(now.end) };
                    let moved = blocks.intersection(&between.into()).bundles();
                    let moved = moved.intersection(its).intersection(&made);
                    found.note_if_fresh("an arm of its union ends at another block", &moved);
                    found.lacking = found.lacking.union(&moved);
                }
            }
        }
        let lacking = sound.difference(has).bundles();
        found.lacking = found.lacking.union(&lacking);
        found.note("it is due, and not made", &lacking.difference(&made));
        found.note_if_fresh("its sources have more of its blocks", &lacking);
        let gaps = gaps.difference(has).bundles().difference(&skipped.bundles());
        found.note("it is due, but a source has a gap", &gaps);
        found.gaps = found.gaps.union(&gaps);
        found.note("it was made from blocks that were retracted", &gone.bundles());
        found.blocks = found.blocks.difference(&gone).union(&sound);
        found.later = found.later.union(&later);
        Ok(ends)
    }
}

impl Assessment {
    fn note(&mut self, cause: impl Into<String>, bundles: &BundleSet) {
        unite(&mut self.causes, cause.into(), bundles);
    }

    /// For those that have no cause yet.
    fn note_if_fresh(&mut self, cause: &str, bundles: &BundleSet) {
        self.note(
            cause,
            &self.causes.values().fold(bundles.clone(), |left, it| left.difference(it)),
        );
    }
}

impl Node {
    pub(super) fn skips_gaps(&self, recipe: &[RunSeq]) -> bool {
        recipe
            .iter()
            .any(|it| self.history.recipe(*it).asked.as_ref().is_some_and(|it| it.skip_gaps))
    }
}

/// How far a recipe's bundled inputs reach into the blocks that it claims.
pub(super) struct Growth {
    pub sound: BlockSet,
    gaps: BlockSet,
    later: BlockSet,
}

impl Growth {
    pub fn of(inputs: &[BlockSet], claimed: &BlockSet) -> Self {
        let none = BlockRange { start: 0, end: 0 };
        let hulls = inputs.iter().map(|it| it.hull().unwrap_or(none)).collect_vec();
        let both = |a: BlockRange, b: &BlockRange| BlockRange {
            start: a.start.max(b.start),
            end: a.end.min(b.end),
        };

        let BlockRange { mut start, end } = hulls.iter().fold(hulls[0], both);
        // Where they begin apart, no run could write the first bundle.
        let bundle = BundleId::of_block(start).blocks();
        let before = BlockRange { end: start, ..bundle };
        if before.start < start && inputs.iter().any(|it| it.overlaps(before)) {
            start = bundle.end;
        }
        let wanted = claimed.intersection(&BlockRange { start, end }.into());
        let beyond = claimed.difference(&wanted);
        let any = |part: &dyn Fn(&BlockSet) -> BlockSet| {
            inputs.iter().fold(BlockSet::default(), |all, it| all.union(&part(it)))
        };
        let gaps = any(&|it| wanted.difference(it));
        let later = any(&|it| beyond.intersection(it));
        Self { sound: wanted.difference(&gaps.widened()), gaps, later }
    }
}

/// The question's imports, unless one is gone, missing or has lost rows, or some rows were made from a
/// later version. Then all are pinned again.
fn pin<'a>(
    records: &dyn Records,
    graph: &Graph,
    question: &PlanQuestion,
    applied: impl Iterator<Item = &'a Applied>,
) -> Result<Imports> {
    let mut pinned: Imports = question.imports.iter().map(|it| (it.id, it.clone())).collect();
    let present: BTreeMap<_, _> =
        graph.nodes.iter().flat_map(Node::imports).map(|it| (it.id, it)).collect();
    pinned.retain(|id, pin| present.get(id).is_some_and(|it| it.retains(pin.version)));
    let mut read = applied.flat_map(|it| it.recipe.tables());
    let withdrawn = pinned.values().map(|it| inputs::is_withdrawn(records, it.id, it.version));
    if pinned.len() < present.len()
        || withdrawn.process_results(|mut all| all.any(|it| it))?
        || read.any(|input| pinned.get(&input.id).is_some_and(|it| it.version < input.version))
    {
        return Ok(present.into_iter().map(|(id, table)| (id, table.pin())).collect());
    }
    Ok(pinned)
}
