//! A worker: the real state machine, its link, and its slots behind pipes that take time.

use rebundle_catalog_core::{Lookup, Sighting};
use rebundle_model::WorkerId;
use rebundle_model::slot_link::{FromSlot, ToSlot};
use rebundle_model::worker_link::{Ending, Failure, Report, Staged, ToScheduler, ToWorker};
use rebundle_worker::state::{self, Action, Event, Identity, WorkerState};

use super::slot::{Exit, Slot};
use crate::coverage::Seen;
use crate::env::network::{Link, Message};
use crate::env::{Env, Pid, Role};
use crate::nodes;
use crate::oracle::Verdict;

const TICK_MS: u64 = state::TICK.as_millis() as u64;
const RESTART_MS: u64 = 200;
const CRASHED: &str = "the slot died";
const KILLED: &str = "the slot was killed from outside";

#[derive(Debug)]
pub enum Input {
    StartSlot(usize),
    ToSlot(Life, ToSlot),
    Work(Life),
    /// Has come through a slot's pipe.
    WorkerState(Event),
    LookUp(Link, Box<Staged>),
    KillSlot,
    Drain,
}

/// One process in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life {
    place: usize,
    serial: u64,
}

#[derive(Default)]
struct Place {
    child: Option<(Life, Slot)>,
    is_working: bool,
    /// When the last message in each pipe arrives.
    input_until: u64,
    output_until: u64,
}

pub struct Server {
    pid: Pid,
    state: WorkerState,
    places: Vec<Place>,
    link: Option<Link>,
    slowness: u64,
}

impl Server {
    pub fn start(env: &mut Env) -> (Pid, Self) {
        let (pid, slots) = (env.spawn(Role::Worker), env.scenario.slots);
        let worker = WorkerId(env.dice.uuid());
        let state = WorkerState::new(Identity { worker, host: pid.to_string(), pid: 0, slots });
        let places: Vec<_> = (0..slots).map(|_| Place::default()).collect();
        (0..places.len()).for_each(|place| env.post(0, pid, Input::StartSlot(place)));
        env.set_alarm(pid, TICK_MS);
        env.post(1, pid, nodes::Input::Dial);
        let slowness = env.dice.pick(&[1, 1, 1, 1, 1, 4]);
        (pid, Self { pid, state, places, link: None, slowness })
    }

    pub fn is_busy(&self) -> bool {
        self.places.iter().flat_map(|place| &place.child).any(|(_, slot)| slot.is_busy())
    }

    pub fn take(&mut self, env: &mut Env, input: nodes::Input) -> Verdict {
        match input {
            nodes::Input::Alarm => {
                env.set_alarm(self.pid, TICK_MS);
                self.step(env, Event::Tick);
            }
            nodes::Input::Dial => {
                self.link = env.dial(self.pid, Role::Scheduler);
                if self.link.is_some() {
                    self.step(env, Event::Connected);
                }
            }
            nodes::Input::Hangup(_) => {
                env.dial_later(self.pid);
                self.step(env, Event::Disconnected);
            }
            nodes::Input::Received(link, Message::ToWorker(ToWorker::LookUp(jobs))) => {
                for staged in jobs {
                    let wait = env.dice.spread(1..=300);
                    env.post(wait, self.pid, Input::LookUp(link, Box::new(staged)));
                }
            }
            nodes::Input::Received(link, Message::ToWorker(message)) => {
                env.process(self.pid).newest_scheduler = env.network.peer(self.pid, link);
                self.step(env, Event::FromScheduler(message));
            }
            nodes::Input::Worker(input) => self.take_own(env, input)?,
            other => unreachable!("a worker got {other:?}"),
        }
        Ok(())
    }

