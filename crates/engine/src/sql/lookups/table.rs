//! A lookup in a plan: as it is planned, and once its rows are at hand.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{TableReference, internal_err};
use datafusion::datasource::{TableType, provider_as_source, source_as_provider};
use datafusion::error::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::builder::table_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableScan};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{TryStreamExt, stream};
use rebundle_model::table::TablePin;

use crate::lookup::Lookup;

/// It is no source, so whatever reads a plan takes its rows for constants.
#[derive(Clone, Debug)]
pub struct LookupTable {
    pub pin: TablePin,
    pub schema: SchemaRef,
}

impl LookupTable {
    pub fn of(scan: &TableScan) -> Option<Self> {
        source_as_provider(&scan.source).ok()?.downcast_ref::<Self>().cloned()
    }
}

#[async_trait]
impl TableProvider for LookupTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _session: &dyn Session,
        _projection: Option<&[usize]>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("the lookup `{}` was not loaded", self.pin.name)
    }
}

/// Stands in for `plan`, whose rows `lookup` holds. No two may have one `number`, since scans are
/// equal if their names are.
pub fn scan_of(plan: &LogicalPlan, lookup: Arc<Lookup>, number: usize) -> Result<LogicalPlan> {
    let schema = Arc::clone(plan.schema().inner());
    let rows = Arc::new(Loaded { schema: Arc::clone(&schema), lookup });
    let source = provider_as_source(Arc::new(StreamingTable::try_new(schema, vec![rows])?));
    let name = TableReference::bare(format!("lookup #{number}"));
    // A table cannot be built with two columns of one name, which a join may have.
    let empty = LogicalPlanBuilder::scan(name, table_source(&Schema::empty()), None)?.build()?;
    let LogicalPlan::TableScan(scan) = empty else { return internal_err!("a scan was expected") };
    let projected_schema = Arc::clone(plan.schema());
    Ok(LogicalPlan::TableScan(TableScan { source, projected_schema, ..scan }))
}

#[derive(Debug)]
struct Loaded {
    schema: SchemaRef,
    lookup: Arc<Lookup>,
}

impl PartitionStream for Loaded {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let schema = Arc::clone(&self.schema);
        let named = move |batch: arrow::array::RecordBatch| {
            crate::batches::assemble(&schema, batch.columns().to_vec(), batch.num_rows())
        };
        let copies = Arc::clone(&self.lookup).copies(context.session_config().batch_size());
        let batches = stream::iter(copies.map(move |batch| named(batch?))).err_into();
        Box::pin(RecordBatchStreamAdapter::new(Arc::clone(&self.schema), batches))
    }
}
