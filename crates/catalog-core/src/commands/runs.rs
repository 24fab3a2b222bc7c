//! Describing, opening and closing runs.
//!
//! An open is checked in full before it writes anything, so a refused run leaves only its refusal.

use std::collections::{BTreeMap, BTreeSet};

use rebundle_model::api::runs::Redo;
use rebundle_model::catalog_link::{Call, CallAnswer, Open, OpenKind, Opened, RequestId};
use rebundle_model::chains::Clearance;
use rebundle_model::flow::Flow;
use rebundle_model::schema::Column;
use rebundle_model::table::{TablePin, TableVersion};
use rebundle_model::{Problem, RunId, RunSeq, TableId, TableName, size};

use crate::commands::undo::{self, Plan};
use crate::commands::{
    collect, diff, evolution, recheck, remake, removal, repair, reservations, stages, unchanged,
};
use crate::guards::redo::{self, Newcomer};
use crate::guards::{
    chains, checks, columns, erasure, overwrites, redo_sources, revisions, shrink,
};
use crate::lineage::ends::unread;
use crate::lineage::pinned::Pinned;
use crate::lineage::run_input::RunInput;
use crate::lineage::whole::unwritten::versions::left_behind;
use crate::lineage::whole::{self, unwritten};
use crate::lineage::{arms, asks, bases, drift, ingredients, inputs};
use crate::state::marks::Input;
use crate::state::records::{
    Area, Diffing, FinishedRun, Guard, Progress, Run, Schema, Table, TableKind, Target, Totals, Use,
};
use crate::state::remakes::Terms;
use crate::state::store::Typed;
use crate::state::txn::Txn;
use crate::state::writers::{Act, Application, Recipe, Writer};
use crate::state::{finished, keys, load};
use crate::{Config, Note, Rare, Result};

/// The outer error is a failed read, which answers nothing.
pub fn call(txn: &mut Txn, call: &Call, config: Config) -> Result<Result<CallAnswer>> {
    crate::unless_unreadable(match call {
        Call::Describe { sources, target, redo } => describe(txn, sources, target, redo.as_ref()),
        Call::Open(request) => open(txn, request, config).map(CallAnswer::Opened),
        Call::Release { run, made } => shrink::release(txn, run, made).map(CallAnswer::Counted),
        Call::Try(_) => unreachable!("the machine keeps the trials"),
        Call::Digests { run, from } => unchanged::page(txn, run, *from).map(CallAnswer::Digests),
        Call::Committed { run, from } => {
            recheck::committed(txn, run, *from, config.fresh_key).map(CallAnswer::Committed)
        }
        Call::TakeMeaning { run } => {
            recheck::take_meaning(txn, run).map(|()| CallAnswer::MeaningTaken)
        }
        Call::Close(run) => close(txn, run).map(|()| CallAnswer::Closed),
        Call::CloseOthers { before, kept } => {
            close_others(txn, *before, kept).map(|()| CallAnswer::Closed)
        }
    })
}

fn describe(
    txn: &Txn,
    sources: &[TableName],
    target: &TableName,
    redo: Option<&Redo>,
) -> Result<CallAnswer> {
    let stage = crate::state::stages::around(txn, target)?;
    let sources = sources.iter().map(|name| match redo {
        Some(redo) => redo_sources::source(txn, redo, name),
        None => {
            let staged = stage.as_ref().and_then(|it| it.staged_as(name));
            let table = load::table(txn, staged.as_ref().unwrap_or(name))?;
            Ok(TablePin { name: name.clone(), ..table.pin() })
        }
    });
    let sources: Vec<_> = sources.collect::<Result<_>>()?;
    size::check_columns("the sources'", &sources, size::MAX_SOURCE_COLUMN_BYTES)?;
    let target = load::find_table(txn, target)?;
    let checks = target.as_ref().map(|it| checks::kept(txn, it)).transpose()?.unwrap_or_default();
    Ok(CallAnswer::Described { sources, target: target.map(|table| table.pin()), checks })
}

