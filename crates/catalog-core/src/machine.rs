//! The catalog's state machine: it routes each event to a transaction, and holds back every
//! answer until that transaction and all before it are durable.
//!
//! A request with commits is looked at twice. The first look only picks the files worth checking.
//! The second decides everything afresh, since anything may have happened in between. Most commits
//! have nothing to check, and are spared the first. If one turns out to need it, its request begins again.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use rebundle_model::api::nodes::Faults;
use rebundle_model::catalog_link::{
    CONTROL_BYTES, Call, Commit, FILES_PER_REQUEST, JobAnswer, MAX_CALLS_PER_REQUEST, Reply,
    ReplyBody, Request, RequestBody, RequestId,
};
use rebundle_model::job::Manifest;
use rebundle_model::state::{Change, Ticket};
use rebundle_model::time::{Now, millis};
use rebundle_model::{JobId, Problem, ProblemKind, RunId, Tick, UnixMillis, size};

use crate::commands::commit::CommitTxn;
use crate::commands::commit::trials::{Counting, Trials};
use crate::commands::config::Config;
use crate::commands::faults::{Fate, FaultPlayer};
use crate::commands::{
    amendments, applies, block_hashes, censuses, checksums, collect, declare, expire, faults,
    hash_keys, late_counts, pending_censuses, repair, reservations, restore, runs, stages, tables,
    unchanged, uploads,
};
use crate::guards::staged::{Checked, Suspects, ToCheck};
use crate::panics::{self, Panics};
use crate::state::load;
use crate::state::long_reads::{LongReads, RECORDS_PER_TURN};
use crate::state::records::Table;
use crate::state::sabotage::Sabotage;
use crate::state::store::Changing;
use crate::state::thresholds::lowered;
use crate::state::txn::{Batch, Txn};
use crate::{
    Action, Answer, CheckId, Command, Edit, Event, Lookup, Note, Peer, Rare, Records, Result,
    Sabotaged, Sighting,
};

/// With this many requests delayed, being checked or not yet durable, more are refused.
const MAX_REQUESTS_IN_FLIGHT: usize = 1024;

/// Past this many, the runs whose commits need a first look are found out anew.
const MAX_WARY_RUNS: usize = 1024;

/// One term of the catalog.
pub struct Catalog {
    config: Config,
    faults: FaultPlayer,
    suspects: Suspects,
    /// The runs of which a commit has needed the first look that it was spared.
    wary_of: BTreeSet<RunId>,
    long_reads: LongReads,
    trials: Trials,
    counting: BTreeMap<CheckId, Counting>,
    last_ticket: Ticket,
    /// Batches that the records may not show yet, oldest first.
    in_flight: VecDeque<(Ticket, Batch)>,
    /// What happens once a batch is durable, oldest first.
    held: VecDeque<(Ticket, Vec<Action>)>,
    /// Each with the time at which its lookups began.
    checking: BTreeMap<CheckId, (Tick, JobsRequest)>,
    timers: BTreeMap<(Tick, u64), Later>,
    /// Numbers checks, and orders timers that are due together.
    serial: u64,
    actions: Vec<Action>,
}

struct JobsRequest {
    peer: Peer,
    id: RequestId,
    commits: Vec<Commit>,
    asks: Vec<JobId>,
    seen: BTreeSet<usize>,
    /// Positions in `commits` of those that are spared the first look.
    spared: BTreeSet<usize>,
    /// Positions of the others that may swap, each with the files that must be sound.
    admitted: Vec<(usize, ToCheck)>,
    /// Positions of those that the limit on swaps keeps out.
    deferred: Vec<usize>,
    /// Positions of those that the first look could not judge without a panic.
    doomed: Vec<usize>,
}

impl JobsRequest {
    fn new(
        peer: Peer,
        id: RequestId,
        commits: Vec<Commit>,
        asks: Vec<JobId>,
        seen: BTreeSet<usize>,
    ) -> Self {
        let (spared, admitted, deferred, doomed) = Default::default();
        Self { peer, id, commits, asks, seen, spared, admitted, deferred, doomed }
    }

