//! The client whose submits arrive after their fixes: held up, interrupted or withdrawn.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rebundle_model::api::nodes::Role;
use rebundle_model::{BUNDLE_BLOCKS, RunId};
use reqwest::Method;
use serde_json::{Value, json};

use super::{Clients, SHARED};
use crate::function::Function;
use crate::record::{Change, DONE, OVERLOADED, Request, UNKNOWN, Work};

/// What happens while a submit is on its way.
#[derive(Clone, Copy, PartialEq)]
enum Meanwhile {
    Fix,
    Cancel,
    Drop,
    Publish,
}

impl Clients<'_> {
    pub(super) fn latecomer(&self, rng: &mut ChaCha8Rng) {
        use Meanwhile::{Cancel, Drop, Fix, Publish};
        while self.recorder.pause(rng.random_range(0..1000)) {
            let table = SHARED.choose(rng).unwrap();
            match *[Fix, Fix, Fix, Fix, Fix, Cancel, Cancel, Drop, Publish].choose(rng).unwrap() {
                it @ (Drop | Publish) => self.lose_the_table(rng, it),
                it if rng.random_bool(0.5) => self.hold_up(rng, table, it),
                it => self.interrupt(rng, table, it),
            }
        }
    }

    /// Each way of being late, once.
    pub(super) fn arrive_late(&self, rng: &mut ChaCha8Rng) {
        self.hold_up(rng, SHARED[1], Meanwhile::Fix);
        self.hold_up(rng, SHARED[1], Meanwhile::Cancel);
        self.interrupt(rng, SHARED[1], Meanwhile::Fix);
        self.lose_the_table(rng, Meanwhile::Publish);
    }

    fn lose_the_table(&self, rng: &mut ChaCha8Rng, meanwhile: Meanwhile) {
        if let Some(name) = self.fill_with_a_draft(rng) {
            self.hold_up(rng, &name, meanwhile);
        }
    }

    /// Reserves a place, and lets the submit arrive only after something else has happened.
    fn hold_up(&self, rng: &mut ChaCha8Rng, table: &str, meanwhile: Meanwhile) {
        let (run, function) = (self.fresh_id(), Function::random(rng, self.source, table, false));
        let path = format!("reservations/{run}");
        let reserve = Request::Reserve(run.clone());
        let Some((DONE, seq)) = self.over_http(&reserve, (Method::POST, &path), None) else {
            return;
        };
        let change = |change| self.recorder.send(Request::Change { name: table.into(), change });
        match meanwhile {
            Meanwhile::Fix => self.fix(rng, table),
            Meanwhile::Cancel => drop(self.recorder.until_known(&Request::Cancel(run.clone()))),
            Meanwhile::Drop if change(Change::Drop).code == DONE => {}
            Meanwhile::Publish if change(Change::Publish).code == DONE => {}
            Meanwhile::Drop | Meanwhile::Publish => return,
        }
        let (path, body) = (format!("runs/{run}?seq={seq}"), body(&run, &function));
        let submit =
            Request::Submit { run: run.clone(), work: Work::Function(function), follow: false };
        if let Some((DONE, _)) = self.over_http(&submit, (Method::PUT, &path), Some(&body)) {
            self.recorder.until_known(&Request::Wait(run));
            self.recorder.send(Request::Export(table.into()));
        }
    }

    /// Presses Ctrl-C at any point of a submit, and never repeats it.
    fn interrupt(&self, rng: &mut ChaCha8Rng, table: &str, meanwhile: Meanwhile) {
        let (run, work) = (self.fresh_id(), Work::Function(self.function(rng, table)));
        let patience = Duration::from_millis(50 << rng.random_range(0..6));
        self.recorder.send_for(Request::Submit { run: run.clone(), work, follow: false }, patience);
        if meanwhile == Meanwhile::Fix {
            self.fix(rng, table);
        }
        // After this, the run either exists or never will.
        self.recorder.until_known(&Request::Cancel(run));
    }

    fn fix(&self, rng: &mut ChaCha8Rng, table: &str) {
        self.submit(Work::Function(self.function(rng, table)), rng.random_bool(0.5));
    }

    /// Tries the schedulers until one settles it.
    fn over_http(
        &self,
        request: &Request,
        (method, path): (Method, &str),
        body: Option<&Value>,
    ) -> Option<(i32, String)> {
        self.persist(|| {
            let cluster = self.recorder.cluster;
            let active = cluster.of(Role::Scheduler).find(|node| cluster.is_active(node))?;
            let sent =
                self.recorder.send_http(request.clone(), active, (method.clone(), path), body);
            (!matches!(sent.0, UNKNOWN | OVERLOADED)).then_some(sent)
        })
    }
}

fn body(run: &RunId, function: &Function) -> Value {
    let [start, end] = [function.bundles.start, function.bundles.end].map(|it| it * BUNDLE_BLOCKS);
    json!({"function": {
        "function": {"language": "sql", "text": function.file(run).1},
        "into": function.into,
        "blocks": [{"start": start, "end": end}],
        "allow_shrink": true,
        "per_bundle": true,
    }})
}
