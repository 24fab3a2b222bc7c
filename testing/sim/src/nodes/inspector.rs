//! The catalog's questions to workers. A question here is its own ID, and so are its true facts.

use rebundle_catalog_core::Peer;
use rebundle_catalog_core::inspections::{Inspections, Requests};
use rebundle_model::inspection_link::{
    Asker, Encoded, InspectJob, InspectReply, InspectRequest, Inspected, InspectionId,
};
use rebundle_model::{JobId, Problem};
use uuid::Uuid;

use super::catalog;
use crate::env::network::{Link, Message};
use crate::env::{Env, Pid};
use crate::oracle::{Promise, Verdict, ensure};

#[derive(Debug)]
pub enum Step {
    Ask,
    GiveUp(InspectionId),
    Prepared(Link, JobId),
}

/// What became of a scenario's inspections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter)]
pub enum InspectionEvent {
    Leased,
    Crashed,
    Answered,
    AnsweredAfterSeveralLeases,
    Failed,
    Withdrawn,
    LateAnswerIgnored,
    CommitPrepared,
}

/// Each asker remembers whether its question kills every process that works on it.
#[derive(Default)]
pub struct Inspector(Inspections<bool>);

impl Inspector {
    pub fn is_waiting(&self) -> bool {
        self.0.unanswered() > 0
    }

    pub fn take(&mut self, env: &mut Env, pid: Pid, step: Step) {
        match step {
            Step::Ask if env.is_stormy() => self.ask(env, pid),
            Step::Ask => {}
            Step::Prepared(link, job) => {
                env.inspections.push((InspectionId(Uuid::nil()), InspectionEvent::CommitPrepared));
                env.send(pid, link, Message::Inspect(InspectRequest::Prepared(vec![job])));
            }
            Step::GiveUp(id) => {
                if let Some((_, requests)) = self.0.close(id) {
                    env.inspections.push((id, InspectionEvent::Withdrawn));
                    send(env, pid, requests);
                }
            }
        }
    }

    fn ask(&mut self, env: &mut Env, pid: Pid) {
        let (id, is_deadly) = (InspectionId(env.dice.uuid()), env.dice.chance(0.05));
        let name = env.dice.pick(&["a", "b", "c"]);
        let user = Asker::User(name.parse().expect("it is a name"));
        let run = Asker::Run(name.parse().expect("it is an ID"));
        let asker = env.dice.pick(&[user, run, Asker::SlowFiles]);
        let job = InspectJob {
            id,
            asker,
            keys: None,
            question: Encoded::new(&(id, is_deadly)),
            work: Default::default(),
        };
        send(env, pid, self.0.ask(job, is_deadly));
        let gives_up = env.dice.chance(0.2).then_some(Step::GiveUp(id));
        for step in gives_up.into_iter().chain([Step::Ask]) {
            let wait = env.dice.spread(1..=5000);
            env.post(wait, pid, catalog::Input::Inspector(step));
        }
    }

    pub fn hangup(&mut self, Link(link): Link) {
        self.0.link_closed(Peer(link));
    }

    pub fn hear(&mut self, env: &mut Env, pid: Pid, link: Link, reply: InspectReply) -> Verdict {
        let (id, facts) = match reply {
            InspectReply::Facts(id, facts) => (id, facts),
            // Some take longer than the scheduler waits. The files are looked at when the commit comes.
            InspectReply::Prepare(commits) => {
                for commit in commits {
                    let wait = env.dice.spread(1..=40_000);
                    env.post(
                        wait,
                        pid,
                        catalog::Input::Inspector(Step::Prepared(link, commit.job)),
                    );
                }
                return Ok(());
            }
            InspectReply::HasWorkers(has) => {
                send(env, pid, self.0.hear_of_workers(Peer(link.0), has));
                return Ok(());
            }
        };
        let Some((is_deadly, requests)) = self.0.close(id) else {
            env.inspections.push((id, InspectionEvent::LateAnswerIgnored));
            return Ok(());
        };
        send(env, pid, requests);
        let events = Vec::from_iter(env.inspections.iter().filter(|it| it.0 == id).map(|it| it.1));
        let [leases, crashes] = [InspectionEvent::Leased, InspectionEvent::Crashed]
            .map(|event| events.iter().filter(|it| **it == event).count());
        ensure!(leases + crashes == events.len(), Promise::Facts, "{id} was over: {events:?}");
        let (is_right, event) = match facts.clone().and_then(Encoded::decode::<InspectionId>) {
            Ok(of) if leases > 1 => {
                (of == id && !is_deadly, InspectionEvent::AnsweredAfterSeveralLeases)
            }
            Ok(of) => (of == id && !is_deadly, InspectionEvent::Answered),
            Err(_) => (crashes >= 3, InspectionEvent::Failed),
        };
        ensure!(is_right, Promise::Facts, "{id} got {facts:?} after {events:?}");
        env.inspections.push((id, event));
        Ok(())
    }
}

fn send(env: &mut Env, pid: Pid, requests: Requests) {
    for (Peer(link), request) in requests {
        env.send(pid, Link(link), Message::Inspect(request));
    }
}

/// What a worker's process makes of a job.
pub fn attempt(env: &mut Env, job: InspectJob) -> Inspected {
    let (id, is_deadly): (InspectionId, bool) = job.question.decode().expect("it was encoded here");
    env.inspections.push((id, InspectionEvent::Leased));
    if is_deadly || env.dice.chance(0.1) {
        env.inspections.push((id, InspectionEvent::Crashed));
        return Inspected::Crashed(Problem::invalid("it crashed"));
    }
    Inspected::Answered(Ok(Encoded::new(&id)))
}
