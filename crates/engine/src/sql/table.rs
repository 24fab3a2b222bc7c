//! A run's source as a DataFusion table, for planning. A [`super::leaf::Leaf`] then takes its place.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::internal_err;
use datafusion::datasource::{TableType, source_as_provider};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, TableScan};
use datafusion::physical_plan::ExecutionPlan;
use rebundle_model::TableName;

#[derive(Clone, Debug)]
pub struct SourceTable {
    /// Its place among the run's sources.
    pub index: usize,
    pub schema: SchemaRef,
    pub block_column: String,
    /// It is a stage of which every task gets all rows.
    pub is_broadcast: bool,
    /// None unless it is a stored table.
    pub name: Option<TableName>,
}

impl SourceTable {
    pub fn new(index: usize, schema: SchemaRef, block_column: &str) -> Self {
        Self {
            index,
            schema,
            block_column: block_column.to_owned(),
            is_broadcast: false,
            name: None,
        }
    }

    /// The source that `scan` reads, unless it reads generated rows.
    pub fn of(scan: &TableScan) -> Option<Self> {
        source_as_provider(&scan.source).ok()?.downcast_ref::<Self>().cloned()
    }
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
        _projection: Option<&[usize]>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("a scan of a source was given no route")
    }
}
