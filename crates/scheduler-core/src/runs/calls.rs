//! Finds the run that a command names, in memory or in the store.
//!
//! While a run ID is changing hands between the two, its commands wait in line. So one ID can never
//! be accepted twice, however long ago its run finished.

use std::collections::{BTreeMap, VecDeque};

use rebundle_model::api::runs::Submit;
use rebundle_model::state::Record;
use rebundle_model::{Problem, RunId};
use sha2::{Digest, Sha256};

use crate::stored::{self, Corrupt, Header};
use crate::{
    Action, Answer, CallId, Command, Lookup, Order, Rare, ReadId, Scheduler, Submission, Submitted,
};

/// Commands that may wait on one run ID. Beyond that, the oldest is told to try again.
const MAX_WAITING: usize = 1024;

#[derive(Default)]
pub(crate) struct Calls {
    held: BTreeMap<RunId, VecDeque<Call>>,
    reads: BTreeMap<ReadId, Reading>,
}

pub(super) struct Call {
    id: CallId,
    run: RunId,
    wish: Wish,
}

enum Wish {
    Attach {
        fingerprint: String,
    },
    /// `undone` is the closed run that a rollback names, once it has been read.
    Submit {
        fingerprint: String,
        submission: Box<Submission>,
        undone: Option<Box<Header>>,
    },
    Order {
        order: Order,
        revision: u64,
    },
}

pub(super) enum Reading {
    /// Is there a closed run with this ID?
    Closed(RunId),
    /// The run that this call would roll back.
    Undone(Call, RunId),
    /// The jobs of a run that this call resumes.
    Resumed(CallId, RunId),
}

/// What the store says about an ID that is not in memory.
#[derive(Clone, Copy)]
enum Archive<'a> {
    Unread,
    Absent,
    Closed(&'a Header),
}

impl Calls {
    /// Makes commands for this ID wait, until [`Scheduler::release`].
    pub fn hold(&mut self, run: &RunId) {
        self.held.entry(run.clone()).or_default();
    }

    pub fn is_held(&self, run: &RunId) -> bool {
        self.held.contains_key(run)
    }
}

impl Scheduler {
    pub(crate) fn on_call(&mut self, id: CallId, command: Command) {
        let (run, wish) = match command {
            Command::Describe { sources, target, redo } => {
                self.arrivals.expect(target.clone(), sources.clone(), self.now.tick);
                return self.catalog.control.describe(id, sources, target, redo, self.now.tick);
            }
            Command::Attach { run, submit } => {
                (run, Wish::Attach { fingerprint: fingerprint(&submit) })
            }
            Command::Submit(submission) => {
                let fingerprint = fingerprint(&match &submission.work {
                    Submitted::Function(checked) | Submitted::Pass(checked, _) => {
                        Submit::Function(checked.request.clone())
                    }
                    Submitted::Repair(checked) => Submit::Repair(checked.request.clone()),
                    Submitted::Rollback(undone) => Submit::Rollback(undone.clone()),
                    Submitted::Restore { table, to } => {
                        Submit::Restore { table: table.clone(), to: to.clone() }
                    }
                });
                (submission.run.clone(), Wish::Submit { fingerprint, submission, undone: None })
            }
            Command::Order { run, order, revision } => (run, Wish::Order { order, revision }),
        };
        self.serve(Call { id, run, wish }, Archive::Unread);
    }

    fn serve(&mut self, call: Call, archive: Archive) {
        match self.panics.admit(&call.run) {
            Ok(()) => self.for_run(call.run.clone(), |it| it.serve_admitted(call, archive)),
            Err(parked) => self.out.answer(call.id, Err(parked)),
        }
    }

    fn serve_admitted(&mut self, call: Call, archive: Archive) {
        if let Some(waiting) = self.calls.held.get_mut(&call.run) {
            waiting.push_back(call);
            if waiting.len() > MAX_WAITING
                && let Some(oldest) = waiting.pop_front()
            {
                let busy = Problem::unavailable(format!("run `{}` is not ready yet", oldest.run));
                self.out.answer(oldest.id, Err(busy));
            }
        } else if self.header(&call.run).is_some() {
            self.serve_in_memory(call);
        } else {
            match archive {
                Archive::Closed(header) => self.serve_closed(&call, header),
                Archive::Absent => self.serve_unknown(call),
                Archive::Unread => {
                    let run = call.run.clone();
                    self.calls.held.insert(run.clone(), VecDeque::from([call]));
                    self.read(Lookup::Key(stored::closed_key(&run)), Reading::Closed(run));
                }
            }
        }
    }

    fn serve_in_memory(&mut self, Call { id, run, wish }: Call) {
        match wish {
            Wish::Attach { fingerprint } | Wish::Submit { fingerprint, .. } => {
                if self.header(&run).is_some_and(|header| header.fingerprint == fingerprint) {
                    self.out.count(Rare::Attached);
                    self.answer_with_status(id, &run);
                } else {
                    self.out.answer(id, Err(taken(&run)));
                }
            }
            Wish::Order { order, revision } => self.obey(id, &run, order, revision),
        }
    }