fn open(txn: &mut Txn, request: &Open, config: Config) -> Result<Opened> {
    let refusal = keys::refusal(&request.run, request.submit);
    if let Some(refusal) = txn.find(&refusal)? {
        txn.rare(Rare::RefusalRepeated);
        return Err(refusal.into());
    }
    if let Some(run) = txn.find(&keys::run(&request.run))? {
        if run.submit != request.submit {
            return Err(Problem::conflict(format!("the run ID `{}` is taken", request.run))
                .hint("choose another ID"));
        }
        txn.rare(Rare::OpenRepeated);
        return Ok(run.opened);
    }
    let opened = open_new(txn, request, config);
    if let Err(problem) = &opened {
        // After a failed read the whole transaction is dropped, and this record with it.
        txn.put(refusal, &problem.clone().into());
        txn.note(Note::Refused(request.run.clone(), problem.clone()));
    }
    opened
}

fn open_new(txn: &mut Txn, request: &Open, config: Config) -> Result<Opened> {
    // Without a number of its own, a run is the newest.
    let own = request.seq.unwrap_or(RunSeq(u64::MAX));
    let plan = match &request.kind {
        OpenKind::Function { .. } => None,
        OpenKind::Repair { of, sources } => return repair::open(txn, request, of, sources, config),
        OpenKind::Diff(it) => return diff::open(txn, request, it, config),
        OpenKind::Rollback(run) => Some(undo::plan_rollback(txn, run, &request.target)?),
        OpenKind::Restore(to) => Some(undo::plan_restore(txn, to, &request.target, own)?),
    };
    let bundles = plan.as_ref().map_or(&request.bundles, |plan| &plan.undoing.bundles).clone();
    let request = &Open { bundles, ..request.clone() };
    if request.bundles.is_empty() {
        return Err(Problem::invalid("the run has no bundles").hint("widen `--blocks`"));
    }
    if request.remaking().is_none() {
        stages::refuse_to_change(txn, &request.target, request.seq)?;
    }
    let existing = load::find_table(txn, &request.target)?;
    existing.iter().try_for_each(|it| stages::refuse_its_tag(it, &request.run))?;
    let is_new = existing.is_none() && matches!(request.kind, OpenKind::Function { .. });
    let undoing = plan.as_ref().map(|plan| &plan.undoing);
    let place = reservations::check(txn, request, existing.as_ref(), undoing, config.sabotaged)?;
    // The oldest version of each table that the run needs.
    let (mut pins, mut written, mut opened_after) = (BTreeMap::new(), None, None);
    let (mut table, act, rolls_back, undoing) = match &request.kind {
        OpenKind::Function {
            sources,
            whole: whole_pins,
            columns,
            flow,
            stamps: _,
            left_null,
            block_column,
            evolve_schema,
            clearance,
            ends,
            redo,
            other_digests,
            per_bundle,
            dialect,
            meaning,
            new_table,
            mandate,
        } => {
            if let Some(remaking) = request.remaking() {
                remake::refuse_if_outdated(remaking, request, existing.as_ref())?;
            }
            let redo = redo.as_ref();
            let other_digests = &redo::digests(txn, redo, request, other_digests)?;
            let input = |pin, request: &Open| match redo {
                Some(redo) => redo_sources::input(txn, redo, other_digests, pin, request),
                None => inputs::input(txn, pin, request),
            };
            let (mut inputs, mut whole, bundles) = (Vec::new(), Vec::new(), &request.bundles);
            for source in sources {
                check_pin(txn, source, false)?;
                let span = ends.spans.get(&source.id).copied();
                inputs.push(Input { span, ..input(source, request)? });
                pins.insert(source.id, source.version);
            }
            for pin in whole_pins {
                check_pin(txn, pin, false)?;
                // It has been published as the target since the check, which would have refused that.
                if existing.as_ref().is_some_and(|it| it.id == pin.id) {
                    return Err(Problem::outdated(&pin.name));
                }
                whole.push(input(
                    pin,
                    &Open { bundles: whole::bundles(&Pinned::of(txn, pin)?)?, ..request.clone() },
                )?);
                pins.insert(pin.id, pin.version);
            }
            columns::check(columns, block_column)?;
            let is_update = existing.as_ref().is_some_and(|it| pins.contains_key(&it.id));
            let origin =
                redo.map(|it| redo::origin(txn, it, request, existing.as_ref(), is_update));
            let redo_of = origin.transpose()?.flatten();
            let read = RunInput::of(txn, [sources, whole_pins], bundles, ends)?;
            let (edges, is_at_tip) = asks::edges(&read)?;
            let is_filter = |name: &TableName| {
                flow.iter()
                    .flat_map(|it| &it.proof)
                    .any(|it| it.filters.contains(&name.to_string()))
            };
            let filters = whole.iter().map(|it| it.name.clone()).filter(is_filter).collect();
            let drifts = drift::of_run(&read, flow.as_deref(), block_column)?;
            let mut recipe = Recipe {
                digest: request.digest.clone(),
                is_update,
                inputs,
                whole,
                pruned_until: ends.pruned_until,
                arms: Some(ends.arms.clone()),
                redo_of,
                redo_from: redo.filter(|_| redo_of.is_none()).map(|it| it.run.clone()),
                is_repair: false,
                dialect: *dialect,
                meaning: *meaning,
                per_bundle: Some(*per_bundle),
                asked: asks::of(txn, mandate.as_deref(), redo)?,
                may_read_clock: None,
                edges: Some(edges),
                is_at_tip,
                unwritten_input: unwritten::of_sources(&read)?,
                drift: flow.as_ref().map(|it| it.drift(block_column)).unwrap_or_default(),
                filters,
                builds_on: remake::read_by(txn, sources, existing.as_ref(), bundles)?,
                ..Recipe::default()
            };
            let table = match existing {
                Some(mut table) => {
                    let target = &Pinned::now(txn, &table);
                    asks::note_end(target, &mut recipe, bundles)?;
                    recipe.left_behind = left_behind(target, (&recipe, drifts.as_ref()), bundles)?;
                    written = Some(evolution::fit(
                        txn,
                        &mut table,
                        columns,
                        left_null,
                        block_column,
                        *evolve_schema,
                    )?);
                    // A remake only gives bundles the rows that users' runs have decided on.
                    if let Some(remaking) = request.remaking() {
                        remake::refuse_if_input_is_gone(txn, remaking, &recipe)?;
                    } else {
                        let checked_in = clearance.as_ref().and_then(|it| it.target);
                        let checked_in = checked_in.filter(|it| it.0 == table.id).map(|it| it.1);
                        remake::refuse_if_overtaken(
                            txn,
                            (&table, checked_in),
                            (own, &recipe),
                            bundles,
                        )?;
                        if checked_in.is_some() {
                            opened_after = txn.find(&keys::last_seq())?.filter(|it| *it > own);
                        }
                        Newcomer {
                            records: txn,
                            table: &table,
                            request,
                            recipe: &recipe,
                            redo,
                            other_digests,
                        }
                        .check()?;
                        let origin = redo.map(|it| &it.run);
                        evolution::refuse_to_erase(
                            txn,
                            &table,
                            &request.bundles,
                            left_null,
                            origin,
                        )?;
                    }
                    table
                }
                None => create_target(txn, request, *new_table, columns, block_column),
            };
            let read = &RunInput::of(txn, [sources, whole_pins], bundles, ends)?;
            let target = &Pinned::now(txn, &table);
            let mut behind = read.provenance(table.id)?;
            unread::record(read, &mut behind)?;
            if ends.kept_until.is_some() {
                behind.voids.extend(&arms::beyond(txn, table.id, &read.sources)?.voids);
            }
            whole::record(read, &mut behind)?;
            behind.chains = Clearance::changes(clearance.as_ref());
            let holes = erasure::open(target, request, read, &mut behind)?;
            let (planned, has_blocks) = (flow.as_deref(), !sources.is_empty());
            let flow = Flow::or_unknown(planned.filter(|_| has_blocks), columns, sources.len());
            behind.only_grows = read.only_grows(planned)?;
            bases::record(read, &table, &flow, &mut behind)?;
            if let Some(cleared) = clearance.as_ref().filter(|it| !it.changes.is_allowed) {
                chains::refuse_if_outdated(target, cleared, &behind, bundles)?;
            }
            behind.proven = drifts;
            txn.put(keys::run_holes(&request.run), &holes);
            txn.put(keys::provenance(&request.run), &behind);
            ingredients::record(txn, request, &recipe)?;
            (table, Act::Function(recipe), None, None)
        }
        OpenKind::Repair { .. } | OpenKind::Diff(_) => unreachable!("it was opened above"),
        OpenKind::Rollback(_) | OpenKind::Restore(_) => {
            let plan = plan.expect("it was made above");
            plan.check(txn, &request.run, own)?;
            let Plan { table, subject, act, undoing, .. } = plan;
            // The rows that are due may be those of any earlier run.
            pins.insert(table.id, table.oldest);
            (table, act, Some(subject), Some(undoing))
        }
    };
    let seq = reservations::take(txn, request, table.id, place)?;
    let rows_before = Some(overwrites::rows(txn, &table, &request.bundles, seq)?);
    let orphaned = match &act {
        Act::Function(recipe) => removal::count(txn, &table, &removal::asked_by(recipe))?,
        _ => None,
    };
    let TableKind::Target(target) = &mut table.kind else { panic!("a run wrote to a source") };
    if let (Some(remaking), Act::Function(read)) = (request.remaking(), &act) {
        remake::record(txn, (&request.run, seq), remaking, read)?;
    } else {
        let newest = txn.find(&keys::run(&target.newest_run))?;
        let is_rerun = matches!(&act, Act::Function(it) if !it.is_update && !it.is_repair);
        if is_rerun && newest.as_ref().is_some_and(|newest| newest.digest != request.digest) {
            collect::schedule(txn, Area::Memos(table.id, txn.now));
        }
        if newest.is_some_and(|newest| newest.opened.seq > seq) {
            txn.rare(Rare::OpenedBehindNewerRun);
        } else {
            target.newest_run = request.run.clone();
        }
        target.turn += 1;
        let writer =
            Writer { run: request.run.clone(), seq, bundles: request.bundles.clone(), act };
        txn.put(keys::writer(table.id, seq), &writer);
    }
    let columns = written.unwrap_or_else(|| target.columns().to_vec());
    let digest_key = unchanged::key(txn, config.fresh_key)?;
    let spot_check = shrink::draw(txn, request, &table, digest_key)?.map(Box::new);
    let opened = Opened {
        seq,
        table: table.id,
        rows_before,
        columns,
        digest_key,
        spot_check,
        undoing,
        orphaned,
    };
    revisions::raise_name(txn, &table.name, request.remaking().is_some())?;
    txn.put(keys::table(table.id), &table);
    // Not sooner, since the steps above look up other tables by their names.
    if is_new {
        txn.put(keys::name(&table.name), &table.id);
    }
    let run = record(txn, request, &opened, &pins, rolls_back, opened_after);
    for (key, application) in Application::of(&run) {
        txn.put(key, &application);
    }
    Ok(opened)
}

