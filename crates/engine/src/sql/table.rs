//! A run's source as a DataFusion table. Its rows come from whichever call executes the plan.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
use arrow::error::ArrowError;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::TableReference;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::datasource::{TableType, provider_as_source, source_as_provider};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_sql::Patch;

use super::pipeline::Pipeline;
use super::routed::Routed;
use crate::batches::{assemble, slices, unpin};
use crate::{Fault, Input};

/// What each pipeline gives in a call, carried to the scans as an extension of the task's configuration.
pub struct CallInputs(pub Vec<Input>);

#[derive(Clone, Debug)]
pub struct SourceTable {
    /// Its place among the run's sources, or once it is folded, among the call's inputs.
    pub index: usize,
    pub schema: SchemaRef,
    pub block_column: String,
}

impl SourceTable {
    pub fn new(index: usize, schema: SchemaRef, block_column: &str) -> Self {
        Self { index, schema, block_column: block_column.to_owned() }
    }

    /// The source that `scan` reads, unless it reads generated rows.
    pub fn of(scan: &TableScan) -> Option<Self> {
        source_as_provider(&scan.source).ok()?.downcast_ref::<Self>().cloned()
    }
}

/// The filters and projections just above each scan of a plan. They run as routes of the scan, so
/// that operators see only the rows and bytes that are used.
pub struct Scans {
    /// The top of each pipeline.
    tops: Vec<LogicalPlan>,
    pub routed: Routed,
}

impl Scans {
    /// Without `has_routes`, the inputs will have all rows, as views.
    pub fn of(plan: &LogicalPlan, has_routes: bool, session: &SessionState) -> Result<Self> {
        let (mut tops, mut pipelines) = (Vec::new(), Vec::new());
        plan.apply_with_subqueries(|node| {
            let Some(pipeline) = Pipeline::of(node)?.or_else(|| Pipeline::of_scan(node)) else {
                return Ok(TreeNodeRecursion::Continue);
            };
            if !tops.contains(node) {
                tops.push(node.clone());
                pipelines.push(pipeline);
            }
            Ok(TreeNodeRecursion::Jump)
        })?;
        // Operators want views, so a bare scan would be copied for nothing.
        let is_plain = |pipeline: &Pipeline| !has_routes || pipeline.steps.is_empty();
        Ok(Self { tops, routed: Routed::compile(pipelines, is_plain, session)? })
    }

    /// Replaces each pipeline with a scan of what it gives.
    pub fn fold(&self, plan: LogicalPlan, session: &SessionState) -> Result<LogicalPlan> {
        plan.transform_down_with_subqueries(|node| {
            let mut leaf = &node;
            while let Some(input) = leaf.inputs().pop() {
                leaf = input;
            }
            let (LogicalPlan::TableScan(scan), Some(index)) =
                (leaf, self.tops.iter().position(|top| *top == node))
            else {
                assert!(Pipeline::of_scan(&node).is_none(), "a rewrite has changed a pipeline");
                return Ok(Transformed::no(node));
            };
            let fields = zip(self.routed.output(index).fields(), node.schema().fields());
            let schema = Arc::new(Schema::new(fields.map(as_planned).collect::<Fields>()));
            // Scans compare equal by name, and equal subqueries are computed once.
            let table_name = match Patch::TwinSubqueries.applies(session) {
                true => TableReference::bare(format!("{} #{index}", scan.table_name)),
                false => scan.table_name.clone(),
            };
            Ok(Transformed::yes(LogicalPlan::TableScan(TableScan {
                table_name,
                source: provider_as_source(Arc::new(SourceTable::new(index, schema, ""))),
                projection: None,
                projected_schema: Arc::clone(node.schema()),
                ..scan.clone()
            })))
        })
        .data()
    }
}

/// Undoes what lowering does to a column.
pub fn as_planned((lowered, planned): (&FieldRef, &FieldRef)) -> Field {
    let ty = match lowered.data_type() {
        DataType::Binary | DataType::FixedSizeBinary(_) | DataType::Utf8 => planned.data_type(),
        other => other,
    };
    Field::clone(planned).with_data_type(ty.clone()).with_nullable(lowered.is_nullable())
}

/// `batch` with the layouts of `schema`.
pub fn cast_to(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let columns = zip(batch.columns(), schema.fields()).map(|(it, to)| cast(it, to.data_type()));
    assemble(schema, columns.collect::<Result<_, _>>()?, batch.num_rows())
}

#[async_trait]
impl TableProvider for SourceTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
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
        let (schema, rows) = (Arc::clone(&self.schema), Arc::new(self.clone()));
        Ok(Arc::new(StreamingTableExec::try_new(schema, vec![rows], projection, [], false, None)?))
    }
}

impl PartitionStream for SourceTable {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let inputs = context.session_config().get_extension::<CallInputs>();
        let inputs = inputs.expect("a plan is only executed by a call");
        let most = context.session_config().batch_size();
        // Operators keep batches and count their buffers whole.
        let cut = move |batch| {
            stream::iter(slices(batch, most)).map(|slice| Result::<_, Fault>::Ok(unpin(slice)?))
        };
        let schema = Arc::clone(&self.schema);
        let batches = inputs.0[self.index].map(move |batch| Ok(cast_to(&batch, &schema)?)).open();
        let batches = batches.map_ok(cut).try_flatten().err_into();
        Box::pin(RecordBatchStreamAdapter::new(Arc::clone(&self.schema), batches))
    }
}
