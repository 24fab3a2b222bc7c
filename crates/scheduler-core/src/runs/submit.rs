//! From a checked submit to an accepted run, or to a refusal that leaves nothing behind.
//!
//! A run is recorded before it is opened, and is invisible until the catalog's answer is recorded
//! too. So a takeover at any point either finishes the open or finds no trace of it.

use std::collections::{BTreeMap, VecDeque};

use rebundle_model::api::runs::MAX_RUN_BUNDLES;
use rebundle_model::catalog_link::{Open, OpenDiff, OpenKind, Opened, RequestId, Undoing};
use rebundle_model::refresh::{Ask, Mandate};
use rebundle_model::schema::Columns;
use rebundle_model::state::Change;
use rebundle_model::table::TablePin;
use rebundle_model::{
    BlockRange, BundleSet, Problem, RunId, TableId, TableName, Tick, UnixMillis, size,
};

use crate::jobs::Jobs;
use crate::outbox::Then;
use crate::refresh::PreparedPass;
use crate::run::{Phase, Run};
use crate::stored::{self, Allowed, Cost, FunctionSpec, Header, Purpose, Spec};
use crate::{CallId, CheckedRepair, CheckedRun, Described, Rare, Scheduler, Submission, Submitted};

const MAX_RECENT_WRITES: usize = 1024;

/// The runs that ended last. A source that was pinned before one of them ended may be half
/// rewritten, although no unfinished run writes it any more.
#[derive(Default)]
pub(crate) struct RecentWrites {
    runs: VecDeque<(Tick, TableId, BundleSet)>,
    forgotten_until: Option<Tick>,
}

impl RecentWrites {
    pub fn push(&mut self, now: Tick, table: TableId, bundles: BundleSet) {
        self.runs.push_back((now, table, bundles));
        if self.runs.len() > MAX_RECENT_WRITES {
            self.forgotten_until = self.runs.pop_front().map(|(ended, ..)| ended);
        }
    }
}

/// What differs between a function's run and a rollback.
struct Particulars {
    target: TableName,
    digest: String,
    priority: i8,
    skipped: u64,
    spec: Spec,
}

fn refuse_a_diff(Header { run, diff, .. }: &Header) -> Result<(), Problem> {
    let refusal = Problem::invalid(format!("run `{run}` is a diff, and changed nothing"));
    diff.as_ref().map_or(Ok(()), |_| Err(refusal.hint("name a run that wrote the table")))
}

