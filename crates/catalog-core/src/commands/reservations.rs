//! Orders runs by when their submits were sent.
//!
//! A client reserves its run's sequence number before it sends the submit. Whoever begins after
//! that gets a higher one, so a submit that is held up, or slowly checked, still opens as the older
//! run, and is superseded wherever the newer one writes.
//!
//! A submit that names no number gets one on arrival, which says nothing of when it was sent. It is
//! therefore kept off every other run's bundles, and undoes no command that may have come after it.

use rebundle_model::api::reservations::Withdrawal;
use rebundle_model::catalog_link::{Open, OpenKind, RequestId, Undoing};
use rebundle_model::{Problem, ProblemKind, RunId, RunSeq, TableId, TableName, UserName};

use crate::commands::remake;
use crate::guards::overwrites;
use crate::state::keys::Key;
use crate::state::records::{Reservation, Reserved, Table, UnorderedRun};
use crate::state::sabotage::Sabotage;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::{Act, Writer};
use crate::state::{keys, load};
use crate::{Rare, Records, Result, Sabotaged};

/// One user's, for one run ID. One more takes the place of the oldest.
const MAX_RESERVATIONS: usize = 64;
/// A reservation lapses when its user has made this many more, so refused submits leave no more.
const RESERVATIONS_PER_USER: u64 = 10_000;

/// The place in the order that an open may take.
pub struct Place {
    /// None for the next one.
    seq: Option<RunSeq>,
    on_arrival: bool,
}

/// A run that is open already keeps its number. A copy of a request gets the first one's, which may
/// have been withdrawn since.
pub fn reserve(
    txn: &mut Txn,
    run: &RunId,
    user: UserName,
    on_arrival: bool,
    key: Option<String>,
) -> Result<RunSeq> {
    if let Some(run) = txn.find(&keys::run(run))? {
        return Ok(run.opened.seq);
    }
    let earlier = txn.find(&keys::reservations(run))?.unwrap_or_default();
    if let Some(first) = earlier.iter().find(|it| key.is_some() && it.key == key && it.user == user)
    {
        return Ok(first.seq);
    }
    let seq = next_seq(txn)?;
    lapse_oldest(txn, &user, &Reserved { run: run.clone(), seq })?;
    let mut reserved = txn.find(&keys::reservations(run))?.unwrap_or_default();
    let own = reserved.iter().filter(|it| it.user == user);
    if let Some(oldest) = own.rev().nth(MAX_RESERVATIONS - 1).map(|it| it.seq) {
        reserved.retain(|it| it.seq != oldest);
    }
    reserved.push(Reservation { seq, user, on_arrival, withdrawn: false, key, models: 0 });
    txn.put(keys::reservations(run), &reserved);
    Ok(seq)
}

/// Gives a run one of the numbers that its apply has reserved. A repeat changes nothing.
pub(crate) fn give(txn: &mut Txn, run: &RunId, user: &UserName, seq: RunSeq) -> Result<()> {
    let mut reserved = txn.find(&keys::reservations(run))?.unwrap_or_default();
    if txn.find(&keys::run(run))?.is_none() && reserved.iter().all(|it| it.seq != seq) {
        let (on_arrival, withdrawn, key, models) = Default::default();
        reserved.push(Reservation { seq, user: user.clone(), on_arrival, withdrawn, key, models });
        txn.put(keys::reservations(run), &reserved);
        lapse_oldest(txn, user, &Reserved { run: run.clone(), seq })?;
    }
    Ok(())
}

/// Puts `new` in the user's ring, in the place of the oldest.
fn lapse_oldest(txn: &mut Txn, user: &UserName, new: &Reserved) -> Result<()> {
    let made = txn.find(&keys::reservations_made(user))?.unwrap_or_default();
    txn.put(keys::reservations_made(user), &(made + 1));
    let place = keys::recent_reservation(user, made % RESERVATIONS_PER_USER);
    if made >= RESERVATIONS_PER_USER {
        let Reserved { run, seq } = txn.require(&place)?;
        let mut reserved = txn.find(&keys::reservations(&run))?.unwrap_or_default();
        reserved.retain(|it| it.seq != seq);
        if reserved.is_empty() {
            txn.delete(keys::reservations(&run));
        } else {
            txn.put(keys::reservations(&run), &reserved);
        }
    }
    txn.put(place, new);
    Ok(())
}