    /// Whether the commit would swap in no file but those that a worker has seen.
    fn seems_checked(&self, index: usize) -> bool {
        match &self.commits[index].manifest {
            Manifest::Files(files) | Manifest::Digested { files, .. } => {
                files.is_empty() || self.seen.contains(&index)
            }
            Manifest::Unchanged(digest) => digest.rows == 0,
            Manifest::Yield => true,
            Manifest::Restore => false,
        }
    }

    fn first_look(&mut self, txn: &mut Txn, panics: &Panics, sabotaged: Sabotaged) -> Result<()> {
        let due = self.commits.iter().enumerate().filter(|(at, _)| !self.spared.contains(at));
        let (places, due): (Vec<_>, Vec<_>) = due.map(|(at, it)| (at, it.clone())).unzip();
        if due.is_empty() {
            return Ok(());
        }
        let mut look = |commits| panics.contain(txn, |txn| worth_checking(txn, sabotaged, commits));
        if let Some(admitted) = look(&due)? {
            self.admitted = admitted.into_iter().map(|(at, it)| (places[at], it)).collect();
            return Ok(());
        }
        for (index, commit) in places.into_iter().zip(due.chunks(1)) {
            match look(commit)? {
                Some(its) => self.admitted.extend(its.into_iter().map(|(_, it)| (index, it))),
                None => self.doomed.push(index),
            }
        }
        Ok(())
    }
}

enum Later {
    Execute(Peer, Request),
    Check(JobsRequest),
    Send(Peer, Reply),
}

/// The inputs of one step.
#[derive(Clone, Copy)]
struct Moment<'a> {
    now: Now,
    records: &'a dyn Records,
}

impl Catalog {
    /// Starts a term. Only the faults are read, whatever the history.
    pub fn recover(config: Config, records: &dyn Records) -> Result<Self> {
        let faults = if config.testing { load::faults(records)? } else { Faults::NONE };
        Ok(Self {
            config,
            faults: FaultPlayer::new(faults),
            suspects: Suspects::default(),
            wary_of: BTreeSet::new(),
            long_reads: LongReads::default(),
            trials: Trials::default(),
            counting: BTreeMap::new(),
            last_ticket: Ticket::default(),
            in_flight: VecDeque::new(),
            held: VecDeque::new(),
            checking: BTreeMap::new(),
            timers: BTreeMap::new(),
            serial: 0,
            actions: Vec::new(),
        })
    }

    /// `records` must show every batch that was reported durable, and may show later ones.
    pub fn step(&mut self, now: Now, records: &dyn Records, event: Event) -> Vec<Action> {
        let at = Moment { now, records };
        match event {
            Event::Request(peer, request) => self.receive(now.tick, peer, request),
            Event::Command(peer, command) => self.obey(at, peer, command),
            Event::FilesChecked(check, sightings) => {
                if let Some((began, request)) = self.checking.remove(&check) {
                    self.decide(at, request, sightings, millis(now.tick - began));
                } else if let Some(counting) = self.counting.remove(&check) {
                    self.trials.counted(now.tick, &mut self.suspects, counting, sightings);
                }
            }
            Event::LongReadEnded(found) => self.long_reads.finish(now.tick, found),
            Event::Durable(ticket) => {
                self.in_flight.retain(|(pending, _)| *pending > ticket);
                while let Some((_, actions)) = self.held.pop_front_if(|(held, _)| *held <= ticket) {
                    self.release(now.tick, actions);
                }
            }
            Event::Wake => {}
        }
        while let Some(timer) = self.timers.first_entry().filter(|timer| timer.key().0 <= now.tick)
        {
            match timer.remove() {
                Later::Execute(peer, request) => self.execute(at, peer, request),
                Later::Check(request) => self.check(at, request),
                Later::Send(peer, reply) => self.actions.push(Action::Reply(peer, reply)),
            }
        }
        for fault in self.faults.take_played() {
            self.rare(fault);
        }
        std::mem::take(&mut self.actions)
    }

