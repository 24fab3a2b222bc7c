//! Checks a function's stages, and makes one of them ready to be called.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use futures::TryStreamExt;
use itertools::Itertools;
use rebundle_columnar::dense_type;
use rebundle_model::Problem;
use rebundle_model::plan::Splitting;
use rebundle_model::stages::{Cut, Stage};
use rebundle_model::table::TablePin;
use rebundle_sql::{any_node, problem};
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

use super::exchange::sent_schema;
use super::guards::has_guard;
use super::placing::Placing;
use super::windows::is_drawn;
use super::{StagePlan, cut};
use crate::batches::unpin;
use crate::sql::class::classify;
use crate::sql::function::{Executor, Planned, columns_read, plan_text};
use crate::sql::leaf::Routes;
use crate::sql::lower::as_planned;
use crate::sql::order::Order;
use crate::sql::table::SourceTable;
use crate::sql::whole::{PerBundle, Whole};
use crate::{Batches, Call, Fault, Function, Input, Route};

/// A function that has been cut.
pub struct Staged<'a> {
    planned: Planned,
    whole: &'a Whole,
    stages: Vec<StagePlan>,
    merges: BTreeMap<usize, LogicalPlan>,
}

/// A call's inputs are the stage's partials, and then its routes.
pub struct StageFunction {
    /// Where its routes may be cut.
    pub splitting: Splitting,
    /// Only the task that has bucket 0 runs it.
    pub is_single: bool,
    /// It sends on rows that follow from its tables and its plan alone, range by range.
    pub may_be_kept: bool,
    /// Stands for that plan, if the time of the submit may be a constant in it.
    pub timed_plan: Option<u64>,
    /// Its rows go to the jobs of their own bundles, and nowhere else.
    pub is_for_jobs: bool,
    merge: Option<Executor>,
    /// The columns of each stage that it reads.
    received: Vec<SchemaRef>,
    /// Likewise, how their rows were placed.
    placings: Vec<Placing>,
    /// With its columns as a partial holds them. None for the last stage.
    sent: Option<(Placing, SchemaRef)>,
    orders_rows: bool,
    routes: Vec<Route>,
    executor: Executor,
}

impl<'a> Staged<'a> {
    /// Takes a plan in which no source has been chosen to be read `whole`.
    pub fn new(planned: Planned, sources: &[TablePin], whole: &'a Whole) -> Result<Self, Problem> {
        let (stages, merges) = cut(&planned.plan, sources, whole.block_column(), &planned.session)?;
        Ok(Self { planned, whole, stages, merges })
    }

    pub fn stages(&self) -> Vec<Stage> {
        self.stages.iter().map(|it| it.stage.clone()).collect()
    }

    /// Plans every stage, and describes them. It reads nothing.
    pub async fn check(&self) -> Result<String, Problem> {
        let mut text = Vec::new();
        for (at, StagePlan { stage, plan, is_single, .. }) in self.stages.iter().enumerate() {
            self.per_bundle(self.partials_first(stage, plan.clone())?, stage).await?;
            let tasks = match stage.cut {
                Cut::Blocks => "by ranges of bundles",
                Cut::Keys if *is_single => "in one task",
                Cut::Keys => "by ranges of a key's hash",
            };
            text.push(format!("Stage {}, {tasks}:", at + 1));
            text.extend(plan.display_indent().to_string().lines().map(|it| format!("  {it}")));
        }
        Ok(plan_text(&text.join("\n")))
    }

    /// Also computes what this stage needs of the tables that it reads whole.
    pub async fn load(&self, at: usize) -> Result<StageFunction, Problem> {
        let StagePlan { stage, plan, piecewise, is_single, placing, is_for_jobs } =
            &self.stages[at];
        let Planned { session, schemas, .. } = &self.planned;
        let (bound, given) =
            (self.whole.bind(plan.clone(), session, *is_single).await?, stage.inputs.len());
        let beneath = (0..*piecewise).fold(&bound, |node, _| node.inputs()[0]);
        let splitting = match given > 0 || stage.tables.is_empty() || self.whole.is_read_by(&bound)
        {
            true => Splitting::Never,
            false => classify(beneath, stage.tables.len(), &[]),
        };
        let (is_unbound, bound) =
            (self.whole.is_read_by(&bound), self.partials_first(stage, bound)?);
        let received =
            stage.inputs.iter().map(|at| sent_schema(&self.stages[*at].plan)).collect_vec();
        let (executor, mut routes) = if is_unbound {
            let reads = columns_read(&bound, &[&received[..], schemas].concat());
            let executor = Executor::PerBundle(Arc::new(self.per_bundle(bound, stage).await?));
            (executor, Route::each(&reads).split_off(given))
        } else {
            // Any piece is as small as a step of blocks.
            let steps = splitting.between_blocks();
            let mut routes = Routes::of_stage(given);
            let executor = Executor::compile(&bound, session, steps, &mut routes).await;
            (executor.map_err(problem)?, routes.finish())
        };
        routes.iter_mut().for_each(|it| it.source -= given);
        // A guard must see all rows.
        let is_unsteady =
            |node: &LogicalPlan| is_drawn(node) || node.expressions().iter().any(has_guard);
        let may_be_kept = placing.is_some()
            && stage.cut == Cut::Blocks
            && given == 0
            && !self.planned.reads_clock
            // Most stamps are added after a total or a summary.
            && (!self.planned.calls_clock || self.merges.contains_key(&at) || stage.summarises)
            && !any_node(plan, is_unsteady);
        let mut merge = None;
        if let Some(plan) = self.merges.get(&at).filter(|_| may_be_kept) {
            let plan =
                self.partials_first(&Stage { inputs: vec![at], ..stage.clone() }, plan.clone())?;
            let mut routes = Routes::of_stage(1);
            let compiled = Executor::compile(&plan, session, Splitting::Never, &mut routes).await;
            merge = Some(compiled.map_err(problem)?);
        }
        let dense = |it: &Arc<Field>| Field::clone(it).with_data_type(dense_type(it.data_type()));
        let sent = Schema::new(sent_schema(plan).fields().iter().map(dense).collect_vec());
        Ok(StageFunction {
            splitting,
            is_single: *is_single,
            may_be_kept,
            timed_plan: self.planned.calls_clock.then(|| Xxh3DefaultBuilder.hash_one(plan)),
            is_for_jobs: *is_for_jobs,
            merge,
            received,
            placings: stage
                .inputs
                .iter()
                .filter_map(|at| self.stages[*at].placing.clone())
                .collect(),
            sent: placing.clone().map(|it| (it, Arc::new(sent))),
            orders_rows: placing.is_none() && Order::of(&self.planned.plan) == Order::Asked,
            routes,
            executor,
        })
    }

