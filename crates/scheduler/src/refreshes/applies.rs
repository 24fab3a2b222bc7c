//! Accepts applies, and does for them what the [driver](super) of refreshes does not.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rebundle_model::api::apply::ApplyRequest;
use rebundle_model::api::runs::FunctionRun;
use rebundle_model::project::{Places, Seating, Stage};
use rebundle_model::refresh::PlanQuestion;
use rebundle_model::{Problem, ProblemKind, TableName};
use rebundle_node::users::Bearer;
use rebundle_node::{Caller, now};
use rebundle_scheduler_core::refresh::project::{self, Project, Review};
use rebundle_scheduler_core::refresh::{Refresh, lasts};
use serde::Serialize;
use sha2::{Digest, Sha256};
use tokio::time::sleep;

use super::{Machine, ROUND, Refreshes, SUBMITS_AT_ONCE, name_the_command, question_of};
use crate::BindChecks;
use crate::submit::{Rehearsal, Started};

pub(super) type Rehearsals = std::collections::BTreeMap<TableName, Rehearsal>;

impl Refreshes {
    /// Returns once it has its place in the order. Not to be dropped half way.
    pub async fn apply(
        self: Arc<Self>,
        places: Places,
        (bearer, caller): (Bearer, Caller),
        mut request: ApplyRequest,
        bind_checks: BindChecks,
    ) -> Result<(), Problem> {
        let (Places { apply: id, user, seq, .. }, submitter) = (&places, self.submitter.clone());
        let _turn = submitter.turns().take(id).await;
        let origin = request.origin.take();
        let fingerprint = fingerprint(&request);
        request.origin = origin;
        let is_same =
            |known: &Refresh| known.project().is_some_and(|it| it.fingerprint == fingerprint);
        if self.known(id, user, is_same).await?.is_none() {
            submitter.require_places(&places).await?;
            let survey = submitter.survey(&caller, &request, bind_checks).await?;
            let (models, functions) = survey.models();
            let mut question = question_of(caller);
            question.user_since = Some(bearer.user_since().await?);
            (question.request.allow_shrink, question.stage) = (request.allow_shrink, request.stage);
            let (seq, is_placed, switching, scope) = (*seq, false, None, survey.scope);
            let project = Project {
                fingerprint,
                seq,
                places: places.models,
                models,
                is_placed,
                switching,
                scope,
            };
            self.record(&places, question, project, (functions, survey.rehearsals)).await?;
        }
        if let Some(mut changes) = self.machine(id).map(|it| it.durable.subscribe()) {
            drop(changes.wait_for(|it| !it.is_unplaced()).await);
        }
        Ok(())
    }

    /// Unless it has been withdrawn.
    pub(super) async fn record(
        self: &Arc<Self>,
        places: &Places,
        mut question: PlanQuestion,
        project: Project,
        (functions, rehearsals): (Vec<FunctionRun>, Rehearsals),
    ) -> Result<(), Problem> {
        let Places { apply: id, user, seq, .. } = places;
        let _accepting = self.accepting.take(id).await;
        self.submitter.require_places(places).await?;
        (question.at, question.after) = (now().wall, Some(*seq));
        let refresh = Refresh::of_project(id.clone(), user.clone(), question, project);
        let functions = functions.iter().map(|it| project::save_function(id, it));
        let changes = functions.chain(refresh.save()).chain(refresh.save_as_last_switch());
        self.state.commit(changes.collect()).await?;
        tracing::info!(run = %id, %user, "accepted an apply");
        self.drive_with(refresh, rehearsals);
        Ok(())
    }

    /// It is recorded first, so that it cannot supersede an earlier apply and then be lost itself.
    pub(super) async fn place(&self, machine: &Machine) -> Result<(), Problem> {
        while machine.durable.borrow().is_unplaced() {
            let refresh = machine.durable.borrow().clone();
            let placed = async {
                if let Some(switching) = refresh.switching() {
                    match self.submitter.ask_about_stage("rest", &switching.switch).await? {
                        Some(versions) => {
                            self.change(machine, |it| it.place_switch(versions)).await?
                        }
                        None => sleep(ROUND).await,
                    }
                    return Ok(());
                }
                let moved = match refresh.stage_placing() {
                    Some(placing) => {
                        self.stop_earlier(&placing.stage).await?;
                        self.submitter.ask_about_stage("place", &placing).await?
                    }
                    None => {
                        self.submitter.place(&refresh.placing().expect("it is an apply")).await?
                    }
                };
                self.change(machine, |it| it.place(&moved)).await
            };
            if let Err(problem) = placed.await {
                self.change(machine, |it| it.refuse_place(problem)).await??;
            }
        }
        Ok(())
    }