/// The highest number that has been given out under this ID.
pub fn newest(records: &dyn Records, run: &RunId) -> Result<RunSeq> {
    let reserved = records.find(&keys::reservations(run))?.and_then(|it| Some(it.last()?.seq));
    let opened = records.find(&keys::run(run))?.map(|run| run.opened.seq);
    opened.or(reserved).ok_or_else(|| Problem::unknown_run(run))
}

/// Voids `owner`'s reservations under this ID, or everybody's. A later one may use the ID.
pub fn withdraw(
    txn: &mut Txn,
    run: &RunId,
    owner: Option<&UserName>,
    up_to: Option<RunSeq>,
) -> Result<Withdrawal> {
    if txn.find(&keys::run(run))?.is_some() {
        return Ok(Withdrawal { withdrawn: false });
    }
    let key = keys::reservations(run);
    let mut reserved = txn.find(&key)?.ok_or_else(|| Problem::unknown_run(run))?;
    let is_own = |it: &Reservation| owner.is_none_or(|owner| it.user == *owner);
    if !reserved.iter().any(is_own) {
        let message = format!("run `{run}` belongs to `{}`", reserved[0].user);
        return Err(Problem::new(ProblemKind::Forbidden, message)
            .hint("only its owner or the operator can cancel it"));
    }
    let is_meant = |it: &Reservation| is_own(it) && up_to.is_none_or(|last| it.seq <= last);
    reserved.iter_mut().filter(|it| is_meant(it)).for_each(|it| it.withdrawn = true);
    txn.put(key, &reserved);
    Ok(Withdrawal { withdrawn: true })
}

/// A refresh has no place in the order, and reserves one only so that it can be withdrawn.
pub(crate) fn refuse_withdrawn_refresh(
    records: &dyn Records,
    id: &RunId,
    seq: RunSeq,
) -> Result<()> {
    let reserved = records.find(&keys::reservations(id))?.unwrap_or_default();
    if reserved.iter().any(|it| it.seq == seq && !it.withdrawn) {
        return Ok(());
    }
    Err(Problem::conflict(format!(
        "refresh `{id}` was cancelled before it was accepted, or has not reserved that `seq`"
    ))
    .hint("nothing was started; send it again if you still want it"))
}

/// Keeps every submit that is already on its way off a name, which now stands for something else.
pub fn fence(txn: &mut Txn, name: &TableName) -> Result<()> {
    note_last_seq(txn, keys::name_seq(name))
}

/// Keeps every undo that is already on its way off a run, which is about to be resumed.
///
/// A `request` that is no newer than one before was made before that one's fence, which therefore
/// covers it. Fencing again would stop the undos that were sent since.
pub fn fence_undos(txn: &mut Txn, run: &RunId, request: RequestId) -> Result<()> {
    // Only a scheduler whose state has gone back takes such a run for resumable.
    if let Some((opened, progress)) = load::runs(txn, [run].into_iter())?.remove(run)
        && progress.closed
        && progress.settled < opened.bundles.len()
    {
        return Err(Problem::conflict(format!("the catalog has closed run `{run}`"))
            .hint("what it committed stays; submit it again, under a new ID"));
    }
    if let Some((undo, progress)) = load::runs(txn, [run].into_iter())?.remove(run)
        && undo.rolls_back.is_some()
        && progress.settled == 0
    {
        remake::refuse_if_outgrown(txn, run, &undo)?;
    }
    if txn.find(&keys::resume_request(run))? >= Some(request) {
        return Ok(());
    }
    txn.put(keys::resume_request(run), &request);
    note_last_seq(txn, keys::resume_seq(run))
}

