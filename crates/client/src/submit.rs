//! The one way in which runs, refreshes, applies and switches are started.
//!
//! A place in the order is reserved first, so however late the request arrives, it overwrites no run
//! that is submitted after this has returned or been dropped. A refusal holds for the user's earlier
//! submits under this ID too, which may be on their way.

use rebundle_model::api::apply::{ApplyRequest, ApplyStatus};
use rebundle_model::api::nodes::Role;
use rebundle_model::api::refresh::{RefreshRequest, RefreshStatus};
use rebundle_model::api::reservations::Withdrawal;
use rebundle_model::api::runs::{RunStatus, Submit};
use rebundle_model::api::stages::SwitchRequest;
use rebundle_model::{ProblemKind, RunId, RunSeq};
use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::service::{Effect, Request};
use crate::{Client, Error, READING, Result};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Run,
    Refresh,
    Apply { models: usize },
    Switch,
}

/// Each attaches if the ID has this body already.
impl Client {
    pub async fn submit(&self, run: &RunId, submit: &Submit) -> Result<RunStatus> {
        self.start(Kind::Run, run, submit).await
    }

    pub async fn refresh(&self, id: &RunId, request: &RefreshRequest) -> Result<RefreshStatus> {
        self.start(Kind::Refresh, id, request).await
    }

    pub async fn apply(&self, id: &RunId, request: &ApplyRequest) -> Result<ApplyStatus> {
        self.start(Kind::Apply { models: request.models.len() }, id, request).await
    }

    /// Starts the publish or the restore of a stage, which is then followed as an apply.
    pub async fn switch(&self, id: &RunId, request: &SwitchRequest) -> Result<ApplyStatus> {
        self.start(Kind::Switch, id, request).await
    }

    async fn start<T: DeserializeOwned>(
        &self,
        kind: Kind,
        id: &RunId,
        body: &impl Serialize,
    ) -> Result<T> {
        let (collection, query) = match kind {
            Kind::Run => ("runs", String::new()),
            Kind::Refresh => ("refreshes", String::new()),
            Kind::Apply { models } => ("applies", format!("?models={models}")),
            Kind::Switch => ("switches", String::new()),
        };
        let reserve =
            Request::new(Method::POST, format!("reservations/{id}{query}"), Effect::Reads);
        let RunSeq(seq) = self.catalog(reserve).await?;
        let put = || {
            let path = format!("{collection}/{id}?seq={seq}");
            Request::new(Method::PUT, path, Effect::Idempotent).json(body).taking(READING)
        };
        let refusal = match self.scheduler(put()).await {
            Err(Error::Refused(refusal)) => refusal,
            outcome => return outcome,
        };
        match self.withdraw(kind, id, seq).await {
            Ok(Withdrawal { withdrawn: true }) => Err(refusal.into()),
            // The ID is taken by now, perhaps by an earlier try. Only a comparison can tell.
            Ok(Withdrawal { withdrawn: false }) => match self.scheduler(put().in_doubt()).await {
                Err(Error::Refused(busy)) if busy.kind == ProblemKind::Overloaded => {
                    let cause = format!("`{id}` exists, and may be this one: {busy}");
                    Err(Error::Unknown { role: Role::Scheduler, cause })
                }
                outcome => outcome,
            },
            Err(error) => Err(Error::Unknown {
                role: Role::Catalog,
                cause: format!("the submit was refused ({refusal}), but not withdrawn: {error}"),
            }),
        }
    }

    /// The user's submits under this ID, up to that `seq`, unless one has been accepted.
    async fn withdraw(&self, kind: Kind, id: &RunId, seq: u64) -> Result<Withdrawal> {
        let path = format!("reservations/{id}?seq={seq}&own=true");
        let withdrawal = self.catalog(Request::new(Method::DELETE, path, Effect::Idempotent));
        let withdrawal: Withdrawal = withdrawal.await?;
        if kind == Kind::Run || !withdrawal.withdrawn {
            return Ok(withdrawal);
        }
        // The catalog accepts only runs. The scheduler accepts the others.
        match self.refresh_status(id, 0).await {
            Err(Error::Refused(it)) if it.kind == ProblemKind::NotFound => Ok(withdrawal),
            found => found.map(|_| Withdrawal { withdrawn: false }),
        }
    }
}
