//! The publish or the restore of each of a stage's tables, in one transaction.
//!
//! A switch has a number in the order of runs. It is refused if a later command has decided on its stage or on
//! one of its names, and it keeps only earlier commands off them.

use std::time::Duration;

use itertools::Itertools;
use rebundle_model::api::stages::StageState;
use rebundle_model::project::{Stage, StagedTable, Switch, Turn, Versions};
use rebundle_model::{Problem, RunSeq, TableName, UnixMillis};

use super::overtaken;
use crate::commands::{applies, decisions, restore, tables};
use crate::guards::{checks, revisions};
use crate::state::records::{Table, TableKind};
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::{keys, load};
use crate::{Records, Result};

/// The versions of the tables that a switch would replace, once no refresh is writing any of its tables.
pub fn at_rest(
    records: &dyn Records,
    switch: &Switch,
    now: UnixMillis,
) -> Result<Option<Versions>> {
    let Switch { request, seq, .. } = switch;
    let stage = super::load(records, &request.stage, now)?;
    if stage.state() == request.to {
        refuse_if_never_switched(&stage)?;
        return refuse_if_undone(records, &stage).map(|()| Some(Versions::new()));
    } else if stage.last_command() > *seq || switch.apply != stage.apply {
        return Err(overtaken(&stage.name));
    }
    let (mut versions, mut is_at_rest) = (Versions::new(), true);
    for (StagedTable { table, production }, staged) in stage.tables.iter().zip(stage.staged_names())
    {
        let found = load::find_table(records, table)?;
        if is_changed_by_a_user(records, &stage, found.as_ref(), *production)? {
            return Err(changed_by_a_user(&stage, table));
        } else if records.find(&keys::name_seq(table))? > Some(*seq) {
            return Err(Problem::conflict(format!(
                "`{table}` has had a later apply, publish or restore"
            ))
            .hint("nothing was switched; repeat this if you still want it"));
        }
        for it in found.iter().chain(&load::find_table(records, &staged)?) {
            is_at_rest &= !tables::refuse_if_written_by_users(records, it)?;
        }
        versions.extend(found.map(|it| (it.id, it.version)));
    }
    Ok(is_at_rest.then_some(versions))
}

/// For the table that is `found` under a name of production, where the `stage` has last `seen` this turn.
fn is_changed_by_a_user(
    records: &dyn Records,
    stage: &Stage,
    found: Option<&Table>,
    seen: Option<Turn>,
) -> Result<bool> {
    let (now, seen) = match (found.map(applies::turn), seen) {
        (None, None) => return Ok(false),
        (Some(Some(now)), Some(seen)) if now.table == seen.table => (now, seen),
        _ => return Ok(true),
    };
    if now == seen || stage.state() == StageState::Staged {
        return Ok(now != seen);
    }
    // The stage has made this table, so all its later runs are users'. One that could still commit is refused apart.
    let later = records.all(keys::writers_after(now.table, RunSeq(stage.seq.0 + stage.models)))?;
    let progress = records.find_many(later.iter().map(|it| keys::progress(&it.run)))?;
    let choices =
        records.find_many((seen.count..now.count).map(|it| keys::choice(now.table, it)))?;
    Ok(progress.iter().any(|it| it.is_none_or(|it| it.settled > 0 || it.first_swap.is_some()))
        || choices.iter().any(Option::is_some))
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
    let (present, mut stage) = (at_rest(txn, switch, now)?, super::load(txn, &request.stage, now)?);
    if stage.state() == request.to {
        // Its user relies on that state too, so no earlier command may change it any more.
        stage.switched = stage.switched.max(Some(switch.seq));
        txn.put(keys::stage(&stage.name), &stage);
        return revisions::raise(txn, keys::stage_revision(&stage.name));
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
        // A plain publish or restore has no number, and so takes the last. That would pass over later applies.
        for name in [name, staged] {
            let number =
                txn.find(&keys::name_seq(name))?.map_or(switch.seq, |it| it.max(switch.seq));
            inner.put(keys::name_seq(name), &number);
        }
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

/// A `restore` of one name takes its table out of production, and leaves the stage published. A table that a later
/// command has replaced or dropped keeps its name.
fn refuse_if_undone(records: &dyn Records, stage: &Stage) -> Result<()> {
    let published = stage.tables.iter().filter(|_| stage.state() == StageState::Published);
    for (name, turn) in published.filter_map(|it| Some((&it.table, it.production?))) {
        let Some(Table { name: now, retired, .. }) =
            load::table_with_id(records, turn.table)?.filter(|it| it.name != *name)
        else {
            continue;
        };
        return Err(Problem::conflict(format!(
            "the stage `{}` has been published, but since then its `{name}` has become `{now}`",
            stage.name
        ))
        .hint(match retired {
            None => format!("`rebundle publish {now} --as {name}` puts it back"),
            Some(_) => "apply the project again, in a new stage".into(),
        }));
    }
    Ok(())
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
