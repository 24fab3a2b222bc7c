//! Runs that repeat an earlier one: redos, repairs, and updates that were begun before.
//!
//! None may change rows twice, or put an older function's rows in the place of a newer one's unasked.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::{Open, Opened};
use rebundle_model::schema::{Column, Columns};
use rebundle_model::table::TablePin;
use rebundle_model::{BundleSet, Problem, RunId, RunSeq, TableId, TableName, list_ranges};

use crate::ancestry::{self, Ancestry, Runs};
use crate::history::{Bases, History};
use crate::lineage::{self, Input, Marks};
use crate::records::{Content, Run, Table, TableKind};
use crate::store::Typed;
use crate::writers::{Recipe, Writer};
use crate::{Records, Result, columns, keys, mixtures, read, runs, stale, undo};

const ANOTHER_RUN: &str = "give `rebundle run` a function that makes the rows which you want";

/// The name that a run's target has now.
pub fn target(records: &dyn Records, id: &RunId) -> Result<TableName> {
    let table = read::table_with_id(records, read::run(records, id)?.opened.table)?;
    table.filter(|it| it.retired.is_none()).map(|it| it.name).ok_or_else(|| {
        Problem::conflict(format!("the table that run `{id}` wrote has been dropped or replaced"))
            .hint("name the table to write with `--into`")
    })
}

/// The table that a redo's function means by `name`, pinned under that name.
pub(crate) fn source(records: &dyn Records, redo: &Redo, name: &TableName) -> Result<TablePin> {
    let (id, origin) = (&redo.run, read::run(records, &redo.run)?);
    let (own, is_repair) = (origin.opened.table, redo.repair.is_some());
    let input = input_of(records, own, origin.opened.seq, name)?;
    let has_its_change = |table: &Table| {
        let held = read::partitions_in(records, table, table.version, &origin.bundles)?;
        let history = History::load(records, table.id)?;
        let marks = Marks::of(&history.marks(&held, Content::changed_by));
        let ancestry = Some(Ancestry::behind(records, &history, &history.bases(&held))?);
        let now =
            Input { name: name.clone(), id: table.id, version: table.version, marks, ancestry };
        Result::Ok(table.id == own || has_change_of(records, id, &now, &origin.bundles)?)
    };
    let has_its_change = |it: &Table| {
        if matches!(it.kind, TableKind::Target(_)) { has_its_change(it) } else { Ok(false) }
    };
    let mut table = None;
    if let Some(input) = &input {
        let read = read::table_with_id(records, input.id)?.filter(|it| it.retains(it.version));
        let now = input.table_now(records)?;
        // A copy that has taken its original's name can be repaired only from that original.
        let needs_original = is_repair
            && input.id != own
            && (stale::is_heir(records, own, input)?
                || now.as_ref().map_or(Ok(false), has_its_change)?);
        let has_changed = |read: &Table| {
            let now = Input { marks: Marks::of(&lineage::marks(records, read)?), ..input.clone() };
            Result::Ok(now.shared_with(input, &origin.bundles) != origin.bundles)
        };
        table = match (read, now) {
            (Some(read), _)
                if needs_original && read.retains(input.version) && has_its_change(&read)? =>
            {
                Some(Table { version: input.version, ..read })
            }
            // A change to a table that was then given up was meant to go.
            (Some(read), _) if needs_original && read.retired.is_some() && has_changed(&read)? => {
                if !read.retains(input.version) {
                    return Err(twice(redo, name));
                }
                Some(Table { version: input.version, ..read })
            }
            (Some(read), _) if needs_original => Some(read),
            (None, _) if needs_original => return Err(twice(redo, name)),
            (Some(Table { retired: Some(_), .. }), now) => now,
            (Some(read), Some(now)) if read.id != now.id && !is_repair => {
                return Err(Problem::conflict(format!(
                    "the `{name}` that run `{id}` read is `{}` now, and another table has its name",
                    read.name
                ))
                .hint("give `rebundle run` the function, with the source that you mean"));
            }
            (read, now) => read.or(now),
        };
    }
    let table = table.map_or_else(|| read::table(records, name), Ok)?;
    let mut pin = TablePin { name: name.clone(), ..table.pin() };
    // A `*` must stand for the same columns, which are not those that the run itself has added.
    if let (Some(_), Some(input), TableKind::Target(target), Columns::Target(columns)) =
        (&redo.repair, input.filter(|it| it.id == table.id), &table.kind, &mut pin.columns)
        && let Some(then) = target.schemas.iter().rfind(|it| it.since <= input.version)
    {
        columns.retain(|column| then.columns.iter().any(|it| it.id == column.id));
    }
    Ok(pin)
}