    async fn per_bundle(&self, plan: LogicalPlan, stage: &Stage) -> Result<PerBundle, Problem> {
        let inputs = stage.inputs.len() + self.planned.schemas.len();
        PerBundle::new(plan, inputs, self.whole, &self.planned.session).await.map_err(problem)
    }

    /// Numbers the scans as [`Routes::after`] wants them.
    fn partials_first(&self, stage: &Stage, plan: LogicalPlan) -> Result<LogicalPlan, Problem> {
        let renumber = |node: LogicalPlan| {
            let LogicalPlan::TableScan(scan) = &node else { return Ok(Transformed::no(node)) };
            let Some(table) = SourceTable::of(scan) else { return Ok(Transformed::no(node)) };
            let index = match table.index.checked_sub(self.planned.schemas.len()) {
                Some(earlier) => stage.inputs.partition_point(|it| *it < earlier),
                None => stage.inputs.len() + table.index,
            };
            let source = provider_as_source(Arc::new(SourceTable { index, ..table }));
            Ok(Transformed::yes(LogicalPlan::TableScan(TableScan { source, ..scan.clone() })))
        };
        plan.transform_up_with_subqueries(renumber).data().map_err(problem)
    }
}

impl StageFunction {
    /// The columns of its partials, unless it is the last stage.
    pub fn sent(&self) -> Option<&SchemaRef> {
        self.sent.as_ref().map(|(_, schema)| schema)
    }

    /// Some of its output as a partial holds it.
    pub fn as_sent(&self, rows: &RecordBatch) -> Result<RecordBatch, Fault> {
        Ok(as_planned(rows, self.sent().expect("the last stage sends nothing"))?)
    }

    /// Of each of such rows.
    pub fn places(&self, rows: &RecordBatch) -> Result<Vec<u64>, Fault> {
        self.sent.as_ref().expect("the last stage places nothing").0.places(rows)
    }

    /// The columns by whose hash it places its rows.
    pub fn keys(&self) -> &[usize] {
        if let Some((Placing::Hash(keys), _)) = &self.sent { keys } else { &[] }
    }

    /// Such `rows`, with the states of equal groups merged if it sends any.
    pub async fn merged(
        &self,
        rows: Vec<RecordBatch>,
        frugal: bool,
    ) -> Result<Vec<RecordBatch>, Fault> {
        let Some(merge) = self.merge.as_ref().filter(|_| rows.len() > 1) else { return Ok(rows) };
        let count = rows.iter().map(|it| it.num_rows() as u64).sum();
        let merged = merge.call(Call::alone(vec![Input::of(rows)], vec![count], frugal));
        let merged: Vec<_> = merged.try_collect().await?;
        merged
            .iter()
            .filter(|it| it.num_rows() > 0)
            .map(|it| Ok(unpin(self.as_sent(it)?)?))
            .collect()
    }

    /// Rows of a partial, as its `input` takes them.
    pub fn receive(&self, input: usize, rows: &RecordBatch) -> Result<RecordBatch, Fault> {
        Ok(if self.binds_each_call() {
            as_planned(rows, &self.received[input])?
        } else {
            rows.clone()
        })
    }

    /// The places that these rows of a partial were given.
    pub fn received_places(&self, input: usize, rows: &RecordBatch) -> Result<Vec<u64>, Fault> {
        self.placings[input].places(rows)
    }

    /// Whether each call reads a table anew.
    pub fn binds_each_call(&self) -> bool {
        matches!(self.executor, Executor::PerBundle(_))
    }
}

impl Function for StageFunction {
    fn routes(&self) -> &[Route] {
        &self.routes
    }

    fn orders_rows(&self) -> bool {
        self.orders_rows
    }

    fn call(self: Arc<Self>, call: Call) -> Batches {
        self.executor.call(call)
    }
}
