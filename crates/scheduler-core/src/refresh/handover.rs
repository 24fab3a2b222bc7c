//! A refresh that has only others' runs left to wait for hands its work to an earlier one with the same request.
//!
//! So a job that refreshes every minute leaves one refresh behind a rerun of hours, and not hundreds.
//! Each is still cancelled by itself, and the work stops with the last of them.

use std::collections::BTreeSet;

use rebundle_model::api::refresh::{RefreshStatus, TableRefresh, TableState};
use rebundle_model::api::runs::RunState;
use rebundle_model::state::Change;
use rebundle_model::{RunId, TableId, UnixMillis};

use super::{Refresh, keys};
use crate::stored;

impl Refresh {
    /// The tables in which it has left work until other runs have ended.
    pub fn deferred(&self) -> &BTreeSet<TableId> {
        &self.deferred
    }

    /// Whether it has nothing to do until then.
    pub fn is_standing_by(&self) -> bool {
        !self.deferred.is_empty() && self.awaited().is_empty() && self.is_open()
    }

    /// Whether it will do all that a `later` one would.
    pub fn can_take_over(&self, later: &Self) -> bool {
        let place = |it: &Self| (it.status.submitted_at, it.status.run.clone());
        let (own, its) = (&self.question, &later.question);
        !self.deferred.is_empty()
            && self.is_open()
            && place(self) < place(later)
            && self.project.is_none()
            && later.project.is_none()
            && own.request.using.is_none()
            && (&self.status.user, &own.request, &own.writable)
                == (&later.status.user, &its.request, &its.writable)
    }

    /// From now on it reads no version of an import that is older than the `later` one. Says whether it could.
    #[must_use]
    pub fn take_over(&mut self, later: &Self) -> bool {
        if !self.can_take_over(later) {
            return false;
        }
        let own = &mut self.question;
        (own.imports, own.served, own.at) = (Vec::new(), Vec::new(), own.at.max(later.question.at));
        self.handovers += 1;
        self.continues.extend(later.wanted_by().cloned());
        self.has_pinned_again = false;
        for begun in &mut self.runs {
            (begun.round, begun.is_beside) = (None, false);
        }
        let waiting = later.status.progress.tables.iter().filter(|it| is_waiting(it));
        let waiting = BTreeSet::from_iter(waiting.map(|it| &it.table));
        for table in self.status.progress.tables.iter_mut().filter(|it| waiting.contains(&it.table))
        {
            table.state = TableState::Waiting;
        }
        true
    }

    /// In the same write as the `heir` [takes it over](Self::take_over).
    pub fn hand_over(&mut self, heir: RunId) {
        self.status.continued_by = self.is_open().then_some(heir);
    }

    /// A plan that was asked for before this changed may rest on older imports than it has promised since.
    pub fn handovers(&self) -> u64 {
        self.handovers
    }

    /// The refreshes for which it works.
    pub fn wanted_by(&self) -> impl Iterator<Item = &RunId> {
        self.withdrawn.is_none().then_some(&self.status.run).into_iter().chain(&self.continues)
    }

    /// Whether it goes on if the refresh `id` is cancelled.
    pub fn outlasts(&self, id: &RunId) -> bool {
        self.is_open() && self.wanted_by().any(|it| it != id)
    }

    /// It works for the refresh `id` no more, which must be [withdrawn](Self::withdraw) if it outlasts that.
    pub fn cancel_for(&mut self, id: &RunId) {
        if self.outlasts(id) {
            self.continues.remove(id);
        } else {
            self.cancel();
        }
    }

    /// From now on it is shown as cancelled, with the progress that was `shown` last.
    pub fn withdraw(&mut self, mut shown: RefreshStatus, now: UnixMillis) {
        (shown.state, shown.ended_at) = (RunState::Cancelled, Some(now));
        for table in shown.progress.tables.iter_mut().filter(|it| it.state == TableState::Running) {
            table.state = TableState::Waiting;
        }
        self.withdrawn.get_or_insert(Box::new(shown));
    }

    pub fn withdrawn(&self) -> Option<&RefreshStatus> {
        self.withdrawn.as_deref()
    }

    /// For one that was saved when it handed over.
    pub fn save_again(&self) -> Change {
        let [_, ended] = keys(&self.status.run);
        stored::put(ended, self)
    }

    fn is_open(&self) -> bool {
        !self.is_stopping() && !self.is_over()
    }
}

fn is_waiting(table: &TableRefresh) -> bool {
    table.state == TableState::Waiting
}

/// The status of a refresh that has handed over to this `heir`. It counts only its own bundles.
pub fn continued(mut own: RefreshStatus, heir: &RefreshStatus) -> RefreshStatus {
    (own.state, own.ended_at, own.error) = (heir.state, heir.ended_at, heir.error.clone());
    for table in &mut own.progress.tables {
        let its = heir.progress.tables.iter().find(|it| it.table == table.table);
        if let Some(its) = its.filter(|_| heir.state.has_ended() || is_waiting(table)) {
            (table.state, table.later) = (its.state, its.later.clone());
            (table.blocked_by, table.waits_for) = (its.blocked_by.clone(), its.waits_for.clone());
        }
    }
    own
}
