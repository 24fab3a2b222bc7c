//! `stale` and `refresh`.
//!
//! A refresh keeps no state: it is one ordinary run for each table, planned from what the catalog
//! shows when that table's turn comes. So it can be interrupted anywhere, and repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use rebundle_client::{Client, Error};
use rebundle_model::api::runs::{
    BlockBounds, FunctionRun, Repeat, RunState, RunStatus, StatusQuery, Submit,
};
use rebundle_model::api::stale::{Cause, Dependent, RefreshPlan, RefreshQuery, Stale};
use rebundle_model::schema::Columns;
use rebundle_model::{BundleSet, ProblemKind, RunId, RunSeq, TableName, list_ranges};
use serde::Serialize;

use super::follow::{self, FollowArgs};
use super::submit::new_id;
use crate::exit::{Code, Exit};
use crate::global::Global;
use crate::output::{self, counted, note, print_json};

const ACCEPTANCE_LOOKS: u32 = 240;
const ACCEPTANCE_PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  rebundle refresh swaps
  rebundle import logs today/ --append && rebundle refresh logs --downstream")]
pub struct RefreshArgs {
    /// A target or, with `--downstream`, a source or a lookup
    table: TableName,
    /// Go on through the tables that are made from it, in order
    #[arg(long)]
    downstream: bool,
    /// Also redo the bundles whose lookups have only grown since
    #[arg(long)]
    lookups: bool,
    /// Accept gaps in the sources, and leave those bundles alone
    #[arg(long)]
    skip_gaps: bool,
    /// Let each run lose nine tenths of the rows in its blocks, or more
    #[arg(long)]
    allow_shrink: bool,
    #[command(flatten)]
    follow: FollowArgs,
}

/// What became of one table.
#[derive(Serialize)]
struct Refreshed {
    table: TableName,
    run: Option<RunStatus>,
    error: Option<String>,
}

pub async fn stale(global: &Global, table: Option<TableName>) -> anyhow::Result<()> {
    let stale = global.client()?.stale(table.as_ref()).await?;
    if stale.is_empty() && !global.json {
        note("Nothing is stale");
        return Ok(());
    }
    let row = |it: &Stale| [it.table.to_string(), it.blocks.to_string(), it.reason.clone()];
    global.show(&stale, |stale| output::table(["TABLE", "BLOCKS", "REASON"], stale.iter().map(row)))
}

pub async fn refresh(global: &Global, args: RefreshArgs) -> anyhow::Result<()> {
    let refresh = Refresh { global, client: global.client()?, args };
    tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => {
            let hint = "repeat the command to go on from there";
            Err(Exit::new(Code::Interrupted, "Stopped. A run that has started goes on.", hint).into())
        }
        result = refresh.all() => result,
    }
}

struct Refresh<'a> {
    global: &'a Global,
    client: Client,
    args: RefreshArgs,
}

