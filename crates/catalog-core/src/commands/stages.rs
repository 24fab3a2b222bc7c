//! A stage's life. Its tables are ordinary ones, which only its applies may change.
//!
//! It owns the tables that have the staged names in its record. No other table can get one of those while it is
//! unpublished, and no apply adds one that is taken. Others in its namespace, made while it was published, stay
//! their users'.

mod switch;

use std::collections::BTreeSet;

use itertools::Itertools;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::stages::{StageState, StageSummary};
use rebundle_model::project::{Admission, Scope, Stage, StagePlacing};
use rebundle_model::{Problem, RunId, RunSeq, StageName, TableName, UnixMillis};

pub use self::switch::{CheckedSwitch, at_rest, switch};
use crate::commands::{applies, decisions, reservations, tables};
use crate::guards::revisions;
use crate::state::records::{Retired, Table, TableKind};
use crate::state::store::Typed;
use crate::state::succession::Successor;
use crate::state::txn::Txn;
use crate::state::{keys, load, stages};
use crate::{Records, Result};

/// In a refusal to drop them.
const TABLES_NAMED: usize = 10;

/// A published one is forgotten once it can no longer be restored.
pub fn list(records: &dyn Records, now: UnixMillis) -> Result<Vec<StageSummary>> {
    let all = records.all(keys::stages())?;
    Ok(all.iter().filter(|it| it.is_kept(now)).map(Stage::summary).collect())
}

pub fn load(records: &dyn Records, name: &StageName, now: UnixMillis) -> Result<Stage> {
    records.find(&keys::stage(name))?.filter(|it| it.is_kept(now)).ok_or_else(|| {
        Problem::not_found(format!("there is no stage `{name}`"))
            .hint("`rebundle stages` lists them")
    })
}

/// The tables that a stage has now. Refused if it cannot take this apply.
pub fn admit(records: &dyn Records, admission: &Admission, now: UnixMillis) -> Result<Vec<Table>> {
    let name = &admission.stage;
    let Some(stage) = records.find(&keys::stage(name))?.filter(|it| it.is_kept(now)) else {
        let other = load::tables(records)?.into_iter().find(|it| name.holds(&it.name));
        return other.map_or(Ok(Vec::new()), |Table { name: other, .. }| {
            Err(Problem::conflict(format!(
                "`{name}` holds the table `{other}`, and so cannot be a stage"
            ))
            .hint("choose another name, such as `pr_12`"))
        });
    };
    refuse_if_published(&stage).map_err(|it| {
        it.hint(format!("choose another name, or first `rebundle restore --stage {name}`"))
    })?;
    let had = BTreeSet::from_iter(stage.staged_names());
    for table in &admission.tables {
        let staged = name.table(table)?;
        if !had.contains(&staged) && load::find_table(records, &staged)?.is_some() {
            return Err(Problem::conflict(format!(
                "`{table}` would be staged as `{staged}`, which is a table of its own"
            ))
            .hint(format!(
                "move it aside with `rebundle publish {staged} --as OTHER`, or drop it"
            )));
        }
    }
    refuse_other_scope(&stage, admission)?;
    owned(records, &stage)
}

/// An apply takes a table out of its stage only if that has no change any more, or has left the project.
fn refuse_other_scope(stage: &Stage, Admission { tables, scope, .. }: &Admission) -> Result<()> {
    let Scope { namespace, origin, project, unselected } = scope;
    let [staying, project, unselected] = [tables, project, unselected].map(BTreeSet::from_iter);
    let other_origin = stage.origin.as_ref().filter(|it| origin.as_ref() != Some(it));
    // A program may send no origin, and one folder may hold one project after another.
    let shared = stage.project.iter().filter(|it| project.contains(it)).count();
    let is_other_project = other_origin.is_some() || 2 * shared < stage.project.len();
    let is_other = |table: &TableName| {
        stage.namespace != *namespace && namespace.as_deref() != Some(table.namespace())
    };
    let leaving = stage.tables.iter().map(|it| &it.table).filter(|it| !staying.contains(it));
    let is_lost = |table: &&TableName| {
        unselected.contains(table)
            || is_other(table)
            || is_other_project && !project.contains(table)
    };
    let lost = leaving.filter(is_lost).collect_vec();
    let Some(first) = lost.first() else { return Ok(()) };
    let name = &stage.name;
    let (other, way_on) = if unselected.contains(first) {
        ("with another `--select`", "select those too, or leave `--select` out")
    } else if is_other(first) {
        ("with another `--namespace`", "give each namespace a stage of its own")
    } else {
        ("of another project", "give each project a stage of its own, or put both in one folder")
    };
    let from = other_origin.map(|it| format!(" from {it}")).unwrap_or_default();
    let more = if lost.len() > TABLES_NAMED { " and others" } else { "" };
    let named = lost.iter().take(TABLES_NAMED).map(|it| format!("`{it}`")).join(", ");
    Err(Problem::conflict(format!(
        "the stage `{name}` has {named}{more}{from}, which an apply {other} would drop"
    ))
    .hint(format!("{way_on}. To give them up, first `rebundle drop --stage {name}`")))
}

