//! The one kind of leaf: a route through a source, and the lowered filters and projections above it.

use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::TableReference;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::datasource::{DefaultTableSource, TableType, provider_as_source};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, Union};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rebundle_columnar::{Prune, dense_type};
use rebundle_sql::Patch;

use super::Pushdown;
use super::direct::Direct;
use super::flatten::{Flat, flatten};
use super::lower::{as_planned, lower};
use super::operators::WideRows;
use super::pipeline::Pipeline;
use super::table::SourceTable;
use crate::batches::{BATCH_BYTES, small_slices, unpin};
use crate::{Batches, Fault, Input, Route};

/// Each route costs the scan a little for every page, whether or not it has rows there.
const MAX_ROUTES: usize = 64;

/// A call's inputs, carried to the leaves as an extension of the task's configuration.
pub struct CallInputs(pub Vec<Input>);

/// Gathers a function's routes. Leaves with equal tests share one, which has the columns of all.
#[derive(Default)]
pub struct Routes {
    /// The first so many sources are inputs already, with all their rows and in their planned types.
    given: usize,
    /// Then those inputs are partials, whose columns are dense.
    pub is_of_stage: bool,
    new: Vec<Route>,
}

#[derive(Clone, Debug)]
pub struct Leaf {
    pub source: usize,
    /// Its place among the call's inputs.
    pub input: usize,
    pub is_filtered: bool,
    /// What it gives to DataFusion's operators.
    pub planned: SchemaRef,
    read: SchemaRef,
    direct: Arc<Direct>,
}

impl Routes {
    /// For a plan that is made once its call's inputs are settled. New routes come after those.
    pub fn after(given: usize) -> Self {
        Self { given, ..Self::default() }
    }

    pub fn of_stage(partials: usize) -> Self {
        Self { is_of_stage: true, ..Self::after(partials) }
    }

    pub fn finish(self) -> Vec<Route> {
        self.new
    }

    /// A source that the plan turns out not to need still sets a task's pace.
    pub fn with_each_source(mut self, sources: usize) -> Vec<Route> {
        for source in 0..sources {
            if !self.new.iter().any(|route| route.source == source) {
                let (schema, pushdown) = (Arc::new(Schema::empty()), Pushdown::default());
                self.new.push(Route { source, schema, pushdown });
            }
        }
        self.new
    }

    /// `output` has the names and planned types of the pipeline's columns.
    pub fn leaf(
        &mut self,
        pipeline: &Pipeline,
        output: &Schema,
        session: &SessionState,
    ) -> Result<Leaf> {
        let source = SourceTable::of(&pipeline.table).expect("a pipeline reads a source").index;
        let is_given = source < self.given;
        let Flat { tests, conditions, steps } =
            flatten(pipeline, !is_given && self.new.len() < MAX_ROUTES)?;
        let mut read = Arc::clone(&steps[0].input);
        let mut input = source;
        if !is_given || self.is_of_stage {
            let dense = |it: &FieldRef| Field::clone(it).with_data_type(dense_type(it.data_type()));
            read = Arc::new(Schema::new(read.fields().iter().map(dense).collect_vec()));
        }
        if !is_given {
            let pushdown = Pushdown::new(tests, conditions, &pipeline.scan, session)?;
            input = self.given + self.add(Route { source, schema: Arc::clone(&read), pushdown });
        }
        let direct = lower(steps, &read, session)?.named_as(output);
        let mut leaf = Leaf {
            source,
            input,
            is_filtered: pipeline.steps.iter().any(|step| !step.conditions.is_empty()),
            planned: Arc::new(Schema::empty()),
            read,
            direct: Arc::new(direct),
        };
        let fields = leaf.dense().fields().iter().zip(output.fields());
        let planned =
            fields.map(|(it, planned)| Field::clone(planned).with_nullable(it.is_nullable()));
        leaf.planned = Arc::new(Schema::new(planned.collect_vec()));
        Ok(leaf)
    }