fn twice(redo: &Redo, name: &TableName) -> Problem {
    Problem::conflict(format!(
        "`{name}` now comes from what run `{}` made, and may have its change already, so a redo \
         would apply its function twice",
        redo.run
    ))
    .hint(match redo.repair {
        Some(_) => format!("the rows that it read are no longer retained; {ANOTHER_RUN}"),
        None => ANOTHER_RUN.into(),
    })
}

/// Whether some of `bundles` of a source were made from a run's rows, through whatever tables, or
/// from those of an earlier run that a rerun found unchanged. It is not so of the rows that it read.
fn has_change_of(
    records: &dyn Records,
    id: &RunId,
    now: &Input,
    bundles: &BundleSet,
) -> Result<bool> {
    let Run { opened: Opened { table, seq, .. }, digest, .. } = read::run(records, id)?;
    let Some(ancestry) = now.ancestry.as_ref().filter(|it| !it.made_from(table).is_empty()) else {
        return Ok(false);
    };
    let (history, then) =
        (History::load(records, table)?, input_of(records, table, seq, &now.name)?);
    let same = then.iter().map(|it| it.shared_with(now, bundles)).next().unwrap_or_default();
    let bundles = bundles.difference(&same);
    let mut before = Runs::new();
    for (run, its) in ancestry::runs_behind(records, &history, vec![(seq, bundles.clone())])? {
        before.insert(history.age(run), its);
    }
    let behind = ancestry.runs_behind(records, &history, &bundles)?;
    Ok(behind.iter().any(|(&run, its)| {
        let Some(recipe) = history.find(run).and_then(Writer::recipe) else { return run == seq };
        let mut pairs = recipe.inputs.iter().cartesian_product(&then);
        let is_alike = recipe.digest == digest
            || (run < seq
                && pairs.any(|(its_own, then)| !its_own.shared_with(then, its).is_empty()));
        let is_new = before.get(&history.age(run)).is_none_or(|it| !its.difference(it).is_empty());
        (history.find(seq).is_some() && history.have_one_origin(run, seq)) || (is_alike && is_new)
    }))
}

/// What a redo reads of a source. Refused if that has its origin's change already.
pub(crate) fn input(
    records: &dyn Records,
    redo: &Redo,
    pin: &TablePin,
    request: &Open,
) -> Result<Input> {
    let origin = read::run(records, &redo.run)?;
    let (own, is_repair) = (origin.opened.table, redo.repair.is_some());
    let then = input_of(records, own, origin.opened.seq, &pin.name)?;
    // That version was whole when it was first read, whatever has been undone since.
    let is_as_read =
        is_repair && then.is_some_and(|it| (it.id, it.version) == (pin.id, pin.version));
    let input = lineage::input(records, pin, &request.bundles, &request.target, is_as_read)?;
    // An update's own change is found in the basis, and its repair follows one that was checked.
    let has_its_change = match pin.id == own {
        true if !origin.builds_on_target() => true,
        true if is_repair => false,
        _ => has_change_of(records, &redo.run, &input, &request.bundles)?,
    };
    if has_its_change { Err(twice(redo, &pin.name)) } else { Ok(input) }
}

/// What a run read under a name. For a repair, it is what its origin read, if that is the same table.
fn input_of(
    records: &dyn Records,
    table: TableId,
    mut run: RunSeq,
    name: &TableName,
) -> Result<Option<Input>> {
    let mut found = None::<Input>;
    while let Some(writer) = records.find(&keys::writer(table, run))? {
        let is_same = |input: &Input| found.as_ref().is_none_or(|it| it.id == input.id);
        let input = lineage::inputs(records, &writer)?.into_iter().find(|it| it.name == *name);
        let input = input.filter(is_same);
        found = input.or(found);
        match writer.recipe().filter(|it| it.is_repair).and_then(|it| it.redo_of) {
            Some(origin) => run = origin,
            None => break,
        }
    }
    Ok(found)
}

