//! A panic costs the call or the job that met it, and changes no outcome.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rebundle_catalog_core::{Action, Catalog, Config, Event, Peer, Records, Result};
use rebundle_model::ProblemKind;
use rebundle_model::catalog_link::{Call, Commit, JobAnswer, ReplyBody, Request, RequestBody};
use rebundle_model::job::Outcome;
use rebundle_model::state::{Change, Record};
use rebundle_model::time::Now;

use crate::harness::{Harness, columns, committed, id};

/// Panics at each read of a key that has all these parts.
struct Poisoned<'a>(&'a BTreeMap<String, Vec<u8>>, &'a [&'a str]);

impl Records for Poisoned<'_> {
    fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        assert!(!keys.iter().any(|key| self.1.iter().all(|it| key.contains(it))), "injected");
        self.0.get_many(keys)
    }

    fn scan(&self, range: Range<String>, limit: usize) -> Result<Vec<Record>> {
        self.0.scan(range, limit)
    }
}

fn reply(harness: &mut Harness, poison: &[&str], body: RequestBody) -> ReplyBody {
    let config = Config { catches_panics: true, ..Config::default() };
    let mut core = Catalog::recover(config, &harness.state).unwrap();
    let request = Request { id: harness.fresh().0, body };
    let mut events = VecDeque::from([Event::Request(Peer(0), request)]);
    let records = &mut harness.state.records;
    loop {
        let event = events.pop_front().expect("it replies");
        for action in core.step(Now::default(), &Poisoned(records, poison), event) {
            match action {
                Action::Persist(ticket, changes) => {
                    for Change { key, value } in changes {
                        records.remove(&key);
                        records.extend(value.map(|value| (key, value)));
                    }
                    events.push_back(Event::Durable(ticket));
                }
                Action::CheckFiles(check, lookups) => {
                    let seen = lookups.iter().map(|it| harness.bucket[&it.file.key].clone());
                    events.push_back(Event::FilesChecked(check, seen.collect()));
                }
                Action::Reply(_, reply) => return reply.body,
                _ => {}
            }
        }
    }
}

fn jobs(harness: &mut Harness, poison: &[&str], commits: &[Commit], ask: &str) -> Vec<JobAnswer> {
    let body = RequestBody::jobs(commits.to_vec(), vec![id(ask)]);
    let ReplyBody::Jobs(answers) = reply(harness, poison, body) else { panic!() };
    answers.into_iter().map(|(_, answer)| answer).collect()
}

#[test]
fn a_commit_that_panics_is_refused_alone_unless_it_has_an_outcome() {
    let mut harness = Harness::new();
    let table = harness.open("bad", "a", 0..2).table.to_string();
    harness.open("good", "b", 0..1);
    let commits = ["bad.0.0", "bad.1000.0", "good.0.0"].map(|job| harness.stage(job, 5));
    assert_eq!(harness.commit(&commits[0]), committed(5));

    let unknowable = jobs(&mut harness, &["bad"], &commits, "bad.0.0");
    assert_eq!(unknowable, [committed(5)], "only `good` is answered");
    assert_eq!(harness.ask("bad.1000.0"), JobAnswer::Open);

    let answers = jobs(&mut harness, &["partition", &table], &commits, "bad.0.0");
    assert!(matches!(answers[1], JobAnswer::Recorded(Outcome::Conflicted { .. })), "{answers:?}");
    assert_eq!([0, 2, 3].map(|at| answers[at].clone()), [5; 3].map(committed));
    assert_eq!(harness.commit(&commits[1]), answers[1]);
    assert_eq!((harness.rows("a"), harness.rows("b")), (vec![(0, 5)], vec![(0, 5)]));
}

#[test]
fn an_open_that_panics_is_refused_alone_and_for_good() {
    let mut harness = Harness::new();
    let opens =
        [("r", "bad"), ("s", "good")].map(|it| harness.submit(it.0, it.1, 0..1, columns(), &[]));
    let calls = opens.clone().map(|it| Call::Open(it.into())).into();
    let ReplyBody::Control(answers) = reply(&mut harness, &["bad"], RequestBody::Control(calls))
    else {
        panic!()
    };
    let refusal = answers[0].clone().unwrap_err();
    assert_eq!((refusal.kind, answers[1].is_ok()), (ProblemKind::Conflict, true));
    assert_eq!(harness.try_open(&opens[0]), Err(refusal));
}
