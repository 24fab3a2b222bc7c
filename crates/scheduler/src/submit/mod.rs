//! From what an analyst sent to a run that the core can accept, or to a refusal.
//!
//! Nothing is written before the last step, so a refusal leaves no run, table or file behind. The
//! cheapest refusals come first.
//!
//! Until the run is open, its sources may be rewritten, replaced or collected. Whoever notices says
//! [`ProblemKind::Outdated`], and the check starts again from their new versions.

mod checker;
mod checks;
mod examine;
mod limits;
mod passes;
mod project;
mod row_order;
mod sample;
mod stages;
mod target;
mod unique;
mod whole;

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rebundle_catalog_core::columns;
use rebundle_model::api::repair::Repair;
use rebundle_model::api::runs::{DryRun, FunctionRun, RunStatus, Submit};
use rebundle_model::plan::Splitting;
use rebundle_model::schema::{Column, Columns};
use rebundle_model::table::TablePin;
use rebundle_model::{BundleSet, Problem, ProblemKind, RunId, RunSeq, TableName, UserName};
use rebundle_node::http::BodyCredit;
use rebundle_node::users::Bearer;
use rebundle_node::{FairSemaphore, Turns, now};
use rebundle_scheduler_core::bundles;
use rebundle_scheduler_core::{CheckedRepair, Command, Submission, Submitted};

pub use self::checker::Checker;
use self::examine::Examined;
pub use self::limits::respell;
pub use self::project::{Rehearsal, Started};
pub use self::target::Targets;
use crate::driver::{Core, stopping};
use crate::listings::Listings;
use crate::runs::Runs;

const PREVIEW_ROWS: usize = 10;
/// Submits and dry runs that are being checked or wait to be, and one user's share. More are
/// refused for load.
const MAX_UNCHECKED: (u32, u32) = (2000, 500);
/// For one request, however often its sources change.
const MAX_CHECKS: usize = 8;
/// So that those outlast the time that a refresh takes to give way.
const CHECK_AGAIN_AFTER: Duration = Duration::from_millis(400);

pub struct Submitter {
    core: Core,
    runs: Runs,
    listings: Listings,
    targets: Targets,
    checker: Checker,
    unchecked: FairSemaphore,
    turns: Turns<RunId>,
    /// From the comparison of a run's unique hashes until it is accepted.
    keyed_tables: Turns<TableName>,
    /// The target of each submit whose check has had to start again, and each table that a stage is
    /// about to replace.
    overtaken: Mutex<Vec<Weak<TableName>>>,
}

impl Submitter {
    pub fn new(
        core: Core,
        runs: Runs,
        listings: Listings,
        targets: Targets,
        checker: Checker,
    ) -> Arc<Self> {
        let unchecked = FairSemaphore::new("checks", MAX_UNCHECKED.0, MAX_UNCHECKED.1);
        Arc::new(Self {
            core,
            runs,
            listings,
            targets,
            checker,
            unchecked,
            turns: Turns::default(),
            keyed_tables: Turns::default(),
            overtaken: Mutex::default(),
        })
    }

    /// Goes on if the client goes away, whose next try then attaches instead of starting over.
    pub async fn submit(
        self: Arc<Self>,
        run: RunId,
        seq: Option<RunSeq>,
        user: UserName,
        bearer: Bearer,
        submit: Submit,
        credit: BodyCredit,
    ) -> Result<RunStatus, Problem> {
        let task = tokio::spawn(async move {
            let _credit = credit;
            // Otherwise a retry could be told "refused, nothing left behind" while the first try
            // goes on to be accepted.
            let _turn = self.turns.take(&run).await;
            let target = match &submit {
                Submit::Function(request) if !request.diff => Some(Arc::new(request.into.clone())),
                _ => None,
            };
            let outcome = until_current(|| async {
                let outcome = self.attach_or_start(&run, seq, &user, &bearer, submit.clone()).await;
                self.note_if_overtaken(outcome, target.as_ref())
            })
            .await;
            match &outcome {
                Ok(status) => {
                    tracing::info!(%run, %user, table = %status.table, "accepted a submit")
                }
                // Quoted, since it may hold lines that the function wrote.
                Err(Problem { message, .. }) => {
                    tracing::info!(%run, %user, problem = message, "did not accept a submit")
                }
            }
            outcome
        });
        task.await.map_err(stopping)?
    }

