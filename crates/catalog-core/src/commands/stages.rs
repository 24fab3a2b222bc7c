//! A stage's life. Its tables are ordinary ones, in a namespace that only its applies may change.
//!
//! A switch is the publish or the restore of each of its tables, in one transaction.

use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::revisions::Collection;
use rebundle_model::api::stages::{StageState, StageSummary};
use rebundle_model::project::{Stage, StagePlacing, StagedTable, Switch, Versions};
use rebundle_model::{Problem, RunSeq, StageName, TableName, UnixMillis};

use crate::commands::{applies, decisions, reservations, restore, tables};
use crate::guards::{checks, revisions};
use crate::state::records::{Retired, Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load, stages};
use crate::{Records, Result};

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

/// The tables that are in a stage now. Refused if it can take no apply.
pub fn to_apply(records: &dyn Records, name: &StageName, now: UnixMillis) -> Result<Vec<Table>> {
    let stage = records.find(&keys::stage(name))?.filter(|it| it.is_kept(now));
    if stage.as_ref().is_some_and(|it| it.state() == StageState::Published) {
        return Err(Problem::conflict(format!("the stage `{name}` has been published"))
            .hint(format!("choose another name, or first `rebundle restore --stage {name}`")));
    }
    let mut all = load::tables(records)?;
    all.retain(|it| name.holds(&it.name));
    match all.first().filter(|_| stage.is_none()) {
        Some(Table { name: other, .. }) => Err(Problem::conflict(format!(
            "`{name}` holds the table `{other}`, and so cannot be a stage"
        ))
        .hint("choose another name, such as `pr_12`")),
        None => Ok(all),
    }
}

/// Drops all tables but those that are kept. If one of these has changed since it was judged, it drops
/// them too, and gives their names.
pub fn place(txn: &mut Txn, placing: &StagePlacing) -> Result<Vec<TableName>> {
    decisions::once(txn, (placing.stage.seq, 0), |txn| place_anew(txn, placing))
}

fn place_anew(
    txn: &mut Txn,
    StagePlacing { stage, kept }: &StagePlacing,
) -> Result<Vec<TableName>> {
    let name = &stage.name;
    let mut present = to_apply(txn, name, txn.now)?;
    if txn.find(&keys::stage(name))?.is_some_and(|it| it.last_command() > stage.seq) {
        return Err(overtaken(name));
    } else if txn.find(&keys::name_seq(&name.any_table()))? >= Some(stage.seq) {
        return Err(Problem::conflict(format!(
            "the stage `{name}` was dropped after this apply was sent"
        ))
        .hint("apply again if you still want it"));
    }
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
    retire(
        txn,
        to_apply(txn, name, txn.now).map_err(|it| it.hint("its tables are production's now"))?,
    )?;
    stage
        .staged_names()
        .chain([name.any_table()])
        .try_for_each(|it| reservations::fence(txn, &it))?;
    txn.delete(keys::stage(name));
    Ok(stage.summary())
}