    fn add(&mut self, route: Route) -> usize {
        let is_equal = |it: &&mut Route| {
            it.source == route.source && it.pushdown.tests == route.pushdown.tests
        };
        let Some((at, shared)) = self.new.iter_mut().find_position(is_equal) else {
            self.new.push(route);
            return self.new.len() - 1;
        };
        let fields = shared.schema.fields().iter().chain(route.schema.fields());
        shared.schema = Arc::new(Schema::new(fields.unique().cloned().collect_vec()));
        let both = shared.pushdown.prune.take().zip(route.pushdown.prune);
        shared.pushdown.prune =
            both.map(|(a, b)| -> Prune { Arc::new(move |group| a(group) && b(group)) });
        at
    }

    /// Puts a leaf in the place of each pipeline. The plan's rows and columns stay the same.
    pub fn cut(&mut self, plan: LogicalPlan, session: &SessionState) -> Result<LogicalPlan> {
        let mut seen = Vec::new();
        plan.transform_down_with_subqueries(|node| {
            let Some(pipelines) = Pipeline::branches(&node)? else {
                return Ok(Transformed::no(node));
            };
            // Scans compare equal by name, and equal subqueries are computed once.
            let number = seen.iter().position(|other| *other == node).unwrap_or_else(|| {
                seen.push(node.clone());
                seen.len() - 1
            });
            let mut inputs = Vec::new();
            for pipeline in pipelines {
                let leaf = self.leaf(&pipeline, node.schema().inner(), session)?;
                let name = &pipeline.table.table_name;
                inputs.push(Arc::new(LogicalPlan::TableScan(TableScan {
                    table_name: match Patch::TwinSubqueries.applies(session) {
                        true => TableReference::bare(format!("{name} #{number}")),
                        false => name.clone(),
                    },
                    source: provider_as_source(Arc::new(leaf)),
                    projection: None,
                    projected_schema: Arc::clone(node.schema()),
                    ..pipeline.table
                })));
            }
            let leaves = match &inputs[..] {
                [only] => LogicalPlan::clone(only),
                _ => LogicalPlan::Union(Union { inputs, schema: Arc::clone(node.schema()) }),
            };
            Ok(Transformed::new(leaves, true, TreeNodeRecursion::Jump))
        })
        .data()
    }
}

impl Leaf {
    pub fn of(scan: &TableScan) -> Option<&Self> {
        scan.source.downcast_ref::<DefaultTableSource>()?.table_provider.downcast_ref()
    }

    pub fn dense(&self) -> &SchemaRef {
        self.direct.output().expect("it has a step")
    }

    pub fn only_picks_columns(&self) -> bool {
        self.direct.only_picks_columns()
    }

    /// Its rows, in dense columns and in batches as long as its input's.
    pub fn open(&self, inputs: &[Input]) -> Batches {
        Arc::clone(&self.direct).run(inputs[self.input].select(&self.read).open())
    }
}

#[async_trait]
impl TableProvider for Leaf {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.planned)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _session: &dyn Session,
        projection: Option<&[usize]>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        assert!(projection.is_none(), "a plan is not optimised once it has leaves");
        let (schema, rows) = (Arc::clone(&self.planned), Arc::new(self.clone()));
        Ok(Arc::new(StreamingTableExec::try_new(schema, vec![rows], None, [], false, None)?))
    }
}

impl PartitionStream for Leaf {
    fn schema(&self) -> &SchemaRef {
        &self.planned
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let inputs = context.session_config().get_extension::<CallInputs>();
        let inputs = inputs.expect("a plan is only executed by a call");
        let (most, planned) = (context.session_config().batch_size(), Arc::clone(&self.planned));
        // Operators keep batches and count their buffers whole.
        let cut = move |batch| {
            let planned = Arc::clone(&planned);
            stream::iter(small_slices(batch, most, BATCH_BYTES))
                .map(move |slice| Result::<_, Fault>::Ok(unpin(as_planned(&slice, &planned)?)?))
        };
        let batches = self.open(&inputs.0).map_ok(cut).try_flatten().err_into().boxed();
        let batches = WideRows::watch(batches, &context);
        Box::pin(RecordBatchStreamAdapter::new(Arc::clone(&self.planned), batches))
    }
}