    /// The note lasts as long as the `target` is kept.
    fn note_if_overtaken<T>(
        &self,
        outcome: Result<T, Problem>,
        target: Option<&Arc<TableName>>,
    ) -> Result<T, Problem> {
        if outcome.as_ref().is_err_and(|it| it.kind == ProblemKind::Outdated) {
            let mut all = self.overtaken.lock();
            all.retain(|it| it.strong_count() > 0);
            all.extend(target.map(Arc::downgrade));
        }
        outcome
    }

    /// The tables that refreshes are to leave alone until a user's submit has been checked.
    pub fn awaited_tables(&self) -> BTreeSet<TableName> {
        self.overtaken.lock().iter().filter_map(Weak::upgrade).map(|it| (*it).clone()).collect()
    }

    pub async fn dry_run(&self, user: &UserName, request: &FunctionRun) -> Result<DryRun, Problem> {
        limits::check_request(request)?;
        let examine = || async {
            let mut examined = self.examine(user, request, None, now().wall, PREVIEW_ROWS).await?;
            self.keep_run_unique(user, request, None, &mut examined).await?;
            Ok(examined)
        };
        let Examined { unproven, described, listings, chosen, block_column, checked, .. } =
            until_current(examine).await?;
        // What the catalog would refuse when the run opened.
        columns::check(&checked.columns, &block_column)?;
        if let Some(target) = &described.target {
            columns::same_block_column(&target.name, &target.block_column, &block_column)?;
            let theirs = target_columns(target)?;
            let mut ours = request.left_null(theirs.clone(), &checked.columns);
            ours.extend_from_slice(&checked.columns);
            columns::added(&target.name, &theirs, &ours, request.evolve_schema)?;
        }
        let files = listings.iter().flat_map(|listing| &listing.files);
        let is_staged = described.staging.is_some();
        let staged = described.sources.into_iter().filter(|_| is_staged);
        let bytes: u64 = files
            .filter(|file| is_staged || chosen.bundles.overlaps(file.blocks))
            .map(|file| file.bytes)
            .sum();
        let is_whole_table = described.staging.is_some_and(|it| it.makes_whole_table());
        Ok(DryRun {
            bundles: if is_whole_table { BundleSet::default() } else { chosen.bundles },
            skipped_gaps: chosen.skipped_gaps,
            unproven,
            bytes_to_read: (bytes as f64 * checked.read_share) as u64,
            read_whole: staged.chain(described.whole).map(|it| it.name).unique().collect(),
            splitting: checked.python.query.map_or(checked.splitting, |_| Splitting::Never),
            plan: checked.explain,
            columns: checked.columns,
            sample: checked.preview,
        })
    }

    async fn attach(&self, run: &RunId, submit: &Submit) -> Result<RunStatus, Problem> {
        let attach = |submit| self.core.call_on_run(Command::Attach { run: run.clone(), submit });
        match (attach(submit.clone()).await, submit) {
            // Before format 7, a redo also named the tables of a Python file's `SOURCE`.
            (Err(problem), Submit::Function(request))
                if problem.kind == ProblemKind::Conflict
                    && request.from.is_empty()
                    && let Some(redo) = &request.redo =>
            {
                let mut old = request.clone();
                old.from = self.runs.sources(&redo.run).await?;
                attach(Submit::Function(old)).await
            }
            (attached, _) => attached,
        }
    }

