//! One spell as a role's active process. It ends once, for the first reason given.

use std::fmt::Display;
use std::sync::Arc;

use rebundle_model::Problem;
use rebundle_settings::Halt;
use tokio::sync::SetOnce;
use uuid::Uuid;

/// The term is over. A write that was not yet reported durable may or may not have happened.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ended {
    /// The process can start again as a standby.
    #[error("this node is no longer the active one: {0}")]
    Deposed(String),
    #[error(transparent)]
    Halted(Halt),
}

impl Ended {
    /// Keeps a [`Halt`] where `main` looks for it.
    pub fn into_error(self) -> anyhow::Error {
        match self {
            Self::Halted(halt) => halt.into(),
            Self::Deposed(_) => self.into(),
        }
    }
}

impl From<Ended> for Problem {
    fn from(ended: Ended) -> Self {
        Self::unavailable(ended.to_string())
    }
}

#[derive(Clone)]
pub struct Term {
    /// Unlike an epoch, this cannot repeat on a store that has gone back.
    pub id: Uuid,
    ending: Arc<SetOnce<Ended>>,
}

impl Term {
    pub(crate) fn new() -> Self {
        Self { id: Uuid::new_v4(), ending: Arc::default() }
    }

    pub fn end(&self, reason: Ended) {
        let _too_late = self.ending.set(reason);
    }

    pub fn is_over(&self) -> bool {
        self.ending.initialized()
    }

    pub fn ending(&self) -> Option<Ended> {
        self.ending.get().cloned()
    }

    pub async fn over(&self) -> Ended {
        self.ending.wait().await.clone()
    }

    /// Runs `work` while the term lasts. SlateDB outwaits outages itself, so any error ends it.
    pub async fn during<T, E: Display>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Ended> {
        let failure = tokio::select! {
            biased;
            ended = self.over() => return Err(ended),
            outcome = work => match outcome {
                Ok(value) => return Ok(value),
                Err(error) => error.to_string(),
            },
        };
        self.end(Ended::Deposed(failure));
        Err(self.over().await)
    }
}
