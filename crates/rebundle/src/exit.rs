//! Turns a command's result into `error:` and `hint:` lines, and an exit code.

use std::error::Error;
use std::process::ExitCode;

use console::style;
use rebundle_model::{Problem, ProblemKind, RunId};
use rebundle_node::Halt;
use tokio::signal::unix::{SignalKind, signal};

use crate::output::{note, printable};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    /// A run ended with failed bundles or was cancelled, or something broke on this machine.
    Failed = 1,
    Invalid = 2,
    Overloaded = 3,
    /// The cluster is unreachable, or an outcome is unknown.
    Unknown = 4,
    /// A node must not be restarted until someone has looked at it.
    Halted = Halt::EXIT_CODE as isize,
    /// What a shell reports for Ctrl-C.
    Interrupted = 130,
}

/// The end of a command that did not succeed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct Exit {
    pub code: Code,
    pub message: String,
    pub hint: Option<String>,
}

impl Exit {
    pub fn new(code: Code, message: impl Into<String>, hint: impl Into<String>) -> Self {
        Self { code, message: message.into(), hint: Some(hint.into()) }
    }

    /// For a failed request. `ask` is the command that finds out what became of it.
    pub fn asking(error: rebundle_client::Error, ask: &str) -> Self {
        let exit = Self::from(&error);
        match exit.code {
            Code::Unknown => {
                Self { hint: Some(format!("once the cluster answers, ask `{ask}`")), ..exit }
            }
            _ => exit,
        }
    }

    /// Likewise, once the command has had an effect. Exit 2 or 3 would say that it has had none.
    pub fn after_acceptance(error: rebundle_client::Error, id: &RunId, ask: &str) -> Self {
        match error {
            rebundle_client::Error::Refused(problem) => {
                let message = format!("{id} was accepted, but cannot be followed: {problem}");
                Self::new(Code::Unknown, message, format!("`{ask}` tells what has become of it"))
            }
            error => Self::asking(error, ask),
        }
    }

    /// For a command that has already made this `change`, which exit 2 or 3 would deny.
    pub fn after(self, change: &str) -> Self {
        match self.code {
            Code::Invalid | Code::Overloaded => {
                Self { code: Code::Failed, message: format!("{change}: {}", self.message), ..self }
            }
            Code::Failed | Code::Unknown | Code::Halted | Code::Interrupted => self,
        }
    }

    fn of(error: &(dyn Error + 'static)) -> Option<Self> {
        let halted = |halt: &Halt| Self { code: Code::Halted, ..Self::from(&halt.0) };
        (error.downcast_ref::<Self>().cloned())
            .or_else(|| error.downcast_ref().map(halted))
            .or_else(|| error.downcast_ref::<Problem>().map(Self::from))
            .or_else(|| error.downcast_ref::<rebundle_client::Error>().map(Self::from))
    }

    fn report(&self) -> ExitCode {
        let message = printable(&self.message);
        if self.code == Code::Interrupted {
            note(format_args!("\n{message}"));
        } else {
            note(format_args!("{} {message}", style("error:").for_stderr().red().bold()));
        }
        if let Some(hint) = &self.hint {
            note(format_args!("{} {}", style("hint:").for_stderr().cyan().bold(), printable(hint)));
        }
        ExitCode::from(self.code as u8)
    }
}

impl From<&anyhow::Error> for Exit {
    fn from(error: &anyhow::Error) -> Self {
        let message = format!("{error:#}");
        match error.chain().find_map(Self::of) {
            Some(exit) => Self { message, ..exit },
            None => Self { code: Code::Failed, message, hint: None },
        }
    }
}

impl From<&Problem> for Exit {
    fn from(problem: &Problem) -> Self {
        let code = match problem.kind {
            ProblemKind::Invalid
            | ProblemKind::NotFound
            | ProblemKind::Conflict
            | ProblemKind::Unauthenticated
            | ProblemKind::Forbidden => Code::Invalid,
            ProblemKind::Overloaded | ProblemKind::Outdated => Code::Overloaded,
            ProblemKind::Unavailable => Code::Unknown,
        };
        Self { code, message: problem.message.clone(), hint: problem.hint.clone() }
    }
}

impl From<&rebundle_client::Error> for Exit {
    fn from(error: &rebundle_client::Error) -> Self {
        let hint = match error {
            rebundle_client::Error::Refused(problem) => return problem.into(),
            rebundle_client::Error::Unreachable { .. } => {
                "is the cluster running? `rebundle up --dir DIR` brings a local one back"
            }
            rebundle_client::Error::Unknown { .. } => {
                "once the cluster answers, check whether this took effect before you repeat it"
            }
        };
        Self::new(Code::Unknown, error.to_string(), hint)
    }
}

/// Drops `work` at Ctrl-C or SIGTERM, so that it removes what it has half made.
pub async fn unless_interrupted<T>(
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut terminate = signal(SignalKind::terminate())?;
    let stopped = Exit { code: Code::Interrupted, message: "Stopped.".into(), hint: None };
    tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => Err(stopped.into()),
        _ = terminate.recv() => Err(stopped.into()),
        result = work => result,
    }
}

/// For a command that makes a node's checks, but is no node: to it, a halt is invalid input.
pub fn without_halting(error: anyhow::Error) -> anyhow::Error {
    error.downcast().map_or_else(|other| other, |Halt(problem)| problem.into())
}

pub fn code_of(error: &anyhow::Error) -> Code {
    Exit::from(error).code
}

pub fn report(result: anyhow::Result<()>) -> ExitCode {
    result.map_or_else(|error| Exit::from(&error).report(), |()| ExitCode::SUCCESS)
}

/// Clap reports its own errors, but would lose the hint of one of ours.
pub fn report_usage(error: &clap::Error) -> ExitCode {
    match error.source().and_then(Exit::of) {
        Some(exit) => exit.report(),
        None => error.exit(),
    }
}