    async fn attach_or_start(
        &self,
        run: &RunId,
        seq: Option<RunSeq>,
        user: &UserName,
        bearer: &Bearer,
        submit: Submit,
    ) -> Result<RunStatus, Problem> {
        if let Submit::Function(request) = &submit {
            limits::check_request(request)?;
        }
        match self.attach(run, &submit).await {
            Err(problem) if problem.kind == ProblemKind::NotFound => {}
            attached => return attached,
        }
        let applicant = user.clone();
        self.core.query(move |core, _| core.admits(&applicant)).await??;

        if matches!(submit, Submit::Rollback(_) | Submit::Restore { .. }) {
            self.targets.check_undo(user, seq, &submit).await?;
        }
        let submitted_at = now().wall;
        let (mut _turn, mut advice) = (None, None);
        let work = match submit {
            Submit::Repair(request) => {
                Submitted::Repair(Box::new(self.plan_repair(user, request).await?))
            }
            Submit::Rollback(earlier) => Submitted::Rollback(earlier),
            Submit::Restore { table, to } => Submitted::Restore { table, to },
            Submit::Function(request) => {
                let mut examined = self.examine(user, &request, None, submitted_at, 0).await?;
                _turn = self.keep_run_unique(user, &request, None, &mut examined).await?;
                let notes = examined.pruned_note(&request).into_iter();
                advice =
                    notes.chain(examined.checked.python.advice.take()).reduce(|a, b| a + "\n" + &b);
                Submitted::Function(examined.into_run(request))
            }
        };
        bearer.caller().await?;
        let submission =
            Submission { run: run.clone(), seq, user: user.clone(), submitted_at, work };
        let status = self.core.call_on_run(Command::Submit(Box::new(submission))).await?;
        Ok(RunStatus { advice, ..status })
    }

    async fn plan_repair(
        &self,
        user: &UserName,
        request: Repair,
    ) -> Result<CheckedRepair, Problem> {
        bundles::check_bounds(&request.blocks, false)?;
        let plan = self.targets.plan_repair(&request).await?;
        let runs =
            self.runs.specs(plan.steps.iter().map(|step| step.run.clone()).collect()).await?;
        let mut repair = CheckedRepair::new(request, plan, &runs)?;
        if let Some(mut question) = repair.question_of_stages() {
            let listed = question.tables.iter().map(|pin| self.listings.after(pin, 0));
            question.rows = try_join_all(listed).await?.into_iter().map(|it| it.1).collect();
            repair.cut_anew(self.checker.footprints(user, question).await??.stages);
        }
        let listings =
            try_join_all(repair.sources().iter().map(|pin| self.listings.of(pin))).await?;
        limits::check_leases(listings.iter().flat_map(|it| &it.files), repair.bundles())?;
        Ok(repair)
    }
}

/// Repeats a check whose sources changed under it, which is no fault of the request.
async fn until_current<T, F>(check: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    let is_outdated = |problem: &Problem| problem.kind == ProblemKind::Outdated;
    let soon = ConstantBuilder::new().with_delay(CHECK_AGAIN_AFTER).with_max_times(MAX_CHECKS - 1);
    let checks = check.retry(soon).when(is_outdated);
    let outcome = checks.notify(|problem, _| tracing::info!(%problem, "checking again")).await;
    outcome.map_err(|problem| {
        if !is_outdated(&problem) {
            return problem;
        }
        Problem::new(ProblemKind::Overloaded, format!("{problem}, {MAX_CHECKS} times in a row"))
            .hint(
                "nothing was started; submit it again when that source is at rest. If nothing is \
             writing it, `rebundle verify TABLE` names any lost files",
            )
    })
}

fn target_columns(target: &TablePin) -> Result<Vec<Column>, Problem> {
    match &target.columns {
        Columns::Target(columns) => Ok(columns.clone()),
        Columns::Imported(_) => Err(Problem::invalid(format!(
            "`{}` is an imported source, which no run can overwrite",
            target.name
        ))
        .hint("choose another name for `--into`")),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_source_that_never_rests_is_not_the_requests_fault() {
        let checks = Cell::new(0);
        let check = || async {
            checks.set(checks.get() + 1);
            Err::<(), _>(Problem::outdated(&"logs".parse().unwrap()))
        };
        let refusal = until_current(check).await.unwrap_err();
        assert_eq!((refusal.kind, checks.get()), (ProblemKind::Overloaded, MAX_CHECKS));
    }
}
