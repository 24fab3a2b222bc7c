//! Runs that repeat an earlier one: redos, and updates that were begun before.
//!
//! None may change rows twice, or put an older function's rows in the place of a newer one's unasked.

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::Open;
use rebundle_model::{Problem, RunId, RunSeq, TableName, list_ranges};

use crate::lineage::half_rewritten::{self, Leftover};
use crate::lineage::history::{Bases, History};
use crate::lineage::likeness::Likeness;
use crate::lineage::pinned::Pinned;
use crate::lineage::reach;
use crate::lineage::rows::Rows;
use crate::state::marks::{self, Input};
use crate::state::records::{Run, Table};
use crate::state::store::Typed;
use crate::state::writers::{Recipe, Writer, hashes, is_one_build, is_one_function};
use crate::state::{keys, load};
use crate::{Records, Result};

pub(crate) const ANOTHER_RUN: &str =
    "give `rebundle run` a function that makes the rows which you want";

/// The name that a run's target has now.
pub fn target(records: &dyn Records, id: &RunId) -> Result<TableName> {
    let run = load::run(records, id)?;
    if run.diff.is_some() {
        return Err(Problem::invalid(format!("run `{id}` is a diff, and wrote no table"))
            .hint("give `rebundle run` the same arguments, without `--diff`"));
    }
    let table = load::table_with_id(records, run.opened.table)?;
    table.filter(|it| it.retired.is_none()).map(|it| it.name).ok_or_else(|| {
        Problem::conflict(format!("the table that run `{id}` wrote has been dropped or replaced"))
            .hint("name the table to write with `--into`")
    })
}

/// Each hash that a function is known by. A redo's own may not be its origin's, since a later
/// release may give one text another lock.
pub(crate) fn digests(
    records: &dyn Records,
    redo: Option<&Redo>,
    request: &Open,
    others: &[String],
) -> Result<Vec<String>> {
    let Some(redo) = redo else { return Ok(others.to_vec()) };
    let origin = load::run(records, &redo.run)?.digest;
    let own = hashes(&origin).chain(hashes(&request.digest)).map(String::from);
    Ok(own.chain(others.iter().cloned()).collect())
}