/// Opens the jobs of a run that can no longer be refused. `pins` has the oldest version of each table
/// that it needs.
pub(crate) fn record(
    txn: &mut Txn,
    request: &Open,
    opened: &Opened,
    pins: &BTreeMap<TableId, TableVersion>,
    rolls_back: Option<(RunId, RunSeq)>,
    opened_after: Option<RunSeq>,
) -> Run {
    let cleared_in = match &request.kind {
        OpenKind::Function { clearance: Some(cleared), .. } if !cleared.changes.is_allowed => {
            let seen = cleared.target.filter(|it| it.0 == opened.table);
            Some(seen.map(|it| it.1).unwrap_or_default())
        }
        _ => None,
    };
    let run = Run {
        cleared_in,
        opened_after,
        submit: request.submit,
        opened: opened.clone(),
        user: request.user.clone(),
        digest: request.digest.clone(),
        bundles: request.bundles.clone(),
        sources: pins.keys().copied().collect(),
        rolls_back,
        may_shrink: !request.guarded,
        stamps: match &request.kind {
            OpenKind::Function { stamps, .. } => stamps.clone(),
            _ => Vec::new(),
        },
        remakes: request.remaking().map(|it| Terms::of(it, opened.seq)),
        diff: if let OpenKind::Diff(it) = &request.kind {
            Some(Diffing { compared: it.compared.map(|id| (id, pins[&id])) })
        } else {
            None
        },
        repairs: if let OpenKind::Repair { of, .. } = &request.kind {
            Some(of.clone())
        } else {
            None
        },
    };
    let id = &request.run;
    for used in run.sources.iter().chain([&opened.table]) {
        txn.put(
            keys::table_use(*used, id),
            &Use { run: id.clone(), pins: pins.get(used).copied() },
        );
    }
    txn.put(keys::run(id), &run);
    txn.put(keys::open_run(id), id);
    // No older run can add rows beneath a remake, so its release is all that it needs.
    let guard = Guard { counted: Some(TableVersion(0)), ..Guard::default() };
    let guard = (request.guarded && run.remakes.is_none()).then_some(guard);
    txn.put(keys::progress(id), &Progress { guard, ..Progress::default() });
    collect::schedule(txn, Area::Run(opened.table, id.clone()));
    txn.note(Note::Opened(id.clone(), opened.seq));
    run
}