/// Refuses a redo that would write the wrong table. Otherwise it gives the run that is redone, if
/// that wrote this one.
pub(crate) fn origin(
    records: &dyn Records,
    redo: &Redo,
    request: &Open,
    target: Option<&Table>,
    is_update: bool,
) -> Result<Option<RunSeq>> {
    let (id, name, origin) = (&redo.run, &request.target, read::run(records, &redo.run)?);
    let is_own = target.is_some_and(|it| it.id == origin.opened.table);
    if origin.rolls_back.is_some() {
        Err(Problem::invalid(format!("run `{id}` has no function to redo")).hint(ANOTHER_RUN))
    } else if !is_own && (redo.same_table || redo.repair.is_some()) {
        Err(Problem::conflict(format!("`{name}` is no longer the table that run `{id}` wrote"))
            .hint(format!("nothing was started; `rebundle table {name}` shows what it is now")))
    } else if is_update && !(is_own && origin.builds_on_target()) {
        Err(Problem::conflict(format!(
            "this redo would update `{name}` in place, which run `{id}` did not, and the rows may \
             have its change already"
        ))
        .hint("use `rebundle run` if that is meant"))
    } else if is_own {
        Ok(Some(origin.opened.seq))
    } else {
        refuse_to_copy_twice(records, id, &origin, request).map(|()| None)
    }
}

/// For an update that is redone into another table, and so still reads its own.
fn refuse_to_copy_twice(
    records: &dyn Records,
    id: &RunId,
    origin: &Run,
    redo: &Open,
) -> Result<()> {
    let table = read::table_with_id(records, origin.opened.table)?;
    let Some(table) = table.filter(|it| origin.builds_on_target() && it.retired.is_none()) else {
        return Ok(());
    };
    let history = History::load(records, table.id)?;
    let bases = history.bases_at(records, &table, table.version, &redo.bundles)?;
    let is_own = |run: &RunSeq| history.have_one_origin(*run, origin.opened.seq);
    let twice = bases.bundles(&redo.bundles, |basis| basis.iter().any(is_own));
    if twice.is_empty() {
        return Ok(());
    }
    let (name, blocks) = (&table.name, list_ranges(twice.ranges()));
    Err(Problem::conflict(format!(
        "run `{id}` has updated `{name}`, which this redo reads, so it would change blocks {blocks} twice"
    ))
    .hint(format!("roll `{id}` back first, or use `rebundle run` if twice is meant")))
}

/// A function run that is about to open on a table.
pub(crate) struct Newcomer<'a> {
    pub records: &'a dyn Records,
    pub table: &'a Table,
    pub request: &'a Open,
    pub recipe: &'a Recipe,
    pub redo: Option<&'a Redo>,
}

