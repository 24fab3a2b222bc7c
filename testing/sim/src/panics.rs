//! Makes the scheduler panic in the storm, in the middle of runs' own steps and of shared ones.

use std::cell::Cell;
use std::panic::{Location, resume_unwind};

use rebundle_model::RunId;
use rebundle_model::state::Ticket;
use rebundle_scheduler_core::Panicked;

use crate::Scenario;
use crate::dice::Dice;
use crate::env::{Env, Pid};
use crate::oracle::{Promise, Verdict, ensure};

const STREAM: u64 = 1 << 27;
/// One more could park a run, which would then never end.
const MOST_PANICS: u64 = 3;

thread_local! {
    static STEPS_LEFT: Cell<Option<u64>> = const { Cell::new(None) };
}

fn poison(_: &RunId, _: &'static Location<'static>) {
    if STEPS_LEFT.replace(STEPS_LEFT.get().and_then(|it| it.checked_sub(1))) == Some(0) {
        resume_unwind(Box::new("an injected panic"));
    }
}

impl Scenario {
    /// The catalog panics in every scenario.
    pub fn and_panics(mut self) -> Self {
        let dice = &mut Dice::new(self.seed, STREAM);
        self.scheduler.poison = Some(poison);
        self.panics = (0..MOST_PANICS).map(|_| dice.spread(1..=400) - 1).collect();
        self
    }
}

impl Env<'_> {
    /// None if the step has panicked. Its process has then ended.
    pub fn unless_it_panics<T>(
        &mut self,
        pid: Pid,
        step: impl FnOnce() -> Result<T, Panicked>,
    ) -> Verdict<Option<T>> {
        let due = if self.now < self.scenario.storm_ms { self.panics.pop() } else { None };
        STEPS_LEFT.set(due);
        let (outcome, left) = (step(), STEPS_LEFT.take());
        self.panics.extend(left);
        let Panicked(changes) = match outcome {
            Ok(done) => return Ok(Some(done)),
            Err(panicked) => panicked,
        };
        ensure!(due.is_some() && left.is_none(), Promise::Assertion, "the scheduler has panicked");
        self.note(format_args!("{pid} panics"));
        for change in changes.iter().filter(|it| it.key.starts_with("live/panics/")) {
            let run = change.key.rsplit('/').next().and_then(|it| it.parse().ok());
            let count =
                self.oracle.own_panics.entry(run.expect("the key names a run")).or_default();
            // The scheduler has forgiven the earlier ones.
            *count = if change.value.as_deref() == Some(b"1") { 1 } else { *count + 1 };
        }
        self.write(pid, Ticket::default(), changes);
        self.exit(pid);
        Ok(None)
    }
}
