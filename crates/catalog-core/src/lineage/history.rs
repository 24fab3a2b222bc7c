//! Which of a table's runs stand, and which of them lie behind a bundle's rows.
//!
//! Neither is stored. Undoing, the marks of stale and half-rewritten blocks, `publish` and `redo`
//! all ask here.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;
use rebundle_model::table::TableVersion;
use rebundle_model::{BlockRange, BundleId, BundleSet, RunId, RunSeq, TableId};

use crate::lineage::sets::{covered, grouped, spans, united};
use crate::state::keys;
use crate::state::marks::{MarkMap, overlap};
use crate::state::records::Table;
use crate::state::remakes::Remade;
use crate::state::store::Typed;
use crate::state::summaries::{self, Extent};
use crate::state::writers::{Act, Recipe, Writer, is_one_function};
use crate::{Records, Result};

#[derive(Clone)]
pub struct History {
    pub table: TableId,
    writers: Arc<BTreeMap<RunSeq, Writer>>,
    /// The function runs by [`Self::age`], newest first. A repair comes just before its origin.
    functions: Arc<[RunSeq]>,
    /// For each update, the runs whose rows it read.
    beneath: Arc<BTreeMap<RunSeq, MarkMap>>,
    /// The recipes of the remakes among those.
    remade: Arc<BTreeMap<RunSeq, Vec<RunSeq>>>,
    /// For each update that has committed, the version from which its table was partly updated.
    begun: Arc<BTreeMap<RunSeq, TableVersion>>,
    /// Undos that have settled no job. They have told nobody anything, and may never go on, so they
    /// count only for their own jobs.
    idle: BTreeSet<RunSeq>,
    /// For each run that does not stand, the newest undo that covers it.
    undoers: BTreeMap<RunSeq, RunSeq>,
    /// An undo that is yet to open.
    planned: Option<RunSeq>,
}

/// From blocks to the runs behind their rows: the maker, then the run beneath each update, down to
/// one that wrote them whole.
pub(crate) struct Bases {
    /// Users' runs. A remake's recipe stands in its place.
    runs: RangeMap<u64, Vec<RunSeq>>,
    /// With the remakes themselves, which know what was read.
    makers: RangeMap<u64, Vec<RunSeq>>,
    /// For each rerun, the bundles that remakes have made beside it.
    beside: BTreeMap<RunSeq, BundleSet>,
}

impl History {
    /// Also of a purged table. It is empty for an import.
    pub fn load(records: &dyn Records, table: TableId) -> Result<Self> {
        let writers = records.all(keys::writers_after(table, RunSeq(0)))?;
        let writers: BTreeMap<_, _> = writers.into_iter().map(|it| (it.seq, it)).collect();
        let undos = || writers.values().filter(|it| it.recipe().is_none());
        let progress = records.find_many(undos().map(|it| keys::progress(&it.run)))?;
        let idle = undos().zip(progress).filter(|(_, its)| its.is_none_or(|it| it.settled == 0));
        let idle = idle.map(|(undo, _)| undo.seq).collect();
        let updates = || writers.values().filter(|it| it.recipe().is_some_and(|it| it.is_update));
        let progress = records.find_many(updates().map(|it| keys::progress(&it.run)))?;
        let begun =
            updates().zip(progress).filter_map(|(it, its)| Some((it.seq, its?.first_swap?)));
        let begun = Arc::new(begun.collect());
        let own_rows = |it: &Writer| {
            Some((it.seq, it.inputs().iter().find(|input| input.id == table)?.marks.map()))
        };
        let beneath: BTreeMap<_, _> = updates().filter_map(own_rows).collect();
        let remade = updates().filter_map(Writer::recipe).flat_map(|it| &it.builds_on);
        let remade = Arc::new(remade.map(|it| (it.by, it.recipe.clone())).collect());
        let undoers = undoers(writers.values(), &idle);
        let mut functions: Vec<_> =
            writers.values().rev().filter(|it| it.recipe().is_some()).map(|it| it.seq).collect();
        let (writers, beneath) = (writers.into(), beneath.into());
        let history = Self {
            table,
            writers,
            functions: Arc::default(),
            beneath,
            remade,
            begun,
            idle,
            undoers,
            planned: None,
        };
        functions.sort_by_cached_key(|it| Reverse(history.age(*it)));
        Ok(Self { functions: functions.into(), ..history })
    }

    /// The function runs that stood when `run`, into any table, was opened. Newest first.
    pub(crate) fn standing_before(&self, run: RunSeq) -> impl Iterator<Item = &Writer> {
        let undone = undoers(self.writers.range(..run).map(|(_, writer)| writer), &self.idle);
        self.functions_before(run).filter(move |it| !undone.contains_key(&it.seq))
    }