impl Scheduler {
    pub(super) fn record(
        &mut self,
        call: CallId,
        submission: Submission,
        fingerprint: String,
        undone: Option<&Header>,
    ) -> Result<(), Problem> {
        let Submission { run: id, seq, user, submitted_at, work } = submission;
        let is_diff = matches!(&work, Submitted::Function(run) if run.request.diff);
        let guarded = matches!(&work, Submitted::Function(run) | Submitted::Pass(run, _) if !run.request.allow_shrink);
        let awaits_trial = matches!(&work, Submitted::Function(run) | Submitted::Pass(run, _) if run.watched.intersects(&run.bundles));
        let repairs =
            if let Submitted::Repair(it) = &work { Some(it.request.run.clone()) } else { None };
        let unproven = match &work {
            Submitted::Function(run) | Submitted::Pass(run, _) => run.unproven.clone(),
            _ => None,
        };
        let Particulars { target, digest, priority, skipped, spec } = match work {
            Submitted::Function(checked) => self.check_function(*checked, false, submitted_at)?,
            Submitted::Pass(checked, pass) => self.check_pass(*checked, *pass, submitted_at)?,
            Submitted::Repair(checked) => {
                let CheckedRepair { request, digest, bundles, function } = *checked;
                let spec = Spec {
                    allowed: Allowed::default(),
                    bundles,
                    purpose: Purpose::Function(Box::new(function)),
                };
                Particulars { target: request.table, digest, priority: 0, skipped: 0, spec }
            }
            Submitted::Rollback(run) => {
                let undone = self.header(&run).or(undone);
                self.check_rollback(undone.ok_or_else(|| Problem::unknown_run(&run))?)?
            }
            Submitted::Restore { table, to } => {
                let kept = self.header(&to).or(undone);
                self.check_restore(table, kept.ok_or_else(|| Problem::unknown_run(&to))?)?
            }
        };
        self.admits(&user).inspect_err(|_| self.out.count(Rare::RefusedForLoad))?;
        let header = Header {
            run: id.clone(),
            user,
            target,
            digest,
            restores: !matches!(spec.purpose, Purpose::Function(_)),
            undoes: Vec::new(),
            repairs,
            remakes: matches!(&spec.purpose, Purpose::Function(it) if it.is_remake()),
            fingerprint,
            submit: RequestId { epoch: self.epoch, serial: self.next_serial() },
            reserved: seq,
            submitted_at,
            priority,
            skipped,
            opened: None,
            started: false,
            stop: None,
            revision: self.epoch.first_revision(),
            last_order: None,
            overtaken: BundleSet::default(),
            guarded: guarded && !is_diff,
            was_released: false,
            awaits_trial: awaits_trial && !is_diff,
            has_forecast: true,
            unproven: unproven.filter(|_| !is_diff),
            diff: is_diff.then(Box::default),
            cost: Cost::default(),
            summary: None,
            closing: false,
        };
        self.out.write(header.save());
        self.out.write(stored::put(stored::spec_key(&id), &spec));
        self.out.when_durable(Then::Open(id.clone()));
        self.calls.hold(&id);
        let mut run = Run::new(header, spec, Jobs::default(), self.now.tick);
        run.submitter = Some(call);
        run.held_back.no_rival_has_ended = true;
        self.runs.insert_sorted(id, run);
        Ok(())
    }

    fn check_function(
        &mut self,
        run: CheckedRun,
        may_trail: bool,
        at: UnixMillis,
    ) -> Result<Particulars, Problem> {
        let CheckedRun {
            request,
            digest,
            other_digests,
            checked,
            described,
            bundles,
            block_column,
            new_table,
            skipped,
            watched,
            unproven: _,
            clearance,
            ends,
        } = run;
        if !(1..=MAX_RUN_BUNDLES).contains(&bundles.len()) {
            let count = bundles.len();
            return Err(Problem::invalid(format!(
                "a run has 1 to {MAX_RUN_BUNDLES} bundles, and this one has {count}"
            ))
            .hint("choose other `--blocks`"));
        }
        let all = BundleSet::covering([BlockRange { start: 0, end: u64::MAX }]);
        let whole = described.whole.iter().map(|pin| (pin, &all));
        let own = if described.staging.is_some() { &all } else { &bundles };
        for (source, read) in
            described.sources.iter().map(|pin| (pin, own)).chain(whole).filter(|_| !may_trail)
        {
            self.check_source(source, read, described.asked_at)
                .inspect_err(|_| self.out.count(Rare::RefusedForRewrite))?;
        }
        let compared = described.target.clone().filter(|_| request.diff);
        let [own_checks, checks] = [request.own_checks(), request.checks(&described.checks)]
            .map(|it| it.led_by(&checked.hashes, &block_column));
        let left_null = match described.target.map(|target| target.columns) {
            Some(Columns::Target(columns)) => request.left_null(columns, &checked.columns),
            Some(Columns::Imported(_)) | None => Vec::new(),
        };
        let columns: Vec<_> = checked.columns.iter().chain(&left_null).collect();
        size::check_columns("the target's", &columns, size::MAX_TABLE_COLUMN_BYTES)?;
        let function = FunctionSpec {
            mandate: Some(Mandate::User(Ask {
                clock: checked.reads_clock.then_some(at),
                checks: own_checks?.into(),
                ..Ask::of(&request)
            })),
            meaning: request.function.dialect.meaning(),
            function: request.function,
            lock: checked.lock,
            other_digests,
            splitting: checked.splitting,
            has_query: checked.python.query.is_some(),
            transforms_table: checked.python.transforms_table,
            sources: described.sources,
            whole: described.whole,
            staging: described.staging.map(|it| *it),
            columns: checked.columns,
            stamps: checked.stamps.into(),
            flow: checked.flow,
            columns_read: checked.columns_read,
            now: None,
            mended: Default::default(),
            left_null,
            block_column,
            per_bundle: request.per_bundle,
            rewrite: request.rewrite,
            evolve_schema: request.evolve_schema,
            clearance,
            ends,
            watched,
            new_table,
            redo: request.redo.map(Into::into),
            checks: checks?,
            compared,
            replay: Vec::new(),
            task_timeout: request.task_timeout.unwrap_or(self.config.task_timeout),
        };
        let spec = Spec {
            allowed: Allowed {
                shrink: request.allow_shrink,
                other_chain: request.allow_other_chain,
            },
            bundles,
            purpose: Purpose::Function(Box::new(function)),
        };
        Ok(Particulars { target: request.into, digest, priority: request.priority, skipped, spec })
    }

