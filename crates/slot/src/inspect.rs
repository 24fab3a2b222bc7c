//! A process that answers one inspection. It is given no keys but those that it is to read with.

use std::time::Duration;

use bytesize::ByteSize;
use rebundle_model::inspection_link::{InspectJob, Inspected};
use rebundle_model::slot_link::{FromSlot, INSPECTION_PULSE, ToSlot, describe_signal};
use rebundle_model::{Problem, ProblemKind};
use tokio::time::timeout;

use crate::{Exit, ExitCause, Launcher};

/// Beyond a slot's memory, for the lists of files and the facts about each. It comes to about
/// 8 KiB for a file.
const MEMORY_PER_QUESTION_BYTE: u64 = 32;
/// Counted one by one, so that a pause of this process is not blamed on the child.
const MISSED_PULSES: u32 = 60;

impl Launcher {
    /// Dropping the future kills the process.
    pub async fn inspect(mut self, InspectJob { keys, question, .. }: InspectJob) -> Inspected {
        self.memory += question.bytes() * MEMORY_PER_QUESTION_BYTE;
        if let Some(keys) = keys {
            self.store = keys.to(&self.store);
        }
        let mut slot = match self.start() {
            Ok(slot) => slot,
            Err(error) => return Inspected::Crashed(lost(format!("it cannot start: {error}"))),
        };
        slot.control().send(ToSlot::Inspect(question));
        let mut missed = 0;
        while missed < MISSED_PULSES {
            match timeout(INSPECTION_PULSE, slot.next()).await {
                Ok(Ok(FromSlot::Inspected(facts))) => return Inspected::Answered(facts),
                Ok(Ok(_)) => missed = 0,
                Ok(Err(exit)) => return Inspected::Crashed(problem_of(exit)),
                Err(_) => missed += 1,
            }
        }
        let silence: Duration = INSPECTION_PULSE * MISSED_PULSES;
        Inspected::Crashed(lost(format!("it was silent for {} s", silence.as_secs())))
    }
}

fn problem_of(Exit { cause, stderr }: Exit) -> Problem {
    match cause {
        ExitCause::OutOfMemory { limit } => {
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
