//! From what an analyst sent to a run that the core can accept, or to a refusal.
//!
//! Nothing is written before the last step, so a refusal leaves no run, table or file behind. The
//! cheapest refusals come first.
//!
//! Until the run is open, its sources may be rewritten, replaced or collected. Whoever notices says
//! [`ProblemKind::Outdated`], and the check starts again from their new versions.

mod checker;
mod checks;
mod limits;
mod passes;
mod sample;
mod stages;
mod target;
mod whole;

use std::sync::Arc;
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use futures::future::try_join_all;
use itertools::Itertools;
use rebundle_catalog_core::columns;
use rebundle_model::api::repair::Repair;
use rebundle_model::api::runs::{DryRun, FunctionRun, RunStatus, Submit};
use rebundle_model::census::Forecast;
use rebundle_model::chains::Clearance;
use rebundle_model::flow::Flow;
use rebundle_model::hash_keys::HashQuestion;
use rebundle_model::plan::{Function, Language, Splitting};
use rebundle_model::schema::{Column, Columns};
use rebundle_model::slot_link::{Check, Checked, FootprintQuestion, PythonFacts, QueryQuestion};
use rebundle_model::table::{Listing, NO_BLOCK_COLUMN, TablePin};
use rebundle_model::{
    BundleSet, DEFAULT_BLOCK_COLUMN, Problem, ProblemKind, RunId, RunSeq, TableId, UnixMillis,
    UserName,
};
use rebundle_node::http::BodyCredit;
use rebundle_node::users::Bearer;
use rebundle_node::{FairSemaphore, Turns, now};
use rebundle_scheduler_core::bundles::{self, Chosen};
use rebundle_scheduler_core::refresh::PreparedPass;
use rebundle_scheduler_core::stored::Staging;
use rebundle_scheduler_core::{
    CheckedRepair, CheckedRun, Command, Described, Submission, Submitted,
};
use sha2::{Digest, Sha256};
use uuid::Uuid;

pub use self::checker::Checker;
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

pub struct Submitter {
    core: Core,
    runs: Runs,
    listings: Listings,
    targets: Targets,
    checker: Checker,
    unchecked: FairSemaphore,
    turns: Turns<RunId>,
}

/// All that the check of one request found.
struct Examined {
    clearance: Option<Clearance>,
    kept_until: Option<u64>,
    described: Described,
    listings: Vec<Arc<Listing>>,
    chosen: Chosen,
    watched: BundleSet,
    block_column: String,
    checked: Checked,
    other_digests: Vec<String>,
}

impl Examined {
    fn into_run(self, request: FunctionRun) -> Box<CheckedRun> {
        let Examined {
            described,
            chosen,
            watched,
            clearance,
            kept_until,
            block_column,
            checked,
            other_digests,
            ..
        } = self;
        Box::new(CheckedRun {
            digest: digest(&request, &checked),
            other_digests,
            request,
            checked,
            described,
            bundles: chosen.bundles,
            skipped: chosen.skipped_gaps.len(),
            watched,
            clearance,
            kept_until,
            block_column,
            new_table: TableId(Uuid::new_v4()),
        })
    }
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
            let outcome =
                until_current(|| self.attach_or_start(&run, seq, &user, &bearer, submit.clone()))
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