    /// When to send [`Event::Wake`], if nothing else happens first.
    pub fn next_wake(&self) -> Option<Tick> {
        self.timers.first_key_value().map(|((due, _), _)| *due)
    }

    /// Whether the reply to this control request is still to come.
    fn is_under_way(&self, peer: Peer, id: RequestId) -> bool {
        let is_queued =
            |it: &Later| matches!(it, Later::Execute(to, it) if (*to, it.id) == (peer, id));
        let is_held =
            |it: &Action| matches!(it, Action::Reply(to, it) if (*to, it.id) == (peer, id));
        self.timers.values().any(is_queued) || self.held.iter().flat_map(|it| &it.1).any(is_held)
    }

    fn receive(&mut self, now: Tick, peer: Peer, mut request: Request) {
        if request.body.calls() > MAX_CALLS_PER_REQUEST {
            let parts = request.take_rider().into_iter().chain([request]);
            return self.actions.extend(parts.map(|it| Action::Reply(peer, too_many(it))));
        }
        let carries_jobs = matches!(request.body, RequestBody::Jobs { .. });
        let mut parts = Vec::from_iter(request.take_rider().into_iter().chain([request]));
        if matches!(parts[0].body, RequestBody::Control(_)) && self.is_under_way(peer, parts[0].id)
        {
            self.rare(Rare::RequestJoined);
            parts.remove(0);
            if parts.is_empty() {
                return;
            }
        }
        let fate = if self.timers.len() + self.checking.len() + self.held.len()
            >= MAX_REQUESTS_IN_FLIGHT
        {
            self.rare(Rare::RequestRefused);
            Fate::Overloaded
        } else {
            self.faults.request(now, carries_jobs)
        };
        match fate {
            Fate::Overloaded => {
                let refusals = parts.iter().map(|it| refusal(it.id, ReplyBody::Overloaded));
                self.actions.extend(refusals.map(|it| Action::Reply(peer, it)));
            }
            Fate::After(waits) => {
                for (wait, copy) in waits.iter().zip(std::iter::repeat_n(parts, waits.len())) {
                    copy.into_iter()
                        .for_each(|it| self.later(now + *wait, Later::Execute(peer, it)));
                }
            }
        }
    }

    fn execute(&mut self, at: Moment, peer: Peer, Request { id, body }: Request) {
        match body {
            RequestBody::Control(calls) => self.control(at, peer, id, &calls),
            RequestBody::Jobs { commits, asks, seen, rider: _ } => {
                self.admit(at, JobsRequest::new(peer, id, commits, asks, seen))
            }
        }
    }

    fn control(&mut self, at: Moment, peer: Peer, id: RequestId, calls: &[Call]) {
        let (config, mut long_reads) = (self.config, std::mem::take(&mut self.long_reads));
        let mut trials = std::mem::take(&mut self.trials);
        long_reads
            .begin_turn(at.now.tick, config.records_per_turn.unwrap_or(lowered(RECORDS_PER_TURN)));
        let replied = self.reply_after(at, peer, id, 0, |txn, panics| {
            let mut bytes = 0;
            let answers = calls.iter().map(|call| {
                if bytes >= CONTROL_BYTES {
                    return Ok(Err(Problem::unavailable("the reply is full")));
                }
                let answer = panics.call(txn, call, |txn| match call {
                    Call::Try(commits) => {
                        trials.answer(at.now.tick, txn, config.sabotaged, commits)
                    }
                    _ => long_reads.attempt(txn, |txn| runs::call(txn, call, config)),
                });
                answer.inspect(|answer| bytes += size::bytes(answer))
            });
            answers.collect::<Result<_>>().map(ReplyBody::Control)
        });
        if replied.is_err() {
            self.rare(Rare::RecordsUnreadable);
        }
        for read in long_reads.take_due() {
            self.rare(Rare::LongRead);
            // Its snapshot must show all that its call has seen.
            let when_durable = self.held.back_mut().map_or(&mut self.actions, |it| &mut it.1);
            when_durable.push(Action::LongRead(read));
        }
        if let Some(counting) = trials.take_due(at.now.tick) {
            self.serial += 1;
            self.actions.push(Action::CheckFiles(CheckId(self.serial), counting.lookups()));
            self.counting.insert(CheckId(self.serial), counting);
        }
        (self.long_reads, self.trials) = (long_reads, trials);
    }

