//! Accepts the publish or the restore of a stage, and has the catalog carry it out.

use std::sync::Arc;
use std::time::Duration;

use rebundle_model::api::runs::RunState;
use rebundle_model::api::stages::{StageState, SwitchRequest};
use rebundle_model::project::{Places, Stage, Switch, SwitchAttempt, Versions};
use rebundle_model::{Problem, ProblemKind, RunId};
use rebundle_node::users::Bearer;
use rebundle_node::{Caller, now};
use rebundle_scheduler_core::refresh::Refresh;
use rebundle_scheduler_core::refresh::project::Project;
use rebundle_scheduler_core::refresh::stage::last_switch_key;

use super::applies::fingerprint;
use super::{Machine, Refreshes, question_of};

impl Refreshes {
    /// Not to be dropped half way.
    pub async fn switch(
        self: Arc<Self>,
        places: Places,
        (bearer, caller): (Bearer, Caller),
        request: SwitchRequest,
    ) -> Result<(), Problem> {
        let (Places { apply: id, user, seq, .. }, submitter) = (&places, self.submitter.clone());
        let _turn = submitter.turns().take(id).await;
        let fingerprint = fingerprint(&request);
        let is_same =
            |known: &Refresh| known.project().is_some_and(|it| it.fingerprint == fingerprint);
        if self.known(id, user, is_same).await?.is_some() {
            return Ok(());
        }
        // A repeat under another ID waits for the first, and then finds nothing to do.
        let _stage = self.switching.take(&request.stage).await;
        for other in
            self.others(|it| it.stage() == Some(&request.stage) && it.switching().is_some())
        {
            self.until_ended(&other).await?;
        }
        let stage: Stage = submitter.ask_about_stage("find", &request.stage).await?;
        caller.require_stage(&stage.name)?;
        if let Some(name) = stage.tables.iter().map(|it| &it.table).find(|it| !caller.may_write(it))
        {
            return Err(Problem::new(
                ProblemKind::Forbidden,
                format!("`{user}` may not write `{name}`"),
            )
            .hint("a switch needs the right to write both the stage and production's tables"));
        }
        if request.to == StageState::Published && stage.state() == StageState::Staged {
            self.require_built(&stage).await?;
        }
        let mut question = question_of(caller);
        (question.stage, question.request.allow_shrink) =
            (Some(stage.name.clone()), request.allow_shrink);
        let switch = Switch { request, user: user.clone(), seq: *seq, apply: stage.apply.clone() };
        submitter.ask_about_stage::<Option<Versions>>("rest", &switch).await?;
        question.user_since = Some(bearer.user_since().await?);
        self.record(
            &places,
            question,
            Project::of_switch(fingerprint, switch, &stage),
            Default::default(),
        )
        .await
    }

    pub async fn last_switch(&self, apply: &RunId) -> Result<Option<RunId>, Problem> {
        let key = last_switch_key(apply);
        let Some(stored) = self.state.get(&key).await? else { return Ok(None) };
        Ok(serde_json::from_slice(&stored)
            .map_err(|error| self.state.undecodable(format!("{key}: {error}")))?)
    }

    async fn require_built(&self, Stage { name, apply, .. }: &Stage) -> Result<(), Problem> {
        let (what, hint) = match self.find(apply).await?.map(|it| it.status().state) {
            Some(RunState::Done) => return Ok(()),
            Some(RunState::Queued | RunState::Running) => {
                ("ended", format!("`rebundle wait {apply}`"))
            }
            _ => ("succeeded", format!("`rebundle apply PATH --stage {name}` again")),
        };
        Err(Problem::conflict(format!(
            "apply `{apply}`, the last to the stage `{name}`, has not {what}"
        ))
        .hint(format!("first {hint}")))
    }

    /// The unfinished ones that are `wanted`.
    pub(super) fn others(&self, wanted: impl Fn(&Refresh) -> bool) -> Vec<RunId> {
        let all = self.unfinished.lock();
        all.iter().filter(|it| wanted(&it.1.durable.borrow())).map(|it| it.0.clone()).collect()
    }

    pub(super) async fn until_ended(&self, id: &RunId) -> Result<(), Problem> {
        while !self.status(id, Duration::from_mins(1)).await?.state.has_ended() {}
        Ok(())
    }

    /// Whether it has asked the catalog, as it does once its stage has caught up.
    pub(super) async fn carry_out_switch(&self, machine: &Machine) -> Result<bool, Problem> {
        let Some(asked) = machine.durable.borrow().switching().filter(|it| it.is_asked).cloned()
        else {
            return Ok(false);
        };
        let attempt = SwitchAttempt {
            switch: asked.switch,
            versions: asked.versions,
            attempt: asked.attempt,
            user_since: machine.durable.borrow().question().user_since,
        };
        let answer = self.submitter.ask_about_stage("switch", &attempt).await;
        self.change(machine, |it| it.end_switch(now().wall, answer)).await?.map(|()| true)
    }
}