/// A repair may read the table that its own has replaced.
pub(crate) fn check_pin(txn: &Txn, pin: &TablePin, is_repair: bool) -> Result<()> {
    let table = txn.find(&keys::table(pin.id))?;
    if table.is_some_and(|it| (it.retired.is_none() || is_repair) && it.retains(pin.version)) {
        return Ok(());
    }
    Err(Problem::outdated(&pin.name))
}

fn create_target(
    txn: &Txn,
    request: &Open,
    id: TableId,
    columns: &[Column],
    block_column: &str,
) -> Table {
    let (mut columns, mut last_field_id) = (columns.to_vec(), 0);
    columns::assign_ids(&mut columns, &mut last_field_id);
    let version = TableVersion::default();
    Table {
        id,
        name: request.target.clone(),
        kind: TableKind::Target(Target {
            schemas: vec![Schema { since: version, columns, ordered_by: None }],
            last_field_id,
            newest_run: request.run.clone(),
            turn: 0,
            due: version,
            inherited_checks: Vec::new(),
            cleared: Vec::new(),
            published_as: None,
        }),
        block_column: block_column.into(),
        version,
        changed_at: txn.now,
        oldest: version,
        totals: Totals::default(),
        retired: None,
    }
}

fn close(txn: &mut Txn, id: &RunId) -> Result<()> {
    let (run, mut progress) = load::run_and_progress(txn, id)?;
    if progress.closed {
        return Ok(());
    }
    if run.diff.is_some() {
        collect::schedule(txn, Area::Run(run.opened.table, id.clone()));
    } else if progress.settled < run.bundles.len() {
        let mut table = txn.require(&keys::table(run.opened.table))?;
        finish(txn, id, &run, &progress, &mut table)?;
        txn.put(keys::table(table.id), &table);
    }
    for used in run.sources.iter().chain([&run.opened.table]) {
        txn.delete(keys::table_use(*used, id));
    }
    // This flag is the outcome of every job that has no record.
    progress.closed = true;
    txn.put(keys::progress(id), &progress);
    txn.delete(keys::open_run(id));
    txn.note(Note::Closed(id.clone()));
    Ok(())
}

