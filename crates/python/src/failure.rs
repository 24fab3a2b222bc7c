//! Why a function's process gave no answer, in words for the analyst.

use std::fmt::Display;

use rebundle_model::Problem;
use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Failure {
    /// One line, such as `ValueError: not a swap`.
    pub summary: String,
    /// The function's traceback, which ends with the summary, or the process's last words.
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// The process died, so the summary is not the function's own words.
    #[serde(skip)]
    pub crashed: bool,
    /// The fault lies with this machine, and the function may well run on another.
    #[serde(skip)]
    pub is_nodes: bool,
    /// The function imports this module, and the environment lacks it.
    pub missing_module: Option<String>,
}

impl Failure {
    pub(crate) fn new(summary: impl Display) -> Self {
        Self { summary: summary.to_string(), ..Self::default() }
    }

    pub(crate) fn of_node(summary: impl Display) -> Self {
        Self { is_nodes: true, ..Self::new(summary) }
    }

    pub(crate) fn hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    /// A refusal that opens with `context`.
    pub fn problem(&self, context: &str) -> Problem {
        let detail = self.detail.as_ref().map(|detail| format!("\n{detail}")).unwrap_or_default();
        let message = format!("{context}: {}{detail}", self.summary);
        // A process that crashes as it starts may do so in a hook of the function's packages.
        let is_passing = self.is_nodes && !self.crashed;
        let problem =
            if is_passing { Problem::unavailable(message) } else { Problem::invalid(message) };
        Problem { hint: self.hint.clone(), ..problem }
    }
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        Self { hint: problem.hint, ..Self::new(problem.message) }
    }
}
