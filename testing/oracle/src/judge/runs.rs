//! Runs, redos and resumes: each commit holds the function's rows, and loses none.

use std::collections::BTreeSet;
use std::rc::Rc;

use itertools::Itertools;

use super::content::{Content, Input, Making};
use super::declarations::has_way_on;
use super::losses::Loss;
use super::{Broken, Bundles, Judge, Table, Verdict, ensure, refuse, rows_of, shrinks};
use crate::Scene;
use crate::drivers::{End, Outcome};
use crate::script::chain::{BUNDLES, Row, blocks_of};
use crate::script::function::{Function, Shape};
use crate::script::{Name, RunNo, RunOptions};

/// A run that was accepted. A repair is none, since it changes no history.
pub struct Run {
    pub table: usize,
    pub work: Work,
    pub bundles: BTreeSet<usize>,
    pub committed: BTreeSet<usize>,
    /// What a function has committed.
    pub written: Bundles,
    /// The bundles after its own that it has taken from the table.
    pub removed: BTreeSet<usize>,
    /// It is done, or has failed for good with nothing written.
    pub is_settled: bool,
}

pub enum Work {
    Function(Rc<Plan>),
    Undo(Vec<RunNo>),
}

/// What a run is to write, from its sources as they were at the submit.
pub struct Plan {
    pub function: Function,
    /// The run that it redoes, through any redos, or itself.
    original: RunNo,
    pub sources: Vec<usize>,
    /// As `--blocks` gave them, or else those of the run that it redoes.
    bundles: Option<BTreeSet<usize>>,
    /// Nothing where a source lacks the bundle, or it was not asked for.
    inputs: [Option<Vec<Input>>; BUNDLES],
    /// If no source ends before the others.
    outputs: Bundles,
}

impl Run {
    pub fn plan(&self) -> Option<&Rc<Plan>> {
        if let Work::Function(plan) = &self.work { Some(plan) } else { None }
    }
}