    pub async fn dry_run(&self, user: &UserName, request: &FunctionRun) -> Result<DryRun, Problem> {
        limits::check_request(request)?;
        let Examined { described, listings, chosen, block_column, checked, .. } =
            until_current(|| self.examine(user, request, None, now().wall, PREVIEW_ROWS)).await?;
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
            bytes_to_read: (bytes as f64 * checked.read_share) as u64,
            read_whole: staged.chain(described.whole).map(|it| it.name).unique().collect(),
            splitting: checked.python.query.map_or(checked.splitting, |_| Splitting::Never),
            plan: checked.explain,
            columns: checked.columns,
            sample: checked.preview,
        })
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
        let attach = Command::Attach { run: run.clone(), submit: submit.clone() };
        match self.core.call_on_run(attach).await {
            Err(problem) if problem.kind == ProblemKind::NotFound => {}
            attached => return attached,
        }
        let applicant = user.clone();
        self.core.query(move |core, _| core.admits(&applicant)).await??;

        let submitted_at = now().wall;
        let work = match submit {
            Submit::Repair(request) => {
                Submitted::Repair(Box::new(self.plan_repair(request).await?))
            }
            Submit::Rollback(earlier) => Submitted::Rollback(earlier),
            Submit::Restore { table, to } => Submitted::Restore { table, to },
            Submit::Function(request) => {
                let examined = self.examine(user, &request, None, submitted_at, 0).await?;
                Submitted::Function(examined.into_run(request))
            }
        };
        bearer.caller().await?;
        let submission =
            Submission { run: run.clone(), seq, user: user.clone(), submitted_at, work };
        self.core.call_on_run(Command::Submit(Box::new(submission))).await
    }

    async fn plan_repair(&self, request: Repair) -> Result<CheckedRepair, Problem> {
        bundles::check_bounds(&request.blocks, false)?;
        let plan = self.targets.plan_repair(&request).await?;
        let runs =
            self.runs.specs(plan.steps.iter().map(|step| step.run.clone()).collect()).await?;
        let repair = CheckedRepair::new(request, plan, &runs)?;
        let listings =
            try_join_all(repair.sources().iter().map(|pin| self.listings.of(pin))).await?;
        limits::check_leases(listings.iter().flat_map(|it| &it.files), repair.bundles())?;
        Ok(repair)
    }

    async fn examine(
        &self,
        user: &UserName,
        request: &FunctionRun,
        pass: Option<&PreparedPass>,
        submitted_at: UnixMillis,
        preview_rows: usize,
    ) -> Result<Examined, Problem> {
        let place = self.unchecked.acquire_within(user, 1, Duration::ZERO).await;
        let _place = place.map_err(|_| {
            let (all, own) = MAX_UNCHECKED;
            let message = format!(
                "too many functions are waiting to be checked: {own} of one user's, or {all} in all"
            );
            Problem::new(ProblemKind::Overloaded, message).hint("try again in a minute")
        })?;
        let earlier_lock = match (&request.redo, request.function.language) {
            (Some(redo), Language::Python) => self.runs.lock(&redo.run, &request.function).await?,
            (None, _) | (_, Language::Sql) => None,
        };
        let sql = self.sql(user, &request.function, &earlier_lock).await?;
        let sources = match &sql {
            Some(sql) => {
                let read = self.checker.sources(user, sql).await?;
                let sources = limits::sql_sources(read, &request.from)?;
                limits::check_one_input(request)?;
                sources
            }
            None => limits::python_sources(request)?,
        };
        let other_digests =
            if pass.is_none() { self.other_digests(request).await? } else { Vec::new() };
        let mut described = self.core.describe(sources, request).await?;
        pass.iter().try_for_each(|it| it.pin(&mut described))?;
        request.own_checks().refuse_too_many()?;
        let checks = request.checks(&described.checks);
        checks.refuse_too_many()?;
        let target = described.target.as_ref();
        let mut target_columns = target.map(target_columns).transpose()?;
        // A Python function that gives no sample rows is taken to return just these.
        if let Some(columns) = &mut target_columns {
            columns.retain(|column| !request.null_if_missing.contains(&column.name));
            // Only the function can say which of its words are numbers.
            columns::keep_shared_numbers(columns, &[]);
        }
        let named = request.block_column.clone().or(target.map(|it| it.block_column.clone()));

        let (mut footprints, mut uncut) = (None, None);
        if let Some(sql) = sql.as_ref().filter(|_| !request.per_bundle) {
            let tables = &described.sources;
            let listings = try_join_all(tables.iter().map(|pin| self.listings.of(pin))).await?;
            let is_update = target.is_some_and(|target| tables.iter().any(|it| it.id == target.id));
            let question = FootprintQuestion {
                rows: listings.iter().map(|it| it.files.iter().map(|it| it.rows).sum()).collect(),
                may_stage: request.function.language == Language::Sql && !is_update,
                function: sql.clone(),
                tables: tables.clone(),
                block_column: named.as_deref().unwrap_or(DEFAULT_BLOCK_COLUMN).into(),
                submitted_at,
            };
            let may_stage = question.may_stage;
            let has_no_blocks =
                named.as_deref() == Some(NO_BLOCK_COLUMN) || tables.iter().all(|it| it.is_lookup());
            match self.checker.footprints(user, question).await? {
                Ok(found) => footprints = Some(found),
                // Without its stages, it would be judged as if it wrote bundles.
                Err(problem) if may_stage && has_no_blocks => Err(problem)?,
                // It waits for the check's turn, after the refusals of the sources.
                Err(problem) => uncut = may_stage.then_some(problem),
            }
        }
        let stages = footprints.as_ref().map(|it| it.stages.clone()).unwrap_or_default();
        let block_column = match named {
            // The check will say what is wrong with the query.
            Some(named) if sql.is_some() && !request.per_bundle && footprints.is_none() => named,
            named => stages::block_column(request, named.as_deref(), &stages)?,
        };
        whole::divide(
            &mut described,
            footprints,
            sql.as_ref().map_or(Language::Python, |it| it.language),
        )?;

        // The guards judge all that a pass reads, and the check only its first step.
        let (own_sources, own_whole) = (described.sources.len(), described.whole.len());
        pass.iter().for_each(|it| it.add_sources_of_updates(&mut described));

        let (pins, target) = (&described.sources, described.target.as_ref());
        let mut listings = try_join_all(pins.iter().map(|pin| self.listings.of(pin))).await?;
        let staging = stages::staging(stages.clone(), &listings)?;
        let read = staging.as_ref().map(|it| BundleSet::covering([it.read]));
        let is_whole_table = staging.as_ref().is_some_and(Staging::makes_whole_table);
        let coverages = listings.iter().map(|listing| listing.coverage()).collect_vec();
        let sources = pins.iter().map(|pin| &pin.name).zip(&coverages).collect_vec();
        let wanted =
            if is_whole_table { BundleSet::default() } else { bundles::wanted(request, &sources)? };
        let all = [&pins[..], &described.whole].concat();
        let (mut held, mut tables) = (Default::default(), (&[][..], &all[..]));
        if !is_whole_table {
            let relevant = target.filter(|_| bundles::needs_target(&request.blocks, &sources));
            held = self.targets.coverage(relevant).await?;
            // Stages read every source whole.
            tables = (pins, if read.is_some() { &all } else { &described.whole });
        }
        let mut chains =
            self.targets.check_chains(request, tables, wanted.clone(), (None, pass)).await?;
        Listing::extend_to(&mut listings, chains.kept_until);
        let entire = listings.iter().map(|listing| listing.coverage()).collect_vec();
        let mut order = (0..pins.len()).collect_vec();
        if pass.is_some() && stages.is_empty() {
            // What the others lack once they are cut to its end is the shortest one's gap.
            order.sort_by_key(|it| entire[*it].blocks.end());
            Listing::end_together(&mut listings);
        }
        if let Some(read) = &read {
            self.check_all_of(
                (request, pass),
                (pins, &described.whole),
                &listings,
                [read, &wanted],
                &chains.strangers,
            )
            .await?;
        }
        let coverages = listings.iter().map(|listing| listing.coverage()).collect_vec();
        let sources = order.iter().map(|it| (&pins[*it].name, &coverages[*it])).collect_vec();
        let kept_until = chains.kept_until;
        let held = rebundle_model::Coverage::without(&held, &chains.retracted);
        let choose = |shortfalls: &[_], forks: &[_]| match is_whole_table {
            true => Ok(Chosen::whole_table()),
            false => bundles::choose(request, &sources, &held, shortfalls, forks).map_err(|it| {
                if pass.is_some() {
                    bundles::advise_refresh(
                        it,
                        (pins, &entire),
                        (&held, &wanted),
                        shortfalls,
                        forks,
                    )
                } else {
                    it
                }
            }),
        };
        // Shortfalls may leave fewer, but they depend on the function's plan.
        let chosen = choose(&[], &chains.forks)?;
        let read = read.as_ref().unwrap_or(&chosen.bundles);
        limits::check_leases(listings.iter().flat_map(|listing| &listing.files), read)?;
        let (mut whole, written) = (Vec::new(), chosen.bundles.intersection(&wanted));
        for pin in &described.whole {
            let listing = self.listings.of(pin).await?;
            whole.push(whole::input(
                pin,
                &listing,
                (pins, &listings),
                &chains.strangers,
                &written,
            )?);
        }

        whole.truncate(own_whole);
        let check = Check {
            stages,
            function: request.function.clone(),
            sources: pins[..own_sources].to_vec(),
            whole,
            target: target_columns,
            block_column: block_column.clone(),
            submitted_at,
            per_bundle: request.per_bundle,
            checks,
            samples: sample::pick(read, &listings[..own_sources]),
            earlier_lock,
            preview_rows,
            sample_time: self.checker.sample_time,
        };
        tracing::info!(table = %request.into, "trying a function");
        // A check without stages would say only that the function reaches across bundles.
        let cause = |own: Problem| uncut.filter(|it| it.kind == own.kind).unwrap_or(own);
        let mut checked = self.checker.check(user, &check).await.map_err(cause)?;
        if let Some((pass, flow)) = pass.zip(checked.flow.as_ref()).filter(|_| staging.is_none()) {
            pass.refuse_new_meaning(flow, &described)?;
        }
        if let Some(pass) = pass.filter(|it| it.has_updates()) {
            let first = Flow::or_unknown(checked.flow.as_ref(), &checked.columns, own_sources);
            checked.flow = Some(pass.flow((&first, own_sources), &checked.columns, pins));
            checked.extends.clear();
        }
        let flow = Flow::or_unknown(checked.flow.as_ref(), &checked.columns, pins.len());
        let target = target.filter(|_| !is_whole_table);
        let Forecast { shortfalls, watched } =
            self.targets.shortfalls(target, tables, wanted.clone(), flow).await?;
        let mut chosen = choose(&shortfalls, &chains.forks)?;
        if chains.depends_on_plan() {
            let apart = target::apart(pins, checked.flow.as_ref());
            chains = self
                .targets
                .check_chains(request, tables, wanted.clone(), (Some((&checked, apart)), pass))
                .await?;
            chosen = choose(&shortfalls, &chains.forks)?;
        }
        if let Some(refusal) = chains.overwrite {
            return Err(refusal);
        }
        // Last, since it may have to wait for whole tables to be read.
        if let Some(function) = check.hashes(&checked) {
            let uses = self.checker.hash_use(user, &function).await?;
            let question = HashQuestion { user: user.clone(), function: function.into(), uses };
            if self.targets.check_hashes(&question).await? {
                checked.splitting = question.uses.splitting.in_task(checked.python.query.is_some());
            }
        }
        checks::refuse_uncheckable_keys(&self.targets, user, &check, &checked).await?;
        // A refresh may yet replace the bundles that one of its passes leaves.
        if let Some(target) = target.filter(|_| pass.is_none()) {
            let mut replaced = chosen.bundles.clone();
            // Such a run removes the later bundles that have only retracted blocks.
            if request.blocks.last().is_none_or(|it| it.end.is_none())
                && request.redo.is_none()
                && pins.iter().all(|it| it.id != target.id)
            {
                let removed = chains.retracted.bundles().difference(&held.blocks.bundles());
                replaced = replaced.union(&removed);
            }
            checks::refuse_hashes_of_other_bundles(
                &self.targets,
                user,
                &check,
                &checked.hashes,
                (target, &replaced),
            )
            .await?;
        }
        Ok(Examined {
            clearance: chains.clearance,
            kept_until,
            described: Described { staging: staging.map(Box::new), ..described },
            listings,
            chosen,
            watched,
            block_column,
            checked,
            other_digests,
        })
    }

    /// Stages read all of their sources, so nothing that is a gap anywhere can be skipped.
    async fn check_all_of(
        &self,
        (request, pass): (&FunctionRun, Option<&PreparedPass>),
        (sources, whole): (&[TablePin], &[TablePin]),
        listings: &[Arc<Listing>],
        [read, written]: [&BundleSet; 2],
        strangers: &[[TableId; 2]],
    ) -> Result<(), Problem> {
        for (pin, listing) in sources.iter().zip(listings) {
            whole::input(pin, listing, (sources, listings), strangers, written)?;
        }
        if sources.len() + whole.len() < 2 {
            return Ok(());
        }
        let chains = self
            .targets
            .check_chains(request, (sources, whole), read.clone(), (None, pass))
            .await?;
        chains.forks.first().map_or(Ok(()), |fork| Err(fork.refusal().hint(fork.way_on())))
    }

    /// Before 0.4.0, a Python run had no hash of its function alone.
    async fn other_digests(&self, request: &FunctionRun) -> Result<Vec<String>, Problem> {
        if request.redo.is_none() || request.function.language == Language::Sql {
            return Ok(Vec::new());
        }
        let mut digests = self.runs.single_hashes(&request.function).await?;
        digests.push(hash(request, None));
        Ok(digests)
    }

    /// The function itself, or a Python function's `SOURCE`.
    async fn sql(
        &self,
        user: &UserName,
        function: &Function,
        earlier_lock: &Option<String>,
    ) -> Result<Option<Function>, Problem> {
        match function.language {
            Language::Sql => Ok(Some(function.clone())),
            // The question loads the file, which most need not wait for twice.
            Language::Python if !function.text.contains("SOURCE") => Ok(None),
            Language::Python => {
                let (text, earlier_lock) = (function.text.clone(), earlier_lock.clone());
                let query = self.checker.query(user, QueryQuestion { text, earlier_lock }).await?;
                Ok(query.map(|query| function.with_sql(&query)))
            }
        }
    }
}

/// Repeats a check whose sources changed under it, which is no fault of the request.
async fn until_current<T, F>(check: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    let is_outdated = |problem: &Problem| problem.kind == ProblemKind::Outdated;
    let at_once = ConstantBuilder::new().with_delay(Duration::ZERO).with_max_times(MAX_CHECKS - 1);
    let checks = check.retry(at_once).when(is_outdated);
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

/// A function's lock changes with its sources and the release, so it also has a hash without that.
fn digest(request: &FunctionRun, checked: &Checked) -> String {
    let alone = hash(request, None);
    let PythonFacts { packages, query, .. } = &*checked.python;
    let pinned = packages.as_ref().map(|it| format!("{it}\n{}", query.as_deref().unwrap_or("")));
    let pinned = pinned.map_or(String::new(), |it| format!("+{}", hash(request, Some(&it))));
    match checked.lock.as_deref() {
        Some(lock) => format!("{}+{alone}{pinned}", hash(request, Some(lock))),
        None => alone,
    }
}

fn hash(request: &FunctionRun, lock: Option<&str>) -> String {
    let json = serde_json::to_vec(&(&request.function, lock)).expect("only strings");
    const_hex::encode(Sha256::digest(json))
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
