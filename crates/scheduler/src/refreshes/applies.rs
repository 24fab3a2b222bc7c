//! Accepts applies, and does for them what the [driver](super) of refreshes does not.

use std::sync::Arc;

use futures::{StreamExt, stream};
use rebundle_model::api::apply::ApplyRequest;
use rebundle_model::api::refresh::RefreshRequest;
use rebundle_model::api::runs::FunctionRun;
use rebundle_model::project::{Places, Seating};
use rebundle_model::refresh::PlanQuestion;
use rebundle_model::{Problem, ProblemKind};
use rebundle_node::now;
use rebundle_node::users::Bearer;
use rebundle_scheduler_core::refresh::Refresh;
use rebundle_scheduler_core::refresh::project::{self, Project};
use sha2::{Digest, Sha256};

use super::{Machine, Refreshes, SUBMITS_AT_ONCE, name_the_command};
use crate::BindChecks;
use crate::submit::Started;

impl Refreshes {
    /// Returns once it has its place in the order. Not to be dropped half way.
    pub async fn apply(
        self: Arc<Self>,
        places: Places,
        (bearer, mut question): (Bearer, PlanQuestion),
        request: ApplyRequest,
        bind_checks: BindChecks,
    ) -> Result<(), Problem> {
        let (Places { apply: id, user, seq, .. }, submitter) = (&places, self.submitter.clone());
        let _turn = submitter.turns().take(id).await;
        let json = serde_json::to_vec(&request).expect("its maps have text keys");
        let fingerprint = const_hex::encode(Sha256::digest(json));
        let is_same =
            |known: &Refresh| known.project().is_some_and(|it| it.fingerprint == fingerprint);
        if self.known(id, user, is_same).await?.is_none() {
            submitter.require_places(&places).await?;
            let may_write = |it: &_| question.may_write(it);
            let survey = submitter.survey(user, &request, &may_write, bind_checks);
            let (models, functions) = survey.await?.into_models();
            bearer.caller().await?;
            let _accepting = self.accepting.take(id).await;
            submitter.require_places(&places).await?;
            question.request =
                RefreshRequest { allow_shrink: request.allow_shrink, ..question.request };
            (question.at, question.after) = (now().wall, Some(*seq));
            let project = Project { fingerprint, seq: *seq, models, is_placed: false };
            let refresh = Refresh::of_project(id.clone(), user.clone(), question, project);
            let functions = functions.iter().map(|it| project::save_function(id, it));
            self.state.commit(functions.chain(refresh.save()).collect()).await?;
            tracing::info!(run = %id, %user, "accepted an apply");
            self.drive(refresh);
        }
        if let Some(mut changes) = self.machine(id).map(|it| it.durable.subscribe()) {
            drop(changes.wait_for(|it| it.placing().is_none() || it.is_stopping()).await);
        }
        Ok(())
    }

    /// It is recorded first, so that it cannot supersede an earlier apply and then be lost itself.
    pub(super) async fn place(&self, machine: &Machine) -> Result<(), Problem> {
        let refresh = machine.durable.borrow().clone();
        let Some(placing) = refresh.placing().filter(|_| !refresh.is_stopping()) else {
            return Ok(());
        };
        let moved = self.submitter.place(&placing).await?;
        self.change(machine, |it| it.place(&moved)).await
    }

    pub(super) async fn start_models(
        &self,
        machine: &Machine,
        starts: Vec<Seating>,
    ) -> Result<(), Problem> {
        let apply = &machine.durable.borrow().status().run.clone();
        let each = stream::iter(starts).map(|seating| async move {
            // A submit that has begun is seen through, or its run could be accepted after the apply has ended.
            if machine.durable.borrow().is_stopping() {
                return None;
            }
            let start = async {
                let key = project::function_key(apply, &seating.table);
                let stored = self.state.get(&key).await?.unwrap_or_default();
                let request: FunctionRun = serde_json::from_slice(&stored)
                    .map_err(|error| self.state.undecodable(format!("{key}: {error}")))?;
                self.submitter.start_model(&seating, &request).await
            };
            let outcome = start.await.map_err(|it| machine.judge_model(&seating, it));
            Some((seating.run, outcome))
        });
        let outcomes: Vec<_> = each.buffer_unordered(SUBMITS_AT_ONCE).collect().await;
        let note = |refresh: &mut Refresh| {
            for (run, outcome) in outcomes.into_iter().flatten() {
                match outcome {
                    Ok(Started::Accepted) => {}
                    Ok(Started::Superseded { has_table }) => refresh.pass_over(&run, has_table),
                    Err(problem) => refresh.refuse(&run, problem),
                }
            }
        };
        self.change(machine, note).await
    }
}

impl Machine {
    /// A run that has begun to write a source since the plan makes a refusal that the next plan waits out.
    /// So one counts only when it comes again.
    fn judge_model(&self, Seating { run, .. }: &Seating, problem: Problem) -> Problem {
        tracing::info!(%run, problem = problem.message, "did not accept a model's run");
        match self.refusals.lock().insert(run.clone(), problem.clone()) {
            Some(last) if last == problem => name_the_command(problem),
            _ => Problem { kind: ProblemKind::Outdated, ..problem },
        }
    }
}