    fn admit(&mut self, at: Moment, mut request: JobsRequest) {
        // Only the first look can count the swaps.
        let is_spared = |index: &usize| {
            !self.faults.limits_swaps()
                && (request.seems_checked(*index) || self.config.spares_any_commit)
                && !self.wary_of.contains(&request.commits[*index].job.run)
        };
        request.spared = (0..request.commits.len()).filter(is_spared).collect();
        let mut txn = Txn::new(at.now.wall, at.records, &self.in_flight);
        let panics = Panics::new(self.config);
        let looked = request.first_look(&mut txn, &panics, self.config.sabotaged);
        self.count(panics);
        if looked.is_err() {
            return self.rare(Rare::RecordsUnreadable);
        }
        for (index, to_check) in &mut request.admitted {
            let staged = request.commits[*index].manifest.files();
            to_check.is_seen = request.seen.contains(index) && to_check.files == staged;
        }
        let (allowed, wait) = self.faults.swaps(at.now.tick, request.admitted.len());
        request.deferred = request.admitted.drain(allowed..).map(|(index, _)| index).collect();
        self.later(at.now.tick + wait, Later::Check(request));
    }

    fn check(&mut self, at: Moment, request: JobsRequest) {
        let mut lookups = Vec::new();
        for (index, to_check) in &request.admitted {
            lookups.extend(to_check.lookups(&request.commits[*index].job));
        }
        if lookups.is_empty() {
            return self.decide(at, request, Vec::new(), 0);
        }
        self.serial += 1;
        self.checking.insert(CheckId(self.serial), (at.now.tick, request));
        self.actions.push(Action::CheckFiles(CheckId(self.serial), lookups));
    }

    fn decide(
        &mut self,
        at: Moment,
        request: JobsRequest,
        sightings: Vec<Sighting>,
        lookup_ms: u64,
    ) {
        let JobsRequest { peer, id, commits, asks, seen, spared, admitted, deferred, doomed } =
            request;
        let mut sightings = sightings.into_iter().chain(std::iter::repeat(Sighting::StoreError));
        let mut checked = BTreeMap::new();
        self.suspects.forget_old(at.now.tick);
        for (index, to_check) in admitted {
            checked.insert(index, self.suspects.check(at.now.tick, to_check, &mut sightings));
        }
        for &index in &spared {
            let files = if seen.contains(&index) { commits[index].manifest.files() } else { &[] };
            checked.insert(index, Checked::sound(files));
        }
        let (sabotaged, misjudged) = (self.config.sabotaged, RefCell::new(BTreeSet::new()));
        let answer = |txn: &mut Txn, part: Range<usize>, asks: &[JobId]| {
            let mut commit_txn = CommitTxn::load(txn, sabotaged, &commits[part.clone()], asks)?;
            let mut answers = Vec::new();
            for (index, commit) in part.map(|index| (index, &commits[index])) {
                let answer = match commit_txn.commit(commit, checked.get(&index))? {
                    JobAnswer::Open if spared.contains(&index) => {
                        misjudged.borrow_mut().insert(commit.job.run.clone());
                        JobAnswer::Open
                    }
                    JobAnswer::Open if deferred.contains(&index) => JobAnswer::Deferred,
                    answer => answer,
                };
                answers.push((commit.job.clone(), answer));
            }
            for job in asks {
                answers.push((job.clone(), commit_txn.ask(job)?));
            }
            commit_txn.store()?;
            Ok(answers)
        };
        let answer_all = |txn: &mut Txn, panics: &Panics| -> Result<_> {
            if doomed.is_empty()
                && let Some(all) =
                    panics.contain(txn, |txn| answer(txn, 0..commits.len(), &asks))?
            {
                return Ok(all);
            }
            // A job that the reply leaves out stays unresolved.
            let mut answers = Vec::new();
            for (index, commit) in commits.iter().enumerate() {
                if !doomed.contains(&index)
                    && let Some(one) =
                        panics.contain(txn, |txn| answer(txn, index..index + 1, &[]))?
                {
                    answers.extend(one);
                } else {
                    answers.extend(panics.give_up(txn, commit)?.map(|it| (commit.job.clone(), it)));
                }
            }
            for ask in asks.chunks(1) {
                answers.extend(
                    panics.contain(txn, |txn| answer(txn, 0..0, ask))?.into_iter().flatten(),
                );
            }
            Ok(answers)
        };
        let replied = self.reply_after(at, peer, id, lookup_ms, |txn, panics| {
            let answers = answer_all(txn, panics)?;
            match misjudged.borrow().is_empty() {
                true => Ok(ReplyBody::Jobs(answers)),
                false => Err(Problem::unavailable("a commit needs its first look")),
            }
        });
        let misjudged = misjudged.into_inner();
        if !misjudged.is_empty() {
            self.rare(Rare::FirstLookMissed);
            if self.wary_of.len() > MAX_WARY_RUNS {
                self.wary_of.retain(|run| commits.iter().any(|it| it.job.run == *run));
            }
            self.wary_of.extend(misjudged);
            self.admit(at, JobsRequest::new(peer, id, commits, asks, seen));
        } else if replied.is_err() {
            self.rare(Rare::RecordsUnreadable);
        }
    }

