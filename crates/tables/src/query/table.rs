//! A table's version as DataFusion sees it. A filter on the block column skips whole files, which
//! are then not even listed.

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
use rebundle_client::{Client, Error};
use rebundle_columnar::{Input, Scan, ScanOptions};
use rebundle_model::table::TablePin;
use rebundle_model::{BlockRange, BlockSet, Problem, Span};

use crate::stores::{inputs, read_problem};

/// Both sides of a cut fetch the row group that it falls in.
const ROWS_WORTH_A_CUT: u64 = 100_000;

pub struct WholeTable {
    schema: SchemaRef,
    little_endian: Vec<String>,
    pub pin: TablePin,
    client: Client,
}

impl fmt::Debug for WholeTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.pin.name)
    }
}

impl WholeTable {
    pub fn new(client: Client, pin: TablePin) -> Result<Self, Problem> {
        Ok(Self {
            schema: rebundle_columnar::scan_schema(&pin.columns)?,
            little_endian: rebundle_columnar::little_endian_columns(&pin.columns),
            pin,
            client,
        })
    }

    /// `filter` is true of no row outside these blocks.
    fn may_match(&self, filter: &Expr) -> BlockSet {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else {
            return between(0, u64::MAX);
        };
        let compared = || {
            left.try_as_col().filter(|column| column.name == self.pin.block_column)?;
            match right.as_literal()?.cast_to(&DataType::UInt64).ok()? {
                ScalarValue::UInt64(block) => block,
                _ => None,
            }
        };
        match (op, compared()) {
            (Operator::And, _) => self.may_match(left).intersection(&self.may_match(right)),
            (Operator::Or, _) => self.may_match(left).union(&self.may_match(right)),
            (Operator::Eq, Some(block)) => between(block, block.saturating_add(1)),
            (Operator::Lt, Some(block)) => between(0, block),
            (Operator::LtEq, Some(block)) => between(0, block.saturating_add(1)),
            (Operator::Gt, Some(block)) => between(block.saturating_add(1), u64::MAX),
            (Operator::GtEq, Some(block)) => between(block, u64::MAX),
            _ => between(0, u64::MAX),
        }
    }

    /// The blocks that a scan with these `filters` may read.
    pub fn wanted(&self, filters: &[Expr]) -> BlockSet {
        let matches = filters.iter().map(|filter| self.may_match(filter));
        matches.fold(between(0, u64::MAX), |all, its| all.intersection(&its))
    }

    async fn inputs(&self, filters: &[Expr]) -> Result<Vec<Input>, Problem> {
        let wanted = self.wanted(filters);
        let Some(hull) = wanted.hull() else { return Ok(Vec::new()) };
        let mut files = self.client.files_in(&self.pin, hull).await.map_err(|it| match it {
            Error::Refused(problem) => problem,
            Error::Unreachable { .. } | Error::Unknown { .. } => {
                Problem::unavailable(it.to_string())
            }
        })?;
        if !self.pin.is_lookup() {
            files.retain(|file| wanted.ranges().iter().any(|it| it.overlaps(file.blocks)));
        }
        inputs(&self.client.connection().store, files)
    }
}

fn between(start: u64, end: u64) -> BlockSet {
    (start < end).then_some(BlockRange { start, end }).into_iter().collect()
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
        let inputs =
            self.inputs(filters).await.map_err(|it| DataFusionError::External(it.into()))?;
        let parts = divide(&inputs, session.config().target_partitions())
            .map(|(inputs, span)| Part {
                schema: schema.clone(),
                little_endian: self.little_endian.clone(),
                undecided: rebundle_columnar::undecided_columns(&self.pin.columns),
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
    undecided: Vec<String>,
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
            undecided: self.undecided.clone(),
            little_endian: self.little_endian.clone(),
            ..ScanOptions::new(self.schema.clone())
        };
        let scan = Scan::start(self.inputs.clone(), options);
        let batches = (scan.into_stream().map_ok(|read| read.batch))
            .map_err(|error| DataFusionError::External(Box::new(read_problem(error))));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}