fn refuse_if_published(stage: &Stage) -> Result<()> {
    if stage.state() == StageState::Published {
        return Err(Problem::conflict(format!("the stage `{}` has been published", stage.name))
            .hint("its tables are production's now"));
    }
    Ok(())
}

/// Of one that is not published.
fn owned(records: &dyn Records, stage: &Stage) -> Result<Vec<Table>> {
    stage.staged_names().map(|it| load::find_table(records, &it)).flatten_ok().collect()
}

/// Drops all tables but those that are kept. If one of these has changed since it was judged, it drops
/// them too, and gives their names.
pub fn place(txn: &mut Txn, placing: &StagePlacing) -> Result<Vec<TableName>> {
    decisions::once(txn, (placing.stage.seq, 0), |txn| place_anew(txn, placing))
}

fn place_anew(
    txn: &mut Txn,
    placing @ StagePlacing { stage, kept, .. }: &StagePlacing,
) -> Result<Vec<TableName>> {
    let name = &stage.name;
    if txn.find(&keys::stage(name))?.is_some_and(|it| it.last_command() > stage.seq) {
        return Err(overtaken(name));
    } else if txn.find(&keys::name_seq(&name.any_table()))? >= Some(stage.seq) {
        return Err(Problem::conflict(format!(
            "the stage `{name}` was dropped after this apply was sent"
        ))
        .hint("apply again if you still want it"));
    }
    let mut present = admit(txn, &placing.admission(), txn.now)?;
    let is_kept = |table: &Table| kept.iter().any(|it| Some(it.1) == applies::turn(table));
    let has_all = present.iter().filter(|it| is_kept(it)).count() == kept.len();
    present.retain(|it| !(has_all && is_kept(it)));
    retire(txn, present)?;
    for table in stage.staged_names() {
        applies::fence(txn, &table, stage.seq)?;
    }
    revisions::raise(txn, keys::stage_revision(name))?;
    txn.put(keys::stage(name), stage);
    Ok(if has_all { Vec::new() } else { kept.iter().map(|it| it.0.clone()).collect() })
}

pub fn drop(txn: &mut Txn, name: &StageName, seen: u64) -> Result<StageSummary> {
    if !revisions::claim(txn, &[keys::stage_revision(name)], seen)? {
        return Err(Collection::Tables.changed_meanwhile(format_args!("the stage `{name}`")));
    }
    let stage = load(txn, name, txn.now)?;
    refuse_if_published(&stage)?;
    retire(txn, owned(txn, &stage)?)?;
    stage
        .staged_names()
        .chain([name.any_table()])
        .try_for_each(|it| reservations::fence(txn, &it))?;
    txn.delete(keys::stage(name));
    Ok(stage.summary())
}

/// Nothing restores them, since an apply makes them again. Runs that read them go on, as after a publish.
fn retire(txn: &mut Txn, all: Vec<Table>) -> Result<()> {
    all.iter().try_for_each(|it| tables::refuse_if_written(txn, it))?;
    for mut table in all {
        table.retired = Some(Retired { at: txn.now, successor: None });
        txn.put(keys::successor(table.id), &Successor::Nobody);
        revisions::raise(txn, keys::name_revision(&table.name))?;
        txn.delete(keys::name(&table.name));
        txn.put(keys::table(table.id), &table);
    }
    Ok(())
}

/// For a change to the table of this `name`. Only the runs of a stage's last apply have such a `seq`.
pub(crate) fn refuse_to_change(
    records: &dyn Records,
    name: &TableName,
    seq: Option<RunSeq>,
) -> Result<()> {
    let Some(found) = stages::of_namespace(records, name)? else { return Ok(()) };
    let Stage { name: stage, seq: first, models, .. } = &found;
    let is_allowed = match found.owns(name) {
        true => seq.is_some_and(|it| (first.0 + 1..=first.0 + models).contains(&it.0)),
        // It is somebody's table, or was until a drop that she may undo.
        false => {
            load::find_table(records, name)?.is_some()
                || !records.first(keys::edits(name), 1)?.is_empty()
        }
    };
    if is_allowed {
        return Ok(());
    }
    Err(Problem::conflict(format!(
        "`{name}` is in the stage `{stage}`, which only its applies may change"
    ))
    .hint(format!("edit the project, and `rebundle apply PATH --stage {stage}`")))
}

/// Iceberg's readers find a run's rows under its ID, and those that a stage has published under its name.
pub(crate) fn refuse_its_tag(table: &Table, run: &RunId) -> Result<()> {
    let TableKind::Target(target) = &table.kind else { return Ok(()) };
    if target.published_as.as_ref().is_none_or(|(stage, _)| stage.as_str() != run.as_str()) {
        return Ok(());
    }
    Err(Problem::conflict(format!(
        "`{run}` tags the snapshot of `{}` that the stage of that name has published",
        table.name
    ))
    .hint("choose another `--id`, or leave it out"))
}

fn overtaken(name: &StageName) -> Problem {
    Problem::conflict(format!("the stage `{name}` has had a later apply, publish or restore"))
        .hint("`rebundle stages` shows it; repeat this if you still want it")
}
