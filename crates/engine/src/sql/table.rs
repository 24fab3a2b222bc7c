//! A run's source as a DataFusion table. Its rows come from whichever call executes the plan.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::TableReference;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::datasource::{TableType, provider_as_source, source_as_provider};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::{StreamExt, TryStreamExt, stream};
use rebundle_sql::Patch;

use super::direct::Direct;
use super::operators::WideRows;
use crate::batches::{BATCH_BYTES, small_slices, unpin};
use crate::{Fault, Input};

/// A call's inputs, carried to the scans as an extension of the task's configuration.
pub struct CallInputs(pub Vec<Input>);

#[derive(Clone, Debug)]
pub struct SourceTable {
    /// Its place among the run's sources.
    pub index: usize,
    pub schema: SchemaRef,
    pub block_column: String,
    /// The columns to read, and what turns them into rows of `schema`.
    derived: Option<(SchemaRef, Arc<Direct>)>,
}

impl SourceTable {
    pub fn new(index: usize, schema: SchemaRef, block_column: &str) -> Self {
        Self { index, schema, block_column: block_column.to_owned(), derived: None }
    }

    /// The source that `scan` reads, unless it reads generated rows.
    pub fn of(scan: &TableScan) -> Option<Self> {
        source_as_provider(&scan.source).ok()?.downcast_ref::<Self>().cloned()
    }
}

/// Folds the filters and projections just above each scan into it. A scan copies the rows that it
/// gives to operators, and this way those are only the rows and bytes that are used.
pub fn fold_into_scans(plan: LogicalPlan, session: &SessionState) -> Result<LogicalPlan> {
    let mut folded = Vec::new();
    plan.transform_down_with_subqueries(|node| {
        let Some(direct) = Direct::compile(&node, session)? else {
            return Ok(Transformed::no(node));
        };
        let mut leaf = &node;
        while let Some(input) = leaf.inputs().pop() {
            leaf = input;
        }
        let (LogicalPlan::TableScan(scan), Some(schema)) = (leaf, direct.output().cloned()) else {
            return Ok(Transformed::no(node));
        };
        let derived = Some((Arc::clone(scan.projected_schema.inner()), Arc::new(direct)));
        let source = SourceTable::of(scan).expect("a direct plan reads a source");
        // Scans compare equal by name, and equal subqueries are computed once.
        let number = folded.iter().position(|other| *other == node).unwrap_or_else(|| {
            folded.push(node.clone());
            folded.len() - 1
        });
        let table_name = match Patch::TwinSubqueries.applies(session) {
            true => TableReference::bare(format!("{} #{number}", scan.table_name)),
            false => scan.table_name.clone(),
        };
        Ok(Transformed::yes(LogicalPlan::TableScan(TableScan {
            table_name,
            source: provider_as_source(Arc::new(SourceTable { schema, derived, ..source })),
            projection: None,
            projected_schema: Arc::clone(node.schema()),
            ..scan.clone()
        })))
    })
    .data()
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
        let schema = match projection {
            Some(columns) => Arc::new(self.schema.project(columns)?),
            None => Arc::clone(&self.schema),
        };
        let rows = Arc::new(Self { schema: Arc::clone(&schema), ..self.clone() });
        Ok(Arc::new(StreamingTableExec::try_new(schema, vec![rows], None, [], false, None)?))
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
            stream::iter(small_slices(batch, most, BATCH_BYTES))
                .map(|slice| Result::<_, Fault>::Ok(unpin(slice)?))
        };
        let input = &inputs.0[self.index];
        let batches = match &self.derived {
            Some((read, direct)) => Arc::clone(direct).run(input.select(read).open()),
            None => input.select(&self.schema).open(),
        };
        let batches =
            WideRows::watch(batches.map_ok(cut).try_flatten().err_into().boxed(), &context);
        Box::pin(RecordBatchStreamAdapter::new(Arc::clone(&self.schema), batches))
    }
}