impl Refresh<'_> {
    async fn all(&self) -> anyhow::Result<()> {
        let (mut results, mut failures) = (Vec::<Refreshed>::new(), Vec::new());
        let mut unfit = Vec::new();
        for (Dependent { table, reads, .. }, place) in self.reserve().await? {
            let mut result = Refreshed { table: table.clone(), run: None, error: None };
            if let Some(input) = reads.iter().find(|input| unfit.contains(*input)) {
                let error = format!("left alone, since `{input}` could not be refreshed");
                note(format_args!("{table}: {error}"));
                result.error = Some(error);
                unfit.push(table);
            } else if let Err(failure) = self.one(&table, place, &mut result.run).await {
                if failure.code == Code::Unknown {
                    let hint = "repeat this command once the cluster answers";
                    return Err(Exit::new(Code::Unknown, failure.message, hint).into());
                }
                // Its readers would be refused, or be made from rows that are about to change.
                if result.run.as_ref().is_some_and(|run| run.state != RunState::Done) {
                    unfit.push(table);
                }
                result.error = Some(failure.message.clone());
                failures.push((result.table.clone(), failure));
            }
            results.push(result);
        }
        if self.global.json {
            print_json(&results)?;
        }
        let has_run = results.iter().any(|result| result.run.is_some());
        if !has_run && failures.is_empty() {
            note("Nothing to refresh");
        }
        Ok(conclude(failures, has_run)?)
    }

    /// The tables in order, each with its run's place among runs. All are taken now, so that a fix
    /// which is submitted from here on is the newer run.
    async fn reserve(&self) -> anyhow::Result<Vec<(Dependent, (RunId, RunSeq))>> {
        let mut tables = self.client.downstream(&self.args.table).await?;
        if !self.args.downstream {
            tables.truncate(1);
        }
        let mut places = Vec::new();
        for dependent in tables {
            let table = &dependent.table;
            if dependent.writable || *table == self.args.table {
                let id = new_id(&format!("refresh-{}", table.name()));
                let seq = self.client.reserve(&id).await?;
                places.push((dependent, (id, seq)));
            } else {
                note(format_args!("{table}: left alone, since you may not write it"));
            }
        }
        Ok(places)
    }

    async fn one(
        &self,
        table: &TableName,
        (id, seq): (RunId, RunSeq),
        run: &mut Option<RunStatus>,
    ) -> Result<(), Exit> {
        let mut plan = self.plan_at_rest(table).await?;
        if let Some(function) = plan.function.as_ref().filter(|_| !plan.bundles.is_empty()) {
            self.refuse_to_finish_a_cancelled_run(function, &plan).await?;
            let submit = Submit::Function(self.request(table, function, &plan).await?);
            let status = self.client.submit_reserved(&id, seq, &submit).await?;
            note(format_args!("Run {id}: {} into {table}", counted(status.counts.total, "bundle")));
            describe_work(&plan);
            let status = run.insert(self.follow(status).await?);
            follow::conclude(status)?;
            if status.counts.superseded > 0 {
                note(format_args!("`rebundle stale {table}` shows if the newer run left any"));
            }
        }
        if plan.function.is_none() && plan.stale.is_empty() && !self.args.downstream {
            note(format_args!("{table} has no function; `--downstream` refreshes its readers"));
        }
        self.describe_rest(table, &plan);
        plan.obstacle.take().map_or(Ok(()), |obstacle| Err(Exit::from(&obstacle)))
    }

    /// Waits for whoever is writing the table or its inputs, such as an interrupted refresh.
    async fn plan_at_rest(&self, table: &TableName) -> rebundle_client::Result<RefreshPlan> {
        let query = RefreshQuery { lookups: self.args.lookups, skip_gaps: self.args.skip_gaps };
        let mut ended = Vec::new();
        loop {
            let plan = self.client.refresh_plan(table, query).await?;
            // One that has ended since the plan was made has outdated it too.
            let unseen: Vec<_> = plan.writers.iter().filter(|run| !ended.contains(*run)).collect();
            if unseen.is_empty() {
                return Ok(plan);
            }
            for run in unseen {
                let status = self.once_accepted(run).await?;
                if !status.state.has_ended() {
                    note(format_args!("Waiting for run {run}, which is writing {}", status.table));
                    self.follow(status).await?;
                }
                ended.push(run.clone());
            }
        }
    }

    /// The catalog knows a run a moment before the scheduler shows it.
    async fn once_accepted(&self, run: &RunId) -> rebundle_client::Result<RunStatus> {
        for _ in 0..ACCEPTANCE_LOOKS {
            match self.client.status(run, StatusQuery::default()).await {
                Err(Error::Refused(problem)) if problem.kind == ProblemKind::NotFound => {}
                status => return status,
            }
            tokio::time::sleep(ACCEPTANCE_PAUSE).await;
        }
        self.client.status(run, StatusQuery::default()).await
    }

    async fn follow(&self, status: RunStatus) -> rebundle_client::Result<RunStatus> {
        follow::follow(self.global, self.client.clone(), status, &self.args.follow).await
    }

    /// It may have been cancelled because it was wrong.
    async fn refuse_to_finish_a_cancelled_run(
        &self,
        run: &RunId,
        plan: &RefreshPlan,
    ) -> Result<(), Exit> {
        let status = self.client.status(run, StatusQuery::default()).await?;
        let is_mixed = plan.stale.iter().any(|it| it.cause == Cause::HalfRewritten);
        if status.state != RunState::Cancelled || !is_mixed {
            return Ok(());
        }
        let message =
            format!("the latest function of `{}` is that of the cancelled run {run}", status.table);
        let finish = if status.resumable { "resume" } else { "redo" };
        let hint =
            format!("`rebundle {finish} {run}` if it is right, else `rebundle rollback {run}`");
        Err(Exit::new(Code::Invalid, message, hint))
    }

    async fn request(
        &self,
        table: &TableName,
        function: &RunId,
        plan: &RefreshPlan,
    ) -> rebundle_client::Result<FunctionRun> {
        let client = &self.client;
        let (earlier, made, tables) =
            tokio::try_join!(client.function(function), client.columns(function), client.tables())?;
        // A run that added columns leaves them behind when it is rolled back.
        let mut added = Vec::new();
        for summary in tables.into_iter().filter(|it| it.pin.name == *table) {
            let Columns::Target(columns) = summary.pin.columns else { continue };
            added.extend(columns.into_iter().map(|column| column.name));
        }
        added.retain(|name| made.iter().all(|column| column.name != *name));
        let blocks = plan.bundles.ranges().iter();
        Ok(FunctionRun {
            into: table.clone(),
            blocks: blocks
                .map(|it| BlockBounds { start: Some(it.start), end: Some(it.end) })
                .collect(),
            skip_gaps: self.args.skip_gaps,
            allow_shrink: self.args.allow_shrink || plan.allow_shrink,
            priority: plan.priority,
            null_if_missing: added,
            repeats: Some(Repeat::Refresh(function.clone()).into()),
            ..earlier
        })
    }

    /// Says what is stale, and has been left so for a reason that is no error.
    fn describe_rest(&self, table: &TableName, plan: &RefreshPlan) {
        if !plan.waiting.is_empty() {
            let blocks = list_ranges(plan.waiting.ranges());
            note(format_args!("{table}: blocks {blocks} stay stale until its sources have them"));
        }
        let grown = plan.stale.iter().filter(|it| it.cause == Cause::LookupGrown);
        for (reason, bundles) in by_reason(grown).into_iter().filter(|_| !self.args.lookups) {
            note(format_args!(
                "{table}: {reason} since {} made. If its new rows could match theirs, \
                 `rebundle refresh {table} --lookups --downstream`",
                counted(bundles.len(), "bundle")
                    + if bundles.len() == 1 { " was" } else { " were" }
            ));
        }
    }
}