    /// Its plan is outdated if any other run than those that it goes beside has begun to write what it reads or writes.
    fn check_pass(
        &mut self,
        run: CheckedRun,
        pass: PreparedPass,
        at: UnixMillis,
    ) -> Result<Particulars, Problem> {
        let Described { sources, whole, target, .. } = &run.described;
        let is_in_the_way = |other: &Run| {
            let writes = |pin: &TablePin| {
                other.table().map_or(other.header.target == pin.name, |it| it == pin.id)
            };
            let is_rival = target.iter().any(writes) && other.spec.bundles.intersects(&run.bundles);
            // Its plan has found its sources at rest.
            let is_ahead = !pass.may_trail() && sources.iter().chain(whole).any(writes);
            other.header.changes_rows()
                && !pass.beside().contains(other.id())
                && (is_rival || is_ahead)
        };
        if self.runs.values().any(is_in_the_way) {
            return Err(Problem::outdated(&run.request.into));
        }
        // The catalog refuses a pass whose sources have changed in its own bundles.
        let may_trail = pass.may_trail() || !pass.beside().is_empty();
        let mut particulars = self.check_function(run, may_trail, at)?;
        if let Purpose::Function(spec) = &mut particulars.spec.purpose {
            pass.apply_to(spec, at)?;
        }
        Ok(particulars)
    }

    /// The table of each unfinished run that may change rows.
    pub fn writers_by_run(&self) -> BTreeMap<RunId, TableName> {
        let headers = self.runs.values().map(|it| &it.header).filter(|it| it.changes_rows());
        headers.map(|it| (it.run.clone(), it.target.clone())).collect()
    }

    fn check_source(
        &self,
        source: &TablePin,
        bundles: &BundleSet,
        pinned_at: Tick,
    ) -> Result<(), Problem> {
        let name = &source.name;
        if let Some(writer) = self.writer_of(source.id, name, bundles) {
            return Err(Problem::conflict(format!(
                "run `{writer}` is still rewriting these blocks of `{name}`"
            ))
            .hint(format!("try again after `rebundle wait {writer}`")));
        }
        let recent = &self.recent_writes;
        let changed = recent.runs.iter().any(|(ended, table, written)| {
            *ended > pinned_at && *table == source.id && written.intersects(bundles)
        });
        if changed || recent.forgotten_until.is_some_and(|until| until > pinned_at) {
            return Err(Problem::outdated(name));
        }
        Ok(())
    }