    fn serve_closed(&mut self, call: &Call, header: &Header) {
        let allowed = match &call.wish {
            Wish::Attach { fingerprint } | Wish::Submit { fingerprint, .. } => {
                self.out.count(Rare::AttachedToClosedRun);
                if header.fingerprint == *fingerprint { Ok(()) } else { Err(taken(&call.run)) }
            }
            Wish::Order { order: Order::Cancel | Order::Close, .. } => Ok(()),
            Wish::Order { order: Order::Resume, .. } => header.resume_after_close(),
        };
        let status =
            allowed.and_then(|()| header.status().ok_or_else(|| Problem::unknown_run(&call.run)));
        self.out.answer(call.id, status.map(|status| Answer::Run(Box::new(status))));
    }

    fn serve_unknown(&mut self, call: Call) {
        if let Wish::Submit { submission, undone: None, .. } = &call.wish
            && let Submitted::Rollback(undone) | Submitted::Restore { to: undone, .. } =
                &submission.work
            && self.header(undone).is_none()
        {
            let undone = undone.clone();
            let lookup = Lookup::Key(stored::closed_key(&undone));
            return self.read(lookup, Reading::Undone(call, undone));
        }
        let Wish::Submit { fingerprint, submission, undone } = call.wish else {
            return self.out.answer(call.id, Err(Problem::unknown_run(&call.run)));
        };
        if let Err(problem) = self.record(call.id, *submission, fingerprint, undone.as_deref()) {
            self.out.answer(call.id, Err(problem));
        }
    }

    /// Gives this order again at the next [`Self::release`] of `until`, whose later commands wait
    /// behind it.
    pub(super) fn postpone(
        &mut self,
        until: &RunId,
        id: CallId,
        run: &RunId,
        order: Order,
        revision: u64,
    ) {
        let call = Call { id, run: run.clone(), wish: Wish::Order { order, revision } };
        self.calls.held.entry(until.clone()).or_default().push_back(call);
    }

    /// Serves the commands that waited for this ID.
    pub(super) fn release(&mut self, run: &RunId) {
        self.release_with(run, Archive::Unread);
    }

    fn release_with(&mut self, run: &RunId, archive: Archive) {
        for call in self.calls.held.remove(run).unwrap_or_default() {
            self.serve(call, archive);
        }
    }

    pub(super) fn read(&mut self, lookup: Lookup, reading: Reading) {
        let read = ReadId(self.next_serial());
        self.calls.reads.insert(read, reading);
        self.out.act(Action::Read { read, lookup });
    }

    pub(crate) fn on_loaded(&mut self, read: ReadId, records: Vec<Record>) {
        let header =
            || stored::decode_under::<Header>(stored::CLOSED, &records).map(|mut h| h.pop());
        match self.calls.reads.remove(&read) {
            None => {}
            Some(Reading::Closed(run)) => match header() {
                Ok(Some(header)) => self.release_with(&run, Archive::Closed(&header)),
                Ok(None) => self.release_with(&run, Archive::Absent),
                Err(corrupt) => {
                    for call in self.calls.held.remove(&run).unwrap_or_default() {
                        self.answer_corrupt(call.id, &corrupt);
                    }
                }
            },
            Some(Reading::Undone(mut call, run)) => match (header(), &mut call.wish) {
                (Ok(Some(header)), Wish::Submit { undone, .. }) => {
                    *undone = Some(Box::new(header));
                    self.serve(call, Archive::Unread);
                }
                (Ok(_), _) => self.out.answer(call.id, Err(Problem::unknown_run(&run))),
                (Err(corrupt), _) => self.answer_corrupt(call.id, &corrupt),
            },
            Some(Reading::Resumed(call, run)) => {
                match stored::decode_run(&run, &records) {
                    Ok((spec, jobs)) => {
                        self.for_run(run.clone(), |it| it.reopen(call, &run, spec, jobs))
                    }
                    Err(corrupt) => self.answer_corrupt(call, &corrupt),
                }
                self.release(&run);
            }
        }
    }

    fn answer_corrupt(&mut self, call: CallId, corrupt: &Corrupt) {
        self.out.act(Action::Alarm(corrupt.to_string()));
        self.out.answer(call, Err(Problem::unavailable(corrupt.to_string())));
    }

    pub(crate) fn answer_with_status(&mut self, call: CallId, run: &RunId) {
        self.review_queue();
        let status = self.status(self.now, run).ok_or_else(|| Problem::unknown_run(run));
        self.out.answer(call, status.map(|status| Answer::Run(Box::new(status))));
    }

    /// The header of a run that is not closed.
    pub(super) fn header(&self, run: &RunId) -> Option<&Header> {
        self.runs.get(run).map(|run| &run.header).or_else(|| self.ended.get(run))
    }
}

fn fingerprint(submit: &Submit) -> String {
    let mut submit = submit.clone();
    // A redo from before format 7 did not say so, and the same command must still attach to it.
    if let Submit::Function(request) = &mut submit {
        request.redo.iter_mut().for_each(|it| it.same_blocks = false);
    }
    const_hex::encode(Sha256::digest(serde_json::to_vec(&submit).expect("a submit came as JSON")))
}

fn taken(run: &RunId) -> Problem {
    Problem::conflict(format!("run `{run}` exists, with another function or other arguments"))
        .hint("choose another `--id`, or leave it out")
}
