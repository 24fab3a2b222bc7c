//! A target's latest function: the one that all its bundles should have been made by.
//!
//! It is that of the newest run which is not rolled back, does not read the table itself, and has
//! settled a bundle. A refresh or a repair only repeats an earlier run, and so does not count. So
//! rolling a function back disowns every refresh that has used it.

use itertools::Itertools;
use rebundle_model::api::runs::Repeat;
use rebundle_model::catalog_link::{Intent, Open};
use rebundle_model::{Problem, RunId, RunSeq, TableName};

use crate::lineage::{self, Input};
use crate::records::Table;
use crate::writers::{Recipe, Writer, Writers};
use crate::{Records, Result, outline, runs};

pub(crate) struct Latest<'a> {
    pub writer: &'a Writer,
    pub recipe: &'a Recipe,
    /// The newest update since, which the function's rows would lack.
    pub update: Option<&'a RunId>,
}

impl Recipe {
    pub(crate) fn is_same_function(&self, other: &Self) -> bool {
        let names =
            |inputs: &[Input]| inputs.iter().map(|it| it.name.clone()).sorted().collect_vec();
        let reads = |it: &Self| (names(&it.inputs), names(&it.lookups));
        // Format 1 recorded no inputs.
        let is_unknown = self.inputs.is_empty() || other.inputs.is_empty();
        self.digest == other.digest && (is_unknown || reads(self) == reads(other))
    }
}

pub(crate) fn of<'a>(records: &dyn Records, writers: &'a Writers) -> Result<Option<Latest<'a>>> {
    before(records, writers, RunSeq(u64::MAX))
}

fn before<'a>(
    records: &dyn Records,
    writers: &'a Writers,
    moment: RunSeq,
) -> Result<Option<Latest<'a>>> {
    let (mut update, mut untried) = (None, None);
    let older = writers.standing().filter(|(writer, _)| writer.seq < moment);
    for (writer, recipe) in older.filter(|(_, it)| it.is_update || it.intent.repeats.is_none()) {
        match (recipe.is_update, has_settled(records, &writer.run)?) {
            (false, true) => return Ok(Some(Latest { writer, recipe, update })),
            (false, false) => _ = untried.get_or_insert(Latest { writer, recipe, update }),
            (true, true) => _ = update.get_or_insert(&writer.run),
            (true, false) => {}
        }
    }
    Ok(untried)
}

fn has_settled(records: &dyn Records, run: &RunId) -> Result<bool> {
    Ok(runs::load(records, run)?.1.settled > 0)
}

pub(crate) fn update_in_the_way(table: &TableName, update: &RunId) -> Problem {
    Problem::conflict(format!(
        "run `{update}` has updated `{table}` in place, and refreshed rows would lack its change"
    ))
    .hint(format!(
        "put that change into the table's function and `rebundle run` it, or \
         `rebundle rollback {update}`"
    ))
}

/// What to record of a run that is opening as number `own`.
///
/// A refresh is refused if its function is no longer the latest, since it would then undo a fix that
/// was sent before it. One that was sent after it is safe, as the newer run.
///
/// A redo that replaces only its own function's rows is a repair. Any other brings that function back.
pub(crate) fn admit(
    records: &dyn Records,
    Open { target: name, bundles, .. }: &Open,
    table: Option<&Table>,
    own: RunSeq,
    intent: &Intent,
) -> Result<Intent> {
    let Some(repeat) = &intent.repeats else { return Ok(intent.clone()) };
    let writers = table.map(|table| Writers::load(records, table.id)).transpose()?;
    let mut standing = writers.iter().flat_map(Writers::standing);
    let origin = standing.find(|(writer, _)| writer.run == *repeat.run());
    if let Repeat::Redo(run) = repeat {
        let mut is_repair = false;
        if let (Some(table), Some(writers), Some((_, function))) = (table, &writers, origin) {
            let makers = lineage::within(&outline::of(records, table)?.makers.map(), bundles);
            let mut held = makers.iter().map(|(_, maker)| writers.get(RunSeq(*maker)).recipe());
            is_repair = has_settled(records, run)?
                && held.all(|it| it.is_some_and(|it| it.is_same_function(function)));
        }
        return Ok(Intent { repeats: is_repair.then(|| repeat.clone()), ..intent.clone() });
    }
    let latest = match writers.as_ref().zip(origin) {
        // A function that is newer than the refresh itself has nothing to fear from it.
        Some((writers, (origin, _))) => {
            before(records, writers, own.max(RunSeq(origin.seq.0 + 1)))?
        }
        None => None,
    };
    match latest.filter(|latest| latest.writer.run == *repeat.run()) {
        Some(Latest { update: None, .. }) => Ok(intent.clone()),
        Some(Latest { update: Some(update), .. }) => Err(update_in_the_way(name, update)),
        None => Err(Problem::conflict(format!(
            "the function of run `{}` is not the latest of `{name}`",
            repeat.run()
        ))
        .hint(format!("nothing was started; repeat `rebundle refresh {name}`"))),
    }
}