pub(crate) fn redone(records: &dyn Records, Redo { run: id, .. }: &Redo) -> Result<Run> {
    let run = load::run(records, id)?;
    let (is_undo, is_diff) = (run.rolls_back.is_some(), run.diff.is_some());
    if is_undo || is_diff || run.repairs.is_some() || run.remakes.is_some() {
        let problem = Problem::invalid(format!("run `{id}` has no function to redo"));
        return Err(problem.hint(ANOTHER_RUN));
    }
    Ok(run)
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
    let (id, name, origin) = (&redo.run, &request.target, redone(records, redo)?);
    let is_own = target.is_some_and(|it| it.id == origin.opened.table);
    if !is_own && redo.same_table {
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
    let table = load::table_with_id(records, origin.opened.table)?;
    let Some(table) = table.filter(|it| origin.builds_on_target() && it.retired.is_none()) else {
        return Ok(());
    };
    let Rows { history, bases, .. } = Pinned::now(records, &table).rows(&redo.bundles)?;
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
    pub other_digests: &'a [String],
}

impl Newcomer<'_> {
    /// Reads no history for a run that is neither an update nor a redo, and has not been overtaken.
    pub fn check(&self) -> Result<()> {
        let Self { records, table, request, recipe, .. } = *self;
        self.refuse_behind_a_redo()?;
        let table = &Pinned::now(records, table);
        half_rewritten::refuse_to_leave_behind(table, recipe, &request.bundles)?;
        if !recipe.is_update && self.redo.is_none() {
            return Ok(());
        }
        let rows @ Rows { history, bases, .. } = &table.rows(&request.bundles)?;
        // An update keeps the rows of other runs, and fails where it crosses one.
        let Some(redo) = self.redo.filter(|_| !recipe.is_update) else {
            return self.check_update(rows);
        };
        // Runs of all tables are in one order.
        let origin = load::run(records, &redo.run)?.opened.seq;
        self.spare_unfinished(history, bases, origin)?;
        if redo.spare_newer { self.spare_newer(history, bases, origin) } else { Ok(()) }
    }

    /// A redo that was sent later may have been accepted while this run was being checked. It could
    /// not spare this run then, and would supersede it with an older function's rows.
    fn refuse_behind_a_redo(&self) -> Result<()> {
        let Self { records, table, request, .. } = *self;
        let Some(own) = request.seq else { return Ok(()) };
        for later in records.all(keys::writers_after(table.id, own))? {
            let Some(redo) = later.recipe().filter(|it| !it.is_repair && !it.is_update) else {
                continue;
            };
            let shared = later.bundles.intersection(&request.bundles);
            let (origin, seq) = match (redo.redo_of, &redo.redo_from) {
                _ if shared.is_empty() => continue,
                (Some(seq), _) => (records.require(&keys::writer(table.id, seq))?.run, seq),
                (None, Some(id)) => (id.clone(), load::run(records, id)?.opened.seq),
                (None, None) => continue,
            };
            let history = History::load(records, table.id)?;
            if history.age(seq) < own
                && history.undoer(later.seq).is_none()
                && !self.alike(&history, is_one_build)?(later.seq)
            {
                let run = &later.run;
                let (name, blocks) = (&table.name, list_ranges(shared.ranges()));
                return Err(Problem::conflict(format!(
                    "run `{run}` has redone the older run `{origin}` since this one was sent, and \
                     would take its place in blocks {blocks} of `{name}`"
                ))
                .hint("nothing was started; submit this run again to overwrite it"));
            }
        }
        Ok(())
    }

    /// The redo would supersede a fix that is on its way, or hide that one has stopped.
    fn spare_unfinished(&self, history: &History, bases: &Bases, origin: RunSeq) -> Result<()> {
        let own = self.request.seq.unwrap_or(RunSeq(u64::MAX));
        let is_alike = self.alike(history, is_one_build)?;
        let newer =
            history.standing().take_while(|(it, _)| history.age(it.seq) > history.age(origin));
        for (writer, _) in newer.filter(|(it, _)| it.seq < own) {
            if is_alike(writer.seq) {
                continue;
            }
            let shared = writer.bundles.intersection(&self.request.bundles);
            let written = bases.bundles(&shared, |_| true);
            let written = written.difference(&history.missed_by(writer.seq, bases));
            let (run, left) = (&writer.run, shared.difference(&written));
            if left.is_empty() {
                continue;
            }
            let (_, progress) = load::run_and_progress(self.records, run)?;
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
        let is_alike = self.alike(history, is_one_build)?;
        let is_newer = |run: &RunSeq| {
            history.age(*run) > history.age(origin)
                && history.undoer(*run).is_none()
                && !is_alike(*run)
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

    fn check_update(&self, rows @ Rows { history, bases, .. }: &Rows) -> Result<()> {
        let Self { records, table, recipe, request, .. } = *self;
        // A repair may have taken the rows back to before an update, and any other would hide that they lack it.
        let is_alike = self.alike(history, is_one_function)?;
        let is_its_rest =
            |it: &Leftover| is_alike(it.run) && request.bundles.difference(&it.bundles).is_empty();
        half_rewritten::refuse_while_half_repaired(rows, is_its_rest)?;
        let mut updates = bases.by_run();
        updates.retain(|run, _| history.recipe(*run).is_update);
        // A repair that is done may stand in for an update that is not.
        let subject = |run| history.age(run);
        let subjects = updates.keys().map(|it| &history.get(subject(*it)).run);
        let loaded = load::runs(records, subjects)?;
        let parts = self.parts_of_stopped_updates(history)?;
        for (seq, bundles) in updates.iter().rev() {
            let seq = &subject(*seq);
            let id = &history.get(*seq).run;
            let (run, progress) = &loaded[id];
            let has_stopped = progress.settled < run.bundles.len();
            let is_redone = recipe.redo_of.is_some_and(|it| history.have_one_origin(it, *seq));
            let is_same = self.has_function(&run.digest);
            // Where its origin came on top of that very run, twice was meant.
            let is_more_often = |origin| {
                let then = history.bases_of(marks::marked(bundles, origin));
                then.bundles(bundles, |basis| {
                    basis.iter().any(|it| history.have_one_origin(*it, *seq))
                }) != *bundles
            };
            let is_repeated =
                parts.contains(seq) || (is_same && recipe.redo_of.is_some_and(is_more_often));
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
            // A mended function has another digest, so nothing may build on a part of an update.
            if has_stopped
                && let Some(own) = half_rewritten::leftovers(&rows.others(&run.bundles)?)?
                    .iter()
                    .find(|it| it.run == *seq)
            {
                return Err(own.refusal(rows)?);
            }
        }
        Ok(())
    }

    /// A stopped update and those that were run on just what it left are one update, whatever their
    /// texts. Of any that this function was a part of, these are the first part and its own. Another
    /// function's part may be an unrelated update, under which the first has yet to be applied.
    fn parts_of_stopped_updates(&self, history: &History) -> Result<BTreeSet<RunSeq>> {
        let is_own = |it: &&Writer| self.has_function(&history.recipe(it.seq).digest);
        let mut found = BTreeSet::new();
        if !history.updates().any(|it| is_own(&it)) {
            return Ok(found);
        }
        let loaded = load::runs(self.records, history.updates().map(|it| &it.run))?;
        for (id, (run, progress)) in &loaded {
            if progress.first_swap.is_none() || progress.settled == run.bundles.len() {
                continue;
            }
            let seq = run.opened.seq;
            let follows = |it: &Writer| it.seq > seq && it.bundles.intersects(&run.bundles);
            // One that is still at work has no follower, and each commit would outdate its reach.
            let written = match history.updates().any(follows) {
                true => reach::of(self.records, id, run, progress)?,
                false => Default::default(),
            };
            let finishes = |it: &Writer| follows(it) && !it.bundles.intersects(&written);
            let parts = history.updates().filter(|it| it.seq == seq || finishes(it)).collect_vec();
            if parts.iter().any(is_own) {
                found
                    .extend(parts.iter().filter(|it| it.seq == seq || is_own(it)).map(|it| it.seq));
            }
        }
        Ok(found)
    }

    /// Of a run with this `digest`, which an earlier release may have given it.
    fn has_function(&self, digest: &str) -> bool {
        self.other_digests.iter().chain([&self.recipe.digest]).any(|it| is_one_function(digest, it))
    }

    /// Tells which runs of the table make its rows as this one would.
    fn alike(
        &self,
        history: &History,
        is_same: fn(&str, &str) -> bool,
    ) -> Result<impl Fn(RunSeq) -> bool> {
        let likeness = Likeness::load(self.records, history, Some(self.recipe))?;
        Ok(move |run| {
            let (own, other) = (self.recipe, history.recipe(run));
            let names = |it: &Input| it.name.clone();
            let has_its_text =
                own.redo_of.is_some_and(|origin| history.have_one_origin(origin, run))
                    || (is_same(&own.digest, &other.digest)
                        && own.inputs.iter().map(names).eq(other.inputs.iter().map(names)));
            has_its_text && !likeness.differ(own, other)
        })
    }
}