    fn obey(&mut self, at: Moment, peer: Peer, command: Command) {
        let config = self.config;
        let mut new_faults = None;
        let changed = |table: Table| Answer::Table(table.summary());
        let carry_out = |txn: &mut Txn| {
            let answer = match command {
                Command::OfferUploads(table, digests, seen) => {
                    uploads::offer(txn, &table, &digests, seen).map(Answer::Uploads)
                }
                Command::Edit(
                    Edit::Import { name, import, stamps, new_table, data_bucket },
                    seen,
                ) => restore::logging(txn, &name, None, |txn| {
                    tables::import(
                        txn,
                        name.clone(),
                        &import,
                        &stamps,
                        new_table,
                        &data_bucket,
                        seen,
                    )
                })
                .map(changed),
                Command::Edit(Edit::Publish { table, name, allow_shrink }, seen) => {
                    restore::logging(txn, &name, Some(&table), |txn| {
                        tables::publish(txn, &table, name.clone(), allow_shrink, seen)
                    })
                    .map(changed)
                }
                Command::Edit(Edit::Declare(name, request), seen) => {
                    declare::declare(txn, &name, (&request, None), seen).map(Answer::Declared)
                }
                Command::Edit(Edit::Prune(name, request, pruning), seen) => {
                    declare::declare(txn, &name, (&request, Some(&pruning)), seen)
                        .map(Answer::Declared)
                }
                Command::Edit(Edit::Drop(name), seen) => {
                    restore::logging(txn, &name, None, |txn| tables::drop(txn, &name, seen))
                        .map(changed)
                }
                Command::Edit(Edit::Restore { name, other, data_bucket }, seen) => {
                    restore::restore(txn, &name, other.as_ref(), &data_bucket, seen)
                        .map(Answer::Restored)
                }
                Command::Edit(Edit::SetFaults(faults), seen) => {
                    faults::set(txn, faults, config.testing, seen).map(|is_new| {
                        new_faults = is_new.then_some(faults);
                        Answer::Done
                    })
                }
                Command::Reserve { run, user, on_arrival, key } => {
                    reservations::reserve(txn, &run, user, on_arrival, key).map(Answer::Reserved)
                }
                Command::ReserveApply { apply, user, models, key } => {
                    applies::reserve(txn, (&apply, user), models, key).map(Answer::Reserved)
                }
                Command::Place(it) => applies::place(txn, &it).map(Answer::Moved),
                Command::PlaceStage(it) => stages::place(txn, &it).map(Answer::Moved),
                Command::Switch(it) => {
                    stages::switch(txn, &it, config.retention).map(|()| Answer::Done)
                }
                Command::Edit(Edit::DropStage(name), seen) => {
                    stages::drop(txn, &name, seen).map(Answer::Stage)
                }
                Command::Seat(it) => applies::seat(txn, &it).map(Answer::Seated),
                Command::Withdraw { run, owner, up_to } => {
                    reservations::withdraw(txn, &run, owner.as_ref(), up_to).map(Answer::Withdrawal)
                }
                Command::Resume(run, request) => {
                    reservations::fence_undos(txn, &run, request).map(|()| Answer::Done)
                }
                Command::Amend(it) => amendments::amend(txn, &it).map(|()| Answer::Done),
                Command::Expire(table) => expire::expire(txn, table, config.retention),
                Command::WithdrawOffers(offers) => {
                    uploads::withdraw(txn, &offers).map(|()| Answer::Done)
                }
                Command::BeginCensus(import, id) => {
                    pending_censuses::begin(txn, import, id);
                    Ok(Answer::Done)
                }
                Command::AbandonCensus(id) => pending_censuses::abandon(txn, id),
                Command::RecordCensuses(import, new) => {
                    censuses::record(txn, import, &new);
                    Ok(Answer::Done)
                }
                Command::RecordHashes(new) => {
                    block_hashes::record(txn, &new)?;
                    Ok(Answer::Done)
                }
                Command::RecordHashKeys(record) => {
                    hash_keys::record(txn, &record).map(|()| Answer::Done)
                }
                Command::Counted(counted) => {
                    late_counts::record(txn, &counted).map(|()| Answer::Done)
                }
                Command::EndCount { import, is_done } => {
                    late_counts::end_round(txn, import, is_done).map(|()| Answer::Done)
                }
                Command::AddChecksums(table, version, files) => {
                    checksums::add(txn, table, version, &files).map(|()| Answer::Done)
                }
                Command::DigestKey => unchanged::key(txn, config.fresh_key).map(Answer::DigestKey),
                Command::AddDigests(digests) => {
                    repair::add_digests(txn, digests).map(|()| Answer::Done)
                }
                Command::Swept(sweeps) => collect::swept(txn, sweeps).map(|()| Answer::Done),
            };
            Ok(Action::Answer(peer, crate::unless_unreadable(answer)?))
        };
        // It is no refusal: the revision is not used up, so a copy of the command could still act.
        let outcome = self.transact(at, |txn, panics| {
            panics.contain(txn, carry_out)?.ok_or_else(|| panics::problem(ProblemKind::Unavailable))
        });
        if let Some(faults) = new_faults {
            self.faults = FaultPlayer::new(faults);
        }
        if let Err(problem) = outcome {
            self.actions.push(Action::Answer(peer, Err(problem)));
        }
    }