    /// Undone ones too. Newest first.
    pub(crate) fn functions_before(&self, run: RunSeq) -> impl Iterator<Item = &Writer> {
        self.writers.range(..run).rev().map(|(_, writer)| writer).filter(|it| it.recipe().is_some())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.writers.is_empty()
    }

    /// Each run's place in the order.
    pub(crate) fn places(&self) -> BTreeMap<&RunId, RunSeq> {
        self.writers.values().map(|it| (&it.run, it.seq)).collect()
    }

    /// As it would be with an undo that is yet to open.
    pub(crate) fn with(mut self, undo: Writer) -> Self {
        self.planned = Some(undo.seq);
        Arc::make_mut(&mut self.writers).insert(undo.seq, undo);
        self.undoers = undoers(self.writers.values(), &self.idle);
        self
    }

    /// Notes that a run has settled a job.
    pub(crate) fn take_effect(&mut self, run: RunSeq) {
        if self.idle.remove(&run) {
            self.undoers = undoers(self.writers.values(), &self.idle);
        }
    }

    /// As the jobs of this run see it.
    pub(crate) fn seen_by(&self, run: RunSeq) -> Cow<'_, Self> {
        let mut seen = Cow::Borrowed(self);
        if self.idle.contains(&run) {
            seen.to_mut().take_effect(run);
        }
        seen
    }

    pub fn get(&self, run: RunSeq) -> &Writer {
        &self.writers[&run]
    }

    pub fn find(&self, run: RunSeq) -> Option<&Writer> {
        self.writers.get(&run)
    }

    pub(crate) fn recipe(&self, run: RunSeq) -> &Recipe {
        self.get(run).recipe().expect("only a function makes rows")
    }

    /// The rollback or restore by which a run, of any kind, is now undone.
    pub fn undoer(&self, run: RunSeq) -> Option<&Writer> {
        self.undoers.get(&run).map(|by| self.get(*by))
    }

    /// The function runs that are not undone, by [`Self::age`], newest first.
    pub fn standing(&self) -> impl Iterator<Item = (&Writer, &Recipe)> {
        let standing = self.functions.iter().filter(|it| !self.undoers.contains_key(it));
        standing.map(|it| (self.get(*it), self.recipe(*it)))
    }

    /// Undone ones too.
    pub(crate) fn updates(&self) -> impl Iterator<Item = &Writer> {
        self.beneath.keys().map(|it| self.get(*it))
    }

    pub fn standing_in(&self, bundle: BundleId) -> impl Iterator<Item = (&Writer, &Recipe)> {
        self.standing().filter(move |(writer, _)| writer.bundles.contains(bundle))
    }

    /// The run whose rows an update read in a bundle.
    pub(crate) fn beneath(&self, update: RunSeq, bundle: BundleId) -> Option<RunSeq> {
        self.beneath.get(&update)?.get(&bundle.first_block()).copied().map(RunSeq)
    }

    /// None unless that is a remake whose rows an update has read.
    pub(crate) fn recipe_of_remake(&self, run: RunSeq) -> Option<&[RunSeq]> {
        self.remade.get(&run).map(Vec::as_slice)
    }

    /// The runs whose rows an update read among `bundles`, and where.
    pub(crate) fn read_by(&self, update: RunSeq, bundles: &BundleSet) -> Vec<(RunSeq, BundleSet)> {
        let marks = self.beneath.get(&update).into_iter().flat_map(RangeMap::iter);
        let parts =
            marks.map(|(span, run)| (RunSeq(*run), covered([span.clone()]).intersection(bundles)));
        parts.filter(|(_, its)| !its.is_empty()).collect()
    }

    /// A function run, then the one that it redoes, and so on.
    pub(crate) fn origins(&self, run: RunSeq) -> impl Iterator<Item = RunSeq> {
        std::iter::successors(Some(run), |it| self.recipe(*it).redo_of)
    }

    pub(crate) fn first_origin(&self, run: RunSeq) -> RunSeq {
        self.origins(run).last().unwrap_or(run)
    }

    /// Whether two function runs are one run, or redos of one.
    pub(crate) fn have_one_origin(&self, a: RunSeq, b: RunSeq) -> bool {
        self.first_origin(a) == self.first_origin(b)
    }

    /// The runs that a redo stands in for, and that have been undone since it was sent. A redo of a
    /// run that was undone already is meant to bring its rows back. So to undo that run once more
    /// is refused where the redo has rows, and otherwise leaves the redo alone.
    pub(crate) fn undone_origins(&self, redo: RunSeq) -> impl Iterator<Item = &Writer> {
        let sent = self.age(redo);
        let is_undone = move |it: &RunSeq| {
            self.undoer(*it).is_some_and(|by| {
                by.seq > sent && (self.planned == Some(by.seq) || !self.is_undone_before(*it, sent))
            })
        };
        self.origins(sent).skip(1).filter(is_undone).map(|it| self.get(it))
    }

    /// By an undo that still stands.
    fn is_undone_before(&self, run: RunSeq, later: RunSeq) -> bool {
        let covers = |it: &Writer| match it.act {
            Act::Function(_) => false,
            Act::Rollback(undone) => undone == run,
            Act::Restore(to) => to < run,
        };
        let stands = |seq| !self.undoers.contains_key(seq) && !self.idle.contains(seq);
        // A redo may have reserved its place before its origin did.
        run < later && self.writers.range(run..later).any(|(seq, it)| covers(it) && stands(seq))
    }

    /// How new a function run's rows are. A repair's are as old as those that it made again, and a
    /// remake's as its recipe.
    pub(crate) fn age(&self, run: RunSeq) -> RunSeq {
        let run = self.recipe_of_remake(run).map_or(run, |recipe| recipe[0]);
        let origin = |it: &RunSeq| self.find(*it)?.recipe().filter(|it| it.is_repair)?.redo_of;
        std::iter::successors(Some(run), origin).last().unwrap_or(run)
    }

    /// The bundles of a function run whose rows have neither its change nor a newer run's that takes
    /// its place. Only another update takes the place of an update.
    pub(crate) fn missed_by(&self, run: RunSeq, bases: &Bases) -> BundleSet {
        let succeeds = |it: &RunSeq| {
            self.age(*it) >= self.age(run) && !self.has_crossed(self.age(*it), self.age(run))
        };
        let missed = bases.bundles(&self.get(run).bundles, |basis| {
            let successors =
                if self.recipe(run).is_update { basis } else { &basis[basis.len() - 1..] };
            !basis.contains(&run) && !successors.iter().any(succeeds)
        });
        missed.difference(&self.twinned(run, bases, &missed))
    }

    /// Whether an update with another function was sent before `other` had changed anything, and so
    /// cannot have been meant to finish it.
    fn has_crossed(&self, update: RunSeq, other: RunSeq) -> bool {
        let read = self.recipe(update).inputs.iter().find(|it| it.id == self.table);
        !self.have_one_function(update, other)
            && read.zip(self.begun.get(&other)).is_some_and(|(read, begun)| read.version < *begun)
    }

    fn have_one_function(&self, run: RunSeq, other: RunSeq) -> bool {
        is_one_function(&self.recipe(run).digest, &self.recipe(other).digest)
    }

    /// The run in a basis that has applied the function of `update` since that one `read` its rows.
    pub(crate) fn twin(&self, update: RunSeq, read: RunSeq, basis: &[RunSeq]) -> Option<&Writer> {
        let mut since = basis.iter().take_while(|it| self.age(**it) > self.age(read));
        let twin = since.find(|it| self.have_one_function(**it, update));
        twin.map(|it| self.get(*it))
    }

    /// Those of `bundles` in which an update has a [`Self::twin`].
    pub(crate) fn twinned(&self, update: RunSeq, bases: &Bases, bundles: &BundleSet) -> BundleSet {
        united(self.read_by(update, bundles).into_iter().map(|(read, part)| {
            bases.bundles(&part, |basis| self.twin(update, read, basis).is_some())
        }))
    }

    /// Marks each bundle with the place in the order of one of the runs in its content.
    pub(crate) fn marks(&self, held: &[Extent], run: fn(&Extent) -> &RunId) -> MarkMap {
        let (places, present) = (self.places(), held.iter().filter(|it| it.by.made.is_some()));
        let place = |it: &Extent| it.remake_named(run(it)).unwrap_or_else(|| places[run(it)]);
        present.map(|it| (it.blocks.start..it.blocks.end, place(it).0)).collect()
    }

    pub(crate) fn bases(&self, held: &[Extent]) -> Bases {
        let remade = held.iter().filter_map(Extent::remade).map(|it| (it.by, it)).collect();
        let beside = held.iter().flat_map(|it| {
            let reruns = it.remade().into_iter().flat_map(|it| &it.beside);
            reruns.map(|rerun| (it.blocks.start..it.blocks.end, *rerun))
        });
        Bases {
            beside: grouped(beside),
            ..self.bases_with(self.marks(held, Extent::maker), &remade)
        }
    }

    /// A remake among the `makers` themselves is not replaced by its recipe.
    pub(crate) fn bases_of(&self, makers: MarkMap) -> Bases {
        self.bases_with(makers, &BTreeMap::new())
    }

    fn bases_with(&self, makers: MarkMap, remade: &BTreeMap<RunSeq, &Remade>) -> Bases {
        let tops = makers.into_iter().map(|(blocks, maker)| (blocks, vec![RunSeq(maker)]));
        let (mut bases, mut pending) = (RangeMap::new(), tops.collect::<Vec<_>>());
        while let Some((blocks, basis)) = pending.pop() {
            let lowest = basis[basis.len() - 1];
            let read = self.beneath.get(&lowest).into_iter().flat_map(|it| it.overlapping(&blocks));
            for (part, older) in read {
                pending.push((overlap(part, &blocks), [&basis[..], &[RunSeq(*older)]].concat()));
            }
            // The longer ones come later, and take their parts of this.
            bases.insert(blocks, basis);
        }
        let of_users = |run: &RunSeq| {
            let recipe = remade.get(run).map(|it| &it.recipe[..]).or(self.recipe_of_remake(*run));
            recipe.map_or(vec![*run], <[_]>::to_vec)
        };
        let runs =
            bases.iter().map(|(it, basis)| (it.clone(), basis.iter().flat_map(of_users).collect()));
        Bases { runs: runs.collect(), makers: bases, beside: BTreeMap::new() }
    }

    /// Of those of `bundles` that the table had at `version`.
    pub(crate) fn bases_at(
        &self,
        records: &dyn Records,
        table: &Table,
        version: TableVersion,
        bundles: &BundleSet,
    ) -> Result<Bases> {
        Ok(self.bases(&summaries::at(records, table, version, bundles)?))
    }
}

