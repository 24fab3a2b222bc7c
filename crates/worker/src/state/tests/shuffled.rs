//! The state machine's guarantees, under seeded interleavings of the scheduler, the pipes and the slots.

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SLOTS: usize = 3;

/// A slot process, and both of its pipes.
#[derive(Default)]
struct Child {
    input: VecDeque<ToSlot>,
    output: VecDeque<FromSlot>,
    tasks: VecDeque<Task>,
    running: Option<TaskId>,
}

struct World {
    state: WorkerState,
    children: [Child; SLOTS],
    live: BTreeSet<AttemptId>,
    started: BTreeSet<TaskId>,
}

impl World {
    fn step(&mut self, event: Event) {
        for action in self.state.step(Tick(0), event) {
            match action {
                Action::ToSlot(slot, message) => self.children[slot].input.push_back(message),
                Action::ToScheduler(ToScheduler::Report(Report::Ended { attempt, .. })) => {
                    assert!(self.live.remove(&attempt), "{attempt:?} ended twice");
                }
                Action::ToScheduler(_) | Action::Kill(_) | Action::Stop => {}
                Action::Inspect(..) | Action::StopInspecting(_) => unreachable!("none is leased"),
            }
        }
    }

    fn lease(&mut self, serial: u64, runs: &[&str]) {
        self.live.extend(runs.iter().map(|run| attempt(serial, run)));
        self.step(Event::FromScheduler(ToWorker::Lease(leased(serial, runs))));
    }

    /// False if nothing was in the pipe.
    fn child_reads(&mut self, slot: usize) -> bool {
        let child = &mut self.children[slot];
        let Some(message) = child.input.pop_front() else { return false };
        match message {
            ToSlot::Run(task) => child.tasks.push_back(task),
            ToSlot::Revoke(attempt) => child.end(attempt, Ending::Released),
            ToSlot::Recall(task) if child.running != Some(task) => {
                let waiting = child.tasks.iter().find(|waiting| waiting.id == task).cloned();
                for job in waiting.into_iter().flat_map(|waiting| waiting.jobs) {
                    child.end(AttemptId { task, job }, Ending::Released);
                }
            }
            _ => {}
        }
        assert!(child.tasks.len() <= 2);
        true
    }

    fn worker_reads(&mut self, slot: usize) -> bool {
        let message = self.children[slot].output.pop_front();
        message.map(|message| self.step(Event::FromSlot(slot, message))).is_some()
    }

    fn child_works(&mut self, slot: usize) {
        let child = &mut self.children[slot];
        let Some(Task { id: task, jobs, .. }) = child.tasks.front().cloned() else { return };
        if child.running.replace(task) == Some(task) {
            child.end(AttemptId { task, job: jobs[0].clone() }, Ending::Finished);
        } else {
            assert!(self.started.insert(task), "{task} started twice");
            let progress = Progress { task, position: 0, running_ms: 0, store_wait_ms: 0 };
            child.output.push_back(FromSlot::Progress { progress, pulse: 0 });
        }
    }

    fn crash(&mut self, slot: usize) {
        while self.worker_reads(slot) {}
        self.children[slot] = Child::default();
        self.step(Event::SlotDied(slot, crash()));
        self.step(Event::SlotStarted(slot));
    }

    fn empty_the_pipes(&mut self) {
        while (0..SLOTS).any(|slot| self.child_reads(slot) || self.worker_reads(slot)) {}
        let loads = self.children.each_ref().map(|child| child.tasks.len());
        let waiting = loads.contains(&2) || !self.state.queue.is_empty();
        assert!(!(waiting && loads.contains(&0)), "a task waits beside an idle slot: {loads:?}");
    }
}

impl Child {
    fn end(&mut self, attempt: AttemptId, ending: Ending) {
        let task = self.tasks.iter_mut().find(|task| task.id == attempt.task);
        if task
            .and_then(|task| task.jobs.extract_if(.., |job| *job == attempt.job).next())
            .is_some()
        {
            self.tasks.retain(|task| !task.jobs.is_empty());
            self.output.push_back(FromSlot::Report(Report::Ended { attempt, ending }));
        }
    }
}

fn play(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World {
        state: Rig::new(SLOTS as u32).state,
        children: Default::default(),
        live: BTreeSet::new(),
        started: BTreeSet::new(),
    };
    for serial in 0..400 {
        let slot = rng.random_range(0..SLOTS);
        match rng.random_range(0..100) {
            0..6 => world.lease(serial, &["a"]),
            6..10 => world.lease(serial, &["a", "b"]),
            10..14 => {
                if let Some(attempt) = world.live.iter().choose(&mut rng).cloned() {
                    world.step(Event::FromScheduler(ToWorker::Revoke(attempt)));
                }
            }
            14..16 => world.crash(slot),
            16..19 => world.empty_the_pipes(),
            19..45 => drop(world.child_reads(slot)),
            45..70 => drop(world.worker_reads(slot)),
            _ => world.child_works(slot),
        }
    }
    for turn in 0..1000 {
        world.empty_the_pipes();
        world.child_works(turn % SLOTS);
    }
    assert!(world.live.is_empty() && world.state.held.is_empty(), "left: {:?}", world.live);
}

#[test]
fn every_attempt_starts_at_most_once_and_ends_exactly_once() {
    for seed in 0..3000 {
        assert!(std::panic::catch_unwind(|| play(seed)).is_ok(), "seed {seed}");
    }
}