    fn take_own(&mut self, env: &mut Env, input: Input) -> Verdict {
        match input {
            Input::StartSlot(_) if self.state.is_draining() => {}
            Input::StartSlot(place) => {
                let life = Life { place, serial: env.next_serial() };
                let child = Some((life, Slot::new(self.slowness)));
                self.places[place] = Place { child, ..Place::default() };
                self.step(env, Event::SlotStarted(place));
            }
            Input::ToSlot(life, message) => {
                self.run_slot(env, life, |slot, env| slot.hear(env, message))?;
            }
            Input::Work(life) => {
                if self.places[life.place].child.as_ref().is_some_and(|(it, _)| *it == life) {
                    self.places[life.place].is_working = false;
                }
                self.run_slot(env, life, Slot::work)?;
            }
            Input::WorkerState(event) => {
                if let Event::SlotDied(place, _) = event {
                    env.post(RESTART_MS, self.pid, Input::StartSlot(place));
                }
                self.step(env, event);
            }
            Input::LookUp(link, staged) => {
                let Staged { job, files } = *staged;
                let is_seen = files.into_iter().all(|file| {
                    let sound = Sighting::Found { bytes: file.bytes, etag: file.etag.clone() };
                    let lookup = Lookup { file, job: job.clone(), is_read: false, sides: None };
                    let is_sound = env.head(&lookup) == sound;
                    if is_sound {
                        env.oracle.vouched(&lookup.file.key, &job);
                    }
                    is_sound
                });
                let found = ToScheduler::LookedUp(vec![(job, is_seen)]);
                env.send(self.pid, link, Message::ToScheduler(found));
            }
            Input::KillSlot => {
                let place = env.dice.within(0..=self.places.len() as u64 - 1) as usize;
                self.end_slot(env, place, Some(KILLED));
            }
            Input::Drain => self.step(env, Event::Drain),
        }
        Ok(())
    }

    fn run_slot(
        &mut self,
        env: &mut Env,
        life: Life,
        run: impl FnOnce(&mut Slot, &mut Env) -> Verdict,
    ) -> Verdict {
        let place = &mut self.places[life.place];
        let Some((_, slot)) = place.child.as_mut().filter(|(it, _)| *it == life) else {
            return Ok(());
        };
        run(slot, env)?;
        let (output, exit) = (std::mem::take(&mut slot.output), slot.exit);
        if let Some(ms) = slot.next_work_ms().filter(|_| !place.is_working) {
            place.is_working = true;
            env.post(ms, self.pid, Input::Work(life));
        }
        let hear = |message: FromSlot| Event::FromSlot(life.place, message);
        output.into_iter().for_each(|message| self.pipe_out(env, life.place, hear(message)));
        if let Some(exit) = exit {
            self.end_slot(env, life.place, (exit == Exit::Crashed).then_some(CRASHED));
        }
        Ok(())
    }

    fn pipe_out(&mut self, env: &mut Env, place: usize, event: Event) {
        let wait = pipe(env, &mut self.places[place].output_until);
        env.post(wait, self.pid, Input::WorkerState(event));
    }

    fn end_slot(&mut self, env: &mut Env, place: usize, cause: Option<&str>) {
        if self.places[place].child.take().is_some() {
            let failure = cause.map(|cause| Failure { cause: cause.into(), detail: None });
            self.pipe_out(env, place, Event::SlotDied(place, failure));
        }
    }

    fn step(&mut self, env: &mut Env, event: Event) {
        for action in self.state.step(env.clock(self.pid).tick, event) {
            match action {
                Action::ToScheduler(message) => {
                    if let ToScheduler::Report(Report::Ended {
                        attempt,
                        ending: Ending::Failed(it),
                    }) = &message
                        && it.cause == KILLED
                    {
                        env.oracle.excuse(&attempt.job);
                    }
                    let link = self.link.expect("it was connected");
                    env.send(self.pid, link, Message::ToScheduler(message));
                }
                Action::ToSlot(place, message) => {
                    let Place { child, input_until, .. } = &mut self.places[place];
                    if let Some((life, _)) = child {
                        let wait = pipe(env, input_until);
                        env.post(wait, self.pid, Input::ToSlot(*life, message));
                    }
                }
                Action::Kill(place) => {
                    env.hit(Seen::SlotKilled);
                    self.end_slot(env, place, Some(CRASHED));
                }
                Action::Inspect(task, job) => {
                    let (inspected, wait) =
                        (super::inspector::attempt(env, job), env.dice.spread(1..=8000));
                    env.post(wait, self.pid, Input::WorkerState(Event::Inspected(task, inspected)));
                }
                // Its answer may be in the pipe already.
                Action::StopInspecting(_) => {}
                Action::Stop => env.exit(self.pid),
            }
        }
    }
}

/// How long a message takes through a pipe, which keeps its order.
fn pipe(env: &mut Env, busy_until: &mut u64) -> u64 {
    *busy_until = (*busy_until).max(env.now + env.dice.pick(&[0, 0, 1, 1, 20]));
    *busy_until - env.now
}