/// Says why the bundles are run, so that no rerun of a whole table comes unexplained.
fn describe_work(plan: &RefreshPlan) {
    let run = plan.stale.iter().filter(|it| plan.bundles.overlaps(it.blocks));
    for (reason, bundles) in by_reason(run) {
        note(format_args!("  blocks {}: {reason}", list_ranges(bundles.ranges())));
    }
}

fn by_reason<'a>(stale: impl Iterator<Item = &'a Stale>) -> Vec<(&'a str, BundleSet)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    stale.for_each(|it| groups.entry(it.reason.as_str()).or_default().push(it.blocks));
    groups.into_iter().map(|(reason, blocks)| (reason, BundleSet::covering(blocks))).collect()
}

/// Reports every table's failure, each with its hint.
fn conclude(failures: Vec<(TableName, Exit)>, has_run: bool) -> Result<(), Exit> {
    let Some((_, first)) = failures.first() else { return Ok(()) };
    // The other codes promise that nothing has changed.
    let code = if has_run { Code::Failed } else { first.code };
    let lines = |text: fn(&Exit) -> Option<&String>| {
        let line = |(table, failure): &(_, _)| Some(format!("{table}: {}", text(failure)?));
        let lines: Vec<_> = failures.iter().filter_map(line).collect();
        (!lines.is_empty()).then(|| lines.join("\n"))
    };
    let message = lines(|it| Some(&it.message)).unwrap_or_default();
    Err(Exit { code, message, hint: lines(|it| it.hint.as_ref()) })
}