    /// Whatever was sent to a stage before its new apply would only hold the tables that this drops.
    async fn stop_earlier(&self, Stage { name, apply, seq, .. }: &Stage) -> Result<(), Problem> {
        let is_earlier = |it: &Refresh| {
            it.stage() == Some(name)
                && it.project().is_some_and(|it| it.seq < *seq)
                && it.switching().is_none_or(|it| !it.is_asked)
        };
        for id in self.others(is_earlier) {
            if let Some(machine) = self.machine(&id) {
                let problem = Problem::conflict(format!(
                    "the later apply `{apply}` has taken over the stage `{name}`"
                ))
                .hint(format!("`rebundle wait {apply}` follows it"));
                self.change(&machine, |it| it.fail(problem)).await?;
            }
            self.until_ended(&id).await?;
        }
        Ok(())
    }

    pub(super) async fn start_models(
        &self,
        machine: &Machine,
        starts: Vec<Seating>,
    ) -> Result<(), Problem> {
        let imports = &machine.durable.borrow().question().imports.clone();
        let each = stream::iter(starts).map(|seating| async move {
            // A submit that has begun is seen through, or its run could be accepted after the apply has ended.
            if machine.durable.borrow().is_stopping() {
                return None;
            }
            let start = async {
                let staged = machine.durable.borrow().compared_with(&seating.table).cloned();
                if let Some(staged) = staged {
                    return self.start_comparison(machine, &seating, &staged).await;
                }
                let request = self.function(machine, &seating.table).await?;
                let rehearsal = machine.rehearsals.lock().remove(&seating.table);
                self.submitter.start_model(&seating, &request, rehearsal, imports).await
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

    async fn function(&self, machine: &Machine, model: &TableName) -> Result<FunctionRun, Problem> {
        let key = project::function_key(&machine.durable.borrow().status().run, model);
        let stored = self.state.get(&key).await?.unwrap_or_default();
        Ok(serde_json::from_slice(&stored)
            .map_err(|error| self.state.undecodable(format!("{key}: {error}")))?)
    }

    /// Looks at the tables of the models whose runs are done.
    pub(super) async fn review_models(&self, machine: &Machine) -> Result<(), Problem> {
        let ran = machine.durable.borrow().unreviewed();
        if ran.is_empty() {
            return Ok(());
        }
        let standings = &self.submitter.standings_of(&ran).await?;
        let each = stream::iter(ran).map(|seating| async move {
            let request = self.function(machine, &seating.table).await?;
            let standing = standings.get(&seating.table);
            match self.submitter.review_model(&seating, &request, standing).await {
                Err(problem) if lasts(&problem) => Ok((seating.run, Review::Differs(problem))),
                review => review.map(|it| (seating.run, it)),
            }
        });
        let reviews: Vec<_> = each.buffer_unordered(SUBMITS_AT_ONCE).try_collect().await?;
        let note =
            |it: &mut Refresh| reviews.into_iter().for_each(|(run, its)| it.review(&run, its));
        self.change(machine, note).await
    }

    /// False for an apply whose analyst has been revoked. It starts nothing more, and ends once its runs have.
    pub(super) async fn follow_rights(&self, machine: &Machine) -> Result<bool, Problem> {
        let (user, since) = {
            let refresh = machine.durable.borrow();
            if refresh.project().is_none() || refresh.is_stopping() {
                return Ok(true);
            }
            (refresh.status().user.clone(), refresh.question().user_since)
        };
        let problem = match self.node.refuse_if_revoked(&user, since).await {
            Err(problem) if problem.kind == ProblemKind::Forbidden => problem,
            outcome => return outcome.map(|()| true),
        };
        if machine.durable.borrow().awaited().is_empty() {
            self.change(machine, |it| it.fail(problem)).await?;
        }
        Ok(false)
    }

    async fn start_comparison(
        &self,
        machine: &Machine,
        seating: &Seating,
        staged: &TableName,
    ) -> Result<Started, Problem> {
        let (known, diff) = self.submitter.plan_comparison(&seating.table, staged).await?;
        self.change(machine, |it| {
            it.compare((&seating.run, &seating.table), known, diff.is_none())
        })
        .await?;
        if let Some(diff) = diff {
            self.submitter.start_comparison(seating, diff).await?;
        }
        Ok(Started::Accepted)
    }
}

pub(super) fn fingerprint(request: &impl Serialize) -> String {
    const_hex::encode(Sha256::digest(serde_json::to_vec(request).expect("its maps have text keys")))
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
