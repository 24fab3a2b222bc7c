//! The one error shape that reaches users, grouped by what they should do next.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{RunId, TableName};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// Fix the input.
    Invalid,
    /// No run, table, job or user has that name.
    NotFound,
    /// The request is well formed, but the cluster's state forbids it.
    Conflict,
    /// A source changed under a submit's check. Only nodes see it: the scheduler checks again.
    Outdated,
    /// The token is missing, unknown or revoked.
    Unauthenticated,
    /// The token's owner may not do this.
    Forbidden,
    /// Refused for load, with nothing left behind. Try later.
    Overloaded,
    /// This node is not the active one, or cannot reach what it needs. The outcome is unknown.
    Unavailable,
}

/// A cause, and where possible the way out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    pub kind: ProblemKind,
    pub message: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hint: Option<String>,
}

const OUTAGE: &str = "the store failed: ";

impl Problem {
    pub fn new(kind: ProblemKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), hint: None }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(ProblemKind::Invalid, message)
    }

    pub fn not_found(message: impl Into<String>) -> Self {
        Self::new(ProblemKind::NotFound, message)
    }

    pub fn conflict(message: impl Into<String>) -> Self {
        Self::new(ProblemKind::Conflict, message)
    }

    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(ProblemKind::Unavailable, message)
    }

    /// The store is down, slow or full. That is nobody's failure, and uses up no retry.
    pub fn outage(cause: impl std::fmt::Display) -> Self {
        Self::unavailable(format!("{OUTAGE}{cause}"))
    }

    pub fn is_outage(&self) -> bool {
        self.kind == ProblemKind::Unavailable && self.message.starts_with(OUTAGE)
    }

    /// The version of `source` that a submit is being checked against is no longer fit to read.
    pub fn outdated(source: &TableName) -> Self {
        let message = format!("`{source}` changed while the run was being checked");
        Self::new(ProblemKind::Outdated, message)
    }

    /// The commands ask again until this goes away.
    pub fn no_worker() -> Self {
        Self::new(ProblemKind::Overloaded, "no worker is connected to check the files")
            .hint("nothing has changed; start a scheduler and a worker, and ask again")
    }

    /// The request has been sent to none.
    pub fn no_catalog() -> Self {
        Self::unavailable("no catalog is active").hint("try again in a few seconds")
    }

    pub fn unknown_run(run: &RunId) -> Self {
        Self::not_found(format!("there is no run `{run}`")).hint("`rebundle runs` lists them")
    }

    #[must_use]
    pub fn hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(hint.into());
        self
    }

    /// Replaces the hint with "did you mean" when one of `known` is close to `typed`.
    #[must_use]
    pub fn suggest(self, typed: &str, known: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let closest = known
            .into_iter()
            .map(|name| (strsim::jaro_winkler(typed, name.as_ref()), name))
            .filter(|(likeness, _)| *likeness > 0.8)
            .max_by(|a, b| a.0.total_cmp(&b.0));
        match closest {
            Some((_, name)) => self.hint(format!("did you mean `{}`?", name.as_ref())),
            None => self,
        }
    }
}
