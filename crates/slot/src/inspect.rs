//! The processes that answer inspections. Each is given no keys but those that it is to read with.
//!
//! A run's commits ask several times a second, and a new process and its connections cost more than
//! such a question. So those processes are kept for the next one. Any other answers only one.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytesize::ByteSize;
use futures::FutureExt;
use rebundle_model::inspection_link::{Encoded, InspectJob, Inspected};
use rebundle_model::slot_link::{FromSlot, INSPECTION_PULSE, ToSlot, describe_signal};
use rebundle_model::{Problem, ProblemKind};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::{Exit, ExitCause, Launcher, Slot};

/// Beyond a slot's memory, for the lists of files and the facts about each. It comes to about
/// 8 KiB for a file.
const MEMORY_PER_QUESTION_BYTE: u64 = 32;
/// Counted one by one, so that a pause of this process is not blamed on the child.
const MISSED_PULSES: u32 = 60;
/// The largest question that a kept process has room for.
const KEPT_QUESTION_BYTES: u64 = 512 << 10;
const KEPT_IDLE: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Inspectors {
    launcher: Launcher,
    /// Each since when. There are never more than have been busy at once.
    idle: Arc<Mutex<Vec<(Instant, Slot)>>>,
    /// For other askers, and for runs. The scheduler may lease more than fit in memory.
    places: Arc<[Semaphore; 2]>,
}

impl Inspectors {
    pub fn new(mut launcher: Launcher, places_of_a_kind: usize) -> Self {
        launcher.has_huge_pages = false;
        let places = Arc::new([(); 2].map(|()| Semaphore::new(places_of_a_kind)));
        Self { launcher, idle: Arc::default(), places }
    }

    /// Dropping the future kills the process.
    pub async fn inspect(self, InspectJob { asker, keys, question, .. }: InspectJob) -> Inspected {
        let places = Arc::clone(&self.places);
        let _place = places[usize::from(asker.is_a_run())].acquire().await;
        let is_kept = asker.is_a_run() && keys.is_none() && question.bytes() <= KEPT_QUESTION_BYTES;
        let mut launcher = self.launcher.clone();
        let question_bytes = if is_kept { KEPT_QUESTION_BYTES } else { question.bytes() };
        launcher.memory += question_bytes * MEMORY_PER_QUESTION_BYTE;
        if let Some(keys) = keys {
            launcher.store = keys.to(&launcher.store);
        }
        let warm = is_kept.then(|| self.take_idle()).flatten();
        let mut slot = match warm.map_or_else(|| launcher.start(), Ok) {
            Ok(slot) => slot,
            Err(error) => return Inspected::Unfit(lost(format!("it cannot start: {error}"))),
        };
        let inspected = ask(&mut slot, question).await;
        if is_kept && matches!(inspected, Inspected::Answered(Ok(_))) {
            self.keep(slot);
        }
        inspected
    }

    /// One that died while it was idle must not be blamed on the next question.
    fn take_idle(&self) -> Option<Slot> {
        let mut idle = self.idle.lock().expect("no holder panics");
        std::iter::from_fn(|| idle.pop())
            .find_map(|(_, mut slot)| slot.next().now_or_never().is_none().then_some(slot))
    }

    fn keep(self, slot: Slot) {
        self.idle.lock().expect("no holder panics").push((Instant::now(), slot));
        tokio::spawn(async move {
            sleep(KEPT_IDLE).await;
            self.idle.lock().expect("no holder panics").retain(|it| it.0.elapsed() < KEPT_IDLE);
        });
    }
}

async fn ask(slot: &mut Slot, question: Encoded) -> Inspected {
    slot.control().send(ToSlot::Inspect(question));
    let mut missed = 0;
    while missed < MISSED_PULSES {
        match timeout(INSPECTION_PULSE, slot.next()).await {
            Ok(Ok(FromSlot::Inspected(Err(problem)))) => {
                return match slot.lacks_disk().await {
                    true => Inspected::Unfit(problem),
                    false => Inspected::Answered(Err(problem)),
                };
            }
            Ok(Ok(FromSlot::Inspected(facts))) => return Inspected::Answered(facts),
            Ok(Ok(_)) => missed = 0,
            Ok(Err(exit)) => {
                return match exit.unfitness() {
                    Some(failure) => Inspected::Unfit(lost(failure.cause)),
                    None => Inspected::Crashed(problem_of(exit)),
                };
            }
            Err(_) => missed += 1,
        }
    }
    let silence: Duration = INSPECTION_PULSE * MISSED_PULSES;
    Inspected::Crashed(lost(format!("it was silent for {} s", silence.as_secs())))
}

fn problem_of(Exit { cause, stderr }: Exit) -> Problem {
    match cause {
        ExitCause::OutOfMemory { limit } | ExitCause::FilesFilledMemory { limit } => {
            let limit = ByteSize(limit);
            Problem::invalid(format!("checking the files took more than {limit} of memory"))
                .hint("the operator can raise `worker.slot_memory`")
        }
        ExitCause::Signal(signal) => lost(format!("it {} {stderr}", describe_signal(signal))),
        ExitCause::Code(code) => lost(format!("it exited with code {code} {stderr}")),
        cause => lost(format!("it was stopped ({cause:?}) {stderr}")),
    }
}

/// Not `unavailable`, since it is known that nothing has changed.
fn lost(why: String) -> Problem {
    let message = format!("the process that checks files gave no answer: {}", why.trim());
    Problem::new(ProblemKind::Overloaded, message).hint("the workers' logs say more")
}
