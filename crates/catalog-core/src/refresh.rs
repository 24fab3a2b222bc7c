//! Plans refreshes: which bundles of a table to make again, and which tables come after it.
//!
//! A plan is only advice. What keeps a refresh from undoing a fix is decided at its open, by
//! [`crate::latest`], and in each commit.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rebundle_model::api::stale::{Cause, RefreshPlan, RefreshQuery};
use rebundle_model::{BlockSet, Problem, RunId, TableName, list_ranges};

use crate::latest::{self, Latest};
use crate::records::{Table, TableKind};
use crate::stale::{Findings, Read, Survey};
use crate::store::Typed;
use crate::writers::Writers;
use crate::{Records, Result, keys, read, runs};

pub fn plan(records: &dyn Records, name: &TableName, query: RefreshQuery) -> Result<RefreshPlan> {
    let table = read::table(records, name)?;
    if matches!(table.kind, TableKind::Imported(_)) {
        return Ok(RefreshPlan::default());
    }
    let (mut survey, writers) =
        (Survey::new(records, Vec::new()), Writers::load(records, table.id)?);
    let latest = latest::of(records, &writers)?;
    let Findings { stale, runnable, gaps, skips_gaps, updated, .. } =
        survey.examine(&table, &writers, latest.as_ref())?;
    let reads = latest.as_ref().map(|it| survey.reads(it)).transpose()?.unwrap_or_default();
    let inputs = reads.iter().filter_map(|read| read.now.as_ref());
    let is_due = |cause| cause != Cause::LookupGrown || query.lookups;
    let due: BlockSet = stale.iter().filter(|it| is_due(it.cause)).map(|it| it.blocks).collect();
    let mut plan = RefreshPlan {
        function: latest.as_ref().map(|it| it.writer.run.clone()),
        allow_shrink: latest.as_ref().is_some_and(|it| it.recipe.intent.allow_shrink),
        priority: latest.as_ref().map_or(0, |it| it.recipe.intent.priority),
        writers: unfinished_writers(records, inputs.chain([&table]))?,
        stale,
        ..RefreshPlan::default()
    };
    if due.is_empty() {
        return Ok(plan);
    }
    plan.obstacle = obstacle(&mut survey, &table, latest.as_ref(), &reads)?;
    if plan.obstacle.is_some() {
        return Ok(plan);
    }
    let plain = due.difference(&updated.iter().map(|(_, blocks)| *blocks).collect());
    plan.bundles = plain.intersection(&runnable).bundles();
    plan.waiting = plain.difference(&runnable).bundles();
    let gaps = plain.intersection(&gaps);
    if let Some((update, _)) = updated.iter().find(|(_, blocks)| due.overlaps(*blocks)) {
        plan.obstacle = Some(latest::update_in_the_way(name, update));
    } else if !(gaps.is_empty() || skips_gaps || query.skip_gaps) {
        let shown = list_ranges(gaps.ranges());
        let message = format!("the input of `{name}` has a gap in blocks {shown}");
        plan.obstacle =
            Some(Problem::invalid(message).hint(
                "import the missing files, or pass `--skip-gaps` to leave those bundles alone",
            ));
    }
    Ok(plan)
}

/// Why no bundle of the table can be refreshed.
fn obstacle(
    survey: &mut Survey,
    table: &Table,
    latest: Option<&Latest>,
    reads: &[Read],
) -> Result<Option<Problem>> {
    let name = &table.name;
    let refuse = |why: String| {
        let hint = format!("`rebundle run` the function that `{name}` should have from now on");
        Ok(Some(Problem::conflict(format!("`{name}` cannot be refreshed: {why}")).hint(hint)))
    };
    let Some(latest) = latest else { return refuse("its function was rolled back".into()) };
    if let Some(update) = latest.update {
        return Ok(Some(latest::update_in_the_way(name, update)));
    }
    for Read { name: read, now, .. } in reads {
        match now {
            None => return refuse(format!("its function reads `{read}`, which has been dropped")),
            Some(Table { name: now, .. }) if now != read => {
                return refuse(format!("its function reads `{read}`, which is now named `{now}`"));
            }
            Some(_) => {}
        }
    }
    // Each pass round a cycle would apply its functions once more.
    let mut upstream = reads.iter().filter_map(|read| read.now.clone()).collect_vec();
    let mut seen = BTreeSet::new();
    while let Some(input) = upstream.pop() {
        if input.id == table.id {
            return refuse("it is made from its own rows, directly or through other tables".into());
        } else if seen.insert(input.id) {
            upstream.extend(inputs(survey, &input)?);
        }
    }
    Ok(None)
}

/// What the table's latest function would read now.
fn inputs(survey: &mut Survey, table: &Table) -> Result<Vec<Table>> {
    let writers = Writers::load(survey.records, table.id)?;
    let Some(latest) = latest::of(survey.records, &writers)? else { return Ok(Vec::new()) };
    Ok(survey.reads(&latest)?.into_iter().filter_map(|read| read.now).collect())
}

fn unfinished_writers<'a>(
    records: &dyn Records,
    tables: impl Iterator<Item = &'a Table>,
) -> Result<Vec<RunId>> {
    let mut writers = BTreeSet::new();
    for table in tables.filter(|table| matches!(table.kind, TableKind::Target(_))) {
        let uses = records.all(keys::uses(table.id))?;
        let users = runs::load_many(records, uses.iter().map(|using| &using.run))?.into_iter();
        writers.extend(users.filter(|(_, (run, _))| run.opened.table == table.id).map(|it| it.0));
    }
    Ok(writers.into_iter().collect())
}

/// The table and all that are made from it, each with what it reads. Each comes once, and after
/// those that it reads, unless they are made from it in turn.
pub fn downstream(
    records: &dyn Records,
    name: &TableName,
) -> Result<Vec<(TableName, Vec<TableName>)>> {
    read::table(records, name)?;
    let mut survey = Survey::new(records, Vec::new());
    let (mut reads, mut readers) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for table in read::tables(records)? {
        let names = inputs(&mut survey, &table)?.into_iter().map(|it| it.name).collect_vec();
        for input in &names {
            readers.entry(input.clone()).or_default().push(table.name.clone());
        }
        reads.insert(table.name, names);
    }
    // Depth first: a table is finished after all its readers, so the reverse is the order.
    let (mut path, mut finished) = (vec![name.clone()], Vec::new());
    let mut seen = BTreeSet::from([name.clone()]);
    while let Some(table) = path.last() {
        match readers.get_mut(table).and_then(Vec::pop) {
            Some(reader) if seen.insert(reader.clone()) => path.push(reader),
            Some(_) => {}
            None => finished.extend(path.pop()),
        }
    }
    Ok(finished.iter().rev().filter_map(|table| reads.remove_entry(table)).collect())
}