fn note_last_seq(txn: &mut Txn, key: Key<RunSeq>) -> Result<()> {
    if let Some(last) = txn.find(&keys::last_seq())? {
        txn.put(key, &last);
    }
    Ok(())
}

fn next_seq(txn: &mut Txn) -> Result<RunSeq> {
    let seq = RunSeq(txn.find(&keys::last_seq())?.map_or(1, |last| last.0 + 1));
    txn.put(keys::last_seq(), &seq);
    Ok(seq)
}

/// Refuses an open that has no place in the order. `target` is None if the run would create it.
pub fn check(
    txn: &mut Txn,
    request: &Open,
    target: Option<&Table>,
    undoing: Option<&Undoing>,
    sabotaged: Sabotaged,
) -> Result<Place> {
    let Some(seq) = request.seq else {
        return Ok(Place { seq: None, on_arrival: false });
    };
    let run = &request.run;
    let reserved = txn.find(&keys::reservations(run))?.unwrap_or_default();
    let Some(own) = reserved.iter().find(|it| it.seq == seq && it.user == request.user) else {
        let message =
            format!("`{}` has not reserved `seq={}` for run `{run}`", request.user, seq.0);
        return Err(Problem::invalid(message).hint(reserve_first(run)));
    };
    if own.withdrawn && !sabotaged.by(Sabotage::IgnoreWithdrawal) {
        txn.rare(Rare::OpenWithdrawn);
        return Err(Problem::conflict(format!("run `{run}` was cancelled before it was accepted"))
            .hint("nothing was started; submit it again if you still want it"));
    }
    // Its place decides nothing.
    if matches!(request.kind, OpenKind::Repair { .. } | OpenKind::Diff(_)) {
        return Ok(Place { seq: Some(seq), on_arrival: false });
    }
    let (name, fence) = (&request.target, txn.find(&keys::name_seq(&request.target))?);
    if fence.is_some_and(|fenced| seq <= fenced) {
        let message =
            format!("`{name}` was dropped, published, restored or applied after this run was sent");
        return Err(Problem::conflict(message)
            .hint("nothing was started; submit it again if you still want it"));
    }
    // An earlier switch of a stage has replaced the table that it was checked against.
    if let OpenKind::Function { clearance: Some(cleared), .. } = &request.kind
        && cleared.target.is_some_and(|(id, _)| target.is_none_or(|it| it.id != id))
    {
        return Err(Problem::outdated(name));
    }
    let place = Place { seq: Some(seq), on_arrival: own.on_arrival };
    if sabotaged.by(Sabotage::OrderByArrival) {
        return Ok(Place { seq: None, ..place });
    }
    let Some(target) = target else {
        if place.on_arrival && fence.is_some() && !sabotaged.by(Sabotage::TrustArrival) {
            return Err(Problem::invalid(format!(
                "the submit names no `seq`, so it may have been sent before the last `{name}` was \
                 dropped or lost that name"
            ))
            .hint(reserve_first(run)));
        }
        return Ok(place);
    };

    let undone =
        request.rolls_back().map(|undone| load::run_and_progress(txn, undone)).transpose()?;
    let undone = undone.map(|(run, _)| run.opened.seq);
    let mut unordered = txn.all(keys::unordered_runs_after(target.id, seq))?.into_iter();
    if undone.is_some_and(|undone| seq < undone) {
        return Err(Problem::conflict("the rollback was sent before the run that it names")
            .hint("nothing was started; submit it again if you still want it"));
    } else if let Some(deed) = overtaking(txn, target, seq, undoing)? {
        return Err(Problem::conflict(format!("{deed} since this one was sent"))
            .hint("nothing was started; submit it again if you still want it"));
    } else if let Some(other) = unordered.find(|it| it.bundles.intersects(&request.bundles)) {
        txn.rare(Rare::OpenBehindUnorderedRun);
        return Err(Problem::conflict(format!(
            "run `{}` has just been accepted on these blocks of `{}`. It named no `seq`, so it may \
             be the older one",
            other.run, target.name
        ))
        .hint("nothing was started; submit this run again to overwrite it"));
    } else if place.on_arrival
        && !sabotaged.by(Sabotage::TrustArrival)
        && let Some(other) = overwrites::rival(txn, target, &request.bundles, undone)?
    {
        txn.rare(Rare::UnorderedRunRefused);
        return Err(Problem::invalid(format!(
            "the submit names no `seq`, so it may have been sent before run `{other}`, whose \
             blocks of `{}` it would overwrite",
            target.name
        ))
        .hint(reserve_first(run)));
    } else if place.on_arrival
        && let Some((id, undone)) = request.rolls_back().zip(undone)
        && let Some(deed) = upholding(txn, target, id, undone)?
    {
        return Err(Problem::invalid(format!(
            "the rollback names no `seq`, so it may have been sent before {deed}"
        ))
        .hint(reserve_first(run)));
    }
    Ok(place)
}