/// Nothing restores them, since an apply makes them again.
fn retire(txn: &mut Txn, all: Vec<Table>) -> Result<()> {
    all.iter().try_for_each(|it| tables::refuse_if_needed(txn, it))?;
    for mut table in all {
        table.retired = Some(Retired { at: txn.now, successor: None });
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
    let Some(Stage { name: stage, seq: first, models, .. }) = stages::around(records, name)? else {
        return Ok(());
    };
    if seq.is_some_and(|it| (first.0 + 1..=first.0 + models).contains(&it.0)) {
        return Ok(());
    }
    Err(Problem::conflict(format!(
        "`{name}` is in the stage `{stage}`, which only its applies may change"
    ))
    .hint(format!("edit the project, and `rebundle apply PATH --stage {stage}`")))
}

/// The versions of the tables that a switch would replace, once no refresh is writing any of its tables.
pub fn at_rest(
    records: &dyn Records,
    switch: &Switch,
    now: UnixMillis,
) -> Result<Option<Versions>> {
    let Switch { request, seq, .. } = switch;
    let stage = load(records, &request.stage, now)?;
    if stage.state() == request.to {
        return refuse_if_never_switched(&stage).map(|()| Some(Versions::new()));
    } else if stage.last_command() > *seq || switch.apply != stage.apply {
        return Err(overtaken(&stage.name));
    }
    let (mut versions, mut is_at_rest) = (Versions::new(), true);
    for (StagedTable { table, production }, staged) in stage.tables.iter().zip(stage.staged_names())
    {
        let found = load::find_table(records, table)?;
        if found.as_ref().map(applies::turn) != production.map(Some) {
            return Err(changed_by_a_user(&stage, table));
        }
        for it in found.iter().chain(&load::find_table(records, &staged)?) {
            let written = tables::refuse_if_written(records, it);
            if tables::is_written_by_users(records, it)? {
                written?;
            } else {
                is_at_rest &= crate::unless_unreadable(written)?.is_ok();
            }
        }
        versions.extend(found.map(|it| (it.id, it.version)));
    }
    Ok(is_at_rest.then_some(versions))
}

/// One attempt at a switch, as the catalog's server has checked it.
#[derive(Clone, Debug, PartialEq)]
pub struct CheckedSwitch {
    pub switch: Switch,
    /// Those of production's tables that the stage has caught up with.
    pub versions: Versions,
    /// Higher after each answer that it is outdated.
    pub attempt: u64,
    /// What the guards that read rows have against it.
    pub objection: Option<Problem>,
    pub data_bucket: String,
}

/// Outdated unless production's tables are at rest, in its versions.
pub fn switch(txn: &mut Txn, checked: &CheckedSwitch, retention: Duration) -> Result<()> {
    let decide = |txn: &mut Txn| switch_anew(txn, checked, retention).map(|()| Vec::new());
    decisions::once(txn, (checked.switch.seq, checked.attempt), decide).map(|_| ())
}

fn switch_anew(txn: &mut Txn, checked: &CheckedSwitch, retention: Duration) -> Result<()> {
    let CheckedSwitch { switch, versions, objection, data_bucket, .. } = checked;
    let (now, request) = (txn.now, &switch.request);
    let (present, mut stage) = (at_rest(txn, switch, now)?, load(txn, &request.stage, now)?);
    if stage.state() == request.to {
        return Ok(());
    } else if present.as_ref() != Some(versions) {
        return Err(Problem::outdated(&stage.name.any_table()));
    } else if let Some(objection) = objection {
        return Err(objection.clone());
    }
    // On top of `txn`, so that a refusal of one table leaves all as they were.
    let in_flight = Default::default();
    let mut inner = Txn::new(now, &*txn, &in_flight);
    let names =
        stage.tables.iter().map(|it| it.table.clone()).zip(stage.staged_names()).collect_vec();
    stage.switched = Some(switch.seq);
    if request.to == StageState::Published {
        stage.published_until = Some(now + retention);
        inner.put(keys::stage(&stage.name), &stage);
    }
    for ((name, staged), own) in names.iter().zip(&mut stage.tables) {
        match request.to {
            StageState::Published => publish(&mut inner, (staged, name), switch)?,
            StageState::Staged => {
                let seen = load::revision(&inner)?;
                restore::restore(&mut inner, name, Some(staged), data_bucket, seen)?;
            }
        }
        own.production = load::find_table(&inner, name)?.as_ref().and_then(applies::turn);
    }
    stage.published_until = stage.published_until.filter(|_| request.to == StageState::Published);
    revisions::raise(&mut inner, keys::stage_revision(&stage.name))?;
    inner.put(keys::stage(&stage.name), &stage);
    let changes = inner.finish();
    txn.absorb(changes);
    Ok(())
}

fn publish(txn: &mut Txn, (staged, name): (&TableName, &TableName), switch: &Switch) -> Result<()> {
    let (replaced, seen) = (load::find_table(txn, name)?, load::revision(txn)?);
    let mut table = restore::logging(txn, name, Some(staged), |txn| {
        tables::publish(txn, staged, name.clone(), switch.request.allow_shrink, seen)
    })?;
    // Its file has all of its checks.
    replaced.iter().for_each(|it| checks::disinherit(&mut table, it));
    if let TableKind::Target(target) = &mut table.kind {
        target.published_as = Some((switch.request.stage.clone(), table.version));
    }
    txn.make_due(&mut table);
    txn.put(keys::table(table.id), &table);
    Ok(())
}

fn refuse_if_never_switched(Stage { name, switched, .. }: &Stage) -> Result<()> {
    switched.map(|_| ()).ok_or_else(|| {
        Problem::conflict(format!("the stage `{name}` has not been published"))
            .hint(format!("`rebundle drop --stage {name}` removes it"))
    })
}

fn overtaken(name: &StageName) -> Problem {
    Problem::conflict(format!("the stage `{name}` has had a later apply, publish or restore"))
        .hint("`rebundle stages` shows it; repeat this if you still want it")
}

fn changed_by_a_user(stage: &Stage, table: &TableName) -> Problem {
    let name = &stage.name;
    let (since, hint) = match stage.state() {
        StageState::Staged => (
            "applied or restored",
            format!(
                "merge that change into the project, and `rebundle apply PATH --stage {name}` again"
            ),
        ),
        StageState::Published => (
            "published",
            "apply the earlier files, in a new stage if they are to switch together".into(),
        ),
    };
    Problem::conflict(format!(
        "a user has changed or made `{table}` since the stage `{name}` was {since}"
    ))
    .hint(hint)
}