    /// Without the records there is no reply, and the scheduler tries again as for a lost one.
    fn reply_after(
        &mut self,
        at: Moment,
        peer: Peer,
        id: RequestId,
        lookup_ms: u64,
        decide: impl FnOnce(&mut Txn, &Panics) -> Result<ReplyBody>,
    ) -> Result<()> {
        let reply = |txn: &mut Txn, panics: &Panics| {
            Ok(Action::Reply(
                peer,
                Reply { id, body: decide(txn, panics)?, lookup_ms, queue_ms: 0 },
            ))
        };
        self.transact(at, reply)
    }

    /// Persists what `decide` writes, and holds the answer that it returns until that is durable.
    fn transact(
        &mut self,
        at: Moment,
        decide: impl FnOnce(&mut Txn, &Panics) -> Result<Action>,
    ) -> Result<()> {
        let mut txn = Txn::new(at.now.wall, at.records, &self.in_flight);
        let panics = Panics::new(self.config);
        let answer = decide(&mut txn, &panics);
        let (batch, notes) = txn.finish();
        self.count(panics);
        let answer = answer?;
        let ticket = Ticket(self.last_ticket.0 + 1);
        self.last_ticket = ticket;
        let changes = batch.clone().into_iter().map(|(key, value)| Change { key, value });
        self.actions.push(Action::Persist(ticket, changes.collect()));
        self.in_flight.push_back((ticket, batch));
        let mut held: Vec<_> = notes.into_iter().map(Action::Note).collect();
        if self.config.sabotaged.by(Sabotage::AnswerBeforeDurable) {
            self.release(at.now.tick, vec![answer]);
        } else {
            held.push(answer);
        }
        self.held.push_back((ticket, held));
        Ok(())
    }