    fn check_rollback(&self, undone: &Header) -> Result<Particulars, Problem> {
        let id = &undone.run;
        refuse_a_diff(undone)?;
        let (Some(summary), Some(opened)) = (&undone.summary, &undone.opened) else {
            return Err(Problem::conflict(format!("run `{id}` has not ended"))
                .hint(format!("wait for it, or stop it with `rebundle cancel {id}`")));
        };
        if self.calls.is_held(id) && self.header(id).is_some() {
            return Err(Problem::unavailable(format!("run `{id}` is ending, resuming or closing")));
        }
        if let Some(writer) = self.writer_of(opened.table, &undone.target, &summary.committed) {
            return Err(Problem::conflict(format!(
                "run `{writer}` is still rewriting blocks that `{id}` wrote"
            ))
            .hint(format!("wait for it, or stop it with `rebundle cancel {writer}`")));
        }
        Ok(Particulars {
            target: undone.target.clone(),
            digest: undone.digest.clone(),
            priority: 0,
            skipped: 0,
            // The catalog adds the bundles in which that run was superseded.
            spec: Spec {
                allowed: Allowed::default(),
                bundles: summary.committed.clone(),
                purpose: Purpose::Rollback(id.clone()),
            },
        })
    }

    fn check_restore(&self, table: TableName, to: &Header) -> Result<Particulars, Problem> {
        refuse_a_diff(to)?;
        if let Some(writer) = self.writers().find(|run| run.header.target == table).map(Run::id) {
            return Err(Problem::conflict(format!("run `{writer}` is still rewriting `{table}`"))
                .hint(format!("wait for it, or stop it with `rebundle cancel {writer}`")));
        }
        let mut stopped = self.ended.values().filter(|it| it.target == table && !it.closing);
        if let Some(Header { run, .. }) = stopped.find(|it| self.calls.is_held(&it.run)) {
            return Err(Problem::unavailable(format!("run `{run}` is resuming or closing")));
        }
        // The catalog chooses the bundles.
        let spec = Spec {
            allowed: Allowed::default(),
            bundles: BundleSet::default(),
            purpose: Purpose::Restore(to.run.clone()),
        };
        Ok(Particulars { target: table, digest: to.digest.clone(), priority: 0, skipped: 0, spec })
    }

    /// An unfinished run that writes any of these bundles.
    fn writer_of(&self, table: TableId, name: &TableName, bundles: &BundleSet) -> Option<&RunId> {
        let writes = |run: &&Run| {
            run.table().map_or(run.header.target == *name, |target| target == table)
                && run.spec.bundles.intersects(bundles)
        };
        self.writers().find(writes).map(Run::id)
    }

    fn writers(&self) -> impl Iterator<Item = &Run> {
        self.runs.values().filter(|run| run.header.is_ordered())
    }

    pub(crate) fn on_recorded(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("a run stays until its open is answered");
        run.phase = Phase::Opening;
        if self.catalog.control.open(&run.header) {
            self.out.count(Rare::OpenWaitedItsTurn);
        }
    }