fn close_others(txn: &mut Txn, before: RequestId, kept: &BTreeSet<RequestId>) -> Result<()> {
    let open = load::runs(txn, txn.all(keys::open_runs())?.iter())?;
    let is_other = |run: &Run| run.submit < before && !kept.contains(&run.submit);
    open.iter().filter(|(_, (run, _))| is_other(run)).try_for_each(|(id, _)| close(txn, id))
}

/// Marks the moment after which a run can change nothing. The caller stores the table.
pub fn finish(
    txn: &mut Txn,
    id: &RunId,
    run: &Run,
    progress: &Progress,
    table: &mut Table,
) -> Result<()> {
    // The run may have been resumed since an edit was sent, which the catalog is not told.
    if table.retired.is_none() && run.repairs.is_none() {
        revisions::raise_name(txn, &table.name, run.remakes.is_some())?;
    }
    let version = table.version;
    if progress.settled == run.bundles.len()
        && progress.first_swap.is_some()
        && run.repairs.is_none()
    {
        removal::remove_left_behind(txn, run, table)?;
    }
    if progress.settled > 0 && run.repairs.is_none() {
        evolution::settle(txn, table, run)?;
    }
    if progress.first_swap.is_some() || table.version > version {
        let finished = FinishedRun { run: id.clone(), version: table.version, at: txn.now };
        finished::add(txn, table, finished, run.remakes.is_some())?;
        txn.note(Note::Finished(id.clone(), table.id));
        txn.make_due(table);
    }
    collect::schedule(txn, Area::Run(table.id, id.clone()));
    Ok(())
}
