//! The catalog's state machine: it routes each event to a transaction, and holds back every
//! answer until that transaction and all before it are durable.

mod commands;
mod jobs;
mod requests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rebundle_model::api::nodes::Faults;
use rebundle_model::catalog_link::{Reply, ReplyBody, Request, RequestId};
use rebundle_model::state::{Change, Ticket};
use rebundle_model::time::{Now, millis};
use rebundle_model::{RunId, Tick};

use crate::commands::commit::trials::{Counting, Trials};
use crate::commands::config::Config;
use crate::commands::faults::FaultPlayer;
use crate::guards::staged::Suspects;
use crate::panics::Panics;
use crate::state::load;
use crate::state::long_reads::LongReads;
use crate::state::sabotage::Sabotage;
use crate::state::txn::{Batch, Txn};
use crate::{Action, CheckId, Event, Note, Peer, Rare, Records, Result};
use jobs::JobsRequest;
pub use jobs::lookups_ahead;
pub use requests::rehearse;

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
                Reply { id, body: decide(txn, panics)?, lookup_ms, queue_ms: 0, busy_ms: 0 },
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
                Action::Reply(peer, reply) => {
                    let reply = Reply { queue_ms: millis(self.faults.queue(now)), ..reply };
                    if !matches!(reply.body, ReplyBody::Jobs(_)) {
                        self.actions.push(Action::Reply(peer, reply));
                        continue;
                    }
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