impl Newcomer<'_> {
    /// Reads nothing for a run that is neither an update nor a redo.
    pub fn check(&self) -> Result<()> {
        let Self { records, table, request, recipe, .. } = *self;
        if !recipe.is_update && self.redo.is_none() {
            return Ok(());
        }
        let history = &History::load(records, table.id)?;
        let bases = &history.bases_at(records, table, table.version, &request.bundles)?;
        if let Some(redo) = self.redo {
            // Runs of all tables are in one order.
            let origin = read::run(records, &redo.run)?.opened.seq;
            if let Some(holder) = &redo.repair {
                self.check_repair(history, bases, origin, holder)?;
            }
            // An update keeps the rows of other runs, and fails where it crosses one.
            if !recipe.is_update {
                self.spare_unfinished(history, bases, origin)?;
                if redo.spare_newer {
                    self.spare_newer(history, bases, origin)?;
                }
            }
        }
        if recipe.is_update { self.check_update(history, bases) } else { Ok(()) }
    }

    fn check_repair(
        &self,
        history: &History,
        bases: &Bases,
        origin: RunSeq,
        holder: &RunId,
    ) -> Result<()> {
        let (name, wanted) = (&self.table.name, &self.request.bundles);
        let again = format!("nothing was started; `rebundle verify {name}` says what to do now");
        if let Some(by) = history.undoer(origin) {
            let run = &history.get(origin).run;
            return Err(Problem::conflict(format!("run `{}` has undone `{run}`", by.run)).hint(
                format!("roll `{run}` back again, or run a function over those `--blocks`"),
            ));
        }
        let held_by = read::run(self.records, holder)?.opened;
        let made = wanted.intersection(&history.get(origin).bundles);
        let fit = bases.bundles(&made, |basis| {
            let age = |run: RunSeq| history.age(run);
            held_by.table == self.table.id
                && history
                    .origins(basis[0])
                    .take_while(|it| *it >= age(basis[0]))
                    .contains(&held_by.seq)
                && (self.recipe.is_update || age(basis[basis.len() - 1]) == age(origin))
        });
        let others = wanted.difference(&fit);
        if others.is_empty() {
            return Ok(());
        }
        let blocks = list_ranges(others.ranges());
        let message = format!("blocks {blocks} of `{name}` are not as run `{holder}` left them");
        Err(Problem::conflict(message).hint(again))
    }

    /// The redo would supersede a fix that is on its way, or hide that one has stopped.
    fn spare_unfinished(&self, history: &History, bases: &Bases, origin: RunSeq) -> Result<()> {
        let own = self.request.seq.unwrap_or(RunSeq(u64::MAX));
        let newer =
            history.standing().take_while(|(it, _)| history.age(it.seq) > history.age(origin));
        for (writer, recipe) in newer.filter(|(it, _)| it.seq < own) {
            // An update cannot go on until the rows that it reads are repaired.
            if self.is_alike(history, writer.seq) || (recipe.is_update && self.recipe.is_repair) {
                continue;
            }
            let shared = writer.bundles.intersection(&self.request.bundles);
            let written = bases.bundles(&shared, |basis| history.accounts_for(basis, writer.seq));
            let (run, left) = (&writer.run, shared.difference(&written));
            if left.is_empty() {
                continue;
            }
            let (_, progress) = runs::load(self.records, run)?;
            let redo = format!("`rebundle redo {run} {}`", left.as_options());
            let hint = match (progress.closed, progress.first_swap) {
                (true, None) => continue,
                (true, Some(_)) => format!("finish it with {redo}, or roll it back"),
                (false, _) => "wait for it, or if it has stopped, resume or close it".into(),
            };
            let (name, blocks) = (&self.table.name, list_ranges(left.ranges()));
            return Err(Problem::conflict(format!(
                "the newer run `{run}` has yet to write blocks {blocks} of `{name}`, and this redo \
                 would take its place"
            ))
            .hint(hint));
        }
        Ok(())
    }

    fn spare_newer(&self, history: &History, bases: &Bases, origin: RunSeq) -> Result<()> {
        let is_newer = |run: &RunSeq| {
            history.age(*run) > history.age(origin)
                && history.undoer(*run).is_none()
                && !self.is_alike(history, *run)
        };
        let Some(newest) = bases.by_run().into_keys().rfind(is_newer) else { return Ok(()) };
        let taken = bases.bundles(&self.request.bundles, |basis| basis.iter().any(is_newer));
        let (name, blocks) = (&self.table.name, list_ranges(taken.ranges()));
        Err(Problem::conflict(format!(
            "this redo would replace the rows of newer runs, such as `{}`, in blocks {blocks} of \
             `{name}`",
            history.get(newest).run
        ))
        .hint("leave those `--blocks` out, or to replace them, name them without `--spare-newer`"))
    }

    fn check_update(&self, history: &History, bases: &Bases) -> Result<()> {
        let Self { records, table, recipe, .. } = *self;
        self.refuse_while_half_repaired(history, bases)?;
        let mut updates = bases.by_run();
        updates.retain(|run, _| history.recipe(*run).is_update);
        // A repair that is done may stand in for an update that is not.
        let subject = |run| if recipe.is_repair { run } else { history.age(run) };
        let subjects = updates.keys().map(|it| &history.get(subject(*it)).run);
        let loaded = runs::load_many(records, subjects)?;
        let parts = self.parts_of_stopped_updates(history)?;
        for (seq, bundles) in updates.iter().rev() {
            let seq = &subject(*seq);
            let id = &history.get(*seq).run;
            let (run, progress) = &loaded[id];
            let has_stopped = progress.settled < run.bundles.len();
            let is_redone = recipe.redo_of.is_some_and(|it| history.have_one_origin(it, *seq));
            let is_repeated = !recipe.is_repair
                && (parts.contains(seq)
                    || (run.digest == recipe.digest && recipe.redo_of.is_some()));
            if is_redone || is_repeated {
                let hint = match recipe.redo_of {
                    Some(_) => {
                        "leave those `--blocks` out, or use `rebundle run` if twice is meant"
                    }
                    None => {
                        "leave those `--blocks` out, or roll that run back first. If twice is meant, \
                         finish the update, and then change the function's text, if only by a comment"
                    }
                };
                let (name, blocks) = (&table.name, list_ranges(bundles.ranges()));
                return Err(Problem::conflict(format!(
                    "run `{id}` has updated `{name}` in the same way, so this would change blocks \
                     {blocks} twice"
                ))
                .hint(hint));
            }
            if has_stopped {
                self.refuse_while_unfinished(history, run)?;
            }
        }
        Ok(())
    }

    /// A stopped update and those that were run on just what it left are one update, whatever their
    /// texts. Of any that this function was a part of, these are the first part and its own. Another
    /// function's part may be an unrelated update, under which the first has yet to be applied.
    fn parts_of_stopped_updates(&self, history: &History) -> Result<BTreeSet<RunSeq>> {
        let is_own = |it: &&Writer| history.recipe(it.seq).digest == self.recipe.digest;
        let mut found = BTreeSet::new();
        if !history.updates().any(|it| is_own(&it)) {
            return Ok(found);
        }
        let loaded = runs::load_many(self.records, history.updates().map(|it| &it.run))?;
        for (id, (run, progress)) in &loaded {
            if progress.first_swap.is_none() || progress.settled == run.bundles.len() {
                continue;
            }
            let (seq, written) = (run.opened.seq, undo::reach(self.records, id, run, progress)?);
            let finishes = |it: &Writer| {
                it.seq > seq
                    && it.bundles.intersects(&run.bundles)
                    && !it.bundles.intersects(&written)
            };
            let parts = history.updates().filter(|it| it.seq == seq || finishes(it)).collect_vec();
            if parts.iter().any(is_own) {
                found
                    .extend(parts.iter().filter(|it| it.seq == seq || is_own(it)).map(|it| it.seq));
            }
        }
        Ok(found)
    }

    fn is_alike(&self, history: &History, run: RunSeq) -> bool {
        let (own, other) = (self.recipe, history.recipe(run));
        let names = |it: &Input| it.name.clone();
        own.redo_of.is_some_and(|origin| history.have_one_origin(origin, run))
            || (own.digest == other.digest
                && own.inputs.iter().map(names).eq(other.inputs.iter().map(names)))
    }

    /// A repair has taken the rows back to before an update, and any other would hide that they lack it.
    fn refuse_while_half_repaired(&self, history: &History, bases: &Bases) -> Result<()> {
        let Self { records, table, recipe, .. } = *self;
        if recipe.is_repair {
            return Ok(());
        }
        let mut leftovers = mixtures::leftovers(records, history, bases, table.version)?;
        leftovers.retain(|it| {
            let is_its_rest = self.is_alike(history, it.run)
                && self.request.bundles.difference(&it.bundles).is_empty();
            it.is_of_an_update(history) && !is_its_rest
        });
        for leftover in leftovers.iter().rev() {
            let id = &history.get(history.age(leftover.run)).run;
            let (run, progress) = runs::load(records, id)?;
            let lost = leftover.bundles.intersection(&undo::reach(records, id, &run, &progress)?);
            let Some(top) = lost.iter().next().map(|it| bases.of(it)[0]) else { continue };
            let lost = bases.bundles(&lost, |basis| basis[0] == top);
            if history.recipe(top).is_repair {
                let (name, blocks) = (&table.name, list_ranges(lost.ranges()));
                let TableKind::Target(target) = &table.kind else {
                    panic!("a run wrote to a source")
                };
                let is_added =
                    |it: &&Column| columns::named(&run.opened.columns, &it.name).is_none();
                let added = target.columns().iter().filter(is_added);
                let nulls = added.flat_map(|it| shlex::try_quote(&it.name));
                let nulls = nulls.map(|it| format!(" --null-if-missing {it}")).join("");
                return Err(Problem::conflict(format!(
                    "blocks {blocks} of `{name}` are half repaired, and lack the change of run `{id}`"
                ))
                .hint(format!(
                    "first go on with `rebundle redo {id} --repair {} --allow-shrink {}{nulls}`",
                    history.get(top).run,
                    lost.as_options()
                )));
            }
        }
        Ok(())
    }

    /// A mended function has another digest, so nothing may build on a part of an update.
    fn refuse_while_unfinished(&self, history: &History, update: &Run) -> Result<()> {
        let Self { records, table, .. } = *self;
        let bases = history.bases_at(records, table, table.version, &update.bundles)?;
        let leftovers = mixtures::leftovers(records, history, &bases, table.version)?;
        let own = leftovers.iter().find(|it| it.run == update.opened.seq);
        own.map_or(Ok(()), |it| Err(it.refusal(history, &table.name)))
    }
}