    fn release(&mut self, now: Tick, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Reply(peer, reply @ Reply { body: ReplyBody::Jobs(_), .. }) => {
                    let reply = Reply { queue_ms: millis(self.faults.queue(now)), ..reply };
                    let waits = self.faults.reply();
                    for (wait, copy) in waits.iter().zip(std::iter::repeat_n(reply, waits.len())) {
                        self.later(now + *wait, Later::Send(peer, copy));
                    }
                }
                action => self.actions.push(action),
            }
        }
    }

    fn later(&mut self, due: Tick, what: Later) {
        self.serial += 1;
        self.timers.insert((due, self.serial), what);
    }

    fn count(&mut self, panics: Panics) {
        (0..panics.caught()).for_each(|_| self.rare(Rare::Panicked));
    }

    fn rare(&mut self, path: Rare) {
        self.actions.push(Action::Note(Note::Rare(path)));
    }
}

fn refusal(id: RequestId, body: ReplyBody) -> Reply {
    Reply { id, body, lookup_ms: 0, queue_ms: 0 }
}

fn too_many(Request { id, body }: Request) -> Reply {
    let why = || format!("a request may hold {MAX_CALLS_PER_REQUEST} calls at most");
    let body = match body {
        RequestBody::Control(calls) => {
            ReplyBody::Control(vec![Err(Problem::invalid(why())); calls.len()])
        }
        RequestBody::Jobs { commits, asks, .. } => {
            let jobs = commits.into_iter().map(|commit| commit.job).chain(asks);
            ReplyBody::Jobs(jobs.map(|job| (job, JobAnswer::Rejected(why()))).collect())
        }
    };
    refusal(id, body)
}

/// Reads the records that a call will read, but for its long reads, so that a store's cache has them.
pub fn rehearse(records: &dyn Records, now: UnixMillis, call: &Call) -> Result<()> {
    let in_flight = VecDeque::new();
    let mut txn = Txn::new(now, records, &in_flight);
    LongReads::default().attempt(&mut txn, |txn| runs::call(txn, call, Config::default())).map(drop)
}

/// What these commits would wait for, if they were sent now. It is only advice, and needs no snapshot.
pub fn lookups_ahead(records: &dyn Records, commits: &[Commit]) -> Result<Vec<Lookup>> {
    let (records, in_flight) = (Changing(records), VecDeque::new());
    let mut txn = Txn::new(UnixMillis::default(), &records, &in_flight);
    let due = worth_checking(&mut txn, Sabotaged::default(), commits)?;
    Ok(due.iter().flat_map(|(index, it)| it.lookups(&commits[*index].job)).collect())
}

/// A rollback's commits list no files, so the scheduler cannot bound them. The rest stay open.
fn worth_checking(
    txn: &mut Txn,
    sabotaged: Sabotaged,
    commits: &[Commit],
) -> Result<Vec<(usize, ToCheck)>> {
    let commit_txn = CommitTxn::load(txn, sabotaged, commits, &[])?;
    let (mut admitted, mut count) = (Vec::new(), 0);
    for (index, commit) in commits.iter().enumerate() {
        if count < FILES_PER_REQUEST
            && let Some(to_check) = commit_txn.would_swap(commit)?
        {
            count += to_check.files.len();
            admitted.push((index, to_check));
        }
    }
    Ok(admitted)
}
