//! Notices a store that has lost state, by what other nodes remember of it.
//!
//! Every link carries the highest durable version that each end has seen of each role's state,
//! with the term that wrote it. An active process that hears of another term's version, higher
//! than the one it inherited, is in one of two positions: it has been deposed, or the store lost
//! that write. One write of its own tells which, since a deposed process cannot make one.

use std::sync::OnceLock;

use parking_lot::Mutex;
use rebundle_model::api::nodes::Role;
use serde::{Deserialize, Serialize};

use crate::state::Mark;
use crate::{Ended, Halt, State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seen {
    catalog: Option<Mark>,
    scheduler: Option<Mark>,
}

impl Seen {
    fn of(&mut self, role: Role) -> &mut Option<Mark> {
        match role {
            Role::Catalog => &mut self.catalog,
            Role::Scheduler => &mut self.scheduler,
            Role::Store | Role::Worker => unreachable!("a {role} keeps no state"),
        }
    }
}

/// One process's memory of versions, shared by all its links.
#[derive(Default)]
pub(crate) struct Witness {
    heard: Mutex<Seen>,
    own: OnceLock<(Role, State)>,
}

impl Witness {
    /// From now on, what this process hears is held against `state`.
    pub async fn answer_for(&self, role: Role, state: State) -> Result<(), Ended> {
        assert!(self.own.set((role, state)).is_ok(), "a process has one term");
        let earlier = *self.heard.lock();
        self.hear(earlier).await
    }

    pub fn state(&self) -> Option<&State> {
        self.own.get().map(|(_, state)| state)
    }

    /// Resolves when this process's term ends. Never, in a process that has none.
    pub async fn term_over(&self) {
        match self.state() {
            Some(state) => drop(state.term().over().await),
            None => std::future::pending().await,
        }
    }

    pub fn seen(&self) -> Seen {
        let mut seen = *self.heard.lock();
        if let Some((role, state)) = self.own.get() {
            *seen.of(*role) = Some(state.mark());
        }
        seen
    }

    /// Fails, having ended the term, if a peer knows of a write that this process lacks.
    pub async fn hear(&self, told: Seen) -> Result<(), Ended> {
        self.remember(told);
        self.hold_against_own(told).await
    }

    /// Likewise. A scheduler that dials has yet to hold its state against what this process has seen,
    /// so its version must not take the place of that.
    pub async fn hear_from_dialer(&self, told: Seen) -> Result<(), Ended> {
        self.remember(Seen { scheduler: None, ..told });
        self.hold_against_own(told).await
    }

    fn remember(&self, told: Seen) {
        let mut heard = self.heard.lock();
        heard.catalog = heard.catalog.max(told.catalog);
        heard.scheduler = heard.scheduler.max(told.scheduler);
    }

    async fn hold_against_own(&self, mut told: Seen) -> Result<(), Ended> {
        let Some((role, state)) = self.own.get() else { return Ok(()) };
        let Some(lost) = *told.of(*role) else { return Ok(()) };
        if !state.lacks(lost).await? {
            return Ok(());
        }
        state.confirm().await?;
        state.term().end(Ended::Halted(Halt::gone_back(format_args!(
            "another node saw the {role}'s state at version {}, but the store held version {}",
            lost.version.0,
            state.inherited().0
        ))));
        Err(state.term().over().await)
    }
}