impl Bases {
    /// The run or remake that wrote each range's rows whole.
    pub fn lowest_makers(&self) -> impl Iterator<Item = (BlockRange, RunSeq)> {
        self.makers
            .iter()
            .map(|(&Range { start, end }, all)| (BlockRange { start, end }, all[all.len() - 1]))
    }

    pub fn made_beside(&self) -> &BTreeMap<RunSeq, BundleSet> {
        &self.beside
    }

    pub fn of(&self, bundle: BundleId) -> &[RunSeq] {
        self.runs.get(&bundle.first_block()).map_or(&[], Vec::as_slice)
    }

    /// In block order, and cut to fit. No basis is empty.
    pub fn within(&self, blocks: Range<u64>) -> impl Iterator<Item = (Range<u64>, &[RunSeq])> {
        let parts = self.runs.overlapping(blocks.clone());
        parts.map(move |(part, basis)| (overlap(part, &blocks), &basis[..]))
    }

    /// Those of `among` that have rows, with a basis that `counts`.
    pub fn bundles(&self, among: &BundleSet, counts: impl Fn(&[RunSeq]) -> bool) -> BundleSet {
        let parts = spans(among).flat_map(|blocks| self.within(blocks));
        covered(parts.filter(|(_, basis)| counts(basis)).map(|it| it.0))
    }