impl Judge<'_> {
    pub(super) fn run(
        &mut self,
        id: RunNo,
        function: &Function,
        into: Name,
        options: &RunOptions,
        outcome: &Outcome,
    ) -> Verdict {
        let sources = function.sources.iter().map(|name| self.names.get(name).copied());
        let Some(sources) = sources.collect() else { return refuse(outcome) };
        let is_new = !self.names.contains_key(&into);
        let table = if is_new { self.create(into) } else { self.names[&into] };
        let bundles = options.bundles.clone().map(Iterator::collect);
        let plan = self.plan([id; 2], function, sources, table, bundles);
        if is_new && outcome.end == End::Refused {
            self.names.remove(&into);
        }
        self.submit(id, table, plan, (options, true), outcome)
    }

    pub(super) fn redo(
        &mut self,
        id: RunNo,
        of: RunNo,
        options: &RunOptions,
        outcome: &Outcome,
    ) -> Verdict {
        let Some(run) = self.runs.get(&of) else { return refuse(outcome) };
        let (table, Some(earlier)) = (run.table, run.plan()) else { return refuse(outcome) };
        let Some(sources) = earlier.sources.iter().map(|it| self.successor(*it)).collect() else {
            return refuse(outcome);
        };
        if self.successor(table) != Some(table) {
            return refuse(outcome);
        }
        let bundles = Some(options.bundles.clone().map_or(run.bundles.clone(), Iterator::collect));
        let plan = self.plan([id, earlier.original], &earlier.function, sources, table, bundles);
        for (bundle, inputs) in plan.inputs.iter().enumerate() {
            // A lookup keeps none of its first source's values.
            let mut valued =
                inputs.iter().flatten().skip((plan.function.shape == Shape::Lookup).into());
            // A function may have read the changed rows, and kept none of them.
            let first = self.runs[&plan.original].plan().and_then(|it| it.inputs[bundle].as_ref());
            let is_as_read = |(source, it): &Input| {
                first.into_iter().flatten().any(|(own, then)| own == source && then.rows == it.rows)
            };
            let has_it = valued.any(|it| it.1.changes.contains(&plan.original) && !is_as_read(it));
            let is_twice = has_it && outcome.committed.contains(&bundle);
            ensure!(!is_twice, ChangeAppliedTwice, "bundle {bundle} had the change of {of}");
            self.scenes.count_if(has_it, Scene::SecondApplicationRefused);
        }
        let is_plain = plan.sources == earlier.sources
            && plan.sources.iter().all(|it| self.tables[*it].version.is_some())
            && self.runs_of(table).next_back().is_some_and(|(last, _)| last == of);
        self.scenes.count_if(outcome.end == End::Done, Scene::Redone);
        self.submit(id, table, plan, (options, is_plain), outcome)
    }

    /// The table itself while it has a name, and then the one that has taken that name.
    pub(super) fn successor(&self, table: usize) -> Option<usize> {
        self.names.get(self.tables[table].names.last()?).copied()
    }

    /// The table itself while it has a name, or else the one that was published in its place.
    pub(super) fn published_over(&self, table: usize) -> Option<usize> {
        let mut all = std::iter::successors(Some(table), |it| self.tables[*it].replaced_by);
        all.find(|it| self.successor(*it) == Some(*it))
    }

    pub(super) fn resume(&mut self, id: RunNo, outcome: &Outcome) -> Verdict {
        if outcome.end == End::Refused || !self.runs.contains_key(&id) {
            return Ok(());
        }
        let has_written = outcome.committed.len() > self.runs[&id].committed.len();
        self.scenes.count_if(has_written, Scene::ResumedRunCommitted);
        self.commit(id, outcome)
    }

    fn plan(
        &self,
        [run, original]: [RunNo; 2],
        function: &Function,
        sources: Vec<usize>,
        table: usize,
        bundles: Option<BTreeSet<usize>>,
    ) -> Plan {
        let inputs: [Option<Vec<Input>>; BUNDLES] = std::array::from_fn(|bundle| {
            let input = |it: &usize| Some((*it, self.tables[*it].bundles[bundle].clone()?));
            let is_wanted = bundles.as_ref().is_none_or(|it| it.contains(&bundle));
            is_wanted.then(|| sources.iter().map(input).collect())?
        });
        let made = |inputs: &Vec<Input>| {
            let (function, inputs) = (function.clone(), inputs.clone());
            Rc::new(Content::made(Making { run, original, table, function, inputs, end: u32::MAX }))
        };
        let outputs = inputs.each_ref().map(|inputs| inputs.as_ref().map(made));
        Plan { function: function.clone(), original, sources, bundles, inputs, outputs }
    }

    fn submit(
        &mut self,
        id: RunNo,
        table: usize,
        plan: Plan,
        (options, may_be_plain): (&RunOptions, bool),
        outcome: &Outcome,
    ) -> Verdict {
        let wanted = self.wanted(table, &plan);
        let is_ready = may_be_plain && self.is_ready(table, &plan, options);
        let made = |it: &usize| Some((*it, &**plan.outputs[*it].as_ref()?));
        let grounds = wanted.iter().filter_map(made).map(|it| self.must_pass(table, it.0, it.1));
        let grounds: Option<Vec<_>> = grounds.collect();
        let was_cancelled = options.cancel_after.is_some() && outcome.end != End::Refused;
        for &bundle in wanted.iter().filter(|_| !was_cancelled) {
            if outcome.committed.contains(&bundle) {
                continue;
            }
            let is_plain = is_ready && grounds.is_some();
            ensure!(!is_plain, PlainRunRefused, "bundle {bundle}: {}", outcome.said);
            let is_due =
                rows_of(&plan.outputs[bundle]) != rows_of(&self.tables[table].bundles[bundle]);
            let is_left_out = is_due && outcome.end == End::Done && !options.skip_gaps;
            let is_beyond_an_end = plan.outputs[bundle].iter().any(|it| {
                self.tables[table].bundles[bundle].is_none() && !self.has_no_gap(table, bundle, it)
            });
            // Only a refresh removes the bundles of which a retraction has left nothing.
            let is_emptied =
                self.tables[table].bundles[bundle].iter().flat_map(|it| &it.reads).any(|it| {
                    self.tables[it.table].retractions.len() > it.retractions
                        && it
                            .present(&self.tables)
                            .rows
                            .last()
                            .is_none_or(|it| it.block < blocks_of(0..bundle).end)
                });
            let is_removed = outcome.bundles.last() < Some(&bundle)
                && rows_of(&plan.outputs[bundle]).is_empty()
                && self.is_removed(table, bundle);
            let is_left_out = is_left_out && !is_beyond_an_end && !is_emptied && !is_removed;
            ensure!(!is_left_out, BundleLeftOut, "{id} is done without bundle {bundle}");
            let swap = made(&bundle).and_then(|(_, new)| self.swap(table, bundle, new));
            let objection = swap.filter(|it| it.must_pass().is_none()).map(|it| it.objection());
            if let Some(Loss::Evident(_)) = swap.map(|it| it.loss()) {
                self.count_refused_loss(table, &plan, outcome);
            }
            objection.into_iter().filter(|_| is_ready).for_each(|it| self.scenes.count(it));
        }
        if is_ready && !was_cancelled && outcome.end != End::Done {
            let is_damaged = self.tables[table].is_damaged.contains(&true);
            ensure!(has_way_on(&outcome.said) || is_damaged, UselessHint, "{}", outcome.said);
        }
        grounds.into_iter().flatten().filter(|_| is_ready).for_each(|it| self.scenes.count(it));
        if outcome.end == End::Refused {
            return Ok(());
        }
        let (work, committed) = (Work::Function(Rc::new(plan)), BTreeSet::new());
        self.runs.insert(
            id,
            Run {
                table,
                work,
                bundles: outcome.bundles.clone(),
                committed,
                written: Bundles::default(),
                removed: BTreeSet::new(),
                is_settled: false,
            },
        );
        self.commit(id, outcome)
    }

    /// Those that were named, or else all up to the last that a source or the target reaches.
    fn wanted(&self, table: usize, plan: &Plan) -> BTreeSet<usize> {
        let reaches = |table: &usize, bundle: usize| match &self.tables[*table].version {
            Some(version) => version.tip as usize > bundle * 1000,
            None => self.tables[*table].bundles[bundle].is_some(),
        };
        let tables = plan.sources.iter().chain([&table]);
        let reached = (0..BUNDLES).filter(|bundle| tables.clone().any(|it| reaches(it, *bundle)));
        let hull = reached.minmax().into_option().map_or(0..0, |(first, last)| first..last + 1);
        plan.bundles.clone().unwrap_or(hull.collect())
    }

    /// Whether nothing but the rule for replacing can be against the run.
    fn is_ready(&self, table: usize, plan: &Plan, options: &RunOptions) -> bool {
        let (wanted, held) = (self.wanted(table, plan), &self.tables[table].bundles);
        let is_sound =
            |it: &usize| self.is_settled(*it) && !self.tables[*it].is_damaged.contains(&true);
        let within = |all: &Bundles| wanted.iter().map(|it| all[*it].clone()).collect_vec();
        // A bundle that was written in part is a gap once its table goes on beyond it.
        let has_gap = |source: &usize| {
            let held = &self.tables[*source].bundles;
            wanted.iter().any(|&bundle| {
                let mut reads = held[bundle].iter().flat_map(|it| &it.reads);
                self.tables[*source].version.is_none()
                    && reads.any(|it| it.tip < blocks_of(0..bundle + 1).end)
                    && held[bundle + 1..].iter().any(Option::is_some)
            })
        };
        let has_input = |it: &usize| {
            plan.outputs[*it].as_ref().is_some_and(|new| self.has_no_gap(table, *it, new))
        };
        self.is_settled(table)
            && !plan.sources.iter().any(has_gap)
            && plan.sources.iter().all(is_sound)
            && (options.allow_shrink || !shrinks(&within(held), &within(&plan.outputs)))
            && !wanted.is_empty()
            && wanted.iter().all(has_input)
    }

    pub(super) fn is_settled(&self, table: usize) -> bool {
        self.runs_of(table).all(|(_, run)| run.is_settled)
    }

    /// Oldest first.
    pub(super) fn runs_of(&self, table: usize) -> impl DoubleEndedIterator<Item = (RunNo, &Run)> {
        self.runs.iter().filter(move |(_, run)| run.table == table).map(|(id, run)| (*id, run))
    }

    /// Sources are read to their lowest end. Only the rows show which ends the product can see in the files.
    fn as_written(&self, table: usize, bundle: usize, whole: &Rc<Content>) -> Rc<Content> {
        let seen = self.seen.get(self.tables[table].names.last().expect("it has had a name"));
        let is_seen =
            |it: &Content| seen.is_none_or(|all| all[bundle].as_deref() == Some(&it.rows));
        // An export that names no blocks may be taken to end anywhere after its last row.
        let after = |rows: &[Row]| rows.last().map_or(0, |it| it.block + 1);
        let lowest = whole.reads.iter().map(|it| after(&it.rows)).min().unwrap_or(0);
        let shown = seen.and_then(|all| all[bundle].as_deref()).map(|it| after(it).max(lowest));
        let named = whole.reads.iter().filter_map(|it| {
            it.files
                .iter()
                .filter_map(|it| Some(it.named.as_ref()?.end))
                .max()
                .filter(|end| *end >= after(&it.rows))
        });
        let ends = whole.reads.iter().flat_map(|it| [it.tip, after(&it.rows)]).chain(named);
        let first = blocks_of(bundle..bundle + 1).start;
        let ends = ends.sorted().rev().chain(shown).map(|it| it.max(first)).dedup();
        let mut ends =
            ends.filter(|it| blocks_of(bundle..bundle + 1).contains(it) && !is_seen(whole));
        let making = whole.making.as_ref().expect("a run makes it");
        let cut = |end| Content::made(Making { end, ..making.clone() });
        let Some(end) = ends.find(|it| is_seen(&cut(*it))) else { return whole.clone() };
        // Any later end that gives the same rows may be the true one.
        let later = making.inputs.iter().flat_map(|it| &it.1.rows).map(|it| it.block);
        let later = later.filter(|it| *it >= end).sorted().dedup().map(cut);
        later.take_while(is_seen).last().unwrap_or_else(|| cut(end)).into()
    }

    fn count_refused_loss(&mut self, table: usize, plan: &Plan, outcome: &Outcome) {
        self.scenes.count(match plan.function.shape {
            Shape::Copy | Shape::Filter(_) => Scene::LosingCopyRefused,
            Shape::BlockTotals | Shape::BundleTotal => Scene::LosingTotalRefused,
            Shape::Union | Shape::Patch => Scene::LosingUnionRefused,
            Shape::Join => Scene::LosingJoinRefused,
            Shape::LeftJoin | Shape::Lookup | Shape::Enrich | Shape::Ahead => {
                Scene::LosingLeftJoinRefused
            }
        });
        let is_staging = |it: &usize| *it != table && self.tables[*it].version.is_none();
        self.scenes.count_if(plan.sources.iter().all(is_staging), Scene::LossThroughATableRefused);
        self.scenes.count_if(plan.sources.contains(&table), Scene::LosingUpdateRefused);
        self.scenes.count_if(outcome.end == End::Done, Scene::LosingBundleSkipped);
    }

    fn commit(&mut self, id: RunNo, outcome: &Outcome) -> Verdict {
        let run = &self.runs[&id];
        let (table, plan) = (run.table, run.plan().expect("no undo is resumed").clone());
        for bundle in &outcome.committed - &run.committed {
            let new = plan.outputs[bundle].as_ref().map(|it| self.as_written(table, bundle, it));
            ensure!(new.is_some(), RanOverAGap, "{id} had no bundle {bundle}");
            let newer = self.due(table, bundle).map(|(run, _)| run).filter(|run| *run > id);
            ensure!(newer.is_none(), OlderRunWon, "{id} replaced bundle {bundle} of {newer:?}");
            let held = &self.tables[table].bundles[bundle];
            let mut own = plan.inputs[bundle].iter().flatten().filter(|(it, _)| *it == table);
            let is_current = own.all(|(_, read)| read.rows == rows_of(held));
            ensure!(is_current, ChangeDropped, "{id} had read other rows of bundle {bundle}");
            let loss = new.as_ref().and_then(|new| Some(self.swap(table, bundle, new)?.loss()));
            self.allow(loss.unwrap_or(Loss::None), Broken::RunLostRows)?;
            self.runs.get_mut(&id).expect("it was accepted").written[bundle].clone_from(&new);
            self.tables[table].bundles[bundle] = new;
            self.tables[table].is_damaged[bundle] = false;
        }
        if outcome.end == End::Done && !plan.sources.contains(&table) {
            self.note_removals(id, table);
        }
        let run = self.runs.get_mut(&id).expect("it was accepted");
        run.committed.extend(&outcome.committed);
        run.is_settled =
            outcome.end == End::Done || (outcome.end == End::Failed && run.committed.is_empty());
        let is_half_done = !run.is_settled && !run.committed.is_empty();
        self.scenes.count_if(is_half_done, Scene::StoppedHalfway);
        Ok(())
    }

    /// A run that is done may remove its table's later bundles, if all their rows were made from retracted blocks.
    fn note_removals(&mut self, id: RunNo, table: usize) {
        for bundle in self.runs[&id].bundles.last().map_or(BUNDLES, |it| it + 1)..BUNDLES {
            if self.is_removed(table, bundle) {
                self.tables[table].bundles[bundle] = None;
                self.runs.get_mut(&id).expect("it was accepted").removed.insert(bundle);
            }
        }
    }

    /// Whether this step has taken all of a bundle's rows, and those were made from retracted blocks.
    fn is_removed(&self, table: usize, bundle: usize) -> bool {
        let Table { names, bundles, .. } = &self.tables[table];
        let seen = names.last().and_then(|it| self.seen.get(it)?[bundle].as_ref());
        seen.is_some_and(|it| it.is_empty())
            && bundles[bundle]
                .as_ref()
                .is_some_and(|it| !it.rows.is_empty() && self.is_retracted(it, it.first_block()))
    }

    /// Whether a retraction that reaches back to the `first` block has taken the input of each arm that has given
    /// these rows any.
    fn is_retracted(&self, content: &Content, first: u32) -> bool {
        let Some(Making { function, inputs, .. }) = &content.making else {
            let read = &content.reads[0];
            let since = &self.tables[read.table].retractions[read.retractions..];
            return since.iter().any(|from| *from <= first.min(content.first_block()));
        };
        let is_gone = |it: &Input| it.1.rows.is_empty() || self.is_retracted(&it.1, first);
        inputs.iter().any(|it| self.is_retracted(&it.1, first))
            && (!matches!(function.shape, Shape::Union | Shape::Patch)
                || inputs.iter().all(is_gone))
    }
}
