//! Failures that a restart cannot cure.

use rebundle_model::Problem;

/// Stops a node until an operator has acted: bad settings, or a store that cannot be trusted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Halt(pub Problem);

impl Halt {
    /// `EX_CONFIG` of sysexits.h. Supervisors must not restart a node that exits with it.
    pub const EXIT_CODE: u8 = 78;

    pub fn new(message: impl Into<String>, hint: impl Into<String>) -> Self {
        Self(Problem::invalid(message).hint(hint))
    }

    /// For a loss that lasts until it is accepted. `restores` is the highest number that has been used.
    pub fn until_accepted(evidence: &str, advice: &str, restores: u16) -> Self {
        let hint = format!(
            "{advice}. To accept the loss, as after restoring a backup, stop every node and start \
             the catalogs and schedulers with `accept_older_state = {0}`, or \
             REBUNDLE_ACCEPT_OLDER_STATE={0}. A trial of a backup needs its own `notes_dir`, or it \
             may halt the original",
            restores.saturating_add(1)
        );
        Self(Self::gone_back(evidence).0.hint(hint))
    }

    pub fn gone_back(evidence: impl std::fmt::Display) -> Self {
        Self::new(
            format!("the store has gone back in time: {evidence}"),
            "it lost writes that it had acknowledged, as after a restore from a backup. Bring back \
             its latest contents; or, to accept the loss, stop every node and then start them again, \
             with the `accept_older_state` that they may ask for",
        )
    }
}

impl From<Problem> for Halt {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}
