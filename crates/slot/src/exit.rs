//! Why a slot ended, in words for the analyst whose function was in it.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use bytesize::ByteSize;
use rebundle_model::slot_link::describe_signal;
use rebundle_model::worker_link::Failure;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Exit {
    pub cause: ExitCause,
    /// The end of what it wrote to its standard error.
    pub stderr: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExitCause {
    /// Its parent killed it, or the machine's operator asked it to stop.
    Stopped,
    OutOfMemory {
        limit: u64,
    },
    /// The same, with its files on a RAM disk.
    FilesFilledMemory {
        limit: u64,
    },
    OutOfScratch {
        limit: u64,
    },
    /// Its scratch files took more than half of the room that it would have had alone.
    DiskNearlyFull,
    /// They took more than was left, on a disk that would be full without any slot's.
    DiskFilledByOthers,
    /// They took more than was left, and gave way to a slot that has more.
    DiskCrowded,
    TooManyThreads {
        limit: i64,
    },
    Signal(i32),
    Code(i32),
    /// It wrote something that is not a message.
    Garbled(String),
}

impl From<ExitStatus> for ExitCause {
    fn from(status: ExitStatus) -> Self {
        match (status.code(), status.signal()) {
            (Some(code), _) => Self::Code(code),
            (None, Some(libc::SIGTERM | libc::SIGINT | libc::SIGHUP) | None) => Self::Stopped,
            (None, Some(signal)) => Self::Signal(signal),
        }
    }
}

/// Whether a slot or its function's process was killed, and by no watchdog of ours, which names its own cause.
pub fn tells_of_a_kill(message: &str) -> bool {
    message.contains(&describe_signal(libc::SIGKILL))
}

pub(crate) fn full_disk() -> Failure {
    let cause = "other files have filled the scratch disk (`worker.scratch`)";
    Failure { cause: cause.into(), detail: None }
}

impl Exit {
    /// What is wrong with this machine, if that ended the slot.
    pub fn unfitness(&self) -> Option<Failure> {
        if self.cause == ExitCause::DiskCrowded {
            let cause = "the scratch disk (`worker.scratch`) has no room for so many tasks at once";
            return Some(Failure { cause: cause.into(), detail: None });
        }
        (self.cause == ExitCause::DiskFilledByOthers).then(full_disk)
    }

    /// What to tell the owner of the function that was running. None if it is not to blame.
    pub fn failure(&self) -> Option<Failure> {
        let cause = match &self.cause {
            ExitCause::Stopped | ExitCause::DiskFilledByOthers | ExitCause::DiskCrowded => {
                return None;
            }
            ExitCause::OutOfMemory { limit } => {
                format!("the function used more than its slot's {} of memory", ByteSize(*limit))
            }
            ExitCause::FilesFilledMemory { limit } => format!(
                "the function and its files used more than its slot's {} of memory, since \
                 `worker.scratch` is on a RAM disk; the operator can move it to a real one",
                ByteSize(*limit)
            ),
            ExitCause::OutOfScratch { limit } => format!(
                "the function's files took more than its slot's {} of scratch space \
                 (`worker.slot_scratch`)",
                ByteSize(*limit)
            ),
            ExitCause::DiskNearlyFull => "the function's files took more than half of the room \
                 on the scratch disk (`worker.scratch`)"
                .to_owned(),
            ExitCause::TooManyThreads { limit } => {
                format!("the function ran more than {limit} threads or processes at once")
            }
            ExitCause::Signal(signal) => {
                format!("the function's process {}", describe_signal(*signal))
            }
            ExitCause::Code(code) => format!("the function's process exited with code {code}"),
            ExitCause::Garbled(why) => {
                format!("the function's process stopped making sense: {why}")
            }
        };
        Some(Failure { cause, detail: Some(self.stderr.clone()).filter(|text| !text.is_empty()) })
    }
}