/// A command that may have decided whether `run` is to stand. Rollbacks of other runs have not: they
/// give the same rows in any order.
fn upholding(txn: &Txn, table: &Table, run: &RunId, seq: RunSeq) -> Result<Option<String>> {
    if txn.find(&keys::resume_seq(run))?.is_some() {
        return Ok(Some(format!("run `{run}` was resumed")));
    }
    let mut later = txn.all(keys::writers_after(table.id, seq))?.into_iter();
    Ok(later.find_map(|Writer { run: undo, act, .. }| match act {
        Act::Restore(_) => Some(format!("run `{undo}` restored `{}`", table.name)),
        Act::Rollback(of) if of == seq => Some(format!("run `{undo}`, which undoes `{run}` too")),
        Act::Function(_) | Act::Rollback(_) => None,
    }))
}

/// A later command that this run, had it been there in time, would have come before.
///
/// A function's rows just give way to newer ones. But an undo changes which runs stand, in all their
/// bundles at once, and a restore has chosen its bundles without those of a run that it covers.
fn overtaking(
    txn: &Txn,
    table: &Table,
    seq: RunSeq,
    undoing: Option<&Undoing>,
) -> Result<Option<String>> {
    let name = &table.name;
    for Writer { run, bundles, act, .. } in txn.all(keys::writers_after(table.id, seq))? {
        let meets = || undoing.is_some_and(|own| own.bundles.intersects(&bundles));
        match act {
            Act::Restore(to) if to < seq || meets() => {
                return Ok(Some(format!("run `{run}` has restored `{name}`")));
            }
            Act::Rollback(_) if meets() => {
                return Ok(Some(format!("run `{run}` has rolled these blocks of `{name}` back")));
            }
            Act::Function(_) | Act::Rollback(_) | Act::Restore(_) => {}
        }
    }
    let runs = undoing.map_or(&[][..], |own| &own.runs);
    let fences = txn.find_many(runs.iter().map(keys::resume_seq))?;
    let resumed = runs.iter().zip(fences).find(|(_, fence)| *fence >= Some(seq));
    Ok(resumed.map(|(run, _)| format!("run `{run}` has been resumed")))
}

/// For an open that can no longer be refused.
pub fn take(txn: &mut Txn, request: &Open, table: TableId, place: Place) -> Result<RunSeq> {
    let seq = place.seq.map_or_else(|| next_seq(txn), Ok)?;
    txn.delete(keys::reservations(&request.run));
    if place.on_arrival {
        let record = UnorderedRun { run: request.run.clone(), bundles: request.bundles.clone() };
        txn.put(keys::unordered_run(table, seq), &record);
    }
    Ok(seq)
}

fn reserve_first(run: &RunId) -> String {
    format!(
        "send `POST /api/v1/reservations/{run}` first, and add its answer as `?seq=N`; \
         this release's `rebundle` command does so"
    )
}