    pub(crate) fn open_call(&self, id: &RunId) -> Open {
        let Run { header, spec, .. } = &self.runs[id];
        Open {
            run: id.clone(),
            submit: header.submit,
            seq: header.reserved,
            user: header.user.clone(),
            digest: header.digest.clone(),
            target: header.target.clone(),
            bundles: spec.bundles.clone(),
            guarded: header.guarded,
            kind: match (&spec.purpose, header.repairs.clone()) {
                (Purpose::Function(function), Some(of)) => {
                    OpenKind::Repair { of, sources: function.pins().cloned().collect() }
                }
                (Purpose::Function(function), None) if header.diff.is_some() => {
                    let is_target =
                        |it: &TablePin| function.compared.iter().any(|own| own.id == it.id);
                    let ask = function.mandate.as_ref().and_then(Mandate::ask);
                    let ask = ask.filter(|_| !function.sources.iter().any(is_target));
                    OpenKind::Diff(OpenDiff {
                        sources: function.lineage().0,
                        asked: ask.map(|it| it.blocks.clone()).unwrap_or_default(),
                        pins: function.pins().cloned().collect(),
                        compared: function.compared.as_ref().map(|it| it.id),
                        columns: function.columns.clone(),
                        left_null: function.left_null.iter().map(|it| it.name.clone()).collect(),
                        block_column: function.block_column.clone(),
                        evolve_schema: function.evolve_schema,
                        scratch: function.new_table,
                    })
                }
                (Purpose::Function(function), None) => OpenKind::Function {
                    sources: function.lineage().0,
                    whole: function.lineage().1,
                    columns: function.columns.clone(),
                    flow: function.flow.clone().map(Box::new),
                    stamps: function.stamps.clone(),
                    left_null: function.left_null.iter().map(|it| it.name.clone()).collect(),
                    redo: function.redo.clone().map(Into::into),
                    other_digests: function.other_digests.clone(),
                    per_bundle: function.per_bundle
                        && function
                            .splitting
                            .minds_bundles(function.function.language, function.has_query),
                    dialect: function.function.dialect,
                    meaning: function.meaning.min(function.function.dialect.meaning()),
                    block_column: function.block_column.clone(),
                    evolve_schema: function.evolve_schema,
                    clearance: function.clearance.clone(),
                    ends: Box::new(function.ends.clone()),
                    new_table: function.new_table,
                    mandate: function.mandate.clone().map(Box::new),
                },
                (Purpose::Rollback(undone), _) => OpenKind::Rollback(undone.clone()),
                (Purpose::Restore(to), _) => OpenKind::Restore(to.clone()),
            },
        }
    }

    /// Takes the catalog's final answer to one submit's open.
    pub(crate) fn on_opened(
        &mut self,
        id: &RunId,
        submit: RequestId,
        answer: Result<Opened, Problem>,
    ) {
        let Some(run) = self.runs.get_mut(id) else { return };
        if run.phase != Phase::Opening || run.header.submit != submit {
            return;
        }
        run.phase = Phase::Answered;
        self.catalog.control.opened(&run.header);
        match answer {
            Ok(mut opened) => {
                let undoing = opened.undoing.take();
                run.header.opened = Some(opened);
                if let Some(undoing) = undoing {
                    self.begin_undoing(id, undoing);
                }
                self.out.write(self.runs[id].header.save());
                self.out.when_durable(Then::Accept(id.clone()));
            }
            Err(problem) => {
                self.out.count(Rare::OpenRefused);
                self.out.write(Change::delete(stored::live_key(id)));
                self.out.write(Change::delete(stored::spec_key(id)));
                self.out.when_durable(Then::Refuse(id.clone(), problem));
            }
        }
    }

    fn begin_undoing(&mut self, id: &RunId, Undoing { bundles, runs }: Undoing) {
        let run = self.runs.get_mut(id).expect("it has just been opened");
        (run.counts.total, run.counts.pending) = (bundles.len(), bundles.len());
        run.spec.bundles = bundles;
        self.out.write(stored::put(stored::spec_key(id), &run.spec));
        // One that is held wrote the table under another name, and has nothing left to swap.
        let is_resumable = |it: &RunId| {
            !self.calls.is_held(it) && self.ended.get(it).is_some_and(|it| !it.closing)
        };
        run.header.undoes = runs.into_iter().filter(is_resumable).collect();
    }

    pub(crate) fn accept(&mut self, id: &RunId) {
        let run = self.runs.get_mut(id).expect("a run stays until it is accepted");
        run.phase = Phase::Accepted;
        self.arrivals.forget(&run.header.target);
        self.queue_changed = true;
        if let Some(call) = run.submitter.take() {
            self.answer_with_status(call, id);
        }
        self.release(id);
    }

    pub(crate) fn refuse(&mut self, id: &RunId, problem: Problem) {
        if let Some(run) = self.runs.shift_remove(id) {
            self.arrivals.forget(&run.header.target);
            run.submitter.into_iter().for_each(|call| self.out.answer(call, Err(problem.clone())));
        }
        self.release(id);
    }
}
