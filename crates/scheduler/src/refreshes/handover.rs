//! Refreshes that share the machine of an earlier one: how they get there, are shown, and are cancelled.

use std::sync::Arc;
use std::time::Duration;

use rebundle_model::api::refresh::RefreshStatus;
use rebundle_model::{Problem, RunId};
use rebundle_node::now;
use rebundle_scheduler_core::refresh::{self, Refresh};
use tokio::sync::watch;

use super::{ENDED_LISTED, Machine, Refreshes};

impl Refreshes {
    /// Its status, and the changes of the machine that does its work, unless that has gone.
    pub(super) async fn watch(
        &self,
        id: &RunId,
    ) -> Result<(RefreshStatus, Option<watch::Receiver<Refresh>>), Problem> {
        let (mut next, mut heirs, mut changes) = (Some(id.clone()), Vec::new(), None);
        while let Some(id) = next {
            changes = self.machine(&id).map(|it| it.durable.subscribe());
            let status = self.get(&id).await?.status().clone();
            next = status.continued_by.clone();
            heirs.push(status);
        }
        // Last, so that a withdrawal is either seen here or followed by one of those changes.
        if let Some(status) = self.get(id).await?.withdrawn() {
            return Ok((status.clone(), None));
        }
        let status = heirs.into_iter().rev().reduce(|heir, own| refresh::continued(own, &heir));
        Ok((status.expect("it was found"), changes))
    }

    /// Not to be dropped half way. Its work goes on while another refresh wants it.
    pub async fn cancel(self: Arc<Self>, id: RunId) -> Result<RefreshStatus, Problem> {
        let turn = self.handing_over.lock().await;
        if let Some(machine) = self.machine_for(&id).await? {
            self.cancel_in(&machine, &id).await?;
        }
        drop(turn);
        self.status(&id, Duration::ZERO).await
    }

    /// The others for which its work goes on. It stops once they are all cancelled.
    pub async fn sharers(&self, id: &RunId) -> Result<Vec<RunId>, Problem> {
        let Some(machine) = self.machine_for(id).await? else { return Ok(Vec::new()) };
        let working = machine.durable.borrow();
        let others = working.wanted_by().filter(|it| *it != id && working.outlasts(id));
        Ok(others.cloned().collect())
    }

    /// The one that does its work, unless that has ended.
    async fn machine_for(&self, id: &RunId) -> Result<Option<Arc<Machine>>, Problem> {
        let mut working = self.get(id).await?;
        while let Some(heir) = working.status().continued_by.clone() {
            working = self.get(&heir).await?;
        }
        Ok(self.machine(&working.status().run))
    }

    /// If this `machine` goes on for others, the refresh is shown as cancelled by the same write.
    async fn cancel_in(&self, machine: &Machine, id: &RunId) -> Result<(), Problem> {
        let mut working = machine.edit().await;
        let (shown, own_machine) = (self.status(id, Duration::ZERO).await?, self.machine(id));
        let (mut edits, mut changes) = (Vec::new(), Vec::new());
        if working.next.outlasts(id) && !shown.state.has_ended() {
            if working.next.status().run == *id {
                working.next.withdraw(shown, now().wall);
            } else if let Some(own) = &own_machine {
                let mut own = own.edit().await;
                own.next.withdraw(shown, now().wall);
                edits.push(own);
            } else {
                let mut own = self.get(id).await?;
                own.withdraw(shown, now().wall);
                changes.push(own.save_again());
            }
        }
        working.next.cancel_for(id);
        edits.push(working);
        self.commit(edits, changes).await
    }

    /// Some of the refreshes that are left to cancel, for each cancelled one that still works.
    pub(super) fn keeping_cancelled_ones_at_work(&self) -> Vec<RunId> {
        let mut ids = Vec::new();
        for machine in self.unfinished.lock().values() {
            let refresh = machine.durable.borrow();
            if refresh.withdrawn().is_some() {
                ids.extend(refresh.wanted_by().take(ENDED_LISTED).cloned());
            }
        }
        ids
    }

    pub(super) async fn hand_over(&self, machine: &Machine) -> Result<(), Problem> {
        if !machine.durable.borrow().is_standing_by() {
            return Ok(());
        }
        let _turn = self.handing_over.lock().await;
        let own = machine.durable.borrow().clone();
        let Some(heir) = self.heir(&own).filter(|_| own.is_standing_by()) else { return Ok(()) };
        let (mut heir, mut own) = (heir.edit().await, machine.edit().await);
        if heir.next.take_over(&own.next) {
            own.next.hand_over(heir.next.status().run.clone());
        }
        self.commit(vec![heir, own], Vec::new()).await
    }

    /// The earliest of those that can take over from this one.
    pub(super) fn heir(&self, refresh: &Refresh) -> Option<Arc<Machine>> {
        let all = self.unfinished.lock();
        let heirs = all.values().filter(|it| it.durable.borrow().can_take_over(refresh));
        heirs.min_by_key(|it| it.durable.borrow().status().submitted_at).cloned()
    }

    async fn get(&self, id: &RunId) -> Result<Refresh, Problem> {
        self.find(id)
            .await?
            .ok_or_else(|| Problem::not_found(format!("there is no refresh `{id}`")))
    }
}
