//! The runs of a refresh pass the checks and guards of any other.

use rebundle_model::refresh::{Amendment, Pass, PlanQuestion, RefreshPlan};
use rebundle_model::{Problem, RunId};
use rebundle_node::link::{AMENDMENTS_PATH, REFRESHES_PATH};
use rebundle_scheduler_core::refresh::{PreparedPass, Refresh};
use rebundle_scheduler_core::{Submission, Submitted};

use super::Submitter;

impl Submitter {
    pub async fn plan_refresh(&self, question: &PlanQuestion) -> Result<RefreshPlan, Problem> {
        self.targets.ask(REFRESHES_PATH, question).await
    }

    pub async fn amend(&self, amendment: &Amendment) -> Result<(), Problem> {
        self.targets.ask(AMENDMENTS_PATH, amendment).await
    }

    pub async fn check_pass(
        &self,
        refresh: &Refresh,
        run: &RunId,
        pass: Pass,
    ) -> Result<Submission, Problem> {
        let (PlanQuestion { request, at, .. }, user) = (refresh.question(), &refresh.status().user);
        let applicant = user.clone();
        self.core.query(move |core, _| core.admits(&applicant)).await??;
        let runs = self.runs.specs(pass.steps.iter().map(|it| it.run.clone()).collect()).await?;
        let pass = PreparedPass::new(pass, &runs, request.allow_shrink, *at)?;
        let examined = self.examine(user, &pass.request, Some(&pass), *at, 0).await?;
        let work = Submitted::Pass(examined.into_run(pass.request.clone()), Box::new(pass));
        Ok(Submission { run: run.clone(), seq: None, user: user.clone(), submitted_at: *at, work })
    }
}