    /// Each run that is in a basis, and where.
    pub fn by_run(&self) -> BTreeMap<RunSeq, BundleSet> {
        by_run(&self.runs)
    }

    /// Likewise, but with each remake in the place of its recipe.
    pub fn by_maker(&self) -> BTreeMap<RunSeq, BundleSet> {
        by_run(&self.makers)
    }
}

fn by_run(bases: &RangeMap<u64, Vec<RunSeq>>) -> BTreeMap<RunSeq, BundleSet> {
    grouped(bases.iter().flat_map(|(span, basis)| basis.iter().map(|run| (span.clone(), *run))))
}

/// A run stands unless a standing undo covers it. A rollback covers its subject, and a restore all
/// that came after its subject. A repair goes with its origin instead, since the rows beneath it are
/// damaged. `writers` are oldest first.
fn undoers<'a>(
    writers: impl DoubleEndedIterator<Item = &'a Writer> + Clone,
    idle: &BTreeSet<RunSeq>,
) -> BTreeMap<RunSeq, RunSeq> {
    let (mut undoers, mut restore) = (BTreeMap::new(), None::<(RunSeq, RunSeq)>);
    for &Writer { seq, ref act, .. } in writers.clone().rev() {
        let is_repair = matches!(act, Act::Function(recipe) if recipe.is_repair);
        if let Some((_, by)) = restore.filter(|(to, _)| *to < seq && !is_repair) {
            let undoer = undoers.entry(seq).or_insert(by);
            *undoer = by.max(*undoer);
        }
        match *act {
            _ if undoers.contains_key(&seq) || idle.contains(&seq) => {}
            Act::Function(_) => {}
            Act::Rollback(undone) => _ = undoers.entry(undone).or_insert(seq),
            Act::Restore(to) => restore = Some((to, seq)),
        }
    }
    for writer in writers {
        let origin = writer.recipe().filter(|it| it.is_repair).and_then(|it| it.redo_of);
        if let Some(&by) = origin.and_then(|it| undoers.get(&it)) {
            undoers.entry(writer.seq).or_insert(by);
        }
    }
    undoers
}
