//! A table's version as DataFusion sees it. A filter on the block column skips whole files.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Operator, TableProviderFilterPushDown, TableType,
};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::TryStreamExt;
use rebundle_columnar::{Input, Scan, ScanOptions};
use rebundle_model::api::tables::TableFiles;
use rebundle_model::connection::StoreAccess;
use rebundle_model::{BlockRange, Problem, Span};

use crate::stores::{inputs, read_problem};

/// Both sides of a cut fetch the row group that it falls in.
const ROWS_WORTH_A_CUT: u64 = 100_000;

pub struct WholeTable {
    schema: SchemaRef,
    little_endian: Vec<String>,
    block_column: String,
    inputs: Vec<Input>,
}

impl fmt::Debug for WholeTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} files", self.inputs.len())
    }
}

impl WholeTable {
    pub fn new(access: &StoreAccess, version: TableFiles) -> Result<Self, Problem> {
        Ok(Self {
            schema: rebundle_columnar::scan_schema(&version.pin.columns)?,
            little_endian: rebundle_columnar::little_endian_columns(&version.pin.columns),
            block_column: version.pin.block_column,
            inputs: inputs(access, version.content.source_files(&access.bucket))?,
        })
    }

    /// False only if `filter` is true of no row in these blocks.
    fn may_match(&self, filter: &Expr, blocks: BlockRange) -> bool {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else { return true };
        let compared = || {
            left.try_as_col().filter(|column| column.name == self.block_column)?;
            match right.as_literal()?.cast_to(&DataType::UInt64).ok()? {
                ScalarValue::UInt64(block) => block,
                _ => None,
            }
        };
        match (op, compared()) {
            (Operator::And, _) => self.may_match(left, blocks) && self.may_match(right, blocks),
            (Operator::Or, _) => self.may_match(left, blocks) || self.may_match(right, blocks),
            (Operator::Eq, Some(block)) => (blocks.start..blocks.end).contains(&block),
            (Operator::Lt, Some(block)) => blocks.start < block,
            (Operator::LtEq, Some(block)) => blocks.start <= block,
            (Operator::Gt, Some(block)) => blocks.end - 1 > block,
            (Operator::GtEq, Some(block)) => blocks.end > block,
            _ => true,
        }
    }
}

#[async_trait::async_trait]
impl TableProvider for WholeTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let schema = match projection {
            Some(columns) => Arc::new(self.schema.project(columns)?),
            None => self.schema.clone(),
        };
        let wanted = |input: &&Input| filters.iter().all(|f| self.may_match(f, input.file.blocks));
        let inputs: Vec<_> = self.inputs.iter().filter(wanted).cloned().collect();
        let parts = divide(&inputs, session.config().target_partitions())
            .map(|(inputs, span)| Part {
                schema: schema.clone(),
                little_endian: self.little_endian.clone(),
                inputs: inputs.to_vec(),
                span,
            })
            .map(|part| Arc::new(part) as Arc<dyn PartitionStream>)
            .collect();
        Ok(Arc::new(StreamingTableExec::try_new(schema, parts, None, [], false, limit)?))
    }
}

/// Cuts files into one or more stretches with equal numbers of rows, so that a hot bundle's file is
/// shared out. Each is the files that it touches, and its span in those.
fn divide(inputs: &[Input], most: usize) -> impl Iterator<Item = (&[Input], Span)> {
    let mut starts = vec![0];
    for input in inputs {
        starts.push(starts[starts.len() - 1] + input.file.rows);
    }
    let rows = starts[inputs.len()];
    let count = (rows / ROWS_WORTH_A_CUT).max(inputs.len() as u64).clamp(1, most as u64);
    (0..count).map(move |part| {
        let (start, end) = (rows * part / count, rows * (part + 1) / count);
        let first = starts.partition_point(|row| *row <= start) - 1;
        let after = starts.partition_point(|row| *row < end).max(first);
        (&inputs[first..after], Span { start: start - starts[first], end: end - starts[first] })
    })
}

/// The rows that one thread reads.
#[derive(Debug)]
struct Part {
    schema: SchemaRef,
    little_endian: Vec<String>,
    inputs: Vec<Input>,
    span: Span,
}

impl PartitionStream for Part {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let options = ScanOptions {
            span: Some(self.span),
            little_endian: self.little_endian.clone(),
            ..ScanOptions::new(self.schema.clone())
        };
        let scan = Scan::start(self.inputs.clone(), options);
        let batches = (scan.into_stream().map_ok(|read| read.batch))
            .map_err(|error| DataFusionError::External(Box::new(read_problem(error))));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}
